//! Runs a group-by that is too large for one table on the data nodes, in partitions. See `baton_scan::partitioned`.
//!
//! The table is read as for any scan, each piece exactly once, but nodes keep what they made. Each later step gives every
//! partition to exactly one node. So every row is in one run, and every group is finished in one place. If anything that
//! a node kept is lost, all of it is made again from the same version.

use crate::{
    Broker,
    gather::{Reader, Replies},
    key_spread,
    peers::Peer,
    route::{SubRequest, stable_hash},
    strategy::Strategy,
};
use arrow_array::RecordBatch;
use baton_catalog::Role;
use baton_scan::partitioned::{ExchangePlan, PARTITIONS, Ranking};
use baton_types::{
    ColumnType, EnvExt, Format, Intervals, NodeId, QueryError, SummarySection,
    scan::{ChunkForm, Function, Grouping, Output, Priority, Scan},
    shuffle::Split,
};
use baton_wire::{CallError, KeepRuns, Produced, Reduce, RunsId, Span};
use futures::future::{select_all, try_join_all};
use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};
use tokio::{
    sync::{mpsc::Sender, oneshot},
    time::Instant,
};

/// A group-by is started again when a node that it needs has failed, up to this many attempts in all.
const MAX_ATTEMPTS: usize = 3;
/// A node that takes part in a group-by is given up once it has been silent for this long. Starting again is expensive,
/// so this is longer than the wait before a hedge.
const PARTICIPANT_TIMEOUT: Duration = Duration::from_millis(600);
/// The partitions that a node fails to merge, as when its disk is full, are offered to this many others in turn.
const MAX_SUBSTITUTES: usize = 3;
/// A node merges no partitions if another has this many times its runs, since fetching those would cost more than it helps.
const MAX_SIZE_RATIO: u64 = 4;
/// A result that is sent a share at a time is made from about this many bytes of runs for each share.
const SHARE_BYTES: u64 = 4 << 20;
/// A top-N is ranked in a pass of its own only if it reads so many rows for each of [`Partitioning::most_groups`]. With fewer,
/// the further rounds cost more than spelling all its keys.
const RANKED_ROWS_PER_GROUP: u64 = 8;

/// When group-bys are partitioned, and how. The simulation makes these tiny.
#[derive(Clone, Copy, Debug)]
pub struct Partitioning {
    /// See [`Grouping::Whole`].
    pub most_groups: u64,
    /// See [`Grouping::Partitioned`].
    pub table_groups: u64,
}

impl Default for Partitioning {
    fn default() -> Self {
        Self { most_groups: 1 << 17, table_groups: 1 << 17 }
    }
}

/// Runs that a node keeps until this is dropped.
pub(crate) struct KeptRuns {
    pub node: NodeId,
    pub peer: Arc<Peer>,
    pub id: RunsId,
    bytes: u64,
    /// Known only for runs of rows.
    pub partition_bytes: Vec<u64>,
    _release_on_drop: oneshot::Sender<()>,
}

impl KeptRuns {
    /// Asks the node to keep the runs until the result is dropped, or for `at_most`.
    fn claim(broker: &Broker, at_most: Duration, node: NodeId, peer: Arc<Peer>, id: RunsId, bytes: u64) -> Self {
        let (_release_on_drop, dropped) = oneshot::channel::<()>();
        let keep = broker.peers.hold(&peer, KeepRuns { id, at_most }, at_most);
        broker.env.start(async move {
            tokio::select! {
                biased;
                // A failure of this call needs no handling: a later request for runs that are gone gets an error.
                () = keep => {}
                _ = dropped => {}
            }
        });
        Self { node, peer, id, bytes, partition_bytes: Vec::new(), _release_on_drop }
    }

    /// Claims the runs of rows that a node has produced, unless there are none.
    pub fn of_rows(
        broker: &Broker,
        at_most: Duration,
        (node, peer): (NodeId, &Arc<Peer>),
        produced: Produced,
    ) -> Result<Option<Self>, QueryError> {
        let Produced::Rows { id, partition_bytes, .. } = produced else {
            return Err(QueryError::Internal(format!("{} did not split its rows as it was asked to", peer.name)));
        };
        let bytes = partition_bytes.iter().sum();
        Ok((bytes > 0).then(|| Self { partition_bytes, ..Self::claim(broker, at_most, node, peer.clone(), id, bytes) }))
    }
}

/// Why one attempt at a group-by ended without a result.
enum Failure {
    /// A node failed, or lost what it kept. Starting again may help.
    Lost(String),
    Query(QueryError),
}

impl From<QueryError> for Failure {
    fn from(error: QueryError) -> Self {
        Self::Query(error)
    }
}

/// Divides partitions among nodes in proportion to the bytes of runs that each keeps, so that few bytes travel.
fn assign(bytes: &BTreeMap<NodeId, u64>, partitions: Range<usize>) -> Vec<(NodeId, Range<usize>)> {
    let largest = bytes.values().copied().max().unwrap_or(0);
    let chosen = || bytes.iter().filter(|(_, bytes)| **bytes >= largest / MAX_SIZE_RATIO);
    let total: u64 = chosen().map(|(_, bytes)| bytes).sum();
    let mut assigned = Vec::new();
    let mut start = partitions.start;
    let mut so_far = 0;
    for (&node, bytes) in chosen() {
        so_far += bytes;
        let end = partitions.start + (partitions.len() as u64 * so_far).div_ceil(total) as usize;
        if start < end {
            assigned.push((node, start..end));
        }
        start = end;
    }
    // The groups of a partition that no node merges would be missing from the answer.
    assert_eq!(start, partitions.end, "every partition must be assigned");
    assigned
}

/// One partitioned group-by, with its later stages.
pub(crate) struct GroupBy<'a> {
    pub reader: &'a Reader<'a>,
    pub intervals: &'a Intervals,
    pub plan: ExchangePlan,
}

impl GroupBy<'_> {
    /// Returns the whole result. It starts again if a node fails.
    pub async fn answer(&self) -> Result<RecordBatch, QueryError> {
        if let Some(rows) = crate::any_groups::answer(self.reader, self.intervals).await {
            return Ok(rows);
        }
        let Some(secret) = self.reader.table.secret().filter(|_| self.reader.catalog.format >= Format::V0_5) else {
            return self.all_rows().await;
        };
        let with = |plan| GroupBy { plan, ..*self };
        let plan = match self.plan.ranking(secret).filter(|it| self.is_worth(it)) {
            Some(ranking) => {
                let ranked = Box::pin(with(ranking.plan.clone()).all_rows()).await?;
                ranking.second_pass(&ranked)
            }
            None => self.plan.without_unread_strings(secret),
        };
        Box::pin(with(plan).all_rows()).await
    }

    /// A second pass costs for each row, and saves for each group. With one key it does not pay on raw rows, of which a group
    /// may have many. See journal/fingerprints.md.
    fn is_worth(&self, ranking: &Ranking) -> bool {
        let Reader { broker, table, scan, .. } = self.reader;
        let has_several_keys = ranking.plan.steps[0].fingerprinted.is_some_and(|it| it.positions.count_ones() > 1);
        let is_of_groups =
            |it: &SummarySection| table.physical.summary(it.summary).is_some_and(|it| !it.definition.is_copy());
        let files = self.reader.plan(self.intervals).segments.into_iter();
        let files = files.filter(|it| has_several_keys || it.summary().is_some_and(is_of_groups));
        let rows: u64 = files.map(|it| SubRequest::of_segment(it, table, scan).rows).sum();
        rows / RANKED_ROWS_PER_GROUP >= broker.partitioning.most_groups
    }

    /// Runs the plan as it is.
    async fn all_rows(&self) -> Result<RecordBatch, QueryError> {
        let mut attempts = 0;
        loop {
            let attempt = async { self.finish(&self.make_groups().await?, 0..PARTITIONS).await };
            match attempt.await {
                Ok(rows) => return Ok(rows),
                Err(failure) => self.check_restart(failure, &mut attempts)?,
            }
        }
    }

    /// Leaves the result on the nodes, as rows. The last stage must have no top.
    pub async fn split(&self, split: Split) -> Result<Vec<KeptRuns>, QueryError> {
        let (reader, mut attempts) = (self.reader.for_step(&self.plan.last), 0);
        let groups = self.plan.exchanges.last().expect("a plan has an exchange");
        loop {
            let attempt = async {
                self.reduce(&reader, groups, &self.make_groups().await?, 0..PARTITIONS, Grouping::Split(split)).await
            };
            match attempt.await {
                Ok(replies) => return Ok(replies.into_runs()),
                Err(failure) => self.check_restart(failure, &mut attempts)?,
            }
        }
    }

    /// Sends the result a few partitions at a time, until all is sent or the receiver has gone. The last stage must have no top.
    pub async fn stream(&self, to: &Sender<RecordBatch>, later_stages: &[Arc<Scan>]) -> Result<(), QueryError> {
        let (mut attempts, mut unsent) = (0, 0..PARTITIONS);
        let may_differ = may_group_by_inexact(self.reader.scan, later_stages);
        loop {
            let outcome = tokio::select! {
                biased;
                () = to.closed() => Ok(()),
                outcome = self.send(to, &mut unsent) => outcome,
            };
            match outcome {
                Ok(()) => return Ok(()),
                // A later stage can group by a sum of doubles. Its last bits may differ in a second attempt, which
                // could move a group into or out of a partition that has been sent already.
                Err(Failure::Lost(why)) if may_differ && unsent.start > 0 => return Err(lost(&why)),
                Err(failure) => self.check_restart(failure, &mut attempts)?,
            }
        }
    }

    /// Makes the groups, and sends the `unsent` partitions. It advances `unsent`, so that a further attempt sends no
    /// partition twice.
    async fn send(&self, to: &Sender<RecordBatch>, unsent: &mut Range<usize>) -> Result<(), Failure> {
        let runs = self.make_groups().await?;
        let bytes: u64 = runs.iter().map(|kept| kept.bytes).sum();
        let broker = self.reader.broker;
        let share_bytes = SHARE_BYTES.min(broker.node_bytes as u64 / 16).min(broker.merging.limit() / 32);
        let mut width = (PARTITIONS as u64 * share_bytes / bytes.max(1)).clamp(1, PARTITIONS as u64) as usize;
        while unsent.start < unsent.end {
            let share = unsent.start..unsent.end.min(unsent.start + width);
            match self.finish(&runs, share.clone()).await {
                // Runs are more compact than a result, by a factor that is not known beforehand.
                Err(Failure::Query(QueryError::TooLarge(_))) if share.len() > 1 => width = share.len() / 2,
                rows => {
                    _ = to.send(rows?).await;
                    unsent.start = share.end;
                }
            }
        }
        Ok(())
    }

    /// Counts a failed attempt. Returns `Ok` if the group-by may start again, and otherwise the query's error.
    fn check_restart(&self, failure: Failure, attempts: &mut usize) -> Result<(), QueryError> {
        *attempts += 1;
        match failure {
            Failure::Query(error) => Err(error),
            Failure::Lost(why) if *attempts == MAX_ATTEMPTS => Err(lost(&why)),
            Failure::Lost(_) => {
                self.reader.trace.lock().second_tries += 1;
                Ok(())
            }
        }
    }

    fn partitioned(&self, form: ChunkForm) -> Grouping {
        let form = if self.reader.catalog.format < Format::V0_4 { ChunkForm::Joined } else { form };
        Grouping::Partitioned { table_groups: self.reader.broker.partitioning.table_groups, form }
    }

    /// Runs all the steps, and returns the runs of the last exchange.
    async fn make_groups(&self) -> Result<Vec<KeptRuns>, Failure> {
        metrics::counter!("baton_broker_partitioned_scans_total").increment(1);
        let mut exchanges: Vec<Vec<KeptRuns>> = self.plan.exchanges.iter().map(|_| Vec::new()).collect();
        for (position, step) in self.plan.steps.iter().enumerate() {
            let reader = self.reader.for_step(&step.scan);
            let replies = match step.input {
                None => {
                    let form = match self.plan.pilot(step) {
                        Some(pilot)
                            if Box::pin(key_spread::is_even(&reader.for_step(&pilot), self.intervals)).await =>
                        {
                            ChunkForm::ColumnsButLast
                        }
                        _ => ChunkForm::Columns,
                    };
                    let strategy = Strategy::partitioned(&step.scan, step.grouping(self.partitioned(form)));
                    reader.read(reader.plan(self.intervals), &strategy).await?
                }
                Some(input) => {
                    let groups = &self.plan.exchanges[input];
                    self.reduce(&reader, groups, &exchanges[input], 0..PARTITIONS, self.partitioned(ChunkForm::Columns))
                        .await?
                }
            };
            self.reader.trace.lock().add_step(&reader.trace.lock());
            exchanges[step.output].extend(replies.into_runs());
            for (exchange, runs) in exchanges.iter_mut().enumerate() {
                if !self.plan.is_needed(exchange, position + 1) {
                    runs.clear();
                }
            }
        }
        Ok(exchanges.pop().expect("a plan has an exchange"))
    }

    /// The result's rows from some partitions of the last exchange.
    async fn finish(&self, runs: &[KeptRuns], partitions: Range<usize>) -> Result<RecordBatch, Failure> {
        let (reader, last) = (self.reader.for_step(&self.plan.last), self.plan.last.clone());
        let groups = self.plan.exchanges.last().expect("a plan has an exchange");
        let replies = self.reduce(&reader, groups, runs, partitions, Grouping::Whole { most_groups: u64::MAX }).await?;
        let (bytes, reserved) = (replies.bytes(), reader.reservation());
        let merge = move || replies.merge_into(None, &last, &reserved)?.finish_within(&last, &|it| reserved.grow(it));
        Ok(reader.work(bytes, merge).await?)
    }

    /// Has the data nodes finish the groups of some partitions, and run the `reader`'s scan over those groups.
    async fn reduce(
        &self,
        reader: &Reader<'_>,
        groups: &Arc<Scan>,
        runs: &[KeptRuns],
        partitions: Range<usize>,
        grouping: Grouping,
    ) -> Result<Replies, Failure> {
        let broker = reader.broker;
        let mut bytes = BTreeMap::new();
        let mut involved: BTreeMap<_, _> = runs.iter().map(|kept| (kept.node, kept.peer.clone())).collect();
        for kept in runs {
            *bytes.entry(kept.node).or_default() += kept.bytes;
        }
        if runs.is_empty() {
            // An aggregation without keys has one group even if there are no rows, so some node must still run it.
            let find =
                || self.data_nodes(&broker.newest()).into_iter().next().ok_or_else(|| lost("no server is running"));
            let (node, peer) = crate::peers::wait_for_nodes(reader.timeout(), find).await?;
            bytes.insert(node, 1);
            involved.insert(node, peer);
        }
        let ask = |node: NodeId, peer: Arc<Peer>, partitions: Range<usize>| async move {
            let address = |kept: &KeptRuns| (kept.node != node).then(|| kept.peer.address.clone());
            let mut span = Span::request(reader.options.trace, "merge partitions");
            span.set("baton.peer", || peer.name.clone());
            let request = Reduce {
                origin: reader.options.origin(&span),
                query: reader.query(),
                groups: groups.clone(),
                sources: runs.iter().map(|kept| (address(kept), kept.id)).collect(),
                partitions: partitions.start as u16..partitions.end as u16,
                next: reader.scan.clone(),
                grouping,
                memory_bytes: broker.node_bytes as u64,
                priority: Priority::Continued,
            };
            let reply = reader.call(&peer, request).await;
            span.end(&reply);
            Ok(reader.accept(node, &peer, reply?, grouping)?)
        };
        let silence = |peer: Arc<Peer>| {
            Box::pin(async move {
                tokio::select! {
                    biased;
                    () = broker.peers.until_silent(&peer, PARTICIPANT_TIMEOUT) => {}
                    () = reader.until_stuck(&peer) => {}
                }
                Failure::Lost(format!("{}: it does not answer", peer.name))
            })
        };
        let (involved, ask, silence) = (&involved, &ask, &silence);
        let merge = |(node, partitions): (NodeId, Range<usize>)| async move {
            let peer = &involved[&node];
            let error = match ask(node, peer.clone(), partitions.clone()).await {
                Ok(replies) => return Ok(replies),
                Err(CallError::Query(error)) => return Err(Failure::Query(error)),
                Err(error) => error,
            };
            // A node that has gone has taken its runs with it, but one that replied may only lack a disk.
            let others =
                if matches!(error, CallError::Failed(_)) { self.data_nodes(self.reader.catalog) } else { Vec::new() };
            for (other, peer) in others.into_iter().filter(|(other, _)| *other != node).take(MAX_SUBSTITUTES) {
                tokio::select! {
                    biased;
                    reply = ask(other, peer.clone(), partitions.clone()) => match reply {
                        Ok(replies) => return Ok(replies),
                        Err(CallError::Query(error)) => return Err(Failure::Query(error)),
                        Err(_) => {}
                    },
                    _ = silence(peer.clone()) => {}
                }
            }
            Err(Failure::Lost(format!("{}: {error}", peer.name)))
        };
        tokio::select! {
            biased;
            replies = try_join_all(assign(&bytes, partitions).into_iter().map(merge)) => {
                Ok(replies?.into_iter().fold(Replies::default(), Replies::with))
            }
            (silent, ..) = select_all(involved.values().cloned().map(silence)) => Err(silent),
        }
    }

    /// The servers and ingesters, the healthiest first. Among those, servers come first, in an order of the query's own.
    fn data_nodes(&self, catalog: &baton_catalog::Catalog) -> Vec<(NodeId, Arc<Peer>)> {
        let (peers, now) = (&self.reader.broker.peers, Instant::now());
        let nodes = catalog.nodes.iter().filter(|(_, node)| matches!(node.role, Role::Server | Role::Ingester));
        let mut known: Vec<_> = nodes.filter_map(|(&id, _)| Some((id, peers.get(catalog, id)?))).collect();
        known.sort_by_cached_key(|(id, peer)| {
            (
                peers.health_penalty(peer, now),
                catalog.nodes[id].role != Role::Server,
                stable_hash((self.reader.query(), id)),
            )
        });
        known
    }
}

/// Whether a later stage groups rows that may come out otherwise in a second attempt.
fn may_group_by_inexact(first: &Arc<Scan>, later_stages: &[Arc<Scan>]) -> bool {
    let is_exact = |function: &Function| match function {
        Function::Rows | Function::Count(_) | Function::CountDistinct(..) => true,
        Function::Sum(value) | Function::Min(value) | Function::Max(value) => value.kind() != ColumnType::Double,
        _ => false,
    };
    let is_repeatable = |scan: &&Arc<Scan>| match &scan.output {
        _ if scan.top.is_some() => false,
        Output::Groups { aggregates, .. } => aggregates.iter().all(|it| is_exact(&it.function)),
        Output::Rows(_) => true,
    };
    let mut after_inexact = std::iter::once(first).chain(later_stages).skip_while(is_repeatable).skip(1);
    after_inexact.any(|stage| matches!(stage.output, Output::Groups { .. }))
}

fn lost(why: &str) -> QueryError {
    QueryError::Unavailable(format!("nodes failed while they worked on the query's groups ({why}); try again"))
}

impl Reader<'_> {
    /// Accepts what a node produced for this reader's scan, and reserves its memory. `grouping` is what the node was
    /// asked for.
    pub fn accept(
        &self,
        node: NodeId,
        peer: &Arc<Peer>,
        produced: Produced,
        grouping: Grouping,
    ) -> Result<Replies, QueryError> {
        match (produced, grouping) {
            (Produced::Partial { encoded, decoded_bytes }, Grouping::Whole { .. }) => {
                // The reply, what it decodes to, and as much again for its share of the merged partial and its indexes.
                self.reserve(encoded.len().saturating_add((decoded_bytes as usize).saturating_mul(2)))?;
                self.trace.lock().received(encoded.len());
                Ok(Replies::of_partial(encoded))
            }
            (Produced::Runs { bytes: 0, .. }, Grouping::Partitioned { .. }) => Ok(Replies::default()),
            (Produced::Runs { id, bytes, bytes_on_disk }, Grouping::Partitioned { .. }) => {
                self.trace.lock().kept(bytes, bytes_on_disk);
                Ok(Replies::of_runs(KeptRuns::claim(self.broker, self.timeout(), node, peer.clone(), id, bytes)))
            }
            (produced, Grouping::Split(_)) => {
                if let Produced::Rows { partition_bytes, bytes_on_disk, .. } = &produced {
                    self.trace.lock().kept(partition_bytes.iter().sum(), *bytes_on_disk);
                }
                let runs = KeptRuns::of_rows(self.broker, self.timeout(), (node, peer), produced)?;
                Ok(runs.map(Replies::of_runs).unwrap_or_default())
            }
            _ => Err(QueryError::Internal(format!("{} did not group as it was asked to", peer.name))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_partition_goes_to_one_node_and_none_to_a_far_smaller_one() {
        let assigned = |sizes: &[u64], partitions| {
            let bytes = (0..).map(NodeId).zip(sizes.iter().copied()).collect();
            assign(&bytes, partitions).into_iter().map(|(node, range)| (node.0, range)).collect::<Vec<_>>()
        };
        assert_eq!(assigned(&[300, 1, 100], 0..256), [(0, 0..192), (2, 192..256)]);
        assert_eq!(assigned(&[5, 5, 5], 7..9), [(0, 7..8), (1, 8..9)]);
        assert_eq!(assigned(&[1], 255..256), [(0, 255..256)]);
    }
}

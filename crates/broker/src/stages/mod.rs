//! Runs the stages of a large join or window on the data nodes. See [`baton_types::shuffle`].
//!
//! Each stage's [`Output`] remembers how it was made. When a node is lost, only the tasks whose rows it kept are run again, over
//! inputs that are made again in the same way. A scan is repeated whole.
//!
//! Rows that are made again may not be the same, or not in the same partitions: ties fall otherwise, and sums round otherwise. A stage
//! must not read some partitions of the old ones and some of the new. So it starts afresh, unless they [are sure to be](Output::is_repeatable).

mod output;
mod places;
mod tasks;

pub(crate) use places::{Place, Places};

use crate::{
    QueryOptions,
    exchange::{GroupBy, KeptRuns},
    peers::{DOWN_PENALTY, Peer, wait_for_nodes},
    pinned::Pinned,
    rounds::with_retries,
    route::stable_hash,
    strategy::Strategy,
};
use arrow_array::RecordBatch;
use async_trait::async_trait;
use baton_catalog::Role;
use baton_scan::{
    partitioned::{ExchangePlan, PARTITIONS},
    shuffle::{KeySummariser, RowBuffer},
};
use baton_types::{
    Format, NodeId, QueryError, TableScan,
    in_flight::Reservation,
    scan::Grouping,
    shuffle::{KeyQuestion, KeySummary, PartnerFilter, Split, Stage, StageRows, Stages, Streamed},
};
use baton_wire::{
    Call, CallError, FetchRuns, FragmentDone, FragmentTask, PauseTasks, Ping, RowsRead, RunFragment, Span,
    SummariseKeys,
};
use bytes::Bytes;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{BoxFuture, join_all, select_all, try_join_all},
    stream::{self, BoxStream},
};
use output::{Output, Part, Recipe};
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};
use tokio::time::{Instant, sleep};

/// A query fails once this many of its steps have.
const MAX_FAILURES: usize = 8;
/// A node is given up once it has been silent for this long. Making its rows again takes about as long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// A server has all but stopped if so many pings in a row each take this long. They are as far apart.
const SLOW_PINGS: (usize, Duration) = (8, Duration::from_millis(100));
/// A server that cannot be told to pause a query's tasks is told again after this long.
const PAUSE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Each node sends a whole Bloom filter, so with very many nodes it is smaller. This is for all of them together.
const MAX_BLOOM_WORDS: u32 = 4 << 20;
/// What a value is taken to need in a run, where nodes do not count the rows.
const USUAL_VALUE_BYTES: u64 = 3;

/// What has gone wrong in one query's stages.
#[derive(Default)]
pub(crate) struct Failures {
    count: usize,
    /// The servers that failed a stage although its inputs were there, as when a disk is full.
    unfit: BTreeSet<NodeId>,
    /// Only one server is given up for being slow. If more seem so, the broker or the whole cluster is.
    slow: Option<NodeId>,
}

impl QueryOptions {
    /// The longest that a node may work on one request of this query.
    pub(crate) fn longest_call(&self) -> Duration {
        if self.is_long { self.timeout.clamp(Self::LONGEST, Self::LONGEST_LEASED) } else { Self::LONGEST }
    }
}

/// Why a step gave no result.
enum Failure {
    /// Trying again may help.
    Node(NodeId, String),
    Query(QueryError),
}

impl From<QueryError> for Failure {
    fn from(error: QueryError) -> Self {
        Self::Query(error)
    }
}

type Pages<'a> = BoxStream<'a, Result<Bytes, Failure>>;

fn lost(why: &str) -> QueryError {
    QueryError::Unavailable(format!("nodes failed while they worked on the query's rows ({why}); try again"))
}

impl Pinned {
    /// See [`baton_types::Snapshot::scan_into_partitions`].
    pub(crate) async fn first_stage(
        &self,
        scan: &TableScan,
        partners: Vec<PartnerFilter>,
        split: Split,
    ) -> Result<StageRows, QueryError> {
        self.take_place().await?;
        let part = self.split_scan(scan, &partners, split).await?;
        let output = Output::new(Recipe::Scan { scan: scan.clone(), partners, split });
        output.parts.lock().push(part);
        Ok(output.into_rows())
    }

    /// Long queries need no place, since they give way on the servers.
    async fn take_place(&self) -> Result<(), QueryError> {
        if !self.options.is_long {
            let time = self.options.timeout.min(QueryOptions::LONGEST);
            self.stage_place.get_or_try_init(|| self.broker.admission.in_stages.enter(self.options.user, time)).await?;
        }
        Ok(())
    }

    async fn split_scan(
        &self,
        scan: &TableScan,
        partners: &[PartnerFilter],
        split: Split,
    ) -> Result<Arc<Part>, QueryError> {
        let attempt = || async {
            let (mut reader, intervals) = self.reader(scan)?;
            // The rows are those of the pinned version, but a long query's nodes may have joined or moved since.
            let newest = self.broker.newest();
            if self.lease.is_some() {
                reader.catalog = &newest;
            }
            reader.partners = partners;
            let (runs, rows) = if scan.is_plain_rows() {
                let strategy = Strategy::partitioned(&scan.scan, Grouping::Split(split));
                let runs = reader.read(reader.plan(&intervals), &strategy).await?.into_runs();
                (runs, reader.trace.lock().read().selected)
            } else {
                let plan = ExchangePlan::new(&scan.scan, &scan.stages).filter(|_| scan.is_divisible());
                let plan = plan.ok_or_else(|| QueryError::Internal("the scan cannot be split".into()))?;
                let runs = GroupBy { reader: &reader, intervals: &intervals, plan }.split(split).await?;
                let bytes: u64 = runs.iter().flat_map(|it| &it.partition_bytes).sum();
                (runs, bytes / (USUAL_VALUE_BYTES * scan.last().kinds().len().max(1) as u64))
            };
            self.finished.lock().push((scan.clone(), reader.trace.into_inner()));
            Ok(Arc::new(Part { from: std::iter::once(0..PARTITIONS as u16).collect(), rows, runs }))
        };
        if self.lease.is_some() { with_retries(attempt).await } else { attempt().await }
    }

    /// Makes whatever `output` lacks.
    fn complete<'a>(&'a self, output: &'a Output) -> BoxFuture<'a, Result<(), QueryError>> {
        async move {
            while output.missing().contains(&true) {
                match &output.recipe {
                    Recipe::Inline { .. } => unreachable!("it lacks nothing"),
                    Recipe::Scan { scan, partners, split } => match self.split_scan(scan, partners, *split).await {
                        Ok(part) => output.parts.lock().push(part),
                        // Under a row filter, the time that is missing must not be named.
                        Err(QueryError::Missing(_)) => return Err(lost("some cannot be read again")),
                        Err(error) => return Err(error),
                    },
                    Recipe::Stage(stage) => self.run_missing_tasks(output, stage).await?,
                }
                let summary = output.summary.lock().clone().filter(|_| !output.missing().contains(&true));
                if let Some((question, before)) = summary
                    && let again = self.summary(output, &question).await?
                    && (again.checksum, &again.ranges) != (before.checksum, &before.ranges)
                {
                    return Err(lost("one side of a join came out otherwise the second time"));
                }
            }
            Ok(())
        }
        .boxed()
    }

    /// Makes one attempt at the partitions that `output` lacks.
    async fn run_missing_tasks(&self, output: &Output, stage: &Stage) -> Result<(), QueryError> {
        let inputs: Vec<_> = stage.inputs.iter().map(|(rows, share)| (Output::of(rows), *share)).collect();
        // Completing one input can use another up, if both stages read it.
        while let Some(&(input, share)) = inputs.iter().find(|(input, _)| input.missing().contains(&true)) {
            self.complete(input).await?;
            if !input.is_repeatable(share) {
                output.parts.lock().clear();
            }
        }
        let sizes: Vec<_> = inputs.iter().map(|(input, share)| input.size(*share)).collect();
        let find_servers = || wait_for_nodes(self.options.timeout, || self.servers());
        let servers = if self.lease.is_some() { with_retries(find_servers).await? } else { find_servers().await? };
        let tasks = tasks::cut(&sizes, &output.missing(), servers.len(), stage.is_costly);
        let assigned = servers.iter().zip(tasks::assign(tasks, servers.len()));
        let mut failures = Vec::new();
        let run = |((node, peer), tasks): (&(NodeId, Arc<Peer>), _)| {
            self.run_tasks(stage, (*node, peer.clone()), tasks).map(|ended| match ended {
                Err(Failure::Query(error)) => Err(error),
                other => Ok(other),
            })
        };
        for ended in try_join_all(assigned.map(run).collect::<Vec<_>>()).await? {
            match ended {
                Ok(part) => output.parts.lock().push(Arc::new(part)),
                Err(failure) => failures.push(failure),
            }
        }
        if failures.is_empty() {
            inputs.iter().for_each(|(input, _)| input.parts.lock().clear());
            return Ok(());
        }
        self.recover(failures, inputs.iter().map(|(input, _)| *input).chain([output]).collect()).await
    }

    async fn run_tasks(
        &self,
        stage: &Stage,
        (node, peer): (NodeId, Arc<Peer>),
        tasks: Vec<FragmentTask>,
    ) -> Result<Part, Failure> {
        let mut span = Span::request(self.options.trace, "run fragment");
        span.set("baton.peer", || peer.name.clone());
        let from = tasks.iter().map(|task| task.partitions.clone()).collect();
        let request = RunFragment {
            query: self.options.id,
            fragment: stage.fragment.clone(),
            inputs: stage.inputs.iter().map(|(rows, share)| Output::of(rows).as_input(*share, node)).collect(),
            tasks,
            split: stage.split,
            is_long: self.options.is_long,
            most_bytes: stage.most_bytes,
            refusal: stage.refusal.clone(),
            origin: self.options.origin(&span),
        };
        // The server would wait for a silent node from which it fetches.
        let mut involved = BTreeMap::from([(node, peer.clone())]);
        for part in stage.inputs.iter().flat_map(|(rows, _)| Output::of(rows).parts()) {
            involved.extend(part.runs.iter().map(|runs| (runs.node, runs.peer.clone())));
        }
        let silences: Vec<_> = involved.iter().map(|(node, peer)| self.silence(*node, peer).boxed()).collect();
        let FragmentDone { produced, rows, cpu_us } = tokio::select! {
            biased;
            done = self.ask(node, &peer, request) => done?,
            (silent, ..) = select_all(silences) => return Err(silent),
            Some(slow) = self.slowness(node, &peer) => return Err(slow),
            Some(never) = self.pause_while_overdrawn(&peer) => match never {},
        };
        if let Some((_, trace)) = self.finished.lock().last_mut() {
            trace.answered(node, RowsRead { cpu_us, ..RowsRead::default() });
        }
        let runs = KeptRuns::of_rows(&self.broker, self.options.timeout, (node, &peer), produced)?;
        Ok(Part { from, rows, runs: Vec::from_iter(runs) })
    }

    /// Has a server pause this query's tasks whenever its user is ahead of its share of the CPU.
    async fn pause_while_overdrawn(&self, peer: &Peer) -> Option<Infallible> {
        let account = self.options.account.filter(|_| self.options.is_long && self.catalog.format >= Format::V0_4_1)?;
        let (query, at_most) = (self.options.id, self.options.longest_call());
        loop {
            self.broker.quotas.overdrawn(account).await;
            tokio::select! {
                biased;
                () = self.broker.quotas.repaid(account) => {}
                () = self.broker.peers.hold(peer, PauseTasks { query, at_most }, at_most) => sleep(PAUSE_RETRY_INTERVAL).await,
            }
        }
    }

    /// Returns once a server has all but stopped, with a failure if others can run its tasks.
    async fn slowness(&self, node: NodeId, peer: &Peer) -> Option<Failure> {
        let ((most_slow, interval), mut slow) = (SLOW_PINGS, 0);
        while slow < most_slow {
            sleep(interval).await;
            let asked_at = Instant::now();
            _ = self.broker.peers.call(peer, Ping).await;
            slow = if asked_at.elapsed() > interval { slow + 1 } else { 0 };
        }
        let has_others = self.servers().ok()?.iter().any(|(other, _)| *other != node);
        let mut so_far = self.stage_failures.lock();
        let is_given_up = has_others && so_far.count < MAX_FAILURES && so_far.slow.is_none();
        is_given_up.then(|| Failure::Node(*so_far.slow.insert(node), format!("{}: it has all but stopped", peer.name)))
    }

    fn has_fit_server_beside(&self, node: NodeId) -> bool {
        let is_fit = |other: &NodeId| *other != node && !self.stage_failures.lock().unfit.contains(other);
        self.servers().is_ok_and(|servers| servers.iter().any(|(other, _)| is_fit(other)))
    }

    async fn silence(&self, node: NodeId, peer: &Arc<Peer>) -> Failure {
        self.broker.peers.until_silent(peer, SILENCE_TIMEOUT).await;
        Failure::Node(node, format!("{}: it does not answer", peer.name))
    }

    async fn ask<C: Call>(&self, node: NodeId, peer: &Arc<Peer>, call: C) -> Result<C::Reply, Failure> {
        tokio::select! {
            biased;
            reply = self.broker.peers.call_admitting(peer, call, self.options.longest_call(), &|_| Ok(())) => reply.map_err(|error| match error {
                // During an upgrade, a server of the other release may plan the query otherwise.
                CallError::Query(QueryError::Unsupported(why)) if self.has_fit_server_beside(node) => Failure::Node(node, why),
                CallError::Query(error) => Failure::Query(error),
                error => Failure::Node(node, format!("{}: {error}", peer.name)),
            }),
            silent = self.silence(node, peer) => Err(silent),
        }
    }

    /// The servers that seem fit for a stage, in an order of the query's own.
    fn servers(&self) -> Result<Vec<(NodeId, Arc<Peer>)>, QueryError> {
        let (catalog, peers, now) = (self.broker.newest(), &self.broker.peers, Instant::now());
        let unfit = &self.stage_failures.lock().unfit;
        let servers = catalog.nodes.iter().filter(|(_, node)| node.role == Role::Server);
        let mut servers: Vec<_> = servers.filter_map(|(&id, _)| Some((id, peers.get(&catalog, id)?))).collect();
        servers.retain(|(_, peer)| peers.health_penalty(peer, now) < DOWN_PENALTY);
        if servers.iter().any(|(id, _)| !unfit.contains(id)) {
            servers.retain(|(id, _)| !unfit.contains(id));
        }
        servers.sort_by_cached_key(|(id, _)| stable_hash((self.options.id, id)));
        if servers.is_empty() { Err(lost("no server is running")) } else { Ok(servers) }
    }

    /// Finds out which parts of `outputs` are lost, and forgets them. Fails if the query may not try again.
    async fn recover(&self, failures: Vec<Failure>, outputs: Vec<&Output>) -> Result<(), QueryError> {
        let mut nodes = Vec::new();
        for failure in failures {
            match failure {
                Failure::Query(error) => return Err(error),
                Failure::Node(_, why) if self.stage_failures.lock().count == MAX_FAILURES => return Err(lost(&why)),
                Failure::Node(node, why) => {
                    tracing::debug!(query = %self.options.id, why, "a stage failed");
                    nodes.push(node);
                }
            }
        }
        let losses = join_all(outputs.into_iter().map(|it| self.forget_lost_parts(it)).collect::<Vec<_>>()).await;
        let mut so_far = self.stage_failures.lock();
        so_far.count += 1;
        if !losses.contains(&true) {
            so_far.unfit.extend(nodes);
        }
        if let Some((_, trace)) = self.finished.lock().last_mut() {
            trace.second_tries += 1;
        }
        metrics::counter!("baton_broker_stage_retries_total").increment(1);
        Ok(())
    }

    /// Returns whether there were any.
    async fn forget_lost_parts(&self, output: &Output) -> bool {
        let if_kept = |part: Arc<Part>| async move {
            let mut probes = Vec::new();
            for KeptRuns { node, peer, id, .. } in &part.runs {
                probes.push(self.ask(*node, peer, FetchRuns { id: *id, partitions: 0..1, first_run: u32::MAX }));
            }
            try_join_all(probes).await.is_ok().then_some(part)
        };
        let probed = join_all(output.parts().into_iter().map(if_kept)).await;
        *output.parts.lock() = probed.iter().flatten().cloned().collect();
        probed.iter().any(Option::is_none)
    }

    async fn summary(&self, output: &Output, question: &KeyQuestion) -> Result<KeySummary, QueryError> {
        let bytes = question.bloom_words as usize * size_of::<u64>();
        let _held = Reservation::new(bytes * (2 + output.places()))?;
        let origin = self.options.origin(&Span::request(self.options.trace, "summarise keys"));
        let ask = |runs: &KeptRuns| {
            let (node, peer, id) = (runs.node, runs.peer.clone(), runs.id);
            async move { self.ask(node, &peer, SummariseKeys { id, question: question.clone(), origin }).await }.boxed()
        };
        let parts = self.read_all(output, ask).await?;
        let page = if let Recipe::Inline { page, .. } = &output.recipe { page.clone() } else { Bytes::new() };
        let (work_bytes, mut all) = (bytes * parts.len() + page.len(), KeySummariser::new(question.clone()));
        let merge = move || all.add_page(&page).and_then(|()| all.finish_with(&parts));
        self.broker.work(work_bytes, merge).await.map_err(|error| QueryError::Internal(error.to_string()))
    }

    /// The next step of [`Stages::stream`], and the pages that are `unread` after it. Without any, it begins at the first.
    async fn stream_next<'a>(
        &'a self,
        output: &Output,
        unread: Option<Pages<'a>>,
    ) -> Result<Option<(Streamed, Option<Pages<'a>>)>, QueryError> {
        self.complete(output).await?;
        let mut unread = unread.unwrap_or_else(|| {
            let all: Vec<_> = output.parts().iter().flat_map(|part| &part.runs).map(|runs| self.pages(runs)).collect();
            stream::iter(all).flatten().boxed()
        });
        match unread.next().await {
            Some(Ok(page)) => Ok(Some((Streamed::Page(page), Some(unread)))),
            Some(Err(failure)) => {
                self.recover(vec![failure], vec![output]).await?;
                Ok(Some((Streamed::StartOver(lost("the broker's disk could not hold the result")), None)))
            }
            None => {
                output.parts.lock().clear();
                Ok(None)
            }
        }
    }

    fn pages(&self, runs: &KeptRuns) -> Pages<'_> {
        let (node, peer, id) = (runs.node, runs.peer.clone(), runs.id);
        let page = move |next_run: Option<u32>| {
            let peer = peer.clone();
            async move {
                let Some(first_run) = next_run else { return Ok(None) };
                let fetched =
                    self.ask(node, &peer, FetchRuns { id, partitions: 0..PARTITIONS as u16, first_run }).await?;
                let page = baton_holder::page_of(fetched.slices).map_err(|it| Failure::Node(node, it.to_string()))?;
                Ok(Some((page, fetched.next_run)))
            }
        };
        stream::try_unfold(Some(0), page).boxed()
    }

    /// Calls `read` for each of a complete output's runs, and starts again if a node fails.
    async fn read_all<'a, T>(
        &'a self,
        output: &Output,
        read: impl Fn(&KeptRuns) -> BoxFuture<'a, Result<T, Failure>>,
    ) -> Result<Vec<T>, QueryError> {
        loop {
            self.complete(output).await?;
            let reads: Vec<_> = output.parts().iter().flat_map(|part| &part.runs).map(&read).collect();
            match try_join_all(reads).await {
                Ok(all) => return Ok(all),
                Err(failure) => self.recover(vec![failure], vec![output]).await?,
            }
        }
    }
}

#[async_trait]
impl Stages for Pinned {
    fn inline(&self, rows: &RecordBatch) -> Result<StageRows, QueryError> {
        let mut buffer = RowBuffer::default();
        buffer.append(rows.columns(), rows.num_rows());
        let page = buffer.take_page()?;
        let _held = Reservation::new(page.len())?;
        Ok(Output::new(Recipe::Inline { page: page.into(), rows: rows.num_rows() as u64, _held }).into_rows())
    }

    async fn run(&self, stage: Stage) -> Result<StageRows, QueryError> {
        metrics::counter!("baton_broker_stages_total").increment(1);
        if let Some(account) = self.options.account.filter(|_| self.options.is_long) {
            self.broker.quotas.repaid(account).await;
        }
        let output = Output::new(Recipe::Stage(stage));
        self.complete(&output).await?;
        Ok(output.into_rows())
    }

    async fn summarise(&self, rows: &StageRows, question: &KeyQuestion) -> Result<KeySummary, QueryError> {
        let bloom_words = question.bloom_words.min(MAX_BLOOM_WORDS / Output::of(rows).places().max(1) as u32);
        let summary = self.summary(Output::of(rows), &KeyQuestion { bloom_words, ..question.clone() }).await?;
        let question = KeyQuestion { bloom_words: 0, ..question.clone() };
        *Output::of(rows).summary.lock() = Some((question, KeySummary { bloom: Bytes::new(), ..summary.clone() }));
        Ok(summary)
    }

    async fn fetch(&self, rows: &StageRows) -> Result<Vec<Bytes>, QueryError> {
        let output = Output::of(rows);
        if let Recipe::Inline { page, .. } = &output.recipe {
            return Ok(vec![page.clone()]);
        }
        Ok(self.read_all(output, |runs| self.pages(runs).try_collect::<Vec<_>>().boxed()).await?.concat())
    }

    fn stream<'a>(&'a self, rows: &'a StageRows) -> BoxStream<'a, Result<Streamed, QueryError>> {
        let output = Output::of(rows);
        assert!(matches!(output.recipe, Recipe::Stage(_)), "rows would be missing");
        stream::try_unfold(None, move |unread| self.stream_next(output, unread)).boxed()
    }

    fn is_overdrawn(&self) -> bool {
        self.options.is_long && self.options.account.is_some_and(|account| self.broker.quotas.is_overdrawn(account))
    }
}

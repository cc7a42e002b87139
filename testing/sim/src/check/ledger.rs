//! Every commit, from the moment that any node learns of it, and every deletion from deep storage.

use super::{
    Violation, ensure,
    horizons::{Horizons, furthest_kept_from},
};
use crate::{
    clients::TABLE,
    outages::SEQUENCE,
    world::{World, ms},
};
use async_trait::async_trait;
use baton_catalog::{Catalog, Commit, IdChange, LiveOp, Op, Role, Table, TableOp};
use baton_storage::{Appended, FileSequence, Read, Sequence, StoreError};
use baton_types::{FileId, Interval, Intervals, QueryId, Version};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::{sync::SetOnce, time::sleep};

const ONE_HISTORY: &str = "one history of commits";
const NEEDED_FILE: &str = "no needed file is deleted";

pub struct Ledger {
    world: Arc<World>,
    grace: Duration,
    state: Mutex<State>,
    /// The first.
    pub violation: SetOnce<Violation>,
}

#[derive(Default)]
struct State {
    commits: Vec<(Bytes, Commit)>,
    catalog: Arc<Catalog>,
    /// When each version that was the newest witnessed one became that.
    witnessed: BTreeMap<Version, Duration>,
    /// The names of the quorum's members, from each version on that has changed them. A forgotten one keeps its place.
    quorums: BTreeMap<Version, Vec<String>>,
    /// The newest version that each node has been seen to get.
    seen: BTreeMap<&'static str, Version>,
    in_use: BTreeSet<FileId>,
    /// When each file that was once in use ceased to be.
    retired: BTreeMap<FileId, Duration>,
    deleted: BTreeSet<FileId>,
    /// For each running long query, the files that were in use when its lease began and may be in its version.
    leased: BTreeMap<QueryId, BTreeSet<FileId>>,
    horizons: Horizons,
}

impl Ledger {
    /// A query may rely on the files of its version for `grace`.
    pub fn new(world: Arc<World>, grace: Duration) -> Arc<Self> {
        Arc::new(Self { world, grace, state: Mutex::default(), violation: SetOnce::new() })
    }

    pub fn watch(self: &Arc<Self>, node: &'static str, sequence: FileSequence) -> Arc<dyn Sequence> {
        Arc::new(Watched { node, sequence, ledger: self.clone(), refused: Mutex::default() })
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.state.lock().catalog.clone()
    }

    /// The newest version that a client has been shown, or that any node has read or made, but for a new one that may tell nobody yet.
    /// A version with a quorum must have reached most of that.
    pub fn witnessed(&self) -> Version {
        self.witnessed_before(Duration::MAX)
    }

    pub fn witnessed_before(&self, time: Duration) -> Version {
        self.state.lock().witnessed.iter().rfind(|(_, at)| **at < time).map(|(version, _)| *version).unwrap_or_default()
    }

    /// Clients call this for each acknowledgement and each answer.
    pub fn note_witnessed(&self, version: Version) {
        if version > self.witnessed() {
            self.state.lock().witnessed.insert(version, self.world.elapsed());
        }
    }

    pub fn note_seen_by(&self, node: &'static str, version: Version) {
        let mut state = self.state.lock();
        state.seen.entry(node).and_modify(|seen| *seen = version.max(*seen)).or_insert(version);
        let quorum = |version| state.quorums.range(..=version).next_back().map_or(&[][..], |(_, members)| members);
        let is_with_most = |version: &Version| {
            let holders = quorum(*version).iter().filter(|name| state.seen.get(name.as_str()) >= Some(version));
            2 * holders.count() > quorum(*version).len()
        };
        let is_polled = state.catalog.witnesses(0).any(|it| it.name == node)
            || state.catalog.witnesses(0).all(|it| it.role != Role::Broker);
        let alone = Some(version).filter(|_| quorum(version).is_empty() && is_polled);
        let witnessed = state.seen.values().copied().filter(is_with_most).chain(alone).max();
        drop(state);
        witnessed.inspect(|version| self.note_witnessed(*version));
    }

    pub fn partly_expired_days(&self, table: &Table) -> Intervals {
        self.state.lock().horizons.partly_expired_days(table)
    }

    pub fn commits(&self) -> Vec<Commit> {
        self.state.lock().commits.iter().map(|(_, commit)| commit.clone()).collect()
    }

    fn note_commit(&self, position: Version, bytes: &Bytes) {
        _ = self.check_commit(position, bytes).map_err(|violation| self.violation.set(violation));
    }

    fn check_commit(&self, position: Version, bytes: &Bytes) -> Result<(), Violation> {
        let mut state = self.state.lock();
        if let Some((known, _)) = state.commits.get(position.0 as usize - 1) {
            ensure!(known == bytes, ONE_HISTORY, "two nodes saw different commits at position {position}");
            return Ok(());
        }
        let unusable = |why: String| Violation { checker: ONE_HISTORY, what: format!("commit {position}: {why}") };
        let commit: Commit = baton_catalog::decode(bytes).map_err(|error| unusable(error.to_string()))?;
        let former = state.catalog.clone();
        let before = former.table(TABLE).cloned();
        state.catalog = state.catalog.apply(commit.clone()).map_err(|error| unusable(error.to_string()))?.into();
        for op in &commit.ops {
            tracing::debug!("commit {position}: {op:?}");
            if let Op::SetQuorum(quorum) = op {
                let name = |id| state.catalog.nodes.get(id).map(|node| node.name.clone()).unwrap_or_default();
                let members = quorum.members.iter().map(name).collect();
                state.quorums.insert(position, members);
                self.world.count(match (&quorum.next, quorum.members.is_empty()) {
                    (Some(_), _) => "quorums announced",
                    (None, true) => "quorums ended",
                    (None, false) => "quorums in force",
                });
            }
            self.world.count(name(op));
        }
        if let Some(table) = state.catalog.table(TABLE).cloned() {
            let updates = commit.ops.iter().filter_map(|op| match op {
                Op::Table(id, TableOp::Update(spec) | TableOp::UpdateIfUnchanged { spec, .. }) if *id == table.id => {
                    Some(spec)
                }
                _ => None,
            });
            let has_ticked = commit.ops.iter().any(|op| matches!(op, Op::Table(_, TableOp::Tick(_))));
            let earlier = before.iter().filter(|_| has_ticked).map(|it| &it.spec);
            if earlier.chain(updates).chain([&table.spec]).any(|spec| spec.keep.raw.is_none()) {
                state.horizons.note_without_keep_raw(&table);
            }
            if let Some(kept_from) = furthest_kept_from(&former, &commit) {
                state.horizons.check_kept_from(kept_from, self.world.now())?;
            }
            state.horizons.check(&table, self.world.now())?;
            before.inspect(|before| self.count_expiry(before, &table));
        }
        state.commits.push((bytes.clone(), commit));
        let in_use: BTreeSet<_> = state.catalog.files().flat_map(|file| file.objects()).collect();
        let gone = in_use.intersection(&state.deleted).next();
        ensure!(gone.is_none(), NEEDED_FILE, "commit {position} refers to {gone:?}, which has been deleted");
        let State { in_use: before, retired, leased, catalog, .. } = &mut *state;
        leased.retain(|id, _| catalog.long_queries.get(id).is_some_and(|query| query.is_running()));
        for (id, query) in catalog.long_queries.iter().filter(|(_, query)| query.began == position) {
            leased.insert(*id, in_use.iter().copied().filter(|file| file.stamp <= query.pinned).collect());
        }
        retired.extend(before.difference(&in_use).map(|id| (*id, self.world.elapsed())));
        *before = in_use;
        Ok(())
    }

    fn count_expiry(&self, before: &Table, after: &Table) {
        let has_segments = |from, to| before.timeline.children(None, Interval::new(from, to)).next().is_some();
        let (old, new) = (&before.expiry, &after.expiry);
        for (what, happened) in [
            ("ops: expiries", has_segments(old.visible_from, new.visible_from)),
            ("tables divided by shard", !before.timeline.is_divided() && after.timeline.is_divided()),
            ("expiries made final", has_segments(old.kept_from, new.kept_from)),
            ("expiries undone", has_segments(new.visible_from.max(old.kept_from), old.visible_from)),
            ("deleted time reopened", new.kept_from < old.kept_from),
            ("closed days reopened", has_segments(after.closing.closed_before, before.closing.closed_before)),
            ("checkpoints with events too old", before.too_old < after.too_old),
            ("checkpoints with filtered records", before.filtered < after.filtered),
            ("definitions kept for a tail", before.earlier_definitions.len() < after.earlier_definitions.len()),
        ] {
            if happened {
                self.world.count(what);
            }
        }
    }

    pub fn note_deletion(&self, path: &str) {
        if let Ok(id) = path.parse() {
            self.world.count("files deleted from deep storage");
            _ = self.check_deletion(id).map_err(|violation| self.violation.set(violation));
        }
    }

    fn check_deletion(&self, id: FileId) -> Result<(), Violation> {
        let mut state = self.state.lock();
        state.deleted.insert(id);
        ensure!(!state.in_use.contains(&id), NEEDED_FILE, "{id} is in version {}", state.catalog.version);
        ensure!(
            !state.leased.values().any(|files| files.contains(&id)),
            NEEDED_FILE,
            "a long query has a lease on {id}"
        );
        let unused_for = state.retired.get(&id).map_or(Duration::MAX, |since| self.world.elapsed() - *since);
        ensure!(unused_for >= self.grace, NEEDED_FILE, "a query could pin {id} only {unused_for:?} ago");
        Ok(())
    }
}

fn name(op: &Op) -> &'static str {
    match op {
        Op::Lead { .. } => "ops: elections",
        Op::DropTable(_) | Op::DropTableIfUnchanged { .. } => "ops: tables dropped",
        Op::RaiseFloor(_) => "ops: floors raised",
        Op::Table(_, op) => match op {
            TableOp::SaveTick(tick) if tick.slices.is_some() => "ops: ticks with slices",
            TableOp::SaveTick(tick) if tick.checkpoints.len() > 1 => "ops: ticks of several partitions",
            TableOp::SaveTick(_) => "ops: ticks of one partition",
            TableOp::Live(LiveOp::Begin(sharding, _)) if sharding.shards > 1 => "ops: several live shards begun",
            TableOp::Live(LiveOp::Hold { .. }) => "ops: live holders changed",
            TableOp::Live(LiveOp::Forget(_)) => "ops: ticks forgotten",
            TableOp::Live(LiveOp::SealToBorder(_)) => "ops: seals ordered up to a border",
            TableOp::Live(LiveOp::SealFreely(_)) => "ops: seals left to ingesters",
            TableOp::SealShards(_) => "ops: seals by shard",
            TableOp::MergeCheckpoints(_) => "ops: merges of checkpoints",
            TableOp::ChangeIds { change: IdChange::Merge { .. }, .. } => "ops: merges of ids",
            TableOp::ChangeIds { change: IdChange::Token { .. }, .. } => "ops: tokens for comparing ids",
            TableOp::AdvanceRerouting { from: None, .. } => "ops: reroutings ended",
            TableOp::AdvanceRerouting { .. } => "ops: reroutings advanced",
            TableOp::ChangeIds { .. } => "ops: ids handed to new partitions",
            TableOp::Seal { .. } => "ops: seals",
            TableOp::Handoff { .. } => "ops: handoffs",
            TableOp::Assign { .. } => "ops: assignments",
            TableOp::Stop { .. } => "ops: stops",
            TableOp::RecordRun(_) => "ops: runs of the log recorded",
            TableOp::Skip { .. } => "ops: skips",
            TableOp::Update(_) | TableOp::UpdateIfUnchanged { .. } => "ops: table updates",
            TableOp::FinishLoad { .. } => "ops: loads and replacements",
            TableOp::Rollback(_) => "ops: rollbacks",
            TableOp::Delete { probe: Some(probe), .. } if !probe.spared.is_empty() => "ops: deletes that spare files",
            TableOp::Delete { probe: Some(_), .. } => "ops: deletes with a probe",
            TableOp::Delete { .. } => "ops: deletes",
            TableOp::FinishProbe(_) => "ops: probes finished after their deletes",
            TableOp::Tick(_) => "ops: clocks advanced",
            TableOp::Compact { shards: true, .. } => "ops: shardings",
            TableOp::Compact { .. } => "ops: compactions",
            TableOp::PurgeSeal { .. } => "ops: purges of seals under open replacements",
            TableOp::Summarise { .. } => "ops: summaries",
            TableOp::Tune { .. } => "ops: choices of tuning",
            TableOp::Attach { file: Some(_), .. } => "ops: attachments",
            TableOp::RollUp { .. } => "ops: roll-ups",
            TableOp::Repack { .. } => "ops: repacks",
            _ => "ops: others",
        },
        _ => "ops: others",
    }
}

struct Watched {
    node: &'static str,
    sequence: FileSequence,
    ledger: Arc<Ledger>,
    /// A commit whose position was taken. Its writer reads that position back before any other task runs.
    refused: Mutex<Option<Bytes>>,
}

impl Watched {
    /// An outage holds up a request, or its reply.
    async fn call<T>(&self, call: impl Future<Output = T>) -> T {
        let reach = async || {
            while self.ledger.world.is_cut(self.node, SEQUENCE) {
                sleep(ms(100)).await;
            }
        };
        reach().await;
        let reply = call.await;
        reach().await;
        reply
    }
}

#[async_trait]
impl Sequence for Watched {
    async fn append(&self, position: Version, commit: Bytes) -> Result<Appended, StoreError> {
        let appended = self.call(self.sequence.append(position, commit.clone())).await?;
        if appended == Appended::Yes {
            self.ledger.note_commit(position, &commit);
            self.ledger.note_seen_by(self.node, position);
        } else {
            *self.refused.lock() = Some(commit);
        }
        Ok(appended)
    }

    async fn read(&self, from: Version) -> Result<Read, StoreError> {
        let refused = self.refused.lock().take();
        let read = self.call(self.sequence.read(from)).await?;
        match &read {
            Read::Commits { commits, .. } => {
                (from.0..)
                    .zip(commits)
                    .for_each(|(position, commit)| self.ledger.note_commit(Version(position), commit));
                if let Some((first, later)) = commits.split_first() {
                    // A writer that finds its own commit there does not look at the later ones.
                    let later_seen = if refused.as_ref() == Some(first) { 0 } else { later.len() };
                    self.ledger.note_seen_by(self.node, Version(from.0 + later_seen as u64));
                }
            }
            Read::Trimmed => self.ledger.world.count("readers overtaken by a trim"),
        }
        Ok(read)
    }

    async fn trim(&self, through: Version) -> Result<(), StoreError> {
        self.ledger.world.count("trims");
        self.call(self.sequence.trim(through)).await
    }
}

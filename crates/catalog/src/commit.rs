//! Everything that can happen to the catalog, and the checks that are not about one table.
//!
//! Ops are stored, so new variants go at the end of their enum, and what an old op does must not change (docs/development/formats.md).

use crate::{
    Catalog, Checkpoint, Forget, Holders, LogIdentity, Merge, Node, Probe, QueryOp, Receipt, RejectFile, Replay,
    RequestKey, Rewrite, SampledLoad, Stop, Table, TableIdentity, Tick, UserOp,
};
use baton_types::{
    Choices, Epoch, FileId, FileRef, Format, Interval, LoadId, Millis, NodeId, Offset, Offsets, Partition, QueryId,
    SegmentMeta, SummaryId, TableId, TableSpec, Version, dedupe::IdKey, scan::Filter, shaping::Decoding,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Tables take turns at sealing by their ids modulo this. A cluster's first table always has the first turn, so that it
/// seals at the same moments in every cluster, whatever its random id.
pub const TABLE_TURNS: u64 = 1_024;

/// How many dropped tables [`Catalog::dropped_logs`] remembers. The limit keeps snapshots small.
const DROPPED_LOGS_KEPT: usize = 256;
/// Stands for the version that carried out a request that was refused. No commit has it.
const NO_VERSION: Version = Version(0);

/// One entry of the catalog's sequence: the ops that turn one version into the next.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    /// The version that this commit makes. It is stored so that a commit found at another position is not applied
    /// there.
    pub version: Version,
    /// Tells a writer's commit from a rival's that says the same.
    pub nonce: u64,
    pub at: Millis,
    pub ops: Vec<Op>,
    /// The cluster's format before these ops. In the first commit it is the newest format that the writer knows.
    pub format: Format,
}

/// One change to the catalog.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly all operations are those of tables")]
pub enum Op {
    /// Starts the next epoch. It fences the last leader, whose next append finds its position taken.
    Lead {
        address: String,
    },
    /// Adds a node, or updates the one of that name.
    Register(Node),
    Drain {
        node: NodeId,
        draining: bool,
    },
    /// Removes a node. Wherever it is named as a holder or an owner, that place counts as empty from here on.
    Forget(NodeId),
    /// Raises [`Catalog::floor`], and forgets the requests that are stamped below it.
    RaiseFloor(Version),
    /// Goes before the ops of a client's request, so that they are refused if it arrives again or very late.
    Once {
        stamp: Version,
        id: u64,
    },
    CreateTable(Arc<TableSpec>),
    DropTable(TableId),
    Table(TableId, TableOp),
    User(String, UserOp),
    /// Takes the place of a request that was refused, so that no copy of it which is still on its way can succeed.
    Never {
        stamp: Version,
        id: u64,
    },
    /// Goes before the ops of a request that has a client's key, so that they are refused if the key has been used.
    Receipt(Receipt),
    /// Starts a clock at this wall time for each table that has none. The coordinator puts it after
    /// every op that declares a table, so no version has a retention that is not yet in force.
    StartClocks(Millis),
    Query(QueryId, QueryOp),
    /// The scrub of cold files has come as far as this segment.
    ColdScrubbed(TableId, FileId),
    /// Allows this format to be written, and so ends the time in which nodes can go back to the release before.
    FinishUpgrade(Format),
    /// A drop, if the table's definition is still the one that was committed at `declared_at`.
    DropTableIfUnchanged {
        table: TableId,
        declared_at: Version,
    },
    /// Makes witnesses of these nodes too. Some witness must already have a version that registers them.
    AddWitnesses(crate::Witnesses),
    Relation(crate::RelationOp),
    /// Goes before the ops of a client's request, so that its writer refuses them unless these still hold.
    Require(crate::Premises),
    /// Says that the tables' summaries have been restated since the format was last raised.
    SummariesRestated,
    /// Creates a table that a restore has lost.
    CreateTableAgain(Arc<TableSpec>, TableIdentity),
    /// Announces the next quorum, or lets it take over. Before that, the announcement must be held.
    SetQuorum(crate::Quorum),
    View(crate::ViewOp),
}

/// One change to a table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TableOp {
    /// Replaces the table's definition.
    Update(Arc<TableSpec>),
    /// The log now has this many partitions.
    Partitions(u32),
    /// Names the ingesters of a partition. A new leader gets a new epoch, which fences the old one.
    Assign {
        partition: Partition,
        leader: Option<NodeId>,
        follower: Option<NodeId>,
    },
    /// Saves the next events of a partition, and so moves `saved`. From format 11 on, ingesters send [`Self::SaveTick`] instead.
    Checkpoint(Checkpoint),
    /// Swaps the checkpoints of `offsets` for segments with the same rows, and so moves `sealed`.
    Seal {
        partition: Partition,
        epoch: Epoch,
        offsets: Offsets,
        files: Vec<SegmentMeta>,
    },
    /// Moves `cut` to the end of a seal.
    Handoff {
        partition: Partition,
        to: Offset,
    },
    /// Gives up what the log has lost, if `saved` and the stop are still as stated, and reads on from the log's `resume`.
    Skip {
        partition: Partition,
        saved: Offset,
        resume: Offset,
        log: LogIdentity,
    },
    /// Names the servers that have loaded a segment. This changes where rows are read, never which.
    Place {
        segment: FileId,
        holders: Holders,
    },
    /// Starts a load. If the load replaces an interval, its fence (each partition's `saved` offset) is taken here, so
    /// events that are saved later are not replaced.
    BeginLoad {
        load: LoadId,
        replace: Option<Interval>,
    },
    /// Adds files to a load. Queries do not see them until the load is finished.
    Stage {
        load: LoadId,
        files: Vec<SegmentMeta>,
    },
    /// Makes a load's rows visible. It is refused unless exactly `files` files were staged.
    FinishLoad {
        load: LoadId,
        files: u64,
    },
    AbortLoad(LoadId),
    /// Hides the rows that are saved by now, lie in `interval` and match `filter`.
    Delete {
        interval: Interval,
        filter: Filter,
        /// The probe changes what the deletion costs, and never which rows it hides.
        probe: Option<Probe>,
    },
    /// Undoes the replacement that was committed at this version.
    Rollback(Version),
    /// Ends the time in which that replacement can be undone.
    Finalise(Version),
    /// Moves the table's clock on, and with it the horizons of expiry.
    Tick(Tick),
    /// Removes the segments that are wholly hidden and the tombstones that hide nothing.
    Tidy,
    /// Swaps raw segments for files with the rows that were visible in them at version `read_at`.
    Compact {
        read_at: Version,
        inputs: Vec<FileId>,
        outputs: Vec<SegmentMeta>,
        shards: bool,
    },
    /// Puts a summary of sibling segments, as of `read_at`, above them. It takes the place of those in `absorbs`.
    Summarise {
        read_at: Version,
        /// The summaries that the job tried. One that has no section in `file` was not worthwhile.
        tried: Vec<SummaryId>,
        covers: Vec<FileId>,
        absorbs: Vec<FileId>,
        file: SegmentMeta,
    },
    /// Removes a summary or an attachment. What it covered stays.
    Dissolve(FileId),
    /// Moves `cut` past the entries at the front of a tail that have `lost` files, and gives up the rows of those
    /// files.
    GiveUp {
        partition: Partition,
        lost: Vec<FileId>,
    },
    /// Stages a file, unless the load has had an upload with this key.
    StageOnce {
        load: LoadId,
        key: RequestKey,
        file: SegmentMeta,
    },
    /// Stops a partition at `saved` until a skip, or revises where that skip will read on.
    Stop {
        partition: Partition,
        epoch: Epoch,
        saved: Offset,
        stop: Stop,
    },
    /// Replaces what tuning has chosen, if [`crate::Physical::revision`] is still `revision`.
    Tune {
        revision: u64,
        choices: Arc<Choices>,
    },
    /// Adds a file that stands for the same rows as `host`, as of `read_at`. The summaries in `tried` that the file
    /// lacks were not worthwhile.
    Attach {
        read_at: Version,
        host: FileId,
        tried: Vec<SummaryId>,
        file: Option<SegmentMeta>,
    },
    /// Swaps one summary, or some attachments of one segment, for a file with some of their sections, unchanged.
    Repack {
        inputs: Vec<FileId>,
        file: SegmentMeta,
    },
    /// An update, if the table's definition is still the one that was committed at `declared_at`.
    UpdateIfUnchanged {
        declared_at: Version,
        spec: Arc<TableSpec>,
    },
    /// Swaps raw segments and leaves for at most one leaf, and raw files with the rows that are not rolled up.
    RollUp {
        read_at: Version,
        inputs: Vec<FileId>,
        outputs: Vec<SegmentMeta>,
    },
    MergeCheckpoints(Merge),
    /// Lets go of the rejected events that were committed before this time. Their count stays. From format 8 on it
    /// only discards them, and they age by ticks.
    ForgetRejects(Millis),
    /// Puts the table's clock forward to a time that an operator has stated.
    SetClock(Millis),
    /// Notes why deep storage's copy of a segment cannot be read, or that it can again. Only the status depends on it.
    SetUnreadable {
        segment: FileId,
        reason: Option<String>,
    },
    /// Says that no event which was saved between the probe and the commit of the deletion at this version matches it.
    FinishProbe(Version),
    /// As [`Self::Delete`], except that rolled-up rows go on counting, with nulls in the columns to `forget`.
    Forget {
        interval: Interval,
        filter: Filter,
        forget: Forget,
        probe: Option<Probe>,
    },
    /// As [`Self::BeginLoad`], for rows that are a sample of those in their time.
    BeginSampledLoad {
        load: LoadId,
        replace: Option<Interval>,
        sampled: SampledLoad,
    },
    Rewrite(Rewrite),
    /// One of the table's topics now has this many partitions. It is for tables without [`Table::has_plain_partitions`].
    TopicPartitions {
        topic: String,
        count: u32,
    },
    FinishReplay(Replay),
    /// Swaps files of rejected records for one with the same records.
    MergeRecordFiles {
        inputs: Vec<FileId>,
        output: RejectFile,
    },
    /// Records which log these partitions belong to, unless they know that already.
    Identify {
        partitions: Vec<Partition>,
        log: LogIdentity,
    },
    /// Swaps a seal of the timeline for files with its visible rows, which have kept their offsets.
    PurgeSeal {
        read_at: Version,
        input: FileId,
        outputs: Vec<SegmentMeta>,
    },
    RecordRun(crate::NewRun),
    /// Merges a partition's files of ids, or hands ids on to a new partition.
    ChangeIds {
        partition: Partition,
        epoch: Epoch,
        change: crate::IdChange,
    },
    /// Raises [`crate::SharedWindow::from`] in the rerouting that dates from `since`, or without `from` ends that.
    AdvanceRerouting {
        since: Millis,
        /// See [`crate::Rerouting::lasted`].
        lasted: Millis,
        from: Option<Millis>,
    },
    Fold(crate::Fold),
    /// Stages all files of one part of a load that runs on servers, unless the part with this key has been staged.
    StagePart {
        load: LoadId,
        key: RequestKey,
        files: Vec<SegmentMeta>,
    },
    /// Adds to the objects in buckets that a load reads.
    NameObjects {
        load: LoadId,
        objects: crate::ObjectTags,
    },
    /// Lets the partitions be read only up to these offsets of the log, and further partitions not at all. `None` ends that.
    Hold(Option<Vec<Offset>>),
    /// Adds what a partition's records have shown to the definition. All partitions then read on by that from their saved offsets.
    Settle {
        partition: Partition,
        epoch: Epoch,
        conventions: baton_types::shaping::Conventions,
    },
    /// Replaces a partition's [`crate::Tail::group_offset`], once the one in the group `checked` has been accounted for.
    ChangeGroup {
        partition: Partition,
        epoch: Epoch,
        checked: Option<u64>,
        offset: crate::GroupOffset,
    },
    /// As [`Self::BeginLoad`], for the rows of an `INSERT`.
    BeginInsert {
        load: LoadId,
        insert: Arc<crate::Insert>,
    },
    /// As [`Self::Hold`], for a change that is to be repeated there. The events up to it are read as they were before that change.
    HoldBefore(Vec<Offset>, crate::AutomaticChange),
    /// Repeats a change in a table that has been read up to its hold.
    Repeat(crate::AutomaticChange),
    /// Saves the checkpoints of several partitions, all or none, under the table's next tick number.
    SaveTick(crate::NewTick),
    Live(crate::LiveOp),
    /// Has the table watch the time that an export has read.
    NoteExport(crate::Export),
    SealShards(crate::ShardSeal),
    /// Puts off the rerouting that the same commit has begun, until these offsets of the log are saved. `None` begins it then.
    DelayRerouting(Option<Vec<Offset>>),
    /// As [`Self::BeginLoad`], for the rows of a `REPLACE`.
    BeginReplace {
        load: LoadId,
        replace: crate::Replace,
    },
}

/// Why an op changed nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The sender no longer owns the partition and must stop writing to it.
    #[error("another ingester leads this partition now")]
    Fenced,
    /// The catalog has moved on since the op was made. Look at it again.
    #[error("{0}")]
    Stale(String),
    /// The op cannot share a commit with an op that is already in the draft.
    #[error("it must wait for the next commit")]
    NextCommit,
    /// This request was carried out before, by the commit of this version.
    #[error("already done, at version {0}")]
    Repeated(Version),
    /// The op names a table, node, load or user that does not exist.
    #[error("{0}")]
    NotFound(String),
    /// The op breaks a rule, so sending it again will not help.
    #[error("{0}")]
    Invalid(String),
}

/// Returns the refusal unless the condition holds.
macro_rules! require {
    ($holds:expr, $kind:ident, $($message:tt)*) => {
        if !$holds {
            return Err($crate::Refusal::$kind(format!($($message)*)));
        }
    };
}
pub(crate) use require;

/// What an op may know about the commit that it is in, and where it leaves the files that it lets go.
pub(crate) struct Step<'a> {
    pub version: Version,
    pub at: Millis,
    pub floor: Version,
    pub format: Format,
    pub retired: &'a mut Vec<FileRef>,
}

impl Step<'_> {
    /// This commit's version, for a field that format 8 has added. Such a field keeps its default until then.
    pub fn version_since_0_3_1(&self) -> Version {
        if self.format >= Format::V0_3_1 { self.version } else { Version::default() }
    }

    /// Checks that segments which may be kept for long can enter the catalog. None may be in a pack, since it would
    /// keep the erased rows of its neighbours in that pack for as long as it lives.
    pub fn admit<'a>(&self, files: impl IntoIterator<Item = &'a SegmentMeta>) -> Result<(), Refusal> {
        for meta in files {
            require!(meta.file.packed.is_none(), Invalid, "{} is packed, and is no checkpoint", meta.file.id);
            self.admit_checkpoint(Some(meta))?;
        }
        Ok(())
    }

    /// As [`Self::admit`], but the file may be in a pack.
    pub fn admit_checkpoint(&self, file: Option<&SegmentMeta>) -> Result<(), Refusal> {
        let Some(meta) = file else { return Ok(()) };
        self.admit_ref(&meta.file)?;
        crate::sound::file(meta)
    }

    /// Rule 7: a file below the floor may already have been deleted as garbage.
    pub fn admit_ref(&self, file: &FileRef) -> Result<(), Refusal> {
        require!(file.id.stamp >= self.floor, Stale, "{} took too long to be committed; write it again", file.id);
        crate::sound::size(file)
    }
}

impl Catalog {
    /// Whether its format is too old for this build's roles to work on. [`Op::FinishUpgrade`] to the previous format mends that.
    pub fn needs_migration(&self) -> bool {
        self.version > Version::default() && self.format < Format::PREVIOUS
    }

    /// Returns the version that `commit` makes of this one. The commit's writer has checked it, so a refusal means
    /// damage or a bug.
    pub fn apply(&self, commit: Commit) -> Result<Self, Refusal> {
        require!(commit.version == self.version.next(), Invalid, "it is meant for position {}", commit.version);
        let mut next = self.before_ops_of(&commit);
        commit.ops.into_iter().try_for_each(|op| next.perform(op, commit.nonce, &mut Vec::new()))?;
        Ok(next)
    }

    /// The state that the ops of the next commit start from.
    fn before_ops_of(&self, commit: &Commit) -> Self {
        let mut next = Self { version: commit.version, at: commit.at, format: commit.format, ..self.clone() };
        next.limit_changes();
        next
    }

    /// Records the outcome of a request, or refuses if it has one already. This is why a retry cannot take effect
    /// twice.
    fn decide(&mut self, stamp: Version, id: u64, done_at: Version) -> Result<(), Refusal> {
        require!(stamp >= self.floor, Stale, "the request is too old to tell whether it was carried out");
        match self.requests.insert((stamp, id), done_at) {
            None => Ok(()),
            Some(NO_VERSION) => Err(Refusal::Stale("it was refused, and the reason got lost; send it again".into())),
            Some(version) => Err(Refusal::Repeated(version)),
        }
    }

    pub(crate) fn step<'a>(&self, retired: &'a mut Vec<FileRef>) -> Step<'a> {
        Step { version: self.version, at: self.at, floor: self.floor, format: self.format, retired }
    }

    fn create_table(
        &mut self,
        spec: Arc<TableSpec>,
        TableIdentity { id, secret, is_old }: TableIdentity,
        retired: &mut Vec<FileRef>,
    ) -> Result<(), Refusal> {
        crate::sound::spec(&spec)?;
        let name = &spec.name;
        require!(self.table(name).is_none(), Invalid, "table {name} exists; change it with `baton table update`");
        self.require_free_name(name)?;
        self.last_table = self.last_table.max(id);
        let mut spec = crate::source::with_decoding(spec, self.format);
        if is_old {
            Arc::make_mut(&mut spec).conventions.exact_times.clear();
        }
        let mut table = Table::new(id, spec, self.version)?;
        table.keyed = table.spec.has_key().then(|| crate::Keyed::new(IdKey(secret, id.0)));
        table.fit_id_windows(secret, &mut self.step(retired));
        self.tables.insert(id, Arc::new(table));
        Ok(())
    }

    /// Applies one op. A refusal may leave `self` half changed, so callers work on a clone.
    pub(crate) fn perform(&mut self, op: Op, nonce: u64, retired: &mut Vec<FileRef>) -> Result<(), Refusal> {
        let no_table = || Refusal::NotFound("the table has been dropped".into());
        let unsettles_views = self.may_unsettle_views(&op);
        match op {
            Op::Lead { address } => {
                self.epoch = Epoch(self.epoch.0.saturating_add(1));
                self.leader = Some(address);
            }
            Op::Register(node) => {
                require!(self.nodes_ever < u32::MAX, Invalid, "there have been too many nodes");
                let id = self.node(&node.name).map(|(id, _)| id).unwrap_or_else(|| {
                    self.nodes_ever += 1;
                    NodeId(self.nodes_ever)
                });
                self.nodes.insert(id, Arc::new(node));
            }
            Op::Drain { node, draining } => {
                require!(self.nodes.contains_key(&node), NotFound, "there is no such node");
                if draining {
                    self.draining.insert(node);
                } else {
                    self.draining.remove(&node);
                }
            }
            Op::Forget(node) => {
                self.nodes.remove(&node);
                self.draining.remove(&node);
            }
            Op::SetQuorum(new) => self.set_quorum(new)?,
            Op::AddWitnesses(new) => self.add_witnesses(new)?,
            Op::RaiseFloor(floor) => {
                require!(self.floor <= floor && floor <= self.version, Stale, "the floor is at {}", self.floor);
                self.floor = floor;
                self.requests = self.requests.range((floor, 0)..).map(|(request, at)| (*request, *at)).collect();
            }
            Op::Once { stamp, id } => self.decide(stamp, id, self.version)?,
            Op::Never { stamp, id } => self.decide(stamp, id, NO_VERSION)?,
            Op::Receipt(receipt) => {
                require!(self.receipt(receipt.key).is_none(), Stale, "a request with this key has been carried out");
                self.keep_receipt(receipt);
            }
            Op::CreateTable(spec) => {
                // A restore forgets the latest tables, but the built-in log still has their events, by id. Ids
                // therefore advance by a random step, so that a new table does not inherit those events.
                let leap = 1 + match self.last_table {
                    TableId(0) if self.format < Format::V0_3_1 => 0,
                    TableId(0) => (nonce >> 32) * TABLE_TURNS,
                    _ => nonce >> 32,
                };
                let id = self.last_table.0.checked_add(leap).map(TableId);
                let id = id.ok_or_else(|| Refusal::Invalid("there have been too many tables".into()))?;
                self.create_table(spec, TableIdentity { id, secret: nonce, is_old: false }, retired)?;
            }
            Op::CreateTableAgain(spec, identity) => {
                self.check_identity(identity)?;
                self.create_table(spec, identity, retired)?;
                Arc::make_mut(&mut self.tables[&identity.id]).has_earlier_life = true;
            }
            Op::DropTable(id) => {
                let table = self.tables.remove(&id).ok_or_else(no_table)?;
                retired.extend(table.files());
                self.revoke_all(&table.spec.name);
                self.remember_dropped(&table);
                if self.dropped_logs.len() >= DROPPED_LOGS_KEPT {
                    self.dropped_logs = self.dropped_logs.without_min().1;
                }
                if let Some(partitions) = table.builtin_partitions() {
                    self.dropped_logs.insert(id, partitions);
                }
                self.settle_unfinished(id, nonce, retired)?;
            }
            Op::DropTableIfUnchanged { table, declared_at } => {
                self.tables.get(&table).ok_or_else(no_table)?.require_declared_at(declared_at)?;
                self.perform(Op::DropTable(table), nonce, retired)?;
            }
            Op::StartClocks(wall) => {
                let mut step = self.step(retired);
                for (id, mut table) in self.tables.clone() {
                    if table.expiry.clock.is_none() {
                        Arc::make_mut(&mut table).start_clock(wall, &mut step)?;
                        self.tables.insert(id, table);
                    }
                }
            }
            Op::Query(id, op) => self.change_long_query(id, op)?,
            Op::ColdScrubbed(table, segment) => self.cold_scrubbed = (table, segment),
            Op::FinishUpgrade(format) => {
                if self.format < Format::V0_3_1 && format >= Format::V0_3_1 {
                    for (id, mut table) in self.tables.clone() {
                        Arc::make_mut(&mut table).fine_quantiles_from = self.version;
                        self.tables.insert(id, table);
                    }
                }
                self.is_restatement_due |= format > self.format && format >= Format::V0_4_1;
                self.format = self.format.max(format);
                self.upgrade_row_filters();
                self.upgrade_views();
                let mut step = self.step(retired);
                for (id, mut table) in self.tables.clone() {
                    if table.spec.decoding < Decoding::of(self.format) {
                        Arc::make_mut(&mut table).upgrade_decoding(&step);
                        let filtered: Vec<_> =
                            self.row_filters(&table.spec.name).flat_map(|it| it.columns()).cloned().collect();
                        Arc::make_mut(&mut table).cast_in_steps(&filtered, &mut step)?;
                        self.tables.insert(id, table);
                    }
                }
            }
            Op::Relation(op) => self.change_relation(op, nonce, retired)?,
            Op::View(op) => self.change_view(op, nonce, retired)?,
            Op::Require(_) => {}
            Op::SummariesRestated => self.is_restatement_due = false,
            Op::User(name, op) => self.change_user(name, op)?,
            Op::Table(id, op) => {
                if let TableOp::RecordRun(crate::NewRun { clocks: Some(reading), .. }) = op {
                    self.note_log_time(reading);
                }
                let mut step = self.step(retired);
                let table = Arc::make_mut(self.tables.get_mut(&id).ok_or_else(no_table)?);
                table.perform(op, &mut step)?;
                table.fit_id_windows(nonce, &mut step);
                self.settle_unfinished(id, nonce, retired)?;
            }
        }
        if unsettles_views { self.settle_views() } else { Ok(()) }
    }
}

/// The next commit, while its writer gathers it. It holds only ops that were accepted.
#[derive(Clone, Debug)]
pub struct Draft {
    pub(crate) next: Catalog,
    pub(crate) commit: Commit,
    retired: Vec<FileRef>,
}

impl Draft {
    pub fn new(base: &Catalog, at: Millis, nonce: u64) -> Self {
        let version = base.version.next();
        let format = if base.version == Version::default() { Format::NEWEST } else { base.format };
        let commit = Commit { version, nonce, at, ops: Vec::new(), format };
        Self { next: base.before_ops_of(&commit), commit, retired: Vec::new() }
    }

    /// Adds all of `ops` or none.
    pub fn add(&mut self, ops: impl IntoIterator<Item = Op>) -> Result<(), Refusal> {
        let mut next = self.next.clone();
        let mut retired = Vec::new();
        let ops: Vec<_> = ops.into_iter().collect();
        for op in &ops {
            if let Op::Require(premises) = op {
                next.require_premises(premises)?;
            }
            crate::rules::check(&next, op)?;
            next.perform(op.clone(), self.commit.nonce, &mut retired)?;
            crate::size::check(&self.next, &next, op)?;
        }
        self.next = next;
        self.commit.ops.extend(ops);
        self.retired.extend(retired);
        Ok(())
    }

    /// The catalog as it will be if this commits.
    pub fn catalog(&self) -> &Catalog {
        &self.next
    }

    pub fn nonce(&self) -> u64 {
        self.commit.nonce
    }

    pub fn ops(&self) -> &[Op] {
        &self.commit.ops
    }

    /// The files that no later version will refer to. Queries on earlier versions may still read them.
    pub fn retired(&self) -> &[FileRef] {
        &self.retired
    }
}

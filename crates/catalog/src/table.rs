//! One table's state, and the record of what changed in it lately.

use crate::{
    Closing, EarlierDefinition, Expiry, KeptRejects, Keyed, Live, NewTick, Origin, Physical, RecordFile, Refusal,
    RequestKey, Rerouting, RoutingCheck, SampledLoad, SampledTime, SegmentEntry, TableOp, Tail, Timeline, Tombstone,
    changed_time::ForgottenChanges,
    commit::{Step, require},
    loaded_objects::{LoadedObjects, ObjectTags},
    receipt::{ENDED_LOADS_KEPT, LoadEnd, RecentMap},
    removal::{FormerReading, Removal},
};
use baton_types::{
    Content, FileId, FileRef, Format, Interval, Intervals, LoadId, Millis, Offset, Offsets, Partition, SegmentMeta,
    TableId, TableSpec, Version,
    dedupe::{IdKey, Routing},
    format::{Since0_3, Since0_3_1, Since0_4, Since0_5},
    live::TickNumber,
    sample::ValueRanges,
};
use imbl::{OrdMap, Vector, ordmap::DiffItem};
use serde::{Deserialize, Serialize};
use std::{cmp::Ordering, collections::BTreeMap, sync::Arc};

/// Further unreadable segments are only logged. An operator who has so many will restore everything.
const MAX_UNREADABLE: usize = 1_000;

/// One version of one table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Table {
    pub id: TableId,
    /// The definition as its owner declared it. Files are written by [`Physical::spec`].
    pub spec: Arc<TableSpec>,
    /// The version that created or last updated `spec`. Clients know it as the revision, or the `ETag`.
    pub declared_at: Version,
    /// The replaced definitions whose rows are still in the tails, oldest first.
    #[serde(with = "Since0_3")]
    pub earlier_definitions: Vec<Arc<EarlierDefinition>>,
    pub physical: Arc<Physical>,
    /// One tail for each partition, indexed by its number.
    pub tails: Vec<Arc<Tail>>,
    pub timeline: Timeline,
    /// Set if the table has a key. Its files then hold changes, and only [`Table::history`] says which of their rows count.
    #[serde(with = "Since0_4")]
    pub keyed: Option<Keyed>,
    /// The tombstones that may still hide rows, oldest first.
    pub tombstones: Vec<Arc<Tombstone>>,
    #[serde(deserialize_with = "crate::codec::map")]
    pub loads: OrdMap<LoadId, Load>,
    /// The objects of the finished loads that may be in force, oldest first.
    #[serde(with = "Since0_4")]
    pub(crate) loaded_objects: Vector<LoadedObjects>,
    /// By their ids: the recipes that the marks of those objects, and of open loads, may name.
    #[serde(with = "baton_types::format::Since0_4_1")]
    pub(crate) recipes: BTreeMap<u32, Arc<baton_types::Recipe>>,
    pub expiry: Expiry,
    pub closing: Arc<Closing>,
    /// The time that has only a sample of its rows, oldest load first. Tombstones may hide some: see [`Table::sampled_times`].
    pub(crate) sampled: Arc<Vec<SampledTime>>,
    /// Bounds on every value that was ever saved or staged. They never shrink, so they hold after a rollback too.
    pub ranges: ValueRanges,
    /// The rows that were not stored because they were older than the retention when they were read.
    pub too_old: u64,
    /// The records that were not stored because they did not fit the table.
    pub rejected: u64,
    /// The records that gave no row, by the table's `explode` or `where`.
    #[serde(with = "Since0_3")]
    pub filtered: u64,
    /// The rows that were not stored because the table's `dedupe` took them for repeats.
    #[serde(with = "Since0_4")]
    pub duplicates: u64,
    #[serde(with = "Since0_4")]
    pub(crate) routing_check: RoutingCheck,
    #[serde(with = "Since0_4")]
    pub rerouting: Option<Rerouting>,
    /// It outlasts `dedupe`, so that a restored catalog routes as the events in the built-in log were routed.
    #[serde(with = "Since0_4")]
    pub(crate) id_routing: Option<(IdKey, Routing)>,
    /// The files with the newest of the `rejected`, oldest first.
    pub rejects: Vector<KeptRejects>,
    /// The files with the `rejected` records that can still be replayed, oldest first.
    #[serde(with = "Since0_3")]
    pub record_files: Vector<RecordFile>,
    /// After the time of every rejection so far, by whichever clock. It is 0 before format 8.
    #[serde(with = "Since0_3_1")]
    pub(crate) rejected_until: Millis,
    /// For how long leaders together have watched each replacement that can be undone, as of the last tick.
    #[serde(with = "baton_types::format::Since0_4_1")]
    pub replacement_ages: std::collections::BTreeMap<Version, crate::Age>,
    /// The deletions and replacements that came after some of those records, oldest first.
    #[serde(with = "Since0_3_1")]
    pub(crate) removals: Vector<Removal>,
    /// The definitions that have been replaced since the oldest of those records was rejected, oldest first.
    #[serde(with = "Since0_3_1")]
    pub former_readings: Vec<FormerReading>,
    /// The version that finished the table's upgrade to format 8, or else 0. Jobs before it rounded the sketches of quantiles.
    #[serde(with = "Since0_3_1")]
    pub(crate) fine_quantiles_from: Version,
    /// The version that finished the table's upgrade to format 10, or else 0. Jobs before it may have run on 0.3.1, which had no
    /// summer time after 2099.
    #[serde(with = "baton_types::format::Since0_4_1")]
    pub(crate) late_summers_from: Version,
    /// Whether it was created with an [identity](crate::TableIdentity), so that the built-in log may have events from before.
    #[serde(with = "baton_types::format::Since0_4_1")]
    pub has_earlier_life: bool,
    #[serde(with = "baton_types::format::Since0_4_1")]
    pub(crate) repeating: crate::automatic::Repeating,
    /// The segments that have no readable copy, with the reasons. Some may have left the timeline since.
    pub unreadable: Arc<BTreeMap<FileId, String>>,
    /// The last deletion by a condition, and its time. Tuning lists no value that it knows only from before.
    #[serde(with = "baton_types::format::Since0_4_1")]
    pub last_erasure: Option<(Version, Millis)>,
    /// Work that read the table before this version saw rows that a rollback has since changed.
    pub(crate) rolled_back_at: Version,
    pub(crate) changes: Changes,
    /// How the latest loads ended, for clients that lost the reply to a finish or an abort.
    pub(crate) ended_loads: RecentMap<LoadId, LoadEnd, ENDED_LOADS_KEPT>,
    /// Set while materialized views are made of it.
    #[serde(with = "Since0_5")]
    pub(crate) kept_for_views: Option<crate::materialized::KeptForViews>,
}

/// A load whose files are still arriving. Queries do not see it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Load {
    /// The interval whose rows the load replaces, if it does not just add rows.
    pub replace: Option<Interval>,
    pub sampled: Option<SampledLoad>,
    /// Each partition's `saved` offset when the load began. A replacement spares the events from there on.
    pub fence: Vec<Offset>,
    #[serde(deserialize_with = "crate::codec::map")]
    pub files: OrdMap<FileId, SegmentMeta>,
    /// The uploads that came with a key, and the version that staged each.
    #[serde(deserialize_with = "crate::codec::map")]
    pub uploads: OrdMap<RequestKey, Version>,
    /// When the load began or last staged a file.
    pub at: Millis,
    /// The version at which it began, or that the query of its `REPLACE` reads.
    #[serde(with = "Since0_3_1")]
    pub began: Version,
    /// The objects in buckets that it reads.
    #[serde(with = "Since0_4")]
    pub objects: ObjectTags,
    #[serde(with = "baton_types::format::Since0_4_1")]
    pub insert: Option<Arc<crate::Insert>>,
}

impl Load {
    /// The files that an earlier state of this load had not. The time it takes follows their number.
    pub fn staged_since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = FileId> + 'a {
        earlier.files.diff(&self.files).filter_map(|change| match change {
            DiffItem::Add(id, _) => Some(*id),
            _ => None,
        })
    }
}

impl Table {
    pub(crate) fn require_declared_at(&self, declared_at: Version) -> Result<(), Refusal> {
        require!(
            declared_at == self.declared_at,
            Stale,
            "somebody else has changed the table since revision {declared_at}; read it again, at revision {}",
            self.declared_at
        );
        Ok(())
    }

    pub(crate) fn new(id: TableId, spec: Arc<TableSpec>, declared_at: Version) -> Result<Self, Refusal> {
        let mut table = Self {
            id,
            spec: spec.clone(),
            declared_at,
            physical: Arc::new(Physical::of(&spec)?),
            tails: Vec::new(),
            timeline: Timeline::default(),
            keyed: None,
            tombstones: Vec::new(),
            loads: OrdMap::new(),
            loaded_objects: Vector::new(),
            recipes: BTreeMap::new(),
            expiry: Expiry::default(),
            closing: Arc::default(),
            sampled: Arc::default(),
            ranges: ValueRanges::default(),
            too_old: 0,
            rejected: 0,
            filtered: 0,
            duplicates: 0,
            routing_check: RoutingCheck::default(),
            rerouting: None,
            id_routing: None,
            earlier_definitions: Vec::new(),
            rejects: Vector::new(),
            record_files: Vector::new(),
            rejected_until: 0,
            replacement_ages: Default::default(),
            removals: Vector::new(),
            former_readings: Vec::new(),
            fine_quantiles_from: Version::default(),
            late_summers_from: Version::default(),
            has_earlier_life: false,
            repeating: Default::default(),
            unreadable: Arc::default(),
            last_erasure: None,
            rolled_back_at: Version::default(),
            changes: Changes::default(),
            ended_loads: RecentMap::default(),
            kept_for_views: None,
        };
        table.grow(spec.source.builtin_partitions().unwrap_or(0));
        Ok(table)
    }

    fn grow(&mut self, partitions: u32) {
        self.tails.resize_with(self.tails.len().max(partitions as usize), Arc::default);
    }

    pub fn partitions(&self) -> impl Iterator<Item = (Partition, &Arc<Tail>)> {
        (0..).map(Partition).zip(&self.tails)
    }

    /// The rows in the timeline and in the tails, with those that are hidden but not yet purged.
    pub fn stored_rows(&self) -> u64 {
        let tails = self.tails.iter().flat_map(|tail| &tail.entries).flat_map(|entry| &entry.files);
        self.timeline.rows() + tails.map(SegmentMeta::rows).sum::<u64>()
    }

    /// Whether the file belongs in deep storage alone: it has raw rows or a second copy of them, and all are older than
    /// `keep.local`. Summaries and samples stay on servers.
    pub fn is_cold(&self, file: &SegmentMeta) -> bool {
        let is_sample = |id| self.definition_of(id).is_some_and(|it| it.is_sample());
        let has_rows = || match &file.content {
            Content::Rows { .. } => true,
            Content::Summaries(sections) => sections.iter().any(|it| it.level.is_none() && !is_sample(it.summary)),
        };
        file.spans.hull().to <= self.expiry.local_from && has_rows()
    }

    /// How many servers should hold the file.
    pub fn copies_wanted(&self, file: &SegmentMeta) -> usize {
        if self.is_cold(file) { 0 } else { self.spec.replicas.into() }
    }

    /// The size of all its files in deep storage, not counting garbage.
    pub fn deep_bytes(&self) -> u64 {
        self.timeline.bytes() + self.files_outside_timeline().map(|file| file.bytes).sum::<u64>()
    }

    pub fn files(&self) -> impl Iterator<Item = FileRef> + '_ {
        self.timeline.iter().map(|segment| segment.file.file).chain(self.files_outside_timeline())
    }

    /// The files of tails, of loads under way, of rejected events and of ids.
    pub fn files_outside_timeline(&self) -> impl Iterator<Item = FileRef> + '_ {
        let tails = self.tails.iter().flat_map(|tail| &tail.entries).flat_map(|entry| &entry.files);
        let staged = self.loads.values().flat_map(|load| load.files.values());
        tails.chain(staged).map(|file| file.file).chain(self.reject_files()).chain(self.id_files())
    }

    pub(crate) fn reject_files(&self) -> impl Iterator<Item = FileRef> + '_ {
        self.rejects.iter().map(|it| it.rejects.file).chain(self.record_files.iter().map(|it| it.records.file))
    }

    /// Whether rows have been saved or loaded after `version` whose time is in `window`.
    pub fn has_gained_rows(&self, version: Version, window: Interval) -> bool {
        let saved = self.changes.remembered_after(version).filter(|change| change.appended.is_some());
        let segments = self.timeline.descendants(None, window);
        let loaded = segments.iter().filter(|segment| segment.origin == Origin::Load && segment.as_of > version);
        let of_keys = self.keyed.iter().flat_map(|keyed| keyed.arrivals_after(version));
        let mut batches =
            saved.map(|change| &change.spans).chain(of_keys).chain(loaded.map(|segment| &segment.file.spans));
        batches.any(|spans| spans.iter().any(|span| window.contains(span.to - 1)))
    }

    /// The changes after `version` that the table remembers, newest first, and the version after which none is missing
    /// from them.
    pub fn changes_after(&self, version: Version) -> (impl Iterator<Item = &Change>, Version) {
        let complete_after = version.max(self.changes.complete_after);
        (self.changes.remembered_after(complete_after), complete_after)
    }

    /// Includes all time in which the table has rows or lacks some, and all time before `from`.
    pub fn occupied_time(&self, from: Millis) -> Intervals {
        let segments = self.timeline.children(None, Interval::new(from, Interval::ALL.to)).map(|it| &it.file);
        let tails = self.tails.iter().flat_map(|tail| &tail.entries).flat_map(|entry| &entry.files);
        let spans = segments.chain(tails).map(|file| &file.spans).chain(self.sampled.iter().map(|it| &it.time));
        let later = spans.flat_map(Intervals::iter).filter(|span| span.to > from);
        later.chain([Interval::new(Interval::ALL.from, from)]).collect()
    }

    pub fn unreadable_segments(&self) -> impl Iterator<Item = (&Arc<SegmentEntry>, &str)> {
        self.unreadable.iter().filter_map(|(id, reason)| Some((self.timeline.get(*id)?, reason.as_str())))
    }

    fn set_unreadable(&mut self, segment: FileId, reason: Option<String>) -> Result<(), Refusal> {
        self.timeline.current(segment)?;
        let unreadable = Arc::make_mut(&mut self.unreadable);
        unreadable.retain(|id, _| *id != segment && self.timeline.get(*id).is_some());
        if let Some(reason) = reason {
            unreadable.insert(segment, reason);
        }
        require!(unreadable.len() <= MAX_UNREADABLE, Invalid, "too many segments are unreadable");
        Ok(())
    }

    pub(crate) fn perform(&mut self, op: TableOp, step: &mut Step) -> Result<(), Refusal> {
        if self.keyed.is_some() { self.perform_with_key(op, step) } else { self.perform_on_files(op, step) }?;
        self.hold_new_partitions();
        Ok(())
    }

    pub(crate) fn perform_on_files(&mut self, op: TableOp, step: &mut Step) -> Result<(), Refusal> {
        match op {
            TableOp::Update(spec) => {
                crate::sound::spec(&spec)?;
                let mut spec = crate::source::with_decoding(spec, step.format);
                Arc::make_mut(&mut spec).conventions = spec.conventions_after(Some(&self.spec));
                self.abort_outdated_loads(&spec, step)?;
                let list = self.summaries_to_keep();
                self.physical = Arc::new(self.physical.redeclared(&spec)?);
                self.redefine(&spec, step);
                let before = self.spec.clone();
                self.grow(spec.source.builtin_partitions().unwrap_or(0));
                self.spec = spec;
                self.declared_at = step.version;
                self.repeating.too_old_before = None;
                let gains_topic = self.spec.topics().iter().any(|topic| !before.topics().contains(topic));
                if gains_topic && before.source.kafka.is_some() {
                    self.begin_rerouting(step);
                }
                // Days that are due may still list what tuning has dropped since.
                let ends_tuned = before.keep.tuned && !self.spec.keep.tuned && step.format >= Format::V0_3_1;
                self.apply_ages(&before, ends_tuned || self.summaries_to_keep() != list, step)
            }
            TableOp::UpdateIfUnchanged { declared_at, spec } => {
                self.require_declared_at(declared_at)?;
                self.perform(TableOp::Update(spec), step)
            }
            TableOp::Partitions(count) => {
                require!(count <= TableSpec::MAX_PARTITIONS, Invalid, "{count} partitions are too many");
                require!(self.has_plain_partitions(), Stale, "the table's source has changed");
                if (1..count as usize).contains(&self.tails.len()) {
                    self.begin_rerouting(step);
                }
                self.grow(count);
                Ok(())
            }
            TableOp::TopicPartitions { topic, count } => self.add_topic_partitions(topic, count, step),
            TableOp::Assign { partition, leader, follower } => self.assign(partition, leader, follower),
            TableOp::Checkpoint(it) => self.save_tick(NewTick { checkpoints: vec![it], slices: None }, step),
            TableOp::SaveTick(tick) => self.save_tick(tick, step),
            TableOp::SealShards(seal) => self.seal_shards(seal, step),
            TableOp::Live(op) => self.change_live(op, step),
            TableOp::MergeCheckpoints(merge) => self.merge_checkpoints(merge, step),
            TableOp::Rewrite(rewrite) => self.rewrite_entry(rewrite, step),
            TableOp::ForgetRejects(before) => {
                self.forget_rejects(before, step);
                Ok(())
            }
            TableOp::Seal { partition, epoch, offsets, files } => self.seal(partition, epoch, offsets, files, step),
            TableOp::Handoff { partition, to } => self.handoff(partition, to, step),
            TableOp::Skip { partition, saved, resume, log } => self.skip(partition, saved, resume, log, step),
            TableOp::Hold(offsets) => self.hold(offsets, step),
            TableOp::DelayRerouting(ends) => self.delay_rerouting(ends, step),
            TableOp::HoldBefore(offsets, change) => self.hold_before(offsets, change, step),
            TableOp::Repeat(change) => self.repeat(change, step),
            TableOp::Settle { partition, epoch, conventions } => {
                self.settle_conventions(partition, epoch, conventions, step)
            }
            TableOp::RecordRun(run) => self.record_run(run),
            TableOp::ChangeGroup { partition, epoch, checked, offset } => {
                self.change_group(partition, epoch, checked, offset)
            }
            TableOp::ChangeIds { partition, epoch, change } => self.change_ids(partition, epoch, change, step),
            TableOp::AdvanceRerouting { since, lasted, from } => self.advance_rerouting(since, lasted, from, step),
            TableOp::Identify { partitions, log } => self.identify(&partitions, log),
            TableOp::Stop { partition, epoch, saved, stop } => self.stop(partition, epoch, saved, stop),
            TableOp::GiveUp { partition, lost } => self.give_up(partition, &lost, step),
            TableOp::Place { segment, holders } => self.timeline.change(segment, |segment| segment.holders = holders),
            TableOp::BeginLoad { load, replace } => self.begin_load(load, replace, None, step),
            TableOp::BeginSampledLoad { load, replace, sampled } => self.begin_load(load, replace, Some(sampled), step),
            TableOp::BeginInsert { load, insert } => self.begin_insert(load, insert, step),
            TableOp::BeginReplace { load, replace } => self.begin_replace(load, replace, step),
            TableOp::Stage { load, files } => self.stage(load, files, step),
            TableOp::StageOnce { load, key, file } => self.stage_once(load, key, vec![file], step),
            TableOp::StagePart { load, key, files } => self.stage_once(load, key, files, step),
            TableOp::NoteExport(export) => {
                self.remember_export(export, step.at);
                Ok(())
            }
            TableOp::NameObjects { load, objects } => self.name_objects(load, objects, step),
            TableOp::FinishLoad { load, files } => self.finish_load(load, files, step),
            TableOp::FinishReplay(replay) => self.finish_replay(replay, step),
            TableOp::MergeRecordFiles { inputs, output } => self.merge_record_files(&inputs, output, step),
            TableOp::AbortLoad(load) => self.abort_load(load, step),
            TableOp::Delete { interval, filter, probe } => self.delete(interval, filter, probe, step),
            TableOp::FinishProbe(version) => self.finish_probe(version),
            TableOp::Forget { interval, filter, forget, probe } => self.forget(interval, filter, forget, probe, step),
            TableOp::Rollback(version) => self.rollback(version, step),
            TableOp::Finalise(version) => self.finalise(version),
            TableOp::Tick(tick) => self.tick(tick, step),
            TableOp::SetClock(now) => self.set_clock(now, step),
            TableOp::SetUnreadable { segment, reason } => self.set_unreadable(segment, reason),
            TableOp::Tidy => self.tidy(step),
            TableOp::Compact { read_at, inputs, outputs, shards } => {
                self.compact(read_at, &inputs, outputs, shards, step)
            }
            TableOp::PurgeSeal { read_at, input, outputs } => self.purge_seal(read_at, input, outputs, step),
            TableOp::Summarise { read_at, tried, covers, absorbs, file } => {
                self.summarise(read_at, &tried, &covers, &absorbs, file, step)
            }
            TableOp::Tune { revision, choices } => {
                let list = self.summaries_to_keep();
                self.physical = Arc::new(self.physical.tuned(&self.spec, revision, choices)?);
                self.relist_after_tuning(&list, step);
                Ok(())
            }
            TableOp::Attach { read_at, host, tried, file } => self.attach(read_at, host, &tried, file, step),
            TableOp::Repack { inputs, file } => self.repack(&inputs, file, step),
            TableOp::RollUp { read_at, inputs, outputs } => self.roll_up(read_at, &inputs, outputs, step),
            TableOp::Dissolve(id) => self.dissolve(id, step),
            TableOp::Fold(_) => Err(Refusal::Invalid("only a table with a key is folded".into())),
        }
    }
}

/// The recent commits that changed which rows the table has, so that a cached partial can be brought up to date.
/// Seals, handoffs, compaction and summaries change no rows, and are not here.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Changes {
    /// Oldest first. Invariant: every change after `complete_after` is here.
    recent: Vector<Change>,
    complete_after: Version,
    #[serde(with = "Since0_5")]
    pub next_tick: TickNumber,
    /// It is here so that no change can pass it by.
    #[serde(with = "Since0_5")]
    pub live: Option<Live>,
    /// These are kept up to date for longer than the changes themselves are kept.
    #[serde(with = "Since0_5")]
    pub exports: crate::exports::Exports,
    /// What has left `recent`, once somebody has had a use for it.
    #[serde(with = "Since0_5")]
    pub forgotten: Option<Arc<ForgottenChanges>>,
}

/// One change to the rows that a table has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    pub version: Version,
    /// The time in which rows changed.
    pub spans: Intervals,
    /// `None` if it did more than append events from the stream.
    pub appended: Option<(Partition, Offsets)>,
    /// Whether the change is a deletion, which brings no row that a probe of an earlier version could have missed.
    pub only_removes: bool,
}

impl Change {
    /// About what it takes in memory. All replicas must forget the same changes, so this does not ask the compiler.
    pub fn bytes(&self) -> usize {
        64 + 16 * self.spans.as_slice().len()
    }
}

/// The most changes that a table remembers. Brokers copy them, and remember them for longer.
/// [`crate::Catalog::limit_changes`] bounds those of all tables together.
const CHANGES_KEPT: usize = 16_384;

impl Changes {
    pub fn appended(&mut self, version: Version, spans: Intervals, partition: Partition, offsets: Offsets) {
        self.exports.note_added_rows(&spans);
        self.push(Change { version, spans, appended: Some((partition, offsets)), only_removes: false });
    }

    /// As [`Self::rewritten`], for a load that replaces nothing.
    pub fn added(&mut self, version: Version, spans: Intervals) {
        self.exports.note_added_rows(&spans);
        self.rewritten(version, spans);
    }

    pub fn rewritten(&mut self, version: Version, spans: Intervals) {
        self.push(Change { version, spans, appended: None, only_removes: false });
    }

    pub fn removed(&mut self, version: Version, spans: Intervals) {
        self.push(Change { version, spans, appended: None, only_removes: true });
    }

    /// Notes the time in which a load has brought rows, or has said that some are lacking.
    pub fn loaded(&mut self, spans: impl Iterator<Item = Interval>) {
        if let Some(live) = &mut self.live {
            live.note_loaded(spans);
        }
    }

    /// Turns the changes of `version` into one that has rewritten all time. Returns whether there were any.
    pub fn rewrite_all_time(&mut self, version: Version) -> bool {
        let count = self.recent.iter().rev().take_while(|it| it.version == version).count();
        if count > 0 {
            self.recent.truncate(self.recent.len() - count);
            self.rewritten(version, Intervals::all());
        }
        count > 0
    }

    /// Notes that the deletion at `version` has turned out to remove rows only within `spans`.
    pub fn narrow(&mut self, version: Version, spans: Intervals) {
        let mut since = self.recent.iter_mut().rev().take_while(|it| it.version >= version);
        if let Some(change) = since.find(|it| it.version == version && it.only_removes) {
            change.spans = spans;
        }
    }

    /// A deletion's spans as they are now. They may have been [narrowed](Self::narrow) since `deletion` was copied.
    pub fn narrowed<'a>(&'a self, deletion: &'a Change) -> &'a Intervals {
        let first = self.recent.binary_search_by(|it| it.version.cmp(&deletion.version).then(Ordering::Greater));
        let from_first = (first.unwrap_or_else(|first| first)..).map_while(|position| self.recent.get(position));
        let mut of_commit = from_first.take_while(|it| it.version == deletion.version);
        &of_commit.find(|it| it.only_removes).unwrap_or(deletion).spans
    }

    fn push(&mut self, change: Change) {
        if let (Some(live), None) = (&mut self.live, &change.appended) {
            live.note_revision(&change);
        }
        self.recent.push_back(change);
        if self.recent.len() > CHANGES_KEPT {
            self.forget_oldest(1);
        }
    }

    pub fn bytes(&self) -> usize {
        self.recent.iter().map(Change::bytes).sum()
    }

    /// Forgets the oldest changes, so as to free at least this many bytes.
    pub fn forget_oldest(&mut self, mut bytes: usize) {
        while bytes > 0
            && let Some(change) = self.recent.pop_front()
        {
            self.complete_after = change.version;
            self.forgotten.iter_mut().for_each(|it| Arc::make_mut(it).note(&change));
            bytes = bytes.saturating_sub(change.bytes());
        }
    }

    /// From now on, the time of a change is remembered after the change itself. Only an op of format 11 may call this.
    pub fn keep_forgotten(&mut self) {
        self.forgotten.get_or_insert_with(|| ForgottenChanges::unknown_until(self.complete_after).into());
    }

    /// Whether any change has come after `version`.
    pub fn has_any_after(&self, version: Version) -> bool {
        self.recent.back().map_or(self.complete_after, |last| last.version) > version
    }

    pub fn partitions(&self) -> impl Iterator<Item = Partition> {
        self.recent.iter().filter_map(|change| Some(change.appended.as_ref()?.0))
    }

    /// The versions from `version` on that deleted rows, as far as they are remembered.
    pub fn deletions_since(&self, version: Version) -> impl Iterator<Item = Version> {
        let since = self.recent.iter().rev().take_while(move |it| it.version >= version);
        since.filter(|it| it.only_removes).map(|it| it.version)
    }

    /// The changes after `version`, newest first. `None` if some of them have been forgotten.
    pub fn after(&self, version: Version) -> Option<impl Iterator<Item = &Change>> {
        (version >= self.complete_after).then(|| self.remembered_after(version))
    }

    /// As [`Self::after`], for a reader to whom some of the changes are better than none.
    pub fn remembered_after(&self, version: Version) -> impl Iterator<Item = &Change> {
        self.recent.iter().rev().take_while(move |it| it.version > version)
    }
}

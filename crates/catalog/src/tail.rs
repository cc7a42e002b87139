//! One partition's progress from the log to the servers (rule 1).
//!
//! ```text
//! 0 ── segments on servers ── cut ── seals ── sealed ── checkpoints ── saved ── only in the log
//! ```

use crate::{
    Bookmarks, CheckpointIds, DroppedRows, GroupOffset, IdWindow, KeptRejects, LandmarkChange, Landmarks, LogPartition,
    Origin, Refusal, RejectFile, SegmentEntry, Table,
    commit::{Step, require},
};
use baton_types::{
    Content, Epoch, FileId, Format, Interval, Intervals, KeyFindings, KeyFormats, KeysShown, Millis, NodeId, Offset,
    Offsets, Partition, SegmentMeta,
    format::{Since0_3, Since0_3_1, Since0_4, Since0_4_1},
};
use serde::{Deserialize, Serialize};
use std::sync::{Arc, OnceLock};

/// The state of one partition of a table.
///
/// Invariant: `cut <= sealed <= saved`; `entries` tile `[cut, saved)` in order, and `sealed` is one of their edges.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tail {
    /// Rises whenever the leader changes or must start reading again. Ops with an older epoch are refused.
    pub epoch: Epoch,
    pub leader: Option<NodeId>,
    pub follower: Option<NodeId>,
    /// Servers answer for the events below this offset.
    pub cut: Offset,
    /// The events below this offset are in seals or in the timeline.
    pub sealed: Offset,
    /// The events below this offset are in deep storage, and every query counts them.
    pub saved: Offset,
    pub entries: Vec<Arc<TailEntry>>,
    /// How many times checkpoints have been merged, a tail entry rewritten, or `seal_to` or the group of `group_offset` changed.
    pub merges: u64,
    /// `None` as long as it follows from the table's source: see [`Self::log_partition`].
    #[serde(with = "Since0_3")]
    pub source: Option<LogPartition>,
    /// The log that `saved` points into. It is recorded before the first event is read or appended: see [`Table::identify`].
    /// Each run of the built-in log is recorded before it takes an append: see [`NewRun`].
    pub log: Option<LogIdentity>,
    /// Bookmarks of the records before `saved`. They tell whether that log still has what was read from it.
    pub bookmarks: Bookmarks,
    /// When reading last went on in a log that could not be compared: see [`crate::Bookmark::follows_unverified`].
    pub unverified_at: Option<Millis>,
    /// Why reading has stopped, if it has. No checkpoint commits until a skip clears this.
    pub stop: Option<Stop>,
    /// Our offsets minus the log's. Ours start at 0 whatever the source's `start`, and never go back, while those of a
    /// log that has started over or diverged do.
    pub shift: i64,
    /// The last few gaps that were accepted, oldest first.
    pub skips: Vec<Skip>,
    /// The last few histories that skips have left, oldest first.
    #[serde(with = "Since0_3_1")]
    pub former_logs: Vec<FormerLog>,
    /// Landmarks of Kafka's records before `saved`.
    #[serde(with = "Since0_3_1")]
    pub landmarks: Landmarks,
    /// `None` unless the table has `dedupe`.
    #[serde(with = "Since0_4")]
    pub ids: Option<Box<IdWindow>>,
    /// The last checkpoint's [`KeyFormatChange::after`].
    #[serde(with = "Since0_4")]
    pub key_formats: Option<KeyFormats>,
    /// The last checkpoint's [`KeyFormatChange::findings_after`].
    #[serde(with = "Since0_4_1")]
    pub key_findings: Option<KeyFindings>,
    /// No checkpoint commits beyond this offset. It is set in all of a table's partitions or in none.
    #[serde(with = "Since0_4_1")]
    pub held_at: Option<Offset>,
    /// The last offset that is known to have been committed to Kafka.
    #[serde(with = "Since0_4_1")]
    pub group_offset: Option<GroupOffset>,
    /// Set while the table's live shards seal it. Its leader then merges nothing, and seals only the offsets below this one,
    /// unless memory is short or a file is lost.
    #[serde(with = "baton_types::format::Since0_5")]
    pub seal_to: Option<Offset>,
    #[serde(skip)]
    outline: Outline,
}

/// A cache of what planning needs of each tail entry, in one array, since every query looks at every partition's
/// entries. It is computed when first asked for, and cleared by [`Table::tail_mut`].
#[derive(Clone, Debug, Default)]
struct Outline {
    entries: OnceLock<Box<[EntryOutline]>>,
    /// All the entries with rows, together. Most queries want all of a tail or none, and look no further.
    whole: OnceLock<EntryOutline>,
}

#[derive(Clone, Debug)]
struct EntryOutline {
    offsets: Offsets,
    hull: Interval,
    rows: u64,
}

/// The outline follows from the entries, so it plays no part in comparing tails.
impl PartialEq for Outline {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

/// Says which history an offset belongs to. Only the log can tell whether one continues another. Zero if unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogIdentity(pub u64);

/// A run of the built-in log that has all that a partition has saved, and takes its appends once the catalog has recorded it.
///
/// The run may be on a copy of the log's disk. If another disk takes its place before the appends are read, the record is all that
/// tells of them: that disk does not know the run, so the partition stops.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewRun {
    pub partition: Partition,
    /// The [`Tail::saved_in_log`] that the run goes on from.
    pub saved: Option<(LogIdentity, Offset)>,
    pub run: LogIdentity,
    /// `None` unless the sender has told its clock.
    #[serde(with = "Since0_4_1")]
    pub clocks: Option<crate::ClockReading>,
}

/// A checkpoint or a seal: all the valid events of some offsets. Without files, there were none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TailEntry {
    pub offsets: Offsets,
    pub files: Vec<SegmentMeta>,
    /// When it was committed. For merged checkpoints, when the first of them was.
    pub at: Millis,
    /// Where events were left out as too old. With these, the log's events give the same files again.
    pub cutoffs: Vec<Cutoff>,
    pub digest: RowDigest,
    #[serde(with = "Since0_4")]
    pub dropped: DroppedRows,
    /// How many of its rows have a null in the id of `dedupe`.
    #[serde(with = "Since0_4_1")]
    pub rows_without_id: u64,
    /// What its deletions before its first record with a value went by. A rebuild needs it.
    #[serde(with = "Since0_4")]
    pub key_formats: Option<KeyFormats>,
    #[serde(with = "Since0_4_1")]
    pub key_findings: Option<KeyFindings>,
}

/// For a table with a key: the formats in which the last record with a value had its row's key as its Kafka key, at each end
/// of a checkpoint. Records without a value are read by them. `None` if there was no such record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeyFormatChange {
    pub before: Option<KeyFormats>,
    pub after: Option<KeyFormats>,
    /// What all records with values have shown. From `Decoding::V0_4_1` on, these take the place of the formats.
    #[serde(with = "Since0_4_1")]
    pub findings_before: Option<KeyFindings>,
    #[serde(with = "Since0_4_1")]
    pub findings_after: Option<KeyFindings>,
    /// The [`Table::key_findings_of`] its topic, if some deletion had nothing else to be checked against.
    #[serde(with = "Since0_4_1")]
    pub findings_of_topic: Option<KeyFindings>,
}

impl KeyFormatChange {
    pub fn shown_after(self) -> KeysShown {
        KeysShown { formats: self.after, findings: self.findings_after, ..KeysShown::default() }
    }
}

/// A hash of some rows' values, however they are ordered or encoded. The digests of two sets of rows add up to the
/// digest of both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowDigest(pub u64);

impl std::iter::Sum for RowDigest {
    fn sum<I: Iterator<Item = Self>>(digests: I) -> Self {
        Self(digests.fold(0, |sum, digest| sum.wrapping_add(digest.0)))
    }
}

/// Among these offsets, the events with a time before `accepted_from` were not stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cutoff {
    pub offsets: Offsets,
    pub accepted_from: Millis,
}

impl Cutoff {
    /// Whether its offsets were skipped, and so never read.
    pub fn is_gap(&self) -> bool {
        self.accepted_from == Millis::MAX
    }
}

/// The cutoffs of consecutive tail entries, with equal neighbours joined, since tails are sent whole.
fn joined_cutoffs(entries: &[Arc<TailEntry>]) -> Vec<Cutoff> {
    let mut joined = Vec::<Cutoff>::new();
    for cutoff in entries.iter().flat_map(|entry| &entry.cutoffs) {
        match joined.last_mut() {
            Some(last) if last.offsets.end == cutoff.offsets.start && last.accepted_from == cutoff.accepted_from => {
                last.offsets.end = cutoff.offsets.end;
            }
            _ => joined.push(cutoff.clone()),
        }
    }
    joined
}

impl TailEntry {
    pub fn touches(&self, intervals: &Intervals) -> bool {
        self.files.iter().any(|file| file.spans.meets(intervals))
    }
}

/// An ingester's request to save the events of `offsets`, whose rows are in `file`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub partition: Partition,
    pub epoch: Epoch,
    pub offsets: Offsets,
    pub file: Option<SegmentMeta>,
    pub log: LogIdentity,
    /// Bookmarks of the records in `offsets`.
    pub bookmarks: Bookmarks,
    /// How many columns the table had when the events were parsed.
    pub columns: u32,
    pub rejected: u64,
    /// The first [`Self::MAX_REJECTS`] of the `rejected`.
    pub rejects: Option<RejectFile>,
    /// All of the `rejected`, whole.
    #[serde(with = "Since0_3")]
    pub records: Option<RejectFile>,
    /// How many records gave no row.
    #[serde(with = "Since0_3")]
    pub filtered: u64,
    /// How many rows were left out for a time before `accepted_from`, which was the table's when they were parsed.
    pub too_old: u64,
    pub accepted_from: Millis,
    pub digest: RowDigest,
    #[serde(with = "Since0_3_1")]
    pub landmarks: Option<Box<LandmarkChange>>,
    /// `None` unless the table has `dedupe`.
    #[serde(with = "Since0_4")]
    pub ids: Option<Box<CheckpointIds>>,
    #[serde(with = "Since0_4")]
    pub key_formats: KeyFormatChange,
}

impl Checkpoint {
    /// How many rejected events of one checkpoint are kept with their reasons, for `sys.rejected`.
    pub const MAX_REJECTS: usize = 100;
}

/// Swaps consecutive checkpoints for one with the same rows. It keeps the tail of a quiet partition short, and frees
/// packs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Merge {
    pub partition: Partition,
    pub epoch: Epoch,
    /// The value that [`Tail::merges`] must have, so that a merge is applied only once.
    pub merges: u64,
    pub offsets: Offsets,
    pub file: Option<SegmentMeta>,
}

/// Swaps the files of a tail entry, one of which is damaged, for others with the same rows. This is needed only if the damaged file
/// cannot be written again byte for byte, as when another release wrote it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rewrite {
    pub partition: Partition,
    pub damaged: FileId,
    pub offsets: Offsets,
    pub files: Vec<SegmentMeta>,
}

/// The log does not go on from `saved`: it has lost what comes next, or no longer has what was read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stop {
    pub reason: String,
    /// Where a skip reads on, in the log's own offsets. Every record that the log has before it is known to have been read.
    pub resume: Offset,
    /// With `bookmarks`, what the tail will know of the log after that skip.
    pub log: LogIdentity,
    /// These bookmarks reach beyond `resume` if the records there may or may not be those that were read.
    pub bookmarks: Bookmarks,
}

impl Stop {
    /// Where a skip reads on if the operator would rather miss the records in doubt than count them twice.
    pub fn resume_at_most_once(&self) -> Offset {
        self.resume.max(self.bookmarks.end())
    }
}

/// A gap that was accepted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Skip {
    pub at: Millis,
    /// Where reading stopped and where it went on, or the offsets whose files were given up. In the log's own terms.
    pub from: Offset,
    pub to: Offset,
}

/// A log, or a history of it, that was read until a skip went on in another.
///
/// It says at which of the log's offsets the tail entries before that skip were read, and how far the log need not be read
/// again if it comes back.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FormerLog {
    /// What [`Tail::saved`] was at the skip. The other fields are the tail's of that time too.
    pub saved: Offset,
    pub shift: i64,
    /// See [`Tail::log_start`].
    pub start: Offset,
    pub log: Option<LogIdentity>,
    pub bookmarks: Bookmarks,
}

impl FormerLog {
    /// Where reading stopped, in the log's own offsets.
    pub fn end(&self) -> Offset {
        Offset(self.saved.0.saturating_sub_signed(self.shift))
    }
}

/// How many former logs a tail remembers. Each has up to a kilobyte of bookmarks.
const FORMER_LOGS_KEPT: usize = 8;
/// How many skips a tail remembers for operators. Tails are sent whole, so the list must stay short.
const SKIPS_KEPT: usize = 32;

impl Tail {
    /// Orders any two versions of a tail, since none of its parts ever decreases within an epoch.
    pub fn progress(&self) -> impl Ord + use<> {
        (self.epoch, self.saved, self.sealed, self.cut, self.merges, self.ids.as_ref().map(|it| it.revision))
    }

    /// Converts one of our offsets to the log's. See [`Self::shift`].
    pub fn log_offset(&self, ours: Offset) -> Offset {
        Offset(ours.0.saturating_sub_signed(self.shift))
    }

    /// Converts one of the log's offsets to ours.
    pub fn our_offset(&self, logs: Offset) -> Offset {
        Offset(logs.0.saturating_add_signed(self.shift))
    }

    /// How far the partition is saved, in the log's own offsets, and in which log.
    pub fn saved_in_log(&self) -> Option<(LogIdentity, Offset)> {
        self.log.map(|log| (log, self.log_offset(self.saved)))
    }

    /// The former log from which the event at our offset `ours` was read, unless that is the present log.
    pub fn former_log_at(&self, ours: Offset) -> Option<&FormerLog> {
        self.former_logs.iter().find(|former| ours < former.saved)
    }

    /// What [`Self::shift`] was when the event at our offset `ours` was read.
    pub fn shift_at(&self, ours: Offset) -> i64 {
        self.former_log_at(ours).map_or(self.shift, |former| former.shift)
    }

    /// The offset that the event at our offset `ours` had in the log from which it was read.
    pub fn read_at(&self, ours: Offset) -> Offset {
        Offset(ours.0.saturating_sub_signed(self.shift_at(ours)))
    }

    /// Like [`Self::read_at`], for the end of a range of offsets.
    pub fn read_until(&self, end: Offset) -> Offset {
        Offset(end.0.saturating_sub_signed(self.shift_at(Offset(end.0.saturating_sub(1)))))
    }

    /// Whether a skip has gone back in the log without [`Self::former_logs`] saying from where.
    pub fn has_forgotten_a_log(&self) -> bool {
        let is_remembered = |skip: &Skip| self.former_logs.iter().any(|former| former.end() == skip.from);
        self.skips.iter().any(|skip| skip.to < skip.from && !is_remembered(skip))
    }

    /// The tail entries that hold any of `offsets`.
    pub fn entries_in(&self, offsets: &Offsets) -> &[Arc<TailEntry>] {
        let rest = &self.entries[self.entries.partition_point(|it| it.offsets.end <= offsets.start)..];
        &rest[..rest.partition_point(|it| it.offsets.start < offsets.end)]
    }

    /// The time that the tail entries which hold any of `offsets` have rows in.
    pub fn spans_in(&self, offsets: &Offsets) -> Intervals {
        self.entries_in(offsets).iter().flat_map(|it| &it.files).flat_map(|file| file.spans.iter()).collect()
    }

    /// Where events were left out as too old, in the tail entries that hold any of `offsets`.
    pub fn cutoffs_in(&self, offsets: &Offsets) -> Vec<Cutoff> {
        joined_cutoffs(self.entries_in(offsets))
    }

    /// The tail entries that keep all others from being handed off, if these files are lost.
    pub fn blocked_by(&self, lost: &[FileId]) -> &[Arc<TailEntry>] {
        let has_lost = |entry: &Arc<TailEntry>| entry.files.iter().any(|it| lost.contains(&it.file.id));
        let front = self.entries.iter().take_while(|it| it.files.is_empty() || has_lost(it)).count();
        &self.entries[..self.entries[..front].iter().rposition(has_lost).map_or(0, |last| last + 1)]
    }

    /// Whether [`crate::TableOp::Identify`] has yet to say which log this partition belongs to.
    pub fn is_unidentified(&self) -> bool {
        self.log.is_none() && self.stop.is_none()
    }

    /// Whether it has stopped for another history of its log, rather than for a gap in the same one.
    pub fn has_stopped_for_divergence(&self) -> bool {
        self.stop.as_ref().is_some_and(|stop| Some(stop.log) != self.log && stop.resume <= self.log_offset(self.saved))
    }

    fn record(&mut self, skip: Skip) {
        self.skips.push(skip);
        self.skips.drain(..self.skips.len().saturating_sub(SKIPS_KEPT));
    }

    fn outline(&self) -> &[EntryOutline] {
        let outlined = |entry: &Arc<TailEntry>| EntryOutline {
            offsets: entry.offsets.clone(),
            hull: entry.files.iter().map(|file| file.spans.hull()).collect::<Intervals>().hull(),
            rows: entry.files.iter().map(SegmentMeta::rows).sum(),
        };
        self.outline.entries.get_or_init(|| self.entries.iter().map(outlined).collect())
    }

    fn whole_outline(&self) -> &EntryOutline {
        self.outline.whole.get_or_init(|| {
            let with_rows = || self.outline().iter().filter(|it| !it.hull.is_empty());
            let ends = with_rows().next().zip(with_rows().next_back());
            EntryOutline {
                offsets: ends.map(|(first, last)| first.offsets.start..last.offsets.end).unwrap_or_default(),
                hull: with_rows().map(|it| it.hull).collect::<Intervals>().hull(),
                rows: with_rows().map(|it| it.rows).sum(),
            }
        })
    }

    /// The offsets from the first tail entry that may have rows in `intervals` to the last.
    pub fn touching(&self, intervals: &Intervals) -> Option<Offsets> {
        let (hull, whole) = (intervals.hull(), self.whole_outline());
        if whole.offsets.is_empty() || !whole.hull.overlaps(hull) {
            return None;
        } else if matches!(intervals.as_slice(), [only] if only.covers(whole.hull)) {
            return Some(whole.offsets.clone());
        }
        let both = self.outline().iter().zip(&self.entries);
        let mut touching = both.filter(|(it, entry)| it.hull.overlaps(hull) && entry.touches(intervals));
        let first = touching.next()?;
        Some(first.0.offsets.start..touching.next_back().unwrap_or(first).0.offsets.end)
    }

    /// The rows of the tail entries that hold any of `offsets`.
    pub fn rows_in(&self, offsets: &Offsets) -> u64 {
        if self.whole_outline().offsets == *offsets {
            return self.whole_outline().rows;
        }
        let from_last = self.outline().iter().rev().take_while(|it| offsets.start < it.offsets.end);
        from_last.filter(|it| it.offsets.start < offsets.end).map(|it| it.rows).sum()
    }

    /// The index of the tail entry that ends at `offset`.
    pub(crate) fn ending_at(&self, offset: Offset) -> Result<usize, Refusal> {
        let found = self.entries.binary_search_by_key(&offset, |entry| entry.offsets.end);
        found.map_err(|_| Refusal::Stale(format!("no checkpoint or seal ends at offset {offset}")))
    }

    /// Puts one tail entry with `files` in the place of those that make up `offsets`, which must have as many rows.
    fn replace(
        &mut self,
        offsets: Offsets,
        files: Vec<SegmentMeta>,
        at: Millis,
        step: &mut Step,
    ) -> Result<(), Refusal> {
        let first = self.entries.partition_point(|entry| entry.offsets.end <= offsets.start);
        let replaced = first..=self.ending_at(offsets.end)?;
        // Otherwise the new entry would leave a gap before it. Each caller has checked its offsets for this.
        assert_eq!(self.entries[first].offsets.start, offsets.start, "whole tail entries are replaced");
        let old: Vec<_> = self.entries[replaced.clone()].iter().flat_map(|entry| &entry.files).collect();
        let had = raw_rows(old.iter().copied())?;
        let has = raw_rows(&files)?;
        require!(had == has, Invalid, "the new files have {has} rows, but their checkpoints have {had}");
        step.retired.extend(old.iter().map(|old| old.file));
        let cutoffs = self.cutoffs_in(&offsets);
        let digest = self.entries[replaced.clone()].iter().map(|entry| entry.digest).sum();
        let stored = |entry: &TailEntry| entry.files.iter().map(SegmentMeta::rows).sum();
        let dropped = DroppedRows::joined(self.entries[replaced.clone()].iter().map(|it| (&it.dropped, stored(it))));
        // A deletion that was saved without a format to go by gives the same row by any.
        let key_formats =
            self.entries[replaced.clone()].iter().find_map(|it| it.key_formats.filter(|it| !it.is_empty()));
        let key_findings = self.entries[replaced.clone()].iter().find_map(|it| it.key_findings);
        let rows_without_id = self.entries[replaced.clone()].iter().map(|it| it.rows_without_id).sum();
        self.entries.splice(
            replaced,
            [Arc::new(TailEntry {
                offsets,
                files,
                at,
                cutoffs,
                digest,
                dropped,
                rows_without_id,
                key_formats,
                key_findings,
            })],
        );
        Ok(())
    }

    /// Appends a tail entry that starts at `saved`, and moves `saved` to its end.
    fn extend(&mut self, entry: TailEntry) {
        assert_eq!(entry.offsets.start, self.saved, "tail entries leave no gap");
        assert!(self.saved < entry.offsets.end, "`saved` never goes back, and no tail entry is empty");
        self.saved = entry.offsets.end;
        self.entries.push(Arc::new(entry));
    }
}

pub(crate) fn raw_rows<'a>(files: impl IntoIterator<Item = &'a SegmentMeta>) -> Result<u64, Refusal> {
    let rows = |file: &SegmentMeta| match file.content {
        Content::Rows { rows, .. } => Ok(rows),
        Content::Summaries(_) => Err(Refusal::Invalid(format!("{} does not hold raw rows", file.file.id))),
    };
    files.into_iter().map(rows).sum()
}

impl Table {
    pub(crate) fn tail_mut(&mut self, partition: Partition) -> Result<&mut Tail, Refusal> {
        let tail = self.tails.get_mut(partition.0 as usize);
        let tail =
            tail.map(Arc::make_mut).ok_or_else(|| Refusal::NotFound(format!("there is no partition {partition}")))?;
        tail.outline = Outline::default();
        Ok(tail)
    }

    /// The tail of a partition, for a sender that leads it in `epoch`. A former leader is fenced here.
    pub(crate) fn owned_tail(&mut self, partition: Partition, epoch: Epoch) -> Result<&mut Tail, Refusal> {
        let tail = self.tail_mut(partition)?;
        if tail.epoch != epoch {
            return Err(Refusal::Fenced);
        }
        Ok(tail)
    }

    pub(crate) fn assign(
        &mut self,
        partition: Partition,
        leader: Option<NodeId>,
        follower: Option<NodeId>,
    ) -> Result<(), Refusal> {
        let tail = self.tail_mut(partition)?;
        if tail.leader != leader {
            tail.epoch.0 = tail.epoch.0.saturating_add(1);
        }
        tail.leader = leader;
        tail.follower = follower;
        Ok(())
    }

    /// Starts a new epoch in every partition. Its leader then reads on from `saved` by the table's current source, and
    /// nothing that it read or parsed by the former one can be committed.
    pub(crate) fn restart_readers(&mut self) {
        for tail in self.tails.iter_mut().map(Arc::make_mut) {
            tail.epoch.0 = tail.epoch.0.saturating_add(1);
        }
    }

    pub(crate) fn checkpoint(&mut self, checkpoint: Checkpoint, step: &mut Step) -> Result<(), Refusal> {
        let Checkpoint {
            partition,
            epoch,
            offsets,
            mut file,
            log,
            bookmarks,
            columns,
            rejected,
            rejects,
            records,
            filtered,
            too_old,
            accepted_from,
            digest,
            landmarks,
            ids,
            key_formats,
        } = checkpoint;
        // Promise 7: which events are too old is decided by the retention in force, not by one that has been replaced.
        let dropped_too_many = too_old > 0 && accepted_from > self.accepts_events_from();
        let dropped_too_few =
            self.keyed.is_none() && file.as_ref().is_some_and(|file| self.expiry.was_outdated_by_retention(file));
        let current_columns = self.spec.columns.len();
        let knew_topic = key_formats.findings_of_topic.is_none_or(|known| {
            let log = self.tails.get(partition.0 as usize).map(|tail| tail.log_partition(&self.spec, partition));
            matches!(log, Some(LogPartition::Kafka { topic, .. }) if self.key_findings_of(&topic) == known)
        });
        let tail = self.owned_tail(partition, epoch)?;
        require!(tail.stop.is_none(), Stale, "the partition has stopped");
        require!(tail.held_at.is_none_or(|held_at| offsets.end <= held_at), Stale, "the table is held");
        // An overlap would count events twice, and a gap would lose them.
        require!(offsets.start == tail.saved, Stale, "a checkpoint must start at offset {}", tail.saved);
        require!(offsets.start < offsets.end, Invalid, "a checkpoint must advance");
        require!(columns as usize == current_columns, Stale, "the table has new columns; parse the events again");
        require!(knew_topic, Stale, "other partitions have shown more of the Kafka keys; parse the events again");
        require!(!dropped_too_many && !dropped_too_few, Stale, "the retention has changed; parse the events again");
        require!(ids.is_some() == tail.ids.is_some(), Stale, "the table's dedupe has changed; parse the events again");
        step.admit_checkpoint(file.as_ref())?;
        let rows = raw_rows(&file)?;
        let new_ids =
            ids.as_ref().filter(|_| step.format >= Format::V0_4_1).map(|it| it.stored.as_ref().map_or(0, |it| it.ids));
        let spans = file.as_ref().map(|file| file.spans.clone());
        let ranges = file.as_mut().and_then(|file| file.ranges.take());
        let cutoff = (too_old > 0).then(|| Cutoff { offsets: offsets.clone(), accepted_from });
        let (files, cutoffs) = (Vec::from_iter(file), Vec::from_iter(cutoff));
        let dropped = ids.as_ref().map(|ids| ids.dropped.clone()).unwrap_or_default();
        tail.extend(TailEntry {
            offsets: offsets.clone(),
            files,
            at: step.at,
            cutoffs,
            digest,
            dropped,
            rows_without_id: rows.saturating_sub(new_ids.unwrap_or(rows)),
            key_formats: key_formats.before,
            key_findings: key_formats.findings_before,
        });
        (tail.key_formats, tail.key_findings) = (key_formats.after, key_formats.findings_after);
        tail.log = Some(log);
        if bookmarks.as_slice().iter().any(|bookmark| bookmark.follows_unverified) {
            tail.unverified_at = Some(step.at);
        }
        for bookmark in bookmarks.as_slice() {
            tail.bookmarks.push(*bookmark);
        }
        // The offset in another group stays until it has been looked for.
        let is_same_group = |new: &GroupOffset| tail.group_offset.is_none_or(|old| old.group == new.group);
        tail.group_offset =
            landmarks.as_ref().and_then(|it| it.group_offset).filter(is_same_group).or(tail.group_offset);
        tail.landmarks.apply(landmarks);
        ids.map_or(Ok(()), |ids| self.save_ids(partition, &ids, &offsets, step))?;
        if let Some(spans) = spans {
            self.changes.appended(step.version, spans, partition, offsets.clone());
        }
        if let Some(ranges) = &ranges {
            self.ranges.include(ranges);
        }
        self.filtered = self.filtered.saturating_add(filtered);
        self.too_old = self.too_old.saturating_add(too_old);
        self.rejected = self.rejected.saturating_add(rejected);
        if records.is_some() || rejects.is_some() {
            let at = self.date_rejection(step);
            records.map_or(Ok(()), |records| self.keep_records(records, (partition, offsets.start), at, step))?;
        }
        if let Some(rejects) = rejects {
            self.keep_rejects(KeptRejects { rejects, partition, offsets, at: step.at, age: Default::default() }, step)?;
        }
        Ok(())
    }

    pub(crate) fn seal(
        &mut self,
        partition: Partition,
        epoch: Epoch,
        offsets: Offsets,
        files: Vec<SegmentMeta>,
        step: &mut Step,
    ) -> Result<(), Refusal> {
        let tail = self.owned_tail(partition, epoch)?;
        require!(offsets.start == tail.sealed, Stale, "a seal must start at offset {}", tail.sealed);
        require!(offsets.start < offsets.end, Invalid, "a seal must advance");
        step.admit(&files)?;
        tail.sealed = offsets.end;
        tail.replace(offsets, files, step.at, step)
    }

    pub(crate) fn merge_checkpoints(&mut self, merge: Merge, step: &mut Step) -> Result<(), Refusal> {
        let Merge { partition, epoch, merges, offsets, file } = merge;
        let tail = self.owned_tail(partition, epoch)?;
        // No offset moves, so without this a merge that arrived twice would retire its own file.
        require!(merges == tail.merges, Stale, "the partition has had {} merges", tail.merges);
        require!(offsets.start >= tail.sealed, Stale, "offsets up to {} are sealed", tail.sealed);
        require!(offsets.start < offsets.end, Invalid, "a merge must have offsets");
        let first = tail.entries_in(&offsets).first().filter(|first| first.offsets.start == offsets.start);
        let at = first.ok_or_else(|| Refusal::Stale(format!("no checkpoint starts at offset {}", offsets.start)))?.at;
        step.admit_checkpoint(file.as_ref())?;
        tail.merges = merges.saturating_add(1);
        tail.replace(offsets, Vec::from_iter(file), at, step)
    }

    pub(crate) fn rewrite_entry(&mut self, rewrite: Rewrite, step: &mut Step) -> Result<(), Refusal> {
        let Rewrite { partition, damaged, offsets, files } = rewrite;
        let tail = self.tail_mut(partition)?;
        let at = match tail.entries_in(&offsets) {
            [it] if it.offsets == offsets && it.files.iter().any(|file| file.file.id == damaged) => it.at,
            _ => return Err(Refusal::Stale(format!("{damaged} is not part of the tail any more"))),
        };
        step.admit(&files)?;
        tail.merges = tail.merges.saturating_add(1);
        tail.replace(offsets, files, at, step)
    }

    /// Moves the seals up to `to` from the tail into the timeline. Both change in one commit, so no version has their
    /// rows twice or not at all.
    pub(crate) fn handoff(&mut self, partition: Partition, to: Offset, step: &mut Step) -> Result<(), Refusal> {
        let tail = self.tail_mut(partition)?;
        require!(to <= tail.sealed, Stale, "only offsets up to {} are sealed", tail.sealed);
        let handed: Vec<_> = tail.entries.drain(..=tail.ending_at(to)?).collect();
        assert_eq!(handed[0].offsets.start, tail.cut, "a handoff leaves no gap after the timeline's offsets");
        tail.cut = to;
        for entry in handed {
            for file in &entry.files {
                let origin = Origin::Stream { partition, offsets: entry.offsets.clone() };
                self.timeline.insert(SegmentEntry::new(file.clone(), origin, step.version))?;
            }
        }
        self.forget_definitions();
        self.note_handoff();
        Ok(())
    }

    /// Drops lost files from the front of a tail. This ends in a handoff, so no later version asks an ingester for
    /// these offsets, and no earlier version gets an answer that lacks them.
    pub(crate) fn give_up(&mut self, partition: Partition, lost: &[FileId], step: &mut Step) -> Result<(), Refusal> {
        let tail = self.tail_mut(partition)?;
        let blocked = tail.blocked_by(lost).len();
        require!(blocked > 0, Stale, "none of those files is at the front of the tail");
        if step.format >= Format::V0_4_1 {
            tail.give_up_ids(blocked);
        }
        let mut gone = Vec::new();
        for entry in &mut tail.entries[..blocked] {
            gone.extend(Arc::make_mut(entry).files.extract_if(.., |it| lost.contains(&it.file.id)));
        }
        let to = tail.entries[blocked - 1].offsets.end;
        tail.sealed = tail.sealed.max(to);
        tail.record(Skip { at: step.at, from: tail.read_at(tail.cut), to: tail.read_until(to) });
        step.retired.extend(gone.iter().map(|it| it.file));
        self.changes.rewritten(step.version, gone.iter().flat_map(|it| it.spans.iter()).collect());
        self.bequeath_again(partition);
        self.handoff(partition, to, step)
    }

    /// Records which log these partitions belong to, so that no other is taken for it before their first event is saved.
    /// A partition that knows its log already, or has stopped, is left as it is.
    pub(crate) fn identify(&mut self, partitions: &[Partition], log: LogIdentity) -> Result<(), Refusal> {
        for partition in partitions {
            let tail = self.tail_mut(*partition)?;
            if tail.is_unidentified() {
                tail.log = Some(log);
                // Its leader may be reading whichever log it has found.
                tail.epoch.0 = tail.epoch.0.saturating_add(1);
            }
        }
        Ok(())
    }

    /// Changes nothing if the partition has moved on since the run was compared with it, or takes no appends.
    pub(crate) fn record_run(&mut self, NewRun { partition, saved, run, .. }: NewRun) -> Result<(), Refusal> {
        let tail = self.tail_mut(partition)?;
        if tail.saved_in_log() == saved && !tail.has_stopped_for_divergence() {
            tail.log = Some(run);
            // A skip over a gap must not put an earlier run back.
            if let Some(stop) = &mut tail.stop {
                stop.log = run;
            }
            // Nor must a checkpoint that was read before, and the leader's reader must expect this run from now on.
            tail.epoch.0 = tail.epoch.0.saturating_add(1);
        }
        Ok(())
    }

    pub(crate) fn change_group(
        &mut self,
        partition: Partition,
        epoch: Epoch,
        checked: Option<u64>,
        offset: GroupOffset,
    ) -> Result<(), Refusal> {
        let tail = self.owned_tail(partition, epoch)?;
        require!(tail.group_offset.map(|it| it.group) == checked, Stale, "the partition has another group by now");
        tail.group_offset = Some(offset);
        tail.merges = tail.merges.saturating_add(1);
        Ok(())
    }

    pub(crate) fn stop(
        &mut self,
        partition: Partition,
        epoch: Epoch,
        saved: Offset,
        stop: Stop,
    ) -> Result<(), Refusal> {
        let tail = self.owned_tail(partition, epoch)?;
        require!(saved == tail.saved, Stale, "the partition has moved on to offset {}", tail.saved);
        tail.stop = Some(stop);
        // Ingesters order the versions of a tail by its epoch and offsets, and no offset moves here.
        tail.epoch.0 = tail.epoch.0.saturating_add(1);
        Ok(())
    }

    pub(crate) fn skip(
        &mut self,
        partition: Partition,
        saved: Offset,
        resume: Offset,
        log: LogIdentity,
        step: &mut Step,
    ) -> Result<(), Refusal> {
        let spec = self.spec.clone();
        let tail = self.tail_mut(partition)?;
        require!(saved == tail.saved, Stale, "the partition has moved on to offset {}", tail.saved);
        let start = tail.log_start(&spec, partition);
        let former = FormerLog { saved, shift: tail.shift, start, log: tail.log, bookmarks: tail.bookmarks.clone() };
        if let Some(stop) = tail.stop.take() {
            let is_current = stop.log == log && [stop.resume, stop.resume_at_most_once()].contains(&resume);
            require!(is_current, Stale, "the log has changed again; see `baton status`, and repeat the skip");
            tail.bookmarks = stop.bookmarks.before(resume);
            // Those in doubt go too, or they would stop the partition again.
            tail.landmarks = tail.landmarks.before(stop.resume);
        }
        tail.landmarks = tail.landmarks.before(if tail.log == Some(log) { resume } else { Offset(0) });
        tail.group_offset = None;
        let from = tail.log_offset(saved);
        // The built-in log's identity changes at each of its starts, so there only the bookmarks tell.
        let is_another_topic =
            tail.log_partition(&spec, partition) != LogPartition::Builtin && former.log.is_some_and(|it| it != log);
        let keeps_history = step.format >= Format::V0_3_1;
        let leaves_log = keeps_history
            && (resume < from || is_another_topic || !tail.bookmarks.are_of_the_same_records(&former.bookmarks));
        if leaves_log {
            tail.former_logs.push(former);
            tail.former_logs.drain(..tail.former_logs.len().saturating_sub(FORMER_LOGS_KEPT));
        }
        if from < resume && !leaves_log {
            require!(saved < tail.our_offset(resume), Invalid, "offset {resume} is out of range");
            // A rebuild must leave out the gap's events, even if the log can give them by then.
            let gap = Cutoff { offsets: saved..tail.our_offset(resume), accepted_from: Millis::MAX };
            let cutoffs = Vec::from_iter(keeps_history.then_some(gap));
            let (offsets, files) = (saved..tail.our_offset(resume), Vec::new());
            let (digest, dropped) = Default::default();
            tail.extend(TailEntry {
                offsets,
                files,
                at: step.at,
                cutoffs,
                digest,
                dropped,
                rows_without_id: 0,
                key_formats: tail.key_formats,
                key_findings: tail.key_findings,
            });
        } else {
            let shift = saved.0.checked_signed_diff(resume.0);
            tail.shift = shift.ok_or_else(|| Refusal::Invalid(format!("offset {resume} is out of range")))?;
        }
        tail.log = Some(log);
        // What was read before the skip must not be committed after it.
        tail.epoch.0 = tail.epoch.0.saturating_add(1);
        tail.record(Skip { at: step.at, from, to: resume });
        tail.held_at = tail.held_at.map(|held_at| tail.hold_for(tail.log_offset(held_at)));
        if is_another_topic {
            // It may have fewer partitions.
            self.begin_rerouting(step);
        }
        Ok(())
    }
}

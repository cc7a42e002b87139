//! The rows of one partition's tail that are in memory. This module does no I/O.
//!
//! Rows enter in one way only: the catalog's tail lists a file of which this node has a copy. So every row that is held
//! has been saved, whoever wrote it and whatever became of this node's own commits.

use crate::{
    memory::{HeldBytes, TailCharge},
    policy::{HeldCheckpoint, Unsealed},
};
use baton_catalog::{EarlierDefinition, Tail, TailEntry};
use baton_holder::tail::{self, BundlePlace, TailBatch};
use baton_segment::Segment;
use baton_types::{
    Content, Epoch, FileId, KeyFindings, Layout, LayoutId, Millis, Offset, Offsets, Partition, TableSpec,
};
use baton_wire::{AssignedPartition, AssignedTable};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

/// The current time. Only policies use it, so a wrong clock cannot change an answer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    /// The time since this node started, which never goes back.
    pub steady: Millis,
    pub wall: Millis,
}

impl Clock {
    /// How long ago an entry was saved that this node did not see being saved.
    fn age_of(self, entry: &TailEntry) -> Millis {
        self.wall.saturating_sub(entry.at).max(0)
    }
}

/// The kinds of files that a leader writes. A partition has at most one write of each kind under way.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum WriteKind {
    Checkpoint,
    Seal,
    Merge,
}

/// Why a range of offsets cannot be answered for. The rules are those of ARCHITECTURE.md.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum MissingRows {
    /// Rule 4: the rows before this offset have been dropped for good.
    Dropped(Offset),
    /// Rule 5: the rows from this offset on have not arrived yet.
    NotYet(Offset),
}

/// The share of one partition's tail that is in this node's memory.
pub struct HeldTail {
    pub spec: Arc<TableSpec>,
    layouts: Arc<[(LayoutId, Layout)]>,
    earlier_definitions: Vec<Arc<EarlierDefinition>>,
    /// Events with an earlier time are too old for the table.
    pub accepted_from: Millis,
    /// See [`AssignedTable::key_findings`].
    key_findings: Vec<KeyFindings>,
    /// The newest version of the tail that this node has heard of.
    pub tail: Arc<Tail>,
    /// The last epoch in which the catalog named this node the leader, unless it has since named another.
    leads_in: Option<Epoch>,
    /// Invariant: in order, without overlaps, and none beyond `tail.saved`. There may be gaps.
    batches: Vec<Arc<TailBatch>>,
    /// True only if each batch starts where the one before it ends. That saves looking at them all.
    is_gapless: bool,
    /// The rows before this offset have been dropped after their handoff. Invariant: it is at most `tail.cut`.
    dropped: Offset,
    /// Verified copies of files that the tail lists.
    copies: BTreeMap<FileId, Segment>,
    /// The files that this node has written and whose commit may be under way, indexed by [`WriteKind`].
    offered: [Vec<(FileId, Segment)>; 3],
    /// Earlier values of `cut`, each with a time by which it had been reached, oldest first.
    cuts: VecDeque<(Millis, Offset)>,
    /// The rows that have been handed off since the tail was last whole in memory, less those that have been evicted.
    evictable_rows: i64,
    /// This tail's share of the node's memory.
    charge: TailCharge,
}

/// One value of `cut` is remembered for each this many milliseconds.
const CUT_GRAIN: Millis = 1_000;
/// When more values of `cut` than this are remembered, the older ones are thinned out.
const CUTS_KEPT: usize = 4_096;
/// Thinning leaves gaps of at most a value's age divided by this, so a delay of any length is kept to within 2%.
const CUT_PRECISION: Millis = 64;

impl HeldTail {
    pub fn new(spec: Arc<TableSpec>, totals: Arc<HeldBytes>) -> Self {
        Self {
            spec,
            layouts: Arc::default(),
            earlier_definitions: Vec::new(),
            accepted_from: Millis::MIN,
            key_findings: Vec::new(),
            tail: Arc::default(),
            leads_in: None,
            batches: Vec::new(),
            is_gapless: true,
            dropped: Offset::default(),
            copies: BTreeMap::new(),
            offered: Default::default(),
            cuts: VecDeque::new(),
            evictable_rows: 0,
            charge: TailCharge::new(totals),
        }
    }

    /// The tail's current epoch, if this node leads the partition in it.
    pub fn epoch_led(&self) -> Option<Epoch> {
        self.leads_in.filter(|epoch| *epoch == self.tail.epoch)
    }

    /// This node's verified copy of one of the tail's files.
    pub fn copy(&self, file: FileId) -> Option<&Segment> {
        self.copies.get(&file)
    }

    /// The table as it was laid out when one of the tail's files was written.
    pub fn spec_of(&self, tail: &Tail, id: FileId) -> Arc<TableSpec> {
        let file = tail.entries.iter().flat_map(|entry| &entry.files).find(|file| file.file.id == id);
        let layout = file.and_then(|file| match &file.content {
            Content::Rows { layout, .. } => self.layouts.iter().find(|(id, _)| *id == layout.id),
            Content::Summaries(_) => None,
        });
        layout.map_or_else(|| self.spec.clone(), |(_, layout)| Arc::new(self.spec.with_layout(layout.clone())))
    }

    /// The table definitions that turned the events at `offsets` into rows, in order, each with the offsets that it covers.
    pub fn definitions_of(&self, partition: Partition, offsets: &Offsets) -> Vec<(Offsets, Arc<TableSpec>)> {
        let earlier = self.earlier_definitions.iter().map(|it| (it.end(partition), &it.spec));
        let mut definitions = Vec::new();
        let mut start = offsets.start;
        for (end, spec) in earlier.chain([(offsets.end, &self.spec)]) {
            let end = end.clamp(start, offsets.end);
            if start < end {
                definitions.push((start..end, spec.clone()));
                start = end;
            }
        }
        definitions
    }

    /// What all of a topic's partitions have shown of their Kafka keys, as far as this node has heard.
    pub fn key_findings_of(&self, topic: &str) -> KeyFindings {
        let found = self.spec.topics().iter().zip(&self.key_findings).find(|(name, _)| *name == topic);
        found.map(|(_, findings)| *findings).unwrap_or_default()
    }

    /// Takes note of the coordinator's assignment. Returns whether the leader, the definition or the tail has changed.
    pub fn assign(&mut self, table: &AssignedTable, assigned: &AssignedPartition, now: Clock) -> bool {
        let leads_in = assigned.leads.then_some(assigned.tail.epoch);
        let changed = self.leads_in != leads_in || self.spec != table.spec;
        self.leads_in = leads_in;
        self.spec = table.spec.clone();
        self.layouts = table.layouts.clone();
        self.earlier_definitions = table.earlier_definitions.clone();
        self.accepted_from = table.accepted_from;
        self.key_findings.clone_from(&table.key_findings);
        let has_learnt = self.learn(&assigned.tail, now);
        if changed {
            // The same bytes now count as led or as followed.
            self.count_bytes();
        }
        has_learnt || changed
    }

    /// Takes note of a committed tail, unless a later one is known. Returns whether anything changed.
    pub fn learn(&mut self, tail: &Arc<Tail>, now: Clock) -> bool {
        if tail.progress() <= self.tail.progress() {
            return false;
        }
        if self.cuts.is_empty() {
            self.dropped = tail.cut;
        }
        self.note_cut(tail.cut, now.steady);
        let is_behind = self.epoch_led().is_some() && self.reach(self.tail.cut) < self.tail.saved;
        let handed_off = self.tail.entries_in(&(self.tail.cut..tail.cut)).iter().flat_map(|it| &it.files);
        let handed_off: u64 = handed_off.map(|file| file.rows()).sum();
        self.evictable_rows = if is_behind { self.evictable_rows + handed_off as i64 } else { 0 };
        self.tail = tail.clone();
        let listed: BTreeSet<_> = tail.entries.iter().flat_map(|it| &it.files).map(|it| it.file.id).collect();
        self.copies.retain(|id, _| listed.contains(id));
        for offered in &mut self.offered {
            self.copies.extend(offered.extract_if(.., |(id, _)| listed.contains(id)));
        }
        self.absorb(|_| now.steady);
        true
    }

    fn note_cut(&mut self, cut: Offset, now: Millis) {
        match self.cuts.back_mut() {
            Some((_, last)) if *last == cut => {}
            Some((since, last)) if now <= *since => *last = cut,
            _ => self.cuts.push_back((now + CUT_GRAIN, cut)),
        }
        if self.cuts.len() > CUTS_KEPT {
            thin_out(&mut self.cuts, now);
        }
    }

    /// An offset that `cut` had reached by `time`. It may be lower than `cut` really was then, but never higher.
    pub fn cut_at(&self, time: Millis) -> Offset {
        let later = self.cuts.partition_point(|(since, _)| *since <= time);
        later.checked_sub(1).map_or_else(Offset::default, |last| self.cuts[last].1)
    }

    /// Keeps files that are about to be committed, so that they need not be fetched if they are.
    pub fn offer(&mut self, kind: WriteKind, files: Vec<(FileId, Segment)>) {
        self.offered[kind as usize] = files;
    }

    /// Adds a verified copy of a file, if the tail still lists it.
    pub fn supply(&mut self, id: FileId, segment: Segment, now: Clock) {
        if self.tail.entries.iter().flat_map(|it| &it.files).any(|it| it.file.id == id) {
            self.copies.entry(id).or_insert(segment);
            self.absorb(|entry| now.steady - now.age_of(entry));
        }
    }

    /// The offset up to which this node lacks nothing that it should hold.
    pub fn complete_to(&self) -> Offset {
        let holds_nothing = self.epoch_led().is_none() && self.tail.is_left_to_shards();
        if holds_nothing { self.tail.saved } else { self.reach(self.tail.cut) }
    }

    /// The tail entries that should be in memory and are not wholly there, oldest first.
    pub fn missing(&self) -> impl DoubleEndedIterator<Item = &Arc<TailEntry>> {
        let whole = self.complete_to()..self.tail.saved;
        self.tail.entries_in(&whole).iter().filter(|entry| self.select(&entry.offsets).is_err())
    }

    /// Makes batches of the missing tail entries whose files are all here. `saved_at` says when an entry was saved.
    fn absorb(&mut self, saved_at: impl Fn(&TailEntry) -> Millis) {
        // A seal displaces the batches that it overlaps, which can uncover its neighbours. Each round adds a tail entry.
        loop {
            let Some(batch) = self.missing().find_map(|entry| self.batch_of(entry, saved_at(entry))) else { break };
            self.replace(&batch.offsets.clone(), Some(batch));
        }
        debug_assert!(self.batches.is_sorted_by(|one, next| one.offsets.end <= next.offsets.start), "batches overlap");
        self.follow_merges();
        self.count_bytes();
    }

    /// Joins the batches whose checkpoints have been merged. The joined batch keeps all their segments until the merged
    /// file is here.
    fn follow_merges(&mut self) {
        let tail = self.tail.clone();
        let (unsealed, entries) = (tail.sealed..tail.saved, tail.entries_in(&(tail.sealed..tail.saved)));
        let is_one_each =
            |held: &[Arc<TailBatch>]| held.len() == entries.len() && held.iter().all(|it| it.segments.len() <= 1);
        if self.select(&unsealed).is_ok_and(is_one_each) {
            return;
        }
        for entry in entries {
            let Ok(batches @ [first, ..]) = self.select(&entry.offsets) else { continue };
            if batches.len() == 1 && first.segments.len() <= 1 {
                continue;
            }
            let joined = || {
                let segments = batches.iter().flat_map(|batch| batch.segments.clone()).collect();
                (batches.len() > 1).then(|| TailBatch::of(entry, segments, first.saved_at))
            };
            if let Some(batch) = self.batch_of(entry, first.saved_at).or_else(joined) {
                self.replace(&entry.offsets, Some(batch));
            }
        }
    }

    /// The merged checkpoints whose rows are here only in the segments from before the merge.
    pub fn merged_elsewhere(&self) -> impl Iterator<Item = &Arc<TailEntry>> {
        let joined = self.batches.iter().filter(|it| it.segments.len() > 1 && it.offsets.start >= self.tail.sealed);
        joined.flat_map(|batch| self.tail.entries_in(&batch.offsets))
    }

    /// The checkpoints that are wholly in memory, oldest first. There may be gaps.
    pub fn checkpoints(&self) -> Vec<HeldCheckpoint<'_>> {
        let entries = self.tail.entries_in(&(self.tail.sealed..self.tail.saved)).iter();
        let held = entries.filter_map(|entry| {
            let Ok([batch]) = self.select(&entry.offsets) else { return None };
            Some(HeldCheckpoint { batch, is_packed: entry.files.iter().any(|it| it.file.packed.is_some()) })
        });
        held.collect()
    }

    /// The checkpoints from this offset on, oldest first, whether or not they are in memory.
    pub fn unsealed_from(&self, from: Offset, now: Clock) -> Vec<Unsealed> {
        let mut next_age = None;
        let unsealed = |entry: &Arc<TailEntry>| {
            let (age, bytes) = match self.select(&entry.offsets) {
                Ok([batch]) => (now.steady - batch.saved_at, batch.decoded_bytes() + batch.bundled_bytes() as u64),
                _ => (now.age_of(entry), entry.files.iter().map(|file| file.decoded_bytes).sum()),
            };
            // A merged checkpoint has the age of its oldest rows. Its newest are at least as old as the next checkpoint.
            Unsealed { end: entry.offsets.end, age: next_age.replace(age).unwrap_or(age), bytes }
        };
        let entries = self.tail.entries_in(&(from.max(self.tail.sealed)..self.tail.saved));
        let mut checkpoints: Vec<_> = entries.iter().rev().map(unsealed).collect();
        checkpoints.reverse();
        checkpoints
    }

    /// The batches that follow on from `sealed` without a gap, less those that are only the start of a merged checkpoint.
    pub fn sealable(&self) -> &[Arc<TailBatch>] {
        let (run, reach) = (self.run_from(self.tail.sealed), self.reach(self.tail.sealed));
        let unfinished = self.tail.entries_in(&(reach..self.tail.saved)).first();
        &run[..run.partition_point(|batch| unfinished.is_none_or(|it| batch.offsets.end <= it.offsets.start))]
    }

    /// A batch of the entry's files, if this node has copies of them all.
    fn batch_of(&self, entry: &TailEntry, saved_at: Millis) -> Option<TailBatch> {
        let segments = entry.files.iter().map(|it| self.copy(it.file.id).cloned()).collect::<Option<_>>()?;
        Some(TailBatch::of(entry, segments, saved_at))
    }

    /// Takes out the batches that hold any of `offsets`, and puts `batch` in their place.
    fn replace(&mut self, offsets: &Offsets, batch: Option<TailBatch>) {
        let is_appended = self.batches.last().is_some_and(|last| last.offsets.end == offsets.start);
        self.batches.splice(self.overlapping(offsets), batch.map(Arc::new));
        if !is_appended {
            self.is_gapless = self.batches.is_sorted_by(|one, next| one.offsets.end == next.offsets.start);
        }
    }

    /// The leading ones of these batches of ours that cover the offsets after `from` without a gap.
    fn unbroken<'a>(&self, batches: &'a [Arc<TailBatch>], from: Offset) -> &'a [Arc<TailBatch>] {
        let mut reach = from;
        let mut doubtful = batches.iter().take(if self.is_gapless { 1 } else { usize::MAX });
        let gap = doubtful.position(|batch| batch.offsets.start > std::mem::replace(&mut reach, batch.offsets.end));
        &batches[..gap.unwrap_or(batches.len())]
    }

    /// The positions of the batches that hold any of `offsets`.
    fn overlapping(&self, offsets: &Offsets) -> std::ops::Range<usize> {
        let first = self.batches.partition_point(|batch| batch.offsets.end <= offsets.start);
        first..first + self.batches[first..].partition_point(|batch| batch.offsets.start < offsets.end)
    }

    /// The batches that follow on from `from` without a gap. The first may start before it.
    fn run_from(&self, from: Offset) -> &[Arc<TailBatch>] {
        self.unbroken(&self.batches[self.batches.partition_point(|batch| batch.offsets.end <= from)..], from)
    }

    /// The offset up to which all rows after `from` are in memory.
    pub fn reach(&self, from: Offset) -> Offset {
        self.run_from(from).last().map_or(from, |batch| batch.offsets.end)
    }

    /// The batches that hold all of `offsets`. The first and the last may hold more.
    pub fn select(&self, offsets: &Offsets) -> Result<&[Arc<TailBatch>], MissingRows> {
        if offsets.start < self.dropped {
            return Err(MissingRows::Dropped(self.dropped));
        }
        let run = self.unbroken(&self.batches[self.overlapping(offsets)], offsets.start);
        let reach = run.last().map_or(offsets.start, |batch| batch.offsets.end);
        if reach < offsets.end {
            return Err(MissingRows::NotYet(reach));
        }
        Ok(run)
    }

    /// How long ago this offset was saved, as far as this node has heard that it was.
    pub fn age_at(&self, offset: Offset, now: Clock) -> Option<Millis> {
        self.tail.entries.iter().find(|entry| entry.offsets.contains(&offset)).map(|entry| now.age_of(entry))
    }

    /// Drops the rows that had been handed off by `time`. Returns whether there were any.
    pub fn drop_handed_off(&mut self, time: Millis) -> bool {
        let cut = self.cut_at(time);
        if cut <= self.dropped {
            return false;
        }
        self.dropped = cut;
        self.batches.retain(|batch| batch.offsets.end > cut);
        self.count_bytes();
        true
    }

    /// Forgets the batches that hold any of `offsets`, and their files, so that they are fetched again.
    pub fn discard(&mut self, offsets: &Offsets) {
        self.replace(offsets, None);
        for file in self.tail.entries_in(offsets).iter().flat_map(|entry| &entry.files) {
            self.copies.remove(&file.file.id);
        }
        self.count_bytes();
    }

    /// The batches after `cut`, split at the last gap: the backlog, and the newest rows. Without a gap there is no backlog.
    fn split_at_last_gap(&self) -> (&[Arc<TailBatch>], &[Arc<TailBatch>]) {
        let batches = &self.batches[self.overlapping(&(self.tail.cut..self.tail.saved))];
        let mut start = self.tail.saved;
        let before_gap =
            batches.iter().rposition(|it| it.offsets.end < std::mem::replace(&mut start, it.offsets.start));
        batches.split_at(before_gap.map_or(0, |last| last + 1))
    }

    /// Makes room for new events while an inherited backlog is sealed. The rows behind it cannot be sealed yet, so the older
    /// half of them is left to deep storage until its turn comes. Rows are evicted only as fast as others are handed off, so
    /// the backlog does not grow. Returns whether there were any.
    pub fn evict_behind_backlog(&mut self) -> bool {
        if self.evictable_rows <= 0 || self.reach(self.tail.cut) >= self.tail.saved {
            return false;
        }
        let (_, newest) = self.split_at_last_gap();
        let mut rows = 0;
        let evicted = newest[..newest.len().div_ceil(2)].iter().map_while(|batch| {
            (rows < self.evictable_rows).then(|| {
                rows += batch.rows as i64;
                newest[0].offsets.start..batch.offsets.end
            })
        });
        let Some(offsets) = evicted.last() else { return false };
        self.evictable_rows -= rows;
        self.discard(&offsets);
        true
    }

    /// Drops the copies of seals whose rows are also here as checkpoints, from which a repair can write them again.
    /// Returns whether there were any.
    pub fn drop_spare_copies(&mut self) -> bool {
        if self.tail.cut == self.tail.sealed {
            return false;
        }
        let seals = self.tail.entries_in(&(self.tail.cut..self.tail.sealed));
        let is_spare = |seal: &&Arc<TailEntry>| self.select(&seal.offsets).is_ok();
        let spare: Vec<_> = seals.iter().filter(is_spare).flat_map(|seal| &seal.files).map(|it| it.file.id).collect();
        let in_use: BTreeSet<_> =
            self.batches.iter().flat_map(|it| &it.segments).map(|it| it.bytes().as_ptr()).collect();
        let before = self.copies.len();
        self.copies.retain(|id, copy| !spare.contains(id) || in_use.contains(&copy.bytes().as_ptr()));
        if self.copies.len() == before {
            return false;
        }
        self.count_bytes();
        true
    }

    pub fn batches(&self) -> &[Arc<TailBatch>] {
        &self.batches
    }

    pub fn has_unbundled_checkpoint(&self) -> bool {
        let mut checkpoints = self.batches.iter().rev().take_while(|batch| batch.offsets.start >= self.tail.sealed);
        checkpoints.any(|batch| batch.place.is_none() && batch.segments.len() == 1)
    }

    /// Notes which bundle has the rows of `bundled`, if that is still a batch here. Saved offsets always have the same rows.
    pub fn place(&mut self, bundled: &TailBatch, place: Option<BundlePlace>) {
        let found = self.overlapping(&bundled.offsets);
        if let [batch] = &mut self.batches[found]
            && batch.offsets == bundled.offsets
            && batch.segments.len() == 1
        {
            let batch = Arc::make_mut(batch);
            let others = self.charge.bytes() - batch.bundled_bytes();
            batch.place = place;
            let bytes = others + batch.bundled_bytes();
            self.set_bytes(bytes);
        }
    }

    /// Recounts this tail's memory. A segment that is both in a batch and a copy counts once.
    fn count_bytes(&mut self) {
        let segments = self.batches.iter().flat_map(|batch| &batch.segments).chain(self.copies.values());
        let distinct: BTreeMap<_, _> = segments.map(|it| (it.bytes().as_ptr(), it.decoded_bytes() as usize)).collect();
        self.set_bytes(distinct.into_values().chain(self.batches.iter().map(|batch| batch.bundled_bytes())).sum());
        let backlog = self.epoch_led().map_or(0, |_| tail::size_of(self.split_at_last_gap().0).bytes);
        self.charge.set_backlog(backlog as usize);
    }

    fn set_bytes(&mut self, bytes: usize) {
        self.charge.set(self.epoch_led().is_some(), bytes);
    }
}

/// Drops each value of `cut` whose neighbours lie close enough together for their age.
fn thin_out(cuts: &mut VecDeque<(Millis, Offset)>, now: Millis) {
    let mut kept = VecDeque::<(Millis, Offset)>::new();
    for (index, cut) in cuts.iter().enumerate() {
        let neighbours = kept.back().zip(cuts.get(index + 1));
        if neighbours.is_none_or(|((before, _), (after, _))| after - before > (now - after) / CUT_PRECISION) {
            kept.push_back(*cut);
        }
    }
    *cuts = kept;
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_types::time::{DAY, HOUR, MINUTE};

    #[test]
    fn a_busy_partition_remembers_where_its_cut_was_days_ago() {
        let spec = TableSpec::from_json(r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"}]}"#);
        let mut held = HeldTail::new(spec.unwrap().into(), Arc::default());
        let now = 30 * DAY;
        for time in (0..now).step_by(5_000) {
            held.note_cut(Offset(time as u64), time);
        }
        assert!(held.cuts.len() <= CUTS_KEPT);
        for delay in [2 * MINUTE, HOUR, DAY, 7 * DAY, 29 * DAY] {
            let age = now - held.cut_at(now - delay).0 as Millis;
            assert!((delay..delay + delay / 50 + 10_000).contains(&age), "{age} for {delay}");
        }
    }
}

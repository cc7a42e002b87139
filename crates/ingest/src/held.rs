//! The rows of one partition's tail that are in memory. Pure.
//!
//! Rows enter in one way only: the catalog's tail lists a file of which this node has a copy. So all that is held is
//! saved, whoever wrote it and whatever became of this node's own commits.

use crate::{
    memory::{HeldBytes, TailCharge},
    policy::Unsealed,
};
use baton_catalog::{EarlierDefinition, Tail, TailEntry};
use baton_holder::tail::{BundlePlace, TailBatch};
use baton_segment::Segment;
use baton_types::{Content, Epoch, FileId, Layout, LayoutId, Millis, Offset, Offsets, Partition, TableSpec};
use baton_wire::{AssignedPartition, AssignedTable};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

/// Times that only policies look at.
#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    /// Since this node started.
    pub steady: Millis,
    pub wall: Millis,
}

/// The things that a leader writes. It has at most one of each under way.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Checkpoint,
    Seal,
    Merge,
}

/// Why a range of offsets cannot be answered for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lack {
    /// Rule 4: the rows before this are gone for good.
    Dropped(Offset),
    /// Rule 5: the rows from this on have not arrived.
    NotYet(Offset),
}

pub struct Held {
    pub spec: Arc<TableSpec>,
    layouts: Arc<[(LayoutId, Layout)]>,
    earlier_definitions: Vec<Arc<EarlierDefinition>>,
    /// Events with an earlier time are too old for the table.
    pub accepted_from: Millis,
    /// The newest that this node has heard of.
    pub tail: Arc<Tail>,
    /// The last epoch in which the catalog named this node the leader, unless it has since named another.
    leads_in: Option<Epoch>,
    /// Invariant: in order, without overlaps, and none beyond `tail.saved`. There may be gaps.
    batches: Vec<Arc<TailBatch>>,
    /// Invariant: at most `tail.cut`.
    dropped: Offset,
    /// Verified copies of files that the tail lists.
    copies: BTreeMap<FileId, Segment>,
    /// By [`Kind`]: files of ours whose commit may be under way.
    offered: [Vec<(FileId, Segment)>; 3],
    /// The last checkpoint that this node has encoded, until it or another is saved. It is for mirrors, and is not held.
    pub unsaved: Option<(Offsets, Option<Segment>)>,
    /// Where `cut` has been, and since when.
    cuts: VecDeque<(Millis, Offset)>,
    charge: TailCharge,
}

/// Of the positions of `cut`, one is remembered for each this many milliseconds, and at most [`CUTS_KEPT`].
const CUT_GRAIN: Millis = 1_000;
const CUTS_KEPT: usize = 4_096;

impl Held {
    pub fn new(spec: Arc<TableSpec>, totals: Arc<HeldBytes>) -> Self {
        Self {
            spec,
            layouts: Arc::default(),
            earlier_definitions: Vec::new(),
            accepted_from: Millis::MIN,
            tail: Arc::default(),
            leads_in: None,
            batches: Vec::new(),
            dropped: Offset::default(),
            copies: BTreeMap::new(),
            offered: Default::default(),
            unsaved: None,
            cuts: VecDeque::new(),
            charge: TailCharge::new(totals),
        }
    }

    pub fn epoch_led(&self) -> Option<Epoch> {
        self.leads_in.filter(|epoch| *epoch == self.tail.epoch)
    }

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

    /// The definitions by which some of the partition's `offsets` became rows, in order, each with its share of them.
    pub fn definitions_of(&self, partition: Partition, offsets: &Offsets) -> Vec<(Offsets, Arc<TableSpec>)> {
        let earlier = self.earlier_definitions.iter().map(|it| (it.end(partition), &it.spec));
        let mut start = offsets.start;
        let share = |(end, spec): (Offset, &Arc<TableSpec>)| {
            let end = end.clamp(start, offsets.end);
            (start < end).then(|| (std::mem::replace(&mut start, end)..end, spec.clone()))
        };
        earlier.chain([(offsets.end, &self.spec)]).filter_map(share).collect()
    }

    /// Returns whether anything changed.
    pub fn assign(&mut self, table: &AssignedTable, assigned: &AssignedPartition, now: Clock) -> bool {
        let leads_in = assigned.leads.then_some(assigned.tail.epoch);
        let changed = self.leads_in != leads_in || self.spec != table.spec;
        (self.leads_in, self.spec) = (leads_in, table.spec.clone());
        self.layouts = table.layouts.clone();
        self.earlier_definitions = table.earlier_definitions.clone();
        self.accepted_from = table.accepted_from;
        let has_learnt = self.learn(&assigned.tail, now);
        self.set_bytes(self.charge.bytes());
        has_learnt || changed
    }

    /// Takes note of a committed tail, unless a later one is known. Returns whether anything changed.
    pub fn learn(&mut self, tail: &Arc<Tail>, now: Clock) -> bool {
        // All five only rise, so they order any two versions of a tail.
        let progress = |tail: &Tail| (tail.epoch, tail.saved, tail.sealed, tail.cut, tail.merges);
        if progress(tail) <= progress(&self.tail) {
            return false;
        }
        if self.cuts.is_empty() {
            self.dropped = tail.cut;
        }
        self.note_cut(tail.cut, now.steady);
        self.tail = tail.clone();
        self.unsaved.take_if(|(offsets, _)| offsets.start < tail.saved);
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
            self.cuts.pop_front();
        }
    }

    /// An offset that `cut` had reached by `time`.
    pub fn cut_at(&self, time: Millis) -> Offset {
        let later = self.cuts.partition_point(|(since, _)| *since <= time);
        later.checked_sub(1).map_or_else(Offset::default, |last| self.cuts[last].1)
    }

    /// Keeps files that are about to be committed, so that they need not be fetched if they are.
    pub fn offer(&mut self, kind: Kind, files: Vec<(FileId, Segment)>) {
        self.offered[kind as usize] = files;
    }

    /// Adds a verified copy of a file, if the tail still lists it.
    pub fn supply(&mut self, id: FileId, segment: Segment, now: Clock) {
        if self.tail.entries.iter().flat_map(|it| &it.files).any(|it| it.file.id == id) {
            self.copies.entry(id).or_insert(segment);
            self.absorb(|entry| now.steady - now.wall.saturating_sub(entry.at).max(0));
        }
    }

    /// The tail entries that are not wholly in memory, oldest first.
    pub fn missing(&self) -> impl DoubleEndedIterator<Item = &Arc<TailEntry>> {
        let whole = self.reach(self.tail.cut)..self.tail.saved;
        self.tail.entries_in(&whole).iter().filter(|entry| self.select(&entry.offsets).is_err())
    }

    /// Makes batches of the missing tail entries whose files are all here.
    fn absorb(&mut self, saved_at: impl Fn(&TailEntry) -> Millis) {
        // A seal displaces the batches that it overlaps, which can uncover its neighbours. Each round adds a tail entry.
        loop {
            let Some(batch) = self.missing().find_map(|entry| self.batch_of(entry, saved_at(entry))) else { break };
            let overlapped = self.overlapping(&batch.offsets);
            self.batches.splice(overlapped, [Arc::new(batch)]);
        }
        self.follow_merges();
        self.count_bytes();
    }

    /// Makes one batch of those whose checkpoints have been merged. It has all their segments until the merged file is here.
    fn follow_merges(&mut self) {
        let tail = self.tail.clone();
        for entry in tail.entries_in(&(tail.sealed..tail.saved)) {
            let Ok(batches @ [first, ..]) = self.select(&entry.offsets) else { continue };
            if batches.len() == 1 && first.segments.len() <= 1 {
                continue;
            }
            let joined = || {
                let segments = batches.iter().flat_map(|batch| batch.segments.clone()).collect();
                (batches.len() > 1).then(|| TailBatch::of(entry, segments, first.saved_at))
            };
            if let Some(batch) = self.batch_of(entry, first.saved_at).or_else(joined) {
                let overlapped = self.overlapping(&entry.offsets);
                self.batches.splice(overlapped, [Arc::new(batch)]);
            }
        }
    }

    /// The merged checkpoints whose rows are here only in the segments that they had before.
    pub fn merged_elsewhere(&self) -> impl Iterator<Item = &Arc<TailEntry>> {
        let joined = self.batches.iter().filter(|it| it.segments.len() > 1 && it.offsets.start >= self.tail.sealed);
        joined.flat_map(|batch| self.tail.entries_in(&batch.offsets))
    }

    /// The checkpoints that are wholly in memory, oldest first. There may be gaps.
    pub fn checkpoints(&self) -> Vec<Unsealed<'_>> {
        let entries = self.tail.entries_in(&(self.tail.sealed..self.tail.saved)).iter();
        let held = entries.filter_map(|entry| {
            let Ok([batch]) = self.select(&entry.offsets) else { return None };
            Some(Unsealed { batch, is_packed: entry.files.iter().any(|it| it.file.packed.is_some()) })
        });
        held.collect()
    }

    /// The batches that follow on from `sealed`, without those that are only the start of a merged checkpoint.
    pub fn sealable(&self) -> &[Arc<TailBatch>] {
        let (run, reach) = (self.run_from(self.tail.sealed), self.reach(self.tail.sealed));
        let unfinished = self.tail.entries_in(&(reach..self.tail.saved)).first();
        &run[..run.partition_point(|batch| unfinished.is_none_or(|it| batch.offsets.end <= it.offsets.start))]
    }

    fn batch_of(&self, entry: &TailEntry, saved_at: Millis) -> Option<TailBatch> {
        let segments = entry.files.iter().map(|it| self.copy(it.file.id).cloned()).collect::<Option<_>>()?;
        Some(TailBatch::of(entry, segments, saved_at))
    }

    fn overlapping(&self, offsets: &Offsets) -> std::ops::Range<usize> {
        let first = self.batches.partition_point(|batch| batch.offsets.end <= offsets.start);
        first..first + self.batches[first..].partition_point(|batch| batch.offsets.start < offsets.end)
    }

    /// The batches that follow on from `from` without a gap. The first may start before it.
    fn run_from(&self, from: Offset) -> &[Arc<TailBatch>] {
        unbroken(&self.batches[self.batches.partition_point(|batch| batch.offsets.end <= from)..], from)
    }

    /// Where the first gap after `from` is.
    pub fn reach(&self, from: Offset) -> Offset {
        self.run_from(from).last().map_or(from, |batch| batch.offsets.end)
    }

    /// The batches that hold all of `offsets`. The first and the last may hold more.
    pub fn select(&self, offsets: &Offsets) -> Result<&[Arc<TailBatch>], Lack> {
        if offsets.start < self.dropped {
            return Err(Lack::Dropped(self.dropped));
        }
        let run = unbroken(&self.batches[self.overlapping(offsets)], offsets.start);
        let reach = run.last().map_or(offsets.start, |batch| batch.offsets.end);
        if reach < offsets.end {
            return Err(Lack::NotYet(reach));
        }
        Ok(run)
    }

    /// Lets go of the rows that had been handed off by `time`. Returns whether there were any.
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
        self.batches.drain(self.overlapping(offsets));
        for file in self.tail.entries_in(offsets).iter().flat_map(|entry| &entry.files) {
            self.copies.remove(&file.file.id);
        }
        self.count_bytes();
    }

    /// Lets go of the copies of seals whose rows are also here as checkpoints, from which a repair can write them again.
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

    /// Notes the bundle that has the rows of exactly these offsets, if they are still a batch.
    pub fn place(&mut self, offsets: &Offsets, place: Option<BundlePlace>) {
        let found = self.overlapping(offsets);
        if let [batch] = &mut self.batches[found]
            && batch.offsets == *offsets
        {
            let batch = Arc::make_mut(batch);
            let others = self.charge.bytes() - batch.bundled_bytes();
            batch.place = place;
            let bytes = others + batch.bundled_bytes();
            self.set_bytes(bytes);
        }
    }

    fn count_bytes(&mut self) {
        let segments = self.batches.iter().flat_map(|batch| &batch.segments).chain(self.copies.values());
        let distinct: BTreeMap<_, _> = segments.map(|it| (it.bytes().as_ptr(), it.decoded_bytes() as usize)).collect();
        self.set_bytes(distinct.into_values().chain(self.batches.iter().map(|batch| batch.bundled_bytes())).sum());
    }

    fn set_bytes(&mut self, bytes: usize) {
        self.charge.set(self.epoch_led().is_some(), bytes);
    }
}

fn unbroken(batches: &[Arc<TailBatch>], from: Offset) -> &[Arc<TailBatch>] {
    let mut reach = from;
    let joins = |batch: &&Arc<TailBatch>| batch.offsets.start <= std::mem::replace(&mut reach, batch.offsets.end);
    &batches[..batches.iter().take_while(joins).count()]
}

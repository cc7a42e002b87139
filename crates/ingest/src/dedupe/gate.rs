//! Decides which rows are repeats when they are first read, and takes the same decisions when they are read again.

use super::{
    list::IdList,
    queue::IdQueue,
    times::{PartitionClock, Reach, RecordTimes},
    window::HeldIds,
};
use baton_catalog::{
    CheckpointIds, Comparison, Cutoff, DroppedRows, IdFile, IdWindow, NewIds, RoutingCheck, TailEntry,
};
use baton_decode::RowGate;
use baton_log::Fetched;
use baton_types::{
    FileRef, Millis, Offset, Offsets,
    dedupe::{EventId, IdKey},
};
use bytes::Bytes;
use std::{
    collections::VecDeque,
    ops::{Range, RangeInclusive},
};
use tokio::sync::OwnedMappedMutexGuard;
use xxhash_rust::xxh3::xxh3_64;

/// A checkpoint ends with the fetch that gives it this many runs of dropped rows, since its commit lists them.
const MOST_DROPPED_RUNS: usize = 200_000;

/// A partition's ids, which nobody else can change meanwhile.
pub type LockedIds = OwnedMappedMutexGuard<Option<HeldIds>, HeldIds>;

/// The file of some ids, before it has a name in deep storage.
pub fn encode(list: &IdList) -> Option<(NewIds, Bytes)> {
    let ((oldest, newest), bytes) = (list.span()?, list.encode());
    let file = FileRef { id: Default::default(), bytes: bytes.len() as u64, checksum: xxh3_64(&bytes), packed: None };
    Some((NewIds { file, ids: list.count(), oldest, newest }, bytes))
}

/// Those of a checkpoint's ids that other partitions have stored, in ascending order.
pub struct StoredElsewhere {
    pub comparison: Comparison,
    pub ids: Vec<(EventId, Millis)>,
}

impl StoredElsewhere {
    /// Partitions are read at their own pace, so the copy that was saved first may have been logged later.
    fn has(&self, id: EventId, times: &RangeInclusive<Millis>) -> bool {
        let earliest = self.ids.get(self.ids.partition_point(|it| *it < (id, *times.start())));
        earliest.is_some_and(|it| *it <= (id, *times.end()))
    }
}

/// The gate of a checkpoint's rows.
pub struct Deduplicator {
    held: LockedIds,
    /// Those of the spilled ids that the checkpoint's records have.
    spilled: IdQueue,
    elsewhere: Option<StoredElsewhere>,
    log_partitions: u32,
    pub key: IdKey,
    reach: Reach,
    ids_in_window: u64,
    times: RecordTimes,
    stored: IdList,
    rows: u64,
    dropped: Vec<Range<u64>>,
}

impl Deduplicator {
    pub(super) fn new(
        held: LockedIds,
        spilled: IdQueue,
        elsewhere: Option<StoredElsewhere>,
        window: &IdWindow,
        times: RecordTimes,
        fetches: &VecDeque<Fetched>,
    ) -> Self {
        let (key, reach) = (window.key, Reach::new(window, &times));
        let ids_in_window = window.files.first().map_or(0, |first| window.end.ids - first.numbers.start);
        let (stored, dropped) = Default::default();
        let log_partitions = fetches.iter().map(|it| it.log_partitions).max().unwrap_or(0);
        Self { held, spilled, elsewhere, log_partitions, key, reach, ids_in_window, times, stored, rows: 0, dropped }
    }

    pub fn is_full(&self) -> bool {
        self.dropped.len() >= MOST_DROPPED_RUNS
    }

    pub fn finish(mut self) -> FinishedIds {
        let (stored, bytes) = encode(&self.stored).unzip();
        if let Some(NewIds { file, ids, .. }) = stored {
            self.held.end_checkpoint(ids, file.checksum);
        }
        let one_in = (self.ids_in_window + self.stored.count()).div_ceil(RoutingCheck::SAMPLED_IDS as u64);
        let highest = u64::MAX / one_in.max(1);
        let sample = self.stored.iter().filter(|(id, _)| id.high <= highest).take(2 * RoutingCheck::SAMPLED_IDS);
        let (dropped, sample) = (DroppedRows::new(self.dropped), sample.collect());
        let (log_partitions, compared) = (self.log_partitions, self.elsewhere.map(|it| it.comparison));
        let ids = CheckpointIds { stored, dropped, sample, log_partitions, compared, ..CheckpointIds::default() };
        FinishedIds { ids: ids.into(), bytes: bytes.unwrap_or_default(), times: self.times }
    }
}

/// A checkpoint's ids, which lack only the partition's time.
pub struct FinishedIds {
    ids: Box<CheckpointIds>,
    bytes: Bytes,
    times: RecordTimes,
}

impl FinishedIds {
    /// What the checkpoint that ends at `end` commits, and the bytes of its file of ids.
    pub fn timed_by(mut self, clock: &mut PartitionClock, end: Offset) -> (Box<CheckpointIds>, Bytes) {
        clock.finish(self.times, end, &mut self.ids);
        (self.ids, self.bytes)
    }
}

impl RowGate for Deduplicator {
    fn prefetch(&self, ids: &[Option<EventId>]) {
        self.held.queue.prefetch(ids);
    }

    fn admits(&mut self, offset: Offset, id: Option<EventId>) -> bool {
        let row = self.rows;
        self.rows += 1;
        let Some(id) = id else { return true };
        let Some(time) = self.times.advance_to(offset.next()) else { return true };
        let originals = self.reach.of(time);
        let is_elsewhere = self.elsewhere.as_ref().is_some_and(|it| it.has(id, &originals));
        if is_elsewhere || self.held.queue.has(id, &originals) || self.spilled.has(id, &originals) {
            match self.dropped.last_mut() {
                Some(run) if run.end == row => run.end += 1,
                _ => self.dropped.push(row..row + 1),
            }
            return false;
        }
        self.held.queue.push(id, time);
        self.stored.push(id, time);
        true
    }
}

/// The gate of a tail entry that is read from the log again. It needs no window, since the entry says what was dropped.
pub struct RecordedGate {
    rows: u64,
    dropped: VecDeque<Range<u64>>,
    pub lost: Option<LostIds>,
}

/// The ids of a lost file, as they are found again.
pub struct LostIds {
    pub key: IdKey,
    offsets: Offsets,
    times: RecordTimes,
    found: IdList,
}

impl LostIds {
    pub fn of(file: &IdFile, key: IdKey) -> Self {
        Self { key, offsets: file.offsets.clone(), times: RecordTimes::of_lost(file), found: IdList::default() }
    }

    /// Takes note of the stamps of the next `records`, each of which has that of the last of the `runs` that begins up to it.
    fn expect(&mut self, runs: &[(Offset, Millis)], records: impl Iterator<Item = Offset>) {
        let stamped = |at: Offset| Some((at, runs[..runs.partition_point(|(start, _)| *start <= at)].last()?.1));
        self.times.expect(records.filter(|it| self.offsets.contains(it)).filter_map(stamped));
    }

    /// The ids, once all the file's records have been read.
    pub fn finish(self) -> IdList {
        self.found
    }
}

impl RecordedGate {
    pub fn new(entry: &TailEntry, lost: Option<LostIds>) -> Self {
        let has_rows = !entry.files.is_empty();
        let dropped = if has_rows { entry.dropped.ranges().collect() } else { std::iter::once(0..u64::MAX).collect() };
        Self { rows: 0, dropped, lost }
    }

    /// The gate of records from before the tail, which finds the ids of all their rows.
    pub fn admitting_all(lost: LostIds) -> Self {
        Self { rows: 0, dropped: VecDeque::new(), lost: Some(lost) }
    }

    /// Announces the next records. Only those in `offsets` will be parsed, and those in a gap of `cutoffs` were never read.
    pub fn expect(&mut self, fetched: &Fetched, offsets: &Offsets, cutoffs: &[Cutoff]) {
        if let Some(lost) = &mut self.lost {
            let gaps: Vec<_> = cutoffs.iter().filter(|it| it.is_gap()).collect();
            let was_read = |at: &Offset| offsets.contains(at) && gaps.iter().all(|gap| !gap.offsets.contains(at));
            lost.expect(&fetched.times, fetched.records.iter().map(|(at, _)| *at).filter(was_read));
        }
    }
}

impl RowGate for RecordedGate {
    fn admits(&mut self, offset: Offset, id: Option<EventId>) -> bool {
        self.dropped.pop_front_if(|run| run.end <= self.rows);
        let was_stored = self.dropped.front().is_none_or(|run| self.rows < run.start);
        self.rows += 1;
        if let (true, Some(id), Some(lost)) = (was_stored, id, &mut self.lost)
            && lost.offsets.contains(&offset)
            && let Some(time) = lost.times.advance_to(offset.next())
        {
            lost.found.push(id, time);
        }
        was_stored
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_catalog::IdsSaved;

    #[test]
    fn a_rebuild_gives_each_stored_id_its_own_stamp_in_any_fetches() {
        const COMMITTED_AT: Millis = 7_000;
        let stamp = |at: u64| [-1, 5, 5, 9_000, at as Millis + 1][xxh3_64(&at.to_le_bytes()) as usize % 5];
        let records = Vec::from_iter((0..900).map(|at| (Offset(at), stamp(at))));
        let file = IdFile {
            file: FileRef { id: Default::default(), bytes: 0, checksum: 0, packed: None },
            numbers: 0..800,
            oldest: 0,
            newest: 0,
            offsets: Offset(0)..Offset(900),
            checkpoints: 2,
            at: 0,
            clock_before: None,
            later_readers: Vec::new(),
            saved: Some(IdsSaved { first: 1, last: 2, committed_at: COMMITTED_AT }),
        };
        for length in [1, 3, 300, usize::MAX] {
            let (dropped, lost) = (std::iter::once(0..100).collect(), Some(LostIds::of(&file, IdKey(0, 0))));
            let mut gate = RecordedGate { rows: 0, dropped, lost };
            for fetch in records.chunks(length) {
                let runs = Vec::from_iter(fetch.chunk_by(|a, b| a.1 == b.1).map(|it| it[0]));
                gate.lost.as_mut().unwrap().expect(&runs, fetch.iter().map(|(at, _)| *at));
                fetch.iter().for_each(|(at, _)| _ = gate.admits(*at, Some(EventId { high: 1, low: at.0 })));
            }
            let wanted = (100..900).map(|at| (at, if stamp(at) > 0 { stamp(at) } else { COMMITTED_AT }));
            assert!(gate.lost.unwrap().finish().iter().map(|(id, time)| (id.low, time)).eq(wanted));
        }
    }
}

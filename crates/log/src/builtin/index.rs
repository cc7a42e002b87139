//! The index of what the built-in log holds, and where. It does no I/O. It only ever learns of durable files, so readers
//! see nothing else.
//!
//! Each start of the node is a *run*, with an identity of its own. A reader presents the identity that came with its
//! offset. If that run is unknown here, or ended below the offset, the disk was wiped or rolled back, and the same
//! offsets may now name other records. The reader's bookmarks then tell from which offset on (see `bookmarks.rs`).

use super::{
    clock::ClockReading,
    format,
    receipts::{AppendId, Checksums, Receipts, RoutedReceipt, RoutedReceipts},
};
use baton_catalog::{Age, LogIdentity};
use baton_types::{
    Millis, Offset, Offsets, Partition, TableId,
    format::{Since0_3_1, Since0_4, Since0_4_1},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// How many of the runs that have appended to it a partition remembers.
const RUNS_KEPT: usize = 4096;
/// The low bits of an identity, which tell runs apart. The bits above are the *lineage*, a random number for each disk.
const RUN_BITS: u32 = 48;

/// Whether two identities of the built-in log are of one disk, or of copies of it.
pub fn is_same_disk(one: LogIdentity, other: LogIdentity) -> bool {
    one.0 >> RUN_BITS == other.0 >> RUN_BITS
}
/// Each run's identity is the last one's plus a random number up to this, so that two starts from copies of one disk
/// differ. A lineage has room for about two million runs.
const MAX_RANDOM_STEP: u64 = 1 << 28;
/// A partition keeps about this many delayed releases, so one may come later by its delay divided by this.
const DELAYED_RELEASES_KEPT: Millis = 64;

/// One partition of one table.
pub type TablePartition = (TableId, Partition);

/// The head of a group file.
#[derive(Default, Serialize, Deserialize)]
pub struct Group {
    pub run: LogIdentity,
    pub entries: Vec<GroupEntry>,
    /// The batches that compaction has copied here from earlier files, each with the run that appended it. Their bytes follow
    /// those of the `entries`.
    #[serde(with = "Since0_3_1")]
    pub moved: Vec<(TablePartition, BatchMeta, LogIdentity)>,
    /// Whether one of the `entries` has a receipt that names its user.
    #[serde(with = "Since0_3_1")]
    pub has_users: bool,
    /// The receipts of the routed appends among the `entries`.
    #[serde(with = "Since0_4")]
    pub routed: Vec<RoutedReceipt>,
    /// What this group raises [`Index::routed_over`] to.
    #[serde(with = "Since0_4")]
    pub routed_over: BTreeMap<TableId, u32>,
    #[serde(with = "Since0_4_1")]
    pub clocks: Option<ClockReading>,
    /// Those of its appends whose clients have named their producers.
    #[serde(with = "Since0_4_1")]
    pub named: Vec<AppendId>,
}

/// A group that is being planned.
pub struct GroupDraft {
    pub group: Group,
    pub batches: Vec<Bytes>,
    pub logged_at: Millis,
    /// The partitions' ends, as the earlier appends of this group have changed them.
    ends: BTreeMap<TablePartition, Offset>,
}

impl GroupDraft {
    pub fn new(index: &Index, logged_at: Millis) -> Self {
        let group = Group { run: index.run, ..Group::default() };
        Self { group, batches: Vec::new(), logged_at, ends: BTreeMap::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty() && self.group.routed.is_empty() && self.group.routed_over.is_empty()
    }

    pub fn end(&self, index: &Index, partition: TablePartition) -> Offset {
        self.ends.get(&partition).copied().unwrap_or_else(|| index.end(partition))
    }

    /// Adds a batch of so many records, and returns their offsets.
    pub fn add(
        &mut self,
        index: &Index,
        partition: TablePartition,
        once: Option<AppendId>,
        records: u32,
        bytes: &Bytes,
    ) -> Offsets {
        let (first, checksum) = (self.end(index, partition), format::checksum(bytes));
        let batch = BatchMeta { first, records, bytes: bytes.len() as u32, checksum, logged_at: self.logged_at };
        self.ends.insert(partition, batch.end());
        self.group.entries.push(GroupEntry { partition, once, batch });
        self.batches.push(bytes.clone());
        first..batch.end()
    }
}

/// One append in a group.
#[derive(Serialize, Deserialize)]
pub struct GroupEntry {
    pub partition: TablePartition,
    pub once: Option<AppendId>,
    pub batch: BatchMeta,
}

/// Describes the records of one append.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct BatchMeta {
    pub first: Offset,
    pub records: u32,
    pub bytes: u32,
    pub checksum: u64,
    /// The log's clock at the append, or 0 before format 9.
    #[serde(with = "Since0_4")]
    pub logged_at: Millis,
}

impl BatchMeta {
    pub fn end(&self) -> Offset {
        Offset(self.first.0 + u64::from(self.records))
    }
}

/// A batch, with the number of its group file and the byte at which it starts there.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StoredBatch {
    pub batch: BatchMeta,
    pub file: u64,
    pub at: usize,
}

/// Why the log cannot be read from some offset.
pub enum Loss {
    /// The records from the offset that was asked for up to `resume` are gone.
    Gap { resume: Offset },
    /// See [`baton_wire::LogReply::Diverged`].
    Diverged { reason: &'static str, start: Offset, writers: Vec<(LogIdentity, Offset)> },
}

/// Consecutive batches that one run appended.
pub struct Located {
    pub writer: LogIdentity,
    pub batches: Vec<StoredBatch>,
}

/// The log's whole state but for its records. A snapshot stores it.
#[derive(Default, Serialize, Deserialize)]
pub struct Index {
    /// The number of the next group file.
    pub next_file: u64,
    /// The identity of the current run.
    pub run: LogIdentity,
    pub receipts: Receipts,
    /// Whether a receipt has ever named its user. It stays set if a restore gives the catalog an earlier format.
    #[serde(with = "Since0_3_1")]
    pub has_users: bool,
    #[serde(with = "Since0_4")]
    pub routed_receipts: RoutedReceipts,
    /// The time of the newest append.
    #[serde(with = "Since0_4")]
    pub logged_at: Millis,
    /// By table: the most partitions that an append has been routed over.
    #[serde(with = "Since0_4")]
    pub routed_over: BTreeMap<TableId, u32>,
    /// The clocks at the newest append whose sender has told its own.
    #[serde(with = "Since0_4_1")]
    pub clocks: Option<ClockReading>,
    /// The runs whose offsets still mean what they did, in ascending order. A quiet partition may name any of them.
    runs: VecDeque<LogIdentity>,
    partitions: BTreeMap<TablePartition, PartitionIndex>,
    /// The run before `run`, for as long as no snapshot has made `run` durable. Nothing is appended meanwhile.
    #[serde(skip)]
    pub previous_run: Option<LogIdentity>,
    /// The files of which some batch has been released since compaction last took this set.
    #[serde(skip)]
    pub released_from: BTreeSet<u64>,
    /// Whether somebody has asked for a release that is not due yet, since the node last saved the ages of those.
    #[serde(skip)]
    pub has_ages_to_save: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct PartitionIndex {
    /// The batches in the order of their offsets. There is a gap only where a file was lost.
    batches: VecDeque<StoredBatch>,
    end: Offset,
    /// The runs that have appended here, and where each began.
    runs: VecDeque<(LogIdentity, Offset)>,
    /// The releases that wait for their delay, with the time since each was first asked for. The offsets ascend.
    #[serde(with = "Since0_3_1")]
    delayed: VecDeque<(Offset, Age)>,
    /// The highest offset that a reader has asked for in this run, if its identity was accepted.
    #[serde(skip)]
    asked: Offset,
}

impl PartitionIndex {
    fn start(&self) -> Offset {
        self.batches.front().map_or(self.end, |stored| stored.batch.first)
    }

    /// The offset at which the partition ended when `run` did.
    fn end_of(&self, run: LogIdentity) -> Offset {
        let later = self.runs.partition_point(|(earlier, _)| earlier.0 <= run.0);
        self.runs.get(later).map_or(self.end, |(_, began)| *began)
    }

    /// The run that appended the record at `offset`.
    fn writer_of(&self, offset: Offset) -> LogIdentity {
        self.runs.iter().rfind(|(_, began)| *began <= offset).map_or(LogIdentity::default(), |(run, _)| *run)
    }

    /// Learns who appended a batch whose own file is gone. Without that, a reader could not tell that it has read the batch.
    fn recover_writer(&mut self, writer: LogIdentity, batch: BatchMeta) {
        let position = self.runs.partition_point(|(run, _)| run.0 < writer.0);
        match self.runs.get_mut(position) {
            Some((run, began)) if *run == writer => *began = batch.first.min(*began),
            _ => self.runs.insert(position, (writer, batch.first)),
        }
        self.runs.range_mut(position + 1..).for_each(|(_, began)| *began = batch.end().max(*began));
    }

    /// The position of the batch that starts at `first`, or where it would be.
    fn position(&self, first: Offset) -> Result<usize, usize> {
        self.batches.binary_search_by_key(&first, |stored| stored.batch.first)
    }

    fn diverged(&self, reason: &'static str) -> Loss {
        let writers = self.runs.iter().map(|(run, _)| (*run, self.end_of(*run))).collect();
        Loss::Diverged { reason, start: self.start(), writers }
    }
}

impl Index {
    /// Starts a run with a new identity, which is higher than all earlier ones of this disk.
    pub fn begin_run(&mut self, random: u64) {
        self.previous_run = self.runs.back().copied().filter(|last| *last == self.run);
        let last = if self.run.0 == 0 { random >> RUN_BITS << RUN_BITS } else { self.run.0 };
        self.run = LogIdentity(last.saturating_add(1 + random % MAX_RANDOM_STEP));
        self.runs.push_back(self.run);
    }

    /// The identity that readers are given with their offsets. A run that a crash could forget would look like a loss to them.
    pub fn durable_run(&self) -> LogIdentity {
        self.previous_run.unwrap_or(self.run)
    }

    /// Adds the next group file, whose batches start at byte `at`.
    pub fn add_file(&mut self, group: Group, mut at: usize) {
        self.run.0 = self.run.0.max(group.run.0);
        self.has_users |= group.has_users;
        self.routed_over.extend(group.routed_over);
        self.clocks = group.clocks.or(self.clocks);
        let named = BTreeSet::from_iter(group.named);
        for receipt in group.routed {
            if named.contains(&receipt.once) {
                self.routed_receipts.made.note_producer(receipt.once);
            }
            // Senders tell their clocks from format 10 on.
            self.routed_receipts.note(receipt, self.clocks.is_some());
        }
        for GroupEntry { partition: id, once, batch } in group.entries {
            let partition = self.partitions.entry(id).or_default();
            if partition.runs.back().is_none_or(|(last, _)| last.0 < group.run.0) {
                partition.runs.push_back((group.run, partition.end));
                partition.runs.drain(..partition.runs.len().saturating_sub(RUNS_KEPT));
            }
            if batch.records > 0 {
                partition.batches.push_back(StoredBatch { batch, file: self.next_file, at });
            }
            partition.end = batch.end();
            self.logged_at = self.logged_at.max(batch.logged_at);
            at += batch.bytes as usize;
            if let Some(once) = once {
                if named.contains(&once) {
                    self.receipts.note_producer(once);
                }
                self.receipts.note(once, batch.first..batch.end());
                self.receipts.note_checksum(id, batch);
            }
        }
        for (partition, batch, writer) in group.moved {
            let stored = StoredBatch { batch, file: self.next_file, at };
            at += batch.bytes as usize;
            let partition = self.partitions.entry(partition).or_default();
            match partition.position(batch.first) {
                Ok(position) => partition.batches[position] = stored,
                // Files or the snapshot have been lost, so this copy may be all that tells of the batch.
                Err(position) if self.runs.is_empty() => {
                    partition.batches.insert(position, stored);
                    partition.end = partition.end.max(batch.end());
                    partition.recover_writer(writer, batch);
                }
                // It was released while it was being copied.
                Err(_) => drop(self.released_from.insert(stored.file)),
            }
        }
        self.next_file += 1;
    }

    /// Takes the checksums that a snapshot had beside its head. One of an earlier release has only those of its batches.
    pub fn recover_checksums(&mut self, saved: Option<Checksums>) {
        match saved {
            Some(checksums) => self.receipts.checksums = checksums,
            None => Vec::from_iter(self.batches())
                .into_iter()
                .for_each(|(id, it)| self.receipts.note_checksum(id, it.batch)),
        }
    }

    /// Goes on at `file`, after earlier files were lost. Nobody knows whose records those held, so all runs are forgotten,
    /// which reports the loss to every reader.
    pub fn lose_files_before(&mut self, file: u64) {
        self.runs.clear();
        self.next_file = file;
    }

    pub fn end(&self, partition: TablePartition) -> Offset {
        self.partitions.get(&partition).map_or(Offset(0), |partition| partition.end)
    }

    /// The run that appended the record at `offset`.
    pub fn writer_of(&self, partition: TablePartition, offset: Offset) -> LogIdentity {
        self.partitions.get(&partition).map_or(LogIdentity::default(), |partition| partition.writer_of(offset))
    }

    /// Where the batch that starts at `first` is now, unless it has been released.
    pub fn find(&self, partition: TablePartition, first: Offset) -> Option<StoredBatch> {
        let partition = self.partitions.get(&partition)?;
        Some(partition.batches[partition.position(first).ok()?])
    }

    /// Why the offsets before `offset` may name other records here than they did in the log `run`, if they may.
    pub fn divergence(&self, partition: TablePartition, run: LogIdentity, offset: Offset) -> Option<&'static str> {
        if !is_same_disk(run, self.run) {
            return Some("the built-in log has started over on an empty disk, or runs on another");
        }
        let end = self.partitions.get(&partition).map_or(Offset(0), |partition| partition.end_of(run));
        let is_known = run == self.run || self.runs.binary_search_by_key(&run.0, |it| it.0).is_ok();
        (!is_known || offset > end).then_some("the built-in log has lost files, or gone back to an older disk")
    }

    /// The consecutive batches from the one that holds `from`, until they pass `bytes` or their writer changes. There are
    /// none if `from` is the partition's end.
    pub fn locate(
        &mut self,
        partition: TablePartition,
        from: Offset,
        expected: Option<LogIdentity>,
        mut bytes: usize,
    ) -> Result<Located, Loss> {
        let divergence = self.divergence(partition, expected.unwrap_or(self.run), from);
        let partition = self.partitions.entry(partition).or_default();
        if let Some(reason) = divergence {
            return Err(partition.diverged(reason));
        }
        let writer = partition.writer_of(from);
        let writer_end = partition.end_of(writer);
        partition.asked = partition.asked.max(from);
        let mut found = Vec::new();
        let mut next = from;
        for stored in partition.batches.range(partition.batches.partition_point(|stored| stored.batch.end() <= from)..)
        {
            if stored.batch.first > next || stored.batch.first >= writer_end || bytes == 0 {
                break;
            }
            next = stored.batch.end();
            bytes = bytes.saturating_sub(stored.batch.bytes as usize);
            found.push(*stored);
        }
        if found.is_empty() && from < partition.end {
            let resume = partition.batches.iter().map(|stored| stored.batch.first).find(|first| *first > from);
            return Err(Loss::Gap { resume: resume.unwrap_or(partition.end) });
        }
        Ok(Located { writer, batches: found })
    }

    /// Forgets the batches that end by `before`. A release that was meant for a log which has since been lost must not delete
    /// this one's records. If it does not say which log it `expected`, it counts only as far as a reader of this one has come.
    pub fn release(&mut self, partition: TablePartition, before: Offset, expected: Option<LogIdentity>) {
        if expected.is_some_and(|run| self.divergence(partition, run, before).is_some()) {
            return;
        }
        let Some(partition) = self.partitions.get_mut(&partition) else { return };
        let before = if expected.is_some() || before.0 == u64::MAX { before } else { before.min(partition.asked) };
        let released = partition.batches.partition_point(|stored| stored.batch.end() <= before);
        self.released_from.extend(partition.batches.drain(..released).map(|stored| stored.file));
        if partition.batches.capacity() > 3 * partition.batches.len() {
            partition.batches.shrink_to_fit();
        }
        partition.delayed.retain(|(offset, _)| *offset > before);
    }

    /// Notes that the records before `before` may go after `delay`, and releases those for which that has passed. Time alone
    /// releases nothing, since a restore may have made the catalog need them again.
    pub fn release_later(&mut self, id: TablePartition, before: Offset, expected: LogIdentity, delay: Millis) {
        if self.divergence(id, expected, before).is_some() {
            return;
        }
        let Some(partition) = self.partitions.get_mut(&id) else { return };
        partition.delayed.retain(|(offset, _)| *offset <= before);
        let is_next = |(last, age): &(Offset, Age)| *last < before && age.millis() >= delay / DELAYED_RELEASES_KEPT;
        let frees_a_batch = partition.batches.front().is_some_and(|first| first.batch.end() <= before);
        if frees_a_batch && partition.delayed.back().is_none_or(is_next) {
            partition.delayed.push_back((before, Age::default()));
        }
        self.has_ages_to_save |= !partition.delayed.is_empty();
        if let Some(&(due, _)) = partition.delayed.iter().rfind(|(_, age)| age.millis() >= delay) {
            self.release(id, due, Some(expected));
        }
    }

    /// Adds time that the node has measured to the releases that wait.
    pub fn pass_time(&mut self, elapsed: Millis) {
        let delayed = self.partitions.values_mut().flat_map(|partition| &mut partition.delayed);
        delayed.for_each(|(_, age)| age.add(elapsed));
    }

    /// Where the partitions end that have records.
    pub fn ends(&self) -> Vec<(TableId, Partition, Offset)> {
        let with_records = self.partitions.iter().filter(|(_, partition)| !partition.batches.is_empty());
        with_records.map(|((table, number), partition)| (*table, *number, partition.end)).collect()
    }

    /// See [`baton_wire::LogContents::partitions`].
    pub fn partition_counts(&self) -> Vec<(TableId, u32)> {
        let written = self.partitions.iter().filter(|(_, partition)| partition.end.0 > 0);
        // A table's last partition comes last, so its entry stays.
        let mut counts: BTreeMap<_, _> = written.map(|((table, number), _)| (*table, number.0 + 1)).collect();
        for (table, routed_over) in &self.routed_over {
            let count = counts.entry(*table).or_default();
            *count = *routed_over.max(count);
        }
        counts.into_iter().collect()
    }

    /// The end of the batch `lost`, and of those right after it whose files do not exist either.
    pub fn end_of_loss(&self, partition: TablePartition, lost: BatchMeta, exists: impl Fn(u64) -> bool) -> Offset {
        let batches = self.partitions.get(&partition).into_iter().flat_map(|partition| &partition.batches);
        let mut later = batches.filter(|stored| stored.batch.first > lost.first);
        later.find(|stored| exists(stored.file)).map_or(self.end(partition), |stored| stored.batch.first)
    }

    /// All the batches that have not been released.
    pub fn batches(&self) -> impl Iterator<Item = (TablePartition, StoredBatch)> {
        self.partitions.iter().flat_map(|(id, partition)| partition.batches.iter().map(|stored| (*id, *stored)))
    }

    pub fn batch_count(&self) -> usize {
        self.partitions.values().map(|partition| partition.batches.len()).sum()
    }

    pub fn files_in_use(&self) -> BTreeSet<u64> {
        // Collecting would first make a list with an item for each batch.
        let mut files = BTreeSet::new();
        files.extend(self.batches().map(|(_, stored)| stored.file));
        files
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moved_batches_have_their_writers_after_the_snapshot_is_lost() {
        let (mut index, id) = (Index::default(), TablePartition::default());
        let batch = |first| BatchMeta { first: Offset(first), records: 10, bytes: 1, checksum: 0, logged_at: 0 };
        let group = |entries, moved| Group { run: LogIdentity(3), entries, moved, ..Group::default() };
        index.add_file(group(vec![GroupEntry { partition: id, once: None, batch: batch(40) }], Vec::new()), 0);
        for (first, writer) in [(20, 2), (0, 1), (30, 3), (10, 2)] {
            index.add_file(group(Vec::new(), vec![(id, batch(first), LogIdentity(writer))]), 0);
        }
        assert_eq!([0, 10, 20, 30, 40].map(|it| index.writer_of(id, Offset(it)).0), [1, 2, 2, 3, 3]);
    }

    #[test]
    fn two_starts_from_one_disk_differ() {
        let second_start = |random| {
            let mut index = Index::default();
            index.begin_run(7 << RUN_BITS);
            index.begin_run(random);
            index.run
        };
        assert_ne!(second_start(11), second_start(12));
    }
}

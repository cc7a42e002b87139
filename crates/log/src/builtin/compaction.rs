//! Empties the group files of which only some batches have been released, so that they can be deleted.
//!
//! A group has the appends of all partitions, and a thin or stopped one needs its batches far longer than a busy one. What is
//! still needed is therefore copied to new groups, in the order of the partitions, so that it tends to be released together.

use super::{
    disk::{Disk, RESERVE_SLACK_BYTES},
    index::{BatchMeta, StoredBatch, TablePartition},
};
use baton_storage::StoreError;
use bytes::Bytes;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::time::Instant;

/// A file is emptied this long after the first release of one of its batches. By then, a busy table's other partitions have
/// often released theirs, and nothing need be copied.
const GRACE: Duration = Duration::from_secs(15);
/// The most bytes that are copied before the emptied files are deleted, which is the room that compaction takes.
const STEP_BYTES: usize = 64 << 20;
/// On a full disk, the first step copies only this much, which fits in the room of the reserve.
const FULL_DISK_STEP_BYTES: usize = RESERVE_SLACK_BYTES / 2;
/// A new group ends with the batch that passes this size. Appends wait while it is written.
const GROUP_BYTES: usize = 4 << 20;
/// What a batch adds to a group beside its own bytes, at most: its entry in both heads.
const ENTRY_BYTES: usize = 128;
/// One run empties only the oldest files that have this many batches together, which bounds the memory of its plan.
const MOST_PLANNED_BATCHES: usize = 500_000;

type Batches = Vec<(TablePartition, StoredBatch)>;

/// Knows which files are only partly needed.
#[derive(Default)]
pub struct Compactor {
    /// The files that have released batches, each with the time at which that was noticed.
    partly_released: BTreeMap<u64, Instant>,
    /// Whether the files have been searched for batches that were released before this run.
    has_searched: bool,
}

impl Compactor {
    /// Empties and deletes the files that are due.
    pub async fn run(&mut self, disk: &Disk) -> Result<(), StoreError> {
        if !self.has_searched {
            search(disk).await;
            self.has_searched = true;
        }
        let mut due = self.due(disk);
        let mut step_bytes = STEP_BYTES;
        let mut has_failed = false;
        while !due.is_empty() {
            let mut room = step_bytes;
            let mut fits = |batches: &Batches| room.checked_sub(size(batches)).map(|left| room = left).is_some();
            let mut step: Vec<_> = due.extract_if(.., |batches| fits(batches)).collect();
            if step.is_empty() {
                step.extend(due.pop());
            }
            match copy(disk, step.concat()).await {
                Ok(()) => step_bytes = STEP_BYTES.min(2 * step_bytes),
                Err(error) if has_failed => return Err(error),
                Err(_) => {
                    disk.free_reserve().await?;
                    (due, step_bytes, has_failed) = (self.due(disk), FULL_DISK_STEP_BYTES, true);
                }
            }
            disk.sweep().await?;
        }
        Ok(())
    }

    /// For each file that is due, oldest first, the batches that are still needed of it.
    fn due(&mut self, disk: &Disk) -> Vec<Batches> {
        let mut index = disk.index.lock();
        for file in std::mem::take(&mut index.released_from) {
            self.partly_released.entry(file).or_insert_with(Instant::now);
        }
        let (mut in_use, mut due) = (BTreeSet::new(), BTreeMap::<u64, Batches>::new());
        let (mut last_file, mut planned) = (u64::MAX, 0);
        for (partition, stored) in index.batches() {
            if let Some(since) = self.partly_released.get(&stored.file) {
                in_use.insert(stored.file);
                if since.elapsed() >= GRACE && stored.file <= last_file {
                    due.entry(stored.file).or_default().push((partition, stored));
                    planned += 1;
                    if planned > MOST_PLANNED_BATCHES
                        && due.len() > 1
                        && let Some((file, batches)) = due.pop_last()
                    {
                        (last_file, planned) = (file - 1, planned - batches.len());
                    }
                }
            }
        }
        self.partly_released.retain(|file, _| in_use.contains(file));
        due.into_values().collect()
    }
}

/// Finds the files that have more batches than the index needs of them. A snapshot does not record that.
async fn search(disk: &Disk) {
    let mut needed = BTreeMap::<u64, usize>::new();
    for (_, stored) in disk.index.lock().batches() {
        *needed.entry(stored.file).or_default() += 1;
    }
    for (file, needed) in needed {
        if disk.batches_in(file).await.ok().flatten() != Some(needed) {
            disk.index.lock().released_from.insert(file);
        }
    }
}

/// The room that copies of these batches take.
fn size(batches: &Batches) -> usize {
    batches.iter().map(|(_, stored)| stored.batch.bytes as usize + ENTRY_BYTES).sum()
}

/// Copies the batches to new groups. One that cannot be read stays where it is, so that its readers learn of the damage.
async fn copy(disk: &Disk, mut batches: Batches) -> Result<(), StoreError> {
    batches.sort_by_key(|(partition, stored)| (*partition, stored.batch.first));
    let (mut group, mut bytes) = (Vec::new(), 0);
    for (partition, stored) in batches {
        let Ok(Some(batch)) = disk.read(partition, stored).await else { continue };
        bytes += batch.len() + ENTRY_BYTES;
        group.push(((partition, stored.batch), batch));
        if bytes >= GROUP_BYTES {
            write(disk, std::mem::take(&mut group)).await?;
            bytes = 0;
        }
    }
    if group.is_empty() { Ok(()) } else { write(disk, group).await }
}

async fn write(disk: &Disk, group: Vec<((TablePartition, BatchMeta), Bytes)>) -> Result<(), StoreError> {
    let (moved, batches): (Vec<_>, Vec<_>) = group.into_iter().unzip();
    disk.write_moved(moved, &batches).await
}

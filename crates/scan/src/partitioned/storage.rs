//! Where runs wait to be merged: in memory while a node's allowance lasts, and then on its disk.

use crate::{ScanError, error::Result};
use baton_types::cpu_usage::current_account;
use bytes::Bytes;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    fs::File,
    io,
    ops::Range,
    os::{fd::AsRawFd, unix::fs::FileExt},
    path::PathBuf,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

/// Runs leave this much of the disk free, so that the node can still take new files.
const DISK_RESERVE_BYTES: u64 = 1 << 30;
/// A disk that has lost a run takes no others for this long, so that a group-by which starts again goes to another node.
const DISTRUST_PERIOD: Duration = Duration::from_secs(60);
/// One user's queries may take this much of the space, so that the others' do not fail as too large.
const USER_DISK_PERCENT: u64 = 75;

/// A directory for the runs that do not fit in memory. Its files have no names, so none outlives its query or its
/// process.
#[derive(Clone, Debug)]
pub struct Spill {
    pub folder: PathBuf,
    /// The limit on the disk space of all queries together.
    pub bytes: u64,
}

/// A node's memory and disk space for runs.
pub(crate) struct Storage {
    memory: Arc<Allowance>,
    disk: Option<Arc<Disk>>,
    /// Whose share of the disk the runs take. An admin has no such limit.
    user: Option<u64>,
}

struct Disk {
    folder: PathBuf,
    space: Arc<Allowance>,
    shares: Mutex<BTreeMap<u64, Weak<Allowance>>>,
    lost_a_run_at: Mutex<Option<Instant>>,
}

impl Disk {
    fn space_for(&self, user: Option<u64>) -> Arc<Allowance> {
        let Some(user) = user else { return self.space.clone() };
        let mut shares = self.shares.lock();
        shares.retain(|_, share| share.strong_count() > 0);
        let share = shares.get(&user).and_then(Weak::upgrade).unwrap_or_else(|| {
            let limit = self.space.limit / 100 * USER_DISK_PERCENT;
            Arc::new(Allowance { limit, used: AtomicU64::new(0), part_of: Some(self.space.clone()) })
        });
        shares.insert(user, Arc::downgrade(&share));
        share
    }

    fn note_loss(&self, why: impl ToString) -> ScanError {
        *self.lost_a_run_at.lock() = Some(Instant::now());
        ScanError::Disk(why.to_string())
    }
}

struct Allowance {
    limit: u64,
    used: AtomicU64,
    part_of: Option<Arc<Allowance>>,
}

/// Bytes of an allowance, which go back to it when this is dropped.
struct Taken {
    from: Arc<Allowance>,
    bytes: u64,
    _from_whole: Option<Box<Taken>>,
}

impl Allowance {
    fn new(limit: u64) -> Arc<Self> {
        Arc::new(Self { limit, used: AtomicU64::new(0), part_of: None })
    }

    fn take(self: &Arc<Self>, bytes: u64) -> Option<Taken> {
        let fits = |used: u64| Some(used + bytes).filter(|used| *used <= self.limit);
        let _from_whole = match &self.part_of {
            Some(whole) => Some(Box::new(whole.take(bytes)?)),
            None => None,
        };
        self.used.fetch_update(Relaxed, Relaxed, fits).ok().map(|_| Taken { from: self.clone(), bytes, _from_whole })
    }
}

impl Drop for Taken {
    fn drop(&mut self) {
        self.from.used.fetch_sub(self.bytes, Relaxed);
    }
}

/// The bytes of one run.
pub(super) struct Stored {
    place: Place,
    _taken: Taken,
}

enum Place {
    Memory(Bytes),
    Disk { disk: Arc<Disk>, file: Arc<File>, start: u64 },
}

/// The file that one writer appends its runs to, and how long it is.
#[derive(Default)]
pub(super) struct SpillFile(Option<(Arc<File>, u64)>);

fn disk_failed(error: io::Error) -> ScanError {
    ScanError::Disk(error.to_string())
}

/// The space that is left on the disk which has `file`.
pub fn free_bytes(file: &File) -> io::Result<u64> {
    // SAFETY: all zeros is a valid `statvfs`, and both it and the file outlive the call.
    let (outcome, disk) = unsafe {
        let mut disk: libc::statvfs = std::mem::zeroed();
        (libc::fstatvfs(file.as_raw_fd(), &mut disk), disk)
    };
    if outcome != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok((u128::from(disk.f_bavail) * u128::from(disk.f_frsize)) as u64)
}

impl Storage {
    pub fn new(memory_bytes: u64, spill: Option<Spill>) -> Arc<Self> {
        let disk = spill.map(|Spill { folder, bytes }| {
            Arc::new(Disk {
                folder,
                space: Allowance::new(bytes),
                shares: Mutex::default(),
                lost_a_run_at: Mutex::default(),
            })
        });
        Arc::new(Self { memory: Allowance::new(memory_bytes), disk, user: None })
    }

    /// The same storage, within the share of the user for whom this thread works.
    pub fn for_caller(self: &Arc<Self>) -> Arc<Self> {
        let Some(account) = current_account() else { return self.clone() };
        Arc::new(Self { memory: self.memory.clone(), disk: self.disk.clone(), user: Some(account.0) })
    }

    /// Whether a run of this size would stay in memory, unless another thread takes the room first.
    pub(super) fn has_memory_for(&self, bytes: usize) -> bool {
        self.memory.used.load(Relaxed) + bytes as u64 <= self.memory.limit
    }

    /// Takes disk space from that for runs until the result is dropped, if there is so much.
    pub fn take_disk(&self, bytes: u64) -> Option<impl Send + use<>> {
        self.disk.as_ref()?.space_for(self.user).take(bytes)
    }

    /// Stores a run in memory if there is room, and otherwise appends it to `file`.
    pub(super) fn store(&self, bytes: Bytes, file: &mut SpillFile) -> Result<Stored> {
        let length = bytes.len() as u64;
        if let Some(_taken) = self.memory.take(length) {
            return Ok(Stored { place: Place::Memory(bytes), _taken });
        }
        let full = || {
            let advice = "filter, group by less, or use APPROX_COUNT_DISTINCT";
            ScanError::TooLarge(format!("the query's groups fill a node's memory and its --spill-disk; {advice}"))
        };
        let disk = self.disk.clone().ok_or_else(full)?;
        let _taken = disk.space_for(self.user).take(length).ok_or_else(full)?;
        if disk.lost_a_run_at.lock().is_some_and(|at| at.elapsed() < DISTRUST_PERIOD) {
            return Err(ScanError::Disk("it has just lost some".into()));
        }
        let (file, end) = match &mut file.0 {
            Some(open) => open,
            none => none.insert((Arc::new(tempfile::tempfile_in(&disk.folder).map_err(disk_failed)?), 0)),
        };
        if free_bytes(file).map_err(disk_failed)? < DISK_RESERVE_BYTES + length {
            return Err(ScanError::Disk(format!("less than {} GiB would be left free", DISK_RESERVE_BYTES >> 30)));
        }
        let start = *end;
        file.write_all_at(&bytes, start).map_err(disk_failed)?;
        *end += length;
        Ok(Stored { place: Place::Disk { disk, file: file.clone(), start }, _taken })
    }
}

impl Stored {
    pub fn is_on_disk(&self) -> bool {
        matches!(self.place, Place::Disk { .. })
    }

    /// The error for a chunk of this run that fails its checksum.
    pub fn damaged(&self) -> ScanError {
        let why = "some of them were damaged";
        match &self.place {
            Place::Memory(_) => ScanError::Disk(why.into()),
            Place::Disk { disk, .. } => disk.note_loss(why),
        }
    }

    pub fn read(&self, range: Range<usize>) -> Result<Bytes> {
        match &self.place {
            Place::Memory(bytes) => Ok(bytes.slice(range)),
            Place::Disk { disk, file, start } => {
                let mut bytes = vec![0; range.len()];
                file.read_exact_at(&mut bytes, start + range.start as u64).map_err(|error| disk.note_loss(error))?;
                Ok(bytes.into())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn on_disk(folder: PathBuf) -> Arc<Storage> {
        Storage::new(0, Some(Spill { folder, bytes: 1 << 20 }))
    }

    #[test]
    fn a_disk_that_fails_is_the_nodes_fault_and_one_that_has_lost_a_run_takes_no_more() {
        let (folder, run) = (tempfile::tempdir().unwrap(), Bytes::from_static(b"groups"));
        let lost = on_disk(folder.path().join("gone"));
        assert!(matches!(lost.store(run.clone(), &mut SpillFile::default()), Err(ScanError::Disk(_))));

        let (storage, mut file) = (on_disk(folder.path().into()), SpillFile::default());
        let stored = storage.store(run.clone(), &mut file).unwrap();
        file.0.unwrap().0.set_len(0).unwrap();
        assert!(matches!(stored.read(0..run.len()), Err(ScanError::Disk(_))));
        assert!(matches!(storage.store(run, &mut SpillFile::default()), Err(ScanError::Disk(_))));
    }
}

//! Where runs wait to be merged: in memory while a node's allowance lasts, and then on its disk.

use crate::{ScanError, error::Result};
use bytes::Bytes;
use std::{
    fs::File,
    io,
    ops::Range,
    os::{fd::AsRawFd, unix::fs::FileExt},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

/// Runs leave this much of the disk free, so that the node can still take new files.
const DISK_RESERVE_BYTES: u64 = 1 << 30;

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
    disk: Option<(PathBuf, Arc<Allowance>)>,
}

struct Allowance {
    limit: u64,
    used: AtomicU64,
}

/// Bytes of an allowance, which go back to it when this is dropped.
struct Taken(Arc<Allowance>, u64);

impl Allowance {
    fn new(limit: u64) -> Arc<Self> {
        Arc::new(Self { limit, used: AtomicU64::new(0) })
    }

    fn take(self: &Arc<Self>, bytes: u64) -> Option<Taken> {
        let fits = |used: u64| Some(used + bytes).filter(|used| *used <= self.limit);
        self.used.fetch_update(Relaxed, Relaxed, fits).ok().map(|_| Taken(self.clone(), bytes))
    }
}

impl Drop for Taken {
    fn drop(&mut self) {
        self.0.used.fetch_sub(self.1, Relaxed);
    }
}

/// The bytes of one run.
pub(super) struct Stored {
    place: Place,
    _taken: Taken,
}

enum Place {
    Memory(Bytes),
    Disk { file: Arc<File>, start: u64 },
}

/// The file that one writer appends its runs to, and how long it is.
#[derive(Default)]
pub(super) struct SpillFile(Option<(Arc<File>, u64)>);

fn disk_failed(error: io::Error) -> ScanError {
    ScanError::Overloaded(format!("a node cannot keep the query's groups on its disk: {error}"))
}

fn free_bytes(file: &File) -> io::Result<u64> {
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
        let disk = spill.map(|spill| (spill.folder, Allowance::new(spill.bytes)));
        Arc::new(Self { memory: Allowance::new(memory_bytes), disk })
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
        let (folder, disk) = self.disk.as_ref().ok_or_else(full)?;
        let _taken = disk.take(length).ok_or_else(full)?;
        let (file, end) = match &mut file.0 {
            Some(open) => open,
            none => none.insert((Arc::new(tempfile::tempfile_in(folder).map_err(disk_failed)?), 0)),
        };
        if free_bytes(file).map_err(disk_failed)? < DISK_RESERVE_BYTES + length {
            return Err(full());
        }
        let start = *end;
        file.write_all_at(&bytes, start).map_err(disk_failed)?;
        *end += length;
        Ok(Stored { place: Place::Disk { file: file.clone(), start }, _taken })
    }
}

impl Stored {
    pub fn is_on_disk(&self) -> bool {
        matches!(self.place, Place::Disk { .. })
    }

    pub fn read(&self, range: Range<usize>) -> Result<Bytes> {
        match &self.place {
            Place::Memory(bytes) => Ok(bytes.slice(range)),
            Place::Disk { file, start } => {
                let mut bytes = vec![0; range.len()];
                file.read_exact_at(&mut bytes, start + range.start as u64).map_err(disk_failed)?;
                Ok(bytes.into())
            }
        }
    }
}

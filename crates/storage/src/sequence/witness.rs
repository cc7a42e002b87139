//! Tells that a sequence in a directory has not grown, without a visit to a blocking thread.
//!
//! A witness is the newest commit's file, opened before a look at the floor showed that no trim had reached it. Trims
//! delete in ascending order. So if the next position is empty, and *then* that very file is still in place, the next
//! position was not emptied by a trim: it is the head.

use baton_types::Version;
use std::{
    fs::File,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

pub struct Witness {
    /// The first empty position.
    pub next: Version,
    /// The paths of the newest commit, and of the files that would follow it.
    paths: [PathBuf; 4],
    inode: u64,
    _keeps_the_inode_from_reuse: File,
}

impl Witness {
    /// Opens a witness, which may block. `None` unless the first path exists and the others do not.
    pub fn open(next: Version, paths: [PathBuf; 4]) -> Option<Self> {
        let file = File::open(&paths[0]).ok()?;
        let inode = file.metadata().ok()?.ino();
        let empty = paths[1..].iter().all(|path| path.try_exists().is_ok_and(|exists| !exists));
        empty.then_some(Self { next, paths, inode, _keeps_the_inode_from_reuse: file })
    }

    /// Whether `next` is still the first empty position. This never blocks, and is `false` if in any doubt.
    pub fn still_holds(&self) -> bool {
        self.paths[1..].iter().all(|path| cached_inode(path) == Some(None))
            && cached_inode(&self.paths[0]) == Some(Some(self.inode))
    }
}

/// What the kernel knows of a path without asking a disk or a server: `Some(None)` if it knows that nothing is there.
#[cfg(target_os = "linux")]
fn cached_inode(path: &Path) -> Option<Option<u64>> {
    use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags, StatxFlags, openat2, statx};
    match openat2(CWD, path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty(), ResolveFlags::CACHED) {
        Ok(file) => {
            Some(Some(statx(file, c"", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?.stx_ino))
        }
        Err(error) => (error == rustix::io::Errno::NOENT).then_some(None),
    }
}

#[cfg(not(target_os = "linux"))]
fn cached_inode(_: &Path) -> Option<Option<u64>> {
    None
}

//! The files that this server's jobs have just written. It is usually told to hold them next, and then need not fetch them.
//!
//! The coordinator sees to it that some server reads each new file from deep storage before its commit, which checks that copy.

use baton_types::{FileId, FileRef};
use bytes::Bytes;
use std::{collections::VecDeque, time::Duration};
use tokio::time::Instant;

/// A file is kept for so long. A seal's files are held only when the slowest shard has written its own.
const KEPT_FOR: Duration = Duration::from_secs(20);

/// Their memory is that of jobs, as far as those leave it unused.
#[derive(Default)]
pub struct WrittenFiles {
    /// Oldest first.
    files: VecDeque<(FileRef, Instant, Bytes)>,
}

impl WrittenFiles {
    /// `bytes` must have been verified, and written to deep storage as `file`.
    pub fn add(&mut self, file: FileRef, bytes: Bytes) {
        self.files.push_back((file, Instant::now(), bytes));
    }

    pub fn take(&mut self, id: FileId) -> Option<(FileRef, Bytes)> {
        let (file, _, bytes) = self.files.remove(self.files.iter().position(|(file, ..)| file.id == id)?)?;
        Some((file, bytes))
    }

    /// Drops those that are too old, and the oldest of the others until they fit in `most_bytes`.
    pub fn trim(&mut self, most_bytes: u64) {
        let mut bytes: u64 = self.files.iter().map(|(file, ..)| file.bytes).sum();
        while let Some((file, ..)) = self.files.pop_front_if(|(_, at, _)| bytes > most_bytes || at.elapsed() > KEPT_FOR)
        {
            bytes -= file.bytes;
        }
    }
}

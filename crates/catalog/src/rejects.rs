//! Where the events that could not be read are kept. The catalog has only their count, and the names of the newest files.

use crate::{Refusal, Table, commit::Step};
use baton_types::{FileRef, Millis, Offsets, Partition, Reject, time::DAY};
use serde::{Deserialize, Serialize};

/// A table keeps its newest files until they have this many events,
const EVENTS_KEPT: u64 = 1_000;
/// or are this many.
const FILES_KEPT: usize = 200;

/// The rejected events of one checkpoint: a `Vec<Reject>` as [`crate::encode`] writes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RejectFile {
    pub file: FileRef,
    pub events: u32,
}

impl RejectFile {
    pub fn checksum(bytes: &[u8]) -> u64 {
        xxhash_rust::xxh3::xxh3_64(bytes)
    }

    /// `None` unless `bytes` are the file that `file` names.
    pub fn decode(bytes: &[u8], file: &FileRef) -> Option<Vec<Reject>> {
        crate::decode(bytes).ok().filter(|_| Self::checksum(bytes) == file.checksum)
    }
}

/// A [`RejectFile`] that has been committed, so no other has events of these offsets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeptRejects {
    pub rejects: RejectFile,
    pub partition: Partition,
    pub offsets: Offsets,
    pub at: Millis,
}

impl KeptRejects {
    /// They are forgotten after this long, since their pack also has other tables' rejected events.
    pub const LIFETIME: Millis = 7 * DAY;
}

impl Table {
    /// When a checkpoint last had a rejected event. It is forgotten with that event.
    pub fn last_rejected_at(&self) -> Option<Millis> {
        self.rejects.back().map(|kept| kept.at)
    }

    pub(crate) fn keep_rejects(&mut self, kept: KeptRejects, step: &mut Step) -> Result<(), Refusal> {
        step.admit_ref(&kept.rejects.file)?;
        self.rejects.push_back(kept);
        let mut newer_events = 0;
        let wanted = self.rejects.iter().rev().take(FILES_KEPT).take_while(|kept| {
            let is_wanted = newer_events < EVENTS_KEPT;
            newer_events += u64::from(kept.rejects.events);
            is_wanted
        });
        self.forget_oldest_rejects(self.rejects.len() - wanted.count(), step);
        Ok(())
    }

    pub(crate) fn forget_rejects(&mut self, before: Millis, step: &mut Step) {
        self.forget_oldest_rejects(self.rejects.iter().take_while(|kept| kept.at < before).count(), step);
    }

    fn forget_oldest_rejects(&mut self, files: usize, step: &mut Step) {
        step.retired.extend(std::iter::from_fn(|| self.rejects.pop_front()).take(files).map(|kept| kept.rejects.file));
    }
}

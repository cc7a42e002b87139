//! The newest rejected events and their reasons, for `sys.rejected`. The catalog has only their count, and the names of their
//! files. The whole records are kept apart from these samples: see `replay.rs`.

use crate::{Age, Refusal, Table, commit::Step};
use baton_types::{FileId, FileRef, Millis, Offsets, Partition, format::Since0_3_1, time::DAY};
use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

/// A table keeps its newest files of rejected events until they have this many events.
const EVENTS_KEPT: u64 = 1_000;
/// A table keeps at most this many of those files, however few events they have.
const FILES_KEPT: usize = 200;

/// A file with a list of rejected events, either as [`baton_types::Reject`] or as [`crate::RejectedRecord`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RejectFile {
    pub file: FileRef,
    pub events: u32,
}

impl RejectFile {
    /// The file's bytes, and its description once they are the object `id`.
    pub fn encode<T: Serialize>(events: &Vec<T>, id: FileId) -> (Self, Bytes) {
        let bytes = crate::encode(events);
        let file = FileRef { id, bytes: bytes.len() as u64, checksum: xxh3_64(&bytes), packed: None };
        (Self { file, events: events.len() as u32 }, bytes)
    }

    pub fn is_intact(bytes: &[u8], file: &FileRef) -> bool {
        xxh3_64(bytes) == file.checksum
    }

    /// `None` unless `bytes` are the file that `file` names.
    pub fn decode<T: DeserializeOwned>(bytes: &[u8], file: &FileRef) -> Option<Vec<T>> {
        if !Self::is_intact(bytes, file) {
            return None;
        }
        crate::decode(bytes).ok()
    }
}

/// A [`RejectFile`] that has been committed, so no other has events of these offsets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeptRejects {
    pub rejects: RejectFile,
    pub partition: Partition,
    pub offsets: Offsets,
    pub at: Millis,
    #[serde(with = "Since0_3_1")]
    pub(crate) age: Age,
}

impl KeptRejects {
    /// Rejected events are forgotten after this long, since their pack also has other tables' rejected events.
    pub const LIFETIME: Millis = 7 * DAY;
}

impl Table {
    /// When a checkpoint last had a rejected event. It is forgotten with that event.
    pub fn last_rejected_at(&self) -> Option<Millis> {
        self.rejects.back().map(|kept| kept.at)
    }

    /// Whether it still keeps an event that was rejected before this time.
    pub fn has_rejects_before(&self, time: Millis) -> bool {
        let oldest = [self.rejects.front().map(|it| it.at), self.record_files.front().map(|it| it.at)];
        oldest.into_iter().flatten().any(|at| at < time)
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
        self.forget_oldest_records(self.record_files.iter().take_while(|it| it.at < before).count(), step);
    }

    /// Adds measured time to the ages of the rejected events, and forgets those that have had their lifetime.
    pub(crate) fn age_rejects(&mut self, elapsed: Millis, step: &mut Step) {
        let ages = self.rejects.iter_mut().map(|it| &mut it.age);
        ages.chain(self.record_files.iter_mut().map(|it| &mut it.age)).for_each(|age| age.add(elapsed));
        let is_outlived = |age: Age| age.millis() >= KeptRejects::LIFETIME;
        self.forget_oldest_rejects(self.rejects.iter().take_while(|it| is_outlived(it.age)).count(), step);
        self.forget_oldest_records(self.record_files.iter().take_while(|it| is_outlived(it.age)).count(), step);
    }

    fn forget_oldest_rejects(&mut self, files: usize, step: &mut Step) {
        step.retired.extend(std::iter::from_fn(|| self.rejects.pop_front()).take(files).map(|kept| kept.rejects.file));
    }
}

//! A leader's copy of its partition's window of ids. It runs ahead of the catalog by the checkpoints that are not saved yet,
//! and goes back if those are thrown away. When memory is short its oldest ids are *spilled*: only their files have them.

use super::{list::IdList, queue::IdQueue};
use crate::memory::IdCharge;
use baton_catalog::{IdFile, IdMark, IdWindow};
use baton_types::{Millis, dedupe::IdKey};
use std::collections::VecDeque;

/// What an id counts for in the node's memory.
pub const BYTES_PER_ID: u64 = 20;

pub struct HeldIds {
    key: IdKey,
    pub(super) queue: IdQueue,
    /// The ids before this number may be in the window although they are not in `queue`.
    spilled_before: u64,
    /// The last mark that the catalog has been seen at, and then the mark after each later checkpoint.
    marks: VecDeque<IdMark>,
    charge: IdCharge,
}

impl HeldIds {
    /// `queue` has the window's ids from the number `spilled_before` on.
    pub(super) fn new(window: &IdWindow, queue: IdQueue, spilled_before: u64, charge: IdCharge) -> Self {
        let mut held = Self { key: window.key, queue, spilled_before, marks: [window.end].into(), charge };
        held.count_bytes();
        held
    }

    /// Takes note of what has been committed. Returns `false` if that has other ids than were stored here, as after another
    /// leader's checkpoint. This copy is then of no use.
    pub fn follow(&mut self, window: &IdWindow) -> bool {
        let position = self.marks.iter().position(|mark| *mark == window.end);
        let Some(position) = position.filter(|_| self.key == window.key) else { return false };
        self.marks.drain(..position);
        self.queue.forget_before(window.end.ids, window.kept_from);
        // An id from the future goes with its file.
        self.queue.expired_before = window.files.first().map_or(window.end.ids, |it| it.numbers.start);
        self.queue.forget_before(self.queue.expired_before, Millis::MAX);
        self.count_bytes();
        if let Some(bytes) = self.charge.must_shrink_to() {
            let (start, first_kept) = (self.queue.numbers().start, self.queue.numbers().end - bytes / BYTES_PER_ID);
            self.queue.forget_before(first_kept.min(window.end.ids), Millis::MAX);
            if self.queue.numbers().start > start {
                self.spilled_before = self.queue.numbers().start;
            }
            self.count_bytes();
        }
        true
    }

    /// As [`Self::follow`], and forgets the checkpoints that have not been committed.
    pub fn rewind_to(&mut self, window: &IdWindow) -> bool {
        let follows = self.follow(window);
        if follows {
            self.marks.truncate(1);
            self.queue.truncate(window.end.ids);
            self.count_bytes();
        }
        follows
    }

    /// Notes that the ids which were pushed last are a checkpoint's, whose file has this checksum.
    pub(super) fn end_checkpoint(&mut self, ids: u64, checksum: u64) {
        self.marks.push_back(self.marks.back().expect("there is always one").after(ids, checksum));
        self.count_bytes();
    }

    pub fn spilled_files<'a>(&self, window: &'a IdWindow) -> &'a [IdFile] {
        &window.files[..window.files.partition_point(|file| self.has_spilled(file))]
    }

    fn has_spilled(&self, file: &IdFile) -> bool {
        file.numbers.start < self.spilled_before
    }

    /// Whether some ids are spilled although all would fit now, and leave room to grow by a quarter.
    pub fn has_spilled_needlessly(&self, window: &IdWindow) -> bool {
        let room = self.queue.count() + self.charge.free_bytes() / BYTES_PER_ID;
        let ids_from = |file: &IdFile| self.queue.numbers().end - file.numbers.start;
        window.files.first().is_some_and(|oldest| self.has_spilled(oldest) && ids_from(oldest) * 5 <= room * 4)
    }

    /// The ids of one of the files that this copy has been seen to [follow](Self::follow), unless some are spilled.
    pub fn copy_of(&self, file: &IdFile) -> Option<IdList> {
        (!self.has_spilled(file)).then(|| {
            let mut list = IdList::default();
            list.extend(self.queue.entries(file.numbers.clone()));
            list
        })
    }

    fn count_bytes(&mut self) {
        self.charge.set(self.queue.count() * BYTES_PER_ID);
        self.queue.has_spare_memory = self.charge.is_plentiful();
    }
}

//! Counts the bytes that the policies bound.

use crate::{Ingester, policy::Usage};
use baton_types::Millis;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Bytes that count as unsaved until this is dropped.
pub struct Charge<'a> {
    total: &'a AtomicUsize,
    bytes: usize,
}

impl Charge<'_> {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn set(&mut self, bytes: usize) {
        self.total.fetch_add(bytes, Relaxed);
        self.total.fetch_sub(std::mem::replace(&mut self.bytes, bytes), Relaxed);
    }
}

impl Drop for Charge<'_> {
    fn drop(&mut self) {
        self.set(0);
    }
}

impl Ingester {
    pub(crate) fn charge(&self) -> Charge<'_> {
        Charge { total: &self.unsaved_bytes, bytes: 0 }
    }

    /// Whether more may be read. Rows that have been handed off linger only while that holds up no new ones: a query that
    /// still wants them reads their files.
    pub(crate) fn make_room(&self) -> bool {
        if self.usage().may_read() {
            return true;
        }
        for slot in self.slots.read().values() {
            slot.held.send_if_modified(|held| held.drop_handed_off(Millis::MAX));
        }
        self.usage().may_read()
    }

    /// Do not call it while borrowing a slot's `held`.
    pub(crate) fn usage(&self) -> Usage {
        let mut usage = Usage { limit: self.config.memory_bytes, led: self.unsaved_bytes.load(Relaxed), followed: 0 };
        for slot in self.slots.read().values() {
            let held = slot.held.borrow();
            *(if held.epoch_led().is_some() { &mut usage.led } else { &mut usage.followed }) += held.bytes();
        }
        usage
    }
}

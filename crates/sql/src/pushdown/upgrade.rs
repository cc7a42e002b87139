//! During an upgrade, what the release before cannot compute is not pushed down. The broker computes it above the scan.

use baton_types::Format;
use serde::Serialize;
use std::cell::Cell;

thread_local! {
    /// Like the budget of work, it belongs to the planning that this thread is doing.
    static FORMAT: Cell<Format> = const { Cell::new(Format::NEWEST) };
}

/// While it lives, this thread pushes down only what a format has.
pub struct FormatGuard(Format);

impl FormatGuard {
    pub fn new(format: Format) -> Self {
        Self(FORMAT.replace(format))
    }
}

impl Drop for FormatGuard {
    fn drop(&mut self) {
        FORMAT.set(self.0);
    }
}

pub(super) fn is_known_to_all_nodes(part_of_scan: &impl Serialize) -> bool {
    FORMAT.get().check(part_of_scan).is_ok()
}

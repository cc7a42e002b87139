//! Limits pushdown during a rolling upgrade. What the previous release cannot compute is not pushed down, and the
//! broker computes it above the scan.

use baton_types::Format;
use serde::Serialize;
use std::cell::Cell;

thread_local! {
    /// The format that this thread is planning for. Like the work budget, it is thread-local.
    static FORMAT: Cell<Format> = const { Cell::new(Format::NEWEST) };
}

/// While this guard lives, the thread pushes down only what the given format can express. The guard holds the previous
/// format, and restores it when dropped.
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

pub(super) fn is_at_least(format: Format) -> bool {
    FORMAT.get() >= format
}

/// Whether the format that this thread is planning for can express `part_of_scan`.
pub(super) fn is_known_to_all_nodes(part_of_scan: &impl Serialize) -> bool {
    FORMAT.get().check(part_of_scan).is_ok()
}

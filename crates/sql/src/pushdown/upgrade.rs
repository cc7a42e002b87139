//! Limits pushdown during a rolling upgrade. What the previous release cannot compute is not pushed down, and the
//! broker computes it above the scan.

use baton_types::{Format, ZoneRules};
use serde::Serialize;
use std::cell::Cell;

thread_local! {
    /// What this thread is planning for. Like the work budget, it is thread-local.
    static TARGET: Cell<Format> = const { Cell::new(Format::NEWEST) };
}

/// While this guard lives, the thread pushes down only what the given format can express. The guard holds the previous
/// target, and restores it when dropped.
pub struct FormatGuard(Format);

impl FormatGuard {
    pub fn new(format: Format) -> Self {
        Self(TARGET.replace(format))
    }
}

impl Drop for FormatGuard {
    fn drop(&mut self) {
        TARGET.set(self.0);
    }
}

/// The rules of time zones in the plan that this thread is making.
pub fn zone_rules() -> ZoneRules {
    ZoneRules::of(TARGET.get())
}

/// Whether the format that this thread is planning for can express `part_of_scan`.
pub(super) fn is_known_to_all_nodes(part_of_scan: &impl Serialize) -> bool {
    TARGET.get().check(part_of_scan).is_ok()
}

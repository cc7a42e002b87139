//! Limits pushdown during a rolling upgrade. What the previous release cannot compute is not pushed down, and the
//! broker computes it above the scan.

use baton_types::{Format, TableSpec, ZoneRules, scan::Precision, shaping::Decoding};
use serde::Serialize;
use std::cell::Cell;

thread_local! {
    /// What this thread is planning for. Like the work budget, it is thread-local.
    static TARGET: Cell<Format> = const { Cell::new(Format::NEWEST) };
    /// See [`crate::Dialect::reads_summaries_of_0_4`].
    static READS_SUMMARIES_OF_0_4: Cell<bool> = const { Cell::new(false) };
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

/// While this guard lives, the thread's plans go by [`crate::Dialect::reads_summaries_of_0_4`].
pub struct SummariesGuard(bool);

impl SummariesGuard {
    pub fn new(dialect: crate::Dialect) -> Self {
        Self(READS_SUMMARIES_OF_0_4.replace(dialect.reads_summaries_of_0_4))
    }
}

impl Drop for SummariesGuard {
    fn drop(&mut self) {
        READS_SUMMARIES_OF_0_4.set(self.0);
    }
}

/// The format for which the SQL of a table's file, deletions and grants is compiled. The catalog keeps each table's decoding at
/// that of its format.
pub fn format_of(table: &TableSpec) -> Format {
    let mut in_use = (Format::PREVIOUS.0..=Format::NEWEST.0).map(Format);
    in_use.rfind(|format| Decoding::of(*format) == table.decoding).unwrap_or(Format::NEWEST)
}

/// Whether all nodes have the functions with which 0.4.1 parses and compares JSON, and reads times by a template. Until then, such a
/// text compiles as in 0.4.0, so that it can still be stored and finds its summaries.
pub fn has_functions_of_0_4_1() -> bool {
    TARGET.get() >= Format::V0_4_1
}

/// The same, for the functions with which 0.5 orders JSON scalars.
pub fn has_functions_of_0_5() -> bool {
    TARGET.get() >= Format::V0_5
}

/// [`has_functions_of_0_4_1`], for the functions that change the result only for unusual values. Rolled-up days are read without them.
pub fn corrects_unusual_values() -> bool {
    has_functions_of_0_4_1() && !READS_SUMMARIES_OF_0_4.get()
}

/// The rules of time zones in the plan that this thread is making.
pub fn zone_rules() -> ZoneRules {
    ZoneRules::of(TARGET.get())
}

/// The precision of quantiles in the plan that this thread is making.
pub fn quantile_precision() -> Precision {
    Precision::of(TARGET.get())
}

/// Whether the format that this thread is planning for can express `part_of_scan`.
pub(super) fn is_known_to_all_nodes(part_of_scan: &impl Serialize) -> bool {
    TARGET.get().check(part_of_scan).is_ok()
}

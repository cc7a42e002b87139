//! The most that one row can cost, so that a step of a scan is bounded in time and in memory before it is taken.
//!
//! A scan looks at its deadline and at its memory only between steps. An ordinary step has 65,536 rows, but a single
//! row can take megabytes, or a long time, if its strings are long or the query is large. So each bound filter and
//! expression says what it can cost at worst, and steps get as few rows as it takes. See journal/scan-bounds.md.

use crate::{ScanError, error::Result};
use baton_segment::{BLOCK, Column};
use std::cell::Cell;

/// Copying, hashing or searching text handles about this many bytes in a nanosecond, at worst.
const TEXT_BYTES_PER_NANO: usize = 2;
/// A scan is refused if one row can take longer, since it could not be stopped within a second of its deadline.
const LONGEST_ROW_NANOS: usize = 250_000_000;
/// The lookup tables that speed up the scan of one input may together take this many times a step's memory budget.
const TABLE_STEPS: usize = 2;

thread_local! {
    static METERED_NANOS: Cell<usize> = const { Cell::new(0) };
}

/// Notes that so many rows have come to a part of an expression whose time is in [`RowCost::metered_nanos`].
pub(crate) fn meter(rows: usize, nanos: usize) {
    METERED_NANOS.set(METERED_NANOS.get().saturating_add(rows.saturating_mul(nanos)));
}

/// Runs `work`, and also returns the worst-case time of what it has given to [`meter`].
pub(crate) fn with_metered_nanos<T>(work: impl FnOnce() -> T) -> (T, usize) {
    METERED_NANOS.set(0);
    (work(), METERED_NANOS.get())
}

/// The memory and time that one step may take.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StepBudget {
    pub bytes: usize,
    pub nanos: usize,
}

impl StepBudget {
    /// The largest budget. An ordinary scan stays below both limits with a full step of rows, so they never slow it.
    const MOST_BYTES: usize = 32 << 20;
    const MOST_NANOS: usize = 20_000_000;
    /// Below this, ordinary scans would be cut into steps that cost more than their rows.
    const LEAST_BYTES: usize = 1 << 20;

    /// For a thread that may use about `bytes` in a step.
    pub fn of(bytes: usize) -> Self {
        Self { bytes: bytes.clamp(Self::LEAST_BYTES, Self::MOST_BYTES), nanos: Self::MOST_NANOS }
    }

    /// The most that [`RowCost::held_bytes`] can be for rows that fit a step.
    pub fn most_held(self) -> usize {
        (TABLE_STEPS + 1) * self.bytes
    }
}

/// The worst case of some bound filters or expressions, added up as they are visited.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RowCost {
    pub nanos: usize,
    /// The part of `nanos` for calls and for the branches of a `CASE`. Many rows may never come to those, so they [`meter`]
    /// the ones that do.
    metered_nanos: usize,
    bytes: usize,
    /// The memory that is held however few the rows are, lookup tables included.
    fixed_bytes: usize,
    /// The part of `fixed_bytes` for the buffers that all predicates use in turn.
    scratch_bytes: usize,
    /// The bytes that are left for lookup tables, which have an entry for each code of a dictionary.
    table_allowance: usize,
    /// Set if `nanos` holds only for ordinary rows. See [`baton_types::functions::Kernel::may_overrun`].
    pub may_overrun: bool,
    /// Set for [shared](super::Columns::Shared) columns, whose longest values may be hidden ones. It then only grants tables,
    /// and no length may go into their sizes. A [`Price`](super::price::Price) says what a row costs.
    pub is_of_shared: bool,
}

impl RowCost {
    pub fn within(budget: StepBudget) -> Self {
        Self { table_allowance: TABLE_STEPS * budget.bytes, ..Self::default() }
    }

    pub fn of_shared(budget: StepBudget) -> Self {
        Self { is_of_shared: true, ..Self::within(budget) }
    }

    /// Adds what is spent on each row.
    pub fn add(&mut self, nanos: usize, bytes: usize) {
        self.nanos = self.nanos.saturating_add(nanos);
        self.bytes = self.bytes.saturating_add(bytes);
    }

    /// Says that this much of `nanos` will be metered.
    pub fn add_metered(&mut self, nanos: usize) {
        self.metered_nanos = self.metered_nanos.saturating_add(nanos);
    }

    /// The time that a row may take without any being metered.
    pub fn unmetered_nanos(&self) -> usize {
        self.nanos - self.metered_nanos
    }

    /// Adds one copy of a string of up to `bytes` for each row.
    pub fn add_text(&mut self, bytes: usize) {
        self.add(bytes / TEXT_BYTES_PER_NANO, bytes);
    }

    /// Adds decoding one of a column's values for each row.
    pub fn add_value_of(&mut self, column: &Column) {
        self.add(column.dictionary().decoding_nanos(), 0);
        self.add_text(column.dictionary().longest());
    }

    /// Adds `passes` over a string of up to `bytes` for each row.
    pub fn add_search(&mut self, bytes: usize, passes: usize) {
        self.add(bytes.saturating_mul(passes) / TEXT_BYTES_PER_NANO, 0);
    }

    pub fn add_fixed(&mut self, bytes: usize) {
        self.fixed_bytes = self.fixed_bytes.saturating_add(bytes);
    }

    /// Makes room for a use of the buffers that all predicates use in turn.
    pub fn add_scratch(&mut self, bytes: usize) {
        self.add_fixed(bytes.saturating_sub(self.scratch_bytes));
        self.scratch_bytes = self.scratch_bytes.max(bytes);
    }

    /// Returns whether there is room for a table that only saves time. If not, the caller must do without it.
    pub fn grant_table(&mut self, bytes: usize) -> bool {
        let Some(left) = self.table_allowance.checked_sub(bytes) else { return false };
        self.table_allowance = left;
        self.add_fixed(bytes);
        true
    }

    /// Runs `add` with no allowance for lookup tables, so that every request for one is refused.
    pub fn without_tables(&mut self, add: impl FnOnce(&mut Self)) {
        let allowance = std::mem::take(&mut self.table_allowance);
        add(self);
        self.table_allowance = allowance;
    }

    /// How many rows a step may have. It is at least one, or nothing could be scanned.
    pub fn rows_within(&self, budget: StepBudget) -> usize {
        (budget.nanos / self.nanos.max(1)).min(budget.bytes / self.bytes.max(1)).max(1)
    }

    /// What stays allocated between steps: the tables, and the buffers for one batch of rows.
    pub fn held_bytes(&self, budget: StepBudget) -> usize {
        let rows = if self.is_of_shared { 0 } else { self.rows_within(budget).min(BLOCK) };
        self.fixed_bytes.saturating_add(self.bytes.saturating_mul(rows))
    }

    /// Refuses the scan if even a step of one row could take too much time or memory.
    pub fn check(&self, memory_bytes: usize) -> Result<()> {
        if self.nanos > LONGEST_ROW_NANOS || self.bytes > memory_bytes.max(StepBudget::LEAST_BYTES) {
            return Err(ScanError::TooCostly);
        }
        Ok(())
    }
}

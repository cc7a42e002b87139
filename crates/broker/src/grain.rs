//! Which time an answer has read at a table's `keep.grain`.

use crate::{Lease, pinned::Pinned};
use baton_catalog::Table;
use baton_types::{Interval, Intervals, Span, time};
use std::{collections::BTreeMap, fmt};

/// In this time, rolled-up rows have counted at the start of their buckets, which are no longer than `grain`.
#[derive(Clone, Debug, PartialEq)]
pub struct AtGrain {
    pub table: String,
    pub interval: Interval,
    pub grain: Span,
}

impl AtGrain {
    fn of(table: &Table, read: &Intervals) -> Option<Self> {
        let (interval, level) = table.read_at_grain(read.hull())?;
        Some(Self { table: table.spec.name.clone(), interval, grain: Span(level.length()?) })
    }
}

impl fmt::Display for AtGrain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self { table, interval, grain }, text) = (self, time::format);
        write!(f, "table {table} was read at a grain of {grain} in {}/{}", text(interval.from), text(interval.to))
    }
}

impl Pinned {
    pub(crate) fn read_at_grain(&self) -> Vec<AtGrain> {
        let mut read = BTreeMap::<_, (&Table, Intervals)>::new();
        for (scan, _) in self.finished.lock().iter() {
            if let Some(table) = self.catalog.table(&scan.table).filter(|it| it.spec.keep.grain.is_some()) {
                let (_, time) = read.entry(table.id).or_insert((table, Intervals::default()));
                *time = time.union(&scan.intervals.subtract(&self.without));
            }
        }
        read.values().filter_map(|(table, time)| AtGrain::of(table, time)).collect()
    }
}

impl Lease {
    /// For the scans that have begun so far.
    pub fn read_at_grain(&self) -> Vec<AtGrain> {
        self.scanned().iter().filter_map(|(id, time)| AtGrain::of(self.catalog.tables.get(id)?, time)).collect()
    }
}

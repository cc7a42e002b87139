//! Tells dashboards' scans from analysts' by how scans of the same shape have behaved lately.
//!
//! A scan's *shape* is what it reads and computes, without its constants: every viewer of one panel has the same. A
//! panel's viewers come back, and their scans are cheap on average, although a large tenant's first one can cost as much
//! as an analyst's. So only the shape can say that this first one deserves a dashboard's place. See journal/overload.md.

use crate::route::stable_hash;
use baton_types::{
    TableId,
    scan::{Expr, Output, Scan},
};
use foldhash::{fast::FixedState, quality};
use parking_lot::Mutex;
use quick_cache::{OptionsBuilder, UnitWeighter, sync::Cache};
use std::{
    convert::Infallible,
    hash::{BuildHasher, Hash, Hasher},
    mem::discriminant,
    sync::Arc,
};

/// Fewer scans than this say too little about their shape.
const MIN_SCANS: u32 = 16;
/// The means are over about this many of a shape's latest scans.
const AVERAGED_SCANS: u32 = 256;
/// A shape whose scans read more rows than this on average is costly. One core reads so many in about 10 ms.
const MAX_MEAN_ROWS: f64 = 1e6;
/// One scan counts for at most this many rows, so that a single large tenant does not decide for all.
const MAX_COUNTED_ROWS: f64 = 16e6;
/// At least this share of a dashboard's scans have a filter that was seen before. It is nearly all of them once every
/// viewer has come back, but a broker that has just started should not have to wait for that.
const MIN_REPEAT_SHARE: f64 = 0.25;
/// These bound the memory, to about 10 MB. What is rarely asked is forgotten first.
const MAX_SHAPES: u64 = 8_192;
const MAX_FILTERS: u64 = 131_072;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum ShapeKind {
    /// It has been asked too seldom to tell, or it is cheap but nobody comes back.
    #[default]
    Unknown,
    /// It is cheap on average, and its filters recur.
    Dashboard,
    /// It reads many rows on average, as reports and most analysts' questions do.
    Costly,
}

#[derive(Default)]
struct History {
    /// Stops at [`AVERAGED_SCANS`].
    scans: u32,
    mean_rows: f64,
    repeat_share: f64,
}

impl History {
    fn add(&mut self, rows: f64, is_repeat: bool) {
        self.scans = AVERAGED_SCANS.min(self.scans + 1);
        let weight = 1.0 / f64::from(self.scans);
        self.mean_rows += weight * (rows - self.mean_rows);
        self.repeat_share += weight * (f64::from(u8::from(is_repeat)) - self.repeat_share);
    }

    fn kind(&self) -> ShapeKind {
        if self.scans < MIN_SCANS {
            ShapeKind::Unknown
        } else if self.mean_rows > MAX_MEAN_ROWS {
            ShapeKind::Costly
        } else if self.repeat_share >= MIN_REPEAT_SHARE {
            ShapeKind::Dashboard
        } else {
            ShapeKind::Unknown
        }
    }
}

/// Both caches are keyed by hashes. A collision can misjudge a scan's priority, but never changes its result.
pub(crate) struct Shapes {
    histories: Cache<u64, Arc<Mutex<History>>, UnitWeighter, FixedState>,
    seen_filters: Cache<u64, (), UnitWeighter, FixedState>,
}

/// A scan that is under way.
pub(crate) struct ObservedScan {
    pub kind: ShapeKind,
    shape: u64,
    history: Arc<Mutex<History>>,
    /// Whether a scan of its shape has lately had the same filter.
    pub is_repeat: bool,
}

impl Default for Shapes {
    fn default() -> Self {
        Self { histories: cache(MAX_SHAPES), seen_filters: cache(MAX_FILTERS) }
    }
}

impl Shapes {
    pub fn observe(&self, table: TableId, scan: &Scan) -> ObservedScan {
        let shape = shape_hash(table, scan);
        let filter = stable_hash((shape, &scan.filter));
        let is_repeat = self.seen_filters.get(&filter).is_some();
        if !is_repeat {
            self.seen_filters.insert(filter, ());
        }
        let Ok(history) = self.histories.get_or_insert_with(&shape, || Ok::<_, Infallible>(Arc::default()));
        let kind = history.lock().kind();
        ObservedScan { kind, shape, history, is_repeat }
    }
}

impl ObservedScan {
    /// Adds the scan to its shape's history. A scan that failed is left out, since its cost is not known. If it counted
    /// as large, a panel that was refused before it had been recognised would stay costly, and go on being refused.
    pub fn answered(self, rows_read: u64) {
        let mut history = self.history.lock();
        let before = history.kind();
        history.add(MAX_COUNTED_ROWS.min(rows_read as f64), self.is_repeat);
        let (kind, mean_rows) = (history.kind(), history.mean_rows as u64);
        drop(history);
        if kind != before {
            tracing::debug!(shape = self.shape, ?kind, mean_rows, "a shape of scans is judged anew");
        }
    }
}

/// Its hashing and its shards are fixed, so that the simulation repeats.
fn cache<T: Clone>(entries: u64) -> Cache<u64, T, UnitWeighter, FixedState> {
    let options = OptionsBuilder::new()
        .weight_capacity(entries)
        .estimated_items_capacity(entries as usize)
        .shards(4)
        .build()
        .expect("the options are complete");
    Cache::with_options(options, UnitWeighter, FixedState::default(), Default::default())
}

/// Covers the columns of the filter, of each key and of each aggregate, and the aggregates' functions.
fn shape_hash(table: TableId, scan: &Scan) -> u64 {
    fn add_input(hasher: &mut impl Hasher, input: &Expr) {
        // Buckets of time have one shape, whatever their length and zone.
        let name = if let Expr::Column(column) = input { Some(&column.name) } else { None };
        name.hash(hasher);
    }

    let mut hasher = quality::FixedState::default().build_hasher();
    table.hash(&mut hasher);
    scan.filter.for_each_input(&mut |input| add_input(&mut hasher, input));
    let (values, aggregates) = match &scan.output {
        Output::Groups { keys, aggregates } => (keys, aggregates.as_slice()),
        Output::Rows(values) => (values, &[][..]),
    };
    for (position, value) in values.iter().enumerate() {
        position.hash(&mut hasher);
        value.for_each_input(&mut |input| add_input(&mut hasher, input));
    }
    for aggregate in aggregates {
        discriminant(&aggregate.function).hash(&mut hasher);
        for argument in aggregate.function.arguments() {
            argument.for_each_input(&mut |input| add_input(&mut hasher, input));
        }
        aggregate.filter.for_each_input(&mut |input| add_input(&mut hasher, input));
    }
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_types::{Column, ColumnType, Value, scan::Filter};

    const TABLE: TableId = TableId(1);
    const FEW_ROWS: u64 = 20_000;
    const MANY_ROWS: u64 = 50_000_000;

    fn count_where(column: &str, value: u64) -> Scan {
        let column = Expr::Column(Column { name: column.into(), kind: ColumnType::Long });
        Scan::count(Filter::In(column, vec![Value::Long(value as i64)]))
    }

    /// Asks 400 times, going round so many viewers, and then gives the kind that a new viewer's scan gets.
    /// `rows_read` is by the scan's number, and `None` for one that fails.
    fn kind_after(shapes: &Shapes, column: &str, viewers: u64, rows_read: fn(u64) -> Option<u64>) -> ShapeKind {
        for number in 0..400 {
            let observed = shapes.observe(TABLE, &count_where(column, number % viewers));
            if let Some(rows) = rows_read(number) {
                observed.answered(rows);
            }
        }
        shapes.observe(TABLE, &count_where(column, u64::MAX)).kind
    }

    #[test]
    fn a_new_viewer_of_a_panel_is_a_dashboard_although_some_viewers_are_large() {
        let shapes = Shapes::default();
        let rows_read = |number| Some(if number % 50 == 0 { MANY_ROWS } else { FEW_ROWS });
        assert_eq!(kind_after(&shapes, "tenant", 100, rows_read), ShapeKind::Dashboard);
        assert_eq!(shapes.observe(TABLE, &count_where("country", 1)).kind, ShapeKind::Unknown);
        assert_eq!(shapes.observe(TableId(2), &count_where("tenant", 1)).kind, ShapeKind::Unknown);
    }

    #[test]
    fn questions_that_are_costly_or_never_come_back_are_not_dashboards() {
        let shapes = Shapes::default();
        assert_eq!(kind_after(&shapes, "repeated", 3, |_| Some(MANY_ROWS)), ShapeKind::Costly);
        assert_eq!(kind_after(&shapes, "ever new", 400, |_| Some(FEW_ROWS)), ShapeKind::Unknown);
    }

    #[test]
    fn failures_neither_keep_a_dashboard_from_its_place_nor_cost_it_that() {
        let shapes = Shapes::default();
        let half_refused = |number| (number % 2 == 0).then_some(FEW_ROWS);
        assert_eq!(kind_after(&shapes, "tenant", 100, half_refused), ShapeKind::Dashboard);
        assert_eq!(kind_after(&shapes, "tenant", 100, |_| None), ShapeKind::Dashboard);
    }

    #[test]
    fn a_shape_is_judged_by_its_latest_scans() {
        let shapes = Shapes::default();
        assert_eq!(kind_after(&shapes, "tenant", 100, |_| Some(2_000_000)), ShapeKind::Costly);
        assert_eq!(kind_after(&shapes, "tenant", 100, |_| Some(FEW_ROWS)), ShapeKind::Dashboard);
    }
}

//! Tells a join's large side from its small one. A wrong choice costs time, and never changes an answer.

use crate::resolve::catalog::{PlanSource, SourceKind};
use baton_types::{Snapshot, TIME, TableSpec};
use datafusion::logical_expr::LogicalPlan;
use std::sync::Arc;

/// A count of rows, to within a factor of four. A cached plan lasts until a table's magnitude changes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Magnitude(u32);

impl Magnitude {
    const fn of(rows: u64) -> Self {
        Self((rows | 1).ilog(4))
    }
}

/// A table below this size is read whole, and then comes from the cache. A larger one is read only for the keys that occur.
const TOO_LARGE_TO_READ_WHOLE: Magnitude = Magnitude::of(1 << 18);
/// A row filter hides its table's size. It is mostly on the facts, so such a table is taken to be larger than any dimension.
const HIDDEN: Magnitude = Magnitude::of(1 << 24);

/// What is known of a query's tables, if it has several.
#[derive(Clone, Default, PartialEq)]
pub struct Sizes(Vec<(String, Size)>);

#[derive(Clone, Copy, PartialEq)]
struct Size {
    /// `None` if the user may not know it.
    magnitude: Option<Magnitude>,
    /// Whether it keeps only summaries of old days.
    is_rolled_up: bool,
    /// If its size is hidden: how many of its options suggest events, and then how many columns it has.
    signs_of_events: (usize, usize),
}

/// Of which of a query's tables the user may know the size.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum KnownSizes {
    None,
    Some,
    All,
}

/// How many rows a side has, as far as planning can tell. Among tables of one magnitude, that with a window of time has the events.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Weight {
    /// It has been chosen as the large side already.
    is_chosen: bool,
    /// Such a side may have no single rows to give, so it must be the one that is aggregated.
    is_rolled_up: bool,
    /// A window says more than a size that is guessed.
    has_window_among_guesses: bool,
    magnitude: Magnitude,
    has_window: bool,
    signs_of_events: (usize, usize),
}

impl Size {
    fn of(table: &TableSpec, snapshot: &dyn Snapshot) -> Self {
        let magnitude = snapshot.rough_rows(&table.name).map(Magnitude::of);
        let options = [table.source != Default::default(), !table.summaries.is_empty(), table.retention.is_some()];
        let signs = || (options.into_iter().filter(|is_set| *is_set).count(), table.columns.len());
        let signs_of_events = magnitude.is_none().then(signs).unwrap_or_default();
        Self { magnitude, is_rolled_up: table.keep.raw.is_some(), signs_of_events }
    }
}

impl Sizes {
    pub fn of(tables: &[Arc<TableSpec>], snapshot: &dyn Snapshot) -> Self {
        if tables.iter().all(|it| it.name == tables[0].name) {
            return Self::default();
        }
        Self(tables.iter().map(|it| (it.name.clone(), Size::of(it, snapshot))).collect())
    }

    pub fn known(&self) -> KnownSizes {
        match self.0.iter().filter(|(_, size)| size.magnitude.is_some()).count() {
            0 => KnownSizes::None,
            known if known == self.0.len() => KnownSizes::All,
            _ => KnownSizes::Some,
        }
    }

    fn of_table(&self, table: &str) -> Option<Size> {
        self.0.iter().find(|(name, _)| name == table).map(|(_, size)| *size)
    }

    /// Whether the table is known to be too large to read whole for the sake of a few keys.
    pub fn is_large(&self, table: &str) -> bool {
        self.of_table(table).and_then(|size| size.magnitude) >= Some(TOO_LARGE_TO_READ_WHOLE)
    }

    pub fn weight_of_table(&self, table: &str, has_window: bool) -> Weight {
        let weight = |Size { magnitude, is_rolled_up, signs_of_events }| Weight {
            is_rolled_up,
            magnitude: magnitude.unwrap_or(HIDDEN),
            signs_of_events,
            ..Weight::default()
        };
        self.with_window(self.of_table(table).map(weight).unwrap_or_default(), has_window)
    }

    fn with_window(&self, weight: Weight, has_window: bool) -> Weight {
        let has_window = weight.has_window || has_window;
        Weight { has_window, has_window_among_guesses: has_window && self.known() != KnownSizes::All, ..weight }
    }

    /// The weight of the largest table whose single rows reach the top of `plan`. `None` if all are aggregated or limited first.
    pub fn weight(&self, plan: &LogicalPlan) -> Option<Weight> {
        match plan {
            LogicalPlan::TableScan(scan) => match &PlanSource::of(scan)?.origin {
                SourceKind::Table(table) => Some(self.weight_of_table(&table.name, false)),
                SourceKind::Scan(_) => Some(Weight { is_chosen: true, ..Weight::default() }),
                SourceKind::Subquery(_) | SourceKind::System(_) | SourceKind::Information(_) => None,
            },
            LogicalPlan::Filter(filter) => {
                let has_window = filter.predicate.column_refs().iter().any(|column| column.name == TIME);
                self.weight(&filter.input).map(|it| self.with_window(it, has_window))
            }
            LogicalPlan::Aggregate(_) | LogicalPlan::Limit(_) => None,
            LogicalPlan::Sort(sort) if sort.fetch.is_some() => None,
            _ => plan.inputs().into_iter().filter_map(|input| self.weight(input)).max(),
        }
    }
}

//! Tells a join's large side from its small one. A wrong choice costs time, and never changes an answer.

use crate::catalog::{PlanSource, SourceKind};
use baton_types::{Snapshot, TIME, TableSpec};
use datafusion::logical_expr::LogicalPlan;
use std::sync::Arc;

/// A count of rows, to within a factor of four. A cached plan lasts until a table's magnitude changes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Magnitude(u32);

impl Magnitude {
    pub const fn of(rows: u64) -> Self {
        Self((rows | 1).ilog(4))
    }
}

/// What is known of a query's tables, if it has several.
#[derive(Default, PartialEq)]
pub struct Sizes {
    /// Empty if the user may not know the size of one of them.
    magnitudes: Vec<(String, Magnitude)>,
    /// Those that keep only summaries of old days.
    rolled_up: Vec<String>,
}

/// How many rows a side has, as far as planning can tell. Among tables of one magnitude, that with a window of time has the events.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Weight {
    /// Such a side may have no single rows to give, so it must be the one that is aggregated.
    is_rolled_up: bool,
    pub magnitude: Magnitude,
    has_window: bool,
}

impl Sizes {
    pub fn of(tables: &[Arc<TableSpec>], snapshot: &dyn Snapshot) -> Self {
        if tables.iter().all(|it| it.name == tables[0].name) {
            return Self::default();
        }
        let size = |it: &Arc<TableSpec>| Some((it.name.clone(), Magnitude::of(snapshot.rough_rows(&it.name)?)));
        Self {
            magnitudes: tables.iter().map(size).collect::<Option<_>>().unwrap_or_default(),
            rolled_up: tables.iter().filter(|it| it.keep.raw.is_some()).map(|it| it.name.clone()).collect(),
        }
    }

    pub fn has_magnitudes(&self) -> bool {
        !self.magnitudes.is_empty()
    }

    pub fn weight_of_table(&self, table: &str, has_window: bool) -> Weight {
        let magnitude = self.magnitudes.iter().find(|(name, _)| name == table).map(|(_, it)| *it).unwrap_or_default();
        Weight { is_rolled_up: self.rolled_up.iter().any(|it| it == table), magnitude, has_window }
    }

    /// The weight of the largest table whose single rows reach the top of `plan`. `None` if all are aggregated or limited first.
    pub fn weight(&self, plan: &LogicalPlan) -> Option<Weight> {
        match plan {
            LogicalPlan::TableScan(scan) => match &PlanSource::of(scan)?.origin {
                SourceKind::Table(table) => Some(self.weight_of_table(&table.name, false)),
                // It has been chosen as the large side already.
                SourceKind::Scan(_) => {
                    Some(Weight { is_rolled_up: true, magnitude: Magnitude(u32::MAX), has_window: true })
                }
                SourceKind::System(_) | SourceKind::Information(_) => None,
            },
            LogicalPlan::Filter(filter) => self.weight(&filter.input).map(|it| Weight {
                has_window: it.has_window || filter.predicate.column_refs().iter().any(|column| column.name == TIME),
                ..it
            }),
            LogicalPlan::Aggregate(_) | LogicalPlan::Limit(_) => None,
            LogicalPlan::Sort(sort) if sort.fetch.is_some() => None,
            _ => plan.inputs().into_iter().filter_map(|input| self.weight(input)).max(),
        }
    }
}

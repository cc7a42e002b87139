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

/// The magnitudes of a query's tables. It is empty if there is one table, or if the user may not know the size of one.
#[derive(Default, PartialEq)]
pub struct Sizes(Vec<(String, Magnitude)>);

/// How many rows a side has, as far as planning can tell. Among tables of one magnitude, that with a window of time has the events.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Weight {
    pub magnitude: Magnitude,
    pub has_window: bool,
}

impl Sizes {
    pub fn of(tables: &[Arc<TableSpec>], snapshot: &dyn Snapshot) -> Self {
        if tables.iter().all(|it| it.name == tables[0].name) {
            return Self::default();
        }
        let size = |it: &Arc<TableSpec>| Some((it.name.clone(), Magnitude::of(snapshot.rough_rows(&it.name)?)));
        Self(tables.iter().map(size).collect::<Option<_>>().unwrap_or_default())
    }

    pub fn magnitude(&self, table: &str) -> Magnitude {
        self.0.iter().find(|(name, _)| name == table).map(|(_, it)| *it).unwrap_or_default()
    }

    /// The weight of the largest table whose single rows reach the top of `plan`. `None` if all are aggregated or limited first.
    pub fn weight(&self, plan: &LogicalPlan) -> Option<Weight> {
        match plan {
            LogicalPlan::TableScan(scan) => match &PlanSource::of(scan)?.origin {
                SourceKind::Table(table) => Some(Weight { magnitude: self.magnitude(&table.name), has_window: false }),
                // It has been chosen as the large side already.
                SourceKind::Scan(_) => Some(Weight { magnitude: Magnitude(u32::MAX), has_window: true }),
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

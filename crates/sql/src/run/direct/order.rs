//! Sorts one batch, and computes window functions over it.

use super::{evaluate_key, evaluate_keys, gather};
use crate::{
    error::spend,
    run::execute::{batch, column_bytes},
};
use datafusion::{
    arrow::{
        array::{ArrayRef, RecordBatch},
        compute::{LexicographicalComparator, SortColumn, concat, partition},
    },
    error::Result,
    logical_expr::{self, execution_props::ExecutionProps},
    physical_expr::{PhysicalSortExpr, window::WindowExpr},
    physical_planner::create_window_expr,
};
use std::sync::Arc;

/// The steps for starting a window function on a partition.
const PARTITION_STEPS: usize = 512;

/// The first `fetch` rows by `keys`. Rows that tie keep their order, so that two windows by the same keys agree, and so do
/// the pages of a result.
pub fn sort(rows: &RecordBatch, keys: &[PhysicalSortExpr], fetch: Option<usize>) -> Result<RecordBatch> {
    let count = rows.num_rows().min(fetch.unwrap_or(usize::MAX));
    let column = |key: &PhysicalSortExpr| {
        let values = evaluate_key(&key.expr, rows)?;
        // Each value is compared about log(count) times, and a step compares several bytes.
        spend(column_bytes(&values) * (count + 2).ilog2() as usize / 2)?;
        Ok(SortColumn { values, options: Some(key.options) })
    };
    let comparator = LexicographicalComparator::try_new(&keys.iter().map(column).collect::<Result<Vec<_>>>()?)?;
    let compare = |a: &u32, b: &u32| comparator.compare(*a as usize, *b as usize).then(a.cmp(b));
    let mut places: Vec<u32> = (0..rows.num_rows() as u32).collect();
    if count < places.len() {
        places.select_nth_unstable_by(count, compare);
        places.truncate(count);
    }
    places.sort_unstable_by(compare);
    batch(rows.schema_ref(), gather(rows, &places.into())?, count)
}

pub struct Window {
    /// They all have the same partitions and the same order.
    functions: Vec<Arc<dyn WindowExpr>>,
    /// The keys of the partitions, and then those of the order.
    keys: Vec<PhysicalSortExpr>,
}

impl Window {
    pub fn of(logical: &logical_expr::Window) -> Option<Self> {
        let compile = |it| create_window_expr(it, &logical.schema, &ExecutionProps::new(), &Default::default()).ok();
        let functions = logical.window_expr.iter().map(compile).collect::<Option<Vec<_>>>()?;
        let (partition_by, order_by) = (functions.first()?.partition_by(), functions[0].order_by());
        let agree = functions.iter().all(|it| it.partition_by() == partition_by && it.order_by() == order_by);
        let keys = partition_by.iter().cloned().map(PhysicalSortExpr::new_default).chain(order_by.to_vec()).collect();
        agree.then_some(Self { functions, keys })
    }

    /// The columns of `rows`, of which there is at least one, in the window's order, and then one for each function.
    pub fn apply(&self, rows: &RecordBatch) -> Result<Vec<ArrayRef>> {
        let rows = sort(rows, &self.keys, None)?;
        let partitions = match self.functions[0].partition_by() {
            [] => vec![rows.clone()],
            keys => {
                let ranges = partition(&evaluate_keys(keys, &rows)?)?.ranges();
                spend(ranges.len() * (self.functions.len() + rows.num_columns() / 4) * PARTITION_STEPS)?;
                ranges.into_iter().map(|range| rows.slice(range.start, range.len())).collect()
            }
        };
        let mut columns = rows.into_parts().1;
        for function in &self.functions {
            let parts = partitions.iter().map(|rows| function.evaluate(rows)).collect::<Result<Vec<_>>>()?;
            columns.push(concat(&parts.iter().map(Arc::as_ref).collect::<Vec<_>>())?);
        }
        Ok(columns)
    }
}

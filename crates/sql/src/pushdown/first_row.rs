//! Has the scan find the [first row of each key](crate::optimizer::first_rows), with an aggregate for each of the row's columns.

use super::{OperatorChain, Outputs, Translator, output, upgrade};
use baton_types::{
    ColumnType, Value,
    scan::{self, Direction, Filter, Function, RowOrder},
};
use datafusion::logical_expr::{Expr, LogicalPlan, SortExpr, expr::WindowFunctionParams, lit};

/// The chain that gives the first of `rows` in each partition of `window`, with a last column for their number.
pub fn chain(window: &WindowFunctionParams, rows: &LogicalPlan) -> Option<OperatorChain> {
    let is_whole = |it: &OperatorChain| it.top.is_none() && it.residual.is_empty() && it.unnested.is_empty();
    let mut chain = OperatorChain::of(rows).filter(is_whole)?.next_stage_if_grouped();
    let (table, mut outputs, mut order) = (Translator(&chain.table), Outputs::default(), RowOrder::default());
    let value = |expr: &Expr| table.value(&chain.inline(expr, rows.schema())?);
    for key in &window.partition_by {
        outputs.value(value(key)?);
    }
    if outputs.values.is_empty() {
        // Without keys a scan gives a row even where there are none.
        outputs.value(scan::Expr::Literal(Value::Long(0), ColumnType::Long));
    }
    for sort in &window.order_by {
        order.then_by(value(&sort.expr)?, direction(sort));
    }
    // The other columns settle ties, so all aggregates pick the same row, and so does every run of the query.
    let columns = chain.columns.iter().map(|it| table.value(it)).collect::<Option<Vec<_>>>()?;
    let key_place = |outputs: &Outputs, column| outputs.values.iter().position(|key| key == column);
    for column in columns.iter().filter(|it| key_place(&outputs, *it).is_none()) {
        order.then_by(column.clone(), of_ties(&window.order_by));
    }
    if order.values.len() > RowOrder::MAX_VALUES
        || !upgrade::is_known_to_all_nodes(&Function::FirstRow(order.clone(), 0))
    {
        return None;
    }
    let picked = columns.iter().map(|column| match key_place(&outputs, column) {
        Some(place) => output(place),
        None => {
            let place = order.values.iter().position(|it| it == column).expect("it has been added");
            outputs.aggregate(Function::FirstRow(order.clone(), place), Filter::TRUE)
        }
    });
    chain.columns = picked.chain([lit(1_u64)]).collect();
    (chain.outputs, chain.grouped) = (outputs, true);
    Some(chain)
}

/// `FIRST_VALUE(value ORDER BY ...)` as an aggregate of a scan.
pub fn first_value(value: scan::Expr, order_by: &[SortExpr], table: Translator) -> Option<Function> {
    let mut order = RowOrder::default();
    for sort in order_by {
        order.then_by(table.value(&sort.expr)?, direction(sort));
    }
    let place = order.then_by(value, of_ties(order_by));
    Some(Function::FirstRow(order, place)).filter(Function::is_well_formed)
}

fn direction(sort: &SortExpr) -> Direction {
    Direction { descending: !sort.asc, nulls_first: sort.nulls_first }
}

/// As for `LATEST` and `EARLIEST`, the greatest value wins in a descending order, and null never does.
fn of_ties(order_by: &[SortExpr]) -> Direction {
    Direction { descending: order_by.first().is_some_and(|it| !it.asc), nulls_first: false }
}

//! Keeps an `INSERT` from storing a long that was rounded on its way, only because it met a double in `VALUES`, a `UNION` or a `CASE`.

use super::{element_of, subtypes, whole_numbers};
use crate::{
    functions::{self, conversion::LOSSLESS_DOUBLE},
    optimizer::needed::{Places, all_places, column_at},
};
use datafusion::{
    arrow::datatypes::DataType,
    common::{
        Column, DFSchema,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{Distinct, Expr, ExprSchemable, LogicalPlan, expr_rewriter::NamePreserver, utils::merge_schema},
};
use std::{mem, sync::Arc};

/// Makes the plan fail on such a long if it could reach the result with nothing computed from it. Its types must be resolved.
pub fn keep_longs_whole(plan: LogicalPlan) -> Result<LogicalPlan> {
    let stored = all_places(&plan);
    guard_node(plan, &stored)
}

fn guard_node(mut node: LogicalPlan, stored: &Places) -> Result<LogicalPlan> {
    let (schema, names) = (merge_schema(&node.inputs()), NamePreserver::new(&node));
    let width = node.schema().fields().len();
    let mut read: Vec<_> = stored.iter().filter_map(|place| column_at(&node, *place).try_as_col().cloned()).collect();
    if matches!(node, LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_)) {
        read.clear();
    }
    let values: Vec<(usize, &mut Expr)> = match &mut node {
        LogicalPlan::Projection(it) => it.expr.iter_mut().enumerate().collect(),
        LogicalPlan::Values(it) => it.values.iter_mut().flat_map(|row| row.iter_mut().enumerate()).collect(),
        LogicalPlan::Aggregate(it) => {
            it.group_expr.iter_mut().enumerate().chain((width - it.aggr_expr.len()..).zip(&mut it.aggr_expr)).collect()
        }
        LogicalPlan::Window(it) => (width - it.window_expr.len()..).zip(&mut it.window_expr).collect(),
        _ => Vec::new(),
    };
    for (_, value) in values.into_iter().filter(|(place, _)| stored.contains(place)) {
        let mut guarded = value.clone();
        guard(&mut guarded, &schema, &mut read)?;
        if guarded != *value {
            *value = names.save(value).restore(guarded);
        }
    }
    let by_place = match &node {
        LogicalPlan::Unnest(it) => Some(stored.iter().map(|place| it.dependency_indices[*place]).collect()),
        LogicalPlan::Subquery(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Union(_)
        | LogicalPlan::Distinct(Distinct::All(_)) => Some(stored.clone()),
        _ => None,
    };
    let guard_input = |input: LogicalPlan| {
        let by_name = || read.iter().filter_map(|it| input.schema().maybe_index_of_column(it)).collect();
        let stored = by_place.clone().unwrap_or_else(by_name);
        guard_node(input, &stored).map(Transformed::yes)
    };
    node.map_children(guard_input).data()
}

/// Guards a value that is stored, and adds the columns that it passes on to `read`.
fn guard(value: &mut Expr, schema: &DFSchema, read: &mut Vec<Column>) -> Result<()> {
    let lossless = |long: &mut Expr| functions::call(LOSSLESS_DOUBLE, None, vec![mem::take(long)]);
    let is_long = |it: &Expr| it.get_type(schema).is_ok_and(|kind| kind == DataType::Int64);
    let has_doubles = value.get_type(schema).is_ok_and(|kind| element_of(&kind).unwrap_or(&kind).is_floating());
    match value {
        _ if !has_doubles => {}
        Expr::Column(column) => read.push(column.clone()),
        Expr::Alias(it) => guard(&mut it.expr, schema, read)?,
        // A cast that the query wrote is inside a call, and so is not reached.
        Expr::Cast(it) if is_long(&it.expr) => *value = lossless(&mut it.expr),
        Expr::Cast(_) => whole_numbers::guard_long(value, schema),
        Expr::ScalarSubquery(it) => it.subquery = Arc::new(keep_longs_whole((*it.subquery).clone())?),
        _ => {
            for operand in subtypes::passed_on_mut(value) {
                match is_long(operand) {
                    true => *operand = lossless(operand),
                    false => guard(operand, schema, read)?,
                }
            }
        }
    }
    Ok(())
}

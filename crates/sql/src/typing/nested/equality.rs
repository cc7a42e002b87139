//! Makes all that compares, groups or sorts JSON values go by their [`equality key`](baton_types::json::equality_key), in
//! which `1` and `1.0` are the same. The values themselves keep their text.

use super::calls::{self, EQUALITY_KEY, OF_GROUP, TO_JSON_STRING, TypedFunction, typed_call};
use crate::{
    functions::APPROX_DISTINCT,
    pushdown::project_as,
    typing::{JSON, element_of, map_keeping_names},
};
use baton_types::json;
use datafusion::{
    arrow::datatypes::DataType,
    common::{
        DFSchema, ScalarValue,
        tree_node::{Transformed, TreeNode},
    },
    error::Result,
    functions_aggregate::expr_fn::min,
    logical_expr::{
        Aggregate, BinaryExpr, Case, Distinct, Expr, ExprSchemable, JoinConstraint, LogicalPlan, Operator, Subquery,
        lit,
        utils::{grouping_set_to_exprlist, merge_schema},
        when,
    },
};
use std::{mem, sync::Arc};

/// How the name of the aggregate that gives a group's text begins. No table's column has brackets in its name.
const GROUP_TEXT: &str = "(text of key ";

/// Rewrites the comparisons and the orders of one node.
pub fn compare(mut node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let schema = merge_schema(&node.inputs());
    match &mut node {
        // `INTERSECT` and `EXCEPT` are joins by now. The two sides may have columns of the same name.
        LogicalPlan::Join(join) => {
            for (left, right) in &mut join.on {
                if to_key(left, join.left.schema()) | to_key(right, join.right.schema()) {
                    join.join_constraint = JoinConstraint::On;
                }
            }
        }
        LogicalPlan::Sort(sort) => _ = to_keys(sort.expr.iter_mut().map(|it| &mut it.expr), &schema),
        _ => {}
    }
    let rewritten = map_keeping_names(node, &mut |expr| expr.transform_up(|term| compare_keys(term, &schema)));
    Ok(Transformed::yes(rewritten?.data))
}

fn compare_keys(mut term: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    use Operator::{Eq, IsDistinctFrom, IsNotDistinctFrom, NotEq};
    let counts_values = |name: &str, is_distinct: bool| name == APPROX_DISTINCT || name == "count" && is_distinct;
    let mut compared: Vec<&mut Expr> = Vec::new();
    let mut is_changed = false;
    match &mut term {
        Expr::BinaryExpr(BinaryExpr { left, op: Eq | NotEq | IsDistinctFrom | IsNotDistinctFrom, right }) => {
            compared.extend([&mut **left, &mut **right]);
        }
        Expr::InList(it) => compared.extend([&mut *it.expr].into_iter().chain(&mut it.list)),
        Expr::Case(Case { expr: Some(operand), when_then_expr: branches, .. }) => {
            compared.extend([&mut **operand].into_iter().chain(branches.iter_mut().map(|(when, _)| &mut **when)));
        }
        Expr::InSubquery(it) => is_changed = to_key(&mut it.expr, schema) | give_keys(&mut it.subquery)?,
        Expr::SetComparison(it) => is_changed = to_key(&mut it.expr, schema) | give_keys(&mut it.subquery)?,
        Expr::ScalarFunction(call) if call.name() == "nullif" && holds_json(&call.args[0], schema) => {
            let [value, unless] = [0, 1].map(|place| typed_call(EQUALITY_KEY, call.args[place].clone()));
            let null = lit(ScalarValue::try_from(call.args[0].get_type(schema)?)?);
            return when(value.eq(unless), null).otherwise(call.args.swap_remove(0)).map(Transformed::yes);
        }
        // A tuple is only ever counted or looked for.
        Expr::ScalarFunction(tuple) if tuple.name() == "struct" => is_changed = to_keys(&mut tuple.args, schema),
        // A number beside JSON is compared as JSON.
        Expr::ScalarFunction(call)
            if TypedFunction::of(call).is_some_and(TypedFunction::matches_elements)
                && call.args.iter().any(|it| holds_json(it, schema)) =>
        {
            call.args.iter_mut().for_each(|it| *it = typed_call(EQUALITY_KEY, mem::take(it)));
            is_changed = true;
        }
        Expr::AggregateFunction(call) => {
            compared.extend(call.params.order_by.iter_mut().map(|it| &mut it.expr));
            if counts_values(call.func.name(), call.params.distinct) {
                compared.extend(&mut call.params.args);
            }
        }
        Expr::WindowFunction(call) => {
            compared.extend(call.params.order_by.iter_mut().map(|it| &mut it.expr));
            compared.extend(&mut call.params.partition_by);
            if counts_values(call.fun.name(), call.params.distinct) {
                compared.extend(&mut call.params.args);
            }
        }
        _ => {}
    }
    is_changed |= to_keys(compared, schema);
    Ok(Transformed::new_transformed(term, is_changed))
}

/// Whether it is JSON, or an array of that.
pub fn has_json(kind: &DataType) -> bool {
    *kind == JSON || element_of(kind).is_some_and(has_json)
}

fn holds_json(value: &Expr, schema: &DFSchema) -> bool {
    value.get_type(schema).is_ok_and(|kind| has_json(&kind))
}

/// Replaces a JSON value by its key. Returns whether it was one.
fn to_key(value: &mut Expr, schema: &DFSchema) -> bool {
    let is_json = holds_json(value, schema);
    if is_json {
        *value = typed_call(EQUALITY_KEY, mem::take(value));
    }
    is_json
}

fn to_keys<'a>(values: impl IntoIterator<Item = &'a mut Expr>, schema: &DFSchema) -> bool {
    values.into_iter().fold(false, |any, value| to_key(value, schema) | any)
}

fn columns(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().columns().into_iter().map(Expr::Column).collect()
}

/// Makes a subquery give the keys of its JSON values. Returns whether it has any.
fn give_keys(subquery: &mut Subquery) -> Result<bool> {
    let rows = subquery.subquery.clone();
    let mut columns = columns(&rows);
    let has_any = to_keys(&mut columns, rows.schema());
    if has_any {
        subquery.subquery = Arc::new(project_as(LogicalPlan::clone(&rows), columns, rows.schema())?);
    }
    Ok(has_any)
}

/// Rewrites a `GROUP BY` or a `DISTINCT`. A group shows the least of its rows' texts, and so a value that a row has.
pub fn group(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let (input, groups, mut calls) = match &node {
        LogicalPlan::Aggregate(it) => (it.input.clone(), it.group_expr.clone(), it.aggr_expr.clone()),
        LogicalPlan::Distinct(Distinct::All(input)) => (input.clone(), columns(input), Vec::new()),
        _ => return Ok(Transformed::no(node)),
    };
    let schema = input.schema().clone();
    let varies = |key: &Expr| key.any_column_refs() && holds_json(key, &schema);
    let keys: Vec<_> = grouping_set_to_exprlist(&groups)?.into_iter().cloned().collect();
    let places: Vec<_> = (0..keys.len()).filter(|place| varies(&keys[*place])).collect();
    if places.is_empty() {
        return Ok(Transformed::no(node));
    }
    let keyed = |key: Expr| Transformed::yes(if varies(&key) { typed_call(EQUALITY_KEY, key.unalias()) } else { key });
    let groups = groups.into_iter().map(|key| match key {
        Expr::GroupingSet(_) => Ok(key.map_children(|key| Ok(keyed(key)))?.data),
        _ => Ok(keyed(key).data),
    });
    let text = |place: &usize| typed_call(TO_JSON_STRING, keys[*place].clone().unalias());
    calls.extend(places.iter().map(|place| min(text(place)).alias(format!("{GROUP_TEXT}{place})"))));
    let grouped = LogicalPlan::Aggregate(Aggregate::try_new(input, groups.collect::<Result<_>>()?, calls)?);
    let mut columns = columns(&grouped);
    let texts = columns.split_off(columns.len() - places.len());
    for (place, text) in places.into_iter().zip(texts) {
        columns[place] = calls::typed_call_of(OF_GROUP, vec![mem::take(&mut columns[place]), text]);
    }
    project_as(grouped, columns, node.schema()).map(Transformed::yes)
}

/// If a lowered aggregate only gives a group's text, returns that text in terms of one row.
pub fn text_of_row(call: &Expr) -> Option<&Expr> {
    let Expr::Alias(alias) = call else { return None };
    let Expr::AggregateFunction(least) = &*alias.expr else { return None };
    least.params.args.first().filter(|_| alias.name.starts_with(GROUP_TEXT))
}

/// What tells groups apart just as a lowered value does: the key behind a group's text, or the JSON inside a key.
pub fn telling_groups_apart(value: &Expr) -> &Expr {
    match value {
        Expr::ScalarFunction(call) if call.name() == json::EQUALITY_KEY_FUNCTION => telling_groups_apart(&call.args[0]),
        Expr::Case(case)
            if let [(when, then)] = &case.when_then_expr[..]
                && let Expr::IsNotNull(key) = &**when
                && then.try_as_col().is_some_and(|it| it.name.starts_with(GROUP_TEXT)) =>
        {
            key
        }
        _ => value,
    }
}

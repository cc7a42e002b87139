//! Compares two results of `JSON_VALUE` that name no type: as numbers where both are numbers, and otherwise as strings.

use super::{pass::Scope, strings::call, subtypes::Subtype};
use crate::{
    functions::json::{SCALAR_EQUALITY_KEY, SCALAR_OF_SORT_KEY, SCALAR_SORT_KEY},
    pushdown::{corrects_unusual_values, has_functions_of_0_4_1},
};
use datafusion::{
    error::Result,
    logical_expr::{
        Between, BinaryExpr, Case, Expr, LogicalPlan, Operator, Projection, Subquery,
        expr::{InSubquery, SetComparison},
    },
};
use std::{mem, sync::Arc};

/// The function whose results `op` must compare, if it is a comparison. An equality stays one, so that a join can use it.
fn key_for(op: Operator) -> Option<fn(Expr) -> Expr> {
    use Operator::*;
    match op {
        Eq | NotEq | IsDistinctFrom | IsNotDistinctFrom if corrects_unusual_values() => {
            Some(|it| call(SCALAR_EQUALITY_KEY, it))
        }
        Lt | LtEq | Gt | GtEq => Some(|it| call(SCALAR_SORT_KEY, call(SCALAR_EQUALITY_KEY, it))),
        _ => None,
    }
}

/// If `term` compares JSON scalars with each other, makes it compare their keys.
pub fn compare(mut term: Expr, scope: Scope) -> Result<Expr> {
    if !has_functions_of_0_4_1() {
        return Ok(term);
    }
    let is_json = |value: &Expr| scope.subtype(value) == Subtype::JsonScalar;
    let (op, value, others, subquery): (_, &mut Expr, Vec<&mut Expr>, _) = match &mut term {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => (*op, left, vec![right], None),
        Expr::Case(Case { expr: Some(value), when_then_expr: branches, .. }) => {
            (Operator::Eq, value, branches.iter_mut().map(|(when, _)| &mut **when).collect(), None)
        }
        Expr::InSubquery(InSubquery { expr, subquery, .. }) => (Operator::Eq, expr, Vec::new(), Some(subquery)),
        Expr::SetComparison(SetComparison { expr, op, subquery, .. }) => (*op, expr, Vec::new(), Some(subquery)),
        Expr::Between(Between { expr, negated, low, high }) if is_json(expr) && (is_json(low) || is_json(high)) => {
            let from_low = compare(expr.clone().gt_eq(mem::take(low)), scope)?;
            let inside = from_low.and(compare(mem::take(expr).lt_eq(mem::take(high)), scope)?);
            return Ok(if *negated { !inside } else { inside });
        }
        Expr::ScalarFunction(it) if matches!(it.name(), "greatest" | "least") && it.args.iter().any(is_json) => {
            it.args.iter_mut().for_each(|value| *value = call(SCALAR_SORT_KEY, mem::take(value)));
            return Ok(call(SCALAR_OF_SORT_KEY, term));
        }
        _ => return Ok(term),
    };
    let subquery = subquery.filter(|it| scope.selected_by(it).subtype == Subtype::JsonScalar);
    if let Some(key) = key_for(op)
        && is_json(value)
        && (subquery.is_some() || others.iter().any(|it| is_json(it)))
    {
        others.into_iter().chain([value]).for_each(|it| *it = key(mem::take(it)));
        subquery.map_or(Ok(()), |it| select_keys(it, key))?;
    }
    Ok(term)
}

fn select_keys(subquery: &mut Subquery, key: fn(Expr) -> Expr) -> Result<()> {
    let rows = subquery.subquery.clone();
    let keys = rows.schema().columns().into_iter().map(|column| key(Expr::Column(column)).alias("(key)"));
    subquery.subquery = Arc::new(LogicalPlan::Projection(Projection::try_new(keys.collect(), rows)?));
    Ok(())
}

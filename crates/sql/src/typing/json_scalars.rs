//! Compares two results of `JSON_VALUE` that name no type: as numbers where both are numbers, and otherwise as strings.

use super::{
    pass::Scope,
    strings::{call, either},
    subtypes::Subtype,
};
use crate::{
    error::spend,
    functions::json::{SCALAR_EQUALITY_KEY, SCALAR_OF_SORT_KEY, SCALAR_SORT_KEY},
    pushdown::{corrects_unusual_values, has_functions_of_0_4_1},
};
use datafusion::{
    common::{
        ScalarValue,
        tree_node::{TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{
        Between, BinaryExpr, Case, Expr, LogicalPlan, Operator, Projection, Subquery,
        expr::{InSubquery, SetComparison},
        lit,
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
        Expr::ScalarFunction(it) if it.name() == "nullif" && it.args.iter().all(is_json) => {
            let ([value, other], Some(key)) = (&mut it.args[..], key_for(Operator::Eq)) else { return Ok(term) };
            // The value is written twice, so a nest of these doubles with each level.
            value.apply(|_| spend(size_of::<Expr>()).map(|()| TreeNodeRecursion::Continue))?;
            let is_equal = key(value.clone()).eq(key(mem::take(other)));
            return Ok(either(is_equal, lit(ScalarValue::Utf8(None)), Some(mem::take(value))));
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

/// [`compare`], for the keys that `USING`, `NATURAL`, `INTERSECT` and `EXCEPT` give a join.
pub fn compare_join_keys(mut node: LogicalPlan, scope: Scope) -> LogicalPlan {
    if let (LogicalPlan::Join(join), Some(key)) = (&mut node, key_for(Operator::Eq)) {
        // The two sides of a set operation may have the same names.
        let is_json = |value: &Expr, side: usize| scope.of_input(side).subtype(value) == Subtype::JsonScalar;
        for (left, right) in join.on.iter_mut().filter(|(left, right)| is_json(left, 0) && is_json(right, 1)) {
            (*left, *right) = (key(mem::take(left)), key(mem::take(right)));
        }
    }
    node
}

fn select_keys(subquery: &mut Subquery, key: fn(Expr) -> Expr) -> Result<()> {
    let rows = subquery.subquery.clone();
    let keys = rows.schema().columns().into_iter().map(|column| key(Expr::Column(column)).alias("(key)"));
    subquery.subquery = Arc::new(LogicalPlan::Projection(Projection::try_new(keys.collect(), rows)?));
    Ok(())
}

//! Druid answers a query that groups only by a bucket of `__time` in the order of time, and its users' charts rely on that.

use super::{
    arguments, digits,
    output::{column, in_one_spelling},
};
use crate::{
    parse::{self, walk},
    resolve::scopes::written_name,
};
use baton_types::TIME;
use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, OrderBy, OrderByExpr, OrderByKind, OrderByOptions, Query, Select, SelectItem, SetExpr,
};
use std::ops::ControlFlow;

/// Gives such a query that order, unless it has its own. It must not be rewritten yet.
pub fn order_by_time(query: &mut Query) {
    let (SetExpr::Select(select), None) = (&*query.body, &query.order_by) else { return };
    let (GroupByExpr::Expressions(keys, _), None) = (&select.group_by, &select.distinct) else { return };
    let [key] = &keys[..] else { return };
    let is_meant = |(item, place): &(&SelectItem, usize)| match (item, key) {
        (SelectItem::ExprWithAlias { alias, .. }, Expr::Identifier(name)) => alias.value == name.value,
        _ => digits(key) == Some(&place.to_string()),
    };
    let selected = select.projection.iter().zip(1..).find(is_meant).and_then(|(item, _)| column(item));
    if is_bucket(&mut selected.unwrap_or(key).clone()) {
        let expr = selected.is_none().then(|| past_alias(key, select)).flatten().unwrap_or_else(|| key.clone());
        let key = OrderByExpr { expr, options: OrderByOptions::default(), with_fill: None };
        query.order_by = Some(OrderBy { kind: OrderByKind::Expressions(vec![key]), interpolate: None });
    }
}

/// How an `ORDER BY` must spell `bucket`, if it would take its `__time` for a column of the result.
fn past_alias(bucket: &Expr, select: &Select) -> Option<Expr> {
    let hides_time = |it: &SelectItem| matches!(it, SelectItem::ExprWithAlias { alias, .. } if alias.value == TIME);
    let is_same = |it: &Expr| in_one_spelling(it.clone()) == in_one_spelling(bucket.clone());
    if !select.projection.iter().any(hides_time) || select.projection.iter().filter_map(column).any(is_same) {
        return None;
    }
    let table = match &select.from[..] {
        [only] if only.joins.is_empty() => written_name(&only.relation),
        _ => None,
    };
    let mut key = bucket.clone();
    let Some(table) = table else {
        // An aggregate reads the input.
        let mut least = parse::expression("min(0)").ok()?;
        let Expr::Function(call) = &mut least else { return None };
        *arguments(call).into_iter().next()? = key;
        return Some(least);
    };
    _ = walk::visit_expressions_mut(&mut key, |term| {
        if let Expr::Identifier(name) = term
            && name.value == TIME
        {
            *term = Expr::CompoundIdentifier(vec![table.clone(), name.clone()]);
        }
        ControlFlow::<()>::Continue(())
    });
    Some(key)
}

fn is_bucket(key: &mut Expr) -> bool {
    let is_time = |value: &Expr| match value {
        Expr::Identifier(name) => name.value == TIME,
        Expr::CompoundIdentifier(parts) => parts.last().is_some_and(|name| name.value == TIME),
        _ => false,
    };
    match key {
        Expr::Nested(inner) => is_bucket(inner),
        Expr::Floor { expr, .. } | Expr::Cast { expr, .. } => is_time(expr) || is_bucket(expr),
        Expr::Function(call) => {
            ["time_floor", "date_trunc"].contains(&&*call.name.to_string().to_ascii_lowercase())
                && arguments(call).into_iter().any(|it| is_time(it) || is_bucket(it))
        }
        _ => false,
    }
}

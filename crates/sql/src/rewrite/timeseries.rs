//! Druid answers a query that groups only by a bucket of `__time` in the order of time, and its users' charts rely on that.

use super::{arguments, digits, output::column};
use baton_types::TIME;
use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, OrderBy, OrderByExpr, OrderByKind, OrderByOptions, Query, SelectItem, SetExpr,
};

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
        let key = OrderByExpr { expr: key.clone(), options: OrderByOptions::default(), with_fill: None };
        query.order_by = Some(OrderBy { kind: OrderByKind::Expressions(vec![key]), interpolate: None });
    }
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

//! Rewrites what a query says of its result: the columns' names, `ORDER BY` and `FETCH`.

use super::{number, take};
use crate::error::unsupported;
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, Expr, Ident, Query, SelectItem, SetExpr},
};
use std::collections::HashSet;

/// DataFusion needs distinct column names. A name that repeats an earlier one gets this character and the column's
/// position appended, and the planner removes both from the result's schema.
pub const REPEATED: char = '\0';

/// Rewrites `FETCH FIRST n ROWS ONLY` as `LIMIT n`.
pub(super) fn fetch_as_limit(query: &mut Query) -> Result<()> {
    let Some(fetch) = query.fetch.take() else { return Ok(()) };
    let none = ast::LimitClause::LimitOffset { limit: None, offset: None, limit_by: Vec::new() };
    match query.limit_clause.get_or_insert(none) {
        ast::LimitClause::LimitOffset { limit: limit @ None, .. } if !fetch.with_ties && !fetch.percent => {
            *limit = Some(fetch.quantity.unwrap_or_else(|| number("1".into())));
            Ok(())
        }
        _ => Err(unsupported("FETCH takes a number of rows, without TIES, PERCENT or LIMIT")),
    }
}

/// Where `ORDER BY` spells out a computed column, refers to that column by its position instead. Otherwise the column's
/// alias could shadow one of its inputs.
pub(super) fn order_by_places(query: &mut Query) {
    let (SetExpr::Select(select), Some(ast::OrderBy { kind: ast::OrderByKind::Expressions(orders), .. })) =
        (&*query.body, &mut query.order_by)
    else {
        return;
    };
    for order in orders.iter_mut().filter(|it| !matches!(it.expr, Expr::Identifier(_) | Expr::Value(_))) {
        let mut columns = select.projection.iter().map_while(column);
        if let Some(place) = columns.position(|column| *column == order.expr) {
            order.expr = number((place + 1).to_string());
        }
    }
}

/// The expression of a select item, or `None` for a `*`.
pub(super) fn column(item: &SelectItem) -> Option<&Expr> {
    match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    }
}

/// Names each computed column by its position, as Druid does, so that no name depends on a literal. Repeated names are
/// made distinct: see [`REPEATED`].
pub(super) fn name_columns(items: &mut [SelectItem]) {
    let mut taken = HashSet::new();
    let is_star = |item: &SelectItem| matches!(item, SelectItem::Wildcard(it) if it.opt_exclude.is_none());
    let has_star = items.iter().any(is_star);
    for (place, item) in items.iter_mut().enumerate() {
        // A `*` has that column too.
        let repeats_star = has_star && matches!(item, SelectItem::UnnamedExpr(Expr::Identifier(_)));
        let (expr, mut name, keep) = match item {
            SelectItem::ExprWithAlias { expr, alias } => (expr, alias.value.clone(), true),
            SelectItem::UnnamedExpr(expr) => {
                let column = match &*expr {
                    Expr::Identifier(name) => Some(name.value.clone()),
                    Expr::CompoundIdentifier(names) => names.last().map(|name| name.value.clone()),
                    _ => None,
                };
                let keep = column.is_some();
                (expr, column.unwrap_or_else(|| format!("EXPR${place}")), keep)
            }
            _ => continue,
        };
        if repeats_star || !taken.insert(name.clone()) {
            name = format!("{name}{REPEATED}{place}");
        } else if keep {
            continue;
        }
        *item = SelectItem::ExprWithAlias { expr: take(expr), alias: Ident::with_quote('"', name) };
    }
}

//! Rewrites what a query says of its result: the columns' names, `ORDER BY` and `FETCH`.

use super::{number, take};
use crate::{error::unsupported, parse::walk};
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, Expr, Ident, Query, SelectItem, SetExpr, Visit},
};
use std::{collections::HashSet, ops::ControlFlow};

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
        (&mut *query.body, &mut query.order_by)
    else {
        return;
    };
    let is_computed = |expr: &Expr| !matches!(expr, Expr::Identifier(_) | Expr::Value(_));
    if !orders.iter().any(|order| is_computed(&order.expr)) {
        return;
    }
    let plain = |expr: &Expr| in_one_spelling(without_brackets(expr.clone()));
    let columns: Vec<_> = select.projection.iter().map(|item| column(item).map(plain)).collect();
    for order in orders {
        let key = plain(&order.expr);
        let place = columns.iter().position(|column| column.as_ref() == Some(&key));
        let Some(place) = place.filter(|_| is_computed(&key)) else { continue };
        if !columns[..place].contains(&None) {
            order.expr = number((place + 1).to_string());
            continue;
        }
        // After a `*` the position is not known.
        name_columns(&mut select.projection);
        if let SelectItem::ExprWithAlias { alias, .. } = &select.projection[place] {
            order.expr = Expr::Identifier(alias.clone());
        }
    }
}

fn without_brackets(mut expr: Expr) -> Expr {
    let _ = walk::visit_expressions_mut(&mut expr, |term| {
        if let Expr::Nested(inner) = term {
            *term = take(inner);
        }
        ControlFlow::<()>::Continue(())
    });
    expr
}

/// The expression without the quotes of its columns, and with its functions in lower case. It means the same.
pub(super) fn in_one_spelling(mut expr: Expr) -> Expr {
    // DataFusion takes such a name for a variable unless it is quoted.
    let unquote = |name: &mut Ident| name.quote_style = name.value.starts_with('@').then_some('"');
    let _ = walk::visit_expressions_mut(&mut expr, |term| {
        match term {
            Expr::Identifier(name) => unquote(name),
            Expr::CompoundIdentifier(names) => names.iter_mut().for_each(unquote),
            Expr::Function(call) => {
                if let [ast::ObjectNamePart::Identifier(name @ Ident { quote_style: None, .. })] = &mut call.name.0[..]
                {
                    name.value.make_ascii_lowercase();
                }
            }
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    });
    expr
}

/// Refuses a shape in which the values of placeholders may decide whether `clause` repeats a selected expression, if a name in
/// that means an alias when it is not repeated. The statement is then planned with its values.
pub(super) fn require_known_repeats(items: &[SelectItem], clause: &impl Visit) -> Result<()> {
    fn has(tree: &impl Visit, is_wanted: impl Fn(&Expr) -> bool) -> bool {
        let find = |term: &Expr| if is_wanted(term) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
        walk::visit_expressions(tree, find).is_break()
    }
    let is_open = |term: &Expr| matches!(term, Expr::Value(it) if matches!(it.value, ast::Value::Placeholder(_)));
    if !has(clause, is_open) {
        return Ok(());
    }
    let aliases = HashSet::<_>::from_iter(items.iter().filter_map(|item| match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(&alias.value),
        _ => None,
    }));
    let is_alias = |term: &Expr| matches!(term, Expr::Identifier(name) if aliases.contains(&name.value));
    if items.iter().filter_map(column).any(|expr| has(expr, is_open) && has(expr, is_alias)) {
        return Err(unsupported("this query cannot be planned without its values"));
    }
    Ok(())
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

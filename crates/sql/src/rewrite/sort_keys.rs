//! Lets `ORDER BY` read a column that an alias hides, as in `SELECT -cost AS cost FROM orders o ORDER BY o.cost`.
//!
//! DataFusion would put that column beside the alias, and refuse the two as ambiguous. So it is selected under another name,
//! which a query around this one leaves out.

use super::take;
use crate::{
    parse::{self, walk},
    resolve::input_names::is_aggregate,
};
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{
        ExcludeSelectItem, Expr, GroupByExpr, Ident, OrderBy, OrderByKind, Query, SelectItem, SetExpr, TableFactor,
        VisitorMut,
    },
};
use std::{collections::HashSet, mem, ops::ControlFlow};

/// Functions must have DataFusion's names by now.
pub(super) fn select_hidden(query: &mut Query) -> Result<()> {
    let (SetExpr::Select(select), Some(OrderBy { kind: OrderByKind::Expressions(keys), .. })) =
        (&mut *query.body, &mut query.order_by)
    else {
        return Ok(());
    };
    // Under `DISTINCT` or `GROUP BY ALL`, a further column would make further rows.
    let (None, GroupByExpr::Expressions(groups, _)) = (&select.distinct, &select.group_by) else { return Ok(()) };
    let aliases = select.projection.iter().filter_map(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } if column_name(expr) != Some(&alias.value) => Some(&alias.value),
        _ => None,
    });
    let mut hidden = Hidden { aliases: aliases.collect(), enclosing: 0, found: Vec::new() };
    keys.iter_mut().for_each(|key| hidden.take_from(&mut key.expr, !groups.is_empty()));
    let found = hidden.found;
    if found.is_empty() {
        return Ok(());
    }
    let names: Vec<_> = (0..found.len()).map(|place| key_name(place).into()).collect();
    let item = |(place, expr)| SelectItem::ExprWithAlias { expr, alias: key_name(place) };
    select.projection.extend(found.into_iter().enumerate().map(item));
    let around = parse::query("SELECT * FROM (SELECT 1)", false)?.query;
    let sorted = mem::replace(query, *around);
    if let SetExpr::Select(around) = &mut *query.body
        && let SelectItem::Wildcard(options) = &mut around.projection[0]
        && let TableFactor::Derived { subquery, .. } = &mut around.from[0].relation
    {
        options.opt_exclude = Some(ExcludeSelectItem::Multiple(names));
        **subquery = sorted;
    }
    Ok(())
}

fn key_name(place: usize) -> Ident {
    Ident::with_quote('"', format!("(sort key {place})"))
}

fn column_name(expr: &Expr) -> Option<&String> {
    match expr {
        Expr::Identifier(name) => Some(&name.value),
        Expr::CompoundIdentifier(parts) => Some(&parts.last()?.value),
        _ => None,
    }
}

/// Replaces each table's column, and each window function, that has a name which is also an alias.
struct Hidden<'a> {
    aliases: HashSet<&'a String>,
    /// How many subqueries and aggregates enclose the place that is being visited.
    enclosing: usize,
    found: Vec<Expr>,
}

impl Hidden<'_> {
    /// Takes the whole key if it can, since a query may group by that and not by its columns.
    fn take_from(&mut self, key: &mut Expr, is_grouped: bool) {
        let (mut rest, earlier) = (key.clone(), self.found.len());
        let _ = walk::visit_mut(&mut rest, self);
        if self.found.len() == earlier {
            return;
        }
        let find = |term: &Expr| match term {
            Expr::Identifier(name) if self.aliases.contains(&name.value) => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        };
        if walk::visit_expressions(&rest, find).is_continue() {
            self.found.splice(earlier.., [mem::replace(key, Expr::Identifier(key_name(earlier)))]);
        } else if is_grouped {
            self.found.truncate(earlier);
        } else {
            *key = rest;
        }
    }
}

impl VisitorMut for Hidden<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.enclosing += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.enclosing -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        let reads_inputs =
            matches!(expr, Expr::CompoundIdentifier(_)) || matches!(expr, Expr::Function(call) if call.over.is_some());
        let find = |term: &Expr| match column_name(term).is_some_and(|name| self.aliases.contains(name)) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        };
        if self.enclosing == 0 && reads_inputs && walk::visit_expressions(expr, find).is_break() {
            self.found.push(take(expr));
            *expr = Expr::Identifier(key_name(self.found.len() - 1));
        }
        self.enclosing += usize::from(is_aggregate(expr));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        self.enclosing -= usize::from(is_aggregate(expr));
        ControlFlow::Continue(())
    }
}

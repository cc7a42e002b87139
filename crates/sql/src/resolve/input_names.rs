//! Writes out which table's column a bare name or a `*` means, where DataFusion would take another.
//!
//! If two tables of a `SELECT` have a name, DataFusion looks for it in the query around, even if `USING` has merged the
//! two. It also lets an alias hide the input of an aggregate in `ORDER BY`. The tables' columns are known only once they
//! are planned, so a query is planned again after such names were qualified.

use crate::{
    error::{flow, invalid},
    functions,
    parse::walk,
    resolve::{
        ambiguous,
        from_clause::{self, Merged, Relations},
        implied_time::{self, HiddenTimes},
    },
};
use datafusion::{
    common::Column,
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{
        Expr, Ident, JoinConstraint, JoinOperator, ObjectName, OrderBy, OrderByExpr, OrderByKind, Query, Select,
        SelectItem, SelectItemQualifiedWildcardKind, SetExpr, TableFactor, TableWithJoins, VisitMut, VisitorMut,
    },
};
use std::{iter, mem, ops::ControlFlow, slice};

/// Qualifies names by the columns that `relations` saw when `query` was last planned. Returns whether it changed any.
pub fn qualify(query: &mut Query, relations: &Relations, hidden_times: HiddenTimes) -> Result<bool> {
    let mut qualifier = Qualifier { relations, hidden_times, has_changed: false };
    match walk::visit_mut(query, &mut qualifier) {
        ControlFlow::Break(stopped) => stopped.map(|()| true),
        ControlFlow::Continue(()) => Ok(qualifier.has_changed),
    }
}

pub fn is_aggregate(expr: &Expr) -> bool {
    matches!(expr, Expr::Function(it) if it.over.is_none() && functions::is_aggregate(&it.name.to_string().to_ascii_lowercase()))
}

struct Qualifier<'a> {
    relations: &'a Relations,
    hidden_times: HiddenTimes,
    has_changed: bool,
}

impl Qualifier<'_> {
    /// Replaces the bare names in `clause` for which `meaning`, which is told whether an aggregate reads them, has one.
    fn replace(
        &mut self,
        clause: &mut impl VisitMut,
        meaning: impl Fn(&str, bool) -> Result<Option<Expr>>,
    ) -> Result<()> {
        let mut names = Names { meaning, subqueries: 0, aggregates: 0, has_changed: &mut self.has_changed };
        walk::visit_mut(clause, &mut names).break_value().map_or(Ok(()), Err)
    }

    fn qualify_select(&mut self, select: &mut Select, inputs: &[Merged]) -> Result<()> {
        let plans = self.hidden_times.among(self.relations, &select.from);
        self.has_changed |= implied_time::qualify(&mut select.projection, inputs, &plans)?;
        self.has_changed |= implied_time::qualify(&mut select.having, inputs, &plans)?;
        self.has_changed |= implied_time::qualify(&mut select.qualify, inputs, &plans)?;
        self.replace(&mut select.projection, |name, _| shared(inputs, name))?;
        self.replace(&mut select.selection, |name, _| shared(inputs, name))?;
        self.replace(&mut select.named_window, |name, _| shared(inputs, name))?;
        let items = &select.projection;
        let input_first = |name: &str, _| shared(inputs, name).or_else(|error| selected(items, name).ok_or(error));
        self.replace(&mut select.group_by, input_first)?;
        self.replace(&mut select.having, input_first)?;
        self.replace(&mut select.qualify, |name, is_input| output_first(items, inputs, name, is_input))?;
        select.from.iter_mut().try_for_each(|from| self.qualify_joins(from, inputs))
    }

    /// Qualifies the names in each `ON` of `from`, which sees only the two sides of its own join.
    fn qualify_joins(&mut self, from: &mut TableWithJoins, inputs: &[Merged]) -> Result<()> {
        let mut joined = Vec::new();
        let further = from.joins.iter_mut().map(|join| (&mut join.relation, Some(&mut join.join_operator)));
        for (relation, operator) in iter::once((&mut from.relation, None)).chain(further) {
            if let Some(inner) = from_clause::in_brackets(relation) {
                self.qualify_joins(inner, inputs)?;
            }
            joined.extend(names_in(relation));
            use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
            if let Some(Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on) | FullOuter(on)) =
                operator
                && let JoinConstraint::On(on) = on
            {
                let is_seen = |column: &&Column| joined.iter().any(|table| is_of(column, table));
                let seen = inputs.iter().map(|merged| merged.iter().filter(is_seen).cloned().collect::<Merged>());
                let seen: Vec<_> = seen.filter(|merged| !merged.is_empty()).collect();
                self.replace(on, |name, _| shared(&seen, name))?;
            }
        }
        Ok(())
    }
}

fn table_names(from: &mut TableWithJoins) -> Vec<String> {
    let further = from.joins.iter_mut().map(|join| &mut join.relation);
    iter::once(&mut from.relation).chain(further).flat_map(names_in).collect()
}

/// The names by which the tables of a relation are known outside it.
fn names_in(relation: &mut TableFactor) -> Vec<String> {
    if let Some(inner) = from_clause::in_brackets(relation) {
        return table_names(inner);
    }
    let name = match &*relation {
        TableFactor::Table { alias: Some(alias), .. }
        | TableFactor::Derived { alias: Some(alias), .. }
        | TableFactor::UNNEST { alias: Some(alias), .. }
        | TableFactor::TableFunction { alias: Some(alias), .. }
        | TableFactor::Pivot { alias: Some(alias), .. }
        | TableFactor::Unpivot { alias: Some(alias), .. }
        | TableFactor::NestedJoin { alias: Some(alias), .. } => Some(&alias.name),
        TableFactor::Table { name, .. } => last_part(name),
        _ => None,
    };
    Vec::from_iter(name.map(|it| it.value.clone()))
}

fn last_part(name: &ObjectName) -> Option<&Ident> {
    name.0.last()?.as_ident()
}

pub fn is_of(column: &Column, table: &str) -> bool {
    column.relation.as_ref().is_some_and(|relation| relation.table() == table)
}

impl VisitorMut for Qualifier<'_> {
    /// It is `Ok` once a `*` was written out, since the columns that were seen above it are then out of date.
    type Break = Result<()>;

    fn post_visit_table_factor(&mut self, relation: &mut TableFactor) -> ControlFlow<Self::Break> {
        if from_clause::in_brackets(relation).is_none()
            && let TableFactor::NestedJoin { table_with_joins: from, .. } = relation
            && let Some(inputs) = self.relations.columns(slice::from_ref(from))
        {
            return flow(self.qualify_joins(from, &inputs)).map_break(Err);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        let Some(inputs) = self.relations.columns(&select.from) else { return ControlFlow::Continue(()) };
        let has_star = select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_)));
        if has_star && inputs.iter().any(|merged| merged.len() > 1) {
            write_out_stars(&mut select.projection, &inputs);
            return ControlFlow::Break(Ok(()));
        }
        flow(self.qualify_select(select, &inputs)).map_break(Err)
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        let SetExpr::Select(select) = &*query.body else { return ControlFlow::Continue(()) };
        let Some(inputs) = self.relations.columns(&select.from) else { return ControlFlow::Continue(()) };
        let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = &mut query.order_by else {
            return ControlFlow::Continue(());
        };
        let plans = self.hidden_times.among(self.relations, &select.from);
        flow(implied_time::qualify(keys, &inputs, &plans).map(|found| self.has_changed |= found)).map_break(Err)?;
        let items = &select.projection;
        let qualify = |key: &mut OrderByExpr| match key.expr {
            Expr::Identifier(_) => self.replace(key, |name, _| Ok(sort_key(items, &inputs, name))),
            _ => self.replace(key, |name, is_input| output_first(items, &inputs, name, is_input)),
        };
        flow(keys.iter_mut().try_for_each(qualify)).map_break(Err)
    }
}

pub fn reference(column: &Column) -> Expr {
    let name = |name: &str| Ident::with_quote('"', name);
    match &column.relation {
        Some(table) => Expr::CompoundIdentifier(vec![name(table.table()), name(&column.name)]),
        None => Expr::Identifier(name(&column.name)),
    }
}

/// The one input that is called `name`, if its table has a name.
fn input<'a>(inputs: &'a [Merged], name: &str) -> Result<Option<&'a Merged>> {
    if inputs.iter().any(|merged| ambiguous::lost_name(&merged[0].name) == Some(name)) {
        return Err(ambiguous::error(name));
    }
    match inputs.iter().filter(|merged| merged[0].name == name).collect::<Vec<_>>()[..] {
        [] => Ok(None),
        [merged] => Ok(merged[0].relation.is_some().then_some(merged)),
        _ => Err(invalid(format!("the column {name} is ambiguous; put its table's name before it"))),
    }
}

/// What `name` means if several tables have it. Only inner and left joins merge columns, so it is the leftmost.
fn shared(inputs: &[Merged], name: &str) -> Result<Option<Expr>> {
    Ok(input(inputs, name)?.filter(|merged| merged.len() > 1).map(|merged| reference(&merged[0])))
}

/// If the result has a column `name`, gives the table's column that it is, or none for an alias or a bare name.
fn selected(items: &[SelectItem], name: &str) -> Option<Option<Expr>> {
    items.iter().find_map(|item| match item {
        SelectItem::ExprWithAlias { alias, .. } | SelectItem::UnnamedExpr(Expr::Identifier(alias)) => {
            (alias.value == name).then_some(None)
        }
        SelectItem::UnnamedExpr(column @ Expr::CompoundIdentifier(parts)) => {
            (parts.last()?.value == name).then(|| Some(column.clone()))
        }
        _ => None,
    })
}

/// What `name` means in an expression that may use the result's aliases, except inside an aggregate.
fn output_first(items: &[SelectItem], inputs: &[Merged], name: &str, is_input: bool) -> Result<Option<Expr>> {
    match selected(items, name) {
        Some(_) if is_input => Ok(input(inputs, name)?.map(|merged| reference(&merged[0]))),
        Some(None) => Ok(None),
        // An ambiguous name may be that of one table's column in the result.
        column => Ok(shared(inputs, name).unwrap_or(column.flatten())),
    }
}

/// What `name` means as a whole key of `ORDER BY`, where any column of the result comes before a merged one.
fn sort_key(items: &[SelectItem], inputs: &[Merged], name: &str) -> Option<Expr> {
    if let Some(column) = selected(items, name) {
        return column.filter(|_| !matches!(shared(inputs, name), Ok(None)));
    }
    let merged = input(inputs, name).ok()?.filter(|merged| merged.len() > 1)?;
    Some(reference(merged.iter().find(|column| is_under_star(items, column)).unwrap_or(&merged[0])))
}

/// Whether the result has `column` as a part of its table's `.*`.
fn is_under_star(items: &[SelectItem], column: &Column) -> bool {
    items.iter().any(|item| match item {
        SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), _) => {
            last_part(table).is_some_and(|table| is_of(column, &table.value))
        }
        _ => false,
    })
}

fn write_out_stars(items: &mut Vec<SelectItem>, inputs: &[Merged]) {
    for item in mem::take(items) {
        match item {
            SelectItem::Wildcard(_) => {
                items.extend(inputs.iter().map(|merged| SelectItem::UnnamedExpr(reference(&merged[0]))));
            }
            other => items.push(other),
        }
    }
}

/// Visits the bare names of one clause, but not those of its subqueries.
struct Names<'a, F> {
    meaning: F,
    /// How many subqueries enclose the place that is being visited.
    subqueries: usize,
    /// How many aggregates do.
    aggregates: usize,
    has_changed: &'a mut bool,
}

impl<F: Fn(&str, bool) -> Result<Option<Expr>>> VisitorMut for Names<'_, F> {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<Self::Break> {
        self.subqueries += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Self::Break> {
        self.subqueries -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        self.aggregates += usize::from(is_aggregate(expr));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        self.aggregates -= usize::from(is_aggregate(expr));
        let (Expr::Identifier(name), 0) = (&*expr, self.subqueries) else { return ControlFlow::Continue(()) };
        flow((self.meaning)(&name.value, self.aggregates > 0).map(|column| {
            if let Some(column) = column {
                (*expr, *self.has_changed) = (column, true);
            }
        }))
    }
}

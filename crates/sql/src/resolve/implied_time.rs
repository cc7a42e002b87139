//! Says whose `__time` an `EARLIEST(x)` or a `LATEST(x)` goes by above a join, where every table has one: that of the table of `x`.

use crate::{
    error::{flow, invalid},
    optimizer::needed::{Places, sources_in},
    parse::walk,
    resolve::{
        catalog::{PlanSource, SourceKind},
        from_clause::{Merged, Relations},
        input_names::{is_of, reference},
    },
};
use baton_types::{TIME, TableSpec};
use datafusion::{
    common::Column,
    error::{DataFusionError, Result},
    logical_expr::{Distinct, LogicalPlan, TableScan},
    sql::sqlparser::ast::{
        Expr, FunctionArgumentClause, FunctionArguments, Query, Select, TableWithJoins, Visit, VisitMut, VisitorMut,
    },
};
use std::{ops::ControlFlow, sync::Arc};

/// Whether the time of a table counts although a subquery does not select it. A call that could mean it is then refused.
#[derive(Clone, Copy)]
pub enum HiddenTimes {
    Count,
    Ignored,
}

impl HiddenTimes {
    /// The plans in which to look for them.
    pub fn among(self, relations: &Relations, from: &[TableWithJoins]) -> Vec<LogicalPlan> {
        match self {
            Self::Count => relations.plans(from),
            Self::Ignored => Vec::new(),
        }
    }
}

/// Names the table in the calls of one clause of a `SELECT` with these `inputs`. Returns whether there were any.
/// `plans` are those of [`HiddenTimes::among`].
pub fn qualify(clause: &mut impl VisitMut, inputs: &[Merged], plans: &[LogicalPlan]) -> Result<bool> {
    let mut calls = Calls { inputs, plans, subqueries: 0, has_changed: false };
    if calls.named(TIME).next().is_none() {
        return Ok(false);
    }
    walk::visit_mut(clause, &mut calls).break_value().map_or(Ok(calls.has_changed), Err)
}

/// [`crate::rewrite`] puts two pairs of brackets around a time that the query only implies.
fn is_implied(time: &Expr) -> bool {
    let Expr::Nested(once) = time else { return false };
    matches!(&**once, Expr::Nested(twice) if matches!(&**twice, Expr::Identifier(name) if name.value == TIME))
}

/// Whether a `SELECT` has such a call, and so [`qualify`] must look at its rows.
pub fn is_in(select: &Select) -> bool {
    let find = |it: &Expr| if is_implied(it) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    walk::visit_expressions(&select.projection, find).is_break()
        || walk::visit_expressions(&select.having, find).is_break()
        || walk::visit_expressions(&select.qualify, find).is_break()
}

/// Whether a table's `__time` is declared as a constant, as `CREATE TABLE AS` declares one that its query lacks.
fn has_fixed_time(table: &TableSpec) -> bool {
    table.formulas.iter().any(|it| it.column.as_deref() == Some(TIME) && it.operands().is_empty())
}

fn table_of(scan: &TableScan) -> Option<Arc<TableSpec>> {
    if let SourceKind::Table(table) = &PlanSource::of(scan)?.origin { Some(table.clone()) } else { None }
}

/// Whether any of these columns is computed from single rows of a table whose rows have times of their own.
fn has_own_time(rows: &LogicalPlan, places: &Places) -> bool {
    match rows {
        _ if places.is_empty() => false,
        LogicalPlan::TableScan(scan) => table_of(scan).is_some_and(|it| it.has_time() && !has_fixed_time(&it)),
        _ if is_grouping(rows) => false,
        _ => rows.inputs().into_iter().any(|input| has_own_time(input, &sources_in(input, rows, places))),
    }
}

/// Whether any of these columns is computed from a table's constant `__time`.
pub fn is_fixed_time(rows: &LogicalPlan, places: &Places) -> bool {
    match rows {
        _ if places.is_empty() => false,
        LogicalPlan::TableScan(scan) => {
            places.iter().any(|place| rows.schema().field(*place).name() == TIME)
                && table_of(scan).is_some_and(|it| has_fixed_time(&it))
        }
        _ => rows.inputs().into_iter().any(|input| is_fixed_time(input, &sources_in(input, rows, places))),
    }
}

fn is_grouping(rows: &LogicalPlan) -> bool {
    matches!(rows, LogicalPlan::Aggregate(_) | LogicalPlan::Distinct(Distinct::All(_)))
}

/// Whether the `values` met the `time` in a join at any depth, and came to it without a time of their own that they have. Where
/// both times were there, the query has chosen between them. So it has where it gives the name to another column.
fn joins_other_time(rows: &LogicalPlan, values: &Places, time: &Places) -> bool {
    let is_time = |place: &usize| rows.schema().field(*place).name() == TIME;
    if values.is_empty() || !time.iter().any(is_time) || is_grouping(rows) {
        return false;
    }
    let sides = rows.inputs().into_iter().map(|it| (it, sources_in(it, rows, values), sources_in(it, rows, time)));
    let (shared, apart): (Vec<_>, Vec<_>) = sides.filter(|it| !it.1.is_empty()).partition(|it| !it.2.is_empty());
    if shared.is_empty() && matches!(rows, LogicalPlan::Join(_)) {
        let hides_time = |side: &LogicalPlan| !side.schema().has_column_with_unqualified_name(TIME);
        return apart.iter().any(|(side, values, _)| hides_time(side) && has_own_time(side, values));
    }
    shared.iter().any(|(side, values, time)| joins_other_time(side, values, time))
}

pub fn places_in(rows: &LogicalPlan, columns: &[&Column]) -> Places {
    columns.iter().filter_map(|it| rows.schema().maybe_index_of_column(it)).collect()
}

struct Calls<'a> {
    inputs: &'a [Merged],
    plans: &'a [LogicalPlan],
    /// How many subqueries enclose the place that is being visited.
    subqueries: usize,
    has_changed: bool,
}

impl Calls<'_> {
    fn named(&self, name: &str) -> impl Iterator<Item = &Column> {
        self.inputs.iter().map(|merged| &merged[0]).filter(move |column| column.name == name)
    }

    /// Refuses a value that owes nothing to the table of the `time` that it would go by, and has a hidden time.
    fn refuse_hidden_time(&self, value: &impl Visit, time: &Column) -> Result<()> {
        let mut read = Vec::new();
        _ = walk::visit_expressions(value, |term| {
            let columns = self.inputs.iter().flatten();
            match term {
                Expr::Identifier(name) => read.extend(columns.filter(|it| it.name == name.value)),
                Expr::CompoundIdentifier(parts) if let [.., table, name] = &parts[..] => {
                    let is_named = |it: &Column| it.name == name.value && is_of(it, &table.value);
                    read.extend(self.inputs.iter().filter(|merged| merged.iter().any(is_named)).flatten())
                }
                _ => {}
            }
            ControlFlow::<()>::Continue(())
        });
        let is_apart = read.iter().all(|it| it.relation != time.relation);
        let is_hidden = |rows| match is_apart {
            true => has_own_time(rows, &places_in(rows, &read)),
            false => joins_other_time(rows, &places_in(rows, &read), &places_in(rows, &[time])),
        };
        if self.plans.iter().any(is_hidden) {
            return Err(invalid(
                "the value of EARLIEST or LATEST comes from a subquery or a view that leaves out its __time; select that \
                 there too, or go by the other table's with EARLIEST_BY(x, __time) or LATEST_BY(x, __time)",
            ));
        }
        Ok(())
    }
}

impl VisitorMut for Calls<'_> {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<Self::Break> {
        self.subqueries += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Self::Break> {
        self.subqueries -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        let (Expr::Function(call), 0) = (expr, self.subqueries) else { return ControlFlow::Continue(()) };
        let FunctionArguments::List(list) = &mut call.args else { return ControlFlow::Continue(()) };
        let [FunctionArgumentClause::OrderBy(order)] = &mut list.clauses[..] else { return ControlFlow::Continue(()) };
        let Some(order) = order.first_mut().filter(|it| is_implied(&it.expr)) else { return ControlFlow::Continue(()) };
        let mut times: Vec<_> = self.named(TIME).collect();
        if let [only] = times[..] {
            return flow(self.refuse_hidden_time(&list.args, only));
        }
        _ = walk::visit_expressions(&list.args, |term| {
            match term {
                Expr::Identifier(name) => {
                    times.retain(|time| self.named(&name.value).all(|it| it.relation == time.relation))
                }
                Expr::CompoundIdentifier(parts) if let [.., table, _] = &parts[..] => {
                    times.retain(|time| is_of(time, &table.value))
                }
                _ => {}
            }
            ControlFlow::<()>::Continue(())
        });
        let [time] = times[..] else {
            return flow(Err(invalid(
                "above a join, EARLIEST and LATEST go by the __time of the one table that their value comes from; \
                 name another time with EARLIEST_BY or LATEST_BY",
            )));
        };
        flow(self.refuse_hidden_time(&list.args, time))?;
        order.expr = reference(time);
        self.has_changed = true;
        ControlFlow::Continue(())
    }
}

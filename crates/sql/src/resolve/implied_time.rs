//! Says whose `__time` an `EARLIEST(x)` or a `LATEST(x)` goes by above a join, where every table has one: that of the table of `x`.

use crate::{
    error::{flow, invalid},
    parse::walk,
    resolve::{
        from_clause::Merged,
        input_names::{is_of, reference},
    },
};
use baton_types::TIME;
use datafusion::{
    common::Column,
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{Expr, FunctionArgumentClause, FunctionArguments, Query, VisitMut, VisitorMut},
};
use std::ops::ControlFlow;

/// Names the table in the calls of one clause of a `SELECT` with these `inputs`. Returns whether there were any.
pub fn qualify(clause: &mut impl VisitMut, inputs: &[Merged]) -> Result<bool> {
    let mut calls = Calls { inputs, subqueries: 0, has_changed: false };
    if calls.named(TIME).count() < 2 {
        return Ok(false);
    }
    walk::visit_mut(clause, &mut calls).break_value().map_or(Ok(calls.has_changed), Err)
}

/// [`crate::rewrite`] puts two pairs of brackets around a time that the query only implies.
fn is_implied(time: &Expr) -> bool {
    let Expr::Nested(once) = time else { return false };
    matches!(&**once, Expr::Nested(twice) if matches!(&**twice, Expr::Identifier(name) if name.value == TIME))
}

struct Calls<'a> {
    inputs: &'a [Merged],
    /// How many subqueries enclose the place that is being visited.
    subqueries: usize,
    has_changed: bool,
}

impl Calls<'_> {
    fn named(&self, name: &str) -> impl Iterator<Item = &Column> {
        self.inputs.iter().map(|merged| &merged[0]).filter(move |column| column.name == name)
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
        order.expr = reference(time);
        self.has_changed = true;
        ControlFlow::Continue(())
    }
}

//! Writes `GENERATE_SERIES` as the `UNNEST` of an array, after `FROM` and among a query's columns.

use super::{arguments, take};
use crate::{
    error::{flow, invalid},
    functions::series::OF_LONGS,
    parse::{self, grammar, walk},
};
use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{
        Expr, FunctionArg, FunctionArgExpr, Ident, Query, SelectItem, SetExpr, TableAlias, TableAliasColumnDef,
        TableFactor, TableFunctionArgs, VisitMut, Visitor, VisitorMut,
    },
};
use std::ops::ControlFlow;

const NAME: &str = "generate_series";

pub fn apply(tree: &mut impl VisitMut) -> Result<()> {
    walk::visit_mut(tree, &mut Series).break_value().map_or(Ok(()), Err)
}

struct Series;

impl VisitorMut for Series {
    type Break = DataFusionError;

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        if let Expr::Function(call) = expr
            && call.name.to_string().eq_ignore_ascii_case(NAME)
        {
            *expr = grammar::call("unnest", [grammar::call(OF_LONGS, arguments(call).into_iter().map(take))]);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Self::Break> {
        flow(rewrite_table(table))
    }
}

fn rewrite_table(table: &mut TableFactor) -> Result<()> {
    // As in PostgreSQL, it may read the tables before it without `LATERAL`.
    if let TableFactor::Function { name, args, alias, .. } = table {
        let args = Some(TableFunctionArgs { args: std::mem::take(args), settings: None });
        let (with_hints, version, with_ordinality, partitions, json_path, sample, index_hints) = Default::default();
        *table = TableFactor::Table {
            name: name.clone(),
            alias: alias.take(),
            args,
            with_hints,
            version,
            with_ordinality,
            partitions,
            json_path,
            sample,
            index_hints,
        };
    }
    let TableFactor::Table { name, args: Some(given), alias, .. } = table else { return Ok(()) };
    if !name.to_string().eq_ignore_ascii_case(NAME) {
        return Ok(());
    }
    let plain = |argument: &mut FunctionArg| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Ok(take(expr)),
        _ => Err(invalid("GENERATE_SERIES takes a start, an end and a step")),
    };
    let array = grammar::call(OF_LONGS, given.args.iter_mut().map(plain).collect::<Result<Vec<_>>>()?);
    let default = || TableAlias { explicit: true, name: Ident::new(NAME), columns: Vec::new(), at: None };
    let names = alias.get_or_insert_with(default);
    if names.columns.len() > 1 {
        return Err(invalid("GENERATE_SERIES gives one column"));
    }
    if walk::visit(&array, &mut OwnColumns { subqueries: 0 }).is_break() {
        (*name, given.args) = (Ident::new("unnest").into(), vec![FunctionArg::Unnamed(array.into())]);
        return Ok(());
    }
    // Unlike `UNNEST`, a subquery may be on either side of any join.
    let column = names.columns.pop().map_or(names.name.clone(), |TableAliasColumnDef { name, .. }| name);
    let mut subquery = parse::query("SELECT 1", false)?.query;
    if let SetExpr::Select(select) = &mut *subquery.body {
        select.projection = vec![SelectItem::ExprWithAlias { expr: grammar::call("unnest", [array]), alias: column }];
    }
    *table = TableFactor::Derived { lateral: false, subquery, alias: alias.take(), sample: None };
    Ok(())
}

/// Stops at the first column that is named outside a subquery.
struct OwnColumns {
    subqueries: usize,
}

impl Visitor for OwnColumns {
    type Break = ();

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.subqueries += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.subqueries -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        match expr {
            Expr::Identifier(_) | Expr::CompoundIdentifier(_) if self.subqueries == 0 => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        }
    }
}

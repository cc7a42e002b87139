//! Computes a correlated subquery's aggregates or windows for each outer row: the rows are numbered, joined with their partners,
//! and grouped by their numbers. That is slow, but computes nothing from a row that is nobody's partner.
//! A further aggregate, window or join above that is a further *level*, which starts from the numbered rows of the one below.
//!
//! Filtering the subquery by a second reading of the outer rows would be faster. But that reading could give other rows, as
//! under a `LIMIT` or while events arrive, and an outer row would then silently lack its partners.

use super::columns;
use crate::pushdown::place_in;
use datafusion::{
    common::{
        Column,
        alias::AliasGenerator,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    functions_aggregate::first_last::first_value_udaf,
    functions_window::expr_fn::row_number,
    logical_expr::{
        Aggregate, Expr, ExprFunctionExt, Filter, LogicalPlan, Projection, Window, lit, utils::conjunction,
    },
};
use std::{mem, sync::Arc};

/// What is computed from an outer row's partners.
#[derive(Clone)]
pub enum PerRow {
    /// Aggregates, with the keys of their `GROUP BY`.
    Groups(Vec<Expr>),
    /// Windows, if any. Each partner gives a row.
    Windows,
    /// A left join inside the subquery, in which a row without a partner gives one too.
    LeftJoin,
    /// Whether there is a partner, which is what this outer reference stands for.
    Test(Column),
}

/// Adds a last column that tells the rows apart.
pub fn numbered(rows: Arc<LogicalPlan>, names: &AliasGenerator) -> Result<Arc<LogicalPlan>> {
    Ok(Arc::new(LogicalPlan::Window(Window::try_new(vec![row_number().alias(names.next("__row"))], rows)?)))
}

/// Groups `rows` by `keys`, and keeps every column with the value of a group's first row. Each aggregate in `values` is
/// computed from the rows that meet `condition`, and is replaced by a further column.
pub fn grouped<'a>(
    rows: Arc<LogicalPlan>,
    keys: Vec<Expr>,
    condition: &Expr,
    values: impl IntoIterator<Item = &'a mut Expr>,
    names: &AliasGenerator,
) -> Result<Arc<LogicalPlan>> {
    let (prefix, schema) = (names.next("__per_row"), rows.schema().clone());
    let name = |place: usize| format!("{prefix}_{place}");
    let column = |place| Expr::Column(Column::from_name(name(place)));
    let mut calls: Vec<_> = columns(&rows).into_iter().map(|it| first_value_udaf().call(vec![it])).collect();
    for value in values {
        let replace = |term: Expr| {
            let Expr::AggregateFunction(mut call) = term else { return Ok(Transformed::no(term)) };
            let own = call.params.filter.take().map(|it| *it);
            call.params.filter = conjunction([condition.clone()].into_iter().chain(own)).map(Box::new);
            let place = place_in(&mut calls, Expr::AggregateFunction(call));
            Ok(Transformed::new(column(place), true, TreeNodeRecursion::Jump))
        };
        *value = mem::take(value).transform_down(replace).data()?;
    }
    let kept = schema
        .iter()
        .enumerate()
        .map(|(place, (table, field))| column(place).alias_qualified(table.cloned(), field.name()));
    let shown = kept.chain((schema.fields().len()..calls.len()).map(column)).collect();
    let keys = keys.into_iter().enumerate().map(|(place, it)| it.alias(format!("{prefix}_key{place}"))).collect();
    let calls = calls.into_iter().enumerate().map(|(place, it)| it.alias(name(place))).collect();
    let groups = Arc::new(LogicalPlan::Aggregate(Aggregate::try_new(rows, keys, calls)?));
    Ok(Arc::new(LogicalPlan::Projection(Projection::try_new(shown, groups)?)))
}

/// Computes each window function in `values` from the rows with one `number`, and replaces it by a further column.
pub fn windowed<'a>(
    rows: Arc<LogicalPlan>,
    number: &Expr,
    values: impl IntoIterator<Item = &'a mut Expr>,
    names: &AliasGenerator,
) -> Result<Arc<LogicalPlan>> {
    let (prefix, mut calls) = (names.next("__per_row"), Vec::new());
    let name = |place: usize| format!("{prefix}_{place}");
    for value in values {
        let replace = |term: Expr| {
            let Expr::WindowFunction(mut call) = term else { return Ok(Transformed::no(term)) };
            call.params.partition_by.push(number.clone());
            let column = Column::from_name(name(place_in(&mut calls, Expr::WindowFunction(call))));
            Ok(Transformed::new(Expr::Column(column), true, TreeNodeRecursion::Jump))
        };
        *value = mem::take(value).transform_down(replace).data()?;
    }
    let calls: Vec<_> = calls.into_iter().enumerate().map(|(place, it)| it.alias(name(place))).collect();
    Ok(if calls.is_empty() { rows } else { Arc::new(LogicalPlan::Window(Window::try_new(calls, rows)?)) })
}

/// Keeps the rows that meet `condition`, and one row of each `number` that has no such row, as a left join needs.
pub fn meeting_or_one(
    rows: Arc<LogicalPlan>,
    number: Expr,
    condition: Expr,
    names: &AliasGenerator,
) -> Result<Arc<LogicalPlan>> {
    let (name, is_met) = (names.next("__rank"), condition.is_true());
    let rank = row_number().partition_by(vec![number]).order_by(vec![is_met.clone().sort(false, false)]).build()?;
    let ranked = Arc::new(LogicalPlan::Window(Window::try_new(vec![rank.alias(&name)], rows)?));
    let is_kept = is_met.or(Expr::Column(Column::from_name(name)).eq(lit(1_u64)));
    Ok(Arc::new(LogicalPlan::Filter(Filter::try_new(is_kept, ranked)?)))
}

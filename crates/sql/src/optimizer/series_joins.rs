//! Lets a series of times decide what is read of a table that is joined to it by `__time`.
//!
//! In `GENERATE_SERIES(...) AS d LEFT JOIN events ON __time >= d AND __time < d + INTERVAL '1' DAY`, the series' values are known when the
//! query is planned. So the scan needs only the rows between the first bound and the last. And if all bounds are whole hours, it needs only
//! each row's hour, by which it can then aggregate below the join.

use crate::{functions, pushdown::substitute, run::direct};
use baton_types::{
    Millis, TIME,
    time::{DAY, HOUR, MINUTE, SECOND},
};
use datafusion::{
    arrow::{
        array::{ArrayRef, AsArray, RecordBatch},
        datatypes::TimestampMillisecondType,
    },
    common::{
        DFSchema, NullEquality, ScalarValue,
        tree_node::{Transformed, TransformedResult},
    },
    error::Result,
    logical_expr::{
        BinaryExpr, Expr, Filter, Join, JoinType, LogicalPlan, Operator, binary_expr, lit,
        utils::{conjunction, split_conjunction_owned},
    },
};
use std::sync::Arc;

/// The buckets in which a row's time may be read, from the longest on.
const PERIODS: [(Millis, &str); 6] =
    [(DAY, "P1D"), (HOUR, "PT1H"), (15 * MINUTE, "PT15M"), (5 * MINUTE, "PT5M"), (MINUTE, "PT1M"), (SECOND, "PT1S")];

pub fn apply(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite = |mut node| {
        let mut is_changed = false;
        if let LogicalPlan::Join(join) = &mut node
            && join.null_equality == NullEquality::NullEqualsNothing
        {
            for (is_left, outer) in [(true, JoinType::Left), (false, JoinType::Right)] {
                if [JoinType::Inner, outer].contains(&join.join_type) {
                    is_changed |= narrow(join, is_left)?;
                }
            }
        }
        Ok(Transformed::new_transformed(node, is_changed))
    };
    plan.transform_up_with_subqueries(rewrite).data()
}

/// The rows of a plan that computes its columns from a constant list.
fn constant_rows(plan: &LogicalPlan) -> Option<RecordBatch> {
    let columns = match plan {
        LogicalPlan::SubqueryAlias(it) => return constant_rows(&it.input),
        LogicalPlan::Projection(it) => {
            let rows = constant_rows(&it.input)?;
            it.expr.iter().map(|expr| evaluate(expr, it.input.schema(), &rows)).collect::<Option<_>>()?
        }
        LogicalPlan::Unnest(it) => {
            let LogicalPlan::Projection(list) = &*it.input else { return None };
            let ([list], LogicalPlan::EmptyRelation(_)) = (&list.expr[..], &*list.input) else { return None };
            let Expr::Literal(ScalarValue::List(list), _) = list.clone().unalias() else { return None };
            vec![list.iter().next()??]
        }
        _ => return None,
    };
    RecordBatch::try_from_iter(columns.into_iter().map(|column| ("", column))).ok()
}

fn evaluate(expr: &Expr, schema: &DFSchema, rows: &RecordBatch) -> Option<ArrayRef> {
    direct::expression(expr, schema)?.evaluate(rows).ok()?.into_array(rows.num_rows()).ok()
}

/// Whether the rows are a table's, and their column of the name `__time`, if any, is that of the table.
fn is_table(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::SubqueryAlias(it) => is_table(&it.input),
        LogicalPlan::Filter(it) => is_table(&it.input),
        LogicalPlan::Projection(it) => it.expr.iter().all(|it| it.try_as_col().is_some()) && is_table(&it.input),
        other => matches!(other, LogicalPlan::TableScan(_)),
    }
}

/// A condition of the join that compares something computed from the table's time with something computed from the series.
struct Comparison {
    of_table: Expr,
    op: Operator,
    /// The other operand's values that are not null.
    bounds: Vec<Millis>,
}

impl Comparison {
    /// What follows for every row of the table that meets it for some row of the series.
    fn implied(&self) -> Option<Expr> {
        let to = |op, bound: &Millis| {
            binary_expr(self.of_table.clone(), op, lit(ScalarValue::TimestampMillisecond(Some(*bound), None)))
        };
        let (first, last) = (self.bounds.iter().min()?, self.bounds.iter().max()?);
        match self.op {
            Operator::Eq => Some(to(Operator::GtEq, first).and(to(Operator::LtEq, last))),
            Operator::Gt | Operator::GtEq => Some(to(self.op, first)),
            Operator::Lt | Operator::LtEq => Some(to(self.op, last)),
            _ => None,
        }
    }

    /// Whether it is the same for all times in a bucket of this length.
    fn holds_for_whole(&self, length: Millis) -> bool {
        self.of_table.try_as_col().is_some()
            && matches!(self.op, Operator::GtEq | Operator::Lt)
            && self.bounds.iter().all(|bound| bound % length == 0)
    }
}

/// `is_left` says on which side a series may be. The other side's rows without a partner must not show. Returns whether it changed anything.
fn narrow(join: &mut Join, is_left: bool) -> Result<bool> {
    let (series, table) = if is_left { (&join.left, &mut join.right) } else { (&join.right, &mut join.left) };
    let Some(rows) = is_table(table).then(|| constant_rows(series)).flatten() else { return Ok(false) };
    let in_this_order = |of_table: &Expr, op: Option<Operator>, of_series: &Expr| {
        let [time] = Vec::from_iter(of_table.column_refs())[..] else { return None };
        let is_of_series = of_series.column_refs().iter().all(|it| !table.schema().has_column(it));
        let bounds = (time.name == TIME && !series.schema().has_column(time) && is_of_series)
            .then(|| evaluate(of_series, series.schema(), &rows))??;
        let bounds = bounds.as_primitive_opt::<TimestampMillisecondType>()?.iter().flatten().collect();
        Some(Comparison { of_table: of_table.clone(), op: op?, bounds })
    };
    let comparison = |left, op: Operator, right| {
        in_this_order(left, Some(op), right).or_else(|| in_this_order(right, op.swap(), left))
    };
    let conditions = join.filter.clone().map(split_conjunction_owned).unwrap_or_default();
    let of_conditions: Vec<_> = conditions
        .iter()
        .map(|condition| match condition {
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => comparison(&**left, *op, &**right),
            _ => None,
        })
        .collect();
    let of_keys: Vec<_> = join.on.iter().filter_map(|(left, right)| comparison(left, Operator::Eq, right)).collect();
    let all = || of_keys.iter().chain(of_conditions.iter().flatten());
    let Some(implied) = conjunction(all().filter_map(Comparison::implied)) else { return Ok(false) };

    if let Some((_, period)) = PERIODS.iter().find(|(length, _)| all().all(|it| it.holds_for_whole(*length))) {
        let floor = |column: &datafusion::common::Column| match Expr::Column(column.clone()) {
            time if table.schema().has_column(column) => {
                Ok(functions::call("time_floor", None, vec![time, lit(*period)]))
            }
            other => Ok(other),
        };
        let coarsen = |(condition, compared): (Expr, &Option<_>)| {
            if compared.is_some() { substitute(condition, floor) } else { Ok(condition) }
        };
        join.filter =
            conjunction(conditions.iter().cloned().zip(&of_conditions).map(coarsen).collect::<Result<Vec<_>>>()?);
    }
    *table = Arc::new(LogicalPlan::Filter(Filter::try_new(implied, table.clone())?));
    Ok(true)
}

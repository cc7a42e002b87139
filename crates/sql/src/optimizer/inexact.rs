//! Gives the uses of a `WITH` query or a view the same sums of doubles, and the same approximate counts.
//!
//! Two scans round a sum differently, so `total = (SELECT MAX(total) FROM totals)` could hold for no row. A distinct count is
//! approximate or exact, depending on the aggregates beside it. So each copy of such an aggregate gets a *pin*: a filter that
//! holds for all rows, and reads the columns that any copy needs. Copies that are still equal after the optimizer keep their pin
//! until pushdown, which takes nothing from above it. They then become equal scans, and those share one result.

use super::{
    columns, guards,
    needed::{self, Places, column_at},
};
use crate::{functions::APPROX_DISTINCT, typing::comparisons::is_constant};
use datafusion::{
    arrow::datatypes::DataType,
    common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    error::Result,
    logical_expr::{
        ColumnarValue, Distinct, Expr, ExprSchemable, Filter, LogicalPlan, Projection, ScalarFunctionArgs, ScalarUDF,
        ScalarUDFImpl, Signature, Volatility,
        expr::{InSubquery, SetComparison},
        utils::{conjunction, merge_schema, split_conjunction},
    },
};
use std::cell::LazyCell;

pub const PIN: &str = "(pin)";

/// These give one of their values. Any other aggregate rounds, if its result is a double.
const EXACT: [&str; 4] = ["min", "max", "first_value", "last_value"];

/// Runs `optimize` on the plan with its pins, and leaves those that pushdown must heed.
pub fn while_pinned(plan: LogicalPlan, optimize: impl Fn(LogicalPlan) -> Result<LogicalPlan>) -> Result<LogicalPlan> {
    // Sharing costs pushdown, so rounding matters only where two doubles meet.
    let compares = compares_doubles(&plan)?;
    let is_inexact = |node: &LogicalPlan| {
        let LogicalPlan::Aggregate(it) = node else { return false };
        let rounds = |call: &Expr| compares && call.get_type(it.input.schema()).is_ok_and(|kind| kind.is_floating());
        let is_inexact = |term: &Expr| {
            Ok(matches!(term, Expr::AggregateFunction(call)
                if call.func.name() == APPROX_DISTINCT || !EXACT.contains(&call.func.name()) && rounds(term)))
        };
        it.aggr_expr.iter().any(|call| call.exists(is_inexact).unwrap_or(true)) && node.all_out_ref_exprs().is_empty()
    };
    let copies = needed::of_copies(&plan, &is_inexact, &|_, needed| Ok(needed.clone()))?;
    if copies.is_empty() {
        return optimize(plan);
    }
    let with_pins = |may_fail| -> Result<_> {
        let plan =
            optimize(needed::rewrite_copies(plan.clone(), &copies, &|node, needed| pin(node, needed, may_fail))?)?;
        let mut pinned = Vec::new();
        plan.apply_with_subqueries(|node| {
            pinned.extend(split_pin(node).map(|(.., rows)| rows.clone()));
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok((plan, pinned))
    };
    let (plan, pinned) = with_pins(true)?;
    // Copies that now differ read other rows, in which the total that only one of them needs could fail.
    let different = pinned.iter().enumerate().filter(|(place, rows)| !pinned[..*place].contains(rows)).count();
    let (plan, pinned) = if different > copies.len() { with_pins(false)? } else { (plan, pinned) };
    let is_shared = |rows: &LogicalPlan| compares && pinned.iter().filter(|other| *other == rows).count() > 1;
    separate(plan, &is_shared).data()
}

/// Gives each pin of shared rows a filter of its own, and removes the others.
fn separate(node: LogicalPlan, is_shared: &dyn Fn(&LogicalPlan) -> bool) -> Result<Transformed<LogicalPlan>> {
    let keeps_pin = split_pin(&node).is_some_and(|(.., rows)| is_shared(rows));
    let node = node.map_subqueries(|subquery| separate(subquery, is_shared))?.data;
    let node = node.map_children(|input| separate(input, is_shared))?.data;
    let Some((pin, others, rows)) = split_pin(&node) else { return Ok(Transformed::yes(node)) };
    let mut conditions = keeps_pin.then(|| pin.clone()).into_iter().chain(others);
    conditions.try_fold(rows.clone(), filtered).map(Transformed::yes)
}

fn filtered(rows: LogicalPlan, condition: Expr) -> Result<LogicalPlan> {
    Filter::try_new(condition, rows.into()).map(LogicalPlan::Filter)
}

/// `may_fail` says whether to pin also the totals that can fail on a row.
fn pin(node: LogicalPlan, needed: &Places, may_fail: bool) -> Result<LogicalPlan> {
    let LogicalPlan::Aggregate(it) = &node else { return Ok(node) };
    let keys = it.schema.fields().len() - it.aggr_expr.len();
    let fails = |term: &Expr| Ok(guards::may_fail(term, it.input.schema()));
    let is_pinned = |place: &&usize| may_fail || matches!(it.aggr_expr[**place - keys].exists(fails), Ok(false));
    let totals: Vec<_> = needed.range(keys..).filter(is_pinned).map(|place| column_at(&node, *place)).collect();
    if totals.is_empty() {
        return Ok(node);
    }
    filtered(node, ScalarUDF::from(Pin(Signature::variadic_any(Volatility::Stable))).call(totals))
}

/// If `node` is a filter with a pin: the pin, its other conditions, and its input.
fn split_pin(node: &LogicalPlan) -> Option<(&Expr, Option<Expr>, &LogicalPlan)> {
    let LogicalPlan::Filter(filter) = node else { return None };
    let is_pin = |part: &&Expr| matches!(part, Expr::ScalarFunction(call) if call.name() == PIN);
    let (pins, others): (Vec<_>, Vec<_>) = split_conjunction(&filter.predicate).into_iter().partition(is_pin);
    Some((*pins.first()?, conjunction(others.into_iter().cloned()), &filter.input))
}

pub fn is_pin(node: &LogicalPlan) -> bool {
    split_pin(node).is_some()
}

/// What takes the place of a node that [`is_pin`], once pushdown has come to it.
pub fn unpinned(node: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let Some((_, others, rows)) = split_pin(node) else { return Ok(None) };
    let rows = others.into_iter().try_fold(rows.clone(), filtered)?;
    Ok(Some(LogicalPlan::Projection(Projection::try_new(columns(&rows), rows.into())?)))
}

/// Whether the plan compares two doubles of which neither is a constant.
fn compares_doubles(plan: &LogicalPlan) -> Result<bool> {
    let find = |node: &LogicalPlan| {
        let schema = LazyCell::new(|| merge_schema(&node.inputs()));
        let is_double = |value: &Expr| !is_constant(value) && value.get_type(&*schema).is_ok_and(|it| it.is_floating());
        let compares = |term: &Expr| {
            Ok(match term {
                Expr::BinaryExpr(it) if !it.op.is_numerical_operators() && !it.op.is_logic_operator() => {
                    is_double(&it.right) && is_double(&it.left)
                }
                Expr::Between(it) => (is_double(&it.low) || is_double(&it.high)) && is_double(&it.expr),
                Expr::InSubquery(InSubquery { expr, .. }) | Expr::SetComparison(SetComparison { expr, .. }) => {
                    is_double(expr)
                }
                _ => false,
            })
        };
        let is_found = match node {
            LogicalPlan::Join(it) => it.on.iter().any(|(key, _)| is_double(key)),
            LogicalPlan::Distinct(Distinct::All(rows)) => {
                matches!(**rows, LogicalPlan::Union(_)) && columns(rows).iter().any(is_double)
            }
            _ => false,
        };
        let stop_if = |is_found| if is_found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue };
        if is_found { Ok(stop_if(true)) } else { node.apply_expressions(|expr| expr.exists(compares).map(stop_if)) }
    };
    Ok(plan.apply_with_subqueries(find)? == TreeNodeRecursion::Stop)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Pin(Signature);

impl ScalarUDFImpl for Pin {
    fn name(&self) -> &str {
        PIN
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Ok(ColumnarValue::Scalar(true.into()))
    }
}

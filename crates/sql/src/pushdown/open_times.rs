//! Comparisons of `__time` with a placeholder in a scan's keys and aggregates, as in `SUM(x) FILTER (WHERE __time >= NOW() - INTERVAL '7' DAY)`.
//!
//! A panel that compares periods has other times there in each refresh, and would otherwise be planned each time. In a cached plan
//! such a comparison is *open*: it stands as a call of a function that no node has, so a scan that was not bound would fail.

use super::{Translator, template, translate::is_time};
use crate::functions::kernel;
use baton_types::{
    ColumnType, Interval, Millis, TIME, Value,
    scan::{self, Call, Filter, Scan},
};
use datafusion::{
    common::tree_node::{Transformed, TreeNode},
    logical_expr::{BinaryExpr, Expr, Operator, utils::split_binary},
};
use std::{
    cell::Cell,
    ops::Bound::{Excluded, Included, Unbounded},
};

/// Its arguments are the placeholder's slot, and the compared time as an expression in which `__time` stands for the placeholder.
const OPEN: &str = "open time";
/// A scan is bound on a stack of ordinary size, so one that is nested deeper than this has no open comparisons.
const MAX_DEPTH: usize = 24;

thread_local!(static IS_ALLOWED: Cell<bool> = const { Cell::new(false) });

/// While this lives, the thread may leave comparisons open. Nothing that is stored may have one.
pub struct OpenTimesGuard(bool);

impl OpenTimesGuard {
    pub fn new() -> Self {
        Self(IS_ALLOWED.replace(true))
    }

    /// While this one lives, it may not.
    pub(super) fn forbidding() -> Self {
        Self(IS_ALLOWED.replace(false))
    }
}

impl Drop for OpenTimesGuard {
    fn drop(&mut self) {
        IS_ALLOWED.set(self.0);
    }
}

/// Translates a condition whose placeholders are all in comparisons with `__time`.
pub(super) fn filter(table: Translator, condition: &Expr) -> Option<Filter> {
    match condition {
        _ if !IS_ALLOWED.get() => None,
        Expr::Alias(alias) => filter(table, &alias.expr),
        Expr::BinaryExpr(BinaryExpr { op: op @ (Operator::And | Operator::Or), .. }) => {
            let parts = split_binary(condition, *op).into_iter().map(|part| table.filter(part));
            let parts = parts.collect::<Option<Vec<_>>>()?;
            Some(if *op == Operator::And { template::all(parts) } else { template::any(parts) })
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if is_time(left) => comparison(table, *op, right),
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if is_time(right) => comparison(table, op.swap()?, left),
        _ => None,
    }
}

/// `__time op time`, where `time` is computed from one placeholder alone.
fn comparison(table: Translator, op: Operator, time: &Expr) -> Option<Filter> {
    let (from, to) = match op {
        Operator::Lt => (Unbounded, Excluded(Value::Null)),
        Operator::LtEq => (Unbounded, Included(Value::Null)),
        Operator::GtEq => (Included(Value::Null), Unbounded),
        Operator::Gt => (Excluded(Value::Null), Unbounded),
        _ => return None,
    };
    let mut slots = Vec::new();
    let of_time_column = time.clone().transform_up(|part| {
        let Expr::Placeholder(placeholder) = part else { return Ok(Transformed::no(part)) };
        let is_time = placeholder.field.as_ref().is_some_and(|it| *it.data_type() == ColumnType::Timestamp.arrow());
        slots.push(super::translate::slot(&placeholder).filter(|_| is_time));
        Ok(Transformed::yes(super::column(TIME)))
    });
    let ([Some(slot)], false) = (&slots[..], time.any_column_refs()) else { return None };
    let time = table.value(&of_time_column.ok()?.data).filter(|it| it.kind() == ColumnType::Timestamp)?;
    let Some(scan::Expr::Literal(Value::Long(_), _)) = evaluate(&time, 0, 0) else { return None };
    let arguments = vec![scan::Expr::Literal(Value::Long(*slot as i64), ColumnType::Long), time];
    Some(Filter::Range(scan::Expr::Call(Box::new(Call::new(OPEN, arguments, ColumnType::Timestamp, false))), from, to))
}

/// The literal that `value` gives if `__time` is `at`.
fn evaluate(value: &scan::Expr, at: Millis, depth: usize) -> Option<scan::Expr> {
    let literal = |time| Some(scan::Expr::Literal(Value::Long(time), ColumnType::Timestamp));
    match value {
        scan::Expr::Literal(..) => Some(value.clone()),
        scan::Expr::TimeFloor(grain) => literal(grain.floor(at)),
        scan::Expr::Call(_) if depth < MAX_DEPTH => {
            kernel::fold(value.map_children(&mut |it| evaluate(it, at, depth + 1), &mut |_| None)?)
        }
        _ => literal(at).filter(|_| value.is_time()),
    }
}

fn is_open(value: &scan::Expr) -> bool {
    matches!(value, scan::Expr::Call(call) if call.name == OPEN)
}

/// Whether the scan, or the condition that is to be its filter, has an open comparison.
pub(super) fn are_in(scan: &Scan, condition: &template::Condition) -> bool {
    let mut found = false;
    if IS_ALLOWED.get() {
        scan.walk(&mut |value| found |= is_open(value));
        condition.walk(&mut |value| found |= is_open(value));
    }
    found
}

/// The scan with the times that `slots` give. `None` if one is null or out of range, and the query must be planned with its values.
pub(super) fn bind(scan: &Scan, slots: &[Value]) -> Option<Scan> {
    scan.map_children(&mut |it| bind_value(it, slots, 0), &mut |it| bind_filter(it, slots, 0))
}

fn bind_value(value: &scan::Expr, slots: &[Value], depth: usize) -> Option<scan::Expr> {
    let depth = (depth < MAX_DEPTH && !is_open(value)).then_some(depth + 1)?;
    value.map_children(&mut |it| bind_value(it, slots, depth), &mut |it| bind_filter(it, slots, depth))
}

fn bind_filter(filter: &Filter, slots: &[Value], depth: usize) -> Option<Filter> {
    if let Filter::Range(open @ scan::Expr::Call(call), from, to) = filter
        && is_open(open)
    {
        let [scan::Expr::Literal(Value::Long(slot), _), time] = &call.arguments[..] else { return None };
        let Value::Long(at) = *slots.get(*slot as usize)? else { return None };
        // The scan may have been simplified for times since 1970.
        let time = Interval::new(0, Interval::ALL.to).contains(at).then(|| evaluate(time, at, 0))??;
        let scan::Expr::Literal(time @ Value::Long(_), kind) = time else { return None };
        let column = scan::Expr::Column(baton_types::Column { name: TIME.into(), kind });
        return Some(Filter::Range(column, from.as_ref().map(|_| time.clone()), to.as_ref().map(|_| time.clone())));
    }
    let depth = (depth < MAX_DEPTH).then_some(depth + 1)?;
    filter.map_children(&mut |it| bind_value(it, slots, depth), &mut |it| bind_filter(it, slots, depth))
}

//! Finds how far apart the times of a join's partners can be, as in `o.__time BETWEEN c.__time AND c.__time + INTERVAL '1' DAY`.

use super::Difference;
use datafusion::{
    arrow::datatypes::{DataType, TimeUnit},
    common::{Column, ScalarValue},
    logical_expr::{BinaryExpr, Expr, Join, LogicalPlan, Operator, utils::split_conjunction},
};

/// An expression as a column plus a constant.
fn shifted_column(expr: &Expr) -> Option<(&Column, i64)> {
    let long = |expr: &Expr| if let ScalarValue::Int64(value) = expr.as_literal()? { *value } else { None };
    let Expr::ScalarFunction(call) = expr else { return Some((expr.try_as_col()?, 0)) };
    let more = match (call.name(), &call.args[..]) {
        ("add_interval", [_, months, millis]) if long(months) == Some(0) => long(millis)?,
        ("add", [_, constant]) => long(constant)?,
        ("subtract", [_, constant]) => long(constant)?.checked_neg()?,
        _ => return None,
    };
    let (column, shift) = shifted_column(&call.args[0])?;
    Some((column, shift.checked_add(more)?))
}

/// The place of a column of longs or times.
fn place(column: &Column, input: &LogicalPlan) -> Option<usize> {
    let is_whole = |kind: &_| matches!(kind, DataType::Int64 | DataType::Timestamp(TimeUnit::Millisecond, _));
    input.schema().maybe_index_of_column(column).filter(|it| is_whole(input.schema().field(*it).data_type()))
}

fn difference(left: &Expr, op: Operator, right: &Expr, join: &Join) -> Option<Difference> {
    let ((left, left_shift), (right, right_shift)) = (shifted_column(left)?, shifted_column(right)?);
    let bound = Some(right_shift.checked_sub(left_shift)?);
    let (least, most) = match op {
        Operator::Eq => (bound, bound),
        Operator::Gt | Operator::GtEq => (bound, None),
        Operator::Lt | Operator::LtEq => (None, bound),
        _ => return None,
    };
    Some(Difference { columns: [place(left, &join.left)?, place(right, &join.right)?], least, most })
}

pub fn of(join: &Join) -> Vec<Difference> {
    let of_condition = |condition: &Expr| {
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return None };
        difference(left, *op, right, join).or_else(|| difference(right, op.swap()?, left, join))
    };
    let of_keys = join.on.iter().filter_map(|(left, right)| difference(left, Operator::Eq, right, join));
    of_keys.chain(join.filter.iter().flat_map(split_conjunction).filter_map(of_condition)).collect()
}

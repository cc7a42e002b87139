//! Forms of `GROUP BY`, `CASE` and window frames that DataFusion refuses, as the forms that it takes.

use super::{Rewriter, number};
use crate::parse;
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, CaseWhen, Expr, GroupByExpr, Select, WindowFrameBound, WindowFrameUnits, WindowSpec},
};
use std::mem;

/// More rows than any window is given, so a frame this far back is empty.
const BEYOND_ANY_WINDOW_ROWS: u64 = 1 << 40;

impl Rewriter<'_> {
    /// Gives each value of `WHEN a, b THEN ...` a branch of its own.
    pub(super) fn split_branches(&mut self, branches: &mut Vec<CaseWhen>) -> Result<()> {
        for CaseWhen { condition, result } in mem::take(branches) {
            let Expr::Tuple(values) = condition else {
                branches.push(CaseWhen { condition, result });
                continue;
            };
            for condition in values {
                branches.push(CaseWhen { condition, result: self.copy(&result)? });
            }
        }
        Ok(())
    }
}

/// `GROUP BY (a, b)` is `GROUP BY a, b`, and `GROUP BY ()` makes one group of all rows.
pub fn flatten_groups(select: &mut Select) -> Result<()> {
    let GroupByExpr::Expressions(groups, _) = &mut select.group_by else { return Ok(()) };
    if !groups.iter().any(|group| matches!(group, Expr::Tuple(_))) {
        return Ok(());
    }
    let keys = |group| if let Expr::Tuple(keys) = group { keys } else { vec![group] };
    *groups = mem::take(groups).into_iter().flat_map(keys).collect();
    if groups.is_empty() {
        // Without keys, only an aggregate tells DataFusion that the rows are grouped.
        let mut having = parse::expression("COUNT(*) >= 0")?;
        if let Some(own) = select.having.take() {
            having = Expr::BinaryOp { left: Box::new(own), op: ast::BinaryOperator::And, right: Box::new(having) };
        }
        select.having = Some(having);
    }
    Ok(())
}

/// As in Druid, `ROWS 2 FOLLOWING` starts at the current row, and a frame that starts after its end is empty.
pub fn mend_frame(window: &mut WindowSpec) {
    use WindowFrameBound::{CurrentRow, Following, Preceding};
    let Some(frame) = window.window_frame.as_mut().filter(|frame| frame.units == WindowFrameUnits::Rows) else {
        return;
    };
    let rows = |offset: &Expr| match offset {
        Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }) => digits.parse::<u64>().ok(),
        _ => None,
    };
    match (&frame.start_bound, &frame.end_bound) {
        (Following(Some(_)), None) => frame.end_bound = Some(mem::replace(&mut frame.start_bound, CurrentRow)),
        (Preceding(Some(near)), Some(Preceding(Some(far)))) | (Following(Some(far)), Some(Following(Some(near))))
            if rows(near).zip(rows(far)).is_some_and(|(near, far)| near < far) =>
        {
            frame.start_bound = Preceding(Some(Box::new(number(BEYOND_ANY_WINDOW_ROWS.to_string()))));
            frame.end_bound = Some(frame.start_bound.clone());
        }
        _ => {}
    }
}

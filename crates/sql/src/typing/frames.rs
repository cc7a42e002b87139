//! Makes a window's `RANGE` of days or months follow the calendar of the query's zone. DataFusion counts them in UTC, where
//! midnight on 1 March in Tokyo is still February.

use super::{Calendar, Type};
use crate::{error::unsupported, functions::time::WALL_ORDER};
use datafusion::{
    arrow::datatypes::IntervalMonthDayNano,
    common::{DFSchema, ScalarValue, tree_node::TreeNode},
    error::Result,
    logical_expr::{
        Expr, LogicalPlan, Window,
        WindowFrameBound::{Following, Preceding},
        expr::WindowFunctionParams,
    },
};
use std::{mem, sync::Arc};

impl Calendar {
    /// Orders the times of such a window by the wall clock. Dates are kept in that order already.
    pub(super) fn order_frame(self, window: &mut WindowFunctionParams, schema: &DFSchema) -> Result<()> {
        let offsets = [&window.window_frame.start_bound, &window.window_frame.end_bound].map(|bound| match bound {
            Preceding(ScalarValue::IntervalMonthDayNano(it)) | Following(ScalarValue::IntervalMonthDayNano(it)) => *it,
            _ => None,
        });
        let has = |test: &dyn Fn(&IntervalMonthDayNano) -> bool| offsets.iter().flatten().any(test);
        let [order] = &mut window.order_by[..] else { return Ok(()) };
        if self.zone.is_none()
            || !has(&|it| it.months != 0 || it.days != 0 && !self.is_druids)
            || Type::of_expr(&order.expr, schema) != Type::Time
        {
            return Ok(());
        }
        if has(&|it| it.nanoseconds != 0 || it.days != 0 && self.is_druids) {
            return Err(unsupported("in a time zone, a RANGE cannot mix days or months with shorter units"));
        }
        order.expr = self.call(WALL_ORDER, vec![mem::take(&mut order.expr)]);
        Ok(())
    }
}

pub(super) fn is_by_wall_clock(window: &Expr) -> bool {
    window.exists(|term| Ok(matches!(term, Expr::ScalarFunction(call) if call.name() == WALL_ORDER))).unwrap_or(true)
}

/// Gives each window a node of its own, since the windows of one node must have one order.
pub fn one_window_each(Window { input, window_expr, .. }: Window) -> Result<LogicalPlan> {
    let above = |below, expr| Window::try_new(vec![expr], below).map(|it| Arc::new(LogicalPlan::Window(it)));
    window_expr.into_iter().try_fold(input, above).map(Arc::unwrap_or_clone)
}

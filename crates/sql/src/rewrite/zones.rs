//! Writes `AT TIME ZONE` as a call. [`crate::typing`] chooses its direction.

use super::{Rewriter, arguments, string, take, text};
use crate::{
    error::unsupported,
    functions::time::{LOCAL_TIME, WITHOUT_ZONE},
    parse::grammar,
};
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, BinaryOperator, DataType, Expr, TimezoneInfo},
};

fn is_written_without_zone(time: &Expr) -> bool {
    match time {
        Expr::TypedString(ast::TypedString { data_type, .. }) | Expr::Cast { data_type, .. } => {
            matches!(data_type, DataType::Timestamp(_, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone))
        }
        Expr::Function(call) => call.name.to_string().eq_ignore_ascii_case("localtimestamp"),
        _ => false,
    }
}

impl Rewriter<'_> {
    /// Must run before the operands are rewritten, while a `TIMESTAMP` can still be told from a `TIMESTAMPTZ`.
    pub(super) fn rewrite_zone(&mut self, expr: &mut Expr) -> Result<()> {
        let (mut time, mut zone) = match expr {
            Expr::AtTimeZone { timestamp, time_zone } => (take(timestamp), take(time_zone)),
            Expr::Function(call) if call.name.to_string().eq_ignore_ascii_case("timezone") => {
                match &mut arguments(call)[..] {
                    [zone, time] => (take(time), take(zone)),
                    _ => return Ok(()),
                }
            }
            _ => return Ok(()),
        };
        if text(&zone).is_some_and(|it| it.eq_ignore_ascii_case("UTC")) {
            zone = string("UTC".into());
        }
        self.mark_times_without_zone(&mut time)?;
        *expr = grammar::call(LOCAL_TIME, [time, zone]);
        Ok(())
    }

    /// Elsewhere a `TIMESTAMP` is an instant. In this operand it is what it is in PostgreSQL: a reading of a clock.
    fn mark_times_without_zone(&self, operand: &mut Expr) -> Result<()> {
        let mut open = vec![operand];
        while let Some(time) = open.pop() {
            if is_written_without_zone(time) {
                *time = grammar::call(WITHOUT_ZONE, [take(time)]);
                continue;
            }
            match time {
                Expr::Nested(inner) => open.push(inner),
                Expr::BinaryOp { left, op: BinaryOperator::Plus | BinaryOperator::Minus, right } => {
                    open.extend([&mut **left, right])
                }
                Expr::Function(call) if call.name.to_string() != WITHOUT_ZONE => open.extend(arguments(call)),
                Expr::Case { conditions, else_result, .. } => {
                    open.extend(conditions.iter_mut().map(|it| &mut it.result).chain(else_result.as_deref_mut()))
                }
                // The plan cache has lifted a literal, and so the query is planned without it.
                Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. })
                    if name[1..].parse().is_ok_and(|number: usize| number > self.parameters.len()) =>
                {
                    return Err(unsupported("a literal before AT TIME ZONE must be known"));
                }
                _ => {}
            }
        }
        Ok(())
    }
}

//! The standard's ways to write an interval, such as `INTERVAL '1 2:30' DAY TO MINUTE` and `n * INTERVAL '1' DAY`.

use super::{Rewriter, string, take};
use crate::{durations, error::invalid, functions::calendar::Length};
use baton_types::time::DAY;
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, BinaryOperator, CeilFloorKind, DateTimeField, Expr, Interval, UnaryOperator},
};

/// The fields that a range such as `DAY TO SECOND` can span, each with the character that is written before it.
const FIELD_RUNS: [&[(&str, char)]; 2] =
    [&[("YEAR", ' '), ("MONTH", '-')], &[("DAY", ' '), ("HOUR", ' '), ("MINUTE", ':'), ("SECOND", ':')]];

/// The limit on one field of an interval, about 31,000 years. A double holds every whole number up to it exactly.
const MAX_FIELD_MILLIS: f64 = 1e15;

impl Rewriter<'_> {
    /// Must run before the operands of `expr` are rewritten, while an interval is still as the query wrote it.
    pub(super) fn rewrite_intervals(&mut self, expr: &mut Expr) -> Result<()> {
        // A multiple that is added to a time has been taken apart with its sum. Any other becomes a difference of times.
        if let Some((count, length)) = take_multiple(expr)? {
            if length.months != 0 {
                return Err(durations::no_fixed_length());
            }
            let form = "time_shift(millis_to_timestamp(0), $1, $2) - millis_to_timestamp(0)";
            *expr = Expr::Nested(self.expand(form, [string(period(length, 1)), count])?.into());
        }
        match expr {
            // In `FLOOR(t + INTERVAL '1' DAY TO DAY)` the parser has given `TO DAY` to the interval.
            Expr::Floor { expr, field } | Expr::Ceil { expr, field }
                if *field == CeilFloorKind::DateTimeField(DateTimeField::NoDateTime) =>
            {
                if let Some(unit) = trailing_interval(expr).and_then(|interval| interval.last_field.take()) {
                    *field = CeilFloorKind::DateTimeField(unit);
                }
            }
            Expr::BinaryOp { left, op: op @ (BinaryOperator::Plus | BinaryOperator::Minus), right } => {
                let sign = if *op == BinaryOperator::Minus { -1 } else { 1 };
                let shift = match take_multiple(right)? {
                    Some(multiple) => Some((left, multiple)),
                    None if sign == 1 => take_multiple(left)?.map(|multiple| (right, multiple)),
                    None => None,
                };
                if let Some((time, (count, length))) = shift {
                    let period = string(period(length, sign));
                    *expr = self.expand("time_shift($1, $2, $3)", [take(time), period, count])?;
                }
            }
            Expr::Interval(interval) => {
                if let Some(Length { months, millis, .. }) = literal_length(interval)? {
                    let text = match months {
                        0 if millis.abs() < DAY => format!("{millis} milliseconds"),
                        0 => format!("{} days {} milliseconds", millis / DAY, millis % DAY),
                        _ => format!("{months} months"),
                    };
                    *interval = Interval {
                        value: Box::new(string(text)),
                        leading_field: None,
                        leading_precision: None,
                        last_field: None,
                        fractional_seconds_precision: None,
                    };
                }
            }
            _ => {}
        }
        Ok(())
    }
}

fn trailing_interval(mut expr: &mut Expr) -> Option<&mut Interval> {
    loop {
        match expr {
            Expr::BinaryOp { right, .. } => expr = right,
            Expr::Interval(interval) => return Some(interval),
            _ => return None,
        }
    }
}

/// Writes a length as an ISO 8601 period. The period has no days, because an interval's days last 24 hours in any zone.
fn period(Length { months, millis, .. }: Length, sign: i64) -> String {
    format!("P{}MT{}S", sign * months, (sign * millis) as f64 / 1e3)
}

/// Takes `n * INTERVAL '1' DAY` or `INTERVAL n DAY` apart, into the count and what is counted. Leaves anything else as it is.
fn take_multiple(mut expr: &mut Expr) -> Result<Option<(Expr, Length)>> {
    while let Expr::Nested(inner) = expr {
        expr = inner;
    }
    Ok(match expr {
        Expr::BinaryOp { left, op: BinaryOperator::Multiply, right } => match (&mut **left, &mut **right) {
            (Expr::Interval(interval), count) | (count, Expr::Interval(interval)) => {
                let length = match (literal_length(interval)?, literal_text(&interval.value)) {
                    (None, Some((_, text))) => Some(in_hours(Length::in_words(text)?)),
                    (length, _) => length,
                };
                length.map(|length| (take(count), length))
            }
            _ => None,
        },
        Expr::Interval(Interval { value, leading_field: Some(unit), last_field: None, .. })
            if literal_text(value).is_none() =>
        {
            Some((take(value), in_hours(Length::unit(&unit.to_string())?)))
        }
        _ => None,
    })
}

fn in_hours(length: Length) -> Length {
    let millis = length.millis + length.days * DAY;
    Length { months: length.months, millis, ..Length::default() }
}

/// The sign that stands before a literal, and its text.
fn literal_text(value: &Expr) -> Option<(i64, &str)> {
    match value {
        Expr::Value(literal) => match &literal.value {
            ast::Value::SingleQuotedString(text) | ast::Value::Number(text, _) => Some((1, text)),
            _ => None,
        },
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => literal_text(expr).map(|(sign, text)| (-sign, text)),
        _ => None,
    }
}

/// The length of a literal with a unit after it. `None` for others, such as `INTERVAL '1 day'`, which DataFusion reads.
fn literal_length(interval: &Interval) -> Result<Option<Length>> {
    let (Some((sign, text)), Some(first)) = (literal_text(&interval.value), &interval.leading_field) else {
        return Ok(None);
    };
    let first = first.to_string();
    let (sign, text) = text.trim().strip_prefix('-').map_or((sign, text.trim()), |text| (-sign, text));
    let fields = match &interval.last_field {
        Some(last) => split_fields(text, &first, &last.to_string()),
        // DataFusion reads these too: units below a millisecond, and fractions of months.
        None if !Length::unit(&first).is_ok_and(|unit| unit.months == 0 || !text.contains('.')) => return Ok(None),
        None => Some(vec![(first.as_str(), text)]),
    };
    let add = |total: Length, (name, count): (&str, &str)| {
        let unit = in_hours(Length::unit(name).ok()?);
        let (months, millis) = match count.parse::<u32>() {
            _ if unit.months == 0 => {
                let millis = (count.parse::<f64>().ok()? * unit.millis as f64).round();
                (0, (0.0..MAX_FIELD_MILLIS).contains(&millis).then_some(millis as i64)?)
            }
            count => (unit.months * i64::from(count.ok()?), 0),
        };
        Some(Length { months: total.months + sign * months, millis: total.millis + sign * millis, ..total })
    };
    let length = fields.and_then(|fields| fields.into_iter().try_fold(Length::default(), add));
    length.map(Some).ok_or_else(|| invalid(format!("{interval} is not an interval; write it like INTERVAL '2' HOUR")))
}

/// Pairs each field from `first` to `last` with its part of `text`.
fn split_fields<'t>(mut text: &'t str, first: &str, last: &str) -> Option<Vec<(&'static str, &'t str)>> {
    let run = FIELD_RUNS.iter().find_map(|run| {
        let place = |field| run.iter().position(|(name, _)| *name == field);
        run.get(place(first)?..=place(last)?)
    })?;
    let mut fields = Vec::new();
    for pair in run.windows(2) {
        let (count, rest) = text.split_once(pair[1].1)?;
        fields.push((pair[0].0, count));
        text = rest;
    }
    fields.push((run.last()?.0, text));
    Some(fields)
}

//! The standard's ways to write an interval, such as `INTERVAL '1 2:30' DAY TO MINUTE` and `n * INTERVAL '1' DAY`.

use super::{Rewriter, string, take};
use crate::{
    error::{invalid, unsupported},
    functions::{TYPED_CASE, calendar::Length},
    parse::grammar,
    typing::intervals::{NANOS_PER_MILLI, in_words, round_to_micros},
};
use baton_types::time::DAY;
use datafusion::{
    arrow::datatypes::IntervalMonthDayNano,
    error::Result,
    sql::sqlparser::ast::{
        self, BinaryOperator, CeilFloorKind, DateTimeField, Expr, FunctionArg, FunctionArgExpr, Interval,
        UnaryOperator,
        WindowFrameBound::{Following, Preceding},
    },
};
use std::mem;

/// The fields that a range such as `DAY TO SECOND` can span, each with the character that is written before it.
const FIELD_RUNS: [&[(&str, char)]; 2] =
    [&[("YEAR", ' '), ("MONTH", '-')], &[("DAY", ' '), ("HOUR", ' '), ("MINUTE", ':'), ("SECOND", ':')]];

/// The limit on one field of an interval, about 31,000 years. A double holds every whole number up to it exactly.
const MAX_FIELD_MILLIS: f64 = 1e15;

impl Rewriter<'_> {
    /// Must run before the operands of `expr` are rewritten, while an interval is still as the query wrote it.
    pub(super) fn rewrite_intervals(expr: &mut Expr) {
        match expr {
            // In `FLOOR(t + INTERVAL '1' DAY TO DAY)` the parser has given `TO DAY` to the interval.
            Expr::Floor { expr, field } | Expr::Ceil { expr, field }
                if *field == CeilFloorKind::DateTimeField(DateTimeField::NoDateTime) =>
            {
                if let Some(unit) = trailing_interval(expr).and_then(|interval| interval.last_field.take()) {
                    *field = CeilFloorKind::DateTimeField(unit);
                }
            }
            // `INTERVAL n DAY` is `n * INTERVAL '1' DAY`.
            Expr::Interval(Interval { value, leading_field: Some(_), last_field: None, .. })
                if literal_text(value).is_none() =>
            {
                let count = mem::replace(value, string("1".into()).into());
                *expr = Expr::BinaryOp { left: count, op: BinaryOperator::Multiply, right: take(expr).into() };
            }
            _ => {}
        }
    }

    /// Writes an interval, times `sign`, in words that DataFusion reads as we do, and in a call that gives it its type. DataFusion would
    /// give a sign to the first part alone, and in a window's frame it would take a last number without a unit for months.
    pub(super) fn typed_interval(&self, interval: Interval, sign: i64) -> Result<Expr> {
        let Some((own_sign, text)) = literal_text(&interval.value) else {
            return Err(unsupported(
                "an interval is written like INTERVAL '2 hours', INTERVAL '2' HOUR or INTERVAL n HOUR",
            ));
        };
        // The parser also makes an interval of the offset in `RANGE '5' PRECEDING`, which may be that of a number.
        if (sign, own_sign, &interval.leading_field) == (1, 1, &None) && text.trim().parse::<f64>().is_ok() {
            return Ok(grammar::call(TYPED_CASE, [Expr::Interval(interval)]));
        }
        let IntervalMonthDayNano { months, mut days, nanoseconds } = literal(&interval, sign * own_sign, text)?;
        let mut nanoseconds = i128::from(nanoseconds);
        // Hours make days only where those are the same.
        let is_short = |unit: &DateTimeField| Length::unit(&unit.to_string()).is_ok_and(|it| it.millis != 0);
        if self.calendar.has_uneven_days() && interval.leading_field.as_ref().is_some_and(is_short) {
            nanoseconds += i128::from(mem::take(&mut days)) * i128::from(DAY * NANOS_PER_MILLI);
        }
        if i64::try_from(nanoseconds).is_err() {
            return Err(invalid(format!("{interval} is too long; write it in days")));
        }
        Ok(grammar::call(TYPED_CASE, [of_words(format!("{months} months {days} days {nanoseconds} nanoseconds"))]))
    }
}

/// The interval inside what [`Rewriter::typed_interval`] gave.
pub(super) fn bare(typed: &Expr) -> Option<&Interval> {
    let Expr::Function(ast::Function { name, args: ast::FunctionArguments::List(list), .. }) = typed else {
        return None;
    };
    let [FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Interval(interval)))] = &list.args[..] else { return None };
    (name.to_string() == TYPED_CASE).then_some(interval)
}

/// DataFusion takes only literals as the offsets of a frame.
pub(super) fn bare_offsets(window: &mut ast::WindowSpec) {
    let Some(frame) = &mut window.window_frame else { return };
    for bound in [&mut frame.start_bound].into_iter().chain(&mut frame.end_bound) {
        if let Preceding(Some(offset)) | Following(Some(offset)) = bound
            && let Some(interval) = bare(offset)
        {
            **offset = Expr::Interval(interval.clone());
        }
    }
}

fn of_words(words: String) -> Expr {
    Expr::Interval(Interval {
        value: Box::new(string(words)),
        leading_field: None,
        leading_precision: None,
        last_field: None,
        fractional_seconds_precision: None,
    })
}

/// Whether the unit is a millisecond or more, and the count is no fraction of months.
fn is_countable(unit: &str, count: &str) -> bool {
    Length::unit(unit).is_ok_and(|it| it.months == 0 || !count.contains('.'))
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

/// The value of `interval`, whose literal has this text, times `sign`.
fn literal(interval: &Interval, sign: i64, text: &str) -> Result<IntervalMonthDayNano> {
    let wrong = || invalid(format!("{interval} is not an interval; write it like INTERVAL '2' HOUR"));
    let value = match (interval.leading_field.as_ref().map(ToString::to_string), &interval.last_field) {
        (None, _) => in_words(text)?,
        (Some(first), Some(last)) => {
            sum_of_fields(text, |text| split_fields(text, &first, &last.to_string())).ok_or_else(wrong)?
        }
        (Some(unit), None) if is_countable(&unit, text) => {
            sum_of_fields(text, |text| Some(vec![(&unit, text)])).ok_or_else(wrong)?
        }
        // These are units below a millisecond, and fractions of months.
        (Some(unit), None) => in_words(&format!("{text} {unit}"))?,
    };
    if sign < 0 { value.checked_neg().ok_or_else(wrong) } else { Ok(value) }
}

/// Adds up the units and counts into which `split` cuts a literal. A minus before the first field is that of all.
fn sum_of_fields<'t>(
    text: &'t str,
    split: impl Fn(&'t str) -> Option<Vec<(&'t str, &'t str)>>,
) -> Option<IntervalMonthDayNano> {
    let (sign, text) = text.trim().strip_prefix('-').map_or((1, text.trim()), |text| (-1, text));
    let (mut months, mut millis, mut nanos) = (0, 0, 0);
    for (name, count) in split(text)? {
        let unit = in_hours(Length::unit(name).ok()?);
        if unit.months != 0 {
            months += unit.months * i64::from(count.parse::<u32>().ok()?);
            continue;
        }
        let product = count.parse::<f64>().ok()? * unit.millis as f64;
        millis += (0.0..MAX_FIELD_MILLIS).contains(&product).then_some(product.round() as i64)?;
        // A smaller fraction is only the error of the product.
        let fraction = product - product.round();
        if fraction.abs() > 2.0 * f64::EPSILON * product {
            nanos += round_to_micros((fraction * NANOS_PER_MILLI as f64).round() as i64);
        }
    }
    let (days, nanos) = (millis / DAY, millis % DAY * NANOS_PER_MILLI + nanos);
    Some(IntervalMonthDayNano::new((sign * months).try_into().ok()?, (sign * days).try_into().ok()?, sign * nanos))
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

//! Recognises buckets of time that are written as arithmetic, as in `TIMESTAMP_TO_MILLIS(__time) / 60000 * 60000`.
//!
//! Such a key stays as it is written, but reads the start of the row's bucket in place of its time. Summaries then
//! serve it, as they serve `TIME_FLOOR`. This holds only from 1970 on: dividing longs rounds towards zero, and most
//! zones once had offsets that were not whole minutes.

use crate::functions::calendar::Length;
use baton_types::{
    Grain, Interval, Level, Millis, TIME, Value,
    scan::{Call, Expr, Operator, Output, Scan},
    time::{DAY, HOUR, MINUTE, Period, SECOND},
};

/// A scan that gives the same result for rows from 1970 on but reads their times at a coarser grain, if there is one.
pub fn coarser_since_1970(scan: &Scan) -> Option<Scan> {
    let Output::Groups { keys, aggregates } = &scan.output else { return None };
    let mut coarser = keys.clone();
    coarser.iter_mut().for_each(coarsen_buckets);
    if coarser == *keys {
        return None;
    }
    Some(Scan { output: Output::Groups { keys: coarser, aggregates: aggregates.clone() }, ..scan.clone() })
}

fn coarsen_buckets(value: &mut Expr) {
    match bucket_length(value) {
        Some(length) if length > SECOND => coarsen(value, &Grain::every(length)),
        _ => operands(value).into_iter().for_each(coarsen_buckets),
    }
}

/// Makes calls and arithmetic read the row's time in buckets of `grain`.
pub fn coarsen(value: &mut Expr, grain: &Grain) {
    if is_time(value) || matches!(value, Expr::TimeFloor(_)) {
        *value = Expr::TimeFloor(grain.clone());
    } else {
        operands(value).into_iter().for_each(|operand| coarsen(operand, grain));
    }
}

fn operands(value: &mut Expr) -> Vec<&mut Expr> {
    match value {
        Expr::Call(call) => call.arguments.iter_mut().collect(),
        Expr::Arithmetic(left, _, right) => vec![left, right],
        Expr::ToDouble(long) => vec![long],
        _ => Vec::new(),
    }
}

fn is_time(value: &Expr) -> bool {
    matches!(value, Expr::Column(column) if column.name == TIME)
}

/// The length of the buckets in each of which `value` is the same, if it is one of the usual forms.
fn bucket_length(value: &Expr) -> Option<Millis> {
    match value {
        // As in `seconds - seconds % 60`.
        Expr::Arithmetic(count, Operator::Subtract, rest) => match &**rest {
            Expr::Arithmetic(same, Operator::Remainder, divisor) if same == count => longer(unit(count)?, divisor),
            _ => None,
        },
        // As in `FLOOR(seconds / 60.0)`. The counts are too small for a quotient to round up to a whole number.
        Expr::Call(call) if call.name == "floor" => match &call.arguments[..] {
            [Expr::Arithmetic(count, Operator::Divide, divisor)] => match &**count {
                Expr::ToDouble(count) => longer(unit(count)?, divisor),
                _ => None,
            },
            _ => None,
        },
        Expr::Call(call) if call.name == "date_trunc" => shifted_bucket_length(call),
        _ => unit(value),
    }
}

/// For `DATE_TRUNC('week', __time + INTERVAL '1 day')` in a zone, which is how Metabase starts weeks on Sunday.
/// Its value is not that of any [`Grain`], but its buckets consist of whole hours or minutes.
fn shifted_bucket_length(truncation: &Call) -> Option<Millis> {
    let [Expr::Literal(Value::String(unit), _), Expr::Call(shift)] = &truncation.arguments[..] else { return None };
    let by = match (shift.name.as_str(), &shift.arguments[..]) {
        _ if !is_time(shift.arguments.first()?) => return None,
        ("add_interval", [_, Expr::Literal(Value::Long(0), _), Expr::Literal(Value::Long(millis), _)]) => *millis,
        ("time_shift", [_, Expr::Literal(Value::String(period), _), Expr::Literal(Value::Long(days), _)])
            if period == "P1D" && shift.zone == truncation.zone =>
        {
            days.checked_mul(DAY)?.min(0)
        }
        _ => return None,
    };
    let grain = Length::unit(unit).ok()?.grain(None, truncation.zone).ok()?;
    let shifted_times = Interval::new(by, Interval::ALL.to);
    let mut levels = [(Level::Hour, HOUR), (Level::Minute, MINUTE)].into_iter();
    levels.find(|(level, length)| by % length == 0 && grain.is_made_of(*level, shifted_times)).map(|(_, length)| length)
}

/// If `value` counts the whole units from 1970 to the row's time, the length of one.
fn unit(value: &Expr) -> Option<Millis> {
    match value {
        Expr::Call(call) if call.name == "timestamp_to_millis" && is_time(&call.arguments[0]) => Some(1),
        Expr::Arithmetic(count, Operator::Divide, divisor) => match floor_since_1970(count) {
            // As in `seconds * 1000 / 60000`. The product moves in steps of a second, so the divisor must too.
            Some((grain, 1)) if is_by_second(grain) => longer(1, divisor).filter(|length| length % SECOND == 0),
            _ => longer(unit(count)?, divisor),
        },
        _ => floor_in_seconds(value).filter(|grain| is_by_second(grain)).map(|_| SECOND),
    }
}

fn is_by_second(grain: &Grain) -> bool {
    grain.period == Period::Fixed { length: SECOND, origin: 0 }
}

/// `unit` times a literal that is a positive whole number.
fn longer(unit: Millis, times: &Expr) -> Option<Millis> {
    let times = match *times {
        Expr::Literal(Value::Long(times), _) => times,
        Expr::Literal(Value::Double(times), _) if times.fract() == 0.0 => times as i64,
        _ => return None,
    };
    unit.checked_mul(times).filter(|length| (1..=Interval::ALL.length()).contains(length))
}

/// If `value` is the start of the row's bucket in seconds or milliseconds since 1970: those buckets, and the length of that unit.
pub fn floor_since_1970(value: &Expr) -> Option<(&Grain, Millis)> {
    match value {
        Expr::Arithmetic(left, Operator::Multiply, right) => match (&**left, &**right) {
            (seconds, Expr::Literal(Value::Long(SECOND), _)) | (Expr::Literal(Value::Long(SECOND), _), seconds) => {
                Some((floor_in_seconds(seconds)?, 1))
            }
            _ => None,
        },
        _ => Some((floor_in_seconds(value)?, SECOND)),
    }
}

/// If `value` is the start of the row's bucket in seconds since 1970, and that is a whole number, those buckets.
fn floor_in_seconds(value: &Expr) -> Option<&Grain> {
    let Expr::Call(call) = value else { return None };
    let [Expr::TimeFloor(grain), Expr::Literal(Value::String(field), _)] = &call.arguments[..] else { return None };
    let is_whole = match grain.period {
        Period::Fixed { length, origin } => length % SECOND == 0 && origin % SECOND == 0,
        Period::Months(_) => true,
    };
    (call.name == "time_extract" && field.eq_ignore_ascii_case("EPOCH") && is_whole).then_some(grain)
}

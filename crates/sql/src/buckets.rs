//! Recognises buckets of time that are written as arithmetic, as in `TIMESTAMP_TO_MILLIS(__time) / 60000 * 60000`.
//!
//! Such a key stays as it is written, but reads the start of the row's bucket in place of its time. Summaries then
//! serve it, as they serve `TIME_FLOOR`. Dividing longs rounds towards zero, so this holds only from 1970 on.

use baton_types::{
    Grain, Interval, Millis, TIME, Value,
    scan::{Expr, Operator, Output, Scan},
    time::{Period, SECOND},
};

/// The same scan for rows from 1970 on, if that needs less of their times.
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
        _ => unit(value),
    }
}

/// If `value` counts the whole units from 1970 to the row's time, the length of one.
fn unit(value: &Expr) -> Option<Millis> {
    match value {
        Expr::Call(call) if call.name == "timestamp_to_millis" && is_time(&call.arguments[0]) => Some(1),
        Expr::Arithmetic(count, Operator::Divide, divisor) => longer(unit(count)?, divisor),
        _ => {
            let seconds = Period::Fixed { length: SECOND, origin: 0 };
            floor_in_seconds(value).filter(|grain| grain.period == seconds).map(|_| SECOND)
        }
    }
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

/// If `value` is the start of the row's bucket in seconds since 1970, and that is a whole number, those buckets.
pub fn floor_in_seconds(value: &Expr) -> Option<&Grain> {
    let Expr::Call(call) = value else { return None };
    let [Expr::TimeFloor(grain), Expr::Literal(Value::String(field), _)] = &call.arguments[..] else { return None };
    let is_whole = match grain.period {
        Period::Fixed { length, origin } => length % SECOND == 0 && origin % SECOND == 0,
        Period::Months(_) => true,
    };
    (call.name == "time_extract" && field.eq_ignore_ascii_case("EPOCH") && is_whole).then_some(grain)
}

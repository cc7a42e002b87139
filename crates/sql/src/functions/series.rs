//! The values of `GENERATE_SERIES`, as an array's canonical text. The rewriter puts an `UNNEST` around the call.

use super::{
    calendar::{self, Length},
    scalar::{Call, Definition, define},
};
use crate::error::{invalid, too_large};
use baton_types::{
    ColumnType::{Long, String as Text},
    Value, json,
    time::DAY,
};
use datafusion::error::Result;
use std::iter::successors;

/// The planner turns a call of this into one of [`OF_TIMES`] if its arguments are times.
pub const OF_LONGS: &str = "series_of_longs";
/// Its arguments are the start, the end, and the step's months, days and milliseconds.
pub const OF_TIMES: &str = "series_of_times";

/// With so many values, a series is about as long as the longest computed string.
const MAX_VALUES: usize = 65_535;
/// The longest text of a series.
pub const MAX_BYTES: usize = (MAX_VALUES + 1) * "-9223372036854775808,".len();

pub const FUNCTIONS: &[Definition] = &[define(OF_LONGS, &[Long], 3..=3, Text, |c| {
    up_to(c.long(1), c.long(2), successors(Some(c.long(0)), |it| it.checked_add(c.long(2))))
})];

/// As in PostgreSQL, each step is added to the value before, so 31 January leads to 28 February and then to 28 March.
pub fn of_times(call: &Call) -> Result<Value> {
    let (start, end, zone) = (call.time(0)?, call.time(1)?, call.query_zone());
    let step = Length { months: call.long(2), days: call.long(3), millis: call.long(4), weeks: 0 };
    let signs = [step.months, step.days, step.millis].map(i64::signum);
    if signs.contains(&1) && signs.contains(&-1) {
        return Err(invalid("the parts of the step of GENERATE_SERIES must have one sign"));
    }
    let direction = signs.iter().sum();
    if step.millis != 0 {
        return up_to(end, direction, successors(Some(start), |&time| step.add_to(time, 1, zone).ok()));
    }
    // Counted on the wall clock, a day that starts at one o'clock does not shift the days after it, and the values stay those of `DATE_TRUNC`.
    let walls = successors(Some(calendar::wall_time(start, zone)), |&wall| step.add_to(wall, 1, None).ok());
    let zone = zone.unwrap_or_default();
    let unless_skipped = |wall| Some(zone.instant(wall)).filter(|&time| zone.wall(time) - wall < DAY);
    up_to(end, direction, [start].into_iter().chain(walls.skip(1).filter_map(unless_skipped)))
}

fn up_to(end: i64, direction: i64, values: impl Iterator<Item = i64>) -> Result<Value> {
    if direction == 0 {
        return Err(invalid("the step of GENERATE_SERIES cannot be zero"));
    }
    let within = values.take_while(|&value| if direction > 0 { value <= end } else { value >= end });
    let values: Vec<_> = within.take(MAX_VALUES + 1).collect();
    if values.len() > MAX_VALUES {
        return Err(too_large(format!("GENERATE_SERIES gives at most {MAX_VALUES} values; take longer steps")));
    }
    Ok(Value::String(json::array(values.iter().map(i64::to_string))))
}

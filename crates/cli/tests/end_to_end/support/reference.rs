//! The rows that the table must have, in SQLite.

use super::rows::{COLUMNS, DAY, HOUR, MINUTE, SECOND};
use chrono::{DateTime, Datelike, NaiveDate};
use chrono_tz::Tz;
use rusqlite::{
    Connection, Error, Result,
    functions::{Aggregate, Context, FunctionFlags},
    params_from_iter,
    types::Value as Cell,
};
use serde_json::{Map, Value};
use std::cell::RefCell;

type Answer = Result<Vec<Vec<Value>>, Overflow>;

pub struct Reference {
    sqlite: Connection,
    columns: Vec<&'static str>,
    /// The last query and its answer, since each is asked in several modes.
    last: RefCell<Option<(String, Answer)>>,
}

/// A sum of longs that does not fit one.
#[derive(Clone, Debug)]
pub struct Overflow;

impl Reference {
    pub fn new() -> Self {
        let sqlite = Connection::open_in_memory().unwrap();
        let pure = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DETERMINISTIC;
        let truncate = |call: &mut Context| Ok(date_trunc(call.get_raw(0).as_str()?, call.get(1)?));
        sqlite.create_scalar_function("date_trunc", 2, pure, truncate).unwrap();
        let floor = |call: &mut Context| {
            Ok(time_floor(call.get(0)?, call.get_raw(1).as_str()?, call.get_raw(3).as_str()?.parse().unwrap()))
        };
        sqlite.create_scalar_function("time_floor", 4, pure, floor).unwrap();
        sqlite.create_aggregate_function("sum", 1, pure, ExactSum).unwrap();
        sqlite.execute_batch("PRAGMA case_sensitive_like = ON; CREATE TABLE log (part, position)").unwrap();
        let mut reference = Self { sqlite, columns: Vec::new(), last: RefCell::default() };
        COLUMNS.iter().for_each(|(column, _)| reference.add_column(column));
        reference
    }

    pub fn add_column(&mut self, name: &'static str) {
        self.execute(&format!("ALTER TABLE log ADD COLUMN {name}"));
        self.columns.push(name);
    }

    pub fn execute(&self, sql: &str) {
        self.last.take();
        self.sqlite.execute_batch(&sql.replace('@', "")).unwrap();
    }

    /// Rows that were loaded have no partition and offset.
    pub fn insert<'a>(&self, rows: impl IntoIterator<Item = (Option<(u32, u64)>, &'a Value)>) {
        self.last.take();
        let places = ", ?".repeat(self.columns.len());
        let mut insert = self.sqlite.prepare(&format!("INSERT INTO log VALUES (?, ?{places})")).unwrap();
        for (place, row) in rows {
            let place = [place.map(|it| i64::from(it.0)), place.map(|it| it.1 as i64)].map(Cell::from);
            let cells = self.columns.iter().map(|column| match &row[column] {
                Value::String(text) => Cell::Text(text.clone()),
                Value::Bool(flag) => Cell::from(*flag),
                other => other.as_i64().map_or(other.as_f64().into(), Cell::Integer),
            });
            insert.execute(params_from_iter(place.into_iter().chain(cells))).unwrap();
        }
    }

    /// The answer over the loaded rows and the log up to `offsets`. Times and booleans come as numbers.
    pub fn answer(&self, sql: &str, offsets: &Map<String, Value>) -> Answer {
        let ends: String =
            offsets.iter().map(|(part, end)| format!(" OR part = {part} AND position < {end}")).collect();
        let table = format!("SELECT {} FROM log WHERE part IS NULL{ends}", self.columns.join(", "));
        let sql = sql.replace('@', "").replace("APPROX_COUNT_DISTINCT(", "COUNT(DISTINCT ");
        let (sql, mut last) = (format!("WITH t AS ({table}) {sql}"), self.last.borrow_mut());
        last.take_if(|(asked, _)| *asked != sql);
        last.get_or_insert_with(|| (sql.clone(), self.query(&sql))).1.clone()
    }

    fn query(&self, sql: &str) -> Answer {
        let mut statement = self.sqlite.prepare(sql).unwrap();
        let width = statement.column_count();
        let json = |cell| match cell {
            Cell::Integer(long) => Value::from(long),
            Cell::Real(double) => Value::from(double),
            Cell::Text(text) => Value::from(text),
            Cell::Null | Cell::Blob(_) => Value::Null,
        };
        let rows = statement.query_map([], |row| (0..width).map(|i| row.get(i).map(json)).collect()).unwrap();
        rows.collect::<Result<_>>().map_err(|error| {
            assert!(error.to_string().contains("overflow"), "SQLite fails on {sql}: {error}");
            Overflow
        })
    }
}

fn date_trunc(unit: &str, time: i64) -> i64 {
    let date = DateTime::from_timestamp_millis(time).unwrap().date_naive();
    let first_of = |month0: u32| {
        let first = NaiveDate::from_ymd_opt(date.year(), month0 + 1, 1).unwrap();
        i64::from(first.to_epoch_days()) * DAY
    };
    let floor = |length: i64| time - time.rem_euclid(length);
    match unit {
        "second" => floor(SECOND),
        "minute" => floor(MINUTE),
        "hour" => floor(HOUR),
        "day" => floor(DAY),
        "week" => floor(DAY) - i64::from(date.weekday().num_days_from_monday()) * DAY,
        "month" => first_of(date.month0()),
        "quarter" => first_of(date.month0() / 3 * 3),
        _ => first_of(0),
    }
}

/// For days and longer, in zones whose clocks never change at midnight.
fn time_floor(time: i64, period: &str, zone: Tz) -> i64 {
    let unit = match period {
        "P1D" => "day",
        "P1W" => "week",
        "P1M" => "month",
        _ => "year",
    };
    let on_the_wall = DateTime::from_timestamp_millis(time).unwrap().with_timezone(&zone).naive_local();
    let midnight = DateTime::from_timestamp_millis(date_trunc(unit, on_the_wall.and_utc().timestamp_millis())).unwrap();
    midnight.naive_utc().and_local_timezone(zone).unwrap().timestamp_millis()
}

/// SQLite's own fails if the sum overflows on the way, which depends on the order of the rows.
struct ExactSum;

type Sums = (Option<i128>, Option<f64>);

impl Aggregate<Sums, Cell> for ExactSum {
    fn init(&self, _: &mut Context<'_>) -> Result<Sums> {
        Ok((None, None))
    }

    fn step(&self, call: &mut Context<'_>, (longs, doubles): &mut Sums) -> Result<()> {
        match call.get(0)? {
            Cell::Integer(long) => *longs.get_or_insert(0) += i128::from(long),
            Cell::Real(double) => *doubles.get_or_insert(0.0) += double,
            _ => {}
        }
        Ok(())
    }

    fn finalize(&self, _: &mut Context<'_>, sums: Option<Sums>) -> Result<Cell> {
        match sums.unwrap_or_default() {
            (longs, Some(doubles)) => Ok(Cell::Real(doubles + longs.unwrap_or(0) as f64)),
            (Some(longs), None) => {
                longs.try_into().map(Cell::Integer).map_err(|_| Error::UserFunctionError("overflow".into()))
            }
            (None, None) => Ok(Cell::Null),
        }
    }
}

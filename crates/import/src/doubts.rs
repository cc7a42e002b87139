//! Whether a file's first values could be meant otherwise than the table would read them. A load then asks.

use crate::infer::times::{FORMATS, TimeFormat};
use crate::{
    input::{Fields, Format, Input, NullMarkers, field_of, is_moved},
    sample::Sample,
};
use arrow_array::{
    ArrayRef, RecordBatch,
    cast::AsArray,
    types::{Int64Type, TimestampMillisecondType},
};
use arrow_schema::DataType;
use baton_types::{
    ColumnType, Interval, Millis, TIME, TableSpec, Value,
    convert::PLAUSIBLE_TIMES,
    scan::{Expr, Operator},
    shaping::{DeclaredColumn, Origin, PathStep},
    time::DAY,
};
use std::{collections::BTreeMap, ops::Range};

/// As seconds, the years 2008 to 2039. As milliseconds, twelve days of January 1970.
const LIKELY_SECONDS: Range<Millis> = 1_200_000_000..2_200_000_000;

/// The functions of one string of which any combination changes nothing the second time.
const NORMALISING: [&str; 5] = ["lower", "upper", "btrim", "ltrim", "rtrim"];
/// Further functions that change nothing if they are applied to their own result, with the same other arguments.
const IDEMPOTENT: [&str; 11] =
    ["abs", "ceil", "coalesce", "floor", "greatest", "least", "left", "nullif", "right", "round", "time_floor"];

/// What `spec` would store of the file's first records. `None` if it cannot read one of them.
fn first_rows(input: &Input, spec: &TableSpec, nulls: &NullMarkers) -> Option<RecordBatch> {
    let sample = Sample::File { input: input.clone(), is_whole: true, nulls: nulls.clone() };
    sample.stored_rows(spec, None).ok().filter(|it| it.tally.rejections.is_empty()).map(|it| it.rows)
}

/// The values of a column of longs or strings, without its nulls.
fn values(column: &ArrayRef) -> Vec<Value> {
    let longs = column.as_primitive_opt::<Int64Type>().into_iter().flatten().flatten().map(Value::Long);
    let strings = column.as_string_opt::<i32>().into_iter().flatten().flatten();
    longs.chain(strings.map(|text| Value::String(text.into()))).collect()
}

/// A reason to think that the file has the table's rows, if reading it as events would change them. Another tool may have
/// rewritten an export, so a file with the fields of rows counts as events only if it has a value that no row can have, or if its
/// values tell nothing and its times are numbers.
pub fn of_rows(input: &Input, fields: &Fields, spec: &TableSpec, nulls: &NullMarkers) -> Option<String> {
    if let Some(doubt) = fields.doubt(spec) {
        return Some(doubt);
    }
    let formula = |name: &str| spec.formulas.iter().find(|it| it.column.as_deref() == Some(name)).map(|it| &it.value);
    let changes_again = |column: &&DeclaredColumn| {
        is_moved(spec, column) || formula(&column.name).is_some_and(|it| !is_idempotent(it, &column.name))
    };
    let changed = spec.columns.queryable().find(changes_again).filter(|_| fields.are_those_of_rows(spec))?;
    let own = spec.for_own_rows();
    let rows = first_rows(input, &own, nulls).filter(|rows| rows.num_rows() > 0)?;
    let signs = |column: &DeclaredColumn| {
        let is_searched = is_moved(spec, column) && column.kind == ColumnType::String;
        let is_of_a_row = |value: &Value| match value {
            Value::String(text) if is_searched && text.starts_with(['{', '[']) => Some(false),
            _ => formula(&column.name).filter(|_| !column.kind.is_nested()).and_then(|it| has_mark(it, value)),
        };
        rows.column_by_name(&column.name).map(values).unwrap_or_default().iter().filter_map(is_of_a_row).collect()
    };
    let signs_of_rows: Vec<Vec<bool>> = spec.columns.queryable().map(signs).collect();
    let shows_events = signs_of_rows.iter().flatten().any(|is_of_a_row| !is_of_a_row);
    let has_marks =
        spec.columns.queryable().zip(&signs_of_rows).any(|(it, signs)| changes_again(&it) && !signs.is_empty());
    // An export's times are never numbers, and most tools that rewrite it leave them so.
    let has_numbers_for_times = || own.columns.find(TIME).is_some_and(|it| are_numbers(input, &own, nulls, it, &rows));
    // Events often have fields that the table ignores, so with one of those only the times can speak for rows.
    let has_values_of_rows =
        (has_marks || spec.columns.queryable().any(|it| is_moved(spec, it))) && fields.further(spec).next().is_none();
    let suggests_rows = || has_values_of_rows || !has_numbers_for_times();
    (!shows_events && suggests_rows()).then(|| {
        format!(
            "it could hold the table's rows as well as its events, and the table would not store its {:?} as it is",
            changed.name
        )
    })
}

/// Whether the formula of the column `own` surely changes nothing if it is applied to its own result.
fn is_idempotent(formula: &Expr, own: &str) -> bool {
    let is_own = |expr: &Expr| expr.as_column().is_some_and(|column| column.name == own);
    let reads_own = |expr: &Expr| {
        let mut reads = false;
        expr.for_each_input(&mut |input| reads |= is_own(input));
        reads
    };
    let mut normalised = formula;
    while let Expr::Call(call) = normalised
        && let ([text], true) = (&call.arguments[..], NORMALISING.contains(&&*call.name))
    {
        normalised = text;
    }
    match formula {
        _ if is_own(normalised) || !reads_own(formula) => true,
        Expr::Call(call) if IDEMPOTENT.contains(&&*call.name) => {
            call.arguments.split_first().is_some_and(|(first, rest)| is_own(first) && !rest.iter().any(reads_own))
        }
        // It gives either the value or one replacement, and so gives that replacement for the replacement.
        Expr::Case(branches, otherwise) => {
            let mut others = branches.iter().map(|(_, value)| value).chain([&**otherwise]).filter(|it| !is_own(it));
            others.next().is_none_or(|first| !reads_own(first) && others.all(|other| other == first))
        }
        _ => false,
    }
}

/// Whether the value has the mark that the expression leaves on all of its results. `None` if no such mark is known.
fn has_mark(expr: &Expr, value: &Value) -> Option<bool> {
    match (expr, value) {
        (Expr::Literal(Value::Null, _), _) => Some(false),
        (Expr::Literal(literal @ Value::Long(_), _), Value::Long(_))
        | (Expr::Literal(literal @ Value::String(_), _), Value::String(_)) => Some(literal == value),
        (Expr::Case(branches, otherwise), _) => {
            let marks: Vec<_> =
                branches.iter().map(|(_, it)| it).chain([&**otherwise]).map(|it| has_mark(it, value)).collect();
            if marks.contains(&Some(true)) { Some(true) } else { (!marks.contains(&None)).then_some(false) }
        }
        (Expr::Arithmetic(left, Operator::Multiply, right), Value::Long(product)) => {
            [left, right].into_iter().find_map(|it| match **it {
                Expr::Literal(Value::Long(factor), _) => Some(product.checked_rem(factor)? == 0),
                _ => None,
            })
        }
        (Expr::Call(call), Value::String(text)) => match (&*call.name, &call.arguments[..]) {
            ("lower", _) => Some(text.to_lowercase() == *text),
            ("upper", _) => Some(text.to_uppercase() == *text),
            ("split_part", [_, delimiter, _]) => {
                literal(delimiter).filter(|it| !it.is_empty()).map(|it| !text.contains(it))
            }
            ("concat", [first, .., last]) => {
                let ends = [literal(first).map(|it| text.starts_with(it)), literal(last).map(|it| text.ends_with(it))];
                ends.into_iter().flatten().min()
            }
            _ => None,
        },
        _ => None,
    }
}

fn literal(expr: &Expr) -> Option<&str> {
    if let Expr::Literal(Value::String(text), _) = expr { Some(text) } else { None }
}

/// Whether the file has plain numbers for a column of times without a format. Only those give other `rows` in another unit.
fn are_numbers(
    input: &Input,
    spec: &TableSpec,
    nulls: &NullMarkers,
    column: &DeclaredColumn,
    rows: &RecordBatch,
) -> bool {
    let in_microseconds = |it: &DeclaredColumn| DeclaredColumn {
        format: if it == column { Some("epoch_us".into()) } else { it.format.clone() },
        ..it.clone()
    };
    let columns = spec.columns.declared().iter().map(in_microseconds).collect();
    first_rows(input, &TableSpec { columns, ..spec.clone() }, nulls).is_some_and(|other| other != *rows)
}

/// The format that these numbers seem to have, if it is not that of milliseconds.
fn likely_format(numbers: &[i64]) -> Option<&'static str> {
    let fit_most = |format: &&TimeFormat| {
        numbers.iter().filter(|number| format.read(&number.to_string()).is_some()).count() > numbers.len() / 2
    };
    let are_seconds = !numbers.is_empty() && numbers.iter().all(|number| LIKELY_SECONDS.contains(number));
    let date = FORMATS.iter().filter(|format| format.is_compact_date()).find(fit_most);
    date.and_then(TimeFormat::name).or(are_seconds.then_some("epoch_s"))
}

/// A column of times that would take the file's numbers for milliseconds, and the other format that they look like.
pub fn of_numbers<'a>(input: &Input, spec: &'a TableSpec, nulls: &NullMarkers) -> Option<(&'a str, &'static str)> {
    // Parquet's times have a unit, and its rows are costly to read.
    let footer = (input.format() == Format::Parquet).then(|| input.parquet_footer().ok()).flatten();
    let has_unit = |field: String| {
        footer
            .as_ref()
            .is_some_and(|it| it.schema().field_with_name(&field).is_ok_and(|it| it.data_type().is_temporal()))
    };
    let lacks_unit = |column: &&DeclaredColumn| {
        column.kind == ColumnType::Timestamp
            && column.format.is_none()
            && field_of(spec, column).is_some_and(|it| !has_unit(it))
    };
    let columns: Vec<_> = spec.columns.queryable().filter(lacks_unit).collect();
    let rows = first_rows(input, columns.first().and(Some(spec))?, nulls)?;
    let doubt = |column: &'a DeclaredColumn| {
        let times = rows.column_by_name(&column.name).and_then(|it| it.as_primitive_opt::<TimestampMillisecondType>());
        let times: Vec<_> = times.into_iter().flatten().flatten().collect();
        let format = likely_format(&times)?;
        are_numbers(input, spec, nulls, column, &rows).then_some((&*column.name, format))
    };
    columns.into_iter().find_map(doubt)
}

/// What a long column counts of a time or a date.
#[derive(Clone, Copy, PartialEq)]
pub struct Unit {
    pub name: &'static str,
    nanos: i64,
}

impl Unit {
    const DAYS: Self = Self { name: "days", nanos: DAY * 1_000_000 };
    const SECONDS: Self = Self { name: "seconds", nanos: 1_000_000_000 };
    const MILLIS: Self = Self { name: "milliseconds", nanos: 1_000_000 };
    const MICROS: Self = Self { name: "microseconds", nanos: 1_000 };
    const NANOS: Self = Self { name: "nanoseconds", nanos: 1 };

    /// The unit in which a count is a plausible time, or else the last day of 9999, which stands for no end.
    fn of_count(count: i64) -> Option<Self> {
        // The count of any time, even in the year 1 or 9999, is this near 1970 in a smaller unit than its own.
        const NEAR_1970: Millis = Interval::ALL.to / 1_000;
        let first_that = |fits: fn(Millis) -> bool| {
            let millis = |unit: &Self| i128::from(count) * i128::from(unit.nanos) / i128::from(Self::MILLIS.nanos);
            let units = [Self::DAYS, Self::SECONDS, Self::MILLIS, Self::MICROS, Self::NANOS];
            units.into_iter().find(|unit| millis(unit).try_into().is_ok_and(fits))
        };
        first_that(|time| (Interval::ALL.to - DAY..Interval::ALL.to).contains(&time))
            .or_else(|| first_that(|time| PLAUSIBLE_TIMES.contains(&time) && time.abs() > NEAR_1970))
    }

    /// Another unit in which most of the counts that tell their unit seem to be, if none seems to be in this one.
    pub fn contradicted_by(self, counts: &[i64]) -> Option<Self> {
        let units: Vec<_> = counts.iter().filter_map(|count| Self::of_count(*count)).collect();
        let is_of_most = |unit: &Self| units.iter().filter(|it| *it == unit).count() > units.len() / 2;
        units.iter().copied().find(is_of_most).filter(|_| !units.contains(&self))
    }
}

/// What a long column would count of the times or dates at `path` in a value of this type.
fn unit_at(kind: &DataType, path: &[PathStep]) -> Option<Unit> {
    use {DataType::*, arrow_schema::TimeUnit};
    match (kind, path) {
        (_, [PathStep::Element(_), rest @ ..]) => unit_at(kind, rest),
        (List(item) | LargeList(item) | FixedSizeList(item, _) | ListView(item) | LargeListView(item), _) => {
            unit_at(item.data_type(), path)
        }
        (Dictionary(_, values), _) => unit_at(values, path),
        (Struct(fields), [PathStep::Member(name), rest @ ..]) => unit_at(fields.find(name)?.1.data_type(), rest),
        (Map(entries, _), [_, rest @ ..]) => match entries.data_type() {
            Struct(key_and_value) => unit_at(key_and_value.get(1)?.data_type(), rest),
            _ => None,
        },
        (Date32, []) => Some(Unit::DAYS),
        (Timestamp(TimeUnit::Second, _), []) => Some(Unit::SECONDS),
        (Timestamp(TimeUnit::Millisecond, _) | Date64, []) => Some(Unit::MILLIS),
        (Timestamp(TimeUnit::Microsecond, _), []) => Some(Unit::MICROS),
        (Timestamp(TimeUnit::Nanosecond, _), []) => Some(Unit::NANOS),
        _ => None,
    }
}

/// A long column takes a time of Parquet as a count in its file's unit. This gives the unit of each such column,
/// and fails if the files differ in it.
pub fn units_of_long_columns(inputs: &[Input], spec: &TableSpec) -> anyhow::Result<BTreeMap<String, Unit>> {
    let longs = spec.columns.declared().iter().filter(|column| column.kind == ColumnType::Long);
    let mut first_seen = BTreeMap::new();
    for input in inputs.iter().filter(|input| input.format() == Format::Parquet) {
        let record = DataType::Struct(input.parquet_footer()?.schema().fields().clone());
        for column in longs.clone() {
            let path = match spec.origin_of(column)? {
                Origin::Value(path) => path,
                Origin::Envelope(_) => vec![PathStep::Member(column.name.clone())],
            };
            let Some(unit) = unit_at(&record, &path) else { continue };
            let (first, its_unit) = *first_seen.entry(&column.name).or_insert((&input.name, unit));
            anyhow::ensure!(
                unit == its_unit,
                "the long column {:?} would get times in {} from {first}, and in {} from {}; make it a timestamp, \
                 or write the files alike",
                column.name,
                its_unit.name,
                unit.name,
                input.name
            );
        }
    }
    Ok(first_seen.into_iter().map(|(column, (_, unit))| (column.clone(), unit)).collect())
}

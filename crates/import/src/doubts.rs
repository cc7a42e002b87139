//! Whether a file's first values could be meant otherwise than the table would read them. A load then asks.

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
    ColumnType, Interval, TIME, TableSpec, Value,
    convert::TimeUnit,
    scan::{Expr, Operator},
    shaping::{DeclaredColumn, Origin, PathStep},
    time::DAY,
    time_numbers::{Look, NEAR_1970},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

/// The epoch seconds of 2008 to 2039.
const LIKELY_SECONDS: Range<i64> = 1_200_000_000..2_200_000_000;
/// Taking less than this from the count of a time leaves a time, as for a zone. It is a day and more in milliseconds.
const LARGEST_SHIFT: i64 = 100_000_000;

/// The functions of one string of which any combination changes nothing the second time.
const NORMALISING: [&str; 5] = ["lower", "upper", "btrim", "ltrim", "rtrim"];
/// Further functions that change nothing if they are applied to their own result, with the same other arguments.
const IDEMPOTENT: [&str; 11] =
    ["abs", "ceil", "coalesce", "floor", "greatest", "least", "left", "nullif", "right", "round", "time_floor"];

/// What `spec` would store of the file's first records. `None` if it cannot read one of them.
pub(crate) fn first_rows(input: &Input, spec: &TableSpec, nulls: &NullMarkers) -> Option<RecordBatch> {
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
        fields.names.contains(&column.name)
            && (is_moved(spec, column) || formula(&column.name).is_some_and(|it| !is_idempotent(it, &column.name)))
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
    // Rows can be older than an `as`, so in what looks like an export one column does not speak for another.
    let shows_events = if fields.is_like_an_export {
        spec.columns.queryable().zip(&signs_of_rows).all(|(it, signs)| !changes_again(&it) || signs.contains(&false))
    } else {
        signs_of_rows.iter().any(|signs| signs.contains(&false))
    };
    let has_marks =
        spec.columns.queryable().zip(&signs_of_rows).any(|(it, signs)| changes_again(&it) && !signs.is_empty());
    // An export's times are numbers only if it is marked, and most tools that rewrite it leave them text.
    let has_numbers_for_times = || own.columns.find(TIME).is_some_and(|it| are_numbers(input, &own, nulls, it, &rows));
    // Events often have fields that the table ignores, so with one of those only the times can speak for rows.
    let has_values_of_rows =
        (has_marks || spec.columns.queryable().any(|it| is_moved(spec, it))) && fields.further(spec).next().is_none();
    let suggests_rows = || fields.is_like_an_export || has_values_of_rows || !has_numbers_for_times();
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
    let dates: Vec<_> =
        numbers.iter().filter_map(|it| Look::of(*it)).filter(|it| matches!(it, Look::Date(_))).collect();
    let are_seconds = !numbers.is_empty() && numbers.iter().all(|number| LIKELY_SECONDS.contains(number));
    (dates.len() > numbers.len() / 2).then(|| dates[0].format()).or(are_seconds.then_some("epoch_s"))
}

/// A column of times that would take the file's first numbers for milliseconds, and the other format that they look like.
/// Nothing later in the file speaks for them.
pub fn of_first_numbers<'a>(
    input: &Input,
    spec: &'a TableSpec,
    nulls: &NullMarkers,
) -> Option<(&'a str, &'static str)> {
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

/// What a long column counts of a time or a date. Larger units come first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Unit {
    Days,
    Time(TimeUnit),
}

/// The unit that some counts seem to be in.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Told {
    /// They cannot be in a larger one.
    is_sure: bool,
    unit: Unit,
}

impl Told {
    /// A time of about 1970 looks like a count of a larger unit, but no time surely looks like one of a smaller. So the
    /// smallest unit that any count is sure of is that of all.
    fn by(counts: &[i64]) -> Option<Self> {
        let told = |&count: &i64| {
            let (is_sure, unit) = match Look::of(count)? {
                Look::Count(unit) => (unit.millis(count).abs() > NEAR_1970, Unit::Time(unit)),
                Look::Far(unit) => (false, Unit::Time(unit)),
                Look::Small if Interval::ALL.contains(count * DAY) => (false, Unit::Days),
                Look::Small => (false, Unit::Time(TimeUnit::Second)),
                Look::Date(_) => return None,
            };
            Some(Self { is_sure, unit })
        };
        counts.iter().filter_map(told).max()
    }
}

impl Unit {
    pub(crate) const ALL: [Self; 5] = [
        Self::Days,
        Self::Time(TimeUnit::Second),
        Self::Time(TimeUnit::Milli),
        Self::Time(TimeUnit::Micro),
        Self::Time(TimeUnit::Nano),
    ];

    pub(crate) fn nanos(self) -> i64 {
        match self {
            Self::Days => DAY * 1_000_000,
            Self::Time(unit) => unit.millis(1_000_000),
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Days => "days",
            Self::Time(TimeUnit::Second) => "seconds",
            Self::Time(TimeUnit::Milli) => "milliseconds",
            Self::Time(TimeUnit::Micro) => "microseconds",
            Self::Time(TimeUnit::Nano) => "nanoseconds",
        }
    }
}

/// What a load would add to a long column that gets times of Parquet.
pub struct Counts {
    /// That of the files, unless the column is computed. A formula's result need not be in the unit that it was given.
    unit: Option<Unit>,
    first: Vec<i64>,
}

impl Counts {
    /// The unit of these counts and that of the `stored` ones, if they seem to differ.
    pub fn contradicted_by(&self, stored: &[i64]) -> Option<(Unit, Unit)> {
        let (new, stored) = (Told::by(&self.first), Told::by(stored)?);
        let unit = match self.unit {
            // If the stored counts may be in any unit, it is enough that the new ones look like them.
            Some(_) if !stored.is_sure && new.is_some_and(|new| new.unit == stored.unit) => return None,
            Some(unit) => unit,
            // A formula need not give times at all.
            None => new.filter(|new| new.is_sure || stored.is_sure)?.unit,
        };
        (unit != stored.unit).then_some((unit, stored.unit))
    }
}

/// The long columns that get the times of Parquet files as counts, or are computed from one such count.
pub fn counts_of_long_columns(
    inputs: &[Input],
    spec: &TableSpec,
    nulls: &NullMarkers,
    units: &BTreeMap<String, Unit>,
) -> BTreeMap<String, Counts> {
    let (mut timed, mut counts) = (BTreeSet::from_iter(units.keys()), BTreeMap::new());
    for formula in &spec.formulas {
        let mut read = BTreeSet::new();
        formula.value.for_each_input(&mut |input| read.extend(input.as_column().map(|it| it.name.clone())));
        // Of two times it makes a duration, whose size tells no unit.
        match (&formula.column, read.iter().filter(|name| timed.contains(name)).count()) {
            (Some(column), 1) if !makes_a_duration(&formula.value) => _ = timed.insert(column),
            (Some(column), _) => _ = timed.remove(column),
            (None, _) => {}
        }
    }
    for column in spec.columns.queryable().filter(|it| it.kind == ColumnType::Long && timed.contains(&it.name)) {
        let unit = units.get(&column.name).copied().filter(|_| column.sql.is_none());
        counts.insert(column.name.clone(), Counts { unit, first: Vec::new() });
    }
    for input in inputs.iter().filter(|input| input.format() == Format::Parquet) {
        if counts.values().all(|it| Told::by(&it.first).is_some()) {
            break;
        }
        let Some(rows) = first_rows(input, spec, nulls) else { continue };
        for column in spec.columns.queryable() {
            let longs = rows.column_by_name(column.stored_name()).and_then(|it| it.as_primitive_opt::<Int64Type>());
            if let Some((counts, longs)) = counts.get_mut(&column.name).zip(longs) {
                counts.first.extend(longs.iter().flatten().filter(|count| Look::of(*count).is_some()));
            }
        }
    }
    counts
}

/// Whether it may take another time from the one that it reads, or keep only a remainder.
fn makes_a_duration(formula: &Expr) -> bool {
    let mut does = matches!(formula, Expr::Arithmetic(_, Operator::Remainder, _));
    formula.walk(&mut |part| {
        does |= match part {
            Expr::Arithmetic(_, Operator::Subtract, taken) => match **taken {
                Expr::Literal(Value::Long(long), _) => long > LARGEST_SHIFT,
                Expr::Arithmetic(_, Operator::Remainder, _) => false,
                _ => true,
            },
            Expr::Arithmetic(left, Operator::Add, right) => [left, right]
                .iter()
                .any(|it| matches!(***it, Expr::Literal(Value::Long(long), _) if long < -LARGEST_SHIFT)),
            _ => false,
        }
    });
    does
}

/// What a long column would count of the times or dates at `path` in a value of this type.
fn unit_at(kind: &DataType, path: &[PathStep]) -> Option<Unit> {
    use {DataType::*, arrow_schema::TimeUnit::*};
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
        (Date32, []) => Some(Unit::Days),
        (Timestamp(Second, _), []) => Some(Unit::Time(TimeUnit::Second)),
        (Timestamp(Millisecond, _) | Date64, []) => Some(Unit::Time(TimeUnit::Milli)),
        (Timestamp(Microsecond, _), []) => Some(Unit::Time(TimeUnit::Micro)),
        (Timestamp(Nanosecond, _), []) => Some(Unit::Time(TimeUnit::Nano)),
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
                its_unit.name(),
                unit.name(),
                input.name
            );
        }
    }
    Ok(first_seen.into_iter().map(|(column, (_, unit))| (column.clone(), unit)).collect())
}

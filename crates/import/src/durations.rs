//! Whether a column that is computed from Parquet's counts of time, such as a duration, would get them in another unit than before.
//!
//! The size of such a result tells no unit. So the file's first rows are also computed as if it had each other unit, and all
//! results are compared with the stored ones.

use crate::{
    doubts::{Unit, first_rows},
    input::{Format, Input, NullMarkers},
};
use arrow_array::{
    RecordBatch,
    cast::AsArray,
    types::{Float64Type, Int64Type},
};
use baton_types::{
    ColumnType, Millis, TableSpec, Value,
    convert::TimeUnit,
    scan::{Expr, Filter, Operator},
    time::{DAY, HOUR},
};
use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
};

/// The functions whose result is in the unit of their arguments.
const KEEPING_UNITS: [&str; 9] = ["abs", "cast", "ceil", "coalesce", "floor", "greatest", "least", "round", "try_cast"];
/// The periods of which a remainder is meant as one. No two are 1,000 times apart.
const PERIODS: [Millis; 4] = [HOUR / 60, HOUR, DAY, 7 * DAY];
/// Values are alike if neither is more than this many times the other. Units are at least 1,000 apart.
const LIKE_RATIO: f64 = 5.0;
/// Results that count from a fixed time fit the stored ones better if they are this many times nearer.
const NEARER_RATIO: f64 = 2.0;
/// Results grow with their unit if they miss that by less than this factor.
const PROPORTIONAL_RATIO: f64 = 2.0;

/// What some values are like. Zeros are left out, since they are the same in each unit.
#[derive(Clone, Copy)]
struct Spread {
    count: usize,
    median: f64,
    /// The quartiles of their absolute values.
    sizes: [f64; 3],
}

impl Spread {
    fn of(values: impl Iterator<Item = f64>) -> Option<Self> {
        let mut values: Vec<_> = values.filter(|it| it.is_normal()).collect();
        values.sort_by(f64::total_cmp);
        let median = *values.get(values.len() / 2)?;
        values.sort_by(|a, b| a.abs().total_cmp(&b.abs()));
        Some(Self {
            count: values.len(),
            median,
            sizes: [1, 2, 3].map(|quarters| values[values.len() * quarters / 4].abs()),
        })
    }

    /// Whether these values, times `factor`, are within `ratio` of the other's.
    fn is_like(&self, other: &Self, factor: f64, ratio: f64) -> bool {
        self.sizes.iter().zip(other.sizes).all(|(own, other)| (1.0 / ratio..=ratio).contains(&(own * factor / other)))
    }
}

/// What a load would add to a computed column.
pub struct Results {
    unit: Unit,
    own: Spread,
    /// What it would be if the file were written in another unit.
    others: Vec<(Unit, Spread)>,
    has_one_time: bool,
}

impl Results {
    /// The file's unit, and another in which it would give results that fit the `stored` ones far better.
    pub fn contradicted_by(&self, stored: &[f64]) -> Option<(Unit, Unit)> {
        let stored = Spread::of(stored.iter().copied())?;
        let distance = |it: &Spread| (it.median - stored.median).abs();
        let fits = |(unit, other): &&(Unit, Spread)| {
            let factor = unit.nanos() as f64 / self.unit.nanos() as f64;
            if other.is_like(&self.own, factor, PROPORTIONAL_RATIO) {
                other.is_like(&stored, 1.0, LIKE_RATIO)
            } else {
                // What is taken from the time is in one unit, so in any other the results are off by the size of a time.
                // Without the factor, stored times of about 1970 would fit every larger unit.
                self.has_one_time && distance(other) * factor.max(1.0) * NEARER_RATIO < distance(&self.own)
            }
        };
        let best = self.others.iter().filter(fits).min_by(|a, b| distance(&a.1).total_cmp(&distance(&b.1)));
        best.map(|(unit, _)| (self.unit, *unit))
    }
}

/// The results of the stored columns that are computed from counts in these `units`, but for those that are `compared` otherwise. It
/// fails if one is a remainder that is meant for another unit.
pub fn of_computed_columns(
    inputs: &[Input],
    spec: &TableSpec,
    nulls: &NullMarkers,
    units: &BTreeMap<String, Unit>,
    compared: impl Fn(&str) -> bool,
) -> anyhow::Result<BTreeMap<String, Results>> {
    let mut times: BTreeMap<_, _> = units.keys().map(|name| (&**name, BTreeSet::from([&**name]))).collect();
    let mut as_read = units.clone();
    for formula in &spec.formulas {
        let Some(column) = formula.column.as_deref() else { continue };
        let counted = counted_times(&formula.value, &times);
        // A time that is rounded by its remainder still shows its unit.
        let shows_unit = compared(column) && !counted.is_empty();
        if let Some((unit, meant)) = unfit_remainder(&formula.value, &as_read).filter(|_| !shows_unit) {
            anyhow::bail!(
                "the column {column:?} takes the remainder of a period in {}, but would get times in {}; write the files \
                 in that unit, or as plain integers",
                meant.name(),
                unit.name()
            );
        }
        times.insert(column, counted);
        as_read.remove(column);
    }
    let mut wanted: Vec<_> = (spec.columns.queryable())
        .filter(|it| it.sql.is_some() && it.kind.is_number() && !compared(&it.name))
        .filter_map(|it| Some((it, times.get(&*it.name).filter(|times| !times.is_empty())?)))
        .collect();
    let mut results = BTreeMap::new();
    for input in inputs.iter().filter(|input| input.format() == Format::Parquet) {
        if wanted.is_empty() {
            break;
        }
        let Some(own) = first_rows(input, spec, nulls) else { continue };
        let in_ticks = |nanos| first_rows(input, &as_if_in(spec, units, nanos), nulls);
        let in_unit = |unit: Unit| Some((unit, in_ticks(unit.nanos())?, in_ticks(unit.nanos() * 2)));
        let others = LazyCell::new(|| Unit::ALL.into_iter().filter_map(in_unit).collect::<Vec<_>>());
        wanted.retain(|(column, times)| {
            let spread = |rows: &RecordBatch| {
                let values = rows.column_by_name(column.stored_name())?;
                let longs = values.as_primitive_opt::<Int64Type>().into_iter().flatten().flatten();
                let doubles = values.as_primitive_opt::<Float64Type>().into_iter().flatten().flatten();
                Spread::of(longs.map(|long| long as f64).chain(doubles))
            };
            let (Some(own), Some(time)) = (spread(&own), times.first()) else { return true };
            let (unit, has_one_time) = (units[*time], times.len() == 1);
            // Parquet has no seconds, so durations that are 1,000 times as long are likelier than those.
            let is_likely = |other: Unit| other != unit && (has_one_time || other != Unit::Time(TimeUnit::Second));
            let others = others.iter().filter(|(other, ..)| is_likely(*other)).filter_map(|(other, rows, halved)| {
                // A result that stays when the counts are halved is a bound or a placeholder, which tells no unit. A median
                // of 1 stays too, but then some results become 0.
                let halved = halved.as_ref().and_then(spread).map(|it| (it.median, it.count));
                Some((*other, spread(rows).filter(|it| Some((it.median, it.count)) != halved)?))
            });
            let others = others.collect();
            results.insert(column.name.clone(), Results { unit, own, others, has_one_time });
            false
        });
    }
    Ok(results)
}

/// The columns of counts whose unit goes into the result's. `times` has those of each column.
fn counted_times<'a>(expr: &Expr, times: &BTreeMap<&str, BTreeSet<&'a str>>) -> BTreeSet<&'a str> {
    let parts: Vec<&Expr> = match expr {
        Expr::Column(column) => return times.get(&*column.name).cloned().unwrap_or_default(),
        Expr::ToDouble(inner) => vec![inner],
        Expr::Arithmetic(left, operator, right) if *operator != Operator::Remainder => vec![left, right],
        Expr::Case(branches, otherwise) => branches.iter().map(|(_, it)| it).chain([&**otherwise]).collect(),
        Expr::Call(call) if KEEPING_UNITS.contains(&&*call.name) => call.arguments.iter().collect(),
        _ => Vec::new(),
    };
    parts.into_iter().flat_map(|part| counted_times(part, times)).collect()
}

/// The unit of a count of which the formula takes a remainder, and another in which alone the divisor is a usual period.
fn unfit_remainder(formula: &Expr, units: &BTreeMap<String, Unit>) -> Option<(Unit, Unit)> {
    let mut found = None;
    formula.walk(&mut |part| {
        if let Expr::Arithmetic(count, Operator::Remainder, divisor) = part
            && let Expr::Literal(Value::Long(divisor), _) = **divisor
            && let Some(&unit) = shifted_column(count).and_then(|it| units.get(it))
        {
            let is_period = |unit: &Unit| {
                PERIODS.iter().any(|millis| divisor.checked_mul(unit.nanos()) == Some(millis * 1_000_000))
            };
            let mut others = [TimeUnit::Milli, TimeUnit::Micro, TimeUnit::Nano].map(Unit::Time).into_iter();
            found = found.or(others.find(is_period).filter(|meant| *meant != unit).map(|meant| (unit, meant)));
        }
    });
    found
}

/// The column that the expression is, perhaps with something added or taken away.
fn shifted_column(expr: &Expr) -> Option<&str> {
    match expr {
        Expr::Arithmetic(left, Operator::Add | Operator::Subtract, _) => shifted_column(left),
        _ => expr.as_column().map(|it| &*it.name),
    }
}

/// The table, with formulas that see all counts in ticks of so many `nanos`.
fn as_if_in(spec: &TableSpec, units: &BTreeMap<String, Unit>, nanos: i64) -> TableSpec {
    fn expr(it: &Expr, units: &BTreeMap<String, Unit>, to: i64) -> Option<Expr> {
        let Some(from) = it.as_column().and_then(|column| units.get(&column.name)) else {
            return it.map_children(&mut |it| expr(it, units, to), &mut |it| filter(it, units, to));
        };
        let (operator, factor) = match from.nanos() / to {
            0 => (Operator::Divide, to / from.nanos()),
            factor => (Operator::Multiply, factor),
        };
        Some(Expr::Arithmetic(it.clone().into(), operator, Expr::Literal(Value::Long(factor), ColumnType::Long).into()))
    }
    fn filter(it: &Filter, units: &BTreeMap<String, Unit>, to: i64) -> Option<Filter> {
        it.map_children(&mut |it| expr(it, units, to), &mut |it| filter(it, units, to))
    }
    let (mut spec, mut as_read) = (spec.clone(), units.clone());
    for formula in &mut spec.formulas {
        formula.value = expr(&formula.value, &as_read, nanos).expect("every part is replaced");
        as_read.retain(|name, _| Some(name) != formula.column.as_ref());
    }
    spec
}

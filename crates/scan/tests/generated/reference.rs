//! What a scan means, one row at a time.

use baton_types::{
    ColumnType, TIME, Value,
    datasketch::SketchKind,
    sample,
    scan::SampleFunction,
    scan::{Aggregate, Direction, Expr, Filter, Function, Funnel, Operator, Output, Precision, Scan, Statistic, Top},
};
use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    ops::RangeBounds,
};

pub type Row = BTreeMap<&'static str, Value>;

#[derive(Debug, PartialEq)]
pub enum Failure {
    Certain,
    /// Inside a filter, whose other conditions the engine may look at first.
    Possible,
}

/// A value, and how far from it a number may be.
pub type Expected = (Value, f64);

pub fn double(value: f64) -> Value {
    Value::Double(if value.is_nan() { f64::NAN } else { value + 0.0 })
}

pub fn number(value: &Value) -> f64 {
    match value {
        Value::Long(it) => *it as f64,
        Value::Double(it) => *it,
        _ => f64::NAN,
    }
}

pub fn long(row: &Row, name: &str) -> i64 {
    let Value::Long(value) = row[name] else { panic!("{name} is not a long") };
    value
}

fn value(expr: &Expr, row: &Row) -> Result<Value, Failure> {
    Ok(match expr {
        Expr::Column(column) => row.get(column.name.as_str()).cloned().unwrap_or(Value::Null),
        Expr::Literal(value, _) => value.clone(),
        Expr::TimeFloor(grain) => Value::Long(grain.floor(long(row, TIME))),
        Expr::Call(call) if call.name == "lower" => match value(&call.arguments[0], row)? {
            Value::String(text) => Value::String(text.to_lowercase()),
            null => null,
        },
        Expr::Call(_) => unreachable!("the tests of SQL draw calls, since the functions are there"),
        Expr::Lookup(_) | Expr::Fingerprint(_) => unreachable!("none is drawn"),
        Expr::Sample(call) => {
            let arguments = call.arguments.iter().map(|it| value(it, row)).collect::<Result<Vec<_>, _>>()?;
            sample_function(&call.function, &arguments)
        }
        Expr::ToDouble(inner) => match value(inner, row)? {
            Value::Null => Value::Null,
            long => double(number(&long)),
        },
        Expr::Arithmetic(left, operator, right) => match (value(left, row)?, value(right, row)?) {
            (Value::Long(a), Value::Long(b)) => {
                let (a, b) = (i128::from(a), i128::from(b));
                let all = [Some(a + b), Some(a - b), Some(a * b), a.checked_div(b), a.checked_rem(b)];
                Value::Long(all[position(*operator)].and_then(|it| it.try_into().ok()).ok_or(Failure::Certain)?)
            }
            (Value::Double(a), Value::Double(b)) => double([a + b, a - b, a * b, a / b, a % b][position(*operator)]),
            _ => Value::Null,
        },
        Expr::Case(branches, otherwise) => {
            for (when, then) in branches {
                if holds(when, row)? {
                    return value(then, row);
                }
            }
            value(otherwise, row)?
        }
    })
}

fn sample_function(function: &SampleFunction, arguments: &[Value]) -> Value {
    let weight = |scales_log2: &[i16]| {
        let present = arguments.iter().zip(scales_log2).filter(|(value, _)| **value != Value::Null);
        present.map(|(value, scale_log2)| sample::weight_of(number(value), *scale_log2)).max().unwrap_or(0)
    };
    match (function, arguments.last()) {
        (SampleFunction::RowLevel { scales_log2 }, Some(Value::Long(draw))) => {
            Value::Long(sample::level_of_row(*draw, weight(scales_log2)))
        }
        (SampleFunction::InverseProbability { scales_log2, level }, _) => {
            double(sample::inverse_probability(*level, weight(scales_log2)))
        }
        (SampleFunction::ValueLevel, Some(Value::Long(value))) => Value::Long(sample::level_of_long(*value)),
        (SampleFunction::ValueLevel, Some(Value::String(text))) => Value::Long(sample::level_of_text(text.as_bytes())),
        _ => Value::Null,
    }
}

pub const OPERATORS: [Operator; 5] =
    [Operator::Add, Operator::Subtract, Operator::Multiply, Operator::Divide, Operator::Remainder];

fn position(operator: Operator) -> usize {
    OPERATORS.iter().position(|&it| it == operator).unwrap()
}

fn like(pattern: &[char], text: &[char]) -> bool {
    match pattern {
        [] => text.is_empty(),
        ['%', rest @ ..] => (0..=text.len()).any(|skip| like(rest, &text[skip..])),
        ['_', rest @ ..] => !text.is_empty() && like(rest, &text[1..]),
        ['\\', c, rest @ ..] | [c, rest @ ..] => text.first() == Some(c) && like(rest, &text[1..]),
    }
}

pub fn holds(filter: &Filter, row: &Row) -> Result<bool, Failure> {
    let of = |expr| value(expr, row).map(|it| Some(it).filter(|it| *it != Value::Null)).map_err(|_| Failure::Possible);
    let first = |parts: &[Filter], wanted: bool| parts.iter().map(|it| holds(it, row)).find(|it| *it != Ok(!wanted));
    Ok(match filter {
        Filter::All(parts) => first(parts, false).unwrap_or(Ok(true))?,
        Filter::Any(parts) => first(parts, true).unwrap_or(Ok(false))?,
        Filter::Restricted { row_filter, conditions, .. } => holds(row_filter, row)? && holds(conditions, row)?,
        Filter::Not(inner) => !holds(inner, row)?,
        Filter::IsNull(expr) => of(expr)?.is_none(),
        Filter::In(expr, values) => of(expr)?.is_some_and(|it| values.contains(&it)),
        Filter::Range(expr, low, high) => of(expr)?.is_some_and(|it| (low.as_ref(), high.as_ref()).contains(&it)),
        Filter::Like { value, pattern, ignore_case } => {
            let chars = |it: &str| if *ignore_case { it.to_lowercase() } else { it.into() }.chars().collect::<Vec<_>>();
            matches!(of(value)?, Some(Value::String(text)) if like(&chars(pattern), &chars(&text)))
        }
        Filter::Equal(left, right) => of(left)?.zip(of(right)?).is_some_and(|(a, b)| a == b),
        Filter::Less(left, right) => of(left)?.zip(of(right)?).is_some_and(|(a, b)| a < b),
    })
}

fn aggregate(Aggregate { function, filter }: &Aggregate, rows: &[&Row]) -> Result<Expected, Failure> {
    let mut arguments = Vec::new();
    for row in rows {
        if holds(filter, row)? {
            arguments.push(function.arguments().iter().map(|it| value(it, row)).collect::<Result<Vec<_>, _>>()?);
        }
    }
    let mut values: Vec<_> = arguments.iter().map(|it| it.first().cloned().unwrap_or(Value::Long(1))).collect();
    values.retain(|it| *it != Value::Null);
    values.sort();
    let (count, distinct) = (values.len(), values.iter().collect::<BTreeSet<_>>().len());
    let total = |divisor: f64| {
        let slack = values.iter().map(|it| number(it).abs()).sum::<f64>() * 1e-12;
        (double(values.iter().map(number).sum::<f64>() / divisor), slack / divisor)
    };
    let exact = || values.iter().map(|it| if let Value::Long(it) = it { i128::from(*it) } else { 0 }).sum::<i128>();
    Ok(match function {
        Function::Rows | Function::Count(_) => (Value::Long(count as i64), 0.0),
        Function::CountDistinct(..) => (Value::Long(distinct as i64), 0.0),
        Function::ApproxDistinct(_) => (Value::Long(distinct as i64), distinct as f64 * 0.04),
        Function::Sketch(_, how) => {
            let counted = (distinct - usize::from(values.contains(&Value::String(String::new())))) as f64;
            (Value::Long(counted as i64), if how.kind == SketchKind::Theta { 0.0 } else { counted * 0.06 })
        }
        Function::Funnel(_, funnel) => (steps_taken(&arguments, *funnel), 0.0),
        Function::FirstRow(..) if arguments.is_empty() => (Value::Null, 0.0),
        Function::FirstRow(order, place) => (first_row(&arguments, &order.directions).swap_remove(*place), 0.0),
        _ if count == 0 => (Value::Null, 0.0),
        Function::Sum(it) if it.kind() == ColumnType::Double => total(1.0),
        Function::Avg(it) if it.kind() == ColumnType::Double => total(count as f64),
        Function::Sum(_) => (Value::Long(exact().try_into().map_err(|_| Failure::Certain)?), 0.0),
        Function::Avg(_) => (double(exact() as f64 / count as f64), 0.0),
        Function::Moments(_, statistic) | Function::Comoments(_, statistic) => moments(&arguments, *statistic),
        Function::Earliest(_) => (picked(&arguments, Ord::min), 0.0),
        Function::Latest(_) => (picked(&arguments, Ord::max), 0.0),
        Function::Min(_) => (values[0].clone(), 0.0),
        Function::Max(_) => (values[count - 1].clone(), 0.0),
        Function::ApproxQuantile(_, millionths, precision) => {
            let at = number(&values[(count * *millionths as usize).div_ceil(1_000_000).max(1) - 1]);
            let nearest_of_7_bits = |value: &Value| (number(value).to_bits() + (1 << 45)) >> 46;
            let spread = values.chunk_by(|a, b| nearest_of_7_bits(a) == nearest_of_7_bits(b)).count();
            let are_few = values.chunk_by(|a, b| a == b).count() <= 2_048 && spread <= 256;
            let error = match precision {
                Precision::Fine | Precision::Full if are_few || millionths % 1_000_000 == 0 => 0.0,
                Precision::Fine | Precision::Full => 0.002,
                Precision::Coarse => 0.008,
            };
            (double(at), if error == 0.0 { 0.0 } else { at.abs() * error })
        }
    })
}

/// From each start, takes each step as early as possible.
fn steps_taken(rows: &[Vec<Value>], funnel: Funnel) -> Value {
    let meeting = |step: u32| {
        let time = |row: &Vec<Value>| match row[..] {
            [Value::Long(time), Value::Long(bits)] if bits >> step & 1 == 1 => Some(i128::from(time)),
            _ => None,
        };
        rows.iter().filter_map(time).collect::<BTreeSet<_>>()
    };
    let times: Vec<_> = (0..funnel.steps).map(meeting).collect();
    let length = |&start: &i128| {
        let chain = times[1..].iter().scan(start, |last, times| {
            *last = *times.range(*last + 1..).next()?;
            Some(*last)
        });
        1 + chain.take_while(|time| time - start < funnel.within_ms.into()).count() as i64
    };
    Value::Long(times[0].iter().map(length).max().unwrap_or(0))
}

fn first_row(rows: &[Vec<Value>], directions: &[Direction]) -> Vec<Value> {
    let compare = |((a, b), it): ((&Value, &Value), &Direction)| match (*a == Value::Null, *b == Value::Null) {
        (false, false) if it.descending => b.cmp(a),
        (false, false) => a.cmp(b),
        (a, b) if it.nulls_first => b.cmp(&a),
        (a, b) => a.cmp(&b),
    };
    let first =
        rows.iter().min_by(|a, b| a.iter().zip(*b).zip(directions).map(compare).fold(Ordering::Equal, Ordering::then));
    first.unwrap().clone()
}

fn picked(pairs: &[Vec<Value>], better: fn(Value, Value) -> Value) -> Value {
    let is_known = |it: &Value| *it != Value::Null;
    let time = pairs.iter().map(|it| it[1].clone()).filter(is_known).reduce(better);
    let tied = pairs.iter().filter(|it| Some(&it[1]) == time.as_ref());
    tied.map(|it| it[0].clone()).filter(is_known).reduce(better).unwrap_or(Value::Null)
}

/// By the textbook's two passes. A single column is paired with itself.
fn moments(rows: &[Vec<Value>], statistic: Statistic) -> Expected {
    let rows: Vec<_> = rows.iter().filter(|row| !row.contains(&Value::Null)).collect();
    let (Some(first), count) = (rows.first(), rows.len() as f64) else { return (Value::Null, 0.0) };
    let [x, y] = [0, first.len() - 1].map(|column| {
        let values = rows.iter().map(|row| match (&row[column], &first[column]) {
            (&Value::Long(long), &Value::Long(origin)) => (i128::from(long) - i128::from(origin)) as f64,
            (value, origin) => number(value) - number(origin),
        });
        let mean = values.clone().sum::<f64>() / count;
        values.map(|it| it - mean).collect::<Vec<_>>()
    });
    let dot = |a: &[f64], b: &[f64]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>();
    let (both, lengths) = (dot(&x, &y), [dot(&x, &x).sqrt(), dot(&y, &y).sqrt()]);
    let scale = lengths[0] * lengths[1];
    let divisor = match statistic {
        Statistic::SampleVariance | Statistic::SampleDeviation => count - 1.0,
        Statistic::Correlation if lengths[0].is_nan() != lengths[1].is_nan() => 0.0,
        Statistic::Correlation => scale,
        _ => count,
    };
    let is_root = matches!(statistic, Statistic::SampleDeviation | Statistic::PopulationDeviation);
    let [value, scale] = [both, scale].map(|it| if is_root { (it / divisor).sqrt() } else { it / divisor });
    if divisor == 0.0 { (Value::Null, 0.0) } else { (double(value), scale * 1e-11) }
}

/// The result before `top`, sorted by its keys, or by all columns if it is of rows.
pub fn run(scan: &Scan, rows: &[&Row]) -> Result<Vec<Vec<Expected>>, Failure> {
    let (keys, aggregates) = match &scan.output {
        Output::Groups { keys, aggregates } => (keys, Some(aggregates)),
        Output::Rows(values) => (values, None),
    };
    let mut groups: BTreeMap<Vec<Value>, Vec<&Row>> = BTreeMap::new();
    if keys.is_empty() {
        groups.insert(Vec::new(), Vec::new());
    }
    for row in rows {
        if holds(&scan.filter, row)? {
            groups.entry(keys.iter().map(|key| value(key, row)).collect::<Result<_, _>>()?).or_default().push(row);
        }
    }
    let mut result = Vec::new();
    for (key, rows) in groups {
        let mut line: Vec<_> = key.into_iter().map(|it| (it, 0.0)).collect();
        for it in aggregates.into_iter().flatten() {
            line.push(aggregate(it, &rows)?);
        }
        result.extend(std::iter::repeat_n(line, if aggregates.is_some() { 1 } else { rows.len() }));
    }
    Ok(result)
}

pub fn order(top: &Top, a: &[Value], b: &[Value]) -> Ordering {
    let each = top.order.iter().map(|it| match (&a[it.column], &b[it.column]) {
        (a @ Value::Null, b) | (a, b @ Value::Null) if it.nulls_first => a.cmp(b),
        (a @ Value::Null, b) | (a, b @ Value::Null) => b.cmp(a),
        (a, b) if it.descending => b.cmp(a),
        (a, b) => a.cmp(b),
    });
    each.fold(Ordering::Equal, Ordering::then)
}

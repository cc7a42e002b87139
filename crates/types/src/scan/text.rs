//! Expressions, filters and aggregates as text: briefly for people, or as [`Sql`] for a table file.

use super::{Aggregate, Call, Expr, Filter, Function, Operator, SampleFunction};
use crate::{ColumnType, Grain, Span, Value, json, time, time::Period};
use std::{fmt, ops::Bound};

/// Displays as SQL that means the same. That is longer than the plain display, which `EXPLAIN` uses.
pub struct Sql<'a, T>(pub &'a T);

/// A scan gives these an array as its text, which SQL would take for a string.
const FUNCTIONS_OF_TWO_ARRAYS: [&str; 5] =
    ["array_concat", "array_contains", "array_overlap", "mv_filter_none", "mv_filter_only"];

#[derive(Clone, Copy, PartialEq)]
enum Style {
    Brief,
    Sql,
}

macro_rules! display {
    ($($kind:ty: $method:ident),*) => {$(
        impl fmt::Display for $kind {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(&Style::Brief.$method(self))
            }
        }

        impl fmt::Display for Sql<'_, $kind> {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(&Style::Sql.$method(self.0))
            }
        }
    )*};
}
display!(Expr: expr, Filter: filter, Aggregate: aggregate);

fn join(parts: impl IntoIterator<Item = String>, separator: &str) -> String {
    parts.into_iter().collect::<Vec<_>>().join(separator)
}

impl Style {
    fn aggregate(self, Aggregate { function, filter }: &Aggregate) -> String {
        let argument = join(function.arguments().iter().map(|value| self.expr(value)), ", ");
        let call = match function {
            Function::Rows => "COUNT(*)".into(),
            Function::Count(_) => format!("COUNT({argument})"),
            Function::Sum(_) => format!("SUM({argument})"),
            Function::Avg(_) => format!("AVG({argument})"),
            Function::Min(_) => format!("MIN({argument})"),
            Function::Max(_) => format!("MAX({argument})"),
            Function::CountDistinct(..) => format!("COUNT(DISTINCT {argument})"),
            Function::ApproxDistinct(_) => format!("APPROX_COUNT_DISTINCT({argument})"),
            Function::Sketch(_, how) => format!("{}({argument})", how.name().to_uppercase()),
            Function::Moments(_, statistic) | Function::Comoments(_, statistic) => {
                format!("{}({argument})", statistic.name(function.arguments().len()).to_uppercase())
            }
            Function::Earliest(pair) if pair[1].is_time() => format!("EARLIEST({})", self.expr(&pair[0])),
            Function::Latest(pair) if pair[1].is_time() => format!("LATEST({})", self.expr(&pair[0])),
            Function::Earliest(_) => format!("EARLIEST_BY({argument})"),
            Function::Latest(_) => format!("LATEST_BY({argument})"),
            Function::Funnel(_, it) => {
                format!("FUNNEL_OF_BITS(INTERVAL '{} milliseconds', {}, {argument})", it.within_ms, it.steps)
            }
            Function::FirstRow(order, place) => {
                let key = |(value, it): (&Expr, &super::Direction)| {
                    let nulls = match (it.descending, it.nulls_first) {
                        (false, false) => " NULLS LAST",
                        (true, true) => " NULLS FIRST",
                        _ => "",
                    };
                    format!("{}{}{nulls}", self.expr(value), if it.descending { " DESC" } else { "" })
                };
                // Later keys cannot change this value.
                let keys = order.values.iter().zip(&order.directions).take(place.saturating_add(1));
                let value = order.values.get(*place).map(|it| self.expr(it)).unwrap_or_default();
                format!("FIRST_VALUE({value} ORDER BY {})", join(keys.map(key), ", "))
            }
            Function::ApproxQuantile(_, millionths, _) => {
                format!("APPROX_QUANTILE({argument}, {})", f64::from(*millionths) / 1e6)
            }
        };
        if filter.is_true() { call } else { format!("{call} FILTER (WHERE {})", self.filter(filter)) }
    }

    fn literal(self, value: &Value, kind: ColumnType) -> String {
        match value {
            Value::Long(millis) if kind == ColumnType::Timestamp => match self {
                Self::Brief => time::format(*millis),
                Self::Sql => format!("TIMESTAMP '{}'", time::format(*millis)),
            },
            Value::Double(double) if self == Self::Sql && !double.is_finite() => format!("CAST('{double}' AS DOUBLE)"),
            other => other.to_string(),
        }
    }

    fn time_floor(self, grain: &Grain) -> String {
        if self == Self::Sql {
            let (period, origin) = match grain.period {
                Period::Fixed { length, origin } => (iso_period(length), origin),
                Period::Months(months) => (format!("P{months}M"), 0),
            };
            // The origin is a time on the wall clock, so it is written without a zone.
            let origin = format!("TIMESTAMP '{}'", time::format(origin).trim_end_matches('Z'));
            let zone = grain.zone.map_or("UTC", |zone| zone.name());
            let has_origin = matches!(grain.period, Period::Fixed { origin: 1.., .. });
            return format!("TIME_FLOOR(__time, '{period}', {}, '{zone}')", if has_origin { &origin } else { "NULL" });
        }
        let period = match grain.period {
            Period::Fixed { length, origin: 0 } => Span(length).to_string(),
            Period::Fixed { length, origin } => format!("{} + {}", Span(length), Span(origin)),
            Period::Months(months) => format!("{months}mo"),
        };
        format!("FLOOR(__time TO {period}{})", grain.zone.map_or(String::new(), |zone| format!(" IN {zone}")))
    }

    fn call(self, call: &Call) -> String {
        let name = call.name.to_uppercase();
        let arguments = join(call.arguments.iter().map(|it| self.expr(it)), ", ");
        if self == Self::Sql
            && FUNCTIONS_OF_TWO_ARRAYS.contains(&call.name.as_str())
            && let [first @ Expr::Column(column), Expr::Literal(Value::String(second), _)] = &call.arguments[..]
            && let (Some(kind), Some(elements)) = (column.kind.element(), json::elements(second))
        {
            let elements = join(elements.map(|text| self.literal(&json::to_value(text, kind), kind)), ", ");
            return format!("{name}({}, ARRAY[{elements}])", self.expr(first));
        }
        if [Call::CAST, Call::TRY_CAST].contains(&call.name.as_str()) {
            return format!("{name}({arguments} AS {})", call.kind.sql_name());
        }
        // SQL has no way to give a zone to every function that uses the query's, so such a call cannot be read back.
        format!("{name}({arguments}{})", call.zone.map_or(String::new(), |zone| format!(" IN {zone}")))
    }

    fn expr(self, value: &Expr) -> String {
        let (expr, filter) = (|it: &Expr| self.expr(it), |it: &Filter| self.filter(it));
        match value {
            Expr::Column(column) if self == Self::Sql => format!("\"{}\"", column.name),
            Expr::Column(column) => column.name.clone(),
            Expr::Literal(value, kind) => self.literal(value, *kind),
            Expr::TimeFloor(grain) => self.time_floor(grain),
            Expr::Call(call) => self.call(call),
            Expr::Sample(call) => {
                let name = match call.function {
                    SampleFunction::RowLevel { .. } | SampleFunction::ValueLevel => "SAMPLE_LEVEL",
                    SampleFunction::InverseProbability { .. } => "INVERSE_PROBABILITY",
                };
                format!("{name}({})", join(call.arguments.iter().map(expr), ", "))
            }
            Expr::Lookup(lookup) => format!("LOOKUP({})", expr(&lookup.key)),
            Expr::Fingerprint(it) => format!("FINGERPRINT({})", join(it.strings.iter().map(expr), ", ")),
            Expr::ToDouble(long) if self == Self::Sql => format!("CAST({} AS DOUBLE)", expr(long)),
            Expr::ToDouble(long) => format!("DOUBLE({})", expr(long)),
            Expr::Arithmetic(left, operator, right) => {
                let sign = match operator {
                    Operator::Add => "+",
                    Operator::Subtract => "-",
                    Operator::Multiply => "*",
                    Operator::Divide => "/",
                    Operator::Remainder => "%",
                };
                format!("({} {sign} {})", expr(left), expr(right))
            }
            Expr::Case(branches, otherwise) => {
                let branches = branches.iter().map(|(when, then)| format!("WHEN {} THEN {}", filter(when), expr(then)));
                format!("CASE {} ELSE {} END", join(branches, " "), expr(otherwise))
            }
        }
    }

    fn filter(self, condition: &Filter) -> String {
        let (expr, filter) = (|it: &Expr| self.expr(it), |it: &Filter| self.filter(it));
        match condition {
            Filter::All(parts) | Filter::Any(parts) if parts.is_empty() => condition.is_true().to_string(),
            Filter::All(parts) => format!("({})", join(parts.iter().map(filter), " AND ")),
            Filter::Any(parts) => format!("({})", join(parts.iter().map(filter), " OR ")),
            Filter::Not(inner) => match (self, &**inner) {
                (Self::Brief, _) => format!("NOT {}", filter(inner)),
                (Self::Sql, Filter::IsNull(value)) => format!("{} IS NOT NULL", expr(value)),
                // A grant has this only beside a test for null, and takes no other form of it.
                (Self::Sql, _) if inner.has_claims() => format!("NOT ({})", filter(inner)),
                // Unlike SQL's NOT, ours holds for nulls.
                (Self::Sql, _) => format!("(({}) IS NOT TRUE)", filter(inner)),
            },
            Filter::IsNull(value) => format!("{} IS NULL", expr(value)),
            Filter::In(call @ Expr::Call(_), list) if self == Self::Sql && *list == [Value::Boolean(true)] => {
                expr(call)
            }
            Filter::In(value, list) => {
                format!("{} IN ({})", expr(value), join(list.iter().map(|it| self.literal(it, value.kind())), ", "))
            }
            Filter::Range(value, from, to) => {
                let side = |bound: &Bound<Value>, sign: &str| match bound {
                    Bound::Included(it) => Some(format!("{} {sign}= {}", expr(value), self.literal(it, value.kind()))),
                    Bound::Excluded(it) => Some(format!("{} {sign} {}", expr(value), self.literal(it, value.kind()))),
                    Bound::Unbounded => None,
                };
                join(side(from, ">").into_iter().chain(side(to, "<")), " AND ")
            }
            Filter::Like { value, pattern, ignore_case } => {
                let operator = if *ignore_case { "ILIKE" } else { "LIKE" };
                format!("{} {operator} {}", expr(value), Value::String(pattern.clone()))
            }
            Filter::Equal(left, right) => format!("{} = {}", expr(left), expr(right)),
            Filter::Less(left, right) => format!("{} < {}", expr(left), expr(right)),
            Filter::Restricted { .. } => filter(&Filter::All(condition.conjuncts().into_iter().cloned().collect())),
        }
    }
}

fn iso_period(length: time::Millis) -> String {
    match length % time::DAY {
        0 => format!("P{}D", length / time::DAY),
        _ => format!("PT{}S", length as f64 / time::SECOND as f64),
    }
}

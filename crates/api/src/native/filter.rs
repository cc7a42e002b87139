//! Translates the filters and `having` clauses of Druid's native queries into SQL conditions.

use super::{
    Result, invalid,
    parts::{self, Extraction, Term, joined, text},
    unsupported,
};
use baton_sql::Parameter;
use baton_types::{ColumnType, Value, convert, time::DAY};
use serde::Deserialize;
use serde_json::Value as Json;

/// A number that is compared with a column of times is milliseconds. One nearer to zero than this, which is in March 1973,
/// is more likely seconds, a year or a date without dashes.
const LEAST_MILLIS: f64 = 1e11;

/// Resolves a name to a column or, in `having`, to a dimension or an aggregate.
pub type Names<'a> = &'a dyn Fn(&str) -> Result<Term>;

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "camelCase", rename_all_fields = "camelCase", deny_unknown_fields)]
pub enum Filter {
    True {},
    False {},
    And {
        #[serde(alias = "havingSpecs")]
        fields: Vec<Filter>,
    },
    Or {
        #[serde(alias = "havingSpecs")]
        fields: Vec<Filter>,
    },
    Not {
        #[serde(alias = "havingSpec")]
        field: Box<Filter>,
    },
    #[serde(alias = "dimSelector")]
    Selector {
        dimension: String,
        #[serde(default)]
        value: Json,
        extraction_fn: Option<Extraction>,
    },
    In {
        dimension: String,
        #[serde(default)]
        values: Vec<Json>,
        extraction_fn: Option<Extraction>,
    },
    Bound {
        dimension: String,
        lower: Option<Json>,
        upper: Option<Json>,
        #[serde(default)]
        lower_strict: bool,
        #[serde(default)]
        upper_strict: bool,
        ordering: Option<String>,
        #[serde(default)]
        alpha_numeric: bool,
        extraction_fn: Option<Extraction>,
    },
    Null {
        column: String,
    },
    Equals {
        column: String,
        match_value_type: String,
        match_value: Json,
    },
    ArrayContainsElement {
        column: String,
        element_match_value_type: Option<String>,
        #[serde(default)]
        element_match_value: Json,
    },
    Range {
        column: String,
        match_value_type: String,
        lower: Option<Json>,
        upper: Option<Json>,
        #[serde(default)]
        lower_open: bool,
        #[serde(default)]
        upper_open: bool,
    },
    Like {
        dimension: String,
        pattern: String,
        escape: Option<String>,
        extraction_fn: Option<Extraction>,
    },
    Regex {
        dimension: String,
        pattern: String,
        extraction_fn: Option<Extraction>,
    },
    Search {
        dimension: String,
        query: Search,
        extraction_fn: Option<Extraction>,
    },
    Interval {
        dimension: String,
        intervals: Json,
    },
    ColumnComparison {
        dimensions: [String; 2],
    },
    // The rest are for `having`.
    #[serde(rename = "filter")]
    Wrapped {
        filter: Box<Filter>,
    },
    EqualTo {
        aggregation: String,
        value: Json,
    },
    GreaterThan {
        aggregation: String,
        value: Json,
    },
    LessThan {
        aggregation: String,
        value: Json,
    },
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", rename_all_fields = "camelCase", deny_unknown_fields)]
pub enum Search {
    All {},
    InsensitiveContains {
        value: String,
    },
    Contains {
        value: String,
        #[serde(default, alias = "case_sensitive", deserialize_with = "lenient_flag")]
        case_sensitive: bool,
    },
    Fragment {
        values: Vec<String>,
        #[serde(default, alias = "case_sensitive", deserialize_with = "lenient_flag")]
        case_sensitive: bool,
    },
    Regex {
        pattern: String,
    },
}

/// pydruid writes this flag as a string.
fn lenient_flag<'de, D: serde::Deserializer<'de>>(from: D) -> std::result::Result<bool, D::Error> {
    let flag = crate::http::lenient(&serde_json::Value::deserialize(from)?);
    flag.ok_or_else(|| serde::de::Error::custom("caseSensitive must be true or false"))
}

impl Search {
    pub fn sql(&self, it: &str) -> String {
        let contains =
            |part: &str, exact| format!("{}CONTAINS_STRING({it}, {})", if exact { "" } else { "I" }, text(part));
        match self {
            Self::All {} => "true".into(),
            Self::InsensitiveContains { value } => contains(value, false),
            Self::Contains { value, case_sensitive } => contains(value, *case_sensitive),
            Self::Fragment { values, case_sensitive } => {
                joined(values.iter().map(|value| contains(value, *case_sensitive)).collect(), "AND")
            }
            Self::Regex { pattern } => format!("REGEXP_LIKE({it}, {})", text(pattern)),
        }
    }
}

/// Writes `value` as a SQL literal of type `kind`, or gives `None` if it is null or not of that type. Clients may write
/// numbers as strings.
fn literal(value: &Json, kind: ColumnType) -> Result<Option<String>> {
    let written = value.as_str().map_or_else(|| value.to_string(), Into::into);
    Ok(match kind {
        _ if value.is_array() || value.is_object() => return Err(invalid(format!("{value} is not a single value"))),
        _ if value.is_null() => None,
        ColumnType::String => Some(text(&written)),
        ColumnType::Boolean => convert::boolean(&written).ok().map(|boolean| boolean.to_string()),
        _ if let Ok(long) = written.parse::<i64>() => Some(long.to_string()),
        _ => match Parameter::decimal(&written) {
            Some(Parameter::Decimal(digits)) => Some(digits),
            Some(Parameter::Value(Value::Double(double))) if double.is_finite() => Some(format!("{double:?}")),
            _ => None,
        },
    })
}

/// The time that a string stands for, if it has at least a year, a month and a day.
fn written_time(value: &Json) -> Option<Parameter> {
    Parameter::time(value.as_str().filter(|text| text.len() >= "2027-01-04".len())?, None)
}

/// Writes `value` as a literal to compare `term` with, as [`literal`] does. Beside times it is a date, a time or
/// milliseconds, and anything else is refused, since it would silently match nothing.
fn operand(term: &Term, value: &Json) -> Result<Option<String>> {
    let Some(times) = term.times.as_ref().filter(|_| !value.is_null()) else { return literal(value, term.kind) };
    let is_likely = |millis: f64| times.pattern.is_none() || millis.abs() >= LEAST_MILLIS || millis % DAY as f64 == 0.0;
    match (written_time(value), literal(value, term.kind)?) {
        (Some(Parameter::Timestamp(millis)), _) => Ok(Some(millis.to_string())),
        (_, Some(number)) if number.parse().is_ok_and(is_likely) => Ok(Some(number)),
        _ => Err(invalid(format!("{value} is no time; write it like 2027-01-04 or 2027-01-04T08:00:00.000Z"))),
    }
}

/// Writes a SQL array of those `values` that can be elements of this type.
fn array(values: &[Json], element: ColumnType) -> Result<String> {
    let literal = |value: &Json| if value.is_null() { Ok(Some("NULL".into())) } else { literal(value, element) };
    let literals: Vec<_> = values.iter().map(literal).filter_map(Result::transpose).collect::<Result<_>>()?;
    Ok(format!("ARRAY[{}]", literals.join(", ")))
}

/// The condition that `term` is one of `values`. An array matches if any of its elements does, like a multi-value
/// string in Druid.
fn one_of(term: &Term, values: &[Json]) -> Result<String> {
    if values.is_empty() {
        return Ok("false".into());
    }
    if let Some(element) = term.kind.element() {
        let has_one = format!("ARRAY_OVERLAP({}, {})", term.sql, array(values, element)?);
        let is_empty = format!("COALESCE(ARRAY_LENGTH({}), 0) = 0", term.sql);
        return Ok(if values.contains(&Json::Null) { format!("({has_one} OR {is_empty})") } else { has_one });
    }
    let list: Vec<_> = values.iter().filter_map(|value| operand(term, value).transpose()).collect::<Result<_>>()?;
    let listed = match list.is_empty() {
        true => format!("{0} <> {0}", term.sql), // false, or for null unknown
        false => format!("{} IN ({})", term.sql, list.join(", ")),
    };
    Ok(match (values.contains(&Json::Null), list.is_empty()) {
        (true, true) => format!("{} IS NULL", term.sql),
        (true, false) => format!("({} IS NULL OR {listed})", term.sql),
        (false, _) => listed,
    })
}

/// What [`one_of`] looks at: an array as it is, or a single value after its extraction.
fn values_of(term: Term, extraction: &Option<Extraction>) -> Result<Term> {
    match term {
        array if array.kind.element().is_some() && extraction.is_none() => Ok(array),
        other => Extraction::apply(extraction, other.scalar()?),
    }
}

fn compare(term: &Term, sign: &str, value: &Json) -> Result<String> {
    let value = operand(term, value)?.ok_or_else(|| invalid(format!("{value} is not a {}", term.kind)))?;
    Ok(format!("{} {sign} {value}", term.sql))
}

/// A comparison of `having`. A string is read as a number only if `value` is one.
fn compare_output(term: Term, sign: &str, value: &Json) -> Result<String> {
    let given = if literal(value, ColumnType::Double)?.is_some() { "DOUBLE" } else { "STRING" };
    compare(&typed(term, given)?, sign, value)
}

fn between(term: &Term, lower: (&Option<Json>, bool), upper: (&Option<Json>, bool)) -> Result<String> {
    let side = |((value, strict), signs): ((&Option<Json>, bool), [&str; 2])| {
        value.as_ref().map(|value| compare(term, signs[usize::from(strict)], value))
    };
    Ok(joined([(lower, [">=", ">"]), (upper, ["<=", "<"])].into_iter().filter_map(side).collect::<Result<_>>()?, "AND"))
}

/// Makes `term` one that is compared with numbers. A string is not cast, since SQL then compares it by all its digits.
fn beside_numbers(term: Term) -> Term {
    if term.kind == ColumnType::String { Term::new(term.sql, ColumnType::Double) } else { term.number() }
}

/// Applies a filter's `matchValueType` to `term`. A number stays a number, and a string is read as one if the given
/// type is numeric.
fn typed(term: Term, given: &str) -> Result<Term> {
    let term = term.scalar()?;
    match given.to_uppercase().as_str() {
        "LONG" | "FLOAT" | "DOUBLE" if term.kind == ColumnType::String => Ok(beside_numbers(term)),
        "LONG" | "FLOAT" | "DOUBLE" | "STRING" => Ok(term),
        _ => Err(unsupported(format!("the matchValueType {given}"))),
    }
}

/// Whether one of Druid's orderings is `numeric`, and not `lexicographic`.
pub fn is_numeric(ordering: Option<&str>) -> Result<bool> {
    match ordering.unwrap_or("lexicographic").to_lowercase().as_str() {
        "lexicographic" => Ok(false),
        "numeric" => Ok(true),
        other => Err(unsupported(format!("the ordering {other}"))),
    }
}

impl Filter {
    /// The condition of a `having`. Its tests are never unknown, so `not` keeps each group that the inner test does not.
    pub fn having_sql(&self, names: Names) -> Result<String> {
        let each = |tests: &[Self]| tests.iter().map(|test| test.having_sql(names)).collect::<Result<_>>();
        Ok(match self {
            Self::And { fields } => joined(each(fields)?, "AND"),
            Self::Or { fields } => joined(each(fields)?, "OR"),
            Self::Not { field } => format!("(({}) IS NOT TRUE)", field.having_sql(names)?),
            // Unlike a filter, `dimSelector` does not tell null from the empty string.
            Self::Selector { dimension, value, extraction_fn } if value.is_null() || value == "" => {
                one_of(&values_of(names(dimension)?, extraction_fn)?, &[Json::Null, "".into()])?
            }
            other => other.sql(names)?,
        })
    }

    pub fn sql(&self, names: Names) -> Result<String> {
        let each = |filters: &[Self]| filters.iter().map(|filter| filter.sql(names)).collect::<Result<_>>();
        let value = |name, extraction| Extraction::apply(extraction, names(name)?.scalar()?);
        let string = |name, extraction| value(name, extraction).map(|term| term.to(ColumnType::String).sql);
        let listed = |name, extraction| values_of(names(name)?, extraction);
        Ok(match self {
            Self::True {} => "true".into(),
            Self::False {} => "false".into(),
            Self::And { fields } => joined(each(fields)?, "AND"),
            Self::Or { fields } => joined(each(fields)?, "OR"),
            Self::Not { field } => format!("NOT ({})", field.sql(names)?),
            Self::Wrapped { filter } => filter.sql(names)?,
            Self::Selector { dimension, value: one, extraction_fn } => {
                one_of(&listed(dimension, extraction_fn)?, std::slice::from_ref(one))?
            }
            Self::In { dimension, values, extraction_fn } => one_of(&listed(dimension, extraction_fn)?, values)?,
            Self::Bound { alpha_numeric: true, .. } => return Err(unsupported("the ordering alphanumeric")),
            Self::Bound { dimension, lower, upper, lower_strict, upper_strict, ordering, extraction_fn, .. } => {
                let (term, is_numeric) = (value(dimension, extraction_fn)?, is_numeric(ordering.as_deref())?);
                // To this filter of Druid's, a null string is below all others. A null number matches nothing.
                let is_null =
                    (lower.is_none() && term.kind == ColumnType::String).then(|| format!("{} IS NULL", term.sql));
                let has_written_time = lower.iter().chain(upper).any(|bound| written_time(bound).is_some());
                let term = match &term.times {
                    Some(times) if is_numeric || has_written_time || times.pattern.is_some() => term,
                    _ if is_numeric => beside_numbers(term),
                    _ if term.kind == ColumnType::Boolean => term,
                    _ => term.to(ColumnType::String),
                };
                let inside = between(&term, (lower, *lower_strict), (upper, *upper_strict))?;
                if let Some(is_null) = is_null { joined(vec![is_null, inside], "OR") } else { inside }
            }
            Self::Null { column } => format!("{} IS NULL", names(column)?.sql),
            Self::ArrayContainsElement { column, element_match_value_type, element_match_value } => {
                let (term, wanted) = (names(column)?, std::slice::from_ref(element_match_value));
                let given = element_match_value_type.as_deref().unwrap_or("STRING");
                let element = Term::new(term.sql.clone(), term.kind.element().unwrap_or(term.kind));
                typed(element.clone(), given)?;
                match term.times {
                    Some(_) => one_of(&term, wanted)?,
                    None => format!("ARRAY_OVERLAP({}, {})", term.sql, array(wanted, element.kind)?),
                }
            }
            Self::Equals { column, match_value_type, match_value: Json::Array(values) } => {
                if !match_value_type.to_uppercase().starts_with("ARRAY<") {
                    return Err(invalid(format!("a list is not of the matchValueType {match_value_type}")));
                }
                let term = names(column)?;
                let element = term.kind.element().ok_or_else(|| invalid(format!("{column} is not an array")))?;
                let fits =
                    values.iter().all(|value| value.is_null() || literal(value, element).is_ok_and(|it| it.is_some()));
                if fits {
                    format!("{} = {}", term.sql, array(values, element)?)
                } else {
                    format!("{0} <> {0}", term.sql)
                }
            }
            Self::Equals { column, match_value_type, match_value } => {
                one_of(&typed(names(column)?, match_value_type)?, std::slice::from_ref(match_value))?
            }
            Self::Range { column, match_value_type, lower, upper, lower_open, upper_open } => {
                between(&typed(names(column)?, match_value_type)?, (lower, *lower_open), (upper, *upper_open))?
            }
            Self::Like { dimension, pattern, escape, extraction_fn } => {
                let pattern = match escape.as_deref().filter(|escape| !escape.is_empty()) {
                    Some(escape) => format!("{} ESCAPE {}", text(pattern), text(escape)),
                    None => text(&pattern.replace('\\', "\\\\")),
                };
                format!("{} LIKE {pattern}", string(dimension, extraction_fn)?)
            }
            Self::Regex { dimension, pattern, extraction_fn } => {
                Search::Regex { pattern: pattern.clone() }.sql(&string(dimension, extraction_fn)?)
            }
            Self::Search { dimension, query, extraction_fn } => match string(dimension, extraction_fn)? {
                it if matches!(query, Search::All {}) => format!("{it} = {it}"), // true, or for null unknown
                it => query.sql(&it),
            },
            Self::Interval { dimension, intervals } => {
                let time = format!("MILLIS_TO_TIMESTAMP({})", names(dimension)?.to(ColumnType::Long).sql);
                parts::within(
                    if dimension == baton_types::TIME { dimension } else { &time },
                    &parts::intervals(intervals)?,
                )
            }
            Self::ColumnComparison { dimensions: [left, right] } => {
                let (left, right) = (names(left)?.scalar()?, names(right)?.scalar()?);
                // Times of different columns are written in different ways, so they are compared as milliseconds.
                let kind = if [left.kind, right.kind] == [ColumnType::Long; 2] {
                    ColumnType::Long
                } else {
                    ColumnType::String
                };
                format!("({} IS NOT DISTINCT FROM {})", left.to(kind).sql, right.to(kind).sql)
            }
            Self::EqualTo { aggregation, value } => compare_output(names(aggregation)?, "=", value)?,
            Self::GreaterThan { aggregation, value } => compare_output(names(aggregation)?, ">", value)?,
            Self::LessThan { aggregation, value } => compare_output(names(aggregation)?, "<", value)?,
        })
    }
}

//! Carries the digits below a millisecond past the query of an `INSERT`, since SQL's timestamps have none.
//!
//! A table with a key ranks its version by them, and refuses them in its key. They are known for a column of text, and for a
//! literal or a parameter that is at most cast to a timestamp, in the query or in its [`only_source`]. The version's then go
//! through the query as a further, last column.

use super::{
    columns::filled,
    invalid,
    syntax::{List, Source, lists, lists_of, only_source},
};
use crate::{
    ApiError,
    postgres::tokens::{Token, Tokens},
};
use arrow_array::{ArrayRef, Int64Array, RecordBatch, cast::AsArray, types::Int64Type};
use baton_sql::Parameter;
use baton_types::{
    ColumnType, TableSpec, Value,
    keyed::RANK_COLUMNS,
    shaping::{DeclaredColumn, Decoding},
    time_text::read_nanos,
};
use std::{collections::BTreeSet, sync::Arc};

/// The name of the further column.
const CARRIED: &str = "\"(nanoseconds)\"";

/// What may stand around a value that keeps its digits in PostgreSQL.
const WORDS_OF_CASTS: [&str; 15] = [
    "timestamp",
    "timestamptz",
    "datetime",
    "cast",
    "try_cast",
    "as",
    "with",
    "without",
    "time",
    "zone",
    ":",
    "(",
    ")",
    "6",
    "9",
];

/// A table's timestamps whose finer digits count.
pub struct FineTimes {
    keys: BTreeSet<String>,
    version: Option<String>,
    /// Whether the result's last column has the nanoseconds of the version.
    is_carried: bool,
}

impl FineTimes {
    pub fn of(table: &TableSpec) -> Self {
        let keys = if table.has_key() { table.conventions.exact_times.clone() } else { BTreeSet::new() };
        let is_fine = |it: &&DeclaredColumn| it.kind == ColumnType::Timestamp && table.decoding >= Decoding::V0_4_1;
        Self { keys, version: table.rounded_version().filter(is_fine).map(|it| it.name.clone()), is_carried: false }
    }

    /// The query with a further column, if it needs one. Its result goes to the columns with these `names`.
    pub fn carry(
        &mut self,
        query: &str,
        parameters: &[Parameter],
        names: &[String],
        table: &TableSpec,
    ) -> Result<Option<String>, ApiError> {
        if self.keys.is_empty() && self.version.is_none() {
            return Ok(None);
        }
        let marks: Vec<_> = Tokens::new(query).filter(|it| it.is("?")).map(|it| it.start).collect();
        let text_of = |value: Token| match value.parameter().or_else(|| marks.binary_search(&value.start).ok()) {
            Some(place) => match parameters.get(place)? {
                Parameter::FineTime(text) | Parameter::Value(Value::String(text)) => Some(text.clone()),
                _ => None,
            },
            None => value.string(),
        };
        let counting = |(place, to): (usize, Option<&DeclaredColumn>)| {
            to.filter(|it| self.counts(&it.name)).map(|it| (place, it.name.clone()))
        };
        let places: Vec<_> = filled(names, table).into_iter().enumerate().filter_map(counting).collect();
        let additions_to = |lists: Vec<List>, places: &[(usize, String)]| {
            let mut ends = Vec::new();
            for List { items, end, is_row } in lists {
                let mut of_version = 0;
                for (item, to) in places.iter().filter_map(|(place, to)| Some((items.get(*place)?.clone(), to))) {
                    let value = cast_value(Tokens::within(query, item));
                    let nanos = value.and_then(text_of).and_then(|it| finer_digits(&it));
                    self.refuse_in_key(to, nanos)?;
                    of_version = nanos.filter(|_| self.is_version(to)).unwrap_or(of_version);
                }
                ends.push((end, is_row, of_version));
            }
            if ends.iter().all(|(.., nanos)| *nanos == 0) {
                ends.clear();
            }
            let addition = |(end, is_row, nanos)| match is_row {
                true => (end, format!(", {nanos}")),
                false => (end, format!(", {nanos} AS {CARRIED} ")),
            };
            Ok::<Vec<_>, ApiError>(ends.into_iter().map(addition).collect())
        };
        let mut additions = additions_to(lists(query), &places)?;
        if let Some(source) = only_source(query) {
            let inside = |(place, to): &(usize, String)| Some((place_in(&source, query, *place)?, to.clone()));
            let places: Vec<_> = places.iter().filter_map(inside).collect();
            let inner = additions_to(lists_of(Tokens::within(query, source.query.clone())), &places)?;
            if !inner.is_empty() {
                let ends = source.names.iter().map(|(_, end)| *end);
                let ends = ends.chain((!source.is_whole).then_some(source.selected.end));
                additions = inner.into_iter().chain(ends.map(|end| (end, format!(", {CARRIED} ")))).collect();
                additions.sort_by_key(|(end, _)| *end);
            }
        }
        self.is_carried = !additions.is_empty();
        let with_column = || {
            let (mut text, mut copied) = (String::new(), 0);
            for (end, addition) in additions {
                text.extend([&query[std::mem::replace(&mut copied, end)..end], &addition]);
            }
            text + &query[copied..]
        };
        Ok(self.is_carried.then(with_column))
    }

    /// The result without the column that [`Self::carry`] has added.
    pub fn own_columns(&self, rows: &RecordBatch) -> Result<RecordBatch, ApiError> {
        Ok(rows.project(&Vec::from_iter(0..rows.num_columns() - usize::from(self.is_carried)))?)
    }

    /// The hidden column that goes with the `values` of one of the result's columns, if any.
    pub fn beside(
        &self,
        name: &str,
        values: &ArrayRef,
        rows: &RecordBatch,
    ) -> Result<Option<(&'static str, ArrayRef)>, ApiError> {
        let nanos: Int64Array = match (values.as_string_opt::<i32>(), rows.columns().last()) {
            _ if !self.counts(name) => return Ok(None),
            (Some(texts), _) => texts.iter().map(|text| finer_digits(text?)).collect(),
            (None, Some(carried)) if self.is_carried && self.is_version(name) => {
                carried.as_primitive::<Int64Type>().iter().map(|nanos| nanos.filter(|it| *it > 0)).collect()
            }
            _ => return Ok(None),
        };
        self.refuse_in_key(name, nanos.iter().flatten().next())?;
        Ok(self.is_version(name).then(|| (RANK_COLUMNS[0], Arc::new(nanos) as ArrayRef)))
    }

    fn is_version(&self, name: &str) -> bool {
        self.version.as_deref() == Some(name)
    }

    fn counts(&self, name: &str) -> bool {
        self.is_version(name) || self.keys.contains(name)
    }

    fn refuse_in_key(&self, name: &str, nanos: Option<i64>) -> Result<(), ApiError> {
        if nanos.is_none() || !self.keys.contains(name) {
            return Ok(());
        }
        Err(invalid(format!(
            "a key keeps only milliseconds, and a time for {name} is finer; drop the digits, or make the key a string or a long"
        )))
    }
}

/// `None` if they are all 0. Such a version may be one that a query gave, since drivers pad it with zeros.
fn finer_digits(time: &str) -> Option<i64> {
    read_nanos(time).filter(|nanos| *nanos > 0)
}

/// The place of the source's column that is selected at this `place`, if that is at most cast.
fn place_in(source: &Source, query: &str, place: usize) -> Option<usize> {
    if source.is_whole {
        return Some(place);
    }
    let (item, (names, _)) = (source.selected.items.get(place)?, source.names.last()?);
    let mut words: Vec<_> = Tokens::within(query, item.clone()).collect();
    if let Some(dot) = words.iter().position(|it| it.is(".")) {
        words.drain(dot.checked_sub(1)?..=dot);
    }
    let name = if let [name] = words[..] { name } else { cast_value(words.into_iter())? };
    names.iter().position(|it| it.text.trim_matches('"') == name.text.trim_matches('"'))
}

/// The one token of a list's item, apart from casts to a timestamp and an alias.
fn cast_value<'a>(item: impl Iterator<Item = Token<'a>>) -> Option<Token<'a>> {
    let mut others = item.filter(|token| !WORDS_OF_CASTS.iter().any(|it| token.is(it)));
    let (value, next) = (others.next()?, others.next());
    let is_name = |it: Token| it.text.starts_with(|first: char| first.is_alphabetic() || matches!(first, '_' | '"'));
    let is_alias = |it: Token| is_name(it) && !["date", "text", "varchar"].iter().any(|kind| it.is(kind));
    (next.is_none_or(is_alias) && others.next().is_none()).then_some(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_digits_of_literals_and_parameters_become_a_last_column() {
        let columns = r#"[{"name": "k", "type": "long"}, {"name": "v", "type": "timestamp"}]"#;
        let table = format!(r#"{{"name": "t", "key": ["k"], "version": "v", "columns": {columns}}}"#);
        let table = TableSpec::from_json(&table).unwrap();
        let (names, fine) = (["k".into(), "v".into()], "2026-01-01 10:00:00.000123");
        let parameters = [Parameter::Timestamp(0), Parameter::FineTime(fine.into())];
        // A `^` is where the digits go, and a `~` where a 0 does.
        for query in [
            "VALUES (1, TIMESTAMP '#'^), (2, NOW()~), (3, '#'::timestamp(6) with time zone^)",
            "VALUES (1, ?~), (2, CAST(? AS TIMESTAMP)^)",
            "VALUES (1, $2^), (2, $1 -- a comment\n~)",
            "SELECT k, $2::timestamptz AS v ^@FROM t UNION ALL SELECT 1, '#'::date ~@ORDER BY 1",
            "(SELECT 1, '#' AS group ^@) UNION ALL (SELECT k, offset ~@FROM t WHERE k = ALL (SELECT 1))",
            "WITH w AS (SELECT 1) (SELECT 1, $2 ^@OFFSET 0)",
            "VALUES ROW(1, $2^), ROW(2, $1~)",
            "SELECT * FROM (VALUES (1, $2^), (2, $1~)) AS g (k, v%) WHERE k > 0",
            "WITH g (v, k%) AS (VALUES ($2, 1^)) SELECT k, g.v::timestamp %FROM g",
            "SELECT k, MAX(v) FROM (VALUES (1, $2)) g (k, v) GROUP BY k",
            "VALUES (1, TIMESTAMP '#' + INTERVAL '1' DAY), (2, TIMESTAMP '2026-01-01 10:00:00.123000')",
        ] {
            let query = query.replace('#', fine);
            let wanted = query.replace('^', ", 123000").replace('~', ", 0").replace('@', " AS \"(nanoseconds)\" ");
            let wanted = wanted.replace('%', &format!(", {CARRIED} "));
            let mut times = FineTimes { keys: BTreeSet::new(), version: Some("v".into()), is_carried: false };
            let carried = times.carry(&query.replace(['^', '~', '@', '%'], ""), &parameters, &names, &table).unwrap();
            assert_eq!(carried, query.contains('^').then_some(wanted));
        }
    }
}

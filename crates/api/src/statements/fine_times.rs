//! Carries the digits below a millisecond past the query of an `INSERT`, since SQL's timestamps have none.
//!
//! A table with a key ranks its version by them, and refuses them in its key. They are known for a column of text, and for a
//! literal or a parameter that is at most cast to a timestamp. The version's then go through the query as a further, last column.

use super::{
    columns::filled,
    invalid,
    syntax::{List, lists},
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
        let (filled, mut ends) = (filled(names, table), Vec::new());
        for List { items, end, is_row } in lists(query) {
            let mut of_version = 0;
            for (item, to) in items.into_iter().zip(&filled) {
                let Some(to) = to.filter(|it| self.counts(&it.name)) else { continue };
                let nanos = cast_value(Tokens::within(query, item)).and_then(text_of).and_then(|it| finer_digits(&it));
                self.refuse_in_key(&to.name, nanos)?;
                of_version = nanos.filter(|_| self.is_version(&to.name)).unwrap_or(of_version);
            }
            ends.push((end, is_row, of_version));
        }
        self.is_carried = ends.iter().any(|(.., nanos)| *nanos > 0);
        let with_column = || {
            let (mut text, mut copied) = (String::new(), 0);
            for (end, is_row, nanos) in ends {
                let alias = if is_row { "" } else { " AS \"(nanoseconds)\" " };
                text += &format!("{}, {nanos}{alias}", &query[std::mem::replace(&mut copied, end)..end]);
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

/// The one token of a list's item, apart from casts to a timestamp and an alias.
fn cast_value(item: Tokens<'_>) -> Option<Token<'_>> {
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
            "VALUES (1, TIMESTAMP '#' + INTERVAL '1' DAY), (2, TIMESTAMP '2026-01-01 10:00:00.123000')",
        ] {
            let query = query.replace('#', fine);
            let wanted = query.replace('^', ", 123000").replace('~', ", 0").replace('@', " AS \"(nanoseconds)\" ");
            let mut times = FineTimes { keys: BTreeSet::new(), version: Some("v".into()), is_carried: false };
            let carried = times.carry(&query.replace(['^', '~', '@'], ""), &parameters, &names, &table).unwrap();
            assert_eq!(carried, query.contains('^').then_some(wanted));
        }
    }
}

//! Stores the digits below a millisecond of the times that an `INSERT` gives.
//!
//! A table with a key ranks its version by them, and refuses them in its key. Only a column of text has them. A query that is planned
//! with [`FinePlaces`] gives such a text, or fails where it would drop them.

use super::{columns::filled, invalid};
use crate::ApiError;
use arrow_array::{ArrayRef, Int64Array, cast::AsArray};
use baton_sql::FinePlaces;
use baton_types::{
    ColumnType, TableSpec,
    keyed::RANK_COLUMNS,
    shaping::{DeclaredColumn, Decoding},
    time_text::read_nanos,
};
use std::{collections::BTreeSet, sync::Arc};

/// A table's timestamps whose finer digits count.
pub struct FineTimes {
    keys: BTreeSet<String>,
    version: Option<String>,
}

impl FineTimes {
    pub fn of(table: &TableSpec) -> Self {
        let keys = if table.has_key() { table.conventions.exact_times.clone() } else { BTreeSet::new() };
        let is_fine = |it: &&DeclaredColumn| it.kind == ColumnType::Timestamp && table.decoding >= Decoding::V0_4_1;
        Self { keys, version: table.rounded_version().filter(is_fine).map(|it| it.name.clone()) }
    }

    /// Where they are in a result that goes to the columns with these `names`.
    pub fn places(&self, names: &[String], table: &TableSpec) -> Result<FinePlaces, ApiError> {
        let filled = filled(names, table);
        let place_of =
            |name: &String| filled.iter().position(|it| it.is_some_and(|it| it.name == *name))?.try_into().ok();
        let keys: Vec<_> = self.keys.iter().filter_map(place_of).collect();
        FinePlaces::new(self.version.as_ref().and_then(place_of), &keys).ok_or_else(|| {
            invalid(format!("INSERT fills at most {} timestamps of a key; load the rows", FinePlaces::MAX_KEYS))
        })
    }

    /// The hidden column that goes with the `values` of one of the result's columns, if any.
    pub fn beside(&self, name: &str, values: &ArrayRef) -> Result<Option<(&'static str, ArrayRef)>, ApiError> {
        let Some(texts) = values.as_string_opt::<i32>().filter(|_| self.counts(name)) else { return Ok(None) };
        let nanos: Int64Array = texts.iter().map(|text| finer_digits(text?)).collect();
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

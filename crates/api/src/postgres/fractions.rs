//! Keeps asyncpg from cutting 0.5 to 0 in `n * $1`, or 1.5 to 1 in `n = $1`.
//!
//! Where other drivers refuse a fraction for an `int8` parameter, asyncpg drops it without a word. So it is told that such
//! a parameter is a `numeric`, and the value then means what its literal means: a long if it is whole, or else a double.
//! Beside a sum every driver is told so, as it is by PostgreSQL.
//!
//! That can change the result's types, which the driver was told before it sent the value. The statement then fails as
//! it does after a change of its table, and the driver prepares it again. This time it is described with those fractions.

use super::{arguments::Argument, commands::Sql};
use crate::ApiError;
use baton_pg_catalog::Type;
use baton_sql::Parameter;
use baton_types::Value;
use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
};

/// Added to the error for a result of other types, since asyncpg replaces that error's message.
pub const HINT: &str = "a parameter with a fraction changes the type of a result; write it like $1::float8";

/// Whether a client with these startup parameters is asyncpg, which alone puts quotes around its encoding.
pub fn are_cut_by(startup: &BTreeMap<String, String>) -> bool {
    startup.get("client_encoding").is_some_and(|encoding| encoding == "'utf-8'")
}

/// The type that is told in the place of `int8`, or of an array of those.
fn numeric(long: Option<Type>) -> Type {
    if long.is_some_and(Type::is_array) { Type::NUMERIC.array() } else { Type::NUMERIC }
}

/// Reads what was sent as a `numeric`, or an array of those, in the place of the type `long`.
pub fn read_quantity(bytes: Option<&[u8]>, long: Option<Type>, is_binary: bool) -> Result<Argument, ApiError> {
    let narrowed = |number: Parameter| number.whole_number().map_or(number, |it| Parameter::Value(Value::Long(it)));
    if bytes.is_none() {
        return Argument::read(None, long.unwrap_or(Type::INT8), is_binary, None);
    }
    Ok(match Argument::read(bytes, numeric(long), is_binary, None)? {
        Argument::One(number) => Argument::One(narrowed(number)),
        Argument::Array(numbers, kind) => {
            let numbers: Vec<_> = numbers.into_iter().map(narrowed).collect();
            let kind = if numbers.iter().any(has_fraction) { kind } else { Type::INT8.array() };
            Argument::Array(numbers, kind)
        }
        interval => interval,
    })
}

/// Whether this text is a number as JSON writes one, so not a code such as `007`.
pub fn is_json_number(text: &[u8]) -> bool {
    text == text.trim_ascii() && serde_json::from_slice::<f64>(text).is_ok()
}

fn has_fraction(number: &Parameter) -> bool {
    matches!(number, Parameter::Decimal(_) | Parameter::Value(Value::Double(_)))
}

/// The quantities that had a fraction when a session last bound any.
#[derive(Default)]
pub struct LastFractions {
    /// A hash of the query's text.
    query: u64,
    places: BTreeSet<usize>,
}

fn hash(sql: &Sql) -> u64 {
    let mut hasher = DefaultHasher::new();
    sql.text.hash(&mut hasher);
    hasher.finish()
}

impl LastFractions {
    pub fn among(sql: &Sql, quantities: &BTreeSet<usize>, arguments: &[Argument]) -> Self {
        let has_fraction = |place: &usize| match arguments.get(*place) {
            Some(Argument::One(number)) => has_fraction(number),
            Some(Argument::Array(numbers, _)) => numbers.iter().any(has_fraction),
            _ => false,
        };
        Self { query: hash(sql), places: quantities.iter().copied().filter(has_fraction).collect() }
    }

    /// The types of the parameters of `sql` with those fractions, or `None` if they were not in that query.
    pub fn widen(&self, sql: &Sql, types: &[Option<Type>]) -> Option<Vec<Option<Type>>> {
        (!self.places.is_empty() && self.query == hash(sql)).then(|| with_numerics(types, &self.places))
    }
}

/// These types, with `numeric` at `places`.
pub fn with_numerics(types: &[Option<Type>], places: &BTreeSet<usize>) -> Vec<Option<Type>> {
    let widened = |(place, kind): (usize, &Option<Type>)| places.contains(&place).then(|| numeric(*kind)).or(*kind);
    types.iter().enumerate().map(widened).collect()
}

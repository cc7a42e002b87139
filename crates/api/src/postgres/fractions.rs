//! Keeps asyncpg from cutting 0.5 to 0 in `n * $1`.
//!
//! Where other drivers refuse a fraction for an `int8` parameter, asyncpg drops it without a word. So it is told that such
//! a parameter is a `numeric`, and the value then means what its literal means: a long if it is whole, or else a double.
//!
//! That can change the result's types, which the driver was told before it sent the value. The statement then fails as
//! it does after a change of its table, and the driver prepares it again. This time it is described with those fractions.

use super::{arguments::Argument, commands::Sql};
use crate::ApiError;
use baton_pg_catalog::Type;
use baton_sql::Parameter;
use baton_types::{ColumnType, Value};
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

/// Reads a `numeric` that was sent in the place of a long.
pub fn read_quantity(bytes: Option<&[u8]>, is_binary: bool) -> Result<Argument, ApiError> {
    Ok(match Argument::read(bytes, Type::NUMERIC, is_binary, None)? {
        Argument::One(Parameter::Null(_)) => Argument::One(Parameter::null(ColumnType::Long)),
        Argument::One(number) if let Some(long) = number.whole_number() => {
            Argument::One(Parameter::Value(Value::Long(long)))
        }
        fraction => fraction,
    })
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
        let has_fraction = |place: &usize| {
            matches!(
                arguments.get(*place),
                Some(Argument::One(Parameter::Decimal(_) | Parameter::Value(Value::Double(_))))
            )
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
    let widened = |(place, kind): (usize, &Option<Type>)| places.contains(&place).then_some(Type::NUMERIC).or(*kind);
    types.iter().enumerate().map(widened).collect()
}

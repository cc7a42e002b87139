//! PostgreSQL's `pg_catalog` and `information_schema`, through which its tools find tables, columns and types.
//!
//! Those tools ask in a wide dialect: correlated and recursive subqueries, arrays, casts to `regclass`. So a query is
//! parsed as PostgreSQL's, given PostgreSQL's types, and [translated](translate) for SQLite. It then runs on a database in
//! memory that is made for it alone, from the tables that its user may see. journal/pg-catalog.md says why.
//!
//! Nothing here bounds a query's time or memory, so the caller must be a process that can be killed.

pub mod arrays;
mod contents;
mod convert;
mod database;
mod functions;
mod schema;
mod translate;
mod types;

pub use translate::Statement;
pub use types::{Category, Type};

use serde::{Deserialize, Serialize};

/// A parameter, or a value in a result. Times are milliseconds since 1970.
pub type Value = serde_json::Value;

/// The name of the one database, and of the schema that holds the users' tables.
pub const DATABASE: &str = "druid";

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Invalid(String),
    #[error("{0} is not supported in a query of PostgreSQL's catalog")]
    Unsupported(String),
    #[error("the query has too many terms for PostgreSQL's catalog; simplify it or split it")]
    TooLarge,
}

type Result<T, E = Error> = std::result::Result<T, E>;

fn invalid<T>(message: impl ToString) -> Result<T> {
    Err(Error::Invalid(message.to_string()))
}

fn unsupported<T>(what: impl ToString) -> Result<T> {
    Err(Error::Unsupported(what.to_string()))
}

#[derive(Clone, Debug)]
pub struct Column {
    pub name: String,
    pub kind: Type,
    pub is_nullable: bool,
}

#[derive(Clone, Debug)]
pub struct Table {
    pub schema: String,
    pub name: String,
    pub columns: Vec<Column>,
    pub kind: TableKind,
    /// The query of a view that a user has made.
    pub definition: Option<String>,
}

#[derive(Clone, Copy, Debug)]
pub enum TableKind {
    Table,
    View,
    MaterializedView,
}

/// What a query can learn about its connection.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Session {
    pub user: String,
    pub process_id: i32,
    /// The session's settings, as pairs of name and value.
    pub settings: Vec<(String, String)>,
    /// The names of the tables that the user may add rows to.
    pub writable: Vec<String>,
}

/// A call of `set_config`. It is the caller that checks and makes the change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SettingChange {
    pub name: String,
    pub value: String,
    /// Whether it lasts only until the end of the transaction.
    pub is_local: bool,
}

#[derive(Debug, Default)]
pub struct Answer {
    pub rows: Vec<Vec<Value>>,
    pub changes: Vec<SettingChange>,
}

/// Whether a query with this word may be for the catalog. `is_called` says that a bracket follows it.
/// This spares all other queries from being parsed here; [`Statement::prepare`] decides.
pub fn is_catalog_word(word: &str, is_called: bool) -> bool {
    const WORDS: [&str; 3] = [schema::INFORMATION, "regclass", "regtype"];
    word.get(..3).is_some_and(|start| start.eq_ignore_ascii_case("pg_"))
        || WORDS.iter().chain(&functions::KEYWORDS).any(|it| it.eq_ignore_ascii_case(word))
        || is_called && functions::is_about_the_catalog(&word.to_ascii_lowercase())
}

//! Runs a translated query on a SQLite database that is made for it, in memory.
//!
//! SQLite holds a boolean as 0 or 1, a reference as its id, and an array as JSON text.

use crate::{
    Answer, Category, Error, Result, Session, Statement, Table, Type, Value,
    contents::Catalog,
    convert,
    functions::{self, Body, Function},
    invalid,
    schema::{CatalogTable, SCHEMA},
};
use regex::Regex;
use rusqlite::{
    Connection,
    functions::{Context, FunctionFlags},
    limits::Limit,
    params_from_iter,
    types::{Value as Stored, ValueRef},
};
use std::sync::Arc;

/// The longest value that a query may make.
const MAX_VALUE_BYTES: i32 = 8 << 20;
const PURE: FunctionFlags = FunctionFlags::SQLITE_UTF8.union(FunctionFlags::SQLITE_DETERMINISTIC);

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        // The rest of such an error quotes the translation, which would mean nothing to the client.
        if let rusqlite::Error::SqlInputError { msg, .. } = error {
            return Self::Unsupported(format!("this form of query ({msg})"));
        }
        Self::Invalid(error.to_string())
    }
}

impl From<Error> for rusqlite::Error {
    fn from(error: Error) -> Self {
        Self::UserFunctionError(error.into())
    }
}

impl Statement {
    /// Runs the query. `tables` lists the tables that the user may see, and is called only if the query needs them.
    pub fn run(
        &self,
        parameters: &[Value],
        session: Session,
        tables: impl FnOnce() -> Vec<Table> + Send + 'static,
    ) -> Result<Answer> {
        if parameters.len() < self.parameters.len() {
            return invalid("a parameter has no value");
        }
        let (catalog, database) = (Arc::new(Catalog::new(session, tables)), Connection::open_in_memory()?);
        database.set_limit(Limit::SQLITE_LIMIT_LENGTH, MAX_VALUE_BYTES)?;
        // Otherwise a large sort would go to a file, where no limit holds.
        database.execute_batch("PRAGMA temp_store = MEMORY; PRAGMA journal_mode = OFF; BEGIN")?;
        install_functions(&database, &catalog)?;
        for &place in &self.tables {
            create_table(&database, place, &catalog)?;
        }
        let mut query = database.prepare(&self.sql)?;
        let bound = params_from_iter(parameters.iter().take(query.parameter_count()).map(store));
        let read_row = |row: &rusqlite::Row| -> rusqlite::Result<Vec<Value>> {
            self.columns.iter().enumerate().map(|(place, it)| Ok(load(row.get_ref(place)?, it.kind))).collect()
        };
        let rows = query.query_map(bound, read_row)?.collect::<Result<_, _>>()?;
        Ok(Answer { rows, changes: std::mem::take(&mut catalog.changes.lock()) })
    }
}

/// Creates the schema's table at position `place`. In SQLite it is called `table{place}`, and its columns are `c0`,
/// `c1` and so on.
fn create_table(database: &Connection, place: usize, catalog: &Catalog) -> Result<()> {
    let CatalogTable { table, defaults } = &SCHEMA.tables[place];
    let columns: Vec<_> = defaults.iter().enumerate().map(|(i, default)| format!("c{i} DEFAULT {default}")).collect();
    // The first column is the id by which other tables refer to a row.
    let create =
        format!("CREATE TABLE table{place} ({}); CREATE INDEX index{place} ON table{place} (c0)", columns.join(", "));
    database.execute_batch(&create)?;
    let mut rows = catalog.rows(&table.name).peekable();
    let Some(Value::Object(first)) = rows.peek() else { return Ok(()) };
    let column = |name: &String| table.columns.iter().position(|it| it.name == *name).expect("rows follow schema.sql");
    let named: Vec<_> = first.keys().map(|name| format!("c{}", column(name))).collect();
    let marks = vec!["?"; named.len()].join(", ");
    let mut insert = database.prepare(&format!("INSERT INTO table{place} ({}) VALUES ({marks})", named.join(", ")))?;
    for row in rows {
        insert.execute(params_from_iter(row.as_object().into_iter().flatten().map(|(_, value)| store(value))))?;
    }
    Ok(())
}

fn install_functions(database: &Connection, catalog: &Arc<Catalog>) -> rusqlite::Result<()> {
    for function in functions::all() {
        let Body::Native(body) = function.body else { continue };
        let catalog = catalog.clone();
        database.create_scalar_function(function.native_name().as_str(), -1, PURE, move |call| {
            let arguments = arguments(function, call);
            let is_null = arguments.first().is_some_and(Value::is_null);
            Ok(if is_null { Stored::Null } else { store(&body(&catalog, &arguments)?) })
        })?;
    }
    database.create_scalar_function("pg_divisor", 1, PURE, |call| match call.get(0)? {
        Stored::Integer(0) | Stored::Real(0.0) => Ok(invalid("division by zero")?),
        divisor => Ok(divisor),
    })?;
    database.create_scalar_function("pg_at_most_one", 1, PURE, |call| match call.get::<i64>(0)? {
        0 | 1 => Ok(true),
        _ => Ok(invalid("a subquery that is used as a value gave more than one row")?),
    })?;
    let catalog = catalog.clone();
    database.create_scalar_function("pg_cast", 3, PURE, move |call| {
        let kind = |place| call.get(place).map(|id| Type::with_id(id).unwrap_or(Type::UNKNOWN));
        let (from, to) = (kind(1)?, kind(2)?);
        Ok(store(&convert::cast(&catalog, &load(call.get_raw(0), from), from, to)?))
    })?;
    database.create_scalar_function("pg_matches", 2, PURE, |call| {
        let (ValueRef::Text(text), ValueRef::Text(_)) = (call.get_raw(0), call.get_raw(1)) else { return Ok(None) };
        let compile = |pattern: ValueRef| -> Result<_, Box<dyn std::error::Error + Send + Sync>> {
            Ok(Regex::new(pattern.as_str()?)?)
        };
        Ok(Some(call.get_or_create_aux(1, compile)?.is_match(&String::from_utf8_lossy(text))))
    })
}

fn arguments(function: &Function, call: &Context) -> Vec<Value> {
    (0..call.len()).map(|place| load(call.get_raw(place), function.parameter(place))).collect()
}

fn store(value: &Value) -> Stored {
    match value {
        Value::Null => Stored::Null,
        Value::Bool(it) => Stored::Integer(i64::from(*it)),
        Value::Number(it) => it.as_i64().map_or_else(|| it.as_f64().into(), Stored::Integer),
        Value::String(it) => Stored::Text(it.clone()),
        // Arrays are compared as text, so a boolean in one must be written as SQLite's own functions write it.
        Value::Array(elements) => {
            let element = |it: &Value| it.as_bool().map_or_else(|| it.clone(), |it| i64::from(it).into());
            Stored::Text(elements.iter().map(element).collect::<Value>().to_string())
        }
        Value::Object(_) => Stored::Text(value.to_string()),
    }
}

fn load(stored: ValueRef, kind: Type) -> Value {
    let with_type = |value: Value| match value.as_i64() {
        Some(number) if kind.element() == Type::BOOL => Value::Bool(number != 0),
        _ => value,
    };
    match stored {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(it) => with_type(it.into()),
        ValueRef::Real(it) => it.into(),
        ValueRef::Text(json) if kind.category() == Category::Array => {
            serde_json::from_slice::<Vec<Value>>(json).unwrap_or_default().into_iter().map(with_type).collect()
        }
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => String::from_utf8_lossy(bytes).into(),
    }
}

//! Queries of PostgreSQL's catalog, which [`baton_pg_catalog`] answers from the tables that a snapshot shows.

use crate::{
    Parameter, Rows,
    error::{carry, invalid},
    parse::bounds,
    resolve::catalog::{SYSTEM, TABLES},
    typing::values,
};
use baton_pg_catalog::{Category, Column, Error, Session, SettingChange, Statement, Table, TableKind, Type};
use baton_types::{ColumnType, QueryError, Snapshot, Value, ViewSpec};
use datafusion::{
    arrow::{
        array::RecordBatch,
        datatypes::{Field, Schema},
    },
    error::{DataFusionError, Result},
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// The metadata key under which a result column records its PostgreSQL type, which can be more specific than ours.
const TYPE_KEY: &str = "postgres_type";

/// A query that may read PostgreSQL's catalog, with the session that it runs in.
#[derive(Clone, Serialize, Deserialize)]
pub struct Question {
    pub sql: String,
    /// The values of the query's parameters. With `None` the query is only described, and its result has no rows.
    pub parameters: Option<Vec<Parameter>>,
    pub session: Session,
}

/// What a catalog query returns besides its rows: the types of its parameters, and the settings that it changed.
#[derive(Serialize, Deserialize)]
pub struct Findings {
    /// The type of each parameter, or `None` for one whose type cannot be inferred from the query.
    pub parameters: Vec<Option<Type>>,
    pub changes: Vec<SettingChange>,
}

pub fn postgres_type(kind: ColumnType) -> Type {
    match kind {
        ColumnType::Timestamp => Type::TIMESTAMPTZ,
        ColumnType::String => Type::TEXT,
        ColumnType::Long => Type::INT8,
        ColumnType::Double => Type::FLOAT8,
        ColumnType::Boolean => Type::BOOL,
        ColumnType::Date => Type::DATE,
        ColumnType::Json => Type::JSON,
        ColumnType::Theta | ColumnType::Hll => Type::TEXT,
        ColumnType::StringArray => Type::TEXT.array(),
        ColumnType::LongArray => Type::INT8.array(),
        ColumnType::DoubleArray => Type::FLOAT8.array(),
        ColumnType::BooleanArray => Type::BOOL.array(),
    }
}

/// Returns our type for a value of the PostgreSQL type `kind`. An array in a result is JSON text.
pub fn own_type(kind: Type) -> ColumnType {
    match kind.category() {
        Category::Boolean => ColumnType::Boolean,
        Category::Integer => ColumnType::Long,
        Category::Float => ColumnType::Double,
        Category::Time => ColumnType::Timestamp,
        Category::Text | Category::Reference | Category::Array | Category::Other => ColumnType::String,
    }
}

/// Like [`own_type`], for a parameter of a query.
pub fn parameter_type(kind: Type) -> ColumnType {
    if kind == Type::DATE { ColumnType::Date } else { own_type(kind) }
}

/// Returns the PostgreSQL type of a column of a table or of a result.
pub fn type_of(field: &Field) -> Type {
    let exact = field.metadata().get(TYPE_KEY).and_then(|id| Type::with_id(id.parse().ok()?));
    exact.unwrap_or_else(|| postgres_type(ColumnType::of_field(field)))
}

pub(crate) fn answer(question: Question, snapshot: Arc<dyn Snapshot>) -> Result<Option<(Findings, Rows)>> {
    bounds::check_text(&question.sql)?;
    let Some(statement) = Statement::prepare(&question.sql).map_err(refusal)? else { return Ok(None) };
    let run = |parameters: Vec<Parameter>| {
        let parameters: Vec<_> = parameters.iter().map(|it| to_catalog(it.value())).collect();
        statement.run(&parameters, question.session, move || tables(&*snapshot)).map_err(refusal)
    };
    let answer = question.parameters.map(run).transpose()?.unwrap_or_default();
    let (mut fields, mut columns) = (Vec::new(), Vec::new());
    for (place, Column { name, kind, .. }) in statement.columns.iter().enumerate() {
        let own = own_type(*kind);
        fields.push(Field::new(name, own.arrow(), true).with_metadata([(TYPE_KEY, kind.id().to_string())]));
        columns.push(values::array(answer.rows.iter().map(|row| from_catalog(&row[place], own)), own)?);
    }
    let batch = RecordBatch::try_new(Arc::new(Schema::new(fields)), columns)?;
    let findings = Findings { parameters: statement.parameters, changes: answer.changes };
    Ok(Some((findings, Rows::exact(batch.schema(), vec![batch]))))
}

fn tables(snapshot: &dyn Snapshot) -> Vec<Table> {
    let table = |schema: &str, name: &str, fields: &Schema| {
        let column =
            |it: &Arc<Field>| Column { name: it.name().clone(), kind: type_of(it), is_nullable: it.is_nullable() };
        let columns = fields.fields().iter().map(column).collect();
        Table { schema: schema.into(), name: name.into(), columns, kind: TableKind::Table, definition: None }
    };
    let materialized: BTreeMap<_, _> = snapshot.materialized_views().into_iter().collect();
    let users = snapshot.tables().into_iter().map(|it| {
        let table = table(TABLES, &it.name, &it.arrow_schema());
        let Some(query) = materialized.get(&it.name) else { return table };
        Table { kind: TableKind::MaterializedView, definition: query.as_ref().map(|it| it.sql.clone()), ..table }
    });
    let view =
        |it: Arc<ViewSpec>| Table { definition: Some(it.sql.clone()), ..table(TABLES, &it.name, &it.arrow_schema()) };
    // System tables are reported as views, which keeps them out of the lists of tables that client tools show.
    let system = snapshot.system_tables().into_iter().map(|(name, schema)| table(SYSTEM, name, &schema));
    let views = snapshot.views().into_iter().map(view).chain(system);
    users.chain(views.map(|it| Table { kind: TableKind::View, ..it })).collect()
}

fn refusal(error: Error) -> DataFusionError {
    carry(match error {
        Error::Invalid(_) => QueryError::Invalid(error.to_string()),
        Error::Unsupported(_) => QueryError::Unsupported(error.to_string()),
        Error::TooLarge => QueryError::TooLarge(error.to_string()),
    })
}

fn to_catalog(value: Value) -> baton_pg_catalog::Value {
    match value {
        Value::Null => ().into(),
        Value::Boolean(it) => it.into(),
        Value::Long(it) => it.into(),
        Value::Double(it) => it.into(),
        Value::String(it) => it.into(),
    }
}

fn from_catalog(value: &baton_pg_catalog::Value, kind: ColumnType) -> Result<Value> {
    let converted = match kind {
        _ if value.is_null() => Some(Value::Null),
        ColumnType::Boolean => value.as_bool().map(Value::Boolean),
        ColumnType::Long | ColumnType::Timestamp => value.as_i64().map(Value::Long),
        ColumnType::Double => value.as_f64().map(Value::Double),
        _ => Some(Value::String(value.as_str().map_or_else(|| value.to_string(), str::to_owned))),
    };
    converted.ok_or_else(|| invalid(format!("{value} is in a column of the type {kind}")))
}

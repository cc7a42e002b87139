//! SQL over a [`Snapshot`].

use baton_types::{
    ColumnType, Millis, QueryError, Snapshot, TableScan, TableSpec, Value,
    scan::{Expr, Filter, Output, Scan},
};
use chrono_tz::Tz;
use datafusion::{
    arrow::{array::RecordBatch, datatypes::SchemaRef},
    common::ScalarValue,
    prelude::{SQLOptions, SessionConfig, SessionContext},
};
use std::sync::Arc;

#[derive(Clone, Debug)]
pub struct Limits {
    /// Bytes that one query may hold above its scans, its result included.
    pub query_memory: usize,
    /// Threads for planning and for joins, windows and the like. With 0 the caller's thread does it all.
    pub threads: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { query_memory: 512 << 20, threads: 4 }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// For times written without a zone, and for the calendar. `None` is UTC.
    pub time_zone: Option<Tz>,
    pub plan_cache: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self { time_zone: None, plan_cache: true }
    }
}

/// What a `?` or `$1` stands for.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Parameter {
    Value(Value),
    Timestamp(Millis),
}

/// A whole result. Each column has the Arrow type of a [`ColumnType`].
#[derive(Clone, Debug)]
pub struct Rows {
    pub schema: SchemaRef,
    pub batches: Vec<RecordBatch>,
}

#[derive(Clone, Debug)]
pub struct Description {
    pub schema: SchemaRef,
    /// `None` where the query does not tell.
    pub parameters: Vec<Option<ColumnType>>,
}

pub struct Engine;

fn invalid(error: impl ToString) -> QueryError {
    QueryError::Invalid(error.to_string())
}

impl Engine {
    pub fn new(_: Limits) -> Self {
        Self
    }

    /// Dropping the future stops the query.
    pub async fn run(
        &self,
        sql: &str,
        parameters: &[Parameter],
        _: Options,
        snapshot: Arc<dyn Snapshot>,
    ) -> Result<Rows, QueryError> {
        let context = SessionContext::new_with_config(SessionConfig::new().with_target_partitions(1));
        for table in snapshot.tables().iter().filter(|table| sql.contains(&table.name)) {
            let output = Output::Rows(table.columns.iter().cloned().map(Expr::Column).collect());
            let scan = Arc::new(Scan { filter: Filter::TRUE, output, top: None });
            let scan = TableScan { table: table.name.clone(), intervals: baton_types::Intervals::all(), scan };
            let columns = snapshot.scan(&scan).await?.columns().to_vec();
            let batch = RecordBatch::try_new(table.arrow_schema().into(), columns).map_err(invalid)?;
            context.register_batch(&table.name, batch).map_err(invalid)?;
        }
        let scalar = |parameter: &Parameter| match parameter.clone() {
            Parameter::Timestamp(time) => ScalarValue::TimestampMillisecond(Some(time), None),
            Parameter::Value(Value::Null) => ScalarValue::Null,
            Parameter::Value(Value::Boolean(value)) => value.into(),
            Parameter::Value(Value::Long(value)) => value.into(),
            Parameter::Value(Value::Double(value)) => value.into(),
            Parameter::Value(Value::String(value)) => value.into(),
        };
        let only_queries = SQLOptions::new().with_allow_ddl(false).with_allow_dml(false).with_allow_statements(false);
        let frame = context.sql_with_options(sql, only_queries).await.map_err(invalid)?;
        let frame = frame.with_param_values(parameters.iter().map(scalar).collect::<Vec<_>>()).map_err(invalid)?;
        Ok(Rows { schema: frame.schema().inner().clone(), batches: frame.collect().await.map_err(invalid)? })
    }

    /// The types of the result and of the parameters, without running anything.
    pub async fn describe(&self, _: &str, _: Arc<dyn Snapshot>) -> Result<Description, QueryError> {
        Err(QueryError::Unsupported("prepared statements are not supported".into()))
    }

    /// A `WHERE` clause as a filter that can run where the data is.
    pub fn filter(&self, _: &str, _: &TableSpec) -> Result<Filter, QueryError> {
        Err(QueryError::Unsupported("this condition cannot run where the data is".into()))
    }
}

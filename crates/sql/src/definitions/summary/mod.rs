//! Compiles the SQL in a table file's summaries.
//!
//! Scans match summaries by the structure of their expressions. So a summary is compiled by planning the query that it
//! stands for, which gives its expressions the very form that they have in a client's query.

mod kept;
mod restate;

pub use kept::Kept;
pub use restate::Quotations;

use crate::{Dialect, Engine, Options};
use async_trait::async_trait;
use baton_types::{
    ColumnType, DeclaredSummary, Intervals, Millis, QueryError, Snapshot, SpecError, Summary, TableScan, TableSpec,
    scan::{Aggregate, Expr, Function, Output, Sql},
};
use datafusion::arrow::{array::RecordBatch, datatypes::SchemaRef};
use parking_lot::Mutex;
use std::sync::Arc;

/// The aggregate that every summary has.
const ROW_COUNT: &str = "COUNT(*)";

/// A snapshot with one table and no rows, which records the scans that it is asked to explain.
struct Recorder {
    table: Arc<TableSpec>,
    kept: Vec<Arc<Summary>>,
    scans: Mutex<Vec<TableScan>>,
}

#[async_trait]
impl Snapshot for Recorder {
    fn now(&self) -> Millis {
        0
    }

    fn format(&self) -> baton_types::Format {
        crate::pushdown::format_of(&self.table)
    }

    fn tables(&self) -> Vec<Arc<TableSpec>> {
        vec![self.table.clone()]
    }

    fn table(&self, name: &str) -> Option<Arc<TableSpec>> {
        (name == self.table.name).then(|| self.table.clone())
    }

    fn kept_summaries(&self, _: &str) -> Vec<Arc<Summary>> {
        self.kept.clone()
    }

    async fn scan(&self, _: &TableScan) -> Result<RecordBatch, QueryError> {
        Err(QueryError::Invalid("a summary cannot have a subquery".into()))
    }

    fn explain(&self, scan: &TableScan) -> Vec<String> {
        self.scans.lock().push(scan.clone());
        Vec::new()
    }

    fn system_tables(&self) -> Vec<(&'static str, SchemaRef)> {
        Vec::new()
    }

    async fn system_table(&self, name: &str) -> Result<RecordBatch, QueryError> {
        Err(QueryError::Invalid(format!("a summary cannot read sys.{name}")))
    }
}

fn invalid(error: SpecError) -> QueryError {
    QueryError::Invalid(error.0)
}

impl Engine {
    /// The same table file, with every summary's definition known.
    pub async fn compile_summaries(&self, spec: TableSpec) -> Result<TableSpec, QueryError> {
        self.compile_summaries_beside(spec, Vec::new()).await
    }

    /// [`Self::compile_summaries`] for a file that may call the [`Kept`] parts of these summaries.
    pub async fn compile_summaries_beside(
        &self,
        mut spec: TableSpec,
        kept: Vec<Arc<Summary>>,
    ) -> Result<TableSpec, QueryError> {
        spec.validate().map_err(invalid)?;
        let table = Arc::new(spec.clone());
        let compiler = Compiler { engine: self, table: table.clone(), kept };
        for (i, declared) in spec.summaries.iter_mut().enumerate() {
            declared.definition(&table).map_err(invalid)?;
            if declared.compiled.is_none() && needs_planner(declared, &table) {
                let compiled = compiler.compile(declared).await.map_err(|error| match error {
                    QueryError::Invalid(why) | QueryError::Unsupported(why) => {
                        QueryError::Invalid(format!("summaries[{i}]: {why}"))
                    }
                    other => other,
                })?;
                // Each is checked at once, since a short text can be folded to a long constant.
                compiled.validate(&table).map_err(|why| QueryError::Invalid(format!("summaries[{i}]: {why}")))?;
                declared.compiled = Some(Arc::new(compiled));
            }
        }
        spec.validate().map_err(invalid)?;
        Ok(spec)
    }

    /// Leaves out each summary of `spec` that is not compiled yet, and whose text cannot be.
    pub async fn drop_unreadable_summaries(&self, spec: &mut TableSpec) -> Result<(), QueryError> {
        let compiler = Compiler { engine: self, table: Arc::new(spec.clone()), kept: Vec::new() };
        for declared in std::mem::take(&mut spec.summaries) {
            let is_known = matches!(declared.definition(&compiler.table), Ok(Some(_)));
            if is_known || compiler.meaning(&declared).await?.is_some() {
                spec.summaries.push(declared);
            }
        }
        Ok(())
    }
}

/// Compiles texts of one table's summaries.
struct Compiler<'a> {
    engine: &'a Engine,
    table: Arc<TableSpec>,
    /// See [`Snapshot::kept_summaries`].
    kept: Vec<Arc<Summary>>,
}

impl Compiler<'_> {
    async fn compile(&self, declared: &DeclaredSummary) -> Result<Summary, QueryError> {
        let recorder =
            Arc::new(Recorder { table: self.table.clone(), kept: self.kept.clone(), scans: Mutex::default() });
        let labelled = |place, value| format!("{value} AS \"({place})\"");
        let sql = format!("EXPLAIN {}", query(declared, &self.table.as_file(), labelled).map_err(invalid)?);
        let dialect = Dialect { is_summary: true, ..Dialect::BATON };
        let options = Options { plan_cache: false, dialect, ..Options::default() };
        self.engine.run_once(&sql, &[], options, recorder.clone()).await?;
        let scans = recorder.scans.lock();
        let [TableScan { intervals, scan, .. }] = &scans[..] else { return Err(cannot_be_kept()) };
        if *intervals != Intervals::all() {
            return Err(QueryError::Invalid("its condition cannot restrict __time".into()));
        }
        let filter = scan.filter.clone();
        match &scan.output {
            Output::Rows(_) => Err(cannot_be_kept()),
            Output::Groups { .. } if declared.is_copy() => declared.copy(filter, &self.table).map_err(invalid),
            Output::Groups { keys, aggregates } => {
                Ok(Summary::groups(filter, keys.clone(), aggregates.iter().cloned()))
            }
        }
    }

    /// Like [`Self::compile`], but gives `None` if the text is at fault.
    async fn meaning(&self, declared: &DeclaredSummary) -> Result<Option<Summary>, QueryError> {
        match self.compile(declared).await {
            Err(QueryError::Syntax(_) | QueryError::Invalid(_) | QueryError::Unsupported(_)) => Ok(None),
            other => other.map(Some),
        }
    }
}

/// Whether only the planner knows what a summary's text means. Without it, `MIN`, `MAX` and `APPROX_COUNT_DISTINCT` of JSON or of sketches
/// go by the text.
fn needs_planner(declared: &DeclaredSummary, table: &TableSpec) -> bool {
    let is_opaque = |kind: ColumnType| kind == ColumnType::Json || kind.sketch().is_some();
    let is_json = |value: &Expr| table.columns.queryable().any(|it| is_opaque(it.kind) && it.value() == *value);
    let compares_json = |it: &Aggregate| matches!(&it.function, Function::Min(it) | Function::Max(it) | Function::ApproxDistinct(it) if is_json(it));
    let plain = declared.definition(table).ok().flatten().filter(|_| declared.compiled.is_none());
    plain.is_none_or(|plain| plain.aggregates().iter().any(compares_json))
}

fn cannot_be_kept() -> QueryError {
    QueryError::Invalid("some of it cannot run where the data is; see EXPLAIN".into())
}

/// The query that a summary stands for. `column` writes each of its values, given its place.
fn query(
    declared: &DeclaredSummary,
    table: &TableSpec,
    column: fn(usize, String) -> String,
) -> Result<String, SpecError> {
    let mut values = Vec::new();
    for text in &declared.by {
        values.push(DeclaredSummary::plain_key(text, table)?.map_or(text.clone(), |key| Sql(&key).to_string()));
    }
    for text in &declared.aggregates {
        values.push(DeclaredSummary::plain_aggregate(text, table)?.map_or(text.clone(), |it| Sql(&it).to_string()));
    }
    if !values.iter().any(|it| it == ROW_COUNT) {
        values.push(ROW_COUNT.into());
    }
    let values: Vec<_> = values.into_iter().enumerate().map(|(place, value)| column(place, value)).collect();
    let mut sql = format!("SELECT {} FROM \"{}\"", values.join(", "), table.name);
    if let Some(condition) = &declared.condition {
        sql += &format!(" WHERE ({condition})");
    }
    if !declared.by.is_empty() {
        let places: Vec<_> = (1..=declared.by.len()).map(|place| place.to_string()).collect();
        sql += &format!(" GROUP BY {}", places.join(", "));
    }
    Ok(sql)
}

//! Compiles the SQL in a table file's summaries.
//!
//! Scans match summaries by the structure of their expressions. So a summary is compiled by planning the query that it
//! stands for, which gives its expressions the very form that they have in a client's query.

use crate::{Dialect, Engine, Options};
use async_trait::async_trait;
use baton_types::{
    ColumnType, DeclaredSummary, Format, Intervals, Millis, QueryError, Snapshot, SpecError, Summary, TableScan,
    TableSpec,
    scan::{Aggregate, Expr, Function, Output, Scan, Sql},
};
use datafusion::arrow::{array::RecordBatch, datatypes::SchemaRef};
use parking_lot::Mutex;
use std::sync::Arc;

/// A snapshot with one table and no rows, which records the scans that it is asked to explain.
struct Recorder {
    table: Arc<TableSpec>,
    format: Format,
    scans: Mutex<Vec<TableScan>>,
}

#[async_trait]
impl Snapshot for Recorder {
    fn now(&self) -> Millis {
        0
    }

    fn format(&self) -> Format {
        self.format
    }

    fn tables(&self) -> Vec<Arc<TableSpec>> {
        vec![self.table.clone()]
    }

    fn table(&self, name: &str) -> Option<Arc<TableSpec>> {
        (name == self.table.name).then(|| self.table.clone())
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
    pub async fn compile_summaries(&self, mut spec: TableSpec) -> Result<TableSpec, QueryError> {
        spec.validate().map_err(invalid)?;
        let table = Arc::new(spec.clone());
        for (i, declared) in spec.summaries.iter_mut().enumerate() {
            declared.definition(&table).map_err(invalid)?;
            if declared.compiled.is_none() && needs_planner(declared, &table) {
                let compiled =
                    self.compile_summary(declared, &table, Dialect::BATON).await.map_err(|error| match error {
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

    /// Gives each summary of `spec` whose text is now refused the definition that `current` has for it. An update of
    /// something else must not have to give up a summary of an earlier release.
    pub async fn keep_refused_summaries(&self, spec: &mut TableSpec, current: &TableSpec) -> Result<(), QueryError> {
        let table = Arc::new(spec.clone());
        for declared in &mut spec.summaries {
            let has_same_text =
                |it: &&DeclaredSummary| DeclaredSummary { compiled: None, ..(*it).clone() } == *declared;
            let Some(stored) = current.summaries.iter().find(has_same_text).and_then(|it| it.compiled.clone()) else {
                continue;
            };
            let now = unless_refused(self.compile_summary(declared, &table, Dialect::BATON).await)?;
            if now.is_none_or(|it| it.validate(&table).is_err())
                && (table.columns == current.columns || self.dialect_of(declared, &stored, &table).await?.is_some())
            {
                declared.compiled = Some(stored);
            }
        }
        Ok(())
    }

    /// Gives each compiled summary of `spec` the definition that `current` has for the same text, if an earlier release
    /// compiled that one and it cannot be given up: days without raw rows keep it, and a query across them and later days
    /// needs one definition. Nor can it while the cluster's `format` cannot express the new one.
    pub async fn keep_earlier_definitions(&self, spec: &mut TableSpec, current: &TableSpec, format: Format) {
        let (table, had_leaves) = (Arc::new(spec.clone()), current.keep.raw.is_some() || spec.keep.raw.is_some());
        let is_stored = |it: &Summary| {
            current
                .summaries
                .iter()
                .any(|stored| matches!(stored.definition(current), Ok(Some(stored)) if *stored == *it))
        };
        for declared in &mut spec.summaries {
            let Some(new) = declared.compiled.as_deref() else { continue };
            if is_stored(new) || (!had_leaves && format.check(new).is_ok()) {
                continue;
            }
            for dialect in Dialect::earlier() {
                if let Some(earlier) = self.compile_summary(declared, &table, dialect).await.ok().filter(is_stored) {
                    declared.compiled = Some(Arc::new(earlier));
                    break;
                }
            }
        }
    }

    /// Leaves out each summary of `spec` that is not compiled yet, and whose text cannot be.
    pub async fn drop_unreadable_summaries(&self, spec: &mut TableSpec) -> Result<(), QueryError> {
        let table = Arc::new(spec.clone());
        for declared in std::mem::take(&mut spec.summaries) {
            let is_known = matches!(declared.definition(&table), Ok(Some(_)));
            if is_known || unless_refused(self.compile_summary(&declared, &table, Dialect::BATON).await)?.is_some() {
                spec.summaries.push(declared);
            }
        }
        Ok(())
    }

    async fn compile_summary(
        &self,
        declared: &DeclaredSummary,
        table: &Arc<TableSpec>,
        dialect: Dialect,
    ) -> Result<Summary, QueryError> {
        of_scan(&*self.scan_of_summary(declared, table, dialect, Format::NEWEST).await?, declared, table)
    }

    /// The scan of the query that a summary stands for, on a cluster that is at `format`.
    pub(crate) async fn scan_of_summary(
        &self,
        declared: &DeclaredSummary,
        table: &Arc<TableSpec>,
        dialect: Dialect,
        format: Format,
    ) -> Result<Arc<Scan>, QueryError> {
        let recorder = Arc::new(Recorder { table: table.clone(), format, scans: Mutex::default() });
        let sql = format!("EXPLAIN {}", query(declared, &table.as_file()).map_err(invalid)?);
        let dialect = Dialect { is_summary: true, ..dialect };
        self.run_once(&sql, &[], Options { plan_cache: false, dialect, ..Options::default() }, recorder.clone())
            .await?;
        let scans = recorder.scans.lock();
        let [TableScan { intervals, scan, .. }] = &scans[..] else { return Err(cannot_be_kept()) };
        if *intervals != Intervals::all() {
            return Err(QueryError::Invalid("its condition cannot restrict __time".into()));
        }
        Ok(scan.clone())
    }
}

/// Whether only the planner knows what a summary's text means. Without it, `MIN`, `MAX` and `APPROX_COUNT_DISTINCT` of JSON go by
/// the text, as they did before 0.3.1.
pub fn needs_planner(declared: &DeclaredSummary, table: &TableSpec) -> bool {
    let is_json =
        |value: &Expr| table.columns.queryable().any(|it| it.kind == ColumnType::Json && it.value() == *value);
    let compares_json = |it: &Aggregate| matches!(&it.function, Function::Min(it) | Function::Max(it) | Function::ApproxDistinct(it) if is_json(it));
    let plain = declared.definition(table).ok().flatten().filter(|_| declared.compiled.is_none());
    plain.is_none_or(|plain| plain.aggregates().iter().any(compares_json))
}

fn cannot_be_kept() -> QueryError {
    QueryError::Invalid("some of it cannot run where the data is; see EXPLAIN".into())
}

/// The summary that `scan` stands for, which `declared` was compiled to.
pub fn of_scan(scan: &Scan, declared: &DeclaredSummary, table: &TableSpec) -> Result<Summary, QueryError> {
    match &scan.output {
        Output::Rows(_) => Err(cannot_be_kept()),
        Output::Groups { .. } if declared.is_copy() => declared.copy(scan.filter.clone(), table).map_err(invalid),
        Output::Groups { keys, aggregates } => {
            Ok(Summary::groups(scan.filter.clone(), keys.clone(), aggregates.iter().cloned()))
        }
    }
}

/// Gives `None` if the text is at fault, and keeps any other error.
pub fn unless_refused<T>(compiled: Result<T, QueryError>) -> Result<Option<T>, QueryError> {
    match compiled {
        Err(QueryError::Syntax(_) | QueryError::Invalid(_) | QueryError::Unsupported(_)) => Ok(None),
        other => other.map(Some),
    }
}

/// The query that a summary stands for.
fn query(declared: &DeclaredSummary, table: &TableSpec) -> Result<String, SpecError> {
    let mut values = Vec::new();
    for text in &declared.by {
        values.push(DeclaredSummary::plain_key(text, table)?.map_or(text.clone(), |key| Sql(&key).to_string()));
    }
    for text in &declared.aggregates {
        values.push(DeclaredSummary::plain_aggregate(text, table)?.map_or(text.clone(), |it| Sql(&it).to_string()));
    }
    values.push("COUNT(*)".into());
    let values: Vec<_> = values.iter().enumerate().map(|(i, value)| format!("{value} AS \"({i})\"")).collect();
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

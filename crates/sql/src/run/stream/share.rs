//! The snapshot on which a query is run for one share.

use async_trait::async_trait;
use baton_types::{Format, Millis, QueryError, Snapshot, TableScan, TableSpec, ViewSpec};
use datafusion::arrow::{array::RecordBatch, datatypes::SchemaRef};
use std::sync::Arc;

/// A snapshot that answers `scan` with `rows`, which are one share of its result, and refuses every other scan.
pub struct OneShare {
    pub whole: Arc<dyn Snapshot>,
    pub scan: TableScan,
    pub rows: RecordBatch,
}

/// A later [attempt](crate::plan::Attempt) may ask for other scans. This kind of error lets that of the first attempt stand.
fn planned_otherwise() -> QueryError {
    QueryError::Unsupported("the query reads other data than when it was first planned".into())
}

#[async_trait]
impl Snapshot for OneShare {
    fn now(&self) -> Millis {
        self.whole.now()
    }

    fn format(&self) -> Format {
        self.whole.format()
    }

    fn is_long(&self) -> bool {
        self.whole.is_long()
    }

    fn tables(&self) -> Vec<Arc<TableSpec>> {
        self.whole.tables()
    }

    fn table(&self, name: &str) -> Option<Arc<TableSpec>> {
        self.whole.table(name)
    }

    fn view(&self, name: &str) -> Option<Arc<ViewSpec>> {
        self.whole.view(name)
    }

    fn definitions_mark(&self) -> u64 {
        self.whole.definitions_mark()
    }

    fn rough_rows(&self, table: &str) -> Option<u64> {
        self.whole.rough_rows(table)
    }

    async fn scan(&self, scan: &TableScan) -> Result<RecordBatch, QueryError> {
        if *scan == self.scan { Ok(self.rows.clone()) } else { Err(planned_otherwise()) }
    }

    fn explain(&self, _: &TableScan) -> Vec<String> {
        Vec::new()
    }

    fn system_tables(&self) -> Vec<(&'static str, SchemaRef)> {
        self.whole.system_tables()
    }

    async fn system_table(&self, _: &str) -> Result<RecordBatch, QueryError> {
        Err(planned_otherwise())
    }
}

//! A pinned version as one client sees it.

use crate::running::{self, Registry};
use arrow_array::RecordBatch;
use arrow_schema::SchemaRef;
use async_trait::async_trait;
use baton_types::{Millis, QueryError, Snapshot, TableScan, TableSpec};
use std::sync::{Arc, LazyLock};

pub struct View {
    pub pinned: Arc<dyn Snapshot>,
    pub registry: Arc<Registry>,
}

#[async_trait]
impl Snapshot for View {
    fn now(&self) -> Millis {
        self.pinned.now()
    }

    fn tables(&self) -> Vec<Arc<TableSpec>> {
        self.pinned.tables()
    }

    fn table(&self, name: &str) -> Option<Arc<TableSpec>> {
        self.pinned.table(name)
    }

    async fn scan(&self, scan: &TableScan) -> Result<RecordBatch, QueryError> {
        self.pinned.scan(scan).await
    }

    fn explain(&self, scan: &TableScan) -> Vec<String> {
        self.pinned.explain(scan)
    }

    fn system_tables(&self) -> Vec<(&'static str, SchemaRef)> {
        static QUERIES: LazyLock<SchemaRef> = LazyLock::new(|| running::table(&[]).schema());
        self.pinned.system_tables().into_iter().chain([("queries", QUERIES.clone())]).collect()
    }

    async fn system_table(&self, name: &str) -> Result<RecordBatch, QueryError> {
        match name {
            "queries" => Ok(running::table(&self.registry.records())),
            _ => self.pinned.system_table(name).await,
        }
    }
}

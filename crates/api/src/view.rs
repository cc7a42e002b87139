//! A pinned version as one caller sees it.
//!
//! Every query of every protocol reads through this. A row filter becomes part of the [`Scan`] itself, which is what
//! caches are keyed by and what summaries are matched against, so neither can give a row that the filter leaves out.

use crate::{
    access::Caller,
    running::{self, Registry},
};
use arrow_array::{BooleanArray, RecordBatch, cast::AsArray};
use arrow_schema::SchemaRef;
use async_trait::async_trait;
use baton_catalog::Right;
use baton_types::{
    Millis, QueryError, Snapshot, TableScan, TableSpec,
    scan::{Filter, Scan},
};
use std::{
    borrow::Cow,
    sync::{Arc, LazyLock},
};
use tokio::sync::mpsc::Sender;

pub struct View {
    pub pinned: Arc<dyn Snapshot>,
    pub caller: Caller,
    pub registry: Arc<Registry>,
}

impl View {
    fn may_read(&self, table: &str) -> bool {
        self.caller.rows(table, Right::Read).is_ok()
    }

    fn restrict<'a>(&self, asked: &'a TableScan) -> Result<Cow<'a, TableScan>, QueryError> {
        let Some(rows) = self.caller.rows(&asked.table, Right::Read)? else { return Ok(Cow::Borrowed(asked)) };
        // First, so that arithmetic in the query's own filter cannot fail on a hidden row, and so tell of it.
        let filter = Filter::All([rows, &asked.scan.filter].iter().flat_map(|it| it.conjuncts()).cloned().collect());
        Ok(Cow::Owned(TableScan { scan: Arc::new(Scan { filter, ..Scan::clone(&asked.scan) }), ..asked.clone() }))
    }
}

#[async_trait]
impl Snapshot for View {
    fn now(&self) -> Millis {
        self.pinned.now()
    }

    fn tables(&self) -> Vec<Arc<TableSpec>> {
        self.pinned.tables().into_iter().filter(|table| self.may_read(&table.name)).collect()
    }

    fn table(&self, name: &str) -> Option<Arc<TableSpec>> {
        self.pinned.table(name).filter(|_| self.may_read(name))
    }

    async fn scan(&self, scan: &TableScan) -> Result<RecordBatch, QueryError> {
        self.pinned.scan(&*self.restrict(scan)?).await
    }

    async fn scan_in_shares(&self, scan: &TableScan, to: Sender<RecordBatch>) -> Result<(), QueryError> {
        self.pinned.scan_in_shares(&*self.restrict(scan)?, to).await
    }

    fn explain(&self, scan: &TableScan) -> Vec<String> {
        self.restrict(scan).map(|scan| self.pinned.explain(&scan)).unwrap_or_default()
    }

    fn system_tables(&self) -> Vec<(&'static str, SchemaRef)> {
        static QUERIES: LazyLock<SchemaRef> = LazyLock::new(|| running::table(&[]).schema());
        self.pinned.system_tables().into_iter().chain([("queries", QUERIES.clone())]).collect()
    }

    /// Others than admins see their own queries, and the rows about tables that they may read whole.
    async fn system_table(&self, name: &str) -> Result<RecordBatch, QueryError> {
        if name == "queries" {
            return Ok(running::table(&self.registry.records(&self.caller)));
        }
        let all = self.pinned.system_table(name).await?;
        if self.caller.is_admin() {
            return Ok(all);
        }
        let refusal = || QueryError::Forbidden(format!("only an admin of the cluster may read sys.{name}"));
        let tables = all.column_by_name("table_name").and_then(|it| it.as_string_opt::<i32>()).ok_or_else(refusal)?;
        let whole = |table: &str| matches!(self.caller.rows(table, Right::Read), Ok(None));
        let shown: BooleanArray = tables.iter().map(|table| table.map(whole)).collect();
        arrow_select::filter::filter_record_batch(&all, &shown).map_err(|error| QueryError::Internal(error.to_string()))
    }
}

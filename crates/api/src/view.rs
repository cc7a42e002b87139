//! Applies one caller's table rights and row filters to a pinned catalog version.
//!
//! Every query of every protocol reads through this. A row filter becomes part of the [`Scan`] itself, which is what
//! caches are keyed by and what summaries are matched against, so neither can give a row that the filter leaves out.
//!
//! Nodes keep what the user wrote from every trace of the hidden rows: see [`baton_types::scan::Filter::Restricted`]. But how much
//! they read to apply the row filter depends on all rows. So nothing that tells how a filtered scan was answered may leave the broker.

use crate::{
    access::Caller,
    running::{self, Registry},
    usage,
};
use arrow_array::RecordBatch;
use arrow_schema::SchemaRef;
use async_trait::async_trait;
use baton_broker::Broker;
use baton_catalog::Right;
use baton_types::{
    DimensionClasses, EstimateBasis, Format, Interval, Intervals, Millis, Missing, QueryError, Snapshot, Summary,
    TableScan, TableSpec, ViewSpec,
    sample::{Need, Sampling},
    scan::{Demand, Dimension, Filter},
    shuffle::{PartnerFilter, Split, StageRows, Stages},
};
use std::{
    borrow::Cow,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, Ordering},
    },
};
use tokio::sync::mpsc::Sender;

/// A [`Snapshot`] that shows only the tables and rows that `caller` may read.
pub struct RestrictedSnapshot {
    pub pinned: Arc<dyn Snapshot>,
    pub caller: Caller,
    pub registry: Arc<Registry>,
    /// Set once a row filter has been applied. The query's statistics must then be withheld.
    pub filtered: Arc<AtomicBool>,
    /// The memory of the tables of usage that were read, which is held until the query ends.
    pub memory: parking_lot::Mutex<Vec<baton_types::in_flight::Reservation>>,
}

impl Caller {
    /// See [`Snapshot::kept_summaries`]. What tuning chose comes from others' queries, so only an admin may know of it.
    pub fn kept_summaries(&self, table: &str) -> Vec<Arc<Summary>> {
        let Some(table) = self.catalog.table(table) else { return Vec::new() };
        table.kept_summaries().into_iter().filter(|it| self.require_admin().is_ok() || table.declares(it)).collect()
    }
}

impl RestrictedSnapshot {
    fn may_read(&self, table: &str) -> bool {
        self.caller.rows(table, Right::Read).is_ok()
    }

    /// A view's text tells of the tables below it, so it exists only for those who may read them all.
    fn may_read_view(&self, view: &ViewSpec) -> bool {
        let catalog = &self.caller.catalog;
        let is_open = |view: &ViewSpec| {
            !baton_sql::system_tables_in(&view.sql).iter().any(|name| Broker::is_system_table_for_admins(name))
        };
        let may_read = |name| catalog.view(name).map_or_else(|| self.may_read(name), |view| is_open(view));
        self.caller.is_admin() || is_open(view) && catalog.names_below(view).into_iter().all(may_read)
    }

    /// Adds the caller's row filter to a scan, or fails if the caller may not read the table.
    fn restrict<'a>(&self, asked: &'a TableScan) -> Result<Cow<'a, TableScan>, QueryError> {
        let Some(rows) = self.caller.row_filter(&asked.table)? else { return Ok(Cow::Borrowed(asked)) };
        self.filtered.store(true, Ordering::Relaxed);
        let mut restricted = asked.clone();
        Arc::make_mut(&mut restricted.scan).filter = Filter::restricted(rows.into_owned(), asked.scan.filter.clone());
        // The last digits of a sum would show which rows share a file, and so where hidden values lie.
        restricted.make_exact(self.format());
        Ok(Cow::Owned(restricted))
    }

    /// As [`Self::restrict`], for a result that comes whole. A limit without an order then keeps the least rows, since the
    /// first that are met would tell where files are cut.
    fn restrict_whole<'a>(&self, asked: &'a TableScan) -> Result<Cow<'a, TableScan>, QueryError> {
        let mut restricted = self.restrict(asked)?;
        if let Cow::Owned(TableScan { scan, .. }) = &mut restricted
            && let Some(top) = Arc::make_mut(scan).top.as_mut().filter(|top| top.order.is_empty())
        {
            top.order.extend(asked.scan.order_by_values());
        }
        Ok(restricted)
    }

    /// Under a row filter all of a scan's time is named as missing, since the time of a file tells of everybody's rows.
    fn conceal(&self, scan: &TableScan, error: QueryError) -> QueryError {
        let gaps: Intervals = match error {
            QueryError::Missing(gaps) if !self.caller.reads_whole(&scan.table) => {
                gaps.iter().map(|gap| gap.interval).collect()
            }
            other => return other,
        };
        let reason = "a part of it cannot be read now, and under a row filter that part is not named";
        let missing = |interval| Missing { table: scan.table.clone(), interval, reason: reason.into() };
        // An open window ends in the year 10000, which many clients cannot parse. So its last instant is named only if
        // that is missing, or a partial answer could not leave it out.
        let named = scan.intervals.intersect(&Interval::new(Interval::ALL.from, Interval::ALL.to - 1).into());
        QueryError::Missing(named.union(&gaps).iter().map(missing).collect())
    }
}

#[async_trait]
impl Snapshot for RestrictedSnapshot {
    fn now(&self) -> Millis {
        self.pinned.now()
    }

    fn format(&self) -> Format {
        self.pinned.format()
    }

    fn rough_rows(&self, table: &str) -> Option<u64> {
        self.caller.reads_whole(table).then(|| self.pinned.rough_rows(table))?
    }

    fn keeps_in(&self, table: &str, summary: &Summary, time: Interval) -> bool {
        self.pinned.keeps_in(table, summary, time)
    }

    fn is_long(&self) -> bool {
        self.pinned.is_long()
    }

    fn tables(&self) -> Vec<Arc<TableSpec>> {
        self.pinned.tables().into_iter().filter(|table| self.may_read(&table.name)).collect()
    }

    fn table(&self, name: &str) -> Option<Arc<TableSpec>> {
        // The right comes first: a table that is looked up has its offsets listed in the answer.
        if self.may_read(name) { self.pinned.table(name) } else { None }
    }

    fn views(&self) -> Vec<Arc<ViewSpec>> {
        self.pinned.views().into_iter().filter(|view| self.may_read_view(view)).collect()
    }

    fn view(&self, name: &str) -> Option<Arc<ViewSpec>> {
        self.pinned.view(name).filter(|view| self.may_read_view(view))
    }

    fn materialized_views(&self) -> Vec<(String, Option<Arc<ViewSpec>>)> {
        let readable = self.pinned.materialized_views().into_iter().filter(|(name, _)| self.may_read(name));
        readable.map(|(name, query)| (name, query.filter(|query| self.may_read_view(query)))).collect()
    }

    fn definitions_mark(&self) -> u64 {
        self.pinned.definitions_mark()
    }

    fn kept_summaries(&self, table: &str) -> Vec<Arc<Summary>> {
        if self.may_read(table) { self.caller.kept_summaries(table) } else { Vec::new() }
    }

    fn expect_few_rows(&self) {
        self.pinned.expect_few_rows();
    }

    async fn scan(&self, scan: &TableScan) -> Result<RecordBatch, QueryError> {
        self.pinned.scan(&*self.restrict_whole(scan)?).await.map_err(|error| self.conceal(scan, error))
    }

    async fn scan_in_shares(&self, scan: &TableScan, to: Sender<RecordBatch>) -> Result<(), QueryError> {
        self.pinned.scan_in_shares(&*self.restrict(scan)?, to).await.map_err(|error| self.conceal(scan, error))
    }

    async fn scan_if_few_groups(&self, scan: &TableScan) -> Result<Option<RecordBatch>, QueryError> {
        self.pinned.scan_if_few_groups(&*self.restrict_whole(scan)?).await.map_err(|error| self.conceal(scan, error))
    }

    fn stages(&self) -> Option<&dyn Stages> {
        self.pinned.stages()
    }

    async fn scan_into_partitions(
        &self,
        scan: &TableScan,
        partners: Vec<PartnerFilter>,
        split: Split,
    ) -> Result<StageRows, QueryError> {
        let rows = self.pinned.scan_into_partitions(&*self.restrict(scan)?, partners, split).await;
        rows.map_err(|error| self.conceal(scan, error))
    }

    async fn key_classes(&self, asked: &Dimension, demand: Demand) -> Result<DimensionClasses, QueryError> {
        let dimension = Dimension { scan: self.restrict(&asked.scan)?.into_owned(), ..*asked };
        self.pinned.key_classes(&dimension, demand).await.map_err(|error| self.conceal(&asked.scan, error))
    }

    async fn sampling(&self, scan: &TableScan, need: &Need, row_budget: u64) -> Result<Option<Sampling>, QueryError> {
        if self.caller.reads_whole(&scan.table) { self.pinned.sampling(scan, need, row_budget).await } else { Ok(None) }
    }

    fn summarised(&self, scan: &TableScan, row_budget: u64) -> Intervals {
        if self.caller.reads_whole(&scan.table) {
            self.pinned.summarised(scan, row_budget)
        } else {
            Intervals::default()
        }
    }

    /// Withheld under a row filter, because a sample's level reveals the number of all rows, and its bounds reveal
    /// their greatest values.
    fn estimate_basis(&self, table: &str) -> Option<EstimateBasis> {
        if self.caller.reads_whole(table) { self.pinned.estimate_basis(table) } else { None }
    }

    fn explain(&self, scan: &TableScan) -> Vec<String> {
        if self.caller.reads_whole(&scan.table) {
            self.pinned.explain(scan)
        } else {
            vec!["a row filter applies, so the files and rows that are read are not shown".into()]
        }
    }

    fn system_tables(&self) -> Vec<(&'static str, SchemaRef)> {
        static OWN: LazyLock<Vec<(&str, SchemaRef)>> = LazyLock::new(|| {
            [("queries", running::table(Vec::new(), |_| true).schema())].into_iter().chain(usage::schemas()).collect()
        });
        self.pinned.system_tables().into_iter().chain(OWN.iter().cloned()).collect()
    }

    /// A caller who is not an admin sees only their own queries and usage, and the rows about tables that they may read in full.
    async fn system_table(&self, name: &str) -> Result<RecordBatch, QueryError> {
        if name == "queries" {
            return self.registry.list_everywhere(&self.caller).await;
        }
        if let Some((rows, memory)) = self.registry.usage.table(name, &self.caller).await? {
            self.memory.lock().push(memory);
            return Ok(rows);
        }
        if self.caller.is_admin() {
            return self.pinned.system_table(name).await;
        }
        let tables = self.pinned.tables().into_iter().map(|table| table.name.clone());
        self.pinned.system_table_about(name, &tables.filter(|table| self.caller.reads_whole(table)).collect()).await
    }
}

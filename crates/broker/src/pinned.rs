//! One query's view of the cluster: one catalog version, one `NOW()`.

use crate::{Broker, QueryOptions, Stats, gather::Reader, split, system, trace::Trace};
use arrow_array::RecordBatch;
use arrow_schema::SchemaRef;
use async_trait::async_trait;
use baton_catalog::{Catalog, Table};
use baton_types::{Intervals, Millis, QueryError, Snapshot, TableId, TableScan, TableSpec};
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc};
use tokio::{sync::mpsc::Sender, time::Instant};

pub(crate) struct Pinned {
    broker: Arc<Broker>,
    catalog: Arc<Catalog>,
    now: Millis,
    options: QueryOptions,
    deadline: Instant,
    /// The time that a partial answer leaves out, of every table.
    without: Intervals,
    named: Mutex<Vec<TableId>>,
    finished: Mutex<Vec<(TableScan, Trace)>>,
}

impl Pinned {
    pub fn new(
        broker: Arc<Broker>,
        catalog: Arc<Catalog>,
        now: Millis,
        options: QueryOptions,
        deadline: Instant,
        without: Intervals,
    ) -> Self {
        Self { broker, catalog, now, options, deadline, without, named: Mutex::default(), finished: Mutex::default() }
    }

    /// The tables that the query named, and what it read.
    pub fn outcome(&self) -> (Vec<TableId>, Stats) {
        (self.named.lock().clone(), Stats::of(self.finished.lock().iter().map(|(_, trace)| trace)))
    }

    fn find(&self, name: &str) -> Option<&Arc<Table>> {
        let table = self.catalog.table(name)?;
        let mut named = self.named.lock();
        if !named.contains(&table.id) {
            named.push(table.id);
        }
        Some(table)
    }

    fn reader<'a>(&'a self, scan: &'a TableScan) -> Result<(Reader<'a>, Intervals), QueryError> {
        let unknown = || QueryError::Invalid(format!("there is no table {:?}", scan.table));
        let table = self.find(&scan.table).ok_or_else(unknown)?;
        let intervals = scan.intervals.intersect(&table.retained().into()).subtract(&self.without);
        Ok((Reader::new(&self.broker, &self.catalog, table, &scan.scan, self.options), intervals))
    }
}

#[async_trait]
impl Snapshot for Pinned {
    fn now(&self) -> Millis {
        self.now
    }

    fn tables(&self) -> Vec<Arc<TableSpec>> {
        self.catalog.tables.values().map(|table| table.spec.clone()).collect()
    }

    fn table(&self, name: &str) -> Option<Arc<TableSpec>> {
        self.find(name).map(|table| table.spec.clone())
    }

    async fn scan(&self, scan: &TableScan) -> Result<RecordBatch, QueryError> {
        let (mut reader, intervals) = self.reader(scan)?;
        self.broker.recent.note(self.options.id, reader.table.id, &scan.scan, intervals.hull());
        let rows = match intervals.as_slice() {
            [window] if self.options.cache => self.broker.windows.answer(&reader, *window, self.now).await,
            _ => reader.answer(&intervals).await,
        };
        let rows = match rows {
            Err(QueryError::TooLarge(_)) if baton_scan::split::applies(&scan.scan) => {
                // A new reader holds none of the memory that this one reserved.
                reader = self.reader(scan)?.0;
                Box::pin(async { split::Rows::in_turn(&reader, &intervals, self.deadline).await?.answer().await })
                    .await?
            }
            rows => rows?,
        };
        self.finished.lock().push((scan.clone(), reader.trace.into_inner()));
        Ok(rows)
    }

    async fn scan_in_shares(&self, scan: &TableScan, to: Sender<RecordBatch>) -> Result<(), QueryError> {
        let (reader, intervals) = self.reader(scan)?;
        split::Rows::in_turn(&reader, &intervals, self.deadline).await?.stream(to).await?;
        self.finished.lock().push((scan.clone(), reader.trace.into_inner()));
        Ok(())
    }

    fn explain(&self, scan: &TableScan) -> Vec<String> {
        let Ok((reader, intervals)) = self.reader(scan) else { return Vec::new() };
        if let Some((_, trace)) = self.finished.lock().iter().find(|(ran, _)| ran == scan) {
            return trace.describe(reader.table, true);
        }
        let mut trace = Trace::default();
        trace.planned(&reader.plan(&intervals));
        trace.describe(reader.table, false)
    }

    fn system_tables(&self) -> Vec<(&'static str, SchemaRef)> {
        system::schemas()
    }

    async fn system_table(&self, name: &str) -> Result<RecordBatch, QueryError> {
        system::read(name, &self.broker, self.catalog.clone()).await
    }

    async fn system_table_about(&self, name: &str, tables: &BTreeSet<String>) -> Result<RecordBatch, QueryError> {
        system::read_about(name, tables, &self.broker, &self.catalog).await
    }
}

//! The interface between SQL and the cluster: SQL hands [`TableScan`]s to a [`Snapshot`], which a broker implements.

use crate::{
    Format, Intervals, Millis, QueryError, TableSpec, ViewSpec,
    sample::{Need, Sampling, ValueRanges},
    scan::{Classified, Demand, Dimension, KeyClasses, Output, Scan},
    shuffle::{PartnerFilter, Split, StageRows, Stages},
};
use arrow_array::RecordBatch;
use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};
use tokio::sync::mpsc::Sender;

/// A scan over some of a table's time. The scan itself is the same however a window slides, so it can key caches.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableScan {
    pub table: String,
    pub intervals: Intervals,
    pub scan: Arc<Scan>,
    /// Further scans, such as a `HAVING` or a second group-by. Each reads the [`Scan::result_columns`] of the one before,
    /// which is a group-by without a top.
    pub stages: Vec<Arc<Scan>>,
    /// If `scan` has been given values from stored rows, what it was before. Only that may be logged, since they may be erased.
    #[serde(with = "crate::format::Since0_4_1")]
    pub planned: Option<Arc<Scan>>,
}

impl TableScan {
    /// The scan, for putting into it values that another scan has read.
    pub fn for_stored_values(&mut self) -> &mut Scan {
        self.planned.get_or_insert_with(|| self.scan.clone());
        Arc::make_mut(&mut self.scan)
    }

    /// The scan as it was planned, under the row filter that it has got since.
    pub fn without_stored_values(&self) -> Arc<Scan> {
        let Some(mut planned) = self.planned.clone() else { return self.scan.clone() };
        if let Some((row_filter, _)) = self.scan.filter.as_restricted() {
            let filter = &mut Arc::make_mut(&mut planned).filter;
            *filter = crate::scan::Filter::restricted(row_filter.clone(), filter.clone());
        }
        planned
    }

    /// Makes the scan and its stages [exact](Scan::is_exact), if a cluster of this `format` can compute that.
    pub fn make_exact(&mut self, format: Format) {
        for scan in std::iter::once(&mut self.scan).chain(&mut self.stages) {
            if scan.rounds() && format >= Format::V0_4_1 {
                Arc::make_mut(scan).is_exact = true;
            }
        }
    }

    /// The scan whose result is that of the whole.
    pub fn last(&self) -> &Arc<Scan> {
        self.stages.last().unwrap_or(&self.scan)
    }

    /// Whether its result is the matching rows, all of them and in any order.
    pub fn is_plain_rows(&self) -> bool {
        self.stages.is_empty() && self.scan.top.is_none() && matches!(self.scan.output, Output::Rows(_))
    }

    /// Whether it gives every row of its time, with each of the table's columns as it is.
    pub fn leaves_nothing_out(&self, table: &crate::TableSpec) -> bool {
        let Output::Rows(values) = &self.scan.output else { return false };
        let columns = std::collections::BTreeSet::from_iter(values.iter().filter_map(|it| Some(&it.as_column()?.name)));
        self.is_plain_rows()
            && self.scan.filter == crate::scan::Filter::TRUE
            && columns.len() >= table.arrow_schema().fields().len()
    }

    /// Whether its result is that of some of its groups followed by that of the others.
    pub fn is_divisible(&self) -> bool {
        self.last().top.is_none() && matches!(&self.scan.output, Output::Groups { keys, .. } if !keys.is_empty())
    }
}

/// What an estimate needs to know of a table and its cluster, beside a [`Sampling`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EstimateBasis {
    /// The row budget of a query that sets none.
    pub default_rows: u64,
    /// Bounds on every value that the table has.
    pub ranges: ValueRanges,
}

/// A dimension's classes, and the rows of their representatives.
pub type DimensionClasses = Classified<(Arc<KeyClasses>, RecordBatch)>;

/// The tables as of one catalog version. Every scan of one query goes through the same snapshot.
#[async_trait]
pub trait Snapshot: Send + Sync {
    /// What `NOW()` means in this query.
    fn now(&self) -> Millis;

    /// Scans may use only what this format has, or a node of the release before might not understand them.
    fn format(&self) -> Format {
        Format::NEWEST
    }

    /// Whether this is an asynchronous query or an export, which may take hours.
    fn is_long(&self) -> bool {
        false
    }

    fn tables(&self) -> Vec<Arc<TableSpec>>;

    /// The definition of a table. It is the same `Arc` for as long as the definition is unchanged.
    fn table(&self, name: &str) -> Option<Arc<TableSpec>>;

    fn views(&self) -> Vec<Arc<ViewSpec>> {
        Vec::new()
    }

    fn view(&self, _name: &str) -> Option<Arc<ViewSpec>> {
        None
    }

    /// The names of the tables that are materialized views. Each has its query, unless the reader may not know that.
    fn materialized_views(&self) -> Vec<(String, Option<Arc<ViewSpec>>)> {
        Vec::new()
    }

    /// Changes with any table's definition, any view, and the format.
    fn definitions_mark(&self) -> u64 {
        0
    }

    /// The summaries that the table's file declares or its closed days keep, as far as the query's user may know of them.
    fn kept_summaries(&self, _table: &str) -> Vec<Arc<crate::Summary>> {
        Vec::new()
    }

    /// Whether the table's rolled-up days in this time keep one of its [`Self::kept_summaries`].
    fn keeps_in(&self, _table: &str, _: &crate::Summary, _: crate::Interval) -> bool {
        true
    }

    /// About how many rows the table has, if the query's user may know that.
    fn rough_rows(&self, _table: &str) -> Option<u64> {
        None
    }

    /// Says that the query will be run again as a stream if its next scan is too large, so that scan may give up early.
    fn expect_few_rows(&self) {}

    /// The scan's whole, final result, with the columns that [`Scan::schema`] names for [`TableScan::last`].
    async fn scan(&self, scan: &TableScan) -> Result<RecordBatch, QueryError>;

    /// The result of a scan that [`TableScan::is_divisible`], and is too large for [`Self::scan`], a share of its groups at a time.
    /// `Ok` means that every group was sent once and whole, unless the receiver went first. After an error, what was
    /// sent is no answer. A long query can read a scan that [`TableScan::is_plain_rows`] in this way too.
    async fn scan_in_shares(&self, _: &TableScan, _: Sender<RecordBatch>) -> Result<(), QueryError> {
        Err(QueryError::TooLarge("the query has too many groups".into()))
    }

    /// As [`Self::scan`], but `None` if the scan [`TableScan::is_divisible`] and has so many groups that nodes would partition them.
    async fn scan_if_few_groups(&self, scan: &TableScan) -> Result<Option<RecordBatch>, QueryError> {
        self.scan(scan).await.map(Some)
    }

    /// `None` if operators cannot run on the servers.
    fn stages(&self) -> Option<&dyn Stages> {
        None
    }

    /// Leaves the result of a scan on the nodes, for [`Self::stages`]. It must be divisible, or plain rows.
    async fn scan_into_partitions(
        &self,
        _: &TableScan,
        _: Vec<PartnerFilter>,
        _: Split,
    ) -> Result<StageRows, QueryError> {
        Err(QueryError::Unsupported("operators cannot run on the servers".into()))
    }

    /// Puts the dimension's keys into classes. If they are found, this snapshot's scans may look keys up in their table.
    async fn key_classes(&self, _: &Dimension, _: Demand) -> Result<DimensionClasses, QueryError> {
        Ok(Classified::Unavailable)
    }

    /// The densest sample that brings an exact scan within about `row_budget` rows read. `None` if the exact scan is
    /// within it already, or if no sample can serve. It depends on nothing but its arguments and this snapshot's version.
    async fn sampling(&self, _: &TableScan, _: &Need, _row_budget: u64) -> Result<Option<Sampling>, QueryError> {
        Ok(None)
    }

    /// The part of a scan's time that summaries answer exactly within about `row_budget` rows read. It may be empty.
    /// Like [`Self::sampling`], it depends on nothing but its arguments and this snapshot's version.
    fn summarised(&self, _: &TableScan, _row_budget: u64) -> Intervals {
        Intervals::default()
    }

    /// `None` if this snapshot gives no estimates of the table.
    fn estimate_basis(&self, _table: &str) -> Option<EstimateBasis> {
        None
    }

    /// Lines that say how the scan would be answered or, if this snapshot has run it, how it was.
    fn explain(&self, scan: &TableScan) -> Vec<String>;

    /// The names of the tables in the schema `sys`.
    fn system_tables(&self) -> Vec<(&'static str, arrow_schema::SchemaRef)>;

    async fn system_table(&self, name: &str) -> Result<RecordBatch, QueryError>;

    /// The rows of a system table that are about `tables`. No others are built. One that is about the cluster is refused.
    async fn system_table_about(&self, name: &str, _tables: &BTreeSet<String>) -> Result<RecordBatch, QueryError> {
        Err(QueryError::Unsupported(format!("sys.{name} cannot be read for some tables only")))
    }
}

//! A long query's hold on its version, which its broker renews for as long as the query runs.

use crate::{Broker, Stale};
use baton_catalog::{Catalog, Op, QueryOp, QueryState, Refusal};
use baton_types::{Intervals, Millis, QueryError, QueryId, TableId, ViewSpec};
use baton_wire::CallError;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::{Instant, sleep};

/// How often a lease is renewed. This is also how stale a query's progress can be, and how long the query runs on after
/// it was cancelled at another broker.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);

/// Keeps a long query's version readable, and tracks its progress. Make it once a [`QueryOp::Begin`] that pins
/// `catalog` has been committed.
pub struct Lease {
    pub id: QueryId,
    pub catalog: Arc<Catalog>,
    /// When the query came to this broker, or when this one first heard of it. Its lag is counted from then, and not from the later moment at which it runs.
    pub(crate) arrived: Instant,
    /// What `NOW()` is, if the query was taken over from another broker.
    pub(crate) began_at: Option<Millis>,
    /// Progress tells how much a scan reads, which a user with a row filter may not know.
    shows_progress: bool,
    pub(crate) stale: Mutex<Vec<Stale>>,
    /// The tables that have been found fresh enough. The readings that showed it are soon dropped, and other brokers never had them.
    pub(crate) fresh: Mutex<BTreeSet<TableId>>,
    /// The time that the query has asked of each table.
    scanned: Mutex<BTreeMap<TableId, Intervals>>,
    /// The time and the number of rows of a scan that has given all rows of that time, with all columns.
    whole_scan: Mutex<Option<(Intervals, u64)>>,
    /// A view that only this lease's queries can read.
    view: OnceLock<Arc<ViewSpec>>,
    planned_rows: AtomicU64,
    read_rows: AtomicU64,
    /// In thousandths. A query with several scans plans more rows as it goes, but its progress never falls.
    highest_progress: AtomicU64,
}

impl Lease {
    pub fn new(arrived: Instant, id: QueryId, catalog: Arc<Catalog>, shows_progress: bool) -> Arc<Self> {
        Self::since(arrived, None, id, catalog, shows_progress)
    }

    /// For a query that another broker `began_at`, and that starts again here. It must have arrived there before `first_seen`.
    pub fn taken_over(
        (began_at, first_seen): (Millis, Instant),
        id: QueryId,
        catalog: Arc<Catalog>,
        fresh_tables: BTreeSet<TableId>,
        shows_progress: bool,
    ) -> Arc<Self> {
        let lease = Self::since(first_seen, Some(began_at), id, catalog, shows_progress);
        *lease.fresh.lock() = fresh_tables;
        lease
    }

    /// Lets its queries read the query of a materialized view as a plain view. It can have one.
    pub fn define_view(&self, view: ViewSpec) -> Arc<ViewSpec> {
        self.view.get_or_init(|| view.into()).clone()
    }

    pub(crate) fn view(&self, name: &str) -> Option<&Arc<ViewSpec>> {
        self.view.get().filter(|view| view.name == name)
    }

    pub fn fresh_tables(&self) -> BTreeSet<TableId> {
        self.fresh.lock().clone()
    }

    fn since(
        arrived: Instant,
        began_at: Option<Millis>,
        id: QueryId,
        catalog: Arc<Catalog>,
        shows_progress: bool,
    ) -> Arc<Self> {
        let (stale, fresh, scanned, whole_scan, planned_rows, read_rows, highest_progress) = Default::default();
        Arc::new(Self {
            id,
            catalog,
            arrived,
            began_at,
            shows_progress,
            stale,
            fresh,
            scanned,
            whole_scan,
            view: OnceLock::new(),
            planned_rows,
            read_rows,
            highest_progress,
        })
    }

    /// The stale tables that the query has found after the first `known` ones. Each is here before any of its rows is read.
    pub fn stale_after(&self, known: usize) -> Vec<Stale> {
        self.stale.lock().iter().skip(known).cloned().collect()
    }

    pub fn scanned(&self) -> BTreeMap<TableId, Intervals> {
        self.scanned.lock().clone()
    }

    pub(crate) fn note_scanned(&self, table: TableId, time: &Intervals) {
        self.scanned.lock().entry(table).and_modify(|it| *it = it.union(time)).or_insert_with(|| time.clone());
    }

    pub(crate) fn note_whole_scan(&self, time: &Intervals, rows: u64) {
        *self.whole_scan.lock() = Some((time.clone(), rows));
    }

    /// Whether the query has read one table, and its result of so many `rows` has all that the table has of the time read.
    pub fn is_whole(&self, rows: u64) -> bool {
        let (whole, scanned) = (self.whole_scan.lock().clone(), self.scanned());
        whole.is_some_and(|(time, count)| count == rows && scanned.values().eq([&time]))
    }

    pub(crate) fn note_planned(&self, rows: u64) {
        self.planned_rows.fetch_add(rows, Relaxed);
    }

    pub(crate) fn note_read(&self, rows: u64) {
        let read = self.read_rows.fetch_add(rows, Relaxed) + rows;
        self.highest_progress.fetch_max(read * 1_000 / self.planned_rows.load(Relaxed).max(1), Relaxed);
    }

    /// The progress in thousandths. It stays below a thousand, which only a query that has ended reports.
    pub fn progress(&self) -> u16 {
        if self.shows_progress { self.highest_progress.load(Relaxed).min(999) as u16 } else { 0 }
    }

    /// Returns once the catalog has ended the query, because it was cancelled or its lease has lapsed.
    pub async fn keep_renewing(&self, broker: &Broker) -> QueryError {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            let renewal = Op::Query(self.id, QueryOp::Report(QueryState::Running(self.progress())));
            if let Err(CallError::Refused(Refusal::NotFound(_))) = broker.propose(renewal).await {
                return QueryError::Unavailable("the query was cancelled, or its lease has lapsed".into());
            }
        }
    }
}

//! How fresh an answer is: up to which moment its version counts every record of a table's logs.
//!
//! Each broker asks the logs themselves where they end (`watch`), and compares that with what the catalog has saved
//! (`progress`). So it takes no node's word, needs no list of what can go wrong, and compares no clock with another.

mod appends;
mod history;
mod progress;
mod views;
mod watch;

pub use appends::AppendUnderWay;
pub(crate) use watch::keep_watching;

use crate::{Broker, Lease};
use baton_catalog::{Catalog, Table};
use baton_types::{Millis, Partition, QueryError, TableId, time};
use futures::future::select;
use parking_lot::{Mutex, RwLock};
use progress::{Doubt, Progress};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    fmt,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until, timeout_at},
};

/// A table is stale if it may lack records that were logged longer than this before the query arrived.
pub const STALE_AFTER: Duration = Duration::from_secs(15);
/// A broker that has only just begun to watch a table cannot know how old its unsaved records are. Within this time a
/// healthy table saves them, so queries wait for that rather than call it stale.
const CATCH_UP_TIME: Duration = Duration::from_secs(3);

/// A table whose newest records an answer may lack. Nothing here tells how many they are, so any reader may see it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stale {
    pub table: String,
    /// Every record that was in the table's log then is counted. It is 0 if no such time is known.
    pub fresh_to: Millis,
    /// How long before the query's arrival that was, if it is known.
    pub lag: Option<Duration>,
    pub reason: StaleReason,
}

impl fmt::Display for Stale {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { table, reason, .. } = self;
        match self.lag {
            Some(_) => {
                write!(out, "table {table} may lack events logged after {}: {reason}", time::format(self.fresh_to))
            }
            None => write!(out, "table {table} may lack events of any age: {reason}"),
        }
    }
}

/// Why a table is stale.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum StaleReason {
    #[error("partition {0} is stopped")]
    Stopped(Partition),
    #[error("the log of partition {0} has been replaced, or has lost records")]
    Replaced(Partition),
    /// It names no partition, since that would tell a user with a row filter where others' events go.
    #[error("ingestion is behind the log")]
    Behind,
    #[error("the broker cannot learn from Kafka where the topic ends")]
    KafkaSilent,
    #[error("the broker cannot reach the built-in log")]
    LogSilent,
    #[error("the log has not yet told the broker where it ends")]
    Unknown,
    /// See [`crate::QueryOptions::allow_stale`].
    #[error("the broker cannot tell that its version of the catalog is the newest")]
    NotCurrent,
    #[error("it is a materialized view, and its tables have changed since its last refresh")]
    NotRefreshed,
    #[error("it is a materialized view, and its last refresh has failed; see sys.materialized_views")]
    RefreshFailed,
}

/// What a broker knows of how fresh all tables are.
#[derive(Default)]
pub(crate) struct Freshness {
    tables: RwLock<BTreeMap<TableId, Watched>>,
    views: RwLock<views::ViewNotes>,
    /// Notified when a query waits for a reading.
    wanted: Notify,
    /// Changes after each attempt at a reading.
    has_read: tokio::sync::watch::Sender<()>,
    /// See [`catch_up_at_start`].
    pub has_caught_up: AtomicBool,
    pub appends: Mutex<appends::Appends>,
}

struct Watched {
    progress: Progress,
    is_being_asked: bool,
    /// When its logs are asked next. `None` is at once.
    next_at: Option<Instant>,
}

impl Watched {
    fn new(progress: Progress) -> Self {
        Self { progress, is_being_asked: false, next_at: None }
    }
}

impl Freshness {
    fn progress<T>(&self, table: &Table, look: impl FnOnce(&Progress) -> T) -> Option<T> {
        self.tables.read().get(&table.id).map(|it| &it.progress).filter(|it| it.is_of(&table.spec)).map(look)
    }

    fn reaches(&self, catalog: &Catalog, table: &Table, needed: Instant) -> Result<(), Doubt> {
        if catalog.materialized_view(table.id).is_some() {
            let is_fresh = self.fresh_to(catalog, table).is_some_and(|at| at.instant >= needed);
            return if is_fresh { Ok(()) } else { Err(Doubt::Fault(StaleReason::NotRefreshed)) };
        }
        self.progress(table, |progress| progress.reaches(catalog.version, table, needed)).unwrap_or(Err(Doubt::Unread))
    }

    fn ask_at_once(&self, table: TableId) {
        if let Some(watched) = self.tables.write().get_mut(&table) {
            watched.next_at = None;
        }
        self.wanted.notify_one();
    }
}

impl Broker {
    /// For how long the table has not been known to have all the records of its logs. That is at most the broker's own age.
    pub fn time_behind(&self, catalog: &Catalog, table: &Table) -> Duration {
        let fresh_to = self.freshness.progress(table, |progress| progress.fresh_to(catalog.version)).flatten();
        fresh_to.map_or(self.pins.started_at, |at| at.instant).elapsed()
    }

    /// Lets a new lease remember which tables are now known to be fresh enough in its version.
    pub fn note_fresh_tables(&self, lease: &Lease, max_lag: Option<Duration>) {
        let (catalog, needed) = (&lease.catalog, needed_from(lease.arrived, max_lag));
        let fresh = catalog.tables.values().filter(|table| self.freshness.reaches(catalog, table, needed).is_ok());
        lease.fresh.lock().extend(fresh.map(|table| table.id));
    }
}

/// A table is fresh enough for a query that has `arrived` then, if it has all that was logged before this moment.
fn needed_from(arrived: Instant, max_lag: Option<Duration>) -> Instant {
    arrived - max_lag.map_or(STALE_AFTER, |lag| lag.min(STALE_AFTER))
}

/// Waits for as long as a new broker's queries would, so that a load balancer sends it none until they need not.
pub(crate) async fn catch_up_at_start(broker: Arc<Broker>) {
    let freshness = &broker.freshness;
    let (mut readings, mut versions) = (freshness.has_read.subscribe(), broker.replica.watch());
    while broker.current().await.is_err() {}
    let would_wait = || {
        let (catalog, needed) = (broker.newest(), Instant::now() - STALE_AFTER);
        let mut doubts = catalog.tables.values().filter_map(|table| freshness.reaches(&catalog, table, needed).err());
        doubts.any(|doubt| !matches!(doubt, Doubt::Fault(_)))
    };
    let give_up = Instant::now() + CATCH_UP_TIME;
    while would_wait() && Instant::now() < give_up {
        _ = timeout_at(give_up, select(pin!(readings.changed()), pin!(versions.changed()))).await;
    }
    freshness.has_caught_up.store(true, Relaxed);
}

/// One query's check of each table that it reads.
pub(crate) struct Check {
    arrived: Instant,
    max_lag: Option<Duration>,
    /// See [`crate::PinnedVersion::is_current`].
    is_current: bool,
    /// Until when it may wait to learn more.
    give_up: Instant,
    /// From when on it waits with the time that was meant for its reads, and the table that has taken some of that.
    reads_time_from: Instant,
    overdue: Mutex<Option<(String, Duration)>>,
    /// Whether the query can start again on a newer version, and whether it must.
    may_restart: bool,
    must_restart: AtomicBool,
    stale: Mutex<Vec<Stale>>,
    /// Told of each stale table at once, since a long query's rows leave before it ends.
    lease: Option<Arc<Lease>>,
}

impl Check {
    pub fn new(arrived: Instant, options: &crate::QueryOptions, is_current: bool, lease: Option<Arc<Lease>>) -> Self {
        // Most of the timeout is kept for the query itself, unless that would be refused.
        let spare_time = options.timeout / 4 * if options.max_lag.is_some() { 3 } else { 1 };
        Self {
            arrived,
            max_lag: options.max_lag,
            is_current,
            give_up: Instant::now() + CATCH_UP_TIME.min(spare_time),
            reads_time_from: Instant::now() + CATCH_UP_TIME.min(options.timeout / 4),
            overdue: Mutex::default(),
            may_restart: !options.is_long,
            must_restart: AtomicBool::new(false),
            stale: Mutex::default(),
            lease,
        }
    }

    /// Notes `table` if it is stale in the `pinned` version. Fails if the query must not read it there.
    pub async fn admit(&self, broker: &Broker, pinned: &Catalog, table: &Table) -> Result<(), QueryError> {
        if self.lease.as_ref().is_some_and(|lease| lease.fresh.lock().contains(&table.id)) {
            return Ok(());
        }
        let fresh = || {
            self.lease.iter().for_each(|lease| _ = lease.fresh.lock().insert(table.id));
            Ok(())
        };
        let needed = needed_from(self.arrived, self.max_lag);
        if self.is_current && broker.freshness.reaches(pinned, table, needed).is_ok() {
            return fresh();
        }
        let began = Instant::now();
        let resolved = Box::pin(self.resolve(broker, pinned, table, needed)).await;
        if self.max_lag.is_some() && (began..Instant::now()).contains(&self.reads_time_from) {
            *self.overdue.lock() = Some((table.spec.name.clone(), self.arrived.elapsed()));
        }
        let Some(reason) = resolved? else { return fresh() };
        let fresh_to = broker.freshness.fresh_to(pinned, table);
        let lag = fresh_to.map(|at| self.arrived - at.instant);
        let stale = Stale { table: table.spec.name.clone(), fresh_to: fresh_to.map_or(0, |at| at.wall), lag, reason };
        if let Some(most) = self.max_lag.filter(|most| lag.is_none_or(|lag| lag > *most)) {
            return Err(QueryError::Stale(format!("{stale}; the query allows a lag of {} ms", most.as_millis())));
        }
        let mut noted = self.stale.lock();
        if noted.iter().all(|it| it.table != stale.table) {
            self.lease.iter().for_each(|lease| lease.stale.lock().push(stale.clone()));
            noted.push(stale);
        }
        Ok(())
    }

    /// Waits while that may remove the doubt about a table, and returns the reason if it stays. Fails if a newer version
    /// is fresh enough, on which the query must then start again.
    async fn resolve(
        &self,
        broker: &Broker,
        pinned: &Catalog,
        table: &Table,
        needed: Instant,
    ) -> Result<Option<StaleReason>, QueryError> {
        if !self.is_current {
            return Ok(Some(StaleReason::NotCurrent));
        }
        if let Some(view) = pinned.materialized_view(table.id) {
            return self.resolve_view(broker, pinned, (table, view), needed).await;
        }
        let freshness = &broker.freshness;
        let (mut readings, mut versions) = (freshness.has_read.subscribe(), broker.replica.watch());
        loop {
            let Err(doubt) = freshness.reaches(pinned, table, needed) else { return Ok(None) };
            let newest = broker.newest();
            if self.may_restart
                && newest.version > pinned.version
                && broker.may_answer_from(&newest)
                && newest.tables.get(&table.id).is_some_and(|now| freshness.reaches(&newest, now, needed).is_ok())
            {
                self.must_restart.store(true, Relaxed);
                return Err(QueryError::Stale("a newer version is fresher".into()));
            }
            let (reason, until) = match doubt {
                Doubt::Unread => {
                    freshness.ask_at_once(table.id);
                    (StaleReason::Unknown, self.give_up)
                }
                Doubt::Behind { since } if self.may_restart => {
                    (StaleReason::Behind, self.give_up.min(since + CATCH_UP_TIME))
                }
                Doubt::Behind { .. } => return Ok(Some(StaleReason::Behind)),
                Doubt::Fault(reason) => return Ok(Some(reason)),
            };
            if Instant::now() >= until {
                return Ok(Some(reason));
            }
            tokio::select! {
                biased;
                _ = readings.changed() => {}
                _ = versions.changed() => {}
                () = sleep_until(until) => {}
            }
        }
    }

    /// The error of a query whose time is up. If it spent its reads' time to avoid a refusal as stale, that refusal stands.
    pub fn out_of_time(&self) -> QueryError {
        let Some((table, waited)) = self.overdue.lock().take() else { return QueryError::Deadline };
        QueryError::Stale(format!(
            "the query waited {} ms until the table {table:?} was within its limit on the lag, which left too little time to \
             read it; allow more lag, or raise the timeout",
            waited.as_millis()
        ))
    }

    /// Ends a run of the query. Returns the stale tables that it read, or `None` if it must start again on a newer version.
    pub fn end_run(&self) -> Option<Vec<Stale>> {
        let mut stale = std::mem::take(&mut *self.stale.lock());
        if stale.is_empty() && !self.is_current {
            // It has read no table's rows, but what it says of tables and rights may be outdated too.
            stale.push(Stale { table: "sys".into(), fresh_to: 0, lag: None, reason: StaleReason::NotCurrent });
        }
        stale.sort_by(|one, other| one.table.cmp(&other.table));
        (!self.must_restart.swap(false, Relaxed)).then_some(stale)
    }
}

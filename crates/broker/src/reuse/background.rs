//! Keeps cached windows usable between their queries.
//!
//! The events that were saved since a partial was made can be told from older ones only while they are in the tail or in
//! a family's cells, which may be for less than a minute. So before that ends, they are added to the windows that are
//! likely to be asked for again. A member of a family takes its cells, which costs microseconds. Other windows read rows,
//! and stop once their reads since the last query have cost about as much as computing them again.

use super::{
    Locked, WindowCache,
    schedule::SharedWindow,
    update::Update,
    window::{RECENT, Window},
};
use crate::{Broker, QueryOptions, gather::Reader, shapes::ShapeKind};
use baton_types::{Interval, QueryId, scan::Priority};
use futures::{StreamExt, stream};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, timeout};

const CONCURRENT_REFRESHES: usize = 16;
/// A window that nobody asks for is kept up to date for so many periods: by default 5 minutes, or 20 if it is costly.
const WATCHED_PERIODS: u32 = 15;
const COSTLY_PERIODS: u32 = 60;

/// How often cached partials are refreshed between queries, and for how long.
#[derive(Clone, Copy, Debug)]
pub struct BackgroundRefresh {
    /// The time between two refreshes of a window. It must be less than the ingesters' seal lag.
    pub every: Duration,
    /// A window earns a read for each this many rows that it took, which is several times what such a read costs.
    pub rows_for_a_read: u64,
    /// Fewer windows than this never share the reading of new rows.
    pub fewest_in_family: usize,
    /// Whether windows that can be in no family [watch](baton_scan::Panel::watching) for their rows, and whether windows read
    /// margins ahead. Only the simulation turns these off, in the seeds that are about the paths which they save.
    pub watches_arrivals: bool,
    pub reads_margins: bool,
}

impl Default for BackgroundRefresh {
    fn default() -> Self {
        Self {
            every: Duration::from_secs(20),
            rows_for_a_read: 3_000_000,
            fewest_in_family: 3,
            watches_arrivals: true,
            reads_margins: true,
        }
    }
}

impl BackgroundRefresh {
    pub(super) fn watched_for(&self) -> Duration {
        self.every * WATCHED_PERIODS
    }
}

/// How much background work may still be spent on a window. Each query for the window renews it.
#[derive(Default)]
pub(super) struct RefreshBudget {
    /// What the window would cost to make again, in rows.
    pub worth: u64,
    /// How many more refreshes may read rows.
    reads: u64,
    /// When its parts were last brought up to date.
    updated_at: Option<Instant>,
    is_queued: bool,
}

impl WindowCache {
    /// Whether viewers are likely to come back to the window, and to find it at this anchor.
    pub(super) fn is_watched(&self, window: &Window) -> bool {
        let now = Instant::now();
        window.motion.as_ref().is_some_and(|motion| {
            motion.is_watched()
                && now - motion.asked_at < self.background.watched_for()
                && motion.start_at(now, self.least_step).is_none_or(|it| it.from - it.step <= window.key.anchor)
        })
    }

    /// Renews the budget of a window whose parts have just been brought up to date for a query.
    pub(super) fn renew(&self, window: &mut Locked) {
        // A window that ends now lacks the events that were still on their way. With those it stays right for good, unless
        // some come late. So one read is worth it for any window that is asked for again.
        let is_repeat = window.motion.as_ref().is_some_and(|motion| motion.is_repeat);
        window.credit.reads = (window.credit.worth / self.background.rows_for_a_read).max(is_repeat.into());
        window.credit.updated_at = Some(Instant::now());
        if !window.credit.is_queued {
            self.queue_refresh(window, Instant::now());
        }
    }

    fn refresh_period(&self, window: &Window) -> Duration {
        if window.member().is_some() { self.feeds.member_period() } else { self.background.every }
    }

    /// Queues the window's next refresh for a period after `last`, if it deserves one. If not, it leaves its family.
    fn queue_refresh(&self, window: &mut Locked, last: Instant) {
        let BackgroundRefresh { every, rows_for_a_read, .. } = self.background;
        let is_costly = window.credit.worth >= rows_for_a_read
            && window.motion.as_ref().is_some_and(|motion| motion.asked_at.elapsed() < every * COSTLY_PERIODS);
        let is_watched = self.is_watched(window);
        if !is_watched {
            window.membership = None;
        }
        let is_due = window.member().is_some() || window.credit.reads > 0 && (is_watched || is_costly);
        window.credit.is_queued = is_due
            && window.part(RECENT).is_some()
            && self.refreshes.add(last + self.refresh_period(window), Locked::mutex(window));
        if !window.credit.is_queued {
            window.membership.take_if(|member| member.is_some());
        }
    }
}

/// Refreshes the queued windows as they become due, for as long as the broker runs.
pub(super) async fn keep_refreshing(broker: Arc<Broker>) {
    let (broker, windows) = (&*broker, &broker.windows);
    let refresh_if_due = |shared: SharedWindow| async move {
        // A query that holds the lock is refreshing the window itself, so this refresh is put off.
        let Ok(mut window) = shared.clone().try_lock_owned() else {
            if !windows.refreshes.add(Instant::now() + windows.feeds.member_period(), &shared) {
                shared.lock().await.credit.is_queued = false;
            }
            return;
        };
        let last = window.credit.updated_at.filter(|at| at.elapsed() < windows.refresh_period(&window));
        // Without the cells that are still to come, a member would read their rows.
        let awaits_cells = last.is_none() && window.member().is_some_and(|member| member.has_backlog());
        if awaits_cells && windows.refreshes.add(Instant::now() + windows.feeds.review_interval(), &shared) {
            return;
        }
        if last.is_none() {
            window = Box::pin(refresh(broker, window)).await;
        }
        windows.queue_refresh(&mut window, last.unwrap_or_else(Instant::now));
        windows.store(window);
    };
    let due = stream::repeat(()).then(|()| windows.refreshes.next(windows.background.every / 100));
    due.for_each_concurrent(CONCURRENT_REFRESHES, refresh_if_due).await;
}

/// Plans to bring each part to the reader's version, as far as the budget allows. Returns their positions too.
fn plan<'a>(windows: &WindowCache, window: &Window, reader: &Reader<'a>) -> (Vec<usize>, Vec<Update<'a>>) {
    let feed = windows.feeds.of(reader);
    let history = feed.history.read();
    let sources = window.sources(reader, &history);
    let end = window.member().and(window.motion.as_ref()).map(|motion| motion.end_at(Instant::now()));
    let update = |position| {
        let part = window.part(position)?;
        // Cells do not last, so a member also takes those for the time that its window has gained.
        let grown = end.filter(|_| position == RECENT).map(|end| Interval::new(part.interval.from, end));
        let grown =
            grown.and_then(|interval| Update::extending(part, interval, &sources)).filter(|it| !it.has_pieces());
        let update = grown.or_else(|| Update::extending(part, part.interval, &sources))?;
        (window.credit.reads > 0 || !update.has_pieces()).then_some((position, update))
    };
    (0..=RECENT).filter_map(update).unzip()
}

/// Brings one window to the newest version.
async fn refresh(broker: &Broker, mut window: Locked) -> Locked {
    let (windows, catalog, key) = (&broker.windows, broker.newest(), window.key.clone());
    let (Some(table), Some(motion)) = (catalog.tables.get(&key.table), window.motion) else { return window };
    if let Some(start) = motion.start_at(Instant::now(), windows.least_step) {
        window.use_prefetched_edge(start.from);
    }
    let options = QueryOptions { summaries: key.summaries, ..QueryOptions::new(QueryId(broker.env.random())) };
    let reader = Reader::new(broker, &catalog, table, &key.scan, options);
    *reader.priority.lock() = Priority::Refresh;
    let (positions, updates) = plan(windows, &window, &reader);
    let reads = u64::from(updates.iter().any(Update::has_pieces));
    // A query may be waiting for the lock, so a read that is slow is given up. It would have to wait for the cells too.
    let patience = windows.background.every / if reads > 0 { 100 } else { 20 };
    let Ok(Ok(Some(steps))) = timeout(patience, Update::read_all(updates, &reader, &window.strategy)).await else {
        window.credit.reads /= 2;
        return window;
    };
    metrics::counter!("baton_broker_tended_total").increment(reads);
    window.credit.reads -= reads;
    let has_grown = steps.iter().any(|step| step.effort() > 0);
    let (effort, reserved) = (if has_grown { window.effort(&steps) } else { 0 }, reader.reservation());
    let merge = move || {
        _ = window.apply(positions.into_iter().zip(steps), &reserved);
        if has_grown && motion.shape != ShapeKind::Dashboard {
            window.make_lean();
        }
        window
    };
    reader.work(effort, merge).await
}

//! Keeps costly partials usable between their queries.
//!
//! The events that were saved since a partial was made can be told from older ones only while they are in the tail,
//! which is for a minute or less. So before they leave it, those that fall into a costly body's interval are added to
//! that body. Refreshing a cached partial has a cost. We stop once its refreshes since the last query have cost about
//! as much as computing it again.

use super::{Update, Window, WindowKey};
use crate::{Broker, QueryOptions, gather::Reader};
use baton_types::{QueryId, scan::Priority};
use futures::{StreamExt, stream};
use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep, timeout},
};

/// Further windows are not refreshed in the background. This bounds the queue's memory.
const MAX_QUEUED_REFRESHES: usize = 32_768;
const CONCURRENT_REFRESHES: usize = 4;
/// A body that nobody has asked for is refreshed in the background at most this many times.
const MAX_REFRESHES: u64 = 60;

/// How often cached partials are refreshed between queries, and for how long.
#[derive(Clone, Copy, Debug)]
pub struct BackgroundRefresh {
    /// The time between two refreshes of a window. It must be less than the ingesters' seal lag.
    pub every: Duration,
    /// A body earns a read for each this many rows that it took, which is several times what such a read costs.
    pub rows_for_a_read: u64,
}

impl Default for BackgroundRefresh {
    fn default() -> Self {
        Self { every: Duration::from_secs(20), rows_for_a_read: 3_000_000 }
    }
}

/// How much background work may still be spent on a window. Each query for the window renews it.
#[derive(Default)]
pub(super) struct RefreshBudget {
    /// What its body would cost to make again, in rows.
    pub worth: u64,
    /// How many more refreshes may read rows.
    reads: u64,
    /// How many more refreshes there may be, whether or not they read rows.
    refreshes: u64,
    is_queued: bool,
}

struct QueuedRefresh {
    at: Instant,
    key: WindowKey,
    window: Weak<Mutex<Window>>,
}

/// The windows that wait for a background refresh.
pub(super) struct RefreshQueue {
    background_refresh: BackgroundRefresh,
    /// In order of time.
    queue: parking_lot::Mutex<VecDeque<QueuedRefresh>>,
}

impl RefreshQueue {
    pub fn new(background_refresh: BackgroundRefresh) -> Self {
        Self { background_refresh, queue: Default::default() }
    }

    /// Renews a window's budget after a query has used it, and queues the window if it is costly enough.
    pub fn renew(&self, key: &WindowKey, window: &Arc<Mutex<Window>>, credit: &mut RefreshBudget) {
        credit.reads = credit.worth / self.background_refresh.rows_for_a_read;
        credit.refreshes = MAX_REFRESHES;
        if credit.reads > 0 && !credit.is_queued {
            credit.is_queued = self.enqueue(key.clone(), window);
        }
    }

    /// Returns whether the queue had room.
    fn enqueue(&self, key: WindowKey, window: &Arc<Mutex<Window>>) -> bool {
        let mut queue = self.queue.lock();
        let has_room = queue.len() < MAX_QUEUED_REFRESHES;
        if has_room {
            let at = Instant::now() + self.background_refresh.every;
            queue.push_back(QueuedRefresh { at, key, window: Arc::downgrade(window) });
        }
        has_room
    }
}

/// Refreshes the queued windows as they become due, for as long as the broker runs.
pub(crate) async fn refresh_in_background(broker: Arc<Broker>) {
    let refresh_queue = &broker.windows.refresh_queue;
    loop {
        sleep(refresh_queue.background_refresh.every / 100).await;
        let due: Vec<_> = {
            let (mut queue, now) = (refresh_queue.queue.lock(), Instant::now());
            std::iter::from_fn(|| queue.pop_front_if(|due| due.at <= now)).collect()
        };
        stream::iter(due).for_each_concurrent(CONCURRENT_REFRESHES, |due| refresh_window(&broker, due)).await;
    }
}

/// Brings one window's body to the newest version, and queues the window again if it has budget left.
async fn refresh_window(broker: &Broker, QueuedRefresh { key, window, .. }: QueuedRefresh) {
    let Some(shared) = window.upgrade() else { return };
    let refresh_queue = &broker.windows.refresh_queue;
    // A query that holds the lock is refreshing the window itself, so this refresh is put off.
    let Ok(mut window) = shared.clone().try_lock_owned() else {
        if !refresh_queue.enqueue(key, &shared) {
            shared.lock().await.credit.is_queued = false;
        }
        return;
    };
    window.credit.is_queued = false;
    let catalog = broker.newest();
    let (Some(table), Some(body)) = (catalog.tables.get(&key.table), &window.body) else { return };
    let options = QueryOptions { summaries: key.summaries, ..QueryOptions::new(QueryId(broker.env.random())) };
    let reader = Reader::new(broker, &catalog, table, &key.scan, options);
    *reader.priority.lock() = Priority::Refresh;
    let Some(update) = Update::extending(body, body.interval, &reader) else { return };
    // A query may be waiting for the lock, so a read that is slow is given up.
    let Ok(Ok(update)) =
        timeout(refresh_queue.background_refresh.every / 100, update.read(&reader, &window.strategy)).await
    else {
        window.credit.refreshes /= 2;
        window.credit.is_queued = window.credit.refreshes > 0 && refresh_queue.enqueue(key.clone(), &shared);
        return;
    };
    let reads = u64::from(update.bytes() > 0);
    metrics::counter!("baton_broker_tended_total").increment(reads);
    let effort = reads as usize * (window.partial_bytes() + update.bytes());
    let reserved = reader.reservation();
    let merge = move || {
        window.extend_body(update, &reserved);
        window
    };
    let credit = &mut reader.work(effort, merge).await.credit;
    credit.reads = credit.reads.saturating_sub(reads);
    credit.refreshes = credit.refreshes.saturating_sub(1);
    credit.is_queued = credit.reads > 0 && credit.refreshes > 0 && refresh_queue.enqueue(key.clone(), &shared);
}

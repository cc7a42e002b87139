//! Keeps costly partials usable between their queries.
//!
//! The events that were saved since a partial was made can be told from older ones only while they are in the tail, which
//! is for a minute or less. So before they leave it, those that fall into a costly body's interval are read into it: the
//! last that were on their way, and late ones. Each time spends some of what the body cost, until it is asked for again.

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

const MAX_QUEUED_REFRESHES: usize = 32_768;
const CONCURRENT_REFRESHES: usize = 4;
/// A body that nobody has asked for is refreshed in the background at most this many times.
const MAX_REFRESHES: u64 = 60;

#[derive(Clone, Copy, Debug)]
pub struct BackgroundRefresh {
    /// Less than the ingesters' seal lag.
    pub every: Duration,
    /// A body earns a read for each this many rows that it took, which is several times what such a read costs.
    pub rows_for_a_read: u64,
}

impl Default for BackgroundRefresh {
    fn default() -> Self {
        Self { every: Duration::from_secs(20), rows_for_a_read: 3_000_000 }
    }
}

/// What a window has to spend.
#[derive(Default)]
pub(super) struct RefreshBudget {
    /// What its body would cost to make again, in rows.
    pub worth: u64,
    reads: u64,
    refreshes: u64,
    is_queued: bool,
}

struct QueuedRefresh {
    at: Instant,
    key: WindowKey,
    window: Weak<Mutex<Window>>,
}

pub(super) struct RefreshQueue {
    background_refresh: BackgroundRefresh,
    /// In order of time.
    queue: parking_lot::Mutex<VecDeque<QueuedRefresh>>,
}

impl RefreshQueue {
    pub fn new(background_refresh: BackgroundRefresh) -> Self {
        Self { background_refresh, queue: Default::default() }
    }

    /// After a query has used the window.
    pub fn renew(&self, key: &WindowKey, window: &Arc<Mutex<Window>>, credit: &mut RefreshBudget) {
        (credit.reads, credit.refreshes) = (credit.worth / self.background_refresh.rows_for_a_read, MAX_REFRESHES);
        if credit.reads > 0 && !credit.is_queued {
            credit.is_queued = self.enqueue(key.clone(), window);
        }
    }

    fn enqueue(&self, key: WindowKey, window: &Arc<Mutex<Window>>) -> bool {
        let (mut queue, window) = (self.queue.lock(), Arc::downgrade(window));
        let has_room = queue.len() < MAX_QUEUED_REFRESHES;
        queue.extend(has_room.then(|| QueuedRefresh {
            at: Instant::now() + self.background_refresh.every,
            key,
            window,
        }));
        has_room
    }
}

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

async fn refresh_window(broker: &Broker, QueuedRefresh { key, window, .. }: QueuedRefresh) {
    let (Some(shared), refresh_queue) = (window.upgrade(), &broker.windows.refresh_queue) else { return };
    // A query that has it is doing the same.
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
    (credit.reads, credit.refreshes) = (credit.reads.saturating_sub(reads), credit.refreshes.saturating_sub(1));
    credit.is_queued = credit.reads > 0 && credit.refreshes > 0 && refresh_queue.enqueue(key.clone(), &shared);
}

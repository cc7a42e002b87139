//! Reads what a cached window will need after its next slide, shortly before it slides.
//!
//! Most dashboards round the start of their window to a minute, so all of them slide in the same second. Each would then
//! wait for a server to read its new edge, and some for more. So when a window is expected to slide by whole minutes, we do
//! that read at some moment of the seconds before. A refresh then waits for no server. This goes on for some minutes after
//! the last query, so that dashboards which come back together find their edges too.
//!
//! A wrong guess wastes a read, and cannot change an answer: the partial is cached under its own interval.

use super::{
    Locked, WindowCache, WindowKey,
    motion::{Motion, Start},
    schedule::SharedWindow,
    window::{PrefetchedEdge, RECENT},
};
use crate::{Broker, QueryOptions, gather::Reader, route::stable_hash};
use baton_types::{Interval, Millis, QueryError, QueryId, cpu_usage};
use futures::{StreamExt, stream};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, timeout_at};

/// Enough for 10,000 windows to be read within the time for them, even if each read takes 100 ms.
const CONCURRENT_PREFETCHES: usize = 64;
/// The least step is divided into so many ticks. For a minute, a tick is 20 ms.
const TICKS_PER_STEP: u32 = 3_000;
/// A read starts between so many ticks before its slide. For a minute that is 2 to 20 s, which is less than the ingesters'
/// seal lag, so the events that are saved meanwhile are still in the tail and can be added.
const LEAD_TICKS: std::ops::Range<u32> = 100..1_000;

fn duration(length: Millis) -> Duration {
    Duration::from_millis(length as u64)
}

impl WindowCache {
    fn tick(&self) -> Duration {
        duration(self.least_step) / TICKS_PER_STEP
    }

    /// Queues a prefetch for the window's first slide after the moment `after`, if that can be foreseen.
    pub(super) fn queue_prefetch(&self, window: &mut Locked, after: Instant) {
        if window.is_prefetch_queued || window.part(RECENT).is_none() {
            return;
        }
        let Some(start) = window.motion.as_ref().and_then(|it| it.start_at(after, self.least_step)) else { return };
        let lead = self.tick() * (LEAD_TICKS.start + (stable_hash(&window.key.scan) % LEAD_TICKS.len() as u64) as u32);
        let due = after + duration(start.slides_in).saturating_sub(lead);
        window.is_prefetch_queued = self.prefetches.add(due, Locked::mutex(window));
    }
}

/// Runs the prefetches as they become due, for as long as the broker runs.
pub(super) async fn keep_prefetching(broker: Arc<Broker>) {
    let (broker, windows) = (&*broker, &broker.windows);
    let run = |shared: SharedWindow| async move {
        let (mut window, now) = (shared.clone().lock_owned().await, Instant::now());
        window.is_prefetch_queued = false;
        let Some(motion) = window.motion.filter(|_| windows.is_watched(&window)) else { return };
        let Some(start) = motion.start_at(now, windows.least_step).filter(|it| it.from <= window.key.anchor) else {
            return;
        };
        let count = |outcome| metrics::counter!("baton_broker_prefetches_total", "outcome" => outcome).increment(1);
        if duration(start.slides_in) > 2 * LEAD_TICKS.end * windows.tick() {
            count("missed");
            return windows.queue_prefetch(&mut window, now);
        }
        // After the slide the query does the read itself, and must not wait for this one's lock.
        let slides_at = now + duration(start.slides_in);
        windows.queue_prefetch(&mut window, slides_at);
        let read = cpu_usage::charged_to(motion.options.account, prefetch(broker, window, motion, start, slides_at));
        count(if matches!(timeout_at(slides_at, Box::pin(read)).await, Ok(Ok(()))) { "done" } else { "missed" });
    };
    let due = stream::repeat(()).then(|()| windows.prefetches.next(windows.tick() * LEAD_TICKS.start / 10));
    due.for_each_concurrent(CONCURRENT_PREFETCHES, run).await;
}

/// Reads the next edge or, if the slide will pass the anchor, the window with its next anchor.
async fn prefetch(
    broker: &Broker,
    mut window: Locked,
    motion: Motion,
    start: Start,
    slides_at: Instant,
) -> Result<(), QueryError> {
    let (windows, catalog, key) = (&broker.windows, broker.newest(), window.key.clone());
    let Some(table) = catalog.tables.get(&key.table) else { return Ok(()) };
    let options = QueryOptions { id: QueryId(broker.env.random()), ..motion.options };
    let mut reader = Reader::new(broker, &catalog, table, &key.scan, options);
    reader.shape = motion.shape;
    window.use_prefetched_edge(start.from);
    let (from, now) = (start.from + start.step, broker.env.now() + start.slides_in);
    let (next_key, _) = WindowKey::of(&reader, motion.slid_to(from), now);
    let (shared, strategy, edge) =
        (Locked::mutex(&window).clone(), window.strategy.clone(), Interval::new(from, key.anchor));
    let has_edge = window.next_edge.as_ref().is_some_and(|next| next.interval() == edge);
    // The lock is not held during the read, since the window's refreshes go on.
    drop(window);
    if next_key == key {
        if !has_edge {
            let edge = PrefetchedEdge::read(&reader, edge, strategy).await?;
            let mut window = shared.lock_owned().await;
            window.next_edge = edge.filter(|edge| edge.bytes() <= windows.largest).map(Box::new);
            windows.store(window);
        }
        return Ok(());
    }

    let so_far = Interval::new(from, motion.end_at(Instant::now()));
    let mut window = windows.lock(&next_key).await;
    if window.motion.is_some() || so_far.to <= next_key.anchor {
        return Ok(());
    }
    window.succeed(&*shared.lock().await);
    let (mut window, _) = windows.update(&reader, &windows.feeds.of(&reader), window, (so_far, now), false).await?;
    windows.renew(&mut window);
    windows.queue_prefetch(&mut window, slides_at);
    windows.store(window);
    Ok(())
}

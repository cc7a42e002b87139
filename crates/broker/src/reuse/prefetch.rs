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
    edge::{PrefetchedEdge, SteppedEdge},
    motion::{Motion, Start},
    schedule::SharedWindow,
    window::{EDGE, LaterEdges, RECENT},
};
use crate::{Broker, QueryOptions, gather::Reader, route::stable_hash};
use arrow_array::RecordBatch;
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
/// A window keeps the edges of several slides only if they take no more than this.
const MAX_STEPPED_BYTES: usize = 32 << 10;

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

/// Makes `edge` the window's next one.
async fn prefetch_edge(
    reader: &Reader<'_>,
    mut window: Locked,
    edge: Interval,
    step: Millis,
) -> Result<Locked, QueryError> {
    let windows = &reader.broker.windows;
    if window.next_edge.as_ref().is_some_and(|next| next.interval() == edge) {
        return Ok(window);
    }
    if let LaterEdges::Read(edges) = &window.later_edges {
        if !edges.is_current(&window.sources(reader, &windows.feeds.of(reader).history.read())) {
            window.later_edges = LaterEdges::Unfit;
        } else if edges.reaches(edge.from) {
            window.next_edge = Some(Box::new(edges.edge_from(edge.from)));
            return Ok(window);
        }
    }
    let is_stepped = step == windows.least_step
        && !matches!(window.later_edges, LaterEdges::Unfit)
        && window.part(EDGE).is_some_and(|edge| edge.value.decoded_bytes() <= MAX_STEPPED_BYTES / 2)
        && SteppedEdge::is_worthwhile(edge, step);
    let (shared, strategy) = (Locked::mutex(&window).clone(), window.strategy.clone());
    // The lock is not held during the read, since the window's refreshes go on.
    drop(window);

    let stepped =
        if is_stepped { SteppedEdge::read(reader, edge, step, strategy.clone()).await.ok().flatten() } else { None };
    let next = match &stepped {
        Some(stepped) => Some(stepped.edge_from(edge.from)),
        None => PrefetchedEdge::read(reader, edge, strategy).await?,
    };
    let mut window = shared.lock_owned().await;
    window.next_edge = next.filter(|edge| edge.bytes() <= windows.largest).map(Box::new);
    if is_stepped {
        let fitting = stepped.filter(|edges| edges.bytes() <= MAX_STEPPED_BYTES);
        window.later_edges = fitting.map_or(LaterEdges::Unfit, |edges| LaterEdges::Read(Box::new(edges)));
    }
    Ok(window)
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
    if next_key == key {
        windows.store(prefetch_edge(&reader, window, Interval::new(from, key.anchor), start.step).await?);
        return Ok(());
    }

    let shared = Locked::mutex(&window).clone();
    drop(window);
    let so_far = Interval::new(from, motion.end_at(Instant::now()));
    let mut window = windows.lock(&next_key).await;
    if window.motion.is_some() || so_far.to <= next_key.anchor {
        return Ok(());
    }
    window.succeed(&*shared.lock().await);
    let (mut window, _) =
        windows.update::<RecordBatch>(&reader, &windows.feeds.of(&reader), window, (so_far, now), false).await?;
    windows.renew(&mut window);
    windows.queue_prefetch(&mut window, slides_at);
    windows.store(window);
    Ok(())
}

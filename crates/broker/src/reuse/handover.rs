//! Lets a broker that is stopping give its windows to the others, so that its clients need not all open their dashboards again.
//! See journal/returns.md.
//!
//! Nobody knows which broker a client will go to. So each window goes to any one, and for some minutes all [borrow](super::lending)
//! what they lack. A window that was handed over is a copy like one that was lent: it has its age and its version, so the next query
//! subtracts what has been erased since, or reads it again.

use super::{WindowKey, lending};
use crate::{Broker, route::stable_hash};
use baton_catalog::{Node, Role};
use baton_types::Format;
use baton_wire::{HandedWindow, LendWindow, TakeWindows, TransportExt};
use futures::future::join_all;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// A request has about so many bytes of partials, and at most so many windows.
const BATCH_BYTES: usize = 1 << 20;
const BATCH_WINDOWS: usize = 256;
/// So many requests are under way to each broker, so that encoding, sending and decoding overlap.
const BATCHES_AT_ONCE: usize = 2;
/// A broker that takes longer for a request gets no more.
const BATCH_TIMEOUT: Duration = Duration::from_secs(2);

fn bytes_of(handed: &HandedWindow) -> usize {
    handed.window.parts.iter().flatten().map(|part| part.partial.len()).sum()
}

impl Broker {
    /// Gives this broker's windows to the others that stay, those that save most for their size first. It may be cut short at any point.
    pub async fn hand_over_windows(&self) {
        let catalog = self.newest();
        if catalog.format < Format::V0_5 {
            return;
        }
        let offer = async |node: &Node, windows| {
            self.transport.call(&node.address, TakeWindows(windows), BATCH_TIMEOUT).await.unwrap_or(false)
        };
        let left = Mutex::new(self.windows_by_saving());
        let serve = async |(place, node): (usize, &std::sync::Arc<Node>)| {
            // Only the first brokers are asked to lend.
            if !offer(node, Vec::new()).await || place >= lending::MAX_LENDERS {
                return;
            }
            let send = async |_| loop {
                let batch = self.next_batch(&left).await;
                if batch.is_empty() || !offer(node, batch).await {
                    return;
                }
            };
            join_all((0..BATCHES_AT_ONCE).map(send)).await;
        };
        let others = catalog.nodes.values().filter(|node| node.role == Role::Broker && node.name != self.name);
        join_all(others.enumerate().map(serve)).await;
    }

    /// The keys of all windows, in the order in which they would be evicted.
    fn windows_by_saving(&self) -> Vec<WindowKey> {
        let now = Instant::now();
        let mut windows: Vec<_> =
            self.windows.cache.iter().map(|(key, it)| (it.used.rank(it.bytes, now), key)).collect();
        windows.sort_by(|(a, _), (b, _)| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
        windows.into_iter().map(|(_, key)| key).collect()
    }

    async fn next_batch(&self, left: &Mutex<Vec<WindowKey>>) -> Vec<HandedWindow> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_BYTES && batch.len() < BATCH_WINDOWS {
            let Some(key) = left.lock().pop() else { break };
            if let Some(handed) = self.copy_of(key).await {
                bytes += bytes_of(&handed);
                batch.push(handed);
            }
        }
        batch
    }

    async fn copy_of(&self, WindowKey { table, anchor, summaries, scan, .. }: WindowKey) -> Option<HandedWindow> {
        let key = LendWindow { owner: self.replica.owner(), table, scan, anchor, summaries };
        let window = self.windows.lend(self, key.clone()).await?;
        Some(HandedWindow { key, window })
    }

    /// Answers [`TakeWindows`]. A window that this broker has already is left as it is.
    pub(crate) async fn take_windows(&self, TakeWindows(windows): TakeWindows) -> bool {
        if self.is_leaving() {
            return false;
        }
        *self.windows.unsettled_at.lock() = Instant::now();
        for handed in windows.into_iter().filter(|it| it.key.owner == self.replica.owner()) {
            let (bytes, HandedWindow { key, window: lent }) = (bytes_of(&handed), handed);
            let LendWindow { table, scan, anchor, summaries, .. } = key;
            let entry = self.windows.entry(&WindowKey { table, affinity: stable_hash(&scan), anchor, summaries, scan });
            let Ok(mut window) = entry.window.try_lock_owned() else { continue };
            let last_start = lent.parts.iter().flatten().map(|part| part.interval.from).min();
            let adopt = move || lending::adopt(&mut window, lent).map(|()| window);
            if let Some(mut window) = self.work(bytes, adopt).await {
                window.last_start = last_start;
                entry.used.note_worth(window.worth);
                self.windows.store(window);
            }
        }
        true
    }
}

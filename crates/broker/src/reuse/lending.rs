//! Lets a broker that has just started copy windows from the other brokers' caches, instead of computing them again.
//!
//! While it was away, its clients went to those brokers. A copied partial stands for the same rows as its original, and is
//! brought up to date like any other.

use super::{
    WindowCache, WindowKey,
    update::Cached,
    window::{RECENT, Window},
};
use crate::{Broker, gather::Reader, peers::SILENCE_TIMEOUT, route::stable_hash};
use baton_catalog::Role;
use baton_scan::Partial;
use baton_types::Format;
use baton_wire::{LendWindow, LentPart, LentWindow};
use futures::{StreamExt, stream::FuturesUnordered};
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// A larger window is not lent.
const MAX_LENT_BYTES: usize = 4 << 20;
/// So many brokers are asked for a window, at most.
pub(super) const MAX_LENDERS: usize = 16;
/// For this long after its start or another's stop, a broker's clients may still have their windows on other brokers.
const WARMING_UP: Duration = Duration::from_secs(300);
/// A broker that answers pings is waited for this long.
const LENDING_TIMEOUT: Duration = Duration::from_millis(400);

/// Fills a window that has no rows with those of a borrowed one. `None` if it does not.
pub(super) fn adopt(window: &mut Window, LentWindow { age, worth, parts }: LentWindow) -> Option<()> {
    window.created = Instant::now().checked_sub(age).filter(|_| window.partial_bytes() == 0)?;
    window.worth = worth;
    let decode = |LentPart { interval, version, partial }| {
        Some(Cached { interval, versions: version..=version, value: Partial::decode(&window.key.scan, partial).ok()? })
    };
    window.restart_from(parts.map(|part| part.and_then(decode)));
    metrics::counter!("baton_broker_borrowed_windows_total").increment(1);
    Some(())
}

impl WindowCache {
    pub(super) fn is_warming_up(&self) -> bool {
        self.unsettled_at.lock().elapsed() < WARMING_UP
    }

    /// A copy of the window, from the first broker that has it.
    pub(super) async fn borrow(&self, reader: &Reader<'_>, key: &WindowKey) -> Option<LentWindow> {
        let (broker, WindowKey { table, anchor, summaries, scan, .. }) = (reader.broker, key.clone());
        if reader.catalog.format < Format::V0_4 {
            return None;
        }
        let request = &LendWindow { owner: broker.replica.owner(), table, scan, anchor, summaries };
        let mut replies = FuturesUnordered::new();
        let (peers, now) = (&broker.peers, Instant::now());
        for (id, node) in reader.catalog.nodes.iter() {
            if node.role == Role::Broker
                && node.name != broker.name
                && replies.len() < MAX_LENDERS
                && let Some(peer) = peers.get(reader.catalog, *id).filter(|it| peers.health_penalty(it, now) == 0)
            {
                replies.push(async move {
                    tokio::select! {
                        biased;
                        reply = timeout(LENDING_TIMEOUT, peers.call(&peer, request.clone())) => reply.ok()?.ok()?,
                        () = peers.until_silent(&peer, SILENCE_TIMEOUT) => None,
                    }
                });
            }
        }
        while let Some(reply) = replies.next().await {
            if reply.is_some() {
                return reply;
            }
        }
        None
    }

    /// A copy of a window, for another broker.
    pub async fn lend(&self, broker: &Broker, request: LendWindow) -> Option<LentWindow> {
        let LendWindow { owner, table, scan, anchor, summaries } = request;
        let entry = self.cache.peek(&WindowKey { table, affinity: stable_hash(&scan), anchor, summaries, scan })?;
        if owner != broker.replica.owner() {
            return None;
        }
        let window = timeout(LENDING_TIMEOUT / 4, entry.window.lock_owned()).await.ok()?;
        let bytes = window.partial_bytes();
        if bytes == 0 || bytes > MAX_LENT_BYTES || !window.strategy.can_be_whole() {
            return None;
        }
        let encode = move || {
            let part = |position| {
                let Cached { interval, versions, value } = window.part(position)?;
                Some(LentPart { interval: *interval, version: *versions.end(), partial: value.encode() })
            };
            let parts = std::array::from_fn::<_, { RECENT + 1 }, _>(part);
            LentWindow { age: window.created.elapsed(), worth: window.worth, parts }
        };
        Some(broker.work(bytes, encode).await)
    }
}

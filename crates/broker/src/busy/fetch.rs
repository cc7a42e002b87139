//! The requests by which a [mirror](super::mirror) gets a tail's rows from the ingesters. No byte is handed on unverified.

use crate::{
    Broker,
    peers::{Peer, SILENCE_TIMEOUT},
};
use baton_catalog::{Catalog, Tail};
use baton_holder::tail::TailBatch;
use baton_segment::{Error, Segment};
use baton_types::Millis;
use baton_wire::{CopiedBatch, CopyTail, CopyUnsaved};
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, timeout};

/// A copy is slow once it has taken [`SILENCE_TIMEOUT`], and a millisecond more for each so many bytes. The rate is low, because
/// the copies of all partitions come at once.
const SLOWEST_BYTES_PER_MS: u64 = 5_000;
/// An ingester is given up once it has been silent for this long. While it sends copies to many brokers, its answer to a
/// ping can wait behind them for longer than [`SILENCE_TIMEOUT`].
const LONG_SILENCE_TIMEOUT: Duration = Duration::from_millis(200);
/// An ingester that answers pings but sends no copy is given up after this long.
const COPY_TIMEOUT: Duration = Duration::from_secs(2);

/// Copies the checkpoint that the leader is about to save.
pub(super) async fn unsaved(broker: &Broker, leader: &Peer, request: CopyUnsaved) -> Option<Segment> {
    let file = broker.peers.call(leader, request).await.ok()??;
    count_copied(file.len());
    broker.work(file.len(), move || verified(file).ok()).await
}

/// Copies saved offsets from the tail's leader unless that is unhealthy. If that fails or is slow, the other holder is
/// asked as well, and the first copy wins. `now` is by the mirror's clock.
pub(super) async fn saved(
    broker: &Broker,
    catalog: &Catalog,
    tail: &Tail,
    request: CopyTail,
    now: Millis,
) -> Option<Vec<Arc<TailBatch>>> {
    let peers = &broker.peers;
    let mut holders: Vec<_> =
        tail.leader.into_iter().chain(tail.follower).filter_map(|it| peers.get(catalog, it)).collect();
    holders.sort_by_cached_key(|peer| peers.health_penalty(peer, Instant::now()));
    let mut attempts = FuturesUnordered::new();
    for peer in &holders {
        attempts.push(saved_from(broker, peer, request.clone(), now));
        tokio::select! {
            biased;
            Some(copied) = attempts.next() => if copied.is_some() { return copied },
            () = until_hedge_is_due(broker, peer, request.most_bytes / 2) => {}
        }
    }
    attempts.filter_map(std::future::ready).next().await
}

/// Returns when it is time to ask another holder too: this one is silent, or slow to send about so many bytes.
pub(super) async fn until_hedge_is_due(broker: &Broker, peer: &Arc<Peer>, bytes: u64) {
    let slow_after = SILENCE_TIMEOUT + Duration::from_millis(bytes / SLOWEST_BYTES_PER_MS);
    _ = timeout(slow_after, broker.peers.until_silent(peer, SILENCE_TIMEOUT)).await;
}

async fn saved_from(broker: &Broker, peer: &Arc<Peer>, request: CopyTail, now: Millis) -> Option<Vec<Arc<TailBatch>>> {
    let copied = tokio::select! {
        biased;
        copied = timeout(COPY_TIMEOUT, broker.peers.call(peer, request)) => copied.ok()?.ok()?,
        () = broker.peers.until_silent(peer, LONG_SILENCE_TIMEOUT) => return None,
    };
    let bytes: usize = copied.iter().flat_map(|batch| &batch.segments).map(|segment| segment.len()).sum();
    count_copied(bytes);
    let open_all = move || copied.into_iter().map(|batch| open(batch, now)).collect::<Result<Vec<_>, _>>();
    let opened = broker.work(bytes, open_all).await;
    opened.inspect_err(|error| tracing::warn!(ingester = peer.name, %error, "a copy of a tail is damaged")).ok()
}

fn count_copied(bytes: usize) {
    metrics::counter!("baton_broker_mirrored_bytes_total").increment(bytes as u64);
}

fn verified(file: Bytes) -> Result<Segment, Error> {
    let segment = Segment::from_bytes(file)?;
    segment.verify().map(|()| segment)
}

fn open(CopiedBatch { offsets, spans, age, segments }: CopiedBatch, now: Millis) -> Result<Arc<TailBatch>, Error> {
    let segments: Vec<_> = segments.into_iter().map(verified).collect::<Result<_, _>>()?;
    let rows = segments.iter().flat_map(Segment::sections).map(|section| section.rows() as u64).sum();
    Ok(Arc::new(TailBatch {
        offsets,
        segments,
        spans,
        rows,
        saved_at: now.saturating_sub(age),
        place: None,
        parts: Vec::new(),
    }))
}

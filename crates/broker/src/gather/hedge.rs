//! When a request is slow enough to be *hedged*: sent to other nodes as well, while the first may still answer.

use super::round::{Round, is_easily_repeated, rows};
use crate::{
    overload::LIGHT_ROWS,
    peers::{Peer, SILENCE_TIMEOUT},
    route::{SubRequest, Target},
};
use baton_types::NodeId;
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

/// A request that is slower than this, plus the time for its rows, is hedged if the budget allows.
const HEDGE_AFTER: Duration = Duration::from_millis(60);
/// The slowest rate at which a healthy node is expected to scan.
const SLOWEST_ROWS_PER_MS: u64 = 100_000;
/// Where the second try would read files through from deep storage, the first gets this many times as long.
const LAST_HOLDER_FACTOR: u32 = 3;
/// A read-through that is slower than this, plus the time for its rows and bytes, may be from a server that is cut off.
const READ_THROUGH_TIMEOUT: Duration = Duration::from_millis(400);
/// The slowest rate at which a healthy server is expected to fetch from deep storage.
const SLOWEST_BYTES_PER_MS: u64 = 20_000;
/// A read-through is not hedged before its files could have been fetched at this pace. The hedge would fetch them again.
const USUAL_BYTES_PER_MS: u64 = 50_000;
/// Requests of over [`LIGHT_ROWS`] are hedged only once no other node works on the scan, and like read-throughs are repeated
/// only after a long silence: when nodes are silent because they are busy, repeating heavy work makes it worse.
const LONG_SILENCE_TIMEOUT: Duration = Duration::from_millis(400);
/// With no other source left, a node that has been silent for this long is given up.
pub(super) const FINAL_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

impl<'a> Round<'_, 'a> {
    /// Returns when it is time to try elsewhere too: the node is silent, or slow and a hedge can be afforded.
    pub async fn until_hedge_is_due(&self, peer: &Arc<Peer>, target: Target, sub_requests: &[SubRequest<'a>]) {
        let peers = &self.reader.broker.peers;
        let rows = rows(sub_requests);
        let factor = if sub_requests.iter().all(SubRequest::has_other_holder) { 1 } else { LAST_HOLDER_FACTOR };
        let is_due = || rows <= LIGHT_ROWS || self.reader.busy.lock().iter().all(|other| *other == target.node);
        let bytes: u64 = if target.read_through { sub_requests.iter().map(SubRequest::file_bytes).sum() } else { 0 };
        let slow = async {
            let fetching = Duration::from_millis(bytes / USUAL_BYTES_PER_MS);
            sleep((HEDGE_AFTER + Duration::from_millis(rows / SLOWEST_ROWS_PER_MS)) * factor + fetching).await;
            while !(is_due() && peers.spend_hedge(rows)) {
                sleep(HEDGE_AFTER).await;
            }
        };
        // Hedging a stalled read-through is not charged to the hedge budget. It limits itself: if deep storage is slow
        // for all servers, there is soon no better server left to ask.
        let cut_off = async {
            let work = Duration::from_millis(bytes / SLOWEST_BYTES_PER_MS + rows / SLOWEST_ROWS_PER_MS);
            sleep(READ_THROUGH_TIMEOUT + work).await;
            peer.note_bad_read_through();
            let is_better = |(node, is_unreliable): (NodeId, bool)| {
                !is_unreliable && sub_requests.iter().any(|it| it.may_read_through(node))
            };
            while !self.servers().any(is_better) {
                sleep(READ_THROUGH_TIMEOUT).await;
            }
        };
        tokio::select! {
            biased;
            () = cut_off, if target.read_through => {}
            () = peers.until_silent(peer, if is_easily_repeated(sub_requests) { SILENCE_TIMEOUT } else { LONG_SILENCE_TIMEOUT }) => {}
            () = slow => {}
        }
    }
}

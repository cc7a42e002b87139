//! When a request is slow enough to be *hedged*: sent to other nodes as well, while the first may still answer.
//!
//! Two rules keep that from spreading an overload. While the typical node is slow too, every hedge needs the budget, unless its
//! node *has failed*: it is gone, or its threads are stuck. And only pieces whose holders have all failed leave them, for deep storage.

use super::{
    Reader,
    round::{Round, is_easily_repeated, rows},
};
use crate::{
    delays::Traffic,
    overload::{LIGHT_ROWS, rank},
    peers::{DOWN_PENALTY, Peer, SILENCE_TIMEOUT},
    route::{SubRequest, Target},
};
use baton_catalog::Role;
use baton_types::{
    NodeId,
    scan::{Grouping, Progress},
};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, sleep_until};

/// A request that is slower than this, plus the time for its rows, is hedged if the budget allows.
const HEDGE_AFTER: Duration = Duration::from_millis(60);
/// It must also have taken so many times as long as such requests wait at the typical node.
const HEDGE_AFTER_DELAYS: u32 = 4;
/// The nodes are *strained* while such requests wait longer than this at the typical one.
const STRAINED_DELAY: Duration = Duration::from_millis(20);
/// The slowest rate at which a healthy node is expected to scan.
const SLOWEST_ROWS_PER_MS: u64 = 100_000;
/// Writing rows out as partitioned groups takes up to this many times as long again.
const PARTITIONING_FACTOR: u32 = 5;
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
pub(super) const LONG_SILENCE_TIMEOUT: Duration = Duration::from_millis(400);
/// A request is *overdue* after this, plus [`OVERDUE_FACTOR`] times as long as it should take. Its hedge needs no budget.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);
const OVERDUE_FACTOR: u32 = 4;
/// A request is not hedged without budget either until it has taken this many times as long as those of its scan that
/// were answered. So a scan that is merely costly is not repeated on the nodes that happen to end last.
const STRAGGLER_FACTOR: u32 = 2;
/// A long query's requests give way to all others, so they get this many times as long.
const LONG_QUERY_FACTOR: u32 = 10;
/// A request is overdue after its query's timeout divided by this, which leaves time for both holders and a read-through.
const TRIES_PER_TIMEOUT: u32 = 4;
/// With no other source left, a node that has been silent for this long is given up.
pub(super) const FINAL_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

/// Work that cannot be hedged is given up once it has been stuck for this long, or for its share of the timeout.
const STUCK_TIMEOUT: Duration = Duration::from_secs(10);

impl Reader<'_> {
    /// Returns once the node's threads have long been stuck with work for this query. Later queries then avoid it.
    pub async fn until_stuck(&self, peer: &Peer) {
        let mut since = Instant::now();
        while since.elapsed() < STUCK_TIMEOUT.min(self.timeout() / TRIES_PER_TIMEOUT).max(OVERDUE_AFTER) {
            sleep(LONG_SILENCE_TIMEOUT).await;
            if !matches!(self.progress(peer).await, Some(Ok(Progress::Stuck))) {
                since = Instant::now();
            }
        }
        peer.note_slow(since.elapsed());
    }
}

impl<'a> Round<'_, 'a> {
    /// How long a request may take before it is overdue.
    pub fn overdue_after(&self, target: Target, sub_requests: &[SubRequest]) -> Duration {
        let usual = usual_time(target, sub_requests);
        let factor = if self.reader.options.is_long { LONG_QUERY_FACTOR } else { 1 };
        ((OVERDUE_AFTER + usual * OVERDUE_FACTOR) * factor).min(self.reader.timeout() / TRIES_PER_TIMEOUT).max(usual)
    }

    /// Whether the fault of an overdue request seems to be its node's.
    fn is_node_to_blame(&self, node: NodeId) -> bool {
        let (catalog, peers, now) = (self.reader.catalog, &self.reader.broker.peers, Instant::now());
        let role = catalog.nodes[&node].role;
        let others = catalog.nodes.iter().filter(|(id, other)| **id != node && other.role == role);
        let (mut slow, mut prompt) = (1, 0);
        for (id, peer) in others.filter_map(|(id, _)| Some((id, peers.get(catalog, *id)?))) {
            if peers.health_penalty(&peer, now) < DOWN_PENALTY {
                *if peer.has_overdue_request() || self.reader.busy.lock().contains(id) {
                    &mut slow
                } else {
                    &mut prompt
                } += 1;
            }
        }
        // Servers can answer for the only ingester, from its files.
        are_few(slow, prompt) || role == Role::Ingester && slow == 1
    }

    /// How long requests like this round's wait at the typical node of the peer's role.
    pub fn typical_delay(&self, peer: &Peer) -> Duration {
        self.reader.broker.peers.delays.typical(peer.role, Traffic::Scans(rank(self.priority)), Instant::now())
    }

    fn is_strained(&self, peer: &Peer) -> bool {
        self.typical_delay(peer) > STRAINED_DELAY
    }

    /// Whether another holder may be asked in place of one that has refused, or has been silent for a moment.
    pub fn may_pass_over(&self, peer: &Peer, sub_requests: &[SubRequest]) -> bool {
        !self.is_strained(peer) || self.reader.broker.peers.spend_hedge(rows(sub_requests))
    }

    /// Returns once the node has failed this request: it has long been silent, or the request is overdue through its own fault.
    pub async fn until_failed(
        &self,
        peer: &Arc<Peer>,
        target: Target,
        sub_requests: &[SubRequest<'a>],
        asked_at: Instant,
    ) {
        // A node whose scans hang still answers pings, and would soon have used up the budget.
        let overdue = async {
            sleep_until(asked_at + self.overdue_after(target, sub_requests)).await;
            let is_straggler = || asked_at.elapsed() >= *self.reader.longest_request.lock() * STRAGGLER_FACTOR;
            let probe = async || matches!(self.reader.progress(peer).await, Some(Ok(Progress::Stuck)));
            let is_at_fault = async || {
                // Probing is rare, so it is kept out of every request's future.
                !self.is_strained(peer) && self.is_node_to_blame(target.node)
                    || Box::pin(peer.is_stuck(LONG_SILENCE_TIMEOUT, probe())).await
            };
            while !(is_straggler() && is_at_fault().await) {
                sleep(LONG_SILENCE_TIMEOUT).await;
            }
            // Later queries avoid the node even if this one has too little time left for its hedge.
            peer.note_slow(asked_at.elapsed());
        };
        tokio::select! {
            biased;
            () = self.reader.broker.peers.until_silent(peer, LONG_SILENCE_TIMEOUT) => {}
            () = overdue => {}
        }
    }

    /// Returns when it is time to try elsewhere too: the node has failed, or it is silent or slow and a hedge can be afforded.
    pub async fn until_hedge_is_due(&self, peer: &Arc<Peer>, target: Target, sub_requests: &[SubRequest<'a>]) {
        let (peers, asked_at) = (&self.reader.broker.peers, Instant::now());
        let rows = rows(sub_requests);
        let is_due = || rows <= LIGHT_ROWS || self.reader.busy.lock().iter().all(|other| *other == target.node);
        let bytes = bytes_to_fetch(target, sub_requests);
        let slow = async {
            let partitioning = if self.strategy.partitioned.is_some() { PARTITIONING_FACTOR } else { 0 };
            let usual =
                usual_time(target, sub_requests) + Duration::from_millis(rows / SLOWEST_ROWS_PER_MS) * partitioning;
            sleep(usual).await;
            let is_outlier = || asked_at.elapsed() >= self.typical_delay(peer) * HEDGE_AFTER_DELAYS;
            while !(is_outlier() && is_due() && peers.spend_hedge(rows)) {
                sleep(HEDGE_AFTER.max(self.typical_delay(peer))).await;
            }
        };
        let silent = async {
            peers.until_silent(peer, SILENCE_TIMEOUT).await;
            while !self.may_pass_over(peer, sub_requests) {
                peers.until_silent(peer, SILENCE_TIMEOUT).await;
            }
        };
        let has_alternative = target.read_through || sub_requests.iter().any(SubRequest::has_other_holder);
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
            () = silent, if is_easily_repeated(sub_requests) => {}
            // Splitting rows takes ten times as long as scanning them, so such a request always seems slow.
            () = slow, if has_alternative && !matches!(self.strategy.partitioned, Some(Grouping::Split(_))) => {}
            () = self.until_failed(peer, target, sub_requests, asked_at) => {}
        }
    }
}

/// How long a request may take before a hedge is worth its cost.
fn usual_time(target: Target, sub_requests: &[SubRequest]) -> Duration {
    let factor = if sub_requests.iter().all(SubRequest::has_other_holder) { 1 } else { LAST_HOLDER_FACTOR };
    let fetching = Duration::from_millis(bytes_to_fetch(target, sub_requests) / USUAL_BYTES_PER_MS);
    (HEDGE_AFTER + Duration::from_millis(rows(sub_requests) / SLOWEST_ROWS_PER_MS)) * factor + fetching
}

fn bytes_to_fetch(target: Target, sub_requests: &[SubRequest]) -> u64 {
    if target.read_through { sub_requests.iter().map(SubRequest::file_bytes).sum() } else { 0 }
}

/// Whether the `slow` nodes are few enough to be at fault themselves: both holders of a piece, or up to half of all.
/// When most nodes are slow, the cause is the scan or the load, and repeating the work would make it worse.
fn are_few(slow: usize, prompt: usize) -> bool {
    slow <= 2 && prompt > 0 || slow <= prompt
}

#[cfg(test)]
mod tests {
    use super::are_few;

    #[test]
    fn overdue_requests_are_repeated_for_a_few_slow_nodes_but_not_when_most_are_slow() {
        assert!(are_few(1, 1) && are_few(2, 1) && are_few(40, 80));
        assert!(!are_few(1, 0) && !are_few(2, 0) && !are_few(3, 1) && !are_few(119, 1));
    }
}

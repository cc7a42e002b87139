//! The health of the nodes that this broker asks, and the budget for hedges. These decide which node is asked first,
//! but never which rows count.

use crate::{
    QueryOptions,
    delays::{Delays, Traffic},
};
use baton_catalog::{Catalog, Role};
use baton_types::{Env, EnvExt, NodeId};
use baton_wire::{AdmitReply, Call, CallError, Ping, Transport, TransportExt};
use parking_lot::{Mutex, RwLock};
use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout};

/// A node that leaves a ping unanswered for this long is asked last. It is far above a round trip, and far enough below
/// the dashboards' limit during faults to ask another.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_millis(60);
/// Any limit on silence grows by so many times what pings wait at the typical node. Busy nodes are not taken for dead ones.
const SILENCE_PER_DELAY: u32 = 4;
/// A node that has been silent for this long is reported to the leader, if at least one in so many is.
const UNREACHED_AFTER: Duration = Duration::from_secs(1);
const NODES_PER_UNREACHED: usize = 3;
/// A node is stuck once it has said so this often in a row, with no longer pause between. A busy disk can explain one such answer.
const STUCK_PROBES: u8 = 2;
const STUCK_PROBES_HOLD_FOR: Duration = Duration::from_secs(2);
/// How long a ping waits for its reply. A node is sent one ping at a time.
pub(crate) const PING_TIMEOUT: Duration = Duration::from_millis(500);
/// The pause after a failed ping, so that a node which refuses connections is not pinged in a tight loop.
const PING_PAUSE: Duration = Duration::from_millis(100);
/// A node that was overtaken by a hedge is asked last for this long, doubling up to the limit while it stays slow.
const FIRST_SLOW_BACKOFF: Duration = Duration::from_millis(250);
const MAX_SLOW_BACKOFF: Duration = Duration::from_secs(16);
/// A node that kept a query waiting for long is asked last for this many times as long, up to the same limit.
const BACKOFF_PER_WAIT: u32 = 4;
/// After a failed or slow read-through, a server is the last choice for read-throughs for this long.
const READ_THROUGH_BACKOFF: Duration = Duration::from_secs(30);
/// One hedge is earned by this many requests of about its size, so hedges add at most 4%, and large requests cannot
/// use up those that dashboards need.
const REQUESTS_PER_HEDGE: u32 = 25;
/// For each size of request: its most rows, and how many hedges can be saved up.
const HEDGE_SIZE_CLASSES: [(u64, u32); 4] = [(1 << 19, 400), (1 << 22, 100), (1 << 25, 25), (u64::MAX, 5)];
/// What a node's [health penalty](Peers::health_penalty) rises by while it is slow.
const SLOW_PENALTY: u8 = 1;
/// What it rises by while the node seems to be down. This is the larger, so a slow node is asked before such a one.
pub(crate) const DOWN_PENALTY: u8 = 2;

/// Work that any node can do waits this long for one, and looks this often.
const NODE_TIMEOUT: Duration = Duration::from_secs(5);
const NODE_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Repeats `find` for up to half of a query's timeout. A new cluster has no server yet, and a single late ping makes one seem down.
pub(crate) async fn wait_for_nodes<T, E>(query_timeout: Duration, find: impl Fn() -> Result<T, E>) -> Result<T, E> {
    let give_up = Instant::now() + NODE_TIMEOUT.min(query_timeout / 2);
    loop {
        match find() {
            Err(_) if Instant::now() < give_up => {}
            found => return found,
        }
        sleep(NODE_CHECK_INTERVAL).await;
    }
}

/// All the nodes that this broker has asked.
pub(crate) struct Peers {
    env: Arc<dyn Env>,
    transport: Arc<dyn Transport>,
    /// Bounded by the nodes that the catalog has ever had.
    known: RwLock<BTreeMap<NodeId, Arc<Peer>>>,
    hedge_credits: [AtomicU32; HEDGE_SIZE_CLASSES.len()],
    pub delays: Arc<Delays>,
}

/// Another node, as this broker sees it.
pub(crate) struct Peer {
    id: NodeId,
    pub role: Role,
    pub name: String,
    pub address: String,
    health: Mutex<Health>,
    /// The calls that it has not answered yet.
    outstanding: AtomicU32,
    /// Those of them that are scans, and have taken many times as long as they should.
    overdue: AtomicU32,
    /// The least that a reply has taken beside its work, in microseconds. That is the way, which no load explains.
    shortest: AtomicU64,
    pub sent_lookups: crate::lookups::SentLookups,
}

#[derive(Default)]
struct Health {
    /// When the oldest ping was sent that the node has not answered, with no other reply from it since.
    unanswered_since: Option<Instant>,
    /// Whether a call has failed to reach the node since its last reply.
    failed: bool,
    next_ping: Option<Instant>,
    /// When the node's latest backoff for being slow began, and its length.
    slow_backoff: Option<(Instant, Duration)>,
    bad_read_through_at: Option<Instant>,
    /// When it was last asked whether its threads are stuck, and how many answers in a row have said so.
    probed_at: Option<Instant>,
    stuck_probes: u8,
}

impl Peers {
    pub fn new(env: Arc<dyn Env>, transport: Arc<dyn Transport>, delays: Arc<Delays>) -> Self {
        let hedge_credits = HEDGE_SIZE_CLASSES.map(|(_, saved)| AtomicU32::new(saved * REQUESTS_PER_HEDGE));
        Self { env, transport, known: RwLock::default(), hedge_credits, delays }
    }

    /// `None` for a node that has been forgotten.
    pub fn get(&self, catalog: &Catalog, id: NodeId) -> Option<Arc<Peer>> {
        let node = catalog.nodes.get(&id)?;
        let known = self.known.read().get(&id).filter(|peer| peer.address == node.address).cloned();
        known.or_else(|| {
            let (name, address) = (node.name.clone(), node.address.clone());
            let (health, outstanding, overdue, sent_lookups) = Default::default();
            let (role, shortest) = (node.role, u64::MAX.into());
            let peer = Arc::new(Peer { id, role, name, address, health, outstanding, overdue, shortest, sent_lookups });
            self.known.write().insert(id, peer.clone());
            Some(peer)
        })
    }

    /// Makes a call on behalf of a query, and notes whether the node could be reached.
    pub async fn call<C: Call>(&self, peer: &Peer, call: C) -> Result<C::Reply, CallError> {
        self.call_admitting(peer, call, QueryOptions::LONGEST, &|_| Ok(())).await
    }

    /// As [`Self::call`], but it may take `timeout`, and `admit` may refuse a large reply before it is received.
    pub async fn call_admitting<C: Call>(
        &self,
        peer: &Peer,
        call: C,
        timeout: Duration,
        admit: AdmitReply<'_>,
    ) -> Result<C::Reply, CallError> {
        let _until_answered = Outstanding::new(&peer.outstanding);
        let reply = self.transport.call_admitting(&peer.address, call, timeout, admit).await;
        if matches!(reply, Err(CallError::Unreachable(_))) {
            peer.health.lock().failed = true;
        } else {
            peer.note_reply();
        }
        reply
    }

    /// Makes a call that lasts until it is dropped, or for `at_most`, and whose outcome does not matter.
    pub fn hold<C: Call + 'static>(
        &self,
        peer: &Peer,
        call: C,
        at_most: Duration,
    ) -> impl Future<Output = ()> + use<C> {
        let (transport, address) = (self.transport.clone(), peer.address.clone());
        async move { _ = transport.call(&address, call, at_most).await }
    }

    /// Zero for a healthy node, and more for a worse one. A node that seems to be down is pinged, so that its return is
    /// noticed.
    pub fn health_penalty(&self, peer: &Arc<Peer>, now: Instant) -> u8 {
        let health = peer.health.lock();
        let gone = health.failed || self.has_been_silent(peer, &health, SILENCE_TIMEOUT, now);
        let slow = health.slow_backoff.is_some_and(|(since, length)| now < since + length);
        drop(health);
        if gone {
            self.ping(peer, now);
        }
        DOWN_PENALTY * u8::from(gone) + SLOW_PENALTY * u8::from(slow)
    }

    fn has_been_silent(&self, peer: &Peer, health: &Health, limit: Duration, now: Instant) -> bool {
        let patience = || SILENCE_PER_DELAY * self.delays.typical(peer.role, Traffic::Pings, now);
        health.unanswered_since.is_some_and(|since| now >= since + limit + patience())
    }

    /// The data nodes that do not answer, or none if they are few. They are pinged, so that their return is noticed without queries.
    pub fn unreached_if_many(&self, catalog: &Catalog) -> Vec<NodeId> {
        let (now, holds_data) = (Instant::now(), |role| matches!(role, Role::Server | Role::Ingester));
        let is_unreached = |peer: &&Arc<Peer>| {
            let health = peer.health.lock();
            health.failed || self.has_been_silent(peer, &health, UNREACHED_AFTER, now)
        };
        let mut unreached: Vec<_> = self.known.read().values().filter(is_unreached).cloned().collect();
        unreached.retain(|peer| {
            holds_data(peer.role) && catalog.nodes.get(&peer.id).is_some_and(|it| it.address == peer.address)
        });
        if unreached.len() * NODES_PER_UNREACHED < catalog.nodes.values().filter(|node| holds_data(node.role)).count() {
            return Vec::new();
        }
        unreached.iter().for_each(|peer| self.ping(peer, now));
        unreached.iter().map(|peer| peer.id).collect()
    }

    /// Forgets which nodes seemed slow, since the fault was this broker's, and pings all so that it has their connections.
    pub fn start_afresh(&self, catalog: &Catalog) {
        let known: Vec<_> = self.known.read().keys().copied().collect();
        for peer in known.into_iter().filter_map(|id| self.get(catalog, id)) {
            let mut health = peer.health.lock();
            (health.slow_backoff, health.bad_read_through_at) = (None, None);
            drop(health);
            self.ping(&peer, Instant::now());
        }
    }

    /// Pings the node in the background, unless a ping is under way or has just failed.
    fn ping(&self, peer: &Arc<Peer>, now: Instant) {
        let mut health = peer.health.lock();
        if health.next_ping.is_some_and(|next| now < next) {
            return;
        }
        health.next_ping = Some(now + PING_TIMEOUT);
        health.unanswered_since.get_or_insert(now);
        let (peer, transport, delays) = (peer.clone(), self.transport.clone(), self.delays.clone());
        self.env.start(async move {
            let pause = match transport.call(&peer.address, Ping, PING_TIMEOUT).await {
                Ok(()) => {
                    peer.note_reply();
                    peer.note_delay(&delays, Traffic::Pings, now.elapsed());
                    Duration::ZERO
                }
                Err(_) => PING_PAUSE,
            };
            peer.health.lock().next_ping = Some(Instant::now() + pause);
        });
    }

    /// Returns once the node has left pings unanswered for `limit`. It never returns for a node that is only slow with
    /// a request.
    pub async fn until_silent(&self, peer: &Arc<Peer>, limit: Duration) {
        loop {
            let pause = limit / 2 + self.delays.typical(peer.role, Traffic::Pings, Instant::now());
            let due = Instant::now() + pause;
            sleep(pause).await;
            // If this broker has been held up, the reply may be waiting to be read.
            if self.is_silent(peer, limit + 2 * due.elapsed()) {
                return;
            }
        }
    }

    /// Whether the node has left pings unanswered for `limit`. If not, it is pinged.
    pub fn is_silent(&self, peer: &Arc<Peer>, limit: Duration) -> bool {
        let now = Instant::now();
        let is_silent = self.has_been_silent(peer, &peer.health.lock(), limit, now);
        if !is_silent {
            self.ping(peer, now);
        }
        is_silent
    }

    /// The credit for hedging requests of this size, and the most that can be saved up.
    fn hedge_credit(&self, rows: u64) -> (&AtomicU32, u32) {
        let size = HEDGE_SIZE_CLASSES.partition_point(|(most, _)| *most < rows);
        (&self.hedge_credits[size], HEDGE_SIZE_CLASSES[size].1 * REQUESTS_PER_HEDGE)
    }

    /// Adds the credit for one request.
    pub fn earn_hedge(&self, rows: u64) {
        let (credit, limit) = self.hedge_credit(rows);
        if credit.load(Ordering::Relaxed) < limit {
            credit.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Takes the credit for one hedge. Returns whether there was enough.
    pub fn spend_hedge(&self, rows: u64) -> bool {
        let spend = |credit: u32| credit.checked_sub(REQUESTS_PER_HEDGE);
        self.hedge_credit(rows).0.fetch_update(Ordering::Relaxed, Ordering::Relaxed, spend).is_ok()
    }
}

/// Counts a call until it is dropped.
struct Outstanding<'a>(&'a AtomicU32);

impl<'a> Outstanding<'a> {
    fn new(count: &'a AtomicU32) -> Self {
        count.fetch_add(1, Ordering::Relaxed);
        Self(count)
    }
}

impl Drop for Outstanding<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Peer {
    pub fn outstanding(&self) -> u32 {
        self.outstanding.load(Ordering::Relaxed)
    }

    /// Waits for a reply of this node, and counts the request as overdue from `overdue_after` on.
    pub async fn await_reply<T>(&self, overdue_after: Duration, reply: impl Future<Output = T>) -> T {
        let mut reply = pin!(reply);
        if let Ok(reply) = timeout(overdue_after, &mut reply).await {
            return reply;
        }
        let _until_answered = Outstanding::new(&self.overdue);
        reply.await
    }

    pub fn has_overdue_request(&self) -> bool {
        self.overdue.load(Ordering::Relaxed) > 0
    }

    /// Notes a reply that has taken `waited` beside the node's work on it.
    pub fn note_delay(&self, delays: &Delays, traffic: Traffic, waited: Duration) {
        let micros = waited.as_micros() as u64;
        let shortest = self.shortest.fetch_min(micros, Ordering::Relaxed);
        delays.note((self.id, self.role), traffic, Duration::from_micros(micros.saturating_sub(shortest)));
    }

    /// Whether its threads are stuck. It is asked by `probe` at most once in each `interval`, however many queries want to know.
    pub async fn is_stuck(&self, interval: Duration, probe: impl Future<Output = bool>) -> bool {
        let is_due = {
            let mut health = self.health.lock();
            let age = health.probed_at.map_or(Duration::MAX, |at| at.elapsed());
            if age >= STUCK_PROBES_HOLD_FOR {
                health.stuck_probes = 0;
            }
            if age >= interval {
                health.probed_at = Some(Instant::now());
            }
            age >= interval
        };
        if is_due {
            let is_stuck = probe.await;
            let mut health = self.health.lock();
            health.stuck_probes = if is_stuck { health.stuck_probes.saturating_add(1) } else { 0 };
        }
        self.health.lock().stuck_probes >= STUCK_PROBES
    }

    fn note_reply(&self) {
        let mut health = self.health.lock();
        health.unanswered_since = None;
        health.failed = false;
    }

    /// Whether the last call did not reach it.
    pub fn has_failed(&self) -> bool {
        self.health.lock().failed
    }

    pub fn note_bad_read_through(&self) {
        self.health.lock().bad_read_through_at = Some(Instant::now());
    }

    pub fn had_bad_read_through(&self) -> bool {
        self.health.lock().bad_read_through_at.is_some_and(|at| at.elapsed() < READ_THROUGH_BACKOFF)
    }

    /// Records that this node lost to a hedge, or was overdue, after it had been `waited` for. The backoff doubles if
    /// that happens again soon after the last one.
    pub fn note_slow(&self, waited: Duration) {
        let now = Instant::now();
        let mut health = self.health.lock();
        let (since, length) = match health.slow_backoff {
            Some(current @ (since, length)) if now < since + length => current,
            Some((since, length)) if now < since + 4 * length => (now, 2 * length),
            _ => (now, FIRST_SLOW_BACKOFF),
        };
        health.slow_backoff = Some((since, length.max(waited * BACKOFF_PER_WAIT).min(MAX_SLOW_BACKOFF)));
    }
}

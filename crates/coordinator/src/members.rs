//! Judges from heartbeats which nodes are alive. This module does no I/O: the time is passed in.
//!
//! Silence is measured on a clock that only other nodes' heartbeats move. So for a coordinator that was paused or cut off
//! from everybody, only a quarter of a second has passed on that clock, and it takes nobody for dead.

use crate::{election::Resignation, sealers::Sealers};
use baton_catalog::{Catalog, Node, Role};
use baton_types::{Millis, NodeId};
use baton_wire::{Heartbeat, Reach};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::Instant;

/// A node that has not been heard for this long is routed around.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(1_500);
/// The most that one heartbeat moves the clock.
const MAX_STEP: Duration = Duration::from_millis(250);
/// How long, on the real clock, a heartbeat counts as evidence of its sender's vote, clock and address.
pub(crate) const HEARTBEAT_FRESH_FOR: Duration = Duration::from_secs(1);
/// What damps a flapping node doubles with each flap, at most this often. Its flaps are forgotten once it has been up for
/// the grace period, doubled as often.
const MAX_DOUBLINGS: u32 = 4;
/// With this many nodes known, silent ones are forgotten, and then new ones are refused. It bounds a coordinator's memory.
const MAX_NODES: usize = 20_000;
/// The roles whose work stops if none of their nodes has the leader.
const LED_ROLES: [Role; 3] = [Role::Ingester, Role::Server, Role::Broker];
/// A leader that no server has answered for this long, though their heartbeats arrive, cannot do its work.
const SERVERS_UNREACHED_FOR: Duration = Duration::from_secs(5);

/// Why a heartbeat was refused.
#[derive(Debug, thiserror::Error)]
pub enum HeartbeatError {
    #[error("the node at {address} is called {name} already")]
    NameTaken { name: String, address: String },
    #[error("a cluster has at most {MAX_NODES} nodes")]
    TooManyNodes,
}

/// What a node's heartbeats say about whether it is alive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Liveness {
    /// The node sends heartbeats.
    Up,
    /// The node has not been heard at its registered address, but this coordinator or that node has only just started.
    Awaited,
    /// The node is silent, but within its grace period, so its segments are not copied elsewhere yet.
    Away,
    /// The node has been silent, or a server has not answered the leader, for longer than its grace period.
    Lost,
}

/// A registered node, with what its heartbeats say about it.
#[derive(Clone, Debug)]
pub struct Member {
    pub id: NodeId,
    pub node: Arc<Node>,
    pub liveness: Liveness,
    pub draining: bool,
    /// Whether it has been up for long enough, given its past flaps, to be handed others' work for the sake of balance.
    pub steady: bool,
    /// How many times slower than usual its copies are replaced. This is 1 unless it is lost, has lately come back from
    /// being lost, and may well do so again. Such repairs are in vain, and at full pace they would add up to a storm.
    pub repair_slowdown: u32,
    /// A number that changes whenever the node's process starts.
    pub incarnation: u64,
    pub threads: u32,
    /// The memory that a server's jobs share. Zero if it is not known.
    pub job_bytes: u64,
    /// How much a server may be given to hold. Zero if there is no limit, or it is not known.
    pub capacity_bytes: u64,
    pub deep_storage: Reach,
}

impl Member {
    /// Whether it may be given anything new.
    pub fn is_available(&self) -> bool {
        self.liveness == Liveness::Up && !self.draining
    }
}

/// The last heartbeat of one node, and the node's history.
struct Heard {
    beat: Arc<Heartbeat>,
    /// When the heartbeat came, on the real clock.
    when: Instant,
    /// When the heartbeat came, on [`Members::clock`].
    at: Duration,
    /// When the node last came up, on [`Members::clock`].
    since: Duration,
    /// How often the node has lately come back after a silence.
    flaps: u32,
    /// How many of those silences outlasted the grace period.
    false_losses: u32,
}

/// The heartbeats that one coordinator has heard, by the name of their node.
pub struct Members {
    own_name: String,
    grace: Duration,
    /// The clock that silence is measured on.
    clock: Duration,
    /// When `clock` was last moved.
    moved: Instant,
    heard: BTreeMap<String, Heard>,
    /// Since when, on `clock`, each server that is heard has not answered this coordinator.
    unreached: BTreeMap<String, Duration>,
    pub(crate) sealers: Sealers,
    pub(crate) resignation: Resignation,
}

/// How the other nodes vote in an election, by their heartbeats.
#[derive(Clone, Copy, Debug, Default)]
pub struct Votes {
    /// How many other nodes the catalog has.
    pub registered: usize,
    /// How many other nodes this coordinator hears.
    pub heard: usize,
    /// How many of the `heard` no leader welcomes.
    pub unled: usize,
    /// How many standbys that are heard would claim before this one. They go in the order of their names.
    pub rank: u32,
    /// Whether most nodes of one role have no leader, while this coordinator hears at least half of every role.
    pub has_unled_role: bool,
}

impl Members {
    pub fn new(own_name: String, grace: Duration, now: Instant) -> Self {
        let (heard, unreached, sealers, resignation) = Default::default();
        Self { own_name, grace, clock: Duration::ZERO, moved: now, heard, unreached, sealers, resignation }
    }

    /// Takes note of a heartbeat.
    pub fn hear(&mut self, beat: Heartbeat, now: Instant) -> Result<(), HeartbeatError> {
        let name = beat.node.name.clone();
        if self.beat(&name).is_none_or(|last| last.incarnation != beat.incarnation) {
            self.unreached.remove(&name);
        }
        if name != self.own_name {
            self.clock += (now - self.moved).min(MAX_STEP);
            self.moved = now;
        }
        let clock = self.clock;
        let (since, flaps, false_losses) = match self.heard.get(&name) {
            Some(last) if last.beat.node.address != beat.node.address && now - last.when < HEARTBEAT_FRESH_FOR => {
                return Err(HeartbeatError::NameTaken { name, address: last.beat.node.address.clone() });
            }
            Some(last) if clock - last.at >= HEARTBEAT_TIMEOUT => {
                let false_losses = last.false_losses + u32::from(clock - last.at >= HEARTBEAT_TIMEOUT + self.grace);
                (clock, (last.flaps + 1).min(MAX_DOUBLINGS), false_losses.min(MAX_DOUBLINGS))
            }
            Some(last) if clock - last.since > self.grace * (1 << MAX_DOUBLINGS) => (last.since, 0, 0),
            Some(last) => (last.since, last.flaps, last.false_losses),
            None => {
                if self.heard.len() >= MAX_NODES {
                    self.heard.retain(|_, heard| clock - heard.at < HEARTBEAT_TIMEOUT);
                }
                if self.heard.len() >= MAX_NODES {
                    return Err(HeartbeatError::TooManyNodes);
                }
                (clock, 0, 0)
            }
        };
        self.sealers.hear(&beat);
        self.heard.insert(name, Heard { beat: Arc::new(beat), when: now, at: clock, since, flaps, false_losses });
        Ok(())
    }

    /// Takes note of whether a server has answered a call. Its heartbeats may get out though nothing gets in.
    pub fn note_call(&mut self, name: &str, was_answered: bool) {
        if was_answered || self.beat(name).is_none() {
            self.unreached.remove(name);
        } else {
            self.unreached.entry(name.into()).or_insert(self.clock);
        }
    }

    /// Forgets the calls that an earlier term has made.
    pub(crate) fn forget_calls(&mut self) {
        self.unreached.clear();
    }

    /// Whether servers are heard, but none of them has answered this coordinator for a while.
    pub(crate) fn reaches_no_server(&self, now: Instant) -> bool {
        let mut servers = self.fresh(now).map(|it| &it.beat.node).filter(|it| it.role == Role::Server).peekable();
        !self.unreached.is_empty()
            && servers.peek().is_some()
            && servers.all(|server| self.unreached_for(&server.name) >= SERVERS_UNREACHED_FOR)
    }

    pub(crate) fn hears_standby(&self, now: Instant) -> bool {
        self.fresh(now).any(|it| it.beat.node.role == Role::Coordinator && it.beat.node.name != self.own_name)
    }

    fn unreached_for(&self, name: &str) -> Duration {
        self.unreached.get(name).map_or(Duration::ZERO, |since| self.clock - *since)
    }

    pub fn member(&self, catalog: &Catalog, id: NodeId) -> Option<Member> {
        let node = catalog.nodes.get(&id)?.clone();
        let heard = self.heard.get(&node.name);
        let (at, since, flaps, false_losses) =
            heard.map_or_else(Default::default, |it| (it.at, it.since, it.flaps, it.false_losses));
        let grace = self.grace;
        let liveness = match self.clock - at {
            silent if silent >= HEARTBEAT_TIMEOUT + grace => Liveness::Lost,
            silent if silent >= HEARTBEAT_TIMEOUT => Liveness::Away,
            // The catalog's address may be another cluster's, if this one runs on a copy of that cluster's folders.
            _ if heard.is_none_or(|it| it.beat.node.address != node.address) => Liveness::Awaited,
            _ if self.unreached_for(&node.name) >= HEARTBEAT_TIMEOUT + grace => Liveness::Lost,
            _ => Liveness::Up,
        };
        let steady = liveness == Liveness::Up && (flaps == 0 || self.clock - since >= grace * (1 << flaps) / 8);
        let may_return =
            liveness == Liveness::Lost && self.clock - at < HEARTBEAT_TIMEOUT + grace * (1 << false_losses);
        let repair_slowdown = if may_return { 1 << false_losses } else { 1 };
        let (incarnation, threads) = heard.map_or((0, 0), |it| (it.beat.incarnation, it.beat.report.threads));
        let deep_storage = heard.map_or(Reach::Fine, |it| it.beat.report.deep_storage);
        let job_bytes = heard.map_or(0, |it| it.beat.report.job_bytes);
        let capacity_bytes = heard.map_or(0, |it| it.beat.report.capacity_bytes);
        let draining = catalog.draining.contains(&id);
        Some(Member {
            id,
            node,
            liveness,
            draining,
            steady,
            repair_slowdown,
            incarnation,
            threads,
            job_bytes,
            capacity_bytes,
            deep_storage,
        })
    }

    /// The registered nodes with this role, in the order of their ids.
    pub fn with_role(&self, catalog: &Catalog, role: Role) -> Vec<Member> {
        let ids = catalog.nodes.iter().filter(|(_, node)| node.role == role);
        ids.filter_map(|(id, _)| self.member(catalog, *id)).collect()
    }

    /// The last heartbeat of a node that is up.
    pub fn beat(&self, name: &str) -> Option<&Arc<Heartbeat>> {
        self.heard.get(name).filter(|it| self.clock - it.at < HEARTBEAT_TIMEOUT).map(|it| &it.beat)
    }

    /// The last heartbeat of a node, if it came after `time`.
    pub(crate) fn beat_after(&self, name: &str, time: Instant) -> Option<&Arc<Heartbeat>> {
        self.heard.get(name).filter(|it| it.when > time).map(|it| &it.beat)
    }

    fn fresh(&self, now: Instant) -> impl Iterator<Item = &Heard> {
        self.heard.values().filter(move |it| now - it.when < HEARTBEAT_FRESH_FOR)
    }

    pub fn is_heard(&self, name: &str, now: Instant) -> bool {
        self.fresh(now).any(|it| it.beat.node.name == name)
    }

    /// The nodes that are heard, and that the catalog lacks or has with another address, role or zone.
    pub fn unregistered(&self, catalog: &Catalog, now: Instant) -> Vec<Node> {
        let known: BTreeMap<_, _> = catalog.nodes.values().map(|node| (&node.name, &**node)).collect();
        let heard = self.fresh(now).map(|it| &it.beat.node);
        heard.filter(|node| known.get(&node.name) != Some(node)).cloned().collect()
    }

    pub(crate) fn votes(&self, catalog: &Catalog, now: Instant) -> Votes {
        let others = || self.fresh(now).map(|it| &it.beat).filter(|beat| beat.node.name != self.own_name);
        let is_rival = |node: &Node| node.role == Role::Coordinator && catalog.leader.as_ref() != Some(&node.address);
        let roles = LED_ROLES.map(|role| {
            let heard = || others().filter(|beat| beat.node.role == role);
            let registered = catalog.nodes.values().filter(|node| node.role == role).count();
            (registered, heard().count(), heard().filter(|beat| beat.unled).count())
        });
        Votes {
            has_unled_role: roles.iter().all(|(registered, heard, _)| 2 * heard >= *registered)
                && roles.iter().any(|(_, heard, unled)| 2 * unled > *heard),
            registered: catalog.nodes.values().filter(|node| node.name != self.own_name).count(),
            heard: others().count(),
            unled: others().filter(|beat| beat.unled).count(),
            rank: others().filter(|beat| is_rival(&beat.node) && beat.node.name < self.own_name).count() as u32,
        }
    }

    /// A time that has passed on this node's `own` clock and on most of the others'. Tables' clocks start from it, since a
    /// start that is too late deletes rows.
    pub fn agreed_time(&self, own: Millis, now: Instant) -> Option<Millis> {
        Some(own.min(lower_median(self.other_clocks(now))?))
    }

    /// A time that has passed on most clocks, of which this node's `own` is just one. Running clocks of tables follow it, so a
    /// minority can neither hide rows early nor bring expired ones back.
    pub fn majority_time(&self, own: Millis, now: Instant) -> Option<Millis> {
        self.other_clocks(now).next()?;
        lower_median(self.other_clocks(now).chain([own]))
    }

    fn other_clocks(&self, now: Instant) -> impl Iterator<Item = Millis> {
        self.fresh(now).filter(|it| it.beat.node.name != self.own_name).map(|it| it.beat.clock)
    }
}

fn lower_median(clocks: impl Iterator<Item = Millis>) -> Option<Millis> {
    let mut clocks: Vec<_> = clocks.collect();
    clocks.sort_unstable();
    Some(clocks[clocks.len().checked_sub(1)? / 2])
}

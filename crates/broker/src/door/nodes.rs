//! Holds reads back while the data nodes have queues, so that they wait here: in turn, by priority, and where they can be
//! refused before any node has worked on them. See journal/overload-and-sick-nodes.md.
//!
//! Each *lane* of reads has a number of turns. It falls while the typical node keeps that lane's requests waiting, or more urgent
//! ones, and otherwise grows. So dear reads give way to cheap refreshes, whichever of a node's queues they share.

use super::{
    Gate, Turn, ms,
    queue::{FairQueue, Policy},
};
use crate::{
    QueryOptions,
    delays::{Delays, PERIOD, Traffic},
    overload::{self, RANKS, Refuser},
};
use baton_types::{QueryError, scan::Priority};
use futures::future::join_all;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

/// A refresh that may ask more nodes than this is *wide*, and gives way to the others.
const MOST_NARROW_NODES: usize = 12;
/// How long requests of each rank may wait at the typical node. A refresh has 100 ms in all, and waits for its slowest.
const TARGETS: [Duration; RANKS] = [ms(25), ms(100), ms(100), ms(100)];
/// Narrow refreshes are held back only at this many times their target, when all others have given way.
const NARROW_TOLERANCE: u32 = 2;
/// While refreshes wait this long they miss their limit, and other lanes may fall to half of their fewest turns. Pings wait in the
/// same queues, and show it before any refresh has come.
const HARMFUL_DELAY: Duration = ms(75);
/// A lane starts with so many times its fewest turns, and does again after a pause of this length.
const FIRST_TURNS_FACTOR: usize = 8;
const PAUSE: Duration = Duration::from_secs(1);

/// A wait has its own limit only this long after a long backlog would have been shed. Otherwise the limit would keep that backlog
/// from ever counting as one, and all its reads would be refused late.
const SHEDDING_LEAD: Duration = ms(1_500);

/// The turns are set from outside, so there is no target latency.
const REFRESHES: Policy = Policy {
    least_turns: 32,
    target_latency: Duration::ZERO,
    longest_turn: ms(1_000),
    least_backlog: 64,
    longest_wait: ms(60),
    longest_burst: Duration::ZERO,
    most_waiting: super::MISSES.most_waiting,
    most_overdue: usize::MAX,
};
const WIDE_REFRESHES: Policy = Policy { least_turns: 16, ..REFRESHES };
/// Long scans give up their turns, so that a quick one never waits long behind them. The nodes bound those by themselves.
const OTHERS: Policy = Policy {
    least_turns: 8,
    longest_turn: ms(500),
    longest_wait: super::MISSES.longest_wait,
    longest_burst: super::MISSES.longest_burst,
    ..REFRESHES
};

#[derive(Clone, Copy, PartialEq)]
enum Size {
    Light,
    Wide,
    Heavy,
}

pub(super) struct Lane {
    rank: usize,
    size: Size,
    fewest_turns: usize,
    gate: Gate,
    /// It is locked after the gate's queue.
    adjusted_at: Mutex<Instant>,
}

impl Lane {
    fn new(rank: usize, size: Size, policy: Policy) -> Self {
        let gate = Gate::new(Refuser::Lanes, Policy { least_turns: FIRST_TURNS_FACTOR * policy.least_turns, ..policy });
        Self { rank, size, fewest_turns: policy.least_turns, gate, adjusted_at: Instant::now().into() }
    }

    fn is_of_cheap_refreshes(&self) -> bool {
        (self.rank, self.size) == (0, Size::Light)
    }

    /// The longest delay that the lane heeds, as a share of its target. Heavy reads wait on other threads than the light ones of
    /// their rank, so they give way only to more urgent reads.
    fn load(&self, delays: &Delays, now: Instant) -> f64 {
        let ranks = if self.size == Size::Heavy { self.rank.max(1) } else { self.rank + 1 };
        let tolerance = if self.is_of_cheap_refreshes() { NARROW_TOLERANCE } else { 1 };
        (0..ranks)
            .map(|rank| delays.of_scans(rank, now).div_duration_f64(TARGETS[rank] * tolerance))
            .fold(0.0, f64::max)
    }

    fn adjust(&self, queue: &mut FairQueue, delays: &Delays) {
        let (mut adjusted_at, now) = (self.adjusted_at.lock(), Instant::now());
        if now - *adjusted_at < PERIOD {
            return;
        }
        let first = FIRST_TURNS_FACTOR * self.fewest_turns;
        let before = if now - *adjusted_at >= PAUSE { first } else { queue.policy.least_turns };
        // Turns that nobody uses have not been shown to be harmless.
        let proven = 2 * queue.turns_in_use();
        let turns = match self.load(delays, now) {
            1.0.. => before.min(proven) * 7 / 8,
            0.25.. => (before + 1 + before / 16).min(proven.max(first)),
            _ => (before + before / 2).min(proven.max(first)),
        };
        // A lane that has had to go below its fewest turns gets them back by growing.
        let harms_refreshes =
            self.rank > 0 && delays.of_scans(0, now).max(delays.of(Traffic::Pings, now)) > HARMFUL_DELAY;
        let fewest = if harms_refreshes { self.fewest_turns / 2 } else { self.fewest_turns.min(before) };
        (queue.policy.least_turns, *adjusted_at) = (turns.max(fewest), now);
    }
}

pub(super) struct NodeLanes {
    delays: Arc<Delays>,
    lanes: Vec<Lane>,
}

impl NodeLanes {
    pub fn new(delays: Arc<Delays>) -> Self {
        let light = (0..RANKS).map(|rank| Lane::new(rank, Size::Light, if rank == 0 { REFRESHES } else { OTHERS }));
        let heavy = (0..RANKS).map(|rank| Lane::new(rank, Size::Heavy, OTHERS));
        Self { delays, lanes: light.chain([Lane::new(0, Size::Wide, WIDE_REFRESHES)]).chain(heavy).collect() }
    }

    /// The lane of a read of so many `rows` and `pieces`, in a cluster of so many `servers`.
    pub fn of(&self, priority: Priority, rows: u64, pieces: usize, servers: impl Fn() -> usize) -> &Lane {
        let (rank, size) = match overload::class(priority, rows) {
            (rank, true) => (rank, Size::Heavy),
            (0, _) if pieces > MOST_NARROW_NODES && servers() > MOST_NARROW_NODES => (0, Size::Wide),
            (rank, _) => (rank, Size::Light),
        };
        self.lanes.iter().find(|lane| (lane.rank, lane.size) == (rank, size)).expect("each has a lane")
    }

    /// Waits for a turn. If there is none at once, it calls `before_waiting`. A backlog that is too short to be shed can still
    /// take a slow lane ten seconds, so the wait has a limit of its own.
    pub async fn enter<'a>(
        &self,
        lane: &'a Lane,
        id: u64,
        query: &QueryOptions,
        before_waiting: impl FnOnce(),
    ) -> Result<Turn<'a>, QueryError> {
        lane.adjust(&mut lane.gate.queue.lock(), &self.delays);
        let waits = || {
            metrics::counter!("baton_broker_held_reads_total").increment(1);
            before_waiting();
        };
        let entering = tokio::time::timeout(
            overload::patience(query) + SHEDDING_LEAD,
            lane.gate.enter_noting(id, query.user, waits),
        );
        entering.await.unwrap_or_else(|_| Err(super::refusal(Refuser::Lanes)))
    }

    pub async fn keep_time(&self) {
        join_all(self.lanes.iter().map(|lane| lane.gate.keep_time(|queue, _| lane.adjust(queue, &self.delays)))).await;
    }
}

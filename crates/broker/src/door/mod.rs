//! Shares a broker between tenants, and sheds the load that it cannot answer in time. See journal/door.md.
//!
//! A *tenant* is a stored token, or a subject of signed ones. One kind of [queue](queue) stands at four places:
//!
//! - **Queries** wait before they pin a version. A turn covers the broker's own work and the reads of a refresh.
//! - **Cache misses** wait before they are planned, so that refreshes do not queue behind them on the nodes.
//! - **A tenant's reads** of one class wait for each other, so that they cannot fill the nodes' queues for that class.
//! - **All reads** wait while the data [`nodes`] have queues of their own.

mod nodes;
mod queue;
#[cfg(test)]
mod tests;

use crate::{
    Broker, QueryOptions,
    delays::Delays,
    overload::{self, Refuser},
};
use baton_types::{AccountId, QueryError, scan::Priority};
use parking_lot::Mutex;
use queue::{Entry, FairQueue, Policy};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until},
};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// A dashboard's limit is 100 ms. Clients with a few hundred connections in all are never refused, however slow the machine.
const QUERIES: Policy = Policy {
    least_turns: 96,
    target_latency: ms(24),
    longest_turn: ms(100),
    least_backlog: 256,
    longest_wait: ms(60),
    longest_burst: Duration::ZERO,
    most_waiting: usize::MAX,
    most_overdue: usize::MAX,
};
/// Stands for [`Policy::most_overdue`] of [`QUERIES`] on a shared broker.
const MOST_OVERDUE_IF_SHARED: usize = 128;
/// A broker with many threads has at least this many turns of [`QUERIES`] for each.
const TURNS_PER_THREAD: usize = 16;
/// A dashboard's first opening may take 1 s. So few turns still keep the cores busy. When many open together, as at the start of
/// a working day, waiting is better than an error.
const MISSES: Policy = Policy {
    least_turns: 24,
    target_latency: ms(6),
    longest_turn: ms(8),
    least_backlog: 1_024,
    longest_wait: ms(500),
    longest_burst: ms(3_000),
    most_waiting: 7_168,
    most_overdue: usize::MAX,
};
/// For one tenant and class. With its misses, that is too few to use up [`crate::Config::max_queries`].
const READS: Policy = Policy {
    least_turns: 12,
    target_latency: ms(24),
    longest_turn: Duration::MAX,
    least_backlog: 128,
    longest_wait: ms(500),
    longest_burst: Duration::ZERO,
    most_waiting: 512,
    most_overdue: 0,
};
/// How often turns are checked for their length, while work waits.
const TURN_CHECK_INTERVAL: Duration = ms(2);
/// A broker counts as shared for this long after it has had queries of two tenants.
const SHARED_FOR: Duration = Duration::from_secs(60);
/// A turn may last longer by this many of the catalog's shortest round trips, which no load explains.
const PIN_ALLOWANCE: u32 = 4;
/// Each thread may refuse a query this often. With its socket a refusal takes about 25 µs, so that is half of the time.
const REFUSAL_INTERVAL: Duration = Duration::from_micros(50);
/// The same while one tenant floods a shared broker, whose time belongs to the others.
const FLOOD_REFUSAL_INTERVAL: Duration = Duration::from_millis(1);
/// Refusals may be this far ahead of their budget before any is held back, and none is held longer than the next.
const REFUSAL_BURST: Duration = ms(100);
const LONGEST_HOLD: Duration = ms(1_000);

struct Gate {
    queue: Mutex<FairQueue>,
    has_waiting: Notify,
    refuser: Refuser,
}

/// Ends its turn, or its wait for one, when it is dropped.
pub(crate) struct Turn<'a>(&'a Gate, u64);

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.queue.lock().leave(self.1, Instant::now());
    }
}

fn refusal(by: Refuser) -> QueryError {
    by.count();
    QueryError::Overloaded(
        "more queries arrive than can be answered in time, and this is beyond your share; try again".into(),
    )
}

impl Gate {
    fn new(refuser: Refuser, policy: Policy) -> Self {
        Self { queue: Mutex::new(FairQueue::new(policy, Instant::now())), has_waiting: Notify::new(), refuser }
    }

    async fn enter(&self, id: u64, tenant: u64) -> Result<Turn<'_>, QueryError> {
        self.enter_noting(id, tenant, || ()).await
    }

    async fn enter_noting(&self, id: u64, tenant: u64, before_waiting: impl FnOnce()) -> Result<Turn<'_>, QueryError> {
        let entry = self.queue.lock().enter(id, tenant, Instant::now());
        let called = match entry {
            Entry::Admitted => return Ok(Turn(self, id)),
            Entry::Refused => return Err(refusal(self.refuser)),
            Entry::Waiting(called) => called,
        };
        // If this future is dropped, the wait ends before `turn` does, so no turn can be given after that.
        let turn = Turn(self, id);
        self.has_waiting.notify_one();
        before_waiting();
        called.await.map_err(|_| refusal(self.refuser))?;
        Ok(turn)
    }

    /// Ends the turns that have lasted too long. Before each such check it calls `adjust`, with how long there has been a queue.
    async fn keep_time(&self, adjust: impl Fn(&mut FairQueue, Duration)) {
        loop {
            self.has_waiting.notified().await;
            let since = Instant::now();
            loop {
                sleep(TURN_CHECK_INTERVAL).await;
                let mut queue = self.queue.lock();
                adjust(&mut queue, since.elapsed());
                queue.pass_time(Instant::now());
                if !queue.has_waiting() {
                    break;
                }
            }
        }
    }
}

/// An account, and a class of reads as [`overload::class`] gives it.
type ReadsKey = (AccountId, (usize, bool));

#[derive(Default)]
struct Pins {
    /// Since when queries have been waiting for the catalog without any getting its version.
    awaited_since: Option<Instant>,
    shortest: Option<Duration>,
    last_tenant: Option<u64>,
    /// When a query last followed one of another tenant.
    shared_at: Option<Instant>,
}

pub(crate) struct Door {
    queries: Gate,
    misses: Gate,
    /// Each is kept only while it has reads.
    reads: Mutex<foldhash::HashMap<ReadsKey, Arc<Gate>>>,
    nodes: nodes::NodeLanes,
    pins: Mutex<Pins>,
    /// How many queries have come, whether or not they were let in.
    arrivals: AtomicU64,
    /// Numbers misses and reads, of which one query can have several.
    last_id: AtomicU64,
    threads: u32,
    last_refusal_due: Mutex<Instant>,
}

/// One read's hold on a gate of [`Door::reads`].
struct ReadsGate<'a>(&'a Door, ReadsKey, Option<Arc<Gate>>);

impl Drop for ReadsGate<'_> {
    fn drop(&mut self) {
        let mut gates = self.0.reads.lock();
        if self.2.take().is_some_and(|gate| Arc::strong_count(&gate) == 2) {
            gates.remove(&self.1);
        }
    }
}

impl Door {
    pub fn new(threads: usize, delays: Arc<Delays>) -> Self {
        let queries = Gate::new(
            Refuser::Queries,
            Policy { least_turns: QUERIES.least_turns.max(TURNS_PER_THREAD * threads), ..QUERIES },
        );
        let (reads, pins, arrivals, last_id) = Default::default();
        Self {
            queries,
            misses: Gate::new(Refuser::Misses, MISSES),
            reads,
            nodes: nodes::NodeLanes::new(delays),
            pins,
            arrivals,
            last_id,
            threads: threads as u32,
            last_refusal_due: Instant::now().into(),
        }
    }

    pub fn arrivals(&self) -> u64 {
        self.arrivals.load(Relaxed)
    }

    fn is_shared(&self) -> bool {
        self.pins.lock().shared_at.is_some_and(|at| at.elapsed() < SHARED_FOR)
    }

    /// A refusal costs a good part of what a cached answer does, so clients who ask again at once could leave no time for
    /// answers. Refusals beyond a budget are therefore held back, which keeps those clients' connections waiting.
    async fn require_room_for(&self, tenant: u64) -> Result<(), QueryError> {
        let now = Instant::now();
        let sheds_the_crowd = {
            let mut queue = self.queries.queue.lock();
            if !queue.refuses(tenant, now) {
                return Ok(());
            }
            queue.sheds_the_crowd()
        };
        self.arrivals.fetch_add(1, Relaxed);
        let is_flood = !sheds_the_crowd && self.is_shared();
        let interval = if is_flood { FLOOD_REFUSAL_INTERVAL } else { REFUSAL_INTERVAL } / self.threads;
        let due = {
            let mut last = self.last_refusal_due.lock();
            *last = (*last + interval).clamp(now, now + LONGEST_HOLD);
            *last
        };
        if due > now + REFUSAL_BURST {
            sleep_until(due).await;
        }
        Err(refusal(Refuser::Queries))
    }

    /// Waits for a query's turn. A long query needs none, since the catalog limits those.
    pub async fn enter(&self, query: &QueryOptions) -> Result<Option<Turn<'_>>, QueryError> {
        if query.is_long {
            return Ok(None);
        }
        self.arrivals.fetch_add(1, Relaxed);
        let turn = self.queries.enter(query.id.0, query.user).await?;
        self.pins.lock().awaited_since.get_or_insert_with(Instant::now);
        Ok(Some(turn))
    }

    /// Notes that a query has got its version of the catalog, after so long.
    pub fn note_pin(&self, query: &QueryOptions, took: Duration) {
        let mut pins = self.pins.lock();
        pins.awaited_since = None;
        pins.shortest = Some(pins.shortest.map_or(took, |shortest| shortest.min(took)));
        if pins.last_tenant.replace(query.user).is_some_and(|last| last != query.user) {
            pins.shared_at = Some(Instant::now());
        }
    }

    /// Ends a query's turn early, because it goes on to wait for what no refresh needs.
    fn step_aside(&self, query: &QueryOptions) {
        self.queries.queue.lock().step_aside(query.id.0, Instant::now());
    }

    /// Runs `read`. A cache miss waits for its turn first.
    pub async fn pace<T>(
        &self,
        query: &QueryOptions,
        is_miss: bool,
        read: impl Future<Output = Result<T, QueryError>>,
    ) -> Result<T, QueryError> {
        let _turn;
        if is_miss {
            self.step_aside(query);
            _turn = self.misses.enter(self.last_id.fetch_add(1, Relaxed), query.user).await?;
        }
        read.await
    }

    /// Runs `read` once it has a turn among its tenant's reads of that priority and size, and the nodes have room for it. A tenant
    /// has more turns with more `servers`. Neither an admin nor a broker's only tenant needs those.
    pub async fn share<T>(
        &self,
        query: &QueryOptions,
        priority: Priority,
        (rows, pieces): (u64, usize),
        servers: impl Fn() -> usize,
        read: impl Future<Output = Result<T, QueryError>>,
    ) -> Result<T, QueryError> {
        let class = overload::class(priority, rows);
        if class != overload::class(Priority::Refresh, 0) {
            self.step_aside(query);
        }
        let mut held = None;
        let mut _tenants_turn = None;
        if let Some(account) = query.account.filter(|_| !query.is_long && self.is_shared()) {
            let policy = Policy { least_turns: READS.least_turns + servers(), ..READS };
            let held = held.insert(ReadsGate(self, (account, class), None));
            let gate = held.2.insert(
                self.reads
                    .lock()
                    .entry(held.1)
                    .or_insert_with(|| Gate::new(Refuser::TenantsReads, policy).into())
                    .clone(),
            );
            _tenants_turn = Some(gate.enter(self.last_id.fetch_add(1, Relaxed), query.user).await?);
        }
        // Refusing a further pass would waste the earlier ones, and a long query's rounds are few.
        let mut _nodes_turn = None;
        if priority != Priority::Continued && !query.is_long {
            let lane = self.nodes.of(priority, rows, pieces, &servers);
            let id = self.last_id.fetch_add(1, Relaxed);
            _nodes_turn = Some(self.nodes.enter(lane, id, query, || self.step_aside(query)).await?);
        }
        read.await
    }

    async fn keep_time(&self) {
        let adjust = |queue: &mut FairQueue, _| {
            queue.policy.most_overdue = if self.is_shared() { MOST_OVERDUE_IF_SHARED } else { QUERIES.most_overdue };
            let (Pins { awaited_since, shortest, .. }, now) = (&*self.pins.lock(), Instant::now());
            let allowance = PIN_ALLOWANCE * shortest.unwrap_or_default();
            queue.policy.target_latency = QUERIES.target_latency + allowance;
            queue.policy.longest_turn = QUERIES.longest_turn + allowance;
            if awaited_since.is_some_and(|since| now - since > 2 * queue.policy.longest_turn) {
                // The catalog does not answer, as during an election. That is no overload, and has its own timeout.
                queue.open(now);
            }
        };
        // A burst of misses must leave time for their reads within a first opening's limit.
        let hurry = |queue: &mut FairQueue, queued_for| {
            let is_late = queued_for > MISSES.longest_wait / 2 && !queue.sheds();
            queue.policy.longest_turn = if is_late { TURN_CHECK_INTERVAL } else { MISSES.longest_turn };
        };
        tokio::join!(biased; self.queries.keep_time(adjust), self.misses.keep_time(hurry), self.nodes.keep_time());
    }
}

impl Broker {
    /// No query is shed unless some are waiting.
    pub fn has_waiting_queries(&self) -> bool {
        self.door.queries.queue.lock().has_waiting()
    }

    /// Fails if a query with this [`QueryOptions::user`] would be shed now, so that nothing need be spent on it.
    pub async fn require_room_for(&self, user: u64) -> Result<(), QueryError> {
        self.door.require_room_for(user).await
    }
}

pub(crate) async fn keep_time(broker: Arc<Broker>) {
    broker.door.keep_time().await;
}

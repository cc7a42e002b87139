//! A fair queue that sheds load. It only decides, and is told the time.
//!
//! So much work has a *turn* at once as can end within a target latency, judging by how fast turns have ended lately. The
//! rest waits here, where it can be seen, and tenants are served in rotation. A backlog that does not shrink is overload.
//! If it is one tenant's, only that tenant is refused, and if it is the crowd's, whoever would have to wait too long.

use foldhash::HashMap;
use std::{collections::VecDeque, time::Duration};
use tokio::{sync::oneshot, time::Instant};

/// How often the rate and the backlogs are measured.
const TICK: Duration = Duration::from_millis(25);
/// A rate that has fallen is forgotten over about this long, so that a short stall does not throttle what follows it.
const RATE_MEMORY: Duration = Duration::from_secs(1);
/// A backlog that has stood for this long is served newest first, since the oldest are late anyway.
const NEWEST_FIRST_AFTER: Duration = Duration::from_millis(200);
/// Shedding begins once a backlog has stood for this long, and ends once nothing has been refused for as long.
const GRACE: Duration = Duration::from_secs(1);
/// While at most this many tenants wait, the others need not wait behind them.
const FEW_TENANTS: usize = 8;

#[derive(Clone, Copy)]
pub(super) struct Policy {
    /// There are never fewer turns. A queue that has seen no work starts with so many.
    pub least_turns: usize,
    pub target_latency: Duration,
    /// Work that takes longer gives up its turn, and goes on.
    pub longest_turn: Duration,
    /// A backlog is more work than this, and more than is done in `longest_wait`.
    pub least_backlog: usize,
    pub longest_wait: Duration,
    /// A tenant's further work is refused even within the grace.
    pub most_waiting: usize,
}

pub(super) enum Entry {
    Admitted,
    /// Resolves when the turn has come. It fails if the work was shed.
    Waiting(oneshot::Receiver<()>),
    Refused,
}

#[derive(Default)]
struct Backlog {
    /// Since when it has not shrunk by a quarter, and its greatest length since then.
    standing: Option<(Instant, usize)>,
    /// The time of the latest refusal, while it is being shed.
    refused_at: Option<Instant>,
}

impl Backlog {
    fn measure(&mut self, length: usize, least: usize, now: Instant) {
        self.standing = match self.standing {
            _ if length <= least => None,
            Some((since, peak)) if 4 * length > 3 * peak => Some((since, peak.max(length))),
            _ => Some((now, length)),
        };
        self.refused_at =
            if self.has_stood(GRACE, now) { Some(now) } else { self.refused_at.filter(|at| now - *at < GRACE) };
    }

    fn has_stood(&self, time: Duration, now: Instant) -> bool {
        self.standing.is_some_and(|(since, _)| now - since >= time)
    }
}

#[derive(Default)]
struct Tenant {
    waiting: VecDeque<(u64, oneshot::Sender<()>)>,
    backlog: Backlog,
}

pub(super) struct FairQueue {
    pub policy: Policy,
    /// When each turn began, by the id of its work.
    turns: HashMap<u64, Instant>,
    /// Those who have work waiting, or are being shed.
    tenants: HashMap<u64, Tenant>,
    /// Invariant: exactly the tenants who have work waiting, each once.
    rotation: VecDeque<u64>,
    /// The backlog of all tenants but the one who has most.
    crowd: Backlog,
    /// The turns that end in a second, and those that have ended since `measured_at`.
    rate: f64,
    ended: u32,
    measured_at: Instant,
}

impl FairQueue {
    pub fn new(policy: Policy, now: Instant) -> Self {
        let (turns, tenants, rotation, crowd) = Default::default();
        Self { policy, turns, tenants, rotation, crowd, rate: 0.0, ended: 0, measured_at: now }
    }

    pub fn has_waiting(&self) -> bool {
        !self.rotation.is_empty()
    }

    fn done_within(&self, time: Duration) -> usize {
        (self.rate * time.as_secs_f64()) as usize
    }

    fn limit(&self) -> usize {
        self.policy.least_turns.max(self.done_within(self.policy.target_latency))
    }

    /// How much work a tenant that is being shed may have waiting, if so many tenants wait.
    fn allowance(&self, tenants: usize) -> usize {
        (self.policy.least_backlog / 8).max(self.done_within(self.policy.longest_wait / 4)) / tenants.max(1)
    }

    /// Whether further work of this tenant is to be refused now.
    pub fn refuses(&mut self, tenant: u64, now: Instant) -> bool {
        if !self.has_waiting() {
            return false;
        }
        let waiting = self.tenants.get(&tenant).map_or(0, |it| it.waiting.len());
        if waiting < self.allowance(self.rotation.len() + usize::from(waiting == 0)).min(self.policy.most_waiting) {
            return false;
        }
        let own = self.tenants.get_mut(&tenant).and_then(|it| it.backlog.refused_at.as_mut());
        match own.or(self.crowd.refused_at.as_mut()) {
            Some(refused_at) => *refused_at = now,
            None => return waiting >= self.policy.most_waiting,
        }
        true
    }

    /// Unless the work is refused, [`Self::leave`] must follow.
    pub fn enter(&mut self, id: u64, tenant: u64, now: Instant) -> Entry {
        self.measure(now);
        let is_waiting = self.tenants.get(&tenant).is_some_and(|it| !it.waiting.is_empty());
        // Those who wait get only the limit, so the spare turns are for those who ask for little.
        if !is_waiting && self.rotation.len() <= FEW_TENANTS && self.turns.len() < self.limit() * 3 / 2 {
            self.turns.insert(id, now);
            return Entry::Admitted;
        }
        if self.refuses(tenant, now) {
            return Entry::Refused;
        }
        let (call, called) = oneshot::channel();
        self.tenants.entry(tenant).or_default().waiting.push_back((id, call));
        self.rotation.extend((!is_waiting).then_some(tenant));
        Entry::Waiting(called)
    }

    /// Ends the work's turn, if it still has one.
    pub fn leave(&mut self, id: u64, now: Instant) {
        if self.turns.remove(&id).is_some() {
            self.ended += 1;
            self.measure(now);
            self.give_turns(self.limit(), now);
        }
    }

    /// Must be called every few milliseconds while work waits, if turns are to end by their length.
    pub fn pass_time(&mut self, now: Instant) {
        self.turns.retain(|_, began| now - *began < self.policy.longest_turn);
        self.measure(now);
        self.give_turns(self.limit(), now);
    }

    /// Lets in all work that waits, unless load is being shed.
    pub fn open(&mut self, now: Instant) {
        if self.crowd.refused_at.is_none() && self.tenants.values().all(|it| it.backlog.refused_at.is_none()) {
            self.give_turns(usize::MAX, now);
        }
    }

    fn give_turns(&mut self, limit: usize, now: Instant) {
        fn next<T>(queue: &mut VecDeque<T>, is_late: bool) -> Option<T> {
            if is_late { queue.pop_back() } else { queue.pop_front() }
        }
        let is_crowd_late = self.crowd.has_stood(NEWEST_FIRST_AFTER, now);
        while self.turns.len() < limit
            && let Some(name) = next(&mut self.rotation, is_crowd_late)
        {
            let tenant = self.tenants.get_mut(&name).expect("a tenant stays while it waits");
            let is_late = is_crowd_late || tenant.backlog.has_stood(NEWEST_FIRST_AFTER, now);
            let (id, call) = next(&mut tenant.waiting, is_late).expect("it is in the rotation");
            if call.send(()).is_ok() {
                self.turns.insert(id, now);
            }
            match tenant.waiting.is_empty() {
                true => {}
                false if is_crowd_late => self.rotation.push_front(name),
                false => self.rotation.push_back(name),
            }
        }
    }

    fn measure(&mut self, now: Instant) {
        let elapsed = now - self.measured_at;
        if elapsed < TICK {
            return;
        }
        let rate = f64::from(std::mem::take(&mut self.ended)) / elapsed.as_secs_f64();
        let memory = if rate > self.rate { 4 * TICK } else { RATE_MEMORY };
        self.rate += (rate - self.rate) * elapsed.div_duration_f64(memory).min(1.0);
        self.measured_at = now;

        let least = self.policy.least_backlog.max(self.done_within(self.policy.longest_wait));
        let lengths = || self.tenants.values().map(|it| it.waiting.len());
        self.crowd.measure(lengths().sum::<usize>() - lengths().max().unwrap_or(0), least, now);
        let allowance = self.allowance(self.rotation.len());
        self.tenants.retain(|_, Tenant { waiting, backlog }| {
            waiting.retain(|(_, call)| !call.is_closed());
            backlog.measure(waiting.len(), least, now);
            if backlog.has_stood(GRACE, now) || self.crowd.has_stood(GRACE, now) {
                waiting.drain(..waiting.len().saturating_sub(allowance));
            }
            !waiting.is_empty() || backlog.refused_at.is_some()
        });
        self.rotation.retain(|name| self.tenants.get(name).is_some_and(|it| !it.waiting.is_empty()));
    }
}

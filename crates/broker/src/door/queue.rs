//! A fair queue that sheds load. It only decides, and is told the time.
//!
//! So much work has a *turn* at once as can end within a target latency, judging by how fast turns have ended lately. The
//! rest waits here, where it can be seen, and tenants are served in rotation, those with the least running first. So costly
//! work gets fewer turns than cheap work.
//!
//! A backlog that does not shrink is overload.
//! If it is one tenant's, only that tenant is refused, and if it is the crowd's, whoever would have to wait too long.

use foldhash::HashMap;
use std::{
    collections::{VecDeque, hash_map},
    time::Duration,
};
use tokio::{sync::oneshot, time::Instant};

/// How often the rate and the backlogs are measured.
const TICK: Duration = Duration::from_millis(25);
/// A rate that has fallen is forgotten over about this long, so that a short stall does not throttle what follows it.
const RATE_MEMORY: Duration = Duration::from_secs(1);
/// A backlog that has stood for this long is served newest first, since the oldest are late anyway.
const NEWEST_FIRST_AFTER: Duration = Duration::from_millis(200);
/// Shedding begins once a backlog has stood for this long, and ends once nothing has been refused for as long.
const GRACE: Duration = Duration::from_secs(1);
/// The next turn goes to one of this many tenants at the head of the rotation.
const COMPARED_TENANTS: usize = 8;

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
    /// A tenant with so much work running, beyond what may have turns, starts no more.
    pub most_overdue: usize,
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
    running: usize,
    backlog: Backlog,
}

impl Tenant {
    /// A third of the turns are kept for tenants who have little running.
    fn may_start(&self, turns: usize, limit: usize, policy: &Policy) -> bool {
        let own_limit = if self.running < limit / 3 { limit } else { limit - limit / 3 };
        turns < own_limit && self.running < limit.saturating_add(policy.most_overdue)
    }
}

struct Running {
    tenant: u64,
    /// `None` once it has outlasted its turn.
    turn_began: Option<Instant>,
}

pub(super) struct FairQueue {
    pub policy: Policy,
    /// By the work's id.
    running: HashMap<u64, Running>,
    /// How many of those still have their turn.
    turns: usize,
    /// Those who have work, or are being shed.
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
        let (running, turns, tenants, rotation, crowd) = Default::default();
        Self { policy, running, turns, tenants, rotation, crowd, rate: 0.0, ended: 0, measured_at: now }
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

    pub fn sheds_the_crowd(&self) -> bool {
        self.crowd.refused_at.is_some()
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
        let (limit, own) = (self.limit(), self.tenants.entry(tenant).or_default());
        let is_waiting = !own.waiting.is_empty();
        if !is_waiting && own.may_start(self.turns, limit, &self.policy) {
            self.start(id, tenant, now);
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

    /// Does nothing unless the work is running.
    pub fn leave(&mut self, id: u64, now: Instant) {
        if let Some(Running { tenant, turn_began }) = self.running.remove(&id) {
            self.tenants.get_mut(&tenant).expect("a tenant stays while it has work").running -= 1;
            self.turns -= usize::from(turn_began.is_some());
            self.ended += 1;
            self.measure(now);
            self.give_turns(self.limit(), now);
        }
    }

    /// Must be called every few milliseconds while work waits, if turns are to end by their length.
    pub fn pass_time(&mut self, now: Instant) {
        let is_over = |began: &mut Instant| now - *began >= self.policy.longest_turn;
        self.turns -= self.running.values_mut().filter_map(|it| it.turn_began.take_if(is_over)).count();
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
        let is_crowd_late = self.crowd.has_stood(NEWEST_FIRST_AFTER, now);
        loop {
            let waiting = self.rotation.len();
            let places =
                (0..waiting.min(COMPARED_TENANTS)).map(|nth| if is_crowd_late { waiting - 1 - nth } else { nth });
            let Some(place) = places.min_by_key(|place| self.tenants[&self.rotation[*place]].running) else { return };
            let name = self.rotation[place];
            let tenant = self.tenants.get_mut(&name).expect("a tenant stays while it waits");
            if !tenant.may_start(self.turns, limit, &self.policy) {
                return;
            }
            let is_late = is_crowd_late || tenant.backlog.has_stood(NEWEST_FIRST_AFTER, now);
            let next = if is_late { tenant.waiting.pop_back() } else { tenant.waiting.pop_front() };
            let (id, call) = next.expect("it is in the rotation");
            self.rotation.remove(place);
            match tenant.waiting.is_empty() {
                true => {}
                false if is_crowd_late => self.rotation.push_front(name),
                false => self.rotation.push_back(name),
            }
            if call.send(()).is_ok() {
                self.start(id, name, now);
            }
        }
    }

    fn start(&mut self, id: u64, tenant: u64, now: Instant) {
        if let hash_map::Entry::Vacant(place) = self.running.entry(id) {
            place.insert(Running { tenant, turn_began: Some(now) });
            self.tenants.entry(tenant).or_default().running += 1;
            self.turns += 1;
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
        self.tenants.retain(|_, Tenant { waiting, running, backlog }| {
            waiting.retain(|(_, call)| !call.is_closed());
            backlog.measure(waiting.len(), least, now);
            if backlog.has_stood(GRACE, now) || self.crowd.has_stood(GRACE, now) {
                waiting.drain(..waiting.len().saturating_sub(allowance));
            }
            *running > 0 || !waiting.is_empty() || backlog.refused_at.is_some()
        });
        self.rotation.retain(|name| self.tenants.get(name).is_some_and(|it| !it.waiting.is_empty()));
    }
}

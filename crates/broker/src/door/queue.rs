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
/// A tenant who floods may run so much unless others wait, since they may be slow for reasons of their own.
const LEAST_FLOODER_LIMIT: usize = 4;
/// What is usual is learnt over about this long, at times when nothing waits.
const HABIT_MEMORY: Duration = Duration::from_secs(10);
const HABITS_KNOWN_AFTER: Duration = Duration::from_secs(2);
/// A turn is slow if it takes so many times as long as usual, and over half of the target latency.
const SLOW_FACTOR: f64 = 3.0;
/// Where turns are usually long, the target latency grows by up to this factor, so that there are turns to spare.
const MOST_TARGET_STRETCH: f64 = 2.5;
/// A stall gives a large tenant the backlog of a flooder. So it may go on running so many times what it usually does.
const CATCH_UP_FACTOR: f64 = 8.0;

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
    /// Beyond the grace, a backlog is not shed for up to this long, as long as all of it could be done within as long.
    pub longest_burst: Duration,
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
    /// Whether it was overload when it was last measured.
    is_overload: bool,
    /// The time of the latest refusal, while it is being shed.
    refused_at: Option<Instant>,
}

impl Backlog {
    /// `burst` is [`Policy::longest_burst`], and how much is done within that.
    fn measure(&mut self, length: usize, least: usize, burst: (Duration, usize), now: Instant) {
        self.standing = match self.standing {
            _ if length <= least => None,
            Some((since, peak)) if 4 * length > 3 * peak => Some((since, peak.max(length))),
            _ => Some((now, length)),
        };
        let may_be_burst = !self.has_stood(burst.0, now) && length <= burst.1 && self.refused_at.is_none();
        self.is_overload = self.has_stood(GRACE, now) && !may_be_burst;
        self.refused_at = if self.is_overload { Some(now) } else { self.refused_at.filter(|at| now - *at < GRACE) };
    }

    fn has_stood(&self, time: Duration, now: Instant) -> bool {
        self.standing.is_some_and(|(since, _)| now - since >= time)
    }
}

#[derive(Default)]
struct Tenant {
    waiting: VecDeque<(u64, oneshot::Sender<()>)>,
    running: usize,
    /// How much of what is running has stepped aside.
    aside: usize,
    backlog: Backlog,
    /// Whether it is being shed, or has twice a backlog's worth of work here. A large tenant whom a flood delays has less.
    floods: bool,
    usually_running: f64,
}

impl Tenant {
    /// A third of the turns are kept for tenants who have little running.
    fn may_start(&self, turns: usize, limits: Limits) -> bool {
        let kept = if self.running < limits.turns / 3 { 0 } else { limits.turns / 3 };
        turns < limits.turns - kept
            && self.running - self.aside < limits.of_tenant
            && (!self.floods || self.running < limits.of_flooder.max((CATCH_UP_FACTOR * self.usually_running) as usize))
    }
}

#[derive(Clone, Copy)]
struct Limits {
    turns: usize,
    /// On the work of one tenant that runs, and has not stepped aside.
    of_tenant: usize,
    /// On all running work of a tenant who floods.
    of_flooder: usize,
}

#[derive(Clone, Copy)]
enum Stage {
    InTurn {
        since: Instant,
    },
    /// It has outlasted its turn.
    Overdue,
    /// It has given up its turn, to wait for something that has limits of its own.
    Aside,
}

pub(super) struct FairQueue {
    pub policy: Policy,
    /// Each work's tenant and stage, by its id.
    running: HashMap<u64, (u64, Stage)>,
    /// How many of those still have their turn.
    turns: usize,
    /// Those who have work, usually have some, or are being shed.
    tenants: HashMap<u64, Tenant>,
    /// Invariant: exactly the tenants who have work waiting, each once.
    rotation: VecDeque<u64>,
    /// The backlog of all tenants but the one who has most.
    crowd: Backlog,
    /// The turns that end in a second, and those that have ended since `measured_at`.
    rate: f64,
    ended: u32,
    measured_at: Instant,
    /// How many of those belonged to tenants who do not flood: the quick ones, and the slow ones.
    others_turns: [usize; 2],
    /// How long those took together.
    others_time: Duration,
    /// The seconds that a turn usually takes. Most of that may be the network, for which no flooder is to blame.
    usual_turn: f64,
    /// For how long it has seen work at times when nothing waited.
    habits_learnt_for: Duration,
    /// See [`Limits::of_flooder`]. It falls while others wait or a quarter of their turns are slow, and otherwise grows back.
    flooder_limit: usize,
}

impl FairQueue {
    pub fn new(policy: Policy, now: Instant) -> Self {
        let (running, turns, tenants, rotation, crowd) = Default::default();
        Self {
            policy,
            running,
            turns,
            tenants,
            rotation,
            crowd,
            rate: 0.0,
            ended: 0,
            measured_at: now,
            others_turns: [0; 2],
            others_time: Duration::ZERO,
            usual_turn: 0.0,
            habits_learnt_for: Duration::ZERO,
            flooder_limit: policy.least_turns,
        }
    }

    pub fn has_waiting(&self) -> bool {
        !self.rotation.is_empty()
    }

    pub fn turns_in_use(&self) -> usize {
        self.turns
    }

    /// Until it does, a tenant with much work may simply be large. So it floods only if it is being shed.
    fn knows_habits(&self) -> bool {
        self.habits_learnt_for >= HABITS_KNOWN_AFTER
    }

    fn done_within(&self, time: Duration) -> usize {
        (self.rate * time.as_secs_f64()) as usize
    }

    fn slow_turn(&self) -> Duration {
        Duration::from_secs_f64(SLOW_FACTOR * self.usual_turn).max(self.policy.target_latency / 2)
    }

    fn limits(&self) -> Limits {
        let target = self.policy.target_latency;
        let latency = self.slow_turn().clamp(target, target.mul_f64(MOST_TARGET_STRETCH));
        let turns = self.policy.least_turns.max(self.done_within(latency));
        let of_tenant = turns.saturating_add(self.policy.most_overdue);
        Limits {
            turns,
            of_tenant,
            of_flooder: if self.flooder_limit < turns { self.flooder_limit } else { usize::MAX },
        }
    }

    /// How much work a tenant that is being shed may have waiting, if so many tenants wait.
    fn allowance(&self, tenants: usize) -> usize {
        (self.policy.least_backlog / 8).max(self.done_within(self.policy.longest_wait / 4)) / tenants.max(1)
    }

    pub fn sheds_the_crowd(&self) -> bool {
        self.crowd.refused_at.is_some()
    }

    pub fn sheds(&self) -> bool {
        self.sheds_the_crowd() || self.tenants.values().any(|it| it.backlog.refused_at.is_some())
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
        let (limits, own) = (self.limits(), self.tenants.entry(tenant).or_default());
        let is_waiting = !own.waiting.is_empty();
        if !is_waiting && own.may_start(self.turns, limits) {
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
        if let Some((name, stage)) = self.running.remove(&id) {
            let tenant = self.tenants.get_mut(&name).expect("a tenant stays while it has work");
            tenant.running -= 1;
            tenant.aside -= usize::from(matches!(stage, Stage::Aside));
            self.end(name, stage, now);
        }
    }

    pub fn step_aside(&mut self, id: u64, now: Instant) {
        if let Some(&(name, stage @ (Stage::InTurn { .. } | Stage::Overdue))) = self.running.get(&id) {
            self.running.insert(id, (name, Stage::Aside));
            self.tenants.get_mut(&name).expect("a tenant stays while it has work").aside += 1;
            self.end(name, stage, now);
        }
    }

    fn end(&mut self, tenant: u64, stage: Stage, now: Instant) {
        if let Stage::InTurn { since } = stage {
            self.turns -= 1;
            if !self.tenants[&tenant].floods {
                let took = now - since;
                self.others_turns[usize::from(took > self.slow_turn())] += 1;
                self.others_time += took;
            }
        }
        self.ended += u32::from(!matches!(stage, Stage::Aside));
        self.measure(now);
        self.give_turns(self.limits(), now);
    }

    /// Must be called every few milliseconds while work waits, if turns are to end by their length.
    pub fn pass_time(&mut self, now: Instant) {
        for (_, stage) in self.running.values_mut() {
            if matches!(*stage, Stage::InTurn { since } if now - since >= self.policy.longest_turn) {
                *stage = Stage::Overdue;
                self.turns -= 1;
            }
        }
        self.measure(now);
        self.give_turns(self.limits(), now);
    }

    /// Lets in all work that waits, unless load is being shed.
    pub fn open(&mut self, now: Instant) {
        if !self.sheds() {
            self.give_turns(Limits { turns: usize::MAX, of_tenant: usize::MAX, of_flooder: usize::MAX }, now);
        }
    }

    fn give_turns(&mut self, limits: Limits, now: Instant) {
        let is_crowd_late = self.crowd.has_stood(NEWEST_FIRST_AFTER, now);
        while self.turns < limits.turns {
            let waiting = self.rotation.len();
            let places =
                (0..waiting.min(COMPARED_TENANTS)).map(|nth| if is_crowd_late { waiting - 1 - nth } else { nth });
            let at = |place: &usize| &self.tenants[&self.rotation[*place]];
            let ready = places.filter(|place| at(place).may_start(self.turns, limits));
            let Some(place) = ready.min_by_key(|place| at(place).running) else { return };
            let name = self.rotation[place];
            let tenant = self.tenants.get_mut(&name).expect("a tenant stays while it waits");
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
            place.insert((tenant, Stage::InTurn { since: now }));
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

        let others_wait = self.tenants.values().any(|it| !it.floods && !it.waiting.is_empty());
        let [quick, slow] = std::mem::take(&mut self.others_turns);
        let others_time = std::mem::take(&mut self.others_time).as_secs_f64();
        // A pause says little of what is usual, and the first moments are all that is known.
        let is_telling = !self.has_waiting() && elapsed < HABIT_MEMORY / 10;
        self.habits_learnt_for += if is_telling { elapsed } else { Duration::ZERO };
        let memory = if is_telling { self.habits_learnt_for.min(HABIT_MEMORY) } else { HABIT_MEMORY };
        let habit_weight = if self.has_waiting() { 0.0 } else { elapsed.div_duration_f64(memory).min(1.0) };
        if quick + slow > 0 {
            self.usual_turn += (others_time / (quick + slow) as f64 - self.usual_turn) * habit_weight;
        }
        self.flooder_limit = match self.limits().turns {
            turns if !self.tenants.values().any(|it| it.floods) => turns,
            _ if others_wait => self.flooder_limit / 8,
            _ if 3 * slow > quick => LEAST_FLOODER_LIMIT.min(self.flooder_limit + 1).max(self.flooder_limit / 2),
            turns => turns.min(self.flooder_limit + 1 + self.flooder_limit / 8),
        };

        let least = self.policy.least_backlog.max(self.done_within(self.policy.longest_wait));
        let burst = (self.policy.longest_burst, self.done_within(self.policy.longest_burst));
        let knows_habits = self.knows_habits();
        let lengths = || self.tenants.values().map(|it| it.waiting.len());
        self.crowd.measure(lengths().sum::<usize>() - lengths().max().unwrap_or(0), least, burst, now);
        let allowance = self.allowance(self.rotation.len());
        self.tenants.retain(|_, Tenant { waiting, running, backlog, floods, usually_running, .. }| {
            waiting.retain(|(_, call)| !call.is_closed());
            backlog.measure(waiting.len(), least, burst, now);
            if backlog.is_overload || self.crowd.is_overload {
                waiting.drain(..waiting.len().saturating_sub(allowance));
            }
            *floods = backlog.refused_at.is_some() || knows_habits && *running + waiting.len() > 2 * least;
            *usually_running += (*running as f64 - *usually_running) * habit_weight;
            if backlog.refused_at.is_some() {
                // A stall's backlog is gone within the grace. One that lasts is a flood, whatever came before it.
                *usually_running *= 1.0 - elapsed.div_duration_f64(GRACE).min(1.0);
            }
            let is_large = CATCH_UP_FACTOR * *usually_running >= 1.0;
            *running > 0 || !waiting.is_empty() || backlog.refused_at.is_some() || is_large
        });
        self.rotation.retain(|name| self.tenants.get(name).is_some_and(|it| !it.waiting.is_empty()));
    }
}

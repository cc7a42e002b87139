//! The pool's threads. Each takes work from the [`FairQueue`] of its tier, and runs it for one time slice.
//!
//! Work is due at its arrival plus a multiple of its cost. So cheap work overtakes costlier work of its class that
//! arrived shortly before it, and nothing waits for ever. Work that outgrows its estimate moves to the class that fits
//! its real cost.

use super::{
    activity::Activity,
    class::{Class, Tier, WorkKind},
    order::FairQueue,
};
use baton_types::{ThreadUsage, cpu_usage, lower_priority};
use parking_lot::{Condvar, Mutex};
use std::{
    future::poll_fn,
    panic::{AssertUnwindSafe, catch_unwind},
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll, Wake, Waker},
    time::{Duration, Instant},
};

/// How long work runs before the queue is looked at again.
const SLICE: Duration = Duration::from_millis(1);
/// Work is due this many times its cost after it arrives.
const DUE_COST_FACTOR: u32 = 4;

/// A future that is pending because it has used up a [`TimeSlice`], or waits for pages. It is dropped if it panics.
pub(super) type Work = Pin<Box<dyn Future<Output = ()> + Send>>;

/// The time for which work may keep its thread. It holds the time at which it started.
pub(super) struct TimeSlice(Instant);

impl TimeSlice {
    pub fn start() -> Self {
        Self(Instant::now())
    }

    /// Returns how long the time slice has lasted, if it is used up.
    pub fn over(&self) -> Option<Duration> {
        Some(self.0.elapsed()).filter(|lasted| *lasted >= SLICE)
    }

    /// Yields the thread, and starts a new time slice when the work is polled again.
    pub async fn renew(&mut self) {
        let mut waited = false;
        let once = |context: &mut Context| {
            if std::mem::replace(&mut waited, true) {
                return Poll::Ready(());
            }
            context.waker().wake_by_ref();
            Poll::Pending
        };
        poll_fn(once).await;
        *self = Self::start();
    }
}

struct Task {
    work: Work,
    kind: WorkKind,
    arrived: Instant,
    estimate: Duration,
    served: Duration,
}

impl Task {
    fn cost(&self) -> Duration {
        self.estimate.max(self.served)
    }
}

#[derive(Default)]
struct Waiting {
    tasks: FairQueue<Task>,
    closed: bool,
}

/// The tasks that wait for the threads of one tier.
#[derive(Default)]
struct TierQueue {
    waiting: Mutex<Waiting>,
    filled: Condvar,
}

/// Where a task waits without a thread, from one time slice until it is woken.
struct Parking {
    tiers: Weak<Tiers>,
    state: Mutex<Parked>,
}

enum Parked {
    Running,
    Woken,
    Waiting(Task),
}

impl Wake for Parking {
    fn wake(self: Arc<Self>) {
        let parked = std::mem::replace(&mut *self.state.lock(), Parked::Woken);
        if let (Parked::Waiting(task), Some(tiers)) = (parked, self.tiers.upgrade()) {
            let tier = tiers.push(task, DUE_COST_FACTOR);
            tiers.tier_queue(tier).filled.notify_one();
        }
    }
}

/// The queue of each tier.
#[derive(Default)]
struct Tiers([TierQueue; Tier::ALL.len()]);

impl Tiers {
    fn tier_queue(&self, tier: Tier) -> &TierQueue {
        &self.0[tier as usize]
    }

    /// Queues a task in the class that fits its cost so far, and returns that class's tier.
    fn push(&self, task: Task, cost_factor: u32) -> Tier {
        let class = Class::of(task.kind, task.cost());
        let (tier, due) = (class.policy().tier, task.arrived + task.cost() * cost_factor);
        self.tier_queue(tier).waiting.lock().tasks.push(class, due, task);
        tier
    }

    /// Charges the caller's `last` time slice to its class, and then waits for a task. Returns `None` once the queue is
    /// closed.
    fn pop(&self, tier: Tier, last: Option<(Class, Duration)>) -> Option<(Class, Task)> {
        let mut waiting = self.tier_queue(tier).waiting.lock();
        if let Some((class, slice)) = last {
            waiting.tasks.charge(class, slice);
        }
        while !waiting.closed {
            match waiting.tasks.pop() {
                None => self.tier_queue(tier).filled.wait(&mut waiting),
                next => return next,
            }
        }
        None
    }

    /// The main loop of one of a tier's threads.
    fn serve(self: &Arc<Self>, tier: Tier) {
        let mut total = ThreadUsage::cpu_time();
        let mut last = None;
        while let Some((class, mut task)) = self.pop(tier, last) {
            let parking = Arc::new(Parking { tiers: Arc::downgrade(self), state: Mutex::new(Parked::Running) });
            let waker = Waker::from(parking.clone());
            let slice = AssertUnwindSafe(|| task.work.as_mut().poll(&mut Context::from_waker(&waker)));
            let is_pending = catch_unwind(slice).is_ok_and(|poll| poll.is_pending());
            let before = std::mem::replace(&mut total, ThreadUsage::cpu_time());
            let cost = total.saturating_sub(before);
            last = Some((class, cost));
            if !is_pending {
                continue;
            }
            task.served += cost;
            let mut state = parking.state.lock();
            if matches!(*state, Parked::Running) {
                *state = Parked::Waiting(task);
                continue;
            }
            let next = self.push(task, DUE_COST_FACTOR);
            if next != tier {
                self.tier_queue(next).filled.notify_one();
            }
        }
    }
}

/// Owns the pool's threads, which end when it is dropped.
pub(super) struct Queue(Arc<Tiers>);

impl Queue {
    pub fn new(threads: usize, activity: &Arc<Activity>) -> Self {
        let tiers = Arc::<Tiers>::default();
        for (tier, name, niceness) in Tier::ALL {
            for _ in 0..threads {
                let (tiers, activity) = (tiers.clone(), activity.clone());
                let serve = move || {
                    lower_priority(niceness);
                    activity.add_this_thread();
                    tiers.serve(tier);
                };
                baton_types::threads::start(name, serve);
            }
        }
        Self(tiers)
    }

    /// Queues the lanes of one scan. Each lane is due later than the one before: a further lane shortens the wait but
    /// adds work, which is worthwhile only while threads are idle.
    pub fn submit(&self, kind: WorkKind, estimate: Duration, lanes: impl Iterator<Item = Work>) {
        let arrived = Instant::now();
        for (work, nth) in lanes.zip(1..) {
            let work =
                if cpu_usage::Payer::current().is_nobody() { work } else { Box::pin(cpu_usage::inherited(work)) };
            let tier =
                self.0.push(Task { work, kind, arrived, estimate, served: Duration::ZERO }, DUE_COST_FACTOR * nth);
            self.0.tier_queue(tier).filled.notify_one();
        }
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        for tier_queue in &self.0.0 {
            tier_queue.waiting.lock().closed = true;
            tier_queue.filled.notify_all();
        }
    }
}

//! The threads, and the order in which they take slices of work.
//!
//! Work is due at its arrival plus a multiple of its cost, and the earliest due runs first. So cheap work passes
//! expensive work that arrived shortly before it, and nothing waits for ever. Expensive work has threads of its own,
//! at a lower priority, so that it also yields to the other processes on the machine.

use super::disk::{Disk, LONG};
use baton_types::{ThreadUsage, lower_priority};
use parking_lot::{Condvar, Mutex};
use std::{
    collections::BTreeMap,
    future::poll_fn,
    panic::{AssertUnwindSafe, catch_unwind},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

/// How long work runs before the queue is looked at again.
const SLICE: Duration = Duration::from_millis(1);
/// Work that costs more than this, by estimate or so far, is expensive.
pub(super) const CHEAP: Duration = Duration::from_millis(8);
const PATIENCE: u32 = 4;
/// Below seals and jobs too. Those are few, and if they starve, every query has more raw rows to read.
const EXPENSIVE_NICENESS: i32 = 12;
/// How often a thread that the disk has no room for looks again.
const BENCHED: Duration = Duration::from_millis(20);

/// Waits for nothing: it is pending only because it has used up a [`Slice`]. It is dropped if it panics.
pub(super) type Work = Pin<Box<dyn Future<Output = ()> + Send>>;

pub(super) struct Slice(Instant);

impl Slice {
    pub fn start() -> Self {
        Self(Instant::now())
    }

    /// How long it has lasted, once that is enough.
    pub fn over(&self) -> Option<Duration> {
        Some(self.0.elapsed()).filter(|lasted| *lasted >= SLICE)
    }

    /// Goes back into the queue, and starts the next slice when its turn comes.
    pub async fn renew(&mut self) {
        let mut waited = false;
        poll_fn(|_| if std::mem::replace(&mut waited, true) { Poll::Ready(()) } else { Poll::Pending }).await;
        *self = Self::start();
    }
}

struct Task {
    work: Work,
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
    /// By when they are due, then by turn.
    tasks: BTreeMap<(Instant, u64), Task>,
    turns: u64,
    closed: bool,
}

#[derive(Default)]
struct Tier {
    waiting: Mutex<Waiting>,
    filled: Condvar,
}

/// The cheap tier, then the expensive one.
struct Tiers([Tier; 2], Arc<Disk>);

impl Tiers {
    /// Returns the tier that it went to.
    fn push(&self, task: Task, patience: u32) -> usize {
        // A slow disk leaves few expensive threads, and makes a dashboard's few pages take longer than `CHEAP`.
        let tier = usize::from(task.cost() > LONG || task.cost() > CHEAP && !self.1.is_slow());
        let mut waiting = self.0[tier].waiting.lock();
        waiting.turns += 1;
        let key = (task.arrived + task.cost() * patience, waiting.turns);
        waiting.tasks.insert(key, task);
        tier
    }

    fn pop(&self, tier: usize) -> Option<Task> {
        let mut waiting = self.0[tier].waiting.lock();
        while !waiting.closed {
            match waiting.tasks.pop_first() {
                Some((_, task)) => return Some(task),
                None => self.0[tier].filled.wait(&mut waiting),
            }
        }
        None
    }

    fn serve(&self, tier: usize, nth: usize) {
        let (disk, mut used) = (&self.1, ThreadUsage::now());
        while let Some(mut task) = self.pop(tier) {
            let start = Instant::now();
            let slice = AssertUnwindSafe(|| task.work.as_mut().poll(&mut Context::from_waker(Waker::noop())));
            let is_pending = catch_unwind(slice).is_ok_and(|poll| poll.is_pending());
            let (end, before) = (Instant::now(), std::mem::replace(&mut used, ThreadUsage::now()));
            disk.note(used.since(before), end - start, end);
            if is_pending {
                task.served += end - start;
                let next = self.push(task, PATIENCE);
                if next != tier {
                    self.0[next].filled.notify_one();
                }
            }
            while tier == 1 && disk.room(Instant::now()).is_some_and(|threads| nth >= threads) {
                self.0[tier].filled.notify_one();
                std::thread::sleep(BENCHED);
            }
        }
    }
}

/// Its threads end when it is dropped.
pub(super) struct Queue(Arc<Tiers>);

impl Queue {
    pub fn new(threads: usize, disk: &Arc<Disk>) -> Self {
        let tiers = Arc::new(Tiers(Default::default(), disk.clone()));
        for (tier, name) in ["scan-cheap", "scan-expensive"].into_iter().enumerate() {
            for nth in 0..threads {
                let tiers = tiers.clone();
                let serve = move || {
                    if tier == 1 {
                        lower_priority(EXPENSIVE_NICENESS);
                    }
                    tiers.serve(tier, nth);
                };
                std::thread::Builder::new().name(name.into()).spawn(serve).expect("cannot start the scan threads");
            }
        }
        Self(tiers)
    }

    /// Queues the lanes of one scan. Each starts less eagerly than the one before: a further lane shortens the wait but
    /// adds work, which pays only while threads are idle.
    pub fn submit(&self, estimate: Duration, lanes: impl Iterator<Item = Work>) {
        let arrived = Instant::now();
        for (work, nth) in lanes.zip(1..) {
            let tier = self.0.push(Task { work, arrived, estimate, served: Duration::ZERO }, PATIENCE * nth);
            self.0.0[tier].filled.notify_one();
        }
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        for tier in &self.0.0 {
            tier.waiting.lock().closed = true;
            tier.filled.notify_all();
        }
    }
}

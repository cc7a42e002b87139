//! Runs all tasks of all processes inside one future, in an order that the dice choose.
//!
//! Tokio supplies only the timers. Its own order would not do: some of its channels wake their waiters at random.

use super::World;
use baton_types::{Env, Millis};
use futures::{future::BoxFuture, task::AtomicWaker};
use parking_lot::Mutex;
use std::{
    cell::Cell,
    collections::BTreeMap,
    future::poll_fn,
    hash::{DefaultHasher, Hash, Hasher},
    sync::{
        Arc,
        atomic::{AtomicI64, AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};
use tokio::{sync::oneshot, time::sleep};
use tokio_util::sync::CancellationToken;

/// More steps than this without time passing are a busy loop.
const MOST_STEPS_AT_ONCE: u64 = 200_000;
const OUTSIDE: &str = "outside";

/// Who is running and when, for the log of a replay.
#[derive(Clone, Copy, Default)]
pub struct Whereabouts {
    pub elapsed: Duration,
    pub process: &'static str,
}

thread_local!(static HERE: Cell<Whereabouts> = Cell::default());

impl Whereabouts {
    pub fn current() -> Self {
        HERE.get()
    }
}

#[derive(Default)]
pub(super) struct Scheduler {
    tasks: Mutex<BTreeMap<u64, Task>>,
    tasks_ever: AtomicU64,
    ready: Arc<Ready>,
    outside: Mutex<Option<Arc<Process>>>,
}

struct Task {
    process: Arc<Process>,
    waker: Waker,
    /// Taken out while it runs.
    future: Option<BoxFuture<'static, ()>>,
}

#[derive(Default)]
struct Ready {
    /// Sorted, so that the order of waking decides nothing.
    ids: Mutex<Vec<u64>>,
    scheduler: AtomicWaker,
}

impl Ready {
    fn add(&self, id: u64) {
        let mut ids = self.ids.lock();
        if let Err(place) = ids.binary_search(&id) {
            ids.insert(place, id);
        }
        self.scheduler.wake();
    }
}

struct TaskWaker(u64, Arc<Ready>);

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.1.add(self.0);
    }
}

/// One run of a node's program, from its start to its death.
pub struct Process {
    pub name: &'static str,
    pub(super) world: Arc<World>,
    pub died: CancellationToken,
    /// How many pauses are in force, and the tasks that wait for their end.
    paused: Mutex<(u32, Vec<u64>)>,
    /// Its clock less the true time.
    pub skew: AtomicI64,
    this: std::sync::Weak<Self>,
}

impl Process {
    pub fn is_alive(&self) -> bool {
        !self.died.is_cancelled()
    }

    pub(super) fn is_node(&self) -> bool {
        self.name != OUTSIDE
    }

    /// None of its tasks runs again. If one is running, what it does until it yields has no effect outside.
    pub fn kill(&self) {
        tracing::info!("FAULT: {} is killed", self.name);
        self.died.cancel();
        let scheduler = &self.world.scheduler;
        let tasks = scheduler.tasks.lock();
        tasks.iter().filter(|(_, it)| std::ptr::eq(&*it.process, self)).for_each(|(id, _)| scheduler.ready.add(*id));
    }

    pub fn pause(self: &Arc<Self>, length: Duration) {
        tracing::info!("FAULT: {} is paused for {length:?}", self.name);
        self.paused.lock().0 += 1;
        let this = self.clone();
        self.world.start(async move {
            this.world.endure(length).await;
            let mut paused = this.paused.lock();
            paused.0 -= 1;
            paused.1.drain(..).for_each(|id| this.world.scheduler.ready.add(id));
        });
    }

    /// Runs `work` in this process. `None` if it dies first.
    pub async fn run<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> Option<T> {
        let (done, outcome) = oneshot::channel();
        self.spawn(Box::pin(async move { _ = done.send(work.await) }));
        outcome.await.ok()
    }
}

impl Env for Process {
    /// A real measurement would differ between two runs of one seed.
    fn thread_cpu(&self) -> Duration {
        Duration::ZERO
    }

    fn now(&self) -> Millis {
        self.world.now() + self.skew.load(Relaxed) + self.world.clock_error.load(Relaxed)
    }

    fn random(&self) -> u64 {
        self.world.dice.word()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        let scheduler = &self.world.scheduler;
        let id = scheduler.tasks_ever.fetch_add(1, Relaxed);
        let (process, waker) = (self.this.upgrade(), Arc::new(TaskWaker(id, scheduler.ready.clone())).into());
        scheduler.tasks.lock().insert(id, Task { process: process.expect("it is in use"), waker, future: Some(task) });
        scheduler.ready.add(id);
    }

    fn spawn_compute(&self, background: bool, work: Box<dyn FnOnce() + Send>) {
        let world = self.world.clone();
        self.spawn(Box::pin(async move {
            if background && world.happens("stalled jobs", |weather| weather.stalled) {
                world.endure(world.dice.duration(1_000, 12_000)).await;
            }
            sleep(world.dice.duration(1, if background { 400 } else { 4 })).await;
            work();
        }));
    }
}

impl World {
    pub fn process(self: &Arc<Self>, name: &'static str) -> Arc<Process> {
        let (world, died, paused, skew) = (self.clone(), CancellationToken::new(), Mutex::default(), AtomicI64::new(0));
        Arc::new_cyclic(|this| Process { name, world, died, paused, skew, this: this.clone() })
    }

    /// The process of the clients, the checkers and the world itself.
    pub fn outside(self: &Arc<Self>) -> Arc<Process> {
        self.scheduler.outside.lock().get_or_insert_with(|| self.process(OUTSIDE)).clone()
    }

    /// Runs until `main` ends. Also gives a digest of which task ran when: equal digests mean equal runs.
    pub async fn run<T: Send + 'static>(self: &Arc<Self>, main: impl Future<Output = T> + Send + 'static) -> (T, u64) {
        let (outcome, mut digest) = (Arc::new(Mutex::new(None)), DefaultHasher::new());
        let written = outcome.clone();
        self.start(async move {
            let outcome = main.await;
            *written.lock() = Some(outcome);
        });
        let steps = poll_fn(|context| {
            let elapsed = self.elapsed();
            for step in 0.. {
                let Some(id) = self.next_task() else { break };
                assert!(step < MOST_STEPS_AT_ONCE, "{} is in a busy loop", HERE.get().process);
                (id, elapsed).hash(&mut digest);
                self.step(id, elapsed);
            }
            self.scheduler.ready.scheduler.register(context.waker());
            outcome.lock().take().map_or(Poll::Pending, Poll::Ready)
        });
        let outcome = tokio::task::unconstrained(steps).await;
        (outcome, digest.finish())
    }

    fn next_task(&self) -> Option<u64> {
        let mut ids = self.scheduler.ready.ids.lock();
        let count = ids.len() as u64;
        (count > 0).then(|| ids.remove(self.dice.below(count) as usize))
    }

    fn step(&self, id: u64, elapsed: Duration) {
        let tasks = &self.scheduler.tasks;
        let taken = tasks.lock().get_mut(&id).map(|it| (it.process.clone(), it.waker.clone(), it.future.take()));
        let Some((process, waker, Some(mut future))) = taken else { return };
        HERE.set(Whereabouts { elapsed, process: process.name });
        let waits = || {
            let mut paused = process.paused.lock();
            (paused.0 > 0).then(|| paused.1.push(id)).is_some()
        };
        if process.is_alive() && (waits() || future.as_mut().poll(&mut Context::from_waker(&waker)).is_pending()) {
            tasks.lock().get_mut(&id).expect("only this removes tasks").future = Some(future);
        } else {
            tasks.lock().remove(&id);
        }
    }

    /// Drops every task. They refer to the world, which would otherwise live for ever.
    pub fn end(&self) {
        while let Some(task) = { self.scheduler.tasks.lock().pop_first() } {
            drop(task);
        }
        self.scheduler.outside.lock().take();
    }
}

//! All that the roles take from outside, made from one seed: time, threads, the network, storage and Kafka.

mod capacity;
mod dice;
mod kafka;
mod network;
mod scheduler;
mod storage;
mod wiretap;

pub use dice::Dice;
pub use kafka::{Kafka, KafkaClient};
pub use network::{KILLED_BY_A_SCAN, Network};
pub use scheduler::{Process, Whereabouts};
pub use storage::{Files, Transfer, Volume};
pub use wiretap::{Sent, Wiretap};

use baton_types::{Env, Millis};
use parking_lot::Mutex;
use scheduler::Scheduler;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::AtomicI64},
    time::Duration,
};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// The chance of each small mishap, for every message and every call to storage.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub lost: f64,
    pub repeated: f64,
    pub slow: f64,
    /// By up to minutes.
    pub late: f64,
    /// Storage says that it failed, before or after it did the work.
    pub failed: f64,
    /// Background work, such as a compaction, takes seconds, so that other changes overtake it.
    pub stalled: f64,
    /// A process is killed or paused right at a step of the protocol.
    pub struck: f64,
}

/// The time that a message takes one way, where a script measures times.
#[derive(Clone, Copy, Debug)]
pub enum Latency {
    Fixed(Duration),
    /// A round trip takes at least 2 ms, 6 at the median, and about 50 at p99, as between machines whose hosts are busy.
    BusyHosts,
}

pub struct World {
    pub latency: Mutex<Option<Latency>>,
    /// Messages from and to this node take so much longer.
    pub slow_node: Mutex<Option<(&'static str, Duration)>>,
    /// This node gets one record of each of Kafka's partitions in so much time.
    pub narrow_reader: Mutex<Option<(&'static str, Duration)>>,
    pub capacities: capacity::Capacities,
    pub dice: Dice,
    pub weather: Mutex<Weather>,
    /// Cancelled when the faults stop.
    pub calm: CancellationToken,
    /// Cancelled some time later: all that is still on its way arrives.
    pub flushed: CancellationToken,
    /// From whom to whom nothing gets through.
    pub cuts: Mutex<BTreeSet<(&'static str, &'static str)>>,
    /// How often each thing of interest has happened, to show what the seeds cover.
    pub tally: Mutex<BTreeMap<&'static str, u64>>,
    /// What every wall clock is wrong by, beside its own skew.
    pub clock_error: AtomicI64,
    scheduler: Scheduler,
    /// The true time at `began`.
    pub origin: Millis,
    began: Instant,
}

impl World {
    pub fn new(dice: Dice, origin: Millis) -> Arc<Self> {
        Arc::new(Self {
            latency: Mutex::default(),
            slow_node: Mutex::default(),
            narrow_reader: Mutex::default(),
            capacities: Default::default(),
            dice,
            weather: Mutex::default(),
            calm: CancellationToken::new(),
            flushed: CancellationToken::new(),
            cuts: Mutex::default(),
            tally: Mutex::default(),
            clock_error: AtomicI64::default(),
            scheduler: Scheduler::default(),
            origin,
            began: Instant::now(),
        })
    }

    pub fn elapsed(&self) -> Duration {
        self.began.elapsed()
    }

    /// The true time, which no node knows.
    pub fn now(&self) -> Millis {
        self.origin + self.elapsed().as_millis() as Millis
    }

    pub fn count(&self, what: &'static str) {
        *self.tally.lock().entry(what).or_default() += 1;
    }

    fn happens(&self, what: &'static str, chance: impl Fn(&Weather) -> f64) -> bool {
        let happens = self.dice.chance(chance(&self.weather.lock()));
        if happens {
            self.count(what);
        }
        happens
    }

    pub fn is_cut(&self, from: &'static str, to: &'static str) -> bool {
        self.cuts.lock().contains(&(from, to))
    }

    /// Waits for as long as a fault lasts: `length`, or until the faults stop.
    pub async fn endure(&self, length: Duration) {
        self.calm.run_until_cancelled(sleep(length)).await;
    }

    /// The time that a message or a write takes on its way.
    async fn travel(&self, may_be_late: bool) {
        let latency = *self.latency.lock();
        if let Some(latency) = latency {
            let millis = || 1.5 / ((1 + self.dice.below(10_000)) as f64 / 10_000.0).powf(0.65);
            sleep(if let Latency::Fixed(time) = latency { time } else { ms(millis() as u64) }).await;
        } else if may_be_late && self.happens("late by seconds or minutes", |weather| weather.late) {
            self.flushed.run_until_cancelled(sleep(self.dice.duration(1_000, 180_000))).await;
        } else if self.happens("slow", |weather| weather.slow) {
            sleep(self.dice.duration(5, 700)).await;
        } else if let millis @ 1.. = self.dice.below(3) {
            sleep(ms(millis)).await;
        }
    }

    /// Sometimes kills or pauses one of the processes that are in the middle of a step.
    fn strike(&self, involved: &[&Arc<Process>], is_step: impl FnOnce() -> bool) {
        if self.dice.chance(self.weather.lock().struck) && is_step() {
            let victim = *self.dice.pick(involved);
            if victim.is_node() && self.dice.chance(0.6) {
                self.count("killed at a step");
                victim.kill();
            } else if victim.is_node() {
                self.count("paused at a step");
                victim.pause(self.dice.duration(100, 40_000));
            }
        }
    }

    /// Starts a task that no fault touches.
    pub fn start(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) {
        self.outside().spawn(Box::pin(task));
    }
}

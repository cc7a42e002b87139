//! Nodes and stores that can do only so much, for scripts about overload. Without a limit, work takes no time and no dice.

use super::World;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{sync::Semaphore, time::sleep};

/// By the name of a node or a store: the mean time that a request takes there, and the queue for its one core or link.
/// Beside those is the length of a queue at which a node refuses scans, or zero.
#[derive(Default)]
pub struct Capacities(Mutex<BTreeMap<&'static str, (Duration, Arc<Semaphore>)>>, AtomicUsize);

impl Capacities {
    pub fn limit(&self, name: &'static str, mean_time: Duration) {
        self.0.lock().insert(name, (mean_time, Semaphore::new(1).into()));
    }

    /// Changes the time of further requests, and keeps the queue.
    pub fn slow_down(&self, name: &str, mean_time: Duration) {
        self.0.lock().get_mut(name).expect("it is limited").0 = mean_time;
    }

    pub fn refuse_at(&self, queued: usize) {
        self.1.store(queued, Relaxed);
    }

    /// Each request that waits holds the queue.
    pub(super) fn is_full(&self, name: &str) -> bool {
        let most = self.1.load(Relaxed);
        most > 0 && self.0.lock().get(name).is_some_and(|(_, queue)| Arc::strong_count(queue) > most)
    }

    pub fn lift(&self, name: &str) {
        self.0.lock().remove(name);
    }

    pub(super) fn is_limited(&self, name: &str) -> bool {
        self.0.lock().contains_key(name)
    }
}

impl World {
    /// Waits for all that came before it at `name`. If it `is_work`, it then takes from half to one and a half of the mean time.
    pub(super) async fn queue_at(&self, name: &str, is_work: bool) {
        let Some((mean_time, queue)) = self.capacities.0.lock().get(name).cloned() else { return };
        let _turn = queue.acquire().await;
        if is_work {
            sleep(mean_time * (50 + self.dice.below(101) as u32) / 100).await;
        }
    }
}

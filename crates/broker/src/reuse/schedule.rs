//! The cached windows that wait for one kind of background work.

use super::window::Window;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::time::{Instant, sleep};

/// There may be one entry for this many bytes of the cache. Further windows get no background work.
const CACHE_BYTES_PER_ENTRY: u64 = 4_096;

pub(super) type SharedWindow = Arc<tokio::sync::Mutex<Window>>;

#[derive(Default)]
struct Queue {
    /// By the time at which they are due, and then in the order of their arrival.
    windows: BTreeMap<(Instant, u64), Weak<tokio::sync::Mutex<Window>>>,
    arrivals: u64,
}

pub(super) struct Schedule {
    queue: Mutex<Queue>,
    capacity: usize,
}

impl Schedule {
    pub fn new(cache_bytes: u64) -> Self {
        Self { queue: Mutex::default(), capacity: (cache_bytes / CACHE_BYTES_PER_ENTRY) as usize }
    }

    /// Returns whether there was room.
    pub fn add(&self, due: Instant, window: &SharedWindow) -> bool {
        let Queue { windows, arrivals } = &mut *self.queue.lock();
        let has_room = windows.len() < self.capacity;
        if has_room {
            *arrivals += 1;
            windows.insert((due, *arrivals), Arc::downgrade(window));
        }
        has_room
    }

    pub fn is_late_by(&self, delay: Duration) -> bool {
        self.queue.lock().windows.keys().next().is_some_and(|(due, _)| due.elapsed() >= delay)
    }

    /// Waits until a window that is still cached is due, and takes it out. It looks one to four times in each `tick`.
    pub async fn next(&self, tick: Duration) -> SharedWindow {
        let take_due =
            || Some(self.queue.lock().windows.first_entry().filter(|it| it.key().0 <= Instant::now())?.remove());
        loop {
            match std::iter::from_fn(take_due).find_map(|window| window.upgrade()) {
                Some(window) => return window,
                None => {
                    let first = self.queue.lock().windows.keys().next().map(|(due, _)| *due);
                    sleep(first.map_or(tick, |due| (due - Instant::now()).clamp(tick / 4, tick))).await;
                }
            }
        }
    }
}

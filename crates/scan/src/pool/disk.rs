//! A node's disk, as its scans share it: the threads that wait for it, and the admission of scans by the bytes that they
//! must read from it. See journal/paged-reads.md.

use super::activity::Activity;
use crate::ScanError;
use baton_segment::Urgency;
use baton_types::{cpu_usage, lower_priority};
use parking_lot::{Condvar, Mutex};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

/// The most reader threads for dashboards, and for other queries. Each keeps many requests in flight, so few fill a disk, and
/// each costs about 10 MB of the allocator's memory. They start only when they are needed.
const READERS: usize = 8;
/// The readers of other queries than dashboards run at the priority of cheap scans.
const QUERY_NICENESS: i32 = 5;
/// A scan is refused if other scans' reads would hold it up for longer than this.
const MOST_WAIT: Duration = Duration::from_secs(8);
/// Once the disk has had a backlog for this long without a break, it is overloaded, and only a short wait is allowed. Longer
/// queues would get no more done, and would fill the memory and the brokers' places.
const BURST: Duration = Duration::from_secs(5);
const MOST_WAIT_IN_OVERLOAD: Duration = Duration::from_secs(1);
/// The disk's speed is judged by between half of this time of reading and all of it.
const SPEED_WINDOW: Duration = Duration::from_secs(10);
/// Less reading than this says too little about the disk.
const LEAST_READING: Duration = Duration::from_millis(200);

type Task = Box<dyn FnOnce() + Send>;

/// Threads that run tasks in order of arrival.
#[derive(Default)]
struct Readers {
    waiting: Mutex<Waiting>,
    filled: Condvar,
}

#[derive(Default)]
struct Waiting {
    tasks: VecDeque<Task>,
    threads: usize,
    idle: usize,
    closed: bool,
}

impl Readers {
    fn serve(&self) {
        let mut waiting = self.waiting.lock();
        while !waiting.closed {
            if let Some(task) = waiting.tasks.pop_front() {
                parking_lot::MutexGuard::unlocked(&mut waiting, task);
            } else {
                waiting.idle += 1;
                self.filled.wait(&mut waiting);
                waiting.idle -= 1;
            }
        }
    }
}

/// What scans have read and have yet to read.
#[derive(Default)]
struct Load {
    /// The bytes that each scan is expected to read still, by its number.
    unread: BTreeMap<u64, u64>,
    scans: u64,
    /// Since when there have been several of those.
    behind_since: Option<Instant>,
    /// The disk has lately given so many bytes, in so much time in which it had work.
    bytes: u64,
    busy: Duration,
    last_read: Option<Instant>,
}

impl Load {
    fn note_read(&mut self, bytes: u64, began: Instant, now: Instant) {
        self.busy += now - self.last_read.replace(now).map_or(began, |last| last.max(began));
        self.bytes += bytes;
        if self.busy > SPEED_WINDOW {
            (self.bytes, self.busy) = (self.bytes / 2, self.busy / 2);
        }
    }

    /// How long the others would hold up a scan of `bytes`. Scans share the disk evenly, so none takes more from it than that.
    fn wait_of(&self, scan: u64, bytes: u64) -> Duration {
        let ahead: u64 = self.unread.iter().filter(|it| *it.0 != scan).map(|(_, unread)| bytes.min(*unread)).sum();
        if self.busy < LEAST_READING {
            Duration::ZERO
        } else {
            self.busy.mul_f64(ahead as f64 / self.bytes.max(1) as f64)
        }
    }
}

/// The reader threads, which end when this is dropped, and the load on the disk.
pub(super) struct Disk {
    for_dashboards: Arc<Readers>,
    for_queries: Arc<Readers>,
    activity: Arc<Activity>,
    load: Mutex<Load>,
}

impl Disk {
    pub fn new(activity: &Arc<Activity>) -> Self {
        let (for_dashboards, for_queries, load) = Default::default();
        Self { for_dashboards, for_queries, activity: activity.clone(), load }
    }

    /// Runs a task that may wait for the disk. It must not panic.
    pub fn submit(&self, urgency: Urgency, task: impl FnOnce() + Send + 'static) {
        let (readers, niceness) =
            if urgency == Urgency::Dashboard { (&self.for_dashboards, 0) } else { (&self.for_queries, QUERY_NICENESS) };
        let mut waiting = readers.waiting.lock();
        waiting.tasks.push_back(Box::new(cpu_usage::inherited_call(task)));
        if waiting.tasks.len() > waiting.idle && waiting.threads < READERS {
            waiting.threads += 1;
            let (readers, activity) = (readers.clone(), self.activity.clone());
            baton_types::threads::start("scan-reader", move || {
                lower_priority(niceness);
                activity.add_this_thread();
                readers.serve();
            });
        }
        readers.filled.notify_one();
    }

    /// Records that a reader has got so many bytes since it `began`.
    pub fn note_read(&self, bytes: u64, began: Instant) {
        self.load.lock().note_read(bytes, began, Instant::now());
    }

    /// A number for a scan that may have to read.
    pub fn new_scan(&self) -> u64 {
        let mut load = self.load.lock();
        load.scans += 1;
        load.scans
    }

    /// Fails if the disk is too busy for a scan that is expected to read `bytes`.
    pub fn admit(&self, scan: u64, bytes: u64, now: Instant) -> Result<(), ScanError> {
        let load = self.load.lock();
        let is_overloaded = load.behind_since.is_some_and(|since| now > since + BURST);
        if load.wait_of(scan, bytes) > if is_overloaded { MOST_WAIT_IN_OVERLOAD } else { MOST_WAIT } {
            return Err(ScanError::Overloaded("a node reads its disk as fast as it can; try again".into()));
        }
        Ok(())
    }

    /// Records how much a scan has yet to read. That must be nothing in the end.
    pub fn expect(&self, scan: u64, bytes: u64) {
        let load = &mut *self.load.lock();
        if bytes == 0 {
            load.unread.remove(&scan);
        } else {
            load.unread.insert(scan, bytes);
        }
        // One scan alone is no queue, however long it reads.
        load.behind_since = (load.unread.len() > 1).then(|| load.behind_since.unwrap_or_else(Instant::now));
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        for readers in [&self.for_dashboards, &self.for_queries] {
            readers.waiting.lock().closed = true;
            readers.filled.notify_all();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    #[test]
    fn only_scans_that_others_would_hold_up_for_long_are_refused() {
        let disk = Disk::new(&Arc::default());
        let admit = |bytes, now| {
            let scan = disk.new_scan();
            disk.admit(scan, bytes, now).map(|()| disk.expect(scan, bytes)).map(|()| scan)
        };
        // Two readers have got 250 MB in the same second.
        let (began, now) = (Instant::now(), Instant::now() + Duration::from_secs(1));
        (0..2).for_each(|_| disk.load.lock().note_read(125 * MB, began, now));

        let huge = admit(100_000 * MB, now).unwrap();
        let large: Vec<_> = std::iter::from_fn(|| admit(450 * MB, now).ok()).collect();
        assert_eq!(large.len(), 4);
        assert!(admit(10 * MB, now).is_ok());
        disk.expect(huge, 0);
        assert!(admit(450 * MB, now).is_ok());

        let later = now + 100 * BURST;
        assert!(admit(100 * MB, later).is_err() && admit(10 * MB, later).is_ok());
    }
}

//! Tells scan threads that are slow from those that hang, by what the kernel says of them. The threads cannot report it
//! themselves: one step may be long, and on a busy machine a thread can wait for a core for seconds.

use baton_types::{QueryId, scan::Progress};
use parking_lot::Mutex;
use std::{fs, path::PathBuf, sync::Arc, time::Duration};
use tokio::time::Instant;

/// How long the threads are watched.
const WATCHED_FOR: Duration = Duration::from_millis(100);
/// Questions that come within this time share their looks at the threads. A slow node gets one from every query that waits
/// for it, and a look for each of them took a tenth of its CPU time.
const SHARED_FOR: Duration = Duration::from_millis(25);

/// A pool's threads, and the queries that have a scan in it.
#[derive(Default)]
pub(super) struct Activity {
    /// Each thread's `stat` file. There are none but on Linux.
    threads: Mutex<Vec<PathBuf>>,
    /// Once for each scan.
    queries: Mutex<Vec<QueryId>>,
    last_look: Mutex<Option<Look>>,
}

/// A sample of each thread.
#[derive(Clone)]
struct Look {
    at: Instant,
    threads: Arc<[Sample]>,
}

/// Counts a query as being scanned until this is dropped. See [`super::Pool::scanning`].
pub struct Scanning(Arc<Activity>, QueryId);

impl Drop for Scanning {
    fn drop(&mut self) {
        let mut queries = self.0.queries.lock();
        if let Some(position) = queries.iter().position(|query| *query == self.1) {
            queries.swap_remove(position);
        }
    }
}

impl Activity {
    pub fn add_this_thread(&self) {
        if let Ok(thread) = fs::read_link("/proc/thread-self") {
            self.threads.lock().push(PathBuf::from("/proc").join(thread).join("stat"));
        }
    }

    pub fn scanning(self: &Arc<Self>, query: QueryId) -> Scanning {
        self.queries.lock().push(query);
        Scanning(self.clone(), query)
    }

    pub async fn progress(&self, query: QueryId) -> Progress {
        let has_scan = || self.queries.lock().contains(&query);
        let (had_scan, before) = (has_scan(), self.look(|at| at.elapsed() < SHARED_FOR));
        tokio::time::sleep(WATCHED_FOR).await;
        let after = self.look(|at| at >= before.at + WATCHED_FOR);
        let get_on = get_on(&before.threads, &after.threads);
        match (had_scan, has_scan()) {
            (true, _) | (_, true) if get_on => Progress::Working,
            (true, true) if !before.threads.is_empty() => Progress::Stuck,
            _ => Progress::Idle,
        }
    }

    /// The last look if its time `will_do`, or else a new one.
    fn look(&self, will_do: impl Fn(Instant) -> bool) -> Look {
        let mut last = self.last_look.lock();
        last.take_if(|look| !will_do(look.at));
        let look = || {
            let read = |path| Sample::parse(&fs::read_to_string(path).ok()?);
            let threads = self.threads.lock().iter().map(|path| read(path).unwrap_or_default()).collect();
            Look { at: Instant::now(), threads }
        };
        last.get_or_insert_with(look).clone()
    }
}

/// What the kernel says of one thread.
#[derive(Clone, Copy, Default)]
struct Sample {
    state: char,
    /// Its major faults plus its ticks of CPU time.
    work: u64,
}

impl Sample {
    /// The fields are in proc_pid_stat(5).
    fn parse(stat: &str) -> Option<Self> {
        let fields: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
        let work = [9, 11, 12].into_iter().map(|at| fields.get(at)?.parse::<u64>().ok()).sum::<Option<_>>()?;
        Some(Self { state: fields.first()?.chars().next()?, work })
    }
}

/// Whether some thread has worked or wants a core, and none has been stopped or waiting for the disk all the while.
fn get_on(before: &[Sample], after: &[Sample]) -> bool {
    let mut threads = before.iter().zip(after);
    let is_blocked = |it: &Sample| matches!(it.state, 'D' | 'T' | 't');
    !threads.clone().any(|(before, after)| is_blocked(before) && is_blocked(after) && before.work == after.work)
        && threads.any(|(before, after)| before.state == 'R' || after.state == 'R' || before.work != after.work)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn questions_that_come_together_share_their_looks() {
        let activity = Activity::default();
        activity.add_this_thread();
        let last_look = || activity.last_look.lock().clone().unwrap();
        let ask = async |delay| {
            tokio::time::sleep(delay).await;
            activity.progress(QueryId(1)).await;
            last_look()
        };
        let (first, second, later) = tokio::join!(ask(Duration::ZERO), ask(SHARED_FOR / 2), ask(2 * SHARED_FOR));
        assert!(Arc::ptr_eq(&first.threads, &second.threads));
        assert_eq!(later.at, first.at + 2 * SHARED_FOR);
    }

    #[test]
    fn threads_that_wait_for_a_core_or_a_slow_disk_get_on_and_those_that_hang_do_not() {
        let sample = |(state, faults): &(char, u64)| {
            Sample::parse(&format!("7 (scan (a) b) {state} 1 1 1 0 -1 64 900 0 {faults} 0 30 2 0 0")).unwrap()
        };
        let judge =
            |before: [_; 2], after: [_; 2]| get_on(&before.each_ref().map(sample), &after.each_ref().map(sample));
        assert!(judge([('R', 0), ('S', 0)], [('R', 0), ('S', 0)]));
        assert!(judge([('D', 0), ('S', 0)], [('D', 5), ('S', 0)]));
        assert!(!judge([('S', 0), ('S', 0)], [('S', 0), ('S', 0)]));
        assert!(!judge([('t', 0), ('t', 0)], [('t', 0), ('t', 0)]));
        assert!(!judge([('D', 0), ('R', 0)], [('D', 0), ('R', 5)]));
    }
}

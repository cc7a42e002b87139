//! Tells scan threads that are slow from those that hang, by what the kernel says of them. The threads cannot report it
//! themselves: one step may be long, and on a busy machine a thread can wait for a core for seconds.

use baton_types::{QueryId, scan::Progress};
use parking_lot::Mutex;
use std::{fs, path::PathBuf, sync::Arc, time::Duration};

/// How long the threads are watched.
const WATCHED_FOR: Duration = Duration::from_millis(100);

/// A pool's threads, and the queries that have a scan in it.
#[derive(Default)]
pub(super) struct Activity {
    /// Each thread's `stat` file. There are none but on Linux.
    threads: Mutex<Vec<PathBuf>>,
    /// Once for each scan.
    queries: Mutex<Vec<QueryId>>,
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
        let (had_scan, before) = (has_scan(), self.sample());
        tokio::time::sleep(WATCHED_FOR).await;
        let get_on = get_on(&before, &self.sample());
        match (had_scan, has_scan()) {
            (true, _) | (_, true) if get_on => Progress::Working,
            (true, true) if !before.is_empty() => Progress::Stuck,
            _ => Progress::Idle,
        }
    }

    fn sample(&self) -> Vec<Sample> {
        let read = |path| Sample::parse(&fs::read_to_string(path).ok()?);
        self.threads.lock().iter().map(|path| read(path).unwrap_or_default()).collect()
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

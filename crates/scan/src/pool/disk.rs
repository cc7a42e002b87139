//! Notices when scans wait for a disk that is at its limit, and then lets fewer expensive ones read at once.
//!
//! Files are mapped, so a read is a page fault, and the disk serves those in order of arrival, whatever a thread's
//! priority. Only a short queue lets a dashboard's few pages pass. See journal/scheduling.md.

use crate::ScanError;
use baton_types::ThreadUsage;
use parking_lot::Mutex;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

/// The disk's speed is judged this often.
const PERIOD: Duration = Duration::from_millis(100);
/// A period with fewer major page faults says too little about the disk.
const FEWEST_FAULTS: u64 = 20;
/// An SSD takes longer for a fault only if it has a queue.
const SLOW_FAULT: Duration = Duration::from_micros(700);
/// A limit on the threads expires this long after it was last set.
const VERDICT_LIFETIME: Duration = Duration::from_secs(5);
/// A scan counts as long if it is estimated to take more than this. Estimates do not know which pages are in memory, so
/// it also counts as long once it has run for more than this.
pub(super) const LONG_SCAN_TIME: Duration = Duration::from_millis(250);
/// How many long scans may run for each thread that may read the disk. With more they would all miss their deadlines,
/// and short scans would wait behind them.
const LONG_SCANS: usize = 2;

/// A permit that each long scan holds. The reference count says how many there are.
pub(super) type LongScanPermit = Arc<()>;

/// Limits the expensive threads and the long scans while the disk is slow.
pub(super) struct DiskThrottle {
    permits: LongScanPermit,
    threads: usize,
    /// Whether there is a verdict. Reading this avoids the lock while all data is in memory.
    judged: AtomicBool,
    state: Mutex<State>,
}

struct State {
    since: Instant,
    /// The usage of the time slices since then that had major page faults.
    used: ThreadUsage,
    took: Duration,
    /// When the disk was last judged, and how many expensive threads may read it.
    verdict: Option<(Instant, usize)>,
}

impl DiskThrottle {
    pub fn new(threads: usize) -> Self {
        let state = State { since: Instant::now(), used: ThreadUsage::default(), took: Duration::ZERO, verdict: None };
        Self { permits: LongScanPermit::default(), threads, judged: AtomicBool::new(false), state: Mutex::new(state) }
    }

    /// Records one time slice. The limit on threads is halved after a period of slow faults, and grows by one after a
    /// period of quick ones.
    pub fn note(&self, used: ThreadUsage, took: Duration, now: Instant) {
        if used.major_faults == 0 {
            return;
        }
        let before = self.thread_limit(now);
        let mut state = self.state.lock();
        state.used =
            ThreadUsage { cpu: state.used.cpu + used.cpu, major_faults: state.used.major_faults + used.major_faults };
        state.took += took;
        if now < state.since + PERIOD {
            return;
        }
        let ThreadUsage { cpu, major_faults } = std::mem::take(&mut state.used);
        let took = std::mem::take(&mut state.took);
        state.since = now;
        let is_slow = took.saturating_sub(cpu) > SLOW_FAULT * major_faults as u32;
        if major_faults >= FEWEST_FAULTS && (is_slow || before.is_some()) {
            let threads = before.unwrap_or(self.threads);
            let threads = if is_slow { threads.div_ceil(2) } else { self.threads.min(threads + 1) };
            state.verdict = Some((now, threads));
            self.judged.store(true, Relaxed);
        }
    }

    /// Whether a limit is in force. This reads no clock while all data is in memory.
    pub fn is_slow(&self) -> bool {
        self.judged.load(Relaxed) && self.thread_limit(Instant::now()).is_some()
    }

    /// Gives a permit to a long scan, unless the disk is slow and has enough of them.
    pub fn permit(&self) -> Result<LongScanPermit, ScanError> {
        if self
            .thread_limit(Instant::now())
            .is_some_and(|threads| Arc::strong_count(&self.permits) > threads * LONG_SCANS)
        {
            return Err(ScanError::Overloaded("a node reads its disk as fast as it can; try again".into()));
        }
        Ok(self.permits.clone())
    }

    /// How many expensive threads may run. Returns `None`, for no limit, unless the disk has been slow and scans have
    /// gone on reading it since.
    pub fn thread_limit(&self, now: Instant) -> Option<usize> {
        let mut state = self.judged.load(Relaxed).then(|| self.state.lock())?;
        state.verdict.take_if(|(at, _)| now > *at + VERDICT_LIFETIME);
        self.judged.store(state.verdict.is_some(), Relaxed);
        state.verdict.map(|(_, threads)| threads)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_faults_take_threads_away_and_quick_ones_or_none_bring_them_back() {
        let (disk, mut now) = (DiskThrottle::new(8), Instant::now());
        let mut after = |major_faults| {
            now += 2 * PERIOD;
            disk.note(ThreadUsage { cpu: PERIOD / 10, major_faults }, PERIOD, now);
            disk.thread_limit(now)
        };
        assert_eq!([5, 1_000].map(&mut after), [None, None]);
        assert_eq!([30, 30, 30, 30, 1_000].map(&mut after), [4, 2, 1, 1, 2].map(Some));
        let permits: Vec<_> = std::iter::from_fn(|| disk.permit().ok()).collect();
        assert_eq!(permits.len(), 2 * LONG_SCANS);
        assert_eq!(disk.thread_limit(now + 2 * VERDICT_LIFETIME), None);
    }
}

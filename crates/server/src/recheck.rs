//! Bounds how long queries can be answered from bytes that rotted after they were checked.
//!
//! A scan trusts a column of a mapped file once it has been checked. Every column that a scan has used is therefore
//! compared with its checksum again soon afterwards. If that fails, the copy is replaced. Each reply names the round
//! that will check what it read, and a broker keeps a partial only if that round finds no damage. See journal/rot.md.

use crate::segment_cache::{MappedSegment, SegmentCache};
use baton_types::{Budget, Env, EnvExt, Reservation};
use baton_wire::{AwaitRecheck, RecheckId, Rechecked};
use parking_lot::Mutex;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};
use tokio::{
    sync::{Notify, watch},
    time::timeout,
};

/// Rounds are spaced so that they take at most this share of the server's threads, by their measured CPU time. Beside
/// scans that fill the memory's bandwidth, checksums are several times slower than on an idle machine.
const CPU_SHARE: f64 = 0.005;

/// What scans are doing with an open file.
#[derive(Default)]
pub struct Usage {
    running_scans: AtomicU32,
    /// Whether the file is in the list of [`Recheck`].
    awaits_recheck: AtomicBool,
}

/// While this lives, a recheck does not settle the file's columns, since the scan may read them again afterwards.
pub struct Scanning<'a>(&'a Usage);

impl<'a> Scanning<'a> {
    pub fn begin(mapped: &'a MappedSegment) -> Self {
        mapped.usage.running_scans.fetch_add(1, SeqCst);
        Self(&mapped.usage)
    }
}

impl Drop for Scanning<'_> {
    fn drop(&mut self) {
        self.0.running_scans.fetch_sub(1, SeqCst);
    }
}

/// The files that await a recheck, and the progress of the rounds. The rounds form a *series*, and a new series begins
/// whenever damage is found, which tells brokers to drop what the old one had not confirmed.
pub struct Recheck {
    /// The files that have been scanned since their last recheck. They stay here even if they are released meanwhile.
    scanned: Mutex<Vec<(Arc<MappedSegment>, Reservation)>>,
    /// The memory for the metadata of those files. When it runs out, the recheck comes early, and scans wait for it.
    room: Budget,
    is_full: Notify,
    rounds_begun: AtomicU64,
    /// The last round that has ended, in the current series.
    ended: watch::Sender<RecheckId>,
}

impl Recheck {
    pub fn new(metadata_bytes: u64, series: u64) -> Self {
        let (scanned, is_full, rounds_begun) = Default::default();
        let ended = watch::Sender::new(RecheckId { series, round: 0 });
        Self { scanned, room: Budget::new(metadata_bytes), is_full, rounds_begun, ended }
    }

    /// Lists a file for the next round. Call this after a scan has read the file, and before its result is used.
    pub async fn note(&self, mapped: &Arc<MappedSegment>) {
        if mapped.usage.awaits_recheck.load(SeqCst) {
            return;
        }
        let bytes = mapped.segment.metadata_bytes();
        let (memory, waited) = match self.room.try_reserve(bytes) {
            Some(memory) => (memory, false),
            None => {
                self.is_full.notify_one();
                (self.room.reserve(bytes).await, true)
            }
        };
        // The flag is set under the lock, so that a round which begins after another scan has seen the flag finds the
        // file in the list.
        let mut scanned = self.scanned.lock();
        if !mapped.usage.awaits_recheck.swap(true, SeqCst) {
            scanned.push((mapped.clone(), memory));
        }
        if waited && self.room.available() < bytes {
            // Others may still be waiting for what this one has taken.
            self.is_full.notify_one();
        }
    }

    /// The current series. Read it before a scan opens its files, so that damage which is found during the scan counts
    /// against it.
    pub fn series(&self) -> u64 {
        self.ended.borrow().series
    }

    /// By the end of this round, every file that has been noted so far will have been checked.
    pub fn next_round(&self) -> u64 {
        self.rounds_begun.load(SeqCst) + 1
    }

    /// Waits a bounded time for a round to end, and says what it found.
    pub async fn outcome(&self, id: RecheckId) -> Rechecked {
        let mut ended = self.ended.subscribe();
        let is_decided = |ended: &RecheckId| ended.series != id.series || ended.round >= id.round;
        match timeout(AwaitRecheck::LONGEST_WAIT, ended.wait_for(is_decided)).await {
            Err(_) => Rechecked::NotYet,
            Ok(Ok(ended)) if ended.series == id.series => Rechecked::Intact,
            Ok(_) => Rechecked::Unconfirmed,
        }
    }

    pub async fn run(
        self: Arc<Self>,
        env: Arc<dyn Env>,
        segment_cache: Arc<SegmentCache>,
        interval: Duration,
        threads: usize,
    ) {
        let mut pause = interval;
        loop {
            _ = timeout(pause, self.is_full.notified()).await;
            let mut this = RecheckId { series: self.series(), round: self.rounds_begun.fetch_add(1, SeqCst) + 1 };
            let scanned = std::mem::take(&mut *self.scanned.lock());
            if scanned.is_empty() {
                self.ended.send_replace(this);
                pause = interval;
                continue;
            }
            // This does not run on the background threads, where a server that is busy with queries would put it off.
            let clock = env.clone();
            let measured = move || {
                let started = clock.thread_cpu();
                (recheck(scanned), clock.thread_cpu().saturating_sub(started))
            };
            let ((bytes, corrupt), cpu) = env.compute(measured).await;
            for mapped in corrupt {
                let file = mapped.segment.file_ref(mapped.id);
                tracing::error!(file = %file.id, "a copy was damaged while in use; recent answers may have been wrong");
                metrics::counter!("baton_server_rotten_files_total").increment(1);
                segment_cache.suspect(file);
                this.series = env.random();
            }
            self.ended.send_replace(this);
            metrics::counter!("baton_server_rechecked_bytes_total").increment(bytes);
            pause = interval.max(cpu.div_f64(CPU_SHARE * threads as f64));
        }
    }
}

/// Returns the bytes that were checked, and the files that failed.
fn recheck(scanned: Vec<(Arc<MappedSegment>, Reservation)>) -> (u64, Vec<Arc<MappedSegment>>) {
    let (mut bytes, mut corrupt) = (0, Vec::new());
    for (mapped, _memory) in scanned {
        mapped.usage.awaits_recheck.store(false, SeqCst);
        match mapped.segment.recheck(|| mapped.usage.running_scans.load(SeqCst) > 0) {
            Ok(checked) => bytes += checked,
            Err(_) => corrupt.push(mapped),
        }
    }
    (bytes, corrupt)
}

//! Bounds how long queries can be answered from bytes that rotted after they were checked.
//!
//! A scan trusts a column of a mapped file once it has been checked. Every column that a scan has used is therefore
//! compared with its checksum again soon afterwards. If that fails, the copy is replaced, and brokers are told to drop
//! their cached partials, since any of them may include the rotten bytes. See journal/rot.md.

use crate::shelf::{Mapped, Shelf};
use baton_types::{Budget, Env, EnvExt, Reservation};
use parking_lot::Mutex;
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{sync::Notify, time::timeout};

/// For each thread of the server. A core computes checksums about a hundred times as fast, so this costs it 1%.
const BYTES_PER_SECOND: f64 = 100e6;

pub struct Recheck {
    /// The files that have been scanned since their last recheck. They stay here even if they are released meanwhile.
    scanned: Mutex<Vec<(Arc<Mapped>, Reservation)>>,
    /// For their metadata. When it runs out, the recheck comes early, and scans wait for it.
    room: Budget,
    is_full: Notify,
    /// See [`baton_wire::Report::rot_mark`].
    rot_mark: AtomicU64,
}

impl Recheck {
    pub fn new(metadata_bytes: u64) -> Self {
        let (scanned, is_full, rot_mark) = Default::default();
        Self { scanned, room: Budget::new(metadata_bytes), is_full, rot_mark }
    }

    /// Call it after a scan has read the file, and before its result is used.
    pub async fn note(&self, mapped: &Arc<Mapped>) {
        if mapped.awaits_recheck.load(Relaxed) {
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
        if !mapped.awaits_recheck.swap(true, Relaxed) {
            self.scanned.lock().push((mapped.clone(), memory));
        }
        if waited && self.room.available() < bytes {
            // Others may still be waiting for what this one has taken.
            self.is_full.notify_one();
        }
    }

    pub fn rot_mark(&self) -> u64 {
        self.rot_mark.load(Relaxed)
    }

    pub async fn run(self: Arc<Self>, env: Arc<dyn Env>, shelf: Arc<Shelf>, interval: Duration, threads: usize) {
        let mut pause = interval;
        loop {
            _ = timeout(pause, self.is_full.notified()).await;
            let scanned = std::mem::take(&mut *self.scanned.lock());
            if scanned.is_empty() {
                pause = interval;
                continue;
            }
            // Not in the background, where a server that is busy with queries would put it off.
            let (bytes, rotten) = env.compute(move || recheck(scanned)).await;
            for mapped in rotten {
                let file = mapped.segment.file_ref(mapped.id);
                tracing::error!(file = %file.id, "a copy was damaged while in use; recent answers may have been wrong");
                metrics::counter!("baton_server_rotten_files_total").increment(1);
                shelf.suspect(file);
                self.rot_mark.store(env.random(), Relaxed);
            }
            metrics::counter!("baton_server_rechecked_bytes_total").increment(bytes);
            pause = interval.max(Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND / threads as f64));
        }
    }
}

/// Returns the bytes that were checked, and the files that failed.
fn recheck(scanned: Vec<(Arc<Mapped>, Reservation)>) -> (u64, Vec<Arc<Mapped>>) {
    let (mut bytes, mut rotten) = (0, Vec::new());
    for (mapped, _memory) in scanned {
        mapped.awaits_recheck.store(false, Relaxed);
        match mapped.segment.recheck() {
            Ok(checked) => bytes += checked,
            Err(_) => rotten.push(mapped),
        }
    }
    (bytes, rotten)
}

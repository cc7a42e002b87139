//! Keeps this broker's sample of scans, saves it to deep storage, and reads the other brokers'.
//!
//! Each broker has one file, `query-log/TIME-NAME`. It writes a new one and deletes the old, and takes it up again
//! after a restart. Nothing here goes through the catalog, and losing any of it costs only what tuning had learned.

use crate::Broker;
use baton_catalog::{decode, encode};
use baton_storage::StoreError;
use baton_tuning::log::{CacheUse, LoggedScan, importance, thin, uniform};
use baton_types::{EnvExt, Millis};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::{Instant, timeout};

const FOLDER: &str = "query-log";
const STORAGE_TIMEOUT: Duration = Duration::from_secs(20);
/// The scans since the last save may take the log's bytes divided by this.
const FRESH_SHARE: usize = 4;
/// A scan is not logged if it takes more than the log's bytes divided by this.
const LARGEST_SCAN_SHARE: usize = 64;

/// The scans that were sampled since the last save.
#[derive(Default)]
struct Fresh {
    entries: Vec<LoggedScan>,
    bytes: usize,
}

/// What this broker has saved, or is about to.
#[derive(Default)]
struct Saved {
    entries: Arc<Vec<LoggedScan>>,
    /// Whether the file of its last run has been read. Until then none is written, since that would replace it.
    is_restored: bool,
    has_changed: bool,
}

/// The samples of all other brokers as one, and the files that it was made from.
#[derive(Default)]
struct Others {
    paths: Vec<String>,
    entries: Arc<Vec<LoggedScan>>,
}

/// This broker's sample of scans, with a cache of the other brokers' samples.
pub(crate) struct QueryLog {
    broker_name: String,
    max_bytes: usize,
    retention: Millis,
    seed: u64,
    draws: AtomicU64,
    /// The bits of an `f64`. A scan whose importance is below this threshold is sampled with a probability of its
    /// importance divided by the threshold.
    threshold: AtomicU64,
    fresh: Mutex<Fresh>,
    saved: Mutex<Saved>,
    others: tokio::sync::Mutex<Others>,
    /// The wall clock's first reading, and when that was taken.
    started: OnceLock<(Millis, Instant)>,
}

/// A file's broker, and when it was written.
fn parse_path(path: &str) -> Option<(&str, Millis)> {
    let (time, broker) = path.strip_prefix(FOLDER)?.strip_prefix('/')?.split_once('-')?;
    Some((broker, time.parse().ok()?))
}

async fn within_timeout<T>(request: impl Future<Output = Result<T, StoreError>>) -> Result<T, StoreError> {
    let timed_out = |_| StoreError::Failed("deep storage does not answer".into());
    timeout(STORAGE_TIMEOUT, request).await.map_err(timed_out)?
}

impl QueryLog {
    pub fn new(broker_name: &str, max_bytes: usize, retention: Duration, seed: u64) -> Self {
        // A node's name may hold characters that a path may not.
        let broker_name = format!("{:016x}", xxhash_rust::xxh3::xxh3_64(broker_name.as_bytes()));
        let (draws, threshold, fresh, saved, others, started) = Default::default();
        let retention = retention.as_millis() as Millis;
        Self { broker_name, max_bytes, retention, seed, draws, threshold, fresh, saved, others, started }
    }

    fn draw(&self) -> u64 {
        self.draws.fetch_add(1, Relaxed)
    }

    /// Offers a scan to the sample. Under load most are passed over, without taking a lock or calling `entry`. The
    /// argument of `entry` is the number of scans that the entry stands for.
    pub fn record(&self, cache: CacheUse, cpu_us: u64, entry: impl FnOnce(f64) -> LoggedScan) {
        let probability = (importance(cache, cpu_us) / f64::from_bits(self.threshold.load(Relaxed))).min(1.0);
        if uniform(self.seed, self.draw()) >= probability {
            return;
        }
        let entry = entry(1.0 / probability);
        let (bytes, now) = (entry.estimated_bytes(), entry.at);
        if bytes > self.max_bytes / LARGEST_SCAN_SHARE {
            return;
        }
        let mut fresh = self.fresh.lock();
        fresh.entries.push(entry);
        fresh.bytes += bytes;
        if fresh.bytes > self.max_bytes / FRESH_SHARE {
            fresh.bytes /= 2;
            let Fresh { entries, bytes } = &mut *fresh;
            self.threshold.store(thin(entries, *bytes, now, self.seed ^ self.draw()).to_bits(), Relaxed);
        }
    }

    /// Tells whether a time is further from now than entries are kept, both by the wall clock and by the time that has
    /// been measured since this broker started. So a leap of the wall clock deletes nothing.
    fn is_outlived(&self, broker: &Broker) -> impl Fn(Millis) -> bool + Send + use<> {
        let (wall, retention) = (broker.env.now(), self.retention as u64);
        let (first_reading, taken) = *self.started.get_or_init(|| (wall, Instant::now()));
        let measured = first_reading.saturating_add(taken.elapsed().as_millis() as Millis);
        move |time| wall.abs_diff(time) >= retention && measured.abs_diff(time) >= retention
    }

    /// Whether an entry may still be kept: it is not too old, and its table has not been dropped.
    fn is_kept(&self, broker: &Broker) -> impl Fn(&LoggedScan) -> bool + Send + use<> {
        let (catalog, is_outlived) = (broker.newest(), self.is_outlived(broker));
        move |entry| !is_outlived(entry.at) && catalog.tables.contains_key(&entry.table)
    }

    /// One sample from two, within the log's bytes.
    async fn merge(&self, broker: &Broker, old: Arc<Vec<LoggedScan>>, new: Vec<LoggedScan>) -> Arc<Vec<LoggedScan>> {
        let (is_kept, max_bytes, now, seed) =
            (self.is_kept(broker), self.max_bytes, broker.env.now(), self.seed ^ self.draw());
        let merge = move || {
            let mut entries: Vec<_> = old.iter().cloned().chain(new).filter(is_kept).collect();
            thin(&mut entries, max_bytes, now, seed);
            Arc::new(entries)
        };
        broker.env.background(merge).await
    }

    /// The entries of a file. One that is damaged has none.
    async fn load(&self, broker: &Broker, path: &str) -> Result<Vec<LoggedScan>, StoreError> {
        let bytes = within_timeout(broker.deep.get(path)).await?;
        let decoded = broker.env.background(move || decode(&bytes)).await;
        Ok(decoded
            .inspect_err(|error| tracing::warn!(path, %error, "skipping a file of the query log"))
            .unwrap_or_default())
    }

    /// Moves the fresh scans into the sample, and writes that if it has changed. One task calls this, again and again.
    pub async fn save(&self, broker: &Broker) -> Result<(), StoreError> {
        let (old, fresh) = (self.saved.lock().entries.clone(), self.fresh.lock().entries.len());
        if fresh > 0 || !old.iter().all(self.is_kept(broker)) {
            let Fresh { entries, .. } = std::mem::take(&mut *self.fresh.lock());
            // The rate may have fallen. If it has not, the threshold is soon raised again.
            self.threshold.store((f64::from_bits(self.threshold.load(Relaxed)) / 4.0).to_bits(), Relaxed);
            // Readers see the fresh scans meanwhile too.
            let all = Arc::new([&old[..], &entries].concat());
            self.saved.lock().entries = all.clone();
            let merged = self.merge(broker, all, Vec::new()).await;
            let mut saved = self.saved.lock();
            (saved.entries, saved.has_changed) = (merged, true);
        }
        if self.saved.lock().is_settled() {
            return Ok(());
        }

        let paths = within_timeout(broker.deep.list(FOLDER)).await?;
        let own: Vec<_> =
            paths.iter().filter(|path| parse_path(path).is_some_and(|it| it.0 == self.broker_name)).collect();
        if !self.saved.lock().is_restored {
            if let Some(newest) = own.last() {
                let (restored, since) = (self.load(broker, newest).await?, self.saved.lock().entries.clone());
                let has_lapsed = !restored.iter().all(self.is_kept(broker));
                let merged = self.merge(broker, since, restored).await;
                let mut saved = self.saved.lock();
                (saved.entries, saved.has_changed) = (merged, saved.has_changed || has_lapsed);
            }
            self.saved.lock().is_restored = true;
        }
        if self.saved.lock().is_settled() {
            return Ok(());
        }

        // The names must ascend even if the clock does not.
        let last_written = own.last().and_then(|path| parse_path(path)).map_or(0, |(_, time)| time);
        let path = format!("{FOLDER}/{:015}-{}", broker.env.now().max(last_written + 1), self.broker_name);
        let entries = self.saved.lock().entries.clone();
        if !entries.is_empty() {
            let bytes = broker.env.background(move || encode(&entries)).await;
            within_timeout(broker.deep.create(&path, bytes)).await?;
        }
        for old in own {
            within_timeout(broker.deep.delete(old)).await?;
        }
        self.saved.lock().has_changed = false;
        Ok(())
    }

    /// Deletes the files that no broker has renewed for as long as entries are kept: those of brokers that are gone.
    pub async fn delete_abandoned(&self, broker: &Broker) -> Result<(), StoreError> {
        for path in within_timeout(broker.deep.list(FOLDER)).await? {
            if parse_path(&path).is_some_and(|(_, written)| self.is_outlived(broker)(written)) {
                within_timeout(broker.deep.delete(&path)).await?;
            }
        }
        Ok(())
    }

    /// The scans of all brokers. Those of the others are as of their last saves.
    pub async fn read(&self, broker: &Broker) -> Result<Vec<LoggedScan>, StoreError> {
        let others = self.read_others(broker).await?;
        let (saved, fresh) = (self.saved.lock().entries.clone(), self.fresh.lock().entries.clone());
        let is_kept = self.is_kept(broker);
        let gather = move || others.iter().chain(&*saved).cloned().chain(fresh).filter(is_kept).collect();
        Ok(broker.env.background(gather).await)
    }

    async fn read_others(&self, broker: &Broker) -> Result<Arc<Vec<LoggedScan>>, StoreError> {
        /// A broker may replace its file between the listing and the reading, but hardly so often in a row.
        const ATTEMPTS: usize = 4;
        let mut others = self.others.lock().await;
        let mut attempt = 1;
        loop {
            let listed = within_timeout(broker.deep.list(FOLDER)).await?;
            let newest: BTreeMap<_, _> = listed.iter().filter_map(|path| Some((parse_path(path)?.0, path))).collect();
            let is_restored = self.saved.lock().is_restored;
            let foreign = newest.into_iter().filter(|(name, _)| *name != self.broker_name || !is_restored);
            let paths: Vec<_> = foreign.map(|(_, path)| path.clone()).collect();
            if paths != others.paths {
                match self.load_all(broker, &paths).await {
                    Ok(entries) => *others = Others { paths, entries },
                    Err(StoreError::NotFound(_)) if attempt < ATTEMPTS => {
                        attempt += 1;
                        continue;
                    }
                    Err(error) => return Err(error),
                }
            }
            return Ok(others.entries.clone());
        }
    }

    async fn load_all(&self, broker: &Broker, paths: &[String]) -> Result<Arc<Vec<LoggedScan>>, StoreError> {
        let mut entries = Arc::default();
        for path in paths {
            entries = self.merge(broker, entries, self.load(broker, path).await?).await;
        }
        Ok(entries)
    }
}

impl Saved {
    fn is_settled(&self) -> bool {
        self.is_restored && !self.has_changed
    }
}

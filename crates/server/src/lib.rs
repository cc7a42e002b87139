//! The server: it keeps copies of files on its own disk, answers for them, and runs jobs.
//!
//! It has no catalog. It holds what the coordinator tells it to, and reads what a broker names.
//! Its disk is only a cache: whatever is wrong there is thrown away and fetched again. But deep storage can lose a file
//! too, so a good copy of one that is in use is never deleted without a look at the original.

mod answer;
mod compact;
mod extra_copies;
mod file_partials;
mod fragments;
mod job;
mod keyed;
mod ranges;
mod read_through;
mod roll_up;
mod sample;
mod scrub;
mod seal;
mod segment_cache;
mod slow_lane;
mod source;
mod summarise;
mod written;

pub use fragments::FragmentConfig;

use async_trait::async_trait;
use baton_catalog::{Node, Refusal};
use baton_holder::{DeepStore, Exchange, FetchError, KeptPartials, LiveShards, WantedFile};
use baton_scan::Pool;
use baton_storage::Store;
use baton_types::{Budget, Env, EnvExt, Epoch};
use baton_wire::{
    CallError, CheckOriginal, CopyAhead, Handler, Hold, Inventory, Leader, Ping, Release, Report, Request, RunFragment,
    RunJob, Transport, VerifyOriginals, answer,
};
use bytes::Bytes;
use futures::{StreamExt, stream};
use ranges::{CacheSizes, RangeReader};
use segment_cache::{CopyError, SegmentCache};
use source::ReadThroughCache;
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::{sync::Semaphore, time::sleep};

/// Of one request's files, so many are worked on at a time.
const FILES_AT_ONCE: usize = 8;
/// How often extra copies that are idle, or no longer fit, are dropped.
const EXTRA_COPIES_TIDY_INTERVAL: Duration = Duration::from_secs(1);
/// How often the leader's word on deep storage is looked at.
const PRESSURE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The partials of live runs, which are soon dropped, get the memory for those of files divided by this.
const RUN_PARTIALS_SHARE: u64 = 4;
/// How often the caches that hold values in memory are emptied.
const FORGET_INTERVAL: Duration = Duration::from_secs(3_600);

/// A server's settings.
#[derive(Clone, Debug)]
pub struct Config {
    pub node: Node,
    pub coordinators: Vec<String>,
    /// The cores that it plans to use. They decide how much of its jobs runs at once.
    pub threads: usize,
    /// The most files that stay mapped. Linux allows a process 65,530 mappings by default.
    pub open_files: usize,
    /// The memory for the metadata of mapped files. Fewer stay mapped if they have very many columns.
    pub open_file_bytes: u64,
    /// The memory for the files that are being fetched from deep storage, or checked there.
    pub fetch_bytes: u64,
    /// The memory for all jobs together.
    pub job_bytes: u64,
    /// The server is given no more files once it holds this much. Zero is no limit.
    pub capacity_bytes: u64,
    /// The disk space for extra copies of busy files, as far as its own files leave room. They help only while they fit
    /// the page cache.
    pub extra_copy_bytes: u64,
    /// The cache of files and ranges that were read through from deep storage. Scans may have as much again in use.
    pub read_through_bytes: u64,
    /// The memory for finding the winners of tables with a key.
    pub key_bytes: u64,
    /// The memory for live shards, with their merges. Their oldest rows are dropped to fit.
    pub live_bytes: u64,
    /// The memory for the partials of whole files and live runs that are scanned again and again.
    pub file_partial_bytes: u64,
    /// No partial is kept of a scan that reads fewer rows of a file. At zero, all are that fit.
    pub file_partial_rows: u64,
    /// The cache of those ranges on its disk.
    pub read_through_disk_bytes: u64,
    /// The pace at which files are checked, on this disk and in deep storage.
    pub scrub_bytes_per_second: u64,
    /// How much of its files' originals the scrub reads from deep storage.
    pub deep_scrub_bytes_per_second: u64,
    /// The least time that the scrub takes for a file.
    pub scrub_pause: Duration,
    /// Without this, it takes no part in large joins and windows.
    pub fragments: Option<FragmentConfig>,
}

impl Config {
    pub fn new(node: Node, coordinators: Vec<String>) -> Self {
        Self {
            node,
            coordinators,
            threads: 1,
            open_files: 20_000,
            open_file_bytes: 1 << 30,
            fetch_bytes: 4 << 30,
            job_bytes: 16 << 30,
            capacity_bytes: 0,
            extra_copy_bytes: 64 << 30,
            read_through_bytes: 512 << 20,
            key_bytes: 4 << 30,
            live_bytes: 8 << 30,
            file_partial_bytes: 2 << 30,
            file_partial_rows: 16_384,
            read_through_disk_bytes: 16 << 30,
            scrub_bytes_per_second: 4 << 20,
            deep_scrub_bytes_per_second: 256 << 10,
            scrub_pause: Duration::from_millis(500),
            fragments: None,
        }
    }
}

/// The server role of one node.
pub struct Server {
    env: Arc<dyn Env>,
    leader: Arc<Leader>,
    transport: Arc<dyn Transport>,
    deep: DeepStore,
    pool: Arc<Pool>,
    exchange: Arc<Exchange>,
    segment_cache: Arc<SegmentCache>,
    read_through_cache: ReadThroughCache,
    ranges: RangeReader,
    winners: keyed::WinnerCache,
    live: Arc<LiveShards>,
    file_partials: KeptPartials<file_partials::FileRows>,
    /// The memory for the metadata of the files that scans keep open.
    scanned_metadata: Budget,
    job_memory: Budget,
    fragments: Option<fragments::Fragments>,
    /// Limits how many summaries are built at once.
    summarisers: Semaphore,
    slow_lane: slow_lane::SlowLane,
    /// The highest epoch that a coordinator's request has carried.
    epoch: AtomicU64,
}

impl Server {
    /// Makes a server, and starts its background tasks.
    pub fn start(
        env: Arc<dyn Env>,
        config: Config,
        transport: Arc<dyn Transport>,
        deep: Arc<dyn Store>,
        disk: Arc<dyn Store>,
        pool: Arc<Pool>,
    ) -> Arc<Self> {
        let deep = DeepStore::new(env.clone(), deep);
        let segment_cache = SegmentCache::start(env.clone(), disk.clone(), deep.clone(), &config);
        let reporting = segment_cache.clone();
        let report = move || Report {
            problem: reporting.problem(),
            threads: config.threads as u32,
            job_bytes: config.job_bytes,
            capacity_bytes: config.capacity_bytes,
            extra_copy_bytes: config.extra_copy_bytes,
            stripings: reporting.extra.lock().stripings(),
            ..Report::default()
        };
        let read_through_cache = ReadThroughCache::new(config.read_through_bytes);
        let cache = CacheSizes {
            memory_bytes: read_through_cache.range_cache_bytes(),
            disk_bytes: config.read_through_disk_bytes,
        };
        let leader = Leader::start(&env, transport.clone(), config.coordinators.clone(), config.node.clone(), report);
        for round in [scrub::Round::Copies, scrub::Round::Originals] {
            env.start(scrub::run(env.clone(), segment_cache.clone(), leader.clone(), config.clone(), round));
        }
        let job_memory = Budget::new(config.job_bytes);
        let run_partial_bytes = config.file_partial_bytes / RUN_PARTIALS_SHARE;
        let run_partials = KeptPartials::new(env.clone(), "runs", run_partial_bytes, config.file_partial_rows);
        let server = Arc::new(Self {
            ranges: RangeReader::new(env.clone(), deep.clone(), disk, cache, read_through_cache.room()),
            exchange: Exchange::new(env.clone(), pool.clone(), transport.clone()),
            live: LiveShards::new(env.clone(), transport.clone(), config.live_bytes, run_partials),
            file_partials: KeptPartials::new(
                env.clone(),
                "files",
                config.file_partial_bytes - run_partial_bytes,
                config.file_partial_rows,
            ),
            transport,
            winners: keyed::WinnerCache::new(env.clone(), config.key_bytes, config.capacity_bytes, config.threads),
            leader,
            read_through_cache,
            scanned_metadata: Budget::new(config.open_file_bytes / 2),
            fragments: config.fragments.clone().map(|it| fragments::Fragments::new(it, &job_memory, config.threads)),
            job_memory,
            summarisers: Semaphore::new((config.threads / 2).max(2)),
            slow_lane: slow_lane::SlowLane::new(&config),
            epoch: AtomicU64::default(),
            env,
            deep,
            pool,
            segment_cache,
        });
        server.env.start(server.clone().keep_tidying_extra_copies());
        server.env.start(server.clone().keep_forgetting());
        server.env.start(server.clone().keep_yielding_to_ingestion());
        server
    }

    async fn keep_yielding_to_ingestion(self: Arc<Self>) {
        loop {
            sleep(PRESSURE_CHECK_INTERVAL).await;
            self.deep.set_pressure(self.leader.recent_welcome().map_or(0, |welcome| welcome.store_pressure));
        }
    }

    /// Empties the caches in memory now and then, so that values which have been erased do not live on in them.
    async fn keep_forgetting(self: Arc<Self>) {
        loop {
            sleep(FORGET_INTERVAL).await;
            self.read_through_cache.forget();
            self.ranges.forget();
            self.winners.partials.forget();
            self.file_partials.retain(|_| false);
            self.pool.forget_values();
        }
    }

    async fn keep_tidying_extra_copies(self: Arc<Self>) {
        let mut room = 0;
        loop {
            sleep(EXTRA_COPIES_TIDY_INTERVAL).await;
            self.winners.tidy();
            self.trim_written_files();
            // While no coordinator leads, nothing is added to the disk, so the last figure holds.
            room = self.leader.welcome().map_or(room, |welcome| welcome.extra_copy_bytes);
            let mut extra = self.segment_cache.extra.lock();
            extra.tidy(room);
            metrics::gauge!("baton_server_extra_copy_bytes").set(extra.bytes() as f64);
        }
    }

    /// The memory for all jobs together, from which the parts of loads take theirs.
    pub fn job_memory(&self) -> &Budget {
        &self.job_memory
    }

    pub fn deep(&self) -> &DeepStore {
        &self.deep
    }

    /// Whether the server holds all the files that the catalog says it does.
    pub fn is_ready(&self) -> bool {
        self.leader.welcome().is_some_and(|welcome| welcome.caught_up)
    }

    /// Refuses a coordinator that has been replaced.
    fn check_epoch(&self, epoch: Epoch) -> Result<(), CallError> {
        let welcomed = self.leader.welcome().map_or(0, |welcome| welcome.epoch.0);
        match self.epoch.fetch_max(epoch.0, Ordering::Relaxed).max(welcomed) {
            newest if newest > epoch.0 => Err(Refusal::Stale(format!("epoch {epoch} is over")).into()),
            _ => Ok(()),
        }
    }
}

/// Runs `work` for every file, even if it fails for some, and then returns the first failure.
async fn for_all<T, F>(files: Vec<T>, work: impl Fn(T) -> F) -> Result<(), CallError>
where
    F: Future<Output = Result<(), CopyError>>,
{
    let outcomes: Vec<_> = stream::iter(files).map(work).buffer_unordered(FILES_AT_ONCE).collect().await;
    outcomes.into_iter().collect::<Result<_, _>>().map_err(job::failed)
}

#[async_trait]
impl Handler for Server {
    async fn handle(&self, request: Request) -> Result<Bytes, CallError> {
        match request {
            Request::Ping(_) => answer::<Ping>(()),
            Request::RunScan(scan) => self.run_scan(scan).await,
            Request::PushSlice(slice) => answer::<baton_wire::PushSlice>(self.live.push(slice).await?),
            Request::ListTicks(ticks) => answer::<baton_wire::ListTicks>(self.live.list(ticks)),
            Request::PauseTasks(request) => answer::<baton_wire::PauseTasks>(self.pause_tasks(request).await?),
            Request::RunFragment(request) => answer::<RunFragment>(Box::pin(self.run_fragment(request)).await?),
            Request::RunJob(job) => answer::<RunJob>(self.run_job(job).await?),
            Request::Hold(Hold { turn, epoch, files }) => {
                self.check_epoch(epoch)?;
                answer::<Hold>(
                    for_all(files, |file| self.segment_cache.hold(WantedFile::Exactly(file), (epoch, turn))).await?,
                )
            }
            Request::Release(Release { turn, epoch, incarnation, garbage, spare, leased }) => {
                self.check_epoch(epoch)?;
                if incarnation != self.leader.incarnation {
                    return Err(Refusal::Stale("the server has started again since".into()).into());
                }
                let in_use =
                    spare.into_iter().map(WantedFile::Exactly).chain(leased.into_iter().map(WantedFile::Named));
                let files = garbage.into_iter().map(|id| (id, None)).chain(in_use.map(|it| (it.id(), Some(it))));
                let release = |(id, in_use)| self.segment_cache.release(id, in_use, (epoch, turn));
                answer::<Release>(for_all(files.collect(), release).await?)
            }
            Request::Inventory(Inventory { epoch, empties_cache }) => {
                self.check_epoch(epoch)?;
                self.ranges.set_disk_cache_off(empties_cache).await;
                answer::<Inventory>(self.segment_cache.inventory().await)
            }
            Request::VerifyOriginals(VerifyOriginals { files }) => {
                let repair = |file| async move {
                    self.segment_cache.repair(WantedFile::Exactly(file), std::future::ready(true)).await.map(drop)
                };
                answer::<VerifyOriginals>(for_all(files, repair).await?)
            }
            Request::CheckOriginal(CheckOriginal { file }) => match self.segment_cache.check_original(file).await {
                Ok(()) => answer::<CheckOriginal>(None),
                Err(FetchError::Damaged(damage)) => answer::<CheckOriginal>(Some(damage)),
                Err(FetchError::Unavailable(why)) => Err(CallError::Failed(why)),
            },
            Request::CopyAhead(CopyAhead { file }) => {
                if let Some(copied) = self.segment_cache.start_extra_copy(file) {
                    _ = copied.await;
                }
                answer::<CopyAhead>(())
            }
            other => self.exchange.handle(other).await,
        }
    }
}

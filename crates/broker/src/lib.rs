//! The broker: pins a version, plans, scatters and merges.
//!
//! ```text
//! query ─► pinned ─► reuse ─► gather ─► route ─► servers and ingesters
//!          one version  cached partials  each piece once  by `peers`' health
//! ```

mod any_groups;
mod busy;
mod corrections;
mod delays;
mod door;
mod exchange;
mod former_rows;
mod freshness;
mod gather;
mod grain;
mod key_spread;
mod lease;
mod lookups;
mod memory;
mod outlived;
mod overload;
mod peers;
pub mod phases;
mod pin;
mod pinned;
mod probe;
mod quarantine;
mod quota;
mod readiness;
mod rejects;
mod replay;
mod reuse;
mod rounds;
mod route;
mod rows_gone;
mod shapes;
mod stages;
mod staging;
mod strategy;
mod system;
mod trace;
mod tuning;
mod views;
mod vitals;

use arrow_array::{cast::AsArray, types::Int64Type};
pub use replay::StagedReplay;

use baton_catalog::{Catalog, Node, Op, Receipt, Refusal, Replica, RequestKey, Role, ScanPlan, Table, TableOp};
use baton_log::Log;
use baton_segment::{Rows, Segment};
use baton_storage::Store;
use baton_types::{
    AccountId, Budget, Env, EnvExt, FileId, Intervals, LoadId, Millis, Missing, QueryError, QueryId, SegmentMeta,
    Snapshot, TableId, TableSpec, Version, cpu_usage,
    sample::DrawGenerator,
    scan::{Filter, Scan},
};
use baton_wire::{
    Call, CallError, GetStatus, GetUsage, Handler, Leader, ListAppended, Origin, Ping, Propose, Report, Request, Span,
    Status, TraceContext, Transport, TransportExt, answer,
};
use bytes::Bytes;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout, timeout_at},
};
use {gather::Reader, peers::Peers, pinned::Pinned, reuse::WindowCache, strategy::Strategy};

pub use baton_scan::sieve::Sizes as SieveSizes;
pub use busy::BusyConfig;
pub use exchange::Partitioning;
pub use freshness::{AppendUnderWay, STALE_AFTER, Stale, StaleReason};
pub use grain::AtGrain;
pub use lease::Lease;
pub use pin::{PinConfig, PinnedVersion};
pub use quota::Quota;
pub use system::Columns;
pub use trace::Stats;
pub use tuning::{TuningConfig, report::user_tag};
pub use views::outlasts_roll_up;

/// A broker's settings.
#[derive(Clone, Debug)]
pub struct Config {
    pub node: Node,
    pub coordinators: Vec<String>,
    /// The memory for cached partials.
    pub cache_bytes: u64,
    /// About the most cells that a sliding window keeps of its first minutes. Each refresh merges them.
    pub margin_cells: u64,
    /// The memory for the partials that all running queries are merging. One query may have half of it.
    pub merge_bytes: u64,
    /// The memory for one query's partials on each node. A group-by that needs more is partitioned.
    pub node_bytes: u64,
    /// The memory for the bodies of all appends and uploads that are being read or passed on.
    pub upload_bytes: u64,
    /// The most queries that may run at once. Further ones are refused as overload.
    pub max_queries: usize,
    /// About the most rows that a long query reads in one round. For an aggregation the limit is per server, and for an
    /// export of rows it is for all servers together.
    pub round_rows: u64,
    pub pin: PinConfig,
    pub busy: BusyConfig,
    pub sieves: SieveSizes,
    pub partitioning: Partitioning,
    pub tuning: TuningConfig,
    pub usage: UsageConfig,
}

/// How `sys.usage` and the history of `sys.queries` are kept.
#[derive(Clone, Copy, Debug)]
pub struct UsageConfig {
    /// The time between two saves.
    pub interval: Duration,
    /// What all rows of `sys.usage` may take in memory.
    pub bytes: usize,
}

impl Config {
    pub fn new(node: Node, coordinators: Vec<String>) -> Self {
        Self {
            node,
            coordinators,
            cache_bytes: 32 << 30,
            margin_cells: 4_096,
            merge_bytes: 2 << 30,
            node_bytes: 512 << 20,
            upload_bytes: 4 << 30,
            max_queries: 16_384,
            round_rows: 30_000_000,
            pin: PinConfig::default(),
            busy: BusyConfig::default(),
            sieves: SieveSizes::default(),
            partitioning: Partitioning::default(),
            tuning: TuningConfig::default(),
            usage: UsageConfig { interval: Duration::from_secs(30), bytes: 128 << 20 },
        }
    }
}

/// How one query is to be run.
#[derive(Clone, Copy, Debug)]
pub struct QueryOptions {
    pub id: QueryId,
    /// At most [`Self::LONGEST`], or with a lease [`Self::LONGEST_LEASED`].
    pub timeout: Duration,
    // This gives an answer, with the missing intervals named, where the query would fail. The gain was not measured. It
    // is off because a client that does not read those intervals would take a part for the whole. Turn it on in a
    // client that shows them, and prefers a part to an error. No journal entry covers the default;
    // journal/bugs/broker_partial_answer_of_many_scans.md covers how such a query is run.
    /// Whether the answer may leave out intervals that cannot be read, instead of failing.
    pub allow_partial: bool,
    /// The query fails if a table that it reads may lack records that were logged longer than this before it arrived.
    pub max_lag: Option<Duration>,
    // This keeps a dashboard alive while its broker reaches neither the catalog nor every other broker and coordinator. It
    // is off because such an answer may go backwards, show deleted rows, or honour a revoked grant. Turn it on in a client
    // that shows `stale`. See journal/pinning.md.
    /// Whether the query may read the newest version that the broker has, when it cannot tell that this is current.
    pub allow_stale: bool,
    /// Whether cached partials may be used.
    pub cache: bool,
    /// Whether summaries and second copies may be read in place of raw rows.
    pub summaries: bool,
    /// Whether it is a deletion's probe.
    pub is_probe: bool,
    /// Whether its scans go into the query log, and the [`user_tag`] that they have there.
    pub is_logged: bool,
    pub user: u64,
    /// Whether that user is an admin of the cluster, who may learn what others have asked.
    pub is_admin: bool,
    /// Whether it has a [`Lease`]. The broker sets this.
    pub is_long: bool,
    /// The account that its CPU time is charged to, unless its user is an admin. The broker sets this.
    pub account: Option<AccountId>,
    /// Whether nodes keep the CPU time that their replies do not report. See [`baton_wire::GetUnreportedCpu`].
    pub is_metered: bool,
    /// The span that its work belongs to, if it is traced.
    pub trace: Option<TraceContext>,
    /// Whether it asks what the table stores: see [`Table::plan_stored_rows`]. It then uses no cache.
    pub is_of_stored_rows: bool,
    /// Whether it runs only to wait until its tables meet `max_lag`. Its scans then read no rows.
    pub only_waits: bool,
    /// Whether it has begun on another version before, so that its filters only seem to recur. The broker sets this.
    pub is_rerun: bool,
}

impl QueryOptions {
    /// The longest timeout of a query without a lease. Files outlive the last version that has them by more than this
    /// (rule 7).
    pub const LONGEST: Duration = Duration::from_secs(300);
    /// The longest timeout of a query with a lease. A lease keeps deleted rows in deep storage, so it must end some
    /// time.
    pub const LONGEST_LEASED: Duration = Duration::from_secs(24 * 3_600);

    pub fn new(id: QueryId) -> Self {
        Self {
            id,
            timeout: Duration::from_secs(30),
            allow_partial: false,
            max_lag: None,
            allow_stale: false,
            cache: true,
            summaries: true,
            is_probe: false,
            is_logged: true,
            user: 0,
            is_admin: true,
            is_long: false,
            account: None,
            is_metered: false,
            trace: None,
            is_of_stored_rows: false,
            only_waits: false,
            is_rerun: false,
        }
    }

    /// What a request for this query tells its receiver. `span` is the wait for the reply.
    fn origin(&self, span: &Span) -> Origin {
        Origin { account: self.account, trace: span.context(), metered: self.is_metered.then_some(self.id) }
    }
}

/// A query's result, with what it covers and what it cost.
#[derive(Debug)]
pub struct Answer<T> {
    pub value: T,
    /// Empty unless a partial answer was allowed. `value` is the complete answer with exactly these intervals taken out.
    pub missing: Vec<Missing>,
    /// The tables that it read, and that may lack records which were logged over [`STALE_AFTER`] before it was asked for.
    pub stale: Vec<Stale>,
    pub as_of: AsOf,
    /// `None` once they have been withheld from a user who may not see every row.
    pub stats: Option<Stats>,
}

/// The moment that an answer describes.
#[derive(Debug)]
pub struct AsOf {
    pub now: Millis,
    /// The pinned version. The answer counts each of `tables` up to the `saved` offsets that it has here.
    pub catalog: Arc<Catalog>,
    pub tables: Vec<TableId>,
    /// Those of `tables` whose offsets the user may not know, since they count events that a row filter hides.
    pub filtered_tables: Vec<TableId>,
    pub at_grain: Vec<AtGrain>,
}

/// How long a query waits for the catalog, for example during an election.
const HEAD_TIMEOUT: Duration = Duration::from_secs(5);
const NOT_MIGRATED: &str =
    "the catalog has not been migrated yet; start the coordinators with this release (docs/guides/upgrading.md)";
/// How long one broker waits for another to list or cancel queries.
const OTHER_BROKER_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a change to the catalog waits for the leader's reply.
const ADMIN_TIMEOUT: Duration = Duration::from_secs(30);
/// The pause before the catalog's head is read again after a failure. It is short because queries are waiting.
const HEAD_RETRY_PAUSE: Duration = Duration::from_millis(10);
/// The timeout for storing a file of a load, and for the load's commit. It is long because the files are copied to
/// servers before that commit.
const LOAD_TIMEOUT: Duration = Duration::from_secs(600);
/// An upload with at most this many bytes, and this many rows, is checked on the calling thread. Such files come by the
/// hundred, and a thread for each would keep megabytes of heap.
const SMALL_UPLOAD_SIZE: usize = 64 << 10;
/// An upload takes up to this many times its size in memory while it is read and checked.
pub const UPLOAD_COPIES: u64 = 2;
/// Checking an upload holds the values of its compressed dictionaries up to this many times.
const EXPANDED_COPIES: u64 = 3;
/// A single row cannot be cut, so its file may take this much memory however small the limit on files is.
const MAX_ROW_BYTES: u64 = 16 << 20;

/// The broker role of one node. The HTTP and SQL layers run queries and propose changes through it.
pub struct Broker {
    name: String,
    env: Arc<dyn Env>,
    transport: Arc<dyn Transport>,
    replica: Arc<Replica>,
    pins: pin::PinRounds,
    holders: Arc<baton_wire::VersionHolders>,
    leader: Arc<Leader>,
    deep: Arc<dyn Store>,
    peers: Peers,
    busy: busy::BusyTables,
    freshness: freshness::Freshness,
    readiness: readiness::Readiness,
    vitals: Arc<parking_lot::Mutex<baton_wire::Vitals>>,
    windows: WindowCache,
    classes: lookups::ClassCache,
    erased_rows: Arc<corrections::ErasedRowsCache>,
    merging: Arc<memory::MergeMemory>,
    quarantine: quarantine::Quarantine,
    fallbacks: gather::Fallbacks,
    /// See [`Config::upload_bytes`].
    pub uploads: Budget,
    /// The memory for what uploads expand to while they are checked. It is apart, since those hold some of `uploads`.
    upload_checks: Budget,
    node_bytes: usize,
    round_rows: u64,
    sieves: SieveSizes,
    door: door::Door,
    running: Semaphore,
    quotas: quota::Quotas,
    admission: overload::AdmissionControl,
    shapes: shapes::Shapes,
    partitioning: Partitioning,
    tuning: TuningConfig,
    pub usage: UsageConfig,
    query_log: tuning::QueryLog,
}

impl Broker {
    /// Makes a broker, and starts its background tasks.
    pub fn start(
        env: Arc<dyn Env>,
        config: Config,
        transport: Arc<dyn Transport>,
        replica: Arc<Replica>,
        deep: Arc<dyn Store>,
        log: Arc<dyn Log>,
    ) -> Arc<Self> {
        let name = config.node.name.clone();
        let class_bytes = config.cache_bytes / lookups::ClassCache::SHARE;
        let (delays, vitals) =
            (Arc::<delays::Delays>::default(), Arc::<parking_lot::Mutex<baton_wire::Vitals>>::default());
        let reported = vitals.clone();
        let report = move || Report { vitals: Some(reported.lock().clone()), ..Report::default() };
        let broker = Arc::new(Self {
            busy: busy::BusyTables::new(config.busy),
            pins: pin::PinRounds::new(config.pin, config.node.clone()),
            holders: baton_wire::VersionHolders::start(&env, config.node.clone(), transport.clone(), replica.clone()),
            leader: Leader::start(&env, transport.clone(), config.coordinators, config.node, report),
            vitals,
            peers: Peers::new(env.clone(), transport.clone(), delays.clone()),
            uploads: Budget::new(config.upload_bytes),
            upload_checks: Budget::new(config.upload_bytes / UPLOAD_COPIES),
            classes: lookups::ClassCache::new(class_bytes),
            windows: WindowCache::new(config.cache_bytes - class_bytes, config.margin_cells, env.random()),
            erased_rows: corrections::ErasedRowsCache::new(),
            merging: memory::MergeMemory::new(config.merge_bytes),
            quarantine: quarantine::Quarantine::default(),
            fallbacks: gather::Fallbacks::default(),
            freshness: freshness::Freshness::default(),
            readiness: readiness::Readiness::new(),
            node_bytes: config.node_bytes as usize,
            round_rows: config.round_rows,
            sieves: config.sieves,
            door: door::Door::new(tokio::runtime::Handle::current().metrics().num_workers(), delays),
            running: Semaphore::new(config.max_queries),
            partitioning: config.partitioning,
            admission: overload::AdmissionControl::default(),
            shapes: shapes::Shapes::default(),
            tuning: config.tuning,
            usage: config.usage,
            query_log: tuning::QueryLog::new(&name, config.tuning.log_bytes, config.tuning.log_retention, env.random()),
            quotas: quota::Quotas::default(),
            name: name.clone(),
            transport,
            env,
            replica,
            deep,
        });
        broker.env.start(pin::keep_running(broker.clone()));
        broker.env.start(busy::keep_reviewing(broker.clone()));
        broker.env.start(freshness::catch_up_at_start(broker.clone()));
        broker.env.start(freshness::keep_watching(broker.clone(), log));
        broker.env.start(readiness::keep_checking(broker.clone()));
        broker.env.start(vitals::keep_measuring(broker.clone()));
        broker.env.start(door::keep_time(broker.clone()));
        broker.env.start(quota::keep_collecting(broker.clone()));
        reuse::start_tasks(&broker);
        broker.env.start(tuning::keep_saving_log(broker.clone()));
        broker.env.start(tuning::keep_tuning(broker.clone(), name));
        broker
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// The calls that send `call` to each other broker. Each ends with that broker's name and its reply.
    pub fn ask_other_brokers<'a, C: Call + Clone + 'a>(
        &'a self,
        catalog: &'a Catalog,
        call: C,
    ) -> impl Iterator<Item = impl Future<Output = (&'a str, Result<C::Reply, CallError>)>> {
        let others = catalog.nodes.values().filter(|node| node.role == Role::Broker && node.name != self.name);
        others.map(move |node| {
            let reply = self.transport.call(&node.address, call.clone(), OTHER_BROKER_TIMEOUT);
            async move { (node.name.as_str(), reply.await) }
        })
    }

    /// Must be called before an append to `table` is sent to the built-in log, and its result kept until the log has
    /// replied. See [`ListAppended`].
    pub fn note_append(&self, table: TableId) -> AppendUnderWay {
        self.freshness.appends.lock().begin(table)
    }

    pub fn transport(&self) -> &dyn Transport {
        &*self.transport
    }

    pub fn deep(&self) -> &dyn Store {
        &*self.deep
    }

    /// Whether a load balancer should send clients here.
    pub fn is_ready(&self) -> bool {
        self.has_started() && !self.readiness.stands_back(self)
    }

    /// Whether this broker has read the catalog, may answer from it, and knows how fresh its tables are.
    fn has_started(&self) -> bool {
        let catalog = self.replica.newest();
        let has_caught_up = self.freshness.has_caught_up.load(std::sync::atomic::Ordering::Relaxed);
        catalog.version > Version::default() && has_caught_up && self.may_answer_from(&catalog)
    }

    /// The newest version seen so far: at least as new as any that [`Self::head`] has given, but no query's pin.
    pub fn newest(&self) -> Arc<Catalog> {
        self.replica.newest()
    }

    /// A version no older than the head was when this was called, or an error. Unlike [`Self::current`], it needs the sequence.
    pub async fn head(&self) -> Result<Arc<Catalog>, QueryError> {
        let head = self.read_head().await?;
        self.until_held(&head).await.map(|()| head)
    }

    /// As [`Self::head`], for an operator who may have to mend the cluster. If no version can be held, queries may be behind it.
    pub async fn head_for_operator(&self) -> Result<Arc<Catalog>, QueryError> {
        let head = self.read_head().await?;
        _ = timeout(OTHER_BROKER_TIMEOUT, self.holders.until_held(&head)).await;
        Ok(head)
    }

    async fn read_head(&self) -> Result<Arc<Catalog>, QueryError> {
        let give_up = Instant::now() + HEAD_TIMEOUT;
        loop {
            let obstacle = match self.replica.head().await {
                Ok(catalog) if catalog.needs_migration() => NOT_MIGRATED.into(),
                Ok(catalog) => return Ok(catalog),
                Err(error) => error.to_string(),
            };
            if Instant::now() >= give_up {
                return Err(QueryError::Unavailable(obstacle));
            }
            sleep(HEAD_RETRY_PAUSE).await;
        }
    }

    /// Runs `query` on one pinned version. For a partial answer it is run again, on the same version, without the
    /// intervals that were missing (promise 5). Dropping the future cancels the work on every node.
    pub async fn query<T, F>(
        self: &Arc<Self>,
        options: QueryOptions,
        query: impl Fn(Arc<dyn Snapshot>) -> F,
    ) -> Result<Answer<T>, QueryError>
    where
        F: Future<Output = Result<T, QueryError>>,
    {
        self.query_with_catalog(options, None, |_| None, move |snapshot, _| query(snapshot)).await
    }

    /// As [`Self::query`], but `query` also gets the version of the catalog that the snapshot pins.
    /// With a lease it reads the lease's version, in rounds and never partially, and fails once the lease has ended.
    /// `quota_in` gives the quota that the query's user has in a version.
    pub async fn query_with_catalog<T, F>(
        self: &Arc<Self>,
        options: QueryOptions,
        lease: Option<&Arc<Lease>>,
        quota_in: impl Fn(Arc<Catalog>) -> Option<Quota>,
        query: impl Fn(Arc<dyn Snapshot>, Arc<Catalog>) -> F,
    ) -> Result<Answer<T>, QueryError>
    where
        F: Future<Output = Result<T, QueryError>>,
    {
        let is_long = lease.is_some();
        let longest = if is_long { QueryOptions::LONGEST_LEASED } else { QueryOptions::LONGEST };
        let arrived = Instant::now();
        let deadline = arrived + options.timeout.min(longest);
        let at_door = QueryOptions { is_long, ..options };
        let _turn = timeout_at(deadline, self.door.enter(&at_door)).await.unwrap_or(Err(QueryError::Deadline))?;
        phases::note_admission();
        let overloaded = |_| QueryError::Overloaded("this broker is running too many queries; try again".into());
        let _admitted = self.running.try_acquire().map_err(overloaded)?;
        let runs = Arc::default();
        let run = |version, options| {
            self.query_version((version, &runs), options, lease, arrived..deadline, &quota_in, &query)
        };
        match lease {
            Some(lease) => run(PinnedVersion { catalog: lease.catalog.clone(), is_current: true }, options).await,
            None => self.on_pinned_version(&options, deadline, &runs, run).await,
        }
    }

    /// The part of [`Self::query_with_catalog`] that depends on the version.
    async fn query_version<T, F: Future<Output = Result<T, QueryError>>>(
        self: &Arc<Self>,
        (PinnedVersion { mut catalog, is_current }, runs): (PinnedVersion, &Arc<pin::Runs>),
        options: QueryOptions,
        lease: Option<&Arc<Lease>>,
        std::ops::Range { start: arrived, end: deadline }: std::ops::Range<Instant>,
        quota_in: &impl Fn(Arc<Catalog>) -> Option<Quota>,
        query: &impl Fn(Arc<dyn Snapshot>, Arc<Catalog>) -> F,
    ) -> Result<Answer<T>, QueryError> {
        let is_long = lease.is_some();
        // The head has every limit that was confirmed before the query arrived.
        let quota = quota_in(catalog.clone());
        let _within_quota = quota.filter(|_| !is_long).map(|quota| self.quotas.admit(quota)).transpose()?;
        let account = quota.map(|quota| quota.account);
        let options = QueryOptions { is_long, account, allow_partial: options.allow_partial && !is_long, ..options };
        let began_at = lease.and_then(|lease| lease.began_at);
        let now = began_at.unwrap_or_else(|| *runs.now.get_or_init(|| self.env.now()));
        let arrived = lease.map_or(arrived, |lease| lease.arrived);
        let check = Arc::new(freshness::Check::new(arrived, &options, is_current, lease.cloned()));
        let run = async {
            phases::note_run();
            let mut missing: Vec<Missing> = Vec::new();
            let mut pilots = pinned::Pilots::default();
            let stage_place = Arc::default();
            loop {
                let unread = options.only_waits.then_some(baton_types::Interval::ALL);
                let without: Intervals = missing.iter().map(|missing| missing.interval).chain(unread).collect();
                let is_new = |gap: &Missing| !Intervals::from(gap.interval).subtract(&without).is_empty();
                let pinned = Arc::new(Pinned {
                    broker: self.clone(),
                    catalog: catalog.clone(),
                    now,
                    options,
                    without: without.clone(),
                    lease: lease.cloned(),
                    pilots: pilots.clone(),
                    freshness: check.clone(),
                    named: Default::default(),
                    finished: Default::default(),
                    system_memory: Default::default(),
                    stage_failures: Default::default(),
                    stage_place: Arc::clone(&stage_place),
                    outlived: Default::default(),
                    runs: runs.clone(),
                    lookup_tables: Default::default(),
                    expects_few_rows: Default::default(),
                });
                let outcome = pinned.outlived.unless_so(std::pin::pin!(query(pinned.clone(), catalog.clone()))).await;
                let Some((stale, outcome)) = check.end_run().zip(outcome) else {
                    (catalog, missing, pilots) = (self.newest(), Vec::new(), pinned::Pilots::default());
                    if is_current {
                        self.until_held(&catalog).await?;
                    }
                    continue;
                };
                match outcome {
                    Ok(value) => {
                        missing.sort_by_key(|missing| missing.interval);
                        phases::note_end_of_run(&pinned, arrived);
                        let (tables, stats) = pinned.outcome();
                        let as_of = AsOf {
                            now,
                            catalog,
                            tables,
                            filtered_tables: Vec::new(),
                            at_grain: pinned.read_at_grain(),
                        };
                        return Ok(Answer { value, missing, stale, as_of, stats: Some(stats) });
                    }
                    // A run ends at the first scan that lacks time. Each further run leaves out more, until the deadline.
                    Err(QueryError::Missing(more) | QueryError::RowsGone(more))
                        if options.allow_partial && more.iter().any(is_new) =>
                    {
                        missing.extend(more);
                    }
                    Err(error) => return Err(error),
                }
            }
        };
        let run = std::pin::pin!(run);
        let must_stop = async {
            match (lease, options.account) {
                (Some(lease), _) => Box::pin(lease.keep_renewing(self)).await,
                (None, Some(account)) => Box::pin(self.quotas.far_overdrawn(account)).await,
                (None, None) => std::future::pending().await,
            }
        };
        tokio::select! {
            biased;
            outcome = timeout_at(deadline, cpu_usage::charged_to(options.account, run)) => {
                match outcome {
                    Err(_) | Ok(Err(QueryError::Deadline)) => Err(check.out_of_time()),
                    Ok(outcome) => outcome,
                }
            }
            error = must_stop => Err(error),
        }
    }

    /// Has the leader commit a client's change, at most once. After `Unreachable` the outcome is unknown.
    pub async fn propose(&self, op: Op) -> Result<Version, CallError> {
        self.propose_as(self.env.random(), op, None).await
    }

    /// As [`Self::propose`], for a caller that will look for `id` in the commits. It must be random. With a receipt, the
    /// change is refused if its key has been used.
    pub async fn propose_as(&self, id: u64, op: Op, receipt: Option<Receipt>) -> Result<Version, CallError> {
        self.propose_if(id, op, receipt, None).await
    }

    /// As [`Self::propose_as`], but from format 10 on the change is refused unless the `premises` hold at its commit.
    pub async fn propose_if(
        &self,
        id: u64,
        op: Op,
        receipt: Option<Receipt>,
        premises: Option<baton_catalog::Premises>,
    ) -> Result<Version, CallError> {
        let loads = matches!(
            op,
            Op::Table(_, TableOp::FinishLoad { .. } | TableOp::FinishReplay(_))
                | Op::View(baton_catalog::ViewOp::Finish { .. })
        );
        let head = self.read_head().await?;
        // A leader of an earlier release does not know what is new, so it cannot be the one to refuse it.
        head.format.check(&op).map_err(|error| baton_catalog::Refusal::Invalid(error.to_string()))?;
        let premises = premises.filter(|_| head.format >= baton_types::Format::V0_4_1);
        let request = Propose { stamp: head.version, id, op, receipt, clock: self.env.now(), premises };
        self.leader.call(request, if loads { LOAD_TIMEOUT } else { ADMIN_TIMEOUT }).await
    }

    /// Notes a committed version as the leader does, before a client is told of its change by a receipt.
    pub async fn confirm(&self, version: Version) -> Result<(), CallError> {
        self.replica.confirm(version).await.map_err(CallError::unnoted)?;
        self.require_unfenced().await
    }

    /// Fails if a recovery of etcd could miss a change that has been committed. No client may then be told that it is made.
    pub async fn require_unfenced(&self) -> Result<(), CallError> {
        let unconfirmed =
            |cause| CallError::Failed(format!("the change is committed, but cannot be confirmed: {cause}"));
        self.replica.require_unfenced().await.map_err(unconfirmed)
    }

    /// How many rows of these raw segments a query of `catalog` would count: those that no tombstone or expiry hides.
    pub async fn count_visible(
        &self,
        catalog: &Catalog,
        table: &Arc<Table>,
        segments: &[FileId],
    ) -> Result<i64, QueryError> {
        let scan = Arc::new(Scan::count(Filter::TRUE));
        let reader = Reader::new(self, catalog, table, &scan, QueryOptions::new(QueryId(self.env.random())));
        let segments = segments.iter().filter_map(|id| table.timeline.get(*id));
        let plan = ScanPlan {
            segments: table.plan_segments(segments, &scan, &table.retained().into(), |_| false),
            ..ScanPlan::default()
        };
        let strategy = Strategy::first(&scan);
        let replies =
            timeout(QueryOptions::LONGEST, reader.read(plan, &strategy)).await.map_err(|_| QueryError::Deadline)??;
        let counted = replies.merge_into(None, &scan, &reader.reservation())?.finish(&scan)?;
        Ok(counted.column(0).as_primitive::<Int64Type>().value(0))
    }

    /// Asks the leading coordinator for the cluster's status.
    pub async fn status(&self) -> Result<Status, CallError> {
        self.leader.call(GetStatus, HEAD_TIMEOUT).await
    }

    /// The most decoded bytes that one file of a load may have: what this broker and every server can work with.
    pub fn max_upload_bytes(&self) -> u64 {
        let on_servers = self.leader.welcome().map_or(u64::MAX, |welcome| welcome.file_bytes);
        on_servers.min(self.uploads.total() / UPLOAD_COPIES)
    }

    /// What keeps coordinators from working, as far as they or this broker can tell. It needs no leader.
    pub async fn problems(&self) -> Vec<String> {
        let mut problems = self.leader.problems().await;
        if problems.is_empty() {
            problems.extend(self.replica.problem());
        }
        problems
    }

    /// Checks a file that a client has built, stores it and adds it to a load. Returns its rows.
    /// The same bytes with the same `key` are added only once.
    pub async fn stage(
        &self,
        table: TableId,
        load: LoadId,
        upload: Bytes,
        key: Option<RequestKey>,
    ) -> Result<u64, CallError> {
        self.stage_in_shard(table, load, upload, key, None).await
    }

    /// As [`Self::stage`]. If the file's rows turn out to be of one shard with so many `bits`, it is recorded as such.
    pub async fn stage_in_shard(
        &self,
        table: TableId,
        load: LoadId,
        upload: Bytes,
        key: Option<RequestKey>,
        bits: Option<u8>,
    ) -> Result<u64, CallError> {
        let catalog = self.head().await?;
        let dropped = || Refusal::NotFound("the table has been dropped".into());
        let into = catalog.tables.get(&table).ok_or_else(dropped)?;
        // The head has every load that has begun. If this one has ended, the catalog will refuse the file.
        let one_in = into.loads.get(&load).and_then(|load| load.sampled).map_or(1, |sampled| sampled.one_in);
        let spec = into.spec.clone();
        let division = bits.and_then(|bits| {
            let finest = catalog.division(into, u64::MAX, 1)?;
            Some(baton_types::Division { bits: bits.min(finest.bits), ..finest })
        });
        let refused = |error| Refusal::Invalid(format!("the uploaded file will not do: {error}"));
        let UploadSize { is_small, expanded_bytes } =
            size_of_upload(&upload, self.max_upload_bytes()).map_err(refused)?;
        let memory = self.upload_checks.reserve(EXPANDED_COPIES * expanded_bytes).await;
        let id = self.env.new_file(catalog.version, catalog.format);
        let check = move || {
            let _until_checked = memory;
            let key = key.map(|key| upload_key(key, &upload));
            (key, check_upload(upload, &spec, division, id, upload_drawer(load, key, id).among_one_in(one_in)))
        };
        let (key, checked) = if is_small { check() } else { self.env.compute(check).await };
        let (file, bytes) = checked.map_err(refused)?;
        let stored = timeout(LOAD_TIMEOUT, self.deep.create(&id.path(), bytes)).await;
        let stored = stored.map_err(|_| CallError::Failed("deep storage does not answer".into()))?;
        stored.map_err(|error| CallError::Failed(format!("deep storage: {error}")))?;
        let rows = file.rows();
        let op = match key {
            Some(key) => TableOp::StageOnce { load, key, file },
            None => TableOp::Stage { load, files: vec![file] },
        };
        self.propose(Op::Table(table, op)).await.map(|_| rows)
    }
}

/// What checking an upload takes, as far as its footer tells.
struct UploadSize {
    /// Whether checking it and giving its rows draws is quick. Constant columns let a small file have many rows.
    is_small: bool,
    /// The memory that it takes beside its own bytes.
    expanded_bytes: u64,
}

/// Reads only the footer, and refuses a file that would take more than `max_bytes` in memory.
fn size_of_upload(upload: &Bytes, max_bytes: u64) -> baton_segment::Result<UploadSize> {
    let segment = Segment::from_bytes(upload.clone())?;
    let (bytes, rows) = (segment.decoded_bytes(), segment.sections().iter().map(|it| it.rows()).sum::<usize>());
    let max_bytes = if rows > 1 { max_bytes } else { max_bytes.max(MAX_ROW_BYTES) };
    if bytes > max_bytes {
        let way_out = if rows > 1 { "cut it into files of" } else { "a row may take" };
        return Err(baton_segment::Error::Input(format!("it takes {bytes} bytes in memory; {way_out} {max_bytes}")));
    }
    let is_small = bytes <= SMALL_UPLOAD_SIZE as u64 + segment.metadata_bytes() && rows <= SMALL_UPLOAD_SIZE;
    Ok(UploadSize { is_small, expanded_bytes: bytes - upload.len() as u64 })
}

/// Mixes the file into its key, so that a client that gives two files one key loses neither.
fn upload_key(key: RequestKey, file: &[u8]) -> RequestKey {
    RequestKey((u128::from_le_bytes(key.0) ^ xxhash_rust::xxh3::xxh3_128(file)).to_le_bytes())
}

/// The draws of a loaded file are the broker's, since a client's could bias every estimate. An upload that is sent again
/// with its key gets the same draws, and equal files that are not one upload get independent ones.
fn upload_drawer(load: LoadId, key: Option<RequestKey>, file: FileId) -> DrawGenerator {
    DrawGenerator::of_upload(load, key.map_or(file.nonce.into(), |key| u128::from_le_bytes(key.0)))
}

/// Adds draws to a file from a client and describes it, if it is whole and has only the table's columns, with their types.
fn check_upload(
    bytes: Bytes,
    spec: &TableSpec,
    division: Option<baton_types::Division>,
    id: FileId,
    drawer: DrawGenerator,
) -> baton_segment::Result<(SegmentMeta, Bytes)> {
    let segment = Segment::from_bytes(bytes)?;
    segment.verify()?;
    segment.verify_format()?;
    segment.verify_declared_types(spec)?;
    segment.verify_changes(spec)?;
    let table = Rows::new(spec);
    let known = |(name, kind)| table.fields().iter().any(|field| field.name == name && field.kind == kind);
    match segment.sections().iter().flat_map(|section| section.columns()).find(|column| !known(*column)) {
        Some((name, _)) => Err(baton_segment::Error::Input(format!("the table has no column {name:?} of that type"))),
        None => {
            let drawn = segment.with_draws(drawer)?;
            let tenants = division.map_or(Ok(None), |it| drawn.tenant_range(&it))?;
            Ok((SegmentMeta { tenants, ..drawn.describe_new(id)? }, drawn.bytes().clone()))
        }
    }
}

#[async_trait::async_trait]
impl Handler for Broker {
    async fn handle(&self, request: Request) -> Result<Bytes, CallError> {
        match request {
            Request::Ping(Ping) => answer::<Ping>(()),
            Request::IsServing(_) => {
                answer::<baton_wire::IsServing>(self.has_started() && self.readiness.can_replace())
            }
            Request::ListAppended(_) => answer::<ListAppended>(self.freshness.appends.lock().tables()),
            Request::GetNewest(request) => request.answer(&self.name, &self.replica),
            Request::PassOn(request) => request.answer(&self.name, &self.replica),
            Request::GetNewestWhole(request) => request.answer(&self.env, &self.replica).await,
            Request::LendWindow(request) => answer::<baton_wire::LendWindow>(self.windows.lend(self, request).await),
            Request::TakeWindows(windows) => answer::<baton_wire::TakeWindows>(self.take_windows(windows).await),
            Request::GetUsage(request) => answer::<GetUsage>(self.quotas.usage(&request)),
            other => Err(other.misdirected()),
        }
    }
}

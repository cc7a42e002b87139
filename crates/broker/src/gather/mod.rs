//! Gets every piece of a plan answered exactly once, or names the time that is missing (promise 5).
//!
//! A [`Reader`] plans one scan of one version of a table. `round` sends the requests for that plan, `hedge` says when a slow
//! one is sent elsewhere too, and `race` decides which of the two answers counts, so that none is counted twice.
//! `exposure` keeps both from carrying a scan that kills its nodes to more than two. `refusals` waits for a node that is full.

mod exposure;
mod fallback;
mod hedge;
mod live;
mod race;
mod refusals;
mod replies;
mod round;

pub(crate) use fallback::Fallbacks;
pub(crate) use refusals::RepeatBudget;
pub(crate) use replies::Replies;

use crate::{
    Broker, QueryOptions,
    memory::{OwnedReservation, Reservation},
    peers::PING_TIMEOUT,
    peers::Peer,
    quarantine::Casualty,
    route::{SubRequest, stable_hash},
    rows_gone,
    shapes::ShapeKind,
    strategy::Strategy,
    trace::Trace,
};
use arrow_array::RecordBatch;
use baton_catalog::{Catalog, ScanPlan, Table, TailPiece};
use baton_scan::{
    sieve::{self, Verdict},
    summary,
};
use baton_types::{
    EnvExt, Grain, Intervals, Missing, NodeId, QueryError, QueryId, Summary,
    keyed::{History, KeyPiece},
    scan::{Priority, Progress, Scan},
};
use baton_wire::{Call, CallError, GetProgress, GetUptime, Piece};
use parking_lot::Mutex;
use round::{Gathered, Round, rows};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

/// Work on fewer bytes of partials than this runs on the calling thread, since handing it over would take longer.
const LIGHT_BYTES: usize = 128 << 10;

/// Work on at least this many bytes of partials runs on the background threads, so that it cannot hold up small queries.
const HEAVY_BYTES: usize = 8 << 20;

/// How long a node gets to report its progress, which it does even while its scans hang.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);

impl Broker {
    /// Runs CPU-bound work on about `bytes` of partials. Their size decides which thread does it.
    pub(crate) async fn work<T: Send + 'static>(&self, bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
        match bytes {
            ..LIGHT_BYTES => work(),
            LIGHT_BYTES..HEAVY_BYTES => self.env.compute(work).await,
            _ => self.env.background(work).await,
        }
    }
}

/// Reads one scan from one version of one table.
pub(crate) struct Reader<'a> {
    pub broker: &'a Broker,
    pub catalog: &'a Catalog,
    pub table: &'a Arc<Table>,
    pub scan: &'a Arc<Scan>,
    pub options: QueryOptions,
    /// A hash of the scan. Equal scans prefer the same nodes.
    pub affinity: u64,
    /// The priority of the next read.
    pub priority: Mutex<Priority>,
    pub shape: ShapeKind,
    pub partners: &'a [baton_types::shuffle::PartnerFilter],
    /// Only a query that can start again has this.
    pub outlived: Option<&'a crate::outlived::Outlived>,
    pub trace: Mutex<Trace>,
    /// The memory for this scan's partials on each node.
    pub node_bytes: usize,
    reserved: OwnedReservation,
    /// The nodes that are working on a request of over [`crate::overload::LIGHT_ROWS`] for this scan, once for each
    /// such request.
    busy: Mutex<Vec<NodeId>>,
    /// The longest that a node has taken to answer a request for this scan.
    longest_request: Mutex<Duration>,
    /// Set once no holder was left for a live piece.
    lost_live: fallback::LostLive,
}

impl<'a> Reader<'a> {
    pub fn new(
        broker: &'a Broker,
        catalog: &'a Catalog,
        table: &'a Arc<Table>,
        scan: &'a Arc<Scan>,
        options: QueryOptions,
    ) -> Self {
        let reserved = OwnedReservation::of_query(&broker.merging, (!options.is_long).then_some(options.id));
        let (priority, shape, trace, busy, longest_request, lost_live) = Default::default();
        Self {
            broker,
            catalog,
            table,
            scan,
            options,
            affinity: stable_hash(scan),
            priority,
            shape,
            partners: &[],
            outlived: None,
            trace,
            node_bytes: broker.node_bytes,
            reserved,
            busy,
            longest_request,
            lost_live,
        }
    }

    /// A reader for another scan of the same query and table.
    pub fn for_scan(&self, scan: &'a Arc<Scan>) -> Self {
        Self { outlived: self.outlived, ..Self::new(self.broker, self.catalog, self.table, scan, self.options) }
    }

    /// A reader for one step of a partitioned group-by. The query has been admitted already, so the step's reads count
    /// as continued.
    pub fn for_step(&self, scan: &'a Arc<Scan>) -> Self {
        let priority = Priority::Continued.into();
        Self { priority, partners: self.partners, ..self.for_scan(scan) }
    }

    /// A reader for another scan that does a part of this one's work.
    pub fn for_part(&self, scan: &'a Arc<Scan>) -> Self {
        Self { shape: self.shape, ..self.for_scan(scan) }
    }

    pub fn query(&self) -> QueryId {
        self.options.id
    }

    pub fn timeout(&self) -> Duration {
        self.options.timeout
    }

    /// Adds `bytes` to this scan's share of the broker's memory for merging.
    pub fn reserve(&self, bytes: usize) -> Result<(), QueryError> {
        self.reserved.0.grow(bytes)
    }

    /// Asks a node for a partial. A large reply counts in this scan's memory from before its first byte is received.
    pub async fn call<C: Call>(&self, peer: &Peer, call: C) -> Result<C::Reply, CallError> {
        let arriving = self.reserved.0.temporary();
        // The reply's bytes, and the copy that decoding it makes.
        let admit = |bytes: usize| Ok(arriving.grow(bytes.saturating_mul(2))?);
        self.broker.peers.call_admitting(peer, call, self.options.longest_call(), &admit).await
    }

    pub fn reservation(&self) -> Arc<Reservation> {
        self.reserved.0.clone()
    }

    pub fn with_reservation(self, reserved: OwnedReservation) -> Self {
        Self { reserved, ..self }
    }

    pub fn into_reservation(self) -> OwnedReservation {
        self.reserved
    }

    pub fn uses_summaries(&self) -> bool {
        self.options.summaries
    }

    fn answers(&self, summary: &Summary) -> bool {
        self.options.summaries && summary::answers(summary, self.scan) && self.table.may_use(summary, self.scan)
    }

    /// Whether a summary answers the scan, which shows that such scans are expected. A second copy does not count,
    /// since it answers any scan of its columns.
    fn is_foreseen(&self) -> bool {
        self.table.physical.summaries.iter().any(|it| !it.definition.is_copy() && self.answers(&it.definition))
    }

    /// Chooses the pieces that together hold each row in `intervals` exactly once.
    pub fn plan(&self, intervals: &Intervals) -> ScanPlan<'a> {
        let can_subtract = self.scan.is_subtractable();
        let answers = |summary: &_| self.answers(summary);
        if self.options.is_of_stored_rows {
            self.table.plan_stored_rows(self.scan, intervals, answers, can_subtract)
        } else {
            self.table.plan_for_reader(self.scan, intervals, answers, can_subtract)
        }
    }

    /// Under a row filter, fails for all time that may have been rolled up beyond what the scan needs, with rows or without.
    pub fn refuse_possibly_gone(&self, intervals: &Intervals) -> Result<(), QueryError> {
        if self.scan.filter.as_restricted().is_none() {
            return Ok(());
        }
        let gone = self.table.possibly_gone(self.scan, intervals, |summary| self.answers(summary));
        if gone.is_empty() { Ok(()) } else { Err(rows_gone::error(self.table, self.scan, &gone)) }
    }

    /// The scan's result, without any cache.
    pub async fn answer(&self, intervals: &Intervals) -> Result<RecordBatch, QueryError> {
        let mut strategy = Strategy::first(self.scan);
        loop {
            let plan = self.plan_with_live(intervals, false);
            let Some(replies) = self.read_unless_lost(plan, &strategy).await? else {
                self.prepare_fallback().await;
                continue;
            };
            let (scan, bytes, reserved) = (strategy.scan.clone(), replies.bytes(), self.reservation());
            let conclude = move || {
                let merged = replies.merge_into(None, &scan, &reserved)?;
                sieve::conclude(&merged, &scan, &|bytes| reserved.grow(bytes))
            };
            match self.work(bytes, conclude).await? {
                Verdict::Exact(rows) => return Ok(rows),
                Verdict::Again(sieve) => strategy = strategy.next(sieve),
            }
        }
    }

    /// Runs work on about `bytes` of partials, elsewhere if it could hold up other queries.
    pub async fn work<T: Send + 'static>(&self, bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.broker.work(bytes, work).await
    }

    /// Reads a plan, and subtracts any erased rows that its summaries still count. If that is impossible, it plans
    /// again without those summaries.
    pub async fn read(&self, mut plan: ScanPlan<'a>, strategy: &Strategy) -> Result<Replies, QueryError> {
        if plan.needs_correction {
            if strategy.can_be_whole()
                && let Some(replies) = Box::pin(self.read_corrected(plan.clone())).await?
            {
                self.trace.lock().is_corrected = true;
                return Ok(replies);
            }
            metrics::counter!("baton_broker_uncorrected_reads_total").increment(1);
            plan = self.table.replan_uncorrected(plan, self.scan, |summary| self.answers(summary));
        }
        self.read_pieces(plan, strategy).await
    }

    /// Asks a node how it is getting on with this query. `None` if it does not say in time.
    async fn progress(&self, peer: &Peer) -> Option<Result<Progress, CallError>> {
        tokio::time::timeout(PROGRESS_TIMEOUT, self.broker.peers.call(peer, GetProgress(self.query()))).await.ok()
    }

    /// Whether the node that seemed to die of this scan answers, and has been running since before it was asked.
    async fn has_survived(&self, Casualty { node, asked_at }: Casualty) -> bool {
        let peers = &self.broker.peers;
        let Some(peer) = peers.get(self.catalog, node) else {
            return false;
        };
        let uptime = tokio::time::timeout(PING_TIMEOUT, peers.call(&peer, GetUptime)).await;
        uptime.is_ok_and(|uptime| uptime.is_ok_and(|uptime| uptime > asked_at.elapsed()))
    }

    /// Reads the pieces as they are, erased rows included.
    pub async fn read_pieces(&self, mut plan: ScanPlan<'a>, strategy: &Strategy) -> Result<Replies, QueryError> {
        if !plan.gone.is_empty() {
            return Err(rows_gone::error(self.table, self.scan, &plan.gone));
        }
        if plan.is_empty() {
            return Ok(Replies::default());
        }
        self.broker.quarantine.check(self.table.id, self.affinity, |casualty| self.has_survived(casualty)).await?;
        if let Some(account) = self.options.account.filter(|_| self.options.is_long) {
            Box::pin(self.broker.quotas.repaid(account)).await;
        }
        let may_read_below = !plan.needs_correction;
        if plan.tails.iter().any(TailPiece::is_fenced) {
            plan.tails = plan.tails.into_iter().flat_map(TailPiece::cut_at_fences).collect();
        }
        // Long queries and probes are neither frequent nor urgent, so they use no extra copies.
        let is_urgent = !self.options.is_long && !self.options.is_probe;
        let stripes = is_urgent.then(|| self.broker.busy.observe(self.table.id, &plan)).flatten();
        if let Some(History { deltas, addresses, .. }) = plan.history.as_mut().map(Arc::make_mut) {
            let ingesters: BTreeSet<_> = deltas.iter().flat_map(|delta| &delta.ingesters).collect();
            addresses.extend(
                ingesters.into_iter().filter_map(|id| Some((*id, self.catalog.nodes.get(id)?.address.clone()))),
            );
        }
        let history = plan.history.clone();
        let sub_requests = self.sub_requests(plan);
        let rows = rows(&sub_requests);
        self.trace.lock().read_as(strategy);
        let priority = match *self.priority.lock() {
            Priority::New if self.options.is_long => Priority::New,
            Priority::New if self.shape == ShapeKind::Dashboard => Priority::Dashboard,
            Priority::New if self.is_foreseen() => Priority::Foreseen,
            priority => priority,
        };
        if priority.is_protected() {
            self.reserved.0.protect();
        }
        let round = Round {
            reader: self,
            strategy,
            priority,
            rows,
            may_read_below,
            stripes,
            history,
            nodes: AtomicUsize::new(0),
        };
        let size = (rows, sub_requests.len());
        let admission = &self.broker.admission;
        let avoids_slow_nodes = admission.has_many_overdue() && round.avoids_slow_nodes(&sub_requests);
        let admitted =
            std::pin::pin!(admission.admit(priority, (rows, avoids_slow_nodes), round.gather(sub_requests, &[])));
        let servers = || self.catalog.nodes.values().filter(|node| node.role == baton_catalog::Role::Server).count();
        let Gathered { replies, lost } =
            self.broker.door.share(&self.options, priority, size, servers, admitted).await?;
        *self.priority.lock() = priority.continued();
        if lost.is_empty() { Ok(replies) } else { Err(self.missing(&lost)) }
    }

    fn sub_requests(&self, plan: ScanPlan<'a>) -> Vec<SubRequest<'a>> {
        self.trace.lock().planned(&plan);
        let segments = plan.segments.into_iter().map(|segment| SubRequest::of_segment(segment, self.table, self.scan));
        let is_repeated = || self.shape == ShapeKind::Dashboard || *self.priority.lock() != Priority::New;
        let keys = plan.keys.into_iter().map(|piece| {
            let piece = KeyPiece { is_refresh: self.options.cache && !self.options.is_long && is_repeated(), ..piece };
            SubRequest::of_keys(piece, self.table, plan.history.as_ref().expect("keys are planned with a history"))
        });
        let live = plan.live.into_iter().map(|piece| SubRequest::of_live(piece, self.table, self.scan));
        segments.chain(SubRequest::of_tails(plan.tails, self.table)).chain(live).chain(keys).collect()
    }

    /// The error that names the whole chunks in which the lost pieces have rows, each with one reason.
    fn missing(&self, lost: &[SubRequest]) -> QueryError {
        let chunks = Grain::every(self.table.spec.chunk.0);
        let mut by_reason = BTreeMap::<&str, Vec<_>>::new();
        for sub_request in lost {
            let time = match (&sub_request.piece, sub_request.spans) {
                (Piece::File(piece), Some(spans)) => spans.intersect(&piece.intervals),
                (Piece::Keys(piece), _) => piece.intervals.clone(),
                (Piece::Live(piece), _) => piece.intervals.clone(),
                _ => unreachable!("a tail falls back on its files"),
            };
            let reason = sub_request.last_failure.as_deref().unwrap_or("no server is running");
            by_reason.entry(reason).or_default().extend(time.widen(&chunks).iter());
        }
        let (mut named, mut missing) = (Intervals::default(), Vec::new());
        for (reason, intervals) in by_reason {
            let new = Intervals::from_iter(intervals).subtract(&named);
            let table = &self.table.spec.name;
            missing.extend(new.iter().map(|interval| Missing {
                table: table.clone(),
                interval,
                reason: reason.into(),
            }));
            named = named.union(&new);
        }
        QueryError::Missing(missing)
    }
}

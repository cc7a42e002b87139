//! Gets every piece of a plan answered exactly once, or names the time that is missing (promise 5).
//!
//! A group of pieces is answered either by the node that was asked or by a second try, never by both: the two race, and
//! the loser is dropped whole. So retries and hedges cannot count anything twice.

use crate::{
    Broker, QueryOptions,
    busy::{Mirrored, Shortcuts, Stripes},
    exchange::KeptRuns,
    memory::{OwnedReservation, Reservation},
    overload::LIGHT_ROWS,
    peers::{Peer, SILENCE},
    rechecks::Probation,
    route::{Errand, Target, mix, route, route_by_stripe},
    rows_gone,
    shapes::ShapeKind,
    trace::Trace,
    way::Way,
};
use arrow_array::RecordBatch;
use baton_catalog::{Catalog, Role, ScanPlan, Table};
use baton_scan::{
    Limits, Partial,
    sieve::{self, Verdict},
    summary,
};
use baton_types::{
    EnvExt, Grain, Intervals, Missing, NodeId, QueryError, QueryId, Summary,
    scan::{Expr, Grouping, Priority, Scan, Trial},
};
use baton_wire::{Call, CallError, Piece, Ping, RunScan, Scanned, Span};
use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, try_join_all},
};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};
use tokio::time::{Instant, sleep};

/// A request that is slower than this, plus the time for its rows, is hedged if the budget allows.
const HEDGE_AFTER: Duration = Duration::from_millis(60);
const SLOWEST_ROWS_PER_MS: u64 = 100_000;
/// Where the second try would read files through from deep storage, the first gets this many times as long.
const LAST_HOLDER_TIMEOUT: u32 = 3;
/// A read-through that is slower than this, plus the time for its rows and bytes, may be from a server that is cut off.
const READ_THROUGH_TIMEOUT: Duration = Duration::from_millis(400);
const SLOWEST_BYTES_PER_MS: u64 = 20_000;
/// A read-through is not hedged before its files could have been fetched at this pace. The hedge would fetch them again.
const USUAL_BYTES_PER_MS: u64 = 50_000;
/// Requests of over [`LIGHT_ROWS`] are hedged only once no other node works on the scan, and like read-throughs are repeated
/// only after a long silence: when nodes are silent because they are busy, repeating heavy work makes it worse.
const LONG_SILENCE: Duration = Duration::from_millis(400);
/// With no other source left, a node that has been silent for this long is given up.
const HOPELESS_SILENCE: Duration = Duration::from_secs(3);
/// Work on fewer bytes of partials than this is done on the spot.
const LIGHT_BYTES: usize = 128 << 10;

impl Broker {
    /// Runs work on so many `bytes` of partials where it disturbs others least and does not wait longer than it takes.
    pub(crate) async fn work<T: Send + 'static>(&self, bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
        match bytes / LIGHT_BYTES {
            0 => work(),
            1..64 => self.env.compute(work).await,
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
    pub affinity: u64,
    /// That of its next read.
    pub priority: Mutex<Priority>,
    pub shape: ShapeKind,
    pub trace: Mutex<Trace>,
    reserved: OwnedReservation,
    /// The nodes that have a request of over [`LIGHT_ROWS`], once for each.
    busy: Mutex<Vec<NodeId>>,
}

/// What became of some errands: each is in one of the replies or among the lost.
#[derive(Default)]
struct Gathered<'a> {
    replies: Replies,
    lost: Vec<Errand<'a>>,
}

impl Gathered<'_> {
    fn with(mut self, other: Self) -> Self {
        self.replies = self.replies.with(other.replies);
        self.lost.extend(other.lost);
        self
    }
}

type Gathering<'a> = Result<Gathered<'a>, QueryError>;

impl<'a> Reader<'a> {
    pub fn new(
        broker: &'a Broker,
        catalog: &'a Catalog,
        table: &'a Arc<Table>,
        scan: &'a Arc<Scan>,
        options: QueryOptions,
    ) -> Self {
        let reserved = OwnedReservation::new(&broker.merging);
        let (priority, shape, trace, busy) = Default::default();
        Self { broker, catalog, table, scan, options, affinity: mix(scan), priority, shape, trace, reserved, busy }
    }

    /// For one of the steps of this scan, once it is partitioned.
    pub fn for_step(&self, scan: &'a Arc<Scan>) -> Self {
        let priority = Priority::Continued.into();
        Self { priority, ..Self::new(self.broker, self.catalog, self.table, scan, self.options) }
    }

    pub fn query(&self) -> QueryId {
        self.options.id
    }

    pub fn timeout(&self) -> Duration {
        self.options.timeout
    }

    pub fn reserve(&self, bytes: usize) -> Result<(), QueryError> {
        self.reserved.0.grow(bytes)
    }

    /// Asks a node for a partial. A large reply counts in this scan's memory from before its first byte is received.
    pub async fn call<C: Call>(&self, peer: &Peer, call: C) -> Result<C::Reply, CallError> {
        let arriving = self.reserved.0.temporary();
        // The reply's bytes, and the copy that decoding it makes.
        let admit = |bytes: usize| Ok(arriving.grow(bytes.saturating_mul(2))?);
        self.broker.peers.call_admitting(peer, call, &admit).await
    }

    pub fn reservation(&self) -> Arc<Reservation> {
        self.reserved.0.clone()
    }

    pub fn into_reservation(self) -> OwnedReservation {
        self.reserved
    }

    pub fn uses_summaries(&self) -> bool {
        self.options.summaries
    }

    fn answers(&self, summary: &Summary) -> bool {
        self.options.summaries && summary::answers(summary, self.scan)
    }

    /// A second copy answers any question about its columns, so it does not make a question an expected one.
    fn is_foreseen(&self) -> bool {
        self.table.physical.summaries.iter().any(|it| !it.definition.is_copy() && self.answers(&it.definition))
    }

    pub fn plan(&self, intervals: &Intervals) -> ScanPlan<'a> {
        let can_subtract = self.scan.is_subtractable();
        let answers = |summary: &_| self.answers(summary);
        if self.options.is_of_stored_rows {
            self.table.plan_stored_rows(self.scan, intervals, answers, can_subtract)
        } else {
            self.table.plan_for_reader(self.scan, intervals, answers, can_subtract)
        }
    }

    /// The scan's result, without any cache.
    pub async fn answer(&self, intervals: &Intervals) -> Result<RecordBatch, QueryError> {
        let mut way = Way::first(self.scan);
        loop {
            let (replies, scan) = (self.read(self.plan(intervals), &way).await?, way.scan.clone());
            let (bytes, reserved) = (replies.bytes(), self.reservation());
            let conclude = move || {
                let merged = replies.merge_into(None, &scan, &reserved)?;
                sieve::conclude(&merged, &scan, &|bytes| reserved.grow(bytes))
            };
            match self.work(bytes, conclude).await? {
                Verdict::Exact(rows) => return Ok(rows),
                Verdict::Again(sieve) => way = way.next(sieve),
            }
        }
    }

    /// Runs work on about `bytes` of partials, elsewhere if it could hold up other queries.
    pub async fn work<T: Send + 'static>(&self, bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.broker.work(bytes, work).await
    }

    pub async fn read(&self, mut plan: ScanPlan<'a>, way: &Way) -> Result<Replies, QueryError> {
        if plan.needs_correction {
            if way.can_be_whole()
                && let Some(replies) = Box::pin(self.read_corrected(plan.clone())).await?
            {
                self.trace.lock().is_corrected = true;
                return Ok(replies);
            }
            metrics::counter!("baton_broker_uncorrected_reads_total").increment(1);
            plan = self.table.replan_uncorrected(plan, self.scan, |summary| self.answers(summary));
        }
        self.read_pieces(plan, way).await
    }

    /// Reads the pieces as they are, erased rows included.
    pub async fn read_pieces(&self, mut plan: ScanPlan<'a>, way: &Way) -> Result<Replies, QueryError> {
        if !plan.gone.is_empty() {
            return Err(rows_gone::error(self.table, self.scan, &plan.gone));
        }
        if plan.is_empty() {
            return Ok(Replies::default());
        }
        self.broker.quarantine.check(self.affinity)?;
        if let Some(account) = self.options.cpu_account().filter(|_| self.options.is_long) {
            Box::pin(self.broker.quotas.repaid(account)).await;
        }
        let may_read_below = !plan.needs_correction;
        let Shortcuts { mirror, stripes } = self.shortcuts(&plan, way);
        let mirrored = match mirror.filter(|_| !plan.tails.is_empty()) {
            Some(mirror) => mirror.take(&mut plan.tails).await,
            None => Mirrored::default(),
        };
        let errands = self.errands(plan);
        let rows = rows(&errands) + mirrored.rows;
        self.trace.lock().read_as(way);
        let priority = match *self.priority.lock() {
            Priority::New if self.options.is_long => Priority::New,
            Priority::New if self.shape == ShapeKind::Dashboard => Priority::Dashboard,
            Priority::New if self.is_foreseen() => Priority::Foreseen,
            priority => priority,
        };
        if priority.is_protected() {
            self.reserved.0.protect();
        }
        let round = Round { reader: self, way, priority, rows, may_read_below, stripes, nodes: AtomicUsize::new(0) };
        let both = async { futures::try_join!(round.gather(errands), round.scan_mirrored(mirrored)) };
        let (asked, mirrored) = self.broker.gate.admit(priority, rows, both).await?;
        let Gathered { replies, lost } = asked.with(mirrored);
        *self.priority.lock() = priority.continued();
        if lost.is_empty() { Ok(replies) } else { Err(self.missing(&lost)) }
    }

    /// Long queries and probes are neither frequent nor in a hurry, so they take none.
    fn shortcuts(&self, plan: &ScanPlan, way: &Way) -> Shortcuts {
        if self.options.is_long || self.options.verify {
            return Shortcuts::default();
        }
        let Shortcuts { mirror, stripes } = self.broker.busy.observe(self.table.id, plan);
        // A broker keeps no partitions of groups, and runs the SQL engine's functions only in processes that it can kill.
        let is_plain = || {
            let mut calls_a_function = false;
            self.scan.walk(&mut |expr| calls_a_function |= matches!(expr, Expr::Call(_)));
            way.partitioned.is_none() && !calls_a_function
        };
        Shortcuts { mirror: mirror.filter(|_| is_plain()), stripes }
    }

    fn errands(&self, plan: ScanPlan<'a>) -> Vec<Errand<'a>> {
        self.trace.lock().planned(&plan);
        let segments = plan.segments.into_iter().map(|segment| Errand::of_segment(segment, self.table, self.scan));
        segments.chain(plan.tails.into_iter().map(|tail| Errand::of_tail(tail, self.table))).collect()
    }

    /// The whole chunks in which the lost pieces have rows.
    fn missing(&self, lost: &[Errand]) -> QueryError {
        let chunks = Grain::every(self.table.spec.chunk.0);
        let mut by_reason = BTreeMap::<&str, Vec<_>>::new();
        for errand in lost {
            let (Piece::File(piece), Some(spans)) = (&errand.piece, errand.spans) else {
                unreachable!("a tail falls back on its files")
            };
            let reason = errand.last_failure.as_deref().unwrap_or("no server is running");
            by_reason.entry(reason).or_default().extend(spans.intersect(&piece.intervals).widen(&chunks).iter());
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

/// One read of one plan.
struct Round<'r, 'a> {
    reader: &'r Reader<'a>,
    way: &'r Way,
    priority: Priority,
    /// Of all its errands.
    rows: u64,
    /// Not if erased rows will be subtracted from the result: what is below a summary lacks them already.
    may_read_below: bool,
    stripes: Option<Arc<Stripes>>,
    nodes: AtomicUsize,
}

impl<'a> Round<'_, 'a> {
    fn gather<'s>(&'s self, errands: Vec<Errand<'a>>) -> BoxFuture<'s, Gathering<'a>> {
        async move {
            let (peers, now) = (&self.reader.broker.peers, Instant::now());
            let disfavour = |node| Some(peers.disfavour(&peers.get(self.reader.catalog, node)?, now));
            let load = |node| {
                let peer = peers.get(self.reader.catalog, node)?;
                (peers.disfavour(&peer, now) == 0).then(|| peer.outstanding())
            };
            let (striped, errands) = match &self.stripes {
                Some(stripes) => route_by_stripe(errands, stripes, self.reader.affinity, load),
                None => (BTreeMap::new(), errands),
            };
            let (mut routed, stranded) = route(errands, self.reader.affinity, disfavour, || self.servers().collect());
            striped.into_iter().for_each(|(target, errands)| routed.entry(target).or_default().extend(errands));
            self.nodes.fetch_max(routed.len(), Ordering::Relaxed);
            let asked = try_join_all(routed.into_iter().map(|(target, errands)| self.ask(target, errands)));
            let (asked, rest) = futures::try_join!(asked, self.fall_back(stranded))?;
            Ok(asked.into_iter().fold(rest, Gathered::with))
        }
        .boxed()
    }

    /// If the scan fails here, for whatever reason, the ingesters are asked for the same pieces.
    async fn scan_mirrored(&self, Mirrored { pieces, inputs, rows }: Mirrored) -> Gathering<'a> {
        let Reader { broker, table, trace, .. } = self.reader;
        trace.lock().mirrored(pieces.len());
        if pieces.is_empty() {
            return Ok(Gathered::default());
        }
        let (trial, priority, grouping) = (self.trial(rows), self.priority, self.grouping());
        let limits = Limits { memory_bytes: broker.node_bytes, trial, priority, grouping };
        let Ok((partial, stats)) = broker.pool.run(self.way.scan.clone(), inputs, limits).await else {
            trace.lock().second_tries += 1;
            return self.gather(pieces.into_iter().map(|piece| Errand::of_tail(piece, table)).collect()).await;
        };
        trace.lock().add_read(baton_holder::rows_read(stats));
        // As for a reply: what is encoded, what that decodes to, and its share of the merged partial.
        self.reader.reserve(partial.heap_bytes() + 2 * partial.decoded_bytes())?;
        let encoded = self.reader.work(partial.heap_bytes(), move || partial.encode()).await;
        Ok(Gathered { replies: Replies::of_partial(encoded), lost: Vec::new() })
    }

    /// For the node that reads so many of the round's rows.
    fn trial(&self, rows: u64) -> Option<Trial> {
        let share = rows as f64 / self.rows.max(1) as f64;
        self.way.trial(&self.reader.broker.sieves, self.nodes.load(Ordering::Relaxed), share)
    }

    /// Each with whether it is a poor reader of deep storage, or seems gone.
    fn servers(&self) -> impl Iterator<Item = (NodeId, bool)> {
        let (catalog, peers) = (self.reader.catalog, &self.reader.broker.peers);
        let servers = catalog.nodes.iter().filter(|(_, node)| node.role == Role::Server);
        let is_poor = |peer: Arc<Peer>| peer.is_poor_reader() || peers.disfavour(&peer, Instant::now()) >= 2;
        servers.filter_map(move |(id, _)| Some((*id, is_poor(peers.get(catalog, *id)?))))
    }

    /// A tail's rows are also in its files, a summary's in its children, and a copy's in its host.
    /// Those of a raw file or of a rolled-up leaf are nowhere else.
    async fn fall_back(&self, stranded: Vec<Errand<'a>>) -> Gathering<'a> {
        let (mut others, mut lost) = (Vec::new(), Vec::new());
        for errand in stranded {
            match (&errand.piece, errand.segment) {
                (Piece::Tail(tail), _) => {
                    let files = self.reader.table.tail_files(tail);
                    others.extend(files.map(|(piece, spans)| Errand::of_tail_file(piece, spans, &errand)));
                }
                (Piece::File(piece), Some(segment)) if segment.is_derived() && self.may_read_below => {
                    let Reader { table, scan, .. } = *self.reader;
                    let segments = table.plan_below(segment, scan, &piece.intervals, |it| self.reader.answers(it));
                    others.extend(self.reader.errands(ScanPlan { segments, ..ScanPlan::default() }));
                }
                _ => lost.push(errand),
            }
        }
        let lost = Gathered { replies: Replies::default(), lost };
        if others.is_empty() { Ok(lost) } else { Ok(self.gather(others).await?.with(lost)) }
    }

    async fn ask(&self, target: Target, errands: Vec<Errand<'a>>) -> Gathering<'a> {
        let peers = &self.reader.broker.peers;
        let peer = peers.get(self.reader.catalog, target.node).expect("routed to a node of this version");
        let retry = |why: &str, has_gone: bool| {
            self.reader.trace.lock().second_tries += 1;
            metrics::counter!("baton_broker_second_tries_total").increment(1);
            let why: Arc<str> = format!("{}: {why}", peer.name).into();
            let again = |errand: &Errand<'a>| {
                let mut errand = errand.clone().tried(target, false, why.clone());
                errand.outlived_a_node |= has_gone;
                errand
            };
            self.gather(errands.iter().map(again).collect())
        };
        let (elsewhere, seemed_alive) = (|why: &str| retry(why, false), !peer.has_failed());
        let mut reply = std::pin::pin!(self.request(&peer, target, &errands));
        let early = tokio::select! {
            biased;
            reply = &mut reply => Some(reply),
            () = self.doubt(&peer, target, &errands) => None,
        };
        let reply = match early {
            Some(reply) => reply,
            None => {
                let mut second = elsewhere("it does not answer");
                tokio::select! {
                    biased;
                    reply = &mut reply => match reply {
                        Err(error) if !is_final(&error) => match (second.await, error) {
                            // Nothing is missing that a node has merely refused.
                            (Ok(some), CallError::Query(error)) if !some.lost.is_empty() => return Err(error),
                            (second, _) => return second,
                        },
                        reply => reply,
                    },
                    second = &mut second => match second {
                        Ok(whole) if whole.lost.is_empty() => {
                            if target.read_through { peer.read_poorly() } else { peer.overtaken() }
                            return Ok(whole);
                        }
                        // The scan must be made in another way, such as in partitions, which need not wait for the first node.
                        Err(error @ QueryError::TooLarge(_)) => return Err(error),
                        // The first node is the only hope left.
                        second => tokio::select! {
                            biased;
                            reply = &mut reply => match reply {
                                Ok(_) => reply,
                                Err(CallError::Query(error)) => return Err(error),
                                Err(_) => return second,
                            },
                            () = peers.silence(&peer, HOPELESS_SILENCE) => return second,
                        },
                    },
                }
            }
        };
        let Scanned { produced, declined, read, recheck, .. } = match reply {
            Ok(scanned) => scanned,
            // A node that has become slow falls behind while the others have room.
            Err(CallError::Query(QueryError::Overloaded(why))) if is_easily_repeated(&errands) => {
                let second = elsewhere(&why).await?;
                peer.overtaken();
                return if second.lost.is_empty() { Ok(second) } else { Err(QueryError::Overloaded(why)) };
            }
            Err(CallError::Query(error)) => return Err(error),
            Err(CallError::Unreachable(why)) => return retry(&why, seemed_alive).await,
            Err(error) => return elsewhere(&error.to_string()).await,
        };
        self.reader.trace.lock().answered(target.node, read);
        let mut replies = self.reader.accept(target.node, &peer, produced, self.grouping())?;
        replies.probation = self.reader.broker.rechecks.probation(&peer.address, recheck);
        let mine = Gathered { replies, lost: Vec::new() };
        if declined.is_empty() {
            return Ok(mine);
        }
        self.reader.trace.lock().second_tries += 1;
        let again = |(index, why): (u32, String)| {
            errands[index as usize].clone().tried(target, true, format!("{}: {why}", peer.name).into())
        };
        let rest = self.gather(declined.into_iter().map(again).collect()).await?;
        // If nobody can read a file, that says nothing of this server.
        if target.read_through && rest.lost.is_empty() {
            peer.read_poorly();
        }
        Ok(rest.with(mine))
    }

    fn grouping(&self) -> Grouping {
        self.way.partitioned.unwrap_or(Grouping::Whole { most_groups: self.reader.broker.partitioning.most_groups })
    }

    /// A reply that accounts for every piece, or an error.
    async fn request(&self, peer: &Peer, target: Target, errands: &[Errand<'a>]) -> Result<Scanned, CallError> {
        let peers = &self.reader.broker.peers;
        let pieces = errands.iter().map(|errand| errand.piece.clone()).collect();
        let mut span = Span::request(self.reader.options.trace, "ask node");
        span.set("baton.peer", || peer.name.clone());
        span.set("baton.pieces", || errands.len() as i64);
        span.set("baton.read_through", || target.read_through);
        let request = RunScan {
            origin: self.reader.options.origin(&span),
            query: self.reader.options.id,
            scan: self.way.scan.clone(),
            pieces,
            read_through: target.read_through,
            striping: self.stripes.as_ref().filter(|_| !target.read_through).map(|stripes| stripes.striping),
            memory_bytes: self.reader.broker.node_bytes as u64,
            grouping: self.grouping(),
            trial: self.trial(rows(errands)),
            priority: self.priority,
            verify: self.reader.options.verify,
        };
        peers.earn_hedge(rows(errands));
        let _busy = (rows(errands) > LIGHT_ROWS).then(|| Busy::new(&self.reader.busy, target.node));
        let is_suspect = errands.iter().any(|errand| errand.outlived_a_node);
        if is_suspect {
            peers.call(peer, Ping).await?;
        }
        let reply = self.reader.call(peer, request).await;
        if let Ok(Scanned { read, declined, .. }) = &reply {
            span.set("baton.rows_read", || (read.raw + read.summarised) as i64);
            span.set("baton.cpu_us", || read.cpu_us as i64);
            span.set("baton.declined", || declined.len() as i64);
        }
        span.end(&reply);
        if is_suspect && matches!(reply, Err(CallError::Unreachable(_))) {
            return Err(self.reader.broker.quarantine.add(self.reader.affinity).into());
        }
        let mut scanned = reply?;
        scanned.declined.sort();
        scanned.declined.dedup_by_key(|(index, _)| *index);
        let in_range = scanned.declined.last().is_none_or(|(index, _)| (*index as usize) < errands.len());
        if !in_range || scanned.covered as usize + scanned.declined.len() != errands.len() {
            return Err(CallError::Failed("its reply does not account for every piece".into()));
        }
        Ok(scanned)
    }

    /// Returns when it is time to try elsewhere too: the node is silent, or slow and a hedge can be afforded.
    async fn doubt(&self, peer: &Arc<Peer>, target: Target, errands: &[Errand<'a>]) {
        let (peers, rows) = (&self.reader.broker.peers, rows(errands));
        let time_limit = if errands.iter().all(Errand::has_other_holder) { 1 } else { LAST_HOLDER_TIMEOUT };
        let is_due = || rows <= LIGHT_ROWS || self.reader.busy.lock().iter().all(|other| *other == target.node);
        let bytes: u64 = if target.read_through { errands.iter().map(Errand::file_bytes).sum() } else { 0 };
        let slow = async {
            let fetching = Duration::from_millis(bytes / USUAL_BYTES_PER_MS);
            sleep((HEDGE_AFTER + Duration::from_millis(rows / SLOWEST_ROWS_PER_MS)) * time_limit + fetching).await;
            while !(is_due() && peers.spend_hedge(rows)) {
                sleep(HEDGE_AFTER).await;
            }
        };
        // It needs no budget. If deep storage is slow for all, there is soon no better reader left, and that ends it.
        let cut_off = async {
            let work = Duration::from_millis(bytes / SLOWEST_BYTES_PER_MS + rows / SLOWEST_ROWS_PER_MS);
            sleep(READ_THROUGH_TIMEOUT + work).await;
            peer.read_poorly();
            let is_better = |(node, poor): (NodeId, bool)| !poor && errands.iter().any(|it| it.may_read_through(node));
            while !self.servers().any(is_better) {
                sleep(READ_THROUGH_TIMEOUT).await;
            }
        };
        tokio::select! {
            biased;
            () = cut_off, if target.read_through => {}
            () = peers.silence(peer, if is_easily_repeated(errands) { SILENCE } else { LONG_SILENCE }) => {}
            () = slow => {}
        }
    }
}

fn rows(errands: &[Errand]) -> u64 {
    errands.iter().map(|errand| errand.rows).sum()
}

fn is_easily_repeated(errands: &[Errand]) -> bool {
    rows(errands) <= LIGHT_ROWS && errands.iter().all(Errand::has_other_holder)
}

/// Lists a node until it is dropped.
struct Busy<'a>(&'a Mutex<Vec<NodeId>>, NodeId);

impl<'a> Busy<'a> {
    fn new(list: &'a Mutex<Vec<NodeId>>, node: NodeId) -> Self {
        list.lock().push(node);
        Self(list, node)
    }
}

impl Drop for Busy<'_> {
    fn drop(&mut self) {
        self.0.lock().extract_if(.., |node| *node == self.1).next();
    }
}

/// Whether every node would say the same.
fn is_final(error: &CallError) -> bool {
    matches!(error, CallError::Query(error) if !matches!(error, QueryError::Overloaded(_)))
}

/// What together holds each row of a plan once: encoded partials or, if it was partitioned, runs that nodes keep.
#[derive(Default)]
pub(crate) struct Replies {
    partials: Vec<Bytes>,
    runs: Vec<KeptRuns>,
    pub probation: Probation,
}

impl Replies {
    pub fn of_partial(encoded: Bytes) -> Self {
        Self { partials: vec![encoded], ..Self::default() }
    }

    pub fn of_runs(runs: KeptRuns) -> Self {
        Self { runs: vec![runs], ..Self::default() }
    }

    pub fn with(mut self, other: Self) -> Self {
        self.partials.extend(other.partials);
        self.runs.extend(other.runs);
        self.probation = self.probation.with(&other.probation);
        self
    }

    pub fn is_empty(&self) -> bool {
        self.partials.is_empty() && self.runs.is_empty()
    }

    /// Of the partials.
    pub fn bytes(&self) -> usize {
        self.partials.iter().map(Bytes::len).sum()
    }

    pub fn into_runs(self) -> Vec<KeptRuns> {
        assert!(self.partials.is_empty(), "the rows of a partial would be lost");
        self.runs
    }

    pub fn merge_into(
        self,
        mut total: Option<Partial>,
        scan: &Scan,
        reserved: &Reservation,
    ) -> Result<Partial, QueryError> {
        assert!(self.runs.is_empty(), "the rows of runs would be lost");
        for reply in self.partials {
            // The replies' memory was reserved as they arrived, so this only stops a scan that has been cancelled.
            reserved.grow(0)?;
            let partial = Partial::decode(scan, reply).map_err(|error| QueryError::Internal(error.to_string()))?;
            match &mut total {
                Some(total) => total.absorb(scan, partial),
                None => total = Some(partial),
            }
        }
        Ok(total.unwrap_or_else(|| Partial::empty(scan)))
    }
}

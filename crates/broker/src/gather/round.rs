//! Sends the requests for one read of one plan, and tries other sources for whatever is not answered.

use super::{
    Reader, Replies,
    exposure::{Earlier, Exposure, Fate, is_any_exposed},
    hedge::{FINAL_SILENCE_TIMEOUT, LONG_SILENCE_TIMEOUT},
    race::{Coverage, Event, Race, Step, Winner},
};
use crate::{
    busy::Stripes,
    delays::{LONGEST_DELAY, Traffic},
    overload::{LIGHT_ROWS, rank},
    peers::{DOWN_PENALTY, Peer},
    quarantine::Casualty,
    route::{SubRequest, Target, route, route_by_stripe},
    strategy::Strategy,
};
use baton_catalog::{Role, ScanPlan};
use baton_types::{
    Format, NodeId, QueryError,
    keyed::History,
    scan::{Grouping, Priority, Trial},
};
use baton_wire::{CallError, Piece, Ping, RunScan, Scanned, Span};
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, OptionFuture, pending},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};
use tokio::time::Instant;

/// What became of some sub-requests: each is in one of the replies or among the lost.
#[derive(Default)]
pub(super) struct Gathered<'a> {
    pub replies: Replies,
    pub lost: Vec<SubRequest<'a>>,
}

impl Gathered<'_> {
    pub fn with(mut self, other: Self) -> Self {
        self.replies = self.replies.with(other.replies);
        self.lost.extend(other.lost);
        self
    }
}

impl Coverage for Gathered<'_> {
    fn is_complete(&self) -> bool {
        self.lost.is_empty()
    }
}

type Gathering<'a> = Result<Gathered<'a>, QueryError>;

/// One read of one plan.
pub(super) struct Round<'r, 'a> {
    pub reader: &'r Reader<'a>,
    pub strategy: &'r Strategy,
    pub priority: Priority,
    /// The estimated rows of all its sub-requests.
    pub rows: u64,
    /// Whether an unreachable summary may be replaced by the segments below it. It may not if erased rows will be
    /// subtracted from the result: reading those segments leaves the rows out already, so they would be subtracted
    /// twice.
    pub may_read_below: bool,
    pub stripes: Option<Arc<Stripes>>,
    /// See [`ScanPlan::history`].
    pub history: Option<Arc<History>>,
    /// The largest number of nodes that the round has asked at once.
    pub nodes: AtomicUsize,
}

impl<'a> Round<'_, 'a> {
    /// Routes the sub-requests to nodes and asks all those at once. Retries call it again, so its future is boxed.
    pub fn gather<'s>(
        &'s self,
        sub_requests: Vec<SubRequest<'a>>,
        earlier: Earlier<'s>,
    ) -> BoxFuture<'s, Gathering<'a>> {
        async move {
            let (peers, now) = (&self.reader.broker.peers, Instant::now());
            let health_penalty = |node| Some(peers.health_penalty(&peers.get(self.reader.catalog, node)?, now));
            let load = |node| {
                let peer = peers.get(self.reader.catalog, node)?;
                (peers.health_penalty(&peer, now) == 0).then(|| peer.outstanding())
            };
            let (striped, sub_requests) = match &self.stripes {
                Some(stripes) => route_by_stripe(sub_requests, stripes, self.reader.affinity, load),
                None => (BTreeMap::new(), sub_requests),
            };
            let (mut routed, unroutable) =
                route(sub_requests, self.reader.table, self.reader.affinity, health_penalty, || {
                    self.servers().collect()
                });
            for (target, sub_requests) in striped {
                routed.entry(target).or_default().extend(sub_requests);
            }
            self.nodes.fetch_max(routed.len(), Ordering::Relaxed);
            // Each reply wakes only its own request, and any refusal ends all the others at once.
            let ask = |(target, sub_requests)| self.ask(target, sub_requests, earlier);
            let mut asking = FuturesUnordered::from_iter(routed.into_iter().map(ask));
            let asked = async {
                let mut asked = Vec::with_capacity(asking.len());
                while let Some(answered) = asking.next().await {
                    asked.push(answered?);
                }
                Ok(asked)
            };
            let (mut asked, rest) = futures::try_join!(asked, self.fall_back(unroutable, earlier))?;
            asked.sort_by_key(|(target, _)| *target);
            Ok(asked.into_iter().map(|(_, gathered)| gathered).fold(rest, Gathered::with))
        }
        .boxed()
    }

    /// Whether none of the nodes that these would go to keeps a request overdue.
    pub fn avoids_slow_nodes(&self, sub_requests: &[SubRequest<'a>]) -> bool {
        let (Reader { catalog, table, affinity, broker, .. }, now) = (self.reader, Instant::now());
        let health_penalty = |node| Some(broker.peers.health_penalty(&broker.peers.get(catalog, node)?, now));
        let (routed, _) = route(sub_requests.to_vec(), table, *affinity, health_penalty, || self.servers().collect());
        let is_prompt =
            |it: &Target| broker.peers.get(catalog, it.node).is_some_and(|peer| !peer.has_overdue_request());
        routed.keys().all(|target| !target.read_through && is_prompt(target))
    }

    /// The trial, if any, for a node that reads `rows` of the round's rows.
    fn trial(&self, rows: u64) -> Option<Trial> {
        let share = rows as f64 / self.rows.max(1) as f64;
        self.strategy.trial(&self.reader.broker.sieves, self.nodes.load(Ordering::Relaxed), share)
    }

    /// All servers, each with whether it is unreliable: it has lately been bad at a read-through, or it seems to be
    /// down.
    pub(super) fn servers(&self) -> impl Iterator<Item = (NodeId, bool)> {
        let (catalog, peers) = (self.reader.catalog, &self.reader.broker.peers);
        let servers = catalog.nodes.iter().filter(|(_, node)| node.role == Role::Server);
        let is_unreliable = |peer: Arc<Peer>| {
            peer.had_bad_read_through() || peers.health_penalty(&peer, Instant::now()) >= DOWN_PENALTY
        };
        servers.filter_map(move |(id, _)| Some((*id, is_unreliable(peers.get(catalog, *id)?))))
    }

    /// Finds other sources for the pieces that no node is left to answer. A tail's rows are also in its files, a
    /// summary's in its children, and a copy's in its host. The rows of a raw segment or of a rolled-up leaf are
    /// nowhere else, so such a piece is lost. So is a live piece once its holders have waited in vain, and its reader then plans again.
    async fn fall_back(&self, unroutable: Vec<SubRequest<'a>>, earlier: Earlier<'_>) -> Gathering<'a> {
        if !unroutable.is_empty() {
            self.until_holders_have_failed(earlier).await?;
        }
        let (mut others, mut lost) = (Vec::new(), Vec::new());
        for sub_request in unroutable {
            match (&sub_request.piece, sub_request.segment) {
                (Piece::Tail(tail), _) => {
                    let files = self.reader.table.tail_files(tail);
                    others.extend(files.map(|(piece, spans)| SubRequest::of_tail_file(piece, spans, &sub_request)));
                }
                (Piece::File(piece), Some(segment)) if segment.is_derived() && self.may_read_below => {
                    let Reader { table, scan, .. } = *self.reader;
                    let segments = table.plan_below(segment, scan, &piece.intervals, |it| self.reader.answers(it));
                    others.extend(self.reader.sub_requests(ScanPlan { segments, ..ScanPlan::default() }));
                }
                (Piece::Live(_), _) if let Some(again) = sub_request.with_patience(self.reader.table) => {
                    others.push(again)
                }
                (Piece::Live(_), _) => {
                    self.reader.give_up_live();
                    lost.push(sub_request);
                }
                _ => lost.push(sub_request),
            }
        }
        let lost = Gathered { replies: Replies::default(), lost };
        if others.is_empty() { Ok(lost) } else { Ok(self.gather(others, earlier).await?.with(lost)) }
    }

    /// Gets the pieces answered by `target`, or else by other nodes.
    async fn ask(
        &self,
        target: Target,
        sub_requests: Vec<SubRequest<'a>>,
        earlier: Earlier<'_>,
    ) -> Result<(Target, Gathered<'a>), QueryError> {
        let peer =
            self.reader.broker.peers.get(self.reader.catalog, target.node).expect("routed to a node of this version");
        if target.read_through {
            self.until_holders_have_failed(earlier).await?;
        }
        let (first_asked_at, mut is_first) = (Instant::now(), true);
        let (winner, asked_at) = loop {
            let asked_at = Instant::now();
            let winner = self.race(&peer, target, &sub_requests, earlier).await;
            let tries = (first_asked_at, std::mem::take(&mut is_first));
            let is_refused = matches!(winner, Winner::Failure(QueryError::Overloaded(_)));
            match is_refused.then(|| self.pause_after_refusal(&sub_requests, tries)).flatten() {
                Some(pause) => Box::pin(tokio::time::sleep(pause)).await,
                None => break (winner, asked_at),
            }
        };
        match winner {
            Winner::First(reply) => Ok((target, self.complete(&peer, target, &sub_requests, reply, earlier).await?)),
            Winner::Second { result, first_fell_behind } => {
                match (first_fell_behind, target.read_through) {
                    (true, true) => peer.note_bad_read_through(),
                    (true, false) => peer.note_slow(asked_at.elapsed()),
                    (false, _) => {}
                }
                Ok((target, result))
            }
            Winner::Failure(error) => Err(error),
        }
    }

    /// Does the I/O of a [`Race`]. Returning drops the attempt that lost, which cancels its work on the nodes.
    async fn race(
        &self,
        peer: &Arc<Peer>,
        target: Target,
        sub_requests: &[SubRequest<'a>],
        earlier: Earlier<'_>,
    ) -> Winner<Scanned, Gathered<'a>> {
        let (exposure, asked_at) = (Exposure::new(target.node, peer.clone(), earlier), Instant::now());
        let mut first = pin!(self.first_attempt(&exposure, target, sub_requests, earlier));
        let mut second = OptionFuture::default();
        let mut race = Race::FirstOnly { is_cheap_to_repeat: is_easily_repeated(sub_requests) };
        loop {
            let awaited = race.awaited();
            let event = tokio::select! {
                biased;
                reply = &mut first, if awaited.first => Event::FirstEnded(reply),
                Some(result) = &mut second, if awaited.second => Event::SecondEnded(result),
                () = self.until_hedge_is_due(peer, target, sub_requests), if awaited.hedge => Event::HedgeIsDue,
                () = self.reader.broker.peers.until_silent(peer, FINAL_SILENCE_TIMEOUT), if awaited.silence => Event::FirstIsSilent,
            };
            if let (Race::FirstOnly { is_cheap_to_repeat }, Event::FirstEnded(reply)) = (&mut race, &event)
                && is_refusal(reply)
            {
                *is_cheap_to_repeat = *is_cheap_to_repeat && self.may_pass_over(peer, sub_requests);
            }
            race = match race.step(event) {
                Step::Wait(race) => race,
                Step::StartSecond(race, reason) => {
                    let reason = format!("{}: {reason}", peer.name);
                    let earlier = earlier.iter().chain([&exposure]).cloned().collect();
                    second = Some(self.second_attempt(target, sub_requests, (reason, asked_at), earlier)).into();
                    race
                }
                Step::Finish(winner) => return winner,
            };
        }
    }

    /// Asks `target`. If that request is withdrawn, it asks again when the node is back and no other is in its way.
    async fn first_attempt(
        &self,
        exposure: &Exposure,
        target: Target,
        sub_requests: &[SubRequest<'a>],
        earlier: Earlier<'_>,
    ) -> Result<Scanned, CallError> {
        let ask = || async {
            let (reply, fate) = self.expose(&exposure.peer, target, sub_requests, earlier).await;
            *exposure.fate.lock() = fate;
            exposure.give_up();
            reply
        };
        tokio::select! {
            biased;
            reply = ask() => return reply,
            () = exposure.withdrawal.notified() => {}
        }
        *exposure.fate.lock() = Fate::Unharmed;
        exposure.give_up();
        // This is rare, so it is kept out of every request's future.
        Box::pin(async {
            self.reader.broker.peers.call(&exposure.peer, Ping).await?;
            self.until_safe_to_repeat(|| exposure.others(earlier)).await.map_err(CallError::Query)?;
            *exposure.fate.lock() = Fate::Pending;
            ask().await
        })
        .await
    }

    /// Asks other nodes than `target` for the same pieces. Its request is the last of the `earlier` ones.
    fn second_attempt<'s>(
        &'s self,
        target: Target,
        sub_requests: &'s [SubRequest<'a>],
        (reason, asked_at): (String, Instant),
        earlier: Vec<Arc<Exposure>>,
    ) -> BoxFuture<'s, Gathering<'a>> {
        let reason: Arc<str> = reason.into();
        let again = self.apart(sub_requests).into_iter().map(|it| it.tried(target, false, reason.clone())).collect();
        async move {
            let first = earlier.last().expect("it is a second attempt");
            let watch_first = async {
                let has_failed = self.reader.broker.peers.is_silent(&first.peer, LONG_SILENCE_TIMEOUT);
                if !(target.read_through || has_failed) {
                    self.until_failed(&first.peer, target, sub_requests, asked_at).await;
                }
                first.give_up();
                pending().await
            };
            let attempt = async {
                self.until_safe_to_repeat(|| earlier.clone()).await?;
                self.reader.trace.lock().second_tries += 1;
                metrics::counter!("baton_broker_second_tries_total").increment(1);
                self.gather(again, &earlier).await
            };
            tokio::select! {
                biased;
                never = watch_first, if !first.is_given_up() => never,
                gathered = attempt => gathered,
            }
        }
        .boxed()
    }

    /// Takes a node's reply, and asks others for the pieces that the node declined. The reply has no row of those.
    async fn complete(
        &self,
        peer: &Arc<Peer>,
        target: Target,
        sub_requests: &[SubRequest<'a>],
        reply: Scanned,
        earlier: Earlier<'_>,
    ) -> Gathering<'a> {
        let Scanned { produced, declined, read, .. } = reply;
        self.reader.broker.admission.repeats.earn();
        self.reader.trace.lock().answered(target.node, read);
        let replies = self.reader.accept(target.node, peer, produced, self.grouping())?;
        let mine = Gathered { replies, lost: Vec::new() };
        if declined.is_empty() {
            return Ok(mine);
        }
        self.reader.trace.lock().second_tries += 1;
        let sub_requests = self.apart(sub_requests);
        let again = |(index, why): (u32, String)| {
            sub_requests[index as usize].clone().tried(target, true, format!("{}: {why}", peer.name).into())
        };
        let again: Vec<_> = declined.into_iter().map(again).collect();
        if target.read_through || self.history.is_some() {
            self.reader.note_unreadable(&again, self.history.as_deref());
        }
        let rest = self.gather(again, earlier).await?;
        // If nobody can read a file, that says nothing of this server.
        if target.read_through && rest.lost.is_empty() {
            peer.note_bad_read_through();
        }
        Ok(rest.with(mine))
    }

    /// A sub-request for each piece, at the position that the piece has for the node.
    fn apart(&self, sub_requests: &[SubRequest<'a>]) -> Vec<SubRequest<'a>> {
        sub_requests.iter().flat_map(|sub_request| sub_request.apart(self.reader.table)).collect()
    }

    fn grouping(&self) -> Grouping {
        self.strategy
            .partitioned
            .unwrap_or(Grouping::Whole { most_groups: self.reader.broker.partitioning.most_groups })
    }

    /// Makes a [request](Self::request), and also says what became of the node.
    async fn expose(
        &self,
        peer: &Peer,
        target: Target,
        sub_requests: &[SubRequest<'a>],
        earlier: Earlier<'_>,
    ) -> (Result<Scanned, CallError>, Fate) {
        // The ping shows that this node is alive now, so if it goes as well as another, the scan is the likely cause.
        if is_any_exposed(earlier)
            && let Err(error) = self.reader.broker.peers.call(peer, Ping).await
        {
            return (Err(error), Fate::Unharmed);
        }
        let (seemed_alive, casualty) = (!peer.has_failed(), Casualty { node: target.node, asked_at: Instant::now() });
        let reply = self.request(peer, target, sub_requests).await;
        let fate = if seemed_alive { Fate::after(&reply, casualty) } else { Fate::Unharmed };
        (reply, fate)
    }

    /// Sends one request to one node. Returns a reply that accounts for every piece, or an error.
    async fn request(
        &self,
        peer: &Peer,
        target: Target,
        sub_requests: &[SubRequest<'a>],
    ) -> Result<Scanned, CallError> {
        let peers = &self.reader.broker.peers;
        let (file_reuse, is_patient) = (self.reader.file_reuse(), sub_requests.iter().any(|it| it.is_patient));
        let pieces = sub_requests.iter().map(|sub_request| sub_request.to_send(file_reuse)).collect();
        let tails = sub_requests.iter().filter(|sub_request| matches!(sub_request.piece, Piece::Tail(_)));
        let asked: usize = sub_requests.iter().map(SubRequest::pieces).sum();
        let mut span = Span::request(self.reader.options.trace, "ask node");
        span.set("baton.peer", || peer.name.clone());
        span.set("baton.pieces", || asked as i64);
        span.set("baton.read_through", || target.read_through);
        let mut request = RunScan {
            origin: self.reader.options.origin(&span),
            query: self.reader.options.id,
            scan: self.strategy.scan.clone(),
            pieces,
            read_through: target.read_through,
            file_reuse,
            live_patience: is_patient.then(|| self.reader.live_patience()),
            striping: self.stripes.as_ref().filter(|_| !target.read_through).map(|stripes| stripes.striping),
            memory_bytes: self.reader.node_bytes as u64,
            grouping: self.grouping(),
            trial: self.trial(rows(sub_requests)),
            priority: self.priority,
            partners: self.reader.partners.to_vec(),
            vacant: Default::default(),
            filters: Default::default(),
            history: self.history.clone(),
            alike_tails: tails.map(|sub_request| sub_request.alike.clone()).collect(),
            other_nodes: match self.reader.catalog.format >= Format::V0_5 {
                true => self.nodes.load(Ordering::Relaxed).saturating_sub(1) as u32,
                false => 0,
            },
        };
        if self.reader.catalog.format < Format::V0_4 {
            request.spell_out_tails();
        }
        let request = request.sharing_filters();
        peers.earn_hedge(rows(sub_requests));
        let _busy = (rows(sub_requests) > LIGHT_ROWS).then(|| HeavyRequest::new(&self.reader.busy, target.node));
        let asked_at = Instant::now();
        let reply = peer
            .await_reply(self.overdue_after(target, sub_requests), self.reader.call_with_lookups(peer, request))
            .await;
        if self.rows <= LIGHT_ROWS && !target.read_through && !is_patient && !self.reader.options.is_long {
            let worked = reply.as_ref().ok().map(|reply| Duration::from_micros(reply.read.cpu_us));
            let waited = worked.map(|worked| asked_at.elapsed().saturating_sub(worked));
            if let Some(waited) = waited.or(is_refusal(&reply).then_some(LONGEST_DELAY)) {
                peer.note_delay(&peers.delays, Traffic::Scans(rank(self.priority)), waited);
            }
        }
        if let Ok(Scanned { read, declined, .. }) = &reply {
            let mut longest = self.reader.longest_request.lock();
            *longest = asked_at.elapsed().max(*longest);
            span.set("baton.rows_read", || (read.raw + read.summarised) as i64);
            span.set("baton.cpu_us", || read.cpu_us as i64);
            span.set("baton.declined", || declined.len() as i64);
        }
        span.end(&reply);
        let mut scanned = reply?;
        scanned.declined.sort();
        scanned.declined.dedup_by_key(|(index, _)| *index);
        let in_range = scanned.declined.last().is_none_or(|(index, _)| (*index as usize) < asked);
        if !in_range || scanned.covered as usize + scanned.declined.len() != asked {
            return Err(CallError::Failed("its reply does not account for every piece".into()));
        }
        Ok(scanned)
    }
}

fn is_refusal<T>(reply: &Result<T, CallError>) -> bool {
    matches!(reply, Err(CallError::Query(QueryError::Overloaded(_))))
}

pub(super) fn rows(sub_requests: &[SubRequest]) -> u64 {
    sub_requests.iter().map(|sub_request| sub_request.rows).sum()
}

/// Whether asking again is cheap: the pieces have few rows, and each has another holder.
pub(super) fn is_easily_repeated(sub_requests: &[SubRequest]) -> bool {
    rows(sub_requests) <= LIGHT_ROWS && sub_requests.iter().all(SubRequest::has_other_holder)
}

/// Keeps a node in [`Reader::busy`] until this is dropped.
struct HeavyRequest<'a>(&'a Mutex<Vec<NodeId>>, NodeId);

impl<'a> HeavyRequest<'a> {
    fn new(list: &'a Mutex<Vec<NodeId>>, node: NodeId) -> Self {
        list.lock().push(node);
        Self(list, node)
    }
}

impl Drop for HeavyRequest<'_> {
    fn drop(&mut self) {
        let mut nodes = self.0.lock();
        if let Some(position) = nodes.iter().position(|node| *node == self.1) {
            nodes.remove(position);
        }
    }
}

//! Chooses the node to ask for each piece: first its holders, then servers that read it through from deep storage.

use crate::{busy::Stripes, peers::DOWN_PENALTY};
use baton_catalog::{PlannedSegment, SegmentEntry, SegmentPiece, Table, TailPiece};
use baton_types::{
    Content, Intervals, NodeId,
    keyed::{History, KeyPiece},
    live::LivePiece,
    scan::Scan,
};
use baton_wire::{AlikeTails, FileReuse, Piece};
use smallvec::SmallVec;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    hash::{BuildHasher, Hash},
    sync::Arc,
};

/// How many servers are asked to read a file through before it counts as missing. A whole zone may be unable to.
/// Those that give no reply do not count, since any number of servers may be dead.
const MAX_READ_THROUGHS: u8 = 8;
/// A node is given this many rows of a scan before its pieces go to their other holders. Below that, fewer and larger
/// partials cost less than more parallelism gains.
const ROWS_BEFORE_SPREADING: u64 = 400_000_000;
/// The same for a server of a stripe. It is lower, since there are many others to take the next rows.
const ROWS_BEFORE_SPREADING_IN_A_STRIPE: u64 = 100_000_000;
/// Of so many servers of a stripe, the least busy is asked. If it were of all, brokers would flock to the same one.
const STRIPE_CHOICES: usize = 3;
/// A scan that picks values of a segment's first key column skips most blocks. Its rows are estimated as this many times fewer.
const SEEK_SAVING: u64 = 8;
/// A piece of a tail is compared with so many of its leader's sub-requests. If they differ so often, few are alike.
const MAX_KINDS_OF_PIECES: usize = 16;

/// A piece on its way to being answered.
#[derive(Clone)]
pub(crate) struct SubRequest<'a> {
    pub piece: Piece,
    /// Further pieces of the same leader's tails. They stay with `piece` only while all goes well: see [`Self::apart`].
    pub alike: AlikeTails,
    /// The segment, unless it is a piece of the tail.
    pub segment: Option<&'a SegmentEntry>,
    /// The time that its file has rows in. `None` for a tail, which falls back on its files.
    pub spans: Option<&'a Intervals>,
    /// An upper bound on the rows that it reads.
    pub rows: u64,
    /// The holders that have not been asked yet.
    holders: SmallVec<[NodeId; 4]>,
    /// Whether the first holder is preferred, because the others may not have the newest offsets yet.
    first_is_fresher: bool,
    /// The nodes that gave no reply or could not read it through.
    excluded: SmallVec<[NodeId; 2]>,
    read_throughs: u8,
    pub last_failure: Option<Arc<str>>,
    /// For a live piece: whether its holders have all declined, and are now asked to wait for what they lack.
    pub is_patient: bool,
}

/// The node that a request goes to, and whether it may read from deep storage what it does not hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Target {
    pub node: NodeId,
    pub read_through: bool,
}

/// Estimates how many of a segment's `rows` are in `wanted`, if they are evenly spread over `spans`.
fn share(rows: u64, spans: &Intervals, wanted: &Intervals) -> u64 {
    let wanted: i64 = spans.iter().map(|span| span.intersect(wanted.hull()).length()).sum();
    (rows as f64 * wanted as f64 / spans.length() as f64) as u64
}

/// The servers that have held the piece's shard since its first tick.
pub(crate) fn live_holders(piece: &LivePiece, table: &Table) -> SmallVec<[NodeId; 4]> {
    let holders = table.live().into_iter().flat_map(|live| live.holders_of(piece.shard));
    holders.filter(|holder| holder.since <= piece.ticks.start).map(|holder| holder.node).collect()
}

impl<'a> SubRequest<'a> {
    fn new(piece: Piece, spans: Option<&'a Intervals>, rows: u64, holders: SmallVec<[NodeId; 4]>) -> Self {
        let (excluded, last_failure) = (SmallVec::new(), None);
        Self {
            piece,
            alike: Vec::new(),
            segment: None,
            spans,
            rows,
            holders,
            first_is_fresher: false,
            excluded,
            read_throughs: 0,
            is_patient: false,
            last_failure,
        }
    }

    pub fn of_segment(planned: PlannedSegment<'a>, table: &Table, scan: &Scan) -> Self {
        let PlannedSegment { segment, .. } = planned;
        let (rows, seeks) = match (&segment.file.content, planned.summary()) {
            (Content::Rows { rows, key, .. }, _) => {
                (*rows, key.as_ref().is_some_and(|key| scan.filter.values_of(&key.column).is_some()))
            }
            (_, section) => section.map_or((0, false), |section| {
                let kept = table.physical.summary(section.summary);
                (section.rows, kept.is_some_and(|it| it.definition.values_picked_by(&scan.filter).is_some()))
            }),
        };
        let rows = share(rows, &segment.file.spans, &planned.piece.intervals) / if seeks { SEEK_SAVING } else { 1 };
        let sub_request =
            Self::new(Piece::File(planned.piece), Some(&segment.file.spans), rows, segment.holders.clone());
        Self { segment: Some(segment), ..sub_request }
    }

    /// It goes to the holders of its base's rows. Any of its keys may have a row at any time.
    pub fn of_keys(piece: KeyPiece, table: &Table, history: &History) -> Self {
        let holders = table.segments_of(&piece.base).next().map(|it| it.holders.clone()).unwrap_or_default();
        let rows = table.rows_of_base(&piece.base) + history.changes_after(&piece.base);
        Self::new(Piece::Keys(Box::new(piece)), None, rows, holders)
    }

    /// Its rows are estimated from those of all shards, so that they tell nothing of which tenants share its own.
    pub fn of_live(piece: LivePiece, table: &Table, scan: &Scan) -> Self {
        let mut of_all_shards = table.remembered_rows();
        of_all_shards.ticks = piece.ticks.clone();
        let rows = table.live().map_or(0, |live| {
            let seeks = live.sharding.shards_named_by(&scan.filter).is_some();
            of_all_shards.rows() / u64::from(live.sharding.shards) / if seeks { SEEK_SAVING } else { 1 }
        });
        let holders = live_holders(&piece, table);
        Self::new(Piece::Live(piece), None, rows, holders)
    }

    /// One sub-request for each leader, unless its pieces differ in more than their partitions and offsets.
    pub fn of_tails(pieces: Vec<TailPiece>, table: &Table) -> Vec<Self> {
        let mut sub_requests = Vec::<Self>::new();
        let mut by_leader = BTreeMap::<_, Vec<usize>>::new();
        for piece in pieces {
            let tail = &table.tails[piece.partition.0 as usize];
            let positions = by_leader.entry((tail.leader, tail.follower.is_some())).or_default();
            let is_alike = |position: &&usize| match &sub_requests[**position].piece {
                Piece::Tail(first) => first.intervals == piece.intervals && first.hidden == piece.hidden,
                Piece::File(_) | Piece::Keys(_) | Piece::Live(_) => false,
            };
            match positions.iter().take(MAX_KINDS_OF_PIECES).find(is_alike) {
                Some(&position) => {
                    sub_requests[position].rows += tail.rows_in(&piece.offsets);
                    sub_requests[position].alike.push((piece.partition, piece.offsets));
                }
                None => {
                    positions.push(sub_requests.len());
                    sub_requests.push(Self::of_tail(piece, table));
                }
            }
        }
        sub_requests
    }

    /// For a live piece that has no holder left to ask: a second round of those that have replied. `None` after that round.
    pub fn with_patience(&self, table: &Table) -> Option<Self> {
        let Piece::Live(piece) = &self.piece else { return None };
        let mut holders = live_holders(piece, table);
        holders.retain(|holder| !self.excluded.contains(holder));
        (!self.is_patient && !holders.is_empty()).then(|| Self { holders, is_patient: true, ..self.clone() })
    }

    /// Its piece. One that has all the time of a raw file says so in one way, by which the server knows it again.
    pub fn to_send(&self, reuse: FileReuse) -> Piece {
        match (&self.piece, self.segment) {
            (Piece::File(piece), Some(segment))
                if reuse != FileReuse::Never
                    && !segment.is_summary()
                    && piece.intervals.covers(segment.file.spans.hull()) =>
            {
                Piece::File(SegmentPiece { intervals: Intervals::all(), ..piece.clone() })
            }
            (piece, _) => piece.clone(),
        }
    }

    /// How many pieces it stands for.
    pub fn pieces(&self) -> usize {
        1 + self.alike.len()
    }

    /// A sub-request for each of its pieces, in order. Each partition has its own follower and files to fall back on.
    pub fn apart(&self, table: &Table) -> Vec<Self> {
        match &self.piece {
            Piece::Tail(first) if !self.alike.is_empty() => {
                let like_first = |(partition, offsets)| TailPiece { partition, offsets, ..first.clone() };
                let pieces = std::iter::once(first.clone()).chain(self.alike.iter().cloned().map(like_first));
                pieces.map(|piece| Self::of_tail(piece, table)).collect()
            }
            _ => vec![self.clone()],
        }
    }

    fn of_tail(piece: TailPiece, table: &Table) -> Self {
        let tail = &table.tails[piece.partition.0 as usize];
        let rows = tail.rows_in(&piece.offsets);
        // A follower gets the newest checkpoint a moment after the leader.
        let first_is_fresher = piece.offsets.end == tail.saved;
        let holders = tail.leader.into_iter().chain(tail.follower.filter(|_| !tail.is_left_to_shards())).collect();
        Self { first_is_fresher, ..Self::new(Piece::Tail(piece), None, rows, holders) }
    }

    /// A sub-request for one of the files behind `tail`, after no ingester could answer for that. It has no holders, so
    /// it is read through.
    pub fn of_tail_file(piece: SegmentPiece, spans: &'a Intervals, tail: &Self) -> Self {
        Self {
            last_failure: tail.last_failure.clone(),
            ..Self::new(Piece::File(piece), Some(spans), 0, SmallVec::new())
        }
    }

    /// The most that a read-through of it fetches.
    pub fn file_bytes(&self) -> u64 {
        match &self.piece {
            Piece::File(piece) => piece.file.bytes,
            Piece::Keys(piece) => piece.base.files().map(|file| file.bytes).sum(),
            Piece::Tail(_) | Piece::Live(_) => 0,
        }
    }

    pub fn may_read_through(&self, server: NodeId) -> bool {
        self.read_throughs < MAX_READ_THROUGHS && !self.excluded.contains(&server)
    }

    pub fn has_other_holder(&self) -> bool {
        self.holders.len() > 1
    }

    /// Notes that `target` has not answered for it. If it `replied`, it may still be able to read the file through.
    pub fn tried(mut self, target: Target, replied: bool, why: Arc<str>) -> Self {
        self.first_is_fresher = false;
        self.holders.retain(|holder| *holder != target.node);
        self.read_throughs += u8::from(target.read_through && replied);
        if target.read_through || !replied {
            self.excluded.push(target.node);
        }
        Self { last_failure: Some(why), ..self }
    }
}

/// Divides sub-requests among nodes, and also returns those for which no node is left.
///
/// `health_penalty` is `None` for a node that does not exist. Equal values of `affinity` prefer the same nodes, which
/// keeps a dashboard's requests few and their data warm. `servers` lists the servers, each with whether it is likely to
/// fail at a read-through.
pub(crate) fn route<'a>(
    sub_requests: Vec<SubRequest<'a>>,
    table: &Table,
    affinity: u64,
    mut health_penalty: impl FnMut(NodeId) -> Option<u8>,
    servers: impl Fn() -> Vec<(NodeId, bool)>,
) -> (BTreeMap<Target, Vec<SubRequest<'a>>>, Vec<SubRequest<'a>>) {
    let (mut routed, mut unroutable) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    let mut nodes: BTreeMap<NodeId, (Option<u8>, u64)> = BTreeMap::new();
    let servers = std::cell::LazyCell::new(servers);
    let needless = needless_holders(&sub_requests, affinity, |node| {
        nodes.entry(node).or_insert_with(|| (health_penalty(node), 0)).0 == Some(0)
    });
    let mut waiting = VecDeque::from(sub_requests);
    while let Some(sub_request) = waiting.pop_front() {
        let mut state = |node| *nodes.entry(node).or_insert_with(|| (health_penalty(node), 0));
        if !sub_request.alike.is_empty() {
            match sub_request.holders.first().filter(|leader| state(**leader).0 == Some(0)) {
                Some(&node) => routed.entry(Target { node, read_through: false }).or_default().push(sub_request),
                None => waiting.extend(sub_request.apart(table)),
            }
            continue;
        }
        // Whoever answers for keys must apply their changes, so all scans prefer the same server for them.
        let affinity = match &sub_request.piece {
            Piece::Keys(piece) => stable_hash((table.id, piece.base.buckets.start)),
            Piece::File(_) | Piece::Tail(_) | Piece::Live(_) => affinity,
        };
        let holders = sub_request.holders.iter().enumerate().filter_map(|(position, &node)| {
            let (health_penalty, rows) = state(node);
            let staler = sub_request.first_is_fresher && position > 0;
            let preference = (needless.contains(&node), stable_hash((affinity, node)));
            Some(((health_penalty?, staler, rows / ROWS_BEFORE_SPREADING, preference), node))
        });
        let target = holders.min().map(|(_, node)| Target { node, read_through: false }).or_else(|| {
            // Every broker sends a file to the same server, which then fetches it once.
            let rank = |node| match &sub_request.piece {
                Piece::File(piece) => Some(stable_hash((piece.file.id, node))),
                Piece::Keys(_) => Some(stable_hash((affinity, node))),
                Piece::Tail(_) | Piece::Live(_) => None,
            };
            let left = servers.iter().filter(|it| sub_request.may_read_through(it.0));
            let ranked = left.filter_map(|&(node, failed)| {
                let rank = rank(node)?;
                Some((state(node).0? + DOWN_PENALTY * u8::from(failed), rank, node))
            });
            ranked.min().map(|(.., node)| Target { node, read_through: true })
        });
        match target {
            Some(target) => {
                nodes.entry(target.node).and_modify(|(_, rows)| *rows += sub_request.rows);
                routed.entry(target).or_default().push(sub_request);
            }
            None => unroutable.push(sub_request),
        }
    }
    (routed, unroutable)
}

/// The servers that need not be asked, since healthy ones among the others hold all their pieces too. Those that hold few are
/// left out first. Among like ones `affinity` decides, so that both copies of a shard share its queries.
///
/// Files that are not placed by shard have too many different holders for this to pay.
fn needless_holders(
    sub_requests: &[SubRequest],
    affinity: u64,
    mut is_healthy: impl FnMut(NodeId) -> bool,
) -> BTreeSet<NodeId> {
    if !sub_requests.iter().filter_map(|it| it.segment).any(|segment| segment.file.tenants.is_some()) {
        return BTreeSet::new();
    }
    let (mut pieces_of, mut holders_left) = (BTreeMap::<NodeId, Vec<usize>>::new(), vec![0; sub_requests.len()]);
    for (position, sub_request) in sub_requests.iter().enumerate().filter(|(_, it)| !matches!(it.piece, Piece::Tail(_)))
    {
        for &holder in sub_request.holders.iter().filter(|holder| is_healthy(**holder)) {
            pieces_of.entry(holder).or_default().push(position);
            holders_left[position] += 1;
        }
    }
    let mut holders = Vec::from_iter(pieces_of);
    holders.sort_by_cached_key(|(node, pieces)| (pieces.len().ilog2(), stable_hash((affinity, node))));
    holders.retain(|(_, pieces)| {
        let is_needless = pieces.iter().all(|position| holders_left[*position] > 1);
        pieces.iter().for_each(|position| holders_left[*position] -= u32::from(is_needless));
        is_needless
    });
    holders.into_iter().map(|(node, _)| node).collect()
}

/// Gives each stripe's sub-requests to one of its servers, or to a few if they are large. `load` is `None` for a server that
/// is unhealthy. Also returns the sub-requests that are in no stripe, or have been tried before: those go to their
/// holders.
pub(crate) fn route_by_stripe<'a>(
    sub_requests: Vec<SubRequest<'a>>,
    stripes: &Stripes,
    affinity: u64,
    mut load: impl FnMut(NodeId) -> Option<u32>,
) -> (BTreeMap<Target, Vec<SubRequest<'a>>>, Vec<SubRequest<'a>>) {
    let (mut routed, mut rest) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    // For each stripe, the server that is being given its sub-requests, and their rows.
    let mut current = BTreeMap::<usize, (Target, u64)>::new();
    for sub_request in sub_requests {
        let Some((stripe, servers)) =
            sub_request.segment.filter(|_| sub_request.last_failure.is_none()).and_then(|it| stripes.of(it))
        else {
            rest.push(sub_request);
            continue;
        };
        if current.get(&stripe).is_none_or(|(_, rows)| *rows >= ROWS_BEFORE_SPREADING_IN_A_STRIPE) {
            let (before, after) =
                servers.split_at(stable_hash((affinity, routed.len())) as usize % servers.len().max(1));
            let targets = after.iter().chain(before).map(|&node| Target { node, read_through: false });
            let unused = targets.filter(|it| !routed.contains_key(it)).filter_map(|it| Some((it, load(it.node)?)));
            let least_busy = unused.take(STRIPE_CHOICES).min_by_key(|(_, load)| *load);
            if let Some((target, _)) = least_busy {
                current.insert(stripe, (target, 0));
            }
        }
        match current.get_mut(&stripe) {
            Some((target, rows)) => {
                *rows += sub_request.rows;
                routed.entry(*target).or_default().push(sub_request);
            }
            None => rest.push(sub_request),
        }
    }
    (routed, rest)
}

/// A hash with a fixed seed, so that brokers make the same choices and the simulation repeats.
pub(crate) fn stable_hash(value: impl Hash) -> u64 {
    foldhash::quality::FixedState::default().hash_one(value)
}

//! Keeps each shard's files on few servers, its *homes*, so that a tenant's query asks few. See journal/placing-by-shard.md.
//!
//! Nothing names a shard's homes: they are the servers that have its files. A new file goes to the one that has most of them and
//! still has room. If none has, the emptiest server becomes a home too.

use super::{Cause, Move, Placement, SegmentKey, Server};
use baton_types::{NodeId, SegmentMeta, TableId, TenantRange};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

// These are shares of the servers' mean load. The gaps between them keep one kind of move from undoing another.

/// A server counts as new if it has less when the servers change. Those with only some shards' overflow have more.
const NEW: f64 = 0.2;
/// A new server is given files until it has this much. Others are not: they get the overflow of the next shards that need a home.
const UNDERLOADED: f64 = 0.6;
/// No file is gathered from a server that would be left with less.
const LEFT_BY_GATHERING: f64 = 0.7;
/// A home takes its shard's files up to this.
const ROOM: f64 = 1.1;
/// The same for small files. They are young, and so are read by every refresh and soon merged.
const ROOM_FOR_SMALL: f64 = 1.15;
/// A server with more gives files up.
const OVERLOADED: f64 = 1.3;
/// A file is small up to this.
const SMALL_FILE: f64 = 1.0 / 16.0;
/// A server that has less of a shard gives that to the shard's larger homes, once they have room for all of it.
const SMALL_PORTION: f64 = 0.25;

/// A home takes at least so many files, or the first files of an empty cluster would scatter.
const FIRST_FILES: u64 = 4;
/// The pause after a search that has found nothing to move.
const SEARCH_EVERY: Duration = Duration::from_secs(2);
/// Unless a server is new or full, all moves together take this many bytes a second, or the mean load in [`TRICKLE_SECONDS`].
const TRICKLE_BYTES_PER_S: f64 = 10e6;
const TRICKLE_SECONDS: f64 = 10_000.0;
/// One search ends after so many looks at a server's segments.
const LOOKS_AT_ONCE: usize = 100_000;

/// How many bytes of each shard each server has or is getting. A shard's key is its table's alone.
#[derive(Default)]
pub(super) struct Homes {
    portions: BTreeMap<TenantRange, BTreeMap<NodeId, u64>>,
    /// Whether some file may have to move.
    pub is_unsettled: bool,
    next_search: Option<Instant>,
    /// The new servers that are still to be given files.
    filling: BTreeSet<NodeId>,
    /// When the moves so far that were not urgent will have been paid for.
    trickle_paid: Option<Instant>,
}

impl Homes {
    pub fn add(&mut self, key: SegmentKey, server: NodeId, bytes: u64) {
        if let Some(shard) = key.tenants {
            *self.portions.entry(shard).or_default().entry(server).or_default() += bytes;
        }
        self.disturb();
    }

    pub fn remove(&mut self, key: SegmentKey, server: NodeId, bytes: u64) {
        if let Some(shard) = key.tenants
            && let Some(portions) = self.portions.get_mut(&shard)
        {
            let left = portions.remove(&server).unwrap_or(0).saturating_sub(bytes);
            portions.extend((left > 0).then_some((server, left)));
            if portions.is_empty() {
                self.portions.remove(&shard);
            }
        }
        self.disturb();
    }

    pub fn disturb(&mut self) {
        self.is_unsettled = !self.portions.is_empty();
    }

    /// Each server's bytes that a tenant of the shard may have to read.
    fn of(&self, shard: TenantRange) -> BTreeMap<NodeId, u64> {
        let mut homes = BTreeMap::new();
        for (_, portions) in self.portions.iter().filter(|(other, _)| other.overlaps(shard)) {
            portions.iter().for_each(|(server, bytes)| *homes.entry(*server).or_default() += bytes);
        }
        homes
    }
}

/// Why a server should give up some of a shard.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    /// A new server has some of that shard already, or else none of it.
    Fill {
        is_new_home: bool,
    },
    Relieve,
    Gather,
}

fn scatter(seed: u64, server: &Server) -> u64 {
    xxh3_64_with_seed(&server.id.0.to_le_bytes(), seed)
}

impl Placement {
    fn mean_load(&self) -> f64 {
        let counted = || self.servers.iter().filter(|it| it.counts_as_replica());
        counted().map(Server::load).sum::<u64>() as f64 / counted().count().max(1) as f64
    }

    /// Whether the file is of all tenants, and waits for enough others to be cut with. Every query of its time reads it.
    pub(super) fn awaits_division(&self, table: TableId, file: &SegmentMeta) -> bool {
        file.tenants.is_none()
            && file.rows() > 0
            && self.catalog.tables.get(&table).is_some_and(|table| table.timeline.is_divided())
            && file.file.bytes as f64 <= SMALL_FILE * self.mean_load()
    }

    /// The server for a file that [`Self::awaits_division`]. All of a table's fill one server after the other.
    pub(super) fn choose_for_undivided<'a>(
        &self,
        table: TableId,
        candidates: impl Iterator<Item = &'a Server>,
    ) -> Option<NodeId> {
        let room = ROOM_FOR_SMALL * self.mean_load();
        candidates.min_by_key(|it| (it.load() as f64 > room, scatter(table.0, it))).map(|it| it.id)
    }

    /// Whether a copy on a server would leave a file of the shard, whose `others` are elsewhere, with one copy on each side.
    ///
    /// One side is a zone, or half of the servers if there is only one. Either side's homes then have all files, so a query asks
    /// half of them. If any two homes could share a file, it would have to ask all but one.
    fn takes_free_side<'a>(&'a self, shard: TenantRange, others: &[NodeId]) -> impl Fn(&Server) -> bool + use<'a> {
        // A shard's halves keep its sides.
        let (turn, zones) = (usize::from(shard.widened_to(2).index), self.usable_zones.len());
        let zone = self.usable_zones.iter().nth(turn % zones.max(1)).filter(|_| zones > 1);
        let is_first = move |it: &Server| zone.map_or(it.id.0 as usize % 2 == turn % 2, |zone| it.zone == *zone);
        let has_first = others.iter().filter_map(|id| self.server(*id)).any(is_first);
        move |it| is_first(it) != has_first
    }

    /// The one of the `candidates` that should get a copy of a file of this shard, beside those on `others`.
    pub(super) fn choose_home<'a>(
        &self,
        shard: TenantRange,
        bytes: u64,
        others: &[NodeId],
        candidates: impl Iterator<Item = &'a Server>,
    ) -> Option<NodeId> {
        let (homes, (room, live)) = (self.homes.of(shard), self.room_and_live_homes(shard, bytes));
        let takes_free_side = self.takes_free_side(shard, others);
        let merit = |it: &Server| {
            let with_room =
                (it.load() <= room).then(|| (takes_free_side(it), live.contains(&it.id), homes.get(&it.id)));
            (with_room, Reverse(it.load()), scatter(shard.index.into(), it))
        };
        candidates.max_by_key(|it| merit(it)).map(|it| it.id)
    }

    /// Reserves the first copy of a shard's new file on the server that has written it, if that is a home with room.
    pub fn reserve_at_home(&mut self, table: TableId, file: &SegmentMeta, writer: NodeId, now: Instant) -> bool {
        let is_home = file.tenants.is_some_and(|shard| {
            let (room, live) = self.room_and_live_homes(shard, file.file.bytes);
            let has_room = |it: &Server| it.load() <= room && it.avoided_until <= now;
            self.server(writer).is_some_and(|it| self.can_hold(&[], has_room)(&it))
                && (live.contains(&writer) || self.homes.of(shard).contains_key(&writer))
        });
        if is_home {
            self.expect(SegmentKey::of(table, file), file.file.bytes, writer);
        }
        is_home
    }

    /// The load up to which a home takes a file of so many bytes, and the holders of live shards that it should go to.
    fn room_and_live_homes(&self, shard: TenantRange, bytes: u64) -> (u64, Vec<NodeId>) {
        let mean = self.mean_load();
        let is_small = bytes as f64 <= SMALL_FILE * mean;
        let room = ((if is_small { ROOM_FOR_SMALL } else { ROOM } * mean) as u64).max(FIRST_FILES * bytes);
        (room, if is_small { self.live_holders(shard) } else { Vec::new() })
    }

    /// The servers that have the newest rows of the shard's first tenants in memory.
    fn live_holders(&self, shard: TenantRange) -> Vec<NodeId> {
        let holders = self.catalog.tables.values().find_map(|table| {
            let live = table.live()?;
            let division = live.sharding.division().filter(|it| it.key.id() == shard.key)?;
            live.holders.get((0..division.shards()).position(|index| division.range(index).overlaps(shard))?)
        });
        holders.into_iter().flatten().map(|holder| holder.node).collect()
    }

    /// Adds the next moves of shards' files to `moves`: at most one for each shard on each server.
    pub(super) fn rehome(&mut self, moves: &mut Vec<Move>) {
        if !self.homes.is_unsettled || self.homes.next_search.is_some_and(|at| self.now < at) {
            return;
        }
        // While a server is away or has only just come back, nobody knows what the mean will be.
        let is_steady = self.servers.iter().all(|it| !it.counts_as_replica() || it.steady);
        let (mean, mut looks, mut takers) = (self.mean_load(), 0, BTreeSet::new());
        let is_filling = |it: &&Server| match self.homes.filling.contains(&it.id) {
            true => (it.load() as f64) < UNDERLOADED * mean,
            false => it.is_newcomer && (it.load() as f64) < NEW * mean,
        };
        self.homes.filling =
            self.servers.iter().filter(|it| it.is_available()).filter(is_filling).map(|it| it.id).collect();
        for (reason, _, _, shard, donor) in if is_steady { self.portions_to_move(mean) } else { Vec::new() } {
            looks += self.holding(donor).segments as usize;
            let Some((key, to)) = self.next_to_move(reason, shard, donor, mean) else { continue };
            // A server that is being filled gets one shard after the other.
            let must_wait = !takers.insert(to) && reason == Reason::Fill { is_new_home: true };
            let is_urgent = matches!(reason, Reason::Fill { .. }) || self.is_full(donor);
            let must_wait = must_wait || !is_urgent && self.homes.trickle_paid.is_some_and(|at| self.now < at);
            if !must_wait && self.has_budget() && self.server(to).is_some_and(|it| self.can_take_move(it)) {
                let started = self.start(key, Cause::Balance, Some(to), Some(donor));
                if !is_urgent {
                    let seconds = started.file.bytes as f64 / TRICKLE_BYTES_PER_S.max(mean / TRICKLE_SECONDS);
                    self.homes.trickle_paid = Some(self.now + Duration::from_secs_f64(seconds));
                }
                moves.push(started);
            }
            if looks > LOOKS_AT_ONCE {
                break;
            }
        }
        self.homes.is_unsettled = !takers.is_empty();
        self.homes.next_search = takers.is_empty().then(|| self.now + SEARCH_EVERY);
    }

    /// The portions of which a file may have to move, each with its server's load and its bytes, the most urgent first.
    fn portions_to_move(&self, mean: f64) -> Vec<(Reason, Reverse<u64>, u64, TenantRange, NodeId)> {
        let load = |id: &NodeId| self.server(*id).filter(|it| it.is_available()).map(Server::load);
        let fills = !self.homes.filling.is_empty();
        let mut found = Vec::new();
        for (&shard, portions) in &self.homes.portions {
            let is_new_home = !portions.keys().any(|id| self.homes.filling.contains(id));
            for (&donor, &bytes) in portions {
                let Some(own) = load(&donor) else { continue };
                let larger = portions.iter().filter(|(id, other)| (**other, **id) > (bytes, donor));
                let room = larger.filter_map(|(id, _)| load(id)).map(|load| (ROOM * mean - load as f64).max(0.0));
                let is_small = bytes as f64 <= SMALL_PORTION * mean;
                let reasons = [
                    (fills && own as f64 > mean).then_some(Reason::Fill { is_new_home }),
                    (own as f64 > OVERLOADED * mean).then_some(Reason::Relieve),
                    (is_small && bytes as f64 <= room.sum()).then_some(Reason::Gather),
                ];
                // The smallest portions are gathered first, or files would go to a server that is to give them up in its turn.
                let urgency = |reason| Reverse(if reason == Reason::Gather { 0 } else { own });
                found
                    .extend(reasons.into_iter().flatten().map(|reason| (reason, urgency(reason), bytes, shard, donor)));
            }
        }
        found.sort_unstable();
        found
    }

    /// The oldest of the donor's files of the shard that should move for this reason, and where to.
    fn next_to_move(
        &self,
        reason: Reason,
        shard: TenantRange,
        donor: NodeId,
        mean: f64,
    ) -> Option<(SegmentKey, NodeId)> {
        /// Files that can go nowhere are mostly held back by their zones, in which the others are no different.
        const TRIES: usize = 16;
        let (donor, portions) = (self.server(donor)?, self.homes.portions.get(&shard)?);
        let is_movable = |key: &&SegmentKey| key.tenants == Some(shard) && !self.reserved.contains_key(&key.id);
        donor.segments.iter().rev().filter(is_movable).take(TRIES).find_map(|key| {
            let (_, segment) = self.segment(*key)?;
            let (bytes, own) = (segment.file.file.bytes as f64, donor.load() as f64);
            let portion = |server: &Server| (portions.get(&server.id), server.id);
            let staying: Vec<_> = segment.holders.iter().copied().filter(|it| *it != donor.id).collect();
            let takes_free_side = self.takes_free_side(shard, &staying);
            let gains = |taker: &Server| {
                let load = taker.load() as f64;
                let narrows = load + 1.5 * bytes < own;
                match reason {
                    Reason::Fill { .. } => {
                        takes_free_side(taker)
                            && narrows
                            && own > mean
                            && self.homes.filling.contains(&taker.id)
                            && load < UNDERLOADED * mean
                    }
                    Reason::Relieve => narrows && own - bytes > OVERLOADED * mean && load + bytes <= ROOM * mean,
                    Reason::Gather => {
                        takes_free_side(taker)
                            && portion(taker) > portion(donor)
                            && load + bytes <= ROOM * mean
                            && own - bytes >= LEFT_BY_GATHERING * mean
                    }
                }
            };
            Some((*key, self.choose(&segment.file, &staying, |it| it.id != donor.id && gains(it))?))
        })
    }
}

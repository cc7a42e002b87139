//! Decides which servers hold which segments. This module does no I/O: the catalog, the membership and the time go in, and a
//! few moves come out.
//!
//! The catalog records the placement. This is an index of it by server, kept current from the difference between versions,
//! so the work is in proportion to the size of a change, and an idle cluster costs nothing.

mod balance;
mod choose;
mod damping;
mod homes;
mod moves;
mod pace;
mod surplus;

pub use moves::{Cause, Move};
pub use pace::Pace;

use crate::members::{Liveness, Member};
use balance::Balance;
use baton_catalog::{Catalog, SegmentEntry, Table, Timeline};
use baton_types::{FileId, Interval, Millis, NodeId, SegmentMeta, TableId, TenantRange};
use damping::Damping;
use homes::Homes;
use pace::CopyBudget;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};
use surplus::Surplus;
use tokio::time::Instant;

/// A server that has failed to load a file is avoided for this long.
const AVOID_AFTER_FAILURE: Duration = Duration::from_secs(3);
/// For a job that frees room, a server may pass its capacity by that divided by this. By default, its disk has twice as much.
const SLACK_SHARE: u64 = 8;

/// Identifies a segment. Keys sort with the newest data first, which is the order of repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentKey {
    end: Reverse<Millis>,
    pub table: TableId,
    pub id: FileId,
    tenants: Option<TenantRange>,
}

impl SegmentKey {
    pub fn of(table: TableId, file: &SegmentMeta) -> Self {
        Self { end: Reverse(file.spans.hull().to), table, id: file.file.id, tenants: file.tenants }
    }
}

/// The square of the segment's size. Sums of these give the size of a typical file.
fn square(segment: &SegmentEntry) -> u128 {
    u128::from(segment.file.file.bytes).pow(2)
}

/// What placement knows of one server.
struct Server {
    id: NodeId,
    /// An index into [`Placement::zones`].
    zone: usize,
    liveness: Liveness,
    draining: bool,
    steady: bool,
    /// Whether it had far less than its share when the servers last changed.
    is_newcomer: bool,
    incarnation: u64,
    /// The segments that the catalog says it holds.
    segments: BTreeSet<SegmentKey>,
    /// The sum of their sizes.
    bytes: u64,
    /// See [`Member::capacity_bytes`].
    capacity_bytes: u64,
    /// The sum of the squares of its segments' sizes.
    squares: u128,
    /// The segments that it has been asked to load, ahead of a commit.
    incoming: BTreeSet<SegmentKey>,
    /// What the reservations and moves under way will add to `bytes`.
    expected: i64,
    /// Those of `segments` that are not on its disk.
    missing: BTreeSet<FileId>,
    /// Whether `missing` is known for this incarnation.
    audited: bool,
    /// Whether an audit during its present drain has found no file, and it has been given none since.
    has_empty_disk: bool,
    surplus: Surplus,
    avoided_until: Instant,
    /// Whether the last move to it has failed. The copies that it lacks are then made elsewhere, if they can be.
    has_failed_move: bool,
    budget: CopyBudget,
    damping: Damping,
    /// The last segment that balancing looked at.
    cursor: Option<SegmentKey>,
}

impl Server {
    /// The bytes that it will hold once all that is under way has ended.
    fn load(&self) -> u64 {
        self.bytes.saturating_add_signed(self.expected)
    }

    /// Copies that only save time are kept below this, so that they never take the room of those that are needed.
    fn is_under_half_full(&self) -> bool {
        self.capacity_bytes == 0 || self.load() < self.capacity_bytes / 2
    }

    /// A full server is given nothing, so it passes its capacity by one file at most.
    fn is_full(&self) -> bool {
        self.capacity_bytes > 0 && self.load() + self.surplus.spare_bytes() >= self.capacity_bytes
    }

    fn is_full_or_failing(&self) -> bool {
        self.is_full() || self.has_failed_move
    }

    fn is_present(&self) -> bool {
        matches!(self.liveness, Liveness::Up | Liveness::Awaited)
    }

    fn is_available(&self) -> bool {
        self.liveness == Liveness::Up && !self.draining
    }

    /// Whether its copies count as replicas, and so need no replacement.
    fn counts_as_replica(&self) -> bool {
        self.liveness != Liveness::Lost && !self.draining
    }

    /// Whether queries can read this one of its segments there now.
    fn serves(&self, segment: FileId) -> bool {
        self.is_present() && !self.missing.contains(&segment)
    }
}

/// How much one server holds.
#[derive(Clone, Copy, Debug)]
pub struct Holding {
    pub segments: u64,
    pub bytes: u64,
    /// Whether no segment is there or on its way.
    pub is_empty: bool,
    /// Whether it has been seen to have deleted its former copies too.
    pub has_empty_disk: bool,
}

/// The index of segments by server, and the segments that need something done.
///
/// Invariant: a segment that is not where it should be is in `unchecked`, `needs_move`, `stuck`, `backing_off` or `reserved`,
/// or waits in a server's `damping`.
pub struct Placement {
    catalog: Arc<Catalog>,
    /// Its total is lowered while deep storage is under pressure.
    pub(crate) pace: Pace,
    release_delay: Duration,
    /// The servers, in the order of their ids. Those that the catalog has forgotten are `Lost`.
    servers: Vec<Server>,
    zones: Vec<String>,
    /// The zones that have servers whose copies count as replicas.
    usable_zones: BTreeSet<usize>,
    /// The segments that must be looked at again, because something has happened to them or their holders.
    unchecked: VecDeque<SegmentKey>,
    /// The segments that need a copy made, restored or dropped.
    needs_move: BTreeSet<SegmentKey>,
    /// The segments that need a move, but for which no server will do until the membership changes, or one of
    /// `awaited_for_room` has room.
    stuck: BTreeSet<SegmentKey>,
    /// The servers that were full when a segment got stuck.
    awaited_for_room: BTreeSet<NodeId>,
    /// The segments whose moves have failed, or wait for a server that is avoided, each with the time at which to try again.
    backing_off: VecDeque<(Instant, SegmentKey)>,
    /// How many reservations and moves each segment has under way.
    reserved: BTreeMap<FileId, u32>,
    /// The segments whose last move has failed.
    unloadable: BTreeMap<FileId, SegmentKey>,
    /// The segments with fewer live copies than their table asks for.
    under_replicated: BTreeMap<TableId, BTreeSet<FileId>>,
    /// When to look at the servers' `surplus`, in order, with each file's table if it may still have one.
    releases: VecDeque<(Instant, NodeId, FileId, Option<TableId>)>,
    /// The limit on the copying of all servers together.
    budget: CopyBudget,
    balance: Balance,
    homes: Homes,
    /// The last time that a caller passed in.
    now: Instant,
}

impl Placement {
    /// Indexes a whole catalog. This takes time in proportion to its segments.
    pub fn new(catalog: Arc<Catalog>, servers: &[Member], pace: Pace, release_delay: Duration, now: Instant) -> Self {
        let mut this = Self {
            catalog: catalog.clone(),
            pace,
            release_delay,
            servers: Vec::new(),
            zones: Vec::new(),
            usable_zones: BTreeSet::new(),
            unchecked: VecDeque::new(),
            needs_move: BTreeSet::new(),
            stuck: BTreeSet::new(),
            awaited_for_room: BTreeSet::new(),
            backing_off: VecDeque::new(),
            reserved: BTreeMap::new(),
            unloadable: BTreeMap::new(),
            under_replicated: BTreeMap::new(),
            releases: VecDeque::new(),
            budget: CopyBudget::new(now),
            balance: Balance::Unknown,
            homes: Homes::default(),
            now,
        };
        this.update_servers(servers);
        let mut held: BTreeMap<NodeId, (Vec<SegmentKey>, u64, u128)> = BTreeMap::new();
        for table in catalog.tables.values() {
            for segment in table.timeline.iter() {
                let key = SegmentKey::of(table.id, &segment.file);
                this.check(key, table, segment);
                for holder in &segment.holders {
                    let (keys, bytes, squares) = held.entry(*holder).or_default();
                    keys.push(key);
                    this.homes.add(key, *holder, segment.file.file.bytes);
                    *bytes += segment.file.file.bytes;
                    *squares += square(segment);
                }
            }
        }
        for (id, (keys, bytes, squares)) in held {
            let server = this.server_mut(id);
            server.segments = keys.into_iter().collect();
            server.bytes = bytes;
            server.squares = squares;
        }
        this
    }

    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    fn server(&self, id: NodeId) -> Option<&Server> {
        self.servers.binary_search_by_key(&id, |it| it.id).ok().map(|index| &self.servers[index])
    }

    /// The server with this id. An unknown one is added as `Lost`.
    fn server_mut(&mut self, id: NodeId) -> &mut Server {
        let index = self.servers.binary_search_by_key(&id, |it| it.id).unwrap_or_else(|index| {
            let server = Server {
                id,
                zone: usize::MAX,
                liveness: Liveness::Lost,
                draining: false,
                steady: false,
                is_newcomer: false,
                incarnation: 0,
                segments: BTreeSet::new(),
                bytes: 0,
                capacity_bytes: 0,
                squares: 0,
                incoming: BTreeSet::new(),
                expected: 0,
                missing: BTreeSet::new(),
                audited: false,
                has_empty_disk: false,
                surplus: Surplus::default(),
                avoided_until: self.now,
                has_failed_move: false,
                budget: CopyBudget::new(self.now),
                damping: Damping::new(self.now),
                cursor: None,
            };
            self.servers.insert(index, server);
            index
        });
        &mut self.servers[index]
    }

    /// Follows the catalog to a later version.
    pub fn observe(&mut self, catalog: Arc<Catalog>, now: Instant) {
        self.now = now;
        if catalog.version <= self.catalog.version {
            return;
        }
        let before = std::mem::replace(&mut self.catalog, catalog.clone());
        let none = Timeline::default();
        for table in before.tables.values().filter(|table| !catalog.tables.contains_key(&table.id)) {
            for segment in table.timeline.iter() {
                self.forget(table.id, segment);
                self.release_spares_as_garbage(segment.id());
            }
            self.under_replicated.remove(&table.id);
        }
        for table in catalog.tables.values() {
            let was = before.tables.get(&table.id);
            for (old, new) in was.map_or(&none, |it| &it.timeline).diff(&table.timeline) {
                if let Some((old, new)) = old.zip(new)
                    && old.holders == new.holders
                    && old.file.spans == new.file.spans
                {
                    continue;
                }
                let lacking: Vec<_> = old.iter().flat_map(|old| self.lacking(old)).collect();
                if let Some(old) = old {
                    self.forget(table.id, old);
                    if new.is_none() {
                        self.release_spares_as_garbage(old.id());
                    }
                }
                if let Some(new) = new {
                    self.index(table, new, &lacking);
                }
            }
            if was.is_some_and(|was| was.spec.replicas != table.spec.replicas) {
                self.recheck(table);
            }
            if let Some(was) = was {
                self.recheck_between(table, was.expiry.local_from, table.expiry.local_from);
                if table.closing.due_before < was.closing.due_before {
                    self.recheck_between(table, was.closing.due_before, table.closing.due_before);
                }
            }
        }
    }

    /// The holders that do not have the segment on their disks.
    fn lacking(&self, segment: &SegmentEntry) -> impl Iterator<Item = NodeId> {
        segment
            .holders
            .iter()
            .copied()
            .filter(|it| self.server(*it).is_some_and(|it| it.missing.contains(&segment.id())))
    }

    /// Adds a segment to the index. Those of its holders that are `lacking` do not have it on their disks.
    fn index(&mut self, table: &Table, segment: &SegmentEntry, lacking: &[NodeId]) {
        let key = SegmentKey::of(table.id, &segment.file);
        for holder in &segment.holders {
            self.homes.add(key, *holder, segment.file.file.bytes);
            let server = self.server_mut(*holder);
            server.segments.insert(key);
            server.bytes += segment.file.file.bytes;
            server.squares += square(segment);
            server.surplus.cancel(key.id);
            if lacking.contains(holder) {
                server.missing.insert(key.id);
            }
        }
        self.balance.disturb();
        self.check(key, table, segment);
    }

    /// Takes a segment out of the index, and schedules the release of its copies.
    fn forget(&mut self, table: TableId, segment: &SegmentEntry) {
        let key = SegmentKey::of(table, &segment.file);
        for holder in &segment.holders {
            self.homes.remove(key, *holder, segment.file.file.bytes);
            let server = self.server_mut(*holder);
            server.segments.remove(&key);
            server.bytes -= segment.file.file.bytes;
            server.squares -= square(segment);
            server.missing.remove(&key.id);
            if !server.incoming.contains(&key) {
                self.release_later(*holder, key.id, Some(table));
            }
        }
        self.balance.disturb();
        self.needs_move.remove(&key);
        self.stuck.remove(&key);
        self.unloadable.remove(&key.id);
        self.under_replicated.entry(table).or_default().remove(&key.id);
    }

    fn recheck(&mut self, table: &Table) {
        self.unchecked.extend(table.timeline.iter().map(|segment| SegmentKey::of(table.id, &segment.file)));
    }

    /// Looks again at the segments between the old and the new position of a border, such as that between cold and local time.
    fn recheck_between(&mut self, table: &Table, one: Millis, other: Millis) {
        let segments = table.timeline.descendants(None, Interval::new(one.min(other), one.max(other)));
        self.unchecked.extend(segments.into_iter().map(|segment| SegmentKey::of(table.id, &segment.file)));
    }

    /// Updates the membership. `members` must be all the registered servers, in the order of their ids.
    pub fn set_servers(&mut self, members: &[Member]) {
        if self.update_servers(members) {
            self.catalog.clone().tables.values().for_each(|table| self.recheck(table));
        }
    }

    /// Returns whether there is a new zone to spread copies over, in which case any segment may need a move.
    fn update_servers(&mut self, members: &[Member]) -> bool {
        // Forgotten servers are found by a binary search, and would otherwise be live ones.
        debug_assert!(members.is_sorted_by_key(|it| it.id));
        let mut changed = false;
        for member in members {
            let zone = self.zones.iter().position(|zone| *zone == member.node.zone).unwrap_or_else(|| {
                self.zones.push(member.node.zone.clone());
                self.zones.len() - 1
            });
            let server = self.server_mut(member.id);
            server.audited &= server.incarnation == member.incarnation;
            server.has_empty_disk &= member.draining;
            changed |= server.steady != member.steady;
            server.steady = member.steady;
            server.damping.slowdown = member.repair_slowdown;
            server.incarnation = member.incarnation;
            server.capacity_bytes = member.capacity_bytes;
            changed |= self.set_server(member.id, member.liveness, member.draining, zone);
        }
        let is_member = |id: NodeId| members.binary_search_by_key(&id, |it| it.id).is_ok();
        let forgotten: Vec<_> = self.servers.iter().filter(|it| !is_member(it.id)).map(|it| (it.id, it.zone)).collect();
        for (id, zone) in forgotten {
            self.server_mut(id).damping.slowdown = 1;
            changed |= self.set_server(id, Liveness::Lost, false, zone);
        }
        self.servers.retain(|it| {
            is_member(it.id) || !it.segments.is_empty() || !it.incoming.is_empty() || !it.damping.waiting.is_empty()
        });
        if !changed {
            return false;
        }
        self.balance = Balance::NewServers;
        self.homes.disturb();
        self.needs_move.append(&mut self.stuck);
        let had = self.usable_zones.len();
        self.usable_zones = self.servers.iter().filter(|it| it.counts_as_replica()).map(|it| it.zone).collect();
        let most_copies = self.catalog.tables.values().map(|table| table.spec.replicas).max().unwrap_or(0);
        had < self.usable_zones.len().min(most_copies.into())
    }

    /// Updates one server, and queues its segments if that affects them. Returns whether anything changed.
    fn set_server(&mut self, id: NodeId, liveness: Liveness, draining: bool, zone: usize) -> bool {
        let server = self.server_mut(id);
        let changed = (server.liveness, server.draining, server.zone) != (liveness, draining, zone);
        let was = (server.is_present(), server.counts_as_replica(), server.zone);
        (server.liveness, server.draining, server.zone) = (liveness, draining, zone);
        if was != (server.is_present(), server.counts_as_replica(), zone) {
            let segments: Vec<_> = server.segments.iter().copied().collect();
            self.unchecked.extend(segments);
        }
        changed
    }

    /// Picks a server for one more copy of a new file, apart from those that `have` one and not among those `tried`.
    pub fn reserve(
        &mut self,
        table: TableId,
        file: &SegmentMeta,
        have: &[NodeId],
        tried: &[NodeId],
        now: Instant,
    ) -> Option<NodeId> {
        let untried = |server: &Server| !tried.contains(&server.id);
        let choose = |others: &[NodeId], may: &dyn Fn(&Server) -> bool| match self.awaits_division(table, file) {
            true => self.choose_for_undivided(table, self.servers.iter().filter(self.can_hold(others, may))),
            false => self.choose(file, others, may),
        };
        let server = choose(have, &|it| untried(it) && it.avoided_until <= now)
            .or_else(|| choose(have, &untried))
            .or_else(|| choose(&[], &untried))?;
        self.expect(SegmentKey::of(table, file), file.file.bytes, server);
        Some(server)
    }

    /// As [`Self::reserve`], for the first copy of a file that takes the place of those on `former` holders. It may go to a full
    /// server, or nothing could ever make room there: to one that gets the room back, or that is not far beyond its capacity.
    pub fn reserve_in_place_of(
        &mut self,
        table: TableId,
        file: &SegmentMeta,
        former: &[NodeId],
        tried: &[NodeId],
    ) -> Option<NodeId> {
        let has_slack = |it: &Server| {
            it.load() + it.surplus.spare_bytes() < it.capacity_bytes.saturating_add(it.capacity_bytes / SLACK_SHARE)
        };
        let untried = self.servers.iter().filter(|it| it.is_available() && !tried.contains(&it.id));
        let server = untried.filter(|it| former.contains(&it.id) || has_slack(it)).min_by_key(|it| it.load())?.id;
        self.expect(SegmentKey::of(table, file), file.file.bytes, server);
        Some(server)
    }

    /// Notes that a copy is on its way to the server.
    fn expect(&mut self, key: SegmentKey, bytes: u64, server: NodeId) {
        *self.reserved.entry(key.id).or_default() += 1;
        self.homes.add(key, server, bytes);
        let server = self.server_mut(server);
        server.incoming.insert(key);
        server.has_empty_disk = false;
        server.expected += bytes as i64;
        server.surplus.cancel(key.id);
    }

    /// Ends a reservation. Unless the catalog has the copy by now, it will be released.
    pub fn unreserve(&mut self, key: SegmentKey, bytes: u64, id: NodeId, now: Instant) {
        self.now = now;
        self.homes.remove(key, id, bytes);
        let server = self.server_mut(id);
        server.incoming.remove(&key);
        server.expected -= bytes as i64;
        if !self.segment(key).is_some_and(|(_, segment)| segment.holders.contains(&id)) {
            self.release_later(id, key.id, Some(key.table));
        }
        self.end_reservation(key);
    }

    /// Counts one of the segment's reservations or moves as ended, and checks what it needs now.
    fn end_reservation(&mut self, key: SegmentKey) {
        if let Some(count) = self.reserved.remove(&key.id).filter(|count| *count > 1) {
            self.reserved.insert(key.id, count - 1);
        }
        self.check_key(key);
    }

    fn segment(&self, key: SegmentKey) -> Option<(&Table, &Arc<SegmentEntry>)> {
        let table = self.catalog.tables.get(&key.table)?;
        Some((table, table.timeline.get(key.id)?))
    }

    /// Keeps new copies off a server for a while, after it has failed to load one.
    pub fn avoid(&mut self, server: NodeId, now: Instant) {
        self.server_mut(server).avoided_until = now + AVOID_AFTER_FAILURE;
    }

    /// Compares the `files` on a server's disk with what it should hold, and returns how many it lacks. The server was asked
    /// for them at the version `asked_at`, so a segment that it was given later does not count as missing.
    pub fn reconcile(
        &mut self,
        id: NodeId,
        incarnation: u64,
        mut files: Vec<FileId>,
        asked_at: &Catalog,
        now: Instant,
    ) -> usize {
        self.now = now;
        files.sort_unstable();
        let catalog = self.catalog.clone();
        let server = self.server_mut(id);
        let was_due = |key: &SegmentKey| {
            let segment = asked_at.tables.get(&key.table).and_then(|table| table.timeline.get(key.id));
            segment.is_some_and(|segment| segment.holders.contains(&id))
        };
        let lacks = |key: &SegmentKey| files.binary_search(&key.id).is_err() && was_due(key);
        let missing: BTreeSet<_> = server.segments.iter().filter(|key| lacks(key)).map(|key| key.id).collect();
        let differs = |key: &&SegmentKey| missing.contains(&key.id) != server.missing.contains(&key.id);
        let changed: Vec<_> = server.segments.iter().filter(differs).copied().collect();
        let mut wanted: Vec<_> = server.segments.iter().chain(&server.incoming).map(|key| key.id).collect();
        wanted.sort_unstable();
        server.has_empty_disk = files.is_empty() && wanted.is_empty() && asked_at.draining.contains(&id);
        files.retain(|file| wanted.binary_search(file).is_err() && !server.surplus.contains(*file));
        let lacking = missing.len();
        server.missing = missing;
        server.audited = server.incarnation == incarnation;
        self.unchecked.extend(changed);
        for file in files {
            let table = catalog.tables.values().find(|table| table.timeline.get(file).is_some());
            self.release_later(id, file, table.map(|table| table.id));
        }
        lacking
    }

    /// Whether the server is known to have all that it should, apart from what cannot be had.
    pub fn is_complete(&self, server: NodeId) -> bool {
        self.server(server).is_some_and(|it| it.audited && it.missing.iter().all(|file| self.has_no_copy(*file)))
    }

    /// Whether the segment could not be loaded, and no holder has it either. Restarting another server cannot make that worse.
    fn has_no_copy(&self, file: FileId) -> bool {
        let lacks = |server: &Server| server.liveness == Liveness::Lost || server.missing.contains(&file);
        let segment = self.unloadable.get(&file).and_then(|key| self.segment(*key));
        segment.is_some_and(|(_, segment)| segment.holders.iter().all(|id| self.server(*id).is_none_or(lacks)))
    }

    pub fn holding(&self, server: NodeId) -> Holding {
        let (segments, bytes, incoming) =
            self.server(server).map_or((0, 0, 0), |it| (it.segments.len(), it.bytes, it.incoming.len()));
        let has_empty_disk = self.server(server).is_some_and(|it| it.audited && it.has_empty_disk);
        Holding { segments: segments as u64, bytes, is_empty: segments + incoming == 0, has_empty_disk }
    }

    pub fn is_full(&self, server: NodeId) -> bool {
        self.server(server).is_some_and(Server::is_full)
    }

    /// Whether the server is draining, and has a segment that no server can take for now.
    pub fn is_drain_stuck(&self, server: NodeId) -> bool {
        self.server(server).is_some_and(|it| it.draining && !it.segments.is_disjoint(&self.stuck))
    }

    pub fn under_replicated(&self, table: TableId) -> u64 {
        self.under_replicated.get(&table).map_or(0, |segments| segments.len() as u64)
    }

    /// Whether [`Self::moves`] has segments left to look at, and should be called again without a pause.
    pub fn is_behind(&self) -> bool {
        !self.unchecked.is_empty()
    }

    /// Whether nothing is moving, and nothing will unless the catalog or the membership changes.
    pub fn is_settled(&self) -> bool {
        let is_known = |it: &Server| match it.liveness {
            Liveness::Up => it.audited,
            Liveness::Awaited | Liveness::Away => it.segments.is_empty(),
            Liveness::Lost => true,
        };
        self.unchecked.is_empty()
            && self.needs_move.is_empty()
            && self.backing_off.is_empty()
            && !self.has_damped()
            && self.reserved.is_empty()
            && !self.homes.is_unsettled
            && matches!(self.balance, Balance::Even | Balance::GivenUp { .. })
            && self.servers.iter().all(is_known)
    }
}

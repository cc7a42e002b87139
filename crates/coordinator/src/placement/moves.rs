//! Works out the next few moves. Repair comes first, starting with the newest data. Balancing waits until repair is done.

use super::{Liveness, Placement, SegmentKey, Server};
use baton_catalog::{Holders, SegmentEntry, Table};
use baton_types::{FileRef, NodeId};
use std::time::Duration;
use tokio::time::Instant;

/// How many segments one call looks at. A handoff may have to wait for that long.
pub(super) const CHECKS_AT_ONCE: usize = 2_000;
/// A call gives up after this many segments whose servers were all out of budget.
pub(super) const PASSES_AT_ONCE: usize = 256;
/// The most moves to one server that are under way at once, so that a handoff never queues behind many.
const MOVES_PER_SERVER: usize = 16;
/// The most moves that are under way in the whole cluster.
const MOVES_IN_ALL: usize = 1_024;
/// The pause before another attempt at a segment whose move has failed.
const MOVE_BACKOFF: Duration = Duration::from_secs(3);

/// One change of a segment's copies: a server loads it, or loses it, or both.
#[derive(Clone, Debug)]
pub struct Move {
    pub key: SegmentKey,
    pub file: FileRef,
    pub cause: Cause,
    /// The server that loads the file first.
    pub to: Option<NodeId>,
    /// The server that holds the segment no longer afterwards.
    from: Option<NodeId>,
    /// The holders to commit once the file is loaded, unless they stay the same.
    pub holders: Option<Holders>,
}

/// Why a segment is moved.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cause {
    Repair,
    Balance,
}

impl Cause {
    /// The label of this cause in metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Repair => "repair",
            Self::Balance => "balance",
        }
    }
}

/// What must be done next for one segment.
enum Need {
    /// A holder has lost its copy.
    Restore(NodeId),
    /// The segment needs one more copy, away from those that stay, and perhaps in place of another.
    Copy { staying: Holders, instead_of: Option<NodeId> },
    /// This holder's copy is one too many.
    Drop(NodeId),
    /// A holder is leaving, but must keep its copy until the other holders are back.
    Wait,
}

/// What repair does about a [`Need`] in one call.
enum Step {
    Move {
        to: Option<NodeId>,
        from: Option<NodeId>,
    },
    /// The servers that could take it are busy with other moves.
    AwaitBudget,
    /// The copies of this lost server are replaced slowly, since it may come back.
    AwaitDamping(NodeId),
    /// The servers that could take it have just failed to load a file.
    AwaitRecovery,
    /// No server will do until the membership changes, or one has room.
    AwaitServers,
}

impl Placement {
    /// What the segment needs, or `None` if it is where it should be.
    fn need(&self, table: &Table, segment: &SegmentEntry) -> Option<Need> {
        let wanted = table.copies_wanted(&segment.file);
        let counted = || segment.holders.iter().filter_map(|id| self.server(*id)).filter(|it| it.counts_as_replica());
        let staying = |but: Option<NodeId>| counted().map(|it| it.id).filter(|id| Some(*id) != but).collect();
        let copies = counted().count();
        let live = counted().filter(|it| it.serves(segment.id())).count();
        let leaving =
            segment.holders.iter().copied().find(|id| !self.server(*id).is_some_and(Server::counts_as_replica));
        let shares_zone = |it: &Server| counted().any(|other| other.id != it.id && other.zone == it.zone);

        if wanted == 0 && self.may_stay_for_roll_up(table, segment) {
            return None;
        }
        if copies > wanted {
            let worst = counted().max_by_key(|it| (!it.serves(segment.id()), shares_zone(it), it.load()));
            return worst.map(|it| Need::Drop(it.id));
        }
        if let Some(server) = counted().find(|it| it.liveness == Liveness::Up && it.missing.contains(&segment.id())) {
            return Some(Need::Restore(server.id));
        }
        if copies < wanted {
            return Some(Need::Copy { staying: staying(None), instead_of: leaving });
        }
        if let Some(leaving) = leaving {
            return Some(if live == wanted { Need::Drop(leaving) } else { Need::Wait });
        }
        let crowded = counted().filter(|it| shares_zone(it)).max_by_key(|it| it.load())?;
        let zone_is_free = self.usable_zones.iter().any(|zone| counted().all(|it| it.zone != *zone));
        zone_is_free.then(|| Need::Copy { staying: staying(Some(crowded.id)), instead_of: Some(crowded.id) })
    }

    /// A loaded file that is cold and due for its roll-up stays on the server that has checked it. Otherwise that server
    /// would read it from deep storage a second time before deleting it, and the job a third time. A partly expired day
    /// is never rolled up.
    fn may_stay_for_roll_up(&self, table: &Table, segment: &SegmentEntry) -> bool {
        let [holder] = segment.holders[..] else { return false };
        let can_keep =
            |server: &Server| server.counts_as_replica() && server.serves(segment.id()) && server.is_under_half_full();
        !segment.is_derived()
            && segment.file.spans.hull().to <= table.closing.due_before
            && !table.partly_expired_days().overlaps(segment.file.spans.hull())
            && self.server(holder).is_some_and(can_keep)
    }

    /// Files the segment under what it needs now.
    pub(super) fn check(&mut self, key: SegmentKey, table: &Table, segment: &SegmentEntry) {
        let live = segment.holders.iter().filter(|id| self.server(**id).is_some_and(|it| it.serves(key.id))).count();
        let under_replicated = self.under_replicated.entry(table.id).or_default();
        if live < table.copies_wanted(&segment.file) {
            under_replicated.insert(key.id);
        } else {
            under_replicated.remove(&key.id);
        }
        self.stuck.remove(&key);
        if self.need(table, segment).is_some() {
            self.needs_move.insert(key);
        } else {
            self.needs_move.remove(&key);
        }
    }

    pub(super) fn check_key(&mut self, key: SegmentKey) {
        let catalog = self.catalog.clone();
        if let Some(table) = catalog.tables.get(&key.table)
            && let Some(segment) = table.timeline.get(key.id)
        {
            self.check(SegmentKey::of(key.table, &segment.file), table, segment);
        }
    }

    /// Whether a move to this server may start now.
    pub(super) fn can_take_move(&self, server: &Server) -> bool {
        !self.is_avoided(server) && server.budget.is_open(self.pace.node_bytes_per_s, MOVES_PER_SERVER, self.now)
    }

    fn is_avoided(&self, server: &Server) -> bool {
        server.avoided_until > self.now
    }

    /// Whether the cluster's rate limit lets another move start now.
    pub(super) fn has_budget(&self) -> bool {
        self.budget.is_open(self.pace.total_bytes_per_s, MOVES_IN_ALL, self.now)
    }

    /// The moves to start now. Each must be reported to [`Self::finish`].
    pub fn moves(&mut self, now: Instant) -> Vec<Move> {
        self.now = now;
        while let Some((_, key)) = self.backing_off.pop_front_if(|(until, _)| *until <= now) {
            self.unchecked.push_back(key);
        }
        if self.awaited_for_room.iter().any(|server| !self.is_full(*server)) {
            self.awaited_for_room.clear();
            self.needs_move.append(&mut self.stuck);
        }
        for _ in 0..self.unchecked.len().min(CHECKS_AT_ONCE) {
            let key = self.unchecked.pop_front().expect("counted");
            self.check_key(key);
        }
        self.resume_damped();
        let mut moves = Vec::new();
        // Repair waits until all segments have been checked, or the newest might not go first.
        if self.unchecked.is_empty() {
            self.repair(&mut moves);
            // This comes before balancing, which would otherwise fill a server whose surplus copies are still there.
            self.release_spares();
            if self.needs_move.is_empty() && !self.has_damped() {
                self.even_out(&mut moves);
                self.rehome(&mut moves);
            }
        }
        moves
    }

    /// Adds moves for the segments that need one to `moves`, as far as the budgets allow.
    fn repair(&mut self, moves: &mut Vec<Move>) {
        // The segments that are passed over for now, because their servers are out of budget.
        let mut passed = Vec::new();
        for _ in 0..CHECKS_AT_ONCE {
            if passed.len() == PASSES_AT_ONCE || !self.has_budget() {
                break;
            }
            let Some(key) = self.needs_move.pop_first() else { break };
            // A segment that is under way is checked again when that ends.
            let Some((table, segment)) = self.segment(key).filter(|_| !self.reserved.contains_key(&key.id)) else {
                continue;
            };
            let Some(need) = self.need(table, segment) else { continue };
            match self.next_step(segment, need) {
                Step::Move { to, from } => moves.push(self.start(key, Cause::Repair, to, from)),
                Step::AwaitDamping(lost) => _ = self.server_mut(lost).damping.waiting.insert(key),
                Step::AwaitBudget => passed.push(key),
                // These leave the queue, or a few hundred of them would end every call before it reaches older segments.
                Step::AwaitRecovery => self.backing_off.push_back((self.now + MOVE_BACKOFF, key)),
                Step::AwaitServers => {
                    self.awaited_for_room.extend(self.servers.iter().filter(|it| it.is_full()).map(|it| it.id));
                    self.stuck.insert(key);
                }
            }
        }
        self.needs_move.extend(passed);
    }

    /// How a segment's need can be met now, or what it must wait for.
    fn next_step(&self, segment: &SegmentEntry, need: Need) -> Step {
        match need {
            Need::Drop(server) => Step::Move { to: None, from: Some(server) },
            Need::Wait => Step::AwaitServers,
            Need::Restore(id) => {
                let server = self.server(id).expect("it counts as a replica");
                if server.is_full_or_failing() {
                    let others: Holders = segment.holders.iter().copied().filter(|it| *it != id).collect();
                    let elsewhere = self.missing_copy_step(segment, &others, Some(id));
                    if let step @ (Step::Move { .. } | Step::AwaitBudget) = elsewhere {
                        return step;
                    }
                }
                match self.can_take_move(server) {
                    true => Step::Move { to: Some(id), from: None },
                    false if self.is_avoided(server) => Step::AwaitRecovery,
                    false => Step::AwaitBudget,
                }
            }
            Need::Copy { instead_of: Some(lost), .. } if self.is_damped(segment, lost) => Step::AwaitDamping(lost),
            // This copy counts, and is only in the wrong zone.
            Need::Copy { staying, instead_of: Some(id) } if self.server(id).is_some_and(Server::counts_as_replica) => {
                self.copy_step(segment, &staying, Some(id))
            }
            Need::Copy { staying, instead_of } => match self.drained_without_copy(segment, &staying) {
                Some(draining) => Step::Move { to: None, from: Some(draining) },
                None => self.missing_copy_step(segment, &staying, instead_of),
            },
        }
    }

    /// The step to one more copy, apart from those on `others`.
    fn copy_step(&self, segment: &SegmentEntry, others: &[NodeId], from: Option<NodeId>) -> Step {
        let choose = |may: &dyn Fn(&Server) -> bool| {
            self.choose(&segment.file, others, |it| !segment.holders.contains(&it.id) && may(it))
        };
        // A server that fails every load stays the emptiest, and would otherwise be chosen each time.
        let is_ready = |it: &Server| self.can_take_move(it);
        match choose(&|it| is_ready(it) && !it.has_failed_move).or_else(|| choose(&is_ready)) {
            to @ Some(_) => Step::Move { to, from },
            None if choose(&|it| !self.is_avoided(it)).is_some() => Step::AwaitBudget,
            None if choose(&|_| true).is_some() => Step::AwaitRecovery,
            None => Step::AwaitServers,
        }
    }

    /// The step to a copy that the segment lacks. If no server in the right zones can take it, any zone will do, since
    /// that is better than no copy. It is moved once one of them can.
    fn missing_copy_step(&self, segment: &SegmentEntry, others: &[NodeId], from: Option<NodeId>) -> Step {
        let apart = self.apart(others);
        let mut in_right_zones = self.servers.iter().filter(|it| it.counts_as_replica() && apart(it));
        self.copy_step(segment, if in_right_zones.all(Server::is_full_or_failing) { &[] } else { others }, from)
    }

    /// A drain ends with fewer copies if there is no server left to take them, but never with none. Returns the holder
    /// that may go for that reason.
    fn drained_without_copy(&self, segment: &SegmentEntry, staying: &[NodeId]) -> Option<NodeId> {
        let may_do_without = staying.iter().any(|id| self.server(*id).is_some_and(|it| it.serves(segment.id())))
            && self.servers.iter().all(|it| !it.counts_as_replica() || staying.contains(&it.id));
        let is_draining = |id: &NodeId| self.server(*id).is_some_and(|it| it.draining);
        segment.holders.iter().copied().find(is_draining).filter(|_| may_do_without)
    }

    /// Begins a move: charges the budgets, and reserves the segment and its new server.
    pub(super) fn start(&mut self, key: SegmentKey, cause: Cause, to: Option<NodeId>, from: Option<NodeId>) -> Move {
        let (_, segment) = self.segment(key).expect("it was just looked at");
        let file = segment.file.file;
        let mut holders = segment.holders.clone();
        let newcomer = to.filter(|to| !holders.contains(to));
        holders.retain(|it| Some(*it) != from);
        holders.extend(newcomer);
        let Self { now, pace, .. } = *self;
        let bytes = to.map_or(0, |_| file.bytes);
        self.budget.start(bytes, pace.total_bytes_per_s, now);
        *self.reserved.entry(key.id).or_default() += 1;
        if let Some(to) = to {
            self.expect(key, file.bytes, to);
            self.server_mut(to).budget.start(bytes, pace.node_bytes_per_s, now);
        }
        if let Some(from) = from {
            self.server_mut(from).expected -= file.bytes as i64;
            self.charge_damping(from, bytes);
        }
        Move { key, file, cause, to, from, holders: newcomer.or(from).map(|_| holders) }
    }

    /// Ends a move. If it was `done`, the version that has its commit must have been observed first.
    pub fn finish(&mut self, step: &Move, done: bool, now: Instant) {
        let Move { key, file, to, from, .. } = *step;
        self.budget.end(to.map_or(0, |_| file.bytes));
        if let Some(from) = from {
            self.server_mut(from).expected += file.bytes as i64;
        }
        if let Some(to) = to {
            let server = self.server_mut(to);
            server.budget.end(file.bytes);
            server.has_failed_move = !done;
            if done {
                server.missing.remove(&key.id);
                self.unloadable.remove(&key.id);
            } else if self.segment(key).is_some() {
                self.unloadable.insert(key.id, key);
            }
            self.unreserve(key, file.bytes, to, now);
        }
        self.end_reservation(key);
        self.balance.disturb();
        if !done && self.needs_move.remove(&key) {
            self.backing_off.push_back((now + MOVE_BACKOFF, key));
        }
    }
}

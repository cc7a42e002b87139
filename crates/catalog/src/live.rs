//! What a table with live shards remembers: how its rows are divided, who holds them, and its latest ticks.
//!
//! Seals, merges, handoffs and compaction move rows and change none, so ticks outlast them. `live_plan` and `shard_seal` say
//! which questions the remembered ticks can answer. Forgetting a tick only costs time.

use crate::{
    AppendTimes, Change, LiveDigest, Refusal, Table,
    commit::{Step, require},
};
use baton_types::{
    Interval, Intervals, Millis, NodeId, Offsets, Partition, Version,
    live::{Shard, Sharding, ShardingId, Slice, TickId, TickNumber, TickRange},
};
use imbl::Vector;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The most revisions that are remembered. A refresh walks those since its last, and one that is older takes the longer way.
const REVISIONS_KEPT: usize = 1_024;
/// The most intervals in [`Live::elsewhere`], which every refresh looks at.
const MAX_SPANS_ELSEWHERE: usize = 16;
/// More holders than this would only multiply what ingesters send.
const MAX_HOLDERS: usize = 8;

/// The live shards of a table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Live {
    pub sharding: Arc<Sharding>,
    /// The servers that hold each shard.
    pub holders: Arc<[Vec<LiveHolder>]>,
    pub digest: LiveDigest,
    /// The table's last ticks, oldest first. Invariant: each was sliced by `sharding`, and none is missing between them.
    pub(crate) ticks: Vector<Arc<SavedTick>>,
    /// Invariant: all events that have been saved after this version are in `ticks`.
    pub(crate) ticks_after: Version,
    /// The changes that did more than append events, oldest first.
    revisions: Vector<Change>,
    /// Invariant: all such changes after this version are in `revisions`.
    revisions_after: Version,
    /// Invariant: outside this time and the expired time, the table's rows are exactly those of `ticks`.
    pub(crate) elsewhere: Intervals,
    /// It has every tick since the table has had live shards, remembered or not.
    pub append_times: AppendTimes,
    /// Invariant: the tails have exactly the rows of the ticks from this one on. Some of those may have been forgotten.
    pub(crate) border: Option<TickNumber>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LiveHolder {
    pub node: NodeId,
    /// The first tick after the server was named. It has no earlier ones.
    pub since: TickNumber,
}

/// A tick that has been committed, with slices.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedTick {
    pub id: TickId,
    pub version: Version,
    pub at: Millis,
    /// It keeps the slices for some seconds, for holders that have missed them.
    pub ingester: Option<NodeId>,
    /// Holds the time of every row.
    pub spans: Intervals,
    /// The offsets that it saved, in the order of the partitions.
    pub parts: Box<[(Partition, Offsets)]>,
    /// By shard.
    pub slices: Box<[Slice]>,
    /// It is empty if no digest was made.
    pub(crate) digest: Slice,
    /// The rows of the ticks that have been remembered before this one, since there last were none.
    pub(crate) rows_before: u64,
    /// No row of this or an earlier remembered tick has this time or a later one.
    pub(crate) time_bound: Millis,
}

impl SavedTick {
    pub(crate) fn new(
        id: TickId,
        ingester: Option<NodeId>,
        spans: Intervals,
        parts: Box<[(Partition, Offsets)]>,
        slices: Box<[Slice]>,
        &Step { version, at, .. }: &Step,
    ) -> Self {
        let time_bound = end_of(&spans);
        Self { id, version, at, ingester, spans, parts, slices, digest: Slice::default(), rows_before: 0, time_bound }
    }

    pub fn rows(&self) -> u64 {
        self.slices.iter().map(|it| it.rows).fold(0, u64::saturating_add)
    }

    pub fn slice(&self, shard: Shard) -> Slice {
        if shard == Shard::DIGEST { self.digest } else { self.slices[usize::from(shard.0)] }
    }

    /// About what it takes in memory. All replicas must forget the same ticks, so this does not ask the compiler.
    fn bytes(&self) -> usize {
        144 + 16 * self.spans.as_slice().len() + 24 * self.parts.len() + 16 * self.slices.len()
    }
}

fn end_of(spans: &Intervals) -> Millis {
    spans.iter().next_back().map_or(Millis::MIN, |last| last.to)
}

/// A change to a table's live shards. None changes a row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LiveOp {
    /// Divides the ticks from the next one on in this way, among these servers for each shard, and forgets all earlier ticks.
    Begin(Arc<Sharding>, Vec<Vec<NodeId>>),
    Hold {
        sharding: ShardingId,
        shard: Shard,
        holders: Vec<NodeId>,
    },
    /// Forgets the ticks before this one.
    Forget(TickNumber),
    /// Has ingesters seal all that is saved by now, and leave the later ticks to the shards.
    SealToBorder(ShardingId),
    /// Has ingesters seal by their own rules again.
    SealFreely(ShardingId),
}

impl Live {
    /// The changes after `version` that did more than append events, newest first. `None` if some have been forgotten.
    pub fn revisions_after(&self, version: Version) -> Option<impl Iterator<Item = &Change>> {
        let after = self.revisions.iter().rev().take_while(move |it| it.version > version);
        (version >= self.revisions_after).then_some(after)
    }

    pub(crate) fn remember(&mut self, mut tick: SavedTick) {
        if let Some(last) = self.ticks.back() {
            tick.rows_before = last.rows_before.wrapping_add(last.rows());
            tick.time_bound = tick.time_bound.max(last.time_bound);
        }
        self.ticks.push_back(tick.into());
    }

    /// For a tick without slices, whose rows are in `spans`. No range of ticks that has it can be read, so all go.
    pub(crate) fn restart_after(&mut self, spans: &Intervals, step: &Step) {
        self.forget(self.ticks.len());
        self.add_elsewhere(spans.iter(), step.at);
        self.ticks_after = step.version;
    }

    /// Notes a change that did more than append events. Slices know no tombstones, so they are of no use where it reaches them.
    pub(crate) fn note_revision(&mut self, change: &Change) {
        let reached = self.ticks.iter().flat_map(|tick| tick.spans.iter()).collect::<Intervals>();
        self.add_elsewhere(reached.intersect(&change.spans).iter(), self.last_saved_at());
        self.revisions.push_back(change.clone());
        if self.revisions.len() > REVISIONS_KEPT
            && let Some(oldest) = self.revisions.pop_front()
        {
            self.revisions_after = oldest.version;
        }
    }

    /// Notes rows that have entered the table by a load.
    pub(crate) fn note_loaded(&mut self, spans: impl Iterator<Item = Interval>) {
        self.add_elsewhere(spans, self.last_saved_at());
    }

    fn last_saved_at(&self) -> Millis {
        self.ticks.back().map_or(Millis::MIN, |last| last.at)
    }

    /// Gaps before `now` are closed first, since late events leave many there, and the gap that matters is around `now`.
    fn add_elsewhere(&mut self, spans: impl Iterator<Item = Interval>, now: Millis) {
        let all: Intervals = self.elsewhere.iter().chain(spans).collect();
        let past = all.iter().take_while(|span| span.from <= now).last();
        let past = past.map(|last| Interval::new(Interval::ALL.from, last.to));
        self.elsewhere = all.iter().chain(past).collect::<Intervals>().coarsen(MAX_SPANS_ELSEWHERE);
    }

    /// Forgets so many of the oldest ticks.
    fn forget(&mut self, count: usize) {
        let now = self.last_saved_at();
        let kept = self.ticks.split_off(count.min(self.ticks.len()));
        let forgotten = std::mem::replace(&mut self.ticks, kept);
        let Some(last) = forgotten.back() else { return };
        self.add_elsewhere(forgotten.iter().flat_map(|tick| tick.spans.iter()), now);
        self.ticks_after = last.version;
        // One row from the far future would otherwise loosen the bounds of all later ticks.
        if last.time_bound > now {
            let mut bound = Millis::MIN;
            for tick in self.ticks.iter_mut().map(Arc::make_mut) {
                bound = bound.max(end_of(&tick.spans));
                tick.time_bound = bound;
            }
        }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.ticks.iter().map(|tick| tick.bytes()).sum()
    }

    /// Forgets the oldest ticks, so as to free at least this many bytes.
    pub(crate) fn free(&mut self, bytes: usize) {
        let mut freed = 0;
        let needed = self.ticks.iter().take_while(|tick| {
            let is_needed = freed < bytes;
            freed += tick.bytes();
            is_needed
        });
        self.forget(needed.count());
    }
}

/// `nodes` as holders. Those that are among the `former` keep what they have, and the others begin at the `next` tick.
fn named(nodes: Vec<NodeId>, former: &[LiveHolder], next: TickNumber) -> Result<Vec<LiveHolder>, Refusal> {
    require!(nodes.len() <= MAX_HOLDERS, Invalid, "a shard has at most {MAX_HOLDERS} holders");
    let holder = |node| former.iter().find(|it| it.node == node).copied().unwrap_or(LiveHolder { node, since: next });
    Ok(nodes.into_iter().map(holder).collect())
}

impl Table {
    /// `None` unless the table has live shards.
    pub fn live(&self) -> Option<&Live> {
        self.changes.live.as_ref()
    }

    /// The numbers of the ticks that are remembered. They end at [`Self::next_tick`].
    pub fn remembered_ticks(&self) -> TickRange {
        let count = self.live().map_or(0, |live| live.ticks.len() as u64);
        TickNumber(self.next_tick().0 - count)..self.next_tick()
    }

    /// `None` unless that tick is remembered.
    pub fn saved_tick(&self, number: TickNumber) -> Option<&Arc<SavedTick>> {
        self.live()?.ticks.get(number.0.checked_sub(self.remembered_ticks().start.0)? as usize)
    }

    /// Those of the ticks in `range` that are remembered, oldest first.
    pub fn saved_ticks(&self, range: &TickRange) -> impl Iterator<Item = (TickNumber, &Arc<SavedTick>)> + use<'_> {
        let kept = self.remembered_ticks();
        let numbers = (range.start.max(kept.start).0..range.end.min(kept.end).0).map(TickNumber);
        numbers.filter_map(|number| Some((number, self.saved_tick(number)?)))
    }

    pub(crate) fn change_live(&mut self, op: LiveOp, step: &Step) -> Result<(), Refusal> {
        let TickRange { start: first, end: next } = self.remembered_ticks();
        match (op, &mut self.changes.live) {
            (LiveOp::Begin(sharding, holders), _) => {
                require!(sharding.is_sound(), Invalid, "rows cannot be divided in that way");
                require!(
                    holders.len() == usize::from(sharding.shards),
                    Invalid,
                    "each shard needs its list of holders"
                );
                let former = self.changes.live.take().map(|it| (it.revisions, it.revisions_after, it.append_times));
                let (revisions, revisions_after, append_times) =
                    former.unwrap_or((Vector::new(), step.version, AppendTimes::since(step.version)));
                self.changes.live = Some(Live {
                    sharding,
                    holders: holders.into_iter().map(|nodes| named(nodes, &[], next)).collect::<Result<_, _>>()?,
                    digest: LiveDigest::default(),
                    ticks: Vector::new(),
                    ticks_after: step.version,
                    revisions,
                    revisions_after,
                    append_times,
                    border: None,
                    elsewhere: self.occupied_time(step.at).coarsen(MAX_SPANS_ELSEWHERE),
                });
                self.order_seals(|_| None);
            }
            (LiveOp::SealToBorder(id), Some(live)) if live.sharding.id == id => self.order_seals(|it| Some(it.saved)),
            (LiveOp::SealFreely(id), Some(live)) if live.sharding.id == id => self.order_seals(|_| None),
            (LiveOp::Hold { sharding, shard, holders }, Some(live)) if live.sharding.id == sharding => {
                let former = match shard {
                    Shard::DIGEST => Some(&mut live.digest.holders),
                    _ => Arc::make_mut(&mut live.holders).get_mut(usize::from(shard.0)),
                };
                let former = former.ok_or_else(|| Refusal::Invalid(format!("there is no shard {}", shard.0)))?;
                *former = named(holders, former, next)?;
            }
            (LiveOp::Forget(before), Some(live)) => live.forget(before.0.saturating_sub(first.0) as usize),
            _ => return Err(Refusal::Stale("the table's live shards have changed".into())),
        }
        Ok(())
    }

    /// Checks what the functions here and in `live_plan` rely on, in a snapshot.
    pub(crate) fn check_live(&self) -> Result<(), Refusal> {
        let Some(Live { sharding, holders, ticks, .. }) = self.live() else { return Ok(()) };
        let fits = |tick: &Arc<SavedTick>| {
            tick.slices.len() == holders.len() && tick.parts.iter().all(|it| (it.0.0 as usize) < self.tails.len())
        };
        let has_holders = sharding.is_sound() && holders.len() == usize::from(sharding.shards);
        let has_numbers = ticks.len() as u64 <= self.next_tick().0;
        require!(has_holders && has_numbers && ticks.iter().all(fits), Invalid, "its live shards do not fit its ticks");
        Ok(())
    }
}

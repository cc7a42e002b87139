//! Sealing by shard: all partitions leave the tail together, at a *border* between two ticks. See journal/sealing-by-shard.md.
//!
//! ```text
//! 0 ── segments on servers ── border ── ticks, in live shards and in checkpoints ── next tick
//! ```
//!
//! While the tails begin at a border, they have exactly the rows of the ticks after it. Queries can then read those from the
//! shards, and the shards' holders can write them as files. Whenever that fails, ingesters seal up to a new border.

use crate::{
    LiveRows, Origin, Refusal, SegmentEntry, Table, Tail, Tombstone,
    commit::{Step, require},
    tombstone::fence_of,
};
use baton_types::{
    Interval, Intervals, Offset, Offsets, SegmentMeta, Version,
    live::{Shard, ShardingId, TickNumber, TickRange},
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Swaps the checkpoints of the tails' first ticks for segments with the same rows, and so moves every partition's `cut`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardSeal {
    pub sharding: ShardingId,
    pub ticks: TickRange,
    /// By shard.
    pub files: Vec<Vec<SegmentMeta>>,
}

impl Tail {
    /// Whether its leader has yet to seal up to a border, or a seal of its leader awaits its handoff.
    pub fn is_being_sealed(&self) -> bool {
        self.cut < self.sealed.max(self.seal_to.unwrap_or_default())
    }

    /// Whether the live shards are to seal all of it. Their holders then have its rows twice, so its follower keeps no copy, and
    /// its leader only keeps the checkpoints as it has written them.
    pub fn is_left_to_shards(&self) -> bool {
        self.seal_to.is_some() && !self.is_being_sealed()
    }

    /// Whether any of `offsets` may have a row in `interval`.
    fn may_have(&self, offsets: Offsets, interval: Interval) -> bool {
        !offsets.is_empty()
            && self.entries_in(&offsets).iter().flat_map(|it| &it.files).any(|it| it.spans.overlaps(interval))
    }
}

impl Table {
    /// Whether its live shards seal it whenever they can. With only one, two holders would do the work that all ingesters share.
    pub fn is_sealed_by_shard(&self) -> bool {
        self.live().is_some_and(|live| live.sharding.shards > 1)
    }

    /// The ticks that have exactly the rows of all tails, if those begin at a border.
    pub fn tail_ticks(&self) -> Option<TickRange> {
        let remembered = self.remembered_ticks();
        Some(self.live()?.border.filter(|border| remembered.start <= *border)?..remembered.end)
    }

    /// The rows that [`Self::plan_tails`] gives for `intervals`. Segments may have further rows of that time. `None` unless
    /// the tails begin at a border and no tombstone reaches them there, since slices know no tombstones.
    pub fn live_tail(&self, intervals: &Intervals) -> Option<LiveRows<'_>> {
        let (ticks, intervals) = (self.tail_ticks()?, intervals.intersect(&self.retained().into()));
        let is_hidden = self.tombstones.iter().any(|it| intervals.overlaps(it.interval) && self.reaches_tails(it));
        (!is_hidden).then(|| LiveRows::new(self, ticks, intervals))
    }

    fn reaches_tails(&self, Tombstone { fence, interval, .. }: &Tombstone) -> bool {
        self.partitions().any(|(partition, tail)| tail.may_have(tail.cut..fence_of(fence, partition), *interval))
    }

    /// The rows that these ticks have in one shard, as far as they are remembered.
    pub fn rows_of_shard(&self, ticks: &TickRange, shard: Shard) -> u64 {
        self.saved_ticks(ticks).map(|(_, tick)| tick.slice(shard).rows).fold(0, u64::saturating_add)
    }

    /// The rows of the ticks before `until` that are in the tails, if their shards may seal them now.
    pub fn sealable_before(&self, until: TickNumber) -> Result<LiveRows<'_>, Refusal> {
        let ticks = self.tail_ticks().ok_or_else(|| Refusal::Stale("the tails do not begin at a border".into()))?;
        require!((ticks.start..=ticks.end).contains(&until), Stale, "the tails begin at tick {}", ticks.start.0);
        require!(!self.tails.iter().any(|tail| tail.is_being_sealed()), Stale, "ingesters are sealing");
        // The rows lose their offsets, so no fence can tell them apart afterwards.
        require!(!self.tombstones.iter().any(|it| self.reaches_tails(it)), Stale, "a tombstone reaches the tails");
        for (fence, interval) in self.loads.values().filter_map(|load| Some((&load.fence, load.replace?))) {
            let spares_rows = self
                .partitions()
                .zip(self.offsets_before(until))
                .any(|((partition, tail), end)| tail.may_have(fence_of(fence, partition).max(tail.cut)..end, interval));
            let spares_all = self.partitions().all(|(partition, tail)| fence_of(fence, partition) <= tail.cut);
            require!(spares_all || !spares_rows, Stale, "a replacement has begun among the ticks");
        }
        Ok(LiveRows::new(self, ticks.start..until, Intervals::all()))
    }

    /// For each partition, the first offset of the ticks from `tick` on, or else `saved`.
    fn offsets_before(&self, tick: TickNumber) -> Vec<Offset> {
        let mut offsets = self.fence();
        for (partition, saved) in self.saved_ticks(&(tick..self.next_tick())).flat_map(|(_, tick)| &tick.parts) {
            let first = &mut offsets[partition.0 as usize];
            *first = saved.start.min(*first);
        }
        offsets
    }

    /// The tails and the timeline change in one commit, so no version has a row twice or not at all.
    pub(crate) fn seal_shards(&mut self, seal: ShardSeal, step: &mut Step) -> Result<(), Refusal> {
        let ShardSeal { sharding: id, ticks, files } = seal;
        let sharding = self.live().map(|live| live.sharding.clone()).filter(|it| it.id == id);
        let sharding = sharding.ok_or_else(|| Refusal::Stale("the table's live shards have changed".into()))?;
        // The files count as older than this version, so that a tombstone which follows in this commit hides their rows.
        if self.tombstones.iter().any(|tombstone| tombstone.version == step.version) {
            return Err(Refusal::NextCommit);
        }
        let first = self.sealable_before(ticks.end)?.ticks.start;
        require!(first == ticks.start, Stale, "a seal must start at tick {}", first.0);
        require!(files.len() == usize::from(sharding.shards), Invalid, "each shard needs its list of files");
        for (shard, files) in sharding.all().zip(&files) {
            step.admit(files)?;
            let (had, has) = (self.rows_of_shard(&ticks, shard), crate::tail::raw_rows(files)?);
            require!(had == has, Invalid, "the files of shard {} have {has} rows, but its slices have {had}", shard.0);
        }
        for (partition, end) in (0..).map(baton_types::Partition).zip(self.offsets_before(ticks.end)) {
            if self.tails[partition.0 as usize].cut < end {
                let tail = self.tail_mut(partition)?;
                let checkpoints = tail.entries.drain(..=tail.ending_at(end)?);
                step.retired.extend(checkpoints.flat_map(|it| it.files.iter().map(|it| it.file).collect::<Vec<_>>()));
                (tail.cut, tail.sealed) = (end, end);
            }
        }
        self.set_border(Some(ticks.end));
        self.forget_definitions();
        let first_part = self.saved_ticks(&ticks).find_map(|(_, tick)| tick.parts.first().cloned());
        let Some((partition, offsets)) = first_part else {
            require!(files.iter().all(Vec::is_empty), Invalid, "a seal without ticks has no files");
            return Ok(());
        };
        let (origin, as_of) = (Origin::LiveShard { partition, offset: offsets.start }, Version(step.version.0 - 1));
        files
            .into_iter()
            .flatten()
            .try_for_each(|it| self.timeline.insert(SegmentEntry::new(it, origin.clone(), as_of)))
    }

    /// Gives each partition the [`Tail::seal_to`] that `offset` says.
    pub(crate) fn order_seals(&mut self, offset: impl Fn(&Tail) -> Option<Offset>) {
        for tail in self.tails.iter_mut().filter(|tail| tail.seal_to != offset(tail)).map(Arc::make_mut) {
            tail.seal_to = offset(tail);
            // This orders the versions of the tail, and refuses the merges that were planned without the border.
            tail.merges = tail.merges.saturating_add(1);
        }
        self.look_for_border();
    }

    /// For a handoff of one partition, which leaves a tick partly in the timeline unless it is the last before a border.
    pub(crate) fn note_handoff(&mut self) {
        self.set_border(None);
        self.look_for_border();
    }

    /// Once ingesters have sealed all that they were told to, notes the tick at which the tails begin, if there is one.
    fn look_for_border(&mut self) {
        let Some(live) = self.live().filter(|_| self.tails.iter().all(|it| it.seal_to == Some(it.cut))) else { return };
        let is_in_tail = |(partition, offsets): &(baton_types::Partition, Offsets)| {
            self.tails[partition.0 as usize].cut <= offsets.start
        };
        let whole = live.ticks.iter().rev().take_while(|tick| tick.parts.iter().all(is_in_tail));
        let (count, rows) = whole.fold((0, 0u64), |(count, rows), tick| (count + 1, rows.saturating_add(tick.rows())));
        // The tails have all rows of these ticks. So if they have as many, they have no others.
        if rows == self.stored_rows() - self.timeline.rows() {
            self.set_border(Some(TickNumber(self.next_tick().0 - count)));
        }
    }

    fn set_border(&mut self, border: Option<TickNumber>) {
        self.changes.live.iter_mut().for_each(|live| live.border = border);
    }
}

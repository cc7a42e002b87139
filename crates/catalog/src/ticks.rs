//! Saves a tick, which is the checkpoints that one ingester has made of one table at one time, whole or not at all.

use crate::{
    Checkpoint, DigestSlice, Refusal, SavedTick, Table, TableOp,
    commit::{Step, require},
};
use baton_types::{
    Intervals, SegmentMeta,
    live::{ShardingId, Slice, TickId, TickNumber},
};
use serde::{Deserialize, Serialize};

/// An ingester's request to save the next events of some partitions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewTick {
    /// In the order of their partitions, with at most one for each.
    pub checkpoints: Vec<Checkpoint>,
    /// `None` if the rows have not been sliced.
    pub slices: Option<Slices>,
}

/// The rows of a tick's checkpoints once more, cut by shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slices {
    pub tick: TickId,
    pub sharding: ShardingId,
    pub by_shard: Vec<Slice>,
    pub digest: Option<DigestSlice>,
}

impl NewTick {
    /// The table keeps only the union of the files' ranges of values, so the first file carries that for all.
    pub fn new(mut checkpoints: Vec<Checkpoint>, slices: Option<Slices>) -> Self {
        checkpoints.sort_by_key(|it| it.partition);
        let mut files = checkpoints.iter_mut().filter_map(|it| it.file.as_mut());
        if let Some(first) = files.next() {
            files.filter_map(|it| it.ranges.take()).for_each(|it| first.ranges.get_or_insert_default().include(&it));
        }
        Self { checkpoints, slices }
    }
}

impl TableOp {
    /// The checkpoints that the op saves.
    pub fn checkpoints(&self) -> &[Checkpoint] {
        match self {
            Self::Checkpoint(checkpoint) => std::slice::from_ref(checkpoint),
            Self::SaveTick(tick) => &tick.checkpoints,
            _ => &[],
        }
    }
}

impl Table {
    /// The number that the next tick will get.
    pub fn next_tick(&self) -> TickNumber {
        self.changes.next_tick
    }

    /// A checkpoint that is sent by itself is a tick without slices. Before format 11 it gets no number.
    pub(crate) fn save_tick(&mut self, tick: NewTick, step: &mut Step) -> Result<(), Refusal> {
        let NewTick { checkpoints, slices } = tick;
        let is_ordered = checkpoints.is_sorted_by(|one, next| one.partition < next.partition);
        require!(is_ordered && !checkpoints.is_empty(), Invalid, "a tick must have each of its partitions once");
        let files = || checkpoints.iter().flat_map(|it| &it.file);
        let spans = files().flat_map(|it| it.spans.iter()).collect::<Intervals>().coarsen(SegmentMeta::MAX_SPANS);
        let rows = files().map(SegmentMeta::rows).fold(0, u64::saturating_add);
        let parts = checkpoints.iter().map(|it| (it.partition, it.offsets.clone())).collect();
        let ingester = self.tails.get(checkpoints[0].partition.0 as usize).and_then(|tail| tail.leader);
        checkpoints.into_iter().try_for_each(|checkpoint| self.checkpoint(checkpoint, step))?;
        if step.format < baton_types::Format::V0_5 {
            return Ok(());
        }
        let number = self.changes.next_tick;
        self.changes.next_tick.0 = number.0.saturating_add(1);
        let Some(live) = &mut self.changes.live else { return Ok(()) };
        live.append_times.note(&spans, step.version);
        // Refusing a tick for its slices would delay its events, and live shards are only a faster way to the same rows.
        let Some(Slices { tick: id, by_shard, digest, .. }) = slices.filter(|it| it.sharding == live.sharding.id)
        else {
            live.restart_after(&spans, step);
            return Ok(());
        };
        require!(by_shard.len() == live.holders.len(), Invalid, "a tick must have a slice for each shard");
        let sliced = by_shard.iter().map(|it| it.rows).fold(0, u64::saturating_add);
        require!(sliced == rows, Invalid, "the slices have {sliced} rows, but the checkpoints have {rows}");
        let digest = live.digest.note_tick(number, digest);
        live.remember(SavedTick { digest, ..SavedTick::new(id, ingester, spans, parts, by_shard.into(), step) });
        Ok(())
    }
}

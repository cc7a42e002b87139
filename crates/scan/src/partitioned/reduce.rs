//! Merges one partition's chunks into whole groups, and feeds those to the next stage.

use super::{RunWriter, Runs, Storage, keys};
use crate::{
    Partial,
    error::Result,
    fold::Aggregator,
    frame::Frame,
    partial::{Body, Groups},
    pool::LaneMonitor,
};
use baton_types::scan::Scan;
use std::sync::Arc;

/// One thread's work on partitions.
pub(crate) struct Reducer<'a> {
    /// The scan that defines the groups' keys and aggregates.
    groups: &'a Scan,
    packed: Scan,
    storage: &'a Arc<Storage>,
    /// A partition whose table outgrows this is partitioned further.
    table_bytes: usize,
    /// The number of groups in the last partition. The next will have about as many.
    expected_groups: usize,
    pub next: Aggregator<'a>,
}

/// A partition that is still to be merged. `depth` is 0 at first, and grows each time a partition is split further.
struct Pending {
    runs: Runs,
    partition: usize,
    depth: u32,
}

fn groups_of(partial: &mut Partial) -> &mut Groups {
    let Body::Groups(groups) = &mut partial.0 else { unreachable!("only group-bys are partitioned") };
    groups
}

impl<'a> Reducer<'a> {
    pub fn new(groups: &'a Scan, next: Aggregator<'a>, storage: &'a Arc<Storage>, table_bytes: usize) -> Self {
        Self { groups, packed: keys::packed_scan(groups), storage, table_bytes, expected_groups: 0, next }
    }

    pub async fn reduce(&mut self, runs: &Runs, partition: usize, monitor: &mut LaneMonitor<'_>) -> Result<()> {
        let mut pending = vec![Pending { runs: runs.clone(), partition, depth: 0 }];
        while let Some(partition) = pending.pop() {
            match self.merge(&partition, monitor).await? {
                // Without keys there is one group even if there were no rows, and it belongs to the first partition.
                Merged::Whole(whole) if whole.is_empty() && partition.partition > 0 => {}
                Merged::Whole(whole) => self.feed(whole, monitor).await?,
                Merged::Split(runs) => {
                    let depth = partition.depth + 1;
                    let parts = 0..super::PARTITIONS;
                    pending.extend(parts.map(|partition| Pending { runs: runs.clone(), partition, depth }));
                }
            }
        }
        Ok(())
    }

    async fn merge(
        &mut self,
        Pending { runs, partition, depth }: &Pending,
        monitor: &mut LaneMonitor<'_>,
    ) -> Result<Merged> {
        let (mut table, mut finer) = (Partial::empty(&self.packed), None::<RunWriter>);
        groups_of(&mut table).keys.reserve(std::mem::take(&mut self.expected_groups));
        let reserved = table.heap_bytes();
        for run in 0..runs.len() {
            let chunk = runs.chunk(run, *partition)?;
            if chunk.is_empty() {
                continue;
            }
            table.merge(&self.packed, &Partial::decode(&self.packed, chunk).map_err(|_| runs.damaged(run))?);
            let bytes = table.heap_bytes();
            if bytes > self.table_bytes.max(reserved) && table.len() > 1 && *depth < RunWriter::MAX_DEPTH {
                let finer = finer.get_or_insert_with(|| RunWriter::new(self.storage.clone(), depth + 1));
                write(finer, std::mem::replace(&mut table, Partial::empty(&self.packed)))?;
            }
            monitor.step(bytes + self.next.heap_bytes()).await?;
        }
        let Some(mut finer) = finer else {
            self.expected_groups = table.len();
            return Ok(Merged::Whole(table));
        };
        write(&mut finer, table)?;
        Ok(Merged::Split(finer.finish()))
    }

    async fn feed(&mut self, whole: Partial, monitor: &mut LaneMonitor<'_>) -> Result<()> {
        let Body::Groups(groups) = whole.0 else { unreachable!("only group-bys are partitioned") };
        let frame = Frame::of_packed_groups(self.groups, groups)?;
        let mut bound_stage = self.next.open_frame(&frame)?;
        let frame_bytes = frame.heap_bytes();
        while !bound_stage.is_done() {
            monitor.step(frame_bytes + bound_stage.held_bytes + self.next.heap_bytes()).await?;
            self.next.fold_frame(&mut bound_stage)?;
        }
        Ok(())
    }
}

enum Merged {
    Whole(Partial),
    /// It was too large, and its groups are now in the partitions of these runs.
    Split(Runs),
}

fn write(to: &mut RunWriter, mut table: Partial) -> Result<()> {
    let groups = &*groups_of(&mut table);
    to.write(Some(groups.keys.columns[0].values()), groups)
}

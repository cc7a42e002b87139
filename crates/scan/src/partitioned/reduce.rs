//! Merges one partition's chunks into whole groups, and feeds those to the next stage.

use super::{
    KeyColumn, RunWriter, Runs, Storage,
    chunk::{self, Chunks},
    table::KeyTable,
};
use crate::{error::Result, fold::Aggregator, frame::Frame, partial::Groups, pool::LaneMonitor};
use baton_types::scan::{Aggregate, ChunkForm, Expr, Output, Scan};
use std::sync::Arc;

/// One thread's work on partitions.
pub(crate) struct Reducer<'a> {
    keys: &'a [Expr],
    aggregates: &'a [Aggregate],
    storage: &'a Arc<Storage>,
    /// A partition whose table outgrows this is partitioned further.
    table_bytes: usize,
    /// The [sizes](KeyTable::sizes) of the last partition. The next will be much like it, and starts as large if that leaves room.
    last_sizes: Vec<usize>,
    pub next: Aggregator<'a>,
}

/// A partition that is still to be merged. `depth` is 0 at first, and grows each time a partition is split further.
struct Pending {
    runs: Runs,
    partition: usize,
    depth: u32,
}

/// The groups of one partition so far.
struct Table {
    keys: KeyTable,
    /// These have no keys of their own.
    totals: Groups,
    /// Totals are made for this many groups at once, so that they are not copied as they grow.
    expected_groups: usize,
    is_empty: bool,
}

impl Table {
    fn heap_bytes(&self) -> usize {
        self.keys.heap_bytes() + self.totals.heap_bytes()
    }

    fn write(self, to: &mut RunWriter) -> Result<()> {
        if self.is_empty {
            return Ok(());
        }
        let (all, columns) = (Vec::from_iter(0..self.keys.len() as u32), self.keys.into_columns());
        let keys: Vec<_> = columns.iter().map(KeyColumn::as_run_key).collect();
        to.write(&keys, (&self.totals, &all), ChunkForm::Columns)
    }
}

impl<'a> Reducer<'a> {
    pub fn new(groups: &'a Scan, next: Aggregator<'a>, storage: &'a Arc<Storage>, table_bytes: usize) -> Self {
        let Output::Groups { keys, aggregates } = &groups.output else {
            unreachable!("only group-bys are partitioned")
        };
        Self { keys, aggregates, storage, table_bytes, last_sizes: Vec::new(), next }
    }

    fn empty_table(&mut self) -> Table {
        let expected_groups = self.last_sizes.iter().max().map_or(0, |groups| groups + groups / 16);
        let keys = KeyTable::new(self.keys, &std::mem::take(&mut self.last_sizes));
        Table { keys, totals: Groups::new(&[], self.aggregates), expected_groups, is_empty: true }
    }

    pub async fn reduce(&mut self, runs: &Runs, partition: usize, monitor: &mut LaneMonitor<'_>) -> Result<()> {
        let mut pending = vec![Pending { runs: runs.clone(), partition, depth: 0 }];
        while let Some(partition) = pending.pop() {
            match self.merge(&partition, monitor).await? {
                // Without keys there is one group even if there were no rows, and it belongs to the first partition.
                Merged::Whole(whole) if whole.is_empty && partition.partition > 0 => {}
                Merged::Whole(whole) => self.feed(*whole, monitor).await?,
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
        let (mut table, mut finer, mut targets) = (self.empty_table(), None::<RunWriter>, Vec::new());
        for run in 0..runs.len() {
            let chunk = runs.chunk(run, *partition)?;
            if chunk.is_empty() {
                continue;
            }
            let (keys, totals) = chunk::read(self.keys, self.aggregates, &chunk).map_err(|_| runs.damaged(run))?;
            table.is_empty = false;
            table.keys.find_or_add(&keys, &mut targets);
            if let Some(totals) = totals {
                table.totals.merge_totals(table.keys.len().max(table.expected_groups), &totals, &targets);
            }
            let bytes = table.heap_bytes();
            if bytes > self.table_bytes && table.keys.len() > 1 && *depth < Chunks::MAX_DEPTH {
                let finer = finer.get_or_insert_with(|| RunWriter::new(self.storage.clone(), depth + 1));
                std::mem::replace(&mut table, self.empty_table()).write(finer)?;
            }
            monitor.step(bytes + self.next.heap_bytes()).await?;
        }
        let Some(mut finer) = finer else {
            if table.heap_bytes() < self.table_bytes / 2 {
                self.last_sizes = table.keys.sizes();
            }
            return Ok(Merged::Whole(Box::new(table)));
        };
        table.write(&mut finer)?;
        Ok(Merged::Split(finer.finish()))
    }

    async fn feed(&mut self, Table { keys, totals, .. }: Table, monitor: &mut LaneMonitor<'_>) -> Result<()> {
        let groups = keys.len();
        let keys = self.keys.iter().map(Expr::kind).zip(keys.into_columns());
        let frame = Frame::of_groups(groups, keys, (self.aggregates, totals))?;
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
    Whole(Box<Table>),
    /// It was too large, and its groups are now in the partitions of these runs.
    Split(Runs),
}

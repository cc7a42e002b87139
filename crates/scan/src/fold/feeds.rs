//! All aggregates of a scan, bound to one input.

use super::{
    feed::{AGGREGATE_BYTES, AGGREGATE_NANOS, Feed, FeedScratch, Grouped},
    sums::{SumScratch, Sums},
};
use crate::{
    error::Result,
    partial::{Groups, state::operand},
    select::{Columns, bound_expr::is_cheap, cost::RowCost},
};
use baton_types::scan::Aggregate;

/// Counts and sums of raw rows are added together, and each other aggregate by itself.
pub(super) struct Feeds<'a> {
    aggregates: &'a [Aggregate],
    sums: Sums<'a>,
    /// With their positions.
    others: Vec<(usize, Feed<'a>)>,
    /// See [`Scan::is_exact`](baton_types::scan::Scan::is_exact).
    is_exact: bool,
}

#[derive(Default)]
pub(super) struct FeedsScratch {
    sums: SumScratch,
    others: FeedScratch,
}

impl<'a> Feeds<'a> {
    pub fn bind(aggregates: &'a [Aggregate], columns: Columns<'a>, is_exact: bool) -> Result<Self> {
        let (mut sums, mut others, mut positions) = (Sums::default(), Vec::new(), 0..);
        for alike in aggregates.chunk_by(|a, b| operand(&a.function) == operand(&b.function) && a.filter == b.filter) {
            // Neighbours that have a costly operand in common stay together, so that it is computed once.
            let may_fuse = columns.summary().is_none()
                && !(is_exact && alike.iter().any(Aggregate::rounds))
                && (alike.iter().all(|it| Sums::can_take(&it.function))
                    || operand(&alike[0].function).is_none_or(is_cheap));
            let mut before = None;
            for (aggregate @ Aggregate { function, filter }, position) in alike.iter().zip(&mut positions) {
                if may_fuse && Sums::can_take(function) && !(filter.is_true() && Feed::has_shortcut(function, columns))
                {
                    sums.take(position, aggregate, columns)?;
                } else {
                    others.push((position, Feed::bind(function, filter, before.replace(aggregate), columns)?));
                }
            }
        }
        Ok(Self { aggregates, sums, others, is_exact })
    }

    /// Adds the most that one row can cost.
    pub fn add_cost(&mut self, columns: Columns, cost: &mut RowCost) -> Result<()> {
        let fused = self.aggregates.len() - self.others.len();
        cost.add(fused * AGGREGATE_NANOS, fused * AGGREGATE_BYTES);
        self.sums.add_cost(cost);
        let aggregates = self.aggregates;
        self.others
            .iter_mut()
            .try_for_each(|(position, feed)| feed.add_cost(&aggregates[*position].function, columns, cost))
    }

    /// Drops what is cached for each group, which is invalid once the partial's groups have been numbered anew.
    pub fn forget_groups(&mut self) {
        self.others.iter_mut().for_each(|(_, feed)| feed.forget_groups());
    }

    /// Adds some rows to their groups. The partial's counts and sums may lack them until [`Self::flush`].
    pub fn add(&mut self, partial: &mut Groups, rows: Grouped, scratch: &mut FeedsScratch) -> Result<()> {
        self.sums.add(partial, rows, &mut scratch.sums)?;
        for (position, feed) in &mut self.others {
            let state = &mut partial.states[*position];
            if self.is_exact {
                state.make_exact();
            }
            if state.owner().is_none() {
                feed.feed(state, rows, &mut scratch.others)?;
            }
        }
        Ok(())
    }

    /// Call this after a step's last batch.
    pub fn flush(&self, partial: &mut Groups, scratch: &mut FeedsScratch) {
        self.sums.flush(partial, &mut scratch.sums);
    }
}

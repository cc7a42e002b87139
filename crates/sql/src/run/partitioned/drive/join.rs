//! Brings the partners of a join into one task. The smaller side is computed first. It narrows the scans of the other, and then either
//! goes to every task whole, or both sides are split by their keys.

use super::{Demand, Driver, Result, flow::Flow, narrow};
use crate::run::partitioned::outline::{Join, Node};
use baton_types::shuffle::{Split, StageRows};

/// A side that goes to every task has at most this many rows and bytes, so that its hash table stays in a core's cache.
const MAX_REPEATED_ROWS: u64 = 1 << 18;
const MAX_REPEATED_BYTES: u64 = 8 << 20;
/// The other side must also have this many times its rows.
const LEAST_RATIO: f64 = 16.0;

fn is_worth_repeating(small: &StageRows, other_rows: f64) -> bool {
    small.rows <= MAX_REPEATED_ROWS
        && small.bytes <= MAX_REPEATED_BYTES
        && small.rows as f64 * LEAST_RATIO <= other_rows
}

impl Driver<'_> {
    pub(super) async fn join_inputs(&self, node: &Node, join: &Join, demand: Demand) -> Result<[Flow; 2]> {
        let keys = [0, 1].map(|side| join.keys.iter().map(|pair| pair[side]).collect::<Vec<_>>());
        let demands = [0, 1].map(|side| demand.through(&node.copies[side]));
        let rows = [0, 1].map(|side| self.estimates[node.inputs[side]].rows);
        let first = match join.may_repeat {
            [left, right] if left != right && join.keys.is_empty() => usize::from(right),
            _ => usize::from(rows[1] <= rows[0]),
        };
        let second = 1 - first;
        let in_order = |small, large| if first == 0 { [small, large] } else { [large, small] };

        let mut small = self.flow(node.inputs[first], demands[first].clone().by(&keys[first])).await?;
        if small.stored_rows().is_none() || keys[first].iter().any(|key| small.stored_column(*key).is_none()) {
            small = self.moved(small, Split::by(&keys[first])).await?;
        }
        let stored = small.stored_rows().expect("it has just been stored").clone();
        let repeats =
            |other_rows| join.may_repeat[first] && (join.keys.is_empty() || is_worth_repeating(&stored, other_rows));
        let mut of_large = demands[second].clone();
        of_large.narrowings.extend(narrow::by_side(join, first, &small));
        if !repeats(rows[second]) {
            of_large = of_large.by(&keys[second]);
        }
        let mut large = self.flow(node.inputs[second], of_large).await?;

        if join.keys.is_empty() && !join.may_repeat[first] {
            return Ok(in_order(small.into_single(), self.gathered(large).await?));
        }
        if join.keys.is_empty() && stored.rows > 1 && large.is_single() {
            large = self.moved(large, Split::default()).await?;
        }
        if repeats(rows[second]) {
            return Ok(in_order(small.into_single(), large));
        }
        if self.is_small(&small) && self.is_small(&large) {
            return Ok(in_order(small.into_single(), large.into_single()));
        }
        // Narrowing may have left very little of the large side.
        let has_shrunk = large.stored_rows().is_some_and(|it| is_worth_repeating(it, stored.rows as f64));
        if join.may_repeat[second] && has_shrunk && large.keys_among(&keys[second]).is_none() {
            return Ok(in_order(small, large.into_single()));
        }

        let pairs = large.keys_among(&keys[second]).or_else(|| small.keys_among(&keys[first]));
        let pairs = pairs.unwrap_or_else(|| (0..join.keys.len()).collect());
        let split = async |flow: Flow, side: usize| {
            let keys: Vec<_> = pairs.iter().map(|pair| keys[side][*pair]).collect();
            match Split::by(&keys) {
                split if side == 1 && join.needs_witnesses => self.moved(flow, split.with_witnesses()).await,
                _ if flow.is_split_by(&keys) => Ok(flow),
                split => self.moved(flow, split).await,
            }
        };
        Ok(in_order(split(small, first).await?, split(large, second).await?))
    }
}

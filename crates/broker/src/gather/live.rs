//! Plans reads from live shards, and gives them up if their holders cannot answer. See docs/concepts/live-shards.md.
//!
//! A live piece has no other source than its two holders. So only a caller that can plan again uses one, and reads its
//! plan by [`Reader::read_unless_lost`].

use super::{Reader, Replies};
use crate::{peers::DOWN_PENALTY, route::live_holders, strategy::Strategy};
use baton_catalog::{LiveRows, ScanPlan};
use baton_types::{Grain, Interval, Intervals, QueryError, live::LivePiece, scan::Scan, time::MINUTE};
use std::sync::Arc;
use tokio::time::Instant;

/// A new scan of all shards reads at most so many live rows. Beyond that, the summaries and samples of the rows that have
/// been handed off save more than the ingesters' requests cost.
const MOST_ROWS_OF_ALL_SHARDS: u64 = 8_000_000;

impl<'a> Reader<'a> {
    /// A piece for each shard that this scan needs of `rows`. `None` if some shard has no holder that is likely to answer.
    pub fn live_pieces(&self, rows: &LiveRows) -> Option<Vec<LivePiece>> {
        if rows.ticks.is_empty() {
            return Some(Vec::new());
        }
        let live = self.table.live().filter(|_| !self.lost_live.initialized())?;
        let (peers, now) = (&self.broker.peers, Instant::now());
        let is_up =
            |node| peers.get(self.catalog, node).is_some_and(|it| peers.health_penalty(&it, now) < DOWN_PENALTY);
        let shards = live.sharding.shards_named_by(&self.scan.filter);
        let shards = shards.unwrap_or_else(|| live.sharding.all().collect());
        let has_holder = |piece: &LivePiece| live_holders(piece, self.table).into_iter().any(is_up);
        shards.into_iter().map(|shard| rows.piece(shard).filter(has_holder)).collect()
    }

    /// As [`Self::plan`], but the newest time comes from live shards if the ingesters then need not be asked. `is_gained` says
    /// that the time is what a cached window has gained, which is little.
    pub fn plan_with_live(&self, intervals: &Intervals, is_gained: bool) -> ScanPlan<'a> {
        self.plan_by_time(intervals, is_gained).unwrap_or_else(|| {
            let plan = self.plan(intervals);
            let Some(live) = (!plan.tails.is_empty()).then(|| self.live_tail(intervals)).flatten() else { return plan };
            ScanPlan { tails: Vec::new(), live, is_tail_live: true, ..plan }
        })
    }

    /// The pieces that take the place of all tails, while the shards seal the table.
    fn live_tail(&self, intervals: &Intervals) -> Option<Vec<LivePiece>> {
        let live = self.table.live().filter(|_| !self.options.is_long && !self.options.is_of_stored_rows)?;
        let rows = self.table.live_tail(intervals)?;
        let is_light =
            rows.rows() <= MOST_ROWS_OF_ALL_SHARDS || live.sharding.shards_named_by(&self.scan.filter).is_some();
        is_light.then(|| self.live_pieces(&rows))?
    }

    fn plan_by_time(&self, intervals: &Intervals, is_gained: bool) -> Option<ScanPlan<'a>> {
        let live = self.table.live().filter(|_| !self.options.is_long && !self.options.is_of_stored_rows)?;
        // Whether the rows of closed days are gone must not depend on a cache.
        let open = Interval::new(self.table.closing.end(), Interval::ALL.to);
        let mut newest = intervals.intersect(&self.table.live_time()).intersect(&open.into());
        let mut older = intervals.subtract(&newest);
        if !older.is_empty() {
            // Summaries answer whole minutes.
            older = older.widen(&Grain::every(MINUTE)).intersect(intervals);
            newest = intervals.subtract(&older);
        }
        if newest.is_empty() || !older.is_empty() && self.table.tails.iter().any(|it| it.touching(&older).is_some()) {
            return None;
        }
        let rows = self.table.live_in(&newest)?;
        let is_light = is_gained && older.is_empty()
            || rows.rows() <= MOST_ROWS_OF_ALL_SHARDS
            || live.sharding.shards_named_by(&self.scan.filter).is_some();
        let live = is_light.then(|| self.live_pieces(&rows))??;
        let plan = if older.is_empty() { ScanPlan::default() } else { self.plan(&older) };
        plan.gone.is_empty().then_some(ScanPlan { live, ..plan })
    }

    /// As [`Self::read`], but `None` as soon as no holder is left for one of the plan's live pieces. The caller must then plan
    /// again, and this reader plans no more of them.
    pub async fn read_unless_lost(
        &self,
        plan: ScanPlan<'a>,
        strategy: &Strategy,
    ) -> Result<Option<Replies>, QueryError> {
        if plan.live.is_empty() {
            return self.read(plan, strategy).await.map(Some);
        }
        metrics::counter!("baton_broker_live_reads_total").increment(1);
        tokio::select! {
            biased;
            read = self.read(plan, strategy) => match read {
                Err(_) if self.lost_live.initialized() => Ok(None),
                read => read.map(Some),
            },
            _ = self.lost_live.wait() => Ok(None),
        }
    }

    /// A reader for the cells of this one's scan. It asks the same nodes.
    pub fn for_cells(&self, scan: &'a Arc<Scan>) -> Self {
        let reader = Self { affinity: self.affinity, priority: (*self.priority.lock()).into(), ..self.for_part(scan) };
        if self.lost_live.initialized() {
            _ = reader.lost_live.set(());
        }
        reader
    }

    /// Takes over what a reader [of cells](Self::for_cells) has read and learnt.
    pub fn add_reads_of(&self, other: &Reader) {
        self.trace.lock().add_reads(&other.trace.lock());
        if other.lost_live.initialized() {
            _ = self.lost_live.set(());
        }
    }

    /// Notes that no holder is left for a live piece.
    pub fn give_up_live(&self) {
        if self.lost_live.set(()).is_ok() {
            self.trace.lock().has_lost_live = true;
            metrics::counter!("baton_broker_live_fallbacks_total").increment(1);
        }
    }
}

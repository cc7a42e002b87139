//! Plans reads from live shards, and gives them up if their holders cannot answer. See docs/concepts/live-shards.md.
//!
//! A live piece has no other source than its two holders. So only a caller that can plan again uses one, and reads its
//! plan by [`Reader::read_unless_lost`].

use super::{Reader, Replies};
use crate::{QueryOptions, peers::DOWN_PENALTY, route::live_holders, strategy::Strategy};
use baton_catalog::{LiveRows, ScanPlan};
use baton_types::{Format, Grain, Interval, Intervals, QueryError, live::LivePiece, scan::Scan, time::MINUTE};
use baton_wire::FileReuse;
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

/// Where ingesters seal, a new scan of all shards reads at most so many live rows. Beyond that, the summaries and samples of the
/// rows that have been handed off save more than the ingesters' requests cost.
const MOST_ROWS_OF_ALL_SHARDS: u64 = 8_000_000;
/// A late slice is waited for this long, or for the query's timeout divided by the second number. Asking the ingesters instead
/// would only make them later.
const LONGEST_PATIENCE: Duration = Duration::from_secs(2);
const PATIENCE_SHARE: u32 = 4;

impl<'a> Reader<'a> {
    /// A piece for each shard that this scan needs of `rows`, or one of the digest. `None` if some shard has no holder that is
    /// likely to answer.
    pub fn live_pieces(&self, rows: &LiveRows) -> Option<Vec<LivePiece>> {
        self.live_pieces_within(rows, u64::MAX)
    }

    /// As [`Self::live_pieces`], but `None` if the scan would read all shards, and those have more than `most_rows`.
    fn live_pieces_within(&self, rows: &LiveRows, most_rows: u64) -> Option<Vec<LivePiece>> {
        if rows.ticks.is_empty() {
            return Some(Vec::new());
        }
        let live = self.table.live().filter(|_| !self.lost_live.is_lost())?;
        let (peers, now) = (&self.broker.peers, Instant::now());
        let is_up =
            |node| peers.get(self.catalog, node).is_some_and(|it| peers.health_penalty(&it, now) < DOWN_PENALTY);
        let has_holder = |piece: &LivePiece| live_holders(piece, self.table).into_iter().any(is_up);
        let shards = match live.sharding.shards_named_by(&self.scan.filter) {
            Some(named) => named,
            None => match self.table.digest_piece(rows, &self.scan.filter).filter(has_holder) {
                Some(digest) => return Some(vec![digest]),
                None => (rows.rows() <= most_rows).then(|| live.sharding.all().collect())?,
            },
        };
        shards.into_iter().map(|shard| rows.piece(shard).filter(has_holder)).collect()
    }

    /// As [`Self::plan`], but the newest time comes from live shards if the ingesters then need not be asked. `is_gained` says
    /// that the time is what a cached window has gained, which is little.
    pub fn plan_with_live(&self, intervals: &Intervals, is_gained: bool) -> ScanPlan<'a> {
        if self.options.is_long || self.options.is_of_stored_rows {
            return self.plan(intervals);
        }
        // The ticks that shards have sealed may have summaries by now, and their holders may have dropped them.
        let is_by_time = is_gained || self.table.tail_ticks().is_none();
        is_by_time
            .then(|| self.plan_by_time(intervals, is_gained))
            .flatten()
            .unwrap_or_else(|| self.plan_by_border(intervals))
    }

    /// While the shards seal the table, their pieces take the place of all tails.
    fn plan_by_border(&self, intervals: &Intervals) -> ScanPlan<'a> {
        let pieces = |rows: LiveRows| if rows.may_have_any() { self.live_pieces(&rows) } else { Some(Vec::new()) };
        let Some(live) = self.table.live_tail(intervals).and_then(pieces) else { return self.plan(intervals) };
        let plan = self.table.plan_files(self.scan, intervals, |it| self.answers(it), self.scan.is_subtractable());
        // A plan that lacks time is no answer, and must not pass for one that has only live pieces.
        if plan.gone.is_empty() { ScanPlan { live, is_tail_live: true, ..plan } } else { self.plan(intervals) }
    }

    fn plan_by_time(&self, intervals: &Intervals, is_gained: bool) -> Option<ScanPlan<'a>> {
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
        let most_rows = if is_gained && older.is_empty() { u64::MAX } else { MOST_ROWS_OF_ALL_SHARDS };
        let live = self.live_pieces_within(&rows, most_rows)?;
        let plan = if older.is_empty() { ScanPlan::default() } else { self.plan(&older) };
        plan.gone.is_empty().then_some(ScanPlan { live, ..plan })
    }

    /// As [`Self::read`], but `None` as soon as no holder is left for one of the plan's live pieces. The caller must then
    /// [prepare](Self::prepare_fallback) to plan again.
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
                Err(_) if self.lost_live.is_lost() => Ok(None),
                read => read.map(Some),
            },
            () = self.lost_live.until_lost() => Ok(None),
        }
    }

    /// A reader for the cells of this one's scan. It asks the same nodes.
    pub fn for_cells(&self, scan: &'a Arc<Scan>) -> Self {
        let reader = Self { affinity: self.affinity, priority: (*self.priority.lock()).into(), ..self.for_part(scan) };
        if self.lost_live.is_lost() {
            reader.lost_live.note();
        }
        reader
    }

    /// Takes over what a reader [of cells](Self::for_cells) has read and learnt.
    pub fn add_reads_of(&self, other: &Reader) {
        self.trace.lock().add_reads(&other.trace.lock());
        if other.lost_live.is_lost() {
            self.lost_live.note();
        }
    }

    /// What servers may keep of this scan's files.
    pub fn file_reuse(&self) -> FileReuse {
        let QueryOptions { cache, is_long, is_probe, is_of_stored_rows, .. } = self.options;
        if !cache || is_long || is_probe || is_of_stored_rows || self.catalog.format < Format::V0_5 {
            return FileReuse::Never;
        }
        match self.table.leading_column().and_then(|column| self.scan.filter.values_of(&column.name)) {
            Some([_]) => FileReuse::WithAnyList,
            _ => FileReuse::OfSameScan,
        }
    }

    /// Notes that no holder is left for a live piece.
    pub fn give_up_live(&self) {
        if self.lost_live.note() {
            metrics::counter!("baton_broker_live_fallbacks_total").increment(1);
        }
    }

    /// For a caller that is about to plan again. Its next plan has no live piece if it gets a turn to ask the ingesters, and
    /// otherwise asks the holders again. It must hold no place at the door that a scan with a turn may need.
    pub async fn prepare_fallback(&self) {
        if self.lost_live.take_turn(&self.broker.fallbacks).await {
            self.trace.lock().has_lost_live = true;
        }
    }

    /// How long holders may wait for a late slice or list, once all of them have declined.
    pub fn live_patience(&self) -> Duration {
        (self.timeout() / PATIENCE_SHARE).min(LONGEST_PATIENCE)
    }
}

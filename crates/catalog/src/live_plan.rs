//! The two questions that a range of ticks answers, whatever has been sealed and handed off meanwhile.
//!
//! - *By version:* which rows has the table gained since an earlier version?
//! - *By time:* which rows does it have in a time for which it has had none but those of the remembered ticks?
//!
//! Such a piece is never added to segments or tails of the same time and version, and needs no `cut`. [`Table::live_tail`] gives
//! the one that is.

use crate::{SavedTick, Table, TailPiece};
use baton_types::{
    Intervals, Offsets, Partition, Version,
    live::{LivePiece, Shard, TickNumber, TickRange},
};
use std::{cmp::Ordering, collections::BTreeMap};

/// The rows of some of a table's remembered ticks within `intervals`, in all shards.
#[derive(Clone, Debug)]
pub struct LiveRows<'a> {
    table: &'a Table,
    /// It is empty if there are surely no rows.
    pub ticks: TickRange,
    pub intervals: Intervals,
}

impl<'a> LiveRows<'a> {
    pub(crate) fn new(table: &'a Table, ticks: TickRange, intervals: Intervals) -> Self {
        Self { table, ticks, intervals }
    }

    /// The piece for one shard. `None` if there are no ticks.
    pub fn piece(&self, shard: Shard) -> Option<LivePiece> {
        let (table, sharding, (first, last)) = (self.table.id, self.table.live()?.sharding.id, self.ends()?);
        let (ticks, intervals) = (self.ticks.clone(), self.intervals.clone());
        Some(LivePiece { table, sharding, shard, ticks, first: first.id, last: last.id, intervals })
    }

    /// The rows of the ticks, in all shards and at any time.
    pub fn rows(&self) -> u64 {
        let between = |(first, last): (&SavedTick, &SavedTick)| last.rows_before.wrapping_sub(first.rows_before);
        self.ends().map_or(0, |ends| between(ends).saturating_add(ends.1.rows()))
    }

    /// Whether any of the ticks may have a row in its time.
    pub fn may_have_any(&self) -> bool {
        let (Some(live), Some((first, _))) = (self.table.live(), self.ends()) else { return false };
        let before = Version(first.version.0.saturating_sub(1));
        // The first test spares old time a walk through all the ticks.
        self.intervals.iter().any(|interval| live.append_times.has_any_after(before, interval))
            && self.table.saved_ticks(&self.ticks).any(|(_, tick)| tick.spans.meets(&self.intervals))
    }

    fn ends(&self) -> Option<(&SavedTick, &SavedTick)> {
        Some((self.table.saved_tick(self.ticks.start)?, self.table.saved_tick(TickNumber(self.ticks.end.0 - 1))?))
    }
}

impl Table {
    /// The rows in `intervals` that this version has and the older version `since` had not. `None` unless remembered ticks are
    /// the only difference there. Expiry aside: the caller leaves out what has expired.
    pub fn live_since(&self, since: Version, intervals: &Intervals) -> Option<LiveRows<'_>> {
        let mut revisions = self.live()?.revisions_after(since)?;
        let is_revised = revisions
            .any(|it| it.spans.meets(intervals) && (!it.only_removes || self.changes.narrowed(it).meets(intervals)));
        self.ticks_since(since, intervals).filter(|_| !is_revised)
    }

    /// The events in `intervals` that have been saved after the version `since`, whatever has been deleted, replaced or loaded.
    /// `None` unless all are in remembered ticks.
    pub fn ticks_since(&self, since: Version, intervals: &Intervals) -> Option<LiveRows<'_>> {
        (since >= self.live()?.ticks_after).then(|| self.live_rows(since, intervals))
    }

    /// The time in which the table's rows are exactly those of the remembered ticks. With punctual events it begins some
    /// minutes ago, and has no end.
    pub fn live_time(&self) -> Intervals {
        self.live().map_or_else(Intervals::default, |live| Intervals::from(self.retained()).subtract(&live.elsewhere))
    }

    /// All the table's rows in `intervals`. `None` unless those lie within [`Self::live_time`].
    pub fn live_in(&self, intervals: &Intervals) -> Option<LiveRows<'_>> {
        let is_live = !self.live()?.elsewhere.meets(intervals) && intervals.iter().all(|it| self.retained().covers(it));
        is_live.then(|| self.live_rows(Version::default(), intervals))
    }

    /// The rows of all remembered ticks.
    pub fn remembered_rows(&self) -> LiveRows<'_> {
        LiveRows { table: self, ticks: self.remembered_ticks(), intervals: Intervals::all() }
    }

    /// The remembered ticks after `since`, from the first that may have rows in `intervals`.
    fn live_rows(&self, since: Version, intervals: &Intervals) -> LiveRows<'_> {
        let TickRange { start, end } = self.remembered_ticks();
        let from = intervals.iter().next().map_or(i64::MAX, |first| first.from);
        let is_before = |tick: &SavedTick| tick.version <= since || tick.time_bound <= from;
        let passed = self.live().map_or(0, |live| {
            let found =
                live.ticks.binary_search_by(|it| if is_before(it) { Ordering::Less } else { Ordering::Greater });
            found.unwrap_or_else(|passed| passed)
        });
        LiveRows { table: self, ticks: TickNumber(start.0 + passed as u64)..end, intervals: intervals.clone() }
    }

    /// The rows of a piece's ticks and time by their offsets, in *all* shards. `None` if some have left the tails.
    pub fn tail_pieces_of(&self, piece: &LivePiece) -> Option<Vec<TailPiece>> {
        self.saved_tick(piece.ticks.start)?;
        let mut wanted = BTreeMap::<Partition, Offsets>::new();
        for (_, tick) in self.saved_ticks(&piece.ticks).filter(|(_, tick)| tick.spans.meets(&piece.intervals)) {
            for (partition, offsets) in &tick.parts {
                wanted.entry(*partition).or_insert(offsets.clone()).end = offsets.end;
            }
        }
        let in_tail = |(partition, offsets): (Partition, Offsets)| {
            let (intervals, hidden) = (piece.intervals.clone(), Vec::new());
            let is_in_tail = offsets.start >= self.tails[partition.0 as usize].cut;
            is_in_tail.then_some(TailPiece { table: self.id, partition, offsets, intervals, hidden })
        };
        wanted.into_iter().map(in_tail).collect()
    }
}

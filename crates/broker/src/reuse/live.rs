//! How a cached partial of a table with live shards catches up. Its cost grows neither with the partitions nor with the
//! commits since, and it needs nothing but the catalog.

use super::{motion::gcd, update::Cached};
use crate::{
    gather::{Reader, Replies},
    strategy::Strategy,
};
use baton_catalog::{Live, ScanPlan, TailPiece};
use baton_scan::{Cells, Panel, Partial};
use baton_types::{
    Interval, Intervals, Millis, QueryError, Version,
    live::{LivePiece, Shard},
    time::DAY,
};

/// What has changed in a cached value's time, up to the pinned version.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Lag {
    /// Whether events may have been appended there.
    pub has_appends: bool,
    /// Whether rows have been erased there, which can be subtracted.
    pub has_erasures: bool,
}

impl<T> Cached<T> {
    /// `None` if the value cannot be brought to the pinned version.
    pub fn lag(&self, reader: &Reader, live: &Live) -> Option<Lag> {
        let (since, pinned) = (*self.versions.end(), reader.catalog.version);
        if self.versions.contains(&pinned) || self.interval.is_empty() {
            return Some(Lag::default());
        }
        let revisions = live.revisions_after(since).filter(|_| since < pinned)?;
        let subtractable = Some(&**reader.scan).filter(|scan| scan.is_subtractable());
        let has_erasures = reader.table.plan_catch_up(revisions, &self.interval.into(), subtractable)?.has_erasures;
        Some(Lag { has_appends: live.append_times.has_any_after(since, self.interval), has_erasures })
    }
}

/// The events that have been appended in some time since some version, with no tombstone applied.
pub(super) enum Appended {
    Live(Vec<LivePiece>),
    Tails(Vec<TailPiece>),
}

impl Appended {
    /// They come from live shards if possible, and else from the ingesters. `None` if neither has them all.
    pub fn plan(reader: &Reader, since: Version, interval: Interval) -> Option<Self> {
        let (table, intervals) = (reader.table, Intervals::from(interval));
        let Some(rows) = table.ticks_since(since, &intervals) else {
            let (changes, complete_after) = table.changes_after(since);
            let appends = changes.filter(|change| change.appended.is_some());
            let catch_up = table.plan_catch_up(appends, &intervals, None).filter(|_| complete_after == since)?;
            return Some(Self::Tails(catch_up.appended));
        };
        reader
            .live_pieces(&rows)
            .map(Self::Live)
            .or_else(|| table.tail_pieces_of(&rows.piece(Shard(0))?).map(Self::Tails))
    }

    /// Adds them to the plan of other time, in the same version.
    pub fn add_to(self, plan: &mut ScanPlan) {
        match self {
            Self::Live(pieces) => plan.add_live(pieces),
            Self::Tails(pieces) => plan.add_appended(pieces),
        }
    }
}

/// Reads a plan for each of a window's parts, which start at `starts`. `None` if a live shard has no holder left.
///
/// Late events reach all parts, and each needs a partial of its own. So the plans that have nothing but live pieces are read in
/// one scan, with the time as a further key.
pub(super) async fn read_parts<'a>(
    reader: &Reader<'a>,
    strategy: &Strategy,
    mut plans: Vec<ScanPlan<'a>>,
    starts: &[Millis],
) -> Result<Option<Vec<Replies>>, QueryError> {
    let is_live = |part: &usize| plans[*part].len() == plans[*part].live.len() && !plans[*part].live.is_empty();
    let mut joint: Vec<_> = (0..plans.len()).filter(is_live).collect();
    let step = joint.iter().skip(1).fold(DAY, |step, part| gcd(step, starts[*part]));
    let by_step = (joint.len() > 1 && strategy.can_be_whole()).then(|| Panel::in_steps(reader.scan, step)).flatten();
    joint.retain(|_| by_step.is_some());
    let joint_plans: Vec<_> = joint.iter().map(|part| std::mem::take(&mut plans[*part])).collect();
    let together = async {
        let Some((by_step, panel)) = by_step else { return Ok(Some(Vec::new())) };
        let scan = by_step.scan.clone();
        let (mut joint_reader, whole) = (reader.for_part(&scan), Strategy::whole(&scan));
        // The same holder is asked as for the scan itself.
        (joint_reader.affinity, joint_reader.priority) = (reader.affinity, (*reader.priority.lock()).into());
        let read = joint_reader.read_unless_lost(joined(&joint_plans), &whole).await;
        reader.trace.lock().add_reads(&joint_reader.trace.lock());
        let replies = match read {
            Ok(Some(replies)) => replies,
            Ok(None) => {
                reader.give_up_live();
                return Ok(None);
            }
            // By themselves the parts have fewer groups, and may go through a sieve.
            Err(QueryError::TooLarge(_)) => return read_each(reader, strategy, joint_plans).await,
            Err(error) => return Err(error),
        };
        let inner = joint.iter().skip(1).map(|part| starts[*part]);
        let edges: Vec<_> = [Millis::MIN].into_iter().chain(inner).chain([Millis::MAX]).collect();
        let (bytes, reserved, own_scan) = (replies.bytes(), joint_reader.reservation(), reader.scan.clone());
        let divide = move || {
            let cells = Cells::new(&by_step, &replies.merge_into(None, &by_step.scan, &reserved)?);
            let part = |&[from, to]: &[Millis; 2]| {
                let (mut partial, selected) = (Partial::empty(&own_scan), cells.select(&panel, Interval { from, to }));
                cells.add_to(&mut partial, &panel, &selected);
                if selected.is_empty() { Replies::default() } else { Replies::of_partial(partial.encode()) }
            };
            Ok(Some(edges.array_windows().map(part).collect::<Vec<_>>()))
        };
        reader.reserve(bytes)?;
        reader.work(bytes, divide).await
    };
    let (Some(mut all), Some(together)) = futures::try_join!(read_each(reader, strategy, plans), together)? else {
        return Ok(None);
    };
    joint.iter().zip(together).for_each(|(part, replies)| all[*part] = replies);
    Ok(Some(all))
}

async fn read_each<'a>(
    reader: &Reader<'a>,
    strategy: &Strategy,
    plans: Vec<ScanPlan<'a>>,
) -> Result<Option<Vec<Replies>>, QueryError> {
    let reads: Vec<_> = plans.into_iter().map(|plan| reader.read_unless_lost(plan, strategy)).collect();
    Ok(futures::future::try_join_all(reads).await?.into_iter().collect())
}

/// The live pieces of plans for different times. Those that differ only in their time become one.
fn joined<'a>(plans: &[ScanPlan]) -> ScanPlan<'a> {
    let mut live = Vec::<LivePiece>::new();
    for piece in plans.iter().flat_map(|plan| &plan.live) {
        match live.iter_mut().find(|it| it.shard == piece.shard && it.ticks == piece.ticks) {
            Some(alike) => alike.intervals = alike.intervals.union(&piece.intervals),
            None => live.push(piece.clone()),
        }
    }
    ScanPlan { live, ..ScanPlan::default() }
}

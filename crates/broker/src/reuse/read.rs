//! Reads the rows for all the parts of a window at once, and those of live shards in one scan.
//!
//! Late events reach all parts, and each needs a partial of its own. So that scan has a further key, which says to which part a
//! row belongs, and the broker divides its groups.

use super::{
    reason::Reason,
    update::{Step, Update},
};
use crate::{
    gather::{Reader, Replies},
    strategy::Strategy,
};
use baton_catalog::ScanPlan;
use baton_scan::{Partial, has_cells, scan_of_cells};
use baton_types::{
    Column, ColumnType, Interval, QueryError, TIME, Value,
    live::LivePiece,
    scan::{Expr, Filter, Output, Scan},
};
use futures::future::try_join_all;
use std::{ops::Bound, sync::Arc};

/// Whether the live pieces of these updates are read in one scan.
fn is_joint(updates: &[Update], reader: &Reader, strategy: &Strategy) -> bool {
    updates.iter().filter(|it| it.can_be_joint()).count() > 1 && strategy.can_be_whole() && has_cells(reader.scan)
}

/// The dearest reason among those of the updates.
pub(super) fn reason_of(updates: &[Update], reader: &Reader, strategy: &Strategy) -> Reason {
    let is_apart = updates.iter().filter(|it| it.can_be_joint()).count() > 1 && !is_joint(updates, reader, strategy);
    updates.iter().map(|it| it.reason).chain(is_apart.then_some(Reason::Parts)).min().unwrap_or(Reason::Cached)
}

/// The updates must be in the order of their times. `None` if they must be planned again, because a live shard has no holder left.
pub(super) async fn read_all<'a>(
    mut updates: Vec<Update<'a>>,
    reader: &Reader<'a>,
    strategy: &Strategy,
) -> Result<Option<Vec<Step>>, QueryError> {
    let is_joint = is_joint(&updates, reader, strategy);
    let to_read = updates.iter_mut().filter(|it| !it.plan.is_empty() || !it.gained.is_empty() && it.cells.is_some());
    let (joint, apart): (Vec<_>, Vec<_>) = to_read.partition(|it| is_joint && it.can_be_joint());
    let (apart, joint) = futures::try_join!(read_each(apart, reader, strategy), read_jointly(joint, reader, strategy))?;
    Ok((apart && joint).then(|| updates.into_iter().map(|it| it.step).collect()))
}

/// Returns whether all could be read.
async fn read_each<'a>(
    updates: Vec<&mut Update<'a>>,
    reader: &Reader<'a>,
    strategy: &Strategy,
) -> Result<bool, QueryError> {
    let reads: Vec<_> = updates.into_iter().map(|update| read_one(update, reader, strategy)).collect();
    Ok(try_join_all(reads).await?.into_iter().all(|is_read| is_read))
}

async fn read_one<'a>(update: &mut Update<'a>, reader: &Reader<'a>, strategy: &Strategy) -> Result<bool, QueryError> {
    let plan = std::mem::take(&mut update.plan);
    let replies = match &update.cells {
        None => reader.read_unless_lost(plan, strategy).await?,
        Some(scan) => {
            let of_cells = reader.for_cells(scan);
            // Other summaries answer cells than the scan itself.
            let plan = if update.adds() { plan } else { of_cells.plan_with_live(&update.gained, false) };
            read_for(reader, &of_cells, plan).await?
        }
    };
    Ok(replies.map(|replies| update.step.replies = replies).is_some())
}

/// Reads all the groups of another reader's scan, on behalf of `reader`.
async fn read_for<'a>(
    reader: &Reader<'_>,
    other: &Reader<'a>,
    plan: ScanPlan<'a>,
) -> Result<Option<Replies>, QueryError> {
    let read = other.read_unless_lost(plan, &Strategy::whole(other.scan)).await;
    reader.add_reads_of(other);
    // The other reader's memory is released with it.
    read?.map(|replies| reader.reserve(replies.bytes()).map(|()| replies)).transpose()
}

/// Returns whether they could be read.
async fn read_jointly<'a>(
    mut updates: Vec<&mut Update<'a>>,
    reader: &Reader<'a>,
    strategy: &Strategy,
) -> Result<bool, QueryError> {
    let Some(key) = key_of_parts(&updates) else { return Ok(true) };
    let scan = Arc::new(scan_of_cells(reader.scan, key).expect("only such a scan is read jointly"));
    let replies = match read_for(reader, &reader.for_cells(&scan), joined(&updates)).await {
        Ok(Some(replies)) => replies,
        Ok(None) => return Ok(false),
        // By themselves the parts have fewer groups, and may go through a sieve.
        Err(QueryError::TooLarge(_)) => return Box::pin(read_each(updates, reader, strategy)).await,
        Err(error) => return Err(error),
    };
    let part = |update: &&mut Update| (update.interval(), update.cells.as_ref().unwrap_or(reader.scan).clone());
    let (parts, bytes, reserved) = (Vec::from_iter(updates.iter().map(part)), replies.bytes(), reader.reservation());
    let divide = move || {
        let cells = replies.merge_into(None, &scan, &reserved)?;
        let share = |(time, own): (Interval, Arc<Scan>)| {
            let selected = cells.cells_in(time);
            (!selected.is_empty()).then(|| Partial::of_cells(&own, (&cells, &scan), &selected))
        };
        Ok::<_, QueryError>(Vec::from_iter(parts.into_iter().map(share)))
    };
    let shares = reader.work(bytes, divide).await?;
    updates.iter_mut().zip(shares).for_each(|(update, share)| update.step.share = share);
    Ok(true)
}

/// For a row of one of the parts, a time within that part: its start or, in a part of cells, the cell's.
fn key_of_parts(updates: &[&mut Update]) -> Option<Expr> {
    let time = Expr::Column(Column { name: TIME.into(), kind: ColumnType::Timestamp });
    let key = |update: &Update| match update.cells.as_ref().map(|scan| &scan.output) {
        Some(Output::Groups { keys, .. }) => keys[0].clone(),
        _ => Expr::Literal(Value::Long(update.interval().from), ColumnType::Timestamp),
    };
    let branch = |update: &&mut Update| {
        (
            Filter::Range(time.clone(), Bound::Included(Value::Long(update.interval().from)), Bound::Unbounded),
            key(update),
        )
    };
    // Most rows are in the last part, so that is tried first.
    let (first, later) = updates.split_first()?;
    Some(Expr::Case(later.iter().rev().map(branch).collect(), Box::new(key(first))))
}

/// The live pieces of updates for different times. Those that differ only in their time become one.
fn joined<'a>(updates: &[&mut Update]) -> ScanPlan<'a> {
    let mut live = Vec::<LivePiece>::new();
    for piece in updates.iter().flat_map(|update| &update.plan.live) {
        match live.iter_mut().find(|it| it.shard == piece.shard && it.ticks == piece.ticks) {
            Some(alike) => alike.intervals = alike.intervals.union(&piece.intervals),
            None => live.push(piece.clone()),
        }
    }
    ScanPlan { live, ..ScanPlan::default() }
}

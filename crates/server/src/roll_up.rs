//! Keeps a roll-up to consecutive days that all have rows, and whose summaries can be built.
//!
//! Every day from a leaf's first to its last keeps the leaf's list of summaries for good. That must not happen to a day
//! without rows, which may be loaded after further summaries have been declared. The catalog knows a file's time too
//! roughly to tell those days, so the job looks at the rows. When leaves are rewritten it looks at the new cells, since a
//! deletion may have emptied a day, and the old spans may hide one that the catalog could no longer suspect in fewer spans.

use crate::{
    Server,
    job::{BuildError, JobContext, failed, largest_bytes},
    source::with_private_copy,
};
use baton_catalog::SegmentPiece;
use baton_scan::{Input, ScanError, visible_rows};
use baton_segment::Segment;
use baton_types::{
    Interval, Intervals, Level, Millis, QueryError, SegmentMeta,
    scan::{Aggregate, Precision},
    time::{DAY, HOUR, MINUTE},
};
use baton_wire::{CallError, Cut, LeafSource, SampleSource};
use std::collections::BTreeSet;

impl Server {
    /// Stores a leaf, and raw files with the rows that are not in it. Of raw rows, the leaf takes the first consecutive
    /// days that it can be built for, or a part of one, and `samples` are narrowed to those. The other rows stay raw, for the next job.
    pub(crate) async fn roll_up(
        &self,
        run: &JobContext,
        summaries: &[LeafSource],
        spans: &Intervals,
        stay_raw: &[SegmentPiece],
        samples: &mut [SampleSource],
    ) -> Result<Vec<SegmentMeta>, CallError> {
        // All summaries of raw rows are built from the same pieces.
        let pieces = summaries.first().map_or(&[][..], |source| &source.inputs);
        let inputs = run.opened.inputs(pieces);
        let is_raw = |input: &Input| input.segment.sections()[input.section].summary().is_none();
        let are_raw = !inputs.is_empty() && inputs.iter().all(is_raw);
        let mut days = if are_raw { self.filled_days(run, &inputs, spans).await? } else { Intervals::default() };
        if are_raw && days.is_empty() && may_divide_days(run, summaries) {
            days = spans.widen(&Level::Day.grain());
        }
        let mut stay_raw = stay_raw.to_vec();
        let leaf = if days.is_empty() {
            match self.build_leaf(run, summaries, spans).await? {
                Some(leaf) => Some(self.without_empty_days(run, leaf, spans).await?),
                None => None,
            }
        } else {
            let (taken, leaf) = self.first_leaf_in(run, &days, summaries, spans).await?;
            samples.iter_mut().for_each(|sample| sample.inputs = within(&sample.inputs, &taken));
            if taken != days {
                stay_raw.extend(within(pieces, &days.subtract(&taken)));
            }
            leaf
        };
        let mut files = if stay_raw.is_empty() { Vec::new() } else { self.compact(run, &stay_raw, Cut::Time).await? };
        files.extend(self.store(run.read_at, leaf.into_iter().collect()).await?);
        Ok(files)
    }

    /// Stores a leaf for each part that has cells.
    pub(crate) async fn split_leaf(
        &self,
        run: &JobContext,
        parts: &[(Vec<LeafSource>, Intervals)],
    ) -> Result<Vec<SegmentMeta>, CallError> {
        let mut files = Vec::new();
        for (summaries, spans) in parts {
            files.extend(self.roll_up(run, summaries, spans, &[], &mut []).await?);
        }
        Ok(files)
    }

    /// The leaf, with its `spans` cut to the days that have cells.
    async fn without_empty_days(
        &self,
        run: &JobContext,
        leaf: Segment,
        spans: &Intervals,
    ) -> Result<Segment, CallError> {
        let sections: Vec<_> = (0..leaf.sections().len()).map(|section| Input::whole(leaf.clone(), section)).collect();
        let filled = spans.intersect(&self.filled_days(run, &sections, spans).await?);
        if filled.is_empty() || filled == *spans {
            return Ok(leaf);
        }
        self.repack(run, sections, leaf.decoded_bytes(), filled.coarsen(SegmentMeta::MAX_SPANS)).await
    }

    /// The days in which the inputs have rows or cells. None are named if `spans` lie within one day.
    async fn filled_days(&self, run: &JobContext, inputs: &[Input], spans: &Intervals) -> Result<Intervals, CallError> {
        if spans.widen(&Level::Day.grain()).hull().length() <= DAY {
            return Ok(Intervals::default());
        }
        let rows = inputs.iter().map(|input| input.segment.sections()[input.section].rows()).max().unwrap_or(0);
        let memory = largest_bytes(inputs) + (rows * size_of::<u32>()) as u64;
        self.scan_step(run, memory, inputs, days_with_rows).await?.map_err(failed)
    }

    /// The first consecutive days whose leaf can be built, with that leaf. Days for which it fails are halved, so that one
    /// day's rows hold up no other day. If it fails for each day, the error is that of the last.
    async fn first_leaf_in(
        &self,
        run: &JobContext,
        days: &Intervals,
        summaries: &[LeafSource],
        spans: &Intervals,
    ) -> Result<(Intervals, Option<Segment>), CallError> {
        let mut untried: Vec<_> = days.as_slice().iter().rev().copied().collect();
        loop {
            let next = untried.pop().expect("the last failure returns");
            let built = match self.leaf_within(run, next, summaries, spans).await {
                Err(BuildError::TooLarge(error)) if next.length() <= DAY && may_divide_days(run, summaries) => {
                    self.first_leaf_of_day(run, next, summaries, spans).await.and_then(|found| found.ok_or(error))
                }
                built => built.map(|leaf| (next, leaf)).map_err(CallError::from),
            };
            match built {
                Ok((taken, leaf)) => return Ok((taken.into(), leaf)),
                Err(busy @ CallError::Query(QueryError::Overloaded(_))) => return Err(busy),
                Err(_) if next.length() > DAY => untried.extend(halves(next, DAY).into_iter().rev()),
                Err(error) if untried.is_empty() => return Err(error),
                Err(_) => {}
            }
        }
    }

    /// The first part of a day that has rows and whose leaf fits the job's memory, as that of the whole day does not. `None`
    /// if the first minute with rows is too much.
    async fn first_leaf_of_day(
        &self,
        run: &JobContext,
        mut too_large: Interval,
        summaries: &[LeafSource],
        spans: &Intervals,
    ) -> Result<Option<(Interval, Option<Segment>)>, CallError> {
        while let Some(unit) = [HOUR, MINUTE].into_iter().find(|unit| too_large.length() > *unit) {
            let [first, second] = halves(too_large, unit);
            too_large = match self.leaf_within(run, first, summaries, spans).await {
                Ok(None) => second,
                Ok(leaf) => return Ok(Some((first, leaf))),
                Err(BuildError::TooLarge(_)) => first,
                Err(BuildError::Other(error)) => return Err(error),
            };
        }
        Ok(None)
    }

    async fn leaf_within(
        &self,
        run: &JobContext,
        time: Interval,
        summaries: &[LeafSource],
        spans: &Intervals,
    ) -> Result<Option<Segment>, BuildError> {
        let time = Intervals::from(time);
        let narrowed = |it: &LeafSource| LeafSource { summary: it.summary.clone(), inputs: within(&it.inputs, &time) };
        let sources: Vec<_> = summaries.iter().map(narrowed).collect();
        self.build_leaf(run, &sources, &spans.intersect(&time)).await
    }
}

/// Whether a day may be rolled up in parts. A fine sketch of quantiles can take more memory than the values that it counts.
fn may_divide_days(run: &JobContext, summaries: &[LeafSource]) -> bool {
    run.precision == Precision::Fine
        && summaries.iter().flat_map(|it| it.summary.aggregates()).any(Aggregate::is_quantile)
}

/// Cuts an interval of two or more whole `unit`s between two of them.
fn halves(time: Interval, unit: Millis) -> [Interval; 2] {
    let middle = time.from + time.length() / unit / 2 * unit;
    [Interval::new(time.from, middle), Interval::new(middle, time.to)]
}

fn within(pieces: &[SegmentPiece], time: &Intervals) -> Vec<SegmentPiece> {
    pieces.iter().map(|piece| SegmentPiece { intervals: piece.intervals.intersect(time), ..piece.clone() }).collect()
}

/// The whole days in which the inputs have visible rows.
fn days_with_rows(inputs: &[Input]) -> Result<Intervals, ScanError> {
    let mut days = BTreeSet::new();
    for input in inputs.iter().map(with_private_copy) {
        let section = &input.segment.sections()[input.section];
        let times = section.times()?;
        let mut last = None;
        let mut note = |row: usize| {
            let day = times.get(row).map(|time| time.div_euclid(DAY));
            if std::mem::replace(&mut last, day) != day {
                days.extend(day);
            }
        };
        match visible_rows(&input)? {
            Some(rows) => rows.into_iter().for_each(|row| note(row as usize)),
            None => (0..section.rows()).for_each(note),
        }
    }
    Ok(days.into_iter().map(|day| Interval::new(day * DAY, (day + 1) * DAY)).collect())
}

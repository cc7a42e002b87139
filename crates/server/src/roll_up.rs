//! Keeps a roll-up to consecutive days that all have rows, and whose summaries can be built.
//!
//! Every day from a leaf's first to its last keeps the leaf's list of summaries for good. That must not happen to a day
//! without rows, which may be loaded after further summaries have been declared. The catalog knows a file's time too
//! roughly to tell those days, so the job looks at the rows. When leaves are rewritten it looks at the new cells, since a
//! deletion may have emptied a day, and the old spans may hide one that the catalog could no longer suspect in fewer spans.

use crate::{
    Server,
    compact::{keys_at, keys_from},
    job::{BuildError, JobContext, failed, largest_bytes},
    source::with_private_copy,
};
use baton_catalog::SegmentPiece;
use baton_scan::{Input, ScanError, visible_rows};
use baton_segment::Segment;
use baton_types::{
    Column, HiddenRows, Interval, Intervals, Level, Millis, QueryError, SegmentMeta, TIME,
    scan::{Expr, Filter, Function, Precision},
    time::{DAY, HOUR},
};
use baton_wire::{CallError, Cut, LeafSource, SampleSource};
use std::collections::BTreeSet;

/// A day is halved at most this often, which is enough to come down to a single row.
const MAX_HALVINGS: usize = 64;
/// The key at which a part is halved is chosen from so many rows of each input.
const SAMPLES_AN_INPUT: usize = 256;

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
            samples.iter_mut().for_each(|sample| sample.inputs = taken.of(&sample.inputs));
            stay_raw.extend(taken.rest_of(pieces, &days));
            leaf
        };
        let mut files =
            if stay_raw.is_empty() { Vec::new() } else { self.compact(run, &stay_raw, Cut::Time, None).await? };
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
        self.scan_step(run, selecting_bytes(inputs), inputs, days_with_rows).await?.map_err(failed)
    }

    /// The first consecutive days whose leaf can be built, with that leaf. Days for which it fails are halved, so that one
    /// day's rows hold up no other day. If it fails for each day, the error is that of the last.
    async fn first_leaf_in(
        &self,
        run: &JobContext,
        days: &Intervals,
        summaries: &[LeafSource],
        spans: &Intervals,
    ) -> Result<(Part, Option<Segment>), CallError> {
        let mut untried: Vec<_> = days.as_slice().iter().rev().copied().collect();
        loop {
            let next = untried.pop().expect("the last failure returns");
            let built = match self.leaf_within(run, &next.into(), summaries, spans).await {
                Err(BuildError::TooLarge(error)) if next.length() <= DAY && may_divide_days(run, summaries) => {
                    self.first_leaf_of_day(run, next, summaries, spans).await.and_then(|found| found.ok_or(error))
                }
                built => built.map(|leaf| (next.into(), leaf)).map_err(CallError::from),
            };
            match built {
                Ok(found) => return Ok(found),
                Err(busy @ CallError::Query(QueryError::Overloaded(_))) => return Err(busy),
                Err(_) if next.length() > DAY => untried.extend(halves(next, DAY).into_iter().rev()),
                Err(error) if untried.is_empty() => return Err(error),
                Err(_) => {}
            }
        }
    }

    /// The first part of a day that has rows and whose leaf fits the job's memory, as that of the whole day does not. `None`
    /// if no part is small enough.
    async fn first_leaf_of_day(
        &self,
        run: &JobContext,
        day: Interval,
        summaries: &[LeafSource],
        spans: &Intervals,
    ) -> Result<Option<(Part, Option<Segment>)>, CallError> {
        let mut too_large = Part::from(spans.intersect(&day.into()).widen(&Level::Hour.grain()).hull());
        for _ in 0..MAX_HALVINGS {
            let Some([first, second]) = self.halve(run, &too_large, summaries).await? else { break };
            too_large = match self.leaf_within(run, &first, summaries, spans).await {
                Ok(None) => second,
                Ok(leaf) => return Ok(Some((first, leaf))),
                Err(BuildError::TooLarge(_)) => first,
                Err(BuildError::Other(error)) => return Err(error),
            };
        }
        Ok(None)
    }

    /// Divides a part between two hours, or else between two keys, so that each half has only some of the cells. The last
    /// resort is to divide the cells' own rows, by their values or their times.
    async fn halve(
        &self,
        run: &JobContext,
        part: &Part,
        summaries: &[LeafSource],
    ) -> Result<Option<[Part; 2]>, CallError> {
        if part.time.length() > HOUR {
            return Ok(Some(halves(part.time, HOUR).map(Part::from)));
        }
        let mut columns = Vec::new();
        let mut add = |input: &Expr| {
            let column = input.as_column().filter(|it| !columns.contains(*it)).cloned();
            columns.extend(column);
        };
        let keys = summaries.iter().filter(|it| has_large_cells(it)).flat_map(|it| it.summary.keys());
        keys.for_each(|key| key.for_each_input(&mut add));
        summaries.iter().for_each(|it| it.summary.for_each_input(&mut add));
        columns.extend(run.spec.column(TIME).cloned());
        let inputs = run.opened.inputs(&part.of(&summaries[0].inputs));
        let find = move |inputs: &[Input]| upper_half(inputs, &columns);
        let upper = self.scan_step(run, selecting_bytes(&inputs), &inputs, find).await?.map_err(failed)?;
        let narrowed = |filter| Part { time: part.time, keys: [&part.keys[..], &[filter]].concat() };
        Ok(upper.map(|upper| [Filter::Not(Box::new(upper.clone())), upper].map(narrowed)))
    }

    async fn leaf_within(
        &self,
        run: &JobContext,
        part: &Part,
        summaries: &[LeafSource],
        spans: &Intervals,
    ) -> Result<Option<Segment>, BuildError> {
        let narrowed = |it: &LeafSource| LeafSource { summary: it.summary.clone(), inputs: part.of(&it.inputs) };
        let sources: Vec<_> = summaries.iter().map(narrowed).collect();
        self.build_leaf(run, &sources, &spans.intersect(&part.time.into())).await
    }
}

/// The raw rows that one leaf is built from: those in `time` that pass all of `keys`.
struct Part {
    time: Interval,
    keys: Vec<Filter>,
}

impl From<Interval> for Part {
    fn from(time: Interval) -> Self {
        Self { time, keys: Vec::new() }
    }
}

impl Part {
    fn of(&self, pieces: &[SegmentPiece]) -> Vec<SegmentPiece> {
        let mut pieces = within(pieces, &self.time.into());
        pieces.iter_mut().for_each(|piece| piece.hidden.extend(self.keys.iter().map(HiddenRows::all_but)));
        pieces
    }

    /// The pieces' rows in `days` that are not in [`Self::of`].
    fn rest_of(&self, pieces: &[SegmentPiece], days: &Intervals) -> Vec<SegmentPiece> {
        let other_time = days.subtract(&self.time.into());
        let mut rest = if other_time.is_empty() { Vec::new() } else { within(pieces, &other_time) };
        if !self.keys.is_empty() {
            let other_keys = Filter::Not(Box::new(Filter::All(self.keys.clone())));
            rest.extend(Self { time: self.time, keys: vec![other_keys] }.of(pieces));
        }
        rest
    }
}

fn has_large_cells(source: &LeafSource) -> bool {
    source.summary.aggregates().iter().any(|it| it.is_quantile() || matches!(it.function, Function::Sketch(..)))
}

/// The memory for finding the visible rows of one input at a time.
fn selecting_bytes(inputs: &[Input]) -> u64 {
    let rows = inputs.iter().map(|input| input.segment.sections()[input.section].rows()).max().unwrap_or(0);
    largest_bytes(inputs) + (rows * size_of::<u32>()) as u64
}

/// A condition that about half of the visible rows pass. It is on the first of the `columns` in which a sample of them differs.
fn upper_half(inputs: &[Input], columns: &[Column]) -> Result<Option<Filter>, ScanError> {
    let mut samples = vec![Vec::new(); columns.len()];
    for input in inputs.iter().map(with_private_copy) {
        let section = &input.segment.sections()[input.section];
        let rows = visible_rows(&input)?.unwrap_or_else(|| (0..section.rows() as u32).collect());
        let sampled = rows.iter().step_by(rows.len().div_ceil(SAMPLES_AN_INPUT).max(1)).map(|&row| row as usize);
        for (column, sample) in columns.iter().zip(&mut samples) {
            sample.extend(keys_at(&input, column, sampled.clone())?);
        }
    }
    Ok(columns.iter().zip(samples).find_map(|(column, mut sample)| {
        sample.sort();
        // Memory goes by the number of cells, so a frequent key counts only once.
        sample.dedup();
        (sample.len() > 1).then(|| keys_from(column, &sample[sample.len() / 2]))
    }))
}

/// Whether a day may be rolled up in parts. A theta sketch, or a fine one of quantiles, can take more memory than the values that it counts.
fn may_divide_days(run: &JobContext, summaries: &[LeafSource]) -> bool {
    run.precision != Precision::Coarse && summaries.iter().any(has_large_cells)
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

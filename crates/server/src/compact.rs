//! Rewrites raw rows within the job's memory, however many and however long they are.
//!
//! The rows are written a slice at a time, each under a reservation of its own. How large a slice will come out is only
//! a guess, so the writer gives up when it passes the reservation, and the slice is tried again with more, or in halves.

use crate::{
    Server,
    job::{JobContext, failed},
    source::with_private_copy,
};
use baton_catalog::SegmentPiece;
use baton_scan::{Input, ScanError, visible_rows};
use baton_segment::{Error, Rows, Segment, Split};
use baton_types::{
    Clustering, Column, Division, FileLimits, HiddenRows, Interval, Level, Millis, SegmentMeta, TableSpec, Value,
    scan::{Expr, Filter},
};
use baton_wire::{CallError, Cut};
use std::{
    ops::{Bound, Range},
    sync::Arc,
};

/// Scattered rows are split at no more than this many starts of months. Rows from further back stay together.
const MAX_EDGES: usize = 36;
/// Rows are expected to grow by at most this factor when they are sorted together.
const EXPECTED_GROWTH: f64 = 1.25;
/// A slice gets at least this much memory, which spares small merges a second try.
const MIN_SLICE_BYTES: u64 = 16 << 20;
/// A shard starts at a prefix of at most this length, or the sample of a column of long strings would be huge.
const SHARD_PREFIX_BYTES: usize = 256;

/// The visible rows of one input.
struct Selected {
    segment: Segment,
    section: usize,
    /// The numbers of the visible rows, or `None` if all rows are visible.
    rows: Option<Vec<u32>>,
    count: u64,
}

/// The rows to be written, numbered through the inputs.
pub(crate) struct Selection {
    inputs: Vec<Selected>,
    /// From the inputs' first time to their last.
    hull: Interval,
}

impl Server {
    /// Writes the visible rows of the pieces as new segments, cut as `cut` and `division` say, and stores them in deep storage.
    pub(crate) async fn compact(
        &self,
        run: &JobContext,
        pieces: &[SegmentPiece],
        cut: Cut,
        division: Option<Division>,
    ) -> Result<Vec<SegmentMeta>, CallError> {
        let (spec, inputs) = (&run.spec, run.opened.inputs(pieces));
        let (rows, bytes) = sizes(&inputs).fold((0, 0), |sum, (rows, bytes)| (sum.0 + rows, sum.1 + bytes));
        let selecting = memory_to_select(&inputs);

        let mut filters = vec![Filter::TRUE];
        if let Some(key) = spec.sort_by.first().and_then(|name| spec.column(name)).filter(|_| cut == Cut::Key) {
            let (key, inputs, file_rows) = (key.clone(), inputs.clone(), run.limits.rows_like(rows, bytes));
            filters = self.step(run, selecting, move || shards(key, &inputs, file_rows)).await?.0.map_err(failed)?;
        }
        let mut files = Vec::new();
        for shard in filters {
            let mut inputs = inputs.clone();
            if !shard.is_true() {
                let others = HiddenRows::all_but(&shard);
                inputs.iter_mut().for_each(|input| input.hidden.push(others.clone()));
            }
            let selection = self.scan_step(run, selecting, &inputs, Selection::of).await?.map_err(failed)?;
            let split = Split { division: division.clone(), ..self.split_for(&selection, cut) };
            files.extend(self.write_split(run, spec, Arc::new(selection), (cut, split), |_| ()).await?);
        }
        Ok(files)
    }

    /// Writes the visible rows of the pieces as a clustered copy, and stores that in deep storage.
    pub(crate) async fn cluster(
        &self,
        run: &JobContext,
        pieces: &[SegmentPiece],
        clustering: &Clustering,
    ) -> Result<Vec<SegmentMeta>, CallError> {
        let inputs = run.opened.inputs(pieces);
        let selection =
            self.scan_step(run, memory_to_select(&inputs), &inputs, Selection::of).await?.map_err(failed)?;
        let split = Split { time_buckets: false, clustering: Some(clustering.clone()), ..Split::default() };
        self.write_split(run, &run.spec, Arc::new(selection), (Cut::Nowhere, split), |_| ()).await
    }

    /// Stores the selected rows in the layout of `spec`, and shows each file to `written`.
    pub(crate) async fn write_slices(
        &self,
        run: &JobContext,
        spec: &Arc<TableSpec>,
        selection: Arc<Selection>,
        cut: Cut,
        written: impl FnMut(&Segment),
    ) -> Result<Vec<SegmentMeta>, CallError> {
        let split = self.split_for(&selection, cut);
        self.write_split(run, spec, selection, (cut, split), written).await
    }

    fn split_for(&self, selection: &Selection, cut: Cut) -> Split {
        let has_edges = cut == Cut::Months && selection.hull.from <= selection.hull.to;
        let edges = if has_edges { month_edges(selection.hull, self.env.now()) } else { Vec::new() };
        Split { edges, time_buckets: cut != Cut::Nowhere, ..Split::default() }
    }

    /// As [`Self::write_slices`], for any `split`. If that has a division, each file records its shard.
    pub(crate) async fn write_split(
        &self,
        run: &JobContext,
        spec: &Arc<TableSpec>,
        selection: Arc<Selection>,
        (cut, split): (Cut, Split),
        mut written: impl FnMut(&Segment),
    ) -> Result<Vec<SegmentMeta>, CallError> {
        let all = 0..selection.inputs.iter().map(|input| input.count).sum();
        if all.is_empty() {
            return Ok(Vec::new());
        }
        // `slices` is a stack, so the slices are pushed in reverse to be written in order.
        let count = selection.expected(&all).writing_memory().div_ceil(run.memory);
        let mut slices: Vec<_> = cut_evenly(all, count).rev().collect();
        let (mut files, mut outgrew_guess) = (Vec::new(), false);
        while let Some(slice) = slices.pop() {
            let guess = selection.expected(&slice).writing_memory().max(MIN_SLICE_BYTES);
            let memory = if outgrew_guess { run.memory } else { guess.min(run.memory) };
            let (selected, rows) = (selection.clone(), slice.clone());
            let (spec, limits, split) = (spec.clone(), run.limits, split.clone());
            let write = move || {
                let division = split.division.clone();
                let segments = selected.write(&spec, rows, limits, cut, split, memory)?;
                let shard = |segment: &Segment| division.as_ref().map_or(Ok(None), |it| segment.tenant_range(it));
                Ok((segments.iter().map(shard).collect::<Result<Vec<_>, Error>>()?, segments))
            };
            match self.step(run, memory, write).await? {
                (Ok((shards, segments)), _until_stored) => {
                    segments.iter().for_each(&mut written);
                    let stored = self.store(run.read_at, segments).await?;
                    files.extend(stored.into_iter().zip(shards).map(|(file, tenants)| SegmentMeta { tenants, ..file }));
                }
                (Err(Error::TooLarge), _) if memory < run.memory => {
                    outgrew_guess = true;
                    slices.push(slice);
                }
                (Err(Error::TooLarge), _) => slices.extend(cut_evenly(slice, 2).rev()),
                (Err(error), _) => return Err(failed(error)),
            }
        }
        Ok(files)
    }
}

/// Each input's rows and decoded bytes.
fn sizes(inputs: &[Input]) -> impl Iterator<Item = (u64, u64)> {
    inputs.iter().map(|it| (it.segment.sections()[it.section].rows() as u64, it.segment.decoded_bytes()))
}

/// Finding the visible rows takes a copy of one input at a time, and a number for each row.
pub(crate) fn memory_to_select(inputs: &[Input]) -> u64 {
    let rows: u64 = sizes(inputs).map(|(rows, _)| rows).sum();
    sizes(inputs).map(|(_, bytes)| bytes).max().unwrap_or(0) + rows * size_of::<u32>() as u64
}

/// Cuts the rows into `count` even ranges, or into fewer if there are not so many rows.
fn cut_evenly(rows: Range<u64>, count: u64) -> impl DoubleEndedIterator<Item = Range<u64>> {
    let length = rows.end - rows.start;
    let count = count.clamp(1, length);
    (0..count).map(move |i| rows.start + length * i / count..rows.start + length * (i + 1) / count)
}

impl Selection {
    pub(crate) fn of(inputs: &[Input]) -> Result<Self, ScanError> {
        let mut selection = Self { inputs: Vec::new(), hull: Interval::new(Millis::MAX, Millis::MIN) };
        for input in inputs {
            let view = with_private_copy(input);
            let (section, rows) = (&view.segment.sections()[view.section], visible_rows(&view)?);
            let (times, count) = (section.times()?, rows.as_ref().map_or(section.rows(), Vec::len) as u64);
            selection.hull = Interval::new(selection.hull.from.min(times.min()), selection.hull.to.max(times.max()));
            selection.inputs.push(Selected { segment: input.segment.clone(), section: input.section, rows, count });
        }
        Ok(selection)
    }

    /// Each input that has some of the slice, and which of its selected rows those are.
    fn input_ranges(&self, slice: &Range<u64>) -> impl Iterator<Item = (&Selected, Range<u64>)> {
        let mut end = 0;
        self.inputs.iter().filter_map(move |input| {
            let start = end;
            end += input.count;
            let (from, to) = (slice.start.max(start), slice.end.min(end));
            (from < to).then(|| (input, from - start..to - start))
        })
    }

    /// The slice's share of its inputs' decoded bytes.
    fn bytes(&self, slice: &Range<u64>) -> u64 {
        let share = |(input, rows): (&Selected, Range<u64>)| {
            let all_rows = input.segment.sections()[input.section].rows();
            input.segment.decoded_bytes() as f64 * (rows.end - rows.start) as f64 / all_rows as f64
        };
        self.input_ranges(slice).map(share).sum::<f64>() as u64
    }

    /// A guess at the rows and bytes that the slice will have once it is written.
    fn expected(&self, slice: &Range<u64>) -> FileLimits {
        FileLimits { rows: slice.end - slice.start, bytes: (self.bytes(slice) as f64 * EXPECTED_GROWTH) as u64 }
    }

    /// Writes one slice as segments. Fails with [`Error::TooLarge`] if that takes more than `memory`, or a file comes
    /// out well over its limit. A single row is always written.
    fn write(
        &self,
        spec: &TableSpec,
        slice: Range<u64>,
        limits: FileLimits,
        cut: Cut,
        split: Split,
        memory: u64,
    ) -> Result<Vec<Segment>, Error> {
        let mut rows = if cut == Cut::Seal { Rows::with_offsets(spec) } else { Rows::new(spec) };
        for (input, range) in self.input_ranges(&slice) {
            let selected = match &input.rows {
                Some(rows) => Some(rows[range.start as usize..range.end as usize].to_vec()),
                None if range == (0..input.count) => None,
                None => Some((range.start as u32..range.end as u32).collect()),
            };
            rows.push_section(&input.segment, input.section, selected)?;
        }
        let count = rows.len() as u64;
        if count > 1 {
            rows.limit_output(FileLimits::writable_bytes(count, memory));
        }
        let most_rows = limits.rows_like(count, self.bytes(&slice)) as usize;
        let files = rows.write(&Split { most_rows, ..split })?;
        let largest = (limits.bytes as f64 * EXPECTED_GROWTH) as u64;
        if files.iter().any(|file| file.decoded_bytes() > largest && file.sections()[0].rows() > 1) {
            return Err(Error::TooLarge);
        }
        Ok(files)
    }
}

/// The starts of the latest months in `hull`.
fn month_edges(hull: Interval, now: Millis) -> Vec<Millis> {
    let grain = Level::Month.grain();
    let newest = grain.bucket(hull.to.min(now)).to;
    let back = std::iter::successors(Some(newest), |edge| Some(grain.floor(edge - 1)));
    let mut edges: Vec<_> = back.take_while(|edge| *edge > hull.from).take(MAX_EDGES).collect();
    edges.reverse();
    edges
}

fn shortened(value: Value) -> Value {
    match value {
        Value::String(text) => Value::String(text[..text.floor_char_boundary(SHARD_PREFIX_BYTES)].to_owned()),
        other => other,
    }
}

/// The values of `key` in some of the input's rows, as far as they are needed to start a range of keys.
pub(crate) fn keys_at(input: &Input, key: &Column, rows: impl Iterator<Item = usize>) -> Result<Vec<Value>, Error> {
    let column = input.segment.sections()[input.section].column(&key.name)?;
    Ok(rows.map(|row| column.and_then(|it| Some(shortened(it.value(it.get(row)?)))).unwrap_or(Value::Null)).collect())
}

pub(crate) fn keys_from(key: &Column, start: &Value) -> Filter {
    Filter::Range(Expr::Column(key.clone()), Bound::Included(start.clone()), Bound::Unbounded)
}

/// Divides the values of `key` into ranges, as filters of which each row passes exactly one. Each range fills about
/// nine tenths of a file. Nulls go into the first.
fn shards(key: Column, inputs: &[Input], file_rows: u64) -> Result<Vec<Filter>, Error> {
    /// With this many sampled keys for each file, a shard is seldom over 5% larger than it was meant to be.
    const SAMPLES_A_FILE: usize = 2_048;
    let step = (file_rows as usize / SAMPLES_A_FILE).max(1);
    let mut sample = Vec::new();
    for input in inputs.iter().map(with_private_copy) {
        let rows = input.segment.sections()[input.section].rows();
        sample.extend(keys_at(&input, &key, (0..rows).step_by(step))?);
    }
    sample.sort();
    let share = (file_rows as usize * 9 / 10 / step).max(1);
    let mut starts: Vec<_> = sample.into_iter().step_by(share).skip(1).filter(|start| *start != Value::Null).collect();
    starts.dedup();
    let from = |start: &Value| keys_from(&key, start);
    let shard = |i: usize| {
        let below = starts.get(i).map(|next| Filter::Not(Box::new(from(next))));
        Filter::All(starts[..i].last().map(from).into_iter().chain(below).collect())
    };
    Ok((0..=starts.len()).map(shard).collect())
}

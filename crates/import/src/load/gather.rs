//! Buffers one load worker's rows, writes them as segments, and uploads those.

use super::plan::LoadPlan;
use anyhow::ensure;
use arrow_array::RecordBatch;
use baton_decode::{Outcome, Record, Shaper};
use baton_segment::{Rows, Segment, Split};
use baton_types::{FileLimits, Format, Interval, Level, TableSpec};
use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering},
};

/// Segments up to this size are uploaded concurrently, since most of their upload time is spent waiting for commits.
/// Decades of sparse data make hundreds of them, one for each month.
const SMALL_FILE_BYTES: u64 = 1 << 20;
/// The same for the segments of rows that were cut by shard, which are always many.
const SMALL_SHARD_BYTES: u64 = 32 << 20;

/// Uploads some segments concurrently, and waits for all of them.
type Upload = Box<dyn Fn(Vec<Segment>) -> anyhow::Result<()> + Send + Sync>;

/// What the workers of one load share.
pub struct LoadContext {
    pub spec: Arc<TableSpec>,
    pub cluster_format: Format,
    pub plan: LoadPlan,
    pub split: Split,
    /// The most decoded bytes that the cluster takes in one file.
    pub file_bytes: u64,
    pub upload: Upload,
    /// Set when the load has failed, so that the other workers stop.
    pub abandoned: AtomicBool,
    /// The number of records that gave no row.
    pub filtered: AtomicU64,
}

impl LoadContext {
    /// Counts a record that gave no row. A rejected record is an error, which fails the load.
    fn count(&self, outcome: Outcome) -> anyhow::Result<()> {
        if outcome == Outcome::Filtered {
            self.filtered.fetch_add(1, Ordering::Relaxed);
        }
        Ok(outcome.into_result()?)
    }
}

/// Splits rows at the start of every month, so that a month's summaries and its expiry concern whole segments.
pub fn by_month() -> Split {
    let month = Level::Month.grain();
    let starts = std::iter::successors(Some(Interval::ALL.from), |&start| Some(month.bucket(start).to));
    Split { edges: starts.take_while(|&start| start < Interval::ALL.to).collect(), ..Split::default() }
}

/// One worker's buffer of rows that have not been written yet.
pub struct Gatherer<'a> {
    context: &'a LoadContext,
    rows: Rows,
    shaper: Shaper,
    /// How many rows there were when their memory was last measured.
    measured: usize,
}

impl<'a> Gatherer<'a> {
    pub fn new(context: &'a LoadContext) -> anyhow::Result<Self> {
        let rows = Rows::new(&context.spec);
        Ok(Self {
            context,
            shaper: Shaper::for_loads(&context.spec, &rows, context.cluster_format)?,
            rows,
            measured: 0,
        })
    }

    pub fn spec(&self) -> &Arc<TableSpec> {
        &self.context.spec
    }

    /// See [`Rows::begin_part`].
    pub fn begin_run(&mut self, number: usize) {
        self.rows.begin_part(number as u32);
    }

    pub fn push_json(&mut self, event: &[u8]) -> anyhow::Result<()> {
        let mut outcome = Outcome::Filtered;
        self.shaper.push_buffered(&mut self.rows, &[Record::of(event)], |_, only| outcome = only);
        self.context.count(outcome)
    }

    /// Shapes each of the batch's rows as a record. `first_row` is the number of the file's rows before this batch, for
    /// error messages.
    pub fn push_records(&mut self, batch: &RecordBatch, first_row: u64) -> anyhow::Result<()> {
        let mut failure = None;
        self.shaper.push_batch(&mut self.rows, batch, |position, outcome| {
            if let Err(error) = self.context.count(outcome) {
                failure.get_or_insert_with(|| error.context(format!("row {}", first_row + position as u64 + 1)));
            }
        })?;
        failure.map_or(Ok(()), Err)
    }

    pub fn push_batch(&mut self, batch: &RecordBatch) -> anyhow::Result<()> {
        self.shaper.flush(&mut self.rows);
        Ok(self.rows.push_batch(batch)?)
    }

    pub fn write_if_full(&mut self) -> anyhow::Result<()> {
        if self.rows.len() < self.measured + 64 {
            return Ok(());
        }
        self.measured = self.rows.len();
        ensure!(!self.context.abandoned.load(Ordering::Relaxed), "the load was abandoned");
        let full = self.rows.len() >= self.context.plan.most_rows || self.rows.memory() >= self.context.plan.most_bytes;
        if full { self.write() } else { Ok(()) }
    }

    /// The rows are cut by shard only if they are enough for that in each of their months. Otherwise the servers cut them later.
    fn split(&self) -> anyhow::Result<Split> {
        let mut split = self.context.split.clone();
        if let Some(division) = &split.division {
            let Interval { from, to } = self.rows.time_hull()?;
            let months = 1 + split.edges.iter().filter(|edge| (from + 1..to).contains(edge)).count() as u64;
            if (self.rows.len() as u64) < months * FileLimits::DEFAULT.rows_worth_cutting(division.shards().into()) {
                split.division = None;
            }
        }
        Ok(split)
    }

    pub fn write(&mut self) -> anyhow::Result<()> {
        self.shaper.flush(&mut self.rows);
        let split = self.split()?;
        let mut files = self.rows.write(&split)?;
        self.rows.clear();
        self.measured = 0;
        let small_bytes = if split.division.is_some() { SMALL_SHARD_BYTES } else { SMALL_FILE_BYTES };
        let is_small = |file: &mut Segment| file.decoded_bytes() <= small_bytes.min(self.context.file_bytes);
        (self.context.upload)(files.extract_if(.., is_small).collect())?;
        files.reverse();
        while let Some(file) = files.pop() {
            let (rows, bytes) = (file.sections()[0].rows() as u64, file.decoded_bytes());
            if bytes <= self.context.file_bytes || rows == 1 {
                (self.context.upload)(vec![file])?;
                continue;
            }
            // A tenth is left free, since rows differ in length.
            let limits = FileLimits { rows: rows - 1, bytes: self.context.file_bytes / 10 * 9 };
            let split = Split { most_rows: limits.rows_like(rows, bytes) as usize, ..Split::default() };
            self.rows.push_section(&file, 0, None)?;
            files.extend(self.rows.write(&split)?.into_iter().rev());
            self.rows.clear();
        }
        Ok(())
    }
}

//! Divides a load's input among workers, so that each segment gets consecutive rows and memory stays bounded.

use baton_types::{ColumnType, Millis, TableSpec};
use std::ops::Range;

/// The most rows in a segment. Larger segments share their dictionaries among more rows, and make fewer pieces for a
/// long query.
const MAX_SEGMENT_ROWS: u64 = 8 << 20;
/// The lowest target for a segment's rows. Below it, more parallelism is not worth having more segments.
const MIN_TARGET_ROWS: u64 = 500_000;
/// What sorting and encoding need for each row, beside the row itself.
const WRITING_BYTES: u64 = 60;

/// A range of one input file, which is the smallest unit of work for a worker.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Slice {
    pub input: usize,
    /// For Parquet, a range of row groups. For text, a range of bytes, to which belong the lines that start in it.
    pub range: Range<u64>,
    /// The number of rows, which is exact for Parquet and an estimate for text.
    pub rows: u64,
    /// The slice's size in the file, which is its share of the progress bar.
    pub bytes: u64,
    /// The start of the month that it begins in, if known.
    pub month: Option<Millis>,
}

#[derive(Debug)]
pub struct LoadPlan {
    /// Lists of consecutive slices. Each list becomes one segment, unless it spans months or has more rows than
    /// estimated.
    pub runs: Vec<Vec<Slice>>,
    pub workers: usize,
    /// A worker writes what it has when it has this many rows, or when they take this much memory.
    pub most_rows: usize,
    pub most_bytes: usize,
}

impl LoadPlan {
    /// The limits for a lone worker that is given its slices.
    pub fn of_one_worker(spec: &TableSpec, memory: usize) -> Self {
        plan(&[], spec, 1, memory)
    }
}

pub fn plan(slices: &[Slice], spec: &TableSpec, cores: usize, memory: usize) -> LoadPlan {
    let width = |kind: ColumnType| if kind.stored() == ColumnType::String { 4 } else { 9 };
    let row_bytes = WRITING_BYTES + spec.columns.iter().map(|column| width(column.kind)).sum::<u64>();
    let fitting = (memory as u64 / row_bytes).max(1);
    let total: u64 = slices.iter().map(|slice| slice.rows).sum();
    let target = total.div_ceil(cores as u64).clamp(MIN_TARGET_ROWS, MAX_SEGMENT_ROWS).min(fitting.div_ceil(2));

    let mut runs: Vec<Vec<Slice>> = Vec::new();
    for month in slices.chunk_by(|a, b| a.month == b.month) {
        let rows: u64 = month.iter().map(|slice| slice.rows).sum();
        let (even, mut open) = (rows.div_ceil(rows.div_ceil(target).max(1)), None);
        for slice in month {
            match (&mut open, runs.last_mut()) {
                (Some(rows), Some(run)) if *rows < even && *rows + slice.rows <= MAX_SEGMENT_ROWS => {
                    *rows += slice.rows;
                    run.push(slice.clone());
                }
                _ => {
                    open = Some(slice.rows);
                    runs.push(vec![slice.clone()]);
                }
            }
        }
    }
    let longest = runs.iter().map(|run| run.iter().map(|slice| slice.rows).sum()).max().unwrap_or(0);
    let workers = (fitting / longest.clamp(1, MAX_SEGMENT_ROWS)).clamp(1, cores.min(runs.len()).max(1) as u64);
    let most_rows = (fitting / workers).min(MAX_SEGMENT_ROWS) as usize;
    LoadPlan { runs, workers: workers as usize, most_rows, most_bytes: memory / workers as usize * 2 / 3 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_year_of_days_becomes_even_runs_within_months_and_within_memory() {
        let spec = TableSpec::from_json(r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"}]}"#);
        let day = |day| Slice { input: day, range: 0..1, rows: 820_000, bytes: 1, month: Some(day as i64 / 30) };
        let days: Vec<_> = (0..360).map(day).collect();
        let plan = plan(&days, &spec.unwrap(), 16, 2 << 30);
        assert_eq!(plan.runs.concat(), days);
        assert!(plan.runs.iter().all(|run| run.len() == 10 && run[0].month == run[9].month));
        assert_eq!(plan.workers, 3);
    }
}

//! Runs: the rows of some of a shard's ticks in one segment, and which of them to merge.

use crate::tail::{Bundle, known_section};
use baton_scan::Input;
use baton_segment::{Error, Rows, Segment, Split};
use baton_types::{
    FileLimits, Interval, Intervals, Millis, TableSpec,
    live::{TickNumber, TickRange},
    time::MINUTE,
};
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

/// So many runs of one level are merged into one of the next. A range of ticks then lies in about four runs of each level.
const MERGE_WIDTH: usize = 8;
/// No run gets more rows than this, which take about a second to merge. Opening a run costs little beside so many.
const MAX_RUN_ROWS: u64 = 4_000_000;
/// No run's ticks are further apart than this. A run is dropped whole, so its oldest rows are kept for so much longer.
const MAX_RUN_DURATION: Duration = Duration::from_secs(100);
/// Nor further apart than this, unless it has few rows. A refresh reads half a minute or so, and would seldom cover a longer run.
const MAX_LARGE_RUN_DURATION: Duration = Duration::from_secs(20);
const FEW_RUN_ROWS: u64 = 100_000;
/// A row that is older than this when its run is merged counts as late.
const LATE_AFTER: Millis = 3 * MINUTE;
/// The most intervals by which the time of a run is described.
const MAX_SPANS: usize = 64;

/// One slice, or several that have been merged.
#[derive(Debug)]
pub(super) struct Run {
    bundle: Bundle,
    /// Invariant: the rows with a label are exactly the slice of the tick at that position. A single slice has no labels.
    ticks: Vec<TickNumber>,
    /// From the lowest of `ticks` to the highest. A slice that came late is merged with later ones, so ranges can overlap.
    pub range: TickRange,
    /// When the first of its ticks was listed, and when the last.
    pub listed: (Instant, Instant),
    pub punctual: Option<Punctual>,
}

/// The time of nearly all a merged run's rows. Most windows have all of it, but each has another share of the late ones.
#[derive(Clone, Copy, Debug)]
pub(super) struct Punctual {
    /// No other run of this process has the same.
    pub number: u64,
    pub time: Interval,
}

impl Run {
    pub fn of_slice(segment: Segment, tick: TickNumber, spans: Intervals, listed_at: Instant) -> Self {
        let bundle = Bundle { rows: segment.sections()[0].rows() as u64, segment, spans, batches: 1 };
        Self {
            bundle,
            ticks: vec![tick],
            range: tick..TickNumber(tick.0 + 1),
            listed: (listed_at, listed_at),
            punctual: None,
        }
    }

    /// Names its punctual rows, so that partials of those can be kept.
    pub fn numbered(self, number: u64, now: Millis) -> Self {
        let time = self.bundle.spans.intersect(&Interval::new(now - LATE_AFTER, now).into()).hull();
        Self { punctual: (!time.is_empty()).then_some(Punctual { number, time }), ..self }
    }

    pub fn rows(&self) -> u64 {
        self.bundle.rows
    }

    pub fn bytes(&self) -> u64 {
        self.bundle.segment.decoded_bytes()
    }

    /// How often its rows have been merged.
    fn level(&self) -> u32 {
        self.ticks.len().ilog(MERGE_WIDTH)
    }

    /// The rows of exactly these ticks and this time (rule 3 of ARCHITECTURE.md), unless it has none.
    pub fn input(&self, ticks: &TickRange, intervals: &Intervals) -> Option<Input> {
        if self.range.end <= ticks.start || ticks.end <= self.range.start || !self.bundle.spans.meets(intervals) {
            return None;
        }
        let mut input = Input { intervals: intervals.clone(), ..Input::whole(self.bundle.segment.clone(), 0) };
        if self.range.start < ticks.start || ticks.end < self.range.end {
            let labels: Vec<_> = (0..self.ticks.len()).filter(|label| ticks.contains(&self.ticks[*label])).collect();
            if labels.is_empty() {
                return None;
            }
            input.hidden.extend(self.bundle.all_but(labels));
        }
        Some(input)
    }

    /// The rows and decoded bytes of all the runs.
    pub fn size_of(runs: &[Arc<Self>]) -> FileLimits {
        FileLimits { rows: runs.iter().map(|it| it.bundle.rows).sum(), bytes: runs.iter().map(|it| it.bytes()).sum() }
    }

    /// One run with the rows of all. It fails if that would take more than `most_bytes`.
    pub fn merged(spec: &TableSpec, runs: &[Arc<Self>], most_bytes: u64) -> Result<Self, Error> {
        let mut rows = Rows::with_labels(spec);
        for run in runs {
            known_section(spec, &run.bundle.segment)?;
            rows.push_section(&run.bundle.segment, 0, None)?;
        }
        rows.limit_output(most_bytes);
        let ticks: Vec<_> = runs.iter().flat_map(|run| &run.ticks).copied().collect();
        // A tenant's late rows stay with its others, so that one search finds them all.
        let bundle = Bundle::of_rows(&rows, ticks.len(), &Split { time_buckets: false, ..Split::default() })?;
        let spans = runs.iter().flat_map(|run| run.bundle.spans.iter()).collect::<Intervals>().coarsen(MAX_SPANS);
        let start = runs.iter().map(|run| run.range.start).min().expect("there are runs");
        let end = runs.iter().map(|run| run.range.end).max().expect("there are runs");
        Ok(Self {
            bundle: Bundle { spans, ..bundle },
            ticks,
            range: start..end,
            listed: Self::listed(runs),
            punctual: None,
        })
    }

    fn listed(runs: &[Arc<Self>]) -> (Instant, Instant) {
        let widen = |all: (Instant, Instant), run: &Arc<Self>| (all.0.min(run.listed.0), all.1.max(run.listed.1));
        runs.iter().fold(runs[0].listed, widen)
    }

    /// Some of `runs`, which are in order, that should become one. Together they have at most `most_bytes`.
    pub fn next_merge(mut runs: Vec<Arc<Self>>, most_bytes: u64) -> Option<Vec<Arc<Self>>> {
        runs.sort_by_key(|run| run.level());
        let fits = |group: &&[Arc<Self>]| {
            let (size, (first, last)) = (Self::size_of(group), Self::listed(group));
            let longest = if size.rows <= FEW_RUN_ROWS { MAX_RUN_DURATION } else { MAX_LARGE_RUN_DURATION };
            size.rows <= MAX_RUN_ROWS && size.bytes <= most_bytes && last - first <= longest
        };
        let mut groups = runs.chunk_by(|a, b| a.level() == b.level()).flat_map(|level| level.windows(MERGE_WIDTH));
        groups.find(fits).map(<[_]>::to_vec)
    }
}

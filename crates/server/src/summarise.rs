//! Builds the levels of one summary that pay, or all those that a rolled-up leaf must have. Pure.
//!
//! Only the finest level that pays is built from the job's inputs, and each coarser one from the level before. A level
//! that will not pay is told by one of its buckets.

use crate::source::private;
use baton_catalog::Closing;
use baton_scan::{Input, Limits, Partial, ScanError, Stats, run_here, summary};
use baton_segment::SummaryWriter;
use baton_types::{
    Intervals, Level, Summary,
    scan::{Aggregate, Function, Output, Scan},
};

/// A section whose groups need more memory than this is not built; queries read what is below it.
const MOST_GROUP_BYTES: u64 = 768 << 20;
/// What the groups get at the first attempt, and how many times more at each further one.
const FIRST_GROUP_BYTES: u64 = 64 << 20;
const GROWTH_PER_ATTEMPT: u64 = 4;
/// Tables that double, merges, and the section's rows take up to this many times the groups' own memory.
const GROUP_COPIES: u64 = 4;
/// The copies of at most so many bytes of inputs are in memory at a time, unless a single input is larger.
const MOST_ROUND_BYTES: u64 = 256 << 20;
/// A generous bound on a group without sketches, to stop early on a section that will not pay.
const GROUP_BYTES: usize = 160;
/// A bucket is tried first only if it has at most this share of the rows.
const LARGEST_SAMPLE: f64 = 0.34;
/// A level is tried in full unless its sample promises this many times the groups that would pay.
const SAMPLE_ERROR: f64 = 1.2;

/// What one level can be built from.
#[derive(Clone)]
pub(crate) struct Candidate {
    pub level: Level,
    pub inputs: Vec<Input>,
    /// How many rows a query reads if the level is not kept.
    pub rows: u64,
}

/// The memory of one attempt at a summary.
#[derive(Clone, Copy)]
pub(crate) struct Allowance {
    group_bytes: u64,
    /// What `group_bytes` may be raised to.
    most_group_bytes: u64,
    round_bytes: u64,
}

impl Allowance {
    /// For a job that may use `memory`. The inputs' copies get one share of it, and the groups the others.
    pub fn first(memory: u64) -> Self {
        let share = memory / (GROUP_COPIES + 1);
        let most_group_bytes = share.min(MOST_GROUP_BYTES);
        Self {
            group_bytes: most_group_bytes.min(FIRST_GROUP_BYTES),
            most_group_bytes,
            round_bytes: share.min(MOST_ROUND_BYTES),
        }
    }

    fn raised(self) -> Option<Self> {
        let group_bytes = self.most_group_bytes.min(self.group_bytes * GROWTH_PER_ATTEMPT);
        (group_bytes > self.group_bytes).then_some(Self { group_bytes, ..self })
    }

    /// What must be reserved for the attempt.
    pub fn memory(self, largest_input_bytes: u64) -> u64 {
        GROUP_COPIES * self.group_bytes + self.round_bytes.max(largest_input_bytes)
    }
}

pub(crate) enum Failure {
    /// A level that may yet pay has outgrown its allowance. Try again with this one.
    NeedsMore(Allowance),
    Scan(ScanError),
    /// A summary that a leaf must have cannot be built, so the rows stay as they are.
    CannotKeep(String),
}

impl<E: Into<ScanError>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self::Scan(error.into())
    }
}

/// The memory for the groups of one level.
#[derive(Clone, Copy)]
struct Room {
    allowance: Allowance,
    /// With more than this the level would not pay.
    worthwhile_bytes: u64,
}

/// `candidates` run from coarse to fine, and `spans` holds all their rows.
pub(crate) fn sections(
    definition: &Summary,
    candidates: Vec<Candidate>,
    spans: &Intervals,
    allowance: Allowance,
) -> Result<SummaryWriter, Failure> {
    let (mut file, mut finer) = (SummaryWriter::default(), None::<(Level, Input)>);
    for Candidate { level, mut inputs, rows } in candidates.into_iter().rev() {
        let (scan, mut most) = (summary::scan(definition, level), (rows / Summary::SHRINK) as usize);
        if let Some((finer_level, finer)) = &finer {
            // A coarser level is worth its bytes only if it at least halves the rows.
            if buckets(spans, *finer_level) <= 2 * buckets(spans, level) {
                continue;
            }
            most = most.min(rows_of(finer) / 2);
            if rows_of(finer) < inputs.iter().map(rows_of).sum() {
                inputs = vec![finer.clone()];
            }
        }
        let room = Room { allowance, worthwhile_bytes: worthwhile_bytes(definition, most) };
        if finer.is_none() && is_hopeless(&scan, level, &inputs, most, room)? {
            continue;
        }
        let Some(partial) = fold(&scan, &inputs, room)?.filter(|partial| partial.len() <= most) else { continue };
        let mut section = SummaryWriter::default();
        if summary::section(&mut section, definition, level, &partial)? {
            file.append(&section);
            finer = Some((level, Input::whole(section.finish(spans)?, 0)));
        }
    }
    Ok(file)
}

/// All the levels that a leaf keeps of a summary, or `None` if the summary has no rows.
pub(crate) fn leaf_sections(
    definition: &Summary,
    mut inputs: Vec<Input>,
    spans: &Intervals,
    allowance: Allowance,
) -> Result<Option<SummaryWriter>, Failure> {
    let cannot_keep = |why: &dyn std::fmt::Display| {
        Failure::CannotKeep(format!("the rows of {} stay as they are, since the {definition} {why}", spans.hull()))
    };
    let mut file = SummaryWriter::default();
    for level in Closing::LEVELS {
        let room = Room { allowance, worthwhile_bytes: u64::MAX };
        let partial = match scan_copies(&summary::scan(definition, level), &inputs, room) {
            Ok((partial, _)) => partial,
            Err(ScanError::TooLarge(_)) => {
                return Err(allowance
                    .raised()
                    .map_or_else(|| cannot_keep(&"outgrows a job's memory"), Failure::NeedsMore));
            }
            Err(error) => return Err(cannot_keep(&format_args!("fails on them: {error}"))),
        };
        if partial.is_empty() {
            return Ok(None);
        }
        let mut section = SummaryWriter::default();
        if !summary::section(&mut section, definition, level, &partial)? {
            return Err(cannot_keep(&"has a sum that does not fit 64 bits, or too many rows"));
        }
        file.append(&section);
        inputs = vec![Input::whole(section.finish(spans)?, 0)];
    }
    Ok(Some(file))
}

fn rows_of(input: &Input) -> usize {
    input.segment.sections()[input.section].rows()
}

/// Roughly, since months differ.
fn buckets(spans: &Intervals, level: Level) -> i64 {
    let grain = level.grain();
    (spans.widen(&grain).length() as f64 / grain.bucket(spans.hull().from).length() as f64).round() as i64
}

fn worthwhile_bytes(definition: &Summary, groups: usize) -> u64 {
    let sketch = |it: &Aggregate| matches!(it.function, Function::ApproxDistinct(_) | Function::ApproxQuantile(..));
    let room = groups.saturating_mul(GROUP_BYTES + 16 * definition.aggregates().len()).saturating_add(8 << 20);
    if definition.aggregates().iter().any(sketch) { u64::MAX } else { room as u64 }
}

/// Scans checked copies of the inputs, a few at a time.
fn scan_copies(scan: &Scan, inputs: &[Input], room: Room) -> Result<(Partial, Stats), ScanError> {
    let limits = Limits::of(room.allowance.group_bytes.min(room.worthwhile_bytes) as usize);
    let (mut total, mut stats) = (Partial::empty(scan), Stats::default());
    let bytes = |input: &Input| input.segment.decoded_bytes();
    let mut inputs = inputs.iter().peekable();
    while let Some(first) = inputs.next() {
        let (mut round, mut round_bytes) = (vec![private(first)], bytes(first));
        while let Some(next) = inputs.next_if(|next| round_bytes + bytes(next) <= room.allowance.round_bytes) {
            round_bytes += bytes(next);
            round.push(private(next));
        }
        let (partial, read) = run_here(scan, &round, limits)?;
        drop(round);
        total.absorb(scan, partial);
        stats += read;
        if total.heap_bytes() > limits.memory_bytes {
            return Err(ScanError::TooLarge("the summary outgrew its memory".into()));
        }
    }
    Ok((total, stats))
}

/// `None` if it outgrows its memory, and more would not help or is not to be had.
fn fold(scan: &Scan, inputs: &[Input], room: Room) -> Result<Option<Partial>, Failure> {
    match scan_copies(scan, inputs, room) {
        Err(ScanError::TooLarge(_)) => match room.allowance.raised() {
            Some(more) if room.allowance.group_bytes < room.worthwhile_bytes => Err(Failure::NeedsMore(more)),
            _ => Ok(None),
        },
        // An expression failed on some row. Queries that meet that row will say so, and the others read raw rows.
        Err(ScanError::Invalid(_) | ScanError::TooCostly) => Ok(None),
        folded => Ok(Some(folded?.0)),
    }
}

/// Whether the level would have well over `most` groups, if all buckets are like that of the largest input's middle row.
fn is_hopeless(scan: &Scan, level: Level, inputs: &[Input], most: usize, room: Room) -> Result<bool, Failure> {
    let Some(largest) = inputs.iter().max_by_key(|input| rows_of(input)) else { return Ok(true) };
    let middle = private(largest).segment.sections()[largest.section].times()?.get(rows_of(largest) / 2);
    let bucket = Intervals::from(level.grain().bucket(middle.expect("times are never null")));
    let within = |input: &Input| Input { intervals: input.intervals.intersect(&bucket), ..input.clone() };
    let sample: Vec<_> = inputs.iter().map(within).collect();

    let nothing = Scan {
        filter: scan.filter.clone(),
        output: Output::Groups { keys: vec![], aggregates: vec![] },
        top: None,
        sieve: None,
    };
    let count = |inputs| scan_copies(&nothing, inputs, room).map(|(_, stats)| stats.selected as f64);
    let share = count(&sample)? / count(inputs)?;
    if !(share > 0.0 && share <= LARGEST_SAMPLE) {
        return Ok(false);
    }
    Ok(fold(scan, &sample, room)?.is_none_or(|groups| groups.len() as f64 / share > most as f64 * SAMPLE_ERROR))
}

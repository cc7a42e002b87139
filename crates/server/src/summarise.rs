//! Builds the levels of one summary that are worthwhile, or all those that a rolled-up leaf must have. It does no I/O.
//!
//! A level is *worthwhile* if it has far fewer rows than a query would read without it. Only the finest such level is
//! built from the job's inputs, and each coarser one from the level before. A level is first tried on one of its
//! buckets, which tells whether it will be worthwhile and about how much memory it will need.

use crate::source::with_private_copy;
use arrow_array::{cast::AsArray, types::Int64Type};
use baton_scan::{Input, Limits, Partial, ScanError, run_here, summary};
use baton_segment::SummaryWriter;
use baton_types::{
    Intervals, Level, Summary, TableSpec,
    scan::{Aggregate, Function, Precision, Scan},
    shaping::Decoding,
};

/// A section whose groups need more memory than this is not built; queries read what is below it.
const MAX_GROUP_BYTES: u64 = 768 << 20;
/// What the groups get at the first attempt, and how many times more at each further one.
const FIRST_GROUP_BYTES: u64 = 64 << 20;
const GROWTH_PER_ATTEMPT: u64 = 2;
/// Tables that double, merges, and the section's rows take up to this many times the groups' own memory.
const GROUP_COPIES: u64 = 3;
/// The copies of at most so many bytes of inputs are in memory at a time, unless a single input is larger.
const MAX_ROUND_BYTES: u64 = 256 << 20;
/// A generous bound on a group without sketches, to stop early on a section that will not be worthwhile.
const GROUP_BYTES: usize = 160;
const AGGREGATE_BYTES: usize = 16;
/// Groups mostly take less than this share of that bound.
const USUAL_SHARE_OF_BOUND: f64 = 0.42;
/// A bucket is tried first only if it has at most this share of the rows.
const LARGEST_SAMPLE: f64 = 0.34;
/// A level is tried in full unless its sample promises this many times the most groups that would be worthwhile.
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
pub(crate) struct MemoryGrant {
    group_bytes: u64,
    /// What `group_bytes` may be raised to.
    most_group_bytes: u64,
    round_bytes: u64,
}

impl MemoryGrant {
    /// For a job that may use `memory`. The inputs' copies get one share of it, and the groups the others.
    pub fn first(memory: u64) -> Self {
        let share = memory / (GROUP_COPIES + 1);
        let most_group_bytes = share.min(MAX_GROUP_BYTES);
        Self {
            group_bytes: most_group_bytes.min(FIRST_GROUP_BYTES),
            most_group_bytes,
            round_bytes: share.min(MAX_ROUND_BYTES),
        }
    }

    /// A leaf cannot leave a summary out, so its groups may have their whole share, however large.
    pub fn first_for_leaf(memory: u64) -> Self {
        Self { most_group_bytes: memory / (GROUP_COPIES + 1), ..Self::first(memory) }
    }

    fn raised(self) -> Option<Self> {
        self.raised_to(self.group_bytes * GROWTH_PER_ATTEMPT)
    }

    /// `None` if the groups have that much already, or can have no more.
    fn raised_to(self, group_bytes: u64) -> Option<Self> {
        let group_bytes = self.most_group_bytes.min(group_bytes);
        (group_bytes > self.group_bytes).then_some(Self { group_bytes, ..self })
    }

    /// What must be reserved for the attempt.
    pub fn memory(self, largest_input_bytes: u64) -> u64 {
        GROUP_COPIES * self.group_bytes + self.round_bytes.max(largest_input_bytes)
    }
}

pub(crate) enum Failure {
    /// A level that may yet be worthwhile has outgrown its memory. Try again with this one.
    NeedsMore(MemoryGrant),
    Scan(ScanError),
    /// A summary that a leaf must have cannot be built, so the rows stay as they are.
    CannotKeep(String),
    /// So it is for lack of memory, which fewer rows may not need.
    Outgrows(String),
}

impl<E: Into<ScanError>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self::Scan(error.into())
    }
}

/// The memory for the groups of one level.
#[derive(Clone, Copy)]
struct GroupMemory {
    grant: MemoryGrant,
    /// A level whose groups need more memory than this is not worthwhile.
    worthwhile_bytes: u64,
}

/// How a summary keeps its sums of doubles.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Sums {
    Rounded,
    /// They then serve scans under a row filter too, unless they are made from rounded ones. Each takes about twice the bytes.
    Exact,
}

impl Sums {
    /// Only a table with tenants pays for exact sums. Its decoding tells whether the catalog can record them yet.
    pub fn of(table: &TableSpec) -> Self {
        if table.tenant.is_some() && table.decoding >= Decoding::V0_5 { Self::Exact } else { Self::Rounded }
    }
}

/// Builds a section for each worthwhile level. `candidates` run from coarse to fine, and `spans` holds all their rows.
pub(crate) fn sections(
    definition: &Summary,
    (precision, sums): (Precision, Sums),
    candidates: Vec<Candidate>,
    spans: &Intervals,
    grant: MemoryGrant,
) -> Result<SummaryWriter, Failure> {
    let (mut file, mut finer) = (SummaryWriter::default(), None::<(Level, Input)>);
    for Candidate { level, mut inputs, rows } in candidates.into_iter().rev() {
        let mut most = (rows / Summary::SHRINK) as usize;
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
        if inputs.iter().map(|input| input.segment.decoded_bytes()).sum::<u64>() <= grant.round_bytes {
            // The estimate's scans and the level's own then copy each column only once.
            inputs = inputs.iter().map(with_private_copy).collect();
        }
        let is_exact = sums == Sums::Exact && summary::can_be_exact(definition, &inputs);
        let scan = Scan { is_exact, ..summary::scan(definition, level).with_precision(precision) };
        let room = GroupMemory { grant, worthwhile_bytes: worthwhile_bytes(definition, most) };
        if finer.is_none()
            && let Some(groups) = estimate_groups(&scan, level, &inputs, room)?
        {
            if groups > most as f64 * SAMPLE_ERROR {
                continue;
            }
            // Asking for the memory now saves the attempts that would run out of it.
            let likely_bytes = groups * group_bytes_bound(definition) as f64 * USUAL_SHARE_OF_BOUND;
            if let Some(more) = grant.raised_to(likely_bytes as u64) {
                return Err(Failure::NeedsMore(more));
            }
        }
        let Some(partial) = group_within_memory(&scan, &inputs, room)?.filter(|partial| partial.len() <= most) else {
            continue;
        };
        let mut section = SummaryWriter::default();
        if summary::section(&mut section, definition, level, partial)? {
            file.append(&section);
            finer = Some((level, Input::whole(section.finish(spans)?, 0)));
        }
    }
    Ok(file)
}

/// All the levels that a leaf keeps of a summary, or `None` if the summary has no rows. Raw rows go to the level `grain`.
pub(crate) fn leaf_sections(
    definition: &Summary,
    (precision, grain): (Precision, Level),
    mut inputs: Vec<Input>,
    spans: &Intervals,
    grant: MemoryGrant,
) -> Result<Option<SummaryWriter>, Failure> {
    let problem = |why: &dyn std::fmt::Display| {
        format!("the rows of {} stay as they are, since the {definition} {why}", spans.hull())
    };
    let cannot_keep = |why: &dyn std::fmt::Display| Failure::CannotKeep(problem(why));
    // Raw rows can stay as they are, but a leaf must be rewritten even if the cells that a deletion merges overflow.
    let of_leaves = inputs.iter().filter_map(|input| Some(input.segment.sections()[input.section].summary()?.1)).max();
    let write_section = if of_leaves.is_some() { summary::section_of_any_sums } else { summary::section };
    let mut file = SummaryWriter::default();
    for level in of_leaves.unwrap_or(grain).and_coarser_in_leaves() {
        let room = GroupMemory { grant, worthwhile_bytes: u64::MAX };
        let partial = match scan_copies(&summary::scan(definition, level).with_precision(precision), &inputs, room) {
            Ok(partial) => partial,
            Err(ScanError::TooLarge(_)) => {
                let outgrows = || Failure::Outgrows(problem(&"outgrows a job's memory"));
                return Err(grant.raised().map_or_else(outgrows, Failure::NeedsMore));
            }
            Err(error) => return Err(cannot_keep(&format_args!("fails on them: {error}"))),
        };
        if partial.is_empty() {
            return Ok(None);
        }
        let mut section = SummaryWriter::default();
        if !write_section(&mut section, definition, level, partial)? {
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

/// How many of the level's buckets `spans` touches. It is approximate, since months differ in length.
fn buckets(spans: &Intervals, level: Level) -> i64 {
    let grain = level.grain();
    (spans.widen(&grain).length() as f64 / grain.bucket(spans.hull().from).length() as f64).round() as i64
}

fn group_bytes_bound(definition: &Summary) -> usize {
    let bytes = |it: &Aggregate| match it.function {
        Function::Moments(..) | Function::Earliest(_) | Function::Latest(_) => 4 * AGGREGATE_BYTES,
        Function::Comoments(..) => 9 * AGGREGATE_BYTES,
        _ if it.rounds() => 4 * AGGREGATE_BYTES,
        _ => AGGREGATE_BYTES,
    };
    GROUP_BYTES + definition.aggregates().iter().map(bytes).sum::<usize>()
}

fn worthwhile_bytes(definition: &Summary, groups: usize) -> u64 {
    let sketch = |it: &Aggregate| it.function.has_large_state();
    let room = groups.saturating_mul(group_bytes_bound(definition)).saturating_add(8 << 20);
    if definition.aggregates().iter().any(sketch) { u64::MAX } else { room as u64 }
}

/// Scans checked copies of the inputs, a few at a time.
fn scan_copies(scan: &Scan, inputs: &[Input], room: GroupMemory) -> Result<Partial, ScanError> {
    let limits = Limits::of(room.grant.group_bytes.min(room.worthwhile_bytes) as usize);
    let mut total = Partial::empty(scan);
    let bytes = |input: &Input| input.segment.decoded_bytes();
    let mut inputs = inputs.iter().peekable();
    while let Some(first) = inputs.next() {
        let (mut round, mut round_bytes) = (vec![with_private_copy(first)], bytes(first));
        while let Some(next) = inputs.next_if(|next| round_bytes + bytes(next) <= room.grant.round_bytes) {
            round_bytes += bytes(next);
            round.push(with_private_copy(next));
        }
        let (partial, _) = run_here(scan, &round, limits)?;
        drop(round);
        total.absorb(scan, partial);
        if total.heap_bytes() > limits.memory_bytes {
            return Err(ScanError::TooLarge("the summary outgrew its memory".into()));
        }
    }
    Ok(total)
}

/// Groups the inputs. `None` if the level cannot be built: an expression fails, or the groups outgrow their memory and
/// more would not help or is not available.
fn group_within_memory(scan: &Scan, inputs: &[Input], room: GroupMemory) -> Result<Option<Partial>, Failure> {
    match scan_copies(scan, inputs, room) {
        Err(ScanError::TooLarge(_)) => match room.grant.raised() {
            Some(more) if room.grant.group_bytes < room.worthwhile_bytes => Err(Failure::NeedsMore(more)),
            _ => Ok(None),
        },
        // An expression failed on some row. Queries that meet that row will say so, and the others read raw rows.
        Err(ScanError::Invalid(_) | ScanError::TooCostly) => Ok(None),
        grouped => Ok(Some(grouped?)),
    }
}

/// How many groups the level has if all its buckets are like that of the largest input's middle row. Infinite if even
/// that bucket cannot be built, and `None` if it has too few or too many of the rows to tell.
fn estimate_groups(scan: &Scan, level: Level, inputs: &[Input], room: GroupMemory) -> Result<Option<f64>, Failure> {
    let Some(largest) = inputs.iter().max_by_key(|input| rows_of(input)) else { return Ok(None) };
    let middle = with_private_copy(largest).segment.sections()[largest.section].times()?.get(rows_of(largest) / 2);
    let bucket = Intervals::from(level.grain().bucket(middle.expect("times are never null")));
    let within = |input: &Input| Input { intervals: input.intervals.intersect(&bucket), ..input.clone() };
    let sample: Vec<_> = inputs.iter().map(within).collect();

    let counting = Scan::count(scan.filter.clone());
    let count = |inputs| {
        let counted = scan_copies(&counting, inputs, room)?.finish(&counting);
        let counted = counted.map_err(|error| ScanError::Internal(error.to_string()))?;
        Ok::<_, ScanError>(counted.column(0).as_primitive::<Int64Type>().value(0) as f64)
    };
    let share = count(&sample)? / count(inputs)?;
    if !(share > 0.0 && share <= LARGEST_SAMPLE) {
        return Ok(None);
    }
    Ok(Some(group_within_memory(scan, &sample, room)?.map_or(f64::INFINITY, |groups| groups.len() as f64 / share)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_segment::{Rows, Split};
    use baton_types::{
        Offset, TableSpec,
        scan::{Expr, Filter},
    };

    /// A count of a whole file comes from its metadata and reads no row, which once made every bucket look too large.
    #[test]
    fn one_bucket_tells_the_groups_of_a_whole_file() {
        let columns = r#"[{"name": "__time", "type": "timestamp"}, {"name": "user", "type": "long"}]"#;
        let spec = TableSpec::from_json(&format!(r#"{{"name": "t", "columns": {columns}}}"#)).unwrap();
        let mut rows = Rows::new(&spec);
        for second in 0..6_000 {
            let event = format!(r#"{{"__time": {}, "user": {}}}"#, second * 1_000, second % 30);
            baton_decode::push_json(&mut rows, &spec, event.as_bytes(), Offset(second)).unwrap();
        }
        let inputs = [Input::whole(rows.write(&Split::default()).unwrap().remove(0), 0)];
        let summary = Summary::groups(Filter::TRUE, vec![Expr::Column(spec.columns[1].clone())], []);
        let room = GroupMemory { grant: MemoryGrant::first(1 << 30), worthwhile_bytes: u64::MAX };
        let groups = estimate_groups(&summary::scan(&summary, Level::Minute), Level::Minute, &inputs, room);
        assert_eq!(groups.ok().flatten().map(f64::round), Some(100.0 * 30.0));
    }
}

//! Decides which files to rewrite and which summaries to build. This module does no I/O: it looks at one version of a table.
//!
//! Both kinds of work gather siblings that share a [`MergeScope`] by size tier, so a row is rewritten only a few times, and a
//! trickle of late events neither waits for the large files nor disturbs them.

mod across;
mod at_hand;
mod attach;
mod compact;
mod divide;
mod erase;
mod fold;
mod regroup;
mod roll_up;
mod sample;
mod scope;
mod summarise;

pub(crate) use at_hand::take_waiting;
pub(crate) use fold::is_lockable;

use crate::members::{Liveness, Member};
use baton_catalog::{Origin, SegmentEntry, Table, TableOp};
use baton_types::{
    Clustering, Content, Division, FileId, FileLimits, Format, Interval, Intervals, Layout, Millis, NodeId,
    SegmentMeta, SummaryId, TenantRange, Version,
    keyed::{Base, History},
    scan::Filter,
    time::{DAY, MINUTE},
};
use baton_wire::{Cut, Job, RunJob};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};
use {scope::MergeScope, std::sync::Arc};

/// The time that a file of a dense table should cover. With a file for each minute, 18 months are 800,000 files.
const FILE_SPAN: Millis = MINUTE;
/// Smaller files spread better over servers and take less memory to write, so a table keeps them until it has so many.
const FILES_BEFORE_GROWING: u64 = 250;
/// The most rows that a file may grow to. A file of raw rows is one section, and the format allows no larger section.
const MAX_GROWN_ROWS: u64 = 1 << 25;
/// The limits of a file grow at most this many times, so that limits which an operator has set low stay low.
const MAX_GROWTH: f64 = 5.0;

/// The settings that decide what work is due.
#[derive(Clone, Debug)]
pub struct UpkeepPolicy {
    /// Whether files are merged. Even if not, they are rewritten to purge deleted rows.
    pub compaction: bool,
    /// Compaction aims at files that reach half of one of these limits, and pass neither. Both grow with the density of
    /// a large table.
    pub file: FileLimits,
    /// The least memory that any server has for its jobs. No file grows beyond what can be written within it.
    pub job_bytes: u64,
    /// How many files of like size are merged at once.
    pub fan_in: usize,
    /// Fewer rows than this are quick to read raw, and are not summarised on their own.
    pub summary_rows: u64,
    /// A table with fewer rows has samples only if its table file or tuning asks for some.
    pub sample_rows: u64,
    /// A segment is rewritten once its oldest row lies this far before the rows that are kept. So one that expires
    /// gradually is not rewritten at every step.
    pub expired_slack: Millis,
    /// The cluster's format.
    pub format: Format,
    /// The row filters of the table's users. Which of a user's rows share a file must not follow from the hidden values.
    pub row_filters: Vec<Filter>,
    /// How many servers are not being drained, which bounds the number of a table's shards.
    pub servers: usize,
}

impl Default for UpkeepPolicy {
    fn default() -> Self {
        Self {
            compaction: true,
            file: FileLimits::DEFAULT,
            job_bytes: u64::MAX,
            fan_in: 10,
            summary_rows: 200_000,
            sample_rows: 4_000_000,
            expired_slack: DAY,
            format: Format::NEWEST,
            row_filters: Vec::new(),
            servers: 0,
        }
    }
}

impl UpkeepPolicy {
    /// This policy with files no larger than the smallest server can write, since any server may have to rewrite any file.
    pub(crate) fn fitted_to(&self, servers: &[Member]) -> Self {
        let known = servers.iter().filter(|it| it.job_bytes > 0 && it.liveness != Liveness::Lost && !it.draining);
        let memory = known.map(|server| server.job_bytes).min().unwrap_or(u64::MAX);
        let servers = servers.iter().filter(|it| !it.draining).count();
        Self { file: self.file.within(memory), job_bytes: memory, servers, ..self.clone() }
    }

    /// This policy with the limits for files made from `segments`. A file is to hold about [`FILE_SPAN`] of dense rows, so
    /// the number of files follows the time that a table spans rather than its rows.
    fn grown_for(&self, table: &Table, segments: &[&SegmentEntry]) -> Self {
        let rows: u64 = segments.iter().map(|segment| segment.rows()).sum();
        let time = segments.iter().flat_map(|segment| segment.file.spans.iter()).collect::<Intervals>().length();
        let by_density = rows as f64 * FILE_SPAN as f64 / time.max(1) as f64;
        let wanted = by_density.min((table.timeline.rows() / FILES_BEFORE_GROWING) as f64).min(MAX_GROWN_ROWS as f64);
        let growth = (wanted / self.file.rows as f64).clamp(1.0, MAX_GROWTH);
        let grown = |limit: u64| (limit as f64 * growth) as u64;
        let file = FileLimits { rows: grown(self.file.rows), bytes: grown(self.file.bytes) };
        Self { file: file.within(self.job_bytes), ..self.clone() }
    }

    /// This policy for the files of one shard, or of all. A scan of all tenants reads the unsummarised rows of every shard, so each
    /// may have fewer.
    fn within_shard(self, shard: Option<TenantRange>) -> Self {
        /// More would give each of many shards samples of a few rows.
        const MAX_HALVINGS: u8 = 3;
        Self { summary_rows: self.summary_rows >> shard.map_or(0, |shard| shard.bits.min(MAX_HALVINGS)), ..self }
    }

    /// Whether rows may be divided by ranges of this column. That leaves a user's rows together if they have one value in it.
    fn may_shard_by(&self, column: &str) -> bool {
        self.row_filters.iter().all(|filter| filter.most_values_of(column).is_some_and(|values| values <= 1))
    }

    /// How much of a file a raw segment fills, in rows.
    fn fill(&self, segment: &SegmentEntry) -> u64 {
        self.file.fill(segment.rows(), segment.file.decoded_bytes)
    }

    /// Whether a raw segment is too large to be worth merging.
    fn is_full(&self, segment: &SegmentEntry) -> bool {
        self.fill(segment) >= self.file.rows / 2
    }
}

/// One piece of work that is due on some segments.
#[derive(Clone, Debug)]
pub struct UpkeepTask {
    /// The name of the work, as metrics and operators see it.
    pub kind: &'static str,
    pub interval: Interval,
    pub rows: u64,
    /// The segments that the task replaces or covers. No other task may run on them.
    pub locks: Vec<FileId>,
    /// Whether it reworks existing data for a new layout or summary. Such tasks come last, and get only a share of the cores.
    pub is_paced: bool,
    /// Whether it should not start yet, since more deletions are likely to come and can share it.
    pub is_deferred: bool,
    /// The version that the task was planned from.
    read_at: Version,
    limits: FileLimits,
    work: Work,
    /// The shards that a compaction cuts its rows into, unless they stay together.
    division: Option<Division>,
    /// The samples that it attaches to the summary that it makes, or else to the segment that it locks.
    samples: Vec<SummaryId>,
    /// The attachments that those samples replace.
    replaced_samples: Vec<(SummaryId, FileId)>,
}

/// What a task does with the segments that it locks.
#[derive(Clone, Debug)]
enum Work {
    /// Rewrite their raw rows into new files.
    Compact { cut: Cut },
    /// Build a parent with these summaries. The summary segments in `absorbs` are replaced by it.
    Summarise { summaries: Vec<SummaryId>, absorbs: Vec<FileId> },
    /// Turn the rows within these days into a leaf.
    RollUp { days: Interval },
    /// Rewrite the one leaf as a leaf for each of these runs of days, which have all its rows.
    Split { parts: Intervals },
    /// Attach these summaries to the one segment.
    Attach(Vec<SummaryId>),
    /// Attach this second copy to the one segment.
    Copy { id: SummaryId, clustering: Option<Clustering> },
    /// Attach only the task's samples to the one segment.
    Sample,
    /// Copy the sections that are still in use, from these of the one segment's files into one file.
    Repack(Vec<FileId>),
    /// Remove this attachment, which takes only a commit.
    Dissolve(FileId),
    /// Apply the history to this base of a table with a key. New deletions get the time `now`.
    Fold { base: Base, history: Arc<History>, now: Millis, spared_by: Option<baton_types::LoadId> },
}

/// Everything that planning depends on.
struct UpkeepContext<'a> {
    table: &'a Table,
    version: Version,
    now: Millis,
    policy: &'a UpkeepPolicy,
    /// How the table's files are to be cut by tenant, if at all.
    division: Option<&'a Division>,
}

impl UpkeepContext<'_> {
    /// Whether the segment is to be rewritten without rows that expiry has deleted.
    fn has_outlived_rows(&self, segment: &SegmentEntry) -> bool {
        segment.file.spans.hull().from.saturating_add(self.policy.expired_slack) < self.table.kept().from
    }

    /// Whether a raw segment or a leaf is to be rewritten without the rows that have left the table.
    fn needs_purge(&self, segment: &SegmentEntry) -> bool {
        has_tombstones(self.table, segment) || self.has_outlived_rows(segment)
    }

    /// How a file of raw rows is sorted and indexed, if that is still known.
    fn layout_of(&self, segment: &SegmentEntry) -> Option<&Layout> {
        let Content::Rows { layout, .. } = &segment.file.content else { return None };
        self.table.physical.layout(layout.id)
    }

    /// Whether the segment is young enough to be rewritten for the tenant column, and for what the table file declares.
    fn gets_fixed_layout(&self, segment: &SegmentEntry) -> bool {
        self.table.spec.rewrite.is_none_or(|span| segment.file.spans.hull().to > self.now.saturating_sub(span.0))
    }

    fn task(&self, kind: &'static str, segments: &[&SegmentEntry], work: Work) -> UpkeepTask {
        let interval = segments.iter().map(|segment| segment.file.spans.hull()).collect::<Intervals>().hull();
        let rows = segments.iter().map(|it| it.rows()).sum();
        let locks = segments.iter().map(|it| it.id()).collect();
        UpkeepTask {
            kind,
            interval,
            rows,
            locks,
            is_paced: false,
            is_deferred: false,
            read_at: self.version,
            limits: self.policy.file,
            work,
            division: None,
            samples: Vec::new(),
            replaced_samples: Vec::new(),
        }
    }
}

/// The tasks that are due among the segments that touch `window`: disjoint, none on `busy` segments. The paced ones come
/// last, and otherwise the newest data comes first.
pub fn due(
    table: &Table,
    version: Version,
    now: Millis,
    window: Interval,
    busy: &BTreeSet<FileId>,
    policy: &UpkeepPolicy,
) -> Vec<UpkeepTask> {
    let division = table.division(policy.format, policy.servers, 0, policy.file.rows);
    let context = UpkeepContext { table, version, now, policy, division: division.as_ref() };
    if let Some(history) = table.history() {
        return fold::due(&context, history, busy);
    }
    // Rows that were loaded as a sample are kept apart from others, so that one rate holds for all rows of a file.
    let mut groups = BTreeMap::<(MergeScope, Option<TenantRange>, u32), Vec<&SegmentEntry>>::new();
    // The scopes and shards in which a job is running, and those in which one is merging seals.
    let (mut working, mut merging_seals) = (BTreeSet::new(), BTreeSet::new());
    // The scopes in which rows are on their way into the shards.
    let mut dividing = BTreeSet::new();
    let mut segments = table.timeline.descendants(None, window);
    segments.retain(|segment| !segment.is_attachment());
    let idle: Vec<&SegmentEntry> =
        segments.iter().filter(|segment| !busy.contains(&segment.id())).map(|segment| &***segment).collect();
    let mut tasks = roll_up::due(&context, &idle);
    let mut taken: BTreeSet<_> = tasks.iter().flat_map(|task| &task.locks).chain(busy).copied().collect();
    let (regroupings, waiting) = regroup::due(&context, window, &taken);
    taken.extend(regroupings.iter().flat_map(|task| &task.locks).chain(&waiting));
    tasks.extend(regroupings);
    for segment in segments.into_iter().filter(|segment| !segment.is_rolled_up()) {
        let scope = segment.parent.map_or_else(|| MergeScope::of(segment.file.spans.hull(), now), MergeScope::Under);
        let shard = context.shard_of(segment);
        if taken.contains(&segment.id()) {
            working.insert((scope, shard));
            if is_seal(segment) {
                merging_seals.insert((scope, shard));
            }
            dividing.extend((!segment.is_summary() && context.is_undivided(segment)).then_some(scope));
        } else {
            groups.entry((scope, shard, table.sampled_one_in(segment))).or_default().push(segment);
        }
    }
    // The scopes in which any job is running or due, and the shards' summaries in each scope.
    let mut unsettled: BTreeSet<_> = working.iter().map(|(scope, _)| *scope).collect();
    let mut of_shards = BTreeMap::<(MergeScope, u32), Vec<&SegmentEntry>>::new();
    for ((scope, shard, one_in), segments) in groups {
        if shard.is_some() {
            let summaries = segments.iter().filter(|it| it.is_summary() && !context.is_undivided(it));
            of_shards.entry((scope, one_in)).or_default().extend(summaries);
        }
        let policy = &policy.grown_for(table, &segments).within_shard(shard.filter(|_| scope.is_complete(now)));
        let context = UpkeepContext { policy, ..context };
        let mut own = compact::due(&context, scope, &segments);
        own.extend(divide::dissolutions(&context, &segments));
        // Wider shards come first.
        dividing.extend(own.iter().any(|task| task.division.is_some()).then_some(scope));
        let taken: BTreeSet<_> = own.iter().flat_map(|task| task.locks.iter().copied()).collect();
        let (merged, rest): (Vec<_>, Vec<_>) = segments.into_iter().partition(|segment| taken.contains(&segment.id()));
        // Summaries wait until the merges are done, and then cover their outputs together: more rows shrink further.
        let settling = if scope.is_open() {
            merging_seals.contains(&(scope, shard)) || merged.into_iter().any(is_seal)
        } else {
            working.contains(&(scope, shard)) || dividing.contains(&scope) || !own.is_empty()
        };
        own.extend(summarise::due(&context, scope, &rest, settling));
        let taken: BTreeSet<_> = own.iter().flat_map(|task| task.locks.iter().copied()).collect();
        for segment in rest.into_iter().filter(|segment| !taken.contains(&segment.id())) {
            own.extend(attach::due(&context, segment, settling || scope.is_open() && !policy.is_full(segment)));
        }
        unsettled.extend((!own.is_empty()).then_some(scope));
        tasks.extend(own);
    }
    let settled = of_shards.into_iter().filter(|((scope, _), _)| !unsettled.contains(scope));
    tasks.extend(settled.filter_map(|((scope, _), summaries)| across::due(&context, scope, &summaries)));
    tasks.sort_by_key(|task| (task.is_paced, Reverse(task.interval.to.min(now))));
    tasks
}

fn has_tombstones(table: &Table, segment: &SegmentEntry) -> bool {
    table.tombstones.iter().any(|tombstone| tombstone.over(segment).is_some())
}

fn is_seal(segment: &SegmentEntry) -> bool {
    matches!(segment.origin, Origin::Stream { .. } | Origin::LiveShard { .. })
}

impl UpkeepTask {
    fn rolls_up_raw_rows(&self, table: &Table) -> bool {
        matches!(self.work, Work::RollUp { .. }) && !table.timeline.get(self.locks[0]).expect("planned").is_rolled_up()
    }

    /// Tasks start in ascending order of this, and otherwise in that of [`due`]. Roll-ups of raw rows wait for all but paced
    /// tasks, since a backlog of them would keep their own leaves from being merged. Among them, those go first whose
    /// files are on the `vacant` servers. Among paced tasks, copies and samples of raw files come last: a summary and its samples spare
    /// queries more for each byte that they write.
    pub(crate) fn start_order(&self, table: &Table, vacant: &BTreeSet<NodeId>) -> impl Ord + use<> {
        let is_at_hand =
            |id: &&FileId| table.timeline.get(**id).expect("planned").holders.iter().any(|it| vacant.contains(it));
        let at_hand = self.rolls_up_raw_rows(table).then(|| Reverse(self.locks.iter().filter(is_at_hand).count()));
        let is_raw = || table.timeline.get(self.locks[0]).is_some_and(|it| !it.is_summary());
        let copies_rows = matches!(self.work, Work::Copy { .. } | Work::Sample) && is_raw();
        (self.is_paced, self.is_paced && copies_rows, at_hand)
    }

    /// A roll-up of many raw files may have failed because its cells outgrew the job. So each failure halves the next try.
    pub(crate) fn after_failures(mut self, failures: u32, table: &Table) -> Self {
        let segment = |id: &FileId| table.timeline.get(*id).expect("planned");
        if failures > 0 && self.rolls_up_raw_rows(table) {
            self.locks.truncate((self.locks.len() >> failures).max(1));
            self.rows = self.locks.iter().map(|id| segment(id).rows()).sum();
        }
        self
    }

    /// If the task removes rows or values, some holders of the files that its outputs replace.
    pub(crate) fn holders_relieved(&self, table: &Table) -> Option<Vec<NodeId>> {
        let first = table.timeline.get(self.locks[0]);
        let loses_rows = || {
            let mut locked = self.locks.iter().filter_map(|id| table.timeline.get(*id));
            locked.any(|it| has_tombstones(table, it) || !table.kept().covers(it.file.spans.hull()))
        };
        let replaced = match &self.work {
            Work::RollUp { .. } | Work::Split { .. } => first,
            Work::Compact { .. } if loses_rows() => first,
            Work::Summarise { absorbs, .. } if !absorbs.is_empty() && loses_rows() => first,
            Work::Repack(files) => table.timeline.get(files[0]),
            Work::Fold { base, .. } => table.segments_of(base).next(),
            _ => return None,
        };
        Some(replaced.map_or_else(Vec::new, |segment| segment.holders.to_vec()))
    }

    /// The request for a server, or `None` if the task takes only a commit. `table` must be the version that it was planned from.
    pub fn job(&self, table: &Table) -> Option<RunJob> {
        let locked = if let Work::Fold { .. } = self.work { &[][..] } else { &self.locks };
        let segments: Vec<&Arc<SegmentEntry>> =
            locked.iter().map(|id| table.timeline.get(*id).expect("planned")).collect();
        let spans: Intervals = segments.iter().flat_map(|segment| segment.file.spans.iter()).collect();
        let spans = spans.coarsen(SegmentMeta::MAX_SPANS);
        let mut spec = table.physical.spec.clone();
        let rewrites_rows = matches!(self.work, Work::Compact { .. } | Work::RollUp { .. } | Work::Split { .. });
        if rewrites_rows && !spec.columns.dropped().is_empty() {
            let purged = table.purgeable_columns();
            Arc::make_mut(&mut spec).columns.retain(|column| !purged.contains(&column));
        }
        let mut limits = self.limits;
        let mut samples = sample::sources(table, &self.samples, &segments);
        let job = match &self.work {
            &Work::Compact { cut } => {
                let kept = table.kept().into();
                let inputs = segments.iter().filter_map(|segment| table.rows_of(segment, &kept)).collect();
                Job::Compact { inputs, cut }
            }
            Work::Summarise { summaries, absorbs } => {
                // If it began at the border of expiry, it would be due again whenever that has moved, with no row gone.
                let start = match spans.hull().from {
                    from if from >= table.kept().from => from,
                    _ => table.start_of_rows_below(segments.iter().map(|it| &***it), absorbs),
                };
                let spans = spans.intersect(&Interval::new(start, Interval::ALL.to).into());
                Job::Summarise {
                    sections: summarise::sources(table, summaries, &segments, absorbs, spans.hull()),
                    spans,
                }
            }
            Work::Attach(summaries) => {
                let children: Vec<_> = table.timeline.children(Some(self.locks[0]), Interval::ALL).collect();
                let sections = summarise::sources(table, summaries, &children, &[], spans.hull());
                if sections.is_empty() {
                    return None;
                }
                Job::Summarise { sections, spans }
            }
            Work::Copy { id, clustering } => {
                let copy = &table.physical.summary(*id).expect("planned").definition;
                let (copy_spec, inputs) = attach::copy_as_compaction(table, segments[0], copy);
                spec = Arc::new(copy_spec);
                // A second copy must come out as one file, even if its host is larger than a compaction would make it.
                limits.rows = limits.rows.max(self.rows);
                limits.bytes = limits.bytes.max(2 * segments[0].file.decoded_bytes);
                match clustering.clone() {
                    Some(clustering) => Job::Cluster { inputs, clustering },
                    None => Job::Compact { inputs, cut: Cut::Nowhere },
                }
            }
            Work::Repack(files) => Job::Repack { sections: attach::live_sections(table, files), spans },
            &Work::RollUp { days } => {
                let (job, of_leaves) = roll_up::job(table, &segments, days);
                samples = of_leaves;
                job
            }
            Work::Split { parts } => {
                let (job, of_leaves) = roll_up::split_job(table, segments[0], parts);
                samples = of_leaves;
                job
            }
            Work::Sample => Job::OnlySamples,
            Work::Fold { base, history, now, .. } => {
                spec = fold::spec_of_rows(table);
                Job::Fold { base: base.clone(), history: history.clone(), kept: table.kept(), now: *now }
            }
            Work::Dissolve(_) => return None,
        };
        Some(RunJob {
            limits,
            memory_bytes: u64::MAX,
            read_at: self.read_at,
            spec,
            job,
            samples,
            filters: Default::default(),
            precision: Default::default(),
            division: self.division.clone(),
        })
    }

    /// What to commit once the job has written `outputs`, and the files that servers must load first.
    pub fn conclude(&self, mut outputs: Vec<SegmentMeta>) -> (Vec<TableOp>, Vec<SegmentMeta>) {
        let built = sample::take_files(&self.samples, &mut outputs);
        let host = outputs.first().map_or(self.locks[0], |summary| summary.file.id);
        let mut ops = Vec::from_iter(self.main_op(&mut outputs));
        ops.extend(sample::attach(self.read_at, host, &built, &self.replaced_samples));
        outputs.extend(built.into_iter().filter_map(|(_, file)| file));
        (ops, outputs)
    }

    /// What to commit for all but the samples. It takes out of `outputs` the files that are not to be kept.
    fn main_op(&self, outputs: &mut Vec<SegmentMeta>) -> Option<TableOp> {
        let (read_at, inputs, host) = (self.read_at, self.locks.clone(), self.locks[0]);
        Some(match (self.work.clone(), outputs.first().cloned()) {
            (Work::Sample, _) => return None,
            (Work::Compact { cut: Cut::Seal }, _) => {
                TableOp::PurgeSeal { read_at, input: host, outputs: outputs.clone() }
            }
            (Work::Compact { cut }, _) => {
                TableOp::Compact { read_at, inputs, outputs: outputs.clone(), shards: cut == Cut::Key }
            }
            (Work::Summarise { summaries, absorbs }, Some(file)) => {
                TableOp::Summarise { read_at, tried: summaries, covers: inputs, absorbs, file }
            }
            (Work::Attach(tried), _) => {
                outputs.retain(|file| file.content != Content::Summaries(Box::default()));
                TableOp::Attach { read_at, host, tried, file: outputs.first().cloned() }
            }
            (Work::Copy { id, clustering }, _) => {
                // A copy that does not fit one file is not kept.
                let whole = <[SegmentMeta; 1]>::try_from(std::mem::take(outputs));
                let rounded_to = clustering.and_then(|it| it.time_level);
                outputs.extend(whole.map(|[file]| file.into_rounded_section_of(id, rounded_to)));
                TableOp::Attach { read_at, host, tried: vec![id], file: outputs.first().cloned() }
            }
            (Work::Repack(inputs), Some(file)) => TableOp::Repack { inputs, file },
            (Work::RollUp { .. } | Work::Split { .. }, _) => {
                TableOp::RollUp { read_at, inputs, outputs: outputs.clone() }
            }
            (Work::Fold { base, spared_by, .. }, _) => fold::op(read_at, &base, spared_by, outputs),
            (Work::Dissolve(id), _) => TableOp::Dissolve(id),
            // These jobs should have written one file. The catalog refuses a compaction without inputs, which fails the task.
            (Work::Summarise { .. } | Work::Repack(_), None) => {
                TableOp::Compact { read_at, inputs: Vec::new(), outputs: Vec::new(), shards: false }
            }
        })
    }
}

/// Chooses a size tier: as many of the smallest segments as possible for which `is_ready_to_merge(count, total size, largest size)`
/// holds. They are returned in order of time.
fn tier(
    mut segments: Vec<&SegmentEntry>,
    size: impl Fn(&SegmentEntry) -> u64,
    is_ready_to_merge: impl Fn(usize, u64, u64) -> bool,
) -> Vec<&SegmentEntry> {
    segments.sort_by_key(|segment| (size(segment), segment.id()));
    let (mut total, mut best) = (0, 0);
    for (count, segment) in (1..).zip(&segments) {
        total += size(segment);
        if is_ready_to_merge(count, total, size(segment)) {
            best = count;
        }
    }
    segments.truncate(best);
    segments.sort_by_key(|segment| (segment.file.spans.hull(), segment.id()));
    segments
}

/// Cuts segments into runs of about equal size. Each has a size of about `most` or less, and at most `MAX_INPUTS` segments.
fn runs<'a, 'b>(
    segments: &'b [&'a SegmentEntry],
    size: impl Fn(&SegmentEntry) -> u64,
    most: u64,
) -> impl Iterator<Item = &'b [&'a SegmentEntry]> {
    /// It keeps a job's request and its commit small.
    const MAX_INPUTS: usize = 1_000;
    let total: u64 = segments.iter().map(|segment| size(segment)).sum();
    let share = total.div_ceil(total.div_ceil(most).max(1)).max(1);
    let mut before = 0;
    let by_size = segments.chunk_by(move |left, _| {
        before += size(left);
        (before - size(left)) / share == before / share
    });
    by_size.flat_map(|run| run.chunks(MAX_INPUTS))
}

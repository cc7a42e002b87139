//! The policy for compaction and summaries, run for days of table time with jobs that only make up their files.

use baton_catalog::{
    Catalog, Checkpoint, Closing, Draft, FirstChoice, LiveOp, LogIdentity, Op, Sampler, SegmentEntry, SegmentPiece,
    Table, TableOp,
};
use baton_coordinator::upkeep::{self, UpkeepPolicy, UpkeepTask};
use baton_types::{
    Choices, Column, ColumnType, Content, DeclaredSummary, FileId, FileLayout, FileRef, Format, Interval, Intervals,
    Keep, Layout, Level, LoadId, Millis, Offset, Partition, SegmentMeta, Span, Summary, SummarySection, TableId,
    TableSpec, Value,
    live::{Sharding, ShardingId},
    sample::{Ladder, Method, Need, Sampling, WeightedColumn},
    scan::Expr,
    scan::{Aggregate, Filter, Function, Output, Precision, Scan},
    time::{DAY, HOUR, MINUTE},
};
use baton_wire::{Cut, Job, LeafSource, RunJob, SectionSource};
use std::{collections::BTreeSet, sync::Arc};

const TABLE: TableId = TableId(1);
const START: Millis = 20_000 * DAY;
const CELL_BYTES: u64 = 10;

struct World {
    catalog: Catalog,
    files: u64,
    rows: u64,
    row_bytes: u64,
    rows_read_for_samples: u64,
    /// How many cells a summary has in each minute, and at most in any longer bucket. Without them it has one in all.
    cells: Option<(u64, u64)>,
    /// The kind of each task so far, whether it was paced, and where its time ends.
    tasks: Vec<(&'static str, bool, Millis)>,
    policy: UpkeepPolicy,
    /// Whether some merge has had more rows than fit in a file.
    has_cut_a_merge: bool,
}

impl World {
    fn new() -> Self {
        Self::sorted_by(&[])
    }

    fn sorted_by(columns: &[&str]) -> Self {
        let spec = r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"}, {"name": "n", "type": "long"}],
            "summaries": [{"aggregates": ["COUNT(*)"]}]}"#;
        let mut spec = TableSpec::from_json(spec).unwrap();
        spec.sort_by = columns.iter().map(ToString::to_string).collect();
        let mut world = Self {
            catalog: Catalog::default(),
            files: 0,
            rows: 0,
            row_bytes: 1,
            rows_read_for_samples: 0,
            cells: None,
            tasks: Vec::new(),
            policy: UpkeepPolicy::default(),
            has_cut_a_merge: false,
        };
        world.commit([Op::CreateTable(Arc::new(spec))]);
        world
    }

    fn table(&self) -> Arc<Table> {
        self.catalog.tables[&TABLE].clone()
    }

    fn commit(&mut self, ops: impl IntoIterator<Item = Op>) {
        let mut draft = Draft::new(&self.catalog, 0, 0);
        draft.add(ops).expect("the catalog accepts what the policy asks for");
        self.catalog = draft.catalog().clone();
    }

    fn file(&mut self, spans: Intervals, content: Content) -> SegmentMeta {
        self.files += 1;
        let file = FileRef {
            id: FileId { stamp: self.catalog.version, nonce: self.files, is_spread: false },
            bytes: 1,
            checksum: 0,
            packed: None,
        };
        let decoded_bytes = match &content {
            Content::Rows { rows, .. } => rows * self.row_bytes,
            Content::Summaries(sections) => sections.iter().map(|it| it.bytes).sum::<u64>().max(1),
        };
        SegmentMeta {
            file,
            decoded_bytes,
            spans: spans.coarsen(SegmentMeta::MAX_SPANS),
            content,
            ranges: None,
            tenants: None,
        }
    }

    /// `None` if it does not pay. Summaries with a filter never do.
    fn section(&self, source: &SectionSource, spans: &Intervals) -> Option<SummarySection> {
        let (summary, level) = (source.summary.id(), Some(source.level));
        let Some((per_minute, most)) = self.cells else {
            let section = SummarySection {
                summary,
                level,
                rows: 1,
                bytes: 1,
                rows_per_value: 1,
                rounded_to: None,
                has_exact_sums: false,
            };
            return source.summary.filter.is_true().then_some(section);
        };
        let grain = source.level.grain();
        let buckets = (spans.widen(&grain).length() / grain.bucket(START).length()).max(1) as u64;
        let rows = buckets * if source.level == Level::Minute { per_minute } else { most };
        (5 * rows <= source.rows).then_some(SummarySection {
            summary,
            level,
            rows,
            bytes: rows * CELL_BYTES,
            rows_per_value: 1,
            rounded_to: None,
            has_exact_sums: false,
        })
    }

    /// Each bucket has a cell for every fourth row, until it has the most that it can.
    fn leaf_sections(&self, source: &LeafSource, spans: &Intervals, raw_rows: u64) -> [SummarySection; 2] {
        let (_, most) = self.cells.expect("a table that is rolled up says how many cells it has");
        Closing::LEVELS.map(|level| {
            let buckets = spans.widen(&level.grain()).length() / level.grain().bucket(START).length();
            let rows = (raw_rows / 4).min(most.saturating_mul(buckets as u64));
            let (summary, level) = (source.summary.id(), Some(level));
            SummarySection {
                summary,
                level,
                rows,
                bytes: rows * CELL_BYTES,
                rows_per_value: 1,
                rounded_to: None,
                has_exact_sums: false,
            }
        })
    }

    fn hand_off(&mut self, partition: Partition, span: Interval, rows: u64) {
        let tail = self.table().tails[partition.0 as usize].clone();
        let (epoch, offsets) = (tail.epoch, tail.saved..Offset(tail.saved.0 + rows));
        let [small, sealed] =
            [(); 2].map(|()| self.file(span.into(), Content::Rows { rows, key: None, layout: Default::default() }));
        let (file, log, rejects) = (Some(small), LogIdentity(0), None);
        let checkpoint = Checkpoint {
            partition,
            epoch,
            offsets: offsets.clone(),
            file,
            log,
            bookmarks: Default::default(),
            columns: 2,
            rejected: 0,
            rejects,
            records: None,
            filtered: 0,
            too_old: 0,
            accepted_from: 0,
            digest: Default::default(),
            landmarks: None,
            ids: None,
            key_formats: Default::default(),
        };
        let to = offsets.end;
        let seal = TableOp::Seal { partition, epoch, offsets, files: vec![sealed] };
        self.commit(
            [TableOp::Checkpoint(checkpoint), seal, TableOp::Handoff { partition, to }].map(|op| Op::Table(TABLE, op)),
        );
        self.rows += rows;
    }

    fn conclude(&mut self, task: &UpkeepTask, outputs: Vec<SegmentMeta>) {
        self.commit(task.conclude(outputs).0.into_iter().map(|op| Op::Table(TABLE, op)));
    }

    fn settle(&mut self, now: Millis) {
        for _round in 0..20 {
            let table = self.table();
            let due = upkeep::due(&table, self.catalog.version, now, Interval::ALL, &BTreeSet::new(), &self.policy);
            if due.is_empty() {
                return;
            }
            for task in due {
                self.tasks.push((task.kind, task.is_paced, task.interval.to));
                let Some(RunJob { job, limits, spec, samples, division, .. }) = task.job(&table) else {
                    self.conclude(&task, Vec::new());
                    continue;
                };
                let mut outputs = match job {
                    Job::Fold { .. } => unreachable!("these tables have no key"),
                    Job::Cluster { .. } => unreachable!("these tables have no clustered copy"),
                    Job::OnlySamples | Job::SealShard(_) => Vec::new(),
                    Job::Compact { .. } if let Some(division) = division => {
                        let count = u64::from(division.shards());
                        let rows = |i| task.rows * (i + 1) / count - task.rows * i / count;
                        let layout = || FileLayout { id: spec.layout().id(), ..FileLayout::default() };
                        let file = |i| SegmentMeta {
                            tenants: Some(division.range(i as u16)),
                            ..self.file(
                                task.interval.into(),
                                Content::Rows { rows: rows(i), key: None, layout: layout() },
                            )
                        };
                        (0..count).map(file).collect()
                    }
                    Job::Compact { cut: Cut::Key, .. } => {
                        // As on a server, each shard has nine tenths of a file, and rows from all the time.
                        let count =
                            task.rows.div_ceil(limits.rows_like(task.rows, task.rows * self.row_bytes) / 10 * 9);
                        let rows = |i| task.rows * (i + 1) / count - task.rows * i / count;
                        let layout = || FileLayout { id: spec.layout().id(), ..FileLayout::default() };
                        let content = |i| Content::Rows { rows: rows(i), key: None, layout: layout() };
                        (0..count).map(|i| self.file(task.interval.into(), content(i))).collect()
                    }
                    Job::Compact { .. } => {
                        assert!(task.rows * self.row_bytes <= 3 * limits.bytes, "a merge of {} rows", task.rows);
                        let file_rows = limits.rows_like(task.rows, task.rows * self.row_bytes);
                        let (count, Interval { from, .. }) = (task.rows.div_ceil(file_rows), task.interval);
                        self.has_cut_a_merge |= count > 1;
                        let (rows, time) =
                            (|i| task.rows * i / count, |i| from + task.interval.length() * i as i64 / count as i64);
                        let layout = || FileLayout { id: spec.layout().id(), ..FileLayout::default() };
                        let content = |i| Content::Rows { rows: rows(i + 1) - rows(i), key: None, layout: layout() };
                        (0..count).map(|i| self.file(Interval::new(time(i), time(i + 1)).into(), content(i))).collect()
                    }
                    Job::Summarise { sections, spans } => {
                        let sections = sections.iter().filter_map(|it| self.section(it, &spans)).collect();
                        vec![self.file(spans, Content::Summaries(sections))]
                    }
                    Job::RollUp { summaries, spans, .. } => {
                        let sections =
                            summaries.iter().flat_map(|it| self.leaf_sections(it, &spans, task.rows)).collect();
                        vec![self.file(spans, Content::Summaries(sections))]
                    }
                    Job::SplitLeaf { parts } => {
                        let leaf = |(summaries, spans): (Vec<LeafSource>, Intervals)| {
                            let sections =
                                summaries.iter().flat_map(|it| self.leaf_sections(it, &spans, task.rows)).collect();
                            self.file(spans, Content::Summaries(sections))
                        };
                        parts.into_iter().map(leaf).collect()
                    }
                    Job::Repack { sections, spans } => {
                        let segment = |id| table.timeline.get(id).unwrap();
                        let sections = sections.iter().map(|it| segment(it.file.id).sections()[it.section as usize]);
                        vec![self.file(spans, Content::Summaries(sections.collect()))]
                    }
                };
                for source in samples {
                    let rows_in = |piece: &SegmentPiece| {
                        let segment = table.timeline.get(piece.file.id).unwrap();
                        segment.sections().first().map_or(segment.rows(), |section| section.rows)
                    };
                    self.rows_read_for_samples += source.inputs.iter().map(rows_in).sum::<u64>();
                    for sample in source.samples {
                        let rows = task.rows >> sample.sample_level().unwrap();
                        let content = Content::Rows { rows, key: None, layout: FileLayout::default() };
                        outputs.push(self.file(task.interval.into(), content).into_section_of(sample.id()));
                    }
                }
                self.conclude(&task, outputs);
            }
        }
        panic!("the work never ends");
    }
}

#[test]
fn files_follow_the_rows_and_not_the_seals() {
    for rows_a_seal in [20, 3_000, 150_000] {
        let mut world = World::new();
        for now in (START..START + 2 * DAY).step_by(2 * MINUTE as usize) {
            (0..4).for_each(|it| world.hand_off(Partition(it), Interval::new(now - 2 * MINUTE, now), rows_a_seal));
            world.hand_off(Partition(0), Interval::new(now - 200 * DAY, now), rows_a_seal / 5);
            world.settle(now);
        }
        let table = world.table();
        assert_eq!(table.timeline.rows(), world.rows);
        assert!(table.timeline.iter().all(|segment| segment.rewrites() <= 5));
        let full_files = world.rows / (UpkeepPolicy::default().file.rows / 2);
        assert!(
            table.timeline.len() as u64 <= 200 + 3 * full_files / 2,
            "{} files for {} rows",
            table.timeline.len(),
            world.rows
        );

        let count = Scan::new(Filter::TRUE, Output::Groups { keys: Vec::new(), aggregates: Vec::new() });
        let pieces = table.plan(&count, &Intervals::all(), |_| true).len();
        assert!(pieces <= 100, "{pieces} pieces for {} rows", world.rows);
    }
}

#[test]
fn files_that_are_full_in_bytes_are_merged_no_further() {
    let mut world = World { row_bytes: 10_000, ..World::new() };
    for now in (START..START + DAY / 4).step_by(2 * MINUTE as usize) {
        (0..4).for_each(|it| world.hand_off(Partition(it), Interval::new(now - 2 * MINUTE, now), 1_500));
        world.settle(now);
    }
    world.settle(START + 100 * DAY);
    let (table, limit) = (world.table(), UpkeepPolicy::default().file.bytes);
    let raw: Vec<_> = table.timeline.iter().filter(|segment| !segment.is_summary()).collect();
    assert!(raw.iter().all(|segment| segment.file.decoded_bytes <= limit && segment.rewrites() <= 3));
    assert!(raw.len() as u64 <= 10 + world.rows * world.row_bytes / (limit / 2), "{} files", raw.len());
}

#[test]
fn shards_of_another_key_are_rewritten_together_for_a_tenant_column() {
    let mut world = World::sorted_by(&["n"]);
    for now in (START..START + HOUR).step_by(2 * MINUTE as usize) {
        (0..4).for_each(|it| world.hand_off(Partition(it), Interval::new(now, now + MINUTE), 3_000_000));
        world.settle(now + MINUTE);
    }
    let now = START + 2 * DAY;
    world.settle(now);
    let mut spec = TableSpec { tenant: Some("tenant".into()), ..TableSpec::clone(&world.table().spec) };
    spec.columns.push(Column { name: "tenant".into(), kind: ColumnType::Long });
    world.commit([Op::Table(TABLE, TableOp::Update(Arc::new(spec)))]);

    let table = world.table();
    let shard = table.timeline.iter().find(|it| it.is_shard()).expect("the day is dense");
    let fellows: BTreeSet<_> = table
        .timeline
        .iter()
        .filter(|it| it.is_shard() && it.file.spans == shard.file.spans)
        .map(|it| it.id())
        .collect();
    let rewritten = |window, busy: &BTreeSet<_>| {
        let tasks = upkeep::due(&table, world.catalog.version, now, window, busy, &world.policy);
        let locks = tasks.into_iter().map(|task| BTreeSet::from_iter(task.locks));
        Vec::from_iter(locks.filter(|locks| !locks.is_disjoint(&fellows)))
    };
    let instant = Interval::new(shard.file.spans.hull().from, shard.file.spans.hull().from + 1);
    assert!(fellows.len() > 1);
    assert_eq!(rewritten(instant, &BTreeSet::new()), std::slice::from_ref(&fellows));
    assert_eq!(rewritten(Interval::ALL, &[shard.id()].into()), []);
    world.settle(now);
    assert!(fellows.iter().all(|id| world.table().timeline.get(*id).is_none()));
}

#[test]
fn under_a_row_filter_no_job_cuts_files_at_hidden_values() {
    let is = |name: &str, values: &[i64]| {
        let column = Column { name: name.into(), kind: ColumnType::Long };
        Filter::In(Expr::Column(column), values.iter().copied().map(Value::Long).collect())
    };
    for (row_filters, is_sharded) in [
        (vec![], true),
        (vec![is("n", &[1]), is("n", &[2])], true),
        (vec![is("n", &[1]), is("n", &[2, 3])], false),
        (vec![is("tenant", &[1])], false),
    ] {
        let policy = UpkeepPolicy { row_filters, ..UpkeepPolicy::default() };
        let mut world = World { policy, ..World::sorted_by(&["n"]) };
        for now in (START..START + HOUR).step_by(2 * MINUTE as usize) {
            (0..4).for_each(|it| world.hand_off(Partition(it), Interval::new(now, now + MINUTE), 3_000_000));
            world.settle(now + MINUTE);
        }
        world.settle(START + 2 * DAY);
        assert_eq!(world.tasks.iter().any(|(kind, ..)| *kind == "shard"), is_sharded);
        assert_eq!(world.has_cut_a_merge, world.policy.row_filters.is_empty());
        let files = world.table().timeline.iter().filter(|segment| !segment.is_summary()).count() as u64;
        assert!(files <= 5 + world.rows / (world.policy.file.rows / 2), "{files} files");
    }
}

/// The target: 600,000 events/s on 40 partitions, whose summaries have a tenth as many cells in a minute as it has rows.
/// Jobs catch up after every so many seals. Returns how many files 18 months would be, and the most rewrites of one once files have grown.
/// While the limits on their size still grow, at most `fourth_rewrites` files may be rewritten more than three times.
fn files_of_the_densest_stream(seals_at_once: Millis, fourth_rewrites: usize) -> (i64, u8) {
    const SEAL_SPAN: Millis = 33_333;
    const MEASURED: Millis = DAY / 6;
    let mut world = World { row_bytes: 23, cells: Some((3_800_000, 5_000_000)), ..World::sorted_by(&["n"]) };
    for now in (START..START + 2 * MEASURED).step_by((SEAL_SPAN * seals_at_once / 40) as usize) {
        let span = Interval::new(now, now + SEAL_SPAN);
        (0..seals_at_once).for_each(|it| world.hand_off(Partition(it as u32 % 4), span, 500_000));
        world.settle(now + 2 * SEAL_SPAN);
    }
    world.settle(START + 2 * DAY);
    let table = world.table();
    assert_eq!(table.timeline.rows(), world.rows);
    let beyond_three: Vec<_> = table.timeline.iter().map(|it| it.rewrites()).filter(|rewrites| *rewrites > 3).collect();
    assert!(beyond_three.len() <= fourth_rewrites && beyond_three.iter().all(|it| *it == 4), "{beyond_three:?}");
    // In the first half the table is still too small for its files to grow.
    let later: Vec<_> = table.timeline.iter().filter(|it| it.file.spans.hull().from >= START + MEASURED).collect();
    let in_18_months = |files: usize| files as i64 * 548 * DAY / MEASURED;
    let count = |is: fn(&SegmentEntry) -> bool| in_18_months(later.iter().filter(|segment| is(segment)).count());
    let (all, raw, samples) = (count(|_| true), count(|it| !it.is_summary()), count(SegmentEntry::is_attachment));
    println!("{seals_at_once} seals at once: {all} files, {raw} raw, {samples} of samples, and the rest of summaries");
    assert!(samples > 0);
    (all, later.iter().map(|segment| segment.rewrites()).max().unwrap())
}

#[test]
fn eighteen_months_of_the_densest_stream_are_near_a_million_files() {
    let (files, rewrites) = files_of_the_densest_stream(10, 6);
    assert!(files <= 1_250_000 && rewrites <= 3, "{files} files, {rewrites} rewrites");
}

#[test]
fn they_are_so_also_if_all_partitions_seal_together() {
    let (files, rewrites) = files_of_the_densest_stream(40, 1);
    assert!(files <= 1_250_000 && rewrites <= 2, "{files} files, {rewrites} rewrites");
}

/// Four hours of the target in 1,080 files, for a day that is due to be rolled up. Returns the leaves' cells by the hour.
fn roll_up_dense_hours(world: &mut World) -> Vec<u64> {
    const FILE_SPAN: Millis = HOUR / 270;
    let keep = Keep { raw: Some(Span(DAY)), sample: Some(0), ..Keep::default() };
    let spec = TableSpec { keep, ..TableSpec::clone(&world.table().spec) };
    world.commit([Op::Table(TABLE, TableOp::Update(spec.into())), Op::StartClocks(LATER)]);
    let expiry = world.table().expiry.clone();
    world.commit([Op::Table(TABLE, TableOp::Tick(expiry.tick(expiry.clock.unwrap(), 0)))]);
    for file in 0..1_080 {
        let from = START + file * FILE_SPAN;
        world.hand_off(Partition(0), Interval::new(from, from + FILE_SPAN), 8_000_000);
        if file % 12 == 11 {
            world.settle(LATER);
        }
    }
    let table = world.table();
    assert!(table.timeline.iter().all(|segment| segment.is_rolled_up()));
    assert_eq!(table.timeline.iter().map(|leaf| leaf.rows()).sum::<u64>(), world.rows);
    table.timeline.iter().map(|leaf| leaf.sections()[0].rows).collect()
}

#[test]
fn a_dense_hour_is_rolled_up_by_few_jobs_and_leaves_few_files() {
    let mut world = World { row_bytes: 20, cells: Some((0, 2_000_000)), ..World::new() };
    let leaves = roll_up_dense_hours(&mut world);
    assert!(leaves.len() <= 8, "{} leaves", leaves.len());
    let jobs = world.tasks.iter().filter(|(kind, ..)| *kind == "roll up").count();
    assert!(jobs <= 150, "{jobs} jobs");
}

#[test]
fn cells_that_do_not_shrink_never_outgrow_a_job() {
    let mut world = World { row_bytes: 20, cells: Some((0, u64::MAX)), ..World::new() };
    let most_cells = roll_up_dense_hours(&mut world).into_iter().max().unwrap();
    assert!(most_cells <= 12_000_000, "{most_cells} cells");
}

const LATER: Millis = START + 400 * DAY;

impl World {
    /// Three settled months, with a full file for every other day.
    fn with_history() -> Self {
        let mut world = Self::new();
        for day in (START..START + 90 * DAY).step_by(2 * DAY as usize) {
            world.hand_off(Partition(0), Interval::new(day, day + DAY), 5_000_000);
        }
        world.settle(LATER);
        world
    }

    fn tune(&mut self, choices: Choices) {
        let revision = self.table().physical.revision;
        self.commit([Op::Table(TABLE, TableOp::Tune { revision, choices: choices.into() })]);
        self.tasks.clear();
        self.rows_read_for_samples = 0;
        self.settle(LATER);
    }

    fn choose(&mut self, summaries: &[Arc<Summary>]) {
        self.tune(Choices { summaries: summaries.to_vec(), ..Choices::default() });
    }

    fn file_ids(&self) -> BTreeSet<FileId> {
        self.table().timeline.iter().map(|segment| segment.id()).collect()
    }
}

fn n() -> Column {
    Column { name: "n".into(), kind: ColumnType::Long }
}

fn n_is(value: i64) -> Filter {
    Filter::In(Expr::Column(n()), vec![Value::Long(value)])
}

#[test]
fn a_new_summary_or_copy_touches_no_other_file_and_a_dropped_one_leaves_none() {
    let mut world = World::with_history();
    let (before, declared) = (world.file_ids(), world.table().spec.clone());
    let by_n = Summary::groups(Filter::TRUE, vec![Expr::Column(n())], []);
    for summary in [by_n, Summary::copy(Filter::TRUE, Vec::new(), vec![n()])].map(Arc::new) {
        world.choose(std::slice::from_ref(&summary));
        assert!(world.file_ids().is_superset(&before));
        assert!(world.tasks.iter().all(|(kind, is_paced, _)| *is_paced || *kind == "drop summary"));
        let built: Vec<_> = world.tasks.iter().filter(|(_, is_paced, _)| *is_paced).collect();
        assert!(built.is_sorted_by_key(|(_, _, end)| -end), "the newest data comes first");
        assert_eq!(world.table().coverage()[&summary.id()].covered_rows, world.rows);
    }
    world.choose(&[]);
    assert_eq!(world.file_ids(), before);
    assert!(Arc::ptr_eq(&declared, &world.table().spec));
}

#[test]
fn many_changes_leave_few_files_and_dropping_recomputes_nothing() {
    let mut world = World::with_history();
    let parents = world.table().timeline.iter().filter(|segment| segment.is_summary()).count();
    let summary = |value| Arc::new(Summary::groups(Filter::TRUE, vec![Expr::condition(n_is(value))], []));
    let summaries: Vec<_> = (0..20).map(summary).collect();
    (1..=20).for_each(|count| world.choose(&summaries[..count]));
    assert!(world.table().timeline.iter().filter(|segment| segment.is_attachment()).count() <= 4 * parents);

    world.choose(&summaries[1..]);
    assert!(world.tasks.iter().all(|(kind, ..)| *kind == "repack"), "{:?}", world.tasks);
    let coverage = world.table().coverage();
    assert!(!coverage.contains_key(&summaries[0].id()));
    assert!(summaries[1..].iter().all(|summary| coverage[&summary.id()].covered_rows == world.rows));
}

#[test]
fn a_summary_that_does_not_pay_is_tried_once_and_leaves_no_file() {
    let mut world = World::with_history();
    let (before, useless) = (world.file_ids(), [Arc::new(Summary::groups(n_is(1), Vec::new(), []))]);
    world.choose(&useless);
    assert!(!world.tasks.is_empty() && world.file_ids() == before);
    world.choose(&useless);
    assert_eq!(world.tasks, []);
}

#[test]
fn a_chosen_order_reaches_old_files_only_where_it_is_asked_for() {
    let mut world = World::with_history();
    let layout = Layout { sort_by: vec!["n".into()], indexes: Vec::new() };
    world.tune(Choices { layout: layout.clone(), ..Choices::default() });
    // Samples follow the new order, and are sorted from their own rows.
    assert!(world.tasks.iter().all(|(kind, ..)| ["sample", "drop sample"].contains(kind)), "{:?}", world.tasks);
    assert!(world.rows_read_for_samples <= world.rows / 64);
    world.tune(Choices { layout, rewrite: Interval::new(START + 80 * DAY, LATER).into(), ..Choices::default() });
    assert_eq!(
        world.tasks.iter().map(|(kind, is_paced, _)| (*kind, *is_paced)).collect::<Vec<_>>(),
        [("sort", true); 5]
    );
}

#[test]
fn the_planner_takes_what_reads_the_fewest_rows() {
    let mut world = World::with_history();
    let by_other_key = Arc::new(Summary::groups(Filter::TRUE, vec![Expr::condition(n_is(0)), Expr::Column(n())], []));
    let copy = Arc::new(Summary::copy(Filter::TRUE, Vec::new(), vec![n()]));
    let choices = Choices { summaries: vec![by_other_key.clone(), copy.clone()], ..Choices::default() };
    world.commit([Op::Table(
        TABLE,
        TableOp::Tune { revision: world.table().physical.revision, choices: choices.into() },
    )]);
    // Each month gets a summary of a million rows, and each file a copy in which a value has a thousand.
    for host in world.table().timeline.iter().filter(|segment| !segment.is_attachment()) {
        let (summary, level, rows) = match host.is_summary() {
            true => (by_other_key.id(), Some(Level::Month), 1_000_000),
            false => (copy.id(), None, host.rows()),
        };
        let section = SummarySection {
            summary,
            level,
            rows,
            bytes: 1,
            rows_per_value: 1_000,
            rounded_to: None,
            has_exact_sums: false,
        };
        let (read_at, file) =
            (world.catalog.version, world.file(Intervals::all(), Content::Summaries([section].into())));
        world.commit([Op::Table(TABLE, TableOp::Attach { read_at, host: host.id(), tried: vec![], file: Some(file) })]);
    }
    let table = world.table();
    let read = |filter: Filter, usable: &[&Arc<Summary>]| {
        let plan = table.plan(&Scan::count(filter), &Intervals::all(), |it| usable.iter().any(|known| ***known == *it));
        Vec::from_iter(plan.segments.iter().map(|it| it.summary().map(|it| it.summary)).collect::<BTreeSet<_>>())
    };
    let many_values = Filter::In(Expr::Column(n()), (0..2_000).map(Value::Long).collect());
    assert_eq!(read(n_is(1), &[&by_other_key, &copy]), [Some(copy.id())]);
    assert_eq!(read(many_values, &[&by_other_key, &copy]), [Some(by_other_key.id())]);
    assert_eq!(read(Filter::TRUE, &[&copy]), [None]);
}

impl World {
    /// Settled days with so many full files each, which end where the table's clock starts.
    fn with_dense_history(days: i64, files_a_day: i64, change: impl FnOnce(&mut TableSpec)) -> Self {
        let mut world = Self::new();
        let mut spec = TableSpec { summaries: Vec::new(), ..TableSpec::clone(&world.table().spec) };
        change(&mut spec);
        world.commit([Op::Table(TABLE, TableOp::Update(spec.into())), Op::StartClocks(LATER)]);
        for from in (LATER - days * DAY..LATER).step_by((DAY / files_a_day) as usize) {
            world.hand_off(Partition(0), Interval::new(from, from + DAY / files_a_day), 8_000_000);
        }
        world.settle(LATER);
        world
    }

    /// The sample that an estimate of the last so many days gets if few rows match, the pieces of its plan, and their rows.
    fn estimate(&self, days: i64, row_budget: u64) -> (Sampling, usize, u64) {
        let (table, window) = (self.table(), Intervals::from(Interval::new(LATER - days * DAY, LATER)));
        let answers = |it: &Summary, scan: &Scan| it.is_sample() && scan.filter.implies(&it.filter);
        let exact = Scan::count(Filter::IsNull(Expr::Column(n())));
        let sampling = Sampler::new(&table, &exact, &window, row_budget, &answers).choose(&Need::Rows).unwrap();
        let scan = Scan::count(sampling.filter());
        let plan = table.plan(&scan, &window, |it| answers(it, &scan));
        let rows = plan.segments.iter().map(|it| it.summary().map_or(it.segment.rows(), |section| section.rows)).sum();
        (sampling, plan.len(), rows)
    }

    /// The raw rows that the stored samples of a level stand for together.
    fn rows_sampled_at(&self, level: u8) -> u64 {
        let table = self.table();
        let is_at_level = |it: &SummarySection| table.definition_of(it.summary).unwrap().sample_level() == Some(level);
        table
            .timeline
            .iter()
            .filter(|segment| segment.sections().iter().any(is_at_level))
            .map(|segment| segment.rows())
            .sum()
    }
}

fn weighted_by_n() -> Ladder {
    Ladder { weights: vec![WeightedColumn { column: "n".into(), scale: 10.0 }], ..Ladder::default() }
}

#[test]
fn an_estimate_costs_no_more_for_a_year_than_for_a_week_and_each_level_is_stored_once() {
    let world = World::with_dense_history(360, 24, |_| ());
    for days in [7, 30, 90, 360] {
        let (sampling, pieces, rows) = world.estimate(days, 50_000_000);
        let are_pieces_large = rows / pieces as u64 >= 100_000;
        assert!(are_pieces_large && rows <= 50_000_000, "{days} days take {pieces} pieces, {rows} rows of {sampling}");
    }
    // The newest rows are too few for the sparser levels.
    let percent_sampled = [3, 6, 9, 12, 15].map(|level| (100 * world.rows_sampled_at(level)).div_ceil(world.rows));
    assert_eq!(percent_sampled, [0, 100, 100, 100, 100]);
    assert!(world.rows_read_for_samples <= world.rows + world.rows / 10, "raw rows are read for samples only once");
}

#[test]
fn dense_levels_age_first_and_the_others_stay_on_servers() {
    let world = World::with_dense_history(120, 8, |spec| {
        (spec.keep, spec.samples) = (Keep { local: Some(Span(8 * DAY)), ..Keep::default() }, weighted_by_n());
    });
    let days_sampled = [3, 6, 9].map(|level| world.rows_sampled_at(level) / (world.rows / 120));
    assert!(matches!(days_sampled, [8, 64..=70, 120]), "{days_sampled:?}");
    let table = world.table();
    assert!(
        table.timeline.iter().filter(|segment| segment.is_attachment()).all(|segment| !table.is_cold(&segment.file))
    );
    // The budget would allow the densest level for all of these, but that would read cold rows.
    assert_eq!([20, 120].map(|days| world.estimate(days, 500_000_000).0.level), [6, 9]);
}

#[test]
fn the_old_samples_serve_until_those_with_new_weights_are_built() {
    let mut world = World::with_dense_history(60, 8, |_| ());
    let (revision, choices) =
        (world.table().physical.revision, Choices { samples: weighted_by_n(), ..Choices::default() });
    world.commit([Op::Table(TABLE, TableOp::Tune { revision, choices: choices.into() })]);
    let (sampling, _, rows) = world.estimate(60, 10_000_000);
    assert!(sampling.method == Method::UNWEIGHTED && rows <= 10_000_000, "{rows} rows of {sampling}");
    // Without its samples, a weighted estimate of these two days would filter 13 times its budget.
    let (sampling, _, rows) = world.estimate(2, 10_000_000);
    assert!(sampling.method == Method::UNWEIGHTED && rows <= 10_000_000, "{rows} rows of {sampling}");
    world.settle(LATER);
    let (sampling, _, rows) = world.estimate(60, 10_000_000);
    assert!(sampling.method != Method::UNWEIGHTED && rows <= 10_000_000, "{rows} rows of {sampling}");
    assert_eq!(world.rows_sampled_at(9), world.rows);
}

#[test]
fn an_estimate_reads_no_raw_rows_for_a_level_that_is_not_stored() {
    let world = World::with_dense_history(4, 8, |_| ());
    // One row in eight would be within the budget, but all rows would have to be read to find those.
    let sampling = world.choice(n_is(1), 50_000_000, 0).0;
    assert_eq!(sampling.level, 6);
}

impl World {
    /// The sample for a filter that so many of a million rows pass, and whether it took a pilot to choose it.
    fn choice(&self, filter: Filter, row_budget: u64, passing: i64) -> (Sampling, bool) {
        let (table, scan, window) = (self.table(), Scan::count(filter), Intervals::all());
        let answers = |it: &Summary, scan: &Scan| it.is_sample() && scan.filter.implies(&it.filter);
        let mut sampler = Sampler::new(&table, &scan, &window, row_budget, &answers);
        if let FirstChoice::Final(sampling) = sampler.first_choice(&Need::Rows) {
            return (sampling.unwrap(), false);
        }
        sampler.learn_from_pilot(&[1_000_000, passing, passing]);
        (sampler.choose(&Need::Rows).unwrap(), true)
    }
}

#[test]
fn a_sample_is_no_denser_than_its_matching_rows_allow_and_a_pilot_runs_only_if_that_is_in_doubt() {
    let by_n = Layout { sort_by: vec!["n".into()], indexes: Vec::new() };
    let world = World::with_dense_history(4, 8, |spec| spec.samples.orders = vec![by_n]);
    let level = |filter, budget, passing| {
        let (sampling, has_pilot) = world.choice(filter, budget, passing);
        (sampling.level, has_pilot)
    };
    // The densest level has 32 million rows. Of 50 million, three may match.
    assert_eq!(level(n_is(1), 50_000_000, 50_000), (3, true));
    assert_eq!(level(n_is(1), 50_000_000, 250_000), (6, true));
    assert_eq!(level(Filter::TRUE, 50_000_000, 0), (9, false));
    let is_null = Filter::IsNull(Expr::Column(n()));
    assert_eq!(level(is_null, 90_000, 0), (12, false));
}

impl World {
    /// Changes the definition at the time `now`, and lets its undo period of no length pass.
    fn age(&mut self, now: Millis, change: impl FnOnce(&mut TableSpec)) {
        let mut spec = TableSpec::clone(&self.table().spec);
        change(&mut spec);
        self.commit([Op::Table(TABLE, TableOp::Update(spec.into())), Op::StartClocks(now)]);
        let expiry = self.table().expiry.clone();
        self.commit([Op::Table(TABLE, TableOp::Tick(expiry.tick(expiry.clock.unwrap(), 0)))]);
    }

    fn due(&self, now: Millis) -> Vec<UpkeepTask> {
        upkeep::due(&self.table(), self.catalog.version, now, Interval::ALL, &BTreeSet::new(), &UpkeepPolicy::default())
    }
}

#[test]
fn no_leaf_is_merged_across_a_day_without_rows() {
    let mut world = World { cells: Some((0, 100)), ..World::new() };
    world.age(LATER, |spec| spec.keep = Keep { raw: Some(Span(DAY)), sample: Some(0), ..Keep::default() });
    for day in [0, 1, 3, 4] {
        world.hand_off(Partition(0), Interval::new(START + day * DAY, START + (day + 1) * DAY), 100_000);
        world.settle(LATER);
    }
    let table = world.table();
    let days = [Interval::new(START, START + 2 * DAY), Interval::new(START + 3 * DAY, START + 5 * DAY)];
    assert_eq!(table.rolled_up_days(Interval::ALL).as_slice(), days);
    assert_eq!(table.leaves(Interval::ALL).count(), 2);
}

#[test]
fn a_day_that_was_emptied_within_a_leaf_is_rolled_up_with_the_summaries_that_are_declared_since() {
    let mut world = World { cells: Some((0, 100)), ..World::new() };
    world.age(LATER, |spec| spec.keep = Keep { raw: Some(Span(DAY)), sample: Some(0), ..Keep::default() });
    let [all, middle] = [(0, 3), (1, 2)].map(|(from, to)| Interval::new(START + from * DAY, START + to * DAY));
    world.hand_off(Partition(0), all, 100_000);
    world.settle(LATER);
    world.commit([Op::Table(TABLE, TableOp::Delete { interval: middle, filter: Filter::TRUE, probe: None })]);
    world.settle(LATER);
    world.age(LATER, |spec| spec.summaries[0].by = vec!["n".into()]);
    assert_eq!(world.table().days_left_raw(), middle.into());

    world.hand_off(Partition(0), middle, 100_000);
    world.settle(LATER);
    let table = world.table();
    assert!(table.timeline.iter().all(|segment| segment.is_rolled_up()));
    let has_declared =
        |time| table.closing.closed_days_at(time).unwrap().1.iter().any(|it| !it.definition.keys().is_empty());
    assert_eq!([all.from, middle.from, middle.to].map(has_declared), [false, true, false]);
    assert_eq!(table.rolled_up_days(Interval::ALL), all.into());
}

#[test]
fn no_day_loses_a_declared_summary_in_a_leaf_with_more_gaps_than_the_catalog_knows() {
    let mut world = World { cells: Some((0, 100)), ..World::new() };
    let days = |from: i64, to: i64| Interval::new(START + (from - 60) * DAY, START + (to - 60) * DAY);
    world.age(LATER, |spec| spec.keep = Keep { raw: Some(Span(DAY)), sample: Some(0), ..Keep::default() });
    world.hand_off(Partition(0), days(0, 51), 100_000);
    world.settle(LATER);
    // The first gap is the narrowest, and is closed in the spans of the purged leaf.
    let gaps = [days(1, 2)].into_iter().chain((1..=16).map(|n| days(3 * n, 3 * n + 2)));
    let delete = |interval| Op::Table(TABLE, TableOp::Delete { interval, filter: Filter::TRUE, probe: None });
    gaps.for_each(|gap| world.commit([delete(gap)]));
    world.settle(LATER);
    world.age(LATER, |spec| spec.summaries[0].by = vec!["n".into()]);

    for day in [days(48, 49), days(24, 25), days(1, 2)] {
        world.hand_off(Partition(0), day, 100_000);
        world.settle(LATER);
        let table = world.table();
        let (_, list) = table.closing.closed_days_at(day.from).unwrap();
        let is_raw = table.timeline.children(None, day).any(|segment| !segment.is_rolled_up());
        assert!(is_raw || list.iter().any(|it| !it.definition.keys().is_empty()), "{day}");
    }
}

#[test]
fn summaries_are_renewed_without_the_time_that_has_expired() {
    let mut world = World::with_history();
    let border = START + 10 * DAY;
    world.age(LATER, |spec| spec.retention = Some(Span(LATER - border)));
    let start = |world: &World| world.table().timeline.iter().map(|it| it.file.spans.hull().from).min().unwrap();
    assert!(start(&world) < border - DAY);
    world.settle(LATER);
    assert_eq!(start(&world), border);
}

#[test]
fn a_renewed_summary_begins_with_its_rows_and_not_at_the_border_of_expiry() {
    // A summary of so many separate hours has spans that bridge the shortest gaps, which are the first.
    let mut world = World::new();
    let starts: Vec<_> = (0..20).map(|nth| START + 24 * nth * HOUR + nth * nth * HOUR / 4).collect();
    starts.iter().for_each(|from| world.hand_off(Partition(0), Interval::new(*from, from + HOUR), 5_000_000));
    world.settle(LATER);
    world.age(LATER, |spec| spec.retention = Some(Span(LATER - starts[2] - 2 * HOUR)));
    world.settle(LATER);
    assert_eq!(world.table().timeline.iter().map(|it| it.file.spans.hull().from).min(), Some(starts[3]));
}

#[test]
fn a_segment_is_purged_once_its_oldest_row_has_long_expired() {
    for (expired, tasks) in [(HOUR, vec![]), (2 * DAY, vec!["purge"])] {
        let mut world = World::new();
        world.hand_off(Partition(0), Interval::new(START, START + 5 * DAY), 100);
        world.age(LATER, |spec| spec.retention = Some(Span(LATER - START - expired)));
        assert_eq!(world.due(LATER).iter().map(|task| task.kind).collect::<Vec<_>>(), tasks);
    }
}

#[test]
fn a_purge_does_not_depend_on_a_merge_with_other_segments() {
    let mut world = World::new();
    (0..4).for_each(|day| world.hand_off(Partition(0), Interval::new(START + day * DAY, START + (day + 1) * DAY), 100));
    let interval = Interval::new(START, START + HOUR);
    world.commit([Op::Table(TABLE, TableOp::Delete { interval, filter: Filter::TRUE, probe: None })]);
    let tasks: Vec<_> = world.due(LATER).iter().map(|task| (task.kind, task.locks.len())).collect();
    assert_eq!(tasks, [("merge", 3), ("purge", 1)]);
}

#[test]
fn a_seal_under_a_replacement_from_before_the_upgrade_is_purged_once_that_is_finished() {
    let (mut world, interval) = (World::new(), Interval::new(START, START + DAY));
    world.catalog.format = Format::V0_3;
    world.commit([Op::Table(TABLE, TableOp::BeginLoad { load: LoadId(1), replace: Some(interval) })]);
    world.hand_off(Partition(0), interval, 100);
    let interval = Interval::new(START, START + HOUR);
    world.commit([Op::Table(TABLE, TableOp::Delete { interval, filter: Filter::TRUE, probe: None })]);
    let purges = |world: &World| {
        let policy = UpkeepPolicy { format: world.catalog.format, ..UpkeepPolicy::default() };
        let due = upkeep::due(&world.table(), world.catalog.version, LATER, Interval::ALL, &BTreeSet::new(), &policy);
        due.iter().filter(|task| task.kind == "purge").count()
    };
    world.commit([Op::FinishUpgrade(Format::V0_3_1)]);
    assert_eq!(purges(&world), 1);
}

#[test]
fn sketches_of_quantiles_from_before_the_upgrade_are_passed_over_and_renewed() {
    for is_attached in [false, true] {
        let mut world = World::new();
        (world.catalog.format, world.policy.format) = (Format::V0_3, Format::V0_3);
        let mut spec = TableSpec { decoding: Default::default(), ..TableSpec::clone(&world.table().spec) };
        let value = Expr::Column(spec.columns[1].clone());
        spec.summaries.push(DeclaredSummary { aggregates: vec!["APPROX_QUANTILE(n)".into()], ..Default::default() });
        let declare = |world: &mut World| world.commit([Op::Table(TABLE, TableOp::Update(spec.clone().into()))]);
        if !is_attached {
            declare(&mut world);
        }
        for day in 0..3 {
            world.hand_off(Partition(0), Interval::new(START + day * DAY, START + (day + 1) * DAY), 5_000_000);
            world.settle(START + (day + 1) * DAY + HOUR);
        }
        if is_attached {
            declare(&mut world);
        }
        world.settle(LATER);
        let reads_raw_rows = |world: &World, function| {
            let aggregates = vec![Aggregate { function, filter: Filter::TRUE }];
            let scan = Scan { output: Output::Groups { keys: Vec::new(), aggregates }, ..Scan::count(Filter::TRUE) };
            let (table, answers) = (world.table(), |it: &Summary| it.aggregates().iter().any(Aggregate::is_quantile));
            table.plan(&scan, &Intervals::all(), answers).segments.iter().any(|it| it.summary().is_none())
        };
        let median = |precision| Function::ApproxQuantile(value.clone(), 500_000, precision);
        assert!(!reads_raw_rows(&world, median(Precision::Coarse)));

        world.commit([Op::FinishUpgrade(Format::V0_3_1)]);
        world.policy.format = Format::V0_3_1;
        assert!(reads_raw_rows(&world, median(Precision::Fine)) && !reads_raw_rows(&world, Function::Rows));
        let (table, finished) = (world.table(), world.catalog.version);
        let renewals = upkeep::due(&table, finished, LATER, Interval::ALL, &BTreeSet::new(), &world.policy);
        assert!(!renewals.is_empty() && renewals.iter().all(|task| task.is_paced));
        for task in renewals {
            let Job::Summarise { sections, .. } = task.job(&table).unwrap().job else { panic!("{task:?}") };
            let of_quantiles = sections.iter().filter(|it| it.summary.aggregates().iter().any(Aggregate::is_quantile));
            let mut inputs = of_quantiles.flat_map(|it| &it.inputs);
            assert!(inputs.all(|piece| !table.timeline.get(piece.file.id).unwrap().is_summary()));
        }
        world.settle(LATER);
        assert!(!reads_raw_rows(&world, median(Precision::Fine)));
    }
}

impl World {
    /// Its column `n` is the tenant, and one of its two summaries groups by that.
    fn of_tenants(servers: usize) -> Self {
        let mut world = Self { policy: UpkeepPolicy { servers, ..UpkeepPolicy::default() }, ..Self::new() };
        let mut spec = TableSpec { tenant: Some("n".into()), ..TableSpec::clone(&world.table().spec) };
        spec.summaries.push(serde_json::from_str(r#"{"by": ["n"], "aggregates": ["COUNT(*)"]}"#).unwrap());
        world.commit([Op::Table(TABLE, TableOp::Update(Arc::new(spec)))]);
        world
    }

    /// The segments that one tenant's count of all time reads.
    fn read_by_a_tenant(&self, answers: impl Fn(&Summary) -> bool) -> Vec<SegmentEntry> {
        let own = Filter::In(Expr::Column(Column { name: "n".into(), kind: ColumnType::Long }), vec![Value::Long(7)]);
        let table = self.table();
        table.plan(&Scan::count(own), &Intervals::all(), answers).segments.iter().map(|it| it.segment.clone()).collect()
    }
}

#[test]
fn late_events_are_cut_by_shard_only_once_they_are_many() {
    let mut world = World::of_tenants(32);
    let mut most_files = 0;
    for now in (START..START + 3 * HOUR).step_by(MINUTE as usize) {
        (0..4).for_each(|it| world.hand_off(Partition(it), Interval::new(now - MINUTE, now), 500_000));
        (0..4).for_each(|it| world.hand_off(Partition(it), Interval::new(now - 7 * DAY, now - HOUR), 5_000));
        world.settle(now);
        most_files = most_files.max(world.table().timeline.iter().filter(|it| !it.is_summary()).count());
    }
    let table = world.table();
    assert_eq!(table.timeline.rows(), world.rows);
    assert!(most_files <= 16 * 35, "{most_files} files for {} rows", world.rows);
    assert!(table.timeline.iter().all(|it| it.rewrites() <= 5 && it.rows() >= 3_900));
    let read = world.read_by_a_tenant(|_| false);
    let rows: u64 = read.iter().map(SegmentEntry::rows).sum();
    assert!(rows < world.rows / 12 && rows > world.rows / 17, "{rows} of {} rows", world.rows);
    assert!(world.tasks.iter().all(|(kind, ..)| *kind != "shard"));
}

#[test]
fn a_history_is_cut_once_there_are_servers_enough_and_gets_summaries_across_its_shards() {
    let mut world = World::of_tenants(7);
    for day in (START..START + 90 * DAY).step_by(DAY as usize) {
        world.hand_off(Partition(0), Interval::new(day, day + DAY), 2_000_000);
        world.settle(day + DAY);
    }
    let now = START + 200 * DAY;
    world.settle(now);
    assert!(world.table().timeline.iter().all(|it| it.file.tenants.is_none()));

    world.tasks.clear();
    world.policy.servers = 32;
    world.settle(now);
    assert!(world.tasks.iter().any(|(kind, is_paced, _)| *kind == "divide" && *is_paced));
    let (table, by_tenant) = (world.table(), |it: &Summary| !it.keys().is_empty());
    for read in [world.read_by_a_tenant(by_tenant), world.read_by_a_tenant(|_| false)] {
        let shards = BTreeSet::from_iter(read.iter().map(|it| it.file.tenants.map(|range| (range.bits, range.index))));
        assert!(shards.len() == 1 && shards.first().unwrap().is_some_and(|(bits, _)| bits == 4), "{shards:?}");
    }
    let of_all = table.plan(&Scan::count(Filter::TRUE), &Intervals::all(), |it| !by_tenant(it));
    assert!(of_all.len() <= 8, "{} pieces for four months", of_all.len());

    // One more halving is not worth a rewrite.
    world.tasks.clear();
    world.policy.servers = 64;
    world.settle(now);
    assert_eq!(world.tasks, []);
}

#[test]
fn seals_that_are_summarised_one_by_one_are_merged_once_where_shards_seal() {
    let most_rewrites = |shards: u16| {
        let mut world = World::new();
        let sharding =
            Sharding { id: ShardingId(1), key: world.table().shard_key_of("n").filter(|_| shards > 1), shards };
        let begin = LiveOp::Begin(sharding.into(), vec![Vec::new(); shards.into()]);
        world.commit([Op::Table(TABLE, TableOp::Live(begin))]);
        for from in (START..START + 16 * MINUTE).step_by(MINUTE as usize / 2) {
            world.hand_off(Partition(0), Interval::new(from, from + MINUTE / 2), 560_000);
            world.settle(from + 4 * MINUTE);
        }
        let table = world.table();
        assert!(table.timeline.iter().filter(|it| !it.is_summary() && !it.is_attachment()).count() <= 4);
        table.timeline.iter().map(|it| it.rewrites()).max()
    };
    assert_eq!([1, 2].map(most_rewrites), [Some(2), Some(1)]);
}

#[test]
fn a_replacement_costs_no_work_for_the_rows_of_earlier_ones_until_it_is_undone() {
    let (mut world, day) = (World::new(), Interval::new(START, START + DAY));
    let mut tasks = Vec::new();
    for load in (1..=6).map(LoadId) {
        world.commit([Op::Table(TABLE, TableOp::BeginLoad { load, replace: Some(day) })]);
        let files =
            vec![world.file(day.into(), Content::Rows { rows: 500_000, key: None, layout: Default::default() })];
        world.commit([Op::Table(TABLE, TableOp::Stage { load, files })]);
        world.commit([Op::Table(TABLE, TableOp::FinishLoad { load, files: 1 })]);
        world.settle(LATER);
        tasks.push(std::mem::take(&mut world.tasks).len());
    }
    assert!(tasks[1..].iter().all(|count| *count == tasks[1]), "{tasks:?}");
    let last = world.table().tombstones.last().unwrap().version;
    world.commit([Op::Table(TABLE, TableOp::Rollback(last))]);
    world.settle(LATER);
    let table = world.table();
    let read = table.plan(&Scan::count(Filter::TRUE), &Intervals::all(), |_| true).segments;
    assert!(matches!(&read[..], [only] if only.segment.is_summary() && only.segment.rows() == 500_000));
}

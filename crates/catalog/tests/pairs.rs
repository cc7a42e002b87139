//! Every pair of the operations in a table's life, with the second begun and finished inside the first.
//!
//! The rows must come out as if the two had run one after the other, or as if one had been refused. Which of these it is
//! must be as docs/concepts/operations.md says.

use baton_catalog::{
    Catalog, Checkpoint, Closing, Draft, Forget, LogIdentity, Op, Probe, Refusal, RejectFile, Replay, ReplayAction,
    SegmentEntry, Table, TableOp,
};
use baton_types::{
    Column, ColumnType, Content, Epoch, FileId, FileRef, Interval, Intervals, LoadId, Millis, Offset, Partition,
    SegmentMeta, Span, SummarySection, TableId, TableSpec, Value, Version,
    scan::{Expr, Filter},
    time::{DAY, HOUR, MINUTE},
};
use std::{collections::BTreeMap, sync::Arc};

const TABLE: TableId = TableId(1);
const NOW: Millis = 20_000 * DAY;
/// All rows are in this day, which is closed and due to be rolled up.
const THE_DAY: Interval = Interval { from: NOW - 10 * DAY, to: NOW - 9 * DAY };
const PERSON: i64 = 7;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Operation {
    Load,
    Replace,
    Rollback,
    Delete,
    Forget,
    Replay,
    RollUp,
    Expiry,
    Update,
}

const OPERATIONS: [(Operation, &str); 9] = [
    (Operation::Load, "Load"),
    (Operation::Replace, "Replace"),
    (Operation::Rollback, "Rollback"),
    (Operation::Delete, "Delete"),
    (Operation::Forget, "Forget"),
    (Operation::Replay, "Replay"),
    (Operation::RollUp, "Roll-up"),
    (Operation::Expiry, "Expiry"),
    (Operation::Update, "Update"),
];

/// Where a row came from, and its user.
type Row = (&'static str, Option<i64>);
/// Finishes an operation that has begun.
type Finish = Box<dyn FnOnce(&mut World) -> Result<(), Refusal>>;

/// A catalog, and the rows of its files.
#[derive(Clone)]
struct World {
    catalog: Catalog,
    files: BTreeMap<FileId, Vec<Row>>,
    ids: u64,
}

fn rows(source: &'static str) -> Vec<Row> {
    vec![(source, Some(PERSON)), (source, Some(8))]
}

fn is_user(user: i64) -> Filter {
    Filter::In(Expr::Column(Column { name: "user".into(), kind: ColumnType::Long }), vec![Value::Long(user)])
}

fn matches(filter: &Filter, (_, user): &Row) -> bool {
    filter.is_true() || filter.values_of("user").unwrap().iter().any(|it| Some(it) == user.map(Value::Long).as_ref())
}

impl World {
    /// A table with two loaded rows.
    fn new() -> Self {
        let spec = r#"{"name": "t", "source": {"partitions": 1}, "keep": {"raw": "1d", "sample": 0}, "retention": "30d",
                       "summaries": [{"by": ["user"], "aggregates": ["COUNT(*)"]}],
                       "columns": [{"name": "__time", "type": "timestamp"}, {"name": "user", "type": "long"},
                                   {"name": "shop", "type": "long"}]}"#;
        let mut draft = Draft::new(&Catalog::default(), NOW, 0);
        draft.add([Op::CreateTable(TableSpec::from_json(spec).unwrap().into()), Op::StartClocks(NOW)]).unwrap();
        let mut world = Self { catalog: draft.catalog().clone(), files: BTreeMap::new(), ids: 0 };
        world.pass_undo_period().unwrap();
        world.load(None, "stored").and_then(|finish| finish(&mut world)).unwrap();
        world
    }

    fn reject(&mut self, wall: Millis) {
        let checkpoint = self.rejection();
        self.change_at(checkpoint, wall).unwrap();
    }

    fn rejection(&mut self) -> TableOp {
        let (saved, records) = (self.table().tails[0].saved, RejectFile { file: self.file_ref(), events: 2 });
        TableOp::Checkpoint(Checkpoint {
            partition: Partition(0),
            epoch: Epoch(0),
            offsets: saved..Offset(saved.0 + 2),
            file: None,
            log: LogIdentity(0),
            bookmarks: Default::default(),
            columns: self.table().spec.columns.len() as _,
            rejected: 2,
            rejects: None,
            records: Some(records),
            filtered: 0,
            too_old: 0,
            accepted_from: self.table().expiry.accepted_from,
            digest: Default::default(),
            landmarks: None,
            ids: None,
            key_formats: Default::default(),
        })
    }

    fn table(&self) -> &Table {
        &self.catalog.tables[&TABLE]
    }

    fn change(&mut self, op: TableOp) -> Result<(), Refusal> {
        self.change_at(op, NOW)
    }

    /// Commits the op, and then tidies, so that nothing can rely on a tombstone which has had its day.
    fn change_at(&mut self, op: TableOp, wall: Millis) -> Result<(), Refusal> {
        for op in [op, TableOp::Tidy] {
            let mut draft = Draft::new(&self.catalog, wall, 0);
            draft.add([Op::Table(TABLE, op)])?;
            self.catalog = draft.catalog().clone();
        }
        Ok(())
    }

    fn pass(&mut self, elapsed: Millis, wall_is_ahead_by: Millis) -> Result<(), Refusal> {
        let expiry = &self.table().expiry;
        let clock = expiry.clock.unwrap();
        let wall = NOW + clock.measured() + elapsed + wall_is_ahead_by;
        self.change(TableOp::Tick(expiry.tick(clock.advanced(elapsed, wall), MINUTE)))
    }

    fn pass_undo_period(&mut self) -> Result<(), Refusal> {
        (0..3).try_for_each(|_| self.pass(MINUTE, 0))
    }

    fn update(&mut self, change: impl FnOnce(&mut TableSpec)) -> Result<(), Refusal> {
        let mut spec = TableSpec::clone(&self.table().spec);
        change(&mut spec);
        self.change(TableOp::Update(Arc::new(spec)))
    }

    fn file_ref(&mut self) -> FileRef {
        self.ids += 1;
        FileRef { id: FileId { nonce: self.ids, ..FileId::default() }, bytes: 1, checksum: 0, packed: None }
    }

    /// A file with these rows, unless there are none.
    fn write(&mut self, rows: Vec<Row>, sections: Option<Vec<SummarySection>>) -> Vec<SegmentMeta> {
        let raw = Content::Rows { rows: rows.len() as u64, key: None, layout: Default::default() };
        let (file, content) = (self.file_ref(), sections.map_or(raw, |it| Content::Summaries(it.into())));
        let meta = SegmentMeta { file, decoded_bytes: 1, spans: THE_DAY.into(), ranges: None, tenants: None, content };
        let files = Vec::from_iter(Some(meta).filter(|_| !rows.is_empty()));
        self.files.insert(file.id, rows);
        files
    }

    fn rows_of(&self, segment: &SegmentEntry, time: Interval) -> Vec<Row> {
        let Some(piece) = self.table().rows_of(segment, &time.into()) else { return Vec::new() };
        let mut rows = self.files[&segment.id()].clone();
        for hidden in &piece.hidden {
            rows.retain(|row| !hidden.blank.is_empty() || !matches(&hidden.filter, row));
            rows.iter_mut().filter(|row| matches(&hidden.filter, row)).for_each(|row| row.1 = None);
        }
        rows
    }

    fn visible(&self) -> Vec<Row> {
        let segments = self.table().timeline.iter();
        let mut rows: Vec<_> = segments.flat_map(|it| self.rows_of(it, self.table().retained())).collect();
        rows.sort_unstable();
        rows
    }

    fn begin_load(&mut self, replace: Option<Interval>) -> Result<LoadId, Refusal> {
        let load = LoadId(self.file_ref().id.nonce);
        self.change(TableOp::BeginLoad { load, replace }).map(|()| load)
    }

    /// Returns the number of files. A load that fails is abandoned, as its client would do.
    fn stage(&mut self, load: LoadId, rows: Vec<Row>) -> Result<u64, Refusal> {
        let files = self.write(rows, None);
        let count = files.len() as u64;
        self.change_or_abort(load, TableOp::Stage { load, files }).map(|()| count)
    }

    fn change_or_abort(&mut self, load: LoadId, op: TableOp) -> Result<(), Refusal> {
        self.change(op).inspect_err(|_| drop(self.change(TableOp::AbortLoad(load))))
    }

    fn load(&mut self, replace: Option<Interval>, source: &'static str) -> Result<Finish, Refusal> {
        let load = self.begin_load(replace)?;
        let files = self.stage(load, rows(source))?;
        Ok(Box::new(move |world| world.change_or_abort(load, TableOp::FinishLoad { load, files })))
    }

    fn probe(&self) -> Option<Probe> {
        let has_match = self.visible().iter().any(|row| row.1 == Some(PERSON));
        let times = self.table().times_to_erase(Interval::ALL, &Intervals::from_iter(has_match.then_some(THE_DAY)));
        let read_at = self.catalog.version;
        Some(Probe { read_at, times, spared: Vec::new(), no_new_match_until: read_at, corrections: None })
    }

    /// Does what a broker does with the table's one file of rejected events.
    fn replay(&mut self) -> Result<Finish, Refusal> {
        let Some(input) = self.table().record_files.front().cloned() else { return Ok(Box::new(|_| Ok(()))) };
        let (load, declared_at) = (self.begin_load(None)?, self.table().declared_at);
        let (mut rows, mut rest) = (rows("replayed"), None);
        rows.retain(|_| THE_DAY.from >= self.table().expiry.accepted_from);
        for rule in self.table().replay_rules().into_iter().filter(|rule| rule.interval.overlaps(THE_DAY)) {
            match rule.action {
                ReplayAction::LeaveOut => rows.retain(|row| !matches(&rule.filter, row)),
                ReplayAction::HoldBack(_) => {
                    (rows, rest) = (Vec::new(), Some(RejectFile { file: self.file_ref(), events: 2 }))
                }
            }
        }
        let (files, inputs, unreadable) = (self.stage(load, rows)?, vec![input.records.file.id], Vec::new());
        let replay = Replay {
            load,
            files,
            declared_at,
            inputs,
            unreadable,
            rest,
            accepted: 0,
            filtered: 0,
            too_old: 0,
            untouched_before: Version(0),
        };
        Ok(Box::new(move |world| world.change_or_abort(load, TableOp::FinishReplay(replay))))
    }

    /// Does what a job does with the raw files that it may take.
    fn roll_up(&mut self) -> Finish {
        let (table, read_at) = (self.table(), self.catalog.version);
        let raw: Vec<_> = table
            .timeline
            .iter()
            .filter(|it| !it.is_rolled_up() && !table.is_frozen(it, read_at, self.catalog.format))
            .collect();
        let rows = raw.iter().flat_map(|segment| self.rows_of(segment, table.kept())).collect();
        let inputs: Vec<_> = raw.iter().map(|segment| segment.id()).collect();
        let (_, list) = table.closing.closed_days_at(THE_DAY.from).unwrap();
        let section = |summary, level| SummarySection {
            summary,
            level: Some(level),
            rows: 2,
            bytes: 2,
            rows_per_value: 1,
            rounded_to: None,
            has_exact_sums: false,
        };
        let sections = list.iter().flat_map(|it| Closing::LEVELS.map(|level| section(it.id, level))).collect();
        let outputs = self.write(rows, Some(sections));
        let op = (!inputs.is_empty()).then_some(TableOp::RollUp { read_at, inputs, outputs });
        Box::new(|world| op.map_or(Ok(()), |op| world.change(op)))
    }

    /// Begins an operation. `undoable` is the replacement that a rollback undoes, and `source` marks loaded rows.
    fn begin(&mut self, operation: Operation, source: &'static str, undoable: Version) -> Result<Finish, Refusal> {
        let commit = |op| -> Finish { Box::new(|world| world.change(op)) };
        let (interval, filter, probe) = (Interval::ALL, is_user(PERSON), self.probe());
        Ok(match operation {
            Operation::Load => self.load(None, source)?,
            Operation::Replace => self.load(Some(THE_DAY), source)?,
            Operation::Rollback => commit(TableOp::Rollback(undoable)),
            Operation::Delete => commit(TableOp::Delete { interval, filter, probe }),
            Operation::Forget => {
                let mut forget = Forget { columns: vec!["user".into()], may_drop_summaries: false, expected: None };
                forget.expected = Some(self.table().judge_forgetting(interval, &filter, &forget)?.into());
                commit(TableOp::Forget { interval, filter, forget, probe })
            }
            Operation::Replay => self.replay()?,
            Operation::RollUp => self.roll_up(),
            Operation::Expiry => {
                self.update(|spec| spec.retention = Some(Span(5 * DAY)))?;
                Box::new(Self::pass_undo_period)
            }
            Operation::Update => {
                let summary = serde_json::from_str(r#"{"by": ["shop", "user"], "aggregates": ["COUNT(*)"]}"#).unwrap();
                Box::new(|world| world.update(|spec| spec.summaries = vec![summary]))
            }
        })
    }

    /// The rows once the replacements are final, what a replay has held back is replayed, and nothing is merely hidden.
    fn in_the_end(mut self) -> Vec<Row> {
        let restorable = self.table().tombstones.iter().filter(|it| it.is_restorable()).map(|it| it.version);
        restorable.collect::<Vec<_>>().into_iter().for_each(|it| self.change(TableOp::Finalise(it)).unwrap());
        self.replay().and_then(|finish| finish(&mut self)).unwrap();
        assert_eq!(self.table().replayable(), 0);
        self.update(|spec| spec.retention = Some(Span(30 * DAY))).unwrap();
        self.visible()
    }
}

/// The cell of the document's table for this pair.
fn outcome(first: Operation, second: Operation) -> &'static str {
    let mut start = World::new();
    if [first, second].contains(&Operation::Replay) {
        start.reject(NOW);
    }
    if [first, second].contains(&Operation::Rollback) {
        start.load(Some(THE_DAY), "undone").and_then(|finish| finish(&mut start)).unwrap();
    }
    let undoable = start.table().tombstones.first().map_or(Version(0), |it| it.version);
    let (first, second) = ((first, "first"), (second, "second"));
    let run = |world: &mut World, (operation, source)| world.begin(operation, source, undoable)?(world);
    let in_turn = |operations: &[(Operation, &'static str)]| {
        let mut world = start.clone();
        operations.iter().try_for_each(|it| run(&mut world, *it)).ok().map(|()| world.in_the_end())
    };

    let mut world = start.clone();
    let finish = world.begin(first.0, first.1, undoable).unwrap();
    let outcomes = (run(&mut world, second).is_ok(), finish(&mut world).is_ok());
    let rows = Some(world.in_the_end());
    match (outcomes, rows == in_turn(&[first, second]), rows == in_turn(&[second, first])) {
        ((true, true), true, true) => "either",
        ((true, true), true, false) => "1, 2",
        ((true, true), false, true) => "2, 1",
        ((true, false), ..) if rows == in_turn(&[second]) => "1 fails",
        ((false, true), ..) if rows == in_turn(&[first]) => "2 fails",
        _ => panic!("{second:?} inside {first:?} gave {outcomes:?} and {rows:?}, as no order of the two does"),
    }
}

#[test]
fn each_pair_has_the_outcome_that_the_document_gives() {
    let line = |(first, name): (Operation, &str)| {
        format!("| **{name}** | {} |\n", OPERATIONS.map(|(second, _)| outcome(first, second)).join(" | "))
    };
    let table = OPERATIONS.map(line).concat();
    assert!(include_str!("../../../docs/concepts/operations.md").contains(&table), "the outcomes are:\n{table}");
}

#[test]
fn a_replay_gives_the_rows_that_would_be_left_had_the_events_never_been_rejected() {
    let after = |operations: &[Operation]| {
        let mut world = World::new();
        world.reject(NOW);
        let mut undoable = Version(0);
        for &operation in operations {
            world.begin(operation, "loaded", undoable).and_then(|finish| finish(&mut world)).unwrap();
            undoable = world.table().tombstones.iter().find(|it| it.is_restorable()).map_or(undoable, |it| it.version);
        }
        let replayed = world.in_the_end().into_iter().filter(|row| row.0 == "replayed");
        replayed.map(|row| row.1.unwrap()).collect::<Vec<_>>()
    };
    assert_eq!(after(&[]), [PERSON, 8]);
    assert_eq!(after(&[Operation::Delete, Operation::RollUp]), [8]);
    assert_eq!(after(&[Operation::Forget, Operation::RollUp]), [8]);
    assert_eq!(after(&[Operation::Replace]), [0; 0]);
    assert_eq!(after(&[Operation::Replace, Operation::Replay, Operation::Rollback]), [PERSON, 8]);
}

#[test]
fn a_replacement_that_began_before_the_upgrade_was_finished_holds_events_back() {
    let mut world = World::new();
    world.catalog.format = baton_types::Format::V0_3;
    let finish = world.begin(Operation::Replace, "loaded", Version(0)).unwrap();
    world.reject(NOW);
    world.catalog.format = baton_types::Format::V0_3_1;
    finish(&mut world).unwrap();
    world.change(TableOp::Finalise(world.table().tombstones[0].version)).unwrap();
    assert!(matches!(world.table().replay_rules()[0].action, ReplayAction::HoldBack(_)));
}

#[test]
fn rejected_events_are_held_back_once_their_deletion_has_been_forgotten_among_too_many() {
    let mut world = World::new();
    world.reject(NOW);
    for user in PERSON..PERSON + 1_100 {
        world.change(TableOp::Delete { interval: Interval::new(0, DAY), filter: is_user(user), probe: None }).unwrap();
    }
    let rules = world.table().replay_rules();
    assert!(rules.len() <= 1_000 && matches!(rules[0].action, ReplayAction::HoldBack(_)));
    let Filter::Any(merged) = &*rules[0].filter else { panic!("all events are held back") };
    assert_eq!(merged[0].values_of("user").unwrap(), (PERSON..=PERSON + 100).map(Value::Long).collect::<Vec<_>>());
    world.change(TableOp::ForgetRejects(Millis::MAX)).unwrap();
    assert_eq!(world.table().replay_rules(), []);
}

#[test]
fn a_removal_without_a_condition_does_not_spread_to_the_time_of_the_deletions_around_it() {
    for position in 0..3 {
        let (mut world, emptied) = (World::new(), Interval::new(-DAY, 0));
        world.reject(NOW);
        for number in 0..1_100 {
            let (interval, filter) = if number == position {
                (emptied, Filter::TRUE)
            } else {
                (Interval::new(0, DAY), is_user(PERSON + number))
            };
            world.change(TableOp::Delete { interval, filter, probe: None }).unwrap();
        }
        let rules = world.table().replay_rules();
        let unconditional: Vec<_> = rules.iter().filter(|it| it.filter.is_true()).map(|it| it.interval).collect();
        assert_eq!((rules.len(), unconditional), (1_000, vec![emptied]));
    }
}

#[test]
fn rejected_events_are_held_back_once_the_definition_that_rejected_them_has_been_forgotten() {
    let mut world = World::new();
    world.reject(NOW);
    world.change(TableOp::Delete { interval: Interval::new(0, DAY), filter: is_user(PERSON), probe: None }).unwrap();
    for update in 1..=110 {
        world.update(|spec| spec.source.time_field = Some(format!("time{update}"))).unwrap();
        let is_held = world.table().replay_rules().iter().any(|it| it.action != ReplayAction::LeaveOut);
        assert_eq!((is_held, world.table().former_readings.len()), (update > 100, update.min(101)));
    }
    world.change(TableOp::ForgetRejects(Millis::MAX)).unwrap();
    assert_eq!(world.table().former_readings, []);
}

#[test]
fn rejected_events_are_kept_for_seven_measured_days_whatever_the_wall_clock_says() {
    for (stamp, later) in [(0, 365 * DAY), (365 * DAY, 0), (-365 * DAY, 0)] {
        let mut world = World::new();
        world.reject(NOW + stamp);
        (0..7 * 24).for_each(|_| world.pass(HOUR, later).unwrap());
        assert_eq!(world.table().replayable(), 2);
        world.pass(HOUR, later).unwrap();
        assert_eq!(world.table().replayable(), 0);
    }
}

#[test]
fn a_replay_holds_back_what_only_the_fast_hand_of_the_clock_has_expired() {
    let mut world = World::new();
    world.reject(NOW);
    world.update(|spec| spec.retention = Some(Span(10 * DAY + 12 * HOUR))).unwrap();
    (0..24).for_each(|_| world.pass(HOUR, 20 * HOUR).unwrap());
    assert_eq!(world.visible(), []);
    world.replay().and_then(|finish| finish(&mut world)).unwrap();
    world.pass(MINUTE, 0).unwrap();
    assert!(world.in_the_end().contains(&("replayed", Some(8))));
}

#[test]
fn a_longer_chunk_leaves_the_border_of_expiry_where_it_is_until_it_has_caught_up() {
    let mut world = World::new();
    world.update(|spec| (spec.keep.raw, spec.retention) = (None, Some(Span(2 * DAY + 12 * HOUR)))).unwrap();
    let border = world.table().expiry.visible_from;
    world.update(|spec| spec.chunk = Span(DAY)).unwrap();
    world.pass(HOUR, 0).unwrap();
    assert_eq!((world.table().expiry.visible_from, border), (NOW - 2 * DAY - 12 * HOUR, NOW - 2 * DAY - 12 * HOUR));
    world.pass(12 * HOUR, 0).unwrap();
    assert_eq!(world.table().expiry.visible_from, NOW - 2 * DAY);
}

#[test]
fn a_first_keep_raw_leaves_the_border_of_expiry_where_it_is_until_its_day_has_expired() {
    let mut world = World::new();
    world.update(|spec| (spec.keep.raw, spec.retention) = (None, Some(Span(2 * DAY + 12 * HOUR)))).unwrap();
    world.update(|spec| spec.keep.raw = Some(Span(DAY))).unwrap();
    world.pass(MINUTE / 2, 0).unwrap();
    assert_eq!(world.table().expiry.visible_from, NOW - 2 * DAY - 12 * HOUR);
    world.pass_undo_period().unwrap();
    assert_eq!(world.table().expiry.visible_from, NOW - 2 * DAY - 12 * HOUR);
    assert_eq!(world.table().days_left_raw(), Interval::new(NOW - 3 * DAY, NOW - 2 * DAY).into());
    world.update(|spec| spec.keep.raw = Some(Span(2 * DAY + HOUR))).unwrap();
    assert_eq!(world.table().expiry.visible_from, NOW - 2 * DAY - 12 * HOUR);
    world.pass(12 * HOUR, 0).unwrap();
    assert_eq!(
        (world.table().expiry.visible_from, world.table().days_left_raw()),
        (NOW - 2 * DAY, Intervals::default())
    );
}

#[test]
fn a_day_of_which_a_part_has_expired_is_not_rolled_up() {
    let mut world = World::new();
    world.update(|spec| (spec.keep.raw, spec.retention) = (None, Some(Span(9 * DAY + 12 * HOUR)))).unwrap();
    world.update(|spec| spec.keep.raw = Some(Span(DAY))).unwrap();
    world.pass_undo_period().unwrap();
    assert_eq!(world.roll_up()(&mut world), Err(Refusal::Stale("a part of that day has expired".into())));
}

#[test]
fn rejected_records_do_not_follow_a_fence_in_its_commit() {
    let interval = Interval::new(NOW, NOW + DAY);
    let replacement = TableOp::BeginLoad { load: LoadId(u64::MAX), replace: Some(interval) };
    for fence in [replacement, TableOp::Delete { interval, filter: is_user(PERSON), probe: None }] {
        let mut world = World::new();
        world.reject(NOW);
        let mut draft = Draft::new(&world.catalog, NOW, 0);
        draft.add([Op::Table(TABLE, fence)]).unwrap();
        assert_eq!(draft.add([Op::Table(TABLE, world.rejection())]), Err(Refusal::NextCommit));
        world.catalog = draft.catalog().clone();
        world.reject(NOW);
    }
}

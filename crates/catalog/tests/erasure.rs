//! The races between a deletion, its probe, and the jobs that are under way.

use baton_catalog::{Catalog, Closing, Draft, Forget, Op, Probe, Refusal, Table, TableOp};
use baton_types::{
    Column, ColumnType, Content, FileId, FileRef, Interval, Intervals, Level, LoadId, Millis, PartFile, Span,
    SummarySection, TableId, TableSpec, Value, Version,
    scan::{Expr, Filter, Scan},
    time::{DAY, MINUTE},
};
use bytes::Bytes;

const TABLE: TableId = TableId(1);
const NOW: Millis = 20_000 * DAY;
const OLD_DAY: Interval = Interval { from: NOW - 10 * DAY, to: NOW - 9 * DAY };
const RAW: u64 = 1;

struct Fixture(Catalog);

fn id(nonce: u64) -> FileId {
    FileId { nonce, ..FileId::default() }
}

fn file(nonce: u64, content: Content) -> PartFile {
    PartFile {
        file: FileRef { id: id(nonce), bytes: 1, checksum: 0, packed: None },
        decoded_bytes: 1,
        spans: OLD_DAY.into(),
        ranges: Default::default(),
        content,
    }
}

fn user_is(user: i64) -> Filter {
    Filter::In(Expr::Column(Column { name: "user".into(), kind: ColumnType::Long }), vec![Value::Long(user)])
}

impl Fixture {
    /// A table with one raw file.
    fn new(keep_raw: Option<Span>) -> Self {
        let spec = r#"{"name": "t", "source": {"partitions": 1}, "summaries": [{"by": ["user"], "aggregates": ["COUNT(*)"]}],
                       "columns": [{"name": "__time", "type": "timestamp"}, {"name": "user", "type": "long"}]}"#;
        let mut spec = TableSpec::from_json(spec).unwrap();
        spec.keep.raw = keep_raw;
        let mut draft = Draft::new(&Catalog::default(), 0, 0);
        draft.add([Op::CreateTable(spec.into()), Op::StartClocks(NOW)]).unwrap();
        let (mut fixture, load) = (Self(draft.catalog().clone()), LoadId(1));
        let raw = file(RAW, Content::Rows { rows: 1_000_000, key: None, layout: Default::default() });
        fixture.change(TableOp::BeginLoad { load, replace: None }).unwrap();
        fixture.change(TableOp::Stage { load, files: vec![raw] }).unwrap();
        fixture.change(TableOp::FinishLoad { load, files: 1 }).unwrap();
        fixture
    }

    fn table(&self) -> &Table {
        &self.0.tables[&TABLE]
    }

    fn change(&mut self, op: TableOp) -> Result<(), Refusal> {
        let mut draft = Draft::new(&self.0, 0, 0);
        draft.add([Op::Table(TABLE, op)])?;
        self.0 = draft.catalog().clone();
        Ok(())
    }

    fn summaries(&self, nonce: u64, levels: &[Level]) -> PartFile {
        let summary = self.table().physical.summaries[0].id;
        let section =
            |level: &Level| SummarySection { summary, level: Some(*level), rows: 9, bytes: 9, rows_per_value: 1 };
        file(nonce, Content::Summaries(levels.iter().map(section).collect()))
    }

    /// The commit of a job that reads this version, and summarises a raw file or renews a summary.
    fn summarise(&self, source: u64, nonce: u64) -> TableOp {
        let absorbs = if source == RAW { Vec::new() } else { vec![id(source)] };
        let file = self.summaries(nonce, &[Level::Day]);
        TableOp::Summarise { read_at: self.0.version, tried: Vec::new(), covers: vec![id(source)], absorbs, file }
    }

    /// A deletion whose probe of this version has found one row, so long after the start of the day.
    fn delete(&self, user: i64, after: Millis) -> TableOp {
        let (table, time) = (self.table(), OLD_DAY.from + after);
        let times = Intervals::from(Level::Minute.grain().bucket(time));
        let found = vec![(table.timeline.get(id(RAW)).map(|raw| &**raw), Bytes::from_static(b"a row"))];
        let corrections =
            table.corrections(&times, table.columns_to_correct().unwrap(), found, Interval::new(time, time + 1).into());
        let probe = Some(Probe {
            read_at: self.0.version,
            times,
            spared: Vec::new(),
            no_new_match_until: self.0.version,
            corrections,
        });
        TableOp::Delete { interval: Interval::ALL, filter: user_is(user), probe }
    }

    /// How many deletions' rows a count subtracts from the summary. `None` if it reads the raw file instead.
    fn subtracted(&self) -> Option<usize> {
        let plan = self.table().plan_for_reader(&Scan::count(Filter::TRUE), &Intervals::all(), |_| true, true);
        let [planned] = &plan.parts[..] else { panic!("{plan:?}") };
        planned.summary().map(|_| self.table().erased_in(planned).len())
    }
}

#[test]
fn a_row_that_two_probes_may_both_have_found_is_not_subtracted_twice() {
    let mut fixture = Fixture::new(None);
    fixture.change(fixture.summarise(RAW, 2)).unwrap();
    let [first, in_the_same_minute, again] = [(7, 0), (8, 1), (7, 0)].map(|(user, after)| fixture.delete(user, after));
    [first, in_the_same_minute].into_iter().for_each(|deletion| fixture.change(deletion).unwrap());
    assert_eq!(fixture.subtracted(), Some(2));
    fixture.change(again).unwrap();
    assert_eq!(fixture.subtracted(), None);
}

#[test]
fn a_renewed_summary_is_corrected_for_just_the_deletions_that_its_job_did_not_see() {
    let mut fixture = Fixture::new(None);
    fixture.change(fixture.summarise(RAW, 2)).unwrap();
    fixture.change(fixture.delete(7, 0)).unwrap();
    let renewal = fixture.summarise(2, 3);
    fixture.change(fixture.delete(8, 1)).unwrap();
    let probed_before_the_renewal = fixture.delete(9, 2);
    fixture.change(renewal).unwrap();
    assert_eq!(fixture.subtracted(), Some(1));
    fixture.change(probed_before_the_renewal).unwrap();
    assert_eq!(fixture.subtracted(), Some(2));
}

#[test]
fn raw_rows_that_a_forgetting_has_deleted_do_not_come_back_in_a_leaf() {
    let mut fixture = Fixture::new(Some(Span(DAY)));
    while fixture.table().closing.due_before < OLD_DAY.to {
        let expiry = &fixture.table().expiry;
        let clock = expiry.clock.unwrap();
        let tick = expiry.tick(clock.advanced(MINUTE, NOW + clock.measured() + MINUTE), MINUTE);
        fixture.change(TableOp::Tick(tick)).unwrap();
    }
    let roll_up = |fixture: &Fixture, read_at: Version| TableOp::RollUp {
        read_at,
        inputs: vec![id(RAW)],
        outputs: vec![fixture.summaries(2, &Closing::LEVELS)],
    };
    let before = fixture.0.version;
    let forget = Forget { columns: vec!["user".into()], may_drop_summaries: false };
    fixture.change(TableOp::Forget { interval: Interval::ALL, filter: user_is(7), forget, probe: None }).unwrap();
    assert!(matches!(fixture.change(roll_up(&fixture, before)), Err(Refusal::Stale(_))));
    fixture.change(roll_up(&fixture, fixture.0.version)).unwrap();
}

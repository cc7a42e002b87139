//! The races between a change of the retention and the rows that are on their way to a commit.

use baton_catalog::{
    AutomaticChange, Catalog, Checkpoint, Cutoff, Draft, LogIdentity, Op, Refusal, Table, TableOp, Tick,
};
use baton_types::{
    Content, Epoch, FileId, FileRef, Format, Interval, LoadId, Millis, Offset, Partition, SegmentMeta, Span, TableId,
    TableSpec,
    time::{DAY, HOUR},
};

const TABLE: TableId = TableId(1);
const NOW: Millis = 20_000 * DAY;

struct Fixture(Catalog);

fn spec(days: Millis) -> TableSpec {
    let spec = r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"}], "source": {"partitions": 1}}"#;
    TableSpec { retention: Some(Span(days * DAY)), ..TableSpec::from_json(spec).unwrap() }
}

fn file(time: Millis) -> SegmentMeta {
    let file = FileRef { id: FileId { nonce: time as u64, ..FileId::default() }, bytes: 1, checksum: 0, packed: None };
    SegmentMeta {
        file,
        decoded_bytes: 1,
        spans: Interval::new(time, time + 1).into(),
        content: Content::Rows { rows: 1, key: None, layout: Default::default() },
        ranges: None,
        tenants: None,
    }
}

impl Fixture {
    fn with_retention(days: Millis) -> Self {
        let mut fixture = Self(Catalog::default());
        fixture.declare(Op::CreateTable(spec(days).into()), NOW);
        fixture
    }

    /// As a coordinator does whose cluster's clocks say `wall`.
    fn declare(&mut self, op: Op, wall: Millis) {
        let mut draft = Draft::new(&self.0, wall, 0);
        draft.add([op, Op::StartClocks(wall)]).unwrap();
        self.0 = draft.catalog().clone();
    }

    /// Lets hours pass, while all clocks say `wall`.
    fn pass_hours_at(&mut self, hours: u32, wall: Millis) {
        for _ in 0..hours {
            let expiry = &self.table().expiry;
            self.change(TableOp::Tick(expiry.tick(expiry.clock.unwrap().advanced(HOUR, wall), DAY))).unwrap();
        }
    }

    fn table(&self) -> &Table {
        &self.0.tables[&TABLE]
    }

    fn change(&mut self, op: TableOp) -> Result<(), Refusal> {
        self.change_at(op, 0)
    }

    fn change_at(&mut self, op: TableOp, wall: Millis) -> Result<(), Refusal> {
        let mut draft = Draft::new(&self.0, wall, 0);
        draft.add([Op::Table(TABLE, op)])?;
        self.0 = draft.catalog().clone();
        Ok(())
    }

    fn retain(&mut self, days: Millis) {
        self.change(TableOp::Update(spec(days).into())).unwrap();
    }

    fn tick(&self, elapsed: Millis) -> TableOp {
        let expiry = &self.table().expiry;
        let clock = expiry.clock.unwrap();
        TableOp::Tick(expiry.tick(clock.advanced(elapsed, NOW + clock.measured() + elapsed), DAY))
    }

    fn pass(&mut self, elapsed: Millis) {
        self.change(self.tick(elapsed)).unwrap();
    }

    /// One event of this time, as an ingester that knows the current version would send it.
    fn parse(&self, time: Millis) -> TableOp {
        let (accepted_from, saved) = (self.table().expiry.accepted_from, self.table().tails[0].saved);
        TableOp::Checkpoint(Checkpoint {
            partition: Partition(0),
            epoch: Epoch(0),
            offsets: saved..Offset(saved.0 + 1),
            file: (time >= accepted_from).then(|| file(time)),
            log: LogIdentity(0),
            bookmarks: Default::default(),
            columns: 1,
            rejected: 0,
            rejects: None,
            records: None,
            filtered: 0,
            too_old: u64::from(time < accepted_from),
            accepted_from,
            digest: Default::default(),
            landmarks: None,
            ids: None,
            key_formats: Default::default(),
        })
    }

    fn stage(&mut self, load: LoadId, time: Millis) -> Result<(), Refusal> {
        self.change(TableOp::BeginLoad { load, replace: None })?;
        self.change(TableOp::Stage { load, files: vec![file(time)] })
    }
}

#[test]
fn events_are_parsed_again_after_a_change_of_the_retention_but_not_after_a_tick() {
    let mut fixture = Fixture::with_retention(7);
    let dropped = fixture.parse(NOW - 30 * DAY);
    fixture.retain(365);
    assert!(matches!(fixture.change(dropped), Err(Refusal::Stale(_))));

    let stored = fixture.parse(NOW - 30 * DAY);
    fixture.retain(7);
    assert!(matches!(fixture.change(stored), Err(Refusal::Stale(_))));

    let at_the_edge = fixture.parse(NOW - 7 * DAY);
    fixture.pass(HOUR);
    fixture.change(at_the_edge).unwrap();
    assert_eq!(fixture.table().too_old, 0);
}

#[test]
fn a_seal_remembers_where_its_checkpoints_left_events_out() {
    let mut fixture = Fixture::with_retention(7);
    for elapsed in [0, HOUR, 0] {
        fixture.change(fixture.parse(0)).unwrap();
        fixture.pass(elapsed);
    }
    let offsets = Offset(0)..Offset(3);
    let seal = TableOp::Seal { partition: Partition(0), epoch: Epoch(0), offsets: offsets.clone(), files: Vec::new() };
    fixture.change(seal).unwrap();
    let cutoff = |from, to, accepted_from| Cutoff { offsets: Offset(from)..Offset(to), accepted_from };
    let expected = [cutoff(0, 2, NOW - 7 * DAY), cutoff(2, 3, NOW - 7 * DAY + HOUR)];
    assert_eq!((fixture.table().too_old, fixture.table().tails[0].cutoffs_in(&offsets)), (3, expected.into()));
}

#[test]
fn a_load_fails_rather_than_lose_rows() {
    let mut fixture = Fixture::with_retention(30);
    assert!(matches!(fixture.stage(LoadId(1), NOW - 31 * DAY), Err(Refusal::Invalid(_))));
    fixture.stage(LoadId(2), NOW - 20 * DAY).unwrap();
    fixture.retain(7);
    assert!(matches!(fixture.change(TableOp::FinishLoad { load: LoadId(2), files: 1 }), Err(Refusal::Invalid(_))));
    fixture.retain(30);
    fixture.change(TableOp::FinishLoad { load: LoadId(2), files: 1 }).unwrap();
}

#[test]
fn rows_go_only_after_a_whole_undo_period_without_a_break() {
    let mut fixture = Fixture::with_retention(30);
    fixture.stage(LoadId(1), NOW - 20 * DAY).unwrap();
    fixture.change(TableOp::FinishLoad { load: LoadId(1), files: 1 }).unwrap();
    for _ in 0..2 {
        fixture.retain(30);
        let late = fixture.tick(HOUR);
        fixture.retain(7);
        assert!(matches!(fixture.change(late), Err(Refusal::Stale(_))));
        (0..24).for_each(|_| fixture.pass(HOUR));
        assert_eq!(fixture.table().timeline.len(), 1);
    }
    fixture.pass(HOUR);
    assert_eq!(fixture.table().timeline.len(), 0);
}

/// A table with a row of yesterday gets a retention and a `keep.raw` while all clocks are a year ahead for a week.
fn confirmed_a_year_ahead() -> Fixture {
    let mut fixture = Fixture(Catalog::default());
    fixture.declare(Op::CreateTable(TableSpec { retention: None, ..spec(0) }.into()), NOW);
    fixture.stage(LoadId(1), NOW - DAY).unwrap();
    fixture.change(TableOp::FinishLoad { load: LoadId(1), files: 1 }).unwrap();
    let mut ageing = spec(30);
    ageing.keep.raw = Some(Span(20 * DAY));
    fixture.declare(Op::Table(TABLE, TableOp::Update(ageing.into())), NOW + 365 * DAY);
    fixture.pass_hours_at(7 * 24, NOW + 365 * DAY);
    fixture
}

#[test]
fn a_retention_that_is_confirmed_while_all_clocks_are_ahead_destroys_nothing() {
    let mut fixture = confirmed_a_year_ahead();
    assert!(!fixture.table().retained().contains(NOW - DAY));
    assert_eq!(fixture.table().timeline.len(), 1);
    assert!(fixture.table().closing.closed_before < NOW - DAY && fixture.table().expiry.accepted_from < NOW - DAY);
    fixture.pass_hours_at(1, NOW + 7 * DAY);
    assert!(fixture.table().retained().contains(NOW - DAY));
}

#[test]
fn rows_go_an_undo_period_after_an_operator_has_stated_that_the_time_is_true() {
    let (mut fixture, later) = (confirmed_a_year_ahead(), NOW + 365 * DAY);
    fixture.declare(Op::Table(TABLE, TableOp::SetClock(later)), later);
    fixture.pass_hours_at(24, later);
    assert_eq!(fixture.table().timeline.len(), 1);
    fixture.pass_hours_at(1, later);
    assert_eq!(fixture.table().timeline.len(), 0);
}

#[test]
fn a_repeated_border_drops_events_until_the_next_update_or_the_end_of_the_hold() {
    let too_old = || TableOp::Repeat(AutomaticChange::TooOld(NOW - 3 * DAY));
    for end in [TableOp::Update(spec(30).into()), TableOp::Hold(None)] {
        let mut fixture = Fixture::with_retention(30);
        assert!(fixture.change_at(too_old(), NOW).is_err(), "the table is not held");
        fixture.change(TableOp::Hold(Some(vec![Offset(1)]))).unwrap();
        assert!(fixture.change_at(too_old(), NOW).is_err(), "it has not reached the hold");
        fixture.change(TableOp::Hold(Some(vec![Offset(0)]))).unwrap();
        for future in [AutomaticChange::Expiry(NOW + 1), AutomaticChange::TooOld(NOW + 1)] {
            assert!(fixture.change_at(TableOp::Repeat(future), NOW).is_err(), "nothing can have expired there");
        }
        fixture.change_at(too_old(), NOW).unwrap();
        fixture.change(TableOp::Hold(Some(vec![Offset(1)]))).unwrap();
        assert_eq!(fixture.table().accepts_events_from(), NOW - 3 * DAY);
        fixture.change(end).unwrap();
        assert_eq!(fixture.table().accepts_events_from(), NOW - 30 * DAY);
    }
}

#[test]
fn automatic_changes_are_read_as_they_are_logged() {
    for text in [
        "expiry:2024-10-04T00:00:00.000Z",
        "too-old:2024-10-04T01:00:00.000Z",
        "undoable:2",
        "rerouting",
        "rerouted:3",
        "routing:ab12-4",
    ] {
        assert_eq!(text.parse::<AutomaticChange>().unwrap().to_string(), text);
    }
    let earliest = AutomaticChange::TooOld(Interval::ALL.from);
    assert_eq!(earliest.to_string().parse(), Ok(earliest));
    for text in ["", "expiry", "expiry:soon", "undoable:-1", "rerouting:1", "routing:ab12-0", "routing:ab12"] {
        assert!(text.parse::<AutomaticChange>().is_err(), "{text}");
    }
}

#[test]
fn before_format_10_a_tick_that_deletes_nothing_makes_events_too_old_as_in_earlier_releases() {
    for (format, days) in [(Format::V0_4, 6), (Format::V0_4_1, 7)] {
        let mut fixture = Fixture::with_retention(7);
        fixture.0.format = format;
        fixture.retain(7);
        let expiry = &fixture.table().expiry;
        let tick = expiry.tick(expiry.clock.unwrap().advanced(DAY, NOW + DAY), Tick::ENDLESS_UNDO);
        fixture.change(TableOp::Tick(tick)).unwrap();
        assert_eq!(fixture.table().expiry.accepted_from, NOW - days * DAY);
    }
}

//! The races between a deletion, its probe, and the jobs that are under way, and which leaves a forgetting must rewrite.

use baton_catalog::{
    Catalog, Closing, Draft, Forget, Insert, Op, Probe, Refresh, Refusal, Table, TableOp, ViewDefinition, ViewOp,
};
use baton_types::{
    Choices, Column, ColumnType, Content, FileId, FileRef, Grain, Interval, Intervals, Level, LoadId, Millis,
    SegmentMeta, Span, Summary, SummarySection, TableId, TableSpec, Value, Version, ViewSpec,
    scan::{Expr, Filter, Output, Scan},
    time::{DAY, MINUTE},
};
use bytes::Bytes;
use std::sync::Arc;

const TABLE: TableId = TableId(1);
const NOW: Millis = 20_000 * DAY;
const OLD_DAY: Interval = Interval { from: NOW - 10 * DAY, to: NOW - 9 * DAY };
const RAW: u64 = 1;

struct Fixture(Catalog);

fn id(nonce: u64) -> FileId {
    FileId { nonce, ..FileId::default() }
}

fn file(nonce: u64, content: Content) -> SegmentMeta {
    SegmentMeta {
        file: FileRef { id: id(nonce), bytes: 1, checksum: 0, packed: None },
        decoded_bytes: 1,
        spans: OLD_DAY.into(),
        ranges: Default::default(),
        tenants: None,
        content,
    }
}

fn is(column: &str, value: i64) -> Filter {
    Filter::In(Expr::Column(Column { name: column.into(), kind: ColumnType::Long }), vec![Value::Long(value)])
}

fn forget_user(interval: Interval, filter: Filter, may_drop_summaries: bool) -> TableOp {
    let forget = Forget { columns: vec!["user".into()], may_drop_summaries, expected: None };
    TableOp::Forget { interval, filter, forget, probe: None }
}

/// Has a summary by each of `keys`.
fn spec(keys: &[&str], keep_raw: Option<Span>) -> Arc<TableSpec> {
    let summaries: Vec<_> =
        keys.iter().map(|key| format!(r#"{{"by": ["{key}"], "aggregates": ["COUNT(*)"]}}"#)).collect();
    let spec = r#"{"name": "t", "source": {"partitions": 1}, "summaries": [SUMMARIES],
                   "columns": [{"name": "__time", "type": "timestamp"}, {"name": "user", "type": "long"},
                               {"name": "shop", "type": "long"}]}"#;
    let mut spec = TableSpec::from_json(&spec.replace("SUMMARIES", &summaries.join(", "))).unwrap();
    spec.keep.raw = keep_raw;
    spec.into()
}

impl Fixture {
    /// A table with one raw file.
    fn new(keys: &[&str], keep_raw: Option<Span>) -> Self {
        let mut draft = Draft::new(&Catalog::default(), 0, 0);
        draft.add([Op::CreateTable(spec(keys, keep_raw)), Op::StartClocks(NOW)]).unwrap();
        let mut fixture = Self(draft.catalog().clone());
        fixture.load(RAW, OLD_DAY);
        fixture
    }

    fn load(&mut self, nonce: u64, day: Interval) {
        let (load, rows) = (LoadId(nonce), Content::Rows { rows: 1_000_000, key: None, layout: Default::default() });
        self.change(TableOp::BeginLoad { load, replace: None }).unwrap();
        self.change(TableOp::Stage { load, files: vec![SegmentMeta { spans: day.into(), ..file(nonce, rows) }] })
            .unwrap();
        self.change(TableOp::FinishLoad { load, files: 1 }).unwrap();
    }

    /// Moves the clock on until the raw rows of [`OLD_DAY`] and all before it are to be rolled up.
    fn tick_until_due(&mut self) {
        while self.table().closing.due_before < OLD_DAY.to {
            let expiry = &self.table().expiry;
            let clock = expiry.clock.unwrap();
            let tick = expiry.tick(clock.advanced(MINUTE, NOW + clock.measured() + MINUTE), MINUTE);
            self.change(TableOp::Tick(tick)).unwrap();
        }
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

    /// A file with all the summaries that the table declares.
    fn summaries(&self, nonce: u64, levels: &[Level]) -> SegmentMeta {
        let section = |summary, level| SummarySection {
            summary,
            level: Some(level),
            rows: 9,
            bytes: 9,
            rows_per_value: 1,
            rounded_to: None,
            has_exact_sums: false,
        };
        let declared = self.table().physical.summaries.iter();
        let sections = declared.flat_map(|it| levels.iter().map(|level| section(it.id, *level)));
        file(nonce, Content::Summaries(sections.collect()))
    }

    /// The commit of a job that read the version `read_at`, and makes a leaf of a raw file or rewrites a leaf.
    fn roll_up(&self, source: u64, nonce: u64, read_at: Version) -> TableOp {
        let spans = self.table().timeline.get(id(source)).unwrap().file.spans.clone();
        let leaf = SegmentMeta { spans, ..self.summaries(nonce, &Closing::LEVELS) };
        TableOp::RollUp { read_at, inputs: vec![id(source)], outputs: vec![leaf] }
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
        TableOp::Delete { interval: Interval::ALL, filter: is("user", user), probe }
    }

    /// How many deletions' rows a count subtracts from the summary. `None` if it reads the raw file instead.
    fn subtracted(&self) -> Option<usize> {
        let plan = self.table().plan_for_reader(&Scan::count(Filter::TRUE), &Intervals::all(), |_| true, true);
        let [planned] = &plan.segments[..] else { panic!("{plan:?}") };
        planned.summary().map(|_| self.table().erased_in(planned).len())
    }
}

#[test]
fn a_row_that_two_probes_may_both_have_found_is_not_subtracted_twice() {
    let mut fixture = Fixture::new(&["user"], None);
    fixture.change(fixture.summarise(RAW, 2)).unwrap();
    let [first, in_the_same_minute, again] = [(7, 0), (8, 1), (7, 0)].map(|(user, after)| fixture.delete(user, after));
    [first, in_the_same_minute].into_iter().for_each(|deletion| fixture.change(deletion).unwrap());
    assert_eq!(fixture.subtracted(), Some(2));
    fixture.change(again).unwrap();
    assert_eq!(fixture.subtracted(), None);
}

#[test]
fn a_renewed_summary_is_corrected_for_just_the_deletions_that_its_job_did_not_see() {
    let mut fixture = Fixture::new(&["user"], None);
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
fn a_deletion_stays_while_a_summary_has_rows_that_an_earlier_one_has_purged() {
    let mut fixture = Fixture::new(&["user"], None);
    fixture.change(fixture.summarise(RAW, 2)).unwrap();
    fixture.change(fixture.delete(7, 0)).unwrap();
    let outputs = vec![file(3, Content::Rows { rows: 999_999, key: None, layout: Default::default() })];
    fixture
        .change(TableOp::Compact { read_at: fixture.0.version, inputs: vec![id(RAW)], outputs, shards: false })
        .unwrap();

    // The second probe finds nothing, since only the summary still has the user.
    let (read_at, times) = (fixture.0.version, Intervals::default());
    let probe = Some(Probe { read_at, times, spared: Vec::new(), no_new_match_until: read_at, corrections: None });
    fixture.change(TableOp::Delete { interval: Interval::ALL, filter: is("user", 7), probe }).unwrap();
    fixture.change(TableOp::Tidy).unwrap();
    assert_eq!(fixture.table().tombstones.len(), 2);
    assert!(!fixture.table().is_untidy(fixture.0.format));

    fixture.change(fixture.summarise(2, 4)).unwrap();
    fixture.change(TableOp::Tidy).unwrap();
    assert!(fixture.table().tombstones.is_empty());
}

#[test]
fn raw_rows_that_a_forgetting_has_deleted_do_not_come_back_in_a_leaf() {
    let mut fixture = Fixture::new(&["user"], Some(Span(DAY)));
    fixture.tick_until_due();
    let before = fixture.0.version;
    fixture.change(forget_user(Interval::ALL, is("user", 7), false)).unwrap();
    assert!(matches!(fixture.change(fixture.roll_up(RAW, 2, before)), Err(Refusal::Stale(_))));
    fixture.change(fixture.roll_up(RAW, 2, fixture.0.version)).unwrap();
}

#[test]
fn a_forgetting_waits_for_the_rewrite_of_a_leaf_with_a_summary_that_no_day_lists_any_more() {
    let (keep_raw, day_before) = (Some(Span(DAY)), Interval::new(OLD_DAY.from - DAY, OLD_DAY.from));
    let mut fixture = Fixture::new(&["user", "shop"], keep_raw);
    let by_user = fixture.table().physical.summaries[0].id;
    fixture.load(2, day_before);
    fixture.tick_until_due();
    fixture.change(fixture.roll_up(RAW, 3, fixture.0.version)).unwrap();
    fixture.change(fixture.roll_up(2, 4, fixture.0.version)).unwrap();

    // Both rolled-up days lose the summary by user, but only the leaf of the day before is rewritten without it.
    fixture.change(forget_user(day_before, is("shop", 1), true)).unwrap();
    fixture.change(TableOp::Update(spec(&["shop"], keep_raw))).unwrap();
    fixture.change(fixture.roll_up(4, 5, fixture.0.version)).unwrap();
    assert!(fixture.table().closing.summaries().all(|it| it.id != by_user));

    fixture.change(forget_user(Interval::ALL, is("user", 7), false)).unwrap();
    fixture.change(TableOp::Tidy).unwrap();
    let table = fixture.table();
    let out_of_date =
        table.leaves(Interval::ALL).filter(|leaf| table.tombstones.iter().any(|it| it.over(leaf).is_some()));
    assert_eq!(out_of_date.map(|leaf| leaf.id()).collect::<Vec<_>>(), [id(3)]);

    fixture.change(fixture.roll_up(3, 6, fixture.0.version)).unwrap();
    fixture.change(TableOp::Tidy).unwrap();
    assert!(fixture.table().tombstones.is_empty());
}

#[test]
fn a_cached_partial_does_not_outlive_the_rewrite_of_a_leaf_that_forgets() {
    let mut fixture = Fixture::new(&["user"], Some(Span(DAY)));
    fixture.tick_until_due();
    fixture.change(fixture.roll_up(RAW, 2, fixture.0.version)).unwrap();
    fixture.change(forget_user(Interval::ALL, is("user", 7), false)).unwrap();
    let cached_at = fixture.0.version;
    fixture.change(fixture.roll_up(2, 3, cached_at)).unwrap();
    assert_eq!(fixture.table().plan_appended(cached_at, &Intervals::all()), None);
}

#[test]
fn all_pieces_share_the_lists_of_deletions_and_take_only_their_own_times() {
    let mut fixture = Fixture::new(&[], None);
    let days = [0, 2, 4].map(|day| Interval::new(NOW + day * DAY, NOW + (day + 1) * DAY));
    (2..).zip(days).for_each(|(nonce, day)| fixture.load(nonce, day));
    let Filter::In(user, _) = is("user", 0) else { unreachable!() };
    for users in [0..1, 1..2, 2..1_000] {
        let filter = Filter::In(user.clone(), users.map(Value::Long).collect());
        fixture.change(TableOp::Delete { interval: Interval::ALL, filter, probe: None }).unwrap();
    }
    let plan = fixture.table().plan(&Scan::count(Filter::TRUE), &days.into_iter().collect(), |_| false);
    let pieces: Vec<_> = plan.segments.iter().map(|planned| &planned.piece).collect();
    assert_eq!(pieces.len(), 3);
    for piece in &pieces {
        assert_eq!((piece.hidden.len(), piece.intervals.length()), (2, DAY));
        assert!(piece.hidden.iter().zip(&pieces[0].hidden).all(|(one, other)| Arc::ptr_eq(&one.filter, &other.filter)));
    }
}

#[test]
fn a_summary_that_tuning_chose_does_not_keep_an_erased_value_in_its_filter() {
    let mut fixture = Fixture::new(&[], None);
    let of = |filter| Arc::new(Summary::groups(filter, Vec::new(), []));
    let others = vec![of(is("user", 8)), of(is("shop", 7))];
    let choices = Choices { summaries: [&others[..], &[of(is("user", 7))]].concat(), ..Choices::default() };
    fixture.change(TableOp::Tune { revision: fixture.table().physical.revision, choices: choices.into() }).unwrap();
    fixture.change(TableOp::Delete { interval: Interval::ALL, filter: is("user", 7), probe: None }).unwrap();
    assert_eq!(fixture.table().physical.choices.summaries, others);
}

impl Fixture {
    fn commit(&mut self, op: Op) {
        let mut draft = Draft::new(&self.0, 0, 0);
        draft.add([op]).unwrap();
        self.0 = draft.catalog().clone();
    }

    /// Makes the view, or begins its next refresh, and finishes that with one file for all time.
    fn refresh(&mut self, name: &str, source: &str) -> TableId {
        let load = LoadId(self.0.version.0 + 100);
        let (query, broker) = (Default::default(), String::new());
        let statement = Insert { query, label: None, user: None, token: 0, started: 0, broker, incarnation: 0 }.into();
        self.commit(Op::View(match self.0.table(name) {
            Some(view) => ViewOp::Begin { table: view.id, load, statement },
            None => {
                let (sql, columns, known_columns, dialect) = Default::default();
                let query =
                    ViewSpec { name: name.into(), sql, columns, reads: [source.into()].into(), known_columns, dialect };
                let (every, lookback) = (Span(MINUTE), Span(0));
                let definition = ViewDefinition { query: query.into(), zone: None, is_druids: false, every, lookback };
                let spec = TableSpec { name: name.into(), ..TableSpec::clone(&spec(&[], None)) }.into();
                ViewOp::Create { spec, definition: definition.into(), load, statement }
            }
        }));
        let table = self.0.tables.values().find(|it| it.loads.contains_key(&load)).unwrap().id;
        let basis = self.0.basis_for(self.0.materialized_view(table).unwrap());
        let rows = file(load.0, Content::Rows { rows: 1, key: None, layout: Default::default() });
        self.commit(Op::Table(table, TableOp::Stage { load, files: vec![rows] }));
        let refresh = Refresh { basis, time: Intervals::all(), rows: 1 }.into();
        self.commit(Op::View(ViewOp::Finish { table, load, files: 1, refresh }));
        table
    }
}

#[test]
fn a_deletion_is_done_only_when_no_view_has_a_file_that_is_made_of_its_rows() {
    let mut it = Fixture::new(&[], None);
    let (low, high) = (it.refresh("low", "t"), it.refresh("high", "low"));
    let of = |filter| Arc::new(Summary::groups(filter, Vec::new(), []));
    let choices = Choices { summaries: vec![of(is("shop", 7)), of(is("shop", 8))], ..Choices::default() }.into();
    it.commit(Op::Table(high, TableOp::Tune { revision: it.0.tables[&high].physical.revision, choices }));
    it.change(TableOp::Delete { interval: OLD_DAY, filter: Filter::TRUE, probe: None }).unwrap();
    it.change(TableOp::Delete { interval: Interval::ALL, filter: is("user", 7), probe: None }).unwrap();
    let is_done_after_tidying = |it: &mut Fixture, tables: &[TableId]| {
        tables.iter().for_each(|table| it.commit(Op::Table(*table, TableOp::Tidy)));
        it.table().tombstones.is_empty()
    };
    assert!(!is_done_after_tidying(&mut it, &[high, low, TABLE]) && it.table().timeline.is_empty());
    it.refresh("low", "t");
    assert!(!is_done_after_tidying(&mut it, &[high, low, TABLE]));
    it.refresh("high", "low");
    assert!(!is_done_after_tidying(&mut it, &[low, TABLE]));
    assert!(is_done_after_tidying(&mut it, &[high, low, TABLE]));
    assert_eq!(it.0.tables[&high].physical.choices.summaries, [of(is("shop", 8))]);
}

#[test]
fn the_time_that_is_possibly_gone_does_not_depend_on_which_days_have_rows() {
    let (half_hour, due_before) = (30 * MINUTE, NOW - 2 * DAY);
    for other_day in [OLD_DAY.from - 3 * DAY, OLD_DAY.from + 3 * DAY] {
        let mut it = Fixture::new(&["shop"], Some(Span(2 * DAY)));
        it.load(2, Interval::new(other_day, other_day + MINUTE));
        it.tick_until_due();
        let gone = |it: &Fixture, window: Interval, is_answered: bool| {
            it.table().possibly_gone(&Scan::count(Filter::TRUE), &window.into(), |_| is_answered)
        };
        assert!(gone(&it, Interval::ALL, false).is_empty(), "nothing has been rolled up yet");
        it.change(it.roll_up(RAW, 3, it.0.version)).unwrap();
        it.change(it.roll_up(2, 4, it.0.version)).unwrap();

        assert_eq!(gone(&it, Interval::ALL, false), Interval::new(Interval::ALL.from, due_before).into());
        assert!(gone(&it, Interval::ALL, true).is_empty());
        assert!(gone(&it, Interval::new(due_before + 1, NOW), false).is_empty());
        let from = OLD_DAY.from - 3 * DAY + half_hour;
        assert_eq!(gone(&it, Interval::new(from, NOW + 1), true), Interval::new(from, from + half_hour).into());
    }
}

#[test]
fn a_zone_of_whole_hours_makes_no_time_possibly_gone_although_its_offset_was_once_odd() {
    let mut it = Fixture::new(&["shop"], Some(Span(2 * DAY)));
    it.tick_until_due();
    it.change(it.roll_up(RAW, 2, it.0.version)).unwrap();
    let gone = |zone: &str, window: Interval| {
        let days = Expr::TimeFloor(Grain { zone: Some(baton_types::Zone::named(zone).unwrap()), ..Level::Day.grain() });
        let output = Output::Groups { keys: vec![days], aggregates: Vec::new() };
        it.table().possibly_gone(&Scan { output, ..Scan::count(Filter::TRUE) }, &window.into(), |_| true)
    };
    assert!(gone("America/New_York", Interval::ALL).is_empty());
    assert!(gone("Asia/Singapore", Interval::ALL).is_empty());
    let without_rows = Interval::new(0, OLD_DAY.from - DAY);
    assert_eq!(gone("Asia/Kolkata", without_rows), without_rows.into());
}

#[test]
fn a_summary_that_came_later_is_possibly_gone_until_the_last_leaf_without_it() {
    let mut it = Fixture::new(&["shop"], Some(Span(2 * DAY)));
    it.tick_until_due();
    it.change(it.roll_up(RAW, 2, it.0.version)).unwrap();
    it.change(TableOp::Update(spec(&["shop", "user"], Some(Span(2 * DAY))))).unwrap();
    it.load(3, Interval::new(OLD_DAY.to + DAY, OLD_DAY.to + 2 * DAY));
    it.tick_until_due();
    it.change(it.roll_up(3, 4, it.0.version)).unwrap();
    let by_user = |summary: &Summary| summary.to_string().contains("user");
    let gone = it.table().possibly_gone(&Scan::count(Filter::TRUE), &Interval::ALL.into(), by_user);
    assert_eq!(gone, Interval::new(Interval::ALL.from, OLD_DAY.to).into());
}

impl Fixture {
    /// A table that keeps what tuning chose, and whose raw file is due.
    fn keeping_choices() -> Self {
        let mut fixture = Self::new(&["user"], Some(Span(DAY)));
        let mut spec = TableSpec::clone(&fixture.table().spec);
        spec.keep.tuned = true;
        fixture.change(TableOp::Update(spec.into())).unwrap();
        fixture.choose_summary_of(7);
        fixture.tick_until_due();
        fixture
    }

    fn choose_summary_of(&mut self, user: i64) {
        let summary =
            Summary::groups(is("user", user), self.table().physical.summaries[0].definition.keys().into(), []);
        let choices = Choices { summaries: vec![summary.into()], ..Choices::default() }.into();
        self.change(TableOp::Tune { revision: self.table().physical.revision, choices }).unwrap();
    }

    fn lists_user(&self, time: Millis, user: i64) -> bool {
        self.table().closing.closed_days_at(time).unwrap().1.iter().any(|it| it.definition.filter == is("user", user))
    }
}

#[test]
fn tuning_leaves_the_list_of_a_day_that_is_being_rolled_up_alone() {
    let mut fixture = Fixture::keeping_choices();
    let job = fixture.roll_up(RAW, 2, fixture.0.version);
    fixture.choose_summary_of(8);
    fixture.change(job).unwrap();
    assert!(fixture.lists_user(OLD_DAY.from, 7) && !fixture.lists_user(OLD_DAY.from, 8));
    assert!(fixture.lists_user(OLD_DAY.from - 1, 8) && !fixture.lists_user(OLD_DAY.from - 1, 7));
}

#[test]
fn a_deletion_takes_a_choice_that_lists_its_value_off_a_day_that_is_being_rolled_up() {
    let mut fixture = Fixture::keeping_choices();
    let job = fixture.roll_up(RAW, 2, fixture.0.version);
    fixture.choose_summary_of(8);
    fixture.change(TableOp::Delete { interval: Interval::ALL, filter: is("user", 7), probe: None }).unwrap();
    assert!(matches!(fixture.change(job), Err(Refusal::Stale(_))) && !fixture.lists_user(OLD_DAY.from, 7));
}

#[test]
fn a_rolled_up_day_loses_a_choice_that_lists_a_deleted_value_but_only_by_consent() {
    let mut fixture = Fixture::keeping_choices();
    fixture.change(fixture.roll_up(RAW, 2, fixture.0.version)).unwrap();
    let delete = |user| TableOp::Delete { interval: Interval::ALL, filter: is("user", user), probe: None };
    assert!(matches!(fixture.change(delete(7)), Err(Refusal::Invalid(_))));
    fixture.change(delete(8)).unwrap();
    let forget = Forget { columns: Vec::new(), may_drop_summaries: true, expected: None };
    fixture.change(TableOp::Forget { interval: Interval::ALL, filter: is("user", 7), forget, probe: None }).unwrap();
    assert!(fixture.table().closing.summaries().all(|it| it.definition.filter != is("user", 7)));
    let leaf = fixture.table().timeline.get(id(2)).unwrap();
    assert!(fixture.table().tombstones[1].over(leaf).unwrap().blank.is_empty());
}

#[test]
fn a_day_stays_raw_that_may_have_been_empty_when_a_leaf_with_too_many_spans_came_to_reach_across_it() {
    let mut fixture = Fixture::new(&["user"], Some(Span(DAY)));
    fixture.tick_until_due();
    let days: Intervals =
        (0..20).map(|n| OLD_DAY.from - 2 * n * DAY).map(|from| Interval::new(from, from + DAY)).collect();
    let leaf = SegmentMeta { spans: days.coarsen(SegmentMeta::MAX_SPANS), ..fixture.summaries(2, &Closing::LEVELS) };
    fixture.change(TableOp::RollUp { read_at: fixture.0.version, inputs: vec![id(RAW)], outputs: vec![leaf] }).unwrap();
    fixture.change(TableOp::Update(spec(&["user", "shop"], Some(Span(DAY))))).unwrap();
    assert!(Intervals::from(days.hull()).subtract(&days).subtract(&fixture.table().days_left_raw()).is_empty());
}

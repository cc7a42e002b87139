//! Replays every small record after generated histories of a table, and holds the outcome against a naive model.

use super::*;
use baton_types::{
    Column, ColumnType, Interval, Value,
    scan::{Expr, Filter, Operator},
    shaping::Formula,
};
use serde_json::json;

/// What a record has in a field, or what a definition makes of it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Read {
    Null,
    Long(i64),
    Fault,
}

/// The fields `a0`, `a1`, `b0` and `b1`.
type Event = [Read; 4];

/// An expression of the columns `a` and `b`.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Term {
    A,
    Coalesce,
    /// `a + 14 / b`, which fails by itself where `b` is 0.
    Quotient,
}

impl Term {
    fn of(self, a: Read, b: Read) -> Read {
        match (self, a, b) {
            (Self::A, ..) => a,
            (_, Read::Fault, _) | (_, _, Read::Fault) => Read::Fault,
            (Self::Coalesce, Read::Null, _) => b,
            (Self::Coalesce, ..) => a,
            (_, Read::Long(_), Read::Long(0)) => Read::Fault,
            (_, Read::Long(a), Read::Long(b)) => Read::Long(a + 14 / b),
            _ => Read::Null,
        }
    }

    fn expr(self) -> Expr {
        let arithmetic = |left, operator, right| Expr::Arithmetic(Box::new(left), operator, Box::new(right));
        let fourteen = Expr::Literal(Value::Long(14), ColumnType::Long);
        match self {
            Self::A => column("a"),
            Self::Coalesce => Expr::Case(vec![(Filter::IsNull(column("a")), column("b"))], Box::new(column("a"))),
            Self::Quotient => Expr::Case(
                vec![(Filter::IsNull(column("a")), column("a"))],
                Box::new(arithmetic(column("a"), Operator::Add, arithmetic(fourteen, Operator::Divide, column("b")))),
            ),
        }
    }
}

fn column(name: &str) -> Expr {
    Expr::Column(Column { name: name.into(), kind: ColumnType::Long })
}

/// The fields from which `a` and `b` are read, and the `as` of the column `p` if there is one.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Definition {
    fields: [usize; 2],
    p: Option<Term>,
}

impl Definition {
    fn all() -> impl Iterator<Item = Self> {
        let formulas = [None, Some(Term::A), Some(Term::Coalesce), Some(Term::Quotient)];
        [[0, 2], [1, 2], [0, 3], [1, 3]].into_iter().flat_map(move |fields| formulas.map(|p| Self { fields, p }))
    }

    fn spec(self) -> Arc<TableSpec> {
        let from = |name, field: usize| json!({"name": name, "type": "long", "from": format!("f{field}")});
        let time = json!({"name": "__time", "type": "timestamp"});
        let mut columns = vec![time, from("a", self.fields[0]), from("b", self.fields[1])];
        columns.extend(self.p.map(|it| json!({"name": "p", "type": "long", "as": format!("{it:?}")})));
        let mut spec: TableSpec = serde_json::from_value(json!({"name": "t", "columns": columns})).unwrap();
        spec.formulas.extend(self.p.map(|it| Formula { column: Some("p".into()), value: it.expr() }));
        Arc::new(spec)
    }
}

#[derive(Clone, Copy, Debug)]
enum Condition {
    ANull,
    Coalesce7,
    P7,
    P14,
    PNull,
    A7AndB2,
}

impl Condition {
    fn filter(self) -> Filter {
        let is = |value, number| Filter::In(value, vec![Value::Long(number)]);
        match self {
            Self::ANull => Filter::IsNull(column("a")),
            Self::Coalesce7 => is(Term::Coalesce.expr(), 7),
            Self::P7 => is(column("p"), 7),
            Self::P14 => is(column("p"), 14),
            Self::PNull => Filter::IsNull(column("p")),
            Self::A7AndB2 => Filter::All(vec![is(column("a"), 7), is(column("b"), 2)]),
        }
    }

    fn reads_p(self) -> bool {
        matches!(self, Self::P7 | Self::P14 | Self::PNull)
    }

    /// Whether it covers the event by the first of these definitions. What that cannot read is as the next reads it that can.
    /// `None` if that definition has no value to test even so.
    fn covers(self, event: Event, definitions: &[Definition]) -> Option<bool> {
        let read = |column: usize| definitions.iter().map(|it| event[it.fields[column]]).find(|it| *it != Read::Fault);
        let (a, b) = (read(0)?, read(1)?);
        let p = || Some(definitions[0].p.map_or(Read::Null, |it| it.of(a, b))).filter(|it| *it != Read::Fault);
        Some(match self {
            Self::ANull => a == Read::Null,
            Self::Coalesce7 => Term::Coalesce.of(a, b) == Read::Long(7),
            Self::P7 => p()? == Read::Long(7),
            Self::P14 => p()? == Read::Long(14),
            Self::PNull => p()? == Read::Null,
            Self::A7AndB2 => (a, b) == (Read::Long(7), Read::Long(2)),
        })
    }
}

fn all_events() -> Vec<Event> {
    let (a, b) = ([Read::Null, Read::Long(7), Read::Fault], [Read::Null, Read::Long(0), Read::Long(2), Read::Fault]);
    let pairs = |of: &[Read]| of.iter().flat_map(|one| of.iter().map(|other| (*one, *other))).collect::<Vec<_>>();
    pairs(&a).into_iter().flat_map(|a| pairs(&b).into_iter().map(move |b| [a.0, a.1, b.0, b.1])).collect()
}

/// The first definition has rejected the events. The deletion came under the one at the position `deleted_under`. Returns the
/// positions of the events that are stored, and of those that are kept.
fn replay(events: &[Event], history: &[Definition], deleted_under: usize, condition: Condition) -> [Vec<usize>; 2] {
    let record = |(position, event): (usize, &Event)| {
        let mut fields = json!({"__time": position});
        for (field, read) in event.iter().enumerate() {
            fields[format!("f{field}")] = match read {
                Read::Null => json!(null),
                Read::Long(number) => json!(number),
                Read::Fault => json!("n/a"),
            };
        }
        let payload = fields.to_string().into();
        RejectedRecord { payload, envelope: None, is_from_kafka: false, rejected_at: Version(1) }
    };
    let waiting: VecDeque<_> = events.iter().enumerate().map(record).collect();
    let (present, formers) = history.split_last().unwrap();
    let former =
        |(it, number): (&Definition, u64)| FormerReading { until: Version(10 * number), spec: Some(it.spec()) };
    let (covers, filter) = (Version(10 * deleted_under as u64 + 5), Arc::new(condition.filter()));
    let mut batch = ReplayBatch {
        spec: present.spec(),
        schemas: Schemas::default(),
        accepted_from: Millis::MIN,
        rules: vec![ReplayRule { covers, interval: Interval::ALL, filter, action: ReplayAction::LeaveOut }],
        formers: formers.iter().zip(1..).map(former).collect(),
        waiting: waiting.clone(),
        tally: Tally::default(),
    };
    let mut stored = Vec::new();
    for file in batch.next_files(FILE_BYTES).unwrap() {
        let times = file.sections()[0].column(baton_types::TIME).unwrap().unwrap();
        stored.extend((0..times.rows()).map(|row| times.get(row).unwrap() as usize));
    }
    [stored, (0..events.len()).filter(|it| batch.tally.rejected.contains(&waiting[*it])).collect()]
}

fn check(events: &[Event], history: &[Definition], deleted_under: usize, condition: Condition) {
    let [stored, kept] = replay(events, history, deleted_under, condition);
    let present = history[history.len() - 1];
    for (position, &event) in events.iter().enumerate() {
        let case = || format!("{event:?}, {condition:?} under number {deleted_under} of {history:?}");
        let [a, b] = present.fields.map(|it| event[it]);
        if [a, b, present.p.map_or(Read::Null, |it| it.of(a, b))].contains(&Read::Fault) {
            assert!(kept.contains(&position), "an event that does not fit is gone: {}", case());
            continue;
        }
        let covers = |definition: usize| condition.covers(event, &history[definition..]);
        let (is_stored, is_kept) = (stored.contains(&position), kept.contains(&position));

        if is_stored {
            for definition in (0..=deleted_under).chain([history.len() - 1]) {
                let verdict = covers(definition);
                assert_ne!(verdict, Some(true), "it was covered by number {definition}, and is stored: {}", case());
            }
        } else if !is_kept {
            assert_eq!(covers(history.len() - 1), Some(true), "it is not covered now, and is gone: {}", case());
            assert_ne!(covers(0), Some(false), "it was not covered, and is gone: {}", case());
        }
        // An update that only mends what could not be read is the ordinary one, and holds nothing back.
        let is_formula_lasting = history.iter().all(|it| it.p == present.p);
        let only_mends = |it: &Definition| (0..2).all(|i| [[a, b][i], Read::Fault].contains(&event[it.fields[i]]));
        if history.iter().all(only_mends) && (is_formula_lasting || !condition.reads_p()) {
            assert!(!is_kept, "it is held back for nothing: {}", case());
        }
    }
}

#[test]
fn a_replay_stores_no_event_that_a_deletion_covered_by_any_definition_and_discards_none_that_it_spared() {
    let (events, mut histories) = (all_events(), Vec::new());
    for first in Definition::all().filter(|it| it.fields == [0, 2]) {
        for second in Definition::all() {
            histories.push(vec![first, second]);
            histories.extend(Definition::all().map(|third| vec![first, second, third]));
        }
    }
    let conditions =
        [Condition::ANull, Condition::Coalesce7, Condition::P7, Condition::P14, Condition::PNull, Condition::A7AndB2];
    for (history, condition) in histories.iter().flat_map(|history| conditions.map(|it| (history, it))) {
        // A column that has been dropped does not come back.
        let has_p: Vec<_> = history.iter().map(|it| it.p.is_some()).collect();
        if has_p.is_sorted() && (condition.reads_p() || !has_p.contains(&true)) {
            let deletions = (0..history.len()).filter(|it| has_p[*it] || !condition.reads_p());
            deletions.for_each(|deleted_under| check(&events, history, deleted_under, condition));
        }
    }
}

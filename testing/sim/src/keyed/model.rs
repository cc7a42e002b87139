//! The rows of a table with a key at each version, from what the clients sent and the order of its commits. It knows nothing
//! of files, bases or folds, and works out each version from the table's creation on.

use crate::check::horizons::{furthest_kept_from, kept_from};
use baton_catalog::{Catalog, Commit, Op, TableOp};
use baton_types::{Interval, LoadId, Millis, Offset, Partition, Value, Version, scan::Filter};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug)]
pub struct Row {
    pub key: i64,
    pub version: i64,
    pub time: Millis,
    /// One of a few values, which filters and deletions go by.
    pub group: i64,
    /// Tells it from all other rows.
    pub serial: i64,
    pub is_deleted: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Record {
    Row(Row),
    WithoutValue { key: i64 },
}

#[derive(Default)]
pub struct Sent {
    pub log: BTreeMap<(Partition, Offset), Record>,
    pub loads: BTreeMap<LoadId, Vec<Row>>,
}

enum Step {
    Change(Record),
    /// Of the winners in this time, and in this group if one is named.
    Erase(Interval, Option<i64>),
}

/// A replacement, with the positions that it has among all operations.
struct Replacement {
    began: usize,
    finished: usize,
    in_force: std::ops::Range<Version>,
}

struct Event {
    version: Version,
    partition: Option<Partition>,
    /// The position of its operation among all.
    op: usize,
    step: Step,
}

#[derive(Default)]
pub struct Model {
    events: Vec<Event>,
    replacements: Vec<Replacement>,
}

impl Model {
    pub fn new(sent: &Sent, commits: Vec<Commit>) -> Self {
        let (mut model, mut catalog, mut began, mut op) = (Self::default(), Catalog::default(), BTreeMap::new(), 0);
        for commit in commits {
            let (version, next) = (commit.version, catalog.apply(commit.clone()).expect("the ledger has applied it"));
            if let Some(before) =
                furthest_kept_from(&catalog, &commit).filter(|before| kept_from(&next) < Some(*before))
            {
                let step = Step::Erase(Interval::new(Interval::ALL.from, before), None);
                model.events.push(Event { version, partition: None, op, step });
            }
            catalog = next;
            for table_op in commit.ops.iter().filter_map(|op| if let Op::Table(_, op) = op { Some(op) } else { None }) {
                op += 1;
                let mut add = |partition, step| model.events.push(Event { version, partition, op, step });
                match table_op {
                    TableOp::Checkpoint(it) => {
                        let records = sent.log.range((it.partition, it.offsets.start)..(it.partition, it.offsets.end));
                        records.for_each(|(_, record)| add(Some(it.partition), Step::Change(*record)));
                    }
                    TableOp::BeginLoad { load, replace: Some(_) } => _ = began.insert(*load, op),
                    TableOp::FinishLoad { load, .. } => {
                        sent.loads[load].iter().for_each(|row| add(None, Step::Change(Record::Row(*row))));
                        let in_force = version..Version(u64::MAX);
                        model.replacements.extend(began.get(load).map(|&began| Replacement {
                            began,
                            finished: op,
                            in_force,
                        }));
                    }
                    TableOp::Rollback(undone) => {
                        let undone = model.replacements.iter_mut().find(|it| it.in_force.start == *undone);
                        undone.expect("only replacements are rolled back").in_force.end = version;
                    }
                    TableOp::Delete { interval, filter, .. } => add(None, Step::Erase(*interval, group_of(filter))),
                    _ => {}
                }
            }
        }
        model.events.sort_by_key(|event| (event.version, event.partition));
        model
    }

    pub fn rows_at(&self, version: Version) -> Vec<Row> {
        let replacement = self.replacements.iter().rfind(|it| it.in_force.contains(&version));
        let mut winners = BTreeMap::<i64, Row>::new();
        for event in self.events.iter().take_while(|event| event.version <= version) {
            let is_replaced =
                replacement.is_some_and(|it| event.op < if event.partition.is_some() { it.began } else { it.finished });
            let is_undone = self.replacements.iter().any(|it| it.finished == event.op && it.in_force.end <= version);
            match event.step {
                Step::Change(_) if is_replaced || is_undone => {}
                Step::Change(Record::Row(row)) => {
                    if winners.get(&row.key).is_none_or(|winner| winner.version <= row.version) {
                        winners.insert(row.key, row);
                    }
                }
                Step::Change(Record::WithoutValue { key }) => {
                    _ = winners.entry(key).and_modify(|it| it.is_deleted = true)
                }
                Step::Erase(time, group) => {
                    for winner in winners.values_mut() {
                        winner.is_deleted |= time.contains(winner.time) && group.is_none_or(|it| it == winner.group);
                    }
                }
            }
        }
        winners.into_values().filter(|row| !row.is_deleted).collect()
    }
}

fn group_of(filter: &Filter) -> Option<i64> {
    match filter.values_of("group")? {
        [Value::Long(group)] => Some(*group),
        _ => unreachable!("the clients delete one group at a time"),
    }
}

//! The rows of a table with a key at each version, from what the clients sent and the order of its commits. It knows nothing
//! of files, bases or folds, and works out each version from the table's creation on.

use super::queries::is_in_group;
use crate::{
    check::{
        self,
        horizons::{furthest_kept_from, kept_from},
    },
    clients::{
        events::{self, KEYS},
        queries::key_is,
    },
};
use baton_catalog::{Catalog, Commit, Op, TableOp};
use baton_types::{Interval, LoadId, Millis, Partition, TableId, Version, scan::Filter};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug)]
pub struct Row {
    pub key: i64,
    pub version: i64,
    pub time: Millis,
    /// One of a few values, which filters and deletions go by. Its column is `origin`.
    pub group: i64,
    /// Tells it from all other rows. Its column is `value`.
    pub serial: i64,
    pub is_deleted: bool,
}

impl Row {
    /// As the queries of all runs see it. Their `key` is only a part of this one.
    pub fn as_queried(self) -> events::Row {
        let Self { key, time, group, serial, .. } = self;
        events::Row { time, origin: group, key: key % KEYS as i64, value: serial, extra: None, draw: 0, id: None }
    }

    fn meets(self, filter: &Filter) -> bool {
        filter.is_true() || *filter == is_in_group(self.group) || *filter == key_is(self.as_queried().key)
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Record {
    Row(Row),
    WithoutValue { key: i64 },
}

#[derive(Default)]
pub struct Sent {
    /// By partition and position in the history.
    pub log: BTreeMap<(Partition, usize), Record>,
    pub loads: BTreeMap<LoadId, Vec<Row>>,
}

enum Step {
    Change(Record),
    /// Of the winners in this time that meet the filter.
    Erase(Interval, Filter),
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
    pub fn new(sent: &Sent, of_log: &check::model::Model, table: TableId, commits: &[Commit]) -> Self {
        let (mut model, mut catalog, mut began, mut op) = (Self::default(), Catalog::default(), BTreeMap::new(), 0);
        for commit in commits {
            let (version, next) = (commit.version, catalog.apply(commit.clone()).expect("the ledger has applied it"));
            if let Some(before) = furthest_kept_from(&catalog, commit).filter(|before| kept_from(&next) < Some(*before))
            {
                let step = Step::Erase(Interval::new(Interval::ALL.from, before), Filter::TRUE);
                model.events.push(Event { version, partition: None, op, step });
            }
            catalog = next;
            for any_op in &commit.ops {
                let table_op = match any_op {
                    Op::Table(id, table_op) if *id == table => table_op,
                    _ => continue,
                };
                op += 1;
                let mut add = |partition, step| model.events.push(Event { version, partition, op, step });
                match table_op {
                    TableOp::Checkpoint(_) | TableOp::SaveTick(_) => {
                        for it in table_op.checkpoints() {
                            for index in &of_log.read[&(it.partition, it.offsets.end)] {
                                add(Some(it.partition), Step::Change(sent.log[&(it.partition, *index)]));
                            }
                        }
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
                    TableOp::Delete { interval, filter, .. } => add(None, Step::Erase(*interval, filter.clone())),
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
                Step::Erase(time, ref filter) => {
                    for winner in winners.values_mut().filter(|it| !it.is_deleted) {
                        winner.is_deleted = time.contains(winner.time) && winner.meets(filter);
                    }
                }
            }
        }
        winners.into_values().filter(|row| !row.is_deleted).collect()
    }
}

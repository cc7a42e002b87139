//! Which rows the table has at each version. It takes from the commits only how far the log is saved and the order of
//! the clients' changes. It knows nothing of files, seals, handoffs, compaction or summaries.

use super::History;
use crate::clients::{TABLE_ID, events::Row, queries::key_is};
use baton_catalog::{Commit, Op, TableOp};
use baton_types::{Interval, LoadId, Millis, Offset, Partition, Version};
use std::collections::BTreeMap;

const NEVER: Version = Version(u64::MAX);

struct Life {
    row: Row,
    born: Version,
    /// The replacement that brought it. Undoing that removes it.
    brought_by: Option<Version>,
    /// The deletions and replacements that hide it, unless they are undone.
    hidden_by: Vec<Version>,
}

#[derive(Default)]
pub struct Model {
    /// In the order in which they entered the table.
    rows: Vec<Life>,
    undone_at: BTreeMap<Version, Version>,
    expired_before: BTreeMap<Version, Millis>,
    pub replaced: Vec<(Version, Interval)>,
    /// By partition: how far it is saved from each version on.
    saved: BTreeMap<Partition, BTreeMap<Version, Offset>>,
    /// The malformed events among those that were saved.
    pub rejected: u64,
    has_extra: bool,
    /// For each replacement under way, its interval and how many rows there were when it began.
    replacing: BTreeMap<LoadId, (Interval, usize)>,
}

impl Model {
    pub fn new(history: &History, commits: &[Commit]) -> Self {
        let mut model = Self::default();
        for commit in commits {
            for op in &commit.ops {
                if let Op::Table(TABLE_ID, op) = op {
                    model.apply(history, commit.version, op);
                }
            }
        }
        model
    }

    fn apply(&mut self, history: &History, version: Version, op: &TableOp) {
        let life = |row, brought_by| Life { row, born: version, brought_by, hidden_by: Vec::new() };
        match op {
            TableOp::Checkpoint(checkpoint) => {
                let new = self.saved(checkpoint.partition, version)..checkpoint.offsets.end;
                let log = history.log.get(&checkpoint.partition).into_iter().flatten();
                for logged in log.filter(|logged| new.contains(&logged.offset)) {
                    let row = logged.row.map(|row| Row { extra: row.extra.filter(|_| self.has_extra), ..row });
                    self.rejected += u64::from(row.is_none());
                    self.rows.extend(row.map(|row| life(row, None)));
                }
                self.saved.entry(checkpoint.partition).or_default().insert(version, new.end.max(new.start));
            }
            TableOp::Skip { partition, resume, .. } => {
                _ = self.saved.entry(*partition).or_default().insert(version, *resume)
            }
            TableOp::Update(spec) => self.has_extra = spec.column("extra").is_some(),
            TableOp::BeginLoad { load, replace: Some(interval) } => {
                self.replacing.insert(*load, (*interval, self.rows.len()));
            }
            TableOp::FinishLoad { load, .. } => {
                let replacing = self.replacing.remove(load);
                if let Some((interval, fence)) = replacing {
                    // What was streamed after it began stays.
                    self.hide(version, |index, row| interval.contains(row.time) && (index < fence || row.origin != 0));
                    self.replaced.push((version, interval));
                }
                let rows = history.loads[load.0 as usize - 1].iter();
                self.rows.extend(rows.map(|row| life(*row, replacing.map(|_| version))));
            }
            TableOp::Delete { interval, filter } => {
                self.hide(version, |_, row| {
                    interval.contains(row.time) && (filter.is_true() || *filter == key_is(row.key))
                });
            }
            TableOp::Rollback(replacement) => _ = self.undone_at.insert(*replacement, version),
            TableOp::Expire(before) => _ = self.expired_before.insert(version, *before),
            _ => {}
        }
    }

    fn hide(&mut self, version: Version, hides: impl Fn(usize, &Row) -> bool) {
        let hidden = self.rows.iter_mut().enumerate().filter(|(index, life)| hides(*index, &life.row));
        hidden.for_each(|(_, life)| life.hidden_by.push(version));
    }

    pub fn saved(&self, partition: Partition, version: Version) -> Offset {
        self.saved.get(&partition).and_then(|saved| saved.range(..=version).next_back()).map_or(Offset(0), |it| *it.1)
    }

    pub fn rows_at(&self, version: Version) -> impl Iterator<Item = Row> {
        let in_force =
            move |change: &Version| (change..self.undone_at.get(change).unwrap_or(&NEVER)).contains(&&version);
        let expired_before = self.expired_before.range(..=version).next_back().map_or(Millis::MIN, |it| *it.1);
        let born = self.rows.iter().take_while(move |life| life.born <= version);
        born.filter(move |life| life.brought_by.iter().all(in_force) && !life.hidden_by.iter().any(in_force))
            .map(|life| life.row)
            .filter(move |row| row.time >= expired_before)
    }
}

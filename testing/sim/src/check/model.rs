//! Which rows the table has at each version. It takes from the commits only how far the log is saved and the order of
//! the clients' changes, and from the catalog where the horizons of expiry stand, which `horizons` checks.
//! It knows nothing of files, seals, handoffs, compaction or summaries.

use super::{History, Logged, repeats::Repeats};
use crate::{
    clients::{TABLE, admin::left_out_key, events::Row, queries::key_is},
    world::Kafka,
};
use baton_catalog::{Catalog, Checkpoint, Commit, Draft, Expiry, IdChange, Op, TableOp};
use baton_types::{Interval, LoadId, Millis, Offset, Offsets, Partition, Version, sample::DrawGenerator};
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
    /// Rows before this are gone for good.
    deleted_before: Millis,
    /// Raw rows before this may have been rolled up at some time. `None` if none have been due.
    pub rolled_up_before: Option<Millis>,
    /// No event from this time on is too old, whatever a checkpoint says.
    accepted_from: Millis,
    /// The valid events among those that were saved which were older than their checkpoint accepted.
    pub too_old: u64,
    pub replaced: Vec<(Version, Interval)>,
    /// By partition: how far it is saved from each version on.
    saved: BTreeMap<Partition, BTreeMap<Version, Offset>>,
    /// By partition: our offsets less the log's, from each version on.
    shifts: BTreeMap<Partition, BTreeMap<Version, i64>>,
    /// By the partition and the end of each checkpoint, the positions of its records in the history.
    pub read: BTreeMap<(Partition, Offset), Vec<usize>>,
    /// By partition and position in the history.
    pub times_saved: BTreeMap<(Partition, usize), u32>,
    /// The version that first saved each of those.
    pub first_saved: BTreeMap<(Partition, usize), Version>,
    /// The malformed events among those that were saved.
    pub rejected: u64,
    /// The records among those that were saved which gave no row.
    pub filtered: u64,
    pub repeats: Repeats,
    left_out_key: Option<i64>,
    has_extra: bool,
    /// For each replacement under way, its interval and how many rows there were when it began.
    replacing: BTreeMap<LoadId, (Interval, usize)>,
}

/// The positions in `log` of the records at `offsets`. Where Kafka has had several, the checkpoint's last record says
/// which history was read. In a compacted topic, its digest says which of them were still there.
fn read_by(checkpoint: &Checkpoint, log: &[Logged], kafka: &Kafka, has_diverged: bool, offsets: Offsets) -> Vec<usize> {
    let position = |record| log.iter().position(|logged| (logged.offset, logged.fingerprint) == record);
    if kafka.is_compacted {
        let hash = checkpoint.bookmarks.as_slice().iter().fold(0, |sum, it| it.digest.hash.wrapping_add(sum));
        let read = kafka.handed_out(checkpoint.partition, offsets, hash);
        return read.expect("a checkpoint has what one reader was given").into_iter().filter_map(position).collect();
    }
    if !has_diverged {
        return (0..log.len()).filter(|index| offsets.contains(&log[*index].offset)).collect();
    }
    let bookmark = checkpoint.bookmarks.as_slice().last();
    let last = bookmark.and_then(|it| position((it.offset, it.fingerprint)));
    let backwards = std::iter::successors(last, |index| log[*index].previous);
    let mut read: Vec<_> = backwards.take_while(|index| offsets.contains(&log[*index].offset)).collect();
    read.reverse();
    read
}

impl Model {
    pub fn new(history: &History, kafka: &Kafka, commits: &[Commit]) -> Self {
        let (mut model, mut catalog) = (Self { deleted_before: Millis::MIN, ..Self::default() }, Catalog::default());
        for commit in commits {
            let mut draft = Draft::new(&catalog, commit.at, commit.nonce);
            for op in &commit.ops {
                draft.add([op.clone()]).expect("the ledger has applied it");
                let table = draft.catalog().table(TABLE);
                if let Some(table) = table {
                    model.follow_expiry(commit.version, &table.expiry);
                    let due_before = Some(table.closing.due_before).filter(|before| *before > Interval::ALL.from);
                    model.rolled_up_before = model.rolled_up_before.max(due_before);
                }
                match op {
                    Op::CreateTable(spec) if spec.name == TABLE => {
                        model.left_out_key = left_out_key(spec);
                        model.repeats.declare(spec);
                    }
                    Op::Table(id, op) if table.is_some_and(|table| table.id == *id) => {
                        model.apply(history, kafka, commit.version, op)
                    }
                    _ => {}
                }
            }
            catalog = draft.catalog().clone();
        }
        model
    }

    fn follow_expiry(&mut self, version: Version, expiry: &Expiry) {
        self.expired_before.insert(version, expiry.visible_from);
        self.accepted_from = expiry.accepted_from;
        let deleted_before = std::mem::replace(&mut self.deleted_before, expiry.kept_from);
        if expiry.kept_from < deleted_before {
            self.hide(version, |_, row| row.time < deleted_before);
        }
    }

    fn apply(&mut self, history: &History, kafka: &Kafka, version: Version, op: &TableOp) {
        let life = |row, brought_by| Life { row, born: version, brought_by, hidden_by: Vec::new() };
        match op {
            TableOp::SaveTick(tick) => {
                for checkpoint in &tick.checkpoints {
                    self.apply(history, kafka, version, &TableOp::Checkpoint(checkpoint.clone()));
                }
            }
            TableOp::Checkpoint(checkpoint) => {
                let new = self.saved(checkpoint.partition, version)..checkpoint.offsets.end;
                let log = history.log.get(&checkpoint.partition).map_or(&[][..], Vec::as_slice);
                let shift = self.shift(checkpoint.partition, version);
                let in_log = |ours: Offset| Offset(ours.0.saturating_sub_signed(shift));
                let has_diverged = history.divergences.contains_key(&checkpoint.partition);
                let read = read_by(checkpoint, log, kafka, has_diverged, in_log(new.start)..in_log(new.end));
                self.read.entry((checkpoint.partition, new.end)).or_default().extend(&read);
                self.repeats.begin(checkpoint);
                for &index in &read {
                    *self.times_saved.entry((checkpoint.partition, index)).or_default() += 1;
                    self.first_saved.entry((checkpoint.partition, index)).or_insert(version);
                    let logged = &log[index];
                    let offset = logged.offset.0.saturating_add_signed(shift);
                    let drawer = DrawGenerator::of_partition(TABLE, checkpoint.partition);
                    self.repeats.pass_record(checkpoint.partition, logged);
                    let Some(rows) = &logged.rows else {
                        self.rejected += 1;
                        continue;
                    };
                    let kept: Vec<_> =
                        rows.iter().zip(0..).filter(|(row, _)| Some(row.key) != self.left_out_key).collect();
                    self.filtered += u64::from(kept.is_empty());
                    for (row, position) in kept {
                        let draw = drawer.draw_of_row(offset, position);
                        if row.time < checkpoint.accepted_from.min(self.accepted_from) {
                            self.too_old += 1;
                        } else if !self.repeats.drops(checkpoint.partition, logged, row) {
                            self.rows
                                .push(life(Row { extra: row.extra.filter(|_| self.has_extra), draw, ..*row }, None));
                        }
                    }
                }
                self.saved.entry(checkpoint.partition).or_default().insert(version, new.end.max(new.start));
            }
            TableOp::ChangeIds { change: IdChange::Bequeath { heir, files }, .. } => {
                files.iter().for_each(|file| self.repeats.pass(*heir, file.newest));
            }
            TableOp::ChangeIds { partition, change: IdChange::Expire { .. }, .. } => self.repeats.expire(*partition),
            TableOp::Partitions(count) => self.repeats.find_partitions(*count),
            TableOp::AdvanceRerouting { from: None, .. } => self.repeats.end_rerouting(),
            TableOp::Skip { partition, resume, .. } => {
                // Our offsets leap over a gap, and stay where they are when the log's go back.
                let (saved, shift) = (self.saved(*partition, version), self.shift(*partition, version));
                let saved = saved.max(Offset(resume.0.saturating_add_signed(shift)));
                self.saved.entry(*partition).or_default().insert(version, saved);
                self.shifts.entry(*partition).or_default().insert(version, saved.0 as i64 - resume.0 as i64);
            }
            TableOp::Update(spec) | TableOp::UpdateIfUnchanged { spec, .. } => {
                self.repeats.declare(spec);
                self.has_extra = spec.column("extra").is_some();
                self.left_out_key = left_out_key(spec);
            }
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
            TableOp::Delete { interval, filter, .. } => {
                self.hide(version, |_, row| {
                    interval.contains(row.time) && (filter.is_true() || *filter == key_is(row.key))
                });
            }
            TableOp::Rollback(replacement) => _ = self.undone_at.insert(*replacement, version),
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

    pub fn shift(&self, partition: Partition, version: Version) -> i64 {
        self.shifts.get(&partition).and_then(|shifts| shifts.range(..=version).next_back()).map_or(0, |it| *it.1)
    }

    pub fn expired_before(&self, version: Version) -> Millis {
        self.expired_before.range(..=version).next_back().map_or(Millis::MIN, |it| *it.1)
    }

    /// With those that have expired, but may come back.
    pub fn rows_at(&self, version: Version) -> impl Iterator<Item = Row> {
        let in_force =
            move |change: &Version| (change..self.undone_at.get(change).unwrap_or(&NEVER)).contains(&&version);
        let born = self.rows.iter().take_while(move |life| life.born <= version);
        born.filter(move |life| life.brought_by.iter().all(in_force) && !life.hidden_by.iter().any(in_force))
            .map(|life| life.row)
    }
}

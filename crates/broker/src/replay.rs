//! Reads a table's rejected records by its present definition, and stages their rows as a load.

use crate::{Broker, UPLOAD_COPIES, former_rows::FormerRows, rejects::fetch};
use baton_catalog::{
    FormerReading, Op, RecordFile, Refusal, RejectFile, RejectedRecord, Replay, ReplayAction, ReplayRule, Table,
    TableOp,
};
use baton_decode::{Numbering, Outcome, Record, Registry, Schemas, Shaper};
use baton_holder::DeepStore;
use baton_scan::{Input, ScanError, visible_rows};
use baton_segment::{Rows, Segment, Split};
use baton_types::{
    EnvExt, HiddenRows, Interval, LoadId, Millis, OFFSET, Offset, Reservation, SpecError, TIME, TableSpec, Version,
};
use baton_wire::CallError;
use futures::{StreamExt, TryStreamExt, stream};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    error::Error,
    sync::Arc,
};

const READS_AT_ONCE: usize = 64;
/// Records are in memory as they were fetched, as decoded, and as written again if they are rejected again.
const RECORD_COPIES: u64 = 4;
/// Rows are written once they take this much memory, or half of what an upload may have if that is less.
const FILE_BYTES: u64 = 32 << 20;
const MAY_BE_A_TOMBSTONE: &str = "it is empty, and the release that kept it did not note whether it was a tombstone";
const IS_READ_OTHERWISE: &str = "the table has read it in several ways since it was rejected, and that may decide whether \
    a deletion or a replacement covers it; undo that change for the time of the replay";

pub(crate) type BatchError = Box<dyn Error + Send + Sync>;

/// One batch of a replay. Nothing has changed until `replay` is committed.
pub struct StagedReplay {
    pub replay: Replay,
    pub rows: u64,
    /// The rows that were left out, since a deletion or a replacement covers them.
    pub deleted: u64,
    /// The records in files that deep storage has lost. They go on counting as rejected.
    pub lost: u64,
    /// The reason for the first record that was rejected again, or held back.
    pub reason: Option<String>,
    /// All the staged files, unless they are too large to be kept in memory.
    files: Option<Vec<Segment>>,
    _memory: Reservation,
}

impl Broker {
    /// Holds the staged rows against the deletions and replacements that have overtaken the replay. Returns whether there
    /// are some and none of them touches a row, so that the replay may be proposed again as it is. That takes far less
    /// time than staging it anew, in which the next of a run of deletions would overtake it.
    pub async fn catch_replay_up(&self, table: &Table, staged: &mut StagedReplay) -> bool {
        let (Ok(head), Some(files)) = (self.head().await, staged.files.clone()) else { return false };
        let is_unchanged = |newest: &&Arc<Table>| newest.declared_at == table.declared_at;
        let Some(newest) = head.tables.get(&table.id).filter(is_unchanged) else { return false };
        let hide = |(interval, filter)| HiddenRows { interval, below: None, filter, blank: Vec::new() };
        let hidden: Vec<_> = newest.overtaking(&staged.replay).into_iter().map(hide).collect();
        let mut tested = BTreeSet::from_iter(hidden.iter().any(|it| it.interval != Interval::ALL).then(|| TIME.into()));
        for HiddenRows { filter, .. } in &hidden {
            filter.for_each_input(&mut |input| _ = tested.insert(input.as_column().map_or(TIME, |it| &it.name).into()));
        }
        if hidden.is_empty() || newest.has_read_otherwise(&tested) {
            return false;
        }
        let is_untouched = move |file: Segment| {
            let rows = file.sections()[0].rows();
            let visible = visible_rows(&Input { hidden: hidden.clone(), ..Input::whole(file, 0) });
            visible.is_ok_and(|visible| visible.is_none_or(|it| it.len() == rows))
        };
        let are_untouched = self.env.compute(move || files.into_iter().all(is_untouched)).await;
        if are_untouched {
            staged.replay.untouched_before = head.version.next();
        }
        are_untouched
    }

    /// Stages the next batch of the records that were rejected by the version `up_to`. `None` if none are left.
    pub async fn stage_replay(&self, table: &Table, up_to: Version) -> Result<Option<StagedReplay>, CallError> {
        let inputs = table.next_to_replay(up_to);
        if inputs.is_empty() {
            return Ok(None);
        }
        let load = LoadId(self.env.random());
        self.propose(Op::Table(table.id, TableOp::BeginLoad { load, replace: None })).await?;
        let staged = self.stage_records(table, load, &inputs).await;
        if staged.is_err() {
            self.abandon_load(table, load).await;
        }
        staged.map(Some)
    }

    /// Aborts a load. A failure is ignored, since the load then times out.
    pub async fn abandon_load(&self, table: &Table, load: LoadId) {
        _ = self.propose(Op::Table(table.id, TableOp::AbortLoad(load))).await;
    }

    async fn stage_records(
        &self,
        table: &Table,
        load: LoadId,
        inputs: &[&RecordFile],
    ) -> Result<StagedReplay, CallError> {
        // The catalog holds the replay against all that has happened since its load began, so the rules must be as new.
        let head = self.head().await?;
        let newest =
            head.tables.get(&table.id).ok_or_else(|| Refusal::NotFound("the table has been dropped".into()))?;
        let (rules, accepted_from) = (newest.replay_rules(), newest.accepts_events_from());
        let formers = newest.former_readings.clone();
        let file_bytes = FILE_BYTES.min(self.max_upload_bytes() / 2);
        let input_bytes: u64 = inputs.iter().map(|it| it.records.file.bytes).sum();
        let mut memory = self.uploads.reserve(RECORD_COPIES * input_bytes + UPLOAD_COPIES * file_bytes).await;

        let deep = DeepStore::new(self.env.clone(), self.deep.clone());
        let reads: Vec<_> = inputs.iter().map(|input| fetch(&deep, input.records.file)).collect();
        let files: Vec<Option<Vec<RejectedRecord>>> = stream::iter(reads).buffered(READS_AT_ONCE).try_collect().await?;
        let mut waiting = VecDeque::new();
        let mut read = Vec::new();
        let mut unreadable = Vec::new();
        let mut lost = 0;
        for (input, records) in inputs.iter().zip(files) {
            let RejectFile { file, events } = input.records;
            if let Some(records) = records {
                read.push(file.id);
                waiting.extend(input.stamp(records));
            } else {
                unreadable.push(file.id);
                lost += u64::from(events);
            }
        }

        let spec = table.physical.spec.clone();
        let payloads: Vec<_> = waiting.iter().filter(|it| it.is_from_kafka).map(|it| &it.payload[..]).collect();
        let schemas = Registry::default().schemas(&spec.source, payloads.into_iter()).await;
        let schemas = schemas.map_err(|error| CallError::Failed(error.to_string()))?;

        waiting.make_contiguous().sort_by_key(|record| record.rejected_at);
        let mut batch = ReplayBatch { spec, schemas, accepted_from, rules, formers, waiting, tally: Tally::default() };
        let (mut files, mut rows, mut all_files) = (0, 0, None);
        while !batch.waiting.is_empty() {
            let uploads;
            (uploads, batch) = self.env.compute(move || (batch.next_files(file_bytes), batch)).await;
            let uploads = uploads.map_err(|error| Refusal::Invalid(error.to_string()))?;
            all_files = (files == 0 && batch.waiting.is_empty()).then(|| uploads.clone());
            for upload in uploads {
                rows += self.stage(table.id, load, upload.bytes().clone(), None).await?;
                files += 1;
            }
        }

        let Tally { accepted, filtered, too_old, deleted, rejected, reason } = batch.tally;
        let mut rest = None;
        if !rejected.is_empty() {
            let head = self.head().await?;
            let (file, bytes) = RejectFile::encode(&rejected, self.env.new_file(head.version, head.format));
            let stored = deep.put_object(file.file.id, bytes).await;
            stored.map_err(|error| CallError::Failed(format!("deep storage: {error}")))?;
            rest = Some(file);
        }
        let (declared_at, inputs) = (table.declared_at, read);
        let untouched_before = Version::default();
        let replay = Replay {
            load,
            files,
            declared_at,
            inputs,
            unreadable,
            rest,
            accepted,
            filtered,
            too_old,
            untouched_before,
        };
        memory.shrink_to(all_files.iter().flatten().map(Segment::decoded_bytes).sum());
        Ok(StagedReplay { replay, rows, deleted, lost, reason, files: all_files, _memory: memory })
    }
}

/// Records on their way to rows.
struct ReplayBatch {
    spec: Arc<TableSpec>,
    schemas: Schemas,
    /// Rows with an earlier time are too old.
    accepted_from: Millis,
    rules: Vec<ReplayRule>,
    formers: Vec<FormerReading>,
    /// In the order of their rejection.
    waiting: VecDeque<RejectedRecord>,
    tally: Tally,
}

/// What has become of the records of a batch so far.
#[derive(Default)]
struct Tally {
    accepted: u64,
    filtered: u64,
    too_old: u64,
    deleted: u64,
    rejected: Vec<RejectedRecord>,
    reason: Option<String>,
}

impl ReplayBatch {
    /// Takes at least one waiting record, and more until their rows have `most_bytes`. Gives the files of those rows.
    fn next_files(&mut self, most_bytes: u64) -> Result<Vec<Segment>, BatchError> {
        // A row's offset is its `RowId`, with the position of its record in `taken`.
        let mut rows = Rows::with_offsets(&self.spec);
        let mut shape = shaping(&self.spec, &rows, &self.schemas, self.accepted_from, Numbering::Elements)?;
        let mut taken = Vec::new();
        while let Some(kept) = self.waiting.pop_front() {
            taken.push((shape(&mut rows, taken.len(), &kept), kept));
            if rows.memory() as u64 >= most_bytes {
                break;
            }
        }
        let mut kept_rows = Rows::new(&self.spec);
        let doubted = taken.iter().enumerate().filter(|(_, (_, record))| record.may_be_a_tombstone());
        let mut held: BTreeMap<_, _> = doubted.map(|(position, _)| (position, MAY_BE_A_TOMBSTONE)).collect();
        let shaped = rows.write(&Split::default())?;
        drop(rows);
        let hidden = |rule: &ReplayRule| {
            let covered = taken.partition_point(|(_, record)| record.rejected_at <= rule.covers);
            let below = Some(RowId::first_of(covered).offset());
            HiddenRows { interval: rule.interval, below, filter: rule.filter.clone(), blank: Vec::new() }
        };
        let records = taken.iter().map(|(_, record)| record).collect();
        let mut former_rows = FormerRows::new(&self.formers, &self.spec, &self.schemas, records, &shaped)?;
        let mut left_out = Vec::new();
        for rule in &self.rules {
            let formerly = former_rows.judge(rule)?;
            match &rule.action {
                ReplayAction::LeaveOut => {
                    left_out.push(hidden(rule));
                    for segment in shaped.iter().filter(|_| !formerly.is_empty()) {
                        let rows = judge_rows(segment, vec![hidden(rule)])?.into_iter();
                        let disputed =
                            rows.filter(|(row, matches)| formerly.get(row).is_some_and(|it| it.may_be(!matches)));
                        held.extend(disputed.map(|(row, _)| (row.record, IS_READ_OTHERWISE)));
                    }
                }
                ReplayAction::HoldBack(why) => {
                    let filter = Arc::new(self.spec.columns.may_hold(&rule.filter));
                    for segment in &shaped {
                        let rows = judge_rows(segment, vec![HiddenRows { filter: filter.clone(), ..hidden(rule) }])?;
                        let may_match =
                            |(row, matches): &_| *matches || formerly.get(row).is_some_and(|it| it.may_be(true));
                        held.extend(rows.into_iter().filter(may_match).map(|(row, _)| (row.record, &**why)));
                    }
                }
            }
        }
        for segment in &shaped {
            let rows = (0..).zip(judge_rows(segment, left_out.clone())?);
            let (deleted, kept): (Vec<_>, Vec<_>) = rows
                .filter(|(_, (row, _))| !held.contains_key(&row.record))
                .partition(|(_, (_, is_hidden))| *is_hidden);
            self.tally.deleted += deleted.len() as u64;
            kept_rows.push_section(segment, 0, Some(kept.into_iter().map(|(row, _)| row).collect()))?;
        }
        for (position, (outcome, record)) in taken.into_iter().enumerate() {
            match held.get(&position) {
                Some(why) => self.tally.keep(record, why),
                None => self.tally.add(outcome, record),
            }
        }
        Ok(write_within(kept_rows, 2 * most_bytes)?)
    }
}

/// The positions of a row's record among those that are shaped together, and of its element in that record.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RowId {
    pub record: usize,
    element: u32,
}

impl RowId {
    pub fn first_of(record: usize) -> Self {
        Self { record, element: 0 }
    }

    fn offset(self) -> Offset {
        Offset((self.record as u64) << u32::BITS | u64::from(self.element))
    }

    /// Those of a segment that was written of what [`shaping`] added, in its order.
    pub fn all_in(segment: &Segment) -> Result<Vec<Self>, ScanError> {
        let section = &segment.sections()[0];
        let offsets = section.column(OFFSET)?.expect("the rows were written with offsets");
        let offsets = (0..section.rows()).map(|row| offsets.get(row).expect("each row has one") as u64);
        Ok(offsets.map(|it| Self { record: (it >> u32::BITS) as usize, element: it as u32 }).collect())
    }
}

/// A function that adds the rows of the record at a position to `rows`, each with its [`RowId`] as its offset.
pub(crate) fn shaping(
    spec: &TableSpec,
    rows: &Rows,
    schemas: &Schemas,
    accepted_from: Millis,
    numbering: Numbering,
) -> Result<impl FnMut(&mut Rows, usize, &RejectedRecord) -> Outcome + use<>, SpecError> {
    let mut of_kafka = Shaper::new(spec, rows, schemas)?.numbered(numbering);
    let mut of_builtin_log = Shaper::for_files(spec, rows)?.numbered(numbering);
    Ok(move |rows: &mut Rows, position: usize, kept: &RejectedRecord| {
        let shaper = if kept.is_from_kafka { &mut of_kafka } else { &mut of_builtin_log };
        let (offset, envelope) = (RowId::first_of(position).offset(), kept.envelope.as_ref());
        shaper.push(rows, Record { offset, envelope, accepted_from, ..Record::of(&kept.payload) })
    })
}

/// For each row of the segment, which it is and whether it is hidden.
pub(crate) fn judge_rows(segment: &Segment, hidden: Vec<HiddenRows>) -> Result<Vec<(RowId, bool)>, ScanError> {
    let visible = visible_rows(&Input { hidden, ..Input::whole(segment.clone(), 0) })?;
    let is_hidden = |row: usize| visible.as_ref().is_some_and(|it| it.binary_search(&(row as u32)).is_err());
    Ok(RowId::all_in(segment)?.into_iter().enumerate().map(|(row, id)| (id, is_hidden(row))).collect())
}

/// Writes files of at most `most_bytes` when decoded, or of one row. Their size cannot be told before they are written.
pub(crate) fn write_within(mut rows: Rows, most_bytes: u64) -> baton_segment::Result<Vec<Segment>> {
    let mut unchecked =
        if rows.is_empty() { Vec::new() } else { rows.write(&Split { strays_apart: true, ..Split::default() })? };
    let mut files = Vec::new();
    while let Some(file) = unchecked.pop() {
        let count = file.sections()[0].rows();
        if file.decoded_bytes() <= most_bytes || count == 1 {
            files.push(file);
        } else {
            rows.clear();
            rows.push_section(&file, 0, None)?;
            unchecked.extend(rows.write(&Split { most_rows: count.div_ceil(2), ..Split::default() })?);
        }
    }
    Ok(files)
}

impl Tally {
    fn add(&mut self, outcome: Outcome, record: RejectedRecord) {
        match outcome {
            Outcome::Kept { too_old, .. } => self.too_old += u64::from(too_old),
            Outcome::Filtered => self.filtered += 1,
            Outcome::Rejected(reason) => return self.keep(record, &reason),
        }
        self.accepted += 1;
    }

    fn keep(&mut self, record: RejectedRecord, reason: &impl ToString) {
        self.reason.get_or_insert_with(|| reason.to_string());
        self.rejected.push(record);
    }
}

#[cfg(test)]
mod histories;

#[cfg(test)]
mod tests {
    use super::*;
    use bytes::Bytes;

    #[tokio::test]
    async fn an_empty_record_that_an_earlier_release_kept_gives_no_row() {
        let spec = r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp", "from": "at"}], "source":
            {"kafka": "k:9092", "format": "protobuf", "schema": "syntax = 'proto3'; message M { int64 at = 1; }"}}"#;
        let spec = Arc::new(TableSpec::from_json(spec).unwrap());
        let schemas = Registry::default().schemas(&spec.source, std::iter::empty()).await.unwrap();
        let empty = |at| RejectedRecord {
            payload: Bytes::new(),
            envelope: None,
            is_from_kafka: true,
            rejected_at: Version(at),
        };
        let (waiting, tally) = ([0, 7].map(empty).into(), Tally::default());
        let (rules, formers) = (Vec::new(), Vec::new());
        let mut batch = ReplayBatch { spec, schemas, accepted_from: Millis::MIN, rules, formers, waiting, tally };
        let files = batch.next_files(FILE_BYTES).unwrap();
        assert_eq!((files.len(), batch.tally.accepted, batch.tally.rejected), (1, 1, vec![empty(0)]));
    }
}

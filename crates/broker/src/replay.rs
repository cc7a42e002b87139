//! Reads a table's rejected records by its present definition, and stages their rows as a load.

use crate::{Broker, UPLOAD_COPIES, rejects::fetch};
use baton_catalog::{Op, RecordFile, Refusal, RejectFile, RejectedRecord, Replay, Table, TableOp};
use baton_decode::{Outcome, Record, Registry, Schemas, Shaper};
use baton_holder::DeepStore;
use baton_segment::{Rows, Split};
use baton_types::{EnvExt, LoadId, Millis, TableSpec, Version};
use baton_wire::CallError;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use std::{collections::VecDeque, sync::Arc};

const READS_AT_ONCE: usize = 64;
/// Records are in memory as they were fetched, as decoded, and as written again if they are rejected again.
const RECORD_COPIES: u64 = 4;
/// Rows are written once they take this much memory, or half of what an upload may have if that is less.
const FILE_BYTES: u64 = 32 << 20;

/// One batch of a replay. Nothing has changed until `replay` is committed.
pub struct StagedReplay {
    pub replay: Replay,
    pub rows: u64,
    /// The records in files that deep storage has lost. They go on counting as rejected.
    pub lost: u64,
    /// The reason for the first record that was rejected again.
    pub reason: Option<String>,
}

impl Broker {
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
        let file_bytes = FILE_BYTES.min(self.max_upload_bytes() / 2);
        let input_bytes: u64 = inputs.iter().map(|it| it.records.file.bytes).sum();
        let _memory = self.uploads.reserve(RECORD_COPIES * input_bytes + UPLOAD_COPIES * file_bytes).await;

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
                waiting.extend(records);
            } else {
                unreadable.push(file.id);
                lost += u64::from(events);
            }
        }

        let spec = table.physical.spec.clone();
        let payloads: Vec<_> = waiting.iter().filter(|it| it.is_from_kafka).map(|it| &it.payload[..]).collect();
        let schemas = Registry::default().schemas(&spec.source, payloads.into_iter()).await;
        let schemas = schemas.map_err(|error| CallError::Failed(error.to_string()))?;

        let accepted_from = table.expiry.visible_from;
        let mut batch = ReplayBatch { spec, schemas, accepted_from, waiting, tally: Tally::default() };
        let (mut files, mut rows) = (0, 0);
        while !batch.waiting.is_empty() {
            let uploads;
            (uploads, batch) = self.env.compute(move || (batch.next_files(file_bytes), batch)).await;
            for upload in uploads? {
                rows += self.stage(table.id, load, upload, None).await?;
                files += 1;
            }
        }

        let Tally { accepted, filtered, too_old, rejected, reason } = batch.tally;
        let mut rest = None;
        if !rejected.is_empty() {
            let (file, bytes) = RejectFile::encode(&rejected, self.env.new_file(self.head().await?.version));
            let stored = deep.put_object(file.file.id, bytes).await;
            stored.map_err(|error| CallError::Failed(format!("deep storage: {error}")))?;
            rest = Some(file);
        }
        let (declared_at, inputs) = (table.declared_at, read);
        let replay = Replay { load, files, declared_at, inputs, unreadable, rest, accepted, filtered, too_old };
        Ok(StagedReplay { replay, rows, lost, reason })
    }
}

/// Records on their way to rows.
struct ReplayBatch {
    spec: Arc<TableSpec>,
    schemas: Schemas,
    /// Rows with an earlier time are too old.
    accepted_from: Millis,
    waiting: VecDeque<RejectedRecord>,
    tally: Tally,
}

/// What has become of the records of a batch so far.
#[derive(Default)]
struct Tally {
    accepted: u64,
    filtered: u64,
    too_old: u64,
    rejected: Vec<RejectedRecord>,
    reason: Option<String>,
}

impl ReplayBatch {
    /// Takes at least one waiting record, and more until their rows have `most_bytes`. Gives the files of those rows.
    fn next_files(&mut self, most_bytes: u64) -> Result<Vec<Bytes>, Refusal> {
        let invalid = |error: &dyn std::error::Error| Refusal::Invalid(error.to_string());
        let mut rows = Rows::new(&self.spec);
        let mut of_kafka = Shaper::new(&self.spec, &rows, &self.schemas).map_err(|error| invalid(&error))?;
        let mut of_builtin_log = Shaper::for_files(&self.spec, &rows).map_err(|error| invalid(&error))?;
        while let Some(kept) = self.waiting.pop_front() {
            let shaper = if kept.is_from_kafka { &mut of_kafka } else { &mut of_builtin_log };
            let (envelope, accepted_from) = (kept.envelope.as_ref(), self.accepted_from);
            let outcome = shaper.push(&mut rows, Record { envelope, accepted_from, ..Record::of(&kept.payload) });
            self.tally.add(outcome, kept);
            if rows.memory() as u64 >= most_bytes {
                break;
            }
        }
        let segments =
            rows.write(&Split { strays_apart: true, ..Split::default() }).map_err(|error| invalid(&error))?;
        Ok(segments.iter().map(|segment| segment.bytes().clone()).collect())
    }
}

impl Tally {
    fn add(&mut self, outcome: Outcome, record: RejectedRecord) {
        match outcome {
            Outcome::Kept { too_old, .. } => self.too_old += u64::from(too_old),
            Outcome::Filtered => self.filtered += 1,
            Outcome::Rejected(reason) => {
                self.reason.get_or_insert_with(|| reason.to_string());
                self.rejected.push(record);
                return;
            }
        }
        self.accepted += 1;
    }
}

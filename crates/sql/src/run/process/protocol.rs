//! What a broker and its worker process say to each other, over the worker's standard input and output.
//!
//! The broker sends a [`Job`]. The worker then sends [`Request`]s for what it needs of the query's snapshot, each of
//! which the broker answers, and last one that ends the job. Both are the same binary, so there are no versions.
//!
//! A frame is two lengths, a message in postcard's format, and perhaps rows as an Arrow IPC stream.

use crate::{Accuracy, Rows, Statement, resolve::pg_catalog};
use baton_types::{
    ColumnType, Millis, QueryError, TableScan, TableSpec,
    sample::Need,
    scan::{Demand, Dimension, Expr, Filter},
};
use datafusion::arrow::{
    array::RecordBatch,
    buffer::Buffer,
    datatypes::{Field, Schema},
    error::ArrowError,
    ipc::{reader::StreamDecoder, writer::StreamEncoder},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{borrow::Cow, collections::BTreeSet, sync::Arc, time::Duration};

/// The exit status of a worker process that has reached the memory limit of its job.
pub const OUT_OF_MEMORY: i32 = 77;
/// A frame starts with two little-endian 64-bit lengths: that of its message and that of its rows.
pub const HEADER_BYTES: usize = 16;
/// The size limit of a worker's message. The largest messages are scans with long lists of values.
pub const MAX_REQUEST_BYTES: usize = 8 << 20;
/// How many times larger a scan can be in memory than in a message.
pub const SCAN_EXPANSION: usize = 16;

/// The one variable in a worker's environment. See [`super::Config::swap_folder`].
pub const SWAP_FOLDER: &str = "SWAP_FOLDER";

/// A task, with the query's time and the memory limits to run it under.
#[derive(Serialize, Deserialize)]
pub struct Job<'a> {
    pub task: Task<'a>,
    pub now: Millis,
    /// The worker exits rather than allocate more than this.
    pub memory_limit: usize,
    /// See [`crate::Limits::query_memory`].
    pub query_memory: usize,
}

/// What a worker is asked to do.
#[derive(Clone, Serialize, Deserialize)]
pub enum Task<'a> {
    /// Plans the statement as if the plan cache were empty, to measure the cost of that. See [`crate::plan::rehearsed`].
    Rehearse(Statement<'a>),
    Run(Statement<'a>),
    Diagnose(Statement<'a>),
    /// The flag is [`crate::run::partitioned::gate::Known::is_exact`].
    Outline(Statement<'a>, crate::plan::Attempt, bool),
    PlanStream(Statement<'a>),
    Inspect(Statement<'a>),
    Describe(Cow<'a, str>, Cow<'a, [Option<ColumnType>]>, crate::Dialect),
    Filter(Cow<'a, str>, Arc<TableSpec>),
    RowFilter(Cow<'a, str>, Arc<TableSpec>),
    Value(Cow<'a, str>, Arc<TableSpec>),
    AskCatalog(Cow<'a, pg_catalog::Question>),
    /// A request for the worker's [`super::Handler`].
    Handle(Cow<'a, [u8]>),
}

/// The result of a [`Task`], with one variant for each of its variants. A duration is the CPU time that the task took.
#[derive(Serialize, Deserialize)]
pub enum Outcome {
    Rehearsed(Vec<TableScan>, Duration),
    /// The frame has the result. The ends of an estimate's confidence intervals follow as further columns.
    Ran(Accuracy),
    Diagnosed(crate::run::refusal::Diagnosis),
    Outlined(Option<(crate::run::partitioned::outline::Outline, Vec<u8>)>),
    PlannedStream(Option<crate::run::stream::StreamPlan>),
    Inspected(crate::Inspection),
    /// The frame has the result's schema, and these are the rest of the [`crate::Description`].
    Described(Vec<Option<baton_pg_catalog::Type>>, BTreeSet<usize>, crate::Places, BTreeSet<String>, Duration),
    Filtered(Filter),
    Valued(Expr),
    /// The frame has the result. `None` says that the query is not one of the catalog.
    AskedCatalog(Option<pg_catalog::Findings>),
    /// The frame has the handler's rows, if it gave any.
    Handled(Vec<u8>),
}

/// A message from the worker. Most variants stand for the method of [`baton_types::Snapshot`] with the same name. The
/// comment on each variant gives the type of the broker's answer.
///
/// A [`Recording`] takes these to servers of other releases, so a new variant must come last.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// `Vec<Arc<TableSpec>>`
    Tables,
    /// `Option<Arc<TableSpec>>`
    Table(String),
    /// `Vec<Arc<ViewSpec>>`
    Views,
    /// `Option<Arc<ViewSpec>>`
    View(String),
    /// [`RowsAnswer`]
    Scan(TableScan),
    /// [`RowsAnswer`], with the first share. An answer without rows says that all have been sent.
    FirstShare(TableScan),
    /// The same, with the next share.
    NextShare,
    /// `Result<Classified<Arc<KeyClasses>>, QueryError>`. If they are found, the frame has the rows.
    KeyClasses(Dimension, Demand),
    /// `Result<Option<Sampling>, QueryError>`
    Sampling(TableScan, Need, u64),
    /// `Intervals`
    Summarised(TableScan, u64),
    /// `Format`
    Format,
    /// `Option<u64>`
    RoughRows(String),
    /// `Vec<Arc<Summary>>`
    KeptSummaries(String),
    /// `Option<EstimateBasis>`
    EstimateBasis(String),
    /// `Vec<String>`
    Explain(TableScan),
    /// `Option<String>`: the name of the system table at this place in their list. The frame has its schema.
    SystemSchema(usize),
    /// [`RowsAnswer`]
    SystemTable(String),
    /// Gets no answer.
    Done(Result<Outcome, QueryError>),
    /// `Vec<(String, Option<Arc<ViewSpec>>)>`
    MaterializedViews,
}

/// A frame's message and its rows, both still encoded.
pub type Frame = (Vec<u8>, Vec<u8>);

/// The broker's answer to each of some encoded [`Request`]s.
pub type Recording = std::collections::BTreeMap<Vec<u8>, Frame>;

/// If this is `Ok`, the frame has the rows.
pub type RowsAnswer = Result<(), QueryError>;

/// A frame, as the pieces to write one after another. They share the memory of `rows`.
pub fn encode(message: &impl Serialize, rows: Option<&Rows>) -> Result<Vec<Buffer>, QueryError> {
    let body = rows.map(encode_rows).transpose().map_err(broken)?.unwrap_or_default();
    let head = encode_head(message, body.iter().map(Buffer::len).sum())?;
    Ok([Buffer::from_vec(head)].into_iter().chain(body).collect())
}

/// All of a frame but its rows.
pub fn encode_head(message: &impl Serialize, row_bytes: usize) -> Result<Vec<u8>, QueryError> {
    let mut head = postcard::to_extend(message, vec![0; HEADER_BYTES]).map_err(broken)?;
    let lengths = [head.len() - HEADER_BYTES, row_bytes];
    head[..HEADER_BYTES].copy_from_slice(lengths.map(|length| (length as u64).to_le_bytes()).as_flattened());
    Ok(head)
}

fn encode_rows(rows: &Rows) -> Result<Vec<Buffer>, ArrowError> {
    let (mut encoder, mut pieces) = (StreamEncoder::try_new(&rows.schema)?, Vec::new());
    for batch in &rows.batches {
        pieces.extend(encoder.encode(batch)?);
    }
    pieces.extend(encoder.finish()?);
    Ok(pieces)
}

/// The bytes of a frame's message, and of its rows.
pub fn lengths(header: [u8; HEADER_BYTES]) -> (usize, usize) {
    let both = u128::from_le_bytes(header);
    (both as u64 as usize, (both >> 64) as usize)
}

pub fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, QueryError> {
    postcard::from_bytes(bytes).map_err(broken)
}

/// The rows share the memory of `bytes`. No bytes give `None`.
pub fn decode_rows(bytes: Vec<u8>) -> Result<Option<Rows>, QueryError> {
    let (mut rest, mut decoder, mut batches) = (Buffer::from_vec(bytes), StreamDecoder::new(), Vec::new());
    while !rest.is_empty() {
        batches.extend(decoder.decode(&mut rest).map_err(broken)?);
    }
    Ok(decoder.schema().map(|schema| Rows::exact(schema, batches)))
}

/// Prepares a result for sending as [`Outcome::Ran`], by appending an estimate's confidence intervals as columns.
pub fn pack(mut rows: Rows) -> Result<(Outcome, Option<Rows>), QueryError> {
    let accuracy = std::mem::take(&mut rows.accuracy);
    if let (Some(estimate), [batch]) = (accuracy.estimate(), &rows.batches[..]) {
        // The result's own fields say which of its columns are dates, arrays or JSON.
        let ends = estimate.ends.iter().map(|end| Arc::new(Field::new("", end.data_type().clone(), true)));
        let schema = Schema::new(rows.schema.fields().iter().cloned().chain(ends).collect::<Vec<_>>());
        let columns = batch.columns().iter().chain(&estimate.ends).cloned().collect();
        let batch = RecordBatch::try_new(Arc::new(schema), columns).map_err(broken)?;
        rows = Rows::exact(batch.schema(), vec![batch]);
    }
    Ok((Outcome::Ran(accuracy), Some(rows)))
}

/// The inverse of [`pack`].
pub fn unpack(mut accuracy: Accuracy, mut rows: Rows) -> Result<Rows, QueryError> {
    if let (Accuracy::Estimated(estimate), [batch]) = (&mut accuracy, &rows.batches[..]) {
        let shown = batch.num_columns().saturating_sub(2 * estimate.estimated_columns.len());
        estimate.ends = batch.columns()[shown..].to_vec();
        let batch = batch.project(&Vec::from_iter(0..shown)).map_err(broken)?;
        rows = Rows::exact(batch.schema(), vec![batch]);
    }
    Ok(Rows { accuracy, ..rows })
}

/// The error for a failure of the pipe or of the protocol.
pub fn broken(cause: impl std::fmt::Display) -> QueryError {
    QueryError::Internal(format!("the talk with a SQL worker process broke off: {cause}"))
}

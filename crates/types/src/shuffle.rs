//! The vocabulary of queries whose joins and windows run by partition, on the servers. See journal/large-joins.md.
//!
//! Such a query is a series of *stages*. Each leaves its rows on the nodes that made them, split into partitions by the hash of
//! some columns. A stage is a scan, or else a *fragment* of the plan, which servers run over the rows of earlier stages.

use crate::{QueryError, scan::Expr};
use arrow_array::RecordBatch;
use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};
use std::{any::Any, sync::Arc, time::Duration};

/// How rows are split into partitions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    /// The places of the columns that are hashed. Without any, rows are cut into partitions in their order.
    keys: [Option<u32>; Self::MAX_KEYS],
    /// Whether every partition also gets a copy of some row, and of some row whose first key is null. That is all that
    /// `NOT IN` must know of the other partitions.
    pub has_witnesses: bool,
}

impl Split {
    pub const MAX_KEYS: usize = 4;

    /// Keys beyond [`Self::MAX_KEYS`] are left out.
    pub fn by(keys: &[usize]) -> Self {
        Self { keys: std::array::from_fn(|nth| keys.get(nth).map(|&it| it as u32)), has_witnesses: false }
    }

    pub fn with_witnesses(self) -> Self {
        Self { has_witnesses: true, ..self }
    }

    pub fn keys(&self) -> Vec<usize> {
        self.keys.iter().flatten().map(|&it| it as usize).collect()
    }
}

/// Lets a scan drop rows that have no partner in a join. It may keep any of them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartnerFilter {
    /// Columns that the scan also has among its outputs.
    pub keys: Vec<Expr>,
    /// See [`KeySummary::bloom`].
    pub bloom: Bytes,
}

/// Asks for a [`KeySummary`]. Columns are named by their places.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyQuestion {
    pub keys: Vec<u32>,
    /// The size of the Bloom filter, in words of 64 bits. It may be zero.
    pub bloom_words: u32,
    /// Columns of longs or times.
    pub ranged: Vec<u32>,
}

/// What one side of a join tells the scans of the other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeySummary {
    /// A Bloom filter of the keys' hashes.
    pub bloom: Bytes,
    /// The least and greatest value of each of [`KeyQuestion::ranged`]. Without values, the least is the greater.
    pub ranges: Vec<(i64, i64)>,
    /// The sum of the keys' hashes, which tells whether rows that were made again have the same keys.
    pub checksum: u64,
}

/// The rows of a stage. Nodes keep them until a further stage has read them, or this is dropped.
#[derive(Clone)]
pub struct StageRows {
    /// An estimate.
    pub rows: u64,
    /// Their encoded size.
    pub bytes: u64,
    /// Means something only to the [`Stages`] that made it.
    pub handle: Arc<dyn Any + Send + Sync>,
}

/// Which of an input's rows each task of a stage gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Share {
    Partitions,
    Whole,
}

/// A fragment with its inputs. If all of them are whole, it is run once.
#[derive(Clone)]
pub struct Stage {
    /// Only [`FragmentWorkers`] can read this.
    pub fragment: Bytes,
    pub inputs: Vec<(StageRows, Share)>,
    pub split: Split,
    /// Whether even a few rows are worth all servers.
    pub is_costly: bool,
    /// If its rows take more than this on one server, encoded, it fails with [`result_too_large`].
    pub most_bytes: u64,
    /// What to tell the client if one partition does not fit a server's memory.
    pub refusal: String,
}

/// The error for a result over `--query-memory`, which could still be [streamed](Stages::stream).
pub fn result_too_large() -> QueryError {
    let advice = "select fewer rows or columns, or use `baton export`";
    QueryError::TooLarge(format!("the result needs more memory than --query-memory allows; {advice}"))
}

/// Runs the stages of one query. Rows that a node has lost are made again.
#[async_trait]
pub trait Stages: Send + Sync {
    /// A few rows that stay on the broker, and can only be read whole.
    fn inline(&self, rows: &RecordBatch) -> Result<StageRows, QueryError>;

    async fn run(&self, stage: Stage) -> Result<StageRows, QueryError>;

    /// The query fails if the rows are later made again, and then have other keys.
    async fn summarise(&self, rows: &StageRows, question: &KeyQuestion) -> Result<KeySummary, QueryError>;

    /// The rows as pages, which `baton_scan::shuffle` reads. Those of a stage that was run once and has no keys are in order.
    async fn fetch(&self, rows: &StageRows) -> Result<Vec<Bytes>, QueryError>;

    /// As [`Self::fetch`], a page at a time. The nodes drop the rows once all have been read.
    fn stream<'a>(&'a self, rows: &'a StageRows) -> BoxStream<'a, Result<Streamed, QueryError>>;

    /// Whether this is a long query that must pause, since its user is ahead of its share of the CPU.
    fn is_overdrawn(&self) -> bool;
}

/// One step of [`Stages::stream`].
pub enum Streamed {
    Page(Bytes),
    /// A node was lost, so the pages so far are void, and all rows come anew. Whoever cannot take them back has this error.
    StartOver(QueryError),
}

/// One run of a fragment, over some partitions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Task {
    pub fragment: Bytes,
    /// About how many rows each input has.
    pub input_rows: Vec<u64>,
    pub split: Split,
    pub memory_bytes: u64,
    /// What all of the server's tasks may have together. A task gets the same share of the disk as of that.
    pub memory_bytes_of_all: u64,
    /// Whether operators write to disk what does not fit.
    pub spills: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum TaskError {
    OutOfMemory,
    /// It has filled its share of `--spill-disk`, or what others leave of that.
    OutOfDisk,
    /// This node or another is at fault.
    Node(String),
    Query(QueryError),
}

/// Where a task's rows come from and go to.
#[async_trait]
pub trait TaskIo: Send {
    /// The next page of an input. Each new `reader` starts at the first.
    async fn read(&mut self, input: usize, reader: u64) -> Result<Option<Bytes>, TaskError>;

    /// Keeps a run of so many rows: a chunk of each of these lengths, one for each partition.
    async fn write(&mut self, rows: u64, chunk_bytes: Vec<u32>, chunks: Bytes) -> Result<(), TaskError>;
}

/// The processes in which a server runs fragments.
#[async_trait]
pub trait FragmentWorkers: Send + Sync + std::fmt::Debug {
    /// Returns the CPU time that the task took. Dropping the future kills its process.
    async fn run(&self, task: &Task, io: &mut dyn TaskIo) -> Result<Duration, TaskError>;

    /// As [`Self::run`], by workers that may be able to pause, and that ask for the disk space which they use.
    async fn run_at(
        &self,
        _pace: &TaskPace,
        _hold_disk: HoldDisk<'_>,
        task: &Task,
        io: &mut dyn TaskIo,
    ) -> Result<Duration, TaskError> {
        self.run(task, io).await
    }
}

/// Sets how many bytes of `--spill-disk` a task holds, and returns whether it may.
pub type HoldDisk<'a> = &'a mut (dyn FnMut(u64) -> bool + Send);

/// Whether a task's process runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    Running,
    Paused,
    /// It is to move its memory to disk. Its workers answer with [`Self::SwappedOut`], or else with [`Self::Running`].
    SwappingOut,
    SwappedOut,
}

/// The [`Pace`] of one run of a task, which its server and its workers share. There is none until the task can pause.
#[derive(Default)]
pub struct TaskPace(parking_lot::Mutex<Option<Pace>>);

impl TaskPace {
    pub fn get(&self) -> Option<Pace> {
        *self.0.lock()
    }

    pub fn allow_pauses(&self) {
        self.0.lock().get_or_insert(Pace::Running);
    }

    /// Does nothing to a task that cannot pause.
    pub fn set(&self, pace: Pace) {
        self.0.lock().iter_mut().for_each(|it| *it = pace);
    }
}

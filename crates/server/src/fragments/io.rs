//! Brings a task its rows, and keeps those that it makes.

use crate::Server;
use async_trait::async_trait;
use baton_holder::{Exchange, Pages, refusal};
use baton_scan::{
    RunCopier,
    partitioned::{PARTITIONS, Runs, Slice},
};
use baton_types::{
    EnvExt, QueryError,
    shuffle::{Share, TaskError, TaskIo, result_too_large},
};
use baton_wire::{CallError, FragmentInput, RunsId};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use std::{collections::BTreeMap, ops::Range};

const ALL_PARTITIONS: Range<u16> = 0..PARTITIONS as u16;
/// How many nodes one input is fetched from at a time.
const FETCHES_AT_ONCE: usize = 8;

pub enum Input {
    Inline(Bytes),
    /// All of it has been copied to this node, once for all tasks.
    Whole(Runs),
    Partitions {
        here: Runs,
        elsewhere: Vec<(String, RunsId)>,
    },
}

impl Input {
    pub async fn open(exchange: &Exchange, input: &FragmentInput) -> Result<Self, CallError> {
        let (sources, share) = match input {
            FragmentInput::Inline(page) => return Ok(Self::Inline(page.clone())),
            FragmentInput::Kept { sources, share } => (sources, *share),
        };
        let (mut here, mut elsewhere) = (Runs::default(), Vec::new());
        for (address, id) in sources {
            match address {
                Some(address) => elsewhere.push((address.clone(), *id)),
                None => here.append(&exchange.runs(*id)?),
            }
        }
        if share == Share::Partitions {
            return Ok(Self::Partitions { here, elsewhere });
        }
        let copies: Vec<_> =
            elsewhere.iter().map(|(address, id)| exchange.fetch(address, *id, ALL_PARTITIONS)).collect();
        let mut arriving = stream::iter(copies).buffered(FETCHES_AT_ONCE);
        while let Some(runs) = arriving.try_next().await? {
            here.append(&runs);
        }
        Ok(Self::Whole(here))
    }

    fn pages<'a>(&'a self, exchange: &'a Exchange, partitions: &Range<u16>) -> Pages<'a> {
        match self {
            Self::Inline(page) => stream::iter([Ok(page.clone())]).boxed(),
            Self::Whole(runs) => exchange.pages(runs.clone(), ALL_PARTITIONS),
            Self::Partitions { here, elsewhere } => {
                let mut all: Vec<_> = elsewhere
                    .iter()
                    .map(|(address, id)| exchange.pages_from(address, *id, partitions.clone()))
                    .collect();
                all.push(exchange.pages(here.clone(), partitions.clone()));
                stream::iter(all).flatten_unordered(FETCHES_AT_ONCE).boxed()
            }
        }
    }
}

/// For one run of one task.
pub struct Io<'a> {
    server: &'a Server,
    inputs: &'a [Input],
    partitions: Range<u16>,
    readers: BTreeMap<u64, Pages<'a>>,
    /// Absent only while it writes, and after that has failed.
    output: Option<RunCopier>,
    rows: u64,
    bytes: u64,
    most_bytes: u64,
}

/// Only a query's last stage has a limit.
pub fn check_size(bytes: u64, most_bytes: u64) -> Result<(), QueryError> {
    if bytes > most_bytes { Err(result_too_large()) } else { Ok(()) }
}

fn failed(error: CallError) -> TaskError {
    match error {
        CallError::Query(error) => TaskError::Query(error),
        other => TaskError::Node(other.to_string()),
    }
}

impl<'a> Io<'a> {
    pub fn new(server: &'a Server, inputs: &'a [Input], partitions: Range<u16>, most_bytes: u64) -> Self {
        Self {
            server,
            inputs,
            partitions,
            readers: BTreeMap::new(),
            output: Some(server.pool.run_copier()),
            rows: 0,
            bytes: 0,
            most_bytes,
        }
    }

    /// The runs of a task that has succeeded, and how many rows they have.
    pub fn finish(self) -> (Runs, u64) {
        (self.output.expect("a failed write fails the task").finish(), self.rows)
    }
}

#[async_trait]
impl TaskIo for Io<'_> {
    async fn read(&mut self, input: usize, reader: u64) -> Result<Option<Bytes>, TaskError> {
        let input = self.inputs.get(input).ok_or_else(|| TaskError::Node("a fragment lacks an input".into()))?;
        let pages = self.readers.entry(reader).or_insert_with(|| input.pages(&self.server.exchange, &self.partitions));
        pages.try_next().await.map_err(failed)
    }

    async fn write(&mut self, rows: u64, chunk_bytes: Vec<u32>, chunks: Bytes) -> Result<(), TaskError> {
        self.bytes += chunks.len() as u64;
        check_size(self.bytes, self.most_bytes).map_err(TaskError::Query)?;
        let mut output = self.output.take().expect("a failed write fails the task");
        let copy = move || output.copy(0, Slice { chunk_bytes, chunks }).map(|()| output);
        self.output = Some(self.server.env.compute(copy).await.map_err(|error| failed(refusal(error)))?);
        self.rows += rows;
        Ok(())
    }
}

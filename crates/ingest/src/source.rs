//! Where events come from: the log, read in the table's own offsets, and the registry of the records' schemas.
//!
//! A table's offsets are the log's, unless an operator has skipped to a log that started again. [`Tail`] converts them.

use crate::{partition::PartitionState, phases::Stopwatch};
use baton_catalog::{LogPartition, Tail};
use baton_decode::{Registry, RegistryError, Schemas, keys_that_name_schemas};
use baton_log::{Fetched, Log, LogError, Place, Reader, Stream};
use baton_types::{KeysShown, Offset, TableSpec};
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

/// A fetch that takes longer than this counts as a log that is unavailable. An idle log answers far sooner.
pub const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

/// The log and the schema registry, shared by all partitions.
pub struct LogSource {
    pub log: Arc<dyn Log>,
    registry: Registry,
    /// Lets one partition at a time compare its landmarks in the background, so that this holds up no reader.
    pub landmark_checks: Semaphore,
}

impl LogSource {
    pub fn new(log: Arc<dyn Log>) -> Self {
        Self { log, registry: Registry::default(), landmark_checks: Semaphore::new(1) }
    }

    /// Starts to read a partition at the table's offset `from`.
    pub fn cursor(&self, state: &PartitionState, tail: &Tail, from: Offset, spec: &TableSpec) -> Cursor {
        self.cursor_until(state, tail, from, spec, None)
    }

    /// As [`Self::cursor`], for one that reads no further than `limit`.
    pub fn cursor_until(
        &self,
        state: &PartitionState,
        tail: &Tail,
        from: Offset,
        spec: &TableSpec,
        limit: Option<Offset>,
    ) -> Cursor {
        let (stream, partition) = Stream::of_partition(state.table, spec, state.partition, tail);
        // The tail's bookmarks vouch for `saved` only. What is read again from before it must match a file's checksum.
        let place = if from == tail.saved {
            Place::saved(spec, state.partition, tail)
        } else {
            Place::at(tail.read_at(from), tail.log)
        };
        let reader = self.log.reader(&stream, partition, Place { limit: limit.map(|it| tail.log_offset(it)), ..place });
        Cursor {
            reader,
            shift: tail.shift_at(from),
            position: from,
            caught_up: None,
            end: from,
            limit,
            stopwatch: Stopwatch::default(),
        }
    }

    /// The schemas that the fetched records name, if the source has a registry.
    pub async fn schemas(
        &self,
        spec: &TableSpec,
        log: &LogPartition,
        fetches: &[Fetched],
        keys_shown: KeysShown,
    ) -> Result<Schemas, RegistryError> {
        let fetches = if *log == LogPartition::Builtin || spec.source.registry.is_none() { &[] } else { fetches };
        let mut named: Vec<_> = fetches.iter().flat_map(|it| &it.records).map(|(_, payload)| &payload[..]).collect();
        named.extend(keys_that_name_schemas(spec, keys_shown, fetches.iter().flat_map(Fetched::keys)));
        self.registry.schemas(&spec.source, named.into_iter()).await
    }
}

/// Reads one partition in the table's own offsets.
pub struct Cursor {
    reader: Box<dyn Reader>,
    /// See [`Tail::shift`].
    shift: i64,
    /// The next offset to be read.
    pub position: Offset,
    /// When the last fetch ended, if it reached the end of the log.
    pub caught_up: Option<Instant>,
    /// How far the log reaches.
    pub end: Offset,
    /// No fetch goes beyond this offset, and none may begin at it.
    limit: Option<Offset>,
    /// For the checkpoint that is being gathered.
    pub stopwatch: Stopwatch,
}

impl Cursor {
    /// Converts one of the log's offsets to the table's.
    pub fn our_offset(&self, logs: Offset) -> Offset {
        Offset(logs.0.saturating_add_signed(self.shift))
    }

    pub fn is_at_limit(&self) -> bool {
        self.limit.is_some_and(|limit| limit <= self.position)
    }

    /// Fetches the next records, and moves `position` past them. Cancelling the call loses none.
    pub async fn fetch(&mut self) -> Result<Fetched, LogError> {
        let fetched = timeout(FETCH_TIMEOUT, self.reader.fetch()).await;
        let mut fetched = fetched.map_err(|_| LogError::Unavailable("the log does not answer".into()))??;
        if self.our_offset(fetched.offsets.start) != self.position {
            return Err(LogError::Invalid("the log's reader lost its place".into()));
        }
        if let Some(limit) = self.limit {
            fetched.truncate(Offset(limit.0.saturating_sub_signed(self.shift)));
        }
        fetched.offsets = self.position..self.our_offset(fetched.offsets.end);
        self.position = fetched.offsets.end;
        self.end = self.our_offset(fetched.end);
        self.caught_up = (self.position >= self.end).then(Instant::now);
        fetched.records.iter_mut().for_each(|(offset, _)| *offset = self.our_offset(*offset));
        fetched.valueless.iter_mut().for_each(|offset| *offset = self.our_offset(*offset));
        fetched.times.iter_mut().for_each(|(offset, _)| *offset = self.our_offset(*offset));
        Ok(fetched)
    }
}

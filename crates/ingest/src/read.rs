//! From the log to checkpoints that are ready to be saved.

use crate::{
    Ingester, RETRY_PAUSE,
    held::Kind,
    memory::{Charge, Headroom},
    policy,
    slot::Slot,
    write::{self, Parser, Unstored},
};
use baton_catalog::{Bookmarks, Cutoff, LogIdentity, LogPartition, RowDigest, Tail};
use baton_decode::{RegistryError, Schemas};
use baton_log::{FETCH_BYTES, FETCH_RECORDS, Fetched, LogError, Reader, Stream};
use baton_segment::{Rows, Segment};
use baton_types::{EnvExt, FileId, Millis, Offset, Offsets, Reservation, SegmentMeta, Source, TableSpec};
use baton_wire::Ingestion;
use std::{collections::VecDeque, time::Duration};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout, timeout_at},
};

const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
/// Longer than other pauses, since every partition of every table asks the same registry.
const REGISTRY_RETRY_PAUSE: Duration = Duration::from_secs(1);
/// A reader that was at the log's end so recently can have little to fetch.
const RECENTLY: Duration = Duration::from_millis(500);
/// Parsing and encoding events takes up to this many times what they are charged, beside the events themselves.
const ENCODING_COPIES: u64 = 4;
/// Memory is set aside for shaped or binary records to give rows of this many times their size. Their checkpoint ends
/// with the fetch that takes it beyond that.
const EXPECTED_GROWTH: usize = 2;

pub struct Unsaved<'a> {
    pub offsets: Offsets,
    pub log: LogIdentity,
    pub bookmarks: Bookmarks,
    pub columns: u32,
    pub accepted_from: Millis,
    pub file: Option<(SegmentMeta, Segment)>,
    pub digest: RowDigest,
    pub unstored: Unstored,
    pub charge: Charge<'a>,
}

/// Reads a partition in our own offsets.
pub struct Cursor<'a> {
    reader: Box<dyn Reader>,
    tail: &'a Tail,
    /// As of the last fetch.
    pub log: Option<LogIdentity>,
    pub position: Offset,
    /// When the last fetch ended, if it reached the end of the log.
    caught_up: Option<Instant>,
    /// How far the log reaches.
    pub end: Offset,
}

impl Cursor<'_> {
    /// The records from `position` to where it is afterwards, in our offsets. It may be dropped unfinished.
    pub async fn fetch(&mut self) -> Result<Fetched, LogError> {
        let fetched = timeout(FETCH_TIMEOUT, self.reader.fetch()).await;
        let mut fetched = fetched.map_err(|_| LogError::Unavailable("the log does not answer".into()))??;
        if self.tail.our_offset(fetched.offsets.start) != self.position {
            return Err(LogError::Invalid("the log's reader lost its place".into()));
        }
        self.log = Some(fetched.log);
        fetched.offsets = self.position..self.tail.our_offset(fetched.offsets.end);
        (self.position, self.end) = (fetched.offsets.end, self.tail.our_offset(fetched.end));
        self.caught_up = (self.position >= self.end).then(Instant::now);
        fetched.records.iter_mut().for_each(|(offset, _)| *offset = self.tail.our_offset(*offset));
        Ok(fetched)
    }
}

impl Ingester {
    pub(crate) fn cursor<'a>(&self, slot: &Slot, tail: &'a Tail, from: Offset, spec: &TableSpec) -> Cursor<'a> {
        let (stream, partition) = Stream::of_partition(slot.table, spec, slot.partition, tail);
        // The tail's bookmarks vouch for `saved` only. What is read again from before it must match a file's checksum.
        let known = if from == tail.saved { tail.bookmarks.clone() } else { Bookmarks::default() };
        let reader = self.log.reader(&stream, partition, tail.log_offset(from), tail.log, known);
        Cursor { reader, tail, log: tail.log, position: from, caught_up: None, end: from }
    }

    /// Makes checkpoints from `tail.saved` on, until reading cannot go on from where it is.
    pub(crate) async fn read<'a>(&'a self, slot: &Slot, tail: &Tail, made: &mpsc::Sender<Unsaved<'a>>) -> LogError {
        let spec = slot.held.borrow().spec.clone();
        let (mut cursor, log) = (self.cursor(slot, tail, tail.saved, &spec), tail.log_partition(&spec, slot.partition));
        loop {
            let (mut fetches, mut charge) = (VecDeque::new(), self.charge());
            let ready = || made.capacity() > 0;
            let gathered = self.gather(slot, &mut cursor, &mut fetches, &mut charge, ready).await;
            let schemas = self.wait_for_schemas(slot, &spec.source, &log, fetches.make_contiguous()).await;
            while !fetches.is_empty() {
                let expected = self.packer.expect();
                let encoded = self.checkpoint(slot, &log, &schemas, &mut fetches, &mut charge).await;
                drop(expected);
                match encoded {
                    Ok(unsaved) => {
                        let file = unsaved.file.as_ref().map(|(_, segment)| segment.clone());
                        slot.held.send_modify(|held| held.unsaved = Some((unsaved.offsets.clone(), file)));
                        _ = made.send(unsaved).await;
                    }
                    Err(error) => return LogError::Invalid(error.to_string()),
                }
            }
            if let Err(error) = gathered {
                return error;
            }
        }
    }

    /// Reads until a checkpoint is due: it is large, or a tick has come and the saver is `ready`.
    async fn gather(
        &self,
        slot: &Slot,
        cursor: &mut Cursor<'_>,
        fetches: &mut VecDeque<Fetched>,
        charge: &mut Charge<'_>,
        ready: impl Fn() -> bool,
    ) -> Result<(), LogError> {
        let (start, mut tick) = (cursor.position, self.next_tick());
        while charge.bytes() < self.config.checkpoint_bytes {
            let has_some = cursor.position > start;
            if Instant::now() >= tick {
                if has_some && ready() {
                    break;
                }
                tick = self.next_tick();
            }
            if !self.make_room() {
                if has_some {
                    break;
                }
                let why = "the ingester's memory is full, until what it holds is sealed and handed to servers";
                slot.status.lock().reading = Some(Ingestion::Full(why.into()));
                sleep(RETRY_PAUSE).await;
                continue;
            }
            let deadline = if has_some { tick } else { Instant::now() + 2 * FETCH_TIMEOUT };
            let Ok(turn) = timeout_at(deadline, self.turn_to_fetch(slot, cursor)).await else { continue };
            if turn.is_some() && !self.make_room() {
                continue;
            }
            let fetched = timeout_at(deadline, cursor.fetch()).await;
            drop(turn);
            if !has_some && Instant::now() >= tick {
                // The tick passed during the fetch. A checkpoint now would be too late for that tick's pack.
                tick = self.next_tick();
            }
            match fetched {
                Err(_) => {}
                Ok(Ok(more)) => {
                    charge.set(charge.bytes() + charged_bytes(&more, &slot.held.borrow().spec));
                    fetches.extend(Some(more).filter(|more| !more.offsets.is_empty()));
                    let mut status = slot.status.lock();
                    (status.log_end, status.reading) = (Some((cursor.end, Instant::now())), None);
                }
                Ok(Err(LogError::Unavailable(why))) => {
                    slot.status.lock().cannot_read(format!("the log cannot be read: {why}"));
                    sleep(RETRY_PAUSE).await;
                }
                Ok(Err(error)) => return Err(error),
            }
        }
        Ok(())
    }

    /// Partitions that are behind the built-in log take turns, or hundreds of them would fetch into the same free memory.
    /// The others can get only what has just been appended. Kafka's readers bound their own buffers.
    async fn turn_to_fetch(&self, slot: &Slot, cursor: &mut Cursor<'_>) -> Option<Reservation> {
        let spec = slot.held.borrow().spec.clone();
        if spec.source.kafka.is_some() || cursor.caught_up.is_some_and(|at| at.elapsed() < RECENTLY) {
            return None;
        }
        let bytes = FETCH_BYTES + FETCH_RECORDS * policy::sparse_bytes(spec.columns.len());
        Some(self.budgets.fetches.reserve(bytes as u64).await)
    }

    /// Ticks fall on the wall clock's multiples of the interval, so that all partitions' checkpoints share packs and commits.
    fn next_tick(&self) -> Instant {
        let interval = (self.config.checkpoint_interval.as_millis() as Millis).max(1);
        let wait = interval - self.env.now().rem_euclid(interval);
        // A timer that fired a little early by the wall clock must not tick twice.
        Instant::now() + Duration::from_millis(if wait * 20 < interval { wait + interval } else { wait } as u64)
    }

    /// The schemas that the fetched records name, if the source has a registry.
    pub(crate) async fn schemas(
        &self,
        source: &Source,
        log: &LogPartition,
        fetches: &[Fetched],
    ) -> Result<Schemas, RegistryError> {
        let fetches = if *log == LogPartition::Builtin { &[] } else { fetches };
        self.registry.schemas(source, fetches.iter().flat_map(|it| &it.records).map(|(_, payload)| &payload[..])).await
    }

    async fn wait_for_schemas(&self, slot: &Slot, source: &Source, log: &LogPartition, fetches: &[Fetched]) -> Schemas {
        loop {
            match self.schemas(source, log, fetches).await {
                Ok(schemas) => return schemas,
                Err(error) => slot.status.lock().cannot_read(error.to_string()),
            }
            sleep(REGISTRY_RETRY_PAUSE).await;
        }
    }

    /// Makes a checkpoint of the first of the `fetches`, and of as many more as fit. `charge` is left with the others.
    async fn checkpoint<'a>(
        &'a self,
        slot: &Slot,
        log: &LogPartition,
        schemas: &Schemas,
        fetches: &mut VecDeque<Fetched>,
        charge: &mut Charge<'a>,
    ) -> Result<Unsaved<'a>, baton_segment::Error> {
        let (spec, partition) = (slot.held.borrow().spec.clone(), slot.partition);
        let (columns, accepted_from) = (spec.columns.len() as u32, slot.held.borrow().accepted_from);
        let may_grow = spec.is_shaped() || !spec.source.format.is_json();
        let expected_bytes = charge.bytes() * if may_grow { EXPECTED_GROWTH } else { 1 };
        let (budgets, reserved_bytes) = (self.budgets.clone(), ENCODING_COPIES * expected_bytes as u64);
        let memory = budgets.checkpoints.reserve(reserved_bytes).await;
        let thread = self.parsers.clone().acquire_owned().await;
        let (log, schemas, mut left) = (log.clone(), schemas.clone(), std::mem::take(fetches));
        let most_bytes = if may_grow { expected_bytes.max(self.config.checkpoint_bytes) } else { usize::MAX };
        let encoded = self.env.compute(move || {
            let (_until_encoded, mut rows) = ((memory, thread), Rows::of_partition(&spec, partition));
            let mut headroom = Headroom::new(&budgets, reserved_bytes);
            let all = left[0].offsets.start..left[left.len() - 1].offsets.end;
            let cutoffs = vec![Cutoff { offsets: all.clone(), accepted_from }];
            let mut parser = Parser::new(&spec, &rows, &schemas, (partition, &log), cutoffs)?;
            let mut taken = Taken { offsets: all.start..all.start, ..Taken::default() };
            while let Some(fetched) = left.pop_front_if(|_| taken.offsets.is_empty() || rows.memory() < most_bytes) {
                parser.parse(&mut rows, &fetched, &all, |rows, step_bytes| {
                    if may_grow {
                        headroom.cover(ENCODING_COPIES * rows.memory() as u64 + step_bytes as u64);
                    }
                });
                taken.add(&fetched);
            }
            let described = |segment: Segment| Ok((segment.describe_new(FileId::default())?, segment));
            let mut segments = write::encode(&rows, Kind::Checkpoint)?;
            assert!(segments.len() <= 1, "a checkpoint's events outgrew one file");
            let file = segments.pop().map(described).transpose()?;
            let left_bytes: usize = left.iter().map(|fetched| charged_bytes(fetched, &spec)).sum();
            Ok((taken, file, RowDigest(rows.digest()), parser.unstored, (left, left_bytes)))
        });
        let (Taken { offsets, log, bookmarks }, file, digest, unstored, (left, left_bytes)) = encoded.await?;
        *fetches = left;
        charge.set(left_bytes);
        let mut charge = self.charge();
        charge.set(file.as_ref().map_or(0, |(file, _)| file.decoded_bytes as usize) + unstored.memory());
        Ok(Unsaved { offsets, log, bookmarks, columns, accepted_from, file, digest, unstored, charge })
    }
}

/// The fetches that one checkpoint stands for.
#[derive(Default)]
struct Taken {
    offsets: Offsets,
    log: LogIdentity,
    bookmarks: Bookmarks,
}

impl Taken {
    fn add(&mut self, fetched: &Fetched) {
        (self.offsets.end, self.log) = (fetched.offsets.end, fetched.log);
        if let Some(bookmark) = fetched.bookmark {
            self.bookmarks.advance(bookmark);
        }
    }
}

/// What fetched records count for in the node's memory, until they are in a checkpoint.
fn charged_bytes(fetched: &Fetched, spec: &TableSpec) -> usize {
    let sparse = policy::sparse_bytes(spec.columns.len());
    let records = fetched.records.iter().map(|record| size_of_val(record) + record.1.len() + sparse);
    records.chain(fetched.envelopes.iter().map(|it| size_of_val(it) + it.heap_bytes())).sum()
}

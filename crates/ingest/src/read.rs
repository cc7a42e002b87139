//! From the log to checkpoints that are ready to be saved.

use crate::{
    Ingester, RETRY_PAUSE,
    held::Kind,
    memory::Charge,
    policy,
    slot::Slot,
    write::{self, Rejected},
};
use baton_catalog::{Bookmarks, Cutoff, LogIdentity, RowDigest, Tail};
use baton_log::{FETCH_BYTES, FETCH_RECORDS, LogError, Reader, Stream};
use baton_segment::{Rows, Segment};
use baton_types::{EnvExt, FileId, Millis, Offset, Offsets, PartFile, Reservation};
use baton_wire::Ingestion;
use bytes::Bytes;
use std::time::Duration;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout, timeout_at},
};

const FETCH_PATIENCE: Duration = Duration::from_secs(5);
/// A reader that was at the log's end so recently can have little to fetch.
const RECENTLY: Duration = Duration::from_millis(500);
/// Parsing and encoding events takes up to this many times what they are charged, beside the events themselves.
const ENCODING_COPIES: u64 = 4;

pub struct Unsaved<'a> {
    pub offsets: Offsets,
    pub log: LogIdentity,
    pub bookmarks: Bookmarks,
    pub columns: u32,
    pub accepted_from: Millis,
    pub file: Option<(PartFile, Segment)>,
    pub digest: RowDigest,
    pub rejected: Rejected,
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
    /// Of the records that no checkpoint has taken yet.
    bookmarks: Bookmarks,
    /// How far the log reaches.
    pub end: Offset,
}

impl Cursor<'_> {
    /// The records from `position` to where it is afterwards. It may be dropped unfinished.
    pub async fn fetch(&mut self) -> Result<Vec<(Offset, Bytes)>, LogError> {
        let fetched = timeout(FETCH_PATIENCE, self.reader.fetch()).await;
        let mut fetched = fetched.map_err(|_| LogError::Unavailable("the log does not answer".into()))??;
        if self.tail.our_offset(fetched.offsets.start) != self.position {
            return Err(LogError::Invalid("the log's reader lost its place".into()));
        }
        self.log = Some(fetched.log);
        if let Some(bookmark) = fetched.bookmark {
            self.bookmarks.advance(bookmark);
        }
        (self.position, self.end) = (self.tail.our_offset(fetched.offsets.end), self.tail.our_offset(fetched.end));
        self.caught_up = (self.position >= self.end).then(Instant::now);
        fetched.records.iter_mut().for_each(|(offset, _)| *offset = self.tail.our_offset(*offset));
        Ok(fetched.records)
    }
}

impl Ingester {
    pub(crate) fn cursor<'a>(&self, slot: &Slot, tail: &'a Tail, from: Offset) -> Cursor<'a> {
        let stream = Stream::of(slot.table, &slot.held.borrow().spec);
        // The tail's bookmarks vouch for `saved` only. What is read again from before it must match a file's checksum.
        let known = if from == tail.saved { tail.bookmarks.clone() } else { Bookmarks::default() };
        let reader = self.log.reader(&stream, slot.partition, tail.log_offset(from), tail.log, known);
        Cursor {
            reader,
            tail,
            log: tail.log,
            position: from,
            caught_up: None,
            bookmarks: Bookmarks::default(),
            end: from,
        }
    }

    /// Makes checkpoints from `tail.saved` on, until reading cannot go on from where it is.
    pub(crate) async fn read<'a>(&'a self, slot: &Slot, tail: &Tail, made: &mpsc::Sender<Unsaved<'a>>) -> LogError {
        let mut cursor = self.cursor(slot, tail, tail.saved);
        loop {
            let (start, mut records, mut charge) = (cursor.position, Vec::new(), self.charge());
            let ready = || made.capacity() > 0;
            let gathered = self.gather(slot, &mut cursor, &mut records, &mut charge, ready).await;
            if let Some(log) = cursor.log.filter(|_| cursor.position > start) {
                let bookmarks = std::mem::take(&mut cursor.bookmarks);
                let expected = self.packer.expect();
                let encoded = self.checkpoint(slot, start..cursor.position, log, bookmarks, records, charge).await;
                drop(expected);
                match encoded {
                    Ok(unsaved) => _ = made.send(unsaved).await,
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
        records: &mut Vec<(Offset, Bytes)>,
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
            let deadline = if has_some { tick } else { Instant::now() + 2 * FETCH_PATIENCE };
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
                    let sparse = policy::sparse_bytes(slot.held.borrow().spec.columns.len());
                    let bytes: usize = more.iter().map(|record| size_of_val(record) + record.1.len() + sparse).sum();
                    charge.set(charge.bytes() + bytes);
                    records.extend(more);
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

    async fn checkpoint<'a>(
        &self,
        slot: &Slot,
        offsets: Offsets,
        log: LogIdentity,
        bookmarks: Bookmarks,
        records: Vec<(Offset, Bytes)>,
        mut charge: Charge<'a>,
    ) -> Result<Unsaved<'a>, baton_segment::Error> {
        let (spec, partition) = (slot.held.borrow().spec.clone(), slot.partition);
        let columns = spec.columns.len() as u32;
        let accepted_from = slot.held.borrow().accepted_from;
        let cutoff = Cutoff { offsets: offsets.clone(), accepted_from };
        let memory = self.budgets.checkpoints.reserve(ENCODING_COPIES * charge.bytes() as u64).await;
        let thread = self.parsers.clone().acquire_owned().await;
        let encoded = self.env.compute(move || {
            let (_until_encoded, mut rows) = ((memory, thread), Rows::of_partition(&spec, partition));
            let rejected = write::parse(&mut rows, partition, &records, &[cutoff]);
            drop(records);
            let described = |segment: Segment| Ok((segment.describe_new(FileId::default())?, segment));
            let mut segments = write::encode(&rows, Kind::Checkpoint)?;
            assert!(segments.len() <= 1, "a checkpoint's events outgrew one file");
            Ok((segments.pop().map(described).transpose()?, RowDigest(rows.digest()), rejected))
        });
        let (file, digest, rejected) = encoded.await?;
        charge.set(file.as_ref().map_or(0, |(file, _)| file.decoded_bytes as usize));
        Ok(Unsaved { offsets, log, bookmarks, columns, accepted_from, file, digest, rejected, charge })
    }
}

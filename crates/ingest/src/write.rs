//! The CPU-heavy work, which does no I/O: parsing records into rows, gathering the rows of batches, and encoding rows as
//! segments. The same input gives the same bytes, which a repair relies on.

use crate::held::WriteKind;
use baton_catalog::{Checkpoint, Cutoff, LogPartition, RejectedRecord};
use baton_decode::{Outcome, Record, RowGate, Schemas, Shaper};
use baton_holder::tail::{TailBatch, known_section};
use baton_log::Fetched;
use baton_segment::{BLOCK, Error, Rows, Section, Segment, Split};
use baton_types::{Millis, OFFSET, Offset, Offsets, Partition, Reject, TableSpec, dedupe::IdKey, shaping::Decoding};
use bytes::Bytes;
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

/// Parsing and encoding events takes up to this many times the bytes that they are charged, beside the events themselves.
pub const ENCODING_COPIES: u64 = 4;
/// Records are parsed in steps of this size, so that little memory need be set aside for the worst that they could grow to.
const STEP_BYTES: usize = 64 << 10;
/// In a turn, steps start with one record and double up to this many, so that costly records overrun it by little.
const MOST_RECORDS_IN_TIMED_STEP: usize = 128;
/// A step of several records that overruns its turn by this much is given up, and the next turn starts on them singly.
const MOST_OVERRUN: Duration = Duration::from_millis(250);

/// The records that were read and not stored.
#[derive(Default)]
pub struct UnstoredRecords {
    pub rejected: u64,
    /// The first few rejected records, shortened and with their reasons, for operators to look at.
    pub samples: Vec<Reject>,
    /// All the rejected records in full, so that they can be replayed.
    pub records: Vec<RejectedRecord>,
    /// How many records had nothing to explode, or did not meet the table's `where`.
    pub filtered: u64,
    /// How many rows were valid, but older than the table accepted.
    pub too_old: u64,
}

impl UnstoredRecords {
    /// The bytes that the rejected records take in memory, counted twice for the time in which their file is written.
    pub fn memory(&self) -> usize {
        let heap = |it: &RejectedRecord| it.payload.len() + it.envelope.as_ref().map_or(0, |it| it.heap_bytes());
        self.records.iter().map(|record| size_of_val(record) + 2 * heap(record)).sum()
    }
}

/// Turns one partition's records into rows, by one definition of the table.
pub struct Parser {
    pub shaper: Shaper,
    partition: Partition,
    is_from_kafka: bool,
    /// The earliest time that was accepted for each range of offsets, in the order of the offsets.
    cutoffs: Vec<Cutoff>,
    pub unstored: UnstoredRecords,
}

impl Parser {
    pub fn new(
        spec: &TableSpec,
        rows: &Rows,
        schemas: &Schemas,
        (partition, log): (Partition, &LogPartition),
        cutoffs: Vec<Cutoff>,
        id_key: Option<IdKey>,
    ) -> Result<Self, Error> {
        // A table that has moved to Kafka reads what is left in the built-in log as it would a file, in JSON.
        let shaper = match log {
            LogPartition::Builtin => Shaper::for_files(spec, rows),
            LogPartition::Kafka { .. } => Shaper::new(spec, rows, schemas),
        };
        let mut shaper = shaper.map_err(|error| Error::Input(error.0))?.in_partition(partition);
        if let Some(key) = id_key {
            shaper = shaper.identifying(spec, &spec.id_columns(), key);
        }
        Ok(Self {
            shaper,
            partition,
            is_from_kafka: *log != LogPartition::Builtin,
            cutoffs,
            unstored: UnstoredRecords::default(),
        })
    }

    /// Adds the rows of those of the fetched records that lie in `offsets`. Before each few records, `make_room` is
    /// given the rows so far, and the most memory that those records can need. If the turn ends first, this returns
    /// the offset to go on from. The rows are the same however the work is divided.
    pub fn parse<'a>(
        &mut self,
        rows: &mut Rows,
        fetched: &'a Fetched,
        offsets: &Offsets,
        turn_ends: Option<Instant>,
        mut gate: Option<&mut dyn RowGate>,
        mut make_room: impl FnMut(&Rows, usize),
    ) -> Option<Offset> {
        let cutoffs = &self.cutoffs;
        let record = |(position, (offset, payload)): (usize, &'a (Offset, Bytes))| {
            let cutoff = cutoffs.get(cutoffs.partition_point(|it| it.offsets.end <= *offset));
            let accepted_from =
                cutoff.filter(|it| it.offsets.contains(offset)).map_or(Millis::MIN, |it| it.accepted_from);
            let (envelope, has_value) =
                (fetched.envelopes.get(position), fetched.valueless.binary_search(offset).is_err());
            Record { offset: *offset, payload, has_value, envelope, accepted_from }
        };
        let records: Vec<_> =
            fetched.records.iter().enumerate().map(record).filter(|it| offsets.contains(&it.offset)).collect();
        let mut rest = &records[..];
        let mut most_records = if turn_ends.is_some() { 1 } else { usize::MAX };
        while !rest.is_empty() {
            let (mut count, mut bytes) = (0, 0);
            while count < rest.len().min(most_records) && bytes < STEP_BYTES {
                bytes += rest[count].payload.len();
                count += 1;
            }
            make_room(rows, baton_decode::most_memory(bytes));
            let is_late = || count > 1 && turn_ends.is_some_and(|end| Instant::now() >= end + MOST_OVERRUN);
            rest = &rest[self.parse_records(rows, &rest[..count], &is_late, gate.as_deref_mut())..];
            if let Some(end) = turn_ends {
                if Instant::now() >= end {
                    return rest.first().map(|next| next.offset);
                }
                most_records = MOST_RECORDS_IN_TIMED_STEP.min(2 * most_records);
            }
        }
        None
    }

    /// Returns how many of the records it has taken before it was late.
    fn parse_records(
        &mut self,
        rows: &mut Rows,
        records: &[Record],
        is_late: &dyn Fn() -> bool,
        gate: Option<&mut (dyn RowGate + '_)>,
    ) -> usize {
        let Self { shaper, partition, is_from_kafka, unstored, .. } = self;
        let taken = shaper.push_buffered_until(rows, records, is_late, gate, |position, outcome| match outcome {
            Outcome::Kept { too_old, .. } => unstored.too_old += u64::from(too_old),
            Outcome::Filtered => unstored.filtered += 1,
            Outcome::Rejected(reason) => {
                unstored.rejected += 1;
                let Record { offset, payload, envelope, .. } = records[position];
                unstored.records.push(RejectedRecord {
                    // The payload is copied, since a slice would keep all that was fetched with it in memory.
                    payload: Bytes::copy_from_slice(payload),
                    envelope: envelope.cloned(),
                    is_from_kafka: *is_from_kafka,
                    rejected_at: Default::default(),
                });
                if unstored.samples.len() < Checkpoint::MAX_REJECTS {
                    let sample =
                        String::from_utf8_lossy(&payload[..payload.len().min(Reject::SAMPLE_BYTES)]).into_owned();
                    unstored.samples.push(Reject { partition: *partition, offset, reason: reason.to_string(), sample });
                }
            }
        });
        shaper.flush(rows);
        taken
    }
}

/// The rows of `batches` that lie in `offsets`.
pub fn gather(spec: &TableSpec, batches: &[Arc<TailBatch>], offsets: &Offsets) -> Result<Rows, Error> {
    let mut rows = Rows::with_offsets(spec);
    for batch in batches {
        for segment in &batch.segments {
            let section = known_section(spec, segment)?;
            let selection = batch.exceeds(offsets).then(|| rows_in(section, offsets)).transpose()?;
            rows.push_section(segment, 0, selection)?;
        }
    }
    Ok(rows)
}

/// The positions of the section's rows whose offsets are `wanted`.
fn rows_in(section: &Section, wanted: &Offsets) -> Result<Vec<u32>, Error> {
    let offsets = section.column(OFFSET)?.ok_or_else(|| Error::Corrupt("its rows have no offsets".into()))?;
    let mut rows = Vec::new();
    for block in 0..offsets.blocks() {
        let selected = offsets.block(block).between(&(wanted.start.0 as i64..=wanted.end.0 as i64 - 1));
        selected.for_each(|row| rows.push((block * BLOCK + row) as u32));
    }
    Ok(rows)
}

/// Encodes rows as segments. A checkpoint is one segment. A seal has a second for all its late and future rows, so that
/// the first covers only a short time. Each is verified whole, since those who fetch it check only its checksums.
pub fn encode(spec: &TableSpec, rows: &Rows, kind: WriteKind) -> Result<Vec<Segment>, Error> {
    // If one of two files were given up, nothing would tell which of the seal's ids go with it.
    let has_ids = spec.dedupe.is_some() && spec.decoding >= Decoding::V0_4_1;
    let segments = rows.write(&Split { strays_apart: kind == WriteKind::Seal && !has_ids, ..Split::default() })?;
    segments.iter().try_for_each(Segment::verify)?;
    Ok(segments)
}

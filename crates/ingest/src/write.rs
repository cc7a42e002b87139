//! The heavy, pure work: events into a segment, and batches into one. The same input gives the same bytes.

use crate::held::Kind;
use baton_catalog::{Checkpoint, Cutoff};
use baton_holder::tail::{Batch, known_section};
use baton_segment::{BLOCK, Error, Rows, Section, Segment, Split};
use baton_types::{Millis, OFFSET, Offset, Offsets, Partition, Reject, TableSpec};
use bytes::Bytes;
use std::sync::Arc;

/// The events that were read and not stored.
#[derive(Default)]
pub struct Rejected {
    /// Those that could not be parsed.
    pub count: u64,
    pub samples: Vec<Reject>,
    /// Those that were valid, but before their cutoff. They are not in `count`.
    pub too_old: u64,
}

/// Adds the events to `rows`. `cutoffs` must be in the order of their offsets.
pub fn parse(rows: &mut Rows, partition: Partition, records: &[(Offset, Bytes)], cutoffs: &[Cutoff]) -> Rejected {
    let mut rejected = Rejected::default();
    for (offset, record) in records {
        let cutoff = cutoffs.get(cutoffs.partition_point(|it| it.offsets.end <= *offset));
        let from = cutoff.filter(|it| it.offsets.contains(offset)).map_or(Millis::MIN, |it| it.accepted_from);
        let error = match rows.push_json_from(record, *offset, from) {
            Ok(stored) => {
                rejected.too_old += u64::from(!stored);
                continue;
            }
            Err(error) => error,
        };
        rejected.count += 1;
        if rejected.samples.len() < Checkpoint::MAX_REJECTS {
            let sample = String::from_utf8_lossy(&record[..record.len().min(Reject::SAMPLE_BYTES)]).into_owned();
            rejected.samples.push(Reject { partition, offset: *offset, reason: error.to_string(), sample });
        }
    }
    rejected
}

/// The rows of `batches` that lie in `offsets`.
pub fn gather(spec: &TableSpec, batches: &[Arc<Batch>], offsets: &Offsets) -> Result<Rows, Error> {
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

fn rows_in(section: &Section, wanted: &Offsets) -> Result<Vec<u32>, Error> {
    let offsets = section.column(OFFSET)?.ok_or_else(|| Error::Corrupt("its rows have no offsets".into()))?;
    let mut rows = Vec::new();
    for block in 0..offsets.blocks() {
        let selected = offsets.block(block).between(&(wanted.start.0 as i64..=wanted.end.0 as i64 - 1));
        selected.for_each(|row| rows.push((block * BLOCK + row) as u32));
    }
    Ok(rows)
}

/// A checkpoint is one file. A seal has a second for all its late and future rows, so that the first stays short in time.
pub fn encode(rows: &Rows, kind: Kind) -> Result<Vec<Segment>, Error> {
    rows.write(&Split { strays_apart: kind == Kind::Seal, ..Split::default() })
}

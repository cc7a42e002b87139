//! The heavy, pure work: events into a segment, and batches into one. The same input gives the same bytes.

use crate::{
    bundle::Bundle,
    held::{Batch, Kind},
    policy,
};
use baton_catalog::{Checkpoint, Cutoff};
use baton_segment::{BLOCK, Error, Rows, Section, Segment, Split};
use baton_types::{FileLimits, Millis, OFFSET, Offset, Offsets, Partition, Reject, TableSpec};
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

/// How large the rows of `batches` may come out together. Sorting rows that packed well apart can make them far larger.
pub fn output_limit(batches: &[Arc<Batch>]) -> FileLimits {
    /// Small batches may grow by this much, however many times their size that is.
    const SLACK_BYTES: u64 = 1 << 20;
    let FileLimits { rows, bytes } = policy::size_of(batches);
    FileLimits { rows, bytes: bytes + bytes / 2 + SLACK_BYTES }
}

/// Makes writing fail with [`Error::TooLarge`] beyond [`output_limit`]. A single batch is always written.
pub fn limit_output(rows: &mut Rows, batches: &[Arc<Batch>]) {
    if batches.len() > 1 {
        rows.limit_output(output_limit(batches).bytes);
    }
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

/// News of a checkpoint can outrun news of its new column, which must not be dropped.
fn known_section<'a>(spec: &TableSpec, segment: &'a Segment) -> Result<&'a Section, Error> {
    let section = &segment.sections()[0];
    match section.columns().find(|(name, _)| *name != OFFSET && spec.column(name).is_none()) {
        Some((name, _)) => Err(Error::Input(format!("this node has not yet heard of the column {name}"))),
        None => Ok(section),
    }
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

/// Each batch must be one segment. Its label is its position.
pub fn bundle(spec: &TableSpec, batches: &[Arc<Batch>]) -> Result<Bundle, Error> {
    let mut rows = Rows::with_labels(spec);
    for batch in batches {
        let [segment] = &batch.segments[..] else { unreachable!("the policy bundles no other") };
        known_section(spec, segment)?;
        rows.push_section(segment, 0, None)?;
    }
    limit_output(&mut rows, batches);
    let [segment] = <[_; 1]>::try_from(rows.write(&Split::default())?).expect("the policy bounds its rows");
    // Checking a column is left to its first reader, who would be a dashboard.
    let section = &segment.sections()[0];
    for (name, _) in section.columns() {
        section.column(name)?.map(|column| column.index()).transpose()?;
    }
    let spans = batches.iter().flat_map(|batch| batch.spans.iter()).collect();
    Ok(Bundle { spans, batches: batches.len(), rows: rows.len() as u64, segment })
}

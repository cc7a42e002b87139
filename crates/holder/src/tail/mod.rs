//! The rows of tails in memory: a batch for each checkpoint or seal, and bundles of small batches.

mod bundle;
mod inputs;
mod labels;

pub(crate) use bundle::open_columns;
pub use bundle::{Bundle, BundleMember, BundlePlace, BundlePolicy, Bundling};
pub use inputs::TailInputs;

use baton_catalog::TailEntry;
use baton_segment::{Error, LABEL, Rows, Section, Segment};
use baton_types::{
    DRAW, FileLimits, Intervals, Millis, OFFSET, Offsets, SegmentMeta, TIME, TableSpec,
    keyed::{BUCKET, POSITION, RANK_COLUMNS},
};
use std::sync::Arc;

/// The rows of a checkpoint or a seal, in memory. They are exactly the valid events of `offsets`.
#[derive(Clone, Debug)]
pub struct TailBatch {
    pub offsets: Offsets,
    pub segments: Vec<Segment>,
    /// The event times that the rows cover.
    pub spans: Intervals,
    pub rows: u64,
    /// When it was saved, by its holder's steady clock.
    pub saved_at: Millis,
    /// The bundle that has a copy of the rows, if there is one.
    pub place: Option<BundlePlace>,
}

impl TailBatch {
    /// The batch of a tail entry. `segments` must have exactly the entry's rows.
    pub fn of(TailEntry { offsets, files, .. }: &TailEntry, segments: Vec<Segment>, saved_at: Millis) -> Self {
        Self {
            offsets: offsets.clone(),
            segments,
            spans: files.iter().flat_map(|file| file.spans.iter()).collect(),
            rows: files.iter().map(SegmentMeta::rows).sum(),
            saved_at,
            place: None,
        }
    }

    /// Whether it has offsets outside `wanted`.
    pub fn exceeds(&self, wanted: &Offsets) -> bool {
        self.offsets.start < wanted.start || wanted.end < self.offsets.end
    }

    pub fn decoded_bytes(&self) -> u64 {
        self.segments.iter().map(Segment::decoded_bytes).sum()
    }

    /// What its rows add to a bundle. In a thin checkpoint that is a small part of the decoded bytes.
    fn row_bytes(&self) -> u64 {
        self.segments.iter().map(|segment| segment.decoded_bytes() - segment.metadata_bytes()).sum()
    }

    /// The bytes of the batch's bundle that count as its own, in proportion to its rows.
    pub fn bundled_bytes(&self) -> usize {
        let share = |it: &BundlePlace| it.bundle.segment.decoded_bytes() * self.rows / it.bundle.rows;
        self.place.as_ref().map_or(0, share) as usize
    }
}

/// The rows and decoded bytes of all the batches.
pub fn size_of(batches: &[Arc<TailBatch>]) -> FileLimits {
    let sum = |size: fn(&TailBatch) -> u64| batches.iter().map(|batch| size(batch)).sum();
    FileLimits { rows: sum(|batch| batch.rows), bytes: sum(TailBatch::decoded_bytes) }
}

/// How large the rows of `batches` may come out together. Sorting rows that packed well apart can make them far larger.
pub fn output_limit(batches: &[Arc<TailBatch>]) -> FileLimits {
    with_room_to_grow(size_of(batches))
}

pub(crate) fn with_room_to_grow(FileLimits { rows, bytes }: FileLimits) -> FileLimits {
    /// Small batches may grow by this much, however many times their size that is.
    const SLACK_BYTES: u64 = 1 << 20;
    FileLimits { rows, bytes: bytes + bytes / 2 + SLACK_BYTES }
}

/// Makes writing fail with [`Error::TooLarge`] beyond [`output_limit`]. A single batch is always written.
pub fn limit_output(rows: &mut Rows, batches: &[Arc<TailBatch>]) {
    if batches.len() > 1 {
        rows.limit_output(output_limit(batches).bytes);
    }
}

/// The rows of a batch's segment, unless it has a column that `spec` lacks. A node can hear of a checkpoint before it
/// hears of its new column, and writing the rows again by the old definition would drop that column.
pub fn known_section<'a>(spec: &TableSpec, segment: &'a Segment) -> Result<&'a Section, Error> {
    let section = &segment.sections()[0];
    let hidden = [&[TIME, OFFSET, DRAW, LABEL, BUCKET, POSITION][..], &RANK_COLUMNS].concat();
    match section.columns().find(|(name, _)| !hidden.contains(name) && spec.column(name).is_none()) {
        Some((name, _)) => Err(Error::Input(format!("this node has not yet heard of the column {name}"))),
        None => Ok(section),
    }
}

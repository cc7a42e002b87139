//! What is known about a file without opening it.

use crate::{FileId, Interval, Intervals, Level, Offset, Partition, SummaryId, Value, scan::Filter};
use serde::{Deserialize, Serialize};

/// Enough to fetch a file and to know that it is the right one, whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileRef {
    pub id: FileId,
    pub bytes: u64,
    /// Of the file's footer, which holds the checksums of all else.
    pub checksum: u64,
}

/// A file as its writer describes it to the catalog.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartFile {
    pub file: FileRef,
    /// Holds the time of every row, in at most [`Self::MAX_SPANS`] intervals. For summaries, of every row summarised.
    pub spans: Intervals,
    pub content: Content,
}

impl PartFile {
    pub const MAX_SPANS: usize = 16;

    /// Its raw rows; none for summaries.
    pub fn rows(&self) -> u64 {
        match self.content {
            Content::Rows { rows, .. } => rows,
            Content::Summaries(_) => 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Content {
    /// One section of raw rows.
    Rows { rows: u64, key: Option<Box<KeyRange>> },
    /// The file's sections, in order.
    Summaries(Box<[SummarySection]>),
}

/// The least and greatest value, nulls aside, of the first column that a file is sorted by.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyRange {
    pub column: String,
    pub min: Value,
    pub max: Value,
}

/// One summary at one level. Its `__time` column holds the start of each row's bucket.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SummarySection {
    pub summary: SummaryId,
    pub level: Level,
    pub rows: u64,
}

/// Rows that are still in a file but no longer in the table: those that meet all three conditions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hidden {
    pub interval: Interval,
    /// Only rows whose `__offset` is below this.
    pub below: Option<Offset>,
    pub filter: Filter,
}

/// An event that could not be read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reject {
    pub partition: Partition,
    pub offset: Offset,
    pub reason: String,
    /// Its first [`Self::SAMPLE_BYTES`].
    pub sample: String,
}

impl Reject {
    pub const SAMPLE_BYTES: usize = 256;
}

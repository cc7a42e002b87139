//! How the rows of a clustered copy are put into blocks. See journal/clustering.md.

use crate::{Intervals, Level};
use serde::{Deserialize, Serialize};

/// What a writer needs to know to cluster one file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clustering {
    /// Each block is to have a narrow range of each of these columns.
    pub by: Vec<String>,
    /// If this is set, each row gets the start of its bucket in place of its time.
    pub time_level: Option<Level>,
}

impl Clustering {
    /// A file has about 13 bits of blocks for its columns to share, so further ones could not be pruned by.
    pub const MAX_COLUMNS: usize = 8;
    /// A block lists so many distinct times in a table, and so stores each row's in a few bits.
    const MAX_BUCKETS: i64 = 128;

    /// The level to which the times of a file with these spans are rounded down, in a copy without exact times.
    pub fn time_level_for(spans: &Intervals) -> Level {
        let has_few_buckets = |level: &Level| {
            let grain = level.grain();
            spans.widen(&grain).length() <= Self::MAX_BUCKETS * grain.bucket(0).length()
        };
        [Level::Minute, Level::Hour].into_iter().find(has_few_buckets).unwrap_or(Level::Day)
    }
}

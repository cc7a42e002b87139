//! Rows on their way between the stages of a large join or window. See [`baton_types::shuffle`].
//!
//! They travel as [`Runs`](crate::partitioned::Runs), like groups. A run has a *chunk* for each partition, which is some blocks of
//! rows and a checksum. A *page* is any number of chunks, each after its length. Scans and fragments split their rows with the
//! same code, so equal keys meet in one partition.

mod arrays;
pub(crate) mod keys;
mod pages;
mod split;
#[cfg(test)]
mod tests;

pub use arrays::is_plain;
pub use keys::KeySummariser;
pub use pages::{PageReader, append_to_page};

use crate::vector::Vector;

/// Decoded rows, whose columns are words or strings of bytes.
#[derive(Default)]
pub struct RowBuffer {
    pub(crate) columns: Vec<Vector>,
    /// It is a field of its own, because there may be no columns.
    pub(crate) len: usize,
}

impl RowBuffer {
    /// A run of this many rows has about a thousand in each chunk, and its columns still fit a core's cache one at a time.
    const RUN_ROWS: usize = 1 << 18;

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    fn bytes(&self) -> usize {
        self.columns.iter().map(|it| size_of_val(&it.words[..]) + it.bytes.len()).sum()
    }

    /// Whether it is time to make a run.
    pub fn is_full(&self, most_bytes: usize) -> bool {
        self.len >= Self::RUN_ROWS || self.bytes() >= most_bytes
    }

    fn clear(&mut self) {
        self.len = 0;
        for column in &mut self.columns {
            column.clear_text(column.is_text);
            column.words.clear();
        }
    }
}

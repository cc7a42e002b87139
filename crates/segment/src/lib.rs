//! The segment: Baton's immutable file of columns. Checkpoints, seals, loads, compacted data and summaries all use it.
//!
//! To write, gather single rows, Arrow batches or the rows of older segments in [`Rows`], which sorts and encodes them.
//! To read, open the bytes as a [`Segment`]. It has [`Section`]s, which have [`Column`]s, which have [`Block`]s.
//!
//! Every value is read as an `i64` **key** that orders as the value does. A long is its own key, a boolean is 0 or 1, a
//! string is its code in a sorted [`Dictionary`], and a double is mapped as [`Column::double`] says. So a comparison
//! with a constant becomes a range of keys. The byte layout is in docs/reference/segment-format.md.

mod block_filters;
mod bloom;
mod dictionary;
mod disk;
mod double;
mod format;
mod keys;
mod mask;
mod pack;
mod read;
mod rot;
mod rows;
mod write;

pub use block_filters::{BlockFilters, Fingerprint};
pub use dictionary::{Dictionary, LOOKALIKES, Needle, split_at_ends};
pub use disk::{Generation, Missing, Urgency, bytes_read_by_this_thread};
pub use format::{BLOCK, Extent, Kind, MAX_SECTION_ROWS};
pub use keys::{KeyBatch, KeyHash, KeyPart, SortedKeys};
pub use mask::Mask;
pub use pack::{Lane, Quad, add_to_quads, count_bytes, gather_entries, prefetch, translate, vectorized};
pub use read::{Block, Column, Contents, Excerpt, Fetched, Index, Listing, Section, Segment, ZONE, is_long_run};
pub use rows::{Field, Head, LABEL, RowBuffer, RowValue, Rows};
pub use write::{Compression, Split, SummaryWriter, bucket_rows};

/// Why a segment could not be read or written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The file is damaged, or is not the one that was expected: fetch another copy.
    #[error("corrupt segment: {0}")]
    Corrupt(String),
    /// The rows do not fit the table. Trying again will not help.
    #[error("{0}")]
    Input(String),
    /// See [`Rows::limit_output`]. Write fewer rows at a time.
    #[error("the rows take more memory than was set aside for writing them")]
    TooLarge,
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Returns [`Error::Corrupt`] unless the condition holds.
macro_rules! check {
    ($holds:expr, $($message:tt)*) => {
        if !$holds {
            return Err($crate::Error::Corrupt(format!($($message)*)));
        }
    };
}
pub(crate) use check;

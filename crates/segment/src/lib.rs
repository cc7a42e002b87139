//! The immutable columnar file: checkpoints, seals, loads, compacted files and summaries alike.
//!
//! Single rows, Arrow batches and older files are gathered in [`Rows`], which are sorted and written as files.
//! A [`Segment`] reads one in place: it has [`Section`]s of [`Column`]s of [`Block`]s.
//!
//! Every value is read as an `i64` **key** that orders as the value does: a long is itself, a boolean 0 or 1, a string
//! its code in a sorted [`Dictionary`], and a double is mapped by [`Column::double`]. So all filters are ranges of keys.
//! docs/reference/segment-format.md has the byte layout.

mod bloom;
mod dictionary;
mod double;
mod format;
mod mask;
mod pack;
mod read;
mod rows;
mod write;

pub use dictionary::{Dictionary, split_at_ends};
pub use format::{BLOCK, Extent, Kind, MAX_SECTION_ROWS};
pub use mask::Mask;
pub use pack::{Lane, prefetch, translate, vectorized};
pub use read::{Block, Column, Contents, Excerpt, Fetched, Index, Listing, Outline, Section, Segment, ZONE};
pub use rows::{Field, Head, LABEL, RowBuffer, RowValue, Rows};
pub use write::{Compression, Split, SummaryWriter, bucket_rows};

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

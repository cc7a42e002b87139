//! How a table knows the rows of a loaded object when they come back under another name. See docs/guides/lake.md.

use serde::{Deserialize, Serialize};

/// The hashes of an object's first row.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowMark {
    /// Of the parts of the table's definition, and of the load's options, that made the row of its record.
    pub shaping: u32,
    /// How many columns the table had.
    pub columns: u32,
    pub row: u64,
    /// Of the record as the object has it. 0 if it could not be read whole.
    pub record: u64,
}

/// An object that has been read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MarkedObject {
    pub name: String,
    pub etag: String,
    pub first_row: RowMark,
}

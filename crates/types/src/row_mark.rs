//! How a table knows the rows of a loaded object when they come back under another name. See docs/guides/lake.md.

use serde::{Deserialize, Serialize};

/// The hashes of an object's first row.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowMark {
    /// Of the names and types of the table's columns. Rows can be compared only where these agree, and otherwise only their times.
    pub columns: u32,
    pub time: u64,
    pub row: u64,
}

/// An object that has been read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MarkedObject {
    pub name: String,
    pub etag: String,
    pub first_row: RowMark,
}

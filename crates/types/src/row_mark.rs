//! The hashes of rows by which 0.4.1 knew a bucket's objects. Nothing computes or compares them now, but the catalogs and the
//! messages of format 10 have them, and must be decoded. See journal/objects-of-a-folder.md.

use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

const COLUMN_GROUPS: usize = 7;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RowMark {
    shaping: u32,
    columns: u32,
    row: u64,
    record: u64,
    recipe: u32,
    read_fields: u64,
    groups: [u64; COLUMN_GROUPS],
    telling_groups: u8,
    spelling: (u8, u64),
    last_row: u64,
    all_rows: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recipe {
    fields: BTreeSet<Vec<String>>,
    columns: Vec<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GoneMarks {
    /// One for each object that has left the folder.
    pub marks: Vec<RowMark>,
    recipes: Vec<Arc<Recipe>>,
    last_snapshot: Option<RowMark>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MetEnds {
    firsts: BTreeSet<u64>,
    lasts: BTreeSet<u64>,
    is_snapshot: Option<bool>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MarkedObject {
    name: String,
    etag: String,
    first_row: RowMark,
}

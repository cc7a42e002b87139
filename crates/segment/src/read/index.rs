//! For each key of a column, the rows that have it.

use super::Column;
use crate::{Error, Result};
use bytes::Bytes;
use std::ops::Range;

pub enum Index {}

impl Index {
    pub(super) fn open(_: Bytes, _: usize) -> Result<Self> {
        Err(Error::Corrupt("this build reads no indexes".into()))
    }

    pub(super) fn verify(&self, _: &Column) -> Result<()> {
        match *self {}
    }

    /// How many rows have `key`. `None` if it is so common that it has no list: comparing blocks is faster then.
    pub fn count(&self, _key: i64) -> Option<usize> {
        match *self {}
    }

    /// Appends, in order, the rows among `rows` that have `key`. Returns false, and appends none, if it has no list.
    pub fn rows(&self, _key: i64, _rows: Range<usize>, _to: &mut Vec<u32>) -> bool {
        match *self {}
    }
}

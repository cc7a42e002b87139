//! The hidden columns of the rows of a table with a `key`. They are filled here, so that no writer can leave them out.

use super::{Cells, Field, Rows};
use crate::{Error, KeyHash, KeyPart, Kind, Result};
use arrow_array::RecordBatch;
use baton_types::{
    TIME, TableSpec,
    keyed::{BUCKET, POSITION, RANK_COLUMNS},
};

/// The positions, among the fields of [`Rows`], of those that make rows changes.
#[derive(Clone)]
pub(crate) struct ChangeFields {
    key: Vec<usize>,
    version: Option<usize>,
    bucket: usize,
    position: usize,
    /// Set if the table has no `__time`. Files need one, so it is 0.
    pub hidden_time: Option<usize>,
    /// The position of the next row that is not a record's.
    next_position: i64,
}

impl ChangeFields {
    /// Appends the hidden fields to the table's own `fields`, if the table has a key.
    pub fn add(spec: &TableSpec, fields: &mut Vec<Field>) -> Option<Self> {
        let own = |name: &String| spec.columns.iter().position(|it| it.name == *name);
        let mut add = |name: &str| {
            fields.push(Field { name: name.into(), kind: Kind::Long });
            fields.len() - 1
        };
        // Only the reader of a record knows their values.
        for name in RANK_COLUMNS.into_iter().filter(|_| spec.version.is_some()) {
            add(name);
        }
        spec.has_key().then(|| Self {
            key: spec.key.iter().filter_map(own).collect(),
            version: spec.version.as_ref().and_then(own),
            bucket: add(BUCKET),
            position: add(POSITION),
            hidden_time: spec.column(TIME).is_none().then(|| add(TIME)),
            next_position: 0,
        })
    }
}

impl Rows {
    /// Says that the next rows begin the part of a load with this number. Of a key's rows with equal versions, that wins
    /// which is in the highest part, and was pushed last.
    pub fn begin_part(&mut self, number: u32) {
        /// No part has more rows than this many bits can count.
        const ROW_BITS: u32 = 38;
        self.changes.iter_mut().for_each(|changes| changes.next_position = i64::from(number) << ROW_BITS);
    }

    /// Fails if a row lacks a part of its key, or its version.
    pub(super) fn check_changes(&self, batch: &RecordBatch) -> Result<()> {
        let mut needed =
            self.changes.iter().flat_map(|it| it.key.iter().chain(&it.version)).map(|it| &self.fields[*it]);
        match needed.find(|it| batch.column_by_name(&it.name).is_none_or(|array| array.logical_null_count() > 0)) {
            Some(Field { name, .. }) => Err(Error::Input(format!("{name}: a key or a version cannot be null"))),
            None => Ok(()),
        }
    }

    /// Fills the hidden columns of the `count` rows that are being added, which all have a key. Those of a stream keep the
    /// positions that they have `in_records`.
    pub(super) fn complete_changes(&mut self, count: usize, in_records: impl Iterator<Item = i64>) {
        let Some(mut changes) = self.changes.take() else { return };
        let mut hashes = vec![KeyHash::default(); count];
        for cells in changes.key.iter().map(|field| &self.cells[*field]) {
            let first = cells.len() - count;
            for (row, hash) in (first..).zip(&mut hashes) {
                *hash = hash.with(match cells {
                    Cells::Numbers { keys, .. } => KeyPart::Number(keys[row]),
                    Cells::Coded { codes, words } => KeyPart::Text(words.get(codes[row])),
                });
            }
        }
        self.cells_from(changes.bucket, 0).extend_keys(hashes.iter().map(|hash| hash.bucket().into()));
        if self.offset_field.is_some() {
            self.cells_from(changes.position, 0).extend_keys(in_records.take(count));
        } else {
            self.cells_from(changes.position, 0).extend_keys((changes.next_position..).take(count));
            changes.next_position += count as i64;
        }
        if let Some(field) = changes.hidden_time {
            let lacking = self.own_rows + count - self.cells[field].len();
            self.cells[field].extend_keys(std::iter::repeat_n(0, lacking));
        }
        self.changes = Some(changes);
    }
}

//! Notices the rows of loaded objects in new ones, into which their owner has compacted them.
//!
//! Stored rows are cheap to compare, and are the same whatever format they came in. But they depend on how they were shaped.
//! So once that has changed, the files' own records are compared too.

use crate::input::{Input, NullMarkers, SourceRecord, record_hash::NOTHING};
use anyhow::ensure;
use baton_segment::Rows;
use baton_types::{MarkedObject, RowMark, TableSpec};
use std::collections::{BTreeMap, BTreeSet};

const REFUSAL: &str = "it seems to have rows of a loaded object that is gone, as after a compaction or a renaming, so they would \
                       count twice; load it with --replace, or with --allow-repeats if they are other events";

/// The first rows of the loaded objects that have left a folder.
#[derive(Default)]
pub struct GoneRows {
    /// By the number of columns that they had. A compaction may have filled those that were added since.
    rows: BTreeMap<usize, BTreeSet<u64>>,
    /// By how they were shaped.
    records: BTreeMap<u32, BTreeSet<u64>>,
}

impl GoneRows {
    pub fn new(spec: &TableSpec, marks: &[RowMark]) -> Self {
        let mut gone = Self::default();
        for &RowMark { shaping, columns, row, record } in marks {
            gone.rows.entry(spec.columns.len().min(columns as usize)).or_default().insert(row);
            if record != NOTHING {
                gone.records.entry(shaping).or_default().insert(record);
            }
        }
        gone
    }

    fn records_shaped_otherwise(&self, shaping: u32) -> impl Iterator<Item = &BTreeSet<u64>> {
        self.records.iter().filter(move |it| *it.0 != shaping).map(|it| it.1)
    }
}

/// A hash of all that decides which rows a record gives.
fn shaping_of(spec: &TableSpec, nulls: &NullMarkers) -> u32 {
    let (source, decoding) = (&spec.source, format!("{:?}", spec.decoding));
    let of_source = (&source.time_field, &source.explode, &source.key_value_lists, &source.condition);
    let all = serde_json::json!((&spec.columns, of_source, &spec.conventions, decoding, nulls));
    xxhash_rust::xxh3::xxh3_64(all.to_string().as_bytes()) as u32
}

/// Follows one worker's rows.
#[derive(Default)]
pub struct Watch<'a> {
    /// `None` unless the input that is being read is watched.
    gone: Option<&'a GoneRows>,
    shaping: u32,
    /// Whether that input has no mark yet.
    is_unmarked: bool,
    first_row: Option<u64>,
    first_record: Option<u64>,
    /// How many of the rows have been looked at.
    pub(super) seen: usize,
    pub marked: Vec<MarkedObject>,
}

impl<'a> Watch<'a> {
    /// A table with a key counts no row twice, and an Iceberg table says itself which files it has rewritten.
    pub(super) fn begin(&mut self, input: &Input, spec: &TableSpec, nulls: &NullMarkers, gone: Option<&'a GoneRows>) {
        self.gone =
            gone.filter(|_| input.source.object_version().is_some() && !spec.has_key() && !input.is_of_iceberg());
        self.shaping = shaping_of(spec, nulls);
        self.is_unmarked = self.gone.is_some() && self.marked.last().is_none_or(|last| last.name != input.name);
        (self.first_row, self.first_record) = (None, None);
    }

    /// Whether it must see the input's first record that gives a row.
    pub(super) fn wants_first_record(&self) -> bool {
        self.is_unmarked && self.first_record.is_none()
    }

    pub(super) fn wants_all_records(&self) -> bool {
        self.gone.is_some_and(|gone| gone.records_shaped_otherwise(self.shaping).next().is_some())
    }

    /// Fails if the record is gone.
    pub(super) fn look_at_record(&mut self, record: SourceRecord, gives_a_row: bool) -> anyhow::Result<()> {
        if gives_a_row && self.wants_first_record() {
            self.first_record = Some(record.hash());
        }
        if let Some(gone) = self.gone.filter(|_| self.wants_all_records()) {
            let hash = record.hash();
            ensure!(!gone.records_shaped_otherwise(self.shaping).any(|it| it.contains(&hash)), REFUSAL);
        }
        Ok(())
    }

    /// Fails if one of the new rows is gone.
    pub(super) fn look_at_rows(&mut self, rows: &Rows, spec: &TableSpec) -> anyhow::Result<()> {
        let new = std::mem::replace(&mut self.seen, rows.len())..rows.len();
        let Some(gone) = self.gone.filter(|_| !new.is_empty()) else { return Ok(()) };
        self.first_row.get_or_insert_with(|| rows.row_hashes(0..spec.columns.len(), new.start..new.start + 1)[0]);
        for (&columns, gone) in &gone.rows {
            ensure!(!rows.row_hashes(0..columns, new.clone()).iter().any(|it| gone.contains(it)), REFUSAL);
        }
        Ok(())
    }

    /// Marks the input by the first of its rows.
    pub(super) fn end(&mut self, input: &Input, spec: &TableSpec) {
        if let Some(row) = self.first_row.filter(|_| self.is_unmarked) {
            let (columns, record) = (spec.columns.len() as u32, self.first_record.unwrap_or(NOTHING));
            let first_row = RowMark { shaping: self.shaping, columns, row, record };
            self.marked.push(MarkedObject { name: input.name.clone(), etag: input.source.tag(), first_row });
        }
    }
}

//! Notices the rows of loaded objects in new ones, into which their owner has compacted them.

use crate::input::Input;
use anyhow::ensure;
use baton_segment::Rows;
use baton_types::{MarkedObject, RowMark, TIME, TableSpec};
use std::collections::BTreeSet;

/// The first rows of the loaded objects that have left a folder.
pub struct GoneRows {
    columns: u32,
    rows: BTreeSet<u64>,
    /// Of those that were loaded into other columns.
    times: BTreeSet<u64>,
}

impl GoneRows {
    pub fn new(spec: &TableSpec, marks: &[RowMark]) -> Self {
        let stored = Vec::from_iter(spec.columns.queryable().map(|it| (it.stored_name(), it.kind)));
        let columns = xxhash_rust::xxh3::xxh3_64(serde_json::json!(stored).to_string().as_bytes()) as u32;
        let (same, other): (Vec<&RowMark>, _) = marks.iter().partition(|it| it.columns == columns);
        Self { columns, rows: same.iter().map(|it| it.row).collect(), times: other.iter().map(|it| it.time).collect() }
    }
}

/// Follows one worker's rows.
#[derive(Default)]
pub struct Watch {
    is_on: bool,
    /// The name and ETag of the object that is being read, until it has given a row.
    unmarked: Option<(String, String)>,
    /// How many of the rows have been looked at.
    pub(super) seen: usize,
    pub marked: Vec<MarkedObject>,
}

impl Watch {
    /// A table with a key counts no row twice, and an Iceberg table says itself which files it has rewritten.
    pub(super) fn begin(&mut self, input: &Input, spec: &TableSpec) {
        self.is_on = input.source.object_version().is_some() && !spec.has_key() && !input.is_of_iceberg();
        let is_new = self.marked.last().is_none_or(|last| last.name != input.name);
        self.unmarked = is_new.then(|| (input.name.clone(), input.source.tag()));
    }

    /// Marks the object by the first of its new rows, and fails if one of them is `gone`.
    pub(super) fn look_at(&mut self, rows: &Rows, spec: &TableSpec, gone: &GoneRows) -> anyhow::Result<()> {
        let new = std::mem::replace(&mut self.seen, rows.len())..rows.len();
        if new.is_empty() || !self.is_on {
            return Ok(());
        }
        let time = spec.columns.iter().position(|it| it.name == TIME).map_or(0..0, |it| it..it + 1);
        let (time, all) = (|of| rows.row_hashes(time.clone(), of), |of| rows.row_hashes(0..spec.columns.len(), of));
        if let Some((name, etag)) = self.unmarked.take() {
            let first = new.start..new.start + 1;
            let first_row = RowMark { columns: gone.columns, time: time(first.clone())[0], row: all(first)[0] };
            self.marked.push(MarkedObject { name, etag, first_row });
        }
        let is_repeat = !gone.rows.is_empty() && all(new.clone()).iter().any(|it| gone.rows.contains(it))
            || !gone.times.is_empty() && time(new).iter().any(|it| gone.times.contains(it));
        ensure!(
            !is_repeat,
            "it seems to have rows of a loaded object that is gone, as after a compaction or a renaming, so they would \
             count twice; load it with --replace, or with --allow-repeats if they are other events"
        );
        Ok(())
    }
}

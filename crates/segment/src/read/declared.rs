//! Checks that an uploaded file holds what its bounds, and its table's types, promise.

use super::{Column, Segment};
use crate::{BLOCK, Kind, Result, check, double, write::paths};
use baton_types::{
    ColumnType, Interval, TableSpec,
    json::{self, path_column},
    time,
};
use std::collections::BTreeMap;

impl Segment {
    /// Checks the values of a segment of raw rows, which must have passed [`Self::verify`]. A column of the wrong kind
    /// is left for the caller to refuse.
    ///
    /// Replies contain arrays and JSON exactly as they are stored, and scans read path columns in place of the JSON. So
    /// neither may be taken on trust.
    pub fn verify_declared_types(&self, spec: &TableSpec) -> Result<()> {
        let Some(section) = self.sections().first() else { return Ok(()) };
        for name in section.entry.columns.iter().map(|entry| &entry.name) {
            let column = section.column(name)?.expect("it is listed");
            check!(has_true_bounds(column), "a block of {name} has bounds that none of its rows reaches");
            check!(column.has_only_canonical_doubles(), "{name} has a negative zero, or another NaN than Baton's");
        }
        for baton_types::Column { name, kind } in spec.columns.iter() {
            if let Some(column) = section.column(name)?.filter(|column| column.kind() == Kind::from(*kind)) {
                check!(holds_only(column, *kind), "{name} has a value that is not a {kind} as Baton stores it");
            }
        }
        let mut by_json_column = BTreeMap::<&str, Vec<&str>>::new();
        for name in section.entry.columns.iter().map(|entry| entry.name.as_str()) {
            if let Some((json_column, _)) = path_column::parse(name) {
                let is_json = spec.column(json_column).is_some_and(|it| it.kind == ColumnType::Json);
                check!(is_json, "{name:?} belongs to no column of JSON");
                by_json_column.entry(json_column).or_default().push(name);
            }
        }
        let count: usize = by_json_column.values().map(Vec::len).sum();
        check!(count <= paths::max_columns(section.rows()), "it has too many path columns");
        by_json_column.into_iter().try_for_each(|(json_column, names)| paths::verify(self, json_column, &names))
    }
}

/// Whether each block has its least and its greatest key in some row. Scans answer `MIN` and `MAX` from those alone.
fn has_true_bounds(column: &Column) -> bool {
    (0..column.blocks())
        .map(|i| column.block(i))
        .filter(|block| block.min() <= block.max())
        .all(|block| [block.min(), block.max()].into_iter().all(|key| !block.between(&(key..=key)).is_empty()))
}

impl Column {
    /// Whether no two of its keys stand for doubles that are equal in SQL. Scaled keys never do.
    fn has_only_canonical_doubles(&self) -> bool {
        let is_canonical = |key| double::key(double::value(key, None)) == key;
        !self.has_unscaled_doubles() || keys(self).flatten().all(is_canonical)
    }
}

fn holds_only(column: &Column, kind: ColumnType) -> bool {
    match kind {
        ColumnType::Timestamp => Interval::ALL.contains(column.min()) && Interval::ALL.contains(column.max()),
        ColumnType::Date => keys(column).flatten().all(time::is_date),
        _ if let Some(sketch) = kind.sketch() => {
            let (dictionary, mut are_sound) = (column.dictionary(), true);
            dictionary.for_each(dictionary.codes(), |_, text| {
                are_sound &= sketch.checked_text(text).is_ok_and(|it| it.as_bytes() == text);
            });
            are_sound
        }
        _ if kind.is_nested() => {
            let (dictionary, mut are_canonical) = (column.dictionary(), true);
            dictionary.for_each(dictionary.codes(), |_, text| {
                are_canonical &= json::canonical(text, kind).is_ok_and(|it| it.is_some_and(|it| it.as_bytes() == text));
            });
            are_canonical
        }
        _ => true,
    }
}

/// Each row's key, or `None` for null.
fn keys(column: &Column) -> impl Iterator<Item = Option<i64>> {
    (0..column.blocks()).map(|i| column.block(i)).flat_map(|block| {
        let mut keys = [0; BLOCK];
        block.unpack(&mut keys);
        let valid = block.has_nulls().then(|| block.valid());
        (0..block.rows()).map(move |row| valid.as_ref().is_none_or(|valid| valid.contains(row)).then_some(keys[row]))
    })
}

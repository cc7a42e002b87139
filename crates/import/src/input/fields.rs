//! Whether a file holds events, which the table shapes, or rows that a table has shaped already.
//!
//! Shaping a table's own rows once more would spoil them: a renamed column would be null, and a computed one computed
//! twice. Neither can rows be taken for shaped unasked, since an `as` may be there to mask a value. So in doubt a load asks.

use super::{Input, Layout};
use anyhow::ensure;
use arrow_schema::{DataType, TimeUnit};
use baton_types::{
    TIME, TableSpec,
    convert::time_of_text,
    shaping::{DeclaredColumn, Origin, PathStep},
    time,
};
use indexmap::IndexSet;
use serde_json::value::RawValue;
use std::{collections::BTreeMap, ops::ControlFlow};

/// JSON has no header, so the names are gathered from this many of its first records.
const SEARCHED_RECORDS: usize = 1_000;

/// An export is told from events by how its times are written. One whose `__time` is no timestamp has a mark instead, which
/// means nothing to other readers. In Parquet it is this key of the metadata. In CSV, that name is in quotes.
pub const PARQUET_EXPORT_MARK: &str = "baton.export";
/// In JSON, each record starts so.
pub const JSON_EXPORT_MARK: &[u8] = b"{\t";

/// The top-level fields of a file.
pub struct Fields {
    pub names: IndexSet<String>,
    /// Its times are written just as `baton export` writes them, or it has an export's mark.
    pub(crate) is_like_an_export: bool,
}

pub(super) fn is_exported_time(text: &str) -> bool {
    time_of_text(text).is_ok_and(|at| time::format(at) == text)
}

impl Input {
    pub fn fields(&self) -> anyhow::Result<Fields> {
        Ok(match &self.layout {
            Layout::Parquet => {
                let footer = self.parquet_footer()?;
                let (schema, writer) = (footer.schema(), footer.metadata().file_metadata().created_by());
                let time = schema.field_with_name(TIME).map(|field| field.data_type());
                let mut keys = footer.metadata().file_metadata().key_value_metadata().into_iter().flatten();
                let is_like_an_export = keys.any(|it| it.key == PARQUET_EXPORT_MARK)
                    || (writer.is_some_and(|it| it.starts_with("parquet-rs"))
                        && matches!(time, Ok(DataType::Timestamp(TimeUnit::Millisecond, _))));
                let mut names = IndexSet::new();
                for field in schema.fields() {
                    ensure!(names.insert(field.name().clone()), "it has two columns {:?}; rename one", field.name());
                }
                Fields { names, is_like_an_export }
            }
            Layout::Csv(csv) => {
                Fields { names: csv.names.iter().cloned().collect(), is_like_an_export: csv.is_like_an_export }
            }
            Layout::JsonLines | Layout::JsonObjects => self.json_fields(),
        })
    }

    fn json_fields(&self) -> Fields {
        let (mut fields, mut records) = (Fields { names: IndexSet::new(), is_like_an_export: true }, 0);
        // A damaged file is reported when it is read in earnest.
        _ = self.read_json(0..u64::MAX, &mut |record| {
            let members: BTreeMap<String, &RawValue> = serde_json::from_slice(record)?;
            let time = members.get(TIME).map(|time| time.get().trim_matches('"'));
            // An export has no white space, and has every column in every record.
            fields.is_like_an_export &= record.starts_with(JSON_EXPORT_MARK)
                || (time.is_some_and(is_exported_time)
                    && memchr::memmem::find(record, format!("\"{TIME}\":\"").as_bytes()).is_some()
                    && (records == 0 || members.len() == fields.names.len()));
            fields.names.extend(members.into_keys());
            records += 1;
            Ok(if records < SEARCHED_RECORDS { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        });
        fields.is_like_an_export &= records > 0;
        fields
    }
}

/// The top-level field of a file that a column is read from. `None` if it is computed, or takes the whole record.
pub fn field_of(spec: &TableSpec, column: &DeclaredColumn) -> Option<String> {
    match spec.origin_of(column).ok().filter(|_| column.sql.is_none())? {
        Origin::Envelope(_) => Some(column.name.clone()),
        Origin::Value(path) => match path.into_iter().next()? {
            PathStep::Member(field) => Some(field),
            PathStep::Element(_) => None,
        },
    }
}

/// The top-level field of a file that the time is read from, if there is one.
pub fn time_field(spec: &TableSpec) -> Option<String> {
    field_of(spec, spec.columns.find(TIME)?)
}

/// An export may be older than a rename or a drop. A stored column has the name that its column had first.
fn is_or_was_column(spec: &TableSpec, name: &str) -> bool {
    let mut names = spec.columns.queryable().flat_map(|it| [&it.name].into_iter().chain(&it.was));
    names.any(|it| it == name) || spec.columns.iter().any(|stored| stored.name == name)
}

/// Whether a column is read from anywhere else than the field of its name.
pub(crate) fn is_moved(spec: &TableSpec, column: &DeclaredColumn) -> bool {
    matches!(spec.origin_of(column), Ok(Origin::Value(it)) if it != [PathStep::Member(column.name.clone())])
}

impl Fields {
    /// Whether the file has each column that the table computes or moves, and no other field that the table reads.
    /// An export may have left out some of those columns.
    pub(crate) fn are_those_of_rows(&self, spec: &TableSpec) -> bool {
        let mut shaped = spec.columns.queryable().filter(|column| column.sql.is_some() || is_moved(spec, column));
        let is_read =
            |name: &String| spec.columns.declared().iter().any(|it| field_of(spec, it).as_ref() == Some(name));
        !self.further(spec).any(is_read) && (self.is_like_an_export || shaped.all(|it| self.names.contains(&it.name)))
    }

    /// The fields that are no columns of the table.
    pub(crate) fn further<'a>(&'a self, spec: &'a TableSpec) -> impl Iterator<Item = &'a String> {
        self.names.iter().filter(|name| !is_or_was_column(spec, name))
    }

    /// A reason to think that the file has the table's rows, if reading it as events would change them.
    pub fn doubt(&self, spec: &TableSpec) -> Option<String> {
        let is_export = self.is_like_an_export && self.further(spec).next().is_none();
        // An export with added columns still has all of the table's, which the events of the next two cases seldom do.
        let may_be_export = is_export
            || (self.is_like_an_export
                && spec.columns.queryable().all(|it| self.names.contains(&it.name))
                && !self.further(spec).any(|name| spec.reads_field(name)));
        if may_be_export && (spec.source.explode.is_some() || !spec.source.key_value_lists.is_empty()) {
            return Some("it looks like an export, and the table would take its arrays apart again".into());
        }
        let lacking = |column: &DeclaredColumn| field_of(spec, column).filter(|field| !self.names.contains(field));
        let lacking_helper = spec.columns.declared().iter().filter(|it| !it.stored).find_map(lacking);
        if let Some(field) = lacking_helper.as_ref().filter(|_| may_be_export && spec.source.condition.is_some()) {
            return Some(format!("it looks like an export, and lacks {field:?}, which the table's where may need"));
        }
        let doubt = |column: &DeclaredColumn| {
            let DeclaredColumn { name, sql, .. } = column;
            let lacked = if sql.is_some() { lacking_helper.clone() } else { lacking(column) };
            let is_read = |other| field_of(spec, other).as_ref() == Some(name);
            match lacked {
                Some(field) if !spec.columns.declared().iter().any(is_read) => {
                    Some(format!("it has {name:?}, but not {field:?}, which the table reads for that column"))
                }
                _ if is_export && (is_moved(spec, column) || sql.is_some()) => {
                    Some(format!("it looks like an export, but the table would not store its {name:?} as it is"))
                }
                _ => None,
            }
        };
        spec.columns.queryable().filter(|column| self.names.contains(&column.name)).find_map(doubt)
    }
}

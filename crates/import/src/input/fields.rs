//! Which of a file's fields a table reads, and whether their names leave open that it holds rows which are shaped already.
//!
//! Shaping a table's own rows once more would spoil them: a renamed column would be null, and a computed one computed
//! twice. Neither can rows be taken for shaped unasked, since an `as` may be there to mask a value. So in doubt a load asks.

use super::{Input, Layout};
use anyhow::ensure;
use baton_types::{
    TIME, TableSpec,
    number_text::DecimalSign,
    shaping::{DeclaredColumn, FieldNames, Formula, Origin, PathStep, ValueFormat, fold_name},
};
use indexmap::{IndexMap, IndexSet};
use serde_json::value::RawValue;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
};

/// JSON has no header, so the names are gathered from this many of its first records.
const SEARCHED_RECORDS: usize = 1_000;

impl Input {
    /// The names of its top-level fields, and of those that its folders give.
    pub fn fields(&self) -> anyhow::Result<IndexSet<String>> {
        let mut names = IndexSet::new();
        match &self.layout {
            Layout::Parquet => {
                for field in self.parquet_schema(&self.parquet_footer()?)?.fields() {
                    ensure!(names.insert(field.name().clone()), "it has two columns {:?}; rename one", field.name());
                }
            }
            Layout::Csv(csv) => names.extend(csv.names.iter().cloned()),
            Layout::JsonLines | Layout::JsonObjects => {
                let mut records = 0;
                // A damaged file is reported when it is read in earnest.
                _ = self.read_json(0..u64::MAX, &mut |record| {
                    names.extend(serde_json::from_slice::<BTreeMap<String, &RawValue>>(record)?.into_keys());
                    records += 1;
                    Ok(if records < SEARCHED_RECORDS { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
                });
                self.source.check_reads()?;
            }
        }
        names.extend(self.folder_fields.keys().cloned());
        Ok(names)
    }
}

pub(crate) fn folded(name: &str) -> Vec<u8> {
    let mut folded = Vec::new();
    fold_name(name.as_bytes(), &mut folded);
    folded
}

/// Where a file has a column's value. What Kafka keeps beside a record is in the field with the column's name.
pub(super) fn path_of(spec: &TableSpec, column: &DeclaredColumn) -> Vec<PathStep> {
    match spec.origin_of(column) {
        Ok(Origin::Value(path)) => path,
        _ => vec![PathStep::Member(column.name.clone())],
    }
}

fn first_name(path: Vec<PathStep>) -> Option<String> {
    if let PathStep::Member(field) = path.into_iter().next()? { Some(field) } else { None }
}

/// The table's name for the top-level field that a column is read from. `None` if it is computed, or takes the whole record.
pub fn field_of(spec: &TableSpec, column: &DeclaredColumn) -> Option<String> {
    first_name(path_of(spec, column)).filter(|_| column.sql.is_none())
}

/// The table's name for the top-level field that the time is read from, if there is one.
pub fn time_field(spec: &TableSpec) -> Option<String> {
    field_of(spec, spec.columns.find(TIME)?)
}

/// The names that a column may have in an export, which may be older than a rename. A stored column has the first of them.
fn names_of(column: &DeclaredColumn) -> impl Iterator<Item = &String> {
    [&column.name].into_iter().chain(&column.was).chain(column.stored_as.iter().map(|it| &it.name))
}

/// Whether the column's `format` takes a value as an export writes it for another.
fn misreads_exports(column: &DeclaredColumn) -> bool {
    match column.value_format() {
        Ok(Some(ValueFormat::Pattern(pattern))) => ["2026-03-02", "2026-03-02T01:04:05.678Z"].into_iter().any(|text| {
            pattern.read_strictly(text).is_some_and(|time| baton_types::convert::time_of_text(text) != Ok(time))
        }),
        _ => column.format.as_deref() == Some(DecimalSign::Comma.format()),
    }
}

/// A file's top-level fields, as a table sees them.
pub struct Binding<'a> {
    spec: &'a TableSpec,
    /// By the file's name for a field: the table's name for it, if the table names it.
    fields: IndexMap<String, Option<String>>,
    reads_whole_records: bool,
}

impl<'a> Binding<'a> {
    pub fn new(spec: &'a TableSpec, fields: impl IntoIterator<Item = String>) -> Self {
        let read = spec.columns.declared().iter().filter(|column| spec.reads_input_of(column));
        let paths: Vec<_> = read.map(|it| path_of(spec, it)).chain(spec.exploded_path().ok().flatten()).collect();
        let reads_whole_records = paths.iter().any(Vec::is_empty);
        let (wanted, mut names) = (Vec::from_iter(paths.into_iter().filter_map(first_name)), FieldNames::default());
        for name in &wanted {
            names.add(name, name, spec.conventions.exact_names.contains(name));
        }
        let fields = Vec::from_iter(fields);
        let found = names.resolve(fields.iter().map(String::as_bytes));
        Self {
            spec,
            fields: fields.into_iter().zip(found.into_iter().map(|it| it.cloned())).collect(),
            reads_whole_records,
        }
    }

    /// The file's name for the field that the table calls `name`.
    pub fn in_file(&self, name: &str) -> Option<&str> {
        self.fields.get_index(self.position(name)?).map(|(field, _)| &**field)
    }

    /// The position of the field that the table calls `name`.
    pub(super) fn position(&self, name: &str) -> Option<usize> {
        self.fields.values().position(|it| it.as_deref() == Some(name))
    }

    /// Whether the file's field of this name can matter to its rows.
    pub fn reads(&self, field: &str) -> bool {
        self.reads_whole_records || self.fields.get(field).is_some_and(Option::is_some)
    }

    /// Whether a field of this name matters to the file's rows, or would if the file had it too.
    pub fn would_read(&self, field: &str) -> bool {
        Self::new(self.spec, self.fields.keys().cloned().chain([field.into()]).collect::<IndexSet<_>>()).reads(field)
    }

    /// What the owner of a file with a header should know about how its columns differ from the table's.
    pub fn notes(&self) -> Vec<String> {
        let of_field = |(field, name): (&String, &Option<String>)| match name {
            Some(name) if name != field => Some(format!("the column {field:?} is read as {name:?}")),
            _ => (!self.reads(field)).then(|| format!("the table has no column {field:?}, so it is left out")),
        };
        let absent = self.spec.columns.queryable().filter_map(|column| self.lacked_by(column));
        let absent = absent.map(|field| format!("a file has no column {field:?}, so it is null there"));
        self.fields.iter().filter_map(of_field).chain(absent).collect()
    }

    /// Whether line 1 of CSV, which has these cells, cannot be a record. It must name a field of the time or the key, without
    /// which no row is stored. Otherwise it must name all the fields that the table reads, or only such.
    pub fn is_surely_header(&self, names: &[String]) -> bool {
        let Self { spec, fields, .. } = self;
        let required = spec.needed_for(&spec.key.iter().cloned().chain([TIME.into()]).collect());
        let required =
            spec.columns.declared().iter().filter(|it| required.contains(&*it.name) && spec.reads_input_of(it));
        let required = Vec::from_iter(required.filter_map(|it| first_name(path_of(spec, it))));
        let named = Vec::from_iter(names.iter().filter_map(|it| fields[it].as_ref()));
        let lacks_none = spec.columns.declared().iter().all(|it| self.lacked_by(it).is_none());
        named.iter().any(|it| required.contains(it)) || named.len() == names.len() || lacks_none && !named.is_empty()
    }

    fn lacked_by(&self, column: &DeclaredColumn) -> Option<String> {
        field_of(self.spec, column).filter(|field| self.position(field).is_none())
    }

    /// Fails if a column would be null although the file has its values, under a name that the column had before.
    pub fn refuse_former_names(&self) -> anyhow::Result<()> {
        for column in self.spec.columns.queryable() {
            let unread = names_of(column).find(|name| **name != column.name && self.fields.get(*name) == Some(&None));
            if let Some((former, field)) = unread.zip(self.lacked_by(column)) {
                anyhow::bail!(
                    "it has {former:?}, a former name of {:?}; rename it to {field:?} in the file",
                    column.name
                );
            }
        }
        Ok(())
    }

    /// Why a load must be told whether the file holds events or rows, if it must. Only the fields' names count.
    pub fn doubt(&self) -> Option<String> {
        let Self { spec, fields, .. } = self;
        let mut helpers = spec.columns.declared().iter().filter(|it| !it.stored);
        let lacked_helper = helpers.find_map(|it| self.lacked_by(it));
        for column in spec.columns.queryable().filter(|it| fields.get(&it.name) == Some(&None)) {
            // A table from Druid counts each event so, while a row of Druid's history has the count of many.
            let is_constant = |it: &Formula| it.column.as_ref() == Some(&column.name) && it.operands().is_empty();
            if column.name != TIME && spec.formulas.iter().any(is_constant) {
                return Some(format!("it has {:?}, which the table would overwrite with a constant", column.name));
            }
            if let Some(field) = if column.sql.is_some() { lacked_helper.clone() } else { self.lacked_by(column) } {
                return Some(format!(
                    "it has {:?}, but not {field:?}, which the table reads for that column",
                    column.name
                ));
            }
        }
        let columns: BTreeSet<_> = spec.columns.queryable().flat_map(names_of).map(|name| folded(name)).collect();
        let by_folded: BTreeMap<_, _> = fields.keys().map(|field| (folded(field), field)).collect();
        let has = |name: &str| fields.get_key_value(name).map(|it| it.0).or(by_folded.get(&folded(name)).copied());
        let has_exported_fields = match spec.columns.find(TIME) {
            Some(_) => has(TIME).is_some(),
            None => spec.columns.queryable().all(|column| names_of(column).any(|name| has(name).is_some())),
        };
        if !has_exported_fields
            || fields.iter().any(|(field, name)| name.is_some() && !columns.contains(&folded(field)))
        {
            return None;
        }
        let is_changed = |column: &&DeclaredColumn| {
            let is_read_as_it_is = |field: &String| {
                column.sql.is_none()
                    && !misreads_exports(column)
                    && fields[field].clone().is_some_and(|name| path_of(spec, column) == [PathStep::Member(name)])
            };
            !names_of(column).filter_map(|name| has(name)).all(is_read_as_it_is)
        };
        let change = if let Some(column) = spec.columns.queryable().find(is_changed) {
            format!("would not store its {:?} as it is", column.name)
        } else if spec.source.explode.is_some() || !spec.source.key_value_lists.is_empty() {
            "would take its arrays apart again".into()
        } else {
            format!("has a where that may need {:?}", lacked_helper.filter(|_| spec.source.condition.is_some())?)
        };
        Some(format!("it has the fields of an export, and the table {change}"))
    }
}

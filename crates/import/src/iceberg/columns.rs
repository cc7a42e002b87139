//! Gives an old file of an Iceberg table the columns that the table has now. A column is known by its id, so it may have
//! been renamed, or dropped and added again under the same name.

use anyhow::{Context, bail, ensure};
use arrow_array::{Array, ArrayRef, ListArray, MapArray, RecordBatch, StructArray, cast::AsArray};
use arrow_schema::{DataType, Field, Fields, Schema, TimeUnit};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::sync::Arc;

/// What its table says about one data file.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IcebergFile {
    pub(super) columns: Arc<Vec<IcebergColumn>>,
    /// The ids of the columns whose values the manifest has, so that the file need not.
    pub(super) partitioned_by: Vec<i64>,
    /// The positions of its deleted rows, in order and each once.
    pub(crate) deleted: Arc<Vec<u64>>,
}

/// A column, a member of a struct, the element of a list, or the key or the value of a map.
#[derive(Serialize, Deserialize)]
pub(super) struct IcebergColumn {
    id: i64,
    name: String,
    /// Its names in files without ids.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    mapped_names: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    inner: Vec<IcebergColumn>,
    /// Only inference needs it, which servers do not do.
    #[serde(skip)]
    declared: Option<DataType>,
}

/// The names that lead to each of the columns and to all that is within them, and its id.
pub(super) fn paths_of(columns: &[IcebergColumn]) -> Vec<(Vec<&str>, i64)> {
    let mut paths = Vec::new();
    for IcebergColumn { id, name, inner, .. } in columns {
        paths.push((vec![&**name], *id));
        paths.extend(paths_of(inner).into_iter().map(|(path, id)| ([vec![&**name], path].concat(), id)));
    }
    paths
}

fn declared_fields<'a>(columns: impl IntoIterator<Item = &'a IcebergColumn>) -> Fields {
    columns.into_iter().filter_map(|it| Some(Field::new(&it.name, it.declared.clone()?, true))).collect()
}

/// An Arrow type from which the same column is inferred as from files with this type of Iceberg's.
fn arrow_type(kind: &Value, inner: &[IcebergColumn]) -> Option<DataType> {
    let inner = declared_fields(inner);
    Some(match kind.as_str().or(kind["type"].as_str())? {
        "boolean" => DataType::Boolean,
        "int" | "long" => DataType::Int64,
        "float" | "double" => DataType::Float64,
        "date" => DataType::Date32,
        "struct" => DataType::Struct(inner),
        "list" => DataType::List(inner.first()?.clone()),
        "map" => {
            let text = |name| Field::new(name, DataType::Utf8, false);
            Field::new_map("", "entries", text("key"), text("value"), false, true).data_type().clone()
        }
        name if name.starts_with("timestamp") => DataType::Timestamp(TimeUnit::Microsecond, None),
        name if name.starts_with("decimal") && name.replace(' ', "").ends_with(",0)") => DataType::Int64,
        name if name.starts_with("decimal") => DataType::Float64,
        _ => DataType::Utf8,
    })
}

/// An entry of a table's name mapping.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct MappedField {
    field_id: Option<i64>,
    names: Vec<String>,
    #[serde(default)]
    fields: Vec<MappedField>,
}

/// The columns within a type, such as the struct that is a table's schema.
pub(super) fn columns_of(kind: &Value, mapping: &[MappedField]) -> anyhow::Result<Vec<IcebergColumn>> {
    let column = |id: &Value, name: &str, kind: &Value| {
        let id = id.as_i64().context("its schema is damaged")?;
        if let Some(kind) = kind.as_str().filter(|it| *it == "variant" || it.starts_with("geo")) {
            bail!("the column {name} has the type {kind}, which Baton does not read");
        }
        let mapped = mapping.iter().find(|it| it.field_id == Some(id));
        let inner = columns_of(kind, mapped.map_or(&[], |it| &it.fields))?;
        Ok(IcebergColumn {
            id,
            name: name.into(),
            mapped_names: mapped.map_or_else(Vec::new, |it| it.names.clone()),
            declared: arrow_type(kind, &inner),
            inner,
        })
    };
    let member = |field: &Value| {
        let name = field["name"].as_str().context("its schema is damaged")?;
        ensure!(
            field["initial-default"].is_null(),
            "the column {name} has a default value, which Baton does not apply"
        );
        column(&field["id"], name, &field["type"])
    };
    let part = |name: &str| column(&kind[format!("{name}-id")], name, &kind[name]);
    match kind["type"].as_str() {
        Some("list") => ["element"].into_iter().map(part).collect(),
        Some("map") => ["key", "value"].into_iter().map(part).collect(),
        _ => kind["fields"].as_array().into_iter().flatten().map(member).collect(),
    }
}

fn id_of(field: &Field) -> Option<i64> {
    field.metadata().get(PARQUET_FIELD_ID_META_KEY)?.parse().ok()
}

impl IcebergColumn {
    fn is_stored_as(&self, field: &Field) -> bool {
        id_of(field).map_or_else(|| self.mapped_names.contains(field.name()), |id| id == self.id)
    }

    /// Renames and drops the members of the structs within an array of this column.
    fn with_present_members(&self, array: &ArrayRef) -> anyhow::Result<ArrayRef> {
        let holding =
            |field: &Field, array: &dyn Array| Arc::new(field.clone().with_data_type(array.data_type().clone()));
        Ok(match (array.data_type(), &self.inner[..]) {
            (DataType::Struct(_), members) => Arc::new(present_struct(array.as_struct(), members)?),
            (DataType::List(field), [element]) => {
                let (_, offsets, values, nulls) = array.as_list::<i32>().clone().into_parts();
                let values = element.with_present_members(&values)?;
                Arc::new(ListArray::try_new(holding(field, &values), offsets, values, nulls)?)
            }
            (DataType::Map(field, is_sorted), [key, value]) => {
                let (map, fields) = (array.as_map(), array.as_map().entries().fields());
                let (keys, values) = (key.with_present_members(map.keys())?, value.with_present_members(map.values())?);
                let entries =
                    StructArray::from(vec![(holding(&fields[0], &keys), keys), (holding(&fields[1], &values), values)]);
                let (field, offsets) = (holding(field, &entries), map.offsets().clone());
                Arc::new(MapArray::try_new(field, offsets, entries, map.nulls().cloned(), *is_sorted)?)
            }
            (_, []) | (DataType::Null, _) => array.clone(),
            (other, _) => bail!("its column {} is stored as {other}, which is not the table's type", self.name),
        })
    }
}

fn present_struct(array: &StructArray, members: &[IcebergColumn]) -> anyhow::Result<StructArray> {
    let (mut fields, mut arrays) = (Vec::new(), Vec::new());
    for (field, array) in array.fields().iter().zip(array.columns()) {
        if let Some(member) = members.iter().find(|it| it.is_stored_as(field)) {
            let array = member.with_present_members(array)?;
            fields.push(field.as_ref().clone().with_name(&member.name).with_data_type(array.data_type().clone()));
            arrays.push(array);
        }
    }
    Ok(StructArray::try_new_with_length(fields.into(), arrays, array.nulls().cloned(), array.len())?)
}

/// The columns, and the members of structs, that are not among the fields, which have their present names.
fn absent_fields(columns: &[IcebergColumn], present: &Fields) -> Fields {
    let absent = |column: &IcebergColumn| {
        let kind = match present.find(&column.name).map(|(_, field)| field.data_type()) {
            None => column.declared.clone()?,
            Some(DataType::Struct(members)) => DataType::Struct(absent_fields(&column.inner, members)),
            Some(_) => return None,
        };
        (kind != DataType::Struct(Fields::empty())).then(|| Field::new(&column.name, kind, true))
    };
    columns.iter().filter_map(absent).collect()
}

impl IcebergFile {
    /// A batch without rows, of what was added to the table after the file with these columns was written.
    pub(crate) fn later_columns(&self, present: &Schema) -> RecordBatch {
        RecordBatch::new_empty(Schema::new(absent_fields(&self.columns, present.fields())).into())
    }

    pub(crate) fn present_name(&self, field: &Field) -> Option<&str> {
        Some(&self.columns.iter().find(|it| it.is_stored_as(field))?.name)
    }

    pub(crate) fn with_present_columns(&self, batch: RecordBatch) -> anyhow::Result<RecordBatch> {
        Ok(present_struct(&batch.into(), &self.columns)?.into())
    }

    /// Refuses a file in which a column would be null although the table has values for it.
    pub(crate) fn check(&self, schema: &Schema) -> anyhow::Result<()> {
        let is_stored = |column: &IcebergColumn| schema.fields().iter().any(|field| column.is_stored_as(field));
        ensure!(
            self.columns.iter().any(is_stored),
            "its columns have no ids, and its Iceberg table has no name mapping"
        );
        if let Some(column) = self.columns.iter().find(|it| self.partitioned_by.contains(&it.id) && !is_stored(it)) {
            bail!(
                "only Iceberg's manifest has its value of the partition column {}, which Baton does not read there; \
                 rewrite the table's data files",
                column.name
            );
        }
        Ok(())
    }
}

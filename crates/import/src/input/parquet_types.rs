//! Gives a Parquet file the Arrow schema under which its values keep their meaning.

use arrow_schema::{DataType, FieldRef, Fields, Schema, TimeUnit};
use baton_decode::Annotation;
use parquet::{
    arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions},
    basic::{self, LogicalType},
    schema::types::Type,
};
use std::sync::Arc;

/// What Parquet's own schema says about a column of values, and Arrow's leaves out.
#[derive(Clone, Copy, Default)]
struct Leaf {
    /// Spark, Hive and Impala write such timestamps. Arrow's nanoseconds would wrap round outside the years 1677 to 2262.
    is_int96: bool,
    annotation: Option<Annotation>,
}

pub fn for_reading(footer: ArrowReaderMetadata) -> anyhow::Result<ArrowReaderMetadata> {
    let marks = footer.metadata().file_metadata().key_value_metadata();
    let mark = |name: &str| marks?.iter().find(|it| it.key.strip_prefix("org.apache.spark.") == Some(name));
    // Spark has used the Gregorian calendar for all times since 3.0, and for INT96 since 3.1, unless it says otherwise.
    let is_julian = |is_int96: bool| {
        let (legacy, since) = if is_int96 { ("legacyINT96", "3.1") } else { ("legacyDateTime", "3.0") };
        mark(legacy).is_some() || mark("version").and_then(|it| it.value.as_deref()).is_some_and(|it| it < since)
    };
    let mut leaves = Vec::new();
    add_leaves(footer.parquet_schema().root_schema(), &is_julian, &mut leaves);
    let fields = retype_all(footer.schema().fields(), &mut leaves.into_iter());
    if fields == *footer.schema().fields() {
        return Ok(footer);
    }
    let options = ArrowReaderOptions::new().with_schema(Schema::new(fields).into());
    Ok(ArrowReaderMetadata::try_new(footer.metadata().clone(), options)?)
}

fn add_leaves(group: &Type, is_julian: &dyn Fn(bool) -> bool, leaves: &mut Vec<Leaf>) {
    use LogicalType::*;
    let is_plain_group = matches!(group.get_basic_info().logical_type_ref(), None | Some(List | Map));
    for field in group.get_fields() {
        if field.is_group() {
            add_leaves(field, is_julian, leaves);
            continue;
        }
        let is_int96 = field.get_physical_type() == basic::Type::INT96;
        let calendar = is_julian(is_int96).then_some(Annotation::Julian);
        let annotation = match field.get_basic_info().logical_type_ref() {
            _ if !is_plain_group => Some(Annotation::PartOfEncoded),
            Some(Uuid) => Some(Annotation::Uuid),
            // Old writers declare their times in another way.
            None | Some(Date | Timestamp { .. }) => calendar,
            Some(String | Enum | Json | Decimal { .. } | Time { .. } | Integer { .. } | Float16 | Unknown) => None,
            // These are Well-Known Binary, which is usually kept in hex.
            Some(Geometry { .. } | Geography { .. }) => None,
            Some(_) => Some(Annotation::Encoded),
        };
        leaves.push(Leaf { is_int96, annotation });
    }
}

fn retype_all(fields: &Fields, leaves: &mut dyn Iterator<Item = Leaf>) -> Fields {
    fields.iter().map(|field| retype(field, leaves)).collect()
}

/// `leaves` are the file's leaf columns, in the order of the schema.
fn retype(field: &FieldRef, leaves: &mut dyn Iterator<Item = Leaf>) -> FieldRef {
    let mut retyped = field.as_ref().clone();
    let kind = match field.data_type() {
        DataType::Struct(fields) => DataType::Struct(retype_all(fields, leaves)),
        DataType::List(item) => DataType::List(retype(item, leaves)),
        DataType::LargeList(item) => DataType::LargeList(retype(item, leaves)),
        DataType::ListView(item) => DataType::ListView(retype(item, leaves)),
        DataType::LargeListView(item) => DataType::LargeListView(retype(item, leaves)),
        DataType::FixedSizeList(item, size) => DataType::FixedSizeList(retype(item, leaves), *size),
        DataType::Map(entries, is_sorted) => DataType::Map(retype(entries, leaves), *is_sorted),
        kind => {
            // The reader can make a dictionary only of some types, and only strings gain from one.
            let kind = match kind {
                DataType::Dictionary(_, values) if !values.is_string() => values,
                other => other,
            };
            let Leaf { is_int96, annotation } = leaves.next().unwrap_or_default();
            if let Some(annotation) = annotation.filter(|it| *it != Annotation::Julian || kind.is_temporal()) {
                retyped = annotation.on(retyped);
            }
            match kind {
                _ if is_int96 && *kind != DataType::Null => DataType::Timestamp(TimeUnit::Microsecond, None),
                // The writer's keys need only suffice for one row group, and a batch may span several.
                DataType::Dictionary(_, values) => DataType::Dictionary(DataType::Int32.into(), values.clone()),
                _ => kind.clone(),
            }
        }
    };
    Arc::new(retyped.with_data_type(kind))
}

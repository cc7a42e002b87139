//! Parquet's INT96 timestamps, which Spark, Hive and Impala write. By default Arrow reads them as nanoseconds in 64 bits,
//! which silently wrap round outside the years 1677 to 2262.

use arrow_schema::{DataType, FieldRef, Fields, Schema, TimeUnit};
use parquet::{
    arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions},
    basic::Type,
};
use std::sync::Arc;

/// The same footer, with a schema that reads each INT96 as microseconds.
pub fn in_microseconds(footer: ArrowReaderMetadata) -> anyhow::Result<ArrowReaderMetadata> {
    let mut leaves = footer.parquet_schema().columns().iter().map(|leaf| leaf.physical_type() == Type::INT96);
    if !leaves.clone().any(|is_int96| is_int96) {
        return Ok(footer);
    }
    let schema = Schema::new(retype_all(footer.schema().fields(), &mut leaves));
    let options = ArrowReaderOptions::new().with_schema(schema.into());
    Ok(ArrowReaderMetadata::try_new(footer.metadata().clone(), options)?)
}

fn retype_all(fields: &Fields, leaves: &mut dyn Iterator<Item = bool>) -> Fields {
    fields.iter().map(|field| retype(field, leaves)).collect()
}

/// `leaves` says of each of the file's leaf columns, in the order of the schema, whether it is an INT96.
fn retype(field: &FieldRef, leaves: &mut dyn Iterator<Item = bool>) -> FieldRef {
    let kind = match field.data_type() {
        DataType::Struct(fields) => DataType::Struct(retype_all(fields, leaves)),
        DataType::List(item) => DataType::List(retype(item, leaves)),
        DataType::LargeList(item) => DataType::LargeList(retype(item, leaves)),
        DataType::ListView(item) => DataType::ListView(retype(item, leaves)),
        DataType::LargeListView(item) => DataType::LargeListView(retype(item, leaves)),
        DataType::FixedSizeList(item, size) => DataType::FixedSizeList(retype(item, leaves), *size),
        DataType::Map(entries, is_sorted) => DataType::Map(retype(entries, leaves), *is_sorted),
        leaf => match leaves.next() {
            Some(true) if *leaf != DataType::Null => DataType::Timestamp(TimeUnit::Microsecond, None),
            _ => leaf.clone(),
        },
    };
    Arc::new(field.as_ref().clone().with_data_type(kind))
}

//! Converts the columns of any type to those that can travel between stages, and back. The rarer types go in Arrow's row format.

use baton_scan::shuffle::is_plain;
use datafusion::{
    arrow::{
        array::{ArrayRef, AsArray, RecordBatch},
        compute::cast,
        datatypes::{DataType, Schema},
        row::{RowConverter, SortField},
    },
    error::Result,
};
use std::sync::Arc;

fn converter(kind: &DataType) -> Result<RowConverter> {
    Ok(RowConverter::new(vec![SortField::new(kind.clone())])?)
}

pub fn plain_type(kind: &DataType) -> DataType {
    if is_plain(kind) { kind.clone() } else { DataType::Binary }
}

/// The reader knows only the `planned` types, so the columns are first given those.
pub fn to_plain(rows: &RecordBatch, planned: &Schema) -> Result<Vec<ArrayRef>> {
    let convert = |(column, kind): (&ArrayRef, &DataType)| {
        let column = cast(column, kind)?;
        Ok(if is_plain(kind) {
            column
        } else {
            Arc::new(converter(kind)?.convert_columns(&[column])?.try_into_binary()?)
        })
    };
    rows.columns().iter().zip(planned.fields().iter().map(|field| field.data_type())).map(convert).collect()
}

pub fn from_plain(column: ArrayRef, kind: &DataType) -> Result<ArrayRef> {
    if is_plain(kind) {
        return Ok(column);
    }
    let converter = converter(kind)?;
    Ok(converter.convert_rows(&converter.from_binary(column.as_binary().clone()))?.remove(0))
}

//! Arrays, JSON values and dates, which have types of their own only while a query's types are being resolved.
//!
//! [`syntax`] turns their syntax into plain calls. DataFusion then resolves types, with Arrow's lists for arrays and
//! the typed functions of [`calls`]. After that [`lower`] replaces every array and JSON value by its
//! [canonical text](baton_types::json), and every call by functions of that text. So the optimiser, pushdown, scans and
//! all that bounds memory see only strings. Real lists remain just below an `UNNEST` and above an `ARRAY_AGG`: see [`lists`].

pub mod calls;
pub mod dates;
pub mod equality;
pub mod lists;
pub mod literals;
pub mod lower;
pub mod syntax;
mod typed;
pub mod unnest;

use crate::values;
use baton_types::ColumnType;
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use std::sync::Arc;

/// The Arrow type that stands for JSON during planning. No other value has this type, and DataFusion casts between it
/// and strings where they meet.
pub const JSON: DataType = DataType::LargeBinary;

fn list_of(element: DataType) -> DataType {
    DataType::new_list(element, true)
}

pub fn element_of(list: &DataType) -> Option<&DataType> {
    if let DataType::List(element) = list { Some(element.data_type()) } else { None }
}

fn is_nested(kind: &DataType) -> bool {
    *kind == JSON || element_of(kind).is_some()
}

/// Whether it is JSON, or an array of that.
fn has_json(kind: &DataType) -> bool {
    *kind == JSON || element_of(kind).is_some_and(has_json)
}

/// The type that stands for `kind` once it is lowered.
fn lowered_type(kind: &DataType) -> DataType {
    if is_nested(kind) { DataType::Utf8 } else { kind.clone() }
}

/// Returns a table's schema as the planner sees it, with Arrow lists for arrays and [`JSON`] for JSON columns.
pub fn planned_schema(table: &Schema) -> SchemaRef {
    let planned = |field: &FieldRef| {
        let kind = ColumnType::of_field(field);
        let planned = match kind.element() {
            Some(element) => list_of(element.arrow()),
            None if kind == ColumnType::Json => JSON,
            None if field.metadata().is_empty() => return field.clone(),
            None => field.data_type().clone(),
        };
        Arc::new(Field::new(field.name(), planned, field.is_nullable()))
    };
    Arc::new(Schema::new(table.fields().iter().map(planned).collect::<Vec<_>>()))
}

/// Returns the type that a client sees for a planner's type. An array of anything but scalars is shown as JSON.
pub fn shown_kind(kind: &DataType) -> ColumnType {
    match element_of(kind) {
        Some(element) => shown_kind(element).array().unwrap_or(ColumnType::Json),
        None if *kind == JSON => ColumnType::Json,
        None => values::nearest_kind(kind),
    }
}

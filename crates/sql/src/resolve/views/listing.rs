//! `SHOW TABLES` and `DESCRIBE`, which are planned as queries.

use baton_types::ColumnType;
use datafusion::{
    arrow::datatypes::{FieldRef, Schema},
    error::Result,
    logical_expr::{LogicalPlan, LogicalPlanBuilder, col, lit},
};

pub const SHOW_TABLES: &str = "SELECT TABLE_NAME AS name, TABLE_TYPE AS type FROM INFORMATION_SCHEMA.TABLES \
    WHERE TABLE_SCHEMA = 'druid' ORDER BY 1";

/// The plan of `DESCRIBE`, for a relation with these columns.
pub fn columns(schema: &Schema) -> Result<LogicalPlan> {
    let row = |field: &FieldRef| vec![lit(field.name()), lit(ColumnType::of_field(field).to_string())];
    let rows = LogicalPlanBuilder::values(schema.fields().iter().map(row).collect())?;
    rows.project([col("column1").alias("name"), col("column2").alias("type")])?.build()
}

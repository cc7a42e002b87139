//! `INFORMATION_SCHEMA`, with the columns that Druid's has.

use crate::{
    resolve::catalog::{INFORMATION, SYSTEM, TABLES},
    typing::values,
};
use baton_types::{ColumnType, Snapshot, Value};
use datafusion::{
    arrow::{
        array::RecordBatch,
        datatypes::{Field, Schema, SchemaRef},
    },
    error::Result,
};

/// One of the tables of `INFORMATION_SCHEMA`.
#[derive(Clone, Copy, Debug)]
pub enum View {
    Schemata,
    Tables,
    Columns,
    Views,
}

/// The columns that hold longs. All other columns hold strings.
const NUMBERS: [&str; 8] = [
    "ORDINAL_POSITION",
    "CHARACTER_MAXIMUM_LENGTH",
    "CHARACTER_OCTET_LENGTH",
    "NUMERIC_PRECISION",
    "NUMERIC_PRECISION_RADIX",
    "NUMERIC_SCALE",
    "DATETIME_PRECISION",
    "JDBC_TYPE",
];

const VIEW: &str = "VIEW";
const SYSTEM_TABLE: &str = "SYSTEM_TABLE";

/// A row of a view, as pairs of a column name and a value. Columns that the row does not name are null.
type Row = Vec<(&'static str, Value)>;

fn text(text: &str) -> Value {
    Value::String(text.into())
}

fn kind(column: &str) -> ColumnType {
    if NUMBERS.contains(&column) { ColumnType::Long } else { ColumnType::String }
}

impl View {
    pub const ALL: [Self; 4] = [Self::Schemata, Self::Tables, Self::Columns, Self::Views];

    pub fn name(self) -> &'static str {
        ["SCHEMATA", "TABLES", "COLUMNS", "VIEWS"][self as usize]
    }

    fn columns(self) -> impl Iterator<Item = &'static str> {
        let names = match self {
            Self::Schemata => {
                "CATALOG_NAME SCHEMA_NAME SCHEMA_OWNER DEFAULT_CHARACTER_SET_CATALOG DEFAULT_CHARACTER_SET_SCHEMA \
                 DEFAULT_CHARACTER_SET_NAME SQL_PATH"
            }
            Self::Tables => "TABLE_CATALOG TABLE_SCHEMA TABLE_NAME TABLE_TYPE IS_JOINABLE IS_BROADCAST",
            Self::Views => "TABLE_CATALOG TABLE_SCHEMA TABLE_NAME VIEW_DEFINITION",
            Self::Columns => {
                "TABLE_CATALOG TABLE_SCHEMA TABLE_NAME COLUMN_NAME ORDINAL_POSITION COLUMN_DEFAULT IS_NULLABLE \
                 DATA_TYPE CHARACTER_MAXIMUM_LENGTH CHARACTER_OCTET_LENGTH NUMERIC_PRECISION NUMERIC_PRECISION_RADIX \
                 NUMERIC_SCALE DATETIME_PRECISION CHARACTER_SET_NAME COLLATION_NAME JDBC_TYPE"
            }
        };
        names.split(' ')
    }

    /// Returns the view's columns. `spell` is applied to each name, to choose its letter case.
    pub fn schema(self, spell: fn(&str) -> String) -> SchemaRef {
        Schema::new(self.columns().map(|name| Field::new(spell(name), kind(name).arrow(), true)).collect::<Vec<_>>())
            .into()
    }

    pub fn rows(self, snapshot: &dyn Snapshot) -> Result<RecordBatch> {
        let rows = match self {
            Self::Schemata => [TABLES, INFORMATION, SYSTEM]
                .map(|schema| vec![("CATALOG_NAME", text(TABLES)), ("SCHEMA_NAME", text(schema))])
                .into(),
            Self::Tables => tables(snapshot).map(|(row, _)| row).collect::<Vec<_>>(),
            Self::Views => (snapshot.views().iter())
                .map(|view| [row(TABLES, &view.name, VIEW), vec![("VIEW_DEFINITION", text(&view.sql))]].concat())
                .collect(),
            Self::Columns => tables(snapshot)
                .flat_map(|(table, schema)| {
                    let fields = schema.fields().iter().zip(1..);
                    fields.map(|(field, place)| [table.clone(), column(field, place)].concat()).collect::<Vec<_>>()
                })
                .collect(),
        };
        let cell = |row: &Row, name| Ok(row.iter().find(|(it, _)| *it == name).map_or(Value::Null, |it| it.1.clone()));
        let columns = self.columns().map(|name| values::array(rows.iter().map(|row| cell(row, name)), kind(name)));
        Ok(RecordBatch::try_new(self.schema(str::to_uppercase), columns.collect::<Result<_>>()?)?)
    }
}

fn row(schema: &str, name: &str, kind: &str) -> Row {
    vec![
        ("TABLE_CATALOG", text(TABLES)),
        ("TABLE_SCHEMA", text(schema)),
        ("TABLE_NAME", text(name)),
        ("TABLE_TYPE", text(kind)),
        ("IS_JOINABLE", text("NO")),
        ("IS_BROADCAST", text("NO")),
    ]
}

fn tables(snapshot: &dyn Snapshot) -> impl Iterator<Item = (Row, SchemaRef)> {
    let tables = snapshot.tables().into_iter().map(|it| (row(TABLES, &it.name, "TABLE"), it.arrow_schema().into()));
    let views = snapshot.views().into_iter().map(|it| (row(TABLES, &it.name, VIEW), it.arrow_schema().into()));
    let own = View::ALL.map(|view| (row(INFORMATION, view.name(), SYSTEM_TABLE), view.schema(str::to_uppercase)));
    let system = snapshot.system_tables().into_iter().map(|(name, schema)| (row(SYSTEM, name, SYSTEM_TABLE), schema));
    tables.chain(views).chain(own).chain(system)
}

/// Describes one column for the `COLUMNS` view. The JDBC type codes are those of `java.sql.Types`.
fn column(field: &Field, place: i64) -> Row {
    let number = |precision, scale| {
        let radix = ("NUMERIC_PRECISION_RADIX", Value::Long(10));
        vec![("NUMERIC_PRECISION", Value::Long(precision)), radix, ("NUMERIC_SCALE", scale)]
    };
    let kind = ColumnType::of_field(field);
    let (name, jdbc, mut row) = match kind {
        ColumnType::Timestamp => (kind.sql_name(), 93, vec![("DATETIME_PRECISION", Value::Long(3))]),
        ColumnType::Date => (kind.sql_name(), 91, Vec::new()),
        ColumnType::String => (kind.sql_name(), 12, vec![("CHARACTER_SET_NAME", text("UTF-8"))]),
        ColumnType::Long => (kind.sql_name(), -5, number(19, Value::Long(0))),
        ColumnType::Double => (kind.sql_name(), 8, number(15, Value::Null)),
        ColumnType::Boolean => (kind.sql_name(), 16, Vec::new()),
        // These are Druid's names, which its clients look for.
        ColumnType::Json => ("COMPLEX<json>", 1111, Vec::new()),
        ColumnType::Theta => ("COMPLEX<thetaSketch>", 1111, Vec::new()),
        ColumnType::Hll => ("COMPLEX<HLLSketch>", 1111, Vec::new()),
        _ => ("ARRAY", 2003, Vec::new()),
    };
    row.extend([
        ("COLUMN_NAME", text(field.name())),
        ("ORDINAL_POSITION", Value::Long(place)),
        ("COLUMN_DEFAULT", text("")),
        ("IS_NULLABLE", text(if field.is_nullable() { "YES" } else { "NO" })),
        ("DATA_TYPE", text(name)),
        ("JDBC_TYPE", Value::Long(jdbc)),
    ]);
    row
}

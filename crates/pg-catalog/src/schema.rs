//! The definitions in schema.sql.

use crate::{Category, Column, Table, Type, translate::name_parts};
use sqlparser::{
    ast::{ColumnDef, ColumnOption, ObjectName, Query, Statement},
    dialect::PostgreSqlDialect,
    parser::Parser,
};
use std::sync::LazyLock;

pub const CATALOG: &str = "pg_catalog";
pub const INFORMATION: &str = "information_schema";

pub struct CatalogTable {
    pub table: Table,
    /// Each column's default, as a literal.
    pub defaults: Vec<String>,
}

pub struct View {
    pub schema: String,
    pub name: String,
    pub query: Box<Query>,
}

#[derive(Default)]
pub struct Schema {
    pub tables: Vec<CatalogTable>,
    pub views: Vec<View>,
}

pub static SCHEMA: LazyLock<Schema> = LazyLock::new(|| {
    let mut all = Schema::default();
    for statement in Parser::parse_sql(&PostgreSqlDialect {}, include_str!("schema.sql")).expect("schema.sql is SQL") {
        match statement {
            Statement::CreateTable(it) => {
                let (schema, name) = qualified(&it.name);
                let (columns, defaults) = it.columns.iter().map(column).unzip();
                all.tables.push(CatalogTable {
                    table: Table { schema, name, columns, kind: crate::TableKind::Table, definition: None },
                    defaults,
                });
            }
            Statement::CreateView(it) => {
                let (schema, name) = qualified(&it.name);
                all.views.push(View { schema, name, query: it.query });
            }
            other => panic!("schema.sql has only tables and views, but there is {other}"),
        }
    }
    all
});

impl Schema {
    /// The table's place in [`Self::tables`].
    pub fn table(&self, schema: &str, name: &str) -> Option<usize> {
        self.tables.iter().position(|it| it.table.schema == schema && it.table.name == name)
    }

    pub fn view(&self, schema: &str, name: &str) -> Option<&View> {
        self.views.iter().find(|it| it.schema == schema && it.name == name)
    }
}

/// Splits a relation's name into its schema and its own name. PostgreSQL looks for a bare name in its catalog first.
pub fn qualified(name: &ObjectName) -> (String, String) {
    let mut parts = name_parts(name);
    let name = parts.pop().unwrap_or_default();
    (parts.pop().unwrap_or_else(|| CATALOG.into()), name)
}

fn column(definition: &ColumnDef) -> (Column, String) {
    let kind = Type::named(&definition.data_type.to_string()).expect("schema.sql uses only listed types");
    let default = match (definition.options.first().map(|it| &it.option), kind.category()) {
        (Some(ColumnOption::Default(value)), _) => value.to_string(),
        (_, Category::Boolean | Category::Integer | Category::Float | Category::Reference) => "0".into(),
        _ if kind == Type::CHAR => "''".into(),
        _ => "NULL".into(),
    };
    (Column { name: definition.name.value.clone(), kind, is_nullable: true }, default)
}

//! Lists of schemas, tables and columns for `psql` and the JDBC driver.
//!
//! They ask in long joins over `pg_catalog`, which we do not have. Each such query is known by its result's columns,
//! and is answered from `INFORMATION_SCHEMA` with the same conditions on names.

use crate::{ApiError, Code};
use regex::Regex;
use std::sync::LazyLock;

/// What gives a query away (less its quotes), the columns that answer it, the view that they come from, and their order.
const LISTINGS: [(&str, &str, &str, &str); 5] = [
    (
        "c.relname as Name",
        r#"TABLE_SCHEMA AS "Schema", TABLE_NAME AS "Name", 'table' AS "Type", 'baton' AS "Owner""#,
        "TABLES",
        "1, 2",
    ),
    ("n.nspname AS Name", r#"DISTINCT TABLE_SCHEMA AS "Name", 'baton' AS "Owner""#, "TABLES", "1"),
    (
        "pg_catalog.pg_get_expr(def.adbin, def.adrelid) AS adsrc",
        // The driver builds its own result from these.
        "'druid' AS current_database, TABLE_SCHEMA AS nspname, TABLE_NAME AS relname, COLUMN_NAME AS attname, \
         CASE DATA_TYPE WHEN 'TIMESTAMP' THEN 1184 WHEN 'BIGINT' THEN 20 WHEN 'DOUBLE' THEN 701 WHEN 'BOOLEAN' THEN 16 \
         ELSE 25 END AS atttypid, IS_NULLABLE = 'NO' AS attnotnull, -1 AS atttypmod, -1 AS attlen, -1 AS typtypmod, \
         ORDINAL_POSITION AS attnum, NULL AS attidentity, NULL AS attgenerated, NULL AS adsrc, NULL AS description, \
         0 AS typbasetype, 'b' AS typtype",
        "COLUMNS",
        "nspname, relname, attnum",
    ),
    (
        "AS REF_GENERATION",
        "'druid' AS TABLE_CAT, TABLE_SCHEMA AS TABLE_SCHEM, TABLE_NAME, REPLACE(TABLE_TYPE, '_', ' ') AS TABLE_TYPE, \
         NULL AS REMARKS, '' AS TYPE_CAT, '' AS TYPE_SCHEM, '' AS TYPE_NAME, '' AS SELF_REFERENCING_COL_NAME, \
         '' AS REF_GENERATION",
        "TABLES",
        "4, 2, 3",
    ),
    ("SELECT nspname AS TABLE_SCHEM", "DISTINCT TABLE_SCHEMA AS TABLE_SCHEM, 'druid' AS TABLE_CATALOG", "TABLES", "1"),
];

/// A condition on a name, with a literal or a parameter.
static CONDITION: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?:AND |WHERE )(?:\w\.)?(nspname|relname|attname|current_database\(\)) (LIKE|=|OPERATOR\(pg_catalog\.~\)) (E?'(?:[^']|'')*'|\$\d+)";
    Regex::new(pattern).expect("a valid pattern")
});

/// `None` for a query that has nothing to do with `pg_catalog`.
pub fn translate(query: &str) -> Result<Option<String>, ApiError> {
    if !query.contains("FROM pg_catalog.") {
        return Ok(None);
    }
    let unquoted = query.replace('"', "");
    let listing = LISTINGS.iter().find(|(sign, ..)| unquoted.contains(sign));
    let Some((_, columns, view, order)) = listing else {
        let remedy = "list tables with \\dt, and columns with SELECT * FROM information_schema.columns";
        return Err(Code::Unsupported.because(format!("there is no pg_catalog; {remedy}")));
    };
    let mut conditions = vec![tables_wanted(query).to_owned()];
    for (_, [name, operator, value]) in CONDITION.captures_iter(query).map(|found| found.extract()) {
        let column = match name {
            "nspname" => "TABLE_SCHEMA",
            "relname" => "TABLE_NAME",
            "attname" => "COLUMN_NAME",
            _ => "TABLE_CATALOG",
        };
        conditions.push(match operator {
            "LIKE" | "=" => format!("{column} {operator} {value}"),
            _ => format!("REGEXP_LIKE({column}, {value})"),
        });
    }
    Ok(Some(format!(
        "SELECT {columns} FROM INFORMATION_SCHEMA.{view} WHERE {} ORDER BY {order}",
        conditions.join(" AND ")
    )))
}

/// All that we have are plain tables, which PostgreSQL calls `'r'`, and the system's own.
fn tables_wanted(query: &str) -> &'static str {
    let conditions = query.rsplit("WHERE").next().unwrap_or_default();
    let leaves_out_system =
        ["nspname <> 'information_schema'", "nspname !~ '^pg_'"].iter().any(|it| conditions.contains(it));
    match conditions.contains("relkind") && !conditions.contains("'r'") {
        true => "false",
        false if leaves_out_system => "TABLE_SCHEMA = 'druid'",
        false => "true",
    }
}

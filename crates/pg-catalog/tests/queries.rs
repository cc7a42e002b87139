//! Runs queries.txt: a query, a line `----`, its rows or its error, and an empty line.

use baton_pg_catalog::{Column, Error, Session, Statement, Table, Type, Value};

fn table(name: &str, columns: &[(&str, Type)]) -> Table {
    let column = |(name, kind): &(&str, Type)| Column { name: (*name).into(), kind: *kind, is_nullable: true };
    Table {
        schema: "druid".into(),
        name: name.into(),
        columns: columns.iter().map(column).collect(),
        kind: baton_pg_catalog::TableKind::Table,
        definition: None,
    }
}

fn rows(sql: &str, tables: Vec<Table>) -> Result<Option<Vec<Vec<Value>>>, Error> {
    let session = Session {
        user: "ann".into(),
        process_id: 7,
        settings: vec![("TimeZone".into(), "UTC".into())],
        writable: Vec::new(),
    };
    let run = |statement: Statement| Ok(statement.run(&[], session, move || tables)?.rows);
    Statement::prepare(sql)?.map(run).transpose()
}

#[test]
fn queries_give_what_their_file_says() {
    let tables = vec![
        table("visits", &[("site", Type::TEXT), ("bytes", Type::INT8)]),
        table("Page views", &[("tags", Type::TEXT.array())]),
    ];
    let mut failures = Vec::new();
    for case in include_str!("queries.txt").trim_end().split("\n\n") {
        let (sql, expected) = case.split_once("\n----").unwrap();
        let given = match rows(sql, tables.clone()) {
            Ok(Some(rows)) => rows.into_iter().map(|row| format!("\n{}", Value::from(row))).collect(),
            Ok(None) => "\nnot for the catalog".to_owned(),
            Err(error) => format!("\n{error}"),
        };
        failures.extend((given != expected).then(|| format!("{sql}\ngives{given}")));
    }
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}

#[test]
fn every_listed_relation_can_be_read() {
    let listed = rows("SELECT oid::regclass, relnatts FROM pg_class", Vec::new()).unwrap().unwrap();
    for row in listed {
        let sql = format!("SELECT * FROM {}", row[0].as_str().unwrap());
        assert_eq!(row[1], Statement::prepare(&sql).unwrap().unwrap().columns.len());
        rows(&sql, Vec::new()).unwrap();
    }
}

#[test]
fn an_id_does_not_depend_on_the_other_tables() {
    let id =
        |names: &[&str]| rows("SELECT 'b'::regclass::oid", names.iter().map(|it| table(it, &[])).collect()).unwrap();
    assert_eq!(id(&["b"]), id(&["a", "b", "c"]));
}

#[test]
fn types_follow_from_use() {
    let sql = "SELECT attname, attnum, attnotnull, ARRAY[atttypid], attrelid::regclass, count(*) OVER () FROM pg_attribute \
               WHERE attrelid = $1 AND attname LIKE $2 AND attnum = ANY($3) LIMIT $4";
    let Statement { columns, parameters, .. } = Statement::prepare(sql).unwrap().unwrap();
    let kinds: Vec<_> = columns.iter().map(|it| it.kind).collect();
    assert_eq!(kinds, [Type::NAME, Type::INT2, Type::BOOL, Type::OID.array(), Type::TEXT, Type::INT8]);
    assert_eq!(parameters, [Type::OID, Type::TEXT, Type::INT2.array(), Type::INT8].map(Some));
}

//! Any table, exported in each format and loaded back, is the same table.

use crate::*;
use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use std::{fs, os::unix::fs::PermissionsExt};

const TABLES: u64 = 8;
const ROWS: u64 = 60;
const TYPES: [&str; 11] =
    ["string", "long", "double", "boolean", "timestamp", "date", "string[]", "long[]", "double[]", "boolean[]", "json"];
const TEXTS: [&str; 20] = [
    "",
    " ",
    " a ",
    "NA",
    "NULL",
    "null",
    "NaN",
    "\\N",
    "\"",
    "\"a\"",
    "a,b",
    "a\nb",
    "\r",
    "\r\n\n",
    "é\u{feff}",
    "007",
    "1.10",
    "true",
    "[1]",
    "{\"a\":1}",
];

fn value(kind: &str, random: &mut SmallRng) -> Value {
    let several = |kind: &str, random: &mut SmallRng| -> Vec<_> {
        (0..random.random_range(0..3)).map(|_| value(kind, random)).collect()
    };
    let choices = match kind {
        _ if random.random_ratio(1, 6) => return Value::Null,
        "string" => json!(TEXTS),
        "long" => json!([0, -1, i64::MIN, i64::MAX, (1_i64 << 53) + 1]),
        "double" => json!([0.0, 0.1, -1e300, 5e-324, 1e21, 9_007_199_254_740_992.0, "NaN", "Infinity", "-Infinity"]),
        "boolean" => json!([true, false]),
        "timestamp" => json!(["0001-01-01T00:00:00Z", "9999-12-31T23:59:59.999Z", -1, 1_799_049_600_001_i64]),
        "date" => json!(["0001-01-01", "9999-12-31", "1969-12-31"]),
        "json" => match random.random_range(0..4) {
            0 => return several("json", random).into(),
            1 => return several("json", random).into_iter().map(|it| (*TEXTS.choose(random).unwrap(), it)).collect(),
            _ => return value(TYPES[..4].choose(random).unwrap(), random),
        },
        array => return several(array.trim_end_matches("[]"), random).into(),
    };
    choices.as_array().unwrap().choose(random).unwrap().clone()
}

/// A table file and its events. Every other table renames, nests and computes its columns.
fn generate(seed: u64) -> (Value, String) {
    let (random, is_shaped) = (&mut SmallRng::seed_from_u64(seed), seed % 2 == 1);
    let mut columns = vec![json!({"name": "__time", "type": "timestamp"})];
    let mut events: Vec<_> = (0..ROWS).map(|time| json!({"__time": baton_types::time::format(time as i64)})).collect();
    let kinds = TYPES.into_iter().filter(|_| seed < 2 || random.random_bool(0.5)).collect::<Vec<_>>();
    for (number, kind) in kinds.into_iter().enumerate() {
        let name = format!("c, {number}");
        let mut column = json!({"name": name, "type": kind});
        let is_nested = is_shaped && random.random_bool(0.5);
        if is_nested {
            column["from"] = format!("inner['{name}']").into();
        } else if is_shaped && kind == "string" {
            column["as"] = format!("\"{name}\" || '!'").into();
        }
        for event in &mut events {
            *(if is_nested { &mut event["inner"][&name] } else { &mut event[&name] }) = value(kind, random);
        }
        columns.push(column);
    }
    let table = json!({"name": format!("t{seed}"), "chunk": "1s", "replicas": 1, "columns": columns});
    (table, events.iter().map(|event| format!("{event}\n")).collect())
}

#[test]
fn a_table_comes_back_from_each_format_as_it_was() {
    let cluster = Cluster::start(BATON, &[]);
    for seed in 0..TABLES {
        let ((table, events), name) = (generate(seed), format!("t{seed}"));
        run(cluster.command(), &["table", "create", "-"], &table.to_string()).unwrap();
        baton(&cluster, &["load", &name, &file(&cluster, "events.ndjson", events), "--holds", "events"]);
        let read = || rows(cluster.command(), &format!("SELECT * FROM {name} ORDER BY __time"));
        let (original, is_shaped) = (read(), ["\"from\"", "\"as\""].iter().any(|it| table.to_string().contains(it)));
        for ending in ["parquet", "csv", "ndjson"] {
            let path = file(&cluster, &format!("rows.{ending}"), "");
            baton(&cluster, &["export", &format!("SELECT * FROM {name}"), &path]);
            let mut load = vec!["load", &name, &path, "--replace", "0/1000"];
            if is_shaped {
                refused(cluster.command(), &load, &["--holds rows"]);
                load.extend(["--holds", "rows"]);
            }
            baton(&cluster, &load);
            assert_eq!(read(), original, "{table} as {ending}");
        }
    }
}

#[test]
fn an_export_keeps_the_mode_of_the_file_that_it_replaces_and_the_link_to_it() {
    let cluster = cluster(&[]);
    let (path, link) = (file(&cluster, "private.csv", ""), cluster.dir().join("link.csv"));
    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    std::os::unix::fs::symlink(&path, &link).unwrap();
    baton(&cluster, &["export", "SELECT CAST(NULL AS VARCHAR) AS s", link.to_str().unwrap()]);
    assert_eq!(fs::read_to_string(&path).unwrap(), "s\n\n");
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o640);
}

#[test]
fn a_file_with_the_fields_of_rows_is_shaped_only_on_its_owners_word() {
    let cluster = Cluster::start(BATON, &[]);
    let cases = [
        (json!({"type": "long", "as": "x * 1000"}), json!(7), json!(7000)),
        (json!({"type": "long", "as": "x + 1"}), json!(7), json!(8)),
        (json!({"type": "string", "as": "LOWER(TRIM(x))"}), json!("A"), json!("a")),
        (json!({"type": "string", "from": "x.inner"}), json!({"inner": "a"}), json!("a")),
    ];
    for (number, (mut column, event, row)) in cases.into_iter().enumerate() {
        let name = format!("t{number}");
        column["name"] = "x".into();
        let table = json!({"name": name, "columns": [{"name": "__time", "type": "timestamp"}, column]});
        run(cluster.command(), &["table", "create", "-"], &table.to_string()).unwrap();
        for (value, holds) in [(&event, "events"), (&row, "rows")] {
            let path = file(&cluster, "a.ndjson", json!({"__time": 0, "x": value, "note": 1}).to_string());
            refused(cluster.command(), &["load", &name, &path], &["--holds rows"]);
            baton(&cluster, &["load", &name, &path, "--holds", holds]);
        }
        assert_eq!(rows(cluster.command(), &format!("SELECT x FROM {name}")), json!([[row], [row]]), "{table}");
    }
}

#[test]
fn an_export_with_an_added_column_is_refused() {
    let cluster = Cluster::start(BATON, &[]);
    let long = |name: &str, sql: &str| json!({"name": name, "type": "long", "as": sql});
    let time = json!({"name": "__time", "type": "timestamp"});
    let tables = [
        json!({"columns": [time, long("x", "x + 1"), long("y", "y")]}),
        json!({"columns": [time, long("x", "x"), long("y", "y"), {"name": "z", "type": "long", "stored": false}],
            "source": {"where": "z > 0"}}),
    ];
    for (number, mut table) in tables.into_iter().enumerate() {
        let name = format!("t{number}");
        table["name"] = name.clone().into();
        run(cluster.command(), &["table", "create", "-"], &table.to_string()).unwrap();
        baton(
            &cluster,
            &["load", &name, &file(&cluster, "events.csv", "__time,x,y,z\n0,1,7,1\n"), "--holds", "events"],
        );
        for ending in ["parquet", "csv", "ndjson"] {
            let path = file(&cluster, &format!("rows.{ending}"), "");
            baton(&cluster, &["export", &format!("SELECT *, 'checked' AS note FROM {name}"), &path]);
            refused(cluster.command(), &["load", &name, &path], &["--holds rows"]);
        }
    }
}

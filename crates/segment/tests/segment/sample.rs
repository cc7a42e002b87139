//! A stored file of each format version stays readable. `BATON_WRITE_SAMPLE=1` writes that of a new version.

use crate::model::{self, Row};
use baton_segment::Segment;
use baton_types::{Column, ColumnType, TableSpec, Value};

/// They reach the basic encodings: constant, dense, sparse and empty blocks, nulls, both kinds of doubles, indexes,
/// and a Bloom filter.
fn rows() -> Vec<Row> {
    let row = |i: i64| {
        let every = |step: i64, value: Value| if i % step == 0 && i < 2_500 { value } else { Value::Null };
        vec![
            Value::Long(1_799_064_000_000 + i.min(3_000)),
            Value::String("constant".into()),
            every(10, Value::String(format!("é{}", i % 700))),
            every(1, Value::Long(if i % 20 == 0 { i << 40 } else { -1 })),
            every(3, Value::Double(i as f64 / 100.0)),
            every(2, Value::Boolean(i % 3 == 0)),
            every(500, Value::Double(1.0 / i as f64)),
            Value::Long((i / 100 % 8) << 40),
        ]
    };
    (0..33_000).map(row).collect()
}

/// They reach the compressed encodings: ids, symbols and pages; runs, tables, lines, and both kinds of exceptions.
fn compressible_rows() -> Vec<Row> {
    let scatter = |i: i64| i.wrapping_mul(0x1e37_79b9_7f4a_7c15);
    let phrase = |i: i64| format!("&{:x}={:x}", scatter(i % 61), scatter(i % 61 + 100));
    let row = |i: i64| {
        vec![
            Value::Long(1_799_064_000_000 + 50 * i + i % 7),
            Value::String(format!("id-{:016x}", scatter(i))),
            Value::String(format!("https://host-{}.example/é/{}", i % 9, i % 700)),
            Value::Long(if i < 1_024 { scatter(i / 9) } else { scatter(i % 20) }),
            Value::Double(if i % 100 == 50 { 1.0 / 3.0 } else { i as f64 / 100.0 }),
            Value::Boolean(true),
            Value::Double(if i % 100 == 50 { 1e12 } else { (i * i % 251) as f64 }),
            if i % 8 == 0 {
                Value::String((0..12).map(|n| phrase(i + n * n * (i % 13))).collect())
            } else {
                Value::Null
            },
        ]
    };
    (0..1_500).map(row).collect()
}

fn check(file_name: &str, spec: &TableSpec, rows: &[Row]) {
    let path = format!("{}/tests/samples/{file_name}", env!("CARGO_MANIFEST_DIR"));
    // This switch is explained at `BATON_WRITE_SAMPLE` in crates/cli/tests/formats/samples.rs.
    if std::env::var_os("BATON_WRITE_SAMPLE").is_some() {
        std::fs::write(&path, model::write(spec, rows).bytes()).unwrap();
    }
    let file = Segment::from_bytes(std::fs::read(path).unwrap().into()).unwrap();
    file.verify().unwrap();
    assert!(model::read(spec, &file) == rows);
}

#[test]
fn the_files_of_release_0_2_are_readable() {
    let mut spec = model::spec(&["s"]);
    spec.columns.push(Column { name: "e".into(), kind: ColumnType::Double });
    spec.columns.push(Column { name: "id".into(), kind: ColumnType::Long });
    check("v2.seg", &spec, &rows());
    spec.columns.retain(|column| column.name != "id");
    spec.sort_by.clear();
    spec.columns.push(Column { name: "u".into(), kind: ColumnType::String });
    check("v2-compressed.seg", &spec, &compressible_rows());
}

//! A stored file of each format version stays readable. `BATON_WRITE_SAMPLE=1` writes that of a new version.

use crate::model::{self, Row};
use baton_segment::Segment;
use baton_types::Value;

/// They reach every encoding: constant, dense, sparse and empty blocks, nulls, both kinds of doubles, and indexes.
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
        ]
    };
    (0..33_000).map(row).collect()
}

#[test]
fn version_2_is_readable() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples/v2.seg");
    let mut spec = model::spec(&["s"]);
    spec.columns.push(baton_types::Column { name: "e".into(), kind: baton_types::ColumnType::Double });
    if std::env::var_os("BATON_WRITE_SAMPLE").is_some() {
        std::fs::write(path, model::write(&spec, &rows()).bytes()).unwrap();
    }
    let file = Segment::from_bytes(std::fs::read(path).unwrap().into()).unwrap();
    file.verify().unwrap();
    assert!(model::read(&spec, &file) == rows());
}

//! An uploaded file cannot hold values that its table's types rule out, or path columns that differ from its JSON.

use arrow_array::{ArrayRef, BooleanArray, Float64Array, Int64Array, RecordBatch, StringArray};
use baton_segment::{Rows, Split};
use baton_types::TableSpec;
use std::sync::Arc;

const TABLE: &str = r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"},
    {"name": "ext", "type": "json"}, {"name": "sizes", "type": "long[]"}, {"name": "born", "type": "date"}]}"#;

fn text(value: &str) -> ArrayRef {
    Arc::new(StringArray::from(vec![value]))
}

fn long(value: i64) -> ArrayRef {
    Arc::new(Int64Array::from(vec![value]))
}

/// Whether a file of one row, with these columns, is accepted.
fn is_accepted(columns: &[(&str, ArrayRef)]) -> bool {
    let batch = RecordBatch::try_from_iter([("__time", long(0))].iter().chain(columns).cloned()).unwrap();
    let mut rows = Rows::with_schema(&batch.schema()).unwrap();
    rows.push_batch(&batch).unwrap();
    let file = rows.write(&Split::default()).unwrap().remove(0);
    file.verify_declared_types(&TableSpec::from_json(TABLE).unwrap()).is_ok()
}

#[test]
fn values_must_be_as_baton_stores_them() {
    assert!(is_accepted(&[("ext", text(r#"{"a":1,"b":2}"#)), ("sizes", text("[1,null]")), ("born", long(86_400_000))]));
    for wrong in
        [("ext", text(r#"{"b":2,"a":1}"#)), ("ext", text("1],[2")), ("sizes", text("[1.5]")), ("born", long(1))]
    {
        assert!(!is_accepted(std::slice::from_ref(&wrong)), "{wrong:?}");
    }
}

#[test]
fn path_columns_must_say_what_the_json_does() {
    let with_json = |columns: &[_]| is_accepted(&[&[("ext", text(r#"{"a":1,"b":"2"}"#))], columns].concat());
    let (marker, two): (ArrayRef, ArrayRef) =
        (Arc::new(BooleanArray::from(vec![true])), Arc::new(Float64Array::from(vec![2.0])));
    assert!(with_json(&[
        ("ext($.a) long", long(1)),
        ("ext($.a) string", text("1")),
        ("ext($.b) string", text("2")),
        ("ext() complete", marker.clone())
    ]));
    for wrong in [
        ("ext($.a) long", long(2)),
        ("ext($.b) long", long(2)),
        ("ext($.b) double", two),
        ("ext($.c) string", text("x")),
        ("ext($.a) null", marker.clone()),
        ("ext() complete", marker),
        ("sizes($.a) long", long(1)),
    ] {
        assert!(!with_json(std::slice::from_ref(&wrong)), "{wrong:?}");
    }
}

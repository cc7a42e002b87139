//! What the checks against rot, and a row filter, add to scans. See journal/rot.md and journal/row-filters.md.
//!
//! `cargo run --release -p baton-scan --example guard_cost`

use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use baton_scan::{Input, Limits, run_here};
use baton_segment::{Rows, Segment, Split};
use baton_types::{
    FileId, TIME, TableSpec, ThreadUsage, Value,
    scan::{Aggregate, Expr, Filter, Function, Output, Scan},
};
use std::sync::Arc;

const ROWS: u64 = 2 << 20;
const TABLE: &str = r#"{"name": "t", "sort_by": ["tenant"], "indexes": ["id"], "columns": [{"name": "__time", "type": "timestamp"},
    {"name": "tenant", "type": "long"}, {"name": "country", "type": "string"}, {"name": "id", "type": "string"}, {"name": "v", "type": "long"}]}"#;

fn random(row: u64) -> u64 {
    let mixed = (row + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 1
}

fn id(row: u64) -> String {
    format!("{:016x}", random(row))
}

/// Four tenants take turns at the rows.
fn file(spec: &TableSpec) -> Segment {
    let longs =
        |of: fn(u64) -> u64| Arc::new(Int64Array::from_iter_values((0..ROWS).map(|it| of(it) as i64))) as ArrayRef;
    let strings = |of: fn(u64) -> String| Arc::new(StringArray::from_iter_values((0..ROWS).map(of))) as ArrayRef;
    let columns = [
        (TIME, longs(|row| row / 1_000)),
        ("tenant", longs(|row| row % 4)),
        ("country", strings(|row| format!("c{}", (random(row) >> 20) % 200))),
        ("id", strings(id)),
        ("v", longs(|row| random(row) >> 43)),
    ];
    let mut rows = Rows::new(spec);
    rows.push_batch(&RecordBatch::try_from_iter(columns).unwrap()).unwrap();
    rows.write(&Split { time_buckets: false, ..Split::default() }).unwrap().remove(0)
}

/// The least CPU time of some runs, in microseconds.
fn micros(scan: &Scan, segment: &Segment) -> u128 {
    let run = |_| {
        let start = ThreadUsage::cpu_time();
        run_here(scan, &[Input::whole(segment.clone(), 0)], Limits::default()).unwrap();
        (ThreadUsage::cpu_time() - start).as_micros()
    };
    (0..25).map(run).min().unwrap()
}

fn main() {
    let spec = TableSpec::from_json(TABLE).unwrap();
    let plain = file(&spec);
    let mapped = Segment::open_mapped(plain.bytes().clone(), &plain.file_ref(FileId::default())).unwrap();
    let column = |name| Expr::Column(spec.column(name).unwrap().clone());
    let is = |name, text: String| Filter::In(column(name), vec![Value::String(text)]);
    let sum_by = |keys| Output::Groups {
        keys,
        aggregates: vec![Aggregate { function: Function::Sum(column("v")), filter: Filter::TRUE }],
    };
    let rows = || Output::Rows(vec![column("country"), column("v")]);
    let scans = [
        ("a sum", Filter::TRUE, sum_by(Vec::new())),
        ("a sum by country", Filter::TRUE, sum_by(vec![column("country")])),
        ("a sum in one country", is("country", "c7".into()), sum_by(Vec::new())),
        ("an id of the tenant's", is("id", id(4)), rows()),
        ("an id of another's", is("id", id(5)), rows()),
        ("an id of nobody's", is("id", id(ROWS)), rows()),
    ];
    println!("µs for a quarter of {ROWS} rows: unchecked, checked for rot, and also under a row filter");
    for (name, filter, output) in scans {
        let tenant = Filter::In(column("tenant"), vec![Value::Long(0)]);
        let open = Scan { output, ..Scan::count(tenant.clone().and(filter.clone())) };
        let restricted = Scan { filter: Filter::restricted(tenant, filter), ..open.clone() };
        println!("{name}: {} {} {}", micros(&open, &plain), micros(&open, &mapped), micros(&restricted, &mapped));
    }
}

//! Generated rows, in shapes that reach every encoding, and ways into and out of files.

use arrow_array::{ArrayRef, BooleanArray, Float64Array, Int64Array, RecordBatch, StringArray};
use baton_segment::{Rows, Segment};
use baton_types::{ColumnType, Interval, TableSpec, Value};
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use std::sync::Arc;

/// In the order of the table's columns. The time comes first.
pub type Row = Vec<Value>;

pub fn spec(sort_by: &[&str]) -> TableSpec {
    let kinds =
        [("__time", "timestamp"), ("s", "string"), ("t", "string"), ("l", "long"), ("d", "double"), ("b", "boolean")];
    let columns = kinds.map(|(name, kind)| serde_json::json!({"name": name, "type": kind}));
    let spec = serde_json::json!({"name": "t", "columns": columns, "sort_by": sort_by, "indexes": ["t", "l", "d"]});
    TableSpec::from_json(&spec.to_string()).unwrap()
}

pub fn any_spec(random: &mut StdRng) -> TableSpec {
    let count = random.random_range(0..=4);
    spec(&["s", "t", "l", "d", "b"].sample(random, count).copied().collect::<Vec<_>>())
}

pub fn value(random: &mut StdRng, kind: ColumnType, bits: u32) -> Value {
    let long = (random.random::<i64>() >> (64 - bits.max(1))) * i64::from(bits > 0);
    match kind {
        ColumnType::Timestamp => Value::Long(long.clamp(Interval::ALL.from, Interval::ALL.to - 1)),
        ColumnType::Long if bits == 64 => Value::Long(*[long, i64::MIN, i64::MAX].choose(random).unwrap()),
        ColumnType::Long => Value::Long(long),
        ColumnType::Boolean => Value::Boolean(long < 0),
        ColumnType::Double if bits == 64 => {
            let odd = [f64::NAN, f64::INFINITY, f64::NEG_INFINITY, f64::MAX, 5e-324, long as f64 / 3.0];
            Value::Double(*odd.choose(random).unwrap())
        }
        ColumnType::Double => Value::Double(long as f64 / [1.0, 100.0, 7.0][bits as usize % 3]),
        _ if long == -1 => Value::String(String::new()),
        _ => {
            let prefix = ["", "a", "a\0", "é", "a long prefix, which many share: \"😀"][long.rem_euclid(5) as usize];
            Value::String(prefix.to_owned() + &"\0".repeat(usize::from(long % 3 == 0)) + &(long / 15).to_string())
        }
    }
}

pub fn generate(random: &mut StdRng, spec: &TableSpec) -> Vec<Row> {
    let most = *[3, 300, 3_000, 3_000, 40_000].choose(random).unwrap();
    let mut rows = vec![Row::new(); random.random_range(most * 2 / 3 - 1..=most)];
    for kind in spec.columns.iter().map(|column| column.kind) {
        let bits = *[0, 1, 3, 7, 8, 11, 17, 26, 31, 32, 33, 48, 58, 64].choose(random).unwrap();
        let [nulls, defaults] = [(); 2].map(|()| *[0.0, 0.0, 0.0, 0.1, 0.9, 0.999, 1.0].choose(random).unwrap());
        let default = (0..2_000).map(|_| value(random, kind, bits)).min().unwrap();
        let [outliers, repeats] = [(); 2].map(|()| *[0.0, 0.0, 0.0, 0.01, 0.9].choose(random).unwrap());
        // A value repeats the one this many rows before it, which makes runs, or few values in a block.
        let distance = *[1, 16].choose(random).unwrap();
        let mut values: Vec<Value> = Vec::new();
        for row in 0..rows.len() {
            values.push(match () {
                () if row >= distance && random.random_bool(repeats) => values[row - distance].clone(),
                () if kind != ColumnType::Timestamp && random.random_bool(nulls) => Value::Null,
                () if random.random_bool(defaults) => default.clone(),
                () if random.random_bool(outliers) => value(random, kind, 64),
                () => value(random, kind, bits),
            });
        }
        // Files are sorted by time last, so only times that ascend keep the others' order.
        if kind == ColumnType::Timestamp && random.random_bool(0.7) {
            values.sort();
        }
        rows.iter_mut().zip(values).for_each(|(row, value)| row.push(value));
    }
    rows
}

pub fn time(row: &Row) -> i64 {
    let Value::Long(time) = row[0] else { panic!("no time") };
    time
}

pub fn batch(spec: &TableSpec, rows: &[Row]) -> RecordBatch {
    macro_rules! array {
        ($array:ty, $variant:ident, $i:expr) => {{
            let cell = |row: &Row| if let Value::$variant(it) = &row[$i] { Some(it.clone()) } else { None };
            Arc::new(rows.iter().map(cell).collect::<$array>()) as ArrayRef
        }};
    }
    let arrays = spec.columns.iter().enumerate().map(|(i, column)| match column.kind {
        ColumnType::Timestamp | ColumnType::Long => array!(Int64Array, Long, i),
        ColumnType::Double => array!(Float64Array, Double, i),
        ColumnType::Boolean => array!(BooleanArray, Boolean, i),
        _ => array!(StringArray, String, i),
    });
    RecordBatch::try_from_iter(spec.columns.iter().map(|column| &column.name).zip(arrays)).unwrap()
}

pub fn gather(spec: &TableSpec, rows: &[Row]) -> Rows {
    let mut gathered = Rows::new(spec);
    rows.chunks(1_000).for_each(|rows| gathered.push_batch(&batch(spec, rows)).unwrap());
    gathered
}

pub fn write(spec: &TableSpec, rows: &[Row]) -> Segment {
    gather(spec, rows).write(&Default::default()).unwrap().remove(0)
}

pub fn read(spec: &TableSpec, file: &Segment) -> Vec<Row> {
    let section = &file.sections()[0];
    let columns: Vec<_> = spec.columns.iter().map(|column| section.column(&column.name).unwrap()).collect();
    let row = |row| columns.iter().map(move |it| it.and_then(|it| Some(it.value(it.get(row)?))).unwrap_or(Value::Null));
    (0..section.rows()).map(|i| row(i).collect()).collect()
}

pub fn sorted(mut rows: Vec<Row>) -> Vec<Row> {
    rows.sort();
    rows
}

/// Runs a test on seeds that are printed if it fails.
pub fn for_seeds(cases: u32, test: impl Fn(&mut StdRng)) {
    let config =
        proptest::test_runner::Config { cases, max_shrink_iters: 0, failure_persistence: None, ..Default::default() };
    proptest::proptest!(config, |(seed: u64)| test(&mut rand::SeedableRng::seed_from_u64(seed)));
}

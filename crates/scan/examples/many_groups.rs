//! Times an exact top 100 and an exact COUNT(DISTINCT) over groups whose winners win no file, and checks them.
//!
//! `cargo run --release -p baton-scan --example many_groups -- [MILLIONS OF GROUPS] [THREADS]`
//!
//! Each of 25 files has ids that occur once, 100 of its own that occur 20 times, and 100 that occur twice in every file.
//! By count those last win with 50, which is lost among a bucket's other rows. By weight they stand out, with 400.

use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringArray, cast::AsArray, types::Int64Type};
use baton_scan::{Input, Limits, Partial, Pool, ScanError, split};
use baton_segment::{Rows, Split};
use baton_types::{
    QueryError, TableSpec,
    scan::{Aggregate, Expr, Filter, Function, Order, Output, Scan, Top},
};
use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Instant,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FILES: i64 = 25;
const NODE_BYTES: usize = 256 << 20;
const TABLE: &str = r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"},
    {"name": "id", "type": "long"}, {"name": "name", "type": "string"}, {"name": "weight", "type": "long"}]}"#;

fn file(spec: &TableSpec, file: i64, singles: i64) -> Input {
    // One to one, and leaves no order for the bounds of blocks to exploit.
    let scatter = |id: i64| id.wrapping_mul(0x9e37_79b9) & 0xffff_ffff;
    let winners = (0..200).map(|i| (-1 - i % 100, 8));
    let local = (0..2_000).map(|i| (-1_000 * (file + 1) - i % 100, 1));
    let (ids, weights): (Vec<_>, Vec<_>) =
        (0..singles).map(|i| (scatter(i * FILES + file), 1)).chain(local).chain(winners).unzip();
    let longs = |values: Vec<i64>| Arc::new(Int64Array::from(values)) as ArrayRef;
    let names = Arc::new(StringArray::from_iter_values(ids.iter().map(|id| format!("u{id}"))));
    let columns =
        [("__time", longs(vec![file; ids.len()])), ("id", longs(ids)), ("weight", longs(weights)), ("name", names)];
    let mut rows = Rows::new(spec);
    rows.push_batch(&RecordBatch::try_from_iter(columns).unwrap()).unwrap();
    let segment = rows.write(&Split::default()).unwrap().remove(0);
    segment.verify().unwrap();
    Input::whole(segment, 0)
}

/// One node and its broker, with the wire between them.
struct Node {
    pool: Pool,
    inputs: Vec<Input>,
    scans: AtomicUsize,
}

impl split::Source for Node {
    async fn read<T: Send + 'static>(
        &self,
        scan: Arc<Scan>,
        memory_bytes: usize,
        reduce: impl FnOnce(Partial) -> Result<T, QueryError> + Send + 'static,
    ) -> Result<T, QueryError> {
        self.scans.fetch_add(1, Relaxed);
        let (partial, _) = self.pool.run(scan.clone(), self.inputs.clone(), Limits::of(memory_bytes)).await?;
        let sent = self.work(move || partial.encode()).await;
        self.work(move || reduce(Partial::decode(&scan, sent).unwrap())).await
    }

    async fn work<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        tokio::task::spawn_blocking(work).await.unwrap()
    }
}

/// Of this process so far. Linux only.
fn cpu_seconds() -> f64 {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum()
}

#[tokio::main]
async fn main() {
    let number = |i: usize, default: i64| std::env::args().nth(i).map_or(default, |it| it.parse().unwrap());
    let (spec, singles) = (&TableSpec::from_json(TABLE).unwrap(), number(1, 100) * 1_000_000 / FILES);
    let inputs = std::thread::scope(|scope| {
        let files = |first: i64| (first..FILES).step_by(5).map(|i| file(spec, i, singles)).collect::<Vec<_>>();
        let threads: Vec<_> = (0..5).map(|first| scope.spawn(move || files(first))).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let node = Node { pool: Pool::new(number(2, 8) as usize, 4 << 30), inputs, scans: AtomicUsize::new(0) };

    let column = |name| Expr::Column(spec.column(name).unwrap().clone());
    for key in ["id", "name"] {
        let cases = [
            ("top 100 by weight", Function::Sum(column("weight")), 400),
            ("top 100 by count", Function::Rows, 50),
            ("top 100 by maximum", Function::Max(column("weight")), 8),
            ("distinct", Function::CountDistinct(column(key)), (singles + 100) * FILES + 100),
        ];
        for (name, function, expected) in cases {
            let keys = Vec::from_iter((name != "distinct").then(|| column(key)));
            let order = vec![Order { column: keys.len(), descending: true, nulls_first: false }];
            let (rows, aggregates) = (keys.len() * 99 + 1, vec![Aggregate { function, filter: Filter::TRUE }]);
            let top = Some(Top { order, limit: Some(100) });
            let scan =
                Arc::new(Scan { filter: Filter::TRUE, output: Output::Groups { keys, aggregates }, top, sieve: None });

            let (start, cpu) = (Instant::now(), cpu_seconds());
            let whole = node.pool.run(scan.clone(), node.inputs.clone(), Limits::of(NODE_BYTES)).await;
            let refused = matches!(whole, Err(ScanError::TooLarge(_))).then(|| start.elapsed());
            let result = split::answer(&node, &scan, NODE_BYTES).await.unwrap();
            let values = result.columns().last().unwrap().as_primitive::<Int64Type>().values();
            assert_eq!(values[..], vec![expected; rows]);
            let (wall, cpu, scans) = (start.elapsed(), cpu_seconds() - cpu, node.scans.swap(0, Relaxed));
            println!(
                "{key:5}{name:19} {wall:5.1?}, CPU {cpu:4.1} s, {scans:3} scans; whole refused after {refused:.1?}"
            );
        }
    }
}

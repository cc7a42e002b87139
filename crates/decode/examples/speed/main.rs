//! How fast each format is decoded: `cargo run --release --example speed`. Each figure is the best of some rounds, in CPU time.

mod workloads;

use baton_decode::{Record, Schemas, Shaper};
use baton_segment::{Rows, Split};
use baton_types::{Partition, ThreadUsage};
use std::hint::black_box;
use workloads::Workload;

const ROUNDS: usize = 40;

/// Gives the rows, the seconds that decoding took, and those until the checkpoint's file had been written too.
fn checkpoint(Workload { spec, records, .. }: &Workload) -> (usize, f64, f64) {
    let (start, records) = (ThreadUsage::now().cpu, Vec::from_iter(records.iter().map(|it| Record::of(it))));
    let elapsed = || (ThreadUsage::now().cpu - start).as_secs_f64();
    let mut rows = Rows::of_partition(spec, Partition(0));
    let mut shaper = Shaper::new(spec, &rows, &Schemas::default()).unwrap();
    shaper.push_all(&mut rows, &records, |_, outcome| outcome.into_result().unwrap());
    let decoded = elapsed();
    black_box(rows.write(&Split::default()).unwrap());
    (rows.len(), decoded, elapsed())
}

fn main() {
    let workloads = workloads::all();
    let mut best = vec![(0, f64::MAX, f64::MAX); workloads.len()];
    for _ in 0..ROUNDS {
        for (workload, best) in workloads.iter().zip(&mut best) {
            let (rows, decoded, written) = checkpoint(workload);
            *best = (rows, decoded.min(best.1), written.min(best.2));
        }
    }
    println!("{:<16}{:>12}{:>22}{:>22}", "", "bytes a row", "decoded: MB/s, ns/row", "written: MB/s, ns/row");
    for (workload, (rows, decoded, written)) in workloads.iter().zip(best) {
        let (bytes, rows) = (workload.records.iter().map(Vec::len).sum::<usize>() as f64, rows as f64);
        let speed = |seconds: f64| format!("{:>14.0}{:>8.0}", bytes / seconds / 1e6, seconds / rows * 1e9);
        println!("{:<16}{:>12.0}{}{}", workload.name, bytes / rows, speed(decoded), speed(written));
    }
}

//! How fast each format is decoded: `cargo run --release --example speed`. Each figure is the best of some rounds, in CPU time.

mod workloads;

use baton_decode::{Record, Schemas, Shaper};
use baton_segment::{Rows, Split};
use baton_types::{Partition, ThreadUsage, shaping::Decoding};
use std::hint::black_box;
use workloads::Workload;

const ROUNDS: usize = 100;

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
    println!("{:<16}{:>12}{:>22}{:>22}", "", "bytes a row", "decoded: MB/s, ns/row", "written: MB/s, ns/row");
    for mut workload in workloads::all() {
        workload.spec.decoding = Decoding::NEWEST;
        let rounds = (0..ROUNDS).map(|_| checkpoint(&workload));
        let (rows, decoded, written) = rounds.reduce(|best, it| (it.0, best.1.min(it.1), best.2.min(it.2))).unwrap();
        let (bytes, rows) = (workload.records.iter().map(Vec::len).sum::<usize>() as f64, rows as f64);
        let speed = |seconds: f64| format!("{:>14.0}{:>8.0}", bytes / seconds / 1e6, seconds / rows * 1e9);
        println!("{:<16}{:>12.0}{}{}", workload.name, bytes / rows, speed(decoded), speed(written));
    }
}

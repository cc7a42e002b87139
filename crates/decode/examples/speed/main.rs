//! How fast each format is decoded: `cargo run --release --example speed`. Each figure is the best of some rounds, in CPU time.

mod workloads;

use baton_decode::{RIVALS, Record, Schemas, Shaper};
use baton_segment::{Rows, Segment, Split};
use baton_types::{Partition, ThreadUsage};
use workloads::Workload;

const ROUNDS: usize = 100;

/// Gives the rows, the seconds that decoding took, and those until the checkpoint's file had been written too.
fn checkpoint(Workload { spec, records, .. }: &Workload, way: &str) -> ((usize, f64, f64), Vec<Segment>) {
    let (start, records) = (ThreadUsage::now().cpu, Vec::from_iter(records.iter().map(|it| Record::of(it))));
    let elapsed = || (ThreadUsage::now().cpu - start).as_secs_f64();
    let mut rows = Rows::of_partition(spec, Partition(0));
    let mut shaper = Shaper::new(spec, &rows, &Schemas::default()).unwrap();
    if RIVALS.contains(&way) {
        shaper = shaper.with_rival(way);
    }
    for batch in records.chunks(if way == "singly" { 1 } else { records.len() }) {
        shaper.push_all(&mut rows, batch, |_, outcome| outcome.into_result().unwrap());
    }
    let decoded = elapsed();
    let files = rows.write(&Split::default()).unwrap();
    ((rows.len(), decoded, elapsed()), files)
}

fn main() {
    println!("{:<16}{:>12}{:>22}{:>22}", "", "bytes a row", "decoded: MB/s, ns/row", "written: MB/s, ns/row");
    let workloads = workloads::all();
    let json = workloads.iter().filter(|it| it.spec.source.format.is_json());
    let rivals = json.flat_map(|it| RIVALS.into_iter().chain(["singly"]).map(move |way| (it, way)));
    for (workload, way) in workloads.iter().map(|it| (it, "")).chain(rivals) {
        assert!(checkpoint(workload, way).1[0].bytes() == checkpoint(workload, "").1[0].bytes());
        let rounds = (0..ROUNDS).map(|_| checkpoint(workload, way).0);
        let (rows, decoded, written) = rounds.reduce(|best, it| (it.0, best.1.min(it.1), best.2.min(it.2))).unwrap();
        let (bytes, rows) = (workload.records.iter().map(Vec::len).sum::<usize>() as f64, rows as f64);
        let speed = |seconds: f64| format!("{:>14.0}{:>8.0}", bytes / seconds / 1e6, seconds / rows * 1e9);
        let name = format!("{} {way}", workload.name);
        println!("{name:<22}{:>6.0}{}{}", bytes / rows, speed(decoded), speed(written));
    }
}

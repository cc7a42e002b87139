//! What the ways of guarding against bit rot cost, beside reading a column. See journal/rot.md.
//!
//! `cargo run --release -p baton-segment --example verify_cost`

use baton_segment::{BLOCK, Rows, Segment, Split};
use baton_types::{Offset, TableSpec, ThreadUsage};
use std::hint::black_box;
use xxhash_rust::xxh3::xxh3_64;

const ROWS: usize = 4 << 20;

/// The least CPU time of nine runs, in nanoseconds a row.
fn time<R>(mut work: impl FnMut() -> R) -> f64 {
    let run = |_| {
        let start = ThreadUsage::now();
        black_box(work());
        ThreadUsage::now().since(start).cpu.as_nanos() as f64 / ROWS as f64
    };
    (0..9).map(run).fold(f64::MAX, f64::min)
}

fn random_values(bits: usize) -> Segment {
    let table = r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"}, {"name": "v", "type": "long"}]}"#;
    let spec = TableSpec::from_json(table).unwrap();
    let mut rows = Rows::new(&spec);
    for row in 0..ROWS {
        let value = xxh3_64(&row.to_le_bytes()) >> (64 - bits);
        baton_decode::push_json(&mut rows, &spec, format!(r#"{{"__time": 0, "v": {value}}}"#).as_bytes(), Offset(0))
            .unwrap();
    }
    rows.write(&Split::default()).unwrap().remove(0)
}

fn main() {
    println!("bits  sum  sum with a checksum for each block  recheck  private copy (ns a row)");
    for bits in [8, 20, 40] {
        let segment = random_values(bits);
        let column = || segment.sections()[0].column("v").unwrap().unwrap();
        // The packed blocks end the file, but for its short footer.
        let block_bytes = BLOCK * bits / 8;
        let packed = &segment.bytes()[segment.bytes().len() - ROWS * bits / 8..];
        let sum = |verifies: bool| {
            let (column, mut keys, mut total) = (column(), [0; BLOCK], 0i64);
            for (i, bytes) in packed.chunks(block_bytes).enumerate() {
                if verifies {
                    black_box(xxh3_64(bytes));
                }
                column.block(i).unpack(&mut keys);
                total += keys.iter().sum::<i64>();
            }
            total
        };
        let (plain, verified) = (time(|| sum(false)), time(|| sum(true)));
        let recheck = time(|| (column(), segment.recheck(|| false)));
        let copy = time(|| segment.private_view().sections()[0].column("v").is_ok());
        println!("{bits:>4} {plain:.3} {verified:.3} {recheck:.3} {copy:.3}");
    }
}

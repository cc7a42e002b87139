//! The resolver of the design that marks dead rows when they are written, alone and at its cheapest: keys are longs, and
//! nothing is decoded or committed. See journal/keyed-tables.md.
//!
//!     rustc -O --edition 2024 testing/models/dead_rows.rs -o target/dead_rows && target/dead_rows 100000000

use std::time::Instant;

const ROWS_PER_FILE: u64 = 4_000_000;
const CHANGES_PER_ROUND: u32 = 200_000;
const ROUNDS: u32 = 20;

#[derive(Clone, Copy, Default)]
struct Winner {
    /// The key plus 1, or 0 in an empty slot.
    tag: u64,
    version: u64,
    file: u32,
    row: u32,
}

struct Resolver {
    slots: Vec<Winner>,
    dead: Vec<(u32, u32)>,
}

impl Resolver {
    fn save(&mut self, new: Winner) {
        let hash = new.tag.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mut slot = ((u128::from(hash) * self.slots.len() as u128) >> 64) as usize;
        while ![0, new.tag].contains(&self.slots[slot].tag) {
            slot = (slot + 1) % self.slots.len();
        }
        let winner = &mut self.slots[slot];
        let loser = if winner.version > new.version { new } else { std::mem::replace(winner, new) };
        self.dead.extend((loser.tag != 0).then_some((loser.file, loser.row)));
    }

    /// The size of the round's file of dead rows, as differences of seven bits a byte.
    fn end_round(&mut self) -> u32 {
        let mut rows: Vec<_> = self.dead.drain(..).map(|(file, row)| u64::from(file) << 32 | u64::from(row)).collect();
        rows.sort_unstable();
        rows.windows(2).map(|pair| (pair[1] - pair[0]).ilog2() / 7 + 1).sum()
    }
}

fn main() {
    let keys: u64 = std::env::args().nth(1).and_then(|it| it.parse().ok()).expect("give the number of keys");
    let began = Instant::now();
    let mut resolver = Resolver { slots: vec![Winner::default(); keys as usize * 5 / 4], dead: Vec::new() };
    for key in 0..keys {
        let (file, row) = ((key / ROWS_PER_FILE) as u32, (key % ROWS_PER_FILE) as u32);
        resolver.save(Winner { tag: key + 1, version: 0, file, row });
    }
    println!("takeover: {:.1?}, {} MiB", began.elapsed(), size_of_val(&resolver.slots[..]) >> 20);
    for round in 1..=ROUNDS {
        let share = |row: u32| (f64::from(round * CHANGES_PER_ROUND + row) * 0.618_033_988_749_895).fract();
        let key = |row| (keys as f64).powf(share(row)) as u64 * 1_000_003 % keys;
        let (changed, began) = (Vec::from_iter((0..CHANGES_PER_ROUND).map(key)), Instant::now());
        for (row, key) in (0..).zip(changed) {
            resolver.save(Winner { tag: key + 1, version: round.into(), file: 1_000 + round, row });
        }
        println!("round: {} bytes, {:.1?}", resolver.end_round(), began.elapsed());
    }
}

//! Placement at full size: `cargo run --release -p baton-coordinator --example storms [SEGMENTS SERVERS]`.

#[path = "../tests/storms/scenarios.rs"]
mod scenarios;
#[path = "../tests/storms/world.rs"]
mod world;

use scenarios::*;

fn main() {
    let argument = |index, default| std::env::args().nth(index).map_or(default, |it| it.parse().expect("a number"));
    let mut world = grow(argument(1, 3_000_000), argument(2, 1_000), world::GRACE);
    for scenario in [stream, lose_a_node, flap, restart_each_in_turn, add_a_tenth, lose_a_zone] {
        scenario(&mut world);
        println!("  the longest call into placement took {:?}", std::mem::take(&mut world.longest_call));
    }
}

//! Where the files of a table lie that is cut by shard, and whose tenants are of very different sizes.

use super::{
    scenarios::ZONES,
    world::{GRACE, World},
};
use baton_types::{Column, ColumnType, Division, NodeId, ShardKey};
use std::collections::BTreeMap;

const SERVERS: usize = 120;
const BITS: u8 = 5;

/// The first shard has an eighth of the rows, and the next ones less and less.
fn append(world: &mut World, rounds: usize) {
    let key = ShardKey { column: Column { name: "tenant".into(), kind: ColumnType::Long }, seed: 1 };
    let division = Division { key, bits: BITS };
    for _ in 0..rounds {
        let mut files = world.new_files(division.shards().into(), 10);
        for (file, index) in files.iter_mut().zip(0..) {
            file.file.bytes = 10_000_000 + 45_000_000 / (u64::from(index) + 1);
            file.tenants = Some(division.range(index));
        }
        world.place(&files);
        world.step();
    }
}

/// For each shard, how many servers have all its files, if those with the most are taken first. The fewest come first.
fn servers_asked(world: &World) -> Vec<usize> {
    let of_shard = |index| {
        let mut left: Vec<_> = world.segments().filter(|it| it.file.tenants.unwrap().index == index).collect();
        std::iter::from_fn(|| {
            let mut counts = BTreeMap::<NodeId, usize>::new();
            left.iter().flat_map(|it| &it.holders).for_each(|holder| *counts.entry(*holder).or_default() += 1);
            let (best, _) = counts.into_iter().max_by_key(|(_, count)| *count)?;
            left.retain(|it| !it.holders.contains(&best));
            Some(())
        })
        .count()
    };
    let mut asked: Vec<_> = (0..1 << BITS).map(of_shard).collect();
    asked.sort_unstable();
    asked
}

fn assert_placed_by_shard(world: &World, most_at_median: usize) {
    let (asked, disks) = (servers_asked(world), world.disks());
    let share = |bytes: Option<&u64>| (bytes.unwrap() * disks.len() as u64) as f64 / disks.iter().sum::<u64>() as f64;
    let (least, most) = (share(disks.iter().min()), share(disks.iter().max()));
    println!("{asked:?}; servers have {least:.2} to {most:.2} of the mean");
    assert!(asked[asked.len() / 2] <= most_at_median && asked[asked.len() - 1] >= 5);
    assert!(least > 0.3 && most < 1.35);
    assert!(world.exposed() == 0 || world.catalog.nodes.values().all(|it| it.zone == "0"));
}

fn cluster(zones: usize) -> World {
    let mut world = World::new(SERVERS, zones, GRACE);
    append(&mut world, 120);
    world.settle();
    world
}

#[test]
fn a_shard_lies_on_few_servers_and_the_largest_overloads_none() {
    for zones in 1..=3 {
        let mut world = cluster(zones);
        assert_placed_by_shard(&world, 2);
        let (moved, held) = (world.take_moved_bytes(), world.disks().iter().sum::<u64>());
        assert!(moved < held / 10, "{moved} of {held} bytes have moved");
    }
}

#[test]
fn a_lost_home_is_repaired_by_several_and_little_else_moves() {
    let mut world = cluster(ZONES);
    let lost = world.segments().next().unwrap().holders[0];
    let held = world.placement.holding(lost).bytes;
    world.take_moved_bytes();
    world.down.insert(lost);
    world.pass(GRACE);
    world.settle();
    let takers: std::collections::BTreeSet<_> = world.moved.iter().map(|it| it.to).collect();
    assert!(takers.len() >= 4, "{takers:?}");
    println!(
        "{:.2} times the lost bytes have moved",
        world.moved.iter().map(|it| it.file.bytes).sum::<u64>() as f64 / held as f64
    );
    // Repair takes whichever servers are free, and most of those files are then gathered.
    assert!(world.take_moved_bytes() <= 3 * held);
    assert_placed_by_shard(&world, 2);
}

#[test]
fn new_servers_get_few_shards_each() {
    let mut world = cluster(ZONES);
    world.take_moved_bytes();
    world.add_servers(SERVERS / 4, ZONES);
    world.pass(GRACE);
    world.settle();
    let share = world.disks().iter().sum::<u64>() / 5;
    assert!(world.take_moved_bytes() <= share * 5 / 4);
    assert_placed_by_shard(&world, 3);
}

//! Placement by groups, to set against placement by part (`storms`): a part's name picks one of a fixed number of
//! groups, and only the groups are placed. `cargo run --release -p baton-coordinator --example groups PARTS SERVERS GROUPS`.

#[allow(dead_code)]
#[path = "../tests/storms/world.rs"]
mod world;

use baton_catalog::Role;
use baton_coordinator::{Pace, members::Members, placement::Placement};
use baton_types::{FileId, Intervals, NodeId, PartFile};
use std::collections::{BTreeMap, BTreeSet};
use world::{GRACE, TABLE, World};

fn main() {
    let [parts, servers, count] = [1, 2, 3].map(|index| std::env::args().nth(index).unwrap().parse::<u64>().unwrap());
    let group_of = |part: FileId| (xxhash_rust::xxh3::xxh3_64(&part.nonce.to_le_bytes()) % count) as usize;
    let mut groups: Vec<_> = (0..count).map(|it| PartFile { spans: Intervals::all(), ..world::file(it) }).collect();
    groups.iter_mut().for_each(|group| group.file.bytes = 0);
    (0..parts).map(world::file).for_each(|part| groups[group_of(part.file.id)].file.bytes += part.file.bytes);

    let mut world = World::new(servers as usize, 3, GRACE);
    world.place(&groups);
    world.settle();
    world.take_moved_bytes();
    let timeline = &world.catalog.tables[&TABLE].timeline;
    let mut copies = BTreeSet::new();
    for part in (0..parts).map(world::file) {
        let holders = &timeline.get(groups[group_of(part.file.id)].file.id).unwrap().holders;
        copies.extend(holders.iter().map(|it| (part.spans.hull().from, *it)));
    }
    let sharing = 100.0 - 50.0 * copies.len() as f64 / parts as f64;
    println!(
        "{sharing:.2}% of copies share a server with one of their chunk; disks within {:.1}%",
        100.0 * world.imbalance()
    );
    let members = Members::new(String::new(), GRACE, world.now).with_role(&world.catalog, Role::Server);
    let started = std::time::Instant::now();
    Placement::new(world.catalog.clone(), &members, Pace::default(), GRACE, world.now);
    println!("indexed in {:.1?}", started.elapsed());

    let (lost, mut partners, mut received) = (NodeId(1), BTreeMap::<_, u64>::new(), BTreeMap::<_, u64>::new());
    for group in world.parts().filter(|group| group.holders.contains(&lost)) {
        group
            .holders
            .iter()
            .filter(|it| **it != lost)
            .for_each(|it| *partners.entry(*it).or_default() += group.file.file.bytes);
    }
    world.down.insert(lost);
    world.pass(GRACE);
    while world.placement.under_replicated(TABLE) > 0 {
        world.step();
    }
    world.moved.iter().for_each(|it| *received.entry(it.to).or_default() += it.file.bytes);
    let (all, most) = (world.take_moved_bytes() as f64, *received.values().max().unwrap() as f64);
    let pace = Pace::default();
    println!(
        "loss of a node: at most {:.1}% of the other copies on one server; {} survivors repair, the busiest taking \
         {:.2}%; at the set pace at least {:.0} s",
        100.0 * *partners.values().max().unwrap() as f64 / all,
        received.len(),
        100.0 * most / all,
        (most / pace.node_bytes_per_s as f64).max(all / pace.total_bytes_per_s as f64),
    );
    world.down.clear();
    world.pass(GRACE);
    world.settle();
    world.take_moved_bytes();

    let all: u64 = world.disks().iter().sum();
    world.add_servers(servers as usize / 10, 3);
    world.settle();
    let share = 100.0 * world.take_moved_bytes() as f64 / all as f64;
    println!("10% more nodes: {share:.1}% moved; disks within {:.1}%", 100.0 * world.imbalance());
}

//! Each scenario starts from a settled world and leaves one. It asserts its limits, and prints what it measured.

use crate::world::{GRACE, SEGMENTS_A_CHUNK, TABLE, World};
use baton_coordinator::Pace;
use baton_types::NodeId;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub const ZONES: usize = 3;

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn assert_sound(world: &World, scenario: &str, found: String) {
    let imbalance = world.imbalance();
    println!("{scenario}: {found}; disks within {:.1}% of the mean", 100.0 * imbalance);
    assert!(imbalance <= 0.1);
    assert_eq!((world.exposed(), world.placement.under_replicated(TABLE)), (0, 0));
}

pub fn grow(segments: usize, servers: usize, grace: Duration) -> World {
    let mut world = World::new(servers, ZONES, grace);
    world.append(segments);
    world.settle();
    world.pass(seconds(60));
    assert_eq!(world.take_moved_bytes(), 0, "new parts are placed well enough");
    let mut copies = BTreeMap::<_, usize>::new();
    for segment in world.segments() {
        segment.holders.iter().for_each(|it| *copies.entry((segment.file.spans.hull().from, *it)).or_default() += 1);
    }
    let sharing = 1.0 - copies.len() as f64 / (2 * segments) as f64;
    assert!(servers < 4 * SEGMENTS_A_CHUNK || sharing < 0.05);
    assert_sound(&world, "growth", format!("{:.2}% of copies share a server with one of their chunk", 100.0 * sharing));
    world
}

pub fn lose_a_node(world: &mut World) {
    let (lost, pace) = (NodeId(1), Pace::default());
    let held = world.placement.holding(lost);
    // Until the repair is done, its queries go to the other copies.
    let mut partners = BTreeMap::<_, u64>::new();
    let its = world.segments().filter(|segment| segment.holders.contains(&lost));
    its.flat_map(|segment| &segment.holders)
        .filter(|it| **it != lost)
        .for_each(|it| *partners.entry(*it).or_default() += 1);
    let burden = *partners.values().max().unwrap() as f64 / held.segments as f64;
    world.down.insert(lost);
    world.pass(GRACE);
    assert!(world.moved.is_empty(), "nothing moves within the grace period");
    assert_eq!(world.placement.under_replicated(TABLE), held.segments);
    let started = world.now;
    while world.placement.under_replicated(TABLE) > 0 {
        world.step();
    }
    let took = (world.now - started).as_secs_f64();

    let mut received = BTreeMap::<_, u64>::new();
    world.moved.iter().for_each(|it| *received.entry(it.to).or_default() += it.file.bytes);
    let (most, all) = (*received.values().max().unwrap(), received.values().sum::<u64>());
    assert!(most as f64 <= pace.node_bytes_per_s as f64 * took + 240e6);
    assert!(all as f64 <= pace.total_bytes_per_s as f64 * took + 240e6);
    let survivors = world.catalog.nodes.len() - 1;
    assert!(received.len() >= survivors * 9 / 10, "{} of {survivors}", received.len());
    let mut by_age: Vec<_> = world.moved.iter().map(|it| it.key).zip(0usize..).collect();
    by_age.sort();
    let disorder = by_age.iter().enumerate().map(|(age, (_, turn))| age.abs_diff(*turn)).max().unwrap();
    assert!(disorder <= 256, "the newest go first");
    assert_eq!(world.take_moved_bytes(), held.bytes);
    world.settle();
    let found = format!(
        "{} parts, {:.2} TB, with at most {:.1}% of the other copies on one server; \
         repaired in {took:.0} s by {} of {survivors} survivors, the busiest taking {:.2}%; \
         no part more than {disorder} places out of turn",
        held.segments,
        held.bytes as f64 / 1e12,
        100.0 * burden,
        received.len(),
        100.0 * most as f64 / all as f64,
    );
    assert_sound(world, "loss of a node", found);
    world.down.clear();
    world.pass(seconds(60));
    world.settle();
    world.take_moved_bytes();
}

/// New segments keep coming, which the flapping node misses half of.
pub fn flap(world: &mut World) {
    let node = NodeId(2);
    let held = world.placement.holding(node).bytes;
    for _ in 0..30 {
        _ = world.down.remove(&node) || world.down.insert(node);
        world.append(1);
        world.pass(seconds(20));
    }
    world.pass(seconds(300));
    world.settle();
    let share = world.take_moved_bytes() as f64 / held as f64;
    assert!(share <= 0.1, "{share}");
    assert_sound(world, "flapping", format!("{:.1}% of the node's data moved", 100.0 * share));
}

pub fn restart_each_in_turn(world: &mut World) {
    for node in world.catalog.clone().nodes.keys() {
        world.down.insert(*node);
        world.append(1);
        world.pass(seconds(5));
        world.down.clear();
    }
    world.pass(seconds(300));
    assert_eq!(world.take_moved_bytes(), 0);
    assert_sound(world, "rolling restart", "nothing moved".into());
}

pub fn add_a_tenth(world: &mut World) {
    let (old, all) = (world.catalog.nodes.len(), world.disks().iter().sum::<u64>());
    world.add_servers(old / 10, ZONES);
    let took = world.settle().as_secs();
    let share = world.take_moved_bytes() as f64 / all as f64;
    assert!(share <= 0.12, "{share}");
    // Each quarter of the history gives the newcomers about as much.
    let mut segments: Vec<_> = world.segments().collect();
    segments.sort_by_key(|segment| segment.file.spans.hull());
    let quarters = segments.chunks(segments.len().div_ceil(4));
    let taken: Vec<_> =
        quarters.map(|it| it.iter().flat_map(|it| &it.holders).filter(|it| it.0 as usize > old).count()).collect();
    assert!(taken.iter().max().unwrap() <= &(2 * taken.iter().min().unwrap()), "{taken:?}");
    let found = format!("{:.1}% of the data moved in {took} s; copies by quarter of history {taken:?}", 100.0 * share);
    assert_sound(world, "10% more nodes", found);
}

pub fn lose_a_zone(world: &mut World) {
    let nodes = world.catalog.nodes.iter();
    let zone: BTreeSet<_> = nodes.filter(|(_, node)| node.zone == "0").map(|(id, _)| *id).collect();
    assert!(
        world.segments().all(|segment| segment.holders.iter().any(|it| !zone.contains(it))),
        "every part keeps a copy"
    );
    let held: u64 = zone.iter().map(|node| world.placement.holding(*node).bytes).sum();
    world.down = zone;
    world.pass(seconds(5));
    world.append(100);
    let took = world.settle().as_secs();
    let share = world.take_moved_bytes() as f64 / held as f64;
    assert!(share <= 1.1, "{share}");
    assert_sound(world, "loss of a zone", format!("{share:.2} times its data moved in {took} s"));
}

/// Each round brings 40 small seals at once, which are then merged by tens.
pub fn stream(world: &mut World) {
    let mut written = 0;
    for _ in 0..30 {
        let seals = world.new_files(40, 10);
        world.place(&seals);
        world.pass(seconds(10));
        for inputs in seals.chunks(10) {
            written += 4 * world.merge(inputs);
            world.pass(seconds(5));
        }
    }
    let share = world.take_moved_bytes() as f64 / written as f64;
    let servers = world.catalog.nodes.len();
    println!("a stream on {servers} servers: {:.1}% of the bytes that were placed moved again", 100.0 * share);
    assert!(share <= 0.01, "{share}");
}

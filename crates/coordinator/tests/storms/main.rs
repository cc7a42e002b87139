//! Placement under the failures that cause storms. `examples/storms.rs` runs the same at full size.

mod scenarios;
mod shards;
mod world;

use baton_coordinator::Pace;
use baton_types::NodeId;
use scenarios::*;
use std::{collections::BTreeMap, time::Duration};
use world::{GRACE, World};

fn cluster() -> World {
    grow(30_000, 60, GRACE)
}

#[test]
fn a_lost_node_is_repaired_by_all_at_a_set_pace_newest_first() {
    lose_a_node(&mut cluster());
}

#[test]
fn a_flapping_node_moves_little_even_if_the_grace_is_too_short() {
    flap(&mut cluster());
    flap(&mut grow(300_000, 40, Duration::from_secs(5)));
}

#[test]
fn repair_begins_after_the_grace_however_often_the_node_was_away_before() {
    let node = NodeId(1);
    for absence in [Duration::from_secs(5), 2 * GRACE] {
        let mut world = World::new(6, ZONES, GRACE);
        world.append(60);
        for _ in 0..5 {
            world.down.insert(node);
            world.pass(absence);
            world.down.clear();
            world.pass(Duration::from_secs(5));
            world.append(6);
        }
        assert!(!world.placement.holding(node).is_empty);
        world.down.insert(node);
        world.take_moved_bytes();
        world.pass(GRACE + Duration::from_secs(3));
        assert!(world.take_moved_bytes() > 0);
        assert!(world.settle() < 3 * GRACE && world.exposed() == 0);
    }
}

/// A world whose server `node` has returned after its copies were replaced, and the sizes of those copies.
fn after_return_of(node: NodeId) -> (World, BTreeMap<baton_types::FileId, u64>) {
    let mut world = World::new(6, ZONES, GRACE);
    world.append(600);
    let held = world.segments().filter(|it| it.holders.contains(&node));
    let sizes: BTreeMap<_, _> = held.map(|it| (it.id(), it.file.file.bytes)).collect();
    world.down.insert(node);
    world.pass(2 * GRACE);
    world.settle();
    world.down.clear();
    world.step();
    world.released.clear();
    (world, sizes)
}

#[test]
fn spare_copies_that_become_garbage_wait_neither_for_their_turn_nor_for_an_audit() {
    let node = NodeId(1);
    let (mut world, sizes) = after_return_of(node);
    world.placement.reconcile(node, 0, sizes.keys().copied().collect(), &world.catalog, world.now);
    world.step();
    let is_last = |it: &&std::sync::Arc<baton_catalog::SegmentEntry>| sizes.keys().last() == Some(&it.id());
    let last = world.segments().find(is_last).unwrap().file.clone();
    world.merge(std::slice::from_ref(&last));
    world.step();
    assert!(world.released[&node].contains(&last.file.id));
}

#[test]
fn the_spare_copies_of_a_returning_server_go_at_the_pace_of_repair_and_garbage_at_once() {
    let node = NodeId(1);
    let (mut world, sizes) = after_return_of(node);
    let garbage = world.new_files(1, 1)[0].file.id;
    let on_disk = sizes.keys().copied().chain([garbage]).collect();
    world.placement.reconcile(node, 0, on_disk, &world.catalog, world.now);
    let released = |world: &World| world.released[&node].iter().filter_map(|file| sizes.get(file)).sum::<u64>();
    world.pass(Duration::from_secs(20));
    assert!(world.released[&node].contains(&garbage));
    assert!(released(&world) <= 21 * Pace::default().node_bytes_per_s + 240_000_000);
    world.pass(Duration::from_secs(1_000));
    assert_eq!(released(&world), sizes.values().sum::<u64>());
}

#[test]
fn a_rolling_restart_moves_nothing() {
    restart_each_in_turn(&mut cluster());
}

#[test]
fn a_tenth_more_nodes_move_about_a_tenth() {
    add_a_tenth(&mut cluster());
}

#[test]
fn the_loss_of_a_zone_loses_no_segment() {
    lose_a_zone(&mut cluster());
}

#[test]
fn copies_that_had_to_share_a_zone_are_parted_when_the_other_is_back() {
    for absence in [GRACE / 2, 2 * GRACE] {
        let mut world = World::new(6, 2, GRACE);
        world.append(600);
        world.down = [1, 3, 5].map(NodeId).into();
        world.pass(Duration::from_secs(2));
        world.append(60);
        world.pass(absence);
        world.down.clear();
        world.settle();
        assert_eq!(world.exposed(), 0);
    }
}

#[test]
fn a_zone_whose_last_disk_fails_keeps_no_segment_at_one_copy() {
    let (failing, lost) = (NodeId(2), NodeId(4));
    for loses_its_files in [false, true] {
        let mut world = World::new(4, 2, GRACE);
        world.append(60);
        world.failing.insert(failing);
        world.down.insert(lost);
        if loses_its_files {
            world.placement.reconcile(failing, 0, Vec::new(), &world.catalog, world.now);
        }
        world.pass(10 * GRACE);
        assert_eq!(world.placement.under_replicated(world::TABLE), 0);
        assert_eq!(world.placement.holding(failing).segments == 0, loses_its_files);

        world.failing.clear();
        world.pass(10 * GRACE);
        assert_eq!(world.exposed(), 0);
    }
}

#[test]
fn zones_that_cannot_be_even_come_to_rest() {
    let mut world = World::new(2, 2, GRACE);
    world.append(1_000);
    world.add_servers(3, 1);
    world.settle();
    world.take_moved_bytes();
    world.pass(Duration::from_secs(600));
    assert_eq!((world.exposed(), world.take_moved_bytes()), (0, 0));
    let mut disks = world.disks();
    disks.sort();
    assert!(disks[3] < disks[0] * 11 / 10, "the larger zone is even within itself: {disks:?}");
}

#[test]
fn a_stream_that_is_compacted_on_servers_with_few_files_moves_next_to_nothing() {
    for (segments, servers) in [(120, 60), (400, 120), (300, 6), (3_000, 30)] {
        let mut world = World::new(servers, ZONES, GRACE);
        world.append(segments);
        stream(&mut world);
    }
}

#[test]
fn an_added_server_takes_its_share_of_few_files() {
    for (segments, servers) in [(4, 2), (7, 2), (12, 5), (60, 30)] {
        let mut world = World::new(servers, 1, GRACE);
        world.append(segments);
        world.pass(10 * GRACE);
        world.take_moved_bytes();
        world.add_servers(1, 1);
        world.pass(10 * GRACE);
        let disks = world.disks();
        let mean = disks.iter().sum::<u64>() / disks.len() as u64;
        assert!(disks[servers] > mean * 2 / 3, "{disks:?}");
        assert!(world.take_moved_bytes() < 2 * mean && world.placement.is_settled());
    }
}

#[test]
fn a_full_server_is_given_nothing_until_it_has_room() {
    const CAPACITY: u64 = 5_000_000_000;
    const LARGEST_FILE: u64 = 240_000_000;
    let mut world = World::new(2, 1, GRACE);
    world.capacities.insert(baton_types::NodeId(1), CAPACITY);
    world.step();
    world.append(200);
    world.settle();
    assert!((CAPACITY..CAPACITY + LARGEST_FILE).contains(&world.disks()[0]), "{:?}", world.disks());
    assert!(world.placement.under_replicated(world::TABLE) > 0);
    world.capacities.clear();
    world.settle();
    assert_eq!(world.placement.under_replicated(world::TABLE), 0);
}

//! The scripts of `src/overload_scripts.rs`.

use baton_sim::overload_scripts as scripts;
use std::ops::Range;

const SEEDS: Range<u64> = 0..2;

#[test]
fn at_twice_the_capacity_only_the_excess_is_shed() {
    SEEDS.for_each(scripts::twice_the_capacity);
}

#[test]
fn dear_queries_leave_room_for_refreshes() {
    SEEDS.for_each(scripts::dear_queries_leave_room_for_refreshes);
}

#[test]
fn no_query_fails_while_a_part_of_the_nodes_does_under_load() {
    for mishap in [scripts::Mishap::Hiccups, scripts::Mishap::ZoneCut] {
        SEEDS.for_each(|seed| scripts::a_part_of_the_nodes_fails_under_load(seed, mishap));
    }
}

#[test]
fn a_slow_store_moves_no_partition() {
    SEEDS.for_each(scripts::a_slow_store_moves_no_partition);
}

#[test]
fn an_ingester_that_falls_behind_its_peers_loses_its_partitions() {
    SEEDS.for_each(scripts::an_ingester_falls_behind);
}

#[test]
fn a_sick_broker_stands_back() {
    for illness in [scripts::Illness::Starved, scripts::Illness::CutOff] {
        SEEDS.for_each(|seed| scripts::a_broker_falls_ill(seed, illness));
    }
}

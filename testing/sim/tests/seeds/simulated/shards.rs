//! Files that are cut and placed by shard.

use super::assert_promises_hold;
use baton_sim::{FIRST_ROLL_UP_SEED, FIRST_SAMPLE_SEED, SHARD_SEEDS, shard_scripts, stream_scripts};

#[test]
fn the_promises_hold_when_files_are_cut_by_shard() {
    let firsts = [0, FIRST_ROLL_UP_SEED, FIRST_SAMPLE_SEED].map(|it| it + SHARD_SEEDS.start);
    let must_happen = ["tables divided by shard", "queries under a row filter", "ops: deletes", "ops: roll-ups"];
    assert_promises_hold(firsts.into_iter().flat_map(|first| first..first + 16), &must_happen, 5);
}

#[test]
fn a_tenants_opening_asks_few_servers() {
    (0..2).for_each(shard_scripts::a_tenants_opening_asks_few_servers);
}

#[test]
fn a_streams_files_are_read_from_deep_storage_once() {
    for (seed, replicas) in [(0, 2), (1, 2), (2, 2), (3, 1)] {
        stream_scripts::a_file_is_read_once(seed, replicas);
    }
}

#[test]
fn an_empty_follower_takes_over_at_once() {
    (0..3).for_each(stream_scripts::an_empty_follower_takes_over_at_once);
}

#[test]
fn slow_pushes_cost_only_freshness() {
    (0..3).for_each(stream_scripts::slow_pushes_cost_only_freshness);
    (0..3).for_each(stream_scripts::slow_pushes_stop_no_partition_under_a_short_grace);
}

#[test]
fn new_shards_soon_have_a_border() {
    (0..3).for_each(stream_scripts::new_shards_soon_have_a_border);
}

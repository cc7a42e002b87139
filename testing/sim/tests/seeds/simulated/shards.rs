//! Files that are cut and placed by shard.

use super::assert_promises_hold;
use baton_sim::{FIRST_ROLL_UP_SEED, FIRST_SAMPLE_SEED, SHARD_SEEDS, shard_scripts};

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

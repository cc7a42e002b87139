mod overload;
mod pins;
mod shards;

use baton_sim::{
    COMPARISON_SEEDS, DASHBOARD_SEEDS, FIRST_BUSY_SEED, FIRST_DEDUPE_SEED, FIRST_OUTAGE_SEED, FIRST_ROLL_UP_SEED,
    FIRST_SAMPLE_SEED, FIRST_SHAPED_SEED, FIRST_TENANT_SEED, FIRST_WIDE_SEED, JOIN_SEEDS, KEYED_SEEDS, QUORUM_SEEDS,
    REROUTING_SEEDS, live_scripts, run, run_all, scripts, tick_scripts,
};
use std::{collections::BTreeMap, ops::Range};

const SEEDS: u64 = 1_050;
/// The tests of live shards add this, so that they repeat no other test's seeds.
const FURTHER_SEEDS: u64 = 500_000;

/// A simulation in which little happens would pass too.
const MUST_HAPPEN: [&str; 38] = [
    "answers of long queries",
    "answers that used a cache",
    "answers that used a clustered copy",
    "answers that used a computed key",
    "answers that used live shards",
    "answers that used a second copy",
    "answers that used a sieve",
    "ops: attachments",
    "ops: repacks",
    "answers that used a summary",
    "answers that were partitioned",
    "checkpoints with events too old",
    "deep files restored",
    "deleted time reopened",
    "disks swapped for empty or old ones",
    "expiries made final",
    "expiries undone",
    "jumps of all clocks",
    "killed at a step",
    "late by seconds or minutes",
    "logs diverged",
    "ops: compactions",
    "ops: deletes",
    "ops: deletes that spare files",
    "ops: deletes with a probe",
    "ops: expiries",
    "ops: handoffs",
    "ops: rollbacks",
    "ops: skips",
    "ops: stops",
    "partial answers",
    "queries refused as stale",
    "readers overtaken by a trim",
    "records compacted away",
    "stale answers",
    "unknown outcomes",
    "unsynced changes lost",
    "zones cut off from deep storage",
];

const ROLL_UP_SEEDS: u64 = 200;
const SHAPED_SEEDS: u64 = 200;
const OUTAGE_SEEDS: u64 = 200;
const WIDE_SEEDS: u64 = 20;
const BUSY_SEEDS: u64 = 200;

const MUST_HAPPEN_IN_CLOSED_DAYS: [&str; 5] = [
    "closed days reopened",
    "leaves in answers",
    "masked leaves in answers",
    "ops: roll-ups",
    "queries whose rows were gone",
];

const SAMPLE_SEEDS: u64 = 200;

const MUST_HAPPEN_TO_SAMPLES: [&str; 6] = [
    "masked sample leaves in answers",
    "sample leaves in answers",
    "answers that used a digest",
    "answers from a sample that the broker chose",
    "answers that used a sample of raw files",
    "answers that used a sample of summaries",
];

#[test]
fn the_promises_hold_for_a_thousand_seeds() {
    assert_promises_hold(0..SEEDS, &MUST_HAPPEN, 21);
}

#[test]
fn the_promises_hold_when_raw_rows_are_rolled_up() {
    assert_promises_hold(FIRST_ROLL_UP_SEED..FIRST_ROLL_UP_SEED + ROLL_UP_SEEDS, &MUST_HAPPEN_IN_CLOSED_DAYS, 4);
}

#[test]
fn estimates_read_exactly_the_rows_of_their_samples() {
    // Only every third seed rolls up, and only one of those in 16 has a masked leaf of a sample.
    let end = FIRST_SAMPLE_SEED + SAMPLE_SEEDS;
    let rolling_up = (end..end + 2 * SAMPLE_SEEDS).filter(|seed| seed.is_multiple_of(3));
    assert_promises_hold((FIRST_SAMPLE_SEED..end).chain(rolling_up), &MUST_HAPPEN_TO_SAMPLES, 7);
}

#[test]
fn the_promises_hold_with_extra_copies() {
    let must_happen = ["answers that used live shards", "files copied ahead"];
    assert_promises_hold(FIRST_BUSY_SEED..FIRST_BUSY_SEED + BUSY_SEEDS, &must_happen, 200);
}

#[test]
fn the_promises_hold_when_records_are_exploded_and_filtered() {
    let must_happen = ["checkpoints with filtered records", "definitions kept for a tail", "deep files restored"];
    assert_promises_hold(FIRST_SHAPED_SEED..FIRST_SHAPED_SEED + SHAPED_SEEDS, &must_happen, 20);
}

#[test]
fn tenants_get_right_answers_while_their_column_changes() {
    for first in [0, FIRST_DEDUPE_SEED + FIRST_BUSY_SEED, FIRST_SAMPLE_SEED].map(|it| it + FIRST_TENANT_SEED) {
        assert_promises_hold(first..first + 50, &["queries under a row filter", "answers that used a summary"], 10);
    }
}

#[test]
fn exactly_the_repeats_within_the_window_are_dropped() {
    let must_happen = ["repeats dropped", "late repeats kept", "ops: merges of ids", "deep files restored"];
    for (first, seeds) in [(FIRST_ROLL_UP_SEED + FIRST_BUSY_SEED, 50), (FIRST_SHAPED_SEED, 50)] {
        assert_promises_hold(first + FIRST_DEDUPE_SEED..first + FIRST_DEDUPE_SEED + seeds, &must_happen, 1);
    }
    let must_happen = [
        &must_happen[..],
        &["ops: ids handed to new partitions", "windows reported as spilled", "files of ids damaged"],
    ]
    .concat();
    assert_promises_hold(FIRST_DEDUPE_SEED..FIRST_DEDUPE_SEED + 200, &must_happen, 20);
}

#[test]
fn repeats_are_dropped_across_partitions_while_a_topic_grows() {
    assert_promises_hold(
        REROUTING_SEEDS.start..REROUTING_SEEDS.start + 48,
        &["repeats of other partitions dropped"],
        150,
    );
}

#[test]
fn the_promises_hold_while_the_catalog_cannot_be_read() {
    let must_happen =
        ["answers without the sequence", "answers from an old version", "islands of all old brokers and coordinators"];
    // Half of these seeds have `dedupe` too.
    let first = FIRST_OUTAGE_SEED + FIRST_DEDUPE_SEED - OUTAGE_SEEDS / 2;
    assert_promises_hold(first..first + OUTAGE_SEEDS, &must_happen, 50);
    // The other half have many partitions, and these have neither.
    assert_promises_hold(FIRST_OUTAGE_SEED..FIRST_OUTAGE_SEED + OUTAGE_SEEDS / 2, &must_happen, 25);
}

#[test]
fn the_promises_hold_when_panels_share_their_refreshes() {
    let must_happen = [
        "answers that used live shards",
        "answers from another broker's cache",
        "answers that were overtaken",
        "answers that repaired a cached window",
        "answers that took both live rows and a deletion",
    ];
    for first in [0, FIRST_ROLL_UP_SEED, FIRST_SHAPED_SEED + FIRST_BUSY_SEED + FIRST_DEDUPE_SEED] {
        assert_promises_hold(first + DASHBOARD_SEEDS.start..first + DASHBOARD_SEEDS.start + 100, &must_happen, 1);
    }
}

#[test]
fn the_promises_hold_when_panels_compare_periods_and_read_ahead() {
    let must_happen = [
        "answers that were cached by period",
        "answers whose start was read ahead",
        "answers whose end was read ahead",
        "tenants' answers",
    ];
    for first in [0, FIRST_ROLL_UP_SEED, FIRST_BUSY_SEED + 30_000].map(|it| it + COMPARISON_SEEDS.start) {
        assert_promises_hold(first..first + 16, &must_happen, 20);
    }
}

#[test]
fn the_promises_hold_when_each_ingester_has_many_partitions() {
    let must_happen = ["answers that used live shards", "ops: deletes", "ops: handoffs"];
    for first in [0, FIRST_BUSY_SEED, FIRST_SHAPED_SEED + FIRST_OUTAGE_SEED + FIRST_DEDUPE_SEED]
        .map(|range| range + FIRST_WIDE_SEED)
    {
        assert_promises_hold(first..first + WIDE_SEEDS, &must_happen, 4);
    }
}

#[test]
fn joins_are_right_by_look_ups_and_in_stages() {
    let must_happen = [
        "answers of joins in stages",
        "probes after failed stages",
        "look-up tables sent",
        "joins that used a cache",
        "joins refused in a flood",
    ];
    for first in
        [0, FIRST_ROLL_UP_SEED + DASHBOARD_SEEDS.start, FIRST_BUSY_SEED + FIRST_DEDUPE_SEED + FIRST_TENANT_SEED]
            .map(|range| range + JOIN_SEEDS.start)
    {
        assert_promises_hold(first..first + 24, &must_happen, 15);
    }
}

#[test]
fn a_table_with_a_key_shows_exactly_its_winners() {
    let must_happen = [
        "answers of a table with a key",
        "answers that used a cache",
        "ops: folds of all keys",
        "ops: folds of some keys",
        "ops: deletes",
        "ops: expiries",
        "ops: handoffs",
        "ops: rollbacks",
    ];
    assert_promises_hold(KEYED_SEEDS.start..KEYED_SEEDS.start + 50, &must_happen, 3);
}

#[test]
fn a_table_with_a_key_meets_the_other_features() {
    let must_happen = ["records compacted away", "logs diverged", "logs truncated", "ops: skips"];
    assert_promises_hold(KEYED_SEEDS.start + 50..KEYED_SEEDS.start + 100, &must_happen, 1);
    for (range, must_happen) in [
        (FIRST_TENANT_SEED + DASHBOARD_SEEDS.start, "queries under a row filter"),
        (COMPARISON_SEEDS.start, "answers of joins in stages"),
        (FIRST_OUTAGE_SEED, "answers without the sequence"),
    ] {
        assert_promises_hold(KEYED_SEEDS.start + range..KEYED_SEEDS.start + range + 12, &[must_happen], 5);
    }
}

fn assert_promises_hold(seeds: impl Iterator<Item = u64> + Send, must_happen: &[&str], times: u64) {
    let (mut failures, mut tally) = (Vec::new(), BTreeMap::<_, u64>::new());
    run_all(seeds, std::thread::available_parallelism().map_or(1, usize::from), |outcome| {
        failures.extend(outcome.failure.is_some().then(|| outcome.to_string()));
        outcome.tally.into_iter().for_each(|(what, count)| *tally.entry(what).or_default() += count);
        failures.is_empty()
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    for what in must_happen {
        assert!(tally.get(what).is_some_and(|count| *count >= times), "too few {what}: {tally:#?}");
    }
}

#[test]
fn the_promises_hold_with_a_quorum() {
    let must_happen = ["quorums in force", "quorums ended"];
    assert_promises_hold(QUORUM_SEEDS.start..QUORUM_SEEDS.start + OUTAGE_SEEDS / 2, &must_happen, 10);
    let (first, must_happen) =
        (FIRST_OUTAGE_SEED + QUORUM_SEEDS.start, [must_happen[1], "answers without the sequence"]);
    assert_promises_hold(first..first + OUTAGE_SEEDS / 2, &must_happen, 10);
}

#[test]
fn a_seed_gives_the_same_run_every_time() {
    let ranges = [0, FIRST_ROLL_UP_SEED, FIRST_SAMPLE_SEED, FIRST_SHAPED_SEED];
    std::thread::scope(|threads| {
        for first in ranges
            .into_iter()
            .flat_map(|first| [first, first + FIRST_OUTAGE_SEED, first + FIRST_BUSY_SEED, first + FIRST_DEDUPE_SEED])
            .chain([DASHBOARD_SEEDS.start, FURTHER_SEEDS + DASHBOARD_SEEDS.start])
        {
            threads.spawn(move || {
                for seed in first..first + 12 {
                    assert_eq!(run(seed), std::thread::spawn(move || run(seed)).join().unwrap());
                }
            });
        }
    });
    assert_ne!(run(0).digest, run(1).digest);
}

#[test]
fn a_scan_that_has_killed_two_nodes_is_not_handed_to_a_third() {
    for seed in 0..12 {
        assert_eq!(baton_sim::nodes_killed_by_a_deadly_scan(seed), 2, "seed {seed}");
    }
}

#[test]
fn a_partition_stops_if_a_swapped_disk_takes_its_acknowledged_appends_away() {
    let lost_from = |first| (first..first + 15).map(baton_sim::appends_lost_with_the_logs_disk).sum::<usize>();
    let threads: Vec<_> = (0..150).step_by(15).map(|first| std::thread::spawn(move || lost_from(first))).collect();
    let lost: usize = threads.into_iter().map(|thread| thread.join().unwrap()).sum();
    assert!(lost >= 100, "only {lost} appends were lost");
}

/// A script meets its case with any seed. These few only vary the nodes' settings.
const SCRIPT_SEEDS: Range<u64> = 0..4;

#[test]
fn a_repeat_that_waited_for_the_logs_disk_is_dropped() {
    SCRIPT_SEEDS.for_each(scripts::repeat_waits_for_a_hung_disk);
}

#[test]
fn partitions_with_outdated_ids_do_not_wait_for_each_other() {
    SCRIPT_SEEDS.for_each(scripts::checkpoints_outlive_their_ingester_in_a_rerouting);
}

#[test]
fn a_query_whose_files_are_gone_starts_again() {
    SCRIPT_SEEDS.for_each(scripts::query_outlives_its_version);
}

#[test]
fn a_join_waits_for_a_new_clusters_first_server() {
    SCRIPT_SEEDS.for_each(scripts::join_comes_before_the_first_server);
}

#[test]
fn an_ingester_commits_all_its_partitions_by_one_request() {
    SCRIPT_SEEDS.for_each(tick_scripts::a_tick_is_one_request);
}

#[test]
fn a_fenced_partition_spoils_only_one_tick() {
    SCRIPT_SEEDS.for_each(tick_scripts::a_fenced_partition_spoils_one_tick);
}

#[test]
fn a_slow_partition_is_left_for_a_later_tick() {
    SCRIPT_SEEDS.for_each(tick_scripts::a_slow_partition_delays_no_other);
}

#[test]
fn the_promises_hold_while_ticks_are_sliced() {
    let must_happen = [
        "ops: ticks with slices",
        "ops: several live shards begun",
        "ops: live holders changed",
        "ops: ticks forgotten",
        "ops: seals by shard",
        "ops: seals ordered up to a border",
        "ops: seals left to ingesters",
    ];
    for first in [0, FIRST_SHAPED_SEED + FIRST_DEDUPE_SEED + FIRST_TENANT_SEED].map(|it| it + FURTHER_SEEDS) {
        assert_promises_hold(first..first + 60, &must_happen, 5);
    }
}

#[test]
fn the_promises_hold_when_refreshes_read_live_shards() {
    let must_happen = [
        "answers that used live shards",
        "answers whose live shards had no holder",
        "answers that took both live rows and a deletion",
        "answers whose start was read ahead",
    ];
    let ranges =
        [0, FIRST_TENANT_SEED.next_multiple_of(10_000), FIRST_ROLL_UP_SEED, FIRST_SAMPLE_SEED + FIRST_DEDUPE_SEED];
    let firsts = [DASHBOARD_SEEDS.start, COMPARISON_SEEDS.start, FIRST_WIDE_SEED].map(|it| it + FURTHER_SEEDS);
    let seeds = ranges.into_iter().flat_map(|range| firsts.into_iter().flat_map(move |it| range + it..range + it + 12));
    assert_promises_hold(seeds, &must_happen, 3);
}

#[test]
fn a_refresh_from_live_shards_asks_one_node() {
    SCRIPT_SEEDS.for_each(live_scripts::a_refresh_asks_one_node);
}

#[test]
fn an_unrounded_refresh_asks_one_node() {
    SCRIPT_SEEDS.for_each(live_scripts::an_unrounded_refresh_asks_one_node);
}

#[test]
fn a_dense_unrounded_refresh_reads_only_its_head() {
    SCRIPT_SEEDS.for_each(live_scripts::a_dense_start_reads_only_its_head);
}

#[test]
fn viewers_share_the_partials_of_live_runs() {
    (0..2).for_each(live_scripts::viewers_share_the_partials_of_runs);
}

#[test]
fn refreshes_wait_for_holders_that_hear_late_of_a_tick() {
    (0..2).for_each(live_scripts::refreshes_wait_for_late_holders);
}

#[test]
fn a_missed_guess_reads_nothing_twice() {
    SCRIPT_SEEDS.for_each(live_scripts::a_missed_guess_reads_nothing_twice);
}

#[test]
fn with_live_shards_a_broker_receives_no_stream() {
    SCRIPT_SEEDS.for_each(live_scripts::a_broker_receives_no_stream);
}

#[test]
fn refreshes_outlast_the_holders_of_live_shards() {
    SCRIPT_SEEDS.for_each(live_scripts::holders_fail);
}

#[test]
fn live_shards_seal_themselves_and_an_opening_asks_no_ingester() {
    SCRIPT_SEEDS.for_each(live_scripts::shards_seal_themselves);
}

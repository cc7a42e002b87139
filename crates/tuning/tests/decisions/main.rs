//! Tuning's decisions over hours of made-up traffic.

mod samples;
mod world;

use baton_tuning::log::CacheUse;
use baton_types::time::MINUTE;
use serde_json::json;
use world::{Panel, World, equals, panel};

fn dashboards() -> Vec<Panel> {
    vec![panel("tenant", "device"), panel("tenant", "country"), panel("tenant", "person")]
}

#[test]
fn a_varying_literal_becomes_a_key_and_a_constant_one_a_filter() {
    let mut world = World::new(json!({}));
    let in_production = Panel { constant: Some(equals("stage", 1)), ..panel("tenant", "device") };
    let of_one_tenant = Panel { constant: Some(equals("tenant", 7)), ..panel("country", "stage") };
    world.run(3, &[in_production, of_one_tenant, panel("tenant", "person")]);
    assert_eq!(
        world.summaries(),
        ["summary by (tenant, country, stage)", "summary by (tenant, device) where stage IN (1)"]
    );
    // No summary by person would shrink, so that panel needs the sort key.
    assert_eq!(world.choices().layout.sort_by[0], "tenant");
    assert!(!world.choices().rewrite.is_empty());
}

#[test]
fn a_summary_whose_hours_would_outgrow_a_job_is_not_chosen_for_leaves() {
    for (tuned, expected) in [(false, 2), (true, 1)] {
        let mut world = World::with_rows_a_day(40_000_000_000, json!({"keep": {"raw": "900d", "tuned": tuned}}));
        world.run(3, &[panel("tenant", "device"), panel("country", "amount")]);
        let of_all_keys = world.summaries().into_iter().filter(|it| it.starts_with("summary") && !it.contains("where"));
        assert_eq!(of_all_keys.count(), expected, "{:?}", world.summaries());
    }
}

#[test]
fn steady_traffic_changes_nothing_after_ten_minutes() {
    let mut world = World::new(json!({}));
    let rare = |picks, groups_by| Panel { scans_a_round: 1, ..panel(picks, groups_by) };
    let analysts =
        vec![rare("site", "person"), rare("country", "browser"), rare("browser", "person"), rare("device", "site")];
    let started = world.now;
    world.run(60, &[dashboards(), analysts].concat());
    assert!(world.changes.last().is_some_and(|last| last - started <= 10 * MINUTE), "{:?}", world.changes);
}

#[test]
fn new_traffic_is_served_within_minutes_and_what_is_unused_goes_later() {
    let mut world = World::new(json!({}));
    world.run(10, &dashboards());
    let before = world.summaries();
    assert!(!before.is_empty());
    let others = [panel("site", "device"), panel("site", "browser")];
    world.run(5, &others);
    assert!(world.summaries().contains(&"summary by (site, browser)".to_owned()), "{:?}", world.summaries());
    assert!(before.iter().all(|old| world.summaries().contains(old)));
    world.run(45, &others);
    assert!(before.iter().all(|old| !world.summaries().contains(old)), "{:?}", world.summaries());
}

#[test]
fn nothing_is_dropped_while_nobody_asks() {
    let mut world = World::new(json!({}));
    world.run(5, &dashboards());
    let before = world.choices().clone();
    world.now += 3 * 24 * 60 * MINUTE;
    world.run(2, &[]);
    assert_eq!(*world.choices(), before);
}

#[test]
fn a_passing_fashion_changes_nothing() {
    let mut world = World::new(json!({}));
    world.run(12, &dashboards());
    let changes = world.changes.len();
    world.run(2, &[dashboards(), vec![Panel { scans_a_round: 200, ..panel("site", "browser") }]].concat());
    world.run(10, &dashboards());
    assert_eq!(world.changes.len(), changes);
}

#[test]
fn a_flood_that_keeps_changing_cannot_have_the_table_rewritten_each_time() {
    let mut world = World::new(json!({}));
    world.policy.bytes_share = 0.02;
    let (mut keys, mut flips) = (Vec::new(), 0);
    for turn in 0..24 {
        let flood = Panel { user: 2, scans_a_round: 200, ..panel(["site", "browser", "country"][turn % 3], "person") };
        world.run(5, &[dashboards(), vec![flood]].concat());
        flips += usize::from(keys != world.choices().layout.sort_by);
        keys = world.choices().layout.sort_by.clone();
    }
    assert!(flips <= 6, "the sort key changed {flips} times");
}

#[test]
fn what_the_cache_answers_counts_for_little() {
    let mut world = World::new(json!({}));
    world.policy.bytes_share = 0.0;
    let refreshed = Panel { cache: CacheUse::Hit, scans_a_round: 60, ..panel("tenant", "person") };
    world.run(3, &[refreshed, panel("site", "person")]);
    assert_eq!(world.choices().layout.sort_by[0], "site");
    assert!(world.summaries().is_empty() && world.choices().layout.indexes.is_empty());
}

#[test]
fn a_choice_that_saves_nothing_is_dropped_and_not_made_again() {
    let mut world = World::new(json!({"sort_by": ["person"]}));
    world.cpu_us = Some(50_000);
    world.run(20, &[panel("tenant", "device")]);
    assert_eq!(world.summaries(), [""; 0]);
    let mut rejected =
        world.choices().notes.rejected.iter().filter(|it| it.definition == "summary by (tenant, device)");
    assert!(rejected.next().is_some_and(|it| it.reason.contains("of the CPU time")) && rejected.next().is_none());
}

#[test]
fn what_is_declared_stays_and_is_not_chosen_again() {
    let summary = json!({"by": ["tenant", "device"], "aggregates": ["SUM(amount)"]});
    let mut world = World::new(json!({"sort_by": ["browser"], "summaries": [summary]}));
    world.run(3, &dashboards());
    assert_eq!(world.table().physical.spec.sort_by[0], "browser");
    assert!(!world.summaries().contains(&"summary by (tenant, device)".to_owned()));
    assert!(world.table().physical.summaries[0].is_declared);
}

#[test]
fn the_log_stays_within_its_bytes_and_still_counts_all_scans() {
    let mut world = World::new(json!({"tuning": "auto"}));
    world.policy.min_rows = u64::MAX;
    world.run(10, &[Panel { scans_a_round: 1_000, ..panel("tenant", "device") }]);
    assert!(world.log().iter().map(|entry| entry.estimated_bytes()).sum::<usize>() <= 400 << 10);
    let counted: f64 = world.log().iter().map(|entry| entry.count).sum();
    assert!((26_000.0..34_000.0).contains(&counted), "{counted} of 30,000");
}

#[test]
fn the_column_that_most_scans_pick_leads_the_sort_key() {
    let mut world = World::new(json!({}));
    world.policy.bytes_share = 0.0;
    // With `device` first, a tenant's rows would be in four runs, which costs the many scans little in blocks.
    let by_device = Panel { scans_a_round: 2, ..panel("device", "person") };
    world.run(3, &[Panel { scans_a_round: 300, ..panel("tenant", "person") }, by_device]);
    assert_eq!(world.choices().layout.sort_by[0], "tenant");
}

/// Nobody filters by the same column for long, and no summary by person would shrink.
fn analysts() -> Vec<Panel> {
    ["tenant", "site", "country", "browser"].map(|picks| panel(picks, "person")).into()
}

#[test]
fn filters_on_many_columns_share_one_clustered_copy() {
    let mut world = World::new(json!({"sort_by": ["tenant"]}));
    world.policy.bytes_share = 0.9;
    let started = world.now;
    world.run(30, &analysts());
    let clustered = Vec::from_iter(world.choices().summaries.iter().filter(|it| !it.cluster_by().is_empty()));
    let [copy] = clustered[..] else { panic!("{:?}", world.summaries()) };
    // The sort key serves the tenants, and nobody reads the devices.
    assert!(copy.cluster_by().len() >= 2 && !copy.depends_on("tenant") && !copy.depends_on("device"), "{copy:?}");
    assert!(world.changes.last().is_some_and(|last| last - started <= 10 * MINUTE), "{:?}", world.changes);
}

#[test]
fn no_copy_is_clustered_before_the_upgrade_has_finished() {
    let mut world = World::new(json!({"sort_by": ["tenant"]}));
    (world.policy.bytes_share, world.format) = (0.9, baton_types::Format::V0_4_1);
    world.run(5, &analysts());
    assert!(world.choices().summaries.iter().all(|it| it.cluster_by().is_empty()), "{:?}", world.summaries());
}

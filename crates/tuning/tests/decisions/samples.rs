//! The choice of samples.

use crate::world::{Panel, World, column, panel};
use baton_types::{
    ChoiceId, Layout,
    sample::Need,
    time::{DAY, MINUTE},
};
use serde_json::json;

fn estimated(picks: &'static str) -> Panel {
    Panel { estimate: Some(Need::Rows), ..panel(picks, "device") }
}

fn reach(picks: &'static str) -> Panel {
    Panel { estimate: column("person").as_column().cloned().map(Need::Values), ..panel(picks, "device") }
}

fn seekable(world: &World) -> Vec<&str> {
    let orders = &world.table().physical.ladder.orders;
    let mut names: Vec<_> = orders.iter().flat_map(Layout::seekable_columns).map(String::as_str).collect();
    names.sort();
    names.dedup();
    names
}

#[test]
fn estimates_get_weights_orders_and_samples_of_values_in_one_change_and_nothing_else() {
    let mut world = World::new(json!({}));
    world.run(60, &[estimated("tenant"), estimated("site"), reach("country")]);
    let choices = world.choices();
    assert_eq!(choices.samples.weights.iter().map(|it| &it.column).collect::<Vec<_>>(), ["amount"]);
    assert!((1_000.0..40_000.0).contains(&choices.samples.weights[0].scale), "{:?}", choices.samples);
    assert_eq!(choices.samples.distinct, ["person"]);
    assert_eq!(seekable(&world), ["country", "site", "tenant"]);
    assert_eq!((choices.samples.orders.len(), choices.samples.orders[0].indexes.len()), (3, 2));
    assert!(ChoiceId::of_samples(&choices.samples).iter().all(|id| choices.notes.note(id).is_some()));
    assert!(choices.summaries.is_empty() && choices.layout == Layout::default());
    assert_eq!(world.changes.len(), 1);
}

#[test]
fn exact_scans_change_no_sample() {
    let mut world = World::new(json!({}));
    world.run(5, &[panel("tenant", "device")]);
    assert!(world.choices().samples.is_empty() && !world.summaries().is_empty());
}

#[test]
fn samples_keep_to_their_budget() {
    let mut world = World::new(json!({}));
    world.policy.sample_bytes_share = 0.35;
    world.run(5, &[estimated("tenant"), reach("tenant")]);
    assert!(world.choices().samples.distinct.is_empty(), "a second sample would take over 0.4 of the raw bytes");
    assert_eq!(seekable(&world), ["tenant"]);
}

#[test]
fn declared_samples_stay_and_are_not_chosen_again() {
    let declared = json!({"weights": [{"column": "amount", "scale": 1e6}], "orders": [{"sort_by": ["tenant"]}]});
    let mut world = World::new(json!({"samples": declared}));
    world.run(5, &[estimated("tenant"), estimated("site")]);
    assert!(world.choices().samples.weights.is_empty());
    assert_eq!(seekable(&world), ["site", "tenant"]);
}

#[test]
fn estimates_that_keep_changing_have_the_samples_rebuilt_ever_more_rarely() {
    let mut world = World::new(json!({}));
    world.policy.sample_bytes_share = 0.28;
    for turn in 0..36 {
        let picks = ["tenant", "site", "country", "browser", "person", "amount"][turn % 6];
        world.run(5, &[Panel { scans_a_round: 100, ..estimated(picks) }]);
    }
    assert!(world.changes.len() <= 7, "{:?}", world.changes.iter().map(|at| at / MINUTE).collect::<Vec<_>>());
}

#[test]
fn what_no_estimate_has_needed_for_days_goes_unless_nothing_was_asked() {
    let mut world = World::new(json!({}));
    world.run(5, &[estimated("tenant"), reach("site")]);
    let before = world.choices().samples.clone();
    world.now += 5 * DAY;
    world.run(5, &[]);
    assert_eq!(world.choices().samples, before);
    world.run(5, &[estimated("tenant")]);
    assert!(world.choices().samples.distinct.is_empty());
    assert_eq!(world.choices().samples.weights, before.weights);
    assert!(seekable(&world).contains(&"tenant"));
}

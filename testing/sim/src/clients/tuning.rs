//! Changes what tuning has chosen, far more eagerly than any policy would. No choice may change an answer.

use super::{
    queries::{SERIES_KEY, column, key_is},
    samples::any_ladder,
};
use crate::{cluster::Cluster, world::Dice};
use baton_catalog::{Op, TableOp};
use baton_types::{
    Choices, Interval, Intervals, Layout, Summary, TIME, Value,
    scan::{Aggregate, Expr, Filter, Function},
};
use std::sync::Arc;
use tokio::time::sleep;

/// Runs until it is dropped.
pub async fn keep_choosing(cluster: &Arc<Cluster>) {
    let dice = &cluster.world.dice;
    let eagerness = dice.one_of([0.0, 0.3, 1.0]);
    loop {
        sleep(dice.duration(500, 6_000)).await;
        if dice.chance(eagerness) {
            let physical = cluster.table().physical.clone();
            let mut choices = changed(&physical.choices, dice, cluster.world.now());
            if cluster.scenario.samples && dice.chance(0.15) {
                choices.samples = any_ladder(dice);
            }
            if cluster.scenario.has_tenants && dice.chance(0.3) {
                choices.found_tenant = dice.one_of([None, Some("key"), Some("origin")]).map(String::from);
            }
            let choices = Arc::new(choices);
            cluster
                .propose(Op::Table(cluster.table().id, TableOp::Tune { revision: physical.revision, choices }))
                .await;
        }
    }
}

fn changed(choices: &Choices, dice: &Dice, now: i64) -> Choices {
    let mut choices = choices.clone();
    if dice.chance(0.2) {
        let names = || dice.one_of([None, Some("key"), Some("origin")]).map(String::from).into_iter().collect();
        choices.layout = Layout { sort_by: names(), indexes: names() };
        let until_now = Interval::new(Interval::ALL.from, now).into();
        choices.rewrite = if dice.chance(0.5) { until_now } else { Intervals::default() };
    }
    for summary in candidates().into_iter().filter(|_| dice.chance(0.25)).map(Arc::new) {
        match choices.summaries.iter().position(|chosen| *chosen == summary) {
            Some(position) => drop(choices.summaries.remove(position)),
            None => choices.summaries.push(summary),
        }
    }
    choices
}

/// Each answers some of the clients' queries, but for one whose filter none of them implies.
fn candidates() -> Vec<Summary> {
    let sum = |filter| Aggregate { function: Function::Sum(column("value")), filter };
    let groups = |filter, keys| Summary::groups(filter, keys, [sum(Filter::TRUE), sum(key_is(0))]);
    let columns = |names: &[&str]| names.iter().filter_map(|name| column(name).as_column().cloned()).collect();
    let copy = |filter, key| Summary::copy(filter, columns(&["origin", "key", "value"]), columns(&[key]));
    let clustered =
        |filter, others| Summary::clustered(filter, columns(others), columns(&["key", "origin"]), columns(&["value"]));
    let busy_keys = Filter::In(column("key"), [SERIES_KEY, 2].map(|key| Value::String(key.to_string())).into());
    vec![
        groups(Filter::TRUE, vec![column("origin"), column("key")]),
        groups(Filter::TRUE, vec![Expr::condition(key_is(SERIES_KEY)), column("origin")]),
        groups(busy_keys.clone(), vec![column("key"), column("origin")]),
        groups(key_is(SERIES_KEY), vec![column("origin")]),
        groups(key_is(0), vec![column("origin"), column("key")]),
        copy(Filter::TRUE, "key"),
        copy(busy_keys.clone(), "value"),
        // Files here seldom have several blocks, so the planner takes a copy mostly for the rows that it leaves out.
        clustered(key_is(SERIES_KEY), &[]),
        clustered(busy_keys, &[TIME]),
        clustered(Filter::TRUE, &[]),
    ]
}

//! Nodes that are slow, lose packets or stop halfway, while their heartbeats and pings say that all is well.

use crate::support::{CENSUS, Mode, Site, TOTALS};
use baton_testkit::Illness;
use serde_json::json;

/// The proxy never ends a mute or halted reply, so a query that is not hedged fails at its deadline.
fn answers_stay_exact(replicas: u8, patients: &[&str]) {
    let mut site = Site::start(json!({"replicas": replicas}), &["--no-restart"]);
    let proxies: Vec<_> = patients.iter().map(|name| site.cluster.put_behind_proxy(name)).collect();
    for _ in 0..4 {
        let rows = site.dice.rows(1_000, |dice| dice.time());
        site.load(&rows);
    }
    site.settle();
    for illness in [Illness::Slow, Illness::Mute, Illness::Lossy, Illness::Halting] {
        proxies.iter().for_each(|proxy| proxy.set(illness));
        for round in 0..12 {
            site.trickle(20);
            let sql = [CENSUS, TOTALS, "SELECT COUNT(*), SUM(id) FROM t"][round % 3];
            site.compare(sql, Mode::ALL[round % 4]).unwrap_or_else(|difference| panic!("{illness:?}: {difference}"));
        }
    }
}

#[test]
fn the_other_holder_answers_for_an_ill_node_and_nothing_counts_twice() {
    answers_stay_exact(2, &["server-0", "ingester-1"]);
}

#[test]
fn what_only_an_ill_node_holds_is_read_from_deep_storage() {
    answers_stay_exact(1, &["server-0"]);
}

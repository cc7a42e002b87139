//! Keeps the leader's judgements of deep storage and of the brokers up to date, from heartbeats.

use crate::{
    members::Liveness,
    sick_brokers::{SickBrokers, Signs},
    store_pressure::StorePressure,
    term::Term,
};
use baton_catalog::Role;
use baton_types::NodeId;
use baton_wire::HEARTBEAT;
use std::{collections::BTreeSet, sync::Arc};
use tokio::time::{Instant, sleep};

#[derive(Default)]
pub(crate) struct Health {
    pub store: StorePressure,
    pub brokers: SickBrokers,
}

pub(crate) async fn keep_judging(term: Arc<Term>) {
    loop {
        sleep(HEARTBEAT).await;
        let (catalog, now) = (term.catalog(), Instant::now());
        let (waits, brokers): (Vec<_>, Vec<_>) = {
            let members = term.members.lock();
            let report = |name: &str| Some(&members.beat(name)?.report);
            let data_nodes =
                [Role::Server, Role::Ingester].into_iter().flat_map(|role| members.with_role(&catalog, role));
            let up: BTreeSet<NodeId> = data_nodes.filter(|it| it.liveness == Liveness::Up).map(|it| it.id).collect();
            let signs = |name: &String| {
                let vitals = report(name)?.vitals.as_ref()?;
                let unreached = vitals.unreached.iter().filter(|node| up.contains(node)).count();
                let unreached_percent = (100 * unreached / up.len().max(1)) as u32;
                let signs =
                    Signs { late_percent: vitals.late_percent, queries_per_s: vitals.queries_per_s, unreached_percent };
                Some((name.clone(), signs))
            };
            let names = || catalog.nodes.values().map(|node| &node.name);
            (names().filter_map(|name| report(name)?.writes_wait).collect(), names().filter_map(signs).collect())
        };
        let mut health = term.health.lock();
        health.store.observe(&waits, now);
        health.brokers.observe(&brokers, |name| catalog.node(name).is_some(), now);
        metrics::gauge!("baton_deep_pressure").set(health.store.level);
    }
}

//! Starts the refreshes that are due. Clocks decide only when, and the catalog lets only one broker at a time refresh a view.

use crate::{Credential, Query, Service, statements::OpenLoad};
use baton_catalog::{Catalog, MaterializedView, Role};
use baton_types::{
    Env, Millis, SystemEnv, TableId,
    format::stable_hash,
    time::{MINUTE, SECOND},
};
use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep},
};

const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// How many views one broker refreshes at a time. Each writes its files on a few of the broker's cores.
const REFRESHES_AT_ONCE: usize = 4;
/// A view that is due goes to the next broker in its order after this long, since the one before may be down or busy.
const TURN: Duration = Duration::from_secs(2);
/// An erasure waits for views, so the pause between refreshes is at most this long while one is under way.
const PAUSE_WHILE_ERASING: Millis = MINUTE;
/// The longest pause after a failure.
const RETRY_PAUSE: Millis = 15 * SECOND;

fn is_due(catalog: &Catalog, view: &MaterializedView, now: Millis) -> bool {
    let every = view.definition.every.0;
    // A clock that has gone back must not hold a view up.
    let has_paused = |since: Millis, pause: Millis| now.abs_diff(since) >= pause as u64;
    !catalog.is_level(view)
        && match view.failure {
            Some((at, _)) => has_paused(at, every.min(RETRY_PAUSE)),
            None if has_paused(view.refreshed_at, every) => true,
            None => has_paused(view.refreshed_at, PAUSE_WHILE_ERASING) && catalog.is_erasing_below(view),
        }
}

/// How many brokers come before this one, in an order that differs from view to view.
fn rank(catalog: &Catalog, own_name: &str, view: TableId) -> u32 {
    let brokers = catalog.nodes.values().filter(|node| node.role == Role::Broker);
    let weight = |name: &str| stable_hash(&(name, view));
    brokers.filter(|node| weight(&node.name) < weight(own_name)).count() as u32
}

pub(crate) async fn keep_refreshing(service: Weak<Service>) {
    let (mut due_since, mut running) = (BTreeMap::new(), BTreeMap::<TableId, JoinHandle<()>>::new());
    loop {
        sleep(LOOK_INTERVAL).await;
        let Some(service) = service.upgrade() else { return };
        service.broker.note_ages_of_views().await;
        let (catalog, now) = (service.broker.newest(), SystemEnv.now());
        running.retain(|_, task| !task.is_finished());
        let due =
            catalog.materialized_views().filter(|(table, view)| table.loads.is_empty() && is_due(&catalog, view, now));
        due_since =
            due.map(|(table, _)| (table.id, due_since.get(&table.id).copied().unwrap_or_else(Instant::now))).collect();
        let mut longest_due: Vec<_> = due_since.iter().map(|(id, since)| (*since, *id)).collect();
        longest_due.sort();
        for (since, id) in longest_due {
            let has_turn = || since.elapsed() >= TURN * rank(&catalog, service.broker.name(), id);
            if running.len() < REFRESHES_AT_ONCE && !running.contains_key(&id) && has_turn() {
                running.insert(id, tokio::spawn(refresh(service.clone(), id)));
            }
        }
    }
}

async fn refresh(service: Arc<Service>, view: TableId) {
    let nobody = Credential::default();
    match OpenLoad::begin_refresh(&service, &Query::new(&nobody, ""), view).await {
        Ok(Some(load)) => drop(super::run(&service, load).await),
        Ok(None) => {}
        Err(error) => {
            tracing::debug!(%error, "a refresh could not begin");
            sleep(TURN).await;
        }
    }
}

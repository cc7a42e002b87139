//! Runs in which the table has a key. The faults and most queries are those of all runs, but the writers and the model of rows are their own.

mod clients;
mod model;
mod queries;

use crate::{
    check::{self, Violation, ensure, promises, settling},
    cluster::Cluster,
};
use model::{Model, Sent};
use parking_lot::Mutex;
use queries::Asked;
use std::{sync::Arc, time::Duration};
use tokio_util::sync::CancellationToken;

/// One run's clients, with all that they sent and got back.
struct Clients {
    cluster: Arc<Cluster>,
    /// Whether the table has a `version`, and a `__time`.
    has_version: bool,
    has_time: bool,
    /// How many keys there are.
    keys: u64,
    sent: Mutex<Sent>,
    asked: Mutex<Vec<Asked>>,
}

impl Clients {
    fn check(&self, calm: Duration) -> Result<(), Violation> {
        let cluster = &self.cluster;
        let (history, commits) = (cluster.history.lock(), cluster.ledger.commits());
        let of_log = check::model::Model::new(&history, &cluster.kafka, &commits);
        let model = Model::new(&self.sent.lock(), &of_log, cluster.table().id, &commits);
        self.check_answers(&model, &commits, calm)?;
        let rows_at = |version| model.rows_at(version).into_iter().map(model::Row::as_queried);
        promises::check_answers(cluster, &history, &of_log, calm, rows_at)?;
        promises::check_commits(cluster, &history, &of_log, &commits)
    }
}

pub async fn play(cluster: &Arc<Cluster>) -> Result<(), Violation> {
    let (scenario, dice, stop) = (&cluster.scenario, &cluster.world.dice, CancellationToken::new());
    let clients = Arc::new(Clients {
        cluster: cluster.clone(),
        has_version: dice.chance(0.7),
        has_time: dice.chance(0.6) || scenario.dashboards || scenario.joins,
        keys: dice.spread(5, 2_000),
        sent: Mutex::default(),
        asked: Mutex::default(),
    });
    cluster.start();
    clients.create_table().await;
    let storm = crate::storm_and_calm(cluster, clients.keep_changing(), &stop);
    let others = futures::future::OptionFuture::from(clients.has_time.then(|| crate::ask_until(cluster, &stop)));
    let (calm, ..) =
        tokio::join!(biased; storm, clients.produce(&stop), stop.run_until_cancelled(clients.keep_asking()), others);
    let settled = settling::settle(cluster).await;
    clients.clone().ask().await;
    // Wrong answers say more than what they lead to.
    clients.check(calm).and(settled)?;
    let table = cluster.table();
    let is_overdue = |it: &&Arc<_>| !baton_catalog::Tombstone::is_restorable(it) && !table.has_tail_before(it);
    let is_waiting = !table.loads.is_empty() || table.tombstones.iter().any(|it| it.is_restorable());
    let overdue = table.tombstones.iter().find(is_overdue).filter(|_| !is_waiting);
    ensure!(overdue.is_none(), "deleted rows are purged", "{overdue:?} is left");
    Ok(())
}

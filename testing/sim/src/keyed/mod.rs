//! Runs in which the table has a key. The faults are those of all runs, but the clients and the model are their own.

mod clients;
mod model;
mod queries;

use crate::{
    check::{Violation, ensure, promises, settling},
    cluster::Cluster,
    faults,
    world::Weather,
};
use model::Sent;
use parking_lot::Mutex;
use queries::Asked;
use std::sync::Arc;
use tokio::time::{sleep, timeout};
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

pub async fn play(cluster: &Arc<Cluster>) -> Result<(), Violation> {
    let (world, dice, stop) = (&cluster.world, &cluster.world.dice, CancellationToken::new());
    let clients = Arc::new(Clients {
        cluster: cluster.clone(),
        has_version: dice.chance(0.7),
        has_time: dice.chance(0.6),
        keys: dice.spread(5, 2_000),
        sent: Mutex::default(),
        asked: Mutex::default(),
    });
    cluster.start();
    clients.create_table().await;
    let phases = async {
        let storm = async { tokio::join!(biased; faults::inflict(cluster), clients.keep_changing()) };
        _ = timeout(cluster.scenario.storm, storm).await;
        tracing::info!("the faults stop");
        let calm = world.elapsed();
        *world.weather.lock() = Weather::default();
        world.calm.cancel();
        sleep(promises::RECOVERY / 3).await;
        world.flushed.cancel();
        sleep(promises::RECOVERY).await;
        stop.cancel();
        calm
    };
    let (calm, ..) =
        tokio::join!(biased; phases, clients.produce(&stop), stop.run_until_cancelled(clients.keep_asking()));
    let settled = settling::settle(cluster).await;
    clients.clone().ask().await;
    // Wrong answers say more than what they lead to.
    clients.check_answers(calm).and(settled)?;
    let table = cluster.table();
    let is_overdue = |it: &&Arc<_>| !baton_catalog::Tombstone::is_restorable(it) && !table.has_tail_before(it);
    let is_waiting = !table.loads.is_empty() || table.tombstones.iter().any(|it| it.is_restorable());
    let overdue = table.tombstones.iter().find(is_overdue).filter(|_| !is_waiting);
    ensure!(overdue.is_none(), "deleted rows are purged", "{overdue:?} is left");
    Ok(())
}

//! Outages of the catalog's sequence alone, as when etcd has no quorum, and nodes that join the cluster meanwhile.

use crate::cluster::{Cluster, Machine};
use baton_catalog::Role;
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

/// What a node is cut off from when it can neither read nor extend the catalog.
pub const SEQUENCE: &str = "sequence";
/// These start only in the middle of the storm.
pub const NEWCOMERS: [(Role, &str); 2] = [(Role::Coordinator, "coordinator-new"), (Role::Broker, "broker-new")];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outages {
    /// The sequence fails for all nodes, and nothing else goes wrong. Then no ordinary query may fail.
    Alone,
    /// It fails for some nodes or all, among the seed's other faults, and there are [`NEWCOMERS`].
    AmongFaults,
}

impl Machine {
    pub fn is_newcomer(&self) -> bool {
        NEWCOMERS.contains(&(self.role, self.name))
    }
}

/// Runs until it is dropped, if the seed has outages.
pub async fn inflict(cluster: &Arc<Cluster>) {
    let (Some(outages), dice) = (cluster.scenario.outages, &cluster.world.dice) else { return };
    let replicas = || cluster.machines.iter().filter(|it| it.role.has_replica());
    let (new, old): (Vec<_>, Vec<_>) = replicas().partition(|it| it.is_newcomer());
    loop {
        sleep(dice.duration(2_000, 6_000)).await;
        let mut length = dice.duration(500, 25_000);
        let mut links: Vec<_> = replicas().map(|it| (it.name, SEQUENCE)).collect();
        match outages {
            Outages::Alone => {}
            // The newcomers have the sequence to themselves, and none of the other brokers and coordinators hears of them.
            Outages::AmongFaults if !cluster.newcomers_start.is_cancelled() && dice.chance(0.5) => {
                cluster.world.count("islands of all old brokers and coordinators");
                let far = || new.iter().map(|it| it.name).chain([SEQUENCE]);
                links = old.iter().flat_map(|it| far().flat_map(|far| [(it.name, far), (far, it.name)])).collect();
                length = dice.duration(6_000, 20_000);
                cluster.newcomers_start.cancel();
            }
            // One node alone learns of some commits, and then forgets them.
            Outages::AmongFaults if dice.chance(0.4) => {
                let leader = cluster.ledger.catalog().leader.clone();
                let Some(leader) = replicas().find(|it| leader.as_deref() == Some(it.name)) else { continue };
                let unaware = replicas().filter(|it| it.name != leader.name);
                let ahead = dice.duration(300, 2_000);
                let links =
                    unaware.flat_map(|it| [(it.name, SEQUENCE), (it.name, leader.name), (leader.name, it.name)]);
                cut(cluster, links.collect(), ahead).await;
                leader.process().kill();
            }
            Outages::AmongFaults => links.retain(|_| dice.chance(0.8)),
        }
        cut(cluster, links, length).await;
    }
}

/// Cuts the links for this long. They come back with the end of the storm, even if this is dropped.
async fn cut(cluster: &Cluster, links: Vec<(&'static str, &'static str)>, length: Duration) {
    let (world, (ended, end)) = (cluster.world.clone(), tokio::sync::oneshot::channel::<()>());
    tracing::info!(?links, ?length, "FAULT");
    world.cuts.lock().extend(&links);
    cluster.world.start(async move {
        world.endure(length).await;
        world.cuts.lock().retain(|link| !links.contains(link));
        drop(ended);
    });
    _ = end.await;
}

//! A scan that kills whichever node runs it, as a bug might. Retries must not carry it through the whole cluster.

use crate::{
    clients::{
        admin, events,
        queries::{Shape, ask},
    },
    scenario::Scenario,
    world::ms,
};
use baton_broker::QueryOptions;
use baton_catalog::Tail;
use baton_types::{Interval, QueryId, time::MINUTE};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

/// Asks a healthy cluster once for one partition's newest rows, which two ingesters hold and any server can read from
/// deep storage. Returns how many nodes the scan killed.
pub fn nodes_killed_by_a_deadly_scan(seed: u64) -> u64 {
    let adjust = |drawn| Scenario { gentle: true, partitions: 1, servers: 4, chunk: MINUTE, stray: 0.0, ..drawn };
    crate::run_script(seed, adjust, |running| async move {
        let (cluster, stop) = (&running, CancellationToken::new());
        cluster.start();
        admin::create_table(cluster).await;
        let deadly = async {
            // A checkpoint may have only rejected events, and then no node would be asked.
            let is_ready = |tail: &Tail| tail.rows_in(&(tail.cut..tail.saved)) > 0 && tail.follower.is_some();
            while !cluster.table().tails.first().is_some_and(|tail| is_ready(tail)) {
                sleep(ms(10)).await;
            }
            cluster.network.make_scans_deadly();
            ask(cluster.clone(), Shape::Totals, None, Interval::ALL, QueryOptions::new(QueryId(0))).await;
            stop.cancel();
        };
        tokio::join!(biased; deadly, events::produce(cluster, &stop));
        cluster.world.tally.lock().get(crate::world::KILLED_BY_A_SCAN).copied().unwrap_or(0)
    })
}

//! A scan that kills whichever node runs it, as a bug might. Retries must not carry it through the whole cluster.

use crate::{
    clients::{
        admin, events,
        queries::{Shape, ask},
    },
    cluster::Cluster,
    scenario::{self, Scenario},
    world::{Dice, Weather, World, ms},
};
use baton_broker::QueryOptions;
use baton_catalog::Tail;
use baton_types::{Interval, QueryId, time::MINUTE};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

/// Asks a healthy cluster once for one partition's newest rows, which two ingesters hold and any server can read from
/// deep storage. Returns how many nodes the scan killed.
pub fn nodes_killed_by_a_deadly_scan(seed: u64) -> u64 {
    let runtime = crate::runtime();
    let _inside = runtime.enter();
    let dice = Dice::new(seed);
    let calm = Scenario { gentle: true, weather: Weather::default(), ..Scenario::draw(&dice) };
    let scenario = Scenario { partitions: 1, servers: 4, chunk: MINUTE, stray: 0.0, ..calm };
    let origin = scenario::start_time(&dice);
    let cluster = Cluster::new(World::new(dice, origin), scenario);
    let (world, running) = (&cluster.world, cluster.clone());
    runtime.block_on(world.run(async move {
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
    }));
    let killed = world.tally.lock().get(crate::world::KILLED_BY_A_SCAN).copied().unwrap_or(0);
    cluster.end();
    killed
}

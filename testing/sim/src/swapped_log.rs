//! The built-in log on copies of its disk, which take turns. Appends may be lost that way, but never without a word.

use crate::{
    clients::{
        admin,
        queries::{Shape, ask},
    },
    cluster::Cluster,
    scenario::Scenario,
    world::ms,
};
use baton_broker::QueryOptions;
use baton_catalog::{Op, Role, TableOp};
use baton_types::{Interval, Partition, QueryId, Version, time::DAY};
use std::{collections::BTreeMap, sync::Arc};
use tokio::time::sleep;

/// An acknowledged append of one event.
struct Acknowledged {
    /// No other event has it.
    origin: i64,
    partition: Partition,
    /// The catalog's version when it was sent.
    sent_at: Version,
}

/// Returns how many acknowledged appends do not count in the end. Panics if one counts twice, or is lost although its
/// partition has not stopped since it was sent.
pub fn appends_lost_with_the_logs_disk(seed: u64) -> usize {
    let adjust = |drawn| Scenario { kafka: false, partitions: 3, ..drawn };
    crate::run_script(seed, adjust, |running| async move {
        let (cluster, mut acknowledged) = (&running, Vec::new());
        cluster.start();
        admin::create_table(cluster).await;
        cluster.world.start(admin::keep_skipping(cluster.clone()));
        tokio::select! {
            biased;
            () = swap_disks(cluster) => {}
            () = keep_appending(cluster, &mut acknowledged) => {}
        }
        sleep(ms(15_000)).await;
        ask(cluster.clone(), Shape::Totals, None, Interval::ALL, QueryOptions::new(QueryId(0))).await;
        count_lost(cluster, seed, &acknowledged)
    })
}

/// Stops the log a few times, and starts it on its disk as that was at any of those stops.
async fn swap_disks(cluster: &Cluster) {
    let (world, dice) = (&cluster.world, &cluster.world.dice);
    let (log, mut copies) = (cluster.with_role(Role::Log).next().expect("there is a log"), Vec::new());
    *world.weather.lock() = cluster.scenario.weather;
    for _ in 0..5 {
        sleep(dice.duration(5_000, 20_000)).await;
        if dice.chance(0.7) {
            // They see nothing of the next run, and perhaps of the one after it.
            cluster.with_role(Role::Ingester).for_each(|ingester| ingester.process().pause(ms(20_000)));
        }
        log.process().kill();
        let mut disk = log.disk.state.lock();
        copies.push(disk.files.clone());
        disk.swap(dice.pick(&copies).clone());
    }
    *world.weather.lock() = Default::default();
    world.calm.cancel();
    sleep(ms(15_000)).await;
}

async fn keep_appending(cluster: &Cluster, acknowledged: &mut Vec<Acknowledged>) {
    let (world, dice) = (&cluster.world, &cluster.world.dice);
    let log = cluster.log(&world.outside());
    for origin in 1.. {
        sleep(dice.duration(300, 3_000)).await;
        // Partition 0 is busy, and an older disk often has all the events of the others.
        let (partition, sent_at) = (Partition(dice.one_of([0, 0, 0, 0, 1, 1, 2])), cluster.ledger.catalog().version);
        // No retention reaches an event of tomorrow.
        let event = cluster.row(world.now() + DAY, origin).json();
        if cluster.append(&*log, partition, origin as u64, &[event]).await.is_some() {
            acknowledged.push(Acknowledged { origin, partition, sent_at });
        }
    }
}

fn count_lost(cluster: &Arc<Cluster>, seed: u64, acknowledged: &[Acknowledged]) -> usize {
    let mut last_stops = BTreeMap::new();
    for commit in cluster.ledger.commits() {
        for op in &commit.ops {
            if let Op::Table(_, TableOp::Stop { partition, .. }) = op {
                last_stops.insert(*partition, commit.version);
            }
        }
    }
    let history = cluster.history.lock();
    let answer = history.queries[0].outcome.as_ref().unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    let mut lost = 0;
    for Acknowledged { origin, partition, sent_at } in acknowledged {
        match answer.lines.iter().find(|line| line[0] == Some(*origin)) {
            Some(line) => assert_eq!(line[1], Some(1), "seed {seed}: event {origin} counts more than once"),
            None => {
                let has_stopped = last_stops.get(partition) > Some(sent_at);
                assert!(has_stopped, "seed {seed}: event {origin} is lost, and partition {partition} has read on");
                lost += 1;
            }
        }
    }
    lost
}

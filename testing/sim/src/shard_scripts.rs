//! Counts the servers that queries ask of a table whose files are placed by shard. See journal/placing-by-shard.md.

use crate::{
    clients::{
        admin,
        events::Row,
        queries::{Shape, ask},
    },
    cluster::Cluster,
    run_script,
    scenario::Scenario,
    world::ms,
};
use baton_broker::QueryOptions;
use baton_catalog::{Op, Role, TableOp};
use baton_types::{
    Interval, Millis, Partition, QueryId, TableSpec,
    time::{DAY, MINUTE},
};
use baton_wire::Request;
use std::{collections::BTreeSet, sync::Arc};
use tokio::time::sleep;

const SERVERS: usize = 16;
const EVENTS: u64 = 5_000;
const TENANTS: u64 = 500;
const OF_TENANT: Shape = Shape::Series(DAY);

/// Opens a window of a year and checks its answer. Returns the nodes that were asked.
async fn open(cluster: &Arc<Cluster>, shape: Shape, rows: &[Row]) -> BTreeSet<String> {
    let world = &cluster.world;
    let options = QueryOptions { timeout: ms(5_000), cache: false, ..QueryOptions::new(QueryId(world.dice.word())) };
    let window = Interval::new(world.now() - 365 * DAY, world.now());
    let sent = cluster.wiretap.record(ask(cluster.clone(), shape, None, window, options)).await;
    let answer = cluster.history.lock().queries.pop().expect("a broker runs").outcome.expect("it is answered");
    assert_eq!(answer.lines, shape.expected(rows.iter().copied()));
    let is_own = |request: &Request| matches!(request, Request::RunScan(scan) if scan.query == options.id);
    sent.into_iter().filter(|sent| is_own(&sent.request)).map(|sent| sent.to.to_string()).collect()
}

/// A tenant's opening asks at most four of 16 servers, although events were up to a week late, and a scan of all rows spreads
/// over many. That still holds once a server that the tenant has asked is lost, and its files have been copied elsewhere.
pub fn a_tenants_opening_asks_few_servers(seed: u64) {
    let adjust = |drawn| {
        let scenario = Scenario { gentle: true, kafka: true, coordinators: 1, partitions: 2, chunk: MINUTE, ..drawn };
        Scenario { servers: SERVERS, has_tenants: seed.is_multiple_of(2), ..scenario }
    };
    run_script(seed, adjust, |cluster| async move {
        let (world, dice) = (&cluster.world, &cluster.world.dice);
        cluster.start();
        admin::create_table(&cluster).await;
        let spec = TableSpec { tenant: Some("key".into()), retention: None, ..TableSpec::clone(&cluster.table().spec) };
        cluster.propose(Op::Table(cluster.table().id, TableOp::Update(spec.into()))).await.expect("nothing fails");
        let mut rows = Vec::new();
        for number in 0..EVENTS {
            let delay = if dice.chance(0.02) { dice.below(7 * DAY as u64) as Millis } else { 0 };
            let row = Row { key: dice.below(TENANTS) as i64, ..cluster.row(world.now() - delay, 0) };
            cluster.kafka.append(Partition(number as u32 % 2), row.json(), 0);
            rows.push(row);
            if number % 50 == 0 {
                sleep(ms(100)).await;
            }
        }
        sleep(ms(100_000)).await;
        let (of_tenant, of_all) =
            (open(&cluster, OF_TENANT, &rows).await, open(&cluster, Shape::EveryRow, &rows).await);
        assert!(of_tenant.len() <= 4 && of_all.len() >= 7, "seed {seed}: {of_tenant:?} and {of_all:?}");

        let lost = cluster.with_role(Role::Server).find(|it| of_tenant.contains(it.name)).expect("a server is asked");
        lost.process().pause(ms(1_000_000));
        open(&cluster, OF_TENANT, &rows).await;
        sleep(ms(40_000)).await;
        let of_tenant = open(&cluster, OF_TENANT, &rows).await;
        assert!(of_tenant.len() <= 4 && !of_tenant.contains(lost.name), "seed {seed}: {of_tenant:?} after the loss");
    });
}

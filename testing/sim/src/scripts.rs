//! Brings about, step by step, what some seed has once met by chance. Any change gives that seed another run, but these meet
//! their case whatever their seed is. Each panics if Baton fails.

use crate::{
    check::settling,
    clients::{
        TABLE, admin, events,
        joins::Join,
        queries::{Lines, Shape, ask},
    },
    cluster::{Cluster, DEEP},
    outages::SEQUENCE,
    run_script,
    scenario::Scenario,
    world::ms,
};
use baton_broker::QueryOptions;
use baton_catalog::{Op, Role, TableOp};
use baton_types::{
    Interval, Millis, Offset, Partition, QueryId, Span, TableSpec,
    shuffle::Share,
    time::{DAY, MINUTE, SECOND},
};
use bytes::Bytes;
use std::sync::Arc;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

fn calm(drawn: Scenario) -> Scenario {
    Scenario { gentle: true, partitions: 1, stray: 0.0, ..drawn }
}

async fn start_with_dedupe(cluster: &Arc<Cluster>, within: Millis) {
    cluster.start();
    admin::create_table(cluster).await;
    let mut spec = TableSpec::clone(&cluster.table().spec);
    spec.dedupe.as_mut().expect("the scenario has it").within = Span(within);
    cluster.propose(Op::Table(cluster.table().id, TableOp::Update(spec.into()))).await.expect("nothing fails");
}

/// No retention reaches an event of tomorrow.
fn event(cluster: &Cluster, id: i64) -> Bytes {
    events::Row { id: Some(id), key: 1, ..cluster.row(cluster.world.now() + DAY, 0) }.json()
}

async fn answer(cluster: &Arc<Cluster>, shape: Shape) -> Lines {
    ask(cluster.clone(), shape, None, Interval::ALL, QueryOptions::new(QueryId(cluster.world.dice.word()))).await;
    cluster.history.lock().queries.pop().expect("a broker runs").outcome.expect("the query is answered").lines
}

async fn rows(cluster: &Arc<Cluster>) -> i64 {
    answer(cluster, Shape::Totals).await.iter().filter_map(|line| line[1]).sum()
}

/// The built-in log stamps a repeat at once, but writes it only after the partition has long seemed quiet.
pub fn repeat_waits_for_a_hung_disk(seed: u64) {
    let adjust = |drawn| Scenario { kafka: false, dedupes: true, ..calm(drawn) };
    run_script(seed, adjust, |cluster| async move {
        start_with_dedupe(&cluster, 3 * SECOND).await;
        let (log, records) = (cluster.log(&cluster.world.outside()), [event(&cluster, 1)]);
        let disk = &cluster.with_role(Role::Log).next().expect("there is a log").disk;
        cluster.append_routed(&*log, 1, &records).await;
        disk.state.lock().hung = true;
        let recover = async {
            sleep(ms(140_000)).await;
            disk.state.lock().hung = false;
        };
        tokio::join!(biased; cluster.append_routed(&*log, 2, &records), recover);
        sleep(ms(5_000)).await;
        assert_eq!((rows(&cluster).await, cluster.table().duplicates), (1, 1));
        sleep(ms(140_000)).await;
        assert!(cluster.table().tails[0].ids.as_ref().is_some_and(|it| it.files.is_empty()), "the ids expire");
    });
}

/// During a rerouting, an ingester starts again and leads two partitions, whose last checkpoints commit only afterwards.
pub fn checkpoints_outlive_their_ingester_in_a_rerouting(seed: u64) {
    let adjust = |drawn| Scenario { kafka: true, dedupes: true, ingesters: 1, coordinators: 1, ..calm(drawn) };
    run_script(seed, adjust, |cluster| async move {
        // From now on, a node that is killed starts again at once.
        cluster.world.calm.cancel();
        start_with_dedupe(&cluster, 10 * MINUTE).await;
        let send = |partition, id| cluster.kafka.append(Partition(partition), event(&cluster, id), 0);
        send(0, 0);
        sleep(ms(3_000)).await;
        cluster.kafka.add_partition(Offset(0));
        send(0, 1);
        sleep(ms(20_000)).await;
        cluster.world.cuts.lock().extend(cluster.with_role(Role::Coordinator).map(|it| (it.name, SEQUENCE)));
        _ = (send(0, 2), send(1, 3));
        sleep(ms(1_300)).await;
        cluster.with_role(Role::Ingester).for_each(|it| it.process().kill());
        sleep(ms(300)).await;
        cluster.world.cuts.lock().clear();
        _ = (send(0, 4), send(1, 5));
        sleep(ms(15_000)).await;
        assert_eq!(rows(&cluster).await, 6);
    });
}

/// A query reads only when the files of its version have been deleted, and one server cannot tell that they have.
pub fn query_outlives_its_version(seed: u64) {
    let adjust = |drawn| Scenario { servers: 3, chunk: SECOND, ..calm(drawn) };
    run_script(seed, adjust, |cluster| async move {
        cluster.start();
        admin::create_table(&cluster).await;
        let stop = CancellationToken::new();
        let asking = async {
            sleep(ms(8_000)).await;
            stop.cancel();
            let reads_at = Instant::now() + ms(60_000);
            let scan = Shape::Totals.table_scan(Shape::Totals.scan(), Interval::ALL);
            let query = cluster.on_broker(|broker| async move {
                let options = QueryOptions { timeout: ms(65_000), cache: false, ..QueryOptions::new(QueryId(0)) };
                let scan = &scan;
                let read = |snapshot: Arc<dyn baton_types::Snapshot>| async move {
                    sleep_until(reads_at).await;
                    snapshot.scan(scan).await
                };
                broker.query(options, read).await.map(|answer| answer.as_of.catalog.table(TABLE).is_some())
            });
            let cut = async {
                sleep_until(reads_at - ms(100)).await;
                settling::settle(&cluster).await.expect("all garbage has been deleted");
                let server = cluster.with_role(Role::Server).nth(seed as usize % 4);
                cluster.world.cuts.lock().extend(server.map(|it| (it.name, DEEP)));
            };
            assert_eq!(tokio::join!(biased; query, cut).0, Some(Ok(true)));
        };
        tokio::join!(biased; asking, events::produce(&cluster, &stop));
    });
}

/// A join in stages is asked for two seconds before any server has started.
pub fn join_comes_before_the_first_server(seed: u64) {
    let adjust = |drawn| Scenario { kafka: true, ..calm(drawn) };
    run_script(seed, adjust, |cluster| async move {
        let asked_at = Instant::now() + ms(8_000);
        cluster.with_role(Role::Server).for_each(|it| it.process().pause(ms(10_000)));
        cluster.start();
        admin::create_table(&cluster).await;
        (0..40).for_each(|id| _ = cluster.kafka.append(Partition(0), event(&cluster, id), 0));
        sleep_until(asked_at).await;
        let join = Join::InStages { dimension: Share::Whole, is_split_by_keys: true };
        assert!(!answer(&cluster, Shape::Join(join)).await.is_empty());
    });
}

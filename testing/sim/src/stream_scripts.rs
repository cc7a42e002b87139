//! Counts how often a stream's files are read from deep storage while its live shards seal it, and slows its ingesters. Each script panics if Baton fails.
//! See journal/bytes-of-an-event.md.

use crate::{
    clients::{
        admin,
        events::Row,
        queries::{Shape, ask},
    },
    cluster::Cluster,
    run_script,
    scenario::Scenario,
    world::{Transfer, ms},
};
use baton_broker::QueryOptions;
use baton_catalog::{LiveOp, Op, Role, TableOp};
use baton_types::{
    FileId, Interval, Offset, Partition, QueryId, SegmentMeta, TableSpec,
    live::{Sharding, ShardingId},
    time::{HOUR, MINUTE},
};
use baton_wire::{Piece, Request};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const PARTITIONS: u32 = 6;
/// Shards seal ten times in this.
const RETENTION: Duration = ms(60_000);

fn sharded(drawn: Scenario) -> Scenario {
    let scenario = Scenario { gentle: true, kafka: true, stray: 0.0, coordinators: 1, servers: 4, ..drawn };
    let scenario = Scenario { live_retention: Some(RETENTION), live_shard_rate: Some(1), chunk: MINUTE, ..scenario };
    Scenario { partitions: PARTITIONS, ingesters: 3, checkpoint_interval: Some(ms(1_000)), ..scenario }
}

/// Returns once the shards have sealed the stream for a while.
async fn start_streaming(cluster: &Arc<Cluster>, replicas: u8) {
    cluster.start();
    admin::create_table(cluster).await;
    let spec =
        TableSpec { tenant: Some("key".into()), retention: None, replicas, ..TableSpec::clone(&cluster.table().spec) };
    cluster.propose(Op::Table(cluster.table().id, TableOp::Update(spec.into()))).await.expect("nothing fails");
    let this = cluster.clone();
    cluster.world.start(async move {
        for number in 0.. {
            let row = Row { key: i64::from(number % 23), ..this.row(this.world.now(), 0) };
            this.kafka.append(Partition(number % PARTITIONS), row.json(), 0);
            sleep(ms(50)).await;
        }
    });
    sleep(ms(40_000)).await;
    assert!(cluster.table().tails.iter().all(|tail| tail.is_left_to_shards()));
}

/// No ingester reads a file. Each file of a seal is read before its commit, which checks it, but not by its writer if another
/// server holds it too.
pub fn a_file_is_read_once(seed: u64, replicas: u8) {
    run_script(seed, sharded, |cluster| async move {
        start_streaming(&cluster, replicas).await;
        cluster.deep.state.lock().transfers = Some(Vec::new());
        sleep(RETENTION).await;
        let transfers = cluster.deep.state.lock().transfers.take().expect("it was set");
        let (writes, reads): (Vec<_>, Vec<_>) =
            transfers.iter().filter(|it| it.path.starts_with(FileId::FOLDER)).partition(|it| it.is_write);
        let by_ingester = |it: &&&Transfer| cluster.with_role(Role::Ingester).any(|machine| machine.name == it.node);
        assert!(writes.iter().filter(by_ingester).count() >= 150, "seed {seed}: too few checkpoints");
        assert_eq!(reads.iter().filter(by_ingester).count(), 0, "seed {seed}: ingesters' reads");

        let (mut files, mut fetches, mut by_writers) = (0, 0, 0);
        for commit in cluster.ledger.commits().iter() {
            for op in &commit.ops {
                let Op::Table(_, TableOp::SealShards(seal)) = op else { continue };
                let written = |file: &SegmentMeta| writes.iter().find(|it| it.path == file.file.id.path());
                for write in seal.files.iter().flatten().filter_map(written) {
                    let readers = || reads.iter().filter(|it| it.path == write.path && it.at <= commit.at);
                    assert!(readers().count() > 0, "seed {seed}: nobody has checked {}", write.path);
                    files += 1;
                    fetches += readers().count();
                    by_writers += readers().filter(|it| it.node == write.node).count();
                }
            }
        }
        // A writer without room is no holder, which is common among so few files. The scrub may come by too.
        assert!(files >= 16 && 4 * fetches <= 7 * files, "seed {seed}: {fetches} reads of {files} files");
        assert!(replicas == 1 || 5 * by_writers <= files, "seed {seed}: {by_writers} of {files} were read back");
    });
}

/// A follower that holds nothing takes over as soon as the coordinator has missed the leader, and saves at its next tick.
pub fn an_empty_follower_takes_over_at_once(seed: u64) {
    run_script(seed, sharded, |cluster| async move {
        start_streaming(&cluster, 2).await;
        let tail = || cluster.table().tails[0].clone();
        let before = tail();
        let name = cluster.ledger.catalog().nodes[&before.leader.expect("it is led")].name.clone();
        let leader = cluster.machines.iter().find(|it| it.name == name).expect("it is a machine");
        leader.process().pause(RETENTION);
        while tail().leader == before.leader {
            sleep(ms(10)).await;
        }
        assert_eq!(tail().leader, before.follower);
        let (named_at, saved): (_, Offset) = (Instant::now(), tail().saved);
        while tail().saved == saved {
            sleep(ms(10)).await;
        }
        assert!(named_at.elapsed() <= ms(1_500), "seed {seed}: the first checkpoint took {:?}", named_at.elapsed());
        sleep(RETENTION / 4).await;
        assert!(tail().cut > saved && tail().is_left_to_shards(), "seed {seed}: the shards have not gone on sealing");
    });
}

/// Slices that take up to 2.5 s only delay events: no query reads a tail and nothing is sent twice. Slower ones stop no tick, and
/// the shards still seal every one.
pub fn slow_pushes_cost_only_freshness(seed: u64) {
    let adjust = |drawn| Scenario { garbage_grace: RETENTION, ..sharded(drawn) };
    run_script(seed, adjust, |cluster| async move {
        start_streaming(&cluster, 2).await;
        let (world, seals) = (&cluster.world, |what| cluster.world.tally.lock().get(what).copied().unwrap_or(0));
        let before = ["ops: seals", "ops: seals by shard"].map(seals);
        for delay in [300, 1_500, 2_500].map(ms) {
            *cluster.wiretap.slices_delay.lock() = Some(delay);
            let mut ids = Vec::new();
            let opening = async {
                for _ in 0..40 {
                    sleep(ms(350)).await;
                    let options = QueryOptions { cache: false, ..QueryOptions::new(QueryId(world.dice.word())) };
                    ask(cluster.clone(), Shape::ByKey, None, Interval::new(world.now() - HOUR, world.now()), options)
                        .await;
                    assert!(cluster.history.lock().queries.pop().is_some_and(|asked| asked.outcome.is_ok()));
                    ids.push(options.id);
                }
            };
            let mut live_reads = 0;
            for sent in cluster.wiretap.record(opening).await {
                match &sent.request {
                    Request::FetchSlice(_) => panic!("seed {seed}: with a delay of {delay:?}, a slice is fetched"),
                    Request::RunScan(scan) if ids.contains(&scan.query) => {
                        assert!(!scan.pieces.iter().any(|it| matches!(it, Piece::Tail(_))), "seed {seed}: {delay:?}");
                        live_reads += scan.pieces.iter().filter(|it| matches!(it, Piece::Live(_))).count();
                    }
                    _ => {}
                }
            }
            assert!(live_reads >= 10, "seed {seed}: only {live_reads} live reads with a delay of {delay:?}");
        }
        *cluster.wiretap.slices_delay.lock() = Some(ms(5_000));
        for _ in 0..6 {
            let saved = cluster.table().tails[0].saved;
            sleep(ms(5_000)).await;
            assert!(cluster.table().tails[0].saved > saved, "seed {seed}: a tick has waited too long");
        }
        assert_eq!(seals("ops: seals"), before[0], "seed {seed}: ingesters have sealed");
        assert!(seals("ops: seals by shard") >= before[1] + 8, "seed {seed}: the shards have not kept sealing");
    });
}

/// A tick that has waited for its holders until its files are too old is refused. The next one must not wait again.
pub fn slow_pushes_stop_no_partition_under_a_short_grace(seed: u64) {
    let adjust = |drawn| Scenario { garbage_grace: ms(1_000), ..sharded(drawn) };
    run_script(seed, adjust, |cluster| async move {
        start_streaming(&cluster, 2).await;
        for delay in [2_500, 5_000].repeat(3).into_iter().map(ms) {
            *cluster.wiretap.slices_delay.lock() = Some(delay);
            let before = cluster.table().tails.clone();
            sleep(ms(10_000)).await;
            let has_moved = before.iter().zip(&cluster.table().tails).all(|(before, now)| before.saved < now.saved);
            assert!(has_moved, "seed {seed}: a partition has stopped with a delay of {delay:?}");
        }
    });
}

/// The shards change five times in a row, each time while ticks for the former ones are on their way. The ingesters are never left to
/// their own rules, and the tails begin at a border again within seconds.
pub fn new_shards_soon_have_a_border(seed: u64) {
    let adjust = |drawn| Scenario { garbage_grace: RETENTION, ..sharded(drawn) };
    run_script(seed, adjust, |cluster| async move {
        start_streaming(&cluster, 2).await;
        *cluster.wiretap.slices_delay.lock() = Some(ms(1_200));
        let before = cluster.ledger.commits().len();
        for number in 0..5 {
            sleep(ms(3_000)).await;
            let live = cluster.table().live().expect("the table has live shards").clone();
            let sharding = Sharding { id: ShardingId(number), ..Sharding::clone(&live.sharding) };
            let holders = live.holders.iter().map(|of_shard| of_shard.iter().map(|it| it.node).collect()).collect();
            let begin = TableOp::Live(LiveOp::Begin(sharding.into(), holders));
            cluster.propose(Op::Table(cluster.table().id, begin)).await.expect("nothing fails");
        }
        sleep(ms(4_000)).await;
        assert!(cluster.table().tail_ticks().is_some(), "seed {seed}: there is no border");
        let gives_up = |op: &Op| matches!(op, Op::Table(_, TableOp::Live(LiveOp::SealFreely(_))));
        assert!(!cluster.ledger.commits()[before..].iter().any(|it| it.ops.iter().any(gives_up)), "seed {seed}");
    });
}

//! Counts the requests and bytes of ticks, and brings about the cases in which one partition could hold up the others. Each
//! script panics if Baton fails. See journal/ticks.md.

use crate::{
    clients::admin,
    cluster::Cluster,
    run_script,
    scenario::{Scenario, WIDE_PARTITIONS},
    world::{Sent, ms},
};
use baton_catalog::{NewTick, Op, TableOp};
use baton_holder::decompress_slice;
use baton_segment::Segment;
use baton_types::{FileId, Offset, Partition, TableSpec, Value, time::DAY};
use baton_wire::{PushSlice, Request};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const INTERVAL: Duration = ms(1_000);

fn wide(drawn: Scenario) -> Scenario {
    let scenario = Scenario { gentle: true, kafka: true, stray: 0.0, coordinators: 1, servers: 4, ..drawn };
    Scenario { partitions: WIDE_PARTITIONS, ingesters: 2, checkpoint_interval: Some(INTERVAL), ..scenario }
}

/// Starts a table with tenants, each of whose partitions gets a new event five times a second from then on.
async fn start_streaming(cluster: &Arc<Cluster>) {
    cluster.start();
    admin::create_table(cluster).await;
    let mut spec = TableSpec { retention: None, ..TableSpec::clone(&cluster.table().spec) };
    // The tenant is part of an id, and so cannot be added to a table with `dedupe`.
    spec.tenant = spec.tenant.or_else(|| spec.dedupe.is_none().then(|| "key".into()));
    cluster.propose(Op::Table(cluster.table().id, TableOp::Update(spec.into()))).await.expect("nothing fails");
    let this = cluster.clone();
    cluster.world.start(async move {
        for id in 0.. {
            let (partition, tenant) = (Partition(id % WIDE_PARTITIONS), i64::from(id % 23));
            let row =
                crate::clients::events::Row { id: Some(id.into()), key: tenant, ..this.row(this.world.now() + DAY, 0) };
            this.kafka.append(partition, row.json(), 0);
            sleep(INTERVAL / 5 / WIDE_PARTITIONS).await;
        }
    });
    // This ends between two ticks.
    sleep(ms(30_800) - ms(cluster.world.now().rem_euclid(1_000) as u64)).await;
}

fn ticks(sent: &[Sent]) -> impl Iterator<Item = (&Sent, &NewTick)> {
    sent.iter()
        .filter_map(|it| if let Request::CommitTick(commit) = &it.request { Some((it, &*commit.tick)) } else { None })
}

fn saved_ticks(cluster: &Cluster) -> Vec<(i64, NewTick)> {
    let commits = cluster.ledger.commits();
    let ops = commits.iter().flat_map(|commit| commit.ops.iter().map(|op| (commit.at, op)));
    ops.filter_map(|(at, op)| if let Op::Table(_, TableOp::SaveTick(it)) = op { Some((at, it.clone())) } else { None })
        .collect()
}

/// Each ingester asks for one commit in each interval, however many partitions it leads, and sends each row to two servers.
pub fn a_tick_is_one_request(seed: u64) {
    const INTERVALS: usize = 20;
    run_script(seed, wide, |cluster| async move {
        start_streaming(&cluster).await;
        let sent = cluster.wiretap.record(sleep(INTERVAL * INTERVALS as u32)).await;
        let checkpoints: usize = ticks(&sent).map(|(_, tick)| tick.checkpoints.len()).sum();
        assert!(checkpoints >= (INTERVALS - 2) * WIDE_PARTITIONS as usize, "only {checkpoints} checkpoints");
        assert!(ticks(&sent).count() <= 2 * (INTERVALS + 1), "{} ticks", ticks(&sent).count());
        let is_checkpoint = |it: &Sent| matches!(&it.request, Request::Save(save) if !save.op.checkpoints().is_empty());
        assert!(!sent.iter().any(is_checkpoint));
        let bytes: usize = ticks(&sent).map(|(sent, _)| sent.bytes).sum();
        assert!(bytes <= 200 * checkpoints, "{} bytes a checkpoint", bytes / checkpoints);
        assert!(ticks(&sent).all(|(sent, _)| sent.reply_bytes <= 8), "a reply has more than the outcome");

        let live = cluster.table().live().expect("the table has live shards").clone();
        let (mut pushed, mut pushes) = (BTreeMap::<_, Vec<_>>::new(), 0);
        let first_push =
            sent.iter().position(|it| matches!(it.request, Request::PushSlice(_))).expect("slices are pushed");
        for sent in &sent[first_push..] {
            match &sent.request {
                Request::PushSlice(PushSlice { tick, shard, bytes, .. }) => {
                    pushed.entry((*tick, *shard)).or_default().push((&sent.to, bytes));
                }
                Request::CommitTick(commit) => {
                    let slices = commit.tick.slices.as_ref().expect("each tick is sliced");
                    for (shard, slice) in live.sharding.all().zip(&slices.by_shard).filter(|it| it.1.rows > 0) {
                        let copies = pushed.remove(&(slices.tick, shard)).unwrap_or_default();
                        let [(first, bytes), (second, _)] = copies[..] else {
                            panic!("{} copies before the commit", copies.len())
                        };
                        let segment =
                            decompress_slice(bytes).and_then(Segment::from_bytes).expect("a slice is a segment");
                        assert!(first != second && segment.file_ref(FileId::default()).checksum == slice.checksum);
                        let tenants = tenants_of(&segment);
                        assert!(tenants.len() as u64 == slice.rows && tenants.is_sorted());
                        assert!(tenants.iter().all(|it| live.sharding.shard_of(it) == Some(shard)));
                        pushes += 1;
                    }
                }
                _ => {}
            }
        }
        assert!(pushes >= 2 * (INTERVALS - 4), "only {pushes} slices were checked");
        // Each holder hears of a commit at most once, and of nothing in between but once a second.
        let commits = 2 * (INTERVALS + 1) + INTERVALS;
        let lists = sent.iter().filter(|it| matches!(it.request, Request::ListTicks(_))).count();
        assert!(lists <= 2 * usize::from(live.sharding.shards) * commits, "{lists} lists");
        assert!(!sent.iter().any(|it| matches!(it.request, Request::FetchSlice(_))), "a holder has missed a slice");
    });
}

fn tenants_of(slice: &Segment) -> Vec<Value> {
    let column = slice.sections()[0].column("key").expect("it is sound").expect("each row has a tenant");
    (0..column.rows()).map(|row| column.get(row).map_or(Value::Null, |key| column.value(key))).collect()
}

/// A partition is given to the other ingester while a tick with its checkpoint is on its way.
pub fn a_fenced_partition_spoils_one_tick(seed: u64) {
    let adjust = |drawn| Scenario { dedupes: true, ..wide(drawn) };
    run_script(seed, adjust, |cluster| async move {
        start_streaming(&cluster).await;
        let (table, fenced) = (cluster.table(), Partition(3));
        let (tail, before) = (&table.tails[3], saved_ticks(&cluster).len());
        let fence = async {
            let waiting = cluster.wiretap.ticks_wait.lock().await;
            sleep(INTERVAL + ms(100)).await;
            let assign = TableOp::Assign { partition: fenced, leader: tail.follower, follower: tail.leader };
            cluster.propose(Op::Table(table.id, assign)).await.expect("nothing fails");
            drop(waiting);
            sleep(ms(15_000)).await;
        };
        let sent = cluster.wiretap.record(fence).await;
        let is_stale =
            |tick: &&NewTick| tick.checkpoints.iter().any(|it| it.partition == fenced && it.epoch == tail.epoch);
        let saved: Vec<_> = saved_ticks(&cluster).split_off(before).into_iter().map(|(_, tick)| tick).collect();
        let mut refused: Vec<_> =
            ticks(&sent).map(|(_, it)| it).filter(is_stale).filter(|it| !saved.contains(it)).collect();
        refused.dedup();
        let [refused] = refused[..] else { panic!("it spoilt {} ticks", refused.len()) };
        // The others have kept their files and their ids.
        for checkpoint in refused.checkpoints.iter().filter(|it| it.partition != fenced) {
            let file = |it: &baton_catalog::Checkpoint| it.file.as_ref().map(|file| file.file);
            assert!(saved.iter().flat_map(|tick| &tick.checkpoints).any(|it| file(it) == file(checkpoint)));
        }
        assert!(refused.checkpoints.len() > 1 && cluster.table().duplicates == 0);
    });
}

/// Kafka takes half a second to accept each offset of one partition, for which that partition's checkpoints wait.
pub fn a_slow_partition_delays_no_other(seed: u64) {
    run_script(seed, wide, |cluster| async move {
        start_streaming(&cluster).await;
        let (slow, before, began) = (Partition(3), saved_ticks(&cluster).len(), Instant::now());
        *cluster.kafka.slow_commits.lock() = Some(slow);
        sleep(ms(20_000)).await;
        let (mut punctual, mut late) = (0, 0);
        for (at, tick) in saved_ticks(&cluster).split_off(before) {
            let is_late = at.rem_euclid(INTERVAL.as_millis() as i64) >= 400;
            let has_slow = tick.checkpoints.iter().any(|it| it.partition == slow);
            assert!(is_late == has_slow && (!has_slow || tick.checkpoints.len() == 1), "{tick:?} at {at}");
            *if is_late { &mut late } else { &mut punctual } += tick.checkpoints.len() as u64;
        }
        let intervals = began.elapsed().as_secs() - 1;
        assert!(late >= intervals && punctual >= intervals * u64::from(WIDE_PARTITIONS - 1), "{late}, {punctual}");
        assert!(cluster.table().tails.iter().all(|tail| tail.saved > Offset(0)));
    });
}

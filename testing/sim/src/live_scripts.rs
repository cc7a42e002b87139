//! Counts the requests and bytes of refreshes from live shards, and takes their holders away one by one and together. Each
//! script panics if Baton fails. See journal/live-shards.md.

use crate::{
    clients::{
        admin,
        events::{KEYS, Row},
        queries::{BEGUN_AGAIN, Shape, ask},
    },
    cluster::{Cluster, Machine},
    run_script,
    scenario::{Scenario, WIDE_PARTITIONS},
    world::{Sent, ms},
};
use baton_broker::QueryOptions;
use baton_catalog::{Op, Role, TableOp};
use baton_types::{
    Interval, LoadId, Millis, Offset, Partition, QueryId, TableSpec, Value,
    live::TickRange,
    scan::Filter,
    time::{DAY, HOUR, MINUTE},
};
use baton_wire::{Piece, Request};
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc};
use tokio::time::sleep;

/// One tenant's panel, and one of all tenants.
const OF_TENANT: Shape = Shape::Series(DAY);
const OF_ALL: Shape = Shape::ByKey;

fn busy(drawn: Scenario) -> Scenario {
    let scenario =
        Scenario { gentle: true, kafka: true, coordinators: 1, servers: 4, ingesters: 3, chunk: MINUTE, ..drawn };
    let scenario = Scenario { live_retention: Some(ms(60_000)), ..scenario };
    Scenario { partitions: WIDE_PARTITIONS, busy: true, dashboards: true, ..scenario }
}

/// A stream, and the windows over it.
struct Watched {
    cluster: Arc<Cluster>,
    sent: Arc<Mutex<Vec<(Partition, Offset, Row)>>>,
    from: Millis,
}

impl Watched {
    /// Sends so many events each tenth of a second, of which a share is `late` by up to an hour. Returns once the shards have
    /// settled, and both brokers have the windows.
    async fn start(cluster: Arc<Cluster>, events: u32, late: f64) -> Self {
        cluster.start();
        admin::create_table(&cluster).await;
        let spec = TableSpec { tenant: Some("key".into()), retention: None, ..TableSpec::clone(&cluster.table().spec) };
        cluster.propose(Op::Table(cluster.table().id, TableOp::Update(spec.into()))).await.expect("nothing fails");
        let watched = Self { from: cluster.world.now() - HOUR, cluster: cluster.clone(), sent: Arc::default() };
        let sent = watched.sent.clone();
        watched.cluster.world.start(async move {
            let (world, dice) = (&cluster.world, &cluster.world.dice);
            for number in 0.. {
                let delay = if dice.chance(late) { dice.below(HOUR as u64) as Millis } else { 0 };
                let row = Row { key: i64::from(number) % KEYS as i64, ..cluster.row(world.now() - delay, 0) };
                let partition = Partition(dice.below(WIDE_PARTITIONS.into()) as u32);
                sent.lock().push((partition, cluster.kafka.append(partition, row.json(), 0).0, row));
                if number % events == 0 {
                    sleep(ms(100)).await;
                }
            }
        });
        sleep(ms(30_000)).await;
        for shape in [OF_TENANT, OF_ALL].repeat(15) {
            watched.refresh(shape).await;
        }
        watched
    }

    /// Waits a moment, refreshes a window and checks its answer. Returns its id and how it was read.
    async fn refresh(&self, shape: Shape) -> (QueryId, Vec<String>) {
        self.refresh_from(shape, self.from).await
    }

    async fn refresh_from(&self, shape: Shape, from: Millis) -> (QueryId, Vec<String>) {
        self.ask(shape, from, true).await
    }

    async fn ask(&self, shape: Shape, from: Millis, cache: bool) -> (QueryId, Vec<String>) {
        let world = &self.cluster.world;
        sleep(ms(350)).await;
        let options = QueryOptions { timeout: ms(2_000), cache, ..QueryOptions::new(QueryId(world.dice.word())) };
        let window = Interval::new(from, world.now());
        ask(self.cluster.clone(), shape, None, window, options).await;
        let asked = self.cluster.history.lock().queries.pop().expect("a broker runs");
        let (answer, sent) = (asked.outcome.expect("the query is answered"), self.sent.lock());
        let saved = sent.iter().filter(|(partition, offset, _)| *offset < answer.offsets[partition.0 as usize]);
        assert_eq!(answer.lines, shape.expected(saved.map(|it| it.2).filter(|row| window.contains(row.time))));
        (options.id, answer.explained)
    }

    /// Refreshes a window so many times. Returns each refresh's requests for rows, and fails if anything else asks for some.
    async fn requests(&self, shape: Shape, refreshes: usize) -> Vec<Vec<Sent>> {
        self.requests_and_runs(shape, refreshes).await.0
    }

    /// Also returns each refresh's runs. It has a second one if a commit has overtaken the version that its broker guessed.
    async fn requests_and_runs(&self, shape: Shape, refreshes: usize) -> (Vec<Vec<Sent>>, Vec<usize>) {
        let (mut ids, mut runs) = (Vec::new(), Vec::new());
        let refreshing = async {
            for _ in 0..refreshes {
                let (id, explained) = self.refresh(shape).await;
                ids.push(id);
                runs.push(1 + usize::from(explained.iter().any(|line| line == BEGUN_AGAIN)));
            }
        };
        let mut requests: Vec<_> = (0..refreshes).map(|_| Vec::new()).collect();
        for sent in self.cluster.wiretap.record(refreshing).await {
            match &sent.request {
                Request::CopyTail(_) | Request::CopyUnsaved(_) => panic!("a broker copies the stream"),
                Request::RunScan(scan) => match ids.iter().position(|id| *id == scan.query) {
                    Some(position) => requests[position].push(sent),
                    None => assert!(!scan.priority.is_protected(), "a window is refreshed in the background"),
                },
                _ => {}
            }
        }
        (requests, runs)
    }

    /// The holders of the shard that has the tenant's rows.
    fn holders(&self) -> Vec<&Machine> {
        let (catalog, table) = (self.cluster.ledger.catalog(), self.cluster.table());
        let live = table.live().expect("the table has live shards");
        let shard = live.sharding.shard_of(&Value::String("1".into())).expect("tenants are strings");
        let holds =
            |it: &&Machine| live.holders[shard.0 as usize].iter().any(|h| catalog.nodes[&h.node].name == it.name);
        self.cluster.machines.iter().filter(holds).collect()
    }

    /// Opens the tenant's panel again and again for three seals' time. Fails unless the shards alone seal meanwhile, and each
    /// opening reads its newest rows from one shard.
    async fn expect_openings_without_ingesters(&self, when: &str) {
        let seals = || {
            ["ops: seals", "ops: seals by shard"]
                .map(|it| self.cluster.world.tally.lock().get(it).copied().unwrap_or(0))
        };
        let (before, mut ids) = (seals(), Vec::new());
        let opening = async {
            while seals()[1] < before[1] + 3 && ids.len() < 100 {
                ids.push(self.ask(OF_TENANT, self.from, false).await.0);
            }
        };
        let (mut shards, mut live_reads) = (BTreeSet::new(), 0);
        for sent in self.cluster.wiretap.record(opening).await {
            let Request::RunScan(scan) = &sent.request else { continue };
            for piece in scan.pieces.iter().filter(|_| ids.contains(&scan.query)) {
                assert!(!matches!(piece, Piece::Tail(_)), "{when}, {} was asked", sent.to);
                if let Piece::Live(piece) = piece {
                    shards.insert(piece.shard);
                    live_reads += 1;
                }
            }
        }
        assert_eq!(seals(), [before[0], before[1] + 3], "the seals of ingesters and of shards {when}");
        assert!(shards.len() == 1 && 2 * live_reads > ids.len(), "{when}, {live_reads} reads of {shards:?}");
    }

    /// Whether some of so many refreshes of the tenant's panel have read tails.
    async fn reads_tails(&self, refreshes: usize) -> bool {
        self.requests(OF_TENANT, refreshes).await.iter().flatten().any(|sent| !is_live(sent))
    }
}

fn is_live(sent: &Sent) -> bool {
    matches!(&sent.request, Request::RunScan(scan) if scan.pieces.iter().all(|it| matches!(it, Piece::Live(_))))
}

fn ticks(sent: &Sent) -> impl Iterator<Item = &TickRange> {
    let pieces = if let Request::RunScan(scan) = &sent.request { &scan.pieces[..] } else { &[] };
    pieces.iter().filter_map(|piece| if let Piece::Live(piece) = piece { Some(&piece.ticks) } else { None })
}

/// A tenant's refresh makes at most one request, for one shard, and any other at most one for each holder. That holds with
/// late events in all parts of the window, and under a row filter. Only a refresh that begins again on a newer version may do so
/// twice, and at most one in ten does. It then asks only for the ticks that this version has added.
pub fn a_refresh_asks_one_node(seed: u64) {
    let adjust = |drawn| Scenario { has_tenants: seed.is_multiple_of(2), ..busy(drawn) };
    run_script(seed, adjust, |cluster| async move {
        let watched = Watched::start(cluster, 5, 0.2).await;
        let (of_tenant, runs) = watched.requests_and_runs(OF_TENANT, 40).await;
        for (requests, runs) in of_tenant.iter().zip(&runs) {
            let sent: Vec<_> = requests.iter().map(|sent| (&sent.to, is_live(sent))).collect();
            assert!(requests.len() <= *runs && requests.iter().all(is_live), "seed {seed}: {sent:?} in {runs} runs");
            if let [first, second] = &requests[..] {
                let (read_to, then_from) =
                    (ticks(first).map(|it| it.end).max(), ticks(second).map(|it| it.start).min());
                assert!(read_to <= then_from, "seed {seed}: ticks from {then_from:?} are read twice");
            }
        }
        assert!(of_tenant.iter().flatten().count() >= 10, "too few refreshes have had new rows");
        let shard = |piece: &Piece| if let Piece::Live(piece) = piece { Some(piece.shard) } else { None };
        let pieces = of_tenant.iter().flatten().flat_map(|sent| match &sent.request {
            Request::RunScan(scan) => &scan.pieces[..],
            _ => &[],
        });
        assert_eq!(pieces.map(shard).collect::<BTreeSet<_>>().len(), 1);
        let (of_all, runs_of_all) = watched.requests_and_runs(OF_ALL, 40).await;
        for (requests, runs) in of_all.iter().zip(&runs_of_all) {
            let to_same_node = |sent: &Sent| requests.iter().filter(|it| it.to == sent.to).count();
            assert!(requests.iter().all(|sent| to_same_node(sent) <= *runs && is_live(sent)), "seed {seed}");
        }
        let begun_again = runs.iter().chain(&runs_of_all).filter(|runs| **runs > 1).count();
        assert!(begun_again <= 8, "seed {seed}: {begun_again} of 80 refreshes have begun again");
    });
}

/// An opening whose guess has missed keeps what it has read, so on the newer version it reads no file and no tail.
pub fn a_missed_guess_reads_nothing_twice(seed: u64) {
    let adjust = |drawn| Scenario { polls: Some(true), checkpoint_interval: Some(ms(70)), ..busy(drawn) };
    run_script(seed, adjust, |cluster| async move {
        let (watched, mut missed) = (Watched::start(cluster, 2, 0.2).await, 0);
        for days in 10..110 {
            let (_, explained) = watched.refresh_from(OF_TENANT, watched.from - days * 2 * DAY).await;
            if explained.iter().any(|line| line == BEGUN_AGAIN) {
                assert!(explained.iter().any(|line| line == "raw: 0 files, 0 tails"), "seed {seed}: {explained:?}");
                missed += 1;
            }
        }
        assert!(missed > 0, "seed {seed}: no guess has missed");
    });
}

/// A window whose start is another millisecond in each refresh reads old time once for its margin, and then only live shards.
pub fn an_unrounded_refresh_asks_one_node(seed: u64) {
    run_script(seed, busy, |cluster| async move {
        let (watched, mut from_files) = (Watched::start(cluster.clone(), 5, 0.2).await, Vec::new());
        for _ in 0..60 {
            let (_, explained) = watched.refresh_from(OF_TENANT, cluster.world.now() - 50 * MINUTE).await;
            from_files.extend(Some(explained).filter(|it| !it.iter().any(|line| line == "raw: 0 files, 0 tails")));
        }
        // Each of two brokers opens the window and reads its margin, and may read once more for the next anchor.
        assert!(
            from_files.len() <= 2 * 3,
            "seed {seed}: too many of 60 refreshes have read files or tails: {from_files:#?}"
        );
    });
}

/// Where cells of milliseconds would be too many, an unrounded refresh reads of old time only what is before its first whole cell.
pub fn a_dense_start_reads_only_its_head(seed: u64) {
    let adjust = |drawn| Scenario { margin_cells: Some(16), ..busy(drawn) };
    run_script(seed, adjust, |cluster| async move {
        let (watched, mut heads, mut longer) = (Watched::start(cluster.clone(), 12, 0.9).await, 0, 0);
        for nth in 0..60 {
            // The start moves eight times as fast as the clock, and now and then goes back as an overtaken query's does.
            let from = watched.from + 5 * MINUTE + nth * 7_001 - Millis::from(nth % 7 == 6) * 9_000;
            let refreshing = async { _ = watched.refresh_from(OF_TENANT, from).await };
            let sent = cluster.wiretap.record(refreshing).await;
            let scans =
                sent.iter().filter_map(|it| if let Request::RunScan(it) = &it.request { Some(it) } else { None });
            let pieces = Vec::from_iter(scans.filter(|it| it.priority.is_protected()).flat_map(|it| &it.pieces));
            let is_head = |piece: &&Piece| {
                let time = match piece {
                    Piece::File(piece) => &piece.intervals,
                    Piece::Tail(piece) => &piece.intervals,
                    Piece::Live(piece) => &piece.intervals,
                    Piece::Keys(piece) => &piece.intervals,
                };
                // A summary's piece names its whole minute, if its file has no rows there before the start.
                baton_types::Grain::every(MINUTE).bucket(from).covers(time.hull())
            };
            heads += u32::from(pieces.iter().any(is_head));
            longer += u32::from(pieces.iter().any(|it| !is_head(it) && !matches!(it, Piece::Live(_))));
            // At first live shards have all the table's rows, and later they do not.
            sleep(ms(500)).await;
        }
        // Each of two brokers opens the window, and reads it again for an anchor and for each of three margins.
        assert!(heads >= 40 && longer <= 2 * 5, "seed {seed}: {heads} refreshes have read a head, and {longer} more");
    });
}

/// Viewers of one panel with different spans share what a holder has read of its merged runs. Each gets its own share of the late events.
pub fn viewers_share_the_partials_of_runs(seed: u64) {
    let adjust = |drawn| Scenario {
        checkpoint_interval: Some(ms(1_000)),
        live_retention: Some(ms(300_000)),
        live_shard_rate: Some(1_000_000),
        ..busy(drawn)
    };
    run_script(seed, adjust, |cluster| async move {
        let watched = Watched::start(cluster.clone(), 3, 0.0).await;
        sleep(ms(70_000)).await;
        let (from, mut read) = (cluster.world.now() - 90_000, Vec::new());
        for (viewer, cache) in (0..).zip([true, true, true, false]) {
            let (_, explained) = watched.ask(OF_TENANT, from - viewer, cache).await;
            assert!(explained.iter().any(|line| line == "raw: 0 files, 0 tails"), "seed {seed}: {explained:?}");
            read.extend(
                explained.iter().find_map(|it| it.strip_prefix("read: ")?.split_once(' ')?.0.parse::<u64>().ok()),
            );
        }
        assert!(read[2] * 2 < read[3], "seed {seed}: the viewers have read {read:?} rows");
    });
    run_script(seed, adjust, |cluster| async move {
        let watched = Watched::start(cluster, 3, 0.3).await;
        for _ in 0..6 {
            sleep(ms(10_000)).await;
            for viewer in 0..8 {
                watched.refresh_from(OF_TENANT, watched.from + 20 * MINUTE - viewer * 11 * MINUTE).await;
            }
        }
    });
}

/// The bytes of a refresh's request and reply do not grow with the stream, and no other rows reach a broker.
pub fn a_broker_receives_no_stream(seed: u64) {
    let bytes_at = |events| {
        run_script(seed, busy, |cluster| async move {
            let requests = Watched::start(cluster, events, 0.0).await.requests(OF_TENANT, 30).await;
            requests.iter().flatten().map(|sent| sent.bytes + sent.reply_bytes).max().expect("some ask a node")
        })
    };
    let (thin, thick) = (bytes_at(2), bytes_at(20));
    assert!(thick * 10 <= thin * 11, "{thin} bytes have become {thick}");
}

/// Every answer is right and in time. While one holder is left, no ingester is asked.
pub fn holders_fail(seed: u64) {
    run_script(seed, busy, |cluster| async move {
        let watched = Watched::start(cluster.clone(), 5, 0.05).await;
        let ([first, second], world) =
            (<[_; 2]>::try_from(watched.holders()).ok().expect("there are two"), &cluster.world);
        for holder in [first, second] {
            holder.process().pause(ms(800));
            assert!(!watched.reads_tails(15).await, "{} was paused", holder.name);
        }

        // Neither gets a push. Once the way is open again, they fetch what they have missed.
        let ingesters = || cluster.with_role(Role::Ingester).map(|it| it.name);
        world.cuts.lock().extend(ingesters().flat_map(|it| [(it, first.name), (it, second.name)]));
        // Ticks wait so long for a holder before they do without.
        sleep(ms(3_000)).await;
        assert!(watched.reads_tails(6).await, "a holder has answered for slices that it never got");
        let is_fetch = |sent: &Sent| matches!(sent.request, Request::FetchSlice(_)) && sent.reply_bytes > 100;
        let mending = async {
            sleep(ms(1_200)).await;
            world.cuts.lock().clear();
            sleep(ms(3_000)).await;
        };
        assert!(cluster.wiretap.record(mending).await.iter().any(is_fetch));

        let faults: [&(dyn Fn(&Machine) + Sync); 2] = [&|it| it.process().pause(ms(3_000)), &|it| it.process().kill()];
        for fault in faults {
            watched.holders().into_iter().for_each(fault);
            watched.requests(OF_ALL, 3).await;
            watched.requests(OF_TENANT, 60).await;
            assert!(!watched.reads_tails(10).await, "the holders are not used again");
        }
    });
}

/// While both holders hear late of the newest ticks, refreshes wait for them and ask no ingester.
pub fn refreshes_wait_for_late_holders(seed: u64) {
    run_script(seed, busy, |cluster| async move {
        let (watched, mut patient) = (Watched::start(cluster.clone(), 5, 0.05).await, 0);
        let coordinator = cluster.with_role(Role::Coordinator).next().expect("there is one").name;
        for _ in 0..25 {
            // The refresh begins after 350 ms, and what has been held up goes on after 400.
            let delaying = async {
                sleep(ms(200)).await;
                cluster.world.cuts.lock().extend(watched.holders().iter().map(|it| (coordinator, it.name)));
                sleep(ms(350)).await;
                cluster.world.cuts.lock().clear();
            };
            let (requests, ()) = tokio::join!(biased; watched.requests(OF_TENANT, 1), delaying);
            for sent in requests.iter().flatten() {
                assert!(is_live(sent), "seed {seed}: {} was asked", sent.to);
                patient += u32::from(matches!(&sent.request, Request::RunScan(it) if it.live_patience.is_some()));
            }
            sleep(ms(730)).await;
        }
        assert!(patient > 0, "seed {seed}: no refresh has had to wait");
    });
}

/// With late events, a tenant's first opening asks no ingester. That comes back by itself after whatever keeps the shards from
/// sealing, and every answer meanwhile is right.
pub fn shards_seal_themselves(seed: u64) {
    run_script(
        seed,
        |drawn| Scenario { live_shard_rate: Some(1), ..busy(drawn) },
        |cluster| async move {
            let watched = Watched::start(cluster.clone(), 5, 0.2).await;
            let change = async |op| cluster.propose(Op::Table(cluster.table().id, op)).await.expect("nothing fails");
            let recover = async || {
                for _ in 0..60 {
                    watched.ask(OF_TENANT, watched.from, false).await;
                }
            };
            watched.expect_openings_without_ingesters("at first").await;

            watched.holders().into_iter().for_each(|holder| holder.process().kill());
            sleep(ms(10_000)).await;
            recover().await;
            watched.expect_openings_without_ingesters("after both holders have restarted").await;

            // Both changes reach the time of the late events, and neither hides a row.
            let (load, late) =
                (LoadId(seed), Interval::new(watched.from / HOUR * HOUR, (watched.from / HOUR + 2) * HOUR));
            let nobody = Filter::In(crate::clients::queries::column("key"), vec![Value::String("nobody".into())]);
            change(TableOp::Delete { interval: late, filter: nobody, probe: None }).await;
            recover().await;
            watched.expect_openings_without_ingesters("after a deletion").await;

            change(TableOp::BeginLoad { load, replace: Some(late) }).await;
            let keep_open = async {
                loop {
                    sleep(ms(2_000)).await;
                    change(TableOp::Stage { load, files: Vec::new() }).await;
                }
            };
            let meanwhile = async {
                recover().await;
                watched.expect_openings_without_ingesters("during a replacement").await;
            };
            tokio::select! {
                biased;
                () = meanwhile => {}
                () = keep_open => {}
            }
        },
    );
}

//! Asks more of a cluster than its nodes or its deep storage can do, and makes single nodes sick. Each script panics if Baton fails. See
//! journal/overload-and-sick-nodes.md.

use crate::{
    clients::{
        TABLE, admin,
        events::Row,
        queries::{self, Shape, key_is},
    },
    cluster::{Cluster, DEEP, Machine},
    run_script,
    scenario::Scenario,
    world::ms,
};
use baton_broker::QueryOptions;
use baton_catalog::{Op, Role, TableOp};
use baton_types::{
    Interval, Millis, NodeId, Offset, Partition, QueryError, QueryId, TableSpec,
    scan::{Filter, Scan},
    time::{DAY, HOUR, MINUTE},
};
use baton_wire::Request;
use futures::future::join_all;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const PARTITIONS: u32 = 6;
/// A node's time for one scan.
const SCAN_TIME: Duration = ms(12);
/// Deep storage's time for one request. Ingestion and its jobs need about a third of that.
const STORE_TIME: Duration = ms(15);

fn steady(drawn: Scenario) -> Scenario {
    let nodes = Scenario { coordinators: 1, servers: 4, ingesters: 3, brokers: 2, polls: Some(true), ..drawn };
    let table = Scenario { kafka: true, partitions: PARTITIONS, chunk: MINUTE, ..nodes };
    Scenario {
        gentle: true,
        checkpoint_interval: Some(ms(1_000)),
        keeps_old_rows: true,
        garbage_grace: ms(20_000),
        ..table
    }
}

/// What became of some queries.
#[derive(Debug, Default)]
struct Outcomes {
    /// How long each took, shortest first.
    answered: Vec<Duration>,
    refused: Vec<Duration>,
    failed: usize,
}

impl Outcomes {
    fn within(&self, limit: Duration) -> u32 {
        self.answered.partition_point(|took| *took <= limit) as u32
    }

    fn summary(&self) -> String {
        let at = |times: &[Duration], percent: usize| times.get(times.len() * percent / 100).copied();
        let describe =
            |times: &[Duration]| format!("{} (median {:?}, p99 {:?})", times.len(), at(times, 50), at(times, 99));
        format!("answered {}, refused {}, failed {}", describe(&self.answered), describe(&self.refused), self.failed)
    }
}

/// An event, with where and when it was logged.
type Event = (Partition, Offset, Row, Instant);

/// A cluster that ingests a stream, and has files on all its servers.
struct Loaded {
    cluster: Arc<Cluster>,
    sent: Arc<Mutex<Vec<Event>>>,
}

impl Loaded {
    async fn start(cluster: Arc<Cluster>) -> Self {
        cluster.start();
        admin::create_table(&cluster).await;
        let spec = TableSpec { retention: None, ..TableSpec::clone(&cluster.table().spec) };
        cluster.propose(Op::Table(cluster.table().id, TableOp::Update(spec.into()))).await.expect("nothing fails");
        let loaded = Self { cluster: cluster.clone(), sent: Arc::default() };
        let sent = loaded.sent.clone();
        loaded.cluster.world.start(async move {
            let world = &cluster.world;
            for number in 0.. {
                let is_history = number < 1_500;
                let age = if is_history { world.dice.below(20 * MINUTE as u64) as Millis } else { 0 };
                let (row, partition) = (cluster.row(world.now() - age, 0), Partition(number % PARTITIONS));
                let offset = cluster.kafka.append(partition, row.json(), 0).0;
                sent.lock().push((partition, offset, row, Instant::now()));
                sleep(ms(if is_history { 2 } else { 50 })).await;
            }
        });
        sleep(ms(60_000)).await;
        loaded
    }

    fn data_nodes(&self) -> impl Iterator<Item = &Machine> {
        self.cluster.with_role(Role::Server).chain(self.cluster.with_role(Role::Ingester))
    }

    /// Gives the nodes and the store their limits. Returns how many queries they then answer in a second, for a few clients who wait.
    async fn limit_capacity(&self) -> u32 {
        let capacities = &self.cluster.world.capacities;
        self.data_nodes().for_each(|node| capacities.limit(node.name, SCAN_TIME));
        capacities.limit(DEEP, STORE_TIME);
        let answered_within = async |seconds: u32| {
            let end = Instant::now() + ms(1_000) * seconds;
            let client = async |number| {
                let mut answered = 0;
                while Instant::now() < end {
                    answered += u32::from(self.ask(number, None).await.1.is_ok());
                }
                answered
            };
            join_all((0..20).map(client)).await.into_iter().sum::<u32>()
        };
        // Brokers first learn what the load is like.
        answered_within(8).await;
        answered_within(4).await / 4
    }

    fn leaders(&self) -> Vec<Option<NodeId>> {
        self.cluster.table().tails.iter().map(|tail| tail.leader).collect()
    }

    /// The age of the oldest event that has not been saved.
    fn lag(&self) -> Duration {
        let (table, sent) = (self.cluster.table(), self.sent.lock());
        let unsaved = sent.iter().find(|(partition, offset, ..)| *offset >= table.tails[partition.0 as usize].saved);
        unsaved.map_or(Duration::ZERO, |(.., at)| at.elapsed())
    }

    /// The greatest [`Self::lag`] within so many seconds.
    async fn worst_lag(&self, seconds: u32) -> Duration {
        let mut worst = Duration::ZERO;
        for _ in 0..4 * seconds {
            sleep(ms(250)).await;
            worst = worst.max(self.lag());
        }
        worst
    }

    /// Asks one of so many cached `panels`, or with none a query that reads everything. Checks its answer.
    async fn ask(&self, number: u32, panels: Option<u32>) -> (Duration, Result<(), QueryError>) {
        let (world, began) = (&self.cluster.world, Instant::now());
        let from = world.origin - 3 * HOUR - Millis::from(panels.map_or(0, |panels| number % panels)) * DAY;
        let window = Interval::new(from, world.origin + DAY);
        let (cache, user) = (panels.is_some(), u64::from(number % 50));
        let options =
            QueryOptions { cache, user, timeout: ms(10_000), ..QueryOptions::new(QueryId(world.dice.word())) };
        // No row has such a key. Scans that differ are spread over the holders.
        let filter = Filter::Not(key_is(i64::from(100 + number % 20)).into());
        let scan = Shape::Totals.table_scan(Scan { filter, ..Shape::Totals.scan() }, window);
        let answer = self.cluster.on_broker(|broker| queries::run(broker, scan, (None, None), options)).await;
        let checked = answer.expect("no broker dies").map(|answer| {
            let (table, sent) = (answer.as_of.catalog.table(TABLE).expect("it was queried"), self.sent.lock());
            let saved = sent.iter().filter(|(partition, offset, ..)| *offset < table.tails[partition.0 as usize].saved);
            assert_eq!(answer.value.0, Shape::Totals.expected(saved.map(|it| it.2)));
        });
        (began.elapsed(), checked)
    }

    /// Sends queries evenly, and does not wait for one before the next.
    async fn send(&self, per_second: u32, seconds: u32, panels: Option<u32>) -> Outcomes {
        let send = async |number: u32| {
            sleep(ms(1_000) * number / per_second).await;
            self.ask(number, panels).await
        };
        let mut outcomes = Outcomes::default();
        for (took, outcome) in join_all((0..per_second * seconds).map(send)).await {
            match outcome {
                Ok(()) => outcomes.answered.push(took),
                Err(QueryError::Overloaded(_)) => outcomes.refused.push(took),
                Err(_) => outcomes.failed += 1,
            }
        }
        outcomes.answered.sort();
        outcomes.refused.sort();
        outcomes
    }
}

/// At twice the capacity, nearly all of it is answered in time and the rest refused. It is measured only to within a tenth.
/// No query reads deep storage, events are
/// saved as ever, no partition moves, and all is well at once afterwards.
pub fn twice_the_capacity(seed: u64) {
    const SECONDS: u32 = 20;
    run_script(seed, steady, |cluster| async move {
        let loaded = Loaded::start(cluster.clone()).await;
        let capacity = loaded.limit_capacity().await;
        let (leaders, mut seen) = (loaded.leaders(), None);
        let overload = async {
            // The first seconds of an overload cannot be told from a burst, so their queries wait.
            let lasting = async {
                sleep(ms(5_000)).await;
                loaded.send(2 * capacity, SECONDS, None).await
            };
            seen =
                Some(tokio::join!(biased; loaded.send(2 * capacity, 5, None), lasting, loaded.worst_lag(SECONDS + 5)));
        };
        let sent = cluster.wiretap.record(overload).await;
        let (onset, lasting, lag) = seen.expect("it has ended");
        let scans =
            sent.iter().filter_map(|sent| if let Request::RunScan(it) = &sent.request { Some(it) } else { None });
        let read_throughs = scans.clone().filter(|scan| scan.read_through).count();
        let after = loaded.send(capacity / 2, 4, None).await;
        let seen = format!(
            "seed {seed}, {capacity} a second: at first {}; then {}; {read_throughs} of {} scans read through; lag {lag:?}; afterwards {}",
            onset.summary(),
            lasting.summary(),
            scans.count(),
            after.summary()
        );
        println!("{seen}");
        assert_eq!((read_throughs, onset.failed, lasting.failed), (0, 0, 0), "{seen}");
        assert!(lasting.within(ms(1_000)) >= capacity * SECONDS * 8 / 10, "{seen}");
        assert!(lasting.refused.get(lasting.refused.len() * 9 / 10).is_some_and(|took| *took <= ms(50)), "{seen}");
        assert!(lag <= ms(3_000) && loaded.leaders() == leaders, "{seen}");
        assert_eq!(after.within(ms(1_000)), 4 * (capacity / 2), "{seen}");
    });
}

/// Refreshes that need a fifth of the capacity are all answered, beside dearer queries that want twice all of it.
pub fn dear_queries_leave_room_for_refreshes(seed: u64) {
    const PANELS: Option<u32> = Some(20);
    run_script(seed, steady, |cluster| async move {
        let loaded = Loaded::start(cluster).await;
        loaded.send(100, 3, PANELS).await;
        let capacity = loaded.limit_capacity().await;
        let refreshes = async {
            sleep(ms(3_000)).await;
            loaded.send(capacity / 5, 12, PANELS).await
        };
        let (refreshes, dear) = tokio::join!(biased; refreshes, loaded.send(2 * capacity, 15, None));
        let seen =
            format!("seed {seed}, {capacity} a second: refreshes {}; others {}", refreshes.summary(), dear.summary());
        println!("{seen}");
        assert_eq!(refreshes.within(ms(400)), 12 * (capacity / 5), "{seen}");
        assert!(dear.failed == 0 && dear.answered.len() as u32 >= 15 * capacity * 6 / 10, "{seen}");
    });
}

/// What befalls a part of the data nodes.
#[derive(Clone, Copy, Debug)]
pub enum Mishap {
    /// Each server in turn takes twenty times as long for a moment, as when an analyst's query has its core.
    Hiccups,
    /// A server and an ingester can reach nobody, and nobody them.
    ZoneCut,
}

/// No query fails, although nodes refuse scans once they have a queue. Refreshes and dear queries each come at 45% of the rate
/// that all nodes can hold of the latter. Hiccups take a third of the nodes' time, so there 35% is about 80% of what remains.
pub fn a_part_of_the_nodes_fails_under_load(seed: u64, mishap: Mishap) {
    const PANELS: Option<u32> = Some(20);
    run_script(seed, steady, move |cluster| async move {
        let (loaded, world) = (Loaded::start(cluster.clone()).await, &cluster.world);
        loaded.send(100, 3, PANELS).await;
        let capacity = loaded.limit_capacity().await;
        world.capacities.refuse_at(8);
        let servers: Vec<_> = cluster.with_role(Role::Server).map(|it| it.name).collect();
        let suffer = async {
            sleep(ms(2_000)).await;
            match mishap {
                Mishap::Hiccups => {
                    for server in servers.iter().cycle().take(8) {
                        world.capacities.slow_down(server, 20 * SCAN_TIME);
                        sleep(ms(500)).await;
                        world.capacities.slow_down(server, SCAN_TIME);
                        sleep(ms(1_000)).await;
                    }
                }
                Mishap::ZoneCut => {
                    let ingester = cluster.with_role(Role::Ingester).nth(seed as usize % 3).expect("there are three");
                    let all = || cluster.machines.iter().map(|it| it.name).chain([DEEP]);
                    for cut in [servers[seed as usize % 4], ingester.name] {
                        world.cuts.lock().extend(all().flat_map(|other| [(cut, other), (other, cut)]));
                    }
                    sleep(ms(12_000)).await;
                    world.cuts.lock().clear();
                }
            }
        };
        let percent = if matches!(mishap, Mishap::Hiccups) { 35 } else { 45 };
        let (rate, seconds) = (capacity * percent / 100, 20);
        let ((), refreshes, dear) =
            tokio::join!(biased; suffer, loaded.send(rate, seconds, PANELS), loaded.send(rate, seconds, None));
        let seen = format!(
            "seed {seed}, {mishap:?}, {capacity} a second: refreshes {}; others {}",
            refreshes.summary(),
            dear.summary()
        );
        println!("{seen}");
        assert_eq!([&refreshes, &dear].map(|it| it.answered.len() as u32), [rate * seconds; 2], "{seen}");
    });
}

/// While deep storage is too slow for everybody, no partition changes its leader.
pub fn a_slow_store_moves_no_partition(seed: u64) {
    run_script(seed, steady, |cluster| async move {
        let loaded = Loaded::start(cluster.clone()).await;
        let leaders = loaded.leaders();
        for time in [400, 1_500, 4_000] {
            cluster.world.capacities.limit(DEEP, ms(time));
            for _ in 0..200 {
                sleep(ms(200)).await;
                assert_eq!(loaded.leaders(), leaders, "seed {seed}: with {time} ms for a request");
            }
        }
        cluster.world.capacities.lift(DEEP);
        sleep(ms(30_000)).await;
        assert!(loaded.worst_lag(5).await <= ms(3_000), "seed {seed}");
    });
}

/// An ingester that goes on saving, but only a third of what arrives, loses its partitions.
pub fn an_ingester_falls_behind(seed: u64) {
    run_script(seed, steady, |cluster| async move {
        let loaded = Loaded::start(cluster.clone()).await;
        let ingester = cluster.with_role(Role::Ingester).nth(seed as usize % 3).expect("there are three");
        *cluster.world.narrow_reader.lock() = Some((ingester.name, ms(900)));
        let (at_first, mut late_seconds) = (loaded.worst_lag(20).await, 0);
        for _ in 0..200 {
            late_seconds += u32::from(loaded.worst_lag(1).await > ms(3_000));
        }
        println!("seed {seed}: events were up to {at_first:?} late, and then late in {late_seconds} of 200 seconds");
        assert!(at_first <= ms(10_000) && late_seconds <= 25, "seed {seed}: {at_first:?}, {late_seconds}");
    });
}

#[derive(Clone, Copy, Debug)]
pub enum Illness {
    /// It runs for a fifth of the time.
    Starved,
    /// It reaches no server or ingester.
    CutOff,
}

/// A sick broker stands back within seconds, is named in the status, and returns once it is well. If both are sick, neither does.
pub fn a_broker_falls_ill(seed: u64, illness: Illness) {
    run_script(seed, steady, move |cluster| async move {
        let (loaded, world) = (Loaded::start(cluster.clone()).await, &cluster.world);
        let brokers: Vec<_> = cluster.with_role(Role::Broker).collect();
        let ready = || brokers.iter().map(|it| it.broker().expect("it runs").is_ready()).collect::<Vec<_>>();
        // Returns which brokers were ready in each tenth of a second.
        let suffer = async |sick: &[&Machine], seconds: u32| {
            let watch = async {
                let mut seen = Vec::new();
                for _ in 0..10 * seconds {
                    for broker in sick {
                        match illness {
                            Illness::Starved => broker.process().pause(world.dice.duration(70, 90)),
                            Illness::CutOff => {
                                world.cuts.lock().extend(loaded.data_nodes().map(|it| (broker.name, it.name)))
                            }
                        }
                    }
                    sleep(world.dice.duration(92, 108)).await;
                    seen.push(ready());
                }
                world.cuts.lock().clear();
                let status = brokers[1].broker().expect("it runs").status().await.expect("a coordinator leads");
                let named: Vec<_> =
                    status.nodes.into_iter().filter(|it| it.problem.is_some()).map(|it| it.node.name).collect();
                (seen, named)
            };
            tokio::join!(biased; watch, loaded.send(40, seconds, Some(2))).0
        };
        let (seen, named) = suffer(&brokers[..1], 30).await;
        let stood_back_after = seen.iter().position(|ready| !ready[0]);
        println!("seed {seed}, {illness:?}: it stood back after {stood_back_after:?} tenths of a second");
        assert!(seen[80..].iter().all(|ready| *ready == [false, true]), "seed {seed}: {stood_back_after:?}");
        assert_eq!(named, [brokers[0].name], "seed {seed}");
        assert_eq!(suffer(&[], 8).await.0.last(), Some(&vec![true; 2]), "seed {seed}");

        let (seen, _) = suffer(&brokers, 20).await;
        assert!(seen.iter().all(|ready| ready.contains(&true)), "seed {seed}");
        assert!(seen[100..].iter().all(|ready| *ready == [true; 2]), "seed {seed}");
    });
}

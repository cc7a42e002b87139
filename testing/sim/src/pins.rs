//! What a pin costs, and the partitions in which a quorum's rules matter. testing/models/pin.pml numbers those rules.

use crate::{
    clients::{admin, events, queries::Shape},
    cluster::{Cluster, Machine},
    outages::SEQUENCE,
    run_script,
    scenario::Scenario,
    world::{Latency, ms},
};
use baton_broker::{Broker, QueryOptions};
use baton_catalog::{Op, Role};
use baton_types::{Interval, QueryId, Snapshot, Version, time::DAY};
use futures::future::join_all;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

/// A script's client gives up after this long.
const PATIENCE: Duration = ms(300);

fn with_quorum(drawn: Scenario) -> Scenario {
    let (gentle, polls, kafka) = (true, Some(true), true);
    Scenario { gentle, polls, kafka, coordinators: 3, ingesters: 1, partitions: 1, stray: 0.0, ..drawn }
}

async fn until(is_so: impl Fn() -> bool) {
    timeout(ms(60_000), async {
        while !is_so() {
            sleep(ms(1)).await;
        }
    })
    .await
    .expect("the script's case comes about");
}

async fn start(cluster: &Arc<Cluster>) {
    cluster.start();
    admin::create_table(cluster).await;
    sleep(ms(5_000)).await;
}

/// The leader, and the other coordinators.
fn coordinators(cluster: &Cluster) -> (&Machine, Vec<&Machine>) {
    let leader = cluster.ledger.catalog().leader.clone().expect("one has been elected");
    let (leader, others): (Vec<_>, _) = cluster.with_role(Role::Coordinator).partition(|it| it.name == leader);
    (leader[0], others)
}

fn brokers(cluster: &Cluster) -> [&Machine; 2] {
    [0, 1].map(|nth| cluster.with_role(Role::Broker).nth(nth).expect("there are two"))
}

async fn on<T: Send + 'static, F>(machine: &Machine, work: impl FnOnce(Arc<Broker>) -> F) -> Option<T>
where
    F: Future<Output = Option<T>> + Send + 'static,
{
    machine.process().run(work(machine.broker()?)).await?
}

/// The version of an answer.
async fn ask(broker: &Machine) -> Option<Version> {
    let options = QueryOptions { timeout: PATIENCE, ..QueryOptions::new(QueryId(0)) };
    on(broker, |it| async move { Some(it.query(options, |_| async { Ok(()) }).await.ok()?.as_of.catalog.version) })
        .await
}

/// The version of a change that has been acknowledged.
async fn change(broker: &Machine) -> Option<Version> {
    on(broker, |broker| async move {
        let node = broker.newest().node(broker.name())?.0;
        timeout(PATIENCE, broker.propose(Op::Drain { node, draining: false })).await.ok()?.ok()
    })
    .await
}

/// Cuts these nodes off from the sequence and from the other brokers and coordinators.
fn isolate(cluster: &Cluster, island: &[&Machine]) {
    let replicas = cluster.machines.iter().filter(|it| it.role.has_replica()).map(|it| it.name);
    for far in replicas.filter(|name| island.iter().all(|it| it.name != *name)).chain([SEQUENCE]) {
        cluster.world.cuts.lock().extend(island.iter().flat_map(|near| [(near.name, far), (far, near.name)]));
    }
}

/// How many of [`Self::OF`] requests of each kind have succeeded.
#[derive(Debug, Default, PartialEq)]
pub struct Served {
    pub changes: u32,
    pub queries_beside_the_changes: u32,
    pub queries_of_the_other_broker: u32,
}

impl Served {
    pub const OF: u32 = 30;
    pub const ALL: Self = Self::new(Self::OF, Self::OF, Self::OF);

    pub const fn new(changes: u32, queries_beside_the_changes: u32, queries_of_the_other_broker: u32) -> Self {
        Self { changes, queries_beside_the_changes, queries_of_the_other_broker }
    }
}

/// Makes changes and queries through the second broker, and panics if the first then answers from an earlier version.
async fn take_turns(cluster: &Cluster) -> Served {
    let ([first, second], mut served, mut exposed) = (brokers(cluster), Served::default(), None);
    for _ in 0..Served::OF {
        let (changed, beside) = (change(second).await, ask(second).await);
        exposed = exposed.max(changed).max(beside);
        let other = ask(first).await;
        assert!(other.is_none() || other >= exposed, "an answer of version {other:?} has followed {exposed:?}");
        served.changes += u32::from(changed.is_some());
        served.queries_beside_the_changes += u32::from(beside.is_some());
        served.queries_of_the_other_broker += u32::from(other.is_some());
    }
    served
}

/// What the first broker is cut off from the sequence with.
#[derive(Clone, Copy, Debug)]
pub enum Island {
    /// Both standbys. The leader then has no majority (rules 13, 14, 16 to 18, and 22).
    Majority,
    /// One standby (rule 19).
    Minority,
    /// Everybody, but the leader's commits do not reach it, so each of its guesses is wrong (rule 23).
    Unannounced,
    /// Both standbys, once it has heard that their quorum is to end (rule 20).
    FormerQuorum,
    /// Both standbys, once it has heard that they are to be of the first quorum (rule 21).
    NextQuorum,
}

/// What is served during such a partition. Panics if an answer goes backwards, or if not all is served afterwards.
pub fn served_in_partition(seed: u64, island: Island) -> Served {
    run_script(seed, with_quorum, move |cluster| async move {
        let (world, [first, _]) = (&cluster.world, brokers(&cluster));
        let until_announced = async || {
            until(|| cluster.ledger.catalog().quorum(0).next.is_some()).await;
            until(|| first.broker().is_some_and(|it| it.newest().quorum(0).next.is_some())).await;
            // Its reply reaches the leader.
            sleep(ms(5)).await;
        };
        if let Island::NextQuorum = island {
            cluster.with_role(Role::Coordinator).skip(2).for_each(|it| it.process().pause(ms(8_000)));
            cluster.start();
            admin::create_table(&cluster).await;
            until_announced().await;
        } else {
            start(&cluster).await;
        }
        let (leader, standbys) = coordinators(&cluster);
        match island {
            Island::Majority | Island::NextQuorum => isolate(&cluster, &[first, standbys[0], standbys[1]]),
            Island::Minority => isolate(&cluster, &[first, standbys[0]]),
            Island::Unannounced => world.cuts.lock().extend([(first.name, SEQUENCE), (leader.name, first.name)]),
            Island::FormerQuorum => {
                world.cuts.lock().extend(standbys.iter().flat_map(|it| [(it.name, leader.name), (it.name, SEQUENCE)]));
                until_announced().await;
                isolate(&cluster, &[first, standbys[0], standbys[1]]);
            }
        }
        let served = take_turns(&cluster).await;
        world.cuts.lock().clear();
        sleep(ms(5_000)).await;
        assert_eq!(take_turns(&cluster).await, Served::ALL);
        served
    })
}

/// What is served just after the leader has committed, and has then stopped together with so many standbys.
pub fn served_without_coordinators(seed: u64, standbys: usize, has_sequence: bool) -> Served {
    run_script(seed, with_quorum, move |cluster| async move {
        start(&cluster).await;
        let ((leader, others), [_, second]) = (coordinators(&cluster), brokers(&cluster));
        let before = cluster.ledger.catalog().version;
        let stop = async {
            until(|| cluster.ledger.catalog().version > before).await;
            others[..standbys].iter().chain([&leader]).for_each(|it| it.process().pause(ms(600_000)));
            let replicas = cluster.machines.iter().filter(|it| it.role.has_replica() && !has_sequence);
            cluster.world.cuts.lock().extend(replicas.map(|it| (it.name, SEQUENCE)));
        };
        tokio::join!(biased; stop, change(second));
        take_turns(&cluster).await
    })
}

/// Both standbys and the first broker stop at once. Returns what is served before an operator forgets that broker, and after.
pub fn served_with_a_lost_majority_and_broker(seed: u64) -> [Served; 2] {
    run_script(seed, with_quorum, move |cluster| async move {
        start(&cluster).await;
        let ((_, standbys), [first, second]) = (coordinators(&cluster), brokers(&cluster));
        standbys.iter().chain([&first]).for_each(|it| it.process().pause(ms(600_000)));
        let [before, after] = [(); 2].map(|()| async {
            let mut served = Served::default();
            for _ in 0..Served::OF {
                served.changes += u32::from(change(second).await.is_some());
                served.queries_beside_the_changes += u32::from(ask(second).await.is_some());
            }
            served
        });
        let before = before.await;
        let status = on(second, |broker| async move { broker.status().await.ok() }).await.expect("the leader answers");
        assert!(status.problems.iter().any(|it| it.contains("baton node forget")), "{:?}", status.problems);
        let lost = cluster.ledger.catalog().node(first.name).expect("it has joined").0;
        on(second, |broker| async move { broker.propose(Op::Forget(lost)).await.ok() }).await.expect("it is forgotten");
        [before, after.await]
    })
}

/// A load of queries that each ask one node.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub brokers: usize,
    pub queries_per_s_and_broker: u64,
    pub commits_per_s: u64,
    pub latency: Latency,
    /// One node of this role, which no query is sent to, is so much further away each way.
    pub slow: Option<(Role, Duration)>,
}

/// What the queries of a [`Load`] have cost. The times are sorted.
#[derive(Debug, Default)]
pub struct Costs {
    pub query_times: Vec<Duration>,
    /// The times of their requests to the node.
    pub request_times: Vec<Duration>,
    /// How often a query has begun to read.
    pub runs: usize,
    /// The requests between brokers and coordinators that polls and commits have caused.
    pub pin_requests: u64,
    pub commits: u64,
}

/// How long a [`Load`] lasts.
const LOAD_MS: u64 = 5_000;

pub fn costs(seed: u64, load: Load) -> Costs {
    let Load { brokers, .. } = load;
    let adjust = |drawn| Scenario { brokers, ..with_quorum(drawn) };
    run_script(seed, adjust, move |cluster| async move {
        start(&cluster).await;
        let (world, tomorrow) = (&cluster.world, cluster.world.now() + DAY);
        let row = events::Row { key: 1, ..cluster.row(tomorrow, 0) };
        cluster.kafka.append(baton_types::Partition(0), row.json(), 0);
        sleep(ms(30_000)).await;
        *world.latency.lock() = Some(load.latency);
        let slow = load.slow.map(|(role, delay)| match role {
            Role::Coordinator => (coordinators(&cluster).1[0].name, delay),
            _ => (cluster.with_role(role).last().expect("there is one").name, delay),
        });
        *world.slow_node.lock() = slow;
        let asked = cluster.with_role(Role::Broker).filter(|it| slow.is_none_or(|(slow, _)| slow != it.name));
        let asked: Vec<_> = asked.collect();
        // A server's first read of the file waits for its disk, which is no round trip.
        let open = |broker| on(broker, |it| time_query(it, QueryId(world.dice.word()), Arc::default()));
        join_all(asked.iter().flat_map(|it| [*it; 16]).map(open)).await;
        let costs = Arc::new(Mutex::new(Costs::default()));
        let (requests, version) = (cluster.network.pin_requests(), cluster.ledger.catalog().version);
        let moments = |per_s| (0..per_s * LOAD_MS / 1_000).map(|_| ms(world.dice.below(LOAD_MS)));
        let query = async |broker, at| {
            sleep(at).await;
            let (id, costs) = (QueryId(world.dice.word()), costs.clone());
            on(broker, |broker| time_query(broker, id, costs)).await.expect("it is answered");
        };
        let queries = asked.iter().flat_map(|it| moments(load.queries_per_s_and_broker).map(|at| query(*it, at)));
        let changes = (0..load.commits_per_s * LOAD_MS / 1_000).map(async |nth| {
            sleep(ms(nth * 1_000 / load.commits_per_s)).await;
            change(asked[0]).await
        });
        tokio::join!(biased; join_all(queries), join_all(changes));
        let mut costs = std::mem::take(&mut *costs.lock());
        costs.query_times.sort();
        costs.request_times.sort();
        let commits = cluster.ledger.catalog().version.0 - version.0;
        Costs { pin_requests: cluster.network.pin_requests() - requests, commits, ..costs }
    })
}

async fn time_query(broker: Arc<Broker>, id: QueryId, costs: Arc<Mutex<Costs>>) -> Option<()> {
    let (began, scan) = (Instant::now(), &Shape::Totals.table_scan(Shape::Totals.scan(), Interval::ALL));
    let read = async |snapshot: Arc<dyn Snapshot>| {
        costs.lock().runs += 1;
        let began = Instant::now();
        snapshot.scan(scan).await.map(|_| began.elapsed())
    };
    let answer = broker.query(QueryOptions { cache: false, ..QueryOptions::new(id) }, read).await.ok()?;
    assert_eq!(answer.stats?.nodes, 1);
    let mut costs = costs.lock();
    costs.query_times.push(began.elapsed());
    costs.request_times.push(answer.value);
    Some(())
}

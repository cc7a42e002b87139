//! The door before a machine that does its work in order of arrival, in simulated time.

use super::*;
use baton_types::QueryId;
use futures::future::join_all;
use tokio::sync::Semaphore;

/// With [`CHEAP`] queries, the machine answers 4,000 a second.
const CORES: usize = 4;
const CHEAP: Work = Work::Refresh(ms(1));

#[derive(Clone, Copy)]
enum Work {
    Refresh(Duration),
    Miss(Duration),
    Read(Duration),
    /// A cheap refresh that also waits for other machines, which takes no core.
    Distant(Duration),
}

struct Machine {
    door: Door,
    broker: Semaphore,
    servers: Semaphore,
    catalog_is_back: Instant,
}

/// How long each answered query took, in order, and how many were refused.
struct Outcome(Vec<Duration>, usize);

impl Outcome {
    fn within(&self, limit: Duration) -> usize {
        self.0.iter().filter(|took| **took <= limit).count()
    }
}

impl Machine {
    fn start(catalog_outage: Duration) -> Arc<Self> {
        let [broker, servers] = [CORES; 2].map(Semaphore::new);
        let machine = Arc::new(Self {
            door: Door::new(CORES, Arc::default()),
            broker,
            servers,
            catalog_is_back: Instant::now() + catalog_outage,
        });
        let timed = machine.clone();
        tokio::spawn(async move { timed.door.keep_time().await });
        machine
    }

    async fn query(self: Arc<Self>, user: u64, work: Work, due: Instant) -> Result<Duration, QueryError> {
        async fn compute(cores: &Semaphore, time: Duration) -> Result<(), QueryError> {
            let _core = cores.acquire().await;
            sleep(time).await;
            Ok(())
        }
        sleep_until(due).await;
        let id = QueryId(self.door.last_id.fetch_add(1, Relaxed));
        let query = QueryOptions { user, account: Some(AccountId(1, user)), ..QueryOptions::new(id) };
        self.door.require_room_for(user).await?;
        let _turn = self.door.enter(&query).await?;
        sleep_until(self.catalog_is_back).await;
        self.door.note_pin(&query, Duration::ZERO);
        let read = |time| self.door.share(&query, Priority::New, (0, 1), || 1, compute(&self.servers, time));
        match work {
            Work::Refresh(time) => compute(&self.broker, time).await?,
            Work::Distant(time) => {
                sleep(time).await;
                compute(&self.broker, ms(1)).await?
            }
            Work::Read(time) => read(time).await?,
            Work::Miss(time) => self.door.pace(&query, true, read(time)).await?,
        }
        Ok(due.elapsed())
    }

    /// Sends `count` queries, evenly within `seconds`. The nth is of `tenant(n)`.
    async fn send(self: &Arc<Self>, count: u32, seconds: u64, work: Work, tenant: fn(u64) -> u64) -> Outcome {
        let (start, gap) = (Instant::now(), Duration::from_secs(seconds) / count);
        let send = |n: u32| tokio::spawn(self.clone().query(tenant(n.into()), work, start + gap * n));
        let answered: Vec<_> = join_all((0..count).map(send)).await.into_iter().flat_map(Result::unwrap).collect();
        let refused = count as usize - answered.len();
        Outcome(answered, refused)
    }
}

#[tokio::test(start_paused = true)]
async fn at_three_times_the_capacity_nine_tenths_of_it_are_answered_in_time_and_afterwards_all() {
    for tenant in [|_| 0, |n| n % 5, |n| n % 300, |n| n] as [fn(u64) -> u64; 4] {
        let machine = Machine::start(Duration::ZERO);
        let overload = machine.send(60_000, 5, CHEAP, tenant).await;
        assert!(overload.within(ms(100)) >= 18_000, "{} of {}", overload.within(ms(100)), overload.0.len());
        assert_eq!(machine.send(3_000, 1, CHEAP, tenant).await.within(ms(100)), 3_000);
    }
}

#[tokio::test(start_paused = true)]
async fn a_tenant_that_sends_ten_times_the_capacity_is_refused_alone() {
    for (work, flood, others, limit) in
        [(CHEAP, 120_000, 6_000, 50), (Work::Miss(ms(4)), 30_000, 900, 100), (Work::Read(ms(100)), 1_200, 30, 500)]
    {
        let machine = Machine::start(Duration::ZERO);
        let (flood, rest) =
            tokio::join!(machine.send(flood, 3, work, |_| 0), machine.send(others, 3, work, |n| 1 + n % 2 * n));
        assert_eq!(rest.within(ms(limit)), others as usize, "{} refused, {:?}", rest.1, rest.0.iter().max());
        assert!(
            flood.1 > 5 * flood.0.len() && flood.0.len() > others as usize * 9 / 10,
            "{} {}",
            flood.0.len(),
            flood.1
        );
        assert!(machine.door.reads.lock().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_an_election_and_a_slow_machine_refuse_nobody() {
    for tenant in [|_| 0, |n| n % 3, |n| n] as [fn(u64) -> u64; 3] {
        let machine = Machine::start(ms(3_000));
        assert_eq!(machine.send(4_000, 4, CHEAP, tenant).await.1, 0);
        assert_eq!(machine.send(10_000, 0, CHEAP, tenant).await.1, 0);
        for work in [Work::Refresh(ms(500)), Work::Miss(ms(500)), Work::Read(ms(500))] {
            assert_eq!(machine.send(300, 0, work, tenant).await.1, 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_tenant_is_not_refused_after_a_stall_because_others_wait_for_the_network() {
    for (usual, afterwards) in [(15, 15), (30, 30), (8, 20)] {
        let machine = Machine::start(Duration::ZERO);
        let ten_seconds = async |latency| {
            let work = Work::Distant(ms(latency));
            let (large, others) =
                tokio::join!(machine.send(9_000, 10, work, |_| 0), machine.send(9_000, 10, work, |n| 1 + n));
            [large, others]
        };
        ten_seconds(usual).await;
        let stall = async {
            let _cores = machine.broker.acquire_many(CORES as u32).await;
            sleep(ms(700)).await;
        };
        for outcome in tokio::join!(stall, ten_seconds(afterwards)).1 {
            assert_eq!(outcome.1, 0, "{usual} and {afterwards} ms");
            assert!(outcome.0[3_000..].iter().all(|took| *took <= ms(100)), "{usual} and {afterwards} ms");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn refreshes_pass_a_backlog_of_their_own_tenants_misses_and_reads() {
    for work in [Work::Miss(ms(50)), Work::Read(ms(50))] {
        let machine = Machine::start(Duration::ZERO);
        let (_, refreshes) = tokio::join!(machine.send(9_000, 3, work, |_| 0), machine.send(9_000, 3, CHEAP, |_| 0));
        assert_eq!(refreshes.within(ms(10)), 9_000);
    }
}

#[tokio::test(start_paused = true)]
async fn a_short_backlog_before_slow_nodes_is_refused_while_its_clients_still_wait() {
    let delays = Arc::<Delays>::default();
    let door = Door::new(CORES, delays.clone());
    let nodes_are_slow = async {
        loop {
            let server = (baton_types::NodeId(1), baton_catalog::Role::Server);
            delays.note(server, crate::delays::Traffic::Scans(0), ms(200));
            sleep(ms(10)).await;
        }
    };
    // Fewer arrive each second than would make a backlog, but more than the fewest turns serve.
    let wait = async |nth: u32| {
        sleep(ms(100) * nth).await;
        let (query, arrived) = (QueryOptions::new(QueryId(nth.into())), Instant::now());
        let read = async {
            let waited = arrived.elapsed();
            sleep(ms(2_000)).await;
            Ok(waited)
        };
        door.share(&query, Priority::New, (0, 1), || 1, read).await.map_err(|_| arrived.elapsed())
    };
    let waits = tokio::select! {
        waits = join_all((0..600).map(wait)) => waits,
        _ = async { tokio::join!(door.keep_time(), nodes_are_slow) } => unreachable!(),
    };
    let longest = waits.iter().map(|(Ok(waited) | Err(waited))| *waited).max();
    assert!(longest < Some(ms(6_000)) && waits.iter().flatten().count() >= 360, "{longest:?}");
}

#[tokio::test(start_paused = true)]
async fn work_that_is_cancelled_keeps_no_turn() {
    let gate = Gate::new(Refuser::TenantsReads, Policy { least_turns: 1, ..READS });
    let first = gate.enter(1, 0).await.unwrap();
    let [mut called, mut waiting] = [2, 3].map(|id| Box::pin(gate.enter(id, 0)));
    assert!(futures::poll!(&mut called).is_pending() && futures::poll!(&mut waiting).is_pending());
    drop((first, waiting, called));
    assert!(futures::poll!(Box::pin(gate.enter(4, 0))).is_ready());
}

#[tokio::test(start_paused = true)]
async fn long_misses_take_turns_for_a_bounded_time_and_refreshes_pass() {
    let (machine, start) = (Machine::start(Duration::ZERO), Instant::now());
    let query = QueryOptions::new(QueryId(0));
    let slow = async || {
        let began = start.elapsed();
        sleep(Duration::from_secs(60)).await;
        Ok(began)
    };
    let began = join_all((0..=2_000).map(|nth| machine.door.pace(&query, nth < 2_000, slow()))).await;
    let mut began: Vec<_> = began.into_iter().map(Result::unwrap).collect();
    assert_eq!(began.pop(), Some(Duration::ZERO));
    assert_eq!(began.iter().filter(|it| **it < MISSES.longest_turn).count(), 16);
    assert!(began.iter().all(|it| *it <= ms(500)), "{:?}", began.iter().max());
}

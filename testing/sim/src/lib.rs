//! The real roles, run from one seed on a fake clock, network and storage. See docs/development/simulation.md.
//!
//! ```text
//! start ─► storm: faults, events, queries, changes ─► calm: events, queries ─► settle ─► lose a node ─► check
//! ```

mod check;
mod clients;
mod cluster;
mod deadly;
mod faults;
mod keyed;
pub mod live_scripts;
mod outages;
pub mod overload_scripts;
pub mod pins;
mod scenario;
pub mod scripts;
pub mod shard_scripts;
pub mod stream_scripts;
mod swapped_log;
pub mod tick_scripts;
mod world;

pub use deadly::nodes_killed_by_a_deadly_scan;
pub use scenario::{
    COMPARISON_SEEDS, DASHBOARD_SEEDS, FIRST_BUSY_SEED, FIRST_DEDUPE_SEED, FIRST_OUTAGE_SEED, FIRST_ROLL_UP_SEED,
    FIRST_SAMPLE_SEED, FIRST_SHAPED_SEED, FIRST_TENANT_SEED, FIRST_WIDE_SEED, JOIN_SEEDS, KEYED_SEEDS, QUORUM_SEEDS,
    REROUTING_SEEDS, SHARD_SEEDS,
};
pub use swapped_log::appends_lost_with_the_logs_disk;
pub use world::{Latency, Whereabouts};

use check::{Violation, promises, settling};
use clients::{admin, comparisons, dashboards, events, joins, queries, tuning};
use cluster::Cluster;
use futures::future::{OptionFuture, join4};
use parking_lot::Mutex;
use scenario::Scenario;
use std::{
    collections::BTreeMap,
    fmt,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Duration,
};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use world::{Dice, Weather, World, ms};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// No run needs nearly so long.
const LONGEST_RUN: Duration = ms(1_200_000);

#[derive(Clone, Debug, PartialEq)]
pub struct Outcome {
    pub seed: u64,
    /// Of the order and the times of all steps.
    pub digest: u64,
    pub tally: BTreeMap<&'static str, u64>,
    /// The checker that failed, and what it saw.
    pub failure: Option<(&'static str, String)>,
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seed = self.seed;
        match &self.failure {
            None => write!(f, "seed {seed} passes"),
            Some((checker, what)) => write!(
                f,
                "seed {seed} FAILS {checker}\n  {what}\n  replay: cargo run -p baton-sim -- --first {seed} --seeds 1 --log info"
            ),
        }
    }
}

/// One whose clock moves only when every task is waiting.
fn runtime() -> tokio::runtime::Runtime {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.expect("a runtime without threads or sockets")
}

/// Plays `script` on a cluster whose scenario is a drawn one, but for what `adjust` changes.
fn run_script<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    seed: u64,
    adjust: impl FnOnce(Scenario) -> Scenario,
    script: impl FnOnce(Arc<Cluster>) -> F,
) -> T {
    let runtime = runtime();
    let _inside = runtime.enter();
    let dice = Dice::new(seed);
    let (scenario, origin) = (adjust(Scenario::draw(&dice)), scenario::start_time(&dice));
    let cluster = Cluster::new(World::new(dice, origin), scenario);
    let (outcome, _) = runtime.block_on(cluster.world.run(script(cluster.clone())));
    cluster.end();
    outcome
}

/// One seed in so many has cold rows.
const SEEDS_FOR_ONE_COLD: u64 = 4;
/// In one seed of so many, a topic is compacted.
const SEEDS_FOR_ONE_COMPACTED: u64 = 5;

pub fn run(seed: u64) -> Outcome {
    let runtime = runtime();
    let _inside = runtime.enter();
    let dice = Dice::new(seed);
    let scenario = Scenario { cold_rows: seed % SEEDS_FOR_ONE_COLD == 1, ..Scenario::draw(&dice) };
    let scenario = if REROUTING_SEEDS.contains(&seed) { scenario.with_growing_topic(&dice) } else { scenario };
    let scenario = Scenario { samples: seed >= FIRST_SAMPLE_SEED, ..scenario };
    let rolls_up = seed >= FIRST_ROLL_UP_SEED && (!scenario.samples || seed.is_multiple_of(3));
    let scenario = if rolls_up { scenario.rolling_up() } else { scenario };
    let scenario = Scenario { busy: seed % FIRST_ROLL_UP_SEED >= FIRST_BUSY_SEED, ..scenario };
    let scenario = if seed >= FIRST_SHAPED_SEED { scenario.shaping() } else { scenario };
    let scenario =
        if seed % (2 * FIRST_DEDUPE_SEED) >= FIRST_DEDUPE_SEED { scenario.deduplicating() } else { scenario };
    let has_key = KEYED_SEEDS.contains(&seed);
    let scenario = if has_key { Scenario::draw(&dice).with_key(&dice) } else { scenario };
    let scenario = Scenario { has_tenants: seed % FIRST_DEDUPE_SEED >= FIRST_TENANT_SEED, ..scenario };
    let has_outages = (FIRST_OUTAGE_SEED..FIRST_BUSY_SEED).contains(&(seed % FIRST_ROLL_UP_SEED));
    let scenario = if has_outages { scenario.with_outages(&dice) } else { scenario };
    let scenario =
        if QUORUM_SEEDS.contains(&(seed % 5_000)) { Scenario { coordinators: 3, ..scenario } } else { scenario };
    let scenario = Scenario { dashboards: DASHBOARD_SEEDS.contains(&(seed % 10_000)), ..scenario };
    let scenario = Scenario { joins: JOIN_SEEDS.contains(&(seed % 5_000)), ..scenario };
    let scenario = Scenario { comparisons: COMPARISON_SEEDS.contains(&(seed % 10_000)), ..scenario };
    let has_shards = SHARD_SEEDS.contains(&(seed % FIRST_ROLL_UP_SEED));
    let scenario = if has_shards { scenario.with_many_servers(&dice) } else { scenario };
    let partitions = if seed % 10_000 >= FIRST_WIDE_SEED { scenario::WIDE_PARTITIONS } else { scenario.partitions };
    let scenario = Scenario { partitions, ..scenario };
    let is_compacted = seed.is_multiple_of(if has_key { 2 } else { SEEDS_FOR_ONE_COMPACTED });
    let scenario = if is_compacted { scenario.with_compacted_topic() } else { scenario };
    let origin = scenario::start_time(&dice);
    tracing::info!(?scenario, origin);
    let cluster = Cluster::new(World::new(dice, origin), scenario);
    let (world, watched) = (&cluster.world, cluster.clone());
    let checked = async move {
        let play = async { if has_key { keyed::play(&watched).await } else { play(&watched).await } };
        tokio::select! {
            biased;
            violation = watched.ledger.violation.wait() => Err(violation.clone()),
            outcome = timeout(LONGEST_RUN, play) => {
                outcome.unwrap_or(Err(Violation { checker: "the run ends", what: "a client is stuck".into() }))
            }
        }
    };
    let (failure, digest) = match catch_unwind(AssertUnwindSafe(|| runtime.block_on(world.run(checked)))) {
        Ok((outcome, digest)) => (outcome.err().map(|it| (it.checker, it.what)), digest),
        Err(panic) => {
            let message = panic.downcast_ref::<String>().cloned();
            let message = message.or_else(|| panic.downcast_ref::<&str>().map(|message| message.to_string()));
            (Some(("no node panics", message.unwrap_or_default())), 0)
        }
    };
    let mut tally = world.tally.lock().clone();
    tally.insert("simulated seconds", world.elapsed().as_secs());
    cluster.end();
    Outcome { seed, digest, tally, failure }
}

async fn play(cluster: &Arc<Cluster>) -> Result<(), Violation> {
    let stop = CancellationToken::new();
    cluster.start();
    admin::create_table(cluster).await;
    let (storm, asking) = (storm_and_calm(cluster, tuning::keep_choosing(cluster), &stop), ask_until(cluster, &stop));
    let (calm, ..) = tokio::join!(biased; storm, events::produce(cluster, &stop), asking);
    // Wrong answers say more than what they lead to.
    let settled = match settling::settle(cluster).await {
        Ok(()) => settling::lose_a_node(cluster).await,
        unsettled => unsettled,
    };
    promises::check(cluster, calm).and(settled)
}

/// Inflicts the faults, beside the seed's changes and the `further` ones. Cancels `stop` once the cluster has had time to
/// recover, and returns when the faults had stopped.
async fn storm_and_calm(cluster: &Arc<Cluster>, further: impl Future, stop: &CancellationToken) -> Duration {
    let world = &cluster.world;
    world.start(admin::keep_skipping(cluster.clone()));
    let storm = async {
        tokio::join!(biased; faults::inflict(cluster), outages::inflict(cluster), admin::keep_changing(cluster), further, dashboards::keep_erasing(cluster))
    };
    sleep(ms(world.dice.below(4_000))).await;
    _ = timeout(cluster.scenario.storm, storm).await;

    tracing::info!("the faults stop");
    let calm = world.elapsed();
    *world.weather.lock() = Weather::default();
    world.calm.cancel();
    world.start(cluster.clone().keep_tidying());
    sleep(promises::RECOVERY / 3).await;
    world.flushed.cancel();
    sleep(promises::RECOVERY).await;
    stop.cancel();
    calm
}

/// Runs all of the seed's clients that ask queries.
async fn ask_until(cluster: &Arc<Cluster>, stop: &CancellationToken) {
    let scenario = &cluster.scenario;
    let watching = OptionFuture::from(scenario.dashboards.then(|| dashboards::keep_watching(cluster)));
    let comparing = OptionFuture::from(scenario.comparisons.then(|| comparisons::keep_comparing(cluster)));
    let joining = OptionFuture::from(scenario.joins.then(|| joins::keep_joining(cluster)));
    stop.run_until_cancelled(join4(queries::keep_asking(cluster), watching, joining, comparing)).await;
    while cluster.history.lock().joins_in_stages > 0 {
        sleep(ms(100)).await;
    }
}

/// Runs the seeds on `threads` threads, and shows each outcome to `seen` until that returns false.
pub fn run_all(seeds: impl Iterator<Item = u64> + Send, threads: usize, seen: impl FnMut(Outcome) -> bool + Send) {
    let shared = Mutex::new((Some(seeds), seen));
    let next = || shared.lock().0.as_mut()?.next();
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(outcome) = next().map(run) {
                    let (seeds, seen) = &mut *shared.lock();
                    if !seen(outcome) {
                        *seeds = None;
                    }
                }
            });
        }
    });
}

//! Runs seeds of the simulation, and says what they covered.

use baton_sim::{KEYED_SEEDS, Whereabouts};
use clap::Parser;
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    process::ExitCode,
    thread::available_parallelism,
    time::Instant,
};
use tracing_subscriber::fmt::format::Writer;

/// It has no factor in common with the number of seeds, so none comes twice.
const STEP: u64 = 1_234_567;

#[derive(Parser)]
#[command(about = "Runs Baton's roles on a fake clock, network and storage, and checks the promises")]
struct Args {
    #[arg(long, default_value_t = 0)]
    first: u64,
    #[arg(long, default_value_t = 1_000)]
    seeds: u64,
    /// Visit every range of features, by steps that wrap around, and not consecutive seeds.
    #[arg(long)]
    scattered: bool,
    /// One for each core, unless given.
    #[arg(long)]
    threads: Option<usize>,
    /// Stop after so many failures.
    #[arg(long, default_value_t = 10)]
    failures: u64,
    /// Show the nodes' logs: `info` has the faults, `debug` every commit.
    #[arg(long)]
    log: Option<String>,
}

fn stamp(to: &mut Writer<'_>) -> fmt::Result {
    let Whereabouts { elapsed, process } = Whereabouts::current();
    write!(to, "{:8.3} {process:13}", elapsed.as_secs_f64())
}

fn main() -> ExitCode {
    let args = Args::parse();
    if let Some(filter) = &args.log {
        let stamp: fn(&mut Writer<'_>) -> fmt::Result = stamp;
        tracing_subscriber::fmt().with_env_filter(filter).with_timer(stamp).with_target(false).with_ansi(false).init();
    }
    let threads = args.threads.unwrap_or_else(|| available_parallelism().map_or(1, usize::from));
    let (started, mut tally, mut ran, mut failed) = (Instant::now(), BTreeMap::<_, u64>::new(), 0, 0);
    let nth = |n| if args.scattered { (args.first + n * STEP) % KEYED_SEEDS.end } else { args.first + n };
    let (mut done, mut oldest) = (BTreeSet::new(), 0);
    baton_sim::run_all((0..args.seeds).map(nth), threads, |outcome| {
        ran += 1;
        if outcome.failure.is_some() {
            failed += 1;
            println!("{outcome}");
        }
        done.insert(outcome.seed);
        while done.remove(&nth(oldest)) {
            oldest += 1;
        }
        // A seed whose task spins without ever yielding shows here.
        if ran % 1_000 == 0 {
            println!("{ran} seeds so far; the oldest that still runs is {}", nth(oldest));
        }
        outcome.tally.into_iter().for_each(|(what, count)| *tally.entry(what).or_default() += count);
        failed < args.failures
    });
    tally.iter().for_each(|(what, count)| println!("{count:12} {what}"));
    println!("{ran} seeds from {}, {failed} failed, in {:.0?}", args.first, started.elapsed());
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

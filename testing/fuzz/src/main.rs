//! A mutational fuzzer. It knows the formats, but does not see coverage. See docs/development/fuzzing.md.

mod guard;
mod mutate;
mod sample;
mod targets;

use clap::Parser;
use guard::Guard;
use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use std::{
    collections::BTreeSet,
    fs::{self, File},
    os::unix::fs::FileExt,
    path::PathBuf,
    time::Instant,
};
use targets::Target;

/// Mutants that are kept to be mutated further. A new one takes the place of an old one.
const MOST_KEPT: usize = 2_000;
/// A mutant is not kept if it is this much larger than the largest seed.
const MOST_GROWTH: usize = 1_000;

#[derive(Parser)]
struct Args {
    #[arg(long)]
    target: targets::Name,
    #[arg(long, default_value_t = 600)]
    seconds: u64,
    /// Stop after this many inputs.
    #[arg(long, default_value_t = u64::MAX)]
    inputs: u64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Where failing inputs are saved.
    #[arg(long, default_value = "target/fuzz")]
    out: PathBuf,
    /// The cluster that the `native` target asks.
    #[arg(long, default_value = "http://localhost:8888")]
    url: String,
    /// Run these saved inputs instead.
    files: Vec<PathBuf>,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let target = args.target.build(&args.url)?;
    let (guard, mut failures) = (Guard::start(), 0);
    for path in &args.files {
        let input = fs::read(path)?;
        let outcome = guard.run(|| target.run(&input));
        println!("{}: {outcome:?}", path.display());
        failures += usize::from(outcome.is_err());
    }
    if args.files.is_empty() {
        failures = fuzz(&args, &*target, &guard)?;
    }
    anyhow::ensure!(failures == 0, "{failures} failures");
    Ok(())
}

/// Returns the number of places that panicked.
fn fuzz(args: &Args, target: &dyn Target, guard: &Guard) -> anyhow::Result<usize> {
    fs::create_dir_all(&args.out)?;
    let path = |end: &str| args.out.join(format!("{:?}-{}-{end}", args.target, args.seed).to_lowercase());
    // Written before each run, so that it outlives an abort.
    let running = File::create(path("running"))?;
    let (random, seeds, started) = (&mut SmallRng::seed_from_u64(args.seed), target.seeds(), Instant::now());
    let largest = seeds.iter().map(Vec::len).max().unwrap_or(0) + MOST_GROWTH;
    let (mut kept, mut refusals, mut panics) = (Vec::<Vec<u8>>::new(), BTreeSet::new(), BTreeSet::new());
    let (mut inputs, mut accepted) = (0, 0);
    while inputs < args.inputs && started.elapsed().as_secs() < args.seconds {
        let parents = if kept.is_empty() || random.random() { &seeds } else { &kept };
        let mut input = parents.choose(random).expect("there are seeds").clone();
        for _ in 0..*mutate::pick(random, &[1, 1, 1, 2, 2, 4]) {
            input = target.mutate(input, mutate::pick::<Vec<u8>>(random, &seeds), random);
        }
        running.write_all_at(&input, 0)?;
        running.set_len(input.len() as u64)?;
        inputs += 1;
        let keep = match guard.run(|| target.run(&input)) {
            Ok(Ok(())) => {
                accepted += 1;
                true
            }
            Ok(Err(error)) => refusals.insert(gist(&error.to_string())),
            Err(panic) => {
                if panics.insert(panic.place.clone()) {
                    let path = path(&inputs.to_string());
                    println!("{}: {}: {:.300}", path.display(), panic.place, panic.message);
                    fs::write(path, &input)?;
                }
                false
            }
        };
        if keep && input.len() <= largest {
            kept.push(input);
            if kept.len() > MOST_KEPT {
                kept.swap_remove(random.random_range(0..MOST_KEPT));
            }
        }
    }
    fs::remove_file(path("running"))?;
    let (seconds, kinds, peak) = (started.elapsed().as_secs(), refusals.len(), guard::peak_bytes() >> 20);
    println!("{inputs} inputs in {seconds} s, {accepted} accepted, {kinds} kinds of refusal, at most {peak} MiB");
    Ok(panics.len())
}

/// Roughly the same for all errors from one place: the initials of its first words.
fn gist(error: &str) -> String {
    let words = error.split(' ').take(8).filter(|word| word.bytes().all(|byte| byte.is_ascii_lowercase()));
    words.filter_map(|word| word.chars().next()).collect()
}

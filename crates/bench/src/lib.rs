//! `baton bench`: the load generator and answer checker. It sees the cluster only as any client does.
//!
//! [`generate`] makes the events. `load` and `feed` put them into a cluster, and the `ledger` says which went where.
//! `ask` sends queries open-loop and checks a sample of the answers against the ledger. `report` says how it went.

mod ask;
mod client;
mod dimension;
mod feed;
pub mod generate;
mod kafka;
mod ledger;
mod load;
mod portal;
mod report;

use anyhow::Context;
use ask::Results;
use baton_types::{Millis, Span};
use client::Client;
use feed::Feed;
use ledger::Ledger;
use std::{ops::Range, path::PathBuf, str::FromStr, time::SystemTime};

/// Generates an ad exchange's events and queries, measures the answers, and checks them.
///
/// On one machine: `load`, then `run`. On several: `load` and `plan`, copy the ledger to each, then `feed` and
/// `ask --save`, and at last `judge`.
#[derive(clap::Args, Debug)]
pub struct Args {
    /// The brokers, separated by commas. Requests go to each in turn
    #[arg(long, global = true, env = "BATON_URL", value_delimiter = ',', default_value = "http://127.0.0.1:8888")]
    url: Vec<String>,
    /// Holds an admin's token, if the cluster has users; the variable BATON_TOKEN may hold it instead
    #[arg(long, global = true, env = "BATON_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The small file that records which events the table has been given
    #[arg(long, global = true, default_value = "baton-bench.json")]
    ledger: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand, Debug)]
enum Command {
    /// Print the table file
    Table(load::TableArgs),
    /// Create the table, load its history, and start a ledger
    Load(load::LoadArgs),
    /// Stream events and ask queries together; at the end, count every event
    Run {
        #[command(flatten)]
        stream: feed::StreamArgs,
        #[command(flatten)]
        feed: feed::FeedArgs,
        #[command(flatten)]
        ask: ask::AskArgs,
    },
    /// Add a stream to the ledger, for `feed` to send
    Plan {
        #[command(flatten)]
        stream: feed::StreamArgs,
        /// How long from now it starts
        #[arg(long, default_value = "0s")]
        start_in: Span,
        /// How long it lasts
        #[arg(long, default_value = "10m")]
        lasting: Span,
    },
    /// Send the ledger's last stream
    Feed {
        #[command(flatten)]
        feed: feed::FeedArgs,
        /// Send only every Nth partition from the Ith on, as one of N feeders
        #[arg(long, value_name = "I/N", default_value = "0/1")]
        shard: Shard,
    },
    /// Ask queries, and check a sample of the answers against the ledger
    Ask {
        /// Ask at an Nth of every rate, as the Ith of N drivers
        #[arg(long, value_name = "I/N", default_value = "0/1")]
        shard: Shard,
        #[command(flatten)]
        ask: ask::AskArgs,
    },
    /// Count and sum every event by the hour, once all streams have ended, and check that against the ledger
    Count {
        /// Check the Ith of N stretches of the history's hours. The last also has all later time
        #[arg(long, value_name = "I/N", default_value = "0/1")]
        shard: Shard,
        // This switch is explained at `save` in ask/mod.rs.
        /// Save the answer to this file, for `judge`
        #[arg(long, value_name = "FILE")]
        save: Option<PathBuf>,
    },
    /// Print the waits that drivers have saved, as those of one. It needs no cluster
    Report(SavedArgs),
    /// Do as `report` does, and check the saved answers. It needs no cluster
    Judge {
        #[command(flatten)]
        saved: SavedArgs,
        /// After this long, begin only on answers of which no other of their kind has been checked
        #[arg(long, default_value = "3m")]
        within: Span,
    },
}

#[derive(clap::Args, Debug)]
struct SavedArgs {
    /// What `--save` wrote
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Also print a line for each stretch of this length, such as 10s
    #[arg(long)]
    every: Option<Span>,
}

/// Fails if an answer was wrong. Slow and failed queries are results, not failures.
pub async fn run(Args { url, token_file, ledger: path, command }: Args) -> anyhow::Result<()> {
    // `report` and `judge` run where there is no cluster, and so perhaps no token.
    let token_file = token_file.filter(|_| !matches!(command, Command::Report(_) | Command::Judge { .. }));
    let token = token_file.map(std::fs::read_to_string).transpose().context("cannot read --token-file")?;
    let client = Client::new(url, token.or_else(|| std::env::var("BATON_TOKEN").ok()).as_deref().map(str::trim))?;
    match command {
        Command::Table(table) => println!("{}", serde_json::to_string_pretty(&table.spec()?)?),
        Command::Load(load) => load.run(&client, &path).await?,
        Command::Plan { stream, start_in, lasting } => {
            let mut ledger = Ledger::read(&path)?;
            let mut stream = stream.plan(&client, &ledger).await?;
            stream.start += start_in.0;
            stream.end = stream.start + lasting.0;
            ledger.streams.push(stream);
            ledger.write(&path)?;
        }
        Command::Feed { feed, shard } => Feed::start(&client, &Ledger::read(&path)?, &feed, shard)?.finish().await?,
        Command::Ask { ask, shard } => {
            ask::drive(&client, &Ledger::read(&path)?, &ask, shard).await?.finish(ask.save.as_deref()).await?;
        }
        Command::Count { shard, save } => {
            let mut results = Results::new(&Ledger::read(&path)?);
            results.count_everything(&client, shard).await?;
            results.finish(save.as_deref()).await?;
        }
        Command::Report(saved) => Results::print_steps(&Results::report(&saved.files, saved.every)?),
        Command::Judge { saved, within } => {
            Results::judge(Results::report(&saved.files, saved.every)?, Some(within)).await?
        }
        Command::Run { stream, feed, ask } => {
            let mut ledger = Ledger::read(&path)?;
            ledger.streams.push(stream.plan(&client, &ledger).await?);
            ledger.write(&path)?;
            let mut feed = Feed::start(&client, &ledger, &feed, Shard::WHOLE)?;
            let mut results = tokio::select! {
                results = ask::drive(&client, &ledger, &ask, Shard::WHOLE) => results?,
                Err(error) = feed.finish() => return Err(error),
            };
            ledger.streams.last_mut().expect("just pushed").end = feed.stop();
            ledger.write(&path)?;
            feed.finish().await?;
            results.ledger = ledger.into();
            results.count_everything(&client, Shard::WHOLE).await?;
            results.finish(ask.save.as_deref()).await?;
        }
    }
    Ok(())
}

/// One process's part of work that several share.
#[derive(Clone, Copy, Debug)]
struct Shard {
    index: usize,
    count: usize,
}

impl Shard {
    const WHOLE: Self = Self { index: 0, count: 1 };

    fn of<T>(self, all: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
        all.skip(self.index).step_by(self.count)
    }

    /// This shard's consecutive numbers among `all`.
    fn stretch_of(self, all: Range<u64>) -> Range<u64> {
        let edge = |index: usize| all.start + all.end.saturating_sub(all.start) * index as u64 / self.count as u64;
        edge(self.index)..edge(self.index + 1)
    }
}

impl FromStr for Shard {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let numbers = text.split_once('/').and_then(|(index, count)| Some((index.parse().ok()?, count.parse().ok()?)));
        let (index, count) = numbers.filter(|(index, count)| index < count).context("write it like 0/4 to 3/4")?;
        Ok(Self { index, count })
    }
}

fn share(text: &str) -> anyhow::Result<f64> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).context("give a share from 0 to 1, such as 0.05")
}

fn now() -> Millis {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as Millis)
}

/// Maps `items` on all cores, keeping their order.
async fn in_parallel<T: Send + 'static, R: Send + 'static>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> R + Send + Sync + 'static,
) -> anyhow::Result<Vec<R>> {
    use rayon::prelude::*;
    let items: Vec<_> = items.into_iter().collect();
    Ok(tokio::task::spawn_blocking(move || items.into_par_iter().with_max_len(1).map(work).collect()).await?)
}

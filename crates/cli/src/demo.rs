//! `baton demo`: a cluster with a month of an ad exchange's history, and its live stream.

use crate::{
    client::{Client, Connection},
    load,
    produce::Producer,
    sql::items,
    terminal, up,
};
use baton_bench::generate::{self, History, Stream};
use baton_types::{Env, SystemEnv, time::DAY};
use std::time::Duration;

const DAYS: u64 = 30;

#[derive(clap::Args)]
pub struct Args {
    /// Of history
    #[arg(long, value_name = "N", default_value_t = 3_000_000)]
    rows: u64,
    #[arg(long, value_name = "N", default_value_t = 2_000, value_parser = clap::value_parser!(u64).range(1..))]
    events_per_s: u64,
    #[command(flatten)]
    cluster: up::Args,
}

/// Without `--dir`, all is gone when it ends.
pub async fn run(Args { rows, events_per_s, mut cluster }: Args, settings: Vec<String>) -> anyhow::Result<()> {
    let scratch = tempfile::Builder::new().prefix("baton-demo-").tempdir()?;
    cluster.dir.get_or_insert_with(|| scratch.path().join("cluster"));
    let feed = async |broker: Connection| {
        let (client, spec, now) = (Client::new(&broker)?, generate::table(), SystemEnv.now());
        if !items(&client.get(&["tables"]).await?).any(|table| table["name"] == spec.name) {
            client.post(&["tables"], &serde_json::json!(spec)).await?;
            let history = History { seed: 1, rows, from: now - DAYS as i64 * DAY, to: now };
            let files: Vec<_> = (0..DAYS).map(|day| scratch.path().join(format!("{day}.parquet"))).collect();
            let writers = (0..).zip(files.clone()).map(|(day, file)| {
                let numbers = rows * day / DAYS..rows * (day + 1) / DAYS;
                tokio::task::spawn_blocking(move || history.write_parquet(numbers, &file))
            });
            futures::future::try_join_all(writers).await?.into_iter().collect::<anyhow::Result<()>>()?;
            load::run(load::Args::new(spec.name.clone(), files, broker.clone())).await?;
        }
        let (url, table) = (broker.url.origin().ascii_serialization(), &spec.name);
        terminal::print(&format!(
            "{events_per_s} events a second are streaming into the table {table}. Open {url}, or try:\n\n  \
             baton sql --url {url} \"SELECT country, COUNT(*) AS n FROM {table} GROUP BY 1 ORDER BY 2 DESC LIMIT 5\"\n  \
             baton status --url {url}\n"
        ));
        let mut producer = Producer::new(client, table, None, Duration::MAX).await?;
        let (stream, mut sent) = (Stream::steady(SystemEnv.random(), now, events_per_s, 1), 0);
        loop {
            tokio::time::sleep(Duration::from_millis(100)).await;
            let due = stream.due_before(0, SystemEnv.now()).min(sent + 20_000);
            if due > sent {
                producer.send(stream.ndjson(0, sent..due).into()).await?;
                sent = due;
            }
        }
    };
    up::run(cluster, settings, feed).await
}

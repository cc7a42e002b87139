//! `baton demo`: a cluster with a month of an ad exchange's history, and its live stream.

mod names;
mod traffic;

use crate::{
    client::{Client, Connection},
    load,
    produce::Producer,
    sql::items,
    table, terminal, up,
};
use anyhow::ensure;
use baton_types::{
    Env, Interval, Millis, SystemEnv, TableSpec,
    time::{DAY, HOUR, SECOND},
};
use parquet::arrow::ArrowWriter;
use std::{
    fs::{self, File},
    path::Path,
    time::Duration,
};
use traffic::Traffic;

/// A file in the cluster's folder, which has the revision of the table that the demo made there.
const MARK_FILE: &str = "demo-table";
const DAYS: i64 = 30;
const SEND_INTERVAL: Duration = Duration::from_millis(100);
/// About the most events in one request. A stream that has fallen behind catches up in steps of this size.
const EVENTS_PER_REQUEST: f64 = 20_000.0;

#[derive(clap::Args)]
pub struct Args {
    /// About how many rows of history to load
    #[arg(long, value_name = "N", default_value_t = 5_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    rows: u64,
    /// The stream's mean rate [default: that of the history, so that charts have no step where it starts]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    events_per_s: Option<u64>,
    #[command(flatten)]
    cluster: up::Args,
}

/// Runs the demo. Without `--dir`, its data is in a temporary directory that is removed when it ends.
pub async fn run(Args { rows, events_per_s, mut cluster }: Args, settings: Vec<String>) -> anyhow::Result<()> {
    let scratch = tempfile::Builder::new().prefix("baton-demo-").tempdir()?;
    let mark = cluster.dir.get_or_insert_with(|| scratch.path().join("cluster")).join(MARK_FILE);
    let history_per_s = rows as f64 / (DAYS * DAY / SECOND) as f64;
    let feed = async |broker: Connection| {
        let (client, spec) = (Client::new(&broker)?, TableSpec::from_json(include_str!("table.json"))?);
        let now = SystemEnv.now();
        if items(&client.get(&["tables"]).await?).any(|table| table["name"] == spec.name) {
            let (_, revision) = table::read_table(&client, &spec.name).await?;
            ensure!(
                fs::read_to_string(&mark).is_ok_and(|made| made == revision.to_string()),
                "this folder has a table {} that the demo did not make, or that was changed since, and invented events \
                 must not get into it; give another --dir, or run `baton up` here",
                spec.name
            );
        } else {
            let created = client.post_change(&["tables"], &serde_json::json!(spec)).await?;
            fs::write(&mark, created["version"].to_string())?;
            let traffic = Traffic::new(history_per_s, now);
            let files: Vec<_> = (0..DAYS).map(|day| scratch.path().join(format!("{day}.parquet"))).collect();
            let writers = (0..).zip(files.clone()).map(|(day, file)| {
                tokio::task::spawn_blocking(move || write_day(&traffic, now - (DAYS - day) * DAY, &file))
            });
            futures::future::try_join_all(writers).await?.into_iter().collect::<anyhow::Result<()>>()?;
            load::run(load::Args::new(spec.name.clone(), files, broker.clone())).await?;
        }
        let (url, table) = (broker.url.origin().ascii_serialization(), &spec.name);
        terminal::report(&format!(
            "The table {table} has a month of an ad exchange's events, and more are streaming in.\n\
             Two things went wrong in the last week. Look for them at {url}/#explore, or try:\n\n  \
             baton sql --url {url} \"SELECT country, COUNT(*) AS n FROM {table} GROUP BY 1 ORDER BY 2 DESC LIMIT 5\"\n  \
             baton status --url {url}\n"
        ));
        let producer = Producer::new(client, table, None, Duration::MAX).await?;
        stream(producer, events_per_s.map_or(history_per_s, |rate| rate as f64), now).await
    };
    up::run(cluster, settings, feed).await
}

fn write_day(traffic: &Traffic, start: Millis, path: &Path) -> anyhow::Result<()> {
    let schema = traffic.batch(Interval::new(start, start)).schema();
    let mut writer = ArrowWriter::try_new(File::create(path)?, schema, None)?;
    for hour in (start..start + DAY).step_by(HOUR as usize) {
        writer.write(&traffic.batch(Interval::new(hour, hour + HOUR)))?;
    }
    writer.close()?;
    Ok(())
}

/// Sends the events from `start` on, each when its time has come. It ends only with an error.
async fn stream(mut producer: Producer, events_per_s: f64, start: Millis) -> anyhow::Result<()> {
    let longest_step = (EVENTS_PER_REQUEST / events_per_s * SECOND as f64).clamp(1.0, HOUR as f64) as Millis;
    let (traffic, mut sent_until) = (Traffic::new(events_per_s, start), start);
    loop {
        tokio::time::sleep(SEND_INTERVAL).await;
        let due = Interval::new(sent_until, SystemEnv.now().clamp(sent_until, sent_until + longest_step));
        let (batch, mut lines) = (traffic.batch(due), arrow_json::LineDelimitedWriter::new(Vec::new()));
        if batch.num_rows() > 0 {
            lines.write(&batch)?;
            producer.send(lines.into_inner().into()).await?;
        }
        sent_until = due.to;
    }
}

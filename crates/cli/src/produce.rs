//! `baton produce`: standard input into the built-in log, each line exactly once.

use crate::{
    client::{Client, Connection, Failure},
    terminal,
};
use anyhow::{Context, bail, ensure};
use baton_types::{Span, TableSpec};
use bytes::Bytes;
use std::time::Duration;
use tokio::{
    io::AsyncReadExt,
    time::{Instant, timeout_at},
};

/// A request is sent when it has this much, or when its first line has waited for `LINGER`.
const BATCH_BYTES: usize = 4 << 20;
const LINGER: Duration = Duration::from_millis(50);
/// An append may have this many events.
const BATCH_LINES: usize = 500_000;
const MAX_LINE_BYTES: usize = 8 << 20;

#[derive(clap::Args)]
pub struct Args {
    table: String,
    /// Without it, batches go to each partition in turn, or events go by their ids if the table has dedupe, or to the first if it has a key
    #[arg(long)]
    partition: Option<u32>,
    /// How long to go on sending one batch again
    #[arg(long, value_name = "DURATION", default_value = "60s")]
    retry_for: Span,
    #[command(flatten)]
    connection: Connection,
}

/// An idempotent producer. It numbers its batches, so that the log appends each once however often it is sent.
pub struct Producer {
    client: Client,
    table: String,
    id: String,
    /// `None` leaves the choice to the broker.
    partitions: Vec<Option<u32>>,
    batches: usize,
    time_limit: Duration,
}

impl Producer {
    pub async fn new(client: Client, table: &str, only: Option<u32>, time_limit: Duration) -> anyhow::Result<Self> {
        let spec: TableSpec = serde_json::from_value(client.get(&["tables", table]).await?)?;
        let Some(count) = spec.source.builtin_partitions() else {
            bail!("table {table} reads from Kafka; produce to its topic {} instead", spec.topic());
        };
        let only = only.or(spec.has_key().then_some(0));
        let partitions =
            if only.is_none() && spec.dedupe.is_none() { (0..count).map(Some).collect() } else { vec![only] };
        let id = format!("baton-{:016x}", rand::random::<u64>());
        Ok(Self { client, table: table.into(), id, partitions, batches: 0, time_limit })
    }

    /// Returns how many events were appended, once they are durable.
    pub async fn send(&mut self, lines: Bytes) -> anyhow::Result<u64> {
        let turns = self.partitions.len();
        let (partition, sequence) = (self.partitions[self.batches % turns], self.batches / turns);
        let query = [("partition", partition.map(|it| it.to_string())), ("producer", Some(self.id.clone()))];
        let request = || {
            let request = self.client.request(reqwest::Method::POST, &["tables", &self.table, "events"]);
            request.query(&query).query(&[("sequence", sequence)]).body(lines.clone()).timeout(Duration::from_secs(30))
        };
        let reply = self.client.append_with_retries(self.time_limit, request).await?;
        self.batches += 1;
        let ranges = reply["partitions"].as_array().map_or(std::slice::from_ref(&reply), Vec::as_slice);
        Ok(ranges.iter().map(|it| it["to"].as_u64().unwrap_or(0) - it["from"].as_u64().unwrap_or(0)).sum())
    }
}

/// Says what became of the input, after a batch of `in_batch` lines has failed.
fn progress(appended: usize, in_batch: usize, is_unknown: bool) -> String {
    let (first, last) = (appended + 1, appended + in_batch);
    if is_unknown {
        format!("lines {first} to {last} may or may not have been appended; those before them were, and no later one")
    } else {
        format!("the first {appended} lines were appended, but the batch after them failed")
    }
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = Client::new(&args.connection)?;
    let mut producer = Producer::new(client, &args.table, args.partition, args.retry_for.duration()).await?;
    let (mut input, mut buffer) = (tokio::io::stdin(), bytes::BytesMut::new());
    let (mut events, mut lines_sent, mut ended) = (0, 0, false);
    while !ended {
        buffer.reserve(BATCH_BYTES);
        ended = input.read_buf(&mut buffer).await.context("cannot read standard input")? == 0;
        let deadline = Instant::now() + LINGER;
        while !ended && buffer.len() < BATCH_BYTES {
            let Ok(read) = timeout_at(deadline, input.read_buf(&mut buffer)).await else { break };
            ended = read.context("cannot read standard input")? == 0;
        }
        let whole = buffer.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1);
        let mut unsent = buffer.split_to(if ended { buffer.len() } else { whole }).freeze();
        if let Some(text) = unsent.strip_prefix("\u{feff}".as_bytes()).filter(|_| lines_sent == 0) {
            unsent = unsent.slice_ref(text);
        }
        while !unsent.is_empty() {
            let lengths = unsent.split_inclusive(|&byte| byte == b'\n').take(BATCH_LINES).map(<[u8]>::len);
            let (count, bytes) = lengths.fold((0, 0), |(count, bytes), length| (count + 1, bytes + length));
            let lines = unsent.split_to(bytes);
            if !lines.trim_ascii().is_empty() {
                events += producer.send(lines).await.map_err(|error| {
                    let progress =
                        progress(lines_sent, count, matches!(error.downcast_ref(), Some(Failure::Unknown(_))));
                    error.context(progress)
                })?;
            }
            lines_sent += count;
        }
        ensure!(
            buffer.len() <= MAX_LINE_BYTES,
            "line {} is far too long for an event; write one JSON object a line. The lines before it were appended",
            lines_sent + 1
        );
    }
    terminal::note(&format!("appended {} to {}", terminal::count(events, "event"), args.table));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_of_unknown_outcome_is_not_called_failed() {
        assert!(progress(10, 5, true).starts_with("lines 11 to 15 may or may not have been appended"));
        assert!(progress(10, 5, false).starts_with("the first 10 lines were appended"));
    }
}

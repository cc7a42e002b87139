//! Sending a stream into the log, each event when it is due and exactly once.

use crate::{
    Shard,
    client::{Client, Failure},
    dimension,
    generate::{Cycle, Market, Stream},
    kafka,
    ledger::Ledger,
    now, share,
};
use anyhow::{Context, bail, ensure};
use baton_types::{Millis, Span};
use bytes::Bytes;
use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};
use tokio::{task::JoinSet, time::MissedTickBehavior};
use tokio_util::sync::CancellationToken;

const TICK: Duration = Duration::from_millis(100);
/// About 1.5 MB, and compressed well below the 1 MB that Kafka takes.
const MOST_EVENTS_AT_ONCE: u64 = 3_000;
const PRODUCTION_LATE_SHARE: f64 = 0.01;
const LONGEST_OUTAGE: Duration = Duration::from_secs(300);

#[derive(clap::Args, Debug)]
#[command(next_help_heading = "Events")]
pub struct StreamArgs {
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(1..100_000_000))]
    events_per_s: u64,
    // This measures a stream with late events. Its effect was not measured on its own. It is zero because the default
    // stream is in order. Set it when the real stream has such events; the runs in journal/measurements/growth.md had
    // 0.01.
    /// The share of events that are late [default: 0, or 0.01 in the production mix]
    #[arg(long, value_parser = share)]
    late: Option<f64>,
    /// Late events are scattered evenly over this much of the past
    #[arg(long, default_value = "7d")]
    late_by: Span,
    // Above 1, this measures bursts of events. No figure for it is recorded. It is 1 because the default stream is
    // even. Raise it when the real stream peaks on the minute. No journal entry covers it.
    /// The first second of each minute carries this many times the rate
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..1_000))]
    burst: u64,
    /// The share of records that repeat an event of the last 30 s, if the table was made with --dedupe
    #[arg(long, default_value_t = 0.01, value_parser = share)]
    repeats: f64,
}

impl StreamArgs {
    /// An endless stream that starts now, where the log ends.
    pub async fn plan(&self, client: &Client, ledger: &Ledger) -> anyhow::Result<Stream> {
        let mut first_offsets = vec![0; ledger.partitions];
        if !ledger.streams.is_empty() {
            let saved = client.resting_offsets(&ledger.table.name).await?;
            saved.range(..ledger.partitions).for_each(|(partition, offset)| first_offsets[*partition] = *offset);
        }
        let seed = ledger.history.seed.wrapping_add((ledger.streams.len() as u64 + 1) << 32);
        let steady = Stream::steady(seed, now(), self.events_per_s, ledger.partitions);
        Ok(Stream {
            burst: self.burst,
            late_share: self.late.unwrap_or(if ledger.is_production() { PRODUCTION_LATE_SHARE } else { 0.0 }),
            late_by: self.late_by.0,
            first_offsets,
            market: Market { cycle: ledger.is_production().then_some(Cycle::LONG), ..ledger.history.market },
            repeat_share: ledger.table.dedupe.as_ref().map(|_| self.repeats),
            ..steady
        })
    }
}

#[derive(clap::Args, Debug)]
pub struct FeedArgs {
    // This shows that the check can fail. There is no gain to measure. It is off because the run then fails. Turn it on
    // to test the check itself. No journal entry covers it.
    /// Send one event as rubbish, unknown to the ledger, to see the check fail
    #[arg(long)]
    spoil: bool,
    /// How often the labels change, if the table was made with --joins; 0s is never
    #[arg(long, default_value = "1m")]
    change_every: Span,
}

pub struct Feed {
    feeder: Arc<Feeder>,
    partitions: JoinSet<anyhow::Result<()>>,
    /// Has the task that changes the labels, if this feeder does.
    changes: JoinSet<()>,
    ended: CancellationToken,
}

struct Feeder {
    client: Client,
    /// `None` for the built-in log.
    kafka: Option<Arc<kafka::Topic>>,
    table: String,
    stream: Stream,
    spoil: bool,
    end: AtomicI64,
    /// The longest that an event has waited for the log to take it.
    behind: AtomicI64,
}

impl Feed {
    pub fn start(client: &Client, ledger: &Ledger, args: &FeedArgs, shard: Shard) -> anyhow::Result<Self> {
        let stream = ledger.streams.last().context("the ledger has no stream; run `baton bench plan` first")?;
        let table = &ledger.table;
        let feeder = Arc::new(Feeder {
            client: client.clone(),
            kafka: table.source.kafka.as_ref().map(|servers| kafka::Topic::new(servers, table.topic())).transpose()?,
            table: table.name.clone(),
            stream: stream.clone(),
            spoil: args.spoil,
            end: stream.end.into(),
            behind: 0.into(),
        });
        let partitions = shard.of(0..stream.partitions()).map(|partition| feeder.clone().feed(partition)).collect();
        let (mut changes, ended) = (JoinSet::new(), CancellationToken::new());
        if ledger.has_labels && shard.index == 0 && args.change_every.0 > 0 {
            changes.spawn(dimension::keep_changing(client.clone(), ledger.clone(), args.change_every, ended.clone()));
        }
        Ok(Self { feeder, partitions, changes, ended })
    }

    /// Ends the stream a moment from now, so beyond all that has been sent, and says when.
    pub fn stop(&self) -> Millis {
        let end = now() + TICK.as_millis() as Millis;
        self.feeder.end.store(end, SeqCst);
        end
    }

    /// Waits until the log has the whole stream.
    pub async fn finish(&mut self) -> anyhow::Result<()> {
        while let Some(partition) = self.partitions.join_next().await {
            partition??;
        }
        self.ended.cancel();
        self.changes.join_next().await.transpose()?;
        println!("the feed has ended; it was at most {} ms behind", self.feeder.behind.load(SeqCst));
        Ok(())
    }
}

impl Feeder {
    async fn feed(self: Arc<Self>, partition: usize) -> anyhow::Result<()> {
        let stream = &self.stream;
        // Partitions take turns within a tick, as independent producers would.
        let turn = TICK.mul_f64(partition as f64 / stream.partitions() as f64);
        let mut ticks = tokio::time::interval_at(tokio::time::Instant::now() + turn, TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let (mut sent, mut producer) = (0, self.kafka.clone().map(|topic| kafka::Producer::new(topic, partition)));
        loop {
            let (time, end) = (now(), self.end.load(SeqCst));
            let due = stream.due_before(partition, time.min(end));
            while sent < due {
                let upto = due.min(sent + MOST_EVENTS_AT_ONCE);
                self.send(partition, sent..upto, producer.as_mut()).await?;
                self.behind.fetch_max(now() - stream.due(stream.number(partition, sent)), SeqCst);
                sent = upto;
            }
            if time >= end {
                return Ok(());
            }
            ticks.tick().await;
        }
    }

    /// Repeats the same sequence number until the log answers, so that the events land once.
    async fn send(
        &self,
        partition: usize,
        indexes: Range<u64>,
        producer: Option<&mut kafka::Producer>,
    ) -> anyhow::Result<()> {
        enum Parcel<'a> {
            Kafka(&'a mut kafka::Producer, kafka::Batch),
            Builtin(String, Bytes),
        }
        let (first, offset) = (indexes.start, self.stream.first_offsets[partition] + indexes.start);
        let push_record = |index: u64, to: &mut String| {
            to.extend((self.spoil && (partition, index) == (0, 0)).then_some('?'));
            self.stream.push_record(partition, index, to);
        };
        let mut parcel = match producer {
            Some(producer) => Parcel::Kafka(
                producer,
                kafka::Batch::new(indexes.end - first, now(), |i, to| push_record(first + i, to))?,
            ),
            None => {
                let (table, producer, mut lines) = (&self.table, self.stream.start, String::new());
                for index in indexes {
                    push_record(index, &mut lines);
                    lines.push('\n');
                }
                let path = format!(
                    "/v1/tables/{table}/events?partition={partition}&producer=bench-{producer}&sequence={offset}"
                );
                Parcel::Builtin(path, lines.into())
            }
        };
        let started = Instant::now();
        let landed = loop {
            let attempt = match &mut parcel {
                Parcel::Kafka(producer, batch) => producer.send(batch, first).await,
                Parcel::Builtin(path, lines) => self.client.append(path, lines.clone()).await,
            };
            match attempt {
                Ok(landed) => break landed,
                Err(failure) if matches!(failure, Failure::Invalid(_)) || started.elapsed() > LONGEST_OUTAGE => {
                    bail!("cannot append to partition {partition}: {failure}")
                }
                Err(_) => tokio::time::sleep(TICK).await,
            }
        };
        ensure!(
            landed == offset,
            "partition {partition} is at offset {landed}, not {offset}: it has events that the ledger lacks; \
             start again with `baton bench load` and a new table"
        );
        Ok(())
    }
}

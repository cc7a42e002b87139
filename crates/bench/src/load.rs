//! Creating the table and loading its history, through the same commands as any user.

use crate::{
    Shard,
    client::Client,
    dimension,
    generate::{self, ADVERTISERS, Cycle, History, ID, Market, Mix},
    in_parallel, kafka,
    ledger::Ledger,
    now, portal,
};
use anyhow::{Context, ensure};
use baton_types::{
    Keep, Millis, Source, Span, TableSpec,
    dedupe::Dedupe,
    time::{self, DAY, MINUTE, SECOND},
};
use serde_json::json;
use std::{
    ffi::OsStr,
    ops::Range,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

const FILE_ROWS: u64 = 2_000_000;
/// Bounds the temporary files, to about 2 GB.
const FILES_PER_LOAD: usize = 32;
const PRODUCTION_TENANTS: u32 = 100_000;
const PRODUCTION_DEDUPE: Span = Span(10 * MINUTE);
const STATUS_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args, Debug)]
pub struct TableArgs {
    // The production mix is the load by which Baton is judged. The simple one is the default, since it needs no admin's
    // token and runs on a laptop. Choose the production mix to size a real cluster. See journal/production-mix.md.
    /// Which events and queries. `production` implies --tenants 100000, --dedupe 10m, --joins and --row-filter
    #[arg(long, default_value = "simple")]
    mix: Mix,
    /// The table's name, which is also its Kafka topic
    #[arg(long, default_value = "events")]
    table: String,
    // This measures the log that production uses. Its gain for a run was not measured; reading a record took 0.61 to
    // 0.76 µs of CPU time from Kafka, and 0.8 at both ends of the built-in log. It is off so that a run needs only the
    // binary. Turn it on to size a cluster that reads Kafka. See journal/logs.md.
    /// Read this Kafka instead of the built-in log
    #[arg(long, value_name = "HOST:PORT")]
    kafka: Option<String>,
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    partitions: u32,
    #[arg(long, default_value = "10m")]
    chunk: Span,
    #[arg(long, default_value_t = 2)]
    replicas: u8,
    // This switch is explained at `retention` in crates/types/src/table.rs.
    /// Queries then stay clear of what may have expired
    #[arg(long)]
    retention: Option<Span>,
    // This saves the summaries' upkeep: ingestion took 265,000 events for a CPU second instead of 232,000
    // (journal/measurements/growth.md). It is off because the dashboards read those summaries. Turn it on to measure
    // their cost, or to let tuning choose, as in journal/large-history.md.
    /// Declare no summaries
    #[arg(long)]
    no_summaries: bool,
    // This switch is explained at `Keep` in crates/types/src/table.rs.
    /// Roll up older days' raw rows, and keep none of them on servers meanwhile. Tuning's summaries outlive them too
    #[arg(long)]
    keep_raw: Option<Span>,
    // This and the next, with `joins` and `row_filter` below, make the load that of a portal for customers. They are off so that
    // figures stay comparable with earlier ones. Turn them on to size a real cluster. See journal/benchmark-of-a-portal.md.
    /// Have this many advertisers rather than 4,095, and declare them the table's tenants
    #[arg(long, value_parser = clap::value_parser!(u32).range(2..=1_000_000))]
    tenants: Option<u32>,
    /// Give streamed events an id, send some twice, and have the table drop repeats within this time, such as 10m
    #[arg(long, value_name = "WITHIN")]
    dedupe: Option<Span>,
}

impl TableArgs {
    fn is_production(&self) -> bool {
        self.mix == Mix::Production
    }

    fn tenants(&self) -> Option<u32> {
        self.tenants.or(self.is_production().then_some(PRODUCTION_TENANTS))
    }

    pub fn spec(&self) -> anyhow::Result<TableSpec> {
        let partitions = self.kafka.is_none().then_some(self.partitions);
        let dedupe = self.dedupe.or(self.is_production().then_some(PRODUCTION_DEDUPE));
        let mut spec = TableSpec {
            name: self.table.clone(),
            source: Source { kafka: self.kafka.clone(), partitions, ..Source::default() },
            chunk: self.chunk,
            replicas: self.replicas,
            retention: self.retention,
            keep: Keep { local: self.keep_raw, raw: self.keep_raw, tuned: self.keep_raw.is_some(), ..Keep::default() },
            tenant: self.tenants().map(|_| "advertiser".into()),
            dedupe: dedupe.map(|within| Dedupe { by: vec![ID.into()], within }),
            ..generate::table(self.mix)
        };
        spec.summaries.retain(|_| !self.no_summaries);
        ensure!(
            self.dedupe.is_none_or(|it| it.0 >= MINUTE),
            "--dedupe: give at least 1m, since repeats are 30 s apart"
        );
        let mut spec = json!(spec);
        if let Some(columns) = spec["columns"].as_array_mut().filter(|_| dedupe.is_some() && !self.is_production()) {
            columns.push(json!({"name": ID, "type": "long", "stored": false}));
        }
        Ok(TableSpec::from_json(&spec.to_string())?)
    }
}

#[derive(clap::Args, Debug)]
pub struct LoadArgs {
    #[command(flatten)]
    table: TableArgs,
    /// How many rows of history, such as 50e6
    #[arg(long, default_value_t = 5e6)]
    rows: f64,
    // Above 1, this stands in for a history that is too large to load: the sample of 28 trillion rows took 52 s. It is
    // off because that time then has no exact answers. Raise it to measure estimates at such a size. See
    // journal/sampled-history.md.
    /// Make and load only a sample of those rows, one in N. A power of 8 lets estimates use them all
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..), conflicts_with = "out")]
    sampled_one_in: u32,
    /// How many days they span
    #[arg(long, default_value_t = 365.0)]
    days: f64,
    /// When the history ends, in RFC 3339 [default: now]
    #[arg(long, value_parser = |text: &str| time::parse(text).ok_or("write it like 2027-01-04T08:00:00Z"))]
    end: Option<Millis>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Only write the table file and the Parquet files, into this folder
    #[arg(long)]
    out: Option<PathBuf>,
    /// Load the Ith of N parts of the history. Part 0 creates the table, so start it first
    #[arg(long, value_name = "I/N", default_value = "0/1", requires = "end")]
    shard: Shard,
    // This lets tuning learn from a stream before the history is rolled up: 18 summaries were kept where none was
    // declared. It is off because a load normally creates its table. Turn it on for a history that does not fit as raw
    // rows. See journal/large-history.md.
    /// Give the history to the ledger's table, which has only had streams so far, and create none
    #[arg(long, requires = "end", conflicts_with = "out")]
    backfill: bool,
    // This lets a history be larger than the disks: 1.9 TB of rows went through at most 200 GiB of deep storage. It is
    // off because only roll-ups end its pauses. Set it together with --keep-raw. See journal/large-history.md.
    /// Pause while the table has more raw rows than this, such as 2e9, so that roll-ups keep up with the load
    #[arg(long)]
    most_raw_rows: Option<f64>,
    // These two switches are explained at `tenants` above.
    /// Add a table of labels that change, and have a third of the dashboards' panels join it
    #[arg(long, conflicts_with_all = ["out", "backfill"])]
    joins: bool,
    /// Have advertisers ask with signed tokens, under a row filter. The ledger gets the key that signs them
    #[arg(long, conflicts_with_all = ["out", "backfill"])]
    row_filter: bool,
}

impl LoadArgs {
    pub async fn run(&self, client: &Client, ledger_path: &Path) -> anyhow::Result<()> {
        ensure!(self.days > 0.0 && self.days < 1e5, "--days: give a positive number, such as 365");
        let spec = self.table.spec()?;
        let to = self.end.unwrap_or_else(|| now() / SECOND * SECOND);
        let from = to - (self.days * DAY as f64).ceil() as Millis;
        let one_in = self.sampled_one_in;
        // A sample's rows must be independent, or the bounds of its estimates would not hold.
        let cycle = (self.table.is_production() && one_in == 1).then_some(Cycle::LONG);
        let market = Market { advertisers: self.table.tenants().unwrap_or(ADVERTISERS), mix: self.table.mix, cycle };
        let history = History { seed: self.seed, market, rows: self.rows as u64 / u64::from(one_in), one_in, from, to };

        let scratch = tempfile::tempdir()?;
        let folder = self.out.as_deref().unwrap_or(scratch.path());
        std::fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
        std::fs::write(folder.join("table.json"), serde_json::to_vec_pretty(&spec)?)?;
        let ledger = match self.backfill {
            true => {
                let ledger = Ledger::read(ledger_path)?;
                ensure!(ledger.history.market.mix == market.mix, "--backfill: give the --mix that made the table");
                Ledger { history, ..ledger }
            }
            false => Ledger {
                audience: spec.name.clone(),
                table: spec,
                partitions: self.table.partitions as usize,
                history,
                streams: Vec::new(),
                has_labels: self.joins || self.table.is_production(),
                portal_key: (self.row_filter || self.table.is_production()).then(rand::random),
            },
        };
        if self.out.is_none() && self.shard.index == 0 && !self.backfill {
            create(client, &ledger).await?;
        }
        ledger.write(ledger_path)?;

        // Each part is one stretch of time, so that parts do not cut up each other's files.
        let Range { start, end } = self.shard.stretch_of(0..history.rows);
        let firsts: Vec<_> = (start..end).step_by(FILE_ROWS as usize).collect();
        let (mut loading, mut paused) = (Duration::ZERO, Duration::ZERO);
        for firsts in firsts.chunks(FILES_PER_LOAD) {
            let files = firsts.iter().map(|first| (*first, folder.join(format!("{first:013}.parquet"))));
            let write = move |(first, path): (u64, PathBuf)| {
                history.write_parquet(first..end.min(first + FILE_ROWS), &path).map(|()| path)
            };
            let files = in_parallel(files, write).await?.into_iter().collect::<Result<Vec<_>, _>>()?;
            if self.out.is_none() {
                paused += self.wait_for_room(client, &ledger.table.name).await;
                let started = Instant::now();
                let numbers = firsts[0]..end.min(firsts[firsts.len() - 1] + FILE_ROWS);
                let sampled = format!("--sampled-one-in {one_in} --sampled-time {}", history.time_of(numbers));
                let flags = sampled.split(' ').filter(|_| history.is_sampled()).map(OsStr::new);
                let words = ["load", &ledger.table.name].map(OsStr::new).into_iter().chain(flags);
                print!(
                    "{}",
                    client.baton(Vec::from_iter(words.chain(files.iter().map(|file| file.as_os_str())))).await?
                );
                loading += started.elapsed();
                files.iter().try_for_each(std::fs::remove_file)?;
            }
        }
        let (loading, paused) = (loading.as_secs_f64(), paused.as_secs_f64());
        println!("{}", json!({"rows": end - start, "load_seconds": loading, "paused_seconds": paused}));
        Ok(())
    }

    /// Returns how long it waited. It also waits while the status cannot be read.
    async fn wait_for_room(&self, client: &Client, table: &str) -> Duration {
        let started = Instant::now();
        while let Some(most) = self.most_raw_rows
            && client.table_status(table).await["rows"].as_f64().is_none_or(|rows| rows > most)
        {
            tokio::time::sleep(STATUS_EVERY).await;
        }
        started.elapsed()
    }
}

async fn create(client: &Client, ledger: &Ledger) -> anyhow::Result<()> {
    if let Some(servers) = &ledger.table.source.kafka {
        kafka::Topic::new(servers, ledger.table.topic())?.create(ledger.partitions as u32).await?;
    }
    client.create_table(&ledger.table).await?;
    if ledger.has_labels {
        dimension::create(client, ledger).await?;
    }
    if let Some(key) = &ledger.portal_key {
        portal::create(client, ledger, key).await.context("a row filter needs a cluster with --admin-token-file")?;
    }
    Ok(())
}

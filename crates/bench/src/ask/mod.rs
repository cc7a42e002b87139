//! Asking queries open-loop: each is sent when it is due, whatever has become of the others, and its latency runs from
//! then. So a stall shows in every query that it delays.

mod audience;
mod expected;
mod oracle;
mod panels;
mod query;
mod question;
mod record;
mod results;
mod sample;
mod sightings;
#[cfg(test)]
mod tests;
mod totals;

pub use record::Record;
pub use results::Results;

use crate::{
    Shard,
    client::{self, Answer, Client, Failure, Reply, Request, TIMEOUT},
    dimension,
    ledger::{Ledger, Offsets},
    now,
    report::{Line, Measured, Monitor, MonitorArgs, Step, Tally},
};
use anyhow::ensure;
use audience::{Audience, AudienceArgs};
use baton_types::{Millis, time::SECOND};
use futures::StreamExt;
use parking_lot::Mutex;
use query::{Class, Query, Test};
use question::{Occasion, Question};
use sample::Sampler;
use sightings::Sightings;
use std::{
    ops::Range,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{runtime::Handle, sync::Semaphore};
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

const PROBE_EVERY: Duration = Duration::from_millis(50);
const PROBE_LABELS_EVERY: Duration = Duration::from_millis(250);
const WARMUP_SECONDS: u32 = 10;
const PRIMING_AT_ONCE: usize = 8;
const LONGEST_PRIMING: Duration = Duration::from_secs(120);

#[derive(clap::Args, Debug)]
#[command(next_help_heading = "Queries")]
pub struct AskArgs {
    /// Queries a second, one rate for each step, separated by commas
    #[arg(long, value_delimiter = ',', default_value = "100")]
    qps: Vec<u32>,
    /// The length of each step
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    /// Seconds that are not reported, at the first rate and at each that adds viewers [default: 10, or one refresh in the production mix]
    #[arg(long)]
    warmup: Option<u32>,
    // This measures a cluster that has just started: from an empty page cache at 1,500 queries/s, 2,899 queries failed
    // in the first 10 s, and none after. It is off so that the figures are those of a warm cluster. Turn it on to
    // measure a start. See journal/measurements/other-schemas.md.
    /// Start at once: without warming up, and without opening every dashboard first
    #[arg(long)]
    cold: bool,
    // This switch is explained at `no_cache` in crates/cli/src/sql.rs.
    #[arg(long)]
    no_cache: bool,
    // This switch is explained at `no_summaries` in crates/cli/src/sql.rs.
    #[arg(long)]
    no_summaries: bool,
    // This switch is explained at `estimate` in crates/sql/src/lib.rs.
    /// Analysts allow estimates. In the production mix, and over a sampled history, they always do
    #[arg(long)]
    estimate: bool,
    /// About how many rows an estimate may read, such as 1e6 [default: the cluster's]
    #[arg(long)]
    estimate_rows: Option<f64>,
    // This lets a broker see a dashboard often enough to update its cached results. The gain was not measured on its
    // own. It is off because one broker, the default, has no use for it. Turn it on with several, as the runs in
    // journal/scale-out.md and journal/sampled-history.md did.
    /// Send each tenant to one broker, as a load balancer with sticky sessions would
    #[arg(long)]
    sticky: bool,
    /// How many answers to check, of each kind of query in each step
    #[arg(long, default_value_t = 3)]
    check: usize,
    /// At most this many queries are under way. The others wait, and that counts
    #[arg(long, default_value_t = 900, value_parser = clap::value_parser!(u32).range(1..))]
    connections: u32,
    // This lets one class be studied in the seconds of a fault. Its cost was not measured. It is off because it needs a
    // file, which gets a line for each query. Turn it on for runs with faults, as in journal/sampled-history.md.
    /// Write each query's time, class, wait, rows read and failure to this file, as NDJSON
    #[arg(long)]
    record: Option<PathBuf>,
    // This frees a large cluster while its answers are judged, which can take minutes. It is off because a run should
    // check itself. Turn it on with several drivers. See journal/production-mix.md.
    /// Judge nothing, and save all waits and the sampled answers to this file after each step, for `report` and `judge`
    #[arg(long, value_name = "FILE")]
    pub save: Option<PathBuf>,
    #[command(flatten)]
    audience: AudienceArgs,
    #[command(flatten)]
    monitor: MonitorArgs,
}

struct Asker {
    client: Client,
    ledger: Ledger,
    cache: bool,
    summaries: bool,
    estimate: bool,
    estimate_rows: Option<u64>,
    sticky: bool,
    connections: Semaphore,
    /// A flood has its own, so that it holds nobody up in this process.
    flood_connections: Semaphore,
    audience: Mutex<Audience>,
    tally: Arc<Mutex<Tally>>,
    sampler: Mutex<Sampler>,
    regressions: Mutex<Vec<String>>,
    sightings: Mutex<Sightings>,
    record: Option<Record>,
}

/// Runs the steps, and prints each one's results as it ends.
pub async fn drive(client: &Client, ledger: &Ledger, args: &AskArgs, shard: Shard) -> anyhow::Result<Results> {
    let (is_production, estimate) = (ledger.is_production(), args.estimate || ledger.is_production());
    ensure!(!(is_production && args.sticky), "--sticky: in the production mix, the balancer knows nothing of tenants");
    ensure!(estimate || args.estimate_rows.is_none(), "--estimate-rows needs --estimate");
    let asker = Arc::new(Asker {
        client: client.clone(),
        ledger: ledger.clone(),
        cache: !args.no_cache,
        summaries: !args.no_summaries,
        estimate: estimate || ledger.history.is_sampled(),
        estimate_rows: args.estimate_rows.map(|rows| rows as u64),
        sticky: args.sticky,
        connections: Semaphore::new(args.connections as usize),
        flood_connections: Semaphore::new(args.connections as usize),
        audience: Audience::new(args.audience.clone(), ledger.clone(), estimate, shard)?.into(),
        tally: Arc::default(),
        sampler: Sampler::new(ledger.history.market.mix, args.check).into(),
        regressions: Mutex::default(),
        sightings: Mutex::default(),
        record: args.record.as_deref().map(Record::create).transpose()?,
    });
    let monitor = Arc::new(Monitor::new(&args.monitor, client, &ledger.table.name)?);
    let _series = AbortOnDropHandle::new(tokio::spawn(monitor.clone().follow(asker.tally.clone())));
    let _probe = AbortOnDropHandle::new(tokio::spawn(asker.clone().probe()));
    let _probe_of_labels = AbortOnDropHandle::new(tokio::spawn(asker.clone().probe_labels()));
    let mut results = Results::new(ledger);
    args.save.iter().try_for_each(|path| results.save(path))?;
    // Every page of the production mix opens in the course of one refresh, which keeps several drivers in step.
    let refresh = asker.audience.lock().refresh_seconds().filter(|_| is_production);
    let warmup = args.warmup.unwrap_or(refresh.map_or(WARMUP_SECONDS, |seconds| seconds as u32));
    asker.sight_both().await;
    for &qps in &args.qps {
        let newcomers = asker.audience.lock().seat_for(qps.into());
        if !args.cold && (results.steps.is_empty() || !newcomers.is_empty()) {
            asker.prime(if is_production { 0..0 } else { newcomers }).await;
            asker.step(qps, warmup).await?;
        }
        asker.tally.lock().restart();
        let (from, before) = (now(), monitor.usage());
        asker.step(qps, args.seconds).await?;
        let (qps, record) = (f64::from(qps) / shard.count as f64, asker.tally.lock().restart());
        let measured = Measured { qps, seconds: args.seconds, from, record };
        let step = Step::new(&measured, shard.count, &before, &monitor.usage());
        println!("{step}");
        asker.sight_both().await;
        let (samples, sightings) = (asker.sampler.lock().take(), asker.sightings.lock());
        results.samples.extend(samples.into_iter().map(|sample| sample.placed(&sightings)));
        results.changes = sightings.changes();
        drop(sightings);
        results.wrong.append(&mut asker.regressions.lock());
        results.steps.push(step);
        if let Some(path) = &args.save {
            results.measured.push(measured.rounded());
            results.save(path)?;
        }
    }
    Ok(results)
}

/// How far back a query may look and be sure that nothing in its window expires before it is answered.
fn reach(ledger: &Ledger) -> Option<Millis> {
    ledger.table.retention.map(|retention| retention.0 - TIMEOUT.as_millis() as Millis - 2 * SECOND)
}

impl Asker {
    /// `person` stays with one broker in the production mix.
    async fn send(&self, query: &Query, estimate: bool, floods: bool, person: Option<u64>) -> Result<Reply, Failure> {
        let _connection = if floods { &self.flood_connections } else { &self.connections }.acquire().await;
        let session = match query.tests[..] {
            _ if self.ledger.is_production() => person.map(|person| (person >> 32) as u32),
            [Test::Is(_, tenant)] if self.sticky => Some(tenant),
            [] if self.sticky => Some(0),
            _ => None,
        };
        let request = Request {
            query: query.sql(&self.ledger.table.name),
            cache: self.cache,
            summaries: self.summaries,
            estimate,
            // With a budget of its own, a query that cannot be estimated would be refused.
            estimate_rows: self.estimate_rows.filter(|_| estimate && query.panel.is_estimable()),
            session,
            token: query.token.clone(),
        };
        self.client.sql(&request).await
    }

    async fn ask(&self, question: Question, due: Instant) {
        let estimate = self.estimate && question.class == Class::Analyst;
        let least_version = self.sightings.lock().newest_version();
        let answer = self.send(&question.query, estimate, question.occasion == Occasion::Flood, question.person);
        let answer = tokio::time::timeout_at((due + TIMEOUT).into(), answer).await;
        let answer = answer.unwrap_or_else(|_| Err(Failure::Other("no answer in time".to_owned())));
        let outcome = answer.as_ref().map(|_| due.elapsed());
        let lines = question.lines(self.ledger.history.market.mix, answer.as_ref().ok());
        self.tally.lock().record(lines, due, outcome);
        if let Some((line, is_whole)) = question.end_of_page(answer.is_ok()) {
            self.tally.lock().time(line, due, is_whole.then(|| due.elapsed()));
        }
        self.record.as_ref().inspect(|record| record.add(&question, due.elapsed(), &answer));
        if let Ok(reply) = answer {
            self.sampler.lock().offer(question, estimate, least_version, reply);
        }
    }

    /// Opens these dashboards, a few at a time. Those that it does not get to will count as first openings.
    async fn prime(&self, seats: Range<usize>) {
        let questions = seats.flat_map(|viewer| self.audience.lock().dashboard(viewer, now()));
        let ask = |question| self.ask(question, Instant::now());
        let in_time = futures::stream::iter(questions).take_until(tokio::time::sleep(LONGEST_PRIMING));
        in_time.for_each_concurrent(PRIMING_AT_ONCE, ask).await;
    }

    /// Asks for `seconds`, and waits for the answers. A thread keeps the time, since tokio's timers are a millisecond coarse.
    async fn step(self: &Arc<Self>, qps: u32, seconds: u32) -> anyhow::Result<()> {
        let (tasks, runtime) = (TaskTracker::new(), Handle::current());
        let first = now() / SECOND * SECOND + SECOND;
        let start = Instant::now() + Duration::from_millis((first - now()).max(0) as u64);
        let plan = |second: u32| {
            let asker = self.clone();
            let time = first + Millis::from(second) * SECOND;
            tokio::task::spawn_blocking(move || asker.audience.lock().second(time, qps.into()))
        };
        let mut planned = None;
        for second in 0..seconds {
            let questions = planned.take().unwrap_or_else(|| plan(second)).await?;
            planned = (second + 1 < seconds).then(|| plan(second + 1));
            let (asker, tasks, runtime) = (self.clone(), tasks.clone(), runtime.clone());
            let send = move || {
                for (at, question) in questions {
                    let (asker, due) = (asker.clone(), start + Duration::from_secs(second.into()) + at);
                    std::thread::sleep(due.saturating_duration_since(Instant::now()));
                    tasks.spawn_on(async move { asker.ask(question, due).await }, &runtime);
                }
            };
            tokio::task::spawn_blocking(send).await?;
        }
        tokio::time::sleep_until((start + Duration::from_secs(seconds.into())).into()).await;
        tasks.close();
        tasks.wait().await;
        Ok(())
    }

    async fn sight_offsets(&self) -> Result<Offsets, Failure> {
        let window = baton_types::Interval::new(now() - 5 * SECOND, now());
        let query = Query::new(&Class::Advertiser.panels()[0], vec![panels::RARE], window);
        let answer: Answer = client::parse(&self.send(&query, false, false, None).await?.body)?;
        let offsets = answer.offsets(&self.ledger.table.name);
        self.sightings.lock().add_offsets(answer.version(), &offsets);
        Ok(offsets)
    }

    async fn sight_labels(&self) -> Result<(), Failure> {
        if self.ledger.has_labels {
            let (version, revision) = dimension::revision(&self.client, &self.ledger.table.name).await?;
            self.sightings.lock().add_revision(version, revision);
        }
        Ok(())
    }

    /// Gives every answer a sighting before it or after it, unless the cluster stays silent for a request's timeout.
    async fn sight_both(&self) {
        let started = Instant::now();
        while self.sight_offsets().await.and(self.sight_labels().await).is_err() && started.elapsed() < TIMEOUT {
            tokio::time::sleep(PROBE_EVERY).await;
        }
    }

    async fn probe_labels(self: Arc<Self>) {
        loop {
            tokio::time::sleep(PROBE_LABELS_EVERY).await;
            _ = self.sight_labels().await;
        }
    }

    /// Samples the age of the oldest event that answers do not count yet, and sees that they never go backwards.
    async fn probe(self: Arc<Self>) {
        let Some(stream) = self.ledger.streams.last() else { return };
        let mut seen = Offsets::new();
        while now() < stream.end {
            tokio::time::sleep(PROBE_EVERY).await;
            let sent = Instant::now();
            if let Ok(offsets) = self.sight_offsets().await {
                if seen.iter().any(|(partition, offset)| offsets.get(partition).unwrap_or(&0) < offset) {
                    self.regressions
                        .lock()
                        .push(format!("an answer as of {seen:?} was followed by one as of {offsets:?}"));
                }
                seen = offsets;
            }
            let age = self.ledger.oldest_beyond(&seen).map_or(0, |due| (now() - due).max(0));
            self.tally.lock().time(Line::Visibility, sent, Some(Duration::from_millis(age as u64)));
        }
    }
}

//! Has the servers run a load from S3, and follows it.

use super::{
    input::Surveyed,
    open::{FinishedLoad, OpenLoad},
};
use crate::{
    client::{CHANGE_RETRY_TIMEOUT, Client, Failure},
    infer,
    sql::items,
    terminal,
};
use baton_api::http::MAX_PARTS_BYTES;
use baton_import::load::{part::PartWork, plan};
use baton_storage::S3Lender;
use indicatif::ProgressBar;
use reqwest::Method;
use serde_json::{Value, json};
use std::time::{Duration, Instant};
use tokio_util::sync::CancellationToken;

/// With several parts for each core, none is idle for long at the end. More would make smaller segments.
const PARTS_PER_CORE: usize = 4;
/// A part must be staged before its first files count as garbage, which is after ten minutes by default. Text that cannot
/// be cut is one part, so servers take it only up to about this many rows.
const MAX_SLICE_ROWS: u64 = 100_000_000;
/// A part's objects are read one after the other, so thousands of tiny ones would be minutes of waiting.
const MAX_PART_SLICES: usize = 128;
/// The broker is asked often at first, so that a small load returns at once.
const WATCH_INTERVALS: std::ops::Range<Duration> = Duration::from_millis(20)..Duration::from_millis(500);
/// Without a terminal, progress is a line at most this often.
const LINE_INTERVAL: Duration = Duration::from_secs(1);

/// The servers of a cluster that can run a load, as one command sees them.
pub struct Servers {
    lender: S3Lender,
    /// The same for each run of the same command on the same store.
    command: String,
    cores: usize,
    /// The id of the load that an earlier run of the command has left running.
    pub running: Option<String>,
}

pub enum Outcome {
    Finished(FinishedLoad),
    /// Nothing is running the load, for this reason. It is still open.
    NotRun(String),
}

impl Servers {
    /// `None` if the table does not exist, or if the broker is of a release that runs no loads.
    pub async fn ask(client: &Client, table: &str, command: &str) -> anyhow::Result<Option<Self>> {
        let reply = match client.get(&["tables", table, "loads"]).await {
            Err(Failure::Refused(_)) => return Ok(None),
            reply => reply?,
        };
        // To attach is to lend keys, and the same address means other objects in another store.
        let lender = S3Lender::of_environment()?;
        let command = format!("{command}{:016x}", xxhash_rust::xxh3::xxh3_64(lender.store().as_bytes()));
        let running = items(&reply["loads"]).find(|it| it["command"] == command).map(|it| terminal::cell(&it["load"]));
        let cores = reply["cores"].as_u64().unwrap_or(0).max(1) as usize;
        Ok(Some(Self { lender, command, cores, running }))
    }

    /// The body that has them run the load, without the access to the bucket.
    fn describe(
        &self,
        Surveyed { spec, inputs, slices, nulls, .. }: &Surveyed,
        holds_rows: bool,
    ) -> Result<Value, String> {
        if let Some(slice) = slices.iter().find(|slice| slice.rows > MAX_SLICE_ROWS) {
            return Err(format!("{} is too large for a file that cannot be cut", inputs[slice.input].name));
        }
        let part = |slices: &[plan::Slice]| {
            let work = serde_json::to_string(&PartWork::new(slices, inputs, nulls)?).ok()?;
            Some(json!({"bytes": slices.iter().map(|slice| slice.bytes).sum::<u64>(), "work": work}))
        };
        let runs = plan::plan(slices, spec, self.cores * PARTS_PER_CORE, usize::MAX / 2).runs;
        let parts = runs
            .iter()
            .flat_map(|run| run.chunks(MAX_PART_SLICES))
            .map(part)
            .collect::<Option<Vec<_>>>()
            .ok_or("some files are not in S3")?;
        let body = json!({"command": self.command, "holds_rows": holds_rows, "parts": parts});
        if body.to_string().len() < MAX_PARTS_BYTES { Ok(body) } else { Err("it has too many files".into()) }
    }

    async fn send(&self, load: &OpenLoad, mut body: Value) -> Result<(), Failure> {
        body["access"] = json!(self.lender.lend().await.map_err(|error| Failure::Denied(error.to_string()))?);
        let request = || load.request(Method::POST, &["run"]).json(&body);
        // After a copy whose outcome is unknown, a refusal must not be taken to mean that no server has begun.
        load.client.append_with_retries(CHANGE_RETRY_TIMEOUT, request).await.map(drop)
    }

    /// Runs the load to its end. With [`Outcome::NotRun`], no server has touched it.
    pub async fn run(
        &self,
        load: &OpenLoad,
        surveyed: &Surveyed,
        holds_rows: bool,
        interrupt: &CancellationToken,
    ) -> anyhow::Result<Outcome> {
        let body = match self.describe(surveyed, holds_rows) {
            Ok(body) => body,
            Err(why) => return Ok(Outcome::NotRun(why)),
        };
        let run = async {
            match self.send(load, body.clone()).await {
                Err(Failure::Denied(why) | Failure::Refused(why)) => return Ok(Outcome::NotRun(why)),
                sent => sent?,
            }
            let objects = terminal::count(surveyed.inputs.len() as u64, "object");
            terminal::note(&format!("loading {objects} on the servers; Ctrl-C cancels the load"));
            loop {
                match self.follow(load).await? {
                    // Its broker was lost, and with it the keys. The parts that are staged need not be run again.
                    Outcome::NotRun(_) => match self.send(load, body.clone()).await {
                        Ok(()) | Err(Failure::Refused(_)) => tokio::time::sleep(WATCH_INTERVALS.end).await,
                        Err(failure) => return Err(failure),
                    },
                    finished => return Ok(finished),
                }
            }
        };
        settled(load, interrupt, run).await
    }

    /// Follows a load that is running already.
    pub async fn attach(&self, load: &OpenLoad, interrupt: &CancellationToken) -> anyhow::Result<Outcome> {
        terminal::note("attached to this load, which is running on the servers already; Ctrl-C cancels it");
        settled(load, interrupt, self.follow(load)).await
    }

    async fn follow(&self, load: &OpenLoad) -> Result<Outcome, Failure> {
        let (mut progress, started) = (Progress::new(), Instant::now());
        loop {
            let keys = json!({"keys": self.lender.lend().await.ok().and_then(|access| access.keys)});
            let request = || load.request(Method::POST, &["watch"]).json(&keys);
            let reply = load.client.send_with_retries(CHANGE_RETRY_TIMEOUT, request).await?;
            match reply["state"].as_str() {
                Some("running") => progress.show(&reply),
                Some("idle") => return Ok(Outcome::NotRun("its broker was lost".into())),
                Some("failed") => return Err(Failure::Refused(reply["error"].as_str().unwrap_or_default().into())),
                _ => {
                    return serde_json::from_value(reply)
                        .map(Outcome::Finished)
                        .map_err(|it| Failure::Unknown(it.to_string()));
                }
            }
            tokio::time::sleep((started.elapsed() / 50).clamp(WATCH_INTERVALS.start, WATCH_INTERVALS.end)).await;
        }
    }
}

/// Aborts the load if `work` fails or is interrupted. A broker may finish it at any moment, so only an abort that succeeds
/// shows that nothing was loaded.
async fn settled(
    load: &OpenLoad,
    interrupt: &CancellationToken,
    work: impl Future<Output = Result<Outcome, Failure>>,
) -> anyhow::Result<Outcome> {
    let why = match interrupt.run_until_cancelled(work).await {
        Some(Ok(outcome)) => return Ok(outcome),
        Some(Err(Failure::Busy(why) | Failure::Unknown(why))) => {
            let advice = "the load may go on without this command, which attaches to it if it is run again";
            return Err(Failure::Unknown(format!("{why}\n{advice}")).into());
        }
        Some(Err(failure)) => failure.to_string(),
        None => "interrupted".into(),
    };
    Err(load.settle(Failure::Unknown(why)).await)
}

/// Shows progress as a bar on a terminal, and as lines elsewhere.
struct Progress {
    bar: ProgressBar,
    last_line: Option<(Instant, u64)>,
    has_told_problem: bool,
}

impl Progress {
    fn new() -> Self {
        Self { bar: terminal::progress_bar(), last_line: None, has_told_problem: false }
    }

    fn show(&mut self, reply: &Value) {
        let rows = terminal::count(reply["rows"].as_u64().unwrap_or(0), "row");
        let percent = (reply["progress"].as_f64().unwrap_or(0.0) * 100.0).round() as u64;
        if self.bar.is_hidden()
            && self.last_line.is_none_or(|(at, last)| at.elapsed() >= LINE_INTERVAL && last < percent)
        {
            terminal::note(&format!("{percent}%  {rows}"));
            self.last_line = Some((Instant::now(), percent));
        }
        terminal::show_progress(&self.bar, reply);
        self.bar.set_message(rows);
        if let Some(problem) = reply["problem"].as_str().filter(|_| !self.has_told_problem) {
            self.bar.suspend(|| infer::note(&format!("a part of the load will be tried again: {problem}")));
        }
        self.has_told_problem = reply["problem"].is_string();
    }
}

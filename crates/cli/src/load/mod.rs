//! `baton load`: builds segment files here, in parallel, and has them committed together or not at all.
//!
//! ```text
//! input ─► `baton_import::load` ─► broker ─► deep storage ─► one commit
//! ```

mod create;
pub mod input;

use crate::{
    client::{CHANGE_RETRY_TIMEOUT, Client, Connection, Failure, LOOK_FIRST},
    infer,
    machine::{self, Size},
    terminal,
};
use anyhow::{Context, anyhow, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use baton_import::{
    infer::Hints,
    input::{Input, NullMarkers, Quoting},
    load::{
        self, Holds,
        gather::{self, Gatherer, LoadContext},
        plan,
    },
};
use baton_segment::Segment;
use baton_types::{Format, TableSpec, format};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use input::Reading;
use reqwest::Method;
use serde_json::{Value, json};
use std::{
    collections::BTreeSet,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::{runtime::Handle, task::JoinSet};

/// How many small files one worker uploads at a time.
const CONCURRENT_UPLOADS: usize = 16;

#[derive(clap::Args)]
pub struct Args {
    table: String,
    /// Files or folders of Parquet, JSON or CSV, here or at s3://, gs:// or az://; text may be compressed. Give them in order of time
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    // This switch is explained at `Begin::replace` in crates/api/src/http/loads.rs.
    /// Put these rows in the place of all that the table has in this interval, or with `all` in any; `table rollback` undoes it
    #[arg(long, value_name = "FROM/TO")]
    replace: Option<String>,
    // This switch is explained at `Begin::sampled` in crates/api/src/http/loads.rs.
    /// The rows are a sample: each event had one chance in N to be among them. Only estimates can then be asked of their time
    #[arg(long, value_name = "N", requires = "sampled_time")]
    sampled_one_in: Option<u32>,
    /// The time that was sampled, which has all the rows
    #[arg(long, value_name = "FROM/TO", requires = "sampled_one_in")]
    sampled_time: Option<String>,
    /// What the files hold [default: events, but a file with the fields of an export is refused if the table would change it]
    #[arg(long, value_enum)]
    holds: Option<Holds>,
    #[command(flatten)]
    reading: Reading,
    /// About how much to use for sorting [default: a quarter of the machine's, at most 6GiB]
    #[arg(long, value_name = "SIZE")]
    memory: Option<Size>,
    /// Taken for symmetry: a replacement can be undone, so it does not ask
    #[arg(long, hide = true)]
    yes: bool,
    #[command(flatten, next_help_heading = "For a table that does not exist")]
    hints: Hints,
    #[command(flatten)]
    connection: Connection,
}

impl Args {
    pub fn new(table: String, files: Vec<PathBuf>, connection: Connection) -> Self {
        Self {
            table,
            files,
            replace: None,
            sampled_one_in: None,
            sampled_time: None,
            holds: None,
            reading: Reading::default(),
            hints: Hints::default(),
            memory: None,
            yes: false,
            connection,
        }
    }
}

/// A load that has begun.
struct Load {
    client: Client,
    table: String,
    id: String,
    files: AtomicU64,
    rows: AtomicU64,
}

pub async fn run(mut args: Args) -> anyhow::Result<()> {
    let (started, client) = (Instant::now(), Client::new(&args.connection)?);
    if args.holds == Some(Holds::Rows) {
        args.reading.quoting.get_or_insert(Quoting::On);
    }
    let inputs = input::open_all(&args.files, &args.reading).await?;
    // A replacement concerns existing rows, so with `--replace` a missing table means a misspelt name and is not
    // created.
    let is_new = args.replace.is_none() && create::if_absent(&client, &args, &inputs).await.map_err(nothing_loaded)?;
    let table = args.table.clone();
    // A table that was inferred from the files is made to read them as events.
    args.holds = if is_new { Some(Holds::Events) } else { args.holds };
    let loaded = load_files(client, args, inputs, started).await;
    // Others may be writing to the new table by now, so dropping it is left to the user.
    if is_new && loaded.is_err() {
        infer::note(&format!("table {table} stays; `baton table drop {table}` lets the next load infer it anew"));
    }
    loaded
}

async fn load_files(client: Client, args: Args, inputs: Vec<Input>, started: Instant) -> anyhow::Result<()> {
    let declared = client.send(definition_request(&client, &args.table)).await.map_err(nothing_loaded)?;
    let declared: TableSpec = serde_json::from_value(declared)?;
    let spec = if args.holds == Some(Holds::Rows) { declared.for_own_rows() } else { declared.clone() };
    let spec = Arc::new(with_stored_formulas(&client, spec).await.map_err(nothing_loaded)?);
    let (slices, nulls) = survey(&inputs, &spec, args.holds, args.reading.null_markers()).await?;
    let memory = args.memory.unwrap_or(Size((machine::memory().0 / 4).min(6 << 30)));
    let plan = plan::plan(&slices, &spec, machine::cores(), memory.0);
    let style = ProgressStyle::with_template("{wide_bar} {percent}%  {msg}  {elapsed}")?;
    let bar = ProgressBar::new(slices.iter().map(|slice| slice.bytes).sum()).with_style(style);
    bar.enable_steady_tick(Duration::from_millis(200));

    let interrupted = machine::stop_requested()?;
    let mut begin = json!({"replace": args.replace});
    if let Some(one_in) = args.sampled_one_in {
        begin["sampled"] = json!({"one_in": one_in, "interval": args.sampled_time});
    }
    let begun = client.post_change(&["tables", &args.table, "loads"], &begin).await;
    let begun = begun.map_err(nothing_loaded)?;
    let (id, file_bytes) = (terminal::cell(&begun["load"]), begun["max_file_bytes"].as_u64().unwrap_or(u64::MAX));
    let load = Arc::new(Load { client, table: args.table, id, files: 0.into(), rows: 0.into() });
    let upload = {
        let (load, bar, runtime) = (load.clone(), bar.clone(), Handle::current());
        Box::new(move |files: Vec<Segment>| {
            let uploads = stream::iter(files).map(Ok);
            runtime.block_on(uploads.try_for_each_concurrent(CONCURRENT_UPLOADS, |file| load.upload(file, &bar)))
        })
    };
    let context = Arc::new(LoadContext {
        spec,
        // Only brokers of the previous release do not name it.
        cluster_format: serde_json::from_value(begun["format"].clone()).unwrap_or(Format::PREVIOUS),
        plan,
        split: gather::by_month(),
        file_bytes,
        upload,
        abandoned: false.into(),
        filtered: 0.into(),
    });
    let mut interrupted = std::pin::pin!(interrupted);
    let checked = async {
        build(&context, inputs, nulls, &bar).await?;
        load.check_definition(&declared).await
    };
    let built = tokio::select! {
        built = checked => built,
        () = &mut interrupted => Err(anyhow!("interrupted")),
    };
    if let Err(error) = built {
        context.abandoned.store(true, Relaxed);
        bar.finish_and_clear();
        load.abort().await;
        return Err(nothing_loaded(error));
    }
    bar.set_message("copying to servers");
    let finished = tokio::select! {
        finished = load.finish() => finished,
        () = interrupted => Err(Failure::Unknown("interrupted".into())),
    };
    bar.finish_and_clear();
    let version = match finished {
        Ok(reply) => reply["version"].clone(),
        Err(failure) => return Err(load.settle(failure).await),
    };
    let (rows, files) = (terminal::count(load.rows.load(Relaxed), "row"), load.files.load(Relaxed));
    let (files, table, took) = (terminal::count(files, "segment"), &load.table, started.elapsed());
    terminal::report(&format!("loaded {rows} into {table} as {files} in {took:.1?}, at version {version}\n"));
    if let filtered @ 1.. = context.filtered.load(Relaxed) {
        terminal::note(&format!("the table's explode or where left no row of {}", terminal::count(filtered, "record")));
    }
    if context.spec.dedupe.is_some() {
        infer::note(baton_types::dedupe::Dedupe::NOTE_FOR_LOADS);
    }
    if let Some(interval) = args.replace {
        terminal::note(&format!("they replace {interval}; `baton table rollback {table} {version}` undoes that"));
    }
    Ok(())
}

fn definition_request(client: &Client, table: &str) -> reqwest::RequestBuilder {
    client.request(Method::GET, &["tables", table]).query(&[("tuned_layout", true)])
}

/// Gets the formulas that the table's topics are read with, since this release may compile their text to others.
async fn with_stored_formulas(client: &Client, spec: TableSpec) -> anyhow::Result<TableSpec> {
    if !spec.has_sql() {
        return Ok(spec);
    }
    let reply = client.send(client.request(Method::GET, &["tables", &spec.name]).query(&[("formulas", true)])).await?;
    let encoded = reply["formulas"].as_str().context("the broker did not give the table's formulas")?;
    Ok(TableSpec { formulas: format::decode(&BASE64_STANDARD.decode(encoded)?)?, ..spec })
}

/// Compiles the `as` and `where` of a table file.
pub async fn with_formulas(spec: TableSpec) -> anyhow::Result<TableSpec> {
    if !spec.has_sql() {
        return Ok(spec);
    }
    Ok(baton_sql::Engine::new(baton_sql::Limits::default()).compile_formulas(spec).await?)
}

/// Formats an error without the advice on repeating a single request, since the outcome of the whole load is reported
/// separately.
fn cause(error: impl Into<anyhow::Error>) -> String {
    format!("{:#}", error.into()).replace(LOOK_FIRST, "")
}

/// Adds "nothing was loaded" to an error. Use this only if the load can never be committed, whatever became of the
/// failed request.
fn nothing_loaded(error: impl Into<anyhow::Error>) -> anyhow::Error {
    anyhow!("{}\nnothing was loaded", cause(error))
}

/// Cuts the files into slices, and learns how the CSV files among them write null.
async fn survey(
    inputs: &[Input],
    spec: &Arc<TableSpec>,
    holds: Option<Holds>,
    mut nulls: NullMarkers,
) -> anyhow::Result<(Vec<plan::Slice>, NullMarkers)> {
    let one = |(position, input): (usize, &Input)| {
        let (input, spec) = (input.clone(), spec.clone());
        input::blocking(move || load::survey(&input, position, &spec, holds).context(input.name))
    };
    let surveys = stream::iter(inputs.iter().enumerate()).map(one).buffered(machine::cores());
    let (slices, notes): (Vec<_>, Vec<_>) = surveys.try_collect().await?;
    let (inputs, spec) = (inputs.to_vec(), spec.clone());
    let (of_nulls, nulls) = input::blocking(move || Ok((nulls.learn(&inputs, &spec), nulls))).await?;
    BTreeSet::from_iter(notes.into_iter().flatten().chain(of_nulls)).iter().for_each(|note| infer::note(note));
    Ok((slices.concat(), nulls))
}

/// Runs the workers that read the inputs and upload segments. Returns at the first error.
async fn build(
    context: &Arc<LoadContext>,
    inputs: Vec<Input>,
    nulls: NullMarkers,
    bar: &ProgressBar,
) -> anyhow::Result<()> {
    let (shared, mut workers) = (Arc::new((inputs, nulls, AtomicUsize::new(0))), JoinSet::new());
    for _ in 0..context.plan.workers {
        let (context, shared, bar) = (context.clone(), shared.clone(), bar.clone());
        workers.spawn_blocking(move || {
            let ((inputs, nulls, next), mut gatherer) = (&*shared, Gatherer::new(&context)?);
            while let number = next.fetch_add(1, Relaxed)
                && let Some(run) = context.plan.runs.get(number)
            {
                gatherer.begin_run(number);
                for slice in run {
                    let input = &inputs[slice.input];
                    load::read(input, slice, nulls, &mut gatherer).with_context(|| input.name.clone())?;
                    bar.inc(slice.bytes);
                }
                gatherer.write()?;
            }
            anyhow::Ok(())
        });
    }
    while let Some(ended) = workers.join_next().await {
        ended.context("a file could not be read; it may be damaged")??;
    }
    Ok(())
}

impl Load {
    fn request(&self, method: Method, step: &[&str]) -> reqwest::RequestBuilder {
        self.client.request(method, &[&["tables", &self.table, "loads", &self.id], step].concat())
    }

    async fn upload(&self, file: Segment, bar: &ProgressBar) -> anyhow::Result<()> {
        let reply = self.client.change(self.request(Method::POST, &["files"]).body(file.bytes().clone())).await?;
        let rows = reply["rows"].as_u64().unwrap_or(0);
        self.files.fetch_add(1, Relaxed);
        bar.set_message(terminal::count(self.rows.fetch_add(rows, Relaxed) + rows, "row"));
        Ok(())
    }

    /// Fails if the table no longer makes the rows that `declared` made. The catalog abandons the loads that are under
    /// way at such an update, but not one that begins just after it.
    async fn check_definition(&self, declared: &TableSpec) -> anyhow::Result<()> {
        let request = || definition_request(&self.client, &self.table);
        let present = serde_json::from_value(self.client.send_with_retries(CHANGE_RETRY_TIMEOUT, request).await?)?;
        ensure!(declared.loads_like(&present), "the table's columns were changed during the load; run it again");
        Ok(())
    }

    async fn finish(&self) -> Result<Value, Failure> {
        self.client
            .change(self.request(Method::POST, &["finish"]).json(&json!({"files": self.files.load(Relaxed)})))
            .await
    }

    /// Aborts the load, and returns whether it is now certain never to be committed. If this fails, the coordinator
    /// abandons the load later.
    async fn abort(&self) -> bool {
        self.client.send(self.request(Method::DELETE, &[]).timeout(Duration::from_secs(10))).await.is_ok()
    }

    /// Finds out what a failed finish means for the load. An abort that succeeds proves that the load will never be
    /// committed.
    async fn settle(&self, failure: Failure) -> anyhow::Error {
        if self.abort().await || !matches!(failure, Failure::Unknown(_)) {
            return nothing_loaded(failure);
        }
        let advice =
            "the load is committed whole or not at all, but which is unknown; count its rows before you repeat it";
        Failure::Unknown(format!("{}\n{advice}", cause(failure))).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_that_is_known_to_have_failed_casts_no_doubt_on_that() {
        let told = format!("nobody answered{LOOK_FIRST}");
        assert_eq!(nothing_loaded(Failure::Unknown(told)).to_string(), "nobody answered\nnothing was loaded");
    }
}

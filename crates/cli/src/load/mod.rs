//! `baton load`: turns files into segments, and has them committed together or not at all.
//!
//! ```text
//! input ─► objects ─► create ─► survey ─► begin ─┬─► here ─► broker ─┬─► deep storage ─► one commit
//!                                                └─► on_servers ─────┘
//! ```

mod create;
mod here;
pub mod input;
mod objects;
mod on_servers;
mod open;

use crate::{
    client::{Client, Connection, Failure},
    infer,
    machine::Size,
    terminal,
};
use anyhow::{Context, anyhow};
use base64::prelude::{BASE64_STANDARD, Engine};
use baton_api::http::ListedFolders;
use baton_import::{
    infer::Hints,
    input::{Input, Listing, Quoting, is_for_servers},
    load::Holds,
};
use baton_types::{Format, TableSpec, format};
use input::{Reading, Surveyed};
use objects::ListedObject;
use on_servers::{Outcome, Servers};
use open::{FinishedLoad, OpenLoad, definition_request, nothing_loaded};
use reqwest::Method;
use serde_json::json;
use std::{path::PathBuf, sync::Arc, time::Instant};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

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
    // This switch is explained at `Begin::overwrite` in crates/api/src/http/loads.rs.
    /// Replace the interval even if it has got rows since you exported it, which are then lost
    #[arg(long, requires = "replace")]
    overwrite: bool,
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
    /// About how much to use for sorting on this machine [default: a quarter of the machine's, at most 6GiB]
    #[arg(long, value_name = "SIZE")]
    memory: Option<Size>,
    // This loads from a bucket that the servers cannot reach, or keeps the credentials from them. It is off because it uses
    // one machine's cores, and ends with the command. See journal/lake.md.
    /// Read objects of S3 on this machine, as all other files are, and not on the servers
    #[arg(long)]
    on_client: bool,
    // This is for a folder that is emptied after each load, or whose objects expire. It is off because the rows of a compacted or
    // renamed object would count twice. See journal/objects-of-a-folder.md.
    /// Load a folder's new objects even though loaded ones have left it. Say so only if none was compacted or renamed
    #[arg(long)]
    allow_repeats: bool,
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
            overwrite: false,
            sampled_one_in: None,
            sampled_time: None,
            holds: None,
            reading: Reading::default(),
            hints: Hints::default(),
            memory: None,
            on_client: false,
            allow_repeats: false,
            yes: false,
            connection,
        }
    }
}

/// One run of `baton load`.
struct Run {
    args: Args,
    client: Client,
    started: Instant,
    /// It is cancelled by Ctrl-C.
    interrupt: CancellationToken,
    /// What the servers know this command by. `None` if its load must run here.
    command: Option<String>,
}

pub async fn run(mut args: Args) -> anyhow::Result<()> {
    let (started, client) = (Instant::now(), Client::new(&args.connection)?);
    if args.holds == Some(Holds::Rows) {
        args.reading.quoting.get_or_insert(Quoting::On);
    }
    let mut listing = input::find_all(&args.files).await?;
    let interrupt = CancellationToken::new();
    let mut run =
        Run { command: name_for_servers(&args, &listing), args, client, started, interrupt: interrupt.clone() };
    // A load on the servers outlives a command that is killed.
    for kind in [SignalKind::interrupt()].into_iter().chain(run.command.is_none().then(SignalKind::terminate)) {
        let (mut signals, interrupt) = (signal(kind)?, interrupt.clone());
        tokio::spawn(async move {
            signals.recv().await;
            interrupt.cancel();
        });
    }

    let has_attached = run.attach().await?;
    if run.args.replace.is_none() {
        listing.require_files()?;
        // Objects may have come since the load that was attached to began.
        let note = run.prepare(objects::leave_out_loaded(&run.client, &run.args.table, &mut listing)).await?;
        note.filter(|_| !has_attached).inspect(|note| infer::note(note));
    } else if has_attached {
        return Ok(());
    }
    if listing.files.is_empty() && run.args.replace.is_none() {
        if !has_attached {
            terminal::report(&format!("loaded 0 rows into {}, which has all these objects already\n", run.args.table));
        }
        return Ok(());
    }

    listing.refuse_unclear_folders(&run.args.files).map_err(nothing_loaded)?;
    let (objects, folders) = (objects::of(&listing), objects::folders_of(&listing, &run.args));
    let inputs = run.prepare(input::open_all(listing.files, &run.args.reading)).await?;
    if run.args.replace.is_some() {
        run.prepare(input::refuse_blank_replacement(&inputs)).await?;
    }
    // A replacement concerns existing rows, so with `--replace` a missing table means a misspelt name and is not
    // created.
    let is_new = run.args.replace.is_none() && run.prepare(create::if_absent(&run.client, &run.args, &inputs)).await?;
    // A table that was inferred from the files is made to read them as events.
    run.args.holds = if is_new { Some(Holds::Events) } else { run.args.holds };
    let loaded = run.load(inputs, &objects, &folders).await;
    // Others may be writing to the new table by now, so dropping it is left to the user.
    if is_new && loaded.is_err() {
        let table = &run.args.table;
        infer::note(&format!("table {table} stays; `baton table drop {table}` lets the next load infer it anew"));
    }
    loaded
}

/// A hash of all that decides which rows a command loads, if the servers can run it.
fn name_for_servers(args: &Args, listing: &Listing) -> Option<String> {
    let Args { files, replace, sampled_one_in, sampled_time, holds, reading, on_client, .. } = args;
    let can_run = !listing.files.is_empty()
        && listing.files.iter().all(|file| file.source.object_version().is_some_and(is_for_servers));
    // An append goes on to load what a running load lacks, but a replacement is the same only with the same objects.
    let objects = replace.as_ref().map(|_| json!(objects::of(listing)).to_string());
    let asked = format!("{:?}", (files, replace, sampled_one_in, sampled_time, holds, reading, objects));
    (can_run && !on_client).then(|| format!("{:032x}", xxhash_rust::xxh3::xxh3_128(asked.as_bytes())))
}

impl Run {
    async fn unless_interrupted<T>(&self, work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
        self.interrupt.run_until_cancelled(work).await.unwrap_or_else(|| Err(anyhow!("interrupted")))
    }

    /// Runs a step before the load begins.
    async fn prepare<T>(&self, step: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
        self.unless_interrupted(step).await.map_err(nothing_loaded)
    }

    async fn servers(&self) -> anyhow::Result<Option<Servers>> {
        let Some(command) = &self.command else { return Ok(None) };
        self.prepare(Servers::ask(&self.client, &self.args.table, command)).await
    }

    fn open_load(&self, id: String) -> OpenLoad {
        OpenLoad { client: self.client.clone(), table: self.args.table.clone(), id }
    }

    /// Follows the load that the same command has left running on the servers, and returns whether one has finished.
    async fn attach(&self) -> anyhow::Result<bool> {
        let Some(servers) = self.servers().await? else { return Ok(false) };
        let Some(load) = servers.running.clone().map(|id| self.open_load(id)) else { return Ok(false) };
        match servers.attach(&load, &self.interrupt).await? {
            Outcome::Finished(finished) => {
                self.report(&finished);
                Ok(true)
            }
            Outcome::NotRun(why) if load.abort().await => {
                infer::note(&format!("the load starts again, since {why}"));
                Ok(false)
            }
            Outcome::NotRun(why) => Err(load.settle(Failure::Unknown(why)).await),
        }
    }

    async fn survey(&self, mut inputs: Vec<Input>) -> anyhow::Result<Surveyed> {
        let Self { client, args, .. } = self;
        let declared: TableSpec = serde_json::from_value(client.send(definition_request(client, &args.table)).await?)?;
        let spec = if args.holds == Some(Holds::Rows) { declared.for_own_rows() } else { declared.clone() };
        let spec = Arc::new(with_stored_formulas(client, spec).await?);
        if args.holds == Some(Holds::Rows) {
            inputs.iter_mut().for_each(Input::set_exported);
        }
        // Only a key needs the order of the commits. That of the paths keeps a partition's files together.
        if !spec.has_key() && inputs.iter().all(Input::is_of_iceberg) {
            inputs.sort_by(|a, b| a.name.cmp(&b.name));
        }
        let (slices, nulls) = input::survey(&inputs, &spec, args.holds, args.reading.null_markers()).await?;
        Ok(Surveyed { declared, spec, inputs, slices, nulls })
    }

    async fn load(&self, inputs: Vec<Input>, objects: &[ListedObject], folders: &ListedFolders) -> anyhow::Result<()> {
        let Self { client, args, interrupt, .. } = self;
        let (surveyed, servers) = (self.prepare(self.survey(inputs)).await?, self.servers().await?);
        let mut begin = json!({"replace": args.replace});
        if args.overwrite {
            begin["overwrite"] = true.into();
        }
        if let Some(one_in) = args.sampled_one_in {
            begin["sampled"] = json!({"one_in": one_in, "interval": args.sampled_time});
        }
        let rows: u64 = surveyed.slices.iter().map(|slice| slice.rows).sum();
        let begin = client.request(reqwest::Method::POST, &["tables", &args.table, "loads"]).json(&begin);
        let begin = begin.header(baton_api::http::EXPECTED_ROWS, rows);
        let begun = self.prepare(async { Ok(client.change(begin).await?) }).await?;
        let load = self.open_load(terminal::cell(&begun["load"]));
        let limits = here::Limits {
            // Only brokers of the previous release do not name it.
            cluster_format: serde_json::from_value(begun["format"].clone()).unwrap_or(Format::PREVIOUS),
            file_bytes: begun["max_file_bytes"].as_u64().unwrap_or(u64::MAX),
            division: serde_json::from_value(begun["division"].clone()).ok(),
            memory: args.memory,
        };
        if !objects.is_empty() && limits.cluster_format < Format::V0_4 {
            infer::note("the table will not remember these objects, since `baton upgrade finish` has not been run");
        } else if !objects.is_empty() {
            let named = async {
                objects::name_in(&load, objects, folders, limits.cluster_format).await?;
                load.check_definition(&surveyed.declared).await
            };
            if let Err(error) = self.unless_interrupted(named).await {
                return Err(load.give_up(error).await);
            }
        }
        let is_deduplicated = surveyed.spec.dedupe.is_some();
        let holds_rows = args.holds == Some(Holds::Rows);
        let on_servers = match servers {
            Some(servers) => Some(servers.run(&load, &surveyed, holds_rows, interrupt).await?),
            None => None,
        };
        if let Some(Outcome::NotRun(why)) = &on_servers {
            infer::note(&format!("the load runs on this machine: {why}"));
        }
        self.report(&match on_servers {
            Some(Outcome::Finished(finished)) => finished,
            _ => here::run(&load, surveyed, limits, interrupt).await?,
        });
        if is_deduplicated {
            infer::note(baton_types::dedupe::Dedupe::NOTE_FOR_LOADS);
        }
        Ok(())
    }

    fn report(&self, &FinishedLoad { version, files, rows, filtered }: &FinishedLoad) {
        let rows = rows.map_or_else(|| "the rows".into(), |rows| terminal::count(rows, "row"));
        let (files, table, took) = (terminal::count(files, "segment"), &self.args.table, self.started.elapsed());
        terminal::report(&format!("loaded {rows} into {table} as {files} in {took:.1?}, at version {version}\n"));
        if let Some(filtered @ 1..) = filtered {
            terminal::note(&format!(
                "the table's explode or where left no row of {}",
                terminal::count(filtered, "record")
            ));
        }
        if let Some(interval) = &self.args.replace {
            terminal::note(&format!("they replace {interval}; `baton table rollback {table} {version}` undoes that"));
        }
    }
}

/// Gets the formulas that the table's topics are read with, since this release may compile their text to others.
async fn with_stored_formulas(client: &Client, spec: TableSpec) -> anyhow::Result<TableSpec> {
    let mut reply =
        client.send(client.request(Method::GET, &["tables", &spec.name]).query(&[("formulas", true)])).await?;
    let conventions = serde_json::from_value::<Option<_>>(reply["conventions"].take())?.unwrap_or_default();
    let spec = TableSpec { conventions, ..spec };
    if !spec.has_sql() {
        return Ok(spec);
    }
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

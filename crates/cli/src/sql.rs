//! `baton sql`: one query, a script, or a shell.

use crate::{
    client::{Client, Connection, Failure, LOOK_FIRST},
    estimate, machine, terminal,
};
use anyhow::Context;
use baton_api::split_script;
use baton_types::Span;
use reqwest::Method;
use rustyline::{DefaultEditor, error::ReadlineError};
use serde_json::{Value, json};
use std::{
    io::{self, IsTerminal, Write},
    path::Path,
    pin::pin,
    time::{Duration, Instant},
};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

/// How much longer than its query a statement may take, since servers fetch its files before it is committed.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(900);
/// A broker's timeout for a query that sets none.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long the broker may be out of reach while an asynchronous query runs.
const POLL_RETRY_TIMEOUT: Duration = Duration::from_secs(120);

/// How long a statement that has been cancelled waits to learn its outcome.
const CANCEL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// Without it: a shell, or the statements on standard input
    query: Option<String>,
    #[arg(long, value_enum, default_value = "table")]
    format: Format,
    // This switch is explained at `allow_partial` in crates/broker/src/lib.rs.
    /// Answer without the intervals that are unavailable, and name them, instead of failing
    #[arg(long)]
    allow_partial: bool,
    /// Fail if a table may lack events that were logged longer ago than this
    #[arg(long, value_name = "DURATION")]
    max_lag: Option<Span>,
    // This switch is explained at `allow_stale` in crates/broker/src/lib.rs.
    /// If the broker cannot tell that its catalog is current, take an answer that is marked stale, instead of failing
    #[arg(long, conflicts_with = "is_async")]
    allow_stale: bool,
    /// [default: 30s, or 24h with --async]
    #[arg(long, value_name = "DURATION")]
    timeout: Option<Span>,
    // This lets a query run for 24 hours instead of 300 s, and outlive its broker. One over a cold year of a billion
    // rows took 57 s, while dashboards' p99 was 22 to 23 ms, against 17 to 19 without it. It is off because each such
    // query costs a commit every 2 s, uses no cached results, and keeps deleted rows in deep storage. Turn it on for an
    // exact answer that takes too long otherwise. See journal/long-queries.md.
    /// Run it as an asynchronous query, which may take hours and gives way to others, and show its progress
    #[arg(long = "async", conflicts_with = "allow_partial")]
    is_async: bool,
    // This switch is explained at `estimate` in crates/sql/src/lib.rs.
    /// Allow an estimate from a sample, with its bounds, if the exact answer is not cheap
    #[arg(long)]
    estimate: bool,
    /// About the most rows that an estimate may read [default: by the size of the cluster]
    #[arg(long, value_name = "ROWS")]
    estimate_rows: Option<u64>,
    // This shows what a query costs without cached results and plans. It gains no speed, and its cost for one query was
    // not measured. It is off because caches give the same answer for less work. Turn it on to measure or to check an
    // answer, as journal/measurements/growth.md does for dashboards.
    /// Use no cache
    #[arg(long)]
    no_cache: bool,
    // This shows what raw rows answer, and what that costs. It is off because it gains no speed: one query over a year
    // took 16.3 ms from raw rows, and 6.9 with summaries (docs/performance.md). Turn it on to measure, or to check a
    // summary. The runs are in journal/measurements/comparisons.md.
    /// Read raw rows only
    #[arg(long)]
    no_summaries: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Table,
    Csv,
    /// The reply of /v1/sql
    Json,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = Client::new(&args.connection)?;
    match &args.query {
        Some(query) if baton_api::is_change(query) => ask_all(&client, &args, [query.as_str()]).await,
        Some(query) => ask(&client, &args, query, &CancellationToken::new()).await,
        None if io::stdin().is_terminal() => shell(&client, &args).await,
        None => {
            let script = io::read_to_string(io::stdin()).context("cannot read standard input")?;
            let (statements, rest) = split_script(&script);
            ask_all(&client, &args, statements.into_iter().chain(rest)).await
        }
    }
}

async fn shell(client: &Client, args: &Args) -> anyhow::Result<()> {
    let mut editor = DefaultEditor::new()?;
    let history = std::env::home_dir().unwrap_or_default().join(Path::new(".baton_history"));
    _ = editor.load_history(&history);
    eprintln!("End a query with `;`. \\d lists the tables, \\d NAME a table's columns, and \\q or Ctrl-D leaves.");
    let mut text = String::new();
    loop {
        match editor.readline(if text.is_empty() { "baton> " } else { "    -> " }) {
            Ok(line) if text.is_empty() && ["\\q", "quit", "exit"].contains(&line.trim()) => return Ok(()),
            Ok(line) if text.is_empty() && line.starts_with("\\d") => text = describe(line[2..].trim()),
            Ok(line) => text = text + &line + "\n",
            Err(ReadlineError::Interrupted) => text.clear(),
            Err(ReadlineError::Eof) => return Ok(()),
            Err(error) => return Err(error.into()),
        }
        let (statements, None) = split_script(&text) else { continue };
        editor.add_history_entry(text.trim())?;
        _ = editor.append_history(&history);
        let rest = if statements.len() > 1 { "\nNo statement after that one was run." } else { "" };
        if let Err(error) = ask_all(client, args, statements).await {
            eprintln!("error: {error:#}{rest}");
        }
        text.clear();
    }
}

fn describe(table: &str) -> String {
    match table.replace('\'', "''") {
        all if all.is_empty() => "SELECT TABLE_SCHEMA, TABLE_NAME FROM INFORMATION_SCHEMA.TABLES;".into(),
        one => format!("SELECT COLUMN_NAME, DATA_TYPE FROM INFORMATION_SCHEMA.COLUMNS WHERE TABLE_NAME = '{one}';"),
    }
}

async fn ask(client: &Client, args: &Args, query: &str, stop: &CancellationToken) -> anyhow::Result<()> {
    let mut body = json!({
        "query": query,
        "allow_partial": args.allow_partial,
        "timeout_ms": args.timeout.map(|timeout| timeout.0),
        "estimate": args.estimate,
        "estimate_rows": args.estimate_rows,
        "cache": !args.no_cache,
        "summaries": !args.no_summaries,
    });
    if let Some(Span(millis)) = args.max_lag {
        body["max_lag_ms"] = millis.into();
    }
    if args.allow_stale {
        body["allow_stale"] = true.into();
    }
    let (started, is_change) = (Instant::now(), baton_api::is_change(query));
    let answer = if is_change {
        let timeout = args.timeout.map_or(baton_broker::QueryOptions::LONGEST_LEASED, Span::duration) + COMMIT_TIMEOUT;
        change(client, body, timeout, stop).await
    } else if args.is_async {
        ask_asynchronously(client, &body).await.map_err(of_query)
    } else {
        let timeout = args.timeout.map_or(DEFAULT_TIMEOUT, Span::duration) + Duration::from_secs(30);
        let answer = client.send(client.request(Method::POST, &["sql"]).json(&body).timeout(timeout));
        stop.run_until_cancelled(answer).await.context("cancelled")?.map_err(of_query)
    };
    let (answer, elapsed) = (answer?, started.elapsed());
    let names: Vec<_> = items(&answer["columns"]).map(|column| column["name"].as_str().unwrap_or("")).collect();
    let (text, footer) = match args.format {
        Format::Json => (format!("{answer}\n"), None),
        Format::Csv => (csv(&answer), None),
        Format::Table => {
            let mut rows: Vec<Vec<_>> =
                items(&answer["rows"]).map(|row| items(row).map(terminal::cell).collect()).collect();
            estimate::show_bounds(&answer, &mut rows);
            let read = answer["stats"]["rows_read"].as_u64();
            let read = read.map(|rows| format!("; {} read", terminal::count(rows, "row"))).unwrap_or_default();
            let footer = format!("({} in {elapsed:.1?}{read})", terminal::count(rows.len() as u64, "row"));
            (terminal::table(&names, &rows), Some(footer))
        }
    };
    // Even if only some rows could be written, the marks of an estimate, a partial or a stale answer must come with them.
    let written = terminal::write(&text);
    if is_change && written.is_err() {
        terminal::note(text.trim_end());
    }
    footer.iter().for_each(|footer| terminal::note(footer));
    let gaps = items(&answer["missing"]).map(|gap| {
        let [from, to, reason] = ["from", "to", "reason"].map(|field| terminal::cell(&gap[field]));
        format!("PARTIAL: {from}/{to} is left out: {reason}")
    });
    let mut marks =
        estimate::notes(&answer).into_iter().chain(gaps).chain(stale_notes(&answer)).chain(grain_notes(&answer));
    let marked = marks.try_for_each(|mark| writeln!(io::stderr(), "{mark}"));
    if !is_change {
        terminal::exit_unless_written(marked.and(written));
    }
    Ok(())
}

/// A query changes nothing, so its failure is never one of unknown outcome.
fn of_query(failure: impl std::fmt::Display) -> anyhow::Error {
    anyhow::anyhow!("{failure}")
}

/// Sends a statement. Ctrl-C asks the broker to cancel it, and only the broker's reply tells whether that came in time.
async fn change(
    client: &Client,
    mut body: Value,
    timeout: Duration,
    stop: &CancellationToken,
) -> anyhow::Result<Value> {
    let label = format!("baton-sql-{:016x}", rand::random::<u64>());
    body["label"] = label.as_str().into();
    let mut reply = pin!(client.change(client.request(Method::POST, &["sql"]).json(&body).timeout(timeout)));
    tokio::select! {
        reply = &mut reply => return Ok(reply?),
        () = stop.cancelled() => {}
    }
    let cancel = client.send(client.request(Method::DELETE, &["queries", &label]).timeout(CANCEL_TIMEOUT));
    let (_, reply) = tokio::join!(cancel, tokio::time::timeout(CANCEL_TIMEOUT, reply));
    Ok(reply.map_err(|_| Failure::Unknown(format!("the broker has not answered the cancellation{LOOK_FIRST}")))??)
}

/// Runs statements in turn, until one fails or Ctrl-C comes.
async fn ask_all(client: &Client, args: &Args, statements: impl IntoIterator<Item = &str>) -> anyhow::Result<()> {
    // A task of its own listens, since printing blocks this one.
    let (signal, stop, mut listener) = (machine::stop_requested()?, CancellationToken::new(), JoinSet::new());
    let stopper = stop.clone();
    listener.spawn(async move {
        signal.await;
        stopper.cancel();
    });
    for statement in statements {
        anyhow::ensure!(!stop.is_cancelled(), "cancelled");
        ask(client, args, statement, &stop).await?;
    }
    Ok(())
}

/// A line for each table that a reply has read at its grain.
pub fn grain_notes(reply: &Value) -> impl Iterator<Item = String> {
    items(&reply["rolled_up"]).map(|read| {
        let [table, from, to, grain] = ["table", "from", "to", "grain"].map(|field| terminal::cell(&read[field]));
        format!("ROLLED UP: table {table} was read at a grain of {grain} in {from}/{to}")
    })
}

/// A line for each table that a reply lists as stale.
pub fn stale_notes(reply: &Value) -> impl Iterator<Item = String> {
    items(&reply["stale"]).map(|stale| {
        let [table, fresh_to, reason] = ["table", "fresh_to", "reason"].map(|field| terminal::cell(&stale[field]));
        let which = if stale["lag_ms"].is_null() { "of any age".into() } else { format!("logged after {fresh_to}") };
        format!("STALE: table {table} may lack events {which}: {reason}")
    })
}

/// Starts an asynchronous query and polls it until it ends. Ctrl-C cancels it, and its result is removed once it has
/// been fetched.
async fn ask_asynchronously(client: &Client, body: &Value) -> anyhow::Result<Value> {
    let interrupted = machine::stop_requested()?;
    let id = terminal::cell(&client.post_change(&["queries"], body).await?["id"]);
    let (path, bar) = (["queries", &id], terminal::progress_bar().with_message(format!("query {id}")));
    let follow = async {
        loop {
            let status = client.send_with_retries(POLL_RETRY_TIMEOUT, || client.request(Method::GET, &path)).await?;
            match status["state"].as_str() {
                Some("running") => terminal::show_progress(&bar, &status),
                Some("done") => break,
                _ => anyhow::bail!("{}", status["message"].as_str().unwrap_or("the query failed")),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(client
            .send_with_retries(POLL_RETRY_TIMEOUT, || client.request(Method::GET, &["queries", &id, "result"]))
            .await?)
    };
    let answer = tokio::select! {
        answer = follow => Ok(answer?),
        () = interrupted => Err(anyhow::anyhow!("cancelled")),
    };
    bar.finish_and_clear();
    _ = client.send(client.request(Method::DELETE, &path)).await;
    answer
}

/// The items of a JSON list; none for anything else.
pub fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

/// An answer as CSV, written as an export would be.
fn csv(answer: &Value) -> String {
    let cell = |(value, is_json): (&Value, bool)| {
        let mut out = Vec::new();
        match value {
            Value::Null => {}
            Value::String(text) if !is_json => baton_api::csv_string(text, &mut out),
            other => baton_api::csv_string(&other.to_string(), &mut out),
        }
        out
    };
    let columns = || items(&answer["columns"]);
    let header: Vec<_> = columns().map(|column| cell((&column["name"], false))).collect();
    let row = |row| items(row).zip(columns().map(|column| column["type"] == "json")).map(cell).collect::<Vec<_>>();
    let lines = [header].into_iter().chain(items(&answer["rows"]).map(row));
    lines.map(|cells| String::from_utf8_lossy(&cells.join(&b',')).into_owned() + "\n").collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn arrays_and_json_are_one_cell_of_csv_each() {
        let columns = [("a", "long[]"), ("j", "json"), ("s", "string")];
        let columns = columns.map(|(name, kind)| serde_json::json!({"name": name, "type": kind}));
        let answer = serde_json::json!({"columns": columns, "rows": [[[1, 2], "x", "x"], [null, null, ""]]});
        assert_eq!(super::csv(&answer), "a,j,s\n\"[1,2]\",\"\"\"x\"\"\",x\n,,\"\"\n");
    }

    #[test]
    fn quotes_and_comments_do_not_end_a_statement() {
        let text = "-- a;\nSELECT ';' /* ; */, \"é;\";; SELECT 'it''s;'; -- end";
        assert_eq!(super::split_script(text), (vec!["SELECT ';' /* ; */, \"é;\"", "SELECT 'it''s;'"], None));
        assert_eq!(super::split_script("SELECT 1; SELECT ';"), (vec!["SELECT 1"], Some("SELECT ';")));
    }
}

//! The commands and the routes of real clusters: what they do, and what they say to bad input and to strangers.

mod changes;
mod console;
mod deep_expressions;
mod documents;
mod files;
mod freshness;
mod from_druid;
mod identity;
mod infer;
mod kafka;
mod keyed;
mod lake;
mod long_queries;
mod native;
mod outages;
mod problems;
mod repeats;
mod rolled_up;
mod round_trip;
mod routes;
mod secured;
mod sharing;
mod signed;
mod sources;
mod up;

use baton_testkit::{Cluster, wait_for};
use serde_json::{Value, json};
use std::{
    io::Write,
    process::{Command, Stdio},
};

const BATON: &str = env!("CARGO_BIN_EXE_baton");

fn table(name: &str) -> Value {
    let columns = [("__time", "timestamp"), ("s", "string"), ("n", "long"), ("x", "double"), ("b", "boolean")];
    json!({"name": name, "chunk": "1s", "columns": columns.map(|(name, kind)| json!({"name": name, "type": kind}))})
}

/// A table `t` that takes even small numbers as times.
fn table_of_millis() -> Value {
    let mut spec = table("t");
    spec["columns"][0]["format"] = "epoch_ms".into();
    spec
}

/// With an empty table `t`.
fn cluster(flags: &[&str]) -> Cluster {
    let cluster = Cluster::start(BATON, flags);
    run(cluster.command(), &["table", "create", "-"], &table("t").to_string()).unwrap();
    cluster
}

/// Its standard output, or its exit status and standard error.
fn run(mut command: Command, words: &[&str], input: &str) -> Result<String, (i32, String)> {
    let piped = command.args(words).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = piped.spawn().unwrap();
    _ = child.stdin.take().unwrap().write_all(input.as_bytes());
    let output = child.wait_with_output().unwrap();
    match output.status.code() {
        Some(0) => Ok(String::from_utf8(output.stdout).unwrap()),
        code => Err((code.unwrap_or(-1), String::from_utf8(output.stderr).unwrap())),
    }
}

#[track_caller]
fn baton(cluster: &Cluster, words: &[&str]) -> String {
    run(cluster.command(), words, "").unwrap()
}

/// The command must fail with certainty, and say all of `told`.
#[track_caller]
fn refused(command: Command, words: &[&str], told: &[&str]) {
    let (code, said) = run(command, words, "").expect_err("it should have failed");
    assert!([1, 2].contains(&code) && told.iter().all(|it| said.contains(it)), "{words:?} gave {code}: {said}");
}

#[track_caller]
fn rows(command: Command, sql: &str) -> Value {
    let answer = run(command, &["sql", "--format", "json", sql], "").unwrap();
    serde_json::from_str::<Value>(&answer).unwrap()["rows"].take()
}

fn time(millis: u64) -> String {
    baton_types::time::format(millis as i64)
}

fn events(numbers: std::ops::Range<u64>) -> String {
    numbers.map(|n| format!("{}\n", json!({"__time": time(n), "s": format!("k{}", n % 3), "n": n}))).collect()
}

fn wait_for_count(command: impl Fn() -> Command, count: u64) {
    wait_for("the events to be visible", || {
        (rows(command(), "SELECT COUNT(*) FROM t") == json!([[count]])).then_some(())
    });
}

fn file(cluster: &Cluster, name: &str, bytes: impl AsRef<[u8]>) -> String {
    std::fs::write(cluster.dir().join(name), bytes).unwrap();
    cluster.dir().join(name).display().to_string()
}

//! Loads from S3, which run on the servers, and exports to it.

use crate::{
    secured::{Guarded, certs},
    *,
};
use baton_testkit::{ConditionalPuts, S3, S3Fault};
use std::{
    fs,
    io::{BufRead, BufReader, Read},
    process::{Child, ChildStderr},
    time::Duration,
};
use tempfile::TempDir;

const ALL: [&str; 3] = ["load", "t", "s3://baton/in/"];
const SERVERS: [&str; 2] = ["server-0", "server-1"];

struct Lake {
    s3: S3,
    dir: TempDir,
}

impl Lake {
    fn start() -> Self {
        let dir = TempDir::new().unwrap();
        Self { s3: S3::start_at(dir.path(), ([127, 0, 0, 1], 0).into(), ConditionalPuts::Atomic), dir }
    }

    fn client(&self, mut command: Command) -> Command {
        command.envs(self.s3.variables());
        command
    }

    fn put(&self, name: &str, text: String) {
        fs::create_dir_all(self.dir.path().join("baton/in")).unwrap();
        fs::write(self.dir.path().join("baton/in").join(name), text).unwrap();
    }

    /// Exports a row for each month of a year, whose `n` is the month. Each month is a part of its own in a load.
    fn put_year(&self, cluster: &Cluster, year: u32) {
        for month in 1..=12 {
            let query = format!("SELECT TIMESTAMP '{year}-{month:02}-01' AS __time, {month} AS n");
            let object = format!("s3://baton/in/s={year}/{month}.parquet");
            run(self.client(cluster.command()), &["export", &query, &object], "").unwrap();
        }
    }

    /// Starts a load, and returns once each server is stuck in a part of it. Later attempts get through.
    fn start_stuck_load(&self, cluster: &mut Cluster) -> RunningLoad {
        SERVERS.iter().for_each(|server| cluster.signal(server, libc::SIGSTOP));
        let load = RunningLoad::start(self.client(cluster.command()), "0%");
        self.s3.set_fault(Some(S3Fault::Delays(Duration::from_secs(3_600))));
        let requests = || self.s3.requests().values().sum::<u64>();
        let before = requests();
        SERVERS.iter().for_each(|server| cluster.signal(server, libc::SIGCONT));
        wait_for("two workers on each server", || {
            (requests() >= before + 4 && SERVERS.map(|it| workers(cluster, it)) == [2, 2]).then_some(())
        });
        self.s3.set_fault(None);
        load
    }
}

fn workers(cluster: &Cluster, server: &str) -> usize {
    let parent = format!("PPid:\t{}\n", cluster.node(server)["pid"]);
    let statuses =
        fs::read_dir("/proc").unwrap().flatten().filter_map(|it| fs::read_to_string(it.path().join("status")).ok());
    statuses.filter(|status| status.contains(&parent) && !status.contains("State:\tZ")).count()
}

struct RunningLoad(Child, BufReader<ChildStderr>);

impl RunningLoad {
    /// Returns once the command has said `words`.
    fn start(mut command: Command, words: &str) -> Self {
        let mut child = command.args(ALL).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let (mut notes, mut said) = (BufReader::new(child.stderr.take().unwrap()), String::new());
        while !said.contains(words) {
            assert!(notes.read_line(&mut said).unwrap() > 0, "it ended with: {said}");
        }
        Self(child, notes)
    }

    fn signal(self, signal: i32) -> Self {
        // SAFETY: takes plain integers.
        unsafe { libc::kill(self.0.id() as i32, signal) };
        self
    }

    #[track_caller]
    fn ends_with(mut self, code: Option<i32>, words: &str) {
        let mut said = String::new();
        self.1.chain(self.0.stdout.take().unwrap()).read_to_string(&mut said).unwrap();
        assert!(self.0.wait().unwrap().code() == code && said.contains(words), "{said}");
    }
}

fn totals(command: Command) -> Value {
    rows(command, "SELECT COUNT(*), SUM(n) FROM t")[0].take()
}

#[test]
fn objects_are_left_out_for_as_long_as_their_load_is_in_force() {
    let (cluster, lake) = (cluster(&[]), Lake::start());
    let load = |flags: &[&str]| {
        let output = lake.client(cluster.command()).args(ALL).args(flags).output().unwrap();
        let notes = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{notes}");
        (totals(cluster.command())[0].as_u64().unwrap(), notes.contains("left out"))
    };
    lake.put("a.ndjson", events(0..10));
    assert_eq!([load(&[]), load(&[])], [(10, false), (10, true)]);
    lake.put("b.ndjson", events(1_000..1_020));
    assert_eq!([load(&["--on-client", "s3://baton/in/b.ndjson"]), load(&[])], [(30, true), (30, true)]);

    // A load that fails remembers nothing.
    lake.put("c.ndjson", events(20..25) + "{\"n\": \"bad\"}");
    refused(lake.client(cluster.command()), &ALL, &["s3://baton/in/c.ndjson", "line 6", "nothing was loaded"]);
    lake.put("c.ndjson", events(20..25));
    assert_eq!(load(&[]), (35, true));

    lake.put("a.ndjson", events(0..4));
    let has_changed = || refused(lake.client(cluster.command()), &ALL, &["in/a.ndjson has changed", "--replace"]);
    has_changed();
    let replaced =
        run(lake.client(cluster.command()), &[&ALL[..], &["--replace", "0/1970-01-01T00:00:02Z"]].concat(), "")
            .unwrap();
    assert_eq!(load(&[]), (29, true));
    baton(&cluster, &["table", "rollback", "t", replaced.trim().rsplit(' ').next().unwrap(), "--yes"]);
    has_changed();

    // Erased rows do not come back, but those of a load that is all gone may.
    lake.put("a.ndjson", events(0..10));
    assert_eq!(cluster.post("/v1/tables/t/delete", r#"{"where": "n < 10"}"#).0, 200);
    assert_eq!(load(&[]), (25, true));
    assert_eq!(cluster.post("/v1/tables/t/delete", r#"{"interval": "1000/1970-01-01T00:00:02Z"}"#).0, 200);
    wait_for("the deletions to end", || {
        (rows(cluster.command(), "SELECT COUNT(*) FROM sys.masks") == json!([[0]])).then_some(())
    });
    assert_eq!([load(&[]), load(&[])], [(25, true), (25, true)]);

    let replaced = baton(&cluster, &["load", "t", &file(&cluster, "one.ndjson", events(0..1)), "--replace", "all"]);
    assert_eq!(load(&[]), (36, false));
    let rollback = ["table", "rollback", "t", replaced.trim().rsplit(' ').next().unwrap(), "--yes"];
    refused(cluster.command(), &rollback, &["would count twice"]);
}

#[test]
fn a_load_outlives_its_client_its_servers_and_its_broker_but_not_ctrl_c() {
    let (mut cluster, lake) = (cluster(&["--memory", "4GiB"]), Lake::start());
    lake.put_year(&cluster, 2001);
    lake.start_stuck_load(&mut cluster).signal(libc::SIGINT).ends_with(Some(1), "nothing was loaded");
    wait_for("the workers to end", || (SERVERS.map(|it| workers(&cluster, it)) == [0, 0]).then_some(()));
    assert_eq!(cluster.get("/v1/status").1["tables"][0]["loads"], 0);

    // One server dies and the other hangs, each in the middle of its parts.
    lake.start_stuck_load(&mut cluster).signal(libc::SIGKILL).ends_with(None, "");
    let attached = RunningLoad::start(lake.client(cluster.command()), "attached");
    assert_eq!(totals(cluster.command()), json!([0, null]));
    cluster.signal("server-0", libc::SIGKILL);
    cluster.signal("server-1", libc::SIGSTOP);
    attached.ends_with(Some(0), "loaded 12 rows");
    cluster.signal("server-1", libc::SIGCONT);
    assert_eq!(totals(cluster.command()), json!([12, 78]));

    // The broker dies when all parts but the two of one server are staged.
    wait_for("the workers to end", || (workers(&cluster, "server-1") == 0).then_some(()));
    lake.put_year(&cluster, 2002);
    let load = lake.start_stuck_load(&mut cluster);
    cluster.signal("server-0", libc::SIGKILL);
    wait_for("ten parts", || (cluster.get("/v1/tables/t/loads").1["loads"][0]["rows"] == 10).then_some(()));
    cluster.signal("broker-0", libc::SIGKILL);
    load.ends_with(Some(0), "loaded 12 rows");

    // Nobody is there to see this one end.
    lake.put_year(&cluster, 2003);
    lake.start_stuck_load(&mut cluster).signal(libc::SIGKILL).ends_with(None, "");
    SERVERS.iter().chain(&["coordinator-0"]).for_each(|node| cluster.signal(node, libc::SIGKILL));
    let by_year =
        || cluster.post("/v1/sql", r#"{"query": "SELECT s, SUM(n) FROM t GROUP BY 1 ORDER BY 1"}"#).1["rows"].take();
    let loaded = wait_for("the third year", || Some(by_year()).filter(|years| !years[2].is_null()));
    assert_eq!(loaded, json!([["2001", 78], ["2002", 78], ["2003", 78]]));
}

#[test]
fn in_a_table_with_a_key_the_last_object_wins() {
    let (cluster, lake, mut spec) = (Cluster::start(BATON, &["--rollback-window", "1s"]), Lake::start(), table("t"));
    spec["key"] = json!(["s"]);
    run(cluster.command(), &["table", "create", "-"], &spec.to_string()).unwrap();
    lake.put_year(&cluster, 2001);
    let load =
        |words: &[&str]| run(lake.client(cluster.command()), words, "").map(|_| totals(cluster.command())).unwrap();
    assert_eq!(load(&ALL), json!([1, 9]));
    assert_eq!(load(&["load", "t", "s3://baton/in/s=2001/9.parquet", "--replace", "all"]), json!([1, 9]));
    wait_for("the replacement to end", || {
        (rows(cluster.command(), "SELECT COUNT(*) FROM sys.masks") == json!([[0]])).then_some(())
    });
    assert_eq!(load(&ALL), json!([1, 8]));
}

#[test]
fn of_two_loads_that_race_for_an_object_only_one_counts() {
    let (mut cluster, lake) = (cluster(&[]), Lake::start());
    lake.put("a.ndjson", events(0..10));
    SERVERS.iter().for_each(|server| cluster.signal(server, libc::SIGSTOP));
    let first = RunningLoad::start(lake.client(cluster.command()), "0%");
    let mut second = lake.client(cluster.command());
    let second = second.args(["load", "t", "s3://baton/in/a.ndjson"]).stderr(Stdio::piped()).spawn().unwrap();
    wait_for("both loads", || (!cluster.get("/v1/tables/t/loads").1["loads"][1].is_null()).then_some(()));
    SERVERS.iter().for_each(|server| cluster.signal(server, libc::SIGCONT));
    let mut codes = [first.0, second].map(|mut load| load.wait().unwrap().code());
    codes.sort();
    assert_eq!((codes, totals(cluster.command())), ([Some(0), Some(1)], json!([10, 45])));
}

/// Runs a load of one object over HTTP, and returns its last state or the refusal.
fn run_over_http(cluster: &Cluster, token: &str, access: &Value, object: Value) -> Value {
    let post = |path: &str, body: Value| -> Value {
        let (path, login) = (format!("/v1/tables/t/loads{path}"), format!("Bearer {token}"));
        serde_json::from_str(
            &cluster.request("POST", &path, &[("Authorization", &login)], body.to_string().as_bytes()).1,
        )
        .unwrap()
    };
    let input = json!({"object": object, "compression": "None", "layout": "JsonLines", "folder_fields": []});
    let slice = json!({"input": 0, "range": {"start": 0, "end": 1 << 20}, "rows": 1, "bytes": 1});
    let work = json!({"inputs": [[input, [slice]]], "nulls": {"typed": [], "text": [], "are_given": false}});
    let id = post("", json!({}))["load"].as_str().unwrap().to_owned();
    let started = post(
        &format!("/{id}/run"),
        json!({"command": "", "access": access, "parts": [{"bytes": 1, "work": work.to_string()}]}),
    );
    let ended = || Some(post(&format!("/{id}/watch"), json!({}))).filter(|it| it["state"] != "running");
    if started["code"].is_null() { wait_for("the load to end", ended) } else { started }
}

#[test]
fn servers_read_only_what_their_client_could() {
    let (mut it, own, other) = (Guarded::start(certs(), &["--log-level", "debug"]), Lake::start(), Lake::start());
    let variables = own.s3.variables();
    it.cluster.restart_with(&Vec::from_iter(variables.iter().map(|(name, value)| (&**name, &**value))));
    let (writer, text) = (it.user("writer", &["t", "write"]), events(0..10));
    own.put("a.ndjson", text.clone());
    let digest = <md5::Md5 as md5::Digest>::digest(&text);
    let etag = String::from_iter(digest.iter().map(|byte| format!("{byte:02x}")));
    let ask = |lake: &Lake, keys: Value, etag: Option<&str>| {
        let access = json!({"endpoint": format!("http://{}", lake.s3.address()), "keys": keys});
        let object = json!({"address": "s3://baton/in/a.ndjson", "bytes": text.len(), "etag": etag});
        run_over_http(&it.cluster, &writer, &access, object).to_string()
    };
    let (id, secret) = (&variables[1].1, &variables[2].1);
    let keys = || json!({"id": id, "secret": secret});
    for (keys, etag) in [(json!(null), &*etag), (json!({"id": id, "secret": "wrong"}), &etag), (keys(), "*")] {
        let state = ask(&own, keys, Some(etag));
        assert!(state.contains("these credentials may not read it"), "{state}");
    }
    assert!(ask(&own, keys(), None).contains("whose ETags they are given"));
    assert!(ask(&other, keys(), Some(&etag)).contains("forbidden") && other.s3.requests().is_empty());
    assert_eq!(totals(it.by(&it.admin)), json!([0, null]));
    assert!(ask(&own, keys(), Some(&etag)).contains("finished"));

    // What the servers may not read for a writer, the command reads itself.
    other.put("b.ndjson", events(10..20));
    RunningLoad::start(other.client(it.by(&writer)), "runs on this machine").ends_with(Some(0), "loaded 10 rows");
    other.put("c.ndjson", events(20..30));
    RunningLoad::start(other.client(it.by(&it.admin)), "on the servers;").ends_with(Some(0), "loaded 10 rows");
    assert_eq!(totals(it.by(&it.admin)), json!([30, 435]));
    for file in walkdir::WalkDir::new(it.cluster.dir()).into_iter().flatten() {
        let content = fs::read(file.path()).unwrap_or_default();
        assert!(!String::from_utf8_lossy(&content).contains(secret), "{} has the secret", file.path().display());
    }
}

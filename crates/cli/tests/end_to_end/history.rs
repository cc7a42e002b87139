//! Changing what a table holds, through the real commands, under warm caches and summaries.

use crate::support::{
    CENSUS, Mode, Site, TOTALS, eventually, ndjson, rfc3339,
    rows::{DAY, HOUR, MINUTE, NEW_YEAR, SECOND, now},
};
use serde_json::{Value, json};
use std::process::Stdio;

/// It cuts through what `compacted_site` has.
const MIDDLE: (i64, i64) = (NEW_YEAR + 2 * MINUTE + 2 * SECOND, NEW_YEAR + 7 * MINUTE);

fn interval((from, to): (i64, i64)) -> String {
    format!("{}/{}", rfc3339(from), rfc3339(to))
}

fn within((from, to): (i64, i64)) -> String {
    format!("__time >= @{from}@ AND __time < @{to}@")
}

/// Ten minutes of loaded and streamed rows, compacted and summarised.
fn compacted_site(flags: &[&str]) -> Site {
    let mut site = Site::start(json!({}), flags);
    for partition in 0..4 {
        let rows = site.dice.rows_within(1_000, NEW_YEAR, NEW_YEAR + 10 * MINUTE);
        site.load(&rows[..500]);
        site.append(partition, &rows[500..]);
    }
    site.settle();
    assert!(site.segments("origin = 'compaction'") > 0 && site.segments("origin = 'summary'") > 0);
    site
}

impl Site {
    /// Puts new rows in the place of all that the table has in `span`, and returns the version that did it.
    fn replace(&mut self, span: (i64, i64), count: usize) -> String {
        self.catch_up();
        let rows = self.dice.rows_within(count, span.0, span.1);
        let file = if rows.is_empty() { self.file("none.json", "[]") } else { self.file("new.ndjson", &ndjson(&rows)) };
        self.succeed(&["load", "t", &file, "--replace", &interval(span)]);
        self.replaced(span, &rows);
        self.number("SELECT MAX(version) FROM sys.masks").to_string()
    }

    fn replaced(&mut self, span: (i64, i64), rows: &[Value]) {
        self.reference.execute(&format!("DELETE FROM log WHERE {}", within(span)));
        self.reference.insert(rows.iter().map(|row| (None, row)));
    }

    fn append_within(&mut self, (from, to): (i64, i64)) -> Vec<Value> {
        let rows = self.dice.rows_within(100, from, to);
        self.append(1, &rows);
        rows
    }

    fn await_purge(&mut self) {
        eventually("compaction has applied every mask", || {
            self.check(TOTALS);
            self.number("SELECT COUNT(*) FROM sys.masks") == 0
        });
        self.settle();
    }

    /// Whether any file that a node or deep storage has holds those bytes.
    fn any_file_holds(&self, folder: &str, text: &str) -> bool {
        let files = walkdir::WalkDir::new(self.cluster.dir().join(folder)).into_iter().flatten();
        let mut contents = files.filter_map(|file| std::fs::read(file.path()).ok());
        contents.any(|bytes| bytes.windows(text.len()).any(|window| window == text.as_bytes()))
    }
}

#[test]
fn a_replacement_cuts_through_compacted_segments_and_the_tail() {
    let mut site = compacted_site(&["--rollback-window", "3s"]);
    site.append_within((NEW_YEAR, NEW_YEAR + 10 * MINUTE));
    site.replace(MIDDLE, 700);
    site.agree();
    site.append_within(MIDDLE);
    site.agree();

    // One inside the first, one across its edge, and one that leaves nothing.
    for (from, to, rows) in [(3, 4, 50), (6, 9, 400), (0, 1, 0)] {
        site.replace((NEW_YEAR + from * MINUTE, NEW_YEAR + to * MINUTE), rows);
        site.agree();
    }
    site.await_purge();
}

#[test]
fn rows_that_arrive_during_a_replacement_stay() {
    let mut site = compacted_site(&["--rollback-window", "1s"]);
    let (_, load) = site.cluster.post("/v1/tables/t/loads", &json!({"replace": interval(MIDDLE)}).to_string());
    site.reference.execute("CREATE TABLE fenced AS SELECT id FROM log");
    for _ in 0..5 {
        site.append_within((NEW_YEAR, NEW_YEAR + 10 * MINUTE));
        site.agree();
    }
    let finish = format!("/v1/tables/t/loads/{}/finish", load["load"].as_str().unwrap());
    assert_eq!(site.cluster.post(&finish, r#"{"files": 0}"#).0, 200);
    site.reference.execute(&format!("DELETE FROM log WHERE {} AND id IN fenced", within(MIDDLE)));
    site.agree();
    site.await_purge();
}

#[test]
fn of_overlapping_replacements_each_answer_shows_whole_ones() {
    let mut site = compacted_site(&[]);
    for round in 0..4 {
        let before = site.rows(CENSUS);
        let rivals = [MIDDLE, (NEW_YEAR + 5 * MINUTE, NEW_YEAR + 9 * MINUTE)].map(|span| {
            let rows = site.dice.rows_within(1_500, span.0, span.1);
            (span, site.file(&format!("{}.ndjson", span.0), &ndjson(&rows)), rows)
        });
        let mut loads = rivals.each_ref().map(|(span, file, _)| {
            let words = ["load", "t", file, "--replace", &interval(*span)];
            site.cluster.command().args(words).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
        });
        let mut answers = Vec::new();
        while loads.iter_mut().any(|load| load.try_wait().unwrap().is_none()) {
            answers.push(site.rows(CENSUS));
        }

        // Both win only if one began after the other had finished.
        let won = loads.each_mut().map(|load| load.wait().unwrap().success());
        let starts = site.rows("SELECT start_time FROM sys.masks ORDER BY version DESC");
        let mut versions = vec![before];
        for start in starts[..won.iter().filter(|won| **won).count()].iter().rev() {
            let rival = rivals.iter().position(|(span, ..)| start[0] == span.0).unwrap();
            assert!(won[rival], "a replacement that failed took effect");
            site.replaced(rivals[rival].0, &rivals[rival].2);
            versions.push(site.reference.answer(CENSUS, &site.seen).unwrap());
        }
        assert!(versions.len() > 1, "neither won round {round}");
        assert!(answers.iter().all(|answer| versions.contains(answer)), "an answer mixed versions in round {round}");
        site.agree();
    }
}

#[test]
fn a_rollback_restores_the_old_version_and_keeps_later_events() {
    let mut site = compacted_site(&[]);
    site.append_within(MIDDLE);
    site.reference.execute("CREATE TABLE old AS SELECT * FROM log");
    let version = site.replace(MIDDLE, 700);
    site.settle();
    site.reference.execute("CREATE TABLE replaced AS SELECT id FROM log");
    site.append_within(MIDDLE);
    site.settle();

    site.refuse(&["table", "rollback", "t", &version], "--yes");
    site.agree();
    site.succeed(&["table", "rollback", "t", &version, "--yes"]);
    site.reference.execute("DELETE FROM log WHERE id IN replaced; INSERT INTO log SELECT * FROM old");
    site.agree();
    site.refuse(&["table", "rollback", "t", &version, "--yes"], "undone");
    site.settle();
}

#[test]
fn deleted_rows_vanish_at_once_and_from_the_disks_later() {
    const SECRET: &str = "to-be-forgotten";
    let mut site = compacted_site(&["--garbage-grace", "10s"]);
    let mut secret = site.dice.rows_within(1, MIDDLE.0, MIDDLE.1);
    secret[0]["name"] = json!(SECRET);
    site.load(&secret);
    assert!(site.any_file_holds("server-0", SECRET));
    site.append_within(MIDDLE);
    site.agree();

    // A row for which the condition is null stays.
    let condition = format!("name = '{SECRET}' OR tenant = 'bolt' AND small <> 3");
    let count = site.number(&format!("SELECT COUNT(*) FROM t WHERE {condition}"));
    site.refuse(&["table", "delete", "t", "--where", &condition], &format!("{count} rows"));
    site.refuse(&["table", "delete", "t", "--where", "nonsense = 1", "--yes"], "nonsense");
    site.agree();
    site.succeed(&["table", "delete", "t", "--where", &condition, "--yes"]);
    site.reference.execute(&format!("DELETE FROM log WHERE {condition}"));
    site.agree();
    site.append_within(MIDDLE);
    site.agree();

    let ragged = (NEW_YEAR + 12_345, NEW_YEAR + 3 * MINUTE + 1);
    site.succeed(&["table", "delete", "t", "--interval", &interval(ragged), "--yes"]);
    site.reference.execute(&format!("DELETE FROM log WHERE {}", within(ragged)));
    site.agree();
    site.await_purge();
    eventually("no segment holds the deleted row", || {
        !["deep/segments", "server-0", "server-1"].iter().any(|folder| site.any_file_holds(folder, SECRET))
    });
}

#[test]
fn a_dropped_table_takes_its_rows_and_its_log_with_it() {
    let mut site = compacted_site(&[]);
    site.trickle(100);
    site.agree();
    site.refuse(&["table", "drop", "t"], "4,100 rows");
    site.succeed(&["table", "drop", "t", "--yes"]);
    assert_eq!(site.ask(TOTALS, Mode::ALL[0]).0, 400);

    site.succeed(&["table", "create", &site.file("t.json", &site.spec.to_string())]);
    site.reference.execute("DELETE FROM log");
    site.ends.clear();
    site.seen.clear();
    site.agree();
    site.trickle(100);
    site.settle();
}

/// Nothing is near a limit of a day, so it does not matter when exactly the commits come.
fn rows_of_many_ages(site: &mut Site) -> Vec<Value> {
    site.dice.rows(1_000, |dice| now() - dice.pick(&[0, 5 * HOUR, 2 * DAY, 90 * DAY]) - dice.below(3 * MINUTE))
}

fn site_with_old_rows(flags: &[&str]) -> Site {
    let mut site = Site::start(json!({}), flags);
    for partition in 0..3 {
        let [loaded, streamed] = [(); 2].map(|()| rows_of_many_ages(&mut site));
        site.load(&loaded);
        site.append(partition, &streamed);
    }
    site.settle();
    site
}

#[test]
fn old_rows_expire_and_their_time_can_be_filled_again() {
    let mut site = site_with_old_rows(&["--expiry-undo", "1s"]);
    site.update("retention", json!("1d"));
    let (limit, status) = (now() - DAY, |site: &Site| site.cluster.get("/v1/status").1["tables"][0].take());
    let old = format!("__time < @{limit}@");
    site.reference.execute(&format!("DELETE FROM log WHERE {old}"));
    site.agree();

    // Old events are counted instead of stored, and a load that has any fails whole.
    let (rows, before) = (rows_of_many_ages(&mut site), site.number("SELECT COUNT(*) FROM t"));
    site.append(0, &rows);
    site.reference.execute(&format!("DELETE FROM log WHERE {old}"));
    site.agree();
    let stored = site.number("SELECT COUNT(*) FROM t") - before;
    assert_eq!(status(&site)["too_old"], 1_000 - stored);
    let rows = rows_of_many_ages(&mut site);
    site.refuse(&["load", "t", &site.file("old.ndjson", &ndjson(&rows))], "retention");
    site.agree();

    let deleted = rfc3339(limit - HOUR);
    eventually("expiry is final", || status(&site)["deleted_before"].as_str() > Some(&deleted));
    site.update("retention", json!("540d"));
    site.agree();
    site.await_purge();
    assert_eq!(site.segments(&format!("start_time < @{limit}@ AND origin <> 'summary'")), 0);
    eventually("their summaries go too", || site.segments(&format!("end_time < @{limit}@")) == 0);
    for partition in 0..2 {
        let [loaded, streamed] = [(); 2].map(|()| rows_of_many_ages(&mut site));
        site.load(&loaded);
        site.append(partition, &streamed);
        site.agree();
    }
    site.settle();
}

#[test]
fn expired_rows_come_back_whatever_jobs_ran_meanwhile() {
    let mut site = site_with_old_rows(&[]);
    let dry_run =
        |site: &Site| site.cluster.request("PUT", "/v1/tables/t?dry_run=true", &[], site.spec.to_string().as_bytes()).1;
    assert_eq!(dry_run(&site), r#"{"rows":0}"#);
    site.spec["retention"] = json!("1d");
    let expiring = site.number(&format!("SELECT COUNT(*) FROM t WHERE __time < @{}@", now() - DAY));
    assert_eq!(dry_run(&site), format!(r#"{{"rows":{expiring}}}"#));
    let (status, reply) = site.cluster.request("PUT", "/v1/tables/t", &[], site.spec.to_string().as_bytes());
    assert!(status == 409 && reply.contains("confirm=true"), "{reply}");
    site.agree();

    site.update("retention", json!("1d"));
    let old = format!("__time < @{}@", now() - DAY);
    site.reference.execute(&format!("CREATE TABLE hidden AS SELECT * FROM log WHERE {old}"));
    site.reference.execute(&format!("DELETE FROM log WHERE {old}"));
    // A new sort key and a new summary have every file written again.
    site.update("sort_by", json!(["small"]));
    site.update("summaries", json!([{"aggregates": ["COUNT(*)"]}]));
    site.settle();
    site.update("retention", Value::Null);
    site.reference.execute("INSERT INTO log SELECT * FROM hidden");
    site.agree();
}

#[test]
fn a_table_changes_while_it_runs() {
    let mut site = compacted_site(&[]);
    let mut columns = site.spec["columns"].as_array().unwrap().clone();
    let refuse = |site: &Site, columns: &[Value], why| {
        let mut spec = site.spec.clone();
        spec["columns"] = json!(columns);
        site.refuse(&["table", "update", &site.file("next.json", &spec.to_string())], why);
    };
    refuse(&site, &[&columns[..5], &columns[6..]].concat(), "cannot be undone");
    refuse(&site, &[&columns[..5], &[json!({"name": "rare", "type": "long"})], &columns[6..]].concat(), "reinterpret");

    site.trickle(200);
    site.catch_up();
    columns.push(json!({"name": "added", "type": "string"}));
    site.update("columns", json!(columns));
    site.reference.add_column("added");
    let by_added = "SELECT added, COUNT(*), SUM(small) FROM t GROUP BY 1 ORDER BY 1 NULLS FIRST";
    let changes = [
        ("source", json!({"partitions": 6})),
        ("sort_by", json!(["added", "label"])),
        ("summaries", json!([{"by": ["added", "tenant"], "aggregates": ["COUNT(*)", "SUM(small)", "MAX(big)"]}])),
        ("chunk", json!("1s")),
        ("replicas", json!(1)),
    ];
    for (turn, (field, value)) in changes.into_iter().enumerate() {
        // The first of these events follows the new column at once, and must not lose it.
        let mut rows = site.dice.fresh_rows(300);
        rows.iter_mut().step_by(2).for_each(|row| row["added"] = json!(field));
        site.append(if turn == 0 { 0 } else { 5 }, &rows);
        site.update(field, value);
        site.agree();
        site.check(by_added);
    }
    site.settle();
    site.check(by_added);
    eventually("each segment has one copy", || site.segments("servers LIKE '%,%' AND origin <> 'summary'") == 0);
}

#[test]
fn scattered_late_events_make_few_files() {
    let mut site = Site::start(json!({}), &["--compaction", "false"]);
    let mut rows = site.dice.rows_within(5_000, now() - 500 * DAY, now());
    rows.extend(site.dice.rows(100, |_| now()));
    site.append(0, &rows);
    site.settle();
    let segments = site.segments("origin <> 'summary'");
    assert!(segments <= 8, "5,000 chunks were touched, and made {segments} segments");
}

#[test]
fn a_load_that_fails_changes_nothing() {
    let mut site = compacted_site(&["--load-timeout", "5s"]);
    let rows = site.dice.rows_within(2_000, MIDDLE.0, MIDDLE.1);
    let good = site.file("good.ndjson", &ndjson(&rows));
    let files = [
        ("typed.ndjson", ndjson(&rows) + r#"{"__time": 1735689900000, "small": "x"}"#, "small"),
        ("cut.ndjson", ndjson(&rows) + r#"{"__time": 17356"#, "cut.ndjson"),
        ("outside.ndjson", ndjson(&site.dice.rows_within(1, MIDDLE.1, MIDDLE.1 + 1)), "outside"),
        ("short.csv", "__time,small\n1735689900000,seven\n".to_owned(), "short.csv"),
        ("broken.parquet", "PAR1, but no more".to_owned(), "broken.parquet"),
    ];
    for (name, text, why) in files {
        site.refuse(&["load", "t", &good, &site.file(name, &text), "--replace", &interval(MIDDLE)], why);
        site.check(CENSUS);
    }
    site.refuse(&["load", "t", &good, "absent.ndjson"], "absent.ndjson");
    site.refuse(&["load", "t", &good, "--replace", &interval((MIDDLE.0 - 1, MIDDLE.1))], "whole chunks");

    // One whose client has gone is given up, and holds up nothing.
    assert_eq!(site.cluster.post("/v1/tables/t/loads", &json!({"replace": interval(MIDDLE)}).to_string()).0, 200);
    site.append_within(MIDDLE);
    eventually("the load is given up", || site.cluster.get("/v1/status").1["tables"][0]["loads"] == 0);
    site.settle();
}

//! A cluster with one table, `t`, and beside it what that table must hold.

mod reference;
pub mod rows;
mod sql;

use baton_testkit::Cluster;
use chrono::{DateTime, SecondsFormat};
use reference::{Overflow, Reference};
use rows::{COLUMNS, Dice};
use serde_json::{Map, Value, json};
use std::{
    collections::BTreeMap,
    process::Output,
    time::{Duration, Instant},
};

/// Makes compaction and summaries happen to a few thousand rows.
const SMALL_SCALE: [&str; 6] = ["--file-rows", "4000", "--fan-in", "4", "--summary-rows", "300"];
const TIMEOUT: Duration = Duration::from_secs(180);

/// A count and a checksum for each minute.
pub const CENSUS: &str =
    "SELECT DATE_TRUNC('minute', __time), COUNT(*), SUM(id), SUM(price) FROM t GROUP BY 1 ORDER BY 1 LIMIT 100000";
/// Summaries can answer it.
pub const TOTALS: &str = "SELECT tenant, COUNT(*), SUM(small), MAX(big) FROM t GROUP BY 1 ORDER BY 1 NULLS FIRST";

#[derive(Clone, Copy, Debug)]
pub struct Mode {
    pub cache: bool,
    pub summaries: bool,
}

impl Mode {
    pub const ALL: [Self; 4] = [
        Self { cache: true, summaries: true },
        Self { cache: false, summaries: true },
        Self { cache: true, summaries: false },
        Self { cache: false, summaries: false },
    ];
}

pub struct Site {
    pub cluster: Cluster,
    pub dice: Dice,
    pub reference: Reference,
    pub spec: Value,
    /// For each partition, the offset after the last event that answers must come to count.
    pub ends: BTreeMap<u32, u64>,
    /// The offsets of the last answer.
    pub seen: Map<String, Value>,
}

pub fn start_cluster(flags: &[&str]) -> Cluster {
    Cluster::start(env!("CARGO_BIN_EXE_baton"), &[&SMALL_SCALE, flags].concat())
}

pub fn rfc3339(time: i64) -> String {
    DateTime::from_timestamp_millis(time).unwrap().to_rfc3339_opts(SecondsFormat::Millis, true)
}

pub fn ndjson(rows: &[Value]) -> String {
    rows.iter().map(|row| format!("{row}\n")).collect()
}

/// Tries until `done` says so.
#[track_caller]
pub fn eventually(what: &str, mut done: impl FnMut() -> bool) {
    let started = Instant::now();
    while !done() {
        assert!(started.elapsed() < TIMEOUT, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

impl Site {
    /// `settings` go into the table file, and `flags` to `baton up`.
    pub fn start(settings: Value, flags: &[&str]) -> Self {
        let summary = |by: &[&str]| json!({"by": by, "aggregates": sql::SUMMARISED});
        let mut spec = json!({
            "name": "t", "columns": COLUMNS.map(|(name, kind)| json!({"name": name, "type": kind})),
            "chunk": "2s", "sort_by": ["tenant", "small"], "indexes": ["name"],
            "summaries": [summary(&["tenant", "flag"]), summary(&[])],
        });
        // Some rows are of about 1970, where a load takes no number for milliseconds unasked.
        spec["columns"][0]["format"] = "epoch_ms".into();
        spec.as_object_mut().unwrap().extend(settings.as_object().unwrap().clone());
        let (cluster, dice, reference) = (start_cluster(flags), Dice::new(), Reference::new());
        let site = Self { cluster, dice, reference, spec, ends: BTreeMap::new(), seen: Map::new() };
        site.succeed(&["table", "create", &site.file("t.json", &site.spec.to_string())]);
        site
    }

    pub fn file(&self, name: &str, text: &str) -> String {
        let path = self.cluster.dir().join(name);
        std::fs::write(&path, text).unwrap();
        path.to_str().unwrap().to_owned()
    }

    pub fn run(&self, words: &[&str]) -> Output {
        self.cluster.command().args(words).output().unwrap()
    }

    #[track_caller]
    pub fn succeed(&self, words: &[&str]) {
        let output = self.run(words);
        assert!(output.status.success(), "{words:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    }

    /// The command must fail, and say `why`.
    #[track_caller]
    pub fn refuse(&self, words: &[&str], why: &str) {
        let output = self.run(words);
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(why), "{words:?} should fail for {why:?}, but: {said}");
    }

    pub fn update(&mut self, field: &str, value: Value) {
        self.spec[field] = value;
        self.succeed(&["table", "update", "--yes", &self.file("t.json", &self.spec.to_string())]);
    }

    pub fn load(&mut self, rows: &[Value]) {
        self.succeed(&["load", "t", &self.file("load.ndjson", &ndjson(rows))]);
        self.reference.insert(rows.iter().map(|row| (None, row)));
    }

    /// Appends lines to the built-in log, and returns the offset of the first.
    pub fn append_lines(&mut self, partition: u32, lines: &str) -> u64 {
        let (status, reply) = self.cluster.post(&format!("/v1/tables/t/events?partition={partition}"), lines);
        assert_eq!(status, 200, "{reply}");
        self.ends.insert(partition, reply["to"].as_u64().unwrap());
        reply["from"].as_u64().unwrap()
    }

    pub fn append(&mut self, partition: u32, rows: &[Value]) {
        let first = self.append_lines(partition, &ndjson(rows));
        self.logged(partition, first.., rows);
    }

    /// Notes that the log has those rows at those offsets.
    pub fn logged(&mut self, partition: u32, offsets: impl IntoIterator<Item = u64>, rows: &[Value]) {
        self.reference.insert(rows.iter().zip(offsets).map(|(row, offset)| {
            let end = self.ends.entry(partition).or_default();
            *end = (offset + 1).max(*end);
            (Some((partition, offset)), row)
        }));
    }

    /// Appends rows of the moment, and some late and early ones, to one of the first four partitions.
    pub fn trickle(&mut self, count: usize) {
        let (partition, rows) = (self.dice.below(4) as u32, self.dice.fresh_rows(count));
        self.append(partition, &rows);
    }

    pub fn ask(&self, sql: &str, Mode { cache, summaries }: Mode) -> (u16, Value) {
        let time = |millis: &str| {
            format!("TIMESTAMP '{}'", rfc3339(millis.parse().unwrap()).replace('T', " ").replace('Z', ""))
        };
        let query: String =
            sql.split('@').enumerate().map(|(i, it)| if i % 2 == 1 { time(it) } else { it.into() }).collect();
        let request = json!({"query": query, "cache": cache, "summaries": summaries, "timeout_ms": 120_000});
        self.cluster.post("/v1/sql", &request.to_string())
    }

    #[track_caller]
    pub fn rows(&self, sql: &str) -> Vec<Vec<Value>> {
        let (status, answer) = self.ask(sql, Mode::ALL[0]);
        assert_eq!(status, 200, "{sql}: {answer}");
        plain_rows(&answer)
    }

    #[track_caller]
    pub fn number(&self, sql: &str) -> i64 {
        self.rows(sql)[0][0].as_i64().unwrap_or(0)
    }

    /// Compares the answer with the reference's as of the same offsets, and returns how many rows it read.
    pub fn compare(&mut self, sql: &str, mode: Mode) -> Result<u64, String> {
        let (status, answer) = self.ask(sql, mode);
        let wrong = |how: String| Err(format!("{sql}\n  {mode:?}: {how}"));
        if status != 200 {
            // An error does not say how far it read, so wait until there is only one answer to that.
            if answer["message"].as_str().is_some_and(|message| message.contains("overflow")) {
                let before = self.seen.clone();
                self.catch_up();
                if before != self.seen {
                    return self.compare(sql, mode);
                } else if self.reference.answer(sql, &self.seen).is_err() {
                    return Ok(0);
                }
            }
            return wrong(answer.to_string());
        }
        assert_eq!(answer["complete"], true);
        // A query that is seen to match nothing reads no table.
        if let Some(offsets) = answer["as_of"]["offsets"]["t"].as_object() {
            let onwards =
                |(partition, seen): (&String, &Value)| offsets.get(partition).and_then(Value::as_u64) >= seen.as_u64();
            assert!(self.seen.iter().all(onwards), "answers went back from {:?} to {offsets:?}", self.seen);
            self.seen = offsets.clone();
        }
        let (given, right) = match self.reference.answer(sql, &self.seen) {
            Ok(right) => (plain_rows(&answer), right),
            Err(Overflow) => return wrong(format!("the sum overflows, but the answer is {}", answer["rows"])),
        };
        let same_row = |given: &Vec<Value>, right: &Vec<Value>| {
            let rough = |i: usize| answer["columns"][i]["name"].as_str().unwrap().starts_with("approx");
            given.len() == right.len() && (0..given.len()).all(|i| same(&given[i], &right[i], rough(i)))
        };
        let differs =
            |i: &usize| !given.get(*i).zip(right.get(*i)).is_some_and(|(given, right)| same_row(given, right));
        match (0..given.len().max(right.len())).find(differs) {
            Some(i) => {
                wrong(format!("row {i} is {}, not {}; {}", json!(given.get(i)), json!(right.get(i)), answer["as_of"]))
            }
            None => Ok(answer["stats"]["rows_read"].as_u64().unwrap()),
        }
    }

    /// In any one mode.
    #[track_caller]
    pub fn check(&mut self, sql: &str) {
        let mode = self.dice.pick(&Mode::ALL);
        if let Err(difference) = self.compare(sql, mode) {
            panic!("{difference}");
        }
    }

    /// Waits until all that is in the log is visible.
    pub fn catch_up(&mut self) {
        eventually("answers reach the end of the log", || {
            let (_, answer) = self.ask("SELECT COUNT(*) FROM t", Mode::ALL[0]);
            let Some(offsets) = answer["as_of"]["offsets"]["t"].as_object() else { return false };
            let reached = |(partition, end): (&u32, &u64)| {
                offsets.get(&partition.to_string()).and_then(Value::as_u64) >= Some(*end)
            };
            self.ends.iter().all(reached) && {
                self.seen = offsets.clone();
                true
            }
        });
    }

    /// Once the log is visible, the table must equal the reference: row by row, and through caches and summaries.
    #[track_caller]
    pub fn agree(&mut self) {
        self.catch_up();
        let panels = [(); 8].map(|()| self.dice.panel().replace("{window}", "TRUE"));
        for sql in [CENSUS, TOTALS].into_iter().chain(panels.iter().map(String::as_str)) {
            for mode in Mode::ALL {
                if let Err(difference) = self.compare(sql, mode) {
                    panic!("{difference}");
                }
            }
        }
        self.check("SELECT * FROM t ORDER BY id");
    }

    /// Checks answers until all rows are handed off and no work is due.
    #[track_caller]
    pub fn settle(&mut self) {
        self.catch_up();
        eventually("the cluster settles", || {
            self.check(TOTALS);
            let offsets = self.cluster.get("/v1/tables/t/offsets").1;
            let handed_off = offsets.as_object().unwrap().values().all(|tail| tail["cut"] == tail["saved"]);
            handed_off && self.cluster.get("/v1/status").1["settled"] == true
        });
        self.agree();
    }

    pub fn segments(&self, condition: &str) -> i64 {
        self.number(&format!("SELECT COUNT(*) FROM sys.segments WHERE {condition}"))
    }
}

/// With times and booleans as numbers, as SQLite has them.
fn plain_rows(answer: &Value) -> Vec<Vec<Value>> {
    let plain = |(i, value): (usize, &Value)| match (answer["columns"][i]["type"].as_str(), value) {
        (Some("timestamp"), Value::String(time)) => {
            json!(DateTime::parse_from_rfc3339(time).unwrap().timestamp_millis())
        }
        (_, Value::Bool(flag)) => json!(i64::from(*flag)),
        _ => value.clone(),
    };
    let row = |row: &Value| row.as_array().unwrap().iter().enumerate().map(plain).collect();
    answer["rows"].as_array().unwrap().iter().map(row).collect()
}

fn same(given: &Value, right: &Value, rough: bool) -> bool {
    match (given.as_f64(), right.as_f64()) {
        (Some(given), Some(right)) if rough => (given - right).abs() <= 0.07 * right.max(30.0),
        (Some(a), Some(b)) if given.is_f64() || right.is_f64() => (a - b).abs() <= 1e-12 * b.abs(),
        _ => given == right,
    }
}

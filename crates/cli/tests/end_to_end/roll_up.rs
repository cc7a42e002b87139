//! `keep.raw`: raw rows go, their summaries answer exactly, and every other query is told so.

use crate::support::{
    Mode, Site, eventually, ndjson, rfc3339,
    rows::{DAY, NEW_YEAR, now},
};
use serde_json::{Value, json};

const HOUR: i64 = DAY / 24;
const START: i64 = NEW_YEAR;
const BY_TENANT: &str = "SELECT tenant, COUNT(*), SUM(small), MAX(price) FROM t";
const IN_ORDER: &str = "GROUP BY 1 ORDER BY 1 NULLS FIRST";

fn update(site: &Site, flags: &[&str]) {
    site.succeed(&[&["table", "update", &site.file("t.json", &site.spec.to_string())], flags].concat());
}

fn within(from: i64, to: i64) -> String {
    format!("{BY_TENANT} WHERE __time >= @{from}@ AND __time < @{to}@ {IN_ORDER}")
}

/// With and without the cache, over all time and over whole hours.
#[track_caller]
fn assert_summaries_agree(site: &mut Site) {
    site.catch_up();
    let by_hour = format!("SELECT DATE_TRUNC('hour', __time), COUNT(*), SUM(small) FROM t WHERE flag {IN_ORDER}");
    let windows = [(HOUR, 5 * DAY), (HOUR, 5 * DAY + 7 * HOUR), (2 * HOUR, 9 * HOUR)];
    let windows = windows.map(|(from, to)| within(START + from, START + to));
    for sql in [format!("{BY_TENANT} {IN_ORDER}"), by_hour].iter().chain(&windows) {
        for cache in [true, false] {
            site.compare(sql, Mode { cache, summaries: true }).unwrap();
        }
    }
}

fn await_roll_up(site: &mut Site) {
    eventually("no old raw row is left", || {
        assert_summaries_agree(site);
        let offsets = site.cluster.get("/v1/tables/t/offsets").1;
        let handed_off = offsets.as_object().unwrap().values().all(|tail| tail["cut"] == tail["saved"]);
        handed_off && site.segments("origin <> 'rollup' OR overshadowed_by IS NOT NULL") == 0
    });
    assert_summaries_agree(site);
}

#[track_caller]
fn assert_gone(site: &Site, sql: &str, mode: Mode, advice: &str) -> Value {
    let (status, reply) = site.ask(sql, mode);
    assert_eq!((status, reply["code"].as_str()), (400, Some("rows_gone")), "{sql}: {reply}");
    assert!(reply["missing"][0]["reason"].as_str().unwrap().contains(advice), "{sql}: {reply}");
    reply["missing"].clone()
}

#[test]
fn summaries_outlive_raw_rows() {
    let summary = json!({"by": ["tenant", "flag"], "aggregates": ["SUM(small)", "MAX(price)"]});
    let of_nobody = json!({"by": ["tenant"], "aggregates": ["SUM(id)"], "where": "tenant = 'nobody'"});
    let settings = json!({"tuning": "off", "summaries": [summary, of_nobody]});
    let mut site = Site::start(settings, &["--expiry-undo", "1s"]);
    let rows = site.dice.rows_within(12_000, START, START + 6 * DAY);
    site.load(&rows);
    site.settle();
    let days_in = |zone| format!("SELECT TIME_FLOOR(__time, 'P1D', NULL, '{zone}'), COUNT(*) FROM t {IN_ORDER}");
    let in_berlin = site.rows(&days_in("Europe/Berlin"));
    let names = "SELECT name, COUNT(*) FROM t GROUP BY 1";
    site.rows(names);

    site.spec["keep"] = json!({"raw": "30d"});
    site.refuse(&["table", "update", &site.file("t.json", &site.spec.to_string())], "rolls up 12");
    update(&site, &["--yes"]);
    await_roll_up(&mut site);
    assert_eq!(site.rows(&days_in("Europe/Berlin")), in_berlin);
    assert_eq!(site.number("SELECT COUNT(id) FROM t WHERE tenant = 'nobody'"), 0);

    let cached = Mode::ALL[0];
    assert_gone(&site, names, cached, "summary by (tenant, flag) with COUNT(*)");
    assert_gone(&site, "SELECT * FROM t LIMIT 1", cached, "start the window at");
    assert_gone(&site, &days_in("Asia/Kolkata"), cached, "whole hours");
    assert_gone(&site, "SELECT COUNT(*) FROM t", Mode { cache: true, summaries: false }, "allow summaries");
    let (from, next_hour) = (START + HOUR / 2, START + HOUR);
    let missing = assert_gone(&site, &within(from, START + 5 * DAY), cached, "to a whole hour");
    assert_eq!((&missing[0]["from"], &missing[0]["to"]), (&json!(rfc3339(from)), &json!(rfc3339(next_hour))));
    let ragged = format!("SELECT COUNT(*) FROM t WHERE __time >= MILLIS_TO_TIMESTAMP({from})");
    let (_, partial) = site.cluster.post("/v1/sql", &json!({"query": ragged, "allow_partial": true}).to_string());
    let rest = site.number(&format!("SELECT COUNT(*) FROM t WHERE __time >= @{next_hour}@"));
    assert_eq!((&partial["complete"], &partial["rows"]), (&json!(false), &json!([[rest]])), "{partial}");

    // Late rows get the list of their days, although the table file has dropped it.
    site.spec["summaries"] = json!([]);
    update(&site, &[]);
    let late = site.dice.rows_within(300, START, START + 6 * DAY);
    site.append(0, &late);
    await_roll_up(&mut site);

    let delete = |site: &Site, what: Value| site.cluster.post("/v1/tables/t/delete", &what.to_string());
    let interval = |from, to| format!("{}/{}", rfc3339(from), rfc3339(to));
    for (what, why) in [
        (json!({"where": "name = 'n7'"}), "cannot take rows out by name"),
        (json!({"interval": interval(START, START + HOUR)}), "change only whole"),
    ] {
        let (status, reply) = delete(&site, what);
        assert!(status == 400 && reply["message"].as_str().unwrap().contains(why), "{reply}");
    }
    assert_eq!(delete(&site, json!({"where": "tenant = 'bolt'"})).0, 200);
    site.reference.execute("DELETE FROM log WHERE tenant = 'bolt'");
    await_roll_up(&mut site);

    // A replacement of a whole day hides its cells until it is undone.
    let others = ndjson(&site.dice.rows_within(7, START, START + DAY));
    let others = site.file("others.ndjson", &others);
    site.succeed(&["load", "t", &others, "--replace", &interval(START, START + DAY)]);
    assert_eq!(site.number(&format!("SELECT COUNT(*) FROM t WHERE __time < @{}@", START + DAY)), 7);
    let version = site.number("SELECT MAX(version) FROM sys.masks").to_string();
    site.succeed(&["table", "rollback", "t", &version, "--yes"]);
    assert_summaries_agree(&mut site);
}

/// Whether any file of the table, in deep storage or on a server, has these bytes.
fn is_in_a_file(folder: &std::path::Path, text: &str) -> bool {
    std::fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()).any(|path| {
        let has_text = |bytes: Vec<u8>| bytes.windows(text.len()).any(|it| it == text.as_bytes());
        is_in_a_file(&path, text)
            || path.extension().is_some_and(|it| it == "seg") && std::fs::read(&path).is_ok_and(has_text)
    })
}

#[test]
fn a_person_is_forgotten_in_rolled_up_days_and_deleted_from_the_others() {
    const PEOPLE: [&str; 3] = ["Ada~Lovelace", "Grace~Hopper", "Emmy~Noether"];
    let summaries = json!([
        {"by": ["name", "label"], "aggregates": ["SUM(small)"]},
        {"by": ["name", "small > 0"], "aggregates": ["COUNT(*)"]},
        {"by": ["tenant"], "aggregates": ["SUM(small)", "APPROX_COUNT_DISTINCT(name)"]},
        {"by": ["flag"], "aggregates": ["MAX(name)"]},
    ]);
    let settings = json!({"tuning": "off", "summaries": summaries, "keep": {"raw": "30d"}});
    let mut site = Site::start(settings, &["--expiry-undo", "1s", "--garbage-grace", "3s"]);
    let mut rows = site.dice.rows_within(3_000, START, START + 3 * DAY);
    rows.extend(site.dice.rows_within(600, now() - 2 * DAY, now() - DAY));
    for (row, name) in rows.iter_mut().zip(PEOPLE.iter().cycle()) {
        row["name"] = json!(name);
    }
    site.load(&rows);
    eventually("no old raw row is left", || site.ask("SELECT COUNT(*) FROM t WHERE id > 0", Mode::ALL[1]).0 == 400);
    eventually("it has settled", || site.cluster.get("/v1/status").1["settled"] == true);
    assert!(is_in_a_file(site.cluster.dir(), PEOPLE[0]));
    // Without jobs the leaves stay as they are, and queries must blank the values themselves.
    site.cluster.restart_with(&[("BATON_JOB_SLOTS", "0")]);

    let delete = |site: &Site, what: Value| site.cluster.post("/v1/tables/t/delete", &what.to_string());
    let [ada, grace] = [0, 1].map(|nth| format!("name = '{}'", PEOPLE[nth]));
    for (what, why) in [
        (json!({"where": ada}), "name the columns to forget"),
        (
            json!({"where": ada, "forget": ["name", "label"]}),
            "summary by (flag) of the rolled-up days holds such values",
        ),
        (json!({"where": ada, "forget": ["small", "name"], "drop_summaries": true}), "can only be deleted whole"),
        (json!({"where": ada, "forget": ["nome"]}), "is no column"),
    ] {
        let (status, reply) = delete(&site, what);
        assert!(status == 400 && reply["message"].as_str().unwrap().contains(why), "{reply}");
    }
    let (old, second_day) = (format!("__time < {}", START + 3 * DAY), START + DAY);
    let (status, reply) = delete(&site, json!({"where": ada, "forget": ["name", "label"], "drop_summaries": true}));
    assert_eq!((status, &reply["dropped_summaries"]), (200, &json!(["summary by (flag)"])), "{reply}");
    assert_eq!(reply["still_counted_in"], format!("{}/{}", rfc3339(START), rfc3339(START + 3 * DAY)));
    site.reference.execute(&format!("UPDATE log SET name = NULL, label = NULL WHERE {ada} AND {old}"));
    site.reference.execute(&format!("DELETE FROM log WHERE {ada}"));
    let first_day = format!("{}/{}", rfc3339(START), rfc3339(second_day));
    site.succeed(&[
        "table",
        "delete",
        "t",
        "--where",
        &grace,
        "--interval",
        &first_day,
        "--forget",
        "name,label",
        "--yes",
    ]);
    site.reference
        .execute(&format!("UPDATE log SET name = NULL, label = NULL WHERE {grace} AND __time < {second_day}"));
    // Whether it matches would depend on whether the leaves have been rewritten.
    assert_eq!(delete(&site, json!({"where": "label = 'a'", "forget": ["label"]})).0, 409);

    let assert_forgotten = |site: &mut Site| {
        for sql in [
            "SELECT name, label, COUNT(*), SUM(small) FROM t GROUP BY 1, 2 ORDER BY 1 NULLS FIRST, 2 NULLS FIRST",
            "SELECT name, COUNT(*) FROM t WHERE small > 0 GROUP BY 1 ORDER BY 2 DESC, 1 NULLS FIRST LIMIT 9",
            "SELECT COUNT(*), COUNT(name), COUNT(DISTINCT name), MIN(name) FROM t",
            &format!("SELECT COUNT(*) FROM t WHERE {ada} OR {grace}"),
            "SELECT tenant, COUNT(*), SUM(small) FROM t GROUP BY 1 ORDER BY 1 NULLS FIRST",
        ] {
            [true, false].into_iter().for_each(|cache| _ = site.compare(sql, Mode { cache, summaries: true }).unwrap());
        }
        assert_gone(site, "SELECT flag, MAX(name) FROM t GROUP BY 1", Mode::ALL[0], "ask only what");
        assert_gone(site, "SELECT tenant, COUNT(name) FROM t GROUP BY 1", Mode::ALL[0], "ask only what");
    };
    assert_forgotten(&mut site);
    site.cluster.restart_with(&[]);
    eventually("the leaves are rewritten", || site.number("SELECT COUNT(*) FROM sys.masks") == 0);
    assert_forgotten(&mut site);
    let reach = |day| {
        let window = format!("__time >= @{day}@ AND __time < @{}@", day + DAY);
        site.number(&format!("SELECT APPROX_COUNT_DISTINCT(name) FROM t WHERE tenant = 'acme' AND {window}"))
    };
    assert_eq!([START, second_day].map(reach), [1, 2]);
    eventually("no file has the name", || !is_in_a_file(site.cluster.dir(), PEOPLE[0]));
}

#[test]
fn samples_outlive_raw_rows_and_forget_as_summaries_do() {
    const PERSON: &str = "Ada~Lovelace";
    let samples = json!({"weights": [{"column": "small", "scale": 8}], "distinct": ["name"]});
    let settings = json!({"tuning": "off", "summaries": [], "samples": samples});
    let mut site = Site::start(settings, &["--expiry-undo", "1s", "--garbage-grace", "3s"]);
    let mut rows = site.dice.rows_within(12_000, START, START + 3 * DAY);
    rows.iter_mut().step_by(3).for_each(|row| row["name"] = json!(PERSON));
    rows.chunks(4_000).for_each(|rows| site.load(rows));
    site.settle();
    let sampled = |site: &Site| json!(site.rows("SELECT id, name, label FROM t WHERE __draw >= 6 ORDER BY 1, 2, 3"));
    let estimated = |site: &Site, sql: &str, row_budget: u64| {
        let request = json!({"query": sql, "estimate": true, "estimate_rows": row_budget, "timeout_ms": 120_000});
        let (status, answer) = site.cluster.post("/v1/sql", &request.to_string());
        assert_eq!((status, &answer["exact"]), (200, &json!(false)), "{answer}");
        assert_eq!(answer["estimate"]["samples"][0]["level"], 6, "{answer}");
        answer["rows"].clone()
    };
    let (sums, reach) =
        (format!("SELECT tenant, SUM(small) FROM t {IN_ORDER}"), "SELECT APPROX_COUNT_DISTINCT(name) FROM t");
    let estimates = |site: &Site, row_budget| [&sums, reach].map(|sql| estimated(site, sql, row_budget));
    let (mut sample, before) = (sampled(&site), estimates(&site, 700));

    site.spec["keep"] = json!({"raw": "30d", "sample": 64});
    update(&site, &["--yes"]);
    eventually("no raw row is left", || site.segments("origin <> 'rollup'") == 0);
    assert!(site.segments("summary_rows LIKE 'sample of 1 in 64 rows, weighted by small%'") > 0);
    // However large the budget is, this is now the densest sample that there is.
    assert_eq!((sampled(&site), estimates(&site, 1_000_000)), (sample.clone(), before));
    assert_gone(&site, &sums, Mode::ALL[0], "allow an estimate");
    assert_gone(&site, "SELECT id FROM t WHERE __draw >= 3", Mode::ALL[0], "allow an estimate");

    // Without jobs the leaves stay as they are, and queries must blank the values themselves.
    eventually("it has settled", || site.cluster.get("/v1/status").1["settled"] == true);
    site.cluster.restart_with(&[("BATON_JOB_SLOTS", "0")]);
    site.succeed(&[
        "table",
        "delete",
        "t",
        "--where",
        &format!("name = '{PERSON}'"),
        "--forget",
        "name,label",
        "--yes",
    ]);
    for row in sample.as_array_mut().unwrap().iter_mut().filter(|row| row[1] == PERSON) {
        (row[1], row[2]) = (Value::Null, Value::Null);
    }
    assert!(is_in_a_file(site.cluster.dir(), PERSON));
    assert_eq!(sampled(&site), sample);
    let blanked = estimates(&site, 1_000_000);
    site.cluster.restart_with(&[]);
    eventually("no file has the name", || !is_in_a_file(site.cluster.dir(), PERSON));
    assert_eq!((sampled(&site), estimates(&site, 1_000_000)), (sample, blanked));
}

#[test]
fn a_day_whose_summary_cannot_be_built_holds_up_no_other_day_of_its_segment() {
    let summaries = json!([{"by": ["10 / small"], "aggregates": ["SUM(id)"]}]);
    let settings = json!({"tuning": "off", "summaries": summaries, "keep": {"raw": "30d", "sample": 0}});
    let mut site = Site::start(settings, &["--expiry-undo", "1s"]);
    let row =
        |day: i64| json!({"__time": START + day * DAY, "id": if day == 0 { i64::MAX } else { 1 }, "small": day - 3});
    site.load(&(0..6).chain(0..6).map(row).collect::<Vec<_>>());
    let has_raw_rows = |day: i64| {
        let sql = format!("SELECT MIN(id) FROM t WHERE __time = '{}'", rfc3339(START + day * DAY));
        site.ask(&sql, Mode { cache: false, summaries: false }).0 == 200
    };
    eventually("only those two days are raw", || (0..6).filter(|day| has_raw_rows(*day)).eq([0, 3]));
    assert_eq!(site.number("SELECT COUNT(*) FROM t"), 12);
}

//! Rows that are only in deep storage: `keep.local`.

use crate::support::{
    Mode, Site, eventually,
    rows::{DAY, HOUR, MINUTE, now},
};
use serde_json::{Value, json};
use std::fs;

/// With so little memory even these small files are read by ranges, in several rounds.
const READ_BY_RANGES: [&str; 2] = ["--read-through-memory", "256KiB"];

fn status(site: &Site) -> Value {
    site.cluster.get("/v1/status").1["tables"][0].take()
}

fn add_rows_of_many_ages(site: &mut Site) {
    for partition in 0..2 {
        let [loaded, streamed] = [(); 2].map(|()| {
            site.dice.rows(1_000, |dice| now() - dice.pick(&[0, 5 * HOUR, 60 * DAY, 90 * DAY]) - dice.below(3 * MINUTE))
        });
        site.load(&loaded);
        site.append(partition, &streamed);
    }
}

#[test]
fn old_rows_leave_the_servers_and_come_back_and_answers_stay_the_same() {
    let mut site = Site::start(json!({}), &READ_BY_RANGES);
    add_rows_of_many_ages(&mut site);
    site.settle();
    assert_eq!(status(&site)["local_bytes"], status(&site)["bytes"]);

    site.update("keep", json!({"local": "1d"}));
    site.settle();
    let old = format!("end_time < @{}@", now() - DAY);
    assert!(site.segments(&old) > 0);
    assert_eq!(site.segments(&format!("{old} AND servers <> '' AND origin NOT IN ('summary', 'attachment')")), 0);
    assert_eq!(site.segments(&format!("servers = '' AND (NOT {old} OR origin = 'summary')")), 0);
    assert!(status(&site)["local_bytes"].as_u64() < status(&site)["deep_bytes"].as_u64());
    assert_eq!(status(&site)["under_replicated"], 0);

    // Late rows are merged into cold files, and a new sort key has those written again.
    add_rows_of_many_ages(&mut site);
    site.update("sort_by", json!(["small"]));
    site.settle();
    for _ in 0..100 {
        let sql = site.dice.panel().replace("{window}", "TRUE");
        site.check(&sql);
    }

    // While a server is paused, the other one reads its share of the cold files.
    site.cluster.signal("server-0", libc::SIGSTOP);
    site.agree();
    site.cluster.signal("server-0", libc::SIGCONT);

    site.update("keep", json!({}));
    site.settle();
    assert_eq!(site.segments("servers = ''"), 0);
}

#[test]
fn a_lost_cold_file_is_named_and_never_read_as_empty() {
    let flags = [&READ_BY_RANGES[..], &["--garbage-grace", "5s"]].concat();
    let mut site = Site::start(json!({"keep": {"local": "1d"}, "summaries": []}), &flags);
    let rows = site.dice.rows(1_000, |dice| now() - 90 * DAY - dice.below(MINUTE));
    site.load(&rows);
    site.settle();
    let files_in = |folder: std::path::PathBuf| fs::read_dir(folder).into_iter().flatten().flatten();
    let folder = baton_types::FileId::FOLDER;
    eventually("the servers have deleted their copies", || {
        files_in(site.cluster.dir().into()).all(|node| files_in(node.path().join("data").join(folder)).count() == 0)
    });
    // A restart empties the caches.
    site.cluster.stop();
    let originals: Vec<_> = files_in(site.cluster.dir().join("deep").join(folder)).collect();
    assert!(!originals.is_empty());
    originals.iter().for_each(|file| fs::remove_file(file.path()).unwrap());
    site.cluster.restart();

    eventually("the loss is named", || status(&site)["problem"].as_str().is_some_and(|it| it.contains("cold files")));
    let (code, answer) = site.ask("SELECT SUM(small) FROM t", Mode::ALL[3]);
    assert!(code == 503 && answer["missing"].as_array().is_some_and(|it| !it.is_empty()), "{answer}");
}

#[test]
fn damage_to_a_cold_file_is_named_without_a_query_until_the_file_is_put_back() {
    let flags = ["--cold-scrub-period", "1s"];
    let mut site = Site::start(json!({"keep": {"local": "1d"}, "summaries": []}), &flags);
    let rows = site.dice.rows(1_000, |dice| now() - 90 * DAY - dice.below(MINUTE));
    site.load(&rows);
    site.settle();
    let folder = site.cluster.dir().join("deep").join(baton_types::FileId::FOLDER);
    let paths = fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
    let originals: Vec<_> = paths.map(|path| (fs::read(&path).unwrap(), path)).collect();
    let is_named =
        |site: &Site| status(site)["problem"].as_str().is_some_and(|it| it.contains("cold files are damaged"));
    eventually("the damage is named", || {
        // A server that has not yet deleted its copy mends the original, so the damage is done again.
        for (bytes, path) in &originals {
            let mut damaged = bytes.clone();
            damaged[bytes.len() / 2] ^= 1;
            fs::write(path, damaged).unwrap();
        }
        is_named(&site)
    });
    site.cluster.restart();
    assert!(is_named(&site), "a new leader knows of it at once");

    originals.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    eventually("the status is clean", || status(&site)["problem"].is_null());
    site.agree();
}

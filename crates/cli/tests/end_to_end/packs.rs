//! Checkpoints of several tables that share one object in deep storage.

use crate::support::eventually;
use baton_testkit::Cluster;
use serde_json::{Value, json};
use std::{fs, path::PathBuf};

const TABLES: [&str; 2] = ["first", "second"];

fn text_of(table: &str) -> String {
    format!("only-in-the-{table}-table")
}

fn objects_with(cluster: &Cluster, tables: &[&str]) -> Vec<PathBuf> {
    let has = |bytes: &[u8], text: String| bytes.windows(text.len()).any(|window| window == text.as_bytes());
    let objects = fs::read_dir(cluster.dir().join("deep/segments")).into_iter().flatten().flatten();
    let has_all = |path: &PathBuf| fs::read(path).is_ok_and(|bytes| tables.iter().all(|it| has(&bytes, text_of(it))));
    objects.map(|object| object.path()).filter(has_all).collect()
}

fn count(cluster: &Cluster, table: &str) -> Value {
    let query = format!("SELECT COUNT(*) FROM {table} WHERE text = '{}'", text_of(table));
    cluster.post("/v1/sql", &json!({"query": query, "cache": false}).to_string()).1["rows"][0][0].take()
}

/// Two tables that are not sealed for a day, with a pack in common. Also gives how many rows each has.
fn sharing_a_pack(flags: &[&str]) -> (Cluster, u64) {
    let common = ["--ingesters=1", "--no-restart", "--garbage-grace=2s", "--tail-scrub-interval=200ms"];
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_baton"), &[&common, flags].concat());
    for name in TABLES {
        let columns =
            json!([{"name": "__time", "type": "timestamp", "format": "epoch_ms"}, {"name": "text", "type": "string"}]);
        let table = json!({"name": name, "columns": columns, "chunk": "1d", "source": {"partitions": 1}});
        assert!(cluster.post("/v1/tables", &table.to_string()).0 < 300);
    }
    let mut rows = 0;
    eventually("the tables share a pack", || {
        for table in TABLES {
            let event = json!({"__time": rows, "text": text_of(table)}).to_string();
            assert_eq!(cluster.post(&format!("/v1/tables/{table}/events?partition=0"), &event).0, 200);
        }
        rows += 1;
        eventually("the events are saved", || TABLES.iter().all(|table| count(&cluster, table) == rows));
        !objects_with(&cluster, &TABLES).is_empty()
    });
    (cluster, rows)
}

fn assert_readable_from_deep_storage(mut cluster: Cluster, tables: &[&str], rows: u64) {
    cluster.signal("ingester-0", libc::SIGKILL);
    eventually("servers read the tails through", || tables.iter().all(|table| count(&cluster, table) == rows));
}

#[test]
fn a_leader_knows_its_own_checkpoints_when_they_are_committed() {
    let (mut cluster, _) = sharing_a_pack(&[]);
    cluster.stop();
    let log = fs::read_to_string(cluster.dir().join("logs/ingester-0.log")).unwrap();
    assert!(!log.contains("another commit came first"), "{log}");
}

#[test]
fn servers_read_checkpoints_out_of_a_pack() {
    let (cluster, rows) = sharing_a_pack(&[]);
    assert_readable_from_deep_storage(cluster, &TABLES, rows);
}

fn assert_restored_after(damage: impl Fn(&PathBuf)) {
    let (cluster, rows) = sharing_a_pack(&[]);
    let before = objects_with(&cluster, &[]);
    objects_with(&cluster, &TABLES).iter().for_each(damage);
    eventually("each table has a new object", || {
        TABLES.iter().all(|table| objects_with(&cluster, &[table]).iter().any(|object| !before.contains(object)))
    });
    assert_readable_from_deep_storage(cluster, &TABLES, rows);
}

#[test]
fn the_checkpoints_of_a_lost_pack_are_restored_one_by_one() {
    assert_restored_after(|pack| fs::remove_file(pack).unwrap());
}

#[test]
fn the_checkpoints_of_a_truncated_pack_are_restored() {
    assert_restored_after(|pack| fs::write(pack, &fs::read(pack).unwrap()[..10]).unwrap());
}

#[test]
fn the_checkpoints_of_a_pack_with_flipped_bits_are_restored() {
    assert_restored_after(|pack| {
        let mut bytes = fs::read(pack).unwrap();
        let texts: Vec<_> = (0..bytes.len()).filter(|&at| bytes[at..].starts_with(b"only-in-the-")).collect();
        texts.into_iter().for_each(|at| bytes[at] ^= 1);
        fs::write(pack, bytes).unwrap();
    });
}

#[test]
fn a_dropped_table_leaves_deep_storage_although_its_neighbour_is_not_sealed() {
    let (cluster, rows) = sharing_a_pack(&["--pack-lifetime=5s"]);
    assert!(cluster.request("DELETE", "/v1/tables/first", &[], b"").0 < 300);
    eventually("no object has the dropped table's text", || objects_with(&cluster, &["first"]).is_empty());
    assert_readable_from_deep_storage(cluster, &["second"], rows);
}

#[test]
fn rejected_events_are_kept_outside_the_catalog_and_their_loss_is_shown() {
    const BAD_EVENT: &str = "only-in-the-rejects-table";
    let (cluster, _) = sharing_a_pack(&[]);
    for table in TABLES {
        assert_eq!(cluster.post(&format!("/v1/tables/{table}/events?partition=0"), BAD_EVENT).0, 200);
    }
    let count_where = |condition: &str| {
        let query = format!("SELECT COUNT(*) FROM sys.rejected WHERE {condition}");
        cluster.post("/v1/sql", &json!({"query": query}).to_string()).1["rows"][0][0].take()
    };
    eventually("both are listed", || count_where(&format!("event = '{BAD_EVENT}'")) == 2);
    for commit in fs::read_dir(cluster.dir().join("deep/sequence/commits")).unwrap().flatten() {
        assert!(!String::from_utf8_lossy(&fs::read(commit.path()).unwrap_or_default()).contains(BAD_EVENT));
    }
    objects_with(&cluster, &["rejects"]).iter().for_each(|object| fs::remove_file(object).unwrap());
    assert_eq!(count_where("reason LIKE 'deep storage has lost%'"), 2);
}

//! What is in files: rows that are long, and bits that rot.

use crate::support::start_cluster;
use baton_testkit::Cluster;
use serde_json::{Value, json};
use std::{fs::File, path::Path};

const SUM: &str = "SELECT COUNT(*), SUM(v) FROM t";

/// A table with one load of these values and texts.
fn loaded(flags: &[&str], rows: impl Iterator<Item = (i64, String)>) -> Cluster {
    let cluster = start_cluster(flags);
    let columns = [("__time", "timestamp"), ("v", "long"), ("text", "string")];
    let table = json!({"name": "t", "columns": columns.map(|(name, kind)| json!({"name": name, "type": kind}))});
    assert!(cluster.post("/v1/tables", &table.to_string()).0 < 300);
    let lines: String = rows.map(|(v, text)| format!("{}\n", json!({"__time": 0, "v": v, "text": text}))).collect();
    let path = cluster.dir().join("rows.ndjson");
    std::fs::write(&path, lines).unwrap();
    let load = cluster.command().args(["load", "t"]).arg(path).output().unwrap();
    assert!(load.status.success(), "{}", String::from_utf8_lossy(&load.stderr));
    cluster
}

/// Null if the query fails.
fn first_row(cluster: &Cluster, query: &str, cache: bool) -> Value {
    cluster.post("/v1/sql", &json!({"query": query, "cache": cache}).to_string()).1["rows"][0].clone()
}

#[test]
fn a_load_of_long_strings_is_cut_to_the_largest_file_that_servers_take() {
    let rows = (0..1_000).map(|v| (v, format!("{v:010}").repeat(1_000)));
    let cluster = loaded(&["--file-bytes=1MiB"], rows);
    assert_eq!(first_row(&cluster, SUM, true), json!([1_000, 499_500]));
    assert_eq!(first_row(&cluster, "SELECT MAX(size) <= 1048576 FROM sys.segments", true), json!([true]));
}

/// A table whose one file has rotted on both servers after they checked it, and the right answer to [`SUM`].
fn rotten() -> (Cluster, Value) {
    // Few enough for one file, which is then mostly `v`.
    let values = || (0..1_000i64).map(|i| i * i * 7_919 % 1_000_003);
    let cluster = loaded(&[], values().map(|v| (v, String::new())));
    let right = json!([1_000, values().sum::<i64>()]);

    let servers = cluster.nodes().into_iter().filter(|node| node["role"] == "server");
    let folders = servers.map(|server| Path::new(server["dir"].as_str().unwrap()).join("data"));
    let files = folders.flat_map(walkdir::WalkDir::new).flatten().filter(|entry| entry.file_type().is_file());
    let map = |entry: walkdir::DirEntry| {
        let file = File::options().read(true).write(true).open(entry.path()).unwrap();
        // SAFETY: changing the file under its readers is the point.
        unsafe { memmap2::MmapMut::map_mut(&file) }.unwrap()
    };
    let mut copies: Vec<_> = files.map(map).collect();
    assert_eq!(copies.len(), 2);
    let mut flip = |bits: u8| {
        for copy in &mut copies {
            let middle = copy.len() / 2;
            copy[middle] ^= std::hint::black_box(bits);
        }
    };
    // Only the first write to a page of a mapping changes the file's times.
    flip(0);
    // Each server checks its copy when a query first gets to it.
    (0..20).for_each(|_| assert_eq!(first_row(&cluster, SUM, false), right));
    flip(1);
    (cluster, right)
}

#[test]
fn no_sum_is_of_rotten_bytes_nor_gets_into_the_cache() {
    let (mut cluster, right) = rotten();
    (0..20).for_each(|_| assert_eq!(first_row(&cluster, SUM, true), right));
    for server in ["server-0", "server-1"] {
        cluster.signal(server, libc::SIGKILL);
    }
    assert_eq!(first_row(&cluster, SUM, true), right);
}

//! Adds made-up tables and segments to the catalog of a stopped `baton up`, to time how a broker starts from it:
//! `cargo run --release -p baton-catalog --example many_segments DIR/deep TABLES SEGMENTS_EACH`.
//!
//! The segments have no files, so the cluster is good for nothing else afterwards.

use baton_catalog::{Draft, Node, Op, Replica, Role, TableOp};
use baton_storage::{DirStore, FileSequence};
use baton_types::{
    Content, Env, FileId, FileLayout, FileRef, Interval, KeyRange, LoadId, SegmentMeta, SystemEnv, TableSpec, Value,
    Version, time::MINUTE,
};
use std::sync::Arc;

const SERVERS: usize = 250;

fn segment(stamp: Version, number: i64) -> SegmentMeta {
    let from = SystemEnv.now() - (number + 1) * 10 * MINUTE;
    let [min, max] = ["adv-000017", "adv-099871"].map(|name| Value::String(name.into()));
    let key = Some(Box::new(KeyRange { column: "advertiser".into(), min, max }));
    let id = FileId { stamp, nonce: SystemEnv.random(), is_spread: true };
    SegmentMeta {
        file: FileRef { id, bytes: 130_000_000, checksum: SystemEnv.random(), packed: None },
        decoded_bytes: 150_000_000,
        spans: Interval::new(from, from + 10 * MINUTE).into(),
        content: Content::Rows {
            rows: 5_000_000,
            key,
            layout: FileLayout { rows_per_value: [900, 4_000].into_iter().collect(), ..FileLayout::default() },
        },
        ranges: None,
        tenants: None,
    }
}

#[tokio::main]
async fn main() {
    let dir = std::env::args().nth(1).expect("the folder of deep storage");
    let [tables, segments]: [i64; 2] =
        [2, 3].map(|n| std::env::args().nth(n).and_then(|it| it.parse().ok()).expect("a count"));
    let sequence = Arc::new(FileSequence::in_dir(&dir).await.unwrap());
    let replica = Replica::start(Arc::new(SystemEnv), sequence, Arc::new(DirStore::shared(&dir).unwrap()));
    let empty = Draft::new(&replica.head().await.unwrap(), SystemEnv.now(), 0);
    let (mut draft, version) = (empty.clone(), empty.catalog().version);
    let server = |number| {
        let name = format!("made-up-{number}");
        let node = Node { name: name.clone(), role: Role::Server, address: String::new(), zone: String::new() };
        draft.add([Op::Register(node)]).unwrap();
        draft.catalog().node(&name).unwrap().0
    };
    let servers: Vec<_> = (0..SERVERS).map(server).collect();
    for name in (0..tables).map(|number| format!("t{number}")) {
        let spec = format!(r#"{{"name": "{name}", "columns": [{{"name": "__time", "type": "timestamp"}}]}}"#);
        draft.add([Op::CreateTable(TableSpec::from_json(&spec).unwrap().into())]).unwrap();
        let (table, load) = (draft.catalog().table(&name).unwrap().id, LoadId(1));
        let files: Vec<_> = (0..segments).map(|number| segment(version, number)).collect();
        let holders = servers.chunks(2).cycle();
        let places =
            files.iter().zip(holders).map(|(it, at)| TableOp::Place { segment: it.file.id, holders: at.into() });
        let loading = [
            TableOp::BeginLoad { load, replace: None },
            TableOp::Stage { load, files: files.clone() },
            TableOp::FinishLoad { load, files: segments as u64 },
        ];
        draft.add(loading.into_iter().chain(places).map(|op| Op::Table(table, op))).unwrap();
    }
    // No commit may be so large. A node starts from the snapshot, so an empty commit can stand for it.
    replica.commit(empty).await.unwrap();
    let bytes = replica.snapshot(Arc::new(draft.catalog().clone())).await.unwrap();
    println!("the snapshot has {} MiB", bytes >> 20);
}

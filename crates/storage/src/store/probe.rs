//! Finds out whether a store can hold the catalog. Many S3 servers and network file systems accept a create-if-absent
//! and get it right one writer at a time, yet let two racing writers both win.

use crate::{Store, StoreError};
use bytes::Bytes;
use futures::future::join_all;

const FOLDER: &str = "probe";
/// Left behind by a probe that passed, so that later nodes start at once, and on a full disk.
const PASSED: &str = "probe/passed";
const ROUNDS: usize = 6;
const WRITERS: u8 = 8;
/// Large enough for the writes to overlap.
const BYTES: usize = 128 << 10;

/// Races writers for one name. A pass cannot prove that the store is sound, but a failure proves that it is not.
pub async fn require_atomic_create(store: &dyn Store) -> Result<(), StoreError> {
    match store.get(PASSED).await {
        Err(StoreError::NotFound(_)) => {}
        known => return known.map(drop),
    }
    for _ in 0..ROUNDS {
        let path = format!("{FOLDER}/{:016x}", rand::random::<u64>());
        let outcome = race(store, &path).await;
        let deleted = store.delete(&path).await;
        outcome.and(deleted)?;
    }
    match store.create(PASSED, Bytes::new()).await {
        Err(StoreError::Exists(_)) => Ok(()),
        created => created,
    }
}

async fn race(store: &dyn Store, path: &str) -> Result<(), StoreError> {
    let content = |writer| Bytes::from(vec![writer; BYTES]);
    let outcomes = join_all((0..WRITERS).map(|writer| store.create(path, content(writer)))).await;
    let winners: Vec<u8> = (0..WRITERS).filter(|&writer| outcomes[writer as usize].is_ok()).collect();
    let flaw = match winners[..] {
        [] => return Err(outcomes.into_iter().find_map(Result::err).expect("no writer succeeded")),
        [winner] if store.get(path).await? != content(winner) => "a refused writer changed the file".into(),
        [_] if !store.list(FOLDER).await?.iter().any(|listed| listed == path) => "a new file was not listed".into(),
        [_] => return Ok(()),
        _ => format!("{} racing writers all created the same file", winners.len()),
    };
    Err(StoreError::Failed(format!(
        "this deep storage cannot hold the catalog: {flaw}. Keep the catalog in etcd instead, with --etcd HOST:PORT,..."
    )))
}

//! Finds out whether a store does what Baton needs. A pass cannot prove that it does, but a failure proves that it does not.
//!
//! Every deep storage must read and list its own writes. One that holds the catalog must also have an atomic
//! create-if-absent. Many S3 servers and network file systems accept one and get it right one writer at a time, yet let
//! two racing writers both win.

use crate::{Store, StoreError};
use bytes::Bytes;
use futures::future::join_all;

const FOLDER: &str = "probe";
/// Left behind by a probe that passed, so that later nodes start at once, and on a full disk.
const PASSED: &str = "probe/passed";
/// The race is run this often, since a flawed store may get one round right by chance.
const ROUNDS: usize = 6;
/// How many writers race for one name in each round.
const WRITERS: u8 = 8;
/// The size of each racing write, which is large enough for the writes to overlap.
const BYTES: usize = 128 << 10;

/// Writes a file twice, and expects to see each write at once.
pub async fn require_consistency(store: &dyn Store) -> Result<(), StoreError> {
    let path = new_path();
    let flaw = find_inconsistency(store, &path).await;
    clean_up(store, &path).await;
    match flaw? {
        None => Ok(()),
        Some(flaw) => Err(StoreError::Failed(format!(
            "this store cannot be deep storage: {flaw}. docs/guides/catalog.md lists what Baton needs of one"
        ))),
    }
}

async fn find_inconsistency(store: &dyn Store, path: &str) -> Result<Option<&'static str>, StoreError> {
    let (first, second) = (Bytes::from_static(b"first write"), Bytes::from_static(b"second write"));
    // Some stores remember for a while that a file was absent, so it is asked for before it is written.
    store.get_if_exists(path).await?;
    store.create_unique(path, first.clone()).await?;
    if store.get_if_exists(path).await? != Some(first) {
        return Ok(Some("a new file could not be read back"));
    }
    if !store.list(FOLDER).await?.iter().any(|listed| listed == path) {
        return Ok(Some("a new file was not listed"));
    }
    store.restore(path, second.clone()).await?;
    if store.get_if_exists(path).await? != Some(second) {
        return Ok(Some("a file that was written again did not have its new contents"));
    }
    Ok(None)
}

fn new_path() -> String {
    format!("{FOLDER}/{:016x}", rand::random::<u64>())
}

/// Deletes a probe's file. A store that forbids deletions only grows, which is no reason not to start.
async fn clean_up(store: &dyn Store, path: &str) {
    if let Err(error) = store.delete(path).await {
        tracing::warn!(%error, "deep storage does not let files be deleted");
    }
}

/// Races writers for one name, and fails unless exactly one wins each time. A store that has passed before is not
/// tested again.
pub async fn require_atomic_create(store: &dyn Store) -> Result<(), StoreError> {
    match store.get(PASSED).await {
        Err(StoreError::NotFound(_)) => {}
        known => return known.map(drop),
    }
    for _ in 0..ROUNDS {
        let path = new_path();
        let outcome = race(store, &path).await;
        clean_up(store, &path).await;
        outcome?;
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
        [] => {
            let error = outcomes.into_iter().find_map(Result::err).expect("no writer succeeded");
            // If a plain write fails too, the trouble is not the condition.
            store.create_unique(path, Bytes::new()).await?;
            format!("it takes plain writes, but no conditional ones ({error})")
        }
        [winner] if store.get(path).await? != content(winner) => "a refused writer changed the file".into(),
        [_] if !store.list(FOLDER).await?.iter().any(|listed| listed == path) => "a new file was not listed".into(),
        [_] => return Ok(()),
        _ => format!("{} racing writers all created the same file", winners.len()),
    };
    Err(StoreError::Failed(format!(
        "this deep storage cannot hold the catalog: {flaw}. Keep the catalog in etcd instead, with --etcd HOST:PORT,..."
    )))
}

//! Snapshots keep the sequence short, in a store that is as slow as a distant S3.

use async_trait::async_trait;
use baton_catalog::{Draft, Replica};
use baton_storage::{FileSequence, MemoryStore, Store, StoreError};
use baton_types::{SystemEnv, Version};
use bytes::Bytes;
use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

const ROUND_TRIP: Duration = Duration::from_millis(50);
/// The default of `--snapshot-every`.
const SNAPSHOT_EVERY: usize = 2_000;

/// Reads and deletions take a round trip.
#[derive(Default)]
struct Distant {
    files: MemoryStore,
    /// A file that a loss of power would take, until it is written again.
    unsynced: Mutex<Option<String>>,
}

#[async_trait]
impl Store for Distant {
    async fn create(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.unsynced.lock().unwrap().take_if(|it| it == path);
        self.files.create(path, bytes).await
    }

    async fn restore(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.files.restore(path, bytes).await
    }

    async fn get(&self, path: &str) -> Result<Bytes, StoreError> {
        tokio::time::sleep(ROUND_TRIP).await;
        self.files.get(path).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        tokio::time::sleep(ROUND_TRIP).await;
        self.files.list(folder).await
    }

    async fn delete(&self, path: &str) -> Result<(), StoreError> {
        tokio::time::sleep(ROUND_TRIP).await;
        self.files.delete(path).await
    }
}

async fn replica(store: &Arc<Distant>) -> Arc<Replica> {
    let sequence = Arc::new(FileSequence::in_store(store.clone()).await.unwrap());
    Replica::start(Arc::new(SystemEnv), sequence, store.clone())
}

#[tokio::test(start_paused = true)]
async fn a_trim_and_a_new_replica_get_through_all_the_commits_between_two_snapshots() {
    let store = Arc::new(Distant::default());
    let leader = replica(&store).await;
    for _ in 0..SNAPSHOT_EVERY {
        leader.commit(Draft::new(&leader.newest(), 0, 0)).await.unwrap();
    }
    assert_eq!(replica(&store).await.head().await.unwrap().version, leader.newest().version);

    for _ in 0..2 {
        let catalog = leader.commit(Draft::new(&leader.newest(), 0, 0)).await.unwrap();
        leader.snapshot(catalog).await.unwrap();
        leader.trim(Version(0)..leader.newest().version).await.unwrap();
    }
    // Each of the last two commits has two files.
    assert_eq!(store.list("sequence/commits").await.unwrap().len(), 4);
}

/// A leader that has made three versions, and the paths of their snapshots.
async fn three_snapshots(store: &Arc<Distant>) -> (Arc<Replica>, Vec<String>) {
    let leader = replica(store).await;
    for _ in 0..3 {
        let catalog = leader.commit(Draft::new(&leader.newest(), 0, 0)).await.unwrap();
        leader.snapshot(catalog).await.unwrap();
    }
    (leader, store.list("catalog/snapshots").await.unwrap())
}

#[tokio::test(start_paused = true)]
async fn no_commit_is_trimmed_for_the_sake_of_a_damaged_snapshot() {
    for (damaged, lost) in [(1, 2), (2, 1)] {
        let store = Arc::new(Distant::default());
        let (leader, snapshots) = three_snapshots(&store).await;
        store.restore(&snapshots[damaged], Bytes::from_static(b"damaged")).await.unwrap();
        leader.trim(Version(0)..leader.newest().version).await.unwrap();
        store.delete(&snapshots[lost]).await.unwrap();
        assert_eq!(replica(&store).await.head().await.unwrap().version, Version(3));
    }
}

#[tokio::test(start_paused = true)]
async fn no_commit_is_trimmed_for_the_sake_of_a_snapshot_that_a_loss_of_power_would_take() {
    for (unsynced, damaged) in [(1, 2), (2, 1)] {
        let store = Arc::new(Distant::default());
        let (leader, snapshots) = three_snapshots(&store).await;
        *store.unsynced.lock().unwrap() = Some(snapshots[unsynced].clone());
        assert_eq!(leader.trim(Version(0)..leader.newest().version).await.unwrap(), Version(2));
        let lost = store.unsynced.lock().unwrap().take();
        store.delete_many(lost.as_slice()).await.unwrap();
        store.restore(&snapshots[damaged], Bytes::from_static(b"damaged")).await.unwrap();
        assert_eq!(replica(&store).await.head().await.unwrap().version, Version(3));
    }
}

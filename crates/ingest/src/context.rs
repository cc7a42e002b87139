//! What every duty of an ingester shares: its settings, partitions, memory, clock and deep storage. It knows none of the duties.

use crate::{
    config::Config,
    held::{Clock, HeldTail},
    memory::Memory,
    partition::PartitionState,
};
use baton_holder::DeepStore;
use baton_storage::Store;
use baton_types::{Env, EnvExt, FileId, Format, Millis, Partition, TableId, Version};
use parking_lot::RwLock;
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};
use tokio::{sync::Semaphore, time::Instant};

/// Whoever holds several locks takes them in this order: `partitions`, a partition's `held`, its `status`.
pub struct Context {
    pub env: Arc<dyn Env>,
    pub config: Config,
    pub deep: DeepStore,
    pub memory: Memory,
    /// The partitions that this node leads or follows.
    pub partitions: RwLock<BTreeMap<(TableId, Partition), Arc<PartitionState>>>,
    /// The catalog version of the newest assignments.
    version: AtomicU64,
    /// The cluster's format, as far as this node knew it then.
    pub format: RwLock<Format>,
    /// Bounds the seals, merges and rebuilt files that are encoded at once.
    encoders: Arc<Semaphore>,
    started: Instant,
}

impl Context {
    pub fn new(env: Arc<dyn Env>, config: Config, deep: Arc<dyn Store>) -> Self {
        Self {
            deep: DeepStore::new(env.clone(), deep),
            memory: Memory::new(&config),
            encoders: Arc::new(Semaphore::new(config.seal_threads.max(1))),
            partitions: RwLock::default(),
            version: AtomicU64::default(),
            format: RwLock::new(Format::PREVIOUS),
            started: Instant::now(),
            env,
            config,
        }
    }

    /// The catalog version of the newest assignments, or 0 before the first.
    pub fn version(&self) -> Version {
        Version(self.version.load(Relaxed))
    }

    pub fn set_version(&self, version: Version) {
        self.version.store(version.0, Relaxed);
    }

    pub fn clock(&self) -> Clock {
        Clock { steady: self.started.elapsed().as_millis() as i64, wall: self.env.now() }
    }

    /// A new id, stamped with the newest catalog version that this node knows.
    pub fn new_file(&self) -> FileId {
        self.env.new_file(self.version(), *self.format.read())
    }

    /// Frees memory if it is short, and returns whether more events may be read. Rows that have been handed off are kept
    /// only while they hold up no new ones: a query that still wants them reads their files.
    pub fn make_room(&self) -> bool {
        let ways: [fn(&mut HeldTail) -> bool; 2] =
            [|held| held.drop_handed_off(Millis::MAX) | held.drop_spare_copies(), HeldTail::evict_behind_backlog];
        for free in ways {
            if self.memory.usage().may_read() {
                return true;
            }
            for state in self.partitions.read().values() {
                state.held.send_if_modified(free);
            }
        }
        self.memory.usage().may_read()
    }

    /// Runs `work` at low priority, once one of the threads for seals and `memory_bytes` of their budget are free.
    pub async fn encode<T: Send + 'static>(&self, memory_bytes: u64, work: impl FnOnce() -> T + Send + 'static) -> T {
        let thread = self.encoders.clone().acquire_owned().await;
        let memory = self.memory.budgets.seals.reserve(memory_bytes).await;
        let work = move || {
            // The work goes on if its caller is cancelled, so the work itself holds what it uses.
            let _until_done = (thread, memory);
            work()
        };
        self.env.background(work).await
    }
}

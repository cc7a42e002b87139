//! The look-up tables that brokers have sent to this node. It is only a cache: a scan that names a table which the node lacks
//! fails with [`CallError::LacksLookup`], and its broker then sends that table.

use baton_scan::{Held, LookupTable, Pool};
use baton_types::{
    Env, EnvExt, QueryError,
    scan::{LookupId, Scan},
};
use baton_wire::{CallError, KeepLookup};
use foldhash::fast::FixedState;
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};
use std::{
    sync::{Arc, Once},
    time::Duration,
};

/// The tables may take the pool's memory divided by this.
const POOL_SHARE: usize = 2;
/// All are dropped this often, so that keys which have been erased do not live on in them.
const FORGET_INTERVAL: Duration = Duration::from_secs(3_600);
const EXPECTED_TABLES: usize = 1_024;

/// A table, which counts in the pool's memory for as long as it is kept or read.
pub(crate) struct KeptLookup {
    table: Arc<LookupTable>,
    _memory: Held,
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<LookupId, Arc<KeptLookup>> for ByBytes {
    fn weight(&self, _: &LookupId, kept: &Arc<KeptLookup>) -> u64 {
        kept.table.heap_bytes() as u64
    }
}

pub(crate) struct Lookups {
    tables: Arc<Cache<LookupId, Arc<KeptLookup>, ByBytes, FixedState>>,
    forgetting: Once,
}

impl Lookups {
    pub fn new(pool: &Pool) -> Self {
        let mut options = OptionsBuilder::new();
        options.weight_capacity((pool.memory_bytes() / POOL_SHARE) as u64).estimated_items_capacity(EXPECTED_TABLES);
        let options = options.shards(1).build().expect("the options are complete");
        let tables = Cache::with_options(options, ByBytes, FixedState::default(), Default::default());
        Self { tables: Arc::new(tables), forgetting: Once::new() }
    }

    pub async fn keep(&self, env: &dyn Env, pool: &Pool, KeepLookup(encoded): KeepLookup) -> Result<(), CallError> {
        let _while_decoding = pool.hold(encoded.len());
        let table = env.background(move || LookupTable::decode(encoded)).await;
        let table = table.map_err(|_| CallError::Failed("a look-up table is damaged".into()))?;
        let (id, bytes) = (table.id(), table.heap_bytes());
        // The cache takes nothing that would nearly fill it.
        if bytes as u64 > self.tables.capacity() / 10 * 9 {
            return Err(QueryError::TooLarge("the keys of a join do not fit in a node's --scan-memory".into()).into());
        }
        self.tables.insert(id, Arc::new(KeptLookup { table, _memory: pool.hold(bytes) }));
        self.forgetting.call_once(|| {
            let tables = self.tables.clone();
            env.start(async move {
                loop {
                    tokio::time::sleep(FORGET_INTERVAL).await;
                    tables.clear();
                }
            });
        });
        Ok(())
    }

    /// The tables that `scan` names. It can run for as long as they are held.
    pub fn of(&self, scan: &Scan) -> Result<Vec<Arc<KeptLookup>>, CallError> {
        scan.lookup_tables().map(|id| self.tables.get(&id).ok_or(CallError::LacksLookup(id))).collect()
    }
}

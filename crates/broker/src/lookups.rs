//! Finds the [classes](baton_types::scan::KeyClasses) of a dimension's keys, keeps them for as long as its rows stay the same,
//! and sends their look-up tables to the nodes that lack them.

use crate::{gather::Reader, peers::Peer};
use arrow_array::RecordBatch;
use baton_catalog::Table;
use baton_scan::{Classes, LookupTable, classify};
use baton_types::{
    QueryError, TableId, Version, format,
    scan::{Classified, Demand, Dimension, LookupId, Scan},
};
use baton_wire::{CallError, KeepLookup, RunScan, Scanned};
use foldhash::fast::FixedState;
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};
use std::{
    convert::Infallible,
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::{
    sync::{Mutex, RwLock},
    time::Instant,
};

/// [`Demand::IfRepeated`] is met by so many requests. Reading a large dimension whole costs about as much as picking some keys
/// from it so many times.
const REPEATS: u32 = 4;
/// If that read does not end, as when its query has too short a timeout, the next one waits for so many times as many.
const BACKOFF: u32 = 16;
/// A dimension is not stable while its classes have changed twice within this time.
const STABLE_AFTER: Duration = Duration::from_secs(600);
/// As for cached partials, no classes are used for longer than this.
const MAX_AGE: Duration = Duration::from_secs(24 * 3_600);
/// How often one request sends a table. A node may drop it again before the scan arrives.
const MAX_SENDS: usize = 3;
/// What an entry takes beside its scan and its classes, in bytes.
const ENTRY_BYTES: usize = 1_024;

type Key = (TableId, Dimension);

/// Its lock makes equal requests in flight share their work.
#[derive(Clone)]
struct Entry {
    history: Arc<Mutex<History>>,
    /// Whoever is finding the classes writes this, so that others can tell without waiting.
    finding: Arc<RwLock<()>>,
    bytes: u64,
}

#[derive(Default)]
struct History {
    newest: Option<Known>,
    table: Option<LookupId>,
    /// When `table` last changed, and the time before.
    changes: [Option<Instant>; 2],
}

/// What is known of a dimension's rows at one version.
struct Known {
    version: Version,
    table: Weak<Table>,
    since: Instant,
    requests: u32,
    /// How many meet [`Demand::IfRepeated`].
    enough_requests: u32,
    classified: Classified<Classes>,
}

impl Known {
    fn has_rows_of(&self, reader: &Reader, dimension: &Dimension) -> bool {
        let (older, newer) = match self.version <= reader.catalog.version {
            true => (self.version, Some(reader.table.clone())),
            false => (reader.catalog.version, self.table.upgrade()),
        };
        let appended = newer.and_then(|table| table.plan_appended(older, &dimension.scan.intervals));
        self.since.elapsed() < MAX_AGE && appended.is_some_and(|pieces| pieces.is_empty())
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Key, Entry> for ByBytes {
    fn weight(&self, _: &Key, entry: &Entry) -> u64 {
        entry.bytes
    }
}

/// Its keys have the row filter that a dimension was read under.
pub(crate) struct ClassCache(Cache<Key, Entry, ByBytes, FixedState>);

impl ClassCache {
    /// It gets the memory for cached partials divided by this.
    pub const SHARE: u64 = 4;

    pub fn forget(&self) {
        self.0.clear();
    }

    pub fn new(bytes: u64) -> Self {
        let mut options = OptionsBuilder::new();
        options.weight_capacity(bytes).estimated_items_capacity(bytes as usize / (16 * ENTRY_BYTES) + 1).shards(1);
        let options = options.build().expect("the options are complete");
        Self(Cache::with_options(options, ByBytes, FixedState::default(), Default::default()))
    }

    /// The classes of the dimension at the reader's version. `read` gives its rows, if they are needed.
    pub async fn classes<F: Future<Output = Result<RecordBatch, QueryError>>>(
        &self,
        reader: &Reader<'_>,
        dimension: &Dimension,
        demand: Demand,
        read: impl FnOnce() -> F,
    ) -> Result<Classified<Classes>, QueryError> {
        let key = (reader.table.id, dimension.clone());
        let key_bytes = || (ENTRY_BYTES + format::memory_bytes(dimension)) as u64;
        let new =
            || Ok::<_, Infallible>(Entry { history: Arc::default(), finding: Arc::default(), bytes: key_bytes() });
        // A long query may pause for hours while it reads, so it must hold no lock that others need.
        let is_shared = !reader.options.is_long;
        let Ok(entry) = if is_shared { self.0.get_or_insert_with(&key, new) } else { new() };
        if demand == Demand::IfRepeated && entry.finding.try_read().is_err() {
            return Ok(Classified::NotNow);
        }
        let mut history = entry.history.lock().await;
        let History { newest, table, changes } = &mut *history;

        let version = reader.catalog.version;
        let mut unknown = Known {
            version,
            table: Arc::downgrade(reader.table),
            since: Instant::now(),
            requests: 0,
            enough_requests: REPEATS,
            classified: Classified::NotNow,
        };
        let (known, is_kept) = match newest {
            Some(known) if known.has_rows_of(reader, dimension) => (known, true),
            Some(known) if known.version > version => (&mut unknown, false),
            _ => (newest.insert(unknown), true),
        };
        if known.version < version {
            (known.version, known.table) = (version, Arc::downgrade(reader.table));
        }
        known.requests = known.requests.saturating_add(1);
        // Even classes that are at hand are then withheld, or `EXPLAIN ANALYZE` would show whether hidden rows have changed.
        if demand != Demand::Always && changes[1].is_some_and(|at| at.elapsed() < STABLE_AFTER) {
            return Ok(Classified::NotNow);
        }
        let is_too_soon = demand == Demand::IfRepeated && known.requests < known.enough_requests;
        if is_too_soon || !matches!(known.classified, Classified::NotNow) {
            return Ok(known.classified.clone());
        }

        let _until_found = entry.finding.write().await;
        known.enough_requests = known.requests.saturating_mul(BACKOFF);
        let largest = (self.0.capacity() as usize / 10 * 9).min(reader.broker.node_bytes);
        let classified = match Box::pin(find_classes(reader, dimension, read())).await {
            Ok(Classified::Found(classes)) if bytes(&classes) > largest => Classified::Unavailable,
            Err(QueryError::TooLarge(_)) => Classified::Unavailable,
            other => other?,
        };
        known.classified = classified.clone();
        if let (Classified::Found(classes), true) = (&classified, is_kept && is_shared) {
            if table.replace(classes.about.table).is_some_and(|before| before != classes.about.table) {
                *changes = [Some(Instant::now()), changes[0]];
            }
            let weighed = Entry { bytes: key_bytes() + bytes(classes) as u64, ..entry.clone() };
            _ = self.0.replace(key, weighed, true);
        }
        Ok(classified)
    }
}

async fn find_classes(
    reader: &Reader<'_>,
    dimension: &Dimension,
    rows: impl Future<Output = Result<RecordBatch, QueryError>>,
) -> Result<Classified<Classes>, QueryError> {
    metrics::counter!("baton_broker_lookups_total", "step" => "made").increment(1);
    let (rows, dimension, reserved) = (rows.await?, dimension.clone(), reader.reservation());
    reader.work(rows.get_array_memory_size(), move || classify(&dimension, &rows, &|it| reserved.grow(it))).await
}

fn bytes(Classes { table, about, rows }: &Classes) -> usize {
    table.heap_bytes() + format::memory_bytes(about) + rows.get_array_memory_size()
}

/// The tables that `scan` names. A query holds its own, so only work that outlives its query can find one gone.
pub(crate) fn tables_of(scan: &Scan) -> Result<Vec<Arc<LookupTable>>, QueryError> {
    let gone = || QueryError::Unavailable("a look-up table has been dropped; try again".into());
    scan.lookup_tables().map(|id| LookupTable::find(id).ok_or_else(gone)).collect()
}

/// The tables that a node has lately been sent, each with when it had arrived. Requests that find it lacking one at the same time
/// take turns at this, so that only the first sends it.
#[derive(Default)]
pub(crate) struct SentLookups(Mutex<Vec<(LookupId, Instant)>>);

impl SentLookups {
    const KEPT: usize = 64;
}

impl Reader<'_> {
    /// Asks a node to scan, and sends it the look-up tables that it turns out to lack.
    pub async fn call_with_lookups(&self, peer: &Peer, request: RunScan) -> Result<Scanned, CallError> {
        match tables_of(&request.scan)? {
            none if none.is_empty() => self.call(peer, request).await,
            tables => Box::pin(self.call_and_send(peer, request, tables)).await,
        }
    }

    async fn call_and_send(
        &self,
        peer: &Peer,
        request: RunScan,
        tables: Vec<Arc<LookupTable>>,
    ) -> Result<Scanned, CallError> {
        for _ in 0..=MAX_SENDS * tables.len() {
            let asked_at = Instant::now();
            let lacking = match self.call(peer, request.clone()).await {
                Err(CallError::LacksLookup(id)) if let Some(table) = tables.iter().find(|it| it.id() == id) => table,
                reply => return reply,
            };
            let mut sent = peer.sent_lookups.0.lock().await;
            if !sent.iter().any(|(id, at)| *id == lacking.id() && *at > asked_at) {
                metrics::counter!("baton_broker_lookups_total", "step" => "sent").increment(1);
                self.broker.peers.call(peer, KeepLookup(lacking.encoded())).await?;
                sent.insert(0, (lacking.id(), Instant::now()));
                sent.truncate(SentLookups::KEPT);
            }
        }
        Err(QueryError::Overloaded("other queries' joins hold a node's memory; try again".into()).into())
    }
}

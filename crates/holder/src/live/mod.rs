//! The live shards that one server holds: a table's last minutes, divided by tenant. See docs/concepts/live-shards.md.
//!
//! ```text
//! ingester ─ PushSlice ─► pushed ─┐
//! coordinator ─ ListTicks ─► hole ┴─► run ─► merged in eights ─► dropped
//! ```
//!
//! They are a cache. Whatever is lacking here is declined, and the broker finds it elsewhere.

mod answer;
mod pushed;
mod run;
mod shard;
#[cfg(test)]
mod tests;

use crate::{
    KeptPartials,
    tail::{open_columns, with_room_to_grow},
};
use baton_segment::{Error, LABEL, Segment};
use baton_types::{
    Budget, Env, EnvExt, TableId, TableSpec, Version,
    live::{Shard, ShardingId, TickId, TickNumber},
};
use baton_wire::{CallError, FetchSlice, ListTicks, LiveTable, PushSlice, Transport, TransportExt};
use bytes::Bytes;
use metrics::{counter, gauge};
use parking_lot::RwLock;
use pushed::PushedSlices;
use run::Run;
use shard::{HeldShard, Hole};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

/// The memory is divided by these for the slices that await their commits, and for merging. Runs get the rest.
const PUSHED_SHARE: u64 = 8;
const MERGING_SHARE: u64 = 4;
/// The inputs of one merge may take the memory for merging divided by this, since writing takes several times their size.
const ONE_MERGE_SHARE: u64 = 8;
/// A merge of more rows than this yields to queries. If they could starve small ones, each would cost more, and starve them further.
const URGENT_MERGE_ROWS: u64 = 500_000;
/// A tick stays for one to two of these after the catalog has forgotten it, for the queries that have pinned an older version.
const TIDY_INTERVAL: Duration = Duration::from_secs(3);
/// No row stays for longer than this, whatever the catalog remembers. That bounds how long erased rows live on here.
const MAX_AGE: Duration = Duration::from_secs(10 * 60);
/// Without a list for this long, the server may no longer hold anything, and drops all.
const ABANDONED_AFTER: Duration = Duration::from_secs(60);
/// A push may still be on its way when its tick is listed, and a fetch beside it would only slow its ingester further. The
/// partner usually has the slice. So it is fetched only after this long.
const FETCH_DELAY: Duration = Duration::from_secs(1);
const FETCH_TIMEOUT: Duration = Duration::from_secs(8);
/// A fetch that fails is made so many times, with pauses that double. An ingester keeps its slices for about as long.
const FETCH_TRIES: u32 = 5;
const FIRST_FETCH_PAUSE: Duration = Duration::from_millis(100);

struct HeldTable {
    /// The definition by which runs are written.
    spec: Arc<TableSpec>,
    sharding: ShardingId,
    shards: BTreeMap<Shard, HeldShard>,
    /// The first tick that the catalog remembers, and that as it was at the last tidying.
    remembered_from: TickNumber,
    forgettable_before: TickNumber,
}

#[derive(Default)]
struct State {
    /// All ticks that were committed up to this version have been listed.
    version: Version,
    listed_at: Option<Instant>,
    tables: BTreeMap<TableId, HeldTable>,
    pushed: PushedSlices,
    is_being_tidied: bool,
}

impl State {
    fn shard_mut(&mut self, table: TableId, shard: Shard) -> Option<&mut HeldShard> {
        self.tables.get_mut(&table)?.shards.get_mut(&shard)
    }

    fn shards_mut(&mut self) -> impl Iterator<Item = &mut HeldShard> {
        self.tables.values_mut().flat_map(|table| table.shards.values_mut())
    }

    /// Drops the oldest runs of the largest shards, until all fit in `most_bytes`.
    fn fit(&mut self, most_bytes: u64) {
        while self.shards_mut().map(|shard| shard.bytes()).sum::<u64>() > most_bytes
            && let Some(largest) = self.shards_mut().max_by_key(|shard| shard.bytes())
        {
            largest.drop_oldest_run();
            counter!("baton_server_live_evictions_total").increment(1);
        }
    }
}

/// The slices that one ingester made of one shard, and that are not here, oldest first.
type Missed = BTreeMap<(TableId, Shard, String), Vec<TickId>>;

/// All the live shards of one server.
pub struct LiveShards {
    env: Arc<dyn Env>,
    transport: Arc<dyn Transport>,
    state: RwLock<State>,
    /// Wakes the scans that wait for a list or a slice.
    arrivals: Notify,
    memory_bytes: u64,
    merging: Budget,
    /// By the numbers of merged runs.
    partials: KeptPartials<u64>,
    merges: AtomicU64,
}

impl LiveShards {
    pub fn new(
        env: Arc<dyn Env>,
        transport: Arc<dyn Transport>,
        memory_bytes: u64,
        partials: KeptPartials<u64>,
    ) -> Arc<Self> {
        let (state, arrivals, merging) = (RwLock::default(), Notify::new(), Budget::new(memory_bytes / MERGING_SHARE));
        Arc::new(Self {
            env,
            transport,
            state,
            arrivals,
            memory_bytes,
            merging,
            partials,
            merges: AtomicU64::default(),
        })
    }

    /// Takes a slice, which counts only once a commit has listed it.
    pub async fn push(self: &Arc<Self>, PushSlice { table, tick, shard, bytes }: PushSlice) -> Result<(), CallError> {
        let checked = self.env.compute(move || crate::decompress_slice(&bytes).and_then(check)).await;
        let segment = checked.map_err(|error| CallError::Failed(format!("the slice is damaged: {error}")))?;
        let mut state = self.state.write();
        if let Some(held) = state.shard_mut(table, shard)
            && let Some(number) = held.hole_with(tick)
        {
            held.fill(number, segment);
            self.note_arrival(&mut state);
        } else {
            state.pushed.add((table, shard, tick), segment);
            state.pushed.trim(self.memory_bytes / PUSHED_SHARE);
            self.keep_tidy(&mut state);
        }
        Ok(())
    }

    /// Takes note of committed ticks, and returns the version up to which all are known.
    pub fn list(self: &Arc<Self>, ListTicks { after, version, tables, unchanged }: ListTicks) -> Version {
        let (mut state, mut missed) = (self.state.write(), Missed::new());
        if after > state.version || version < state.version {
            return state.version;
        }
        state.listed_at = Some(Instant::now());
        if version > state.version {
            state.version = version;
            let mut former = std::mem::take(&mut state.tables);
            state.tables.extend(unchanged.iter().filter_map(|id| former.remove_entry(id)));
            for listed in tables {
                let id = listed.id;
                let table = follow(former.remove(&id), listed, &mut state.pushed, &mut missed);
                state.tables.insert(id, table);
            }
            self.note_arrival(&mut state);
        }
        self.keep_tidy(&mut state);
        for ((table, shard, ingester), ticks) in missed {
            self.env.start(self.clone().fetch(table, shard, ingester, ticks));
        }
        version
    }

    /// Keeps to the memory, wakes the scans that wait, and starts the merges that have become due.
    fn note_arrival(self: &Arc<Self>, state: &mut State) {
        state.fit(self.memory_bytes - self.memory_bytes / PUSHED_SHARE - self.memory_bytes / MERGING_SHARE);
        self.arrivals.notify_waiters();
        for (id, table) in &mut state.tables {
            for (shard, held) in &mut table.shards {
                while let Some(inputs) = held.start_merge(self.merging.total() / ONE_MERGE_SHARE) {
                    self.env.start(self.clone().merge(*id, *shard, table.spec.clone(), inputs));
                }
            }
        }
    }

    /// Scans go on reading the inputs meanwhile, and if this fails.
    async fn merge(self: Arc<Self>, table: TableId, shard: Shard, spec: Arc<TableSpec>, inputs: Vec<Arc<Run>>) {
        let limits = with_room_to_grow(Run::size_of(&inputs));
        let (memory, runs) = (self.merging.reserve(limits.writing_memory()).await, inputs.clone());
        let (number, now) = (self.merges.fetch_add(1, Ordering::Relaxed), self.env.now());
        let write = move || {
            let _until_written = memory;
            Run::merged(&spec, &runs, limits.bytes).map(|run| run.numbered(number, now))
        };
        let merged =
            if limits.rows <= URGENT_MERGE_ROWS { self.env.compute(write) } else { self.env.background(write) };
        let output = match merged.await {
            Ok(output) => output,
            Err(error) => return tracing::debug!(%table, %error, "live runs could not be merged"),
        };
        counter!("baton_server_live_merges_total").increment(1);
        let mut state = self.state.write();
        state.shard_mut(table, shard).into_iter().zip([output]).for_each(|(held, it)| held.finish_merge(&inputs, it));
        self.note_arrival(&mut state);
    }

    /// Fetches missed slices from their ingester, newest first, until it has no more of them.
    async fn fetch(self: Arc<Self>, table: TableId, shard: Shard, ingester: String, mut ticks: Vec<TickId>) {
        sleep(FETCH_DELAY).await;
        let mut failures = 0;
        while let Some(&tick) = ticks.last().filter(|_| failures < FETCH_TRIES) {
            if self.state.write().shard_mut(table, shard).and_then(|held| held.hole_with(tick)).is_none() {
                ticks.pop();
                continue;
            }
            let stored = match self.transport.call(&ingester, FetchSlice { table, tick, shard }, FETCH_TIMEOUT).await {
                Ok(Some(bytes)) => self.push(PushSlice { table, tick, shard, bytes }).await,
                Ok(None) => return,
                Err(error) => Err(error),
            };
            if stored.is_ok() {
                counter!("baton_server_live_fetches_total").increment(1);
                ticks.pop();
            } else {
                sleep(FIRST_FETCH_PAUSE * (1 << failures)).await;
                failures += 1;
            }
        }
    }

    /// Starts the task that drops what is too old, unless it runs. A server that holds no shard has none.
    fn keep_tidy(self: &Arc<Self>, state: &mut State) {
        if !std::mem::replace(&mut state.is_being_tidied, true) {
            let shards = self.clone();
            self.env.start(async move {
                sleep(TIDY_INTERVAL).await;
                while shards.tidy() {
                    sleep(TIDY_INTERVAL).await;
                }
            });
        }
    }

    /// Returns whether anything is left.
    fn tidy(&self) -> bool {
        let mut state = self.state.write();
        if state.listed_at.take_if(|at| at.elapsed() > ABANDONED_AFTER).is_some() {
            (state.version, state.tables) = Default::default();
        }
        state.pushed.trim(self.memory_bytes / PUSHED_SHARE);
        for table in state.tables.values_mut() {
            let before = std::mem::replace(&mut table.forgettable_before, table.remembered_from);
            for held in table.shards.values_mut() {
                held.drop_before(before);
                Instant::now().checked_sub(MAX_AGE).into_iter().for_each(|time| held.drop_listed_before(time));
            }
        }
        let bytes = state.shards_mut().map(|shard| shard.bytes()).sum::<u64>() + state.pushed.bytes();
        gauge!("baton_server_live_bytes").set(bytes as f64);
        gauge!("baton_server_live_runs").set(state.shards_mut().map(|shard| shard.runs()).sum::<usize>() as f64);
        let numbers: BTreeSet<_> = state.shards_mut().flat_map(|shard| shard.run_numbers()).collect();
        self.partials.retain(|number| numbers.contains(number));
        state.is_being_tidied = state.listed_at.is_some() || bytes > 0;
        state.is_being_tidied
    }
}

/// Opens a slice, and checks every byte of it against its footer. The footer's own checksum is what a commit lists.
fn check(bytes: Bytes) -> Result<Segment, Error> {
    let segment = Segment::from_bytes(bytes)?;
    segment.verify_checksums()?;
    // A merge would take each of its labels for a tick.
    if !matches!(segment.sections(), [rows] if rows.summary().is_none() && rows.columns().all(|it| it.0 != LABEL)) {
        return Err(Error::Input("it is not one section of unlabelled rows".into()));
    }
    open_columns(&segment)?;
    Ok(segment)
}

/// What is held of a table after a list. The slices that it names are taken from the `pushed`, or else noted as `missed`.
fn follow(former: Option<HeldTable>, listed: LiveTable, pushed: &mut PushedSlices, missed: &mut Missed) -> HeldTable {
    let LiveTable { id, spec, sharding, shards, remembered, ticks } = listed;
    let former = former.filter(|it| it.sharding == sharding);
    let (mut kept, forgettable_before) = former.map(|it| (it.shards, it.forgettable_before)).unwrap_or_default();
    let (mut all, listed_at) = (BTreeMap::new(), Instant::now());
    for (position, shard) in shards.iter().map(|it| it.shard).enumerate() {
        // A catalog that has been restored has fewer ticks than were listed.
        let mut held = kept.remove(&shard).filter(|it| it.next() <= remembered.end).unwrap_or_default();
        for (tick, slice) in ticks.iter().filter_map(|tick| Some((tick, *tick.slices.get(position)?))) {
            if held.list(tick.number, Hole { id: tick.id, slice, spans: tick.spans.clone(), listed_at })
                && !pushed.take((id, shard, tick.id)).is_some_and(|segment| held.fill(tick.number, segment))
                && let Some(ingester) = &tick.ingester
            {
                missed.entry((id, shard, ingester.clone())).or_default().push(tick.id);
            }
        }
        all.insert(shard, held);
    }
    HeldTable { spec, sharding, shards: all, remembered_from: remembered.start, forgettable_before }
}

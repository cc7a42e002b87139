//! Cuts a tick's rows by shard, and pushes the slices to their holders before the tick is committed.
//!
//! If the push came after the commit, an ingester that died between the two would leave every refresh of the table without its
//! newest rows. No failure here stops a tick: queries then read the checkpoints' files.

use crate::context::Context;
use baton_catalog::Slices;
use baton_holder::tail::known_section;
use baton_segment::{Compression, Error, Rows, Segment};
use baton_types::{
    EnvExt, FileId, FileLimits, TableId, TableSpec,
    live::{Sharding, Slice, TickId},
};
use baton_wire::{Assignments, FetchSlice, PushSlice, Slicing, Transport, TransportExt};
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout},
};

/// The longest that a commit waits for holders. A holder that gets its slice later only delays the queries that it is asked.
const PUSH_PATIENCE: Duration = Duration::from_millis(30);
/// The timeout of a push. It bounds the slices that wait for a dead holder.
const PUSH_TIMEOUT: Duration = Duration::from_secs(2);
/// How long after their commit slices are kept for holders that have missed them.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// Those slices take at most the memory for tails divided by this. The newest tick's are kept in any case.
const MEMORY_PER_KEPT_BYTE: usize = 32;
/// The most rows that are sliced at once, unless one checkpoint has more. A tick's events are visible only after that,
/// so more rows make several ticks, which are sliced side by side.
const MAX_ROWS: u64 = 150_000;
/// The budget for checkpoints is this many times the largest tick, so that slicing one takes about half of it at most.
const BUDGET_PER_TICK_BYTE: u64 = 16;

/// The slices of a tick that is being committed. They can be fetched while this lives, and for a while after.
pub struct TickRows {
    pub slices: Slices,
    _in_use: Arc<()>,
}

struct Kept {
    tick: (TableId, TickId),
    by_shard: Vec<Option<Bytes>>,
    user: Arc<()>,
    last_used: Instant,
}

impl Kept {
    fn bytes(&self) -> usize {
        self.by_shard.iter().flatten().map(Bytes::len).sum()
    }
}

/// Slices the ticks of the tables that have live shards.
pub struct Slicer {
    context: Arc<Context>,
    transport: Arc<dyn Transport>,
    tables: Mutex<BTreeMap<TableId, Arc<Slicing>>>,
    /// Oldest first.
    kept: Mutex<VecDeque<Kept>>,
    /// The holders whose last push has failed. No commit waits for them.
    silent: Mutex<BTreeSet<String>>,
}

impl Slicer {
    pub fn new(context: Arc<Context>, transport: Arc<dyn Transport>) -> Self {
        let (tables, kept, silent) = Default::default();
        Self { context, transport, tables, kept, silent }
    }

    pub fn assign(&self, assignments: &Assignments) {
        *self.tables.lock() = assignments.tables.iter().filter_map(|it| Some((it.id, it.slicing.clone()?))).collect();
    }

    /// How many of these checkpoints' rows, from the first on, can be sliced together. It is at least one.
    pub fn how_many_fit<'a>(&self, table: TableId, files: impl Iterator<Item = Option<&'a Segment>>) -> usize {
        if !self.tables.lock().contains_key(&table) {
            return files.count();
        }
        let (most_bytes, mut sum) = (self.context.memory.budgets.checkpoints.total() / BUDGET_PER_TICK_BYTE, (0, 0));
        let fitting = files.take_while(|file| {
            let FileLimits { rows, bytes } = size_of(file.map_or(&[], std::slice::from_ref));
            sum = (sum.0 + rows, sum.1 + bytes);
            sum.0 <= MAX_ROWS && sum.1 <= most_bytes
        });
        fitting.count().max(1)
    }

    /// Cuts the rows of `files` into slices and pushes those. `None` if the table has no live shards, or that fails.
    pub async fn slice(
        self: &Arc<Self>,
        table: TableId,
        spec: Arc<TableSpec>,
        files: Vec<Segment>,
    ) -> Option<TickRows> {
        let slicing = self.tables.lock().get(&table)?.clone();
        let sharding = slicing.sharding.clone();
        let written = match &files[..] {
            [] => Ok(vec![None; sharding.shards.into()]),
            [only] if sharding.key.is_none() => Ok(vec![Some(only.clone())]),
            _ => {
                let limit = output_limit(&files, &sharding);
                let memory = self.context.memory.budgets.checkpoints.reserve(limit.writing_memory()).await;
                let work = move || {
                    let _until_written = memory;
                    write(&spec, &sharding, &files, limit)
                };
                self.context.env.compute(work).await
            }
        };
        let written = written.inspect_err(|error| tracing::warn!(%table, %error, "a tick cannot be sliced")).ok()?;
        let describe = |slice: &Segment| Slice {
            checksum: slice.file_ref(FileId::default()).checksum,
            rows: slice.sections()[0].rows() as u64,
        };
        let by_shard = written.iter().map(|slice| slice.as_ref().map(describe).unwrap_or_default()).collect();
        let slices = Slices { tick: TickId(self.context.env.random()), sharding: slicing.sharding.id, by_shard };
        let by_shard: Vec<_> = written.iter().map(|slice| slice.as_ref().map(|it| it.bytes().clone())).collect();
        let (tick, user) = ((table, slices.tick), Arc::new(()));
        self.keep(Kept { tick, by_shard: by_shard.clone(), user: user.clone(), last_used: Instant::now() });
        self.push(tick, &slicing, by_shard).await;
        Some(TickRows { slices, _in_use: user })
    }

    async fn push(self: &Arc<Self>, (table, tick): (TableId, TickId), slicing: &Slicing, slices: Vec<Option<Bytes>>) {
        let mut awaited = Vec::new();
        for ((shard, holders), bytes) in slicing.sharding.all().zip(&slicing.holders).zip(slices) {
            let Some(bytes) = bytes else { continue };
            for holder in holders.iter().cloned() {
                let (done, until_done) = oneshot::channel::<()>();
                awaited.extend((!self.silent.lock().contains(&holder)).then_some(until_done));
                metrics::counter!("baton_ingest_pushed_bytes_total").increment(bytes.len() as u64);
                let (this, push) = (self.clone(), PushSlice { table, tick, shard, bytes: bytes.clone() });
                self.context.env.start(async move {
                    match this.transport.call(&holder, push, PUSH_TIMEOUT).await {
                        Ok(()) => this.silent.lock().remove(&holder),
                        Err(_) => this.silent.lock().insert(holder),
                    };
                    drop(done);
                });
            }
        }
        _ = timeout(PUSH_PATIENCE, join_all(awaited)).await;
    }

    fn keep(&self, new: Kept) {
        let mut kept = self.kept.lock();
        let mut room = (self.context.config.memory_bytes / MEMORY_PER_KEPT_BYTE).checked_sub(new.bytes());
        let fitting = kept.iter().rev().take_while(|older| {
            room = room.and_then(|room| room.checked_sub(older.bytes()));
            room.is_some()
        });
        let dropped = kept.len() - fitting.count();
        kept.drain(..dropped);
        kept.push_back(new);
    }

    pub fn fetch(&self, FetchSlice { table, tick, shard }: FetchSlice) -> Option<Bytes> {
        self.kept.lock().iter().rfind(|it| it.tick == (table, tick))?.by_shard.get(usize::from(shard.0))?.clone()
    }

    /// Drops the slices that no holder will ask for any more, for as long as the node runs.
    pub async fn drop_old(self: Arc<Self>) {
        loop {
            sleep(KEPT_FOR / 4).await;
            self.kept.lock().retain_mut(|kept| {
                if Arc::strong_count(&kept.user) > 1 {
                    kept.last_used = Instant::now();
                }
                kept.last_used.elapsed() < KEPT_FOR
            });
        }
    }
}

fn size_of(files: &[Segment]) -> FileLimits {
    let rows = files.iter().map(|it| it.sections()[0].rows() as u64).sum();
    FileLimits { rows, bytes: files.iter().map(Segment::decoded_bytes).sum() }
}

/// How large the slices may come out together. Each has its own dictionaries and descriptions of columns.
fn output_limit(files: &[Segment], sharding: &Sharding) -> FileLimits {
    /// Small ticks may grow by this much, however many times their size that is.
    const SLACK_BYTES: u64 = 1 << 20;
    let (FileLimits { rows, bytes }, metadata) = (size_of(files), files.iter().map(Segment::metadata_bytes).max());
    FileLimits { rows, bytes: 2 * bytes + metadata.unwrap_or(0) * u64::from(sharding.shards) + SLACK_BYTES }
}

fn write(
    spec: &TableSpec,
    sharding: &Sharding,
    files: &[Segment],
    limit: FileLimits,
) -> Result<Vec<Option<Segment>>, Error> {
    let mut rows = Rows::new(spec);
    rows.set_compression(Compression::Light);
    rows.limit_output(limit.bytes);
    for file in files {
        known_section(spec, file)?;
        rows.push_section(file, 0, None)?;
    }
    rows.write_shards(sharding)
}

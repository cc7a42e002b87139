//! Cuts a tick's rows by shard, and pushes the slices to their holders before the tick is committed.
//!
//! If the push came after the commit, an ingester that died between the two would leave every refresh of the table without its
//! newest rows. Slow pushes delay a tick, but no failure here stops it: queries then read the checkpoints' files.

use crate::{context::Context, timing::noting_delay_after};
use baton_catalog::{DigestSlice, Slices};
use baton_holder::{compress_slice, tail::known_section};
use baton_scan::{Input, visible_rows};
use baton_segment::{Compression, Error, Rows, Segment};
use baton_types::{
    EnvExt, FileId, FileLimits, HiddenRows, TableId, TableSpec,
    live::{Shard, Sharding, Slice, TickId},
    scan::Filter,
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
    sync::mpsc,
    time::{Instant, sleep, timeout},
};

/// The longest that a commit waits for one holder of each shard. Without any, the shard's queries would turn to the ingesters and to
/// deep storage, and so slow the pushes further. See journal/bytes-of-an-event.md.
const PUSH_PATIENCE: Duration = Duration::from_secs(3);
/// It waits only this long, or half as long again as the last pushes took. So holders that stop all at once delay no event beyond what
/// a query with a limit on its lag waits for.
const LEAST_PUSH_PATIENCE: Duration = Duration::from_millis(700);
/// The other holders then get as long again, and at least this. One that lacks a slice only passes its queries to its partner.
const PARTNER_PATIENCE: Duration = Duration::from_millis(30);
/// The timeout of a push. It bounds the slices that wait for a dead holder.
const PUSH_TIMEOUT: Duration = Duration::from_secs(8);
/// How long after their commit slices are kept for holders that have missed them.
const KEPT_FOR: Duration = Duration::from_secs(30);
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
    by_shard: BTreeMap<Shard, Bytes>,
    user: Arc<()>,
    last_used: Instant,
}

impl Kept {
    fn bytes(&self) -> usize {
        self.by_shard.values().map(Bytes::len).sum()
    }
}

/// Slices the ticks of the tables that have live shards.
pub struct Slicer {
    context: Arc<Context>,
    transport: Arc<dyn Transport>,
    tables: Mutex<BTreeMap<TableId, Arc<Slicing>>>,
    /// Oldest first.
    kept: Mutex<VecDeque<Kept>>,
    /// The holders whose last push has failed or is overdue. No commit waits for them, until they answer again.
    silent: Mutex<BTreeSet<String>>,
    /// For each holder, when the newest push that it has answered began, and how long that took. It is zero after a silence.
    last_pushes: Mutex<BTreeMap<String, (Instant, Duration)>>,
}

impl Slicer {
    pub fn new(context: Arc<Context>, transport: Arc<dyn Transport>) -> Self {
        let (tables, kept, silent, last_pushes) = Default::default();
        Self { context, transport, tables, kept, silent, last_pushes }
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
    /// Unless it `may_wait`, slow holders get no more time than partners do.
    pub async fn slice(
        self: &Arc<Self>,
        table: TableId,
        spec: Arc<TableSpec>,
        files: Vec<Segment>,
        may_wait: bool,
    ) -> Option<TickRows> {
        let slicing = self.tables.lock().get(&table)?.clone();
        let written = if files.is_empty() {
            Ok(BTreeMap::new())
        } else {
            let (limit, slicing) = (output_limit(&files, &slicing.sharding), slicing.clone());
            let memory = self.context.memory.budgets.checkpoints.reserve(limit.writing_memory()).await;
            let work = move || {
                let _until_written = memory;
                let sent = |(shard, slice): (Shard, Segment)| {
                    let (checksum, rows) =
                        (slice.file_ref(FileId::default()).checksum, slice.sections()[0].rows() as u64);
                    (shard, (Slice { checksum, rows }, compress_slice(&slice)))
                };
                write(&spec, &slicing, &files, limit).map(|slices| slices.into_iter().map(sent).collect())
            };
            self.context.env.compute(work).await
        };
        let written = written.inspect_err(|error| tracing::warn!(%table, %error, "a tick cannot be sliced")).ok()?;
        let describe = |shard| written.get(&shard).map_or_else(Slice::default, |(slice, _)| *slice);
        let digest =
            |(filter, _): &(Arc<Filter>, _)| DigestSlice { filter: filter.clone(), slice: describe(Shard::DIGEST) };
        let slices = Slices {
            tick: TickId(self.context.env.random()),
            sharding: slicing.sharding.id,
            by_shard: slicing.sharding.all().map(describe).collect(),
            digest: slicing.digest.as_ref().map(digest),
        };
        let by_shard: BTreeMap<_, _> = written.into_iter().map(|(shard, (_, bytes))| (shard, bytes)).collect();
        let (tick, user) = ((table, slices.tick), Arc::new(()));
        self.keep(Kept { tick, by_shard: by_shard.clone(), user: user.clone(), last_used: Instant::now() });
        self.push(tick, &slicing, by_shard, if may_wait { self.patience(&slicing) } else { Duration::ZERO }).await;
        Some(TickRows { slices, _in_use: user })
    }

    fn patience(&self, slicing: &Slicing) -> Duration {
        let last_pushes = self.last_pushes.lock();
        let slowest = slicing.holders.iter().flatten().filter_map(|it| Some(last_pushes.get(it)?.1)).max();
        (slowest.unwrap_or_default() * 3 / 2).clamp(LEAST_PUSH_PATIENCE, PUSH_PATIENCE)
    }

    async fn push(
        self: &Arc<Self>,
        (table, tick): (TableId, TickId),
        slicing: &Slicing,
        slices: BTreeMap<Shard, Bytes>,
        patience: Duration,
    ) {
        let (began, mut awaited) = (Instant::now(), Vec::new());
        let digest = slicing.digest.iter().map(|(_, holders)| (Shard::DIGEST, holders));
        for (shard, holders) in slicing.sharding.all().zip(&slicing.holders).chain(digest) {
            let Some(bytes) = slices.get(&shard) else { continue };
            let (acknowledge, acknowledged) = mpsc::unbounded_channel();
            for holder in holders {
                let acknowledge = (!self.silent.lock().contains(holder)).then(|| acknowledge.clone());
                metrics::counter!("baton_ingest_pushed_bytes_total").increment(bytes.len() as u64);
                let (this, holder, push) =
                    (self.clone(), holder.clone(), PushSlice { table, tick, shard, bytes: bytes.clone() });
                self.context.env.start(async move {
                    let pushing = this.transport.call(&holder, push, PUSH_TIMEOUT);
                    let note_silence = || _ = this.silent.lock().insert(holder.clone());
                    match noting_delay_after(PUSH_PATIENCE, pushing, note_silence).await {
                        Ok(()) => {
                            let was_silent = this.silent.lock().remove(&holder) || acknowledge.is_none();
                            let push = (began, if was_silent { Duration::ZERO } else { began.elapsed() });
                            let mut last_pushes = this.last_pushes.lock();
                            last_pushes.entry(holder.clone()).and_modify(|it| *it = push.max(*it)).or_insert(push);
                            acknowledge.inspect(|it| _ = it.send(()));
                        }
                        Err(_) => note_silence(),
                    }
                });
            }
            awaited.push(acknowledged);
        }
        // A shard's channel closes once all its awaited holders have answered or failed.
        _ = timeout(patience, join_all(awaited.iter_mut().map(mpsc::UnboundedReceiver::recv))).await;
        let for_partners = began.elapsed().min(patience.saturating_sub(began.elapsed())).max(PARTNER_PATIENCE);
        let all: Vec<_> =
            awaited.into_iter().map(|mut of_shard| async move { while of_shard.recv().await.is_some() {} }).collect();
        _ = timeout(for_partners, join_all(all)).await;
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
        self.kept.lock().iter().rfind(|it| it.tick == (table, tick))?.by_shard.get(&shard).cloned()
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

/// The slices that have rows.
fn write(
    spec: &TableSpec,
    Slicing { sharding, digest, .. }: &Slicing,
    files: &[Segment],
    limit: FileLimits,
) -> Result<BTreeMap<Shard, Segment>, Error> {
    if let ([only], None, None) = (files, &sharding.key, digest) {
        return Ok([(Shard(0), only.clone())].into());
    }
    let write = |sharding: &Sharding, filter: Option<&Filter>| {
        let mut rows = Rows::new(spec);
        rows.set_compression(Compression::Light);
        rows.limit_output(limit.bytes);
        for file in files {
            known_section(spec, file)?;
            rows.push_section(file, 0, filter.map_or(Ok(None), |filter| rows_that_pass(file, filter))?)?;
        }
        rows.write_shards(sharding)
    };
    let mut slices: Vec<_> = sharding.all().zip(write(sharding, None)?).collect();
    if let Some((filter, _)) = digest {
        slices.extend([Shard::DIGEST].into_iter().zip(write(&Sharding::whole(sharding.id), Some(filter))?));
    }
    Ok(slices.into_iter().filter_map(|(shard, slice)| Some((shard, slice?))).collect())
}

/// `None` if all do.
fn rows_that_pass(file: &Segment, filter: &Filter) -> Result<Option<Vec<u32>>, Error> {
    let input = Input { hidden: vec![HiddenRows::all_but(filter)], ..Input::whole(file.clone(), 0) };
    visible_rows(&input).map_err(|error| Error::Input(error.to_string()))
}

//! A copy of a busy table's tail in this broker's memory, so that a refresh asks no other node.
//!
//! The events of saved offsets never change, and a mirror answers for exactly the offsets that it has (rule 3). Whatever
//! else a plan wants is asked of the ingesters, as if there were no mirror.
//!
//! All partitions save their checkpoints at the same moment of each second, and every query that pins that commit needs
//! them all. So a mirror copies each checkpoint *ahead*, while it is being written to deep storage, and adds it once a
//! commit lists a file with its checksum.

use super::{fetch, run::MirroredTail};
use crate::{Broker, peers::Peer};
use baton_catalog::{Catalog, Table, Tail, TailEntry, TailPiece};
use baton_holder::tail::{BundleIndex, BundleMember, BundlePolicy, TailBatch, TailInputs};
use baton_scan::Input;
use baton_segment::Segment;
use baton_types::{Budget, EnvExt, FileRef, Millis, Offset, Offsets, Partition, SegmentMeta, TableId, Version};
use baton_wire::{CopyTail, CopyUnsaved};
use futures::{FutureExt, StreamExt, future::FusedFuture, stream::FuturesUnordered};
use parking_lot::{Mutex, RwLock};
use std::{
    collections::BTreeSet,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, timeout},
};

/// A refresh that has waited this long for offsets that are on their way may *bypass* the mirror, and ask the ingesters.
const BYPASS_AFTER: Duration = Duration::from_millis(30);
/// Only so many refreshes bypass it at a time. That is enough for hundreds a second. If thousands did, they would
/// overload the few ingesters that are late, and so hold up the copies that all the others are waiting for.
const MAX_BYPASSING: usize = 8;
/// No query waits longer for a copy, and none at all for one that has taken so long already.
const LONGEST_WAIT: Duration = Duration::from_millis(400);
/// The pause before a partition whose copy has failed is tried again.
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// A copy of the newest offsets has at most so many bytes. That is several of the largest checkpoints.
const NEWEST_COPY_BYTES: u64 = 16 << 20;
/// A partition that lacks more checkpoints than this is *far behind*. No query waits for it, and it is copied from the oldest
/// on, in steps of about so many bytes. All partitions share the network, so larger copies would time out together.
const MAX_AWAITED_CHECKPOINTS: usize = 3;
const CATCH_UP_COPY_BYTES: u64 = 1 << 20;
/// A checkpoint is copied ahead if it has at most so many times the bytes of the one before. A new leader's first one
/// also has the events of the seconds in which nobody led.
const USUAL_GROWTH: u64 = 2;
const NEW_LEADERS_GROWTH: u64 = 8;
/// A checkpoint of so many bytes is always copied ahead.
const MIN_AHEAD_BYTES: u64 = 64 << 10;
/// Older offsets are copied in steps of so many bytes, and for so many partitions at a time, to keep out of the way.
const OLDER_COPY_BYTES: u64 = 1 << 20;
const OLDER_COPIES_AT_ONCE: usize = 2;
/// How often batches are bundled, and those that are no longer wanted dropped.
const TIDY_INTERVAL: Duration = Duration::from_millis(100);
/// How often the bundles are indexed. Newer ones are found through their batches.
const INDEX_INTERVAL: Duration = Duration::from_millis(500);
/// The ingesters' defaults. With other settings there, bundles are only of other sizes.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
const MERGE_AFTER: Duration = Duration::from_secs(2);

/// What all the mirrors of a broker share.
pub(super) struct MirrorMemory {
    /// The memory for batches and bundles. Beyond it, the oldest are dropped.
    most_bytes: u64,
    bytes: Arc<AtomicU64>,
    /// The memory for the copies that are on their way, for those that are made ahead of their commits, and for writing
    /// bundles.
    copying: Budget,
    ahead: Budget,
    bundling: Budget,
}

impl MirrorMemory {
    pub fn new(bytes: u64) -> Self {
        let [copying, ahead, bundling] = [bytes / 16, bytes / 16, bytes / 8].map(Budget::new);
        Self { most_bytes: bytes / 4 * 3, bytes: Arc::default(), copying, ahead, bundling }
    }

    pub fn is_usable(&self) -> bool {
        self.most_bytes > 0
    }

    fn is_full(&self) -> bool {
        self.bytes.load(Relaxed) > self.most_bytes
    }

    /// Whether the memory is far from full, so that old rows are not copied only to be dropped again.
    fn has_room_for_older_rows(&self) -> bool {
        self.bytes.load(Relaxed) < self.most_bytes / 4 * 3
    }
}

pub(crate) struct Mirror {
    table: TableId,
    /// By partition.
    runs: RwLock<Vec<MirroredTail>>,
    bundles: RwLock<BundleIndex>,
    /// [`MirrorMemory::bytes`], of which the runs' bytes are a part.
    all_bytes: Arc<AtomicU64>,
    /// Wakes the queries that wait for the newest offsets.
    changed: Notify,
    /// Wakes the copies that wait for a commit. They share a task, and a `watch` channel would wake them in a random
    /// order, which the simulation could not repeat.
    committed: Notify,
    /// Has [`MAX_BYPASSING`] permits.
    bypassing: Arc<Semaphore>,
    is_stopped: AtomicBool,
    started: Instant,
    /// When it last had nothing to catch up with, and nothing to bundle.
    level_at: Mutex<Option<Instant>>,
}

/// The pieces of a plan that a mirror has, ready to be scanned.
#[derive(Default)]
pub(crate) struct Mirrored {
    pub pieces: Vec<TailPiece>,
    pub inputs: Vec<Input>,
    /// An upper bound on the rows that they read.
    pub rows: u64,
    /// For a refresh that bypasses the mirror. It must be kept until the ingesters have answered.
    pub bypass: Option<OwnedSemaphorePermit>,
}

/// Which end of a run a copy is for.
#[derive(Clone, Copy, PartialEq)]
enum End {
    Newest,
    Older,
}

impl Drop for Mirror {
    fn drop(&mut self) {
        self.all_bytes.fetch_sub(self.runs.get_mut().iter().map(MirroredTail::bytes).sum(), Relaxed);
    }
}

impl Mirror {
    fn new(table: TableId, all_bytes: Arc<AtomicU64>) -> Self {
        let (runs, bundles, changed, committed, is_stopped, level_at) = Default::default();
        let bypassing = Arc::new(Semaphore::new(MAX_BYPASSING));
        Self {
            table,
            runs,
            bundles,
            all_bytes,
            changed,
            committed,
            bypassing,
            is_stopped,
            started: Instant::now(),
            level_at,
        }
    }

    /// Starts a mirror, which follows the table until it is stopped or the table is dropped.
    pub fn start(broker: &Arc<Broker>, table: TableId) -> Arc<Self> {
        let mirror = Arc::new(Self::new(table, broker.busy.memory.bytes.clone()));
        let (this, owner) = (mirror.clone(), broker.clone());
        broker.env.start(async move {
            tokio::select! {
                biased;
                () = this.keep_copying(&owner) => {}
                () = this.keep_tidying(&owner) => {}
            }
        });
        mirror
    }

    pub fn stop(&self) {
        self.is_stopped.store(true, Relaxed);
    }

    pub fn was_level(&self, since: Instant) -> bool {
        self.level_at.lock().is_some_and(|at| at >= since)
    }

    /// Whether it lacks only the newest checkpoints, and what it has no memory for.
    fn has_caught_up(&self, table: &Table, memory: &MirrorMemory) -> bool {
        table.tails.iter().zip(self.runs.read().iter()).all(|(tail, run)| match run.offsets() {
            Some(had) => {
                let is_whole = had.start <= tail.cut || !memory.has_room_for_older_rows();
                is_whole && catch_up_step(tail.entries_in(&(had.end..tail.saved))).is_none()
            }
            None => tail.entries.is_empty(),
        })
    }

    /// Takes out of `tails` the offsets that the mirror has, and leaves all others there. `may_bypass` is for a read of
    /// nothing but the tail, which the ingesters can answer quickly.
    pub async fn take(&self, tails: &mut Vec<TailPiece>, may_bypass: bool) -> Mirrored {
        let mut taken = Mirrored { bypass: self.wait_for(tails, may_bypass).await, ..Mirrored::default() };
        let runs = self.runs.read();
        for piece in std::mem::take(tails) {
            let Some(common) = runs.get(piece.partition.0 as usize).and_then(|it| it.common(&piece.offsets)) else {
                tails.push(piece);
                continue;
            };
            let rest = [piece.offsets.start..common.start, common.end..piece.offsets.end];
            tails.extend(
                rest.into_iter().filter(|it| !it.is_empty()).map(|it| TailPiece { offsets: it, ..piece.clone() }),
            );
            taken.pieces.push(TailPiece { offsets: common, ..piece });
        }
        let pieces = Vec::from_iter(&taken.pieces);
        let (mut inputs, rest) = TailInputs::indexed(&self.bundles.read(), &pieces);
        for (position, offsets) in rest {
            let piece = pieces[position];
            let (_, batches) = runs[piece.partition.0 as usize].select(&offsets).expect("the run has the piece");
            inputs.add(piece, &offsets, batches);
        }
        taken.rows = inputs.rows;
        taken.inputs = inputs.finish();
        taken
    }

    /// Waits for the newest of these offsets, if they are on their way, or for a turn to bypass the mirror.
    async fn wait_for(&self, tails: &[TailPiece], may_bypass: bool) -> Option<OwnedSemaphorePermit> {
        let is_coming = || {
            let runs = self.runs.read();
            tails.iter().any(|piece| {
                let run = runs.get(piece.partition.0 as usize).filter(|run| !run.is_late);
                run.and_then(MirroredTail::offsets).is_some_and(|had| had.end < piece.offsets.end)
            })
        };
        if !is_coming() {
            return None;
        }
        let arrival = async {
            loop {
                let changed = self.changed.notified();
                if !is_coming() {
                    return;
                }
                changed.await;
            }
        };
        let turn = async {
            sleep(BYPASS_AFTER).await;
            self.bypassing.clone().acquire_owned().await.ok()
        };
        tokio::select! {
            biased;
            _ = timeout(LONGEST_WAIT, arrival) => None,
            permit = turn, if may_bypass => permit,
        }
    }

    /// Changes one partition's run, and keeps the count of bytes right.
    fn change<T>(&self, partition: Partition, change: impl FnOnce(&mut MirroredTail) -> T) -> T {
        let (mut runs, position) = (self.runs.write(), partition.0 as usize);
        if runs.len() <= position {
            runs.resize_with(position + 1, MirroredTail::default);
        }
        let run = &mut runs[position];
        let (before, outcome) = (run.bytes(), change(run));
        self.all_bytes.fetch_add(run.bytes(), Relaxed);
        self.all_bytes.fetch_sub(before, Relaxed);
        outcome
    }

    async fn keep_copying(&self, broker: &Broker) {
        let (mut versions, mut copies) = (broker.replica.watch(), FuturesUnordered::new());
        let (mut newest, mut older) = (BTreeSet::new(), BTreeSet::new());
        let mut announced = Version::default();
        // After a copy of the newest offsets, only its partition can have anything to start.
        let mut only = None;
        loop {
            let catalog = versions.borrow_and_update().clone();
            if std::mem::replace(&mut announced, catalog.version) != catalog.version {
                self.committed.notify_waiters();
                only = None;
            }
            let Some(table) = catalog.tables.get(&self.table) else { return };
            for number in only.take().map_or(0..table.tails.len() as u32, |Partition(number)| number..number + 1) {
                let (partition, tail) = (Partition(number), &table.tails[number as usize]);
                let had = self.runs.read().get(partition.0 as usize).and_then(MirroredTail::offsets);
                let start = |end: End, offsets: Offsets| {
                    let (catalog, tail) = (catalog.clone(), tail.clone());
                    copies.push(async move {
                        if offsets.is_empty() {
                            drop(catalog);
                            self.copy_next(broker, partition, tail).await;
                        } else {
                            self.extend(broker, &catalog, partition, &tail, end, offsets).await;
                        }
                        (partition, end)
                    });
                };
                let Some(last) = tail.entries.last() else { continue };
                if newest.insert(partition) {
                    start(
                        End::Newest,
                        had.as_ref().map_or(last.offsets.start, |had| had.end.max(tail.cut))..tail.saved,
                    );
                }
                if let Some(had) = had.filter(|had| tail.cut < had.start)
                    && older.len() < OLDER_COPIES_AT_ONCE
                    && broker.busy.memory.has_room_for_older_rows()
                    && older.insert(partition)
                {
                    start(End::Older, tail.cut..had.start);
                }
            }
            tokio::select! {
                biased;
                Some((partition, end)) = copies.next() => {
                    let ended = if end == End::Newest { &mut newest } else { &mut older };
                    ended.remove(&partition);
                    only = (end == End::Newest).then_some(partition);
                }
                _ = versions.changed() => {}
            }
        }
    }

    /// Call this once the partition's run reaches `tail.saved`. Waits until more has been saved, and copies that, ahead
    /// of its commit if it can.
    async fn copy_next(&self, broker: &Broker, partition: Partition, mut tail: Arc<Tail>) {
        let (from, mut growth) = (tail.saved, USUAL_GROWTH);
        loop {
            let (former, leader) = (tail.leader, unsaved_source(broker, &tail));
            let has_moved = move |now: &Tail| now.saved > from || now.leader != former;
            let moved = self.until(broker, partition, has_moved).shared();
            let most_bytes = (growth * entry_bytes(tail.entries.last())).clamp(MIN_AHEAD_BYTES, NEWEST_COPY_BYTES);
            let ahead = async {
                let memory = &broker.busy.memory.ahead;
                let _until_added = memory.try_reserve(most_bytes).filter(|_| most_bytes <= memory.total())?;
                let request = CopyUnsaved { table: self.table, partition, from, most_bytes };
                let copied = fetch::unsaved(broker, leader.as_ref()?, request).await?;
                self.add_if_saved(partition, &*moved.clone().await?, from, copied)
            };
            let mut ahead = pin!(ahead.fuse());
            tail = tokio::select! {
                biased;
                Some(()) = &mut ahead => return,
                now = moved.clone() => match now {
                    Some(now) => now,
                    None => return,
                },
            };
            if tail.saved <= from {
                growth = NEW_LEADERS_GROWTH;
                continue;
            }
            let offsets = from.max(tail.cut)..tail.saved;
            if let Some(leader) = leader.as_ref().filter(|_| !ahead.is_terminated()) {
                tokio::select! {
                    biased;
                    added = &mut ahead => if added.is_some() { return },
                    () = fetch::until_hedge_is_due(broker, leader, entry_bytes(tail.entries_in(&offsets))) => leader.note_slow(Duration::ZERO),
                }
            }
            // The first copy may be half here, so it races with the second.
            let catalog = broker.newest();
            return tokio::select! {
                biased;
                Some(()) = ahead => {}
                () = self.extend(broker, &catalog, partition, &tail, End::Newest, offsets) => {}
            };
        }
    }

    /// Waits until the partition's tail is as wanted, and gives it. `None` if the table has been dropped.
    async fn until(
        &self,
        broker: &Broker,
        partition: Partition,
        is_wanted: impl Fn(&Tail) -> bool,
    ) -> Option<Arc<Tail>> {
        loop {
            let committed = self.committed.notified();
            let tail = broker.newest().tables.get(&self.table)?.tails.get(partition.0 as usize)?.clone();
            if is_wanted(&tail) {
                return Some(tail);
            }
            committed.await;
        }
    }

    /// Adds a checkpoint that was copied ahead, if the tail lists that very file for the offsets after `from`.
    fn add_if_saved(&self, partition: Partition, tail: &Tail, from: Offset, copied: Segment) -> Option<()> {
        let entry = tail.entries.iter().rfind(|entry| entry.offsets.start == from)?;
        let is_copied = |it: &SegmentMeta| copied.file_ref(it.file.id) == FileRef { packed: None, ..it.file };
        matches!(&entry.files[..], [file] if is_copied(file)).then(|| {
            let batch = Arc::new(TailBatch::of(entry, vec![copied], self.age()));
            self.change(partition, |run| run.is_late = !run.add(vec![batch]));
            self.changed.notify_waiters();
        })
    }

    /// Copies the last of `offsets` into the partition's run. If it cannot, it returns only after a pause.
    async fn extend(
        &self,
        broker: &Broker,
        catalog: &Catalog,
        partition: Partition,
        tail: &Tail,
        end: End,
        mut offsets: Offsets,
    ) {
        let step = catch_up_step(tail.entries_in(&offsets)).filter(|_| end == End::Newest);
        let is_far_behind = step.is_some_and(|step_end| step_end < offsets.end);
        offsets.end = step.unwrap_or(offsets.end);
        let (memory, entries) = (&broker.busy.memory, tail.entries_in(&offsets));
        // The ingester may still have a seal's rows as checkpoints, which are larger.
        let most_bytes = match end {
            End::Newest => 2 * entry_bytes(entries),
            End::Older => OLDER_COPY_BYTES.max(entry_bytes(entries.last())),
        };
        let most_bytes = most_bytes.min(NEWEST_COPY_BYTES).min(memory.copying.total());
        let request = CopyTail { table: self.table, partition, offsets, most_bytes };
        let mut copy = pin!(async {
            let _until_added = memory.copying.reserve(most_bytes).await;
            let batches = fetch::saved(broker, catalog, tail, request, self.age()).await;
            batches.is_some_and(|batches| self.change(partition, |run| run.add(batches)))
        });
        let note_late = |is_late| {
            if end == End::Newest {
                self.change(partition, |run| run.is_late = is_late);
                self.changed.notify_waiters();
            }
        };
        if is_far_behind {
            note_late(true);
        }
        let is_copied = match timeout(LONGEST_WAIT, &mut copy).await {
            Ok(is_copied) => is_copied,
            Err(_) => {
                note_late(true);
                copy.await
            }
        };
        note_late(!is_copied || is_far_behind);
        if !is_copied {
            sleep(RETRY_PAUSE).await;
        }
    }

    /// The mirror's steady clock.
    fn age(&self) -> Millis {
        self.started.elapsed().as_millis() as Millis
    }

    async fn keep_tidying(&self, broker: &Broker) {
        let mut indexed_at = Instant::now();
        while !self.is_stopped.load(Relaxed) {
            sleep(TIDY_INTERVAL).await;
            let catalog = broker.newest();
            let Some(table) = catalog.tables.get(&self.table) else { return };
            for (partition, tail) in table.partitions() {
                self.change(partition, |run| run.drop_before(tail.cut));
            }
            while broker.busy.memory.is_full() && self.drop_oldest() {}
            metrics::gauge!("baton_broker_mirror_bytes").set(self.all_bytes.load(Relaxed) as f64);
            if !self.bundle(broker, table).await && self.has_caught_up(table, &broker.busy.memory) {
                *self.level_at.lock() = Some(Instant::now());
            }
            if indexed_at.elapsed() >= INDEX_INTERVAL {
                let index = BundleIndex::new(|add| {
                    (0..).zip(self.runs.read().iter()).for_each(|(number, run)| add(Partition(number), run.batches()));
                });
                (*self.bundles.write(), indexed_at) = (index, Instant::now());
            }
        }
    }

    /// Returns whether there was a batch to drop.
    fn drop_oldest(&self) -> bool {
        let firsts = |runs: &[MirroredTail]| {
            let first = |(partition, run): (u32, &MirroredTail)| {
                run.batches().first().map(|it| (it.saved_at, partition, it.offsets.end))
            };
            (0..).zip(runs).filter_map(first).min()
        };
        let oldest = firsts(&self.runs.read());
        oldest.inspect(|(_, partition, end)| self.change(Partition(*partition), |run| run.drop_before(*end))).is_some()
    }

    /// Returns whether there was a bundle to write.
    async fn bundle(&self, broker: &Broker, table: &Table) -> bool {
        let mut members = Vec::new();
        for ((partition, tail), run) in table.partitions().zip(self.runs.read().iter()) {
            let member = |batch: &Arc<TailBatch>| BundleMember {
                batch: batch.clone(),
                sealed: batch.offsets.start < tail.sealed,
                owner: partition,
            };
            members.extend(run.batches().iter().map(member));
        }
        let budget = &broker.busy.memory.bundling;
        let policy = BundlePolicy::new(CHECKPOINT_INTERVAL, MERGE_AFTER, budget);
        let bundling = policy.next_step(table.tails.len(), members, self.age());
        let place = |member: &BundleMember<Partition>, place| {
            self.change(member.owner, |run| run.place(&member.batch.offsets, place))
        };
        let has_work = !bundling.gather.is_empty();
        bundling.carry_out(&*broker.env, &table.physical.spec, budget, place).await;
        has_work
    }
}

/// Where the next copy ends, if a partition that lacks these entries is far behind.
fn catch_up_step(lacking: &[Arc<TailEntry>]) -> Option<Offset> {
    let mut bytes = 0;
    let last = lacking.iter().find(|entry| {
        bytes += entry_bytes([*entry]);
        bytes >= CATCH_UP_COPY_BYTES
    });
    last.or(lacking.last()).filter(|_| lacking.len() > MAX_AWAITED_CHECKPOINTS).map(|entry| entry.offsets.end)
}

/// The tail's leader, if checkpoints can be copied from it ahead of their commits.
fn unsaved_source(broker: &Broker, tail: &Tail) -> Option<Arc<Peer>> {
    broker.peers.get(&broker.newest(), tail.leader?)
}

/// What the files of these entries take in memory.
fn entry_bytes<'a>(entries: impl IntoIterator<Item = &'a Arc<TailEntry>>) -> u64 {
    entries.into_iter().flat_map(|entry| &entry.files).map(|file| file.decoded_bytes).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_types::Intervals;
    use futures::future::join_all;

    fn batch(offsets: std::ops::Range<u64>) -> Vec<Arc<TailBatch>> {
        let (offsets, spans) = (Offset(offsets.start)..Offset(offsets.end), Intervals::default());
        vec![Arc::new(TailBatch {
            offsets,
            segments: Vec::new(),
            spans,
            rows: 0,
            saved_at: 0,
            place: None,
            parts: Vec::new(),
        })]
    }

    /// How many of so many simultaneous queries ask an ingester, if the copy of their newest offsets takes so long, and
    /// an ingester's answer 100 ms.
    async fn asking_ingesters(queries: usize, may_bypass: bool, copying_ms: u64) -> usize {
        let (mirror, partition) = (Mirror::new(TableId(1), Arc::default()), Partition(0));
        mirror.change(partition, |run| run.add(batch(0..10)));
        let query = async || {
            let (table, offsets, intervals) = (mirror.table, Offset(0)..Offset(20), Intervals::all());
            let mut tails = vec![TailPiece { table, partition, offsets, intervals, hidden: Vec::new() }];
            let _until_answered = mirror.take(&mut tails, may_bypass).await;
            assert!(tails.iter().all(|piece| piece.offsets == (Offset(10)..Offset(20))));
            sleep(Duration::from_millis(100)).await;
            tails.len()
        };
        let copy = async {
            sleep(Duration::from_millis(copying_ms)).await;
            mirror.change(partition, |run| run.add(batch(10..20)));
            mirror.changed.notify_waiters();
        };
        tokio::join!(join_all((0..queries).map(|_| query())), copy).0.into_iter().sum()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_few_refreshes_bypass_a_late_copy_and_no_query_waits_for_one_that_hangs() {
        assert_eq!(asking_ingesters(500, true, 20).await, 0);
        assert_eq!(asking_ingesters(5, true, 200).await, 5);
        assert_eq!(asking_ingesters(500, true, 200).await, 2 * MAX_BYPASSING);
        assert_eq!(asking_ingesters(500, false, 200).await, 0);
        assert_eq!(asking_ingesters(500, false, 2_000).await, 500);
    }
}

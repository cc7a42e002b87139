//! A copy of a busy table's tail in this broker's memory, so that a refresh asks no other node.
//!
//! The events of saved offsets never change, and a mirror answers for exactly the offsets that it has (rule 3). Whatever
//! else a plan wants is asked of the ingesters, as if there were no mirror.
//!
//! All partitions save their checkpoints at the same moment of each second, and every query that pins that commit needs
//! them all. So a mirror copies each checkpoint *ahead*, while it is being written to deep storage, and adds it once a
//! commit lists a file with its checksum.

use super::run::Run;
use crate::{Broker, peers::SILENCE};
use baton_catalog::{Catalog, Table, Tail, TailEntry, TailPiece};
use baton_holder::tail::{BundleMember, BundlePolicy, TailBatch, TailInputs};
use baton_scan::Input;
use baton_segment::{Error, Segment};
use baton_types::{Budget, EnvExt, FileRef, Format, Millis, Offset, Offsets, Partition, SegmentMeta, TableId};
use baton_wire::{CopiedBatch, CopyTail, CopyUnsaved};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::RwLock;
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
    sync::Notify,
    time::{Instant, sleep, timeout, timeout_at},
};

/// A query waits this long for offsets that are on their way. Asking the ingester instead is no quicker, and when all
/// queries do so they hold up the copy itself. This is long enough for a copy to turn from a silent leader to its follower.
const COPY_WAIT: Duration = SILENCE.saturating_mul(2);
/// An ingester that answers pings but sends no copy is given up after this long.
const COPY_TIMEOUT: Duration = Duration::from_secs(2);
/// Before a partition whose copy has failed is tried again.
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// A copy of the newest offsets has at most so many bytes. That is several of the largest checkpoints.
const NEWEST_COPY_BYTES: u64 = 16 << 20;
/// A checkpoint is copied ahead if it has at most twice the bytes of the one before, or so many.
const LEAST_AHEAD_BYTES: u64 = 64 << 10;
/// Older offsets are copied in steps of so many bytes, and for so many partitions at a time, to keep out of the way.
const OLDER_COPY_BYTES: u64 = 1 << 20;
const OLDER_COPIES_AT_ONCE: usize = 2;
/// How often batches are bundled, and those that are no longer wanted dropped.
const TIDY_INTERVAL: Duration = Duration::from_millis(100);
/// The ingesters' defaults. With other settings there, bundles are only of other sizes.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
const MERGE_AFTER: Duration = Duration::from_secs(2);

/// What all the mirrors of a broker share.
pub(super) struct MirrorMemory {
    /// For batches and bundles. Beyond it, the oldest are dropped.
    most_bytes: u64,
    bytes: Arc<AtomicU64>,
    /// For the copies that are on their way, for those that are made ahead of their commits, and for writing bundles.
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

    /// Far from full, so that old rows are not copied only to be dropped again.
    fn has_room_for_older_rows(&self) -> bool {
        self.bytes.load(Relaxed) < self.most_bytes / 4 * 3
    }
}

pub(crate) struct Mirror {
    table: TableId,
    /// By partition.
    runs: RwLock<Vec<Run>>,
    /// [`MirrorMemory::bytes`], of which the runs' bytes are a segment.
    all_bytes: Arc<AtomicU64>,
    /// Wakes the queries that wait for the newest offsets.
    changed: Notify,
    is_stopped: AtomicBool,
    started: Instant,
}

/// The pieces of a plan that a mirror has, ready to be scanned.
#[derive(Default)]
pub(crate) struct Mirrored {
    pub pieces: Vec<TailPiece>,
    pub inputs: Vec<Input>,
    /// An upper bound on the rows that they read.
    pub rows: u64,
}

/// Which end of a run a copy is for.
#[derive(Clone, Copy, PartialEq)]
enum End {
    Newest,
    Older,
}

impl Drop for Mirror {
    fn drop(&mut self) {
        self.all_bytes.fetch_sub(self.runs.get_mut().iter().map(Run::bytes).sum(), Relaxed);
    }
}

impl Mirror {
    /// It follows the table until it is stopped or the table is dropped.
    pub fn start(broker: &Arc<Broker>, table: TableId) -> Arc<Self> {
        let (runs, changed, is_stopped) = Default::default();
        let all_bytes = broker.busy.memory.bytes.clone();
        let mirror = Arc::new(Self { table, runs, all_bytes, changed, is_stopped, started: Instant::now() });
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

    /// Takes out of `tails` the offsets that the mirror has, and leaves all others there.
    pub async fn take(&self, tails: &mut Vec<TailPiece>) -> Mirrored {
        self.wait_for(tails).await;
        let (runs, mut taken, mut selected) = (self.runs.read(), Mirrored::default(), Vec::new());
        for piece in std::mem::take(tails) {
            let Some((common, batches)) = runs.get(piece.partition.0 as usize).and_then(|it| it.select(&piece.offsets))
            else {
                tails.push(piece);
                continue;
            };
            let rest = [piece.offsets.start..common.start, common.end..piece.offsets.end];
            tails.extend(
                rest.into_iter().filter(|it| !it.is_empty()).map(|it| TailPiece { offsets: it, ..piece.clone() }),
            );
            taken.pieces.push(TailPiece { offsets: common, ..piece });
            taken.rows += batches.iter().map(|batch| batch.rows).sum::<u64>();
            selected.push(batches);
        }
        let mut inputs = TailInputs::default();
        taken.pieces.iter().zip(selected).for_each(|(piece, batches)| inputs.add(piece, batches));
        taken.inputs = inputs.finish();
        taken
    }

    /// A query learns of a checkpoint at the same moment as the mirror does, which then needs a round trip to copy it.
    async fn wait_for(&self, tails: &[TailPiece]) {
        let is_coming = || {
            let runs = self.runs.read();
            tails.iter().any(|piece| {
                let run = runs.get(piece.partition.0 as usize).filter(|run| !run.is_late);
                run.and_then(Run::offsets).is_some_and(|had| had.end < piece.offsets.end)
            })
        };
        if !is_coming() {
            return;
        }
        let deadline = Instant::now() + COPY_WAIT;
        loop {
            let changed = self.changed.notified();
            if !is_coming() || timeout_at(deadline, changed).await.is_err() {
                return;
            }
        }
    }

    /// Changes one partition's run, and keeps the count of bytes right.
    fn change<T>(&self, partition: Partition, change: impl FnOnce(&mut Run) -> T) -> T {
        let (mut runs, position) = (self.runs.write(), partition.0 as usize);
        if runs.len() <= position {
            runs.resize_with(position + 1, Run::default);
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
        loop {
            let catalog = versions.borrow_and_update().clone();
            let Some(table) = catalog.tables.get(&self.table) else { return };
            for (partition, tail) in table.partitions() {
                let had = self.runs.read().get(partition.0 as usize).and_then(Run::offsets);
                let start = |end: End, offsets: Offsets| {
                    let (catalog, tail) = (catalog.clone(), tail.clone());
                    copies.push(async move {
                        if offsets.is_empty() {
                            self.copy_ahead(broker, catalog, partition, &tail).await;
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
                }
                _ = versions.changed() => {}
            }
        }
    }

    /// For a run that reaches `tail.saved`. Returns once more has been saved, and has added that if it could copy it in time.
    async fn copy_ahead(&self, broker: &Broker, catalog: Arc<Catalog>, partition: Partition, tail: &Tail) {
        let leader = tail.leader.filter(|_| catalog.format >= Format::V0_3);
        let leader = leader.and_then(|leader| broker.peers.get(&catalog, leader));
        drop(catalog);
        let last_bytes: u64 = tail.entries.last().iter().flat_map(|it| &it.files).map(|it| it.decoded_bytes).sum();
        let most_bytes = (2 * last_bytes).clamp(LEAST_AHEAD_BYTES, NEWEST_COPY_BYTES);
        let memory = &broker.busy.memory.ahead;
        let reserved = memory.try_reserve(most_bytes).filter(|_| most_bytes <= memory.total());
        let saved = self.next_saved(broker, partition, tail.saved).shared();
        let Some((leader, _until_added)) = leader.zip(reserved) else { return drop(saved.await) };

        let request = CopyUnsaved { table: self.table, partition, from: tail.saved, most_bytes };
        let copy = async {
            let file = broker.peers.call(&leader, request).await.ok()??;
            metrics::counter!("baton_broker_mirrored_bytes_total").increment(file.len() as u64);
            broker.work(file.len(), move || verified(file).ok()).await
        };
        let overdue = async {
            saved.clone().await;
            _ = timeout(COPY_WAIT, broker.peers.silence(&leader, SILENCE)).await;
        };
        let copied = tokio::select! {
            biased;
            copied = copy => copied,
            () = overdue => None,
        };
        let Some((entry, copied)) = saved.await.zip(copied) else { return };
        let is_copied = |it: &SegmentMeta| copied.file_ref(it.file.id) == FileRef { packed: None, ..it.file };
        if matches!(&entry.files[..], [file] if is_copied(file)) {
            let batch = Arc::new(TailBatch::of(&entry, vec![copied], self.age()));
            self.change(partition, |run| run.is_late = !run.add(vec![batch]));
            self.changed.notify_waiters();
        }
    }

    /// Waits until the partition has saved the offset `from`. Returns the entry that has it, unless that has left the tail.
    async fn next_saved(&self, broker: &Broker, partition: Partition, from: Offset) -> Option<Arc<TailEntry>> {
        let tail = |catalog: &Catalog| catalog.tables.get(&self.table)?.tails.get(partition.0 as usize).cloned();
        let mut versions = broker.replica.watch();
        let has_moved = |catalog: &Arc<Catalog>| tail(catalog).is_none_or(|tail| tail.saved > from);
        let catalog = versions.wait_for(has_moved).await.ok()?.clone();
        let tail = tail(&catalog)?;
        tail.entries_in(&(from..tail.saved)).first().cloned()
    }

    /// Copies the last of `offsets` into the partition's run. If it cannot, it returns only after a pause.
    async fn extend(
        &self,
        broker: &Broker,
        catalog: &Catalog,
        partition: Partition,
        tail: &Tail,
        end: End,
        offsets: Offsets,
    ) {
        let memory = &broker.busy.memory;
        let files =
            || tail.entries_in(&offsets).iter().map(|it| it.files.iter().map(|it| it.decoded_bytes).sum::<u64>());
        // The ingester may still have a seal's rows as checkpoints, which are larger.
        let most_bytes = match end {
            End::Newest => 2 * files().sum::<u64>(),
            End::Older => OLDER_COPY_BYTES.max(files().next_back().unwrap_or(0)),
        };
        let most_bytes = most_bytes.min(NEWEST_COPY_BYTES).min(memory.copying.total());
        let request = CopyTail { table: self.table, partition, offsets, most_bytes };
        let mut copy = pin!(async {
            let _until_added = memory.copying.reserve(most_bytes).await;
            let batches = self.copy(broker, catalog, tail, request).await;
            batches.is_some_and(|batches| self.change(partition, |run| run.add(batches)))
        });
        let note_late = |is_late| {
            if end == End::Newest {
                self.change(partition, |run| run.is_late = is_late);
                self.changed.notify_waiters();
            }
        };
        let in_time = timeout(COPY_WAIT, &mut copy).await;
        note_late(in_time != Ok(true));
        let is_copied = match in_time {
            Ok(is_copied) => is_copied,
            Err(_) => copy.await,
        };
        if !is_copied {
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Asks the tail's leader and then its follower, unless the leader is out of favour.
    async fn copy(
        &self,
        broker: &Broker,
        catalog: &Catalog,
        tail: &Tail,
        request: CopyTail,
    ) -> Option<Vec<Arc<TailBatch>>> {
        let peers = &broker.peers;
        let mut holders: Vec<_> =
            tail.leader.into_iter().chain(tail.follower).filter_map(|it| peers.get(catalog, it)).collect();
        holders.sort_by_cached_key(|peer| peers.disfavour(peer, Instant::now()));
        for peer in holders {
            let copied = tokio::select! {
                biased;
                copied = timeout(COPY_TIMEOUT, peers.call(&peer, request.clone())) => copied,
                () = peers.silence(&peer, SILENCE) => continue,
            };
            let Ok(Ok(copied)) = copied else { continue };
            let bytes: usize = copied.iter().flat_map(|batch| &batch.segments).map(|segment| segment.len()).sum();
            metrics::counter!("baton_broker_mirrored_bytes_total").increment(bytes as u64);
            let now = self.age();
            let open = move || copied.into_iter().map(|batch| open(batch, now)).collect::<Result<Vec<_>, _>>();
            match broker.work(bytes, open).await {
                Ok(batches) => return Some(batches),
                Err(error) => tracing::warn!(ingester = peer.name, %error, "a copy of a tail is damaged"),
            }
        }
        None
    }

    /// The mirror's steady clock.
    fn age(&self) -> Millis {
        self.started.elapsed().as_millis() as Millis
    }

    async fn keep_tidying(&self, broker: &Broker) {
        while !self.is_stopped.load(Relaxed) {
            sleep(TIDY_INTERVAL).await;
            let catalog = broker.newest();
            let Some(table) = catalog.tables.get(&self.table) else { return };
            for (partition, tail) in table.partitions() {
                self.change(partition, |run| run.drop_before(tail.cut));
            }
            while broker.busy.memory.is_full() && self.drop_oldest() {}
            metrics::gauge!("baton_broker_mirror_bytes").set(self.all_bytes.load(Relaxed) as f64);
            self.bundle(broker, table).await;
        }
    }

    /// Returns whether there was a batch to drop.
    fn drop_oldest(&self) -> bool {
        let firsts = |runs: &[Run]| {
            let first = |(partition, run): (u32, &Run)| {
                run.batches().first().map(|it| (it.saved_at, partition, it.offsets.end))
            };
            (0..).zip(runs).filter_map(first).min()
        };
        let oldest = firsts(&self.runs.read());
        oldest.inspect(|(_, partition, end)| self.change(Partition(*partition), |run| run.drop_before(*end))).is_some()
    }

    async fn bundle(&self, broker: &Broker, table: &Table) {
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
        bundling.carry_out(&*broker.env, &table.physical.spec, budget, place).await;
    }
}

fn verified(file: Bytes) -> Result<Segment, Error> {
    let segment = Segment::from_bytes(file)?;
    segment.verify().map(|()| segment)
}

fn open(CopiedBatch { offsets, spans, age, segments }: CopiedBatch, now: Millis) -> Result<Arc<TailBatch>, Error> {
    let segments: Vec<_> = segments.into_iter().map(verified).collect::<Result<_, _>>()?;
    let rows = segments.iter().flat_map(Segment::sections).map(|section| section.rows() as u64).sum();
    Ok(Arc::new(TailBatch { offsets, segments, spans, rows, saved_at: now.saturating_sub(age), place: None }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_types::Intervals;

    fn batch(offsets: std::ops::Range<u64>) -> Vec<Arc<TailBatch>> {
        let (offsets, spans) = (Offset(offsets.start)..Offset(offsets.end), Intervals::default());
        vec![Arc::new(TailBatch { offsets, segments: Vec::new(), spans, rows: 0, saved_at: 0, place: None })]
    }

    /// The offsets that a query leaves to the ingester, if the copy of its newest ones takes so long.
    async fn left_after(copying: Duration) -> Vec<Offsets> {
        let (runs, all_bytes, changed, is_stopped) = Default::default();
        let mirror = Mirror { table: TableId(1), runs, all_bytes, changed, is_stopped, started: Instant::now() };
        let (partition, offsets) = (Partition(0), Offset(0)..Offset(20));
        mirror.change(partition, |run| run.add(batch(0..10)));
        let mut tails = vec![TailPiece {
            table: mirror.table,
            partition,
            offsets,
            intervals: Intervals::all(),
            hidden: Vec::new(),
        }];
        let copy = async {
            sleep(copying).await;
            mirror.change(partition, |run| run.add(batch(10..20)));
            mirror.changed.notify_waiters();
        };
        tokio::join!(mirror.take(&mut tails), copy);
        tails.into_iter().map(|piece| piece.offsets).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_query_waits_for_a_copy_that_had_to_turn_to_the_follower_but_not_for_one_that_hangs() {
        assert_eq!(left_after(SILENCE * 3 / 2 + Duration::from_millis(10)).await, []);
        assert_eq!(left_after(COPY_TIMEOUT).await, [Offset(10)..Offset(20)]);
    }
}

//! Fetches the tail entries that others have saved. A leader does so too, after a restart or when a rival's commit won.
//! A follower fetches nothing while the tail [is left to live shards](baton_catalog::Tail::is_left_to_shards).

use crate::{
    config::RETRY_PAUSE,
    context::Context,
    held::HeldTail,
    memory::Charge,
    partition::PartitionState,
    policy::MemoryUsage,
    probe::Prober,
    repair::{Rebuilt, Repairer},
};
use baton_catalog::TailEntry;
use baton_holder::{FetchError, WantedFile};
use baton_types::{FileRef, SegmentMeta};
use futures::{StreamExt, stream::FuturesUnordered};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::sleep;

/// How many files one partition fetches at a time, to hide the latency of deep storage.
const FETCHES_AT_ONCE: usize = 8;
/// The pause before another attempt at a file that is damaged and could not be rebuilt.
const DAMAGED_PAUSE: Duration = Duration::from_secs(2);
/// The pause after a rebuild has failed. It is long, since each attempt may read a whole seal's events.
const REBUILD_PAUSE: Duration = Duration::from_secs(10);

/// The files that this node lacks. The newest come first, since queries read those most. But a leader that is short of
/// memory starts with the oldest, which it must seal to free any.
fn wanted(held: &HeldTail, usage: MemoryUsage) -> Vec<(&Arc<TailEntry>, &SegmentMeta)> {
    let merged = held.merged_elsewhere().filter(|_| usage.has_room_for_copies());
    let files = held.missing().rev().chain(merged).flat_map(|it| it.files.iter().map(move |file| (it, file)));
    let mut files: Vec<_> = files.filter(|(_, file)| held.copy(file.file.id).is_none()).collect();
    if held.epoch_led().is_some() && usage.is_under_pressure() {
        files.reverse();
    }
    files
}

/// Whether there is enough memory to fetch a file of this tail entry.
fn is_affordable(held: &HeldTail, usage: MemoryUsage, entry: &TailEntry) -> bool {
    if held.epoch_led().is_none() {
        return usage.may_follow();
    }
    let (start, tail) = (entry.offsets.start, &held.tail);
    // Whatever else fills the memory, a partition advances by at least one checkpoint for each handoff.
    let is_next = start == tail.sealed && tail.cut == tail.sealed;
    // The entry that makes a tail whole does not add to a backlog, but ends it.
    let is_its_turn = || usage.may_fetch_backlog() || held.missing().nth(1).is_none();
    is_next || is_its_turn() && (usage.may_read() || start >= tail.sealed && usage.may_fetch_to_seal())
}

/// Keeps this node's copies of the tails complete.
pub struct Follower {
    pub context: Arc<Context>,
    pub prober: Arc<Prober>,
    pub repairer: Arc<Repairer>,
}

impl Follower {
    /// Fetches every file of the partition's tail that this node lacks, as far as memory allows.
    pub async fn run(&self, state: &PartitionState) {
        let mut changes = state.held.subscribe();
        let mut under_way = BTreeSet::new();
        let mut fetches = FuturesUnordered::new();
        loop {
            let memory = &self.context.memory;
            let behind = {
                let held = changes.borrow_and_update();
                // Lost files come last, or a few of them would keep all older ones from ever being fetched.
                let mut files = wanted(&held, memory.usage());
                let status = state.status.lock();
                files.sort_by_key(|(_, file)| status.lost.contains_key(&file.file.id));
                for (entry, file) in files {
                    let may_start = fetches.len() < FETCHES_AT_ONCE && is_affordable(&held, memory.usage(), entry);
                    if !may_start || !under_way.insert(file.file.id) {
                        continue;
                    }
                    // The file counts from now, or all partitions would start fetching into the same free memory.
                    let mut charge = match held.epoch_led() {
                        Some(_) => memory.charge_inheriting(),
                        None => memory.charge_following(),
                    };
                    charge.set(file.decoded_bytes as usize);
                    fetches.push(self.fetch(state, entry.clone(), file.file, charge));
                }
                held.missing().next().is_some()
            };
            if fetches.is_empty() {
                state.status.lock().fetching = behind.then(|| "there is not enough memory to hold its tail".into());
            }
            tokio::select! {
                biased;
                Some(file) = fetches.next() => {
                    under_way.remove(&file.id);
                }
                _ = changes.changed() => {}
                // Other partitions free memory too, which this partition's channel does not announce.
                () = sleep(RETRY_PAUSE), if behind => {}
            }
        }
    }

    /// Makes one attempt to get a file, from deep storage or else from the log. Returns `file`, whatever came of it.
    async fn fetch(
        &self,
        state: &PartitionState,
        entry: Arc<TailEntry>,
        file: FileRef,
        _until_held: Charge<'_>,
    ) -> FileRef {
        tokio::select! {
            biased;
            () = self.ask_deep_storage(state, &entry, file) => {}
            () = self.do_without_deep_storage(state, &entry, file) => {}
        }
        file
    }

    /// Fetches the file, and repairs it if it is damaged. While this node is cut off from deep storage this keeps trying,
    /// since returning would cancel the rebuild that runs beside it.
    async fn ask_deep_storage(&self, state: &PartitionState, entry: &TailEntry, file: FileRef) {
        loop {
            let fetched = self.context.deep.fetch(WantedFile::Exactly(file)).await;
            let Err(error) = self.repairer.keep_or_repair(state, entry, file, fetched).await else { return };
            state.status.lock().fetching = Some(format!("its tail cannot be fetched: {error}"));
            sleep(if matches!(error, FetchError::Damaged(_)) { DAMAGED_PAUSE } else { RETRY_PAUSE }).await;
            if !self.prober.is_cut_off() || !state.held.borrow().missing().any(|it| **it == *entry) {
                return;
            }
        }
    }

    /// Rebuilds the file from the log while deep storage is out of reach. Otherwise an outage would leave each tail with
    /// fewer holders after every death of an ingester. Returns only if that works.
    async fn do_without_deep_storage(&self, state: &PartitionState, entry: &TailEntry, file: FileRef) {
        loop {
            while !self.prober.is_cut_off() {
                sleep(RETRY_PAUSE).await;
            }
            let tail = state.held.borrow().tail.clone();
            match self.repairer.rebuild(state, &tail, entry, file).await {
                Ok(Rebuilt::SameFile(segment)) => {
                    return state.held.send_modify(|held| held.supply(file.id, segment, self.context.clock()));
                }
                // Files with other bytes count only once they are in deep storage and committed.
                Ok(Rebuilt::SameRows(_) | Rebuilt::OtherRows) => return std::future::pending().await,
                Err(error) => {
                    tracing::debug!(file = %file.id, why = error.to_string(), "cannot do without deep storage")
                }
            }
            sleep(REBUILD_PAUSE).await;
        }
    }
}

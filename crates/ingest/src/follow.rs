//! Fetches the tail entries that others have saved. A leader does so too: after a restart, or when a rival's commit won.

use crate::{Ingester, RETRY_PAUSE, held::Held, memory::Charge, policy::Usage, repair::Rebuilt, slot::Slot};
use baton_catalog::TailEntry;
use baton_holder::{FetchError, WantedFile};
use baton_segment::Segment;
use baton_types::{FileRef, SegmentMeta};
use futures::{StreamExt, stream::FuturesUnordered};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::sleep;

const FETCHES_AT_ONCE: usize = 8;
/// Before a file that is damaged, and cannot be rebuilt, is tried again.
const DAMAGED_PAUSE: Duration = Duration::from_secs(2);
/// After a rebuilding has failed, which may have read a whole seal's events.
const REBUILD_PAUSE: Duration = Duration::from_secs(10);

/// The files that the tail lacks. The newest come first, since queries read those most. But a leader that is short of
/// memory starts with the oldest, which it must seal to free any.
fn wanted(held: &Held, usage: Usage) -> Vec<(&Arc<TailEntry>, &SegmentMeta)> {
    let merged = held.merged_elsewhere().filter(|_| usage.has_room_for_copies());
    let files = held.missing().rev().chain(merged).flat_map(|it| it.files.iter().map(move |file| (it, file)));
    let mut files: Vec<_> = files.filter(|(_, file)| held.copy(file.file.id).is_none()).collect();
    if held.epoch_led().is_some() && usage.is_pressed() {
        files.reverse();
    }
    files
}

fn is_affordable(held: &Held, usage: Usage, entry: &TailEntry) -> bool {
    if held.epoch_led().is_none() {
        return usage.may_follow();
    }
    let (start, tail) = (entry.offsets.start, &held.tail);
    // Whatever else fills the memory, a partition gets on by one checkpoint for each handoff.
    let is_next = start == tail.sealed && tail.cut == tail.sealed;
    usage.may_read() || is_next || start >= tail.sealed && usage.may_fetch_to_seal()
}

impl Ingester {
    pub(crate) async fn follow(&self, slot: &Slot) {
        let (mut changes, mut under_way, mut fetches) =
            (slot.held.subscribe(), BTreeSet::new(), FuturesUnordered::new());
        loop {
            let mut usage = self.usage();
            let behind = {
                let held = changes.borrow_and_update();
                // Lost files come last, or a few of them would keep all older ones from ever being fetched.
                let mut files = wanted(&held, usage);
                let status = slot.status.lock();
                files.sort_by_key(|(_, file)| status.lost.contains_key(&file.file.id));
                for (entry, file) in files {
                    let may_start = fetches.len() < FETCHES_AT_ONCE && is_affordable(&held, usage, entry);
                    if !may_start || !under_way.insert(file.file.id) {
                        continue;
                    }
                    // It counts from now, or all partitions would start fetching into the same free memory.
                    let (mut charge, used) = match held.epoch_led() {
                        Some(_) => (self.charge(), &mut usage.led),
                        None => (self.charge_following(), &mut usage.followed),
                    };
                    charge.set(file.decoded_bytes as usize);
                    *used += charge.bytes();
                    fetches.push(self.fetch(slot, entry.clone(), file.file, charge));
                }
                held.missing().next().is_some()
            };
            if fetches.is_empty() {
                slot.status.lock().fetching = behind.then(|| "there is not enough memory to hold its tail".into());
            }
            tokio::select! {
                biased;
                Some(file) = fetches.next() => {
                    under_way.remove(&file.id);
                }
                _ = changes.changed() => {}
                // Other partitions free memory too.
                () = sleep(RETRY_PAUSE), if behind => {}
            }
        }
    }

    async fn fetch(&self, slot: &Slot, entry: Arc<TailEntry>, file: FileRef, _until_held: Charge<'_>) -> FileRef {
        tokio::select! {
            biased;
            () = self.ask_deep_storage(slot, &entry, file) => {}
            () = self.do_without_deep_storage(slot, &entry, file) => {}
        }
        file
    }

    /// While this node is cut off it goes on trying, so that a refusal does not end the rebuilding beside it.
    async fn ask_deep_storage(&self, slot: &Slot, entry: &TailEntry, file: FileRef) {
        while let Err(error) = self.fetch_or_repair(slot, entry, file).await {
            slot.status.lock().fetching = Some(format!("its tail cannot be fetched: {error}"));
            sleep(if matches!(error, FetchError::Damaged(_)) { DAMAGED_PAUSE } else { RETRY_PAUSE }).await;
            if !self.is_cut_off() || !slot.held.borrow().missing().any(|it| **it == *entry) {
                return;
            }
        }
    }

    /// Writes the file again from the log, or an outage would leave each tail with fewer holders after every death.
    /// Returns only if that works.
    async fn do_without_deep_storage(&self, slot: &Slot, entry: &TailEntry, file: FileRef) {
        loop {
            while !self.is_cut_off() {
                sleep(RETRY_PAUSE).await;
            }
            let tail = slot.held.borrow().tail.clone();
            match self.rebuild(slot, &tail, entry, file).await {
                Ok(Rebuilt::SameFile(segment)) => {
                    return slot.held.send_modify(|held| held.supply(file.id, segment, self.clock()));
                }
                // Other files count only once they are in deep storage and committed.
                Ok(Rebuilt::SameRows(_) | Rebuilt::OtherRows) => return std::future::pending().await,
                Err(why) => tracing::debug!(file = %file.id, why, "cannot do without deep storage"),
            }
            sleep(REBUILD_PAUSE).await;
        }
    }

    /// Afterwards this node has a copy of the file, if the tail still lists it.
    async fn fetch_or_repair(&self, slot: &Slot, entry: &TailEntry, file: FileRef) -> Result<(), FetchError> {
        let fetched = self.deep.fetch(WantedFile::Exactly(file)).await;
        self.keep_or_repair(slot, entry, file, fetched).await
    }

    pub(crate) async fn keep_or_repair(
        &self,
        slot: &Slot,
        entry: &TailEntry,
        file: FileRef,
        fetched: Result<Segment, FetchError>,
    ) -> Result<(), FetchError> {
        let segment = match fetched {
            Err(FetchError::Damaged(damage)) => self.repair(slot, entry, file).await.map_err(|why| {
                FetchError::Damaged(format!("{damage}, and it cannot be rebuilt: {why}; see docs/guides/failures.md"))
            }),
            fetched => fetched.map(Some),
        };
        slot.note_fetch(file.id, segment.as_ref().err());
        if let Some(segment) = segment? {
            slot.held.send_modify(|held| held.supply(file.id, segment, self.clock()));
        }
        Ok(())
    }
}

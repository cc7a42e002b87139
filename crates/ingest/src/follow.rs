//! Fetches the stretches that others have saved. A leader does so too: after a restart, or when a rival's commit won.

use crate::{Ingester, RETRY_PAUSE, held::Held, policy::Usage, repair::ANOTHER_FILE, slot::Slot};
use baton_catalog::Stretch;
use baton_holder::{FetchError, Wanted};
use baton_types::FileRef;
use futures::{StreamExt, stream::FuturesUnordered};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::sleep;

const FETCHES_AT_ONCE: usize = 8;
/// Before a file that is damaged, and cannot be rebuilt, is tried again.
const DAMAGED_PAUSE: Duration = Duration::from_secs(2);
/// After a rebuilding has failed, which may have read a whole seal's events.
const REBUILD_PAUSE: Duration = Duration::from_secs(10);

/// The files to fetch, newest first, since queries read those most.
fn wanted(held: &Held, usage: Usage) -> impl Iterator<Item = (&Arc<Stretch>, FileRef)> {
    let affordable = move |stretch: &&Arc<Stretch>| match held.epoch_led() {
        // Without the unsealed rows a leader could never seal, and so never free memory.
        Some(_) => usage.may_read() || stretch.offsets.start >= held.tail.sealed,
        None => usage.may_follow(),
    };
    let files = held.missing().rev().filter(affordable).flat_map(|it| it.files.iter().map(move |file| (it, file.file)));
    files.filter(|(_, file)| held.copy(file.id).is_none())
}

impl Ingester {
    pub(crate) async fn follow(&self, slot: &Slot) {
        let (mut changes, mut under_way, mut fetches) =
            (slot.held.subscribe(), BTreeSet::new(), FuturesUnordered::new());
        loop {
            let usage = self.usage();
            let behind = {
                let held = changes.borrow_and_update();
                let room = FETCHES_AT_ONCE - fetches.len();
                // Lost files come last, or a few of them would keep all older ones from ever being fetched.
                let mut files: Vec<_> = wanted(&held, usage).collect();
                let status = slot.status.lock();
                files.sort_by_key(|(_, file)| status.lost.contains_key(&file.id));
                for (stretch, file) in files.into_iter().filter(|(_, file)| under_way.insert(file.id)).take(room) {
                    fetches.push(self.fetch(slot, stretch.clone(), file));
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

    async fn fetch(&self, slot: &Slot, stretch: Arc<Stretch>, file: FileRef) -> FileRef {
        tokio::select! {
            biased;
            () = self.ask_deep_storage(slot, &stretch, file) => {}
            () = self.do_without_deep_storage(slot, &stretch, file) => {}
        }
        file
    }

    /// While this node is cut off it goes on trying, so that a refusal does not end the rebuilding beside it.
    async fn ask_deep_storage(&self, slot: &Slot, stretch: &Stretch, file: FileRef) {
        while let Err(error) = self.fetch_or_repair(slot, stretch, file).await {
            slot.status.lock().fetching = Some(format!("its tail cannot be fetched: {error}"));
            sleep(if matches!(error, FetchError::Damaged(_)) { DAMAGED_PAUSE } else { RETRY_PAUSE }).await;
            if !self.is_cut_off() || !slot.held.borrow().missing().any(|it| **it == *stretch) {
                return;
            }
        }
    }

    /// Writes the file again from the log, or an outage would leave each tail with fewer holders after every death.
    /// Returns only if that works.
    async fn do_without_deep_storage(&self, slot: &Slot, stretch: &Stretch, file: FileRef) {
        loop {
            while !self.is_cut_off() {
                sleep(RETRY_PAUSE).await;
            }
            let tail = slot.held.borrow().tail.clone();
            match self.rebuild(slot, &tail, &stretch.offsets, file).await {
                Ok(segment) => return slot.held.send_modify(|held| held.supply(file.id, segment, self.clock())),
                Err(why) if why == ANOTHER_FILE => return std::future::pending().await,
                Err(why) => tracing::debug!(file = %file.id, why, "cannot do without deep storage"),
            }
            sleep(REBUILD_PAUSE).await;
        }
    }

    /// Afterwards this node has a copy of the file, if the tail still lists it.
    pub(crate) async fn fetch_or_repair(
        &self,
        slot: &Slot,
        stretch: &Stretch,
        file: FileRef,
    ) -> Result<(), FetchError> {
        let segment = match self.deep.fetch(Wanted::Exactly(file)).await {
            Err(FetchError::Damaged(damage)) => self.repair(slot, stretch, file).await.map_err(|why| {
                FetchError::Damaged(format!("{damage}, and it cannot be rebuilt: {why}; see docs/failures.md"))
            }),
            fetched => fetched,
        };
        slot.note_fetch(file.id, segment.as_ref().err());
        let segment = segment?;
        slot.held.send_modify(|held| held.supply(file.id, segment, self.clock()));
        Ok(())
    }
}

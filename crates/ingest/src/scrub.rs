//! The scrub of the tails: it checks their files in deep storage a few at a time, and has the damaged ones repaired.

use crate::{context::Context, partition::PartitionState, repair::Repairer};
use baton_catalog::TailEntry;
use baton_holder::{FetchError, WantedFile};
use baton_types::{FileId, SegmentMeta};
use futures::future::join_all;
use std::{collections::BTreeSet, sync::Arc};
use tokio::time::sleep;

/// How many objects of each pass are read in one scrub interval. It is fixed, so that the cost does not grow with the tails.
const OBJECTS_PER_CHECK: usize = 16;

/// What is left of one pass over some objects. It is fixed at its start, or growing tails would keep it from ever ending.
#[derive(Default)]
struct Pass(BTreeSet<FileId>);

impl Pass {
    /// The next objects to check, of those that are `in_use`. A new pass starts when this one has ended.
    fn next(&mut self, in_use: BTreeSet<FileId>) -> Vec<FileId> {
        self.0.retain(|object| in_use.contains(object));
        if self.0.is_empty() {
            self.0 = in_use;
        }
        std::iter::from_fn(|| self.0.pop_first()).take(OBJECTS_PER_CHECK).collect()
    }
}

/// Chooses the next objects to check in every scrub interval, and tells each partition which of its files lie in them.
/// Seals that wait for their handoff have a pass of their own, since damage would block the handoff.
pub async fn choose_files(context: Arc<Context>) {
    let (mut waiting_pass, mut other_pass) = (Pass::default(), Pass::default());
    loop {
        let partitions = context.partitions.read().clone();
        let before: Vec<_> =
            partitions.into_values().map(|state| (state.held.borrow().tail.clone(), state.clone())).collect();
        sleep(context.config.scrub_interval).await;
        let (mut waiting, mut others) = (BTreeSet::new(), BTreeSet::new());
        for (before, state) in &before {
            let tail = state.held.borrow().tail.clone();
            // Live shards seal from their own memory within seconds, so nothing is likely ever to read these files.
            if tail.is_left_to_shards() {
                continue;
            }
            // Files from this interval are left out. Most are gone within a minute, and a follower has just read them.
            for entry in tail.entries_in(&(tail.cut..before.saved)) {
                let is_waiting = entry.offsets.start == tail.cut && entry.offsets.end <= before.sealed;
                let objects = if is_waiting { &mut waiting } else { &mut others };
                objects.extend(entry.files.iter().map(|it| it.file.object()));
            }
        }
        let chosen = [waiting_pass.next(waiting), other_pass.next(others)].concat();
        for (_, state) in &before {
            let tail = state.held.borrow().tail.clone();
            let files = tail.entries.iter().flat_map(|it| &it.files).map(|it| it.file);
            state.to_check.send_replace(files.filter(|it| chosen.contains(&it.object())).map(|it| it.id).collect());
        }
    }
}

/// Checks one partition's chosen files. It checks them all at once, so that the reads of one pack share a request.
pub async fn check_files(context: &Context, repairer: &Repairer, state: &PartitionState) {
    let mut to_check = state.to_check.subscribe();
    while to_check.changed().await.is_ok() {
        let chosen = to_check.borrow_and_update().clone();
        let tail = state.held.borrow().tail.clone();
        let files = tail.entries.iter().flat_map(|entry| entry.files.iter().map(move |it| (entry, it)));
        let files = files.filter(|(_, it)| chosen.contains(&it.file.id));
        let checks: Vec<_> = files.map(|(entry, file)| check(context, repairer, state, entry, file)).collect();
        for error in join_all(checks).await.into_iter().filter_map(Result::err) {
            tracing::warn!(table = %state.table, partition = %state.partition, %error, "a check failed");
        }
    }
}

/// Checks a file in deep storage. The copy that this fetches is kept only if there is memory to spare.
async fn check(
    context: &Context,
    repairer: &Repairer,
    state: &PartitionState,
    entry: &TailEntry,
    file: &SegmentMeta,
) -> Result<(), FetchError> {
    let memory = context.memory.budgets.checks.reserve(file.decoded_bytes).await;
    let fetched = context.deep.fetch(WantedFile::Exactly(file.file)).await;
    drop(memory);
    if fetched.is_ok() && !context.memory.usage().has_room_for_copies() {
        state.note_fetch(file.file.id, None);
        return Ok(());
    }
    repairer.keep_or_repair(state, entry, file.file, fetched).await
}

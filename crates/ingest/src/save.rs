//! Writes the files of a checkpoint, a merge or a seal to deep storage, commits them, and finds out whether that commit
//! took effect (rule 1 of ARCHITECTURE.md).

use crate::{
    config::{COMMIT_TIMEOUT, RETRY_PAUSE},
    context::Context,
    held::WriteKind,
    pack::{Packer, UnwrittenFile},
    partition::PartitionState,
    policy::Packing,
    tick::Joined,
    timing::noting_delay_after,
};
use baton_catalog::{Refusal, TableOp, Tail};
use baton_segment::Segment;
use baton_storage::StoreError;
use baton_types::{FileRef, Offsets, SegmentMeta};
use baton_wire::{CallError, Leader, Save};
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

/// After a refusal, how long to wait for the newer version of the tail that explains it.
const NEWER_TAIL_TIMEOUT: Duration = Duration::from_secs(1);
/// A write or a commit that takes longer than this is reported as the partition's problem.
const SLOW_AFTER: Duration = Duration::from_secs(3);

type Files = Vec<(SegmentMeta, Segment)>;

/// Why a checkpoint, a merge or a seal was not saved.
#[derive(Debug, thiserror::Error)]
pub enum SaveError {
    #[error(transparent)]
    Encoding(#[from] baton_segment::Error),
    #[error(transparent)]
    Refused(Refusal),
    #[error("another commit came first")]
    Superseded,
}

/// Writes and commits the files of all this node's partitions.
pub struct Saver {
    context: Arc<Context>,
    coordinator: Arc<Leader>,
    packer: Arc<Packer>,
}

impl Saver {
    pub fn new(context: Arc<Context>, coordinator: Arc<Leader>, packer: Arc<Packer>) -> Self {
        Self { context, coordinator, packer }
    }

    /// The cluster's format, as far as this node knows.
    pub fn format(&self) -> baton_types::Format {
        *self.context.format.read()
    }

    /// Makes one attempt to write a file as an object of its own.
    pub async fn try_store_alone(&self, file: &UnwrittenFile) -> Result<FileRef, StoreError> {
        self.packer.write_file(file, Packing::Alone).await
    }

    /// Writes a file until that succeeds, each time under a new id.
    pub async fn store(
        &self,
        state: &PartitionState,
        kind: WriteKind,
        packing: Packing,
        file: UnwrittenFile,
    ) -> FileRef {
        let note_problem = |problem| state.status.lock().note_saving(kind, Some(problem));
        loop {
            match noting_delay(self.packer.write_file(&file, packing), || note_problem("deep storage is slow".into()))
                .await
            {
                Ok(written) => return written,
                Err(error) => note_problem(format!("deep storage cannot be written: {error}")),
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Writes all the `files`, and returns them with the ids under which they were written.
    pub async fn store_segments(
        &self,
        state: &PartitionState,
        kind: WriteKind,
        packing: Packing,
        mut files: Files,
    ) -> Files {
        for (described, segment) in &mut files {
            let file = UnwrittenFile { bytes: segment.bytes().clone(), checksum: described.file.checksum };
            described.file = self.store(state, kind, packing, file).await;
        }
        files
    }

    /// Commits files that have been stored. Returns `Ok` only if the tail has been seen to hold these very files for these
    /// offsets, since a reply may be lost and another leader may have saved the same offsets. A checkpoint goes with the `tick`
    /// that it has joined.
    pub async fn save(
        &self,
        state: &PartitionState,
        kind: WriteKind,
        offsets: &Offsets,
        files: Files,
        tick: Option<Joined<'_>>,
        op: impl FnOnce(Vec<SegmentMeta>) -> TableOp,
    ) -> Result<(), SaveError> {
        let note_problem = |problem| state.status.lock().note_saving(kind, problem);
        let (files, copies): (Vec<_>, _) = files.into_iter().map(|(it, copy)| (it.clone(), (it.file.id, copy))).unzip();
        state.held.send_modify(|held| held.offer(kind, copies));

        let op = op(files.clone());
        let moved_on = |tail: &Tail| match &op {
            TableOp::MergeCheckpoints(merge) => merge.merges < tail.merges || offsets.start < tail.sealed,
            TableOp::Seal { .. } => offsets.start < tail.sealed,
            _ => offsets.start < tail.saved,
        };
        let commit = async {
            match (tick, op.clone()) {
                (Some(tick), TableOp::Checkpoint(it)) => commit_in_tick(state, tick.commit(it), moved_on).await,
                (_, op) => self.commit(state, op, moved_on).await,
            }
        };
        let refusal = noting_delay(commit, || note_problem(Some("no coordinator commits".into()))).await;
        note_problem(None);
        let tail = state.held.borrow().tail.clone();
        // The catalog does not keep all of a file's description, so only the files themselves are compared.
        let are_ours = |listed: &[SegmentMeta]| listed.iter().map(|it| it.file).eq(files.iter().map(|it| it.file));
        match tail.entries_in(offsets) {
            [entry] if entry.offsets == *offsets && are_ours(&entry.files) => Ok(()),
            // A seal that has been handed off already is in the tail no more. Who wrote it makes no difference.
            _ if kind == WriteKind::Seal && tail.cut >= offsets.end => Ok(()),
            _ => Err(refusal.map_or(SaveError::Superseded, SaveError::Refused)),
        }
    }

    /// Sends `op` until the tail has `moved_on`, by this op or another, or the op is refused. A refusal does not show that
    /// the op had no effect: an earlier attempt may have been carried out.
    pub async fn commit(
        &self,
        state: &PartitionState,
        op: TableOp,
        moved_on: impl Fn(&Tail) -> bool,
    ) -> Option<Refusal> {
        let newer_tail = || state.until(|held| moved_on(&held.tail).then_some(()));
        let save = Save { table: state.table, partition: state.partition, op };
        loop {
            let reply = tokio::select! {
                biased;
                () = newer_tail() => return None,
                reply = self.coordinator.call(save.clone(), COMMIT_TIMEOUT) => reply,
            };
            match reply {
                Ok(tail) => {
                    state.held.send_if_modified(|held| held.learn(&tail, self.context.clock()));
                    return None;
                }
                Err(CallError::Refused(refusal)) => return Some(explained(state, refusal, newer_tail()).await),
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }
}

/// As [`Saver::commit`], for a checkpoint whose tick is `committing`. The new tail comes with this node's assignments.
async fn commit_in_tick(
    state: &PartitionState,
    committing: impl Future<Output = Result<(), Refusal>>,
    moved_on: impl Fn(&Tail) -> bool,
) -> Option<Refusal> {
    let newer_tail = || state.until(|held| moved_on(&held.tail).then_some(()));
    tokio::select! {
        biased;
        () = newer_tail() => None,
        Err(refusal) = committing => Some(explained(state, refusal, newer_tail()).await),
    }
}

/// Returns the refusal once the `newer_tail` has come that explains it, or seems not to come.
async fn explained(state: &PartitionState, refusal: Refusal, newer_tail: impl Future<Output = ()>) -> Refusal {
    if refusal == Refusal::Fenced {
        tracing::warn!(table = %state.table, partition = %state.partition, "fenced");
        // Another leader has been named. This task is cancelled as soon as this node hears of the new epoch.
        return std::future::pending().await;
    }
    _ = timeout(NEWER_TAIL_TIMEOUT, newer_tail).await;
    refusal
}

/// Awaits `work`, and calls `note` if it takes longer than [`SLOW_AFTER`].
pub async fn noting_delay<T>(work: impl Future<Output = T>, note: impl FnOnce()) -> T {
    noting_delay_after(SLOW_AFTER, work, note).await
}

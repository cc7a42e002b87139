//! The state of one partition that this node leads or follows, which all the partition's tasks share.

use crate::{
    dedupe::{claims::Claims, window::HeldIds},
    held::{HeldTail, WriteKind},
    memory::HeldBytes,
};
use baton_catalog::Tail;
use baton_holder::FetchError;
use baton_types::{FileId, Offset, Offsets, Partition, TableId, TableSpec};
use baton_wire::{Ingestion, PartitionReport};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::AtomicI64},
    time::Duration,
};
use tokio::{
    sync::{Notify, watch},
    time::Instant,
};
use tokio_util::sync::CancellationToken;

/// A heartbeat names at most this many of a partition's lost files, so that it stays small.
const MAX_LOST_REPORTED: usize = 1_024;

/// The lag counts as unknown when the log has not been heard from for this long.
const LOG_END_MAX_AGE: Duration = Duration::from_secs(5);

/// A spilled window is reported for this long after a checkpoint has read it.
const SPILL_SHOWN_FOR: Duration = Duration::from_secs(60);
const SPILLED: &str = "its dedupe window has outgrown the ingester's memory, so each checkpoint reads the older ids from \
    deep storage; add ingesters or memory, or shorten dedupe.within";

/// One partition that is assigned to this node.
pub struct PartitionState {
    pub table: TableId,
    pub partition: Partition,
    /// The rows in memory. Tasks wait on this channel for changes of the tail.
    pub held: watch::Sender<HeldTail>,
    pub status: Mutex<PartitionStatus>,
    /// The ids in memory, while this node leads a partition of a table with `dedupe`. It is locked before `held`.
    pub ids: Arc<tokio::sync::Mutex<Option<HeldIds>>>,
    /// The ids that it may be about to store, during a rerouting.
    pub claims: Mutex<Claims>,
    /// The rows before this offset are to be sealed now, to free their memory.
    pub seal_until: watch::Sender<Offset>,
    /// The files that the scrub has last chosen to check in deep storage.
    pub to_check: watch::Sender<BTreeSet<FileId>>,
    /// Notified when the leader hears from the log after a break, in which its history may have changed.
    pub log_unwatched: Notify,
    /// The rows whose bundling scans have paid for, less those that were bundled. Only the sum over a group of partitions counts.
    pub bundling_credit: AtomicI64,
    /// Cancelled when the partition is taken away.
    pub closed: CancellationToken,
}

/// The latest progress and problems of the partition's tasks, for heartbeats. Nothing here can change an answer.
#[derive(Default)]
pub struct PartitionStatus {
    /// How far the log reaches, in our offsets, and when it said so.
    pub log_end: Option<(Offset, Instant)>,
    /// Why reading is slow or has paused.
    pub reading: Option<Ingestion>,
    /// The problem with saving checkpoints, if there is one.
    pub saving: Option<String>,
    /// The problem with seals or merges, if there is one.
    pub sealing: Option<String>,
    /// The problem with fetching the tail's files, if there is one.
    pub fetching: Option<String>,
    /// The first offset of the seal that is being encoded. The coordinator is told, in case the seal kills this node.
    pub seal_from: Option<Offset>,
    /// How many other ingesters began the next seal and never finished it.
    pub failed_seals: u32,
    /// The files that could be neither fetched nor written again, and why. Some may have left the tail since.
    pub lost: BTreeMap<FileId, String>,
    /// The files of ids that are damaged in deep storage.
    pub damaged_ids: BTreeSet<FileId>,
    /// Why the partition has no way to get some of its ids.
    pub lost_ids: Option<String>,
    /// Why the partition waits at a record without a value.
    pub unclear_key: Option<String>,
    /// When a checkpoint last had to read spilled ids.
    pub spilled_at: Option<Instant>,
    pub unread_fields: crate::unread_fields::UnreadFields,
}

impl PartitionStatus {
    /// Sets or clears the problem with saving files of this kind.
    pub fn note_saving(&mut self, kind: WriteKind, problem: Option<String>) {
        match kind {
            WriteKind::Checkpoint => self.saving = problem,
            WriteKind::Seal | WriteKind::Merge => self.sealing = problem,
        }
    }

    /// Notes why the log cannot be read. Its end is unknown from then on.
    pub fn cannot_read(&mut self, why: String) {
        self.reading = Some(Ingestion::Slowed(why));
        self.log_end = None;
    }

    /// Notes why the partition's ids cannot be had. Another leader would fare no better.
    pub fn note_lost_ids(&mut self, why: String) {
        self.reading = Some(Ingestion::Full(why.clone()));
        self.lost_ids = Some(why);
    }

    /// Forgets what only a leader reports.
    pub fn end_leading(&mut self) {
        self.log_end = None;
        self.reading = None;
        self.saving = None;
        self.sealing = None;
        self.seal_from = None;
        self.lost_ids = None;
        self.unclear_key = None;
        self.spilled_at = None;
    }

    /// What an operator must act on, and so belongs in the table's status.
    fn problem_of_table(&self) -> Option<String> {
        let is_spilled = self.spilled_at.is_some_and(|at| at.elapsed() < SPILL_SHOWN_FOR);
        self.unclear_key.clone().or_else(|| self.lost_ids.clone()).or_else(|| is_spilled.then(|| SPILLED.into()))
    }

    /// The lost files that are still in the tail, oldest first.
    pub fn lost<'a>(&'a self, tail: &'a Tail) -> impl Iterator<Item = (&'a FileId, &'a String)> {
        let entries = if self.lost.is_empty() { &[] } else { &tail.entries[..] };
        entries.iter().flat_map(|it| &it.files).filter_map(|it| self.lost.get_key_value(&it.file.id))
    }
}

impl PartitionState {
    pub fn new(table: TableId, partition: Partition, spec: Arc<TableSpec>, totals: Arc<HeldBytes>) -> Self {
        let held = watch::Sender::new(HeldTail::new(spec, totals));
        let to_check = watch::Sender::default();
        Self {
            table,
            partition,
            held,
            status: Mutex::default(),
            ids: Arc::default(),
            claims: Mutex::default(),
            seal_until: watch::Sender::default(),
            to_check,
            log_unwatched: Notify::new(),
            bundling_credit: AtomicI64::default(),
            closed: CancellationToken::new(),
        }
    }

    /// Waits until `look` finds something in the held tail. It is called now, and after each change.
    pub async fn until<T>(&self, mut look: impl FnMut(&HeldTail) -> Option<T>) -> T {
        let mut held = self.held.subscribe();
        loop {
            if let Some(found) = look(&held.borrow_and_update()) {
                return found;
            }
            held.changed().await.expect("the sender is ours");
        }
    }

    /// Keeps [`PartitionStatus::lost`] up to date after a fetch. A store that does not answer says nothing about the file.
    pub fn note_fetch(&self, file: FileId, error: Option<&FetchError>) {
        let (held, mut status) = (self.held.borrow(), self.status.lock());
        match error {
            None => drop(status.lost.remove(&file)),
            Some(FetchError::Damaged(why)) => {
                status.lost = status.lost(&held.tail).map(|(file, why)| (*file, why.clone())).collect();
                status.lost.insert(file, why.clone());
            }
            Some(FetchError::Unavailable(_)) => {}
        }
    }

    /// Drops the batches of `offsets` if encoding has found them damaged, so that they are fetched again.
    pub fn discard_if_damaged(&self, offsets: &Offsets, error: &baton_segment::Error) {
        if matches!(error, baton_segment::Error::Corrupt(_)) {
            tracing::error!(table = %self.table, partition = %self.partition, %error, "damage in memory");
            self.held.send_modify(|held| held.discard(offsets));
        }
    }

    /// Whether a file that is still in the tail is lost.
    pub fn has_lost(&self) -> bool {
        let held = self.held.borrow();
        self.status.lock().lost(&held.tail).next().is_some()
    }

    /// This partition's share of a heartbeat.
    pub fn report(&self) -> PartitionReport {
        let (held, status) = (self.held.borrow(), self.status.lock());
        let (state, lag) = match held.epoch_led() {
            None => (Ingestion::Following, None),
            Some(_) => {
                let state = status.saving.clone().map(Ingestion::Slowed).or_else(|| status.reading.clone());
                let state = state.or_else(|| status.problem_of_table().map(Ingestion::Full));
                let log_end = status.log_end.filter(|(_, heard)| heard.elapsed() < LOG_END_MAX_AGE);
                let lag = log_end.map(|(end, _)| end.0.saturating_sub(held.tail.saved.0));
                (Ingestion::stopped(&held.tail).or(state).unwrap_or(Ingestion::Reading), lag)
            }
        };
        let lost = status.lost(&held.tail).map(|(file, _)| *file).take(MAX_LOST_REPORTED).collect();
        let unread_fields = status.unread_fields.report(&held.spec);
        let held = held.complete_to();
        PartitionReport {
            table: self.table,
            partition: self.partition,
            held,
            lag,
            state,
            lost,
            problem: status.problem_of_table(),
            unread_fields,
        }
    }

    /// The partition's most serious problem, worded for an operator.
    pub fn problem(&self) -> Option<String> {
        let (held, status) = (self.held.borrow(), self.status.lock());
        let lost = status.lost(&held.tail).next().map(|(_, why)| format!("a file of its tail is lost: {why}"));
        let problem = lost.as_ref().or(status.fetching.as_ref()).or(status.sealing.as_ref())?;
        Some(format!("partition {} of {}: {problem}", self.partition, held.spec.name))
    }
}

//! One partition that this node leads or follows: what its tasks share.

use crate::held::Held;
use baton_types::{Offset, Partition, TableId, TableSpec};
use baton_wire::{Ingestion, PartitionReport};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

pub struct Slot {
    pub table: TableId,
    pub partition: Partition,
    pub held: watch::Sender<Held>,
    pub status: Mutex<Status>,
    /// Cancelled when the partition is taken away.
    pub closed: CancellationToken,
}

/// What each task last had to say. It informs operators, and decides nothing.
#[derive(Default)]
pub struct Status {
    /// How far the log reaches, in our offsets.
    pub log_end: Offset,
    pub reading: Option<Ingestion>,
    pub saving: Option<String>,
    pub sealing: Option<String>,
    pub fetching: Option<String>,
}

impl Slot {
    pub fn new(table: TableId, partition: Partition, spec: Arc<TableSpec>) -> Self {
        let held = watch::Sender::new(Held::new(spec));
        Self { table, partition, held, status: Mutex::default(), closed: CancellationToken::new() }
    }

    /// Waits until `look` finds something.
    pub async fn until<T>(&self, mut look: impl FnMut(&Held) -> Option<T>) -> T {
        let mut held = self.held.subscribe();
        loop {
            if let Some(found) = look(&held.borrow_and_update()) {
                return found;
            }
            held.changed().await.expect("the sender is ours");
        }
    }

    pub fn report(&self) -> PartitionReport {
        let (held, status) = (self.held.borrow(), self.status.lock());
        let (state, lag) = match held.epoch_led() {
            None => (Ingestion::Following, 0),
            Some(_) => {
                let state = status.saving.clone().map(Ingestion::Slowed).or_else(|| status.reading.clone());
                (state.unwrap_or(Ingestion::Reading), status.log_end.0.saturating_sub(held.tail.saved.0))
            }
        };
        PartitionReport { table: self.table, partition: self.partition, held: held.reach(held.tail.cut), lag, state }
    }

    pub fn problem(&self) -> Option<String> {
        let (held, status) = (self.held.borrow(), self.status.lock());
        let problem = status.fetching.as_ref().or(status.sealing.as_ref())?;
        Some(format!("partition {} of {}: {problem}", self.partition, held.spec.name))
    }
}

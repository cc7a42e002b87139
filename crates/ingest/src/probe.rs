//! Finds out whether this node can reach deep storage, also while it has no work that would show it.
//!
//! It asks for files that do not exist, so that no one bad file can make a node look cut off. It stays with a name until
//! that is answered, so a store of which only a part is out of reach is found too, and is not forgotten in between.

use crate::{Ingester, RETRY_PAUSE};
use baton_storage::{Store, StoreError};
use baton_wire::Reach;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

const PAUSE: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(2);
const DOUBTFUL_AFTER: Duration = Duration::from_secs(1);
/// Over `PAUSE + DOUBTFUL_AFTER`: when the trouble is everybody's, no node is still fine by the time that one is cut off.
const CUT_OFF_AFTER: Duration = Duration::from_secs(3);

impl Ingester {
    pub(crate) async fn probe(self: Arc<Self>, store: Arc<dyn Store>) {
        loop {
            let path = self.new_file().path();
            *self.probing_since.lock() = Some(Instant::now());
            while !matches!(timeout(PATIENCE, store.get(&path)).await, Ok(Err(StoreError::NotFound(_)))) {
                sleep(RETRY_PAUSE).await;
            }
            *self.probing_since.lock() = None;
            sleep(PAUSE).await;
        }
    }

    pub(crate) fn reach(&self) -> Reach {
        match self.probing_since.lock().map_or(Duration::ZERO, |since| since.elapsed()) {
            waited if waited >= CUT_OFF_AFTER => Reach::CutOff,
            waited if waited >= DOUBTFUL_AFTER => Reach::Doubtful,
            _ => Reach::Fine,
        }
    }
}

//! Whether the bytes behind a partial have been confirmed by the servers that read them.
//!
//! A server compares the columns that a scan has used with their checksums only after it has replied. Until it says
//! that they were intact, a cached partial counts as unconfirmed. If it finds damage, restarts or falls silent first,
//! the partial is computed again. See journal/rot.md.

use baton_types::{Env, EnvExt};
use baton_wire::{AwaitRecheck, RecheckId, Rechecked, Transport, TransportExt};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::{Arc, OnceLock},
    time::Duration,
};

/// A server that takes this much longer to reply than it may wait for its recheck is taken to be gone.
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);

/// Whether one recheck found the bytes intact. It is empty until that is known.
type RecheckResult = Arc<OnceLock<bool>>;

/// The rechecks that a partial depends on, less some that have confirmed it already.
#[derive(Clone, Default)]
pub(crate) struct PendingRechecks(Vec<RecheckResult>);

impl PendingRechecks {
    /// The rechecks that the merge of two partials depends on.
    pub fn with(mut self, other: &Self) -> Self {
        self.forget_confirmed();
        for outcome in other.0.iter().filter(|it| it.get() != Some(&true)) {
            if !self.0.iter().any(|known| Arc::ptr_eq(known, outcome)) {
                self.0.push(outcome.clone());
            }
        }
        self
    }

    pub fn forget_confirmed(&mut self) {
        self.0.retain(|outcome| outcome.get() != Some(&true));
    }

    /// Whether any recheck has ended without confirming the bytes, so that the partial must not be used again.
    pub fn has_failed(&self) -> bool {
        self.0.iter().any(|outcome| outcome.get() == Some(&false))
    }
}

/// Asks each server once for each of its rechecks, however many replies depend on that.
pub(crate) struct Rechecks {
    env: Arc<dyn Env>,
    transport: Arc<dyn Transport>,
    /// The rechecks that are being waited for. A recheck's id has a random series, so the ids of different servers
    /// differ.
    awaited: Arc<Mutex<BTreeMap<RecheckId, RecheckResult>>>,
}

impl Rechecks {
    pub fn new(env: Arc<dyn Env>, transport: Arc<dyn Transport>) -> Self {
        Self { env, transport, awaited: Arc::default() }
    }

    /// What a reply from `address` that named this recheck depends on. The server is asked for the result in the
    /// background.
    pub fn pending_rechecks(&self, address: &str, recheck: Option<RecheckId>) -> PendingRechecks {
        let Some(id) = recheck else { return PendingRechecks::default() };
        let outcome = match self.awaited.lock().entry(id) {
            Entry::Occupied(known) => return PendingRechecks(vec![known.get().clone()]),
            Entry::Vacant(new) => new.insert(RecheckResult::default()).clone(),
        };
        let (transport, awaited, address) = (self.transport.clone(), self.awaited.clone(), address.to_owned());
        self.env.start(async move {
            let is_intact = is_confirmed(&*transport, &address, id).await;
            metrics::counter!("baton_broker_unconfirmed_rechecks_total").increment((!is_intact).into());
            if let Some(outcome) = awaited.lock().remove(&id) {
                _ = outcome.set(is_intact);
            }
        });
        PendingRechecks(vec![outcome])
    }
}

async fn is_confirmed(transport: &dyn Transport, address: &str, id: RecheckId) -> bool {
    loop {
        match transport.call(address, AwaitRecheck(id), AwaitRecheck::LONGEST_WAIT + REPLY_TIMEOUT).await {
            Ok(Rechecked::NotYet) => {}
            Ok(Rechecked::Intact) => return true,
            Ok(Rechecked::Unconfirmed) | Err(_) => return false,
        }
    }
}

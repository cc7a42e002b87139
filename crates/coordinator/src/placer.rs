//! A term's [`Placement`], shared by the duties that put files on servers or take them off.

use crate::{placement::Placement, term::Term};
use baton_catalog::Role;
use baton_types::EnvExt;
use baton_wire::CallError;
use parking_lot::{Mutex, MutexGuard};
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};
use tokio::{sync::SetOnce, time::Instant};

/// The placement behind a lock, and the counter that orders requests to servers.
pub(crate) struct Placer {
    pub term: Arc<Term>,
    /// Unset until the catalog has been indexed. That takes a moment if it is large, and checkpoints do not wait for it.
    placement: SetOnce<Mutex<Placement>>,
    turns: AtomicU64,
}

impl Placer {
    pub fn new(term: Arc<Term>) -> Self {
        Self { term, placement: SetOnce::new(), turns: AtomicU64::new(0) }
    }

    /// Works out what each server holds.
    pub async fn index_catalog(&self) {
        let term = &self.term;
        let (pace, delay) = (term.config.pace, term.config.release_delay);
        let catalog = term.catalog();
        let now = Instant::now();
        let servers = term.members(Role::Server);
        let placement = term.env.compute(move || Placement::new(catalog, &servers, pace, delay, now)).await;
        _ = self.placement.set(Mutex::new(placement));
    }

    pub fn is_indexed(&self) -> bool {
        self.placement.initialized()
    }

    pub async fn until_indexed(&self) -> Result<(), CallError> {
        self.term.during(self.placement.wait()).await.map(drop)
    }

    /// Locks the placement and brings it up to date with the catalog. Panics unless the catalog has been indexed.
    pub fn placement(&self) -> MutexGuard<'_, Placement> {
        let mut placement = self.placement.get().expect("the catalog has been indexed").lock();
        placement.observe(self.term.catalog(), Instant::now());
        placement
    }

    /// Numbers the requests to hold and to release files, so that a server can tell which was decided last.
    /// A hold must take its number after its server is reserved, and a release under the same lock as it is decided.
    pub fn next_turn(&self) -> u64 {
        self.turns.fetch_add(1, Ordering::Relaxed)
    }
}

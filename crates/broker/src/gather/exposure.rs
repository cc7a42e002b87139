//! Keeps a piece from a third node for as long as it may be about to kill two. See [`crate::quarantine`].
//!
//! A node is *exposed* to a piece while it has a request for it, and stays so if it goes meanwhile. Once two are, a
//! further node is asked only if neither is working on the piece: they hang, are silent, or still wait for its file.
//! One that hangs or is silent could resume at any moment, so its request is *withdrawn* to make room. It is asked again
//! once it answers, by the same rule.

use super::round::Round;
use crate::{
    peers::{Peer, SILENCE_TIMEOUT},
    quarantine::Casualty,
};
use baton_types::{NodeId, QueryError, scan::Progress};
use baton_wire::CallError;
use futures::future::join_all;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::{Notify, SetOnce},
    time::sleep,
};

/// How many nodes one piece may cost.
const MOST_EXPOSED: usize = 2;
/// A node that is merely short of CPU answers pings sooner than this.
const STALLED_IF_SILENT_FOR: Duration = Duration::from_millis(300);

/// One request, and what has become of it.
pub(super) struct Exposure {
    pub node: NodeId,
    pub peer: Arc<Peer>,
    pub fate: Mutex<Fate>,
    /// Tells the request to end. Only the first time is heeded, or nodes that are merely slow could end each other's for ever.
    pub withdrawal: Notify,
    /// Set once its node is no longer expected to answer it, or is no better a source than deep storage.
    given_up: SetOnce<()>,
    /// The requests that were made for its pieces after it.
    later: Mutex<Vec<Arc<Exposure>>>,
}

impl Exposure {
    pub fn new(node: NodeId, peer: Arc<Peer>, earlier: Earlier) -> Arc<Self> {
        let (fate, withdrawal) = (Fate::Pending.into(), Notify::new());
        let exposure =
            Arc::new(Self { node, peer, fate, withdrawal, given_up: SetOnce::new(), later: Mutex::default() });
        earlier.iter().for_each(|it| it.later.lock().push(exposure.clone()));
        exposure
    }

    pub fn give_up(&self) {
        _ = self.given_up.set(());
    }

    pub fn is_given_up(&self) -> bool {
        self.given_up.initialized()
    }

    /// All other requests for its pieces, oldest first.
    pub fn others(&self, earlier: Earlier) -> Vec<Arc<Self>> {
        [earlier, &self.later.lock()].concat()
    }
}

/// What a node does with a request that it has not answered.
#[derive(Clone, Copy, PartialEq)]
enum Activity {
    MayBeWorking,
    /// It waits for a file or for its turn, or cannot tell.
    Waiting,
    /// It is silent, or its threads hang.
    Stalled,
}

#[derive(Clone, Copy)]
pub(super) enum Fate {
    Pending,
    /// The node seemed alive when it was asked, and then its connection broke.
    Gone(Casualty),
    /// The node replied, never got the request, or has had it withdrawn.
    Unharmed,
}

impl Fate {
    /// What this reply says of a node that seemed alive when it was asked.
    pub fn after<T>(reply: &Result<T, CallError>, casualty: Casualty) -> Self {
        if matches!(reply, Err(CallError::Unreachable(_))) { Self::Gone(casualty) } else { Self::Unharmed }
    }
}

/// The requests for the same pieces that came before an attempt, oldest first.
pub(super) type Earlier<'e> = &'e [Arc<Exposure>];

/// The nodes that still have one of these requests, and those that went with one. Each counts once, although it may
/// have been asked for a summary and then for the files below that.
fn exposed<'e>(earlier: Earlier<'e>) -> (Vec<&'e Arc<Exposure>>, Vec<Casualty>) {
    let (mut pending, mut gone) = (Vec::new(), Vec::<Casualty>::new());
    for exposure in earlier {
        match *exposure.fate.lock() {
            Fate::Pending => pending.push(exposure),
            Fate::Gone(casualty) => gone.push(casualty),
            Fate::Unharmed => {}
        }
    }
    let mut seen = BTreeSet::new();
    gone.retain(|casualty| seen.insert(casualty.node));
    pending.retain(|exposure| seen.insert(exposure.node));
    (pending, gone)
}

pub(super) fn is_any_exposed(earlier: Earlier) -> bool {
    earlier.iter().any(|it| !matches!(*it.fate.lock(), Fate::Unharmed))
}

impl Round<'_, '_> {
    /// Returns once no holder that has one of the `earlier` requests is expected to answer it. Any other source costs far more,
    /// and deep storage is what ingestion needs.
    pub async fn until_holders_have_failed(&self, earlier: Earlier<'_>) -> Result<(), QueryError> {
        if earlier.iter().all(|it| it.is_given_up()) {
            return Ok(());
        }
        // This is rare, so it is kept out of every request's future.
        Box::pin(async {
            for exposure in earlier {
                exposure.given_up.wait().await;
            }
            self.until_safe_to_repeat(|| earlier.to_vec()).await
        })
        .await
    }

    /// Returns when a further node may be asked for the pieces of these `requests`, which may become more meanwhile. If two
    /// have gone, it quarantines the scan instead.
    pub async fn until_safe_to_repeat(&self, requests: impl Fn() -> Vec<Arc<Exposure>>) -> Result<(), QueryError> {
        let mut not_working = BTreeMap::new();
        loop {
            let requests = requests();
            let (pending, gone) = exposed(&requests);
            if let Some(casualty) = gone.get(MOST_EXPOSED - 1) {
                return Err(self.reader.broker.quarantine.add(self.reader.table.id, self.reader.affinity, *casualty));
            }
            let excess = (pending.len() + gone.len() + 1).saturating_sub(MOST_EXPOSED);
            if excess == 0 || pending.iter().all(|it| not_working.contains_key(&it.node)) {
                let stalled = pending.iter().filter(|it| not_working.get(&it.node) == Some(&Activity::Stalled));
                for node in stalled.take(excess).map(|it| it.node) {
                    requests.iter().filter(|it| it.node == node).for_each(|it| it.withdrawal.notify_one());
                }
                return Ok(());
            }
            let activities = join_all(pending.iter().map(|it| self.activity(&it.peer))).await;
            if activities.contains(&Activity::MayBeWorking) {
                not_working.clear();
                sleep(pending.iter().map(|it| self.typical_delay(&it.peer)).fold(SILENCE_TIMEOUT, Duration::max)).await;
            } else {
                not_working = pending.iter().map(|it| it.node).zip(activities).collect();
            }
        }
    }

    async fn activity(&self, peer: &Arc<Peer>) -> Activity {
        let silent = async {
            while !self.reader.broker.peers.is_silent(peer, STALLED_IF_SILENT_FOR) {
                sleep(SILENCE_TIMEOUT / 2).await;
            }
        };
        tokio::select! {
            biased;
            () = silent => Activity::Stalled,
            reply = self.reader.progress(peer) => match reply {
                // The node may have died of the piece this moment. Soon its request breaks too, or it counts as silent.
                Some(Ok(Progress::Working) | Err(CallError::Unreachable(_))) => Activity::MayBeWorking,
                Some(Ok(Progress::Stuck)) => Activity::Stalled,
                _ => Activity::Waiting,
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_types::NodeId;
    use tokio::time::Instant;

    #[test]
    fn only_a_broken_connection_counts_as_a_node_that_has_gone() {
        let casualty = Casualty { node: NodeId(1), asked_at: Instant::now() };
        let after = |reply: Result<(), CallError>| Fate::after(&reply, casualty);
        assert!(matches!(after(Err(CallError::Unreachable("reset".into()))), Fate::Gone(_)));
        assert!(matches!(after(Err(CallError::Failed("disk".into()))), Fate::Unharmed));
        assert!(matches!(after(Ok(())), Fate::Unharmed));
    }
}

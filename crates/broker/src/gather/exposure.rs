//! Keeps a piece from a third node for as long as it may be about to kill two. See [`crate::quarantine`].
//!
//! A node is *exposed* to a piece while it has a request for it, and stays so if it goes meanwhile. Once two are, a
//! further node is asked only if neither is working on the piece: they hang, are silent, or still wait for its file.

use super::round::Round;
use crate::{
    peers::{Peer, SILENCE_TIMEOUT},
    quarantine::Casualty,
};
use baton_types::{NodeId, QueryError, scan::Progress};
use baton_wire::CallError;
use futures::future::join_all;
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::sleep;

/// How many nodes one piece may cost.
const MOST_EXPOSED: usize = 2;
/// A node that is merely short of CPU answers pings sooner than this.
const STALLED_IF_SILENT_FOR: Duration = Duration::from_millis(300);

/// One request, and what has become of it.
pub(super) struct Exposure {
    pub node: NodeId,
    pub peer: Arc<Peer>,
    pub fate: Mutex<Fate>,
}

#[derive(Clone, Copy)]
pub(super) enum Fate {
    Pending,
    /// The node seemed alive when it was asked, and then its connection broke.
    Gone(Casualty),
    /// The node replied, or never got the request.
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
fn exposed<'e>(earlier: Earlier<'e>) -> (Vec<&'e Arc<Peer>>, Vec<Casualty>) {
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
    (pending.into_iter().map(|exposure| &exposure.peer).collect(), gone)
}

pub(super) fn is_any_exposed(earlier: Earlier) -> bool {
    earlier.iter().any(|it| !matches!(*it.fate.lock(), Fate::Unharmed))
}

impl Round<'_, '_> {
    /// Returns when a further node may be asked. If two have gone, it quarantines the scan instead.
    pub async fn until_safe_to_repeat(&self, earlier: Earlier<'_>) -> Result<(), QueryError> {
        let mut are_stalled = false;
        loop {
            let (pending, gone) = exposed(earlier);
            if let Some(casualty) = gone.get(MOST_EXPOSED - 1) {
                return Err(self.reader.broker.quarantine.add(self.reader.table.id, self.reader.affinity, *casualty));
            }
            if are_stalled || pending.len() + gone.len() < MOST_EXPOSED {
                return Ok(());
            }
            are_stalled = !join_all(pending.into_iter().map(|peer| self.may_be_working(peer))).await.contains(&true);
            if !are_stalled {
                sleep(SILENCE_TIMEOUT).await;
            }
        }
    }

    async fn may_be_working(&self, peer: &Arc<Peer>) -> bool {
        let silent = async {
            while !self.reader.broker.peers.is_silent(peer, STALLED_IF_SILENT_FOR) {
                sleep(SILENCE_TIMEOUT / 2).await;
            }
        };
        tokio::select! {
            biased;
            () = silent => false,
            reply = self.reader.progress(peer) => match reply {
                Some(Ok(progress)) => progress == Progress::Working,
                // The node may have died of the piece this moment. Soon its request breaks too, or it counts as silent.
                Some(Err(error)) => matches!(error, CallError::Unreachable(_)),
                None => false,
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

//! Finds out whether this node can reach deep storage, also while it has no work that would show it.
//!
//! It asks for files that do not exist, so that no one bad file can make a node look cut off. It stays with a name until
//! that is answered, so a store of which only a segment is out of reach is found too, and is not forgotten in between.

use crate::{Ingester, RETRY_PAUSE};
use baton_storage::{Store, StoreError};
use baton_wire::Reach;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

const PAUSE: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(2);
const DOUBTFUL_AFTER: Duration = Duration::from_secs(1);
/// Over `PAUSE + DOUBTFUL_AFTER`: when it fails for everybody, no node is still fine by the time that one is cut off.
const CUT_OFF_AFTER: Duration = Duration::from_secs(3);
/// So many must be answered promptly after one that was not. When everybody's trouble ends, no node is still cut off by then.
const PROOFS: u8 = 5;

#[derive(Default)]
pub struct Probes {
    unanswered_since: Option<Instant>,
    answered_at: Option<Instant>,
    proofs_owed: u8,
}

impl Probes {
    fn answered(&mut self, now: Instant) {
        let was_prompt = self.unanswered_since.take().is_some_and(|since| now - since < DOUBTFUL_AFTER);
        self.proofs_owed = if was_prompt { self.proofs_owed.saturating_sub(1) } else { PROOFS };
        self.answered_at = Some(now);
    }

    /// Only a recent answer makes it fine, so a node that has just started or woken is not.
    pub fn reach(&self, now: Instant) -> Reach {
        if self.unanswered_since.is_some_and(|since| now - since >= CUT_OFF_AFTER) {
            Reach::CutOff
        } else if self.proofs_owed == 0 && self.answered_at.is_some_and(|at| now - at < PAUSE + DOUBTFUL_AFTER) {
            Reach::Fine
        } else {
            Reach::Doubtful
        }
    }
}

impl Ingester {
    pub(crate) fn is_cut_off(&self) -> bool {
        self.probes.lock().reach(Instant::now()) == Reach::CutOff
    }

    pub(crate) async fn probe(self: Arc<Self>, store: Arc<dyn Store>) {
        loop {
            let path = self.new_file().path();
            self.probes.lock().unanswered_since = Some(Instant::now());
            while !matches!(timeout(TIMEOUT, store.get(&path)).await, Ok(Err(StoreError::NotFound(_)))) {
                sleep(RETRY_PAUSE).await;
            }
            self.probes.lock().answered(Instant::now());
            sleep(PAUSE).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_fine_only_on_fresh_and_repeated_evidence() {
        let (mut probes, start) = (Probes::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        assert_eq!(probes.reach(at(0)), Reach::Doubtful);
        probes.unanswered_since = Some(at(0));
        probes.answered(at(0));
        assert_eq!([1, 9].map(|second| probes.reach(at(second))), [Reach::Fine, Reach::Doubtful], "it was paused");
        probes.unanswered_since = Some(at(9));
        assert_eq!([11, 12].map(|second| probes.reach(at(second))), [Reach::Doubtful, Reach::CutOff]);
        probes.answered(at(20));
        for second in 21..=25 {
            assert_eq!(probes.reach(at(second)), Reach::Doubtful);
            probes.unanswered_since = Some(at(second));
            probes.answered(at(second));
        }
        assert_eq!(probes.reach(at(25)), Reach::Fine);
    }
}

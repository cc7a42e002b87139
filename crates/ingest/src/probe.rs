//! Finds out whether this node can reach deep storage, also while it has no work that would show it.
//!
//! The probe asks for files that do not exist, so that no one bad file can make a node look cut off. It repeats a name
//! until that is answered. So it also finds a store that is out of reach only for some names, and does not forget that.

use crate::{config::RETRY_PAUSE, context::Context};
use baton_storage::{Store, StoreError};
use baton_wire::Reach;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

/// The pause between an answer and the next probe.
const PAUSE: Duration = Duration::from_secs(1);
/// The timeout of one request, after which the same name is asked for again.
const TIMEOUT: Duration = Duration::from_secs(2);
/// A probe that takes this long puts the node's reach in doubt.
const DOUBTFUL_AFTER: Duration = Duration::from_secs(1);
/// A probe that takes this long makes the node cut off. This is more than `PAUSE + DOUBTFUL_AFTER`, so that when deep
/// storage fails for everybody, no node is still fine by the time that the first is cut off.
const CUT_OFF_AFTER: Duration = Duration::from_secs(3);
/// After a slow probe, this many must be answered promptly before the node is fine. So when an outage for everybody
/// ends, no node is still cut off by the time that the first is fine.
const PROBES_TO_RECOVER: u8 = 5;

/// What the probes so far have shown.
#[derive(Default)]
struct Probes {
    unanswered_since: Option<Instant>,
    answered_at: Option<Instant>,
    probes_to_recover: u8,
}

impl Probes {
    fn answered(&mut self, now: Instant) {
        let was_prompt = self.unanswered_since.take().is_some_and(|since| now - since < DOUBTFUL_AFTER);
        self.probes_to_recover = if was_prompt { self.probes_to_recover.saturating_sub(1) } else { PROBES_TO_RECOVER };
        self.answered_at = Some(now);
    }

    /// The node is fine only after a recent answer, so one that has just started or been paused is not.
    fn reach(&self, now: Instant) -> Reach {
        if self.unanswered_since.is_some_and(|since| now - since >= CUT_OFF_AFTER) {
            Reach::CutOff
        } else if self.probes_to_recover == 0 && self.answered_at.is_some_and(|at| now - at < PAUSE + DOUBTFUL_AFTER) {
            Reach::Fine
        } else {
            Reach::Doubtful
        }
    }
}

/// Probes deep storage, and keeps the results.
#[derive(Default)]
pub struct Prober {
    probes: Mutex<Probes>,
}

impl Prober {
    pub fn reach(&self) -> Reach {
        self.probes.lock().reach(Instant::now())
    }

    pub fn is_cut_off(&self) -> bool {
        self.reach() == Reach::CutOff
    }

    /// Probes for as long as the node runs.
    pub async fn run(self: Arc<Self>, context: Arc<Context>, store: Arc<dyn Store>) {
        loop {
            let path = context.new_file().path();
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

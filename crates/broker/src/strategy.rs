//! How the rows of a scan are read: on trial, through a sieve, whole, or in partitions. It can cost time, never a right answer.

use baton_scan::sieve::Sizes;
use baton_types::scan::{Grouping, Scan, Sieve, Trial};
use std::sync::Arc;

/// After so many sieves in a row have proved nothing, all groups are made.
const MAX_SIEVES: u8 = 2;

/// How nodes are asked to group the rows of one scan.
#[derive(Clone)]
pub(crate) struct Strategy {
    /// The scan, with its sieve if it has one.
    pub scan: Arc<Scan>,
    /// Whether nodes are sent a [`Trial`], which lets one that finds very many groups reply with a sample of them.
    on_trial: bool,
    /// Set if the groups are partitioned.
    pub partitioned: Option<Grouping>,
    /// How many strategies have failed since the last result.
    failures: u8,
}

impl Strategy {
    /// The strategy that a scan starts with.
    pub fn first(scan: &Arc<Scan>) -> Self {
        Self { scan: scan.clone(), on_trial: true, partitioned: None, failures: 0 }
    }

    /// All groups are made, so the partials of several reads can be merged.
    pub fn whole(scan: &Arc<Scan>) -> Self {
        Self { on_trial: false, ..Self::first(scan) }
    }

    /// Whether nodes make all groups, and send them.
    pub fn is_whole(&self) -> bool {
        !self.on_trial && self.can_be_whole()
    }

    /// Whether a partial of all groups can stand among its replies.
    pub fn can_be_whole(&self) -> bool {
        self.scan.sieve.is_none() && self.partitioned.is_none()
    }

    pub fn partitioned(scan: &Arc<Scan>, grouping: Grouping) -> Self {
        Self { partitioned: Some(grouping), ..Self::whole(scan) }
    }

    /// The strategy to try after this one has failed to prove the result. `sieve` is what its replies suggest.
    pub fn next(&self, sieve: Option<Sieve>) -> Self {
        let sieve = sieve.filter(|_| self.failures < MAX_SIEVES);
        let outcome = match (&self.scan.sieve, &sieve) {
            (None, Some(_)) => "first",
            (Some(_), Some(_)) => "again",
            (_, None) => "none",
        };
        metrics::counter!("baton_broker_sieves_total", "chosen" => outcome).increment(1);
        Self {
            scan: Arc::new(Scan { sieve, ..Scan::clone(&self.scan) }),
            on_trial: false,
            partitioned: None,
            failures: self.failures + 1,
        }
    }

    pub fn succeeded(&mut self) {
        self.failures = 0;
    }

    /// The trial for one of `nodes` that reads this `share` of the rows, if the strategy is on trial.
    pub fn trial(&self, sizes: &Sizes, nodes: usize, share: f64) -> Option<Trial> {
        if self.on_trial { sizes.trial(&self.scan, nodes, share.min(1.0)) } else { None }
    }
}

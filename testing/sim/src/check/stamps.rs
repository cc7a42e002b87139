//! Holds what `dedupe` does in Kafka's partitions against docs/guides/deduplication.md.
//!
//! Unlike Baton, it knows when each record truly reached the log. A row may be dropped only for an original whose stamp is within the
//! window of its own. It must be dropped if it has also come in time. Only a copy that comes later may go either way.

use super::{Logged, Violation, repeats::TenantAndId};
use baton_types::{Millis, Partition};
use std::collections::BTreeMap;

const OWN_STAMPS: &str = "two records' own timestamps decide what is a repeat";
/// The simulation's producers take up to this long to deliver a record that they have stamped.
const DELIVERY: Millis = 3_000;

struct Original {
    partition: Partition,
    stamp: Millis,
    logged_at: Millis,
    /// Its place in [`Stamps::windows`].
    window: usize,
}

#[derive(Default)]
pub struct Stamps {
    /// Each `within` that the table has had.
    windows: Vec<Millis>,
    stored: BTreeMap<TenantAndId, Vec<Original>>,
    /// When the latest record that each partition has read was logged.
    read_up_to: BTreeMap<Partition, Millis>,
    violation: Option<Violation>,
}

/// What became of a row.
pub enum Fate {
    Stored { is_first: bool },
    Dropped { for_another_partition: bool },
}

impl Stamps {
    pub fn declare(&mut self, within: Option<Millis>) {
        match within {
            Some(within) => self.windows.push(within),
            None => self.stored.clear(),
        }
    }

    /// Checks that a row of the `record` was rightly dropped, or rightly not. During a rerouting all partitions' ids count.
    pub fn judge(
        &mut self,
        (partition, record): (Partition, &Logged),
        id: TenantAndId,
        is_rerouting: bool,
        is_dropped: bool,
    ) -> Fate {
        let (stamp, logged_at, window) = (record.timestamp, record.at.as_millis() as Millis, self.windows.len() - 1);
        // A record that a skip reads again comes after all that were read before that skip. Any other comes when it was logged.
        let came_at = self.read_up_to.entry(partition).or_default();
        *came_at = logged_at.max(*came_at);
        let stored = self.stored.entry(id).or_default();
        let counts = |it: &&Original| is_rerouting || it.partition == partition;
        let originals = stored.iter().filter(counts).filter(|it| (it.stamp - stamp).abs() <= self.windows[window]);
        let originals = Vec::from_iter(originals);
        // What a short window has forgotten stays forgotten when it is lengthened.
        let is_timely = |it: &&Original| {
            self.windows[it.window..].iter().all(|within| *came_at - it.logged_at <= within + DELIVERY)
        };
        let is_right = if is_dropped { !originals.is_empty() } else { !originals.iter().any(is_timely) };
        if !is_right && self.violation.is_none() {
            let copies = Vec::from_iter(stored.iter().map(|it| (it.partition, it.stamp, it.logged_at)));
            let what = format!(
                "{id:?} in partition {partition}, stamped {stamp} and logged at {logged_at}, is dropped: {is_dropped}; \
                 its stored copies: {copies:?}; within: {}",
                self.windows[window]
            );
            self.violation = Some(Violation { checker: OWN_STAMPS, what });
        }
        if is_dropped {
            return Fate::Dropped { for_another_partition: originals.iter().all(|it| it.partition != partition) };
        }
        let is_first = stored.iter().all(|it| it.partition != partition);
        stored.push(Original { partition, stamp, logged_at, window });
        Fate::Stored { is_first }
    }

    pub fn verdict(&self) -> Result<(), Violation> {
        self.violation.clone().map_or(Ok(()), Err)
    }
}

//! Admission control: under overload it refuses reads before any node has worked on them, new ones first and refreshes
//! last.
//!
//! Data nodes refuse the scans that they are behind with, but by then that node has estimated the scan and others have
//! begun it. So repeated refusals turn away the new reads of like size for a moment. Nodes also see neither the network
//! nor a read that waits for something else, so the broker counts the reads that have been under way for too long. Both
//! end as soon as their cause does, and the count refuses only the reads that would wait for the same nodes. See journal/overload.md.

use baton_types::{QueryError, scan::Priority};
use parking_lot::Mutex;
use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};
use tokio::time::{Instant, sleep};

/// A read of at most this many rows is *light*, and a larger one is *heavy*.
pub(crate) const LIGHT_ROWS: u64 = 30_000_000;
/// A read that has run for this long is *overdue*. It is longer than any failover, so the loss of a node refuses
/// nothing.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);
/// Further light reads are refused while this many are overdue.
const MAX_LIGHT_OVERDUE: usize = 128;
/// Further heavy reads are refused while this many are overdue.
const MAX_HEAVY_OVERDUE: usize = 64;
/// Heavy reads are also refused while this many light ones are overdue, so they are the first to be refused.
const LIGHT_OVERDUE_THAT_STOP_HEAVY: usize = 32;
/// One refusal by a node makes the broker shed at most this many further reads of that size.
const MAX_SHED_PER_REFUSAL: u32 = 32;
/// Reads are shed only within this time after the latest refusal.
const SHEDDING_PERIOD: Duration = Duration::from_millis(100);
/// The first refusal after this long without any sheds no reads. Each further one sheds about twice as many as the
/// last.
const SHEDDING_RESET_AFTER: Duration = Duration::from_millis(500);
/// See [`patience`]. A node's hiccup and a burst of openings are over by then.
const LEAST_PATIENCE: Duration = Duration::from_secs(3);
/// Reads are shed by size class. Each class has eight times the rows of the one before.
const SIZE_CLASSES: usize = u64::BITS.div_ceil(3) as usize;

/// Who has refused a query for overload, as `baton_broker_refusals_total` counts it.
#[derive(Clone, Copy)]
pub(crate) enum Refuser {
    Queries,
    Misses,
    TenantsReads,
    Lanes,
    Overdue,
    Shedding,
    Node,
}

impl Refuser {
    pub fn count(self) {
        let label = match self {
            Self::Queries => "queries",
            Self::Misses => "misses",
            Self::TenantsReads => "tenants_reads",
            Self::Lanes => "lanes",
            Self::Overdue => "overdue",
            Self::Shedding => "shedding",
            Self::Node => "node",
        };
        metrics::counter!("baton_broker_refusals_total", "by" => label).increment(1);
    }
}

/// For how long a read may wait for the nodes to have room, before it is refused. That leaves most of its time for the work, and a
/// client who gives up sooner than the default timeout still gets its 429.
pub(crate) fn patience(query: &crate::QueryOptions) -> Duration {
    (query.timeout / 8).max(LEAST_PATIENCE)
}

/// Decides which reads are sent to the nodes at all.
#[derive(Default)]
pub(crate) struct AdmissionControl {
    /// The number of overdue reads for each [`rank`]: light ones, then heavy ones.
    overdue: [[AtomicUsize; 2]; RANKS],
    shedding: [Mutex<Shedding>; SIZE_CLASSES],
    pub repeats: crate::gather::RepeatBudget,
    pub in_stages: std::sync::Arc<crate::stages::Places>,
}

/// The state of load shedding for the new reads of one size class.
#[derive(Default)]
struct Shedding {
    refused_at: Option<Instant>,
    /// How much the latest refusal added to `left`.
    added: u32,
    /// How many more reads are to be shed.
    left: u32,
}

impl Shedding {
    fn is_within(&self, length: Duration) -> bool {
        self.refused_at.is_some_and(|at| at.elapsed() < length)
    }

    /// Records that a node has refused a read.
    fn extend(&mut self) {
        self.added =
            if self.is_within(SHEDDING_RESET_AFTER) { MAX_SHED_PER_REFUSAL.min(2 * self.added + 1) } else { 0 };
        self.left = self.added.saturating_add(if self.is_within(SHEDDING_PERIOD) { self.left } else { 0 });
        self.refused_at = Some(Instant::now());
    }

    fn should_shed(&mut self) -> bool {
        let should_shed = self.left > 0 && self.is_within(SHEDDING_PERIOD);
        if should_shed {
            self.left -= 1;
        }
        should_shed
    }
}

pub(crate) const RANKS: usize = 4;

/// Orders priorities, most urgent first. A read is never refused because reads of a later rank are overdue.
pub(crate) fn rank(priority: Priority) -> usize {
    match priority {
        Priority::Refresh => 0,
        Priority::Dashboard => 1,
        Priority::Foreseen => 2,
        Priority::New | Priority::Continued => 3,
    }
}

/// A read's [`rank`], and whether it is heavy.
pub(crate) fn class(priority: Priority, rows: u64) -> (usize, bool) {
    (rank(priority), rows > LIGHT_ROWS)
}

/// Takes a read out of the count of overdue ones when it ends or is cancelled.
struct OverdueGuard<'a>(&'a AtomicUsize);

impl Drop for OverdueGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl AdmissionControl {
    /// Whether some read could be refused because of overdue light ones.
    pub fn has_many_overdue(&self) -> bool {
        self.overdue.iter().map(|it| it[0].load(Relaxed)).sum::<usize>() >= LIGHT_OVERDUE_THAT_STOP_HEAVY
    }

    /// Runs `read`, or refuses it at once. If it `avoids_slow_nodes`, overdue light reads do not count against it.
    pub async fn admit<T>(
        &self,
        priority: Priority,
        (rows, avoids_slow_nodes): (u64, bool),
        read: impl Future<Output = Result<T, QueryError>>,
    ) -> Result<T, QueryError> {
        let (rank, heavy) = class(priority, rows);
        let shedding = &self.shedding[rows.max(1).ilog2() as usize / 3];
        let is_shed = priority == Priority::New && shedding.lock().should_shed();
        if is_shed || (priority != Priority::Continued && self.is_behind(rank, heavy, avoids_slow_nodes)) {
            if is_shed { Refuser::Shedding } else { Refuser::Overdue }.count();
            return Err(QueryError::Overloaded("the cluster is behind with the queries that it has; try again".into()));
        }
        let mut read = std::pin::pin!(read);
        let outcome = tokio::select! {
            biased;
            done = &mut read => done,
            () = sleep(OVERDUE_AFTER) => {
                let count = &self.overdue[rank][usize::from(heavy)];
                count.fetch_add(1, Relaxed);
                let _until_done = OverdueGuard(count);
                read.await
            }
        };
        if matches!(outcome, Err(QueryError::Overloaded(_))) {
            Refuser::Node.count();
            if priority == Priority::New {
                shedding.lock().extend();
            }
        }
        outcome
    }

    /// Whether too many reads of this rank or an earlier one are overdue. Heavy reads never get a light one refused.
    fn is_behind(&self, rank: usize, heavy: bool, avoids_slow_nodes: bool) -> bool {
        let overdue = |weight: usize| self.overdue[..=rank].iter().map(|it| it[weight].load(Relaxed)).sum::<usize>();
        let light = if avoids_slow_nodes { 0 } else { overdue(0) };
        if heavy {
            light >= LIGHT_OVERDUE_THAT_STOP_HEAVY || overdue(1) >= MAX_HEAVY_OVERDUE
        } else {
            light >= MAX_LIGHT_OVERDUE
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Priority::*;
    use futures::future::{join_all, pending};
    use tokio::time::timeout;

    const LIGHT: u64 = 1_000;
    const HEAVY: u64 = LIGHT_ROWS + 1;

    /// A light and a heavy refresh, a light foreseen read, a light and a heavy new one, and a further pass.
    async fn admitted(admission: &AdmissionControl) -> String {
        let reads =
            [(Refresh, LIGHT), (Refresh, HEAVY), (Foreseen, LIGHT), (New, LIGHT), (New, HEAVY), (Continued, HEAVY)];
        let outcomes =
            join_all(reads.map(|(priority, rows)| admission.admit(priority, (rows, false), async { Ok(()) }))).await;
        outcomes.iter().map(|it| if it.is_ok() { '+' } else { '-' }).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn heavy_reads_go_first_refreshes_last_and_all_is_admitted_again_at_once() {
        let admission = AdmissionControl::default();
        for (priority, rows, count, expected) in [
            (New, HEAVY, 500, "++++-+"),
            (New, LIGHT, 40, "++++-+"),
            (New, LIGHT, 500, "+++--+"),
            (Foreseen, LIGHT, 500, "++---+"),
            (Refresh, HEAVY, 500, "+-++-+"),
            (Refresh, LIGHT, 200, "-----+"),
        ] {
            let stuck = join_all((0..count).map(|_| admission.admit::<()>(priority, (rows, false), pending())));
            let probe = async {
                sleep(2 * OVERDUE_AFTER).await;
                admitted(&admission).await
            };
            assert_eq!(tokio::join!(timeout(3 * OVERDUE_AFTER, stuck), probe).1, expected);
            assert_eq!(admitted(&admission).await, "++++++");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_dashboard_is_refused_only_because_of_dashboards() {
        let admission = AdmissionControl::default();
        for (priority, is_admitted) in [(New, true), (Foreseen, true), (Dashboard, false)] {
            let stuck = join_all((0..500).map(|_| admission.admit::<()>(priority, (LIGHT, false), pending())));
            let probe = async {
                sleep(2 * OVERDUE_AFTER).await;
                admission.admit(Dashboard, (HEAVY, false), async { Ok(()) }).await.is_ok()
            };
            assert_eq!(tokio::join!(timeout(3 * OVERDUE_AFTER, stuck), probe).1, is_admitted, "{priority:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn repeated_refusals_by_nodes_pause_only_new_reads_of_their_size() {
        let admission = AdmissionControl::default();
        let refuse =
            |rows| admission.admit::<()>(New, (rows, false), async { Err(QueryError::Overloaded(String::new())) });
        for (rows, paused) in [(HEAVY, "++++-+"), (LIGHT, "+++-++"), (HEAVY, "++++-+")] {
            for expected in [0, 1, 3, 7, 15, 31, 32, 32] {
                _ = refuse(rows).await;
                for _ in 0..expected {
                    assert_eq!(admitted(&admission).await, paused);
                }
                assert_eq!(admitted(&admission).await, "++++++");
            }
            _ = refuse(rows).await;
            sleep(SHEDDING_PERIOD).await;
            assert_eq!(admitted(&admission).await, "++++++");
            sleep(SHEDDING_RESET_AFTER).await;
        }
    }
}

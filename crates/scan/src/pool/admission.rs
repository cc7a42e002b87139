//! Admission control: refuses at once the scans that would wait too long, so that overload does not outlast its cause.
//!
//! Estimates alone cannot say how long a scan would wait, because the cores are shared with other classes and other
//! processes. So a class that stays behind may hold only as much work as it has lately finished within its target
//! latency. Both amounts are counted in estimated cost, so the error of the estimates cancels out.

use super::class::{CHEAP, Class, WorkKind};
use crate::ScanError;
use baton_types::scan::Priority;
use parking_lot::Mutex;
use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

/// The most estimated work, for each thread, that a class of cheap scans ever holds.
const CHEAP_WAIT: Duration = Duration::from_millis(250);
/// The same limit for every other class.
const EXPENSIVE_WAIT: Duration = Duration::from_secs(2);
/// With fewer scans than this, a class is slow because they are long, and not because they queue.
const FEWEST_QUEUED_SCANS: usize = 8;
/// A class may always hold the work that one in this many threads would do within the class's target latency.
const LEAST_SHARE: u32 = 16;
/// Scans are refused for being behind only once their class has been behind for this long, with no break of as long, or
/// once it has [`BURST`] scans. A cold start or a failover stays well below both.
const GRACE: Duration = Duration::from_millis(1_500);
/// With this many scans under way, a class that is behind gets no grace period.
const BURST: usize = 128;

/// The scans of one class that are under way.
#[derive(Default)]
struct ClassBacklog {
    /// Each scan's time of arrival and serial number, oldest first.
    scans: BTreeSet<(Instant, u64)>,
    /// How many scans have been admitted so far. It gives them their serial numbers.
    admitted: u64,
    /// The estimated cost of all of `scans`.
    cost: Duration,
    /// The cost of the scans that have ended, and when that was last updated. It decays exponentially, so that at a
    /// steady rate it equals the work that ends within one target latency.
    done: Option<(Instant, Duration)>,
    /// When the class was first and last found to be behind, in the latest such period.
    behind: Option<(Instant, Instant)>,
}

/// One admitted scan's entry in the backlog of its class.
struct Ticket {
    class: Class,
    key: (Instant, u64),
    cost: Duration,
}

impl ClassBacklog {
    fn done(&self, target_latency: Duration, now: Instant) -> Duration {
        let faded =
            |(at, done): (Instant, Duration)| done.mul_f64((-(now - at).div_duration_f64(target_latency)).exp());
        self.done.map_or(Duration::ZERO, faded)
    }

    fn is_behind(&self, target_latency: Duration, threads: u32, now: Instant) -> bool {
        self.scans.len() >= FEWEST_QUEUED_SCANS
            && self.scans.first().is_some_and(|(oldest, _)| now > *oldest + target_latency / 2)
            && self.cost > self.done(target_latency, now).max(target_latency * threads / LEAST_SHARE)
    }

    fn stays_behind(&mut self, target_latency: Duration, threads: u32, now: Instant) -> bool {
        if !self.is_behind(target_latency, threads, now) {
            return false;
        }
        let since = self.behind.filter(|(_, last)| now - *last < GRACE).map_or(now, |(since, _)| since);
        self.behind = Some((since, now));
        now - since >= GRACE || self.scans.len() >= BURST
    }

    /// Admits a scan, or returns `None` if the class has too much work already.
    fn enter(&mut self, kind: WorkKind, cost: Duration, threads: u32, now: Instant) -> Option<Ticket> {
        let class = Class::of(kind, cost);
        let most = if class.policy().most_cost > CHEAP { EXPENSIVE_WAIT } else { CHEAP_WAIT };
        let is_behind =
            kind.priority != Priority::Continued && self.stays_behind(class.policy().target_latency, threads, now);
        if is_behind || self.cost > most * threads {
            return None;
        }
        self.admitted += 1;
        self.scans.insert((now, self.admitted));
        self.cost += cost;
        Some(Ticket { class, key: (now, self.admitted), cost })
    }

    /// Removes a scan. Only one that has ended counts as work done, since a cancelled scan says nothing about
    /// throughput.
    fn leave(&mut self, ticket: &Ticket, has_ended: bool, now: Instant) {
        self.scans.remove(&ticket.key);
        self.cost -= ticket.cost;
        if has_ended {
            self.done = Some((now, self.done(ticket.class.policy().target_latency, now) + ticket.cost));
        }
    }
}

/// The admitted scans of every class.
#[derive(Default)]
pub(super) struct Backlog([Mutex<ClassBacklog>; Class::COUNT]);

/// A guard for an admitted scan, which counts in the backlog until the guard is dropped.
pub(super) struct Admitted<'a> {
    backlog: &'a Mutex<ClassBacklog>,
    ticket: Ticket,
    has_ended: bool,
}

impl Backlog {
    pub fn admit(&self, kind: impl Into<WorkKind>, cost: Duration, threads: usize) -> Result<Admitted<'_>, ScanError> {
        let kind = kind.into();
        let backlog = &self.0[Class::of(kind, cost).0];
        let ticket = backlog.lock().enter(kind, cost, threads as u32, Instant::now());
        let refusal = || ScanError::Overloaded("a node is behind with scans of this size; try again".into());
        Ok(Admitted { backlog, ticket: ticket.ok_or_else(refusal)?, has_ended: false })
    }
}

impl Admitted<'_> {
    /// Keeps the scan in the backlog until `end` is ready, and then counts it as work done.
    pub async fn until<T>(mut self, end: impl Future<Output = T>) -> T {
        let outcome = end.await;
        self.has_ended = true;
        outcome
    }
}

impl Drop for Admitted<'_> {
    fn drop(&mut self) {
        self.backlog.lock().leave(&self.ticket, self.has_ended, Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Priority::*;
    use std::collections::VecDeque;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_full_class_refuses_no_other() {
        let backlog = Backlog::default();
        for (full, room) in [(CHEAP, 63), (100 * MS, 41), (60_000 * MS, 1)] {
            let admitted: Vec<_> = std::iter::from_fn(|| backlog.admit(New, full, 2).ok()).collect();
            assert_eq!(admitted.len(), room);
            for (priority, cost) in [(Refresh, CHEAP), (Refresh, 100 * MS), (New, 20 * MS), (New, 1_000 * MS)] {
                assert!(backlog.admit(priority, cost, 2).is_ok());
            }
            drop(admitted);
            assert!(backlog.admit(New, full, 2).is_ok());
        }
    }

    #[test]
    fn a_dashboard_of_any_cost_is_admitted_when_all_others_are_refused() {
        let (backlog, costs) = (Backlog::default(), [1, 8, 32, 256, 2_000, 16_000, 60_000].map(|cost| cost * MS));
        let fill = |priority, cost| Vec::from_iter(std::iter::from_fn(|| backlog.admit(priority, cost, 2).ok()));
        let _admitted = costs.map(|cost| [fill(New, cost), fill(Foreseen, cost)]);
        for cost in costs {
            assert!(backlog.admit(Dashboard, cost, 2).is_ok() && backlog.admit(Refresh, cost, 2).is_ok(), "{cost:?}");
        }
    }

    /// Scans of 100 ms arrive evenly, so many in each second, and 50 a second are served. For each second: how many
    /// were refused, how many ended, and the longest that one of those took.
    fn flood(rates: &[u32], priority: Priority) -> Vec<(u32, u32, Duration)> {
        let (start, mut backlog, mut queue) = (Instant::now(), ClassBacklog::default(), VecDeque::new());
        let second = |(second, rate): (u32, &u32)| {
            let (mut refused, mut ended, mut longest) = (0, 0, Duration::ZERO);
            for milli in 0..1_000 {
                let now = start + (second * 1_000 + milli) * MS;
                if (milli + 1) * rate / 1_000 > milli * rate / 1_000 {
                    // By the estimates alone, 64 threads would have room for 25 s of these.
                    match backlog.enter(priority.into(), 100 * MS, 64, now) {
                        Some(ticket) => queue.push_back(ticket),
                        None => refused += 1,
                    }
                }
                if let Some(ticket) = queue.pop_front_if(|_| milli % 20 == 0) {
                    backlog.leave(&ticket, true, now);
                    (ended, longest) = (ended + 1, longest.max(now - ticket.key.0));
                }
            }
            (refused, ended, longest)
        };
        (0..).zip(rates).map(second).collect()
    }

    #[test]
    fn a_class_holds_what_it_really_gets_through_and_recovers_at_once() {
        for rate in [60, 100, 250] {
            let seconds = flood(&[[45; 10], [rate; 10], [25; 10]].concat(), New);
            assert!(seconds[..10].iter().chain(&seconds[21..]).all(|(refused, ..)| *refused == 0), "{seconds:?}");
            assert!(seconds[11..20].iter().all(|(_, ended, took)| *ended == 50 && *took < 3_000 * MS), "{seconds:?}");
            assert!(seconds[19].0 > 0 && seconds[19].2 < 1_100 * MS, "{seconds:?}");
        }
    }

    #[test]
    fn a_burst_refuses_nothing() {
        for priority in [Refresh, Foreseen, New] {
            assert!(flood(&[120, 20, 20, 20], priority).iter().all(|(refused, ..)| *refused == 0), "{priority:?}");
            let backlog = Backlog::default();
            let admitted: Vec<_> = (0..400).map(|_| backlog.admit(priority, 20 * MS, 4)).collect();
            assert!(admitted.iter().all(Result::is_ok));
        }
    }

    #[test]
    fn a_query_that_has_begun_may_go_on() {
        assert!(flood(&[100; 10], Continued).iter().all(|(refused, ..)| *refused == 0));
    }
}

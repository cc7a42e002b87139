//! Sorts scans into classes. Each is admitted and queued apart, so a flood in one neither refuses nor starves another.

use baton_types::scan::Priority::{self, Dashboard, Foreseen, Refresh};
use std::time::Duration;

/// Work that costs more than this, by estimate or so far, is expensive.
pub(super) const CHEAP: Duration = ms(8);

/// A group of classes with threads of its own. Tiers differ in the niceness of their threads, since only the kernel can
/// make one process's scans yield to another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Tier {
    Refresh,
    Cheap,
    Expensive,
    /// For scans with a function that may overrun, such as a regular expression. One step of those can keep its thread
    /// for hundreds of milliseconds however few the rows are, so no other scan may depend on that thread. The same goes for
    /// a scan whose pages cannot be fetched ahead, and which so waits for the disk.
    Overrunning,
}

impl Tier {
    /// Every tier, with the name and niceness of its threads. Cheap scans run at the priority of seals and jobs, and
    /// expensive scans below it. Seals and jobs are few, and if they starve, every query has more raw rows to read.
    pub const ALL: [(Self, &str, i32); 4] = [
        (Self::Refresh, "scan-refresh", 0),
        (Self::Cheap, "scan-cheap", 5),
        (Self::Expensive, "scan-expensive", 12),
        (Self::Overrunning, "scan-overrun", 12),
    ];
}

/// What decides the class of some work, besides its cost.
#[derive(Clone, Copy, Debug)]
pub(super) struct WorkKind {
    pub priority: Priority,
    /// See [`Tier::Overrunning`].
    pub may_overrun: bool,
    /// See [`super::Limits::nodes`].
    pub nodes: u32,
}

impl From<Priority> for WorkKind {
    fn from(priority: Priority) -> Self {
        Self { priority, may_overrun: false, nodes: 1 }
    }
}

/// Which scans belong to a class, and how the class is scheduled.
pub(super) struct ClassPolicy {
    only_for: Option<Priority>,
    pub most_cost: Duration,
    pub tier: Tier,
    /// The class's share of its tier's threads, relative to the other classes that have work.
    pub weight: u32,
    /// The target latency. Under overload, scans are admitted as long as they can be expected to end within it.
    pub target_latency: Duration,
}

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

const fn policy(
    only_for: Option<Priority>,
    most_cost: Duration,
    tier: Tier,
    weight: u32,
    target_latency: Duration,
) -> ClassPolicy {
    ClassPolicy { only_for, most_cost, tier, weight, target_latency }
}

/// The weight of a protected class. It is at least twice the weights of a tier's unprotected classes together, so that
/// those get at most a third of the tier.
const PROTECTED_WEIGHT: u32 = 16;

/// All classes. A scan belongs to the first that fits it. A protected scan never shares a class with unprotected ones,
/// whatever it costs.
const CLASSES: [ClassPolicy; 20] = [
    policy(Some(Refresh), ms(32), Tier::Refresh, 1, ms(1_000)),
    policy(Some(Refresh), ms(2_000), Tier::Expensive, PROTECTED_WEIGHT, ms(1_000)),
    policy(Some(Refresh), Duration::MAX, Tier::Expensive, 2, ms(2_000)),
    policy(Some(Dashboard), ms(32), Tier::Cheap, PROTECTED_WEIGHT, ms(1_000)),
    policy(Some(Dashboard), ms(2_000), Tier::Expensive, PROTECTED_WEIGHT, ms(2_000)),
    policy(Some(Dashboard), Duration::MAX, Tier::Expensive, 2, ms(2_000)),
    policy(Some(Foreseen), ms(32), Tier::Cheap, 2, ms(1_000)),
    policy(Some(Foreseen), ms(2_000), Tier::Expensive, 2, ms(1_000)),
    // The first, short part of every new scan, which estimates its cost, runs in this class too. So a refusal is
    // prompt.
    policy(None, ms(1), Tier::Cheap, 2, ms(250)),
    policy(None, CHEAP, Tier::Cheap, 1, ms(500)),
    policy(None, ms(32), Tier::Expensive, 2, ms(500)),
    policy(None, ms(256), Tier::Expensive, 1, ms(1_000)),
    policy(None, ms(2_000), Tier::Expensive, 1, ms(2_000)),
    policy(None, ms(16_000), Tier::Expensive, 1, ms(2_000)),
    policy(None, Duration::MAX, Tier::Expensive, 1, ms(2_000)),
    // Scans that may overrun are only ever in these.
    policy(Some(Refresh), Duration::MAX, Tier::Overrunning, PROTECTED_WEIGHT, ms(1_000)),
    policy(Some(Dashboard), Duration::MAX, Tier::Overrunning, PROTECTED_WEIGHT, ms(2_000)),
    policy(None, ms(32), Tier::Overrunning, 2, ms(500)),
    policy(None, ms(2_000), Tier::Overrunning, 1, ms(2_000)),
    policy(None, Duration::MAX, Tier::Overrunning, 1, ms(2_000)),
];

/// A class of scans, as a position in [`CLASSES`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Class(pub usize);

impl Class {
    pub const COUNT: usize = CLASSES.len();

    pub fn of(kind: impl Into<WorkKind>, cost: Duration) -> Self {
        let WorkKind { priority, may_overrun, nodes } = kind.into();
        // A costly query must not pass for a cheap one because many nodes share it.
        let cost = if priority.is_protected() { cost } else { cost.saturating_mul(nodes) };
        let fits = |it: &ClassPolicy| {
            cost <= it.most_cost
                && it.only_for.is_none_or(|only| only == priority)
                && may_overrun == (it.tier == Tier::Overrunning)
        };
        Self(CLASSES.iter().position(fits).expect("each kind has a class for any cost"))
    }

    pub fn policy(self) -> &'static ClassPolicy {
        &CLASSES[self.0]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_has_the_class_of_its_whole_query_unless_it_is_protected() {
        let tier = |priority, nodes| Class::of(WorkKind { priority, may_overrun: false, nodes }, ms(2)).policy().tier;
        let of_one_and_many = |priority| [tier(priority, 1), tier(priority, 32)];
        for priority in [Priority::New, Priority::Continued, Foreseen] {
            assert_eq!(of_one_and_many(priority), [Tier::Cheap, Tier::Expensive]);
        }
        assert_eq!(of_one_and_many(Dashboard), [Tier::Cheap; 2]);
        assert_eq!(of_one_and_many(Refresh), [Tier::Refresh; 2]);
    }
}

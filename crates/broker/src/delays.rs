//! How long requests wait at the typical data node just now. It tells one slow node from a cluster that is slow as a whole,
//! where asking again only adds to the load. See journal/overload-and-sick-nodes.md.
//!
//! Only replies count, so a node that is dead or hangs changes nothing. Nor do slow nodes, unless they are the majority.

use crate::overload::RANKS;
use baton_catalog::Role;
use baton_types::NodeId;
use parking_lot::Mutex;
use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};
use tokio::time::Instant;

/// A figure is made from the replies of at least this time, and from at least so many.
pub(crate) const PERIOD: Duration = Duration::from_millis(100);
const FEWEST_REPLIES: usize = 8;
/// Further replies within one period would not change the medians.
const MOST_REPLIES: usize = 1_024;
/// Replies and figures are forgotten after this long, so a quiet cluster counts as prompt.
const MEMORY: Duration = Duration::from_secs(1);
/// No reply counts as later than this, which bounds the patience that follows from it. A refusal for overload counts as this late.
pub(crate) const LONGEST_DELAY: Duration = Duration::from_millis(500);

/// Requests that wait in the same queues of a node.
#[derive(Clone, Copy)]
pub(crate) enum Traffic {
    Pings,
    /// Light scans of this [`crate::overload::rank`].
    Scans(usize),
}

#[derive(Default)]
struct Period {
    replies: Vec<(NodeId, Duration)>,
    /// When the first came.
    since: Option<Instant>,
}

#[derive(Default)]
struct Series {
    period: Mutex<Period>,
    /// The last figure, and until when it holds, in microseconds. They are read for every piece that is routed.
    typical: AtomicU64,
    holds_until: AtomicU64,
}

pub(crate) struct Delays {
    started: Instant,
    /// For servers, and for ingesters.
    series: [[Series; RANKS + 1]; 2],
}

impl Default for Delays {
    fn default() -> Self {
        Self { started: Instant::now(), series: Default::default() }
    }
}

impl Delays {
    fn series(&self, role: Role, traffic: Traffic) -> Option<&Series> {
        let of_role = [Role::Server, Role::Ingester].iter().position(|it| *it == role)?;
        Some(&self.series[of_role][if let Traffic::Scans(rank) = traffic { rank } else { RANKS }])
    }

    /// Notes a reply that has taken `delay` more than its work and its way need.
    pub fn note(&self, (node, role): (NodeId, Role), traffic: Traffic, delay: Duration) {
        let (Some(series), now) = (self.series(role, traffic), Instant::now()) else { return };
        let Period { replies, since } = &mut *series.period.lock();
        if since.take_if(|since| now - *since > MEMORY).is_some() {
            replies.clear();
        }
        if replies.len() < MOST_REPLIES {
            replies.push((node, delay.min(LONGEST_DELAY)));
        }
        if now - *since.get_or_insert(now) >= PERIOD && replies.len() >= FEWEST_REPLIES {
            series.typical.store(median_of_medians(replies).as_micros() as u64, Relaxed);
            series.holds_until.store((now + MEMORY - self.started).as_micros() as u64, Relaxed);
            replies.clear();
            *since = None;
        }
    }

    /// The median delay at the median node of this role. Zero if too few have replied lately.
    pub fn typical(&self, role: Role, traffic: Traffic, now: Instant) -> Duration {
        let holds = |series: &&Series| (now - self.started).as_micros() < series.holds_until.load(Relaxed).into();
        Duration::from_micros(self.series(role, traffic).filter(holds).map_or(0, |series| series.typical.load(Relaxed)))
    }

    pub fn of_scans(&self, rank: usize, now: Instant) -> Duration {
        self.of(Traffic::Scans(rank), now)
    }

    /// The typical delay at servers or at ingesters, whichever is longer.
    pub fn of(&self, traffic: Traffic, now: Instant) -> Duration {
        let of = |role| self.typical(role, traffic, now);
        of(Role::Server).max(of(Role::Ingester))
    }
}

/// Of two nodes, the prompter one counts.
fn median_of_medians(replies: &mut [(NodeId, Duration)]) -> Duration {
    replies.sort_unstable();
    let mut medians: Vec<_> = replies.chunk_by(|a, b| a.0 == b.0).map(|own| own[(own.len() - 1) / 2].1).collect();
    medians.sort_unstable();
    medians[(medians.len() - 1) / 2]
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::sleep;

    #[tokio::test(start_paused = true)]
    async fn only_a_slow_majority_counts_and_only_for_a_moment() {
        let delays = Delays::default();
        for (nodes, slow, expected) in [(2, 1, 1), (3, 1, 1), (3, 2, 200), (120, 60, 1), (120, 61, 200)] {
            for node in (0..nodes).cycle().take(1_200) {
                let delay = Duration::from_millis(if node < slow { 200 } else { 1 });
                delays.note((NodeId(node), Role::Server), Traffic::Scans(1), delay);
                if node == nodes - 1 {
                    sleep(PERIOD / 2).await;
                }
            }
            let now = Instant::now();
            assert_eq!([0, 1].map(|rank| delays.of_scans(rank, now).as_millis()), [0, expected], "{slow} of {nodes}");
            sleep(2 * MEMORY).await;
            assert_eq!(delays.of_scans(1, Instant::now()), Duration::ZERO);
        }
    }
}

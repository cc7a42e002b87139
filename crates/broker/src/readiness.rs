//! Keeps clients away from a broker that has been paused or cut off, until it can answer them as quickly as the others.
//!
//! Such a broker is *behind*: its catalog and connections are as old as its absence. It answers rightly all
//! the same, so this decides only what `/ready` says. It *stands back* only while another broker can take its clients, so
//! trouble that all of them share leaves them all ready. See journal/returns.md.
//!
//! A broker also counts as behind for as long as the leader finds it far worse than the others (see `vitals`).

use crate::Broker;
use baton_catalog::Role;
use baton_types::Format;
use baton_wire::{IsServing, TransportExt};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A broker is behind once it has not run, or has not been able to pin a version, for this long.
const ABSENT_AFTER: Duration = Duration::from_secs(2);
/// Within this time of its return, a broker has asked the logs where they end.
const SETTLING_TIME: Duration = Duration::from_millis(1_500);
/// A broker that does not say within this time whether it serves is taken not to.
const ASK_TIMEOUT: Duration = Duration::from_millis(500);
/// The pause between two such questions. It is shorter than a load balancer's between two of its own.
const ASK_PAUSE: Duration = Duration::from_millis(50);

pub(crate) struct Readiness(Mutex<State>);

struct State {
    /// When the process was last seen to run.
    ran_at: Instant,
    is_behind: bool,
    /// While it is behind: whether another broker serves, as far as is known.
    is_replaced: bool,
    is_leaving: bool,
}

impl State {
    /// After a pause, `/ready` may be asked before any task has noticed it.
    fn was_paused(&self) -> bool {
        self.ran_at.elapsed() >= ABSENT_AFTER
    }
}

impl Readiness {
    pub fn new() -> Self {
        Self(Mutex::new(State { ran_at: Instant::now(), is_behind: false, is_replaced: false, is_leaving: false }))
    }

    /// Whether another broker may stand back for this one.
    pub fn can_replace(&self) -> bool {
        let state = self.0.lock();
        !(state.is_behind || state.was_paused() || state.is_leaving)
    }

    pub fn stands_back(&self, broker: &impl Subject) -> bool {
        let state = self.0.lock();
        (state.is_behind && state.is_replaced || state.was_paused()) && broker.has_other_brokers()
    }

    /// Waits for the next check, and returns whether the broker has been absent since the last.
    async fn check(&self, broker: &impl Subject) -> bool {
        sleep(CHECK_INTERVAL).await;
        let mut state = self.0.lock();
        let is_absent = state.was_paused() || broker.is_cut_off();
        // Its clients have gone elsewhere during a pause, so it stands back even before it has asked where.
        state.is_replaced |= state.was_paused();
        (state.ran_at, state.is_behind) = (Instant::now(), state.is_behind || is_absent);
        is_absent
    }

    async fn keep_checking(&self, broker: &impl Subject) {
        loop {
            while !self.check(broker).await {}
            tracing::info!(
                "this broker has been paused, cut off or starved, and leaves its clients to others if it can"
            );
            metrics::gauge!("baton_broker_behind").set(1);
            let keep_asking = async {
                loop {
                    let asked_at = Instant::now();
                    let is_replaced = broker.is_another_serving().await;
                    // A question that has spanned a pause has timed out through no fault of the others.
                    if asked_at.elapsed() < ABSENT_AFTER {
                        self.0.lock().is_replaced = is_replaced;
                    }
                    sleep(ASK_PAUSE).await;
                }
            };
            tokio::select! {
                biased;
                () = self.catch_up(broker) => {}
                () = keep_asking => {}
            }
            let mut state = self.0.lock();
            (state.is_behind, state.is_replaced) = (false, false);
            metrics::gauge!("baton_broker_behind").set(0);
        }
    }

    async fn catch_up(&self, broker: &impl Subject) {
        let mut back_at = Instant::now();
        loop {
            // A broker that goes on answering needs what it knows of slow nodes.
            if self.stands_back(broker) {
                broker.reconnect();
            }
            if self.check(broker).await {
                back_at = Instant::now();
            }
            if back_at.elapsed() >= SETTLING_TIME {
                return tracing::info!("this broker has caught up");
            }
        }
    }
}

/// What readiness depends on. It is a broker, except in tests.
pub(crate) trait Subject {
    fn has_other_brokers(&self) -> bool;
    fn is_another_serving(&self) -> impl Future<Output = bool> + Send;
    fn is_cut_off(&self) -> bool;
    fn reconnect(&self);
}

impl Broker {
    /// Whether the catalog has ever been restored.
    pub fn has_taken_over(&self) -> bool {
        self.replica.has_taken_over()
    }

    /// Notes that `/ready` fails from now on, because the node is about to stop.
    pub fn note_leaving(&self) {
        self.readiness.0.lock().is_leaving = true;
    }

    pub(crate) fn is_leaving(&self) -> bool {
        self.readiness.0.lock().is_leaving
    }

    /// Their addresses. Brokers of an earlier release cannot say whether they serve, so they do not count.
    fn other_brokers(&self) -> Vec<String> {
        let catalog = self.newest();
        let others = catalog.nodes.values().filter(|node| node.role == Role::Broker && node.name != self.name);
        others.filter(|_| catalog.format >= Format::V0_4).map(|node| node.address.clone()).collect()
    }
}

impl Subject for Broker {
    fn has_other_brokers(&self) -> bool {
        !self.other_brokers().is_empty()
    }

    async fn is_another_serving(&self) -> bool {
        let addresses = self.other_brokers();
        let mut replies = FuturesUnordered::new();
        for address in &addresses {
            replies.push(self.transport.call(address, IsServing, ASK_TIMEOUT));
        }
        while let Some(reply) = replies.next().await {
            if reply == Ok(true) {
                return true;
            }
        }
        false
    }

    fn is_cut_off(&self) -> bool {
        self.pins.under_way_since().is_some_and(|since| since.elapsed() >= ABSENT_AFTER)
            || self.holders.waiting_time() >= ABSENT_AFTER
            || self.leader.recent_welcome().is_some_and(|welcome| welcome.is_sick)
    }

    fn reconnect(&self) {
        self.peers.start_afresh(&self.newest());
    }
}

pub(crate) async fn keep_checking(broker: Arc<Broker>) {
    broker.readiness.keep_checking(&*broker).await;
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use tokio::time::advance;

    #[derive(Default)]
    struct Fake {
        is_alone: AtomicBool,
        is_another_serving: AtomicBool,
        is_cut_off: AtomicBool,
    }

    impl Subject for Fake {
        fn has_other_brokers(&self) -> bool {
            !self.is_alone.load(Relaxed)
        }
        async fn is_another_serving(&self) -> bool {
            sleep(Duration::from_millis(2)).await;
            self.is_another_serving.load(Relaxed)
        }
        fn is_cut_off(&self) -> bool {
            self.is_cut_off.load(Relaxed)
        }
        fn reconnect(&self) {}
    }

    struct Rig(Arc<(Readiness, Fake)>);

    impl Rig {
        async fn start(fake: Fake) -> Self {
            let shared = Arc::new((Readiness::new(), fake));
            let own = shared.clone();
            tokio::spawn(async move { own.0.keep_checking(&own.1).await });
            sleep(Duration::from_secs(1)).await;
            Self(shared)
        }

        fn fake(&self) -> &Fake {
            &self.0.1
        }

        /// For how many of the next so many milliseconds the broker stands back.
        async fn unready_of(&self, millis: u64) -> u64 {
            let mut unready = 0;
            for _ in 0..millis {
                unready += u64::from(self.0.0.stands_back(self.fake()));
                sleep(Duration::from_millis(1)).await;
            }
            unready
        }
    }

    #[tokio::test(start_paused = true)]
    async fn after_a_pause_it_stands_back_from_the_first_moment_until_it_has_settled() {
        let rig = Rig::start(Fake { is_another_serving: true.into(), ..Fake::default() }).await;
        assert_eq!(rig.unready_of(5_000).await, 0);
        advance(Duration::from_secs(20)).await;
        assert_eq!(rig.unready_of(1_500).await, 1_500);
        assert!(rig.unready_of(20_000).await <= 251);
    }

    #[tokio::test(start_paused = true)]
    async fn it_stands_back_only_while_another_broker_serves() {
        let rig = Rig::start(Fake { is_cut_off: true.into(), ..Fake::default() }).await;
        assert_eq!(rig.unready_of(30_000).await, 0, "nobody can pin a version, or nobody can be reached");
        assert!(!rig.0.0.can_replace());

        rig.fake().is_cut_off.store(false, Relaxed);
        rig.fake().is_another_serving.store(true, Relaxed);
        assert!(rig.unready_of(1_000).await >= 945);
        rig.fake().is_another_serving.store(false, Relaxed);
        assert!(rig.unready_of(20_000).await <= 55);

        advance(Duration::from_secs(20)).await;
        assert!(rig.unready_of(20_000).await <= 5, "all were paused together");
        rig.fake().is_alone.store(true, Relaxed);
        advance(Duration::from_secs(20)).await;
        assert_eq!(rig.unready_of(20_000).await, 0);
    }
}

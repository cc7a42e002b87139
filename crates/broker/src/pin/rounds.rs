//! The one task that brings the broker's version up to date for the queries that wait. In each round, a poll and a read of
//! the head race, and the cheaper of the two has a start. Which of them wins matters only for time and cost.

use super::{
    HEDGE_AFTER, PinConfig,
    poll::{PollError, others, poll},
};
use crate::Broker;
use baton_catalog::Node;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout, timeout_at},
};

/// A poll of more nodes than this costs more CPU time than a read from etcd.
const MAX_NODES_POLLED_FIRST: usize = 8;
/// After a round that the read has won, it has the start for this long. A silent node then delays few rounds.
const READ_FIRST_FOR: Duration = Duration::from_secs(1);
/// The pause before a poll or a read that has failed is made again.
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// So many queries make a round cheap enough for each, so they wait for no more.
const FULL_ROUND: usize = 16;
/// So many rounds may follow each other at once. Queries linger only while rounds keep coming faster than one a linger.
const BURST_ROUNDS: u32 = 64;

/// The rounds of one broker.
pub(crate) struct PinRounds {
    pub(super) config: PinConfig,
    pub(super) node: Node,
    pub started_at: Instant,
    state: Mutex<State>,
    /// Notified for a round's first query, and for the one that fills it.
    wanted: Notify,
    /// How many rounds have ended.
    ended: watch::Sender<u64>,
}

#[derive(Default)]
struct State {
    begun: u64,
    /// How many callers wait for a round that has not begun.
    waiting: usize,
    under_way_since: Option<Instant>,
    /// When the last round or direct read that has succeeded began.
    current_at: Option<Instant>,
    /// Why the last poll of the round under way failed, if it did.
    poll_failure: Option<PollError>,
}

impl PinRounds {
    pub fn new(config: PinConfig, node: Node) -> Self {
        Self {
            config,
            node,
            started_at: Instant::now(),
            state: Mutex::default(),
            wanted: Notify::new(),
            ended: watch::Sender::new(0),
        }
    }

    /// Waits for the end of a round that begins after this call. That may take for ever, so the caller sets a deadline.
    pub async fn next(&self) {
        let round = {
            let mut state = self.state.lock();
            state.waiting += 1;
            if state.waiting == 1 || state.waiting == FULL_ROUND {
                self.wanted.notify_one();
            }
            state.begun + 1
        };
        _ = self.ended.subscribe().wait_for(|ended| *ended >= round).await;
    }

    pub fn under_way_since(&self) -> Option<Instant> {
        self.state.lock().under_way_since
    }

    /// The last moment as of which the broker's version is known to have been current.
    pub(super) fn last_current_at(&self) -> Option<Instant> {
        self.state.lock().current_at
    }

    /// Notes a read of the head outside the rounds, which `began` then.
    pub(super) fn note_current(&self, began: Instant) {
        let mut state = self.state.lock();
        state.current_at = state.current_at.max(Some(began));
    }

    pub(super) fn poll_failure(&self) -> Option<PollError> {
        self.state.lock().poll_failure.clone()
    }

    fn waiting(&self) -> usize {
        self.state.lock().waiting
    }

    async fn until_waiting(&self, callers: usize) {
        while self.waiting() < callers {
            self.wanted.notified().await;
        }
    }

    fn begin(&self) {
        let mut state = self.state.lock();
        (state.begun, state.waiting, state.under_way_since) = (state.begun + 1, 0, Some(Instant::now()));
    }

    fn end(&self) {
        let mut state = self.state.lock();
        (state.current_at, state.poll_failure) = (state.under_way_since.take().max(state.current_at), None);
        drop(state);
        self.ended.send_modify(|ended| *ended += 1);
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Poll,
    Sequence,
}

/// Runs rounds for as long as the broker lives.
pub async fn keep_running(broker: Arc<Broker>) {
    let (rounds, PinConfig { is_sequence_remote, linger, .. }) = (&broker.pins, broker.pins.config);
    let won = ["poll", "sequence"].map(|by| metrics::counter!("baton_broker_pin_rounds_total", "source" => by));
    // `paid_until` is when the rounds so far would have ended at one a linger.
    let (mut read_first_until, mut paid_until) = (Instant::now(), Instant::now());
    loop {
        rounds.until_waiting(1).await;
        let now = Instant::now();
        let debt = paid_until.saturating_duration_since(now + linger * BURST_ROUNDS);
        if !debt.is_zero() {
            _ = timeout_at(now + debt, rounds.until_waiting(FULL_ROUND)).await;
        }
        let now = Instant::now();
        // A client that sends one query after another has nobody to wait for.
        let has_waited_alone = debt >= linger / 2 && rounds.waiting() == 1;
        paid_until = if has_waited_alone { now } else { paid_until.clamp(now, now + linger * BURST_ROUNDS) + linger };

        let is_poll_cheaper =
            is_sequence_remote && others(&broker.newest(), &broker.name).count() <= MAX_NODES_POLLED_FIRST;
        let first = if is_poll_cheaper && now >= read_first_until { Source::Poll } else { Source::Sequence };
        rounds.begin();
        let winner = race(&broker, first).await;
        rounds.end();
        won[winner as usize].increment(1);
        if winner != first {
            read_first_until = if winner == Source::Sequence { Instant::now() + READ_FIRST_FOR } else { now };
        }
    }
}

/// Tries `first`, and the other source too once that has failed or is slow, until one succeeds.
async fn race(broker: &Broker, first: Source) -> Source {
    let has_failed = Notify::new();
    let keep_trying = async |source| {
        while !attempt(broker, source).await {
            has_failed.notify_one();
            sleep(RETRY_PAUSE).await;
        }
        source
    };
    let second = async {
        _ = timeout(HEDGE_AFTER, has_failed.notified()).await;
        keep_trying(if first == Source::Poll { Source::Sequence } else { Source::Poll }).await
    };
    tokio::select! {
        biased;
        winner = keep_trying(first) => winner,
        winner = second => winner,
    }
}

async fn attempt(broker: &Broker, source: Source) -> bool {
    match source {
        Source::Sequence => broker.replica.head().await.is_ok(),
        Source::Poll => poll(broker).await.map_err(|error| broker.pins.state.lock().poll_failure = Some(error)).is_ok(),
    }
}

//! The one task that brings the broker's version up to date for the queries that wait. In each round, a poll and a read of
//! the head race, and the cheaper of the two has a start. Which of them wins matters only for time and cost.
//!
//! With a quorum, rounds are cheap enough to overlap, so a query need not wait for the round under way before its own.

use super::{
    HEDGE_AFTER, PinConfig,
    poll::{PollError, Unanswered, poll},
};
use crate::Broker;
use baton_catalog::Node;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio::{
    sync::Notify,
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
/// A poll of a quorum costs about this many times less than one of all nodes or a read, so queries linger so much less for it.
const QUORUM_LINGER_DIVISOR: u32 = 3;
/// At most so many rounds of a quorum are under way. In an outage, each of them keeps trying.
const MAX_OVERLAPPING_ROUNDS: usize = 8;

/// The rounds of one broker.
pub(crate) struct PinRounds {
    pub(super) config: PinConfig,
    pub(super) node: Node,
    pub started_at: Instant,
    state: Mutex<State>,
    /// Notified for a round's first query, and for the one that fills it.
    wanted: Notify,
    /// Notified when a round ends. A `watch` would wake its waiters in a random order, and the simulation would not repeat.
    has_ended: Notify,
    /// Held while a poll copies a version whole.
    pub(super) copying: tokio::sync::Mutex<()>,
    /// How long it takes until a query's version is certain.
    pub(super) seconds: metrics::Histogram,
    pub(super) missed_guesses: metrics::Counter,
}

#[derive(Default)]
struct State {
    begun: u64,
    /// The last round that has ended. That ends all before it too.
    ended: u64,
    /// How many callers wait for a round that has not begun.
    waiting: usize,
    /// When the rounds began that are under way, up to the round `begun`.
    under_way: VecDeque<Instant>,
    /// Until when the read has the start, since it has lately won.
    read_first_until: Option<Instant>,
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
            has_ended: Notify::new(),
            copying: Default::default(),
            seconds: metrics::histogram!("baton_broker_pin_seconds"),
            missed_guesses: metrics::counter!("baton_broker_pin_missed_guesses_total"),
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
        self.until_ended(round).await;
    }

    async fn until_ended(&self, round: u64) {
        loop {
            let has_ended = self.has_ended.notified();
            if self.state.lock().ended >= round {
                return;
            }
            has_ended.await;
        }
    }

    pub fn under_way_since(&self) -> Option<Instant> {
        self.state.lock().under_way.front().copied()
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

    /// Returns the new round's number.
    fn begin(&self) -> u64 {
        let mut state = self.state.lock();
        (state.begun, state.waiting) = (state.begun + 1, 0);
        state.under_way.push_back(Instant::now());
        state.begun
    }

    fn end(&self, round: u64) {
        let mut state = self.state.lock();
        let ended = state.under_way.len().saturating_sub((state.begun - round) as usize);
        let began = state.under_way.drain(..ended).next_back();
        (state.current_at, state.poll_failure) = (began.max(state.current_at), None);
        state.ended = state.ended.max(round);
        drop(state);
        self.has_ended.notify_waiters();
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Poll,
    Sequence,
}

/// Runs rounds for as long as the broker lives.
pub async fn keep_running(broker: Arc<Broker>) {
    let won = ["poll", "sequence"].map(|by| metrics::counter!("baton_broker_pin_rounds_total", "source" => by));
    let mut under_way = FuturesUnordered::new();
    let mut pace = Pace { paid_until: Instant::now(), waited_alone: Duration::ZERO };
    loop {
        let mut is_due = std::pin::pin!(until_due(&broker, &mut pace));
        loop {
            tokio::select! {
                biased;
                Some(()) = under_way.next() => {}
                () = &mut is_due => break,
            }
        }
        under_way.push(run_round(&broker, broker.pins.begin(), &won));
    }
}

fn polls_quorum(broker: &Broker) -> bool {
    !broker.newest().quorum(broker.replica.owner()).polls_everybody()
}

struct Pace {
    /// When the rounds so far would have ended at one a linger.
    paid_until: Instant,
    /// For how long the latest rounds have lingered without a second query.
    waited_alone: Duration,
}

/// Waits until the next round is to begin.
async fn until_due(broker: &Broker, Pace { paid_until, waited_alone }: &mut Pace) {
    let rounds = &broker.pins;
    rounds.until_waiting(1).await;
    let (overlapping, linger) = match polls_quorum(broker) {
        true => (MAX_OVERLAPPING_ROUNDS, rounds.config.linger / QUORUM_LINGER_DIVISOR),
        false => (1, rounds.config.linger),
    };
    let begun = rounds.state.lock().begun;
    rounds.until_ended((begun + 1).saturating_sub(overlapping as u64)).await;
    let now = Instant::now();
    let debt = paid_until.saturating_duration_since(now + linger * BURST_ROUNDS);
    if !debt.is_zero() {
        _ = timeout_at(now + debt, rounds.until_waiting(FULL_ROUND)).await;
    }
    let now = Instant::now();
    // A client that sends one query after another has nobody to wait for.
    *waited_alone = if rounds.waiting() == 1 && !debt.is_zero() { *waited_alone + debt } else { Duration::ZERO };
    let has_waited_alone = *waited_alone >= rounds.config.linger / 2;
    *paid_until = if has_waited_alone { now } else { (*paid_until).clamp(now, now + linger * BURST_ROUNDS) + linger };
}

async fn run_round(broker: &Broker, round: u64, won: &[metrics::Counter; 2]) {
    let (rounds, has_quorum) = (&broker.pins, polls_quorum(broker));
    let is_poll_cheaper = rounds.config.is_sequence_remote
        && (has_quorum || broker.newest().replicas().count() <= MAX_NODES_POLLED_FIRST + 1);
    let has_read_won = rounds.state.lock().read_first_until.is_some_and(|until| Instant::now() < until);
    let (first, start) = match (is_poll_cheaper, has_read_won) {
        (true, false) => (Source::Poll, HEDGE_AFTER),
        // One hiccup of the quorum must not slow the rounds of a whole second.
        (true, true) if has_quorum => (Source::Sequence, Duration::ZERO),
        _ => (Source::Sequence, HEDGE_AFTER),
    };
    let (winner, unanswered) = tokio::select! {
        biased;
        outcome = race(broker, first, start) => outcome,
        () = rounds.until_ended(round) => return,
    };
    rounds.end(round);
    won[winner as usize].increment(1);
    if winner != first {
        rounds.state.lock().read_first_until = (winner == Source::Sequence).then(|| Instant::now() + READ_FIRST_FOR);
    }
    // To drop a request would cost a message too, and its reply tells who holds the version.
    unanswered.count().await;
}

/// Tries `first`, and the other source too once that has failed or has had its `start`, until one succeeds.
async fn race(broker: &Broker, first: Source, start: Duration) -> (Source, Unanswered<'_>) {
    let has_failed = Notify::new();
    let keep_trying = async |source| loop {
        if let Some(unanswered) = attempt(broker, source).await {
            return (source, unanswered);
        }
        has_failed.notify_one();
        sleep(RETRY_PAUSE).await;
    };
    let second = async {
        if !start.is_zero() {
            _ = timeout(start, has_failed.notified()).await;
        }
        keep_trying(if first == Source::Poll { Source::Sequence } else { Source::Poll }).await
    };
    tokio::select! {
        biased;
        outcome = keep_trying(first) => outcome,
        outcome = second => outcome,
    }
}

async fn attempt(broker: &Broker, source: Source) -> Option<Unanswered<'_>> {
    match source {
        Source::Sequence => broker.replica.head().await.ok().map(|_| Unanswered::new()),
        Source::Poll => poll(broker).await.map_err(|error| broker.pins.state.lock().poll_failure = Some(error)).ok(),
    }
}

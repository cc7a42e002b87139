//! Paces the reads from deep storage that queries wait for. See journal/paged-reads.md.
//!
//! A query makes hundreds of them and waits for the last, so one that is late is sent again. They are bounded by their bytes,
//! and the bound shrinks while the store asks to slow down, or ingestion's writes wait for it.

use crate::timeout::with_timeout;
use baton_storage::StoreError;
use baton_types::{Budget, Env, Reservation};
use bytes::Bytes;
use futures::future::{Either, select};
use metrics::counter;
use parking_lot::Mutex;
use std::{pin::pin, time::Duration};
use tokio::time::{Instant, sleep};

/// At 50 ms each, so many bytes in flight fill a link of 20 Gbit/s.
const BYTES_AT_ONCE: u64 = 128 << 20;
/// A request counts as at least this large, which bounds the connections. A smaller one takes no less time.
const LEAST_REQUEST_BYTES: u64 = 256 << 10;
/// After so many halvings, only one request is in flight.
const MOST_HALVINGS: u32 = (BYTES_AT_ONCE / LEAST_REQUEST_BYTES).ilog2();
/// Refusals within this time of one another count as one.
const HALVING_INTERVAL: Duration = Duration::from_millis(100);
/// The bound doubles again after each such time without a refusal.
const DOUBLING_INTERVAL: Duration = Duration::from_secs(1);
/// A request that was refused is sent again after a random part of this.
const MOST_PAUSE: Duration = Duration::from_millis(400);
/// A store that has refused every read for this long is down.
const OUTAGE: Duration = Duration::from_secs(8);
/// The share of requests that are slow enough to be sent again.
const HEDGED_SHARE: f64 = 0.1;
/// That time is learnt slowly, so a budget holds the hedges back when the store is suddenly slow for all: each takes the credit of so
/// many requests, and so many can be saved up.
const REQUESTS_PER_HEDGE: u32 = 7;
const MOST_SAVED_HEDGES: u32 = 32;
/// Each request moves the estimate of that time by at most this share of it.
const LEARNING_RATE: f64 = 0.1;
/// The least time after which a request is sent again, and the time before anything is known.
const LEAST_HEDGE_DELAY: Duration = Duration::from_millis(25);
const FIRST_HEDGE_DELAY: Duration = Duration::from_millis(100);

struct State {
    /// For small requests, and for others.
    hedge_delays: [Duration; 2],
    /// How often the bound had been halved at the last refusal, and when that was.
    halved: Option<(u32, Instant)>,
    last_success: Option<Instant>,
    hedge_credit: u32,
    /// See [`baton_wire::Welcome::store_pressure`].
    pressure: u32,
}

impl State {
    fn halvings(&self) -> u32 {
        self.halved.map_or(0, |(halvings, at)| {
            halvings.saturating_sub(at.elapsed().div_duration_f64(DOUBLING_INTERVAL) as u32)
        })
    }

    /// Takes the credit for a hedge, if one may be sent.
    fn spend_hedge(&mut self) -> bool {
        let left = self.hedge_credit.checked_sub(REQUESTS_PER_HEDGE).filter(|_| self.halvings() + self.pressure == 0);
        left.inspect(|left| self.hedge_credit = *left).is_some()
    }

    fn note_refusal(&mut self) {
        if self.halved.is_none_or(|(_, at)| at.elapsed() >= HALVING_INTERVAL) {
            self.halved = Some(((self.halvings() + 1).min(MOST_HALVINGS), Instant::now()));
        }
    }

    /// The delay settles where [`HEDGED_SHARE`] of the requests take longer.
    fn note_success(&mut self, size: usize, took: Duration) {
        let delay = &mut self.hedge_delays[size];
        let step = if took > *delay { 1.0 - HEDGED_SHARE } else { -HEDGED_SHARE };
        *delay = delay.mul_f64(1.0 + LEARNING_RATE * step).max(LEAST_HEDGE_DELAY);
        self.last_success = Some(Instant::now());
        self.hedge_credit = (self.hedge_credit + 1).min(MOST_SAVED_HEDGES * REQUESTS_PER_HEDGE);
    }
}

/// The reads of all queries of one node.
pub(crate) struct QueryReads {
    /// Requests queue here, so that each weighs what the bound of its own moment says.
    turn: tokio::sync::Mutex<()>,
    in_flight: Budget,
    state: Mutex<State>,
}

impl QueryReads {
    pub fn new() -> Self {
        let state = State {
            hedge_delays: [FIRST_HEDGE_DELAY; 2],
            halved: None,
            last_success: None,
            hedge_credit: MOST_SAVED_HEDGES * REQUESTS_PER_HEDGE,
            pressure: 0,
        };
        Self { turn: tokio::sync::Mutex::default(), in_flight: Budget::new(BYTES_AT_ONCE), state: state.into() }
    }

    pub fn set_pressure(&self, pressure: u32) {
        self.state.lock().pressure = pressure;
    }

    pub fn pressure(&self) -> u32 {
        self.state.lock().pressure
    }

    /// Reads so many `bytes` by calling `request`, perhaps several times. Dropping the future ends them all.
    pub async fn read<F>(&self, env: &dyn Env, bytes: u64, request: impl Fn() -> F) -> Result<Bytes, StoreError>
    where
        F: Future<Output = Result<Bytes, StoreError>>,
    {
        let began = Instant::now();
        loop {
            let _room = self.room_for(bytes).await;
            let refusal = match with_timeout(bytes, self.hedged(bytes, &request)).await {
                Err(refusal @ StoreError::SlowDown(_)) => refusal,
                outcome => return outcome,
            };
            counter!("baton_deep_slow_downs_total").increment(1);
            {
                let mut state = self.state.lock();
                state.note_refusal();
                if state.last_success.map_or(began, |at| at.max(began)).elapsed() >= OUTAGE {
                    return Err(refusal);
                }
            }
            sleep(MOST_PAUSE.mul_f64(env.random() as f64 / u64::MAX as f64)).await;
        }
    }

    async fn room_for(&self, bytes: u64) -> Reservation {
        let _turn = self.turn.lock().await;
        let halvings = {
            let state = self.state.lock();
            (state.halvings() + state.pressure).min(MOST_HALVINGS)
        };
        let weight = bytes.max(LEAST_REQUEST_BYTES) << halvings;
        self.in_flight.reserve(weight.min(BYTES_AT_ONCE)).await
    }

    /// Sends the request, and again if it is late, unless the store is overloaded or the budget is used up.
    async fn hedged<F>(&self, bytes: u64, request: &impl Fn() -> F) -> Result<Bytes, StoreError>
    where
        F: Future<Output = Result<Bytes, StoreError>>,
    {
        let (size, began) = (usize::from(bytes > LEAST_REQUEST_BYTES), Instant::now());
        let delay = self.state.lock().hedge_delays[size];
        let hedge = async {
            sleep(delay).await;
            if !self.state.lock().spend_hedge() {
                std::future::pending::<()>().await;
            }
            counter!("baton_deep_hedged_requests_total").increment(1);
            request().await
        };
        let outcome = match select(pin!(request()), pin!(hedge)).await {
            Either::Right((Err(_), first)) => first.await,
            Either::Left((outcome, _)) | Either::Right((outcome, _)) => outcome,
        };
        outcome.inspect(|_| self.state.lock().note_success(size, began.elapsed()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_types::SystemEnv;
    use futures::future::join_all;
    use std::cell::Cell;

    const MS: Duration = Duration::from_millis(1);

    #[tokio::test(start_paused = true)]
    async fn a_stalled_request_costs_about_one_more_round_trip_and_few_others_are_repeated() {
        let (reads, sent) = (QueryReads::new(), Cell::new(0));
        let request = || async {
            sent.set(sent.get() + 1);
            sleep(if sent.get() % 97 == 0 { 2_000 } else { 20 + sent.get() * 7 % 40 } * MS).await;
            Ok(Bytes::new())
        };
        for _ in 0..1_000 {
            let began = Instant::now();
            reads.read(&SystemEnv, 1, request).await.unwrap();
            assert!(began.elapsed() <= 160 * MS, "{:?}", began.elapsed());
        }
        assert!(sent.get() < 1_150, "{} requests", sent.get());
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_suddenly_slow_for_all_gets_few_hedges_and_under_pressure_none() {
        for (pressure, most_hedges, most_at_once) in [(0, 32, 512 + 32), (3, 0, 64)] {
            let (reads, sent, now, most) = (QueryReads::new(), Cell::new(0), Cell::new(0), Cell::new(0));
            reads.set_pressure(pressure);
            let request = || async {
                sent.set(sent.get() + 1);
                now.set(now.get() + 1);
                most.set(most.get().max(now.get()));
                sleep(2_000 * MS).await;
                now.set(now.get() - 1);
                Ok(Bytes::new())
            };
            join_all((0..512).map(|_| reads.read(&SystemEnv, 1, request))).await;
            assert!(sent.get() <= 512 + most_hedges && most.get() == most_at_once, "{sent:?}, {most:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn requests_in_flight_are_bounded_by_their_bytes() {
        for (bytes, expected) in [(1, 512), (2 << 20, 64)] {
            let (reads, now, most) = (QueryReads::new(), Cell::new(0), Cell::new(0));
            let request = || async {
                now.set(now.get() + 1);
                most.set(most.get().max(now.get()));
                sleep(10 * MS).await;
                now.set(now.get() - 1);
                Ok(Bytes::new())
            };
            join_all((0..2_000).map(|_| reads.read(&SystemEnv, bytes, request))).await;
            assert_eq!(most.get(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_asks_to_slow_down_is_asked_less_and_only_one_that_refuses_all_fails() {
        for per_second in [60, 0] {
            let (reads, began, served, refused) = (QueryReads::new(), Instant::now(), Cell::new(0), Cell::new(0));
            let request = || async {
                sleep(20 * MS).await;
                let passes = f64::from(served.get()) < began.elapsed().as_secs_f64() * f64::from(per_second);
                let count = if passes { &served } else { &refused };
                count.set(count.get() + 1);
                if passes { Ok(Bytes::new()) } else { Err(StoreError::SlowDown("slow down".into())) }
            };
            let count = if per_second == 0 { 10 } else { 900 };
            let outcomes = join_all((0..count).map(|_| reads.read(&SystemEnv, 1, request))).await;
            assert!(outcomes.iter().all(|outcome| outcome.is_ok() == (per_second > 0)));
            assert!(began.elapsed() < Duration::from_secs(20), "{:?}", began.elapsed());
            assert!(refused.get() < 2_000, "{} refusals", refused.get());
        }
    }
}

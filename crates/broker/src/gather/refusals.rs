//! What a read does when a node is too full to take its request: it waits, and asks again. See journal/overload-and-sick-nodes.md.
//!
//! A read that asks a hundred nodes meets a full one long before the cluster is full, and failing it would waste all other
//! replies. Repeats are earned by answers, so in a real overload they soon end, and refusals reach the clients at once.

use super::round::{Round, rows};
use crate::{
    overload::{LIGHT_ROWS, patience},
    route::SubRequest,
};
use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};
use tokio::time::Instant;

/// One request's repeats are earned by so many answered requests, and those of so many requests can be saved up.
const ANSWERS_PER_REPEAT: u32 = 5;
const MOST_SAVED_REPEATS: u32 = 2_000;
/// The pause before a repeat is between this and as long as the request has been trying, so it grows.
const LEAST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct RepeatBudget(AtomicU32);

impl RepeatBudget {
    pub(super) fn earn(&self) {
        if self.0.load(Relaxed) < ANSWERS_PER_REPEAT * MOST_SAVED_REPEATS {
            self.0.fetch_add(1, Relaxed);
        }
    }

    fn spend(&self) -> bool {
        self.0.fetch_update(Relaxed, Relaxed, |credit| credit.checked_sub(ANSWERS_PER_REPEAT)).is_ok()
    }
}

impl Round<'_, '_> {
    /// How long to pause before a request that a node has refused is sent again. `None` if the refusal is final. It has been tried
    /// `since` then, and only its first refusal is charged to the budget.
    pub(super) fn pause_after_refusal(
        &self,

        sub_requests: &[SubRequest],
        (since, is_first): (Instant, bool),
    ) -> Option<Duration> {
        let (broker, options, tried_for) = (self.reader.broker, &self.reader.options, since.elapsed());
        // Long queries and probes repeat by themselves.
        let may_wait = !options.is_long && !options.is_probe && tried_for < patience(options).min(options.timeout / 3);
        let is_light = rows(sub_requests) <= LIGHT_ROWS;
        (may_wait && is_light && (!is_first || broker.admission.repeats.spend())).then(|| {
            metrics::counter!("baton_broker_repeated_refusals_total").increment(1);
            LEAST_PAUSE + tried_for.min(LONGEST_PAUSE) * (broker.env.random() % 101) as u32 / 100
        })
    }
}

//! The statements that the broker may plan in its own process.
//!
//! Parsing and planning cannot be interrupted, and a short text can make either take exponential time. So a worker process
//! plans each new statement first: that is its *rehearsal*. If that was quick, the broker can do the same work safely,
//! and keeps the plan in its cache. The verdict also holds for the same statement with other values in its `WHERE`
//! clause, since the work that functions may do on those values is bounded by a [`budget`](baton_types::work_budget).

use crate::{
    Options, Parameter,
    parse::shape::{self, Lift},
};
use baton_types::Snapshot;
use quick_cache::sync::Cache;
use std::{
    hash::{BuildHasher, RandomState},
    time::Duration,
};

/// The most CPU time of a quick rehearsal. A dashboard's query takes under a millisecond.
const MAX_REHEARSAL_CPU_TIME: Duration = Duration::from_millis(25);
/// How long a statement waits for the verdict of an equal one, before it has a rehearsal of its own.
const SHARED_REHEARSAL_TIMEOUT: Duration = Duration::from_millis(500);
const KEPT_VERDICTS: usize = 65_536;
/// DataFusion evaluates these on constants without a budget, and in more than linear time. The verdict on a statement
/// that has one of them holds for its own values only.
const VALUE_DEPENDENT: [&str; 5] = ["like", "similar", "~", "trim", "translate"];

/// Why a statement is planned. Each purpose takes a different path through the planner, and so has its own verdict.
#[derive(Clone, Copy, Hash)]
pub enum Purpose {
    PlanShape,
    PlanText,
    Describe,
}

/// The hash under which a verdict is cached. It is `None` for a statement that has no shape, which is always planned in
/// a worker process.
pub type Key = Option<u64>;

/// A cache of whether each statement's rehearsal was quick.
pub struct Rehearsed {
    quick: Cache<u64, bool>,
    /// The hasher has a random key, so that a client cannot craft two statements with the same hash.
    hasher: RandomState,
}

impl Rehearsed {
    pub fn new() -> Self {
        Self { quick: Cache::new(KEPT_VERDICTS), hasher: RandomState::new() }
    }

    /// The work depends on the tables and views that a text names. So a verdict holds only until any definition changes.
    pub fn key(
        &self,
        purpose: Purpose,
        sql: &str,
        parameters: &[Parameter],
        options: Options,
        snapshot: &dyn Snapshot,
    ) -> Key {
        let purpose = (purpose, snapshot.definitions_mark());
        let shape = shape::of(sql, parameters, options, Lift::Values, &mut Vec::new())?;
        let lower_case = shape.text.to_ascii_lowercase();
        if VALUE_DEPENDENT.iter().any(|word| lower_case.contains(word)) {
            return Some(self.hasher.hash_one((purpose, sql, parameters, shape.zone, shape.allows_estimate)));
        }
        // Planning may copy a value many times, so the verdict holds only for values of about the same size.
        let bytes = shape::text_bytes(sql, parameters);
        Some(self.hasher.hash_one((purpose, shape, bytes.next_power_of_two())))
    }

    pub fn contains(&self, key: Key) -> bool {
        key.is_some_and(|key| self.quick.get(&key) == Some(true))
    }

    /// Waits while an equal statement has its first rehearsal. A broker that has just started gets each panel hundreds of
    /// times a second. The result must be kept until the caller's own rehearsal, if any, is recorded.
    pub async fn wait_for_equal(&self, key: Key) -> Option<impl Sized> {
        let key = key?;
        tokio::time::timeout(SHARED_REHEARSAL_TIMEOUT, self.quick.get_value_or_guard_async(&key)).await.ok()?.err()
    }

    /// Notes how much CPU time a rehearsal took, and returns whether the broker may now plan the statement.
    pub fn record(&self, key: Key, took: Duration) -> bool {
        let Some(hash) = key else { return false };
        let is_quick = took <= MAX_REHEARSAL_CPU_TIME;
        self.quick.insert(hash, is_quick || self.contains(key));
        is_quick
    }
}

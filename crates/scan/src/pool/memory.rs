//! Counts the memory that a pool's scans hold.
//!
//! Work that has failed or been cancelled keeps its memory until each of its threads has noticed, which takes a while on
//! a busy machine. The same query's next attempt may have arrived by then, and must not be refused for that memory. Nor
//! must one part of a query be refused for what another part holds.

use crate::{ScanError, error::Result};
use baton_types::QueryId;
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::RwLock,
    time::{Instant, sleep},
};

/// Abandoned work is in nobody's way while it holds at most the budget divided by this.
const ABANDONED_IN_POOL: usize = 64;
/// A scan waits no longer than this for its memory, since other queries may keep abandoning work.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
const RECHECK_INTERVAL: Duration = Duration::from_millis(2);

/// How much memory the partials of all running scans may hold together, and how much they do hold.
pub(super) struct Memory {
    pub budget: usize,
    used: AtomicUsize,
    /// The part of `used` that is held by work for which nobody waits any more.
    abandoned: AtomicUsize,
    queries: Mutex<HashMap<QueryId, Weak<Parts>>>,
}

impl Memory {
    pub fn new(budget: usize) -> Arc<Self> {
        Arc::new(Self { budget, used: AtomicUsize::new(0), abandoned: AtomicUsize::new(0), queries: Mutex::default() })
    }

    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    fn is_reclaimed(&self) -> bool {
        self.abandoned.load(Relaxed) <= self.budget / ABANDONED_IN_POOL
    }

    /// Runs `attempt`, which is a part of `query`. If it is refused beside abandoned work, or beside other parts of that
    /// query, it runs once more when those have gone.
    pub async fn with_second_try<T, F>(&self, query: Option<QueryId>, attempt: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let began_beside_abandoned = !self.is_reclaimed();
        let parts = query.map_or_else(Arc::default, |query| self.join(query));
        let running = parts.turns.read().await;
        match attempt().await {
            Err(ScanError::Overloaded(_)) if began_beside_abandoned || parts.are_several.load(Relaxed) => {}
            outcome => return outcome,
        }
        drop(running);
        let _alone = parts.turns.write().await;
        let give_up = Instant::now() + LONGEST_WAIT;
        while !self.is_reclaimed() && Instant::now() < give_up {
            sleep(RECHECK_INTERVAL).await;
        }
        Box::pin(attempt()).await
    }

    fn join(&self, query: QueryId) -> Arc<Parts> {
        let mut queries = self.queries.lock();
        if let Some(parts) = queries.get(&query).and_then(Weak::upgrade) {
            parts.are_several.store(true, Relaxed);
            return parts;
        }
        // Queries that have ended are forgotten before the map grows.
        if queries.len() == queries.capacity() {
            queries.retain(|_, parts| parts.strong_count() > 0);
        }
        let parts = Arc::default();
        queries.insert(query, Arc::downgrade(&parts));
        parts
    }
}

/// The scans and reductions of one query that are under way in a pool, as after a failover, or for a join.
#[derive(Default)]
struct Parts {
    are_several: AtomicBool,
    /// Each first try reads this, and a second try writes it.
    turns: RwLock<()>,
}

/// What one piece of work holds of a pool's memory, until this is dropped.
pub(super) struct Account {
    pub memory: Arc<Memory>,
    balance: Arc<Mutex<Balance>>,
}

#[derive(Default)]
struct Balance {
    bytes: usize,
    is_abandoned: bool,
}

/// Whoever waits for some work holds this. Once it is dropped, what the work still holds counts as abandoned.
pub struct Awaited(Arc<Memory>, Arc<Mutex<Balance>>);

impl Account {
    pub fn new(memory: &Arc<Memory>, bytes: usize) -> Self {
        let account = Self { memory: memory.clone(), balance: Arc::default() };
        account.change(0, bytes);
        account
    }

    /// Records that something which held `before` bytes now holds `after`.
    pub fn change(&self, before: usize, after: usize) {
        let (mut balance, change) = (self.balance.lock(), after.wrapping_sub(before));
        balance.bytes = balance.bytes.wrapping_add(change);
        self.memory.used.fetch_add(change, Relaxed);
        if balance.is_abandoned {
            self.memory.abandoned.fetch_add(change, Relaxed);
        }
    }

    /// The bytes of this account and of the whole pool. A change by another of its lanes is in both, or in neither.
    pub fn own_and_used(&self) -> (usize, usize) {
        let balance = self.balance.lock();
        (balance.bytes, self.memory.used())
    }

    pub fn awaited(&self) -> Awaited {
        Awaited(self.memory.clone(), self.balance.clone())
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.change(self.own_and_used().0, 0);
    }
}

impl Drop for Awaited {
    fn drop(&mut self) {
        let mut balance = self.1.lock();
        if !std::mem::replace(&mut balance.is_abandoned, true) {
            self.0.abandoned.fetch_add(balance.bytes, Relaxed);
        }
    }
}

/// A reservation that counts in a pool's memory until it is dropped. See [`super::Pool::hold`].
pub struct Held(pub(super) Option<Account>);

impl Held {
    /// For a caller that hands this to another thread, and may be cancelled before that has dropped it.
    pub fn awaited(&self) -> Option<Awaited> {
        self.0.as_ref().map(Account::awaited)
    }
}

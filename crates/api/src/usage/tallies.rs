//! What a broker counts in memory: each query's CPU time, and the sums for each minute's tenants and shapes.

use super::rows::Row;
use baton_types::{Level, Millis, cpu_usage::Meter};
use parking_lot::Mutex;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

/// What has been counted for a [`Row`] since that was last taken.
#[derive(Default)]
pub struct Tally {
    user: Option<Arc<str>>,
    detail: Option<Arc<str>>,
    is_filtered: AtomicBool,
    queries: AtomicU64,
    errors: AtomicU64,
    cpu_nanos: AtomicU64,
}

impl Tally {
    pub fn new(user: Option<Arc<str>>, detail: Option<Arc<str>>) -> Self {
        Self { user, detail, ..Self::default() }
    }

    pub fn count(&self, is_error: bool) {
        self.queries.fetch_add(1, Relaxed);
        if is_error {
            self.errors.fetch_add(1, Relaxed);
        }
    }

    fn take(&self, (start, owner): Key) -> Option<Row> {
        let [errors, queries, nanos] = [&self.errors, &self.queries, &self.cpu_nanos].map(|it| it.swap(0, Relaxed));
        (errors + queries + nanos > 0).then(|| Row {
            start,
            level: Level::Minute,
            owner,
            user: self.user.clone(),
            detail: self.detail.clone(),
            is_filtered: self.is_filtered.load(Relaxed),
            queries,
            errors,
            cpu_us: nanos.div_ceil(1_000),
        })
    }
}

/// A minute, and a [`Row::owner`].
type Key = (Millis, u64);

#[derive(Default)]
pub struct Tallies {
    open: Mutex<foldhash::HashMap<Key, Arc<Tally>>>,
    /// Those that were taken while a query could still add to them.
    lingering: Mutex<Vec<(Key, Arc<Tally>)>>,
}

impl Tallies {
    pub fn get(&self, key: Key, new: impl FnOnce() -> Tally) -> Arc<Tally> {
        self.open.lock().entry(key).or_insert_with(|| new().into()).clone()
    }

    pub fn len(&self) -> usize {
        self.open.lock().len()
    }

    /// Gives all that has been counted since the last call.
    pub fn take(&self) -> Vec<Row> {
        let (open, mut lingering) = (std::mem::take(&mut *self.open.lock()), self.lingering.lock());
        let mut rows = Vec::with_capacity(open.len());
        for (key, mut tally) in std::mem::take(&mut *lingering).into_iter().chain(open) {
            let is_final = Arc::get_mut(&mut tally).is_some();
            rows.extend(tally.take(key));
            lingering.extend((!is_final).then_some((key, tally)));
        }
        rows
    }
}

/// The [`Meter`] of one query. Its CPU time also goes to its tenant and its shape, even if it comes after the query's end.
pub struct Bill {
    pub fingerprint: u64,
    cpu_nanos: AtomicU64,
    tenant: Arc<Tally>,
    shape: Arc<Tally>,
}

impl Bill {
    pub fn new(fingerprint: u64, tenant: Arc<Tally>, shape: Arc<Tally>) -> Self {
        Self { fingerprint, cpu_nanos: AtomicU64::new(0), tenant, shape }
    }

    pub fn cpu(&self) -> Duration {
        Duration::from_nanos(self.cpu_nanos.load(Relaxed))
    }

    /// Must be called before the query reads anything under a row filter.
    pub fn note_row_filter(&self) {
        self.tenant.is_filtered.store(true, Relaxed);
    }

    pub fn is_filtered(&self) -> bool {
        self.tenant.is_filtered.load(Relaxed)
    }

    pub fn count(&self, is_error: bool) {
        self.tenant.count(is_error);
        self.shape.count(is_error);
    }
}

impl Meter for Bill {
    fn add(&self, cpu: Duration) {
        for sum in [&self.cpu_nanos, &self.tenant.cpu_nanos, &self.shape.cpu_nanos] {
            sum.fetch_add(cpu.as_nanos() as u64, Relaxed);
        }
    }
}

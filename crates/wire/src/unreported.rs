//! The CPU time that a node has spent on a query without telling its broker in a reply.
//!
//! A request that is cancelled, runs out of time or loses to a hedge has no reply, and those are often the dearest.

use baton_types::{
    QueryId,
    cpu_usage::{Ledger, Meter},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    sync::{
        LazyLock,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

/// Less than this is not listed by query. Every request has some, for its decoding and its reply.
const LEAST_LISTED: Duration = Duration::from_millis(1);

static LEDGER: LazyLock<Mutex<Ledger<QueryId>>> = LazyLock::new(Mutex::default);

/// Asks a server or an ingester for that time, of all brokers' queries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetUnreportedCpu {
    /// The cursor in the node's last reply, if there was one.
    pub cursor: Option<u64>,
}

/// The reply to [`GetUnreportedCpu`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnreportedCpu {
    pub queries: Vec<(QueryId, Duration)>,
    pub cursor: u64,
}

impl GetUnreportedCpu {
    /// This process's reply.
    pub fn reply(&self) -> UnreportedCpu {
        let (queries, cursor) = LEDGER.lock().read(self.cursor, Instant::now());
        UnreportedCpu { queries, cursor }
    }
}

/// Meters one request. It is dropped when the last thread has ended its work for that.
pub(crate) struct RequestMeter {
    query: QueryId,
    unreported_nanos: AtomicI64,
}

impl RequestMeter {
    pub fn new(query: QueryId) -> Self {
        Self { query, unreported_nanos: AtomicI64::new(0) }
    }
}

impl Meter for RequestMeter {
    fn add(&self, cpu: Duration) {
        self.unreported_nanos.fetch_add(cpu.as_nanos() as i64, Relaxed);
    }

    fn note_reported(&self, cpu: Duration) {
        self.unreported_nanos.fetch_sub(cpu.as_nanos() as i64, Relaxed);
    }
}

impl Drop for RequestMeter {
    fn drop(&mut self) {
        let unreported = Duration::from_nanos((*self.unreported_nanos.get_mut()).max(0) as u64);
        if unreported >= LEAST_LISTED {
            LEDGER.lock().charge(self.query, unreported, Instant::now());
        }
    }
}

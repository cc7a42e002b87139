//! Remembers when Kafka's brokers have made this process wait for its quota.
//!
//! A broker enforces a quota by answering a fetch with no records and a time, for which it then ignores the connection.
//! That silence must not be taken for a failure: starting afresh verifies the log again, which takes more of the quota.

use super::cluster::TIMEOUT;
use parking_lot::{FairMutex, Mutex};
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

/// For this long after a broker has last made us wait, we read no more from its cluster than we must.
const TIGHT_FOR: Duration = Duration::from_secs(3_600);

/// Kafka measures a quota over 11 s, so a reply that it has withheld for longer may never fit.
pub const WITHHELD_FOR_GOOD: Duration = Duration::from_secs(13);

/// What all the clients of one cluster have been told. They share the quota, since they have one user and one client id.
#[derive(Default)]
pub struct Quota {
    /// When each broker's longest pause ends, by its id.
    paused_until: Mutex<BTreeMap<i32, Instant>>,
    /// Lets one shared probe read at a time while the quota is enforced. In a reply for several partitions, Kafka cuts off
    /// the batches of all but the first, and their useless bytes count against the quota too.
    pub probing_turn: FairMutex<()>,
}

impl Quota {
    pub fn note_pause(&self, broker: i32, pause: Duration) {
        let until = Instant::now() + pause;
        self.paused_until.lock().entry(broker).and_modify(|known| *known = until.max(*known)).or_insert(until);
    }

    /// Whether the quota explains this broker's silence: its pause has not ended, or only just.
    pub fn is_throttling(&self, broker: i32) -> bool {
        self.paused_until.lock().get(&broker).is_some_and(|until| Instant::now() < *until + TIMEOUT)
    }

    /// Whether reading that can wait would hold up new events.
    pub fn is_tight(&self) -> bool {
        self.paused_until.lock().values().any(|until| Instant::now() < *until + TIGHT_FOR)
    }
}

//! Measures what the leader compares brokers by. See [`baton_wire::Vitals`].

use crate::Broker;
use baton_wire::{HEARTBEAT, Vitals};
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// The vitals are of so many checks, about one for each heartbeat.
const CHECKS: usize = 20;
/// A check is late if it had to wait this long for a thread, or finds queries waiting at the door.
const LATE_AFTER: Duration = Duration::from_millis(10);
/// A broker that has just started is slow until its caches are filled, and standing back would keep them empty.
const WARMING_UP: Duration = Duration::from_secs(30);

pub(crate) async fn keep_measuring(broker: Arc<Broker>) {
    let (mut checks, started) = (VecDeque::with_capacity(CHECKS), Instant::now());
    loop {
        // A fixed pause would keep in step with the periods of a CPU quota, and never meet its throttling.
        let pause = HEARTBEAT / 2 + HEARTBEAT.mul_f64(broker.env.random() as f64 / u64::MAX as f64);
        let due = Instant::now() + pause;
        sleep(pause).await;
        if checks.len() == CHECKS {
            checks.pop_front();
        }
        let (is_late, arrivals) = (due.elapsed() >= LATE_AFTER || broker.has_waiting_queries(), broker.door.arrivals());
        checks.push_back((is_late && started.elapsed() >= WARMING_UP, Instant::now(), arrivals));
        let (_, since, earlier_arrivals) = checks[0];
        *broker.vitals.lock() = Vitals {
            late_percent: (100 * checks.iter().filter(|(is_late, ..)| *is_late).count() / CHECKS) as u32,
            queries_per_s: ((arrivals - earlier_arrivals) as f64 / since.elapsed().max(HEARTBEAT).as_secs_f64()) as u32,
            unreached: broker.peers.unreached_if_many(&broker.newest()),
        };
    }
}

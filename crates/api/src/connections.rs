//! The loop that accepts clients' TCP connections, shared by all protocols.

use baton_types::in_flight::{self, Overhead};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout},
};
use tokio_util::sync::CancellationToken;

pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection is closed if its client accepts no bytes of a reply for this long.
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
/// A connection that is silent for this long is probed, so that a client which has lost its network frees what it holds.
const KEEPALIVE_TIME: Duration = Duration::from_secs(120);
/// About the most that a connection with short buffers takes, beside what its requests reserve.
const CONNECTION_BYTES: usize = 40 << 10;
/// One listener's connections may take a broker's memory for requests divided by this.
const CONNECTIONS_IN_MEMORY: usize = 2;
/// A connection that has been idle for this long makes way for a new one, if the listener has no other room.
const IDLE_GRACE: Duration = Duration::from_millis(250);
/// How long the listener waits for that room, before it tells a further connection to make way.
const EVICTION_INTERVAL: Duration = Duration::from_millis(5);

/// How many connections a listener takes.
#[derive(Clone, Copy)]
pub struct Capacity {
    /// So many fit in the memory that no budget counts. Each further one counts in a broker's memory for requests.
    pub uncounted: usize,
    pub most: usize,
}

impl Capacity {
    pub fn within(self, request_bytes: Option<usize>) -> usize {
        self.most.min(self.uncounted + request_bytes.unwrap_or(0) / CONNECTIONS_IN_MEMORY / CONNECTION_BYTES)
    }
}

/// The connections that have nothing under way, by the time since which they are idle and by their numbers.
#[derive(Default)]
struct IdleConnections(Mutex<BTreeMap<(Instant, u64), CancellationToken>>);

impl IdleConnections {
    /// Takes a permit from `room`. While there is none, the connections that have been idle longest are evicted.
    async fn make_room(&self, room: &Arc<Semaphore>) -> OwnedSemaphorePermit {
        loop {
            if room.available_permits() == 0
                && let Some(longest) = self.0.lock().first_entry().filter(|it| it.key().0.elapsed() >= IDLE_GRACE)
            {
                longest.remove().cancel();
            }
            if let Ok(permit) = timeout(EVICTION_INTERVAL, room.clone().acquire_owned()).await {
                return permit.expect("the semaphore is never closed");
            }
        }
    }
}

/// One connection's place at its listener.
pub struct Place {
    /// Cancelled when the listener stops.
    pub stop: CancellationToken,
    /// Cancelled when the connection, which was idle, must make way for a new one.
    pub evicted: CancellationToken,
    number: u64,
    idle_since: Mutex<Option<Instant>>,
    idle: Arc<IdleConnections>,
}

impl Place {
    /// A connection begins as idle.
    pub fn set_idle(&self, is_idle: bool) {
        let (mut since, mut idle) = (self.idle_since.lock(), self.idle.0.lock());
        if let Some(before) = std::mem::replace(&mut *since, is_idle.then(Instant::now)) {
            idle.remove(&(before, self.number));
        }
        idle.extend(since.map(|since| ((since, self.number), self.evicted.clone())));
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.set_idle(false);
    }
}

/// Accepts connections until `stop`, and returns when all of them have ended. While there is no room for more and none is
/// idle, further clients wait in the kernel's backlog.
pub async fn accept<F: Future<Output = ()> + Send + 'static>(
    listener: TcpListener,
    capacity: Capacity,
    stop: CancellationToken,
    serve_connection: impl Fn(TcpStream, Place) -> F,
) {
    let max_connections = capacity.within(in_flight::limit());
    let (room, uncounted) = (Arc::new(Semaphore::new(max_connections)), Arc::new(Semaphore::new(capacity.uncounted)));
    let (idle, mut number) = (Arc::<IdleConnections>::default(), 0);
    let next = async || (listener.accept().await, idle.make_room(&room).await);
    while let Some((accepted, permit)) = stop.run_until_cancelled(next()).await {
        match accepted {
            Ok((stream, _)) => {
                _ = stream.set_nodelay(true);
                #[cfg(target_os = "linux")]
                drop(
                    socket2::SockRef::from(&stream)
                        .set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(KEEPALIVE_TIME)),
                );
                #[cfg(target_os = "linux")]
                drop(socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(WRITE_TIMEOUT)));
                let memory = uncounted.clone().try_acquire_owned().map_err(|_| Overhead::new(CONNECTION_BYTES));
                number += 1;
                let (evicted, idle_since) = Default::default();
                let place = Place { stop: stop.child_token(), evicted, number, idle_since, idle: idle.clone() };
                place.set_idle(true);
                let connection = serve_connection(stream, place);
                tokio::spawn(async move {
                    baton_types::cpu_usage::charged_to_its_work(std::pin::pin!(connection)).await;
                    drop((memory, permit));
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
    drop(listener);
    _ = room.acquire_many(max_connections as u32).await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn further_connections_take_at_most_half_of_a_brokers_memory_for_requests() {
        let capacity = Capacity { uncounted: 256, most: 30_000 };
        assert_eq!(capacity.within(None), 256);
        assert_eq!(capacity.within(Some(2_000 * CONNECTION_BYTES)), 1_256);
        assert_eq!(capacity.within(Some(1 << 40)), 30_000);
    }
}

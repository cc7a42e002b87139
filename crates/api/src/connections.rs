//! The loop that accepts clients' TCP connections, shared by all protocols.

use baton_types::in_flight::{self, Overhead};
use std::{sync::Arc, time::Duration};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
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

/// How many connections a listener takes.
#[derive(Clone, Copy)]
pub struct Capacity {
    /// So many fit in the memory that no budget counts. Each further one counts in a broker's memory for requests.
    pub uncounted: usize,
    pub most: usize,
}

impl Capacity {
    fn within(self, request_bytes: Option<usize>) -> usize {
        self.most.min(self.uncounted + request_bytes.unwrap_or(0) / CONNECTIONS_IN_MEMORY / CONNECTION_BYTES)
    }
}

/// Accepts connections until `stop`, and returns when all of them have ended. While there is no room for more, further
/// clients wait in the kernel's backlog.
pub async fn accept<F: Future<Output = ()> + Send + 'static>(
    listener: TcpListener,
    capacity: Capacity,
    stop: CancellationToken,
    serve_connection: impl Fn(TcpStream, CancellationToken) -> F,
) {
    let max_connections = capacity.within(in_flight::limit());
    let (room, uncounted) = (Arc::new(Semaphore::new(max_connections)), Arc::new(Semaphore::new(capacity.uncounted)));
    let next = async || (room.clone().acquire_owned().await, listener.accept().await);
    while let Some((permit, accepted)) = stop.run_until_cancelled(next()).await {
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
                let connection = serve_connection(stream, stop.child_token());
                tokio::spawn(async move { (connection.await, drop((memory, permit))) });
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

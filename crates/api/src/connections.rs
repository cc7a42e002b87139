//! The loop that accepts clients' TCP connections, shared by all protocols.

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

/// Accepts connections until `stop`, and returns when all of them have ended. While `max_connections` are open, further
/// clients wait in the kernel's backlog.
pub async fn accept<F: Future<Output = ()> + Send + 'static>(
    listener: TcpListener,
    max_connections: u32,
    stop: CancellationToken,
    serve_connection: impl Fn(TcpStream, CancellationToken) -> F,
) {
    let room = Arc::new(Semaphore::new(max_connections as usize));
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
                let connection = serve_connection(stream, stop.child_token());
                tokio::spawn(async move { (connection.await, drop(permit)) });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
    drop(listener);
    _ = room.acquire_many(max_connections).await;
}

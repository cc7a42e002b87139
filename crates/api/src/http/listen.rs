//! Serves HTTP connections: TLS, timeouts, recovery from a handler's panic, and graceful shutdown.

use super::{guard, message};
use crate::{
    ApiError, Code,
    buffer::UNCOUNTED_BYTES,
    connections::{self, Capacity, HANDSHAKE_TIMEOUT, Place},
};
use axum::{
    Router,
    response::{IntoResponse, Response},
};
use futures::FutureExt;
use hyper::{HeaderMap, Request, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use std::{
    convert::Infallible,
    panic::AssertUnwindSafe,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::Semaphore,
};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tower_service::Service;

const MAX_CONNECTIONS: usize = 30_000;
/// One connection for this much of a node's memory is uncounted, and has a long buffer. Further ones have a short one.
const MEMORY_PER_LONG_BUFFER: usize = 4 << 20;
/// A connection that sends no whole request head for this long is closed. Clients' pools keep idle ones for less.
const HEAD_TIMEOUT: Duration = Duration::from_secs(120);
/// The sizes of a connection's buffer, which must hold the whole head of a request.
const LONG_BUFFER_BYTES: usize = 128 << 10;
const SHORT_BUFFER_BYTES: usize = 16 << 10;

/// The routes that a listener serves, and how it secures its connections.
#[derive(Clone)]
pub struct Site {
    pub router: Router,
    pub tls: Option<TlsAcceptor>,
    /// If this is set, a `Host` must be localhost, an IP address or one of these. A node that trusts whoever reaches it
    /// must not answer to a name that someone else controls.
    pub host_names: Option<Arc<[String]>>,
    /// A broker's, by which it sheds queries before they are routed.
    pub service: Option<Arc<crate::Service>>,
}

/// Serves until `stop`, and returns when the requests then in flight have been answered. The node's `memory_bytes` limit
/// the connections and their buffers.
pub async fn serve(listener: TcpListener, site: Site, memory_bytes: usize, stop: CancellationToken) {
    let uncounted = memory_bytes.div_ceil(MEMORY_PER_LONG_BUFFER);
    let long_buffers = Arc::new(Semaphore::new(uncounted));
    connections::accept(listener, Capacity { uncounted, most: MAX_CONNECTIONS }, stop, |stream, place| {
        let long_buffer = long_buffers.clone().try_acquire_owned().ok();
        let buffer_bytes = if long_buffer.is_some() { LONG_BUFFER_BYTES } else { SHORT_BUFFER_BYTES };
        handshake_and_serve(stream, site.clone(), buffer_bytes, place).map(move |()| drop(long_buffer))
    })
    .await;
}

async fn handshake_and_serve(stream: TcpStream, site: Site, buffer_bytes: usize, place: Place) {
    let Some(tls) = &site.tls else { return serve_connection(stream, site, buffer_bytes, &place).await };
    let handshake = tokio::time::timeout(HANDSHAKE_TIMEOUT, tls.accept(stream));
    if let Some(Ok(Ok(stream))) = place.evicted.run_until_cancelled(handshake).await {
        Box::pin(serve_connection(stream, site, buffer_bytes, &place)).await;
    }
}

/// The refusal of a query that is shed anyway. Routing it first would take about as long again as refusing it.
async fn early_refusal(service: &crate::Service, headers: &HeaderMap) -> Option<ApiError> {
    let read =
        |login: guard::Login| service.authenticator.read(login.name.as_deref(), &login.token, &service.broker.newest());
    let credential = guard::login(headers).map(read).transpose().ok()?.unwrap_or_default();
    service.require_room_for(&credential).await.err()
}

async fn respond(
    Site { mut router, host_names, service, .. }: Site,
    request: Request<Incoming>,
) -> Result<Response, Infallible> {
    if let Err(refusal) = guard::same_site(request.headers(), host_names.as_deref()) {
        return Ok(refusal.into_response());
    }
    if let Some(service) = service.filter(|it| request.uri().path() == "/v1/sql" && it.broker.has_waiting_queries())
        && let Some(refusal) = early_refusal(&service, request.headers()).await
    {
        // A body that is left unread would close the connection.
        _ = Box::pin(message::read(axum::body::Body::new(request.into_body()), UNCOUNTED_BYTES)).await;
        return Ok(refusal.into_response());
    }
    let traceparent = request.headers().get("traceparent").and_then(|header| header.to_str().ok());
    let client_span = traceparent.and_then(baton_wire::TraceContext::from_traceparent);
    let response = crate::service::CLIENT_SPAN.scope(client_span, router.call(request));
    let response = AssertUnwindSafe(response).catch_unwind().await;
    response.unwrap_or_else(|_| Ok(Code::Internal.because("a bug; the node's log says where").into_response()))
}

/// Serves the requests of one connection. When the client disconnects, hyper drops the request's future, which cancels
/// its query.
async fn serve_connection(stream: impl AsyncRead + AsyncWrite + Unpin, site: Site, buffer_bytes: usize, place: &Place) {
    let has_asked = AtomicBool::new(false);
    let answer = service_fn(|request| {
        has_asked.store(true, Relaxed);
        place.set_idle(false);
        respond(site.clone(), request).inspect(|_| place.set_idle(true))
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_TIMEOUT).max_buf_size(buffer_bytes);
    let mut connection = pin!(http.serve_connection(TokioIo::new(stream), answer));
    tokio::select! {
        biased;
        _ = connection.as_mut() => return,
        () = place.stop.cancelled() => {}
        // A graceful shutdown would wait for the rest of a first request's head.
        () = place.evicted.cancelled() => if !has_asked.load(Relaxed) { return },
    }
    // This lets a request that is under way, or a reply that is still being sent, come to its end.
    connection.as_mut().graceful_shutdown();
    _ = connection.await;
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    async fn status(stream: &mut TcpStream) -> [u8; 12] {
        let mut start = [0; 12];
        stream.read_exact(&mut start).await.unwrap();
        start
    }

    #[tokio::test]
    async fn idle_connections_make_way_for_new_ones_and_a_request_under_way_does_not() {
        let (listener, may_end) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), CancellationToken::new());
        let (address, slow) = (listener.local_addr().unwrap(), may_end.clone());
        let router = Router::new().route("/slow", axum::routing::get(move || slow.cancelled_owned()));
        let site = Site { router, tls: None, host_names: None, service: None };
        tokio::spawn(serve(listener, site, 2 * MEMORY_PER_LONG_BUFFER, CancellationToken::new()));
        let send = async |text: &str| {
            let mut stream = TcpStream::connect(address).await.unwrap();
            stream.write_all(text.as_bytes()).await.unwrap();
            stream
        };
        let (whole, half) = ("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n", "GET / HTTP/1.1\r\nX: ");
        let mut under_way = send(&whole.replacen('/', "/slow", 1)).await;
        for text in ["", half, whole, &[whole, half].concat()] {
            let (_stranger, mut probe) = (send(text).await, send(whole).await);
            let answered = tokio::time::timeout(HEAD_TIMEOUT / 4, status(&mut probe)).await;
            assert_eq!(answered.as_ref(), Ok(b"HTTP/1.1 404"), "{text:?}");
        }
        may_end.cancel();
        assert_eq!(&status(&mut under_way).await, b"HTTP/1.1 200");
    }
}

//! The listening end. Each request gets a task, which is aborted when its caller or its connection goes.

use super::{
    Credentials, MAX_CALLS,
    bulk::Offered,
    frames::{MAX_MESSAGE_BYTES, Received, invalid},
    link::Link,
    socket,
};
use crate::{CallError, Handler, call::encode};
use bytes::Bytes;
use futures::FutureExt;
use std::{collections::HashMap, io, panic::AssertUnwindSafe, sync::Arc, time::Duration};
use tokio::{
    net::{TcpListener, TcpStream},
    task::{AbortHandle, JoinSet},
    time::sleep,
};

/// The most connections that a node accepts. Further ones wait in the kernel's backlog.
const MAX_CONNECTIONS: usize = 8192;
/// The pause after a failure to accept, which mostly means that the process is out of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Serves requests from anybody, and never returns. Dropping it closes every connection and cancels every request.
pub async fn serve(listener: TcpListener, handler: Arc<dyn Handler>) {
    serve_with(listener, Credentials::default(), handler).await;
}

/// As [`serve`], but only for the nodes of one cluster, and with TLS only for those that its authority vouches for.
pub async fn serve_with(listener: TcpListener, credentials: Credentials, handler: Arc<dyn Handler>) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => match accepted {
                Ok((stream, peer)) => {
                    connections.spawn(run_connection(stream, credentials.clone(), handler.clone()).map(move |ended| {
                        if let Err(error) = ended && error.kind() == io::ErrorKind::InvalidData {
                            tracing::warn!(%peer, %error, "closed a connection");
                        }
                    }));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_PAUSE).await;
                }
            },
        }
    }
}

async fn run_connection(stream: TcpStream, credentials: Credentials, handler: Arc<dyn Handler>) -> io::Result<()> {
    let mut link = Link::new(socket::establish(stream, credentials, false).await?);
    let mut tasks = JoinSet::new();
    let mut running = HashMap::new();
    let mut offered = Offered::default();
    loop {
        let first_done = tokio::select! {
            Some(done) = tasks.join_next() => Some(done),
            turned = link.turn(running.len() + offered.len() > 0) => turned.map(|()| None)?,
        };
        for (call, reply) in first_done.into_iter().chain(std::iter::from_fn(|| tasks.try_join_next())).flatten() {
            if running.remove(&call).is_some() {
                offered.reply(call, reply, &mut link.outbox)?;
            }
        }
        while let Some(received) = link.inbox.next()? {
            match received {
                Received::Message(call, _)
                    if running.len() + offered.len() >= MAX_CALLS || running.contains_key(&call) =>
                {
                    return Err(invalid("too many calls, or one twice"));
                }
                Received::Message(call, request) => {
                    link.note_call();
                    running.insert(call, tasks.spawn(respond(handler.clone(), call, request)));
                }
                Received::Cancel(call) => {
                    running.remove(&call).inspect(AbortHandle::abort);
                    offered.take(call);
                    if link.outbox.withdraw(call) {
                        // The caller must drop what it has of the reply.
                        link.outbox.cancel(call);
                    }
                }
                Received::Pull(call) => offered.send_fragment(call, &mut link.outbox)?,
                Received::Offer(..) => return Err(invalid("a caller made an offer")),
            }
        }
    }
}

async fn respond(handler: Arc<dyn Handler>, call: u64, request: Bytes) -> (u64, Bytes) {
    let failure = match AssertUnwindSafe(handler.respond(&request)).catch_unwind().await {
        Ok(reply) if reply.len() <= MAX_MESSAGE_BYTES => return (call, reply),
        Ok(reply) => format!("a reply of {} bytes is too large to send", reply.len()),
        Err(_) => "the node met a bug in Baton; see its log".into(),
    };
    (call, encode(&Err::<(), _>(CallError::Failed(failure))))
}

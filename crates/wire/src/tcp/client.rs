//! The calling end. A connection is made by the first call that needs it, and takes all its calls with it when it fails.

use super::{
    Credentials, MAX_CALLS,
    bulk::PullLimiter,
    frames::{MAX_MESSAGE_BYTES, Received},
    link::Link,
    socket,
};
use crate::{AdmitReply, CallError, Transport};
use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::{
    net::{TcpStream, lookup_host},
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot},
    time::{sleep, timeout},
};

/// TCP tries again after one second, and then backs off further. A new attempt finds a healed network sooner.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1300);
/// While the first attempt has no answer, a second is made anew this often. So a healed network is found before a load
/// balancer finds this node.
const REDIAL_INTERVAL: Duration = Duration::from_millis(50);

/// The [`Transport`] between real nodes. Addresses are `HOST:PORT`.
#[derive(Default)]
pub struct TcpTransport {
    peers: Mutex<HashMap<String, Arc<Peer>>>,
    last_call: AtomicU64,
    pulls: PullLimiter,
    credentials: Credentials,
    problem: Option<Box<dyn Fn() -> Option<String> + Send + Sync>>,
}

/// The handle of the task that owns the connection to one address.
struct Peer {
    /// The queue is bounded by `slots`, since a call has at most two entries in it.
    commands: mpsc::UnboundedSender<Command>,
    slots: Arc<Semaphore>,
}

/// What a call asks of its connection's task. Each variant starts with the number of the call.
enum Command {
    Call(u64, Bytes, Caller),
    Pull(u64, Listener),
    Cancel(u64),
}

enum Reply {
    Message(Bytes),
    Offer(usize),
}

type Listener = oneshot::Sender<Result<Reply, CallError>>;

/// What the connection's task keeps for a call in flight.
struct Caller {
    /// `None` between the fragments of an offered reply.
    listener: Option<Listener>,
    /// Whether the reply was offered. Such a call lasts until its caller cancels it.
    offered: bool,
    _slot: OwnedSemaphorePermit,
}

impl Caller {
    fn tell(&mut self, reply: Result<Reply, CallError>) {
        if let Some(listener) = self.listener.take() {
            // The caller may have left.
            _ = listener.send(reply);
        }
    }
}

impl TcpTransport {
    pub fn new(credentials: Credentials) -> Self {
        Self { credentials, ..Self::default() }
    }

    /// Says where [`Transport::problem`] comes from.
    #[must_use]
    pub fn reporting(self, problem: impl Fn() -> Option<String> + Send + Sync + 'static) -> Self {
        Self { problem: Some(Box::new(problem)), ..self }
    }

    fn peer(&self, address: &str) -> Arc<Peer> {
        let mut peers = self.peers.lock();
        if let Some(peer) = peers.get(address).filter(|peer| !peer.commands.is_closed()) {
            return peer.clone();
        }
        peers.retain(|_, peer| !peer.commands.is_closed());
        let (commands, receiver) = mpsc::unbounded_channel();
        let peer = Arc::new(Peer { commands, slots: Arc::new(Semaphore::new(MAX_CALLS)) });
        peers.insert(address.into(), peer.clone());
        tokio::spawn(connection(address.into(), self.credentials.clone(), receiver));
        peer
    }
}

#[async_trait]
impl Transport for TcpTransport {
    fn problem(&self) -> Option<String> {
        self.problem.as_ref()?()
    }

    async fn exchange(&self, address: &str, request: Bytes) -> Result<Bytes, CallError> {
        self.exchange_admitting(address, request, &|_| Ok(())).await
    }

    async fn exchange_admitting(
        &self,
        address: &str,
        request: Bytes,
        admit: AdmitReply<'_>,
    ) -> Result<Bytes, CallError> {
        if request.len() > MAX_MESSAGE_BYTES {
            return Err(CallError::Failed(format!("a request of {} bytes is too large to send", request.len())));
        }
        let peer = self.peer(address);
        let _slot = peer.slots.clone().acquire_owned().await.expect("it is never closed");
        let call = self.last_call.fetch_add(1, Ordering::Relaxed);
        let (listener, replied) = oneshot::channel();
        _ = peer.commands.send(Command::Call(
            call,
            request,
            Caller { listener: Some(listener), offered: false, _slot },
        ));
        let unfinished = CancelOnDrop(&peer, call);
        let failed = || CallError::Unreachable(format!("{address}: the connection has failed"));
        let bytes = match replied.await.map_err(|_| failed())?? {
            Reply::Offer(bytes) => bytes,
            Reply::Message(reply) => {
                std::mem::forget(unfinished);
                return Ok(reply);
            }
        };
        admit(bytes)?;
        let pull = |expected| {
            let (listener, replied) = oneshot::channel();
            _ = peer.commands.send(Command::Pull(call, listener));
            async move {
                match replied.await.map_err(|_| failed())?? {
                    Reply::Message(fragment) if fragment.len() == expected => Ok(fragment),
                    _ => Err(CallError::Unreachable(format!("{address} did not send what it had offered"))),
                }
            }
        };
        self.pulls.fetch(bytes, pull).await
    }
}

struct CancelOnDrop<'a>(&'a Peer, u64);

impl Drop for CancelOnDrop<'_> {
    fn drop(&mut self) {
        _ = self.0.commands.send(Command::Cancel(self.1));
    }
}

/// The task of one connection. When the connection fails, it fails every call that is in flight or queued.
async fn connection(address: String, credentials: Credentials, mut commands: mpsc::UnboundedReceiver<Command>) {
    let mut callers = HashMap::new();
    let Err(error) = run_connection(&address, credentials, &mut commands, &mut callers).await else { return };
    commands.close();
    while let Some(command) = commands.recv().await {
        if let Command::Call(call, _, caller) = command {
            callers.insert(call, caller);
        }
    }
    let error = match error.downcast() {
        Ok(socket::OutdatedPeer) => CallError::Outdated(address),
        Err(error) => CallError::Unreachable(format!("{address}: {error}")),
    };
    for caller in callers.values_mut() {
        caller.tell(Err(error.clone()));
    }
}

async fn dial(address: &str) -> io::Result<TcpStream> {
    let resolved: Vec<_> = lookup_host(address).await?.collect();
    let keep_redialling = async {
        sleep(REDIAL_INTERVAL).await;
        loop {
            if let Ok(outcome) = timeout(REDIAL_INTERVAL, TcpStream::connect(&resolved[..])).await {
                return outcome;
            }
        }
    };
    tokio::select! {
        biased;
        outcome = TcpStream::connect(&resolved[..]) => outcome,
        outcome = keep_redialling => outcome,
    }
}

/// Connects, and then sends requests and delivers replies. It returns `Ok` when the transport is dropped.
async fn run_connection(
    address: &str,
    credentials: Credentials,
    commands: &mut mpsc::UnboundedReceiver<Command>,
    callers: &mut HashMap<u64, Caller>,
) -> io::Result<()> {
    let stream = timeout(CONNECT_TIMEOUT, dial(address)).await;
    let stream = stream.map_err(|_| io::Error::other("it cannot be reached"))??;
    let mut link = Link::new(socket::establish(stream, credentials, true).await?);
    let mut batch = Vec::new();
    loop {
        tokio::select! {
            count = commands.recv_many(&mut batch, MAX_CALLS) => if count == 0 { return Ok(()) },
            turned = link.turn(!callers.is_empty()) => turned?,
        }
        for command in batch.drain(..) {
            match command {
                Command::Call(_, _, caller) if caller.listener.as_ref().is_some_and(Listener::is_closed) => {}
                Command::Call(call, request, caller) => {
                    callers.insert(call, caller);
                    link.note_call();
                    link.outbox.message(call, request)?;
                }
                Command::Pull(call, listener) => {
                    if let Some(caller) = callers.get_mut(&call) {
                        caller.listener = Some(listener);
                        link.outbox.pull(call);
                    }
                }
                Command::Cancel(call) => {
                    if callers.remove(&call).is_some() {
                        link.outbox.withdraw(call);
                        link.outbox.cancel(call);
                    }
                }
            }
        }
        while let Some(received) = link.inbox.next()? {
            let (call, reply) = match received {
                Received::Message(call, reply) => (call, Reply::Message(reply)),
                Received::Offer(call, bytes) => (call, Reply::Offer(bytes)),
                Received::Cancel(_) | Received::Pull(_) => continue,
            };
            let Some(caller) = callers.get_mut(&call) else { continue };
            caller.offered |= matches!(reply, Reply::Offer(_));
            caller.tell(Ok(reply));
            if !caller.offered {
                callers.remove(&call);
            }
        }
    }
}

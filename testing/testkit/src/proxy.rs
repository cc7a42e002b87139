//! Stands in front of a node and makes it ill, while its heartbeats, which it sends itself, stay healthy.
//!
//! Start the node with `--advertise` set to the proxy's address.

use baton_wire::{CallError, Handler, Request, TcpTransport, Transport, serve};
use bytes::Bytes;
use futures::future::pending;
use std::{
    io,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{TcpListener, TcpStream},
    runtime::{Builder, Runtime},
    time::{Instant, sleep},
};

/// Linux's shortest wait before it sends a lost packet again.
const RETRANSMISSION: Duration = Duration::from_millis(200);
/// Greetings and replies to pings are shorter, and replies to scans longer.
const PING_BYTES: usize = 40;

#[derive(Clone, Copy, Debug, Default, PartialEq, clap::ValueEnum)]
pub enum Illness {
    #[default]
    None,
    /// Scans take ten times as long. Pings do not.
    Slow,
    /// Scans are never answered. Pings on the same connection are.
    Mute,
    /// One reply in twenty is lost once, and holds up its connection as it would in TCP.
    Lossy,
    /// A connection passes on pings, then half of the first longer reply, and then nothing.
    Halting,
}

pub struct Proxy {
    runtime: Option<Runtime>,
    address: SocketAddr,
    patient: Arc<Patient>,
}

struct Patient {
    node: String,
    transport: TcpTransport,
    illness: Mutex<Illness>,
}

impl Proxy {
    pub fn start(listen: SocketAddr, node: &str) -> Self {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let patient = Arc::new(Patient { node: node.into(), transport: <_>::default(), illness: Mutex::default() });
        // Bytes are tampered with behind the first listener, and whole calls behind the second.
        let [bytes, calls] =
            [listen, ([127, 0, 0, 1], 0).into()].map(|address| runtime.block_on(TcpListener::bind(address)).unwrap());
        let [address, inner] = [&bytes, &calls].map(|listener| listener.local_addr().unwrap());
        runtime.spawn(serve(calls, patient.clone()));
        let relayed = patient.clone();
        runtime.spawn(async move {
            while let Ok((caller, _)) = bytes.accept().await {
                tokio::spawn(relayed.clone().relay(caller, inner));
            }
        });
        Self { runtime: Some(runtime), address, patient }
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn set(&self, illness: Illness) {
        *self.patient.illness.lock().unwrap() = illness;
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.runtime.take().unwrap().shutdown_background();
    }
}

impl Patient {
    fn illness(&self) -> Illness {
        *self.illness.lock().unwrap()
    }

    async fn relay(self: Arc<Self>, mut caller: TcpStream, inner: SocketAddr) -> io::Result<()> {
        let mut callee = TcpStream::connect(inner).await?;
        [&caller, &callee].into_iter().try_for_each(|stream| stream.set_nodelay(true))?;
        let ((mut requests, mut to_caller), (mut replies, mut to_callee)) = (caller.split(), callee.split());
        let back = async {
            let mut buffer = vec![0; 64 << 10];
            while let read @ 1.. = replies.read(&mut buffer).await? {
                match self.illness() {
                    Illness::Lossy if rand::random_ratio(1, 20) => sleep(RETRANSMISSION).await,
                    Illness::Halting if read > PING_BYTES => {
                        to_caller.write_all(&buffer[..read / 2]).await?;
                        pending::<()>().await;
                    }
                    _ => {}
                }
                to_caller.write_all(&buffer[..read]).await?;
            }
            Ok(())
        };
        tokio::select! {
            copied = copy(&mut requests, &mut to_callee) => copied.map(drop),
            ended = back => ended,
        }
    }
}

#[async_trait::async_trait]
impl Handler for Patient {
    async fn handle(&self, request: Request) -> Result<Bytes, CallError> {
        let (is_scan, started) = (matches!(request, Request::RunScan(_)), Instant::now());
        let reply = self.transport.exchange(&self.node, baton_types::format::encode(&request).into()).await;
        match self.illness() {
            Illness::Slow if is_scan => sleep(9 * started.elapsed()).await,
            Illness::Mute if is_scan => pending().await,
            _ => {}
        }
        reply
    }
}

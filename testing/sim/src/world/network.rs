//! Messages between processes: lost, slow, minutes late, repeated, or held up by a one-way cut.

use super::{Process, World, ms};
use async_trait::async_trait;
use baton_catalog::{Op, TableOp};
use baton_types::Version;
use baton_wire::{CallError, Handler, Request, Transport, decode_request};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;

pub const KILLED_BY_A_SCAN: &str = "nodes killed by a scan";

type Listener = (Arc<Process>, Arc<dyn Handler>);

/// A node's address is its name.
/// Requests that only name a file are shorter than this. Others are not decoded just to be counted.
const SHORT_REQUEST_BYTES: usize = 64;

type VersionObserver = Box<dyn Fn(&'static str, Version) + Send + Sync>;

pub struct Network {
    listeners: Mutex<BTreeMap<&'static str, Listener>>,
    scans_are_deadly: AtomicBool,
    /// Every request to change tuning's choices that has been sent, by its id. Brokers make some by themselves.
    tunings: Mutex<BTreeMap<u64, Op>>,
    /// How often each node has asked another for its newest version.
    polls: Mutex<BTreeMap<&'static str, u64>>,
    /// How often any node has sent commits to another.
    passes: AtomicU64,
    /// Is told of each version that a node has after it was sent commits.
    on_passed: VersionObserver,
}

impl Network {
    pub fn new(on_passed: impl Fn(&'static str, Version) + Send + Sync + 'static) -> Self {
        let (listeners, scans_are_deadly, tunings, polls, passes) = Default::default();
        Self { listeners, scans_are_deadly, tunings, polls, passes, on_passed: Box::new(on_passed) }
    }

    pub fn pin_requests(&self) -> u64 {
        self.polls.lock().values().sum::<u64>() + self.passes.load(Relaxed)
    }

    pub fn listen(&self, process: Arc<Process>, handler: Arc<dyn Handler>) {
        let former = self.listeners.lock().insert(process.name, (process, handler));
        drop(former);
    }

    /// How many different requests have been sent for this op, if it changes tuning's choices.
    pub fn tuning_requests(&self, op: &Op) -> usize {
        self.tunings.lock().values().filter(|sent| *sent == op).count()
    }

    pub fn polls_by(&self, node: &str) -> u64 {
        self.polls.lock().get(node).copied().unwrap_or(0)
    }

    /// From now on, a node dies as soon as it is asked for a scan.
    pub fn make_scans_deadly(&self) {
        self.scans_are_deadly.store(true, Relaxed);
    }

    pub fn close(&self) {
        drop(std::mem::take(&mut *self.listeners.lock()));
    }

    pub fn socket(self: &Arc<Self>, process: &Arc<Process>) -> Arc<dyn Transport> {
        Arc::new(Socket { network: self.clone(), process: process.clone() })
    }
}

#[derive(Clone)]
struct Socket {
    network: Arc<Network>,
    process: Arc<Process>,
}

fn is_step(request: &[u8]) -> bool {
    use Request::*;
    matches!(
        decode_request(request),
        Ok(Save(_) | CommitTick(_) | Propose(_) | Hold(_) | Release(_) | RunJob(_) | AppendInRun(_))
    )
}

fn broken() -> CallError {
    CallError::Unreachable("the connection broke".into())
}

/// One way across the network. The sender of what is lost learns of it late, as it would from TCP.
async fn cross(world: &World, from: &'static str, to: &'static str) -> Result<(), CallError> {
    world.travel(true).await;
    let slow_node = *world.slow_node.lock();
    if let Some((_, delay)) = slow_node.filter(|(node, _)| [from, to].contains(node)) {
        sleep(delay).await;
    }
    if world.happens("lost messages", |weather| weather.lost) {
        sleep(world.dice.duration(1, 8_000)).await;
        return Err(broken());
    }
    if world.is_cut(from, to) {
        let give_up = Instant::now() + world.dice.duration(500, 12_000);
        while world.is_cut(from, to) {
            if Instant::now() >= give_up {
                return Err(broken());
            }
            sleep(ms(400)).await;
        }
    }
    Ok(())
}

impl Socket {
    async fn deliver(
        self,
        address: String,
        request: Bytes,
        is_pass: bool,
        left: CancellationToken,
    ) -> Result<Bytes, CallError> {
        let (world, from) = (&self.process.world, self.process.name);
        let to = self.network.listeners.lock().get_key_value(&*address).map(|(name, _)| *name).ok_or_else(broken)?;
        cross(world, from, to).await?;
        let (callee, handler) = self.network.listeners.lock().get(to).cloned().ok_or_else(broken)?;
        let is_scan = || matches!(decode_request(&request), Ok(Request::RunScan(_)));
        if self.network.scans_are_deadly.load(Relaxed) && callee.is_alive() && is_scan() {
            world.count(KILLED_BY_A_SCAN);
            callee.kill();
        }
        if request.len() < SHORT_REQUEST_BYTES && matches!(decode_request(&request), Ok(Request::CopyAhead(_))) {
            world.count("files copied ahead");
        }
        let (sent, stops) = (request.clone(), world.dice.chance(0.7));
        // Pings wait behind scans, as they do for a node's threads.
        let queued = world.capacities.is_limited(to).then(|| decode_request(&sent)).and_then(|request| match request {
            Ok(Request::RunScan(_)) => Some((world.clone(), true)),
            Ok(Request::Ping(_)) => Some((world.clone(), false)),
            _ => None,
        });
        let work = async move {
            let respond = async {
                if let Some((world, is_work)) = queued {
                    if is_work && world.capacities.is_full(to) {
                        let refusal = CallError::Query(baton_types::QueryError::Overloaded("its queue is full".into()));
                        return baton_types::format::encode(&Err::<(), _>(refusal)).into();
                    }
                    world.queue_at(to, is_work).await;
                }
                handler.respond(&sent).await
            };
            tokio::select! {
                biased;
                reply = respond => Some(reply),
                () = left.cancelled(), if stops => None,
            }
        };
        world.strike(&[&self.process, &callee], || is_step(&request));
        let began = Instant::now();
        let reply = callee.run(work).await.flatten();
        if let Some(reply) = reply.as_ref().filter(|_| is_pass)
            && let Ok(Ok::<_, CallError>(version)) = baton_types::format::decode(reply)
        {
            (self.network.on_passed)(to, version);
        }
        tracing::trace!(from, to, what = ?decode_request(&request).map(|it| it.name()), took = ?began.elapsed(), "call");
        world.strike(&[&self.process, &callee], || is_step(&request));
        cross(world, to, from).await?;
        reply.ok_or_else(broken)
    }
}

#[async_trait]
impl Transport for Socket {
    async fn exchange(&self, address: &str, request: Bytes) -> Result<Bytes, CallError> {
        let (world, left) = (&self.process.world, CancellationToken::new());
        if !self.process.is_alive() {
            return Err(broken());
        }
        let mut is_pass = false;
        match decode_request(&request) {
            Ok(Request::Propose(proposal)) if matches!(proposal.op, Op::Table(_, TableOp::Tune { .. })) => {
                self.network.tunings.lock().insert(proposal.id, proposal.op.clone());
            }
            Ok(Request::PassOn(_)) => {
                self.network.passes.fetch_add(1, Relaxed);
                is_pass = true;
            }
            Ok(Request::KeepLookup(_)) => world.count("look-up tables sent"),
            Ok(Request::FetchRuns(probe)) if probe.first_run == u32::MAX => world.count("probes after failed stages"),
            Ok(Request::GetNewest(_)) => *self.network.polls.lock().entry(self.process.name).or_default() += 1,
            _ => {}
        }
        if world.happens("repeated messages", |weather| weather.repeated) {
            let again = self.clone().deliver(address.into(), request.clone(), is_pass, CancellationToken::new());
            let wait = world.flushed.clone().run_until_cancelled_owned(sleep(world.dice.duration(1, 120_000)));
            world.start(async move { _ = (wait.await, again.await) });
        }
        let ((done, reply), delivery) =
            (oneshot::channel(), self.clone().deliver(address.into(), request, is_pass, left.clone()));
        let _tells_the_callee = left.drop_guard();
        // The message has a life of its own: it arrives even if its sender has died.
        world.start(async move { _ = done.send(delivery.await) });
        reply.await.unwrap_or_else(|_| Err(broken()))
    }
}

//! Finding the coordinator that leads, and telling it that this node is alive.

use crate::{Build, Call, CallError, GetProblems, Heartbeat, Report, Transport, TransportExt, Welcome};
use baton_catalog::Node;
use baton_types::{Env, EnvExt, Format};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

/// How often a node sends each coordinator a heartbeat. It is short, so that a failure is noticed in about a second.
pub const HEARTBEAT: Duration = Duration::from_millis(200);
/// A heartbeat that has no reply after three intervals is given up, and the next one is sent.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(600);
/// A node that has had no welcome for this long asks for a new leader.
const UNLED_AFTER: Duration = Duration::from_millis(1_100);
/// A leader's advice outlasts an election, and a few heartbeats that time out.
const ADVICE_HOLDS_FOR: Duration = Duration::from_secs(5);

/// A node's client for the leading coordinator. It learns who leads from the replies to its heartbeats.
pub struct Leader {
    transport: Arc<dyn Transport>,
    coordinators: Vec<String>,
    /// A random number that tells this run of the node from earlier ones. Its heartbeats carry it.
    pub incarnation: u64,
    /// The address of the coordinator with the highest epoch that has welcomed this node, and its last welcome.
    found: watch::Sender<Option<(String, Welcome)>>,
    /// When a leader last welcomed this node.
    welcomed: Mutex<Instant>,
}

impl Leader {
    /// Sends heartbeats with what `report` says, for as long as the node lives.
    pub fn start(
        env: &Arc<dyn Env>,
        transport: Arc<dyn Transport>,
        coordinators: Vec<String>,
        node: Node,
        report: impl Fn() -> Report + Send + Sync + 'static,
    ) -> Arc<Self> {
        let incarnation = env.random();
        let found = watch::Sender::default();
        let leader = Arc::new(Self { transport, coordinators, incarnation, found, welcomed: Instant::now().into() });
        let this = leader.clone();
        let clock = env.clone();
        env.start(async move {
            let heartbeat = || {
                let unled = this.welcomed.lock().elapsed() > UNLED_AFTER;
                let mut report = report();
                report.problem = report.problem.or_else(|| this.transport.problem());
                if this.format() < Format::V0_5 {
                    (report.writes_wait, report.vitals) = (None, None);
                }
                Heartbeat { node: node.clone(), incarnation, unled, clock: clock.now(), report, build: Build::this() }
            };
            // Standbys hear from every node too, so that one which takes over knows at once who is alive.
            let mut beats: FuturesUnordered<_> = this.coordinators.iter().map(|to| this.beat(to, &heartbeat)).collect();
            beats.next().await;
        });
        leader
    }

    /// Sends heartbeats to one coordinator for ever. A failure is logged only if it differs from the one before.
    async fn beat(&self, address: &str, heartbeat: &(impl Fn() -> Heartbeat + Sync)) {
        let mut logged = None;
        loop {
            let next = Instant::now() + HEARTBEAT;
            let reply = self.transport.call(address, heartbeat(), HEARTBEAT_TIMEOUT).await;
            let failure = reply.as_ref().err().filter(|error| **error != CallError::NotLeader).cloned();
            if failure != logged
                && let Some(error) = &failure
            {
                tracing::warn!(coordinator = address, %error, "a heartbeat failed");
            }
            logged = failure;
            if let Ok(welcome) = reply {
                self.found.send_modify(|found| {
                    if found.as_ref().is_none_or(|(_, last)| last.epoch <= welcome.epoch) {
                        *found = Some((address.to_owned(), welcome));
                        *self.welcomed.lock() = Instant::now();
                    }
                });
            }
            sleep_until(next).await;
        }
    }

    /// What the leader last said to this node.
    pub fn welcome(&self) -> Option<Welcome> {
        self.found.borrow().as_ref().map(|(_, welcome)| welcome.clone())
    }

    /// As [`Self::welcome`], for advice that holds only while a leader repeats it.
    pub fn recent_welcome(&self) -> Option<Welcome> {
        self.welcome().filter(|_| self.welcomed.lock().elapsed() < ADVICE_HOLDS_FOR)
    }

    /// The newest format that this node knows it may write. It may be behind the catalog's, but is never ahead.
    pub fn format(&self) -> Format {
        self.found.borrow().as_ref().map_or(Format::PREVIOUS, |(_, welcome)| welcome.format)
    }

    /// The problems of all coordinators that answer, whether or not one leads.
    pub async fn problems(&self) -> Vec<String> {
        let asks = self.coordinators.iter().map(|to| self.transport.call(to, GetProblems, HEARTBEAT_TIMEOUT));
        let distinct: BTreeSet<_> = join_all(asks).await.into_iter().flatten().flatten().collect();
        distinct.into_iter().collect()
    }

    /// As [`Self::call`], for a call that changes nothing. A leader that cannot commit welcomes nobody, but can still answer
    /// that. So a node that has started meanwhile asks every coordinator.
    pub async fn read<C: Call + Clone>(&self, call: C, time_limit: Duration) -> Result<C::Reply, CallError> {
        if self.found.borrow().is_none() && self.welcomed.lock().elapsed() > UNLED_AFTER {
            let ask = |to| self.transport.call(to, call.clone(), time_limit);
            let mut asks: FuturesUnordered<_> = self.coordinators.iter().map(String::as_str).map(ask).collect();
            while let Some(reply) = asks.next().await {
                if reply.is_ok() {
                    return reply;
                }
            }
        }
        self.call(call, time_limit).await
    }

    /// Asks whoever leads, again and again until one answers or `time_limit` ends, so the call must be safe to repeat.
    pub async fn call<C: Call + Clone>(&self, call: C, time_limit: Duration) -> Result<C::Reply, CallError> {
        let mut found = self.found.subscribe();
        let attempts = async move {
            loop {
                let known = found.wait_for(Option::is_some).await.ok().and_then(|found| found.clone());
                let (address, Welcome { epoch, .. }) = known.expect("the sender is ours, and it has a value");
                let replaced =
                    async { drop(found.wait_for(|it| it.as_ref().is_some_and(|it| it.1.epoch > epoch)).await) };
                tokio::select! {
                    biased;
                    reply = self.transport.call(&address, call.clone(), time_limit) => match reply {
                        Err(CallError::NotLeader | CallError::Unreachable(_)) => sleep(HEARTBEAT / 4).await,
                        reply => return reply,
                    },
                    () = replaced => {}
                }
            }
        };
        timeout(time_limit, attempts)
            .await
            .map_err(|_| CallError::Unreachable("no leading coordinator answered".into()))?
    }
}

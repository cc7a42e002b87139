//! Keeps every server busy with a load's parts, and gives the parts of one that fails to the others.

use super::driver::Driver;
use crate::{ApiError, Code};
use baton_catalog::{Node, Refusal, Role};
use baton_types::NodeId;
use baton_wire::{CallError, GetLoadParts, TransportExt};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, btree_map::Entry},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::RwLock,
    time::{Instant, sleep},
};

/// How often a server is asked for its progress.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A server that does not tell its progress within this time loses its parts.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// How often a free slot looks for a part that has come back.
const IDLE_PAUSE: Duration = Duration::from_millis(200);
/// After each failure in a row, a server rests for the next of these. They add up to a minute's outage of a bucket.
const RESTS_SECONDS: [u64; 6] = [1, 2, 4, 8, 15, 30];
/// A load fails once no server has answered for this long.
const NO_SERVER_TIMEOUT: Duration = Duration::from_secs(600);
/// A load fails once all servers have been draining for this long, which leaves a new one the time to join.
const ALL_DRAINING_TIMEOUT: Duration = Duration::from_secs(10);

/// One server, as one load sees it.
struct Server<'a> {
    driver: &'a Driver<'a>,
    id: NodeId,
    health: Mutex<Health>,
    /// Each part that it is running holds this for reading.
    running: RwLock<()>,
}

#[derive(Default)]
struct Health {
    is_silent: bool,
    /// How often it has had to rest since a part last succeeded.
    failures: usize,
    last_failure: String,
    rests_until: Option<Instant>,
}

impl Health {
    fn is_resting(&self) -> bool {
        self.rests_until.is_some_and(|until| Instant::now() < until)
    }

    /// Parts that fail together count as one failure.
    fn note_failure(&mut self, why: String) {
        if !self.is_resting() {
            let seconds = RESTS_SECONDS[self.failures.min(RESTS_SECONDS.len() - 1)];
            self.rests_until = Some(Instant::now() + Duration::from_secs(seconds));
            self.failures += 1;
        }
        self.last_failure = why;
    }
}

/// Runs parts until it is dropped. It fails if a part is refused, if all servers drain, or if all that answer keep failing.
pub async fn run_parts<'a>(driver: &'a Driver<'a>) -> Result<Infallible, ApiError> {
    let (mut servers, mut running, mut last_heard) = (BTreeMap::new(), FuturesUnordered::new(), Instant::now());
    let mut last_willing = Instant::now();
    loop {
        let catalog = driver.broker().newest();
        for (&id, _) in catalog.nodes.iter().filter(|(_, node)| node.role == Role::Server) {
            if let Entry::Vacant(entry) = servers.entry(id) {
                running.push(
                    entry
                        .insert(Arc::new(Server { driver, id, health: Mutex::default(), running: RwLock::default() }))
                        .clone()
                        .keep_busy(),
                );
            }
        }
        tokio::select! {
            Some(Err(error)) = running.next() => return Err(error),
            () = sleep(POLL_INTERVAL) => {}
        }
        // A draining server may still finish the last parts.
        let is_out = |it: &Arc<Server>| !it.takes_work() && it.running.try_write().is_ok();
        if servers.is_empty() || !servers.values().all(is_out) {
            last_willing = Instant::now();
        } else if last_willing.elapsed() >= ALL_DRAINING_TIMEOUT {
            return Err(
                Code::Conflict.because("all servers are draining; run `baton node undrain`, or add --on-client")
            );
        }
        let usable: Vec<_> = servers.values().filter(|it| it.takes_work() && !it.health.lock().is_silent).collect();
        match usable.first() {
            Some(server) if usable.iter().all(|it| it.health.lock().failures > RESTS_SECONDS.len()) => {
                let why = &server.health.lock().last_failure;
                return Err(Code::Unavailable
                    .because(format!("{why}\nif the servers cannot reach the bucket, add --on-client")));
            }
            Some(_) => last_heard = Instant::now(),
            None if last_heard.elapsed() < NO_SERVER_TIMEOUT => driver.note_problem("no server answers".into()),
            None => return Err(Code::Unavailable.because("no server answers")),
        }
    }
}

impl Server<'_> {
    /// It is looked up each time, since a server may come back at another address.
    fn node(&self) -> Option<Arc<Node>> {
        self.driver.broker().newest().nodes.get(&self.id).cloned()
    }

    fn takes_work(&self) -> bool {
        !self.driver.broker().newest().draining.contains(&self.id)
    }

    async fn keep_busy(self: Arc<Self>) -> Result<Infallible, ApiError> {
        loop {
            if let Some(slots) = self.poll().await {
                let mut slots: FuturesUnordered<_> = (0..slots).map(|_| self.fill_slot()).collect();
                let until_silent = async {
                    sleep(POLL_INTERVAL).await;
                    while self.poll().await.is_some() {
                        sleep(POLL_INTERVAL).await;
                    }
                };
                tokio::select! {
                    Some(Err(error)) = slots.next() => return Err(error),
                    () = until_silent => {}
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Notes the server's progress, and returns how many parts it runs at once. `None` if it does not answer.
    async fn poll(&self) -> Option<u32> {
        let (transport, question) = (self.driver.broker().transport(), GetLoadParts(self.driver.id));
        let reply = async { transport.call(&self.node()?.address, question, SILENCE_TIMEOUT).await.ok() }.await;
        self.health.lock().is_silent = reply.is_none();
        let reply = reply?;
        self.driver.note_read(reply.read_bytes);
        Some(reply.slots)
    }

    /// Has the server run one part after another.
    async fn fill_slot(&self) -> Result<Infallible, ApiError> {
        loop {
            let node = self.node().filter(|_| self.takes_work() && !self.health.lock().is_resting());
            let Some((node, attempt)) = node.and_then(|node| Some((node, self.driver.next_attempt()?))) else {
                sleep(IDLE_PAUSE).await;
                continue;
            };
            let _running = self.running.read().await;
            match attempt.run(&node.address).await {
                Ok(()) => self.health.lock().failures = 0,
                Err(CallError::Refused(Refusal::Invalid(why))) => return Err(Code::BadRequest.because(why)),
                Err(error) => {
                    let why = format!("{}: {error}", node.name);
                    self.driver.note_problem(why.clone());
                    self.health.lock().note_failure(why);
                }
            }
        }
    }
}

//! Passes commits on to other replicas, and knows which versions they have. `baton_catalog::Quorum` says why a node waits for that.

use crate::{PassOn, Transport, TransportExt};
use baton_catalog::{Catalog, Node, Replica, Role};
use baton_types::{Env, EnvExt, Format, NodeId, Version};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, sleep_until},
};

/// A request that may have been lost is given up after this long.
const PASS_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause before commits are offered again to a node that has not taken them.
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A version that no majority has taken within this time goes to all brokers too. If each broker did that at once, the messages
/// would grow with the square of their number.
const TURN_TO_BROKERS_AFTER: Duration = Duration::from_millis(50);

/// What one broker or coordinator knows of the others' versions.
pub struct VersionHolders {
    node: Node,
    transport: Arc<dyn Transport>,
    replica: Arc<Replica>,
    state: Mutex<State>,
    /// No poll can miss this version, nor therefore any before it.
    held: watch::Sender<Version>,
    /// Notified when there is more to pass on.
    changed: Notify,
}

#[derive(Default)]
struct State {
    /// The newest version that each node has named. That stays true, since a node that restarts reads the head before it answers.
    versions: BTreeMap<NodeId, Version>,
    /// The versions that callers wait for, and since when.
    wanted: BTreeMap<Version, (Arc<Catalog>, Instant)>,
    /// The nodes that did not take the last commits which they were offered.
    failed: BTreeSet<NodeId>,
    /// The last version that this node has committed as the leader.
    committed: Version,
}

impl State {
    fn has(&self, node: NodeId, version: Version) -> bool {
        self.versions.get(&node).is_some_and(|its| *its >= version)
    }
}

impl VersionHolders {
    pub fn start(env: &Arc<dyn Env>, node: Node, transport: Arc<dyn Transport>, replica: Arc<Replica>) -> Arc<Self> {
        let (state, held, changed) = Default::default();
        let holders = Arc::new(Self { node, transport, replica, state, held, changed });
        env.start(holders.clone().keep_passing_on());
        holders
    }

    /// Whether this version is known to be held.
    pub fn is_held(&self, catalog: &Catalog) -> bool {
        catalog.quorum(self.replica.owner()).members.is_empty() || *self.held.borrow() >= catalog.version
    }

    /// Waits until no poll can miss this version, which this node has. That may take for ever, so the caller sets a deadline.
    pub async fn until_held(&self, catalog: &Arc<Catalog>) {
        if self.is_held(catalog) {
            return;
        }
        self.update(|state| {
            _ = state.wanted.entry(catalog.version).or_insert_with(|| (catalog.clone(), Instant::now()))
        });
        if !self.is_held(catalog) {
            self.changed.notify_one();
            _ = self.held.subscribe().wait_for(|held| *held >= catalog.version).await;
        }
    }

    /// For how long the oldest version that is waited for has not been held.
    pub fn waiting_time(&self) -> Duration {
        self.state.lock().wanted.values().map(|(_, since)| since.elapsed()).max().unwrap_or_default()
    }

    /// Sends a leader's commit to every broker and coordinator, so that a query's first guess of its version is nearly always right.
    pub fn announce(&self, committed: &Catalog) {
        if committed.format >= Format::V0_5 {
            self.state.lock().committed = committed.version;
            self.changed.notify_one();
        }
    }

    /// Notes that a node has said that it has `version`.
    pub fn note(&self, node: NodeId, version: Version) {
        if !self.state.lock().has(node, version) {
            self.update(|state| {
                _ = state.versions.entry(node).and_modify(|its| *its = version.max(*its)).or_insert(version)
            });
        }
    }

    /// Changes the state, and then looks which versions are held.
    fn update(&self, change: impl FnOnce(&mut State)) {
        let (owner, newest, mut state) = (self.replica.owner(), self.replica.newest(), self.state.lock());
        change(&mut state);
        let is_held = |catalog: &&Arc<Catalog>| {
            let is_own = |id| catalog.nodes.get(&id).is_some_and(|node| node.name == self.node.name);
            // Without a quorum, a version is safe only on a node that every poll reaches.
            (!catalog.quorum(owner).members.is_empty() || catalog.may_be_exposed_by(owner, &self.node))
                && catalog.is_held(owner, |id| is_own(id) || state.has(id, catalog.version))
        };
        let candidates = state.wanted.values().map(|(catalog, _)| catalog).chain([&newest]);
        let held = candidates.filter(is_held).map(|catalog| catalog.version).fold(*self.held.borrow(), Version::max);
        state.wanted.retain(|version, _| *version > held);
        // A later version serves for an earlier one, so the ends are enough, however long the wait lasts.
        if let Some((&between, _)) = state.wanted.iter().nth(1).filter(|_| state.wanted.len() > 2) {
            state.wanted.remove(&between);
        }
        self.held.send_if_modified(|known| std::mem::replace(known, held) < held);
    }

    /// The nodes that are to be sent commits now, and when that list grows by itself.
    fn receivers(&self) -> (Vec<(NodeId, Arc<Node>)>, Option<Instant>) {
        let (catalog, state) = (self.replica.newest(), self.state.lock());
        let quorum = catalog.quorum(self.replica.owner());
        let wanted = state.wanted.keys().next_back().copied().unwrap_or_default();
        let brokers_from = state.wanted.values().map(|(_, since)| *since + TURN_TO_BROKERS_AFTER).min();
        let needs_brokers = brokers_from.is_some_and(|from| from <= Instant::now())
            || !quorum.has_majority(|id| !state.failed.contains(&id));
        let lacks_commits = |(id, node): &(NodeId, &Arc<Node>)| {
            let is_needed = quorum.members.contains(id) || needs_brokers && node.role == Role::Broker;
            let due = if is_needed { wanted.max(state.committed) } else { state.committed };
            node.name != self.node.name && due > Version::default() && !state.has(*id, due)
        };
        let receivers = catalog.replicas().filter(lacks_commits).map(|(id, node)| (id, node.clone())).collect();
        (receivers, brokers_from.filter(|_| !needs_brokers))
    }

    /// Each node is sent one request at a time, so a slow one gets several commits at once, and holds no other up.
    async fn keep_passing_on(self: Arc<Self>) {
        let (mut busy, mut requests) = (BTreeSet::new(), FuturesUnordered::new());
        let mut versions = self.replica.watch();
        loop {
            self.update(|_| ());
            let (receivers, grows_at) = self.receivers();
            requests
                .extend(receivers.into_iter().filter(|(id, _)| busy.insert(*id)).map(|it| self.pass_on(it.0, it.1)));
            let is_waiting = !self.state.lock().wanted.is_empty();
            tokio::select! {
                biased;
                Some(id) = requests.next() => busy.retain(|other| *other != id),
                () = self.changed.notified() => {}
                // A later version may have another quorum, or fewer brokers.
                _ = versions.changed(), if is_waiting => {}
                () = async { sleep_until(grows_at.expect("it is checked below")).await }, if grows_at.is_some() => {}
            }
        }
    }

    async fn pass_on(&self, id: NodeId, node: Arc<Node>) -> NodeId {
        let (known, has_failed) = {
            let state = self.state.lock();
            (state.versions.get(&id).copied(), state.failed.contains(&id))
        };
        let after = known.unwrap_or(Version(self.replica.newest().version.0 - 1));
        // A node that is down would be sent megabytes again and again, so it must first answer.
        let commits = if has_failed { Vec::new() } else { self.replica.commits_after(after) };
        let request = PassOn { name: node.name.clone(), owner: self.replica.owner(), after, commits };
        let reply = self.transport.call(&node.address, request, PASS_TIMEOUT).await;
        if let Ok(version) = reply {
            self.note(id, version);
        }
        if reply.is_ok_and(|version| has_failed || Some(version) > known) {
            self.state.lock().failed.remove(&id);
        } else {
            self.state.lock().failed.insert(id);
            self.changed.notify_one();
            sleep(RETRY_PAUSE).await;
        }
        id
    }
}

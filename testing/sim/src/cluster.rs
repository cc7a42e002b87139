//! The machines, each of which starts its real role again whenever it dies.

use crate::{
    check::{History, Ledger},
    outages::{NEWCOMERS, Outages},
    scenario::{Fault, Scenario},
    world::{Files, Kafka, KafkaClient, Network, Process, Volume, Wiretap, World, ms},
};
use baton_broker::Broker;
use baton_catalog::{Node, Replica, Role};
use baton_coordinator::Coordinator;
use baton_ingest::Ingester;
use baton_log::{Log, LogNode, Logs};
use baton_scan::Pool;
use baton_server::Server;
use baton_storage::{FileSequence, StoreError};
use baton_types::{EnvExt, FileId, FileRef, Offset, Version};
use baton_wire::Handler;
use parking_lot::Mutex;
use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
};
use tokio::time::sleep;

pub const DEEP: &str = "deep-storage";
const LOG: &str = "log";
const INGESTERS: [&str; 3] = ["ingester-0", "ingester-1", "ingester-2"];
const SERVERS: [&str; 16] = [
    "server-0",
    "server-1",
    "server-2",
    "server-3",
    "server-4",
    "server-5",
    "server-6",
    "server-7",
    "server-8",
    "server-9",
    "server-10",
    "server-11",
    "server-12",
    "server-13",
    "server-14",
    "server-15",
];
const COORDINATORS: [&str; 3] = ["coordinator-0", "coordinator-1", "coordinator-2"];
const BROKERS: [&str; 12] = [
    "broker-0",
    "broker-1",
    "broker-2",
    "broker-3",
    "broker-4",
    "broker-5",
    "broker-6",
    "broker-7",
    "broker-8",
    "broker-9",
    "broker-10",
    "broker-11",
];

pub struct Machine {
    pub name: &'static str,
    pub role: Role,
    pub disk: Arc<Volume>,
    process: Mutex<Arc<Process>>,
    broker: Mutex<Option<Arc<Broker>>>,
}

impl Machine {
    /// The last that was started. It may be dead.
    pub fn process(&self) -> Arc<Process> {
        self.process.lock().clone()
    }

    pub fn broker(&self) -> Option<Arc<Broker>> {
        self.broker.lock().clone()
    }
}

pub struct Cluster {
    pub world: Arc<World>,
    pub scenario: Scenario,
    pub machines: Vec<Machine>,
    pub deep: Arc<Volume>,
    pub kafka: Arc<Kafka>,
    pub ledger: Arc<Ledger>,
    pub history: Mutex<History>,
    /// The files that faults have damaged in deep storage, with the fingerprint that this left.
    pub damaged: Mutex<BTreeSet<(FileId, Option<u64>)>>,
    pub network: Arc<Network>,
    pub wiretap: Arc<Wiretap>,
    pub newcomers_start: tokio_util::sync::CancellationToken,
}

impl Cluster {
    pub fn new(world: Arc<World>, scenario: Scenario) -> Arc<Self> {
        let roles: [(Role, &[&'static str]); 5] = [
            (Role::Log, if scenario.kafka { &[] } else { &[LOG] }),
            (Role::Ingester, &INGESTERS[..scenario.ingesters]),
            (Role::Server, &SERVERS[..scenario.servers]),
            (Role::Coordinator, &COORDINATORS[..scenario.coordinators]),
            (Role::Broker, &BROKERS[..scenario.brokers]),
        ];
        let machine = |role, name| {
            let process = Mutex::new(world.process(name));
            Machine { name, role, disk: Volume::disk(name), process, broker: Mutex::default() }
        };
        let machines = roles.iter().flat_map(|(role, names)| names.iter().map(|name| machine(*role, *name)));
        let newcomers = NEWCOMERS.into_iter().filter(|_| scenario.outages == Some(Outages::AmongFaults));
        let machines = machines.chain(newcomers.map(|(role, name)| machine(role, name))).collect();
        let kafka = Arc::new(Kafka::new(scenario.faults.contains(&Fault::LogCompaction)));
        let ledger = Ledger::new(world.clone(), scenario.garbage_grace);
        for _ in 0..scenario.partitions {
            kafka.add_partition(Offset(world.dice.one_of([0, 0, 1_000])));
        }
        let witness = ledger.clone();
        let deep = Volume::deep(DEEP, move |path| witness.note_deletion(path));
        let witness = ledger.clone();
        let network = Arc::new(Network::new(move |node, version| witness.note_seen_by(node, version)));
        let (history, damaged, newcomers_start) = Default::default();
        Arc::new(Self {
            world,
            scenario,
            machines,
            deep,
            kafka,
            ledger,
            history,
            damaged,
            network,
            wiretap: Arc::default(),
            newcomers_start,
        })
    }

    pub fn start(self: &Arc<Self>) {
        (0..self.machines.len()).for_each(|index| self.world.start(self.clone().supervise(index)));
    }

    /// Frees all that the run has made.
    pub fn end(&self) {
        self.machines.iter().for_each(|machine| drop(machine.broker.lock().take()));
        self.network.close();
        self.world.end();
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Machine> {
        self.machines.iter().filter(move |machine| machine.role == role)
    }

    /// Has some broker that is alive do `work`. `None` if there is none, or it dies.
    pub async fn on_broker<T: Send + 'static, F>(&self, work: impl FnOnce(Arc<Broker>) -> F) -> Option<T>
    where
        F: Future<Output = T> + Send + 'static,
    {
        Some(self.query(work).await?.0)
    }

    /// As [`Self::on_broker`], but also returns the oldest version that a query may pin. That is the head, unless the broker
    /// polled meanwhile: a poll misses what only a newcomer has seen, or only a minority of the quorum.
    pub async fn query<T: Send + 'static, F>(&self, work: impl FnOnce(Arc<Broker>) -> F) -> Option<(T, Version)>
    where
        F: Future<Output = T> + Send + 'static,
    {
        let running = self.machines.iter().filter_map(|it| Some((it.process(), it.broker.lock().clone()?)));
        let (process, broker) = self.world.dice.any(running.filter(|(process, _)| process.is_alive()))?;
        let (head, witnessed) = (self.ledger.catalog().version, self.ledger.witnessed());
        let polls = self.network.polls_by(process.name);
        let done = process.run(work(broker)).await?;
        Some((done, if self.network.polls_by(process.name) == polls { head } else { witnessed }))
    }

    /// The producers reach the log without a broker, so the brokers are told as if an append had passed them.
    pub fn note_append(&self, table: baton_types::TableId) {
        self.machines
            .iter()
            .filter_map(|it| it.broker.lock().clone())
            .for_each(|broker| drop(broker.note_append(table)));
    }

    pub fn log(&self, process: &Arc<Process>) -> Arc<dyn Log> {
        match self.scenario.kafka {
            true => Arc::new(KafkaClient { kafka: self.kafka.clone(), process: process.clone() }),
            false => Arc::new(Logs::new(self.network.socket(process), Some(LOG.into()))),
        }
    }

    async fn supervise(self: Arc<Self>, index: usize) {
        let (world, machine, mut old_disk) = (&self.world, &self.machines[index], Files::new());
        loop {
            let (this, process) = (self.clone(), machine.process());
            process.start(async move {
                let machine = &this.machines[index];
                if machine.is_newcomer() {
                    this.world.calm.run_until_cancelled(this.newcomers_start.cancelled()).await;
                }
                // As a service manager would, when the program exits because its storage fails.
                while this.boot(machine).await.is_err() {
                    sleep(ms(500)).await;
                }
            });
            process.died.cancelled().await;
            drop(machine.broker.lock().take());
            if world.flushed.is_cancelled() {
                return;
            }
            world.endure(world.dice.duration(50, if self.scenario.gentle { 6_000 } else { 25_000 })).await;
            if machine.role == Role::Server && self.scenario.faults.contains(&Fault::Disk) && self.may_lose_copies() {
                let mut disk = machine.disk.state.lock();
                let other = std::mem::replace(&mut old_disk, disk.files.clone());
                if world.dice.chance(0.6) {
                    world.count("disks swapped for empty or old ones");
                    tracing::info!(machine.name, "FAULT: its disk is swapped");
                    disk.swap(if world.dice.chance(0.5) { other } else { Files::new() });
                }
            }
            let next = world.process(machine.name);
            next.skew.store(process.skew.load(Relaxed), Relaxed);
            *machine.process.lock() = next;
        }
    }

    /// No file that is in use is damaged in deep storage, so servers' copies are not the last.
    pub fn may_lose_copies(&self) -> bool {
        let (catalog, deep) = (self.ledger.catalog(), self.deep.state.lock());
        let is_damaged = |id: FileId| self.damaged.lock().contains(&(id, deep.durable(&id.path())));
        let is_repaired =
            |file: &FileRef| file.packed.is_some() && deep.durable(&file.id.path()).is_some() && !is_damaged(file.id);
        !catalog.files().any(|file| is_damaged(file.object()) && !is_repaired(&file))
    }

    async fn boot(&self, machine: &Machine) -> Result<(), StoreError> {
        let (process, dice) = (machine.process(), &self.world.dice);
        let (env, transport) = (process.clone(), self.wiretap.on(self.network.socket(&process)));
        let (deep, disk, pool) = (self.deep.mount(&process), machine.disk.mount(&process), Arc::new(Pool::inline()));
        let (name, coordinators) = (machine.name, self.with_role(Role::Coordinator).map(|it| it.name.into()).collect());
        let node = Node { name: name.into(), role: machine.role, address: name.into(), zone: String::new() };
        let handler: Arc<dyn Handler> = match machine.role {
            Role::Log => LogNode::start(env, disk).await?,
            Role::Ingester => {
                let config = self.scenario.ingester(dice, node, coordinators);
                tracing::debug!(?config);
                Ingester::start(env, config, transport, deep, self.log(&process), pool)
            }
            Role::Server => {
                let mut config = Scenario::server(dice, node, coordinators);
                config.file_partial_rows = 0;
                // With little memory, a holder has only the newest ticks.
                if !self.scenario.gentle && dice.chance(0.3) {
                    config.live_bytes = dice.spread(20_000, 2_000_000);
                }
                tracing::debug!(?config);
                Server::start(env, config, transport, deep, disk, pool)
            }
            Role::Coordinator => {
                let (config, replica) = (self.scenario.coordinator(dice, node, coordinators), self.replica(&process));
                Coordinator::start(env, config, transport, replica.await?, deep, disk, self.log(&process))
            }
            Role::Broker => {
                let (config, replica) = (self.scenario.broker(dice, node, coordinators), self.replica(&process).await?);
                let broker = Broker::start(env, config, transport, replica, deep, self.log(&process));
                self.history.lock().broker_starts.push(self.world.elapsed());
                machine.broker.lock().insert(broker).clone()
            }
        };
        self.network.listen(process, handler);
        Ok(())
    }

    async fn replica(&self, process: &Arc<Process>) -> Result<Arc<Replica>, StoreError> {
        let deep = self.deep.mount(process);
        let sequence = self.ledger.watch(process.name, FileSequence::in_store(deep.clone()).await?);
        Ok(Replica::start(process.clone(), sequence, deep))
    }
}

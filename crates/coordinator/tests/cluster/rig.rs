//! Real coordinators among stand-ins for the other roles, on a paused clock.

use async_trait::async_trait;
use baton_catalog::{Catalog, Checkpoint, LogIdentity, Node, Op, Quorum, Replica, Role, Table, TableOp, Tail};
use baton_coordinator::{Config, Coordinator};
use baton_log::{Log, Logs};
use baton_storage::{MemorySequence, MemoryStore, Store};
use baton_types::{
    Content, Env, EnvExt, FileId, FileRef, Interval, LoadId, Millis, Offset, Partition, SegmentMeta, TableId,
    TableSpec, Uptime, Version, time,
};
use baton_wire::*;
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::Relaxed},
    },
    task::{Poll, Waker},
    time::Duration,
};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

pub const TABLE: TableId = TableId(1);
/// The jobs of a table with this name never end.
pub const ENDLESS: &str = "endless";
/// Noon on the 15th of a month.
pub const START: Millis = 1_800_014_400_000;

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

type Listener = (Arc<Process>, Arc<dyn Handler>);

#[derive(Default)]
struct Network {
    processes: Mutex<BTreeMap<String, Listener>>,
    /// Each of these reaches only the others among them.
    island: Mutex<BTreeSet<String>>,
    random: AtomicU64,
    /// Work that is handed to other threads never ends.
    compute_hangs: AtomicBool,
}

pub struct Process {
    name: String,
    network: Arc<Network>,
    born: Instant,
    pub skew: AtomicI64,
    pub reaches_log: AtomicBool,
    killed: CancellationToken,
    /// While it is paused, the tasks that wait to go on.
    paused: Arc<Mutex<Option<Vec<Waker>>>>,
}

impl Process {
    fn run<F: Future + Send + 'static>(&self, task: F) -> impl Future<Output = Option<F::Output>> + use<F> {
        let (paused, killed, mut task) = (self.paused.clone(), self.killed.clone(), task.boxed());
        self.killed.clone().run_until_cancelled_owned(std::future::poll_fn(move |context| {
            let waits = paused.lock().as_mut().map(|waiting| waiting.push(context.waker().clone())).is_some();
            if waits || killed.is_cancelled() { Poll::Pending } else { task.poll_unpin(context) }
        }))
    }

    pub fn kill(&self) {
        self.killed.cancel();
    }

    pub fn pause(&self) {
        *self.paused.lock() = Some(Vec::new());
    }

    pub fn resume(&self) {
        self.paused.lock().take().into_iter().flatten().for_each(Waker::wake);
    }
}

impl Env for Process {
    fn now(&self) -> Millis {
        START + self.born.elapsed().as_millis() as Millis + self.skew.load(Relaxed)
    }

    fn random(&self) -> u64 {
        let mixed = (self.network.random.fetch_add(1, Relaxed) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        // The high half of a commit's nonce is the step to a new table's id. Without it, the first table is `TABLE`.
        (mixed ^ mixed >> 31).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(self.run(task));
    }

    fn uptime(&self) -> Option<Uptime> {
        Some(Uptime { boot: self.name.clone(), length: self.born.elapsed() })
    }

    fn spawn_compute(&self, _: bool, work: Box<dyn FnOnce() + Send>) {
        if self.network.compute_hangs.load(Relaxed) { std::mem::forget(work) } else { work() }
    }
}

#[async_trait]
impl Transport for Process {
    async fn exchange(&self, address: &str, request: Bytes) -> Result<Bytes, CallError> {
        sleep(Duration::from_millis(1)).await;
        if [address, &self.name].iter().filter(|name| self.network.island.lock().contains(**name)).count() == 1 {
            return std::future::pending().await;
        }
        let refused = || CallError::Unreachable("connection refused".into());
        let (process, handler) = self.network.processes.lock().get(address).cloned().ok_or_else(refused)?;
        process.run(async move { handler.respond(&request).await }).await.ok_or_else(refused)
    }
}

/// A server's disk. It outlives the process.
#[derive(Default)]
pub struct Disk {
    /// A coordinator's own folder.
    folder: Arc<MemoryStore>,
    pub files: Mutex<BTreeSet<FileId>>,
    pub loaded: AtomicU64,
    pub full: AtomicBool,
}

struct Server {
    disk: Arc<Disk>,
    deep: Arc<MemoryStore>,
    process: Arc<Process>,
}

#[async_trait]
impl Handler for Server {
    async fn handle(&self, request: Request) -> Result<Bytes, CallError> {
        match request {
            Request::Ping(_) => answer::<baton_wire::Ping>(()),
            Request::Hold(_) if self.disk.full.load(Relaxed) => Err(CallError::Failed("the disk is full".into())),
            Request::Hold(Hold { files, .. }) => {
                for file in files {
                    self.deep.get(&file.id.path()).await.map_err(|error| CallError::Failed(error.to_string()))?;
                    self.disk.loaded.fetch_add(self.disk.files.lock().insert(file.id).into(), Relaxed);
                }
                answer::<Hold>(())
            }
            Request::Release(Release { garbage, spare, leased, .. }) => {
                let garbage = [garbage, leased].concat();
                self.disk.files.lock().retain(|id| !garbage.contains(id) && spare.iter().all(|file| file.id != *id));
                answer::<Release>(())
            }
            Request::Inventory(_) => answer::<Inventory>(self.disk.files.lock().iter().copied().collect()),
            Request::RunJob(job) if job.spec.name == ENDLESS => std::future::pending().await,
            Request::RunJob(RunJob { read_at, job: Job::Compact { inputs, .. }, .. }) => {
                let held = || inputs.iter().filter(|it| self.disk.files.lock().contains(&it.file.id)).count();
                let before = held();
                sleep(seconds(2)).await;
                if held() < before {
                    return Err(CallError::Failed("an input has gone".into()));
                }
                let span = Interval::new(START - time::DAY, START - time::DAY + 1);
                let files = vec![write(&self.process, &self.deep, read_at, span, inputs.len() as u64).await];
                answer::<RunJob>(baton_wire::JobDone { files, cpu: Duration::ZERO })
            }
            other => Err(other.misdirected()),
        }
    }
}

/// A file's size is its number of rows.
async fn write(env: &Process, deep: &MemoryStore, stamp: Version, span: Interval, rows: u64) -> SegmentMeta {
    let id = env.new_file(stamp, baton_types::Format::PREVIOUS);
    deep.create(&id.path(), Bytes::new()).await.unwrap();
    let content = Content::Rows { rows, key: None, layout: Default::default() };
    SegmentMeta {
        file: FileRef { id, bytes: rows, checksum: 0, packed: None },
        decoded_bytes: rows,
        spans: span.into(),
        content,
        ranges: None,
        tenants: None,
    }
}

pub struct Rig {
    /// What coordinators that start from now on take for the log.
    pub kafka: Option<Arc<dyn Log>>,
    network: Arc<Network>,
    born: Instant,
    sequence: Arc<MemorySequence>,
    pub deep: Arc<MemoryStore>,
    tune: fn(&mut Config),
    pub disks: BTreeMap<String, Arc<Disk>>,
    pub client: Arc<Process>,
    pub leader: Arc<Leader>,
    replica: Arc<Replica>,
}

pub const COORDINATORS: [&str; 3] = ["coordinator-0", "coordinator-1", "coordinator-2"];

fn node(name: &str, role: Role) -> Node {
    Node { name: name.into(), role, address: name.into(), zone: String::new() }
}

fn process(network: &Arc<Network>, born: Instant, name: &str) -> Arc<Process> {
    let (skew, killed, paused) = Default::default();
    Arc::new(Process {
        name: name.into(),
        network: network.clone(),
        born,
        skew,
        reaches_log: true.into(),
        killed,
        paused,
    })
}

fn heartbeats(process: &Arc<Process>, role: Role, report: impl Fn() -> Report + Send + Sync + 'static) -> Arc<Leader> {
    let (env, coordinators) = (process.clone() as Arc<dyn Env>, COORDINATORS.map(String::from).into());
    Leader::start(&env, process.clone(), coordinators, node(&process.name, role), report)
}

impl Rig {
    /// Three coordinators, three ingesters, three servers, and a table with six partitions and a week's retention.
    pub async fn new(tune: fn(&mut Config)) -> Self {
        let (network, born) = (Arc::<Network>::default(), Instant::now());
        let (sequence, deep) = (Arc::<MemorySequence>::default(), Arc::<MemoryStore>::default());
        let client = process(&network, born, "broker-0");
        let leader = heartbeats(&client, Role::Broker, Report::default);
        let replica = Replica::start(client.clone(), sequence.clone(), deep.clone());
        let mut rig =
            Self { kafka: None, network, born, sequence, deep, tune, disks: BTreeMap::new(), client, leader, replica };
        for role in ["coordinator", "ingester", "server"] {
            (0..3).for_each(|number| rig.start(&format!("{role}-{number}")));
        }
        sleep(seconds(2)).await;
        let spec = r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"}], "source": {"partitions": 6},
                       "retention": "7d"}"#;
        rig.propose(Op::CreateTable(TableSpec::from_json(spec).unwrap().into())).await.unwrap();
        sleep(seconds(2)).await;
        rig
    }

    pub fn start(&mut self, name: &str) {
        let process = process(&self.network, self.born, name);
        let disk = self.disks.entry(name.into()).or_default().clone();
        let mut handler: Arc<dyn Handler> =
            Arc::new(Server { disk: disk.clone(), deep: self.deep.clone(), process: process.clone() });
        if name.starts_with("coordinator") {
            let mut config = Config::new(node(name, Role::Coordinator), COORDINATORS.map(String::from).into());
            config.job_slots = 0;
            (self.tune)(&mut config);
            let replica = Replica::start(process.clone(), self.sequence.clone(), self.deep.clone());
            let log = self.kafka.clone().unwrap_or_else(|| Arc::new(Logs::new(process.clone(), None)));
            handler = Coordinator::start(
                process.clone(),
                config,
                process.clone(),
                replica,
                self.deep.clone(),
                disk.folder.clone(),
                log,
            );
        } else if name.starts_with("ingester") {
            process.start(ingest(process.clone()));
        } else {
            let capacity_bytes = if name.ends_with("-limited") { 1 << 40 } else { 0 };
            heartbeats(&process, Role::Server, move || Report { capacity_bytes, ..Report::default() });
        }
        self.network.processes.lock().insert(name.into(), (process, handler));
    }

    pub fn process(&self, name: &str) -> Arc<Process> {
        self.network.processes.lock()[name].0.clone()
    }

    pub fn cut_off(&self, names: &[&str]) {
        *self.network.island.lock() = names.iter().map(|name| name.to_string()).collect();
    }

    pub async fn catalog(&self) -> Arc<Catalog> {
        self.replica.head().await.unwrap()
    }

    pub async fn quorum(&self) -> Quorum {
        self.catalog().await.quorum(self.replica.owner()).clone()
    }

    pub async fn table(&self) -> Arc<Table> {
        self.catalog().await.tables[&TABLE].clone()
    }

    pub fn hang_compute(&self) {
        self.network.compute_hangs.store(true, Relaxed);
    }

    /// What the broker's last heartbeat was answered with.
    pub fn welcome(&self) -> Welcome {
        self.leader.welcome().unwrap()
    }

    pub async fn leading(&self) -> String {
        self.catalog().await.leader.clone().unwrap()
    }

    pub async fn propose(&self, op: Op) -> Result<Version, CallError> {
        let (stamp, id) = (self.catalog().await.version, self.client.random());
        self.leader
            .call(Propose { stamp, id, op, receipt: None, premises: None, clock: self.client.now() }, seconds(30))
            .await
    }

    pub async fn status(&self) -> Status {
        self.leader.call(GetStatus, seconds(10)).await.unwrap()
    }

    pub async fn state(&self, name: &str) -> NodeState {
        self.status().await.nodes.iter().find(|it| it.node.name == name).unwrap().state
    }

    pub async fn settle(&self) {
        let deadline = Instant::now() + seconds(600);
        while !self.status().await.settled {
            assert!(Instant::now() < deadline, "it does not settle: {:#?}", self.status().await);
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// One row, yesterday.
    pub async fn file(&self) -> SegmentMeta {
        let span = Interval::new(START - time::DAY, START - time::DAY + 1);
        write(&self.client, &self.deep, self.catalog().await.version, span, 1).await
    }

    pub async fn stage(&self, count: u64, replace: Option<Interval>) -> Op {
        let load = LoadId(self.client.random());
        let files = futures::future::join_all((0..count).map(|_| self.file())).await;
        for op in [TableOp::BeginLoad { load, replace }, TableOp::Stage { load, files }] {
            self.propose(Op::Table(TABLE, op)).await.unwrap();
        }
        Op::Table(TABLE, TableOp::FinishLoad { load, files: count })
    }

    pub async fn load(&self, count: u64) {
        self.propose(self.stage(count, None).await).await.unwrap();
    }

    /// Saves one more event, as the partition's leader would.
    pub async fn checkpoint(&self, partition: u32) -> Result<Arc<Tail>, CallError> {
        let (tail, partition) = (self.table().await.tails[partition as usize].clone(), Partition(partition));
        let checkpoint = Checkpoint {
            partition,
            epoch: tail.epoch,
            offsets: tail.saved..Offset(tail.saved.0 + 1),
            file: Some(self.file().await),
            log: LogIdentity(0),
            bookmarks: Default::default(),
            columns: 1,
            rejected: 0,
            rejects: None,
            records: None,
            filtered: 0,
            too_old: 0,
            accepted_from: 0,
            digest: Default::default(),
            landmarks: None,
            ids: None,
            key_formats: Default::default(),
        };
        self.leader.call(Save { table: TABLE, partition, op: TableOp::Checkpoint(checkpoint) }, seconds(10)).await
    }

    pub async fn seal(&self, partition: u32) {
        let (tail, partition) = (self.checkpoint(partition).await.unwrap(), Partition(partition));
        let (offsets, files) = (tail.sealed..tail.saved, vec![self.file().await]);
        let op = TableOp::Seal { partition, epoch: tail.epoch, offsets, files };
        self.leader.call(Save { table: TABLE, partition, op }, seconds(10)).await.unwrap();
    }

    /// Every segment has this many holders, and they have it.
    pub async fn assert_copies(&self, copies: usize) {
        let catalog = self.catalog().await;
        for segment in catalog.tables[&TABLE].timeline.iter() {
            assert_eq!(segment.holders.len(), copies);
            let has = |holder| self.disks[&catalog.nodes[holder].name].files.lock().contains(&segment.id());
            assert!(segment.holders.iter().all(has));
        }
    }

    pub fn on_disks(&self) -> usize {
        self.disks.values().map(|disk| disk.files.lock().len()).sum()
    }

    pub fn loaded(&self) -> u64 {
        self.disks.values().map(|disk| disk.loaded.load(Relaxed)).sum()
    }

    pub async fn in_deep_storage(&self) -> usize {
        self.deep.list(FileId::FOLDER).await.unwrap().len()
    }
}

/// Holds whatever it is assigned, at once.
async fn ingest(process: Arc<Process>) {
    let report = Arc::new(Mutex::new(Report::default()));
    let reported = report.clone();
    let (leader, mut after) = (heartbeats(&process, Role::Ingester, move || reported.lock().clone()), Version(0));
    loop {
        let Ok(told) = leader.call(WatchTails { node: process.name.clone(), after }, seconds(3)).await else {
            continue;
        };
        after = told.version;
        let held = told.tables.iter().flat_map(|table| &table.partitions).map(|it| PartitionReport {
            problem: None,
            unread_fields: Default::default(),
            table: TABLE,
            partition: it.partition,
            held: it.tail.saved,
            lag: Some(0),
            lost: Vec::new(),
            state: match it.leads {
                true if process.reaches_log.load(Relaxed) => Ingestion::Reading,
                true => Ingestion::Slowed("the log does not answer".into()),
                false => Ingestion::Following,
            },
        });
        report.lock().partitions = held.collect();
    }
}

//! What all the topics of one Kafka cluster share in this process, so that threads and connections do not grow with them.
//!
//! There are four clients: one describes topics, one asks for offsets, one fetches for all quiet partitions, and one probes
//! them. They are apart because Kafka answers a connection's requests in order, so a question would wait
//! behind a fetch's long poll.

use super::{
    client::{self, Client, Connector},
    describer::Describer,
    group::Groups,
    native::PartitionConsumer,
    watermarks::{self, WatermarkQuestions},
};
use baton_types::{Offset, Offsets, Partition, Start};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Deref, DerefMut},
    sync::{Arc, Once, Weak},
    time::{Duration, Instant},
};
use tokio::sync::Semaphore;

/// The timeout of one request to Kafka.
pub const TIMEOUT: Duration = Duration::from_secs(3);
/// How many threads may wait for one Kafka cluster. Each broker has its share, so that a dead one cannot take them all.
const WAITING_THREADS: usize = 32;
/// A broker's share of those threads is at least this, however many brokers there are.
const MIN_THREADS_PER_BROKER: usize = 2;

/// The properties of every client that fetches records. The operator cannot override them.
const CONSUMER_SETTINGS: &[(&str, &str)] = &[
    ("isolation.level", "read_committed"),
    ("auto.offset.reset", "error"),
    ("enable.auto.commit", "false"),
    ("enable.auto.offset.store", "false"),
    // This is the only way to learn of the transaction markers and aborted records at a partition's end.
    ("enable.partition.eof", "true"),
    ("check.crcs", "true"),
    // A quota can keep a fetch waiting for the 11 s over which Kafka measures it. Readers notice a dead leader sooner.
    ("socket.timeout.ms", "15000"),
    ("fetch.wait.max.ms", "100"),
    ("fetch.min.bytes", "262144"),
    ("max.partition.fetch.bytes", "1048576"),
    ("fetch.queue.backoff.ms", "5"),
    // This pause also follows each reply that was not inflated to its end.
    ("fetch.error.backoff.ms", "20"),
    ("queued.max.messages.kbytes", "4096"),
    ("queued.min.messages", "40000"),
];
/// The smaller buffers of a shared client, whose partitions reserve no memory for fetching ahead (see `prefetch.rs`).
const SHARED_SETTINGS: &[(&str, &str)] = &[
    ("max.partition.fetch.bytes", "262144"),
    ("queued.max.messages.kbytes", "512"),
    ("fetch.error.backoff.ms", "100"),
];
/// Under a quota, Kafka withholds a reply for as long as it would exceed that, and all that a probe fetches ahead is wasted.
const FRUGAL_SETTINGS: &[(&str, &str)] =
    &[("max.partition.fetch.bytes", "262144"), ("fetch.min.bytes", "65536"), ("queued.max.messages.kbytes", "1024")];
/// A shared client for probes reads only records that are there already, so Kafka need not wait for more. It asks
/// the leader, whose offsets the records are compared with.
const PROBING_SETTINGS: &[(&str, &str)] = &[("fetch.wait.max.ms", "1"), ("fetch.min.bytes", "1"), ("client.rack", "")];
/// A client for landmarks wants one record at each place. Kafka sends a whole batch at least, and this asks for little more.
const SAMPLING_SETTINGS: &[(&str, &str)] = &[("max.partition.fetch.bytes", "8192"), ("queued.min.messages", "1")];

/// This process's clients of one Kafka cluster.
pub struct Cluster {
    pub connector: Connector,
    pub describer: Describer,
    pub groups: Groups,
    /// The clients that ask for committed offsets, and for where partitions end beyond their open transactions.
    offsets_client: KeptClient,
    ends_client: KeptClient,
    shared: SharedClients,
    probing: SharedClients,
    sampling: SharedClients,
    /// Each broker's share of the waiting threads, by its id.
    threads: Mutex<BTreeMap<i32, Arc<Semaphore>>>,
    /// Likewise, so that a dead broker holds up no question to another.
    watermarks: Mutex<BTreeMap<i32, Arc<WatermarkQuestions>>>,
}

/// A client that is made when it is first needed, and when that was.
type KeptClient = Mutex<Option<(Arc<Client>, Instant)>>;

/// Shared clients of one kind. One reads a partition at only one position, so there are several if a partition has several readers.
type SharedClients = Mutex<Vec<Weak<SharedClient>>>;

struct SharedClient {
    client: Arc<Client>,
    partitions: Mutex<BTreeSet<(String, Partition)>>,
    connecting: Once,
}

/// One partition's use of a shared client. No other reader can read the partition through that client until this is dropped.
struct SharedUse {
    shared: Arc<SharedClient>,
    partition: (String, Partition),
}

impl SharedUse {
    fn into_consumer(self) -> Result<Consumer, String> {
        let (topic, partition) = &self.partition;
        let native = PartitionConsumer::new(self.shared.client.clone(), topic, *partition, true)?;
        Ok(Consumer { native, shared_use: Some(self), probed_by: None, asks_for_much: false })
    }
}

impl Drop for SharedUse {
    fn drop(&mut self) {
        self.shared.partitions.lock().remove(&self.partition);
    }
}

/// A consumer of one partition, on a client of its own or a shared one. Dropping it blocks until librdkafka has stopped it.
pub struct Consumer {
    /// This field is dropped first, since the consumer must have stopped before another reader can take its place.
    native: PartitionConsumer,
    shared_use: Option<SharedUse>,
    /// The client that last probed for this consumer, which is kept for as long as any such consumer.
    probed_by: Option<Arc<SharedClient>>,
    /// Whether its replies may be larger than a small quota ever lets through.
    pub asks_for_much: bool,
}

impl Consumer {
    pub fn is_shared(&self) -> bool {
        self.shared_use.is_some()
    }

    /// Keeps the client of `probing`, so that the next probe need not make another.
    pub fn keep_client_of(&mut self, probing: &Self) {
        self.probed_by = probing.shared_use.as_ref().map(|it| it.shared.clone());
    }

    /// See [`client::Connections::fetched_bytes`].
    pub fn fetched_bytes(&self) -> u64 {
        self.client.context().fetched_bytes()
    }
}

impl Deref for Consumer {
    type Target = PartitionConsumer;

    fn deref(&self) -> &PartitionConsumer {
        &self.native
    }
}

impl DerefMut for Consumer {
    fn deref_mut(&mut self) -> &mut PartitionConsumer {
        &mut self.native
    }
}

impl Cluster {
    pub fn new(connector: Connector) -> Self {
        Self {
            describer: Describer::start(connector.clone()),
            groups: Groups::new(connector.clone()),
            connector,
            offsets_client: Mutex::default(),
            ends_client: Mutex::default(),
            shared: Mutex::default(),
            probing: Mutex::default(),
            sampling: Mutex::default(),
            threads: Mutex::default(),
            watermarks: Mutex::default(),
        }
    }

    /// Runs `work`, which may wait for the broker `leader`, on one of that broker's threads.
    pub async fn blocking<T: Send + 'static>(&self, leader: i32, work: impl FnOnce() -> T + Send + 'static) -> T {
        let share = (WAITING_THREADS / self.describer.brokers().max(1)).max(MIN_THREADS_PER_BROKER);
        let threads = self.threads.lock().entry(leader).or_insert_with(|| Arc::new(Semaphore::new(share))).clone();
        let _thread = threads.acquire().await;
        run_blocking(work).await
    }

    pub fn own_consumer(&self, topic: &str, partition: Partition) -> Result<Consumer, String> {
        let asks_for_much = !self.connector.quota.is_tight();
        let sizes = if asks_for_much { &[] } else { FRUGAL_SETTINGS };
        let client = Arc::new(self.connector.connect(&[CONSUMER_SETTINGS, sizes].concat())?);
        Ok(Consumer {
            asks_for_much,
            native: PartitionConsumer::new(client, topic, partition, false)?,
            shared_use: None,
            probed_by: None,
        })
    }

    /// A consumer of one of the topic's `partitions`, on a shared client.
    pub fn shared_consumer(&self, topic: &str, partition: Partition, partitions: u32) -> Result<Consumer, String> {
        let shared_use = self.shared_use(&self.shared, &[], (topic.into(), partition))?;
        let SharedClient { client, connecting, .. } = &*shared_use.shared;
        // Asking connects a new client to the topic's leaders. Otherwise its first fetch would, and after that new
        // connection all its readers would verify their logs a second time.
        connecting.call_once(|| drop(offsets_at(client, topic, partitions, Start::Latest)));
        shared_use.into_consumer()
    }

    pub fn probing_consumer(&self, topic: &str, partition: Partition) -> Result<Consumer, String> {
        self.shared_use(&self.probing, PROBING_SETTINGS, (topic.into(), partition))?.into_consumer()
    }

    pub fn sampling_consumer(&self, topic: &str, partition: Partition) -> Result<Consumer, String> {
        let settings = [PROBING_SETTINGS, SAMPLING_SETTINGS].concat();
        self.shared_use(&self.sampling, &settings, (topic.into(), partition))?.into_consumer()
    }

    /// Finds one of the `clients` that does not read this partition yet, or makes one with these further `settings`.
    fn shared_use(
        &self,
        clients: &SharedClients,
        settings: &[(&str, &str)],
        partition: (String, Partition),
    ) -> Result<SharedUse, String> {
        let mut all = clients.lock();
        all.retain(|shared| shared.strong_count() > 0);
        let free = all.iter().filter_map(Weak::upgrade).find(|it| it.partitions.lock().insert(partition.clone()));
        if let Some(shared) = free {
            return Ok(SharedUse { shared, partition });
        }
        let client = Arc::new(self.connector.connect(&[CONSUMER_SETTINGS, SHARED_SETTINGS, settings].concat())?);
        let shared = Arc::new(SharedClient {
            client,
            connecting: Once::new(),
            partitions: Mutex::new([partition.clone()].into()),
        });
        all.push(Arc::downgrade(&shared));
        Ok(SharedUse { shared, partition })
    }

    /// See [`crate::Log::offsets_at`].
    pub fn offsets_at(
        &self,
        topic: &str,
        partitions: u32,
        start: Start,
        settings: super::Settings,
    ) -> Result<Vec<Offset>, String> {
        offsets_at(&self.connector.connect(settings)?, topic, partitions, start)
    }

    /// See [`crate::Log::written_ends`].
    pub fn written_ends(&self, topic: &str, partitions: u32) -> Result<Vec<Offset>, String> {
        self.ask(&self.ends_client, super::UNCOMMITTED, |client| offsets_at(client, topic, partitions, Start::Latest))
    }

    /// The committed offsets that a partition holds.
    pub fn held(&self, topic: &str, partition: Partition, leader: i32) -> Result<Offsets, String> {
        let questions = self.watermarks.lock().entry(leader).or_default().clone();
        questions.ask((topic.into(), partition), |all| {
            self.ask(&self.offsets_client, &[], |client| watermarks::held(client, all))
        })
    }

    /// See [`super::cleanup::may_compact`].
    pub fn may_compact(&self, topic: &str, broker: i32) -> Result<bool, String> {
        self.ask(&self.offsets_client, &[], |client| super::cleanup::may_compact(client, topic, broker))
    }

    /// Asks a question through the `kept` client, which is made with these `settings` if there is none.
    fn ask<T>(
        &self,
        kept: &KeptClient,
        settings: super::Settings,
        question: impl FnOnce(&Client) -> Result<T, String>,
    ) -> Result<T, String> {
        let client = match &mut *kept.lock() {
            Some((client, _)) => client.clone(),
            none => none.insert((Arc::new(self.connector.connect(settings)?), Instant::now())).0.clone(),
        };
        question(&client).inspect_err(|_| {
            // The client is replaced, since what it knows of the cluster may be out of date. A new one is kept, so that a dead
            // broker does not cost a client for each call.
            kept.lock().take_if(|(kept, made)| Arc::ptr_eq(kept, &client) && made.elapsed() > TIMEOUT);
        })
    }
}

fn offsets_at(client: &Client, topic: &str, partitions: u32, start: Start) -> Result<Vec<Offset>, String> {
    client::poll(client);
    let ask = |time| watermarks::offsets_for_time(client, (0..partitions).map(|it| (topic, Partition(it))), time);
    // The ends are asked for first, so that a record which arrives between the two questions is not passed over.
    let ends = ask(rdkafka::Offset::End)?;
    let found = match start {
        Start::Earliest => ask(rdkafka::Offset::Beginning)?,
        Start::Latest => ends.clone(),
        Start::At(time) => ask(rdkafka::Offset::Offset(time.max(0)))?,
    };
    let offsets = found.into_iter().zip(ends).map(|(found, end)| found.or(end));
    offsets.collect::<Option<_>>().ok_or_else(|| "the partitions' offsets are not known yet".into())
}

/// The offsets that a partition holds, as far as `client` may read them.
pub fn held(client: &Client, topic: &str, partition: Partition) -> Result<Offsets, String> {
    Ok(watermarks::held(client, &[(topic.into(), partition)])?.remove(0))
}

/// Runs `work` on a thread that may block, and passes on its panic.
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(done) => done,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and will drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}

//! Commits offsets to a consumer group, only so that it shows later if Kafka has gone back to an earlier state.
//!
//! Producers can refill a restored Kafka so that no summary of its records tells. They do not bring these offsets back.
//! Each group has a random name and one writer, which gives it up as soon as it may have gone back. So nobody overwrites the
//! evidence: no former leader of a partition, no other table on the topic, and no copy of the cluster.

use super::{
    cleanup,
    client::{self, Client, Connector},
    cluster::{TIMEOUT, run_blocking},
};
use baton_catalog::GroupOffset;
use baton_types::{Env, Epoch, Offset, Partition, SystemEnv, TableId};
use parking_lot::Mutex;
use rdkafka::{
    TopicPartitionList,
    bindings::{rd_kafka_commit, rd_kafka_committed},
    types::{RDKafkaErrorCode, RDKafkaRespErr},
};
use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{Receiver, Sender, channel},
    },
    thread,
    time::{Duration, Instant},
};
use tokio::{
    sync::{Semaphore, oneshot},
    time::timeout,
};

/// A failed request is repeated for this long. Kafka creates its topic of offsets only when it is first asked for one.
const RETRY_FOR: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How long nothing is committed after Kafka has forbidden it, or has turned out to keep no offsets.
const FORBIDDEN_PAUSE: Duration = Duration::from_secs(120);
/// A table that has asked for no commit in this long no longer holds a partition's offset up.
const FORGET_TABLE_AFTER: Duration = Duration::from_secs(600);
const READS_AT_ONCE: usize = 4;
const NAME_PREFIX: &str = "baton-";

type TopicPartition = (String, Partition);
/// A partition is missing if the group has no offset for it.
type GroupOffsets = BTreeMap<TopicPartition, Offset>;

struct Request {
    table: TableId,
    partition: TopicPartition,
    epoch: Epoch,
    offset: Offset,
    done: oneshot::Sender<GroupOffset>,
}

/// This process's use of one Kafka cluster's consumer groups.
pub struct Groups {
    connector: Connector,
    /// To the thread that commits, which starts with the first request.
    requests: OnceLock<Sender<Request>>,
    /// Whether a commit has failed or been slow, and none has succeeded since.
    is_failing: Arc<AtomicBool>,
    /// The clients that are reading groups.
    readers: Mutex<BTreeMap<u64, Weak<Client>>>,
    reads: Semaphore,
}

impl Groups {
    pub fn new(connector: Connector) -> Self {
        let (requests, is_failing, readers) = Default::default();
        Self { connector, requests, is_failing, readers, reads: Semaphore::new(READS_AT_ONCE) }
    }

    /// See [`crate::Log::commit_offset`].
    pub async fn commit(
        &self,
        table: TableId,
        partition: TopicPartition,
        epoch: Epoch,
        offset: Offset,
        patience: Duration,
    ) -> Option<GroupOffset> {
        let requests = self.requests.get_or_init(|| {
            let (requests, asked) = channel();
            let (connector, is_failing) = (self.connector.clone(), self.is_failing.clone());
            baton_types::threads::start("group", move || Writer::new(connector).run(&asked, &is_failing));
            requests
        });
        let (done, committed) = oneshot::channel();
        requests.send(Request { table, partition, epoch, offset, done }).ok()?;
        if self.is_failing.load(Relaxed) {
            return None;
        }
        timeout(patience, committed).await.inspect_err(|_| self.is_failing.store(true, Relaxed)).ok()?.ok()
    }

    /// See [`crate::Log::committed_offset`].
    pub async fn read(
        &self,
        GroupOffset { group, at, .. }: GroupOffset,
        partition: TopicPartition,
    ) -> Result<Option<Offset>, String> {
        let _turn = self.reads.acquire().await;
        let client = self.reader(group)?;
        let read = move || match committed(&client, [&partition].into_iter()) {
            Ok(mut offsets) => Ok(offsets.remove(&partition).or_else(|| {
                let may_have_expired = SystemEnv.now() - at >= cleanup::retention_of_offsets(&client, &partition.0);
                (!may_have_expired).then_some(Offset(0))
            })),
            Err(code) => Err(client::explain(&client, code)),
        };
        run_blocking(read).await
    }

    /// See [`crate::Log::furthest_committed`].
    pub async fn furthest(&self, topic: &str, partitions: u32) -> Result<Vec<Offset>, String> {
        let (connector, topic) = (self.connector.clone(), topic.to_owned());
        let read = move || {
            let wanted = Vec::from_iter((0..partitions).map(|number| (topic.clone(), Partition(number))));
            let listed = connect(&connector, 0)?.fetch_group_list(None, TIMEOUT).map_err(|error| error.to_string())?;
            let own = |name: &str| u64::from_str_radix(name.strip_prefix(NAME_PREFIX)?, 16).ok();
            let mut furthest = vec![Offset(0); wanted.len()];
            for group in listed.groups().iter().filter_map(|it| own(it.name())) {
                let client = connect(&connector, group)?;
                let offsets = match committed(&client, wanted.iter()) {
                    Err(code) if is_forbidden(code) => continue,
                    offsets => offsets.map_err(|code| client::explain(&client, code))?,
                };
                for (offset, partition) in furthest.iter_mut().zip(&wanted) {
                    *offset = offsets.get(partition).map_or(*offset, |it| (*it).max(*offset));
                }
            }
            Ok(furthest)
        };
        run_blocking(read).await
    }

    fn reader(&self, group: u64) -> Result<Arc<Client>, String> {
        let mut readers = self.readers.lock();
        readers.retain(|_, client| client.strong_count() > 0);
        let client = match readers.get(&group).and_then(Weak::upgrade) {
            Some(client) => client,
            None => Arc::new(connect(&self.connector, group)?),
        };
        readers.insert(group, Arc::downgrade(&client));
        Ok(client)
    }
}

/// The state of the thread that commits. The requests that arrive during one commit share the next.
struct Writer {
    connector: Connector,
    group: u64,
    client: Option<Client>,
    /// What the group is known to have had.
    written: GroupOffsets,
    /// How many connections the client had made when the group was last seen to have all of that.
    checked_at: Option<u64>,
    /// Tables on one topic share its offsets, so the highest of theirs is committed.
    wanted: BTreeMap<TopicPartition, BTreeMap<TableId, Wanted>>,
}

/// The highest offset that a table has asked for in its latest epoch. A checkpoint may yet bring it into the catalog.
struct Wanted {
    epoch: Epoch,
    offset: Offset,
    asked_at: Instant,
}

impl Writer {
    fn new(connector: Connector) -> Self {
        let (client, written, checked_at, wanted) = Default::default();
        Self { connector, group: SystemEnv.random(), client, written, checked_at, wanted }
    }

    fn run(mut self, asked: &Receiver<Request>, is_failing: &AtomicBool) {
        let mut paused_until = Instant::now();
        while let Ok(first) = asked.recv() {
            let requests: Vec<_> = [first].into_iter().chain(asked.try_iter()).collect();
            if Instant::now() < paused_until {
                continue;
            }
            let (offsets, began, at) = (self.offsets_for(&requests), Instant::now(), SystemEnv.now());
            let outcome = loop {
                match self.commit(&offsets) {
                    Err(code) if is_forbidden(code) || began.elapsed() >= TIMEOUT && self.lacks_topic_of_offsets() => {
                        tracing::info!(%code, "Kafka takes no offsets, so a restore of its disks may go unnoticed");
                        paused_until = Instant::now() + FORBIDDEN_PAUSE;
                        break None;
                    }
                    Err(_) if began.elapsed() < RETRY_FOR => thread::sleep(RETRY_PAUSE),
                    outcome => break outcome.ok(),
                }
            };
            is_failing.store(outcome.is_none(), Relaxed);
            let Some(found) = outcome else {
                self.client = None;
                continue;
            };
            for Request { partition, offset, done, .. } in requests {
                if found.get(&partition) >= Some(&offset) {
                    _ = done.send(GroupOffset { group: self.group, offset, at });
                }
            }
        }
    }

    /// Kafka cannot create that topic while it has fewer brokers than `offsets.topic.replication.factor`.
    fn lacks_topic_of_offsets(&self) -> bool {
        let unknown = Some(RDKafkaRespErr::RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART);
        let metadata = self.client.as_ref().and_then(|it| it.fetch_metadata(Some("__consumer_offsets"), TIMEOUT).ok());
        metadata.is_some_and(|it| it.topics().iter().any(|topic| topic.error() == unknown))
    }

    fn offsets_for(&mut self, requests: &[Request]) -> GroupOffsets {
        let highest = |request: &Request| {
            let tables = self.wanted.entry(request.partition.clone()).or_default();
            tables.retain(|_, it| it.asked_at.elapsed() < FORGET_TABLE_AFTER);
            let asked = (request.epoch, request.offset);
            let (epoch, offset) = tables.get(&request.table).map_or(asked, |it| asked.max((it.epoch, it.offset)));
            tables.insert(request.table, Wanted { epoch, offset, asked_at: Instant::now() });
            (request.partition.clone(), tables.values().map(|it| it.offset).fold(request.offset, Offset::max))
        };
        requests.iter().map(highest).collect()
    }

    /// Returns what the group has for these partitions afterwards, since Kafka may take only some of the offsets.
    fn commit(&mut self, offsets: &GroupOffsets) -> Result<GroupOffsets, RDKafkaErrorCode> {
        let client = match &mut self.client {
            Some(client) => client,
            none => {
                self.checked_at = None;
                none.insert(connect(&self.connector, self.group).map_err(|_| RDKafkaErrorCode::InvalidConfig)?)
            }
        };
        // Kafka cannot go back under an open connection. An offset that goes meanwhile has been deleted by an operator.
        committed(client, offsets.keys())?;
        let connections = client.context().established();
        if self.checked_at != Some(connections) {
            let found = committed(client, self.written.keys())?;
            if self.written.iter().any(|(partition, offset)| found.get(partition) < Some(offset)) {
                (self.group, self.client, self.written) = (SystemEnv.random(), None, GroupOffsets::new());
                return self.commit(offsets);
            }
            self.checked_at = Some(connections);
        }
        let mut list = TopicPartitionList::new();
        for ((topic, partition), offset) in offsets {
            _ = list.add_partition_offset(topic, partition.0 as i32, rdkafka::Offset::Offset(offset.0 as i64));
        }
        // SAFETY: the client and the list are alive, and the call returns only when it is done with them.
        let outcome = checked(unsafe { rd_kafka_commit(client.native_ptr(), list.ptr(), 0) });
        if outcome != Err(RDKafkaErrorCode::UnknownTopicOrPartition) {
            outcome?;
        }
        let found = committed(client, offsets.keys())?;
        self.written.extend(found.clone());
        Ok(found)
    }
}

fn connect(connector: &Connector, group: u64) -> Result<Client, String> {
    // A commit waits for an absent group coordinator for as long as a session lasts, and must not outwait a restore.
    let name = format!("{NAME_PREFIX}{group:016x}");
    connector.connect(&[("group.id", &name), ("enable.auto.commit", "false"), ("session.timeout.ms", "1000")])
}

fn committed<'a>(
    client: &Client,
    partitions: impl Iterator<Item = &'a TopicPartition>,
) -> Result<GroupOffsets, RDKafkaErrorCode> {
    let (mut list, mut found) = (TopicPartitionList::new(), GroupOffsets::new());
    partitions.for_each(|(topic, partition)| _ = list.add_partition(topic, partition.0 as i32));
    client::poll(client);
    if list.count() > 0 {
        // SAFETY: the client and the list are alive. The answers are put into the list.
        checked(unsafe { rd_kafka_committed(client.native_ptr(), list.ptr(), TIMEOUT.as_millis() as i32) })?;
    }
    for element in list.elements() {
        match element.error().map_err(|error| error.rdkafka_error_code().unwrap_or(RDKafkaErrorCode::Unknown)) {
            Ok(()) | Err(RDKafkaErrorCode::UnknownTopicOrPartition) => {}
            Err(code) => return Err(code),
        }
        if let rdkafka::Offset::Offset(offset @ 0..) = element.offset() {
            found.insert((element.topic().into(), Partition(element.partition() as u32)), Offset(offset as u64));
        }
    }
    Ok(found)
}

fn checked(code: RDKafkaRespErr) -> Result<(), RDKafkaErrorCode> {
    if code == RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR { Ok(()) } else { Err(code.into()) }
}

fn is_forbidden(code: RDKafkaErrorCode) -> bool {
    matches!(code, RDKafkaErrorCode::GroupAuthorizationFailed | RDKafkaErrorCode::UnsupportedFeature)
}

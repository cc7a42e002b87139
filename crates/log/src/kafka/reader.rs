//! Reads one Kafka partition, in a task of its own.
//!
//! librdkafka carries on at the same offset when a topic is deleted and made again, or when a broker comes back with
//! other records there, and it skips what it cannot decompress. So there are three rules:
//!
//! - Records are handed on only after Kafka has confirmed, later than they were received, that the topic is the same.
//! - A log can diverge only when its broker restarts or another takes over. So what arrives after a new connection or in
//!   a new leader epoch is dropped, and fetched again once the log has been verified against our bookmarks.
//! - After any error we start afresh, from the first offset that was not handed on.
//!
//! A quiet partition is fetched by a client that it shares with the others. One that is busy, far behind or in trouble has
//! a client of its own, which costs several threads.

use super::{
    cluster::{TIMEOUT, run_blocking},
    large_batches::Expectation,
    native::{Description, Failure, Item, NO_LEADER},
    prefetch::{Buffers, Prefetch},
    quota::WITHHELD_FOR_GOOD,
    session::{Position, Session},
    topic::Topic,
};
use crate::{FETCH_BYTES, FETCH_RECORDS, Fetched, LogError, Reader, divergence::Evidence};
use async_trait::async_trait;
use baton_catalog::{Bookmark, Bookmarks, LogIdentity};
use baton_types::{Millis, Offset, Offsets, Partition, shaping::Envelope};
use bytes::Bytes;
use std::{
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

/// How often a reader that keeps up collects what has arrived. Collecting in bulk is what makes a record cheap.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How soon a reader that is far behind collects again, if it has emptied the queue. The queue fills in a few of these.
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(3);
/// How often a reader looks for records while none arrive.
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The pause after a fetch has failed.
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// After this long without records, the partition's leader is asked for its end. librdkafka waits for a dead leader in
/// silence, which would look like a lag of zero.
const IDLE_CHECK_AFTER: Duration = Duration::from_secs(2);
/// A fetch that hands nothing on may go by a description of the topic that is this old.
const IDLE_DESCRIPTION_AGE: Duration = Duration::from_secs(1);
/// A consumer that nobody has emptied for this long may be filling up.
const STALLED_AFTER: Duration = Duration::from_millis(500);
/// A fetch of this size says that its consumer has a backlog, or so many events that it soon could.
const BUSY_BYTES: usize = 512 << 10;
/// A reader that has waited this long for memory fails the fetch, so that the operator sees why it is not reading.
const TURN_TIMEOUT: Duration = Duration::from_secs(2);
/// A reader that starts more offsets than this before the partition's end takes a client of its own.
const MAX_SHARED_BACKLOG: u64 = 2_000;
/// A reader that gets a fetch of this size takes a client of its own too.
const MAX_SHARED_FETCH_BYTES: usize = 192 << 10;
/// A reader keeps its own client until its fetches have been smaller than this for [`OWN_CLIENT_LINGER`].
const QUIET_FETCH_BYTES: usize = 16 << 10;
/// It is long enough that a short lull does not cost a new client.
const OWN_CLIENT_LINGER: Duration = Duration::from_secs(5);
/// A consumer that may be reading a replica is replaced once it has got nothing for this long, while the leader has more. A
/// replica that is cut off from its leader still answers, and librdkafka would stay with it for five minutes.
const STALE_REPLICA_AFTER: Duration = Duration::from_secs(8);

/// No topic is deleted, created and filled beyond a reader's offset within this long.
const FASTEST_RECREATION: Duration = Duration::from_millis(250);

/// The handle of a reader's task. Cancelling a fetch loses nothing, since its result waits here for the next call.
pub struct KafkaReader {
    topic: Arc<Topic>,
    partition: Partition,
    /// The task fetches only on demand, so no records pile up here.
    demands: mpsc::Sender<()>,
    /// Whether the answer to a demand is still to be received.
    has_asked: bool,
    fetched: mpsc::Receiver<Result<Fetched, LogError>>,
}

#[async_trait]
impl Reader for KafkaReader {
    async fn fetch(&mut self) -> Result<Fetched, LogError> {
        if !self.has_asked {
            self.has_asked = self.demands.try_send(()).is_ok();
        }
        let fetched = match timeout(TIMEOUT, self.fetched.recv()).await {
            Ok(fetched) => fetched,
            Err(_) if self.topic.is_throttled(self.partition) => return Err(LogError::Throttled),
            Err(_) => timeout(TIMEOUT, self.fetched.recv()).await.ok().flatten(),
        };
        if fetched.is_some() {
            self.has_asked = false;
        }
        fetched.unwrap_or_else(|| Err(self.topic.unavailable("it does not answer")))
    }
}

/// Starts a task that reads from the position `at`, and ends when the returned reader is dropped.
pub fn start(
    at: Position,
    limit: Option<Offset>,
    expected: Option<LogIdentity>,
    with_envelopes: bool,
    buffers: Buffers,
) -> KafkaReader {
    let (topic, partition) = (at.topic.clone(), at.partition);
    let (demands, demanded) = mpsc::channel(1);
    let (hand_on, fetched) = mpsc::channel(1);
    let task = ReaderTask {
        leader_epoch: at.bookmarks.as_slice().last().and_then(|last| last.leader_epoch),
        at,
        limit,
        with_envelopes,
        expected,
        leader: NO_LEADER,
        session: None,
        own_client_until: Instant::now(),
        poll_interval: Duration::ZERO,
        prefetch: Prefetch::new(buffers),
        large_batches: Expectation::default(),
        last_bytes: 0,
        last_arrival: Instant::now(),
        bytes_when_stuck: 0,
        loss: None,
    };
    tokio::spawn(task.run(demanded, hand_on));
    KafkaReader { topic, partition, demands, has_asked: false, fetched }
}

/// Waits for the next multiple of `poll_interval`. All readers wake together, so that they share their questions to Kafka.
async fn wait_for_tick(poll_interval: Duration) {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    if let Some(past) = START.elapsed().as_nanos().checked_rem(poll_interval.as_nanos()) {
        sleep(poll_interval - Duration::from_nanos(past as u64)).await;
    }
}

/// The state of a reader's task.
struct ReaderTask {
    at: Position,
    /// See [`crate::Place::limit`].
    limit: Option<Offset>,
    with_envelopes: bool,
    expected: Option<LogIdentity>,
    /// Only records of this epoch are handed on. The log is verified each time that it changes.
    leader_epoch: Option<u32>,
    /// The broker that led the partition when the topic was last described.
    leader: i32,
    session: Option<Session>,
    /// The reader does not use the shared client until this time.
    own_client_until: Instant,
    /// The poll interval of the next fetch. It is zero while more records are waiting.
    poll_interval: Duration,
    prefetch: Prefetch,
    large_batches: Expectation,
    /// The bytes of the last fetch. The next is likely to have as many, and is not copied as it grows to that.
    last_bytes: usize,
    /// When records were last collected.
    last_arrival: Instant,
    /// What the consumer's client had received when it was last found stuck.
    bytes_when_stuck: u64,
    /// A loss is final for this reader, even if the log later grows past `next` again.
    loss: Option<LogError>,
}

/// What has arrived since the last fetch.
#[derive(Default)]
struct Arrived {
    next: Offset,
    /// The records from here on are dropped.
    limit: Option<Offset>,
    payloads: Vec<u8>,
    /// Each record's offset, and where its payload ends.
    ends: Vec<(Offset, usize)>,
    /// See [`Fetched::times`].
    times: Vec<(Offset, Millis)>,
    /// The records' envelopes, or `None` if they are not wanted.
    envelopes: Option<Vec<Envelope>>,
    envelope_bytes: usize,
    valueless: Vec<Offset>,
    /// The bookmark that stands for all the records.
    bookmark: Option<Bookmark>,
    /// What came after the records. All that follows it is dropped.
    interruption: Option<Interruption>,
}

/// A reason to verify the log before any further record is handed on.
enum Interruption {
    Failure(Failure),
    LeaderEpoch(Option<u32>),
}

impl Arrived {
    /// Returns whether there is room for more.
    fn add(&mut self, item: Item, leader_epoch: Option<u32>) -> bool {
        match item {
            Item::Record(record, _) if record.offset < self.next => {}
            Item::Record(record, _) if self.limit.is_some_and(|limit| limit <= record.offset) => {
                self.next = record.offset
            }
            Item::Record(record, _) if record.leader_epoch != leader_epoch => {
                self.interruption = Some(Interruption::LeaderEpoch(record.leader_epoch));
            }
            Item::Record(record, message) => {
                if let Some(envelopes) = &mut self.envelopes {
                    let envelope = message.envelope();
                    self.envelope_bytes += envelope.heap_bytes();
                    envelopes.push(envelope);
                }
                if !message.has_value() {
                    self.valueless.push(record.offset);
                }
                if self.times.last().is_none_or(|(_, time)| *time != record.timestamp) {
                    self.times.push((record.offset, record.timestamp));
                }
                self.payloads.extend_from_slice(record.payload);
                self.ends.push((record.offset, self.payloads.len()));
                self.bookmark = Some(record.bookmark_after(self.bookmark));
                self.next = record.offset.next();
            }
            Item::End(offset) => self.next = self.next.max(offset),
            Item::Failure(failure) => self.interruption = Some(Interruption::Failure(failure)),
        }
        self.has_room()
    }

    fn has_room(&self) -> bool {
        self.interruption.is_none()
            && self.payloads.len() + self.envelope_bytes < FETCH_BYTES
            && self.ends.len() < FETCH_RECORDS
    }
}

impl ReaderTask {
    /// Answers each demand with one fetch.
    async fn run(mut self, mut demanded: mpsc::Receiver<()>, hand_on: mpsc::Sender<Result<Fetched, LogError>>) {
        loop {
            match timeout(STALLED_AFTER, demanded.recv()).await {
                Ok(Some(())) => {}
                Ok(None) => return self.close().await,
                Err(_) => {
                    self.prefetch.leave_queue();
                    self.close_unless_its_turn().await;
                    continue;
                }
            }
            let fetched = self.advance().await;
            let failed = fetched.is_err();
            if hand_on.send(fetched).await.is_ok() && failed {
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    /// Fetches once, and then keeps or closes the consumer.
    async fn advance(&mut self) -> Result<Fetched, LogError> {
        if let Some(loss) = &self.loss {
            return Err(loss.clone());
        }
        if self.prefetch.resize_turns(self.large_batches.are_expected()) {
            self.close().await;
        }
        let fetched = self.fetch().await;
        match &fetched {
            Ok(fetched) => self.keep_or_close(fetched).await,
            Err(error) => {
                self.loss = matches!(error, LogError::Lost { .. }).then(|| error.clone());
                self.close().await;
            }
        }
        if self.session.is_none() {
            self.prefetch.end_turn();
        }
        fetched
    }

    /// Decides after a fetch how to go on. A busy consumer needs a client of its own and a turn, and a quiet one neither.
    async fn keep_or_close(&mut self, fetched: &Fetched) {
        let Some((is_shared, end)) = self.session.as_ref().map(|it| (it.consumer.is_shared(), it.end)) else { return };
        let bytes: usize = fetched.records.iter().map(|(_, record)| record.len()).sum();
        let is_busy = bytes >= BUSY_BYTES || fetched.records.len() >= FETCH_RECORDS;
        let own_client_bytes = if is_shared { MAX_SHARED_FETCH_BYTES } else { QUIET_FETCH_BYTES };
        if is_busy || bytes >= own_client_bytes {
            self.want_own_client();
        }
        if !fetched.records.is_empty() {
            self.prefetch.note_progress(true);
        }
        let has_caught_up = self.at.next >= end;
        if has_caught_up || !fetched.records.is_empty() {
            self.large_batches.note_reading(Instant::now());
        }
        // A change of client verifies the log again, which is not worth it under a quota.
        let may_share = has_caught_up && !self.wants_own_client() && !self.at.topic.cluster.connector.quota.is_tight();
        let is_misplaced = if is_shared { self.wants_own_client() } else { may_share };
        if has_caught_up && let Some(session) = &mut self.session {
            session.last_progress = Instant::now();
        }
        let is_starved = self.at.topic.is_throttled(self.at.partition)
            && self
                .session
                .as_ref()
                .is_some_and(|it| it.consumer.asks_for_much && it.last_progress.elapsed() > WITHHELD_FOR_GOOD);
        if is_misplaced || is_starved {
            self.close().await;
        } else if is_busy {
            self.close_unless_its_turn().await;
        } else if has_caught_up || self.prefetch.is_turn_over() {
            self.prefetch.end_turn();
        }
    }

    fn want_own_client(&mut self) {
        self.own_client_until = Instant::now() + OWN_CLIENT_LINGER;
    }

    fn wants_own_client(&self) -> bool {
        // Each new consumer reads all since the last record again, which is much after a large aborted transaction.
        let last = self.at.bookmarks.as_slice().last();
        let is_dear_to_verify =
            last.is_some_and(|last| self.at.next.0.saturating_sub(last.offset.0) > MAX_SHARED_BACKLOG);
        Instant::now() < self.own_client_until || is_dear_to_verify || self.large_batches.are_expected()
    }

    /// Closes the consumer unless it has a turn. A shared one is always closed: a record that waits in a shared client keeps
    /// the whole of Kafka's reply in memory, which no turn would cover.
    async fn close_unless_its_turn(&mut self) {
        if self.session.as_ref().is_some_and(|it| it.consumer.is_shared() || !self.prefetch.keep_turn()) {
            self.close().await;
        }
    }

    /// Closes the consumer. The next fetch opens a new one at `next`, and verifies the log as after any other interruption.
    async fn close(&mut self) {
        if let Some(session) = self.session.take() {
            self.blocking(move |_| drop(session)).await;
        }
    }

    /// Runs `work`, which may wait for the partition's leader, on one of that broker's threads.
    fn blocking<T: Send + 'static, F: FnOnce(&Position) -> T + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let (cluster, leader, at) = (self.at.topic.cluster.clone(), self.leader, self.at.clone());
        async move { cluster.blocking(leader, move || work(&at)).await }
    }

    /// Opens a consumer at `next`: on a shared client if little is waiting, and otherwise on its own, once it has a turn.
    async fn open(&mut self, topic: Description) -> Result<Session, LogError> {
        let backlog = self.blocking(Position::committed).await?.end.0.saturating_sub(self.at.next.0);
        let is_shared = backlog <= MAX_SHARED_BACKLOG && !self.wants_own_client();
        if is_shared {
            self.prefetch.leave_queue();
        } else if !self.prefetch.wait_for_turn(TURN_TIMEOUT).await {
            return Err(self.at.topic.unavailable("it waits its turn while other partitions fill --kafka-memory"));
        }
        let log = topic.identity;
        let opened = match self.blocking(move |at| at.consumer(is_shared, &topic)).await {
            Ok(consumer) => {
                // What a shared client meets may be another partition's.
                if !is_shared {
                    self.large_batches.watch(consumer.client.context().large_batches.clone());
                }
                self.blocking(move |at| at.verify(consumer, log)).await
            }
            Err(error) => Err(error),
        };
        self.prefetch.note_progress(false);
        if opened.is_err() || self.wants_own_client() {
            // The leader has just answered, so a failure may be the shared client's, whose knowledge can be out of date.
            self.want_own_client();
        }
        opened
    }

    /// Collects what has arrived, and hands it on by the three rules at the top of this file.
    async fn fetch(&mut self) -> Result<Fetched, LogError> {
        wait_for_tick(std::mem::replace(&mut self.poll_interval, IDLE_POLL_INTERVAL)).await;
        let session = match self.session.take() {
            Some(session) => session,
            None => {
                let topic = self.confirm(Duration::ZERO).await?;
                if self.at.partition.0 >= topic.partitions() && self.at.next == Offset(0) {
                    // The partition has no events until it is added to the topic.
                    return Ok(self.hand_on(&topic, Arrived::default(), Offsets::default(), Evidence::None));
                }
                self.open(topic).await?
            }
        };
        let (payloads, envelopes) = (
            Vec::with_capacity((self.last_bytes * 5 / 4).min(FETCH_BYTES * 5 / 4)),
            self.with_envelopes.then(Vec::new),
        );
        let empty = Arrived { next: self.at.next, limit: self.limit, payloads, envelopes, ..Arrived::default() };
        let (session, mut arrived, more) = collect(session, empty, self.leader_epoch).await;
        let has_reconnected = session.has_reconnected();
        if has_reconnected {
            arrived = Arrived { next: self.at.next, ..Arrived::default() };
        }
        let is_empty = arrived.next == self.at.next;
        let interruption = arrived.interruption.take();
        let is_idle = is_empty && interruption.is_none() && !has_reconnected;
        let is_check_due = is_idle && session.last_heard.elapsed() >= IDLE_CHECK_AFTER;
        let age = if is_idle && !is_check_due { IDLE_DESCRIPTION_AGE } else { Duration::ZERO };
        let follows_gap =
            !is_empty && std::mem::replace(&mut self.last_arrival, Instant::now()).elapsed() > FASTEST_RECREATION;
        let confirmed = match self.confirm(age).await {
            Ok(topic) if follows_gap && topic.identity == LogIdentity::default() => {
                self.blocking(|at| at.confirm_by_records(LogIdentity::default())).await.map(|()| topic)
            }
            confirmed => confirmed,
        };
        let topic = match confirmed {
            Ok(topic) => topic,
            Err(error) => {
                self.session = Some(session);
                return Err(error);
            }
        };
        let held = session.consumer.held();
        let held = held.start..held.end.max(session.end);
        let is_far_behind = held.end.0.saturating_sub(arrived.next.0) > MAX_SHARED_BACKLOG;
        if !is_idle && more {
            self.poll_interval = Duration::ZERO;
        } else if is_far_behind && self.last_arrival.elapsed() < IDLE_POLL_INTERVAL {
            self.poll_interval = BACKLOG_POLL_INTERVAL;
        } else if !is_idle {
            self.poll_interval = POLL_INTERVAL;
        }

        if let Some(bookmark) = arrived.bookmark.as_mut().filter(|_| session.evidence == Evidence::None) {
            // Within one leader epoch the log has had one writer, so the epoch is evidence too.
            let last_epoch = self.at.bookmarks.as_slice().last().and_then(|last| last.leader_epoch);
            bookmark.follows_unverified = bookmark.leader_epoch != last_epoch;
        }

        let fetched = self.hand_on(&topic, arrived, held, session.evidence);
        let log = topic.identity;
        // The leader had more at the last check, and none of it has come since.
        let is_stuck = is_check_due && self.at.next < session.end && !self.at.topic.is_throttled(self.at.partition);
        if is_stuck || matches!(interruption, Some(Interruption::Failure(_))) {
            self.want_own_client();
        }
        let bytes = session.consumer.fetched_bytes();
        let is_replica_stale = is_stuck
            && std::mem::replace(&mut self.bytes_when_stuck, bytes) == bytes
            && session.last_progress.elapsed() > STALE_REPLICA_AFTER
            && self.at.topic.cluster.connector.may_read_replicas();
        // From here on an error must not be returned unless `fetched` is empty, or its records would be lost.
        let session = match interruption {
            Some(Interruption::Failure(failure)) if is_empty => {
                return Err(self.blocking(move |at| at.explain(failure, session, log)).await);
            }
            Some(Interruption::Failure(_)) => {
                self.blocking(move |_| drop(session)).await;
                return Ok(fetched);
            }
            Some(Interruption::LeaderEpoch(epoch)) => {
                let verified = self.blocking(move |at| at.verify_for_epoch(session.consumer, log, epoch)).await;
                if verified.is_ok() {
                    self.leader_epoch = epoch;
                }
                verified
            }
            None if has_reconnected => self.blocking(move |at| at.verify(session.consumer, log)).await,
            None if is_replica_stale => {
                self.blocking(move |_| drop(session)).await;
                return Ok(fetched);
            }
            None if is_check_due => self.blocking(move |at| at.check_idle(session, log)).await,
            None if is_empty => Ok(session),
            None => Ok(Session { last_heard: Instant::now(), last_progress: Instant::now(), ..session }),
        };
        match session {
            Err(error) if is_empty => return Err(error),
            session => self.session = session.ok(),
        }
        Ok(fetched)
    }

    /// Moves the reader's position past what has arrived, and returns that as a fetch.
    fn hand_on(&mut self, topic: &Description, arrived: Arrived, held: Offsets, evidence: Evidence) -> Fetched {
        self.last_bytes = arrived.payloads.len();
        let mut payloads = Bytes::from(arrived.payloads);
        let mut records = Vec::with_capacity(arrived.ends.len());
        let mut payload_start = 0;
        for (offset, payload_end) in arrived.ends {
            records.push((offset, payloads.split_to(payload_end - payload_start)));
            payload_start = payload_end;
        }
        let bookmark = arrived.bookmark;
        if let Some(bookmark) = bookmark {
            self.at.bookmarks.push(bookmark);
        }
        let offsets = self.at.next..arrived.next;
        self.at.next = arrived.next;
        Fetched {
            log: topic.identity,
            log_partitions: topic.partitions(),
            offsets,
            records,
            times: arrived.times,
            envelopes: arrived.envelopes.unwrap_or_default(),
            valueless: arrived.valueless,
            bookmark,
            log_start: held.start,
            end: held.end.max(self.at.next),
            evidence,
        }
    }

    /// Asks Kafka whether the topic is still the one that `next` counts in. See [`Topic::describe`] for `age`.
    async fn confirm(&mut self, age: Duration) -> Result<Description, LogError> {
        let is_another = |topic: &Description| self.expected.is_some_and(|expected| expected != topic.identity);
        let mut topic = self.at.topic.describe(age).await?;
        if is_another(&topic) && !age.is_zero() {
            // A cached description may be of an older topic with the same name.
            topic = self.at.topic.describe(Duration::ZERO).await?;
        }
        let log = topic.identity;
        let is_another = is_another(&topic);
        self.leader = topic.leaders.get(self.at.partition.0 as usize).copied().unwrap_or(NO_LEADER);
        if is_another {
            let mut reason = format!(
                "the topic {} has been deleted and created again, or the table's address leads to another Kafka cluster",
                self.at.topic.name
            );
            let mut resume = Offset(0);
            if self.at.partition.0 < topic.partitions() {
                resume = self.blocking(Position::committed).await?.start;
            } else {
                reason += "; the new topic does not have this partition";
            }
            return Err(LogError::Lost { reason, resume, log, bookmarks: Bookmarks::default(), is_expired: false });
        }
        self.expected = Some(log).filter(|log| *log != LogIdentity::default());
        Ok(topic)
    }
}

/// Adds what has come to `arrived`, and says whether there may be more. A long copy gets a thread of its own.
async fn collect(mut session: Session, mut arrived: Arrived, leader_epoch: Option<u32>) -> (Session, Arrived, bool) {
    let mut more = session.consumer.take(|item| arrived.add(item, leader_epoch));
    if !more || !arrived.has_room() {
        return (session, arrived, more);
    }
    run_blocking(move || {
        while more && arrived.has_room() {
            more = session.consumer.take(|item| arrived.add(item, leader_epoch));
        }
        (session, arrived, more)
    })
    .await
}

//! Reads one partition, on a thread of its own.
//!
//! librdkafka carries on at the same offset when a topic is deleted and made again, or when a broker comes back with
//! other records there, and it skips what it cannot decompress. So there are three rules:
//!
//! - Records are handed on only after Kafka has confirmed, later than they were received, that the topic is the same.
//! - A log can diverge only when its broker restarts or another takes over. So what arrives after a new connection or in
//!   a new leader epoch is dropped, and fetched again once the log has been verified against our bookmarks.
//! - After any error we start afresh, from the first offset that was not handed on.

use super::{
    native::{Description, Failure, Item, PartitionConsumer},
    prefetch::Prefetch,
    probe::Probe,
    topic::{PATIENCE, Topic},
};
use crate::{
    FETCH_BYTES, FETCH_RECORDS, Fetched, LogError, Reader,
    divergence::{self, Evidence, Place},
};
use async_trait::async_trait;
use baton_catalog::{Bookmark, Bookmarks, LogIdentity};
use baton_types::{Budget, Offset, Offsets, Partition};
use bytes::Bytes;
use std::{
    sync::{
        Arc,
        mpsc::{RecvTimeoutError, Sender, channel},
    },
    thread,
    time::{Duration, Instant},
};
use tokio::{sync::mpsc, time::timeout};

/// How often a reader that keeps up collects what has arrived. Collecting in bulk is what makes a record cheap.
const PACE: Duration = Duration::from_millis(50);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// After this long without records, the partition's leader is asked for its end. librdkafka waits for a dead leader in
/// silence, which would look like a lag of zero.
const IDLE_CHECK_AFTER: Duration = Duration::from_secs(2);
/// A consumer that nobody has emptied for this long may be filling up.
const STALLED_AFTER: Duration = Duration::from_millis(500);
/// A fetch of this size says that its consumer has a backlog, or so many events that it soon could.
const BUSY_BYTES: usize = 512 << 10;
/// A reader that has waited this long for memory says so.
const TURN_TIMEOUT: Duration = Duration::from_secs(2);

const SETTINGS: &[(&str, &str)] = &[
    ("isolation.level", "read_committed"),
    ("auto.offset.reset", "error"),
    ("enable.auto.commit", "false"),
    ("enable.auto.offset.store", "false"),
    // The only way to learn of the transaction markers and aborted records at a partition's end.
    ("enable.partition.eof", "true"),
    ("check.crcs", "true"),
    ("fetch.min.bytes", "262144"),
    ("fetch.wait.max.ms", "100"),
    ("fetch.queue.backoff.ms", "5"),
    ("fetch.error.backoff.ms", "100"),
    ("max.partition.fetch.bytes", "1048576"),
    ("queued.max.messages.kbytes", "4096"),
    ("queued.min.messages", "40000"),
];

pub struct KafkaReader {
    topic: Arc<Topic>,
    /// The thread fetches only on demand, so no records pile up here.
    demands: Sender<()>,
    /// The answer to a demand is still to be received.
    has_asked: bool,
    fetched: mpsc::Receiver<Result<Fetched, LogError>>,
}

#[async_trait]
impl Reader for KafkaReader {
    async fn fetch(&mut self) -> Result<Fetched, LogError> {
        if !self.has_asked {
            self.has_asked = self.demands.send(()).is_ok();
        }
        let fetched = timeout(2 * PATIENCE, self.fetched.recv()).await.ok().flatten();
        if fetched.is_some() {
            self.has_asked = false;
        }
        fetched.unwrap_or_else(|| Err(self.topic.unavailable("it does not answer")))
    }
}

pub fn start(
    topic: Arc<Topic>,
    partition: Partition,
    next: Offset,
    expected: Option<LogIdentity>,
    bookmarks: Bookmarks,
    buffers: Budget,
) -> KafkaReader {
    let (demands, demanded) = channel();
    let (hand_on, fetched) = mpsc::channel(1);
    let reader = KafkaReader { topic: topic.clone(), demands, has_asked: false, fetched };
    thread::spawn(move || {
        let leader_epoch = bookmarks.as_slice().last().and_then(|last| last.leader_epoch);
        let prefetch = Prefetch::new(buffers);
        let mut cursor =
            Cursor { topic, partition, next, expected, bookmarks, leader_epoch, session: None, prefetch, loss: None };
        loop {
            match demanded.recv_timeout(STALLED_AFTER) {
                Ok(()) => {}
                Err(RecvTimeoutError::Timeout) => {
                    cursor.stall();
                    continue;
                }
                Err(RecvTimeoutError::Disconnected) => return,
            }
            let fetched = cursor.advance();
            let failed = fetched.is_err();
            if hand_on.blocking_send(fetched).is_err() {
                return;
            }
            if failed {
                thread::sleep(RETRY_PAUSE);
            }
        }
    });
    reader
}

struct Cursor {
    topic: Arc<Topic>,
    partition: Partition,
    /// The first offset that has not been handed on.
    next: Offset,
    expected: Option<LogIdentity>,
    /// Of the records before `next`.
    bookmarks: Bookmarks,
    /// Only records of this epoch are handed on. The log is verified each time that it changes.
    leader_epoch: Option<u32>,
    session: Option<Session>,
    prefetch: Prefetch,
    /// A loss is final for this reader, even if the log later grows past `next` again.
    loss: Option<LogError>,
}

/// A consumer that is positioned at `next`, in a log that has been verified.
struct Session {
    consumer: PartitionConsumer,
    /// How many connections its client had made before the verification began.
    connections: u64,
    /// Where the partition ended when its leader was last asked.
    end: Offset,
    last_heard: Instant,
    evidence: Evidence,
}

/// What has arrived since the last fetch.
#[derive(Default)]
struct Arrived {
    next: Offset,
    payloads: Vec<u8>,
    /// Each record's offset, and where its payload ends.
    ends: Vec<(Offset, usize)>,
    /// For all the records.
    bookmark: Option<Bookmark>,
    /// What came after the records. All that follows it is dropped.
    interruption: Option<Interruption>,
}

enum Interruption {
    Failure(Failure),
    LeaderEpoch(Option<u32>),
}

impl Arrived {
    fn add(&mut self, item: Item, leader_epoch: Option<u32>) {
        match item {
            _ if self.interruption.is_some() => {}
            Item::Record(record) if record.offset < self.next => {}
            Item::Record(record) if record.leader_epoch != leader_epoch => {
                self.interruption = Some(Interruption::LeaderEpoch(record.leader_epoch));
            }
            Item::Record(record) => {
                self.payloads.extend_from_slice(record.payload);
                self.ends.push((record.offset, self.payloads.len()));
                self.bookmark = Some(record.bookmark_after(self.bookmark));
                self.next = record.offset.next();
            }
            Item::End(offset) => self.next = self.next.max(offset),
            Item::Failure(failure) => self.interruption = Some(Interruption::Failure(failure)),
        }
    }

    fn has_room(&self) -> bool {
        self.interruption.is_none() && self.payloads.len() < FETCH_BYTES && self.ends.len() < FETCH_RECORDS
    }
}

impl Cursor {
    fn advance(&mut self) -> Result<Fetched, LogError> {
        if let Some(loss) = &self.loss {
            return Err(loss.clone());
        }
        let fetched = self.fetch();
        if let Err(loss @ LogError::Lost { .. }) = &fetched {
            self.loss = Some(loss.clone());
        }
        self.settle_turn(fetched.as_ref().map_or(&[], |fetched| &fetched.records));
        fetched
    }

    /// After a fetch: a consumer that is busy goes on only with a turn, and one that keeps up needs none.
    fn settle_turn(&mut self, records: &[(Offset, Bytes)]) {
        let Some(session) = &self.session else { return self.prefetch.end_turn() };
        let bytes: usize = records.iter().map(|(_, record)| record.len()).sum();
        if bytes >= BUSY_BYTES || records.len() >= FETCH_RECORDS {
            self.close_unless_its_turn();
        } else if self.next >= session.end || self.prefetch.has_had_its_time() {
            self.prefetch.end_turn();
        }
    }

    /// Nobody is asking for records.
    fn stall(&mut self) {
        self.prefetch.leave_queue();
        self.close_unless_its_turn();
    }

    /// The next fetch opens a new consumer at `next`, and verifies the log as after any other interruption.
    fn close_unless_its_turn(&mut self) {
        if self.session.is_some() && !self.prefetch.keep_turn() {
            self.session = None;
        }
    }

    fn fetch(&mut self) -> Result<Fetched, LogError> {
        let mut session = match self.session.take() {
            Some(session) => session,
            None => {
                let topic = self.confirm(PACE)?;
                if self.partition.0 >= topic.partitions && self.next == Offset(0) {
                    // It has no events until it is added to the topic.
                    return Ok(self.hand_on(topic.identity, Arrived::default(), self.next));
                }
                if !self.prefetch.wait_for_turn(TURN_TIMEOUT) {
                    return Err(self.topic.unavailable("it waits its turn while other partitions fill --kafka-memory"));
                }
                self.verify(self.connect()?, topic.identity)?
            }
        };
        let (mut arrived, mut more) = (Arrived { next: self.next, ..Arrived::default() }, true);
        while more && arrived.has_room() {
            more = session.consumer.take(|item| arrived.add(item, self.leader_epoch));
        }
        let has_reconnected = session.consumer.client.context().established() != session.connections;
        if has_reconnected {
            arrived = Arrived { next: self.next, ..Arrived::default() };
        }
        let log = self.confirm(if more { Duration::ZERO } else { PACE })?.identity;

        if let Some(bookmark) = arrived.bookmark.as_mut().filter(|_| session.evidence == Evidence::None) {
            // Within one leader epoch the log has had one writer, so the epoch is evidence too.
            let last_epoch = self.bookmarks.as_slice().last().and_then(|last| last.leader_epoch);
            bookmark.follows_unverified = bookmark.leader_epoch != last_epoch;
        }

        let is_empty = arrived.next == self.next;
        let interruption = arrived.interruption.take();
        let fetched = self.hand_on(log, arrived, session.consumer.end().max(session.end));
        // From here on an error must not be returned unless `fetched` is empty, or its records would be lost.
        let session = match interruption {
            Some(Interruption::Failure(failure)) if is_empty => return Err(self.explain(failure, session, log)),
            Some(Interruption::Failure(_)) => return Ok(fetched),
            Some(Interruption::LeaderEpoch(epoch)) => {
                self.leader_epoch = epoch;
                self.verify(session.consumer, log)
            }
            None if has_reconnected => self.verify(session.consumer, log),
            None if is_empty => self.check_idle(session, log),
            None => Ok(Session { last_heard: Instant::now(), ..session }),
        };
        match session {
            Err(error) if is_empty => return Err(error),
            session => self.session = session.ok(),
        }
        Ok(fetched)
    }

    fn hand_on(&mut self, log: LogIdentity, arrived: Arrived, end: Offset) -> Fetched {
        let (mut payloads, mut start) = (Bytes::from(arrived.payloads), 0);
        let split = |(offset, end)| (offset, payloads.split_to(end - std::mem::replace(&mut start, end)));
        let records: Vec<_> = arrived.ends.into_iter().map(split).collect();
        let bookmark = arrived.bookmark;
        if let Some(bookmark) = bookmark {
            self.bookmarks.push(bookmark);
        }
        let offsets = std::mem::replace(&mut self.next, arrived.next)..arrived.next;
        Fetched { log, offsets, records, bookmark, end: end.max(self.next) }
    }

    fn connect(&self) -> Result<PartitionConsumer, LogError> {
        PartitionConsumer::new(self.topic.connect(SETTINGS)?, &self.topic.name, self.partition)
            .map_err(|why| self.topic.unavailable(why))
    }

    /// Checks that the log goes on from `next`, and puts the consumer there.
    fn verify(&self, mut consumer: PartitionConsumer, log: LogIdentity) -> Result<Session, LogError> {
        // Asking connects a new client to the partition's leader, so that the count below includes that connection.
        let held = self.held(&consumer)?;
        let connections = consumer.client.context().established();
        let place = Place { log, next: self.next, bookmarks: &self.bookmarks };
        let evidence = divergence::verify(&place, &held, &mut Probe { topic: &self.topic, consumer: &mut consumer })?;
        consumer.seek(self.next).map_err(|why| self.topic.unavailable(why))?;
        Ok(Session { consumer, connections, end: held.end, last_heard: Instant::now(), evidence })
    }

    /// The partition's offsets. They end at its first open transaction, unless that would put `next` beyond them: a
    /// new leader can be slower than the last to see that a transaction has ended, and has lost nothing by that.
    fn held(&self, consumer: &PartitionConsumer) -> Result<Offsets, LogError> {
        let committed = self.topic.held(&consumer.client, self.partition)?;
        if self.next <= committed.end {
            return Ok(committed);
        }
        self.topic.held(&self.topic.connect(&[("isolation.level", "read_uncommitted")])?, self.partition)
    }

    fn check_idle(&self, session: Session, log: LogIdentity) -> Result<Session, LogError> {
        if session.last_heard.elapsed() < IDLE_CHECK_AFTER {
            return Ok(session);
        }
        let end = self.topic.held(&session.consumer.client, self.partition)?.end;
        if end < self.next {
            return self.verify(session.consumer, log);
        }
        Ok(Session { end, last_heard: Instant::now(), ..session })
    }

    /// Asks Kafka whether the topic is still the one that `next` counts in.
    fn confirm(&mut self, pace: Duration) -> Result<Description, LogError> {
        let topic = self.topic.describe(Instant::now(), pace)?;
        let log = topic.identity;
        if self.expected.is_some_and(|expected| expected != log) {
            let mut reason = format!(
                "the topic {} has been deleted and created again, or the table's address leads to another Kafka cluster",
                self.topic.name
            );
            let mut resume = Offset(0);
            if self.partition.0 < topic.partitions {
                resume = self.topic.held(&self.topic.connect(&[])?, self.partition)?.start;
            } else {
                reason += "; the new topic does not have this partition";
            }
            return Err(LogError::Lost { reason, resume, log, bookmarks: Bookmarks::default(), is_expired: false });
        }
        self.expected = Some(log).filter(|log| *log != LogIdentity::default());
        Ok(topic)
    }

    /// Finds out whether a failure at `next` is a loss, or may pass.
    fn explain(&self, failure: Failure, session: Session, log: LogIdentity) -> LogError {
        let Session { mut consumer, end, .. } = match self.verify(session.consumer, log) {
            Ok(session) => session,
            Err(error) => return error,
        };
        let mut probe = Probe { topic: &self.topic, consumer: &mut consumer };
        if failure.is_damage()
            && let Ok(Some(resume)) = probe.end_of_damage(self.next..end)
        {
            let reason =
                format!("Kafka's batch with offsets {} to {resume} is damaged ({})", self.next, failure.reason);
            return LogError::Lost { reason, resume, log, bookmarks: self.bookmarks.clone(), is_expired: false };
        }
        self.topic.unavailable(failure.reason)
    }
}

//! The two things that we need of librdkafka and that the `rdkafka` crate does not wrap: taking records in bulk, and
//! a topic's id.

use super::client::{self, Client};
use crate::divergence::Record;
use baton_catalog::LogIdentity;
use baton_types::{Offset, Offsets, Partition, shaping::Envelope};
use rdkafka::{bindings::*, types::RDKafkaRespErr};
use std::{
    collections::{BTreeMap, VecDeque},
    ffi::{CStr, CString, c_char, c_void},
    ptr, slice,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::{Duration, Instant},
};

/// When a broker has not described a topic after this long, the next one is asked as well.
const HEDGE_AFTER: Duration = Duration::from_millis(250);
/// How many records one call to librdkafka takes. Taking them in bulk shares the cost of its locks.
const RECORDS_PER_CALL: usize = 512;

/// One thing that a consumer has received.
pub enum Item<'a> {
    Record(Record<'a>, Message<'a>),
    /// Every committed record before this offset has been given.
    End(Offset),
    Failure(Failure),
}

/// A record as librdkafka has it. Its headers are parsed only if they are asked for.
pub struct Message<'a>(&'a rd_kafka_message_t);

impl Message<'_> {
    /// A tombstone has no value, which is not the same as an empty one.
    pub fn has_value(&self) -> bool {
        !self.0.payload.is_null()
    }

    pub fn envelope(&self) -> Envelope {
        let message = ptr::from_ref(self.0);
        // SAFETY: the message is alive, and so is all that is reached from it. Each length is that of its pointer.
        unsafe {
            let copy = |bytes: *const c_void, len| {
                (!bytes.is_null()).then(|| slice::from_raw_parts(bytes.cast(), len).to_vec())
            };
            let (mut list, mut headers) = (ptr::null_mut(), Vec::new());
            let (mut name, mut value, mut len) = (ptr::null(), ptr::null(), 0);
            let is_found = |code| code == RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR;
            if is_found(rd_kafka_message_headers(message, &mut list)) {
                while is_found(rd_kafka_header_get_all(list, headers.len(), &mut name, &mut value, &mut len)) {
                    headers.push((text(name), copy(value, len)));
                }
            }
            Envelope {
                topic: text(rd_kafka_topic_name(self.0.rkt)),
                timestamp: Some(rd_kafka_message_timestamp(message, ptr::null_mut())).filter(|time| *time >= 0),
                key: copy(self.0.key, self.0.key_len),
                headers,
            }
        }
    }
}

/// An error that librdkafka has put in a partition's stream of records.
pub struct Failure {
    code: RDKafkaRespErr,
    /// For damage that the client found, the first offset of the batch.
    offset: i64,
    pub reason: String,
}

impl Failure {
    /// Whether a batch fails its checksum or cannot be decompressed, or the broker cannot read its own file.
    pub fn is_damage(&self) -> bool {
        use RDKafkaRespErr::*;
        [RD_KAFKA_RESP_ERR__BAD_MSG, RD_KAFKA_RESP_ERR__BAD_COMPRESSION, RD_KAFKA_RESP_ERR_INVALID_MSG]
            .contains(&self.code)
    }

    /// Damage that the broker reports names no batch, so all of it counts as one.
    pub fn is_same_damage_as(&self, other: &Self) -> bool {
        let is_from_broker = self.code == RDKafkaRespErr::RD_KAFKA_RESP_ERR_INVALID_MSG;
        self.code == other.code && (is_from_broker || self.offset == other.offset)
    }
}

/// librdkafka's low-level consumer of one partition, which belongs to no consumer group.
pub struct PartitionConsumer {
    pub client: Arc<Client>,
    topic: *mut rd_kafka_topic_t,
    partition: i32,
    is_started: bool,
    /// Whether its client fetches for other partitions too.
    is_shared: bool,
    /// The offset of the batch that was last not inflated.
    not_inflated: Option<i64>,
    /// The messages that have been taken from librdkafka, and not yet given to anybody.
    taken: VecDeque<*mut rd_kafka_message_t>,
}

// SAFETY: librdkafka's topics and messages may be used from any thread.
unsafe impl Send for PartitionConsumer {}

impl PartitionConsumer {
    /// Makes a consumer, which fetches nothing before [`Self::seek`].
    pub fn new(client: Arc<Client>, topic: &str, partition: Partition, is_shared: bool) -> Result<Self, String> {
        let name = CString::new(topic).map_err(|error| error.to_string())?;
        // SAFETY: the client and the name are alive. `Self` destroys the topic before the client.
        let topic = unsafe { rd_kafka_topic_new(client.native_ptr(), name.as_ptr(), ptr::null_mut()) };
        if topic.is_null() {
            return Err(last_error());
        }
        let (partition, taken) = (partition.0 as i32, VecDeque::new());
        Ok(Self { client, topic, partition, is_started: false, is_shared, not_inflated: None, taken })
    }

    pub fn partition(&self) -> Partition {
        Partition(self.partition as u32)
    }

    /// Drops all that has arrived or is on its way, and fetches from `from` on.
    pub fn seek(&mut self, from: Offset) -> Result<(), String> {
        self.stop();
        // SAFETY: the topic is alive.
        self.is_started = unsafe { rd_kafka_consume_start(self.topic, self.partition, from.0 as i64) } == 0;
        if self.is_started { Ok(()) } else { Err(last_error()) }
    }

    /// Whether a batch that was not inflated may only have come too late in its reply (see `inflation.rs`). librdkafka fetches
    /// it again, and then it comes first, unless the client is shared. There, damage shows as a partition that is stuck.
    /// Or it has found no slot (see `large_batches.rs`).
    fn may_inflate_later(&mut self, offset: i64) -> bool {
        let postponed = &self.client.context().large_batches.postponed;
        postponed.fetch_update(SeqCst, SeqCst, |count| count.checked_sub(1)).is_ok()
            || self.not_inflated.replace(offset) != Some(offset)
            || self.is_shared
    }

    /// Drops all that has arrived or is on its way, and fetches no more.
    pub fn stop(&mut self) {
        self.not_inflated = None;
        for message in self.taken.drain(..) {
            // SAFETY: the message is ours, and is not used again.
            unsafe { rd_kafka_message_destroy(message) };
        }
        if std::mem::take(&mut self.is_started) {
            // SAFETY: the topic is alive.
            unsafe { rd_kafka_consume_stop(self.topic, self.partition) };
        }
    }

    /// Calls `each` with some of what has arrived, without waiting, for as long as it asks for more. Returns whether there may
    /// be more.
    pub fn take(&mut self, mut each: impl FnMut(Item) -> bool) -> bool {
        // Nothing is taken while some is left, since librdkafka bounds only its own queue.
        let mut may_have_more = true;
        if self.taken.is_empty() {
            let mut messages = [ptr::null_mut(); RECORDS_PER_CALL];
            // SAFETY: the topic is alive, and `messages` has the room that we state.
            let count = unsafe {
                rd_kafka_consume_batch(self.topic, self.partition, 0, messages.as_mut_ptr(), RECORDS_PER_CALL)
            };
            let Ok(count) = usize::try_from(count) else {
                let code = RDKafkaRespErr::RD_KAFKA_RESP_ERR__UNKNOWN_PARTITION;
                each(Item::Failure(Failure { code, offset: -1, reason: "no such partition".into() }));
                return false;
            };
            self.taken.extend(&messages[..count]);
            may_have_more = count == RECORDS_PER_CALL;
        }
        let mut wants_more = true;
        while wants_more && let Some(message) = self.taken.pop_front() {
            // SAFETY: the message and its payload are ours until we destroy it, and `each` cannot keep the slice.
            unsafe {
                let rd_kafka_message_t { err, offset, payload, len, .. } = *message;
                if err == RDKafkaRespErr::RD_KAFKA_RESP_ERR__BAD_COMPRESSION && self.may_inflate_later(offset) {
                    rd_kafka_message_destroy(message);
                    continue;
                }
                wants_more = each(match (err, u64::try_from(offset).map(Offset)) {
                    (RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR, Ok(offset)) => Item::Record(
                        Record {
                            offset,
                            leader_epoch: rd_kafka_message_leader_epoch(message).try_into().ok(),
                            timestamp: rd_kafka_message_timestamp(message, ptr::null_mut()),
                            payload: if payload.is_null() { &[] } else { slice::from_raw_parts(payload.cast(), len) },
                        },
                        Message(&*message),
                    ),
                    (RDKafkaRespErr::RD_KAFKA_RESP_ERR__PARTITION_EOF, Ok(offset)) => Item::End(offset),
                    _ => Item::Failure(Failure { code: err, offset, reason: text(rd_kafka_message_errstr(message)) }),
                });
                rd_kafka_message_destroy(message);
            }
        }
        if !may_have_more {
            client::poll(&self.client);
        }
        may_have_more || !self.taken.is_empty()
    }

    /// The offsets that the partition had at the last fetch.
    pub fn held(&self) -> Offsets {
        let (client, mut low, mut high) = (self.client.native_ptr(), 0, 0);
        // SAFETY: the client and the topic are alive.
        unsafe {
            rd_kafka_get_watermark_offsets(client, rd_kafka_topic_name(self.topic), self.partition, &mut low, &mut high)
        };
        Offset(low.try_into().unwrap_or(0))..Offset(high.try_into().unwrap_or(0))
    }
}

impl Drop for PartitionConsumer {
    fn drop(&mut self) {
        self.stop();
        // SAFETY: the topic is alive, and is not used again.
        unsafe { rd_kafka_topic_destroy(self.topic) };
    }
}

/// What Kafka says about a topic.
#[derive(Clone)]
pub struct Description {
    /// The identity is made from the topic's id. It is zero with brokers older than Kafka 2.8.
    pub identity: LogIdentity,
    /// The id of each partition's leader, or [`NO_LEADER`].
    pub leaders: Arc<[i32]>,
}

pub const NO_LEADER: i32 = -1;

impl Description {
    pub fn partitions(&self) -> u32 {
        self.leaders.len() as u32
    }
}

/// Each topic's description, or Kafka's reason for giving none, by the topic's name.
pub type Descriptions = BTreeMap<String, Result<Description, String>>;

/// Asks the `brokers` in turn, each without waiting long for those before it, and takes the first answer. Also returns
/// how many were asked. librdkafka's own choice would be one fixed broker, even for minutes after that has died.
pub fn describe(
    client: &Client,
    brokers: &[i32],
    topics: &[String],
    time_limit: Duration,
) -> Result<(Descriptions, usize), String> {
    // A name that cannot be sent is missing from the answer, and does not spoil it for the others.
    let names: Vec<_> =
        topics.iter().filter_map(|it| CString::new(it.as_str()).ok()).filter(|it| !it.is_empty()).collect();
    let (client, mut pointers) = (client.native_ptr(), Vec::from_iter(names.iter().map(|name| name.as_ptr())));
    let deadline = Instant::now() + time_limit;
    // SAFETY: the client is alive. What is made here is destroyed here, after its last use; a request has its own
    // copies, and its answer is dropped if the queue is gone.
    unsafe {
        let queue = rd_kafka_queue_new(client);
        let topics = rd_kafka_TopicCollection_of_topic_names(pointers.as_mut_ptr(), pointers.len());
        let options = rd_kafka_AdminOptions_new(client, rd_kafka_admin_op_t::RD_KAFKA_ADMIN_OP_DESCRIBETOPICS);
        rd_kafka_AdminOptions_set_request_timeout(options, time_limit.as_millis() as i32, ptr::null_mut(), 0);
        let (mut event, mut asked) = (ptr::null_mut::<rd_kafka_event_t>(), 0);
        while Instant::now() < deadline && !is_answer(event) {
            if let Some(broker) = brokers.get(asked) {
                rd_kafka_AdminOptions_set_broker(options, *broker, ptr::null_mut(), 0);
                rd_kafka_DescribeTopics(client, topics, options, queue);
                asked += 1;
            }
            rd_kafka_event_destroy(event);
            event = rd_kafka_queue_poll(queue, HEDGE_AFTER.as_millis() as i32);
        }
        let descriptions = descriptions_in(event);
        rd_kafka_event_destroy(event);
        rd_kafka_AdminOptions_destroy(options);
        rd_kafka_TopicCollection_destroy(topics);
        rd_kafka_queue_destroy(queue);
        Ok((descriptions?, asked))
    }
}

/// Whether a broker has replied, if only to say that there is no such topic.
///
/// # Safety
/// `event` is null, or alive.
unsafe fn is_answer(event: *mut rd_kafka_event_t) -> bool {
    // SAFETY: as above.
    !event.is_null() && unsafe { rd_kafka_event_error(event) } == RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR
}

/// # Safety
/// `event` is null, or the live result of `rd_kafka_DescribeTopics`.
unsafe fn descriptions_in(event: *mut rd_kafka_event_t) -> Result<Descriptions, String> {
    if event.is_null() {
        return Err("it does not answer".into());
    }
    // SAFETY: all that is reached from the event lives as long as it does.
    unsafe {
        if rd_kafka_event_error(event) != RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR {
            return Err(text(rd_kafka_event_error_string(event)));
        }
        let mut count = 0;
        let topics = rd_kafka_DescribeTopics_result_topics(rd_kafka_event_DescribeTopics_result(event), &mut count);
        let topics = (0..count).map(|at| *topics.add(at));
        Ok(topics.map(|topic| (text(rd_kafka_TopicDescription_name(topic)), description_of(topic))).collect())
    }
}

/// # Safety
/// `topic` is alive.
unsafe fn description_of(topic: *const rd_kafka_TopicDescription_t) -> Result<Description, String> {
    // SAFETY: all that is reached from the topic lives as long as it does.
    unsafe {
        let error = rd_kafka_TopicDescription_error(topic);
        if !error.is_null() {
            return Err(text(rd_kafka_error_string(error)));
        }
        let mut count = 0;
        let partitions = rd_kafka_TopicDescription_partitions(topic, &mut count);
        let mut leaders = vec![NO_LEADER; count];
        for partition in (0..count).map(|at| *partitions.add(at)) {
            let (number, leader) =
                (rd_kafka_TopicPartitionInfo_partition(partition), rd_kafka_TopicPartitionInfo_leader(partition));
            if let Some(place) = leaders.get_mut(number as usize).filter(|_| !leader.is_null()) {
                *place = rd_kafka_Node_id(leader);
            }
        }
        let id = rd_kafka_TopicDescription_topic_id(topic);
        let folded = rd_kafka_Uuid_most_significant_bits(id) ^ rd_kafka_Uuid_least_significant_bits(id);
        Ok(Description { identity: LogIdentity(folded as u64), leaders: leaders.into() })
    }
}

/// The error of this thread's last call to librdkafka.
fn last_error() -> String {
    // SAFETY: librdkafka's descriptions of errors are C strings that outlive this call.
    unsafe { text(rd_kafka_err2str(rd_kafka_last_error())) }
}

/// # Safety
/// `string` is null, or a live C string.
pub unsafe fn text(string: *const c_char) -> String {
    // SAFETY: as above.
    if string.is_null() { String::new() } else { unsafe { CStr::from_ptr(string) }.to_string_lossy().into() }
}

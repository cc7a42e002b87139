//! The two things that we need of librdkafka and that the `rdkafka` crate does not wrap: taking records in bulk, and
//! a topic's id.

use baton_catalog::LogIdentity;
use baton_types::{Offset, Partition};
use rdkafka::{
    bindings::*,
    consumer::{BaseConsumer, Consumer},
    types::RDKafkaRespErr,
};
use std::{
    ffi::{CStr, CString, c_char},
    ptr, slice,
    time::Duration,
};

const RECORDS_A_CALL: usize = 512;

pub enum Item<'a> {
    Record(Offset, &'a [u8]),
    /// Every committed record before this offset has been given.
    End(Offset),
    Failure(RDKafkaRespErr, String),
}

pub struct PartitionConsumer {
    client: BaseConsumer,
    topic: *mut rd_kafka_topic_t,
    partition: i32,
}

impl PartitionConsumer {
    pub fn start(client: BaseConsumer, topic: &str, partition: Partition, from: Offset) -> Result<Self, String> {
        let name = CString::new(topic).map_err(|error| error.to_string())?;
        // SAFETY: the client and the name are alive. `Self` destroys the topic before the client.
        unsafe {
            let topic = rd_kafka_topic_new(client.client().native_ptr(), name.as_ptr(), ptr::null_mut());
            let consumer = (!topic.is_null()).then(|| Self { client, topic, partition: partition.0 as i32 });
            match consumer {
                Some(consumer) if rd_kafka_consume_start(topic, consumer.partition, from.0 as i64) == 0 => Ok(consumer),
                _ => Err(text(rd_kafka_err2str(rd_kafka_last_error()))),
            }
        }
    }

    /// Hands over some of what has arrived, without waiting. Says whether there may be more.
    pub fn take(&mut self, mut each: impl FnMut(Item)) -> bool {
        let mut messages = [ptr::null_mut(); RECORDS_A_CALL];
        // SAFETY: the topic is alive, and `messages` has the room that we state.
        let count =
            unsafe { rd_kafka_consume_batch(self.topic, self.partition, 0, messages.as_mut_ptr(), RECORDS_A_CALL) };
        let Ok(count) = usize::try_from(count) else {
            each(Item::Failure(RDKafkaRespErr::RD_KAFKA_RESP_ERR__UNKNOWN_PARTITION, "no such partition".into()));
            return false;
        };
        for &message in &messages[..count] {
            // SAFETY: the message and its payload are ours until we destroy it, and `each` cannot keep the slice.
            unsafe {
                let rd_kafka_message_t { err, offset, payload, len, .. } = *message;
                each(match (err, u64::try_from(offset).map(Offset)) {
                    (RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR, Ok(offset)) if payload.is_null() => {
                        Item::Record(offset, &[])
                    }
                    (RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR, Ok(offset)) => {
                        Item::Record(offset, slice::from_raw_parts(payload.cast(), len))
                    }
                    (RDKafkaRespErr::RD_KAFKA_RESP_ERR__PARTITION_EOF, Ok(offset)) => Item::End(offset),
                    _ => Item::Failure(err, text(rd_kafka_message_errstr(message))),
                });
                rd_kafka_message_destroy(message);
            }
        }
        if count < RECORDS_A_CALL {
            drop_notices(&self.client);
        }
        count == RECORDS_A_CALL
    }

    /// Where the partition ended at the last fetch.
    pub fn end(&self) -> Offset {
        let (client, mut low, mut high) = (self.client.client().native_ptr(), 0, 0);
        // SAFETY: the client and the topic are alive.
        unsafe {
            rd_kafka_get_watermark_offsets(client, rd_kafka_topic_name(self.topic), self.partition, &mut low, &mut high)
        };
        Offset(high.try_into().unwrap_or(0))
    }
}

impl Drop for PartitionConsumer {
    fn drop(&mut self) {
        // SAFETY: the topic is alive, and is not used again.
        unsafe {
            rd_kafka_consume_stop(self.topic, self.partition);
            rd_kafka_topic_destroy(self.topic);
        }
    }
}

/// Logs and drops the client's notices about its connections, which would otherwise pile up. It reconnects by itself.
pub fn drop_notices(client: &BaseConsumer) {
    // SAFETY: the client is alive.
    while unsafe { rd_kafka_outq_len(client.client().native_ptr()) } > 0 {
        client.poll(Duration::ZERO);
    }
}

#[derive(Clone, Copy)]
pub struct Description {
    /// From the topic's id. Zero with brokers older than Kafka 2.8.
    pub identity: LogIdentity,
    pub partitions: u32,
}

pub fn describe(client: &BaseConsumer, topic: &str, patience: Duration) -> Result<Description, String> {
    let (client, name) = (client.client().native_ptr(), CString::new(topic).map_err(|error| error.to_string())?);
    // SAFETY: the client is alive. What is made here is destroyed here, after its last use; the request has its own copies.
    unsafe {
        let queue = rd_kafka_queue_new(client);
        let topics = rd_kafka_TopicCollection_of_topic_names([name.as_ptr()].as_mut_ptr(), 1);
        let options = rd_kafka_AdminOptions_new(client, rd_kafka_admin_op_t::RD_KAFKA_ADMIN_OP_DESCRIBETOPICS);
        rd_kafka_AdminOptions_set_request_timeout(options, patience.as_millis() as i32, ptr::null_mut(), 0);
        rd_kafka_DescribeTopics(client, topics, options, queue);
        let event = rd_kafka_queue_poll(queue, 2 * patience.as_millis() as i32);
        let description = description_in(event);
        rd_kafka_event_destroy(event);
        rd_kafka_AdminOptions_destroy(options);
        rd_kafka_TopicCollection_destroy(topics);
        rd_kafka_queue_destroy(queue);
        description
    }
}

/// # Safety
/// `event` is null, or the live result of `rd_kafka_DescribeTopics`.
unsafe fn description_in(event: *mut rd_kafka_event_t) -> Result<Description, String> {
    if event.is_null() {
        return Err("it does not answer".into());
    }
    // SAFETY: all that is reached from the event lives as long as it does.
    unsafe {
        if rd_kafka_event_error(event) != RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR {
            return Err(text(rd_kafka_event_error_string(event)));
        }
        let (mut count, mut partitions) = (0, 0);
        let topics = rd_kafka_DescribeTopics_result_topics(rd_kafka_event_DescribeTopics_result(event), &mut count);
        let topic = if count == 1 { *topics } else { return Err("it did not describe the topic".into()) };
        let error = rd_kafka_TopicDescription_error(topic);
        if !error.is_null() {
            return Err(text(rd_kafka_error_string(error)));
        }
        rd_kafka_TopicDescription_partitions(topic, &mut partitions);
        let id = rd_kafka_TopicDescription_topic_id(topic);
        let folded = rd_kafka_Uuid_most_significant_bits(id) ^ rd_kafka_Uuid_least_significant_bits(id);
        Ok(Description { identity: LogIdentity(folded as u64), partitions: partitions as u32 })
    }
}

/// # Safety
/// `string` is null, or a live C string.
unsafe fn text(string: *const c_char) -> String {
    // SAFETY: as above.
    if string.is_null() { String::new() } else { unsafe { CStr::from_ptr(string) }.to_string_lossy().into() }
}

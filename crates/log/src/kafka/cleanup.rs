//! Asks Kafka whether it compacts a topic. The `rdkafka` crate offers that only on a client of its own making.

use super::{client::Client, cluster::TIMEOUT, native::text};
use rdkafka::{bindings::*, types::RDKafkaRespErr::*};
use std::{ffi::CString, ptr};

/// Whether the topic's `cleanup.policy` allows compaction, or is not shown to this client. The question goes to `broker`, if that is known.
pub fn may_compact(client: &Client, topic: &str, broker: i32) -> Result<bool, String> {
    let (client, topic) = (client.native_ptr(), CString::new(topic).map_err(|error| error.to_string())?);
    // SAFETY: the client is alive. What is made here is destroyed here, after its last use; a request has its own copies.
    unsafe {
        let queue = rd_kafka_queue_new(client);
        let mut resource =
            rd_kafka_ConfigResource_new(rd_kafka_ResourceType_t::RD_KAFKA_RESOURCE_TOPIC, topic.as_ptr());
        let options = rd_kafka_AdminOptions_new(client, rd_kafka_admin_op_t::RD_KAFKA_ADMIN_OP_DESCRIBECONFIGS);
        rd_kafka_AdminOptions_set_request_timeout(options, TIMEOUT.as_millis() as i32, ptr::null_mut(), 0);
        rd_kafka_AdminOptions_set_broker(options, broker, ptr::null_mut(), 0);
        rd_kafka_DescribeConfigs(client, &mut resource, 1, options, queue);
        let event = rd_kafka_queue_poll(queue, TIMEOUT.as_millis() as i32);
        let policy = policy_in(event);
        rd_kafka_event_destroy(event);
        rd_kafka_AdminOptions_destroy(options);
        rd_kafka_ConfigResource_destroy(resource);
        rd_kafka_queue_destroy(queue);
        Ok(policy?.is_none_or(|policy| policy.contains("compact")))
    }
}

/// `None` if Kafka will never tell.
///
/// # Safety
/// `event` is null, or the live result of `rd_kafka_DescribeConfigs`.
unsafe fn policy_in(event: *mut rd_kafka_event_t) -> Result<Option<String>, String> {
    if event.is_null() {
        return Err("it does not answer".into());
    }
    // SAFETY: all that is reached from the event lives as long as it does.
    unsafe {
        match rd_kafka_event_error(event) {
            RD_KAFKA_RESP_ERR_NO_ERROR => {}
            RD_KAFKA_RESP_ERR__UNSUPPORTED_FEATURE => return Ok(None),
            _ => return Err(text(rd_kafka_event_error_string(event))),
        }
        let mut count = 0;
        let topics =
            rd_kafka_DescribeConfigs_result_resources(rd_kafka_event_DescribeConfigs_result(event), &mut count);
        let Some(topic) = (count > 0).then(|| *topics) else { return Ok(None) };
        match rd_kafka_ConfigResource_error(topic) {
            RD_KAFKA_RESP_ERR_NO_ERROR => {}
            RD_KAFKA_RESP_ERR_TOPIC_AUTHORIZATION_FAILED => return Ok(None),
            code => return Err(text(rd_kafka_err2str(code))),
        }
        let settings = rd_kafka_ConfigResource_configs(topic, &mut count);
        let mut settings = (0..count).map(|at| *settings.add(at));
        let policy = settings.find(|setting| text(rd_kafka_ConfigEntry_name(*setting)) == "cleanup.policy");
        Ok(policy.map(|policy| text(rd_kafka_ConfigEntry_value(policy))))
    }
}

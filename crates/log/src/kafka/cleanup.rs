//! Asks Kafka whether it compacts a topic, and how long it keeps committed offsets. The `rdkafka` crate offers that only on a client of its own making.

use super::{client::Client, cluster::TIMEOUT, native::text};
use baton_types::{
    Millis,
    time::{DAY, MINUTE},
};
use rdkafka::{bindings::*, types::RDKafkaRespErr::*};
use std::{ffi::CString, ptr};

/// The default of `offsets.retention.minutes`.
const USUAL_RETENTION_OF_OFFSETS: Millis = 7 * DAY;

/// Whether the topic's `cleanup.policy` allows compaction, or is not shown to this client. The question goes to `broker`, if that is known.
pub fn may_compact(client: &Client, topic: &str, broker: i32) -> Result<bool, String> {
    let policy = setting(client, (rd_kafka_ResourceType_t::RD_KAFKA_RESOURCE_TOPIC, topic), "cleanup.policy", broker)?;
    Ok(policy.is_none_or(|policy| policy.contains("compact")))
}

/// How long the cluster of this topic keeps an offset after its last commit. It is the default unless a broker tells.
pub fn retention_of_offsets(client: &Client, topic: &str) -> Millis {
    let ask = || {
        let broker = client.fetch_metadata(Some(topic), TIMEOUT).ok()?.brokers().first()?.id();
        let resource = (rd_kafka_ResourceType_t::RD_KAFKA_RESOURCE_BROKER, &*broker.to_string());
        setting(client, resource, "offsets.retention.minutes", broker)
            .ok()??
            .parse::<Millis>()
            .ok()?
            .checked_mul(MINUTE)
    };
    ask().unwrap_or(USUAL_RETENTION_OF_OFFSETS)
}

fn setting(
    client: &Client,
    (kind, resource): (rd_kafka_ResourceType_t, &str),
    name: &str,
    broker: i32,
) -> Result<Option<String>, String> {
    let (client, resource) = (client.native_ptr(), CString::new(resource).map_err(|error| error.to_string())?);
    // SAFETY: the client is alive. What is made here is destroyed here, after its last use; a request has its own copies.
    unsafe {
        let queue = rd_kafka_queue_new(client);
        let mut resource = rd_kafka_ConfigResource_new(kind, resource.as_ptr());
        let options = rd_kafka_AdminOptions_new(client, rd_kafka_admin_op_t::RD_KAFKA_ADMIN_OP_DESCRIBECONFIGS);
        rd_kafka_AdminOptions_set_request_timeout(options, TIMEOUT.as_millis() as i32, ptr::null_mut(), 0);
        rd_kafka_AdminOptions_set_broker(options, broker, ptr::null_mut(), 0);
        rd_kafka_DescribeConfigs(client, &mut resource, 1, options, queue);
        let event = rd_kafka_queue_poll(queue, TIMEOUT.as_millis() as i32);
        let value = setting_in(event, name);
        rd_kafka_event_destroy(event);
        rd_kafka_AdminOptions_destroy(options);
        rd_kafka_ConfigResource_destroy(resource);
        rd_kafka_queue_destroy(queue);
        value
    }
}

/// `None` if Kafka will never tell.
///
/// # Safety
/// `event` is null, or the live result of `rd_kafka_DescribeConfigs`.
unsafe fn setting_in(event: *mut rd_kafka_event_t, name: &str) -> Result<Option<String>, String> {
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
        let resources =
            rd_kafka_DescribeConfigs_result_resources(rd_kafka_event_DescribeConfigs_result(event), &mut count);
        let Some(resource) = (count > 0).then(|| *resources) else { return Ok(None) };
        match rd_kafka_ConfigResource_error(resource) {
            RD_KAFKA_RESP_ERR_NO_ERROR => {}
            RD_KAFKA_RESP_ERR_TOPIC_AUTHORIZATION_FAILED => return Ok(None),
            code => return Err(text(rd_kafka_err2str(code))),
        }
        let settings = rd_kafka_ConfigResource_configs(resource, &mut count);
        let mut settings = (0..count).map(|at| *settings.add(at));
        let found = settings.find(|setting| text(rd_kafka_ConfigEntry_name(*setting)) == name);
        let value = found.map(|setting| rd_kafka_ConfigEntry_value(setting)).filter(|value| !value.is_null());
        Ok(value.map(|value| text(value)))
    }
}

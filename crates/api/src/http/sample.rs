//! A look at a Kafka topic's latest records, for whoever is about to declare a table on it.

use super::{
    guard::Admin,
    message::{Json, Reply},
};
use crate::Code;
use baton_log::Stream;
use serde_json::json;

const MAX_EVENTS: usize = 200;
const MAX_BYTES: usize = 2 << 20;

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topic {
    kafka: String,
    topic: String,
}

/// For admins only: the broker connects to the address that it is given, with the cluster's credentials.
pub async fn sample(Admin(by): Admin, Json(Topic { kafka, topic }): Json<Topic>) -> Reply {
    if [&kafka, &topic].iter().any(|name| name.is_empty() || name.contains(char::is_control)) {
        return Err(Code::BadRequest.because(r#"give "kafka": "HOST:PORT" and "topic": "NAME""#));
    }
    tracing::info!(user = by.credential.name().map(|name| &**name), kafka, topic, "a sample of a topic");
    let records = by.service.log.sample(&Stream::Kafka { servers: kafka, topic }, MAX_EVENTS).await;
    let records = records.map_err(|error| Code::Unavailable.because(error))?;
    let mut room = MAX_BYTES;
    let fitting = records.iter().filter(|it| room.checked_sub(it.len()).map(|left| room = left).is_some());
    Ok(json!({"events": fitting.map(|record| String::from_utf8_lossy(record)).collect::<Vec<_>>()}).into())
}

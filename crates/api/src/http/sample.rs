//! Samples a Kafka topic's latest records, to help an admin who is about to declare a table on it.

use super::{
    guard::{Admin, Known},
    message::{Json, Reply},
};
use crate::{ApiError, Code};
use baton_decode::{Registry, Schemas, records_as_json};
use baton_log::Stream;
use baton_types::{EnvExt, Source, SystemEnv, shaping::Envelope};
use bytes::Bytes;
use serde_json::json;

const MAX_EVENTS: usize = 200;
const MAX_BYTES: usize = 2 << 20;

/// Returns the name of a source's first topic, its latest records, and the schemas that they refer to.
///
/// The caller must be an admin, because the broker connects to the given address with the cluster's credentials.
pub async fn latest_records(
    by: &Known,
    source: &Source,
) -> Result<(String, Vec<(Bytes, Envelope)>, Schemas), ApiError> {
    let is_plain = |name: &&String| !name.is_empty() && !name.contains(char::is_control);
    let topic = source.topic.as_ref().or(source.topics.first());
    let (Some(kafka), Some(topic)) = (source.kafka.as_ref().filter(is_plain), topic.filter(is_plain)) else {
        return Err(Code::BadRequest.because(r#"give "kafka": "HOST:PORT" and "topic": "NAME""#));
    };
    source.validate()?;
    tracing::info!(user = by.caller.name.as_deref(), kafka, topic, "a sample of a topic");
    let records = by.service.log.sample(&Stream::of_source(source, topic, true), MAX_EVENTS).await;
    let records = records.map_err(|error| Code::Unavailable.because(error))?;
    let (registry, values) = (Registry::default(), Vec::from_iter(records.iter().map(|(payload, _)| &payload[..])));
    // A binary number of eight bytes would only seem to name a schema.
    let keys = records.iter().filter_map(|(_, it)| it.key.as_deref()).filter(|key| key.len() != size_of::<i64>());
    let with_keys: Vec<_> = values.iter().copied().chain(keys).collect();
    let schemas = match registry.schemas(source, with_keys.into_iter()).await {
        Err(_) => registry.schemas(source, values.into_iter()).await,
        found => found,
    };
    Ok((topic.clone(), records, schemas.map_err(|error| Code::Unavailable.because(error))?))
}

pub async fn sample(Admin(by): Admin, Json(source): Json<Source>) -> Reply {
    by.confirm_rights().await?;
    let (_, records, schemas) = latest_records(&by, &source).await?;
    let decode = move || {
        let (mut events, mut unreadable, mut room) = (Vec::new(), Vec::new(), MAX_BYTES);
        for event in records_as_json(&source, &schemas, records.iter().map(|(payload, _)| &payload[..]))? {
            match event {
                Ok(event) => events.extend(room.checked_sub(event.len()).map(|left| room = left).map(|()| event)),
                Err(rejection) => unreadable.push(rejection.to_string()),
            }
        }
        Ok(json!({"events": events, "unreadable": unreadable}).into())
    };
    SystemEnv.compute(decode).await
}

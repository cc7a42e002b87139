//! Waits for events that the log has acknowledged but that are not saved yet. Their producers wrote them for the
//! table's current definition, so some changes of that definition must wait for them.

use crate::{ApiError, Code, Service};
use baton_catalog::{LogPartition, Table, Tail};
use baton_log::{LogError, Place, Stream};
use baton_types::{Offset, Partition, TableId, TableSpec};
use futures::future::try_join_all;
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

/// How long to wait for the backlog. This is as long as events may take to become visible while ingestion is healthy.
const SAVE_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns once all the events that the log has now are saved, so that a change to how events are read spares them.
/// `consequence` ends the error's message.
pub async fn wait_until_saved(service: &Service, table: &Table, consequence: &str) -> Result<(), ApiError> {
    wait_for_partitions(service, table, |_| true, |_| false, consequence).await
}

/// The same, but events behind a hold do not count. It is for a change that they are meant to be read by.
pub async fn wait_until_saved_or_held(service: &Service, table: &Table, consequence: &str) -> Result<(), ApiError> {
    wait_for_partitions(service, table, |_| true, Tail::has_reached_hold, consequence).await
}

/// The same for the partitions that `next` does not read. Here a hold ends no wait, since nothing would read on from it.
pub async fn wait_for_removed_topics(
    service: &Service,
    table: &Table,
    next: &TableSpec,
    consequence: &str,
) -> Result<(), ApiError> {
    wait_for_partitions(service, table, |log| !log.is_read_by(next), |_| false, consequence).await
}

async fn wait_for_partitions(
    service: &Service,
    table: &Table,
    concerns: impl Fn(&LogPartition) -> bool,
    may_stay_behind: fn(&Tail) -> bool,
    consequence: &str,
) -> Result<(), ApiError> {
    let wait = async {
        let written = written_ends(service, table, &concerns).await?;
        // The coordinator may not have found all of a topic's partitions yet.
        let has_all = |table: &Table| written.iter().all(|(log, _)| log_partitions(table).any(|it| it == *log));
        let Some(table) = &until(service, table.id, has_all).await? else { return Ok(()) };
        let ends = table.partitions().map(|(partition, tail)| {
            let log = tail.log_partition(&table.spec, partition);
            let counts = log.is_read_by(&table.spec) && concerns(&log);
            let written = written.iter().find(|(it, _)| *it == log).map_or(Offset(0), |(_, end)| tail.our_offset(*end));
            async move {
                if counts {
                    log_end(service, table, partition, tail).await.map(|end| end.max(written))
                } else {
                    Ok(Offset(0))
                }
            }
        });
        let ends = try_join_all(ends).await?;
        let is_saved = |table: &Table| {
            table.tails.iter().zip(&ends).all(|(tail, end)| tail.saved >= *end || may_stay_behind(tail))
        };
        until(service, table.id, is_saved).await.map(drop)
    };
    timeout(SAVE_TIMEOUT, wait).await.unwrap_or_else(|_| {
        Err(Code::Conflict.because(format!("the log has events that are not saved yet, and {consequence}")))
    })
}

/// The table, once it meets the condition. `None` if it has been dropped.
async fn until(
    service: &Service,
    id: TableId,
    is_met: impl Fn(&Table) -> bool,
) -> Result<Option<Arc<Table>>, ApiError> {
    loop {
        match service.broker.head().await?.tables.get(&id) {
            Some(table) if !is_met(table) => sleep(POLL_INTERVAL).await,
            table => return Ok(table.cloned()),
        }
    }
}

fn log_partitions(table: &Table) -> impl Iterator<Item = LogPartition> {
    table.partitions().map(|(partition, tail)| tail.log_partition(&table.spec, partition))
}

/// Where Kafka's partitions that have had records end, in its offsets. Committed events may lie behind an open transaction.
async fn written_ends(
    service: &Service,
    table: &Table,
    concerns: impl Fn(&LogPartition) -> bool,
) -> Result<Vec<(LogPartition, Offset)>, ApiError> {
    let of_topic = |topic: &String, number| LogPartition::Kafka { topic: topic.clone(), partition: Partition(number) };
    let topics = if table.spec.source.kafka.is_some() { table.spec.topics() } else { &[] };
    let asked = topics.iter().filter(|topic| concerns(&of_topic(topic, 0))).map(|topic| async move {
        let stream = Stream::of_topic(&table.spec, topic);
        let is_found = log_partitions(table).any(|it| it == of_topic(topic, 0));
        let ends = loop {
            match service.log.written_ends(&stream).await {
                Ok((_, ends)) => break ends,
                // A topic that has never been found is probably misspelt, and must be easy to put right.
                Err(_) if !is_found => break Vec::new(),
                Err(LogError::Unavailable(_)) => sleep(POLL_INTERVAL).await,
                Err(error) => return Err(Code::Conflict.because(format!("topic {topic} cannot be read: {error}"))),
            }
        };
        let with_records = (0..).zip(ends).filter(|(_, end)| end.0 > 0);
        Ok(with_records.map(|(number, end)| (of_topic(topic, number), end)).collect::<Vec<_>>())
    });
    Ok(try_join_all(asked).await?.concat())
}

/// Fetches the end of what can be read of a partition's log, in our own offsets rather than the log's.
async fn log_end(service: &Service, table: &Table, partition: Partition, tail: &Tail) -> Result<Offset, ApiError> {
    let (stream, number) = Stream::of_partition(table.id, &table.spec, partition, tail);
    let mut reader = service.log.reader(&stream, number, Place::saved(&table.spec, partition, tail));
    loop {
        match reader.fetch().await {
            Ok(fetched) => return Ok(tail.our_offset(fetched.end)),
            Err(LogError::Unavailable(_) | LogError::Throttled) => sleep(POLL_INTERVAL).await,
            Err(error) => return Err(Code::Conflict.because(format!("partition {partition} cannot be read: {error}"))),
        }
    }
}

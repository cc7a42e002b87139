//! Waits for events that the log has acknowledged but that are not saved yet. Their producers wrote them for the
//! table's current definition, so some changes of that definition must wait for them.

use crate::{ApiError, Code, Service};
use baton_catalog::{LogPartition, Table, Tail};
use baton_log::{LogError, Place, Stream};
use baton_types::{Offset, Partition};
use futures::future::try_join_all;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// How long to wait for the backlog. This is as long as events may take to become visible while ingestion is healthy.
const SAVE_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns once all the events that the log has now are saved, so that a change to how events are read spares them.
/// Only the partitions that the change `concerns` count. `consequence` ends the error's message.
pub async fn wait_until_saved(
    service: &Service,
    table: &Table,
    concerns: impl Fn(&LogPartition) -> bool,
    consequence: &str,
) -> Result<(), ApiError> {
    let wait = async {
        let ends = table.partitions().map(|(partition, tail)| {
            let log = tail.log_partition(&table.spec, partition);
            let counts = log.is_read_by(&table.spec) && concerns(&log);
            async move { if counts { log_end(service, table, partition, tail).await } else { Ok(Offset(0)) } }
        });
        let ends = try_join_all(ends).await?;
        loop {
            let catalog = service.broker.head().await?;
            let tails = catalog.tables.get(&table.id).into_iter().flat_map(|table| &table.tails);
            if tails.zip(&ends).all(|(tail, end)| tail.saved >= *end) {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(SAVE_TIMEOUT, wait).await.unwrap_or_else(|_| {
        Err(Code::Conflict.because(format!("the log has events that are not saved yet, and {consequence}")))
    })
}

/// Fetches the end of a partition's log, in our own offsets rather than the log's.
async fn log_end(service: &Service, table: &Table, partition: Partition, tail: &Tail) -> Result<Offset, ApiError> {
    let (stream, number) = Stream::of_partition(table.id, &table.spec, partition, tail);
    let mut reader = service.log.reader(&stream, number, Place::saved(&table.spec, partition, tail));
    loop {
        match reader.fetch().await {
            Ok(fetched) => return Ok(tail.our_offset(fetched.end)),
            Err(LogError::Unavailable(_)) => sleep(POLL_INTERVAL).await,
            Err(error) => return Err(Code::Conflict.because(format!("partition {partition} cannot be read: {error}"))),
        }
    }
}

//! Stops a partition whose log does not go on from `saved`, because events were deleted or the log was replaced.
//! Its leader commits a [`Stop`], which only an operator's skip ends.

use crate::{config::RETRY_PAUSE, partition::PartitionState, save::Saver, source::LogSource};
use baton_catalog::{Stop, TableOp, Tail};
use baton_log::LogError;
use baton_types::Epoch;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// How often a stopped partition looks at the log again.
const REVIEW_INTERVAL: Duration = Duration::from_secs(3);
/// The timeout of one look at the log. Finding where a log diverged can mean reading all that was lost once more.
const REVIEW_TIMEOUT: Duration = Duration::from_secs(60);

/// Records in the catalog that the partition has stopped, and where a skip would resume.
pub async fn commit(saver: &Saver, state: &PartitionState, epoch: Epoch, tail: &Tail, stop: Stop) {
    tracing::error!(table = %state.table, partition = %state.partition, reason = stop.reason, "stopped");
    state.status.lock().cannot_read(stop.reason.clone());
    let op = TableOp::Stop { partition: state.partition, epoch, saved: tail.saved, stop };
    saver.commit(state, op, |now| now.epoch != epoch).await;
}

/// Updates the offset at which a skip would resume, since the log's retention moves on, and a log may be put right.
pub async fn review(source: &LogSource, saver: &Saver, state: &PartitionState, epoch: Epoch, tail: &Tail, stop: &Stop) {
    sleep(REVIEW_INTERVAL).await;
    let Ok(found) = timeout(REVIEW_TIMEOUT, look_at_log(source, state, tail)).await else { return };
    if replaces(tail, stop, &found) {
        commit(saver, state, epoch, tail, found).await;
    }
}

/// Finds where a skip would resume, as the log is now.
async fn look_at_log(source: &LogSource, state: &PartitionState, tail: &Tail) -> Stop {
    let spec = state.held.borrow().spec.clone();
    let mut cursor = source.cursor(state, tail, tail.saved, &spec);
    loop {
        match (cursor.fetch().await, cursor.log) {
            (Err(LogError::Lost { reason, resume, log, bookmarks, .. }), _) => {
                return Stop { reason, resume, log, bookmarks };
            }
            (Ok(_), Some(log)) if cursor.position > tail.saved || cursor.position == cursor.end => {
                let reason = "the log had lost events, but has them again, so a skip loses nothing".into();
                return Stop { reason, resume: tail.log_offset(tail.saved), log, bookmarks: tail.bookmarks.clone() };
            }
            _ => sleep(RETRY_PAUSE).await,
        }
    }
}

/// Whether what has been `found` now should take the place of the partition's `stop`.
fn replaces(tail: &Tail, stop: &Stop, found: &Stop) -> bool {
    let saved = tail.log_offset(tail.saved);
    let has_diverged = tail.log == Some(stop.log) && stop.resume < saved;
    if has_diverged && found.log == stop.log {
        // The first look is the best, since producers go on to overwrite the evidence. Only bookmarks can show that the
        // log has been put right, rather than filled again. Any further loss is found after the skip.
        return found.resume == saved && !tail.bookmarks.as_slice().is_empty();
    }
    (found.resume, found.log) != (stop.resume, stop.log)
}

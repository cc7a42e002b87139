//! A partition whose log does not go on from `saved`. Its leader commits a [`Stop`], which only an operator's skip ends.

use crate::{Ingester, RETRY_PAUSE, slot::Slot};
use baton_catalog::{Stop, TableOp, Tail};
use baton_log::LogError;
use baton_types::Epoch;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// How often a stopped partition looks at the log again.
const REVIEW_INTERVAL: Duration = Duration::from_secs(3);
/// For one such look. Finding where a log diverged can mean reading all that was lost once more.
const REVIEW_TIMEOUT: Duration = Duration::from_secs(60);

impl Ingester {
    pub(crate) async fn stop(&self, slot: &Slot, epoch: Epoch, tail: &Tail, stop: Stop) {
        tracing::error!(table = %slot.table, partition = %slot.partition, reason = stop.reason, "stopped");
        slot.status.lock().cannot_read(stop.reason.clone());
        let op = TableOp::Stop { partition: slot.partition, epoch, saved: tail.saved, stop };
        self.commit(slot, op, |now| now.epoch != epoch).await;
    }

    /// Keeps the place from which a skip would read on up to date: retention moves on, and a log may be put right.
    pub(crate) async fn review_stop(&self, slot: &Slot, epoch: Epoch, tail: &Tail, stop: &Stop) {
        sleep(REVIEW_INTERVAL).await;
        let Ok(found) = timeout(REVIEW_TIMEOUT, self.look_at_log(slot, tail)).await else { return };
        if replaces(tail, stop, &found) {
            self.stop(slot, epoch, tail, found).await;
        }
    }

    /// Where a skip would read on, as the log is now.
    async fn look_at_log(&self, slot: &Slot, tail: &Tail) -> Stop {
        let spec = slot.held.borrow().spec.clone();
        let mut cursor = self.cursor(slot, tail, tail.saved, &spec);
        loop {
            match (cursor.fetch().await, cursor.log) {
                (Err(LogError::Lost { reason, resume, log, bookmarks, .. }), _) => {
                    return Stop { reason, resume, log, bookmarks };
                }
                (Ok(_), Some(log)) if cursor.position > tail.saved || cursor.position == cursor.end => {
                    let reason = "the log had lost events, but has them again, so a skip loses nothing".into();
                    return Stop {
                        reason,
                        resume: tail.log_offset(tail.saved),
                        log,
                        bookmarks: tail.bookmarks.clone(),
                    };
                }
                _ => sleep(RETRY_PAUSE).await,
            }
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

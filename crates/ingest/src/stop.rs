//! Stops a partition whose log does not go on from `saved`, because events were deleted or the log was replaced.
//! Its leader commits a [`Stop`], which only an operator's skip ends.

use crate::{
    config::RETRY_PAUSE,
    partition::PartitionState,
    save::Saver,
    source::{FETCH_TIMEOUT, LogSource},
};
use baton_catalog::{FormerLog, GroupOffset, Landmarks, Stop, TableOp, Tail};
use baton_log::{
    LogError, Place, Stream,
    divergence::{self, Change, Evidence},
};
use baton_types::{Epoch, Offset, Offsets, Partition};
use futures::future::OptionFuture;
use std::time::Duration;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};

/// How often a stopped partition looks at the log again, and the pause after a recheck has failed.
const REVIEW_INTERVAL: Duration = Duration::from_secs(3);
/// The timeout of one look at the log. Finding where a log diverged can mean reading all that was lost once more.
const REVIEW_TIMEOUT: Duration = Duration::from_secs(60);

/// How long a stopped partition waits before it reads a history again that it has found changed.
const RECHECK_PAUSE: Duration = Duration::from_secs(600);

/// After comparing a partition's landmarks in the background, a node rests this many times as long, to spare Kafka.
const LANDMARK_REST: u32 = 3;

/// Stops one partition for its leader in one epoch, and keeps what the stop says true.
pub struct Stopper<'a> {
    pub source: &'a LogSource,
    pub saver: &'a Saver,
    pub state: &'a PartitionState,
    pub epoch: Epoch,
}

/// What a look at the log from some place has found, with where a skip would resume.
enum Found {
    Loss(Stop),
    GoesOn(Stop, Evidence),
}

impl Stopper<'_> {
    /// Stops the partition for a loss that its reader has met.
    pub async fn stop(&self, tail: &Tail, loss: Stop) {
        self.state.status.lock().cannot_read(loss.reason.clone());
        let loss = self.traced_back(tail, loss).await;
        self.commit(tail, self.with_former_logs(tail, loss).await).await;
    }

    /// Lets a skip resume earlier, if the landmarks show that the log has diverged before where its reader could tell.
    async fn traced_back(&self, tail: &Tail, loss: Stop) -> Stop {
        if !has_diverged(tail, &loss) {
            return loss;
        }
        let Some(change) = self.changed_landmark(tail, tail.landmarks.before(loss.resume), None).await else {
            return loss;
        };
        divergence::changed_far_back(Place { bookmarks: loss.bookmarks, ..self.saved(tail) }, &change)
    }

    /// Records in the catalog that the partition has stopped, and where a skip would resume.
    async fn commit(&self, tail: &Tail, stop: Stop) {
        let Self { saver, state, epoch, .. } = *self;
        tracing::error!(table = %state.table, partition = %state.partition, reason = stop.reason, "stopped");
        state.status.lock().cannot_read(stop.reason.clone());
        let stop = Stop { bookmarks: stop.bookmarks.in_format(saver.format()), ..stop };
        let op = TableOp::Stop { partition: state.partition, epoch, saved: tail.saved, stop };
        saver.commit(state, op, |now| now.epoch != epoch).await;
    }

    /// Updates the offset at which a skip would resume, since the log's retention moves on, and a log may be put right.
    pub async fn review(&self, tail: &Tail, stop: &Stop) {
        sleep(REVIEW_INTERVAL).await;
        // The first look at a divergence is the best, since producers go on to overwrite the evidence. Any further loss is
        // found after the skip.
        let is_first_look_better = |found: &Stop| found.log == stop.log && has_diverged(tail, stop);
        let is_news = |found: &Stop| (found.resume, found.log) != (stop.resume, stop.log);
        let found = match self.look(tail, self.saved(tail)).await {
            None => return,
            Some(Found::Loss(found)) if is_first_look_better(&found) => return,
            Some(Found::Loss(found)) => self.with_former_logs(tail, found).await,
            Some(Found::GoesOn(found, _)) if !is_news(&found) => return,
            Some(Found::GoesOn(found, evidence)) => {
                if is_first_look_better(&found) && !self.is_put_right(tail, stop, evidence).await {
                    return;
                }
                Stop { reason: Self::reason_to_go_on(evidence).into(), ..found }
            }
        };
        if is_news(&found) {
            self.commit(tail, found).await;
        }
    }

    /// Whether a log that had diverged, and now goes on from `saved`, has what was read again rather than other records.
    async fn is_put_right(&self, tail: &Tail, stop: &Stop, evidence: Evidence) -> bool {
        let was_far_back = stop.bookmarks.has_void() && stop.bookmarks.end() == tail.bookmarks.end();
        if evidence == Evidence::None || tail.bookmarks.as_slice().is_empty() || was_far_back {
            return false;
        }
        // This partition has gone back, whatever Kafka's committed offsets say.
        let has_changed = self.changed_far_back(tail, None).await.is_some();
        if has_changed {
            sleep(RECHECK_PAUSE).await;
        }
        !has_changed
    }

    /// What the status says of a log that goes on from `saved` again.
    fn reason_to_go_on(evidence: Evidence) -> &'static str {
        if evidence == Evidence::None {
            "the log goes on from where reading stopped, and a skip reads on there; but it has none of the records that \
             were read, so whether it has lost events cannot be known"
        } else {
            "the log had lost events, but has them again, so a skip loses nothing"
        }
    }

    /// Compares the landmarks, and the digests that are too far back for the reader, after each break in reading, and stops
    /// the partition if one has changed, or if Kafka has gone back. Reading goes on meanwhile, since this can take hours
    /// where no committed offset vouches for the records.
    pub async fn watch_history(&self) {
        let current = || self.state.held.borrow().tail.clone();
        let compare = async {
            // An offset that this leader commits says nothing of what happened before it began.
            let mut inherited = Some(current().group_offset);
            loop {
                self.state.log_unwatched.notified().await;
                let tail = current();
                if let Some(changed) = self.changed_far_back(&tail, inherited.take().unwrap_or(tail.group_offset)).await
                {
                    break changed;
                }
            }
        };
        let (changed, is_certain) = tokio::select! {
            biased;
            changed = compare => (changed, true),
            in_doubt = self.until_kafka_went_back() => (in_doubt, false),
        };
        let mut may_be_visible = true;
        // A checkpoint may come first. Any stop begins a new epoch, which ends this task.
        while let tail = current()
            && tail.stop.is_none()
        {
            // A divergence that a reader can see is left to its account, which says better where the new events begin.
            if may_be_visible && let Some(Found::Loss(loss)) = self.look(&tail, self.saved(&tail)).await {
                Box::pin(self.stop(&tail, loss)).await;
            } else {
                may_be_visible = false;
                let stop = if is_certain { divergence::changed_far_back } else { divergence::gone_back };
                self.commit(&tail, stop(self.saved(&tail), &changed)).await;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// A change in the log that its reader cannot see. The landmarks are compared first, since that is quick. Of the records
    /// that the `committed` offset vouches for, only the landmarks are read. See journal/restarts-and-kafka.md.
    async fn changed_far_back(&self, tail: &Tail, committed: Option<GroupOffset>) -> Option<Change> {
        let landmarks = tail.landmarks.before(tail.log_offset(tail.saved));
        if let Some(change) = self.changed_landmark(tail, landmarks, Some(&self.source.landmark_checks)).await {
            return Some(change);
        }
        let vouched = self.vouched_before(tail, committed).await;
        Some(Change { offsets: self.changed_digests(tail, vouched).await?, log_start: Offset(0) })
    }

    /// The first change that these `landmarks` show. Each attempt takes one of the `turns`.
    async fn changed_landmark(&self, tail: &Tail, landmarks: Landmarks, turns: Option<&Semaphore>) -> Option<Change> {
        let (stream, partition) = self.stream(tail);
        let places: Vec<_> = landmarks.as_slice().iter().map(|landmark| landmark.offset).collect();
        if places.is_empty() {
            return None;
        }
        let found = loop {
            let turn = OptionFuture::from(turns.map(Semaphore::acquire)).await;
            let began = Instant::now();
            let found = self.source.log.landmarks(&stream, partition, places.clone()).await;
            if turn.is_some() {
                sleep((began.elapsed() * LANDMARK_REST).min(REVIEW_INTERVAL)).await;
            }
            drop(turn);
            match found {
                Ok(found) => break found,
                Err(_) => sleep(REVIEW_INTERVAL).await,
            }
        };
        // The reader reports another topic, which says nothing about this one.
        let offsets =
            landmarks.first_change(&found.landmarks, found.log_start).filter(|_| tail.log == Some(found.log))?;
        Some(Change { offsets, log_start: found.log_start })
    }

    /// The newest run of offsets far back in the log whose records are not those that were read. Those before `vouched` are.
    async fn changed_digests(&self, tail: &Tail, vouched: Offset) -> Option<Offsets> {
        let ((stream, partition), place) = (self.stream(tail), self.saved(tail));
        let mut changed: Option<Offsets> = None;
        for (offsets, read) in place.bookmarks.far_back(place.start).take_while(|(it, _)| it.end > vouched) {
            let found = loop {
                match self.source.log.recheck(&stream, partition, place.log, offsets.clone(), read).await {
                    Ok(found) => break found,
                    Err(_) => sleep(REVIEW_INTERVAL).await,
                }
            };
            match (found, &mut changed) {
                (Some(found), Some(changed)) => changed.start = found.start,
                (None, Some(_)) => break,
                (found, None) => changed = found,
            }
        }
        changed
    }

    /// Allows for a log that was read before an earlier skip, so that its events do not count twice without a word.
    async fn with_former_logs(&self, tail: &Tail, mut loss: Stop) -> Stop {
        let is_read_again = loss.resume <= tail.log_offset(tail.saved) || tail.log != Some(loss.log);
        if !is_read_again {
            return loss;
        }
        let (cause, mut is_unknown) = (loss.reason.clone(), tail.has_forgotten_a_log());
        for former in &tail.former_logs {
            let (next, start) = (former.end(), former.start);
            let place = Place { next, start, log: former.log, bookmarks: former.bookmarks.clone(), limit: None };
            match self.look(tail, place).await {
                // A log that has restarted between two looks has another identity. The next review looks at that one.
                Some(Found::Loss(found) | Found::GoesOn(found, _)) if found.log == loss.log => {
                    loss = further(tail, former, &cause, &loss, found).unwrap_or(loss);
                }
                _ => is_unknown = true,
            }
        }
        if is_unknown {
            loss.reason += ". If it is a log that was read before an earlier skip, its events may count twice";
        }
        loss
    }

    /// Finds out whether the log goes on from `place`, as it is now. `None` if it does not say in time.
    async fn look(&self, tail: &Tail, place: Place) -> Option<Found> {
        let (stream, partition) = self.stream(tail);
        let mut reader = self.source.log.reader(&stream, partition, place.clone());
        let Place { next, bookmarks, .. } = place;
        let look = async {
            loop {
                match timeout(FETCH_TIMEOUT, reader.fetch()).await {
                    Ok(Err(LogError::Lost { reason, resume, log, bookmarks, .. })) => {
                        return Found::Loss(Stop { reason, resume, log, bookmarks });
                    }
                    Ok(Ok(fetched)) if !fetched.offsets.is_empty() || fetched.end == next => {
                        let stop = Stop { reason: String::new(), resume: next, log: fetched.log, bookmarks };
                        return Found::GoesOn(stop, fetched.evidence);
                    }
                    _ => sleep(RETRY_PAUSE).await,
                }
            }
        };
        timeout(REVIEW_TIMEOUT, look).await.ok()
    }

    pub fn stream(&self, tail: &Tail) -> (Stream, Partition) {
        Stream::of_partition(self.state.table, &self.state.held.borrow().spec, self.state.partition, tail)
    }

    pub fn saved(&self, tail: &Tail) -> Place {
        Place::saved(&self.state.held.borrow().spec, self.state.partition, tail)
    }
}

/// Whether the stop is for other records in the log that was being read.
fn has_diverged(tail: &Tail, stop: &Stop) -> bool {
    tail.log == Some(stop.log) && stop.resume < tail.log_offset(tail.saved)
}

/// The stop to take the place of `loss`, if the `former` log's bookmarks show that more of this log has been read.
fn further(tail: &Tail, former: &FormerLog, cause: &str, loss: &Stop, mut found: Stop) -> Option<Stop> {
    if tail.log == Some(found.log) {
        // Two histories of one topic can look alike where they are compared, so what only the former one has is in doubt.
        found.resume = loss.resume;
    }
    let (resume, latest) = (found.resume, found.resume_at_most_once());
    if resume < loss.resume || latest <= loss.resume_at_most_once() {
        return None;
    }
    found.reason = format!(
        "{cause}. A log like it was read up to offset {} before an earlier skip, and a skip now reads on from offset {resume}",
        former.end()
    );
    if resume < latest {
        found.reason +=
            &format!(". Its events from there to {latest} may count twice, or with --at-most-once they may be missed");
    }
    Some(found)
}

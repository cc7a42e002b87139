//! Puts a consumer at an offset, once the log is seen to go on from there. Everything here blocks while it waits for Kafka.

use super::{
    cluster::{self, Consumer},
    native::{Description, Failure},
    probe::Probe,
    topic::Topic,
};
use crate::{
    LogError,
    divergence::{self, Evidence, ReadPosition, Replay},
};
use baton_catalog::{Bookmarks, LogIdentity};
use baton_types::{Offset, Offsets, Partition};
use std::{ops::ControlFlow, sync::Arc, time::Instant};

/// A consumer that is positioned at its reader's next offset, in a log that has been verified.
pub struct Session {
    pub consumer: Consumer,
    /// How many connections its client had made before the verification began.
    pub connections: u64,
    /// Where the partition ended when its leader was last asked.
    pub end: Offset,
    /// When the partition's leader last gave records or answered.
    pub last_heard: Instant,
    /// When it last gave records, had none left to give, or was verified.
    pub last_progress: Instant,
    pub evidence: Evidence,
}

impl Session {
    pub fn has_reconnected(&self) -> bool {
        self.consumer.client.context().established() != self.connections
    }
}

/// Where a reader is in its partition.
#[derive(Clone)]
pub struct Position {
    pub topic: Arc<Topic>,
    pub partition: Partition,
    /// The first offset that has not been handed on.
    pub next: Offset,
    /// See [`crate::Place::start`].
    pub start: Offset,
    /// The bookmarks of the records before `next`.
    pub bookmarks: Bookmarks,
}

impl Position {
    /// Makes a consumer of the partition, which [`Self::verify`] puts at this position.
    pub fn consumer(&self, is_shared: bool, topic: &Description) -> Result<Consumer, LogError> {
        let Topic { cluster, name, .. } = &*self.topic;
        let consumer = if is_shared {
            cluster.shared_consumer(name, self.partition, topic.partitions())
        } else {
            cluster.own_consumer(name, self.partition)
        };
        consumer.map_err(|why| self.topic.unavailable(why))
    }

    /// Checks that the log goes on from `next`, and puts the consumer there.
    pub fn verify(&self, consumer: Consumer, log: LogIdentity) -> Result<Session, LogError> {
        self.verify_for_epoch(consumer, log, None)
    }

    /// Like [`Self::verify`], for a consumer whose next record is of a `new_epoch`, if there is one.
    pub fn verify_for_epoch(
        &self,
        mut consumer: Consumer,
        log: LogIdentity,
        new_epoch: Option<u32>,
    ) -> Result<Session, LogError> {
        if !consumer.is_shared() {
            // Asking connects a new client to the partition's leader, so that the count below includes that connection.
            self.committed_by(&consumer)?;
        }
        let connections = consumer.client.context().established();
        let held = self.held(&consumer)?;
        let position = ReadPosition { log, next: self.next, start: self.start, bookmarks: &self.bookmarks };
        let evidence = match self.probing_for(&mut consumer, &held, new_epoch) {
            Some(mut probing) => divergence::verify(&position, &held, &mut self.probe(&mut probing)),
            None => divergence::verify(&position, &held, &mut self.probe(&mut consumer)),
        }?;
        consumer.seek(self.next).map_err(|why| self.topic.unavailable(why))?;
        Ok(Session {
            consumer,
            connections,
            end: held.end,
            last_heard: Instant::now(),
            last_progress: Instant::now(),
            evidence,
        })
    }

    /// Stands in for the topic's id where Kafka gives none: the log must still have the last record that was read.
    pub fn confirm_by_records(&self, log: LogIdentity) -> Result<(), LogError> {
        let Some(last) = self.bookmarks.as_slice().last() else { return Ok(()) };
        let (held, mut is_there) = (self.committed()?, false);
        let probing = self.topic.cluster.probing_consumer(&self.topic.name, self.partition);
        let mut probing = probing.map_err(|why| self.topic.unavailable(why))?;
        if held.contains(&last.offset) {
            self.probe(&mut probing).replay(last.offset..last.offset.next(), &mut |record| {
                is_there = record.bookmark().fingerprint == last.fingerprint;
                ControlFlow::Break(())
            })?;
        }
        if !is_there {
            // Retention may have taken the records that have just arrived, which is no loss.
            let held = held.start.min(self.next)..self.held(&probing)?.end;
            let position = ReadPosition { log, next: self.next, start: self.start, bookmarks: &self.bookmarks };
            divergence::verify(&position, &held, &mut self.probe(&mut probing))?;
        }
        Ok(())
    }

    /// A consumer to verify the log with in place of a shared one, each of whose fetches would wait for a long poll. After
    /// an election it must have the records of the `new_epoch` too, or it may be reading from the former leader.
    fn probing_for(&self, consumer: &mut Consumer, held: &Offsets, new_epoch: Option<u32>) -> Option<Consumer> {
        if !consumer.is_shared() || self.bookmarks.as_slice().is_empty() {
            return None;
        }
        let mut probing = self.topic.cluster.probing_consumer(&self.topic.name, self.partition).ok()?;
        let mut its_epoch = None;
        if new_epoch.is_some() {
            let first = self.probe(&mut probing).replay(self.next..held.end, &mut |record| {
                its_epoch = record.leader_epoch;
                ControlFlow::Break(())
            });
            first.ok()?;
        }
        consumer.keep_client_of(&probing);
        (its_epoch == new_epoch).then_some(probing)
    }

    fn probe<'a>(&'a self, consumer: &'a mut Consumer) -> Probe<'a> {
        Probe { topic: &self.topic, consumer }
    }

    /// The partition's offsets, up to its first open transaction.
    pub fn committed(&self) -> Result<Offsets, LogError> {
        self.topic.held(self.partition)
    }

    /// Like [`Self::committed`], but through the consumer's own connection if it has one.
    fn committed_by(&self, consumer: &Consumer) -> Result<Offsets, LogError> {
        if consumer.is_shared() {
            return self.committed();
        }
        cluster::held(&consumer.client, &self.topic.name, self.partition).map_err(|why| self.topic.unavailable(why))
    }

    /// The partition's offsets. They end at its first open transaction, unless that would put `next` beyond them: a
    /// new leader can be slower than the last to see that a transaction has ended, and has lost nothing by that.
    fn held(&self, consumer: &Consumer) -> Result<Offsets, LogError> {
        let committed = self.committed_by(consumer)?;
        if self.next <= committed.end {
            return Ok(committed);
        }
        let client = self.topic.cluster.connector.connect(super::UNCOMMITTED);
        let held = client.and_then(|client| cluster::held(&client, &self.topic.name, self.partition));
        held.map_err(|why| self.topic.unavailable(why))
    }

    /// Checks a consumer that has had no records for a while: the leader must answer, and the partition must not have shrunk.
    pub fn check_idle(&self, session: Session, log: LogIdentity) -> Result<Session, LogError> {
        // Under a quota, a question on the consumer's own connection may wait behind a fetch that the leader has paused.
        let is_tight = || self.topic.cluster.connector.quota.is_tight();
        let end = match (!is_tight()).then(|| self.committed_by(&session.consumer)) {
            Some(committed) if committed.is_ok() || !is_tight() => committed?.end,
            _ => self.committed()?.end,
        };
        if end < self.next {
            return self.verify(session.consumer, log);
        }
        Ok(Session { end, last_heard: Instant::now(), ..session })
    }

    /// Finds out whether a failure at `next` is a loss, or may pass.
    pub fn explain(&self, failure: Failure, session: Session, log: LogIdentity) -> LogError {
        let Session { mut consumer, end, .. } = match self.verify(session.consumer, log) {
            Ok(session) => session,
            Err(error) => return error,
        };
        let mut probe = self.probe(&mut consumer);
        if failure.is_damage()
            && let Ok(Some(resume)) = probe.end_of_damage(self.next..end)
        {
            let reason =
                format!("Kafka's batch with offsets {} to {resume} is damaged ({})", self.next, failure.reason);
            return LogError::Lost { reason, resume, log, bookmarks: self.bookmarks.clone(), is_expired: false };
        }
        self.topic.unavailable(failure.reason)
    }
}

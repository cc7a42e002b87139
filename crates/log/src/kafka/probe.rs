//! Reads some of a partition's records apart from the stream of events: to compare them with bookmarks, or to find how far
//! damage reaches.

use super::{
    cluster::{Consumer, TIMEOUT},
    native::{Failure, Item},
    quota::WITHHELD_FOR_GOOD,
    topic::Topic,
};
use crate::{
    LogError,
    divergence::{Record, Replay},
};
use baton_types::{Offset, Offsets};
use std::{
    ops::ControlFlow,
    thread,
    time::{Duration, Instant},
};

/// The pause between two looks at what has arrived, while nothing has.
const POLL_PAUSE: Duration = Duration::from_millis(2);
/// How long a probe waits for a record while Kafka enforces a quota, which all the partitions' probes may be sharing.
const THROTTLED_TIMEOUT: Duration = Duration::from_secs(300);

/// Reads with a borrowed consumer. It moves the consumer's position, so the owner must seek afterwards.
pub struct Probe<'a> {
    pub topic: &'a Topic,
    pub consumer: &'a mut Consumer,
}

/// How far a probe reads, unless its visitor breaks.
#[derive(Clone, Copy, PartialEq)]
pub enum Until {
    PartitionEnds,
    /// To the end of the first reply that has a record.
    ReplyEnds,
}

impl Probe<'_> {
    fn is_throttled(&self) -> bool {
        self.topic.is_throttled(self.consumer.partition())
    }

    /// See [`super::quota::Quota::probing_turn`].
    fn needs_turn(&self) -> bool {
        self.consumer.is_shared() && self.is_throttled()
    }

    /// Visits the records from `from` on. Returns where `until` says, at a break, or with the damage that it met.
    pub fn read(
        &mut self,
        mut from: Offset,
        until: Until,
        mut visit: impl FnMut(Record) -> ControlFlow<()>,
    ) -> Result<Option<Failure>, LogError> {
        let quota = &self.topic.cluster.connector.quota;
        let turn = self.needs_turn().then(|| {
            self.consumer.stop();
            quota.probing_turn.lock()
        });
        self.consumer.seek(from).map_err(|why| self.topic.unavailable(why))?;
        let (mut outcome, start) = (None, from);
        let mut last_arrival = Instant::now();
        let mut fetched = self.consumer.fetched_bytes();
        while self.may_wait(last_arrival.elapsed()) {
            // An aborted transaction can take long to pass, and gives no items. A shared client's replies may be for others.
            let earlier = std::mem::replace(&mut fetched, self.consumer.fetched_bytes());
            if fetched > earlier && !self.consumer.is_shared() {
                last_arrival = Instant::now();
            }
            let more = self.consumer.take(|item| {
                last_arrival = Instant::now();
                match item {
                    Item::Record(record, _) if record.offset < from => {}
                    Item::Record(record, _) => {
                        from = record.offset.next();
                        outcome = visit(record).break_value().map(Ok);
                    }
                    Item::End(_) => outcome = Some(Ok(())),
                    Item::Failure(failure) => outcome = Some(Err(failure)),
                }
                outcome.is_none()
            });
            match outcome {
                Some(Ok(())) => return Ok(None),
                Some(Err(failure)) if failure.is_damage() => return Ok(Some(failure)),
                Some(Err(failure)) => return Err(self.topic.unavailable(failure.reason)),
                None if more => {}
                None if until == Until::ReplyEnds && from > start => return Ok(None),
                None if turn.is_none() && self.needs_turn() => return self.read(from, until, visit),
                None => thread::sleep(POLL_PAUSE),
            }
        }
        Err(self.topic.unavailable(format!("it sends nothing from offset {from}")))
    }

    fn may_wait(&self, silence: Duration) -> bool {
        let longest = if self.consumer.asks_for_much { WITHHELD_FOR_GOOD } else { THROTTLED_TIMEOUT };
        silence < TIMEOUT || silence < longest && self.is_throttled()
    }

    /// The damage that keeps the first record from `offset` on from being read.
    fn damage_at(&mut self, offset: Offset) -> Result<Option<Failure>, LogError> {
        self.read(offset, Until::PartitionEnds, |_| ControlFlow::Break(()))
    }

    /// The first offset after the damaged batch at the start of `offsets`. `None` if a second reading finds no damage.
    ///
    /// The client does not say where a damaged batch ends. But Kafka answers a fetch with the whole batch that has the offset,
    /// so this searches for the first offset whose fetch does not meet the same damage.
    pub fn end_of_damage(&mut self, offsets: Offsets) -> Result<Option<Offset>, LogError> {
        let Some(damage) = self.damage_at(offsets.start)? else { return Ok(None) };
        // Invariant: `inside` is in the batch, and `beyond` is not. Steps double until they overshoot, and then halve.
        let (mut inside, mut beyond, mut step) = (offsets.start.0, offsets.end.0, 1);
        while inside + 1 < beyond {
            let offset = inside + step.min((beyond - inside) / 2);
            if self.damage_at(Offset(offset))?.is_some_and(|other| other.is_same_damage_as(&damage)) {
                inside = offset;
                step = step.saturating_mul(2);
            } else {
                beyond = offset;
            }
        }
        Ok(Some(Offset(beyond)))
    }
}

impl Replay for Probe<'_> {
    fn replay(&mut self, offsets: Offsets, visit: &mut dyn FnMut(Record) -> ControlFlow<()>) -> Result<(), LogError> {
        let within = |record: Record| {
            if record.offset < offsets.end {
                visit(record)?;
            }
            if record.offset.next() < offsets.end { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        self.read(offsets.start, Until::PartitionEnds, within).map(drop)
    }

    fn never_had(&mut self, offset: Offset) -> Result<bool, LogError> {
        let partition = self.consumer.partition();
        if self.topic.held(partition)?.end <= offset {
            return Err(self.topic.unavailable("an open transaction hides the last record that was read"));
        }
        if self.topic.may_be_compacted(partition)? {
            return Ok(false);
        }
        let mut is_there = false;
        let damage = self.read(offset, Until::PartitionEnds, |record| {
            is_there = record.offset == offset;
            ControlFlow::Break(())
        })?;
        if is_there {
            return Err(self.topic.unavailable("a transaction ended while the log was compared"));
        }
        Ok(damage.is_none())
    }
}

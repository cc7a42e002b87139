//! Chooses the landmarks that a partition's checkpoints record. `stop` compares them with the log.

use crate::{partition::PartitionState, source::FETCH_TIMEOUT};
use baton_catalog::{LandmarkChange, Landmarks, Tail};
use baton_log::{Fetched, Log, Stream};
use baton_types::{Offset, Partition, TableSpec};
use tokio::time::timeout;

/// The landmarks of one partition, while it is read on from the saved offset of `tail`.
pub struct LandmarkKeeper<'a> {
    tail: &'a Tail,
    stream: Stream,
    /// The partition's number in the log, and the log's offset at which the table began.
    partition: Partition,
    start: Offset,
    /// Whether the log is yet to be asked for landmarks before `start`.
    lacks_earlier: bool,
    /// The landmarks of all that has been fetched, and those that the checkpoints so far have recorded.
    fetched: Landmarks,
    recorded: Landmarks,
}

impl<'a> LandmarkKeeper<'a> {
    pub fn new(state: &PartitionState, tail: &'a Tail, spec: &TableSpec) -> Self {
        let (stream, partition) = Stream::of_partition(state.table, spec, state.partition, tail);
        let (start, recorded) = (tail.log_start(spec, state.partition), tail.landmarks.clone());
        let lacks_earlier = recorded.as_slice().first().is_none_or(|first| first.offset >= start);
        Self { tail, stream, partition, start, lacks_earlier, fetched: recorded.clone(), recorded }
    }

    /// Takes landmarks of what has been fetched. The built-in log needs none.
    pub async fn add(&mut self, log: &dyn Log, fetches: &[Fetched]) {
        let (Stream::Kafka(_), Some(last)) = (&self.stream, fetches.last()) else { return };
        if std::mem::take(&mut self.lacks_earlier) && last.log_start < self.start {
            // Reading does not depend on these. If Kafka does not give them, the next reader asks again.
            let places = Landmarks::places_among(&(last.log_start..self.start));
            if let Ok(Ok(found)) = timeout(FETCH_TIMEOUT, log.landmarks(&self.stream, self.partition, places)).await
                && found.log == last.log
            {
                let earlier = found.landmarks.before(self.start);
                self.fetched = earlier.as_slice().iter().chain(self.fetched.as_slice()).copied().collect();
            }
        }
        let records = fetches.iter().flat_map(|fetched| &fetched.records);
        let records = records.map(|(offset, payload)| (self.tail.log_offset(*offset), &payload[..]));
        self.fetched = self.fetched.followed_by(records, self.start, last.log_start);
    }

    /// The change for the next checkpoint, which ends at the table's offset `end`.
    pub fn change_before(&mut self, end: Offset) -> Option<Box<LandmarkChange>> {
        let landmarks = self.fetched.before(self.tail.log_offset(end));
        std::mem::replace(&mut self.recorded, landmarks).change_to(&self.recorded)
    }
}

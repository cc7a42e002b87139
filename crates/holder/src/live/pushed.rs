//! The slices that have been pushed, and that no commit has listed yet. They count for nothing, and may never be committed.

use baton_segment::Segment;
use baton_types::{
    TableId,
    live::{Shard, TickId},
};
use std::{collections::VecDeque, time::Duration};
use tokio::time::Instant;

/// A slice whose commit takes longer than this is fetched again.
const KEPT_FOR: Duration = Duration::from_secs(30);

pub(super) type SliceName = (TableId, Shard, TickId);

#[derive(Default)]
pub(super) struct PushedSlices {
    /// Oldest first. Most are listed within milliseconds, so there are few.
    slices: VecDeque<(SliceName, Instant, Segment)>,
    bytes: u64,
}

impl PushedSlices {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn add(&mut self, name: SliceName, segment: Segment) {
        self.take(name);
        self.bytes += segment.decoded_bytes();
        self.slices.push_back((name, Instant::now(), segment));
    }

    pub fn take(&mut self, name: SliceName) -> Option<Segment> {
        let (.., segment) = self.slices.remove(self.slices.iter().rposition(|it| it.0 == name)?)?;
        self.bytes -= segment.decoded_bytes();
        Some(segment)
    }

    /// Drops those that are too old, and the oldest of the others until they fit in `most_bytes`.
    pub fn trim(&mut self, most_bytes: u64) {
        while let is_full = self.bytes > most_bytes
            && let Some((.., segment)) = self.slices.pop_front_if(|(_, at, _)| is_full || at.elapsed() > KEPT_FOR)
        {
            self.bytes -= segment.decoded_bytes();
        }
    }
}

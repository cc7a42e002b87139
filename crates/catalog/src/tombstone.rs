//! Rows that have left the table but not yet its files.
//!
//! A replacement, a dropped interval and an erasure are each one tombstone, added in one commit. A query applies all the
//! tombstones of its version, so it cannot see a chunk half replaced (promise 2).

use crate::{Corrections, Forgetting, Origin, Reach, SegmentEntry};
use baton_types::{FileId, HiddenRows, Interval, Intervals, Millis, Offset, Offsets, Partition, Version, scan::Filter};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Hides the rows in `interval` that match `filter` and that the table had at `version`, up to the `fence`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tombstone {
    pub version: Version,
    pub at: Millis,
    pub interval: Interval,
    pub filter: Arc<Filter>,
    /// For each partition, the first offset that the tombstone spares.
    pub fence: Vec<Offset>,
    pub cause: Cause,
    pub reach: Reach,
    pub corrections: Option<Corrections>,
    pub forgetting: Option<Forgetting>,
}

/// Why a tombstone was added.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Cause {
    /// A replacement that can still be undone. Until then, neither what it hides nor what it `added` is compacted.
    Restorable {
        added: Vec<FileId>,
    },
    Replaced,
    Deleted,
    /// Time that expiry had deleted, and that the retention covers again.
    Expired,
}

impl Cause {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Restorable { .. } | Self::Replaced => "replace",
            Self::Deleted => "delete",
            Self::Expired => "expire",
        }
    }
}

/// The offset of a fence in one partition. Partitions that were added after the fence was taken lie wholly above it.
pub(crate) fn fence_of(fence: &[Offset], partition: Partition) -> Offset {
    fence.get(partition.0 as usize).copied().unwrap_or_default()
}

impl Tombstone {
    pub fn is_restorable(&self) -> bool {
        matches!(self.cause, Cause::Restorable { .. })
    }

    /// The part of `time` in which rows that were loaded at `version` have been neither replaced nor dropped.
    pub(crate) fn time_left<'a>(
        time: &Intervals,
        version: Version,
        tombstones: impl IntoIterator<Item = &'a Arc<Self>>,
    ) -> Intervals {
        let hiding_all = tombstones.into_iter().filter(|it| it.version > version && it.filter.is_true());
        time.subtract(&hiding_all.map(|it| it.interval).collect())
    }

    /// What it hides among these offsets of the stream, whose rows lie within `spans`.
    pub(crate) fn over_stream(&self, partition: Partition, offsets: &Offsets, spans: &Intervals) -> Option<HiddenRows> {
        let fence = fence_of(&self.fence, partition);
        let is_reached = self.reach.times.meets(spans) || self.reach.has_unprobed(&self.fence, partition, offsets);
        (offsets.start < fence && is_reached).then(|| self.hidden((fence < offsets.end).then_some(fence)))
    }

    /// What the tombstone hides in a segment. If it hides anything in a summary, that summary is out of date in the
    /// [`Reach::times`].
    pub fn over(&self, segment: &SegmentEntry) -> Option<HiddenRows> {
        self.over_during(segment, &segment.file.spans)
    }

    /// Its interval, if it reaches the segment and its fence spares none of that segment's rows.
    pub(crate) fn whole_time_in(&self, segment: &SegmentEntry) -> Option<Interval> {
        self.over(segment).filter(|hidden| hidden.below.is_none()).map(|hidden| hidden.interval)
    }

    /// As [`Self::over`], for a reader that wants only the segment's rows in `wanted`.
    pub(crate) fn over_during(&self, segment: &SegmentEntry, wanted: &Intervals) -> Option<HiddenRows> {
        let Self { reach, fence, .. } = self;
        match &segment.origin {
            _ if !segment.file.spans.overlaps(self.interval) || reach.spares(segment) => None,
            Origin::Stream { partition, offsets } if reach.has_unprobed(fence, *partition, offsets) => {
                self.over_stream(*partition, offsets, &segment.file.spans)
            }
            _ if !reach.times.meets(wanted) || !reach.times.meets(&segment.file.spans) => None,
            Origin::Stream { partition, offsets } => self.over_stream(*partition, offsets, &segment.file.spans),
            Origin::LiveShard { partition, offset } if fence_of(fence, *partition) <= *offset => None,
            _ if segment.as_of >= self.version => None,
            _ => match self.forgetting.as_ref().filter(|_| segment.is_rolled_up()) {
                Some(it) => it.changes(segment).then(|| HiddenRows { blank: it.columns.clone(), ..self.hidden(None) }),
                None => Some(self.hidden(None)),
            },
        }
    }

    fn hidden(&self, below: Option<Offset>) -> HiddenRows {
        HiddenRows { interval: self.interval, below, filter: self.filter.clone(), blank: Vec::new() }
    }
}

//! Hashes of single records of a Kafka partition, for the places where no bookmark's digest can be compared.
//!
//! A digest proves nothing once retention or compaction has taken one of its records, and none covers the records before a
//! table's start. A landmark can be compared for as long as its own record is there.

use baton_types::{Millis, Offset, Offsets, format::Since0_4_1};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// The most landmarks of records that were read. At least half as many are spread evenly over those that Kafka still has.
const MAX_LANDMARKS: u64 = 256;
/// Each landmark before a table's start lies this many times as far from it as the next.
const STEP_BEFORE_START: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Landmark {
    /// In the log's own offsets.
    pub offset: Offset,
    /// The hash of the record's payload. It is stored, so it must never change.
    pub hash: u16,
}

impl Landmark {
    pub fn of(offset: Offset, payload: &[u8]) -> Self {
        Self { offset, hash: xxhash_rust::xxh3::xxh3_64(payload) as u16 }
    }
}

/// A partition's landmarks, in the order of their offsets. Each takes about 7 bytes wherever the tail is stored or sent.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Landmarks(Arc<[Landmark]>);

/// A landmark that is left in Kafka itself: this consumer group has had at least this offset for the partition.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GroupOffset {
    pub group: u64,
    /// In the log's own offsets.
    pub offset: Offset,
    /// When it was committed. Kafka keeps it only for some days after its last commit.
    pub at: Millis,
}

/// How a checkpoint changes its partition's landmarks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LandmarkChange {
    dropped: Vec<Offset>,
    added: Vec<Landmark>,
    #[serde(with = "Since0_4_1")]
    pub group_offset: Option<GroupOffset>,
}

impl FromIterator<Landmark> for Landmarks {
    fn from_iter<I: IntoIterator<Item = Landmark>>(landmarks: I) -> Self {
        Self(landmarks.into_iter().collect())
    }
}

impl Landmarks {
    pub fn as_slice(&self) -> &[Landmark] {
        &self.0
    }

    pub fn before(&self, offset: Offset) -> Self {
        self.0.iter().copied().take_while(|landmark| landmark.offset < offset).collect()
    }

    fn at(&self, offset: Offset) -> Option<&Landmark> {
        self.0.binary_search_by_key(&offset, |landmark| landmark.offset).ok().map(|index| &self.0[index])
    }

    /// The change that makes these landmarks the `next` ones, unless they are the same.
    pub fn change_to(&self, next: &Self) -> Option<Box<LandmarkChange>> {
        let dropped = self.0.iter().map(|it| it.offset).filter(|offset| next.at(*offset).is_none());
        let added = next.0.iter().copied().filter(|it| self.at(it.offset).is_none());
        (self != next).then(|| {
            Box::new(LandmarkChange { dropped: dropped.collect(), added: added.collect(), group_offset: None })
        })
    }

    pub(crate) fn apply(&mut self, change: Option<Box<LandmarkChange>>) {
        let Some(change) = change else { return };
        let mut all: BTreeMap<_, _> = self.0.iter().chain(&change.added).map(|it| (it.offset, *it)).collect();
        for offset in &change.dropped {
            all.remove(offset);
        }
        *self = all.into_values().collect();
    }

    /// Where to take landmarks among the `unread` offsets before a table's start, in ascending order.
    pub fn places_among(unread: &Offsets) -> Vec<Offset> {
        let distances = std::iter::successors(Some(1u64), |distance| distance.checked_mul(STEP_BEFORE_START));
        let places = distances.map_while(|distance| unread.end.0.checked_sub(distance).map(Offset));
        let mut places: Vec<_> = places.take_while(|place| *place > unread.start).collect();
        places.extend((!unread.is_empty()).then_some(unread.start));
        places.reverse();
        places
    }

    /// These landmarks and some of the `records` that follow them, if reading began at `start` and the log now begins at
    /// `log_start`. The offsets are divided into equal ranges, and each keeps the landmark of its first record.
    pub fn followed_by<'a>(
        &self,
        records: impl DoubleEndedIterator<Item = (Offset, &'a [u8])> + Clone,
        start: Offset,
        log_start: Offset,
    ) -> Self {
        let Some((last, _)) = records.clone().next_back() else { return self.clone() };
        let span = last.0.saturating_sub(start.max(log_start).0);
        // With a power of two, a range that grows begins with one of the former ranges.
        let shift = span.div_ceil(MAX_LANDMARKS - 1).next_power_of_two().trailing_zeros();
        let mut last_range = None;
        let mut is_kept = |offset: Offset| {
            offset >= log_start && (offset < start || last_range.replace(offset.0 >> shift) != Some(offset.0 >> shift))
        };
        let mut kept: Vec<_> = self.0.iter().copied().filter(|landmark| is_kept(landmark.offset)).collect();
        kept.extend(records.filter(|(offset, _)| is_kept(*offset)).map(|(offset, it)| Landmark::of(offset, it)));
        Self(kept.into())
    }

    /// Compares these with what was `found` at their offsets, in a log that begins at `log_start`. If one has changed, this
    /// returns the offsets from the last intact landmark before it. One that is gone proves nothing.
    pub fn first_change(&self, found: &Self, log_start: Offset) -> Option<Offsets> {
        let mut intact_until = log_start;
        for landmark in self.as_slice() {
            match found.at(landmark.offset) {
                Some(found) if found == landmark => intact_until = landmark.offset.next(),
                Some(_) => return Some(intact_until..landmark.offset.next()),
                None => {}
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn landmarks_stay_few_and_evenly_spread_over_what_the_log_retains() {
        for (step, retained) in [(1, u64::MAX), (7, 1_000), (1_000, 20_000), (30_000, u64::MAX)] {
            let mut landmarks = Landmarks::default();
            for next in (1..100u64).map(|round| 500 + round * step) {
                let log_start = next.saturating_sub(retained);
                let records = (next - step..next).map(|offset| (Offset(offset), &b""[..]));
                let followed = landmarks.followed_by(records, Offset(500), Offset(log_start));
                landmarks.apply(landmarks.change_to(&followed));
                assert_eq!(landmarks, followed);
                let first = log_start.max(500);
                let offsets = landmarks.as_slice().iter().map(|landmark| landmark.offset.0);
                let edges: Vec<_> = [first].into_iter().chain(offsets).chain([next]).collect();
                assert!(landmarks.as_slice().len() as u64 <= MAX_LANDMARKS);
                assert!(edges.windows(2).all(|pair| pair[1] - pair[0] <= 1 + (next - first) / 127), "{edges:?}");
            }
        }
    }

    #[test]
    fn a_change_before_the_start_is_traced_to_the_last_intact_landmark() {
        let places = Landmarks::places_among(&(Offset(10)..Offset(100)));
        assert_eq!(places, [10, 36, 84, 96, 99].map(Offset));
        let log = |gone: u64, kept: u64| -> Landmarks {
            let left = places.iter().filter(|place| place.0 >= gone);
            left.map(|&place| Landmark::of(place, if place.0 < kept { b"old" } else { b"new" })).collect()
        };
        let change = |gone, kept| log(0, 100).first_change(&log(gone, kept), Offset(gone)).map(|it| it.start.0);
        assert_eq!([change(10, 100), change(100, 0)], [None, None]);
        assert_eq!([change(10, 90), change(10, 0), change(50, 70)], [Some(85), Some(10), Some(50)]);
        assert_eq!(Landmark::of(Offset(0), b"").hash, 0x94c2);
    }
}

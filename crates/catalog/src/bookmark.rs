//! What we remember of the records that were read, to tell later whether the log still has those very records.
//!
//! A log can lose its newest records and give their offsets to other ones. An offset alone therefore does not identify
//! a place in the log. The log crate does the comparing; this module only keeps the list short.

use crate::Lull;
use baton_types::{Format, Millis, Offset, Offsets, format::Since0_5};
use serde::{Deserialize, Serialize};

/// Bookmarks kept for a partition. Each takes about 40 bytes, in every snapshot and every message that has the tail.
const MAX_BOOKMARKS: usize = 32;
/// Leader epochs that keep a bookmark of their own. The other bookmarks are spread over the offsets.
const MAX_EPOCHS: usize = 12;
/// The most bytes that are read again to compare digests. Each partition does that whenever its reader connects.
const MAX_REREAD_BYTES: u64 = 4 << 20;
/// What each offset adds to those bytes beside its payload, so that tiny records and aborted transactions count too.
const BYTES_PER_OFFSET: u64 = 32;

/// Describes the records after the previous bookmark, up to and including the one at `offset`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bookmark {
    /// In the log's own offsets.
    pub offset: Offset,
    /// Identifies the record at `offset`: its hash in Kafka, and the run that wrote it in the built-in log.
    pub fingerprint: u64,
    /// The Kafka leader epoch, or the low bits of the built-in log's run, in which all these records were written.
    /// `None` if there were several, or it is unknown.
    pub leader_epoch: Option<u32>,
    /// The highest Kafka timestamp among these records.
    pub max_timestamp: Millis,
    /// The digest of all these records. It is empty in the built-in log.
    pub digest: Digest,
    /// Kafka had begun a new leader epoch before these records, and had none of the earlier ones left to compare.
    pub follows_unverified: bool,
    /// A time in which none of these records is stamped. `None` in the built-in log, and for records read before format 11.
    #[serde(with = "Since0_5")]
    pub lull: Option<Lull>,
}

/// A checksum of some Kafka records. The digests of neighbouring ranges add up to the digest of both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Digest {
    pub records: u64,
    /// The total size of the records' payloads.
    pub bytes: u64,
    /// The wrapping sum of their hashes.
    pub hash: u64,
}

impl Digest {
    /// The count of a digest that is known not to be the log's. No records match it, and adding others leaves it as it is.
    const VOID_RECORDS: u64 = u64::MAX;

    /// Whether the records that were `found` are certainly not those of this digest. A different number of records proves
    /// nothing: compaction removes some, and a skip may have passed over others.
    pub fn is_contradicted_by(&self, found: &Self) -> bool {
        found.records == self.records && found != self
    }
}

impl Bookmark {
    /// Makes this bookmark stand for the records of the one before it too.
    pub fn absorb(&mut self, previous: Self) {
        self.digest = Digest {
            records: self.digest.records.saturating_add(previous.digest.records),
            bytes: self.digest.bytes.saturating_add(previous.digest.bytes),
            hash: self.digest.hash.wrapping_add(previous.digest.hash),
        };
        self.follows_unverified |= previous.follows_unverified;
        let both = self.lull.zip(previous.lull);
        self.lull = both.map(|(own, its)| Lull::of_both((own, self.max_timestamp), (its, previous.max_timestamp)));
        self.max_timestamp = self.max_timestamp.max(previous.max_timestamp);
        if self.leader_epoch != previous.leader_epoch {
            self.leader_epoch = None;
        }
    }
}

/// A partition's bookmarks, in the order of their offsets. They lie close together near the newest record, and further
/// apart towards the oldest.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bookmarks(Vec<Bookmark>);

impl Bookmarks {
    pub fn as_slice(&self) -> &[Bookmark] {
        &self.0
    }

    /// These bookmarks without what a cluster of `format` cannot store.
    #[must_use]
    pub fn in_format(mut self, format: Format) -> Self {
        if format < Format::V0_5 {
            self.0.iter_mut().for_each(|bookmark| bookmark.lull = None);
        }
        self
    }

    /// Lulls are left out, since they depend on the order in which bookmarks were joined.
    pub fn are_of_the_same_records(&self, other: &Self) -> bool {
        let without_lull = |bookmark: &Bookmark| Bookmark { lull: None, ..*bookmark };
        self.0.iter().map(without_lull).eq(other.0.iter().map(without_lull))
    }

    /// The first `count` bookmarks.
    pub fn prefix(&self, count: usize) -> Self {
        Self(self.0[..count].to_vec())
    }

    /// The bookmarks whose records all lie before `offset`.
    pub fn before(&self, offset: Offset) -> Self {
        self.prefix(self.0.partition_point(|bookmark| bookmark.offset < offset))
    }

    /// The offset after all the records that they stand for.
    pub fn end(&self) -> Offset {
        self.0.last().map_or(Offset(0), |last| last.offset.next())
    }

    /// The index of the oldest bookmark whose digest is worth comparing, in a log that starts at `log_start`.
    pub fn reread_from(&self, log_start: Offset) -> usize {
        let mut bytes = 0u64;
        let is_too_much = |&index: &usize| {
            let start = index.checked_sub(1).map_or(log_start, |previous| self.0[previous].offset.max(log_start));
            let offsets = self.0[index].offset.0.saturating_sub(start.0);
            bytes = bytes.saturating_add(reread_bytes(self.0[index].digest.bytes, offsets));
            bytes > MAX_REREAD_BYTES
        };
        (0..self.0.len()).rev().find(is_too_much).map_or(0, |index| index + 1)
    }

    /// The offsets and digests that are too far back for [`Self::reread_from`], newest first.
    pub fn far_back(&self, log_start: Offset) -> impl Iterator<Item = (Offsets, Digest)> {
        (0..self.reread_from(log_start)).rev().filter_map(move |index| {
            let start = index.checked_sub(1).map_or(log_start, |previous| self.0[previous].offset.next());
            let Bookmark { offset, digest, .. } = self.0[index];
            (1..Digest::VOID_RECORDS).contains(&digest.records).then_some((start..offset.next(), digest))
        })
    }

    /// Notes that the log has other records in `changed` than were read, so that the digests and lulls there are not compared again.
    pub fn void(&mut self, changed: &Offsets) {
        let mut start = Offset(0);
        for bookmark in &mut self.0 {
            if start < changed.end && changed.start <= bookmark.offset {
                (bookmark.digest.records, bookmark.lull) = (Digest::VOID_RECORDS, None);
            }
            start = bookmark.offset.next();
        }
    }

    pub fn has_void(&self) -> bool {
        self.0.iter().any(|bookmark| bookmark.digest.records == Digest::VOID_RECORDS)
    }

    /// Adds a bookmark for records that follow all the others.
    pub fn push(&mut self, bookmark: Bookmark) {
        self.0.push(bookmark);
        while self.0.len() > MAX_BOOKMARKS {
            let index = self.least_useful();
            let removed = self.0.remove(index);
            self.0[index].absorb(removed);
        }
    }

    /// Adds bookmarks that follow all the others, and drops none to make room.
    pub fn append(&mut self, later: Self) {
        self.0.extend(later.0);
    }

    /// Like [`Self::push`], but in place of the last bookmark if that is of the same leader epoch, and the records of both
    /// are few enough to be read again.
    pub fn advance(&mut self, mut bookmark: Bookmark) {
        let can_join = |last: &mut Bookmark| {
            let bytes = last.digest.bytes + bookmark.digest.bytes;
            let records = last.digest.records.saturating_add(bookmark.digest.records);
            last.leader_epoch == bookmark.leader_epoch && reread_bytes(bytes, records) <= MAX_REREAD_BYTES
        };
        if let Some(last) = self.0.pop_if(can_join) {
            bookmark.absorb(last);
        }
        self.push(bookmark);
    }

    /// The bookmark whose removal leaves the smallest gap, relative to that gap's distance from the newest record.
    /// Never the newest, and the last of an epoch only when there are too many epochs.
    fn least_useful(&self) -> usize {
        let all = &self.0;
        let ends_epoch = |index: &usize| all[*index].leader_epoch != all[index + 1].leader_epoch;
        let candidates = 0..all.len() - 1;
        if candidates.clone().filter(ends_epoch).count() >= MAX_EPOCHS {
            return 0;
        }
        let newest = all[all.len() - 1].offset.0;
        let relative_gap = |index: usize| {
            let start = index.checked_sub(1).map_or(0, |previous| all[previous].offset.0);
            let end = all[index + 1].offset.0;
            end.saturating_sub(start) as f64 / (newest.saturating_sub(end) as f64 + 1.0)
        };
        let removable = candidates.filter(|index| !ends_epoch(index));
        removable.min_by(|one, other| relative_gap(*one).total_cmp(&relative_gap(*other))).unwrap_or(0)
    }
}

fn reread_bytes(payload_bytes: u64, offsets: u64) -> u64 {
    payload_bytes.saturating_add(offsets.saturating_mul(BYTES_PER_OFFSET))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bookmarks(count: u64, epoch_of: impl Fn(u64) -> u64) -> Vec<Bookmark> {
        let mut bookmarks = Bookmarks::default();
        for n in 1..=count {
            let leader_epoch = Some(epoch_of(n) as u32);
            bookmarks.push(Bookmark { offset: Offset(n), leader_epoch, ..Bookmark::default() });
        }
        assert_eq!(bookmarks.0.len(), MAX_BOOKMARKS);
        bookmarks.0
    }

    #[test]
    fn after_a_day_of_checkpoints_there_is_a_bookmark_near_any_depth() {
        const DAY: u64 = 86_400;
        let kept = bookmarks(DAY, |_| 0);
        for depth in 1..DAY / 4 {
            let before = kept.iter().rfind(|it| it.offset.0 <= DAY - depth).map_or(0, |it| it.offset.0);
            assert!(DAY - before <= 3 * depth, "the nearest to depth {depth} is at {}", DAY - before);
        }
    }

    #[test]
    fn recent_epochs_keep_their_last_record_and_no_bookmark_claims_another_epoch() {
        let kept = bookmarks(10_000, |n| n / 100);
        for epoch in 92..100 {
            assert!(kept.iter().any(|it| it.offset.0 == epoch * 100 + 99));
        }
        assert_eq!(kept[0].leader_epoch, None);
        for pair in kept.windows(2) {
            assert_eq!(pair[1].leader_epoch, Some(((pair[0].offset.0 + 1) / 100) as u32));
        }
    }
}

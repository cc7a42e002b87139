//! Checks whether a partition still has the records that were read from it and, if not, finds where the log diverged.
//!
//! The check compares the reader's [`Bookmarks`] with what the log holds now. Reading resumes only after a bookmark that
//! the log confirms. Epochs and timestamps can show that a record is new, but never that it was read. The simulation's
//! Kafka uses this module too.

use crate::{LogError, Place};
use baton_catalog::{Bookmark, Bookmarks, Digest, LogIdentity, Lull, Stop};
use baton_types::{Millis, Offset, Offsets};
use std::ops::ControlFlow;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A committed record, as Kafka gives it.
#[derive(Clone, Copy)]
pub struct Record<'a> {
    pub offset: Offset,
    pub leader_epoch: Option<u32>,
    pub timestamp: Millis,
    pub payload: &'a [u8],
}

impl Record<'_> {
    /// A bookmark for this record alone.
    pub fn bookmark(&self) -> Bookmark {
        let Self { offset, leader_epoch, timestamp, payload } = *self;
        let seed = (timestamp as u64) ^ u64::from(leader_epoch.unwrap_or(u32::MAX)).rotate_right(16);
        let fingerprint = xxh3_64_with_seed(payload, seed);
        // With the offset in the hash, records that have changed places give another sum.
        let hash = xxh3_64_with_seed(&offset.0.to_le_bytes(), fingerprint);
        let digest = Digest { records: 1, bytes: payload.len() as u64, hash };
        let (max_timestamp, lull) = (timestamp, Some(Lull::of_one(timestamp)));
        Bookmark { offset, fingerprint, leader_epoch, max_timestamp, digest, follows_unverified: false, lull }
    }

    /// A bookmark for this record and the `earlier` ones.
    pub fn bookmark_after(&self, earlier: Option<Bookmark>) -> Bookmark {
        let mut bookmark = self.bookmark();
        if let Some(earlier) = earlier {
            bookmark.absorb(earlier);
        }
        bookmark
    }

    /// Whether this record is certainly none of those that `bookmark` stands for.
    fn contradicts(&self, bookmark: &Bookmark) -> bool {
        self.is_of_another_epoch_than(bookmark)
            || self.timestamp > bookmark.max_timestamp
            || bookmark.lull.is_some_and(|lull| lull.contains(self.timestamp))
            || (self.offset == bookmark.offset && self.bookmark().fingerprint != bookmark.fingerprint)
    }

    fn is_of_another_epoch_than(&self, bookmark: &Bookmark) -> bool {
        bookmark.leader_epoch.is_some() && self.leader_epoch != bookmark.leader_epoch
    }
}

/// Reads a partition again.
pub trait Replay {
    /// Visits the committed records in `offsets`, in order. A damaged batch ends the visit early.
    fn replay(&mut self, offsets: Offsets, visit: &mut dyn FnMut(Record) -> ControlFlow<()>) -> Result<(), LogError>;

    /// Of an offset that the log holds, and at which [`Self::replay`] has found no record: whether it certainly never had a
    /// committed one. That is not certain if compaction may have removed it, or if damage hides it.
    fn never_had(&mut self, offset: Offset) -> Result<bool, LogError>;
}

/// How far a reader has come in a partition, and what it read on the way.
pub struct ReadPosition<'a> {
    pub log: LogIdentity,
    /// The first offset that has not been read.
    pub next: Offset,
    /// See [`crate::Place::start`].
    pub start: Offset,
    pub bookmarks: &'a Bookmarks,
}

/// On what evidence a log was found not to have diverged.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Evidence {
    /// The log has records that are as they were read, or none had been read.
    Records,
    /// Retention or compaction has removed all that was read, so a divergence would look the same.
    None,
}

/// Fails with [`LogError::Lost`] unless reading can go on at `position`, in a partition that now has the offsets `held`.
pub fn verify(position: &ReadPosition, held: &Offsets, partition: &mut dyn Replay) -> Result<Evidence, LogError> {
    let ReadPosition { log, next, start, bookmarks } = *position;
    // No bookmark stands for the records before `start`, so they are not compared with any.
    let mut comparison = Comparison { bookmarks, next, held: held.start.max(start)..held.end, partition };
    if next < held.start {
        let reason = format!("Kafka has deleted offsets {next} to {}, which had not been read", held.start);
        return Err(LogError::Lost { reason, resume: held.start, log, bookmarks: bookmarks.clone(), is_expired: true });
    }
    if next <= held.end {
        match comparison.has_other_records()? {
            None => return Ok(Evidence::None),
            Some(false) if comparison.first_changed(bookmarks)?.is_none() => return Ok(Evidence::Records),
            Some(_) => {}
        }
    }
    let mut common = comparison.common_prefix()?;
    if common.end == start && held.start < start {
        // Nothing that was read is known to be left, so new records may have taken offsets before `start` too.
        let first_new = first_of_later_epoch(bookmarks, held.start..start.min(held.end), partition)?;
        if let Some(end) = first_new.or((held.end < start).then_some(held.start)) {
            common = CommonPrefix { end, bookmarks: Bookmarks::default() };
            let cause = format!("{DIVERGED}. {}", beyond_start(start));
            return Err(common.into_loss(&cause, position));
        }
        let cause = format!(
            "{DIVERGED}. It may also have new events before offset {start}, where the table began, which a skip does not read"
        );
        return Err(common.into_loss(&cause, position));
    }
    Err(common.into_loss(DIVERGED, position))
}

const DIVERGED: &str =
    "Kafka's log has diverged, as after an unclean leader election or the loss of writes that were not synced";
const IN_DOUBT: &str =
    "A skip reads them again, so they may count twice. With --at-most-once it passes over them, so they may be missed";

fn beyond_start(start: Offset) -> String {
    format!(
        "It has gone back beyond offset {start}, where the table began, so a skip may also read events from before \
         `source.start`"
    )
}

/// The first record in `offsets`, which lie before all the `bookmarks`, that was written in a later leader epoch than the
/// oldest of them. Epochs never decrease along a log, so a binary search finds it.
fn first_of_later_epoch(
    bookmarks: &Bookmarks,
    mut offsets: Offsets,
    partition: &mut dyn Replay,
) -> Result<Option<Offset>, LogError> {
    let Some(oldest) = bookmarks.as_slice().iter().find_map(|bookmark| bookmark.leader_epoch) else { return Ok(None) };
    let mut first = None;
    while !offsets.is_empty() {
        let (middle, mut found) = (Offset(offsets.start.0.midpoint(offsets.end.0)), None);
        partition.replay(middle..offsets.end, &mut |record| {
            found = Some((record.offset, record.leader_epoch > Some(oldest)));
            ControlFlow::Break(())
        })?;
        match found {
            Some((offset, false)) => offsets.start = offset.next(),
            Some((offset, true)) => (first, offsets.end) = (Some(offset), middle),
            None => offsets.end = middle,
        }
    }
    Ok(first)
}

/// Where the digests or the landmarks show other records than there were.
pub struct Change {
    pub offsets: Offsets,
    /// The first offset that the log still has, or 0 if it has all of `offsets` and of their bookmarks.
    pub log_start: Offset,
}

/// The stop of a partition that has been read up to `place`, once a `change` has been found that its reader cannot see.
pub fn changed_far_back(place: Place, change: &Change) -> Stop {
    let Offsets { start, end } = change.offsets;
    stop_for(
        place,
        change,
        &format!("{DIVERGED}: some of its events from offset {start} to {end} are not those that it had"),
    )
}

/// As [`changed_far_back`], for records that may have changed, and cannot be compared.
pub fn gone_back(place: Place, change: &Change) -> Stop {
    let cause = "Kafka has lost an offset that Baton had committed, so its log may have diverged. If Kafka was not restored \
                 and lost no writes, a group named baton-* was deleted or has expired, and --at-most-once misses nothing. Some \
                 of its events can no longer be compared";
    stop_for(place, change, cause)
}

fn stop_for(place: Place, change: &Change, cause: &str) -> Stop {
    let (Place { next, start, log, mut bookmarks, .. }, changed) = (place, &change.offsets);
    bookmarks.void(changed);
    // Reading must go on right after a bookmark, and the one before `changed` may have been dropped during the recheck.
    let after_bookmark = bookmarks.before(changed.start).as_slice().last().map(|last| last.offset.next());
    let resume = after_bookmark.filter(|after| *after >= change.log_start).unwrap_or(changed.start);
    let mut reason = format!("{cause}, so all from {resume} to {next} are in doubt");
    if resume < start {
        reason += &format!(". {}", beyond_start(start));
    }
    if resume < bookmarks.end() {
        reason += &format!(". {IN_DOUBT}");
    }
    Stop { reason, resume, log: log.unwrap_or_default(), bookmarks }
}

/// The start of the log, as far as it is the same as what was read.
pub(crate) struct CommonPrefix {
    /// The records before this offset are known to be the same.
    pub end: Offset,
    /// The bookmarks of those records, and of the following ones that may be the same.
    pub bookmarks: Bookmarks,
}

impl CommonPrefix {
    /// The error for a reader at `position`, which tells the operator what a skip would do.
    pub(crate) fn into_loss(self, cause: &str, position: &ReadPosition) -> LogError {
        let resume = self.end;
        let latest = self.bookmarks.end();
        let next = position.next;
        let reason = if next <= resume {
            format!("{cause}, since offset {next} was read")
        } else if latest <= resume {
            format!("{cause}: it no longer has what was read from offset {resume} to {next}")
        } else {
            let doubt = if latest < next {
                format!(
                    "it no longer has what was read from offset {latest} to {next}, and whether its events from \
                     {resume} to {latest} are those that were read cannot be known"
                )
            } else {
                format!("some of its events from offset {resume} to {next} are not those that were read")
            };
            format!("{cause}: {doubt}. {IN_DOUBT}")
        };
        LogError::Lost { reason, resume, log: position.log, bookmarks: self.bookmarks, is_expired: false }
    }
}

/// One comparison of a reader's bookmarks with a partition that now has the offsets `held` of those that were read.
struct Comparison<'a> {
    bookmarks: &'a Bookmarks,
    next: Offset,
    held: Offsets,
    partition: &'a mut dyn Replay,
}

impl Comparison<'_> {
    /// Visits those of `offsets` that were read and that the log still holds.
    fn replay(&mut self, offsets: Offsets, mut visit: impl FnMut(Record) -> ControlFlow<()>) -> Result<(), LogError> {
        let offsets = offsets.start.max(self.held.start)..offsets.end.min(self.held.end).min(self.next);
        if offsets.is_empty() { Ok(()) } else { self.partition.replay(offsets, &mut visit) }
    }

    /// Whether the log has a record below `next` that is not the one that was read. The absence of the last record
    /// proves nothing if retention or compaction may have removed it. Then the records before it decide.
    /// Returns `None` if the log has none of the records that were read.
    fn has_other_records(&mut self) -> Result<Option<bool>, LogError> {
        let bookmarks = self.bookmarks.as_slice();
        let Some(last) = bookmarks.last() else { return Ok(Some(false)) };
        // Between the last record and `next` there were only transaction markers and aborted records.
        let mut verdict = self.compare(last.offset..self.next, last)?;
        let is_absent = verdict.is_none() && self.held.contains(&last.offset);
        for (index, bookmark) in bookmarks.iter().enumerate().rev() {
            if verdict.is_some() {
                break;
            }
            verdict = self.compare(self.bookmarks.prefix(index).end()..bookmark.offset.next(), bookmark)?;
        }
        if is_absent && verdict != Some(true) && self.partition.never_had(last.offset)? {
            return Ok(Some(true));
        }
        Ok(verdict)
    }

    /// Reads the records of the newest `bookmarks` again, and returns the index of the first whose digest has changed.
    /// A producer that sends its events again can give a bookmark its own record back, but other ones before it.
    fn first_changed(&mut self, bookmarks: &Bookmarks) -> Result<Option<usize>, LogError> {
        let first = bookmarks.reread_from(self.held.start);
        let read = &bookmarks.as_slice()[first..];
        let mut found = vec![None; read.len()];
        self.replay(bookmarks.prefix(first).end()..bookmarks.end(), |record| {
            let so_far = &mut found[read.partition_point(|bookmark| bookmark.offset < record.offset)];
            *so_far = Some(record.bookmark_after(*so_far));
            ControlFlow::Continue(())
        })?;
        let has_changed = |(read, found): (&Bookmark, Option<Bookmark>)| {
            found.is_some_and(|found| read.digest.is_contradicted_by(&found.digest))
        };
        Ok(read.iter().zip(found).position(has_changed).map(|index| first + index))
    }

    /// Whether a record in `offsets` lies beyond `bookmark` or contradicts it. `None` if there are no records.
    fn compare(&mut self, offsets: Offsets, bookmark: &Bookmark) -> Result<Option<bool>, LogError> {
        let mut verdict = None;
        self.replay(offsets, |record| {
            let differs = record.offset > bookmark.offset || record.contradicts(bookmark);
            verdict = Some(differs);
            if differs { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        Ok(verdict)
    }

    /// The bookmarks up to the newest one whose own record the log still has, with no changed digest near it.
    fn intact_bookmarks(&mut self) -> Result<Bookmarks, LogError> {
        let mut intact = self.bookmarks.clone();
        while let Some(&last) = intact.as_slice().last() {
            let first_lost = match self.compare(last.offset..last.offset.next(), &last)? {
                Some(false) => self.first_changed(&intact)?,
                _ => Some(intact.as_slice().len() - 1),
            };
            let Some(first_lost) = first_lost else { break };
            intact = intact.prefix(first_lost);
        }
        Ok(intact)
    }

    /// Finds how much of the log is as it was read. All is known to be, up to the newest intact bookmark. The records after
    /// that are in doubt, up to the first that is certainly new: they have the leader epoch that was read there, but Kafka
    /// uses an epoch twice if its metadata goes back too.
    fn common_prefix(&mut self) -> Result<CommonPrefix, LogError> {
        let all = self.bookmarks.as_slice();
        let mut bookmarks = self.intact_bookmarks()?;
        let end = bookmarks.end().max(self.held.start);
        let mut in_doubt = Bookmarks::default();
        self.replay(end..self.next, |record| {
            let bookmark = all.iter().find(|bookmark| record.offset <= bookmark.offset);
            if bookmark.is_none_or(|bookmark| record.contradicts(bookmark)) {
                return ControlFlow::Break(());
            }
            in_doubt.advance(record.bookmark());
            ControlFlow::Continue(())
        })?;
        bookmarks.append(in_doubt);
        Ok(CommonPrefix { end, bookmarks })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{collections::BTreeMap, ops::Range};

    /// Each record's leader epoch and timestamp, by offset, and whether the topic is compacted.
    #[derive(Clone, Default)]
    struct Partition(BTreeMap<u64, (u32, Millis)>, bool);

    impl Partition {
        /// Cuts the log back to the start of `offsets`, and fills them.
        fn write(mut self, offsets: Range<u64>, epoch: u32, first_timestamp: Millis) -> Self {
            self.0.split_off(&offsets.start);
            self.0.extend(offsets.zip(first_timestamp..).map(|(offset, timestamp)| (offset, (epoch, timestamp))));
            self
        }

        /// As compaction or retention leaves it.
        fn without(self, offsets: Range<u64>) -> Self {
            Self(self.aborted(offsets).0, true)
        }

        fn aborted(mut self, offsets: Range<u64>) -> Self {
            self.0.retain(|offset, _| !offsets.contains(offset));
            self
        }

        fn records(&self) -> impl Iterator<Item = Record<'static>> {
            self.0.iter().map(|(&offset, &(epoch, timestamp))| Record {
                offset: Offset(offset),
                leader_epoch: Some(epoch),
                timestamp,
                payload: b"the same every time",
            })
        }
    }

    impl Replay for Partition {
        fn replay(&mut self, range: Offsets, visit: &mut dyn FnMut(Record) -> ControlFlow<()>) -> Result<(), LogError> {
            _ = self.records().filter(|record| range.contains(&record.offset)).try_for_each(visit);
            Ok(())
        }

        fn never_had(&mut self, _: Offset) -> Result<bool, LogError> {
            Ok(!self.1)
        }
    }

    /// Epoch 1 wrote offsets 0 to 50, and epoch 2 up to 100. The offsets up to 103 are transaction markers.
    fn as_read() -> Partition {
        Partition::default().write(0..50, 1, 0).write(50..100, 2, 50)
    }

    /// Where a reader of [`as_read`], with a bookmark at every tenth record, resumes: by default, and at most once.
    fn resume(now: Partition, held: Range<u64>) -> Option<(u64, u64)> {
        resume_after(&as_read(), now, held)
    }

    fn resume_after(read: &Partition, mut now: Partition, held: Range<u64>) -> Option<(u64, u64)> {
        let mut bookmarks = Bookmarks::default();
        for ten in read.records().collect::<Vec<_>>().chunks(10) {
            bookmarks.push(ten.iter().fold(None, |earlier, record| Some(record.bookmark_after(earlier))).unwrap());
        }
        let (log, held) = (LogIdentity(1), Offset(held.start)..Offset(held.end));
        let error =
            verify(&ReadPosition { log, next: Offset(103), start: Offset(0), bookmarks: &bookmarks }, &held, &mut now)
                .err()?;
        let LogError::Lost { reason, resume, bookmarks, .. } = error else { panic!("{error}") };
        let latest = resume.max(bookmarks.end());
        for next in [resume, latest] {
            verify(&ReadPosition { log, next, start: Offset(0), bookmarks: &bookmarks.before(next) }, &held, &mut now)
                .unwrap();
        }
        assert_eq!(reason.contains("twice"), resume < latest);
        Some((resume.0, latest.0))
    }

    #[test]
    fn a_log_that_grew_or_was_trimmed_or_compacted_is_the_same_log() {
        let grown = || as_read().write(103..200, 3, 1_000);
        assert_eq!(resume(grown(), 0..200), None);
        assert_eq!(resume(grown().without(0..103), 103..200), None);
        assert_eq!(resume(grown().without(95..100), 0..200), None);
        assert_eq!(resume(grown().without(5..100), 0..200), None);
        assert_eq!(resume(grown().without(0..100), 0..200), None);
        assert_eq!(resume(grown().without(0..110), 110..200), Some((110, 110)));
    }

    #[test]
    fn a_new_leader_epoch_makes_at_most_once_resume_exactly_where_the_log_diverged() {
        for kept in 0..=102 {
            for end in [kept, kept + 1, 200].into_iter().filter(|end| *end > kept || kept <= 100) {
                // Producers send their unacknowledged records again, with old timestamps.
                let now = as_read().write(kept..end, 3, 0);
                assert_eq!(resume(now, 0..end), Some((kept.min(100) / 10 * 10, kept.min(100))), "{kept} to {end}");
            }
        }
        let with_a_marker_at_the_bookmark = as_read().write(73..200, 3, 0).without(85..103);
        assert_eq!(resume(with_a_marker_at_the_bookmark, 0..200), Some((70, 73)));
    }

    #[test]
    fn within_one_leader_epoch_it_resumes_at_the_last_bookmark_that_is_intact() {
        assert_eq!(resume(as_read().write(73..200, 2, 1_000), 0..200), Some((70, 73)));
        assert_eq!(resume(as_read().write(73..200, 2, 0), 0..200), Some((70, 79)));
        assert_eq!(resume(as_read().write(73..75, 2, 1_000), 0..75), Some((70, 73)));
    }

    #[test]
    fn no_new_record_is_passed_over_whatever_its_epoch_and_timestamp() {
        for kept in 50..100 {
            for refilled in kept..110 {
                for first_timestamp in [-1_000, 1_000] {
                    let short = as_read().write(kept..refilled, 2, first_timestamp);
                    let elected_since = short.clone().write(refilled..200, 3, first_timestamp);
                    for (now, end) in [(short, refilled), (elected_since, 200)] {
                        let (resume, latest) = resume(now, 0..end).expect("the loss is seen");
                        assert!(resume <= kept && kept <= latest, "{kept} to {refilled}: {resume}, {latest}");
                    }
                }
            }
        }
    }

    #[test]
    fn a_record_from_the_far_future_hides_no_new_ones_in_a_compacted_topic() {
        let read = as_read().write(91..92, 2, 1 << 42).write(92..100, 2, 92);
        assert_eq!(resume_after(&read, read.clone().write(103..200, 2, 1_000).without(97..100), 0..200), None);
        let diverged = read.clone().write(95..200, 2, 1_000).without(97..103);
        assert_eq!(resume_after(&read, diverged, 0..200), Some((90, 95)));
    }

    #[test]
    fn a_gap_in_place_of_the_last_record_does_not_pass_for_compaction() {
        for kept in 50..100 {
            for gap in kept..100 {
                let now = as_read().write(kept..200, 2, -1_000).aborted(gap..103);
                let (resume, latest) = resume(now, 0..200).expect("the loss is seen");
                assert!(resume <= kept && kept <= latest, "{kept} to {gap}: {resume}, {latest}");
            }
        }
        assert_eq!(resume(as_read().write(0..200, 2, 0).aborted(0..103), 0..200), Some((0, 0)));
        assert_eq!(resume(as_read().write(103..200, 2, 0).aborted(0..103), 100..200), None);
    }

    #[test]
    fn a_changed_record_is_found_although_every_bookmarked_one_is_as_it_was() {
        for changed in (0..100).filter(|offset| offset % 10 != 9) {
            let mut now = as_read().write(103..200, 2, 1_000);
            now.0.get_mut(&changed).unwrap().1 = -1;
            assert_eq!(resume(now, 0..200), Some((changed / 10 * 10, 100)));
        }
    }

    /// Where a reader that began at offset 52 of [`as_read`], and has one bookmark for all up to 100, resumes.
    fn resume_after_late_start(mut now: Partition, end: u64) -> Option<u64> {
        let mut bookmarks = Bookmarks::default();
        bookmarks
            .push(as_read().records().skip(52).fold(None, |earlier, it| Some(it.bookmark_after(earlier))).unwrap());
        let position =
            ReadPosition { log: LogIdentity(1), next: Offset(100), start: Offset(52), bookmarks: &bookmarks };
        match verify(&position, &(Offset(0)..Offset(end)), &mut now).err()? {
            LogError::Lost { resume, .. } => Some(resume.0),
            error => panic!("{error}"),
        }
    }

    #[test]
    fn records_before_the_start_are_not_compared_and_are_read_only_if_they_may_be_new() {
        for compacted in 52..=100 {
            assert_eq!(resume_after_late_start(as_read().without(0..45).without(52..compacted), 100), None);
        }
        assert_eq!(resume_after_late_start(as_read().write(60..200, 3, 0), 200), Some(52));
        assert_eq!(resume_after_late_start(as_read().write(52..52, 3, 0), 52), Some(52));
        for kept in 0..52 {
            assert_eq!(resume_after_late_start(as_read().write(kept..200, 3, 0), 200), Some(kept));
        }
        assert_eq!(resume_after_late_start(as_read().write(40..45, 1, 0), 45), Some(0));
    }

    #[test]
    fn a_reader_that_has_read_no_record_resumes_at_the_start() {
        let position =
            ReadPosition { log: LogIdentity(1), next: Offset(500), start: Offset(0), bookmarks: &Bookmarks::default() };
        let found = verify(&position, &(Offset(0)..Offset(100)), &mut as_read());
        assert!(matches!(found, Err(LogError::Lost { resume: Offset(0), .. })), "{found:?}");
    }
}

//! When a Kafka partition with `dedupe` forgets ids. See journal/dedupe-time.md.
//!
//! Two records' own timestamps decide whether one repeats the other, so forgetting can never drop an event. Forgetting too early
//! would store a repeat, so it goes by *measured time*, which the partition's readers add up from their monotonic clocks.
//! No producer can move that time, and it never runs faster than the true one.

use crate::{IdFile, IdWindow};
use baton_types::{
    Millis,
    time::{MINUTE, SECOND},
};
use serde::{Deserialize, Serialize};

/// A stamp that is this far ahead of a node's clock, and further than `within`, is reported.
pub(crate) const FAR_AHEAD: Millis = 10 * MINUTE;
/// Ids are kept for this long beyond `within`, since a record reaches Kafka a little after it has been stamped.
const DELIVERY_DELAY: Millis = 5 * SECOND;

/// How far a Kafka partition had been read when a checkpoint was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReadProgress {
    /// The measured time. All of the checkpoint's records had reached the log by then.
    pub measured: Millis,
    /// Every record that had reached the log by this measured time is in this checkpoint or an earlier one.
    pub complete_to: Millis,
    /// The highest stamp of the checkpoint's records.
    pub newest_stamp: Millis,
    pub has_unstamped: bool,
}

/// When a file's ids were saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct IdsSaved {
    /// The measured times of its first checkpoint and of its last.
    pub first: Millis,
    pub last: Millis,
    /// The time of the last one's commit.
    pub committed_at: Millis,
}

/// What a window knows whose ids have their records' own stamps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct IdExpiry {
    /// That of the last checkpoint.
    pub progress: ReadProgress,
    /// Format 10 kept a late record's id with a later time than its stamp. This is the latest such time, or 0 once those ids are gone.
    pub raised_to: Millis,
    /// When a record without a stamp was last saved.
    pub(crate) unstamped_at: Option<Millis>,
    /// The last stamp that was far ahead of the coordinator's clock, and when it was saved.
    pub(crate) far_ahead: Option<(Millis, Millis)>,
}

impl IdWindow {
    /// Takes note of a checkpoint that commits at the time `at`, and returns what its file of ids must say.
    pub(crate) fn note_progress(&mut self, progress: ReadProgress, at: Millis) -> IdsSaved {
        let former = self.expiry.unwrap_or(IdExpiry { raised_to: self.raised_to(), ..IdExpiry::default() });
        let is_far_ahead = progress.newest_stamp.saturating_sub(at) > self.within.max(FAR_AHEAD);
        self.expiry = Some(IdExpiry {
            progress,
            unstamped_at: progress.has_unstamped.then_some(at).or(former.unstamped_at),
            far_ahead: is_far_ahead.then_some((progress.newest_stamp, at)).or(former.far_ahead),
            ..former
        });
        // Ids go only with their files from now on, whatever their stamps.
        (self.horizon, self.kept_from, self.doubts) = (0, 0, None);
        self.clock = self.clock.max(progress.newest_stamp).min(at);
        IdsSaved { first: progress.measured, last: progress.measured, committed_at: at }
    }

    /// See [`IdExpiry::raised_to`].
    pub fn raised_to(&self) -> Millis {
        let has_former_ids = self.files.first().is_some_and(|it| it.saved.is_none_or(|saved| saved.first == 0));
        let raised_to = self.expiry.map_or_else(|| self.log_clock().recent(), |it| it.raised_to);
        if has_former_ids { raised_to } else { 0 }
    }

    /// How many of the first files may be forgotten.
    pub(crate) fn forgettable_files(&self, expiry: &IdExpiry) -> usize {
        let ReadProgress { complete_to, newest_stamp, .. } = expiry.progress;
        let is_forgettable = |file: &&IdFile| {
            let saved = file.saved.unwrap_or(IdsSaved { committed_at: file.at, ..IdsSaved::default() });
            let repeats_have_come = complete_to - saved.last > self.within + DELIVERY_DELAY;
            // A producer may send its last records again after an outage of any length.
            let stamps_have_moved = newest_stamp.abs_diff(file.newest) > self.within.unsigned_abs();
            let others_have_passed = self.shared.is_none_or(|it| saved.committed_at < it.from);
            repeats_have_come && stamps_have_moved && others_have_passed
        };
        self.files.iter().take_while(is_forgettable).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SharedWindow;
    use baton_types::{
        FileRef,
        dedupe::{IdKey, Routing},
        time::{DAY, HOUR},
    };
    use std::ops::RangeInclusive;

    const WITHIN: Millis = 10 * MINUTE;
    const NOW: Millis = 20_000 * DAY;

    /// Each checkpoint has its measured time, how far the log was read, its ids and their stamps. Returns how many files may go.
    fn forgettable(
        checkpoints: &[(Millis, Millis, u64, RangeInclusive<Millis>)],
        shared: Option<SharedWindow>,
    ) -> usize {
        let mut window = IdWindow::new(IdKey(0, 0), Routing::UNDECIDED, WITHIN);
        window.shared = shared;
        for (measured, complete_to, ids, stamps) in checkpoints.iter().cloned() {
            let (oldest, newest) = (NOW + stamps.start(), NOW + stamps.end());
            let progress = ReadProgress { measured, complete_to, newest_stamp: newest, has_unstamped: false };
            let saved = Some(window.note_progress(progress, NOW + measured));
            let (first, file) =
                (window.end.ids, FileRef { id: Default::default(), bytes: 0, checksum: 0, packed: None });
            window.end = window.end.after(ids, 0);
            window.files.push(IdFile {
                file,
                numbers: first..window.end.ids,
                oldest,
                newest,
                offsets: Default::default(),
                checkpoints: 1,
                at: NOW + measured,
                clock_before: None,
                later_readers: Vec::new(),
                saved,
            });
        }
        window.forgettable_files(&window.expiry.unwrap())
    }

    #[test]
    fn ids_go_once_the_log_has_been_read_to_a_window_after_them_whatever_their_stamps() {
        let due = 1 + WITHIN + DELIVERY_DELAY;
        for stamp in [0, -DAY, 999 * DAY] {
            let after = |complete_to| [(1, 0, 9, stamp..=stamp), (HOUR, complete_to, 9, HOUR..=HOUR)];
            assert_eq!([due, due + 1].map(|it| forgettable(&after(it), None)), [0, 1], "{stamp}");
        }
    }

    #[test]
    fn stamps_from_the_future_make_a_live_partition_forget_nothing() {
        assert_eq!(forgettable(&[(1, 0, 9, 0..=0), (MINUTE, MINUTE, 5_000_000, DAY..=DAY)], None), 0);
    }

    #[test]
    fn ids_stay_while_the_records_after_an_outage_have_their_stamps() {
        assert_eq!(forgettable(&[(1, 0, 9, 0..=5), (DAY, DAY, 9, 0..=2)], None), 0);
    }

    #[test]
    fn a_backlog_forgets_nothing_however_far_its_stamps_have_come() {
        assert_eq!(forgettable(&[(1, 0, 9, -DAY..=-DAY), (DAY, 0, 5_000_000, -HOUR..=-HOUR)], None), 0);
    }

    #[test]
    fn a_rerouting_keeps_ids_until_all_partitions_have_passed_their_commit() {
        let late = [(MINUTE, 0, 9, -DAY..=-DAY), (HOUR, HOUR, 9, HOUR..=HOUR)];
        let from = |from| forgettable(&late, Some(SharedWindow { from: NOW + from, token: None }));
        assert_eq!([MINUTE, MINUTE + 1].map(from), [0, 1]);
    }
}

//! The times by which records are compared, and what a checkpoint tells the catalog so that it can forget ids.

use baton_catalog::{CheckpointIds, IdFile, IdWindow, LogPartition, ReadProgress, StampDoubts};
use baton_log::Fetched;
use baton_types::{Interval, Millis, Offset, shaping::Decoding};
use std::{collections::VecDeque, ops::RangeInclusive};
use tokio::time::Instant;

/// What gives a record its time.
#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// The highest stamp so far. That is for the built-in log, which stamps its records itself, and for Kafka before format 10.
    Highest,
    /// Its stamp, or the partition's time if that is later. Kafka has this in format 10, beside ingesters of 0.4.1.
    StampOrPartition,
    /// Its stamp alone.
    OwnStamp,
}

/// Gives records their times, in the order of their offsets.
pub struct RecordTimes {
    rule: Rule,
    /// The partition's time, which [`Rule::OwnStamp`] leaves at 0.
    now: Millis,
    /// The time of a record of Kafka that has no stamp.
    read_at: Millis,
    ahead: VecDeque<(Offset, Millis)>,
    last: Option<Millis>,
    /// Of the records so far: the highest time, and the lowest that is beyond `now`.
    newest: Millis,
    next_lowest: Option<Millis>,
    has_unstamped: bool,
}

impl RecordTimes {
    fn new(rule: Rule, now: Millis, read_at: Millis) -> Self {
        let (ahead, last, next_lowest) = Default::default();
        Self { rule, now, read_at, ahead, last, newest: 0, next_lowest, has_unstamped: false }
    }

    /// For reading the records of a lost file of ids again.
    pub fn of_lost(file: &IdFile) -> Self {
        match (file.saved, file.clock_before) {
            (Some(saved), _) => Self::new(Rule::OwnStamp, 0, saved.committed_at),
            (None, Some(clock)) => Self::new(Rule::StampOrPartition, clock.recent(), file.at),
            (None, None) => Self::new(Rule::Highest, file.oldest, 0),
        }
    }

    /// Announces the stamps of later records. Each holds from its offset on, and is not positive if the record has none.
    pub fn expect(&mut self, stamps: impl IntoIterator<Item = (Offset, Millis)>) {
        self.ahead.extend(stamps);
    }

    fn time_of(&self, stamp: Millis) -> Millis {
        let stamp = if stamp <= 0 && self.rule != Rule::Highest { self.read_at } else { stamp };
        stamp.min(Interval::ALL.to - 1).max(self.now)
    }

    /// The time of the last record before `end`. The built-in log's records from before format 9 have none, so nothing shows that
    /// they are within the window of any other.
    #[inline]
    pub fn advance_to(&mut self, end: Offset) -> Option<Millis> {
        while let Some((_, stamp)) = self.ahead.pop_front_if(|(offset, _)| *offset < end) {
            let time = self.time_of(stamp);
            self.last = (stamp > 0 || self.rule != Rule::Highest).then_some(time);
            self.newest = self.newest.max(time);
            self.has_unstamped |= stamp <= 0;
            if self.rule == Rule::Highest {
                self.now = time;
            } else if time > self.now && self.next_lowest.is_none_or(|lowest| time < lowest) {
                self.next_lowest = Some(time);
            }
        }
        self.last
    }

    /// The lowest and the highest time that a record to come can have.
    fn span(&self) -> (Millis, Millis) {
        let times = self.ahead.iter().map(|(_, stamp)| self.time_of(*stamp));
        times.fold((Millis::MAX, 0), |(lowest, highest), time| (lowest.min(time), highest.max(time)))
    }
}

/// Says which stored ids a record can repeat.
#[derive(Clone, Copy)]
pub struct Reach {
    within: Millis,
    horizon: Millis,
    raised_to: Millis,
}

impl Reach {
    pub fn new(window: &IdWindow, times: &RecordTimes) -> Self {
        let horizon = if times.rule == Rule::OwnStamp { 0 } else { window.horizon };
        Self { within: window.within, horizon, raised_to: window.raised_to() }
    }

    /// The times of the ids that a record of this time can repeat.
    #[inline]
    pub fn of(self, time: Millis) -> RangeInclusive<Millis> {
        self.horizon.max(time - self.within)..=time.max(self.raised_to) + self.within
    }

    /// Those of the `files` that may have an id which one of the records to come repeats.
    pub fn files_for(self, times: &RecordTimes, files: &[IdFile]) -> Vec<IdFile> {
        let (lowest, highest) = times.span();
        let (from, to) = (*self.of(lowest.min(highest)).start(), *self.of(highest).end());
        // Format 10 lowers a `newest` that is in the future.
        let may_have = |file: &&IdFile| file.saved.is_none() || file.oldest <= to && file.newest >= from;
        files.iter().filter(may_have).cloned().collect()
    }
}

/// Carries a partition's time from one checkpoint of a reader to the next.
pub struct PartitionClock {
    rule: Rule,
    now: Millis,
    within: Millis,
    /// The measured time when this reader began. It goes on from the last commit's, so the time without a reader is left out.
    measured: (Millis, Instant),
    complete_to: Millis,
    /// Ends of the log that have yet to be read, each with a measured time by which the log had no more: the oldest and the newest.
    ends: [Option<(Offset, Millis)>; 2],
}

impl PartitionClock {
    pub fn new(window: &IdWindow, log: &LogPartition, decoding: Decoding) -> Self {
        let (rule, now) = match decoding {
            _ if *log == LogPartition::Builtin || decoding < Decoding::V0_4_1 => (Rule::Highest, window.clock),
            Decoding::V0_4_1 => (Rule::StampOrPartition, window.log_clock().recent()),
            _ => (Rule::OwnStamp, 0),
        };
        let ReadProgress { measured, complete_to, .. } = window.expiry.unwrap_or_default().progress;
        // The time 0 is that of the ids from before format 11.
        let measured = (measured.max(1), Instant::now());
        Self { rule, now, within: window.within, measured, complete_to, ends: [None; 2] }
    }

    fn measured_at(&self, instant: Instant) -> Millis {
        self.measured.0 + instant.duration_since(self.measured.1).as_millis() as Millis
    }

    /// Takes note that the log ended at `end` when it was asked, which was after `asked_after`.
    pub fn note_end(&mut self, end: Offset, asked_after: Instant) {
        let slot = usize::from(self.ends[0].is_some());
        self.ends[slot] = Some((end, self.measured_at(asked_after)));
    }

    /// The times for a checkpoint of the `fetches`, which is made when the wall clock shows `read_at`.
    pub fn times_of(&self, fetches: &VecDeque<Fetched>, read_at: Millis) -> RecordTimes {
        let mut times = RecordTimes::new(self.rule, self.now, read_at);
        times.expect(fetches.iter().flat_map(|it| &it.times).copied());
        times
    }

    /// Fills in the time of the checkpoint that ends at `end`, whose records had these `times`.
    pub fn finish(&mut self, mut times: RecordTimes, end: Offset, ids: &mut CheckpointIds) {
        times.advance_to(end);
        match self.rule {
            Rule::Highest => self.now = times.now,
            Rule::StampOrPartition => {
                // The time goes only as far as all of the checkpoint's newer records have come.
                self.now = times.next_lowest.filter(|it| *it <= times.read_at).unwrap_or(self.now);
                let doubts = ids.doubts.insert(StampDoubts::default().reading(times.read_at, self.within));
                doubts.set_by = if self.now > times.now { end } else { Offset::default() };
            }
            Rule::OwnStamp => {
                let passed = self.ends.iter_mut().filter_map(|it| it.take_if(|(log_end, _)| *log_end <= end));
                self.complete_to = passed.map(|(_, measured)| measured).fold(self.complete_to, Millis::max);
                if self.ends[0].is_none() {
                    self.ends.swap(0, 1);
                }
                ids.progress = Some(ReadProgress {
                    measured: self.measured_at(Instant::now()),
                    complete_to: self.complete_to,
                    newest_stamp: times.newest,
                    has_unstamped: times.has_unstamped,
                });
            }
        }
        ids.clock = self.now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    fn clock(rule: Rule) -> PartitionClock {
        PartitionClock { rule, now: 0, within: 60, measured: (1, Instant::now()), complete_to: 0, ends: [None; 2] }
    }

    /// The records' times and the commit, for a checkpoint that is read at the time 1,000 and ends at `end`.
    fn checkpoint(clock: &mut PartitionClock, stamps: &[Millis], end: u64) -> (Vec<Option<Millis>>, CheckpointIds) {
        let (mut times, mut ids) = (clock.times_of(&VecDeque::new(), 1_000), CheckpointIds::default());
        let offsets = || (end - stamps.len() as u64..end).map(Offset);
        times.expect(offsets().zip(stamps.iter().copied()));
        let given = offsets().map(|at| times.advance_to(at.next())).collect();
        clock.finish(times, Offset(end), &mut ids);
        (given, ids)
    }

    #[test]
    fn a_record_of_kafka_has_its_own_stamp_whatever_came_before() {
        let (times, ids) = checkpoint(&mut clock(Rule::OwnStamp), &[500, 9_000, 3, -1], 4);
        assert_eq!(times, [500, 9_000, 3, 1_000].map(Some));
        assert!(ids.progress.is_some_and(|it| it.newest_stamp == 9_000 && it.has_unstamped));
        assert_eq!(checkpoint(&mut clock(Rule::Highest), &[0, 500, 3], 3).0, [None, Some(500), Some(500)]);
    }

    #[test]
    fn format_10_moves_its_time_only_as_far_as_all_newer_records_have_come() {
        let mut clock = clock(Rule::StampOrPartition);
        assert_eq!(checkpoint(&mut clock, &[900, 500, 501], 3).1.clock, 500);
        assert_eq!(checkpoint(&mut clock, &[9_000], 4).1.clock, 500);
        let (times, ids) = checkpoint(&mut clock, &[7, 600], 6);
        assert_eq!((times, ids.clock), (vec![Some(500), Some(600)], 600));
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_that_never_catches_up_still_passes_the_ends_that_it_has_seen() {
        let (mut clock, mut complete_to) = (clock(Rule::OwnStamp), Vec::new());
        for step in 1..=7 {
            tokio::time::advance(Duration::from_millis(100)).await;
            clock.note_end(Offset(10 * step + 25), Instant::now());
            complete_to.push(checkpoint(&mut clock, &[5], 10 * step).1.progress.unwrap().complete_to);
        }
        assert_eq!(complete_to, [0, 0, 0, 101, 101, 101, 401]);
    }
}

//! What the built-in log holds, and where. No I/O. It only ever learns of durable files, so that is all readers see.
//!
//! Each start of the node is a *run*, with an identity of its own. A reader shows the identity that came with its
//! offset. If that run is unknown here, or ended below the offset, the disk was wiped or rolled back, and the same
//! offsets may now name other records.

use super::receipts::{Once, Receipts};
use baton_catalog::LogIdentity;
use baton_types::{Millis, Offset, Partition, TableId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A reader that has saved nothing for this many runs is told that the log is lost, and to resume where it is.
const RUNS_KEPT: usize = 4096;
/// An identity is a random lineage, which lasts as long as the disk, above these bits for the time of the start.
const TIME_BITS: u32 = 42;
/// Where the clock cannot tell two runs apart, an identity is the last one plus a random number below this.
const MAX_RANDOM_STEP: u64 = 1 << 22;

/// A partition of a table.
pub type Lane = (TableId, Partition);

/// The head of a group file.
#[derive(Serialize, Deserialize)]
pub struct Group {
    pub run: LogIdentity,
    pub entries: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub lane: Lane,
    pub once: Option<Once>,
    pub batch: Batch,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Batch {
    pub first: Offset,
    pub records: u32,
    pub bytes: u32,
    pub checksum: u64,
}

impl Batch {
    pub fn end(&self) -> Offset {
        Offset(self.first.0 + u64::from(self.records))
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Stored {
    pub batch: Batch,
    pub file: u64,
    pub at: usize,
}

pub struct Loss {
    pub reason: String,
    pub resume: Offset,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Index {
    pub next_file: u64,
    pub run: LogIdentity,
    pub receipts: Receipts,
    /// The runs whose offsets still mean what they did. Ascending.
    runs: VecDeque<LogIdentity>,
    lanes: BTreeMap<Lane, LaneIndex>,
    /// The run before `run`, for as long as no snapshot has made `run` durable. Nothing is appended meanwhile.
    #[serde(skip)]
    pub previous_run: Option<LogIdentity>,
}

#[derive(Default, Serialize, Deserialize)]
struct LaneIndex {
    /// Ascending. There is a gap only where a file was lost.
    batches: VecDeque<Stored>,
    end: Offset,
    /// The runs that have appended here, and where each began.
    runs: VecDeque<(LogIdentity, Offset)>,
    /// The highest offset that a reader has asked for in this run, and rightly so.
    #[serde(skip)]
    asked: Offset,
}

impl LaneIndex {
    fn start(&self) -> Offset {
        self.batches.front().map_or(self.end, |stored| stored.batch.first)
    }

    fn end_of(&self, run: LogIdentity) -> Offset {
        self.runs.iter().find(|(later, _)| later.0 > run.0).map_or(self.end, |(_, began)| *began)
    }
}

impl Index {
    /// The clock only orders runs, to advise where to resume after a loss.
    pub fn begin_run(&mut self, now: Millis, random: u64) {
        self.previous_run = self.runs.back().copied().filter(|last| *last == self.run);
        let lineage = if self.run.0 == 0 { random } else { self.run.0 } >> TIME_BITS << TIME_BITS;
        let by_clock = lineage | (now as u64 % (1 << TIME_BITS));
        // If the clock is behind the last run, counting on would give two starts from copies of one disk the same identity.
        let by_chance = self.run.0.saturating_add(1 + random % MAX_RANDOM_STEP);
        self.run = LogIdentity(if by_clock > self.run.0 { by_clock } else { by_chance });
        self.runs.push_back(self.run);
        self.runs.drain(..self.runs.len().saturating_sub(RUNS_KEPT));
    }

    /// What readers are given with their offsets. A run that a crash could forget would look like a loss to them.
    pub fn durable_run(&self) -> LogIdentity {
        self.previous_run.unwrap_or(self.run)
    }

    /// Takes in the next file, whose batches start at byte `at`.
    pub fn add_file(&mut self, group: Group, mut at: usize) {
        self.run.0 = self.run.0.max(group.run.0);
        for Entry { lane, once, batch } in group.entries {
            let lane = self.lanes.entry(lane).or_default();
            if lane.runs.back().is_none_or(|(last, _)| last.0 < group.run.0) {
                lane.runs.push_back((group.run, lane.end));
                lane.runs.drain(..lane.runs.len().saturating_sub(RUNS_KEPT));
            }
            if batch.records > 0 {
                lane.batches.push_back(Stored { batch, file: self.next_file, at });
            }
            (lane.end, at) = (batch.end(), at + batch.bytes as usize);
            once.into_iter().for_each(|once| self.receipts.note(once, batch.first..batch.end()));
        }
        self.next_file += 1;
    }

    /// Goes on at `file`. Nobody knows whose records the files before it held, so every reader must hear of it.
    pub fn lose_files_before(&mut self, file: u64) {
        self.runs.clear();
        self.next_file = file;
    }

    pub fn end(&self, lane: Lane) -> Offset {
        self.lanes.get(&lane).map_or(Offset(0), |lane| lane.end)
    }

    /// The consecutive batches from the one that holds `from`, until they pass `bytes`. None at the end.
    pub fn locate(
        &mut self,
        lane: Lane,
        from: Offset,
        expected: Option<LogIdentity>,
        mut bytes: usize,
    ) -> Result<Vec<Stored>, Loss> {
        let lane = self.lanes.entry(lane).or_default();
        let (run, start) = (expected.unwrap_or(self.run), lane.start());
        let loss = |reason: String, resume| Err(Loss { reason: format!("the built-in log {reason}"), resume });
        if run.0 >> TIME_BITS != self.run.0 >> TIME_BITS {
            return loss(format!("has started over on an empty disk since offset {from} was read"), start);
        }
        if run != self.run && !self.runs.contains(&run) || from > lane.end_of(run) {
            let reason = format!("has lost files, or gone back to an older disk, since offset {from} was read");
            return loss(reason, from.min(lane.end_of(run)).max(start));
        }
        lane.asked = lane.asked.max(from);
        let (mut found, mut next) = (Vec::new(), from);
        for stored in lane.batches.range(lane.batches.partition_point(|stored| stored.batch.end() <= from)..) {
            if stored.batch.first > next || bytes == 0 {
                break;
            }
            (next, bytes) = (stored.batch.end(), bytes.saturating_sub(stored.batch.bytes as usize));
            found.push(*stored);
        }
        if found.is_empty() && from < lane.end {
            let resume = lane.batches.iter().map(|stored| stored.batch.first).find(|first| *first > from);
            let resume = resume.unwrap_or(lane.end);
            return loss(format!("no longer has offsets {from} to {resume}"), resume);
        }
        Ok(found)
    }

    /// A release that was meant for a lost history must not delete records of this one, so it counts only as far as
    /// a reader of this one has come.
    pub fn release(&mut self, lane: Lane, before: Offset) {
        let Some(lane) = self.lanes.get_mut(&lane) else { return };
        let before = if before.0 == u64::MAX { before } else { before.min(lane.asked) };
        lane.batches.drain(..lane.batches.partition_point(|stored| stored.batch.end() <= before));
    }

    pub fn files_in_use(&self) -> BTreeSet<u64> {
        self.lanes.values().flat_map(|lane| &lane.batches).map(|stored| stored.file).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_starts_from_one_disk_differ_although_the_clock_was_once_ahead() {
        let start_after_a_jump = |random| {
            let mut index = Index::default();
            index.begin_run(2_000_000, 7 << TIME_BITS);
            index.begin_run(1_000_000, random);
            index.run
        };
        assert_ne!(start_after_a_jump(11), start_after_a_jump(12));
    }
}

//! The ids that each partition of a table with `dedupe` has stored lately.
//!
//! They are committed with the checkpoints that stored their rows, and go only when they expire or those rows are given up. So whoever reads on
//! from `saved` knows the same ids, whatever has happened to the rows or to earlier leaders.

use crate::{
    Comparison, DroppedRows, IdExpiry, IdsSaved, LogClock, ReadProgress, ReaderClock, Refusal, SharedWindow,
    StampDoubts, Table, Tail, TailEntry,
    commit::{Step, require},
};
use baton_types::{
    Epoch, FileId, FileRef, Format, Millis, Offset, Offsets, Partition, SegmentMeta,
    dedupe::{EventId, IdKey, Routing},
    format::{Since0_4_1, Since0_5},
    time::SECOND,
};
use serde::{Deserialize, Serialize};
use std::{ops::Range, sync::Arc};

/// In format 10, a file with ids from the future is kept as if they were only this far ahead of the records that came after them.
const KEPT_AHEAD: Millis = 10 * SECOND;

/// One partition's window of ids, as of its `saved` offset.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IdWindow {
    pub key: IdKey,
    pub routing: Routing,
    pub within: Millis,
    /// The highest stamp of its records. With `doubts`, it is the partition's [`LogClock`].
    pub clock: Millis,
    #[serde(with = "Since0_4_1")]
    pub doubts: Option<StampDoubts>,
    /// Ids from before this time are forgotten. It never goes back, even if `within` is lengthened.
    pub horizon: Millis,
    /// The files have every id from this time on. It is the horizon, but waits for `heirs` and for `shared`.
    pub kept_from: Millis,
    pub end: IdMark,
    /// In the order of their ids' numbers, without gaps.
    pub files: Vec<IdFile>,
    /// The numbers of the ids whose rows were given up. They count for nothing, though the files have them.
    #[serde(with = "Since0_4_1")]
    pub given_up: Vec<Range<u64>>,
    /// The numbers of the ids that it has inherited, in order.
    #[serde(with = "Since0_4_1")]
    inherited: Vec<Range<u64>>,
    /// New partitions that have taken over some of this one's ids, and wait to be told of them.
    pub heirs: Vec<Partition>,
    /// The last heir that must read up to the table's hold. It did so before, so this partition has all of its ids at the hold.
    #[serde(with = "Since0_4_1")]
    pub heir_due_at_hold: Option<Partition>,
    /// Whether this partition is such an heir. No checkpoint commits meanwhile.
    pub awaits_ids: bool,
    /// `None` unless the table has a [`crate::Rerouting`].
    pub shared: Option<SharedWindow>,
    /// Rises with each change that moves neither an offset nor the epoch.
    pub revision: u64,
    /// Set for a partition of Kafka, whose ids then go only with their files. `horizon` and `kept_from` stay 0.
    #[serde(with = "Since0_5")]
    pub expiry: Option<IdExpiry>,
}

/// A place in the sequence of all the ids that a partition has stored. Equal marks have the same ids before them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct IdMark {
    /// How many ids there are before it, which is the next one's *number*.
    pub ids: u64,
    digest: u64,
}

impl IdMark {
    /// The mark after a further file with so many ids and this checksum.
    pub fn after(self, ids: u64, checksum: u64) -> Self {
        Self { ids: self.ids.saturating_add(ids), digest: self.digest.rotate_left(1) ^ checksum }
    }
}

/// A file of ids, each with its record's time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IdFile {
    pub file: FileRef,
    /// The numbers of its ids. It may lack the first of them if they are before [`IdWindow::kept_from`].
    pub numbers: Range<u64>,
    /// The lowest and the highest time of those numbers. One in the future is lowered, so that the file expires.
    pub oldest: Millis,
    pub newest: Millis,
    /// The offsets whose stored rows have these ids. They are empty for inherited ids.
    pub offsets: Offsets,
    /// How many checkpoints it stands for, and when the first was committed.
    pub checkpoints: u64,
    pub at: Millis,
    /// The clock before its `offsets`, for Kafka in format 10. A rebuild goes on from it.
    #[serde(with = "Since0_4_1")]
    pub clock_before: Option<LogClock>,
    /// The readers' clocks of the checkpoints after its first, up to the next file, by which 0.4.1 rebuilds it.
    #[serde(with = "Since0_4_1")]
    pub later_readers: Vec<ReaderClock>,
    /// Set if its ids have their records' own stamps.
    #[serde(with = "Since0_5")]
    pub saved: Option<IdsSaved>,
}

impl IdFile {
    fn readers(&self) -> impl Iterator<Item = ReaderClock> {
        let first = self.clock_before.and_then(|it| it.doubts).map(|it| it.reader_from(self.offsets.start));
        first.into_iter().chain(self.later_readers.iter().copied())
    }
}

/// A file of ids that is to be added to a window.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewIds {
    pub file: FileRef,
    pub ids: u64,
    pub oldest: Millis,
    pub newest: Millis,
}

/// What a checkpoint of a table with `dedupe` says beside its rows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CheckpointIds {
    pub stored: Option<NewIds>,
    pub dropped: DroppedRows,
    /// The [`LogClock`] after its last record.
    pub clock: Millis,
    #[serde(with = "Since0_4_1")]
    pub doubts: Option<StampDoubts>,
    /// The lowest of the stored ids, with their times, for [`crate::RoutingCheck`].
    pub sample: Vec<(EventId, Millis)>,
    /// How many partitions its log had at least, once the records had been fetched.
    pub log_partitions: u32,
    /// `None` unless the table has a [`crate::Rerouting`].
    pub compared: Option<Comparison>,
    /// Set for a partition of Kafka, in place of `clock` and `doubts`.
    #[serde(with = "Since0_5")]
    pub progress: Option<ReadProgress>,
}

/// A change that a partition's leader makes to windows between checkpoints.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum IdChange {
    /// Swaps one or more consecutive files for one with the same ids.
    Merge { inputs: Vec<FileId>, output: FileRef },
    /// Gives an heir the ids that are routed to it now. The sender has saved every event that was routed without the heir.
    Bequeath { heir: Partition, files: Vec<NewIds> },
    /// Sets [`SharedWindow::token`], if it still is the `former` one.
    Token { former: Option<u64>, token: u64 },
    /// Forgets all ids, since the log has ended at `saved` for longer than `within`. It needs format 10.
    Expire { saved: Offset },
}

impl IdWindow {
    pub(crate) fn new(key: IdKey, routing: Routing, within: Millis) -> Self {
        Self {
            key,
            routing,
            within,
            clock: 0,
            doubts: None,
            horizon: 0,
            kept_from: 0,
            end: IdMark::default(),
            files: Vec::new(),
            given_up: Vec::new(),
            inherited: Vec::new(),
            heirs: Vec::new(),
            heir_due_at_hold: None,
            awaits_ids: false,
            shared: None,
            revision: 0,
            expiry: None,
        }
    }

    pub fn log_clock(&self) -> LogClock {
        LogClock { now: self.clock, doubts: self.doubts }
    }

    fn push(
        &mut self,
        new: &NewIds,
        offsets: Offsets,
        clock_before: Option<LogClock>,
        saved: Option<IdsSaved>,
        step: &Step,
    ) -> Result<(), Refusal> {
        let &NewIds { file, ids, oldest, newest } = new;
        step.admit_ref(&file)?;
        let end = self.end.after(ids, file.checksum);
        let numbers = self.end.ids..end.ids;
        self.files.push(IdFile {
            file,
            numbers,
            oldest,
            newest,
            offsets,
            checkpoints: 1,
            at: step.at,
            clock_before,
            later_readers: Vec::new(),
            saved,
        });
        self.end = end;
        Ok(())
    }

    /// Whether it has ids, and no other partition can ask for them.
    pub fn may_expire_whole(&self) -> bool {
        !self.files.is_empty() && self.heirs.is_empty() && self.shared.is_none()
    }

    /// The numbers of some of the ids that it has stored itself, which are counted from the last one backwards.
    fn own_numbers(&self, mut from_end: Range<u64>) -> Vec<Range<u64>> {
        let (mut numbers, mut end) = (Vec::new(), self.end.ids);
        for inherited in self.inherited.iter().rev().chain([&(0..0)]) {
            let own = end - inherited.end;
            numbers.push(end - from_end.end.min(own)..end - from_end.start.min(own));
            (from_end, end) = (from_end.start.saturating_sub(own)..from_end.end.saturating_sub(own), inherited.start);
        }
        numbers.retain(|it| !it.is_empty());
        numbers
    }

    pub(crate) fn expire(&mut self, step: &mut Step) {
        let expired = match self.expiry {
            Some(expiry) => self.forgettable_files(&expiry),
            None => self.move_horizon(step),
        };
        step.retired.extend(self.files.drain(..expired).map(|it| it.file));
        self.given_up.retain(|numbers| self.files.first().is_some_and(|first| first.numbers.start < numbers.end));
    }

    /// Has the horizon follow the partition's time, and returns how many of the first files lie before it.
    fn move_horizon(&mut self, step: &Step) -> usize {
        self.horizon = self.horizon.max(self.log_clock().horizon(self.within));
        if self.heirs.is_empty() {
            self.kept_from = self.kept_from.max(self.shared.map_or(self.horizon, |it| it.from.min(self.horizon)));
        }
        if let Some(StampDoubts { set_by, .. }) = self.doubts {
            let latest = self.clock.max(step.at).saturating_add(KEPT_AHEAD);
            self.files
                .iter_mut()
                .filter(|it| it.offsets.end <= set_by)
                .for_each(|it| it.newest = it.newest.min(latest));
        }
        self.files.iter().take_while(|it| it.newest < self.kept_from).count()
    }

    fn merge(&mut self, inputs: &[FileId], file: FileRef, step: &mut Step) -> Result<(), Refusal> {
        let start = self.files.iter().position(|it| inputs.first() == Some(&it.file.id)).unwrap_or(self.files.len());
        let are_current = self.files[start..].iter().take(inputs.len()).map(|it| &it.file.id).eq(inputs);
        require!(are_current && !inputs.is_empty(), Stale, "those files of ids have been merged, or have expired");
        step.admit_ref(&file)?;
        let merged: Vec<_> = self.files.drain(start..start + inputs.len()).collect();
        step.retired.extend(merged.iter().map(|it| it.file));
        let (first, last) = (&merged[0], &merged[merged.len() - 1]);
        let has_inherited = first.offsets.is_empty();
        let later_readers = first.later_readers.iter().copied().chain(merged[1..].iter().flat_map(IdFile::readers));
        let output = IdFile {
            file,
            numbers: first.numbers.start..last.numbers.end,
            oldest: merged.iter().fold(first.oldest, |oldest, it| oldest.min(it.oldest)),
            newest: merged.iter().fold(last.newest, |newest, it| newest.max(it.newest)),
            offsets: if has_inherited { Offsets::default() } else { first.offsets.start..last.offsets.end },
            checkpoints: merged.iter().fold(0, |sum, it| it.checkpoints.saturating_add(sum)),
            at: first.at,
            clock_before: first.clock_before,
            later_readers: later_readers.collect(),
            saved: last.saved.map(|saved| IdsSaved { first: first.saved.unwrap_or_default().first, ..saved }),
        };
        self.files.insert(start, output);
        Ok(())
    }
}

impl Tail {
    /// Lets the events of these `entries`, whose rows are about to be given up, count when they are sent again.
    pub(crate) fn give_up_ids(&mut self, entries: usize) {
        let Some(window) = &mut self.ids else { return };
        let ids_of =
            |it: &TailEntry| it.files.iter().map(SegmentMeta::rows).sum::<u64>().saturating_sub(it.rows_without_id);
        let [all, later] =
            [0, entries].map(|first| self.entries[first..].iter().map(|it| ids_of(it)).fold(0, u64::saturating_add));
        window.given_up.extend(window.own_numbers(later..all));
        self.have_ids_fetched_again();
    }

    /// Outdates the leader's copy of the ids, and whatever it has decided by that.
    fn have_ids_fetched_again(&mut self) {
        self.ids.iter_mut().for_each(|window| window.end = window.end.after(0, self.epoch.0));
        self.epoch.0 = self.epoch.0.saturating_add(1);
    }
}

impl Table {
    pub(crate) fn id_files(&self) -> impl Iterator<Item = FileRef> + '_ {
        self.tails.iter().flat_map(|tail| &tail.ids).flat_map(|window| &window.files).map(|it| it.file)
    }

    /// Has the partitions that still have ids from `parent` inherit them anew, since some of those were given up.
    pub(crate) fn bequeath_again(&mut self, parent: Partition) {
        for heir in (parent.0 + 1..self.tails.len() as u32).map(Partition) {
            let has_its_ids = |window: &IdWindow| {
                let is_kept =
                    |numbers: &Range<u64>| window.files.first().is_some_and(|it| it.numbers.start < numbers.end);
                window.routing.parent_of(heir) == parent && !window.awaits_ids && window.inherited.iter().any(is_kept)
            };
            if !self.tails[heir.0 as usize].ids.as_deref().is_some_and(has_its_ids) {
                continue;
            }
            let tail = Arc::make_mut(&mut self.tails[heir.0 as usize]);
            if let Some(window) = &mut tail.ids {
                window.given_up.extend(window.inherited.clone());
                window.awaits_ids = true;
            }
            tail.have_ids_fetched_again();
            let tail = Arc::make_mut(&mut self.tails[parent.0 as usize]);
            tail.ids.iter_mut().for_each(|window| window.heirs.push(heir));
            self.bequeath_again(heir);
        }
    }

    /// Takes note of what the checkpoint of `offsets` has stored and dropped.
    pub(crate) fn save_ids(
        &mut self,
        partition: Partition,
        ids: &CheckpointIds,
        offsets: &Offsets,
        step: &mut Step,
    ) -> Result<(), Refusal> {
        self.admit_ids(partition, ids, offsets.start, step)?;
        let tail = Arc::make_mut(&mut self.tails[partition.0 as usize]);
        let window = tail.ids.as_deref_mut().filter(|window| !window.awaits_ids);
        let window = window.ok_or_else(|| Refusal::Stale("the partition has not inherited its ids yet".into()))?;
        self.routing_check.add(partition, &ids.sample, window, step.at);
        let doubts = ids.doubts.map(|it| window.doubts.unwrap_or_default().reading(it.read_at, window.within));
        let before = doubts.map(|_| LogClock { now: window.clock, doubts });
        let saved = ids.progress.map(|progress| window.note_progress(progress, step.at));
        ids.stored.iter().try_for_each(|new| window.push(new, offsets.clone(), before, saved, step))?;
        if let (None, Some(last)) = (&ids.stored, window.files.last_mut()) {
            last.later_readers.extend(doubts.map(|it| it.reader_from(offsets.start)));
        }
        // Only the tail's entries say which rows were dropped, so no file from before them can be rebuilt.
        for file in window.files.iter_mut().filter(|it| it.offsets.start < tail.cut) {
            file.later_readers = Vec::new();
        }
        (window.clock, window.doubts) = (window.clock.max(ids.clock), ids.doubts);
        window.expire(step);
        self.duplicates = self.duplicates.saturating_add(ids.dropped.count());
        Ok(())
    }

    /// Gives each partition the window that the definition asks for, after an op that may have changed that or added
    /// partitions. `secret` is a random number that no client sees.
    pub(crate) fn fit_id_windows(&mut self, secret: u64, step: &mut Step) {
        let wanted = self.spec.dedupe.as_ref().map(|it| it.within.0);
        self.rerouting = wanted.and(self.rerouting);
        let routing = self.spec.source.builtin_partitions().map(|first_partitions| Routing { first_partitions });
        let drawn =
            (IdKey(secret, self.id.0), routing.filter(|_| step.format >= Format::V0_4_1).unwrap_or(Routing::UNDECIDED));
        if step.format >= Format::V0_4_1 {
            // A backup must have both even if it is from before `dedupe`, since the log keeps what was routed by them.
            self.id_routing.get_or_insert(drawn);
        }
        if self.tails.last().is_none_or(|last| last.ids.as_ref().map(|it| it.within) == wanted) {
            return;
        }
        let Some(within) = wanted else {
            step.retired.extend(self.id_files());
            self.tails.iter_mut().for_each(|tail| Arc::make_mut(tail).ids = None);
            self.routing_check = Default::default();
            return;
        };
        let (key, mut routing) = self.id_routing.unwrap_or(drawn);
        if routing == Routing::UNDECIDED || routing.first_partitions as usize > self.tails.len() {
            routing.first_partitions = self.tails.len() as u32;
        }
        self.id_routing = Some((key, routing));
        let shared_from = self.tails[0].ids.as_ref().and_then(|first| first.shared).map_or(0, |it| it.from);
        for number in 0..self.tails.len() {
            if let Some(window) = &mut Arc::make_mut(&mut self.tails[number]).ids {
                window.within = within;
                window.expire(step);
                continue;
            }
            let (partition, mut window) = (Partition(number as u32), IdWindow::new(key, routing, within));
            window.shared = self.rerouting.map(|_| SharedWindow { from: shared_from, token: None });
            if self.spec.source.kafka.is_none()
                && partition.0 >= routing.first_partitions
                && let Some(parent) = &mut Arc::make_mut(&mut self.tails[routing.parent_of(partition).0 as usize]).ids
            {
                parent.heirs.push(partition);
                (window.clock, window.horizon, window.kept_from) = (parent.clock, parent.horizon, parent.horizon);
                window.awaits_ids = true;
            }
            Arc::make_mut(&mut self.tails[number]).ids = Some(window.into());
        }
    }

    pub(crate) fn change_ids(
        &mut self,
        partition: Partition,
        epoch: Epoch,
        change: IdChange,
        step: &mut Step,
    ) -> Result<(), Refusal> {
        self.owned_tail(partition, epoch)?;
        let window = self.revised_window(partition)?;
        match change {
            IdChange::Merge { inputs, output } => window.merge(&inputs, output, step),
            IdChange::Token { former, token } => {
                let shared = window.shared.as_mut().filter(|it| it.token == former);
                shared.ok_or_else(|| Refusal::Stale("the partition has another token".into()))?.token = Some(token);
                Ok(())
            }
            IdChange::Expire { saved } => {
                require!(window.may_expire_whole(), Stale, "other partitions need its ids");
                step.retired.extend(window.files.drain(..).map(|it| it.file));
                let tail = self.tail_mut(partition)?;
                require!(saved == tail.saved, Stale, "the partition has moved on to offset {}", tail.saved);
                tail.have_ids_fetched_again();
                self.routing_check.forget(partition);
                Ok(())
            }
            IdChange::Bequeath { heir, files } => {
                require!(window.heirs.contains(&heir), Stale, "partition {heir} has its ids");
                window.heirs.retain(|it| *it != heir);
                window.expire(step);
                let window = self.revised_window(heir)?;
                window.awaits_ids = false;
                let first = window.end.ids;
                files.iter().try_for_each(|new| window.push(new, Offsets::default(), None, None, step))?;
                window
                    .inherited
                    .extend(Some(first..window.end.ids).filter(|it| !it.is_empty() && step.format >= Format::V0_4_1));
                window.clock = files.iter().fold(window.clock, |clock, new| clock.max(new.newest));
                // They may have moved the heir's clock, and what that forgets must stay forgotten if `within` is lengthened.
                window.expire(step);
                Ok(())
            }
        }
    }

    fn revised_window(&mut self, partition: Partition) -> Result<&mut IdWindow, Refusal> {
        let window = self.tail_mut(partition)?.ids.as_deref_mut();
        let window = window.ok_or_else(|| Refusal::Stale("the table has no dedupe".into()))?;
        window.revision = window.revision.saturating_add(1);
        Ok(window)
    }
}

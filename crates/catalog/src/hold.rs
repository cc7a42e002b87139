//! Holds a table's reading at given offsets. After a restore, a load or a deletion can so be repeated between the same events as
//! the first time. See docs/guides/catalog.md.

use crate::{
    Load, Refusal, Skip, Table, Tail,
    commit::{Step, require},
    tombstone::fence_of,
};
use baton_types::{Interval, Offset, Partition};
use std::sync::Arc;

impl Tail {
    /// Whether it has saved all that its table's hold allows.
    pub fn has_reached_hold(&self) -> bool {
        self.held_at.is_some_and(|held_at| held_at <= self.saved)
    }

    /// Our offset for a hold at this one of the log. If all events from there to `saved` have been skipped, that is `saved`.
    pub(crate) fn hold_for(&self, logs: Offset) -> Offset {
        let saved = self.log_offset(self.saved);
        let extend = |from: Offset, skip: &Skip| if skip.to == from { skip.from.min(from) } else { from };
        let skipped_from = self.skips.iter().rev().fold(saved, extend);
        if (skipped_from..saved).contains(&logs) { self.saved } else { self.our_offset(logs) }
    }

    /// The same for the tail at `index`. Partitions without an offset lie wholly beyond the hold.
    fn hold_among(&self, offsets: &[Offset], index: usize) -> Offset {
        offsets.get(index).map_or(Offset(0), |it| self.hold_for(*it))
    }
}

impl Table {
    pub fn is_held(&self) -> bool {
        self.tails.first().is_some_and(|tail| tail.held_at.is_some())
    }

    /// Whether it is held at these offsets of the log, and has been read that far.
    pub fn has_reached_hold_at(&self, offsets: &[Offset]) -> bool {
        let has_reached = |(index, tail): (_, &Arc<Tail>)| {
            tail.has_reached_hold() && tail.held_at == Some(tail.hold_among(offsets, index))
        };
        self.is_held() && offsets.len() <= self.tails.len() && self.tails.iter().enumerate().all(has_reached)
    }

    pub(crate) fn hold(&mut self, offsets: Option<Vec<Offset>>, step: &Step) -> Result<(), Refusal> {
        if self.outlasts_hold() && offsets.is_none() {
            return self.hold_for_rerouting(step);
        }
        let (given, partitions) = (offsets.as_ref().map_or(0, Vec::len), self.tails.len());
        require!(given <= partitions, Invalid, "there are {given} offsets, but the table has {partitions} partitions");
        require!(offsets.is_none() || partitions > 0, Stale, "the table has no partition yet; see `baton status`");
        for (index, tail) in self.tails.iter_mut().map(Arc::make_mut).enumerate() {
            tail.held_at = offsets.as_ref().map(|all| tail.hold_among(all, index));
        }
        self.closing = Arc::new(self.closing_at(self.expiry.clock, false, step.version));
        if offsets.is_none() {
            self.end_repeating(step);
        }
        self.note_heirs_due_at_hold();
        self.restart_readers();
        if self.replacements_begun_at_hold().next().is_some() {
            return Ok(());
        }
        for (partition, tail) in self.partitions() {
            require!(
                tail.held_at.is_none_or(|held_at| tail.saved <= held_at),
                Stale,
                "partition {partition} has been read up to offset {} already",
                tail.log_offset(tail.saved)
            );
        }
        Ok(())
    }

    /// An heir is due if it has events before the hold, or an heir of its own that is due. Heirs come after their parents.
    fn note_heirs_due_at_hold(&mut self) {
        let mut due = vec![None; self.tails.len()];
        for (number, tail) in self.tails.iter_mut().map(Arc::make_mut).enumerate().rev() {
            let (partition, must_read) = (Partition(number as u32), tail.held_at > Some(tail.saved));
            let Some(window) = &mut tail.ids else { continue };
            window.heir_due_at_hold = due[number];
            if window.awaits_ids && (must_read || due[number].is_some()) {
                due[window.routing.parent_of(partition).0 as usize].get_or_insert(partition);
            }
        }
    }

    /// Partitions that are added to a held table lie wholly beyond its hold.
    pub(crate) fn hold_new_partitions(&mut self) {
        if self.is_held() {
            for tail in self.tails.iter_mut().rev().take_while(|tail| tail.held_at.is_none()) {
                Arc::make_mut(tail).held_at = Some(Offset(0));
            }
        }
    }

    /// Refuses a change to a held table's rows that would take effect at other offsets than those of the hold.
    pub(crate) fn require_saved_to_hold(&self) -> Result<(), Refusal> {
        for (partition, tail) in self.partitions() {
            let Some(held_at) = tail.held_at else { continue };
            require!(
                tail.saved == held_at,
                Stale,
                "partition {partition} is held at offset {}, but has been read up to {}; wait for it, or see `baton table hold`",
                tail.log_offset(held_at),
                tail.log_offset(tail.saved)
            );
        }
        Ok(())
    }

    /// The replacement of `interval` that was under way at the backup, if the table is held where it began. It has kept the later
    /// events apart, so its repeat can take over its fence.
    pub(crate) fn interrupted_replacement(&self, interval: Interval) -> Option<&Load> {
        self.replacements_begun_at_hold().find(|load| load.replace.is_some_and(|it| it.covers(interval)))
    }

    fn replacements_begun_at_hold(&self) -> impl Iterator<Item = &Load> {
        self.loads.values().filter(|load| {
            let is_held_there =
                |(partition, tail): (_, &Arc<Tail>)| tail.held_at == Some(fence_of(&load.fence, partition));
            load.replace.is_some() && !self.tails.is_empty() && self.partitions().all(is_held_there)
        })
    }
}

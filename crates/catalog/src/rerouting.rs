//! The time after a table with `dedupe` has gained Kafka partitions, in which an id may come by any of them.
//!
//! Producers hear of new partitions one by one, and each hashes keys in its own way. So during a *rerouting*, each checkpoint's
//! ids are compared with those of all other partitions. The leaders do that among themselves (`ingest/src/dedupe/compare.rs`),
//! and the catalog checks that none of those who answered had been replaced. testing/models/rerouting.py has the rules.

use crate::{
    CheckpointIds, IdWindow, Refusal, Table,
    commit::{Step, require},
};
use baton_types::{Millis, Offset, Partition};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A rerouting that is under way.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rerouting {
    /// When the table last gained a partition, or a partition had its first records.
    pub since: Millis,
    /// All events are saved that were logged up to this long after `since`. Coordinators measure it, since clocks may leap.
    pub lasted: Millis,
    /// Some partition had forgotten its ids from before this time when the rerouting began.
    forgotten_before: Millis,
}

/// One partition's share of a [`Rerouting`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SharedWindow {
    /// No partition needs the others' ids from before this time. For ids with their own stamps, that is the time of their commit.
    pub from: Millis,
    /// A random number that the leader has committed. It answers under this token only for as long as it remembers the ids
    /// of every checkpoint that it has sent under it.
    pub token: Option<u64>,
}

/// Says with what a checkpoint's ids were compared.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Comparison {
    /// The sender's [`SharedWindow::from`].
    pub from: Millis,
    /// The exclusive or of the tokens of all partitions, as they answered.
    pub tokens: u64,
}

impl Table {
    fn windows(&self) -> impl Iterator<Item = &IdWindow> {
        self.tails.iter().filter_map(|tail| tail.ids.as_deref())
    }

    fn windows_mut(&mut self) -> impl Iterator<Item = &mut IdWindow> {
        self.tails.iter_mut().filter_map(|tail| Arc::make_mut(tail).ids.as_deref_mut())
    }

    /// Whether the first partitions of a topic may get repeats of events that came by another.
    pub(crate) fn has_ids_to_repeat(&self) -> bool {
        self.rerouting.is_some() || self.windows().any(|window| window.end.ids > 0)
    }

    /// Begins or prolongs a rerouting, if the table has `dedupe`.
    pub(crate) fn begin_rerouting(&mut self, step: &Step) {
        if self.spec.dedupe.is_none() {
            return;
        }
        // A partition's time lags after a pause, so its window is taken to end with its recent records.
        let start = |it: &IdWindow| match (it.doubts, it.expiry) {
            (None, None) => it.kept_from,
            _ => it.kept_from.max(it.log_clock().recent().saturating_sub(it.within)),
        };
        let forgotten_before = self.windows().filter(|it| it.end.ids > 0).map(start).max().unwrap_or(0);
        self.rerouting = Some(Rerouting { since: step.at, lasted: 0, forgotten_before });
        self.windows_mut().for_each(|window| _ = window.shared.get_or_insert_default());
        self.restart_readers();
    }

    /// Refuses a checkpoint that may have repeats of other partitions' events.
    pub(crate) fn admit_ids(
        &mut self,
        partition: Partition,
        ids: &CheckpointIds,
        start: Offset,
        step: &Step,
    ) -> Result<(), Refusal> {
        let tokens = self.windows().try_fold(0, |all, window| Some(all ^ window.shared?.token?));
        let is_compared = match self.rerouting {
            Some(_) => ids.compared.is_some_and(|it| Some(it.tokens) == tokens),
            None => ids.compared.is_none(),
        };
        require!(is_compared, Stale, "another partition has a new leader; compare the ids again");
        require!(
            self.has_partitions_of_log(partition, ids.log_partitions),
            Stale,
            "its log has {} partitions, and repeats cannot be told until the table has them all",
            ids.log_partitions
        );
        if let Some(rerouting) = self.rerouting.as_mut().filter(|_| start == Offset(0)) {
            (rerouting.since, rerouting.lasted) = (step.at, 0);
        }
        let is_first = self.tails[partition.0 as usize].ids.as_ref().is_some_and(|window| window.end.ids == 0);
        if let (Some(rerouting), Some(stored), true) = (self.rerouting, &ids.stored, is_first)
            && stored.oldest < rerouting.forgotten_before.max(ids.compared.map_or(0, |it| it.from))
        {
            self.routing_check.note_unchecked(partition, step.at);
        }
        Ok(())
    }

    /// See [`crate::TableOp::AdvanceRerouting`].
    pub(crate) fn advance_rerouting(
        &mut self,
        since: Millis,
        lasted: Millis,
        from: Option<Millis>,
        step: &mut Step,
    ) -> Result<(), Refusal> {
        require!(self.rerouting.is_some_and(|it| it.since == since), Stale, "the rerouting has begun anew, or ended");
        for window in self.windows_mut() {
            window.shared = window.shared.zip(from).map(|(it, from)| SharedWindow { from: it.from.max(from), ..it });
            window.revision = window.revision.saturating_add(1);
            window.expire(step);
        }
        self.rerouting = from.and(self.rerouting).map(|rerouting| Rerouting { lasted, ..rerouting });
        if from.is_none() {
            self.restart_readers();
        }
        Ok(())
    }
}

//! Keeps a restored table from comparing ids across partitions among the events that it had read before without doing so.
//!
//! If a topic gained partitions while the cluster was down, no logged line says where the [`crate::Rerouting`] belongs. So the table
//! [holds](crate::hold) itself where the former cluster had stopped, and begins it there. An operator's holds come first.

use crate::{
    Refusal, Table, Tail,
    commit::{Step, require},
};
use baton_types::Offset;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct DelayedRerouting {
    /// How far each of the first partitions had been read, in the log's offsets.
    ends: Vec<Offset>,
    /// Whether the table's hold is for this, and not an operator's.
    is_holding: bool,
}

impl Table {
    pub fn is_held_for_rerouting(&self) -> bool {
        self.repeating.delayed.as_ref().is_some_and(|it| it.is_holding)
    }

    /// See [`crate::TableOp::DelayRerouting`].
    pub(crate) fn delay_rerouting(&mut self, ends: Option<Vec<Offset>>, step: &mut Step) -> Result<(), Refusal> {
        let Some(ends) = ends else {
            require!(self.is_held_for_rerouting(), Stale, "an operator has held the table meanwhile");
            return self.require_saved_to_hold().and_then(|()| self.hold(None, step));
        };
        self.end_rerouting(step)?;
        let is_held_by_operator = self.is_held() && !self.is_held_for_rerouting();
        self.repeating.delayed = Some(DelayedRerouting { ends, is_holding: false });
        if is_held_by_operator { Ok(()) } else { self.hold_for_rerouting(step) }
    }

    /// Precedes each change of the hold. Returns whether that was an operator's, and a delay is left that must take its place.
    pub(crate) fn outlasts_hold(&mut self) -> bool {
        let Some(delayed) = &mut self.repeating.delayed else { return false };
        let is_behind = |(tail, end): (&Arc<Tail>, &Offset)| tail.log_offset(tail.saved) < *end;
        !std::mem::take(&mut delayed.is_holding) && self.tails.iter().zip(&delayed.ends).any(is_behind)
    }

    pub(crate) fn hold_for_rerouting(&mut self, step: &Step) -> Result<(), Refusal> {
        let Some(DelayedRerouting { ends, .. }) = self.repeating.delayed.take() else { return Ok(()) };
        let at = |(index, tail): (usize, &Arc<Tail>)| {
            tail.log_offset(tail.saved).max(ends.get(index).copied().unwrap_or_default())
        };
        self.repeating.too_old_before = None;
        self.hold(Some(self.tails.iter().enumerate().map(at).collect()), step)?;
        self.repeating.delayed = Some(DelayedRerouting { ends, is_holding: true });
        Ok(())
    }
}

//! The load of a `REPLACE`. It is a replacement that hides only the rows of the version which its query has read.
//!
//! Its fence is that version's, so later events stay. Any other change to its time would be lost or undone, and so refuses it.
//! See journal/exports-and-replacements.md.

use crate::{
    Insert, Load, Refusal, Table,
    commit::{Step, require},
    tombstone::fence_of,
};
use baton_types::{Interval, LoadId, Offset, Version};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Replace {
    pub interval: Interval,
    /// The version that the query reads, and the table's [`Table::fence`] in it.
    pub read_at: Version,
    pub fence: Vec<Offset>,
    pub statement: Arc<Insert>,
}

impl Load {
    /// Whether it is that of a `REPLACE`, whose query has read the version `began`.
    pub fn is_replace_statement(&self) -> bool {
        self.replace.is_some() && self.insert.is_some()
    }
}

impl Table {
    pub(crate) fn begin_replace(&mut self, id: LoadId, replace: Replace, step: &Step) -> Result<(), Refusal> {
        let Replace { interval, read_at, fence, statement } = replace;
        require!(read_at < step.version, Invalid, "version {read_at} is not before this one");
        require!(self.declared_at <= read_at, Stale, "the table's definition has changed meanwhile; run it again");
        self.require_saved_to_hold()?;
        // Rows that have left the tail may have lost their offsets, and the fence could not tell them apart.
        let is_in_tails = self.partitions().all(|(it, tail)| (tail.cut..=tail.saved).contains(&fence_of(&fence, it)));
        require!(is_in_tails, Stale, "later events have been handed off meanwhile; run it again");
        self.begin_load(id, Some(interval), None, step)?;
        self.changes.keep_forgotten();
        let load = self.open_load(id)?;
        (load.fence, load.began, load.insert) = (fence, read_at, Some(statement));
        self.require_unrevised(id)
    }

    /// Refuses a `REPLACE` whose time has changed since its query's version, other than by events from the stream.
    pub(crate) fn require_unrevised(&self, id: LoadId) -> Result<(), Refusal> {
        let load = self.loads.get(&id).filter(|load| load.is_replace_statement());
        let Some(Load { replace: Some(interval), began, .. }) = load else { return Ok(()) };
        let revised = self.time_revised_after(*began).intersect(&(*interval).into());
        require!(
            revised.is_empty() || self.keyed.is_none(),
            Stale,
            "the table has a key and has changed since the query began, and REPLACE would undo that; nothing was changed, so \
             run it again, or INSERT the corrected rows"
        );
        require!(
            revised.is_empty(),
            Stale,
            "rows within {} have been loaded, replaced or deleted since the query began, and REPLACE would undo that; nothing \
             was changed, so run it again",
            revised.hull()
        );
        Ok(())
    }
}

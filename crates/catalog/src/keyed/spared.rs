//! Folds the changes that an open replacement will spare, so that an erasure among them need not wait for it to end.
//!
//! After a replacement, the changes from its fence on are applied to empty bases, and so their files must stay while it is open. A
//! second set of bases, which has only those changes, can stand for the files. The table goes on from it if the replacement finishes.

use crate::{Cause, Load, Reach, Refusal, Table, Tombstone};
use baton_types::{
    Interval, LoadId, Version,
    keyed::{ALL_BUCKETS, Base, History},
    scan::Filter,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Replacement {
    Open(LoadId),
    Finished(Version),
}

/// The changes that an open replacement will spare, as a fold reads them.
pub struct SparedChanges {
    pub load: LoadId,
    pub bases: Arc<Vec<Base>>,
    pub history: History,
}

impl Table {
    /// One for each open replacement, if the table has a key.
    pub fn spared_changes(&self) -> impl Iterator<Item = SparedChanges> {
        self.open_replacements().filter_map(|(&load, Load { fence, .. })| {
            let finished = Tombstone {
                version: Version(u64::MAX),
                at: 0,
                interval: Interval::ALL,
                filter: Arc::new(Filter::TRUE),
                fence: fence.clone(),
                cause: Cause::Replaced,
                reach: Reach::whole(Interval::ALL),
                corrections: None,
                forgetting: None,
            };
            let history = self.history_after(Some(&finished))?;
            Some(SparedChanges { load, bases: self.spared_bases(Replacement::Open(load)), history })
        })
    }

    pub(super) fn open_replacements(&self) -> impl Iterator<Item = (&LoadId, &Load)> {
        self.loads.iter().filter(|(_, load)| load.replace.is_some())
    }

    /// The bases from which the table goes on after the replacement.
    pub(super) fn spared_bases(&self, replacement: Replacement) -> Arc<Vec<Base>> {
        let folded = self.keyed.as_ref().and_then(|keyed| keyed.spared.get(&replacement).cloned());
        folded.unwrap_or_else(|| Arc::new(vec![Base::empty(ALL_BUCKETS)]))
    }

    /// The bases that a fold changes: the table's own, or those of an open replacement.
    pub(super) fn bases_to_fold(&mut self, spared_by: Option<LoadId>) -> Result<&mut Arc<Vec<Base>>, Refusal> {
        let Some(load) = spared_by else { return Ok(&mut self.keyed_mut().bases) };
        if self.open_replacements().all(|(id, _)| *id != load) {
            return Err(Refusal::Stale("the replacement has ended".into()));
        }
        let bases = self.spared_bases(Replacement::Open(load));
        Ok(self.keyed_mut().spared.entry(Replacement::Open(load)).or_insert(bases))
    }

    /// Hands bases on from a load to its tombstone, and drops those that no version will start from.
    pub(super) fn follow_replacements(&mut self) {
        for (replacement, bases) in std::mem::take(&mut self.keyed_mut().spared) {
            let replacement = match replacement {
                Replacement::Open(load) => {
                    self.finished_load(load).map_or(replacement, |(at, _)| Replacement::Finished(at))
                }
                finished => finished,
            };
            if self.unfolded_replacements(baton_types::Format::V0_4_1).any(|(it, _)| it == replacement) {
                self.keyed_mut().spared.insert(replacement, bases);
            }
        }
    }
}

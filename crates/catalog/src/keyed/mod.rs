//! What the catalog keeps for a table with a `key`, and which operations such a table takes. See docs/concepts/keys.md.
//!
//! Its checkpoints, seals and loads are saved like any table's, but they are *deltas*: changes, not rows. A *fold* applies
//! them to some of the keys, and commits the result as those keys' *base*. A delta goes once every base has its changes.

mod fold;
mod history;
mod spared;

pub use fold::Fold;
pub use spared::SparedChanges;

use crate::{
    Refusal, Table, TableOp,
    commit::{Step, require},
    rules::invalid,
};
use baton_types::{
    Format, Interval, Intervals, LoadId, Millis, Offset, Partition, TableSpec, Version,
    dedupe::IdKey,
    format::Since0_4_1,
    keyed::{ALL_BUCKETS, Base},
};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

/// The coordinator looks at new rows about each second, and needs only some of them.
const ARRIVALS_KEPT: usize = 64;

/// The state that only a table with a key has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Keyed {
    secret: IdKey,
    /// Invariant: their buckets tile [`ALL_BUCKETS`] in order, and their files are in the timeline.
    bases: Arc<Vec<Base>>,
    /// The version of each checkpoint whose rows are still in a delta, by its partition and the end of its offsets.
    /// Files cannot hold that, since they are written before their commit.
    #[serde(deserialize_with = "crate::codec::map")]
    commits: OrdMap<(Partition, Offset), Version>,
    /// The time that has been measured since the table was created. Deletions age by it, so no wrong clock can forget one.
    pub age: Millis,
    /// See [`baton_types::keyed::History`].
    changed_at: Version,
    revised_at: Version,
    /// The times of the rows of its last checkpoints, oldest first, by which its clock is judged. Its `changes` cannot tell, since
    /// each of them voids all time.
    #[serde(with = "Since0_4_1")]
    arrivals: Arc<VecDeque<(Version, Intervals)>>,
    /// Further bases, with the same invariant, which have only the changes that a replacement spares.
    #[serde(with = "Since0_4_1")]
    spared: BTreeMap<spared::Replacement, Arc<Vec<Base>>>,
}

impl Keyed {
    pub(crate) fn new(secret: IdKey) -> Self {
        let (commits, age, changed_at, revised_at, arrivals, spared) = Default::default();
        Self {
            secret,
            bases: Arc::new(vec![Base::empty(ALL_BUCKETS)]),
            commits,
            age,
            changed_at,
            revised_at,
            arrivals,
            spared,
        }
    }

    pub(crate) fn arrivals_after(&self, version: Version) -> impl Iterator<Item = &Intervals> {
        self.arrivals.iter().rev().take_while(move |(saved, _)| *saved > version).map(|(_, spans)| spans)
    }

    fn note_arrival(&mut self, spans: &Intervals, step: &Step) {
        if step.format >= Format::V0_4_1 {
            let arrivals = Arc::make_mut(&mut self.arrivals);
            arrivals.push_back((step.version, spans.clone()));
            arrivals.drain(..arrivals.len().saturating_sub(ARRIVALS_KEPT));
        }
    }
}

impl Table {
    fn keyed_mut(&mut self) -> &mut Keyed {
        self.keyed.as_mut().expect("the table has a key")
    }

    /// [`Self::perform`] for a table with a key. Each operation is listed, so that a new one must say what it means here.
    pub(crate) fn perform_with_key(&mut self, op: TableOp, step: &mut Step) -> Result<(), Refusal> {
        use TableOp::*;
        let refused = |why: &str| Err(Refusal::Invalid(format!("a table with a key {why}")));
        let op = match op {
            Fold(fold) => return self.fold(fold, step),
            BeginLoad { replace: Some(interval), .. } if interval != Interval::ALL => {
                return refused("is replaced only as a whole; use --replace all");
            }
            BeginReplace { ref replace, .. } if replace.interval != Interval::ALL => {
                return refused("is replaced only as a whole; use OVERWRITE ALL, or INSERT the corrected rows");
            }
            BeginSampledLoad { .. } => return refused("takes no sampled loads"),
            FinishLoad { load, .. } if step.format >= Format::V0_4_1 => {
                self.require_no_replacement_hides(load)?;
                op
            }
            FinishReplay(_) => return refused(Self::NO_REPLAY),
            Tune { .. } => return refused("is not tuned"),
            Compact { .. }
            | PurgeSeal { .. }
            | Summarise { .. }
            | Attach { .. }
            | Repack { .. }
            | RollUp { .. }
            | Dissolve(_)
            | FinishProbe(_) => return refused("is only folded"),
            // A probe tells where the matching rows are, but not where those are that they have outranked.
            Delete { interval, filter, .. } | Forget { interval, filter, .. } => {
                Delete { interval, filter, probe: None }
            }
            Live(_) | SealShards(_) => return refused("has no live shards"),
            Checkpoint(_) | SaveTick(_) => {
                for checkpoint in op.checkpoints() {
                    let Some(file) = &checkpoint.file else { continue };
                    self.keyed_mut().note_arrival(&file.spans, step);
                    self.keyed_mut().commits.insert((checkpoint.partition, checkpoint.offsets.end), step.version);
                }
                op
            }
            GiveUp { .. } | Rollback(_) => {
                self.keyed_mut().revised_at = step.version;
                op
            }
            Update(_)
            | UpdateIfUnchanged { .. }
            | Tick(_)
            | SetClock(_)
            | Tidy
            | Place { .. }
            | SetUnreadable { .. } => op,
            BeginLoad { .. }
            | BeginInsert { .. }
            | BeginReplace { .. }
            | Stage { .. }
            | StageOnce { .. }
            | StagePart { .. }
            | NameObjects { .. }
            | NoteExport(_)
            | FinishLoad { .. }
            | AbortLoad(_) => op,
            HoldBefore(..) | Repeat(_) | DelayRerouting(_) => op,
            Finalise(_) | ForgetRejects(_) | MergeRecordFiles { .. } => op,
            Partitions(_) | TopicPartitions { .. } | Assign { .. } | Identify { .. } | RecordRun(_) => op,
            Seal { .. } | MergeCheckpoints(_) | Rewrite(_) | Handoff { .. } | Settle { .. } => op,
            Stop { .. } | Skip { .. } | Hold(_) | ChangeIds { .. } | ChangeGroup { .. } | AdvanceRerouting { .. } => op,
        };
        let measured = |table: &Self| table.expiry.clock.map_or(0, crate::PacedClock::measured);
        let before_tick = matches!(op, Tick(_)).then(|| measured(self));
        self.perform_on_files(op, step)?;
        self.follow_replacements();
        let elapsed = before_tick.map_or(0, |before| measured(self).saturating_sub(before).max(0));
        self.keyed_mut().age = self.keyed_mut().age.saturating_add(elapsed);
        if self.replaced_at() == step.version {
            self.keyed_mut().revised_at = step.version;
        }
        self.note_changed_keys(step.version);
        Ok(())
    }

    /// An open replacement spares the changes that are streamed meanwhile, but would hide those of a load.
    fn require_no_replacement_hides(&self, load: LoadId) -> Result<(), Refusal> {
        let adds_rows = self.loads.get(&load).is_some_and(|it| it.replace.is_none() && !it.files.is_empty());
        let Some((replacement, _)) = self.open_replacements().next().filter(|_| adds_rows) else { return Ok(()) };
        Err(Refusal::Stale(format!(
            "the table is being replaced by load {replacement}, which would remove these rows; send them again once that has ended, or append them"
        )))
    }

    /// With a key, a change may take a row out of any time, so no cache may take it for an append.
    pub(crate) fn note_changed_keys(&mut self, version: Version) {
        if let Some(keyed) = &mut self.keyed
            && self.changes.rewrite_all_time(version)
        {
            keyed.changed_at = version;
        }
    }

    /// Refuses to select rows by an interval if they have no time.
    pub fn require_time_for(&self, interval: Interval) -> Result<(), Refusal> {
        require!(
            self.spec.has_time() || interval.covers(Interval::ALL),
            Invalid,
            "the table has no __time, so an interval selects none of its rows; give only a condition"
        );
        Ok(())
    }

    /// Until a table has had a row, a mistake in how its key is computed can be mended.
    pub(crate) fn check_update_with_key(&self, next: &TableSpec) -> Result<(), Refusal> {
        let had_rows = self.keyed.as_ref().is_some_and(|it| !it.commits.is_empty() || self.timeline.rows() > 0);
        if had_rows { self.spec.check_same_ranking(next).map_err(invalid) } else { Ok(()) }
    }

    /// Why a table with a key refuses replays.
    pub const NO_REPLAY: &str = "replays no rejected records, since those would come after later changes of their keys; produce or load them again";

    pub(crate) fn check_keyed(&self) -> Result<(), Refusal> {
        require!(self.keyed.is_some() == self.spec.has_key(), Invalid, "the table's key does not fit its state");
        let Some(Keyed { bases, spared, .. }) = &self.keyed else { return Ok(()) };
        let next = |start, it: &Base| (it.buckets.start == start && start < it.buckets.end).then_some(it.buckets.end);
        spared.values().chain([bases]).try_for_each(|bases| {
            let end = bases.iter().try_fold(0, next);
            require!(end == Some(ALL_BUCKETS.end), Invalid, "its bases have a gap or an overlap");
            bases.iter().flat_map(Base::files).try_for_each(|file| self.timeline.current(file.id).map(drop))
        })
    }
}

//! Commits a new base, and lets go of the deltas and tombstones that no base needs any more.

use super::spared::Replacement;
use crate::{
    Origin, Refusal, SegmentEntry, Table, Tombstone,
    commit::{Step, require},
    tombstone::fence_of,
};
use baton_types::{
    FileId, Format, LoadId, Millis, Offset, SegmentMeta, Version,
    keyed::{ALL_BUCKETS, Base, Buckets},
    time::DAY,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

/// A deletion outranks older versions of its key for this long. Seven days are promised, and one more allows for late ticks.
const DELETIONS_KEPT: Millis = 8 * DAY;

/// The state of some buckets' keys as of `read_at`. It takes the place of their bases.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fold {
    pub read_at: Version,
    pub buckets: Buckets,
    pub rows: Vec<SegmentMeta>,
    pub deletions: Vec<SegmentMeta>,
    /// If set, it has only the [`crate::SparedChanges`] of this open replacement, and the table's own bases stay.
    #[serde(with = "baton_types::format::Since0_4_1")]
    pub spared_by: Option<LoadId>,
}

impl Tombstone {
    /// Whether the segment has rows from before it.
    pub fn is_newer_than(&self, segment: &SegmentEntry) -> bool {
        match &segment.origin {
            Origin::Stream { partition, offsets } => offsets.start < fence_of(&self.fence, *partition),
            _ => segment.as_of < self.version,
        }
    }
}

impl Table {
    pub(super) fn fold(&mut self, fold: Fold, step: &mut Step) -> Result<(), Refusal> {
        let Fold { read_at, buckets, rows, deletions, spared_by } = fold;
        require!(!buckets.is_empty() && buckets.end <= ALL_BUCKETS.end, Invalid, "there are no such buckets");
        step.admit(rows.iter().chain(&deletions))?;
        let now = self.keyed_mut().age;
        let files = |all: &[SegmentMeta]| all.iter().map(|it| it.file).collect();
        let new = Base {
            as_of: read_at,
            rows: files(&rows),
            deletions: files(&deletions),
            committed_at: step.version,
            // The job may not forget them yet, or a change that they have outranked since it read the table would show.
            forgets_before: now.saturating_sub(DELETIONS_KEPT),
            ..Base::empty(buckets.clone())
        };

        let keyed = self.keyed_mut();
        require!(keyed.revised_at <= read_at && read_at < step.version, Stale, "a replacement came in between");
        let stored = self.bases_to_fold(spared_by)?;
        let within = |wanted: Buckets| stored.iter().filter_map(move |base| base.within(&wanted));
        require!(within(buckets.clone()).all(|it| it.committed_at <= read_at), Stale, "another fold came in between");
        let bases = within(0..buckets.start).chain([new]).chain(within(buckets.end..ALL_BUCKETS.end));
        *stored = Arc::new(bases.collect());

        let origin = Origin::Compacted { rewrites: 1, shard: false };
        let segment = |file| SegmentEntry::new(file, origin.clone(), read_at);
        rows.into_iter().chain(deletions).try_for_each(|file| self.timeline.insert(segment(file)))?;
        // The bases that a rollback would return to are no longer whole.
        let restorable: Vec<_> =
            self.replacements().filter(|it| it.is_restorable() && spared_by.is_none()).map(|it| it.version).collect();
        restorable.into_iter().try_for_each(|version| self.finalise(version))?;
        self.tidy_with_key(step)
    }

    pub(crate) fn is_untidy_with_key(&self, format: Format) -> bool {
        self.has_replaced_base()
            || !self.unneeded_segments(format).is_empty()
            || self.tombstones.iter().any(|tombstone| self.is_purged(tombstone, format))
    }

    pub(crate) fn tidy_with_key(&mut self, step: &mut Step) -> Result<(), Refusal> {
        if self.has_replaced_base() {
            let replaced_at = self.final_replacement().map(|it| it.version);
            for base in Arc::make_mut(&mut self.keyed_mut().bases).iter_mut().filter(|it| Some(it.as_of) < replaced_at)
            {
                *base = Base::empty(base.buckets.clone());
            }
        }
        self.follow_replacements();
        let unneeded = self.unneeded_segments(step.format);
        for segment in &unneeded {
            if let Origin::Stream { partition, offsets } = segment.origin.clone() {
                let keyed = self.keyed_mut();
                for (_, end) in keyed.commits_in(partition, offsets) {
                    keyed.commits.remove(&(partition, end));
                }
            }
            self.retire(segment.id(), step)?;
        }
        self.tidy_loaded_objects();
        self.tombstones =
            self.tombstones.iter().filter(|tombstone| !self.is_purged(tombstone, step.format)).cloned().collect();
        Ok(())
    }

    /// The measured time since a base was committed. It lags by as much as the table's last tick does.
    pub fn age_of_base(&self, base: &Base) -> Millis {
        self.keyed
            .as_ref()
            .map_or(0, |keyed| keyed.age.saturating_sub(base.forgets_before.saturating_add(DELETIONS_KEPT)))
    }

    /// The bases as they were committed, whether or not they have been replaced.
    fn stored_bases(&self) -> impl Iterator<Item = &Base> {
        self.keyed.iter().flat_map(|keyed| keyed.bases.iter())
    }

    /// The version up to which every base has all changes.
    fn folded_to(&self) -> Version {
        self.stored_bases().map(|base| base.as_of).min().unwrap_or_default()
    }

    /// The newest replacement that cannot be undone.
    fn final_replacement(&self) -> Option<&Tombstone> {
        self.replacements().rfind(|it| !it.is_restorable()).map(Arc::as_ref)
    }

    fn has_replaced_base(&self) -> bool {
        let replaced = Version(1)..self.final_replacement().map_or_else(Version::default, |it| it.version);
        self.stored_bases().any(|base| replaced.contains(&base.as_of))
    }

    /// The replacements after which the changes from their fence on may yet have to be applied again, with those fences.
    pub(super) fn unfolded_replacements(&self, format: Format) -> impl Iterator<Item = (Replacement, &Vec<Offset>)> {
        let (folded_to, last) = (self.folded_to(), self.final_replacement());
        // No rollback returns to a replacement from before the final one.
        let is_superseded =
            move |it: &Tombstone| format >= Format::V0_4_1 && last.is_some_and(|last| it.version < last.version);
        let finished = self.replacements().filter(move |it| it.version > folded_to && !is_superseded(it));
        let open = self.open_replacements().map(|(id, load)| (Replacement::Open(*id), &load.fence));
        finished.map(|it| (Replacement::Finished(it.version), &it.fence)).chain(open)
    }

    /// The segments that no later version can read.
    fn unneeded_segments(&self, format: Format) -> Vec<Arc<SegmentEntry>> {
        let mut in_bases: BTreeSet<FileId> = self.stored_bases().flat_map(Base::files).map(|file| file.id).collect();
        let (folded_to, replacement) = (self.folded_to(), self.final_replacement());
        let mut fences = Vec::new();
        for (unfolded, fence) in self.unfolded_replacements(format) {
            let bases = self.spared_bases(unfolded);
            in_bases.extend(bases.iter().flat_map(Base::files).map(|file| file.id));
            fences.push((fence, bases.iter().map(|base| base.as_of).min().filter(|it| *it > Version::default())));
        }
        let is_needed = |segment: &SegmentEntry| {
            let has_changes_after = |version| self.delta_of(segment, None).is_some_and(|it| it.last_saved() > version);
            let is_spared = |(fence, folded_to): &(&Vec<_>, Option<Version>)| match &segment.origin {
                Origin::Stream { partition, offsets } => {
                    offsets.end > fence_of(fence, *partition) && folded_to.is_none_or(has_changes_after)
                }
                _ => false,
            };
            in_bases.contains(&segment.id())
                || self.delta_of(segment, replacement).is_some_and(|delta| delta.last_saved() > folded_to)
                || fences.iter().any(is_spared)
        };
        self.timeline.iter().filter(|segment| !is_needed(segment)).cloned().collect()
    }

    /// Whether no file has a row from before the tombstone, other than the bases that it has been applied to.
    fn is_purged(&self, tombstone: &Tombstone, format: Format) -> bool {
        // A table that is replaced often is never folded, but its bases are empty.
        let is_clear =
            |base: &Base| tombstone.version <= base.as_of || format >= Format::V0_4_1 && base.files().next().is_none();
        !tombstone.is_restorable()
            && !self.is_kept_for_views(tombstone)
            && self.stored_bases().all(is_clear)
            && !self.has_tail_before(tombstone)
            && !self.timeline.iter().any(|segment| tombstone.is_newer_than(segment))
    }

    /// Whether a tail still has a file with rows that were saved before the tombstone's fence.
    pub fn has_tail_before(&self, tombstone: &Tombstone) -> bool {
        self.partitions().any(|(partition, tail)| {
            let fenced = tail.cut..fence_of(&tombstone.fence, partition);
            tail.entries_in(&fenced).iter().any(|entry| !entry.files.is_empty())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Catalog, Draft, Op, TableOp};
    use baton_types::TableSpec;

    #[test]
    fn deletions_age_by_measured_time_whatever_the_wall_clocks_say() {
        let columns = r#"[{"name": "k", "type": "long"}, {"name": "v", "type": "long"}]"#;
        let spec = format!(r#"{{"name": "t", "key": ["k"], "version": "v", "columns": {columns}}}"#);
        let mut draft = Draft::new(&Catalog::default(), 0, 0);
        draft.add([Op::CreateTable(TableSpec::from_json(&spec).unwrap().into()), Op::StartClocks(0)]).unwrap();
        for (elapsed, wall, forgets_the_first) in [(1, -365 * DAY, false), (7 * DAY, 365 * DAY, false), (DAY, 0, true)]
        {
            let catalog = draft.catalog().clone();
            let table = catalog.table("t").unwrap();
            let tick = table.expiry.tick(table.expiry.clock.unwrap().advanced(elapsed, wall), DAY);
            let fold = Fold {
                read_at: catalog.version,
                buckets: ALL_BUCKETS,
                rows: Vec::new(),
                deletions: Vec::new(),
                spared_by: None,
            };
            draft = Draft::new(&catalog, wall, 0);
            draft.add([TableOp::Tick(tick), TableOp::Fold(fold)].map(|op| Op::Table(table.id, op))).unwrap();
            let base = draft.catalog().table("t").unwrap().bases().next().unwrap();
            assert_eq!(base.forgets_before > 0, forgets_the_first);
        }
    }
}

//! Turns one version of a table with a key into the bases and the history from which servers find its rows.

use super::{Keyed, spared::Replacement};
use crate::{Cause, Origin, SegmentEntry, Table, Tombstone, tombstone::fence_of};
use baton_types::{
    Intervals, Offset, Offsets, Partition, SegmentMeta, Version,
    keyed::{Base, Delta, Erasure, History, KeyPiece, KeyRules},
};
use std::sync::Arc;

/// A query's piece has at most about this many changes to apply, which bounds the memory and the time that it takes.
const MAX_CHANGES_OF_PIECE: u64 = 1 << 20;

impl Keyed {
    /// The checkpoints of these offsets that had rows, each with its version.
    pub(super) fn commits_in(&self, partition: Partition, offsets: Offsets) -> Vec<(Version, Offset)> {
        let later = self.commits.range((partition, offsets.start.next())..);
        let within = later.take_while(|(checkpoint, _)| **checkpoint <= (partition, offsets.end));
        within.map(|((_, end), version)| (*version, *end)).collect()
    }
}

impl Table {
    /// The replacements that some file or base is still older than, or that can be undone. Oldest first.
    pub(super) fn replacements(&self) -> impl DoubleEndedIterator<Item = &Arc<Tombstone>> {
        self.tombstones.iter().filter(|it| matches!(it.cause, Cause::Restorable { .. } | Cause::Replaced))
    }

    pub(super) fn replaced_at(&self) -> Version {
        self.replacements().next_back().map_or_else(Version::default, |replacement| replacement.version)
    }

    /// The bases that queries and folds start from. There are none unless the table has a key.
    pub fn bases(&self) -> impl Iterator<Item = Base> {
        let replaced_at = self.replaced_at();
        let spared = self.spared_bases(Replacement::Finished(replaced_at));
        let unless_replaced = move |base: &Base| match base.as_of < replaced_at {
            true => spared.iter().filter_map(|it| it.within(&base.buckets)).collect(),
            false => vec![base.clone()],
        };
        self.keyed.iter().flat_map(|keyed| keyed.bases.iter()).flat_map(unless_replaced)
    }

    /// `None` unless the table has a key.
    pub fn history(&self) -> Option<History> {
        self.history_after(self.replacements().next_back().map(Arc::as_ref))
    }

    pub(super) fn history_after(&self, replacement: Option<&Tombstone>) -> Option<History> {
        let keyed = self.keyed.as_ref()?;
        let mut deltas: Vec<_> = self.timeline.iter().filter_map(|it| self.delta_of(it, replacement)).collect();
        for (partition, tail) in self.partitions() {
            for entry in &tail.entries {
                let delta = |file| stream_delta(keyed, file, partition, &entry.offsets, replacement);
                let held = |delta| Delta { ingesters: tail.leader.into_iter().chain(tail.follower).collect(), ..delta };
                deltas.extend(entry.files.iter().filter_map(delta).map(held));
            }
        }
        let erasures = self.tombstones.iter().filter(|it| matches!(it.cause, Cause::Deleted | Cause::Expired));
        let erasures =
            erasures.map(|it| Erasure { version: it.version, interval: it.interval, filter: it.filter.clone() });
        let rules = KeyRules {
            key: self.spec.key.clone(),
            version: self.spec.version.clone(),
            deleted: self.spec.deleted_filter.clone(),
            secret: keyed.secret,
        };
        let Keyed { changed_at, revised_at, .. } = *keyed;
        Some(History {
            table: self.id,
            rules,
            changed_at,
            revised_at,
            deltas,
            erasures: erasures.collect(),
            addresses: Default::default(),
        })
    }

    /// The changes in a segment that a replacement has left. `None` if there are none, as in the file of a base.
    pub(super) fn delta_of(&self, segment: &SegmentEntry, replacement: Option<&Tombstone>) -> Option<Delta> {
        match &segment.origin {
            Origin::Stream { partition, offsets } => {
                stream_delta(self.keyed.as_ref()?, &segment.file, *partition, offsets, replacement)
            }
            Origin::Load if replacement.is_none_or(|it| it.version <= segment.as_of) => Some(Delta {
                file: segment.file.file,
                rows: segment.rows(),
                partition: None,
                from: Offset(0),
                commits: vec![(segment.as_of, Offset(1))],
                ingesters: Vec::new(),
            }),
            _ => None,
        }
    }

    /// The pieces that together have each winner in `intervals` once.
    pub(crate) fn plan_keys(&self, history: &History, intervals: &Intervals) -> Vec<KeyPiece> {
        let bases = self.bases().filter(|base| !intervals.is_empty() && history.files_for(base).next().is_some());
        let parts = bases.flat_map(|base| base.divided(history.changes_after(&base).div_ceil(MAX_CHANGES_OF_PIECE)));
        parts
            .map(|base| KeyPiece { base, intervals: intervals.clone(), share: KeyPiece::WHOLE, is_refresh: false })
            .collect()
    }

    /// The segments with a base's rows.
    pub fn segments_of<'a>(&'a self, base: &Base) -> impl Iterator<Item = &'a Arc<SegmentEntry>> {
        base.rows.iter().filter_map(|file| self.timeline.get(file.id))
    }

    /// About how many rows a base has.
    pub fn rows_of_base(&self, base: &Base) -> u64 {
        base.share_of_files(self.segments_of(base).map(|segment| segment.rows()).sum())
    }

    /// About how many deleted keys a base remembers.
    pub fn deletions_of_base(&self, base: &Base) -> u64 {
        base.share_of_files(base.deletions.iter().filter_map(|file| Some(self.timeline.get(file.id)?.rows())).sum())
    }
}

fn stream_delta(
    keyed: &Keyed,
    file: &SegmentMeta,
    partition: Partition,
    offsets: &Offsets,
    replacement: Option<&Tombstone>,
) -> Option<Delta> {
    let from = replacement.map_or(Offset(0), |it| fence_of(&it.fence, partition)).max(offsets.start);
    let commits = keyed.commits_in(partition, from..offsets.end);
    (!commits.is_empty()).then(|| Delta {
        file: file.file,
        rows: file.rows(),
        partition: Some(partition),
        from,
        commits,
        ingesters: Vec::new(),
    })
}

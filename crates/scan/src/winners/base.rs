//! Looks keys up in a base's files, where they are. So a table's keys need not fit in memory.

use super::{OpenFiles, Place, changes::Change, rank::Rank, section_of};
use crate::{RowMask, error::Result};
use baton_segment::{KeyPart, Section, SortedKeys};
use baton_types::{
    TIME,
    keyed::{Base, KeyRules, deletions},
};

/// The rows of one of the base's files that are of its buckets.
pub(super) fn own_rows(base: &Base, rules: &KeyRules, section: &Section) -> Result<RowMask> {
    let mut rows = RowMask::of_range(0..section.rows());
    if base.shares_files() {
        section.hash_keys(&rules.key, &rows.list(), |row, hash| {
            if !base.buckets.contains(&hash.bucket()) {
                rows.flip(row);
            }
        })?;
    }
    Ok(rows)
}

pub(super) struct BaseKeys<'a> {
    base: &'a Base,
    /// With each row's rank.
    rows: Vec<SortedKeys<'a, 4>>,
    /// With each deletion's rank and time.
    deletions: Vec<SortedKeys<'a, 7>>,
}

impl<'a> BaseKeys<'a> {
    pub fn open(base: &'a Base, rules: &KeyRules, open: &'a OpenFiles) -> Result<Self> {
        let (version, id) = (rules.version.as_deref().unwrap_or_default(), deletions::layout().sort_by);
        let rows =
            base.rows.iter().map(|file| SortedKeys::new(section_of(open, file), &rules.key, Rank::columns(version)));
        let mut columns = [TIME; 7];
        columns[..6].copy_from_slice(&Rank::columns_of_deletion());
        let deletions = base.deletions.iter().map(|file| SortedKeys::new(section_of(open, file), &id, columns));
        Ok(Self { base, rows: rows.collect::<Result<_, _>>()?, deletions: deletions.collect::<Result<_, _>>()? })
    }

    /// The rank and the place that the base has for the key of a change. The files of its rows must be the first of the replay's.
    pub fn find<'k>(
        &mut self,
        change: &Change,
        key: impl Iterator<Item = KeyPart<'k>> + Clone,
    ) -> Option<(Rank, Place)> {
        let deletion = self.deletion(change);
        for (file, keys) in (0..).zip(&mut self.rows) {
            if let Some((row, rank)) = keys.find(key.clone()) {
                return Some((Rank::of(rank).with_beside(deletion.unwrap_or_default()), Place { file, row }));
            }
        }
        Some((deletion?, Place::NONE))
    }

    fn deletion(&mut self, change: &Change) -> Option<Rank> {
        let parts = [change.id.high, change.id.low].map(|half| KeyPart::Number(half as i64));
        let (_, [rank @ .., time]) = self.deletions.iter_mut().find_map(|ids| ids.find(parts.into_iter()))?;
        let is_forgotten = time < self.base.forgets_before && change.saved > self.base.committed_at;
        (!is_forgotten).then_some(Rank::of_deletion(rank))
    }

    /// Fails if any bytes that have been read have rotted.
    pub fn check_reads(&self) -> Result<()> {
        self.rows.iter().try_for_each(SortedKeys::check_reads)?;
        Ok(self.deletions.iter().try_for_each(SortedKeys::check_reads)?)
    }
}

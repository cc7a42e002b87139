//! Reads the changes of a base's keys from their files, and puts them in the order of their saving.

use super::{Place, rank::Rank};
use crate::{Input, RowMask, error::Result, select::matching_rows};
use baton_segment::{BLOCK, KeyBatch, KeyHash, KeyPart, Section, Segment};
use baton_types::{
    Column, ColumnType, OFFSET, Value, Version,
    dedupe::{EventId, IdKey},
    keyed::{BUCKET, Base, Buckets, Delta, KeyRules, POSITION, WITHOUT_VALUE},
    scan::{Expr, Filter},
};
use hashbrown::{HashTable, hash_table::Entry};
use siphasher::sip128::{Hash128, Hasher128, SipHasher13};
use std::{
    hash::Hasher,
    ops::{Bound, Range, RangeInclusive},
    sync::Arc,
};

/// What a change does to its key, if it wins.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Effect {
    Sets,
    Deletes,
    /// It has no version of its own, and so takes that of the change that it follows.
    DeletesNewest,
}

pub(super) struct Change {
    pub saved: Version,
    /// Its partition's number plus 1, or 0 for a load.
    source: u32,
    offset: u64,
    position: i64,
    pub place: Place,
    pub id: EventId,
    pub rank: Rank,
    pub effect: Effect,
    /// Its key's rank and place in the base, if those were asked for and the base has the key.
    pub in_base: Option<(Rank, Place)>,
}

impl Change {
    /// Of the changes that agree in this, only that with the highest [precedence](Self::precedence) can decide what a version shows.
    fn rivalry(&self) -> (EventId, Version, bool) {
        (self.id, self.saved, self.effect == Effect::DeletesNewest || self.rank.is_rounded)
    }

    fn precedence(&self) -> (Option<(i64, u32)>, u64, i64) {
        ((self.effect != Effect::DeletesNewest).then_some(self.rank.exact_version()), self.offset, self.position)
    }
}

/// A file is read in steps whose keys have about this many bytes, going by the step before.
const KEY_BYTES_AT_ONCE: usize = 16 << 20;
const ROWS_AT_ONCE: RangeInclusive<usize> = 64..=64 << 10;

/// The changes of some files. Their keys are not kept, and nor are those changes that a neighbour outranks.
#[derive(Default)]
pub(super) struct Changes {
    all: Vec<Change>,
    /// Where each bucket's changes are, once they are sorted.
    buckets: Vec<Range<usize>>,
}

impl Changes {
    /// Adds those of a file's changes that are of the base's keys, and newer than the base. `in_base` is given each with its key.
    pub fn read(
        &mut self,
        (base, rules): (&Base, &KeyRules),
        (delta, file): (&Delta, u32),
        segment: &Segment,
        mut in_base: impl FnMut(&Change, &KeyBatch, usize) -> Option<(Rank, Place)>,
    ) -> Result<()> {
        let (section, all_rows) = (&segment.sections()[0], rows_in_buckets(segment, &base.buckets)?);
        let mut deleted = RowMask::default();
        if let Some(filter) = rules.deleted.as_ref().filter(|_| !all_rows.is_empty()) {
            let only = Some(Arc::new(all_rows.iter().copied().collect()));
            deleted = matching_rows(&Input { only, ..Input::whole(segment.clone(), 0) }, filter)?.into_iter().collect();
        }
        in_steps(section, rules, &all_rows, |rows, keys| {
            let (offsets, positions) = (section.read_numbers(OFFSET, rows)?, section.read_numbers(POSITION, rows)?);
            let ranks = rules
                .version
                .as_ref()
                .map(|name| Rank::read(section, name, rows, delta.partition.is_none()))
                .transpose()?;
            let (all, mut rivals) = (&mut self.all, HashTable::<usize>::with_capacity(rows.len()));
            for (i, &row) in rows.iter().enumerate() {
                let (offset, position) = (offsets[i] as u64, positions[i]);
                let (saved, _) = delta.commits[delta.commits.partition_point(|(_, end)| end.0 <= offset)];
                if offset < delta.from.0 || saved <= base.as_of {
                    continue;
                }
                let change = Change {
                    saved,
                    source: delta.partition.map_or(0, |partition| partition.0 + 1),
                    offset,
                    position,
                    place: Place { file, row },
                    id: id_of(rules.secret, keys.get(i)),
                    rank: ranks.as_ref().map_or_else(Rank::default, |ranks| ranks[i]),
                    effect: match position {
                        WITHOUT_VALUE => Effect::DeletesNewest,
                        _ if deleted.contains(row) => Effect::Deletes,
                        _ => Effect::Sets,
                    },
                    in_base: None,
                };
                let hash = |it: &Change| it.id.low.wrapping_add(it.saved.0.wrapping_mul(it.id.high | 1));
                match rivals.entry(hash(&change), |at| all[*at].rivalry() == change.rivalry(), |at| hash(&all[*at])) {
                    Entry::Occupied(entry) => {
                        let rival = &mut all[*entry.get()];
                        if change.precedence() >= rival.precedence() {
                            *rival = Change { in_base: rival.in_base, ..change };
                        }
                    }
                    Entry::Vacant(entry) => {
                        entry.insert(all.len());
                        all.push(Change { in_base: in_base(&change, keys, i), ..change });
                    }
                }
            }
            Ok(())
        })
    }

    pub fn sort(&mut self) {
        self.all.sort_by_key(|change| bucket_of(change.id));
        for bucket in self.all.chunk_by_mut(|a, b| bucket_of(a.id) == bucket_of(b.id)) {
            // Only a load's rows can tie, and every history has a load's files in the same order.
            // Its versions with nanoseconds go last, since a rounded one would replace them.
            bucket.sort_by_key(|it| (it.saved, it.source, it.source == 0 && it.rank.nanos > 0, it.offset, it.position));
            let start = self.buckets.last().map_or(0, |last| last.end);
            self.buckets.push(start..start + bucket.len());
        }
    }

    /// The changes of these versions, once they are sorted. Those of each key are in the order of their saving.
    pub fn saved_in(&self, versions: Range<Version>) -> impl DoubleEndedIterator<Item = &Change> {
        self.buckets.iter().map(|bucket| &self.all[bucket.clone()]).flat_map(move |bucket| {
            let first_from = |version| bucket.partition_point(|change| change.saved < version);
            &bucket[first_from(versions.start)..first_from(versions.end)]
        })
    }
}

/// Visits `rows`, which must ascend, some at a time, each time with their keys.
pub(super) fn in_steps(
    section: &Section,
    rules: &KeyRules,
    mut rows: &[u32],
    mut visit: impl FnMut(&[u32], &KeyBatch) -> Result<()>,
) -> Result<()> {
    let mut count = BLOCK;
    while let Some(step) = rows.split_off(..count.min(rows.len())).filter(|step| !step.is_empty()) {
        let keys = KeyBatch::read(section, &rules.key, step)?;
        visit(step, &keys)?;
        count = (KEY_BYTES_AT_ONCE * step.len() / keys.heap_bytes()).clamp(*ROWS_AT_ONCE.start(), *ROWS_AT_ONCE.end());
    }
    Ok(())
}

/// The rows of a file of changes, or of deletions, that are in these buckets.
pub(super) fn rows_in_buckets(segment: &Segment, buckets: &Buckets) -> Result<Vec<u32>> {
    let bucket = Expr::Column(Column { name: BUCKET.into(), kind: ColumnType::Long });
    let [start, end] = [buckets.start, buckets.end].map(|edge| Value::Long(edge.into()));
    let filter = Filter::Range(bucket, Bound::Included(start), Bound::Excluded(end));
    matching_rows(&Input::whole(segment.clone(), 0), &filter)
}

/// The low bits of [`EventId::high`] that are its key's bucket.
const BUCKET_BITS: u64 = baton_types::keyed::ALL_BUCKETS.end as u64 - 1;

/// What stands for a key: its bucket, and 116 bits of a keyed hash. Deletions are stored by it, so it must never change.
#[inline]
pub(super) fn id_of<'a>(secret: IdKey, key: impl Iterator<Item = KeyPart<'a>>) -> EventId {
    let (mut hasher, mut public) = (SipHasher13::new_with_keys(secret.0, secret.1), KeyHash::default());
    for part in key {
        public = public.with(part);
        match part {
            KeyPart::Number(number) => hasher.write(&number.to_le_bytes()),
            KeyPart::Text(text) => {
                hasher.write(&(text.len() as u64).to_le_bytes());
                hasher.write(text);
            }
        }
    }
    let Hash128 { h1: low, h2: high } = hasher.finish128();
    EventId { high: high & !BUCKET_BITS | u64::from(public.bucket()), low }
}

pub(super) fn bucket_of(id: EventId) -> u16 {
    (id.high & BUCKET_BITS) as u16
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_release_gives_a_key_the_same_id_and_bucket() {
        let id = id_of(IdKey(1, 2), [KeyPart::Number(-7), KeyPart::Text(b"de")].into_iter());
        assert_eq!((id.high, id.low, bucket_of(id)), (11933622718429039730, 2146974070085321787, 3186));
    }
}

//! Reads the changes of a base's keys from their files, and puts them in the order of their saving.

use super::Place;
use crate::{Input, RowMask, error::Result, select::matching_rows};
use baton_segment::{KeyBatch, KeyHash, KeyPart, Segment};
use baton_types::{
    Column, ColumnType, OFFSET, Value, Version,
    dedupe::{EventId, IdKey},
    keyed::{BUCKET, Base, Buckets, Delta, KeyRules, POSITION, WITHOUT_VALUE},
    scan::{Expr, Filter},
};
use siphasher::sip128::{Hash128, Hasher128, SipHasher13};
use std::{
    hash::Hasher,
    ops::{Bound, Range},
    sync::Arc,
};

/// What a change does to its key, if it wins.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Effect {
    Sets,
    Deletes,
    /// It has no version of its own, and so wins whenever the key has been seen.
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
    pub version: i64,
    pub effect: Effect,
    /// Where its key is, among those that were read from its file.
    key: u32,
}

/// The changes of some files that have consecutive positions.
#[derive(Default)]
pub(super) struct Changes {
    all: Vec<Change>,
    /// Where each bucket's changes are, once they are sorted.
    buckets: Vec<Range<usize>>,
    first_file: u32,
    /// By file.
    keys: Vec<KeyBatch>,
}

impl Changes {
    /// Adds those of a file's changes that are of the base's keys, and newer than the base.
    pub fn read(&mut self, base: &Base, rules: &KeyRules, delta: &Delta, file: u32, segment: &Segment) -> Result<()> {
        let (section, rows) = (&segment.sections()[0], rows_in_buckets(segment, &base.buckets)?);
        let keys = KeyBatch::read(section, &rules.key, &rows)?;
        let (offsets, positions) = (section.read_numbers(OFFSET, &rows)?, section.read_numbers(POSITION, &rows)?);
        let versions = rules.version.as_ref().map(|name| section.read_numbers(name, &rows)).transpose()?;
        let mut deleted = RowMask::default();
        if let Some(filter) = rules.deleted.as_ref().filter(|_| !rows.is_empty()) {
            let only = Some(Arc::new(rows.iter().copied().collect()));
            deleted = matching_rows(&Input { only, ..Input::whole(segment.clone(), 0) }, filter)?.into_iter().collect();
        }
        self.all.reserve(rows.len());
        for (i, &row) in rows.iter().enumerate() {
            let (offset, position) = (offsets[i] as u64, positions[i]);
            let (saved, _) = delta.commits[delta.commits.partition_point(|(_, end)| end.0 <= offset)];
            if offset < delta.from.0 || saved <= base.as_of {
                continue;
            }
            self.all.push(Change {
                saved,
                source: delta.partition.map_or(0, |partition| partition.0 + 1),
                offset,
                position,
                place: Place { file, row },
                id: id_of(rules.secret, keys.get(i)),
                version: versions.as_ref().map_or(0, |versions| versions[i]),
                effect: match position {
                    WITHOUT_VALUE => Effect::DeletesNewest,
                    _ if deleted.contains(row) => Effect::Deletes,
                    _ => Effect::Sets,
                },
                key: i as u32,
            });
        }
        self.first_file = file - self.keys.len() as u32;
        self.keys.push(keys);
        Ok(())
    }

    pub fn sort(&mut self) {
        self.all.sort_by_key(|change| bucket_of(change.id));
        for bucket in self.all.chunk_by_mut(|a, b| bucket_of(a.id) == bucket_of(b.id)) {
            // Only a load's rows can tie, and every history has a load's files in the same order.
            bucket.sort_by_key(|it| (it.saved, it.source, it.offset, it.position));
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

    #[inline]
    pub fn key_of(&self, change: &Change) -> impl Iterator<Item = KeyPart<'_>> + Clone {
        self.keys[(change.place.file - self.first_file) as usize].get(change.key as usize)
    }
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

//! Chunks: the groups that one run has in one partition. A chunk is the same in memory, on disk and on the wire.
//!
//! It has a zero, then each key's [`KeyColumn`], the groups' totals if there are aggregates, and a
//! checksum. In [`ChunkForm::Joined`], and without keys, it is an encoded partial with [joined keys](super::joined), which never
//! starts with a zero. Several of a chunk's groups may have the same keys.

use super::{PARTITION_BITS, PARTITIONS, joined};
use crate::{
    codec::{Malformed, Reader, Writer},
    fingerprint::{Fingerprinter, add_entries, half},
    fold::tables::CodeHashes,
    key_hash::{combine, hash_each},
    partial::{Groups, dictionary::look_up, keys::Keys},
    select::batch::values_of_keys,
    vector::Vector,
};
use baton_segment::{Column, vectorized};
use baton_types::scan::{Aggregate, ChunkForm, Expr, FingerprintedKeys};
use std::{hint::select_unpredictable, ops::Range};

/// Listing a repeated string once may save only this much for each group. A broker judges the size of a result by its runs.
const MAX_SAVED_BYTES: usize = 40;

/// One key of each of a run's groups.
pub(crate) enum RunKey<'a> {
    Words(Vector),
    Strings(Strings<'a>, Vec<u32>),
}

/// What the numbers of a [`RunKey::Strings`] stand for.
pub(crate) enum Strings<'a> {
    /// They are a column's codes less the least. So many `groups` have one, in this run and others, which decides whether to
    /// make `tables` for the column.
    Codes { column: &'a Column, tables: &'a CodeHashes, groups: usize },
    /// They are positions in this vector.
    Listed(&'a Vector),
}

/// A value for each of some groups. If there are `ids`, they say which of the `values` each group has.
pub(crate) struct KeyColumn {
    pub values: Vector,
    pub ids: Option<Vec<u32>>,
}

impl KeyColumn {
    pub fn plain(values: Vector) -> Self {
        Self { values, ids: None }
    }

    fn of_words(words: Vec<i64>) -> Self {
        Self::plain(Vector { words, ..Vector::default() })
    }

    pub fn len(&self) -> usize {
        self.ids.as_ref().map_or(self.values.len(), Vec::len)
    }

    pub fn as_run_key(&self) -> RunKey<'_> {
        RunKey::listed(&self.values, self.ids.clone().unwrap_or_else(|| (0..self.len() as u32).collect()))
    }
}

impl Strings<'_> {
    fn spell(&self, numbers: &[u32]) -> Vector {
        let mut strings = Vector::default();
        match *self {
            Self::Codes { column, .. } => {
                let least = column.min();
                values_of_keys(column, numbers.iter().map(move |&it| least + i64::from(it)), &mut strings);
            }
            Self::Listed(values) => values.gather(numbers, &mut strings),
        }
        strings
    }
}

impl<'a> RunKey<'a> {
    /// The key of groups that have the `values` at some `positions`.
    pub fn listed(values: &'a Vector, positions: Vec<u32>) -> Self {
        match values.is_text {
            true => Self::Strings(Strings::Listed(values), positions),
            false => Self::Words(values.take(positions.into_iter())),
        }
    }

    fn values(&self) -> Vector {
        match self {
            Self::Words(words) => words.clone(),
            Self::Strings(strings, numbers) => strings.spell(numbers),
        }
    }

    fn hashes(&self) -> Vec<u32> {
        let among = |known: &[u32], numbers: &[u32]| {
            let mut hashes = vec![0; numbers.len()];
            look_up(known, numbers, &mut hashes);
            hashes
        };
        match self {
            Self::Words(words) => hash_each(words),
            Self::Strings(Strings::Codes { column, tables, groups }, numbers)
                if let Some(known) = tables.for_partitions(column, *groups) =>
            {
                among(&known, numbers)
            }
            Self::Strings(Strings::Listed(all), numbers) if all.len() <= numbers.len() => {
                among(&hash_each(all), numbers)
            }
            Self::Strings(..) => hash_each(&self.values()),
        }
    }

    /// Adds it to each group's fingerprint.
    fn add_to(&self, fingerprints: &mut [u128], by: Fingerprinter) {
        match self {
            Self::Strings(Strings::Codes { column, tables, groups }, numbers)
                if let Some(known) = tables.fingerprints_for(column, by, *groups) =>
            {
                add_entries(&known, numbers, fingerprints);
            }
            _ => by.for_each(&self.values(), |group, fingerprint| fingerprints[group] ^= fingerprint),
        }
    }

    /// The key of the groups in the order of their partitions. If its strings `may_repeat`, each partition gets a range of
    /// values to which its ids point.
    fn sorted(&self, order @ Order { groups, ranges, .. }: &Order, may_repeat: bool) -> KeyColumn {
        match self {
            Self::Words(values) if values.nulls.is_empty() => KeyColumn::of_words(order.sort(&values.words, |it| it)),
            Self::Words(words) => KeyColumn::plain(words.take(groups.iter().copied())),
            Self::Strings(strings, numbers) => {
                let mut sorted = order.sort(numbers, |it| it);
                if !may_repeat {
                    return KeyColumn::plain(strings.spell(&sorted));
                }
                let values = strings.spell(&replace_by_ids(&mut sorted, ranges));
                let all_bytes = || sorted.iter().map(|&id| values.text(id as usize).len()).sum::<usize>();
                if values.longest() > MAX_SAVED_BYTES
                    && all_bytes() > values.bytes.len() + MAX_SAVED_BYTES * sorted.len()
                {
                    return KeyColumn::plain(Strings::Listed(&values).spell(&sorted));
                }
                KeyColumn { values, ids: Some(sorted) }
            }
        }
    }
}

/// Lists the `numbers` without most repeats within each range, and replaces each by its position in that list.
fn replace_by_ids(numbers: &mut [u32], ranges: &[Range<usize>]) -> Vec<u32> {
    const PLACES: usize = 1 << 11;
    let (mut recent, mut listed, mut count) = ([(u32::MAX, 0); PLACES], vec![0; numbers.len()], 0);
    for range in ranges {
        let first = count;
        for number in &mut numbers[range.clone()] {
            let (known, id) = &mut recent[*number as usize % PLACES];
            let is_new = (*known != *number) | (*id < first);
            listed[count as usize] = *number;
            (*known, *id) = (*number, select_unpredictable(is_new, count, *id));
            count += u32::from(is_new);
            *number = *id;
        }
    }
    listed.truncate(count as usize);
    listed
}

/// A run's groups in the order of their partitions, and each partition's range among them.
struct Order {
    groups: Vec<u32>,
    ranges: [Range<usize>; PARTITIONS],
    /// Each group's position in that order.
    positions: Vec<u32>,
}

impl Order {
    fn by(partition_of: &[u8]) -> Self {
        let (mut counts, mut end) = ([0; PARTITIONS], 0);
        partition_of.iter().for_each(|&partition| counts[usize::from(partition)] += 1);
        let mut ranges = counts.map(|count| {
            end += count;
            end - count..end - count
        });
        let (mut groups, mut positions) = (vec![0; partition_of.len()], vec![0; partition_of.len()]);
        for ((group, &partition), position) in partition_of.iter().enumerate().zip(&mut positions) {
            let range = &mut ranges[usize::from(partition)];
            (groups[range.end], *position) = (group as u32, range.end as u32);
            range.end += 1;
        }
        Self { groups, ranges, positions }
    }

    /// Puts a value of each group's item in this order. Items are read in their own, so that each line of the cache is loaded once.
    fn sort<I: Copy, T: Copy + Default>(&self, items: &[I], value: impl Fn(I) -> T) -> Vec<T> {
        let mut sorted = vec![T::default(); items.len()];
        self.positions.iter().zip(items).for_each(|(&position, &item)| sorted[position as usize] = value(item));
        sorted
    }
}

/// The groups of a run, ready to be written as chunks.
pub(super) struct Chunks {
    form: ChunkForm,
    /// Its `groups` are their numbers among the totals.
    order: Order,
    keys: Vec<KeyColumn>,
}

impl Chunks {
    /// Beyond this depth, a hash has no unused bits left.
    pub const MAX_DEPTH: u32 = u32::BITS / PARTITION_BITS - 1;

    /// Sorts one or more groups, which have these `numbers` among the totals and have been partitioned `depth` times before.
    pub fn of(keys: &[RunKey], numbers: &[u32], form: ChunkForm, depth: u32) -> Self {
        let (form, mut order, keys) = match form {
            _ if keys.is_empty() => (ChunkForm::Joined, Order::by(&[0]), Vec::new()),
            ChunkForm::Joined => {
                let joined = joined::join(keys.iter().map(RunKey::values).collect());
                let order = Order::by(&joined::partitions(&joined));
                let sorted = joined.take(order.groups.iter().copied());
                (form, order, vec![KeyColumn::plain(sorted)])
            }
            ChunkForm::Columns | ChunkForm::ColumnsButLast => {
                let deciding = if form == ChunkForm::Columns { keys.len() } else { (keys.len() - 1).max(1) };
                let order = Order::by(&partitions(keys[..deciding].iter().map(RunKey::hashes), numbers.len(), depth));
                let sorted = keys.iter().map(|key| key.sorted(&order, keys.len() > 1)).collect();
                (form, order, sorted)
            }
            ChunkForm::Fingerprinted { keys: fingerprinted, but_last } => {
                let (others, fingerprints) = fingerprint(keys, fingerprinted, numbers.len());
                let last = (!but_last || others.is_empty()).then(|| fingerprints.iter().map(|&it| it as u32).collect());
                let order =
                    Order::by(&partitions(others.iter().map(|it| it.hashes()).chain(last), numbers.len(), depth));
                let halves = [0, 1].map(|nth| KeyColumn::of_words(order.sort(&fingerprints, |it| half(it, nth))));
                let sorted = others.iter().map(|key| key.sorted(&order, true)).chain(halves).collect();
                (form, order, sorted)
            }
        };
        order.groups.iter_mut().for_each(|group| *group = numbers[*group as usize]);
        Self { form, order, keys }
    }

    /// About the bytes of all chunks, if each of the `totals` takes few.
    pub fn likely_bytes(&self, totals: &Groups) -> usize {
        let for_each_group = size_of::<i64>() * self.keys.len() + size_of::<u32>() * (totals.states.len() + 1);
        self.keys.iter().map(|key| key.values.bytes.len()).sum::<usize>() + self.order.groups.len() * for_each_group
    }

    /// Appends a partition's chunk, unless it has no groups.
    pub fn write(&self, partition: usize, totals: &Groups, to: &mut Writer) {
        let (groups, start) = (self.order.ranges[partition].clone(), to.0.len());
        if groups.is_empty() {
            return;
        }
        let has_columns = self.form != ChunkForm::Joined;
        if has_columns {
            to.number(0);
        }
        for KeyColumn { values, ids } in &self.keys {
            let ids = ids.as_ref().map_or(&[][..], |all| &all[groups.clone()]);
            let last = ids.iter().fold(0, |last, &id| id.max(last)) as usize;
            let listed = ids.first().map_or(groups.clone(), |&first| first as usize..last + 1);
            values.write_range(listed.clone(), to);
            if has_columns {
                to.words(ids.iter().map(move |&id| i64::from(id) - listed.start as i64));
            }
        }
        if !has_columns || !totals.states.is_empty() {
            totals.write_totals(&self.order.groups[groups], to);
        }
        to.checksum_from(start);
    }
}

/// The keys that are not `fingerprinted`, and each group's fingerprint of those that are.
fn fingerprint<'r, 'a>(
    keys: &'r [RunKey<'a>],
    fingerprinted: FingerprintedKeys,
    groups: usize,
) -> (Vec<&'r RunKey<'a>>, Vec<u128>) {
    let (mut others, mut fingerprints) = (Vec::new(), vec![0; groups]);
    for (position, key) in keys.iter().enumerate() {
        match fingerprinted.has(position) {
            true => key.add_to(&mut fingerprints, Fingerprinter::new(fingerprinted.secret, position - others.len())),
            false => others.push(key),
        }
    }
    (others, fingerprints)
}

/// Each group's partition, from the hashes of its keys. All nodes must compute it alike, or one group would be finished in two.
fn partitions(keys: impl Iterator<Item = Vec<u32>>, groups: usize, depth: u32) -> Vec<u8> {
    let (mut hashes, shift) = (vec![0; groups], u32::BITS - (depth + 1) * PARTITION_BITS);
    for of_key in keys {
        let each = hashes.iter_mut().zip(&of_key);
        vectorized(
            #[inline(always)]
            move || each.for_each(|(all, &key)| *all = combine(*all, key)),
        );
    }
    hashes.iter().map(move |hash| (hash >> shift) as u8).collect()
}

/// Decodes a chunk into its groups' keys, and their totals if it has any.
pub(super) fn read(
    keys: &[Expr],
    aggregates: &[Aggregate],
    chunk: &[u8],
) -> Result<(Vec<KeyColumn>, Option<Groups>), Malformed> {
    let mut from = Reader::checked(chunk)?;
    let has_columns = from.0.first() == Some(&0) && !keys.is_empty();
    let columns: Vec<_> = if has_columns {
        from.number()?;
        keys.iter().map(|key| read_column(key, &mut from)).collect::<Result<_, _>>()?
    } else {
        joined::read(keys, &mut from)?.into_iter().map(KeyColumn::plain).collect()
    };
    let groups = columns.first().map_or(1, KeyColumn::len);
    Malformed::unless(groups > 0 && columns.iter().all(|column| column.len() == groups))?;
    let has_totals = !has_columns || !aggregates.is_empty();
    let totals = has_totals.then(|| Groups::read_totals(Keys::new(&[]), groups, aggregates, &mut from)).transpose()?;
    from.end().map(|()| (columns, totals))
}

fn read_column(key: &Expr, from: &mut Reader) -> Result<KeyColumn, Malformed> {
    let (values, encoded) = (Vector::read(key.kind(), from)?, from.array()?);
    if encoded.len() == 0 {
        return Ok(KeyColumn::plain(values));
    }
    let mut ids = vec![0; encoded.len()];
    encoded.copy_to(&mut ids, |to, id| *to = id as u32);
    Malformed::unless(values.is_text && (ids.iter().fold(0, |last, &id| id.max(last)) as usize) < values.len())?;
    Ok(KeyColumn { values, ids: Some(ids) })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::vector::Cell;

    /// Nodes of two releases share a group-by.
    #[test]
    fn every_release_puts_a_group_in_the_same_partition() {
        let columns = [(Cell::Null, true), (Cell::Word(7), false), (Cell::Text(b"de"), true)].map(|(cell, is_text)| {
            let mut values = Vector { is_text, ..Vector::default() };
            values.push(cell);
            KeyColumn::plain(values)
        });
        assert_eq!(partitions(columns.iter().map(|it| it.as_run_key().hashes()), 1, 0), [0x9e]);
    }
}

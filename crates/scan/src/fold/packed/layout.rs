//! Packs the keys of one input's rows into words, and gets their values back.

use crate::{
    error::Result,
    fold::{
        key::{Key, KeyScratch},
        tables::CodeHashes,
    },
    partial::dictionary::Dictionary,
    partitioned::{RunKey, Strings},
    select::{
        batch::{Batch, values_of_keys},
        bound_expr::BoundExpr,
        slots::Slots,
    },
    vector::Vector,
};
use baton_segment::{Column, vectorized};

/// With no more strings than this, many groups of a chunk share each, so that it costs about as little as a number.
const FEW_STRINGS: u64 = 512;

/// Where each key lies among a group's words. It holds for one input only.
pub(super) struct Layout<'a> {
    /// In the order of the keys, with a key's [`Source::IsNull`] after its [`Source::Wide`].
    fields: Vec<Field<'a>>,
    /// The words of one group.
    pub width: usize,
    /// If there is one word, a number that it stays below.
    pub domain: Option<usize>,
    pub has_many_strings: bool,
}

/// Some bits of one word, which hold a number up to `most`.
struct Field<'a> {
    key: usize,
    source: Source<'a>,
    most: u64,
    word: usize,
    shift: u32,
}

enum Source<'a> {
    Slots(Slots<'a>),
    /// A column of numbers whose range is too large for slots. The field is a key less the least, and 0 for null.
    Wide(&'a Column),
    IsNull,
    /// The id of a computed value in its key's dictionary.
    Ids,
}

impl Field<'_> {
    fn bits(&self) -> u32 {
        u64::BITS - self.most.leading_zeros()
    }

    #[inline(always)]
    fn write<T: Copy>(&self, items: &[T], number: impl Fn(T) -> u64, packed: &mut [u64], width: usize) {
        let (word, shift) = (self.word, self.shift);
        vectorized(
            #[inline(always)]
            || match width {
                1 => packed.iter_mut().zip(items).for_each(|(to, &it)| *to |= number(it) << shift),
                _ => packed.chunks_exact_mut(width).zip(items).for_each(|(to, &it)| to[word] |= number(it) << shift),
            },
        );
    }

    fn read(&self, packed: &[u64], width: usize) -> impl Iterator<Item = u64> {
        let (word, shift, mask) = (self.word, self.shift, u64::MAX.unbounded_shr(u64::BITS - self.bits()));
        packed.chunks_exact(width).map(move |words| words[word] >> shift & mask)
    }
}

impl<'a> Layout<'a> {
    pub fn of(keys: &[Key<'a>]) -> Self {
        let mut fields = Vec::new();
        for (key, stored) in keys.iter().map(Key::stored).enumerate() {
            let mut add = |source, most| fields.push(Field { key, source, most, word: 0, shift: 0 });
            match (stored.and_then(Slots::of), stored) {
                (Some((slots, count)), _) => add(Source::Slots(slots), count as u64 - 1),
                (None, Some(&BoundExpr::Column(column))) => {
                    add(Source::Wide(column), column.max().abs_diff(column.min()));
                    if column.has_nulls() {
                        add(Source::IsNull, 1);
                    }
                }
                _ => add(Source::Ids, u32::MAX.into()),
            }
        }
        // The widest field gets the highest bits. Groups in the order of their words then read its dictionary in order.
        let mut by_width: Vec<_> = fields.iter_mut().collect();
        by_width.sort_by_key(|field| field.most);
        let (mut word, mut used, mut domain) = (0, 0, 1_u128);
        for field in by_width {
            if used + field.bits() > u64::BITS {
                (word, used) = (word + 1, 0);
            }
            (field.word, field.shift) = (word, used);
            domain = (u128::from(field.most) + 1) << used;
            used += field.bits();
        }
        let domain = usize::try_from(domain).ok().filter(|_| word == 0);
        let has_many_strings = fields.iter().any(|field| keys[field.key].longest() > 0 && field.most > FEW_STRINGS);
        Self { fields, width: word + 1, domain, has_many_strings }
    }

    /// Replaces `packed` with the words of each row, one row after another.
    pub fn pack(
        &self,
        batch: &Batch,
        (keys, dictionaries): (&mut [Key], &mut [Dictionary]),
        (scratch, numbers): (&mut KeyScratch, &mut Vec<u32>),
        packed: &mut Vec<u64>,
    ) -> Result<()> {
        packed.clear();
        packed.resize(batch.len() * self.width, 0);
        for field in &self.fields {
            let values = &mut scratch.values;
            match field.source {
                Source::Slots(ref slots) => {
                    slots.read(batch, values, numbers);
                    field.write(numbers, u64::from, packed, self.width);
                }
                Source::Wide(column) => {
                    let least = column.min();
                    batch.keys(column, &mut values.words);
                    values.nulls.clear();
                    batch.mark_nulls(column, values);
                    let each = values.words.iter_mut().zip(&values.nulls);
                    each.for_each(|(key, &is_null)| *key = std::hint::select_unpredictable(is_null, least, *key));
                    field.write(&values.words, |key| key.wrapping_sub(least) as u64, packed, self.width);
                }
                // The field before it has just marked them.
                Source::IsNull => field.write(&values.nulls, u64::from, packed, self.width),
                Source::Ids => {
                    keys[field.key].ids(batch, (&mut dictionaries[field.key], None), scratch, numbers)?;
                    field.write(numbers, u64::from, packed, self.width);
                }
            }
        }
        Ok(())
    }

    /// The keys of the `packed` groups. They are some of the `groups` that a table had.
    pub fn unpack<'k>(
        &'k self,
        packed: &[u64],
        dictionaries: &'k [Dictionary],
        (tables, groups): (&'k CodeHashes, usize),
    ) -> Vec<RunKey<'k>> {
        let mut keys = Vec::new();
        for field in &self.fields {
            let (numbers, mut values) = (field.read(packed, self.width), Vector::default());
            let narrow = || field.read(packed, self.width).map(|number| number as u32).collect::<Vec<_>>();
            match field.source {
                Source::Slots(Slots::Keys(column)) if column.kind().is_coded() => {
                    keys.push(RunKey::Strings(Strings::Codes { column, tables, groups }, narrow()));
                }
                Source::Slots(ref slots) => {
                    slots.values(&narrow(), &mut values);
                    keys.push(RunKey::Words(values));
                }
                Source::Wide(column) => {
                    let least = column.min();
                    values_of_keys(column, numbers.map(move |number| least.wrapping_add(number as i64)), &mut values);
                    keys.push(RunKey::Words(values));
                }
                Source::IsNull => {
                    let Some(RunKey::Words(values)) = keys.last_mut() else { unreachable!("it follows its numbers") };
                    values.nulls.extend(numbers.map(|number| number == 1));
                }
                Source::Ids => keys.push(RunKey::listed(dictionaries[field.key].values(), narrow())),
            }
        }
        keys
    }
}

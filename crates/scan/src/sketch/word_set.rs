//! An exact set of numbers: bitmaps where they lie close together, as most ids do, and a hash table for the others.

use super::Sketch;
use crate::codec::{Malformed, Reader, Writer};
use baton_segment::vectorized;
use foldhash::HashSet;
use smallvec::SmallVec;
use std::ops::Range;

/// While rows are added, a bitmap may have so many words for each member so far. Most that get this dense become far denser.
const WORDS_PER_MEMBER: usize = 32;
/// The same for a set that is sent or merged, which a cache may then keep.
const KEPT_WORDS_PER_MEMBER: usize = 4;
/// Clearing, merging and sending so many words costs about as much as one member does in a partitioned scan.
const WORDS_PER_WEIGHT: usize = 128;
/// Bitmaps are made anew only once the hash table has a member for so many of their words. That bounds the cost of copying.
const COPIED_WORDS_PER_MEMBER: usize = 256;
/// A new bitmap has room for its length divided by this, at each end.
const MARGIN_SHARE: usize = 32;

/// Invariant: the bitmaps are in order and do not overlap, and none has room for one of the `others`.
#[derive(Clone, Debug, Default)]
pub(crate) struct WordSet {
    bitmaps: SmallVec<[Bitmap; 1]>,
    /// Those of all the bitmaps.
    words: usize,
    others: HashSet<i64>,
}

/// Bit `n % 64` of word `n / 64` says whether `n` is a member. It has the words from `first` on.
#[derive(Clone, Debug)]
struct Bitmap {
    first: i64,
    words: Box<[u64]>,
}

/// A [`Bitmap`] to which members are being added.
#[derive(Default)]
pub(crate) struct Bits<'a> {
    first: i64,
    words: &'a mut [u64],
}

impl Bits<'_> {
    /// Returns whether there is room for the member.
    #[inline(always)]
    pub fn set(&mut self, member: i64) -> bool {
        self.words.get_mut(((member >> 6) - self.first) as usize).map(|word| *word |= 1 << (member & 63)).is_some()
    }
}

impl Bitmap {
    #[inline(always)]
    fn bits(&mut self) -> Bits<'_> {
        Bits { first: self.first, words: &mut self.words }
    }

    fn end(&self) -> i64 {
        self.first + self.words.len() as i64
    }

    fn len(&self) -> usize {
        vectorized(
            #[inline(always)]
            || self.words.iter().map(|word| word.count_ones() as usize).sum(),
        )
    }

    fn members(&self) -> impl Iterator<Item = i64> {
        let nonzero = |word: u64| Some(word).filter(|word| *word != 0);
        (self.first..).zip(&self.words).flat_map(move |(place, &word)| {
            let rests = std::iter::successors(nonzero(word), move |rest| nonzero(rest & (rest - 1)));
            rests.map(move |rest| place << 6 | i64::from(rest.trailing_zeros()))
        })
    }
}

/// Sets the member's bit, and returns true, if one of the bitmaps has room for it.
#[inline(always)]
fn set_bit(bitmaps: &mut [Bitmap], member: i64) -> bool {
    let bitmap = match bitmaps {
        [] => return false,
        [only] => only,
        several => &mut several[several.partition_point(|it| it.first <= member >> 6).saturating_sub(1)],
    };
    bitmap.bits().set(member)
}

impl WordSet {
    pub fn len(&self) -> usize {
        self.others.len() + self.bitmaps.iter().map(Bitmap::len).sum::<usize>()
    }

    /// How many members it counts for, in the limit at which a scan is partitioned.
    pub fn weight(&self) -> usize {
        self.others.len() + self.words.div_ceil(WORDS_PER_WEIGHT)
    }

    pub fn largest_bitmap(&mut self) -> Bits<'_> {
        self.bitmaps.iter_mut().max_by_key(|bitmap| bitmap.words.len()).map(Bitmap::bits).unwrap_or_default()
    }

    /// Adds the member and returns true, unless that might allocate.
    #[inline(always)]
    pub fn add_quickly(&mut self, member: i64) -> bool {
        set_bit(&mut self.bitmaps, member)
    }

    pub fn add(&mut self, member: i64) {
        if !self.add_quickly(member) && self.others.insert(member) && self.others.len() == self.others.capacity() {
            self.move_others_to_a_bitmap(WORDS_PER_MEMBER);
        }
    }

    /// Does nothing unless they are enough, and lie close enough together or to the bitmaps between them.
    fn move_others_to_a_bitmap(&mut self, words_per_member: usize) {
        let count = self.others.len();
        // Each further bitmap slows down the search for the right one.
        if count < (self.words / COPIED_WORDS_PER_MEMBER).max(self.bitmaps.len().pow(2)) {
            return;
        }
        let (least, greatest) = self.others.iter().fold((i64::MAX, i64::MIN), |(a, b), &it| (a.min(it), b.max(it)));
        let needed = least >> 6..(greatest >> 6) + 1;
        let (met, whole) = self.meeting(&needed);
        let length = (whole.end - whole.start) as usize;
        if length - self.words_in(met) <= count * words_per_member {
            let margin = (length.max(self.words) / MARGIN_SHARE).min(count * words_per_member / 2) as i64;
            self.make_room((needed.start - margin).max(i64::MIN >> 6)..(needed.end + margin).min((i64::MAX >> 6) + 1));
            std::mem::take(&mut self.others).into_iter().for_each(|member| assert!(self.add_quickly(member)));
        }
    }

    /// The bitmaps that have or adjoin any of these words, and the words of them all.
    fn meeting(&self, words: &Range<i64>) -> (Range<usize>, Range<i64>) {
        let met = self.bitmaps.partition_point(|it| it.end() < words.start)
            ..self.bitmaps.partition_point(|it| it.first <= words.end);
        let widen = |whole: Range<i64>, it: &Bitmap| whole.start.min(it.first)..whole.end.max(it.end());
        (met.clone(), self.bitmaps[met].iter().fold(words.clone(), widen))
    }

    fn words_in(&self, bitmaps: Range<usize>) -> usize {
        self.bitmaps[bitmaps].iter().map(|it| it.words.len()).sum()
    }

    /// Returns these words, which are then in one bitmap. The caller must move those of the `others` that belong there.
    fn make_room(&mut self, words: Range<i64>) -> &mut [u64] {
        let (met, whole) = self.meeting(&words);
        let (place, length) = (met.start, (whole.end - whole.start) as usize);
        if met.len() != 1 || self.words_in(met.clone()) != length {
            self.words += length - self.words_in(met.clone());
            let mut united = Bitmap { first: whole.start, words: vec![0; length].into() };
            for part in self.bitmaps.drain(met) {
                united.words[(part.first - whole.start) as usize..][..part.words.len()].copy_from_slice(&part.words);
            }
            self.bitmaps.insert(place, united);
        }
        &mut self.bitmaps[place].words[(words.start - whole.start) as usize..(words.end - whole.start) as usize]
    }
}

impl Sketch for WordSet {
    /// The outcome, and its size, do not depend on the order of a hash table.
    fn merge(&mut self, Self { bitmaps, others, .. }: &Self) {
        let words_before = self.words;
        let is_short = |bitmap: &&Bitmap| bitmap.words.len() * 64 < words_before / COPIED_WORDS_PER_MEMBER;
        for theirs in bitmaps.iter().filter(|it| !is_short(it)) {
            let mine = self.make_room(theirs.first..theirs.end());
            mine.iter_mut().zip(&theirs.words).for_each(|(mine, theirs)| *mine |= theirs);
        }
        if self.words > words_before {
            self.others = std::mem::take(&mut self.others).into_iter().filter(|&it| !self.add_quickly(it)).collect();
        }
        let rest = bitmaps.iter().filter(is_short).flat_map(Bitmap::members).chain(others.iter().copied());
        let room_before = self.others.capacity();
        for member in rest {
            // Even for a member that it has, `insert` may enlarge the table.
            if !self.add_quickly(member) && !self.others.contains(&member) {
                self.others.insert(member);
            }
        }
        if self.others.capacity() > room_before {
            self.move_others_to_a_bitmap(KEPT_WORDS_PER_MEMBER);
        }
    }

    fn heap_bytes(&self) -> usize {
        // A hash table has a byte beside each member, and keeps an eighth of its slots free.
        (self.words + self.others.capacity() * 4 / 3) * size_of::<u64>() + size_of_val(&self.bitmaps[..])
    }

    fn write(&self, to: &mut Writer) {
        let is_dense = |bitmap: &&Bitmap| bitmap.words.len() <= bitmap.len() * KEPT_WORDS_PER_MEMBER;
        let (dense, sparse): (Vec<_>, Vec<_>) = self.bitmaps.iter().partition(is_dense);
        to.words(dense.iter().map(|bitmap| bitmap.first));
        for Bitmap { words, .. } in dense {
            to.number(size_of_val(&**words) as u64);
            to.0.extend(words.iter().flat_map(|word| word.to_le_bytes()));
        }
        let others: Vec<_> = sparse.into_iter().flat_map(Bitmap::members).chain(self.others.iter().copied()).collect();
        to.words(others.iter().copied());
    }

    fn read(from: &mut Reader) -> Result<Self, Malformed> {
        let mut set = Self::default();
        for first in from.words()? {
            let words: Box<[u64]> = from.bytes()?.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
            let free = set.bitmaps.last().map_or(i64::MIN >> 6, Bitmap::end)..=(i64::MAX >> 6) + 1 - words.len() as i64;
            Malformed::unless(free.contains(&first) && !words.is_empty())?;
            set.words += words.len();
            set.bitmaps.push(Bitmap { first, words });
        }
        let others = from.words()?;
        set.others.reserve(others.len());
        set.others.extend(others.into_iter().filter(|&member| !set_bit(&mut set.bitmaps, member)));
        Ok(set)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use std::collections::BTreeSet;

    fn members(set: &WordSet) -> BTreeSet<i64> {
        set.bitmaps.iter().flat_map(Bitmap::members).chain(set.others.iter().copied()).collect()
    }

    #[test]
    fn merged_and_decoded_sets_have_each_member_once() {
        for seed in 0..300 {
            let mut draw = StdRng::seed_from_u64(seed);
            let (mut total, mut expected) = (WordSet::default(), BTreeSet::new());
            for _ in 0..draw.random_range(1..6) {
                let mut part = WordSet::default();
                for _ in 0..draw.random_range(1..4) {
                    let start = [0, -500, 40_000, 7 << 40, i64::MIN, i64::MAX - 300][draw.random_range(0..6)];
                    let (width, counts_up) = (1_i64 << draw.random_range(1..24), draw.random_bool(0.3));
                    for nth in 0..1 << draw.random_range(0..12) {
                        let member = start.wrapping_add(if counts_up { 3 * nth } else { draw.random_range(0..width) });
                        part.add(member);
                        expected.insert(member);
                    }
                }
                if draw.random() {
                    let mut to = Writer::default();
                    part.write(&mut to);
                    part = WordSet::read(&mut Reader(&to.0)).unwrap();
                }
                total.merge(&part);
            }
            assert_eq!((total.len(), members(&total)), (expected.len(), expected), "seed {seed}");
        }
    }

    #[test]
    fn ids_that_count_up_take_bits_and_scattered_ones_take_no_bitmap() {
        let (mut dense, mut scattered) = (WordSet::default(), WordSet::default());
        for nth in 0..1_000_000_i64 {
            dense.add(7_000_000_000 + nth);
            scattered.add((nth % 10_000).wrapping_mul(0x1e37_79b9_7f4a_7c15));
        }
        assert!(dense.heap_bytes() < 150_000 && dense.bitmaps.len() == 1);
        assert_eq!((scattered.len(), scattered.words), (10_000, 0));
    }
}

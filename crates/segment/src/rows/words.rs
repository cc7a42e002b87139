//! The distinct values of a coded column, numbered from 1 as they arrive.

use crate::{format::word, write::sort::radix_sort};
use arrow_array::{Array, Int32Array, StringArray};
use std::{
    hash::{BuildHasher, Hasher},
    ops::Range,
};

/// A table of this many slots takes 512 KiB.
const SMALL_TABLE_SLOTS: usize = 1 << 16;

/// The first 32 bytes of a value, padded with zeros. Most values are hashed and compared by it alone, with no branch
/// on their length.
#[derive(Clone, Copy, Default)]
pub struct Head([u64; 4]);

impl Head {
    pub const BYTES: usize = 32;

    /// The head of the value that is the first `len` of `bytes`. This is faster if `bytes` goes on after the value.
    #[inline(always)]
    pub fn of(bytes: &[u8], len: usize) -> Self {
        let len = len.min(Self::BYTES);
        let padded;
        let bytes = match bytes.first_chunk::<{ Self::BYTES }>() {
            Some(bytes) => bytes,
            None => {
                padded = Self::padded(bytes);
                &padded
            }
        };
        static MASKS: [[u8; Head::BYTES]; 2] = [[0xff; Head::BYTES], [0; Head::BYTES]];
        let mask = &MASKS.as_flattened()[Self::BYTES - len..][..Self::BYTES];
        let part = |at| word(bytes, at) & word(mask, at);
        Self([part(0), part(8), part(16), part(24)])
    }

    #[cold]
    fn padded(bytes: &[u8]) -> [u8; Self::BYTES] {
        let mut padded = [0; Self::BYTES];
        padded[..bytes.len()].copy_from_slice(bytes);
        padded
    }

    /// Comparing the arrays would go through memory, and wait there for each of their words.
    #[inline(always)]
    pub fn equals(self, Self([e, f, g, h]): Self) -> bool {
        let Self([a, b, c, d]) = self;
        (a ^ e) | (b ^ f) | (c ^ g) | (d ^ h) == 0
    }

    /// Numbers that order as the bytes do.
    #[inline(always)]
    pub(super) fn ordered(self) -> [u64; 4] {
        let Self([a, b, c, d]) = self;
        [a.swap_bytes(), b.swap_bytes(), c.swap_bytes(), d.swap_bytes()]
    }
}

#[inline(always)]
fn with_head(buffer: &[u8], range: Range<usize>) -> (Head, &[u8]) {
    (Head::of(&buffer[range.start..], range.len()), &buffer[range])
}

/// How many bytes all the values start with.
pub(super) fn shared_prefix<'a>(values: impl Iterator<Item = &'a [u8]>) -> usize {
    let shared = values.reduce(|shared, value| match shared.is_empty() || value.starts_with(shared) {
        true => shared,
        false => &shared[..shared.iter().zip(value).take_while(|(a, b)| a == b).count()],
    });
    shared.map_or(0, <[u8]>::len)
}

/// An entry of the hash table. It is empty if `code` is 0.
#[derive(Clone, Copy, Default)]
struct Slot {
    hash: u32,
    code: u32,
}

/// The dictionary of a column that is being gathered. It has its own hash table, so that the cache misses of many
/// lookups can overlap: see [`Self::intern_all`].
#[derive(Clone)]
pub struct Words {
    /// The values, and then at least [`Head::BYTES`] zeros.
    bytes: Vec<u8>,
    /// Where each code's value ends, from code 0.
    ends: Vec<usize>,
    /// Probed linearly. Invariant: a power of two of them, at most half in use.
    slots: Vec<Slot>,
    hasher: foldhash::fast::RandomState,
    /// The last dictionary that values came from, and the code of each of its entries. It is 0 for those not yet used.
    last_dictionary: Option<(StringArray, Vec<u32>)>,
}

impl Default for Words {
    fn default() -> Self {
        Self {
            bytes: vec![0; Head::BYTES],
            ends: vec![0],
            slots: vec![Slot::default(); 64],
            hasher: Default::default(),
            last_dictionary: None,
        }
    }
}

impl Words {
    pub fn len(&self) -> usize {
        self.ends.len() - 1
    }

    pub fn value_bytes(&self) -> usize {
        self.ends[self.len()]
    }

    pub fn memory(&self) -> usize {
        self.value_bytes() + self.len() * (size_of::<usize>() + 4 * size_of::<Slot>())
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.bytes.resize(Head::BYTES, 0);
        self.ends.truncate(1);
        self.slots.fill(Slot::default());
        self.last_dictionary = None;
    }

    #[inline]
    pub fn reserve(&mut self, more: usize) {
        let wanted = 2 * (self.len() + more);
        if wanted > self.slots.len() {
            // A small table grows fourfold, which saves two thirds of the rehashing and takes little memory.
            let slots = wanted.next_power_of_two().max((4 * self.slots.len()).min(SMALL_TABLE_SLOTS));
            self.grow_to(slots);
        }
    }

    #[cold]
    fn grow_to(&mut self, slots: usize) {
        let (mut old, mut used) = (std::mem::replace(&mut self.slots, vec![Slot::default(); slots]), 0);
        // Which slots are in use is unpredictable, so they are moved to the front without a branch.
        for at in 0..old.len() {
            old[used] = old[at];
            used += usize::from(old[used].code != 0);
        }
        old[..used].iter().for_each(|&slot| self.place(slot));
    }

    #[inline]
    fn place(&mut self, slot: Slot) {
        let (last, mut at) = (self.slots.len() - 1, slot.hash as usize);
        while self.slots[at & last].code != 0 {
            at += 1;
        }
        self.slots[at & last] = slot;
    }

    #[inline]
    pub fn get(&self, code: u32) -> &[u8] {
        &self.bytes[self.place_of(code)]
    }

    #[inline(always)]
    fn hash(&self, Head([a, b, c, d]): Head, value: &[u8]) -> u32 {
        if value.len() > Head::BYTES {
            return self.hasher.hash_one(value) as u32;
        }
        let mut hasher = self.hasher.build_hasher();
        hasher.write_u128(u128::from(b) << u64::BITS | u128::from(a));
        hasher.write_u128(u128::from(d) << u64::BITS | u128::from(c));
        hasher.finish() as u32
    }

    /// The code of `buffer[range]`. It is faster if the buffer goes on after the value.
    #[inline(always)]
    pub fn intern(&mut self, buffer: &[u8], range: Range<usize>) -> u32 {
        let (head, value) = with_head(buffer, range);
        self.find_or_add(self.hash(head, value), head, value)
    }

    /// Appends the code of `buffer[range(i)]` for each `i` below `count`, or 0 where there is no range.
    #[inline]
    pub fn intern_all(
        &mut self,
        buffer: &[u8],
        count: usize,
        range: impl Fn(usize) -> Option<Range<usize>>,
        to: &mut Vec<u32>,
    ) {
        const GROUP: usize = 64;
        /// A smaller table stays in the processor's cache, so its look-ups gain nothing from being made together.
        const CACHED_VALUES: usize = 1_024;
        if self.len() <= CACHED_VALUES && count <= CACHED_VALUES {
            return to.extend((0..count).map(
                #[inline(always)]
                |i| match range(i) {
                    Some(range) => self.intern(buffer, range),
                    None => 0,
                },
            ));
        }
        for first in (0..count).step_by(GROUP) {
            let (group, mut hashes) = (first..count.min(first + GROUP), [0; GROUP]);
            let value = |i| range(i).map(|range| with_head(buffer, range));
            for i in group.clone() {
                hashes[i % GROUP] = value(i).map_or(0, |(head, value)| self.hash(head, value));
            }
            if self.len() > CACHED_VALUES {
                // Touch what the look-ups will need. These loads do not wait for each other, as the look-ups' would.
                for hash in &hashes[..group.len()] {
                    let code = self.slots[*hash as usize & (self.slots.len() - 1)].code;
                    crate::prefetch(&self.bytes, self.ends[code as usize].saturating_sub(8));
                }
            }
            for i in group {
                to.push(value(i).map_or(0, |(head, value)| self.find_or_add(hashes[i % GROUP], head, value)));
            }
        }
    }

    /// Appends the code of each of the entries that `keys` name, or 0 for a null. An entry is looked up only the first
    /// time, for as long as batches share their dictionary, as those of one column chunk of a Parquet file do.
    pub fn intern_entries(&mut self, dictionary: &StringArray, keys: &Int32Array, to: &mut Vec<u32>) {
        let known = self.last_dictionary.take().filter(|(last, _)| last.to_data().ptr_eq(&dictionary.to_data()));
        let mut codes = known.map_or_else(|| vec![0; dictionary.len()], |(_, codes)| codes);
        let entries = || keys.iter().map(|key| key.map(|key| key as usize));
        let new: Vec<_> = entries().flatten().filter(|entry| codes[*entry] == 0).collect();
        let (starts, mut found) = (dictionary.value_offsets(), Vec::with_capacity(new.len()));
        let range =
            |i: usize| dictionary.is_valid(new[i]).then(|| starts[new[i]] as usize..starts[new[i] + 1] as usize);
        self.intern_all(dictionary.value_data(), new.len(), range, &mut found);
        new.into_iter().zip(found).for_each(|(entry, code)| codes[entry] = code);
        to.extend(entries().map(|entry| entry.map_or(0, |entry| codes[entry])));
        self.last_dictionary = Some((dictionary.clone(), codes));
    }

    #[inline(always)]
    fn find_or_add(&mut self, hash: u32, head: Head, value: &[u8]) -> u32 {
        let mut at = hash as usize;
        loop {
            let slot = self.slots[at & (self.slots.len() - 1)];
            if slot.code == 0 {
                return self.add(hash, head, value);
            }
            if slot.hash == hash {
                let (start, end) = (self.ends[slot.code as usize - 1], self.ends[slot.code as usize]);
                if end - start == value.len()
                    && head.equals(Head::of(&self.bytes[start..], value.len()))
                    && (value.len() <= Head::BYTES || self.bytes[start..end] == *value)
                {
                    return slot.code;
                }
            }
            at += 1;
        }
    }

    #[inline(always)]
    fn add(&mut self, hash: u32, head: Head, value: &[u8]) -> u32 {
        self.reserve(1);
        let start = self.value_bytes();
        self.bytes.truncate(start);
        // A copy of a fixed size needs no call.
        if value.len() <= Head::BYTES {
            let Head([a, b, c, d]) = head;
            self.bytes
                .extend_from_slice([a.to_le_bytes(), b.to_le_bytes(), c.to_le_bytes(), d.to_le_bytes()].as_flattened());
        } else {
            self.bytes.extend_from_slice(value);
        }
        self.ends.push(start + value.len());
        self.bytes.extend_from_slice(&[0; Head::BYTES]);
        let code = self.len() as u32;
        self.place(Slot { hash, code });
        code
    }

    /// The values, end to end.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }

    #[inline]
    pub fn place_of(&self, code: u32) -> Range<usize> {
        self.ends[code as usize - 1]..self.ends[code as usize]
    }

    /// The codes, in the order of their values.
    pub fn sorted(&self) -> Vec<u32> {
        /// Values that still tie after so many rounds are compared, which bounds the work on hostile ones.
        const ROUNDS: u32 = 8;
        let mut codes: Vec<_> = (1..self.ends.len() as u32).collect();
        self.sort(&mut codes, ROUNDS);
        codes
    }

    /// Sorts by the first few bytes that differ, with the code below them in one number, and then settles the ties.
    fn sort(&self, codes: &mut [u32], rounds: u32) {
        const FEW: usize = 8;
        if codes.len() <= FEW || rounds == 0 {
            return codes.sort_unstable_by_key(|&code| self.get(code));
        }
        let (shared, code_bits) = (shared_prefix(codes.iter().map(|&code| self.get(code))), self.len().ilog2() + 1);
        let key = |&code: &u32| {
            let Range { start, end } = self.place_of(code);
            let [first, ..] = Head::of(&self.bytes[start + shared..], end - start - shared).ordered();
            first >> code_bits << code_bits | u64::from(code)
        };
        let mut keys: Vec<_> = codes.iter().map(key).collect();
        radix_sort(&mut keys, code_bits..u64::BITS);
        codes.iter_mut().zip(&keys).for_each(|(code, key)| *code = (key & ((1 << code_bits) - 1)) as u32);
        let mut rest = codes;
        for ties in keys.chunk_by(|a, b| a >> code_bits == b >> code_bits) {
            let ties = rest.split_off_mut(..ties.len()).expect("there is a code for each key");
            if ties.len() > 1 {
                self.sort(ties, rounds - 1);
            }
        }
    }
}

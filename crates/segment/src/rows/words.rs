//! The distinct values of a coded column, numbered from 1 as they arrive.

use hashbrown::HashTable;
use std::{hash::BuildHasher, ops::Range};

/// The first 32 bytes of a value, padded with zeros. Most values are hashed and compared by it alone, with no branch
/// on their length.
#[derive(Clone, Copy, Default)]
pub struct Head([u128; 2]);

impl Head {
    pub const BYTES: usize = 32;

    /// Of the `len` bytes at the start of `bytes`. Faster if `bytes` goes on after them.
    #[inline(always)]
    pub fn of(bytes: &[u8], len: usize) -> Self {
        static MASKS: [[u8; Head::BYTES]; 2] = [[0xff; Head::BYTES], [0; Head::BYTES]];
        let len = len.min(Self::BYTES);
        let bytes = bytes.first_chunk().copied().unwrap_or_else(|| Self::pad(bytes));
        let half = |bytes: &[u8], i: usize| u128::from_le_bytes(bytes.as_chunks().0[i]);
        let mask = &MASKS.as_flattened()[Self::BYTES - len..][..Self::BYTES];
        Self([half(&bytes, 0) & half(mask, 0), half(&bytes, 1) & half(mask, 1)])
    }

    #[cold]
    fn pad(short: &[u8]) -> [u8; Self::BYTES] {
        let mut padded = [0; Self::BYTES];
        padded[..short.len()].copy_from_slice(short);
        padded
    }

    #[inline(always)]
    pub fn equals(self, other: Self) -> bool {
        (self.0[0] ^ other.0[0]) | (self.0[1] ^ other.0[1]) == 0
    }
}

#[derive(Clone, Copy)]
struct Slot {
    start: usize,
    len: u32,
    code: u32,
}

#[derive(Clone)]
pub struct Words {
    /// The values, and then [`Head::BYTES`] zeros.
    bytes: Vec<u8>,
    /// Where each code's value ends, from code 0.
    ends: Vec<usize>,
    slots: HashTable<Slot>,
    hasher: foldhash::fast::RandomState,
}

impl Default for Words {
    fn default() -> Self {
        Self { bytes: vec![0; Head::BYTES], ends: vec![0], slots: HashTable::new(), hasher: Default::default() }
    }
}

#[inline(always)]
fn hash(hasher: &impl BuildHasher, head: Head, value: &[u8]) -> u64 {
    if value.len() > Head::BYTES { hasher.hash_one(value) } else { hasher.hash_one((head.0[0], head.0[1])) }
}

impl Words {
    pub fn len(&self) -> usize {
        self.ends.len() - 1
    }

    pub fn memory(&self) -> usize {
        self.ends[self.len()] + self.len() * (size_of::<usize>() + 2 * size_of::<Slot>())
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.bytes.resize(Head::BYTES, 0);
        self.ends.truncate(1);
        self.slots.clear();
    }

    pub fn reserve(&mut self, more: usize) {
        let Self { bytes, slots, hasher, .. } = self;
        slots.reserve(more, |slot| slot.hash(hasher, bytes));
    }

    #[inline]
    pub fn get(&self, code: u32) -> &[u8] {
        &self.bytes[self.ends[code as usize - 1]..self.ends[code as usize]]
    }

    /// The code of `buffer[range]`.
    #[inline(always)]
    pub fn intern(&mut self, buffer: &[u8], range: Range<usize>) -> u32 {
        let (head, value) = (Head::of(&buffer[range.start..], range.len()), &buffer[range]);
        let same = |slot: &Slot| {
            let stored = &self.bytes[slot.start..];
            (slot.len as usize == value.len()) & head.equals(Head::of(stored, value.len()))
                && (value.len() <= Head::BYTES || stored.starts_with(value))
        };
        let hash = hash(&self.hasher, head, value);
        match self.slots.find(hash, same) {
            Some(slot) => slot.code,
            None => self.add(hash, head, value),
        }
    }

    #[inline(never)]
    fn add(&mut self, hash: u64, head: Head, value: &[u8]) -> u32 {
        let Self { bytes, ends, slots, hasher } = self;
        let slot = Slot { start: bytes.len() - Head::BYTES, len: value.len() as u32, code: ends.len() as u32 };
        bytes.truncate(slot.start);
        if value.len() <= Head::BYTES {
            bytes.extend_from_slice(head.0.map(u128::to_le_bytes).as_flattened());
            bytes.truncate(slot.start + value.len());
        } else {
            bytes.extend_from_slice(value);
        }
        ends.push(bytes.len());
        bytes.extend_from_slice(&[0; Head::BYTES]);
        slots.insert_unique(hash, slot, |slot| slot.hash(hasher, bytes));
        slot.code
    }

    /// The codes, in the order of their values.
    pub fn sorted(&self) -> Vec<u32> {
        let codes = 1..self.ends.len() as u32;
        let shared = codes.clone().map(|code| self.get(code)).reduce(|shared, value| match value.starts_with(shared) {
            true => shared,
            false => &shared[..shared.iter().zip(value).take_while(|(a, b)| a == b).count()],
        });
        let shared = shared.map_or(0, <[u8]>::len);
        // Sort by the first twelve bytes that can differ, with the code below them, and then settle the ties.
        let key = |code: u32| {
            let (start, end) = (self.ends[code as usize - 1] + shared, self.ends[code as usize]);
            Head::of(&self.bytes[start..], (end - start).min(12)).0[0].swap_bytes() | u128::from(code)
        };
        let mut keys: Vec<_> = codes.map(key).collect();
        keys.sort_unstable();
        for ties in keys.chunk_by_mut(|a, b| a >> 32 == b >> 32).filter(|ties| ties.len() > 1) {
            ties.sort_unstable_by_key(|&key| self.get(key as u32));
        }
        keys.iter().map(|&key| key as u32).collect()
    }
}

impl Slot {
    fn hash(&self, hasher: &impl BuildHasher, bytes: &[u8]) -> u64 {
        let (rest, len) = (&bytes[self.start..], self.len as usize);
        hash(hasher, Head::of(rest, len), &rest[..len])
    }
}

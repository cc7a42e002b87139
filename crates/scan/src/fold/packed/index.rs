//! Finds the groups of packed keys, without a branch that depends on a row.

use baton_segment::{BLOCK, gather_entries, prefetch, vectorized};
use std::hint::select_unpredictable;

/// A cache starts with this many entries.
const MIN_ENTRIES: usize = 1 << 13;
/// How many rows ahead an entry is prefetched.
const AHEAD: usize = 24;

/// The packed keys of a table's groups, and a way to find them again.
pub(super) enum Index {
    Cache(Cache),
    /// A group's number is its key, which is one word below `domain`. A bit for each says whether any row has it.
    Dense {
        domain: usize,
        bits: Vec<u64>,
        groups: usize,
    },
}

/// A key has one place here, where it replaces any other. So frequent and recent keys are found, and the others start a
/// further group.
pub(super) struct Cache {
    width: usize,
    max_entries: usize,
    /// An entry is a key's words, followed by its group's number plus 1.
    entries: Vec<u64>,
    /// The words of every group.
    keys: Vec<u64>,
}

impl Index {
    pub fn cache(width: usize, max_bytes: usize) -> Self {
        let max_entries = (max_bytes / size_of::<u64>() / (width + 1)).max(1);
        Self::Cache(Cache { width, max_entries, entries: Vec::new(), keys: Vec::new() })
    }

    pub fn dense(domain: usize) -> Self {
        Self::Dense { domain, bits: Vec::new(), groups: 0 }
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Cache(cache) => cache.keys.len() / cache.width,
            Self::Dense { groups, .. } => *groups,
        }
    }

    /// A number that all groups' numbers are below.
    pub fn numbers(&self) -> usize {
        if let Self::Dense { domain, .. } = self { *domain } else { self.len() }
    }

    /// With what [`Self::take`] will return.
    pub fn heap_bytes(&self) -> usize {
        let words = match self {
            Self::Cache(cache) => cache.entries.len() + cache.keys.capacity(),
            Self::Dense { bits, groups, .. } => bits.len() + groups,
        };
        words * size_of::<u64>() + self.len() * size_of::<u32>()
    }

    /// Writes the group's number for each of up to [`BLOCK`] `packed` keys, which it may overwrite.
    pub fn find_or_add(&mut self, packed: &mut [u64], found: &mut [u32]) {
        let places = &mut [0; BLOCK][..found.len()];
        let runs = match packed.len() / found.len().max(1) {
            1 => drop_repeats::<1>(packed, places),
            2 => drop_repeats::<2>(packed, places),
            _ => None,
        };
        let Some(runs) = runs else { return self.find_or_add_each(packed, found) };
        let of_runs = &mut [0; BLOCK][..runs];
        self.find_or_add_each(&packed[..packed.len() / found.len() * runs], of_runs);
        gather_entries(of_runs, 0, places, found);
    }

    fn find_or_add_each(&mut self, packed: &[u64], found: &mut [u32]) {
        vectorized(
            #[inline(always)]
            move || match self {
                Self::Cache(cache) => match cache.width {
                    1 => cache.find_or_add(1, packed, found),
                    2 => cache.find_or_add(2, packed, found),
                    width => cache.find_or_add(width, packed, found),
                },
                Self::Dense { domain, bits, groups } => {
                    bits.resize(domain.div_ceil(64), 0);
                    *groups += set_bits(bits, packed);
                    found.iter_mut().zip(packed).for_each(|(found, &key)| *found = key as u32);
                }
            },
        );
    }

    /// Empties the index, and returns the words and the number of each group.
    pub fn take(&mut self) -> (Vec<u64>, Vec<u32>) {
        let count = self.len();
        match self {
            Self::Cache(cache) => {
                cache.entries.clear();
                (std::mem::take(&mut cache.keys), (0..count as u32).collect())
            }
            Self::Dense { bits, groups, .. } => {
                *groups = 0;
                let mut keys = Vec::with_capacity(count);
                for (mut word, first) in bits.drain(..).zip((0..).step_by(64)) {
                    while word != 0 {
                        keys.push(first + u64::from(word.trailing_zeros()));
                        word &= word - 1;
                    }
                }
                let numbers = keys.iter().map(|&key| key as u32).collect();
                (keys, numbers)
            }
        }
    }
}

impl Cache {
    /// `width` is the cache's own. The loops are compiled for it where the caller gives a constant.
    #[inline(always)]
    fn find_or_add(&mut self, width: usize, packed: &[u64], found: &mut [u32]) {
        let mut groups = (self.keys.len() / width) as u64;
        if self.entries.len() / (width + 1) < self.max_entries.min(groups as usize + 1) {
            self.grow();
        }
        self.keys.resize(self.keys.len() + packed.len(), 0);
        let (entries, keys) = (&mut self.entries[..], &mut self.keys[..]);
        let (count, mut starts) = (entries.len() / (width + 1), [0_u32; BLOCK + AHEAD]);
        for (start, key) in starts.iter_mut().zip(packed.chunks_exact(width)) {
            *start = (place_of(key, count) * (width + 1)) as u32;
        }
        for row in 0..found.len().min(BLOCK) {
            prefetch(entries, starts[row + AHEAD] as usize);
            let (key, start) = (&packed[row * width..(row + 1) * width], starts[row] as usize);
            let (held, number) = entries[start..start + width + 1].split_at_mut(width);
            let is_new = (number[0] == 0) | ((0..width).fold(0, |all, word| all | held[word] ^ key[word]) != 0);
            held.copy_from_slice(key);
            groups += u64::from(is_new);
            number[0] = select_unpredictable(is_new, groups, number[0]);
            found[row] = number[0] as u32 - 1;
        }
        // In the loop above, each load would have to wait for the addresses of these stores.
        for (key, &group) in packed.chunks_exact(width).zip(&*found) {
            keys[group as usize * width..(group as usize + 1) * width].copy_from_slice(key);
        }
        self.keys.truncate(groups as usize * width);
    }

    #[cold]
    fn grow(&mut self) {
        let width = self.width;
        let count = (8 * self.keys.len() / width).max(MIN_ENTRIES).min(self.max_entries);
        self.entries = vec![0; count * (width + 1)];
        for (key, number) in self.keys.chunks_exact(width).zip(1..) {
            let entry = &mut self.entries[place_of(key, count) * (width + 1)..][..=width];
            entry[..width].copy_from_slice(key);
            entry[width] = number;
        }
    }
}

/// If most keys equal the one before, as in the events of one visit, keeps only the first of each run, at the start of `packed`.
/// Returns how many runs there are, and gives each row the `places` of its own.
fn drop_repeats<const WIDTH: usize>(packed: &mut [u64], places: &mut [u32]) -> Option<usize> {
    const SAMPLE: usize = 32;
    let keys = packed.as_chunks_mut::<WIDTH>().0;
    if keys.windows(2).take(SAMPLE).filter(|pair| pair[0] == pair[1]).count() <= SAMPLE / 2 {
        return None;
    }
    let (mut last, mut before) = (0, keys[0]);
    for (row, place) in places.iter_mut().enumerate() {
        let key = keys[row];
        last += usize::from(std::mem::replace(&mut before, key) != key);
        (keys[last], *place) = (key, last as u32);
    }
    Some(last + 1)
}

/// A key's place among so many entries. The hash needs no secret, since keys that collide cost no more than new ones.
#[inline(always)]
fn place_of(key: &[u64], entries: usize) -> usize {
    let mix = |hash: u64, &word: &u64| (hash.rotate_left(32) ^ word ^ word >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (((key.iter().fold(0, mix) >> 32) * u64::from(entries as u32)) >> 32) as usize
}

/// Returns how many of the bits were not set before.
#[inline(always)]
fn set_bits(bits: &mut [u64], keys: &[u64]) -> usize {
    let mut new = 0;
    for &key in keys {
        let (word, bit) = (&mut bits[key as usize / 64], 1 << (key % 64));
        new += usize::from(*word & bit == 0);
        *word |= bit;
    }
    new
}

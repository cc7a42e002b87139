//! Dense ids for pairs of ids.

use super::{AHEAD, CACHED, Slots, UNKNOWN, look_up, spread};
use crate::codec::{Malformed, Reader, Writer};
use baton_segment::{BLOCK, prefetch};
use foldhash::fast::RandomState;
use std::hash::BuildHasher;

/// Distinct pairs of ids. A pair's id is its position.
#[derive(Clone, Debug, Default)]
pub(crate) struct Pairs {
    pairs: Vec<[u32; 2]>,
    index: PairIndex,
    /// How many rows have been interned, not counting merges.
    rows: usize,
}

#[derive(Clone, Debug, Default)]
enum PairIndex {
    #[default]
    Unbuilt,
    /// A dense array, which has each pair's id, or [`UNKNOWN`], at `left << shift | right`.
    Grid {
        cells: Vec<u32>,
        shift: u32,
    },
    Sparse(SparsePairs),
}

/// For pairs that are too spread out for a grid. One key often decides the other, as a city does its country. So the
/// first pair of each id on the side that has more of them is found directly, and only further pairs are hashed.
#[derive(Clone, Debug)]
struct SparsePairs {
    /// 0 for the left, 1 for the right.
    side: usize,
    /// For each id of that side, the other half of its first pair and that pair's id, or [`UNKNOWN`] twice.
    firsts: Vec<[u32; 2]>,
    others: Slots,
    seed: RandomState,
}

impl SparsePairs {
    fn of(pairs: &[[u32; 2]], counts: [usize; 2]) -> Self {
        let side = usize::from(counts[1] > counts[0]);
        let (firsts, others) = (vec![[UNKNOWN; 2]; counts[side]], Slots::default());
        let mut index = Self { side, firsts, others, seed: RandomState::default() };
        for (&pair, id) in pairs.iter().zip(0..) {
            let first = &mut index.firsts[pair[side] as usize];
            if first[1] == UNKNOWN {
                *first = [pair[1 - side], id];
            } else {
                index.others.reserve(1);
                index.others.find_or_add_as(id, hash_pair(&index.seed, pair), |_| false);
            }
        }
        index
    }

    /// Replaces each of `left`, at most a block of them, with the id of its pair, which is added to `pairs` if it is
    /// new.
    fn find_or_add(&mut self, pairs: &mut Vec<[u32; 2]>, left: &mut [u32], right: &[u32]) {
        let Self { side, firsts, others, seed } = self;
        if firsts.len() > CACHED {
            (if *side == 0 { &*left } else { right }).iter().for_each(|&id| prefetch(firsts, id as usize));
        }
        let (mut missed, mut misses) = ([0u16; BLOCK], 0);
        for (row, (left, &right)) in left.iter_mut().zip(right).enumerate() {
            let (own, other) = if *side == 0 { (*left, right) } else { (right, *left) };
            let first = &mut firsts[own as usize];
            if first[1] == UNKNOWN {
                *first = [other, pairs.len() as u32];
                pairs.push([*left, right]);
            }
            // Without a branch, which would often be mispredicted.
            *left = std::hint::select_unpredictable(first[0] == other, first[1], *left);
            missed[misses % BLOCK] = row as u16;
            misses += usize::from(first[0] != other);
        }
        for rows in missed[..misses].chunks(AHEAD) {
            let pair = |left: &[u32], row: u16| [left[usize::from(row)], right[usize::from(row)]];
            let hashes = others.prepare(0..rows.len(), |nth| hash_pair(seed, pair(left, rows[nth])));
            if pairs.len() > CACHED {
                hashes.iter().for_each(|&hash| prefetch(pairs, others.likely(hash)));
            }
            for (&row, hash) in rows.iter().zip(hashes) {
                let pair = pair(left, row);
                let id = others.find_or_add_as(pairs.len() as u32, hash, |id| pairs[id] == pair);
                if id as usize == pairs.len() {
                    pairs.push(pair);
                }
                left[usize::from(row)] = id;
            }
        }
    }
}

#[inline]
fn hash_pair(seed: &RandomState, [left, right]: [u32; 2]) -> u32 {
    spread(seed.hash_one(u64::from(left) << 32 | u64::from(right)))
}

impl Pairs {
    /// A grid may always have this many cells, and more as the next three constants allow.
    const FREE_CELLS: usize = 1 << 14;
    /// With this many cells for each pair, a grid takes as much memory as a hashed index.
    const CELLS_PER_PAIR: usize = 8;
    /// Clearing this many cells costs less than a grid saves on one row.
    const CELLS_PER_ROW: usize = 16;
    const MAX_CELLS_FOR_ROWS: usize = 1 << 24;

    pub fn as_slice(&self) -> &[[u32; 2]] {
        &self.pairs
    }

    pub fn heap_bytes(&self) -> usize {
        self.pairs.capacity() * 8 + self.index_bytes()
    }

    pub fn index_bytes(&self) -> usize {
        match &self.index {
            PairIndex::Unbuilt => 0,
            PairIndex::Grid { cells, .. } => cells.capacity() * 4,
            PairIndex::Sparse(index) => (index.firsts.capacity() + index.others.slots.capacity()) * 8,
        }
    }

    /// Replaces each of `left` with the id of its pair with `right`. `counts` must exceed every left and right id that
    /// has ever been given.
    pub fn intern(&mut self, left: &mut [u32], right: &[u32], counts: [usize; 2]) {
        self.rows += left.len();
        self.find_or_add(left, right, counts);
    }

    fn find_or_add(&mut self, left: &mut [u32], right: &[u32], counts: [usize; 2]) {
        self.choose_index(counts);
        let pairs = &mut self.pairs;
        match &mut self.index {
            PairIndex::Unbuilt => unreachable!("just chosen"),
            PairIndex::Grid { cells, shift } => {
                for (left, right) in left.chunks_mut(BLOCK / 4).zip(right.chunks(BLOCK / 4)) {
                    let (places, shift) = (&mut [0; BLOCK / 4][..left.len()], *shift);
                    places
                        .iter_mut()
                        .zip(&*left)
                        .zip(right)
                        .for_each(|((to, left), right)| *to = left << shift | right);
                    if look_up(cells, places, left) {
                        continue;
                    }
                    for ((id, &place), &right) in
                        left.iter_mut().zip(&*places).zip(right).filter(|it| *it.0.0 == UNKNOWN)
                    {
                        let cell = &mut cells[place as usize];
                        if *cell == UNKNOWN {
                            *cell = pairs.len() as u32;
                            pairs.push([place >> shift, right]);
                        }
                        *id = *cell;
                    }
                }
            }
            PairIndex::Sparse(index) => {
                for (left, right) in left.chunks_mut(BLOCK).zip(right.chunks(BLOCK)) {
                    index.find_or_add(pairs, left, right);
                }
            }
        }
    }

    /// Chooses between a grid and a hashed index. A grid is chosen once its size is affordable, and kept until it is
    /// twice that size. Its positions always fit 32 bits.
    fn choose_index(&mut self, counts @ [lefts, rights]: [usize; 2]) {
        let needed_shift = rights.next_power_of_two().trailing_zeros();
        let size = lefts << needed_shift;
        let for_rows = (self.rows.min(self.pairs.len() * 2) * Self::CELLS_PER_ROW).min(Self::MAX_CELLS_FOR_ROWS);
        let affordable = Self::FREE_CELLS + for_rows.max(self.pairs.len() * Self::CELLS_PER_PAIR).min(1 << 30);
        match &mut self.index {
            PairIndex::Grid { cells, shift } if *shift == needed_shift && size <= 2 * affordable => {
                cells.resize(size, UNKNOWN)
            }
            PairIndex::Sparse(index) if size > affordable && 2 * counts[index.side] >= counts[1 - index.side] => {
                index.firsts.resize(counts[index.side], [UNKNOWN; 2]);
            }
            _ if size <= affordable => {
                let mut cells = Vec::with_capacity(size + size / 2);
                cells.resize(size, UNKNOWN);
                for (&[left, right], id) in self.pairs.iter().zip(0..) {
                    cells[(left as usize) << needed_shift | right as usize] = id;
                }
                self.index = PairIndex::Grid { cells, shift: needed_shift };
            }
            _ => self.index = PairIndex::Sparse(SparsePairs::of(&self.pairs, counts)),
        }
    }

    /// Adds the other's pairs, whose halves have the ids `lefts` and `rights` here. Returns the ids that they get.
    pub fn merge(&mut self, other: &Self, lefts: &[u32], rights: &[u32], counts: [usize; 2]) -> Vec<u32> {
        const BATCH: usize = BLOCK;
        let mut ids: Vec<_> = other.pairs.iter().map(|pair| lefts[pair[0] as usize]).collect();
        let mut right = Vec::new();
        for (ids, pairs) in ids.chunks_mut(BATCH).zip(other.pairs.chunks(BATCH)) {
            right.clear();
            right.extend(pairs.iter().map(|pair| rights[pair[1] as usize]));
            self.find_or_add(ids, &right, counts);
        }
        ids
    }

    pub fn lean(&self) -> Self {
        Self { pairs: self.pairs.clone(), ..Self::default() }
    }

    pub fn write(&self, to: &mut Writer) {
        (0..2).for_each(|half| to.words(self.pairs.iter().map(|pair| pair[half].into())));
    }

    pub fn read(counts: [usize; 2], from: &mut Reader) -> Result<Self, Malformed> {
        let (left, right) = (from.array()?, from.array()?);
        let mut pairs = vec![[0; 2]; left.len()];
        let mut sound = left.len() == right.len();
        for (half, ids) in [left, right].into_iter().enumerate() {
            ids.copy_to(&mut pairs, |pair, id| {
                sound &= (id as u64) < counts[half] as u64;
                pair[half] = id as u32;
            });
        }
        Malformed::unless(sound)?;
        Ok(Self { pairs, ..Self::default() })
    }
}

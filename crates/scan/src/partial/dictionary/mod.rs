//! Hash tables that give dense ids to values, and to pairs of ids, in the order in which they first appear.
//!
//! Both tables build their index only once something is looked up in them, so a partial that is decoded, merged into
//! another and dropped never hashes its own keys. The hash function has no effect on any result.

mod pairs;

pub(crate) use pairs::Pairs;

use crate::vector::{Cell, Vector};
use baton_segment::{BLOCK, gather_entries, prefetch, translate, vectorized};
use baton_types::ColumnType;
use foldhash::fast::RandomState;
use std::{
    hash::{BuildHasher, Hasher},
    hint::select_unpredictable,
    ops::Range,
};

/// How many lookups are prefetched together, so that their cache misses overlap.
const AHEAD: usize = 32;
/// The same for the values of a vector without nulls.
const WORDS_AHEAD: usize = 128;

/// A table with no more entries than this is likely to be in the processor's cache, and is not prefetched.
const CACHED: usize = 1 << 13;

/// Marks an entry of a lookup table that has no id yet.
pub(crate) const UNKNOWN: u32 = u32::MAX;

/// Writes the entries at `places`, which are within the table, to `ids`. Returns whether none is [`UNKNOWN`].
pub(crate) fn look_up(table: &[u32], places: &[u32], ids: &mut [u32]) -> bool {
    vectorized(
        #[inline(always)]
        || {
            let (first, last) = places.iter().fold((u32::MAX, 0), |(min, max), &it| (min.min(it), max.max(it)));
            let table = &table[..=last as usize];
            if first == last {
                ids.fill(table[last as usize]);
                return table[last as usize] != UNKNOWN;
            } else if last - first < 16 {
                let mut near = [0; 16];
                (first..=last).for_each(|place| near[place as usize % 16] = table[place as usize]);
                translate(&near, places, ids);
                if !near.contains(&UNKNOWN) {
                    return true;
                }
            } else {
                gather_entries(&table[first as usize..], first, places, ids);
            }
            ids.iter().fold(0, |max, &id| id.max(max)) != UNKNOWN
        },
    )
}

/// An open-addressed hash index from hashes to ids. It is used in place of hashbrown's, which cannot prefetch.
#[derive(Clone, Debug, Default)]
struct Slots {
    /// Each slot is 0 if it is free. Otherwise its upper half is a hash, and its lower half an id plus 1. At most half
    /// of the slots are taken.
    slots: Vec<u64>,
    /// How many ids the index has. They are `0..len`, unless they were given by [`Self::find_or_add_as`].
    len: u32,
}

impl Slots {
    #[inline]
    fn home(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.slots.len() as u64) >> 32) as usize
    }

    fn reserve(&mut self, more: usize) {
        if (self.len as usize + more) * 2 > self.slots.len() {
            let size = ((self.len as usize + more) * 2).next_power_of_two();
            for slot in std::mem::replace(&mut self.slots, vec![0; size]).into_iter().filter(|&slot| slot != 0) {
                let place = self.probe((slot >> 32) as u32, |_| false);
                self.slots[place] = slot;
            }
        }
    }

    /// Finds the slot of the id for which `is_it` holds, or else the free slot where that id belongs.
    #[inline]
    fn probe(&self, hash: u32, is_it: impl Fn(usize) -> bool) -> usize {
        let mut place = self.home(hash);
        loop {
            let slot = self.slots[place];
            if slot == 0 || ((slot >> 32) as u32 == hash && is_it(slot as u32 as usize - 1)) {
                return place;
            }
            place = (place + 1) & (self.slots.len() - 1);
        }
    }

    /// A guess at the id with this hash, for prefetching. It is right if the id is in one of its first two slots. The
    /// function does not branch.
    #[inline]
    fn likely(&self, hash: u32) -> usize {
        let [first, second] = [0, 1].map(|step| self.slots[(self.home(hash) + step) & (self.slots.len() - 1)]);
        let slot = std::hint::select_unpredictable((first >> 32) as u32 == hash, first, second);
        (slot as u32).saturating_sub(1) as usize
    }

    /// Finds an id, or adds the next unused one. Room must have been reserved.
    #[inline]
    fn find_or_add(&mut self, hash: u32, is_it: impl Fn(usize) -> bool) -> u32 {
        self.find_or_add_as(self.len, hash, is_it)
    }

    /// Finds an id, or adds `new_id`. Room must have been reserved.
    #[inline]
    fn find_or_add_as(&mut self, new_id: u32, hash: u32, is_it: impl Fn(usize) -> bool) -> u32 {
        let place = self.probe(hash, is_it);
        if self.slots[place] == 0 {
            self.len += 1;
            self.slots[place] = u64::from(hash) << 32 | u64::from(new_id + 1);
        }
        self.slots[place] as u32 - 1
    }

    /// Hashes the next few of `rows`, makes room for them and starts loading their slots.
    #[inline]
    fn prepare(&mut self, rows: Range<usize>, hash: impl Fn(usize) -> u32) -> [u32; AHEAD] {
        self.reserve(rows.len().min(AHEAD));
        let mut hashes = [0; AHEAD];
        for (place, row) in hashes.iter_mut().zip(rows) {
            *place = hash(row);
            prefetch(&self.slots, self.home(*place));
        }
        hashes
    }

    /// Indexes the ids that it lacks, up to `len`.
    fn catch_up(&mut self, len: usize, hash: impl Fn(usize) -> u32) {
        self.reserve(len - self.len as usize);
        for start in (self.len as usize..len).step_by(AHEAD) {
            for (hash, _) in self.prepare(start..len, &hash).into_iter().zip(start..len) {
                self.find_or_add(hash, |_| false);
            }
        }
    }
}

/// Distinct values, null among them. A value's id is its position.
#[derive(Clone, Debug)]
pub(crate) struct Dictionary {
    values: Vector,
    index: Slots,
    seed: RandomState,
}

#[inline]
fn hash_cell(seed: &RandomState, cell: Cell) -> u32 {
    let mut hasher = seed.build_hasher();
    match cell {
        Cell::Null => {}
        Cell::Word(word) => hasher.write_i64(word),
        Cell::Text(text) => hasher.write(text),
    }
    spread(hasher.finish())
}

/// Linear probing needs better high bits than one round of foldhash leaves for keys that count up.
#[inline]
fn spread(hash: u64) -> u32 {
    ((hash ^ (hash >> 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32
}

impl Dictionary {
    pub fn new(kind: ColumnType) -> Self {
        Self::of(Vector::new(kind))
    }

    pub fn of(values: Vector) -> Self {
        Self { values, index: Slots::default(), seed: RandomState::default() }
    }

    pub fn values(&self) -> &Vector {
        &self.values
    }

    pub fn into_values(self) -> Vector {
        self.values
    }

    pub fn reserve(&mut self, more: usize) {
        self.index.reserve(more);
        self.values.reserve(more);
    }

    pub fn len(&self) -> usize {
        self.values.len()
    }

    /// While it has an index, this goes by its values, and not by the room that has been made for more. That room follows
    /// from how many known values were offered again, and so from a file's dictionaries, which cover hidden rows too.
    pub fn heap_bytes(&self) -> usize {
        let Vector { words, bytes, nulls, .. } = &self.values;
        match self.indexed() {
            0 => self.values.heap_bytes() + self.index_bytes(),
            _ => {
                [8 * words.len(), bytes.len(), nulls.len()].map(usize::next_power_of_two).iter().sum::<usize>()
                    + self.index_bytes()
            }
        }
    }

    /// How many of its values have been hashed.
    pub fn indexed(&self) -> usize {
        self.index.len as usize
    }

    pub fn index_bytes(&self) -> usize {
        8 * match self.indexed() {
            0 => self.index.slots.capacity(),
            values => (2 * (values + values.min(WORDS_AHEAD))).next_power_of_two(),
        }
    }

    /// Gives an id to a word that the caller knows is not in the dictionary yet.
    #[inline]
    pub fn add_new(&mut self, word: i64) -> u32 {
        self.values.words.push(word);
        self.len() as u32 - 1
    }

    /// Replaces `ids` with the id of each of `incoming`, and adds the values that are new.
    pub fn intern(&mut self, incoming: &Vector, ids: &mut Vec<u32>) {
        self.prepare_for(incoming.len(), ids);
        for start in (0..incoming.len()).step_by(WORDS_AHEAD) {
            let rows = start..incoming.len().min(start + WORDS_AHEAD);
            let has_nulls = incoming.nulls.iter().take(rows.end).skip(start).any(|&is_null| is_null);
            if !has_nulls && !incoming.is_text {
                self.intern_words(&incoming.words[rows], ids);
            } else if has_nulls || rows.len() < AHEAD || !self.intern_by_hashes(incoming, rows.clone(), ids) {
                self.append_ids(rows, |row| incoming.get(row), ids);
            }
        }
    }

    /// Readies the index and `ids` for so many values.
    fn prepare_for(&mut self, count: usize, ids: &mut Vec<u32>) {
        let Self { values, index, seed } = self;
        index.catch_up(values.len(), |id| hash_cell(seed, values.get(id)));
        if values.len() == 0 {
            index.reserve(count.min(BLOCK));
            values.reserve(count.min(BLOCK));
        }
        ids.clear();
        ids.reserve(count);
    }

    /// Appends the ids of one to [`WORDS_AHEAD`] words. Equal neighbours, such as one user's rows, are looked up once.
    fn intern_words(&mut self, words: &[i64], ids: &mut Vec<u32>) {
        let Self { values, index, seed } = self;
        let (mut distinct, mut places, mut last) = ([words[0]; WORDS_AHEAD], [0u8; WORDS_AHEAD], 0);
        for (place, pair) in places[1..].iter_mut().zip(words.windows(2)) {
            last += usize::from(pair[0] != pair[1]);
            distinct[last % WORDS_AHEAD] = pair[1];
            *place = last as u8;
        }
        let (distinct, mut hashes, mut found) = (&distinct[..=last], [0; WORDS_AHEAD], [0; WORDS_AHEAD]);
        index.reserve(distinct.len());
        for (hash, &word) in hashes.iter_mut().zip(distinct) {
            *hash = hash_cell(seed, Cell::Word(word));
            prefetch(&index.slots, index.home(*hash));
        }
        if values.len() > CACHED {
            hashes[..=last].iter().for_each(|&hash| prefetch(&values.words, index.likely(hash)));
        }
        for ((id, &word), &hash) in found.iter_mut().zip(distinct).zip(&hashes) {
            *id = index.find_or_add(hash, |id| values.words[id] == word && !values.is_null(id));
            if *id as usize == values.len() {
                values.words.push(word);
            }
        }
        ids.extend(places[..words.len()].iter().map(|&place| found[usize::from(place) % WORDS_AHEAD]));
    }

    /// Appends the ids of up to [`WORDS_AHEAD`] strings, none of them null, and returns true.
    ///
    /// It takes strings with one hash for equal, and compares them afterwards, so that no branch depends on whether a string
    /// is new. If two then differ, it undoes everything and returns false.
    fn intern_by_hashes(&mut self, incoming: &Vector, rows: Range<usize>, ids: &mut Vec<u32>) -> bool {
        let Self { values, index, seed } = self;
        let (count, known) = (rows.len().min(WORDS_AHEAD), index.len);
        index.reserve(count);
        let (mut texts, mut hashes) = ([&[][..]; WORDS_AHEAD], [0; WORDS_AHEAD]);
        let mut start = incoming.start_of(rows.start);
        for ((text, hash), &end) in texts.iter_mut().zip(&mut hashes).zip(&incoming.words[rows]) {
            *text = &incoming.bytes[std::mem::replace(&mut start, end as usize)..end as usize];
            *hash = hash_cell(seed, Cell::Text(text));
            prefetch(&index.slots, index.home(*hash));
        }

        let (mut found, mut places, mut next) = ([0; WORDS_AHEAD], [0; WORDS_AHEAD], known);
        // The rows with new strings are listed from the front, and the others from the back.
        let mut sorted = [0_u8; WORDS_AHEAD];
        for row in 0..count {
            let (hash, mut place) = (u64::from(hashes[row]), index.home(hashes[row]));
            while index.slots[place].min(index.slots[place] >> 32 ^ hash) != 0 {
                place = (place + 1) & (index.slots.len() - 1);
            }
            let (slot, new_ones) = (&mut index.slots[place], (next - known) as usize);
            sorted[select_unpredictable(*slot == 0, new_ones, count - 1 - (row - new_ones)) % WORDS_AHEAD] = row as u8;
            next += u32::from(*slot == 0);
            *slot = select_unpredictable(*slot == 0, hash << 32 | u64::from(next), *slot);
            (found[row], places[row]) = (*slot as u32 - 1, place);
            prefetch(&values.words, found[row] as usize);
        }

        let (new, repeated) = sorted[..count].split_at((next - known) as usize);
        let [new, mut repeated] = [new, repeated].map(|rows| rows.iter().map(|&row| usize::from(row) % WORDS_AHEAD));
        new.clone().for_each(|row| values.push(Cell::Text(texts[row])));
        if values.len() > CACHED {
            repeated.clone().for_each(|row| prefetch(&values.bytes, values.start_of(found[row] as usize)));
        }
        if !repeated.all(|row| values.text(found[row] as usize) == texts[row] && !values.is_null(found[row] as usize)) {
            new.for_each(|row| index.slots[places[row]] = 0);
            values.bytes.truncate(values.start_of(known as usize));
            values.words.truncate(known as usize);
            return false;
        }
        index.len = next;
        ids.extend_from_slice(&found[..count]);
        true
    }

    /// Like [`Self::intern`], for `count` cells of any kind.
    ///
    /// Finding a string's id takes five dependent loads: two to read it, one for its slot, and two to compare it. So
    /// each load is prefetched for several strings before the next is needed.
    #[inline]
    pub fn intern_cells<'a>(&mut self, count: usize, incoming: impl Fn(usize) -> Cell<'a>, ids: &mut Vec<u32>) {
        self.prepare_for(count, ids);
        self.append_ids(0..count, incoming, ids);
    }

    #[inline]
    fn append_ids<'a>(&mut self, rows: Range<usize>, incoming: impl Fn(usize) -> Cell<'a>, ids: &mut Vec<u32>) {
        let Self { values, index, seed } = self;
        for start in rows.clone().step_by(AHEAD) {
            let cells = &mut [Cell::Null; AHEAD][..AHEAD.min(rows.end - start)];
            for (cell, row) in cells.iter_mut().zip(start..) {
                *cell = incoming(row);
                if let Cell::Text(text) = cell {
                    prefetch(text, 0);
                }
            }
            let hashes = index.prepare(0..cells.len(), |row| hash_cell(seed, cells[row]));
            if values.len() > CACHED {
                let likely = hashes.map(|hash| index.likely(hash));
                likely.iter().for_each(|&id| prefetch(&values.words, id));
                if values.is_text {
                    likely.iter().for_each(|&id| prefetch(&values.bytes, (values.words[id] as usize).wrapping_sub(1)));
                }
            }
            for (&cell, hash) in cells.iter().zip(hashes) {
                let id = index.find_or_add(hash, |id| values.get(id) == cell);
                if id as usize == values.len() {
                    values.push(cell);
                }
                ids.push(id);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::HashMap;

    #[test]
    fn strings_with_one_hash_stay_apart() {
        let mut dictionary = Dictionary::new(ColumnType::String);
        let mut by_hash = HashMap::new();
        let with_twin = |text: String| {
            let twin = by_hash.insert(hash_cell(&dictionary.seed, Cell::Text(text.as_bytes())), text.clone());
            Some([twin?, text])
        };
        let twins = (0_u64..).map(|number| format!("twin {number}")).find_map(with_twin).unwrap();
        let (mut incoming, mut ids) = (Vector::new(ColumnType::String), Vec::new());
        let others = (0..2 * WORDS_AHEAD - 2).map(|number| number.to_string());
        others.chain(twins).for_each(|text| incoming.push(Cell::Text(text.as_bytes())));
        for _ in 0..2 {
            dictionary.intern(&incoming, &mut ids);
            assert!(ids.iter().copied().eq(0..incoming.len() as u32));
            assert_eq!((&dictionary.values.words, &dictionary.values.bytes), (&incoming.words, &incoming.bytes));
        }
    }
}

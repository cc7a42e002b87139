//! Tables that give the representative of a join's key. [`baton_types::scan::Lookup`] says what that is.

mod classes;

pub use classes::{Classes, classify};

use crate::{
    codec::{Malformed, Reader, Writer},
    vector::{Cell, Vector},
};
use baton_segment::prefetch;
use baton_types::{ColumnType, scan::LookupId};
use bytes::Bytes;
use foldhash::quality::RandomState;
use parking_lot::RwLock;
use sha2::{Digest, Sha256};
use std::{
    collections::BTreeMap,
    hash::BuildHasher,
    sync::{Arc, Weak},
};

/// Numbers index an array if that has at most so many entries for each key, and the next so many besides.
const ENTRIES_PER_KEY: u64 = 16;
const FREE_ENTRIES: u64 = 1 << 12;

/// The tables that somebody in this process holds. An id is a digest, so whoever holds one has the right one.
static ALIVE: RwLock<BTreeMap<LookupId, Weak<LookupTable>>> = RwLock::new(BTreeMap::new());

/// Maps keys to classes, which count from 1. Class 0 is that of all other keys, and of null.
///
/// A scan that names the table can run for as long as it is held.
pub struct LookupTable {
    id: LookupId,
    encoded: Bytes,
    places: Places,
    /// The class at each place. The last place is that of the keys which it lacks.
    classes: Narrow,
    representatives: Vector,
    longest: usize,
}

/// How a key's place is found.
enum Places {
    /// It is the key less this.
    Dense(i64),
    /// It is the key's position. `slots` is an open-addressed index of those, in which a free slot has the number of keys.
    Hashed { keys: Vector, slots: Vec<u32>, seed: RandomState },
}

/// A large table fits the processor's cache only if its entries are narrow.
enum Narrow {
    Bytes(Vec<u8>),
    Shorts(Vec<u16>),
    Ints(Vec<u32>),
}

impl LookupTable {
    /// `keys` are in order. `classes` has the class of each, and `representatives` the first key of each class. Tables with another
    /// `origin` get other ids, so that no user can tell from a node's cache what others have looked up.
    fn encode(origin: &[u8], keys: &Vector, classes: &[u32], representatives: &Vector) -> Bytes {
        let mut to = Writer::default();
        to.bytes(&Sha256::digest(origin));
        to.number(keys.is_text.into());
        representatives.write(&mut to);
        let (least, greatest) = (keys.words.first().copied().unwrap_or(0), keys.words.last().copied().unwrap_or(0));
        let is_dense = !keys.is_text && greatest.abs_diff(least) < keys.len() as u64 * ENTRIES_PER_KEY + FREE_ENTRIES;
        to.number(is_dense.into());
        let mut by_place;
        if is_dense {
            to.number(least as u64);
            by_place = vec![0; greatest.abs_diff(least) as usize + 2];
            keys.words.iter().zip(classes).for_each(|(key, &class)| by_place[key.abs_diff(least) as usize] = class);
        } else {
            keys.write(&mut to);
            by_place = [classes, &[0]].concat();
        }
        to.words(by_place.iter().map(|&class| class.into()));
        to.0.into_boxed_slice().into()
    }

    /// Reads what [`Self::encoded`] gave.
    pub fn decode(encoded: Bytes) -> Result<Arc<Self>, Malformed> {
        let id = LookupId(Sha256::digest(&encoded).into());
        if let Some(known) = Self::find(id) {
            return Ok(known);
        }
        let mut from = Reader(&encoded);
        from.bytes()?;
        let kind = if from.number()? == 1 { ColumnType::String } else { ColumnType::Long };
        let mut representatives = Vector::new(kind);
        representatives.push(Cell::Null);
        representatives.append(&Vector::read(kind, &mut from)?);
        let places = match from.number()? {
            1 if kind == ColumnType::Long => Places::Dense(from.number()? as i64),
            _ => Places::hashed(Vector::read(kind, &mut from)?),
        };
        let classes = match representatives.len() {
            ..=0x100 => Narrow::Bytes(read_classes(&mut from, &places, representatives.len())?),
            0x101..=0x1_0000 => Narrow::Shorts(read_classes(&mut from, &places, representatives.len())?),
            _ => Narrow::Ints(read_classes(&mut from, &places, representatives.len())?),
        };
        from.end()?;
        let table =
            Arc::new(Self { id, encoded, places, classes, longest: representatives.longest(), representatives });
        let mut alive = ALIVE.write();
        let first = alive.get(&id).and_then(Weak::upgrade).unwrap_or_else(|| table.clone());
        alive.insert(id, Arc::downgrade(&first));
        // Dropping a table takes the lock.
        drop(alive);
        Ok(first)
    }

    pub fn find(id: LookupId) -> Option<Arc<Self>> {
        ALIVE.read().get(&id)?.upgrade()
    }

    pub fn id(&self) -> LookupId {
        self.id
    }

    /// The bytes to send to another node.
    pub fn encoded(&self) -> Bytes {
        self.encoded.clone()
    }

    pub fn heap_bytes(&self) -> usize {
        let places = match &self.places {
            Places::Dense(_) => 0,
            Places::Hashed { keys, slots, .. } => keys.heap_bytes() + size_of_val(&slots[..]),
        };
        let classes = match &self.classes {
            Narrow::Bytes(classes) => size_of_val(&classes[..]),
            Narrow::Shorts(classes) => size_of_val(&classes[..]),
            Narrow::Ints(classes) => size_of_val(&classes[..]),
        };
        size_of::<Self>() + self.encoded.len() + places + classes + self.representatives.heap_bytes()
    }

    /// By class.
    pub(crate) fn representatives(&self) -> &Vector {
        &self.representatives
    }

    /// The bytes of the longest representative.
    pub(crate) fn longest(&self) -> usize {
        self.longest
    }

    pub(crate) fn hashes_keys(&self) -> bool {
        matches!(self.places, Places::Hashed { .. })
    }

    /// Replaces `to` with the class of each key.
    pub(crate) fn classes_of(&self, wanted: &Vector, to: &mut Vec<u32>) {
        match &self.classes {
            Narrow::Bytes(classes) => self.places.gather(wanted, classes, to),
            Narrow::Shorts(classes) => self.places.gather(wanted, classes, to),
            Narrow::Ints(classes) => self.places.gather(wanted, classes, to),
        }
        to.iter_mut().zip(&wanted.nulls).for_each(|(class, &is_null)| *class *= u32::from(!is_null));
    }
}

impl Drop for LookupTable {
    fn drop(&mut self) {
        let mut alive = ALIVE.write();
        // An equal table may have taken its place.
        if alive.get(&self.id).is_some_and(|table| table.strong_count() == 0) {
            alive.remove(&self.id);
        }
    }
}

fn read_classes<T: Copy + Default + TryFrom<i64>>(
    from: &mut Reader,
    places: &Places,
    count: usize,
) -> Result<Vec<T>, Malformed> {
    let array = from.array()?;
    let mut is_sound = match places {
        Places::Dense(_) => array.len() > 0,
        Places::Hashed { keys, .. } => array.len() == keys.len() + 1,
    };
    let mut classes = vec![T::default(); array.len()];
    array.copy_to(&mut classes, |to, class| {
        is_sound &= (class as u64) < count as u64;
        *to = T::try_from(class).unwrap_or_default();
    });
    Malformed::unless(is_sound).map(|()| classes)
}

impl Places {
    fn hashed(keys: Vector) -> Self {
        let (free, seed) = (keys.len() as u32, RandomState::default());
        let mut slots = vec![free; 2 * keys.len() + 1];
        for place in 0..free {
            let slot = probe(&slots, home(&seed, keys.get(place as usize), &slots), |taken| taken == free);
            slots[slot] = place;
        }
        Self::Hashed { keys, slots, seed }
    }

    /// Replaces `to` with the entry at each key's place.
    fn gather<T: Copy + Into<u32>>(&self, wanted: &Vector, entries: &[T], to: &mut Vec<u32>) {
        let absent = entries.len() - 1;
        to.clear();
        match self {
            Self::Dense(least) => {
                let place = |key: i64| (key.wrapping_sub(*least) as u64).min(absent as u64) as usize;
                to.extend(wanted.words.iter().map(|&key| entries[place(key)].into()));
            }
            // Each pass starts the loads that the next one needs, so that their cache misses overlap.
            Self::Hashed { keys, slots, seed } => {
                to.extend((0..wanted.len()).map(|row| home(seed, wanted.get(row), slots) as u32));
                to.iter().for_each(|&home| prefetch(slots, home as usize));
                for likely in to.iter().map(|&home| slots[home as usize] as usize) {
                    prefetch(&keys.words, likely);
                    prefetch(entries, likely);
                }
                for &home in to.iter().filter(|_| keys.is_text) {
                    let end = keys.words.get(slots[home as usize] as usize).copied().unwrap_or(0);
                    prefetch(&keys.bytes, (end as usize).wrapping_sub(1));
                }
                for (row, found) in to.iter_mut().enumerate() {
                    let key = wanted.get(row);
                    let ends = |place: u32| place as usize == absent || keys.get(place as usize) == key;
                    *found = entries[slots[probe(slots, *found as usize, ends)] as usize].into();
                }
            }
        }
    }
}

#[inline]
fn home(seed: &RandomState, key: Cell, slots: &[u32]) -> usize {
    let hash = match key {
        Cell::Null => 0,
        Cell::Word(word) => seed.hash_one(word),
        Cell::Text(text) => seed.hash_one(text),
    };
    ((u128::from(hash) * slots.len() as u128) >> 64) as usize
}

/// The first slot from `slot` on whose place `ends` the search.
#[inline]
fn probe(slots: &[u32], mut slot: usize, ends: impl Fn(u32) -> bool) -> usize {
    while !ends(slots[slot]) {
        slot = if slot + 1 == slots.len() { 0 } else { slot + 1 };
    }
    slot
}

#[cfg(test)]
mod tests {
    use super::*;

    fn vector(kind: ColumnType, keys: impl Iterator<Item = i64>) -> Vector {
        let mut vector = Vector::new(kind);
        for key in keys {
            let text = key.to_string();
            vector.push(if vector.is_text { Cell::Text(text.as_bytes()) } else { Cell::Word(key) });
        }
        vector
    }

    const LAYOUTS: [(ColumnType, i64); 3] =
        [(ColumnType::Long, 2), (ColumnType::Long, 1 << 40), (ColumnType::String, 2)];

    /// Its keys go in steps from below zero, and take turns at the classes.
    fn encoded((kind, step): (ColumnType, i64), keys: u32, classes: u32) -> Bytes {
        let first = |count: u32| vector(kind, (0..count).map(|nth| (i64::from(nth) - 5) * step));
        let each: Vec<_> = (0..keys).map(|nth| nth % classes + 1).collect();
        LookupTable::encode(b"", &first(keys), &each, &first(classes))
    }

    #[test]
    fn each_key_has_its_class_and_all_others_have_none() {
        for (layout @ (kind, step), classes) in
            LAYOUTS.into_iter().flat_map(|it| [255, 256, 65_535, 65_536].map(|n| (it, n)))
        {
            let keys = classes + 9;
            let table = LookupTable::decode(encoded(layout, keys, classes)).unwrap();
            let pairs = (0..keys).flat_map(|nth| [0, 1].map(|by| (i64::from(nth) - 5) * step + by));
            let mut wanted = vector(kind, pairs.chain([i64::MIN, i64::MAX]));
            wanted.push(Cell::Null);
            let mut found = Vec::new();
            table.classes_of(&wanted, &mut found);
            assert!(found.into_iter().eq((0..keys).flat_map(|nth| [nth % classes + 1, 0]).chain([0; 3])), "{layout:?}");
            let id = table.id();
            drop(table);
            assert!(LookupTable::find(id).is_none());
        }
    }

    #[test]
    fn a_damaged_table_is_refused_or_has_another_id() {
        for intact in LAYOUTS.map(|layout| encoded(layout, 20, 3)) {
            let id = LookupTable::decode(intact.clone()).unwrap().id();
            for (place, bit) in (0..intact.len()).flat_map(|place| [1, 0x80].map(|bit| (place, bit))) {
                let mut damaged = intact.to_vec();
                damaged[place] ^= bit;
                assert!(!LookupTable::decode(damaged.into()).is_ok_and(|table| table.id() == id));
            }
        }
    }
}

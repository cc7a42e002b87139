//! A Bloom filter of the values of each block, for look-ups by a user who may see only some of the blocks.
//!
//! A dictionary or an index is searched through other tenants' values, and the time that this takes tells of them. Here
//! the bytes that are read follow from the sought value alone, and each block's answer from that block's values alone.
//! The filters are stored transposed, with the same bit of all blocks side by side, so that a look-up reads a few cache
//! lines however many blocks it asks about. See journal/tenants.md.

use crate::{BLOCK, Column, Kind, Result, ZONE, check, format, pack::SLACK, rot::Lookups};
use baton_types::Value;
use bytes::Bytes;

/// With these two, about one block in 150 is taken to have a value that it lacks.
const BITS_PER_VALUE: usize = 12;
const PROBES: u64 = 4;
/// A word has one bit of the filters of a zone's blocks.
const WORD_BYTES: usize = ZONE / 8;

/// What a value is known by in [`BlockFilters`].
#[derive(Clone, Copy, Default)]
pub struct Fingerprint(u64);

impl Fingerprint {
    /// `None` for a kind of value that has no filters.
    pub fn of(value: &Value) -> Option<Self> {
        match value {
            Value::String(text) => Some(Self::of_bytes(text.as_bytes())),
            Value::Long(long) => Some(Self::of_long(*long)),
            _ => None,
        }
    }

    pub(crate) fn of_bytes(bytes: &[u8]) -> Self {
        Self(format::checksum(bytes))
    }

    pub(crate) fn of_long(long: i64) -> Self {
        Self::of_bytes(&long.to_le_bytes())
    }

    /// The bits that it sets in a filter of so many.
    fn bits(self, filter_bits: usize) -> impl Iterator<Item = usize> {
        (0..PROBES).map(move |probe| (usize::from((self.0 >> (16 * probe)) as u16) * filter_bits) >> 16)
    }
}

/// Appends the filters of a column that has at most `distinct` values. `value` gives `None` for a row that is null.
pub(crate) fn write(rows: usize, distinct: usize, value: impl Fn(usize) -> Option<Fingerprint>, to: &mut Vec<u8>) {
    let (filter_bits, zones) = (distinct.min(BLOCK) * BITS_PER_VALUE, rows.div_ceil(ZONE * BLOCK));
    let start = to.len();
    to.resize(start + filter_bits * zones * WORD_BYTES, 0);
    let all_words = to[start..].as_chunks_mut::<WORD_BYTES>().0;
    for zone in 0..zones {
        let mut words = vec![0u32; filter_bits];
        for row in zone * ZONE * BLOCK..rows.min((zone + 1) * ZONE * BLOCK) {
            for bit in value(row).into_iter().flat_map(|it| it.bits(filter_bits)) {
                words[bit] |= 1 << (row / BLOCK % ZONE);
            }
        }
        for (bit, word) in words.into_iter().enumerate() {
            all_words[bit * zones + zone] = word.to_le_bytes();
        }
    }
}

/// The filters of all blocks of one column.
pub struct BlockFilters {
    bytes: Bytes,
    filter_bits: usize,
    zones: usize,
    /// Set if the bytes are mapped.
    pub(crate) lookups: Option<Lookups>,
}

impl BlockFilters {
    /// `bytes` has the extent, followed by [`SLACK`] more bytes.
    pub(crate) fn open(bytes: Bytes, blocks: usize) -> Result<Self> {
        let zones = blocks.div_ceil(ZONE);
        let filter_bits = (bytes.len() - SLACK) / WORD_BYTES / zones;
        check!(filter_bits > 0, "its block filters are cut off");
        Ok(Self { bytes, filter_bits, zones, lookups: None })
    }

    /// A bit for each block of a zone that may have the value.
    #[inline]
    pub fn blocks_with(&self, value: Fingerprint, zone: usize) -> u32 {
        value.bits(self.filter_bits).fold(u32::MAX, |blocks, bit| {
            let at = (bit * self.zones + zone) * WORD_BYTES;
            let word = format::word(&self.bytes, at) as u32;
            self.lookups.iter().for_each(|lookups| lookups.note(at..at + WORD_BYTES));
            blocks & word
        })
    }

    /// Checks that each block's filter has all its values. Otherwise a look-up would miss rows.
    pub(crate) fn verify(&self, column: &Column) -> Result<()> {
        check!(matches!(column.kind(), Kind::Long | Kind::String), "its block filters are out of place");
        let (dictionary, mut of_codes) = (column.dictionary(), vec![Fingerprint::default()]);
        dictionary.for_each(dictionary.codes(), |_, text| of_codes.push(Fingerprint::of_bytes(text)));
        let value =
            |key: i64| if column.kind().is_coded() { of_codes[key as usize] } else { Fingerprint::of_long(key) };
        let mut keys = [0; BLOCK];
        for number in 0..column.blocks() {
            let (block, mut with_all) = (column.block(number), u32::MAX);
            block.unpack(&mut keys);
            block.valid().for_each(|row| with_all &= self.blocks_with(value(keys[row]), number / ZONE));
            check!(with_all >> (number % ZONE) & 1 == 1, "a block's filter lacks a value");
        }
        Ok(())
    }
}

//! What writer and reader agree on. The footer is postcard, so the order of fields and variants here is the format.

use baton_types::{ColumnType, Layout, Level, Millis, Summary};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The rows in a block. Only a section's last block may have fewer.
pub const BLOCK: usize = 1_024;
pub const MAX_SECTION_ROWS: usize = 1 << 25;

pub(crate) const MAGIC: [u8; 4] = *b"BSEG";
pub(crate) const VERSION: u32 = 2;
/// The footer's length and checksum, the version, and the magic.
pub(crate) const TRAILER_BYTES: usize = 20;
pub(crate) const MAX_FOOTER_BYTES: usize = 16 << 20;
pub(crate) const MASK_BYTES: usize = BLOCK / 8;

pub(crate) fn checksum(bytes: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(bytes)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Kind {
    /// Timestamps too.
    Long,
    Double,
    Boolean,
    String,
    /// Opaque bytes, such as sketches.
    Binary,
}

impl Kind {
    /// Whether its keys are codes in a dictionary, with 0 for null.
    pub fn is_coded(self) -> bool {
        matches!(self, Self::String | Self::Binary)
    }
}

impl From<ColumnType> for Kind {
    fn from(kind: ColumnType) -> Self {
        match kind {
            ColumnType::Timestamp | ColumnType::Long => Self::Long,
            ColumnType::String => Self::String,
            ColumnType::Double => Self::Double,
            ColumnType::Boolean => Self::Boolean,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Footer {
    pub holds: Holds,
    pub sections: Vec<SectionEntry>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Holds {
    /// One section of raw rows, and how they are sorted and indexed.
    Rows(Layout),
    /// The times of the rows that were summarised.
    Summaries { spans: Vec<(Millis, Millis)> },
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SectionEntry {
    /// With its id and its definition, so that the file can be read without the catalog.
    pub summary: Option<(u64, Level, Arc<Summary>)>,
    pub rows: u32,
    /// In order of name. Columns that are all null are left out.
    pub columns: Vec<ColumnEntry>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ColumnEntry {
    pub name: String,
    pub kind: Kind,
    /// Doubles only: keys are the values times ten to this power.
    pub decimals: Option<u8>,
    /// The key of every row, if they share one. Then there are no blocks.
    pub constant: Option<i64>,
    pub blocks: Extent,
    pub dictionary: Option<Extent>,
    pub index: Option<Extent>,
}

impl ColumnEntry {
    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        [Some(self.blocks), self.dictionary, self.index].into_iter().flatten()
    }

    pub fn extents_mut(&mut self) -> impl Iterator<Item = &mut Extent> {
        [Some(&mut self.blocks), self.dictionary.as_mut(), self.index.as_mut()].into_iter().flatten()
    }
}

/// A checksummed stretch of the file.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub at: u64,
    pub bytes: u64,
    pub checksum: u64,
}

/// A block's entry in its column's directory.
#[derive(Clone, Copy, Default)]
pub(crate) struct BlockEntry {
    /// Of the rows that have a key; `min > max` if none has.
    pub min: i64,
    pub max: i64,
    /// Where its masks and packed values start, from the start of the column.
    pub at: u32,
    /// How many values are packed.
    pub packed: u16,
    pub width: u8,
    pub flags: u8,
}

impl BlockEntry {
    pub const BYTES: usize = 24;
    /// It has a mask of the rows that are not null.
    pub const NULLS: u8 = 1;
    /// It has a mask of the rows whose key is above `min`, and only those are packed.
    pub const SPARSE: u8 = 2;

    #[inline]
    pub fn read(bytes: &[u8; Self::BYTES]) -> Self {
        let [min, max, rest] = [0, 8, 16].map(|at| word(bytes, at));
        let (at, packed, width, flags) = (rest as u32, (rest >> 32) as u16, (rest >> 48) as u8, (rest >> 56) as u8);
        Self { min: min as i64, max: max as i64, at, packed, width, flags }
    }

    pub fn write(self, to: &mut [u8]) {
        let tail = u64::from(self.packed) | u64::from(self.width) << 16 | u64::from(self.flags) << 24;
        let words = [self.min as u64, self.max as u64, u64::from(self.at) | tail << 32];
        to.copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
    }
}

/// The shape of an index's list of rows, which is Elias-Fano coded: each row's low bits, then the rest in unary.
#[derive(Clone, Copy)]
pub(crate) struct RowList {
    pub count: usize,
    pub low_bits: usize,
    /// The length of the whole list.
    pub bits: usize,
}

impl RowList {
    /// `None` for a key so common that comparing blocks is as fast as a list. Needs `count > 0`.
    #[inline]
    pub fn of(count: usize, section_rows: usize) -> Option<Self> {
        let low_bits = Some(section_rows / count).filter(|&one_in| one_in >= 32)?.ilog2() as usize;
        Some(Self { count, low_bits, bits: count * (low_bits + 1) + (section_rows >> low_bits) })
    }

    /// Where the unary part starts.
    pub fn highs(self) -> usize {
        self.count * self.low_bits
    }
}

/// The little-endian word that starts at byte `at`.
#[inline]
pub(crate) fn word(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(bytes[at..at + 8].try_into().expect("eight bytes"))
}

//! The structures and constants of the segment format, which the writer and the reader share. The footer is encoded by
//! [`baton_types::format`], which says how it may grow.

use baton_types::{ColumnType, Layout, Level, Millis, Summary, format::Since0_4};
use serde::{Deserialize, Serialize};
use std::{ops::Range, sync::Arc};

/// The rows in a block. Only a section's last block may have fewer.
pub const BLOCK: usize = 1_024;
/// The most rows that one section may have.
pub const MAX_SECTION_ROWS: usize = 1 << 25;

pub(crate) const MAGIC: [u8; 4] = *b"BSEG";
/// The size of the trailer. It has the footer's length and checksum, its [`baton_types::Format`] in four bytes, and the
/// magic.
pub(crate) const TRAILER_BYTES: usize = 20;
pub(crate) const MAX_FOOTER_BYTES: usize = 16 << 20;
/// The size of a bitmap with one bit for each row of a block.
pub(crate) const MASK_BYTES: usize = BLOCK / 8;

/// The blocks in a page, which is the least that is fetched of a column in deep storage.
pub(crate) const PAGE_BLOCKS: usize = 8;
/// A column with fewer blocks has no checksums for its pages: fetching all of it takes no longer than a round trip.
pub(crate) const LEAST_PAGED_BLOCKS: usize = 64;

/// The blocks in one page of a column that has `blocks` in all.
pub(crate) fn blocks_of_page(page: usize, blocks: usize) -> Range<usize> {
    page * PAGE_BLOCKS..blocks.min((page + 1) * PAGE_BLOCKS)
}

/// Where a page's checksum is, from the start of its column. The checksums follow the column's directory.
pub(crate) fn page_checksum_at(page: usize, blocks: usize) -> usize {
    blocks * BlockEntry::BYTES + page * size_of::<u64>()
}

/// The size of a column's head, which is its directory of blocks and its pages' checksums.
pub(crate) fn head_bytes(blocks: usize) -> usize {
    page_checksum_at(blocks.div_ceil(PAGE_BLOCKS), blocks)
}

pub(crate) fn checksum(bytes: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(bytes)
}

/// How a column's values are stored. Several column types share one kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Kind {
    /// Integers and timestamps.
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
        match kind.stored() {
            ColumnType::Timestamp | ColumnType::Long => Self::Long,
            ColumnType::Double => Self::Double,
            ColumnType::Boolean => Self::Boolean,
            _ => Self::String,
        }
    }
}

/// The table of contents at the end of a segment.
#[derive(Serialize, Deserialize)]
pub(crate) struct Footer {
    pub holds: Holds,
    pub sections: Vec<SectionEntry>,
}

/// Whether a segment has raw rows or summaries.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Holds {
    /// One section of raw rows, and how they are sorted and indexed.
    Rows(Layout),
    /// Sections of summaries. `spans` covers the times of the rows that were summarised.
    Summaries { spans: Vec<(Millis, Millis)> },
}

/// What the footer says about one section.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SectionEntry {
    /// The summary's id, level and definition, so that the segment can be read without the catalog. `None` for raw
    /// rows.
    pub summary: Option<(u64, Level, Arc<Summary>)>,
    pub rows: u32,
    /// In order of name. Columns that are all null are left out.
    pub columns: Vec<ColumnEntry>,
    /// See [`baton_types::FileLayout::by_tenant`].
    #[serde(with = "Since0_4")]
    pub by_tenant: bool,
}

/// What the footer says about one column.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ColumnEntry {
    pub name: String,
    pub kind: Kind,
    /// Doubles only: keys are the values times ten to this power.
    pub decimals: Option<u8>,
    /// The key of every row, if they share one. Then there are no blocks.
    pub constant: Option<i64>,
    pub blocks: Extent,
    /// The checksum of the first [`head_bytes`] of `blocks`, if the column's pages have checksums.
    pub head_checksum: Option<u64>,
    pub dictionary: Option<Extent>,
    pub index: Option<Extent>,
    pub bloom_filter: Option<Extent>,
    /// The bytes of all its dictionary's values, if that is compressed. Merging files holds them all in memory.
    pub expanded_bytes: u64,
    #[serde(with = "Since0_4")]
    pub block_filters: Option<Extent>,
}

impl ColumnEntry {
    /// The smallest extent that has the column's directory and a checksum of its own. `blocks` is the column's number
    /// of blocks.
    pub fn head(&self, blocks: usize) -> Extent {
        match self.head_checksum {
            Some(checksum) => Extent { at: self.blocks.at, bytes: head_bytes(blocks) as u64, checksum },
            None => self.blocks,
        }
    }

    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        [Some(self.blocks), self.dictionary, self.index, self.bloom_filter, self.block_filters].into_iter().flatten()
    }

    pub fn extents_mut(&mut self) -> impl Iterator<Item = &mut Extent> {
        let optional = [&mut self.dictionary, &mut self.index, &mut self.bloom_filter, &mut self.block_filters];
        std::iter::once(&mut self.blocks).chain(optional.into_iter().flatten())
    }
}

/// A range of a segment's bytes, with their checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Extent {
    pub at: u64,
    pub bytes: u64,
    pub checksum: u64,
}

impl Extent {
    /// Checks that `bytes` have this extent's length and checksum.
    pub fn verify(self, bytes: &[u8]) -> crate::Result<()> {
        crate::check!(bytes.len() as u64 == self.bytes && checksum(bytes) == self.checksum, "it fails its checksum");
        Ok(())
    }
}

/// A block's entry in its column's directory.
#[derive(Clone, Copy, Default)]
pub(crate) struct BlockEntry {
    /// The least and greatest key among the rows that have one. If no row has a key, `min > max`.
    pub min: i64,
    pub max: i64,
    /// Where its masks and packed values start, from the start of the column.
    pub at: u32,
    /// How many values are packed.
    pub packed: u16,
    /// The bits in each packed value.
    pub width: u8,
    pub flags: u8,
}

impl BlockEntry {
    pub const BYTES: usize = 24;
    /// The block has a mask of the rows that are not null.
    pub const NULLS: u8 = 1;
    /// The block has a mask of the rows whose keys are stored. The other rows have the key `min`.
    pub const SPARSE: u8 = 2;
    /// With [`Self::SPARSE`], and in place of [`Self::NULLS`]: the rows that are not stored are the null ones.
    pub const ABSENT_ARE_NULL: u8 = 4;
    /// The block has a mask of the rows whose keys are stored. Each other row has the key of the row before it.
    pub const RUNS: u8 = 8;
    /// This and the next two are values of a two-bit field, which gives the block's [`Coding`].
    pub const TABLE: u8 = 16;
    pub const EXCEPTIONS: u8 = 32;
    pub const LINE: u8 = 48;
    const CODING: u8 = 48;

    /// Whether it has no unknown flags, and none that contradict each other.
    pub fn has_sound_flags(self) -> bool {
        const SPARSE_NULLS: u8 = BlockEntry::SPARSE | BlockEntry::ABSENT_ARE_NULL;
        let rows = self.flags & !Self::CODING;
        rows == SPARSE_NULLS || matches!(rows & !Self::NULLS, 0 | Self::SPARSE | Self::RUNS)
    }

    /// How many masks come before its packed values.
    #[inline]
    pub fn masks(self) -> usize {
        usize::from(self.flags & Self::NULLS != 0) + usize::from(self.flags & (Self::SPARSE | Self::RUNS) != 0)
    }

    #[inline]
    pub fn coding(self) -> Coding {
        match self.flags & Self::CODING {
            0 => Coding::Plain,
            Self::TABLE => Coding::Table,
            Self::EXCEPTIONS => Coding::Exceptions,
            _ => Coding::Line,
        }
    }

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

/// What a block's packed values are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Coding {
    /// Each key less the block's least key (frame of reference).
    Plain,
    /// Positions in a table of the block's distinct keys. The table follows the packed values.
    Table,
    /// Narrow numbers. The keys that do not fit them are stored as exceptions, after the packed values.
    Exceptions,
    /// How far each key is above a straight [`Line`], which follows the packed values.
    Line,
}

/// The line that the keys of a block are close to, if they ascend about evenly.
#[derive(Clone, Copy)]
pub(crate) struct Line {
    /// Its height at the first key, less the block's least key, modulo 2^64.
    pub start: u64,
    /// How much it rises over [`BLOCK`] keys.
    pub rise: u64,
}

impl Line {
    pub const BYTES: usize = 16;

    #[inline(always)]
    pub fn height(self, position: usize) -> u64 {
        self.start.wrapping_add(self.rise.wrapping_mul(position as u64) / BLOCK as u64)
    }
}

/// The size of the header of a block's exceptions. It has the base of the narrow numbers, their decimals, and the
/// number of exceptions.
pub(crate) const EXCEPTIONS_HEADER_BYTES: usize = 11;
/// A value for the decimals in that header. It says that the narrow numbers are differences of keys, and not scaled
/// doubles.
pub(crate) const NO_DECIMALS: u8 = 0xff;

/// The shape of an index's list of rows, which is Elias-Fano coded: each row's low bits, then the rest in unary.
#[derive(Clone, Copy)]
pub(crate) struct RowList {
    pub count: usize,
    pub low_bits: usize,
    /// The length of the whole list.
    pub bits: usize,
}

impl RowList {
    /// The shape of a list of `count` rows, which must not be 0. Returns `None` for a key so common that comparing
    /// blocks is as fast as a list.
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

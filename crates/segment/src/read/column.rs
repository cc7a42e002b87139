//! A checked column: its blocks, how to skip them, and what its keys mean.

use super::{Access, Block, Body, Index};
use crate::{
    BlockFilters, Dictionary, Result,
    bloom::BloomFilter,
    check, double,
    format::{BLOCK, BlockEntry, Coding, ColumnEntry, Extent, Kind, MASK_BYTES, word},
    pack::SLACK,
    prefetch,
    rot::{BlockRead, Blocks, Lookups},
};
use baton_types::Value;
use bytes::Bytes;
use std::{
    hint::select_unpredictable,
    ops::{Bound, Range, RangeInclusive},
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    },
};

/// The blocks in a zone. Pruning looks at the bounds of whole zones before those of single blocks.
pub const ZONE: usize = 32;

/// One column of a section, whose checksum and structure have been checked. If it is mapped, that holds only for its head and
/// its dictionary, and its blocks are checked when they have been read.
///
/// Invariant, even in a hostile file: every key lies within its block's bounds, and every code within the dictionary.
pub struct Column {
    serial: Arc<u64>,
    kind: Kind,
    decimals: Option<u8>,
    rows: usize,
    constant: Option<i64>,
    bytes: Bytes,
    /// Set if those bytes are mapped.
    mapped: Option<Box<Blocks>>,
    /// The least and greatest key of each [`ZONE`]. A constant column needs none.
    zones: Vec<(i64, i64)>,
    min: i64,
    max: i64,
    has_nulls: bool,
    mostly_zero_blocks: usize,
    dictionary: Dictionary,
    index: Option<Lazy<Index>>,
    bloom_filter: Option<Box<Lazy<BloomFilter>>>,
    block_filters: Option<Box<Lazy<BlockFilters>>>,
}

/// An extent that is fetched and checked when it is first asked for.
struct Lazy<T> {
    body: Body,
    extent: Extent,
    checked: OnceLock<Result<T>>,
}

impl<T> Lazy<T> {
    fn new(body: &Body, extent: Extent) -> Self {
        Self { body: body.clone(), extent, checked: OnceLock::new() }
    }

    fn get(&self, open: impl FnOnce(&Body, Extent) -> Result<T>) -> Result<&T> {
        self.checked.get_or_init(|| open(&self.body, self.extent)).as_ref().map_err(Clone::clone)
    }

    fn if_open(&self) -> Option<&T> {
        self.checked.get()?.as_ref().ok()
    }
}

impl Column {
    pub(super) fn open(body: &Body, entry: &ColumnEntry, rows: usize) -> Result<Self> {
        let ColumnEntry { kind, decimals, constant, .. } = *entry;
        check!(kind.is_coded() == entry.dictionary.is_some(), "a dictionary is missing or out of place");
        check!(decimals.is_none_or(|it| kind == Kind::Double && it <= double::MAX_DECIMALS), "bad decimals");
        let open_dictionary = |extent| {
            let (dictionary, lookups) =
                body.open_for_lookups(extent, |it| Dictionary::open(it, entry.expanded_bytes))?;
            Result::<_>::Ok(dictionary.with_lookups(lookups))
        };
        let dictionary = entry.dictionary.map(open_dictionary).transpose()?;
        static OPENED: AtomicU64 = AtomicU64::new(0);
        let mut column = Self {
            serial: Arc::new(OPENED.fetch_add(1, Relaxed)),
            kind,
            decimals,
            rows,
            constant,
            bytes: body.fetch_blocks(entry, rows.div_ceil(BLOCK))?,
            mapped: None,
            zones: Vec::new(),
            min: i64::MAX,
            max: i64::MIN,
            has_nulls: false,
            mostly_zero_blocks: 0,
            dictionary: dictionary.unwrap_or_default(),
            index: entry.index.map(|extent| Lazy::new(body, extent)),
            bloom_filter: entry.bloom_filter.map(|extent| Box::new(Lazy::new(body, extent))),
            block_filters: entry.block_filters.map(|extent| Box::new(Lazy::new(body, extent))),
        };
        match constant {
            Some(key) => (column.min, column.max, column.has_nulls) = (key, key, kind.is_coded() && key == 0),
            None => {
                column.read_directory()?;
                match body.access {
                    Access::Mapped => column.mapped = Some(Blocks::new(&column.bytes, entry, column.blocks())?.into()),
                    Access::InPlace | Access::Copied => column.check_structure()?,
                    Access::Outline => {}
                }
            }
        }
        let (least, most) = column.possible_keys().into_inner();
        let least = if kind.is_coded() { 0 } else { least };
        check!(least <= column.min && column.min <= column.max && column.max <= most, "keys are out of range");
        Ok(column)
    }

    /// Sums up the directory. It reads no block.
    fn read_directory(&mut self) -> Result<()> {
        check!(self.blocks() * BlockEntry::BYTES + SLACK <= self.bytes.len(), "its directory is cut off");
        self.zones = vec![(i64::MAX, i64::MIN); self.blocks().div_ceil(ZONE)];
        let mut last_start = 0;
        for i in 0..self.blocks() {
            let entry @ BlockEntry { min, max, at, packed, flags, .. } = self.entry(i);
            let is_in_order = std::mem::replace(&mut last_start, at) <= at;
            check!(entry.has_sound_flags() && is_in_order, "block {i} is malformed");
            let has_mask = flags & (BlockEntry::NULLS | BlockEntry::ABSENT_ARE_NULL) != 0;
            self.has_nulls |= has_mask || min > max || self.kind.is_coded() && min == 0;
            let is_sparse = flags & BlockEntry::SPARSE != 0 && 2 * usize::from(packed) < self.rows_of(i);
            self.mostly_zero_blocks += usize::from(min == 0 && (max == 0 || is_sparse));
            let zone = &mut self.zones[i / ZONE];
            *zone = (zone.0.min(min), zone.1.max(max));
            (self.min, self.max) = (self.min.min(min), self.max.max(max));
        }
        Ok(())
    }

    /// A mapped file has passed this on its way to the disk, and its checksums say that it has not changed since.
    fn check_structure(&self) -> Result<()> {
        for i in 0..self.blocks() {
            check!(self.try_block(i).is_some_and(|block| block.is_sound()), "block {i} is malformed");
        }
        Ok(())
    }

    /// Fails if the keys of these blocks have changed in a mapped file. Their entries need a check of their own.
    pub fn check_blocks(&self, blocks: impl Iterator<Item = usize>) -> Result<()> {
        self.mapped.as_ref().map_or(Ok(()), |mapped| mapped.check(blocks))
    }

    /// As [`Self::check_blocks`], for the keys of some rows of each block, or of all if none is listed. The rows must ascend.
    /// `checksums` is a table of [`Self::lines`] zeros, which only calls for this column have used since.
    pub fn check_rows<'a>(
        &self,
        blocks: impl Iterator<Item = (usize, &'a [u16])>,
        checksums: &[AtomicU32],
    ) -> Result<()> {
        let Some(mapped) = &self.mapped else { return Ok(()) };
        mapped.check_rows(blocks.map(|(block, rows)| BlockRead { block, entry: self.entry(block), rows }), checksums)
    }

    /// About how many lines of the processor's cache its blocks take, if they are mapped.
    pub fn lines(&self) -> usize {
        self.mapped.as_ref().map_or(0, |mapped| mapped.slots_for_lines())
    }

    /// The mapped bytes that reading a block and then checking it may touch. The first check in a page takes the whole page.
    pub fn bytes_to_read(&self, block: usize) -> &[u8] {
        let Some(mapped) = &self.mapped else { return &[] };
        let blocks = mapped.read_to_check(block);
        let (start, end) = (mapped.start_of(blocks.start), mapped.start_of(blocks.end));
        self.bytes.get(start..end + SLACK).unwrap_or_default()
    }

    /// Fails if the directory's entries for these blocks have changed in a mapped file.
    pub fn check_entries(&self, blocks: Range<usize>) -> Result<()> {
        // The next entry says where the last block ends.
        let place =
            (!blocks.is_empty()).then(|| blocks.start * BlockEntry::BYTES..(blocks.end + 1) * BlockEntry::BYTES);
        self.mapped.as_ref().map_or(Ok(()), |mapped| mapped.directory.check(place.into_iter()))
    }

    /// Fails if anything that has been looked up in its dictionary, index or filters has changed in a mapped file.
    pub fn check_lookups(&self) -> Result<()> {
        let index = self.index.as_ref().and_then(|index| index.if_open()?.lookups.as_ref());
        let bloom_filter = self.bloom_filter.as_ref().and_then(|filter| filter.if_open()?.lookups.as_ref());
        let block_filters = self.block_filters.as_ref().and_then(|filters| filters.if_open()?.lookups.as_ref());
        [self.dictionary.lookups(), index, bloom_filter, block_filters]
            .into_iter()
            .flatten()
            .try_for_each(Lookups::check)
    }

    /// The bytes of its directory and blocks, and a few more.
    pub(super) fn blocks_extent(&self) -> &[u8] {
        &self.bytes
    }

    /// A number that tells this column from every other that this process has opened, even from the same file.
    #[inline]
    pub fn serial(&self) -> u64 {
        *self.serial
    }

    /// A weak reference that dies when the column is closed, so that caches can drop what they hold about it.
    pub fn watch(&self) -> Weak<u64> {
        Arc::downgrade(&self.serial)
    }

    #[inline]
    pub fn kind(&self) -> Kind {
        self.kind
    }

    #[inline]
    pub fn rows(&self) -> usize {
        self.rows
    }

    #[inline]
    pub fn blocks(&self) -> usize {
        self.rows.div_ceil(BLOCK)
    }

    /// The least key. In a coded column with nulls, that is 0.
    #[inline]
    pub fn min(&self) -> i64 {
        self.min
    }

    #[inline]
    pub fn max(&self) -> i64 {
        self.max
    }

    #[inline]
    pub fn has_nulls(&self) -> bool {
        self.has_nulls
    }

    /// Whether [`Block::gather_nonzero`] leaves out most rows of most blocks.
    #[inline]
    pub fn is_mostly_zero(&self) -> bool {
        2 * self.mostly_zero_blocks > self.blocks()
    }

    /// Empty unless the column is coded.
    #[inline]
    pub fn dictionary(&self) -> &Dictionary {
        &self.dictionary
    }

    /// The column's inverted index, if it has one. The index is checked when it is first asked for.
    pub fn index(&self) -> Result<Option<&Index>> {
        let open = |body: &Body, extent| {
            let (mut index, lookups) = body.open_for_lookups(extent, |bytes| Index::open(bytes, self.rows))?;
            index.lookups = lookups;
            Ok(index)
        };
        self.index.as_ref().map(|index| index.get(open)).transpose()
    }

    pub(super) fn bloom_filter(&self) -> Result<Option<&BloomFilter>> {
        let open = |body: &Body, extent| {
            let (mut filter, lookups) = body.open_for_lookups(extent, BloomFilter::open)?;
            filter.lookups = lookups;
            Ok(filter)
        };
        self.bloom_filter.as_ref().map(|filter| filter.get(open)).transpose()
    }

    /// The filters of its blocks, if it has any. They are checked when they are first asked for.
    pub fn block_filters(&self) -> Result<Option<&BlockFilters>> {
        let open = |body: &Body, extent| {
            let (mut filters, lookups) =
                body.open_for_lookups(extent, |bytes| BlockFilters::open(bytes, self.blocks()))?;
            filters.lookups = lookups;
            Ok(filters)
        };
        self.block_filters.as_ref().map(|filters| filters.get(open)).transpose()
    }

    /// False only if no row has the key. A column of numeric ids can usually tell, without reading a block.
    pub fn may_contain(&self, key: i64) -> Result<bool> {
        Ok((self.min..=self.max).contains(&key) && self.bloom_filter()?.is_none_or(|filter| filter.may_contain(key)))
    }

    #[inline(always)]
    fn entry(&self, i: usize) -> BlockEntry {
        match self.constant {
            Some(key) => BlockEntry { min: key, max: key, packed: self.rows_of(i) as u16, ..BlockEntry::default() },
            None => BlockEntry::read(&self.bytes.as_chunks().0[i]),
        }
    }

    #[inline]
    fn rows_of(&self, block: usize) -> usize {
        (self.rows - block * BLOCK).min(BLOCK)
    }

    #[inline(always)]
    fn try_block(&self, i: usize) -> Option<Block<'_>> {
        Block::new(self.entry(i), &self.bytes, self.rows_of(i), self.kind.is_coded())
    }

    /// Returns block `i`, whose first row is `i * BLOCK`. This reads only the directory.
    #[inline(always)]
    pub fn block(&self, i: usize) -> Block<'_> {
        assert!(i < self.blocks());
        self.try_block(i).expect("checked when opened")
    }

    /// Starts loading a block's entry in the directory, which [`Self::prefetch`] has to wait for. Any block will do.
    #[inline(always)]
    pub fn prefetch_entry(&self, i: usize) {
        prefetch(&self.bytes, i * BlockEntry::BYTES);
        prefetch(&self.bytes, (i + 1) * BlockEntry::BYTES - 1);
    }

    /// Prefetches the bytes that reading `rows` of block `i` will need. The rows must ascend, and an empty list means
    /// all rows.
    #[inline(always)]
    pub fn prefetch(&self, i: usize, rows: &[u16]) {
        const LINE: usize = 64;
        let entry = self.entry(i);
        let (at, width, masks) = (entry.at as usize, usize::from(entry.width), entry.masks());
        let end = at + masks * MASK_BYTES + usize::from(entry.packed) * width / 8;
        if entry.coding() != Coding::Plain {
            prefetch(&self.bytes, end);
            prefetch(&self.bytes, end + LINE);
        }
        let byte = |row: &u16| at + usize::from(*row) * width / 8;
        let (from, to) = match (masks, rows) {
            (0, _) if width == 0 => return,
            (0, [first, .., last]) if rows.len() * LINE < byte(last) - byte(first) => {
                return rows.iter().for_each(|row| self.prefetch_word(byte(row)));
            }
            (0, [row]) => return self.prefetch_word(byte(row)),
            (0, [first, .., last]) => (byte(first), byte(last) + 7),
            _ => (at, end),
        };
        for line in 0..(to - from) / LINE + 1 {
            prefetch(&self.bytes, from + line * LINE);
        }
        prefetch(&self.bytes, to);
    }

    /// A value is read as eight bytes, which may lie in two lines.
    #[inline(always)]
    fn prefetch_word(&self, byte: usize) {
        prefetch(&self.bytes, byte);
        prefetch(&self.bytes, byte + 7);
    }

    /// Writes the keys of up to [`BLOCK`] rows that are thinly spread, as [`Block::gather`] would. It does not
    /// branch on their blocks, and starts every load before it needs one. Where a block's bounds say that it does not
    /// `matter`, it takes the least key instead.
    #[inline(always)]
    pub fn gather_spread(&self, rows: &[u32], matter: impl Fn((i64, i64)) -> bool, to: &mut [i64]) {
        const AHEAD: usize = 32;
        /// Marks a row whose key may take more than one load.
        const INDIRECT: u64 = 0x80;
        let (to, bytes) = (&mut to[..rows.len()], &self.bytes[..]);
        if let Some(key) = self.constant {
            return to.fill(key);
        }
        // Each value's first bit, then in a byte its width. In a sparse block, those of its bit in the mask.
        // In the other blocks that are not plain the width is 0, and the first pass only starts a load.
        let places = &mut [0u64; BLOCK][..rows.len()];
        rows.iter().take(AHEAD).for_each(|&row| self.prefetch_entry(row as usize / BLOCK));
        for (i, (place, to)) in places.iter_mut().zip(&mut *to).enumerate() {
            self.prefetch_entry(rows[(i + AHEAD).min(rows.len() - 1)] as usize / BLOCK);
            let BlockEntry { min, max, at, width, flags, .. } =
                BlockEntry::read(&bytes.as_chunks().0[rows[i] as usize / BLOCK]);
            let sparse = flags & BlockEntry::SPARSE != 0;
            let indirect = flags & !BlockEntry::NULLS != 0;
            let stride = if flags & (BlockEntry::SPARSE | BlockEntry::RUNS) != 0 { 1 } else { u64::from(width) };
            let width = if indirect { INDIRECT | u64::from(sparse) } else { stride };
            let start = u64::from(at) + u64::from(flags & BlockEntry::NULLS) * MASK_BYTES as u64;
            let bit = 8 * start + u64::from(rows[i]) % BLOCK as u64 * stride;
            *place = select_unpredictable((min < max) & matter((min, max)), bit << 8 | width, 0);
            *to = min;
            self.prefetch_word((*place >> 11) as usize);
        }
        let mut packed = 0;
        for (i, to) in to.iter_mut().enumerate() {
            let (place, is_indirect) = (places[i], places[i] & INDIRECT != 0);
            let ones = u64::MAX.unbounded_shr(64 - (place % INDIRECT) as u32);
            let value = word(bytes, (place >> 11) as usize) >> (place >> 8 & 7) & ones;
            *to = to.wrapping_add(select_unpredictable(is_indirect, 0, value as i64));
            // The places that have been read make room for the positions of the rows that their blocks must decode.
            places[packed] = i as u64;
            packed += usize::from(is_indirect & (value == ones));
        }
        let packed = places[..packed].iter().map(|&i| (i as usize, rows[i as usize] as usize));
        packed.clone().for_each(|(_, row)| self.prefetch(row / BLOCK, &[(row % BLOCK) as u16]));
        for (i, row) in packed {
            self.block(row / BLOCK).gather(&[(row % BLOCK) as u16], &mut to[i..]);
        }
    }

    /// The least and greatest key of a block.
    #[inline]
    pub fn block_bounds(&self, i: usize) -> (i64, i64) {
        let entry = self.entry(i);
        (entry.min, entry.max)
    }

    /// The least and greatest key of the [`ZONE`] blocks from `i * ZONE`.
    #[inline]
    pub fn zone_bounds(&self, i: usize) -> (i64, i64) {
        self.constant.map_or_else(|| self.zones[i], |key| (key, key))
    }

    /// One row's key, or `None` for null. For many rows, use [`Self::block`].
    #[inline]
    pub fn get(&self, row: usize) -> Option<i64> {
        self.block(row / BLOCK).get(row % BLOCK)
    }

    /// The double that a key of this column stands for. Each segment may scale its doubles differently, so keys of
    /// different segments cannot be compared.
    #[inline]
    pub fn double(&self, key: i64) -> f64 {
        double::value(key, self.decimals)
    }

    pub(super) fn has_unscaled_doubles(&self) -> bool {
        self.kind == Kind::Double && self.decimals.is_none()
    }

    /// Turns keys of a column of doubles into the unscaled keys of their values, which are the same in every file.
    pub fn unscale(&self, keys: &mut [i64]) {
        if self.decimals.is_some() {
            double::convert_all(keys, self.decimals, double::key);
        }
    }

    /// Turns keys of a column of doubles into the bits of their values.
    pub fn to_bits(&self, keys: &mut [i64]) {
        double::convert_all(keys, self.decimals, |double| double.to_bits() as i64);
    }

    /// What one of its keys stands for. Binary values have no such form, and give null.
    pub fn value(&self, key: i64) -> Value {
        match self.kind {
            Kind::Long => Value::Long(key),
            Kind::Double => Value::Double(self.double(key)),
            Kind::Boolean => Value::Boolean(key != 0),
            Kind::String if key != 0 => {
                Value::String(String::from_utf8_lossy(&self.dictionary.get(key as u32)).into_owned())
            }
            Kind::String | Kind::Binary => Value::Null,
        }
    }

    /// The key that stands for `value`, if there is one. That does not mean that any row has it.
    pub fn key_of(&self, value: &Value) -> Option<i64> {
        if let Value::String(text) = value {
            return self.dictionary.code(text.as_bytes()).map(i64::from);
        }
        self.keys_between(Bound::Included(value), Bound::Included(value)).next()
    }

    /// The keys that stand for any of `values`.
    pub fn keys_of(&self, values: &[Value]) -> impl Iterator<Item = i64> {
        const LEAST_AT_ONCE: usize = 8;
        let together = if self.kind == Kind::String && values.len() >= LEAST_AT_ONCE { values.len() } else { 0 };
        let (together, singly) = values.split_at(together);
        let texts =
            together.iter().filter_map(|it| if let Value::String(text) = it { Some(text.as_bytes()) } else { None });
        let codes = self.dictionary.codes_of(&Vec::from_iter(texts));
        codes.into_iter().chain(singly.iter().filter_map(|value| self.key_of(value)))
    }

    /// The keys of the values within the bounds; never that of null. Empty if a bound is of another kind.
    pub fn keys_between(&self, low: Bound<&Value>, high: Bound<&Value>) -> RangeInclusive<i64> {
        let (least, most) = self.possible_keys().into_inner();
        let edge = |bound: Bound<&Value>, upper: bool, open: i128| match bound {
            Bound::Included(value) => self.first_key_from(value, upper),
            Bound::Excluded(value) => self.first_key_from(value, !upper),
            Bound::Unbounded => Some(open),
        };
        match (edge(low, false, least.into()), edge(high, true, i128::from(most) + 1)) {
            (Some(from), Some(to)) if from < to => from as i64..=(to - 1) as i64,
            _ => RangeInclusive::new(1, 0),
        }
    }

    /// The keys whose [unscaled](Self::unscale) keys are among these.
    pub fn keys_of_words(&self, words: RangeInclusive<i64>) -> RangeInclusive<i64> {
        if self.decimals.is_none() {
            return words;
        }
        let [low, high] = [words.start(), words.end()].map(|&word| Value::Double(double::value(word, None)));
        self.keys_between(Bound::Included(&low), Bound::Included(&high))
    }

    fn possible_keys(&self) -> RangeInclusive<i64> {
        match self.kind {
            Kind::String | Kind::Binary => 1..=self.dictionary.len() as i64,
            Kind::Boolean => 0..=1,
            Kind::Double if self.decimals.is_some() => -double::MAX_SCALED..=double::MAX_SCALED,
            Kind::Long | Kind::Double => i64::MIN..=i64::MAX,
        }
    }

    /// The first key whose value is at least `value`, or greater if `strictly`.
    fn first_key_from(&self, value: &Value, strictly: bool) -> Option<i128> {
        let before = |order: std::cmp::Ordering| order.is_lt() || strictly && order.is_eq();
        Some(match (self.kind, value) {
            (Kind::Long, Value::Long(value)) => i128::from(*value) + i128::from(strictly),
            (Kind::Boolean, Value::Boolean(value)) => i128::from(*value) + i128::from(strictly),
            (Kind::String, Value::String(text)) => {
                self.dictionary.partition_point(|it| before(it.cmp(text.as_bytes()))).into()
            }
            (Kind::Double, Value::Double(value)) => {
                let keys = self.possible_keys();
                let (mut from, mut to) = (i128::from(*keys.start()), i128::from(*keys.end()) + 1);
                while from < to {
                    let middle = (from + to) >> 1;
                    if before(self.double(middle as i64).total_cmp(value)) { from = middle + 1 } else { to = middle }
                }
                from
            }
            _ => return None,
        })
    }
}

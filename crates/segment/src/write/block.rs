//! Chooses how to store one block of keys, and stores it.
//!
//! There are two choices. The first is which rows' keys are stored: all, those that a sparse block has, or the first of
//! each run. The second is how those keys are coded: plainly, along a line, through a table, or with exceptions.
//! Anything but the plain form is slower to read, so it must save enough.
//! journal/compression.md has the measurements behind the thresholds.

use super::sort::bounds_of;
use crate::{
    Compression, Mask, double,
    format::{BLOCK, BlockEntry, EXCEPTIONS_HEADER_BYTES, Line, MASK_BYTES, NO_DECIMALS},
    pack::{bytes_for, pack, vectorized, width_for},
};

/// How much smaller than the plain form another must be.
#[derive(Clone, Copy)]
struct Threshold {
    least_saved_bytes: usize,
    most_percent: usize,
}

impl Threshold {
    /// The most bytes that may replace `plain_bytes`.
    fn limit(self, plain_bytes: usize) -> usize {
        plain_bytes.saturating_sub(self.least_saved_bytes).min(plain_bytes * self.most_percent / 100)
    }
}

/// The bytes that one bit for each row of a block takes. The thresholds count their savings in this unit.
const BIT_A_ROW: usize = MASK_BYTES;
/// For the sparse blocks of short-lived files, which use no other form.
const LIGHT_MASK: Threshold = Threshold { least_saved_bytes: 2 * BIT_A_ROW, most_percent: 50 };
/// Sparse blocks and runs take about three times as long to unpack.
const MASK: Threshold = Threshold { least_saved_bytes: 3 * BIT_A_ROW / 2, most_percent: 75 };
/// A block with a table takes up to seven times as long to unpack.
const TABLE: Threshold = Threshold { least_saved_bytes: 2 * BIT_A_ROW, most_percent: 50 };
const LINE: Threshold = Threshold { least_saved_bytes: 4 * BIT_A_ROW, most_percent: 75 };
/// Exceptions add little to unpacking, but single rows are slower to find.
const EXCEPTIONS: Threshold = Threshold { least_saved_bytes: 3 * BIT_A_ROW, most_percent: 90 };
/// How many keys are sampled to find the range in which most of a block's keys lie.
const SAMPLES: usize = 16;

/// Holds the buffers that one column's blocks share.
pub struct BlockWriter {
    compression: Compression,
    /// Whether the keys are the bits of doubles.
    are_doubles: bool,
    stored: Vec<i64>,
    table: TableBuilder,
    packing: [Vec<u64>; 2],
}

impl BlockWriter {
    pub fn new(compression: Compression, are_doubles: bool) -> Self {
        Self {
            compression,
            are_doubles,
            stored: Vec::new(),
            table: TableBuilder::default(),
            packing: Default::default(),
        }
    }

    /// Appends one block, and returns its entry, whose `at` the caller must set. `valid` is `None` if no row is null.
    pub fn write(&mut self, keys: &[i64], valid: Option<&Mask>, to: &mut Vec<u8>) -> BlockEntry {
        let Some(valid) = valid else { return self.write_filled(keys, None, to) };
        if valid.is_empty() {
            return BlockEntry { min: i64::MAX, max: i64::MIN, ..BlockEntry::default() };
        }
        let mut min = i64::MAX;
        valid.for_each(|row| min = min.min(keys[row]));
        let mut filled = [min; BLOCK];
        valid.for_each(|row| filled[row] = keys[row]);
        self.write_filled(&filled[..keys.len()], Some(valid), to)
    }

    /// Null rows must have the least key.
    fn write_filled(&mut self, keys: &[i64], valid: Option<&Mask>, to: &mut Vec<u8>) -> BlockEntry {
        let (min, max) = bounds_of(keys);
        let mut entry = BlockEntry { min, max, at: 0, packed: 0, width: width_for(max.abs_diff(min)), flags: 0 };
        let chosen = self.choose_rows(keys, valid, entry);
        entry.flags = chosen.map_or(0, |(flags, _)| flags);
        if let Some(valid) = valid.filter(|_| entry.flags & BlockEntry::ABSENT_ARE_NULL == 0) {
            entry.flags |= BlockEntry::NULLS;
            valid.write(to);
        }
        let mut stored = keys;
        if let Some((_, rows)) = chosen {
            rows.write(to);
            self.stored.clear();
            self.stored.extend(rows.list(&mut [0; BLOCK]).iter().map(|&row| keys[usize::from(row)]));
            stored = &self.stored;
        }
        entry.packed = stored.len() as u16;
        if self.compression == Compression::Full {
            let plain_bytes = bytes_for(stored.len(), entry.width);
            if let Some(entry) = write_along_line(stored, entry, LINE.limit(plain_bytes), to) {
                return entry;
            }
            let exceptions = Narrowing::best(stored, entry, self.are_doubles, EXCEPTIONS.limit(plain_bytes));
            let limit = TABLE.limit(plain_bytes).min(exceptions.map_or(usize::MAX, |it| it.bytes));
            if self.table.build(stored, entry.width, limit) {
                return self.table.write(entry, to);
            }
            if let Some(exceptions) = exceptions {
                return exceptions.write(stored, entry, to);
            }
        }
        pack_above(stored, min, entry.width, &mut self.packing, to);
        entry
    }

    /// Chooses a sparse or run-length form. Returns its flags and the rows whose keys are stored, or `None` to store
    /// all rows.
    fn choose_rows(&self, keys: &[i64], valid: Option<&Mask>, entry: BlockEntry) -> Option<(u8, Mask)> {
        let threshold = if self.compression == Compression::Full { MASK } else { LIGHT_MASK };
        let limit = threshold.limit(bytes_for(keys.len(), entry.width));
        if limit == 0 {
            return None;
        }
        let above_min = vectorized(
            #[inline(always)]
            || Mask::of(keys, |key| key != entry.min),
        );
        // Each candidate has its flags, its stored rows, and the bytes that its mask adds.
        let candidates = [
            valid.map(|valid| (BlockEntry::SPARSE | BlockEntry::ABSENT_ARE_NULL, *valid, 0)),
            Some((BlockEntry::SPARSE, above_min, MASK_BYTES)),
            (self.compression == Compression::Full).then(|| (BlockEntry::RUNS, run_starts(keys), MASK_BYTES)),
        ];
        let sized = candidates
            .into_iter()
            .flatten()
            .map(|(flags, rows, mask_bytes)| (mask_bytes + bytes_for(rows.count(), entry.width), flags, rows));
        let (bytes, flags, rows) = sized.min_by_key(|candidate| candidate.0)?;
        (bytes <= limit).then_some((flags, rows))
    }
}

/// Packs the keys' distances from `min`. Vector instructions join neighbours until they fill most of a word, which leaves
/// [`pack`] a fraction of its steps.
fn pack_above(keys: &[i64], min: i64, mut width: u8, [joined, spare]: &mut [Vec<u64>; 2], to: &mut Vec<u8>) {
    /// [`pack`] holds up to seven bits of the values before in its word.
    const WIDEST: u8 = 56;
    if width == 0 {
        return;
    }
    let end = to.len() + bytes_for(keys.len(), width);
    let (mut joined, mut spare) = (joined, spare);
    [&mut joined, &mut spare].into_iter().for_each(|buffer| buffer.resize(buffer.len().max(keys.len() + 1), 0));
    let mut count = keys.len();
    vectorized(
        #[inline(always)]
        || {
            for (distance, key) in joined.iter_mut().zip(keys) {
                *distance = key.wrapping_sub(min) as u64;
            }
            while 2 * width <= WIDEST {
                let shift = width;
                joined[count] = 0;
                count = count.div_ceil(2);
                for (both, [first, second]) in spare[..count].iter_mut().zip(joined.as_chunks().0) {
                    *both = first | second << shift;
                }
                std::mem::swap(&mut joined, &mut spare);
                width *= 2;
            }
            pack(joined[..count].iter().copied(), width, to);
        },
    );
    to.truncate(end);
}

fn run_starts(keys: &[i64]) -> Mask {
    let mut starts = [true; BLOCK];
    vectorized(
        #[inline(always)]
        || {
            for ((starts, key), previous) in starts[1..].iter_mut().zip(&keys[1..]).zip(keys) {
                *starts = key != previous;
            }
            Mask::of(&starts[..keys.len()], |starts| starts)
        },
    )
}

/// Appends keys that ascend, as distances from the line through the first and the last, if that takes at most `limit`.
fn write_along_line(keys: &[i64], entry: BlockEntry, limit: usize, to: &mut Vec<u8>) -> Option<BlockEntry> {
    /// Keeps the line's arithmetic from overflowing.
    const WIDEST: u8 = 42;
    if limit == 0 || entry.width > WIDEST || !keys.is_sorted() {
        return None;
    }
    let rise = keys.last()?.abs_diff(keys[0]) * BLOCK as u64 / (keys.len() as u64 - 1).max(1);
    let distances = |line: Line| {
        let offsets = keys.iter().map(move |key| key.abs_diff(entry.min));
        offsets.enumerate().map(move |(position, offset)| offset.wrapping_sub(line.height(position)))
    };
    let lowest = distances(Line { start: 0, rise }).map(|distance| distance as i64).min()?;
    let line = Line { start: lowest as u64, rise };
    let width = width_for(distances(line).max()?);
    if bytes_for(keys.len(), width) + Line::BYTES > limit {
        return None;
    }
    pack(distances(line), width, to);
    to.extend_from_slice([line.start, line.rise].map(u64::to_le_bytes).as_flattened());
    Some(BlockEntry { width, flags: entry.flags | BlockEntry::LINE, ..entry })
}

/// Finds a block's distinct keys.
#[derive(Default)]
struct TableBuilder {
    /// A hash table, probed linearly, of positions in `distinct` plus one.
    slots: Vec<u16>,
    /// In order of arrival, each with its position in that order.
    distinct: Vec<(i64, u16)>,
    /// For each key, its position in `distinct`.
    arrivals: Vec<u16>,
    /// How many blocks to skip before trying a table again. `last_pause` is the length of the next such pause.
    pause: u32,
    last_pause: u32,
}

impl TableBuilder {
    const SLOT_BITS: u32 = 12;
    /// Trying a table costs as much as packing a block several times, and neighbouring blocks are usually alike. So
    /// each consecutive failure skips more blocks, up to this many.
    const LONGEST_PAUSE: u32 = 15;

    fn bytes(keys: usize, distinct: usize, width: u8) -> usize {
        bytes_for(keys, width_for(distinct as u64 - 1)) + 2 + bytes_for(distinct, width)
    }

    /// Returns whether a table stores `keys` of that width in at most `limit` bytes.
    fn build(&mut self, keys: &[i64], width: u8, limit: usize) -> bool {
        if Self::bytes(keys.len(), 2, width) > limit {
            return false;
        }
        if self.pause > 0 {
            self.pause -= 1;
            return false;
        }
        let fits = self.find_distinct(keys, width, limit);
        self.pause = if fits { 0 } else { self.last_pause };
        self.last_pause = if fits { 0 } else { (2 * self.last_pause + 1).min(Self::LONGEST_PAUSE) };
        fits && self.distinct.len() > 1
    }

    fn find_distinct(&mut self, keys: &[i64], width: u8, limit: usize) -> bool {
        self.slots.clear();
        self.slots.resize(1 << Self::SLOT_BITS, 0);
        self.distinct.clear();
        self.arrivals.clear();
        for &key in keys {
            let mut at = ((key as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - Self::SLOT_BITS)) as usize;
            while self.slots[at] != 0 && self.distinct[usize::from(self.slots[at] - 1)].0 != key {
                at = (at + 1) % (1 << Self::SLOT_BITS);
            }
            if self.slots[at] == 0 {
                self.distinct.push((key, self.distinct.len() as u16));
                self.slots[at] = self.distinct.len() as u16;
                if Self::bytes(keys.len(), self.distinct.len(), width) > limit {
                    return false;
                }
            }
            self.arrivals.push(self.slots[at] - 1);
        }
        true
    }

    /// Appends the keys that the table was last built for.
    fn write(&mut self, entry: BlockEntry, to: &mut Vec<u8>) -> BlockEntry {
        self.distinct.sort_unstable_by_key(|&(key, _)| key);
        let mut places = [0u16; BLOCK];
        self.distinct.iter().zip(0..).for_each(|(&(_, arrival), place)| places[usize::from(arrival)] = place);
        let width = width_for(self.distinct.len() as u64 - 1);
        pack(self.arrivals.iter().map(|&arrival| places[usize::from(arrival)].into()), width, to);
        to.extend_from_slice(&(self.distinct.len() as u16).to_le_bytes());
        pack(self.distinct.iter().map(|(key, _)| key.abs_diff(entry.min)), entry.width, to);
        BlockEntry { width, flags: entry.flags | BlockEntry::TABLE, ..entry }
    }
}

/// A way to store most keys as narrow numbers, and the others as exceptions.
#[derive(Clone, Copy)]
struct Narrowing {
    base: i64,
    decimals: Option<u8>,
    width: u8,
    bytes: usize,
}

impl Narrowing {
    /// The smallest encoding with exceptions that a sample suggests, if it takes at most `limit` bytes.
    fn best(keys: &[i64], entry: BlockEntry, are_doubles: bool, limit: usize) -> Option<Self> {
        if keys.len() < SAMPLES || limit == 0 {
            return None;
        }
        let sample: [i64; SAMPLES] = std::array::from_fn(|i| keys[i * keys.len() / SAMPLES]);
        let decimals = are_doubles.then(|| double::usual_decimals(&sample)).flatten();
        let mut sample: Vec<_> = sample.iter().filter_map(|&key| number(key, decimals)).collect();
        sample.sort_unstable();
        // The least and the greatest of the sample may be outliers themselves.
        let (low, high) = (*sample.get(1)?, sample[sample.len().max(3) - 2]);
        if bytes_for(keys.len(), width_for(high.abs_diff(low))) > limit {
            return None;
        }
        let floor = low.saturating_sub_unsigned(high.abs_diff(low).saturating_mul(2));
        let numbers = || keys.iter().filter_map(|&key| number(key, decimals)).filter(|&number| number >= floor);
        let base = numbers().min()?;
        // How many numbers need each width, given that all ones are the marker.
        let mut needing = [0; 65];
        numbers().for_each(|it| needing[(64 - it.abs_diff(base).saturating_add(1).leading_zeros()) as usize] += 1);
        let top = if decimals.is_some() { double::MAX_SCALED } else { i64::MAX };
        let (mut exceptions, mut best) = (keys.len(), None::<Self>);
        for width in 1..entry.width {
            exceptions -= needing[usize::from(width)];
            let marker = (1 << width) - 1;
            let bytes =
                bytes_for(keys.len(), width) + EXCEPTIONS_HEADER_BYTES + bytes_for(exceptions, 16 + entry.width);
            let is_allowed = width_for(marker) == width && marker <= top.abs_diff(base);
            if is_allowed && bytes <= best.map_or(limit, |best| best.bytes) {
                best = Some(Self { base, decimals, width, bytes });
            }
        }
        best
    }

    fn write(self, keys: &[i64], entry: BlockEntry, to: &mut Vec<u8>) -> BlockEntry {
        let marker = (1 << self.width) - 1;
        let mut exceptions = Vec::new();
        let narrow = keys.iter().enumerate().map(|(position, &key)| {
            let number = number(key, self.decimals).filter(|&number| number >= self.base);
            let narrow = number.map_or(marker, |number| number.abs_diff(self.base).min(marker));
            if narrow == marker {
                exceptions.push(position);
            }
            narrow
        });
        pack(narrow, self.width, to);
        to.extend_from_slice(&self.base.to_le_bytes());
        to.push(self.decimals.unwrap_or(NO_DECIMALS));
        to.extend_from_slice(&(exceptions.len() as u16).to_le_bytes());
        exceptions.iter().for_each(|&position| to.extend_from_slice(&(position as u16).to_le_bytes()));
        pack(exceptions.iter().map(|&position| keys[position].abs_diff(entry.min)), entry.width, to);
        BlockEntry { width: self.width, flags: entry.flags | BlockEntry::EXCEPTIONS, ..entry }
    }
}

/// The number that stands for a key: itself, or its double times ten to the `decimals`, if that is whole.
#[inline]
fn number(key: i64, decimals: Option<u8>) -> Option<i64> {
    decimals.map_or(Some(key), |decimals| double::scaled(key, decimals))
}

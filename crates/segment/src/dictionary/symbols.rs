//! Text as shared prefixes and symbols (FSST), so that any one value is decoded in a few nanoseconds.
//!
//! Values come in groups. The first of a group, its *head*, is stored as it is. Each of the others is the length of the
//! prefix that it shares with the head, and then the rest as symbols: bytes that each stand for up to eight bytes.

use super::{LOOKAHEAD, Needle, append_start, clamped_value, clamped_word, needle::Prefixes};
use crate::{
    format::word,
    pack::{SLACK, Simd, pack, width_for},
    prefetch, vectorized,
};
use bytes::Bytes;
use fsst::{Compressor, ESCAPE_CODE as ESCAPE};
use std::ops::Range;

pub const TAG: u8 = 2;
/// Keeps the two numbers of a value's entry within one packed value.
pub const MAX_VALUE_BYTES: usize = 1 << 20;
/// In a larger group the heads take less room, but the other values share less with them.
const GROUP: usize = 32;
const SYMBOL_BYTES: usize = 8;
/// Each of 256 symbols, and then the length of each.
const TABLE_BYTES: usize = 256 * (SYMBOL_BYTES + 1);
/// A group's entry in the directory: where it starts, the width of its entries, and the bits of a prefix in one.
const DIRECTORY_ENTRY_BYTES: usize = 8;
/// The symbols are chosen from the values of about so many groups.
const SAMPLED_GROUPS: usize = 512;

fn shared_prefix(a: &[u8], b: &[u8]) -> usize {
    let words = a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0).take_while(|(a, b)| a == b).count();
    8 * words + a[8 * words..].iter().zip(&b[8 * words..]).take_while(|(a, b)| a == b).count()
}

fn train(values: &[&[u8]]) -> Compressor {
    let groups = values.chunks(GROUP).step_by(values.len().div_ceil(GROUP * SAMPLED_GROUPS));
    let suffixes = groups.flat_map(|group| group[1..].iter().map(|value| &value[shared_prefix(group[0], value)..]));
    Compressor::train(&suffixes.collect())
}

pub fn write(values: &[&[u8]], to: &mut Vec<u8>) {
    to.push(TAG);
    let (start, compressor) = (to.len(), train(values));
    to.resize(start + TABLE_BYTES + values.len().div_ceil(GROUP) * DIRECTORY_ENTRY_BYTES, 0);
    for (i, (symbol, &len)) in compressor.symbol_table().iter().zip(compressor.symbol_lengths()).enumerate() {
        to[start + i * SYMBOL_BYTES..][..SYMBOL_BYTES].copy_from_slice(&symbol.to_u64().to_le_bytes());
        to[start + 256 * SYMBOL_BYTES + i] = len;
    }
    // For each value of a group: its shared prefix, and where its symbols end in the text. The head is all prefix.
    let (mut entries, mut text) = (Vec::new(), Vec::new());
    for (i, group) in values.chunks(GROUP).enumerate() {
        let head = group[0];
        text.clear();
        text.extend_from_slice(head);
        entries.clear();
        for value in group {
            let prefix = shared_prefix(head, value);
            append_symbols(&compressor, &value[prefix..], &mut text);
            entries.push((prefix as u64, text.len() as u64));
        }
        let prefix_bits = usize::BITS - head.len().leading_zeros();
        let width = width_for((text.len() as u64) << prefix_bits | head.len() as u64);
        let place = ((to.len() - start) as u64) << 16 | u64::from(prefix_bits) << 8 | u64::from(width);
        to[start + TABLE_BYTES + i * DIRECTORY_ENTRY_BYTES..][..8].copy_from_slice(&place.to_le_bytes());
        pack(entries.iter().map(|(prefix, end)| end << prefix_bits | prefix), width, to);
        to.extend_from_slice(&text);
    }
}

fn append_symbols(compressor: &Compressor, text: &[u8], to: &mut Vec<u8>) {
    to.reserve(2 * text.len() + SYMBOL_BYTES);
    // SAFETY: there is room even if every byte is escaped, and the compressor says how much of it it has written.
    unsafe {
        let written = compressor.compress_into(text, to.spare_capacity_mut());
        to.set_len(to.len() + written);
    }
}

/// A dictionary that is compressed with symbols.
///
/// Invariant: no symbol is longer than [`SYMBOL_BYTES`], and [`ESCAPE`] is empty.
pub struct Symbols {
    bytes: Bytes,
    count: usize,
    /// A copy of the symbols' lengths. Memory safety relies on them, and mapped bytes can change after their check.
    lengths: Box<[u8; 256]>,
}

/// Where the parts of one value are. Invariant: both end at least [`SLACK`] before the dictionary's bytes do.
#[derive(Clone, Copy, Default)]
struct Located {
    head: usize,
    prefix: usize,
    symbols: usize,
    symbol_count: usize,
}

impl Symbols {
    pub fn open(bytes: Bytes, count: usize) -> Option<Self> {
        if TABLE_BYTES + count.div_ceil(GROUP) * DIRECTORY_ENTRY_BYTES + SLACK > bytes.len() {
            return None;
        }
        let lengths: Box<[u8; 256]> = Box::new(*bytes[256 * SYMBOL_BYTES..].first_chunk()?);
        let is_sound = lengths.iter().all(|&len| usize::from(len) <= SYMBOL_BYTES) && lengths[usize::from(ESCAPE)] == 0;
        is_sound.then_some(Self { bytes, count, lengths })
    }

    pub fn gather(&self, codes: &mut [i64], longest: usize, to: &mut Vec<u8>) {
        let bytes = &self.bytes[..];
        let table = bytes.first_chunk().expect("checked when opened");
        let lengths = &*self.lengths;
        vectorized(
            #[inline(always)]
            move || {
                if let [code] = codes {
                    // A search reads one value after another.
                    return *code =
                        append_value((table, lengths), bytes, self.locate_or_empty(*code as u64), longest, to);
                }
                let mut room = [[0; LOOKAHEAD]; 4];
                // A buffer of its own stays in registers.
                let mut text = std::mem::take(to);
                for codes in codes.chunks_mut(LOOKAHEAD) {
                    for (value, code) in self.locate_all(codes, &mut room).zip(codes) {
                        *code = append_value((table, lengths), bytes, value, longest, &mut text);
                    }
                }
                *to = text;
            },
        );
    }

    pub fn needle(&self, literal: &[u8], ignores_case: bool) -> Needle {
        let texts = self.bytes.as_chunks::<SYMBOL_BYTES>().0;
        let text_of = |symbol: u8| &texts[usize::from(symbol)][..self.lengths[usize::from(symbol)].into()];
        Needle::new(literal, ignores_case, ESCAPE, text_of)
    }

    pub fn search(&self, simd: Simd, needle: &Needle, codes: &[i64], mut visit: impl FnMut(usize)) {
        let (bytes, mut head, mut prefixes) = (&self.bytes[..], 0, Prefixes::default());
        let mut room = [[0; LOOKAHEAD]; 4];
        vectorized(
            #[inline(always)]
            || {
                for (codes, first) in codes.chunks(LOOKAHEAD).zip((0..).step_by(LOOKAHEAD)) {
                    for (value, position) in self.locate_all(codes, &mut room).zip(first..) {
                        if std::mem::replace(&mut head, value.head) != value.head {
                            prefixes.clear();
                        }
                        let symbols = (&bytes[value.symbols..], value.symbol_count);
                        if needle.is_in(simd, &mut prefixes, (&bytes[head..], value.prefix), symbols) {
                            visit(position);
                        }
                    }
                }
            },
        );
    }

    /// Locates up to [`LOOKAHEAD`] values, and starts loading them.
    #[inline(always)]
    fn locate_all<'r>(
        &self,
        codes: &[i64],
        room: &'r mut [[usize; LOOKAHEAD]; 4],
    ) -> impl Iterator<Item = Located> + use<'r> {
        let (bytes, [heads, prefixes, starts, counts]) = (&self.bytes[..], room);
        let len = codes.len().min(LOOKAHEAD);
        for i in 0..len {
            let index = (codes[i] as usize).saturating_sub(1);
            let place = self.place_of_group(index);
            starts[i] = (place >> 16) as usize + index % GROUP * usize::from(place as u8) / 8;
        }
        starts[..len].iter().for_each(|&entry| prefetch(bytes, entry));
        for i in 0..len {
            Located { head: heads[i], prefix: prefixes[i], symbols: starts[i], symbol_count: counts[i] } =
                self.locate_or_empty(codes[i] as u64);
        }
        for i in 0..len {
            prefetch(bytes, heads[i]);
            prefetch(bytes, heads[i] + SLACK - 1);
            prefetch(bytes, starts[i] + 7);
        }
        (0..len).map(move |i| Located {
            head: heads[i],
            prefix: prefixes[i],
            symbols: starts[i],
            symbol_count: counts[i],
        })
    }

    pub fn has_longer(&self, codes: &[u32], limit: usize) -> bool {
        let (table, mut rest) = (self.bytes.first_chunk().expect("checked when opened"), Vec::new());
        let located = codes.iter().filter_map(|&code| self.locate(code as usize));
        located.filter(|value| value.prefix + value.symbol_count * SYMBOL_BYTES > limit).any(|value| {
            rest.clear();
            decode(table, &self.lengths, &self.bytes[value.symbols..], value.symbol_count, &mut rest);
            value.prefix + rest.len() > limit
        })
    }

    /// Gives `note` the places of all bytes on which value `index` depends: the table, and its group.
    pub fn places(&self, index: usize, note: impl Fn(Range<usize>)) {
        let entry = TABLE_BYTES + index / GROUP * DIRECTORY_ENTRY_BYTES;
        let start = (self.place_of_group(index) >> 16) as usize;
        let end = self.locate(index + 1).map_or(usize::MAX, |value| value.symbols + value.symbol_count + 1);
        [0..TABLE_BYTES, entry..entry + DIRECTORY_ENTRY_BYTES, start..end].into_iter().for_each(note);
    }

    #[inline(always)]
    fn place_of_group(&self, index: usize) -> u64 {
        clamped_word(&self.bytes, (TABLE_BYTES + index / GROUP * DIRECTORY_ENTRY_BYTES) as u64)
    }

    /// `None` for null, and where the bytes make no sense.
    #[inline(always)]
    fn locate(&self, code: usize) -> Option<Located> {
        Some(self.locate_or_empty(code as u64)).filter(|value| value.head != 0)
    }

    /// It does not branch.
    #[inline(always)]
    fn locate_or_empty(&self, code: u64) -> Located {
        let index = code.saturating_sub(1);
        let (place, i) = (self.place_of_group(index as usize), index % GROUP as u64);
        let (start, prefix_bits, width) = (place >> 16, (place >> 8) % 32, place % 256);
        let head = start + ((self.count as u64 - (index - i)).min(GROUP as u64) * width).div_ceil(8);
        let entry = clamped_value(&self.bytes, start, width, i);
        let from = clamped_value(&self.bytes, start, width, i.saturating_sub(1)) >> prefix_bits;
        let (prefix, to) = (entry & ((1 << prefix_bits) - 1), entry >> prefix_bits);
        let room = (self.bytes.len() - SLACK) as u64;
        let fits = (code != 0) & (prefix <= from) & (from <= to) & (head <= room) & (to <= room.wrapping_sub(head));
        let kept = |number: u64| if fits { number as usize } else { 0 };
        let (symbols, symbol_count) = (kept(head.wrapping_add(from)), kept(to.wrapping_sub(from)));
        Located { head: kept(head), prefix: kept(prefix), symbols, symbol_count }
    }
}

/// Appends at most the `longest` first bytes of a value, and returns the buffer's length.
#[inline(always)]
fn append_value(
    (texts, lengths): (&[u8; 256 * SYMBOL_BYTES], &[u8; 256]),
    bytes: &[u8],
    value: Located,
    longest: usize,
    to: &mut Vec<u8>,
) -> i64 {
    let start = to.len();
    append_start(&bytes[value.head..], value.prefix, to);
    decode(texts, lengths, &bytes[value.symbols..], value.symbol_count, to);
    to.truncate(start + longest);
    to.len() as i64
}

/// Appends what the first `count` of `symbols` stand for. `symbols` must go on for eight bytes after them.
///
/// The `fsst` crate's decoder trusts its input, and branches on the length of each value. This one takes eight symbols
/// at a time, padded with empty ones, so most values take one turn of the loop.
#[inline(always)]
fn decode(texts: &[u8; 256 * SYMBOL_BYTES], lengths: &[u8; 256], symbols: &[u8], count: usize, to: &mut Vec<u8>) {
    const ONES: u64 = u64::from_le_bytes([1; 8]);
    let mut read = 0;
    loop {
        let next = word(symbols, read);
        // The lowest byte that is an escape gets its top bit set.
        let escapes = (!next).wrapping_sub(ONES) & next & (ONES << 7);
        let before_escape = escapes.trailing_zeros() as usize / 8;
        let taken = before_escape.min(count - read);
        let padded = next | u64::MAX.unbounded_shl(8 * taken as u32);
        to.reserve(8 * SYMBOL_BYTES);
        let (room, mut len) = (to.as_mut_ptr(), to.len());
        for symbol in padded.to_le_bytes().map(usize::from) {
            // SAFETY: each of the eight symbols advances by at most eight bytes, and room for all was just reserved.
            unsafe { room.add(len).cast::<[u8; SYMBOL_BYTES]>().write(texts.as_chunks().0[symbol]) };
            len += usize::from(lengths[symbol]);
        }
        // SAFETY: each symbol has written at least the bytes that it advanced by.
        unsafe { to.set_len(len) };
        read += taken;
        if read < count && taken < 8 {
            to.push(symbols[read + 1]);
            read += 2;
        }
        if read >= count {
            return;
        }
    }
}

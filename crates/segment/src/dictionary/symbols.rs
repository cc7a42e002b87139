//! Text as shared prefixes and symbols (FSST), so that any one value is decoded in a few nanoseconds.
//!
//! Values come in groups. The first of a group, its *head*, is stored as it is. Each of the others is the length of the
//! prefix that it shares with the head, and then the rest as symbols: bytes that each stand for up to eight bytes.

use super::{LOOKAHEAD, append_start};
use crate::{
    format::word,
    pack::{Packed, SLACK, bytes_for, pack, width_for},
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
        let mut located = [Located::default(); LOOKAHEAD];
        vectorized(
            #[inline(always)]
            || {
                for codes in codes.chunks_mut(LOOKAHEAD) {
                    for &code in &*codes {
                        let index = (code as usize).saturating_sub(1);
                        let place = self.place_of_group(index);
                        prefetch(bytes, (place >> 16) as usize + index % GROUP * usize::from(place as u8) / 8);
                    }
                    for (&code, value) in codes.iter().zip(&mut located) {
                        *value = self.locate(code as usize).unwrap_or_default();
                        prefetch(bytes, value.head);
                        prefetch(bytes, value.head + SLACK - 1);
                        prefetch(bytes, value.symbols + 7);
                    }
                    for (code, value) in codes.iter_mut().zip(&located) {
                        let start = to.len();
                        append_start(&bytes[value.head..], value.prefix, to);
                        decode(table, &self.lengths, &bytes[value.symbols..], value.symbol_count, to);
                        to.truncate(start + longest);
                        *code = to.len() as i64;
                    }
                }
            },
        );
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
        word(&self.bytes, TABLE_BYTES + index / GROUP * DIRECTORY_ENTRY_BYTES)
    }

    /// `None` for null, and where the bytes make no sense.
    #[inline(always)]
    fn locate(&self, code: usize) -> Option<Located> {
        let index = code.checked_sub(1)?;
        let (place, i) = (self.place_of_group(index), index % GROUP);
        let (start, prefix_bits, width) = ((place >> 16) as usize, (place >> 8) % 32, place as u8);
        let entries = Packed::new(self.bytes.get(start..)?, (self.count - (index - i)).min(GROUP), width)?;
        let head = start + bytes_for(entries.len(), width);
        let (entry, previous) = (entries.get(i), entries.get(i.saturating_sub(1)));
        let prefix = (entry & ((1 << prefix_bits) - 1)) as usize;
        let (from, to) = ((previous >> prefix_bits) as usize, (entry >> prefix_bits) as usize);
        let fits = prefix <= from && from <= to && to <= self.bytes.len() - SLACK - head;
        fits.then(|| Located { head, prefix, symbols: head + from, symbol_count: to - from })
    }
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

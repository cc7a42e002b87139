//! Ids as numbers: values of one length that differ only in hexadecimal or decimal digits, such as UUIDs or
//! `u-00c0ffee`.
//!
//! A digit takes four bits. The first 16 digits of each value are its *leading number*. Those ascend, so each group of
//! them is stored as a straight line and their distances from it. Later digits are stored as they are.

use super::{LOOKAHEAD, append_start, clamped_value, clamped_word};
use crate::{
    pack::{SLACK, pack, width_for},
    prefetch, vectorized,
};
use bytes::Bytes;
use std::ops::Range;

pub const TAG: u8 = 1;
/// Room for a SHA-256 with a prefix.
const MAX_VALUE_BYTES: usize = 96;
/// The digits in a `u64`, and the bytes that are spelled at once.
const WORD_DIGITS: usize = 16;
/// The values that share a line. Fewer fit their line better, but each line takes [`GROUP_BYTES`].
const GROUP: usize = 128;
/// A line's base and step, and where its distances are packed and at what width.
const GROUP_BYTES: usize = 24;
/// Marks a digit in a template. It never occurs in UTF-8.
const DIGIT: u8 = 0xff;

/// What all values have in common.
pub struct Template {
    /// Their bytes, with [`DIGIT`] where they differ.
    bytes: Vec<u8>,
    /// The digit for ten: `a` or `A`.
    ten: u8,
}

impl Template {
    /// `None` unless the values, which are UTF-8, are ids.
    pub fn of(values: &[&[u8]]) -> Option<Self> {
        let first = *values.first()?;
        if first.len() > MAX_VALUE_BYTES || values.iter().any(|value| value.len() != first.len()) {
            return None;
        }
        // For each position, the bits in which any value differs from the first, and the classes of its bytes.
        let (mut differences, mut classes) = ([0; MAX_VALUE_BYTES], [0; MAX_VALUE_BYTES]);
        const NOT_UPPER: u8 = 1;
        const NOT_LOWER: u8 = 2;
        for value in values {
            for (((difference, class), &byte), &first) in
                differences.iter_mut().zip(&mut classes).zip(*value).zip(first)
            {
                *difference |= byte ^ first;
                *class |= if matches!(byte, b'0'..=b'9' | b'A'..=b'F') { 0 } else { NOT_UPPER };
                *class |= if matches!(byte, b'0'..=b'9' | b'a'..=b'f') { 0 } else { NOT_LOWER };
            }
        }
        let varying = (0..first.len()).filter(|&at| differences[at] != 0);
        let ten = match varying.map(|at| classes[at]).reduce(|all, class| all | class)? {
            0 | NOT_UPPER => b'a',
            NOT_LOWER => b'A',
            _ => return None,
        };
        let bytes = first.iter().zip(differences).map(|(&byte, difference)| if difference == 0 { byte } else { DIGIT });
        Some(Self { bytes: bytes.collect(), ten })
    }

    fn digit_positions(&self) -> Vec<usize> {
        (0..self.bytes.len()).filter(|&at| self.bytes[at] == DIGIT).collect()
    }
}

/// The number whose hexadecimal digits are at some positions of `value`.
fn number(value: &[u8], positions: &[usize]) -> u64 {
    // The low bits of a letter count from 1, and only letters have bit 6.
    positions.iter().fold(0, |number, &at| number << 4 | u64::from((value[at] & 15) + 9 * (value[at] >> 6)))
}

/// The bytes that a value's digits after its leading number take.
fn tail_bytes(digits: usize) -> usize {
    digits.saturating_sub(WORD_DIGITS).div_ceil(2)
}

pub fn write(values: &[&[u8]], template: &Template, to: &mut Vec<u8>) {
    to.push(TAG);
    let start = to.len();
    to.push(template.ten);
    to.extend_from_slice(&template.bytes);
    let positions = template.digit_positions();
    let (leading, later) = positions.split_at(positions.len().min(WORD_DIGITS));
    let directory = to.len();
    to.resize(directory + values.len().div_ceil(GROUP) * GROUP_BYTES, 0);
    for value in values {
        for positions in later.chunks(WORD_DIGITS) {
            to.extend_from_slice(&number(value, positions).to_le_bytes()[..positions.len().div_ceil(2)]);
        }
    }
    for (i, group) in values.chunks(GROUP).enumerate() {
        let numbers: Vec<_> = group.iter().map(|value| number(value, leading)).collect();
        let step = (numbers[numbers.len() - 1] - numbers[0]) / (numbers.len() as u64 - 1).max(1);
        // The numbers ascend, so these differ by no more than the last number does from the first.
        let above_line = |i: usize| i128::from(numbers[i]) - i128::from(step * i as u64);
        let base = (0..numbers.len()).map(above_line).min().expect("a group has values");
        let distances = (0..numbers.len()).map(|i| (above_line(i) - base) as u64);
        let width = width_for(distances.clone().max().unwrap_or(0));
        let entry = [base as u64, step, ((to.len() - start) as u64) << 8 | u64::from(width)];
        to[directory + i * GROUP_BYTES..][..GROUP_BYTES].copy_from_slice(entry.map(u64::to_le_bytes).as_flattened());
        pack(distances, width, to);
    }
}

/// A dictionary of ids that are stored as numbers.
pub struct Ids {
    bytes: Bytes,
    value_bytes: usize,
    /// What to add to a digit above nine, beside `b'0'`.
    letter_offset: u8,
    directory: usize,
    tails: usize,
    tail_bytes: usize,
    /// In order. Together they cover a value, and a later one overwrites the end of an earlier one.
    pieces: Vec<Piece>,
}

/// Sixteen bytes of a value: some digits of one word, and then constant bytes.
struct Piece {
    /// Where it starts in the value.
    at: usize,
    /// The word that has its digits: 0 for the leading number, and the following ones in the tail.
    word: usize,
    /// Moves its first digit to the top of that word.
    shift: u32,
    /// Has ones in the bytes that are digits.
    digits: u128,
    constant: u128,
}

impl Ids {
    pub fn open(bytes: Bytes, count: usize, value_bytes: usize) -> Option<Self> {
        if value_bytes > MAX_VALUE_BYTES || !matches!(bytes[0], b'a' | b'A') {
            return None;
        }
        let template = bytes.get(1..1 + value_bytes)?;
        let digits = template.iter().filter(|&&byte| byte == DIGIT).count();
        let (directory, tail_bytes) = (1 + value_bytes, tail_bytes(digits));
        let tails = directory + count.div_ceil(GROUP) * GROUP_BYTES;
        if tails + count * tail_bytes + SLACK > bytes.len() {
            return None;
        }
        let (pieces, letter_offset) = (pieces(template, digits), bytes[0] - b'0' - 10);
        Some(Self { bytes, value_bytes, letter_offset, directory, tails, tail_bytes, pieces })
    }

    pub fn gather(&self, codes: &mut [i64], to: &mut Vec<u8>) {
        let stride = self.value_bytes + WORD_DIGITS;
        to.reserve(codes.len() * self.value_bytes + SLACK);
        // The values are spelled a piece at a time, each with room for the end of its last piece.
        let mut spelled = vec![0; codes.len().min(LOOKAHEAD) * stride + SLACK];
        vectorized(
            #[inline(always)]
            move || {
                let mut chunks = codes.chunks_mut(LOOKAHEAD).peekable();
                while let Some(codes) = chunks.next() {
                    if let Some(next) = chunks.peek() {
                        self.prefetch(next);
                    }
                    self.spell(codes, stride, &mut spelled);
                    for (i, code) in codes.iter_mut().enumerate() {
                        append_start(&spelled[i * stride..], if *code == 0 { 0 } else { self.value_bytes }, to);
                        *code = to.len() as i64;
                    }
                }
            },
        );
    }

    /// Gives `note` the places of all bytes on which value `index` depends.
    pub fn places(&self, index: usize, note: impl Fn(Range<usize>)) {
        let (entry, [.., place]) = (self.directory + index / GROUP * GROUP_BYTES, self.line(index));
        let distance = (place >> 8) as usize + index % GROUP * usize::from(place as u8) / 8;
        let tail = self.tails + index * self.tail_bytes;
        [entry..entry + GROUP_BYTES, distance..distance + 8, tail..tail + self.tail_bytes].into_iter().for_each(note);
    }

    /// The base, the step and the place of the line that value `index` is on.
    #[inline(always)]
    fn line(&self, index: usize) -> [u64; 3] {
        let entry = (self.directory + index / GROUP * GROUP_BYTES) as u64;
        [clamped_word(&self.bytes, entry), clamped_word(&self.bytes, entry + 8), clamped_word(&self.bytes, entry + 16)]
    }

    /// Starts to load the digits of up to [`LOOKAHEAD`] codes.
    #[inline(always)]
    fn prefetch(&self, codes: &[i64]) {
        let (mut distances, mut tails) = ([0; LOOKAHEAD], [0; LOOKAHEAD]);
        for i in 0..codes.len().min(LOOKAHEAD) {
            let index = (codes[i] as usize).saturating_sub(1);
            let [.., place] = self.line(index);
            distances[i] = (place >> 8) as usize + index % GROUP * usize::from(place as u8) / 8;
            tails[i] = self.tails + index * self.tail_bytes;
        }
        for i in 0..codes.len().min(LOOKAHEAD) {
            prefetch(&self.bytes, distances[i]);
            prefetch(&self.bytes, distances[i] + 7);
            prefetch(&self.bytes, tails[i]);
        }
    }

    /// Writes the values of up to [`LOOKAHEAD`] codes, `stride` bytes apart. Null gets some value too.
    #[inline(always)]
    fn spell(&self, codes: &[i64], stride: usize, to: &mut [u8]) {
        let (numbers, mut word_held) = (&mut [0; LOOKAHEAD][..codes.len()], None);
        let (bytes, letter_offset) = (&self.bytes[..], self.letter_offset);
        for &Piece { at, word, shift, digits, constant } in &self.pieces {
            let is_held = digits == 0 || word_held.replace(word) == Some(word);
            let index = |i: usize| (codes[i] as usize).saturating_sub(1);
            if !is_held && word == 0 {
                for (i, number) in numbers.iter_mut().enumerate() {
                    let ([base, step, place], nth) = (self.line(index(i)), (index(i) % GROUP) as u64);
                    let distance = clamped_value(bytes, place >> 8, place % 256, nth);
                    *number = base.wrapping_add(step.wrapping_mul(nth)).wrapping_add(distance);
                }
            } else if !is_held {
                for (i, number) in numbers.iter_mut().enumerate() {
                    *number = clamped_word(bytes, (self.tails + index(i) * self.tail_bytes + 8 * (word - 1)) as u64);
                }
            }
            for (value, number) in to[at..].chunks_mut(stride).zip(&*numbers) {
                value[..WORD_DIGITS].copy_from_slice(&spell_piece(number << shift, letter_offset, digits, constant));
            }
        }
    }
}

/// The 16 digits of `number`, the most significant first, where `mask` has ones. The other bytes are `constant`'s.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn spell_piece(number: u64, letter_offset: u8, mask: u128, constant: u128) -> [u8; WORD_DIGITS] {
    use std::{arch::x86_64::*, mem::transmute};
    // SAFETY: SSE2 is part of x86-64, and all three types are 16 plain bytes.
    unsafe {
        let pairs = _mm_cvtsi64_si128(number.swap_bytes() as i64);
        let digits = _mm_and_si128(_mm_unpacklo_epi8(_mm_srli_epi64::<4>(pairs), pairs), _mm_set1_epi8(15));
        let offsets = _mm_and_si128(_mm_cmpgt_epi8(digits, _mm_set1_epi8(9)), _mm_set1_epi8(letter_offset as i8));
        let spelled = _mm_add_epi8(_mm_add_epi8(digits, _mm_set1_epi8(b'0' as i8)), offsets);
        let (mask, constant) = (transmute::<u128, __m128i>(mask), transmute::<u128, __m128i>(constant));
        transmute::<__m128i, [u8; WORD_DIGITS]>(_mm_or_si128(_mm_and_si128(spelled, mask), constant))
    }
}

#[cfg(not(target_arch = "x86_64"))]
#[inline(always)]
fn spell_piece(number: u64, letter_offset: u8, mask: u128, constant: u128) -> [u8; WORD_DIGITS] {
    let digits: [u8; WORD_DIGITS] = std::array::from_fn(|i| (number >> (60 - 4 * i)) as u8 & 15);
    let spelled = digits.map(|digit| digit + b'0' + if digit > 9 { letter_offset } else { 0 });
    (u128::from_le_bytes(spelled) & mask | constant).to_le_bytes()
}

/// Cuts a template that has so many digits into pieces.
fn pieces(template: &[u8], all_digits: usize) -> Vec<Piece> {
    let (mut pieces, mut at, mut digits_before) = (Vec::new(), 0, 0);
    while at < template.len() {
        let (word, used) = (digits_before / WORD_DIGITS, digits_before % WORD_DIGITS);
        let window = &template[at..template.len().min(at + WORD_DIGITS)];
        let digits = window.iter().take(WORD_DIGITS - used).take_while(|&&byte| byte == DIGIT).count();
        let constants = window[digits..].iter().take_while(|&&byte| byte != DIGIT).count();
        let mut constant = [0; WORD_DIGITS];
        constant[digits..][..constants].copy_from_slice(&window[digits..][..constants]);
        let digits_in_word = (all_digits - word * WORD_DIGITS).min(WORD_DIGITS);
        // A piece without digits may come after the last word, which must then not be read.
        let (word, shift) = if digits == 0 { (0, 0) } else { (word, 4 * (WORD_DIGITS - digits_in_word + used) as u32) };
        let mask = u128::MAX.unbounded_shr(8 * (WORD_DIGITS - digits) as u32);
        pieces.push(Piece { at, word, shift, digits: mask, constant: u128::from_le_bytes(constant) });
        (at, digits_before) = (at + digits + constants, digits_before + digits);
    }
    pieces
}

//! JSON's tokens, read from a record that is known to be UTF-8.

use crate::value::Text;
use baton_types::shaping::Decoding;
use std::ops::Range;

/// A word with 1 in each byte. Multiplying it by a byte repeats that byte, to test eight bytes at once.
const ONES: u64 = u64::from_le_bytes([1; 8]);

/// Why a value was refused.
#[derive(Clone, Copy)]
pub enum Fault {
    Malformed,
    TooDeep,
}

pub type Step<T> = Result<T, Fault>;

/// A bit for each quote, backslash or control character. Most strings end within so many bytes, so the loop around this is
/// predictable.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn stops_among(bytes: &[u8; 32]) -> u32 {
    use std::arch::x86_64::*;
    // SAFETY: each load takes 16 of the bytes, and SSE2 is part of x86-64.
    let half = |at: usize| unsafe {
        let bytes = _mm_loadu_si128(bytes[at..].as_ptr().cast());
        let equal = |byte: u8| _mm_cmpeq_epi8(bytes, _mm_set1_epi8(byte as i8));
        let is_control = _mm_cmpeq_epi8(bytes, _mm_min_epu8(bytes, _mm_set1_epi8(0x1f)));
        _mm_movemask_epi8(_mm_or_si128(_mm_or_si128(equal(b'"'), equal(b'\\')), is_control)) as u32
    };
    half(0) | half(16) << 16
}

/// A read position in a record.
#[derive(Clone, Copy)]
pub struct Cursor<'a> {
    pub record: &'a [u8],
    pub at: usize,
}

impl Cursor<'_> {
    /// Runs a function that is not inlined on a copy, so that the compiler can keep this cursor in registers.
    #[inline(always)]
    pub fn on_copy<T>(&mut self, read: impl FnOnce(&mut Self) -> T) -> T {
        let mut copy = *self;
        let outcome = read(&mut copy);
        self.at = copy.at;
        outcome
    }

    /// The byte here, or 0 at the end.
    #[inline(always)]
    fn byte(&self) -> u8 {
        self.record.get(self.at).copied().unwrap_or(0)
    }

    /// Skips white space and returns the next byte without consuming it, or 0 at the end.
    #[inline(always)]
    pub fn peek(&mut self) -> u8 {
        while self.byte() <= b' ' && matches!(self.byte(), b' ' | b'\t' | b'\n' | b'\r') {
            self.at += 1;
        }
        self.byte()
    }

    /// Skips white space, and consumes the next byte if it is `byte`. Returns whether it was.
    #[inline(always)]
    pub fn take(&mut self, byte: u8) -> bool {
        self.peek();
        self.take_here(byte)
    }

    #[inline(always)]
    fn take_here(&mut self, byte: u8) -> bool {
        // Do not add the comparison as a number: rustc 1.95 miscompiles that (rust-lang/rust#158206).
        if self.byte() != byte {
            return false;
        }
        self.at += 1;
        true
    }

    #[inline(always)]
    pub fn expect(&mut self, byte: u8) -> Step<()> {
        if self.take(byte) { Ok(()) } else { Err(Fault::Malformed) }
    }

    /// Consumes a comma and returns true, or consumes the closing bracket `end` and returns false.
    #[inline(always)]
    pub fn more(&mut self, end: u8) -> Step<bool> {
        if self.take(b',') { Ok(true) } else { self.expect(end).map(|()| false) }
    }

    #[inline(always)]
    pub fn literal(&mut self, text: &[u8]) -> Step<()> {
        if !self.record[self.at..].starts_with(text) {
            return Err(Fault::Malformed);
        }
        self.at += text.len();
        Ok(())
    }

    #[inline(always)]
    pub fn key(&mut self, unescaped: &mut Vec<u8>, decoding: Decoding) -> Step<Text> {
        let key = self.string(unescaped, decoding)?;
        self.expect(b':').map(|()| key)
    }

    /// Reads at least one digit, and gives their value modulo 2^64.
    #[inline(always)]
    fn digits(&mut self) -> Step<u64> {
        let (start, mut value) = (self.at, 0u64);
        while let Some(bytes) = self.record[self.at..].first_chunk() {
            let digits = u64::from_le_bytes(*bytes) ^ (ONES * u64::from(b'0'));
            let count = ((digits.wrapping_add(ONES * 0x76) | digits) & (ONES << 7)).trailing_zeros() / 8;
            // Move the digits to the top, then join neighbours: pairs, fours, all eight.
            let mut joined = digits.unbounded_shl(64 - 8 * count);
            joined = (joined * 10 + (joined >> 8)) & 0x00ff_00ff_00ff_00ff;
            joined = (joined * 100 + (joined >> 16)) & 0x0000_ffff_0000_ffff;
            joined = (joined.wrapping_mul(10_000) + (joined >> 32)) & 0xffff_ffff;
            const POWERS: [u64; 9] = [1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000];
            value = value.wrapping_mul(POWERS[count as usize]).wrapping_add(joined);
            self.at += count as usize;
            if !self.byte().is_ascii_digit() {
                break;
            }
        }
        while let digit @ b'0'..=b'9' = self.byte() {
            value = value.wrapping_mul(10).wrapping_add(u64::from(digit - b'0'));
            self.at += 1;
        }
        if self.at > start { Ok(value) } else { Err(Fault::Malformed) }
    }

    /// Reads any number, and gives its value if it is written as an integer and fits. A string column keeps the sign of `-0`.
    #[inline(always)]
    pub fn number(&mut self) -> Step<Option<i64>> {
        let negative = self.take_here(b'-');
        let (start, first) = (self.at, self.byte());
        let size = self.digits()?;
        let end = self.at;
        if first == b'0' && end - start > 1 {
            return Err(Fault::Malformed);
        }
        if self.take_here(b'.') {
            self.digits()?;
        }
        if self.byte() | 0x20 == b'e' {
            self.at += 1;
            _ = self.take_here(b'+') || self.take_here(b'-');
            self.digits()?;
        }
        let value = if negative { 0i64.checked_sub_unsigned(size).filter(|_| size > 0) } else { size.try_into().ok() };
        Ok(value.filter(|_| self.at == end && end - start <= 19))
    }

    /// Reads a number with a fraction, no exponent and at most 15 digits. Those digits and the power of ten are exact as
    /// doubles, so their quotient is the nearest double. After `None` the cursor is of no use.
    #[inline(always)]
    pub fn short_fraction(&mut self) -> Option<f64> {
        const MOST_DIGITS: usize = 15;
        const POWERS: [u64; MOST_DIGITS] = {
            let (mut powers, mut n) = ([1; MOST_DIGITS], 1);
            while n < MOST_DIGITS {
                powers[n] = 10 * powers[n - 1];
                n += 1;
            }
            powers
        };
        let negative = self.take_here(b'-');
        let (start, first) = (self.at, self.byte());
        let (whole, point) = (self.digits().ok()?, self.at);
        let fraction = self.take_here(b'.').then(|| self.digits().ok())??;
        if first == b'0' && point - start > 1 || self.at - start > MOST_DIGITS + 1 || self.byte() | 0x20 == b'e' {
            return None;
        }
        let power = POWERS[self.at - point - 1];
        let size = (whole * power + fraction) as f64 / power as f64;
        Some(if negative { -size } else { size })
    }

    /// Moves to the next quote, backslash or control character, or to the end.
    #[inline(always)]
    fn skip_plain(&mut self) {
        #[cfg(target_arch = "x86_64")]
        while let Some(bytes) = self.record[self.at..].first_chunk() {
            let stops = stops_among(bytes);
            self.at += stops.trailing_zeros() as usize;
            if stops != 0 {
                return;
            }
        }
        while let Some(bytes) = self.record[self.at..].first_chunk() {
            let word = u64::from_le_bytes(*bytes);
            // The lowest byte that is below `limit` gets its top bit set.
            let below = |word: u64, limit: u8| word.wrapping_sub(ONES * u64::from(limit)) & !word & (ONES << 7);
            let equal = |byte: u8| below(word ^ (ONES * u64::from(byte)), 1);
            let stops = equal(b'"') | equal(b'\\') | below(word, b' ');
            if stops != 0 {
                self.at += stops.trailing_zeros() as usize / 8;
                return;
            }
            self.at += 8;
        }
        while !matches!(self.byte(), b'"' | b'\\' | ..b' ') {
            self.at += 1;
        }
    }

    /// Reads the string that starts here, unless it has an escape or is malformed.
    #[inline(always)]
    pub fn plain_string(&mut self) -> Option<Range<usize>> {
        self.at += 1;
        let start = self.at;
        self.skip_plain();
        self.take_here(b'"').then(|| start..self.at - 1)
    }

    #[inline(always)]
    pub fn string(&mut self, unescaped: &mut Vec<u8>, decoding: Decoding) -> Step<Text> {
        self.expect(b'"')?;
        let start = self.at;
        self.skip_plain();
        if self.byte() != b'"' {
            return self.on_copy(|it| it.escaped_string(start, unescaped, decoding));
        }
        self.at += 1;
        Ok(Text::in_record(start..self.at - 1))
    }

    #[cold]
    fn escaped_string(&mut self, mut plain: usize, unescaped: &mut Vec<u8>, decoding: Decoding) -> Step<Text> {
        let start = unescaped.len();
        loop {
            unescaped.extend_from_slice(&self.record[plain..self.at]);
            if self.literal(b"\"").is_ok() {
                return Ok(Text::since(start, unescaped));
            }
            // JavaScript cuts strings between the halves of a surrogate pair.
            let replacement = (decoding >= Decoding::V0_4).then_some(char::REPLACEMENT_CHARACTER);
            let letter = self.escape()?.or(replacement).ok_or(Fault::Malformed)?;
            unescaped.extend_from_slice(letter.encode_utf8(&mut [0; 4]).as_bytes());
            plain = self.at;
            self.skip_plain();
        }
    }

    /// `None` for half a surrogate pair.
    fn escape(&mut self) -> Step<Option<char>> {
        self.literal(b"\\")?;
        if let Some(i) = b"\"\\/bfnrt".iter().position(|&letter| letter == self.byte()) {
            self.at += 1;
            return Ok(Some(b"\"\\/\x08\x0c\n\r\t"[i].into()));
        }
        let first = self.code_unit(b"u")?;
        let mut after_pair = *self;
        if (0xd800..0xdc00).contains(&first)
            && let Ok(second) = after_pair.code_unit(b"\\u")
            && let Some(Ok(letter)) = char::decode_utf16([first, second]).next()
        {
            self.at = after_pair.at;
            return Ok(Some(letter));
        }
        Ok(char::from_u32(first.into()))
    }

    fn code_unit(&mut self, prefix: &[u8]) -> Step<u16> {
        self.literal(prefix)?;
        (0..4).try_fold(0, |unit, _| {
            let digit = char::from(self.byte()).to_digit(16).ok_or(Fault::Malformed)?;
            self.at += 1;
            Ok(unit << 4 | digit as u16)
        })
    }

    /// Checks a string and moves past it. An unpaired surrogate is accepted, since a string that is not stored should
    /// not get its record rejected.
    fn skip_string(&mut self) -> Step<()> {
        self.expect(b'"')?;
        self.skip_plain();
        while self.literal(b"\"").is_err() {
            if self.record[self.at..].starts_with(b"\\u") {
                _ = self.code_unit(b"\\u")?
            } else {
                _ = self.escape()?
            }
            self.skip_plain();
        }
        Ok(())
    }

    /// Checks a value of any type and moves past it. `depth` is how many more levels of nesting are allowed.
    pub fn skip(&mut self, depth: usize) -> Step<()> {
        let end = match self.peek() {
            b'"' => return self.skip_string(),
            b't' => return self.literal(b"true"),
            b'f' => return self.literal(b"false"),
            b'n' => return self.literal(b"null"),
            b'{' => b'}',
            b'[' => b']',
            _ => return self.number().map(drop),
        };
        let depth = depth.checked_sub(1).ok_or(Fault::TooDeep)?;
        self.at += 1;
        let mut more = !self.take(end);
        while more {
            if end == b'}' {
                self.skip_string()?;
                self.expect(b':')?;
            }
            self.skip(depth)?;
            more = self.more(end)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_fraction_is_the_double_that_the_standard_library_reads() {
        let read = |text: &str| Cursor { record: format!("{text},       ").as_bytes(), at: 0 }.short_fraction();
        for n in 0..200_000u64 {
            let digits = (n.wrapping_mul(0x9e37_79b9_7f4a_7c15) % 10u64.pow(2 + n as u32 % 14)).to_string();
            let (whole, fraction) = digits.split_at(n as usize / 14 % digits.len());
            let text =
                format!("{}{}.{fraction}", ["", "-"][n as usize % 2], if whole.is_empty() { "0" } else { whole });
            let is_short = text.bytes().filter(u8::is_ascii_digit).count() <= 15;
            assert_eq!(
                read(&text).map(f64::to_bits),
                is_short.then(|| text.parse::<f64>().unwrap().to_bits()),
                "{text}"
            );
        }
        for other in ["1", "01.5", "1.", "-.5", "1.5e3", "1.5E3", "1e3", "-", "0.0000000000000001"] {
            assert_eq!(read(other), None, "{other}");
        }
    }
}

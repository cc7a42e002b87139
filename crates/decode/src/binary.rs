//! What Avro's and Protobuf's encodings have in common.

use crate::{
    rejection::{Rejection, Result},
    value::Text,
};
use std::ops::Range;

/// The bytes of a record from `at` on. A nested message gets a reader whose `bytes` end where it does.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    pub bytes: &'a [u8],
    pub at: usize,
}

impl Reader<'_> {
    #[inline(always)]
    pub fn is_done(&self) -> bool {
        self.at >= self.bytes.len()
    }

    /// Reads an unsigned variable-length integer, which has seven bits in each byte, the lowest first.
    #[inline(always)]
    pub fn varint(&mut self) -> Result<u64> {
        let mut value = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = *self.bytes.get(self.at).ok_or_else(cut_short)?;
            self.at += 1;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 && (shift < 63 || byte < 2) {
                return Ok(value);
            }
        }
        Err(Rejection::new(format_args!("the number before byte {} has over 64 bits", self.at)))
    }

    #[inline(always)]
    pub fn zigzag(&mut self) -> Result<i64> {
        self.varint().map(unzigzag)
    }

    /// Moves past the next `len` bytes, and returns their range in the record.
    #[inline(always)]
    pub fn take(&mut self, len: u64) -> Result<Range<usize>> {
        if len > (self.bytes.len() - self.at) as u64 {
            return Err(cut_short());
        }
        self.at += len as usize;
        Ok(self.at - len as usize..self.at)
    }

    #[inline(always)]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let bytes = *self.bytes[self.at..].first_chunk().ok_or_else(cut_short)?;
        self.at += N;
        Ok(bytes)
    }
}

/// The signed number that is written as `bits`: 0, -1, 1, -2 and so on.
#[inline(always)]
pub fn unzigzag(bits: u64) -> i64 {
    (bits >> 1) as i64 ^ -((bits & 1) as i64)
}

/// Returns a range of the record as a text, or a rejection if the bytes are not UTF-8.
#[inline(always)]
pub fn utf8(record: &[u8], range: Range<usize>) -> Result<Text> {
    // Most strings are short. Testing a fixed number of bytes takes no branch on the length, which would often be mispredicted.
    let head = record[range.start..].first_chunk().filter(|_| range.len() <= size_of::<u128>());
    let is_short_ascii = head.is_some_and(|bytes| {
        let first_high_bit = (u128::from_le_bytes(*bytes) & u128::from_le_bytes([0x80; 16])).trailing_zeros();
        first_high_bit as usize / 8 >= range.len()
    });
    let bytes = &record[range.clone()];
    if is_short_ascii || bytes.is_ascii() || str::from_utf8(bytes).is_ok() {
        return Ok(Text::in_record(range));
    }
    Err(Rejection::expected("UTF-8"))
}

#[cold]
fn cut_short() -> Rejection {
    Rejection::new("the record ends too soon, or has another schema")
}

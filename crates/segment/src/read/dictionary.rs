//! The distinct values of a coded column, in the order of their bytes.

use crate::{
    Error, Kind, MAX_SECTION_ROWS, Result, check,
    format::word,
    pack::{Packed, SLACK, bytes_for},
};
use bytes::Bytes;
use std::ops::{Range, RangeInclusive};

/// Codes run from 1 to [`Self::len`]. The code 0 stands for null, and reads as empty.
#[derive(Default)]
pub struct Dictionary {
    len: u32,
    width: u8,
    /// Packed: where the value of each code starts, from code 0, and where the last ends.
    starts: Bytes,
    values: Bytes,
    longest: usize,
}

impl Dictionary {
    pub(super) fn open(bytes: Bytes, kind: Kind) -> Result<Self> {
        let (len, width) = (word(&bytes, 0) as u32, bytes[4]);
        check!(len as usize <= MAX_SECTION_ROWS, "its dictionary is too long");
        let starts = Packed::new(&bytes[5..], len as usize + 2, width);
        let starts = starts.ok_or_else(|| Error::Corrupt("its dictionary is cut off".into()))?;
        let values = bytes.slice(5 + bytes_for(starts.len(), width)..bytes.len() - SLACK);
        let is_text = kind == Kind::String;
        let text = if is_text { str::from_utf8(&values).ok() } else { None };
        check!(is_text == text.is_some() && starts.get(0) == 0 && starts.get(1) == 0, "its dictionary is malformed");
        let (mut start, mut previous, mut longest) = (0, None, 0);
        for code in 1..=len as usize {
            let end = starts.get(code + 1) as usize;
            let value = values.get(start..end).filter(|_| text.is_none_or(|text| text.is_char_boundary(end)));
            check!(value > previous, "its dictionary is out of order");
            longest = longest.max(end - start);
            (start, previous) = (end, value);
        }
        Ok(Self { len, width, starts: bytes.slice(5..), values, longest })
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.len as usize
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The bytes of its longest value.
    #[inline]
    pub fn longest(&self) -> usize {
        self.longest
    }

    /// Appends the value of each of `codes` to `to`, and replaces the code with the length of `to` after that.
    pub fn gather(&self, codes: &mut [i64], to: &mut Vec<u8>) {
        for code in codes {
            to.extend_from_slice(self.bytes(*code as u32));
            *code = to.len() as i64;
        }
    }

    /// Visits some codes and their values, in order.
    pub fn for_each(&self, codes: Range<u32>, mut visit: impl FnMut(u32, &[u8])) {
        codes.for_each(|code| visit(code, self.bytes(code)));
    }

    /// One value. For many, use [`Self::gather`] or [`Self::for_each`].
    pub fn get(&self, code: u32) -> Vec<u8> {
        self.bytes(code).to_vec()
    }

    #[inline]
    fn bytes(&self, code: u32) -> &[u8] {
        &self.values[self.locate(code)]
    }

    /// All values, one after another.
    pub(crate) fn values(&self) -> &[u8] {
        &self.values
    }

    #[inline]
    pub(crate) fn locate(&self, code: u32) -> Range<usize> {
        assert!(code <= self.len);
        let starts = Packed::new(&self.starts, self.len() + 2, self.width).expect("checked when opened");
        starts.get(code as usize) as usize..starts.get(code as usize + 1) as usize
    }

    pub fn code(&self, value: &[u8]) -> Option<u32> {
        Some(self.partition_point(|it| it < value)).filter(|&code| code <= self.len && self.bytes(code) == value)
    }

    /// The codes of the values that start with `prefix`, as keys.
    pub fn with_prefix(&self, prefix: &[u8]) -> RangeInclusive<i64> {
        let end = self.partition_point(|it| it < prefix || it.starts_with(prefix));
        self.partition_point(|it| it < prefix).into()..=i64::from(end) - 1
    }

    /// The first code whose value is not `before`, or one more than the last.
    pub(super) fn partition_point(&self, before: impl Fn(&[u8]) -> bool) -> u32 {
        let (mut from, mut to) = (1, self.len + 1);
        while from < to {
            let middle = from.midpoint(to);
            if before(self.bytes(middle)) { from = middle + 1 } else { to = middle }
        }
        from
    }
}

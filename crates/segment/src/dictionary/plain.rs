//! Values as they are, one after another. For small dictionaries, short-lived files, and whatever does not compress.

use super::{LOOKAHEAD, append_start};
use crate::{
    pack::{Packed, SLACK, bytes_for, pack, width_for},
    prefetch,
};
use bytes::Bytes;
use std::ops::Range;

pub const TAG: u8 = 0;
/// Values that take less than this are likely to be in the processor's cache.
const CACHED_BYTES: usize = 256 << 10;

/// A dictionary that is not compressed.
pub struct Plain {
    count: usize,
    width: u8,
    /// Packed: where the value of each code starts, from code 0, and where the last ends.
    starts: Bytes,
    /// The values end to end, followed by [`SLACK`] more bytes.
    values: Bytes,
}

pub fn write(values: &[&[u8]], to: &mut Vec<u8>) {
    let (mut starts, mut end) = (vec![0, 0], 0);
    starts.extend(values.iter().map(|value| {
        end += value.len() as u64;
        end
    }));
    to.extend_from_slice(&[TAG, width_for(end)]);
    pack(starts.into_iter(), width_for(end), to);
    values.iter().for_each(|value| to.extend_from_slice(value));
}

impl Plain {
    pub fn open(bytes: Bytes, count: usize) -> Option<Self> {
        let width = bytes[0];
        let starts = Packed::new(&bytes[1..], count + 2, width)?;
        let values = bytes.slice(1 + bytes_for(starts.len(), width)..);
        (starts.get(0) == 0 && starts.get(1) == 0).then(|| Self { count, width, starts: bytes.slice(1..), values })
    }

    pub fn value_bytes(&self) -> usize {
        self.values.len() - SLACK
    }

    #[inline]
    fn starts(&self) -> Packed<'_> {
        Packed::new(&self.starts, self.count + 2, self.width).expect("checked when opened")
    }

    #[inline(always)]
    fn locate(&self, starts: Packed, code: usize, longest: usize) -> Range<usize> {
        let end = (starts.get(code + 1) as usize).min(self.value_bytes());
        (starts.get(code) as usize).clamp(end.saturating_sub(longest), end)..end
    }

    #[inline]
    pub fn get(&self, code: usize, longest: usize) -> &[u8] {
        &self.values[self.locate(self.starts(), code, longest)]
    }

    pub fn has_longer(&self, codes: &[u32], longest: usize, limit: usize) -> bool {
        let starts = self.starts();
        codes.iter().any(|&code| self.locate(starts, code as usize, longest).len() > limit)
    }

    /// Gives `note` the places of all bytes on which the value of `code` depends.
    pub fn places(&self, code: usize, longest: usize, note: impl Fn(Range<usize>)) {
        let after = |start: usize, place: Range<usize>| start + place.start..start + place.end;
        // The width comes first.
        note(after(1, self.starts().place_in(&self.starts, code..code + 2)));
        note(after(1 + self.starts.len() - self.values.len(), self.locate(self.starts(), code, longest)));
    }

    /// All values end to end, and where each ends. `None` if those ends make no sense.
    pub fn whole(&self) -> Option<(&[u8], Vec<i64>)> {
        let starts = self.starts();
        let ends: Vec<_> = (2..self.count + 2).map(|code| starts.get(code) as i64).collect();
        let are_sound =
            ends.first() >= Some(&0) && ends.is_sorted() && ends.last() == Some(&(self.value_bytes() as i64));
        are_sound.then(|| (&self.values[..self.value_bytes()], ends))
    }

    pub fn gather(&self, codes: &mut [i64], longest: usize, to: &mut Vec<u8>) {
        let starts = self.starts();
        for codes in codes.chunks_mut(LOOKAHEAD) {
            if self.values.len() > CACHED_BYTES {
                codes.iter().for_each(|&code| prefetch(&self.starts, code as usize * usize::from(self.width) / 8));
                codes.iter().for_each(|&code| prefetch(&self.values, starts.get(code as usize) as usize));
            }
            for code in codes {
                let value = self.locate(starts, *code as usize, longest);
                append_start(&self.values[value.start..], value.len(), to);
                *code = to.len() as i64;
            }
        }
    }
}

//! The distinct values of a coded column, in the order of their bytes, and the encodings that store them.
//!
//! Values are decoded straight into the caller's buffer, so an open dictionary holds no memory beside the file's bytes.
//! Opening one reads only its header. Each encoding therefore gives *some* value of at most [`Dictionary::longest`]
//! bytes for every code, whatever its bytes are, and [`Dictionary::verify`] checks that those values are sound.

mod ids;
mod needle;
mod pages;
mod plain;
mod symbols;
#[cfg(test)]
mod tests;

use crate::{
    Compression, Error, Kind, MAX_SECTION_ROWS, Result, check,
    pack::{SLACK, Simd},
    rot::Lookups,
};
use baton_types::work_budget;
use bytes::Bytes;
use ids::Ids;
pub use needle::{LOOKALIKES, Needle};
use pages::Pages;
use plain::Plain;
use std::{
    cell::RefCell,
    ops::{Range, RangeInclusive},
};
use symbols::Symbols;

/// The size of the header, which has the number of values, the length of the longest, and the encoding's tag.
const HEADER_BYTES: usize = 9;
/// A smaller dictionary stays plain: a symbol table alone takes 2 KiB, and training it takes a millisecond.
const LEAST_COMPRESSED_BYTES: usize = 16 << 10;
/// A dictionary also stays plain if it adds less than a byte to so many rows, since plain ones are the fastest to read.
const ROWS_PER_NEGLIGIBLE_BYTE: usize = 16;
/// Values of this mean length may be stored in pages. Reading a shorter one from a page costs too much for its size.
const LEAST_PAGED_VALUE_BYTES: usize = 256;
/// Pages are also not worth their decoding time unless symbols would take at least this many bytes for each row.
const LEAST_PAGED_ROW_BYTES: usize = 8;
/// How many values are located, and their loads started, before the first of them is decoded.
const LOOKAHEAD: usize = 64;
/// Iteration decodes about this many bytes at a time, which stay in the processor's cache.
const CHUNK_BYTES: usize = 256 << 10;
const MOST_CHUNK_VALUES: usize = 1_024;

/// The sorted distinct values of a column of strings or bytes. Codes run from 1 to [`Self::len`]. The code 0 stands for
/// null, and reads as empty.
#[derive(Default)]
pub struct Dictionary {
    len: u32,
    longest: u32,
    /// See [`crate::format::ColumnEntry::expanded_bytes`].
    expanded_bytes: u64,
    encoding: Encoding,
    /// Set if its bytes are mapped.
    lookups: Option<Box<Lookups>>,
}

#[derive(Default)]
enum Encoding {
    /// The column is not coded.
    #[default]
    Absent,
    Plain(Plain),
    Ids(Box<Ids>),
    Symbols(Symbols),
    Pages(Pages),
}

impl Dictionary {
    /// Opens a dictionary. `bytes` has its extent, followed by [`SLACK`] more bytes.
    pub(crate) fn open(bytes: Bytes, expanded_bytes: u64) -> Result<Self> {
        check!(bytes.len() >= HEADER_BYTES + SLACK, "its dictionary is cut off");
        let (len, longest) = (half_word(&bytes, 0), half_word(&bytes, 4));
        check!(len as usize <= MAX_SECTION_ROWS, "its dictionary is too long");
        check!(u64::from(longest) <= expanded_bytes.max(bytes.len() as u64), "a value is longer than its dictionary");
        let body = bytes.slice(HEADER_BYTES..);
        let encoding = match bytes[HEADER_BYTES - 1] {
            plain::TAG => Plain::open(body, len as usize).map(Encoding::Plain),
            ids::TAG => Ids::open(body, len as usize, longest as usize).map(Box::new).map(Encoding::Ids),
            symbols::TAG => Symbols::open(body, len as usize).map(Encoding::Symbols),
            pages::TAG => Pages::open(body).map(Encoding::Pages),
            _ => None,
        };
        let encoding = encoding.ok_or_else(|| Error::Corrupt("its dictionary is malformed".into()))?;
        Ok(Self { len, longest, expanded_bytes, encoding, lookups: None })
    }

    pub(crate) fn with_lookups(self, lookups: Option<Lookups>) -> Self {
        Self { lookups: lookups.map(Box::new), ..self }
    }

    pub(crate) fn lookups(&self) -> Option<&Lookups> {
        self.lookups.as_deref()
    }

    /// Records that the values of these codes have just been read from mapped bytes.
    fn note(&self, lookups: &Lookups, codes: &[i64]) {
        let note = |place: Range<usize>| {
            lookups.note(place.start.saturating_add(HEADER_BYTES)..place.end.saturating_add(HEADER_BYTES));
        };
        if let [first @ (1..), _, .., last] = *codes
            && codes.iter().copied().eq(first..=last)
        {
            // Each part of a value lies between the same parts of the values around it.
            let places = RefCell::new(Vec::new());
            [first, last].into_iter().for_each(|code| self.places(code, |place| places.borrow_mut().push(place)));
            let places = places.into_inner();
            let (of_first, of_last) = places.split_at(places.len() / 2);
            let between = of_first.iter().zip(of_last).map(|(first, last)| first.start..last.end);
            return between.chain(places.iter().cloned()).for_each(note);
        }
        lookups.note_values(codes.len(), || codes.iter().for_each(|&code| self.places(code, note)));
    }

    /// Gives `note` the places of all bytes after the header on which the value of `code` depends.
    fn places(&self, code: i64, note: impl Fn(Range<usize>)) {
        match (&self.encoding, (code as usize).checked_sub(1)) {
            (Encoding::Plain(plain), _) => plain.places(code as usize, self.longest(), note),
            (Encoding::Absent, _) | (_, None) => {}
            (Encoding::Ids(ids), Some(index)) => ids.places(index, note),
            (Encoding::Symbols(symbols), Some(index)) => symbols.places(index, note),
            (Encoding::Pages(pages), Some(index)) => pages.places(index, note),
        }
    }

    /// Checks that the values ascend, that they take the bytes that the footer says, and that strings are UTF-8.
    pub(crate) fn verify(&self, kind: Kind) -> Result<()> {
        let (mut bytes_left, is_compressed) = match &self.encoding {
            Encoding::Absent => return Ok(()),
            Encoding::Plain(plain) => (plain.value_bytes() as u64, false),
            _ => (self.expanded_bytes, true),
        };
        check!(is_compressed || self.expanded_bytes == 0, "its dictionary has the wrong size");
        let mut last_of_chunk: Option<Vec<u8>> = None;
        self.try_for_each_chunk(self.codes(), |_, ends, bytes| {
            check!(bytes.len() as u64 <= bytes_left, "its dictionary has the wrong size");
            bytes_left -= bytes.len() as u64;
            if kind == Kind::String {
                let is_text = |text: &str| ends.iter().all(|&end| text.is_char_boundary(end as usize));
                check!(str::from_utf8(bytes).is_ok_and(is_text), "its dictionary is not UTF-8");
            }
            let mut previous = last_of_chunk.as_deref();
            for value in split_at_ends(bytes, ends) {
                check!(Some(value) > previous, "its dictionary is out of order");
                previous = Some(value);
            }
            last_of_chunk = previous.map(<[u8]>::to_vec);
            Ok(())
        })?;
        check!(bytes_left == 0, "its dictionary has the wrong size");
        Ok(())
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.len as usize
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// All codes except that of null.
    pub fn codes(&self) -> Range<u32> {
        1..self.len + 1
    }

    /// The bytes of its longest value.
    #[inline]
    pub fn longest(&self) -> usize {
        self.longest as usize
    }

    /// Roughly the most nanoseconds that decoding one value takes, apart from copying its bytes.
    pub fn decoding_nanos(&self) -> usize {
        if matches!(self.encoding, Encoding::Pages(_)) { pages::decoding_nanos(self.longest()) } else { 0 }
    }

    /// Roughly the nanoseconds that finding one value takes.
    pub fn search_nanos(&self) -> usize {
        const PROBE_NANOS: usize = 4;
        const BYTES_PER_NANO: usize = 4;
        let probes = self.len().max(1).ilog2() as usize + 2;
        let usual_bytes = self.expanded_bytes as usize / self.len().max(1);
        probes * (PROBE_NANOS + self.decoding_nanos() + usual_bytes / BYTES_PER_NANO)
    }

    /// Appends the value of each of `codes` to `to`, and replaces the code with the length of `to` after that.
    /// The codes may come in any order. Many at once are much faster, since they wait for memory together.
    pub fn gather(&self, codes: &mut [i64], to: &mut Vec<u8>) {
        assert!(codes.iter().fold(0, |most, &code| most.max(code as u64)) <= self.len.into());
        let Some(lookups) = self.lookups() else { return self.decode(codes, to) };
        let asked = codes.to_vec();
        self.decode(codes, to);
        self.note(lookups, &asked);
    }

    fn decode(&self, codes: &mut [i64], to: &mut Vec<u8>) {
        match &self.encoding {
            Encoding::Absent => codes.fill(to.len() as i64),
            Encoding::Plain(plain) => plain.gather(codes, self.longest(), to),
            Encoding::Ids(ids) => ids.gather(codes, to),
            Encoding::Symbols(symbols) => symbols.gather(codes, self.longest(), to),
            Encoding::Pages(pages) => pages.gather(codes, self.longest(), to),
        }
    }

    /// Whether any of `codes` has a value of over `limit` bytes. It looks at each even if [`Self::longest`] could tell, and may
    /// reorder them. What it reads is not checked for rot, so the answer must decide nothing but how the values are read.
    pub fn has_longer(&self, codes: &mut [u32], limit: usize) -> bool {
        match &self.encoding {
            Encoding::Absent => false,
            // Ids all have one length.
            Encoding::Ids(_) => codes.iter().any(|&code| code != 0) && self.longest() > limit,
            Encoding::Plain(plain) => plain.has_longer(codes, self.longest(), limit),
            Encoding::Symbols(symbols) => symbols.has_longer(codes, limit),
            Encoding::Pages(pages) => pages.has_longer(codes, self.longest(), limit),
        }
    }

    /// A way to look for `literal` that is faster than decoding, if the encoding has one. Making it takes some microseconds.
    /// The literal must not be empty. To ignore case, it must be ASCII in lower case.
    pub fn needle(&self, literal: &[u8], ignores_case: bool) -> Option<Box<Needle>> {
        let Encoding::Symbols(symbols) = &self.encoding else { return None };
        Some(Box::new(symbols.needle(literal, ignores_case)))
    }

    /// Calls `visit` with the positions of all `codes` whose values contain the literal of one of its [needles](Self::needle),
    /// and perhaps of others. It is fastest if they ascend.
    pub fn search(&self, needle: &Needle, codes: &[i64], visit: impl FnMut(usize)) {
        let Encoding::Symbols(symbols) = &self.encoding else { panic!("it has no needles") };
        assert!(codes.iter().fold(0, |most, &code| most.max(code as u64)) <= self.len.into());
        symbols.search(Simd::best(), needle, codes, visit);
        self.lookups().inspect(|lookups| self.note(lookups, codes));
    }

    /// Visits some codes and their values, in order.
    pub fn for_each(&self, codes: Range<u32>, mut visit: impl FnMut(u32, &[u8])) {
        let Ok(()) = self.try_for_each_chunk::<std::convert::Infallible>(codes, |first, ends, bytes| {
            split_at_ends(bytes, ends).zip(first..).for_each(|(value, code)| visit(code, value));
            Ok(())
        });
    }

    /// Decodes some codes a chunk at a time. `visit` is given a chunk's first code, and what [`Self::gather`] gave.
    pub(crate) fn try_for_each_chunk<E>(
        &self,
        codes: Range<u32>,
        mut visit: impl FnMut(u32, &[i64], &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let (mut ends, mut bytes) = (Vec::new(), Vec::new());
        for first in codes.clone().step_by(self.values_per_chunk()) {
            ends.clear();
            ends.extend((first..codes.end).take(self.values_per_chunk()).map(i64::from));
            bytes.clear();
            self.gather(&mut ends, &mut bytes);
            visit(first, &ends, &bytes)?;
        }
        Ok(())
    }

    /// What [`Self::gather`] would give for all codes, if the dictionary is stored in that way, and is not mapped.
    pub(crate) fn as_gathered(&self) -> Option<(&[u8], Vec<i64>)> {
        match &self.encoding {
            Encoding::Plain(plain) if self.lookups.is_none() => plain.whole(),
            _ => None,
        }
    }

    /// How many values to gather at a time, so that the buffer stays small however long they are.
    pub fn values_per_chunk(&self) -> usize {
        (CHUNK_BYTES / self.longest().max(1)).clamp(1, MOST_CHUNK_VALUES)
    }

    /// One value. For many, use [`Self::gather`] or [`Self::for_each`].
    pub fn get(&self, code: u32) -> Vec<u8> {
        let mut value = Vec::new();
        self.gather(&mut [code.into()], &mut value);
        value
    }

    /// Looks at one value. Decoding it, if it is not plain, is charged to the thread's [`work_budget`]. A search runs to
    /// its end whatever the budget says, so a caller that makes many searches must check the budget between them.
    #[inline]
    pub fn test<T>(&self, code: u32, buffer: &mut Vec<u8>, test: impl FnOnce(&[u8]) -> T) -> T {
        let passes = if let Encoding::Plain(plain) = &self.encoding {
            test(plain.get(code as usize, self.longest()))
        } else {
            buffer.clear();
            self.decode(&mut [code.into()], buffer);
            _ = work_budget::spend(self.decoding_nanos() + buffer.len());
            test(buffer)
        };
        self.lookups().inspect(|lookups| self.note(lookups, &[code.into()]));
        passes
    }

    /// The code of `value`, if the dictionary has it.
    pub fn code(&self, value: &[u8]) -> Option<u32> {
        let code = self.partition_point(|it| it < value);
        (code <= self.len && self.test(code, &mut Vec::new(), |it| it == value)).then_some(code)
    }

    /// How many values to give [`Self::codes_of`] at a time.
    pub fn values_per_search(&self) -> usize {
        self.values_per_chunk().min(2 * LOOKAHEAD)
    }

    /// The codes of those `values` that it has. Their binary searches keep in step, so that each round decodes a batch. That is
    /// charged as in [`Self::test`].
    pub(crate) fn codes_of(&self, values: &[&[u8]]) -> Vec<i64> {
        if self.is_empty() || values.is_empty() || matches!(self.encoding, Encoding::Plain(_)) {
            return values.iter().filter_map(|value| self.code(value)).map(i64::from).collect();
        }
        // A value can only have one of the `count` codes from its first on.
        let (mut firsts, mut count) = (vec![1; values.len()], i64::from(self.len));
        let (mut ends, mut bytes) = (Vec::new(), Vec::new());
        loop {
            let half = count / 2;
            ends.clear();
            ends.extend(firsts.iter().map(|first| first + half));
            bytes.clear();
            self.gather(&mut ends, &mut bytes);
            _ = work_budget::spend(values.len() * self.decoding_nanos() + bytes.len());
            let probes = firsts.iter_mut().zip(split_at_ends(&bytes, &ends).zip(values.iter().copied()));
            if half == 0 {
                return probes.filter(|(_, (probed, value))| probed == value).map(|(first, _)| *first).collect();
            }
            probes.for_each(|(first, (probed, value))| *first += half * i64::from(probed <= value));
            count -= half;
        }
    }

    /// The codes of the values that start with `prefix`, as keys.
    pub fn with_prefix(&self, prefix: &[u8]) -> RangeInclusive<i64> {
        if prefix.is_empty() {
            return 1..=self.len.into();
        }
        let end = self.partition_point(|it| it < prefix || it.starts_with(prefix));
        self.partition_point(|it| it < prefix).into()..=i64::from(end) - 1
    }

    /// The first code whose value is not `before`, or one more than the last.
    pub(crate) fn partition_point(&self, before: impl Fn(&[u8]) -> bool) -> u32 {
        let (mut from, mut to, buffer) = (1, self.len + 1, &mut Vec::new());
        while from < to {
            let middle = from.midpoint(to);
            if self.test(middle, buffer, &before) { from = middle + 1 } else { to = middle }
        }
        from
    }
}

/// The values that [`Dictionary::gather`] wrote to an empty buffer.
pub fn split_at_ends<'a>(bytes: &'a [u8], ends: &'a [i64]) -> impl Iterator<Item = &'a [u8]> {
    ends.iter().scan(0, |start, &end| Some(&bytes[std::mem::replace(start, end as usize)..end as usize]))
}

/// Appends the dictionary of `values`, which ascend, for a column of so many `rows`. Returns its expanded bytes.
pub(crate) fn write(values: &[&[u8]], kind: Kind, rows: usize, compression: Compression, to: &mut Vec<u8>) -> u64 {
    let value_bytes: usize = values.iter().map(|value| value.len()).sum();
    let longest = values.iter().map(|value| value.len()).max().unwrap_or(0);
    to.extend_from_slice(&(values.len() as u32).to_le_bytes());
    to.extend_from_slice(&u32::try_from(longest).expect("events and Arrow's strings are shorter").to_le_bytes());
    // Binary values are sketches, which are dense already, and which every query of a summary reads.
    let is_worth_trying = compression == Compression::Full
        && kind == Kind::String
        && value_bytes >= LEAST_COMPRESSED_BYTES.max(rows / ROWS_PER_NEGLIGIBLE_BYTE);
    if is_worth_trying {
        let start = to.len();
        compress(values, value_bytes, longest, rows, to);
        if to.len() - start < value_bytes {
            return value_bytes as u64;
        }
        to.truncate(start);
    }
    plain::write(values, to);
    0
}

fn compress(values: &[&[u8]], value_bytes: usize, longest: usize, rows: usize, to: &mut Vec<u8>) {
    if let Some(template) = ids::Template::of(values) {
        return ids::write(values, &template, to);
    }
    if longest > symbols::MAX_VALUE_BYTES {
        return pages::write(values, to);
    }
    let start = to.len();
    symbols::write(values, to);
    let symbol_bytes = to.len() - start;
    if value_bytes >= LEAST_PAGED_VALUE_BYTES * values.len() && symbol_bytes >= LEAST_PAGED_ROW_BYTES * rows {
        // Pages are about five times slower to read, so they must halve the size.
        pages::write(values, to);
        if to.len() - start - symbol_bytes <= symbol_bytes / 2 {
            to.drain(start..start + symbol_bytes);
        } else {
            to.truncate(start + symbol_bytes);
        }
    }
}

/// The little-endian `u32` that starts at byte `at`.
#[inline]
fn half_word(bytes: &[u8], at: usize) -> u32 {
    u32::from_le_bytes(*bytes[at..].first_chunk().expect("four bytes"))
}

/// The little-endian `u64` that starts at byte `at`, or the last one if that is beyond it. It does not branch, so a loop of
/// these becomes vector gathers.
#[inline(always)]
fn clamped_word(bytes: &[u8], at: u64) -> u64 {
    let last = bytes.len().checked_sub(size_of::<u64>()).expect("slack follows every dictionary");
    // SAFETY: the eight bytes from `last` on are within the slice.
    u64::from_le(unsafe { bytes.as_ptr().add(at.min(last as u64) as usize).cast::<u64>().read_unaligned() })
}

/// As [`clamped_word`], for value `i` of those that are packed at a width from byte `start` on.
#[inline(always)]
fn clamped_value(bytes: &[u8], start: u64, width: u64, i: u64) -> u64 {
    clamped_word(bytes, start + i * width / 8) >> (i * width % 8) & !u64::MAX.unbounded_shl(width as u32)
}

/// Appends the first `len` bytes of `source`. Short values are copied at a fixed size, which needs no call and no
/// branch on their length.
#[inline(always)]
fn append_start(source: &[u8], len: usize, to: &mut Vec<u8>) {
    match source.first_chunk::<SLACK>() {
        Some(padded) if len <= SLACK => {
            let end = to.len() + len;
            to.extend_from_slice(padded);
            to.truncate(end);
        }
        _ => to.extend_from_slice(&source[..len]),
    }
}

//! Long values in small pages that are compressed with zstd, each against one shared *history* of sampled values.
//!
//! Long values repeat sequences that are far longer than a symbol, so this encoding is much smaller than symbols for
//! them. But reading one value takes microseconds.

use super::half_word;
use crate::{format::word, pack::SLACK};
use bytes::Bytes;
use std::{cell::RefCell, ops::Range};
use zstd::zstd_safe::DCtx;

pub const TAG: u8 = 3;
/// A page ends with the value that makes it this long. Larger pages are hardly smaller, and slower to read one value
/// from.
const PAGE_BYTES: usize = 4 << 10;
const MOST_HISTORY_BYTES: usize = 64 << 10;
/// The history has at most this share of the values' bytes, so that it does not outweigh a small dictionary.
const VALUE_BYTES_PER_HISTORY_BYTE: usize = 32;
/// The most that one value adds to the history.
const SAMPLE_BYTES: usize = 2 << 10;
const LEVEL: i32 = 3;
/// In a page, each value follows its length.
const LENGTH_BYTES: usize = 4;
/// The index of a page's first value, and where the page starts.
const ENTRY_BYTES: usize = 12;

/// zstd takes a few microseconds to start, and then writes a byte in about a nanosecond.
pub fn decoding_nanos(longest: usize) -> usize {
    3_000 + PAGE_BYTES + longest
}

fn sample_history(values: &[&[u8]]) -> Vec<u8> {
    let value_bytes: usize = values.iter().map(|value| value.len()).sum();
    let wanted = (value_bytes / VALUE_BYTES_PER_HISTORY_BYTE).min(MOST_HISTORY_BYTES);
    let samples = values.iter().step_by(value_bytes / wanted.max(1) + 1);
    samples.flat_map(|value| &value[..value.len().min(SAMPLE_BYTES)]).copied().take(wanted).collect()
}

/// The values must be UTF-8, which keeps zstd from taking the history for a dictionary in its own format.
pub fn write(values: &[&[u8]], to: &mut Vec<u8>) {
    to.push(TAG);
    let (start, history) = (to.len(), sample_history(values));
    let (mut firsts, mut page_bytes) = (Vec::new(), PAGE_BYTES);
    for (index, value) in values.iter().enumerate() {
        if page_bytes >= PAGE_BYTES {
            firsts.push(index);
            page_bytes = 0;
        }
        page_bytes += LENGTH_BYTES + value.len();
    }
    to.extend_from_slice(&(history.len() as u32).to_le_bytes());
    to.extend_from_slice(&(firsts.len() as u32).to_le_bytes());
    to.extend_from_slice(&history);
    firsts.push(values.len());
    let directory = to.len();
    to.resize(directory + firsts.len() * ENTRY_BYTES, 0);
    let mut compressor = zstd::bulk::Compressor::with_dictionary(LEVEL, &history).expect("any text is a history");
    let mut page = Vec::new();
    for (i, &first) in firsts.iter().enumerate() {
        let at = (to.len() - start) as u64;
        let entry = &mut to[directory + i * ENTRY_BYTES..][..ENTRY_BYTES];
        entry[..4].copy_from_slice(&(first as u32).to_le_bytes());
        entry[4..].copy_from_slice(&at.to_le_bytes());
        let Some(&end) = firsts.get(i + 1) else { break };
        page.clear();
        for value in &values[first..end] {
            page.extend_from_slice(&(value.len() as u32).to_le_bytes());
            page.extend_from_slice(value);
        }
        to.extend_from_slice(&compressor.compress(&page).expect("its buffer is large enough"));
    }
}

/// A dictionary that is compressed in pages.
pub struct Pages {
    bytes: Bytes,
    history: Range<usize>,
    /// An entry for each page, and one for the end of the last.
    directory: Range<usize>,
}

impl Pages {
    pub fn open(bytes: Bytes) -> Option<Self> {
        let history = 8..8 + half_word(&bytes, 0) as usize;
        let directory = history.end..history.end + (half_word(&bytes, 4) as usize + 1) * ENTRY_BYTES;
        (directory.end + SLACK <= bytes.len()).then_some(Self { bytes, history, directory })
    }

    /// Gives `note` the places of all bytes on which value `index` depends: the history, two entries, and its page.
    pub fn places(&self, index: usize, note: impl Fn(Range<usize>)) {
        let Some((position, [entry, next])) = self.entries_around(index) else { return note(0..usize::MAX) };
        let entries = self.directory.start + position * ENTRY_BYTES;
        let page = word(entry, 4) as usize..word(next, 4) as usize;
        [self.history.clone(), entries..entries + 2 * ENTRY_BYTES, page].into_iter().for_each(note);
    }

    /// The number of the page that has value `index`, its entry, and the next entry.
    fn entries_around(&self, index: usize) -> Option<(usize, &[[u8; ENTRY_BYTES]; 2])> {
        let entries = self.bytes[self.directory.clone()].as_chunks::<ENTRY_BYTES>().0;
        let position = entries.partition_point(|entry| half_word(entry, 0) as usize <= index).checked_sub(1)?;
        Some((position, entries[position..].first_chunk()?))
    }

    pub fn has_longer(&self, codes: &mut [u32], longest: usize, limit: usize) -> bool {
        codes.sort_unstable();
        let mut reader = Reader::new(self, longest);
        codes.iter().any(|&code| reader.get(code as usize).is_some_and(|value| value.len() > limit))
    }

    /// Decodes the codes in ascending order, so that each page is decompressed once, and then puts the values back in
    /// the order of `codes`.
    pub fn gather(&self, codes: &mut [i64], longest: usize, to: &mut Vec<u8>) {
        let mut reader = Reader::new(self, longest);
        if codes.is_sorted() {
            for code in codes {
                to.extend_from_slice(reader.get(*code as usize).unwrap_or_default());
                *code = to.len() as i64;
            }
            return;
        }
        let mut order: Vec<_> = (0..codes.len()).collect();
        order.sort_unstable_by_key(|&position| codes[position]);
        let (mut decoded, mut places) = (Vec::new(), vec![0..0; codes.len()]);
        for positions in order.chunk_by(|&a, &b| codes[a] == codes[b]) {
            let start = decoded.len();
            decoded.extend_from_slice(reader.get(codes[positions[0]] as usize).unwrap_or_default());
            positions.iter().for_each(|&position| places[position] = start..decoded.len());
        }
        for (code, place) in codes.iter_mut().zip(places) {
            to.extend_from_slice(&decoded[place]);
            *code = to.len() as i64;
        }
    }
}

thread_local! {
    /// zstd's tables, which take under 100 KiB. Making them takes longer than decompressing a page.
    static CONTEXT: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

/// Reads values whose codes never decrease.
struct Reader<'a> {
    pages: &'a Pages,
    longest: usize,
    page: Vec<u8>,
    /// The indexes of the page's values that have not been passed yet, and where the first of them is.
    unread: Range<usize>,
    at: usize,
}

impl<'a> Reader<'a> {
    fn new(pages: &'a Pages, longest: usize) -> Self {
        let page = Vec::with_capacity(PAGE_BYTES + LENGTH_BYTES + longest);
        Self { pages, longest, page, unread: 0..0, at: 0 }
    }

    /// `None` for null, and where the bytes make no sense.
    fn get(&mut self, code: usize) -> Option<&[u8]> {
        let index = code.checked_sub(1)?;
        if !self.unread.contains(&index) {
            self.load_page_of(index)?;
        }
        loop {
            let start = self.at + LENGTH_BYTES;
            let len = half_word(self.page.get(self.at..start)?, 0) as usize;
            if self.unread.start >= index {
                return self.page.get(start..start + len.min(self.longest));
            }
            (self.unread.start, self.at) = (self.unread.start + 1, start + len);
        }
    }

    fn load_page_of(&mut self, index: usize) -> Option<()> {
        let Pages { bytes, history, .. } = self.pages;
        let (_, [entry, next]) = self.pages.entries_around(index)?;
        let compressed = bytes.get(word(entry, 4) as usize..word(next, 4) as usize)?;
        (self.unread, self.at) = (half_word(entry, 0) as usize..half_word(next, 0) as usize, 0);
        self.page.clear();
        let history = &bytes[history.clone()];
        CONTEXT.with_borrow_mut(|context| context.decompress_using_dict(&mut self.page, compressed, history).ok())?;
        Some(())
    }
}

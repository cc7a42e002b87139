//! LIKE on a column of strings, decided once for each code of its dictionary.
//!
//! At first only the values that selected rows have are tested, a batch at a time. Once many rows have come, the whole
//! dictionary is *swept* in order, which is cheaper for each value. The sweep advances with the rows, so that no step
//! of the scan gets long. After it, blocks and whole files that have no matching code are skipped. The verdicts of recent patterns are kept
//! for later scans.

use super::{
    batch::Batch,
    cost::RowCost,
    like::{Case, Pattern},
};
use baton_segment::{BLOCK, Column, Mask, Needle};
use parking_lot::Mutex;
use smallvec::SmallVec;
use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
    ops::{Range, RangeInclusive},
    sync::{
        Arc, OnceLock, Weak,
        atomic::{
            AtomicU8, AtomicUsize,
            Ordering::{AcqRel, Relaxed},
        },
    },
};

/// The sweep starts once there has been a row for every so many values. A scan of fewer rows would not gain from it.
const VALUES_PER_ROW_BEFORE_SWEEP: usize = 8;
/// From then on, each row advances the sweep by so many values.
const SWEPT_PER_ROW: usize = 4;
/// A smaller dictionary is tested so quickly that each thread does it for itself.
const LEAST_SHARED_VALUES: usize = 4_096;
/// If the matching codes form more ranges than this, they are not listed, since the list would prune hardly any block.
const MOST_RANGES: usize = 1_024;
/// Up to this many ranges are each compared with the packed block. With more, each row's code is looked up.
const FEW_RANGES: usize = 8;
/// The most that looking up a row's verdict takes, in nanoseconds.
const LOOKUP_NANOS: usize = 20;

/// Between two uses, [`DECODED`] keeps room for an ordinary chunk of values, but not for one very long value.
const KEPT_DECODED_BYTES: usize = 1 << 20;

thread_local! {
    /// The values that a pattern is being tested on. A query may have thousands of patterns, so they share it.
    static DECODED: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

const UNKNOWN: u8 = 0;
const FAILS: u8 = 1;
const MATCHES: u8 = 2;

/// What is known about one pattern and one column. The threads that scan the column share it.
struct Verdicts {
    by_code: Box<[AtomicU8]>,
    /// The most memory that it takes, with its key.
    bytes: usize,
    rows_seen: AtomicUsize,
    /// How many candidates have been handed to a thread for sweeping, and how many of those it has finished.
    claimed: AtomicUsize,
    swept: AtomicUsize,
    /// Set when the sweep has ended, unless there are more than [`MOST_RANGES`].
    matching: OnceLock<Vec<RangeInclusive<i64>>>,
}

/// A column's serial, a pattern's texts, and what it does about case.
type VerdictsKey = (u64, Vec<String>, Case);

/// The text of a pattern, or those of the terms that it [stands for](Pattern::any_word), and what it does about case.
type Source<'a> = (SmallVec<[&'a str; 1]>, Case);

/// The verdicts that running scans hold, or that are [kept](KeptVerdicts). Each scan counts them as its own memory.
static IN_USE: Mutex<BTreeMap<VerdictsKey, Weak<Verdicts>>> = Mutex::new(BTreeMap::new());

/// Keeps the verdicts that were used last, so that a pattern which is searched for again is not tested again.
#[derive(Default)]
pub(crate) struct KeptVerdicts {
    budget: usize,
    /// The least recently used come first. The number is their bytes.
    kept: Mutex<(VecDeque<Arc<Verdicts>>, usize)>,
}

impl KeptVerdicts {
    /// The list is searched for each file that a scan reads.
    const MAX_TABLES: usize = 2_048;

    pub fn within(budget: usize) -> Self {
        Self { budget, ..Self::default() }
    }

    pub fn forget(&self) {
        *self.kept.lock() = Default::default();
    }

    fn keep(&self, verdicts: &Arc<Verdicts>) {
        let (kept, bytes) = &mut *self.kept.lock();
        match kept.iter().rposition(|it| Arc::ptr_eq(it, verdicts)) {
            Some(position) => _ = kept.remove(position),
            None => *bytes += verdicts.bytes,
        }
        // Earlier scans' rows must not start a sweep, of which a small scan would pay for more than it needs.
        if Arc::strong_count(verdicts) == 1 {
            verdicts.rows_seen.store(0, Relaxed);
        }
        kept.push_back(verdicts.clone());
        while *bytes > self.budget || kept.len() > Self::MAX_TABLES {
            *bytes -= kept.pop_front().expect("they have bytes").bytes;
        }
    }
}

impl Verdicts {
    fn new(column: &Column, key_bytes: usize) -> Self {
        let by_code = (0..=column.dictionary().len()).map(|_| AtomicU8::new(UNKNOWN)).collect();
        let (rows_seen, claimed, swept, matching) = Default::default();
        Self { by_code, bytes: Self::bytes_for(column) + key_bytes, rows_seen, claimed, swept, matching }
    }

    fn bytes_for(column: &Column) -> usize {
        column.dictionary().len() + MOST_RANGES * size_of::<RangeInclusive<i64>>()
    }

    fn shared(column: &Column, key: VerdictsKey) -> Arc<Self> {
        if let Some(known) = IN_USE.lock().get(&key).and_then(Weak::upgrade) {
            return known;
        }
        // The table is made outside the lock, so two threads may each make one. Then the first is kept.
        let made = Arc::new(Self::new(column, key.1.iter().map(|it| size_of::<String>() + it.len()).sum()));
        let mut in_use = IN_USE.lock();
        in_use.retain(|_, verdicts| verdicts.strong_count() > 0);
        in_use.entry(key).or_insert_with(|| Arc::downgrade(&made)).upgrade().unwrap_or(made)
    }

    #[inline]
    fn get(&self, code: u32) -> u8 {
        self.by_code[code as usize].load(Relaxed)
    }

    fn list_matching(&self, codes: Range<u32>) -> Option<Vec<RangeInclusive<i64>>> {
        let mut ranges = Vec::<RangeInclusive<i64>>::new();
        for code in codes.filter(|&code| self.get(code) == MATCHES).map(i64::from) {
            match ranges.last_mut() {
                Some(last) if last.end() + 1 == code => *last = *last.start()..=code,
                _ => ranges.push(code..=code),
            }
            if ranges.len() > MOST_RANGES {
                return None;
            }
        }
        Some(ranges)
    }
}

/// A `LIKE` predicate that is bound to one coded column.
pub(crate) struct LikeCodes<'a> {
    column: &'a Column,
    pattern: Box<Pattern>,
    source: Source<'a>,
    /// The codes whose values start as the pattern does. No other can match.
    candidates: Range<u32>,
    /// Without room for verdicts, each row is tested anew.
    has_room: bool,
    /// Made when the first row comes.
    verdicts: Option<Arc<Verdicts>>,
    pub kept: Option<&'a KeptVerdicts>,
    /// Made once so many values are tested at a time that it pays.
    needle: Option<Box<Needle>>,
    /// What [`baton_segment::Dictionary::gather`] writes to, beside [`DECODED`].
    ends: Vec<i64>,
}

impl<'a> LikeCodes<'a> {
    pub fn new(
        column: &'a Column,
        pattern: Box<Pattern>,
        source: Source<'a>,
        candidates: &RangeInclusive<i64>,
    ) -> Self {
        let candidates = *candidates.start() as u32..*candidates.end() as u32 + 1;
        let (verdicts, kept, needle, ends) = Default::default();
        Self { column, pattern, source, candidates, has_room: false, verdicts, kept, needle, ends }
    }

    pub fn column(&self) -> &'a Column {
        self.column
    }

    /// Adds the most that one row can cost.
    pub fn add_cost(&mut self, cost: &mut RowCost) {
        let dictionary = self.column.dictionary();
        self.has_room = cost.grant_table(Verdicts::bytes_for(self.column));
        cost.add(LOOKUP_NANOS + dictionary.decoding_nanos(), 0);
        // Each value is decoded, searched for a part of the pattern, and then matched.
        cost.add_search(dictionary.longest(), 2 + self.pattern.passes());
        // A chunk of values, twice while a compressed dictionary puts them in order, and one with its case folded.
        let chunk_bytes = dictionary.values_per_chunk() * (dictionary.longest() + size_of::<i64>());
        cost.add_fixed(self.pattern.heap_bytes() + dictionary.values_per_chunk() * size_of::<i64>());
        cost.add_scratch(2 * chunk_bytes);
        if self.pattern.changes_case() {
            cost.add_fixed(dictionary.longest());
        }
        // Sweeping multiplies the time, so it is left out where a single value is slow to match.
        if self.sweeps() {
            cost.add_search(SWEPT_PER_ROW * dictionary.longest(), 2 + self.pattern.passes());
        }
    }

    fn sweeps(&self) -> bool {
        const MOST_SEARCHED_BYTES: usize = 1 << 20;
        self.has_room && self.column.dictionary().longest().saturating_mul(self.pattern.passes()) <= MOST_SEARCHED_BYTES
    }

    /// The ranges of matching codes that reach into some bounds, if they are known.
    fn matching_within(&self, (min, max): (i64, i64)) -> Option<&[RangeInclusive<i64>]> {
        let ranges = self.verdicts.as_ref()?.matching.get()?;
        let ranges = &ranges[ranges.partition_point(|range| *range.end() < min)..];
        Some(&ranges[..ranges.partition_point(|range| *range.start() <= max)])
    }

    /// False only if no code within the bounds matches.
    pub fn may_match(&self, bounds: (i64, i64)) -> bool {
        self.matching_within(bounds).is_none_or(|ranges| !ranges.is_empty())
    }

    /// Takes out the rows of a block that do not match.
    #[inline(always)]
    pub fn narrow_block(&mut self, block: usize, rows: &mut Mask) {
        let block = self.column.block(block);
        if let Some(ranges) = self.matching_within((block.min(), block.max())).filter(|it| it.len() <= FEW_RANGES) {
            let mut found = Mask::NONE;
            ranges.iter().for_each(|range| found |= &block.between(range));
            *rows &= &found;
            return;
        }
        *rows &= &block.valid();
        let (room, mut codes) = (&mut [0; BLOCK], [0; BLOCK]);
        let listed = rows.list(room);
        if listed.len() == BLOCK {
            block.unpack_u32(0, &mut codes);
        } else {
            block.gather_u32(0, listed, &mut codes);
        }
        *rows = self.matching_rows(listed, &codes[..listed.len()]);
    }

    /// Takes out the positions of a batch that do not match.
    pub fn narrow_batch(&mut self, batch: &Batch, positions: &mut Mask) {
        *positions &= &batch.valid(self.column);
        let (keys, room, mut codes) = (batch.cached_keys(self.column), &mut [0; BLOCK], [0; BLOCK]);
        let listed = positions.list(room);
        codes.iter_mut().zip(listed).for_each(|(code, &position)| *code = keys[usize::from(position)] as u32);
        *positions = self.matching_rows(listed, &codes[..listed.len()]);
    }

    /// Those of the `listed` rows whose code matches. None of the codes is that of null.
    #[inline(always)]
    fn matching_rows(&mut self, listed: &[u16], codes: &[u32]) -> Mask {
        let found = &mut [UNKNOWN; BLOCK][..codes.len()];
        if self.has_room {
            self.look_up(codes, found);
        } else {
            found.fill(FAILS);
            self.test(codes, |i| found[i] = MATCHES);
        }
        let matches = Mask::of(found, |verdict| verdict == MATCHES);
        if listed.len() == BLOCK {
            return matches;
        }
        let mut rows = Mask::NONE;
        matches.for_each(|i| rows.insert(listed[i].into()));
        rows
    }

    #[inline(always)]
    fn look_up(&mut self, codes: &[u32], found: &mut [u8]) {
        let verdicts = self.verdicts.take().unwrap_or_else(|| self.find_verdicts());
        if self.sweeps() {
            self.sweep(&verdicts, codes.len());
        }
        found.iter_mut().zip(codes).for_each(|(found, &code)| *found = verdicts.get(code));
        let unknown = Mask::of(found, |verdict| verdict == UNKNOWN);
        if !unknown.is_empty() {
            let mut new_codes = Vec::with_capacity(unknown.count());
            unknown.for_each(|i| new_codes.push(codes[i]));
            new_codes.dedup();
            self.decide(&verdicts, &new_codes);
            unknown.for_each(|i| found[i] = verdicts.get(codes[i]));
        }
        self.verdicts = Some(verdicts);
    }

    fn find_verdicts(&self) -> Arc<Verdicts> {
        if self.column.dictionary().len() < LEAST_SHARED_VALUES {
            return Arc::new(Verdicts::new(self.column, 0));
        }
        let (texts, case) = &self.source;
        let key = (self.column.serial(), texts.iter().map(|it| it.to_string()).collect(), *case);
        let verdicts = Verdicts::shared(self.column, key);
        self.kept.inspect(|kept| kept.keep(&verdicts));
        verdicts
    }

    /// Notes that so many `rows` have come, and advances the sweep by their share.
    fn sweep(&mut self, verdicts: &Verdicts, rows: usize) {
        let count = self.candidates.len();
        if verdicts.claimed.load(Relaxed) >= count
            || (verdicts.rows_seen.fetch_add(rows, Relaxed) + rows) * VALUES_PER_ROW_BEFORE_SWEEP < count
        {
            return;
        }
        let first = verdicts.claimed.fetch_add(rows * SWEPT_PER_ROW, Relaxed);
        let codes: Vec<_> = self.candidates.clone().skip(first).take(rows * SWEPT_PER_ROW).collect();
        self.decide(verdicts, &codes);
        // This ordering lets the thread that finishes last see the verdicts of all the others.
        if !codes.is_empty()
            && verdicts.swept.fetch_add(codes.len(), AcqRel) + codes.len() == count
            && let Some(ranges) = verdicts.list_matching(self.candidates.clone())
        {
            _ = verdicts.matching.set(ranges);
        }
    }

    /// Tests some codes and stores their verdicts. Only final verdicts are stored, since other threads may read them at
    /// any time.
    fn decide(&mut self, verdicts: &Verdicts, codes: &[u32]) {
        let mut found = vec![FAILS; codes.len()];
        self.test(codes, |i| found[i] = MATCHES);
        codes.iter().zip(found).for_each(|(&code, verdict)| verdicts.by_code[code as usize].store(verdict, Relaxed));
    }

    /// Calls `on_match` with the position of each of `codes` that matches.
    fn test(&mut self, codes: &[u32], mut on_match: impl FnMut(usize)) {
        let dictionary = self.column.dictionary();
        if self.needle.is_none() && codes.len() >= BLOCK / 8 {
            let literal = self.pattern.required_literal();
            self.needle = literal.and_then(|it| dictionary.needle(it.needle(), self.pattern.changes_case()));
        }
        let Some(needle) = &self.needle else { return self.decode_and_test(codes, on_match) };
        let mut likely = Vec::new();
        self.ends.clear();
        self.ends.extend(codes.iter().map(|&code| i64::from(code)));
        dictionary.search(needle, &self.ends, |position| likely.push(position));
        let codes: Vec<_> = likely.iter().map(|&position| codes[position]).collect();
        self.decode_and_test(&codes, |nth| on_match(likely[nth]));
    }

    fn decode_and_test(&mut self, codes: &[u32], mut on_match: impl FnMut(usize)) {
        let dictionary = self.column.dictionary();
        let chunk = dictionary.values_per_chunk();
        for (codes, first) in codes.chunks(chunk).zip((0..).step_by(chunk)) {
            self.ends.clear();
            self.ends.extend(codes.iter().map(|&code| i64::from(code)));
            DECODED.with_borrow_mut(|bytes| {
                bytes.clear();
                dictionary.gather(&mut self.ends, bytes);
                self.pattern.for_each_match(bytes, &self.ends, |i| on_match(first + i));
                if bytes.capacity() > KEPT_DECODED_BYTES {
                    *bytes = Vec::new();
                }
            });
        }
    }
}

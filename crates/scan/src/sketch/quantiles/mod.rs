//! Approximate quantiles: how often each value occurs, once it has lost as few bits as leave [`MAX_BUCKETS`] values.
//!
//! A value that loses bits moves towards the nearest number of 7 significant bits, and with the last bit it arrives there.
//! So an answer is never further from the value at the exact rank than that number, which is within 0.8% of it. Each
//! step only joins buckets, so the bits that are lost depend on the values alone, and not on their order.
//!
//! A *fine* sketch keeps at least 10 significant bits. Values that are [widely spread](is_spread) lose all others at once.
//! That counts the leading zeros of a subnormal double. A *full* sketch does not, and otherwise is a fine one.
//!
//! A *coarse* sketch has only the 7 bits, and does not know its least and greatest value. That is DDSketch with the
//! double's own exponent for a logarithm. Releases before 0.3.1 know no other. Whatever is merged with it loses the bits too.

use super::Sketch;
use crate::{
    codec::{Malformed, Reader, Writer},
    vector::{to_double, to_word},
};
use baton_types::scan::Precision;
use std::borrow::Cow;

/// A sketch with more buckets drops another bit, unless it has dropped all that it may.
const MAX_BUCKETS: usize = 2048;
/// Values that round to more numbers of 7 significant bits than this keep as few bits as they may. That keeps the sketches of
/// most latencies and sizes at a fraction of the memory.
const MAX_SPREAD: usize = 256;
/// A bell can be widely spread by its tail towards 0 if its deviation is a sixth of its mean. A bucket in its middle then has
/// up to 0.5% of the values. With one bit less, it would have 1%.
const MAX_DROPPED_FINE_BITS: u8 = f64::MANTISSA_DIGITS as u8 - 10;
const MAX_DROPPED_BITS: u8 = f64::MANTISSA_DIGITS as u8 - 7;
const INFINITE: u64 = f64::INFINITY.to_bits();
/// The encoding of a coarse sketch counts its buckets from here.
const BEFORE_FIRST: i64 = -(1 << 17) - 1;
/// Starts the encoding of a sketch that is not coarse. No coarse one starts so, and earlier releases refuse it.
const FINE: [u8; 2] = [1, 0];
/// Added to the dropped bits in the encoding of a full sketch that has subnormal values. Releases before 0.4.1 refuse it.
const FULL: u64 = 64;
const LEAST_NORMAL: u64 = f64::MIN_POSITIVE.to_bits();
/// The window is placed, or placed anew, once the list has gained at least this many buckets.
const MIN_NEW_BUCKETS: usize = 16;
/// So many new buckets in the window count for one in the list. They may let it grow over busy buckets that are listed.
const LISTED_WEIGHT: u32 = 4;
/// With more new buckets, one pass over all is quicker than inserting each into the list.
const MAX_INSERTIONS: usize = 64;
/// A window has at most this many counters for each bucket in it, which bounds the memory that it wastes.
const COUNTERS_PER_BUCKET: usize = 8;
/// And it has at most this many more counters than the sketch has buckets.
const MAX_SPARE_COUNTERS: usize = 8192;

/// A count for each *bucket*: the [`key`] of a value that has been [`rounded`].
///
/// Most buckets lie close together and at even steps. They are counted in an array, the *window*, and only the others
/// are looked up in a list. Where the window lies shows in neither the bytes nor the estimates.
#[derive(Clone, Debug)]
pub struct Quantiles {
    /// Sorted. Invariant: no count is 0. A bucket with a counter in the window is listed only with what that counter could not
    /// hold, and the counter is then not 0.
    listed: Vec<(i64, u64)>,
    window: Option<Box<Window>>,
    /// The keys of the least and the greatest value. Invariant: they round to the first and the last bucket, unless
    /// they are subnormal, and a full sketch has taken them from one that was not.
    ends: [i64; 2],
    /// How many buckets have a count, apart from those that only wait.
    len: u32,
    dropped_bits: u8,
    is_full: bool,
}

#[derive(Clone, Debug)]
struct Window {
    first: i64,
    /// The counters are for buckets that lie `1 << step_bits` apart.
    step_bits: u32,
    counts: Box<[u16]>,
    /// Each new bucket takes from this, and the window is placed anew when nothing is left.
    patience: u32,
    /// Buckets beyond the window, once for each value. They wait for it to be placed anew, since a long list is slow to search.
    #[expect(clippy::box_collection, reason = "most windows have none, and there is one for each group")]
    waiting: Option<Box<Vec<i64>>>,
}

/// The bits of a value's magnitude, with its sign. Keys are ordered as their values.
#[inline(always)]
pub(crate) fn key(value: f64) -> i64 {
    let word = to_word(value);
    word + i64::from(word < 0)
}

fn value(key: i64) -> f64 {
    to_double(key - i64::from(key < 0))
}

/// Clears the last bits of a key's distance from the nearest finite number of 7 significant bits.
#[inline(always)]
fn rounded(key: i64, dropped_bits: u8) -> i64 {
    const STEP: u64 = 1 << MAX_DROPPED_BITS;
    let magnitude = key.unsigned_abs();
    let nearest = ((magnitude + STEP / 2) & !(STEP - 1)).min(INFINITE - STEP);
    let distance = magnitude.abs_diff(nearest) >> dropped_bits << dropped_bits;
    let moved = if magnitude < nearest { nearest - distance } else { nearest + distance };
    if key < 0 { (moved as i64).wrapping_neg() } else { moved as i64 }
}

/// [`rounded`], for a sketch that may be full.
#[inline(always)]
fn rounded_as(key: i64, dropped_bits: u8, is_full: bool) -> i64 {
    if is_subnormal(key) && is_full && dropped_bits < MAX_DROPPED_BITS {
        let leading_zeros = key.unsigned_abs().leading_zeros() - LEAST_NORMAL.leading_zeros();
        return rounded(key, dropped_bits.saturating_sub(leading_zeros as u8));
    }
    rounded(key, dropped_bits)
}

#[inline(always)]
fn is_subnormal(key: i64) -> bool {
    (1..LEAST_NORMAL).contains(&key.unsigned_abs())
}

/// How many last bits are 0 in all these buckets.
fn step_bits(buckets: &[(i64, u64)]) -> u32 {
    buckets.iter().fold(i64::MIN, |bits, it| bits | it.0).trailing_zeros()
}

fn write_signed(number: i64, to: &mut Writer) {
    to.number((number << 1 ^ number >> 63) as u64);
}

fn read_signed(from: &mut Reader) -> Result<i64, Malformed> {
    from.number().map(|it| (it >> 1) as i64 ^ -((it & 1) as i64))
}

impl Window {
    #[inline(always)]
    fn counter(&mut self, bucket: i64) -> Option<&mut u16> {
        // The bits of a bucket between two steps come out at the top, far beyond the last counter.
        self.counts.get_mut((bucket.wrapping_sub(self.first) as u64).rotate_right(self.step_bits) as usize)
    }

    /// Adds to a counter, unless it is 0 or would overflow. Returns whether it did.
    #[inline(always)]
    fn count_again(&mut self, bucket: i64, times: u64) -> bool {
        let Some(count @ 1..) = self.counter(bucket) else { return false };
        u16::try_from(times.saturating_add((*count).into())).map(|sum| *count = sum).is_ok()
    }

    fn buckets(&self) -> impl Iterator<Item = (i64, u64)> {
        let counted = (0..).zip(&self.counts).filter(|it| *it.1 > 0);
        counted.map(|(place, &times): (i64, _)| (self.first.wrapping_add(place << self.step_bits), times.into()))
    }
}

impl Default for Quantiles {
    fn default() -> Self {
        Self { listed: Vec::new(), window: None, ends: [i64::MAX, i64::MIN], len: 0, dropped_bits: 0, is_full: false }
    }
}

impl Quantiles {
    pub fn add(&mut self, value: f64, precision: Precision) {
        self.count(key(value), 1, precision);
    }

    pub fn bytes_held(&self) -> usize {
        self.heap_bytes()
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut to = Writer::default();
        self.write(&mut to);
        to.0
    }

    /// Adds the values of a sketch that [`Self::encode`] wrote.
    pub fn merge_encoded(&mut self, bytes: &[u8]) -> Result<(), Malformed> {
        Self::read(&mut Reader(bytes)).map(|other| self.merge(&other))
    }

    /// Counts a key if the window has a count of its bucket that can take it, which allocates nothing. Returns whether it had.
    #[inline(always)]
    pub(crate) fn count_in_window(&mut self, key: i64, times: u64, precision: Precision) -> bool {
        let Some(window) = &mut self.window else { return false };
        if !window.count_again(rounded_as(key, self.dropped_bits, self.is_full), times) {
            return false;
        }
        if precision != Precision::Coarse && times > 0 {
            self.reach([key; 2]);
        }
        true
    }

    pub(crate) fn count(&mut self, key: i64, times: u64, precision: Precision) {
        if times > 0 {
            self.is_full |= precision == Precision::Full;
            self.reach([key; 2]);
            if times > 1 || !self.let_wait(rounded_as(key, self.dropped_bits, self.is_full)) {
                self.count_in_bucket(key, times);
            }
            self.limit_to(precision);
        }
    }

    /// Returns false if the bucket can be counted quickly at once.
    fn let_wait(&mut self, bucket: i64) -> bool {
        let Some(window) = self.window.as_mut().filter(|_| self.listed.len() > MAX_INSERTIONS) else { return false };
        if window.counter(bucket).is_some() {
            return false;
        }
        let waiting = window.waiting.get_or_insert_with(|| Box::new(Vec::with_capacity(self.len as usize)));
        waiting.push(bucket);
        if waiting.len() == waiting.capacity() {
            self.rebuild(Vec::new(), self.dropped_bits);
        }
        true
    }

    fn waiting(&self) -> &[i64] {
        self.window.as_ref().and_then(|window| window.waiting.as_deref()).map_or(&[], Vec::as_slice)
    }

    /// Forgets what a sketch of this precision does not know.
    pub(crate) fn limit_to(&mut self, precision: Precision) {
        self.is_full |= precision == Precision::Full;
        if precision == Precision::Coarse && self.len > 0 {
            self.ends = self.ends.map(|end| rounded(end, MAX_DROPPED_BITS));
            if self.dropped_bits < MAX_DROPPED_BITS {
                self.rebuild(Vec::new(), MAX_DROPPED_BITS);
            }
        }
    }

    #[inline(always)]
    fn reach(&mut self, [least, greatest]: [i64; 2]) {
        self.ends = [self.ends[0].min(least), self.ends[1].max(greatest)];
    }

    /// Adds to the count of a listed bucket. The error is where the list would have it.
    #[inline(always)]
    fn count_in_list(&mut self, bucket: i64, times: u64) -> Result<(), usize> {
        let place = self.listed.binary_search_by_key(&bucket, |it| it.0)?;
        self.listed[place].1 = self.listed[place].1.saturating_add(times);
        Ok(())
    }

    fn count_in_bucket(&mut self, key: i64, times: u64) {
        let bucket = rounded_as(key, self.dropped_bits, self.is_full);
        let (mut is_new, mut rest) = (true, times);
        if let Some(count) = self.window.as_mut().and_then(|window| window.counter(bucket)) {
            is_new = *count == 0;
            (*count, rest) = split_count(times.saturating_add((*count).into()));
        }
        if rest > 0 {
            match self.count_in_list(bucket, rest) {
                Ok(()) => is_new = false,
                Err(place) => self.listed.insert(place, (bucket, rest)),
            }
        }
        self.len += u32::from(is_new);
        let has_grown = match &mut self.window {
            Some(window) if is_new => {
                window.patience = window.patience.saturating_sub(if rest > 0 { LISTED_WEIGHT } else { 1 });
                window.patience == 0
            }
            _ => self.listed.len() >= MIN_NEW_BUCKETS,
        };
        if is_new && (has_grown || is_too_many(self.len as usize, self.dropped_bits)) {
            self.rebuild(Vec::new(), self.dropped_bits);
        }
    }

    /// Takes in the `added` buckets, and drops at least `dropped_bits`.
    #[cold]
    fn rebuild(&mut self, added: Vec<(i64, u64)>, dropped_bits: u8) {
        let mut all = self.buckets();
        all.extend(added);
        all.sort_by_key(|it| it.0);
        let drops_all = dropped_bits < MAX_DROPPED_FINE_BITS && is_spread(&all);
        self.dropped_bits = if drops_all { MAX_DROPPED_FINE_BITS } else { dropped_bits };
        loop {
            all.iter_mut().for_each(|it| it.0 = rounded_as(it.0, self.dropped_bits, self.is_full));
            join_equal(&mut all);
            if !is_too_many(all.len(), self.dropped_bits) {
                break;
            }
            self.dropped_bits += 1;
        }
        self.len = all.len() as u32;
        self.window = (all.len() >= MIN_NEW_BUCKETS).then(|| Box::new(take_window(&mut all)));
        all.shrink_to_fit();
        self.listed = all;
    }

    /// The sketch as its values alone determine it. It learns that they are widely spread only when it is rebuilt.
    fn settled(&self) -> Cow<'_, Self> {
        let mut settled = Cow::Borrowed(self);
        if !self.waiting().is_empty() {
            settled.to_mut().rebuild(Vec::new(), self.dropped_bits);
        } else if self.dropped_bits < MAX_DROPPED_FINE_BITS
            && self.len as usize > MAX_SPREAD
            && is_spread(&self.buckets())
        {
            settled.to_mut().rebuild(Vec::new(), MAX_DROPPED_FINE_BITS);
        }
        settled
    }

    /// A bucket can come several times, each time with a part of its count.
    fn unsorted_buckets(&self) -> impl Iterator<Item = (i64, u64)> {
        let counted = self.listed.iter().copied().chain(self.window.iter().flat_map(|window| window.buckets()));
        counted.chain(self.waiting().iter().map(|&bucket| (bucket, 1)))
    }

    /// The buckets that have a count, in order.
    fn buckets(&self) -> Vec<(i64, u64)> {
        let mut all = Vec::with_capacity(self.len as usize + self.waiting().len());
        self.unsorted_buckets().for_each(|bucket| all.push(bucket));
        all.sort_by_key(|it| it.0);
        join_equal(&mut all);
        all
    }

    /// The least value that at least `millionths` of all values do not exceed, as in SQL's `PERCENTILE_DISC`.
    pub fn estimate(&self, millionths: u32) -> Option<f64> {
        let (buckets, [least, greatest]) = (self.settled().buckets(), self.ends);
        let total: u128 = buckets.iter().map(|it| u128::from(it.1)).sum();
        let rank = (total * u128::from(millionths.min(1_000_000))).div_ceil(1_000_000);
        let mut seen = 0;
        let (bucket, _) = buckets.into_iter().find(|it| {
            seen += u128::from(it.1);
            seen >= rank
        })?;
        Some(value(match rank {
            0 | 1 => least,
            _ if rank == total => greatest,
            _ => bucket.clamp(least, greatest),
        }))
    }

    /// The number of buckets, then for each its distance from the one before, and its count.
    fn write_coarse(buckets: &[(i64, u64)], to: &mut Writer) {
        to.number(buckets.len() as u64);
        let mut before = BEFORE_FIRST;
        for &(bucket, times) in buckets {
            let number = (bucket >> MAX_DROPPED_BITS) - i64::from(bucket < 0);
            to.number(number.abs_diff(before));
            to.number(times);
            before = number;
        }
    }

    fn read_coarse(from: &mut Reader) -> Result<Self, Malformed> {
        let mut number = BEFORE_FIRST;
        let listed = read_buckets(from, |from, _| {
            number = number.checked_add_unsigned(from.number()?).ok_or(Malformed)?;
            Malformed::unless((-(1 << 17)..1 << 17).contains(&number))?;
            Ok((number + i64::from(number < 0)) << MAX_DROPPED_BITS)
        })?;
        let (Some(first), Some(last)) = (listed.first(), listed.last()) else { return Ok(Self::default()) };
        let (ends, len) = ([first.0, last.0], listed.len() as u32);
        Ok(Self { listed, window: None, ends, len, dropped_bits: MAX_DROPPED_BITS, is_full: false })
    }

    /// [`FINE`], the dropped bits, the bits of a step, and the number of buckets. Then for each its steps from the one
    /// before, or from 0, and its count. Last, if any bits are dropped, how far each end is from its bucket.
    fn write_fine(&self, buckets: &[(i64, u64)], to: &mut Writer) {
        let step_bits = step_bits(buckets);
        to.0.extend(FINE);
        let shows_as_full = self.is_full && buckets.iter().map(|it| it.0).chain(self.ends).any(is_subnormal);
        to.number(u64::from(self.dropped_bits) + if shows_as_full { FULL } else { 0 });
        [step_bits, self.len].into_iter().for_each(|it| to.number(it.into()));
        let mut before = None;
        for &(bucket, times) in buckets {
            match before.replace(bucket) {
                None => write_signed(bucket >> step_bits, to),
                Some(before) => to.number(bucket.abs_diff(before) >> step_bits),
            }
            to.number(times);
        }
        if self.dropped_bits > 0 {
            let outer = [buckets[0].0, buckets[buckets.len() - 1].0];
            self.ends.into_iter().zip(outer).for_each(|(end, bucket)| write_signed(end - bucket, to));
        }
    }

    fn read_fine(from: &mut Reader) -> Result<Self, Malformed> {
        let (dropped_bits, step_bits) = (from.number()?, from.number()?);
        let (is_full, dropped_bits) = (dropped_bits & FULL != 0, dropped_bits & !FULL);
        Malformed::unless(dropped_bits <= MAX_DROPPED_BITS.into() && step_bits < 64)?;
        let dropped_bits = dropped_bits as u8;
        let listed = read_buckets(from, |from, before| {
            let bucket = match before {
                None => read_signed(from)? << step_bits,
                Some(before) => before.wrapping_add_unsigned(from.number()? << step_bits),
            };
            Malformed::unless(bucket != i64::MIN && rounded_as(bucket, dropped_bits, is_full) == bucket)
                .map(|()| bucket)
        })?;
        let mut ends = [listed.first().ok_or(Malformed)?.0, listed[listed.len() - 1].0];
        for end in ends.iter_mut().filter(|_| dropped_bits > 0) {
            let key = end.checked_add(read_signed(from)?).ok_or(Malformed)?;
            Malformed::unless(rounded(key, dropped_bits) == rounded(*end, dropped_bits))?;
            *end = key;
        }
        Malformed::unless(ends[0] <= ends[1] && !is_too_many(listed.len(), dropped_bits))?;
        Ok(Self { len: listed.len() as u32, listed, window: None, ends, dropped_bits, is_full })
    }
}

/// Whether these sorted buckets round to over [`MAX_SPREAD`] numbers. That does not depend on the bits that they have lost.
fn is_spread(buckets: &[(i64, u64)]) -> bool {
    buckets.chunk_by(|a, b| rounded(a.0, MAX_DROPPED_BITS) == rounded(b.0, MAX_DROPPED_BITS)).nth(MAX_SPREAD).is_some()
}

fn is_too_many(buckets: usize, dropped_bits: u8) -> bool {
    buckets > MAX_BUCKETS && dropped_bits < MAX_DROPPED_FINE_BITS
}

fn join_equal(sorted: &mut Vec<(i64, u64)>) {
    sorted.dedup_by(|next, kept| {
        if next.0 == kept.0 {
            kept.1 = kept.1.saturating_add(next.1);
        }
        next.0 == kept.0
    });
}

/// The parts of a count for the window and for the list. One that does not fit leaves its counter room for more.
fn split_count(count: u64) -> (u16, u64) {
    u16::try_from(count).map_or_else(|_| (1, count - 1), |count| (count, 0))
}

/// Moves the most buckets that a window can hold out of `all`, which is sorted and not empty.
fn take_window(all: &mut Vec<(i64, u64)>) -> Window {
    let step_bits = step_bits(all);
    let steps = |from: usize, to: usize| (all[to].0.abs_diff(all[from].0) >> step_bits) as usize;
    let width = (all.len() * COUNTERS_PER_BUCKET).min(all.len() + MAX_SPARE_COUNTERS);
    let (mut fullest, mut start) = (0..0, 0);
    for last in 0..all.len() {
        while steps(start, last) >= width {
            start += 1;
        }
        let len = last + 1 - start;
        if len > fullest.len() && steps(start, last) < len * COUNTERS_PER_BUCKET {
            fullest = start..last + 1;
        }
    }
    // Moving takes time for every bucket, so a large sketch waits for more new ones.
    let patience = MIN_NEW_BUCKETS.max(all.len() / 8) as u32 * LISTED_WEIGHT;
    let (first, mut counts) = (all[fullest.start].0, vec![0; steps(fullest.start, fullest.end - 1) + 1]);
    for (bucket, times) in &mut all[fullest] {
        (counts[(bucket.abs_diff(first) >> step_bits) as usize], *times) = split_count(*times);
    }
    all.retain(|it| it.1 > 0);
    Window { first, step_bits, counts: counts.into(), patience, waiting: None }
}

/// Reads a number of buckets, and then each with its count. `read_bucket` is given the one before.
fn read_buckets(
    from: &mut Reader,
    mut read_bucket: impl FnMut(&mut Reader, Option<i64>) -> Result<i64, Malformed>,
) -> Result<Vec<(i64, u64)>, Malformed> {
    let count = from.number()?;
    // Each bucket takes at least two bytes.
    Malformed::unless(count <= from.0.len() as u64 / 2)?;
    let (mut buckets, mut before) = (Vec::with_capacity(count as usize), None);
    for _ in 0..count {
        let (bucket, times) = (read_bucket(from, before)?, from.number()?);
        Malformed::unless(before.replace(bucket) < Some(bucket) && times > 0)?;
        buckets.push((bucket, times));
    }
    Ok(buckets)
}

impl Sketch for Quantiles {
    fn merge(&mut self, other: &Self) {
        if self.len == 0 {
            self.clone_from(other);
            // A sketch that was read lists all its buckets, in several times the memory of a window. A leaf that fitted the job
            // that built it from rows must also fit the one that rewrites it.
            if self.window.is_none() && self.len as usize >= MIN_NEW_BUCKETS {
                self.rebuild(Vec::new(), self.dropped_bits);
            }
            return;
        }
        self.reach(other.ends);
        self.is_full |= other.is_full;
        if other.dropped_bits > self.dropped_bits {
            return self.rebuild(other.buckets(), other.dropped_bits);
        }
        let mut new = Vec::new();
        for (key, times) in other.unsorted_buckets() {
            let bucket = rounded_as(key, self.dropped_bits, self.is_full);
            let is_counted = self.window.as_mut().is_some_and(|window| window.count_again(bucket, times));
            if !is_counted && self.count_in_list(bucket, times).is_err() {
                new.push((key, times));
            }
        }
        if new.len() > MAX_INSERTIONS {
            return self.rebuild(new, self.dropped_bits);
        }
        new.into_iter().for_each(|(key, times)| self.count_in_bucket(key, times));
    }

    fn heap_bytes(&self) -> usize {
        let window = self.window.as_ref().map_or(0, |window| {
            size_of::<Window>()
                + size_of_val(&*window.counts)
                + window.waiting.as_ref().map_or(0, |it| it.capacity() * size_of::<i64>())
        });
        self.listed.capacity() * size_of::<(i64, u64)>() + window
    }

    fn write(&self, to: &mut Writer) {
        let is_rounded = |&end: &i64| end == rounded(end, MAX_DROPPED_BITS);
        let settled = self.settled();
        match self.len == 0 || (settled.dropped_bits == MAX_DROPPED_BITS && self.ends.iter().all(is_rounded)) {
            true => Self::write_coarse(&settled.buckets(), to),
            false => settled.write_fine(&settled.buckets(), to),
        }
    }

    fn read(from: &mut Reader) -> Result<Self, Malformed> {
        let Some(rest) = from.0.strip_prefix(&FINE) else { return Self::read_coarse(from) };
        from.0 = rest;
        Self::read_fine(from)
    }
}

#[cfg(test)]
mod tests;

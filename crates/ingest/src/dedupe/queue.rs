//! Ids in memory, in the order in which they came, and an index that finds one with one or two cache misses.
//!
//! An id takes its own 16 bytes, 3.7 in the index, and a fraction of a byte for its time. The index has only a byte of each
//! id and the *block* of the queue that it lies in, so a match there is always checked against the whole id. Nothing is ever
//! removed from the index: when it is full, it is built again from the ids that are left. While memory is plentiful it takes 6
//! bytes an id, and is then built a sixth as often.

use super::list::Times;
use baton_segment::prefetch;
use baton_types::{Millis, dedupe::EventId};
use std::{
    collections::VecDeque,
    ops::{Range, RangeInclusive},
};

/// Ids are allocated and freed in chunks of this many.
const CHUNK_IDS: u64 = if cfg!(test) { 64 } else { 4_096 };
/// As many entries of three bytes as fit in a cache line.
const BUCKET_ENTRIES: usize = 21;
/// A new index is this full. Any less would take an id beyond 20 bytes.
const FRESH_LOAD_PERCENT: usize = 83;
/// The same, for a queue that [has memory to spare](IdQueue::has_spare_memory). Most look-ups then read one bucket.
const ROOMY_LOAD_PERCENT: usize = 50;
/// An index is built again when it is this full. A look-up then reads three buckets on average.
const FULL_LOAD_PERCENT: usize = 95;
/// A small index has room for as many entries again, up to this many, so that it is not rebuilt all the time.
const SPARE_ENTRIES: usize = 1 << 16;
/// While the index is built, the bucket of the id that is this far ahead is prefetched.
const PREFETCH_DISTANCE: usize = 24;
const HEADS_PER_LINE: usize = 32;
pub const ANY_TIME: RangeInclusive<Millis> = Millis::MIN..=Millis::MAX;

/// Consecutive ids. Their *heads* lie apart from their other bytes, so that searching a block reads an eighth of it.
#[derive(Default)]
struct Chunk {
    heads: Vec<u16>,
    rests: Vec<[u8; 14]>,
    /// The times of a chunk that is not full. A full one has them packed.
    times: Times,
    packed_times: Box<[u8]>,
    oldest: Millis,
    newest: Millis,
}

/// The head is taken from bits that choose neither the id's partition nor its place in the index.
#[inline]
fn split(id: EventId) -> (u16, [u8; 14]) {
    let [first, second, rest @ ..] = EventId { high: id.low, low: id.high }.to_bytes();
    (u16::from_le_bytes([first, second]), rest)
}

#[inline]
fn join(head: u16, rest: &[u8; 14]) -> EventId {
    let word = |at: usize| u64::from_le_bytes(rest[at..at + 8].try_into().expect("that is eight bytes"));
    EventId { high: word(0) << u16::BITS | u64::from(head), low: word(6) }
}

impl Chunk {
    #[inline]
    fn push(&mut self, id: EventId, time: Millis) {
        if self.heads.is_empty() {
            (self.oldest, self.newest) = (time, time);
        }
        (self.oldest, self.newest) = (self.oldest.min(time), self.newest.max(time));
        let (head, rest) = split(id);
        self.heads.push(head);
        self.rests.push(rest);
        self.times.push(time);
        if self.is_full() {
            self.packed_times = std::mem::take(&mut self.times).pack().into();
        }
    }

    fn is_full(&self) -> bool {
        self.heads.len() as u64 == CHUNK_IDS
    }

    fn ids(&self) -> impl Iterator<Item = EventId> {
        self.heads.iter().zip(&self.rests).map(|(head, rest)| join(*head, rest))
    }

    fn with_times<T>(&self, read: impl FnOnce(&Times) -> T) -> T {
        if self.is_full() {
            read(&Times::unpack(&self.packed_times).expect("they were packed here"))
        } else {
            read(&self.times)
        }
    }

    fn entries(&self) -> Vec<(EventId, Millis)> {
        self.with_times(|times| self.ids().zip(times.iter()).collect())
    }

    /// Whether `id` is at one of these positions, with one of these times.
    fn has(&self, mut positions: Range<usize>, id: EventId, times: &RangeInclusive<Millis>) -> bool {
        let (head, rest) = split(id);
        // Without an early exit, this loop is vectorised.
        if self.newest < *times.start()
            || !self.heads[positions.clone()].iter().fold(false, |any, it| any | (*it == head))
        {
            return false;
        }
        let has_only_such_times = times.contains(&self.oldest) && times.contains(&self.newest);
        let is_in_time = |at| self.with_times(|all| all.iter().nth(at).is_some_and(|time| times.contains(&time)));
        positions.any(|at| self.heads[at] == head && self.rests[at] == rest && (has_only_such_times || is_in_time(at)))
    }
}

#[derive(Clone, Default)]
#[repr(C, align(64))]
struct Bucket {
    /// Zero where there is no entry yet.
    tags: [u8; BUCKET_ENTRIES],
    entries: u8,
    blocks: [u16; BUCKET_ENTRIES],
}

impl Bucket {
    #[inline]
    fn is_full(&self) -> bool {
        usize::from(self.entries) >= BUCKET_ENTRIES
    }

    /// The blocks of the entries that have the id's tag.
    #[inline]
    fn blocks_for(&self, id: EventId) -> impl Iterator<Item = u16> {
        let tag = tag_of(id);
        let mut matches = (0..BUCKET_ENTRIES).fold(0u32, |bits, at| bits | u32::from(self.tags[at] == tag) << at);
        std::iter::from_fn(move || {
            let block = self.blocks.get(matches.trailing_zeros() as usize)?;
            matches &= matches - 1;
            Some(*block)
        })
    }
}

#[inline]
fn tag_of(id: EventId) -> u8 {
    ((id.high >> u16::BITS) as u8).max(1)
}

/// An id is entered in the first bucket of its sequence that is not full.
#[derive(Default)]
struct Index {
    buckets: Vec<Bucket>,
    /// How many more entries it takes.
    room: usize,
    /// The number of the first id of block 0, and the logarithm of a block's length.
    start: u64,
    block_bits: u32,
}

impl Index {
    fn for_ids(numbers: Range<u64>, load_percent: usize) -> Self {
        let ids = (numbers.end - numbers.start) as usize;
        let entries = (ids * 100 / load_percent).max(ids + ids.min(SPARE_ENTRIES));
        let buckets = entries / BUCKET_ENTRIES + 1;
        let room = buckets * BUCKET_ENTRIES * FULL_LOAD_PERCENT / 100;
        let block_bits = room.next_power_of_two().ilog2().saturating_sub(u16::BITS);
        Self { buckets: vec![Bucket::default(); buckets], room, start: numbers.start, block_bits }
    }

    /// The bucket at this place in an id's sequence.
    #[inline]
    fn bucket_of(&self, id: EventId, attempt: u64) -> usize {
        // The last term keeps an id whose step is tiny from staying in one bucket.
        let step = id.low.wrapping_add(attempt.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let point = id.high.wrapping_add(attempt.wrapping_mul(step));
        ((u128::from(point) * self.buckets.len() as u128) >> u64::BITS) as usize
    }

    /// Returns `false` if the bucket at this place in the id's sequence is full.
    #[inline]
    fn try_enter(&mut self, id: EventId, attempt: u64, number: u64) -> bool {
        let place = self.bucket_of(id, attempt);
        let bucket = &mut self.buckets[place];
        if bucket.is_full() {
            return false;
        }
        bucket.tags[usize::from(bucket.entries)] = tag_of(id);
        bucket.blocks[usize::from(bucket.entries)] = ((number - self.start) >> self.block_bits) as u16;
        bucket.entries += 1;
        self.room -= 1;
        true
    }

    #[inline]
    fn prefetch(&self, id: EventId, attempt: u64) {
        prefetch(&self.buckets, self.bucket_of(id, attempt));
    }
}

/// Ids with consecutive numbers, and their times.
#[derive(Default)]
pub struct IdQueue {
    /// All but the last are full.
    chunks: VecDeque<Chunk>,
    numbers: Range<u64>,
    /// The ids before this number are not found, though their chunk may still be held.
    pub expired_before: u64,
    /// Whether the next index may take more memory than its ids are charged for.
    pub has_spare_memory: bool,
    index: Index,
}

impl IdQueue {
    /// An empty queue, whose first id will have this number.
    pub fn starting_at(number: u64) -> Self {
        Self { numbers: number..number, ..Self::default() }
    }

    pub fn numbers(&self) -> Range<u64> {
        self.numbers.clone()
    }

    pub fn count(&self) -> u64 {
        self.numbers.end - self.numbers.start
    }

    #[inline]
    pub fn push(&mut self, id: EventId, time: Millis) {
        if self.index.room == 0 {
            self.build_index();
        }
        (0..).any(|attempt| self.index.try_enter(id, attempt, self.numbers.end));
        self.push_unindexed(id, time);
    }

    /// For filling a queue quickly. It finds nothing until [`Self::finish_at`].
    #[inline]
    pub fn push_unindexed(&mut self, id: EventId, time: Millis) {
        if self.count().is_multiple_of(CHUNK_IDS) {
            // The first chunk grows as it is filled, since most partitions of a large cluster are thin.
            let ids = if self.chunks.is_empty() { 0 } else { CHUNK_IDS as usize };
            let (heads, rests) = (Vec::with_capacity(ids), Vec::with_capacity(ids));
            self.chunks.push_back(Chunk { heads, rests, ..Chunk::default() });
        }
        self.chunks.back_mut().expect("there is one").push(id, time);
        self.numbers.end += 1;
    }

    /// Numbers the ids so that the next will have this number, and indexes them.
    pub fn finish_at(&mut self, end: u64) {
        self.numbers = end - self.count()..end;
        self.build_index();
    }

    fn build_index(&mut self) {
        self.index = Index::default();
        let load_percent = if self.has_spare_memory { ROOMY_LOAD_PERCENT } else { FRESH_LOAD_PERCENT };
        let (mut index, mut waiting) = (Index::for_ids(self.numbers(), load_percent), Vec::new());
        for (chunk, first) in self.chunks.iter().zip(self.numbers().step_by(CHUNK_IDS as usize)) {
            waiting.extend(chunk.ids().zip(first..));
            for attempt in 0.. {
                let mut left = 0;
                for position in 0..waiting.len() {
                    if let Some((later, _)) = waiting.get(position + PREFETCH_DISTANCE) {
                        index.prefetch(*later, attempt);
                    }
                    let (id, number) = waiting[position];
                    if !index.try_enter(id, attempt, number) {
                        index.prefetch(id, attempt + 1);
                        waiting[left] = (id, number);
                        left += 1;
                    }
                }
                waiting.truncate(left);
                if left == 0 {
                    break;
                }
            }
        }
        self.index = index;
    }

    /// Brings all that [`Self::has`] will read for these ids into the cache. It takes each step for all of them before the
    /// next, so that their misses overlap.
    pub fn prefetch(&self, ids: &[Option<EventId>]) {
        let mut waiting = Vec::with_capacity(ids.len());
        waiting.extend(ids.iter().flatten().copied().inspect(|id| self.index.prefetch(*id, 0)));
        let mut attempt = 0;
        while !waiting.is_empty() && !self.index.buckets.is_empty() {
            waiting.retain(|id| {
                let bucket = &self.index.buckets[self.index.bucket_of(*id, attempt)];
                for (chunk, positions) in bucket.blocks_for(*id).flat_map(|block| self.parts_of(block)) {
                    positions.step_by(HEADS_PER_LINE).for_each(|position| prefetch(&chunk.heads, position));
                }
                if bucket.is_full() {
                    self.index.prefetch(*id, attempt + 1);
                }
                bucket.is_full()
            });
            attempt += 1;
        }
    }

    /// Whether it has the id with one of these times.
    #[inline]
    pub fn has(&self, id: EventId, times: &RangeInclusive<Millis>) -> bool {
        for bucket in (0..).map_while(|attempt| self.index.buckets.get(self.index.bucket_of(id, attempt))) {
            let block_has = |block| self.parts_of(block).any(|(chunk, positions)| chunk.has(positions, id, times));
            if bucket.blocks_for(id).any(block_has) {
                return true;
            }
            if !bucket.is_full() {
                break;
            }
        }
        false
    }

    /// Every entry with one of these ids and a number below `end`.
    pub fn find_all(&self, ids: &[EventId], end: u64) -> Vec<(EventId, Millis)> {
        let mut found = Vec::new();
        for group in ids.chunks(4 * PREFETCH_DISTANCE) {
            self.prefetch(&Vec::from_iter(group.iter().copied().map(Some)));
            for &id in group.iter().filter(|id| self.has(**id, &ANY_TIME)) {
                let mut goes_on = true;
                let buckets = (0..).map(|attempt| &self.index.buckets[self.index.bucket_of(id, attempt)]);
                let buckets = buckets.take_while(|bucket| std::mem::replace(&mut goes_on, bucket.is_full()));
                let near = buckets.flat_map(|bucket| bucket.blocks_for(id)).flat_map(|block| self.positions_of(block));
                found
                    .extend(near.filter(|position| self.numbers.start + position < end && self.id_at(*position) == id));
            }
        }
        found.sort_unstable();
        let with_times = |positions: &[u64]| {
            let times = self.chunks[(positions[0] / CHUNK_IDS) as usize].with_times(|it| Vec::from_iter(it.iter()));
            Vec::from_iter(positions.iter().map(|it| (self.id_at(*it), times[(it % CHUNK_IDS) as usize])))
        };
        found.chunk_by(|one, next| one / CHUNK_IDS == next / CHUNK_IDS).flat_map(with_times).collect()
    }

    fn id_at(&self, position: u64) -> EventId {
        let (chunk, at) = (&self.chunks[(position / CHUNK_IDS) as usize], (position % CHUNK_IDS) as usize);
        join(chunk.heads[at], &chunk.rests[at])
    }

    /// How far a block's ids are from the front of the queue.
    #[inline]
    fn positions_of(&self, block: u16) -> Range<u64> {
        let [from, to] = [0, 1].map(|next| {
            let number = self.index.start + ((u64::from(block) + next) << self.index.block_bits);
            number.max(self.expired_before).clamp(self.numbers.start, self.numbers.end) - self.numbers.start
        });
        from..to
    }

    /// Where a block's ids are. It may have lost some at either end since it was entered in the index.
    #[inline]
    fn parts_of(&self, block: u16) -> impl Iterator<Item = (&Chunk, Range<usize>)> {
        let Range { start: mut from, end: to } = self.positions_of(block);
        std::iter::from_fn(move || {
            let (chunk, first) = ((from < to).then(|| &self.chunks[(from / CHUNK_IDS) as usize])?, from % CHUNK_IDS);
            let length = (to - from).min(CHUNK_IDS - first);
            from += length;
            Some((chunk, first as usize..(first + length) as usize))
        })
    }

    /// Those of the ids with these numbers that it has.
    pub fn entries(&self, numbers: Range<u64>) -> impl Iterator<Item = (EventId, Millis)> {
        let [from, to] = [numbers.start, numbers.end].map(|it| it.saturating_sub(self.numbers.start).min(self.count()));
        let chunks = self.chunks.range((from / CHUNK_IDS) as usize..);
        chunks.flat_map(Chunk::entries).skip((from % CHUNK_IDS) as usize).take((to - from) as usize)
    }

    /// Removes the ids from this number on.
    pub fn truncate(&mut self, end: u64) {
        if end <= self.numbers.start {
            *self = Self::starting_at(end);
        } else if end < self.numbers.end {
            let whole_chunks = (end - self.numbers.start) / CHUNK_IDS;
            let chunk_start = self.numbers.start + whole_chunks * CHUNK_IDS;
            let kept: Vec<_> = self.entries(chunk_start..end).collect();
            self.chunks.truncate(whole_chunks as usize);
            self.numbers.end = chunk_start;
            kept.into_iter().for_each(|(id, time)| self.push_unindexed(id, time));
        }
    }

    /// Frees the oldest chunks, as long as all their ids are before this number and this time.
    pub fn forget_before(&mut self, number: u64, time: Millis) {
        let before = self.count();
        while let Some(chunk) =
            self.chunks.pop_front_if(|it| it.newest < time && self.numbers.start + it.heads.len() as u64 <= number)
        {
            self.numbers.start += chunk.heads.len() as u64;
        }
        let is_mostly_empty = self.count() as usize * 3 < self.index.buckets.len() * BUCKET_ENTRIES;
        if self.count() < before && is_mostly_empty {
            self.build_index();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use xxhash_rust::xxh3::xxh3_128;

    #[test]
    fn it_agrees_with_a_plain_list_through_pushes_truncations_and_forgetting() {
        let id = |number: u64| EventId::from_bytes(xxh3_128(&number.to_le_bytes()).to_le_bytes());
        let mut draws = (1 << 40..).map(|number| id(number).low);
        let mut below = |limit: u64| draws.next().unwrap() % limit;
        // The last has so many ids that a block of the index has several.
        for (distinct, steps, within) in [(50, 3_000, 20), (3_000, 30_000, 900), (400_000, 400_000, 150_000)] {
            let (mut queue, mut plain, mut time) = (IdQueue::starting_at(7), Vec::new(), 0);
            let mut times_of = std::collections::BTreeMap::<_, Vec<Millis>>::new();
            for _ in 0..steps {
                time += below(3) as Millis;
                let next = id(below(distinct));
                let times = times_of.entry(next).or_default();
                for sought in [time - within..=time, time - within..=time - within / 2] {
                    assert_eq!(queue.has(next, &sought), times.iter().any(|it| sought.contains(it)));
                }
                assert!(!queue.has(EventId { low: next.low ^ 1, ..next }, &ANY_TIME));
                times.push(time);
                queue.has_spare_memory = below(2) == 0;
                queue.push(next, time);
                plain.push((next, time));
                match below(200) {
                    0 => {
                        let kept = plain.len().saturating_sub(below(100) as usize);
                        plain.drain(kept..).for_each(|(id, _)| _ = times_of.get_mut(&id).unwrap().pop());
                        queue.truncate(7 + kept as u64);
                    }
                    1 => queue.forget_before(u64::MAX, time - within),
                    _ => {}
                }
            }
            assert!(queue.count() < plain.len() as u64 * 2 / 3);
            assert!(queue.entries(0..u64::MAX).eq(plain.drain(queue.numbers().start as usize - 7..)));
        }
    }
}

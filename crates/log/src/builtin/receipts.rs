//! Makes appends idempotent, by keeping a *receipt* for each recent one: the offsets that its producer and sequence got.

use super::{
    index::{BatchMeta, TablePartition},
    packed_ranges::PackedRanges,
};
use baton_types::{Millis, Offset, Offsets, Partition, format::Since0_4_1};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use xxhash_rust::xxh3::xxh3_128;

/// At least this many of the newest appends are remembered, and at most twice as many.
const RECEIPTS_PER_GENERATION: usize = if cfg!(test) { 4 } else { 1 << 17 };
/// At least this many of the named producers that have appended last are remembered, and at most twice as many.
const PRODUCERS_PER_GENERATION: usize = 4 * RECEIPTS_PER_GENERATION;

/// At least this many ranges of the newest routed appends are kept as they are. Older ones are packed, about so many together.
const PLAIN_RANGES: usize = 2 * RECEIPTS_PER_GENERATION;
const RANGES_PER_PACK: usize = PLAIN_RANGES / 4;

/// The bits of an [`AppendId`]'s hash that give way to its user's mark.
const MARK_BITS: u128 = u32::MAX as u128;

/// Identifies one append: a hash of its partition, user and producer, and its sequence number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AppendId(u128, u64);

impl AppendId {
    /// Without a `user`, it is the id that all users shared before format 8.
    pub fn new((table, partition): TablePartition, user: Option<&str>, producer: &str, sequence: u64) -> Self {
        // No choice of a producer's name gives another user's text, or one without a user.
        let user = user.map_or_else(String::new, |user| format!("user/{}/{user}/", user.len()));
        Self(xxh3_128(format!("{user}{table}/{partition}/{producer}").as_bytes()), sequence)
    }

    /// With its user's mark. The ids of users with one name then differ, but are next to each other.
    pub fn marked(self, mark: u32) -> Self {
        Self(self.0 & !MARK_BITS | u128::from(mark), self.1)
    }
}

/// What is known of whether an append has been made before.
#[derive(Debug, PartialEq)]
pub enum Seen {
    Never,
    At(Offsets),
    /// The append may have been made. Making it again could count its events twice.
    TooLongAgo,
}

/// The receipts of recent appends. Each field has two generations, the newer first. When the newer is full, the older is dropped.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Receipts {
    offsets: [BTreeMap<AppendId, Offsets>; 2],
    /// The highest sequence whose receipt has been dropped, for each producer that is not among the `named`.
    dropped: [BTreeMap<u128, u64>; 2],
    /// The same for the producers that clients have named. Each idempotency key is a producer too, and must not push these out.
    #[serde(with = "Since0_4_1")]
    named: [BTreeMap<u128, Option<u64>>; 2],
    /// Earlier releases must be able to read a snapshot that has these, so they are kept beside its head.
    #[serde(skip)]
    pub checksums: Checksums,
}

/// The checksums of the appends that have receipts, by their first offsets. Where a receipt may be another user's, they tell a
/// repeat from a new append, also after the events have been released.
pub type Checksums = [BTreeMap<(TablePartition, Offset), u64>; 2];

impl Receipts {
    pub const TOO_OLD: &str = "this producer's sequence is too old to tell whether it was appended";

    pub fn seen(&self, once: AppendId) -> Seen {
        match self.offsets.iter().find_map(|offsets| offsets.get(&once)) {
            Some(offsets) => Seen::At(offsets.clone()),
            None if self.highest_dropped(once.0) >= Some(once.1) => Seen::TooLongAgo,
            None => Seen::Never,
        }
    }

    fn highest_dropped(&self, producer: u128) -> Option<u64> {
        let named = self.named.iter().filter_map(|it| *it.get(&producer)?);
        named.chain(self.dropped.iter().filter_map(|it| it.get(&producer).copied())).max()
    }

    /// As [`Self::seen`], for any user who has the name of this one.
    pub fn seen_with_any_mark(&self, once: AppendId) -> Seen {
        self.with_any_mark(once).map(|it| self.seen(it)).find(|it| *it != Seen::Never).unwrap_or(Seen::Never)
    }

    /// The ids that the append would have for each known producer of its name, whose user has the name of this one.
    pub fn with_any_mark(&self, once: AppendId) -> impl Iterator<Item = AppendId> {
        let (first, last) = (once.marked(0).0, once.marked(u32::MAX).0);
        let next_from = move |from: u128| {
            let kept = self.offsets.iter().filter_map(|it| Some(it.range(AppendId(from, 0)..).next()?.0.0));
            let dropped = self.dropped.iter().filter_map(|it| Some(*it.range(from..).next()?.0));
            let named = self.named.iter().filter_map(|it| Some(*it.range(from..).next()?.0));
            kept.chain(dropped).chain(named).min().filter(|producer| *producer <= last)
        };
        let producers = std::iter::successors(next_from(first), move |it| next_from(it.checked_add(1)?));
        producers.map(move |it| AppendId(it, once.1))
    }

    pub fn checksum(&self, partition: TablePartition, first: Offset) -> Option<u64> {
        self.checksums.iter().find_map(|checksums| checksums.get(&(partition, first)).copied())
    }

    /// Keeps a batch's checksum for at least as long as any receipt that has been noted so far.
    pub fn note_checksum(&mut self, partition: TablePartition, batch: BatchMeta) {
        self.checksums[0].insert((partition, batch.first), batch.checksum);
    }

    /// Notes that the append's producer is one that its client has named.
    pub fn note_producer(&mut self, AppendId(producer, _): AppendId) {
        if !self.named[0].contains_key(&producer) {
            let highest = self.highest_dropped(producer);
            rotate(&mut self.named, PRODUCERS_PER_GENERATION);
            self.named[0].insert(producer, highest);
        }
    }

    pub fn note(&mut self, once: AppendId, offsets: Offsets) {
        if self.offsets[0].len() >= RECEIPTS_PER_GENERATION {
            self.checksums = [BTreeMap::new(), std::mem::take(&mut self.checksums[0])];
        }
        for AppendId(producer, sequence) in rotate(&mut self.offsets, RECEIPTS_PER_GENERATION).into_keys() {
            if let Some(highest) = self.named.iter_mut().find_map(|it| it.get_mut(&producer)) {
                *highest = Some(sequence).max(*highest);
                continue;
            }
            rotate(&mut self.dropped, RECEIPTS_PER_GENERATION);
            let highest = self.dropped[0].entry(producer).or_default();
            *highest = sequence.max(*highest);
        }
        self.offsets[0].insert(once, offsets);
    }
}

/// The offsets that a routed append got, and the sum of its batches' checksums.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct RoutedReceipt {
    pub once: AppendId,
    pub checksum: u64,
    pub logged_at: Millis,
    pub ranges: Vec<(Partition, Offsets)>,
}

/// The receipts of recent routed appends. One may have thousands of ranges, so those are soon packed.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct RoutedReceipts {
    /// Which appends have been made. In place of offsets it has their checksums and times, or zeros from 0.4.0.
    pub made: Receipts,
    /// Oldest first. They have `ranges` ranges together.
    newest: VecDeque<RoutedReceipt>,
    ranges: usize,
    /// Oldest first.
    #[serde(with = "Since0_4_1")]
    older: VecDeque<PackedRanges>,
}

impl RoutedReceipts {
    pub fn get(&self, once: AppendId) -> Option<RoutedReceipt> {
        self.newest.iter().rfind(|receipt| receipt.once == once).cloned().or_else(|| {
            let Seen::At(kept) = self.made.seen(once) else { return None };
            let ranges = self.older.iter().rev().find_map(|it| it.get(once)).unwrap_or_default();
            Some(RoutedReceipt { once, checksum: kept.start.0, logged_at: kept.end.0 as Millis, ranges })
        })
    }

    /// Unless it `may_pack`, which takes format 10, older ranges are forgotten.
    pub fn note(&mut self, receipt: RoutedReceipt, may_pack: bool) {
        self.made.note(receipt.once, Offset(receipt.checksum)..Offset(receipt.logged_at as u64));
        if self.ranges >= PLAIN_RANGES + RANGES_PER_PACK {
            let mut aged = Vec::new();
            while self.ranges >= PLAIN_RANGES
                && let Some(oldest) = self.newest.pop_front()
            {
                self.ranges -= oldest.ranges.len().max(1);
                aged.push(oldest);
            }
            self.older.extend(may_pack.then(|| PackedRanges::of(&aged)));
            let mut appends = self.newest.len() + self.older.iter().map(|it| it.appends.len()).sum::<usize>();
            while let Some(oldest) = self.older.pop_front_if(|it| appends - it.appends.len() >= RECEIPTS_PER_GENERATION)
            {
                appends -= oldest.appends.len();
            }
        }
        self.ranges += receipt.ranges.len().max(1);
        self.newest.push_back(receipt);
    }
}

/// Makes room in the newer generation, and returns what is dropped for it.
fn rotate<K, V>([newer, older]: &mut [BTreeMap<K, V>; 2], most: usize) -> BTreeMap<K, V> {
    if newer.len() < most { BTreeMap::new() } else { std::mem::replace(older, std::mem::take(newer)) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(producer: impl ToString, sequence: u64) -> AppendId {
        AppendId::new(TablePartition::default(), None, &producer.to_string(), sequence)
    }

    #[test]
    fn idempotency_keys_push_no_named_producer_out() {
        let mut receipts = Receipts::default();
        for once in [id("first", 0), id("second", 7)] {
            receipts.note_producer(once);
            receipts.note(once, Offsets::default());
        }
        (0..1_000).for_each(|key| receipts.note(id(key, 0), Offsets::default()));
        let seen = [id("first", 0), id("second", 7), id("second", 8)].map(|it| receipts.seen_with_any_mark(it));
        assert_eq!(seen, [Seen::TooLongAgo, Seen::TooLongAgo, Seen::Never]);
    }

    #[test]
    fn a_routed_append_is_known_for_longer_than_its_ranges_are_plain() {
        for (may_pack, known) in [(false, 0), (true, 40)] {
            let mut receipts = RoutedReceipts::default();
            for sequence in 0..RECEIPTS_PER_GENERATION as u64 {
                let ranges = vec![Default::default(); 40];
                receipts.note(RoutedReceipt { once: id("p", sequence), checksum: 5, logged_at: 9, ranges }, may_pack);
            }
            assert_eq!(
                receipts.get(id("p", 0)).map(|it| (it.checksum, it.logged_at, it.ranges.len())),
                Some((5, 9, known))
            );
        }
    }

    #[test]
    fn a_forgotten_sequence_is_refused_and_not_taken_for_new() {
        let (mut receipts, once) =
            (Receipts::default(), |sequence| AppendId::new(TablePartition::default(), None, "p", sequence));
        (0..100).for_each(|n| receipts.note(once(n), Offset(n)..Offset(n + 1)));
        let seen = [0, 96, 100].map(|n| receipts.seen(once(n)));
        assert_eq!(seen, [Seen::TooLongAgo, Seen::At(Offset(96)..Offset(97)), Seen::Never]);
        assert!(receipts.offsets.iter().all(|generation| generation.len() <= RECEIPTS_PER_GENERATION));
    }
}

//! Keeps the offsets of older routed appends in little room. Each range nearly always begins where another ends.

use super::receipts::{AppendId, RoutedReceipt};
use baton_types::{Offset, Offsets, Partition, format};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The ranges of some consecutive routed appends.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct PackedRanges {
    /// Oldest first.
    pub appends: Vec<AppendId>,
    /// [`Columns`], compressed.
    packed: Bytes,
}

/// Ranges in the order of their partitions and offsets. All but the lengths are wrapping steps from the range before.
#[derive(Default, Serialize, Deserialize)]
struct Columns {
    partitions: Vec<u32>,
    appends: Vec<usize>,
    starts: Vec<u64>,
    lengths: Vec<u64>,
}

impl PackedRanges {
    pub fn of(receipts: &[RoutedReceipt]) -> Self {
        let mut all = Vec::new();
        for (append, receipt) in receipts.iter().enumerate() {
            all.extend(receipt.ranges.iter().map(|(partition, it)| (partition.0, it.start.0, it.end.0, append)));
        }
        all.sort_unstable();
        let (mut columns, mut last) = (Columns::default(), (0, 0, 0));
        for (partition, start, end, append) in all {
            columns.partitions.push(partition - last.0);
            columns.appends.push(append.wrapping_sub(last.1));
            columns.starts.push(start.wrapping_sub(last.2));
            columns.lengths.push(end - start);
            last = (partition, append, end);
        }
        let packed = zstd::encode_all(&format::encode(&columns)[..], 0).expect("a Vec takes all");
        Self { appends: receipts.iter().map(|it| it.once).collect(), packed: Bytes::copy_from_slice(&packed) }
    }

    /// An append's ranges, in the order of their partitions.
    pub fn get(&self, once: AppendId) -> Option<Vec<(Partition, Offsets)>> {
        let wanted = self.appends.iter().rposition(|it| *it == once)?;
        let Columns { partitions, appends, starts, lengths } =
            format::decode(&zstd::decode_all(&self.packed[..]).ok()?).ok()?;
        let (mut ranges, mut partition, mut append, mut end) = (Vec::new(), 0, 0_usize, 0_u64);
        for (((to_partition, to_append), to_start), length) in
            partitions.into_iter().zip(appends).zip(starts).zip(lengths)
        {
            let start = end.wrapping_add(to_start);
            (partition, append, end) = (partition + to_partition, append.wrapping_add(to_append), start + length);
            if append == wanted {
                ranges.push((Partition(partition), Offset(start)..Offset(end)));
            }
        }
        Some(ranges)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_takes_under_a_byte_and_comes_back_as_it_was() {
        let mut ends = Vec::from_iter((0..256).map(|partition| 1_000_000_007 * (partition % 13)));
        let receipt = |sequence: u64| {
            let ranges = (0..).zip(&mut ends).filter_map(|(partition, end): (u32, &mut u64)| {
                let start = *end;
                *end += xxhash_rust::xxh3::xxh3_64_with_seed(&partition.to_le_bytes(), sequence) % 9;
                (start < *end).then_some((Partition(partition), Offset(start)..Offset(*end)))
            });
            let once = AppendId::new(Default::default(), None, "p", sequence);
            RoutedReceipt { once, checksum: 0, logged_at: 0, ranges: ranges.collect() }
        };
        let receipts: Vec<_> = (0..256).map(receipt).collect();
        let packed = PackedRanges::of(&receipts);
        assert!(receipts.iter().all(|it| packed.get(it.once).as_ref() == Some(&it.ranges)));
        assert!(packed.packed.len() < receipts.iter().map(|it| it.ranges.len()).sum(), "{}", packed.packed.len());
    }
}

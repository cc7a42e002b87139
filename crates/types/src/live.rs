//! Ticks and live shards: how the newest rows of a table are numbered and divided. See journal/ticks.md.
//!
//! A *tick* is what one ingester saves of one table at one time, from all its partitions. Its rows are cut by tenant into
//! one *slice* for each *shard*, and two servers hold each shard's slices in memory.

use crate::{Column, ColumnType, Intervals, TableId, Value};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A tick's position among its table's ticks, which its commit gives it. There are no gaps, and several ticks can share a version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TickNumber(pub u64);

pub type TickRange = Range<TickNumber>;

/// Names a tick's slices before the tick has a number. Its ingester draws one at random whenever it cuts slices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TickId(pub u64);

/// One of the parts into which a [`Sharding`] divides rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shard(pub u16);

/// Tells a [`Sharding`] from all others. It is drawn at random, and is also the seed of that sharding's hash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardingId(pub u64);

/// How a table's new rows are divided. Values are hashed into buckets, and each shard has an equal range of those.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sharding {
    pub id: ShardingId,
    /// The stored column, of strings or longs, whose value decides a row's shard. `None` if there is only one shard.
    pub key: Option<Column>,
    pub shards: u16,
}

impl Sharding {
    pub const BUCKETS: u16 = 4_096;

    /// All rows in one shard.
    pub fn whole(id: ShardingId) -> Self {
        Self { id, key: None, shards: 1 }
    }

    pub fn all(&self) -> impl Iterator<Item = Shard> + use<> {
        (0..self.shards).map(Shard)
    }

    /// The shard of the rows whose key has this value. `None` if the value has another type, so that any shard may have rows
    /// that compare equal to it.
    pub fn shard_of(&self, value: &Value) -> Option<Shard> {
        match (self.key.as_ref().map(|key| key.kind), value) {
            (None, _) | (_, Value::Null) => Some(Shard(0)),
            (Some(ColumnType::Long), Value::Long(number)) => Some(self.shard_of_bytes(&number.to_le_bytes())),
            (Some(ColumnType::String), Value::String(text)) => Some(self.shard_of_bytes(text.as_bytes())),
            _ => None,
        }
    }

    /// The shard of a string, or of a long in little-endian order. Nodes of different releases must agree on it.
    #[inline]
    pub fn shard_of_bytes(&self, value: &[u8]) -> Shard {
        let bucket = xxh3_64_with_seed(value, self.id.0) % u64::from(Self::BUCKETS);
        Shard((bucket * u64::from(self.shards) / u64::from(Self::BUCKETS)) as u16)
    }

    /// Whether it has a shard, and a key if it has several.
    pub fn is_sound(&self) -> bool {
        match &self.key {
            None => self.shards == 1,
            Some(key) => {
                matches!(key.kind, ColumnType::String | ColumnType::Long) && (2..=Self::BUCKETS).contains(&self.shards)
            }
        }
    }
}

/// One tick's rows of one shard. They are one segment of raw rows in the table's layout, or nothing if there are none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    /// As [`crate::FileRef::checksum`].
    pub checksum: u64,
    pub rows: u64,
}

/// All the rows that these ticks saved in one shard and within `intervals`, wherever they have been moved since.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LivePiece {
    pub table: TableId,
    pub sharding: ShardingId,
    pub shard: Shard,
    /// It is not empty.
    pub ticks: TickRange,
    /// The ids of the first and the last of the ticks. A restored catalog gives the same numbers to other ticks.
    pub first: TickId,
    pub last: TickId,
    pub intervals: Intervals,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_spread_evenly_and_a_value_of_another_type_has_no_shard() {
        let key = Some(Column { name: "tenant".into(), kind: ColumnType::Long });
        let sharding = Sharding { id: ShardingId(7), key, shards: 3 };
        let mut counts = [0; 3];
        (0..30_000).for_each(|it| counts[sharding.shard_of(&Value::Long(it)).unwrap().0 as usize] += 1);
        assert!(counts.iter().all(|count| (9_500..10_500).contains(count)), "{counts:?}");
        assert_eq!(sharding.shard_of(&Value::Double(1.0)), None);
        assert_eq!(Sharding::whole(ShardingId(7)).shard_of(&Value::Double(1.0)), Some(Shard(0)));
    }
}

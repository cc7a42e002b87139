//! Ticks and live shards: how the newest rows of a table are numbered and divided. See journal/ticks.md.
//!
//! A *tick* is what one ingester saves of one table at one time, from all its partitions. Its rows are cut by tenant into
//! one *slice* for each *shard*, and two servers hold each shard's slices in memory.

use crate::{Division, Intervals, ShardKey, TableId, Value, scan::Filter};
use serde::{Deserialize, Serialize};
use std::ops::Range;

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

impl Shard {
    /// Stands for the *digest*, which has the sampled rows of all shards once more, and is held like them.
    pub const DIGEST: Self = Self(u16::MAX);
}

/// Tells a [`Sharding`] from all others. It is drawn at random.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardingId(pub u64);

/// How a table's new rows are divided.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sharding {
    pub id: ShardingId,
    /// `None` if there is only one shard.
    pub key: Option<ShardKey>,
    /// A power of two.
    pub shards: u16,
}

impl Sharding {
    /// All rows in one shard.
    pub fn whole(id: ShardingId) -> Self {
        Self { id, key: None, shards: 1 }
    }

    pub fn all(&self) -> impl Iterator<Item = Shard> + use<> {
        (0..self.shards).map(Shard)
    }

    /// `None` if there is only one shard.
    pub fn division(&self) -> Option<Division> {
        Some(Division { key: self.key.clone()?, bits: self.shards.trailing_zeros() as u8 })
    }

    /// The shard of the rows whose key has this value. `None` if any shard may have rows that compare equal to it.
    pub fn shard_of(&self, value: &Value) -> Option<Shard> {
        let Some(division) = self.division() else { return Some(Shard(0)) };
        Some(Shard(division.index_of(division.key.bucket_of(value)?)))
    }

    /// The only shards that can have rows which pass the filter, if it names its tenants. See [`ShardKey::named_by`].
    pub fn shards_named_by(&self, filter: &Filter) -> Option<Vec<Shard>> {
        let division = self.division()?;
        let buckets = division.key.named_by(filter)?.buckets;
        let mut shards: Vec<_> = buckets.into_iter().map(|bucket| Shard(division.index_of(bucket))).collect();
        shards.dedup();
        Some(shards)
    }

    /// Whether it has a shard, and a key if it has several.
    pub fn is_sound(&self) -> bool {
        self.shards.is_power_of_two() && self.division().map_or(self.shards == 1, |it| it.is_sound())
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
    use crate::{Column, ColumnType};

    #[test]
    fn values_spread_evenly_and_a_value_of_another_type_has_no_shard() {
        let key = Some(ShardKey { column: Column { name: "tenant".into(), kind: ColumnType::Long }, seed: 7 });
        let sharding = Sharding { id: ShardingId(7), key, shards: 4 };
        let mut counts = [0; 4];
        (0..40_000).for_each(|it| counts[sharding.shard_of(&Value::Long(it)).unwrap().0 as usize] += 1);
        assert!(counts.iter().all(|count| (9_500..10_500).contains(count)), "{counts:?}");
        assert_eq!(sharding.shard_of(&Value::Double(1.0)), None);
        assert_eq!(Sharding::whole(ShardingId(7)).shard_of(&Value::Double(1.0)), Some(Shard(0)));
    }
}

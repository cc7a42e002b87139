//! How a table's rows are divided by tenant, so that one tenant's files can lie on few servers. See journal/placing-by-shard.md.
//!
//! A tenant is hashed into one of 4,096 buckets. A *shard* is the buckets that share their first few bits, so any two shards
//! are either apart or one within the other, and a shard can be halved as its table grows.

use crate::{Column, ColumnType, Value, scan::Filter};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The bits of a bucket's number.
pub const BUCKET_BITS: u8 = 12;

/// What gives each row of a table its bucket.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardKey {
    /// A stored column of strings or longs.
    pub column: Column,
    pub seed: u64,
}

/// A [`ShardKey`], by its hash. Files that were cut by another key than the present one may have any tenant's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardKeyId(u64);

impl ShardKey {
    pub fn id(&self) -> ShardKeyId {
        let is_long = self.column.kind == ColumnType::Long;
        ShardKeyId(xxh3_64_with_seed(&[&[is_long.into()], self.column.name.as_bytes()].concat(), self.seed))
    }

    pub fn is_sound(&self) -> bool {
        matches!(self.column.kind, ColumnType::String | ColumnType::Long)
    }

    /// The bucket of a string, or of a long in little-endian order. Files record it, so it must never change.
    #[inline]
    pub fn bucket_of_bytes(&self, value: &[u8]) -> u16 {
        (xxh3_64_with_seed(value, self.seed) % (1 << BUCKET_BITS)) as u16
    }

    /// `None` for a value of another type, to which rows of any bucket may compare equal. Also for null: writers put it into the
    /// first bucket, but a value that is forgotten becomes null wherever it is.
    pub fn bucket_of(&self, value: &Value) -> Option<u16> {
        match (self.column.kind, value) {
            (ColumnType::Long, Value::Long(number)) => Some(self.bucket_of_bytes(&number.to_le_bytes())),
            (ColumnType::String, Value::String(text)) => Some(self.bucket_of_bytes(text.as_bytes())),
            _ => None,
        }
    }

    /// The only tenants whose rows can pass the filter, if it names them. Under a row filter that alone decides, so nothing
    /// that the user wrote chooses a file or a node.
    pub fn named_by(&self, filter: &Filter) -> Option<NamedTenants> {
        let values = filter.values_of(&self.column.name)?;
        let mut buckets: Vec<_> = values.iter().map(|value| self.bucket_of(value)).collect::<Option<_>>()?;
        buckets.sort_unstable();
        buckets.dedup();
        Some(NamedTenants { key: self.id(), buckets })
    }
}

/// The buckets of the tenants that a filter names.
#[derive(Clone, Debug)]
pub struct NamedTenants {
    key: ShardKeyId,
    /// Ascending.
    pub buckets: Vec<u16>,
}

impl NamedTenants {
    /// Whether a file with this [`crate::SegmentMeta::tenants`] can have rows of any of them.
    pub fn may_be_in(&self, file: Option<TenantRange>) -> bool {
        file.filter(|range| range.key == self.key).is_none_or(|range| {
            let first = self.buckets.partition_point(|bucket| index_of(*bucket, range.bits) < range.index);
            self.buckets.get(first).is_some_and(|bucket| index_of(*bucket, range.bits) == range.index)
        })
    }
}

/// Which of `2^bits` equal shards has the bucket.
#[inline]
fn index_of(bucket: u16, bits: u8) -> u16 {
    bucket >> (BUCKET_BITS - bits)
}

/// A division of all tenants into `2^bits` equal shards.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Division {
    pub key: ShardKey,
    pub bits: u8,
}

impl Division {
    pub fn is_sound(&self) -> bool {
        self.key.is_sound() && (1..=BUCKET_BITS).contains(&self.bits)
    }

    pub fn shards(&self) -> u16 {
        1 << self.bits
    }

    /// The number of the shard that has the bucket.
    #[inline]
    pub fn index_of(&self, bucket: u16) -> u16 {
        index_of(bucket, self.bits)
    }

    pub fn range(&self, index: u16) -> TenantRange {
        TenantRange { key: self.key.id(), bits: self.bits, index }
    }
}

/// One shard: the buckets whose first `bits` bits are `index`. Wider ones sort first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TenantRange {
    pub key: ShardKeyId,
    pub bits: u8,
    pub index: u16,
}

impl TenantRange {
    pub fn is_sound(self) -> bool {
        (1..=BUCKET_BITS).contains(&self.bits) && self.index >> self.bits == 0
    }

    /// The shard with at most so many bits that has this one.
    pub fn widened_to(self, bits: u8) -> Self {
        let bits = bits.min(self.bits);
        Self { bits, index: self.index >> (self.bits - bits), ..self }
    }

    /// Whether one is within the other.
    pub fn overlaps(self, other: Self) -> bool {
        self.widened_to(other.bits) == other.widened_to(self.bits)
    }

    /// The narrowest shard that has all of these. `None` stands for all tenants.
    pub fn around(ranges: impl IntoIterator<Item = Option<Self>>) -> Option<Self> {
        let of_two = |one: Option<Self>, other: Option<Self>| {
            let (one, other) = one.zip(other)?;
            (1..=one.bits.min(other.bits)).rev().map(|bits| one.widened_to(bits)).find(|it| it.overlaps(other))
        };
        ranges.into_iter().reduce(of_two)?
    }
}

/// As `3/32`.
impl std::fmt::Display for TenantRange {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}/{}", self.index, 1 << self.bits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scan::Expr;

    fn key(name: &str) -> ShardKey {
        ShardKey { column: Column { name: name.into(), kind: ColumnType::Long }, seed: 7 }
    }

    fn range(bits: u8, index: u16) -> Option<TenantRange> {
        Some(Division { key: key("tenant"), bits }.range(index))
    }

    #[test]
    fn the_range_around_others_is_their_common_prefix() {
        assert_eq!(TenantRange::around([range(3, 5), range(3, 5)]), range(3, 5));
        assert_eq!(TenantRange::around([range(3, 5), range(3, 4), range(5, 17)]), range(2, 2));
        assert_eq!(TenantRange::around([range(3, 3), range(3, 4)]), None);
        assert_eq!(TenantRange::around([range(3, 3), None]), None);
        assert_eq!(TenantRange::around([range(3, 3), Some(Division { key: key("other"), bits: 3 }.range(3))]), None);
    }

    #[test]
    fn only_the_row_filter_names_tenants_and_only_by_values_of_their_type() {
        let key = key("tenant");
        let is = |value| Filter::In(Expr::Column(key.column.clone()), vec![value]);
        let named = key.named_by(&Filter::restricted(is(Value::Long(1)), is(Value::Long(2)))).unwrap();
        let own = key.bucket_of(&Value::Long(1)).unwrap() >> (BUCKET_BITS - 4);
        assert!((0..16).all(|index| named.may_be_in(range(4, index)) == (index == own)));
        let of_another_key = Division { key: ShardKey { seed: 8, ..key.clone() }, bits: 4 }.range(own ^ 1);
        assert!(named.may_be_in(None) && named.may_be_in(Some(of_another_key)));
        for filter in [Filter::restricted(Filter::TRUE, is(Value::Long(1))), is(Value::Null), is(Value::Double(1.0))] {
            assert!(key.named_by(&filter).is_none());
        }
    }
}

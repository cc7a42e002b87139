//! How commits, snapshots and other small files are stored: as [`format::encode`] writes them, and then an XXH3 of that.

use baton_types::format::{self, Format, FormatError};
use bytes::Bytes;
use imbl::OrdMap;
use serde::{Deserialize, Deserializer, Serialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64;

/// Why stored bytes could not be decoded.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Damaged {
    #[error("its checksum does not match")]
    Checksum,
    #[error(transparent)]
    Format(#[from] FormatError),
}

/// Encodes a value in the oldest format that can hold it, and appends a checksum.
pub fn encode(value: &impl Serialize) -> Bytes {
    encode_at_least(Format::OLDEST, value)
}

/// Commits and snapshots name the cluster's format, so that a node which is too old for it stops at the first.
pub(crate) fn encode_at_least(least: Format, value: &impl Serialize) -> Bytes {
    let mut bytes = format::encode_at_least(least, value);
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes.into()
}

/// Verifies the checksum that [`encode`] appended, and decodes the value.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Damaged> {
    match bytes.split_last_chunk() {
        Some((checked, sum)) if xxh3_64(checked) == u64::from_le_bytes(*sum) => Ok(format::decode(checked)?),
        _ => Err(Damaged::Checksum),
    }
}

/// Decodes a stored [`OrdMap`]. Every one must go through here, since the map's own decoder reserves whatever length
/// the bytes claim.
pub(crate) fn map<'de, D: Deserializer<'de>, K, V>(from: D) -> Result<OrdMap<K, V>, D::Error>
where
    K: Deserialize<'de> + Ord + Clone,
    V: Deserialize<'de> + Clone,
{
    Ok(BTreeMap::<K, V>::deserialize(from)?.into_iter().collect())
}

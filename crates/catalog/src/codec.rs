//! How commits and snapshots are stored: a format byte, a postcard body, and an XXH3 of both.

use bytes::Bytes;
use imbl::OrdMap;
use serde::{Deserialize, Deserializer, Serialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64;

const FORMAT: u8 = 3;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Damaged {
    #[error("its checksum does not match")]
    Checksum,
    #[error("it has format {0}, and this version of Baton reads format {FORMAT}")]
    Format(u8),
    #[error("it cannot be decoded: {0}")]
    Body(postcard::Error),
}

pub fn encode(value: &impl Serialize) -> Bytes {
    let mut bytes = postcard::to_extend(value, vec![FORMAT]).expect("catalog types are serialisable");
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes.into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Damaged> {
    match bytes.split_last_chunk() {
        Some((checked @ [format, body @ ..], sum)) if xxh3_64(checked) == u64::from_le_bytes(*sum) => match *format {
            FORMAT => postcard::from_bytes(body).map_err(Damaged::Body),
            other => Err(Damaged::Format(other)),
        },
        _ => Err(Damaged::Checksum),
    }
}

/// Every stored [`OrdMap`] is decoded by this. Its own decoder reserves whatever length the bytes claim.
pub(crate) fn map<'de, D: Deserializer<'de>, K, V>(from: D) -> Result<OrdMap<K, V>, D::Error>
where
    K: Deserialize<'de> + Ord + Clone,
    V: Deserialize<'de> + Clone,
{
    Ok(BTreeMap::<K, V>::deserialize(from)?.into_iter().collect())
}

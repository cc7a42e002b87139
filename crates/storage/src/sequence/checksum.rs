//! The checksum of a stored commit: its XXH3, seeded with its position, in 8 little-endian bytes after it.

use baton_types::Version;
use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub fn add(position: Version, commit: &[u8]) -> Bytes {
    [commit, &xxh3_64_with_seed(commit, position.0).to_le_bytes()].concat().into()
}

/// The commit without its checksum. `None` if the bytes are damaged, cut off, or belong to another position.
pub fn verify(position: Version, stored: &Bytes) -> Option<Bytes> {
    let (commit, sum) = stored.split_last_chunk()?;
    (xxh3_64_with_seed(commit, position.0) == u64::from_le_bytes(*sum)).then(|| stored.slice_ref(commit))
}

//! The bytes of the built-in log. Numbers are little-endian, and checksums are XXH3.
//!
//! ```text
//! batch     for each record:  length: u32, bytes
//! checked   length: u64, a head, length: u64, checksum of the head: u64     (found from either end)
//! group     checked(Group), its batches, checked(Group) again
//! snapshot  checked(Index), checked(Checksums) twice, checked(Index) again     (earlier releases pass over the middle)
//! ```
//!
//! A head is encoded by [`baton_types::format`], so it starts with its format. It says what the file holds, and is written
//! twice. So damage loses at most the batches that it hits, and the log still knows which those are.

use baton_storage::StoreError;
use baton_types::format;
use bytes::{Buf, BufMut, Bytes};
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The bytes around a head: its length twice, and its checksum.
const HEAD_FRAME_BYTES: usize = 24;
/// A group that states a longer head is damaged.
const MAX_HEAD_BYTES: usize = 64 << 20;
const CHECKSUM_SEED: u64 = 1;

pub fn checksum(bytes: &[u8]) -> u64 {
    xxh3_64_with_seed(bytes, CHECKSUM_SEED)
}

/// Encodes records as one batch.
pub fn pack(records: &[Bytes]) -> Bytes {
    let mut batch = Vec::with_capacity(records.iter().map(|record| 4 + record.len()).sum());
    for record in records {
        batch.put_u32_le(record.len() as u32);
        batch.put_slice(record);
    }
    batch.into()
}

/// Calls `each` with every record of a batch, and counts them. Returns `None` if the batch is malformed.
pub fn unpack(mut batch: &[u8], mut each: impl FnMut(&[u8])) -> Option<u32> {
    let mut count = 0;
    while !batch.is_empty() {
        let length = batch.try_get_u32_le().ok()?;
        each(batch.split_off(..length as usize)?);
        count += 1;
    }
    Some(count)
}

/// A smaller batch with the records after the first `skip`: at most `count` within `bytes`, but at least one. `batch` must
/// be well formed.
pub fn excerpt(batch: &[u8], skip: u64, count: u64, bytes: usize) -> Bytes {
    let (mut start, mut end, mut at, mut index) = (0, 0, 0, 0);
    unpack(batch, |record| {
        at += 4 + record.len();
        if index < skip {
            start = at;
        }
        if index <= skip || index - skip < count && at - start <= bytes {
            end = at;
        }
        index += 1;
    });
    Bytes::copy_from_slice(&batch[start..end])
}

/// Encodes a group file or a snapshot.
pub fn encode(head: &impl Serialize, batches: &[Bytes]) -> Bytes {
    let head = format::encode(head);
    let length = (head.len() as u64).to_le_bytes();
    let checked = [&length[..], &head, &length, &checksum(&head).to_le_bytes()];
    let parts = checked.into_iter().chain(batches.iter().map(|batch| &batch[..])).chain(checked);
    parts.collect::<Vec<_>>().concat().into()
}

/// How many bytes at the start of a file state the length of its head.
pub const HEAD_LENGTH_BYTES: usize = 8;

/// How much of a group file with this `start` must be read to [`decode`] it.
pub fn head_end(mut start: &[u8]) -> Option<usize> {
    usize::try_from(start.try_get_u64_le().ok()?)
        .ok()
        .filter(|length| *length <= MAX_HEAD_BYTES)
        .map(|length| length + HEAD_FRAME_BYTES)
}

/// A file's head, and where its batches start. `None` if both copies are damaged. A head that is intact but unreadable is
/// another release's, and an error: taking it for damage would give up its records.
pub fn decode<T: DeserializeOwned>(file: &[u8]) -> Result<Option<(T, usize)>, StoreError> {
    let checked_at = |start: usize| {
        let mut rest = file.get(start..)?;
        let length = usize::try_from(rest.try_get_u64_le().ok()?).ok()?;
        let head = rest.split_off(..length)?;
        let (_, stated) = (rest.try_get_u64_le().ok()?, rest.try_get_u64_le().ok()?);
        (stated == checksum(head)).then_some(head)
    };
    let head = checked_at(0).or_else(|| {
        let length = usize::try_from((&file.last_chunk::<16>()?[..]).get_u64_le()).ok()?;
        checked_at(file.len().checked_sub(length)?.checked_sub(HEAD_FRAME_BYTES)?)
    });
    let decoded =
        head.map(|head| format::decode(head).map(|decoded| (decoded, head.len() + HEAD_FRAME_BYTES))).transpose();
    decoded.map_err(|error| StoreError::Failed(format!("a file of the log cannot be read: {error}")))
}

//! A bound on the large results that clients have not taken yet, so that clients which stop reading exhaust nothing.

use crate::{ApiError, Code};
use bytes::Bytes;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Smaller results are bounded by the number of connections, and are never refused.
const SMALL_BYTES: usize = 256 << 10;
const ALL_BYTES: usize = 1 << 30;

static ROOM: Semaphore = Semaphore::const_new(ALL_BYTES);

/// Counts until it is dropped.
#[derive(Default)]
pub struct Claim {
    _permit: Option<SemaphorePermit<'static>>,
}

pub fn claim(bytes: usize) -> Result<Claim, ApiError> {
    let full = |_| Code::Overloaded.because("clients have not yet taken other large results; try again");
    let permit = (bytes > SMALL_BYTES).then(|| ROOM.try_acquire_many(bytes.min(ALL_BYTES) as u32));
    Ok(Claim { _permit: permit.transpose().map_err(full)? })
}

struct Body {
    bytes: Vec<u8>,
    _claim: Claim,
}

impl AsRef<[u8]> for Body {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// A reply that counts until the last of it has been written.
pub fn body(bytes: Vec<u8>) -> Result<Bytes, ApiError> {
    Ok(Bytes::from_owner(Body { _claim: claim(bytes.len())?, bytes }))
}

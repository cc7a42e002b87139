//! Fingerprints: keyed hashes of 128 bits, which stand for strings that a large group-by only has to tell apart.
//!
//! Nobody can choose strings that collide without the secret, so a scan that has one is neither stored nor shown.

use super::{Expr, expression::nested_list};
use crate::dedupe::IdKey;
use serde::{Deserialize, Serialize};

/// The lowest `bits` of the fingerprint of some strings, as a long.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fingerprint {
    pub secret: IdKey,
    #[serde(deserialize_with = "nested_list")]
    pub strings: Vec<Expr>,
    pub bits: u8,
}

impl Fingerprint {
    pub const MAX_BITS: u8 = 24;
}

/// Says that some keys of a group-by, which are strings, are left out of its runs. The two halves of their common
/// fingerprint follow the other keys, as longs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FingerprintedKeys {
    pub secret: IdKey,
    /// A bit for each of the first 64 keys.
    pub positions: u64,
}

impl FingerprintedKeys {
    pub fn has(self, position: usize) -> bool {
        position < u64::BITS as usize && self.positions >> position & 1 == 1
    }
}

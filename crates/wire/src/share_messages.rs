//! Shares a table's tenants out among the brokers.

use crate::CopyTail;
use baton_types::{Millis, TableScan, Value, Version, format};
use serde::{Deserialize, Serialize};

/// The tenants whose hashes leave the remainder `index`, of `count` shares.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    pub column: String,
    pub index: u32,
    pub count: u32,
}

impl Share {
    pub fn index_of(&self, tenant: &Value) -> u32 {
        (xxhash_rust::xxh3::xxh3_64(&format::encode(tenant)) % u64::from(self.count)) as u32
    }
}

/// As [`CopyTail`], but the batches have only the rows of the share's tenants.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyShare(pub CopyTail, pub Share);

/// Asks a tenant's broker for a scan's result, in Arrow's stream format. It fails unless that broker is at `version`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PassScan {
    pub version: Version,
    pub now: Millis,
    pub scan: TableScan,
}

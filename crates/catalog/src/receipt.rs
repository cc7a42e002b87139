//! What the catalog remembers of finished requests, so that a client that lost the reply can send one again.

use baton_types::Version;
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

/// Receipts take about 80 bytes each, so this adds under a megabyte to a snapshot.
pub const RECEIPTS_KEPT: usize = 10_000;
/// How many ended loads each table remembers. One takes about 20 bytes.
pub const ENDED_LOADS_KEPT: usize = 1_000;

/// A hash of a client's `Idempotency-Key` and of whatever scopes it, such as the user.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestKey(pub [u8; 16]);

/// Committed together with a client's change. A second change with the same key is refused.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub key: RequestKey,
    /// What the API needs to give the same reply again. The catalog does not look inside.
    pub reply: Vec<u8>,
}

/// How a load ended, and at which version.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum LoadEnd {
    Finished { version: Version, files: u64 },
    Aborted { version: Version },
}

/// A map that keeps only the `LIMIT` entries that were inserted last.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound(deserialize = "K: Deserialize<'de>, V: Deserialize<'de>"))]
pub(crate) struct RecentMap<K: Ord + Clone, V: Clone, const LIMIT: usize> {
    #[serde(deserialize_with = "crate::codec::map")]
    entries: OrdMap<K, V>,
    oldest_first: Vector<K>,
}

impl<K: Ord + Clone, V: Clone, const LIMIT: usize> Default for RecentMap<K, V, LIMIT> {
    fn default() -> Self {
        Self { entries: OrdMap::new(), oldest_first: Vector::new() }
    }
}

impl<K: Ord + Clone, V: Clone, const LIMIT: usize> RecentMap<K, V, LIMIT> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.entries.get(key)
    }

    pub fn insert(&mut self, key: K, value: V) {
        if self.entries.insert(key.clone(), value).is_none() {
            self.oldest_first.push_back(key);
        }
        while self.oldest_first.len() > LIMIT
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.entries.remove(&oldest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_newest_entries_are_kept() {
        let mut map = RecentMap::<u8, (), 2>::default();
        for key in [3, 1, 1, 2] {
            map.insert(key, ());
        }
        assert_eq!([1, 2, 3].map(|key| map.get(&key).is_some()), [true, true, false]);
    }
}

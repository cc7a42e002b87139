//! What the catalog remembers of finished requests, so that a client that lost the reply can send one again.

use crate::Catalog;
use baton_types::{Version, format::Since0_3_1};
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, sync::Arc};

/// Receipts take about 100 bytes each, so this adds a megabyte to a snapshot.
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
    /// A hash of the user's name, from format 8 on.
    #[serde(with = "Since0_3_1")]
    pub sender: Option<u64>,
}

impl Catalog {
    /// Records a receipt. If there are too many, the oldest goes of the user who has the most, so that nobody's changes
    /// push out the keys of a user who makes fewer. Receipts without a sender are older than all others, and go first.
    pub(crate) fn keep_receipt(&mut self, Receipt { key, reply, sender }: Receipt) {
        if let Some(sender) = sender {
            let by_sender = Arc::make_mut(&mut self.receipts_by_sender);
            by_sender.entry(sender).or_default().push_back(key);
            if by_sender.values().map(Vector::len).sum::<usize>() > RECEIPTS_KEPT {
                let version_of = |key| self.receipts.get(key).map_or(self.version, |(version, _)| *version);
                let most = by_sender.iter().max_by_key(|(_, keys)| (keys.len(), Reverse(keys.front().map(version_of))));
                let most = *most.expect("there are too many").0;
                if let Some(oldest) = by_sender.entry(most).or_default().pop_front() {
                    self.receipts.remove(&oldest);
                }
                by_sender.retain(|_, keys| !keys.is_empty());
            }
        }
        self.receipts.insert(key, (self.version, reply));
    }
}

/// How a load ended, and at which version.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum LoadEnd {
    Finished { version: Version, files: u64 },
    Aborted { version: Version },
}

/// A map that keeps only the `LIMIT` entries that were inserted last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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

    fn remove(&mut self, key: &K) {
        if let Some(position) = self.oldest_first.index_of(key) {
            self.oldest_first.remove(position);
            self.entries.remove(key);
        }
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
    fn one_users_changes_do_not_push_out_anothers_keys() {
        let (mut catalog, key) = (Catalog::default(), |n: usize| RequestKey((n as u128).to_le_bytes()));
        for n in 0..RECEIPTS_KEPT + 10 {
            let sender = [None, Some(1)].get(n).copied().unwrap_or(Some(2));
            catalog.keep_receipt(Receipt { key: key(n), reply: Vec::new(), sender });
        }
        assert_eq!([0, 1, 10, 11].map(|n| catalog.receipt(key(n)).is_some()), [false, true, false, true]);
    }

    #[test]
    fn only_the_newest_entries_are_kept() {
        let mut map = RecentMap::<u8, (), 2>::default();
        for key in [3, 1, 1, 2] {
            map.insert(key, ());
        }
        assert_eq!([1, 2, 3].map(|key| map.get(&key).is_some()), [true, true, false]);
    }
}

//! What the catalog remembers of finished requests, so that a client that lost the reply can send one again.

use crate::Catalog;
use baton_types::{
    Version,
    format::{Since0_3_1, Since0_4_1},
};
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

/// Receipts take about 100 bytes each, so this adds a megabyte to a snapshot.
pub const RECEIPTS_KEPT: usize = 10_000;
/// A subject with more than one in this many of its user's keys loses its own first.
const SUBJECTS_WITH_A_SHARE: usize = 100;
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
    /// A hash of the user's name and of a signed token's subject, from format 8 on.
    #[serde(with = "Since0_3_1")]
    pub sender: Option<u64>,
    /// A hash of the user's name alone, from format 10 on.
    #[serde(with = "Since0_4_1")]
    pub user: Option<u64>,
}

impl Catalog {
    /// Records a receipt, and forgets another if there are too many. Those without a sender are the oldest, and go first.
    pub(crate) fn keep_receipt(&mut self, Receipt { key, reply, sender, user }: Receipt) {
        if let Some(sender) = sender {
            Arc::make_mut(&mut self.receipts_by_sender).entry(sender).or_default().push_back(key);
            if let Some(user) = user.filter(|_| !self.users_of_senders.contains_key(&sender)) {
                Arc::make_mut(&mut self.users_of_senders).insert(sender, user);
            }
            if self.receipts_by_sender.values().map(Vector::len).sum::<usize>() > RECEIPTS_KEPT {
                let loser = match user {
                    Some(_) => self.sender_over_its_share(),
                    None => self.receipts_by_sender.iter().max_by_key(|(_, keys)| self.rank(keys)).map(|(it, _)| *it),
                };
                self.forget_oldest_receipt(loser.expect("there are too many"));
            }
        }
        self.receipts.insert(key, (self.version, reply));
    }

    /// Orders senders by how many keys they have, and then by the age of their oldest.
    fn rank(&self, keys: &Vector<RequestKey>) -> (usize, Reverse<Version>) {
        let oldest = keys.front().and_then(|key| self.receipts.get(key));
        (keys.len(), Reverse(oldest.map_or(self.version, |(version, _)| *version)))
    }

    /// A sender of the user who has the most keys, so that nobody's changes push out the keys of a user who makes fewer.
    /// Senders from before format 10 count as one user.
    fn sender_over_its_share(&self) -> Option<u64> {
        let mut users = BTreeMap::<_, Vec<_>>::new();
        for (sender, keys) in self.receipts_by_sender.iter() {
            users.entry(self.users_of_senders.get(sender)).or_default().push((self.rank(keys), *sender));
        }
        let totals = users.values().map(|senders| {
            let oldest = senders.iter().map(|((_, age), sender)| (*age, *sender)).max();
            (senders.iter().map(|((keys, _), _)| keys).sum::<usize>(), oldest, senders.iter().max())
        });
        let (total, oldest, busiest) = totals.max()?;
        let ((keys, _), busiest) = *busiest?;
        // Otherwise many subjects who each came once would leave the active ones a single key each.
        Some(if keys * SUBJECTS_WITH_A_SHARE > total { busiest } else { oldest?.1 })
    }

    fn forget_oldest_receipt(&mut self, sender: u64) {
        let by_sender = Arc::make_mut(&mut self.receipts_by_sender);
        let keys = by_sender.entry(sender).or_default();
        if let Some(oldest) = keys.pop_front() {
            self.receipts.remove(&oldest);
        }
        if keys.is_empty() {
            by_sender.remove(&sender);
            Arc::make_mut(&mut self.users_of_senders).remove(&sender);
        }
    }

    /// A copy for queries alone, without what the catalog remembers of requests.
    pub fn without_requests(&self) -> Self {
        let (requests, receipts, receipts_by_sender, users_of_senders) = Default::default();
        Self { requests, receipts, receipts_by_sender, users_of_senders, ..self.clone() }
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
            catalog.keep_receipt(Receipt { key: key(n), reply: Vec::new(), sender, user: None });
        }
        assert_eq!([0, 1, 10, 11].map(|n| catalog.receipt(key(n)).is_some()), [false, true, false, true]);
    }

    #[test]
    fn many_subjects_push_out_neither_another_users_keys_nor_the_latest_of_one_among_them() {
        let key = |n: u64| RequestKey(u128::from(n).to_le_bytes());
        // The visitors' user is unknown if they came before the upgrade.
        for visitors in [Some(1), None] {
            let mut catalog = Catalog::default();
            let loader = (0..3).map(|n| (n, 0, Some(0)));
            let once_each = (10..10_100).map(|n| (n, n, visitors));
            let regular = (3..6).map(|n| (n, 1, Some(1)));
            let loader_and_regular: Vec<_> = match visitors {
                Some(_) => loader.chain(once_each).chain(regular).collect(),
                None => once_each.chain(loader).chain(regular).collect(),
            };
            for (n, sender, user) in loader_and_regular {
                catalog.version = catalog.version.next();
                catalog.keep_receipt(Receipt { key: key(n), reply: Vec::new(), sender: Some(sender), user });
            }
            assert!((0..6).all(|n| catalog.receipt(key(n)).is_some()) && catalog.receipt(key(10)).is_none());
        }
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

//! Tells a catalog in etcd from a copy that has the same id, even if nothing has been committed since the copy was made.
//!
//! Each coordinator process counts up a key of its own in etcd, and then notes the count in deep storage. Each such
//! step is a *pulse*. The original therefore has every count that deep storage knows. A catalog that lacks one is a
//! copy, or its copy has replaced it.

use super::{Identity, checked_line, read_checked_line};
use crate::{EtcdSequence, Store, StoreError};
use std::collections::BTreeMap;

/// The record of a process is removed once it has not changed for so many of our own pulses, which vouch for it by then.
const PULSES_UNTIL_STALE: u32 = 5;

/// The counts in deep storage, by the name of each process.
pub(super) struct Pulses(BTreeMap<String, u64>);

impl Pulses {
    /// Reads the counts of this catalog's processes. Damaged records are left out.
    pub async fn read(deep: &dyn Store, identity: &Identity) -> Result<Self, StoreError> {
        let mut counts = BTreeMap::new();
        for path in deep.list(&identity.pulse_folder()).await? {
            let count = deep.get_if_exists(&path).await?.and_then(|bytes| read_checked_line(&bytes));
            if let (Some(process), Some(count)) = (path.rsplit('/').next(), count) {
                counts.insert(process.to_owned(), count);
            }
        }
        Ok(Self(counts))
    }

    /// Whether `etcd` has reached every one of these counts. etcd is written first and read last, so this holds for the
    /// original however the two interleave.
    pub async fn are_in(&self, etcd: &EtcdSequence) -> Result<bool, StoreError> {
        for (process, count) in &self.0 {
            if etcd.pulse_count(process).await? < *count {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// The pulse of this process.
pub(super) struct Pulse {
    name: String,
    /// Each process's last count, and for how many of our pulses it has had that.
    seen: BTreeMap<String, (u64, u32)>,
}

impl Pulse {
    pub fn new() -> Self {
        Self { name: format!("{:016x}", rand::random::<u64>()), seen: BTreeMap::new() }
    }

    /// Leaves one pulse, and removes the records of processes that have stopped. `checked` are pulses that `etcd` has
    /// been seen to have.
    pub async fn beat(
        &mut self,
        deep: &dyn Store,
        etcd: &EtcdSequence,
        identity: &Identity,
        checked: Pulses,
    ) -> Result<(), StoreError> {
        let path = |process: &str| format!("{}/{process}", identity.pulse_folder());
        let count = etcd.count_pulse(&self.name).await?;
        deep.restore(&path(&self.name), checked_line(&count)).await?;
        let aged = |(process, count): (String, u64)| {
            let age = self.seen.get(&process).filter(|(last, _)| *last == count).map_or(0, |(_, age)| age + 1);
            (process, (count, age))
        };
        self.seen = checked.0.into_iter().filter(|(process, _)| *process != self.name).map(aged).collect();
        for (process, _) in self.seen.iter().filter(|(_, (_, age))| *age == PULSES_UNTIL_STALE) {
            deep.delete(&path(process)).await?;
        }
        Ok(())
    }
}

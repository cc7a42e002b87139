//! Tells a catalog in etcd, and its deep storage, each from an old copy of itself, even if nothing has been committed
//! since the copy was made.
//!
//! Each coordinator process counts up a key of its own in etcd, then notes the count in deep storage, and then records in
//! etcd that it has. Each such round is a *pulse*. So the original etcd has every count that deep storage knows, and the
//! original deep storage has the *last pulse* that etcd knows. The last pulse is replaced only by a coordinator that has
//! found it in its own deep storage, so of two that have parted only one can go on.

use super::{Identity, Mismatch, checked_line, read_checked_line};
use crate::{EtcdSequence, Store, StoreError};
use baton_types::Format;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

/// How often a coordinator leaves a pulse. A copy is recognised once it is this old.
pub(super) const PULSE_INTERVAL: Duration = Duration::from_secs(2);
/// The record of a process is removed once it has not changed for so many of our own pulses, which vouch for it by then.
const PULSES_UNTIL_STALE: u32 = 5;
/// A running coordinator gives up once deep storage has lacked the last pulse so many times in a row. If only that record
/// was lost, its process has written it again by then.
const LOOKS_UNTIL_PARTED: u32 = 4;

/// The last pulse that is known to have reached deep storage.
#[derive(Serialize, Deserialize)]
struct LastPulse {
    process: String,
    count: u64,
    /// The `--deep-storage` of that process.
    location: String,
}

/// What etcd and deep storage know of the pulses.
pub(super) struct Pulses {
    /// The counts in deep storage, by the name of each process. `None` if the record is damaged.
    counts: BTreeMap<String, Option<u64>>,
    /// An encoded [`LastPulse`], which was etcd's both before and after the counts were read.
    last: Option<Bytes>,
    are_in_etcd: bool,
}

impl Pulses {
    pub async fn read(deep: &dyn Store, etcd: &EtcdSequence, identity: &Identity) -> Result<Self, StoreError> {
        let token = identity.membership.token;
        let before = etcd.last_pulse(token).await?;
        let mut counts = BTreeMap::new();
        for path in deep.list(&identity.pulse_folder()).await? {
            if let (Some(process), Some(bytes)) = (path.rsplit('/').next(), deep.get_if_exists(&path).await?) {
                counts.insert(process.to_owned(), read_checked_line::<u64>(&bytes));
            }
        }
        // etcd is written first and read last, so the original has each count however the two interleave.
        let mut are_in_etcd = true;
        for (process, count) in &counts {
            are_in_etcd &= etcd.pulse_count(process).await? >= count.unwrap_or(0);
        }
        let pulses = Self { counts, last: before, are_in_etcd };
        // The record of an earlier last pulse may have been removed as stale while this reader was paused.
        if pulses.lacks_last() && etcd.last_pulse(token).await? != pulses.last {
            return Box::pin(Self::read(deep, etcd, identity)).await;
        }
        Ok(pulses)
    }

    fn last(&self) -> Option<LastPulse> {
        read_checked_line(self.last.as_ref()?)
    }

    fn lacks_last(&self) -> bool {
        self.last().is_some_and(|last| match self.counts.get(&last.process) {
            Some(count) => count.is_some_and(|count| count < last.count),
            None => true,
        })
    }

    pub fn is_etcd_old(&self) -> bool {
        !self.are_in_etcd
    }

    /// Which of the two is an old copy, if one is.
    pub fn mismatch(&self) -> Option<Mismatch> {
        self.is_etcd_old().then_some(Mismatch::OldCopy).or(self.lacks_last().then_some(Mismatch::OldDeepStorage))
    }

    /// Whether the last pulse was noted under another `--deep-storage`, of which this one may be a fresh copy.
    pub fn was_last_elsewhere(&self, location: &str) -> bool {
        self.last().is_some_and(|last| last.location != location)
    }
}

/// The pulse of this process.
pub(super) struct Pulse {
    name: String,
    location: String,
    /// Each process's last count, and for how many of our pulses it has had that.
    seen: BTreeMap<String, (Option<u64>, u32)>,
    /// How many times in a row deep storage has lacked another process's last pulse.
    times_lacking: u32,
}

impl Pulse {
    pub fn new(location: String) -> Self {
        Self { name: format!("{:016x}", rand::random::<u64>()), location, seen: BTreeMap::new(), times_lacking: 0 }
    }

    /// Whether coordinators on another deep storage are leaving the pulses now.
    pub fn has_parted(&self) -> bool {
        self.times_lacking >= LOOKS_UNTIL_PARTED
    }

    /// Leaves one pulse, and removes the records of processes that have stopped. `checked` are pulses that `etcd` has
    /// been seen to have, and `format` is the cluster's.
    pub async fn beat(
        &mut self,
        deep: &dyn Store,
        etcd: &EtcdSequence,
        identity: &Identity,
        checked: Pulses,
        format: Format,
    ) -> Result<(), StoreError> {
        let is_lacking = checked.lacks_last() && checked.last().is_some_and(|last| last.process != self.name);
        self.times_lacking = if is_lacking { self.times_lacking + 1 } else { 0 };
        if is_lacking {
            return Err(StoreError::Failed(Mismatch::OldDeepStorage.to_string()));
        }
        let path = |process: &str| format!("{}/{process}", identity.pulse_folder());
        let count = etcd.count_pulse(&self.name).await?;
        deep.restore(&path(&self.name), checked_line(&count)).await?;
        let ours = LastPulse { process: self.name.clone(), count, location: self.location.clone() };
        // Another process's record may be the last pulse, unless ours has just become that.
        // Releases before 0.3.1 would remove it all the same, so there is none until the catalog is migrated.
        if format >= Format::V0_3_1
            && !etcd.swap_last_pulse(identity.membership.token, checked.last, checked_line(&ours)).await?
        {
            return Ok(());
        }
        let aged = |(process, count): (String, Option<u64>)| {
            let age = self.seen.get(&process).filter(|(last, _)| *last == count).map_or(0, |(_, age)| age + 1);
            (process, (count, age))
        };
        self.seen = checked.counts.into_iter().filter(|(process, _)| *process != self.name).map(aged).collect();
        for (process, _) in self.seen.iter().filter(|(_, (_, age))| *age == PULSES_UNTIL_STALE) {
            deep.delete(&path(process)).await?;
        }
        Ok(())
    }
}

//! Which rows a table with `dedupe` drops. It knows ids by their values, and nothing of hashes, files or leaders.

use crate::clients::events::Row;
use baton_types::{Millis, Partition, TableSpec, dedupe::Routing};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Default)]
struct PartitionTime {
    now: Millis,
    /// What a short window has forgotten stays forgotten when it is lengthened.
    forgotten_before: Millis,
}

#[derive(Default)]
pub struct Repeats {
    /// `None` while the table has no `dedupe`.
    within: Option<Millis>,
    by_tenant: bool,
    /// Set for the built-in log. No repeat may get through there, whichever partition stored its original.
    routing: Option<Routing>,
    times: BTreeMap<Partition, PartitionTime>,
    /// By partition of Kafka, tenant and id.
    stored_at: BTreeMap<(Option<Partition>, Option<i64>, i64), Millis>,
    pub dropped: u64,
    pub kept_as_late: u64,
}

impl Repeats {
    pub fn declare(&mut self, spec: &TableSpec) {
        self.within = spec.dedupe.as_ref().map(|it| it.within.0);
        self.by_tenant = spec.tenant.is_some();
        if self.within.is_none() {
            *self = Self { dropped: self.dropped, kept_as_late: self.kept_as_late, ..Self::default() };
            return;
        }
        self.times.clone().into_keys().for_each(|partition| self.pass(partition, 0));
        if let Some(partitions) = spec.source.builtin_partitions() {
            let routing = *self.routing.get_or_insert(Routing { first_partitions: partitions });
            for new in (routing.first_partitions..partitions).map(Partition) {
                let parents = self.times.get(&routing.parent_of(new)).copied().unwrap_or_default();
                self.times.entry(new).or_insert(parents);
            }
        }
    }

    /// Takes note of a timestamp in the partition's log.
    pub fn pass(&mut self, partition: Partition, timestamp: Millis) {
        if let Some(within) = self.within {
            let time = self.times.entry(partition).or_default();
            time.now = time.now.max(timestamp);
            time.forgotten_before = time.forgotten_before.max(time.now - within);
        }
    }

    /// Whether a row of the record that was last [passed](Self::pass) is dropped. If not, it counts as stored.
    pub fn drops(&mut self, partition: Partition, row: &Row) -> bool {
        let (Some(id), Some(time)) = (row.id, self.times.get(&partition)) else { return false };
        let id = (self.routing.is_none().then_some(partition), self.by_tenant.then_some(row.key), id);
        if self.stored_at.get(&id).is_some_and(|then| *then >= time.forgotten_before) {
            self.dropped += 1;
            return true;
        }
        self.kept_as_late += u64::from(self.stored_at.insert(id, time.now).is_some());
        false
    }
}

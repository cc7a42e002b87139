//! Which rows a table with `dedupe` drops. It knows ids by their values, and nothing of hashes, files or leaders.
//! In the built-in log the records alone decide that. For Kafka, `stamps` checks what the checkpoints say.

use super::{
    Logged,
    stamps::{Fate, Stamps},
};
use crate::clients::events::Row;
use baton_catalog::Checkpoint;
use baton_types::{Millis, Partition, TableSpec, dedupe::Routing};
use std::{collections::BTreeMap, ops::Range};

pub type TenantAndId = (Option<i64>, i64);

/// The time of one of the built-in log's partitions.
#[derive(Clone, Default)]
struct PartitionTime {
    now: Millis,
    /// What a short window has forgotten stays forgotten when it is lengthened.
    forgotten_before: Millis,
    /// The window under which its ids have expired since its last record. They stay forgotten only if the next is beyond that.
    expired_within: Option<Millis>,
}

#[derive(Default)]
pub struct Repeats {
    /// `None` while the table has no `dedupe`.
    within: Option<Millis>,
    by_tenant: bool,
    /// Set for the built-in log. No repeat may get through there, whichever partition stored its original.
    routing: Option<Routing>,
    times: BTreeMap<Partition, PartitionTime>,
    stored_at: BTreeMap<TenantAndId, Millis>,
    topic_partitions: u32,
    is_rerouting: bool,
    /// How many rows the present checkpoint has had, and which of all its rows it says were dropped.
    rows: u64,
    said_dropped: Vec<Range<u64>>,
    pub stamps: Stamps,
    pub dropped: u64,
    pub dropped_for_another_partition: u64,
    pub kept_as_late: u64,
}

impl Repeats {
    pub fn declare(&mut self, spec: &TableSpec) {
        self.within = spec.dedupe.as_ref().map(|it| it.within.0);
        self.by_tenant = spec.tenant.is_some();
        self.stamps.declare(self.within);
        if self.within.is_none() {
            (self.routing, self.times, self.stored_at, self.is_rerouting) = Default::default();
            return;
        }
        self.times.clone().into_keys().for_each(|partition| self.pass(partition, 0));
        if let Some(partitions) = spec.source.builtin_partitions() {
            let routing = *self.routing.get_or_insert(Routing { first_partitions: partitions });
            for new in (routing.first_partitions..partitions).map(Partition) {
                let parents = self.times.get(&routing.parent_of(new)).cloned().unwrap_or_default();
                self.times.entry(new).or_insert(parents);
            }
        }
    }

    pub fn find_partitions(&mut self, count: u32) {
        self.is_rerouting |= (1..count).contains(&self.topic_partitions) && self.within.is_some();
        self.topic_partitions = self.topic_partitions.max(count);
    }

    pub fn end_rerouting(&mut self) {
        self.is_rerouting = false;
    }

    /// Takes note of a timestamp in the partition's log.
    pub fn pass(&mut self, partition: Partition, timestamp: Millis) {
        if let Some(within) = self.within {
            let time = self.times.entry(partition).or_default();
            time.now = time.now.max(timestamp);
            time.forgotten_before = time.forgotten_before.max(time.now - within);
        }
    }

    pub fn expire(&mut self, partition: Partition) {
        self.times.entry(partition).and_modify(|time| time.expired_within = self.within);
    }

    pub fn begin(&mut self, checkpoint: &Checkpoint) {
        (self.rows, self.said_dropped) = (0, checkpoint.ids.iter().flat_map(|it| it.dropped.ranges()).collect());
    }

    pub fn pass_record(&mut self, partition: Partition, record: &Logged) {
        let before = self.times.get(&partition).map_or(0, |time| time.now);
        self.pass(partition, record.timestamp);
        if let Some(time) = self.times.get_mut(&partition)
            && let Some(within) = time.expired_within.take()
        {
            time.forgotten_before = time.forgotten_before.max((time.now - within).min(before + 1));
        }
    }

    /// Whether a row of the `record`, which was last [passed](Self::pass_record), is dropped. If not, it counts as stored.
    pub fn drops(&mut self, partition: Partition, record: &Logged, row: &Row) -> bool {
        let is_said_dropped = self.said_dropped.iter().any(|run| run.contains(&self.rows));
        self.rows += 1;
        let (Some(id), Some(time), Some(_)) = (row.id, self.times.get(&partition), self.within) else { return false };
        let id = (self.by_tenant.then_some(row.key), id);
        let fate = if self.routing.is_none() {
            self.stamps.judge((partition, record), id, self.is_rerouting, is_said_dropped)
        } else if self.stored_at.get(&id).is_some_and(|then| *then >= time.forgotten_before) {
            Fate::Dropped { for_another_partition: false }
        } else {
            Fate::Stored { is_first: self.stored_at.insert(id, time.now).is_none() }
        };
        match fate {
            Fate::Stored { is_first } => self.kept_as_late += u64::from(!is_first),
            Fate::Dropped { for_another_partition } => {
                self.dropped += 1;
                self.dropped_for_another_partition += u64::from(for_another_partition);
            }
        }
        matches!(fate, Fate::Dropped { .. })
    }
}

//! Which rows a table with `dedupe` drops. It knows ids by their values, and nothing of hashes, files or leaders.
//! It follows Baton's own rule for a Kafka partition's time, and `stamps` holds that rule against the guide.

use super::{Logged, stamps::Stamps};
use crate::clients::events::Row;
use baton_catalog::Checkpoint;
use baton_types::{Millis, Partition, TableSpec, dedupe::Routing};
use std::collections::BTreeMap;

pub type TenantAndId = (Option<i64>, i64);

#[derive(Clone, Default)]
struct PartitionTime {
    now: Millis,
    /// The time of the last record.
    of_record: Millis,
    /// Kafka's last stamp, and those that have had a vote since the first of them became the candidate.
    last_stamp: Millis,
    voters: Vec<Millis>,
    /// The highest stamp that its reader's clock has borne out, and the last that has voted for the candidate. Ids are kept from then on.
    live: Millis,
    reached: Millis,
    /// What a short window has forgotten stays forgotten when it is lengthened.
    forgotten_before: Millis,
    /// The window under which its ids have expired since its last record. They stay forgotten only if the next is beyond that.
    expired_within: Option<Millis>,
}

impl PartitionTime {
    /// The rule of journal/dedupe-time.md, for a stamp that was read when the wall clock showed `read_at`.
    fn vote(&mut self, stamp: Millis, read_at: Millis, within: Millis) {
        if (0..=within.min(10_000)).contains(&(read_at - stamp)) {
            self.live = self.live.max(stamp);
        }
        let previous = std::mem::replace(&mut self.last_stamp, stamp);
        if previous == stamp || stamp < self.now - within {
            return;
        }
        if let Some(&candidate) = self.voters.first() {
            self.voters.push(stamp);
            let votes =
                self.voters.iter().fold(0, |votes, it| if *it < candidate { votes - 1 } else { 16.min(votes + 1) });
            if candidate <= read_at && stamp >= candidate + within.min(candidate - self.now) / 4 {
                self.now = candidate;
            } else if votes >= 0 {
                if stamp >= candidate && stamp <= read_at {
                    self.reached = stamp;
                }
                return;
            }
        }
        self.reached = 0;
        self.voters = Vec::from_iter((stamp > self.now).then_some(stamp));
    }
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
    /// Every copy that was stored.
    copies: BTreeMap<TenantAndId, Vec<(Partition, Millis)>>,
    topic_partitions: u32,
    /// During a rerouting, the partitions' times at its start.
    rerouted_at: Option<BTreeMap<Partition, PartitionTime>>,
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
            (self.routing, self.times, self.stored_at, self.copies, self.rerouted_at) = Default::default();
            return;
        }
        self.times.clone().into_keys().for_each(|partition| self.pass(partition, 0, None));
        if let Some(partitions) = spec.source.builtin_partitions() {
            let routing = *self.routing.get_or_insert(Routing { first_partitions: partitions });
            for new in (routing.first_partitions..partitions).map(Partition) {
                let parents = self.times.get(&routing.parent_of(new)).cloned().unwrap_or_default();
                self.times.entry(new).or_insert(parents);
            }
        }
    }

    pub fn find_partitions(&mut self, count: u32) {
        if (1..count).contains(&self.topic_partitions) && self.within.is_some() {
            self.rerouted_at.get_or_insert_with(|| self.times.clone());
        }
        self.topic_partitions = self.topic_partitions.max(count);
    }

    pub fn end_rerouting(&mut self) {
        self.rerouted_at = None;
    }

    /// Takes note of a timestamp in the partition's log. One of Kafka comes with its reader's wall clock.
    pub fn pass(&mut self, partition: Partition, timestamp: Millis, read_at: Option<Millis>) {
        if let Some(within) = self.within {
            let time = self.times.entry(partition).or_default();
            match read_at {
                Some(read_at) => time.vote(timestamp, read_at, within),
                None => time.now = time.now.max(timestamp),
            }
            time.of_record = time.now.max(timestamp);
            time.forgotten_before = time.forgotten_before.max(time.now - within);
        }
    }

    pub fn expire(&mut self, partition: Partition) {
        self.times.entry(partition).and_modify(|time| time.expired_within = self.within);
    }

    pub fn pass_record(&mut self, partition: Partition, record: &Logged, read_at: Option<Millis>) {
        let before = self.times.get(&partition).map_or(0, |time| time.now);
        self.pass(partition, record.timestamp, read_at);
        if let Some(time) = self.times.get_mut(&partition)
            && let Some(within) = time.expired_within.take()
        {
            time.forgotten_before = time.forgotten_before.max((time.now - within).min(before + 1));
        }
        read_at.inspect(|read_at| self.stamps.pass(partition, record, *read_at));
    }

    /// Whether a row of the record that was last [passed](Self::pass_record) is dropped. If not, it counts as stored.
    pub fn drops(&mut self, checkpoint: &Checkpoint, row: &Row) -> bool {
        let partition = checkpoint.partition;
        let (Some(id), Some(time), Some(within)) = (row.id, self.times.get(&partition), self.within) else {
            return false;
        };
        let id = (self.routing.is_none().then_some(partition), self.by_tenant.then_some(row.key), id);
        let is_repeat =
            self.stored_at.get(&id).is_some_and(|then| *then >= time.forgotten_before.max(time.of_record - within));
        self.stamps.judge(partition, (id.1, id.2), is_repeat);
        if is_repeat {
            self.dropped += 1;
            return true;
        }
        let copies = self.copies.entry((id.1, id.2)).or_default();
        if let Some(at_start) = &self.rerouted_at {
            let from = checkpoint.ids.as_ref().and_then(|ids| ids.compared).map_or(0, |it| it.from);
            let is_original = |&(other, then): &(Partition, Millis)| {
                let kept_from = at_start.get(&other).map_or(0, |it| it.forgotten_before).max(from);
                other != partition && then >= kept_from && (time.of_record - then).abs() <= within
            };
            if copies.iter().any(is_original) {
                self.dropped += 1;
                self.dropped_for_another_partition += 1;
                return true;
            }
        }
        let kept_from = time.of_record.max(time.live).max(time.reached);
        copies.push((partition, kept_from));
        self.stamps.store(partition, (id.1, id.2));
        self.kept_as_late += u64::from(self.stored_at.insert(id, kept_from).is_some());
        false
    }
}

//! Which log each of a table's partitions is read from, and by which definition its offsets became rows.

use crate::{
    Refusal, Table, Tail,
    commit::{Step, require},
};
use baton_types::{
    Epoch, Format, KeyFindings, KeysShown, Offset, Partition, TableSpec, Version, ZoneRules,
    shaping::{Conventions, Decoding},
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The partition of a log that one of a table's partitions is read from.
///
/// A table's partitions are numbered as they are found, and each stays with its log for good, since its offsets are that
/// log's. With one topic, they have the topic's own numbers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LogPartition {
    /// The built-in log's partition of the same number.
    Builtin,
    Kafka {
        topic: String,
        partition: Partition,
    },
}

impl LogPartition {
    /// The built-in log is read on after a table has moved to Kafka, so that no append which it acknowledged is lost.
    pub fn is_read_by(&self, spec: &TableSpec) -> bool {
        match self {
            Self::Builtin => true,
            Self::Kafka { topic, .. } => spec.topics().contains(topic),
        }
    }
}

impl Tail {
    /// The log partition that this tail is read from. `partition` is this tail's number in its table.
    pub fn log_partition(&self, spec: &TableSpec, partition: Partition) -> LogPartition {
        self.source.clone().unwrap_or_else(|| match spec.source.kafka {
            Some(_) => LogPartition::Kafka { topic: spec.topic().into(), partition },
            None => LogPartition::Builtin,
        })
    }

    /// What its own saved records have shown of their Kafka keys.
    pub fn keys_shown(&self) -> KeysShown {
        KeysShown { formats: self.key_formats, findings: self.key_findings, ..KeysShown::default() }
    }

    /// The log's offset at which this tail began to read. No record before it has been read, or is to be.
    pub fn log_start(&self, spec: &TableSpec, partition: Partition) -> Offset {
        // After a change of topic, the present one may be one that had been read before.
        let mut of_this_log = self.former_logs.iter().filter(|former| former.log == self.log);
        if self.former_logs.last().is_some_and(|left| left.log != self.log)
            && let Some(former) = of_this_log.next_back()
        {
            return self.skips.last().map_or(former.start, |skip| skip.to.min(former.start));
        }
        let Some(lowest_skip) = self.skips.iter().map(|skip| skip.to).min() else { return self.log_offset(Offset(0)) };
        self.declared_start(spec, partition).map_or(Offset(0), |declared| lowest_skip.min(declared))
    }

    /// Whether nothing says yet where this tail begins, so that it begins at the first record which its log has.
    pub fn may_start_late(&self, spec: &TableSpec, partition: Partition) -> bool {
        self.log.is_none() && self.declared_start(spec, partition).is_none()
    }

    /// The offset that `source.start` stood for, unless it is `earliest`. Partitions that came later start at 0.
    fn declared_start(&self, spec: &TableSpec, partition: Partition) -> Option<Offset> {
        let LogPartition::Kafka { topic, partition } = self.log_partition(spec, partition) else { return None };
        Some(spec.start_offsets.get(&topic)?.get(partition.0 as usize).copied().unwrap_or_default())
    }
}

/// A definition that has been replaced, while the tails still have rows that it made. The log's records give those rows
/// again only by this definition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EarlierDefinition {
    pub spec: Arc<TableSpec>,
    /// See [`Table::declared_at`].
    pub declared_at: Version,
    /// By partition: where its last checkpoint ended. No later one can be by this definition: see [`Table::redefine`].
    pub until: Vec<Offset>,
}

impl EarlierDefinition {
    /// Its end in one partition. It made nothing in those that were added later.
    pub fn end(&self, partition: Partition) -> Offset {
        self.until.get(partition.0 as usize).copied().unwrap_or_default()
    }
}

/// `spec` with the decoding and the rules of time zones that a cluster of this format gives its tables.
pub(crate) fn with_decoding(mut spec: Arc<TableSpec>, format: Format) -> Arc<TableSpec> {
    if spec.decoding != Decoding::of(format) {
        let spec = Arc::make_mut(&mut spec);
        spec.decoding = Decoding::of(format);
        spec.formulas.iter_mut().for_each(|it| it.value = it.value.under(ZoneRules::of(format)));
    }
    spec
}

impl Table {
    /// Has each partition read on from its saved offset with the decoding of the step's format.
    pub(crate) fn upgrade_decoding(&mut self, step: &Step) {
        if self.spec.decoding < Decoding::V0_4_1 && step.format >= Format::V0_4_1 {
            self.late_summers_from = step.version;
        }
        if step.format >= Format::V0_5 {
            self.forget_row_marks();
        }
        let conventions = with_decoding(self.spec.clone(), step.format).conventions_after(Some(&self.spec));
        self.read_on_by(&conventions, step);
    }

    /// See [`crate::TableOp::Settle`].
    pub(crate) fn settle_conventions(
        &mut self,
        partition: Partition,
        epoch: Epoch,
        shown: Conventions,
        step: &Step,
    ) -> Result<(), Refusal> {
        self.owned_tail(partition, epoch)?;
        let mut conventions = self.spec.conventions.clone();
        conventions.add(shown);
        self.read_on_by(&conventions, step);
        Ok(())
    }

    fn read_on_by(&mut self, conventions: &Conventions, step: &Step) {
        let changed = |spec: &TableSpec| {
            with_decoding(Arc::new(TableSpec { conventions: conventions.clone(), ..spec.clone() }), step.format)
        };
        let next = changed(&self.spec);
        self.redefine(&next, step);
        self.spec = next;
        let physical = Arc::make_mut(&mut self.physical);
        physical.spec = changed(&physical.spec);
    }

    /// Abandons the loads that are under way if `next` would make other rows of their files.
    pub(crate) fn abort_outdated_loads(&mut self, next: &TableSpec, step: &mut Step) -> Result<(), Refusal> {
        if step.format < Format::V0_3_1 || self.spec.loads_like(next) {
            return Ok(());
        }
        let loads: Vec<_> = self.loads.keys().copied().collect();
        loads.into_iter().try_for_each(|load| self.abort_load(load, step))
    }

    /// Whether its partitions are those of its one log, number for number and from their beginning.
    pub fn has_plain_partitions(&self) -> bool {
        let is_plain = self.spec.topics().len() == 1 && self.spec.start_offsets.is_empty();
        is_plain && self.tails.first().is_none_or(|tail| tail.source.is_none())
    }

    /// Its partitions that are read from a topic, in the order of their numbers there.
    pub fn tails_of(&self, topic: &str) -> impl Iterator<Item = (Partition, &Arc<Tail>)> {
        self.partitions().filter(move |(partition, tail)| {
            matches!(tail.log_partition(&self.spec, *partition), LogPartition::Kafka { topic: its, .. } if its == topic)
        })
    }

    /// What the saved records of all of a topic's partitions have shown of their Kafka keys.
    pub fn key_findings_of(&self, topic: &str) -> KeyFindings {
        let each =
            self.tails_of(topic).filter_map(|(_, tail)| tail.keys_shown().as_findings(self.spec.source.key_format));
        each.fold(KeyFindings::default(), KeyFindings::and)
    }

    /// How many of a topic's partitions it has.
    pub fn partitions_of(&self, topic: &str) -> u32 {
        self.tails_of(topic).count() as u32
    }

    /// Whether it has `count` partitions of the log that one of them is read from, or will never get more of that log.
    pub(crate) fn has_partitions_of_log(&self, partition: Partition, count: u32) -> bool {
        let Some(LogPartition::Kafka { topic, .. }) = &self.tails[partition.0 as usize].source else {
            let has_moved = self.spec.source.kafka.is_some() && self.builtin_partitions().is_some();
            return has_moved || count as usize <= self.tails.len();
        };
        let is_of_topic =
            |tail: &&Arc<Tail>| matches!(&tail.source, Some(LogPartition::Kafka { topic: its, .. }) if its == topic);
        count as usize <= self.tails.iter().filter(is_of_topic).count()
    }

    /// How many partitions it has in the built-in log. They are its first.
    pub fn builtin_partitions(&self) -> Option<u32> {
        let former = self.tails.iter().take_while(|tail| tail.source == Some(LogPartition::Builtin)).count() as u32;
        self.spec.source.builtin_partitions().or(Some(former).filter(|count| *count > 0))
    }

    /// Writes down each partition's log, which until now followed from the source.
    fn pin_partitions(&mut self) {
        for (tail, number) in self.tails.iter_mut().zip(0..).filter(|(tail, _)| tail.source.is_none()) {
            Arc::make_mut(tail).source = Some(tail.log_partition(&self.spec, Partition(number)));
        }
    }

    pub(crate) fn add_topic_partitions(&mut self, topic: String, count: u32, step: &Step) -> Result<(), Refusal> {
        let is_read = self.spec.source.kafka.is_some() && self.spec.topics().contains(&topic);
        require!(is_read, Stale, "the table does not read the topic {topic}");
        let new = self.partitions_of(&topic)..count;
        let all = self.tails.len() + new.len();
        require!(all <= TableSpec::MAX_PARTITIONS as usize, Invalid, "{all} partitions are too many");
        if !new.is_empty() && (new.start > 0 || self.has_ids_to_repeat()) {
            self.begin_rerouting(step);
        }
        self.pin_partitions();
        for partition in new {
            let start = self.spec.start_offsets.get(&topic).and_then(|starts| starts.get(partition as usize));
            let mut tail = Tail::default();
            // Our offset 0 is the log's offset `start`.
            tail.shift = 0i64.saturating_sub_unsigned(start.map_or(0, |start| start.0));
            tail.source = Some(LogPartition::Kafka { topic: topic.clone(), partition: Partition(partition) });
            self.tails.push(tail.into());
        }
        Ok(())
    }

    /// Prepares the partitions for a new definition. Nothing that was parsed by the present one can be committed
    /// afterwards: either the epochs change, or the number of columns, which each checkpoint states.
    pub(crate) fn redefine(&mut self, next: &TableSpec, step: &Step) {
        let is_reshaped = self.spec.is_reshaped_by(next);
        if next.source != self.spec.source || is_reshaped || next.dedupe != self.spec.dedupe {
            self.restart_readers();
        }
        let makes_other_rows = is_reshaped || next.columns != self.spec.columns;
        if makes_other_rows {
            self.note_former_reading(step);
        }
        // While nodes of release 0.2 may replay this commit, it must leave nothing that they do not keep.
        if step.format < Format::V0_3 {
            return;
        }
        if !self.spec.has_same_logs_as(next) {
            self.pin_partitions();
        }
        let until: Vec<_> = self.tails.iter().map(|tail| tail.saved).collect();
        let has_made_rows = self.earlier_definitions.last().is_none_or(|last| last.until != until);
        if has_made_rows && makes_other_rows {
            let spec = self.spec.clone();
            let declared_at = self.declared_at;
            self.earlier_definitions.push(Arc::new(EarlierDefinition { spec, declared_at, until }));
            self.forget_definitions();
        }
    }

    /// Drops the definitions whose rows have all left the tails.
    pub(crate) fn forget_definitions(&mut self) {
        let tails = &self.tails;
        self.earlier_definitions.retain(|it| it.until.iter().zip(tails).any(|(until, tail)| tail.cut < *until));
    }
}

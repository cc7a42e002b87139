//! Decides which partitions a table gets of a Kafka topic, which topic they belong to, and where they begin.

use baton_catalog::{LogIdentity, Table, TableOp};
use baton_types::{Offset, Partition};

/// What Kafka says about the topic that has one of a table's topics' names now.
pub struct FoundTopic<'a> {
    pub name: &'a str,
    pub log: LogIdentity,
    pub partitions: u32,
    /// The first offset of each partition, if [`Self::needs_starts`] and Kafka has told.
    pub starts: Option<Vec<Offset>>,
}

impl FoundTopic<'_> {
    /// Whether some partitions have yet to be told the first offset that the topic has.
    pub fn needs_starts(&self, table: &Table) -> bool {
        self.unidentified(table).iter().any(|it| it.starts_late)
    }

    /// The ops that add the table's new partitions, and say which topic each belongs to. They must be committed together.
    pub fn changes(&self, table: &Table) -> Vec<TableOp> {
        let mut ops = Vec::new();
        // With fewer partitions, the topic has been recreated. The ingesters find that out, and stop by themselves.
        if self.count(table) > table.partitions_of(self.name) {
            ops.push(match table.has_plain_partitions() {
                true => TableOp::Partitions(self.partitions),
                false => TableOp::TopicPartitions { topic: self.name.into(), count: self.partitions },
            });
        }
        let log = self.own_log(table);
        let mut partitions = Vec::new();
        for Unidentified { partition, number, starts_late } in self.unidentified(table) {
            let start = if starts_late { self.starts.as_ref().and_then(|it| it.get(number)) } else { Some(&Offset(0)) };
            match start {
                Some(Offset(0)) => partitions.push(partition),
                // The table is younger than the records that are gone.
                Some(&resume) => ops.push(TableOp::Skip { partition, saved: Offset(0), resume, log }),
                None => {}
            }
        }
        ops.extend((!partitions.is_empty()).then_some(TableOp::Identify { partitions, log }));
        ops
    }

    /// The topic that the table reads under this name. It becomes the found one when an operator skips a partition to that.
    fn own_log(&self, table: &Table) -> LogIdentity {
        let mut known: Vec<_> = table.tails_of(self.name).filter_map(|(_, tail)| tail.log).collect();
        if known.is_empty() {
            known.extend(table.spec.start_topics.get(self.name).copied().map(LogIdentity));
        }
        known.retain(|log| *log != LogIdentity::default());
        known.first().copied().filter(|_| !known.contains(&self.log)).unwrap_or(self.log)
    }

    /// How many of the topic's partitions the table is to have. Another topic adds none, unless there is none yet that could
    /// stop and tell the operator.
    pub fn count(&self, table: &Table) -> u32 {
        let has = table.partitions_of(self.name);
        if has == 0 || self.own_log(table) == self.log { has.max(self.partitions) } else { has }
    }

    fn unidentified(&self, table: &Table) -> Vec<Unidentified> {
        let is_own = self.own_log(table) == self.log;
        let old = table.tails_of(self.name).enumerate().filter(|(_, (_, tail))| tail.is_unidentified());
        let old = old.map(|(number, (partition, tail))| {
            let starts_late = is_own && tail.may_start_late(&table.spec, partition);
            Unidentified { partition, number, starts_late }
        });
        // A partition that the topic gains later is younger than the table, so none of its records may be missing.
        let has = table.partitions_of(self.name);
        let starts_late = has == 0 && !table.spec.start_offsets.contains_key(self.name);
        let new = (has..self.count(table)).zip(table.tails.len() as u32..);
        let new =
            new.map(|(number, ours)| Unidentified { partition: Partition(ours), number: number as usize, starts_late });
        old.chain(new).collect()
    }
}

/// A partition that does not know its topic yet.
struct Unidentified {
    partition: Partition,
    /// Its number in the topic.
    number: usize,
    /// Whether it begins at the first record that the topic has now.
    starts_late: bool,
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_catalog::{Catalog, Draft, Op};
    use baton_types::TableSpec;

    struct World(Draft);

    impl World {
        /// A table that begins at offset 100 of topic 1, or else at the earliest record.
        fn new(is_latest: bool) -> Self {
            let file =
                r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"}], "source": {"kafka": "k:1"}}"#;
            let mut spec = TableSpec::from_json(file).unwrap();
            if is_latest {
                spec.start_offsets.insert("t".into(), vec![Offset(100)]);
                spec.start_topics.insert("t".into(), 1);
            }
            let mut draft = Draft::new(&Catalog::default(), 0, 0);
            draft.add([Op::CreateTable(spec.into())]).unwrap();
            Self(draft)
        }

        /// Each partition's log and next offset, after a topic with these first offsets has been found.
        fn find(&mut self, log: u64, starts: &[u64]) -> Vec<(u64, u64)> {
            let (partitions, starts) = (starts.len() as u32, Some(starts.iter().copied().map(Offset).collect()));
            let found = FoundTopic { name: "t", log: LogIdentity(log), partitions, starts };
            let table = self.0.catalog().table("t").unwrap().clone();
            self.0.add(found.changes(&table).into_iter().map(|op| Op::Table(table.id, op))).unwrap();
            let table = self.0.catalog().table("t").unwrap();
            assert_eq!(found.changes(table), []);
            table.tails.iter().map(|tail| (tail.log.unwrap().0, tail.log_offset(tail.saved).0)).collect()
        }
    }

    #[test]
    fn only_the_first_partitions_begin_where_the_retention_has_come_to() {
        let mut world = World::new(false);
        assert_eq!(world.find(1, &[0, 70]), [(1, 0), (1, 70)]);
        assert_eq!(world.find(1, &[50, 90, 30]), [(1, 0), (1, 70), (1, 0)]);
    }

    #[test]
    fn another_topic_adds_no_partition_and_is_not_taken_for_the_one_in_which_the_start_was_fixed() {
        let mut world = World::new(true);
        assert_eq!(world.find(2, &[0]), [(1, 100)]);
        assert_eq!(world.find(2, &[0, 0]), [(1, 100)]);
        assert_eq!(world.find(1, &[0, 5]), [(1, 100), (1, 0)]);
    }
}

//! A fence as the coordinator logs it and as `baton table hold` takes it: `5,3`, or with several logs `eu:120,98/us:0`.
//!
//! A table's partitions are numbered as they are found, and a restored catalog may find them in another order. So the text goes by
//! the logs' own partitions and offsets. Those of the built-in log have no name.

use crate::{LogPartition, Refusal, Table, commit::require};
use baton_types::Offset;
use std::collections::{BTreeMap, BTreeSet};

/// A topic, which is empty for the built-in log, and the number of a partition of it.
type Place = (String, usize);

impl Table {
    pub fn describe_fence(&self, fence: &[Offset]) -> String {
        let ends = fence.iter().zip(&self.tails).map(|(end, tail)| tail.read_until(*end));
        let mut logs = BTreeMap::<String, Vec<String>>::new();
        for ((topic, _), end) in BTreeMap::from_iter(self.places().zip(ends)) {
            logs.entry(topic).or_default().push(end.to_string());
        }
        let is_named = |topic: &str| !topic.is_empty() && self.only_topic().is_none();
        let part = |(topic, ends): (String, Vec<String>)| {
            if is_named(&topic) { format!("{topic}:{}", ends.join(",")) } else { ends.join(",") }
        };
        logs.into_iter().map(part).collect::<Vec<_>>().join("/")
    }

    /// An offset for each of the table's partitions. It is 0 for those that the text lacks.
    pub fn read_fence(&self, text: &str) -> Result<Vec<Offset>, Refusal> {
        let malformed =
            || Refusal::Invalid("offsets: write them like 5,3 or eu:120,98/us:0, as they are logged".into());
        let (mut given, unnamed) = (BTreeMap::<Place, Offset>::new(), self.only_topic().unwrap_or_default());
        for part in text.split('/').filter(|part| !part.is_empty()) {
            let (topic, offsets) = part.split_once(':').unwrap_or((&unnamed, part));
            for (number, offset) in offsets.split(',').enumerate() {
                let offset = Offset(offset.parse().map_err(|_| malformed())?);
                given.insert((topic.into(), number), offset).map_or(Ok(()), |_| Err(malformed()))?;
            }
        }
        let offsets = self.places().map(|place| given.remove(&place).unwrap_or_default()).collect();
        if let Some((topic, number)) = given.into_keys().next() {
            let lacks_names = topic.is_empty() && self.places().all(|(topic, _)| !topic.is_empty());
            require!(!lacks_names, Invalid, "offsets: name each topic of this table, as in eu:120,98/us:0");
            let log = if topic.is_empty() { "the built-in log" } else { &topic };
            return Err(Refusal::Invalid(format!("offsets: the table has no partition {number} of {log}")));
        }
        Ok(offsets)
    }

    fn places(&self) -> impl Iterator<Item = Place> {
        self.partitions().map(|(own, tail)| match tail.log_partition(&self.spec, own) {
            LogPartition::Builtin => (String::new(), own.0 as usize),
            LogPartition::Kafka { topic, partition } => (topic, partition.0 as usize),
        })
    }

    /// The name of the one log that the table reads or has read, if there is no other.
    fn only_topic(&self) -> Option<String> {
        let declared = self.spec.source.kafka.iter().flat_map(|_| self.spec.topics()).cloned();
        let mut topics: BTreeSet<_> = self.places().map(|(topic, _)| topic).chain(declared).collect();
        topics.pop_first().filter(|_| topics.is_empty())
    }
}

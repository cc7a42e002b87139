//! Works out from where a table's logs ended at some moments how fresh each version of the table is. It does no I/O.

use super::{StaleReason, history::LastReading};
use baton_catalog::{Catalog, LogIdentity, LogPartition, Table, Tail};
use baton_types::{Millis, Offset, Partition, TableSpec, Version};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};
use tokio::time::Instant;

/// A table that is behind keeps this many readings, spread over the time that it is behind by.
const MAX_PENDING: usize = 64;
/// A mark is kept for this long after the next one was made, which is as long as a query without a lease may run.
const MARKS_KEPT_FOR: Duration = crate::QueryOptions::LONGEST;

/// One moment by both of this node's clocks. Only `instant` decides anything.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Moment {
    pub instant: Instant,
    pub wall: Millis,
}

/// Where each partition of one log ends, in the log's own offsets.
#[derive(Debug, PartialEq)]
pub struct Ends {
    pub log: LogIdentity,
    pub offsets: Vec<Offset>,
}

/// The ends of all of a table's logs. They were asked for after `at`, so they lie beyond every record logged by then.
#[derive(Debug)]
pub struct Reading {
    pub at: Moment,
    /// `None` if nothing has ever been appended.
    pub builtin: Option<Ends>,
    pub topics: BTreeMap<String, Ends>,
}

impl Reading {
    /// Each partition of `table` that this has an end for, with that end, and whether it is of the log that the partition reads.
    pub fn ends<'a>(&'a self, table: &'a Table) -> impl Iterator<Item = (Partition, &'a Tail, Offset, bool)> {
        table.partitions().filter_map(|(partition, tail)| {
            let own = tail.log.filter(|log| *log != LogIdentity::default());
            let (ends, number, is_own) = match tail.log_partition(&table.spec, partition) {
                LogPartition::Builtin => {
                    let ends = self.builtin.as_ref()?;
                    (ends, partition, own.is_none_or(|own| baton_log::is_same_disk(own, ends.log)))
                }
                LogPartition::Kafka { topic, partition } => {
                    let ends = self.topics.get(&topic)?;
                    (ends, partition, own.is_none_or(|own| own == ends.log))
                }
            };
            Some((partition, &**tail, *ends.offsets.get(number.0 as usize)?, is_own))
        })
    }

    /// Fails if a log ends before what `earlier`, a version from before this reading, had saved of it. Its offsets then
    /// name other records than those that were saved.
    pub fn goes_on_from(&self, earlier: &Table) -> Result<(), StaleReason> {
        let shrunk = self.ends(earlier).find(|(_, tail, end, _)| *end < tail.log_offset(tail.saved));
        shrunk.map_or(Ok(()), |(partition, ..)| Err(StaleReason::Replaced(partition)))
    }

    /// Fails unless `table` has saved every record before these ends.
    fn is_saved_in(&self, table: &Table) -> Result<(), StaleReason> {
        require_no_stop(table)?;
        for (partition, tail, end, is_own) in self.ends(table) {
            if !is_own {
                return Err(StaleReason::Replaced(partition));
            } else if tail.log_offset(tail.saved) < end {
                return Err(StaleReason::Behind);
            }
        }
        // A log may have records in partitions that the table does not have yet.
        let builtin = self.builtin.iter().map(|ends| (ends, table.builtin_partitions().unwrap_or(0)));
        let topics = self.topics.iter().map(|(topic, ends)| (ends, table.partitions_of(topic)));
        let mut unknown = builtin.chain(topics).flat_map(|(ends, known)| ends.offsets.iter().skip(known as usize));
        if unknown.any(|end| end.0 > 0) { Err(StaleReason::Behind) } else { Ok(()) }
    }
}

fn require_no_stop(table: &Table) -> Result<(), StaleReason> {
    let is_read = |partition, tail: &Tail| tail.log_partition(&table.spec, partition).is_read_by(&table.spec);
    let stopped = table.partitions().find(|(partition, tail)| tail.stop.is_some() && is_read(*partition, tail));
    stopped.map_or(Ok(()), |(partition, _)| Err(StaleReason::Stopped(partition)))
}

/// `version` and all later ones count every record that the table's logs had `at` that moment.
#[derive(Clone, Copy, Debug)]
struct Mark {
    version: Version,
    at: Moment,
    made: Instant,
}

/// Why a version is not known to be fresh enough.
#[derive(Debug, PartialEq)]
pub enum Doubt {
    /// No reading is new enough to tell.
    Unread,
    /// It lacks records. The table has been known to lack some `since` then.
    Behind { since: Instant },
    /// A fault that a short wait will not end.
    Fault(StaleReason),
}

/// What a broker knows of how far one table has read its logs.
pub struct Progress {
    /// The definition whose logs are read. All of this says nothing about a definition with other logs.
    pub spec: Arc<TableSpec>,
    /// In the order of their versions, which is also that of their moments.
    marks: VecDeque<Mark>,
    /// The reading that gave the last mark, and the later ones, which the table had not saved when they were last compared.
    saved: Option<Reading>,
    pending: Vec<Reading>,
    /// Why the last attempt at a reading failed, if it did.
    failure: Option<StaleReason>,
    pub last: Option<Arc<LastReading>>,
}

impl Progress {
    /// `empty_at` is a moment at which the logs are known to have had no record.
    pub fn new(spec: Arc<TableSpec>, empty_at: Option<Moment>) -> Self {
        let marks = empty_at.map(|at| Mark { version: Version::default(), at, made: at.instant });
        Self { spec, marks: marks.into_iter().collect(), saved: None, pending: Vec::new(), failure: None, last: None }
    }

    pub fn is_of(&self, spec: &Arc<TableSpec>) -> bool {
        Arc::ptr_eq(&self.spec, spec) || self.spec.has_same_logs_as(spec)
    }

    /// The latest moment for which `version` is known to count every record.
    pub fn fresh_to(&self, version: Version) -> Option<Moment> {
        self.marks.iter().rfind(|mark| mark.version <= version).map(|mark| mark.at)
    }

    /// Fails unless `table`, which is of `version`, counts every record that was logged before `needed`.
    pub fn reaches(&self, version: Version, table: &Table, needed: Instant) -> Result<(), Doubt> {
        if self.fresh_to(version).is_some_and(|at| at.instant >= needed) {
            return Ok(());
        }
        require_no_stop(table).map_err(Doubt::Fault)?;
        let Some(reading) = self.saved.iter().chain(&self.pending).find(|it| it.at.instant >= needed) else {
            return Err(self.failure.map_or(Doubt::Unread, Doubt::Fault));
        };
        reading.is_saved_in(table).map_err(|reason| match self.failure.unwrap_or(reason) {
            StaleReason::Behind => Doubt::Behind { since: self.pending.first().unwrap_or(reading).at.instant },
            fault => Doubt::Fault(fault),
        })
    }

    /// Adds a reading that is later than all others, or the reason why there is none.
    pub fn add(&mut self, reading: Result<Reading, StaleReason>) {
        self.failure = reading.as_ref().err().copied();
        self.pending.extend(reading);
        if self.pending.len() > MAX_PENDING {
            let gap_without = |&at: &usize| self.pending[at + 1].at.instant - self.pending[at - 1].at.instant;
            let least_missed = (1..MAX_PENDING).min_by_key(gap_without).expect("there are more than two");
            self.pending.remove(least_missed);
        }
    }

    /// Makes a mark of the newest reading that `table` has saved. `catalog` has that table, and is the newest version.
    pub fn advance(&mut self, catalog: &Catalog, table: &Table, now: Instant) {
        let Some(newest) = self.pending.iter().rposition(|reading| reading.is_saved_in(table).is_ok()) else { return };
        let reading = self.pending.drain(..=newest).next_back().expect("it has just been found");
        let is_quiet =
            self.saved.as_ref().is_some_and(|it| it.builtin == reading.builtin && it.topics == reading.topics);
        match self.marks.back_mut() {
            Some(last) if is_quiet => last.at = reading.at,
            _ => self.marks.push_back(Mark { version: catalog.version, at: reading.at, made: now }),
        }
        self.saved = Some(reading);

        let mut oldest = 0;
        while let Some(next) = self.marks.get(oldest + 1).filter(|next| now - next.made > MARKS_KEPT_FOR) {
            let versions = self.marks[oldest].version..next.version;
            if catalog.long_queries.values().any(|query| query.is_running() && versions.contains(&query.pinned)) {
                oldest += 1;
            } else {
                self.marks.remove(oldest);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_catalog::{Draft, Op, TableOp};

    const TOPIC: LogIdentity = LogIdentity(7);

    /// A table with one partition of a topic, and a broker that watches it.
    struct World {
        catalog: Catalog,
        table: Table,
        progress: Progress,
        began: Instant,
    }

    impl World {
        fn new() -> Self {
            let file =
                r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"}], "source": {"kafka": "k:1"}}"#;
            let mut draft = Draft::new(&Catalog::default(), 0, 0);
            draft.add([Op::CreateTable(TableSpec::from_json(file).unwrap().into())]).unwrap();
            let id = draft.catalog().table("t").unwrap().id;
            let identify = TableOp::Identify { partitions: vec![Partition(0)], log: TOPIC };
            draft.add([TableOp::Partitions(1), identify].map(|op| Op::Table(id, op))).unwrap();
            let table = Table::clone(&draft.catalog().tables[&id]);
            let progress = Progress::new(table.spec.clone(), None);
            Self { catalog: draft.catalog().clone(), table, progress, began: Instant::now() }
        }

        fn at(&self, second: u64) -> Instant {
            self.began + Duration::from_secs(second)
        }

        /// In this second the topic `log` has these ends, and the version of that number has `saved` so much.
        fn pass(&mut self, second: u64, log: LogIdentity, ends: &[u64], saved: u64) {
            let at = Moment { instant: self.at(second), wall: second as Millis };
            let ends = Ends { log, offsets: ends.iter().copied().map(Offset).collect() };
            self.progress.add(Ok(Reading { at, builtin: None, topics: [("t".into(), ends)].into() }));
            self.catalog.version = Version(second);
            Arc::make_mut(&mut self.table.tails[0]).saved = Offset(saved);
            self.progress.advance(&self.catalog, &self.table, at.instant);
        }

        fn fresh_to(&self, version: u64) -> Option<Millis> {
            self.progress.fresh_to(Version(version)).map(|at| at.wall)
        }

        fn reaches(&self, second: u64) -> Result<(), Doubt> {
            self.progress.reaches(self.catalog.version, &self.table, self.at(second))
        }
    }

    #[test]
    fn a_version_is_fresh_for_as_long_as_nothing_is_logged_that_it_lacks() {
        let mut world = World::new();
        world.pass(1, TOPIC, &[5], 0);
        world.pass(2, TOPIC, &[5], 5);
        world.pass(100, TOPIC, &[5], 5);
        world.pass(101, TOPIC, &[6], 6);
        assert_eq!([1, 2, 100, 101].map(|it| world.fresh_to(it)), [None, Some(100), Some(100), Some(101)]);
        assert_eq!([101, 102].map(|it| world.reaches(it)), [Ok(()), Err(Doubt::Unread)]);
    }

    #[test]
    fn offsets_of_a_new_partition_or_of_another_topic_have_not_been_saved() {
        let mut world = World::new();
        world.pass(1, TOPIC, &[5, 0], 5);
        world.pass(2, TOPIC, &[5, 1], 5);
        world.pass(3, LogIdentity(8), &[5], 5);
        assert_eq!(world.fresh_to(3), Some(1));
        assert_eq!(world.reaches(2), Err(Doubt::Behind { since: world.at(2) }));
        assert_eq!(world.reaches(3), Err(Doubt::Fault(StaleReason::Replaced(Partition(0)))));
    }

    #[test]
    fn a_backlog_of_hours_is_followed_closely_in_bounded_memory() {
        let mut world = World::new();
        for second in 1..20_000 {
            world.pass(second, TOPIC, &[second], second / 2);
            let (told, truth) = (world.fresh_to(second).unwrap_or(0), second as Millis / 2);
            assert!(told <= truth && told >= truth - truth / 10 - 1, "{told} for {truth}");
        }
        assert!(world.progress.pending.len() <= MAX_PENDING && world.progress.marks.len() < 10);
    }
}

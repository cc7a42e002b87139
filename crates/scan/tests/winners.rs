//! What the simulation's tables with a key do not reach: deletions that are forgotten, and very many changes at once.

use arrow_array::{ArrayRef, Int64Array, RecordBatch};
use baton_scan::winners::{OpenFiles, Replay, Winners};
use baton_segment::{Rows, Split};
use baton_types::{
    FileId, FileRef, Interval, Millis, Offset, TableId, TableSpec, Version,
    keyed::{ALL_BUCKETS, Base, Delta, Erasure, History, KeyRules},
    scan::Filter,
};
use std::{ops::Range, sync::Arc};

struct Table {
    open: OpenFiles,
    history: History,
}

impl Table {
    fn new() -> Self {
        let rules =
            KeyRules { key: vec!["k".into()], version: Some("v".into()), deleted: None, secret: Default::default() };
        let (open, changed_at, revised_at, deltas, erasures, addresses) = Default::default();
        Self {
            open,
            history: History { table: TableId(1), rules, changed_at, revised_at, deltas, erasures, addresses },
        }
    }

    fn write(&mut self, rows: &Rows) -> Vec<FileRef> {
        let mut add = |segment: baton_segment::Segment| {
            let file = segment.file_ref(FileId { stamp: Version(1), nonce: self.open.len() as u64, is_spread: false });
            self.open.insert(file, segment);
            file
        };
        rows.write(&Split::default()).unwrap().into_iter().map(&mut add).collect()
    }

    /// Loads these keys with one version, in the next commit.
    fn load(&mut self, keys: Range<i64>, version: i64) {
        self.load_changes(keys.map(|key| (key, version)));
    }

    fn load_changes(&mut self, changes: impl Iterator<Item = (i64, i64)> + Clone) {
        let spec = r#"{"name": "t", "key": ["k"], "version": "v", "columns": [{"name": "k", "type": "long"}, {"name": "v", "type": "long"}]}"#;
        let mut rows = Rows::new(&TableSpec::from_json(spec).unwrap());
        let columns: [ArrayRef; 2] = [
            Arc::new(Int64Array::from_iter_values(changes.clone().map(|it| it.0))),
            Arc::new(Int64Array::from_iter_values(changes.map(|it| it.1))),
        ];
        rows.push_batch(&RecordBatch::try_from_iter(["k", "v"].into_iter().zip(columns)).unwrap()).unwrap();
        let (file, commits) = (self.write(&rows)[0], vec![(self.commit(), Offset(1))]);
        let (from, ingesters) = Default::default();
        self.history.deltas.push(Delta { file, rows: rows.len() as u64, partition: None, from, commits, ingesters });
    }

    fn commit(&mut self) -> Version {
        self.history.changed_at = self.history.changed_at.next();
        self.history.changed_at
    }

    fn replay(&self, base: &Base) -> (Replay, Winners) {
        Replay::new(base, &self.history.rules, &self.open).unwrap().advance(&self.history, &self.open).unwrap()
    }

    fn deletions(&mut self, base: &Base, now: Millis) -> Vec<FileRef> {
        self.write(&self.replay(base).0.deletions(&self.history.rules, &self.open, Interval::ALL, now).unwrap())
    }
}

fn count(winners: &Winners, history: &History) -> usize {
    winners.after(history).iter().map(|(_, rows)| rows.len()).sum()
}

#[test]
fn a_deletion_is_forgotten_together_with_the_rows_that_it_has_outranked() {
    let (mut table, empty) = (Table::new(), Base::empty(ALL_BUCKETS));
    table.load(0..1_000, 5);
    let version = table.commit();
    table.history.erasures.push(Erasure { version, interval: Interval::ALL, filter: Arc::new(Filter::TRUE) });
    let deletions = table.deletions(&empty, 100);
    table.load(0..300, 4);
    let base = Base { as_of: version, deletions, committed_at: table.commit(), ..empty };
    table.load(200..400, 3);
    for (forgets_before, rows, remembered) in [(100, 0, 1), (101, 200, 0)] {
        let base = Base { forgets_before, ..base.clone() };
        assert_eq!(count(&table.replay(&base).1, &table.history), rows);
        assert_eq!(table.deletions(&base, 200).len(), remembered);
    }
}

#[test]
fn winners_go_back_only_over_changes_that_they_remember() {
    let (mut table, mut histories) = (Table::new(), Vec::new());
    for keys in [0..10, 0..140_000, 139_000..141_000, 0..5] {
        table.load(keys, 1);
        histories.push(table.history.clone());
    }
    let (_, winners) = table.replay(&Base::empty(ALL_BUCKETS));
    let counts: Vec<_> = histories.iter().map(|it| winners.cover(it).then(|| count(&winners, it))).collect();
    assert_eq!(counts, [None, Some(140_000), Some(141_000), Some(141_000)]);
}

#[test]
fn the_highest_version_wins_among_more_changes_than_are_read_at_once() {
    let changes = (0..300_000).map(|line| (line % 50 * (line % 2), line * 7_919 % 100_003));
    let (mut table, mut expected) = (Table::new(), std::collections::BTreeMap::new());
    table.load_changes(changes.clone());
    changes.for_each(|(key, version)| _ = expected.insert(key, version.max(expected.get(&key).copied().unwrap_or(0))));
    let [(file, rows)] = &table.replay(&Base::empty(ALL_BUCKETS)).1.after(&table.history)[..] else {
        panic!("there is one file")
    };
    let [keys, versions] =
        ["k", "v"].map(|name| table.open[file].sections()[0].read_numbers(name, &rows.list()).unwrap());
    let mut found: Vec<_> = keys.into_iter().zip(versions).collect();
    found.sort_unstable();
    assert_eq!(found, Vec::from_iter(expected));
}

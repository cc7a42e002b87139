//! The policy for compaction and summaries, run for days of table time with jobs that only make up their files.

use baton_catalog::{Catalog, Checkpoint, Draft, LogIdentity, Op, Table, TableOp};
use baton_coordinator::upkeep::{self, Policy};
use baton_types::{
    Content, FileId, FileRef, Interval, Intervals, Millis, Offset, PartFile, Partition, SummarySection, TableId,
    TableSpec,
    scan::{Filter, Output, Scan},
    time::{DAY, MINUTE},
};
use baton_wire::{Job, RunJob};
use std::{collections::BTreeSet, sync::Arc};

const TABLE: TableId = TableId(1);
const START: Millis = 20_000 * DAY;

struct World {
    catalog: Catalog,
    files: u64,
    rows: u64,
    row_bytes: u64,
}

impl World {
    fn new() -> Self {
        let spec = r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"}],
            "summaries": [{"aggregates": ["COUNT(*)"]}]}"#;
        let mut world = Self { catalog: Catalog::default(), files: 0, rows: 0, row_bytes: 1 };
        world.commit([Op::CreateTable(Arc::new(TableSpec::from_json(spec).unwrap()))]);
        world
    }

    fn table(&self) -> Arc<Table> {
        self.catalog.tables[&TABLE].clone()
    }

    fn commit(&mut self, ops: impl IntoIterator<Item = Op>) {
        let mut draft = Draft::new(&self.catalog, 0, 0);
        draft.add(ops).expect("the catalog accepts what the policy asks for");
        self.catalog = draft.catalog().clone();
    }

    fn file(&mut self, spans: Intervals, content: Content) -> PartFile {
        self.files += 1;
        let file = FileRef { id: FileId { stamp: self.catalog.version, nonce: self.files }, bytes: 1, checksum: 0 };
        let decoded_bytes = if let Content::Rows { rows, .. } = content { rows * self.row_bytes } else { 1 };
        PartFile { file, decoded_bytes, spans: spans.coarsen(PartFile::MAX_SPANS), content }
    }

    fn hand_off(&mut self, partition: Partition, span: Interval, rows: u64) {
        let tail = self.table().tails[partition.0 as usize].clone();
        let (epoch, offsets) = (tail.epoch, tail.saved..Offset(tail.saved.0 + rows));
        let [small, sealed] =
            [(); 2].map(|()| self.file(span.into(), Content::Rows { rows, key: None, layout: Default::default() }));
        let (file, log, rejects) = (Some(small), LogIdentity(0), Vec::new());
        let checkpoint = Checkpoint {
            partition,
            epoch,
            offsets: offsets.clone(),
            file,
            log,
            bookmarks: Default::default(),
            columns: 1,
            rejected: 0,
            rejects,
            too_old: 0,
            accepted_from: 0,
        };
        let to = offsets.end;
        let seal = TableOp::Seal { partition, epoch, offsets, files: vec![sealed] };
        self.commit(
            [TableOp::Checkpoint(checkpoint), seal, TableOp::Handoff { partition, to }].map(|op| Op::Table(TABLE, op)),
        );
        self.rows += rows;
    }

    fn settle(&mut self, now: Millis) {
        for _round in 0..20 {
            let table = self.table();
            let due =
                upkeep::due(&table, self.catalog.version, now, Interval::ALL, &BTreeSet::new(), &Policy::default());
            if due.is_empty() {
                return;
            }
            for task in due {
                let RunJob { job, limits, .. } = task.job(&table);
                let outputs = match job {
                    Job::Compact { .. } => {
                        assert!(task.rows * self.row_bytes <= 3 * limits.bytes, "a merge of {} rows", task.rows);
                        let file_rows = limits.rows_like(task.rows, task.rows * self.row_bytes);
                        let (count, Interval { from, .. }) = (task.rows.div_ceil(file_rows), task.interval);
                        let (rows, time) =
                            (|i| task.rows * i / count, |i| from + task.interval.length() * i as i64 / count as i64);
                        let content =
                            |i| Content::Rows { rows: rows(i + 1) - rows(i), key: None, layout: Default::default() };
                        (0..count).map(|i| self.file(Interval::new(time(i), time(i + 1)).into(), content(i))).collect()
                    }
                    Job::Summarise { sections, spans } => {
                        let sections = sections.iter().map(|it| SummarySection {
                            summary: it.summary.id(),
                            level: Some(it.level),
                            rows: 1,
                            bytes: 1,
                            rows_per_value: 1,
                        });
                        vec![self.file(spans, Content::Summaries(sections.collect()))]
                    }
                };
                self.commit([Op::Table(TABLE, task.op(outputs))]);
            }
        }
        panic!("the work never ends");
    }
}

#[test]
fn files_follow_the_rows_and_not_the_seals() {
    for rows_a_seal in [20, 3_000, 150_000] {
        let mut world = World::new();
        for now in (START..START + 2 * DAY).step_by(2 * MINUTE as usize) {
            (0..4).for_each(|it| world.hand_off(Partition(it), Interval::new(now - 2 * MINUTE, now), rows_a_seal));
            world.hand_off(Partition(0), Interval::new(now - 200 * DAY, now), rows_a_seal / 5);
            world.settle(now);
        }
        let table = world.table();
        assert_eq!(table.timeline.rows(), world.rows);
        assert!(table.timeline.iter().all(|part| part.rewrites() <= 5));
        let full_files = world.rows / (Policy::default().file.rows / 2);
        assert!(
            table.timeline.len() as u64 <= 200 + 3 * full_files / 2,
            "{} files for {} rows",
            table.timeline.len(),
            world.rows
        );

        let count = Scan {
            filter: Filter::TRUE,
            output: Output::Groups { keys: Vec::new(), aggregates: Vec::new() },
            top: None,
            sieve: None,
        };
        let pieces = table.plan(&count, &Intervals::all(), |_| true).len();
        assert!(pieces <= 100, "{pieces} pieces for {} rows", world.rows);
    }
}

#[test]
fn files_that_are_full_in_bytes_are_merged_no_further() {
    let mut world = World { row_bytes: 10_000, ..World::new() };
    for now in (START..START + DAY / 4).step_by(2 * MINUTE as usize) {
        (0..4).for_each(|it| world.hand_off(Partition(it), Interval::new(now - 2 * MINUTE, now), 1_500));
        world.settle(now);
    }
    world.settle(START + 100 * DAY);
    let (table, limit) = (world.table(), Policy::default().file.bytes);
    let raw: Vec<_> = table.timeline.iter().filter(|part| !part.is_summary()).collect();
    assert!(raw.iter().all(|part| part.file.decoded_bytes <= limit && part.rewrites() <= 3));
    assert!(raw.len() as u64 <= 10 + world.rows * world.row_bytes / (limit / 2), "{} files", raw.len());
}

//! Throws random ops at a table, many of them late, and holds every plan against a plain list of the rows.

use baton_catalog::{
    Catalog, Checkpoint, Draft, LogIdentity, Op, SegmentPiece, Table, TableOp, TailPiece, decode, encode,
};
use baton_types::{
    Content, FileId, FileRef, Format, Interval, Intervals, Level, LoadId, Millis, Offset, Partition, SegmentMeta, Span,
    SummarySection, TableId, TableSpec, Version,
    scan::{Filter, Output, Scan},
    time::{DAY, HOUR},
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

const TABLE: TableId = TableId(1);
const SPEC: &str = r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"}], "chunk": "1h",
    "source": {"partitions": 2}, "summaries": [{"aggregates": ["COUNT(*)"]}, {"columns": ["__time"]}]}"#;
const HOURS: i64 = 72;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Row {
    name: u64,
    time: Millis,
    /// Only while its file has offsets.
    offset: Option<Offset>,
}

/// A row that was saved or loaded, and the replacements and deletions that hide it.
struct Fact {
    row: Row,
    partition: Option<Partition>,
    hidden_by: BTreeSet<Version>,
    /// The replacement that brought it.
    brought_by: Option<Version>,
}

struct World {
    random: StdRng,
    catalog: Catalog,
    files: BTreeMap<FileId, Vec<Row>>,
    facts: Vec<Fact>,
    /// Jobs and loads that have read the table and not yet committed.
    pending: Vec<TableOp>,
    /// Earlier answers, as a cache would have them.
    cached: Vec<(Version, Intervals, Vec<u64>)>,
}

fn count() -> Scan {
    Scan::new(Filter::TRUE, Output::Groups { keys: Vec::new(), aggregates: Vec::new() })
}

impl World {
    fn table(&self) -> Arc<Table> {
        self.catalog.tables[&TABLE].clone()
    }

    fn commit(&mut self, op: Op) -> bool {
        let mut draft = Draft::new(&self.catalog, 0, 0);
        let accepted = draft.add([op]).is_ok();
        if accepted {
            draft.retired().iter().for_each(|file| drop(self.files.remove(&file.id)));
            self.catalog = draft.catalog().clone();
        }
        accepted
    }

    fn change(&mut self, op: TableOp) -> bool {
        self.commit(Op::Table(TABLE, op))
    }

    fn chunks(&mut self) -> Interval {
        let from = self.random.random_range(0..HOURS);
        Interval::new(from * HOUR, (from + self.random.random_range(1..30)) * HOUR)
    }

    fn new_rows(&mut self, within: Interval, first: Option<Offset>) -> Vec<Row> {
        let row = |i| Row {
            name: self.random.random(),
            time: self.random.random_range(within.from..within.to),
            offset: first.map(|first| Offset(first.0 + i)),
        };
        (0..4).map(row).collect()
    }

    fn write(&mut self, rows: Vec<Row>, sections: Option<Box<[SummarySection]>>) -> SegmentMeta {
        let id = FileId { stamp: self.catalog.version, nonce: self.random.random(), is_spread: false };
        let spans = rows.iter().map(|row| Interval::new(row.time, row.time + 1)).collect::<Intervals>().coarsen(2);
        let content = sections.map_or(
            Content::Rows { rows: rows.len() as u64, key: None, layout: Default::default() },
            Content::Summaries,
        );
        self.files.insert(id, rows);
        SegmentMeta {
            file: FileRef { id, bytes: 1, checksum: 0, packed: None },
            decoded_bytes: 1,
            spans,
            content,
            ranges: None,
            tenants: None,
        }
    }

    /// A summary's rows are kept one by one, and picked by the start of their bucket.
    fn read(&self, piece: &SegmentPiece, level: Option<Level>) -> Vec<Row> {
        let visible = |row: &&Row| {
            let offset = || row.offset.expect("only files from the stream are read by offset");
            let hides =
                |it: &baton_types::HiddenRows| it.interval.contains(row.time) && it.below.is_none_or(|b| offset() < b);
            piece.intervals.contains(level.map_or(row.time, |level| level.grain().floor(row.time)))
                && piece.offsets.as_ref().is_none_or(|offsets| offsets.contains(&offset()))
                && !piece.hidden.iter().any(hides)
        };
        self.files[&piece.file.id].iter().filter(visible).copied().collect()
    }

    fn read_tails(&self, table: &Table, tails: &[TailPiece]) -> Vec<Row> {
        tails.iter().flat_map(|tail| table.tail_files(tail)).flat_map(|(piece, _)| self.read(&piece, None)).collect()
    }

    fn hide(&mut self, interval: Interval, fence: &[Offset]) {
        let below = |fact: &Fact| fact.partition.is_none_or(|it| fact.row.offset < Some(fence[it.0 as usize]));
        for fact in self.facts.iter_mut().filter(|fact| interval.contains(fact.row.time) && below(fact)) {
            fact.hidden_by.insert(self.catalog.version);
        }
    }

    fn stream(&mut self) {
        let partition = Partition(self.random.random_range(0..2));
        let tail = self.table().tails[partition.0 as usize].clone();
        let (epoch, end) = (tail.epoch, tail.entries.choose(&mut self.random).map(|it| it.offsets.end));
        match (self.random.random_range(0..3), end) {
            (0, Some(end)) if end > tail.sealed => {
                let files = tail.entries_in(&(tail.sealed..end)).iter().flat_map(|entry| &entry.files);
                let rows: Vec<_> = files.flat_map(|file| self.files[&file.file.id].clone()).collect();
                let files = Vec::from_iter((!rows.is_empty()).then(|| self.write(rows, None)));
                assert!(self.change(TableOp::Seal { partition, epoch, offsets: tail.sealed..end, files }));
            }
            (1, _) => drop(self.change(TableOp::Handoff { partition, to: tail.sealed })),
            _ => {
                let (within, offsets) = (self.chunks(), tail.saved..Offset(tail.saved.0 + 5));
                let rows = self.new_rows(within, Some(tail.saved));
                let accepted_from = self.table().expiry.accepted_from;
                let (too_old, rows): (Vec<_>, Vec<_>) = rows.into_iter().partition(|row| row.time < accepted_from);
                let too_old = too_old.len() as u64;
                let fact =
                    |&row| Fact { row, partition: Some(partition), hidden_by: BTreeSet::new(), brought_by: None };
                self.facts.extend(rows.iter().map(fact));
                let (file, log, rejects) = ((!rows.is_empty()).then(|| self.write(rows, None)), LogIdentity(0), None);
                let checkpoint = Checkpoint {
                    partition,
                    epoch,
                    offsets,
                    file,
                    log,
                    bookmarks: Default::default(),
                    columns: 1,
                    rejected: 0,
                    rejects,
                    records: None,
                    filtered: 0,
                    too_old,
                    accepted_from,
                    digest: Default::default(),
                    landmarks: None,
                    ids: None,
                    key_formats: Default::default(),
                };
                assert!(self.change(TableOp::Checkpoint(checkpoint.clone())));
                assert!(!self.change(TableOp::Checkpoint(checkpoint)), "rule 1");
            }
        }
    }

    fn start_job(&mut self) {
        let (table, read_at) = (self.table(), self.catalog.version);
        let segments: Vec<_> = table.timeline.iter().collect();
        let Some(first) = segments.choose(&mut self.random) else { return };
        let compacts = self.random.random_bool(0.5);
        let fits = |it: &&Arc<baton_catalog::SegmentEntry>| {
            if compacts { !it.is_summary() } else { it.parent == first.parent && !it.is_attachment() }
        };
        let chosen: Vec<_> = segments.iter().copied().filter(fits).filter(|_| self.random.random_bool(0.4)).collect();
        let planned = table.plan_segments(chosen.iter().copied(), &count(), &Intervals::all(), |_| true);
        let rows = planned.iter().flat_map(|it| self.read(&it.piece, it.summary().and_then(|section| section.level)));
        let rows: Vec<_> = rows.map(|row| Row { offset: None, ..row }).collect();
        let ids: Vec<_> = chosen.iter().map(|segment| segment.id()).collect();
        let op = if compacts {
            let outputs = rows.chunks(9).map(|rows| self.write(rows.to_vec(), None)).collect();
            TableOp::Compact { read_at, inputs: ids, outputs, shards: false }
        } else {
            let levels = Level::FINE_TO_COARSE.into_iter().filter(|_| self.random.random_bool(0.5));
            let sections = levels
                .map(|level| SummarySection {
                    summary: table.physical.summaries[0].id,
                    level: Some(level),
                    rows: 1,
                    bytes: 1,
                    rows_per_value: 1,
                    rounded_to: None,
                    has_exact_sums: false,
                })
                .collect();
            let absorbed = chosen.iter().filter(|segment| segment.is_summary() && self.random.random_bool(0.5));
            let absorbs = absorbed.map(|segment| segment.id()).collect();
            TableOp::Summarise { read_at, tried: vec![], covers: ids, absorbs, file: self.write(rows, Some(sections)) }
        };
        self.pending.push(op);
    }

    /// Rewrites a seal that an open replacement has frozen, if there is one. Returns whether there was.
    fn start_seal_purge(&mut self) -> bool {
        let (table, read_at) = (self.table(), self.catalog.version);
        let seals: Vec<_> =
            table.timeline.iter().filter(|it| table.is_purged_as_seal(it, read_at, Format::NEWEST)).collect();
        let Some(seal) = seals.choose(&mut self.random) else { return false };
        let rows = table.rows_of(seal, &table.kept().into()).map_or_else(Vec::new, |piece| self.read(&piece, None));
        let outputs = rows.chunks(3).map(|rows| self.write(rows.to_vec(), None)).collect();
        self.pending.push(TableOp::PurgeSeal { read_at, input: seal.id(), outputs });
        true
    }

    /// Attaches a summary to a summary or a copy to a raw segment, or repacks some of a segment's files.
    fn start_attachment(&mut self) {
        let (table, read_at) = (self.table(), self.catalog.version);
        let hosts: Vec<_> = table.timeline.iter().filter(|segment| !segment.is_attachment()).collect();
        let Some(&host) = hosts.choose(&mut self.random) else { return };
        let attached: Vec<_> = table.timeline.attachments(host.id()).collect();
        let repacked = match self.random.random_range(0..4) {
            0 if host.is_summary() => vec![host],
            1 | 2 => attached,
            _ => Vec::new(),
        };
        let op = if let Some(&source) = repacked.choose(&mut self.random) {
            let file = self.write(self.files[&source.id()].clone(), Some(source.sections().into()));
            TableOp::Repack { inputs: repacked.iter().map(|segment| segment.id()).collect(), file }
        } else {
            let planned = table.plan_segments([host].into_iter(), &count(), &Intervals::all(), |_| false);
            let rows = planned.iter().flat_map(|it| self.read(&it.piece, None));
            let rows = rows.map(|row| Row { offset: None, ..row }).collect();
            let level = Level::FINE_TO_COARSE.choose(&mut self.random).copied().filter(|_| host.is_summary());
            let summary = table.physical.summaries[usize::from(level.is_none())].id;
            // No rows make it the cheapest choice.
            let section = SummarySection {
                summary,
                level,
                rows: 0,
                bytes: 1,
                rows_per_value: 1,
                rounded_to: None,
                has_exact_sums: false,
            };
            let file = Some(self.write(rows, Some([section].into())));
            TableOp::Attach { read_at, host: host.id(), tried: vec![summary], file }
        };
        self.pending.push(op);
    }

    fn start_load(&mut self) {
        let (load, interval) = (LoadId(self.random.random()), self.chunks());
        let replace = self.random.random_bool(0.7).then_some(interval);
        let rows = self.new_rows(interval, None);
        let is_retained = rows.iter().all(|row| self.table().retained().contains(row.time));
        let files = vec![self.write(rows, None)];
        assert!(self.change(TableOp::BeginLoad { load, replace }));
        assert_eq!(self.change(TableOp::Stage { load, files }), is_retained);
        self.pending.push(TableOp::FinishLoad { load, files: 1 });
    }

    fn finish_something(&mut self) {
        let op = self.pending.swap_remove(self.random.random_range(0..self.pending.len()));
        let load =
            if let TableOp::FinishLoad { load, .. } = &op { self.table().loads.get(load).cloned() } else { None };
        if let (true, Some(load)) = (self.change(op), load) {
            let brought_by = load.replace.map(|interval| {
                self.hide(interval, &load.fence);
                self.catalog.version
            });
            let rows = load.files.keys().flat_map(|id| &self.files[id]);
            self.facts.extend(rows.map(|&row| Fact { row, partition: None, hidden_by: BTreeSet::new(), brought_by }));
        }
    }

    fn step(&mut self) {
        let table = self.table();
        let tombstone = table.tombstones.choose(&mut self.random).map(|tombstone| tombstone.version);
        match (self.random.random_range(0..100), tombstone) {
            (0..20, _) => self.start_job(),
            (72..82, _) => self.start_attachment(),
            (82..90, _) if !self.pending.is_empty() => self.finish_something(),
            (20..24, _) => self.start_load(),
            (24..48, _) if !self.pending.is_empty() => self.finish_something(),
            (48, _) => {
                let interval = self.chunks();
                assert!(self.change(TableOp::Delete { interval, filter: Filter::TRUE, probe: None }));
                self.hide(interval, &table.tails.iter().map(|tail| tail.saved).collect::<Vec<_>>());
            }
            (49..52, Some(version)) if self.change(TableOp::Rollback(version)) => {
                self.facts.retain(|fact| fact.brought_by != Some(version));
                self.facts.iter_mut().for_each(|fact| _ = fact.hidden_by.remove(&version));
            }
            (52..58, Some(version)) => _ = self.change(TableOp::Finalise(version)),
            (58..63, _) => _ = self.change(TableOp::Tidy),
            (63..65, _) => {
                let hours = self.random.random_range(HOURS / 2..2 * HOURS);
                let retention = self.random.random_bool(0.8).then_some(Span(hours * HOUR));
                assert!(self.change(TableOp::Update(TableSpec { retention, ..TableSpec::clone(&table.spec) }.into())));
                assert!(self.commit(Op::StartClocks(HOURS * HOUR)));
            }
            (65..72, _) => {
                let Some(clock) = table.expiry.clock else { return };
                let wall = self.random.random_range(HOURS - 2..2 * HOURS) * HOUR;
                assert!(self.change(TableOp::Tick(table.expiry.tick(clock.advanced(HOUR, wall), 2 * HOUR))));
            }
            _ => self.stream(),
        }
    }

    fn check(&mut self, seed: u64) {
        let table = self.table();
        let names = |rows: Vec<Row>| {
            let mut names: Vec<_> = rows.iter().map(|row| row.name).collect();
            names.sort_unstable();
            names
        };
        let truth = |wanted: &Intervals| {
            let visible = self.facts.iter().filter(|fact| fact.hidden_by.is_empty()).map(|fact| fact.row);
            names(visible.filter(|row| wanted.contains(row.time) && table.retained().contains(row.time)).collect())
        };
        let from = self.random.random_range(-DAY..HOURS * HOUR);
        let wanted = Intervals::from(Interval::new(from, from + self.random.random_range(0..4 * DAY)));
        for (wanted, summaries) in [(&wanted, true), (&wanted, false), (&Intervals::all(), true)] {
            let plan = table.plan(&count(), wanted, |_| summaries);
            let segments = plan
                .segments
                .iter()
                .flat_map(|it| self.read(&it.piece, it.summary().and_then(|section| section.level)));
            let rows = segments.chain(self.read_tails(&table, &plan.tails)).collect();
            assert_eq!(names(rows), truth(wanted), "seed {seed}, version {}", self.catalog.version);
        }
        for (version, wanted, had) in self.cached.iter().rev().take(8) {
            let unexpired = table.retained().covers(wanted.hull());
            if let Some(tails) = table.plan_appended(*version, wanted).filter(|_| unexpired) {
                let mut all = [had.clone(), names(self.read_tails(&table, &tails))].concat();
                all.sort_unstable();
                assert_eq!(all, truth(wanted), "seed {seed}: brought up to date from version {version}");

                let Interval { from, to } = wanted.hull();
                let mut plan = table.plan(&count(), &Interval::new(to, to + DAY).into(), |_| false);
                plan.add_appended(tails);
                let segments = plan.segments.iter().flat_map(|it| self.read(&it.piece, None));
                let mut all =
                    [had.clone(), names(segments.chain(self.read_tails(&table, &plan.tails)).collect())].concat();
                all.sort_unstable();
                assert_eq!(all, truth(&Interval::new(from, to + DAY).into()), "seed {seed}: lengthened from {version}");
            }
        }
        self.cached.push((self.catalog.version, wanted.clone(), truth(&wanted)));
    }
}

#[test]
fn every_plan_has_each_visible_row_once() {
    check_histories(World::step);
}

#[test]
fn seals_that_are_purged_under_open_replacements_keep_each_visible_row() {
    let mut purges = 0;
    check_histories(|world| {
        world.step();
        purges += usize::from(world.random.random_bool(0.3) && world.start_seal_purge());
    });
    assert!(purges > 100, "only {purges} seals were purged");
}

fn check_histories(mut take_step: impl FnMut(&mut World)) {
    for seed in 0..400 {
        let (random, catalog) = (StdRng::seed_from_u64(seed), Catalog::default());
        let mut world = World {
            random,
            catalog,
            files: BTreeMap::new(),
            facts: Vec::new(),
            pending: Vec::new(),
            cached: Vec::new(),
        };
        assert!(world.commit(Op::CreateTable(Arc::new(TableSpec::from_json(SPEC).unwrap()))));
        for step in 0..250 {
            take_step(&mut world);
            let kept = world.table().kept();
            world.facts.retain(|fact| kept.contains(fact.row.time));
            if step % 50 == 0 {
                world.catalog = decode(&encode(&world.catalog)).expect("a snapshot reads back");
            }
            world.check(seed);
        }
    }
}

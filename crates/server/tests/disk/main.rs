//! A server on a real directory, with real mappings. The simulation cannot show what a mapping does.

use arrow_array::{cast::AsArray, types::Int64Type};
use async_trait::async_trait;
use baton_catalog::{Node, Refusal, Role, SegmentPiece};
use baton_scan::{Partial, Pool};
use baton_segment::{Rows, Segment, Split};
use baton_server::{Config, Server};
use baton_storage::{DirStore, MemoryStore, Store};
use baton_types::{
    Column, ColumnType, EnvExt, Epoch, FileId, FileLimits, FileRef, HiddenRows, Interval, Intervals, Level, Offset,
    QueryError, QueryId, SegmentMeta, SystemEnv, TableSpec, Value, Version,
    scan::{Aggregate, Expr, Filter, Function, Grouping, Output, Scan},
};
use baton_wire::{
    Call, CallError, Cut, Handler, Heartbeat, Hold, Inventory, IsInUse, Job, Piece, Produced, Release, Request, RunJob,
    RunScan, Scanned, SectionSource, Transport, TransportExt, VerifyOriginals, Welcome, answer,
};
use bytes::Bytes;
use std::{fs, ops::Bound, os::unix::fs::FileExt, path::PathBuf, sync::Arc, time::Duration};
use tempfile::TempDir;
use tokio::sync::SetOnce;

mod cold;
mod file_partials;
mod slow_lane;

const ROWS: i64 = 5_000;
const LARGE_ROWS: i64 = 200_000;
const TIMEOUT: Duration = Duration::from_secs(60);
const NEVER: Duration = Duration::from_secs(3_600);

type Damage<'a> = &'a dyn Fn(&fs::File, &PathBuf);

struct Direct(Option<Arc<dyn Handler>>);

/// This file is garbage, and all others are in use.
const GARBAGE: FileId = FileId { stamp: Version(1), nonce: 404, is_spread: true };

/// A coordinator that only notes the server's incarnation, and says which files are in use.
#[derive(Default)]
struct Listener(SetOnce<u64>);

#[async_trait]
impl Handler for Listener {
    async fn handle(&self, request: Request) -> Result<Bytes, CallError> {
        match request {
            Request::Heartbeat(beat) => {
                _ = self.0.set(beat.incarnation);
                let (epoch, version, caught_up, file_bytes, extra_copy_bytes, store_pressure, is_sick) =
                    Default::default();
                let format = baton_types::Format::NEWEST;
                answer::<Heartbeat>(Welcome {
                    epoch,
                    version,
                    caught_up,
                    file_bytes,
                    extra_copy_bytes,
                    format,
                    store_pressure,
                    is_sick,
                })
            }
            Request::IsInUse(IsInUse(file)) => answer::<IsInUse>(file != GARBAGE),
            _ => Err(CallError::NotLeader),
        }
    }
}

#[async_trait]
impl Transport for Direct {
    async fn exchange(&self, _: &str, request: Bytes) -> Result<Bytes, CallError> {
        Ok(self.0.as_ref().ok_or(CallError::NotLeader)?.respond(&request).await)
    }
}

struct Rig {
    dir: TempDir,
    deep: Arc<MemoryStore>,
    server: Direct,
    coordinator: Arc<Listener>,
}

fn value(row: i64, salt: i64) -> i64 {
    (row * row + salt) % 1_000_003
}

fn spec() -> TableSpec {
    let table = r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"}, {"name": "v", "type": "long"},
        {"name": "text", "type": "string"}], "sort_by": ["text"],
        "summaries": [{"aggregates": ["SUM(v)"]}]}"#;
    TableSpec::from_json(table).unwrap()
}

fn piece(&file: &FileRef) -> SegmentPiece {
    SegmentPiece {
        file,
        section: 0,
        intervals: Intervals::all(),
        offsets: None,
        hidden: vec![],
        blocks: None,
        at_grain: false,
    }
}

fn request(scan: Arc<Scan>, pieces: Vec<SegmentPiece>) -> RunScan {
    RunScan {
        other_nodes: 0,
        filters: Default::default(),
        alike_tails: Vec::new(),
        history: None,
        partners: Vec::new(),
        origin: Default::default(),
        file_reuse: Default::default(),
        live_patience: None,
        striping: None,
        query: QueryId(0),
        scan,
        pieces: pieces.into_iter().map(Piece::File).collect(),
        read_through: true,
        memory_bytes: u64::MAX,
        trial: None,
        grouping: Grouping::Whole { most_groups: u64::MAX },
        priority: Default::default(),
        vacant: Default::default(),
    }
}

fn segment(salt: i64) -> Segment {
    let spec = spec();
    let mut rows = Rows::new(&spec);
    for row in 0..ROWS {
        baton_decode::push_json(
            &mut rows,
            &spec,
            format!(r#"{{"__time": 0, "v": {}}}"#, value(row, salt)).as_bytes(),
            Offset(0),
        )
        .unwrap();
    }
    rows.write(&Split::default()).unwrap().remove(0)
}

fn total(salt: i64) -> i64 {
    (0..ROWS).map(|row| value(row, salt)).sum()
}

impl Rig {
    fn new() -> Self {
        let (dir, (deep, coordinator)) = (TempDir::new().unwrap(), Default::default());
        let mut rig = Self { dir, deep, server: Direct(None), coordinator };
        rig.restart(NEVER);
        rig
    }

    fn restart(&mut self, scrub_pause: Duration) {
        self.restart_with(scrub_pause, 64 << 10);
    }

    fn restart_with(&mut self, scrub_pause: Duration, read_through_bytes: u64) {
        let node = Node { name: "s".into(), role: Role::Server, address: "s".into(), zone: String::new() };
        let config = Config { scrub_pause, read_through_bytes, ..Config::new(node, vec!["c".into()]) };
        let (disk, pool) = (Arc::new(DirStore::mapped(self.dir.path()).unwrap()), Arc::new(Pool::inline()));
        self.coordinator = Arc::default();
        let transport = Arc::new(Direct(Some(self.coordinator.clone())));
        let server = Server::start(Arc::new(SystemEnv), config, transport, self.deep.clone(), disk, pool);
        self.server = Direct(Some(server));
    }

    async fn call<C: Call>(&self, call: C) -> Result<C::Reply, CallError> {
        self.server.call("s", call, TIMEOUT).await
    }

    async fn publish(&self, salt: i64) -> FileRef {
        let (id, segment) = (SystemEnv.new_file(Version(1), baton_types::Format::NEWEST), segment(salt));
        self.deep.create(&id.path(), segment.bytes().clone()).await.unwrap();
        segment.file_ref(id)
    }

    async fn held(&self, salt: i64) -> FileRef {
        let file = self.publish(salt).await;
        self.call(Hold { turn: 5, epoch: Epoch(1), files: vec![file] }).await.unwrap();
        file
    }

    /// Of a file that is still in use.
    async fn release(&self, file: FileRef, epoch: u64, turn: u64) -> Release {
        let incarnation = *self.coordinator.0.wait().await;
        Release { turn, epoch: Epoch(epoch), incarnation, garbage: Vec::new(), spare: vec![file], leased: Vec::new() }
    }

    fn path(&self, file: FileRef) -> PathBuf {
        self.dir.path().join(file.id.path())
    }

    /// `None` if it declines any.
    async fn sum(&self, files: &[FileRef], read_through: bool) -> Option<i64> {
        self.sum_where(Filter::TRUE, files.iter().map(piece).collect(), read_through).await
    }

    async fn sum_where(&self, filter: Filter, pieces: Vec<SegmentPiece>, read_through: bool) -> Option<i64> {
        let (scan, reply) = self.scan_sum(filter, pieces, read_through).await;
        let Produced::Partial { encoded, .. } = reply.produced else { panic!("it was not partitioned") };
        let rows = Partial::decode(&scan, encoded).unwrap().finish(&scan).unwrap();
        reply.declined.is_empty().then(|| rows.column(0).as_primitive::<Int64Type>().iter().flatten().sum())
    }

    async fn scan_sum(&self, filter: Filter, pieces: Vec<SegmentPiece>, read_through: bool) -> (Arc<Scan>, Scanned) {
        let function = Function::Sum(Expr::Column(Column { name: "v".into(), kind: ColumnType::Long }));
        let output =
            Output::Groups { keys: Vec::new(), aggregates: vec![Aggregate { function, filter: Filter::TRUE }] };
        let scan = Arc::new(Scan::new(filter, output));
        let asked = pieces.len();
        let reply = self.call(RunScan { read_through, ..request(scan.clone(), pieces) }).await.unwrap();
        assert_eq!(reply.covered as usize + reply.declined.len(), asked);
        (scan, reply)
    }

    /// Holds a file, has a scan check it, and returns a way to flip one of its bits that changes none of its times.
    async fn held_and_rotting(&self, salt: i64) -> (FileRef, impl FnOnce() + use<>) {
        const BYTE: usize = 4_000;
        let file = self.held(salt).await;
        let copy = fs::File::options().read(true).write(true).open(self.path(file)).unwrap();
        // SAFETY: changing the file under its readers is the point.
        let mut mapping = unsafe { memmap2::MmapMut::map_mut(&copy) }.unwrap();
        // Only the first write to a page of a mapping changes the file's times.
        let sound = std::hint::black_box(mapping[BYTE]);
        mapping[BYTE] = sound;
        assert_eq!(self.sum(&[file], false).await, Some(total(salt)));
        (file, move || mapping[BYTE] ^= 1)
    }

    async fn run_job(&self, job: Job) -> Result<Vec<SegmentMeta>, CallError> {
        self.run_job_within(job, u64::MAX).await
    }

    async fn run_job_within(&self, job: Job, memory_bytes: u64) -> Result<Vec<SegmentMeta>, CallError> {
        let limits = FileLimits { rows: u64::MAX, bytes: u64::MAX };
        self.call(RunJob {
            division: None,
            precision: Default::default(),
            limits,
            memory_bytes,
            read_at: Version(2),
            spec: spec().into(),
            job,
            samples: Vec::new(),
            filters: Default::default(),
        })
        .await
        .map(|done| done.files)
    }

    /// It may decline for a while, but must never be wrong.
    async fn recovers(&self, file: FileRef, salt: i64) {
        until(async || self.sum(&[file], false).await.inspect(|sum| assert_eq!(*sum, total(salt))).is_some()).await;
        assert_eq!(fs::read(self.path(file)).unwrap(), segment(salt).bytes()[..]);
    }
}

async fn until(holds: impl AsyncFn() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, wait).await.expect("it never happened");
}

#[tokio::test]
async fn damage_to_a_mapped_file_gives_no_wrong_answer_and_is_mended() {
    let flip = |file: &fs::File, path: &PathBuf| file.write_all_at(&[!fs::read(path).unwrap()[4_000]], 4_000).unwrap();
    let damages: [Damage; 4] =
        [&flip, &|file, _| file.set_len(100).unwrap(), &|_, path| fs::remove_file(path).unwrap(), &|_, path| {
            fs::write(path, segment(9).bytes()).unwrap()
        }];
    for (damage, restarts) in damages.into_iter().flat_map(|damage| [(damage, false), (damage, true)]) {
        let mut rig = Rig::new();
        let file = rig.held(1).await;
        assert_eq!(rig.sum(&[file], false).await, Some(total(1)));
        // A file system's clock may tick as seldom as every 10 ms.
        tokio::time::sleep(Duration::from_millis(25)).await;
        damage(&fs::File::options().write(true).open(rig.path(file)).unwrap(), &rig.path(file));
        if restarts {
            rig.restart(NEVER);
            if rig.call(Inventory { epoch: Epoch(1), empties_cache: false }).await.unwrap().is_empty() {
                rig.call(Hold { turn: 5, epoch: Epoch(1), files: vec![file] }).await.unwrap();
            }
        }
        assert_eq!(rig.sum(&[file], true).await, Some(total(1)));
        rig.recovers(file, 1).await;
    }
}

#[tokio::test]
async fn it_declines_what_it_lacks_unless_it_may_read_through() {
    let rig = Rig::new();
    let mut files = vec![rig.held(0).await];
    for salt in 1..20 {
        files.push(rig.publish(salt).await);
    }
    assert_eq!(rig.sum(&files, false).await, None);
    assert_eq!(rig.sum(&files, true).await, Some((0..20).map(total).sum()));
    assert_eq!(rig.call(Inventory { epoch: Epoch(1), empties_cache: false }).await, Ok(vec![files[0].id]));
    let never_written = FileRef { id: FileId::default(), ..files[1] };
    assert_eq!(rig.sum(&[never_written], true).await, None);
}

#[tokio::test]
async fn a_replaced_coordinator_releases_nothing() {
    let rig = Rig::new();
    let file = rig.held(1).await;
    rig.call(Inventory { epoch: Epoch(2), empties_cache: false }).await.unwrap();
    let late = rig.call(rig.release(file, 1, 9).await).await;
    assert!(matches!(late, Err(CallError::Refused(Refusal::Stale(_)))) && rig.path(file).exists());
    rig.call(rig.release(file, 2, 9).await).await.unwrap();
    assert!(!rig.path(file).exists() && rig.sum(&[file], false).await.is_none());
}

#[tokio::test]
async fn a_release_that_a_hold_has_overtaken_deletes_nothing() {
    let rig = Rig::new();
    let file = rig.held(0).await;
    for (turn, stays) in [(4, true), (6, false)] {
        rig.call(rig.release(file, 1, turn).await).await.unwrap();
        assert_eq!(rig.path(file).exists(), stays);
    }
}

#[tokio::test]
async fn a_release_that_comes_during_a_job_does_not_fail_it() {
    let rig = Rig::new();
    let file = rig.held(0).await;
    let mut job = Box::pin(rig.run_job(Job::Compact { inputs: vec![piece(&file)], cut: Cut::Time }));
    assert!(futures::poll!(&mut job).is_pending());
    rig.call(rig.release(file, 1, 6).await).await.unwrap();
    assert!(rig.path(file).exists());
    job.await.unwrap();
    rig.call(rig.release(file, 1, 7).await).await.unwrap();
    assert!(!rig.path(file).exists());
}

#[tokio::test]
async fn a_release_from_before_a_restart_deletes_nothing() {
    let mut rig = Rig::new();
    let file = rig.held(0).await;
    let overtaken = rig.release(file, 1, 4).await;
    rig.restart(NEVER);
    assert!(rig.call(overtaken).await.is_err() && rig.path(file).exists());
}

#[tokio::test]
async fn the_last_good_copy_goes_back_to_deep_storage_before_it_is_released() {
    let rig = Rig::new();
    let (lost, damaged, garbage) = (rig.held(1).await, rig.held(2).await, rig.held(3).await);
    rig.deep.delete(&lost.id.path()).await.unwrap();
    rig.deep.restore(&damaged.id.path(), "rubbish".into()).await.unwrap();
    rig.deep.delete(&garbage.id.path()).await.unwrap();
    let release = Release { garbage: vec![garbage.id], spare: vec![lost, damaged], ..rig.release(lost, 1, 9).await };
    rig.call(release).await.unwrap();
    assert!([lost, damaged, garbage].iter().all(|file| !rig.path(*file).exists()));
    assert_eq!(rig.sum(&[lost, damaged], true).await, Some(total(1) + total(2)));
    assert!(rig.deep.get(&garbage.id.path()).await.is_err());
}

#[tokio::test]
async fn the_last_good_copy_is_saved_for_a_long_query_too() {
    let rig = Rig::new();
    let leased = rig.held(1).await;
    rig.deep.restore(&leased.id.path(), "rubbish".into()).await.unwrap();
    rig.call(Release { spare: Vec::new(), leased: vec![leased.id], ..rig.release(leased, 1, 9).await }).await.unwrap();
    assert!(!rig.path(leased).exists());
    assert_eq!(rig.sum(&[leased], true).await, Some(total(1)));
}

#[tokio::test]
async fn deep_storage_is_restored_from_a_good_copy_and_never_from_another() {
    let mut rig = Rig::new();
    let (asked, scrubbed, swapped) = (rig.held(1).await, rig.held(2).await, rig.held(3).await);
    let is_whole = async |rig: &Rig, file: FileRef, salt| {
        rig.deep.get(&file.id.path()).await.as_ref() == Ok(segment(salt).bytes())
    };

    rig.deep.restore(&asked.id.path(), "rubbish".into()).await.unwrap();
    rig.call(VerifyOriginals { files: vec![asked] }).await.unwrap();
    assert!(is_whole(&rig, asked, 1).await);

    rig.deep.delete(&asked.id.path()).await.unwrap();
    rig.call(Hold { turn: 5, epoch: Epoch(1), files: vec![asked] }).await.unwrap();
    assert!(is_whole(&rig, asked, 1).await, "other holders may be released after a hold");

    rig.deep.delete(&scrubbed.id.path()).await.unwrap();
    fs::write(rig.path(swapped), segment(9).bytes()).unwrap();
    rig.restart(Duration::from_millis(1));
    until(async || is_whole(&rig, scrubbed, 2).await).await;
    rig.recovers(swapped, 3).await;
    assert!(is_whole(&rig, swapped, 3).await);
}

#[tokio::test]
async fn the_scrub_does_not_put_garbage_back_into_deep_storage() {
    let mut rig = Rig::new();
    let in_use = rig.held(1).await;
    fs::write(rig.dir.path().join(GARBAGE.path()), segment(2).bytes()).unwrap();
    rig.restart(Duration::from_millis(1));
    // The scrub goes round, so it has passed the garbage once it has restored the other file twice.
    for _ in 0..2 {
        rig.deep.delete(&in_use.id.path()).await.unwrap();
        until(async || rig.deep.get(&in_use.id.path()).await.is_ok()).await;
    }
    assert!(rig.deep.get(&GARBAGE.path()).await.is_err());
}

#[tokio::test]
async fn a_start_reads_no_file() {
    let mut rig = Rig::new();
    let file = rig.held(1).await;
    for nonce in 0..15_000 {
        fs::write(rig.dir.path().join(FileId { stamp: Version(0), nonce, is_spread: true }.path()), "").unwrap();
    }
    rig.restart(NEVER);
    assert_eq!(rig.call(Inventory { epoch: Epoch(1), empties_cache: false }).await.unwrap().len(), 15_001);
    assert_eq!(rig.sum(&[file], false).await, Some(total(1)));
}

#[tokio::test]
async fn no_job_copies_rot() {
    let compact = |file| Job::Compact { inputs: vec![piece(&file)], cut: Cut::Time };
    let summarise = |file| {
        let (summary, inputs) = (spec().summary_definitions().unwrap().remove(0).unwrap(), vec![piece(&file)]);
        let sections = vec![SectionSource { summary, level: Level::Day, inputs, rows: ROWS as u64 }];
        Job::Summarise { sections, spans: Interval::new(0, 1).into() }
    };
    for job in [&compact as &dyn Fn(FileRef) -> Job, &summarise] {
        let rig = Rig::new();
        let (file, rot) = rig.held_and_rotting(1).await;
        let sound = rig.run_job(job(file)).await.unwrap()[0].file.checksum;
        rot();
        until(async || {
            let outputs = rig.run_job(job(file)).await;
            outputs.inspect(|outputs| assert_eq!(outputs[0].file.checksum, sound)).is_ok()
        })
        .await;
    }
}

#[tokio::test]
async fn no_scan_is_misled_by_rot_and_the_copy_is_mended() {
    let rig = Rig::new();
    let (file, rot) = rig.held_and_rotting(1).await;
    rot();
    assert_eq!(rig.sum(&[file], false).await, None);
    until(async || rig.sum(&[file], false).await.inspect(|sum| assert_eq!(*sum, total(1))).is_some()).await;
}

/// The long strings all lie in a few rows of one input, so that no guess from the averages fits.
#[tokio::test]
async fn a_merge_that_outgrows_its_memory_writes_every_row_in_small_files() {
    const MEMORY: u64 = 1 << 20;
    let spec = spec();
    let (rig, mut rows) = (Rig::new(), Rows::new(&spec));
    for row in 0..ROWS {
        let text = format!("{row:05}").repeat(if row < 200 { 2_000 } else { 1 });
        let event = format!(r#"{{"__time": 0, "v": {}, "text": "{text}"}}"#, value(row, 7));
        baton_decode::push_json(&mut rows, &spec, event.as_bytes(), Offset(0)).unwrap();
    }
    let (id, long) =
        (SystemEnv.new_file(Version(1), baton_types::Format::NEWEST), rows.write(&Split::default()).unwrap().remove(0));
    rig.deep.create(&id.path(), long.bytes().clone()).await.unwrap();
    let inputs = [rig.held(1).await, long.file_ref(id), rig.publish(2).await].map(|file| piece(&file));
    for cut in [Cut::Time, Cut::Months, Cut::Key] {
        let outputs = rig.run_job_within(Job::Compact { inputs: inputs.to_vec(), cut }, MEMORY).await.unwrap();
        assert!(outputs.len() < 60 && outputs.iter().all(|output| output.decoded_bytes < MEMORY / 4));
        assert_eq!(outputs.iter().map(SegmentMeta::rows).sum::<u64>(), 3 * ROWS as u64);
        let files: Vec<_> = outputs.iter().map(|output| output.file).collect();
        assert_eq!(rig.sum(&files, true).await, Some(total(1) + total(7) + total(2)));
    }
}

/// It has pages, and is sorted by `text`, which takes 50 values. Each row's time is its number.
async fn publish_large(rig: &Rig) -> (FileRef, Segment) {
    let spec = spec();
    let mut rows = Rows::new(&spec);
    for row in 0..LARGE_ROWS {
        let event = format!(r#"{{"__time": {row}, "v": {}, "text": "{:02}"}}"#, value(row, 0), row / 4_000);
        baton_decode::push_json(&mut rows, &spec, event.as_bytes(), Offset(0)).unwrap();
    }
    let (id, segment) =
        (SystemEnv.new_file(Version(1), baton_types::Format::NEWEST), rows.write(&Split::default()).unwrap().remove(0));
    rig.deep.create(&id.path(), segment.bytes().clone()).await.unwrap();
    (segment.file_ref(id), segment)
}

fn text() -> Expr {
    Expr::Column(Column { name: "text".into(), kind: ColumnType::String })
}

fn text_in(values: &[&str]) -> Filter {
    Filter::In(text(), values.iter().map(|it| Value::String(it.to_string())).collect())
}

#[tokio::test]
async fn ranges_of_a_file_give_the_same_answers_as_a_copy_of_it() {
    let (near, far) = (Rig::new(), Rig::new());
    let ((held, _), (cold, _)) = (publish_large(&near).await, publish_large(&far).await);
    near.call(Hold { turn: 5, epoch: Epoch(1), files: vec![held] }).await.unwrap();
    let from = |low: &str| Filter::Range(text(), Bound::Excluded(Value::String(low.into())), Bound::Unbounded);
    let filters = [
        text_in(&["00", "07", "49"]),
        text_in(&["none"]),
        from("45"),
        Filter::All(vec![from("05"), text_in(&["02", "20"])]),
        Filter::Any(vec![from("48"), text_in(&["02"])]),
        Filter::Any(vec![text_in(&["02"]), Filter::Not(Box::new(from("10")))]),
    ];
    let hidden = HiddenRows {
        blank: Vec::new(),
        interval: Interval::new(0, 195_000),
        below: None,
        filter: text_in(&["02", "48"]).into(),
    };
    for filter in filters.into_iter().chain([Filter::TRUE]) {
        for (interval, hidden) in [(Interval::ALL, vec![]), (Interval::new(8_191, 196_609), vec![hidden.clone()])] {
            let pieces =
                |file| vec![SegmentPiece { intervals: interval.into(), hidden: hidden.clone(), ..piece(file) }];
            let expected = near.sum_where(filter.clone(), pieces(&held), false).await.unwrap();
            assert_eq!(far.sum_where(filter.clone(), pieces(&cold), true).await, Some(expected), "{filter:?}");
        }
    }
}

#[tokio::test]
async fn a_damaged_page_fails_only_the_scans_that_need_it() {
    let rig = Rig::new();
    let (file, segment) = publish_large(&rig).await;
    let mut bytes = segment.bytes().to_vec();
    // The column `v` comes last and is most of the file, so this is a page far from the first.
    bytes[segment.bytes().len() / 2] ^= 1;
    rig.deep.restore(&file.id.path(), bytes.into()).await.unwrap();
    let first = (0..4_000).map(|row| value(row, 0)).sum();
    assert_eq!(rig.sum_where(text_in(&["00"]), vec![piece(&file)], true).await, Some(first));
    assert_eq!(rig.sum(&[file], true).await, None);
}

#[tokio::test]
async fn ranges_are_cached_on_disk_and_checked_when_they_are_read_again() {
    let mut rig = Rig { dir: TempDir::new().unwrap(), ..Rig::new() };
    // Its cache in memory then holds less than half of the file's pages.
    rig.restart_with(NEVER, 512 << 10);
    let (file, _) = publish_large(&rig).await;
    let folder = rig.dir.path().join("cached");
    let bundles = || fs::read_dir(&folder).into_iter().flatten().map(|it| it.unwrap().path()).collect::<Vec<_>>();
    let (store, deep) = (rig.deep.clone(), rig.deep.get(&file.id.path()).await.unwrap());
    let first = Some((0..4_000).map(|row| value(row, 0)).sum());
    let ask = async |text: &str| rig.sum_where(text_in(&[text]), vec![piece(&file)], true).await;

    // The other scans push the first one's pages out of memory, and the last one needs no deep storage.
    until(async || {
        store.restore(&file.id.path(), deep.clone()).await.unwrap();
        assert_eq!(ask("00").await, first);
        for text in 10..50 {
            ask(&text.to_string()).await.unwrap();
        }
        store.delete(&file.id.path()).await.unwrap();
        !bundles().is_empty() && ask("00").await == first && ask("25").await.is_some() && ask("45").await.is_some()
    })
    .await;

    for bundle in bundles() {
        fs::write(&bundle, vec![1; fs::metadata(&bundle).unwrap().len() as usize]).unwrap();
    }
    store.restore(&file.id.path(), deep).await.unwrap();
    assert_eq!(rig.sum(&[file], true).await, Some((0..LARGE_ROWS).map(|row| value(row, 0)).sum()));
}

#[tokio::test(flavor = "multi_thread")]
async fn rounds_that_each_fit_are_too_large_together() {
    let (rig, mut pieces) = (Rig::new(), Vec::new());
    for salt in 0..60 {
        pieces.push(piece(&rig.publish(salt * 7_919).await));
    }
    let keys = vec![Expr::Column(Column { name: "v".into(), kind: ColumnType::Long })];
    let output = Output::Groups { keys, aggregates: Vec::new() };
    let scan = Arc::new(Scan::new(Filter::TRUE, output));
    let within_a_megabyte = |pieces| RunScan { memory_bytes: 1 << 20, ..request(scan.clone(), pieces) };
    assert_eq!(rig.call(within_a_megabyte(pieces[..3].to_vec())).await.unwrap().covered, 3);
    let refusal = rig.call(within_a_megabyte(pieces)).await.err();
    assert!(matches!(refusal, Some(CallError::Query(QueryError::TooLarge(_)))), "{refusal:?}");
}

#[tokio::test]
async fn what_was_read_through_is_forgotten_within_an_hour() {
    let mut rig = Rig::new();
    rig.restart_with(NEVER, 64 << 20);
    // A small file is fetched whole, and a large one in ranges.
    for file in [rig.publish(1).await, publish_large(&rig).await.0] {
        let sum = rig.sum(&[file], true).await.unwrap();
        rig.deep.delete(&file.id.path()).await.unwrap();
        assert_eq!(rig.sum(&[file], true).await, Some(sum));
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(3_600)).await;
        tokio::time::resume();
        until(async || rig.sum(&[file], true).await.is_none()).await;
    }
}

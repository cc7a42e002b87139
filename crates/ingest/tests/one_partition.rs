//! An ingester, the built-in log, and a catalog that the test drives by hand: what the simulation does not look at.

use arrow_array::{cast::AsArray, types::Int64Type};
use async_trait::async_trait;
use baton_catalog::{Catalog, Draft, Node, Op, Role, TableOp, Tail, TailPiece};
use baton_ingest::{Config, Ingester};
use baton_log::{Log, LogNode, Logs};
use baton_scan::{Partial, Pool};
use baton_storage::{MemoryStore, Store, StoreError};
use baton_types::{
    Epoch, Intervals, NodeId, Offset, Partition, QueryId, Span, SystemEnv, TableId, TableSpec,
    scan::{Aggregate, Filter, Function, Grouping, Output, Scan},
    time::DAY,
};
use baton_wire::*;
use bytes::Bytes;
use parking_lot::Mutex;
use std::{ops::Range, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

const TABLE: TableId = TableId(1);
const TABLE_FILE: &str = r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp", "format": "epoch_ms"},
    {"name": "text", "type": "string"}]}"#;
const PARTITION: Partition = Partition(0);
const TIMEOUT: Duration = Duration::from_secs(60);
const MOMENT: Duration = Duration::from_millis(10);

/// The network, and a coordinator that never hands off by itself.
#[derive(Default)]
struct Rig {
    catalog: Mutex<Catalog>,
    state: Mutex<Option<Ingestion>>,
    lost_files: Mutex<usize>,
    sealers: Mutex<Vec<u64>>,
    /// Commits wait while a test holds this.
    committing: tokio::sync::Mutex<()>,
    /// As a coordinator does once the cluster has finished its upgrade from release 0.2.
    tells_definitions: Mutex<bool>,
    /// Ingesters of other names are assigned nothing.
    only_ingester: Mutex<Option<String>>,
    log: Mutex<Option<Arc<dyn Handler>>>,
    ingester: Mutex<Option<Arc<dyn Handler>>>,
}

#[async_trait]
impl Transport for Rig {
    async fn exchange(&self, address: &str, request: Bytes) -> Result<Bytes, CallError> {
        let node = match (address, decode_request(&request)?) {
            ("log", _) => self.log.lock().clone(),
            ("ingester", _) => self.ingester.lock().clone(),
            (_, Request::Heartbeat(beat)) => {
                *self.state.lock() = beat.report.partitions.first().map(|report| report.state.clone());
                *self.lost_files.lock() = beat.report.partitions.iter().map(|report| report.lost.len()).sum();
                let version = self.catalog.lock().version;
                return answer::<Heartbeat>(Welcome {
                    format: baton_types::Format::NEWEST,
                    extra_copy_bytes: 0,
                    epoch: Epoch(1),
                    version,
                    caught_up: true,
                    file_bytes: u64::MAX,
                    store_pressure: 0,
                    is_sick: false,
                });
            }
            (_, Request::WatchTails(watch)) => return answer::<WatchTails>(self.assignments(watch).await),
            (_, Request::WatchTailChanges(WatchTailChanges(watch))) => {
                return answer::<WatchTailChanges>(
                    self.assignments(watch).await.changes_since(&Assignments::default()),
                );
            }
            (_, Request::Save(save)) => {
                drop(self.committing.lock().await);
                self.commit(Op::Table(TABLE, save.op))?;
                return answer::<Save>(self.tail());
            }
            (_, Request::CommitTick(request)) => {
                drop(self.committing.lock().await);
                self.commit(Op::Table(TABLE, TableOp::SaveTick(Arc::unwrap_or_clone(request.tick))))?;
                return answer::<CommitTick>(TickOutcome::Saved);
            }
            (_, other) => return Err(other.misdirected()),
        };
        Ok(node.unwrap().respond(&request).await)
    }
}

fn config() -> Config {
    let node = Node { name: "i".into(), role: Role::Ingester, address: "ingester".into(), zone: String::new() };
    Config { checkpoint_interval: MOMENT, linger: MOMENT, ..Config::new(node, vec!["c".into()]) }
}

struct Unreachable;

#[async_trait]
impl Store for Unreachable {
    async fn create(&self, path: &str, _: Bytes) -> Result<(), StoreError> {
        self.delete(path).await
    }

    async fn get(&self, path: &str) -> Result<Bytes, StoreError> {
        self.delete(path).await.map(|()| Bytes::new())
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.delete(folder).await.map(|()| Vec::new())
    }

    async fn delete(&self, _: &str) -> Result<(), StoreError> {
        Err(StoreError::Failed("no route".into()))
    }

    async fn restore(&self, path: &str, _: Bytes) -> Result<(), StoreError> {
        self.delete(path).await
    }
}

impl Rig {
    async fn without_ingester() -> Arc<Self> {
        let rig = Arc::new(Self::default());
        rig.commit(Op::CreateTable(TableSpec::from_json(TABLE_FILE).unwrap().into())).unwrap();
        rig.alter(TableOp::Assign { partition: PARTITION, leader: Some(NodeId(1)), follower: None });
        rig.wipe_log().await;
        rig
    }

    fn depose_all_but(&self, name: &str) {
        *self.only_ingester.lock() = Some(name.into());
        self.alter(TableOp::Assign { partition: PARTITION, leader: Some(NodeId(2)), follower: None });
    }

    async fn start(tune: impl FnOnce(&mut Config)) -> Arc<Self> {
        let rig = Self::without_ingester().await;
        let mut config = config();
        tune(&mut config);
        rig.start_ingester(config, Arc::new(MemoryStore::default()));
        rig
    }

    fn start_ingester(self: &Arc<Self>, config: Config, deep: Arc<dyn Store>) {
        let (log, pool) = (Arc::new(self.logs()), Arc::new(Pool::inline()));
        *self.ingester.lock() = Some(Ingester::start(Arc::new(SystemEnv), config, self.clone(), deep, log, pool));
    }

    async fn wipe_log(&self) {
        let log = LogNode::start(Arc::new(SystemEnv), Arc::new(MemoryStore::default())).await.unwrap();
        *self.log.lock() = Some(log);
    }

    /// Skips once the partition has stopped, and returns why it had.
    async fn skip(&self) -> String {
        let stop = until(async || self.tail().stop.clone()).await;
        self.alter(TableOp::Skip {
            partition: PARTITION,
            saved: self.tail().saved,
            resume: stop.resume,
            log: stop.log,
        });
        stop.reason
    }

    fn logs(self: &Arc<Self>) -> Logs {
        Logs::new(self.clone(), Some("log".into()))
    }

    fn commit(&self, op: Op) -> Result<(), CallError> {
        let mut catalog = self.catalog.lock();
        let mut draft = Draft::new(&catalog, 0, 0);
        draft.add([op])?;
        *catalog = draft.catalog().clone();
        Ok(())
    }

    fn alter(&self, op: TableOp) {
        self.commit(Op::Table(TABLE, op)).unwrap();
    }

    async fn assignments(&self, watch: WatchTails) -> Assignments {
        sleep(MOMENT).await;
        let catalog = self.catalog.lock();
        if self.only_ingester.lock().as_ref().is_some_and(|name| *name != watch.node) {
            return Assignments { version: catalog.version, tables: Vec::new() };
        }
        let table = &catalog.tables[&TABLE];
        let partitions = vec![AssignedPartition {
            partition: PARTITION,
            leads: true,
            tail: table.tails[0].clone(),
            sealers: self.sealers.lock().clone(),
        }];
        let tables = vec![AssignedTable {
            layouts: Arc::default(),
            earlier_definitions: if *self.tells_definitions.lock() {
                table.earlier_definitions.clone()
            } else {
                Vec::new()
            },
            id: TABLE,
            spec: table.spec.clone(),
            accepted_from: table.expiry.accepted_from,
            partitions,
            key_findings: Vec::new(),
            slicing: None,
        }];
        Assignments { version: catalog.version, tables }
    }

    fn tail(&self) -> Arc<Tail> {
        self.catalog.lock().tables[&TABLE].tails[0].clone()
    }

    fn hand_off(&self) {
        let tail = self.tail();
        if tail.cut < tail.sealed {
            self.alter(TableOp::Handoff { partition: PARTITION, to: tail.sealed });
        }
    }

    async fn append(self: &Arc<Self>, times: impl IntoIterator<Item = i64>) {
        let records = times.into_iter().map(|time| format!(r#"{{"__time": {time}}}"#).into()).collect::<Vec<_>>();
        self.logs().append(TABLE, PARTITION, Default::default(), &records).await.unwrap();
    }

    /// In one append.
    async fn append_long(self: &Arc<Self>, events: usize, bytes: usize) {
        let event = |i| format!(r#"{{"__time": 0, "text": "{}"}}"#, format!("{i:010}").repeat(bytes / 10)).into();
        self.logs()
            .append(TABLE, PARTITION, Default::default(), &(0..events).map(event).collect::<Vec<_>>())
            .await
            .unwrap();
    }

    async fn saved(&self, offset: u64) {
        until(async || (self.tail().saved == Offset(offset)).then_some(())).await;
    }

    /// The rows of these offsets, or why the ingester declines.
    async fn count(&self, offsets: Range<u64>) -> Result<i64, String> {
        let aggregates = vec![Aggregate { function: Function::Rows, filter: Filter::TRUE }];
        let scan = Arc::new(Scan::new(Filter::TRUE, Output::Groups { keys: vec![], aggregates }));
        let (offsets, intervals) = (Offset(offsets.start)..Offset(offsets.end), Intervals::all());
        let pieces =
            vec![Piece::Tail(TailPiece { table: TABLE, partition: PARTITION, offsets, intervals, hidden: vec![] })];
        let request = RunScan {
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
            scan: scan.clone(),
            pieces,
            read_through: false,
            memory_bytes: u64::MAX,
            trial: None,
            grouping: Grouping::Whole { most_groups: u64::MAX },
            priority: Default::default(),
            vacant: Default::default(),
        };
        let mut reply = self.call("ingester", request, TIMEOUT).await.unwrap();
        let Produced::Partial { encoded, .. } = reply.produced else { panic!("it was not partitioned") };
        let rows = Partial::decode(&scan, encoded).unwrap().finish(&scan).unwrap();
        reply.declined.pop().map_or(Ok(rows.column(0).as_primitive::<Int64Type>().value(0)), |(_, why)| Err(why))
    }
}

async fn until<T>(look: impl AsyncFn() -> Option<T>) -> T {
    let wait = async {
        loop {
            match look().await {
                Some(found) => return found,
                None => sleep(MOMENT).await,
            }
        }
    };
    timeout(TIMEOUT, wait).await.expect("it never happened")
}

#[tokio::test]
async fn what_piled_up_while_nothing_was_committed_is_saved_in_small_checkpoints() {
    // A fetch brings one such append.
    const EVENTS: u64 = 1_200;
    let interval = Duration::from_millis(400);
    let rig = Rig::start(|config| config.checkpoint_interval = interval).await;
    rig.append_long(EVENTS as usize, 1_000).await;
    rig.saved(EVENTS).await;
    let outage = rig.committing.lock().await;
    for _ in 0..8 {
        rig.append_long(EVENTS as usize, 1_000).await;
    }
    // A new epoch begins with the whole backlog in the log, however slow this machine is.
    rig.alter(TableOp::Assign { partition: PARTITION, leader: Some(NodeId(2)), follower: None });
    drop(outage);
    rig.saved(9 * EVENTS).await;
    assert_eq!(rig.tail().entries_in(&(Offset(EVENTS)..Offset(9 * EVENTS)))[0].offsets.end, Offset(2 * EVENTS));
    assert_eq!(rig.count(0..9 * EVENTS).await, Ok(9 * EVENTS as i64));
}

#[tokio::test]
async fn it_answers_for_exactly_the_offsets_asked_or_declines() {
    let rig = Rig::start(|config| (config.seal_rows, config.seal_lag) = (100, Duration::ZERO)).await;
    rig.append(0..100).await;
    rig.saved(100).await;
    rig.append(0..50).await;
    rig.saved(150).await;
    assert_eq!(rig.count(0..150).await, Ok(150));
    assert_eq!(rig.count(99..120).await, Ok(21), "rule 3");
    assert!(rig.count(100..151).await.unwrap_err().contains("from offset 150 yet"), "rule 5");

    until(async || (rig.tail().sealed == Offset(100)).then_some(())).await;
    rig.hand_off();
    let declined = until(async || rig.count(99..150).await.inspect(|rows| assert_eq!(*rows, 51)).err()).await;
    assert!(declined.contains("dropped"), "rule 4: {declined}");
    assert_eq!(rig.count(100..150).await, Ok(50));
}

#[tokio::test]
async fn events_from_a_thousand_old_chunks_make_one_more_file() {
    let rig = Rig::start(|config| (config.seal_rows, config.seal_lag) = (10_000, Duration::ZERO)).await;
    let now = 1_800_000_000_000;
    rig.append((0..10_000).map(|i| if i % 10 == 0 { now - (i + 1) * 3_600_000 } else { now + i })).await;
    until(async || (rig.tail().sealed == Offset(10_000)).then_some(())).await;
    assert_eq!(rig.tail().entries[0].files.iter().map(|file| file.rows()).collect::<Vec<_>>(), [9_000, 1_000]);
}

#[tokio::test]
async fn without_handoffs_it_slows_within_its_memory_and_then_catches_up() {
    const MEMORY: u64 = 1 << 20;
    const EVENTS: i64 = 400_000;
    // It must not wait for handed-off rows to have lingered.
    let rig = Rig::start(|config| (config.memory_bytes, config.linger) = (MEMORY as usize, 10 * TIMEOUT)).await;
    for first in (0..EVENTS).step_by(1_000) {
        rig.append((first..first + 1_000).map(|i| i * i * 7_919 % (1 << 40))).await;
    }
    let is_full = || matches!(&*rig.state.lock(), Some(Ingestion::Full(_)));
    let tail = until(async || Some(rig.tail()).filter(|tail| is_full() && tail.sealed == tail.saved)).await;
    let held: u64 = tail.entries.iter().flat_map(|entry| &entry.files).map(|file| file.file.bytes).sum();
    assert!(tail.saved < Offset(EVENTS as u64) && held < 2 * MEMORY, "{held} bytes up to {}", tail.saved);
    until(async || {
        rig.hand_off();
        (rig.tail().saved == Offset(EVENTS as u64)).then_some(())
    })
    .await;
}

/// Saves a checkpoint of 1,000 events, whose times take about five bytes each.
async fn save_thousand(rig: &Arc<Rig>) {
    let first = rig.tail().saved.0;
    rig.append(scattered_thousand(first)).await;
    rig.saved(first + 1_000).await;
}

fn scattered_thousand(first: u64) -> impl Iterator<Item = i64> {
    (first..first + 1_000).map(|i| (i.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 24) as i64)
}

#[tokio::test]
async fn when_memory_is_short_it_seals_its_oldest_rows_and_keeps_the_newest() {
    let rig = Rig::start(|config| (config.memory_bytes, config.seal_lag) = (1 << 20, 5 * TIMEOUT)).await;
    while rig.tail().sealed == Offset(0) {
        save_thousand(&rig).await;
        // A leader waits before its first seal, and memory must not fill up meanwhile.
        sleep(5 * MOMENT).await;
    }
    let tail = rig.tail();
    assert!(tail.sealed.0 < tail.saved.0 / 2, "{} of {} rows are sealed", tail.sealed, tail.saved);
}

#[tokio::test]
async fn it_reads_on_while_it_seals_an_inherited_tail_that_is_many_times_its_memory() {
    const INHERITED: u64 = 200_000;
    const NEW: u64 = 50_000;
    let (rig, deep) = (Rig::without_ingester().await, Arc::new(MemoryStore::default()));
    rig.start_ingester(config(), deep.clone());
    while rig.tail().saved < Offset(INHERITED) {
        save_thousand(&rig).await;
    }
    let mut heir = Config { memory_bytes: 200_000, ..config() };
    heir.node.name = "heir".into();
    rig.depose_all_but(&heir.node.name);
    rig.start_ingester(heir, deep);
    until(async || (rig.tail().sealed > Offset(0)).then_some(())).await;

    // The new events are more than fit in memory too. Old rows are handed off only while reading makes no progress.
    for first in (INHERITED..INHERITED + NEW).step_by(1_000) {
        rig.append(scattered_thousand(first)).await;
        until(async || timeout(20 * MOMENT, rig.saved(first + 1_000)).await.inspect_err(|_| rig.hand_off()).ok()).await;
        let tail = rig.tail();
        assert!(tail.saved.0 - tail.cut.0 < INHERITED + NEW / 2, "the tail has grown by more than fits in memory");
    }
    assert!(rig.tail().cut < Offset(2 * NEW), "reading has waited for {} old rows", rig.tail().cut);

    // The rows that it evicted are fetched again.
    until(async || {
        rig.hand_off();
        let offsets = rig.tail().cut.0..INHERITED + NEW;
        rig.count(offsets.clone()).await.ok().map(|rows| assert_eq!(rows as usize, offsets.count()))
    })
    .await;
}

#[tokio::test]
async fn without_deep_storage_it_gets_its_tail_from_the_log() {
    let rig = Rig::start(|config| (config.seal_rows, config.seal_lag) = (100, Duration::ZERO)).await;
    rig.append(0..100).await;
    until(async || (rig.tail().sealed == Offset(100)).then_some(())).await;
    rig.append(0..50).await;
    rig.saved(150).await;
    rig.start_ingester(config(), Arc::new(Unreachable));
    assert_eq!(until(async || rig.count(0..150).await.ok()).await, 150);
}

#[tokio::test]
async fn without_deep_storage_it_gets_the_files_from_before_a_new_column_or_time_field_too() {
    let rig = Rig::start(|config| (config.seal_rows, config.seal_lag) = (100, Duration::ZERO)).await;
    *rig.tells_definitions.lock() = true;
    let events =
        |count| (0..count).map(|i| format!(r#"{{"__time": {i}, "ts": 7, "n": {i}}}"#).into()).collect::<Vec<_>>();
    rig.logs().append(TABLE, PARTITION, Default::default(), &events(100)).await.unwrap();
    until(async || (rig.tail().sealed == Offset(100)).then_some(())).await;
    rig.logs().append(TABLE, PARTITION, Default::default(), &events(50)).await.unwrap();
    rig.saved(150).await;
    let changed = TABLE_FILE.replace("]}", r#", {"name": "n", "type": "long"}]}"#);
    let changed = changed.replace(r#""timestamp""#, r#""timestamp", "from": "ts""#);
    rig.alter(TableOp::Update(TableSpec::from_json(&changed).unwrap().into()));
    rig.start_ingester(config(), Arc::new(Unreachable));
    assert_eq!(until(async || rig.count(0..150).await.ok()).await, 150);
}

/// Deep storage loses a checkpoint's file and a seal's, and a new ingester's encoder lays the same events out otherwise.
async fn lose_tail_and_change_table(change: impl FnOnce(&mut TableSpec)) -> Arc<Rig> {
    let rig = Rig::start(|config| (config.seal_rows, config.seal_lag) = (100, Duration::ZERO)).await;
    let events = |count| (0..count).map(|i| format!(r#"{{"__time": {i}, "text": "{}", "n": {i}}}"#, i % 7).into());
    rig.logs().append(TABLE, PARTITION, Default::default(), &events(100).collect::<Vec<_>>()).await.unwrap();
    until(async || (rig.tail().sealed == Offset(100)).then_some(())).await;
    rig.logs().append(TABLE, PARTITION, Default::default(), &events(50).collect::<Vec<_>>()).await.unwrap();
    rig.saved(150).await;
    let mut spec = TableSpec::clone(&rig.catalog.lock().tables[&TABLE].spec);
    change(&mut spec);
    rig.alter(TableOp::Update(spec.into()));
    rig.start_ingester(config(), Arc::new(MemoryStore::default()));
    rig
}

#[tokio::test]
async fn lost_files_whose_rows_encode_otherwise_now_are_replaced() {
    // This rig tells ingesters of no earlier layouts.
    let rig = lose_tail_and_change_table(|spec| spec.sort_by = vec!["text".into()]).await;
    assert_eq!(until(async || rig.count(0..150).await.ok()).await, 150);
    assert!(rig.tail().merges > 0);
}

#[tokio::test]
async fn lost_files_whose_events_give_other_values_now_are_not_replaced() {
    let rig = lose_tail_and_change_table(|spec| {
        *spec = TableSpec::from_json(&TABLE_FILE.replace("]}", r#", {"name": "n", "type": "long"}]}"#)).unwrap();
    })
    .await;
    until(async || (*rig.lost_files.lock() > 0).then_some(())).await;
    assert!(rig.count(0..150).await.is_err());
}

#[tokio::test]
async fn a_tail_is_rebuilt_by_the_definitions_that_made_it() {
    let rig = Rig::start(|config| (config.seal_rows, config.seal_lag) = (100, Duration::ZERO)).await;
    *rig.tells_definitions.lock() = true;
    rig.commit(Op::FinishUpgrade(baton_types::Format::NEWEST)).unwrap();
    let events = || {
        (0..20).map(|i| format!(r#"{{"__time": {i}, "two": [1, 2], "three": [1, 2, 3]}}"#).into()).collect::<Vec<_>>()
    };
    // The seal has rows of the first four definitions, and a checkpoint after it those of the last.
    for (round, explode) in (1..).zip([None, Some("two"), Some("nothing"), Some("three"), Some("two")]) {
        let mut spec = TableSpec::clone(&rig.catalog.lock().tables[&TABLE].spec);
        spec.source.explode = explode.map(Into::into);
        rig.alter(TableOp::Update(spec.into()));
        rig.logs().append(TABLE, PARTITION, Default::default(), &events()).await.unwrap();
        rig.saved(20 * round).await;
    }
    until(async || (rig.tail().sealed == Offset(80)).then_some(())).await;
    assert_eq!(rig.catalog.lock().tables[&TABLE].filtered, 20);
    rig.start_ingester(config(), Arc::new(Unreachable));
    assert_eq!(until(async || rig.count(0..100).await.ok()).await, 160);
    assert_eq!(rig.count(39..61).await, Ok(5), "a record's rows are all at its offset");
    rig.hand_off();
    assert!(rig.catalog.lock().tables[&TABLE].earlier_definitions.is_empty());
}

#[tokio::test]
async fn events_that_were_too_old_are_left_out_again_when_the_tail_is_rebuilt_from_the_log() {
    let rig = Rig::start(|config| (config.seal_rows, config.seal_lag) = (100, Duration::ZERO)).await;
    let retain = |retention| {
        let spec = TableSpec { retention, ..TableSpec::clone(&rig.catalog.lock().tables[&TABLE].spec) };
        rig.alter(TableOp::Update(spec.into()));
        rig.commit(Op::StartClocks(10 * DAY)).unwrap();
    };
    let ages = || (0..30).flat_map(|row| [row, 5 * DAY + row, 10 * DAY + row]);
    for (round, days) in [(1, Some(1)), (2, Some(7)), (3, None), (4, Some(1))] {
        retain(days.map(|days| Span(days * DAY)));
        rig.append(ages()).await;
        rig.saved(90 * round).await;
    }
    until(async || (rig.tail().sealed >= Offset(180)).then_some(())).await;
    retain(None);
    assert_eq!(rig.catalog.lock().tables[&TABLE].too_old, 150);
    rig.start_ingester(config(), Arc::new(Unreachable));
    assert_eq!(until(async || rig.count(0..360).await.ok()).await, 210);
}

#[tokio::test]
async fn a_log_that_starts_over_stops_the_partition_until_it_is_skipped() {
    let rig = Rig::start(|_| ()).await;
    rig.append(0..100).await;
    rig.saved(100).await;
    rig.wipe_log().await;
    rig.append(0..130).await;
    let stopped = async || match rig.state.lock().clone()? {
        Ingestion::Stopped { saved, resume, log, .. } => Some((saved, resume, log)),
        _ => None,
    };
    let (saved, resume, log) = until(stopped).await;
    assert_eq!((resume, rig.count(0..100).await), (Offset(0), Ok(100)));
    rig.alter(TableOp::Skip { partition: PARTITION, saved, resume, log });
    rig.saved(230).await;
    assert_eq!(rig.count(105..230).await, Ok(125));
}

#[tokio::test]
async fn checkpoints_and_seals_of_one_huge_append_are_bounded_in_bytes() {
    let rig = Rig::start(|config| {
        (config.work_bytes, config.checkpoint_bytes, config.seal_lag) = (64 << 20, 1 << 20, Duration::ZERO);
    })
    .await;
    rig.append_long(3_000, 10_000).await;
    let tail =
        until(async || Some(rig.tail()).filter(|it| it.saved == Offset(3_000) && it.sealed > Offset(2_000))).await;
    assert!(tail.entries.iter().flat_map(|it| &it.files).all(|file| file.decoded_bytes < 7 << 20));
    assert_eq!(rig.count(0..3_000).await, Ok(3_000));
}

#[tokio::test]
async fn a_seal_that_other_ingesters_died_of_is_made_smaller() {
    let rig = Rig::start(|config| (config.seal_rows, config.seal_lag) = (1_600, Duration::ZERO)).await;
    *rig.sealers.lock() = vec![1, 2];
    rig.append(0..100).await;
    until(async || (rig.tail().sealed == Offset(100)).then_some(())).await;
}

#[tokio::test]
async fn a_former_log_is_read_on_from_where_it_was_left_and_gives_its_rows_again() {
    let rig = Rig::start(|_| ()).await;
    rig.append(0..100).await;
    rig.saved(100).await;
    rig.wipe_log().await;
    rig.skip().await;
    rig.append(0..30).await;
    rig.saved(130).await;
    let second = rig.log.lock().clone();
    rig.wipe_log().await;
    rig.skip().await;
    assert_eq!([99, 100, 129, 130].map(|ours| rig.tail().read_at(Offset(ours)).0), [99, 0, 29, 0]);

    *rig.log.lock() = second;
    assert!(rig.skip().await.contains("reads on from offset 30"));
    rig.append(0..5).await;
    rig.saved(135).await;
    rig.start_ingester(config(), Arc::new(Unreachable));
    assert_eq!(until(async || rig.count(100..135).await.ok()).await, 35);
}

#[tokio::test]
async fn rows_that_end_with_a_skip_are_rebuilt_whether_or_not_the_log_has_the_skipped_events() {
    for skipped_events in [0, 5, 10] {
        let rig = Rig::start(|config| (config.merged_checkpoints, config.seal_lag) = (2, Duration::ZERO)).await;
        rig.append(0..100).await;
        rig.saved(100).await;
        let log = rig.tail().log.unwrap();
        rig.alter(TableOp::Skip { partition: PARTITION, saved: Offset(100), resume: Offset(110), log });
        rig.append(0..skipped_events).await;
        until(async || (rig.tail().entries.len() == 1).then_some(())).await;
        rig.start_ingester(config(), Arc::new(Unreachable));
        assert_eq!(until(async || rig.count(0..110).await.ok()).await, 100);
    }
}

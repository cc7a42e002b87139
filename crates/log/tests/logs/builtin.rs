//! The node runs on a paused clock, behind a transport that calls it directly.

use super::*;
use baton_log::{AppendOptions, LogNode, Logs, RoutedRecords};
use baton_storage::{DirStore, MemoryStore, Store, StoreError};
use baton_types::{Env, Format, Millis, Offsets, SystemEnv, TableId};
use baton_wire::{CallError, Handler, ReleaseLogLater, RoutedReply, Transport};
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicI64, AtomicU64, Ordering},
    },
};
use tokio::task::JoinSet;

const TABLE: TableId = TableId(7);

#[derive(Default)]
struct Machine {
    node: Mutex<Option<Arc<dyn Handler>>>,
    tasks: Mutex<JoinSet<()>>,
    clock: AtomicI64,
}

impl Env for Machine {
    fn now(&self) -> Millis {
        self.clock.fetch_add(1_000, Ordering::Relaxed)
    }

    fn random(&self) -> u64 {
        SystemEnv.random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.tasks.lock().spawn(task);
    }

    fn spawn_compute(&self, _: bool, work: Box<dyn FnOnce() + Send>) {
        work();
    }
}

#[async_trait]
impl Transport for Machine {
    async fn exchange(&self, _: &str, request: Bytes) -> Result<Bytes, CallError> {
        let node = self.node.lock().clone().ok_or(CallError::Unreachable("it is down".into()))?;
        Ok(node.respond(&request).await)
    }
}

fn once_as(user: Option<&str>, producer: &str, sequence: u64) -> AppendOptions {
    AppendOptions { once: Some((producer.into(), sequence)), user: user.map(String::from), ..AppendOptions::default() }
}

struct Builtin {
    machine: Arc<Machine>,
    disk: Arc<dyn Store>,
    logs: Logs,
}

impl Builtin {
    async fn on(disk: Arc<dyn Store>) -> Self {
        let machine = Arc::new(Machine::default());
        let mut builtin = Self { logs: Logs::new(machine.clone(), Some("log".into())), machine, disk };
        builtin.crash_and_restart().await;
        builtin
    }

    async fn start() -> Self {
        Self::on(Arc::new(MemoryStore::default())).await
    }

    async fn append(&self, partition: u32, sequence: u64, records: Vec<Bytes>) -> Result<Offsets, LogError> {
        self.logs.append(TABLE, Partition(partition), once_as(Some("user"), "producer", sequence), &records).await
    }

    /// Appends three records to each of `partitions`, once the run has been recorded.
    async fn append_to_all(&self, partitions: u32, options: AppendOptions) -> RoutedReply {
        let attempt = async |saved| {
            let part = |partition| RoutedRecords { partition: Partition(partition), saved, records: events(0..3) };
            self.logs
                .append_routed(TABLE, partitions, options.clone(), (0..partitions).map(part).collect())
                .await
                .unwrap()
        };
        match attempt(None).await {
            RoutedReply::NewRuns(runs) => attempt(Some((runs[0].run, Offset(0)))).await,
            reply => reply,
        }
    }

    async fn files(&self, kind: &str) -> Vec<String> {
        self.disk.list("log").await.unwrap().into_iter().filter(|path| path.ends_with(kind)).collect()
    }

    async fn copy_of_disk(&self) -> Arc<dyn Store> {
        let copy = MemoryStore::default();
        for path in self.files("").await {
            copy.create(&path, self.disk.get(&path).await.unwrap()).await.unwrap();
        }
        Arc::new(copy)
    }

    async fn damage(&self, path: &str, how: impl FnOnce(&mut Vec<u8>)) {
        let mut bytes = self.disk.get(path).await.unwrap().to_vec();
        how(&mut bytes);
        self.disk.delete(path).await.unwrap();
        self.disk.create(path, bytes.into()).await.unwrap();
    }
}

#[async_trait]
impl Subject for Builtin {
    fn log(&self) -> &dyn Log {
        &self.logs
    }

    fn stream(&self) -> Stream {
        Stream::Builtin(TABLE)
    }

    async fn produce(&self, partition: u32, records: Vec<Bytes>) -> Records {
        let mut sent = Vec::new();
        for batch in records.chunks(1_000) {
            let offsets = self.logs.append(TABLE, Partition(partition), AppendOptions::default(), batch).await.unwrap();
            sent.extend((offsets.start.0..offsets.end.0).map(Offset).zip(batch.to_vec()));
        }
        sent
    }

    async fn drop_before(&self, partition: u32, offset: Offset) {
        fetch(&mut *self.reader(partition, offset.0, None)).await.unwrap();
        self.logs.release(&self.stream(), Partition(partition), offset, None).await.unwrap();
    }

    async fn crash_and_restart(&mut self) {
        self.machine.node.lock().take();
        let mut tasks = std::mem::take(&mut *self.machine.tasks.lock());
        tasks.shutdown().await;
        let node = loop {
            if let Ok(node) = LogNode::start(self.machine.clone(), self.disk.clone()).await {
                break node;
            }
        };
        *self.machine.node.lock() = Some(node);
    }

    async fn start_over(&mut self) {
        self.disk = Arc::new(MemoryStore::default());
        self.crash_and_restart().await;
    }
}

#[tokio::test]
async fn keeps_the_common_promises_on_a_real_disk() {
    let dir = tempfile::tempdir().unwrap();
    common_promises(&mut Builtin::on(Arc::new(DirStore::shared(&dir).unwrap())).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_repeat_gets_the_same_offsets_even_after_a_trim_and_a_restart() {
    let mut log = Builtin::start().await;
    let twice = join_all([2, 2, 1].map(|sequence| log.append(0, sequence, events(0..3)))).await;
    assert_eq!(twice, [0, 0, 3].map(|first| Ok(Offset(first)..Offset(first + 3))));
    assert_eq!(log.append(1, 1, events(0..1)).await, Ok(Offset(0)..Offset(1)));
    assert_eq!(log.append(1, 2, Vec::new()).await, Ok(Offset(1)..Offset(1)));

    log.drop_before(0, Offset(6)).await;
    log.logs.release(&log.stream(), Partition(1), Offset(u64::MAX), None).await.unwrap();
    sleep(Duration::from_secs(60)).await;
    assert_eq!(log.files("").await.len(), 1, "only a snapshot is left");
    log.crash_and_restart().await;
    assert_eq!(log.append(0, 1, events(0..3)).await, twice[2]);
    assert_eq!(log.append(0, 3, events(0..1)).await, Ok(Offset(6)..Offset(7)));
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_is_a_loss_even_when_its_offsets_have_been_used_again() {
    for restarted_since_the_copy in [false, true] {
        let mut log = Builtin::start().await;
        log.produce(0, events(0..10)).await;
        let old = log.copy_of_disk().await;
        if restarted_since_the_copy {
            log.crash_and_restart().await;
        }
        log.produce(0, events(10..20)).await;
        let mut reader = log.reader(0, 0, None);
        read(&mut *reader, 0..20).await;

        log.disk = old;
        log.crash_and_restart().await;
        let new = log.produce(0, events(100..130)).await;
        let (resume, identity) = lost(&mut *reader).await;
        log.logs.release(&log.stream(), Partition(0), Offset(40), None).await.unwrap();
        assert!(read(&mut *log.reader(0, resume, Some(identity)), 10..40).await.0 == new);
    }
}

/// The reader first reads when the log has been restarted many times, and each time with its clock further ahead.
#[tokio::test(start_paused = true)]
async fn an_old_disk_is_read_from_where_the_histories_part_whatever_the_clock_said() {
    for lost_runs in [1, 2, 3, 11, 40] {
        let mut log = Builtin::start().await;
        log.produce(0, events(0..10)).await;
        let old = log.copy_of_disk().await;
        for run in 1..=lost_runs {
            log.machine.clock.fetch_add(600_000, Ordering::Relaxed);
            log.crash_and_restart().await;
            log.produce(0, events(10 * run..10 * run + 10)).await;
        }
        let mut reader = log.reader(0, 0, None);
        read(&mut *reader, 0..10 * lost_runs + 10).await;

        log.machine.clock.store(10_000, Ordering::Relaxed);
        log.disk = old;
        log.crash_and_restart().await;
        log.produce(0, events(1_000..1_500)).await;
        let Err(LogError::Lost { reason, resume, bookmarks, .. }) = reader.fetch().await else { panic!("not lost") };
        // Bookmarks cannot keep forty runs apart.
        let is_in_doubt = lost_runs == 40;
        assert_eq!((resume, bookmarks.end()), (Offset(if is_in_doubt { 0 } else { 10 }), Offset(10)), "{lost_runs}");
        assert_eq!(reason.contains("--at-most-once"), is_in_doubt, "{reason}");
    }
}

#[tokio::test(start_paused = true)]
async fn damage_anywhere_is_harmless_or_reported() {
    let mut log = Builtin::start().await;
    let identity = fetch(&mut *log.reader(0, 0, None)).await.unwrap().log;
    let mut sent = log.produce(0, events(0..2)).await;
    log.crash_and_restart().await;
    sent.extend(log.produce(0, events(2..4)).await);
    sent.extend(log.produce(0, events(4..6)).await);
    // A copy, which the running node does not tidy.
    log.disk = log.copy_of_disk().await;
    let (mut harmless, mut reported) = (0, 0);
    for path in log.files("").await {
        let length = log.disk.get(&path).await.unwrap().len();
        for (at, cut) in (0..length).flat_map(|at| [(at, false), (at, true)]) {
            let mut damaged = Builtin { disk: log.copy_of_disk().await, ..Builtin::start().await };
            damaged.damage(&path, |bytes| if cut { bytes.truncate(at) } else { bytes[at] ^= 4 }).await;
            damaged.crash_and_restart().await;
            let all = [sent.clone(), damaged.produce(0, events(6..20)).await].concat();
            let (mut reader, mut seen) = (damaged.reader(0, 0, Some(identity)), Vec::new());
            while let Ok(fetched) = reader.fetch().await.inspect_err(|_| reported += 1) {
                seen.extend(fetched.records);
                if fetched.offsets.is_empty() {
                    assert!(seen == all, "{path} at {at}: a loss was not reported");
                    harmless += 1;
                    break;
                }
            }
            assert!(all.starts_with(&seen), "{path} at {at}: wrong records");
        }
    }
    assert!(harmless > 0 && reported > 0);
}

#[tokio::test(start_paused = true)]
async fn a_log_that_lost_its_snapshot_says_so_once_and_then_works() {
    let mut log = Builtin::start().await;
    log.produce(0, events(0..5)).await;
    let mut reader = log.reader(0, 0, None);
    read(&mut *reader, 0..5).await;
    log.drop_before(0, Offset(5)).await;
    sleep(Duration::from_secs(60)).await;
    log.damage(&log.files("snapshot").await[0], Vec::clear).await;
    log.crash_and_restart().await;
    let (resume, identity) = lost(&mut *reader).await;
    let sent = log.produce(0, events(5..8)).await;
    sleep(Duration::from_secs(60)).await;
    log.crash_and_restart().await;
    assert!(read(&mut *log.reader(0, resume, Some(identity)), 0..3).await.0 == sent);
}

/// Fails two writes in five, one of them after it has happened.
#[derive(Default)]
struct FailingDisk(MemoryStore, AtomicU64);

#[async_trait]
impl Store for FailingDisk {
    async fn create(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        sleep(Duration::from_millis(3)).await;
        match self.1.fetch_add(1, Ordering::Relaxed) % 5 {
            1 => {}
            3 => drop(self.0.create(path, bytes).await),
            _ => return self.0.create(path, bytes).await,
        }
        Err(StoreError::Failed("on purpose".into()))
    }

    async fn restore(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.0.restore(path, bytes).await
    }

    async fn get(&self, path: &str) -> Result<Bytes, StoreError> {
        self.0.get(path).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.0.list(folder).await
    }

    async fn delete(&self, path: &str) -> Result<(), StoreError> {
        self.0.delete(path).await
    }
}

#[tokio::test(start_paused = true)]
async fn producers_that_retry_through_crashes_and_disk_failures_append_exactly_once() {
    retry_through_crashes_and_disk_failures(Some("user")).await;
}

#[tokio::test(start_paused = true)]
async fn producers_without_a_user_append_exactly_once_before_the_upgrade_is_finished() {
    retry_through_crashes_and_disk_failures(None).await;
}

async fn retry_through_crashes_and_disk_failures(user: Option<&str>) {
    let mut log = Builtin::on(Arc::new(FailingDisk::default())).await;
    let (client, mut reader) = (Logs::new(log.machine.clone(), Some("log".into())), log.reader(0, 0, None));
    let producer = async |name: u64| {
        let mut sent = Vec::new();
        for sequence in 0..2_000 {
            let (once, records) = (
                once_as(user, &name.to_string(), sequence),
                events(name * 10_000 + sequence..name * 10_000 + sequence + 2),
            );
            let offsets = loop {
                match client.append(TABLE, Partition(0), once.clone(), &records).await {
                    Ok(offsets) => break offsets,
                    Err(_) => sleep(Duration::from_millis(name + 1)).await,
                }
            };
            sent.extend((offsets.start.0..offsets.end.0).map(Offset).zip(records));
        }
        sent
    };
    let consumer = async {
        let mut seen = Vec::new();
        while seen.len() < 8 * 4_000 {
            let fetched = fetch(&mut *reader).await.unwrap();
            _ = client.release(&Stream::Builtin(TABLE), Partition(0), fetched.offsets.end, None).await;
            seen.extend(fetched.records);
        }
        seen
    };
    let crashes = async {
        for gap in [7, 100, 11_003, 13, 1_500, 21_001, 2, 901] {
            sleep(Duration::from_millis(gap)).await;
            log.crash_and_restart().await;
        }
    };
    let (sent, seen, ()) = tokio::join!(join_all((0..8).map(producer)), consumer, crashes);
    assert!(Vec::from_iter(BTreeMap::from_iter(sent.concat())) == seen);
}

/// Refuses a new file that would take it over its capacity, in bytes.
struct SmallDisk {
    files: MemoryStore,
    capacity: AtomicU64,
}

#[async_trait]
impl Store for SmallDisk {
    async fn create(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        let mut used = bytes.len();
        for path in [self.list("log").await?, self.list("reserve").await?].concat() {
            used += self.get(&path).await?.len();
        }
        if used as u64 > self.capacity.load(Ordering::Relaxed) && self.get(path).await.is_err() {
            return Err(StoreError::Failed("No space left on device".into()));
        }
        self.files.create(path, bytes).await
    }

    async fn restore(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.files.restore(path, bytes).await
    }

    async fn get(&self, path: &str) -> Result<Bytes, StoreError> {
        self.files.get(path).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.files.list(folder).await
    }

    async fn delete(&self, path: &str) -> Result<(), StoreError> {
        self.files.delete(path).await
    }
}

const SMALL_DISK_BYTES: u64 = 1 << 20;

/// A log that has filled its disk to the last few bytes before its first tidying, and how many events it took.
async fn filled_log() -> (Builtin, Arc<SmallDisk>, u64) {
    let disk = Arc::new(SmallDisk { files: MemoryStore::default(), capacity: SMALL_DISK_BYTES.into() });
    let log = Builtin::on(disk.clone()).await;
    let mut end = 0;
    for batch in [1_000, 100, 10, 1] {
        while log.append(0, end, events(end..end + batch)).await.is_ok() {
            end += batch;
        }
    }
    (log, disk, end)
}

#[tokio::test(start_paused = true)]
async fn a_log_that_filled_its_disk_starts_and_makes_room_once_it_is_read() {
    for restarts in [0, 2] {
        let (mut log, disk, end) = filled_log().await;
        for _ in 0..restarts {
            LogNode::start(log.machine.clone(), disk.clone()).await.expect("it starts");
            log.crash_and_restart().await;
        }
        read(&mut *log.reader(0, 0, None), 0..end).await;
        log.drop_before(0, Offset(end)).await;
        sleep(Duration::from_secs(60)).await;
        assert_eq!(log.append(0, end, events(0..1_000)).await, Ok(Offset(end)..Offset(end + 1_000)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_that_can_write_nothing_is_read_says_why_and_raises_no_false_alarm_later() {
    let (mut log, disk, end) = filled_log().await;
    disk.capacity.store(0, Ordering::Relaxed);
    log.machine.tasks.lock().abort_all();
    let node = LogNode::start(log.machine.clone(), disk.clone()).await.expect("it starts");
    *log.machine.node.lock() = Some(node.clone());
    let mut reader = log.reader(0, 0, None);
    read(&mut *reader, 0..end).await;
    assert!(log.append(0, end, events(0..1)).await.is_err());
    assert!(node.problem().is_some_and(|it| it.contains("No space left") && it.contains("baton table drop")));

    log.crash_and_restart().await;
    disk.capacity.store(2 * SMALL_DISK_BYTES, Ordering::Relaxed);
    let sent = log.produce(0, events(0..5)).await;
    log.crash_and_restart().await;
    assert!(read(&mut *reader, end..end + 5).await.0 == sent);
}

impl Builtin {
    async fn append_with(&self, options: AppendOptions, records: Vec<Bytes>) -> Result<Offsets, LogError> {
        self.logs.append(TABLE, Partition(0), options, &records).await
    }

    async fn has_on_disk(&self, text: &str) -> bool {
        for path in self.files("").await {
            if String::from_utf8_lossy(&self.disk.get(&path).await.unwrap_or_default()).contains(text) {
                return true;
            }
        }
        false
    }

    /// Appends one event to partition 1 in each group, beside a secret of this size in partition 0, until that fails.
    async fn interleave(&self, groups: u64, secret_bytes: usize) -> Records {
        let mut sent = Vec::new();
        for n in 0..groups {
            let secret = vec!["secret".repeat(secret_bytes / 6).into()];
            match tokio::join!(self.append(0, n, secret), self.append(1, n, events(n..n + 1))) {
                (_, Ok(offsets)) => sent.push((offsets.start, events(n..n + 1).remove(0))),
                _ => break,
            }
        }
        sent
    }

    async fn drop_secrets(&self) {
        self.logs.release(&self.stream(), Partition(0), Offset(u64::MAX), None).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn each_user_has_its_own_producers_and_a_repeat_across_the_upgrade_counts_once() {
    let log = Builtin::start().await;
    let append = async |user, producer, numbers| {
        log.append_with(once_as(user, producer, 0), events(numbers)).await.map(|offsets| offsets.start.0)
    };
    assert_eq!(append(None, "old", 0..1).await, Ok(0));
    assert_eq!(append(Some("ann"), "old", 0..1).await, Ok(0));
    assert!(matches!(append(Some("bob"), "old", 1..2).await, Err(LogError::Invalid(_))));

    assert_eq!(append(Some("ann"), "p", 0..1).await, Ok(1));
    assert_eq!(append(Some("bob"), "p", 0..1).await, Ok(2));
    assert_eq!(append(Some(""), "p", 0..1).await, Ok(3));
    assert_eq!(append(Some("ann"), "p", 0..1).await, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn only_the_same_events_repeat_the_append_of_a_namesake_that_a_restore_has_forgotten() {
    let mut log = Builtin::start().await;
    let ann = |user_mark, sequence| AppendOptions { user_mark, ..once_as(Some("ann"), "p", sequence) };
    log.append_with(ann(1, 0), events(0..1)).await.unwrap();
    let first = log.append_with(ann(u32::MAX, 1), events(1..4)).await.unwrap();
    log.drop_before(0, first.end).await;
    sleep(Duration::from_secs(60)).await;
    log.crash_and_restart().await;
    assert_eq!(log.append_with(ann(u32::MAX, 1), events(4..6)).await, Ok(first.clone()), "its own are not compared");
    assert_eq!(log.append_with(ann(7, 1), events(1..4)).await, Ok(first));
    assert!(matches!(log.append_with(ann(7, 1), events(4..7)).await, Err(LogError::Invalid(_))));
    assert_eq!(log.append_with(ann(7, 2), events(4..7)).await, Ok(Offset(4)..Offset(7)));
}

#[tokio::test(start_paused = true)]
async fn a_routed_append_is_made_once_and_never_over_fewer_partitions_than_an_earlier_one() {
    let (mut log, once) = (Builtin::start().await, |sequence| once_as(Some("ann"), "p", sequence));
    let first = log.append_to_all(2, once(0)).await;
    log.append_to_all(3, once(1)).await;
    // The first start reads the groups, and the second a snapshot.
    for _ in 0..2 {
        log.crash_and_restart().await;
        assert_eq!(log.append_to_all(3, once(0)).await, first);
        assert_eq!(log.append_to_all(2, once(2)).await, RoutedReply::MorePartitions);
    }
    let namesake = || AppendOptions { user_mark: 7, ..once(0) };
    assert_eq!(log.append_to_all(2, namesake()).await, first);
    assert!(matches!(log.append_to_all(3, namesake()).await, RoutedReply::Refused(_)));
    for sequence in 2..5 {
        log.append_to_all(3, once(sequence)).await;
    }
    let ends = log.logs.builtin_contents().await.unwrap().ends;
    assert_eq!(Vec::from_iter(ends.iter().map(|(.., end)| end.0)), [15, 15, 12]);
}

#[tokio::test(start_paused = true)]
async fn a_routed_append_reaches_no_partition_if_one_refuses_it() {
    let log = Builtin::start().await;
    let run = log.logs.builtin_identity().await.unwrap();
    let part =
        |(partition, saved)| RoutedRecords { partition, saved: Some((run, Offset(saved))), records: events(0..3) };
    let parts = [(Partition(0), 0), (Partition(1), 5)].map(part).into();
    assert!(log.logs.append_routed(TABLE, 2, AppendOptions::default(), parts).await.is_err());
    assert_eq!(log.logs.builtin_contents().await.unwrap().ends, []);
}

#[tokio::test(start_paused = true)]
async fn the_logs_time_is_measured_and_never_goes_back() {
    let mut log = Builtin::start().await;
    let time = async |log: &Builtin| match log.append_to_all(1, AppendOptions::default()).await {
        RoutedReply::Appended { logged_at, .. } => logged_at,
        other => panic!("{other:?}"),
    };
    let first = time(&log).await;
    log.machine.clock.store(1 << 50, Ordering::Relaxed);
    sleep(Duration::from_secs(60)).await;
    let second = time(&log).await;
    assert!((60_000..61_000).contains(&(second - first)), "{first} and {second}");
    log.machine.clock.store(0, Ordering::Relaxed);
    log.crash_and_restart().await;
    assert!((second..second + 1_000).contains(&time(&log).await));
}

#[tokio::test(start_paused = true)]
async fn a_partition_that_takes_no_more_events_still_answers_a_repeat() {
    let log = Builtin::start().await;
    let first = log.append_with(once_as(Some(""), "p", 0), events(0..3)).await.unwrap();
    let late = |sequence| AppendOptions { refusal: Some("moved".into()), ..once_as(Some(""), "p", sequence) };
    assert_eq!(log.append_with(late(0), events(0..3)).await, Ok(first));
    assert_eq!(log.append_with(late(1), events(3..6)).await, Err(LogError::Invalid("moved".into())));
}

#[tokio::test(start_paused = true)]
async fn an_append_from_before_the_upgrade_that_its_repeat_has_overtaken_is_refused() {
    let mut log = Builtin::start().await;
    let is_refused = async |log: &Builtin| {
        matches!(log.append_with(once_as(None, "p", 0), events(0..1)).await, Err(LogError::Unavailable(_)))
    };
    log.append_with(once_as(Some("ann"), "p", 0), events(0..1)).await.unwrap();
    assert!(is_refused(&log).await);
    log.crash_and_restart().await;
    assert!(is_refused(&log).await);
}

#[tokio::test(start_paused = true)]
async fn a_repeat_counts_once_after_a_restore_has_taken_the_catalog_back_to_before_the_upgrade() {
    let mut log = Builtin::start().await;
    let first = log.append_with(once_as(Some("ann"), "p", 0), events(0..1)).await.unwrap();
    // The first start reads the group, and the second one only a snapshot.
    for sequence in 1..3 {
        log.crash_and_restart().await;
        let as_ann = |sequence| once_as(Some("ann"), "p", sequence);
        let by_old_broker = log.append_with(once_as(None, "p", 0), events(0..1)).await;
        assert!(matches!(by_old_broker, Err(LogError::Unavailable(_))));
        assert_eq!(log.append_with(as_ann(0), events(0..1)).await, Ok(first.clone()));
        assert_eq!(log.append_with(as_ann(sequence), events(0..1)).await, Ok(Offset(sequence)..Offset(sequence + 1)));
    }
}

#[tokio::test(start_paused = true)]
async fn without_users_a_repeat_across_the_upgrade_is_known_after_its_events_are_released() {
    let log = Builtin::start().await;
    let early = once_as(None, "p", 0);
    let first = log.append_with(early, events(0..3)).await.unwrap();
    log.drop_before(0, first.end).await;
    assert_eq!(log.append_with(once_as(Some(""), "p", 0), events(0..3)).await, Ok(first));
    assert!(matches!(log.append_with(once_as(Some("bob"), "p", 0), events(3..6)).await, Err(LogError::Invalid(_))));
}

#[tokio::test(start_paused = true)]
async fn a_users_repeat_across_the_upgrade_is_known_after_its_events_are_released() {
    for is_snapshot_of_earlier_release in [false, true] {
        let mut log = Builtin::start().await;
        let first = log.append_with(once_as(None, "p", 0), events(0..3)).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        if is_snapshot_of_earlier_release {
            log.damage(&log.files("snapshot").await[0], |file| *file = checked_head(file).repeat(2)).await;
        }
        log.crash_and_restart().await;
        log.drop_before(0, first.end).await;
        sleep(Duration::from_secs(60)).await;
        assert!(log.files("group").await.is_empty());
        assert!(log.disk.get(&log.files("snapshot").await[0]).await.unwrap()[8] <= Format::V0_3.0);
        log.crash_and_restart().await;
        assert_eq!(log.append_with(once_as(Some("ann"), "p", 0), events(0..3)).await, Ok(first));
        assert!(matches!(log.append_with(once_as(Some("bob"), "p", 0), events(3..6)).await, Err(LogError::Invalid(_))));
    }
}

/// The first copy of a file's head, with its length before it, and its length and checksum after it.
fn checked_head(file: &[u8]) -> &[u8] {
    &file[..u64::from_le_bytes(*file.first_chunk().unwrap()) as usize + 24]
}

#[tokio::test(start_paused = true)]
async fn an_intact_snapshot_that_cannot_be_decoded_is_not_taken_for_damage() {
    for format in [Format::NEWEST.0, Format::NEWEST.0 + 1] {
        let log = Builtin::start().await;
        log.produce(0, events(0..5)).await;
        sleep(Duration::from_secs(60)).await;
        let (head, length) = ([format, 0xff], 2u64.to_le_bytes());
        let checksum = xxhash_rust::xxh3::xxh3_64_with_seed(&head, 1).to_le_bytes();
        let unreadable = [&length[..], &head, &length, &checksum].concat().repeat(2);
        log.damage(&log.files("snapshot").await[0], |file| *file = unreadable).await;
        let disk = log.copy_of_disk().await;
        assert!(LogNode::start(log.machine.clone(), disk.clone()).await.is_err());
        assert_eq!(disk.list("log").await.unwrap(), log.files("").await);
    }
}

#[tokio::test(start_paused = true)]
async fn another_disk_takes_no_append_and_no_release_that_is_meant_for_the_one_that_was_read() {
    for is_older_copy in [false, true] {
        let mut log = Builtin::start().await;
        let other = if is_older_copy { log.copy_of_disk().await } else { Arc::new(MemoryStore::default()) };
        log.produce(0, events(0..10)).await;
        let (_, identity) = read(&mut *log.reader(0, 0, None), 0..10).await;
        let after_saved = || AppendOptions { saved: Some((identity, Offset(10))), ..AppendOptions::default() };
        log.crash_and_restart().await;
        assert!(log.append_with(after_saved(), events(10..11)).await.is_ok());

        log.disk = other;
        log.crash_and_restart().await;
        let sent = log.produce(0, events(100..120)).await;
        assert!(matches!(log.append_with(after_saved(), events(11..12)).await, Err(LogError::Unavailable(_))));
        read(&mut *log.reader(0, 20, None), 20..20).await;
        log.logs.release(&log.stream(), Partition(0), Offset(10), Some(identity)).await.unwrap();
        log.logs.release(&log.stream(), Partition(0), Offset(20), Some(identity)).await.unwrap();
        assert!(read(&mut *log.reader(0, 0, None), 0..20).await.0 == sent);
    }
}

#[tokio::test(start_paused = true)]
async fn released_events_leave_the_files_that_others_still_need_whenever_the_log_restarts() {
    for restart_after in [0, 12, 25, 32, 45] {
        let mut log = Builtin::start().await;
        let sent = log.interleave(50, 60).await;
        log.drop_secrets().await;
        // A further group has the release written to a snapshot, after which nobody repeats it.
        log.produce(2, events(0..1)).await;
        sleep(Duration::from_secs(restart_after)).await;
        log.crash_and_restart().await;
        if restart_after == 0 {
            log.drop_secrets().await;
        }
        sleep(Duration::from_secs(45)).await;
        assert!(!log.has_on_disk("secret").await, "{restart_after}");
        log.crash_and_restart().await;
        assert!(read(&mut *log.reader(1, 0, None), 0..50).await.0 == sent);

        log.damage(log.files("snapshot").await.last().unwrap(), Vec::clear).await;
        for snapshot in log.files("snapshot").await.iter().rev().skip(1) {
            log.disk.delete(snapshot).await.unwrap();
        }
        log.crash_and_restart().await;
        assert!(read(&mut *log.reader(1, 0, None), 0..50).await.0 == sent, "moved batches need no snapshot");
    }
}

#[tokio::test(start_paused = true)]
async fn dropping_a_table_frees_a_full_disk_whose_files_all_have_other_events() {
    let log =
        Builtin::on(Arc::new(SmallDisk { files: MemoryStore::default(), capacity: SMALL_DISK_BYTES.into() })).await;
    let sent = log.interleave(u64::MAX, 600).await;
    log.drop_secrets().await;
    sleep(Duration::from_secs(60)).await;
    assert!(!log.has_on_disk("secret").await);
    assert!(read(&mut *log.reader(1, 0, None), 0..sent.len() as u64).await.0 == sent);
    log.produce(2, events(0..100)).await;
}

#[tokio::test(start_paused = true)]
async fn one_loss_reaches_over_all_the_files_that_are_gone() {
    let mut log = Builtin::start().await;
    log.interleave(20, 6).await;
    sleep(Duration::from_secs(15)).await;
    for path in &log.files("group").await[..15] {
        log.disk.delete(path).await.unwrap();
    }
    log.crash_and_restart().await;
    assert_eq!(lost(&mut *log.reader(1, 0, None)).await.0, 15);
}

/// Takes 10 ms for each read.
#[derive(Default)]
struct SlowDisk(MemoryStore);

#[async_trait]
impl Store for SlowDisk {
    async fn create(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.0.create(path, bytes).await
    }

    async fn restore(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.0.restore(path, bytes).await
    }

    async fn get(&self, path: &str) -> Result<Bytes, StoreError> {
        sleep(Duration::from_millis(10)).await;
        self.0.get(path).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.0.list(folder).await
    }

    async fn delete(&self, path: &str) -> Result<(), StoreError> {
        self.0.delete(path).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_backlog_of_small_appends_on_a_slow_disk_is_read_also_while_it_is_moved() {
    let mut log = Builtin::on(Arc::new(SlowDisk::default())).await;
    let sent = log.interleave(1_000, 6).await;
    log.crash_and_restart().await;
    log.drop_secrets().await;
    while log.has_on_disk("secret").await {
        assert!(read(&mut *log.reader(1, 0, None), 0..1_000).await.0 == sent);
    }
}

const DELAY: Duration = Duration::from_secs(120);

impl Builtin {
    /// Asks every 5 s for `length` that partition 0 be released after [`DELAY`].
    async fn keep_releasing(&self, before: u64, expected: LogIdentity, length: Duration) {
        for _ in 0..length.as_secs() / 5 {
            let release = ReleaseLogLater {
                table: TABLE,
                partition: Partition(0),
                before: Offset(before),
                expected,
                delay: DELAY,
            };
            self.logs.release_later(release).await.unwrap();
            sleep(Duration::from_secs(5)).await;
        }
    }

    async fn has(&self, offset: u64) -> bool {
        self.reader(0, offset, None).fetch().await.is_ok()
    }
}

#[tokio::test(start_paused = true)]
async fn the_delay_of_a_release_goes_on_after_a_restart_and_counts_no_downtime() {
    let mut log = Builtin::start().await;
    log.produce(0, events(0..10)).await;
    let identity = log.logs.builtin_identity().await.unwrap();
    for run in 0..7 {
        log.keep_releasing(10, identity, Duration::from_secs(25)).await;
        assert!(run >= 4 || log.has(0).await, "it was released in run {run}");
        log.machine.tasks.lock().abort_all();
        sleep(10 * DELAY).await;
        log.crash_and_restart().await;
    }
    log.keep_releasing(10, identity, Duration::from_secs(5)).await;
    assert!(!log.has(0).await);
    assert!(log.logs.builtin_contents().await.unwrap().ends.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_log_that_restarts_every_five_seconds_still_releases() {
    let mut log = Builtin::start().await;
    log.produce(0, events(0..10)).await;
    let identity = log.logs.builtin_identity().await.unwrap();
    for _ in 0..DELAY.as_secs() {
        log.crash_and_restart().await;
        log.keep_releasing(10, identity, Duration::from_secs(5)).await;
    }
    assert!(!log.has(0).await);
}

#[tokio::test(start_paused = true)]
async fn a_delayed_release_waits_anew_after_a_restore_and_spares_another_disk() {
    let mut log = Builtin::start().await;
    log.produce(0, events(0..10)).await;
    log.produce(0, events(10..20)).await;
    let identity = log.logs.builtin_identity().await.unwrap();
    log.keep_releasing(20, identity, DELAY / 2).await;
    sleep(10 * DELAY).await;
    log.keep_releasing(10, identity, DELAY / 2).await;
    assert!(log.has(0).await);
    log.keep_releasing(20, identity, DELAY * 3 / 4).await;
    assert!(!log.has(0).await && log.has(10).await);

    log.start_over().await;
    log.produce(0, events(0..20)).await;
    log.keep_releasing(20, identity, 2 * DELAY).await;
    assert!(log.has(0).await);
}

//! What a query of cold rows costs, in bytes and in round trips to deep storage.

use super::*;
use arrow_array::{ArrayRef, Int64Array, RecordBatch};
use baton_storage::StoreError;
use std::{
    ops::Range,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};
use tokio::time::{Instant, sleep};

const ROUND_TRIP: Duration = Duration::from_millis(20);
const FILE_ROWS: i64 = 1 << 20;
const IDS: i64 = 1 << 16;
/// A page has 8,192 rows, of which `id` takes two bytes and `v` five.
const PAGE_BYTES: usize = 7 << 13;

/// Each read of a range takes a round trip, and is counted.
#[derive(Default)]
struct Far {
    files: MemoryStore,
    bytes: AtomicUsize,
    /// So many of the next reads are refused.
    refusals: AtomicUsize,
}

#[async_trait]
impl Store for Far {
    async fn get_range(&self, path: &str, range: Range<usize>) -> Result<Bytes, StoreError> {
        sleep(ROUND_TRIP).await;
        if self.refusals.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok() {
            return Err(StoreError::SlowDown("slow down".into()));
        }
        self.bytes.fetch_add(range.len(), Relaxed);
        self.files.get_range(path, range).await
    }

    async fn create(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.files.create(path, bytes).await
    }

    async fn get(&self, _: &str) -> Result<Bytes, StoreError> {
        panic!("a large file is never fetched whole")
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.files.list(folder).await
    }

    async fn delete(&self, path: &str) -> Result<(), StoreError> {
        self.files.delete(path).await
    }

    async fn restore(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.files.restore(path, bytes).await
    }
}

fn id_of(row: i64) -> i64 {
    row * 7_919 % IDS
}

fn wide_value(row: i64) -> i64 {
    row.wrapping_mul(row).wrapping_mul(0x1e37_79b9_7f4a_7c15) >> 24
}

/// A server that holds nothing, and a file with an index on `id`. Each id has 16 rows, in as many pages.
async fn far_rig() -> (Rig, Arc<Far>, FileRef) {
    let table = r#"{"name": "t", "indexes": ["id"], "columns": [{"name": "__time", "type": "timestamp"},
        {"name": "id", "type": "long"}, {"name": "v", "type": "long"}]}"#;
    let longs = |of: fn(i64) -> i64| Arc::new(Int64Array::from_iter_values((0..FILE_ROWS).map(of))) as ArrayRef;
    let mut rows = Rows::new(&TableSpec::from_json(table).unwrap());
    let columns = [("__time", longs(|_| 0)), ("id", longs(id_of)), ("v", longs(wide_value))];
    rows.push_batch(&RecordBatch::try_from_iter(columns).unwrap()).unwrap();
    let (id, segment) =
        (SystemEnv.new_file(Version(1), baton_types::Format::NEWEST), rows.write(&Split::default()).unwrap().remove(0));
    let (far, mut rig) = (Arc::<Far>::default(), Rig::new());
    far.create(&id.path(), segment.bytes().clone()).await.unwrap();

    let node = Node { name: "s".into(), role: Role::Server, address: "s".into(), zone: String::new() };
    let config = Config { scrub_pause: NEVER, ..Config::new(node, vec!["c".into()]) };
    let (disk, transport) = (Arc::<MemoryStore>::default(), Arc::new(Direct(Some(rig.coordinator.clone()))));
    let server = Server::start(Arc::new(SystemEnv), config, transport, far.clone(), disk, Arc::new(Pool::inline()));
    rig.server = Direct(Some(server));
    (rig, far, segment.file_ref(id))
}

/// Checks the sum of one id's rows, and returns the round trips and the bytes that it took.
async fn cost_of(id: i64, rig: &Rig, far: &Far, file: FileRef) -> (u128, usize) {
    let filter = Filter::In(Expr::Column(Column { name: "id".into(), kind: ColumnType::Long }), vec![Value::Long(id)]);
    let (began, right) = (Instant::now(), (0..FILE_ROWS).filter(|row| id_of(*row) == id).map(wide_value).sum());
    assert_eq!(rig.sum_where(filter, vec![piece(&file)], true).await, Some(right));
    (began.elapsed().as_millis() / ROUND_TRIP.as_millis(), far.bytes.swap(0, Relaxed))
}

#[tokio::test(start_paused = true)]
async fn an_index_leads_to_the_pages_in_four_round_trips_and_then_in_one() {
    let (rig, far, file) = far_rig().await;
    let (trips, bytes) = cost_of(20_000, &rig, &far, file).await;
    // The index is a quarter of the file.
    assert!(trips == 4 && (bytes as u64) < file.bytes / 2, "{trips} round trips for {bytes} of {} bytes", file.bytes);
    let (trips, bytes) = cost_of(30_000, &rig, &far, file).await;
    assert!(trips == 1 && bytes <= 16 * (PAGE_BYTES + 64), "{trips} round trips for {bytes} bytes");
}

#[tokio::test(start_paused = true)]
async fn a_store_that_says_slow_down_costs_only_time() {
    let (rig, far, file) = far_rig().await;
    far.refusals.store(12, Relaxed);
    cost_of(20_000, &rig, &far, file).await;
    assert_eq!(far.refusals.load(Relaxed), 0);
}

//! Scans of files that are not in memory: they read little, none of it on a scan's thread, and check it all at its first use.
#![cfg(target_os = "linux")]

use crate::{
    check,
    draw::{Draw, segment},
    for_each_seed, is_visible,
    reference::Row,
    rot::{mapped, outcome},
    row_filters::{column, restricted},
};
use arrow_array::{ArrayRef, Int64Array, RecordBatch};
use baton_scan::{Input, Limits, Partial, Pool, ScanError, run_here};
use baton_segment::{BLOCK, Compression, Rows, Segment, Split};
use baton_types::{
    ColumnType, FileId, TIME, TableSpec, Value,
    scan::{Aggregate, Filter, Function, Output, Scan},
};
use bytes::Bytes;
use memmap2::Mmap;
use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::Write,
    os::fd::AsRawFd,
    path::PathBuf,
    sync::Arc,
    thread::sleep,
    time::{Duration, Instant},
};

const PAGE_BYTES: usize = 4 << 10;

/// A segment on a disk.
struct Stored(File, Input);

impl Stored {
    fn new(input: &Input) -> Self {
        let mut file = tempfile::tempfile_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        file.write_all(input.segment.bytes()).and_then(|()| file.sync_all()).unwrap();
        Self(file, input.clone())
    }

    /// Opens it as a process does that has just started.
    fn open(&self) -> Input {
        // SAFETY: nothing writes to the file.
        let bytes = Bytes::from_owner(unsafe { Mmap::map(&self.0).unwrap() });
        let segment = Segment::open_mapped(bytes, &self.1.segment.file_ref(FileId::default())).unwrap();
        Input { segment, ..self.1.clone() }
    }

    /// Opens it after its pages have been evicted. It must not be open already.
    fn open_cold(&self) -> Input {
        // SAFETY: takes plain integers.
        assert_eq!(unsafe { libc::posix_fadvise(self.0.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) }, 0);
        self.open()
    }
}

fn bytes_in_memory(input: &Input) -> usize {
    let bytes = input.segment.bytes();
    let mut pages = vec![0u8; bytes.len().div_ceil(PAGE_BYTES)];
    // SAFETY: it writes one byte for each page of the mapping.
    assert_eq!(unsafe { libc::mincore(bytes.as_ptr() as _, bytes.len(), pages.as_mut_ptr()) }, 0);
    pages.iter().filter(|page| *page & 1 == 1).count() * PAGE_BYTES
}

/// A pool, with the threads on which it runs scans.
struct Watched(Pool, Vec<PathBuf>);

impl Watched {
    fn new() -> Self {
        let threads = || BTreeSet::from_iter(fs::read_dir("/proc/self/task").unwrap().map(|it| it.unwrap().path()));
        let (before, pool) = (threads(), Pool::new(2, 1 << 30));
        Self(pool, threads().difference(&before).cloned().chain(["/proc/thread-self".into()]).collect())
    }

    /// How often the caller's thread and those for ordinary scans have waited for a disk.
    fn faults(&self) -> u64 {
        let of_thread = |thread: &PathBuf| {
            let stat = fs::read_to_string(thread.join("stat")).ok()?;
            let counts =
                thread.ends_with("thread-self") || stat.contains("scan-cheap") || stat.contains("scan-expensive");
            stat.rsplit_once(')')?.1.split_whitespace().nth(9)?.parse::<u64>().ok().filter(|_| counts)
        };
        self.1.iter().filter_map(of_thread).sum()
    }

    /// Runs a scan, which must not make one of those threads wait.
    fn run(&self, scan: &Scan, inputs: &[Input]) -> Result<Partial, ScanError> {
        let (runtime, before) = (tokio::runtime::Builder::new_current_thread().build().unwrap(), self.faults());
        let scanned = runtime.block_on(self.0.run(Arc::new(scan.clone()), inputs.to_vec(), Limits::default()));
        assert!(self.faults() <= before, "a thread waited for the disk: {scan:?}");
        scanned.map(|(partial, _)| partial)
    }
}

/// A file whose columns are long enough to have pages.
fn paged_file(draw: &mut Draw) -> (Input, Vec<Row>) {
    let spec = draw.table();
    let rows: Vec<_> = draw.file(&spec, 9_000).1.into_iter().cycle().take(70 * BLOCK).collect();
    (segment(&spec, &rows, Compression::Full, &Split::default()), rows)
}

#[test]
fn cold_files_give_the_right_rows_and_no_scan_thread_waits_for_them() {
    for_each_seed(|seed| {
        if seed % 100 >= 16 {
            return;
        }
        let (mut draw, pool) = (Draw::new(seed), Watched::new());
        let (whole, rows) = paged_file(&mut draw);
        for round in 0..6 {
            let (part, scan) = (draw.part_of(&whole), draw.scan(&[]));
            let visible: Vec<_> = rows.iter().filter(|row| is_visible(&part, row)).collect();
            let asked = if round % 3 == 0 { restricted(&Filter::TRUE, scan.clone()) } else { scan.clone() };
            // This also brings the program's own pages into memory.
            _ = run_here(&asked, std::slice::from_ref(&part), Limits::default());
            let cold = Stored::new(&part).open_cold();
            check(seed, &scan, &visible, pool.run(&asked, &[cold]).map_err(Into::into));
        }
    });
}

#[test]
fn rot_from_before_the_first_use_misleads_no_scan() {
    for_each_seed(|seed| {
        if seed % 100 >= 16 {
            return;
        }
        let mut draw = Draw::new(seed);
        let whole = paged_file(&mut draw).0;
        for _ in 0..6 {
            let (part, scan) = (draw.part_of(&whole), draw.scan(&[]));
            let right = outcome(&scan, &mapped(&part).0).unwrap();
            for _ in 0..12 {
                let (input, mut bytes) = mapped(&part);
                let (start, bit) = (draw.below(bytes.len()), 1 << draw.below(8));
                bytes[start..].iter_mut().take(draw.pick(&[1, 3_000, 60_000])).for_each(|byte| *byte ^= bit);
                assert!(outcome(&scan, &input).is_none_or(|it| it == right), "seed {seed}, byte {start}: {scan:?}");
            }
        }
    });
}

const ROWS: i64 = 2 << 20;
/// A value of `wide` takes five bytes.
const WIDE_BLOCK_BYTES: usize = 5 * BLOCK;

/// It is sorted by `shop`, of which each has 16 blocks. The 32 rows in which `flag` is 1 are far apart.
fn shops() -> Input {
    let spec = r#"{"name": "t", "sort_by": ["shop"], "columns": [{"name": "__time", "type": "timestamp"},
        {"name": "shop", "type": "long"}, {"name": "flag", "type": "long"}, {"name": "wide", "type": "long"}]}"#;
    let longs = |of: fn(i64) -> i64| Arc::new(Int64Array::from_iter_values((0..ROWS).map(of))) as ArrayRef;
    let columns = [
        (TIME, longs(|_| 0)),
        ("shop", longs(|row| row / (16 * BLOCK as i64))),
        ("flag", longs(|row| if row % (ROWS / 32) == 7 { 1 } else { row % 2 * 2 })),
        ("wide", longs(|row| row.wrapping_mul(row).wrapping_mul(0x1e37_79b9_7f4a_7c15) >> 24)),
    ];
    let mut rows = Rows::new(&TableSpec::from_json(spec).unwrap());
    rows.push_batch(&RecordBatch::try_from_iter(columns).unwrap()).unwrap();
    Input::whole(rows.write(&Split { time_buckets: false, ..Split::default() }).unwrap().remove(0), 0)
}

fn sum_of_wide(filter: Filter) -> Scan {
    let sum = Aggregate { function: Function::Sum(column("wide", ColumnType::Long)), filter: Filter::TRUE };
    Scan::new(filter, Output::Groups { keys: Vec::new(), aggregates: vec![sum] })
}

fn answer(scan: &Scan, partial: Result<Partial, ScanError>) -> RecordBatch {
    partial.unwrap().finish(scan).unwrap()
}

#[test]
fn a_first_use_reads_little_more_than_its_pages_and_a_restart_reads_nothing() {
    let (file, pool) = (shops(), Watched::new());
    let section = &file.segment.sections()[0];
    let heads = ["shop", "wide"].map(|name| section.head_bytes(name).len()).iter().sum::<usize>();
    let is = |name, value| Filter::In(column(name, ColumnType::Long), vec![Value::Long(value)]);
    let flags = section.column_bytes("flag").unwrap().0 as usize;
    // Bounds prune the first. The second has to test every block, and needs a page of `wide` for each of its rows.
    for (filter, needed) in
        [(is("shop", 77), 16 * WIDE_BLOCK_BYTES), (is("flag", 1), flags + 32 * 8 * WIDE_BLOCK_BYTES)]
    {
        let (scan, stored) = (sum_of_wide(filter), Stored::new(&file));
        let right = answer(&scan, run_here(&scan, std::slice::from_ref(&file), Limits::default()).map(|it| it.0));
        let cold = [stored.open_cold()];
        assert_eq!(answer(&scan, pool.run(&scan, &cold)), right);
        let read = bytes_in_memory(&cold[0]);
        assert!((needed..2 * (needed + heads)).contains(&read), "{read} bytes for {needed}");

        let again = [stored.open()];
        assert_eq!(answer(&scan, pool.run(&scan, &again)), right);
        assert_eq!(bytes_in_memory(&again[0]), read);
    }
}

#[test]
fn a_large_scan_reads_only_a_little_ahead_of_its_lanes() {
    let (file, pool, scan) = (shops(), Watched::new(), sum_of_wide(Filter::TRUE));
    let stored: Vec<_> = (0..16).map(|_| Stored::new(&file)).collect();
    let cold: Vec<_> = stored.iter().map(Stored::open_cold).collect();
    let in_memory = || cold.iter().map(bytes_in_memory).sum::<usize>();

    // It is polled once, so its readers start and its lanes never do.
    let mut begun = Box::pin(pool.0.run(Arc::new(scan.clone()), cold.clone(), Limits::default()));
    assert!(futures::FutureExt::now_or_never(&mut begun).is_none());
    let deadline = Instant::now() + Duration::from_secs(120);
    while in_memory() < 32 << 20 {
        assert!(Instant::now() < deadline, "it has read only {} bytes", in_memory());
        sleep(Duration::from_millis(10));
    }
    sleep(Duration::from_millis(300));
    assert!(in_memory() < 64 << 20, "{} bytes", in_memory());
    drop(begun);

    let right = answer(&scan, run_here(&scan, &vec![file; 16], Limits::default()).map(|it| it.0));
    assert_eq!(answer(&scan, pool.run(&scan, &cold)), right);
}

//! Swaps a paused worker's heap out to disk, so that another job can use the memory. See journal/bugs/broker_dashboard_waits_for_large_job.md.
//!
//! A job can be at any instruction, so this is a signal handler on the job's own thread, which is the only one that uses the
//! heap once those that it has started have ended. The handler does not return before the heap is back, and the process exits
//! if that is not exactly as it was. It may neither allocate nor read the heap, except to copy it.

use libc::{c_int, c_void};
use std::{
    ffi::{CStr, CString},
    fs::File,
    io::{self, Read},
    mem::zeroed,
    ops::Range,
    os::{
        fd::{AsRawFd, FromRawFd},
        unix::{
            ffi::OsStrExt,
            fs::{FileExt, MetadataExt},
        },
    },
    path::Path,
    ptr::null_mut,
    sync::OnceLock,
    time::Duration,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Smaller mappings stay. They hold little, and some are the C library's own.
const MIN_MAPPING_BYTES: usize = 4 << 20;
/// So many pages are written and freed at a time.
const PAGES_AT_ONCE: usize = 512;
/// In the file, each run of pages follows its address and its length.
const HEADER_BYTES: usize = 16;

/// A thread that a job has started, to read what it has spilled, ends once it has been idle for this long.
pub const HELPER_IDLE_TIME: Duration = Duration::from_millis(20);
/// The handler waits for so many times as long, and then leaves the heap where it is.
const HELPER_WAITS: usize = 25;

/// The folder for the file, the size of a page, and the [`thread_count`] without any threads of a job's.
static SETUP: OnceLock<(CString, usize, Option<u64>)> = OnceLock::new();

thread_local! {
    /// On any other thread, the handler would free the heap while the job runs.
    static IS_JOBS_THREAD: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// A number that grows by one with each thread of this process.
fn thread_count() -> Option<u64> {
    Some(open(c"/proc/self/task", libc::O_RDONLY).ok()?.metadata().ok()?.nlink())
}

/// Whether the threads that the job has started are gone, or go soon. Any of them would read zeros from a freed page.
fn helpers_have_ended(count_without: Option<u64>) -> bool {
    let wait_if_running = |_| {
        let are_running = count_without.is_none() || thread_count() != count_without;
        std::thread::sleep(HELPER_IDLE_TIME * u32::from(are_running));
        are_running
    };
    !(0..HELPER_WAITS).all(wait_if_running)
}

/// The signals to swap out, and to swap in. Real-time signals are queued, so each of the first meets its second.
pub fn signals() -> [c_int; 2] {
    [libc::SIGRTMIN(), libc::SIGRTMIN() + 1]
}

/// Whether this worker's heap is not all back yet. Its only other file without a name can be its standard error.
pub fn is_under_way(pid: u32) -> bool {
    let mut open = std::fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    open.any(|it| it.file_name() != "2" && it.path().metadata().is_ok_and(|file| file.is_file() && file.nlink() == 0))
}

fn set_of(signals: &[c_int]) -> libc::sigset_t {
    // SAFETY: the set is plain data, and outlives the calls.
    unsafe {
        let mut set = zeroed();
        libc::sigemptyset(&mut set);
        signals.iter().for_each(|signal| _ = libc::sigaddset(&mut set, *signal));
        set
    }
}

/// Keeps both signals from this thread, and from those that it starts.
pub fn block_signals() {
    // SAFETY: the set outlives the call.
    unsafe { libc::pthread_sigmask(libc::SIG_BLOCK, &set_of(&signals()), null_mut()) };
}

/// From now on, this thread swaps the heap to a nameless file in `folder` when it is told to.
pub fn enable(folder: &Path) {
    IS_JOBS_THREAD.set(true);
    // SAFETY: the action and the set are plain data, and outlive the calls. The signal is unblocked only once `SETUP` is set.
    unsafe {
        let page_bytes = libc::sysconf(libc::_SC_PAGESIZE) as usize;
        SETUP.get_or_init(|| {
            (CString::new(folder.as_os_str().as_bytes()).unwrap_or_default(), page_bytes, thread_count())
        });
        let sa_sigaction = swap_out_and_in as extern "C" fn(c_int) as usize;
        let action = libc::sigaction { sa_sigaction, sa_flags: libc::SA_RESTART, ..zeroed() };
        libc::sigaction(signals()[0], &action, null_mut());
        libc::pthread_sigmask(libc::SIG_UNBLOCK, &set_of(&signals()[..1]), null_mut());
    }
}

extern "C" fn swap_out_and_in(_: c_int) {
    let ([_, back_in], Some((folder, page_bytes, threads))) = (signals(), SETUP.get()) else { return };
    // SAFETY: these calls take plain data, and `errno` is this thread's own.
    unsafe {
        let errno = *libc::__errno_location();
        let file = open(folder, libc::O_TMPFILE | libc::O_RDWR);
        let mut swapped = file
            .ok()
            .filter(|_| IS_JOBS_THREAD.get() && helpers_have_ended(*threads))
            .map(|file| Swapped { file, bytes: 0, checksum: 0 });
        // What a full disk does not take stays in memory, which the broker sees.
        _ = swapped.as_mut().map(|swapped| swapped.take_heap(*page_bytes));
        while libc::sigwaitinfo(&set_of(&[back_in]), null_mut()) != back_in {}
        if swapped.is_some_and(|swapped| swapped.restore().is_err()) {
            libc::_exit(1);
        }
        *libc::__errno_location() = errno;
    }
}

fn open(path: &CStr, flags: c_int) -> io::Result<File> {
    // SAFETY: the path ends with a zero.
    match unsafe { libc::open(path.as_ptr(), flags, 0o600) } {
        ..0 => Err(io::Error::last_os_error()),
        // SAFETY: nothing else owns the descriptor.
        descriptor => Ok(unsafe { File::from_raw_fd(descriptor) }),
    }
}

/// The addresses in a line of `/proc/self/maps`, if it describes private memory that belongs to no file.
fn anonymous_mapping(line: &[u8]) -> Option<Range<usize>> {
    let mut fields = str::from_utf8(line.strip_suffix(b"\n")?).ok()?.split_ascii_whitespace();
    let ((start, end), access) = (fields.next()?.split_once('-')?, fields.next()?);
    let is_anonymous = fields.nth(3).is_none_or(|name| name.starts_with("[anon:"));
    let addresses = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
    (access == "rw-p" && is_anonymous).then_some(addresses)
}

/// The pages that are on disk.
struct Swapped {
    file: File,
    bytes: usize,
    /// Of all runs' addresses and contents.
    checksum: u64,
}

impl Swapped {
    fn take_heap(&mut self, page_bytes: usize) -> io::Result<()> {
        let (mut file, mut maps, mut length) = (open(c"/proc/self/maps", libc::O_RDONLY)?, [0; 64 << 10], 0);
        while let read @ 1.. = file.read(&mut maps[length..])? {
            length += read;
        }
        // The handler itself needs its stack, which has the thread's own variables too, and the program's variables.
        let needed = [maps.as_ptr() as usize, &raw const SETUP as usize];
        let is_heap = |it: &Range<usize>| it.len() >= MIN_MAPPING_BYTES && !needed.iter().any(|at| it.contains(at));
        let lines = maps[..length].split_inclusive(|byte| *byte == b'\n');
        for mapping in lines.filter_map(anonymous_mapping).filter(is_heap) {
            for mut start in mapping.clone().step_by(PAGES_AT_ONCE * page_bytes) {
                let resident = &mut [0; PAGES_AT_ONCE][..PAGES_AT_ONCE.min((mapping.end - start) / page_bytes)];
                // SAFETY: there is a byte for each page. If the call fails, no page counts as resident.
                unsafe { libc::mincore(start as *mut c_void, resident.len() * page_bytes, resident.as_mut_ptr()) };
                for alike in resident.chunk_by(|a, b| a & 1 == b & 1) {
                    let run = Run { start, bytes: alike.len() * page_bytes };
                    if alike[0] & 1 == 1 {
                        self.take(run)?;
                    }
                    start += run.bytes;
                }
            }
        }
        Ok(())
    }

    fn take(&mut self, run: Run) -> io::Result<()> {
        let header = [run.start, run.bytes].map(|it| (it as u64).to_ne_bytes());
        self.file.write_all_at(header.as_flattened(), self.bytes as u64)?;
        self.file.write_all_at(run.contents(), (self.bytes + HEADER_BYTES) as u64)?;
        (self.bytes, self.checksum) = (self.bytes + HEADER_BYTES + run.bytes, run.checksum(self.checksum));
        run.free();
        Ok(())
    }

    /// Reads all pages back.
    fn restore(self) -> io::Result<()> {
        let (mut position, mut checksum) = (0, 0);
        while position < self.bytes {
            let mut header = [[0; HEADER_BYTES / 2]; 2];
            self.file.read_exact_at(header.as_flattened_mut(), position as u64)?;
            let [start, bytes] = header.map(|it| u64::from_ne_bytes(it) as usize);
            let (run, from) = (Run { start, bytes }, (position + HEADER_BYTES) as libc::off_t);
            // SAFETY: these pages were taken from there. If the file says otherwise, the checksum ends the process.
            let read = unsafe { libc::pread(self.file.as_raw_fd(), run.start as *mut c_void, run.bytes, from) };
            if read != run.bytes as isize {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            (position, checksum) = (position + HEADER_BYTES + bytes, run.checksum(checksum));
        }
        if checksum == self.checksum { Ok(()) } else { Err(io::ErrorKind::InvalidData.into()) }
    }
}

/// Invariant: whole pages of the heap, which nothing else uses until the handler returns.
#[derive(Clone, Copy)]
struct Run {
    start: usize,
    bytes: usize,
}

impl Run {
    fn contents(&self) -> &[u8] {
        // SAFETY: by the invariant.
        unsafe { std::slice::from_raw_parts(self.start as *const u8, self.bytes) }
    }

    fn checksum(self, of_earlier_runs: u64) -> u64 {
        xxh3_64_with_seed(self.contents(), of_earlier_runs ^ self.start as u64)
    }

    fn free(self) {
        // SAFETY: by the invariant, and the file has their contents.
        unsafe { libc::madvise(self.start as *mut c_void, self.bytes, libc::MADV_DONTNEED) };
    }
}

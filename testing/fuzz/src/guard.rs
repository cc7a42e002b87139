//! Notices what no input may cause. A panic on any thread is reported; a hang or too much memory aborts the process.

use parking_lot::Mutex;
use std::{
    alloc::{GlobalAlloc, Layout, System},
    panic::{self, AssertUnwindSafe},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

const MOST_BYTES: usize = 1 << 30;
/// Long, so that a busy machine does not look like a hang.
const TIMEOUT: Duration = Duration::from_secs(60);

static LIVE: AtomicUsize = AtomicUsize::new(0);
static PEAK: AtomicUsize = AtomicUsize::new(0);
static RUNS: AtomicUsize = AtomicUsize::new(0);
static PANIC: Mutex<Option<Panic>> = Mutex::new(None);

#[global_allocator]
static ALLOCATOR: Capped = Capped;

struct Capped;

// SAFETY: it passes each call on to the system's allocator, or fails it.
unsafe impl GlobalAlloc for Capped {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let live = LIVE.fetch_add(layout.size(), Relaxed).saturating_add(layout.size());
        if live > MOST_BYTES {
            LIVE.fetch_sub(layout.size(), Relaxed);
            return std::ptr::null_mut();
        }
        PEAK.fetch_max(live, Relaxed);
        // SAFETY: the caller's promises are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        LIVE.fetch_sub(layout.size(), Relaxed);
        // SAFETY: it came from `System`, with this layout.
        unsafe { System.dealloc(pointer, layout) }
    }
}

pub fn peak_bytes() -> usize {
    PEAK.load(Relaxed)
}

#[derive(Debug)]
pub struct Panic {
    pub place: String,
    pub message: String,
}

pub struct Guard(());

impl Guard {
    pub fn start() -> Self {
        panic::set_hook(Box::new(|info| {
            let place = info.location().map(ToString::to_string).unwrap_or_default();
            PANIC.lock().get_or_insert(Panic { place, message: info.payload_as_str().unwrap_or_default().into() });
        }));
        std::thread::spawn(|| {
            loop {
                let before = RUNS.load(Relaxed);
                std::thread::sleep(TIMEOUT);
                if RUNS.load(Relaxed) == before {
                    eprintln!("an input has run for over {TIMEOUT:?}");
                    std::process::abort();
                }
            }
        });
        Self(())
    }

    /// A panic counts even if the code under test catches it.
    pub fn run<T>(&self, work: impl FnOnce() -> T) -> Result<T, Panic> {
        let outcome = panic::catch_unwind(AssertUnwindSafe(work));
        RUNS.fetch_add(1, Relaxed);
        PANIC.lock().take().map_or_else(|| Ok(outcome.expect("the hook sees every panic")), Err)
    }
}

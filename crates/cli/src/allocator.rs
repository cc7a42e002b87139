//! The global allocator. Each large block is a memory mapping of its own, and all other blocks come from mimalloc.
//!
//! A table that doubles its way to 512 MiB leaves as much again behind in mimalloc, in pieces too small for the next
//! step. A mapping grows without a copy, and any freed one can be resized for the next use. See journal/top-n.md.
//!
//! A SQL worker process also counts its bytes here, and exits rather than pass its limit.

use mimalloc::MiMalloc;
use std::{
    alloc::{GlobalAlloc, Layout},
    ptr::null_mut,
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicIsize, AtomicUsize, Ordering::Relaxed},
    },
};

const PAGE: usize = 4 << 10;
const HUGE_PAGE: usize = 2 << 20;
const LARGE: usize = 2 * HUGE_PAGE;
/// Freed mappings are kept for reuse up to this total, since fresh pages must be faulted in and cleared.
const SPARE_BYTES: usize = 512 << 20;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator(Mutex::new([Mapping::NONE; SPARE_BYTES / LARGE]));

static SPARE_LIMIT: AtomicUsize = AtomicUsize::new(SPARE_BYTES);
/// 0 means that there is no limit, and that nothing is counted.
static LIMIT: AtomicIsize = AtomicIsize::new(0);
/// The bytes allocated since there has been a limit, less those freed.
static LIVE: AtomicIsize = AtomicIsize::new(0);

/// Keeps no more than this in freed mappings.
pub fn limit_spares(bytes: usize) {
    SPARE_LIMIT.store(bytes.min(SPARE_BYTES), Relaxed);
    // Kafka's client allocates from glibc, which by itself comes to keep up to 64 MiB of freed blocks for each thread.
    #[cfg(target_env = "gnu")]
    // SAFETY: these only set thresholds.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, LARGE as libc::c_int);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 * LARGE as libc::c_int);
    }
}

/// From now on, the process exits rather than hold more than this.
pub fn exit_beyond(bytes: usize) {
    LIMIT.store(bytes as isize, Relaxed);
}

/// Called before memory is taken, so that one huge block is caught as surely as many small ones.
#[inline]
fn count(change: isize) {
    let limit = LIMIT.load(Relaxed);
    if limit > 0 {
        count_against(limit, change);
    }
}

/// Out of line, so that it costs a node's own allocations only one branch.
#[cold]
#[inline(never)]
fn count_against(limit: isize, change: isize) {
    if LIVE.fetch_add(change, Relaxed).saturating_add(change) > limit && change > 0 {
        // SAFETY: ends the process without running anything, as an allocator must: it may neither unwind nor allocate.
        unsafe { libc::_exit(baton_sql::process::OUT_OF_MEMORY) }
    }
}

struct Allocator(Mutex<Spares>);

type Spares = [Mapping; SPARE_BYTES / LARGE];

/// Invariant: a private anonymous mapping that nothing else owns, unless it has no bytes.
#[derive(Clone, Copy)]
struct Mapping {
    start: *mut u8,
    bytes: usize,
}

// SAFETY: it is only memory.
unsafe impl Send for Mapping {}

fn is_large(layout: Layout) -> bool {
    layout.size() >= LARGE && layout.align() <= PAGE
}

fn whole_pages(bytes: usize) -> usize {
    bytes.next_multiple_of(HUGE_PAGE)
}

fn or_null(mapped: *mut libc::c_void) -> *mut u8 {
    if mapped == libc::MAP_FAILED { null_mut() } else { mapped.cast() }
}

impl Mapping {
    const NONE: Self = Self { start: null_mut(), bytes: 0 };

    /// Maps `bytes` of zeroed memory. Returns null on failure.
    fn fresh(bytes: usize) -> *mut u8 {
        let (access, kind) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        // SAFETY: the kernel picks the address, and the advice changes no content.
        unsafe {
            let start = libc::mmap(null_mut(), bytes, access, kind, -1, 0);
            libc::madvise(start, bytes, libc::MADV_HUGEPAGE);
            or_null(start)
        }
    }

    /// Resizes the mapping, which may move it. On failure this returns null, and the mapping is unchanged.
    fn resize(self, bytes: usize) -> *mut u8 {
        if bytes == self.bytes {
            return self.start;
        }
        // SAFETY: by the invariant.
        or_null(unsafe { libc::mremap(self.start.cast(), self.bytes, bytes, libc::MREMAP_MAYMOVE) })
    }

    fn release(self) {
        // SAFETY: by the invariant.
        unsafe { libc::munmap(self.start.cast(), self.bytes) };
    }
}

impl Allocator {
    /// The standard library's lock allocates nothing.
    fn spares(&self) -> MutexGuard<'_, Spares> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns a mapping of at least `bytes`, reusing a freed one if possible, and the number of its leading bytes that
    /// may not be zero.
    fn map(&self, bytes: usize) -> (*mut u8, usize) {
        let (bytes, mut spares) = (whole_pages(bytes), self.spares());
        let nearest = spares.iter_mut().filter(|it| it.bytes > 0).min_by_key(|it| it.bytes.abs_diff(bytes));
        let spare = nearest.map(|it| std::mem::replace(it, Mapping::NONE));
        drop(spares);
        let Some(spare) = spare else { return (Mapping::fresh(bytes), 0) };
        let start = spare.resize(bytes);
        if start.is_null() {
            spare.release();
            return (start, 0);
        }
        (start, spare.bytes.min(bytes))
    }

    fn unmap(&self, freed: Mapping) {
        let mut spares = self.spares();
        let fits = spares.iter().map(|it| it.bytes).sum::<usize>() + freed.bytes <= SPARE_LIMIT.load(Relaxed);
        if let Some(place) = spares.iter_mut().find(|it| fits && it.bytes == 0) {
            return *place = freed;
        }
        drop(spares);
        freed.release();
    }
}

// SAFETY: a block's layout says who has it, and a large one is a mapping of `whole_pages` of its size.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: the caller's promises are passed on, here and below.
        if is_large(layout) { self.map(layout.size()).0 } else { unsafe { MiMalloc.alloc(layout) } }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        if !is_large(layout) {
            // SAFETY: as above.
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        }
        let (start, used) = self.map(layout.size());
        // SAFETY: those bytes are within the mapping, and there are none if it is null.
        unsafe { start.write_bytes(0, used) };
        start
    }

    #[inline]
    unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        match is_large(layout) {
            true => self.unmap(Mapping { start, bytes: whole_pages(layout.size()) }),
            // SAFETY: as above.
            false => unsafe { MiMalloc.dealloc(start, layout) },
        }
    }

    #[inline]
    unsafe fn realloc(&self, start: *mut u8, old: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: as above; the copy stays within both blocks.
        unsafe {
            let new = Layout::from_size_align_unchecked(bytes, old.align());
            if is_large(old) == is_large(new) {
                count(bytes as isize - old.size() as isize);
            }
            match (is_large(old), is_large(new)) {
                (false, false) => MiMalloc.realloc(start, old, bytes),
                (true, true) => Mapping { start, bytes: whole_pages(old.size()) }.resize(whole_pages(bytes)),
                _ => {
                    let moved = self.alloc(new);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(start, old.size().min(bytes));
                        self.dealloc(start, old);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_keep_their_contents_across_sizes_and_used_ones_are_cleared() {
        let mut grown = Vec::new();
        (0..LARGE).for_each(|it| grown.push(it));
        for len in [LARGE, LARGE / 3, 100] {
            grown.truncate(len);
            grown.shrink_to_fit();
            assert!(grown.iter().copied().eq(0..len));
            drop(std::hint::black_box(vec![7u8; LARGE + len]));
            assert!(std::hint::black_box(vec![0u8; 2 * LARGE]).iter().all(|byte| *byte == 0));
        }
    }
}

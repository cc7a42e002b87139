//! Finds out which bytes of a mapped file are not in memory, and has the kernel read exactly those. See journal/paged-reads.md.
//!
//! A page fault reads one place at a time, with much around it. [`Missing::read`] names many places at once, so the disk
//! works at its full depth. Nothing here affects what a reader gets: a page that is not fetched ahead is read by a fault.

use bytes::Bytes;
use std::{
    collections::VecDeque,
    ops::Range,
    sync::{
        LazyLock, Mutex,
        atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

/// The most that is asked for at once. The kernel silently shortens a request beyond the disk's read-ahead, of which this is
/// the usual size.
const REQUEST_BYTES: usize = 128 << 10;
/// A cloud disk can transfer about this much in the time of one request. So a request counts as at least this large, and a
/// shorter gap between two may be read too.
const SEEK_BYTES: usize = 64 << 10;
/// So many separate reads take a cloud disk a tenth of a second. Beyond that, saving requests matters more than saving bytes.
const MANY_RUNS: usize = 256;
/// The kernel is asked about at most this much of a file at once.
const PROBE_BYTES: usize = 2 << 20;
/// Places that are this close are asked about together, which costs less than another system call.
const PROBE_GAP_BYTES: usize = 128 << 10;
/// How often a [`Generation`] can end, and how long it lasts at most.
const GENERATION_LENGTHS: Range<Duration> = Duration::from_millis(250)..Duration::from_secs(60);
/// A generation ends once the process has read so much from disks, which shows that its pages are being evicted.
const GENERATION_BYTES: u64 = 1 << 20;

// SAFETY: takes a plain integer.
static PAGE_BYTES: LazyLock<usize> = LazyLock::new(|| unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize);

/// Who waits for a read. A disk serves requests in order of arrival, so each kind may have only so much in its queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    Dashboard,
    Query,
    Job,
}

impl Urgency {
    /// The bytes that all such readers have asked for and not yet got, and how many they may be. For queries that is 16 ms of
    /// a disk of 250 MB/s, and 1 ms of a fast one.
    fn in_flight(self) -> (&'static AtomicUsize, usize) {
        static IN_FLIGHT: [AtomicUsize; 3] = [const { AtomicUsize::new(0) }; 3];
        (&IN_FLIGHT[self as usize], if self == Self::Job { 1 << 20 } else { 4 << 20 })
    }
}

/// A stretch of time in which bytes that were found in memory are taken to stay there, since the kernel does not say when
/// it evicts a page. It is never 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Generation(pub(crate) u32);

impl Generation {
    pub fn now() -> Self {
        struct Clock {
            began: Instant,
            looked: Instant,
            bytes_before: u64,
        }
        static NUMBER: AtomicU32 = AtomicU32::new(1);
        static CLOCK: LazyLock<Mutex<Clock>> =
            LazyLock::new(|| Clock { began: Instant::now(), looked: Instant::now(), bytes_before: 0 }.into());
        if let Ok(mut clock) = CLOCK.try_lock()
            && let now = Instant::now()
            && now - clock.looked >= GENERATION_LENGTHS.start
        {
            let bytes = bytes_read_by(libc::RUSAGE_SELF);
            clock.looked = now;
            if bytes >= clock.bytes_before + GENERATION_BYTES || now - clock.began >= GENERATION_LENGTHS.end {
                (clock.began, clock.bytes_before) = (now, bytes);
                NUMBER.fetch_add(1, Relaxed);
            }
        }
        Self(NUMBER.load(Relaxed))
    }
}

/// What the calling thread has had read from disks so far, by faults too. Only Linux counts it.
pub fn bytes_read_by_this_thread() -> u64 {
    #[cfg(target_os = "linux")]
    return bytes_read_by(libc::RUSAGE_THREAD);
    #[cfg(not(target_os = "linux"))]
    0
}

fn bytes_read_by(who: libc::c_int) -> u64 {
    const SECTOR_BYTES: u64 = 512;
    // SAFETY: all zeros is a valid value, and it outlives the call.
    let usage = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(who, &mut usage);
        usage
    };
    usage.ru_inblock as u64 * SECTOR_BYTES
}

/// The numbers of the pages of memory that hold these bytes.
fn pages_of(bytes: &[u8]) -> Range<usize> {
    let start = bytes.as_ptr().addr();
    if bytes.is_empty() { 0..0 } else { start / *PAGE_BYTES..(start + bytes.len()).div_ceil(*PAGE_BYTES) }
}

/// A byte for each of some pages, whose lowest bit says that it is in memory. If the kernel cannot tell, all are.
fn probe(pages: Range<usize>) -> Vec<u8> {
    let mut states = vec![1u8; pages.len()];
    // SAFETY: it writes one byte for each page, and touches none of the pages.
    unsafe { libc::mincore((pages.start * *PAGE_BYTES) as _, pages.len() * *PAGE_BYTES, states.as_mut_ptr().cast()) };
    states
}

fn advise(pages: &Range<usize>, advice: libc::c_int) {
    // SAFETY: the advice that is given here changes no bytes, whatever the pages are.
    unsafe { libc::madvise((pages.start * *PAGE_BYTES) as _, pages.len() * *PAGE_BYTES, advice) };
}

/// Cuts a range of pages into pieces of at most so many bytes.
fn pieces(pages: Range<usize>, bytes: usize) -> impl Iterator<Item = Range<usize>> {
    let step = bytes.div_ceil(*PAGE_BYTES);
    pages.clone().step_by(step).map(move |start| start..pages.end.min(start + step))
}

/// Whether reading these bytes would wait for no disk.
pub(crate) fn is_in_memory(bytes: &[u8]) -> bool {
    pieces(pages_of(bytes), PROBE_BYTES).all(|pages| probe(pages).iter().fold(1, |all, state| all & state) == 1)
}

/// Some pages of a file that were not in memory.
pub struct Missing {
    file: Bytes,
    /// Their numbers as pages of memory, ascending.
    runs: Vec<Range<usize>>,
    /// Likewise for the pages that were asked for along with them, and were in memory.
    present: Vec<Range<usize>>,
}

impl Missing {
    /// The missing pages among those that hold some `parts` of a file.
    pub fn among<'a>(file: &Bytes, parts: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let (all, mut wanted) = (pages_of(file), Vec::<Range<usize>>::new());
        for part in parts.into_iter().map(pages_of).filter(|part| !part.is_empty()) {
            assert!(all.start <= part.start && part.end <= all.end, "a part lies outside its file");
            match wanted.last_mut() {
                Some(last) if (last.start..=last.end).contains(&part.start) => last.end = last.end.max(part.end),
                _ => wanted.push(part),
            }
        }
        wanted.sort_unstable_by_key(|pages| pages.start);
        let (mut runs, mut present) = (Vec::<Range<usize>>::new(), Vec::new());
        for near in wanted.chunk_by(|a, b| b.start <= a.end + PROBE_GAP_BYTES / *PAGE_BYTES) {
            let (first, end) = (near[0].start, near.iter().fold(0, |end, pages| pages.end.max(end)));
            let states = probe(first..end);
            for page in near.iter().cloned().flatten() {
                let runs = if states[page - first] & 1 == 0 { &mut runs } else { &mut present };
                match runs.last_mut() {
                    Some(last) if page <= last.end => last.end = last.end.max(page + 1),
                    _ => runs.push(page..page + 1),
                }
            }
        }
        Self { file: file.clone(), runs, present }
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// The runs, joined across short gaps for as long as that adds no more than half to them, or always if they are many.
    fn joined(&self) -> Vec<Range<usize>> {
        let (mut joined, mut spare_half_pages) = (Vec::<Range<usize>>::new(), 0);
        if self.runs.len() > MANY_RUNS {
            spare_half_pages = 2 * pages_of(&self.file).len();
        }
        for run in &self.runs {
            spare_half_pages += run.len();
            match joined.last_mut() {
                Some(last) if run.start - last.end <= (spare_half_pages / 2).min(SEEK_BYTES / *PAGE_BYTES) => {
                    spare_half_pages -= 2 * (run.start - last.end);
                    last.end = run.end;
                }
                _ => joined.push(run.clone()),
            }
        }
        joined
    }

    /// Has the pages read, and waits for them. It ends early once they are no longer `wanted`.
    pub fn read(&self, urgency: Urgency, is_wanted: &dyn Fn() -> bool) {
        let (in_flight, most) = urgency.in_flight();
        let weight = |pages: &Range<usize>| (pages.len() * *PAGE_BYTES).max(SEEK_BYTES);
        let await_request = |pages: Range<usize>| {
            self.touch(pages.clone());
            in_flight.fetch_sub(weight(&pages), Relaxed);
        };
        // Otherwise the pages that are read could evict those that were there, if an earlier reader has released them.
        self.present.iter().for_each(|pages| self.touch(pages.clone()));
        let mut asked = VecDeque::new();
        for request in self.joined().into_iter().flat_map(|run| pieces(run, REQUEST_BYTES)).take_while(|_| is_wanted())
        {
            // Each reader may have one request, however many the others have.
            while let Some(oldest) = asked.pop_front_if(|_| in_flight.load(Relaxed) >= most) {
                await_request(oldest);
            }
            in_flight.fetch_add(weight(&request), Relaxed);
            advise(&request, libc::MADV_WILLNEED);
            asked.push_back(request);
        }
        asked.into_iter().for_each(await_request);
    }

    /// Reads a byte of each page, which waits for that page, maps it, and marks it as used.
    fn touch(&self, pages: Range<usize>) {
        for page in pages {
            let byte = &self.file[(page * *PAGE_BYTES).saturating_sub(self.file.as_ptr().addr())];
            // SAFETY: it comes from a reference.
            unsafe { std::ptr::read_volatile(byte) };
        }
    }

    /// Says that the pages have been used, and should be evicted before others that were in memory without this reader.
    pub fn release(&self) {
        #[cfg(target_os = "linux")]
        self.joined().iter().for_each(|run| advise(run, libc::MADV_COLD));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_gaps_are_read_too_but_add_at_most_half_unless_there_are_many() {
        let file = Bytes::from(vec![0; 8 * MANY_RUNS * *PAGE_BYTES]);
        let joined =
            |runs: &[Range<usize>]| Missing { file: file.clone(), runs: runs.into(), present: Vec::new() }.joined();
        assert_eq!(joined(&[0..4, 5..8, 500..501]), [0..8, 500..501]);
        let every_fourth = |count| Vec::from_iter((0..count).map(|nth| 4 * nth..4 * nth + 1));
        let read = joined(&every_fourth(240));
        assert!(read.len() <= 200 && read.iter().map(Range::len).sum::<usize>() <= 360);
        assert_eq!(joined(&every_fourth(MANY_RUNS + 1)).len(), 1);
    }
}

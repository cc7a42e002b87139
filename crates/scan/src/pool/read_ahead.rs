//! Has a scan's inputs [fetched](super::fetch) in order, on reader threads, a bounded number of bytes ahead of its lanes.
//!
//! A lane waits for its input without a thread. An input that is known to be in memory is not looked at.

use super::{contained, disk::Disk, fetch::Fetcher};
use crate::{
    Input, ScanError,
    error::Result,
    select::{columns_read::ColumnsRead, cost::StepBudget},
};
use baton_segment::{Generation, Missing, Section, Urgency, bytes_read_by_this_thread};
use baton_types::{
    scan::{Priority, Scan},
    work_budget,
};
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Instant,
};
use tokio::sync::watch;

/// A scan fetches about this much ahead of its lanes. One that reads more in all is large, and its pages are evicted first.
const AHEAD_BYTES: u64 = 32 << 20;
/// The most inputs of one scan that are fetched at once.
const INPUTS_AT_ONCE: usize = 4;
/// Lanes are taken to be still reading so many of the inputs that they have asked for last.
const INPUTS_IN_USE: usize = 8;

/// What to fetch, and how.
pub(super) struct Request {
    pub scan: Arc<Scan>,
    pub inputs: Arc<[Input]>,
    pub priority: Priority,
    pub step: StepBudget,
    pub memory_bytes: usize,
    pub may_overrun: bool,
    /// A scan that may end early would not read most of what it names. So for it nothing is fetched, and reading stops at the
    /// first input that is not in memory.
    pub only_looks: bool,
}

/// The reading for one scan.
pub(super) struct ReadAhead {
    request: Request,
    disk: Arc<Disk>,
    /// Its number at the disk.
    number: u64,
    generation: Generation,
    /// The positions of the inputs that may not be in memory, ascending. The state counts in this list.
    doubtful: Vec<usize>,
    state: Mutex<State>,
    is_over: AtomicBool,
    progress: watch::Sender<Progress>,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    /// The inputs before this position are in memory.
    ready: usize,
    /// Whether the lanes should begin: the readers are done, or have had to read, and so will take their time.
    may_begin: bool,
}

#[derive(Default)]
struct State {
    /// What each input has taken from the disk, once it has been fetched.
    bytes: Vec<Option<u64>>,
    /// The inputs before these have been given to readers, have been fetched, and have been asked for by lanes.
    started: usize,
    fetched: usize,
    asked: usize,
    readers: usize,
    /// The bytes of the inputs that have been fetched and not yet asked for.
    ahead_bytes: u64,
    /// The bytes so far, and the rows that they were for. Other rows are expected to take as much.
    read_bytes: u64,
    read_rows: u64,
    rows_with_readers: u64,
    unread_rows: u64,
    refusal: Option<ScanError>,
    /// The pages of raw rows that it has brought into memory, by input.
    brought: VecDeque<(usize, Vec<Missing>)>,
}

impl State {
    fn expected_bytes(&self, rows: u64) -> u64 {
        (self.read_bytes as f64 * rows as f64 / self.read_rows.max(1) as f64) as u64
    }

    /// Takes the pages that a large scan has brought in for the inputs before `end`.
    fn used_pages(&mut self, end: usize) -> Vec<Missing> {
        let is_large = self.read_bytes > AHEAD_BYTES;
        std::iter::from_fn(|| self.brought.pop_front_if(|it| is_large && it.0 < end)).flat_map(|it| it.1).collect()
    }
}

/// Stops the reading when it is dropped.
pub(super) struct Reading(Arc<ReadAhead>);

/// Whether a scan of the input is known to wait for no disk.
pub(super) fn seems_in_memory(scan: &Scan, input: &Input, now: Generation) -> bool {
    let Ok(section) = input.section() else { return true };
    section.seems_in_memory(now)
        || ColumnsRead::of_scan(input, scan).names_in(section).all(|name| section.column_seems_in_memory(name, now))
}

impl ReadAhead {
    /// Starts to fetch those of the inputs that are not known to be in memory.
    pub fn start(request: Request, disk: &Arc<Disk>, generation: Generation) -> Reading {
        let is_doubtful = |position: &usize| !seems_in_memory(&request.scan, &request.inputs[*position], generation);
        let doubtful: Vec<_> = (0..request.inputs.len()).filter(is_doubtful).collect();
        let unread_rows = doubtful.iter().map(|&position| rows_of(&request.inputs[position])).sum();
        let state = State { bytes: vec![None; doubtful.len()], unread_rows, ..State::default() }.into();
        let (is_over, progress) = Default::default();
        let this = Arc::new(Self {
            request,
            disk: disk.clone(),
            number: disk.new_scan(),
            generation,
            doubtful,
            state,
            is_over,
            progress,
        });
        this.go_on(&mut this.state.lock());
        Reading(this)
    }

    /// Waits until lanes should begin. Returns how many of the first inputs are in memory.
    pub async fn first_inputs(&self) -> Result<usize> {
        let ready = self.progress.subscribe().wait_for(|it| it.may_begin).await.expect("it has the sender").ready;
        self.check_admission().map(|()| ready)
    }

    fn check_admission(&self) -> Result<()> {
        self.state.lock().refusal.clone().map_or(Ok(()), Err)
    }

    /// Waits until an input is in memory, or the scan is over. Lanes must ask in order. Returns whether it had to wait.
    pub async fn input(self: &Arc<Self>, position: usize) -> Result<bool> {
        {
            let state = &mut *self.state.lock();
            while self.doubtful.get(state.asked).is_some_and(|doubtful| *doubtful <= position) {
                state.ahead_bytes -= state.bytes[state.asked].unwrap_or(0);
                state.asked += 1;
            }
            self.go_on(state);
        }
        let mut progress = self.progress.subscribe();
        let must_wait = progress.borrow().ready <= position && !self.is_over.load(Relaxed);
        _ = progress.wait_for(|it| it.ready > position || self.is_over.load(Relaxed)).await;
        self.check_admission().map(|()| must_wait)
    }

    fn urgency(&self) -> Urgency {
        if self.request.priority.is_protected() { Urgency::Dashboard } else { Urgency::Query }
    }

    /// Gives the next input to a reader, if the scan is not far enough ahead.
    fn take_next(&self, state: &mut State) -> Option<usize> {
        let is_ahead = state.ahead_bytes + state.expected_bytes(state.rows_with_readers) >= AHEAD_BYTES;
        let position = self.doubtful.get(state.started).filter(|_| !is_ahead && !self.is_over.load(Relaxed))?;
        state.rows_with_readers += rows_of(&self.request.inputs[*position]);
        state.started += 1;
        Some(state.started - 1)
    }

    /// Starts the readers that there is work for, and tells those who wait. One is enough until the disk has been needed.
    fn go_on(self: &Arc<Self>, state: &mut State) {
        while state.readers < if state.read_bytes == 0 { 1 } else { INPUTS_AT_ONCE }
            && let Some(nth) = self.take_next(state)
        {
            state.readers += 1;
            let this = self.clone();
            self.disk.submit(self.urgency(), move || this.read_from(nth));
        }
        let ready = self.doubtful.get(state.fetched).copied().unwrap_or(self.request.inputs.len());
        self.progress.send_replace(Progress { ready, may_begin: state.readers == 0 || state.read_bytes > 0 });
    }

    /// Fetches inputs until one has needed the disk. Then other scans get a turn at the thread.
    fn read_from(self: Arc<Self>, mut nth: usize) {
        loop {
            let (began, before) = (Instant::now(), bytes_read_by_this_thread());
            let is_wanted = || !self.is_over.load(Relaxed);
            let input = &self.request.inputs[self.doubtful[nth]];
            // The lane that reads the input will meet any error or panic again, and knows what to do about it.
            let brought = contained(|| work_budget::watched(&is_wanted, || self.fetch(input, &is_wanted)));
            let bytes = bytes_read_by_this_thread() - before;
            if bytes > 0 {
                self.disk.note_read(bytes, began);
            }
            let mut state = self.state.lock();
            match brought.unwrap_or(Some(Vec::new())) {
                Some(brought) => self.record(&mut state, nth, bytes, brought),
                None => self.is_over.store(true, Relaxed),
            }
            let next = if bytes == 0 { self.take_next(&mut state) } else { None };
            state.readers -= usize::from(next.is_none());
            self.go_on(&mut state);
            let behind = state.asked.saturating_sub(INPUTS_IN_USE);
            let used = state.used_pages(behind);
            drop(state);
            used.iter().for_each(Missing::release);
            let Some(next) = next else { return };
            nth = next;
        }
    }

    /// Returns the pages that it has brought into memory, or `None` if it may not bring those that are missing.
    fn fetch(&self, input: &Input, is_wanted: &dyn Fn() -> bool) -> Result<Option<Vec<Missing>>> {
        let Request { ref scan, step, memory_bytes, may_overrun, only_looks, .. } = self.request;
        let section = input.section()?;
        let is_in_memory =
            || section.find_in_memory(ColumnsRead::of_scan(input, scan).names_in(section), self.generation);
        // A scan that reads from the disk evicts pages, so it fetches the others too, which marks them as used.
        let has_read = self.state.lock().read_bytes > 0;
        if !is_wanted() || !has_read && is_in_memory() {
            return Ok(Some(Vec::new()));
        }
        let fetcher =
            Fetcher { scan, urgency: self.urgency(), step, memory_bytes, may_rehearse: !may_overrun, is_wanted };
        (!only_looks).then(|| fetcher.fetch(input)).transpose()
    }

    fn record(&self, state: &mut State, nth: usize, bytes: u64, brought: Vec<Missing>) {
        let input = &self.request.inputs[self.doubtful[nth]];
        let rows = rows_of(input);
        state.bytes[nth] = Some(bytes);
        state.ahead_bytes += if nth >= state.asked { bytes } else { 0 };
        (state.read_bytes, state.read_rows) = (state.read_bytes + bytes, state.read_rows + rows);
        (state.rows_with_readers, state.unread_rows) = (state.rows_with_readers - rows, state.unread_rows - rows);
        while state.bytes.get(state.fetched).is_some_and(Option::is_some) {
            state.fetched += 1;
        }
        let is_of_groups =
            input.section().is_ok_and(|it| it.definition().is_some_and(|it| !it.aggregates().is_empty()));
        if bytes > 0 && !is_of_groups && self.urgency() != Urgency::Dashboard {
            state.brought.push_back((nth, brought));
        }
        let unread = if self.is_over.load(Relaxed) { 0 } else { state.expected_bytes(state.unread_rows) };
        // The first inputs may say little about the others, so it is judged again until it has read much.
        let may_be_refused = self.urgency() != Urgency::Dashboard && self.request.priority != Priority::Continued;
        if may_be_refused
            && bytes > 0
            && state.read_bytes - bytes < unread.min(AHEAD_BYTES)
            && let Err(refusal) = self.disk.admit(self.number, unread, Instant::now())
        {
            state.refusal = Some(refusal);
            self.is_over.store(true, Relaxed);
        }
        if state.read_bytes > 0 {
            self.disk.expect(self.number, unread);
        }
    }
}

fn rows_of(input: &Input) -> u64 {
    input.section().map_or(0, Section::rows) as u64
}

impl Deref for Reading {
    type Target = Arc<ReadAhead>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        self.is_over.store(true, Relaxed);
        // This wakes the lanes that wait.
        self.go_on(&mut state);
        self.disk.expect(self.number, 0);
        let used = state.used_pages(usize::MAX);
        if !used.is_empty() {
            self.disk.submit(Urgency::Query, move || used.iter().for_each(Missing::release));
        }
    }
}

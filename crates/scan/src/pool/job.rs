//! One scan on the pool's threads. Its lanes claim stretches of rows, each folds them into a partial of its own, and
//! as they run out of work they merge in pairs, so that merging is parallel too.

use super::{
    Limits, Memory, conclude, contained_lane,
    disk::{Disk, LONG, Turn},
    queue::Slice,
};
use crate::{
    Input, Partial, ScanError, Stats,
    error::Result,
    fold::{
        Aggregator, Reading, group_limit::GroupLimit, leading_column, spell, tables::CodeHashes, vocabulary::Vocabulary,
    },
    partitioned::Storage,
    select::{STEP_ROWS, cost::StepBudget},
};
use baton_segment::Section;
use baton_types::{ThreadUsage, scan::Scan};
use parking_lot::{Mutex, MutexGuard};
use std::{
    collections::VecDeque,
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::sync::oneshot;

/// A scan that holds less is not refused because others hold too much, until all hold a quarter more than they should.
/// Then only scans that hold no more than the second are spared. That quarter is also for dashboards' scans of any size.
const FREE_BYTES: usize = 4 << 20;
const ALWAYS_FREE_BYTES: usize = 256 << 10;
/// A lane accounts for its memory at the end of each slice, and as soon as it has grown by this much.
const UNREPORTED_BYTES: usize = 1 << 20;
/// The last lane goes on until it has this part of the limit, however little the others have left of it.
const LEAST_SHARE: usize = 8;

pub(super) type Outcome = Result<(Partial, Stats)>;

/// Some rows of an input.
#[derive(Clone)]
pub(super) struct Claim {
    pub input: usize,
    pub rows: Range<usize>,
}

impl Claim {
    /// The whole of each input from `first` on.
    pub fn all(inputs: &[Input], first: usize, backwards: bool) -> VecDeque<Self> {
        let whole = |(input, it): (usize, &Input)| Self { input, rows: 0..it.section().map_or(1, Section::rows) };
        let claims = inputs.iter().enumerate().skip(first).map(whole);
        if backwards { claims.rev().collect() } else { claims.collect() }
    }

    /// Cuts up to `most` rows off the start, or off the end. The cut is at a multiple of `unit`, which divides `most`.
    fn cut(&mut self, most: usize, unit: usize, backwards: bool) -> Self {
        let Range { start, end } = self.rows;
        let taken = match backwards {
            true => start.max(end.next_multiple_of(unit).saturating_sub(most))..end,
            false => start..end.min(start / unit * unit + most),
        };
        self.rows = if backwards { start..taken.start } else { taken.end..end };
        Self { input: self.input, rows: taken }
    }

    /// Folds the rows of one step and takes them off the claim, unless the step turns out to be too long.
    pub fn step<'a>(
        &mut self,
        aggregator: &mut Aggregator<'a>,
        reading: &mut Reading<'a>,
        backwards: bool,
    ) -> Result<()> {
        let mut rest = self.clone();
        let Self { input, rows } = rest.cut(reading.step, reading.step, backwards);
        if aggregator.fold(reading, rows).map_err(|error| error.at(input))? {
            *self = rest;
        }
        Ok(())
    }
}

/// Files are in order of time, roughly, so the newest rows are found soonest from the end.
pub(super) fn goes_backwards(scan: &Scan) -> bool {
    leading_column(scan).is_some_and(|(_, order)| order.descending)
}

pub(super) struct JobPlan {
    pub scan: Arc<Scan>,
    pub inputs: Arc<[Input]>,
    /// The inputs before this one are in `done`.
    pub first: usize,
    pub done: Partial,
    /// For each key, or for none.
    pub vocabularies: Vec<Option<Arc<Vocabulary>>>,
    pub hashes: Arc<CodeHashes>,
    pub group_limit: GroupLimit,
    pub limits: Limits,
    pub step: StepBudget,
    /// For a scan that is partitioned: how large a lane's table may grow, and where it then goes.
    pub table_bytes: usize,
    pub storage: Arc<Storage>,
    pub lanes: usize,
}

pub(super) struct Job {
    plan: JobPlan,
    memory: Arc<Memory>,
    disk: Arc<Disk>,
    shared: Mutex<Shared>,
}

/// Invariant: every row is in `claims`, or with a lane that is `seated`, or in `spare`. The last seated lane leaves
/// only when there are no claims, so the scan is then complete.
struct Shared {
    claims: VecDeque<Claim>,
    unclaimed_rows: usize,
    seated: usize,
    claiming: usize,
    /// With the bytes that it counts for.
    spare: Option<(Partial, usize)>,
    stats: Stats,
    bar: i64,
    /// What the lanes and the spare hold. It counts in the pool's memory too.
    bytes: usize,
    /// Once memory is short, lanes leave but none joins.
    crowded: bool,
    /// By all lanes together.
    served: Duration,
    turn: Option<Turn>,
    /// Taken when the scan ends.
    reply: Option<oneshot::Sender<Outcome>>,
}

impl Shared {
    fn is_wanted(&self) -> bool {
        self.reply.as_ref().is_some_and(|reply| !reply.is_closed())
    }
}

/// A lane's place among those seated. If it is dropped without leaving, the scan never completes: it has failed.
struct Seat<'a> {
    job: &'a Job,
    bytes: usize,
    left: bool,
    /// What the CPU clock of its thread showed when the lane last began to run there, or was last accounted for.
    cpu_mark: Duration,
}

impl Job {
    pub fn new(
        plan: JobPlan,
        stats: Stats,
        memory: Arc<Memory>,
        disk: Arc<Disk>,
        turn: Option<Turn>,
    ) -> (Arc<Self>, oneshot::Receiver<Outcome>) {
        let claims = Claim::all(&plan.inputs, plan.first, goes_backwards(&plan.scan));
        let (reply, outcome) = oneshot::channel();
        let bytes = plan.done.heap_bytes();
        memory.used.fetch_add(bytes, Relaxed);
        let shared = Shared {
            unclaimed_rows: claims.iter().map(|claim| claim.rows.len()).sum(),
            claims,
            seated: 0,
            claiming: 0,
            spare: None,
            stats,
            bar: i64::MAX,
            bytes,
            crowded: false,
            served: Duration::ZERO,
            turn,
            reply: Some(reply),
        };
        (Arc::new(Self { plan, memory, disk, shared: Mutex::new(shared) }), outcome)
    }

    pub async fn lane(self: Arc<Self>) {
        if let Err(error) = contained_lane(self.work(), || self.shared.lock().is_wanted()).await {
            self.end(Err(error));
        }
    }

    async fn work(&self) -> Result<()> {
        let Some(mut seat) = self.join() else { return Ok(()) };
        let JobPlan { scan, hashes, step, table_bytes, storage, limits, vocabularies, .. } = &self.plan;
        while !seat.left {
            let mut aggregator = limits.aggregator(scan, hashes, *step, *table_bytes, storage).numbered(vocabularies);
            aggregator.group_limit = self.plan.group_limit;
            seat.work(&mut aggregator).await?;
            seat.leave(aggregator.end()?)?;
        }
        Ok(())
    }

    fn join(&self) -> Option<Seat<'_>> {
        let mut shared = self.shared.lock();
        (shared.is_wanted() && !shared.claims.is_empty() && !shared.crowded).then(|| {
            shared.seated += 1;
            shared.claiming += 1;
            Seat { job: self, bytes: 0, left: false, cpu_mark: ThreadUsage::cpu_time() }
        })
    }

    /// Whole inputs at first, since a lane pays for each dictionary that it meets; then less, so that all end together.
    fn claim(&self, backwards: bool) -> Option<Claim> {
        let mut shared = self.shared.lock();
        let most = shared.unclaimed_rows.div_ceil(self.plan.lanes).next_multiple_of(STEP_ROWS);
        let Some(next) = shared.claims.front_mut() else {
            shared.claiming -= 1;
            return None;
        };
        let claim = next.cut(most, STEP_ROWS, backwards);
        if next.rows.is_empty() {
            shared.claims.pop_front();
        }
        shared.unclaimed_rows -= claim.rows.len();
        Some(claim)
    }

    fn charge(&self, slice: Duration) -> Result<()> {
        let mut shared = self.shared.lock();
        shared.served += slice;
        if shared.served > LONG && shared.turn.is_none() {
            shared.turn = Some(self.disk.turn()?);
        }
        Ok(())
    }

    fn end(&self, outcome: Outcome) {
        if let Some(reply) = self.shared.lock().reply.take() {
            let _ = reply.send(outcome);
        }
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        self.memory.used.fetch_sub(self.shared.get_mut().bytes, Relaxed);
    }
}

impl<'a> Seat<'a> {
    /// Returns when there is nothing left to claim, or when this lane should make room.
    async fn work(&mut self, aggregator: &mut Aggregator<'a>) -> Result<()> {
        let JobPlan { scan, inputs, .. } = &self.job.plan;
        let (backwards, mut slice) = (goes_backwards(scan), Slice::start());
        let mut current: Option<(usize, Reading)> = None;
        while let Some(mut claim) = self.job.claim(backwards) {
            let input = claim.input;
            let mut reading = match current.take() {
                Some((same, reading)) if same == input => reading,
                _ => aggregator.open(&inputs[input]).map_err(|error| error.at(input))?,
            };
            loop {
                let (lasted, bytes) = (slice.over(), aggregator.heap_bytes() + aggregator.bytes_to_read(&reading));
                if let Some(lasted) = lasted {
                    self.job.charge(lasted)?;
                }
                let must_report = lasted.is_some() || bytes > self.bytes + UNREPORTED_BYTES;
                if must_report && !self.report(aggregator, bytes, &claim)? {
                    return Ok(());
                }
                if let Some(lasted) = lasted {
                    reading.shorten_step_after(lasted);
                    aggregator.stats.cpu += self.take_cpu();
                    slice.renew().await;
                    self.cpu_mark = ThreadUsage::cpu_time();
                }
                if claim.rows.is_empty() || reading.selector.is_hopeless() || aggregator.is_satisfied() {
                    break;
                }
                claim.step(aggregator, &mut reading, backwards)?;
            }
            current = Some((input, reading));
        }
        Ok(())
    }

    fn take_cpu(&mut self) -> Duration {
        let now = ThreadUsage::cpu_time();
        now.saturating_sub(std::mem::replace(&mut self.cpu_mark, now))
    }

    fn hold(&mut self, shared: &mut Shared, bytes: usize) {
        self.job.memory.used.fetch_add(bytes.wrapping_sub(self.bytes), Relaxed);
        shared.bytes = shared.bytes + bytes - self.bytes;
        self.bytes = bytes;
    }

    /// Accounts for the lane's memory. Returns whether to go on; if not, `rest` has been given back.
    fn report(&mut self, aggregator: &mut Aggregator, bytes: usize, rest: &Claim) -> Result<bool> {
        let Job { plan: JobPlan { limits, done, .. }, memory, .. } = self.job;
        let mut shared = self.job.shared.lock();
        let grew = bytes > self.bytes;
        self.hold(&mut shared, bytes);
        shared.bar = shared.bar.min(aggregator.bar);
        aggregator.bar = shared.bar;
        if !shared.is_wanted() {
            return Err(ScanError::Internal("nobody is waiting".into()));
        }
        limits.check(aggregator.partial_bytes())?;
        let used = memory.used.load(Relaxed);
        let free = if used > memory.budget + memory.budget / 4 {
            ALWAYS_FREE_BYTES
        } else if limits.priority.is_protected() {
            usize::MAX
        } else {
            FREE_BYTES
        };
        let pool_is_full = grew && shared.bytes > free && used > memory.budget;
        // Lanes grow alike, so their tables all double at about the same moment.
        if shared.bytes <= limits.memory_bytes / 2 && !pool_is_full {
            return Ok(true);
        }
        // Lanes mostly hold the same groups, so fewer of them need less. Only merging shows how much less.
        shared.crowded = true;
        let is_over = shared.bytes > limits.memory_bytes;
        let others = shared.bytes - bytes - done.heap_bytes();
        let is_worth_merging = others > 0 && aggregator.heap_bytes() >= limits.memory_bytes / LEAST_SHARE;
        if shared.claiming > 1 || is_over && is_worth_merging {
            shared.claiming -= 1;
            shared.unclaimed_rows += rest.rows.len();
            shared.claims.extend(Some(rest.clone()).filter(|rest| !rest.rows.is_empty()));
            return Ok(false);
        }
        // What it adds to a vocabulary is not its own, but must be bounded too.
        limits.check(aggregator.heap_bytes() / 2)?;
        limits.check((bytes - aggregator.heap_bytes()) / 2)?;
        if pool_is_full && !is_over {
            return Err(ScanError::Overloaded("other queries hold a node's memory; try again".into()));
        }
        Ok(true)
    }

    /// Merges with the spare for as long as there is one, then becomes it, or else is the result. The last lane keeps
    /// its seat if there are claims left.
    fn leave(&mut self, (mut partial, mut stats): (Partial, Stats)) -> Result<()> {
        let job = self.job;
        stats.cpu += self.take_cpu();
        let mut shared = job.shared.lock();
        shared.stats += stats;
        while let Some((spare, bytes)) = shared.spare.take().filter(|_| shared.is_wanted()) {
            self.bytes += bytes;
            MutexGuard::unlocked(&mut shared, || partial.absorb(&job.plan.scan, spare));
            shared.stats.cpu += self.take_cpu();
            self.hold(&mut shared, partial.heap_bytes());
            job.plan.limits.check(self.bytes)?;
        }
        if shared.seated == 1 && shared.is_wanted() && !shared.claims.is_empty() {
            shared.claiming += 1;
            shared.spare = Some((partial, std::mem::take(&mut self.bytes)));
            return Ok(());
        }
        self.left = true;
        shared.seated -= 1;
        if shared.seated > 0 || !shared.is_wanted() {
            shared.spare = Some((partial, self.bytes));
            return Ok(());
        }
        self.hold(&mut shared, 0);
        let stats = shared.stats;
        drop(shared);
        spell(&mut partial, &job.plan.vocabularies);
        partial.absorb(&job.plan.scan, job.plan.done.clone());
        job.end(conclude(&job.plan.scan, (partial, stats), job.plan.limits));
        Ok(())
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        if !self.left {
            self.hold(&mut self.job.shared.lock(), 0);
        }
    }
}

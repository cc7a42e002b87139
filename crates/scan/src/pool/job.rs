//! Runs one scan in parallel on the pool's threads.
//!
//! A *lane* is one of a scan's parallel workers. It is a future, which any thread of the pool may poll for a time
//! slice. Each lane claims ranges of rows and aggregates them into a partial of its own. As lanes run out of work they
//! merge their partials in pairs, so that merging is parallel too.

use super::{Account, Limits, conclude, contained_lane, queue::TimeSlice, read_ahead::ReadAhead};
use crate::{
    Input, Partial, ScanError, Stats,
    error::Result,
    fold::{
        Aggregator, BoundScan, group_limit::GroupLimit, leading_column, restore_strings, tables::CodeHashes,
        vocabulary::Vocabulary,
    },
    partitioned::Storage,
    select::{STEP_ROWS, cost::StepBudget},
};
use baton_segment::Section;
use baton_types::{ThreadUsage, scan::Scan};
use parking_lot::{Mutex, MutexGuard};
use std::{collections::VecDeque, ops::Range, sync::Arc, time::Duration};
use tokio::sync::oneshot;

/// While the pool is over its memory budget, a scan that holds no more than this may still grow, and so may a protected
/// scan of any size.
const FREE_BYTES: usize = 4 << 20;
/// Once the pool is a quarter over its budget, only scans that hold no more than this may grow.
const ALWAYS_FREE_BYTES: usize = 256 << 10;
/// A lane accounts for its memory at the end of each slice, and as soon as it has grown by this much.
const UNREPORTED_BYTES: usize = 1 << 20;
/// The last lane does not stop to merge until it holds the scan's memory limit divided by this, however little of the
/// limit the other lanes have left.
const LEAST_SHARE: usize = 8;
/// A partitioned scan is cut into at most about this many pieces for each lane.
const PIECES_PER_LANE: usize = 3;

pub(super) type JobResult = Result<(Partial, Stats)>;

/// A range of rows of one input, which is the unit of work that a lane takes.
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

    /// Aggregates the rows of one step and takes them off the claim. If the step turns out to be too costly, the claim
    /// stays as it is, and the next call takes a shorter step.
    pub fn step<'a>(
        &mut self,
        aggregator: &mut Aggregator<'a>,
        bound_scan: &mut BoundScan<'a>,
        backwards: bool,
    ) -> Result<()> {
        let reach = bound_scan.reach(backwards);
        let Self { input, rows } = self.clone().cut(reach, reach, backwards);
        aggregator.claimed_rows = self.rows.len();
        let done = aggregator.fold(bound_scan, rows, backwards).map_err(|error| error.at(input))?;
        self.cut(done, 1, backwards);
        Ok(())
    }
}

/// Whether to read the inputs from the end. Segments are roughly in order of time, so a scan for the newest rows finds
/// them soonest there.
pub(super) fn goes_backwards(scan: &Scan) -> bool {
    leading_column(scan).is_some_and(|(_, order)| order.descending)
}

/// Everything about a job that is fixed before its lanes start.
pub(super) struct JobPlan {
    pub scan: Arc<Scan>,
    pub inputs: Arc<[Input]>,
    /// The inputs before this one are in `done`.
    pub first: usize,
    pub done: Partial,
    /// One entry for each key, or empty if no key uses a vocabulary.
    pub vocabularies: Vec<Option<Arc<Vocabulary>>>,
    pub hashes: Arc<CodeHashes>,
    pub group_limit: GroupLimit,
    pub limits: Limits,
    pub step: StepBudget,
    /// For a scan that is partitioned: how large a lane's table may grow, and where it then goes.
    pub table_bytes: usize,
    pub storage: Arc<Storage>,
    pub lanes: usize,
    /// Set unless all inputs are in memory.
    pub read_ahead: Option<Arc<ReadAhead>>,
}

/// One scan under way, shared by its lanes.
pub(super) struct Job {
    plan: JobPlan,
    /// An input is not cut into pieces of fewer rows than this.
    least_claim_rows: usize,
    shared: Mutex<Shared>,
    /// It is the last field, so that it is dropped after the memory that it counts.
    account: Account,
}

/// The state that a job's lanes change.
///
/// Invariant: every row is in `claims`, or with an active lane, or in the partial that waits to be merged. The last
/// active lane leaves only when there are no claims, so the scan is then complete.
struct Shared {
    claims: VecDeque<Claim>,
    unclaimed_rows: usize,
    /// The lanes that have joined and not yet left.
    active_lanes: usize,
    /// How many of the active lanes will ask for another claim.
    claiming: usize,
    /// A partial that a lane has left for the next one to merge, with the bytes that it counts for.
    unmerged: Option<(Partial, usize)>,
    /// Under a row filter, the first lane goes on from what the caller has done. Where the caller stopped depends on the
    /// hidden rows, and must not change the order in which the user's own are added up.
    to_resume: Option<Partial>,
    stats: Stats,
    /// The lowest top-N threshold that any lane has found.
    threshold: i64,
    /// The memory of the lanes and of the partials that wait to be merged. It counts in the pool's memory too.
    bytes: usize,
    /// Once memory is short, lanes leave but none joins.
    memory_is_short: bool,
    /// Taken when the scan ends.
    reply: Option<oneshot::Sender<JobResult>>,
}

impl Shared {
    fn is_wanted(&self) -> bool {
        self.reply.as_ref().is_some_and(|reply| !reply.is_closed())
    }
}

/// A lane that has joined its job. If it is dropped without [`Self::leave`], its rows are lost, so the job must fail
/// and never complete.
struct ActiveLane<'a> {
    job: &'a Job,
    bytes: usize,
    left: bool,
    /// What the CPU clock of its thread showed when the lane last began to run there, or was last accounted for.
    cpu_mark: Duration,
}

impl Job {
    pub fn new(mut plan: JobPlan, stats: Stats, account: Account) -> (Arc<Self>, oneshot::Receiver<JobResult>) {
        let claims = Claim::all(&plan.inputs, plan.first, goes_backwards(&plan.scan));
        let (reply, outcome) = oneshot::channel();
        let (bytes, _) = account.own_and_used();
        let resumes = plan.first > 0 && plan.scan.filter.as_restricted().is_some();
        let shared = Shared {
            to_resume: resumes.then(|| std::mem::replace(&mut plan.done, Partial::empty(&plan.scan))),
            unclaimed_rows: claims.iter().map(|claim| claim.rows.len()).sum(),
            claims,
            active_lanes: 0,
            claiming: 0,
            unmerged: None,
            stats,
            threshold: i64::MAX,
            bytes,
            memory_is_short: false,
            reply: Some(reply),
        };
        // Each piece of a partitioned scan has a table of its own, whose groups are all written out.
        let pieces = if plan.limits.is_partitioned() { PIECES_PER_LANE * plan.lanes } else { usize::MAX };
        let least_claim_rows = (shared.unclaimed_rows / pieces).max(1);
        (Arc::new(Self { plan, least_claim_rows, shared: Mutex::new(shared), account }), outcome)
    }

    /// Runs one lane. An error in any lane ends the whole job.
    pub async fn lane(self: Arc<Self>) {
        if let Err(error) = contained_lane(self.work(), || self.shared.lock().is_wanted()).await {
            self.end(Err(error));
        }
    }

    async fn work(&self) -> Result<()> {
        let Some(mut lane) = self.join() else { return Ok(()) };
        let JobPlan { scan, hashes, step, table_bytes, storage, limits, vocabularies, .. } = &self.plan;
        while !lane.left {
            let mut aggregator = limits.aggregator(scan, hashes, *step, *table_bytes, storage).numbered(vocabularies);
            if let Some(partial) = self.shared.lock().to_resume.take() {
                aggregator = aggregator.resumed(partial);
            }
            aggregator.group_limit = self.plan.group_limit;
            lane.work(&mut aggregator).await?;
            lane.leave(aggregator.end()?)?;
        }
        Ok(())
    }

    fn join(&self) -> Option<ActiveLane<'_>> {
        let mut shared = self.shared.lock();
        (shared.is_wanted() && !shared.claims.is_empty() && !shared.memory_is_short).then(|| {
            shared.active_lanes += 1;
            shared.claiming += 1;
            ActiveLane { job: self, bytes: 0, left: false, cpu_mark: ThreadUsage::cpu_time() }
        })
    }

    /// Hands out the next range of rows. Claims are whole inputs at first, since every dictionary that a lane meets
    /// costs it time. Towards the end they shrink, so that all lanes finish together. Under a row filter they stay whole,
    /// since hidden rows would decide between which of the user's own they are cut.
    fn claim(&self, backwards: bool) -> Option<Claim> {
        let mut shared = self.shared.lock();
        let shares = if self.plan.scan.filter.as_restricted().is_some() { 1 } else { self.plan.lanes };
        let most = shared.unclaimed_rows.div_ceil(shares).next_multiple_of(STEP_ROWS);
        let Some(next) = shared.claims.front_mut() else {
            shared.claiming -= 1;
            return None;
        };
        let pieces = (next.rows.len() / self.least_claim_rows).max(1);
        let most = most.max(next.rows.len().div_ceil(pieces).next_multiple_of(STEP_ROWS));
        let claim = next.cut(most, STEP_ROWS, backwards);
        if next.rows.is_empty() {
            shared.claims.pop_front();
        }
        shared.unclaimed_rows -= claim.rows.len();
        Some(claim)
    }

    fn end(&self, outcome: JobResult) {
        if let Some(reply) = self.shared.lock().reply.take() {
            let _ = reply.send(outcome);
        }
    }
}

impl<'a> ActiveLane<'a> {
    /// Claims and aggregates rows. Returns when there is nothing left to claim, or when this lane should merge its
    /// partial to free memory.
    async fn work(&mut self, aggregator: &mut Aggregator<'a>) -> Result<()> {
        let JobPlan { scan, inputs, .. } = &self.job.plan;
        let backwards = goes_backwards(scan);
        let mut slice = TimeSlice::start();
        let mut current: Option<(usize, BoundScan)> = None;
        let close = |aggregator: &mut Aggregator, current: Option<(usize, BoundScan)>| {
            current.map_or(Ok(()), |(input, bound_scan)| aggregator.close(bound_scan).map_err(|error| error.at(input)))
        };
        while let Some(mut claim) = self.job.claim(backwards) {
            let input = claim.input;
            let mut bound_scan = match current.take() {
                Some((same, bound_scan)) if same == input => bound_scan,
                other => {
                    close(aggregator, other)?;
                    self.await_pages(input, aggregator, &mut slice).await?;
                    aggregator.open(&inputs[input]).map_err(|error| error.at(input))?
                }
            };
            loop {
                let lasted = slice.over();
                let bytes = aggregator.heap_bytes() + aggregator.bytes_to_read(&bound_scan);
                let must_report = lasted.is_some() || bytes > self.bytes + UNREPORTED_BYTES;
                if must_report && !self.report(aggregator, bytes, &claim)? {
                    return close(aggregator, Some((input, bound_scan)));
                }
                if let Some(lasted) = lasted {
                    bound_scan.shorten_step_after(lasted);
                    aggregator.stats.cpu += self.take_cpu();
                    slice.renew().await;
                    self.cpu_mark = ThreadUsage::cpu_time();
                }
                if claim.rows.is_empty() || bound_scan.selector.selects_nothing() || aggregator.is_satisfied() {
                    break;
                }
                claim.step(aggregator, &mut bound_scan, backwards)?;
            }
            current = Some((input, bound_scan));
        }
        close(aggregator, current)
    }

    /// Waits, without a thread, until the pages that it needs of an input are in memory.
    async fn await_pages(
        &mut self,
        input: usize,
        aggregator: &mut Aggregator<'a>,
        slice: &mut TimeSlice,
    ) -> Result<()> {
        let Some(read_ahead) = &self.job.plan.read_ahead else { return Ok(()) };
        aggregator.stats.cpu += self.take_cpu();
        if read_ahead.input(input).await? {
            *slice = TimeSlice::start();
        }
        self.cpu_mark = ThreadUsage::cpu_time();
        if self.job.shared.lock().is_wanted() { Ok(()) } else { Err(nobody_waits()) }
    }

    fn take_cpu(&mut self) -> Duration {
        let now = ThreadUsage::cpu_time();
        now.saturating_sub(std::mem::replace(&mut self.cpu_mark, now))
    }

    /// Records that this lane now holds `bytes`, in the accounts of both the job and the pool.
    fn hold(&mut self, shared: &mut Shared, bytes: usize) {
        self.job.account.change(self.bytes, bytes);
        shared.bytes = shared.bytes + bytes - self.bytes;
        self.bytes = bytes;
    }

    /// Accounts for the lane's memory, and shares its top-N threshold. Returns whether the lane should go on. If not,
    /// the unread rows in `rest` have been given back to the job.
    fn report(&mut self, aggregator: &mut Aggregator, bytes: usize, rest: &Claim) -> Result<bool> {
        let Job { plan: JobPlan { limits, done, .. }, account: Account { memory, .. }, .. } = self.job;
        let mut shared = self.job.shared.lock();
        let grew = bytes > self.bytes;
        self.hold(&mut shared, bytes);
        shared.threshold = shared.threshold.min(aggregator.threshold);
        aggregator.threshold = shared.threshold;
        if !shared.is_wanted() {
            return Err(nobody_waits());
        }
        limits.check(aggregator.partial_bytes())?;
        let used = memory.used();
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
        shared.memory_is_short = true;
        let is_over = shared.bytes > limits.memory_bytes;
        let others = shared.bytes - bytes - done.heap_bytes();
        let is_worth_merging = others > 0 && aggregator.heap_bytes() >= limits.memory_bytes / LEAST_SHARE;
        if shared.claiming > 1 || is_over && is_worth_merging {
            shared.claiming -= 1;
            shared.unclaimed_rows += rest.rows.len();
            if !rest.rows.is_empty() {
                shared.claims.push_back(rest.clone());
            }
            return Ok(false);
        }
        // What a lane adds to a shared vocabulary is not part of its partial, but must be bounded too.
        limits.check(aggregator.heap_bytes() / 2)?;
        limits.check((bytes - aggregator.heap_bytes()) / 2)?;
        if pool_is_full && !is_over {
            return Err(ScanError::Overloaded("other queries hold a node's memory; try again".into()));
        }
        Ok(true)
    }

    /// Merges the lane's partial with those that other lanes have left, and then leaves it for the next lane. The last
    /// lane sends it as the job's result instead, or stays active if there are claims left.
    fn leave(&mut self, (mut partial, mut stats): (Partial, Stats)) -> Result<()> {
        let job = self.job;
        stats.cpu += self.take_cpu();
        let mut shared = job.shared.lock();
        shared.stats += stats;
        while let Some((unmerged, bytes)) = shared.unmerged.take().filter(|_| shared.is_wanted()) {
            self.bytes += bytes;
            MutexGuard::unlocked(&mut shared, || partial.absorb(&job.plan.scan, unmerged));
            shared.stats.cpu += self.take_cpu();
            self.hold(&mut shared, partial.heap_bytes());
            job.plan.limits.check(self.bytes)?;
        }
        if shared.active_lanes == 1 && shared.is_wanted() && !shared.claims.is_empty() {
            shared.claiming += 1;
            shared.unmerged = Some((partial, std::mem::take(&mut self.bytes)));
            return Ok(());
        }
        self.left = true;
        shared.active_lanes -= 1;
        if shared.active_lanes > 0 || !shared.is_wanted() {
            shared.unmerged = Some((partial, self.bytes));
            return Ok(());
        }
        self.hold(&mut shared, 0);
        let stats = shared.stats;
        drop(shared);
        restore_strings(&mut partial, &job.plan.vocabularies);
        partial.absorb(&job.plan.scan, job.plan.done.clone());
        job.end(conclude(&job.plan.scan, (partial, stats), job.plan.limits));
        Ok(())
    }
}

fn nobody_waits() -> ScanError {
    ScanError::Internal("nobody is waiting".into())
}

impl Drop for ActiveLane<'_> {
    fn drop(&mut self) {
        if !self.left {
            self.hold(&mut self.job.shared.lock(), 0);
        }
    }
}

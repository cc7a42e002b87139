//! One scan on the pool's threads. Its lanes claim stretches of blocks, each folds them into a partial of its own, and
//! as they run out of work they merge in pairs, so that merging is parallel too.

use super::{
    Limits, Memory, conclude,
    disk::{Disk, LONG, Turn},
    queue::Slice,
};
use crate::{
    Input, Partial, ScanError, Stats,
    error::Result,
    fold::{Folder, Patience, Reading, leading_column, spell, tables::CodeTables, vocabulary::Vocabulary},
    select::STEP,
};
use baton_segment::Section;
use baton_types::{panics::contain, scan::Scan};
use parking_lot::{Mutex, MutexGuard};
use std::{
    collections::VecDeque,
    future::poll_fn,
    ops::Range,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll},
    time::Duration,
};
use tokio::sync::oneshot;

/// A scan that holds less is never refused because others hold too much.
const FREE_BYTES: usize = 4 << 20;
/// The last lane goes on until it has this part of the limit, however little the others have left of it.
const LEAST_SHARE: usize = 8;

pub(super) type Outcome = Result<(Partial, Stats)>;

/// Some blocks of an input.
#[derive(Clone)]
pub(super) struct Claim {
    pub input: usize,
    pub blocks: Range<usize>,
}

impl Claim {
    /// The whole of each input from `first` on.
    pub fn all(inputs: &[Input], first: usize, backwards: bool) -> VecDeque<Self> {
        let whole = |(input, it): (usize, &Input)| Self { input, blocks: 0..it.section().map_or(1, Section::blocks) };
        let claims = inputs.iter().enumerate().skip(first).map(whole);
        if backwards { claims.rev().collect() } else { claims.collect() }
    }

    /// Cuts up to `most` blocks off the start, or off the end.
    fn cut(&mut self, most: usize, backwards: bool) -> Self {
        let Range { start, end } = self.blocks;
        let count = most.min(end - start);
        let taken = if backwards { end - count..end } else { start..start + count };
        self.blocks = if backwards { start..taken.start } else { taken.end..end };
        Self { input: self.input, blocks: taken }
    }

    /// Lanes look at the clock after each.
    pub fn step(&mut self, reading: &Reading, backwards: bool) -> Option<Range<usize>> {
        Some(self.cut(reading.selector.step(), backwards).blocks).filter(|blocks| !blocks.is_empty())
    }
}

/// Files are in order of time, roughly, so the newest rows are found soonest from the end.
pub(super) fn goes_backwards(scan: &Scan) -> bool {
    leading_column(scan).is_some_and(|(_, order)| order.descending)
}

pub(super) struct Plan {
    pub scan: Arc<Scan>,
    pub inputs: Arc<[Input]>,
    /// The inputs before this one are in `done`.
    pub first: usize,
    pub done: Partial,
    /// For each key, or for none.
    pub vocabularies: Vec<Option<Arc<Vocabulary>>>,
    pub hashes: Arc<CodeTables<u32>>,
    pub patience: Patience,
    pub limits: Limits,
    pub lanes: usize,
}

pub(super) struct Job {
    plan: Plan,
    memory: Arc<Memory>,
    disk: Arc<Disk>,
    shared: Mutex<Shared>,
}

/// Invariant: every block is in `claims`, or with a lane that is `seated`, or in `spare`. The last seated lane leaves
/// only when there are no claims, so the scan is then complete.
struct Shared {
    claims: VecDeque<Claim>,
    unclaimed_blocks: usize,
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
}

impl Job {
    pub fn new(
        plan: Plan,
        stats: Stats,
        memory: Arc<Memory>,
        disk: Arc<Disk>,
        turn: Option<Turn>,
    ) -> (Arc<Self>, oneshot::Receiver<Outcome>) {
        let claims = Claim::all(&plan.inputs, plan.first, goes_backwards(&plan.scan));
        let (reply, outcome) = oneshot::channel();
        let shared = Shared {
            unclaimed_blocks: claims.iter().map(|claim| claim.blocks.len()).sum(),
            claims,
            seated: 0,
            claiming: 0,
            spare: None,
            stats,
            bar: i64::MAX,
            bytes: 0,
            crowded: false,
            served: Duration::ZERO,
            turn,
            reply: Some(reply),
        };
        (Arc::new(Self { plan, memory, disk, shared: Mutex::new(shared) }), outcome)
    }

    pub async fn lane(self: Arc<Self>) {
        let mut work = pin!(self.work());
        let contained = |context: &mut Context| {
            contain(|| work.as_mut().poll(context)).map_or_else(|it| Poll::Ready(Err(it)), |it| it.map(Ok))
        };
        if let Err(message) = poll_fn(contained).await {
            self.end(Err(ScanError::Panicked(message)));
        }
    }

    async fn work(&self) {
        let Some(mut seat) = self.join() else { return };
        while !seat.left {
            let mut folder = Folder::new(&self.plan.scan, &self.plan.hashes).numbered(&self.plan.vocabularies);
            folder.patience = self.plan.patience;
            if let Err(error) = seat.work(&mut folder).await.and_then(|()| seat.leave(folder.end())) {
                return self.end(Err(error));
            }
        }
    }

    fn join(&self) -> Option<Seat<'_>> {
        let mut shared = self.shared.lock();
        (shared.is_wanted() && !shared.claims.is_empty() && !shared.crowded).then(|| {
            shared.seated += 1;
            shared.claiming += 1;
            Seat { job: self, bytes: 0, left: false }
        })
    }

    /// Whole inputs at first, since a lane pays for each dictionary that it meets; then less, so that all end together.
    fn claim(&self, backwards: bool) -> Option<Claim> {
        let mut shared = self.shared.lock();
        let most = shared.unclaimed_blocks.div_ceil(self.plan.lanes).next_multiple_of(STEP);
        let Some(next) = shared.claims.front_mut() else {
            shared.claiming -= 1;
            return None;
        };
        let claim = next.cut(most, backwards);
        if next.blocks.is_empty() {
            shared.claims.pop_front();
        }
        shared.unclaimed_blocks -= claim.blocks.len();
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
    async fn work(&mut self, folder: &mut Folder<'a>) -> Result<()> {
        let Plan { scan, inputs, .. } = &self.job.plan;
        let (backwards, mut slice) = (goes_backwards(scan), Slice::start());
        let mut current: Option<(usize, Reading)> = None;
        while let Some(mut claim) = self.job.claim(backwards) {
            let input = claim.input;
            let mut reading = match current.take() {
                Some((same, reading)) if same == input => reading,
                _ => Reading::new(scan, &inputs[input]).map_err(|error| error.at(input))?,
            };
            while let Some(blocks) = claim.step(&reading, backwards) {
                folder.fold(&mut reading, blocks).map_err(|error| error.at(input))?;
                if let Some(lasted) = slice.over() {
                    self.job.charge(lasted)?;
                    if !self.report(folder, &claim)? {
                        return Ok(());
                    }
                    slice.renew().await;
                }
                if reading.selector.is_hopeless() || folder.is_satisfied() {
                    break;
                }
            }
            current = Some((input, reading));
        }
        Ok(())
    }

    fn hold(&mut self, shared: &mut Shared, bytes: usize) {
        self.job.memory.used.fetch_add(bytes.wrapping_sub(self.bytes), Relaxed);
        shared.bytes = shared.bytes + bytes - self.bytes;
        self.bytes = bytes;
    }

    /// Accounts for the lane's memory. Returns whether to go on; if not, `rest` has been given back.
    fn report(&mut self, folder: &mut Folder, rest: &Claim) -> Result<bool> {
        let Job { plan: Plan { limits, .. }, memory, .. } = self.job;
        let (bytes, mut shared) = (folder.heap_bytes(), self.job.shared.lock());
        let grew = bytes > self.bytes;
        self.hold(&mut shared, bytes);
        shared.bar = shared.bar.min(folder.bar);
        folder.bar = shared.bar;
        if !shared.is_wanted() {
            return Err(ScanError::Internal("nobody is waiting".into()));
        }
        limits.check(folder.partial_bytes())?;
        let pool_is_full = grew && shared.bytes > FREE_BYTES && memory.used.load(Relaxed) > memory.budget;
        // Lanes grow alike, so their tables all double at about the same moment.
        if shared.bytes <= limits.memory_bytes / 2 && !pool_is_full {
            return Ok(true);
        }
        // Lanes mostly hold the same groups, so fewer of them need less. Only merging shows how much less.
        shared.crowded = true;
        let is_over = shared.bytes > limits.memory_bytes;
        if shared.claiming > 1 || is_over && (limits.memory_bytes / LEAST_SHARE..shared.bytes).contains(&bytes) {
            shared.claiming -= 1;
            shared.unclaimed_blocks += rest.blocks.len();
            shared.claims.extend(Some(rest.clone()).filter(|rest| !rest.blocks.is_empty()));
            return Ok(false);
        }
        // What it adds to a vocabulary is not its own, but must be bounded too.
        limits.check(bytes / 2)?;
        if pool_is_full && !is_over {
            return Err(ScanError::Overloaded("other queries hold a node's memory; try again".into()));
        }
        Ok(true)
    }

    /// Merges with the spare for as long as there is one, then becomes it, or else is the result. The last lane keeps
    /// its seat if there are claims left.
    fn leave(&mut self, (mut partial, stats): (Partial, Stats)) -> Result<()> {
        let job = self.job;
        let mut shared = job.shared.lock();
        shared.stats += stats;
        while let Some((spare, bytes)) = shared.spare.take().filter(|_| shared.is_wanted()) {
            self.bytes += bytes;
            MutexGuard::unlocked(&mut shared, || partial.absorb(&job.plan.scan, spare));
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

//! Keeps one table's costly expressions from holding up the jobs of other tables.
//!
//! A step of a job that evaluates expressions, such as a summary's keys or a deletion's condition, may hold the memory
//! for jobs only for a CPU time that follows from the size of its inputs. If that is not enough, it starts again in the
//! *slow lane*, which has memory of its own. In both places it ends soon after its job does.
//!
//! A step cannot be put aside, and may stay in the lane for an hour. So some of the lane is kept for jobs that purge deleted
//! rows, which somebody is waiting for.

use crate::{Config, Server, job::JobContext};
use baton_scan::Input;
use baton_types::{Budget, QueryError, work_budget};
use baton_wire::CallError;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout_at,
};

/// The CPU time that every step may take, and what is added for each row and each decoded byte of its inputs. Ordinary
/// steps take a tenth of this or less.
const STEP_TIME: Duration = Duration::from_secs(2);
const ROW_NANOS: u64 = 5_000;
const BYTE_NANOS: u64 = 20;
/// A step that its job can do without may take this many times as long in the slow lane.
const OPTIONAL_SLOWDOWN: u32 = 10;
/// A job that has run for this long does without such steps, since no other job can rewrite its segments meanwhile.
const OPTIONAL_DEADLINE: Duration = Duration::from_secs(600);
/// The slow lane has places for this many jobs, or for one for every two threads. That is half of what a server is given
/// at most, so the other half is left for jobs that end soon.
const MIN_PLACES: usize = 4;

pub(crate) struct SlowLane {
    /// A job has one from its first slow step to its end.
    places: Arc<Semaphore>,
    /// A job that purges nothing needs one of these too. There is one less of them.
    other_places: Arc<Semaphore>,
    /// The memory for jobs that purge, and for the others. A step that needs more than all of one has it alone.
    purge_memory: Budget,
    other_memory: Budget,
}

/// A job's place in the slow lane.
pub(crate) struct Place {
    _permits: (OwnedSemaphorePermit, Option<OwnedSemaphorePermit>),
}

impl SlowLane {
    pub fn new(config: &Config) -> Self {
        let places = (config.threads / 2).max(MIN_PLACES);
        Self {
            places: Arc::new(Semaphore::new(places)),
            other_places: Arc::new(Semaphore::new(places - 1)),
            purge_memory: Budget::new(config.job_bytes / 4),
            other_memory: Budget::new(config.job_bytes / 4),
        }
    }

    /// A job that gets no place fails and is tried again later, since it would keep its slot for as long as it waited.
    fn admit(&self, run: &JobContext) -> Result<(), CallError> {
        let mut place = run.slow_place.lock();
        if place.is_none() {
            let is_full =
                |_| QueryError::Overloaded("its expressions are costly, and the server's slow lane is full".into());
            let take = |places: &Arc<Semaphore>| places.clone().try_acquire_owned().map_err(is_full);
            let other = if run.purges { None } else { Some(take(&self.other_places)?) };
            *place = Some(Place { _permits: (take(&self.places)?, other) });
        }
        Ok(())
    }
}

/// What a step that evaluates expressions may take outside of the slow lane.
#[derive(Clone, Copy)]
pub(crate) struct Allowance {
    pub memory: u64,
    pub cpu: Duration,
}

/// Whether a job can do without a step that is too slow.
#[derive(Clone, Copy)]
pub(crate) enum Need {
    Required,
    Optional,
}

/// The CPU time that a step over these inputs may take outside of the slow lane.
pub(crate) fn cpu_allowance(inputs: &[Input]) -> Duration {
    let nanos = |input: &Input| {
        ROW_NANOS * input.segment.sections()[input.section].rows() as u64 + BYTE_NANOS * input.segment.decoded_bytes()
    };
    STEP_TIME + Duration::from_nanos(inputs.iter().map(nanos).sum())
}

impl Server {
    /// As [`Self::step`], for work that evaluates expressions over `inputs`, and must be done however long it takes.
    pub(crate) async fn scan_step<T: Send + 'static>(
        &self,
        run: &JobContext,
        memory: u64,
        inputs: &[Input],
        work: impl FnOnce(&[Input]) -> T + Clone + Send + 'static,
    ) -> Result<T, CallError> {
        let (allowance, inputs) = (Allowance { memory, cpu: cpu_allowance(inputs) }, Arc::<[Input]>::from(inputs));
        let work = move || work(&inputs);
        let done = match self.step_within(run, allowance, work.clone()).await? {
            None => self.slow_step(run, Need::Required, allowance, work).await?,
            done => done,
        };
        Ok(done.expect("a required step is never given up"))
    }

    /// Runs a step in the slow lane, after `allowance` was not enough for it. `None` if it is optional, and was given up.
    pub(crate) async fn slow_step<T: Send + 'static>(
        &self,
        run: &JobContext,
        need: Need,
        allowance: Allowance,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<Option<T>, CallError> {
        self.slow_lane.admit(run)?;
        metrics::counter!("baton_server_slow_job_steps_total").increment(1);
        let in_lane = async |cpu| {
            let memory = if run.purges { &self.slow_lane.purge_memory } else { &self.slow_lane.other_memory };
            let lane = memory.reserve(allowance.memory).await;
            let work = move || {
                let _until_done = lane;
                work()
            };
            self.step_within(run, Allowance { memory: 0, cpu }, work).await
        };
        match need {
            Need::Required => in_lane(Duration::MAX).await,
            Need::Optional => {
                let done = timeout_at(run.started + OPTIONAL_DEADLINE, in_lane(OPTIONAL_SLOWDOWN * allowance.cpu));
                done.await.unwrap_or(Ok(None))
            }
        }
    }

    /// Runs a step, or returns `None` once it has used up its CPU time. Dropping the future stops the work.
    pub(crate) async fn step_within<T: Send + 'static>(
        &self,
        run: &JobContext,
        Allowance { memory, cpu }: Allowance,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<Option<T>, CallError> {
        let (env, waiting) = (self.env.clone(), Arc::new(()));
        let waiter = Arc::downgrade(&waiting);
        let limited = move || {
            let started = env.thread_cpu();
            let may_go_on = || waiter.strong_count() > 0 && env.thread_cpu().saturating_sub(started) < cpu;
            work_budget::as_long_as(&may_go_on, work).ok()
        };
        Ok(self.step(run, memory, limited).await?.0)
    }
}

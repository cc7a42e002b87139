//! Runs the compactions and summaries that [`crate::upkeep`] finds due: plan, run on a server, load, commit.

use crate::{
    Config,
    copies::load_and_commit,
    cpu_budget::CpuBudget,
    members::Member,
    mend::Suspects,
    placer::Placer,
    term::TICK,
    upkeep::{self, Task},
};
use baton_catalog::{Refusal, Role, SegmentEntry, Table};
use baton_types::{EnvExt, FileId, Interval, Intervals, Level, NodeId, TableId, Version};
use baton_wire::{CallError, JobStatus, RunJob};
use parking_lot::Mutex;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};
use tokio::time::{Instant, sleep};

/// A job on a server that goes on sending heartbeats is given up after this.
const TIMEOUT: Duration = Duration::from_secs(3_600);
/// After a failure a job's segments are left alone for this long, doubling up to `MOST_DOUBLINGS` times.
const BACK_OFF: Duration = Duration::from_millis(250);
const MOST_DOUBLINGS: u32 = 9;
/// Each time that a server dies under a job, the next job on those segments gets this many times less memory.
const SHRINK_PER_DEATH: u64 = 4;
/// Further deaths do not make a job smaller: memory is then not the cause.
const MOST_SHRINKS: u32 = 3;
/// After the second death the segments are set aside for the first of these times, after the third for the next, and so on.
const SET_ASIDE: [Duration; 4] =
    [Duration::from_secs(10), Duration::from_secs(60), Duration::from_secs(600), Duration::from_secs(3_600)];
const THREADS_A_JOB: usize = 4;
/// So that a long job does not hold up all others.
const FEWEST_SLOTS: usize = 2;
const ENDED_KEPT: usize = 100;
/// Time alone makes work due, so all of a table is looked at this often: once more for each `SMALL_TABLE` segments.
const REVIEW_EVERY: Duration = Duration::from_secs(10);
/// Up to this many segments, every look is at the whole table.
const SMALL_TABLE: usize = 20_000;

#[derive(Default)]
pub(crate) struct Jobs {
    tables: BTreeMap<TableId, Backlog>,
    /// By the first of their locks.
    running: BTreeMap<(TableId, FileId), Running>,
    ended: VecDeque<JobStatus>,
    backfill: CpuBudget,
}

/// Invariant: outside `windows` and `planning`, nothing was due in `seen` that is not `busy`.
struct Backlog {
    seen: Arc<Table>,
    windows: Intervals,
    planning: bool,
    reviewed: Instant,
    /// How many tasks the last look found and could not start.
    waiting: u64,
    /// The locks of the jobs that run or are backing off.
    busy: BTreeSet<FileId>,
    /// By the first lock of the job: how often it has failed, and where it last did.
    failures: BTreeMap<FileId, (u32, NodeId)>,
    /// By segment and kind of job: how many servers have died or fallen silent during such a job on it. Kinds are counted
    /// apart, or a few unrelated crashes during a segment's various jobs would add up and set all of them aside.
    deaths: BTreeMap<(FileId, &'static str), u32>,
    /// By the first lock of a job that is set aside: what operators are told.
    set_aside: BTreeMap<FileId, String>,
}

struct Running {
    server: NodeId,
    read_at: Version,
    reads: BTreeSet<FileId>,
    is_paced: bool,
    status: JobStatus,
}

/// Whether what is due differs for a reason other than the segments.
fn rules_differ(before: &Table, after: &Table) -> bool {
    before.physical.revision != after.physical.revision
        || before.tombstones != after.tombstones
        || !before.loads.keys().eq(after.loads.keys())
        || before.kept() != after.kept()
        || before.closing != after.closing
}

/// The months in which work may have become due.
fn changed(before: &Table, after: &Table) -> Intervals {
    if rules_differ(before, after) {
        return Intervals::all();
    }
    let only_moved = |old: &SegmentEntry, new: &SegmentEntry| {
        old.parent == new.parent && old.file == new.file && old.unprofitable == new.unprofitable
    };
    let changes = before.timeline.diff(&after.timeline);
    let segments = changes.filter(|(old, new)| !old.zip(*new).is_some_and(|(old, new)| only_moved(old, new)));
    let spans: Intervals =
        segments.flat_map(|(old, new)| new.or(old)).flat_map(|segment| segment.file.spans.iter()).collect();
    spans.widen(&Level::Month.grain())
}

impl Backlog {
    fn revisit(&mut self, intervals: impl Iterator<Item = Interval>) {
        self.windows = self.windows.union(&intervals.collect::<Intervals>().widen(&Level::Month.grain()));
    }

    fn observe(&mut self, table: &Arc<Table>) {
        self.windows = self.windows.union(&changed(&self.seen, table));
        self.seen = table.clone();
        self.failures.retain(|segment, _| table.timeline.get(*segment).is_some());
        self.deaths.retain(|(segment, _), _| table.timeline.get(*segment).is_some());
    }

    fn deaths(&self, task: &Task) -> u32 {
        task.locks.iter().filter_map(|segment| self.deaths.get(&(*segment, task.kind))).copied().max().unwrap_or(0)
    }

    /// The job may be what killed its server. Returns how long its segments are to be left alone.
    fn note_death(&mut self, task: &Task, node: &str) -> Duration {
        let deaths = self.deaths(task) + 1;
        self.deaths.extend(task.locks.iter().map(|segment| ((*segment, task.kind), deaths)));
        let Some(step) = (deaths as usize).checked_sub(2) else { return Duration::ZERO };
        let pause = SET_ASIDE[step.min(SET_ASIDE.len() - 1)];
        let why = format!(
            "a job ({}) is set aside for {} s, and will then run with less memory: {deaths} servers died or fell \
             silent while they ran it, the last being {node}; check that each really has its --memory",
            task.kind,
            pause.as_secs()
        );
        self.set_aside.insert(task.locks[0], why);
        pause
    }
}

impl Jobs {
    fn backlog(&mut self, table: &Arc<Table>) -> &mut Backlog {
        let backlog = self.tables.entry(table.id).or_insert_with(|| Backlog {
            seen: table.clone(),
            windows: Intervals::all(),
            planning: false,
            reviewed: Instant::now(),
            waiting: 0,
            busy: BTreeSet::new(),
            failures: BTreeMap::new(),
            deaths: BTreeMap::new(),
            set_aside: BTreeMap::new(),
        });
        backlog.observe(table);
        backlog
    }

    pub fn is_settled(&self, table: &Table) -> bool {
        self.tables.get(&table.id).is_some_and(|it| {
            it.windows.is_empty() && !it.planning && it.busy.is_empty() && changed(&it.seen, table).is_empty()
        })
    }

    /// Running or waiting.
    pub fn due(&self, table: TableId) -> u64 {
        let running = self.running.keys().filter(|(its, _)| *its == table).count() as u64;
        running + self.tables.get(&table).map_or(0, |backlog| backlog.waiting)
    }

    /// Why one of the table's jobs is set aside, if any is.
    pub fn set_aside(&self, table: TableId) -> Option<&str> {
        self.tables.get(&table)?.set_aside.values().next().map(String::as_str)
    }

    pub fn statuses(&self) -> Vec<JobStatus> {
        self.running.values().map(|job| &job.status).chain(self.ended.iter().rev()).cloned().collect()
    }

    /// A job that is on its way to a server would have to fetch again an input that is released first.
    pub fn spare_inputs(&self, server: NodeId, releases: &mut Vec<FileId>) {
        for job in self.running.values().filter(|job| job.server == server) {
            releases.retain(|file| !job.reads.contains(file));
        }
    }

    /// The lowest stamp on a file that a job may yet commit.
    pub fn oldest_stamp(&self) -> Option<Version> {
        self.running.values().map(|job| job.read_at).min()
    }

    /// How many more paced jobs may start, if `room` jobs of any kind could. They leave a slot to the other kinds.
    fn room_for_paced(&mut self, servers: &[Member], room: usize, config: &Config) -> usize {
        let threads = servers.iter().filter(|it| it.is_available()).map(|it| it.threads).sum();
        if !self.backfill.allows_job(config.backfill, threads, Instant::now()) {
            return 0;
        }
        let has_paced = self.running.values().any(|job| job.is_paced);
        let others_have_slots = self.running.values().any(|job| !job.is_paced);
        if others_have_slots { room } else { room.saturating_sub(1).max(usize::from(!has_paced)) }
    }

    /// The servers that have room for a job, with how much.
    fn vacancies<'a>(&self, servers: &'a [Member], most: usize) -> BTreeMap<NodeId, (usize, &'a Member)> {
        let available = servers.iter().filter(|it| it.is_available());
        let slots = |server: &Member| (server.threads as usize / THREADS_A_JOB).max(FEWEST_SLOTS).min(most);
        let mut vacancies: BTreeMap<_, _> = available.map(|it| (it.id, (slots(it), it))).collect();
        for job in self.running.values() {
            vacancies.entry(job.server).and_modify(|(free, _)| *free = free.saturating_sub(1));
        }
        vacancies.retain(|_, (free, _)| *free > 0);
        vacancies
    }
}

/// Runs the jobs of one term.
pub(crate) struct Scheduler {
    placer: Arc<Placer>,
    /// Gets the inputs of jobs that fail, since one of them may be damaged.
    suspects: Arc<Suspects>,
    pub jobs: Mutex<Jobs>,
}

impl Scheduler {
    pub fn new(placer: Arc<Placer>, suspects: Arc<Suspects>) -> Self {
        Self { placer, suspects, jobs: Mutex::default() }
    }
}

pub(crate) async fn run(scheduler: Arc<Scheduler>) {
    let term = &scheduler.placer.term;
    for round in 0.. {
        let started = Instant::now();
        let mut tables: Vec<_> = term.catalog().tables.keys().copied().collect();
        scheduler.jobs.lock().tables.retain(|id, _| tables.contains(id));
        // Each table is first in turn.
        let first = round % tables.len().max(1);
        tables.rotate_left(first);
        for table in tables {
            plan(&scheduler, table).await;
        }
        // Planning takes at most a fifth of one core.
        sleep((4 * started.elapsed()).clamp(TICK, REVIEW_EVERY)).await;
    }
}

async fn plan(scheduler: &Arc<Scheduler>, id: TableId) -> Option<()> {
    let term = &scheduler.placer.term;
    let servers = term.members(Role::Server);
    let (table, version, windows, busy, failures, vacant, room, paced_room) = {
        let mut jobs = scheduler.jobs.lock();
        let vacancies = jobs.vacancies(&servers, term.config.job_slots);
        let room: usize = vacancies.values().map(|(free, _)| free).sum();
        let vacant: BTreeSet<_> = vacancies.into_keys().collect();
        let paced_room = jobs.room_for_paced(&servers, room, &term.config);
        // Read under the lock: a job gives up its locks only after its commit.
        let catalog = term.catalog();
        let table = catalog.tables.get(&id)?.clone();
        let backlog = jobs.backlog(&table);
        let size = table.timeline.len() / SMALL_TABLE;
        let review = backlog.reviewed.elapsed() >= REVIEW_EVERY * (1 + size as u32);
        if table.timeline.is_empty() {
            (backlog.windows, backlog.waiting) = Default::default();
            return None;
        }
        if room == 0 || backlog.windows.is_empty() && !review {
            return None;
        }
        let mut windows = std::mem::take(&mut backlog.windows);
        backlog.planning = !windows.is_empty();
        if review || size == 0 || windows == Intervals::all() {
            (windows, backlog.reviewed) = (Intervals::all(), Instant::now());
        }
        (table, catalog.version, windows, backlog.busy.clone(), backlog.failures.clone(), vacant, room, paced_room)
    };

    let (planned_from, now, policy) = (table.clone(), term.env.now(), term.config.policy.fitted_to(&servers));
    let planning = term.env.compute(move || {
        let (mut busy, mut tasks) = (busy, Vec::new());
        for window in windows.iter().rev() {
            let due = upkeep::due(&planned_from, version, now, window, &busy, &policy);
            busy.extend(due.iter().flat_map(|task| &task.locks));
            tasks.extend(due);
        }
        let (deferred, mut tasks): (Vec<_>, Vec<_>) = tasks.into_iter().partition(|task| task.is_deferred);
        tasks.sort_by_cached_key(|task| task.start_order(&planned_from, &vacant));
        let allowed = tasks.partition_point(|task| !task.is_paced) + paced_room;
        let mut waiting = tasks.split_off(room.min(allowed).min(tasks.len()));
        waiting.extend(deferred);
        let failed = |task: &Task| failures.get(&task.locks[0]).map_or(0, |(doublings, _)| doublings + 1);
        let tasks = tasks.into_iter().map(|task| (failed(&task), task));
        let tasks = tasks.map(|(failures, task)| task.after_failures(failures, &planned_from));
        (tasks.map(|task| (task.job(&planned_from), task)).collect::<Vec<_>>(), waiting)
    });
    let (starting, waiting) = planning.await;

    let mut jobs = scheduler.jobs.lock();
    for (mut job, task) in starting {
        let failed_on = jobs.tables[&id].failures.get(&task.locks[0]).map(|(_, server)| *server);
        let reads: BTreeSet<_> = job.iter().flat_map(|it| it.inputs()).map(|piece| piece.file.id).collect();
        let held = bytes_held(&table, &reads);
        let vacancies = jobs.vacancies(&servers, term.config.job_slots).into_values();
        let fitness =
            |(free, it): &(usize, &Member)| (Some(it.id) != failed_on, held.get(&it.id), *free, Reverse(it.id));
        let (_, server) = vacancies.max_by_key(fitness).expect("only this task fills vacancies");
        let deaths = jobs.tables[&id].deaths(&task);
        if let Some(job) = job.as_mut().filter(|_| deaths > 0 && server.job_bytes > 0) {
            job.memory_bytes = server.job_bytes / SHRINK_PER_DEATH.pow(deaths.min(MOST_SHRINKS));
        }
        let status = JobStatus {
            table: id,
            kind: task.kind.into(),
            interval: task.interval,
            node: server.node.name.clone(),
            inputs: task.locks.len() as u64,
            rows: task.rows,
            started: term.env.now(),
            ended: None,
            error: None,
        };
        jobs.running.insert(
            (id, task.locks[0]),
            Running { server: server.id, read_at: version, reads, is_paced: task.is_paced, status },
        );
        jobs.tables.get_mut(&id)?.busy.extend(&task.locks);
        term.spawn(perform(scheduler.clone(), id, server.id, task, job));
    }
    let backlog = jobs.tables.get_mut(&id)?;
    backlog.revisit(waiting.iter().map(|task| task.interval));
    (backlog.planning, backlog.waiting) = (false, waiting.len() as u64);
    Some(())
}

/// How many of the job's input bytes each server has on its disk.
fn bytes_held(table: &Table, inputs: &BTreeSet<FileId>) -> BTreeMap<NodeId, u64> {
    let mut held = BTreeMap::new();
    for segment in inputs.iter().filter_map(|id| table.timeline.get(*id)) {
        segment.holders.iter().for_each(|holder| *held.entry(*holder).or_default() += segment.file.file.bytes);
    }
    held
}

/// What a job that fails or is refused has written, the sweep for garbage finds.
async fn perform(scheduler: Arc<Scheduler>, table: TableId, server: NodeId, task: Task, job: Option<RunJob>) {
    let term = &scheduler.placer.term;
    let (started, first) = (Instant::now(), task.locks[0]);
    let mut server_died = false;
    let outcome = async {
        let mut outputs = Vec::new();
        if let Some(job) = job {
            // Waiting out a silence may cost as much time as starting again elsewhere would.
            let done = term.call_bearing(server, job, TIMEOUT, |worked| worked).await;
            server_died = matches!(done, Err(CallError::Unreachable(_)));
            // A job that failed does not say what it took, so it counts as one busy thread.
            let cpu = done.as_ref().map_or(started.elapsed(), |done| done.cpu);
            metrics::counter!("baton_job_cpu_milliseconds_total", "kind" => task.kind)
                .increment(cpu.as_millis() as u64);
            if task.is_paced {
                scheduler.jobs.lock().backfill.charge(cpu);
            }
            outputs = done?.files;
        }
        let (ops, files) = task.conclude(outputs);
        load_and_commit(&scheduler.placer, table, &files, ops).await
    };
    let outcome = outcome.await;
    if let Err(CallError::Failed(_)) = outcome {
        let reads = scheduler.jobs.lock().running[&(table, first)].reads.clone();
        scheduler.suspects.add(table, reads);
    }
    let result = match &outcome {
        Ok(()) => "done",
        Err(CallError::Refused(Refusal::Stale(_) | Refusal::NotFound(_))) => "overtaken",
        Err(_) => "failed",
    };
    metrics::counter!("baton_jobs_total", "kind" => task.kind, "result" => result).increment(1);
    metrics::counter!("baton_job_rows_total", "kind" => task.kind, "result" => result).increment(task.rows);
    metrics::histogram!("baton_job_seconds", "kind" => task.kind).record(started.elapsed());
    let error = outcome.err().map(|error| error.to_string());
    let problem = error.as_ref().filter(|_| result == "failed");
    term.report(table, "jobs", problem.map(|error| format!("a job ({}) failed: {error}", task.kind)));

    let back_off = {
        let mut jobs = scheduler.jobs.lock();
        let status = jobs.running.remove(&(table, first)).expect("it was running").status;
        let node = status.node.clone();
        jobs.ended.push_back(JobStatus { ended: Some(term.env.now()), error: error.clone(), ..status });
        if jobs.ended.len() > ENDED_KEPT {
            jobs.ended.pop_front();
        }
        jobs.tables.get_mut(&table).filter(|_| error.is_some()).map(|backlog| {
            let doublings = backlog.failures.get(&first).map_or(0, |(count, _)| (count + 1).min(MOST_DOUBLINGS));
            backlog.failures.insert(first, (doublings, server));
            let set_aside = if server_died { backlog.note_death(&task, &node) } else { Duration::ZERO };
            set_aside.max(BACK_OFF * (1 << doublings))
        })
    };
    if let Some(back_off) = back_off {
        sleep(back_off).await;
    }
    if let Some(backlog) = scheduler.jobs.lock().tables.get_mut(&table) {
        backlog.set_aside.remove(&first);
        task.locks.iter().for_each(|segment| _ = backlog.busy.remove(segment));
        backlog.revisit([task.interval].into_iter());
    }
}

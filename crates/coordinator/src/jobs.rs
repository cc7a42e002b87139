//! Runs the compactions and summaries that [`crate::upkeep`] finds due: plan, run on a server, load, commit.

use crate::{
    Config,
    copies::{NewFile, load_and_commit},
    cpu_budget::{ByteBudget, CpuBudget},
    members::{Liveness, Member},
    placer::Placer,
    suspects::Suspects,
    term::{TICK, Term},
    upkeep::{self, UpkeepPolicy, UpkeepTask},
};
use baton_catalog::{Refusal, Role, SegmentEntry, Table};
use baton_types::{
    EnvExt, FileId, Interval, Intervals, Level, Millis, NodeId, QueryError, TableId, Version, scan::Precision,
};
use baton_wire::{CallError, JobStatus, Ping, RunJob};
use parking_lot::Mutex;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};
use tokio::time::{Instant, sleep};

/// The timeout of a job whose server goes on sending heartbeats.
const TIMEOUT: Duration = Duration::from_secs(3_600);
/// After a failure a job's segments are left alone for this long, which doubles with each further failure.
const BACK_OFF: Duration = Duration::from_millis(250);
/// [`BACK_OFF`] doubles at most this often, to about two minutes.
const MAX_DOUBLINGS: u32 = 9;
/// The least back-off of a job that found its server's slow lane full. Each try takes seconds from other tables' jobs.
const OVERLOADED_BACK_OFF: Duration = Duration::from_secs(120);
/// Each time that a server dies under a job, the next job on those segments gets this many times less memory.
const SHRINK_PER_DEATH: u64 = 4;
/// After this many deaths a job is not made smaller still, since memory is then not the cause.
const MAX_SHRINKS: u32 = 3;
/// After the second death the segments are set aside for the first of these times, after the third for the next, and so on.
const SET_ASIDE: [Duration; 4] =
    [Duration::from_secs(10), Duration::from_secs(60), Duration::from_secs(600), Duration::from_secs(3_600)];
/// A server runs one job at a time for each this many of its threads.
const THREADS_PER_JOB: usize = 4;
/// Even a small server runs this many jobs at a time, so that a long job does not hold up all others.
const MIN_SLOTS: usize = 2;
/// A job that has run for this long keeps its slot from no table that has none, so that no table can hold up another.
const LONG_JOB: Duration = Duration::from_secs(10);
/// With those that are started beside long ones, a server has at most this many jobs for each of its slots.
const MAX_JOBS_PER_SLOT: usize = 4;
/// So many paced jobs of a table start at once, before their budgets are looked at again.
const PACED_AT_ONCE: usize = 4;
/// A job's output crosses the network at most so often: to deep storage, and from there to its two holders.
const OUTPUT_TRANSFERS: u64 = 3;
/// How often a running job looks whether its table and its segments are still there.
const CANCEL_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How many jobs that have ended are kept for operators to see.
const ENDED_KEPT: usize = 100;
/// Time alone makes work due, so all of a table is planned this often. Each `SMALL_TABLE` segments add as much again.
const REVIEW_EVERY: Duration = Duration::from_secs(10);
/// A table with fewer segments than this is always planned whole, since that is quick.
const SMALL_TABLE: usize = 20_000;
/// How often a job that is set aside looks whether its server has survived after all.
const SURVIVAL_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How long a server may take to show that it is alive, before it is given a job.
const PING_TIMEOUT: Duration = Duration::from_secs(10);

/// The jobs that are due, running or lately ended.
#[derive(Default)]
pub(crate) struct Jobs {
    tables: BTreeMap<TableId, Backlog>,
    /// The running jobs, by their table and the first segment that they lock.
    running: BTreeMap<(TableId, FileId), Running>,
    ended: VecDeque<JobStatus>,
    backfill: CpuBudget,
    backfill_bytes: ByteBudget,
}

/// Tells one run of a server from all others.
type Incarnation = Option<u64>;

/// What is left to plan in one table.
///
/// Invariant: unless `planning` is set, all the work that is due in `seen` is within `windows`, or on `busy` segments.
struct Backlog {
    /// The table as it was last looked at.
    seen: Arc<Table>,
    /// The times in which work may be due.
    windows: Intervals,
    /// Whether some windows have been taken out, and are being planned now.
    planning: bool,
    /// When the whole table was last planned.
    reviewed: Instant,
    /// How many tasks the last planning found and could not start.
    waiting: u64,
    /// The segments of the jobs that are running or backing off.
    busy: BTreeSet<FileId>,
    /// The failures of each job, by its first segment.
    failures: BTreeMap<FileId, Failures>,
    /// What operators are told about each job that has failed and not yet succeeded, by its first segment and its kind.
    problems: BTreeMap<(FileId, &'static str), String>,
    /// The runs of servers that have died or fallen silent during a job, by segment and kind of job. Kinds are counted
    /// apart, or a few unrelated crashes during a segment's various jobs would add up and set all of them aside.
    deaths: BTreeMap<(FileId, &'static str), BTreeSet<Incarnation>>,
    /// What operators are told about each job that is set aside, by the job's first segment.
    set_aside: BTreeMap<FileId, String>,
}

/// What is remembered of a job that has failed.
#[derive(Clone, Default)]
struct Failures {
    count: u32,
    /// The servers on which it has failed, the latest last. It is tried on all servers in turn.
    servers: Vec<NodeId>,
    /// How often a server that stayed alive has failed it with less than all its memory. Each time takes back one shrink.
    starvations: u32,
}

impl Failures {
    /// Counts a failure on this server, and returns how long the job's segments are to be left alone.
    fn note(&mut self, server: NodeId, was_starved: bool) -> Duration {
        let back_off = BACK_OFF * (1 << self.count.min(MAX_DOUBLINGS));
        self.count = (self.count + 1).min(MAX_DOUBLINGS + 1);
        self.servers.retain(|it| *it != server);
        self.servers.push(server);
        self.starvations += u32::from(was_starved);
        back_off
    }
}

/// A job that a server is running.
struct Running {
    server: NodeId,
    /// The version that the job was planned from, which its files have as their stamp.
    read_at: Version,
    /// The files that the job reads.
    reads: BTreeSet<FileId>,
    is_paced: bool,
    /// What the budget of bytes has been charged for its output, before that is known.
    estimated_bytes: u64,
    /// Whether it got less memory than usual, because servers have died under it.
    is_shrunk: bool,
    started: Instant,
    status: JobStatus,
}

/// Whether the work that is due may differ between two versions of a table for a reason other than its segments.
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
    /// Marks the months of these intervals to be planned again.
    fn revisit(&mut self, intervals: impl Iterator<Item = Interval>) {
        self.windows = self.windows.union(&intervals.collect::<Intervals>().widen(&Level::Month.grain()));
    }

    fn observe(&mut self, table: &Arc<Table>) {
        self.windows = self.windows.union(&changed(&self.seen, table));
        self.seen = table.clone();
        self.failures.retain(|segment, _| upkeep::is_lockable(table, *segment));
        self.problems.retain(|(segment, _), _| upkeep::is_lockable(table, *segment));
        self.deaths.retain(|(segment, _), _| upkeep::is_lockable(table, *segment));
    }

    /// Replaces what operators are told about jobs of this kind on these segments. Only a first failure is logged.
    fn note_outcome(&mut self, task: &UpkeepTask, failure: Option<&CallError>) {
        let earlier = task.locks.iter().filter_map(|segment| self.problems.remove(&(*segment, task.kind))).count();
        if let Some(error) = failure {
            let problem = |why| format!("a job ({}) failed: {why}", task.kind);
            if earlier == 0 {
                tracing::warn!(table = %self.seen.id, problem = problem(without_values(error)));
            }
            self.problems.insert((task.locks[0], task.kind), problem(error.to_string()));
        }
    }

    fn deaths(&self, task: &UpkeepTask) -> u32 {
        let of_segments = task.locks.iter().filter_map(|segment| self.deaths.get(&(*segment, task.kind)));
        of_segments.map(|deaths| deaths.len() as u32).max().unwrap_or(0)
    }

    /// Counts the death of a server, which the job may have caused. Returns how long its segments are to be left alone.
    fn note_death(&mut self, task: &UpkeepTask, server: Incarnation, node: &str) -> Duration {
        for segment in &task.locks {
            self.deaths.entry((*segment, task.kind)).or_default().insert(server);
        }
        let deaths = self.deaths(task);
        let Some(step) = (deaths as usize).checked_sub(2) else { return Duration::ZERO };
        let pause = SET_ASIDE[step.min(SET_ASIDE.len() - 1)];
        let why = format!(
            "a job ({}) is set aside for up to {} s, and will then run with less memory: {deaths} servers died or fell \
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
            problems: BTreeMap::new(),
            deaths: BTreeMap::new(),
            set_aside: BTreeMap::new(),
        });
        backlog.observe(table);
        backlog
    }

    /// Whether no job of the table is running, and none is known or suspected to be due.
    pub fn is_settled(&self, table: &Table) -> bool {
        self.tables.get(&table.id).is_some_and(|it| {
            it.windows.is_empty() && !it.planning && it.busy.is_empty() && changed(&it.seen, table).is_empty()
        })
    }

    /// How many of the table's jobs are running or waiting.
    pub fn due(&self, table: TableId) -> u64 {
        let running = self.running.keys().filter(|(its, _)| *its == table).count() as u64;
        running + self.tables.get(&table).map_or(0, |backlog| backlog.waiting)
    }

    /// Why one of the table's jobs keeps failing, and why one is set aside, if any is.
    pub fn problems(&self, table: TableId) -> impl Iterator<Item = &str> {
        let firsts = self.tables.get(&table).map(|it| [it.problems.values().next(), it.set_aside.values().next()]);
        firsts.into_iter().flatten().flatten().map(String::as_str)
    }

    pub fn statuses(&self) -> Vec<JobStatus> {
        self.running.values().map(|job| &job.status).chain(self.ended.iter().rev()).cloned().collect()
    }

    /// Takes the inputs of the server's jobs out of `releases`. A job that is on its way would have to fetch them again.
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
        let has_bytes = self.backfill_bytes.allows_job(config.backfill, config.pace.total_bytes_per_s, Instant::now());
        if !(self.backfill.allows_job(config.backfill, threads, Instant::now()) && has_bytes) {
            return 0;
        }
        let has_paced = self.running.values().any(|job| job.is_paced);
        let others_have_slots = self.running.values().any(|job| !job.is_paced);
        if others_have_slots { room } else { room.saturating_sub(1).max(usize::from(!has_paced)) }
    }

    /// The servers that have free slots for a table's jobs, each with how many. None has more than `most` slots in all.
    /// A table that `is_idle`, with no job running, also gets one on each server where a [`LONG_JOB`] is in its way.
    fn vacancies<'a>(
        &self,
        servers: &'a [Member],
        most: usize,
        is_idle: bool,
    ) -> BTreeMap<NodeId, (usize, &'a Member)> {
        let available = servers.iter().filter(|it| it.is_available());
        let slots = |server: &Member| (server.threads as usize / THREADS_PER_JOB).max(MIN_SLOTS).min(most);
        let (mut counts, now) = (BTreeMap::<NodeId, (usize, usize)>::new(), Instant::now());
        for job in self.running.values() {
            let (all, recent) = counts.entry(job.server).or_default();
            *all += 1;
            *recent += usize::from(now - job.started < LONG_JOB);
        }
        let free = |server: &Member| {
            let (slots, (all, recent)) = (slots(server), counts.get(&server.id).copied().unwrap_or_default());
            let may_overtake = is_idle && recent < slots && all < MAX_JOBS_PER_SLOT * slots;
            slots.saturating_sub(all).max(may_overtake.into())
        };
        available.map(|it| (it.id, (free(it), it))).filter(|(_, (free, _))| *free > 0).collect()
    }
}

/// Runs the jobs of one term.
pub(crate) struct Scheduler {
    placer: Arc<Placer>,
    /// The inputs of jobs that fail are added to these, since one of them may be damaged.
    pub suspects: Arc<Suspects>,
    pub jobs: Mutex<Jobs>,
}

impl Scheduler {
    pub fn new(placer: Arc<Placer>, suspects: Arc<Suspects>) -> Self {
        Self { placer, suspects, jobs: Mutex::default() }
    }
}

/// Plans every table in turn, for as long as the term lasts.
pub(crate) async fn run(scheduler: Arc<Scheduler>) {
    let term = &scheduler.placer.term;
    for round in 0.. {
        let started = Instant::now();
        let mut tables: Vec<_> = term.catalog().tables.keys().copied().collect();
        scheduler.jobs.lock().tables.retain(|id, _| tables.contains(id));
        // The tables take turns at going first, so that none gets all the free slots.
        let first = round % tables.len().max(1);
        tables.rotate_left(first);
        for table in tables {
            plan(&scheduler, table).await;
        }
        // Planning takes at most a fifth of one core.
        sleep((4 * started.elapsed()).clamp(TICK, REVIEW_EVERY)).await;
    }
}

/// Starts as many of a table's due jobs as there are free slots. The result only says whether it got as far as planning.
async fn plan(scheduler: &Arc<Scheduler>, id: TableId) -> Option<()> {
    let term = &scheduler.placer.term;
    let servers = term.members(Role::Server);
    let is_idle = scheduler.jobs.lock().running.keys().all(|(table, _)| *table != id);
    let pressure = term.health.lock().store.level;
    let (table, version, windows, busy, failures, vacant, room, paced_room) = {
        let mut jobs = scheduler.jobs.lock();
        let vacancies = jobs.vacancies(&servers, term.config.job_slots, is_idle);
        let room: usize = vacancies.values().map(|(free, _)| free).sum();
        let vacant: BTreeSet<_> = vacancies.into_keys().collect();
        let paced_room = jobs.room_for_paced(&servers, room, &term.config).min(PACED_AT_ONCE);
        let (room, paced_room) = within_pressure((room, paced_room), jobs.running.len(), is_idle, pressure);
        // The catalog is read under the lock. A job unlocks its segments only after its commit, so each is either busy or replaced.
        let catalog = term.catalog();
        let table = catalog.tables.get(&id)?.clone();
        let backlog = jobs.backlog(&table);
        let size = table.timeline.len() / SMALL_TABLE;
        let review = backlog.reviewed.elapsed() >= REVIEW_EVERY * (1 + size as u32);
        if table.timeline.is_empty() && (table.keyed.is_none() || table.tombstones.is_empty()) {
            backlog.windows = Intervals::default();
            backlog.waiting = 0;
            return None;
        }
        if room == 0 || backlog.windows.is_empty() && !review {
            return None;
        }
        let mut windows = std::mem::take(&mut backlog.windows);
        backlog.planning = !windows.is_empty();
        if review || size == 0 || windows == Intervals::all() {
            windows = Intervals::all();
            backlog.reviewed = Instant::now();
        }
        (table, catalog.version, windows, backlog.busy.clone(), backlog.failures.clone(), vacant, room, paced_room)
    };

    let planned_from = table.clone();
    let now = term.env.now();
    let policy = UpkeepPolicy {
        expired_slack: term.config.expiry_undo.as_millis() as Millis,
        format: term.catalog().format,
        row_filters: term.catalog().row_filters(&table.spec.name).cloned().collect(),
        ..term.config.policy.fitted_to(&servers)
    };
    let available: BTreeSet<_> = servers.iter().filter(|it| it.is_available()).map(|it| it.id).collect();
    let planning = term.env.compute(move || {
        let mut busy = busy;
        let mut tasks = Vec::new();
        for window in windows.iter().rev() {
            let due = upkeep::due(&planned_from, version, now, window, &busy, &policy);
            busy.extend(due.iter().flat_map(|task| &task.locks));
            tasks.extend(due);
        }
        let (mut deferred, mut tasks): (Vec<_>, Vec<_>) = tasks.into_iter().partition(|task| task.is_deferred);
        tasks.sort_by_cached_key(|task| task.start_order(&planned_from, &vacant));
        deferred.extend(upkeep::take_waiting(&mut tasks, &planned_from, &available, vacant));
        let allowed = tasks.partition_point(|task| !task.is_paced) + paced_room;
        let mut waiting = tasks.split_off(room.min(allowed).min(tasks.len()));
        waiting.extend(deferred);
        let failed = |task: &UpkeepTask| failures.get(&task.locks[0]).map_or(0, |failures| failures.count);
        let tasks = tasks.into_iter().map(|task| (failed(&task), task));
        let tasks = tasks.map(|(failures, task)| task.after_failures(failures, &planned_from));
        (tasks.map(|task| (task.job(&planned_from), task)).collect::<Vec<_>>(), waiting)
    });
    let (starting, waiting) = planning.await;

    let mut jobs = scheduler.jobs.lock();
    for (mut job, task) in starting {
        let failures = jobs.tables[&id].failures.get(&task.locks[0]).cloned().unwrap_or_default();
        let reads: BTreeSet<_> = job.iter().flat_map(RunJob::files).map(|file| file.id).collect();
        let held = bytes_held(&table, &reads);
        let vacancies = jobs.vacancies(&servers, term.config.job_slots, is_idle).into_values();
        let last_failure = |server: NodeId| failures.servers.iter().position(|it| *it == server);
        let fitness =
            |(free, it): &(usize, &Member)| (Reverse(last_failure(it.id)), held.get(&it.id), *free, Reverse(it.id));
        let (_, server) = vacancies.max_by_key(fitness).expect("only this task fills vacancies");
        let shrinks = jobs.tables[&id].deaths(&task).saturating_sub(failures.starvations).min(MAX_SHRINKS);
        let is_shrunk = shrinks > 0 && server.job_bytes > 0;
        if let Some(job) = job.as_mut().filter(|_| is_shrunk) {
            job.memory_bytes = server.job_bytes / SHRINK_PER_DEATH.pow(shrinks);
        }
        let estimated_bytes: u64 =
            reads.iter().filter_map(|id| table.timeline.get(*id)).map(|it| it.file.file.bytes).sum();
        if task.is_paced {
            let fetched_bytes = estimated_bytes - held.get(&server.id).unwrap_or(&0);
            jobs.backfill_bytes.charge((fetched_bytes + estimated_bytes) as f64);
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
            Running {
                server: server.id,
                read_at: version,
                reads,
                is_paced: task.is_paced,
                estimated_bytes,
                is_shrunk,
                started: Instant::now(),
                status,
            },
        );
        jobs.tables.get_mut(&id)?.busy.extend(&task.locks);
        term.spawn(perform(scheduler.clone(), id, server.id, task, job));
    }
    let backlog = jobs.tables.get_mut(&id)?;
    backlog.revisit(waiting.iter().map(|task| task.interval));
    backlog.planning = false;
    backlog.waiting = waiting.len() as u64;
    // A job that has failed may no longer be due, as after a change of the table's definition.
    if backlog.busy.is_empty() && backlog.windows.is_empty() {
        backlog.problems.clear();
    }
    Some(())
}

/// What is left of the `room` for all jobs and for paced ones, at this [pressure](crate::store_pressure) on deep storage. A table
/// that `is_idle` may always start one job.
fn within_pressure((room, paced_room): (usize, usize), running: usize, is_idle: bool, pressure: u8) -> (usize, usize) {
    if pressure == 0 {
        return (room, paced_room);
    }
    let left = ((room + running) >> pressure).saturating_sub(running);
    (left.max(is_idle.into()).min(room), paced_room.min(is_idle.into()))
}

/// How many of the job's input bytes each server has on its disk.
fn bytes_held(table: &Table, inputs: &BTreeSet<FileId>) -> BTreeMap<NodeId, u64> {
    let mut held = BTreeMap::new();
    for segment in inputs.iter().filter_map(|id| table.timeline.get(*id)) {
        segment.holders.iter().for_each(|holder| *held.entry(*holder).or_default() += segment.file.file.bytes);
    }
    held
}

/// Returns once the table or all these segments have gone, so that the result of a job on them cannot be committed.
async fn until_gone(term: &Term, table: TableId, segments: &[FileId]) -> CallError {
    let has_any = |table: &Arc<Table>| segments.iter().any(|segment| upkeep::is_lockable(table, *segment));
    while term.catalog().tables.get(&table).is_some_and(has_any) {
        sleep(CANCEL_CHECK_INTERVAL).await;
    }
    Refusal::NotFound("its segments have gone".into()).into()
}

/// A job's error for records that outlive its rows. An expression's error may quote a value, which only the table's problem has.
fn without_values(error: &CallError) -> String {
    match error {
        CallError::Query(QueryError::Invalid(_)) => {
            "its rows cannot be summarised; the table's problem says why".into()
        }
        other => other.to_string(),
    }
}

/// Runs a job on a server, commits its result, and unlocks its segments. The files of a job that fails or is refused are
/// left for the sweep for garbage.
async fn perform(scheduler: Arc<Scheduler>, table: TableId, server: NodeId, task: UpkeepTask, job: Option<RunJob>) {
    let term = &scheduler.placer.term;
    let started = Instant::now();
    let first = task.locks[0];
    let incarnation = term.member(server).map(|it| it.incarnation);
    let mut server_died = false;
    let outcome = async {
        let mut outputs = Vec::new();
        if let Some(job) = job {
            // A server counts as up for a moment after its death, and a job that never reached it has not killed it.
            term.call(server, Ping, PING_TIMEOUT).await?;
            // A silence is waited out for as long as the job has run, which is what starting again elsewhere would cost.
            let job = RunJob { precision: Precision::of(term.catalog().format), ..job }.sharing_filters();
            let done = tokio::select! {
                biased;
                done = term.call_tolerating_silence(server, job, TIMEOUT, |worked| worked) => done,
                gone = until_gone(term, table, &task.locks) => Err(gone),
            };
            server_died = matches!(done, Err(CallError::Unreachable(_)));
            // A job that failed does not report its CPU time, so it counts as one busy thread.
            let cpu = done.as_ref().map_or(started.elapsed(), |done| done.cpu);
            metrics::counter!("baton_job_cpu_milliseconds_total", "kind" => task.kind)
                .increment(cpu.as_millis() as u64);
            if task.is_paced {
                scheduler.jobs.lock().backfill.charge(cpu);
            }
            outputs = done?.files;
            let bytes: u64 = outputs.iter().map(|it| it.file.bytes).sum();
            metrics::counter!("baton_job_bytes_total", "kind" => task.kind).increment(bytes);
            if task.is_paced {
                let mut jobs = scheduler.jobs.lock();
                let estimate = jobs.running[&(table, first)].estimated_bytes;
                jobs.backfill_bytes.charge((OUTPUT_TRANSFERS * bytes) as f64 - estimate as f64);
            }
        }
        let (ops, files) = task.conclude(outputs);
        let former = term.catalog().tables.get(&table).and_then(|table| task.holders_relieved(table));
        load_and_commit(&scheduler.placer, table, &NewFile::all(files, Some(server)), former.as_deref(), ops).await
    };
    let outcome = outcome.await;
    if let Err(CallError::Failed(_)) = outcome {
        let reads = scheduler.jobs.lock().running[&(table, first)].reads.clone();
        scheduler.suspects.add(table, reads);
    }
    // A job is overtaken when another commit has replaced its inputs, which is no problem of the table's.
    let is_overtaken = matches!(outcome, Err(CallError::Refused(Refusal::Stale(_) | Refusal::NotFound(_))));
    let result = match &outcome {
        Ok(()) => "done",
        Err(_) if is_overtaken => "overtaken",
        Err(_) => "failed",
    };
    metrics::counter!("baton_jobs_total", "kind" => task.kind, "result" => result).increment(1);
    metrics::counter!("baton_job_rows_total", "kind" => task.kind, "result" => result).increment(task.rows);
    metrics::histogram!("baton_job_seconds", "kind" => task.kind).record(started.elapsed());
    let has_failed_alive = matches!(outcome, Err(CallError::Failed(_) | CallError::Query(_)));
    let was_overloaded = matches!(outcome, Err(CallError::Query(QueryError::Overloaded(_))));
    let error = outcome.as_ref().err().map(without_values);

    let back_off = {
        let mut jobs = scheduler.jobs.lock();
        let Running { status, is_shrunk, .. } = jobs.running.remove(&(table, first)).expect("it was running");
        if let Some(backlog) = jobs.tables.get_mut(&table) {
            backlog.note_outcome(&task, outcome.as_ref().err().filter(|_| !is_overtaken));
        }
        let node = status.node.clone();
        jobs.ended.push_back(JobStatus { ended: Some(term.env.now()), error: error.clone(), ..status });
        if jobs.ended.len() > ENDED_KEPT {
            jobs.ended.pop_front();
        }
        jobs.tables.get_mut(&table).filter(|_| error.is_some()).map(|backlog| {
            let back_off = backlog.failures.entry(first).or_default().note(server, is_shrunk && has_failed_alive);
            let set_aside = if server_died { backlog.note_death(&task, incarnation, &node) } else { Duration::ZERO };
            (if was_overloaded { back_off.max(OVERLOADED_BACK_OFF) } else { back_off }, set_aside)
        })
    };
    if let Some((back_off, set_aside)) = back_off {
        let set_aside_until = Instant::now() + set_aside;
        sleep(back_off.max(set_aside.min(SET_ASIDE[0]))).await;
        // If the same process is heard again, the job did not kill it: only a connection broke, or the server was paused.
        let has_survived = |it: Member| it.liveness == Liveness::Up && Some(it.incarnation) == incarnation;
        while Instant::now() < set_aside_until && !term.member(server).is_some_and(has_survived) {
            sleep(SURVIVAL_CHECK_INTERVAL).await;
        }
    }
    if let Some(backlog) = scheduler.jobs.lock().tables.get_mut(&table) {
        backlog.set_aside.remove(&first);
        for segment in &task.locks {
            backlog.busy.remove(segment);
        }
        backlog.revisit([task.interval].into_iter());
    }
}

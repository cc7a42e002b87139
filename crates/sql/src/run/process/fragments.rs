//! The worker processes of a server, which run the tasks of [fragments](crate::run::partitioned), one at a time each.
//!
//! The server sends a task. The worker then sends [`TaskRequest`]s, the last of which ends the task. Frames are those of a
//! broker's workers, with pages and runs in the place of rows.

use super::{
    Config, MAX_IDLE_BYTES, MEMORY_CHECK_INTERVAL, SWAP_STALL_TIMEOUT,
    child::{Child, MemoryGauge, PAUSE_CHECK_INTERVAL, Paused, Pipes},
    protocol, resident_limit,
    worker::{self, Link},
};
use crate::{
    Engine, Limits, error,
    run::partitioned::worker::{Server, SpillFolder, TaskRunner},
};
use async_trait::async_trait;
use baton_scan::partitioned::{Slice, Spill};
use baton_types::{
    ThreadUsage,
    shuffle::{FragmentWorkers, HoldDisk, Pace, Task, TaskError, TaskIo, TaskPace},
};
use futures::FutureExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    fmt, io,
    panic::AssertUnwindSafe,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::{Instant, sleep};

/// A worker that has had no task for this long ends, and with it whatever it has seen of any rows.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// A worker that is between two tasks of one stage is idle for less than this, and is kept whatever it holds.
const BETWEEN_TASKS: Duration = Duration::from_millis(100);
/// A task counts as swapped out once it holds its memory divided by this, beside what an idle worker may.
const LEFT_IN_MEMORY: usize = 32;
/// A task that spills holds this much more of the disk than it had filled at the last look.
const DISK_AHEAD_BYTES: u64 = 32 << 20;
const TIDY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Serialize, Deserialize)]
enum TaskRequest {
    /// The answer says whether there is a further page, and its frame has that page.
    Read {
        input: usize,
        reader: u64,
    },
    /// The frame has the chunks. It gets no answer.
    Write {
        rows: u64,
        chunk_bytes: Vec<u32>,
    },
    Done(Result<Duration, TaskError>),
}

/// A server's worker processes.
pub struct FragmentPool {
    /// Idle workers are kept in as much of its memory as tasks leave.
    config: Config,
    spill: Spill,
    /// The last has been idle for the shortest time.
    idle: Mutex<Vec<Idle>>,
    /// What the running tasks may hold together.
    task_bytes: AtomicUsize,
}

struct Idle {
    child: Child,
    since: Instant,
    bytes: usize,
}

/// Counts in [`FragmentPool::task_bytes`] until it is dropped.
struct Running<'a>(&'a AtomicUsize, usize);

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

impl fmt::Debug for FragmentPool {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        self.config.fmt(to)
    }
}

fn node_failed(error: impl fmt::Display) -> TaskError {
    TaskError::Node(format!("a SQL worker process failed: {error}"))
}

impl FragmentPool {
    /// The folder of `spill` is for these workers alone. Whatever it has is deleted.
    pub fn start(config: Config, spill: Spill) -> Arc<Self> {
        _ = std::fs::remove_dir_all(&spill.folder);
        _ = std::fs::create_dir_all(&spill.folder);
        let config = Config { swap_folder: spill.folder.clone(), ..config };
        let pool = Arc::new(Self { config, spill, idle: Mutex::default(), task_bytes: AtomicUsize::new(0) });
        tokio::spawn(Self::keep_tidying(Arc::downgrade(&pool)));
        pool
    }

    async fn keep_tidying(pool: Weak<Self>) {
        while let Some(pool) = pool.upgrade() {
            pool.tidy();
            sleep(TIDY_INTERVAL).await;
        }
    }

    /// Ends the idle workers that have waited too long, or that do not fit beside the tasks.
    fn tidy(&self) {
        let mut bytes = self.task_bytes.load(Relaxed);
        self.idle.lock().retain(|idle| {
            let (waited, fits) = (idle.since.elapsed(), bytes + idle.bytes <= self.config.memory);
            bytes += if fits { idle.bytes } else { 0 };
            waited < BETWEEN_TASKS || fits && waited < IDLE_TIMEOUT
        });
    }

    /// A worker that holds no more than a task of `memory_bytes` may.
    fn idle_or_new(&self, memory_bytes: usize) -> Result<Child, TaskError> {
        while let Some(Idle { mut child, bytes, .. }) = { self.idle.lock().pop() } {
            if child.is_alive() && bytes <= memory_bytes {
                return Ok(child);
            }
        }
        Child::start(&self.config).inspect(|child| child.pipes.widen()).map_err(node_failed)
    }
}

/// The inner result is the task's own.
async fn serve_task(
    pipes: &mut Pipes,
    task: (&Task, Option<SpillFolder>),
    io: &mut dyn TaskIo,
    pace: &TaskPace,
) -> io::Result<Result<Duration, TaskError>> {
    pipes.send_bytes(&task, &[]).await?;
    loop {
        let request = pipes.receive_bytes().await?;
        // A new process would die of the signals before it has set their handler.
        pace.allow_pauses();
        let served = match request {
            (TaskRequest::Done(ended), _) => return Ok(ended),
            (TaskRequest::Write { rows, chunk_bytes }, chunks) => io.write(rows, chunk_bytes, chunks.into()).await,
            (TaskRequest::Read { input, reader }, _) => match io.read(input, reader).await {
                Ok(page) => Ok(pipes.send_bytes(&page.is_some(), &page.unwrap_or_default()).await?),
                Err(error) => Err(error),
            },
        };
        if let Err(error) = served {
            return Ok(Err(error));
        }
        // This thread answers dashboards too.
        tokio::task::yield_now().await;
    }
}

/// The size of all files below `folder`. They come and go meanwhile.
fn bytes_in(folder: &std::path::Path) -> u64 {
    let size = |entry: std::fs::DirEntry| {
        entry.metadata().map_or(0, |it| if it.is_dir() { bytes_in(&entry.path()) } else { it.len() })
    };
    std::fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
}

/// Has a worker swap out until it holds at most `most_bytes`. Returns `None`, and lets it run on, if it does not get so far.
async fn swap_out(pid: Option<u32>, memory: &MemoryGauge, most_bytes: usize) -> Option<Paused> {
    #[cfg(target_os = "linux")]
    super::until_swapped_in(pid).await;
    let (mut paused, mut least, mut fell_at) = (Paused::new(pid), usize::MAX, Instant::now());
    paused.swap_out();
    while least > most_bytes && fell_at.elapsed() < SWAP_STALL_TIMEOUT {
        sleep(MEMORY_CHECK_INTERVAL).await;
        if let Some(held) = memory.private_bytes().filter(|held| *held < least) {
            (least, fell_at) = (held, Instant::now());
        }
    }
    (least <= most_bytes).then_some(paused)
}

#[async_trait]
impl FragmentWorkers for FragmentPool {
    async fn run(&self, task: &Task, io: &mut dyn TaskIo) -> Result<Duration, TaskError> {
        self.run_at(&TaskPace::default(), &mut |_| true, task, io).await
    }

    async fn run_at(
        &self,
        pace: &TaskPace,
        hold_disk: HoldDisk<'_>,
        task: &Task,
        io: &mut dyn TaskIo,
    ) -> Result<Duration, TaskError> {
        let make_folder =
            || std::fs::create_dir_all(&self.spill.folder).and_then(|()| tempfile::tempdir_in(&self.spill.folder));
        let folder = task.spills.then(make_folder).transpose().map_err(node_failed)?;
        // A task that fills its share starts again with more memory, and so with more of the disk.
        let share = task.memory_bytes as f64 / task.memory_bytes_of_all.max(task.memory_bytes) as f64;
        let bytes = (self.spill.bytes as f64 * share) as u64;
        let spill = folder.as_ref().map(|it| SpillFolder { path: it.path().into(), bytes });
        let mut child = self.idle_or_new(task.memory_bytes as usize)?;
        self.task_bytes.fetch_add(task.memory_bytes as usize, Relaxed);
        let _running = Running(&self.task_bytes, task.memory_bytes as usize);
        self.tidy();
        let (mut cpu, pid) = (child.cpu_meter(), child.pid());
        let is_too_large = async {
            let mut paused = None;
            while child.memory.private_bytes().unwrap_or(0) <= resident_limit(task.memory_bytes as usize) {
                sleep(if paused.is_some() { PAUSE_CHECK_INTERVAL } else { MEMORY_CHECK_INTERVAL }).await;
                cpu.iter_mut().for_each(|cpu| cpu.charge());
                match pace.get() {
                    None | Some(Pace::Running) => paused = None,
                    Some(Pace::Paused | Pace::SwappedOut) => paused = paused.or_else(|| Some(Paused::new(pid))),
                    Some(Pace::SwappingOut) => {
                        drop(paused);
                        paused =
                            swap_out(pid, &child.memory, MAX_IDLE_BYTES + task.memory_bytes as usize / LEFT_IN_MEMORY)
                                .await;
                        pace.set(if paused.is_some() { Pace::SwappedOut } else { Pace::Running });
                    }
                }
            }
        };
        let fills_disk = async {
            while hold_disk(bytes.min(bytes_in(folder.as_ref()?.path()) + DISK_AHEAD_BYTES)) {
                sleep(MEMORY_CHECK_INTERVAL).await;
            }
            Some(TaskError::OutOfDisk)
        };
        let ended = tokio::select! {
            biased;
            Some(error) = fills_disk => Ok(Err(error)),
            ended = serve_task(&mut child.pipes, (task, spill), io, pace) => ended,
            () = is_too_large => Ok(Err(TaskError::OutOfMemory)),
        };
        drop(cpu);
        if let Ok(Ok(took)) = ended {
            let bytes = child.memory.private_bytes().unwrap_or(0);
            self.idle.lock().push(Idle { child, since: Instant::now(), bytes });
            return Ok(took);
        }
        let had_run_out = child.kill().await;
        ended.unwrap_or_else(|error| Err(if had_run_out { TaskError::OutOfMemory } else { node_failed(error) }))
    }
}

/// The process exits if the server does not answer, since rows that are missing would make the result wrong.
impl Server for Mutex<Link> {
    fn read(&self, input: usize, reader: u64) -> Option<Vec<u8>> {
        let mut link = self.lock();
        let answer = link.send_bytes(&TaskRequest::Read { input, reader }, &[]).and_then(|()| link.receive_frame());
        let (message, page) = answer.unwrap_or_else(|_| std::process::exit(1));
        protocol::decode_message::<bool>(&message).unwrap_or_else(|_| std::process::exit(1)).then_some(page)
    }

    fn write(&self, rows: usize, Slice { chunk_bytes, chunks }: Slice) {
        let request = TaskRequest::Write { rows: rows as u64, chunk_bytes };
        self.lock().send_bytes(&request, &chunks).unwrap_or_else(|_| std::process::exit(1));
    }
}

/// As [`super::serve`], for a server's worker.
pub fn serve_fragments(limit_memory: fn(usize)) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    super::swap::block_signals();
    worker::until_parent_goes(move || {
        let mut runtime = baton_types::threads::local_runtime();
        #[cfg(target_os = "linux")]
        {
            runtime.on_thread_start(super::swap::block_signals).thread_keep_alive(super::swap::HELPER_IDLE_TIME);
            super::swap::enable(std::env::var_os(protocol::SWAP_FOLDER).unwrap_or_default().as_ref());
        }
        let runtime = runtime.build()?;
        let link = Arc::new(Mutex::new(Link::new()?));
        let engine = Engine::with_plan_cache(Limits { threads: 0, ..Limits::default() }, 0);
        let mut runner = TaskRunner::new(&engine);
        loop {
            let ((task, spill), _): ((Task, _), _) = link.lock().receive()?;
            limit_memory(task.memory_bytes as usize);
            let started = ThreadUsage::now();
            let run = AssertUnwindSafe(runner.run(&engine, (&task, spill), link.clone(), worker::replay));
            let ended = runtime.block_on(run.catch_unwind());
            let ended = ended.unwrap_or_else(|cause| Err(TaskError::Query(error::panicked(cause))));
            let took = ThreadUsage::now().since(started).cpu;
            link.lock().send_bytes(&TaskRequest::Done(ended.map(|()| took)), &[])?;
            limit_memory(isize::MAX as usize);
        }
    })
}

//! Runs the parts of loads on a server, each in a [worker process](crate::load_worker), and stores their segments.

use crate::{
    load_worker::{self, LoadTask, WorkerReport},
    machine::{self, Size},
};
use baton_catalog::Refusal;
use baton_segment::Segment;
use baton_server::Server;
use baton_sql::process::OUT_OF_MEMORY;
use baton_types::{EnvExt, LoadId, SegmentMeta, SystemEnv, Version, format};
use baton_wire::{CallError, GetLoadParts, Handler, LoadPartDone, LoadParts, Request, RunLoadPart, answer};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::BoxFuture};
use parking_lot::Mutex;
use std::{
    fmt::Display,
    os::unix::process::ExitStatusExt,
    process::Stdio,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};
use tokio::{io::AsyncWriteExt, process::Command, sync::Semaphore};
use tokio_util::codec::LengthDelimitedCodec;

/// The part of the memory for jobs that the workers share. The rest lets summaries and deletions go on.
const JOB_MEMORY_PERCENT: u64 = 75;
/// A server runs fewer workers than it has cores rather than give each less than this.
const LEAST_WORKER_BYTES: u64 = 192 << 20;
/// For each attempt at a part: how many workers' shares of memory it may take, and how much of one share it sorts in. Large
/// pages need more memory, and long strings need fewer rows at a time.
const MEMORY_ATTEMPTS: [(u64, u64); 3] = [(1, 35), (4, 20), (1_024, 10)];

/// A server that also runs the parts of loads.
pub struct LoadingServer {
    pub server: Arc<Server>,
    slots: u32,
    free_slots: Semaphore,
    worker_bytes: u64,
    running: Mutex<Vec<Weak<RunningPart>>>,
}

struct RunningPart {
    load: LoadId,
    part: u32,
    read_bytes: AtomicU64,
}

fn failed(error: impl Display) -> CallError {
    CallError::Failed(error.to_string())
}

impl LoadingServer {
    pub fn new(server: Arc<Server>, threads: usize) -> Arc<Self> {
        let memory = server.job_memory().total() * JOB_MEMORY_PERCENT / 100;
        let slots = (memory / LEAST_WORKER_BYTES).clamp(1, threads as u64);
        let (free_slots, running) = (Semaphore::new(slots as usize), Mutex::default());
        Arc::new(Self { server, slots: slots as u32, free_slots, worker_bytes: memory / slots, running })
    }

    fn parts_of(&self, load: LoadId) -> LoadParts {
        let running = self.running.lock();
        let parts = running.iter().filter_map(Weak::upgrade).filter(|it| it.load == load);
        LoadParts { slots: self.slots, read_bytes: parts.map(|it| (it.part, it.read_bytes.load(Relaxed))).collect() }
    }

    async fn run_part(&self, part: RunLoadPart) -> Result<LoadPartDone, CallError> {
        let (_slot, budget) = (self.free_slots.acquire().await, self.server.job_memory());
        for (shares, sorting_percent) in MEMORY_ATTEMPTS {
            let (bytes, sorting_bytes) =
                (budget.total().min(self.worker_bytes * shares), self.worker_bytes / 100 * sorting_percent);
            let _memory = budget.reserve(bytes).await;
            let task =
                LoadTask { part: part.clone(), memory_bytes: bytes as usize, sorting_bytes: sorting_bytes as usize };
            if let Some(done) = self.run_worker(task).await? {
                return Ok(done);
            }
            tracing::info!(load = %part.load, part.part, bytes, "a load's worker has run out of memory");
        }
        let limit = Size(budget.total() as usize >> 20 << 20);
        Err(Refusal::Invalid(format!(
            "reading a file takes more than a server's --job-memory of {limit}; add --on-client"
        ))
        .into())
    }

    /// `None` if the worker ran out of memory. Dropping the call kills the worker.
    async fn run_worker(&self, task: LoadTask) -> Result<Option<LoadPartDone>, CallError> {
        let RunLoadPart { load, part, read_at, .. } = task.part;
        let progress = Arc::new(RunningPart { load, part, read_bytes: 0.into() });
        self.running.lock().retain(|it| it.strong_count() > 0);
        self.running.lock().push(Arc::downgrade(&progress));

        let mut command = Command::new(machine::this_program().map_err(failed)?);
        command
            .arg(load_worker::ARGUMENT)
            .env_clear()
            .envs(std::env::vars_os().filter(|(name, _)| is_for_workers(name)));
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).kill_on_drop(true);
        let mut worker = command.spawn().map_err(|error| failed(format!("cannot start a worker: {error}")))?;
        let (mut input, output) = worker.stdin.take().zip(worker.stdout.take()).expect("both are piped");
        input.write_all(&format::encode(&task)).await.map_err(failed)?;
        drop(input);

        let (mut frames, mut files) =
            (LengthDelimitedCodec::builder().max_frame_length(usize::MAX).new_read(output), Vec::new());
        while let Some(Ok(frame)) = frames.next().await {
            match postcard::from_bytes(&frame).map_err(failed)? {
                WorkerReport::Read(bytes) => _ = progress.read_bytes.fetch_add(bytes, Relaxed),
                WorkerReport::Segment(bytes) => files.push(self.store(bytes, read_at).await?),
                WorkerReport::Done { filtered } => {
                    _ = worker.wait().await;
                    return Ok(Some(LoadPartDone { files, filtered, ..Default::default() }));
                }
                WorkerReport::Failed { why, may_pass: true } => return Err(failed(why)),
                WorkerReport::Failed { why, may_pass: false } => return Err(Refusal::Invalid(why).into()),
            }
        }
        let status = worker.wait().await.map_err(failed)?;
        match (status.code(), status.signal()) {
            (Some(OUT_OF_MEMORY), _) => Ok(None),
            // This is how a stack overflows.
            (_, Some(libc::SIGABRT | libc::SIGSEGV)) => {
                Err(Refusal::Invalid("a file could not be read; it may be damaged".into()).into())
            }
            _ => Err(failed(format!("its worker ended with {status}"))),
        }
    }

    async fn store(&self, bytes: Bytes, read_at: Version) -> Result<SegmentMeta, CallError> {
        let (id, segment) = (self.server.new_file(read_at), Segment::from_bytes(bytes).map_err(failed)?);
        self.server.deep().put(id, &segment).await.map_err(|error| failed(format!("deep storage: {error}")))?;
        SystemEnv.background(move || segment.verify().and_then(|()| segment.describe_new(id))).await.map_err(failed)
    }
}

/// A worker gets only the variables that say how this machine reaches the network, and so none of the cluster's credentials.
fn is_for_workers(variable: &std::ffi::OsStr) -> bool {
    let name = variable.to_string_lossy().to_uppercase();
    name.starts_with("SSL_CERT_") || name.ends_with("_PROXY") || name == "LD_LIBRARY_PATH"
}

impl Handler for LoadingServer {
    // This is what `async_trait` would declare. Written out, it passes a scan on without boxing its future again.
    fn handle<'a, 'call>(&'a self, request: Request) -> BoxFuture<'call, Result<Bytes, CallError>>
    where
        'a: 'call,
    {
        match request {
            Request::RunLoadPart(part) => async { answer::<RunLoadPart>(self.run_part(part).await?) }.boxed(),
            Request::GetLoadParts(GetLoadParts(load)) => {
                std::future::ready(answer::<GetLoadParts>(self.parts_of(load))).boxed()
            }
            other => self.server.handle(other),
        }
    }
}

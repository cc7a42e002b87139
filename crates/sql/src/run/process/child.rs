//! One worker process, as its broker sees it. Dropping a [`Child`] kills the process.

use super::{
    Config,
    protocol::{self, HEADER_BYTES, MAX_REQUEST_BYTES, OUT_OF_MEMORY, Request, SCAN_EXPANSION},
};
use crate::{Rows, error};
use baton_types::{QueryError, cpu_usage::Payer, in_flight::Reservation};
use serde::{Serialize, de::DeserializeOwned};
use std::{fs::File, io, os::unix::fs::FileExt, process::Stdio, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader, BufWriter},
    process::{ChildStdin, ChildStdout, Command},
};

/// A larger frame is decoded away from the caller's thread.
const INLINE_FRAME_BYTES: usize = 256 << 10;

/// A paused worker is looked at less often, since even that is charged to its user.
pub const PAUSE_CHECK_INTERVAL: Duration = Duration::from_millis(50);

impl super::Pool {
    /// Where the broker may keep files without a name, as its workers do.
    pub fn folder(&self) -> &std::path::Path {
        &self.config.swap_folder
    }
}

/// Why an exchange with a worker failed.
pub enum Failure {
    /// The process has gone, or is about to.
    Pipe(io::Error),
    Query(QueryError),
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Pipe(error)
    }
}

impl From<QueryError> for Failure {
    fn from(error: QueryError) -> Self {
        Self::Query(error)
    }
}

pub struct Child {
    process: tokio::process::Child,
    pub pipes: Pipes,
    pub memory: MemoryGauge,
}

pub struct Pipes {
    to: BufWriter<ChildStdin>,
    from: BufReader<ChildStdout>,
}

/// The process's `statm` file, on a system that has one.
pub struct MemoryGauge(Option<File>);

/// Charges a query and its user for the CPU time of the process, up to the moment when this is dropped.
pub struct CpuMeter {
    payer: Payer,
    pid: u32,
    charged: Duration,
}

impl CpuMeter {
    pub fn charge(&mut self) {
        if let Some(used) = process_cpu_time(self.pid) {
            self.payer.charge(used.saturating_sub(self.charged));
            self.charged = used;
        }
    }
}

impl Drop for CpuMeter {
    fn drop(&mut self) {
        self.charge();
    }
}

#[cfg(target_os = "linux")]
fn process_cpu_time(pid: u32) -> Option<Duration> {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: both pointers are to locals that outlive the calls.
    let is_read = unsafe {
        libc::clock_getcpuclockid(pid as libc::pid_t, &mut clock) == 0 && libc::clock_gettime(clock, &mut time) == 0
    };
    is_read.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

#[cfg(not(target_os = "linux"))]
fn process_cpu_time(_: u32) -> Option<Duration> {
    None
}

/// Keeps a process from running until this is dropped. It must not outlive the [`Child`], whose id could be reused.
pub struct Paused {
    pid: Option<u32>,
    /// The signal that resumes it.
    resume: libc::c_int,
}

impl Paused {
    pub fn new(pid: Option<u32>) -> Self {
        let paused = Self { pid, resume: libc::SIGCONT };
        paused.signal(libc::SIGSTOP);
        paused
    }

    /// Leaves the process as it is, since another guard has taken it over.
    pub fn disown(mut self) {
        self.pid = None;
    }

    /// Has the process keep its heap on disk for the rest of the pause. Its memory shows how far it has come.
    pub fn swap_out(&mut self) {
        #[cfg(target_os = "linux")]
        if self.resume == libc::SIGCONT {
            let [out, back_in] = super::swap::signals();
            self.signal(out);
            self.signal(libc::SIGCONT);
            self.resume = back_in;
        }
    }

    fn signal(&self, signal: libc::c_int) {
        if let Some(pid) = self.pid {
            // SAFETY: takes plain integers.
            unsafe { libc::kill(pid as libc::pid_t, signal) };
        }
    }
}

impl Drop for Paused {
    fn drop(&mut self) {
        self.signal(self.resume);
    }
}

impl Child {
    pub fn start(config: &Config) -> io::Result<Self> {
        let mut command = Command::new(&config.program);
        // The environment is cleared, since the worker needs none of the broker's secrets. The worker gets a process
        // group of its own, so that a terminal's Ctrl-C does not kill it while the broker finishes its queries.
        command.arg(config.argument).env_clear().process_group(0).kill_on_drop(true);
        command.env(protocol::SWAP_FOLDER, &config.swap_folder);
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let to = BufWriter::new(process.stdin.take().expect("it was piped"));
        let from = BufReader::new(process.stdout.take().expect("it was piped"));
        let statm = process.id().and_then(|id| File::open(format!("/proc/{id}/statm")).ok());
        Ok(Self { process, pipes: Pipes { to, from }, memory: MemoryGauge(statm) })
    }

    /// Starts charging the process's CPU time to the caller's payer, if the caller has one.
    pub fn cpu_meter(&self) -> Option<CpuMeter> {
        let (payer, pid) = (Some(Payer::current()).filter(|it| !it.is_nobody())?, self.process.id()?);
        Some(CpuMeter { payer, pid, charged: process_cpu_time(pid)? })
    }

    pub fn pid(&self) -> Option<u32> {
        self.process.id()
    }

    pub fn is_alive(&mut self) -> bool {
        matches!(self.process.try_wait(), Ok(None))
    }

    /// Kills the process and waits until it has gone, and its memory with it. Returns whether it had already exited for
    /// lack of memory.
    pub async fn kill(mut self) -> bool {
        _ = self.process.start_kill();
        self.process.wait().await.is_ok_and(|status| status.code() == Some(OUT_OF_MEMORY))
    }
}

impl MemoryGauge {
    /// The resident bytes that are the process's own, which leaves out the program's code.
    pub fn private_bytes(&self) -> Option<usize> {
        let mut text = [0; 128];
        let length = self.0.as_ref()?.read_at(&mut text, 0).ok()?;
        let mut pages = str::from_utf8(&text[..length]).ok()?.split(' ').skip(1).map(str::parse::<usize>);
        let (resident, shared) = (pages.next()?.ok()?, pages.next()?.ok()?);
        // SAFETY: takes a plain integer.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
        Some(resident.saturating_sub(shared) * page_bytes)
    }
}

impl Pipes {
    /// Lets each pipe hold a whole page of rows, so that sending one takes one turn of each process and not dozens.
    pub fn widen(&self) {
        #[cfg(target_os = "linux")]
        for pipe in [self.to.get_ref() as &dyn std::os::fd::AsRawFd, self.from.get_ref()] {
            // SAFETY: takes plain integers. If the system allows less, the pipe stays as it is.
            unsafe { libc::fcntl(pipe.as_raw_fd(), libc::F_SETPIPE_SZ, 512 << 10) };
        }
    }

    /// Sends a frame whose rows are encoded already.
    pub async fn send_bytes(&mut self, message: &(impl Serialize + Sync), rows: &[u8]) -> io::Result<()> {
        self.to.write_all(&protocol::encode_head(message, rows.len()).map_err(io::Error::other)?).await?;
        self.to.write_all(rows).await?;
        self.to.flush().await
    }

    pub async fn receive_bytes<T: DeserializeOwned>(&mut self) -> io::Result<(T, Vec<u8>)> {
        let mut header = [0; HEADER_BYTES];
        self.from.read_exact(&mut header).await?;
        let (message, rows) = self.read_frame(protocol::lengths(header)).await?;
        Ok((protocol::decode_message(&message).map_err(io::Error::other)?, rows))
    }

    async fn read_frame(&mut self, (message_bytes, row_bytes): (usize, usize)) -> io::Result<protocol::Frame> {
        let mut frame = (vec![0; message_bytes], vec![0; row_bytes]);
        self.from.read_exact(&mut frame.0).await?;
        self.from.read_exact(&mut frame.1).await?;
        Ok(frame)
    }

    pub async fn send(&mut self, message: &(impl Serialize + Sync), rows: Option<&Rows>) -> Result<(), Failure> {
        for piece in protocol::encode(message, rows)? {
            self.to.write_all(&piece).await?;
        }
        Ok(self.to.flush().await?)
    }

    /// The frame counts against the broker's memory until the reservation is dropped.
    pub async fn receive(&mut self) -> Result<(Request, Option<Rows>, Reservation), Failure> {
        let mut header = [0; HEADER_BYTES];
        self.from.read_exact(&mut header).await?;
        let (message_bytes, row_bytes) = protocol::lengths(header);
        if message_bytes > MAX_REQUEST_BYTES {
            return Err(QueryError::TooLarge("the query's constants are too large; shorten them".into()).into());
        }
        let held = Reservation::new(message_bytes * SCAN_EXPANSION + row_bytes)?;
        let (message, rows) = self.read_frame((message_bytes, row_bytes)).await?;
        let decode = move || Ok((protocol::decode_message(&message)?, protocol::decode_rows(rows)?, held));
        if message_bytes + row_bytes <= INLINE_FRAME_BYTES {
            return decode();
        }
        tokio::task::spawn_blocking(decode).await.map_err(|failed| match failed.try_into_panic() {
            Ok(cause) => error::panicked(cause),
            Err(_) => QueryError::Cancelled,
        })?
    }
}

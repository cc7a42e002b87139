//! The clock, randomness and threads, passed in so that the simulation can replace them.
//!
//! Role code measures durations with `tokio::time`, starts tasks only through [`Env::spawn`], writes `biased;` in every
//! `select!`, and never lets the order of a hash map decide anything.

use crate::{FileId, Format, Millis, Version};
use futures::{FutureExt, future::BoxFuture};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// What a node gets from its surroundings. [`SystemEnv`] is the real one.
pub trait Env: Send + Sync + 'static {
    /// The wall clock. It may be skewed or jump, so it never carries correctness.
    fn now(&self) -> Millis;

    fn random(&self) -> u64;

    /// Starts a task that lives at most as long as this node.
    fn spawn(&self, task: BoxFuture<'static, ()>);

    /// Runs CPU-heavy work away from the threads that answer heartbeats. `background` work yields to requests.
    fn spawn_compute(&self, background: bool, work: Box<dyn FnOnce() + Send>);

    /// The CPU time that the calling thread has used so far.
    fn thread_cpu(&self) -> Duration {
        ThreadUsage::now().cpu
    }

    /// The machine's monotonic clock, if its readings can be compared between processes.
    fn uptime(&self) -> Option<Uptime> {
        None
    }
}

/// How long a machine has run, with the time in which it was suspended. Setting the wall clock does not change it.
#[derive(Clone, Debug)]
pub struct Uptime {
    /// Names this run of this machine. Lengths can be compared only within one.
    pub boot: String,
    pub length: Duration,
}

/// Conveniences over [`Env`].
pub trait EnvExt: Env {
    fn start(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn(task.boxed());
    }

    /// Runs CPU-heavy work that somebody is waiting for, such as a checkpoint.
    fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> BoxFuture<'static, T> {
        offload(self, false, work)
    }

    /// Runs CPU-heavy work that may wait while queries need the cores, such as compaction.
    fn background<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> BoxFuture<'static, T> {
        offload(self, true, work)
    }

    /// Draws the id of a new file, in a cluster that has at least this `format`.
    fn new_file(&self, stamp: Version, format: Format) -> FileId {
        FileId { stamp, nonce: self.random(), is_spread: format >= Format::V0_5 }
    }
}

impl<E: Env + ?Sized> EnvExt for E {}

fn offload<E: Env + ?Sized, T: Send + 'static>(
    env: &E,
    background: bool,
    work: impl FnOnce() -> T + Send + 'static,
) -> BoxFuture<'static, T> {
    let (done, result) = tokio::sync::oneshot::channel();
    let work = crate::cpu_usage::inherited_call(work);
    env.spawn_compute(background, Box::new(move || drop(done.send(work()))));
    result.map(|result| result.expect("offloaded work panicked")).boxed()
}

/// The niceness of background work. Linux gives such a thread about a third of the weight of an ordinary one.
const BACKGROUND_NICENESS: i32 = 5;

/// The real machine.
pub struct SystemEnv;

impl Env for SystemEnv {
    fn now(&self) -> Millis {
        SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as Millis)
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn spawn_compute(&self, background: bool, work: Box<dyn FnOnce() + Send>) {
        if !background {
            tokio::task::spawn_blocking(work);
            return;
        }
        // The work gets a thread of its own, because a thread cannot take back the priority that it gave up.
        crate::threads::start("background", move || {
            lower_priority(BACKGROUND_NICENESS);
            work();
        });
    }

    #[cfg(target_os = "linux")]
    fn uptime(&self) -> Option<Uptime> {
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?.trim().into();
        Some(Uptime { boot, length: read_clock(libc::CLOCK_BOOTTIME) })
    }
}

fn read_clock(clock: libc::clockid_t) -> Duration {
    // SAFETY: all zeros is a valid value, and it outlives the call.
    let time = unsafe {
        let mut time: libc::timespec = std::mem::zeroed();
        libc::clock_gettime(clock, &mut time);
        time
    };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Makes the calling thread yield to the others on this machine, those of other processes included.
pub fn lower_priority(niceness: i32) {
    if cfg!(target_os = "linux") {
        // SAFETY: takes a plain integer. On Linux it affects the calling thread alone.
        unsafe { libc::nice(niceness) };
    }
}

/// What the calling thread has used so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct ThreadUsage {
    pub cpu: Duration,
    /// The times that it has waited for a page from disk. Counted only on Linux.
    pub major_faults: u64,
}

impl ThreadUsage {
    pub fn now() -> Self {
        // SAFETY: all zeros is a valid value, and it outlives the call.
        let usage = unsafe {
            #[allow(unused_mut)]
            let mut usage: libc::rusage = std::mem::zeroed();
            #[cfg(target_os = "linux")]
            libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
            usage
        };
        // The times in `rusage` move only with the kernel's tick.
        Self { cpu: Self::cpu_time(), major_faults: usage.ru_majflt as u64 }
    }

    /// The CPU time alone, which takes one system call in place of two.
    pub fn cpu_time() -> Duration {
        read_clock(libc::CLOCK_THREAD_CPUTIME_ID)
    }

    pub fn since(self, earlier: Self) -> Self {
        Self { cpu: self.cpu.saturating_sub(earlier.cpu), major_faults: self.major_faults - earlier.major_faults }
    }
}

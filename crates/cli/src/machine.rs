//! Operating-system helpers: cores, memory, the limit on open files, directory locks, signals, and sizes in bytes.

use anyhow::Context;
use std::{fmt, fs, path::Path, str::FromStr};
use tokio::signal::unix::{SignalKind, signal};

/// The number of cores that this process may use, given its affinity mask and its cgroup's quota.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// The machine's physical memory, or the cgroup's limit if that is lower.
pub fn memory() -> Size {
    // SAFETY: takes plain integers.
    let physical = unsafe { libc::sysconf(libc::_SC_PHYS_PAGES) as usize * libc::sysconf(libc::_SC_PAGESIZE) as usize };
    let limits = ["/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"];
    Size(limits.iter().filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok()).fold(physical, usize::min))
}

/// The running binary. On Linux the path names it even after an upgrade has replaced its file.
pub fn this_program() -> std::io::Result<std::path::PathBuf> {
    if cfg!(target_os = "linux") { Ok("/proc/self/exe".into()) } else { std::env::current_exe() }
}

/// Raises the limit on open files, since clients' connections and mapped files need more than the usual 1,024. Call
/// this before any thread is started.
pub fn allow_many_files() {
    /// Each time that Linux doubles the table of a process with threads, they all wait, for tens of milliseconds. A
    /// burst of new connections would meet several doublings, so the table is grown now.
    const EXPECTED: libc::rlim_t = 16_384;
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: `limit` outlives both calls, and only the copy that was just made is closed.
    unsafe {
        if libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit) == 0 {
            limit.rlim_cur = limit.rlim_max.min(1 << 20);
            libc::setrlimit(libc::RLIMIT_NOFILE, &limit);
            let highest = (limit.rlim_cur.min(EXPECTED) - 1) as libc::c_int;
            libc::close(libc::fcntl(libc::STDERR_FILENO, libc::F_DUPFD_CLOEXEC, highest));
        }
    }
}

/// Creates `dir` and keeps other processes out of it until the file is dropped or this process dies.
pub fn claim(dir: &Path) -> anyhow::Result<fs::File> {
    let open = || fs::create_dir_all(dir).and_then(|()| fs::File::create(dir.join("lock")));
    let lock = open().with_context(|| format!("cannot write in {}; choose another --dir", dir.display()))?;
    // A process that was killed a moment ago holds its lock until the kernel has taken it apart.
    let locked = (0..40).any(|_| lock.try_lock().inspect_err(|_| pause()).is_ok());
    anyhow::ensure!(locked, "{} is in use by another baton; stop that, or choose another --dir", dir.display());
    Ok(lock)
}

/// Whether another process has made a [`claim`] on `dir`.
pub fn is_claimed(dir: &Path) -> bool {
    fs::File::open(dir.join("lock")).is_ok_and(|lock| lock.try_lock().is_err())
}

fn pause() {
    std::thread::sleep(std::time::Duration::from_millis(50));
}

/// Ends at SIGINT or SIGTERM. They are caught from this call on, not from the first poll.
pub fn stop_requested() -> anyhow::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Bytes, written like `512MiB`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Size(pub usize);

const UNITS: [(&str, u32); 5] = [("TiB", 40), ("GiB", 30), ("MiB", 20), ("KiB", 10), ("B", 0)];

impl FromStr for Size {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let read =
            |(unit, shift): &(&str, u32)| text.strip_suffix(unit)?.parse::<usize>().ok()?.checked_mul(1 << shift);
        UNITS.iter().find_map(read).map(Self).ok_or("write it like 64KiB, 512MiB or 8GiB")
    }
}

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (unit, shift) = UNITS.iter().find(|(_, shift)| self.0.trailing_zeros() >= *shift).expect("1 divides all");
        write!(f, "{}{unit}", self.0 >> shift)
    }
}

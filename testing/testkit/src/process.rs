//! Child processes that cannot outlive the test, and the waiting that goes with them.

use std::{
    fs::{self, File},
    net::{TcpListener, TcpStream},
    ops::Range,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::{Mutex, mpsc},
    thread,
    time::{Duration, Instant},
};

/// Generous, because tests share their machine.
pub const TIMEOUT: Duration = Duration::from_secs(180);

/// `baton up` holds ports in aligned blocks of this many, by listening on the first. So do we, to keep out of its blocks.
const PORT_BLOCK: u16 = 32;
/// Below the kernel's ephemeral range, so that no outgoing connection takes a port while its server restarts.
const PORTS: Range<u16> = 10_240..32_768;

/// A loopback port that is free now, and that no other test and no cluster takes while this process runs.
pub fn free_port() -> u16 {
    static UNUSED: Mutex<Vec<u16>> = Mutex::new(Vec::new());
    let mut unused = UNUSED.lock().unwrap();
    loop {
        // Binding would not do as a probe: a child that another thread forks meanwhile holds the socket until its exec.
        match unused.pop() {
            Some(port) if TcpStream::connect(("127.0.0.1", port)).is_err() => return port,
            Some(_) => {}
            None => {
                let first = rand::random_range(PORTS.start / PORT_BLOCK..PORTS.end / PORT_BLOCK) * PORT_BLOCK;
                if let Ok(held) = TcpListener::bind(("127.0.0.1", first)) {
                    std::mem::forget(held);
                    unused.extend(first + 1..first + PORT_BLOCK);
                }
            }
        }
    }
}

pub struct Process {
    child: Child,
    log: PathBuf,
    _keeps_parent_thread: mpsc::Sender<()>,
}

impl Process {
    pub fn start(mut command: Command, log: &Path) -> Self {
        let output = File::options().create(true).append(true).open(log).unwrap();
        command.stdin(Stdio::null()).stdout(output.try_clone().unwrap()).stderr(output);
        #[cfg(target_os = "linux")]
        // SAFETY: `prctl` takes plain integers and is safe between fork and exec.
        unsafe {
            command.pre_exec(|| {
                libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
                Ok(())
            });
        }
        // Linux sends that signal when the parent *thread* ends, so the child gets a thread that lasts as long as `Self`.
        let program = command.get_program().to_owned();
        let ((started, child), (keep, dropped)) = (mpsc::channel(), mpsc::channel());
        thread::spawn(move || {
            started.send(command.spawn()).unwrap();
            dropped.recv()
        });
        let child = child.recv().unwrap();
        let child = child.unwrap_or_else(|error| panic!("cannot run {program:?} (scripts/test installs it): {error}"));
        Self { child, log: log.into(), _keeps_parent_thread: keep }
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn signal(&self, signal: i32) {
        // SAFETY: takes plain integers. The child has not been reaped, so the id is still its own.
        unsafe { libc::kill(self.pid() as i32, signal) };
    }

    /// Returns once every thread has stopped. On a busy machine, some run on for a while after the signal is sent.
    pub fn pause(&self) {
        self.signal(libc::SIGSTOP);
        // SAFETY: all zeros is a valid `siginfo_t`, and it outlives the call. `WNOWAIT` leaves the child unreaped.
        unsafe {
            let mut info = std::mem::zeroed();
            libc::waitid(libc::P_PID, self.pid(), &mut info, libc::WSTOPPED | libc::WEXITED | libc::WNOWAIT);
        }
    }

    /// Until it has ended, with whatever status.
    pub fn wait(mut self) {
        self.child.wait().unwrap();
    }

    pub fn run_to_end(mut self) {
        assert!(self.child.wait().unwrap().success(), "a command failed:\n{}", self.log_tail());
    }

    pub fn wait_until(&mut self, mut ready: impl FnMut() -> bool) {
        wait_for("a server to start", || {
            assert!(self.child.try_wait().unwrap().is_none(), "a server stopped:\n{}", self.log_tail());
            ready().then_some(())
        });
    }

    /// With earlier errors, since Kafka's threads go on logging after one has given up.
    fn log_tail(&self) -> String {
        let log = fs::read(&self.log).unwrap_or_default();
        let (earlier, tail) = log.split_at(log.len().saturating_sub(4000));
        let (earlier, tail) = (String::from_utf8_lossy(earlier), String::from_utf8_lossy(tail));
        let errors = earlier.lines().filter(|line| line.contains("ERROR") || line.contains("Exception"));
        errors.take(20).chain([&*tail]).collect::<Vec<_>>().join("\n")
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

pub fn wait_for<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(start.elapsed() < TIMEOUT, "gave up waiting for {what}");
        thread::sleep(Duration::from_millis(50));
    }
}

/// The user and system time of all of this process's threads.
pub fn cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is ours to write.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

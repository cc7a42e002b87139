//! Starts, watches and stops the child process of one node.

use super::layout::Member;
use anyhow::Context;
use std::{
    fs,
    io::{Read, Seek, SeekFrom},
    os::unix::process::CommandExt,
    process::{Child, Command, ExitStatus, Stdio},
    time::{Duration, Instant},
};

/// If a node exits sooner than this after its start, the pause before its restart doubles, up to `LONGEST_PAUSE`.
const STABLE: Duration = Duration::from_secs(2);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// A log file that exceeds this size is rotated, which replaces the previous rotated file.
const LOG_BYTES: u64 = 128 << 20;

pub struct Process {
    pub member: Member,
    child: Option<Child>,
    /// When the process last started or ended.
    since: Instant,
    pause: Duration,
}

impl Process {
    pub fn new(member: Member) -> Self {
        Self { member, child: None, since: Instant::now(), pause: FIRST_PAUSE }
    }

    /// Must be called on the main thread: the child is killed when the *thread* that started it ends.
    pub fn start(&mut self) -> anyhow::Result<()> {
        self.since = Instant::now();
        let Member { argv, log, name, .. } = &self.member;
        let log = fs::File::options().create(true).append(true).open(log)?;
        let mut command = Command::new(&argv[0]);
        command.args(&argv[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        #[cfg(target_os = "linux")]
        {
            let parent = std::process::id() as i32;
            // SAFETY: these take plain integers, and are safe between fork and exec.
            unsafe {
                command.pre_exec(move || {
                    libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
                    if libc::getppid() == parent { Ok(()) } else { libc::_exit(1) }
                });
            }
        }
        let child = command.spawn().with_context(|| format!("cannot start {name} as {}", argv[0]))?;
        (self.member.pid, self.member.running, self.child) = (child.id(), true, Some(child));
        Ok(())
    }

    /// Returns the exit status if the process has ended since the last call, and sets the pause before its restart.
    pub fn reap(&mut self) -> Option<ExitStatus> {
        let status = self.child.as_mut()?.try_wait().ok()??;
        // A node that was killed did not fail to start, however young it was.
        let failing = self.since.elapsed() < STABLE && status.code().is_some();
        self.pause = if failing { (self.pause * 2).min(LONGEST_PAUSE) } else { FIRST_PAUSE };
        (self.child, self.member.running, self.since) = (None, false, Instant::now());
        Some(status)
    }

    pub fn is_due(&self) -> bool {
        self.child.is_none() && self.since.elapsed() >= self.pause
    }

    pub fn signal(&self, signal: i32) {
        if let Some(child) = &self.child {
            // SAFETY: takes plain integers. The child has not been reaped, so the id is still its own.
            unsafe { libc::kill(child.id() as i32, signal) };
        }
    }

    pub fn last_log_line(&self) -> String {
        let mut text = Vec::new();
        if let Ok(mut log) = fs::File::open(&self.member.log) {
            _ = log.seek(SeekFrom::End(-2_000));
            _ = log.read_to_end(&mut text);
        }
        String::from_utf8_lossy(&text).lines().last().unwrap_or_default().trim_start_matches("error: ").to_owned()
    }

    pub fn trim_log(&self) -> std::io::Result<()> {
        let log = &self.member.log;
        if log.metadata()?.len() > LOG_BYTES {
            fs::copy(log, log.with_extension("log.old"))?;
            fs::File::create(log)?;
        }
        Ok(())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Some(child) = &mut self.child {
            _ = child.kill();
            _ = child.wait();
        }
    }
}

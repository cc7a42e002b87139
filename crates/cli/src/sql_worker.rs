//! `baton sql-worker`: the process in which a broker runs the SQL, and reads the files, that it may have to kill.
//! Only brokers start it.

use std::{path::PathBuf, process::ExitCode};

const ARGUMENT: &str = "sql-worker";

/// How a broker starts its workers, which may take `memory` bytes together.
pub fn config(memory: usize) -> std::io::Result<baton_sql::process::Config> {
    // On Linux this names the running binary even after an upgrade has replaced its file.
    let program = if cfg!(target_os = "linux") { PathBuf::from("/proc/self/exe") } else { std::env::current_exe()? };
    Ok(baton_sql::process::Config { program, argument: ARGUMENT, memory })
}

pub fn is_this_process() -> bool {
    std::env::args_os().nth(1).is_some_and(|argument| argument == ARGUMENT)
}

#[cfg(target_os = "linux")]
pub fn run() -> ExitCode {
    // SAFETY: takes plain integers. With huge pages, a worker that holds next to nothing would take tens of megabytes.
    unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, 1, 0, 0, 0) };
    // Should the machine run out of memory all the same, the kernel is to kill this process and not a node.
    _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    crate::allocator::limit_spares(0);
    serve(crate::allocator::exit_beyond)
}

/// Without our allocator, only DataFusion's own count bounds a worker's memory.
#[cfg(not(target_os = "linux"))]
pub fn run() -> ExitCode {
    serve(|_| ())
}

fn serve(limit_memory: fn(usize)) -> ExitCode {
    match baton_sql::process::serve(limit_memory, baton_api::http::perform_in_worker) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: a SQL worker cannot start: {error}");
            ExitCode::FAILURE
        }
    }
}

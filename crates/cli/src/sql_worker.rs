//! `baton sql-worker`: the process in which a broker runs the SQL, and reads the files, that it may have to kill.
//! Servers run their share of large joins and windows in `baton fragment-worker`.

use std::{path::PathBuf, process::ExitCode};

const ARGUMENT: &str = "sql-worker";
const FRAGMENTS_ARGUMENT: &str = "fragment-worker";
/// That of expensive scans, so that dashboards go first.
const FRAGMENT_NICENESS: i32 = 12;

/// How a broker starts its workers, which may take `memory` bytes together.
pub fn config(memory: usize, swap_folder: PathBuf) -> std::io::Result<baton_sql::process::Config> {
    Ok(baton_sql::process::Config { program: crate::machine::this_program()?, argument: ARGUMENT, memory, swap_folder })
}

/// How a server starts its workers, which may take `memory` bytes together.
pub fn fragment_config(memory: usize) -> std::io::Result<baton_sql::process::Config> {
    Ok(baton_sql::process::Config { argument: FRAGMENTS_ARGUMENT, ..config(memory, PathBuf::new())? })
}

fn was_started_with(argument: &str) -> bool {
    std::env::args_os().nth(1).is_some_and(|it| it == argument)
}

pub fn is_this_process() -> bool {
    was_started_with(ARGUMENT) || was_started_with(FRAGMENTS_ARGUMENT)
}

#[cfg(target_os = "linux")]
pub fn run() -> ExitCode {
    // SAFETY: takes plain integers. With huge pages, a worker that holds next to nothing would take tens of megabytes.
    unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, 1, 0, 0, 0) };
    die_before_nodes();
    crate::allocator::limit_spares(0);
    serve(crate::allocator::exit_beyond)
}

/// Should the machine run out of memory, the kernel is to kill this process and not a node.
#[cfg(target_os = "linux")]
pub fn die_before_nodes() {
    _ = std::fs::write("/proc/self/oom_score_adj", "1000");
}

/// Without our allocator, only DataFusion's own count bounds a worker's memory.
#[cfg(not(target_os = "linux"))]
pub fn run() -> ExitCode {
    serve(|_| ())
}

fn serve(limit_memory: fn(usize)) -> ExitCode {
    let served = if was_started_with(FRAGMENTS_ARGUMENT) {
        baton_types::lower_priority(FRAGMENT_NICENESS);
        baton_sql::process::serve_fragments(limit_memory)
    } else {
        baton_sql::process::serve(limit_memory, baton_api::http::perform_in_worker)
    };
    match served {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: a SQL worker cannot start: {error}");
            ExitCode::FAILURE
        }
    }
}

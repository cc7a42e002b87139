//! `baton load-worker`: the process in which a server reads one part of a load. Third-party libraries read the files, and
//! a crafted one could make them take any amount of memory, time or stack. Only servers start it.
//!
//! It reads a [`LoadTask`] from its standard input, and writes [`WorkerReport`]s to its standard output, each after its length.

use anyhow::{Context, anyhow};
use baton_import::load::{
    gather::{self, Gatherer, LoadContext},
    part::PartWork,
    plan::LoadPlan,
};
use baton_segment::Segment;
use baton_storage::{ForeignBuckets, S3Access};
use baton_types::{format, panics, sample::DrawGenerator};
use baton_wire::RunLoadPart;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{
    io::{self, Read, Write},
    process::ExitCode,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

pub const ARGUMENT: &str = "load-worker";
/// As for a server's other jobs, so that queries come first.
const NICENESS: i32 = 5;

#[derive(Serialize, Deserialize)]
pub struct LoadTask {
    pub part: RunLoadPart,
    /// The worker exits with [`baton_sql::process::OUT_OF_MEMORY`] rather than take more.
    pub memory_bytes: usize,
    /// About how much of that is for sorting. The rest is for what it reads and what it has written.
    pub sorting_bytes: usize,
}

#[derive(Serialize, Deserialize)]
pub enum WorkerReport {
    /// It has read this many more bytes of its input.
    Read(u64),
    Segment(Bytes),
    Done {
        filtered: u64,
    },
    Failed {
        why: String,
        may_pass: bool,
    },
}

pub fn is_this_process() -> bool {
    std::env::args_os().nth(1).is_some_and(|argument| argument == ARGUMENT)
}

pub fn run() -> ExitCode {
    if serve().is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn serve() -> anyhow::Result<()> {
    let mut task = Vec::new();
    io::stdin().read_to_end(&mut task)?;
    let LoadTask { part, memory_bytes, sorting_bytes } = format::decode(&task)?;
    #[cfg(target_os = "linux")]
    {
        crate::sql_worker::die_before_nodes();
        crate::allocator::limit_spares(memory_bytes / 8);
        crate::allocator::exit_beyond(memory_bytes);
    }
    baton_types::lower_priority(NICENESS);
    baton_sql::install_functions();
    let access: S3Access = serde_json::from_str(&part.access.0)?;
    let buckets = access.buckets();
    let read = panics::contain(|| read(part, &buckets, sorting_bytes));
    report(&match read.unwrap_or_else(|_| Err(anyhow!("a file could not be read; it may be damaged"))) {
        Ok(done) => done,
        Err(error) => {
            WorkerReport::Failed { why: access.hide_in(format!("{error:#}")), may_pass: buckets.had_passing_failure() }
        }
    })
}

/// Reports the part's segments, and returns the last report.
fn read(request: RunLoadPart, buckets: &ForeignBuckets, sorting_bytes: usize) -> anyhow::Result<WorkerReport> {
    let RunLoadPart { load, part, spec, format, file_bytes, one_in, work, gone, .. } = request;
    anyhow::ensure!(
        gone.marks.is_empty(),
        "the folder has lost loaded objects; load with --replace or --allow-repeats"
    );
    let work: PartWork =
        serde_json::from_str(&work).context("the servers do not understand this release's loads; add --on-client")?;
    let written = AtomicU64::new(0);
    let upload = move |file: Segment| {
        let upload = u128::from(part) << 64 | u128::from(written.fetch_add(1, Relaxed));
        let drawn = file.with_draws(DrawGenerator::of_upload(load, upload).among_one_in(one_in))?;
        drop(file);
        report(&WorkerReport::Segment(drawn.bytes().clone()))
    };
    let context = LoadContext {
        plan: LoadPlan::of_one_worker(&spec, sorting_bytes),
        spec,
        cluster_format: format,
        split: gather::by_month(),
        file_bytes,
        upload: Box::new(move |files| files.into_iter().try_for_each(&upload)),
        abandoned: false.into(),
        filtered: 0.into(),
    };
    let runtime = baton_types::threads::runtime(1).enable_all().build()?;
    let mut gatherer = Gatherer::new(&context)?;
    gatherer.begin_run(part as usize);
    work.run(buckets, runtime.handle(), &mut gatherer, |bytes| report(&WorkerReport::Read(bytes)))?;
    Ok(WorkerReport::Done { filtered: context.filtered.load(Relaxed) })
}

/// Fails once the server has gone, which ends the worker.
fn report(report: &WorkerReport) -> anyhow::Result<()> {
    let mut output = io::stdout().lock();
    output.write_all(&u32::try_from(postcard::experimental::serialized_size(report)?)?.to_be_bytes())?;
    Ok(postcard::to_io(report, output)?.flush()?)
}

//! Runs this server's tasks of one stage of a large join or window, each in a worker process. See [`baton_types::shuffle`].
//!
//! A task's rows count only once it has ended. So one that runs out of memory, or must give way and cannot pause, simply starts again.

mod io;
mod turns;

use crate::Server;
use baton_scan::partitioned::{PARTITIONS, Runs};
use baton_types::{
    Budget, QueryError,
    shuffle::{FragmentWorkers, Task, TaskError, TaskPace},
};
use baton_wire::{CallError, FragmentDone, FragmentTask, PauseTasks, RunFragment};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use io::{Input, Io};
use std::{sync::Arc, time::Duration};
use turns::Turns;

/// What a task needs for its plan, its pages and the rows that wait to become a run.
const BASE_BYTES: u64 = 40 << 20;
/// Operators take about this many times the encoded size of the rows that they hold.
const EXPANSION: u64 = 8;
/// A task that has run out of memory gets this many times as much.
const GROWTH: u64 = 4;

/// How a server runs fragments.
#[derive(Clone, Debug)]
pub struct FragmentConfig {
    pub workers: Arc<dyn FragmentWorkers>,
    /// The memory of all tasks together. Without any, they take turns with jobs at the memory of those.
    pub memory_bytes: Option<u64>,
}

pub(crate) struct Fragments {
    workers: Arc<dyn FragmentWorkers>,
    turns: Turns,
    threads: usize,
}

/// What some tasks have made.
#[derive(Default)]
struct Made {
    runs: Runs,
    rows: u64,
    cpu: Duration,
}

impl Fragments {
    pub fn new(config: FragmentConfig, job_memory: &Budget, threads: usize) -> Self {
        let memory = config.memory_bytes.map_or_else(|| job_memory.clone(), Budget::new);
        Self { workers: config.workers, turns: Turns::new(memory, threads), threads }
    }
}

impl Server {
    fn fragments(&self) -> Result<&Fragments, CallError> {
        self.fragments.as_ref().ok_or_else(|| CallError::Failed("it runs no SQL".into()))
    }

    pub(crate) async fn pause_tasks(&self, PauseTasks { query, at_most }: PauseTasks) -> Result<(), CallError> {
        let _paused = self.fragments()?.turns.pause(query);
        tokio::time::sleep(at_most).await;
        Ok(())
    }

    pub(crate) async fn run_fragment(&self, request: RunFragment) -> Result<FragmentDone, CallError> {
        let fragments = self.fragments()?;
        let inputs = try_join_all(request.inputs.iter().map(|input| Input::open(&self.exchange, input))).await?;
        let tasks: Vec<_> =
            request.tasks.iter().map(|task| self.run_task(fragments, &request, &inputs, task)).collect();
        let (mut ending, mut all) = (stream::iter(tasks).buffer_unordered(fragments.threads), Made::default());
        while let Some(made) = ending.try_next().await? {
            all.runs.append(&made.runs);
            io::check_size(all.runs.bytes(&(0..PARTITIONS)), request.most_bytes)?;
            all.rows += made.rows;
            all.cpu += made.cpu;
        }
        let produced = self.exchange.offer_rows(all.runs);
        baton_types::cpu_usage::with_meter(|meter| meter.note_reported(all.cpu));
        Ok(FragmentDone { produced, rows: all.rows, cpu_us: all.cpu.as_micros() as u64 })
    }

    async fn run_task(
        &self,
        Fragments { workers, turns, threads }: &Fragments,
        request: &RunFragment,
        inputs: &[Input],
        FragmentTask { partitions, input_rows, held_bytes }: &FragmentTask,
    ) -> Result<Made, CallError> {
        let (all_bytes, expected_bytes) = (turns.memory_bytes(), BASE_BYTES + held_bytes * EXPANSION);
        // Half of the memory is left to other queries, unless a task turns out to need it.
        let memory_bytes = expected_bytes.min(all_bytes / 2).max(all_bytes / 2 / *threads as u64).max(BASE_BYTES);
        let mut task = Task {
            fragment: request.fragment.clone(),
            input_rows: input_rows.clone(),
            split: request.split,
            memory_bytes,
            memory_bytes_of_all: all_bytes,
            spills: memory_bytes < expected_bytes,
        };
        let mut turn = turns.first(request.query, request.origin.account, request.is_long);
        loop {
            let mut io = Io::new(self, inputs, partitions.clone(), request.most_bytes);
            let pace = TaskPace::default();
            let mut disk = None;
            let mut hold_disk = |bytes| {
                drop(disk.take());
                disk = self.pool.take_disk(bytes);
                disk.is_some()
            };
            let run = workers.run_at(&pace, &mut hold_disk, &task, &mut io);
            let Some(ended) = turn.take(task.memory_bytes, &pace, run).await else { continue };
            match ended {
                Ok(cpu) => {
                    metrics::counter!("baton_server_fragment_tasks_total").increment(1);
                    let (runs, rows) = io.finish();
                    return Ok(Made { runs, rows, cpu });
                }
                Err(TaskError::OutOfMemory) if task.memory_bytes < all_bytes || !task.spills => {
                    task.memory_bytes = (task.memory_bytes * GROWTH).min(all_bytes).max(BASE_BYTES);
                    task.spills = task.memory_bytes >= all_bytes / 2;
                }
                Err(TaskError::OutOfMemory) => return Err(QueryError::TooLarge(request.refusal.clone()).into()),
                Err(TaskError::OutOfDisk) if task.memory_bytes < all_bytes => task.memory_bytes = all_bytes,
                Err(TaskError::OutOfDisk) => {
                    let why = "the rows of joins, windows and sorts fill a server's --spill-disk; select fewer rows or columns";
                    return Err(QueryError::TooLarge(why.into()).into());
                }
                Err(TaskError::Node(why)) => return Err(CallError::Failed(why)),
                Err(TaskError::Query(error)) => return Err(error.into()),
            }
        }
    }
}

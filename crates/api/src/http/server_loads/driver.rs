//! Takes one load from its parts to its commit.
//!
//! A part may be run any number of times, by any number of drivers, and each attempt may cut its rows into other files. So
//! all files of one attempt are staged in one operation, which the catalog takes only once for each part.

use super::{PartOfLoad, Watched, servers};
use crate::{ApiError, Code, http::guard::TableWriter};
use baton_broker::Broker;
use baton_catalog::{Load, Op, RequestKey, TableOp};
use baton_types::{LoadId, SegmentMeta, TableSpec};
use baton_wire::{CallError, LentSecret, LoadPartDone, RunLoadPart, TransportExt};
use parking_lot::Mutex;
use serde_json::json;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};
use tokio::{sync::watch, time::sleep};

pub const ABANDONED: &str =
    "the load was cancelled, or the table's columns changed, or an overlapping replacement finished first";
/// How soon the servers stop after a load has been aborted.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How often the coordinator is told that the load is alive. One part can take longer than `--load-timeout`.
const SIGN_OF_LIFE_INTERVAL: Duration = Duration::from_secs(5);
/// The timeout of one attempt at a part. A lost server is noticed long before, since it no longer tells its progress.
const PART_TIMEOUT: Duration = Duration::from_secs(3_600);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub struct Driver<'a> {
    by: TableWriter,
    pub id: LoadId,
    spec: Arc<TableSpec>,
    one_in: u32,
    parts: Vec<PartOfLoad>,
    watched: &'a Watched,
    /// The parts that are still to be run.
    waiting: Mutex<VecDeque<u32>>,
    unstaged: watch::Sender<usize>,
    /// How much of each part some attempt has read.
    read_bytes: Mutex<Vec<u64>>,
    total_bytes: f64,
}

/// A part that a server is running. It goes back among the waiting ones when this is dropped, unless it was staged.
pub struct Attempt<'a> {
    driver: &'a Driver<'a>,
    part: u32,
    is_staged: bool,
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        if self.is_staged {
            self.driver.unstaged.send_modify(|parts| *parts -= 1);
        } else {
            self.driver.waiting.lock().push_front(self.part);
        }
    }
}

fn key_of(part: u32) -> RequestKey {
    RequestKey(u128::from(part).to_le_bytes())
}

/// Moves all the files' ranges of values to the first. The catalog keeps only their union, and a part has a file for each
/// month, whose ranges together can exceed the size of a change.
fn pool_ranges(files: &mut [SegmentMeta]) {
    let Some((first, others)) = files.split_first_mut() else { return };
    for ranges in others.iter_mut().filter_map(|file| file.ranges.take()) {
        first.ranges.get_or_insert_default().include(&ranges);
    }
}

fn rows_of<'a>(files: impl IntoIterator<Item = &'a SegmentMeta>) -> u64 {
    files.into_iter().map(SegmentMeta::rows).sum()
}

impl<'a> Driver<'a> {
    /// The load must be open in the caller's version of the table.
    pub(super) fn new(
        by: TableWriter,
        id: LoadId,
        holds_rows: bool,
        parts: Vec<PartOfLoad>,
        watched: &'a Watched,
    ) -> Self {
        let (load, spec) = (by.table.loads[&id].clone(), &by.table.physical.spec);
        let (staged, mut waiting): (Vec<_>, Vec<_>) =
            (0..parts.len() as u32).partition(|part| load.uploads.contains_key(&key_of(*part)));
        // With the largest first, the servers end at nearly the same time.
        waiting.sort_by_key(|part| Reverse(parts[*part as usize].bytes));
        let driver = Self {
            spec: if holds_rows { Arc::new(spec.for_own_rows()) } else { spec.clone() },
            one_in: load.sampled.map_or(1, |it| it.one_in),
            unstaged: watch::Sender::new(waiting.len()),
            waiting: Mutex::new(waiting.into()),
            read_bytes: vec![0; parts.len()].into(),
            total_bytes: parts.iter().map(|it| it.bytes as f64).sum::<f64>().max(1.0),
            by,
            id,
            parts,
            watched,
        };
        driver.note_read(staged.iter().map(|part| (*part, u64::MAX)).collect());
        let mut progress = watched.progress.lock();
        (progress.rows, progress.is_resumed) = (rows_of(load.files.values()), !staged.is_empty());
        driver
    }

    pub fn broker(&self) -> &Broker {
        &self.by.service.broker
    }

    pub async fn run(self) {
        let mut unstaged = self.unstaged.subscribe();
        let staged = tokio::select! {
            biased;
            () = async { drop(unstaged.wait_for(|parts| *parts == 0).await) } => Ok(()),
            Err(error) = self.watch_for_abort() => Err(error),
            Err(error) = servers::run_parts(&self) => Err(error),
            never = self.keep_alive() => match never {},
        };
        let finished = match staged {
            Ok(()) => self.finish().await,
            failed => failed,
        };
        if let Err(error) = finished {
            // The message is not logged, since it may quote the client's data.
            tracing::info!(table = self.spec.name, load = %self.id, "a load on the servers has ended without its commit");
            self.watched.progress.lock().error = Some(error.message);
            // If this fails, the client or the coordinator aborts the load.
            _ = self.propose(TableOp::AbortLoad(self.id)).await;
        }
    }

    async fn propose(&self, op: TableOp) -> Result<(), CallError> {
        self.broker().propose(Op::Table(self.by.table.id, op)).await.map(drop)
    }

    async fn open_load(&self) -> Result<Load, ApiError> {
        let head = self.broker().head().await?;
        let load = head.tables.get(&self.by.table.id).and_then(|table| table.loads.get(&self.id));
        load.cloned().ok_or_else(|| Code::NotFound.because(ABANDONED))
    }

    async fn watch_for_abort(&self) -> Result<Infallible, ApiError> {
        loop {
            sleep(CHECK_INTERVAL).await;
            if let Err(error @ ApiError { code: Code::NotFound, .. }) = self.open_load().await {
                return Err(error);
            }
        }
    }

    async fn keep_alive(&self) -> Infallible {
        loop {
            sleep(SIGN_OF_LIFE_INTERVAL).await;
            _ = self.propose(TableOp::Stage { load: self.id, files: Vec::new() }).await;
        }
    }

    /// Commits the load, if its user still has the right to. It outwaits an outage of the catalog.
    async fn finish(&self) -> Result<(), ApiError> {
        let attempt = || async {
            let load = self.open_load().await?;
            {
                let mut progress = self.watched.progress.lock();
                (progress.rows, progress.is_staged) = (rows_of(load.files.values()), true);
            }
            self.by.change("a load", TableOp::FinishLoad { load: self.id, files: load.files.len() as u64 }).await
        };
        loop {
            match attempt().await {
                Err(ApiError { code: Code::OutcomeUnknown | Code::Unavailable, .. }) => sleep(RETRY_PAUSE).await,
                ended => return ended.map(drop),
            }
        }
    }

    pub fn next_attempt(&'a self) -> Option<Attempt<'a>> {
        let part = self.waiting.lock().pop_front()?;
        Some(Attempt { driver: self, part, is_staged: false })
    }

    pub fn note_read(&self, parts: BTreeMap<u32, u64>) {
        let mut read_bytes = self.read_bytes.lock();
        for (part, bytes) in parts {
            let Some(known) = read_bytes.get_mut(part as usize) else { continue };
            let more = bytes.min(self.parts[part as usize].bytes).saturating_sub(*known);
            *known += more;
            self.watched.progress.lock().progress += more as f64 / self.total_bytes;
        }
    }

    pub fn note_problem(&self, problem: String) {
        self.watched.progress.lock().problem = Some(problem);
    }
}

impl Attempt<'_> {
    /// Has the server at `address` run the part, and stages its files. Only [`baton_catalog::Refusal::Invalid`] is final.
    pub async fn run(mut self, address: &str) -> Result<(), CallError> {
        let Self { driver, part, .. } = self;
        let (broker, head) = (driver.broker(), driver.broker().head().await?);
        let access = LentSecret(json!(*driver.watched.access.lock()).to_string());
        let request = RunLoadPart {
            load: driver.id,
            part,
            read_at: head.version,
            spec: driver.spec.clone(),
            format: head.format,
            file_bytes: broker.max_upload_bytes(),
            one_in: driver.one_in,
            work: driver.parts[part as usize].work.clone(),
            access,
            gone: Default::default(),
        };
        let LoadPartDone { mut files, filtered, .. } = broker.transport().call(address, request, PART_TIMEOUT).await?;
        pool_ranges(&mut files);
        let rows = rows_of(&files);
        driver.propose(TableOp::StagePart { load: driver.id, key: key_of(part), files }).await?;
        driver.note_read([(part, u64::MAX)].into());
        let mut progress = driver.watched.progress.lock();
        (progress.rows, progress.filtered, progress.problem) =
            (progress.rows + rows, progress.filtered + filtered, None);
        self.is_staged = true;
        Ok(())
    }
}

//! Deleting from deep storage (rule 7).
//!
//! A file is condemned only on the evidence of a *committed* version: either that commit let go of it, or the version
//! does not refer to it and has a floor above its stamp. Both stay true for ever, so a leader that is deposed or paused
//! at any point can do no harm. The grace period only lets queries on earlier versions finish. A long query
//! holds a lease instead, and the files of its version wait until that has ended.

use crate::{Context, lost_files, term::Term};
use baton_catalog::{Catalog, Op};
use baton_types::{EnvExt, FileId, Version};
use futures::{StreamExt, stream};
use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};
use tokio::time::{Instant, sleep, sleep_until, timeout};

const PAUSE: Duration = Duration::from_millis(500);
const DELETES_AT_ONCE: usize = 8;
const DELETE_PATIENCE: Duration = Duration::from_secs(10);
const LIST_PATIENCE: Duration = Duration::from_secs(600);
/// Beyond this, files are left for a later sweep.
const MOST_CONDEMNED: usize = 2_000_000;
/// Each this many files in deep storage add half a grace period between sweeps.
const FILES_A_STEP: usize = 100_000;
/// With no file waiting for it, the floor is raised only to forget old requests, once it is this far behind.
const FLOOR_LAG: u64 = 1_000;

pub(crate) struct Garbage {
    grace: Duration,
    /// With when they were condemned and by which version, oldest first. Invariant: these and `leased` are `known`.
    condemned: VecDeque<(Instant, FileId, Version)>,
    /// Those whose grace is over, but which a long query may still read.
    leased: Vec<(FileId, Version)>,
    known: BTreeSet<FileId>,
    /// Versions and when they were the head, from the last that is a grace period old.
    heads: VecDeque<(Instant, Version)>,
    next_sweep: Instant,
}

impl Garbage {
    pub fn new(grace: Duration, now: Instant) -> Self {
        let (condemned, leased, known, heads) = Default::default();
        Self { grace, condemned, leased, known, heads, next_sweep: now + grace / 2 }
    }

    fn note_sweep(&mut self, files: usize, now: Instant) {
        self.next_sweep = now + (self.grace / 2).max(PAUSE) * (1 + (files / FILES_A_STEP) as u32);
    }

    pub fn condemn(&mut self, files: impl IntoIterator<Item = FileId>, unused_since: Version, now: Instant) {
        for file in files {
            if self.known.len() < MOST_CONDEMNED && self.known.insert(file) {
                self.condemned.push_back((now, file, unused_since));
            }
        }
    }

    fn take_due(&mut self, catalog: &Catalog, now: Instant) -> Vec<FileId> {
        let due = self.condemned.partition_point(|(since, ..)| now - *since >= self.grace);
        self.leased.extend(self.condemned.drain(..due).map(|(_, file, unused_since)| (file, unused_since)));
        let leases: Vec<_> = catalog.long_queries.values().filter(|query| query.is_running()).collect();
        let is_free = |(file, since): &mut (FileId, Version)| !leases.iter().any(|query| query.may_read(*file, *since));
        let free = self.leased.extract_if(.., is_free).map(|(file, _)| file);
        free.inspect(|file| _ = self.known.remove(file)).collect()
    }

    fn note_head(&mut self, version: Version, now: Instant) {
        self.heads.push_back((now, version));
        let old = self.heads.partition_point(|(at, _)| now - *at >= self.grace);
        self.heads.drain(..old.saturating_sub(1));
    }

    /// The highest floor that refuses no file which was begun within the grace period.
    fn safe_floor(&self, now: Instant) -> Option<Version> {
        self.heads.front().filter(|(at, _)| now - *at >= self.grace).map(|(_, head)| *head)
    }
}

/// The files among `paths` that `catalog` does not refer to. Anything that is not one of our files is left alone.
fn unreferenced(catalog: &Catalog, paths: Vec<String>) -> Vec<FileId> {
    let mut used: Vec<_> = catalog.files().map(|file| file.id).collect();
    used.sort_unstable();
    paths.into_iter().filter_map(|path| path.parse().ok()).filter(|id| used.binary_search(id).is_err()).collect()
}

/// Runs whether or not this coordinator leads. A delete that fails is not repeated: a sweep finds the file again.
pub(crate) async fn delete(context: Arc<Context>) {
    loop {
        let due = {
            let mut garbage = context.garbage.lock();
            let catalog = context.replica.newest();
            garbage.note_head(catalog.version, Instant::now());
            metrics::gauge!("baton_garbage_files").set(garbage.known.len() as f64);
            garbage.take_due(&catalog, Instant::now())
        };
        let delete = async |file: FileId| match timeout(DELETE_PATIENCE, context.deep.delete(&file.path())).await {
            Ok(Ok(())) => metrics::counter!("baton_deleted_files_total").increment(1),
            failed => tracing::debug!(%file, ?failed, "cannot delete a file"),
        };
        stream::iter(due).for_each_concurrent(DELETES_AT_ONCE, delete).await;
        sleep(PAUSE).await;
    }
}

/// Finds what was written but never committed, and what an earlier leader had not yet deleted.
pub(crate) async fn sweep(term: Arc<Term>) {
    loop {
        let due = term.garbage.lock().next_sweep;
        sleep_until(due).await;
        let before_listing = term.catalog();
        let paths = timeout(LIST_PATIENCE, term.deep.list(FileId::FOLDER)).await.ok().and_then(Result::ok);
        term.garbage.lock().note_sweep(paths.as_ref().map_or(0, Vec::len), Instant::now());
        let Some(paths) = paths else {
            tracing::warn!("cannot list deep storage");
            continue;
        };
        let catalog = term.catalog();
        let (floor, version) = (catalog.floor, catalog.version);
        let compare = move || (lost_files::find(&before_listing, &catalog, &paths), unreferenced(&catalog, paths));
        let (lost, strays) = term.env.background(compare).await;
        lost.into_iter().for_each(|(table, problem)| term.report(table, "lost files", problem));
        let (waiting, safe) = {
            let mut garbage = term.garbage.lock();
            garbage.condemn(strays.iter().copied().filter(|file| file.stamp < floor), version, Instant::now());
            let waits = |file: &FileId| file.stamp <= version && !garbage.known.contains(file);
            (strays.iter().any(waits), garbage.safe_floor(Instant::now()))
        };
        let safe = safe.map(|safe| term.jobs.lock().oldest_stamp().map_or(safe, |stamp| stamp.min(safe)));
        // Even to where it is: that makes the version above the last one's stamps, for the floor to rise to later.
        if let Some(safe) = safe.filter(|safe| waiting || safe.0 > floor.0 + FLOOR_LAG) {
            _ = term.committer.commit(vec![Op::RaiseFloor(safe.max(floor))]).await;
        }
    }
}

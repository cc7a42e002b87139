//! Deletes unused files from deep storage (rule 7 of ARCHITECTURE.md).
//!
//! A file is *condemned*, which is to say queued for deletion, only on the evidence of a committed version. Either that
//! commit removed the file from the catalog, or the version does not refer to it and has a floor above the file's stamp, so
//! that it can never be committed. Both stay true for ever, so a leader that is deposed or paused at any point can do no
//! harm. The grace period only lets queries on earlier versions finish. A long query holds a lease instead, and the files
//! of its version wait until that has ended.
//!
//! After a takeover, a file that is stamped above the head is condemned too. It belongs to the history that was given up.
//!
//! A pack always needs the second kind of evidence: when a commit removes its last file, the commit of another of its
//! files may still be on its way.

use crate::{context::Context, jobs::Scheduler, lost_files, term::Term};
use baton_catalog::{Catalog, Op};
use baton_storage::StoreError;
use baton_types::{EnvExt, FileId, FileRef, Version};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// The shortest pause between two rounds of any loop here, however short the grace period is.
const PAUSE: Duration = Duration::from_millis(500);
/// The most files that S3 deletes for one request.
const DELETE_BATCH: usize = 1_000;
/// The timeout of one request that deletes a batch.
const DELETE_TIMEOUT: Duration = Duration::from_secs(30);
/// How often in a grace period garbage is deleted. Each time costs a few requests, however few files are due.
const DELETIONS_PER_GRACE: u32 = 60;
/// The timeout of one listing of all files, which takes a request for each thousand.
const LIST_TIMEOUT: Duration = Duration::from_secs(600);
/// While no file waits for the floor, it is raised only to forget old requests, once it is this many versions behind.
const FLOOR_LAG: u64 = 1_000;
/// How often in a grace period the packs are looked at. Each look may cost a commit.
const PACK_LOOKS_PER_GRACE: u32 = 10;

/// The files among `paths` that `catalog` does not refer to. Anything that is not one of our files is left alone.
fn unreferenced(catalog: &Catalog, paths: Vec<String>) -> Vec<FileId> {
    let mut used: Vec<_> = catalog.files().flat_map(FileRef::objects).collect();
    used.sort_unstable();
    paths.into_iter().filter_map(|path| path.parse().ok()).filter(|id| used.binary_search(id).is_err()).collect()
}

/// Finds garbage during one term.
pub(crate) struct Collector {
    term: Arc<Term>,
    /// The floor must stay below the files that running jobs are writing.
    scheduler: Arc<Scheduler>,
    /// For each pack, when a commit last removed one of its files. Only within a term are all such commits seen.
    released_packs: Mutex<BTreeMap<FileId, Instant>>,
}

impl Collector {
    pub fn new(term: Arc<Term>, scheduler: Arc<Scheduler>) -> Self {
        Self { term, scheduler, released_packs: Mutex::default() }
    }
}

/// Takes note of the files that the commit of `version` removed. Repaired copies of packed files are left to the sweep.
pub(crate) fn retire(collector: &Collector, files: &[FileRef], version: Version) {
    let term = &collector.term;
    let now = Instant::now();
    collector.released_packs.lock().extend(files.iter().filter_map(|file| Some((file.pack()?, now))));
    let unpacked = files.iter().filter(|file| file.packed.is_none()).map(|file| file.id);
    term.garbage.lock().condemn(unpacked, version, now);
}

/// Condemns the packs that are no longer used, without waiting for a listing of deep storage.
pub(crate) async fn free_packs(collector: Arc<Collector>) {
    let term = &collector.term;
    let grace = term.config.garbage_grace;
    loop {
        sleep((grace / PACK_LOOKS_PER_GRACE).max(PAUSE)).await;
        let is_waiting = {
            // The catalog is read first, and every commit notes its packs before it is published.
            let catalog = term.catalog();
            let mut released = collector.released_packs.lock();
            let may_be_packed = catalog.tables.values().flat_map(|table| table.files_outside_timeline());
            let used: BTreeSet<_> = may_be_packed.filter_map(|file| file.pack()).collect();
            let is_unused = |pack: &FileId, at: &Instant| at.elapsed() >= grace && !used.contains(pack);
            let free = released.extract_if(.., |pack, at| pack.stamp < catalog.floor && is_unused(pack, at));
            term.garbage.lock().condemn_at_once(free.map(|(pack, _)| pack), catalog.version);
            released.keys().any(|pack| pack.stamp >= catalog.floor)
        };
        if is_waiting {
            raise_floor(&collector, 0).await;
        }
    }
}

/// Raises the floor as far as is safe, if that is at least `least_rise` versions.
async fn raise_floor(collector: &Collector, least_rise: u64) {
    let term = &collector.term;
    let floor = term.catalog().floor;
    let Some(mut safe) = term.garbage.lock().head_a_grace_ago(Instant::now()) else { return };
    if let Some(stamp) = collector.scheduler.jobs.lock().oldest_stamp() {
        safe = safe.min(stamp);
    }
    safe = safe.max(floor);
    // Raising the floor to where it already is has a use too: it makes a newer version, to which the floor can rise later.
    if safe.0 >= floor.0 + least_rise {
        _ = term.committer.commit(vec![Op::RaiseFloor(safe)]).await;
    }
}

/// Deletes the files that are due, whether or not this coordinator leads. A delete that fails is not repeated, since a
/// sweep finds the file again.
pub(crate) async fn delete(context: Arc<Context>) {
    loop {
        let catalog = context.replica.newest();
        let due = {
            let mut garbage = context.garbage.lock();
            garbage.note_head(catalog.version, Instant::now());
            metrics::gauge!("baton_garbage_files").set(garbage.count() as f64);
            garbage.take_due(&catalog, Instant::now())
        };
        if !due.is_empty() {
            // Until then a broker may go on pinning a version that has these files.
            context.holders.until_held(&catalog).await;
        }
        for batch in due.chunks(DELETE_BATCH) {
            let paths: Vec<_> = batch.iter().map(|file| file.path()).collect();
            match timeout(DELETE_TIMEOUT, context.deep.delete_many(&paths)).await {
                Ok(Ok(())) => metrics::counter!("baton_deleted_files_total").increment(paths.len() as u64),
                failed => tracing::debug!(files = paths.len(), ?failed, "cannot delete files"),
            }
        }
        sleep(deletion_interval(&context)).await;
    }
}

pub(crate) fn deletion_interval(context: &Context) -> Duration {
    (context.config.garbage_grace / DELETIONS_PER_GRACE).max(PAUSE)
}

/// Lists deep storage from time to time, to find files that were written but never committed, and those that an earlier
/// leader had not yet deleted.
pub(crate) async fn sweep(collector: Arc<Collector>) {
    let term = &collector.term;
    loop {
        let due = term.garbage.lock().next_sweep;
        if Instant::now() < due {
            // What an earlier process has left may yet bring it forward.
            sleep_until(due.min(Instant::now() + deletion_interval(term))).await;
            continue;
        }
        let before_listing = term.catalog();
        let listed = timeout(LIST_TIMEOUT, term.deep.list(FileId::FOLDER)).await;
        let paths = listed.unwrap_or_else(|_| Err(StoreError::Failed("it does not answer".into())));
        term.garbage.lock().note_sweep(paths.as_ref().map_or(0, Vec::len), Instant::now());
        *term.sweep_problem.lock() = paths.as_ref().err().map(|error| {
            tracing::warn!(%error, "cannot list deep storage");
            format!("cannot list deep storage, so stray files stay there and lost ones are not found: {error}")
        });
        let Ok(paths) = paths else { continue };
        let catalog = term.catalog();
        let (floor, version) = (catalog.floor, catalog.version);
        let compare = move || (lost_files::find(&before_listing, &catalog, &paths), unreferenced(&catalog, paths));
        let (lost, mut strays) = term.env.background(compare).await;
        for (table, problem, repairable) in lost {
            term.report(table, "lost files", problem);
            collector.scheduler.suspects.add_lost(table, repairable);
        }
        strays.retain(|file| !collector.released_packs.lock().contains_key(file));
        // This leader's version may be behind, but no file of this history is stamped above a head that is read after it.
        if term.replica.has_taken_over()
            && strays.iter().any(|file| file.stamp > version)
            && let Ok(head) = term.replica.head().await
        {
            let abandoned = strays.iter().copied().filter(|file| file.stamp > head.version);
            term.garbage.lock().condemn(abandoned, version, Instant::now());
        }
        let is_waiting = {
            let mut garbage = term.garbage.lock();
            garbage.condemn(strays.iter().copied().filter(|file| file.stamp < floor), version, Instant::now());
            let waits = |file: &FileId| file.stamp <= version && !garbage.contains(file);
            strays.iter().any(waits)
        };
        raise_floor(&collector, if is_waiting { 0 } else { FLOOR_LAG }).await;
    }
}

//! Has suspect files checked. A file that cannot be loaded or read may be damaged in deep storage, and then its holders
//! can restore it from their copies. If none can, a summary, a sample or a second copy is dropped, and so built again.
//! Any other file is named in its table's problem. Files that a listing lacks are put back by all servers at once.

use crate::{cold_scrub, members::Liveness, term::Term};
use baton_catalog::SegmentEntry;
use baton_types::{FileId, TableId};
use baton_wire::VerifyOriginals;
use futures::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::time::{Instant, sleep};

/// At most this many files wait to be checked. Any more are dropped, and are suspected again when they fail again.
const MAX_SUSPECTS: usize = 4_096;
/// The timeout for one holder to check, and perhaps restore, one file.
const TIMEOUT: Duration = Duration::from_secs(120);
/// How often the list of suspects is looked at.
const PAUSE: Duration = Duration::from_millis(250);

/// How many lost files each server uploads at a time.
const UPLOADS_PER_SERVER: usize = 4;

/// The segments whose files in deep storage are to be checked.
#[derive(Default)]
pub(crate) struct Suspects {
    doubted: Queue,
    /// Those that a listing lacks. The catalog bounds their number.
    lost: Queue,
}

#[derive(Default)]
struct Queue(Mutex<BTreeSet<(TableId, FileId)>>);

impl Suspects {
    pub fn add(&self, table: TableId, segments: impl IntoIterator<Item = FileId>) {
        self.doubted.add(table, segments, MAX_SUSPECTS);
    }

    pub fn add_lost(&self, table: TableId, segments: impl IntoIterator<Item = FileId>) {
        self.lost.add(table, segments, usize::MAX);
    }
}

impl Queue {
    fn add(&self, table: TableId, segments: impl IntoIterator<Item = FileId>, most: usize) {
        let mut queued = self.0.lock();
        let room = most.saturating_sub(queued.len());
        queued.extend(segments.into_iter().take(room).map(|segment| (table, segment)));
    }

    /// Waits a little, and takes them all.
    async fn take(&self) -> BTreeSet<(TableId, FileId)> {
        sleep(PAUSE).await;
        std::mem::take(&mut *self.0.lock())
    }
}

/// Each segment is looked up when its turn comes, since a file that has left the catalog must not be put back.
fn look_up(term: &Term, (table, id): (TableId, FileId)) -> Option<(TableId, Arc<SegmentEntry>)> {
    Some((table, term.catalog().tables.get(&table)?.timeline.get(id)?.clone()))
}

/// Checks the doubted files one at a time, since the trouble may be that deep storage is overloaded. Those that can only be
/// reported have a queue of their own, so that they hold up no repair.
pub(crate) async fn run(term: Arc<Term>, suspects: Arc<Suspects>) {
    let beyond_repair = Queue::default();
    let repair = async {
        loop {
            for (table, segment) in suspects.doubted.take().await.into_iter().filter_map(|it| look_up(&term, it)) {
                check(&term, table, &segment, &beyond_repair).await;
            }
        }
    };
    let report = async {
        loop {
            for (table, segment) in beyond_repair.take().await.into_iter().filter_map(|it| look_up(&term, it)) {
                cold_scrub::check_for_damage(&term, table, &segment).await;
            }
        }
    };
    let restore = async {
        loop {
            restore_all(&term, suspects.lost.take().await, &beyond_repair).await;
        }
    };
    futures::future::join3(repair, report, restore).await;
}

/// Has each server put back the lost files of which it is the first holder.
async fn restore_all(term: &Term, lost: BTreeSet<(TableId, FileId)>, beyond_repair: &Queue) {
    let mut by_server = BTreeMap::<_, Vec<_>>::new();
    for (table, segment) in lost.into_iter().filter_map(|it| look_up(term, it)) {
        by_server.entry(segment.holders.first().copied()).or_default().push((table, segment.id()));
    }
    let restore = |key| async move {
        let Some((table, segment)) = look_up(term, key) else { return false };
        check(term, table, &segment, beyond_repair).await
    };
    let of_server =
        |keys: Vec<_>| stream::iter(keys).map(restore).buffer_unordered(UPLOADS_PER_SERVER).collect::<Vec<bool>>();
    let restored = join_all(by_server.into_values().map(of_server)).await.concat().into_iter().filter(|it| *it).count();
    if restored > 0 {
        tracing::warn!(files = restored, "servers have put back files that deep storage had lost");
        // Only a listing takes them out of the status.
        term.garbage.lock().next_sweep = Instant::now();
    }
}

/// Returns whether a holder has found the file good, or made it so.
async fn check(term: &Term, table: TableId, segment: &SegmentEntry, beyond_repair: &Queue) -> bool {
    let file = segment.file.file;
    for holder in &segment.holders {
        if term.call(*holder, VerifyOriginals { files: vec![file] }, TIMEOUT).await.is_ok() {
            return true;
        }
    }
    let mut holders = segment.holders.iter().filter_map(|holder| term.member(*holder));
    let may_come_back = holders.any(|it| matches!(it.liveness, Liveness::Away | Liveness::Awaited));
    match (may_come_back, segment.is_derived()) {
        (true, _) => {}
        (false, true) => cold_scrub::check_for_damage(term, table, segment).await,
        (false, false) => beyond_repair.add(table, [file.id], MAX_SUSPECTS),
    }
    false
}

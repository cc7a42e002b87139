//! Reads a base in parts, if the files that it needs are more than this server's disk could keep.
//!
//! Every file of changes has rows of every bucket. So for each part all files are fetched, and only the rows of its buckets are kept.
//! Those copies number their rows anew, so nothing that is found in them may be cached.

use super::{Failure, Sources, contained};
use crate::{Server, source::OpenSegment};
use baton_scan::winners::rows_of_base;
use baton_types::{
    EnvExt, FileRef, Reservation,
    keyed::{Base, History},
};
use futures::{StreamExt, TryStreamExt, stream};
use std::sync::Arc;

/// So many files are fetched and copied at once.
const COPIES_AT_ONCE: usize = 4;

impl Server {
    /// `None` if the base's files can be kept whole.
    pub(crate) fn parts_of(&self, base: &Base, history: &History) -> Option<Vec<Base>> {
        let room = self.winners.disk.total();
        let bytes_elsewhere = |file: FileRef| if self.segment_cache.has(file.id) { 0 } else { file.bytes };
        let exceeds_room =
            |bytes_of: &dyn Fn(FileRef) -> u64| history.files_for(base).map(bytes_of).sum::<u64>() > room;
        (exceeds_room(&|file| file.bytes) && exceeds_room(&bytes_elsewhere)).then(|| {
            let changes = history.deltas_after(base).map(|delta| bytes_elsewhere(delta.file)).sum();
            let own = base.share_of_files(base.files().map(bytes_elsewhere).sum()) + base.share_of_changes(changes);
            base.divided(own.div_ceil(room))
        })
    }

    /// Opens the files of one of [`Self::parts_of`]. Their room on the disk is taken until the result is dropped.
    pub(super) async fn open_part(
        &self,
        part: &Base,
        history: &Arc<History>,
        sources: &mut Sources,
    ) -> Result<Reservation, Failure> {
        let room = self.winners.disk.reserve(self.winners.disk.total()).await;
        let open = |file: FileRef| async move {
            if let Ok(own) = self.open(file, false).await {
                return Ok((file, own));
            }
            let memory = self.read_through_cache.reserve(2 * file.bytes).await;
            let whole = self.fetch(history, file).await.map_err(Failure::Unreadable)?;
            let (part, history) = (part.clone(), history.clone());
            let copy = move || {
                let whole = whole.segment().private_view();
                let rows = rows_of_base(&part, &history.rules, file, &whole)?;
                // A file needs a row, and one of other buckets counts for nothing.
                let copy = whole.copy_rows(0, if rows.is_empty() { &[0] } else { &rows }, |_| true, usize::MAX)?;
                Ok((copy.expect("it has no limit"), memory))
            };
            let (copy, _until_spilled) = self.env.compute(move || contained(copy)).await.map_err(Failure::Scan)?;
            let spilled = self.segment_cache.spill(copy.file_ref(file.id), &copy).await.map_err(Failure::Unreadable)?;
            Ok::<_, Failure>((file, OpenSegment::Disk(Arc::new(spilled))))
        };
        let opening: Vec<_> = history.files_for(part).map(open).collect();
        *sources = stream::iter(opening).buffer_unordered(COPIES_AT_ONCE).try_collect().await?;
        Ok(room)
    }
}

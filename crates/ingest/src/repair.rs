//! Keeps a tail's files whole in deep storage. A damaged one is restored from this node's copy, or written again from
//! the rows in memory or from the log. Whatever the source, it is used only if it has the checksum that was committed.

use crate::{Ingester, held::Kind, slot::Slot, write};
use baton_catalog::{Stretch, Tail};
use baton_log::LogError;
use baton_segment::Segment;
use baton_types::{FileRef, Offset, Offsets};
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

/// Each has a stretch's events in memory, unparsed.
pub const REREADS_AT_ONCE: usize = 4;
/// A rebuilding that fails for this reason will always fail.
pub const ANOTHER_FILE: &str = "its events give another file now";
const REREAD_PATIENCE: Duration = Duration::from_secs(60);

impl Ingester {
    /// Checks the stretches in turn, and always the seal that waits for its handoff, since damage would block that.
    pub(crate) async fn scrub(&self, slot: &Slot) {
        const AT_ONCE: usize = 4;
        // What is left of this pass. Its end is fixed, or a growing tail would keep it from ever starting again.
        let mut unchecked = Offset::default()..Offset::default();
        loop {
            let before = slot.held.borrow().tail.clone();
            sleep(self.config.scrub_interval).await;
            let tail = slot.held.borrow().tail.clone();
            // Most files are gone again within a minute, and a follower has just read the new ones.
            let lasting = tail.stretches_in(&(tail.cut..before.saved));
            let waiting = lasting.first().filter(|seal| seal.offsets.end <= before.sealed);
            let others = &lasting[waiting.iter().count()..];
            if !others.iter().any(|it| unchecked.contains(&it.offsets.start)) {
                unchecked = tail.cut..before.saved;
            }
            let next: Vec<_> = others.iter().filter(|it| unchecked.contains(&it.offsets.start)).take(AT_ONCE).collect();
            unchecked.start = next.last().map_or(unchecked.end, |it| it.offsets.end);
            for stretch in waiting.into_iter().chain(next) {
                for file in &stretch.files {
                    if let Err(error) = self.fetch_or_repair(slot, stretch, file.file).await {
                        tracing::warn!(table = %slot.table, partition = %slot.partition, %error, "a check failed");
                    }
                }
            }
        }
    }

    pub(crate) async fn repair(&self, slot: &Slot, stretch: &Stretch, file: FileRef) -> Result<Segment, String> {
        let (copy, tail) = {
            let held = slot.held.borrow();
            (held.copy(file.id).cloned(), held.tail.clone())
        };
        if tail.stretches_in(&stretch.offsets).iter().all(|listed| **listed != *stretch) {
            return Err("it is not part of the tail any more".into());
        }
        let good = match copy {
            Some(copy) => copy,
            None => self.rebuild(slot, &tail, &stretch.offsets, file).await?,
        };
        if let Err(error) = self.deep.restore(file.id, &good).await {
            tracing::warn!(file = %file.id, %error, "cannot restore a file");
        }
        Ok(good)
    }

    pub(crate) async fn rebuild(
        &self,
        slot: &Slot,
        tail: &Tail,
        offsets: &Offsets,
        file: FileRef,
    ) -> Result<Segment, String> {
        let kind = if offsets.end <= tail.sealed { Kind::Seal } else { Kind::Checkpoint };
        let same = |segments: Vec<Segment>| segments.into_iter().find(|it| it.file_ref(file.id) == file);
        let (spec, batches) = {
            let held = slot.held.borrow();
            (held.spec.clone(), held.select(offsets).map(<[_]>::to_vec))
        };
        if let Ok(batches) = batches {
            let (spec, offsets) = (Arc::clone(&spec), offsets.clone());
            let written = self.encode(move || write::encode(&write::gather(&spec, &batches, &offsets)?, kind));
            if let Some(segment) = same(written.await?) {
                return Ok(segment);
            }
        }
        let _turn = self.rereaders.acquire().await;
        let (mut cursor, mut records, partition) = (self.cursor(slot, tail, offsets.start), Vec::new(), slot.partition);
        let reread = timeout(REREAD_PATIENCE, async {
            while cursor.position < offsets.end {
                match cursor.fetch().await {
                    Ok(fetched) => records.extend(fetched.into_iter().filter(|(offset, _)| *offset < offsets.end)),
                    // A seal may span a skip, as the first on an old topic does. If more is gone, the checksum tells.
                    Err(LogError::Lost { resume, .. })
                        if (cursor.position.0 + 1..offsets.end.0).contains(&tail.our_offset(resume).0) =>
                    {
                        cursor = self.cursor(slot, tail, tail.our_offset(resume));
                    }
                    Err(error) => return Err(error.to_string()),
                }
            }
            Ok::<_, String>(())
        });
        reread.await.map_err(|_| "the log is too slow")??;
        let cutoffs = tail.cutoffs_in(offsets);
        let written = self.encode(move || write::encode(&write::parse(&spec, partition, &records, &cutoffs).0, kind));
        same(written.await?).ok_or_else(|| ANOTHER_FILE.into())
    }
}

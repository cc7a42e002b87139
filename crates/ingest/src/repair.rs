//! Keeps a tail's files whole in deep storage. A damaged one is restored from this node's copy, or written again from
//! the rows in memory or from the log. Whatever the source, it is used only if it has the checksum that was committed.

use crate::{Ingester, held::Kind, slot::Slot, write};
use baton_catalog::{Stretch, Tail};
use baton_holder::{FetchError, Wanted, tail::output_limit};
use baton_log::LogError;
use baton_segment::{Rows, Segment};
use baton_types::{EnvExt, FileLimits, FileRef, Offset, Offsets, PartFile};
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

/// Each has a stretch's rows in memory, unpacked. A node does one for each `WORK_BYTES_PER_REREAD` of its memory for work.
const MOST_REREADS_AT_ONCE: u64 = 4;
const WORK_BYTES_PER_REREAD: u64 = 256 << 20;
/// A rebuilding that fails for this reason will always fail.
pub const ANOTHER_FILE: &str = "its events give another file now";
const REREAD_PATIENCE: Duration = Duration::from_secs(60);

pub fn rereads_at_once(work_bytes: u64) -> usize {
    (work_bytes / WORK_BYTES_PER_REREAD).clamp(1, MOST_REREADS_AT_ONCE) as usize
}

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
                    if let Err(error) = self.check(slot, stretch, file).await {
                        tracing::warn!(table = %slot.table, partition = %slot.partition, %error, "a check failed");
                    }
                }
            }
        }
    }

    /// Checks a file in deep storage. The copy that this fetches is kept only if there is memory to spare.
    async fn check(&self, slot: &Slot, stretch: &Stretch, file: &PartFile) -> Result<(), FetchError> {
        let memory = self.budgets.checks.reserve(file.decoded_bytes).await;
        let fetched = self.deep.fetch(Wanted::Exactly(file.file)).await;
        drop(memory);
        if fetched.is_ok() && !self.usage().has_room_for_copies() {
            slot.note_fetch(file.file.id, None);
            return Ok(());
        }
        self.keep_or_repair(slot, stretch, file.file, fetched).await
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
            (held.spec_of(tail, file.id), held.select(offsets).map(<[_]>::to_vec))
        };
        if let Ok(batches) = batches {
            let (spec, offsets) = (Arc::clone(&spec), offsets.clone());
            let memory = output_limit(&batches).writing_memory();
            let written = self.encode(memory, move || write::encode(&write::gather(&spec, &batches, &offsets)?, kind));
            if let Some(segment) = same(written.await.map_err(|error| error.to_string())?) {
                return Ok(segment);
            }
        }
        let _turn = self.rereaders.acquire().await;
        let (mut cursor, partition) = (self.cursor(slot, tail, offsets.start), slot.partition);
        let reread = timeout(REREAD_PATIENCE, async {
            let mut rows = Rows::of_partition(&spec, partition);
            while cursor.position < offsets.end {
                match cursor.fetch().await {
                    // Each fetch is parsed at once, since events can be far larger than their rows.
                    Ok(mut records) => {
                        records.retain(|(offset, _)| *offset < offsets.end);
                        let cutoffs = tail.cutoffs_in(offsets);
                        let parse = move || {
                            write::parse(&mut rows, partition, &records, &cutoffs);
                            rows
                        };
                        rows = self.env.compute(parse).await;
                    }
                    // A seal may span a skip, as the first on an old topic does. If more is gone, the checksum tells.
                    Err(LogError::Lost { resume, .. })
                        if (cursor.position.0 + 1..offsets.end.0).contains(&tail.our_offset(resume).0) =>
                    {
                        cursor = self.cursor(slot, tail, tail.our_offset(resume));
                    }
                    Err(error) => return Err(error.to_string()),
                }
            }
            Ok::<_, String>(rows)
        });
        let rows = reread.await.map_err(|_| "the log is too slow")??;
        let memory = FileLimits { rows: rows.len() as u64, bytes: rows.memory() as u64 }.writing_memory();
        let written = self.encode(memory, move || write::encode(&rows, kind));
        same(written.await.map_err(|error| error.to_string())?).ok_or_else(|| ANOTHER_FILE.into())
    }
}

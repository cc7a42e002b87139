//! Keeps a tail's files whole in deep storage. A damaged one is restored from this node's copy, or written again from
//! the rows in memory or from the log. If that gives the checksum that was committed, the file is restored. If it gives other
//! bytes for the same rows, as another release's encoder may, a commit swaps the tail entry's files for new ones.
//! A packed file is restored as an object of its own, since no node may have the rest of its pack.

use crate::{
    Ingester,
    held::Kind,
    pack::Unwritten,
    slot::Slot,
    write::{self, Parser},
};
use baton_catalog::{Rewrite, RowDigest, TableOp, Tail, TailEntry};
use baton_holder::{FetchError, WantedFile, tail::output_limit};
use baton_log::LogError;
use baton_segment::{Rows, Segment};
use baton_types::{EnvExt, FileId, FileLimits, FileRef, Offset, Offsets, SegmentMeta, TableSpec};
use futures::future::join_all;
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

/// Each has a tail entry's rows in memory, unpacked. A node does one for each `WORK_BYTES_PER_REREAD` of its memory for work.
const MOST_REREADS_AT_ONCE: u64 = 4;
const WORK_BYTES_PER_REREAD: u64 = 256 << 20;
const REREAD_TIMEOUT: Duration = Duration::from_secs(60);
/// So many objects of each round are read in every scrub interval.
const OBJECTS_PER_CHECK: usize = 16;

/// What writing a tail entry again has given.
pub(crate) enum Rebuilt {
    /// The file that was asked for.
    SameFile(Segment),
    /// All the tail entry's rows, in files that differ from those committed.
    SameRows(Vec<Segment>),
    /// Its events give other rows now. Trying again will not help.
    OtherRows,
}

pub fn rereads_at_once(work_bytes: u64) -> usize {
    (work_bytes / WORK_BYTES_PER_REREAD).clamp(1, MOST_REREADS_AT_ONCE) as usize
}

/// What is left of one pass over some objects. It is fixed at its start, or growing tails would keep it from ever ending.
#[derive(Default)]
struct Round(BTreeSet<FileId>);

impl Round {
    /// The next to check, of the objects that are `in_use`.
    fn next(&mut self, in_use: BTreeSet<FileId>) -> Vec<FileId> {
        self.0.retain(|object| in_use.contains(object));
        if self.0.is_empty() {
            self.0 = in_use;
        }
        std::iter::from_fn(|| self.0.pop_first()).take(OBJECTS_PER_CHECK).collect()
    }
}

impl Ingester {
    /// Goes round the objects that hold this node's tails, a few at a time, so that the cost does not grow with the tails.
    /// Seals that wait for their handoff have a round of their own, since damage would block that.
    pub(crate) async fn choose_checks(self: Arc<Self>) {
        let (mut waiting_round, mut other_round) = (Round::default(), Round::default());
        loop {
            let slots = self.slots.read().clone();
            let before: Vec<_> =
                slots.into_values().map(|slot| (slot.held.borrow().tail.clone(), slot.clone())).collect();
            sleep(self.config.scrub_interval).await;
            let (mut waiting, mut others) = (BTreeSet::new(), BTreeSet::new());
            for (before, slot) in &before {
                let tail = slot.held.borrow().tail.clone();
                // Most files are gone again within a minute, and a follower has just read the new ones.
                for entry in tail.entries_in(&(tail.cut..before.saved)) {
                    let is_waiting = entry.offsets.start == tail.cut && entry.offsets.end <= before.sealed;
                    let objects = if is_waiting { &mut waiting } else { &mut others };
                    objects.extend(entry.files.iter().map(|it| it.file.object()));
                }
            }
            let chosen = [waiting_round.next(waiting), other_round.next(others)].concat();
            for (_, slot) in &before {
                let tail = slot.held.borrow().tail.clone();
                let files = tail.entries.iter().flat_map(|it| &it.files).map(|it| it.file);
                slot.to_check.send_replace(files.filter(|it| chosen.contains(&it.object())).map(|it| it.id).collect());
            }
        }
    }

    /// Checks the files that have been chosen. All at once, so that the partitions' reads of one pack share a request.
    pub(crate) async fn scrub(&self, slot: &Slot) {
        let mut to_check = slot.to_check.subscribe();
        while to_check.changed().await.is_ok() {
            let (chosen, tail) = (to_check.borrow_and_update().clone(), slot.held.borrow().tail.clone());
            let files = tail.entries.iter().flat_map(|entry| entry.files.iter().map(move |it| (entry, it)));
            let files = files.filter(|(_, it)| chosen.contains(&it.file.id));
            let checks: Vec<_> = files.map(|(entry, file)| self.check(slot, entry, file)).collect();
            for error in join_all(checks).await.into_iter().filter_map(Result::err) {
                tracing::warn!(table = %slot.table, partition = %slot.partition, %error, "a check failed");
            }
        }
    }

    /// Checks a file in deep storage. The copy that this fetches is kept only if there is memory to spare.
    async fn check(&self, slot: &Slot, entry: &TailEntry, file: &SegmentMeta) -> Result<(), FetchError> {
        let memory = self.budgets.checks.reserve(file.decoded_bytes).await;
        let fetched = self.deep.fetch(WantedFile::Exactly(file.file)).await;
        drop(memory);
        if fetched.is_ok() && !self.usage().has_room_for_copies() {
            slot.note_fetch(file.file.id, None);
            return Ok(());
        }
        self.keep_or_repair(slot, entry, file.file, fetched).await
    }

    /// Gives the file, or `None` if others have taken its place.
    pub(crate) async fn repair(
        &self,
        slot: &Slot,
        entry: &TailEntry,
        file: FileRef,
    ) -> Result<Option<Segment>, String> {
        let (copy, tail) = {
            let held = slot.held.borrow();
            (held.copy(file.id).cloned(), held.tail.clone())
        };
        if tail.entries_in(&entry.offsets).iter().all(|listed| **listed != *entry) {
            return Err("it is not part of the tail any more".into());
        }
        let good = match copy {
            Some(copy) => copy,
            None => match self.rebuild(slot, &tail, entry, file).await? {
                Rebuilt::SameFile(segment) => segment,
                Rebuilt::SameRows(segments) => return self.rewrite(slot, entry, file, segments).await.map(|()| None),
                Rebuilt::OtherRows => return Err("its events give other rows now".into()),
            },
        };
        if let Err(error) = self.deep.restore(file.id, &good).await {
            tracing::warn!(file = %file.id, %error, "cannot restore a file");
        }
        Ok(Some(good))
    }

    async fn rewrite(&self, slot: &Slot, entry: &TailEntry, damaged: FileRef, new: Vec<Segment>) -> Result<(), String> {
        let mut files = Vec::new();
        for segment in new {
            let described = segment.describe(FileId::default()).map_err(|error| error.to_string())?;
            let unwritten = Unwritten { bytes: segment.bytes().clone(), checksum: described.file.checksum };
            let file = self.write_alone(&unwritten).await.map_err(|error| error.to_string())?;
            files.push(SegmentMeta { file, ..described });
        }
        let rewrite = Rewrite { partition: slot.partition, damaged: damaged.id, offsets: entry.offsets.clone(), files };
        let is_gone = |tail: &Tail| tail.entries_in(&entry.offsets).iter().all(|listed| **listed != *entry);
        match self.commit(slot, TableOp::Rewrite(rewrite), is_gone).await {
            Some(refusal) => Err(refusal.to_string()),
            None => Ok(()),
        }
    }

    pub(crate) async fn rebuild(
        &self,
        slot: &Slot,
        tail: &Tail,
        entry: &TailEntry,
        file: FileRef,
    ) -> Result<Rebuilt, String> {
        let offsets = &entry.offsets;
        let kind = if offsets.end <= tail.sealed { Kind::Seal } else { Kind::Checkpoint };
        let compare = |segments: Vec<Segment>, has_same_rows: bool| match segments
            .iter()
            .find(|it| FileRef { packed: file.packed, ..it.file_ref(file.id) } == file)
        {
            Some(same) => Rebuilt::SameFile(same.clone()),
            None if has_same_rows => Rebuilt::SameRows(segments),
            None => Rebuilt::OtherRows,
        };
        let (spec, batches) = {
            let held = slot.held.borrow();
            (held.spec_of(tail, file.id), held.select(offsets).map(<[_]>::to_vec))
        };
        if let Ok(batches) = batches {
            let (spec, offsets) = (Arc::clone(&spec), offsets.clone());
            let memory = output_limit(&batches).writing_memory();
            let written = self.encode(memory, move || write::encode(&write::gather(&spec, &batches, &offsets)?, kind));
            // The rows in memory came from files that had their committed checksums.
            return Ok(compare(written.await.map_err(|error| error.to_string())?, true));
        }
        let _turn = self.rereaders.acquire().await;
        let reread = timeout(REREAD_TIMEOUT, async {
            let definitions = slot.held.borrow().definitions_of(slot.partition, offsets);
            let mut rows = Rows::of_partition(&spec, slot.partition);
            for (share, definition) in definitions {
                rows = self
                    .reread(slot, tail, (share, offsets.end), Arc::new(definition.connected_as(&spec)), rows)
                    .await?;
            }
            Ok::<_, String>(rows)
        });
        let rows = reread.await.map_err(|_| "the log is too slow")??;
        let memory = FileLimits { rows: rows.len() as u64, bytes: rows.memory() as u64 }.writing_memory();
        let written = self.encode(memory, move || write::encode(&rows, kind).map(|it| (it, RowDigest(rows.digest()))));
        let (segments, digest) = written.await.map_err(|error| error.to_string())?;
        Ok(compare(segments, digest == entry.digest))
    }

    /// Adds the rows that the log's records at `offsets` give by one `definition`. They are part of a longer tail entry.
    async fn reread(
        &self,
        slot: &Slot,
        tail: &Tail,
        (offsets, stretch_end): (Offsets, Offset),
        definition: Arc<TableSpec>,
        mut rows: Rows,
    ) -> Result<Rows, String> {
        let (mut cursor, partition) = (self.cursor(slot, tail, offsets.start, &definition), slot.partition);
        let log = tail.log_partition(&definition, partition);
        while cursor.position < offsets.end {
            match cursor.fetch().await {
                // Each fetch is parsed at once, since events can be far larger than their rows.
                Ok(fetched) => {
                    let schemas = self.schemas(&definition.source, &log, std::slice::from_ref(&fetched)).await;
                    let (schemas, cutoffs) = (schemas.map_err(|error| error.to_string())?, tail.cutoffs_in(&offsets));
                    let (definition, log, offsets) = (definition.clone(), log.clone(), offsets.clone());
                    let parse = move || {
                        let mut parser = Parser::new(&definition, &rows, &schemas, (partition, &log), cutoffs)?;
                        parser.parse(&mut rows, &fetched, &offsets, |_, _| {});
                        Ok(rows)
                    };
                    rows = self.env.compute(parse).await.map_err(|error: baton_segment::Error| error.to_string())?;
                }
                // A seal may span a skip, as the first on an old topic does. If more is gone, the digest tells.
                Err(LogError::Lost { resume, .. })
                    if (cursor.position.0 + 1..stretch_end.0).contains(&tail.our_offset(resume).0) =>
                {
                    cursor = self.cursor(slot, tail, tail.our_offset(resume), &definition);
                }
                Err(error) => return Err(error.to_string()),
            }
        }
        Ok(rows)
    }
}

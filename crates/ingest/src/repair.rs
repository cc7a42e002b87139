//! Repairs a tail's file that is damaged or missing in deep storage.
//!
//! The file is restored from this node's copy, or rebuilt from the rows in memory or from the log. If a rebuild gives the
//! checksum that was committed, the file is restored. If it gives other bytes for the same rows, as another release's
//! encoder may, a commit swaps the tail entry's files for the new ones. A packed file is restored as an object of its own,
//! since no node may have the rest of its pack.

use crate::{
    context::Context,
    dedupe::{
        gate::{LostIds, RecordedGate},
        list::IdList,
    },
    held::WriteKind,
    lost_ids::Candidates,
    memory::Headroom,
    pack::UnwrittenFile,
    partition::PartitionState,
    save::Saver,
    source::LogSource,
    write::{self, ENCODING_COPIES, Parser},
};
use baton_catalog::{IdFile, Refusal, Rewrite, RowDigest, TableOp, Tail, TailEntry};
use baton_decode::RegistryError;
use baton_holder::{FetchError, tail::output_limit};
use baton_log::LogError;
use baton_segment::{Rows, Segment};
use baton_storage::StoreError;
use baton_types::{
    EnvExt, FileId, FileLimits, FileRef, KeysShown, Offset, Offsets, Partition, SegmentMeta, TableSpec, dedupe::IdKey,
};
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::{Semaphore, watch},
    time::Instant,
};

/// The most tail entries that are read from the log again at once. Each has a checkpoint's worth of rows in memory, uncompressed.
const MAX_REREADS_AT_ONCE: u64 = 4;
/// A node with little memory for work reads only one tail entry again for each this many bytes of it.
const WORK_BYTES_PER_REREAD: u64 = 256 << 20;
/// Reading a tail entry's events again fails if the log has given none of them for this long.
const REREAD_TIMEOUT: Duration = Duration::from_secs(60);
/// Records from before the tail are read for their ids in pieces of this many offsets, since their rows are kept meanwhile.
const OFFSETS_PER_PIECE: u64 = 50_000;
/// The originals of a lost file's repeats are sought among the first so many offsets before it, and then among four times as
/// many more each time, up to the last.
const LOOK_BACK_OFFSETS: [u64; 2] = [1 << 10, 1 << 22];

/// Why a file could not be repaired.
#[derive(Debug, thiserror::Error)]
pub enum RepairError {
    #[error("it is not part of the tail any more")]
    NotInTail,
    #[error("its events give other rows now")]
    OtherRows,
    #[error("the log is too slow")]
    LogTimeout,
    #[error("the log ends before its events")]
    LogTooShort,
    #[error(transparent)]
    Log(#[from] LogError),
    #[error(transparent)]
    Registry(#[from] RegistryError),
    #[error(transparent)]
    Encoding(#[from] baton_segment::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Refused(Refusal),
}

/// What encoding a tail entry's rows again has given.
pub(crate) enum Rebuilt {
    /// The file that was asked for.
    SameFile(Segment),
    /// All the tail entry's rows, in files that differ from those committed.
    SameRows(Vec<Segment>),
    /// The tail entry's events give other rows now. Trying again will not help.
    OtherRows,
}

/// Repairs the files of all this node's tails.
pub struct Repairer {
    context: Arc<Context>,
    source: Arc<LogSource>,
    saver: Arc<Saver>,
    rereaders: Semaphore,
    /// Changes when this node finds any file damaged or missing in deep storage, since files are seldom lost alone.
    pub losses: watch::Sender<()>,
}

impl Repairer {
    pub fn new(context: Arc<Context>, source: Arc<LogSource>, saver: Arc<Saver>) -> Self {
        let rereads_at_once = (context.config.work_bytes / WORK_BYTES_PER_REREAD).clamp(1, MAX_REREADS_AT_ONCE);
        let (rereaders, losses) = (Semaphore::new(rereads_at_once as usize), watch::Sender::new(()));
        Self { context, source, saver, rereaders, losses }
    }

    /// Keeps a file that has been `fetched`, or repairs it if it was damaged. After `Ok` this node has a copy of the file,
    /// if the tail still lists it.
    pub async fn keep_or_repair(
        &self,
        state: &PartitionState,
        entry: &TailEntry,
        file: FileRef,
        fetched: Result<Segment, FetchError>,
    ) -> Result<(), FetchError> {
        let segment = match fetched {
            Err(FetchError::Damaged(damage)) => self.repair(state, entry, file).await.map_err(|why| {
                FetchError::Damaged(format!("{damage}, and it cannot be rebuilt: {why}; see docs/guides/failures.md"))
            }),
            fetched => fetched.map(Some),
        };
        state.note_fetch(file.id, segment.as_ref().err());
        if let Some(segment) = segment? {
            state.held.send_modify(|held| held.supply(file.id, segment, self.context.clock()));
        }
        Ok(())
    }

    /// Returns the restored file, or `None` if other files have taken its place.
    async fn repair(
        &self,
        state: &PartitionState,
        entry: &TailEntry,
        file: FileRef,
    ) -> Result<Option<Segment>, RepairError> {
        let (copy, tail) = {
            let held = state.held.borrow();
            (held.copy(file.id).cloned(), held.tail.clone())
        };
        if !is_listed(&tail, entry) {
            return Err(RepairError::NotInTail);
        }
        self.losses.send_replace(());
        let good = match copy {
            Some(copy) => copy,
            None => match self.rebuild(state, &tail, entry, file).await? {
                Rebuilt::SameFile(segment) => segment,
                Rebuilt::SameRows(segments) => return self.rewrite(state, entry, file, segments).await.map(|()| None),
                Rebuilt::OtherRows => return Err(RepairError::OtherRows),
            },
        };
        if let Err(error) = self.context.deep.restore(file.id, &good).await {
            tracing::warn!(file = %file.id, %error, "cannot restore a file");
        }
        Ok(Some(good))
    }

    /// Replaces the files of a tail entry, of which one is `damaged`, with `new` ones that have the same rows.
    async fn rewrite(
        &self,
        state: &PartitionState,
        entry: &TailEntry,
        damaged: FileRef,
        new: Vec<Segment>,
    ) -> Result<(), RepairError> {
        let mut files = Vec::new();
        for segment in new {
            let described = segment.describe(FileId::default())?;
            let unwritten = UnwrittenFile { bytes: segment.bytes().clone(), checksum: described.file.checksum };
            let file = self.saver.try_store_alone(&unwritten).await?;
            files.push(SegmentMeta { file, ..described });
        }
        let rewrite =
            Rewrite { partition: state.partition, damaged: damaged.id, offsets: entry.offsets.clone(), files };
        match self.saver.commit(state, TableOp::Rewrite(rewrite), |tail| !is_listed(tail, entry)).await {
            Some(refusal) => Err(RepairError::Refused(refusal)),
            None => Ok(()),
        }
    }

    /// Encodes a tail entry's rows again, from memory or else from the log, and compares the result with `file`.
    pub async fn rebuild(
        &self,
        state: &PartitionState,
        tail: &Tail,
        entry: &TailEntry,
        file: FileRef,
    ) -> Result<Rebuilt, RepairError> {
        let offsets = &entry.offsets;
        let kind = if offsets.end <= tail.sealed { WriteKind::Seal } else { WriteKind::Checkpoint };
        let is_same_file = |segment: &&Segment| FileRef { packed: file.packed, ..segment.file_ref(file.id) } == file;
        let compare = |segments: Vec<Segment>, has_same_rows: bool| match segments.iter().find(is_same_file) {
            Some(same) => Rebuilt::SameFile(same.clone()),
            None if has_same_rows => Rebuilt::SameRows(segments),
            None => Rebuilt::OtherRows,
        };
        let (spec, batches) = {
            let held = state.held.borrow();
            (held.spec_of(tail, file.id), held.select(offsets).map(<[_]>::to_vec))
        };
        if let Ok(batches) = batches {
            let (spec, offsets) = (Arc::clone(&spec), offsets.clone());
            let memory = output_limit(&batches).writing_memory();
            let written = self
                .context
                .encode(memory, move || write::encode(&spec, &write::gather(&spec, &batches, &offsets)?, kind));
            // The rows in memory came from files that had their committed checksums.
            return Ok(compare(written.await?, true));
        }
        let _turn = self.rereaders.acquire().await;
        let mut entry = entry.clone();
        loop {
            let mut reread = self.reread_entry(state, tail, &entry, spec.clone(), None).await?;
            let gap = reread.gap.take();
            let (segments, digest) =
                self.context.encode(reread.size().writing_memory(), move || reread.encode(kind)).await?;
            match (compare(segments, digest == entry.digest), gap) {
                // Its first deletions may have been saved before anything was known of the Kafka keys.
                (Rebuilt::OtherRows, _) if entry.key_findings.is_some() => entry.key_findings = None,
                (Rebuilt::OtherRows, Some(gap)) => return Err(gap),
                (rebuilt, _) => return Ok(rebuilt),
            }
        }
    }

    /// Finds the ids of a lost file in the log again.
    pub async fn rebuild_ids(&self, state: &PartitionState, key: IdKey, file: &IdFile) -> Result<IdList, RepairError> {
        let turn = self.rereaders.acquire().await;
        let (tail, spec) = (state.held.borrow().tail.clone(), state.held.borrow().spec.clone());
        if file.offsets.is_empty() {
            return Err(RepairError::NotInTail);
        }
        if file.offsets.start < tail.cut {
            drop(turn);
            return Box::pin(self.decide_ids_again(state, &tail, key, file)).await;
        }
        let mut lost = Some(LostIds::of(file, key));
        for entry in tail.entries_in(&file.offsets).iter().filter(|entry| !entry.files.is_empty()) {
            let mut reread = self.reread_entry(state, &tail, entry, spec.clone(), lost).await?;
            lost = reread.gate.lost.take();
            let gap = reread.gap.take();
            let digest = move || [reread.digest, RowDigest(reread.rows.digest())].into_iter().sum::<RowDigest>();
            if self.context.env.compute(digest).await != entry.digest {
                return Err(gap.unwrap_or(RepairError::OtherRows));
            }
        }
        // The span of Kafka's ids proves nothing, since a record without a stamp has the time at which it was read.
        let is_whole = |ids: &IdList| {
            ids.count() == file.numbers.end - file.numbers.start
                && (file.clock_before.is_some()
                    || file.saved.is_some()
                    || ids.span() == Some((file.oldest, file.newest)))
        };
        let found = self.context.env.compute(move || lost.map(LostIds::finish)).await;
        found.filter(is_whole).ok_or(RepairError::OtherRows)
    }

    /// [`Self::rebuild_ids`] for a file from before the tail, which alone says which rows were stored.
    async fn decide_ids_again(
        &self,
        state: &PartitionState,
        tail: &Tail,
        key: IdKey,
        file: &IdFile,
    ) -> Result<IdList, RepairError> {
        let (env, within) = (&self.context.env, tail.ids.as_ref().map_or(0, |window| window.within));
        let (all, mut gap) = self.ids_in_log(state, tail, key, file, file.offsets.clone()).await?;
        let mut candidates = env.compute(move || Candidates::new(all, within)).await;
        let (mut start, [mut look_back, most], mut earlier) =
            (file.offsets.start, LOOK_BACK_OFFSETS, IdList::default());
        loop {
            let is_far_enough = earlier.span().is_some_and(|(_, newest)| newest < file.oldest - 2 * within);
            let wanted = file.clone();
            let decide = move || {
                candidates.add_earlier(&earlier);
                (candidates.matching(&wanted), candidates)
            };
            let found;
            (found, candidates) = env.compute(decide).await;
            if found.is_some() || gap.is_some() || is_far_enough || start == Offset(0) || look_back > most {
                return found.ok_or(gap.unwrap_or(RepairError::OtherRows));
            }
            let offsets = Offset(start.0.saturating_sub(look_back))..start;
            (start, look_back) = (offsets.start, 4 * look_back);
            (earlier, gap) = self.ids_in_log(state, tail, key, file, offsets).await?;
        }
    }

    /// The ids of all rows at `offsets`, with times like those of `file`, and why the log did not give some of the records.
    async fn ids_in_log(
        &self,
        state: &PartitionState,
        tail: &Tail,
        key: IdKey,
        file: &IdFile,
        offsets: Offsets,
    ) -> Result<(IdList, Option<RepairError>), RepairError> {
        let (mut ids, mut gap) = (IdList::default(), None);
        for start in (offsets.start.0..offsets.end.0).step_by(OFFSETS_PER_PIECE as usize) {
            let _turn = self.rereaders.acquire().await;
            let (piece, spec) =
                (Offset(start)..offsets.end.min(Offset(start + OFFSETS_PER_PIECE)), state.held.borrow().spec.clone());
            let lost = LostIds::of(&IdFile { offsets: piece.clone(), oldest: 0, ..file.clone() }, key);
            let mut reread = Reread::new(spec, state.partition, RecordedGate::admitting_all(lost));
            reread.keys_shown =
                KeysShown { formats: tail.key_formats, findings: tail.key_findings, ..KeysShown::default() };
            let reread = self.reread_offsets(state, tail, &piece, reread).await?;
            gap = gap.or(reread.gap);
            ids.extend(reread.gate.lost.map(LostIds::finish).unwrap_or_default().iter());
        }
        Ok((ids, gap))
    }

    /// Reads a tail entry's rows from the log again, and on the way looks for any `lost` ids.
    async fn reread_entry(
        &self,
        state: &PartitionState,
        tail: &Tail,
        entry: &TailEntry,
        spec: Arc<TableSpec>,
        lost: Option<LostIds>,
    ) -> Result<Reread, RepairError> {
        let mut reread = Reread::new(spec, state.partition, RecordedGate::new(entry, lost));
        reread.keys_shown =
            KeysShown { formats: entry.key_formats, findings: entry.key_findings, ..KeysShown::default() };
        self.reread_offsets(state, tail, &entry.offsets, reread).await
    }

    /// Adds the rows of the log's records at `offsets`, each by the definition that it was read with.
    async fn reread_offsets(
        &self,
        state: &PartitionState,
        tail: &Tail,
        offsets: &Offsets,
        mut reread: Reread,
    ) -> Result<Reread, RepairError> {
        let (definitions, spec) = (state.held.borrow().definitions_of(state.partition, offsets), reread.spec.clone());
        for (mut share, definition) in definitions {
            let definition = Arc::new(definition.connected_as(&spec));
            while !share.is_empty() {
                // A seal may span a skip after which the log's offsets are others.
                let end = tail.former_log_at(share.start).map_or(share.end, |former| former.saved.min(share.end));
                reread = self.reread(state, tail, share.start..end, &definition, reread).await?;
                share.start = end;
            }
        }
        Ok(reread)
    }

    /// Adds the rows that the log's records at `offsets` give by one `definition`.
    async fn reread(
        &self,
        state: &PartitionState,
        tail: &Tail,
        offsets: Offsets,
        definition: &Arc<TableSpec>,
        mut reread: Reread,
    ) -> Result<Reread, RepairError> {
        let partition = state.partition;
        let mut cursor = self.source.cursor(state, tail, offsets.start, definition);
        let log = tail.log_partition(definition, partition);
        let mut last_progress = Instant::now();
        while cursor.position < offsets.end {
            if last_progress.elapsed() > REREAD_TIMEOUT {
                return Err(RepairError::LogTimeout);
            }
            if cursor.caught_up.is_some() {
                reread.gap.get_or_insert(RepairError::LogTooShort);
                break;
            }
            match cursor.fetch().await {
                Ok(fetched) if fetched.offsets.is_empty() => {}
                Err(LogError::Throttled) => {}
                // Each fetch is parsed at once, since events can be far larger than their rows.
                Ok(fetched) => {
                    let schemas = self
                        .source
                        .schemas(definition, &log, std::slice::from_ref(&fetched), reread.keys_shown)
                        .await?;
                    let cutoffs = tail.cutoffs_in(&offsets);
                    let (definition, log, offsets) = (definition.clone(), log.clone(), offsets.clone());
                    let (budgets, piece_bytes) =
                        (self.context.memory.budgets.clone(), self.context.config.checkpoint_bytes);
                    let parse = move || {
                        let mut headroom = Headroom::new(&budgets, 0);
                        reread.gate.expect(&fetched, &offsets, &cutoffs);
                        let key = reread.gate.lost.as_ref().map(|lost| lost.key);
                        let mut parser =
                            Parser::new(&definition, &reread.rows, &schemas, (partition, &log), cutoffs, key)?;
                        parser.shaper.go_on_from(reread.keys_shown);
                        parser.parse(
                            &mut reread.rows,
                            &fetched,
                            &offsets,
                            None,
                            Some(&mut reread.gate),
                            |rows, step_bytes| {
                                headroom.cover(ENCODING_COPIES * rows.memory() as u64 + step_bytes as u64);
                            },
                        );
                        reread.keys_shown = parser.shaper.key_evidence().last;
                        if reread.rows.memory() >= piece_bytes {
                            reread.pack()?;
                        }
                        Ok::<_, baton_segment::Error>(reread)
                    };
                    reread = self.context.env.compute(parse).await?;
                    last_progress = Instant::now();
                }
                // A seal may begin with a skip, span one or end with one. If more events are gone, the digest differs.
                Err(error @ LogError::Lost { resume, .. }) => {
                    reread.gap.get_or_insert(error.into());
                    let resume = cursor.our_offset(resume);
                    if resume <= cursor.position || offsets.end <= resume {
                        break;
                    }
                    cursor = self.source.cursor(state, tail, resume, definition);
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(reread)
    }
}

/// The rows that have been read from the log again. They are packed in pieces, as the checkpoints of a seal were, since
/// only their packed size is bounded.
struct Reread {
    spec: Arc<TableSpec>,
    partition: Partition,
    pieces: Vec<Segment>,
    /// The size and the digest of the pieces' rows.
    packed: FileLimits,
    digest: RowDigest,
    /// The rows that are in no piece yet.
    rows: Rows,
    /// Why the log did not give some of the offsets. That matters only if they had rows.
    gap: Option<RepairError>,
    gate: RecordedGate,
    /// What the records so far have shown of their Kafka keys.
    keys_shown: KeysShown,
}

impl Reread {
    fn new(spec: Arc<TableSpec>, partition: Partition, gate: RecordedGate) -> Self {
        let (rows, packed) = (Rows::of_partition(&spec, partition), FileLimits { rows: 0, bytes: 0 });
        Self {
            spec,
            partition,
            pieces: Vec::new(),
            packed,
            digest: RowDigest::default(),
            rows,
            gap: None,
            gate,
            keys_shown: KeysShown::default(),
        }
    }

    fn size(&self) -> FileLimits {
        let FileLimits { rows, bytes } = self.packed;
        FileLimits { rows: rows + self.rows.len() as u64, bytes: bytes + self.rows.memory() as u64 }
    }

    /// Makes a piece of the rows that are in none.
    fn pack(&mut self) -> Result<(), baton_segment::Error> {
        let rows = std::mem::replace(&mut self.rows, Rows::of_partition(&self.spec, self.partition));
        self.digest = [self.digest, RowDigest(rows.digest())].into_iter().sum();
        self.packed.rows += rows.len() as u64;
        for piece in write::encode(&self.spec, &rows, WriteKind::Checkpoint)? {
            self.packed.bytes += piece.describe_new(FileId::default())?.decoded_bytes;
            self.pieces.push(piece);
        }
        Ok(())
    }

    /// The files of all the rows, and their digest.
    fn encode(mut self, kind: WriteKind) -> Result<(Vec<Segment>, RowDigest), baton_segment::Error> {
        if self.pieces.is_empty() {
            return Ok((write::encode(&self.spec, &self.rows, kind)?, RowDigest(self.rows.digest())));
        }
        self.pack()?;
        let mut rows = Rows::with_offsets(&self.spec);
        self.pieces.iter().try_for_each(|piece| rows.push_section(piece, 0, None))?;
        Ok((write::encode(&self.spec, &rows, kind)?, self.digest))
    }
}

/// Whether the tail still has this very entry, with the same files.
fn is_listed(tail: &Tail, entry: &TailEntry) -> bool {
    tail.entries_in(&entry.offsets).iter().any(|listed| **listed == *entry)
}

//! Compaction and summaries, on threads that yield to queries. A job only writes new files to deep storage: until the
//! coordinator commits them they are garbage, so a job that is killed leaves nothing that counts.
//!
//! Jobs read their inputs only through checked copies, so rot on this server's disk can fail a job but not mislead it.

use crate::{
    Server,
    slow_lane::{Allowance, Need, Place, cpu_allowance},
    source::OpenSegment,
    summarise::{self, Candidate, Failure, MemoryGrant},
};
use baton_catalog::SegmentPiece;
use baton_scan::{Input, ScanError};
use baton_segment::{Segment, SummaryWriter};
use baton_types::{
    EnvExt, FileLimits, FileRef, Format, Intervals, QueryError, Reservation, SegmentMeta, TableSpec, Version,
    panics::contain, scan::Precision,
};
use baton_wire::{CallError, Job, JobDone, LeafSource, RunJob, SectionSource};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::time::Instant;

/// A summary job gets a thread for each this many rows, so that a large one does not take much longer than a small one.
const ROWS_A_THREAD: u64 = 8_000_000;
/// One connection to deep storage brings a large job's inputs more slowly than the job can read them.
const FILES_OPENED_AT_ONCE: usize = 4;
/// A job has one connection to deep storage for each so many files that it stores together.
const FILES_STORED_IN_TURN: usize = 4;
/// The files that have just been written take at most the memory for jobs divided by this.
const MEMORY_PER_WRITTEN_BYTE: u64 = 4;

pub fn failed(error: impl Display) -> CallError {
    CallError::Failed(error.to_string())
}

pub(crate) fn largest_bytes<'a>(inputs: impl IntoIterator<Item = &'a Input>) -> u64 {
    inputs.into_iter().map(|input| input.segment.decoded_bytes()).max().unwrap_or(0)
}

fn total_rows(inputs: &[Input]) -> u64 {
    inputs.iter().map(|input| input.segment.sections()[input.section].rows() as u64).sum()
}

/// The open input files of one job.
pub struct JobInputs {
    files: BTreeMap<FileRef, OpenSegment>,
    /// The message of the first panic in one of the job's steps. It is raised again only if no input turns out to be
    /// damaged.
    panic: OnceLock<String>,
}

impl JobInputs {
    pub fn segments(&self) -> BTreeMap<FileRef, Segment> {
        self.files.iter().map(|(file, source)| (*file, source.segment().clone())).collect()
    }

    pub fn inputs(&self, pieces: &[SegmentPiece]) -> Vec<Input> {
        pieces.iter().map(|piece| self.files[&piece.file].input(piece)).collect()
    }
}

/// What the steps of one job share.
pub struct JobContext {
    pub read_at: Version,
    pub spec: Arc<TableSpec>,
    pub opened: JobInputs,
    pub limits: FileLimits,
    pub precision: Precision,
    /// The most memory that one step may reserve, in bytes.
    pub memory: u64,
    pub started: Instant,
    /// Its place in the slow lane, once it has needed one.
    pub(crate) slow_place: Mutex<Option<Place>>,
    /// Whether it rewrites originals without rows that a deletion's condition hides.
    pub purges: bool,
    /// The CPU time that the job's steps have taken so far.
    cpu: Mutex<Duration>,
}

/// Why summaries were not built.
pub(crate) enum BuildError {
    /// They need more memory than the job has. Those of fewer rows may fit.
    TooLarge(CallError),
    Other(CallError),
}

impl From<CallError> for BuildError {
    fn from(error: CallError) -> Self {
        Self::Other(error)
    }
}

impl From<BuildError> for CallError {
    fn from((BuildError::TooLarge(error) | BuildError::Other(error)): BuildError) -> Self {
        error
    }
}

impl Server {
    /// Runs one job. It reports its files only if none of its inputs changed meanwhile.
    pub(crate) async fn run_job(&self, request: RunJob) -> Result<JobDone, CallError> {
        let _kept = self.segment_cache.keep_for_job(request.files().iter().map(|file| file.id).collect());
        let mut parts = None;
        if let Job::Fold { base, history, .. } = &request.job {
            parts = self.parts_of(base, history);
            if parts.is_none() {
                self.fetch_deltas(base, history).await.map_err(failed)?;
            }
        }
        let opened = self.open_for_job(if parts.is_none() { request.files() } else { BTreeSet::new() }).await?;
        let rewrites = matches!(
            request.job,
            Job::Compact { .. } | Job::Cluster { .. } | Job::RollUp { .. } | Job::SplitLeaf { .. } | Job::OnlySamples
        );
        let purges = rewrites && request.inputs().iter().any(|piece| !piece.hidden.is_empty());
        let RunJob { limits, memory_bytes, read_at, spec, job, mut samples, precision, division, .. } = request;
        let memory = memory_bytes.clamp(1, self.job_memory.total());
        let (limits, started) = (limits.within(memory), Instant::now());
        let (slow_place, cpu) = Default::default();
        let run = JobContext { read_at, spec, opened, limits, precision, memory, started, slow_place, purges, cpu };
        let mut outputs = match &job {
            Job::OnlySamples => Ok(Vec::new()),
            Job::SealShard(piece) => self.seal_shard(&run, piece, division).await,
            Job::Compact { inputs, cut } => self.compact(&run, inputs, *cut, division).await,
            Job::Cluster { inputs, clustering } => self.cluster(&run, inputs, clustering).await,
            Job::Summarise { sections, spans } => {
                let summarised = self.summarise(&run, sections, spans.clone());
                summarised.and_then(|segment| self.store(read_at, vec![segment])).await
            }
            Job::RollUp { summaries, spans, stay_raw } => {
                self.roll_up(&run, summaries, spans, stay_raw, &mut samples).await
            }
            Job::Fold { base, history, kept, now } => match &parts {
                None => self.fold(&run, run.opened.segments(), (base.clone(), history.clone()), *kept, *now).await,
                Some(parts) => self.fold_parts(&run, (parts, history), *kept, *now).await,
            },
            Job::SplitLeaf { parts } => self.split_leaf(&run, parts).await,
            Job::Repack { sections, spans } => {
                let bytes = run.opened.files.values().map(|source| source.segment().decoded_bytes()).sum();
                let repacked = self.repack(&run, run.opened.inputs(sections), bytes, spans.clone());
                repacked.and_then(|segment| self.store(read_at, vec![segment])).await
            }
        };
        for source in &samples {
            let Ok(files) = outputs else { break };
            outputs = self.write_samples(&run, source).await.map(|sampled| [files, sampled].concat());
        }
        // A file that changed under the job can have caused any result, and any error.
        for (file, source) in &run.opened.files {
            if !self.is_intact(source) || outputs.is_err() && self.is_damaged(source).await {
                self.segment_cache.suspect(*file);
                self.winners.forget_file(*file);
                return Err(failed(format!("its copy of {} is damaged", file.id)));
            }
        }
        if let Some(message) = run.opened.panic.get() {
            panic!("a job {message}");
        }
        Ok(JobDone { files: outputs?, cpu: run.cpu.into_inner() })
    }

    /// Reserves memory, and then runs work that reads the job's inputs, in the background. The memory is the work's until
    /// it ends, even if the job is cancelled, and then the caller's.
    pub(crate) async fn step<T: Send + 'static>(
        &self,
        run: &JobContext,
        memory: u64,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<(T, Reservation), CallError> {
        let reservation = self.job_memory.reserve(memory).await;
        self.trim_written_files();
        let env = self.env.clone();
        let measured = move || {
            let started = env.thread_cpu();
            (contain(work), env.thread_cpu().saturating_sub(started), reservation)
        };
        let (done, cpu, reservation) = self.env.background(measured).await;
        *run.cpu.lock() += cpu;
        Ok((done.map_err(|message| failed(run.opened.panic.get_or_init(|| message)))?, reservation))
    }

    /// Gives the memory of the files that have just been written back to the jobs, as far as those have reserved it.
    pub(crate) fn trim_written_files(&self) {
        self.segment_cache.written.lock().trim(self.job_memory.available());
    }

    /// Draws the id of a file that is made of what the catalog had at `read_at`.
    pub fn new_file(&self, read_at: Version) -> baton_types::FileId {
        self.env.new_file(read_at, self.leader.format())
    }

    /// Verifies the segments whole, gives them new ids, writes them to deep storage, and describes them for the catalog.
    pub(crate) async fn store(&self, read_at: Version, segments: Vec<Segment>) -> Result<Vec<SegmentMeta>, CallError> {
        let store = |segment: Segment| async move {
            let (id, described) = (self.new_file(read_at), segment.clone());
            let verified = self.env.background(move || described.verify().and_then(|()| described.describe(id)));
            let file = verified.await.map_err(failed)?;
            self.deep.put(id, &segment).await.map_err(failed)?;
            // A coordinator of an earlier release takes every hold for a check of deep storage's copy.
            if self.leader.format() >= Format::V0_5 {
                let mut written = self.segment_cache.written.lock();
                written.add(file.file, segment.bytes().clone());
                written.trim(self.job_memory.total() / MEMORY_PER_WRITTEN_BYTE);
            }
            Ok(file)
        };
        // Only files that were cut by shard are many. Each of those is small, and would mostly wait for deep storage.
        let at_once = segments.len().div_ceil(FILES_STORED_IN_TURN).max(1);
        stream::iter(Vec::from_iter(segments.into_iter().map(store))).buffered(at_once).try_collect().await
    }

    async fn is_damaged(&self, source: &OpenSegment) -> bool {
        let segment = source.segment().clone();
        self.env.background(move || segment.verify_afresh().is_err()).await
    }

    /// Opens a job's inputs. Files that the server does not hold are kept in memory only up to a bound. Beyond it they
    /// are mapped from disk.
    async fn open_for_job(&self, files: BTreeSet<FileRef>) -> Result<JobInputs, CallError> {
        let in_memory = &AtomicU64::new(0);
        let open = |file: FileRef| async move {
            if let Some(fetched) = self.winners.fetched(file) {
                return Ok((file, fetched));
            }
            let _fetching = if self.segment_cache.has(file.id) {
                None
            } else {
                Some(self.read_through_cache.reserve(file.bytes).await)
            };
            let mut source = self.open(file, true).await.map_err(failed)?;
            if let OpenSegment::DeepStore(segment) = &source {
                let bytes = segment.decoded_bytes();
                if in_memory.fetch_add(bytes, Ordering::Relaxed) + bytes > self.read_through_cache.round_bytes() {
                    source =
                        OpenSegment::Disk(Arc::new(self.segment_cache.spill(file, segment).await.map_err(failed)?));
                }
            }
            Ok::<_, CallError>((file, source))
        };
        let opening: Vec<_> = files.into_iter().map(open).collect();
        let files = stream::iter(opening).buffer_unordered(FILES_OPENED_AT_ONCE).try_collect().await?;
        Ok(JobInputs { files, panic: OnceLock::new() })
    }

    /// Copies sections of summaries, unchanged, into one segment. They are from files of so many decoded `bytes`.
    pub(crate) async fn repack(
        &self,
        run: &JobContext,
        inputs: Vec<Input>,
        bytes: u64,
        spans: Intervals,
    ) -> Result<Segment, CallError> {
        /// A section is checked in one copy, gathered in another, and added to a file that grows by doubling.
        const COPIES: u64 = 4;
        let repack = move || {
            let mut file = SummaryWriter::default();
            inputs.iter().try_for_each(|input| file.push_section(&input.segment.sections()[input.section]))?;
            file.finish(&spans)
        };
        self.step(run, COPIES * bytes, repack).await?.0.map_err(failed)
    }

    /// Builds summaries into one segment. Each has a step of its own. Summaries that are too slow, or no longer fit the
    /// file, are left out.
    async fn summarise(
        &self,
        run: &JobContext,
        sources: &[SectionSource],
        spans: Intervals,
    ) -> Result<Segment, CallError> {
        let threads = sources.iter().map(|it| it.rows).max().unwrap_or(0).div_ceil(ROWS_A_THREAD).max(1);
        let steps = sources.chunk_by(|a, b| a.summary == b.summary).enumerate();
        let steps: Vec<_> =
            steps.map(|(nth, sources)| self.summarise_one(run, sources, &spans).map_ok(move |it| (nth, it))).collect();
        let mut steps = stream::iter(steps).buffer_unordered(threads as usize);
        let (mut built, mut bytes) = (BTreeMap::new(), 0);
        while let Some((nth, sections)) = steps.try_next().await? {
            if bytes + sections.decoded_bytes() <= run.limits.bytes {
                bytes += sections.decoded_bytes();
                built.insert(nth, sections);
            }
        }
        drop(steps);
        self.join_summaries(run, built.into_values().collect(), spans).await
    }

    async fn summarise_one(
        &self,
        run: &JobContext,
        sources: &[SectionSource],
        spans: &Intervals,
    ) -> Result<SummaryWriter, CallError> {
        let candidate =
            |it: &SectionSource| Candidate { level: it.level, rows: it.rows, inputs: run.opened.inputs(&it.inputs) };
        let candidates: Vec<_> = sources.iter().map(candidate).collect();
        let largest_input = largest_bytes(candidates.iter().flat_map(|candidate| &candidate.inputs));
        let cpu = candidates.iter().map(|candidate| cpu_allowance(&candidate.inputs)).max().unwrap_or_default();
        let (definition, spans, precision) = (sources[0].summary.clone(), spans.clone(), run.precision);
        let sums = summarise::Sums::of(&run.spec);
        let build = move |grant| summarise::sections(&definition, (precision, sums), candidates, &spans, grant);
        let built = self.build_summary(run, Need::Optional, MemoryGrant::first(run.memory), largest_input, cpu, build);
        Ok(built.await?.unwrap_or_else(|| {
            let (table, summary) = (&run.spec.name, sources[0].summary.id());
            tracing::warn!(table, %summary, "a summary takes too long to build, so queries will read the rows below it");
            SummaryWriter::default()
        }))
    }

    /// Builds the leaf that replaces some rows, or `None` if there are none. It fails unless every summary can be built.
    pub(crate) async fn build_leaf(
        &self,
        run: &JobContext,
        sources: &[LeafSource],
        spans: &Intervals,
    ) -> Result<Option<Segment>, BuildError> {
        let step = |(nth, LeafSource { summary, inputs }): (usize, &LeafSource)| {
            let (definition, inputs, spans) = (summary.clone(), run.opened.inputs(inputs), spans.clone());
            let (largest_input, cpu, precision) = (largest_bytes(&inputs), cpu_allowance(&inputs), run.precision);
            let grain = run.spec.keep.finest_level();
            let build = move |grant| summarise::leaf_sections(&definition, (precision, grain), inputs, &spans, grant);
            let grant = MemoryGrant::first_for_leaf(run.memory);
            let built = self.build_summary(run, Need::Required, grant, largest_input, cpu, build);
            built.map_ok(move |sections| (nth, sections.expect("a required step is never given up")))
        };
        let rows = sources.iter().map(|source| total_rows(&run.opened.inputs(&source.inputs))).max().unwrap_or(0);
        let steps: Vec<_> = sources.iter().enumerate().map(step).collect();
        let mut steps = stream::iter(steps).buffer_unordered(rows.div_ceil(ROWS_A_THREAD).max(1) as usize);
        let (mut built, mut bytes) = (BTreeMap::new(), 0);
        while let Some((nth, sections)) = steps.try_next().await? {
            if let Some(sections) = sections {
                bytes += sections.decoded_bytes();
                built.insert(nth, sections);
            }
            if 2 * bytes > run.memory {
                let error = failed("the summaries that these rows must keep do not fit a job's memory");
                return Err(BuildError::TooLarge(error));
            }
        }
        drop(steps);
        if built.is_empty() {
            return Ok(None);
        }
        Ok(Some(self.join_summaries(run, built.into_values().collect(), spans.clone()).await?))
    }

    async fn join_summaries(
        &self,
        run: &JobContext,
        built: Vec<SummaryWriter>,
        spans: Intervals,
    ) -> Result<Segment, CallError> {
        let bytes: u64 = built.iter().map(SummaryWriter::decoded_bytes).sum();
        let join = move || {
            let mut file = SummaryWriter::default();
            built.into_iter().for_each(|sections| file.append(&sections));
            file.finish(&spans)
        };
        self.step(run, 2 * bytes, join).await?.0.map_err(failed)
    }

    /// Runs `build`, with more memory each time that it asks for more. Most summaries are small, so each first gets
    /// little memory, which lets many be built at once. `None` if it is optional, and too slow.
    async fn build_summary<T: Send + 'static>(
        &self,
        run: &JobContext,
        need: Need,
        mut grant: MemoryGrant,
        largest_input_bytes: u64,
        cpu: Duration,
        build: impl FnOnce(MemoryGrant) -> Result<T, Failure> + Clone + Send + 'static,
    ) -> Result<Option<T>, BuildError> {
        loop {
            let (allowance, build) = (Allowance { memory: grant.memory(largest_input_bytes), cpu }, build.clone());
            let build = move || build(grant);
            let turn = self.summarisers.acquire().await;
            let mut built = self.step_within(run, allowance, build.clone()).await?;
            drop(turn);
            if built.is_none() {
                built = self.slow_step(run, need, allowance, build).await?;
            }
            match built.transpose() {
                Ok(sections) => return Ok(sections),
                Err(Failure::NeedsMore(more)) => grant = more,
                // The rows are at fault, and the error may quote one.
                Err(Failure::CannotKeep(why) | Failure::Scan(ScanError::Invalid(why))) => {
                    return Err(BuildError::Other(QueryError::Invalid(why).into()));
                }
                Err(Failure::Outgrows(why)) => return Err(BuildError::TooLarge(QueryError::Invalid(why).into())),
                Err(Failure::Scan(error)) => return Err(BuildError::Other(failed(error))),
            }
        }
    }
}

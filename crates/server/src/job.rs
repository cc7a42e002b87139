//! Compaction and summaries, on threads that yield to queries. A job only writes new files to deep storage: until the
//! coordinator commits them they are garbage, so a job that is killed leaves nothing that counts.
//!
//! Jobs read their inputs only through checked copies, so rot on this server's disk can fail a job but not mislead it.

use crate::{
    Server,
    source::{Source, private},
    summarise::{self, Candidate},
};
use baton_catalog::FilePiece;
use baton_scan::{Input, visible_rows};
use baton_segment::{Rows, Segment, Split, SummaryWriter};
use baton_types::{
    Column, Env, EnvExt, FileRef, Hidden, Interval, Intervals, Level, Millis, PartFile, TableSpec, Value, Version,
    panics::contain,
    scan::{Expr, Filter},
};
use baton_wire::{CallError, Cut, Job, RunJob, SectionSource};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use std::{
    collections::BTreeMap,
    fmt::Display,
    ops::Bound,
    sync::{Arc, OnceLock},
};

/// Scattered rows are split over this many buckets at most. Those from further back stay together.
const MOST_EDGES: usize = 36;
/// A summary job gets a thread for each this many rows, so that a large one does not take much longer than a small one.
const ROWS_A_THREAD: u64 = 8_000_000;

fn failed(error: impl Display) -> CallError {
    CallError::Failed(error.to_string())
}

struct Opened {
    files: BTreeMap<FileRef, Source>,
    /// How reading them panicked, if it did.
    panic: OnceLock<String>,
}

impl Opened {
    fn inputs(&self, pieces: &[FilePiece]) -> Vec<Input> {
        pieces.iter().map(|piece| self.files[&piece.file].input(piece)).collect()
    }

    /// Runs work that reads them, in the background.
    async fn read<T: Send + 'static>(
        &self,
        env: &dyn Env,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, CallError> {
        env.background(|| contain(work)).await.map_err(|message| failed(self.panic.get_or_init(|| message)))
    }
}

impl Server {
    pub(crate) async fn run_job(&self, RunJob { read_at, spec, job }: RunJob) -> Result<Vec<PartFile>, CallError> {
        let pieces: Vec<_> = match &job {
            Job::Compact { inputs, .. } => inputs.iter().collect(),
            Job::Summarise { sections, .. } => sections.iter().flat_map(|section| &section.inputs).collect(),
        };
        let opened = self.open_for_job(pieces).await?;
        let outputs = match &job {
            &Job::Compact { ref inputs, file_rows, cut } => {
                self.compact(read_at, spec, &opened, inputs, file_rows, cut).await
            }
            Job::Summarise { sections, spans } => {
                let summarised = self.summarise(spec, sections, spans.clone(), &opened);
                summarised.and_then(|segments| self.store(read_at, segments)).await
            }
        };
        // A file that changed under the job can have caused any result, and any error.
        for (file, source) in &opened.files {
            if !self.is_intact(source) || outputs.is_err() && self.is_damaged(source).await {
                self.shelf.suspect(*file);
                return Err(failed(format!("its copy of {} is damaged", file.id)));
            }
        }
        if let Some(message) = opened.panic.get() {
            panic!("a job {message}");
        }
        outputs
    }

    /// A range of keys at a time, so that memory follows the size of a file and not that of the job.
    async fn compact(
        &self,
        read_at: Version,
        spec: Arc<TableSpec>,
        opened: &Opened,
        pieces: &[FilePiece],
        file_rows: u64,
        cut: Cut,
    ) -> Result<Vec<PartFile>, CallError> {
        let key = spec.sort_by.first().and_then(|name| spec.column(name)).filter(|_| cut == Cut::Key).cloned();
        let (inputs, sampled) = (opened.inputs(pieces), opened.inputs(pieces));
        let shards =
            opened.read(&*self.env, move || key.map_or(Ok(vec![Filter::TRUE]), |key| shards(key, &sampled, file_rows)));
        let mut files = Vec::new();
        for shard in shards.await?.map_err(failed)? {
            let (spec, mut inputs, now) = (spec.clone(), inputs.clone(), self.env.now());
            if !shard.is_true() {
                let others = Hidden { interval: Interval::ALL, below: None, filter: Filter::Not(Box::new(shard)) };
                inputs.iter_mut().for_each(|input| input.hidden.push(others.clone()));
            }
            let segments = opened.read(&*self.env, move || rewrite(&spec, &inputs, file_rows, cut, now)).await??;
            files.extend(self.store(read_at, segments).await?);
        }
        Ok(files)
    }

    async fn store(&self, read_at: Version, segments: Vec<Segment>) -> Result<Vec<PartFile>, CallError> {
        let mut files = Vec::new();
        for segment in segments {
            let (id, described) = (self.env.new_file(read_at), segment.clone());
            files.push(self.env.background(move || described.describe(id)).await.map_err(failed)?);
            self.deep.put(id, &segment).await.map_err(failed)?;
        }
        Ok(files)
    }

    async fn is_damaged(&self, source: &Source) -> bool {
        let segment = source.segment().clone();
        self.env.background(move || segment.verify_afresh().is_err()).await
    }

    /// Files that the server does not hold are kept in memory only up to a bound. Beyond it they are mapped from disk.
    async fn open_for_job(&self, pieces: Vec<&FilePiece>) -> Result<Opened, CallError> {
        let (mut opened, mut in_memory) = (BTreeMap::new(), 0);
        for &FilePiece { file, .. } in pieces {
            if opened.contains_key(&file) {
                continue;
            }
            let mut source = self.open(file, true).await.map_err(failed)?;
            if let Source::Deep(segment) = &source {
                in_memory += file.bytes;
                if in_memory > self.borrowed.round_bytes() {
                    source = Source::Disk(Arc::new(self.shelf.spill(file, segment).await.map_err(failed)?));
                }
            }
            opened.insert(file, source);
        }
        Ok(Opened { files: opened, panic: OnceLock::new() })
    }

    /// A step for each summary, so that a cancelled job ends soon.
    async fn summarise(
        &self,
        spec: Arc<TableSpec>,
        sources: &[SectionSource],
        spans: Intervals,
        opened: &Opened,
    ) -> Result<Vec<Segment>, CallError> {
        let step = async |sources: &[SectionSource]| {
            let definition = spec.summary(sources[0].summary).ok_or_else(|| failed("an unknown summary"))?.clone();
            let candidate =
                |it: &SectionSource| Candidate { level: it.level, rows: it.rows, inputs: opened.inputs(&it.inputs) };
            let (spec, spans, candidates) = (spec.clone(), spans.clone(), sources.iter().map(candidate).collect());
            let turn = self.summarisers.clone().acquire_owned().await;
            let build = move || (summarise::sections(&spec, &definition, candidates, &spans), turn).0;
            opened.read(&*self.env, build).await?.map_err(failed)
        };
        let threads = sources.iter().map(|it| it.rows).max().unwrap_or(0).div_ceil(ROWS_A_THREAD).max(1);
        let steps = sources.chunk_by(|a, b| a.summary == b.summary).enumerate();
        let steps: Vec<_> = steps.map(|(nth, sources)| step(sources).map_ok(move |built| (nth, built))).collect();
        let built: BTreeMap<_, _> = stream::iter(steps).buffer_unordered(threads as usize).try_collect().await?;
        let mut file = SummaryWriter::default();
        let join = move || {
            built.into_values().for_each(|sections| file.append(&sections));
            file.finish(&spans)
        };
        Ok(vec![self.env.background(join).await.map_err(failed)?])
    }
}

/// Filters that each row meets exactly one of, and that leave about three quarters of a file each. Nulls go first.
fn shards(key: Column, inputs: &[Input], file_rows: u64) -> Result<Vec<Filter>, baton_segment::Error> {
    const SAMPLES_A_FILE: usize = 256;
    let (step, mut sample) = ((file_rows as usize / SAMPLES_A_FILE).max(1), Vec::new());
    for input in inputs.iter().map(private) {
        let section = &input.segment.sections()[input.section];
        let column = section.column(&key.name)?;
        let value = |row| column.and_then(|it| Some(it.value(it.get(row)?))).unwrap_or(Value::Null);
        sample.extend((0..section.rows()).step_by(step).map(value));
    }
    sample.sort();
    let share = (file_rows as usize * 3 / 4 / step).max(1);
    let mut starts: Vec<_> = sample.into_iter().step_by(share).skip(1).filter(|start| *start != Value::Null).collect();
    starts.dedup();
    let from =
        |start: &Value| Filter::Range(Expr::Column(key.clone()), Bound::Included(start.clone()), Bound::Unbounded);
    let shard = |i: usize| {
        let below = starts.get(i).map(|next| Filter::Not(Box::new(from(next))));
        Filter::All(starts[..i].last().map(from).into_iter().chain(below).collect())
    };
    Ok((0..=starts.len()).map(shard).collect())
}

fn rewrite(
    spec: &TableSpec,
    inputs: &[Input],
    file_rows: u64,
    cut: Cut,
    now: Millis,
) -> Result<Vec<Segment>, CallError> {
    let (mut rows, mut hull) = (Rows::new(spec), Interval::new(Millis::MAX, Millis::MIN));
    for input in inputs {
        let view = private(input);
        rows.push_section(&input.segment, input.section, visible_rows(&view).map_err(failed)?).map_err(failed)?;
        let times = view.segment.sections()[view.section].times().map_err(failed)?;
        hull = Interval::new(hull.from.min(times.min()), hull.to.max(times.max()));
    }
    let mut edges = Vec::new();
    if cut == Cut::Months && !rows.is_empty() {
        let grain = Level::Month.grain();
        let newest = grain.bucket(hull.to.min(now)).to;
        let back = std::iter::successors(Some(newest), |edge| Some(grain.floor(edge - 1)));
        edges.extend(back.take_while(|edge| *edge > hull.from).take(MOST_EDGES));
        edges.reverse();
    }
    rows.write(&Split { most_rows: file_rows as usize, edges, strays_apart: false }).map_err(failed)
}

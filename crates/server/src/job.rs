//! Compaction and summaries, on threads that yield to queries. A job only writes new files to deep storage: until the
//! coordinator commits them they are garbage, so a job that is killed leaves nothing that counts.

use crate::{Server, source::Source};
use baton_catalog::FilePiece;
use baton_scan::{Input, Limits, Partial, ScanError, run_here, summary, visible_rows};
use baton_segment::{Rows, Segment, Split, SummaryWriter};
use baton_types::{EnvExt, FileRef, Interval, Intervals, Level, Measure, Millis, PartFile, Summary, TableSpec};
use baton_wire::{CallError, Job, RunJob, SectionSource};
use std::{collections::BTreeMap, fmt::Display, sync::Arc};

/// Scattered rows are split over this many buckets at most. Those from further back stay together.
const MOST_EDGES: usize = 36;
/// A section that needs more memory than this is not built; queries read what is below it.
const SECTION_BYTES: usize = 768 << 20;
/// A generous bound on a group without sketches, to stop early on a section that will not pay.
const GROUP_BYTES: usize = 160;

fn failed(error: impl Display) -> CallError {
    CallError::Failed(error.to_string())
}

struct Opened(BTreeMap<FileRef, Source>);

impl Opened {
    fn inputs(&self, pieces: &[FilePiece]) -> Vec<Input> {
        pieces.iter().map(|piece| self.0[&piece.file].input(piece)).collect()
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
            &Job::Compact { ref inputs, file_rows, apart } => {
                let (inputs, now) = (opened.inputs(inputs), self.env.now());
                self.env.background(move || compact(&spec, &inputs, file_rows, apart, now)).await
            }
            Job::Summarise { sections, spans } => self.summarise(spec, sections, spans.clone(), &opened).await,
        };
        // A file that changed under the job can have caused any result, and any error.
        for (file, source) in &opened.0 {
            if !self.is_intact(source) || outputs.is_err() && self.is_damaged(source).await {
                self.shelf.suspect(*file);
                return Err(failed(format!("its copy of {} is damaged", file.id)));
            }
        }
        let mut files = Vec::new();
        for segment in outputs? {
            let (id, described) = (self.env.new_file(read_at), segment.clone());
            files.push(self.env.background(move || described.describe(id)).await.map_err(failed)?);
            self.deep.put(id, &segment).await.map_err(failed)?;
        }
        Ok(files)
    }

    async fn is_damaged(&self, source: &Source) -> bool {
        let segment = source.segment().clone();
        self.env.background(move || segment.verify().is_err()).await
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
        Ok(Opened(opened))
    }

    /// A step for each summary, so that a cancelled job ends soon.
    async fn summarise(
        &self,
        spec: Arc<TableSpec>,
        sources: &[SectionSource],
        spans: Intervals,
        opened: &Opened,
    ) -> Result<Vec<Segment>, CallError> {
        let mut file = SummaryWriter::default();
        for sources in sources.chunk_by(|a, b| a.summary == b.summary) {
            let definition = spec.summary(sources[0].summary).ok_or_else(|| failed("an unknown summary"))?.clone();
            let levels: Vec<_> = sources.iter().map(|it| (it.level, it.rows, opened.inputs(&it.inputs))).collect();
            let spec = spec.clone();
            let step = move || add_sections(&mut file, &spec, &definition, &levels).map(|()| file);
            file = self.env.background(step).await.map_err(failed)?;
        }
        Ok(vec![self.env.background(move || file.finish(&spans)).await.map_err(failed)?])
    }
}

fn compact(
    spec: &TableSpec,
    inputs: &[Input],
    file_rows: u64,
    apart: Option<Level>,
    now: Millis,
) -> Result<Vec<Segment>, CallError> {
    let (mut rows, mut hull) = (Rows::new(spec), Interval::new(Millis::MAX, Millis::MIN));
    for input in inputs {
        rows.push_section(&input.segment, input.section, visible_rows(input).map_err(failed)?).map_err(failed)?;
        let times = input.segment.sections()[input.section].times().map_err(failed)?;
        hull = Interval::new(hull.from.min(times.min()), hull.to.max(times.max()));
    }
    let mut edges = Vec::new();
    if let Some(grain) = apart.filter(|_| !rows.is_empty()).map(Level::grain) {
        let newest = grain.bucket(hull.to.min(now)).to;
        let back = std::iter::successors(Some(newest), |edge| Some(grain.floor(edge - 1)));
        edges.extend(back.take_while(|edge| *edge > hull.from).take(MOST_EDGES));
        edges.reverse();
    }
    rows.write(&Split { most_rows: file_rows as usize, edges, strays_apart: false }).map_err(failed)
}

/// Adds the levels of one summary that pay. `levels` run from coarse to fine, each with the rows that it would save
/// reading. A finer level has no fewer groups, so the first that does not pay is the last that is tried.
fn add_sections(
    file: &mut SummaryWriter,
    spec: &TableSpec,
    definition: &Summary,
    levels: &[(Level, u64, Vec<Input>)],
) -> Result<(), ScanError> {
    let sketch = |it: &Measure| matches!(it, Measure::ApproxDistinct(_) | Measure::ApproxQuantile(_));
    let mut coarser: Option<(Level, Partial)> = None;
    for (level, rows, inputs) in levels {
        let most = (rows / Summary::SHRINK) as usize;
        if coarser.as_ref().is_some_and(|(_, coarser)| coarser.len() > most) {
            break;
        }
        let room = most.saturating_mul(GROUP_BYTES + 16 * definition.aggregates.len()).saturating_add(8 << 20);
        let memory_bytes =
            if definition.aggregates.iter().any(sketch) { SECTION_BYTES } else { room.min(SECTION_BYTES) };
        let partial = match run_here(&summary::scan(spec, definition, *level), inputs, Limits { memory_bytes }) {
            Ok((partial, _)) if partial.len() <= most => partial,
            Ok(_) | Err(ScanError::TooLarge(_)) => break,
            Err(error) => return Err(error),
        };
        // A coarser level is worth its bytes only if it at least halves this one.
        if let Some((level, coarser)) = coarser.take().filter(|(_, coarser)| 2 * coarser.len() <= partial.len()) {
            summary::section(file, spec, definition, level, &coarser)?;
        }
        coarser = Some((*level, partial));
    }
    coarser.map_or(Ok(()), |(level, finest)| summary::section(file, spec, definition, level, &finest).map(drop))
}

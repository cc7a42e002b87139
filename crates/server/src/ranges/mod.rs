//! Reads, from a file in deep storage, only the byte ranges that a scan needs. See docs/cold-rows.md.
//!
//! That takes three round trips: for the footer, for the heads of the scan's columns, and for the pages that `prune` leaves.

mod disk_cache;
mod fetch;
mod prune;
pub mod row_groups;

pub use fetch::{CacheSizes, cache_of};

use baton_catalog::FilePiece;
use baton_holder::{Deep, FetchError};
use baton_segment::{Contents, Excerpt, Extent, Segment};
use baton_storage::Store;
use baton_types::{Budget, Env, EnvExt, FileRef, OFFSET, TIME, scan::Expr, scan::Scan};
use fetch::Fetcher;
use std::{collections::BTreeSet, sync::Arc};

/// Fetched bytes are in memory twice at most: as they came, and put together.
const COPIES: u64 = 2;

/// What is to be read of one piece.
pub struct ReadPlan {
    file: FileRef,
    /// Each with the place in `file` from which its own extents count.
    excerpts: Vec<(u64, Excerpt)>,
    extents: Vec<Extent>,
}

impl ReadPlan {
    /// What to reserve for reading it, until its result is dropped.
    pub fn memory_bytes(&self) -> u64 {
        memory_for(&self.extents)
    }
}

fn memory_for(extents: &[Extent]) -> u64 {
    COPIES * extents.iter().map(|extent| extent.bytes).sum::<u64>()
}

fn damaged(file: FileRef, error: baton_segment::Error) -> FetchError {
    FetchError::Damaged(format!("{}: {error}", file.id.path()))
}

pub struct RangeReader {
    env: Arc<dyn Env>,
    fetcher: Fetcher,
    memory: Budget,
}

impl RangeReader {
    /// Planning reserves from `memory`, so its callers must hold none of that.
    pub fn new(env: Arc<dyn Env>, deep: Deep, disk: Arc<dyn Store>, cache: CacheSizes, memory: Budget) -> Self {
        Self { fetcher: Fetcher::new(env.clone(), deep, disk, cache), env, memory }
    }

    /// `None` if no row of the piece can pass the scan's filter.
    pub async fn plan(&self, scan: &Arc<Scan>, piece: &FilePiece) -> Result<Option<ReadPlan>, FetchError> {
        let file = piece.file;
        if let Some(index) = self.fetcher.row_groups(file).await? {
            return plan_row_groups(&index, scan, piece).map_err(|error| damaged(file, error));
        }
        let contents = self.fetcher.contents(file).await?;
        let mut excerpt = Excerpt::of_section(contents, piece.section.into()).map_err(|error| damaged(file, error))?;
        // A summary's columns have other names than the scan uses. It is read from here only while its holders are away.
        let is_pruned = !excerpt.is_of_summary();
        let mut outlines = Vec::new();
        if is_pruned {
            let needed = needed_columns(scan, piece);
            excerpt.retain_columns(|name| needed.contains(name));
            outlines.extend(prune::columns(&scan.filter).into_iter().filter_map(|name| excerpt.dictionary(name)));
        }
        outlines.extend(excerpt.heads());
        let memory = self.memory.reserve(memory_for(&outlines)).await;
        let fetched = self.fetcher.extents(file, &outlines).await?;
        let (scan, intervals) = (scan.clone(), piece.intervals.clone());
        let planned = self.env.compute(move || {
            let _until_done = memory;
            if is_pruned {
                let candidates = prune::candidate_blocks(&excerpt, &fetched, &intervals, &scan.filter)?;
                excerpt.retain_blocks(|block| candidates[block]);
            }
            let extents = excerpt.extents(&fetched)?;
            Ok((!excerpt.is_empty()).then_some(ReadPlan { file, excerpts: vec![(0, excerpt)], extents }))
        });
        planned.await.map_err(|error| damaged(file, error))
    }

    /// Files with one section each, which have all the rows of the piece that the scan can select.
    pub async fn read(&self, ReadPlan { file, excerpts, extents }: ReadPlan) -> Result<Vec<Segment>, FetchError> {
        let mut fetched = self.fetcher.extents(file, &extents).await?;
        let assemble = move |(start, excerpt): (u64, Excerpt)| {
            let own = fetched.split_off(&Extent { at: start, bytes: 0, checksum: 0 });
            excerpt.assemble(&own.into_iter().map(|(it, bytes)| (Extent { at: it.at - start, ..it }, bytes)).collect())
        };
        let assembled = self.env.compute(move || excerpts.into_iter().rev().map(assemble).collect::<Result<_, _>>());
        assembled.await.map_err(|error| damaged(file, error))
    }
}

fn plan_row_groups(
    index: &[row_groups::Entry],
    scan: &Scan,
    piece: &FilePiece,
) -> baton_segment::Result<Option<ReadPlan>> {
    let (needed, mut excerpts, mut extents) = (needed_columns(scan, piece), Vec::new(), Vec::new());
    for (start, group, footer, bounds) in index {
        if row_groups::may_match(bounds, &piece.intervals, &scan.filter) {
            let mut excerpt = Excerpt::of_section(Contents::read(footer, group)?.into(), 0)?;
            excerpt.retain_columns(|name| needed.contains(name));
            let own = excerpt.heads().chain(needed.iter().filter_map(|name| excerpt.dictionary(name)));
            extents.extend(own.map(|it| Extent { at: it.at + start, ..it }));
            excerpts.push((*start, excerpt));
        }
    }
    let file = FileRef { id: row_groups::groups_of(piece.file.id), ..piece.file };
    Ok((!excerpts.is_empty()).then_some(ReadPlan { file, excerpts, extents }))
}

/// Those that the scan reads, and those that say which rows belong to the piece.
fn needed_columns<'a>(scan: &'a Scan, piece: &'a FilePiece) -> BTreeSet<&'a str> {
    let mut names = BTreeSet::from([TIME]);
    if piece.offsets.is_some() || piece.hidden.iter().any(|hidden| hidden.below.is_some()) {
        names.insert(OFFSET);
    }
    let mut add = |input: &'a Expr| names.extend(input.as_column().map(|column| column.name.as_str()));
    scan.for_each_input(&mut add);
    piece.hidden.iter().for_each(|hidden| hidden.filter.for_each_input(&mut add));
    names
}

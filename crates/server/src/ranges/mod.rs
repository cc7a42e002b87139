//! Reads, from a file in deep storage, only the byte ranges that a scan needs. See docs/concepts/cold-rows.md.
//!
//! That takes three round trips: for the footer, for the heads of the scan's columns, and for the pages that `prune` leaves.

mod disk_cache;
mod fetch;
mod prune;

pub use fetch::{CacheSizes, cache_of};

use crate::source::OpenSegment;
use baton_catalog::SegmentPiece;
use baton_holder::{DeepStore, FetchError};
use baton_segment::{Excerpt, Extent};
use baton_storage::Store;
use baton_types::{Budget, Env, EnvExt, FileRef, OFFSET, TIME, json::path_column, scan::Expr, scan::Scan};
use fetch::Fetcher;
use std::{collections::BTreeSet, ops::Range, sync::Arc};

/// Fetched bytes are in memory twice at most: as they came, and put together.
const COPIES: u64 = 2;

/// What is to be read of one piece.
pub struct ReadPlan {
    file: FileRef,
    excerpt: Excerpt,
    extents: Vec<Extent>,
    /// See [`SegmentPiece::blocks`].
    blocks: Option<Range<usize>>,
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

/// Plans and reads the excerpts of segments that scans need.
pub struct RangeReader {
    env: Arc<dyn Env>,
    fetcher: Fetcher,
    memory: Budget,
}

impl RangeReader {
    /// Planning reserves from `memory`, so its callers must hold none of that.
    pub fn new(env: Arc<dyn Env>, deep: DeepStore, disk: Arc<dyn Store>, cache: CacheSizes, memory: Budget) -> Self {
        Self { fetcher: Fetcher::new(env.clone(), deep, disk, cache), env, memory }
    }

    /// Empties the cache of extents in memory. The one on disk drops them by their age.
    pub fn forget(&self) {
        self.fetcher.forget();
    }

    pub async fn set_disk_cache_off(&self, is_off: bool) {
        self.fetcher.disk.set_off(is_off).await;
    }

    /// Finds the extents that a scan of the piece needs. `None` if no row of the piece can pass the scan's filter.
    pub async fn plan(&self, scan: &Arc<Scan>, piece: &SegmentPiece) -> Result<Option<ReadPlan>, FetchError> {
        let file = piece.file;
        let contents = self.fetcher.contents(file).await?;
        let mut excerpt = Excerpt::of_section(contents, piece.section.into()).map_err(|error| damaged(file, error))?;
        // A summary's columns have other names than the scan uses. It is read from here only while its holders are away.
        let is_pruned = !excerpt.is_of_summary();
        let mut outlines = Vec::new();
        // The scan will read path columns in place of JSON values.
        let reads_paths = path_column::may_serve(scan);
        let rewritten = reads_paths.then(|| Arc::new(path_column::rewrite(scan, &|name| excerpt.has_column(name))));
        let (asked, scan) = (scan, rewritten.as_ref().unwrap_or(scan));
        if is_pruned {
            let mut needed = needed_columns(scan, piece);
            // A column that is being forgotten is read itself, since its path columns still have the values.
            let is_blanked = |name: &&str| piece.hidden.iter().flat_map(|it| &it.blank).any(|it| it == name);
            needed.extend(needed_columns(asked, piece).into_iter().filter(is_blanked));
            excerpt.retain_columns(|name| needed.contains(name));
            outlines
                .extend(prune::columns(scan.filter.prunable()).into_iter().filter_map(|name| excerpt.dictionary(name)));
        }
        outlines.extend(excerpt.heads());
        let mut memory = self.memory.reserve(memory_for(&outlines)).await;
        let fetched = self.fetcher.extents(file, &outlines).await?;
        memory.shrink_to(memory_for(&outlines) / COPIES);
        let (scan, intervals, blocks) = (scan.clone(), piece.intervals.clone(), piece.block_range());
        let planned = self.env.compute(move || {
            let _until_done = memory;
            if is_pruned {
                let candidates = prune::candidate_blocks(&excerpt, &fetched, &intervals, scan.filter.prunable())?;
                excerpt
                    .retain_blocks(|block| candidates[block] && blocks.as_ref().is_none_or(|it| it.contains(&block)));
            }
            let extents = excerpt.extents(&fetched)?;
            Ok((!excerpt.is_empty()).then_some(ReadPlan { file, excerpt, extents, blocks }))
        });
        planned.await.map_err(|error| damaged(file, error))
    }

    /// A file with one section, which has all the rows of the piece that the scan can select.
    pub async fn read(&self, ReadPlan { file, excerpt, extents, blocks }: ReadPlan) -> Result<OpenSegment, FetchError> {
        let fetched = self.fetcher.extents(file, &extents).await?;
        let blocks = blocks.map(|blocks| excerpt.renumber(blocks));
        let segment =
            self.env.compute(move || excerpt.assemble(&fetched)).await.map_err(|error| damaged(file, error))?;
        Ok(OpenSegment::Excerpt { segment, blocks })
    }
}

/// The columns that the scan reads, and those that say which rows belong to the piece.
fn needed_columns<'a>(scan: &'a Scan, piece: &'a SegmentPiece) -> BTreeSet<&'a str> {
    let mut names = BTreeSet::from([TIME]);
    if piece.offsets.is_some() || piece.hidden.iter().any(|hidden| hidden.below.is_some()) {
        names.insert(OFFSET);
    }
    let mut add = |input: &'a Expr| names.extend(input.as_column().map(|column| column.name.as_str()));
    scan.for_each_input(&mut add);
    piece.hidden.iter().for_each(|hidden| hidden.filter.for_each_input(&mut add));
    names
}

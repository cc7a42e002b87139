//! Reads, from a file in deep storage, only the byte ranges that a scan needs. See docs/concepts/cold-rows.md.
//!
//! That takes three round trips: for the footer, for the heads of the scan's columns, and for the pages that pruning
//! leaves. An index that is worth fetching takes a fourth. The scan's own selector says which those are, as it does for a disk.

mod disk_cache;
mod fetch;

pub use fetch::{CacheSizes, cache_of};

use crate::source::OpenSegment;
use baton_catalog::SegmentPiece;
use baton_holder::{DeepStore, FetchError};
use baton_scan::{needed_blocks, needed_columns};
use baton_segment::{Excerpt, Extent, Fetched};
use baton_storage::Store;
use baton_types::{Budget, Env, EnvExt, FileRef, panics::contain, scan::Scan};
use disk_cache::Kept;
use fetch::Fetcher;
use std::{ops::Range, sync::Arc};

/// Fetched bytes are in memory twice at most: as they came, and put together.
const COPIES: u64 = 2;
/// Indexes are fetched if the pages that are left without them take this many times their size.
const PAGES_PER_INDEX: u64 = 2;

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

fn damaged(file: FileRef, error: impl std::fmt::Display) -> FetchError {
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
        let footer_only = OpenSegment::outline(excerpt.outline(&Fetched::new()), piece);
        let columns = needed_columns(scan, footer_only.input(piece)).map_err(|error| damaged(file, error))?;
        excerpt.retain_columns(|name| columns.all.contains(name));
        let mut outline: Vec<_> =
            excerpt.heads().chain(excerpt.dictionaries(|name| columns.to_prune.contains(name))).collect();
        let indexes: Vec<_> = excerpt.indexes(|name| columns.searched.contains(name)).collect();
        let Some(plan) = self.prune(scan, piece, excerpt, &outline).await? else { return Ok(None) };
        let pages = plan.memory_bytes().saturating_sub(memory_for(&outline));
        if indexes.is_empty() || pages < PAGES_PER_INDEX * memory_for(&indexes) {
            return Ok(Some(plan));
        }
        outline.extend(indexes);
        self.prune(scan, piece, plan.excerpt, &outline).await
    }

    /// Fetches an `outline` of the excerpt, and leaves out the pages that the scan does not need by that.
    async fn prune(
        &self,
        scan: &Arc<Scan>,
        piece: &SegmentPiece,
        mut excerpt: Excerpt,
        outline: &[Extent],
    ) -> Result<Option<ReadPlan>, FetchError> {
        let (file, scan, piece) = (piece.file, scan.clone(), piece.clone());
        let memory = self.memory.reserve(memory_for(outline)).await;
        let fetched = self.fetcher.extents(file, outline, Kept::Long).await?;
        let prune = move || {
            let _until_done = memory;
            let input = OpenSegment::outline(excerpt.outline(&fetched), &piece).input(&piece);
            let needed = needed_blocks(&scan, input).map_err(|error| damaged(file, error))?;
            excerpt.retain_blocks(|block| needed.binary_search(&block).is_ok());
            let extents = excerpt.extents(&fetched).map_err(|error| damaged(file, error))?;
            Ok((!excerpt.is_empty()).then_some(ReadPlan { file, excerpt, extents, blocks: piece.block_range() }))
        };
        self.env.compute(move || contain(prune)).await.map_err(FetchError::Unavailable)?
    }

    /// A file with one section, which has all the rows of the piece that the scan can select.
    pub async fn read(&self, ReadPlan { file, excerpt, extents, blocks }: ReadPlan) -> Result<OpenSegment, FetchError> {
        let fetched = self.fetcher.extents(file, &extents, Kept::Briefly).await?;
        let blocks = blocks.map(|blocks| excerpt.renumber(blocks));
        let segment =
            self.env.compute(move || excerpt.assemble(&fetched)).await.map_err(|error| damaged(file, error))?;
        Ok(OpenSegment::Excerpt { segment, blocks })
    }
}

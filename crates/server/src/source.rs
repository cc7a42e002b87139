//! Where a file is read from: this server's disk or, read through, deep storage.

use crate::{
    Server,
    ranges::cache_of,
    segment_cache::{CopyError, MappedSegment},
};
use baton_catalog::SegmentPiece;
use baton_holder::WantedFile;
use baton_scan::{Input, RowMask};
use baton_segment::{BLOCK, Segment};
use baton_types::{Budget, FileRef, Reservation};
use foldhash::fast::FixedState;
use quick_cache::{Weighter, sync::Cache};
use std::sync::Arc;

/// An open file. What was read from it counts only if [`Server::is_intact`] holds afterwards.
#[derive(Clone)]
pub enum OpenSegment {
    Disk(Arc<MappedSegment>),
    DeepStore(Segment),
    /// What one scan needs of one section.
    Excerpt {
        segment: Segment,
        /// The piece's blocks, by their numbers here. It is made of whole pages, which may also have a neighbouring piece's.
        blocks: Option<std::ops::Range<usize>>,
    },
}

impl OpenSegment {
    /// For the [outline](baton_segment::Excerpt::outline) of a piece's section, whose blocks keep their numbers.
    pub fn outline(segment: Segment, piece: &SegmentPiece) -> Self {
        Self::Excerpt { segment, blocks: piece.block_range() }
    }

    pub fn segment(&self) -> &Segment {
        match self {
            Self::Disk(mapped) => &mapped.segment,
            Self::DeepStore(segment) | Self::Excerpt { segment, .. } => segment,
        }
    }

    pub fn on_disk(&self) -> Option<&Arc<MappedSegment>> {
        match self {
            Self::Disk(mapped) => Some(mapped),
            Self::DeepStore(_) | Self::Excerpt { .. } => None,
        }
    }

    pub fn input(&self, piece: &SegmentPiece) -> Input {
        let SegmentPiece { file: _, section, intervals, offsets, hidden, blocks: _, at_grain } = piece.clone();
        let (section, blocks) = match self {
            Self::Excerpt { blocks, .. } => (0, blocks.clone()),
            Self::Disk(_) | Self::DeepStore(_) => (section.into(), piece.block_range()),
        };
        let only = blocks.map(|blocks| {
            let rows = self.segment().sections().get(section).map_or(0, |it| it.rows());
            RowMask::of_range(blocks.start * BLOCK..rows.min(blocks.end * BLOCK)).into()
        });
        Input {
            segment: self.segment().clone(),
            section,
            intervals,
            offsets,
            hidden,
            only,
            rewritten: None,
            at_grain,
            partners: Vec::new(),
        }
    }
}

/// The same input, read through checked copies of its columns. Those take memory until the result is dropped.
pub fn with_private_copy(input: &Input) -> Input {
    Input { segment: input.segment.private_view(), ..input.clone() }
}

#[derive(Clone)]
struct BySize;

impl Weighter<FileRef, Segment> for BySize {
    fn weight(&self, _: &FileRef, segment: &Segment) -> u64 {
        // The least is for what an open file needs beside its bytes.
        segment.decoded_bytes().max(4 * KIB)
    }
}

const KIB: u64 = 1 << 10;
/// So many of the largest rounds of reading through fit in memory together.
const ROUNDS_AT_ONCE: u64 = 4;
/// Whole files get the cache's memory divided by this, and ranges get the rest.
const WHOLE_FILES_SHARE: u64 = 4;
/// A scan fetches a file of up to this size whole, which saves two round trips.
const SMALL_FILE_BYTES: u64 = 1 << 20;
/// With little memory a small file is smaller, so that this many still fit.
const SMALL_FILES_AT_ONCE: u64 = 64;

/// Files that were read through, in memory.
pub struct ReadThroughCache {
    cache: Cache<FileRef, Segment, BySize, FixedState>,
    /// The memory for the files that scans and jobs are fetching or reading.
    room: Budget,
}

impl ReadThroughCache {
    pub fn new(bytes: u64) -> Self {
        let bytes = bytes.max(KIB);
        Self { cache: cache_of(bytes / WHOLE_FILES_SHARE, BySize), room: Budget::new(bytes) }
    }

    pub fn range_cache_bytes(&self) -> u64 {
        self.room.total() - self.room.total() / WHOLE_FILES_SHARE
    }

    pub fn forget(&self) {
        self.cache.clear();
    }

    pub fn room(&self) -> Budget {
        self.room.clone()
    }

    /// Of a larger file, a scan fetches only ranges. Planning those reserves a KiB at least.
    pub fn small_file_bytes(&self) -> u64 {
        (self.room.total() / SMALL_FILES_AT_ONCE).clamp(KIB, SMALL_FILE_BYTES)
    }

    /// How much one scan reads through at a time, unless a single file is larger.
    pub fn round_bytes(&self) -> u64 {
        self.room.total() / ROUNDS_AT_ONCE
    }

    pub async fn reserve(&self, bytes: u64) -> Reservation {
        self.room.reserve(bytes).await
    }
}

impl Server {
    /// Opens this server's copy or, failing that, the one in deep storage if it may `read_through`.
    pub(crate) async fn open(&self, file: FileRef, read_through: bool) -> Result<OpenSegment, CopyError> {
        let own = match self.segment_cache.opened(&file) {
            Some(mapped) => Ok(mapped),
            None => self.segment_cache.open(file).await,
        };
        if own.is_ok() || !read_through {
            return own.map(OpenSegment::Disk);
        }
        // Concurrent scans of the same file share one fetch.
        let fetch = async {
            match file.bytes <= SMALL_FILE_BYTES {
                true => self.deep.fetch_for_query(file).await,
                false => self.deep.fetch(WantedFile::Exactly(file)).await,
            }
        };
        let fetched = self.read_through_cache.cache.get_or_insert_async(&file, fetch).await;
        fetched.map(OpenSegment::DeepStore).map_err(CopyError::Fetch)
    }

    /// Whether nothing has written to the file since it was opened.
    pub(crate) fn is_intact(&self, source: &OpenSegment) -> bool {
        source.on_disk().is_none_or(|mapped| self.segment_cache.is_unchanged(mapped))
    }
}

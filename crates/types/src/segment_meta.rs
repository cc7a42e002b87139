//! What is known about a segment without opening it.

use crate::{
    FileId, Interval, Intervals, LayoutId, Level, Offset, Partition, SummaryId, TenantRange, Value,
    sample::ValueRanges, scan::Filter,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Enough to fetch a file and to know that it is the right one, whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileRef {
    pub id: FileId,
    pub bytes: u64,
    /// The checksum of the file's footer, which holds the checksums of all else.
    pub checksum: u64,
    /// Set if the file was written as a range of a pack. It then has an object of its own only after a repair.
    pub packed: Option<PackSlot>,
}

/// Where a file is in a *pack*: one object of deep storage that holds several small files end to end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackSlot {
    /// The nonce of the pack's id. A pack has the stamp of its files, so the catalog's floor refuses them together.
    pub pack: u64,
    /// The position of the file's first byte.
    pub start: u32,
}

impl FileRef {
    /// The id of the pack that the file was written into, if it was.
    pub fn pack(&self) -> Option<FileId> {
        self.packed.map(|slot| FileId { nonce: slot.pack, ..self.id })
    }

    /// The object in deep storage that the file was written to.
    pub fn object(&self) -> FileId {
        self.pack().unwrap_or(self.id)
    }

    /// Where the file is in [`Self::object`].
    pub fn range(&self) -> std::ops::Range<usize> {
        let start = self.packed.map_or(0, |slot| slot.start as usize);
        start..start + self.bytes as usize
    }

    /// The objects that may hold the file. None of them may be deleted while it is in use.
    pub fn objects(self) -> impl Iterator<Item = FileId> {
        self.pack().into_iter().chain([self.id])
    }
}

/// A segment as its writer describes it to the catalog.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SegmentMeta {
    pub file: FileRef,
    /// What the file takes in memory when all its columns are open. Memory is planned by this, never by its size.
    pub decoded_bytes: u64,
    /// Holds the time of every row, in at most [`Self::MAX_SPANS`] intervals. For summaries, of every row summarised.
    pub spans: Intervals,
    pub content: Content,
    /// Set in a checkpoint or an upload, whose rows are new to the table. The catalog moves them into the table's own.
    pub ranges: Option<ValueRanges>,
    /// If this is set, every row that the file has or stands for has a tenant in this shard, or none. A writer of raw rows finds
    /// it from their values, and the catalog gives all other files that of the segments which they were made from.
    #[serde(with = "crate::format::Since0_5")]
    pub tenants: Option<TenantRange>,
}

impl SegmentMeta {
    /// The limit on `spans`. Each segment's spans are in the catalog, and every query's plan looks at them.
    pub const MAX_SPANS: usize = 16;

    /// What the catalog is told of a file in the format of raw rows that holds a second copy or a sample.
    pub fn into_section_of(self, summary: SummaryId) -> Self {
        self.into_rounded_section_of(summary, None)
    }

    /// As [`Self::into_section_of`], for a file whose times may have been rounded down.
    pub fn into_rounded_section_of(self, summary: SummaryId, rounded_to: Option<Level>) -> Self {
        let Content::Rows { rows, layout, .. } = &self.content else { return self };
        let rows_per_value = layout.rows_per_value.first().copied().unwrap_or(*rows as u32);
        let section = SummarySection {
            summary,
            level: None,
            rows: *rows,
            bytes: self.file.bytes,
            rows_per_value,
            rounded_to,
            has_exact_sums: false,
        };
        Self { content: Content::Summaries([section].into()), ..self }
    }

    /// The number of raw rows in the segment, which is 0 if it holds summaries.
    pub fn rows(&self) -> u64 {
        match self.content {
            Content::Rows { rows, .. } => rows,
            Content::Summaries(_) => 0,
        }
    }
}

/// How large one file may be.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FileLimits {
    pub rows: u64,
    /// As [`SegmentMeta::decoded_bytes`] counts them.
    pub bytes: u64,
}

impl FileLimits {
    /// The limits unless an operator sets others.
    pub const DEFAULT: Self = Self { rows: 8_000_000, bytes: 512 << 20 };

    /// Sorting and encoding need this for each row: its place in the order, and its value in one column at a time.
    const WRITING_BYTES_PER_ROW: u64 = 96;
    /// Each decoded byte is in memory up to so many times: in a checked copy, in a merged dictionary, and in the output.
    const WRITING_COPIES: u64 = 3;

    /// The most memory that it takes to write so much from other files.
    pub fn writing_memory(self) -> u64 {
        self.rows
            .saturating_mul(Self::WRITING_BYTES_PER_ROW)
            .saturating_add(self.bytes.saturating_mul(Self::WRITING_COPIES))
    }

    /// The decoded bytes that can be written for so many rows within `memory`.
    pub fn writable_bytes(rows: u64, memory: u64) -> u64 {
        memory.saturating_sub(rows.saturating_mul(Self::WRITING_BYTES_PER_ROW)) / Self::WRITING_COPIES
    }

    /// These limits, lowered so that a file which reaches both can be written within `memory`.
    pub fn within(self, memory: u64) -> Self {
        Self {
            rows: self.rows.min(memory / 2 / Self::WRITING_BYTES_PER_ROW).max(1),
            bytes: self.bytes.min(memory / 2 / Self::WRITING_COPIES).max(1),
        }
    }

    /// How much of a file these rows fill, in rows. Rows that reach the limit in bytes first count for more than one.
    pub fn fill(self, rows: u64, decoded_bytes: u64) -> u64 {
        let by_bytes = u128::from(decoded_bytes) * u128::from(self.rows) / u128::from(self.bytes);
        rows.max(by_bytes.min(u32::MAX.into()) as u64)
    }

    /// The fewest rows that are worth a file for each of so many shards. So late events first gather in files of all tenants.
    pub fn rows_worth_cutting(self, shards: u64) -> u64 {
        const PIECES_PER_FILE: u64 = 2_048;
        shards * (self.rows / PIECES_PER_FILE).max(1)
    }

    /// How many rows fit one file, if they are like these.
    pub fn rows_like(self, rows: u64, decoded_bytes: u64) -> u64 {
        let by_bytes = u128::from(rows) * u128::from(self.bytes) / u128::from(decoded_bytes.max(1));
        by_bytes.clamp(1, self.rows.into()) as u64
    }
}

/// What a segment holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Content {
    /// One section of raw rows.
    Rows { rows: u64, key: Option<Box<KeyRange>>, layout: FileLayout },
    /// The file's sections, in order.
    Summaries(Box<[SummarySection]>),
}

/// How a raw file is sorted and indexed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FileLayout {
    pub id: LayoutId,
    /// For each of [`crate::Layout::seekable_columns`], about how many rows share the value of a row picked at random.
    /// Frequent values weigh more in that than in a plain mean, as they do in queries.
    pub rows_per_value: Box<[u32]>,
    /// Whether it was written with [`crate::TableSpec::sorts_by_tenant`].
    #[serde(with = "crate::format::Since0_4")]
    pub by_tenant: bool,
}

/// The least and greatest value, nulls aside, of the first column that a file is sorted by.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyRange {
    pub column: String,
    pub min: Value,
    pub max: Value,
}

/// One summary at one level.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SummarySection {
    pub summary: SummaryId,
    /// Its `__time` column holds the start of each row's bucket. `None` in a second copy or a sample, which have single rows.
    pub level: Option<Level>,
    pub rows: u64,
    pub bytes: u64,
    /// As in [`FileLayout`], for the key that the section is sorted by first.
    pub rows_per_value: u32,
    /// Set in a clustered copy whose rows have the start of their bucket in place of their time.
    #[serde(with = "crate::format::Since0_5")]
    pub rounded_to: Option<Level>,
    /// Whether it keeps what was lost in rounding its sums of doubles, and so serves an [exact](crate::scan::Scan::is_exact) scan.
    #[serde(with = "crate::format::Since0_5")]
    pub has_exact_sums: bool,
}

impl SummarySection {
    /// How the name of the column begins that has the first such remainder of a sum.
    pub const REMAINDER: &str = "REST1(";

    /// The level of the buckets that it can supply only whole. `None` if its rows have exact times.
    pub fn resolution(&self) -> Option<Level> {
        self.level.or(self.rounded_to)
    }
}

/// Rows that are still in a file but no longer in the table: those that meet all three conditions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HiddenRows {
    pub interval: Interval,
    /// If this is set, only rows whose `__offset` is below it are hidden.
    pub below: Option<Offset>,
    /// It can list many values, so all pieces share their tombstone's.
    pub filter: Arc<Filter>,
    /// If any columns are named here, the rows stay, and only their values in these columns are hidden: they read as
    /// null. That is only for rolled-up leaves.
    pub blank: Vec<String>,
}

impl HiddenRows {
    /// Hides every row that does not pass `filter`.
    pub fn all_but(filter: &Filter) -> Self {
        let filter = Filter::Not(Box::new(filter.clone())).into();
        Self { interval: Interval::ALL, below: None, filter, blank: Vec::new() }
    }
}

/// An event that could not be read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reject {
    pub partition: Partition,
    pub offset: Offset,
    pub reason: String,
    /// The first [`Self::SAMPLE_BYTES`] of the event.
    pub sample: String,
}

impl Reject {
    /// Enough for a person to recognise the event. The whole record is kept elsewhere, for a replay.
    pub const SAMPLE_BYTES: usize = 256;
}

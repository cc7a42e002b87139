//! A table's segments below `cut`, as a forest: raw files are the leaves, and each summary is the parent of what it covers.
//!
//! A summary that has outlived its raw rows is a leaf and a root at once (see `leaves`).
//!
//! Any of the other segments can be the host of attachments: further files that stand for exactly the same rows as it does.

use crate::{Refusal, commit::require};
use baton_types::{
    Content, FileId, Interval, Millis, NodeId, Offset, Offsets, Partition, SegmentMeta, SummaryId, SummarySection,
    TenantRange, Version,
};
use imbl::{OrdMap, ordmap::DiffItem};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::{ops::Bound, sync::Arc};

/// The servers that have loaded a segment.
pub type Holders = SmallVec<[NodeId; 4]>;

/// A segment's place in a table's timeline.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SegmentEntry {
    pub file: SegmentMeta,
    pub origin: Origin,
    /// The tombstones up to this version have been applied to the file's contents, unless it comes from the stream.
    pub as_of: Version,
    /// The summary that covers it. Invariant: a summary stands for exactly the rows of its children, as of `as_of`.
    /// For an attachment this is its host, of which it is not a child.
    pub parent: Option<FileId>,
    /// The servers that have loaded it. A hint: any server can read it from deep storage.
    pub holders: Holders,
    /// The summaries that were tried for it and were not worthwhile at any level, so that they are not tried again.
    pub unprofitable: Box<[SummaryId]>,
}

/// How a segment came into the timeline.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Origin {
    /// A seal that has been handed off. Its rows carry their offsets, so a fence can cut through it.
    Stream { partition: Partition, offsets: Offsets },
    /// A file of a batch load.
    Load,
    /// The output of compaction. `rewrites` is the most times that any of its rows has been compacted, and `shard`
    /// tells whether it is one range of the sort key.
    Compacted { rewrites: u8, shard: bool },
    /// A summary of its children, which had this many raw rows.
    Summarised { rows: u64 },
    /// Summaries that were added to its host later, or a second copy of its host's rows. It goes when the host does.
    Attached { rows: u64 },
    /// Summaries that have taken the place of at most this many raw rows, or so many rows of a sample. Nothing else has them.
    RolledUp { rows: u64 },
    /// Some ticks of one live shard, as its holder has sealed them. The first of them began at this offset of one of its
    /// partitions. Its rows have no offsets, so a fence spares all of them if it spares that one, and else none.
    LiveShard { partition: Partition, offset: Offset },
}

impl Origin {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Stream { .. } | Self::LiveShard { .. } => "stream",
            Self::Load => "load",
            Self::Compacted { shard: true, .. } => "shard",
            Self::Compacted { .. } => "compaction",
            Self::Summarised { .. } => "summary",
            Self::Attached { .. } => "attachment",
            Self::RolledUp { .. } => "rollup",
        }
    }
}

impl SegmentEntry {
    pub(crate) fn new(file: SegmentMeta, origin: Origin, as_of: Version) -> Self {
        Self { file, origin, as_of, parent: None, holders: Holders::new(), unprofitable: Box::default() }
    }

    pub fn id(&self) -> FileId {
        self.file.file.id
    }

    /// Whether it holds summaries or a second copy, and not raw rows.
    pub fn is_summary(&self) -> bool {
        matches!(self.file.content, Content::Summaries(_))
    }

    /// Whether it is a leaf of summaries or of a sample, whose raw rows have gone.
    pub fn is_rolled_up(&self) -> bool {
        matches!(self.origin, Origin::RolledUp { .. })
    }

    /// Whether other segments have its rows too, so that it can be dropped and built again.
    pub fn is_derived(&self) -> bool {
        self.is_summary() && !self.is_rolled_up()
    }

    pub fn is_attachment(&self) -> bool {
        matches!(self.origin, Origin::Attached { .. })
    }

    /// The sections of summaries, copies and samples in the segment. There are none if it holds raw rows.
    pub fn sections(&self) -> &[SummarySection] {
        match &self.file.content {
            Content::Summaries(sections) => sections,
            Content::Rows { .. } => &[],
        }
    }

    /// The raw rows that it holds or, when it was made, stood for.
    pub fn rows(&self) -> u64 {
        match self.origin {
            Origin::Summarised { rows } | Origin::Attached { rows } | Origin::RolledUp { rows } => rows,
            _ => self.file.rows(),
        }
    }

    fn rolled_up_rows(&self) -> u64 {
        if self.is_rolled_up() { self.rows() } else { 0 }
    }

    pub fn is_shard(&self) -> bool {
        matches!(self.origin, Origin::Compacted { shard: true, .. })
    }

    pub fn rewrites(&self) -> u8 {
        if let Origin::Compacted { rewrites, .. } = self.origin { rewrites } else { 0 }
    }

    fn local_bytes(&self) -> u64 {
        if self.holders.is_empty() { 0 } else { self.file.file.bytes }
    }

    fn divided_bytes(&self) -> u64 {
        if self.file.tenants.is_some() { self.file.file.bytes } else { 0 }
    }

    fn place(&self) -> Place {
        let hull = self.file.spans.hull();
        let size = if self.is_attachment() { ATTACHED } else { (hull.length().max(1).ilog2() / 2 + 1) as u8 };
        Place { parent: self.parent, size, from: hull.from, id: self.id() }
    }
}

/// The shard that has all the tenants of these segments, and so of any file that is made from them.
pub(crate) fn tenants_of(segments: &[Arc<SegmentEntry>]) -> Option<TenantRange> {
    TenantRange::around(segments.iter().map(|segment| segment.file.tenants))
}

/// The size that attachments are listed under. No child has it.
const ATTACHED: u8 = 0;

/// A segment's key in the index by time. Siblings are ordered by size and then by start, so those that overlap a window
/// are one short range for each size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    parent: Option<FileId>,
    /// The segment is shorter than `4^size` milliseconds.
    size: u8,
    from: Millis,
    id: FileId,
}

/// The segments of a table, indexed by id and by parent and time.
#[derive(Clone, Debug, Default)]
pub struct Timeline {
    by_id: OrdMap<FileId, Arc<SegmentEntry>>,
    by_place: OrdMap<Place, Arc<SegmentEntry>>,
    rows: u64,
    rolled_up_rows: u64,
    bytes: u64,
    local_bytes: u64,
    /// The size of the segments that are of one shard.
    divided_bytes: u64,
}

impl Timeline {
    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    /// The number of rows in the raw segments, including hidden ones.
    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// About how many raw rows the rolled-up segments stand for.
    pub fn rolled_up_rows(&self) -> u64 {
        self.rolled_up_rows
    }

    /// The size of one copy of every segment.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The size of one copy of every segment that a server holds.
    pub fn local_bytes(&self) -> u64 {
        self.local_bytes
    }

    /// Whether most of its bytes are in files of one shard each.
    pub fn is_divided(&self) -> bool {
        self.divided_bytes > self.bytes / 2
    }

    pub fn get(&self, id: FileId) -> Option<&Arc<SegmentEntry>> {
        self.by_id.get(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<SegmentEntry>> {
        self.by_id.values()
    }

    /// The segments with a higher id than this, in the order of their ids.
    pub fn after(&self, id: FileId) -> impl Iterator<Item = &Arc<SegmentEntry>> {
        self.by_id.range((Bound::Excluded(id), Bound::Unbounded)).map(|(_, segment)| segment)
    }

    /// The children of `parent`, or the roots, that touch `window`.
    pub fn children(&self, parent: Option<FileId>, window: Interval) -> impl Iterator<Item = &Arc<SegmentEntry>> {
        let place = move |size, from| Place { parent, size, from, id: FileId::default() };
        let size_from = move |size| {
            let next = self.by_place.get_next(&place(size, Millis::MIN));
            next.filter(|(it, _)| it.parent == parent && !window.is_empty()).map(|(it, _)| it.size)
        };
        std::iter::successors(size_from(ATTACHED + 1), move |size| size_from(size + 1))
            .flat_map(move |size| {
                let earliest = window.from.saturating_sub(1 << (2 * size));
                self.by_place.range(place(size, earliest)..place(size, window.to))
            })
            .map(|(_, segment)| segment)
            .filter(move |segment| segment.file.spans.overlaps(window))
    }

    pub fn attachments(&self, host: FileId) -> impl Iterator<Item = &Arc<SegmentEntry>> {
        let place = |size| Place { parent: Some(host), size, from: Millis::MIN, id: FileId::default() };
        self.by_place.range(place(ATTACHED)..place(ATTACHED + 1)).map(|(_, segment)| segment)
    }

    /// All the files that stand for the same rows as `host`.
    pub fn with_attachments<'a>(&'a self, host: &'a SegmentEntry) -> impl Iterator<Item = &'a SegmentEntry> {
        std::iter::once(host).chain(self.attachments(host.id()).map(Arc::as_ref))
    }

    /// The segment itself, unless it is an attachment.
    pub fn host<'a>(&'a self, segment: &'a SegmentEntry) -> &'a SegmentEntry {
        segment.parent.filter(|_| segment.is_attachment()).and_then(|id| self.get(id)).map_or(segment, Arc::as_ref)
    }

    /// The segments below `parent`, or all segments, that touch `window`, with their attachments; parents first.
    pub fn descendants(&self, parent: Option<FileId>, window: Interval) -> Vec<&Arc<SegmentEntry>> {
        let mut found: Vec<_> = self.children(parent, window).collect();
        let mut next = 0;
        while let Some(&segment) = found.get(next) {
            if !segment.is_attachment() {
                found.extend(self.attachments(segment.id()).filter(|it| it.file.spans.overlaps(window)));
            }
            if segment.is_summary() && !segment.is_attachment() {
                found.extend(self.children(Some(segment.id()), window));
            }
            next += 1;
        }
        found
    }

    /// Whether the segment, or one of its attachments, has some level of the summary.
    pub fn has_section(&self, segment: &SegmentEntry, summary: SummaryId) -> bool {
        self.with_attachments(segment).flat_map(SegmentEntry::sections).any(|section| section.summary == summary)
    }

    /// The summaries above `segment`, nearest first.
    pub fn ancestors(&self, segment: &SegmentEntry) -> impl Iterator<Item = &Arc<SegmentEntry>> {
        let parent = |segment: &SegmentEntry| segment.parent.and_then(|id| self.get(id));
        std::iter::successors(parent(segment), move |segment| parent(segment))
    }

    /// Each segment that differs in `newer`, before and after. The time it takes follows the size of the difference.
    pub fn diff<'a>(
        &'a self,
        newer: &'a Self,
    ) -> impl Iterator<Item = (Option<&'a Arc<SegmentEntry>>, Option<&'a Arc<SegmentEntry>>)> {
        self.by_id.diff(&newer.by_id).map(|change| match change {
            DiffItem::Add(_, after) => (None, Some(after)),
            DiffItem::Update { old: (_, before), new: (_, after) } => (Some(before), Some(after)),
            DiffItem::Remove(_, before) => (Some(before), None),
        })
    }

    /// The segment with this id, or a refusal if it has left the timeline.
    pub(crate) fn current(&self, id: FileId) -> Result<Arc<SegmentEntry>, Refusal> {
        self.get(id).cloned().ok_or_else(|| Refusal::Stale(format!("{id} is no longer part of the table")))
    }

    pub(crate) fn insert(&mut self, segment: SegmentEntry) -> Result<(), Refusal> {
        require!(!self.by_id.contains_key(&segment.id()), Invalid, "{} is part of the table already", segment.id());
        self.rows += segment.file.rows();
        self.rolled_up_rows = self.rolled_up_rows.wrapping_add(segment.rolled_up_rows());
        self.bytes += segment.file.file.bytes;
        self.local_bytes += segment.local_bytes();
        self.divided_bytes += segment.divided_bytes();
        let segment = Arc::new(segment);
        self.by_place.insert(segment.place(), segment.clone());
        self.by_id.insert(segment.id(), segment);
        Ok(())
    }

    fn take(&mut self, id: FileId) -> Result<Arc<SegmentEntry>, Refusal> {
        let segment = self.current(id)?;
        self.by_id.remove(&id);
        self.by_place.remove(&segment.place());
        self.rows -= segment.file.rows();
        self.rolled_up_rows = self.rolled_up_rows.wrapping_sub(segment.rolled_up_rows());
        self.bytes -= segment.file.file.bytes;
        self.local_bytes -= segment.local_bytes();
        self.divided_bytes -= segment.divided_bytes();
        Ok(segment)
    }

    pub(crate) fn change(&mut self, id: FileId, change: impl FnOnce(&mut SegmentEntry)) -> Result<(), Refusal> {
        let mut segment = Arc::unwrap_or_clone(self.take(id)?);
        change(&mut segment);
        self.insert(segment)
    }

    /// Removes a segment, whose attachments must have been removed already. A summary's children move up to its parent.
    pub(crate) fn remove(&mut self, id: FileId) -> Result<Arc<SegmentEntry>, Refusal> {
        let segment = self.take(id)?;
        let orphans: Vec<_> = self.children(Some(id), Interval::ALL).map(|child| child.id()).collect();
        orphans.into_iter().try_for_each(|child| self.change(child, |child| child.parent = segment.parent))?;
        Ok(segment)
    }
}

impl Serialize for Timeline {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.iter().collect::<Vec<_>>())
    }
}

impl<'de> Deserialize<'de> for Timeline {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut timeline = Self::default();
        for segment in Vec::<SegmentEntry>::deserialize(from)? {
            crate::sound::file(&segment.file)
                .and_then(|()| timeline.insert(segment))
                .map_err(serde::de::Error::custom)?;
        }
        Ok(timeline)
    }
}

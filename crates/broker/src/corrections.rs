//! Subtracts erased rows from summaries that still count them. See `catalog/src/corrections.rs`.

use crate::{
    gather::{Reader, Replies},
    way::Way,
};
use baton_catalog::{Plan, PlannedPart, Table};
use baton_scan::{Input, Limits, run_here};
use baton_segment::{Compression, Rows, Segment, Split};
use baton_types::{FileId, Intervals, QueryError, TableSpec, Version, scan::Scan};
use bytes::Bytes;
use foldhash::fast::FixedState;
use quick_cache::{Weighter, sync::Cache};
use std::sync::Arc;

/// Twice what the corrections of one table can take, since queries of neighbouring versions run side by side.
const CACHE_BYTES: u64 = 32 << 20;
/// Joining or scanning a byte of erased rows takes about as long as merging this many bytes of partials.
const EFFORT_PER_BYTE: usize = 4;

#[derive(Clone)]
struct ByBytes;

impl Weighter<(FileId, Version), Segment> for ByBytes {
    fn weight(&self, _: &(FileId, Version), rows: &Segment) -> u64 {
        rows.decoded_bytes() + rows.metadata_bytes()
    }
}

/// For a summary file and the version of a mask, the erased rows of all its masks up to that one, joined in one segment.
/// A query thus opens one segment for each summary file, however many deletions there have been.
pub(crate) struct ErasedRowsCache(Cache<(FileId, Version), Segment, ByBytes, FixedState>);

impl ErasedRowsCache {
    pub fn new() -> Arc<Self> {
        let options = quick_cache::OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity(1_024)
            .weight_capacity(CACHE_BYTES)
            .build()
            .expect("the options are complete");
        Arc::new(Self(Cache::with_options(options, ByBytes, FixedState::default(), Default::default())))
    }

    /// `None` if the piece needs no correction.
    fn look_up(&self, table: &Table, planned: &PlannedPart) -> Option<ErasedRows> {
        let (file, mut masks) = (planned.part.id(), table.erased_in(planned));
        let (key, intervals) = ((file, masks.last()?.0), planned.piece.intervals.clone());
        let (mut joined, mut newer) = (None, Vec::new());
        while joined.is_none()
            && let Some((version, files)) = masks.pop()
        {
            joined = self.0.get(&(file, version));
            newer.extend(files.filter(|_| joined.is_none()).cloned());
        }
        Some(ErasedRows { key, intervals, joined, newer })
    }

    fn join(&self, erased: ErasedRows, spec: &TableSpec) -> baton_segment::Result<Input> {
        let ErasedRows { key, intervals, joined, newer } = erased;
        // Another piece of this query, or another query, may have joined them since the look-up.
        let segment = match self.0.get(&key) {
            Some(segment) => segment,
            None => {
                let mut rows = Rows::new(spec);
                for segment in joined.map(Ok).into_iter().chain(newer.into_iter().map(Segment::from_bytes)) {
                    rows.push_section(&segment?, 0, None)?;
                }
                let segment = write_one(rows)?;
                self.0.insert(key, segment.clone());
                segment
            }
        };
        Ok(Input { intervals, ..Input::whole(segment, 0) })
    }
}

/// Those that one piece counts.
struct ErasedRows {
    key: (FileId, Version),
    intervals: Intervals,
    joined: Option<Segment>,
    /// The files of the masks that `joined` lacks.
    newer: Vec<Bytes>,
}

impl ErasedRows {
    fn bytes(&self) -> usize {
        self.joined.iter().map(Segment::bytes).chain(&self.newer).map(Bytes::len).sum()
    }
}

/// One file with all the rows, of which there must be some.
pub(crate) fn write_one(mut rows: Rows) -> baton_segment::Result<Segment> {
    rows.set_compression(Compression::Light);
    let mut files = rows.write(&Split::default())?;
    let only = files.pop().filter(|_| files.is_empty());
    only.ok_or_else(|| baton_segment::Error::Input("the erased rows do not make one file".into()))
}

impl<'a> Reader<'a> {
    /// Reads a plan that needs correction, and subtracts its erased rows. `None` if that cannot be done exactly, so that
    /// it must be planned again without.
    pub(crate) async fn read_corrected(&self, plan: Plan<'a>) -> Result<Option<Replies>, QueryError> {
        let cache = self.broker.erased_rows.clone();
        let erased: Vec<_> = plan.parts.iter().filter_map(|planned| cache.look_up(self.table, planned)).collect();
        // Nodes must make every group, since the subtraction can change which are the first.
        let scan = Arc::new(Scan { top: None, ..Scan::clone(self.scan) });
        let replies = match self.read_pieces(plan, &Way::whole(&scan)).await {
            // A summary may be out of reach while the rows below it are not, and an expression may fail on erased keys alone.
            Err(QueryError::Missing(_) | QueryError::Invalid(_)) => return Ok(None),
            replies => replies?,
        };
        let effort = replies.bytes() + EFFORT_PER_BYTE * erased.iter().map(ErasedRows::bytes).sum::<usize>();
        let (spec, reserved) = (self.table.spec.clone(), self.reservation());
        let limits = Limits::of(self.broker.node_bytes);
        let probation = replies.probation.clone();
        let subtract = move || {
            let total = replies.merge_into(None, &scan, &reserved)?;
            let inputs: Result<Vec<_>, _> = erased.into_iter().map(|it| cache.join(it, &spec)).collect();
            let erased = inputs.ok().and_then(|inputs| run_here(&scan, &inputs, limits).ok());
            let Some(rest) = erased.and_then(|(erased, _)| total.subtract(&erased)) else { return Ok(None) };
            let mut replies = Replies::of_partial(rest.encode());
            replies.probation = probation;
            Ok(Some(replies))
        };
        self.work(effort, subtract).await
    }
}

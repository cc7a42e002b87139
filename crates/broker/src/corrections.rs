//! Subtracts erased rows from the summaries and cached partials that still count them. See `catalog/src/corrections.rs`.

use crate::{
    gather::{Reader, Replies},
    strategy::Strategy,
};
use baton_catalog::{PlannedSegment, ScanPlan, Table};
use baton_scan::{Input, Limits, Partial, run_here};
use baton_segment::{Compression, Rows, Segment, Split};
use baton_types::{FileId, Intervals, QueryError, SummaryId, TableId, TableSpec, Version, scan::Scan, work_budget};
use bytes::Bytes;
use foldhash::fast::FixedState;
use quick_cache::{Weighter, sync::Cache};
use std::sync::Arc;

/// Twice what the corrections of one table can take, since queries of neighbouring versions run side by side.
const CACHE_BYTES: u64 = 32 << 20;
/// Joining or scanning a byte of erased rows takes about as long as merging this many bytes of partials.
const EFFORT_PER_BYTE: usize = 4;
/// The [`work_budget`] for scanning erased rows, and what is added for each row. Nothing else can stop that scan, which
/// evaluates the query's expressions in the broker itself.
const SCAN_STEPS: u64 = 8 << 20;
const STEPS_PER_ROW: u64 = 2_000;

/// The tombstones of so many versions are joined in one segment, for the cached partials that are behind all of them.
const BLOCK_VERSIONS: u64 = 64;

/// The cache key of a segment in which the erased rows of several tombstones are joined. Joining them lets a query open
/// few segments, however many deletions there have been.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum ErasedRowsKey {
    /// The erased rows that one summary of a segment still counts, from all tombstones up to this version. A tombstone
    /// may cover only some of a segment's summaries, so each summary has its own entry.
    InSummary(FileId, SummaryId, Version),
    /// The erased rows of all tombstones from `first` to `last`. Tombstones can be removed, so their number is part of
    /// the key.
    OfTombstones { table: TableId, first: Version, last: Version, tombstones: usize },
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<ErasedRowsKey, Segment> for ByBytes {
    fn weight(&self, _: &ErasedRowsKey, rows: &Segment) -> u64 {
        rows.decoded_bytes() + rows.metadata_bytes()
    }
}

/// Caches joined erased rows, so that each query does not have to join them again.
pub(crate) struct ErasedRowsCache(Cache<ErasedRowsKey, Segment, ByBytes, FixedState>);

impl ErasedRowsCache {
    pub fn forget(&self) {
        self.0.clear();
    }

    pub fn new() -> Arc<Self> {
        let options = quick_cache::OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity(4_096)
            .weight_capacity(CACHE_BYTES)
            .build()
            .expect("the options are complete");
        Arc::new(Self(Cache::with_options(options, ByBytes, FixedState::default(), Default::default())))
    }

    /// The erased rows that a planned summary still counts. `None` if the piece needs no correction.
    fn in_summary(&self, table: &Table, planned: &PlannedSegment) -> Option<ErasedBatch> {
        let (file, summary, mut tombstones) =
            (planned.segment.id(), planned.summary()?.summary, table.erased_in(planned));
        let (key, intervals) =
            (ErasedRowsKey::InSummary(file, summary, tombstones.last()?.0), planned.piece.intervals.clone());
        let (mut joined, mut files) = (None, Vec::new());
        // Go back from the newest tombstone until one has a cached entry, which stands for all older ones too.
        while joined.is_none()
            && let Some((version, its_files)) = tombstones.pop()
        {
            joined = self.0.get(&ErasedRowsKey::InSummary(file, summary, version));
            files.extend(its_files.filter(|_| joined.is_none()).cloned());
        }
        Some(ErasedBatch { key, intervals, joined, files })
    }

    /// The erased rows of all tombstones after `since`. Each whole block of versions is one batch, and so is each of
    /// the other tombstones.
    fn since(&self, table: &Table, since: Version, now: Version, intervals: &Intervals) -> Vec<ErasedBatch> {
        let newer = table.tombstones.iter().filter(|tombstone| tombstone.version > since);
        let with_rows = newer.filter_map(|tombstone| Some((tombstone.version, &tombstone.corrections.as_ref()?.files)));
        let tombstones: Vec<_> = with_rows.filter(|(_, files)| !files.is_empty()).collect();
        let block = |version: Version| version.0 / BLOCK_VERSIONS;
        let is_whole = |version| block(since) < block(version) && block(version) < block(now);
        let batch = |tombstones: &[(Version, &Vec<Bytes>)]| {
            let key = ErasedRowsKey::OfTombstones {
                table: table.id,
                first: tombstones[0].0,
                last: tombstones[tombstones.len() - 1].0,
                tombstones: tombstones.len(),
            };
            let joined = self.0.get(&key);
            let files =
                tombstones.iter().filter(|_| joined.is_none()).flat_map(|(_, files)| files.iter().cloned()).collect();
            ErasedBatch { key, intervals: intervals.clone(), joined, files }
        };
        tombstones.chunk_by(|(a, _), (b, _)| block(*a) == block(*b) && is_whole(*a)).map(batch).collect()
    }

    /// Makes one scan input of a batch, and caches the segment that it joins for that.
    fn join(
        &self,
        ErasedBatch { key, intervals, joined, files }: ErasedBatch,
        spec: &TableSpec,
    ) -> baton_segment::Result<Input> {
        // Another query may have joined them since the look-up.
        let segment = match joined.clone().filter(|_| files.is_empty()).or_else(|| self.0.get(&key)) {
            Some(segment) => segment,
            None => {
                let mut rows = Rows::new(spec);
                for segment in joined.map(Ok).into_iter().chain(files.into_iter().map(Segment::from_bytes)) {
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

/// The erased rows within `intervals` that are in `joined` and `files`.
struct ErasedBatch {
    key: ErasedRowsKey,
    intervals: Intervals,
    joined: Option<Segment>,
    files: Vec<Bytes>,
}

/// Rows to take out of a partial.
pub(crate) struct ErasedRows {
    batches: Vec<ErasedBatch>,
    cache: Arc<ErasedRowsCache>,
    spec: Arc<TableSpec>,
    limits: Limits,
}

impl ErasedRows {
    /// The cost of the subtraction, as the bytes of partials that would take as long to merge.
    pub fn effort(&self) -> usize {
        let files = self.batches.iter().flat_map(|batch| batch.joined.iter().map(Segment::bytes).chain(&batch.files));
        EFFORT_PER_BYTE * files.map(Bytes::len).sum::<usize>()
    }

    /// Scans the erased rows and subtracts the result from `total`. `None` if that cannot be done exactly, or cheaply.
    pub fn subtract_from(self, total: Partial, scan: &Scan) -> Option<Partial> {
        let inputs: Result<Vec<_>, _> = self.batches.into_iter().map(|it| self.cache.join(it, &self.spec)).collect();
        let (inputs, scan) = (inputs.ok()?, Scan { top: None, sieve: None, ..scan.clone() });
        let rows: usize = inputs.iter().map(|input| input.segment.sections()[0].rows()).sum();
        let steps = SCAN_STEPS + STEPS_PER_ROW * rows as u64;
        let (erased, _) = work_budget::within(steps, || run_here(&scan, &inputs, self.limits)).ok()?.ok()?;
        total.subtract(&erased)
    }
}

/// Writes all the rows as one segment. There must be at least one row.
pub(crate) fn write_one(mut rows: Rows) -> baton_segment::Result<Segment> {
    rows.set_compression(Compression::Light);
    let mut files = rows.write(&Split::default())?;
    let only = files.pop().filter(|_| files.is_empty());
    only.ok_or_else(|| baton_segment::Error::Input("the erased rows do not make one file".into()))
}

impl<'a> Reader<'a> {
    fn erased_rows(&self, batches: Vec<ErasedBatch>) -> ErasedRows {
        let (cache, spec) = (self.broker.erased_rows.clone(), self.table.spec.clone());
        ErasedRows { batches, cache, spec, limits: Limits::of(self.broker.node_bytes) }
    }

    /// What a [`baton_catalog::CatchUp`] from the version `since` must subtract.
    pub(crate) fn erased_since(&self, since: Version, intervals: &Intervals) -> ErasedRows {
        self.erased_rows(self.broker.erased_rows.since(self.table, since, self.catalog.version, intervals))
    }

    /// Reads a plan that needs correction, and subtracts its erased rows. `None` if that cannot be done exactly, so that
    /// the scan must be planned again from sources that need no correction.
    pub(crate) async fn read_corrected(&self, plan: ScanPlan<'a>) -> Result<Option<Replies>, QueryError> {
        let batches =
            plan.segments.iter().filter_map(|planned| self.broker.erased_rows.in_summary(self.table, planned));
        let erased = self.erased_rows(batches.collect());
        // Nodes must make every group, since the subtraction can change which are the first.
        let scan = Arc::new(Scan { top: None, ..Scan::clone(self.scan) });
        let replies = match self.read_pieces(plan, &Strategy::whole(&scan)).await {
            // A summary may be out of reach while the rows below it are not, and an expression may fail on erased keys alone.
            Err(QueryError::Missing(_) | QueryError::Invalid(_)) => return Ok(None),
            replies => replies?,
        };
        let (effort, reserved) = (replies.bytes() + erased.effort(), self.reservation());
        let subtract = move || {
            let total = replies.merge_into(None, &scan, &reserved)?;
            Ok(erased.subtract_from(total, &scan).map(|rest| Replies::of_partial(rest.encode())))
        };
        self.work(effort, subtract).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_catalog::{Catalog, Draft, Op, Probe, TableOp};
    use baton_types::{
        Content, FileRef, Interval, Level, LoadId, Millis, Offset, SegmentMeta, Summary, SummarySection, Value,
        scan::Expr, scan::Filter, time::DAY,
    };

    const TABLE: TableId = TableId(1);
    const TWO_DAYS: Interval = Interval { from: 0, to: 2 * DAY };

    /// Has a summary by each of `keys`.
    fn spec(keys: &[&str]) -> Arc<TableSpec> {
        let summaries: Vec<_> =
            keys.iter().map(|key| serde_json::json!({"by": [key], "aggregates": ["COUNT(*)"]})).collect();
        let mut columns = [("__time", "timestamp"), ("user", "long"), ("shop", "long")]
            .map(|(name, kind)| serde_json::json!({"name": name, "type": kind}));
        columns[0]["format"] = "epoch_ms".into();
        let spec =
            serde_json::json!({"name": "t", "source": {"partitions": 1}, "columns": columns, "summaries": summaries});
        TableSpec::from_json(&spec.to_string()).unwrap().into()
    }

    fn file(nonce: u64, content: Content) -> SegmentMeta {
        let file = FileRef { id: FileId { nonce, ..FileId::default() }, bytes: 1, checksum: 0, packed: None };
        SegmentMeta {
            file,
            decoded_bytes: 1,
            spans: TWO_DAYS.into(),
            ranges: Default::default(),
            tenants: None,
            content,
        }
    }

    fn commit(catalog: &mut Catalog, op: Op) {
        let mut draft = Draft::new(catalog, 0, 0);
        draft.add([op]).unwrap();
        *catalog = draft.catalog().clone();
    }

    fn change(catalog: &mut Catalog, op: TableOp) {
        commit(catalog, Op::Table(TABLE, op));
    }

    /// A deletion whose probe of this version has found the user's only row, at this time in the file `raw`.
    fn deletion(catalog: &Catalog, raw: FileId, user: i64, time: Millis) -> TableOp {
        let (table, read_at) = (&catalog.tables[&TABLE], catalog.version);
        let mut rows = Rows::new(&table.spec);
        baton_decode::push_json(
            &mut rows,
            &table.spec,
            format!(r#"{{"__time": {time}, "user": {user}}}"#).as_bytes(),
            Offset(0),
        )
        .unwrap();
        let found = vec![(table.timeline.get(raw).map(|raw| &**raw), write_one(rows).unwrap().bytes().clone())];
        let times = Intervals::from(Interval::new(time, time + 1));
        let corrections = table.corrections(&times, table.columns_to_correct().unwrap(), found, times.clone());
        let probe = Probe { read_at, times, spared: Vec::new(), no_new_match_until: read_at, corrections };
        let filter = Filter::In(Expr::Column(table.spec.column("user").unwrap().clone()), vec![Value::Long(user)]);
        TableOp::Delete { interval: Interval::ALL, filter, probe: Some(probe) }
    }

    #[test]
    fn a_costly_scan_of_erased_rows_is_left_to_the_servers() {
        let spec = spec(&[]);
        let mut rows = Rows::new(&spec);
        for n in 0..10_000 {
            let event = format!(r#"{{"__time": 0, "user": {n}, "shop": {}}}"#, n % 100);
            baton_decode::push_json(&mut rows, &spec, event.as_bytes(), Offset(0)).unwrap();
        }
        let (segment, limits) = (write_one(rows).unwrap(), Limits::default());
        let is_subtracted = |conditions| {
            let [user, shop] = ["user", "shop"].map(|name| Expr::Column(spec.column(name).unwrap().clone()));
            let scan = Scan::count(Filter::Any(vec![Filter::Less(user, shop); conditions]));
            let (total, _) = run_here(&scan, &[Input::whole(segment.clone(), 0)], limits).unwrap();
            let key = ErasedRowsKey::InSummary(FileId::default(), SummaryId(0), Version(0));
            let batch = ErasedBatch { key, intervals: Intervals::all(), joined: Some(segment.clone()), files: vec![] };
            let erased = ErasedRows { batches: vec![batch], cache: ErasedRowsCache::new(), spec: spec.clone(), limits };
            erased.subtract_from(total, &scan).is_some()
        };
        assert_eq!([10, 2_000].map(is_subtracted), [true, false]);
    }

    #[test]
    fn two_summaries_in_one_file_do_not_share_their_erased_rows() {
        let (mut catalog, load) = (Catalog::default(), LoadId(1));
        commit(&mut catalog, Op::CreateTable(spec(&["user"])));
        let raw = file(1, Content::Rows { rows: 1_000_000, key: None, layout: Default::default() });
        let raw_id = raw.file.id;
        change(&mut catalog, TableOp::BeginLoad { load, replace: None });
        change(&mut catalog, TableOp::Stage { load, files: vec![raw] });
        change(&mut catalog, TableOp::FinishLoad { load, files: 1 });

        // The summary by shop is declared and built during the first probe, so only the second tombstone knows it.
        let first = deletion(&catalog, raw_id, 7, 0);
        change(&mut catalog, TableOp::Update(spec(&["user", "shop"])));
        let [by_user, by_shop] = [0, 1].map(|position| catalog.tables[&TABLE].physical.summaries[position].id);
        let section = |summary| SummarySection {
            summary,
            level: Some(Level::Day),
            rows: 9,
            bytes: 9,
            rows_per_value: 1,
            rounded_to: None,
            has_exact_sums: false,
        };
        let (read_at, file) = (catalog.version, file(2, Content::Summaries([by_user, by_shop].map(section).into())));
        change(
            &mut catalog,
            TableOp::Summarise { read_at, tried: Vec::new(), covers: vec![raw_id], absorbs: Vec::new(), file },
        );
        change(&mut catalog, first);
        // On another day, since the first tombstone has put its own day of the summary by shop out of date.
        let second = deletion(&catalog, raw_id, 8, DAY);
        change(&mut catalog, second);

        let (table, cache) = (&catalog.tables[&TABLE], ErasedRowsCache::new());
        let rows_to_subtract = |summary: SummaryId| {
            let answers = |it: &Summary| it.id() == summary;
            let plan = table.plan_for_reader(&Scan::count(Filter::TRUE), &Intervals::all(), answers, true);
            let batches = plan.segments.iter().filter_map(|planned| cache.in_summary(table, planned));
            batches.map(|batch| cache.join(batch, &table.spec).unwrap().segment.sections()[0].rows()).sum::<usize>()
        };
        assert_eq!([by_shop, by_user, by_shop].map(rows_to_subtract), [1, 2, 1]);
    }
}

//! Finds where a deletion's rows are before it is proposed, so that its commit disturbs nothing else.
//!
//! A probe only saves work. If it fails, the deletion goes ahead without one, and hides the same rows.

use crate::{Broker, QueryOptions, corrections::write_one, gather::Reader, strategy::Strategy};
use arrow_array::{
    RecordBatch,
    cast::AsArray,
    types::{Int64Type, TimestampMillisecondType},
};
use arrow_schema::{Field, Schema};
use baton_catalog::{
    Catalog, Corrections, Op, PlannedSegment, Probe, ScanPlan, SegmentEntry, SegmentPiece, Table, TableOp, TailPiece,
};
use baton_segment::Rows;
use baton_types::{
    Column, Interval, Intervals, Level, Millis, QueryError, QueryId, TableId, Version,
    scan::{Expr, Filter, Output, Priority, Scan, Top},
};
use bytes::Bytes;
use futures::{StreamExt, stream};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout_at};

/// How long a deletion waits for its probe. Clients commonly give a request 30 s, and the commit needs some of those.
const PROBE_TIMEOUT: Duration = Duration::from_secs(20);
/// A search that was refused as overload is sent again after this, since rewriting the table would add far more load.
const OVERLOAD_PAUSE: Duration = Duration::from_millis(200);
/// At most this many files are asked whether they hold a match, which bounds the size of the deletion's tombstone.
const MAX_FILES_ASKED: usize = 4_096;
const FILES_ASKED_AT_ONCE: usize = 8;
/// A deletion with more matches than this carries no corrections. So many rows would hardly fit [`Corrections::MAX_BYTES`].
const MAX_CORRECTED_ROWS: u64 = 32_768;

/// The search of one version of one table.
struct Search<'a> {
    broker: &'a Broker,
    catalog: &'a Catalog,
    table: &'a Arc<Table>,
    interval: Interval,
    deadline: Instant,
}

impl Broker {
    /// Where the rows in `interval` that match `filter` are. `None` if that could not be learned in time, or would not help.
    pub async fn probe(&self, table: TableId, interval: Interval, filter: &Filter) -> Option<Probe> {
        // The catalog refuses a filter that can fail, and without a filter the interval says it all.
        if filter.is_true() || filter.can_fail() {
            return None;
        }
        let deadline = Instant::now() + PROBE_TIMEOUT;
        let catalog = self.head().await.ok()?;
        let table = catalog.tables.get(&table).filter(|it| it.keyed.is_none())?;
        let search = Search { broker: self, catalog: &catalog, table, interval, deadline };
        let unpurged = Arc::new(table.with_unpurged_rows());
        let matches = match (Search { table: &unpurged, ..search }).matching_minutes(filter).await {
            Ok(matches) => matches,
            Err(error) => {
                tracing::warn!(table = %table.spec.name, %error, "a deletion has no probe, and will rewrite its whole interval");
                metrics::counter!("baton_failed_probes_total").increment(1);
                return None;
            }
        };
        let times = table.times_to_erase(interval, &matches);
        let counted = search.count_in_files(filter, &times).await;
        let spared =
            counted.iter().filter(|(_, matches)| *matches == Some(0)).map(|(segment, _)| segment.id()).collect();
        let corrections = search.corrections(filter, &times, &counted).await;
        let no_new_match_until = search.catch_up(filter).await.unwrap_or(catalog.version);
        Probe { read_at: catalog.version, times, spared, no_new_match_until, corrections }.fitted_beside(filter)
    }

    /// After the deletion at `version` has been committed, searches the events that were saved during its probe.
    /// If none matches, it commits that, so that queries of the tail need not test the deletion's condition.
    pub async fn finish_probe(&self, table: TableId, version: Version) -> Option<Version> {
        let catalog = self.head().await.ok()?;
        let table = catalog.tables.get(&table)?;
        let (filter, tails) = table.unprobed_events(version)?;
        let deadline = Instant::now() + PROBE_TIMEOUT;
        let search = Search { broker: self, catalog: &catalog, table, interval: Interval::ALL, deadline };
        search.require_no_match(filter, tails).await?;
        self.propose(Op::Table(table.id, TableOp::FinishProbe(version))).await.ok()
    }
}

impl<'a> Search<'a> {
    async fn matching_minutes(&self, filter: &Filter) -> Result<Intervals, QueryError> {
        let minute = Level::Minute.grain();
        let output = Output::Groups { keys: vec![Expr::TimeFloor(minute.clone())], aggregates: Vec::new() };
        let scan = Arc::new(Scan::new(filter.clone(), output));
        let mut plan = self.table.plan_stored_rows(&scan, &self.interval.into(), |_| false, false);
        // Rolled-up leaves are not searched, so all their time counts as having a match.
        let rolled_up = std::mem::take(&mut plan.gone);
        let rows = self.read(&scan, plan).await?;
        let starts = rows.column(0).as_primitive::<TimestampMillisecondType>().values();
        Ok(starts.iter().map(|start| minute.bucket(*start)).chain(rolled_up.iter()).collect())
    }

    /// The newest version, if no event that has been saved during the search matches. That leaves few for after the commit.
    async fn catch_up(&self, filter: &Filter) -> Option<Version> {
        let catalog = self.broker.head().await.ok()?;
        let table = catalog.tables.get(&self.table.id)?;
        let tails = table.events_since(self.table, self.interval)?;
        Search { catalog: &catalog, table, ..*self }.require_no_match(filter, tails).await?;
        Some(catalog.version)
    }

    /// `Some` only if the pieces could be read and none of their rows matches `filter`.
    async fn require_no_match(&self, filter: &Filter, tails: Vec<TailPiece>) -> Option<()> {
        let counted =
            self.read(&Arc::new(Scan::count(filter.clone())), ScanPlan { tails, ..ScanPlan::default() }).await.ok()?;
        (count_of(&counted) == 0).then_some(())
    }

    /// The number of matches in each raw file that touches `times`. `None` for a file that was not asked, or did not answer.
    async fn count_in_files(&self, filter: &Filter, times: &Intervals) -> Vec<(&'a SegmentEntry, Option<u64>)> {
        let scan = Arc::new(Scan::count(filter.clone()));
        let near = self.table.timeline.descendants(None, times.hull()).into_iter().map(Arc::as_ref);
        let files: Vec<_> = near.filter(|segment| !segment.is_summary() && segment.file.spans.meets(times)).collect();
        let asks: Vec<_> = files.iter().take(MAX_FILES_ASKED).map(|segment| self.count_in(&scan, segment)).collect();
        let answers: Vec<_> = stream::iter(asks).buffered(FILES_ASKED_AT_ONCE).collect().await;
        files.into_iter().zip(answers.into_iter().chain(std::iter::repeat(None))).collect()
    }

    /// Counts the matches in one segment. Its hidden rows count too, since some of those can be restored.
    async fn count_in(&self, count: &Arc<Scan>, segment: &'a SegmentEntry) -> Option<u64> {
        let intervals = self.interval.into();
        let piece = SegmentPiece {
            file: segment.file.file,
            section: 0,
            intervals,
            offsets: None,
            hidden: Vec::new(),
            blocks: None,
            at_grain: false,
        };
        let plan = ScanPlan { segments: vec![PlannedSegment { segment, piece }], ..ScanPlan::default() };
        self.read(count, plan).await.as_ref().ok().map(count_of)
    }

    /// The matching rows. `None` if they are too many, or if any file's are not known.
    async fn corrections(
        &self,
        filter: &Filter,
        times: &Intervals,
        counted: &[(&'a SegmentEntry, Option<u64>)],
    ) -> Option<Corrections> {
        let matches = counted.iter().map(|(_, matches)| *matches).sum::<Option<u64>>()?;
        let columns = self.table.columns_to_correct().filter(|_| matches <= MAX_CORRECTED_ROWS)?;
        let output = Output::Rows(columns.iter().cloned().map(Expr::Column).collect());
        // The tails' matches have not been counted, so the scan needs a limit. One row more shows that there are too
        // many.
        let top = Some(Top { order: Vec::new(), limit: Some(MAX_CORRECTED_ROWS + 1) });
        let scan = Arc::new(Scan { top, ..Scan::new(filter.clone(), output) });

        let wanted = times.intersect(&self.table.kept().into());
        let of_file = |&(segment, _): &(&'a SegmentEntry, _)| {
            let piece = self.table.rows_of(segment, &wanted)?;
            Some((Some(segment), ScanPlan { segments: vec![PlannedSegment { segment, piece }], ..ScanPlan::default() }))
        };
        let of_tails = (None, ScanPlan { tails: self.table.plan_tails(&wanted), ..ScanPlan::default() });
        let plans = counted.iter().filter(|(_, matches)| *matches != Some(0)).filter_map(of_file).chain([of_tails]);
        let scan = &scan;
        let asks: Vec<_> =
            plans.map(|(segment, plan)| async move { Some((segment, self.read(scan, plan).await.ok()?)) }).collect();
        let mut answers = stream::iter(asks).buffered(FILES_ASKED_AT_ONCE);
        let mut found = Vec::new();
        let mut moments = Vec::<Millis>::new();
        let mut bytes = 0;
        while let Some(answer) = answers.next().await {
            let (segment, rows) = answer.filter(|(_, rows)| rows.num_rows() as u64 <= MAX_CORRECTED_ROWS)?;
            if rows.num_rows() > 0 {
                moments.extend(rows.column(0).as_primitive::<TimestampMillisecondType>().values());
                let columns = columns.clone();
                let file = self.broker.work(rows.get_array_memory_size(), move || as_file(&columns, &rows)).await?;
                bytes += file.len();
                if bytes > Corrections::MAX_BYTES {
                    return None;
                }
                found.push((segment, file));
            }
        }
        let moments = moments.into_iter().map(|time| Interval::new(time, time + 1)).collect();
        self.table.corrections(times, columns, found, moments)
    }

    /// Reads a plan, and retries on overload until the search's deadline.
    async fn read(&self, scan: &Arc<Scan>, plan: ScanPlan<'a>) -> Result<RecordBatch, QueryError> {
        while Instant::now() < self.deadline {
            let id = QueryId(self.broker.env.random());
            let options =
                QueryOptions { timeout: PROBE_TIMEOUT, summaries: false, is_probe: true, ..QueryOptions::new(id) };
            let (reader, strategy) =
                (Reader::new(self.broker, self.catalog, self.table, scan, options), Strategy::first(scan));
            *reader.priority.lock() = Priority::Foreseen;
            match timeout_at(self.deadline, reader.read(plan.clone(), &strategy)).await {
                Err(_) => break,
                Ok(Err(QueryError::Overloaded(_))) => sleep(OVERLOAD_PAUSE).await,
                Ok(replies) => {
                    let (replies, scan, reserved) = (replies?, scan.clone(), reader.reservation());
                    let bytes = replies.bytes();
                    let finish = move || replies.merge_into(None, &scan, &reserved)?.finish(&scan);
                    return reader.work(bytes, finish).await;
                }
            }
        }
        Err(QueryError::Deadline)
    }
}

/// The result of a [`Scan::count`].
fn count_of(result: &RecordBatch) -> u64 {
    result.column(0).as_primitive::<Int64Type>().value(0) as u64
}

/// A segment file with the result of a scan of these columns.
fn as_file(columns: &[Column], result: &RecordBatch) -> Option<Bytes> {
    let fields = columns.iter().map(|column| Field::new(&column.name, column.kind.arrow(), true));
    let batch = RecordBatch::try_new(Schema::new(fields.collect::<Vec<_>>()).into(), result.columns().to_vec()).ok()?;
    let mut rows = Rows::with_schema(&batch.schema()).ok()?;
    rows.push_batch(&batch).ok()?;
    Some(write_one(rows).ok()?.bytes().clone())
}

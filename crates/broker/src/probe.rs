//! Finds where a deletion's rows are before it is proposed, so that its commit disturbs nothing else.
//!
//! A probe only saves work. If it fails, the deletion goes ahead without one, and hides the same rows.

use crate::{Broker, QueryOptions, gather::Reader, way::Way};
use arrow_array::{
    RecordBatch,
    cast::AsArray,
    types::{Int64Type, TimestampMillisecondType},
};
use baton_catalog::{Catalog, FilePiece, Part, Plan, PlannedPart, Probe, Table};
use baton_types::{
    FileId, Interval, Intervals, Level, QueryError, QueryId, TableId,
    scan::{Expr, Filter, Output, Scan, Standing},
};
use futures::{StreamExt, stream};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout_at};

/// How long a deletion waits for its probe. Clients commonly give a request 30 s, and the commit needs some of those.
const PROBE_TIMEOUT: Duration = Duration::from_secs(20);
/// A search that was refused as overload is sent again after this, since rewriting the table would add far more load.
const OVERLOAD_PAUSE: Duration = Duration::from_millis(200);
/// At most this many files are asked whether they hold a match, which bounds the size of the deletion's mask.
const MOST_FILES_ASKED: usize = 4_096;
const FILES_ASKED_AT_ONCE: usize = 8;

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
        let table = catalog.tables.get(&table)?;
        let search = Search { broker: self, catalog: &catalog, table, interval, deadline };
        let matches = match search.matching_minutes(filter).await {
            Ok(matches) => matches,
            Err(error) => {
                tracing::warn!(table = %table.spec.name, %error, "a deletion has no probe, and will rewrite its whole interval");
                metrics::counter!("baton_failed_probes_total").increment(1);
                return None;
            }
        };
        let times = table.times_to_erase(interval, &matches);
        let spared = search.files_without_a_match(filter, &times).await;
        Some(Probe { read_at: catalog.version, times, spared })
    }
}

impl<'a> Search<'a> {
    async fn matching_minutes(&self, filter: &Filter) -> Result<Intervals, QueryError> {
        let minute = Level::Minute.grain();
        let output = Output::Groups { keys: vec![Expr::TimeFloor(minute.clone())], aggregates: Vec::new() };
        let scan = Arc::new(Scan { filter: filter.clone(), output, top: None, sieve: None });
        let mut plan = self.table.plan(&scan, &self.interval.into(), |_| false);
        // Rolled-up leaves are not searched, so all their time counts as having a match.
        let rolled_up = std::mem::take(&mut plan.gone);
        let rows = self.read(&scan, plan).await?;
        let starts = rows.column(0).as_primitive::<TimestampMillisecondType>().values();
        Ok(starts.iter().map(|start| minute.bucket(*start)).chain(rolled_up.iter()).collect())
    }

    /// Among the raw files that touch `times`. A file that cannot be asked counts as having a match.
    async fn files_without_a_match(&self, filter: &Filter, times: &Intervals) -> Vec<FileId> {
        let scan = Arc::new(Scan::count(filter.clone()));
        let near = self.table.timeline.descendants(None, times.hull()).into_iter();
        let candidates = near.filter(|part| !part.is_summary() && part.file.spans.meets(times));
        let asks: Vec<_> = candidates.take(MOST_FILES_ASKED).map(|part| self.if_without_a_match(&scan, part)).collect();
        let answers: Vec<_> = stream::iter(asks).buffered(FILES_ASKED_AT_ONCE).collect().await;
        answers.into_iter().flatten().collect()
    }

    /// It looks at the file's hidden rows too, since some of those can come back.
    async fn if_without_a_match(&self, count: &Arc<Scan>, part: &'a Part) -> Option<FileId> {
        let intervals = self.interval.into();
        let piece = FilePiece { file: part.file.file, section: 0, intervals, offsets: None, hidden: Vec::new() };
        let mut plan = Plan::default();
        plan.parts.push(PlannedPart { part, piece });
        let counted = self.read(count, plan).await.ok()?;
        (counted.column(0).as_primitive::<Int64Type>().value(0) == 0).then_some(part.id())
    }

    async fn read(&self, scan: &Arc<Scan>, plan: Plan<'a>) -> Result<RecordBatch, QueryError> {
        while Instant::now() < self.deadline {
            let id = QueryId(self.broker.env.random());
            let options =
                QueryOptions { timeout: PROBE_TIMEOUT, summaries: false, verify: true, ..QueryOptions::new(id) };
            let (reader, way) = (Reader::new(self.broker, self.catalog, self.table, scan, options), Way::first(scan));
            *reader.standing.lock() = Standing::Foreseen;
            match timeout_at(self.deadline, reader.read(plan.clone(), &way)).await {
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

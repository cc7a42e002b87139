//! A table `events` in real segments, read by the real scan.
//!
//! `sys.plain` has the same rows, but nothing is pushed into a system table: there DataFusion does all the work.

use async_trait::async_trait;
use baton_scan::{Input, Partial, run_here, split};
use baton_segment::{Segment, Split};
use baton_sql::{Engine, Limits, Options, Parameter, Rows};
use baton_types::{
    Intervals, Millis, QueryError, Snapshot, TableScan, TableSpec,
    scan::{Expr, Filter, Output, Scan},
    time,
};
use datafusion::{
    arrow::{array::RecordBatch, datatypes::SchemaRef},
    common::ScalarValue,
};
use parking_lot::Mutex;
use std::sync::{Arc, LazyLock};
use tokio::sync::mpsc::Sender;

pub const SPEC: &str = r#"{"name": "events", "sort_by": ["domain"], "columns": [
    {"name": "__time", "type": "timestamp"}, {"name": "domain", "type": "string"}, {"name": "Country", "type": "string"},
    {"name": "cost", "type": "long"}, {"name": "big", "type": "long"}, {"name": "price", "type": "double"},
    {"name": "won", "type": "boolean"}]}"#;

pub static ENGINE: LazyLock<Engine> = LazyLock::new(|| Engine::new(Limits { query_memory: 64 << 20, threads: 2 }));

pub struct Fixture {
    pub spec: Mutex<Arc<TableSpec>>,
    pub now: Mutex<Millis>,
    /// Every scan that was asked for.
    pub scans: Mutex<Vec<TableScan>>,
    pub failure: Mutex<Option<QueryError>>,
    pub shares: Mutex<Shares>,
    segments: Vec<Segment>,
}

#[derive(Default)]
pub struct Shares {
    /// So many of the next scans that can be divided are too large to be read whole.
    pub too_large: usize,
    /// The reads that were made for such scans. Two of each scan's come before its shares.
    pub reads: usize,
    /// Which of those fails, and how.
    pub failure: Option<(usize, QueryError)>,
}

struct Window<'a>(&'a Fixture, &'a Intervals);

impl split::Source for Window<'_> {
    async fn read<T: Send + 'static>(
        &self,
        scan: Arc<Scan>,
        _: usize,
        reduce: impl FnOnce(Partial) -> Result<T, QueryError> + Send + 'static,
    ) -> Result<T, QueryError> {
        tokio::task::yield_now().await;
        let Shares { reads, failure, .. } = &mut *self.0.shares.lock();
        *reads += 1;
        match failure.take_if(|(at, _)| at == reads) {
            Some((_, error)) => Err(error),
            None => reduce(self.0.partial(&scan, self.1)?),
        }
    }

    async fn work<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        work()
    }
}

impl Fixture {
    pub fn new(events: &[String]) -> Arc<Self> {
        let spec = TableSpec::from_json(SPEC).unwrap();
        let write = |events: &[String]| {
            let mut rows = baton_segment::Rows::new(&spec);
            events.iter().for_each(|event| rows.push_json(event.as_bytes(), Default::default()).unwrap());
            rows.write(&Split::default()).unwrap()
        };
        Arc::new(Self {
            segments: events.chunks(events.len().div_ceil(3)).flat_map(write).collect(),
            spec: Mutex::new(Arc::new(spec)),
            now: Mutex::new(time::parse("2026-11-01T07:00").unwrap()),
            scans: Mutex::default(),
            failure: Mutex::default(),
            shares: Mutex::default(),
        })
    }

    pub fn sample() -> Arc<Self> {
        Self::new(&include_str!("events.ndjson").lines().map(String::from).collect::<Vec<_>>())
    }

    pub async fn run(
        self: &Arc<Self>,
        sql: &str,
        parameters: &[Parameter],
        options: Options,
    ) -> Result<Rows, QueryError> {
        ENGINE.run(sql, parameters, options, self.clone()).await
    }

    fn read(&self, scan: &Scan, intervals: &Intervals) -> Result<RecordBatch, QueryError> {
        self.partial(scan, intervals)?.finish(scan)
    }

    fn partial(&self, scan: &Scan, intervals: &Intervals) -> Result<Partial, QueryError> {
        let input = |segment: &Segment| Input { intervals: intervals.clone(), ..Input::whole(segment.clone(), 0) };
        let inputs: Vec<_> = self.segments.iter().map(input).collect();
        Ok(run_here(scan, &inputs, Default::default())?.0)
    }
}

#[async_trait]
impl Snapshot for Fixture {
    fn now(&self) -> Millis {
        *self.now.lock()
    }

    fn tables(&self) -> Vec<Arc<TableSpec>> {
        vec![self.spec.lock().clone()]
    }

    fn table(&self, name: &str) -> Option<Arc<TableSpec>> {
        self.tables().into_iter().find(|table| table.name == name)
    }

    async fn scan(&self, scan: &TableScan) -> Result<RecordBatch, QueryError> {
        self.scans.lock().push(scan.clone());
        let too_large = &mut self.shares.lock().too_large;
        if scan.scan.is_divisible() && *too_large > 0 {
            *too_large -= 1;
            return Err(QueryError::TooLarge("as the test says".into()));
        }
        self.failure.lock().clone().map_or_else(|| self.read(&scan.scan, &scan.intervals), Err)
    }

    /// In so little memory that there are several shares, however few the groups.
    async fn scan_in_shares(&self, scan: &TableScan, to: Sender<RecordBatch>) -> Result<(), QueryError> {
        let memory = 100 * self.read(&scan.scan, &scan.intervals)?.num_rows() + 2_000;
        split::stream(&Window(self, &scan.intervals), &scan.scan, memory, &to).await
    }

    fn explain(&self, scan: &TableScan) -> Vec<String> {
        self.scans.lock().contains(scan).then(|| "(was run)".into()).into_iter().collect()
    }

    fn system_tables(&self) -> Vec<(&'static str, SchemaRef)> {
        vec![("plain", self.spec.lock().arrow_schema().into())]
    }

    async fn system_table(&self, _: &str) -> Result<RecordBatch, QueryError> {
        let output = Output::Rows(self.spec.lock().columns.iter().cloned().map(Expr::Column).collect());
        self.read(&Scan { filter: Filter::TRUE, output, top: None, sieve: None }, &Intervals::all())
    }
}

/// A line for each row. Doubles are rounded, since sums of them depend on the order.
pub fn lines(rows: &Rows) -> Vec<String> {
    let cell = |value| match value {
        ScalarValue::TimestampMillisecond(Some(millis), _) => time::format(millis).replace(".000Z", "Z"),
        ScalarValue::Float64(Some(double)) => format!("{:?}", format!("{double:.9e}").parse::<f64>().unwrap() + 0.0),
        ScalarValue::Utf8(Some(text)) if text.is_empty() => "''".into(),
        other => other.to_string(),
    };
    let line = |batch: &RecordBatch, row| {
        let cells = batch.columns().iter().map(|column| cell(ScalarValue::try_from_array(column, row).unwrap()));
        cells.collect::<Vec<_>>().join(" | ")
    };
    rows.batches.iter().flat_map(|batch| (0..batch.num_rows()).map(|row| line(batch, row))).collect()
}

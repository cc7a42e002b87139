//! Runs a query whose result may be too large to hold, a batch at a time.
//!
//! If a query computes each result row from one row of one scan, the scan's rows can be split into *shares*, and the
//! query run over each share in turn. Each such run is an ordinary query, with the usual limits.

use crate::{Engine, Options, Parameter, Rows, Statement, bounds, cache::BoundPlan, execute, parse::Mode, refusal};
use async_trait::async_trait;
use baton_types::{
    Format, Millis, QueryError, Snapshot, TableScan, TableSpec, Version, ViewSpec, in_flight::Reservation,
    shuffle::result_too_large,
};
use datafusion::{
    arrow::{array::RecordBatch, datatypes::SchemaRef},
    logical_expr::{Expr, LogicalPlan},
};
use futures::future::try_join;
use std::sync::Arc;
use tokio::sync::mpsc::{self, Sender};

/// Rows are computed and passed on in batches of about this size.
const BATCH_BYTES: usize = 2 << 20;

impl BoundPlan {
    pub fn streams_a_tables_rows(&self) -> bool {
        matches!(&self.scans[..], [Some(scan)] if scan.is_plain_rows()) && self.row_wise_scan().is_some()
    }

    /// Returns the plan's only scan, if the plan processes each row of that scan independently of the other rows.
    pub fn row_wise_scan(&self) -> Option<TableScan> {
        let mut node = &self.plan.logical;
        while let LogicalPlan::Projection(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Unnest(_) = node
        {
            node = node.inputs()[0];
        }
        let mut has_subquery = false;
        let is_subquery = |term: &Expr| {
            matches!(term, Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_))
        };
        bounds::for_each_term(&self.plan.logical, |term| has_subquery |= is_subquery(term)).ok()?;
        let reads_all = matches!(node, LogicalPlan::TableScan(scan) if scan.fetch.is_none());
        match &self.scans[..] {
            [Some(scan)]
                if reads_all && !has_subquery && self.plan.mode == Mode::Run && self.plan.estimable.is_none() =>
            {
                Some(scan.clone())
            }
            _ => None,
        }
    }
}

fn batches(rows: &RecordBatch) -> impl Iterator<Item = RecordBatch> + '_ {
    let count = rows.num_rows();
    let length = (count.saturating_mul(BATCH_BYTES) / execute::bytes(rows).max(1)).clamp(1, count.max(1));
    (0..count).step_by(length).map(move |start| rows.slice(start, length.min(count - start)))
}

/// Sends at least one batch, so that the receiver learns the schema.
async fn send(rows: Rows, to: &Sender<RecordBatch>) -> Result<(), QueryError> {
    let _held = Reservation::new(rows.bytes())?;
    let empty = (rows.count() == 0).then(|| RecordBatch::new_empty(rows.schema.clone()));
    let all: Vec<_> = rows.batches.iter().flat_map(batches).chain(empty).collect();
    for batch in all {
        to.send(batch).await.map_err(|_| QueryError::Cancelled)?;
    }
    Ok(())
}

impl Engine {
    /// As [`Self::run`], but `None` if the result is large and [`Self::stream`] can give it in parts.
    pub async fn run_unless_large(
        &self,
        sql: &str,
        parameters: &[Parameter],
        options: Options,
        snapshot: Arc<dyn Snapshot>,
    ) -> Result<Option<Rows>, QueryError> {
        let why =
            match self.run_as_planned(sql, parameters, Options { may_stream: true, ..options }, snapshot.clone()).await
            {
                Err(error) if error == result_too_large() => return Ok(None),
                Err(QueryError::TooLarge(why)) if refusal::is_for_memory(&why) => why,
                result => return result.map(Some),
            };
        let statement = Statement::new(sql, parameters, options, snapshot.format());
        if Box::pin(self.streamed_scan(&statement, &snapshot)).await?.is_some() {
            return Ok(None);
        }
        Box::pin(self.after_refusal(why, (sql, parameters, options), snapshot)).await.map(Some)
    }

    /// The scan over whose shares the statement can be run, if there is one.
    async fn streamed_scan(
        &self,
        statement: &Statement<'_>,
        snapshot: &Arc<dyn Snapshot>,
    ) -> Result<Option<TableScan>, QueryError> {
        Ok(self.row_wise_scan(statement, snapshot).await?.filter(|scan| scan.is_plain_rows() || scan.is_divisible()))
    }

    /// Runs a query and sends its result as one or more batches. After an error, the batches already sent must be
    /// discarded.
    /// A query that is not row by row, such as one that sorts or joins, is computed in full first, on the servers if it is large.
    pub async fn stream(
        &self,
        sql: &str,
        parameters: &[Parameter],
        options: Options,
        snapshot: Arc<dyn Snapshot>,
        to: &Sender<RecordBatch>,
    ) -> Result<(), QueryError> {
        let statement = Statement::new(sql, parameters, options, snapshot.format());
        let Some(scan) = self.streamed_scan(&statement, &snapshot).await? else {
            return match self.run_unless_large(sql, parameters, options, snapshot.clone()).await? {
                Some(rows) => send(rows, to).await,
                None => self.stream_from_servers(&statement, &snapshot, to).await,
            };
        };
        let compute = async |rows| {
            let share = Arc::new(OneShare { whole: snapshot.clone(), scan: scan.clone(), rows });
            send(self.run(sql, parameters, options, share).await?, to).await
        };
        compute(RecordBatch::new_empty(scan.last().schema().into())).await?;

        let (shares, mut arriving) = mpsc::channel(1);
        let read = async {
            // A scan that groups rows is first tried whole, and is split into shares only if its result is too large.
            if scan.is_divisible() {
                match snapshot.scan(&scan).await {
                    Ok(rows) => {
                        return shares.send(rows).await.map(|()| drop(shares)).map_err(|_| QueryError::Cancelled);
                    }
                    Err(QueryError::TooLarge(_)) => {}
                    // No row has been sent yet, and a summary of an earlier release may still have the answer.
                    Err(QueryError::RowsGone(_)) => {
                        return send(self.run(sql, parameters, options, snapshot.clone()).await?, to).await;
                    }
                    Err(error) => return Err(error),
                }
            }
            snapshot.scan_in_shares(&scan, shares).await
        };
        let compute_all = async {
            while let Some(share) = arriving.recv().await {
                let _held = Reservation::new(execute::bytes(&share))?;
                for rows in batches(&share).collect::<Vec<_>>() {
                    compute(rows).await?;
                }
            }
            Ok(())
        };
        try_join(read, compute_all).await.map(drop)
    }
}

/// A snapshot that answers `scan` with `rows`, which are one share of its result, and refuses every other scan.
struct OneShare {
    whole: Arc<dyn Snapshot>,
    scan: TableScan,
    rows: RecordBatch,
}

fn planned_otherwise() -> QueryError {
    QueryError::Internal("the query reads other data than when it was first planned".into())
}

#[async_trait]
impl Snapshot for OneShare {
    fn now(&self) -> Millis {
        self.whole.now()
    }

    fn format(&self) -> Format {
        self.whole.format()
    }

    fn is_long(&self) -> bool {
        self.whole.is_long()
    }

    fn tables(&self) -> Vec<Arc<TableSpec>> {
        self.whole.tables()
    }

    fn table(&self, name: &str) -> Option<Arc<TableSpec>> {
        self.whole.table(name)
    }

    fn view(&self, name: &str) -> Option<Arc<ViewSpec>> {
        self.whole.view(name)
    }

    fn views_changed_at(&self) -> Version {
        self.whole.views_changed_at()
    }

    fn rough_rows(&self, table: &str) -> Option<u64> {
        self.whole.rough_rows(table)
    }

    async fn scan(&self, scan: &TableScan) -> Result<RecordBatch, QueryError> {
        if *scan == self.scan { Ok(self.rows.clone()) } else { Err(planned_otherwise()) }
    }

    fn explain(&self, _: &TableScan) -> Vec<String> {
        Vec::new()
    }

    fn system_tables(&self) -> Vec<(&'static str, SchemaRef)> {
        self.whole.system_tables()
    }

    async fn system_table(&self, _: &str) -> Result<RecordBatch, QueryError> {
        Err(planned_otherwise())
    }
}

//! Runs a query whose result may be too large to hold, a batch at a time.
//!
//! If a query computes each result row from one row of one scan, and perhaps from whole tables that it is joined to, the
//! scan's rows can be split into *shares*, and the query run over each share in turn. Each such run is an ordinary query,
//! with the usual limits.

mod plan;
mod share;

pub use plan::StreamPlan;

use crate::{Engine, Options, Parameter, Rows, Statement, execute, refusal};
use baton_types::{QueryError, Snapshot, in_flight::Reservation, shuffle::result_too_large};
use datafusion::arrow::array::RecordBatch;
use futures::future::try_join;
use share::OneShare;
use std::sync::Arc;
use tokio::sync::mpsc::{self, Sender};

/// Rows are computed and passed on in batches of about this size.
const BATCH_BYTES: usize = 2 << 20;

fn batches(rows: &RecordBatch, bytes: usize) -> Vec<RecordBatch> {
    let count = rows.num_rows();
    let length = (count.saturating_mul(bytes) / execute::bytes(rows).max(1)).clamp(1, count.max(1));
    (0..count).step_by(length).map(|start| rows.slice(start, length.min(count - start))).collect()
}

/// The options for a share. A join's rewrites would give each share other scans.
fn for_shares(options: Options) -> Options {
    Options { join_rewrites: false, ..options }
}

/// Sends at least one batch, so that the receiver learns the schema.
async fn send(rows: Rows, to: &Sender<RecordBatch>) -> Result<(), QueryError> {
    let _held = Reservation::new(rows.bytes())?;
    let empty = (rows.count() == 0).then(|| RecordBatch::new_empty(rows.schema.clone()));
    let all: Vec<_> = rows.batches.iter().flat_map(|it| batches(it, BATCH_BYTES)).chain(empty).collect();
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
        let statement = Statement::new(sql, parameters, for_shares(options), snapshot.format());
        match Box::pin(self.stream_plan(&statement, &snapshot)).await? {
            Some(plan) if !plan.has_join => Ok(None),
            plan => match Box::pin(self.after_refusal(why, (sql, parameters, options), snapshot)).await {
                Err(QueryError::TooLarge(_)) if plan.is_some() => Ok(None),
                result => result.map(Some),
            },
        }
    }

    /// Runs a query and sends its result as one or more batches. After an error, the batches already sent must be
    /// discarded.
    /// A query that is not row by row, such as one that sorts, has the limits of [`Self::run`].
    pub async fn stream(
        &self,
        sql: &str,
        parameters: &[Parameter],
        options: Options,
        snapshot: Arc<dyn Snapshot>,
        to: &Sender<RecordBatch>,
    ) -> Result<(), QueryError> {
        let mut statement = Statement::new(sql, parameters, for_shares(options), snapshot.format());
        let plan = match self.stream_plan(&statement, &snapshot).await? {
            Some(plan) if plan.is_plain() => plan,
            plan => match (self.run(sql, parameters, options, snapshot.clone()).await, plan) {
                (Err(error), _) if error == result_too_large() => {
                    statement.options.join_rewrites = options.join_rewrites;
                    return self.stream_from_servers(&statement, &snapshot, to).await;
                }
                (Err(QueryError::TooLarge(_)), Some(plan)) => plan,
                (whole, _) => return send(whole?, to).await,
            },
        };
        // Without a join the option changes no scan, and only keeps the faster operators from being used.
        statement.options.join_rewrites = options.join_rewrites && !plan.has_join;
        self.stream_shares(&statement, plan, snapshot, to).await
    }

    async fn stream_shares(
        &self,
        Statement { sql, parameters, options }: &Statement<'_>,
        plan: StreamPlan,
        snapshot: Arc<dyn Snapshot>,
        to: &Sender<RecordBatch>,
    ) -> Result<(), QueryError> {
        let (mut others, mut held) = (Vec::new(), Reservation::default());
        for scan in &plan.others {
            let rows = snapshot.scan(scan).await?;
            held.grow(execute::bytes(&rows))?;
            others.push((scan.clone(), rows));
        }
        // Each run takes in all the others again, which should be at most half of its work.
        let share_bytes = BATCH_BYTES.max(held.bytes());
        let compute = async |rows| {
            let results = others.iter().cloned().chain([(plan.scan.clone(), rows)]).collect();
            send(
                self.run(sql, parameters, *options, Arc::new(OneShare { whole: snapshot.clone(), results })).await?,
                to,
            )
            .await
        };
        compute(RecordBatch::new_empty(plan.scan.last().schema().into())).await?;

        let ((scan, mut wanted), (shares, mut arriving)) = (plan.shares(), mpsc::channel::<RecordBatch>(1));
        let compute_all = async move {
            while wanted > 0
                && let Some(share) = arriving.recv().await
            {
                let _held = Reservation::new(execute::bytes(&share))?;
                let share = share.slice(0, wanted.min(share.num_rows()));
                wanted -= share.num_rows();
                for rows in batches(&share, share_bytes) {
                    compute(rows).await?;
                }
            }
            // The scan ends once nobody takes its rows.
            drop(arriving);
            Ok(())
        };
        try_join(snapshot.scan_in_shares(&scan, shares), compute_all).await.map(drop)
    }
}

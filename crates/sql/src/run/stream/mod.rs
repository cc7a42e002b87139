//! Runs a query whose result may be too large to hold, a batch at a time.
//!
//! If a query computes each result row from one row of one scan, the scan's rows can be split into *shares*, and the
//! query run over each share in turn. Each such run is an ordinary query, with the usual limits.

mod plan;
mod share;

pub use plan::StreamPlan;

use crate::{
    Engine, Options, Parameter, Rows, Statement,
    run::{
        execute, refusal,
        room::{despite_overload, wait_for_room},
    },
};
use baton_types::{QueryError, Snapshot, shuffle::result_too_large};
use datafusion::arrow::array::RecordBatch;
use futures::future::try_join;
use share::OneShare;
use std::sync::Arc;
use tokio::sync::mpsc::{self, Sender};

/// Rows are computed and passed on in batches of about this size.
const BATCH_BYTES: usize = 2 << 20;

fn batches(rows: &RecordBatch) -> Vec<RecordBatch> {
    let count = rows.num_rows();
    let length = (count.saturating_mul(BATCH_BYTES) / execute::bytes(rows).max(1)).clamp(1, count.max(1));
    (0..count).step_by(length).map(|start| rows.slice(start, length.min(count - start))).collect()
}

/// Sends at least one batch, so that the receiver learns the schema.
async fn send(rows: Rows, to: &Sender<RecordBatch>) -> Result<(), QueryError> {
    let _held = wait_for_room(rows.bytes()).await?;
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
        if Box::pin(self.stream_plan(&statement, &snapshot)).await?.is_some() {
            return Ok(None);
        }
        Box::pin(self.after_refusal(why, (sql, parameters, options), snapshot)).await.map(Some)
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
        let plan = match self.stream_plan(&statement, &snapshot).await? {
            Some(plan) if plan.scan.is_plain_rows() => plan,
            // Any other query may be far cheaper as a whole.
            plan => match (self.run(sql, parameters, options, snapshot.clone()).await, plan) {
                (Err(error), _) if error == result_too_large() => {
                    return self.stream_from_servers(&statement, &snapshot, to).await;
                }
                (Err(QueryError::TooLarge(_)), Some(plan)) => plan,
                (whole, _) => return send(whole?, to).await,
            },
        };
        if plan.may_lack_guards {
            let guarded =
                Statement::new(sql, parameters, Options { starts_guarded: true, ..options }, snapshot.format());
            match self.stream_plan(&guarded, &snapshot).await {
                Ok(Some(plan)) => return self.stream_shares(&guarded, plan, snapshot, to).await,
                // As for any query, an attempt that is refused leaves the first to stand.
                Ok(None) | Err(QueryError::TooLarge(_) | QueryError::Unsupported(_)) => {}
                Err(error) => return Err(error),
            }
        }
        self.stream_shares(&statement, plan, snapshot, to).await
    }

    async fn stream_shares(
        &self,
        Statement { sql, parameters, options }: &Statement<'_>,
        plan: StreamPlan,
        snapshot: Arc<dyn Snapshot>,
        to: &Sender<RecordBatch>,
    ) -> Result<(), QueryError> {
        let compute = async |rows| {
            let share = Arc::new(OneShare { whole: snapshot.clone(), scan: plan.scan.clone(), rows });
            send(despite_overload(|| self.run(sql, parameters, *options, share.clone())).await?, to).await
        };
        compute(RecordBatch::new_empty(plan.scan.last().schema().into())).await?;

        let ((scan, mut wanted), (shares, mut arriving)) = (plan.shares(), mpsc::channel::<RecordBatch>(1));
        let compute_all = async move {
            while wanted > 0
                && let Some(share) = arriving.recv().await
            {
                let _held = wait_for_room(execute::bytes(&share)).await?;
                let share = share.slice(0, wanted.min(share.num_rows()));
                wanted -= share.num_rows();
                for rows in batches(&share) {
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

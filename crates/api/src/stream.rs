//! A result of any size, which is read from one version as its consumer takes it.

use crate::{ApiError, Code, Query, Service, leases};
use arrow_array::RecordBatch;
use baton_broker::{Lease, QueryOptions, Stale};
use baton_catalog::{Catalog, Op, QueryOp};
use baton_sql::Parameter;
use baton_types::QueryError;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};

/// How long a stream waits for a coordinator to commit its lease. That covers an election.
const LEASE_TIMEOUT: Duration = Duration::from_secs(10);

/// Dropping it cancels the query and gives its lease back.
pub struct RowStream {
    batches: mpsc::Receiver<RecordBatch>,
    ending: oneshot::Receiver<Result<(), ApiError>>,
    /// A batch that has been taken and put back.
    ahead: Option<RecordBatch>,
    /// How the query ended, once all its batches have been taken.
    end: Option<Result<(), ApiError>>,
    /// The [`crate::Caller::rights_tag`] that the rows are read with.
    pub rights: u64,
    lease: Option<Arc<Lease>>,
    /// How many stale tables [`Self::take_stale`] has given.
    stale_taken: usize,
}

fn lost(_: oneshot::error::RecvError) -> ApiError {
    Code::Internal.because("a bug; the node's log says where")
}

impl RowStream {
    /// Starts `query` as a long query that may take `time_limit`. Its rows are exact, complete and without a row limit.
    pub async fn open(
        service: &Arc<Service>,
        query: &Query<'_>,
        parameters: &[Parameter],
        time_limit: Duration,
    ) -> Result<Self, ApiError> {
        let (service, parameters) = (service.clone(), parameters.to_vec());
        let (by, text, label) = (query.by.clone(), query.text.to_owned(), query.label.map(String::from));
        let Query { time_zone, estimate_rows, dialect, join_rewrites, partitioned, options, .. } = *query;
        let mut caller = service.identify(&by).await?;
        let (lease, begin) = service.prepare_lease(Query { lease: None, ..*query }, &parameters, &mut caller).await?;
        let (runner, leased) = (service.clone(), Some(lease.clone()));
        let run = async move |to| {
            let (label, options) = (label.as_deref(), QueryOptions { timeout: time_limit, ..options });
            let query = Query {
                label,
                time_zone,
                estimate_rows,
                dialect,
                join_rewrites,
                partitioned,
                options,
                lease: leased,
                ..Query::new(&by, &text)
            };
            runner.stream_sql(&query, &parameters, to).await.map(drop)
        };
        Ok(Self { rights: caller.rights_tag(), ..Self::on_lease(&service, lease, begin, run).await? })
    }

    /// Commits `begin`, which records the lease, and then has `run` send the batches.
    pub async fn on_lease<F: Future<Output = Result<(), ApiError>> + Send + 'static>(
        service: &Arc<Service>,
        lease: Arc<Lease>,
        begin: Op,
        run: impl FnOnce(mpsc::Sender<RecordBatch>) -> F,
    ) -> Result<Self, ApiError> {
        let ((to, batches), (to_opener, opened), (to_reader, ending)) =
            (mpsc::channel(1), oneshot::channel(), oneshot::channel());
        let (service, id, run) = (service.clone(), lease.id, run(to.clone()));
        // A task of its own renews the lease while the consumer is slow, and reads ahead while it is busy.
        tokio::spawn(async move {
            let begun = match timeout(LEASE_TIMEOUT, service.broker.propose(begin)).await {
                Ok(Ok(_)) => Ok(()),
                Ok(Err(refusal @ baton_wire::CallError::Refused(_))) => Err(leases::refusal(refusal.into())),
                _ => Err(Code::Unavailable.because("no coordinator has recorded the query; try again")),
            };
            _ = to_opener.send(begun.clone());
            if begun.is_ok() {
                tokio::select! {
                    end = run => drop(to_reader.send(end)),
                    () = to.closed() => {}
                }
            }
            drop(to);
            leases::commit(&service, id, QueryOp::Forget).await;
        });
        opened.await.map_err(lost)??;
        Ok(Self { batches, ending, ahead: None, end: None, rights: 0, lease: Some(lease), stale_taken: 0 })
    }

    /// The version that it reads. A stream that has been opened has one.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.lease.as_ref().map(|lease| lease.catalog.clone()).unwrap_or_default()
    }

    /// The first batch that has rows, or an empty one if the result has none.
    pub async fn first(&mut self) -> Result<RecordBatch, ApiError> {
        let mut first = self.next().await?.ok_or_else(|| QueryError::Internal("a result has no columns".into()))?;
        while first.num_rows() == 0
            && let Some(next) = self.next().await?
        {
            first = next;
        }
        Ok(first)
    }

    /// `None` says that the result was whole. After an error, every call gives that error.
    pub async fn next(&mut self) -> Result<Option<RecordBatch>, ApiError> {
        if self.ahead.is_some() {
            return Ok(self.ahead.take());
        }
        loop {
            if let Some(end) = &self.end {
                return end.as_ref().map(|_| None).map_err(ApiError::clone);
            }
            match self.batches.recv().await {
                Some(batch) => return Ok(Some(batch)),
                None => self.end = Some((&mut self.ending).await.map_err(lost).flatten()),
            }
        }
    }

    /// Makes the batch that was taken last the next one.
    pub fn put_back(&mut self, batch: RecordBatch) {
        self.ahead = Some(batch);
    }

    pub fn is_open(&self) -> bool {
        self.end.is_none()
    }

    /// A stream that gives only this error.
    pub fn failed(why: ApiError) -> Self {
        Self {
            batches: mpsc::channel(1).1,
            ending: oneshot::channel().1,
            ahead: None,
            end: Some(Err(why)),
            rights: 0,
            lease: None,
            stale_taken: 0,
        }
    }

    /// A stream that stays open, and a sender that is closed when the stream is given up.
    #[cfg(test)]
    pub fn endless() -> (Self, mpsc::Sender<RecordBatch>) {
        let (to, batches) = mpsc::channel(1);
        (
            Self {
                batches,
                ending: oneshot::channel().1,
                ahead: None,
                end: None,
                rights: 0,
                lease: None,
                stale_taken: 0,
            },
            to,
        )
    }

    pub fn read_at_grain(&self) -> Vec<baton_broker::AtGrain> {
        self.lease.as_ref().map(|lease| lease.read_at_grain()).unwrap_or_default()
    }

    /// The stale tables that have been found since the last call. Each is known before the first batch that it bears on.
    pub fn take_stale(&mut self) -> Vec<Stale> {
        let found = self.lease.as_ref().map(|lease| lease.stale_after(self.stale_taken)).unwrap_or_default();
        self.stale_taken += found.len();
        found
    }
}

//! A result of any size, which is read from one version as its consumer takes it.

use crate::{ApiError, Code, Query, Service, leases};
use arrow_array::RecordBatch;
use baton_broker::{Lease, QueryOptions, Stale};
use baton_catalog::QueryOp;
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
        let ((to, batches), (to_opener, opened), (to_reader, ending)) =
            (mpsc::channel(1), oneshot::channel(), oneshot::channel());
        // A task of its own renews the lease while the consumer is slow, and reads ahead while it is busy.
        tokio::spawn(async move {
            let (label, plain) = (label.as_deref(), || Query::new(&by, &text));
            let query =
                || Query { label, time_zone, estimate_rows, dialect, join_rewrites, partitioned, options, ..plain() };
            let prepare = async {
                let mut caller = service.identify(&by).await?;
                service.prepare_lease(query(), &parameters, &mut caller).await.map(|it| (it, caller.rights_tag()))
            };
            let ((lease, begin), rights) = match prepare.await {
                Ok(prepared) => prepared,
                Err(error) => return drop(to_opener.send(Err(error))),
            };
            let begun = match timeout(LEASE_TIMEOUT, service.broker.propose(begin)).await {
                Ok(Ok(_)) => Ok((rights, lease.clone())),
                Ok(Err(refusal @ baton_wire::CallError::Refused(_))) => Err(leases::refusal(refusal.into())),
                _ => Err(Code::Unavailable.because("no coordinator has recorded the query; try again")),
            };
            _ = to_opener.send(begun.clone());
            if begun.is_ok() {
                let query =
                    Query { lease: Some(lease), options: QueryOptions { timeout: time_limit, ..options }, ..query() };
                tokio::select! {
                    end = service.stream_sql(&query, &parameters, to.clone()) => drop(to_reader.send(end.map(drop))),
                    () = to.closed() => {}
                }
            }
            drop(to);
            leases::commit(&service, options.id, QueryOp::Forget).await;
        });
        let (rights, lease) = opened.await.map_err(lost)??;
        Ok(Self { batches, ending, end: None, rights, lease: Some(lease), stale_taken: 0 })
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

    pub fn is_open(&self) -> bool {
        self.end.is_none()
    }

    /// A stream that gives only this error.
    pub fn failed(why: ApiError) -> Self {
        Self {
            batches: mpsc::channel(1).1,
            ending: oneshot::channel().1,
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
        (Self { batches, ending: oneshot::channel().1, end: None, rights: 0, lease: None, stale_taken: 0 }, to)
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

//! Stops work that is more than one query, such as a statement with its commits, or a batch of those.

use crate::ApiError;
use baton_types::QueryError;
use futures::future::OptionFuture;
use tokio::{
    sync::watch,
    time::{Instant, sleep_until},
};

/// Remembers that a cancellation was asked for, so that none is lost between two steps. Clones share their state.
#[derive(Clone, Default)]
pub struct Cancellation(watch::Sender<bool>);

impl Cancellation {
    pub fn request(&self) {
        self.0.send_replace(true);
    }

    /// Forgets a request that came while there was nothing to cancel.
    pub fn reset(&self) {
        self.0.send_if_modified(std::mem::take);
    }

    pub fn check(&self) -> Result<(), ApiError> {
        if *self.0.borrow() { Err(QueryError::Cancelled.into()) } else { Ok(()) }
    }

    /// Runs `work`, and drops it at a cancellation or at the deadline.
    pub async fn limit<T>(&self, deadline: Option<Instant>, work: impl Future<Output = T>) -> Result<T, ApiError> {
        let mut requests = self.0.subscribe();
        let requested = async { drop(requests.wait_for(|is_requested| *is_requested).await) };
        tokio::select! {
            biased;
            () = requested => Err(QueryError::Cancelled.into()),
            Some(()) = OptionFuture::from(deadline.map(sleep_until)) => Err(QueryError::Deadline.into()),
            done = work => Ok(done),
        }
    }
}

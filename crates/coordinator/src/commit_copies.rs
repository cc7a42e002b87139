//! Has the commits in etcd copied to deep storage, from where `baton catalog recover` can put them into another etcd.

use crate::term::Term;
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

/// How often new commits are copied. Each time costs one write. Those that a lost etcd takes with it only saved events,
/// which are read from the log again, or did upkeep.
const INTERVAL: Duration = Duration::from_secs(2);
/// A write that hangs is given up after this long, and made again.
const TIMEOUT: Duration = Duration::from_secs(20);
/// A client's change waits this long for its copy, so that changes can be made while deep storage hangs.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) async fn keep_copying(term: Arc<Term>) {
    loop {
        sleep(INTERVAL).await;
        copy(&term, TIMEOUT).await;
    }
}

pub(crate) async fn copy_before_confirming(term: &Term) {
    copy(term, CONFIRMATION_TIMEOUT).await;
}

async fn copy(term: &Term, time_limit: Duration) {
    match timeout(time_limit, term.replica.copy_commits(&term.catalog())).await {
        Ok(Ok(())) => {}
        failed => tracing::warn!(?failed, "cannot copy commits to deep storage"),
    }
}

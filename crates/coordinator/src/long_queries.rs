//! Fails the long queries whose brokers no longer renew their leases, and removes results that have been kept long enough.

use crate::term::Term;
use baton_catalog::{LongQuery, Op, QueryOp, QueryState};
use baton_types::{
    Millis, QueryId, Version,
    time::{DAY, MINUTE},
};
use futures::future::join_all;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

/// A lease ends when it has not been renewed for this long. An election takes less, so losing a coordinator fails no query.
const LEASE_TIMEOUT: Millis = MINUTE;
/// How long a query's outcome can be fetched after it has ended.
const RESULT_RETENTION: Millis = DAY;
/// How often the time that an outcome has been kept is committed, which bounds what a change of leader loses of it.
const RECORD_EVERY: Duration = Duration::from_secs(600);
/// The same for a lease that is not being renewed. A broker that is alive renews it every few seconds.
const RECORD_LEASE_EVERY: Duration = Duration::from_secs(10);
/// How often the leases and outcomes are looked at.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The timeout of one listing or deletion of results.
const STORE_TIMEOUT: Duration = Duration::from_secs(30);
const LAPSED: &str = "the query's broker stopped, or lost touch with the cluster; start the query again";

/// Fails the queries whose leases have lapsed, and forgets the outcomes that are old enough.
pub(crate) async fn end_lapsed(term: Arc<Term>) {
    // For how long this leader has seen each query's record as it is now. Measuring that needs no wall clock.
    let mut unchanged_for = BTreeMap::<(QueryId, Version, Millis), Duration>::new();
    loop {
        sleep(CHECK_INTERVAL).await;
        // Time in which this process is paused, or cannot commit, does not count: no lease could be renewed in it.
        if term.committer.is_stalled() {
            continue;
        }
        let catalog = term.catalog();
        let earlier = std::mem::take(&mut unchanged_for);
        let mut commits = Vec::new();
        for (&id, query) in &catalog.long_queries {
            let state = (id, query.changed, query.kept_for);
            let unrecorded = earlier.get(&state).map_or(Duration::ZERO, |time| *time + CHECK_INTERVAL);
            unchanged_for.insert(state, unrecorded);
            let kept_for = query.kept_for.saturating_add(unrecorded.as_millis() as Millis);
            let record_every = if query.is_running() { RECORD_LEASE_EVERY } else { RECORD_EVERY };
            let op = if query.is_running() && kept_for >= LEASE_TIMEOUT {
                QueryOp::Report(QueryState::failed("unavailable", LAPSED))
            } else if !query.is_running() && kept_for >= RESULT_RETENTION {
                QueryOp::Forget
            } else if unrecorded >= record_every {
                QueryOp::KeptFor { changed: query.changed, time: kept_for }
            } else {
                continue;
            };
            commits.push(term.committer.commit(vec![Op::Query(id, op)]));
        }
        join_all(commits).await;
    }
}

/// Deletes the results of forgotten queries from deep storage, and forgets the queries whose results are gone, as they are
/// after a restore. What fails now is found again the next time.
pub(crate) async fn match_results(term: Arc<Term>) {
    loop {
        // A result is stored before its query is done, so the listing has those of this version.
        let before_listing = term.catalog();
        if let Ok(Ok(paths)) = timeout(STORE_TIMEOUT, term.deep.list(LongQuery::RESULTS_FOLDER)).await {
            let lacks_result = |id, query: &LongQuery| matches!(&query.state, QueryState::Done(result) if paths.binary_search(&query.result_path(id, result)).is_err());
            let lacking = before_listing.long_queries.iter().filter(|(id, query)| lacks_result(**id, query));
            let ops: Vec<_> = lacking.map(|(id, _)| Op::Query(*id, QueryOp::Forget)).collect();
            if !ops.is_empty() {
                _ = term.committer.commit(ops).await;
            }
            let catalog = term.catalog();
            for path in paths.iter().filter(|path| catalog.is_forgotten_result(path)) {
                _ = timeout(STORE_TIMEOUT, term.deep.delete(path)).await;
            }
        }
        sleep(term.config.garbage_grace.max(CHECK_INTERVAL)).await;
    }
}

//! The records that long queries have in the catalog, which keep their versions readable.

use crate::{ApiError, Caller, Code, Query, Service};
use baton_broker::{Lease, QueryOptions};
use baton_catalog::{Op, QueryOp};
use baton_sql::Parameter;
use baton_types::{Env, QueryId, SystemEnv};
use baton_wire::CallError;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// For how long a broker tries to store and commit a query's outcome. Its lease lapses after about as long.
pub const OUTCOME_TIMEOUT: Duration = Duration::from_secs(50);
pub const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a new long query waits for the end of an earlier one to be committed.
const ENDING_TIMEOUT: Duration = Duration::from_secs(2);
const ENDING_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A long query runs on for at most this long after its broker has learned that its user was dropped.
const USER_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The error for a lease whose commit has failed. Its only conflict is that other queries have taken the last room.
pub fn refusal(error: ApiError) -> ApiError {
    if error.code == Code::Conflict { Code::Overloaded.because(error.message) } else { error }
}

impl Service {
    /// Returns once the user of a long query has been dropped. Its limits go with it, and nobody is left to take the rows.
    pub(crate) async fn until_dropped(&self, caller: Caller) -> baton_types::QueryError {
        while !caller.is_dropped_in(&self.broker.newest()) {
            sleep(USER_CHECK_INTERVAL).await;
        }
        baton_types::QueryError::Forbidden("the query's user has been dropped".into())
    }

    /// A query's record outlasts its last row by a commit. So before it refuses, this waits for the owner's records that
    /// belong to no query which is running here.
    async fn require_room_for_long_query(&self, owner: baton_catalog::QueryOwner) -> Result<(), ApiError> {
        let (mut catalog, give_up) = (self.broker.newest(), Instant::now() + ENDING_TIMEOUT);
        while let Err(refusal) = catalog.require_room_for_query(owner, SystemEnv.now()) {
            let may_be_ending = catalog.long_queries.iter().any(|(id, query)| {
                let is_own = query.owner.token == owner.token || owner.user != 0 && query.owner.user == owner.user;
                is_own && query.is_running() && !self.is_running(*id)
            });
            if !may_be_ending || Instant::now() >= give_up {
                return Err(Code::Overloaded.because(refusal));
            }
            sleep(ENDING_CHECK_INTERVAL).await;
            catalog = self.broker.current().await?;
        }
        Ok(())
    }

    /// A lease on the version that `caller` was authenticated in, and the op that must be committed before it is used.
    pub(crate) async fn prepare_lease(
        &self,
        query: Query<'_>,
        parameters: &[Parameter],
        caller: &mut Caller,
    ) -> Result<(Arc<Lease>, Op), ApiError> {
        let (arrived, id, by) = (Instant::now(), query.options.id, query.by);
        // A lease cannot move to a fresher version, so the wait for one comes first. The query itself reports any error.
        if query.options.max_lag.is_some() {
            let id = QueryId(SystemEnv.random());
            let options = QueryOptions { id, only_waits: true, allow_stale: false, is_logged: false, ..query.options };
            _ = self.sql(&Query { options, ..query }, parameters).await;
            *caller = self.identify(by).await?;
        }
        let (catalog, owner) = (caller.catalog.clone(), caller.as_query_owner());
        let op = Op::Query(id, QueryOp::Begin { owner, pinned: catalog.version });
        let lease = Lease::new(arrived, id, catalog, !caller.has_row_filter());
        self.broker.note_fresh_tables(&lease, query.options.max_lag);
        self.require_room_for_long_query(owner).await?;
        Ok((lease, op))
    }
}

/// If a query's end cannot be committed, its lease lapses, and the query counts as failed.
pub async fn commit(service: &Service, id: QueryId, op: QueryOp) {
    _ = propose_with_retries(service, Op::Query(id, op)).await;
}

/// Proposes an `op` that is safe to repeat until it is committed or refused, for up to [`OUTCOME_TIMEOUT`].
pub async fn propose_with_retries(service: &Service, op: Op) -> Result<(), CallError> {
    let give_up = Instant::now() + OUTCOME_TIMEOUT;
    loop {
        match service.broker.propose(op.clone()).await {
            ended @ (Ok(_) | Err(CallError::Refused(_))) => return ended.map(drop),
            Err(error) if Instant::now() >= give_up => return Err(error),
            Err(_) => sleep(RETRY_INTERVAL).await,
        }
    }
}

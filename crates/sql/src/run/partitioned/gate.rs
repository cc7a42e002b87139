//! Decides whether a query runs on its broker or on the servers.
//!
//! It starts on the broker, where it costs least if its scans give few rows. A scan that would give many is not read: it closes
//! the [`Gate`], and the query starts again on the servers. So does one that the broker refuses for memory.

use super::Probes;
use crate::{Engine, Rows, Statement, run::refusal};
use baton_types::{
    QueryError, Snapshot, TableScan,
    scan::{Function, Output},
    shuffle::result_too_large,
};
use datafusion::{
    arrow::array::RecordBatch,
    common::tree_node::TreeNodeRecursion,
    logical_expr::{LogicalPlan, SkipType},
};
use std::sync::Arc;
use tokio::sync::Notify;

/// One core takes some tens of milliseconds for this many rows, which is about what stages take to start.
pub const MANY_ROWS: u64 = 1 << 19;

/// What a query's scans are read through.
pub struct Gate {
    /// Set if a large scan may send the query to the servers.
    closed: Option<Notify>,
    pub(super) known: Known,
    pub probes: Probes,
}

/// What the broker knows of a statement's plan. That is nothing, if only a worker process has it.
#[derive(Clone, Copy, Default)]
pub struct Known {
    /// Whether it has been decided that the answer is not estimated.
    pub is_exact: bool,
    /// Whether some scan is aggregated below a join. A table whose size the user may not know is then taken for a small dimension.
    pub has_other_facts: bool,
}

/// Whether the plan has operators whose work or memory the servers could take over.
pub fn can_be_shared(plan: &LogicalPlan) -> bool {
    use LogicalPlan::{Aggregate, Filter, Join, Limit, Sort, Subquery, Union, Window};
    let mut found = false;
    _ = plan.apply_with_subqueries(|node| {
        found |= matches!(node, Join(_) | Aggregate(_) | Filter(_) | Window(_) | Sort(_));
        // A broker cannot stream the rows of these.
        found |= matches!(node, Union(_) | Subquery(_))
            || matches!(node, Limit(it) if !matches!(it.get_skip_type(), Ok(SkipType::Literal(0))));
        Ok(TreeNodeRecursion::Continue)
    });
    found
}

impl Gate {
    pub fn open() -> Self {
        Self::open_with(Known::default())
    }

    pub(super) fn open_with(known: Known) -> Self {
        Self { closed: None, known, probes: Probes::default() }
    }

    /// Sends the query to the servers, and then never returns. Does nothing if the query cannot go there.
    pub async fn close(&self) {
        if let Some(closed) = &self.closed {
            closed.notify_one();
            std::future::pending().await
        }
    }

    pub async fn read(&self, scan: &TableScan, snapshot: &dyn Snapshot) -> Result<RecordBatch, QueryError> {
        if self.closed.is_none() {
            return snapshot.scan(scan).await;
        }
        let has_many_rows = scan.is_plain_rows()
            && snapshot.rough_rows(&scan.table).map_or(!self.known.has_other_facts, |rows| rows > MANY_ROWS)
            && Box::pin(self.probes.count(scan, &[Function::Rows], snapshot))
                .await
                .is_ok_and(|rows| rows[0] > MANY_ROWS);
        // Nodes also partition the values of a distinct count, and groups of which a later stage leaves few.
        let counts_distinct = matches!(&scan.scan.output, Output::Groups { aggregates, .. }
            if aggregates.iter().any(|it| matches!(it.function, Function::CountDistinct(..))));
        if scan.is_divisible() && (counts_distinct || !scan.stages.is_empty()) {
            match snapshot.scan(scan).await {
                Ok(rows) if rows.num_rows() as u64 > MANY_ROWS => {}
                Err(QueryError::TooLarge(_)) => {}
                read => return read,
            }
        } else if !has_many_rows && let Some(rows) = self.probes.scan_if_few_groups(scan, snapshot).await? {
            return Ok(rows);
        }
        self.close().await;
        unreachable!("this gate can close")
    }
}

impl Engine {
    pub(crate) fn may_partition(&self, statement: &Statement, snapshot: &dyn Snapshot) -> bool {
        statement.options.partitioned != Some(false) && self.processes.is_some() && snapshot.stages().is_some()
    }

    /// Answers a statement that [may be partitioned](Self::may_partition). `on_broker` must read its scans through the gate that it is given.
    pub(crate) async fn on_broker_or_servers<F: Future<Output = Result<Rows, QueryError>>>(
        &self,
        statement: &Statement<'_>,
        snapshot: &Arc<dyn Snapshot>,
        known: Known,
        on_broker: impl Fn(Arc<Gate>) -> F,
    ) -> Result<Rows, QueryError> {
        let gate = Arc::new(Gate { closed: Some(Notify::new()), ..Gate::open_with(known) });
        let on_servers = |is_costly| {
            Box::pin(self.run_partitioned(statement, snapshot, &gate, is_costly, super::Delivery::Whole(self.memory)))
        };
        let only_on_broker = || Box::pin(on_broker(Arc::new(Gate::open())));
        if statement.options.partitioned == Some(true) {
            return if let Some(rows) = on_servers(true).await? { Ok(rows) } else { only_on_broker().await };
        }
        let ended = tokio::select! {
            biased;
            ended = on_broker(gate.clone()) => Some(ended),
            () = gate.closed.as_ref().expect("it was set").notified() => None,
        };
        match ended {
            // A few rows may have become very many.
            Some(Err(QueryError::TooLarge(why))) if refusal::is_for_memory(&why) => match on_servers(true).await {
                Err(error) if error == result_too_large() => Err(error),
                Ok(None) | Err(QueryError::TooLarge(_) | QueryError::Unsupported(_)) => Err(QueryError::TooLarge(why)),
                Ok(Some(rows)) => Ok(rows),
                Err(error) => Err(error),
            },
            Some(ended) => ended,
            None => match on_servers(false).await {
                Ok(Some(rows)) => Ok(rows),
                Ok(None) | Err(QueryError::Unsupported(_)) => only_on_broker().await,
                Err(error) if error == result_too_large() => Err(error),
                // A broker may have more memory than a server, and may never get to a row that fails.
                Err(error @ (QueryError::TooLarge(_) | QueryError::Invalid(_))) => {
                    only_on_broker().await.or(Err(error))
                }
                Err(error) => Err(error),
            },
        }
    }
}

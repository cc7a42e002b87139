//! Finds the scan over whose shares a plan can be run.

use crate::{
    parse::{Mode, bounds},
    plan::cache::BoundPlan,
};
use baton_types::{
    TableScan,
    scan::{Scan, Top},
};
use datafusion::logical_expr::{Expr, LogicalPlan};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The plan's result is its results for all shares of `scan` together.
#[derive(Serialize, Deserialize)]
pub struct StreamPlan {
    pub scan: TableScan,
    /// Whether a condition stays above the scan, where it comes too late to guard one that may fail.
    pub may_lack_guards: bool,
}

impl StreamPlan {
    /// The scan whose shares are read, and how many of their rows count. That is all, unless any so many rows will do.
    pub fn shares(&self) -> (TableScan, usize) {
        let mut scan = self.scan.clone();
        let last: &mut Scan = Arc::make_mut(scan.stages.last_mut().unwrap_or(&mut scan.scan));
        let limit = last.top.take_if(|Top { order, limit }| order.is_empty() && limit.is_some());
        (scan, limit.and_then(|top| top.limit).map_or(usize::MAX, |rows| rows as usize))
    }
}

impl BoundPlan {
    pub fn streams_a_tables_rows(&self) -> bool {
        matches!(&self.scans[..], [Some(scan)] if scan.is_plain_rows()) && self.stream_plan().is_some()
    }

    /// `None` unless the plan has one scan, and processes each of its rows independently of the others.
    pub fn stream_plan(&self) -> Option<StreamPlan> {
        use LogicalPlan::{Filter, Projection, SubqueryAlias, Unnest};
        let ([Some(scan)], mut node) = (&self.scans[..], &self.plan.logical) else { return None };
        let mut may_lack_guards = false;
        while let Projection(_) | Filter(_) | SubqueryAlias(_) | Unnest(_) = node {
            may_lack_guards |= matches!(node, Filter(_)) && self.plan.next_attempt.is_some();
            node = node.inputs()[0];
        }
        let mut has_subquery = false;
        let is_subquery = |term: &Expr| {
            matches!(term, Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_))
        };
        bounds::for_each_term(&self.plan.logical, |term| has_subquery |= is_subquery(term)).ok()?;
        let reads_all = matches!(node, LogicalPlan::TableScan(scan) if scan.fetch.is_none());
        let is_row_wise = reads_all && !has_subquery && self.plan.mode == Mode::Run && self.plan.estimable.is_none();
        let plan = StreamPlan { scan: scan.clone(), may_lack_guards };
        let (shares, _) = plan.shares();
        (is_row_wise && (shares.is_plain_rows() || shares.is_divisible())).then_some(plan)
    }
}

//! Finds the scan over whose shares a plan can be run.

use crate::{bounds, cache::BoundPlan, catalog::PlanSource, parse::Mode};
use baton_types::{
    Snapshot, TableScan,
    scan::{Scan, Top},
};
use datafusion::{
    common::tree_node::TreeNode,
    logical_expr::{Expr, JoinType, LogicalPlan},
};
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, sync::Arc};

/// The plan's result is its results for all shares of `scan` together, if each run gets the whole of the `others`.
#[derive(Serialize, Deserialize)]
pub struct StreamPlan {
    pub scan: TableScan,
    pub others: Vec<TableScan>,
    pub has_join: bool,
}

impl StreamPlan {
    /// The scan whose shares are read, and how many of their rows count. That is all, unless any so many rows will do.
    pub fn shares(&self) -> (TableScan, usize) {
        let Scan { top: Some(Top { order, limit: Some(limit) }), .. } = &*self.scan.scan else {
            return (self.scan.clone(), usize::MAX);
        };
        let top = self.scan.scan.top.clone().filter(|_| !order.is_empty());
        (
            TableScan { scan: Arc::new(Scan { top, ..Scan::clone(&self.scan.scan) }), ..self.scan.clone() },
            *limit as usize,
        )
    }

    /// Whether it only passes a table's rows on. Any other query may be far cheaper as a whole than in shares.
    pub fn is_plain(&self) -> bool {
        !self.has_join && self.scan.is_plain_rows()
    }
}

impl BoundPlan {
    /// See [`StreamPlan::is_plain`].
    pub fn is_plain_stream(&self, snapshot: &dyn Snapshot) -> bool {
        matches!(&self.scans[..], [Some(scan)] if scan.is_plain_rows())
            && self.stream_plan(snapshot).is_some_and(|it| it.is_plain())
    }

    /// `None` if the plan has no scan whose rows it processes each by itself. Of several, that of the largest table is shared out.
    pub fn stream_plan(&self, snapshot: &dyn Snapshot) -> Option<StreamPlan> {
        let mut has_subquery = false;
        let is_subquery = |term: &Expr| {
            matches!(term, Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_))
        };
        bounds::for_each_term(&self.plan.logical, |term| has_subquery |= is_subquery(term)).ok()?;
        if has_subquery || self.plan.mode != Mode::Run || self.plan.estimable.is_some() || !self.rewritten.is_empty() {
            return None;
        }
        let has_join = self.plan.logical.exists(|node| Ok(matches!(node, LogicalPlan::Join(_)))).ok()?;
        let scans: Vec<_> = self.scans.iter().cloned().collect::<Option<_>>()?;
        let sharing = |source: Arc<PlanSource>| {
            let mut others = scans.clone();
            let scan = others.remove(self.plan.sources.iter().position(|it| Arc::ptr_eq(it, &source))?);
            let plan = StreamPlan { scan, others, has_join };
            let (shares, _) = plan.shares();
            // A snapshot cannot answer equal scans differently.
            (!plan.others.contains(&plan.scan) && (shares.is_plain_rows() || shares.is_divisible())).then_some(plan)
        };
        let size = |plan: &StreamPlan| {
            Reverse((snapshot.rough_rows(&plan.scan.table).unwrap_or(u64::MAX), plan.scan.is_plain_rows()))
        };
        row_wise_sources(&self.plan.logical).into_iter().filter_map(sharing).min_by_key(size)
    }
}

/// The sources of which each row adds to the result of `node` whatever their other rows are.
fn row_wise_sources(node: &LogicalPlan) -> Vec<Arc<PlanSource>> {
    use JoinType::{Full, Inner, Left, LeftAnti, LeftMark, LeftSemi, Right, RightAnti, RightMark, RightSemi};
    let inputs = match node {
        LogicalPlan::TableScan(scan) if scan.fetch.is_none() => return PlanSource::of(scan).into_iter().collect(),
        LogicalPlan::Projection(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Unnest(_) => node.inputs(),
        LogicalPlan::Join(join) => match join.join_type {
            Inner => node.inputs(),
            Left | LeftSemi | LeftAnti | LeftMark => vec![&*join.left],
            Right | RightSemi | RightAnti | RightMark => vec![&*join.right],
            Full => Vec::new(),
        },
        _ => Vec::new(),
    };
    inputs.into_iter().flat_map(row_wise_sources).collect()
}

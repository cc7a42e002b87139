//! Narrows the time of one side of a join to that in which the other side can have partners, as in
//! `i.__time BETWEEN c.__time - INTERVAL '1' HOUR AND c.__time`. See journal/materialized-views.md.

use super::{
    key_filters::{Role, filtered_sides, origins_at},
    template_of,
};
use crate::{plan::cache::BoundPlan, resolve::catalog::PlanSource, run::partitioned::outline::bounds};
use baton_types::{Interval, Intervals, Millis, TIME};
use datafusion::{
    common::tree_node::TreeNodeRecursion,
    error::Result,
    logical_expr::{Join, LogicalPlan},
};
use std::sync::Arc;

/// The scan at `to` is needed only from `least` to `most` after the times of the scan at `from`.
struct TimeLink {
    from: usize,
    to: usize,
    least: Millis,
    most: Millis,
}

/// The place among `sources` of a scan whose column is its rows' own time.
fn time_scan((source, column): (Arc<PlanSource>, usize), sources: &[Arc<PlanSource>]) -> Option<usize> {
    let (place, template) = template_of(&source, sources)?;
    let is_used_once = sources.iter().filter(|it| Arc::ptr_eq(it, &source)).count() == 1;
    (is_used_once && template.filterable_output(column)?.as_column()?.name == TIME).then_some(place)
}

fn add_links(join: &Join, sources: &[Arc<PlanSource>], links: &mut Vec<TimeLink>) {
    let (differences, sides, longest) = (bounds::of(join), [&*join.left, &*join.right], Interval::ALL.length());
    for columns in differences.iter().map(|it| it.columns) {
        // These bound the left column minus the right one.
        let of_pair = || differences.iter().filter(|it| it.columns == columns);
        let least = of_pair().filter_map(|it| it.least).max().unwrap_or(-longest).clamp(-longest, longest);
        let most = of_pair().filter_map(|it| it.most).min().unwrap_or(longest).clamp(-longest, longest);
        for (taker, least, most) in [(0, least, most), (1, -most, -least)] {
            let scans = |side: usize, role| {
                origins_at(sides[side], columns[side], role).into_iter().filter_map(|it| time_scan(it, sources))
            };
            if let Some(from) = scans(1 - taker, Role::Gives).next().filter(|_| filtered_sides(join)[taker]) {
                links.extend(scans(taker, Role::Takes).map(|to| TimeLink { from, to, least, most }));
            }
        }
    }
}

impl BoundPlan {
    /// See [`crate::Options::narrows_joined_times`].
    pub fn narrow_joined_times(&mut self) -> Result<()> {
        let mut links = Vec::new();
        self.plan.logical.apply_with_subqueries(|node| {
            if let LogicalPlan::Join(join) = node {
                add_links(join, &self.plan.sources, &mut links);
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        // Each round takes a bound one join further.
        for TimeLink { from, to, least, most } in (0..self.scans.len()).flat_map(|_| &links) {
            let given = self.scans[*from].iter().flat_map(|scan| scan.intervals.iter());
            let needed: Intervals = given.map(|it| Interval::new(it.from + least, it.to + most)).collect();
            self.scans[*to].iter_mut().for_each(|scan| scan.intervals = scan.intervals.intersect(&needed));
        }
        Ok(())
    }
}

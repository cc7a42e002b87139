//! Finds the joins whose large side may be grouped by a [look-up](baton_types::scan::Lookup) of its key, and the distinct counts
//! that its scan can then finish. The plan is the same with them and without, so [`super::Reading`] decides for each query.

use super::{Sizes, template_of};
use crate::{pushdown::template::Template, resolve::catalog::PlanSource};
use baton_types::{
    ColumnType,
    scan::{Output, Partners},
};
use datafusion::{
    arrow::{array::RecordBatch, compute::kernels::cmp},
    common::{NullEquality, ScalarValue, tree_node::TreeNodeRecursion},
    error::Result,
    logical_expr::{Aggregate, Case, Expr, Join, JoinType, LogicalPlan},
};
use std::sync::Arc;

/// A column of a scan's result. `source` is the scan's place among the plan's sources.
#[derive(Clone, Copy, PartialEq)]
pub struct Origin {
    pub source: usize,
    pub column: usize,
}

/// A join's pair of keys, of which the plan reads nothing else.
pub struct LookupJoin {
    pub facts: Origin,
    pub dimension: Origin,
    pub partners: Partners,
    /// Whether the dimension is too large, or too short-lived, to be read whole for a few facts.
    pub is_costly: bool,
    pub has_window: bool,
    /// Whether facts of different classes end in different groups of the result, if the dimension's keys are unique.
    keeps_classes_apart: bool,
    /// For that, these columns must also lack the values that the result shows for their nulls.
    stand_ins: Vec<StandIn>,
}

/// The arguments of a `COALESCE` of a column and a constant.
type StandIn = (Origin, ScalarValue);

impl LookupJoin {
    /// Whether some of the dimension's `rows` would be shown as its nulls are.
    pub fn has_value_like_null(&self, rows: &RecordBatch) -> bool {
        self.stand_ins.iter().any(|(origin, value)| {
            let equal = value.to_scalar().ok().and_then(|value| cmp::eq(rows.column(origin.column), &value).ok());
            equal.is_none_or(|equal| equal.true_count() > 0)
        })
    }
}

/// What may be done to the scans below a plan's joins.
#[derive(Default)]
pub struct Lookups {
    pub joins: Vec<LookupJoin>,
    /// The scans that can finish their [distinct counts](crate::pushdown::DistinctCount), if they make all their look-ups and
    /// the keys of those are unique. No two of their groups then end in one group of the result.
    pub counting_scans: Vec<usize>,
    /// The keys by which facts are joined to large tables. They may be nearly unique.
    pub keys_of_large_tables: Vec<Origin>,
}

impl Lookups {
    /// Those of a plan whose tables have become `sources`.
    pub fn of(plan: &LogicalPlan, sources: &[Arc<PlanSource>], sizes: &Sizes) -> Result<Self> {
        let mut found = Self::default();
        plan.apply_with_subqueries(|node| {
            if let LogicalPlan::Aggregate(aggregate) = node {
                found.add_those_below(aggregate, sources, sizes);
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(found)
    }

    pub fn is_empty(&self) -> bool {
        self.joins.is_empty() && self.counting_scans.is_empty() && self.keys_of_large_tables.is_empty()
    }

    /// Whether the source may be read otherwise than its template says.
    pub fn may_change(&self, source: usize) -> bool {
        self.counting_scans.contains(&source)
            || self.joins.iter().any(|it| it.facts.source == source || it.dimension.source == source)
    }

    fn add_those_below(&mut self, aggregate: &Aggregate, sources: &[Arc<PlanSource>], sizes: &Sizes) {
        let mut uses = Uses { sources, read: Vec::new(), compared: Vec::new(), grouped: Vec::new() };
        let columns = uses.follow(&aggregate.input);
        for expr in aggregate.group_expr.iter().chain(&aggregate.aggr_expr) {
            uses.note_reads(expr, &aggregate.input, &columns);
        }
        let final_keys: Vec<_> =
            aggregate.group_expr.iter().filter_map(|key| copied(key, &aggregate.input, &columns)?).collect();
        let stand_ins: Vec<_> =
            aggregate.group_expr.iter().filter_map(|key| stand_in(key, &aggregate.input, &columns)).collect();
        let mut joins = Vec::<LookupJoin>::new();
        for join in uses.compared.iter().filter_map(|it| uses.lookup_join(it, &final_keys, &stand_ins, sizes)) {
            // A further key of the same dimension is one of the columns that tell its classes apart.
            if joins.iter().all(|it| it.dimension.source != join.dimension.source) {
                joins.push(join);
            }
        }
        for &(source, template) in uses.grouped.iter().filter(|(_, it)| !it.distinct_counts.is_empty()) {
            let keeps_groups_apart = |column: usize| {
                let key = Origin { source, column };
                template.distinct_counts.iter().any(|it| it.value == column)
                    || final_keys.contains(&key)
                    || joins.iter().any(|it| it.facts == key && it.keeps_classes_apart)
            };
            if (0..key_count(template)).all(keeps_groups_apart) {
                self.counting_scans.push(source);
            }
        }
        self.joins.extend(joins);
        let is_large =
            |key: Origin| template_of(&sources[key.source], sources).is_some_and(|it| sizes.is_large(it.1.table()));
        let pairs = uses.compared.iter().flat_map(|&(_, [left, right])| [(left, right), (right, left)]);
        self.keys_of_large_tables.extend(pairs.filter(|it| uses.is_of_facts(it.0) && is_large(it.1)).map(|it| it.0));
    }
}

fn key_count(template: &Template) -> usize {
    if let Output::Groups { keys, .. } = &template.first().output { keys.len() } else { 0 }
}

/// For each column of a plan, the scan's column that it is a copy of.
type Copies = Vec<Option<Origin>>;

/// `None` unless `expr` is one of the columns of `input`.
fn copied(expr: &Expr, input: &LogicalPlan, columns: &Copies) -> Option<Option<Origin>> {
    Some(columns[input.schema().maybe_index_of_column(expr.clone().unalias().try_as_col()?)?])
}

/// Regrouping computes the keys in a projection, which passes on its input's columns too. `COALESCE` is a `CASE` by now.
fn stand_in(key: &Expr, input: &LogicalPlan, columns: &Copies) -> Option<StandIn> {
    let LogicalPlan::Projection(keys) = input else { return None };
    let key = keys.expr[keys.schema.maybe_index_of_column(key.try_as_col()?)?].clone().unalias();
    let Expr::Case(Case { expr: None, when_then_expr, else_expr: Some(constant) }) = key else { return None };
    let [(when, column)] = &when_then_expr[..] else { return None };
    let value =
        constant.as_literal().filter(|it| !it.data_type().is_floating() && **when == column.clone().is_not_null())?;
    Some((copied(column, input, columns)??, value.clone()))
}

/// What the operators below one aggregate do with the scans' columns.
struct Uses<'a> {
    sources: &'a [Arc<PlanSource>],
    /// Each column, as often as it is read. Copying it does not count.
    read: Vec<Origin>,
    /// The keys that joins compare as they are, with the left one first.
    compared: Vec<(&'a Join, [Origin; 2])>,
    /// The scans whose groups the aggregate groups again.
    grouped: Vec<(usize, &'a Template)>,
}

impl<'a> Uses<'a> {
    /// Goes only through operators that treat each row by itself.
    fn follow(&mut self, plan: &'a LogicalPlan) -> Copies {
        let mut columns = match plan {
            LogicalPlan::TableScan(scan)
                if scan.projection.is_none()
                    && let Some((source, template)) =
                        PlanSource::of(scan).and_then(|it| template_of(&it, self.sources))
                    && self.sources.iter().filter(|it| Arc::ptr_eq(it, &self.sources[source])).count() == 1 =>
            {
                let is_first_stage = template.is_below_joins && template.filterable_output(0).is_some();
                self.grouped.extend(is_first_stage.then_some((source, template)));
                (0..plan.schema().fields().len()).map(|column| Some(Origin { source, column })).collect()
            }
            LogicalPlan::SubqueryAlias(it) => self.follow(&it.input),
            LogicalPlan::Filter(it) => {
                let columns = self.follow(&it.input);
                self.note_reads(&it.predicate, &it.input, &columns);
                columns
            }
            LogicalPlan::Projection(it) => {
                let columns = self.follow(&it.input);
                let copy = |expr| copied(expr, &it.input, &columns);
                for computed in it.expr.iter().filter(|expr| copy(expr).is_none()) {
                    self.note_reads(computed, &it.input, &columns);
                }
                it.expr.iter().map(|expr| copy(expr).flatten()).collect()
            }
            LogicalPlan::Join(join) => self.follow_join(join),
            _ => Vec::new(),
        };
        columns.resize(plan.schema().fields().len(), None);
        columns
    }

    fn follow_join(&mut self, join: &'a Join) -> Copies {
        use JoinType::*;
        let (left, right) = (self.follow(&join.left), self.follow(&join.right));
        for (ours, theirs) in join.on.iter().map(|(a, b)| (a, b)).chain(join.filter.iter().map(|it| (it, it))) {
            self.note_reads(ours, &join.left, &left);
            self.note_reads(theirs, &join.right, &right);
        }
        let pair =
            |(a, b): &(Expr, Expr)| Some((join, [copied(a, &join.left, &left)??, copied(b, &join.right, &right)??]));
        self.compared.extend(join.on.iter().filter_map(pair));
        match join.join_type {
            Inner | Left | Right | Full => [left, right].concat(),
            LeftSemi | LeftAnti | LeftMark => left,
            RightSemi | RightAnti | RightMark => right,
        }
    }

    fn note_reads(&mut self, expr: &Expr, input: &LogicalPlan, columns: &Copies) {
        let places = expr.column_refs().into_iter().filter_map(|it| input.schema().maybe_index_of_column(it));
        self.read.extend(places.filter_map(|place| columns[place]));
    }

    fn is_of_facts(&self, key: Origin) -> bool {
        self.grouped.iter().any(|&(source, template)| source == key.source && key.column < key_count(template))
    }

    fn lookup_join(
        &self,
        &(join, keys): &(&Join, [Origin; 2]),
        final_keys: &[Origin],
        stand_ins: &[StandIn],
        sizes: &Sizes,
    ) -> Option<LookupJoin> {
        use JoinType::*;
        let (facts, dimension, kind, small_side) = match keys {
            [left, right] if self.is_of_facts(left) => (left, right, join.join_type, &*join.right),
            [left, right] if self.is_of_facts(right) => (right, left, join.join_type.swap(), &*join.left),
            _ => return None,
        };
        let (_, template) = template_of(&self.sources[dimension.source], self.sources)?;
        let [ours, theirs] = keys.map(|key| self.sources[key.source].schema.field(key.column).data_type());
        // A key without a partner becomes null, so the join must treat the two alike.
        let is_possible = join.null_equality == NullEquality::NullEqualsNothing
            && !join.null_aware
            && keys.iter().all(|key| self.read.iter().filter(|it| *it == key).count() == 1)
            && ours == theirs
            && *ours != ColumnType::Double.arrow()
            // Its rows may be read twice, and must be the same both times.
            && !template.has_limit();
        let key_alone_decides = join.on.len() == 1 && join.filter.is_none() && only_copies(small_side);
        let (partners, may_keep_apart) = match kind {
            Inner => (Partners::Joined, true),
            Left if key_alone_decides => (Partners::JoinedOrNull, true),
            Left => (Partners::Joined, false),
            LeftSemi => (Partners::Tested, true),
            LeftAnti => (Partners::Tested, key_alone_decides),
            LeftMark => (Partners::Tested, false),
            // These show which of a class's keys have facts.
            Right | Full | RightSemi | RightAnti | RightMark => return None,
        };
        let shown = || final_keys.iter().chain(stand_ins.iter().map(|it| &it.0));
        let is_shown = |column| column == dimension.column || shown().any(|it| *it == Origin { column, ..dimension });
        let width = self.sources[dimension.source].schema.fields().len();
        is_possible.then(|| LookupJoin {
            facts,
            dimension,
            partners,
            is_costly: sizes.is_large(template.table()) || template.has_window(),
            has_window: template.has_window(),
            keeps_classes_apart: may_keep_apart && (0..width).all(is_shown),
            stand_ins: stand_ins.iter().filter(|it| it.0.source == dimension.source).cloned().collect(),
        })
    }
}

/// Whether the plan gives a scan's rows as they are.
fn only_copies(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::TableScan(_) => true,
        LogicalPlan::SubqueryAlias(it) => only_copies(&it.input),
        LogicalPlan::Projection(it) => {
            it.expr.iter().all(|expr| expr.clone().unalias().try_as_col().is_some()) && only_copies(&it.input)
        }
        _ => false,
    }
}

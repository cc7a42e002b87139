//! Cuts out of a plan the subqueries whose results a scan can use, so that they can run before the rest. See journal/tools-cliffs.md.
//!
//! There are two kinds. A scalar subquery in a scan's condition becomes a placeholder, and the scan is bound to its value. A join's
//! side that keeps only a few of many groups, as a chart's top ten series do, becomes a source, whose keys can
//! [narrow](super::joins::KeyFilter) the other side. Each is computed once, so a tie cannot be settled in two ways.

use super::{inexact, joins::Sizes};
use crate::{
    pushdown::{self, place_in, project_as},
    resolve::catalog::{PlanSource, SourceKind},
    typing::values,
};
use datafusion::{
    arrow::datatypes::{Field, Schema, SchemaRef},
    common::{
        DFSchema, NullEquality, TableReference,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{
        Expr, ExprSchemable, Filter, Join, JoinType, LogicalPlan, LogicalPlanBuilder,
        expr::Placeholder,
        utils::{conjunction, split_conjunction_owned},
    },
};
use std::sync::Arc;

/// Each subquery is planned twice, and they may all run at once.
const MAX_SUBQUERIES: usize = 16;

/// A plan in two parts.
pub struct Split {
    pub subqueries: Vec<LogicalPlan>,
    /// It reads a subquery as a [`SourceKind::Subquery`], or as the placeholder whose slot is so far after the statement's own.
    pub rest: LogicalPlan,
    /// The places of the subqueries that placeholders stand for. Each gives one row of one column.
    pub scalars: Vec<usize>,
}

/// Splits an optimized plan, if it has such subqueries. Its statement has so many `slots`.
pub fn split(plan: &LogicalPlan, slots: usize, sizes: &Sizes) -> Result<Option<Split>> {
    // The copies of a pinned aggregate must be in one plan, to share one result.
    let mut has_pin = false;
    plan.apply_with_subqueries(|node| {
        has_pin |= inexact::is_pin(node);
        Ok(TreeNodeRecursion::Continue)
    })?;
    if has_pin {
        return Ok(None);
    }
    let mut cutter = Cutter { slots, sizes, subqueries: Vec::new(), scalars: Vec::new() };
    let rest = plan.clone().transform_down_with_subqueries(|node| match node {
        LogicalPlan::Filter(filter) => cutter.filter(filter).map(Transformed::yes),
        LogicalPlan::Join(join) => cutter.join(join).map(Transformed::yes),
        other => Ok(Transformed::no(other)),
    })?;
    let Cutter { subqueries, scalars, .. } = cutter;
    Ok((1..=MAX_SUBQUERIES).contains(&subqueries.len()).then_some(Split { subqueries, rest: rest.data, scalars }))
}

/// The columns in which a subquery's rows are handed to the rest.
pub fn result_schema(subquery: &LogicalPlan) -> SchemaRef {
    let fields = subquery.schema().fields().iter().enumerate();
    let fields = fields.map(|(place, it)| Field::new(format!("c{place}"), it.data_type().clone(), true));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

struct Cutter<'a> {
    slots: usize,
    sizes: &'a Sizes,
    subqueries: Vec<LogicalPlan>,
    scalars: Vec<usize>,
}

impl Cutter<'_> {
    /// Puts placeholders into those of the conditions that a scan can then check.
    fn filter(&mut self, filter: Filter) -> Result<LogicalPlan> {
        if !has_scalar(&filter.predicate) {
            return Ok(LogicalPlan::Filter(filter));
        }
        let mut conditions = split_conjunction_owned(filter.predicate);
        for condition in conditions.iter_mut().filter(|it| has_scalar(it)) {
            let known = (self.subqueries.len(), self.scalars.len());
            let with_placeholders = condition.clone().transform_down(|term| self.as_placeholder(term))?.data;
            if pushdown::is_checked_by_scan(&with_placeholders, &filter.input) {
                *condition = with_placeholders;
            } else {
                self.subqueries.truncate(known.0);
                self.scalars.truncate(known.1);
            }
        }
        let condition = conjunction(conditions).expect("a filter has a condition");
        Filter::try_new(condition, filter.input).map(LogicalPlan::Filter)
    }

    /// Takes all that is computed from subqueries and literals alone, as `(SELECT AVG(x) FROM t) * 1.5` is.
    fn as_placeholder(&mut self, term: Expr) -> Result<Transformed<Expr>> {
        let is_open = |it: &Expr| Ok(matches!(it, Expr::Column(_) | Expr::Placeholder(_)));
        if !has_scalar(&term) || term.exists(is_open)? || term.is_volatile() {
            return Ok(Transformed::no(term));
        }
        let kind = term.get_type(&DFSchema::empty())?;
        if values::kind(&kind).is_none() {
            return Ok(Transformed::no(term));
        }
        let value = match term {
            Expr::ScalarSubquery(it) if is_total(&it.subquery) => Arc::unwrap_or_clone(it.subquery),
            other => LogicalPlanBuilder::empty(true).project([other.alias("value")])?.build()?,
        };
        let slot = self.slots + place_in(&mut self.scalars, place_in(&mut self.subqueries, value));
        let field = Some(Arc::new(Field::new("", kind, true)));
        let placeholder = Expr::Placeholder(Placeholder::new_with_field(format!("${}", slot + 1), field));
        Ok(Transformed::new(placeholder, true, TreeNodeRecursion::Jump))
    }

    /// Makes a source of a side that picks a few groups, if the other side has a table's single rows. One scan needs no cut.
    fn join(&mut self, mut join: Join) -> Result<LogicalPlan> {
        let [has_left_rows, has_right_rows] = [&join.left, &join.right].map(|it| self.sizes.weight(it).is_some());
        let side = if has_left_rows { &mut join.right } else { &mut join.left };
        let is_cut = !join.on.is_empty()
            && has_left_rows != has_right_rows
            && picks_few(side)
            && !pushdown::is_one_scan(side)
            && side.schema().fields().iter().all(|it| values::kind(it.data_type()).is_some());
        if is_cut {
            let source =
                PlanSource { origin: SourceKind::Subquery(self.subqueries.len()), schema: result_schema(side) };
            let name = TableReference::bare(format!("#subquery {}", self.subqueries.len()));
            let rows = LogicalPlanBuilder::scan(name, Arc::new(source), None)?.build()?;
            let columns = (0..side.schema().fields().len()).map(pushdown::output).collect();
            let read = Arc::new(project_as(rows, columns, side.schema())?);
            self.subqueries.push(Arc::unwrap_or_clone(std::mem::replace(side, read)));
            let drops_nulls = matches!(join.join_type, JoinType::Inner | JoinType::LeftSemi)
                && join.null_equality == NullEquality::NullEqualsNothing
                && (has_left_rows || join.join_type == JoinType::Inner);
            for (left, right) in join.on.iter().filter(|_| drops_nulls) {
                let (rows, key) = if has_left_rows { (&mut join.left, left) } else { (&mut join.right, right) };
                require_partners(Arc::make_mut(rows), key);
            }
        }
        Ok(LogicalPlan::Join(join))
    }
}

/// Makes inner joins of the outer ones that would give a row whose `key`, a column of `plan`, is null. The caller drops such rows.
/// The chosen names of a dimension can then narrow the facts too.
fn require_partners(plan: &mut LogicalPlan, key: &Expr) {
    let key = key.clone().unalias();
    let Some(place) = key.try_as_col().and_then(|it| plan.schema().maybe_index_of_column(it)) else { return };
    let (input, place) = match plan {
        LogicalPlan::Projection(it) => return require_partners(Arc::make_mut(&mut it.input), &it.expr[place]),
        LogicalPlan::SubqueryAlias(it) => (&mut it.input, place),
        LogicalPlan::Filter(it) => (&mut it.input, place),
        LogicalPlan::Join(it) if matches!(it.join_type, JoinType::Inner | JoinType::Left | JoinType::Right) => {
            let on_right = place.checked_sub(it.left.schema().fields().len());
            if it.join_type == if on_right.is_some() { JoinType::Left } else { JoinType::Right } {
                it.join_type = JoinType::Inner;
            }
            on_right.map_or((&mut it.left, place), |place| (&mut it.right, place))
        }
        _ => return,
    };
    let key = Expr::Column(input.schema().columns().swap_remove(place));
    require_partners(Arc::make_mut(input), &key);
}

/// Those that are correlated have become joins by now.
fn has_scalar(expr: &Expr) -> bool {
    expr.exists(|term| Ok(matches!(term, Expr::ScalarSubquery(_)))).unwrap_or(false)
}

/// Whether the plan always gives exactly one row.
fn is_total(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => is_total(plan.inputs()[0]),
        LogicalPlan::Aggregate(it) => it.group_expr.is_empty(),
        _ => false,
    }
}

/// Whether the plan ends in a limit, or in a condition on ranks.
fn picks_few(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Aggregate(_) => {
            picks_few(plan.inputs()[0])
        }
        LogicalPlan::Limit(it) => it.fetch.is_some(),
        LogicalPlan::Sort(it) => it.fetch.is_some(),
        LogicalPlan::Filter(it) => ends_in_window(&it.input) || picks_few(&it.input),
        _ => false,
    }
}

fn ends_in_window(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => ends_in_window(plan.inputs()[0]),
        other => matches!(other, LogicalPlan::Window(_)),
    }
}

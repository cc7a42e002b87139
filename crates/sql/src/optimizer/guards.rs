//! Keeps an expression that may fail behind the conditions that guard it, wherever the plan computes it.
//!
//! In `k = 'n' AND CAST(s AS BIGINT) = n`, the cast can become a join's key, or go into a scan while its guard stays above.
//! It then meets rows that the guard excludes. If it fails on one, the query is planned again with the guard inside the
//! cast, as in `CAST(CASE WHEN k = 'n' THEN s END AS BIGINT)`. That costs keys and pushdown, so it is not the first plan.

use super::{
    chained_conditions, columns, condition_of,
    decorrelate::{as_outer, has_subquery, needs_join},
    detach::is_correlated,
    filtered, is_fallible_cast,
    needed::{Places, column_at, sources_in, values_at},
    push_down_filter,
};
use crate::{error::spend, functions::kernel, parse::bounds};
use baton_types::TIME;
use datafusion::{
    arrow::datatypes::{DataType, Field},
    common::{
        Column, DFSchema, DFSchemaRef, ScalarValue,
        alias::AliasGenerator,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{
        Case, Expr, ExprSchemable, Filter, Join, JoinType, LogicalPlan, Operator, Projection, binary_expr,
        expr::{Exists, InSubquery, SetComparison},
        expr_rewriter::NamePreserver,
        lit,
        utils::{conjunction, merge_schema, split_binary_owned, split_conjunction_owned},
    },
    optimizer::OptimizerConfig,
};
use std::{cell::RefCell, mem, sync::Arc};

/// The size limit of one operand's guards that have subqueries. Each holds those before it, so their size can double.
const MAX_SUBQUERY_GUARD_TERMS: usize = 5_000;

pub fn may_fail(term: &Expr, schema: &DFSchema) -> bool {
    is_fallible_cast(term, schema)
        || matches!(term, Expr::ScalarFunction(call) if !kernel::never_fails(call.name()) && call.name() != super::inexact::PIN)
}

pub(super) fn may_fail_in_some_row(value: &Expr, schema: &DFSchema) -> Result<bool> {
    value.exists(|term| Ok(may_fail(term, schema) && has_varying_operand(term, schema)?))
}

/// Whether the plan leaves out rows at a place that a condition from above could pass.
fn drops_rows_late(plan: &LogicalPlan) -> Result<bool> {
    plan.exists(|node| match node {
        LogicalPlan::Filter(_) => {
            node.exists(|it| Ok(matches!(it, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_))))
        }
        _ => Ok(matches!(node, LogicalPlan::Join(_) | LogicalPlan::Unnest(_))),
    })
}

/// Whether one of these columns stands for an expression that may fail, which a condition on it would take to rows that are left out.
fn may_fail_below(rows: &LogicalPlan, places: &Places) -> Result<bool> {
    for input in rows.inputs().into_iter().filter(|_| !places.is_empty()) {
        for value in values_at(rows, places).unwrap_or_default() {
            if may_fail_in_some_row(value, input.schema())? {
                return Ok(drops_rows_late(input)? || has_any_subquery(input)?);
            }
        }
        if may_fail_below(input, &sources_in(input, rows, places))? {
            return Ok(true);
        }
    }
    Ok(false)
}

fn has_any_subquery(plan: &LogicalPlan) -> Result<bool> {
    plan.exists(|node| Ok(matches!(node, LogicalPlan::Filter(it) if has_subquery(&it.predicate))))
}

fn reads_what_may_fail(condition: &Expr, rows: &LogicalPlan) -> Result<bool> {
    let read = condition.column_refs().into_iter().filter_map(|it| rows.schema().maybe_index_of_column(it));
    may_fail_below(rows, &read.collect())
}

/// Keeps the conditions that may fail out of a subquery, a view or a grouping, if they could pass a join or a `HAVING` there, and so
/// meet rows that it does not have. `None` for any other plan.
pub(super) fn stop_above_subquery(
    plan: &LogicalPlan,
    config: &dyn OptimizerConfig,
) -> Result<Option<Transformed<LogicalPlan>>> {
    let (conditions, rows @ (LogicalPlan::SubqueryAlias(_) | LogicalPlan::Aggregate(_))) = chained_conditions(plan)
    else {
        return Ok(None);
    };
    let may_fail =
        |it: &Expr| -> Result<_> { Ok(may_fail_in_some_row(it, rows.schema())? || reads_what_may_fail(it, rows)?) };
    let (kept, moved): (Vec<_>, Vec<_>) = conditions.into_iter().cloned().partition(|it| may_fail(it).unwrap_or(true));
    if kept.is_empty() || !drops_rows_late(rows)? {
        return Ok(None);
    }
    let LogicalPlan::SubqueryAlias(subquery) = rows else {
        // DataFusion moves those of the others that read only keys.
        let below = push_down_filter(filtered(rows.clone(), moved)?, config)?;
        return below.map_data(|rows| filtered(rows, kept)).map(Some);
    };
    let inside = |term: Expr| match term.try_as_col() {
        Some(column) => Ok(Transformed::yes(column_at(&subquery.input, subquery.schema.index_of_column(column)?))),
        None => Ok(Transformed::no(term)),
    };
    let moved = moved.into_iter().map(|it| it.transform_up(inside).data()).collect::<Result<Vec<_>>>()?;
    let (has_changed, mut subquery) = (!moved.is_empty(), subquery.clone());
    subquery.input = filtered((*subquery.input).clone(), moved)?.into();
    Ok(Some(Transformed::new_transformed(filtered(LogicalPlan::SubqueryAlias(subquery), kept)?, has_changed)))
}

/// Whether a value of a `SELECT` list is taken apart, as one with `IN (SELECT ...)` is to make a join.
fn is_taken_apart(value: &Expr) -> bool {
    has_subquery(value) || value.contains_outer()
}

/// Whether the plan has an expression that may fail, in a place from which it may be moved.
pub fn may_be_needed(plan: &LogicalPlan) -> Result<bool> {
    let search = |node: &LogicalPlan| {
        let places = match node {
            LogicalPlan::Filter(it) => vec![&it.predicate],
            LogicalPlan::Join(it) => it.filter.iter().collect(),
            LogicalPlan::Projection(it) => it.expr.iter().filter(|value| is_taken_apart(value)).collect(),
            _ => Vec::new(),
        };
        for place in places {
            let reads = |rows| reads_what_may_fail(place, rows).unwrap_or(true);
            if may_fail_in_some_row(place, &merge_schema(&node.inputs()))? || node.inputs().into_iter().any(reads) {
                return Ok(TreeNodeRecursion::Stop);
            }
        }
        Ok(TreeNodeRecursion::Continue)
    };
    Ok(plan.apply_with_subqueries(search)? == TreeNodeRecursion::Stop)
}

/// Makes the operands of each expression that may fail null in the rows that the conditions before it have decided.
/// With `per_outer_row`, that is for [`crate::plan::Attempt::PerOuterRow`], in which any guard can reach a subquery.
pub fn copy_into_operands(plan: LogicalPlan, per_outer_row: bool) -> Result<LogicalPlan> {
    let plan = copy_in(plan, false, per_outer_row.then(AliasGenerator::new).as_ref())?.data;
    bounds::check_plan(&plan)?;
    Ok(plan)
}

/// [`copy_into_operands`], for a plan whose subqueries have become joins for each outer row. Each of its levels refers to the one below
/// several times, but only what can become a scan is still written out.
pub fn copy_into_joined(plan: LogicalPlan) -> Result<LogicalPlan> {
    let plan = copy_in(plan, false, None)?.data;
    plan.apply_with_subqueries(|node| match node.exists(|it| Ok(matches!(it, LogicalPlan::Join(_))))? {
        true => Ok(TreeNodeRecursion::Continue),
        false => bounds::check_plan(node).map(|()| TreeNodeRecursion::Jump),
    })?;
    Ok(plan)
}

/// `per_row` is set in a plan per outer row, and names the guards that become columns.
fn copy_in(plan: LogicalPlan, is_grouped: bool, per_row: Option<&AliasGenerator>) -> Result<Transformed<LogicalPlan>> {
    let plan = if per_row.is_some() { with_subqueries_in_filter(plan)? } else { plan };
    let is_input_grouped = match &plan {
        LogicalPlan::Aggregate(it) if it.group_expr.is_empty() => per_row.is_none(),
        LogicalPlan::Window(_) => per_row.is_none(),
        LogicalPlan::Subquery(_) => false,
        _ => is_grouped,
    };
    let node = plan.map_subqueries(|subquery| copy_in(subquery, false, per_row))?.data;
    let mut node = node.map_children(|input| copy_in(input, is_input_grouped, per_row))?.data;
    let left = if let LogicalPlan::Join(join) = &node { Some(join.left.schema().clone()) } else { None };
    let preserved_side = match &node {
        LogicalPlan::Join(Join { join_type: JoinType::Left, .. }) => Some(0),
        LogicalPlan::Join(Join { join_type: JoinType::Right, .. }) => Some(1),
        _ => None,
    };
    let inputs = Inputs {
        schema: merge_schema(&node.inputs()),
        left,
        preserved_side,
        is_grouped,
        per_row,
        named: RefCell::default(),
    };
    let names = NamePreserver::new(&node);
    let mut guards = if let LogicalPlan::Filter(it) = &node { guards_of_inner_joins(&it.input) } else { Vec::new() };
    if let Some(condition) = condition_of(&mut node) {
        *condition = inputs.condition(mem::take(condition), &mut guards)?;
    } else if let LogicalPlan::Projection(projection) = &mut node {
        for value in projection.expr.iter_mut().filter(|value| is_taken_apart(value)) {
            *value = names.save(value).restore(inputs.value(mem::take(value), &mut guards)?);
        }
    }
    with_named_guards(node, inputs.named.take()).map(Transformed::yes)
}

/// Makes a filter of the subqueries in a join's `ON`, since only a single input can get further columns.
fn with_subqueries_in_filter(plan: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Join(mut join) = plan else { return Ok(plan) };
    match join.join_type {
        JoinType::Inner if let Some(condition) = join.filter.take_if(|it| has_subquery(it)) => {
            return Filter::try_new(condition, Arc::new(LogicalPlan::Join(join))).map(LogicalPlan::Filter);
        }
        JoinType::Left => filter_nullable_side(&mut join.filter, &mut join.right)?,
        JoinType::Right => filter_nullable_side(&mut join.filter, &mut join.left)?,
        _ => {}
    }
    Ok(LogicalPlan::Join(join))
}

/// If an outer join's `ON` has several subqueries, moves the parts that read only the `side` that can be null into a filter
/// of it. Those after the last subquery stay if a part that reads the other side guards them.
fn filter_nullable_side(on: &mut Option<Expr>, side: &mut Arc<LogicalPlan>) -> Result<()> {
    let parts = on.clone().map(split_conjunction_owned).unwrap_or_default();
    let mut subqueries = 0;
    for part in &parts {
        part.apply(|term| {
            subqueries += usize::from(needs_join(term));
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    let Some(last) = parts.iter().rposition(has_subquery).filter(|_| subqueries > 1) else { return Ok(()) };
    let (mut moved, mut kept) = (Vec::new(), Vec::new());
    for (place, part) in parts.into_iter().enumerate() {
        let is_of_side = !part.is_volatile() && part.column_refs().iter().all(|it| side.schema().has_column(it));
        let list = if is_of_side && (place <= last || kept.is_empty()) { &mut moved } else { &mut kept };
        list.push(part);
    }
    if let Some(condition) = conjunction(moved) {
        *side = Arc::new(LogicalPlan::Filter(Filter::try_new(condition, side.clone())?));
        *on = conjunction(kept);
    }
    Ok(())
}

/// Computes [`Inputs::named`] below the node. Each may read those before it.
fn with_named_guards(node: LogicalPlan, named: Vec<(Expr, String)>) -> Result<LogicalPlan> {
    if named.is_empty() {
        return Ok(node);
    }
    let shown = columns(&node);
    let add = |rows: LogicalPlan, (guard, name): &(Expr, String)| {
        let all = columns(&rows).into_iter().chain([guard.clone().alias(name)]).collect();
        Projection::try_new(all, Arc::new(rows)).map(LogicalPlan::Projection)
    };
    let node = node.map_children(|input| named.iter().try_fold(input, add).map(Transformed::yes))?.data;
    Projection::try_new(shown, Arc::new(node)).map(LogicalPlan::Projection)
}

/// Copies the outer query's guards into those operands in a subquery that read the outer row. Each guard comes as the
/// outer query has it, and with its columns as outer references. With `drops_partners`, an outer row that they have decided
/// also gets no partners, so that nothing is computed from those.
fn copy_into_subquery(subquery: LogicalPlan, guards: &[(&Expr, Expr)], drops_partners: bool) -> Result<LogicalPlan> {
    let copy = |mut node: LogicalPlan| {
        // In a `LATERAL`, the outer row is another.
        if matches!(node, LogicalPlan::Subquery(_)) {
            return Ok(Transformed::new(node, false, TreeNodeRecursion::Jump));
        }
        let (schema, names) = (merge_schema(&node.inputs()), NamePreserver::new(&node));
        // A column of the subquery could be taken for the outer one of the same name.
        let is_hidden = |guard: &Expr| guard.column_refs().iter().any(|column| schema.has_column(column));
        let guards = || guards.iter().filter(|it| !is_hidden(it.0)).map(|it| &it.1);
        if drops_partners
            && let LogicalPlan::Filter(it) = &mut node
            && it.predicate.contains_outer()
        {
            it.predicate = null_if_any(lit(true), guards(), &schema)?.and(mem::take(&mut it.predicate));
        }
        let operand = |operand: Expr| {
            let operand = if operand.contains_outer() { null_if_any(operand, guards(), &schema)? } else { operand };
            Ok(Transformed::yes(operand))
        };
        let term =
            |term: Expr| if may_fail(&term, &schema) { term.map_children(operand) } else { Ok(Transformed::no(term)) };
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            Ok(expr.transform_up(term)?.update_data(|expr| name.restore(expr)))
        })
    };
    subquery.transform_down(copy).data()
}

fn null_if_any<'a>(operand: Expr, guards: impl Iterator<Item = &'a Expr>, schema: &DFSchema) -> Result<Expr> {
    let null = lit(ScalarValue::try_from(operand.get_type(schema)?)?);
    let branches: Vec<_> = guards.map(|guard| (Box::new(guard.clone()), Box::new(null.clone()))).collect();
    let mut terms = 0;
    for (guard, _) in branches.iter().filter(|(guard, _)| has_subquery(guard)) {
        guard.apply(|_| {
            terms += 1;
            bounds::check(terms <= MAX_SUBQUERY_GUARD_TERMS, "has too many guards")
                .map(|()| TreeNodeRecursion::Continue)
        })?;
    }
    Ok(if branches.is_empty() { operand } else { Expr::Case(Case::new(None, branches, Some(operand.into()))) })
}

/// The `ON` of an inner join guards the `WHERE` above it.
fn guards_of_inner_joins(plan: &LogicalPlan) -> Vec<Expr> {
    let LogicalPlan::Join(join @ Join { join_type: JoinType::Inner, .. }) = plan else { return Vec::new() };
    let own = join.filter.iter().filter(|it| !it.is_volatile()).map(|it| it.clone().is_not_true());
    [&join.left, &join.right].into_iter().flat_map(|side| guards_of_inner_joins(side)).chain(own).collect()
}

/// Whether it depends on the row, and is more than the row's time, cut or moved. A condition on such a time must stay as it is,
/// to bound the scan's intervals.
fn varies(operand: &Expr, schema: &DFSchema) -> Result<bool> {
    let is_time = |term: &Expr| matches!(term.get_type(schema), Ok(DataType::Timestamp(..)));
    Ok(operand.contains_outer()
        || operand.column_refs().iter().any(|column| column.name != TIME)
        || operand.exists(|term| Ok(term.any_column_refs() && !is_time(term)))?)
}

fn has_varying_operand(term: &Expr, schema: &DFSchema) -> Result<bool> {
    let find =
        |operand| Ok(if varies(operand, schema)? { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue });
    Ok(term.apply_children(find)? == TreeNodeRecursion::Stop)
}

/// Has an aggregate compute the arguments that may fail only in the rows that its `FILTER` keeps, as a scan does. Returns
/// whether there were any.
pub(super) fn keep_behind_filter(call: &mut Expr, schema: &DFSchema) -> Result<bool> {
    let (filter, values): (_, Vec<_>) = match call {
        Expr::AggregateFunction(it) => {
            let order = it.params.order_by.iter_mut().map(|key| &mut key.expr);
            (&it.params.filter, it.params.args.iter_mut().chain(order).collect())
        }
        Expr::WindowFunction(it) => (&it.params.filter, it.params.args.iter_mut().collect()),
        _ => return Ok(false),
    };
    let (Some(filter), mut has_changed) = (filter, false) else { return Ok(false) };
    for value in values {
        if value.any_column_refs() && value.exists(|term| Ok(may_fail(term, schema)))? {
            *value = Expr::Case(Case::new(None, vec![(filter.clone(), mem::take(value).into())], None));
            has_changed = true;
        }
    }
    Ok(has_changed)
}

type Rewrite<'a> = fn(&Inputs<'a>, Expr, &mut Vec<Expr>) -> Result<Expr>;

/// The columns that a condition reads.
struct Inputs<'a> {
    schema: DFSchema,
    /// Those of the left side, if the condition is a join's.
    left: Option<DFSchemaRef>,
    /// For a left or a right join, the place in [`Self::sides`] of the side whose rows are all kept.
    preserved_side: Option<usize>,
    /// Whether a total or a window is computed above it. In a correlated subquery that takes equalities between the
    /// subquery's rows and the outer row, so no guard may mix the two in a side of one. Another equality can guard the outer side.
    is_grouped: bool,
    /// See [`copy_in`].
    per_row: Option<&'a AliasGenerator>,
    /// The guards with a subquery that a later subquery reads, each with the name of the column that it is to become.
    named: RefCell<Vec<(Expr, String)>>,
}

impl<'a> Inputs<'a> {
    /// Rewrites a condition of which it matters only whether it is true, and not even that in a row for which one of
    /// `guards` is true. Those are computed in order.
    fn condition(&self, condition: Expr, guards: &mut Vec<Expr>) -> Result<Expr> {
        match condition {
            Expr::BinaryExpr(ref it) if it.op.is_logic_operator() => {
                self.chain(it.op, condition, guards, Self::condition, Expr::is_not_true)
            }
            other => self.value(other, guards),
        }
    }

    /// Like [`Self::condition`], for an expression whose exact value matters.
    fn value(&self, value: Expr, guards: &mut Vec<Expr>) -> Result<Expr> {
        spend(size_of::<Expr>() * (1 + guards.len()))?;
        match value {
            Expr::BinaryExpr(ref it) if it.op.is_logic_operator() => {
                self.chain(it.op, value, guards, Self::value, Expr::is_false)
            }
            Expr::Case(mut case)
                if case.expr.is_none() && !case.when_then_expr.iter().any(|(when, _)| when.is_volatile()) =>
            {
                let inherited = guards.len();
                for (when, then) in &mut case.when_then_expr {
                    let holds;
                    (**when, holds) = self.with_guard(mem::take(when), guards, Self::condition)?;
                    guards.push(holds.clone().is_not_true());
                    **then = self.value(mem::take(then), guards)?;
                    guards.pop();
                    guards.push(holds);
                }
                if let Some(otherwise) = &mut case.else_expr {
                    **otherwise = self.value(mem::take(otherwise), guards)?;
                }
                guards.truncate(inherited);
                Ok(Expr::Case(case))
            }
            term if may_fail(&term, &self.schema) && !guards.is_empty() => self.with_null_operands(term, guards),
            other => {
                let other = other.map_children(|child| self.value(child, guards).map(Transformed::yes))?.data;
                self.with_guarded_subquery(other, guards).data()
            }
        }
    }

    /// Rewrites each part of a chain of `AND` or of `OR`. `ends_and` gives the condition on which a part decides an `AND`.
    fn chain(
        &self,
        op: Operator,
        chain: Expr,
        guards: &mut Vec<Expr>,
        rewrite: Rewrite<'a>,
        ends_and: fn(Expr) -> Expr,
    ) -> Result<Expr> {
        let (inherited, mut parts) = (guards.len(), Vec::new());
        for part in split_binary_owned(chain, op) {
            let (part, guard) = match self.guards_in_outer_join(&part, guards) {
                Some(mut usable) => self.with_guard(part, &mut usable, rewrite)?,
                None => self.with_guard(part, guards, rewrite)?,
            };
            if !guard.is_volatile() {
                guards.push(if op == Operator::And { ends_and(guard) } else { guard });
            }
            parts.push(part);
        }
        guards.truncate(inherited);
        Ok(parts.into_iter().reduce(|left, right| binary_expr(left, op, right)).unwrap_or_default())
    }

    /// Gives the rewritten part, and the form in which it guards later ones. That needs no guards of its own, since guards
    /// are computed in order, unless it has a subquery, whose join is computed for all rows.
    fn with_guard(&self, part: Expr, guards: &mut Vec<Expr>, rewrite: Rewrite<'a>) -> Result<(Expr, Expr)> {
        let guarded = rewrite(self, part.clone(), guards)?;
        let guard = if has_subquery(&part) { guarded.clone() } else { rewrite(self, part, &mut Vec::new())? };
        Ok((guarded, guard))
    }

    /// In an outer join's `ON`, a part with a subquery becomes a filter of the side that can be null, and so must not read
    /// the other. It has done its work before the join computes a part that reads the other, itself or through a guard.
    fn guards_in_outer_join(&self, part: &Expr, guards: &[Expr]) -> Option<Vec<Expr>> {
        let preserved = self.preserved_side?;
        let reads_preserved = |expr: &Expr| self.sides(expr)[preserved];
        if has_subquery(part) {
            return Some(guards.iter().filter(|guard| !reads_preserved(guard)).cloned().collect());
        }
        let stays = reads_preserved(part) || guards.iter().any(|guard| self.sides(guard) == [true; 2]);
        stays.then(|| guards.iter().filter(|guard| !has_subquery(guard)).cloned().collect())
    }

    fn with_null_operands(&self, term: Expr, guards: &[Expr]) -> Result<Expr> {
        // A guard that reads only the other side of a join tells nothing of this side's rows, unless another relates the
        // sides. Without it, the operand can still be a key.
        let are_related = guards.iter().any(|guard| self.sides(guard) == [true; 2]);
        let guard = |operand: Expr| {
            let operand = self.value(operand, &mut Vec::new())?;
            let operand = operand.transform_up(|term| self.with_guarded_subquery(term, guards))?.data;
            if !varies(&operand, &self.schema)? {
                return Ok(Transformed::yes(operand));
            }
            let own = self.sides(&operand);
            let matters = |guard: &&Expr| are_related || self.sides(guard) != own.map(|reads| !reads);
            let (reads_outer, reads_inner) = (operand.contains_outer(), operand.any_column_refs());
            let fits = |guard: &&Expr| match (self.is_grouped, reads_outer, reads_inner) {
                (true, false, _) => !guard.contains_outer(),
                (true, true, false) => guard.contains_outer(),
                _ => true,
            };
            null_if_any(operand, guards.iter().filter(matters).filter(fits), &self.schema).map(Transformed::yes)
        };
        term.map_children(guard).data()
    }

    fn with_guarded_subquery(&self, mut term: Expr, guards: &[Expr]) -> Result<Transformed<Expr>> {
        let (Expr::ScalarSubquery(subquery)
        | Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::SetComparison(SetComparison { subquery, .. })) = &mut term
        else {
            return Ok(Transformed::no(term));
        };
        // The others would tie a subquery to the query two levels above it, and it could then not become a join.
        let names = self.per_row.filter(|_| self.left.is_none() && is_correlated(&subquery.subquery));
        let usable = guards.iter().filter(|guard| !guard.contains_outer() && (names.is_some() || !has_subquery(guard)));
        let outer = |guard: &Expr| match names {
            Some(names) if has_subquery(guard) => Ok(self.as_outer_column(guard, names)),
            _ => guard.clone().transform_up(|term| as_outer(term, &self.schema)).data(),
        };
        let guards = usable.map(|guard| Ok((guard, outer(guard)?))).collect::<Result<Vec<_>>>()?;
        if !guards.is_empty() {
            subquery.subquery =
                copy_into_subquery((*subquery.subquery).clone(), &guards, self.per_row.is_some())?.into();
            subquery.outer_ref_columns = subquery.subquery.all_out_ref_exprs();
        }
        Ok(Transformed::yes(term))
    }

    fn as_outer_column(&self, guard: &Expr, names: &AliasGenerator) -> Expr {
        let mut named = self.named.borrow_mut();
        let name = named.iter().find(|(known, _)| known == guard).map(|(_, name)| name.clone()).unwrap_or_else(|| {
            let name = names.next("__guard");
            named.push((guard.clone(), name.clone()));
            name
        });
        Expr::OuterReferenceColumn(Arc::new(Field::new(&name, DataType::Boolean, true)), Column::from_name(name))
    }

    /// Whether it reads the left side of the join, and the right.
    fn sides(&self, expr: &Expr) -> [bool; 2] {
        let (Some(left), columns) = (&self.left, expr.column_refs()) else { return [false; 2] };
        [true, false].map(|is_left| columns.iter().any(|column| left.has_column(column) == is_left))
    }
}

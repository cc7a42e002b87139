//! Turns subqueries into joins: `IN`, `EXISTS`, `ANY`, `ALL`, `LATERAL`, and the scalar ones that are correlated.
//!
//! DataFusion's rules for this find columns by their bare names, and lose the row that a total has over no input. Here
//! a subquery is first [`Detached`] from the outer row, and its columns get names of their own before it is joined.
//! Inner subqueries go first. A reference that skips a level stays an outer one, for the next level to take up.

use super::{
    columns,
    detach::{Context, Detached, Level, Need, is_correlated, is_lateral},
    per_row::{self, PerRow},
};
use crate::{
    error::unsupported,
    optimizer::subqueries::{is_test, is_unique_by},
    pushdown::project_as,
};
use datafusion::{
    common::{
        Column, DFSchema, NullEquality, ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    functions_aggregate::expr_fn::count,
    logical_expr::{
        BinaryExpr, Expr, Filter, Join, JoinConstraint, JoinType, LogicalPlan, Operator, Projection, Subquery,
        binary_expr,
        expr::{InSubquery, SetComparison, SetQuantifier, in_subquery_tuple_values},
        lit,
        utils::{conjunction, split_conjunction_owned},
        when,
    },
    optimizer::{OptimizerConfig, OptimizerRule, simplify_expressions::SimplifyExpressions},
};
use std::{mem, sync::Arc};

pub fn subqueries_as_joins(
    plan: LogicalPlan,
    per_outer_row: bool,
    config: &dyn OptimizerConfig,
) -> Result<LogicalPlan> {
    // Simplifying a subquery can bring out an equality that ties it, as when each side of an `OR` has that.
    let simplify =
        |subquery: LogicalPlan| subquery.transform_up(|node| SimplifyExpressions::new().rewrite(node, config));
    let node = |node: LogicalPlan| {
        let node = if matches!(node, LogicalPlan::Subquery(_)) { simplify(node)?.data } else { node };
        rewrite(with_true_correlations(node)?, Context { names: config.alias_generator(), per_outer_row })
            .map(Transformed::yes)
    };
    let plan = plan.transform_up_with_subqueries(node)?.data;
    if is_correlated(&plan) {
        return Err(unsupported("a subquery cannot read this column of an outer query; write it as a join"));
    }
    Ok(plan)
}

/// A scalar subquery may still list an outer column that was simplified away, or that belongs to a `LATERAL` inside it.
fn with_true_correlations(node: LogicalPlan) -> Result<LogicalPlan> {
    let correct = |mut term: Expr| {
        if let Expr::ScalarSubquery(it) = &mut term {
            it.outer_ref_columns = it.subquery.all_out_ref_exprs();
        }
        Ok(Transformed::no(term))
    };
    node.map_expressions(|expr| expr.transform_up(correct)).data()
}

pub fn needs_join(term: &Expr) -> bool {
    is_test(term) || matches!(term, Expr::ScalarSubquery(it) if !it.outer_ref_columns.is_empty())
}

/// Whether it has a subquery that becomes a join.
pub fn has_subquery(expr: &Expr) -> bool {
    expr.exists(|term| Ok(needs_join(term))).unwrap_or(true)
}

fn rewrite(node: LogicalPlan, context: Context) -> Result<LogicalPlan> {
    let has_any = node.expressions().iter().any(has_subquery);
    match node {
        LogicalPlan::Join(join) if has_any => without_subqueries_in_condition(join, context),
        LogicalPlan::Join(join) if is_lateral(&join.right) => lateral(join, context),
        _ if !has_any => Ok(node),
        LogicalPlan::Filter(filter) => filtered(filter.input, filter.predicate, context),
        LogicalPlan::Projection(Projection { expr, input, schema, .. }) => {
            let mut outer = Outer { rows: input, context };
            let values = expr.into_iter().map(|it| outer.value(it.unalias())).collect::<Result<_>>()?;
            project_as(Arc::unwrap_or_clone(outer.rows), values, &schema)
        }
        _ => Err(unsupported("this subquery must be in the SELECT list, WHERE or HAVING; give it a name there")),
    }
}

fn filtered(input: Arc<LogicalPlan>, condition: Expr, context: Context) -> Result<LogicalPlan> {
    let (kept, mut outer, mut rest) = (columns(&input), Outer { rows: input, context }, Vec::new());
    let mut parts = split_conjunction_owned(condition);
    // The optimizer could not move these below the numbering of the rows.
    if context.per_outer_row {
        outer.filter(parts.extract_if(.., |part| !has_subquery(part)).collect())?;
    }
    for part in parts {
        rest.extend(outer.keep(part)?);
    }
    outer.filter(rest)?;
    Projection::try_new(kept, outer.rows).map(LogicalPlan::Projection)
}

/// Moves the subqueries of `ON` into a filter: above an inner join, or on the side that an outer join makes null.
fn without_subqueries_in_condition(mut join: Join, context: Context) -> Result<LogicalPlan> {
    let parts = join.filter.take().map(split_conjunction_owned).unwrap_or_default();
    let (moved, kept): (Vec<_>, _) = parts.into_iter().partition(has_subquery);
    join.filter = conjunction(kept);
    let refused = || unsupported("a subquery in the ON of an outer join may only read the side that can be null");
    let moved = conjunction(moved).ok_or_else(refused)?;
    let (side, other) = match join.join_type {
        JoinType::Inner => return filtered(Arc::new(rewrite(LogicalPlan::Join(join), context)?), moved, context),
        JoinType::Left if !is_lateral(&join.right) => (&mut join.right, &join.left),
        JoinType::Right => (&mut join.left, &join.right),
        _ => return Err(refused()),
    };
    if !moved.column_refs().into_iter().all(|column| side.schema().has_column(column)) {
        return Err(refused());
    }
    *side = Arc::new(filtered(side.clone(), moved, context)?);
    let is_other = |it: &Expr| matches!(it, Expr::OuterReferenceColumn(_, column) if other.schema().has_column(column));
    if side.all_out_ref_exprs().iter().any(is_other) { Err(refused()) } else { Ok(LogicalPlan::Join(join)) }
}

fn lateral(join: Join, context: Context) -> Result<LogicalPlan> {
    if !matches!(join.join_type, JoinType::Inner | JoinType::Left) {
        return Err(unsupported("LATERAL takes a comma, an inner join or a left join"));
    }
    let mut outer = Outer { rows: join.left.clone(), context };
    let mut subquery = outer.detach(&join.right, Need::All)?;
    let keys = join.on.into_iter().map(|(left, right)| left.eq(right));
    if let Some(condition) = conjunction(keys.chain(join.filter)) {
        let inline = |term: Expr| match term.try_as_col().and_then(|it| join.right.schema().maybe_index_of_column(it)) {
            Some(place) => Ok(Transformed::yes(subquery.columns[place].clone())),
            None => as_outer(term, join.left.schema()),
        };
        let condition = condition.transform_up(inline).data()?;
        subquery = subquery.filter(condition)?;
    }
    let mut values = columns(&join.left);
    if join.join_type == JoinType::Left {
        values.extend(outer.columns_or_nulls(subquery)?);
    } else {
        let join_type = if subquery.total.is_some() { JoinType::Left } else { JoinType::Inner };
        let joined = outer.join(subquery, join_type)?;
        outer.filter(joined.total.unwrap_or_default())?;
        values.extend(joined.columns);
    }
    project_as(Arc::unwrap_or_clone(outer.rows), values, &join.schema)
}

/// Makes a column of `schema` an outer reference, for use inside a subquery.
pub fn as_outer(term: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let Expr::Column(column) = term else { return Ok(Transformed::no(term)) };
    let (table, field) = schema.qualified_field_from_column(&column)?;
    Ok(Transformed::yes(Expr::OuterReferenceColumn(field.clone(), Column::from((table, field)))))
}

/// The outer query's rows, to which one subquery after another is joined.
struct Outer<'a> {
    rows: Arc<LogicalPlan>,
    context: Context<'a>,
}

impl Outer<'_> {
    fn detach(&self, subquery: &LogicalPlan, need: Need) -> Result<Detached> {
        // What reads a query further out is left to that query.
        let is_here =
            |it: &Expr| matches!(it, Expr::OuterReferenceColumn(_, column) if self.rows.schema().has_column(column));
        let per_outer_row = self.context.per_outer_row && subquery.all_out_ref_exprs().iter().all(is_here);
        Detached::of(subquery, need, Context { per_outer_row, ..self.context })
    }

    fn filter(&mut self, conditions: Vec<Expr>) -> Result<()> {
        if let Some(condition) = conjunction(conditions) {
            self.rows = Arc::new(LogicalPlan::Filter(Filter::try_new(condition, self.rows.clone())?));
        }
        Ok(())
    }

    /// Drops the rows for which `condition` is not true by a join, if that is possible. Otherwise returns the condition
    /// that is left to check.
    fn keep(&mut self, condition: Expr) -> Result<Option<Expr>> {
        let (subquery, join_type, compared) = match &condition {
            Expr::Exists(it) => {
                let subquery = self.detach(&it.subquery.subquery, Need::Existence)?;
                (subquery, if it.negated { JoinType::LeftAnti } else { JoinType::LeftSemi }, Vec::new())
            }
            Expr::InSubquery(it) if !has_subquery(&it.expr) => {
                let (values, rows) = self.operands(&it.expr, &it.subquery)?;
                match it.negated {
                    false => (self.matching(&values, Operator::Eq, rows, |it| it)?, JoinType::LeftSemi, Vec::new()),
                    true if self.can_compare_by_keys(&rows) => (rows, JoinType::LeftAnti, values),
                    true => return self.truth(condition).map(Some),
                }
            }
            _ => return self.truth(condition).map(Some),
        };
        if subquery.total.is_some() {
            return self.truth(condition).map(Some);
        }
        self.join_comparing(subquery, join_type, compared).map(|_| None)
    }

    /// Like [`Self::value`], where null may be given as false. That makes `IN` and `ANY` cheaper.
    fn truth(&mut self, condition: Expr) -> Result<Expr> {
        let (value, operator, subquery) = match condition {
            Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) => {
                return Ok(binary_expr(self.truth(*left)?, op, self.truth(*right)?));
            }
            Expr::InSubquery(InSubquery { expr, subquery, negated: false }) => (expr, Operator::Eq, subquery),
            Expr::SetComparison(SetComparison { expr, subquery, op, quantifier: SetQuantifier::Any }) => {
                (expr, op, subquery)
            }
            other => return self.value(other),
        };
        let value = self.value(*value)?;
        let (values, rows) = self.operands(&value, &subquery)?;
        self.exists(self.matching(&values, operator, rows, |it| it)?)
    }

    /// Joins the subqueries of `expr`, and returns it in terms of the columns that this adds.
    fn value(&mut self, expr: Expr) -> Result<Expr> {
        let negate = |value: Expr, is_negated| if is_negated { !value } else { value };
        let replace = |term: Expr| {
            Ok(Transformed::yes(match term {
                Expr::Exists(it) => {
                    negate(self.exists(self.detach(&it.subquery.subquery, Need::Existence)?)?, it.negated)
                }
                Expr::InSubquery(it) => negate(self.is_in(&it.expr, &it.subquery)?, it.negated),
                Expr::SetComparison(it) => {
                    let (values, rows) = self.operands(&it.expr, &it.subquery)?;
                    self.quantified(&values, it.op, it.quantifier, rows)?
                }
                Expr::ScalarSubquery(it) if needs_join(&term) => self.scalar(&it.subquery)?,
                other => return Ok(Transformed::no(other)),
            }))
        };
        expr.transform_up(replace).data()
    }

    /// The two sides of an `IN`, an `ANY` or an `ALL`: a value for each of the subquery's columns, and the subquery.
    fn operands(&self, value: &Expr, subquery: &Subquery) -> Result<(Vec<Expr>, Detached)> {
        let values =
            in_subquery_tuple_values(value, &subquery.subquery)?.map_or_else(|| vec![value.clone()], Vec::from);
        Ok((values, self.detach(&subquery.subquery, Need::Set)?))
    }

    /// Keeps the subquery's rows whose comparison with the outer row's `values` passes `test`.
    fn matching(&self, values: &[Expr], op: Operator, rows: Detached, test: fn(Expr) -> Expr) -> Result<Detached> {
        let compare = |(value, column): (&Expr, &Expr)| {
            let value = value.clone().transform_up(|term| as_outer(term, self.rows.schema())).data()?;
            Ok(binary_expr(value, op, column.clone()))
        };
        let comparisons = values.iter().zip(&rows.columns).map(compare).collect::<Result<Vec<_>>>()?;
        rows.filter(test(conjunction(comparisons).unwrap_or(lit(true))))
    }

    fn scalar(&mut self, subquery: &LogicalPlan) -> Result<Expr> {
        let subquery = self.detach(subquery, Need::All)?;
        // A plan for each outer row follows another, which has found that there is only one row.
        let has_one_row = subquery.has_one_row() || self.context.per_outer_row;
        if !(has_one_row || subquery.total.is_none() && is_unique_by(&subquery.rows, &subquery.keys())) {
            return Err(unsupported(
                "a correlated subquery that is a value must have one row; select an aggregate, such as ANY_VALUE",
            ));
        }
        Ok(self.columns_or_nulls(subquery)?.swap_remove(0))
    }

    fn exists(&mut self, subquery: Detached) -> Result<Expr> {
        if subquery.total.is_none() {
            self.join(subquery, JoinType::LeftMark)?;
            return Ok(self.last_column());
        }
        let (width, has_one_row) = (self.rows.schema().fields().len(), subquery.has_one_row());
        let having = self.join(subquery, JoinType::Left)?.total.and_then(conjunction).map_or(lit(true), Expr::is_true);
        if has_one_row {
            return Ok(having);
        }
        // Each outer row has become a row for each of its results, with its number after its own columns.
        let (number, mut has_any) = (columns(&self.rows).swap_remove(width), count(lit(1_i64)).gt(lit(0_i64)));
        self.rows = per_row::grouped(self.rows.clone(), vec![number], &having, [&mut has_any], self.context.names)?;
        Ok(has_any)
    }

    fn is_in(&mut self, value: &Expr, subquery: &Subquery) -> Result<Expr> {
        let (values, rows) = self.operands(value, subquery)?;
        if !self.can_compare_by_keys(&rows) {
            return self.quantified(&values, Operator::Eq, SetQuantifier::Any, rows);
        }
        self.join_comparing(rows, JoinType::LeftMark, values)?;
        Ok(self.last_column())
    }

    /// One true comparison decides `ANY`, and one false one `ALL`. Failing that, one that is null makes the result null.
    fn quantified(&mut self, values: &[Expr], op: Operator, quantifier: SetQuantifier, rows: Detached) -> Result<Expr> {
        let is_any = quantifier == SetQuantifier::Any;
        let deciding = self.matching(values, op, rows.clone(), if is_any { Expr::is_true } else { Expr::is_false })?;
        let unknown = self.matching(values, op, rows, Expr::is_null)?;
        when(self.exists(deciding)?, lit(is_any))
            .when(self.exists(unknown)?, lit(ScalarValue::Boolean(None)))
            .otherwise(lit(!is_any))
    }

    /// Joins the subquery, and returns its columns, which are null for an outer row for which it has no row.
    fn columns_or_nulls(&mut self, subquery: Detached) -> Result<Vec<Expr>> {
        let (width, has_several) = (self.rows.schema().fields().len(), !subquery.has_one_row());
        let Detached { rows, columns, total, .. } = self.join(subquery, JoinType::Left)?;
        if has_several && let Some(condition) = total.clone().and_then(conjunction) {
            let number = super::columns(&self.rows).swap_remove(width);
            self.rows = per_row::meeting_or_one(self.rows.clone(), number, condition, self.context.names)?;
        }
        // The join has made these null already.
        let is_null =
            |column: &Expr| total.is_none() && column.try_as_col().is_some_and(|it| rows.schema().has_column(it));
        let has_row = total.clone().map_or(Some(self.last_column().is_not_null()), conjunction);
        let guard = |column: Expr| match &has_row {
            Some(has_row) if !is_null(&column) => when(has_row.clone(), column).end(),
            _ => Ok(column),
        };
        columns.into_iter().map(guard).collect()
    }

    /// Joins a lower level of a subquery, and returns the columns that have its values. Each outer row keeps at least one row.
    fn join_level(&mut self, level: Detached) -> Result<Vec<Expr>> {
        let with_number = self.rows.schema().fields().len() + 1;
        let values = self.columns_or_nulls(level)?.into_iter().map(|it| it.alias(self.context.names.next("__value")));
        let all = columns(&self.rows).into_iter().take(with_number).chain(values).collect();
        self.rows = Arc::new(LogicalPlan::Projection(Projection::try_new(all, self.rows.clone())?));
        Ok(columns(&self.rows).split_off(with_number))
    }

    /// Whether `IN` can be a join whose keys are the subquery's columns. Those must be computed from its rows alone. Such a join
    /// cannot be a level of a subquery that is computed for each outer row.
    fn can_compare_by_keys(&self, subquery: &Detached) -> bool {
        subquery.total.is_none()
            && !subquery.columns.iter().any(Expr::contains_outer)
            && !(self.context.per_outer_row && is_correlated(&self.rows))
    }

    fn last_column(&self) -> Expr {
        columns(&self.rows).pop().expect("a join has just added a column")
    }

    fn join(&mut self, subquery: Detached, join_type: JoinType) -> Result<Detached> {
        self.join_comparing(subquery, join_type, Vec::new())
    }

    /// Joins the subquery's rows by its ties, and returns it with expressions over the joined rows. If values are
    /// `compared`, the join tests whether they are `IN` the subquery, by the rules for nulls that `IN` has.
    fn join_comparing(&mut self, subquery: Detached, join_type: JoinType, compared: Vec<Expr>) -> Result<Detached> {
        let mut subquery = subquery.renamed(self.context.names)?;
        let own = self.rows.schema().clone();
        subquery.bind(|column| own.has_column(column).then(|| Expr::Column(column.clone())))?;
        if subquery.per_row.is_some() && subquery.below.is_empty() {
            self.rows = per_row::numbered(self.rows.clone(), self.context.names)?;
        }
        for Level { subquery: lower, names } in mem::take(&mut subquery.below) {
            let values = self.join_level(lower)?;
            subquery.bind(|column| Some(values[names.iter().position(|it| it == column)?].clone()))?;
        }
        // The rows' numbers come after their own columns.
        let per_row = subquery.per_row.take().map(|it| (it, columns(&self.rows).swap_remove(own.fields().len())));
        let join_type = if matches!(per_row, Some((PerRow::Test(_), _))) { JoinType::LeftMark } else { join_type };
        let mut on = Vec::new();
        for (value, column) in compared.into_iter().zip(&subquery.columns) {
            // Only a join's first keys have these rules. They are columns, so that no later rule takes them apart.
            let with_value =
                columns(&self.rows).into_iter().chain([value.alias(self.context.names.next("__compared"))]);
            self.rows =
                Arc::new(LogicalPlan::Projection(Projection::try_new(with_value.collect(), self.rows.clone())?));
            on.push((self.last_column(), column.clone()));
        }
        let (right, values) = (Arc::new(subquery.rows.clone()), on.len());
        let filter = conjunction(subquery.ties.clone()).or_else(|| on.is_empty().then(|| lit(true)));
        let (constraint, nulls) = (JoinConstraint::On, NullEquality::NullEqualsNothing);
        let join = Join::try_new(self.rows.clone(), right, on, filter, join_type, constraint, nulls, values > 0)?;
        self.rows = Arc::new(LogicalPlan::Join(join.with_null_aware_value_keys(values)));
        if let Some((computed, number)) = per_row {
            let (rows, is_partner, names) = (self.rows.clone(), self.last_column().is_not_null(), self.context.names);
            let conditions = subquery.total.get_or_insert_default();
            self.rows = match computed {
                PerRow::Groups(mut keys) => {
                    keys.push(number);
                    per_row::grouped(rows, keys, &is_partner, subquery.columns.iter_mut().chain(conditions), names)?
                }
                PerRow::LeftJoin => rows,
                PerRow::Test(name) => {
                    subquery.bind(|column| (*column == name).then(|| self.last_column()))?;
                    rows
                }
                PerRow::Windows => {
                    conditions.insert(0, is_partner);
                    per_row::windowed(rows, &number, subquery.columns.iter_mut().chain(conditions), names)?
                }
            };
        }
        Ok(subquery)
    }
}

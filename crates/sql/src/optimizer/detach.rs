//! Separates a correlated subquery into rows that are the same for every outer row, and the conditions that tie those
//! to one outer row. A form for which that is not known to be right is refused.

use super::{columns, guards::may_fail, per_row::PerRow};
use crate::{
    error::unsupported,
    functions::APPROX_DISTINCT,
    pushdown::{place_in, substitute},
    typing::nested::equality::text_of_row,
};
use datafusion::{
    arrow::datatypes::{DataType, Field},
    common::{
        Column, DFSchema, NullEquality,
        alias::AliasGenerator,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::{DataFusionError, Result},
    functions_aggregate::expr_fn::count,
    logical_expr::{
        Aggregate, BinaryExpr, EmptyRelation, Expr, ExprSchemable, FetchType, Filter, Join, JoinType, Limit,
        LogicalPlan, LogicalPlanBuilder, Operator, Projection, SkipType, Window, binary_expr, lit,
        utils::{conjunction, merge_schema, split_conjunction_owned},
        when,
    },
};
use std::{mem, sync::Arc};

/// What the outer query can tell about a subquery's rows.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Need {
    /// Only whether there are any.
    Existence,
    /// Which rows there are, but not how often.
    Set,
    All,
}

/// A subquery, in parts. In its expressions, a column is one of `rows`, and an outer reference is the outer row's.
#[derive(Clone)]
pub struct Detached {
    /// Has no outer references.
    pub rows: LogicalPlan,
    /// The conditions that select one outer row's partners among `rows`.
    pub ties: Vec<Expr>,
    /// The subquery's columns, computed from a partner.
    pub columns: Vec<Expr>,
    /// Set for a grand total, with the conditions of its `HAVING`. An outer row then has at most one partner. If it has
    /// none, these conditions and the columns are computed from a row of nulls, which stands for the total of nothing.
    pub total: Option<Vec<Expr>>,
    /// Set if the aggregates or windows are [computed for each outer row](super::per_row). They then still stand in `columns`
    /// and `total`, and `rows` are their input. There can then be [several results](Self::has_one_row) for an outer row.
    pub per_row: Option<PerRow>,
    /// The levels from which what is computed for each outer row starts. Only a join can have two.
    pub below: Vec<Level>,
}

/// The lower part of a subquery. It is joined to the outer rows first, and the part above then reads it as it reads those.
#[derive(Clone)]
pub struct Level {
    pub subquery: Detached,
    /// The outer references that stand for its columns.
    pub names: Vec<Column>,
}

/// How subqueries are detached.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub names: &'a AliasGenerator,
    /// Whether to compute aggregates and windows for each outer row where that is possible.
    pub per_outer_row: bool,
}

/// The error for a correlated subquery that has `what`.
fn refusal(what: &str) -> DataFusionError {
    unsupported(format!("a correlated subquery cannot have {what}; write it as a join"))
}

pub fn is_correlated(plan: &LogicalPlan) -> bool {
    plan.exists(|node| Ok(node.contains_outer_reference())).unwrap_or(true)
}

/// Whether the plan is marked as that of a `LATERAL` subquery.
pub fn is_lateral(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::SubqueryAlias(it) => is_lateral(&it.input),
        other => matches!(other, LogicalPlan::Subquery(_)),
    }
}

impl Detached {
    /// The subqueries inside `plan` must be joins by now, unless they are scalar and uncorrelated.
    pub fn of(plan: &LogicalPlan, need: Need, context: Context) -> Result<Self> {
        let names = context.names;
        if !is_correlated(plan) && !is_lateral(plan) {
            return Ok(Self {
                rows: plan.clone(),
                ties: Vec::new(),
                columns: columns(plan),
                total: None,
                per_row: None,
                below: Vec::new(),
            });
        }
        let of = |input, need| Self::of(input, need, context);
        let whole = |input: &Arc<LogicalPlan>| match Self::of(input, Need::All, context)? {
            lower if lower.per_row.is_some() => Ok(lower.next_level(input.schema(), names)),
            rows => rows.without_total(),
        };
        // What may fail must be computed only from the rows that the conditions below it keep.
        let needs_partners = context.per_outer_row && has_term_that_may_fail(plan)?;
        let guarded = |input: &Arc<LogicalPlan>, need| {
            Self::of(input, need, context)
                .map(|it| if needs_partners { it.of_partners_only(input.schema(), names) } else { it })
        };
        match plan {
            LogicalPlan::Subquery(it) => of(&it.subquery, need),
            LogicalPlan::SubqueryAlias(it) => of(&it.input, need),
            LogicalPlan::Sort(it) if it.fetch.is_none() => of(&it.input, need),
            LogicalPlan::Projection(it) => {
                let input = guarded(&it.input, need)?;
                Ok(Self { columns: input.inline_all(&it.expr, it.input.schema())?, ..input })
            }
            LogicalPlan::Filter(it) => {
                let input = guarded(&it.input, if need == Need::All { need } else { Need::Set })?;
                let condition = input.inline(&it.predicate, it.input.schema())?;
                input.filter(condition)
            }
            LogicalPlan::Limit(it) if matches!(it.get_fetch_type()?, FetchType::Literal(Some(0))) => {
                of(&it.input, if need == Need::All { need } else { Need::Set })?.filter(lit(false))
            }
            LogicalPlan::Limit(it) => {
                let input = of(&it.input, need)?;
                // A plan for each outer row follows another, which has found that there is only one row.
                let has_one_row = input.has_one_row() || context.per_outer_row;
                let has_no_effect = keeps_first_row(it)? && (need == Need::Existence || has_one_row);
                if has_no_effect { Ok(input) } else { Err(refusal("LIMIT or OFFSET")) }
            }
            // Grouping without aggregates only removes duplicates.
            LogicalPlan::Aggregate(it)
                if need < Need::All
                    && has_plain_keys(it)
                    && let Some(texts) = it.aggr_expr.iter().map(text_of_row).collect::<Option<Vec<_>>>() =>
            {
                let (input, values) =
                    (guarded(&it.input, need)?, Vec::from_iter(it.group_expr.iter().chain(texts).cloned()));
                Ok(Self { columns: input.inline_all(&values, it.input.schema())?, ..input })
            }
            LogicalPlan::Aggregate(it) if context.per_outer_row && (it.group_expr.is_empty() || has_plain_keys(it)) => {
                whole(&it.input)?.aggregate_per_row(it)
            }
            LogicalPlan::Aggregate(it) => whole(&it.input)?.aggregate(it, names),
            LogicalPlan::Window(it) if context.per_outer_row => whole(&it.input)?.window_per_row(it),
            LogicalPlan::Window(it) => whole(&it.input)?.window(it, names),
            LogicalPlan::Join(it) => {
                Self::join(it, [guarded(&it.left, Need::All)?, guarded(&it.right, Need::All)?], context)
            }
            _ => Err(refusal("a set operation, VALUES or UNNEST that depends on the outer row")),
        }
    }

    /// Keeps the subquery's rows that meet `condition`, which is written like [`Self::columns`].
    pub fn filter(mut self, condition: Expr) -> Result<Self> {
        if let Some(having) = &mut self.total {
            having.push(condition);
            return Ok(self);
        }
        let (ties, own): (Vec<_>, _) = split_conjunction_owned(condition).into_iter().partition(Expr::contains_outer);
        self.ties.extend(ties);
        if let Some(own) = conjunction(own) {
            self.rows = LogicalPlan::Filter(Filter::try_new(own, Arc::new(self.rows))?);
        }
        Ok(self)
    }

    /// Gives the columns of `rows` a table's name that nothing else in the query has. After them
    /// comes one more column, which is true, and so tells a partner from the nulls of an outer join.
    pub fn renamed(self, names: &AliasGenerator) -> Result<Self> {
        let (table, schema) = (names.next("__subquery"), self.rows.schema().clone());
        let name = |place: usize| format!("{table}_{place}");
        let named = columns(&self.rows).into_iter().chain([lit(true)]).enumerate();
        let named = Projection::try_new(named.map(|(place, it)| it.alias(name(place))).collect(), Arc::new(self.rows))?;
        let rows = LogicalPlanBuilder::from(LogicalPlan::Projection(named)).alias(table.as_str())?.build()?;
        let new = columns(&rows);
        let rename = |list: Vec<Expr>| {
            let rename = |expr| substitute(expr, |column| Ok(new[schema.index_of_column(column)?].clone()));
            list.into_iter().map(rename).collect::<Result<Vec<_>>>()
        };
        let total = self.total.map(rename).transpose()?;
        let per_row = match self.per_row {
            Some(PerRow::Groups(keys)) => Some(PerRow::Groups(rename(keys)?)),
            other => other,
        };
        Ok(Self { rows, ties: rename(self.ties)?, columns: rename(self.columns)?, total, per_row, below: self.below })
    }

    /// Replaces the outer references for which `value` gives one, except in the levels below.
    pub fn bind(&mut self, value: impl Fn(&Column) -> Option<Expr>) -> Result<()> {
        let bind = |term| match &term {
            Expr::OuterReferenceColumn(_, column) if let Some(value) = value(column) => Ok(Transformed::yes(value)),
            _ => Ok(Transformed::no(term)),
        };
        let keys = if let Some(PerRow::Groups(keys)) = &mut self.per_row { Some(keys) } else { None };
        let optional = self.total.iter_mut().chain(keys).flatten();
        for expr in self.ties.iter_mut().chain(&mut self.columns).chain(optional) {
            *expr = mem::take(expr).transform_up(bind).data()?;
        }
        Ok(())
    }

    /// Whether it is a total, or has at most one group for an outer row because the ties fix its keys.
    pub fn has_one_row(&self) -> bool {
        match &self.per_row {
            None => self.total.is_some(),
            Some(PerRow::Groups(keys)) if !self.below.is_empty() => keys.is_empty(),
            Some(PerRow::Groups(keys)) => {
                let fixed = self.keys();
                keys.iter().all(|key| fixed.contains(key) || !key.any_column_refs() && !key.is_volatile())
            }
            Some(PerRow::Windows | PerRow::LeftJoin | PerRow::Test(_)) => false,
        }
    }

    /// The values of `rows` that are the same in all partners of one outer row.
    pub fn keys(&self) -> Vec<Expr> {
        (0..self.ties.len()).filter_map(|place| Some(self.equality(place)?.0.clone())).collect()
    }

    /// Matches a tie that equates a value of `rows` and one of the outer row, and returns them in that order. The second may
    /// have earlier ties as its guards, since those hold in all partners.
    fn equality(&self, place: usize) -> Option<(&Expr, Operator, &Expr)> {
        let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Eq | Operator::IsNotDistinctFrom), right }) =
            &self.ties[place]
        else {
            return None;
        };
        let is_outer = |value| self.replace_ties(value, &vec![lit(true); place]).is_ok_and(|it| !it.any_column_refs());
        [(left, right), (right, left)]
            .into_iter()
            .find(|(inner, outer)| inner.any_column_refs() && !inner.contains_outer() && is_outer(outer))
            .map(|(inner, outer)| (&**inner, *op, &**outer))
    }

    /// Replaces the first ties, wherever `value` has them, with those at the same places in `new`.
    fn replace_ties(&self, value: &Expr, new: &[Expr]) -> Result<Expr> {
        let replace = |term: Expr| match self.ties.iter().zip(new).find(|(tie, _)| **tie == term) {
            Some((_, new)) => Ok(Transformed::new(new.clone(), true, TreeNodeRecursion::Jump)),
            None => Ok(Transformed::no(term)),
        };
        value.clone().transform_down(replace).data()
    }

    /// Rewrites an expression over the subquery's columns, which `schema` names, like [`Self::columns`].
    fn inline(&self, expr: &Expr, schema: &DFSchema) -> Result<Expr> {
        substitute(expr.clone(), |column| Ok(self.columns[schema.index_of_column(column)?].clone()))
    }

    fn inline_all(&self, list: &[Expr], schema: &DFSchema) -> Result<Vec<Expr>> {
        list.iter().map(|expr| self.inline(expr, schema)).collect()
    }

    /// Like [`Self::inline_all`], for what is computed once for all outer rows.
    fn inline_uncorrelated(&self, list: &[Expr], schema: &DFSchema) -> Result<Vec<Expr>> {
        let list = self.inline_all(list, schema)?;
        if list.iter().any(Expr::contains_outer) {
            return Err(refusal(
                "an outer column in an aggregate, a GROUP BY, a window, an outer join or a further subquery",
            ));
        }
        Ok(list)
    }

    /// The same rows as a subquery with nothing left to compute: each row of this one has a single partner, without any columns.
    fn next_level(mut self, schema: &DFSchema, names: &AliasGenerator) -> Self {
        self.columns.push(lit(true));
        self.compute_per_row();
        let kinds = schema.fields().iter().map(|it| it.data_type()).chain([&DataType::Boolean]);
        let (names, mut columns): (Vec<_>, Vec<_>) = kinds.map(|kind| new_outer_column(kind, names)).unzip();
        let rows =
            LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: true, schema: DFSchema::empty().into() });
        let (ties, below) = (Vec::from_iter(columns.pop()), vec![Level { subquery: self, names }]);
        Self { rows, ties, columns, total: None, per_row: None, below }
    }

    /// Has all further conditions and columns computed after the join with the outer rows.
    fn compute_per_row(&mut self) {
        self.total.get_or_insert_default();
        self.per_row.get_or_insert(PerRow::Windows);
    }

    /// The same rows, in a form in which nothing further is computed from those that its ties and conditions exclude.
    fn of_partners_only(mut self, schema: &DFSchema, names: &AliasGenerator) -> Self {
        if self.total.as_ref().is_some_and(|conditions| !conditions.is_empty()) {
            self = self.next_level(schema, names);
        }
        if !self.ties.is_empty() {
            self.compute_per_row();
        }
        self
    }

    fn without_total(self) -> Result<Self> {
        if self.total.is_some() { Err(refusal("a join, an aggregate or a window above its total")) } else { Ok(self) }
    }

    /// Groups by the keys of the ties as well, so that a group's rows are all partners of an outer row, or none is.
    fn aggregate(self, aggregate: &Aggregate, names: &AliasGenerator) -> Result<Self> {
        if !aggregate.group_expr.is_empty() && !has_plain_keys(aggregate) {
            return Err(refusal("grouping sets"));
        }
        let (schema, name) = (aggregate.input.schema(), names.next("__group"));
        let own_keys = self.inline_uncorrelated(&aggregate.group_expr, schema)?;
        let calls = self.inline_uncorrelated(&aggregate.aggr_expr, schema)?;
        let (key_name, call_name) = (|place| format!("{name}_key{place}"), |place| format!("{name}_value{place}"));
        let mut keys = Vec::new();
        let mut key = |expr: &Expr| Expr::Column(Column::from_name(key_name(place_in(&mut keys, expr.clone()))));

        let mut columns: Vec<_> = own_keys.iter().map(&mut key).collect();
        let mut ties = Vec::new();
        for (place, tie) in self.ties.iter().enumerate() {
            ties.push(match self.equality(place) {
                Some((inner, operator, outer)) => binary_expr(key(inner), operator, self.replace_ties(outer, &ties)?),
                None if tie.column_refs().into_iter().all(|it| own_keys.contains(&Expr::Column(it.clone()))) => {
                    let replace = |term: Expr| match term {
                        Expr::Column(_) => Ok(Transformed::yes(key(&term))),
                        _ => Ok(Transformed::no(term)),
                    };
                    tie.clone().transform_up(replace).data()?
                }
                None => return Err(refusal("an aggregate or DISTINCT unless only equalities tie it to the outer row")),
            });
        }
        let is_total = own_keys.is_empty();
        for (place, call) in calls.iter().enumerate() {
            let value = Expr::Column(Column::from_name(call_name(place)));
            columns.push(match of_nothing(call, self.rows.schema())? {
                Some(nothing) if is_total => when(value.clone().is_null(), nothing).otherwise(value)?,
                _ => value,
            });
        }
        let keys = keys.into_iter().enumerate().map(|(place, it)| it.alias(key_name(place))).collect();
        let calls = calls.into_iter().enumerate().map(|(place, it)| it.alias(call_name(place))).collect();
        let rows = LogicalPlan::Aggregate(Aggregate::try_new(Arc::new(self.rows), keys, calls)?);
        Ok(Self { rows, ties, columns, total: is_total.then(Vec::new), per_row: None, below: Vec::new() })
    }

    fn aggregate_per_row(self, aggregate: &Aggregate) -> Result<Self> {
        let inline = |list| self.inline_all(list, aggregate.input.schema());
        let (keys, calls) = (inline(&aggregate.group_expr)?, inline(&aggregate.aggr_expr)?);
        // An outer row without partners has a total, but no group.
        let having = Vec::from_iter((!keys.is_empty()).then(|| count(lit(1_i64)).gt(lit(0_i64))));
        Ok(Self {
            columns: [keys.clone(), calls].concat(),
            total: Some(having),
            per_row: Some(PerRow::Groups(keys)),
            ..self
        })
    }

    fn window_per_row(mut self, window: &Window) -> Result<Self> {
        self.columns.extend(self.inline_all(&window.window_expr, window.input.schema())?);
        Ok(Self { total: Some(Vec::new()), per_row: Some(PerRow::Windows), ..self })
    }

    /// Partitions by the keys of the ties as well.
    fn window(mut self, window: &Window, names: &AliasGenerator) -> Result<Self> {
        if self.ties.iter().enumerate().any(|(place, tie)| tie.any_column_refs() && self.equality(place).is_none()) {
            return Err(refusal("a window unless only equalities tie it to the outer row"));
        }
        let mut calls = self.inline_uncorrelated(&window.window_expr, window.input.schema())?;
        for call in &mut calls {
            let Expr::WindowFunction(function) = call else { return Err(refusal("this window")) };
            function.params.partition_by.extend(self.keys());
            let name = names.next("__window");
            *call = mem::take(call).alias(&name);
            self.columns.push(Expr::Column(Column::from_name(name)));
        }
        Ok(Self { rows: LogicalPlan::Window(Window::try_new(calls, Arc::new(self.rows))?), ..self })
    }

    /// The ties of a side can wait until after the join, unless the join may replace that side's rows with nulls or
    /// only tests for them.
    fn join(join: &Join, [left, right]: [Self; 2], context: Context) -> Result<Self> {
        use JoinType::{Inner, Left, LeftAnti, LeftMark, LeftSemi};
        let is_inner = join.join_type == Inner && join.null_equality == NullEquality::NullEqualsNothing;
        let keeps_left = matches!(join.join_type, Left | LeftSemi | LeftAnti | LeftMark);
        if !(is_inner || keeps_left && !is_correlated(&join.right)) {
            return Err(refusal("an outer join, INTERSECT or EXCEPT that depends on the outer row"));
        }
        if context.per_outer_row && (!is_inner || left.per_row.is_some() || right.per_row.is_some()) {
            return Self::join_per_row(join, left, right, context);
        }
        let side = |it: Self| it.without_total()?.renamed(context.names);
        let (left, right) = (side(left)?, side(right)?);
        let inputs = join.left.schema().join(join.right.schema())?;
        let rows = LogicalPlanBuilder::from(left.rows.clone()).cross_join(right.rows.clone())?.build()?;
        let (ties, all) = ([left.ties, right.ties].concat(), [left.columns.clone(), right.columns].concat());
        let pairs = Self { rows, ties, columns: all, total: None, per_row: None, below: Vec::new() };
        if is_inner {
            let keys = join.on.iter().map(|(left, right)| left.clone().eq(right.clone()));
            let condition = conjunction(keys.chain(join.filter.clone())).unwrap_or(lit(true));
            let condition = pairs.inline(&condition, &inputs)?;
            return pairs.filter(condition);
        }
        let inline = |expr| pairs.inline_uncorrelated(std::slice::from_ref(expr), &inputs).map(|mut it| it.remove(0));
        let on = join.on.iter().map(|(left, right)| Ok((inline(left)?, inline(right)?))).collect::<Result<_>>()?;
        let filter = join.filter.as_ref().map(inline).transpose()?;
        let (left_rows, right_rows) = (Arc::new(left.rows), Arc::new(right.rows));
        let rows = LogicalPlan::Join(Join { left: left_rows, right: right_rows, on, filter, ..join.clone() });
        let rows = rows.recompute_schema()?;
        let columns = match join.join_type {
            // The right side is uncorrelated, so its columns are plain ones, which are null in a row without a match.
            Left => pairs.columns,
            LeftMark => left.columns.into_iter().chain(columns(&rows).pop()).collect(),
            _ => left.columns,
        };
        Ok(Self { rows, ties: pairs.ties, columns, total: None, per_row: None, below: Vec::new() })
    }

    /// Makes one side of a join the level below, whose rows have their partners in the other.
    fn join_per_row(join: &Join, left: Self, right: Self, context: Context) -> Result<Self> {
        let (names, is_swapped) = (context.names, left.per_row.is_none() && right.per_row.is_some());
        let (lower, mut other) = match is_swapped {
            true => (right.next_level(join.right.schema(), names), left),
            false => (left.next_level(join.left.schema(), names), right),
        };
        let has_row = lower.ties.clone();
        if other.per_row.is_some() {
            // It is computed anew for each row of the left side.
            other = other.next_level(join.right.schema(), names);
        }
        let mut columns = [lower.columns.clone(), other.columns];
        columns.rotate_left(usize::from(is_swapped));
        let below = lower.below.into_iter().chain(other.below).collect();
        let ties = [lower.ties, other.ties].concat();
        let mut pairs = Self { rows: other.rows, ties, columns: columns.concat(), total: None, per_row: None, below };
        let op =
            if join.null_equality == NullEquality::NullEqualsNull { Operator::IsNotDistinctFrom } else { Operator::Eq };
        let keys = join.on.iter().map(|(left, right)| binary_expr(left.clone(), op, right.clone()));
        if let Some(condition) = conjunction(keys.chain(join.filter.clone())) {
            let condition = pairs.inline(&condition, &join.left.schema().join(join.right.schema())?)?;
            pairs = pairs.filter(condition)?;
        }
        let (name, has_partner) = new_outer_column(&DataType::Boolean, names);
        let (per_row, columns, condition) = match join.join_type {
            _ if join.null_aware => return Err(refusal("this NOT IN")),
            JoinType::Inner => (PerRow::Windows, pairs.columns, None),
            JoinType::Left => (PerRow::LeftJoin, pairs.columns, None),
            JoinType::LeftSemi => (PerRow::Test(name), lower.columns, Some(has_partner)),
            JoinType::LeftAnti => (PerRow::Test(name), lower.columns, Some(!has_partner)),
            _ => (PerRow::Test(name), [lower.columns, vec![has_partner]].concat(), None),
        };
        Ok(Self {
            columns,
            total: Some(has_row.into_iter().chain(condition).collect()),
            per_row: Some(per_row),
            ..pairs
        })
    }
}

fn has_term_that_may_fail(node: &LogicalPlan) -> Result<bool> {
    let schema = merge_schema(&node.inputs());
    node.expressions().iter().try_fold(false, |found, it| Ok(found || it.exists(|term| Ok(may_fail(term, &schema)))?))
}

/// A name that nothing else has, and an outer reference to it.
fn new_outer_column(kind: &DataType, names: &AliasGenerator) -> (Column, Expr) {
    let column = Column::from_name(names.next("__level"));
    (column.clone(), Expr::OuterReferenceColumn(Arc::new(Field::new(&column.name, kind.clone(), true)), column))
}

/// Whether the aggregate has keys, with one column for each, and no grouping sets.
fn has_plain_keys(aggregate: &Aggregate) -> bool {
    let Aggregate { group_expr, aggr_expr, schema, .. } = aggregate;
    !matches!(group_expr[..], [] | [Expr::GroupingSet(_)])
        && group_expr.len() + aggr_expr.len() == schema.fields().len()
}

fn keeps_first_row(limit: &Limit) -> Result<bool> {
    let bounds = (limit.get_skip_type()?, limit.get_fetch_type()?);
    Ok(matches!(bounds, (SkipType::Literal(0), FetchType::Literal(None | Some(1..)))))
}

/// What an aggregate gives for no rows, unless that is null.
fn of_nothing(call: &Expr, input: &DFSchema) -> Result<Option<Expr>> {
    let Expr::AggregateFunction(aggregate) = call else { return Err(refusal("this aggregate")) };
    if aggregate.func.name() == APPROX_DISTINCT {
        return Ok(Some(lit(0_i64)));
    }
    let value = aggregate.func.default_value(&call.get_type(input)?)?;
    Ok((!value.is_null()).then(|| lit(value)))
}

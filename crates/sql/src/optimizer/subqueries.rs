//! Keeps `IN`, `EXISTS`, `ANY`, `ALL`, `INTERSECT` and `EXCEPT` linear in their inputs.
//!
//! Each becomes a join that asks whether a row has a partner in the subquery, and DataFusion then visits every
//! partner. We group the subquery by the join's keys first, so that a row has one partner at most. Null is a group like
//! any other, so `NOT IN` still sees it. Most often the grouping is then pushed down into the subquery's scan.

use crate::pushdown::place_in;
use crate::typing::nested::equality::telling_groups_apart;
use datafusion::{
    common::{
        Column, DFSchema, NullEquality, TableReference,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    functions_aggregate::expr_fn::{max, min},
    logical_expr::{
        Aggregate, BinaryExpr, Expr, FetchType, Join, JoinType, LogicalPlan, LogicalPlanBuilder, Operator, Projection,
        binary_expr,
        expr_rewriter::NamePreserver,
        utils::{conjunction, split_conjunction_owned},
    },
};
use std::{mem, sync::Arc};

/// Groups the subquery of each semi, anti and mark join by the join's keys. The plan must be optimized already, so that
/// its subqueries have become joins.
pub fn group(plan: LogicalPlan) -> Result<LogicalPlan> {
    let node = |node| match node {
        LogicalPlan::Join(join) if tests_existence(&join) && !has_unique_keys(&join) => {
            Ok(Transformed::yes(LogicalPlan::Join(group_subquery(join)?)))
        }
        other => Ok(Transformed::no(other)),
    };
    plan.transform_up_with_subqueries(node).data()
}

/// Whether `term` asks about a subquery's rows, with `IN`, `EXISTS`, `ANY` or `ALL`.
pub fn is_test(term: &Expr) -> bool {
    matches!(term, Expr::InSubquery(_) | Expr::Exists(_) | Expr::SetComparison(_))
}

/// Computes the tests of subqueries that a `GROUP BY` holds, as in `COUNT(*) FILTER (WHERE x IN (SELECT ...))`, in a
/// projection below it. They become joins there.
pub fn move_below_aggregates(plan: LogicalPlan) -> Result<LogicalPlan> {
    let node = |node: LogicalPlan| {
        let has_test = |expr: &Expr| expr.exists(|term| Ok(is_test(term))).unwrap_or(false);
        if !matches!(&node, LogicalPlan::Aggregate(it) if it.group_expr.iter().chain(&it.aggr_expr).any(has_test)) {
            return Ok(Transformed::no(node));
        }
        let (names, mut tests) = (NamePreserver::new(&node), Vec::new());
        let mut refer = |term: Expr| {
            if !is_test(&term) {
                return Ok(Transformed::no(term));
            }
            Ok(Transformed::yes(Expr::Column(Column::from_name(test_name(place_in(&mut tests, term))))))
        };
        let mut rewrite = |expr: Expr| {
            let name = names.save(&expr);
            Ok(expr.transform_down(&mut refer)?.update_data(|expr| name.restore(expr)))
        };
        let node = node.map_expressions(|expr| match expr {
            Expr::GroupingSet(_) => expr.map_children(&mut rewrite),
            _ => rewrite(expr),
        })?;
        node.data.map_children(|input| {
            let tests = tests.drain(..).enumerate().map(|(place, predicate)| predicate.alias(test_name(place)));
            let columns = input.schema().columns().into_iter().map(Expr::Column).chain(tests).collect();
            Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(columns, Arc::new(input))?)))
        })
    };
    plan.transform_up_with_subqueries(node).data()
}

/// Whether the join only asks if a matching row exists. It then neither returns its right input's columns nor counts
/// that input's rows.
fn tests_existence(join: &Join) -> bool {
    matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark)
}

/// Whether the subquery is grouped by the keys already. Grouping it again would hold groups that can now stream past.
fn has_unique_keys(join: &Join) -> bool {
    let keys: Vec<_> = join.on.iter().map(|(_, key)| key.clone()).collect();
    !keys.is_empty() && is_unique_by(&join.right, &keys)
}

/// Whether no two rows of `plan` can agree in all of `keys`, since it is grouped by those or has only one row.
pub fn is_unique_by(plan: &LogicalPlan, keys: &[Expr]) -> bool {
    let places =
        || keys.iter().filter_map(|key| plan.schema().maybe_index_of_column(telling_groups_apart(key).try_as_col()?));
    let passed_on = |input, values: &[Expr]| {
        is_unique_by(
            input,
            &places().filter_map(|place| Some(values.get(place)?.clone().unalias())).collect::<Vec<_>>(),
        )
    };
    let columns = |input: &LogicalPlan| input.schema().columns().into_iter().map(Expr::Column).collect::<Vec<_>>();
    match plan {
        LogicalPlan::Aggregate(it) if !matches!(it.group_expr[..], [Expr::GroupingSet(_)]) => {
            (0..it.schema.fields().len() - it.aggr_expr.len()).all(|key| places().any(|place| place == key))
        }
        LogicalPlan::Limit(it) if matches!(it.get_fetch_type(), Ok(FetchType::Literal(Some(0 | 1)))) => true,
        LogicalPlan::EmptyRelation(_) => true,
        LogicalPlan::Projection(it) => passed_on(&it.input, &it.expr),
        LogicalPlan::Filter(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Window(_) => plan.inputs().into_iter().all(|input| passed_on(input, &columns(input))),
        _ => false,
    }
}

fn group_subquery(mut join: Join) -> Result<Join> {
    let subquery = join.right.schema().clone();
    // The column that a mark join adds goes by the subquery's name, so that must stay.
    let name = subquery.iter().find_map(|(name, _)| name.cloned()).unwrap_or(TableReference::bare("subquery"));
    let mut groups = Groups { name, keys: Vec::new(), aggregates: Vec::new() };

    let (mut conditions, mut across) = (Vec::new(), Vec::new());
    for condition in join.filter.take().map(split_conjunction_owned).unwrap_or_default() {
        match Comparison::of(&condition, &subquery) {
            Some(Comparison { outer, predicate: Predicate::Holds(Operator::Eq), inner })
                if join.null_equality == NullEquality::NullEqualsNothing =>
            {
                join.on.push((outer, inner));
            }
            _ if reads(&condition, &subquery) => across.push(condition),
            _ => conditions.push(condition),
        }
    }
    for (_, key) in &mut join.on {
        *key = groups.key(mem::take(key));
    }
    // Two conditions must hold for the same row, which a group's extremes cannot tell.
    let by_extremes = match &across[..] {
        [only] => Comparison::of(only, &subquery).and_then(|comparison| comparison.for_some_row(&mut groups)),
        _ => None,
    };
    match by_extremes {
        Some(condition) => conditions.push(condition),
        None => {
            for condition in across {
                conditions.push(groups.by_columns_of(condition, &subquery)?);
            }
        }
    }
    join.filter = conjunction(conditions);
    join.right = Arc::new(groups.of(join.right)?);
    Ok(join)
}

fn reads(expr: &Expr, schema: &DFSchema) -> bool {
    expr.column_refs().into_iter().any(|column| schema.has_column(column))
}

/// A predicate on `outer OPERATOR inner`, where `inner` reads only the subquery and `outer` does not read it.
struct Comparison {
    outer: Expr,
    predicate: Predicate,
    inner: Expr,
}

enum Predicate {
    Holds(Operator),
    /// The comparison is null. `ANY` and `ALL` ask this, to tell false from unknown.
    IsUnknown,
}

impl Comparison {
    fn of(condition: &Expr, subquery: &DFSchema) -> Option<Self> {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        let (comparison, wanted) = match condition {
            Expr::IsTrue(comparison) => (&**comparison, Some(true)),
            Expr::IsFalse(comparison) => (&**comparison, Some(false)),
            Expr::IsNull(comparison) => (&**comparison, None),
            comparison => (comparison, Some(true)),
        };
        let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq), right }) = comparison
        else {
            return None;
        };
        let (outer, op, inner) = if reads(left, subquery) { (right, op.swap()?, left) } else { (left, *op, right) };
        let is_outer = outer.any_column_refs() && !reads(outer, subquery);
        let is_inner = inner.any_column_refs() && inner.column_refs().into_iter().all(|it| subquery.has_column(it));
        let predicate = match wanted {
            Some(true) => Predicate::Holds(op),
            Some(false) => Predicate::Holds(op.negate()?),
            None => Predicate::IsUnknown,
        };
        (is_outer && is_inner).then(|| Self { outer: (**outer).clone(), predicate, inner: (**inner).clone() })
    }

    /// A condition on a group that is true if the predicate holds for some row of the group.
    fn for_some_row(self, groups: &mut Groups) -> Option<Expr> {
        let Self { outer, predicate, inner } = self;
        Some(match predicate {
            Predicate::Holds(op @ (Operator::Lt | Operator::LtEq)) => {
                binary_expr(outer, op, groups.aggregate(max(inner)))
            }
            Predicate::Holds(op @ (Operator::Gt | Operator::GtEq)) => {
                binary_expr(outer, op, groups.aggregate(min(inner)))
            }
            Predicate::Holds(Operator::NotEq) => {
                let (least, greatest) = (groups.aggregate(min(inner.clone())), groups.aggregate(max(inner)));
                outer.clone().not_eq(least).or(outer.not_eq(greatest))
            }
            Predicate::Holds(_) => return None,
            Predicate::IsUnknown => {
                // Without keys there is a group even of no rows. Its aggregate is null.
                let has_null = groups.aggregate(max(inner.is_null()));
                has_null.clone().or(outer.is_null().and(has_null.is_not_null()))
            }
        })
    }
}

/// The group-by that is put above a subquery.
struct Groups {
    name: TableReference,
    keys: Vec<Expr>,
    aggregates: Vec<Expr>,
}

impl Groups {
    fn key(&mut self, key: Expr) -> Expr {
        let place = place_in(&mut self.keys, key);
        Expr::Column(Column::new(Some(self.name.clone()), key_name(place)))
    }

    fn aggregate(&mut self, call: Expr) -> Expr {
        let place = place_in(&mut self.aggregates, call);
        Expr::Column(Column::new(Some(self.name.clone()), aggregate_name(place)))
    }

    /// Makes keys of the subquery's columns in `condition`, and refers to those.
    fn by_columns_of(&mut self, condition: Expr, subquery: &DFSchema) -> Result<Expr> {
        let replace = |expr: Expr| match &expr {
            Expr::Column(column) if subquery.has_column(column) => Ok(Transformed::yes(self.key(expr))),
            _ => Ok(Transformed::no(expr)),
        };
        condition.transform_up(replace).data()
    }

    fn of(self, subquery: Arc<LogicalPlan>) -> Result<LogicalPlan> {
        let rows = LogicalPlanBuilder::from(subquery);
        if self.keys.is_empty() && self.aggregates.is_empty() {
            return rows.limit(0, Some(1))?.build();
        }
        let keys = self.keys.into_iter().enumerate().map(|(place, key)| key.alias(key_name(place)));
        let calls = self.aggregates.into_iter().enumerate().map(|(place, call)| call.alias(aggregate_name(place)));
        let groups = Aggregate::try_new(Arc::new(rows.build()?), keys.collect(), calls.collect())?;
        LogicalPlanBuilder::from(LogicalPlan::Aggregate(groups)).alias(self.name)?.build()
    }
}

fn test_name(place: usize) -> String {
    format!("__test{place}")
}

fn key_name(place: usize) -> String {
    format!("__key{place}")
}

fn aggregate_name(place: usize) -> String {
    format!("__aggregate{place}")
}

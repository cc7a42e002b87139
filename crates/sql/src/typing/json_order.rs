//! Orders what `JSON_VALUE` gives as [`json_scalars`](super::json_scalars) compares two of them: numbers by their values, and then
//! the other strings. See journal/json-scalars.md.

use super::{
    Type, labelled, literals::spells_number, map_keeping_names, pass, pass::Scope, spelled, strings::call,
    subtypes::Subtype, under_label,
};
use crate::{
    error::invalid,
    functions::{
        self,
        json::{
            SCALAR_COMPARISON, SCALAR_OF_SORT_KEY, SCALAR_SORT_KEY, SCALAR_SORTED_COMPARISON, SCALAR_UNLESS_NUMBER,
        },
    },
    parse::bounds,
    pushdown::project_as,
};
use datafusion::{
    common::tree_node::{Transformed, TransformedResult, TreeNode},
    error::Result,
    logical_expr::{
        Between, BinaryExpr, Expr, LogicalPlan,
        Operator::{self, Gt, GtEq, Lt, LtEq},
        Subquery, binary_expr,
        expr::{SetComparison, Sort},
        lit,
    },
};
use std::mem;

/// The labels of a value that a view orders. One that was made before 0.5 orders it as text.
pub const AS_TEXT: &str = "ordered as text";
pub const BY_VALUE: &str = "ordered by value";
/// The label of a sort key that an aggregate picks in place of the value.
pub const KEYED: &str = "picked by its key";

/// The aggregates that pick one of the values of their first argument by its order.
const PICKING_BY_ORDER: [&str; 4] = ["min", "max", "mode", "percentile_disc"];

/// What an aggregate or a window function orders.
struct Ordered<'a> {
    keys: Vec<&'a mut Expr>,
    picked: Option<&'a mut Expr>,
    /// With `DISTINCT`, the argument that is also the key.
    distinct: Option<&'a mut Expr>,
}

impl<'a> Ordered<'a> {
    fn of(term: &'a mut Expr) -> Option<Self> {
        let (name, arguments, order, is_distinct) = match term {
            Expr::AggregateFunction(it) => {
                (it.func.name(), &mut it.params.args, &mut it.params.order_by, it.params.distinct)
            }
            Expr::WindowFunction(it) => (it.fun.name(), &mut it.params.args, &mut it.params.order_by, false),
            _ => return None,
        };
        let (picked, distinct) = match arguments.first_mut() {
            first if PICKING_BY_ORDER.contains(&name) => (first, None),
            first => (None, first.filter(|_| is_distinct && !order.is_empty())),
        };
        Some(Self { keys: order.iter_mut().map(|it| &mut it.expr).collect(), picked, distinct })
    }
}

/// The operands of `<` and its like.
fn compared(term: &mut Expr) -> Vec<&mut Expr> {
    match term {
        Expr::BinaryExpr(BinaryExpr { left, op: Lt | LtEq | Gt | GtEq, right }) => vec![left, right],
        Expr::Between(Between { expr, low, high, .. }) => vec![expr, low, high],
        _ => Vec::new(),
    }
}

/// Labels the JSON scalars that a view orders, but for those of the views below it.
pub fn label_view(plan: LogicalPlan, label: &str) -> Result<LogicalPlan> {
    if !pass::reads_text(&plan)? {
        return Ok(plan);
    }
    pass::walk(plan, &mut |mut node, scope| {
        let add = |value: &mut Expr| {
            if scope.subtype(value) == Subtype::JsonScalar
                && [AS_TEXT, BY_VALUE].iter().all(|it| under_label(value, it).is_none())
            {
                *value = labelled(mem::take(value), label);
            }
        };
        if let LogicalPlan::Sort(sort) = &mut node {
            sort.expr.iter_mut().for_each(|it| add(&mut it.expr));
        }
        let in_term = |mut term: Expr| {
            if let Some(Ordered { keys, picked, distinct }) = Ordered::of(&mut term) {
                keys.into_iter().chain(picked).chain(distinct).for_each(add);
            }
            compared(&mut term).into_iter().for_each(add);
            if let Expr::SetComparison(SetComparison { expr, subquery, .. }) = &mut term
                && scope.may_compare_numbers(expr, &Expr::ScalarSubquery(subquery.clone()), false)
                && under_label(expr, BY_VALUE).is_none()
            {
                **expr = labelled(mem::take(expr), label);
            }
            Ok(Transformed::yes(term))
        };
        map_keeping_names(node, &mut |expr| expr.transform_up(in_term)).data()
    })
}

impl Scope<'_> {
    fn is_ordered_by_value(self, value: &Expr) -> bool {
        self.subtype(value) == Subtype::JsonScalar && under_label(value, AS_TEXT).is_none()
    }

    /// Whether one is a JSON scalar, and the other a plain string that may spell a number. If the query `is_sorted` by a JSON scalar,
    /// any string counts that may come before a number as text.
    fn may_compare_numbers(self, left: &Expr, right: &Expr, is_sorted: bool) -> bool {
        let may_precede_numbers = |text: &str| text.chars().next().is_none_or(|first| first <= '9');
        let is_plain = |text: &Expr| {
            Type::of_expr(text, self.schema) == Type::Text
                && self.subtype(text) != Subtype::JsonScalar
                && spelled(text).is_none_or(|it| spells_number(text) || is_sorted && may_precede_numbers(it))
        };
        self.is_ordered_by_value(left) && is_plain(right) || is_plain(left) && self.is_ordered_by_value(right)
    }

    /// Whether a query is being described, and the subquery gives a parameter. That is a number if its value spells one.
    fn selects_parameter(self, subquery: &Subquery) -> Result<bool> {
        let mut has_any = false;
        bounds::for_each_term(&subquery.subquery, |term| has_any |= matches!(term, Expr::Placeholder(_)))?;
        Ok(has_any && self.selected_by(subquery).subtype == Subtype::Fallback)
    }

    fn compare_with_string(self, left: Expr, op: Operator, right: Expr, is_sorted: bool) -> Expr {
        let function = if is_sorted { SCALAR_SORTED_COMPARISON } else { SCALAR_COMPARISON };
        match self.may_compare_numbers(&left, &right, is_sorted) {
            true => binary_expr(functions::call(function, None, vec![left, right]), op, lit(0_i64)),
            false => binary_expr(left, op, right),
        }
    }

    fn order_by_value(self, mut term: Expr, is_sorted: bool) -> Result<Expr> {
        if let Some(Ordered { keys, picked, distinct }) = Ordered::of(&mut term) {
            let function = if distinct.is_some() { SCALAR_UNLESS_NUMBER } else { SCALAR_SORT_KEY };
            for key in keys.into_iter().chain(distinct).filter(|it| self.is_ordered_by_value(it)) {
                *key = call(function, mem::take(key));
            }
            if let Some(value) = picked.filter(|it| self.is_ordered_by_value(it)) {
                *value = labelled(call(SCALAR_SORT_KEY, mem::take(value)), KEYED);
            }
        }
        Ok(match term {
            Expr::BinaryExpr(BinaryExpr { left, op: op @ (Lt | LtEq | Gt | GtEq), right }) => {
                self.compare_with_string(*left, op, *right, is_sorted)
            }
            Expr::Between(Between { expr, negated, low, high })
                if self.may_compare_numbers(&expr, &low, is_sorted)
                    || self.may_compare_numbers(&expr, &high, is_sorted) =>
            {
                let inside = self.compare_with_string(*expr.clone(), GtEq, *low, is_sorted);
                let inside = inside.and(self.compare_with_string(*expr, LtEq, *high, is_sorted));
                if negated { !inside } else { inside }
            }
            Expr::SetComparison(SetComparison { ref expr, op: Lt | LtEq | Gt | GtEq, ref subquery, .. })
                if under_label(expr, AS_TEXT).is_none()
                    && self.may_compare_numbers(expr, &Expr::ScalarSubquery(subquery.clone()), false)
                    && !self.selects_parameter(subquery)? =>
            {
                return Err(invalid("ANY and ALL order a JSON_VALUE against strings only with RETURNING VARCHAR"));
            }
            other => other,
        })
    }
}

/// Whether an `ORDER BY` of the query or of a window has a JSON scalar. No stored condition is in such a plan, so none can fail.
fn sorts_by_value(plan: &LogicalPlan) -> Result<bool> {
    let mut is_sorted = false;
    pass::walk(plan.clone(), &mut |node, scope| {
        let has_scalar = |keys: &[Sort]| keys.iter().any(|it| scope.is_ordered_by_value(&it.expr));
        is_sorted |= matches!(&node, LogicalPlan::Sort(sort) if has_scalar(&sort.expr));
        for term in if let LogicalPlan::Window(it) = &node { &it.window_expr[..] } else { &[] } {
            is_sorted |=
                term.exists(|it| Ok(matches!(it, Expr::WindowFunction(it) if has_scalar(&it.params.order_by))))?;
        }
        Ok(node)
    })?;
    Ok(is_sorted)
}

/// Rewrites a plan whose types are resolved, and in which JSON scalars are compared with each other by their keys already.
pub fn apply(plan: LogicalPlan) -> Result<LogicalPlan> {
    let is_sorted = sorts_by_value(&plan)?;
    let keyed = pass::walk(plan, &mut |mut node, scope| {
        if let LogicalPlan::Sort(sort) = &mut node {
            for key in sort.expr.iter_mut().filter(|it| scope.is_ordered_by_value(&it.expr)) {
                key.expr = call(SCALAR_SORT_KEY, mem::take(&mut key.expr));
            }
        }
        let order = |term| scope.order_by_value(term, is_sorted).map(Transformed::yes);
        map_keeping_names(node, &mut |expr| expr.transform_up(order)).data()
    })?;
    keyed.transform_up_with_subqueries(values_of_keys).data()
}

/// Takes the values from the keys that a node has picked.
fn values_of_keys(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let calls = match &node {
        LogicalPlan::Aggregate(it) => &it.aggr_expr,
        LogicalPlan::Window(it) => &it.window_expr,
        _ => return Ok(Transformed::no(node)),
    };
    let is_keyed = |call: &Expr| {
        let mut call = call.clone().unalias();
        Ordered::of(&mut call).and_then(|it| it.picked).is_some_and(|it| under_label(it, KEYED).is_some())
    };
    if !calls.iter().any(is_keyed) {
        return Ok(Transformed::no(node));
    }
    let wanted = node.schema().clone();
    let mut columns: Vec<_> = wanted.columns().into_iter().map(Expr::Column).collect();
    for (column, _) in columns.iter_mut().rev().zip(calls.iter().rev()).filter(|(_, call)| is_keyed(call)) {
        *column = call(SCALAR_OF_SORT_KEY, mem::take(column));
    }
    project_as(node, columns, &wanted).map(Transformed::yes)
}

//! The types of parameters that PostgreSQL would infer otherwise than DataFusion does.
//!
//! A driver converts its value to the type that it is told, without a word. Told of an instant where a date is meant, it would send
//! the midnight of its own zone. A sum of longs is a long, so beside one a driver would cut 0.5 to 0.

use super::{
    Type, is_spelled_out,
    pass::{self, Scope},
    subtypes,
};
use baton_pg_catalog::Type as PostgresType;
use datafusion::{
    common::tree_node::{TreeNode, TreeNodeRecursion},
    error::Result,
    logical_expr::{
        BinaryExpr, Expr, LogicalPlan,
        Operator::{Minus, Modulo, Plus},
        expr::{InSubquery, SetComparison},
    },
};
use std::collections::{BTreeMap, BTreeSet};

/// For each placeholder that meets another value, by its id: `DATE`, `TIMESTAMP` or `NUMERIC` if that is PostgreSQL's type
/// for the first such value, the type of a sum that it is added to or stands in for, and otherwise `None`.
pub fn finer_types(plan: &LogicalPlan) -> Result<BTreeMap<String, Option<PostgresType>>> {
    let mut found = BTreeMap::new();
    pass::walk(plan.clone(), &mut |node, scope| {
        let mut inference = Inference { scope, found: &mut found };
        let mut visit = |term: &Expr| {
            inference.visit(term);
            Ok(TreeNodeRecursion::Continue)
        };
        node.apply_expressions(|expr| expr.apply(&mut visit))?;
        Ok(node)
    })?;
    Ok(found)
}

/// The ids of the placeholders that may sensibly have a fraction even beside a long: all but a `LIMIT` or an `OFFSET`.
pub fn quantities(plan: &LogicalPlan) -> Result<BTreeSet<String>> {
    let mut ids = BTreeSet::new();
    let mut note = |expr: &Expr| {
        if let Expr::Placeholder(placeholder) = expr {
            ids.insert(placeholder.id.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(|node| match node {
        LogicalPlan::Limit(_) => Ok(TreeNodeRecursion::Continue),
        _ => node.apply_expressions(|expr| expr.apply(&mut note)),
    })?;
    Ok(ids)
}

struct Inference<'a> {
    scope: Scope<'a>,
    found: &'a mut BTreeMap<String, Option<PostgresType>>,
}

impl Inference<'_> {
    fn visit(&mut self, term: &Expr) {
        self.unify(&subtypes::choices(term), true);
        match term {
            Expr::Cast(it) if Type::of(it.field.data_type()) == Type::Date => {
                self.note(&it.expr, Some(PostgresType::DATE))
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                self.unify(&[left, right], matches!(op, Plus | Minus | Modulo));
            }
            Expr::Between(it) => [&it.low, &it.high].into_iter().for_each(|end| self.unify(&[&it.expr, end], false)),
            Expr::InList(it) => it.list.iter().for_each(|item| self.unify(&[&it.expr, item], false)),
            Expr::Case(it) if let Some(operand) = it.expr.as_deref() => {
                it.when_then_expr.iter().for_each(|(when, _)| self.unify(&[operand, when], false));
            }
            Expr::InSubquery(InSubquery { expr, subquery, .. })
            | Expr::SetComparison(SetComparison { expr, subquery, .. }) => {
                self.unify(&[expr, &Expr::ScalarSubquery(subquery.clone())], false);
            }
            _ => {}
        }
    }

    fn note(&mut self, value: &Expr, kind: Option<PostgresType>) {
        if let Expr::Placeholder(placeholder) = value {
            self.found.entry(placeholder.id.clone()).or_insert(kind);
        }
    }

    /// Gives the placeholders among values of one type the finer type of the others. With `keeps_digits`, a sum among them comes out
    /// with all its digits. A `numeric` would turn it into a double, so the placeholders get the sum's own type.
    fn unify(&mut self, values: &[&Expr], keeps_digits: bool) {
        let typed = || values.iter().filter(|it| !is_spelled_out(it));
        if !values.iter().any(|it| matches!(it, Expr::Placeholder(_))) || typed().next().is_none() {
            return;
        }
        let kind = |value: &&Expr| Type::of_expr(value, self.scope.schema);
        let finer = match typed().any(|it| self.scope.is_sum(it)) {
            true if !keeps_digits => Some(PostgresType::NUMERIC),
            true if values.iter().any(|it| kind(it) == Type::Double) => Some(PostgresType::FLOAT8),
            true => Some(PostgresType::INT8),
            false if typed().all(|it| kind(it) == Type::Date) => Some(PostgresType::DATE),
            false => typed().all(|it| self.scope.is_from_date(it)).then_some(PostgresType::TIMESTAMP),
        };
        values.iter().for_each(|value| self.note(value, finer));
    }
}

//! Computes a key that only tests a dimension's columns, such as `CASE WHEN name IN (...) THEN name ELSE 'Others' END`, before the join.
//!
//! The dimension's rows then differ only as far as the key does. So a [look-up](baton_types::scan::Lookup) finds a few classes
//! among them, where it would have found one for each name.

use super::{
    OperatorChain, column,
    joined::{Above, joined_name},
    substitute,
};
use crate::optimizer::guards;
use datafusion::{
    common::{ExprSchema, ScalarValue, tree_node::TreeNode},
    error::Result,
    logical_expr::{Expr, JoinType, LogicalPlan, Projection, lit, when},
};
use std::{collections::HashSet, sync::Arc};

impl OperatorChain {
    /// Rewrites `keys`, which are in terms of the chain's columns, as are the aggregates' `calls`.
    pub(super) fn test_dimensions_first(&mut self, keys: &mut [Expr], calls: &[Expr]) -> Result<()> {
        // A server of 0.4.1 must arrive at the same plan as its broker.
        for step in (0..self.joins.len()).filter(|_| super::has_functions_of_0_5()) {
            let may_be_absent = self.may_be_absent();
            let Above::Join(join) = &self.joins[step] else { continue };
            let (JoinType::Inner | JoinType::Left, LogicalPlan::Projection(side)) = (join.join_type, &*join.right)
            else {
                continue;
            };
            let (side, always_has_partner) = (side.clone(), join.join_type == JoinType::Inner && !may_be_absent);
            let (mut columns, marker) = (side.expr.clone(), joined_name(step, "is there"));
            for (place, key) in keys.iter_mut().enumerate().filter(|(_, key)| only_tests(key, &side)) {
                let name = joined_name(step, format_args!("key {place}"));
                let own = |it: &_| Ok(side.expr[side.schema.index_of_column(it)?].clone().unalias());
                let null = |it: &_| ScalarValue::try_from(side.schema.field_from_column(it)?.data_type()).map(lit);
                columns.push(substitute(key.clone(), own)?.alias(&name));
                *key = match always_has_partner {
                    true => column(name),
                    false => when(column(&marker), column(name)).otherwise(substitute(key.clone(), null)?)?,
                };
            }
            if columns.len() == side.expr.len() {
                continue;
            }
            columns.push(lit(true).alias(marker));
            let of_joins = self.joins.iter().flat_map(|it| match it {
                Above::Filter(condition) => vec![condition],
                Above::Join(it) => it.on.iter().flat_map(|(ours, theirs)| [ours, theirs]).chain(&it.filter).collect(),
            });
            let read = keys.iter().chain(calls).chain(of_joins).flat_map(Expr::column_refs);
            let read: HashSet<_> = read.map(|it| it.name.clone()).collect();
            columns.retain(|it| read.contains(&it.qualified_name().1));
            if let Above::Join(join) = &mut self.joins[step] {
                join.right = Arc::new(LogicalPlan::Projection(Projection::try_new(columns, side.input)?));
            }
        }
        Ok(())
    }
}

/// Whether `key` reads only this side, compares some of it, and cannot fail on a row that has no partner.
fn only_tests(key: &Expr, side: &Projection) -> bool {
    let compares = |term: &Expr| {
        Ok(matches!(term, Expr::InList(_) | Expr::Like(_))
            || matches!(term, Expr::BinaryExpr(it) if it.op.supports_propagation()))
    };
    let is_unfit = |term: &Expr| {
        Ok(matches!(term, Expr::ScalarSubquery(_) | Expr::Placeholder(_)) || guards::may_fail(term, &side.schema))
    };
    key.any_column_refs()
        && key.column_refs().into_iter().all(|it| side.schema.has_column(it))
        && matches!((key.exists(compares), key.exists(is_unfit)), (Ok(true), Ok(false)))
        && !key.is_volatile()
}

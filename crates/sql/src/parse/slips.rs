//! Refuses forms that have a meaning, but are likelier to be a slip. A stored view is not checked again, since it may mean them.

use crate::{
    error::{flow, invalid, unsupported},
    functions,
    parse::walk,
    rewrite,
};
use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{
        BinaryOperator, Expr, GroupByExpr, Join, JoinConstraint, JoinOperator, Select, SelectItem, TableFactor,
        TableWithJoins, Visit, Visitor,
    },
};
use std::ops::ControlFlow;

pub fn check(tree: &impl Visit) -> Result<()> {
    walk::visit(tree, &mut Checker).break_value().map_or(Ok(()), Err)
}

struct Checker;

impl Visitor for Checker {
    type Break = DataFusionError;

    fn pre_visit_select(&mut self, it: &Select) -> ControlFlow<Self::Break> {
        if matches!(it.group_by, GroupByExpr::All(_)) && has_only_constant_keys(&it.projection) {
            let why = "GROUP BY ALL would group only by constants, and so give no row for no input; leave it out";
            return ControlFlow::Break(invalid(why));
        }
        flow(it.from.iter().try_for_each(joins))
    }

    fn pre_visit_table_factor(&mut self, it: &TableFactor) -> ControlFlow<Self::Break> {
        let TableFactor::NestedJoin { table_with_joins, .. } = it else { return ControlFlow::Continue(()) };
        flow(joins(table_with_joins))
    }

    fn pre_visit_expr(&mut self, it: &Expr) -> ControlFlow<Self::Break> {
        if let Expr::BinaryOp { op: BinaryOperator::BitwiseOr, right, .. } = it
            && matches!(**right, Expr::BinaryOp { op: BinaryOperator::BitwiseAnd, .. })
        {
            return ControlFlow::Break(invalid("SQLs differ in whether | or & comes first; write brackets"));
        }
        ControlFlow::Continue(())
    }
}

fn joins(tables: &TableWithJoins) -> Result<()> {
    let lacks_condition = |Join { relation, join_operator, .. }: &Join| {
        matches!(join_operator, JoinOperator::Join(JoinConstraint::None) | JoinOperator::Inner(JoinConstraint::None))
            && matches!(
                relation,
                TableFactor::Table { args: None, .. }
                    | TableFactor::Derived { lateral: false, .. }
                    | TableFactor::NestedJoin { .. }
            )
    };
    let relations = [&tables.relation].into_iter().chain(tables.joins.iter().map(|it| &it.relation));
    for (before, join) in relations.zip(&tables.joins) {
        // The parser takes these kinds of join for an alias of the table before them.
        if let TableFactor::Table { alias: Some(alias), .. } | TableFactor::Derived { alias: Some(alias), .. } = before
            && !alias.explicit
            && ["PASTE", "POSITIONAL"].iter().any(|it| alias.name.value.eq_ignore_ascii_case(it))
            && join.join_operator == JoinOperator::Join(JoinConstraint::None)
        {
            return Err(unsupported(format!("{} JOIN is not supported", alias.name)));
        }
    }
    if tables.joins.iter().any(lacks_condition) {
        return Err(invalid("a JOIN needs ON or USING; to pair each row with every other, write CROSS JOIN"));
    }
    Ok(())
}

/// Whether some of the items have no aggregate, and none of those reads a column.
fn has_only_constant_keys(items: &[SelectItem]) -> bool {
    let has = |item: &SelectItem, is_it: fn(&Expr) -> bool| {
        let check = |term: &Expr| if is_it(term) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
        walk::visit_expressions(item, check).is_break()
    };
    let is_aggregate = |term: &Expr| {
        let Expr::Function(call) = term else { return false };
        functions::aggregate_name(rewrite::function_behind(&call.name.to_string().to_ascii_lowercase())).is_some()
    };
    let is_constant = |item: &SelectItem| {
        matches!(item, SelectItem::UnnamedExpr(_) | SelectItem::ExprWithAlias { .. })
            && !has(item, |term| matches!(term, Expr::Identifier(_) | Expr::CompoundIdentifier(_)))
    };
    let keys: Vec<_> = items.iter().filter(|item| !has(item, is_aggregate)).collect();
    !keys.is_empty() && keys.len() < items.len() && keys.into_iter().all(is_constant)
}

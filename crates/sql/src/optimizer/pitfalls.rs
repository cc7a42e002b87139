//! Queries that DataFusion would silently answer wrongly. This module refuses them, or keeps DataFusion from going
//! wrong.

use crate::{
    error::{flow, unsupported},
    parse::walk,
    typing::{intervals, values},
};
use baton_types::Value;
use datafusion::{
    common::{
        ScalarValue::Utf8,
        tree_node::{TreeNode, TreeNodeContainer, TreeNodeRecursion},
    },
    error::{DataFusionError, Result},
    logical_expr::{
        Expr, ExprSchemable, LogicalPlan,
        WindowFrameBound::{self, Following, Preceding},
        expr::{NullTreatment, WindowFunction},
    },
    sql::sqlparser::ast::{
        JoinConstraint, JoinOperator, Select, SelectItem, TableFactor, TableWithJoins, Visit, Visitor,
    },
};
use std::ops::ControlFlow;

/// Refuses syntax that DataFusion would misread or ignore.
pub fn refuse(tree: &impl Visit) -> Result<()> {
    walk::visit(tree, &mut Refuser).break_value().map_or(Ok(()), Err)
}

struct Refuser;

fn refuse_if(found: bool, message: &str) -> ControlFlow<DataFusionError> {
    flow(if found { Err(unsupported(message)) } else { Ok(()) })
}

impl Visitor for Refuser {
    type Break = DataFusionError;

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Self::Break> {
        let star = select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_)));
        refuse_if(
            select.from.iter().any(|from| merges_columns_wrongly(from, star)),
            "this outer join cannot have USING or NATURAL; write ON, and COALESCE the two sides' columns",
        )
    }
}

/// Whether an outer join with `USING` or `NATURAL` could give a wrong value. DataFusion takes a merged column from the
/// left side when it is named, and from either side in a `*`, although that side may be null.
fn merges_columns_wrongly(from: &TableWithJoins, star: bool) -> bool {
    use JoinOperator::*;
    let merges = |constraint| matches!(constraint, &JoinConstraint::Using(_) | JoinConstraint::Natural);
    let inside = |table: &TableFactor| match table {
        TableFactor::NestedJoin { table_with_joins, .. } => merges_columns_wrongly(table_with_joins, star),
        _ => false,
    };
    inside(&from.relation)
        || from.joins.iter().any(|join| match &join.join_operator {
            _ if inside(&join.relation) => true,
            Left(constraint) | LeftOuter(constraint) => star && merges(constraint),
            Right(constraint) | RightOuter(constraint) | FullOuter(constraint) => merges(constraint),
            _ => false,
        })
}

/// Refuses the offsets of `LAG`, `LEAD` and `NTH_VALUE` to which DataFusion would give a meaning of its own.
pub fn refuse_offset(window: &WindowFunction) -> Result<()> {
    let Some(Expr::Literal(offset, _)) = window.params.args.get(1) else { return Ok(()) };
    let skips_nulls = window.params.null_treatment == Some(NullTreatment::IgnoreNulls);
    let fits = match (window.fun.name(), values::value(offset)) {
        ("lag" | "lead", Some(Value::Long(offset))) => offset != 0 || !skips_nulls,
        ("nth_value", Some(Value::Long(place))) => place > 0,
        (name, _) => !["lag", "lead", "nth_value"].contains(&name),
    };
    if fits {
        Ok(())
    } else {
        Err(unsupported(format!("{} does not take the offset {offset} here", window.fun.name().to_uppercase())))
    }
}

/// Refuses a window frame that measures time in a bare number, for which DataFusion would pick a unit, and a frame with
/// a negative offset, on which DataFusion panics. The plan's types must not be resolved yet.
pub fn refuse_ranges(plan: &LogicalPlan) -> Result<()> {
    let is_bare = |bound: &WindowFrameBound| matches!(bound, Preceding(Utf8(Some(text))) | Following(Utf8(Some(text))) if text.trim().parse::<f64>().is_ok());
    let goes_back =
        |text: &str| text.trim_start().starts_with('-') || intervals::in_words(text).is_ok_and(intervals::may_go_back);
    let is_negative = |bound: &WindowFrameBound| matches!(bound, Preceding(Utf8(Some(text))) | Following(Utf8(Some(text))) if goes_back(text));
    let check = |node: &LogicalPlan| {
        let LogicalPlan::Window(node) = node else { return Ok(TreeNodeRecursion::Continue) };
        let is_time = |key: &Expr| key.get_type(node.input.schema()).is_ok_and(|kind| kind.is_temporal());
        node.window_expr.apply_elements(|expr| {
            expr.apply(|expr| match expr {
                Expr::WindowFunction(it)
                    if is_negative(&it.params.window_frame.start_bound)
                        || is_negative(&it.params.window_frame.end_bound) =>
                {
                    Err(unsupported("a frame's offset cannot be negative; swap PRECEDING and FOLLOWING"))
                }
                Expr::WindowFunction(it)
                    if it.params.order_by.iter().any(|order| is_time(&order.expr))
                        && (is_bare(&it.params.window_frame.start_bound)
                            || is_bare(&it.params.window_frame.end_bound)) =>
                {
                    Err(unsupported("a RANGE of time needs a unit, as in RANGE INTERVAL '5' MINUTE PRECEDING"))
                }
                _ => Ok(TreeNodeRecursion::Continue),
            })
        })
    };
    plan.apply_with_subqueries(check).map(drop)
}

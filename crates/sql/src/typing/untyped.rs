//! A [parameter without a type](crate::Parameter::Untyped) is a number where it is ordered against a `JSON_VALUE`, and a string in
//! its other uses.

use super::{
    literals::read_as_numbers,
    map_keeping_names,
    pass::{self, Scope},
    strings::Converter,
    subtypes::Subtype,
    under_label,
};
use crate::parse::bounds;
use datafusion::{
    common::tree_node::{Transformed, TransformedResult, TreeNode},
    error::Result,
    logical_expr::{
        Between, BinaryExpr, Expr, LogicalPlan,
        Operator::{Gt, GtEq, Lt, LtEq},
        Projection,
        expr::SetComparison,
    },
};
use std::{mem, sync::Arc};

/// The label with which [`crate::functions::NAMED`] marks the text of such a parameter.
pub const UNTYPED: &str = "without a type";

impl Scope<'_> {
    /// Whether such a parameter has any part in it.
    pub fn has_untyped(self, expr: &Expr) -> bool {
        expr.exists(|it| Ok(under_label(it, UNTYPED).is_some() || self.look_up(it).is_some_and(|it| it.has_untyped)))
            .unwrap_or(false)
    }

    /// Whether a number that is ordered against it is compared as a number, and a string as a string.
    pub fn orders_as_json(self, value: &Expr) -> bool {
        self.is_bare_json(value)
            || match value {
                Expr::ScalarFunction(call) if matches!(call.name(), "greatest" | "least") => {
                    call.args.iter().any(|it| self.subtype(it) == Subtype::JsonScalar)
                }
                _ => self.subtype(value) == Subtype::JsonScalar,
            }
    }

    /// Makes numbers of those among `values` that such parameters give, if another is JSON. Returns whether it did.
    fn read_beside_json(self, values: &mut [&mut Expr]) -> bool {
        let mut has_changed = false;
        if values.iter().any(|it| self.orders_as_json(it)) {
            for value in values.iter_mut().filter(|it| self.has_untyped(it)) {
                has_changed |= read_as_numbers(value, self);
            }
        }
        has_changed
    }

    fn order(self, mut term: Expr) -> Result<Expr> {
        match &mut term {
            Expr::BinaryExpr(BinaryExpr { left, op: op @ (Lt | LtEq | Gt | GtEq), right }) => {
                let has_number = self.read_beside_json(&mut [left, right]);
                if has_number {
                    return Ok(Converter { schema: self.schema }.binary(mem::take(left), *op, mem::take(right)));
                }
            }
            // The operands of these two are converted later, by `super::comparisons`.
            Expr::Between(Between { expr, low, high, .. }) => _ = self.read_beside_json(&mut [expr, low, high]),
            Expr::SetComparison(SetComparison { expr, op: Lt | LtEq | Gt | GtEq, subquery, .. }) => {
                let mut selected = Expr::ScalarSubquery(subquery.clone());
                self.read_beside_json(&mut [expr, &mut selected]);
                if let Expr::Cast(mut number) = selected {
                    let rows = subquery.subquery.clone();
                    *number.expr = Expr::Column(rows.schema().qualified_field(0).into());
                    let numbers = Projection::try_new(vec![Expr::Cast(number).alias("(number)")], rows)?;
                    subquery.subquery = Arc::new(LogicalPlan::Projection(numbers));
                }
            }
            _ => {}
        }
        Ok(term)
    }
}

/// Makes numbers of such parameters where they are ordered against JSON. The plan's types must not be resolved yet.
pub fn read_beside_json(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut has_any = false;
    bounds::for_each_term(&plan, |term| has_any |= under_label(term, UNTYPED).is_some())?;
    if !has_any {
        return Ok(plan);
    }
    pass::walk(plan, &mut |node, scope| {
        map_keeping_names(node, &mut |expr| expr.transform_up(|term| scope.order(term).map(Transformed::yes))).data()
    })
}

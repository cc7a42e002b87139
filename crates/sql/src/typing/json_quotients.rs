//! Quotients of a `JSON_VALUE` that a subquery or a view names.
//!
//! A quotient of a bare `JSON_VALUE` is a double. A column is known to be JSON only after its uses have been planned, and beside a long
//! they are planned for a long. So such a quotient becomes a double where its use can take one, and elsewhere a remainder is an error.

use super::{
    Type, map_keeping_names,
    pass::{self, Scope},
    strings::Converter,
    subtypes::{self, PICKING, Subtype},
    whole_numbers::guard_long,
};
use crate::functions::{self, NAMED, WHOLE, conversion::WHOLE_QUOTIENT};
use baton_types::functions::DIGITS_TO_WHOLE_PART;
use datafusion::{
    common::tree_node::{Transformed, TransformedResult, TreeNode},
    error::Result,
    logical_expr::{BinaryExpr, Cast, Distinct, Expr, LogicalPlan, Operator, Projection, TryCast, cast, try_cast},
};
use std::{mem, sync::Arc};

/// The functions that refuse a double. Arithmetic in their arguments is that of longs.
pub const TAKING_LONGS: [&str; 9] =
    [OF_MILLIS, "left", "right", "lpad", "rpad", "repeat", "substr", "split_part", "time_shift"];
const OF_MILLIS: &str = "millis_to_timestamp";

fn keeps_type(name: &str, arguments: usize) -> bool {
    [NAMED, "abs"].contains(&name) || WHOLE.contains(&name) && arguments > 1
}

/// The operands whose type a number has.
fn operands(expr: &Expr) -> Vec<&Expr> {
    match expr {
        Expr::Alias(it) => vec![&it.expr],
        Expr::Negative(it) => vec![it],
        Expr::BinaryExpr(it) if it.op.is_numerical_operators() => vec![&it.left, &it.right],
        Expr::ScalarFunction(call) if keeps_type(call.name(), call.args.len()) => call.args.iter().take(1).collect(),
        _ => subtypes::choices(expr),
    }
}

fn operands_mut(expr: &mut Expr) -> Vec<&mut Expr> {
    if !subtypes::choices(expr).is_empty() {
        return subtypes::choices_mut(expr);
    }
    let count = operands(expr).len();
    match expr {
        Expr::Alias(it) => vec![&mut it.expr],
        Expr::Negative(it) => vec![it],
        Expr::BinaryExpr(it) if count > 0 => vec![&mut it.left, &mut it.right],
        Expr::ScalarFunction(call) => call.args.iter_mut().take(count).collect(),
        _ => Vec::new(),
    }
}

impl Scope<'_> {
    /// Whether it is computed from a JSON column that is read as a long, although the query has no cast.
    pub fn is_json_long(self, expr: &Expr) -> bool {
        let is_column = |it: &Expr| Ok(self.look_up(it).is_some_and(|it| it.subtype == Subtype::JsonScalar));
        let of_rows = |name: &str, arguments: &[Expr]| {
            (name == "sum" || PICKING.contains(&name)) && arguments.first().is_some_and(|it| self.is_json_long(it))
        };
        match expr {
            Expr::TryCast(TryCast { expr: read, .. }) => matches!(&**read, Expr::ScalarFunction(call)
                if call.name() == DIGITS_TO_WHOLE_PART
                    && self.subtype(&call.args[0]) == Subtype::JsonScalar
                    && call.args[0].exists(is_column).unwrap_or(true)),
            Expr::ScalarFunction(call) if call.name() == WHOLE_QUOTIENT => true,
            Expr::AggregateFunction(call) => of_rows(call.func.name(), &call.params.args),
            Expr::WindowFunction(call) => of_rows(call.fun.name(), &call.params.args),
            _ if let Some(facts) = self.look_up(expr) => facts.is_json_long,
            _ => operands(expr).into_iter().any(|it| self.is_json_long(it)),
        }
    }

    fn is_quotient(self, expr: &Expr) -> bool {
        matches!(expr, Expr::BinaryExpr(it) if it.op == Operator::Divide)
            && self.is_json_long(expr)
            && Type::of_expr(expr, self.schema) == Type::Long
    }

    fn count_quotients(self, expr: &Expr) -> usize {
        operands(expr).into_iter().map(|it| self.count_quotients(it)).sum::<usize>()
            + usize::from(self.is_quotient(expr))
    }

    /// Whether it is a long that is computed from such a quotient.
    fn has_quotient(self, expr: &Expr) -> bool {
        self.count_quotients(expr) > 0 && Type::of_expr(expr, self.schema) == Type::Long
    }

    /// Whether the one quotient in it is its last step.
    fn ends_in_quotient(self, expr: &Expr) -> bool {
        match expr {
            Expr::ScalarFunction(call) if call.name() == NAMED => self.ends_in_quotient(&call.args[0]),
            _ => self.is_quotient(expr) && self.count_quotients(expr) == 1,
        }
    }

    /// Makes a double of a long, from the operands of its quotients on.
    fn keep_fractions(self, long: &mut Expr) {
        if self.has_quotient(long) {
            return operands_mut(long).into_iter().for_each(|it| self.keep_fractions(it));
        }
        *long = cast(mem::take(long), Type::Double.arrow());
        guard_long(long, self.schema);
    }

    /// Lets the quotients in a long drop their remainders.
    fn drop_fractions(self, long: &mut Expr) {
        let is_quotient = self.is_quotient(long);
        for operand in operands_mut(long) {
            self.drop_fractions(operand);
            if is_quotient {
                *operand = try_cast(mem::take(operand), Type::Long.arrow());
            }
        }
    }

    /// Settles the quotients that `term` uses, or `term` itself if it is one whose use has not done so. Its type stays.
    fn settle(self, mut term: Expr) -> Expr {
        let is_quotient = self.is_quotient(&term);
        match &mut term {
            Expr::BinaryExpr(BinaryExpr { left, right, .. }) if is_quotient => {
                return functions::call(WHOLE_QUOTIENT, None, vec![mem::take(left), mem::take(right)]);
            }
            Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field })
                if matches!(Type::of(field.data_type()), Type::Long | Type::Double) && self.has_quotient(expr) =>
            {
                let is_exact = field.data_type().is_integer() && self.ends_in_quotient(expr);
                if is_exact { self.drop_fractions(expr) } else { self.keep_fractions(expr) }
            }
            Expr::ScalarFunction(call) => match (call.func.name(), &mut call.args[..]) {
                // This is `TO_TIMESTAMP`, whose seconds may have a fraction.
                (OF_MILLIS, [Expr::Cast(Cast { expr: millis, .. })]) if self.has_quotient(millis) => {
                    self.keep_fractions(millis);
                    **millis = functions::library_call("round", vec![mem::take(&mut **millis)]);
                }
                (name, arguments) if TAKING_LONGS.contains(&name) => {
                    arguments.iter_mut().for_each(|it| self.drop_fractions(it))
                }
                (name, [value]) if WHOLE.contains(&name) && self.has_quotient(value) => {
                    self.keep_fractions(value);
                    return cast(term, Type::Long.arrow());
                }
                _ => {}
            },
            _ => {}
        }
        term
    }
}

/// The projection whose columns are the result's, if nothing computes with them.
fn shown_by(plan: &LogicalPlan) -> Option<&Projection> {
    match plan {
        LogicalPlan::Projection(it) => Some(it),
        LogicalPlan::Limit(it) => shown_by(&it.input),
        LogicalPlan::Distinct(Distinct::All(input)) => shown_by(input),
        LogicalPlan::Sort(it) if it.expr.iter().all(|key| matches!(key.expr, Expr::Column(_))) => shown_by(&it.input),
        _ => None,
    }
}

/// Settles all such quotients in a plan whose types are resolved. A result that `is_shown`, and not stored, may become a double.
pub fn settle(plan: LogicalPlan, is_shown: bool) -> Result<LogicalPlan> {
    let shown = shown_by(&plan).filter(|_| is_shown).map(|it| it.schema.clone());
    pass::walk(plan, &mut |node, scope| {
        let is_shown =
            matches!((&node, &shown), (LogicalPlan::Projection(it), Some(shown)) if Arc::ptr_eq(&it.schema, shown));
        let mut is_retyped = false;
        let mut settle = |mut expr: Expr| {
            let is_double = is_shown && scope.has_quotient(&expr);
            if is_double {
                scope.keep_fractions(&mut expr);
                is_retyped = true;
            }
            expr.transform_down(|term| Ok(Transformed::yes(scope.settle(term))))
        };
        let node = map_keeping_names(node, &mut settle).data()?;
        if is_retyped { node.recompute_schema() } else { Ok(node) }
    })
}

/// Has the quotients of a choice of `JSON_VALUE` read it as a long, in an argument of a function [that takes one](TAKING_LONGS).
pub fn divide_as_longs(argument: &mut Expr, converter: Converter) {
    let divides = matches!(argument, Expr::BinaryExpr(it) if it.op == Operator::Divide);
    for operand in operands_mut(argument) {
        match operand {
            Expr::TryCast(TryCast { expr: text, field })
                if divides
                    && field.data_type().is_floating()
                    && !subtypes::is_json_value(text)
                    && Scope::of_schema(converter.schema).subtype(text) == Subtype::JsonScalar =>
            {
                *operand = converter.convert(mem::take(text), Operator::Divide, [Type::Text, Type::Long]);
            }
            _ => divide_as_longs(operand, converter),
        }
    }
}

//! Keeps nested expressions from growing exponentially.
//!
//! `COALESCE(x, y)` becomes a `CASE` that has `x` twice, and so does a string that is read as a double. Stored summaries have those
//! forms, and scans can use indexes for them. But deep in a nest, each becomes a call that has its operand once.

use super::{Calendar, spelled};
use crate::functions::{
    self, FIRST_KNOWN, canonical,
    conversion::{EXACT_DIGITS, TEXT_TO_DOUBLE, TEXT_TO_EQUAL_DOUBLE, TEXT_TO_LONG},
    kernel,
};
use baton_types::json;
use datafusion::{
    common::tree_node::{TreeNode, TreeNodeRecursion},
    logical_expr::{Case, Expr, expr::ScalarFunction},
};

/// How often an operand may be doubled. With 64 copies, planning takes a good part of a second.
const MAX_DOUBLINGS: usize = 6;

pub fn doubles_operand(call: &ScalarFunction) -> bool {
    matches!(call.name(), "coalesce" | TEXT_TO_DOUBLE)
}

pub fn is_deep_nest(expr: &Expr) -> bool {
    fn doublings(expr: &Expr) -> usize {
        let mut most = 0;
        _ = expr.apply_children(|operand| {
            most = most.max(doublings(operand));
            Ok(TreeNodeRecursion::Continue)
        });
        most + usize::from(matches!(expr, Expr::ScalarFunction(call) if doubles_operand(call)))
    }
    doublings(expr) > MAX_DOUBLINGS
}

/// The form of a lowered call for which [`doubles_operand`] holds.
pub fn choose_form(call: ScalarFunction, is_deep: bool) -> Expr {
    match (call.name(), is_deep) {
        (TEXT_TO_DOUBLE, false) => {
            let is_number = Calendar::UTC.call(TEXT_TO_LONG, vec![unchecked(call.args[0].clone())]).is_not_null();
            let double = canonical::wrap(Calendar::UTC.call(TEXT_TO_EQUAL_DOUBLE, call.args));
            Expr::Case(Case::new(None, vec![(is_number.into(), double.into())], None))
        }
        // A call computes all its arguments, even those that `COALESCE` would not reach.
        ("coalesce", true) if call.args[1..].iter().all(cannot_fail) => functions::library_call(FIRST_KNOWN, call.args),
        _ => Expr::ScalarFunction(call),
    }
}

/// A string without the check of its digits, which only one of its copies has.
fn unchecked(text: Expr) -> Expr {
    match text {
        Expr::ScalarFunction(mut call) if call.name() == EXACT_DIGITS => call.args.remove(0),
        Expr::ScalarFunction(mut call) if call.name() == json::BOOLEAN_DIGIT_FUNCTION => {
            call.func.call(vec![unchecked(call.args.remove(0))])
        }
        other => other,
    }
}

fn cannot_fail(value: &Expr) -> bool {
    match value {
        Expr::ScalarFunction(call) => {
            let is_total = match call.name() {
                json::VALUE_FUNCTION => spelled(&call.args[1]).is_some_and(|it| it.parse::<json::Path>().is_ok()),
                name => name == canonical::NAME || kernel::never_fails(name),
            };
            is_total && call.args.iter().all(cannot_fail)
        }
        Expr::Cast(it) => it.field.data_type().is_string() && cannot_fail(&it.expr),
        other => matches!(other, Expr::Column(_) | Expr::Literal(..) | Expr::Placeholder(_)),
    }
}

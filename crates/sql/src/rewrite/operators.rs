//! Finds the operands of operators, and gives operators the forms that the later stages expect.

use super::{patterns, take};
use crate::typing::operands::PIPES_BEFORE_TEST;
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr};
use std::mem;

/// The operands of `expr` that may need brackets. DataFusion leaves brackets out of an expression's name unless the
/// operator is `AND` or `OR`, so different expressions could get the same name.
pub(super) fn operands(expr: &mut Expr) -> Vec<&mut Expr> {
    match expr {
        Expr::BinaryOp { op: BinaryOperator::And | BinaryOperator::Or, .. } => Vec::new(),
        Expr::BinaryOp { left, op, right } => match &**left {
            Expr::BinaryOp { op: same, .. } if same == op => vec![right],
            _ => vec![left, right],
        },
        Expr::UnaryOp { expr, .. } | Expr::IsNull(expr) | Expr::IsNotNull(expr) => vec![expr],
        Expr::IsTrue(expr) | Expr::IsNotTrue(expr) | Expr::IsFalse(expr) | Expr::IsNotFalse(expr) => vec![expr],
        _ => Vec::new(),
    }
}

/// The operands of a comparison. See [`decimals`].
pub(super) fn compared(expr: &mut Expr) -> Vec<&mut Expr> {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq, Spaceship};
    match expr {
        Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq | Spaceship, right }
        | Expr::IsDistinctFrom(left, right)
        | Expr::IsNotDistinctFrom(left, right) => vec![left, right],
        Expr::Between { expr, low, high, .. } => vec![expr, low, high],
        Expr::InList { expr, list, .. } => list.iter_mut().chain([&mut **expr]).collect(),
        Expr::Case { operand: Some(operand), conditions, .. } => {
            conditions.iter_mut().map(|branch| &mut branch.condition).chain([&mut **operand]).collect()
        }
        _ => Vec::new(),
    }
}

/// The operands of any condition that tests values.
fn tested(expr: &mut Expr) -> Vec<&mut Expr> {
    let is_match = matches!(expr, Expr::BinaryOp { op, .. } if patterns::Operator::of(op).is_some());
    match (expr, is_match) {
        (Expr::BinaryOp { left, right, .. }, true) => vec![left, right],
        (Expr::Like { expr, pattern, .. } | Expr::ILike { expr, pattern, .. }, _) => vec![expr, pattern],
        (Expr::IsNull(expr) | Expr::IsNotNull(expr) | Expr::InSubquery { expr, .. }, _) => vec![expr],
        (Expr::AnyOp { left, .. } | Expr::AllOp { left, .. }, _) => vec![left],
        (other, _) => compared(other),
    }
}

/// Marks each `||` that a condition tests without brackets as a custom operator, which takes no boolean. Whoever writes
/// `name = 'a' || is_test` means `OR`.
pub(super) fn mark_pipes(condition: &mut Expr) {
    let mark = if matches!(condition, Expr::IsNull(_) | Expr::IsNotNull(_)) { PIPES_BEFORE_TEST } else { "||" };
    let mut open = tested(condition);
    while let Some(expr) = open.pop() {
        let Expr::BinaryOp { left, op, right } = expr else { continue };
        if *op == BinaryOperator::StringConcat {
            *op = BinaryOperator::Custom(mark.into());
        }
        open.extend([&mut **left, right]);
    }
}

/// Rewrites PostgreSQL's `~~` and its like, which is how that database writes `LIKE` in the SQL that it sends on.
pub(super) fn spell_out_like(expr: &mut Expr) {
    use BinaryOperator::{PGILikeMatch, PGLikeMatch, PGNotILikeMatch, PGNotLikeMatch};
    if let Expr::BinaryOp { left, op: op @ (PGLikeMatch | PGNotLikeMatch | PGILikeMatch | PGNotILikeMatch), right } =
        expr
    {
        let (value, pattern) = (Box::new(take(left)), Box::new(take(right)));
        let negated = matches!(op, PGNotLikeMatch | PGNotILikeMatch);
        *expr = match op {
            PGLikeMatch | PGNotLikeMatch => Expr::Like { negated, any: false, expr: value, pattern, escape_char: None },
            _ => Expr::ILike { negated, any: false, expr: value, pattern, escape_char: None },
        };
    }
}

pub(super) fn is_operation(expr: &Expr) -> bool {
    matches!(expr, Expr::BinaryOp { .. } | Expr::UnaryOp { .. })
}

/// Turns a long chain of `AND` or of `OR` into a shallow tree with the operands in the same order.
pub(super) fn balance(expr: &mut Expr) {
    let Expr::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } = expr else { return };
    let op = op.clone();
    let mut operands = Vec::new();
    let mut rest = take(expr);
    loop {
        match rest {
            Expr::BinaryOp { left, op: same, right } if same == op => {
                operands.push(*right);
                rest = *left;
            }
            first => break operands.push(first),
        }
    }
    operands.reverse();
    while operands.len() > 1 {
        let mut level = mem::take(&mut operands).into_iter();
        while let Some(left) = level.next() {
            operands.push(match level.next() {
                Some(right) => Expr::BinaryOp { left: Box::new(left), op: op.clone(), right: Box::new(right) },
                None => left,
            });
        }
    }
    *expr = operands.remove(0);
}

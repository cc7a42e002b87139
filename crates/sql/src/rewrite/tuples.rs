//! Comparisons of tuples, such as `(a, b) = (1, 2)`, as comparisons of their members.
//!
//! DataFusion compares tuples as structs, in which a null equals a null and differs from any value. In SQL such a
//! comparison is unknown, so `(a, b) <> (1, 2)` must not hold for the row `(1, NULL)`.

use super::{Rewriter, balance, take};
use crate::error::invalid;
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{BinaryOperator, Expr, UnaryOperator},
};
use std::mem;

fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) }
}

/// Joins the conditions by `AND` or by `OR`, as a shallow tree.
fn join(conditions: impl IntoIterator<Item = Expr>, op: BinaryOperator) -> Result<Expr> {
    let joined = conditions.into_iter().reduce(|left, right| binary(left, op.clone(), right));
    let mut joined = joined.ok_or_else(|| invalid("a tuple or a list of tuples cannot be empty"))?;
    balance(&mut joined);
    Ok(joined)
}

fn is_tuple(expr: &Expr) -> bool {
    if let Expr::Nested(inner) = expr { is_tuple(inner) } else { matches!(expr, Expr::Tuple(_)) }
}

fn members(tuple: Expr) -> Option<Vec<Expr>> {
    match tuple {
        Expr::Nested(inner) => members(*inner),
        Expr::Tuple(members) => Some(members),
        _ => None,
    }
}

/// Whether every member of a tuple passes `test`.
fn all(tuple: Expr, test: fn(Box<Expr>) -> Expr) -> Result<Expr> {
    join(members(tuple).into_iter().flatten().map(|member| test(member.into())), BinaryOperator::And)
}

fn same(left: Expr, right: Expr) -> Result<Expr> {
    join(
        pairs(left, right)?.map(|(left, right)| Expr::IsNotDistinctFrom(left.into(), right.into())),
        BinaryOperator::And,
    )
}

fn pairs(left: Expr, right: Expr) -> Result<impl Iterator<Item = (Expr, Expr)>> {
    match (members(left), members(right)) {
        (Some(left), Some(right)) if left.len() == right.len() => Ok(left.into_iter().zip(right)),
        _ => Err(invalid("a tuple can only be compared with a tuple of the same length")),
    }
}

fn equal(left: Expr, right: Expr) -> Result<Expr> {
    join(pairs(left, right)?.map(|(left, right)| binary(left, BinaryOperator::Eq, right)), BinaryOperator::And)
}

fn not(condition: Expr) -> Expr {
    Expr::UnaryOp { op: UnaryOperator::Not, expr: Box::new(condition) }
}

impl Rewriter<'_> {
    pub(super) fn rewrite_tuples(&mut self, expr: &mut Expr) -> Result<()> {
        use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        *expr = match expr {
            Expr::IsNull(tuple) if is_tuple(tuple) => all(take(tuple), Expr::IsNull)?,
            Expr::IsNotNull(tuple) if is_tuple(tuple) => all(take(tuple), Expr::IsNotNull)?,
            Expr::IsNotDistinctFrom(left, right) if is_tuple(left) => same(take(left), take(right))?,
            Expr::IsDistinctFrom(left, right) if is_tuple(left) => not(same(take(left), take(right))?),
            Expr::BinaryOp { left, op, right } if is_tuple(left) && is_tuple(right) => match op {
                Eq => equal(take(left), take(right))?,
                NotEq => not(equal(take(left), take(right))?),
                Lt | LtEq => self.ordered(take(left), Lt, op.clone(), take(right))?,
                Gt | GtEq => self.ordered(take(left), Gt, op.clone(), take(right))?,
                _ => return Ok(()),
            },
            Expr::Between { expr: tuple, negated, low, high } if is_tuple(tuple) => {
                let copy = self.copy(tuple)?;
                let from_low = self.ordered(copy, Gt, GtEq, take(low))?;
                let inside = binary(from_low, BinaryOperator::And, self.ordered(take(tuple), Lt, LtEq, take(high))?);
                if *negated { not(inside) } else { inside }
            }
            Expr::InList { expr: tuple, list, negated } if is_tuple(tuple) => {
                let matches = mem::take(list).into_iter().map(|item| equal(self.copy(tuple)?, item));
                let is_listed = join(matches.collect::<Result<Vec<_>>>()?, BinaryOperator::Or)?;
                if *negated { not(is_listed) } else { is_listed }
            }
            _ => return Ok(()),
        };
        Ok(())
    }

    /// Builds a lexicographic comparison of two tuples. The first members that differ decide, by the operator `strict`.
    /// The last members are compared by `last`, which may allow equality.
    fn ordered(&mut self, left: Expr, strict: BinaryOperator, last: BinaryOperator, right: Expr) -> Result<Expr> {
        let pairs: Vec<_> = pairs(left, right)?.collect();
        let mut alternatives = Vec::new();
        for deciding in 0..pairs.len() {
            let mut conditions = Vec::new();
            for (place, (left, right)) in pairs[..=deciding].iter().enumerate() {
                let op = match place {
                    _ if place < deciding => BinaryOperator::Eq,
                    _ if place + 1 < pairs.len() => strict.clone(),
                    _ => last.clone(),
                };
                conditions.push(binary(self.copy(left)?, op, self.copy(right)?));
            }
            alternatives.push(join(conditions, BinaryOperator::And)?);
        }
        join(alternatives, BinaryOperator::Or)
    }
}

//! The five operators, over two vectors of one kind. Each gets a loop of its own, which the compiler can vectorize.

use super::batch::Batch;
use crate::{
    ScanError,
    error::Result,
    vector::{Vector, to_double, to_word},
};
use baton_segment::{Column, Kind, vectorized};
use baton_types::scan::Operator;

/// A column of longs times a constant, plus a constant. The column's bounds show that no row overflows.
pub(crate) struct Linear<'a> {
    column: &'a Column,
    factor: i64,
    offset: i64,
}

impl<'a> Linear<'a> {
    /// For `column operator constant`, if that is of this form.
    pub fn of(column: &'a Column, operator: Operator, constant: i64) -> Option<Self> {
        let (factor, offset) = match operator {
            Operator::Add => (1, constant),
            Operator::Subtract => (1, constant.checked_neg()?),
            Operator::Multiply => (constant, 0),
            Operator::Divide | Operator::Remainder => return None,
        };
        let fits = |bound: i64| bound.checked_mul(factor).and_then(|product| product.checked_add(offset)).is_some();
        (column.kind() == Kind::Long && fits(column.min()) && fits(column.max())).then_some(Self {
            column,
            factor,
            offset,
        })
    }

    /// Replaces `to` with each row's value. The batch caches the keys, so several expressions of one column unpack it
    /// only once.
    pub fn eval(&self, batch: &Batch, to: &mut Vector) {
        let (keys, factor, offset) = (batch.cached_keys(self.column), self.factor, self.offset);
        to.clear_text(false);
        to.words.resize(keys.len(), 0);
        vectorized(
            #[inline(always)]
            || {
                to.words
                    .iter_mut()
                    .zip(&*keys)
                    .for_each(|(to, key)| *to = key.wrapping_mul(factor).wrapping_add(offset))
            },
        );
        drop(keys);
        batch.mark_nulls(self.column, to);
    }
}

/// Makes `left` null wherever `right` is.
fn spread_nulls(left: &mut Vector, right: &Vector) {
    if left.nulls.len() < right.nulls.len() {
        left.nulls.resize(right.nulls.len(), false);
    }
    left.nulls.iter_mut().zip(&right.nulls).for_each(|(left, right)| *left |= right);
}

/// Replaces `left` with the result.
pub(super) fn of_doubles(left: &mut Vector, operator: Operator, right: &Vector) {
    #[inline(always)]
    fn apply(left: &mut [i64], right: &[i64], operation: impl Fn(f64, f64) -> f64) {
        vectorized(
            #[inline(always)]
            || left.iter_mut().zip(right).for_each(|(a, &b)| *a = to_word(operation(to_double(*a), to_double(b)))),
        );
    }
    spread_nulls(left, right);
    let (left, right) = (&mut left.words, &right.words);
    match operator {
        Operator::Add => apply(left, right, |a, b| a + b),
        Operator::Subtract => apply(left, right, |a, b| a - b),
        Operator::Multiply => apply(left, right, |a, b| a * b),
        Operator::Divide => apply(left, right, |a, b| a / b),
        Operator::Remainder => apply(left, right, |a, b| a % b),
    }
}

/// Replaces `left` with the result. Overflow and division by zero are errors, unless the row is null.
pub(super) fn of_longs(left: &mut Vector, operator: Operator, right: &Vector) -> Result<()> {
    #[inline(always)]
    fn wrapping(left: &mut [i64], right: &[i64], operation: impl Fn(i64, i64) -> i64) {
        vectorized(
            #[inline(always)]
            || left.iter_mut().zip(right).for_each(|(a, &b)| *a = operation(*a, b)),
        );
    }
    spread_nulls(left, right);
    let right = &right.words;
    let (left_bits, right_bits) = (magnitude_bits(&left.words), magnitude_bits(right));
    let sums_fit = left_bits.max(right_bits) < i64::BITS - 2;
    match operator {
        Operator::Add if sums_fit => wrapping(&mut left.words, right, i64::wrapping_add),
        Operator::Subtract if sums_fit => wrapping(&mut left.words, right, i64::wrapping_sub),
        Operator::Multiply if left_bits + right_bits < i64::BITS - 1 => {
            wrapping(&mut left.words, right, i64::wrapping_mul);
        }
        Operator::Add => checked(left, right, i64::checked_add)?,
        Operator::Subtract => checked(left, right, i64::checked_sub)?,
        Operator::Multiply => checked(left, right, i64::checked_mul)?,
        Operator::Divide => checked(left, right, i64::checked_div)?,
        Operator::Remainder => checked(left, right, |a, b| (b != 0).then(|| a.wrapping_rem(b)))?,
    }
    Ok(())
}

/// A power of two, as its exponent, that no number's magnitude exceeds.
fn magnitude_bits(numbers: &[i64]) -> u32 {
    let all = vectorized(
        #[inline(always)]
        || numbers.iter().fold(0, |all, number| all | (number ^ (number >> 63))),
    );
    i64::BITS - all.leading_zeros()
}

fn checked(left: &mut Vector, right: &[i64], operation: impl Fn(i64, i64) -> Option<i64>) -> Result<()> {
    for (row, &right) in right.iter().enumerate() {
        match operation(left.words[row], right) {
            Some(result) => left.words[row] = result,
            None if left.is_null(row) => {}
            None if right == 0 => return Err(ScanError::Invalid("division by zero; guard it with NULLIF".into())),
            None => return Err(ScanError::Invalid("arithmetic overflows 64 bits; cast to DOUBLE first".into())),
        }
    }
    Ok(())
}

//! The five operators, over two vectors of one kind. Each gets a loop of its own, which the compiler can vectorize.

use super::{
    batch::Batch,
    numbers::{Numbers, bits_of, double_of},
};
use crate::{ScanError, error::Result};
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
    pub fn numbers(&self, batch: &Batch, to: &mut Numbers) {
        to.present = batch.valid(self.column);
        let (keys, factor, offset) = (batch.cached_keys(self.column), self.factor, self.offset);
        to.bits.resize(keys.len(), 0);
        pairwise(&mut to.bits, &keys, move |_, key| key.wrapping_mul(factor).wrapping_add(offset));
    }
}

#[inline(always)]
fn pairwise(left: &mut [i64], right: &[i64], operation: impl Fn(i64, i64) -> i64) {
    vectorized(
        #[inline(always)]
        move || left.iter_mut().zip(right).for_each(|(a, &b)| *a = operation(*a, b)),
    );
}

/// Replaces `left` with the result.
pub(super) fn of_doubles(left: &mut Numbers, operator: Operator, right: &Numbers) {
    #[inline(always)]
    fn apply(left: &mut [i64], right: &[i64], operation: impl Fn(f64, f64) -> f64) {
        // There is only one zero, so dividing by a result never depends on how it came about.
        pairwise(left, right, move |a, b| bits_of(operation(double_of(a), double_of(b)) + 0.0));
    }
    left.present &= &right.present;
    let (left, right) = (&mut left.bits, &right.bits);
    match operator {
        Operator::Add => apply(left, right, |a, b| a + b),
        Operator::Subtract => apply(left, right, |a, b| a - b),
        Operator::Multiply => apply(left, right, |a, b| a * b),
        Operator::Divide => apply(left, right, |a, b| a / b),
        Operator::Remainder => apply(left, right, |a, b| a % b),
    }
}

/// Replaces `left` with the result. Overflow and division by zero are errors, unless the row is null.
pub(super) fn of_longs(left: &mut Numbers, operator: Operator, right: &Numbers) -> Result<()> {
    /// Dividing as doubles is exact for such numbers, and several times faster.
    #[inline(always)]
    fn quotient(a: i64, b: i64) -> i64 {
        // SAFETY: it is finite, and no further from 0 than `a`.
        unsafe { (a as f64 / if b == 0 { 1.0 } else { b as f64 }).to_int_unchecked() }
    }
    left.present &= &right.present;
    let right = &right.bits;
    let (left_bits, right_bits) = (magnitude_bits(&left.bits), magnitude_bits(right));
    let can_divide = || {
        let nonzero = || super::batch::nonzero_positions(right);
        left_bits.max(right_bits) < f64::MANTISSA_DIGITS - 1 && left.present.without(&nonzero()).is_empty()
    };
    let sums_fit = left_bits.max(right_bits) < i64::BITS - 2;
    match operator {
        Operator::Add if sums_fit => pairwise(&mut left.bits, right, i64::wrapping_add),
        Operator::Subtract if sums_fit => pairwise(&mut left.bits, right, i64::wrapping_sub),
        Operator::Multiply if left_bits + right_bits < i64::BITS - 1 => {
            pairwise(&mut left.bits, right, i64::wrapping_mul);
        }
        Operator::Divide if can_divide() => pairwise(&mut left.bits, right, quotient),
        Operator::Remainder if can_divide() => pairwise(&mut left.bits, right, |a, b| a - quotient(a, b) * b),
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

fn checked(left: &mut Numbers, right: &[i64], operation: impl Fn(i64, i64) -> Option<i64>) -> Result<()> {
    for (row, &right) in right.iter().enumerate() {
        match operation(left.bits[row], right) {
            Some(result) => left.bits[row] = result,
            None if !left.present.contains(row) => {}
            None if right == 0 => return Err(ScanError::Invalid("division by zero; guard it with NULLIF".into())),
            None => return Err(ScanError::Invalid("arithmetic overflows 64 bits; cast to DOUBLE first".into())),
        }
    }
    Ok(())
}

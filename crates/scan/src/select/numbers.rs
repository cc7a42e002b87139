//! The numbers of one batch, in the form that arithmetic and sums take.

use crate::vector::{Vector, to_double, to_word};
use baton_segment::{Mask, vectorized};

/// A long or a double for each row of a batch. Unlike a [`Vector`], it has doubles as their own bits, and nulls as a mask.
#[derive(Default)]
pub(crate) struct Numbers {
    /// Those of a row that is not `present` mean nothing.
    pub bits: Vec<i64>,
    pub present: Mask,
}

#[inline(always)]
pub(crate) fn double_of(bits: i64) -> f64 {
    f64::from_bits(bits as u64)
}

#[inline(always)]
pub(crate) fn bits_of(double: f64) -> i64 {
    double.to_bits() as i64
}

impl Numbers {
    /// Takes over the words of a vector, which is left with any others.
    pub fn take(&mut self, vector: &mut Vector, of_doubles: bool) {
        self.present = vector.present();
        std::mem::swap(&mut self.bits, &mut vector.words);
        if of_doubles {
            self.map(|word| bits_of(to_double(word)));
        }
    }

    /// The inverse of [`Self::take`].
    pub fn give(&mut self, vector: &mut Vector, of_doubles: bool) {
        if of_doubles {
            self.map(|bits| to_word(double_of(bits)));
        }
        vector.clear_text(false);
        vector.set_nulls(&self.present, self.bits.len());
        std::mem::swap(&mut self.bits, &mut vector.words);
    }

    #[inline(always)]
    pub fn map(&mut self, change: impl Fn(i64) -> i64) {
        let bits = &mut self.bits[..];
        vectorized(
            #[inline(always)]
            move || bits.iter_mut().for_each(|it| *it = change(*it)),
        );
    }

    /// Moves its numbers, in order, to the `positions` of a batch of so many rows. The other rows become null.
    pub fn spread(&mut self, positions: &Mask, listed: &[u16], rows: usize) {
        self.bits.resize(rows, 0);
        for (from, &to) in listed.iter().enumerate().rev() {
            self.bits[usize::from(to)] = self.bits[from];
        }
        self.present = positions.at_ranks(&self.present);
    }
}

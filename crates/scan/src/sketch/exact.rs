//! Sums and products of doubles that are rounded only once, so that their order does not show. See journal/tenants.md.

use super::Sketch;
use crate::codec::{Malformed, Reader, Writer};
use num_bigint::{BigInt, Sign};

/// A product of two doubles and a count has fewer bits than this, and no exponent beyond it.
const MAX_BITS: u32 = 8_192;

/// The number `digits * 2^exponent + special`.
#[derive(Clone, Debug, Default)]
pub(crate) struct Exact {
    digits: Digits,
    exponent: i32,
    /// The sum of the infinities and NaNs that went into it.
    special: f32,
}

/// A whole number. The sum of doubles of like sizes is short, and allocates nothing.
#[derive(Clone, Debug)]
enum Digits {
    Short(i128),
    Long(Box<BigInt>),
}

impl Default for Digits {
    fn default() -> Self {
        Self::Short(0)
    }
}

impl Digits {
    fn into_long(self) -> BigInt {
        match self {
            Self::Short(short) => short.into(),
            Self::Long(long) => *long,
        }
    }
}

impl From<BigInt> for Digits {
    fn from(long: BigInt) -> Self {
        i128::try_from(&long).map_or_else(|_| Self::Long(Box::new(long)), Self::Short)
    }
}

impl From<i128> for Exact {
    fn from(whole: i128) -> Self {
        Self { digits: Digits::Short(whole), ..Self::default() }
    }
}

impl From<f64> for Exact {
    #[inline]
    fn from(double: f64) -> Self {
        if double == 0.0 || !double.is_finite() {
            return Self { special: double as f32, ..Self::default() };
        }
        let (biased, fraction) = ((double.to_bits() >> 52 & 0x7ff) as i32, double.to_bits() & ((1 << 52) - 1));
        let magnitude = fraction | u64::from(biased > 0) << 52;
        let zeros = magnitude.trailing_zeros();
        let digits = i128::from(magnitude >> zeros) * if double < 0.0 { -1 } else { 1 };
        Self { digits: Digits::Short(digits), exponent: biased.max(1) - 1_075 + zeros as i32, special: 0.0 }
    }
}

impl Exact {
    #[inline]
    pub fn add(&mut self, other: &Self) {
        self.special += other.special;
        let exponent = self.exponent.min(other.exponent);
        let shifts = [self.exponent, other.exponent].map(|it| it.abs_diff(exponent));
        let shifted = |short: i128, by: u32| (by < short.unsigned_abs().leading_zeros()).then(|| short << by);
        let short = match (&self.digits, &other.digits) {
            (_, Digits::Short(0)) => return,
            (Digits::Short(0), _) => {
                (self.digits, self.exponent) = (other.digits.clone(), other.exponent);
                return;
            }
            (&Digits::Short(mine), &Digits::Short(theirs)) => {
                shifted(mine, shifts[0]).zip(shifted(theirs, shifts[1])).and_then(|(a, b)| a.checked_add(b))
            }
            _ => None,
        };
        self.digits = short.map_or_else(|| self.long_sum(other, shifts), Digits::Short);
        self.exponent = exponent;
    }

    #[inline(never)]
    fn long_sum(&mut self, other: &Self, shifts: [u32; 2]) -> Digits {
        let (mine, theirs) = (std::mem::take(&mut self.digits).into_long(), other.digits.clone().into_long());
        ((mine << shifts[0]) + (theirs << shifts[1])).into()
    }

    /// It is NaN unless both are finite.
    pub fn times(&self, other: &Self) -> Self {
        let short = match (&self.digits, &other.digits) {
            (Digits::Short(mine), Digits::Short(theirs)) => mine.checked_mul(*theirs),
            _ => None,
        };
        let long = || (self.digits.clone().into_long() * other.digits.clone().into_long()).into();
        let special = if self.special == 0.0 && other.special == 0.0 { 0.0 } else { f32::NAN };
        Self { digits: short.map_or_else(long, Digits::Short), exponent: self.exponent + other.exponent, special }
    }

    /// What [`Self::round`] loses, as `N` doubles whose sum is exactly that. `None` if more would be needed.
    pub fn remainders<const N: usize>(&self) -> Option<[f64; N]> {
        let (mut rest, mut remainders) = (self.clone(), [0.0; N]);
        if self.special != 0.0 {
            return Some(remainders);
        }
        rest.add(&(-self.round()).into());
        for remainder in &mut remainders {
            *remainder = rest.round();
            rest.add(&(-*remainder).into());
        }
        (rest.special == 0.0 && matches!(rest.digits, Digits::Short(0))).then_some(remainders)
    }

    /// The nearest double.
    pub fn round(&self) -> f64 {
        if self.special != 0.0 {
            return self.special.into();
        }
        let (leading, dropped) = match &self.digits {
            Digits::Short(short) => (*short as f64, 0),
            Digits::Long(long) => {
                let dropped = long.bits().saturating_sub(u64::BITS.into());
                let leading = u64::try_from(long.magnitude() >> dropped).expect("it has 64 bits");
                // The last bit says whether any dropped one was set, which decides what would else be a tie.
                let magnitude = (leading | u64::from(long.trailing_zeros() < Some(dropped))) as f64;
                (if long.sign() == Sign::Minus { -magnitude } else { magnitude }, dropped as i32)
            }
        };
        // The power itself may be beyond a double. Only the second product can round.
        let exponent = (self.exponent + dropped).clamp(-2_000, 2_000);
        let power_of_two = |exponent: i32| f64::from_bits(((exponent + 1_023) as u64) << 52);
        leading * power_of_two(exponent / 2) * power_of_two(exponent - exponent / 2)
    }
}

impl Sketch for Exact {
    fn merge(&mut self, other: &Self) {
        self.add(other);
    }

    #[inline]
    fn heap_bytes(&self) -> usize {
        if let Digits::Long(long) = &self.digits { size_of::<BigInt>() + long.bits() as usize / 4 } else { 0 }
    }

    fn write(&self, to: &mut Writer) {
        to.number(self.special.to_bits().into());
        to.number(MAX_BITS.saturating_add_signed(self.exponent).into());
        to.bytes(&self.digits.clone().into_long().to_signed_bytes_le());
    }

    fn read(from: &mut Reader) -> Result<Self, Malformed> {
        let (special, exponent, digits) = (f32::from_bits(from.number()? as u32), from.number()?, from.bytes()?);
        Malformed::unless(exponent < u64::from(2 * MAX_BITS) && digits.len() <= MAX_BITS as usize / 8)?;
        let digits = BigInt::from_signed_bytes_le(digits).into();
        Ok(Self { digits, exponent: exponent as i32 - MAX_BITS as i32, special })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sum in each rotation of the values, with each step sent as between nodes.
    fn sums(values: &[f64]) -> impl Iterator<Item = f64> {
        (0..values.len()).map(move |first| {
            let mut sum = Exact::default();
            for &value in values[first..].iter().chain(&values[..first]) {
                let mut to = Writer::default();
                sum.write(&mut to);
                sum = Exact::from(value);
                sum.add(&Exact::read(&mut Reader(&to.0)).unwrap());
            }
            sum.round()
        })
    }

    #[test]
    fn remainders_are_what_rounding_loses() {
        let remainders = |values: &[f64]| {
            let mut sum = Exact::default();
            values.iter().for_each(|it| sum.add(&(*it).into()));
            sum.remainders::<2>()
        };
        assert_eq!(remainders(&[1.5, 2.0]), Some([0.0, 0.0]));
        assert_eq!(remainders(&[1e300, -1.5, 5e-324]), Some([-1.5, 5e-324]));
        assert_eq!(remainders(&[f64::INFINITY, 1.0]), Some([0.0, 0.0]));
        assert_eq!(remainders(&[1e300, 1e100, 1.0, 1e-100]), None);
        assert_eq!(remainders(&[f64::MAX, f64::MAX]), None);
    }

    #[test]
    fn a_sum_is_rounded_once_in_any_order() {
        let (least, most, infinite) = (5e-324, f64::MAX, f64::INFINITY);
        let cases: [(&[f64], f64); 11] = [
            (&[1e16, 1.0, 1.0], 1e16 + 2.0),
            (&[0.1; 10], 1.0),
            (&[1e300, 1.5, -1e300], 1.5),
            (&[1e16, 1.0], 1e16),
            (&[1e16, 1.0, least], 1e16 + 2.0),
            (&[-1e16, -1.0, -least], -1e16 - 2.0),
            (&[least, least, most, -most], 2.0 * least),
            (&[most, most, -most], most),
            (&[most, most, 1.0], infinite),
            (&[infinite, 1.0, -infinite], f64::NAN),
            (&[-0.0, -1.0, 1.0], 0.0),
        ];
        for (values, expected) in cases {
            sums(values).for_each(|sum| assert_eq!(format!("{sum:e}"), format!("{expected:e}"), "{values:?}"));
        }
    }
}

//! `ROUND` and `TRUNCATE`. They work on the decimal digits that a number is shown with, as Druid's `ROUND` does.
//!
//! Multiplying by a power of ten would not do: `0.285 * 100` is 28.499999999999996, and `1e300 * 1e10` is infinite.

use super::vectorized::map_doubles;
use crate::error::invalid;
use baton_scan::vectorized;
use datafusion::{
    arrow::{
        array::{ArrayRef, AsArray, Float64Array, Int64Array},
        compute::{binary, try_binary},
        datatypes::{DataType, Float64Type, Int64Type},
        error::ArrowError,
    },
    common::ScalarValue,
    error::Result,
    logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature, Volatility},
};
use std::sync::Arc;

/// Dropping this many digits leaves nothing of a long or of a double's digits, so dropping more changes nothing.
const MAX_DROPPED_DIGITS: i64 = 20;
/// A smaller number and a half have at most 15 digits, all of which a double keeps.
const MAX_SCALED: f64 = 1e13;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Mode {
    HalfAwayFromZero,
    TowardsZero,
}

impl Mode {
    /// `number` with its last `count` digits made zero.
    fn drop_digits(self, number: i64, count: i64) -> i128 {
        let unit = 10_i128.pow(count.clamp(0, MAX_DROPPED_DIGITS) as u32);
        let number = i128::from(number);
        let carry = match self {
            Self::HalfAwayFromZero => number.signum() * unit / 2,
            Self::TowardsZero => 0,
        };
        (number + carry) / unit * unit
    }

    fn long(self, number: i64, places: i64) -> Result<i64> {
        i64::try_from(self.drop_digits(number, places.saturating_neg()))
            .map_err(|_| invalid(format!("ROUND({number}, {places}) overflows a 64-bit integer; cast to DOUBLE first")))
    }

    /// What [`Self::by_digits`] gives, without a branch. The number times the `scale` must be below [`MAX_SCALED`].
    ///
    /// The product only finds the nearest edge between two results. That edge has so few digits that it is shown as it is, so
    /// comparing the number with it compares their digits.
    #[inline(always)]
    fn by_nearest_edge(self, number: f64, scale: f64) -> f64 {
        let half = if self == Self::TowardsZero { 0.0 } else { 0.5 };
        let above = (number.abs() * scale + (0.5 + half)).trunc();
        let kept = if number.abs() >= (above - half) / scale { above } else { above - 1.0 };
        (kept / scale).copysign(number)
    }

    fn by_digits(self, number: f64, places: i64) -> f64 {
        let Some((digits, exponent)) = shortest_decimal(number) else { return number };
        let kept = self.drop_digits(digits, (-exponent).saturating_sub(places));
        format!("{kept}e{exponent}").parse().unwrap_or(number)
    }

    fn double(self, number: f64, places: i64) -> f64 {
        match (self, places, scale_of(places)) {
            (Self::HalfAwayFromZero, 0, _) => number.round(),
            (Self::TowardsZero, 0, _) => number.trunc(),
            (.., Some(scale)) if number.abs() * scale < MAX_SCALED => self.by_nearest_edge(number, scale),
            _ => self.by_digits(number, places),
        }
    }

    /// `None` unless vector instructions can do it.
    fn doubles(self, numbers: &Float64Array, places: i64) -> Option<ArrayRef> {
        let scale = scale_of(places)?;
        let are_small = vectorized(
            #[inline(always)]
            move || numbers.values().iter().fold(true, |all, number| all & (number.abs() * scale < MAX_SCALED)),
        );
        are_small.then(|| map_doubles(numbers, move |number| self.by_nearest_edge(number, scale)))
    }
}

fn scale_of(places: i64) -> Option<f64> {
    Some(10_i64.checked_pow(u32::try_from(places).ok()?)? as f64)
}

/// The fewest digits that stand for `number`, and the power of ten of the last one. Infinities and NaN have none.
pub fn shortest_decimal(number: f64) -> Option<(i64, i64)> {
    let text = format!("{number:e}");
    let (mantissa, exponent) = text.split_once('e')?;
    let decimals = mantissa.split_once('.').map_or(0, |(_, decimals)| decimals.len());
    Some((mantissa.replace('.', "").parse().ok()?, exponent.parse::<i64>().ok()? - decimals as i64))
}

/// Takes a long or a double, and perhaps a number of decimal places. Gives the type that it took.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Rounding {
    mode: Mode,
    signature: Signature,
}

pub fn functions() -> [Arc<ScalarUDF>; 2] {
    use DataType::{Float64, Int64};
    let forms = [vec![Int64], vec![Float64], vec![Int64, Int64], vec![Float64, Int64]].map(TypeSignature::Exact);
    let signature = Signature::one_of(forms.into(), Volatility::Immutable);
    [Mode::HalfAwayFromZero, Mode::TowardsZero]
        .map(|mode| Arc::new(Rounding { mode, signature: signature.clone() }.into()))
}

impl ScalarUDFImpl for Rounding {
    fn name(&self) -> &str {
        match self.mode {
            Mode::HalfAwayFromZero => "round",
            Mode::TowardsZero => "trunc",
        }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments.first().cloned().unwrap_or(DataType::Null))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let arguments = ColumnarValue::values_to_arrays(&call.args)?;
        let numbers = &arguments[0];
        let same_places = match call.args.get(1) {
            None => Some(0),
            Some(ColumnarValue::Scalar(ScalarValue::Int64(places))) => *places,
            Some(_) => None,
        };
        if let Some(rounded) = same_places.and_then(|places| self.mode.doubles(numbers.as_primitive_opt()?, places)) {
            return Ok(ColumnarValue::Array(rounded));
        }
        let places = match arguments.get(1) {
            Some(places) => places.as_primitive::<Int64Type>().clone(),
            None => Int64Array::from_value(0, numbers.len()),
        };
        let rounded: ArrayRef = match numbers.as_primitive_opt::<Int64Type>() {
            Some(longs) => {
                let round = |long, places| self.mode.long(long, places).map_err(ArrowError::from);
                let rounded: Int64Array = try_binary(longs, &places, round)?;
                Arc::new(rounded)
            }
            None => {
                let round = |double, places| self.mode.double(double, places);
                let rounded: Float64Array = binary(numbers.as_primitive::<Float64Type>(), &places, round)?;
                Arc::new(rounded)
            }
        };
        Ok(ColumnarValue::Array(rounded))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    #[test]
    fn comparing_with_an_edge_gives_what_the_digits_do() {
        let random = &mut StdRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let (halves, places) = (
                random.random_range(0..20_000_000_000_000_i64) >> random.random_range(0..45),
                random.random_range(0..=18),
            );
            let (edge, scale) =
                (format!("{}e{}", 5 * halves, -1 - places).parse::<f64>().unwrap(), scale_of(places).unwrap());
            for number in [edge, -edge, edge.next_up(), edge.next_down(), edge * random.random::<f64>()] {
                for mode in [Mode::HalfAwayFromZero, Mode::TowardsZero] {
                    assert_eq!(
                        mode.by_nearest_edge(number, scale),
                        mode.by_digits(number, places),
                        "{mode:?} {number} {places}"
                    );
                }
            }
        }
    }
}

//! `ROUND` and `TRUNCATE`. They work on the decimal digits that a number is shown with, as Druid's `ROUND` does.
//!
//! Multiplying by a power of ten would not do: `0.285 * 100` is 28.499999999999996, and `1e300 * 1e10` is infinite.

use crate::error::invalid;
use datafusion::{
    arrow::{
        array::{ArrayRef, AsArray, Float64Array, Int64Array},
        compute::{binary, try_binary},
        datatypes::{DataType, Float64Type, Int64Type},
        error::ArrowError,
    },
    error::Result,
    logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature, Volatility},
};
use std::sync::Arc;

/// Dropping this many digits leaves nothing of a long or of a double's digits, so dropping more changes nothing.
const MAX_DROPPED_DIGITS: i64 = 20;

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

    /// Rounds by multiplying by a power of ten, which is much faster than working on digits. Returns `None` if the
    /// number is so large, or so close to a rounding boundary, that the error of the multiplication could change the
    /// result.
    fn far_from_an_edge(self, number: f64, places: i64) -> Option<f64> {
        /// Below this magnitude, the rounding error of the product is far less than `MARGIN`.
        const LARGEST: f64 = 1e11;
        const MARGIN: f64 = 1e-3;
        let scale = 10_i64.checked_pow(u32::try_from(places).ok()?)? as f64;
        let round = |scaled: f64| if self == Self::TowardsZero { scaled.trunc() } else { scaled.round() };
        let scaled = number * scale;
        (scaled.abs() < LARGEST && round(scaled - MARGIN) == round(scaled + MARGIN)).then(|| round(scaled) / scale)
    }

    fn double(self, number: f64, places: i64) -> f64 {
        match (self, places) {
            (Self::HalfAwayFromZero, 0) => number.round(),
            (Self::TowardsZero, 0) => number.trunc(),
            _ => {
                if let Some(rounded) = self.far_from_an_edge(number, places) {
                    return rounded;
                }
                let Some((digits, exponent)) = shortest_decimal(number) else { return number };
                let kept = self.drop_digits(digits, (-exponent).saturating_sub(places));
                format!("{kept}e{exponent}").parse().unwrap_or(number)
            }
        }
    }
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

//! Canonical doubles. Baton has one zero and one NaN, which is greater than all numbers. DataFusion often compares,
//! sorts and hashes doubles by their bits, so every double that it computes is passed through this module's function.

use datafusion::{
    arrow::{
        array::AsArray,
        datatypes::{DataType::Float64, Float64Type},
    },
    common::ScalarValue,
    logical_expr::{ColumnarValue, Expr, ScalarUDF, Volatility, create_udf, expr::ScalarFunction},
};
use std::sync::{Arc, LazyLock};

pub const NAME: &str = "canonical";

fn canonical(double: f64) -> f64 {
    if double.is_nan() { f64::NAN } else { double + 0.0 }
}

static FUNCTION: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| {
    let body = |arguments: &[ColumnarValue]| {
        Ok(match &arguments[0] {
            ColumnarValue::Scalar(ScalarValue::Float64(double)) => ScalarValue::Float64(double.map(canonical)).into(),
            ColumnarValue::Scalar(other) => other.clone().into(),
            ColumnarValue::Array(doubles) => {
                ColumnarValue::Array(Arc::new(doubles.as_primitive::<Float64Type>().unary::<_, Float64Type>(canonical)))
            }
        })
    };
    Arc::new(create_udf(NAME, vec![Float64], Float64, Volatility::Immutable, Arc::new(body)))
});

/// Whether `double` is canonical already.
pub fn holds(double: f64) -> bool {
    canonical(double).to_bits() == double.to_bits()
}

/// Wraps an expression in a call that makes its value canonical.
pub fn wrap(double: Expr) -> Expr {
    Expr::ScalarFunction(ScalarFunction::new_udf(FUNCTION.clone(), vec![double]))
}

//! Functions of the library that scans compute with vector instructions. The library takes five to twenty times as long.

use baton_scan::vectorized;
use datafusion::arrow::{
    array::{Array, ArrayRef, AsArray, Float64Array, PrimitiveArray},
    buffer::NullBuffer,
    datatypes::{ArrowNativeTypeOp, ArrowPrimitiveType, DataType, Float64Type, Int64Type},
};
use std::sync::Arc;

/// It is given an array for each argument.
pub(super) type Body = fn(&[ArrayRef]) -> ArrayRef;

/// The body of a function whose arguments all have the type of its result.
pub(super) fn find(name: &str, kind: &DataType, arguments: usize) -> Option<Body> {
    Some(match (name, kind, arguments) {
        ("floor", DataType::Float64, 1) => |it| map_doubles(it[0].as_primitive(), f64::floor),
        ("ceil", DataType::Float64, 1) => |it| map_doubles(it[0].as_primitive(), f64::ceil),
        ("greatest", DataType::Float64, 1..) => extreme::<Float64Type, true>,
        ("least", DataType::Float64, 1..) => extreme::<Float64Type, false>,
        ("greatest", DataType::Int64, 1..) => extreme::<Int64Type, true>,
        ("least", DataType::Int64, 1..) => extreme::<Int64Type, false>,
        _ => return None,
    })
}

#[inline(always)]
pub(super) fn map_doubles(doubles: &Float64Array, change: impl Fn(f64) -> f64) -> ArrayRef {
    let mut values = doubles.values().to_vec();
    let each = &mut values[..];
    vectorized(
        #[inline(always)]
        move || each.iter_mut().for_each(|value| *value = change(*value)),
    );
    Arc::new(Float64Array::new(values.into(), doubles.nulls().cloned()))
}

/// Nulls are passed over.
fn extreme<T: ArrowPrimitiveType, const GREATEST: bool>(arguments: &[ArrayRef]) -> ArrayRef {
    let worst = if GREATEST { T::Native::MIN_TOTAL_ORDER } else { T::Native::MAX_TOTAL_ORDER };
    let (mut best, mut filled) = (vec![worst; arguments[0].len()], Vec::new());
    for argument in arguments {
        let mut values = &argument.as_primitive::<T>().values()[..];
        if let Some(valid) = argument.nulls() {
            values.clone_into(&mut filled);
            (!valid.inner()).set_indices().for_each(|row| filled[row] = worst);
            values = &filled;
        }
        let better = |a: T::Native, b: T::Native| if a.is_gt(b) == GREATEST { a } else { b };
        vectorized(
            #[inline(always)]
            || best.iter_mut().zip(values).for_each(|(best, &value)| *best = better(*best, value)),
        );
    }
    let valid = arguments.iter().map(|it| it.nulls().map(|it| it.inner().clone())).reduce(|a, b| Some(&a? | &b?));
    Arc::new(PrimitiveArray::<T>::new(best.into(), valid.flatten().map(NullBuffer::new)))
}

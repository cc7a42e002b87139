//! Converts between Arrow's arrays and a [`RowBuffer`].

use super::RowBuffer;
use crate::{
    Malformed,
    vector::{Vector, to_double, to_word},
};
use arrow_array::{
    Array, ArrayRef, BinaryArray, BooleanArray, Float64Array, Int64Array, StringArray, cast::AsArray, make_array,
    types::Float64Type,
};
use arrow_buffer::{BooleanBuffer, NullBuffer};
use arrow_schema::DataType;
use std::sync::Arc;

/// Whether a [`RowBuffer`] takes arrays of this type.
pub fn is_plain(kind: &DataType) -> bool {
    matches!(kind, DataType::Boolean | DataType::Utf8 | DataType::Binary) || kind.primitive_width() == Some(8)
}

fn append_bytes(to: &mut Vector, offsets: &[i32], bytes: &[u8]) {
    let shift = to.bytes.len() as i64 - i64::from(offsets[0]);
    to.is_text = true;
    to.words.extend(offsets[1..].iter().map(|&end| i64::from(end) + shift));
    to.bytes.extend_from_slice(&bytes[offsets[0] as usize..offsets[offsets.len() - 1] as usize]);
}

fn append(to: &mut Vector, array: &ArrayRef) {
    assert!(is_plain(array.data_type()));
    if let Some(valid) = array.nulls().filter(|valid| valid.null_count() > 0) {
        to.nulls.resize(to.len(), false);
        to.nulls.extend(valid.iter().map(|is_valid| !is_valid));
    }
    match array.data_type() {
        DataType::Boolean => to.words.extend(array.as_boolean().values().iter().map(i64::from)),
        DataType::Float64 => {
            to.words.extend(array.as_primitive::<Float64Type>().values().iter().map(|&it| to_word(it)))
        }
        DataType::Utf8 => append_bytes(to, array.as_string().value_offsets(), array.as_string::<i32>().values()),
        DataType::Binary => append_bytes(to, array.as_binary().value_offsets(), array.as_binary::<i32>().values()),
        _ => to.words.extend_from_slice(&array.to_data().buffer(0)[..array.len()]),
    }
}

fn into_array(from: Vector, kind: &DataType) -> Result<ArrayRef, Malformed> {
    Malformed::unless(from.is_text == matches!(kind, DataType::Utf8 | DataType::Binary))?;
    let valid = || NullBuffer::new(BooleanBuffer::collect_bool(from.len(), |row| !from.is_null(row)));
    let nulls = (!from.nulls.is_empty()).then(valid);
    Ok(match kind {
        DataType::Boolean => {
            Arc::new(BooleanArray::new(BooleanBuffer::collect_bool(from.len(), |row| from.words[row] != 0), nulls))
        }
        DataType::Float64 => {
            Arc::new(Float64Array::new(from.words.into_iter().map(to_double).collect::<Vec<_>>().into(), nulls))
        }
        DataType::Utf8 => {
            let offsets = from.offsets().map_err(|_| Malformed)?;
            Arc::new(StringArray::try_new(offsets, from.bytes.into(), nulls).map_err(|_| Malformed)?)
        }
        DataType::Binary => {
            Arc::new(BinaryArray::new(from.offsets().map_err(|_| Malformed)?, from.bytes.into(), nulls))
        }
        _ => {
            let words = Int64Array::new(from.words.into(), nulls).into_data();
            make_array(words.into_builder().data_type(kind.clone()).build().map_err(|_| Malformed)?)
        }
    })
}

impl RowBuffer {
    /// The arrays must be [plain](is_plain), and of the same types in each call.
    pub fn append(&mut self, arrays: &[ArrayRef], rows: usize) {
        self.columns.resize_with(arrays.len(), Vector::default);
        self.columns.iter_mut().zip(arrays).for_each(|(to, array)| append(to, array));
        self.len += rows;
    }

    /// One column, as an array of a [plain](is_plain) type.
    pub fn into_array(self, place: usize, kind: &DataType) -> Result<ArrayRef, Malformed> {
        into_array(self.columns.into_iter().nth(place).ok_or(Malformed)?, kind)
    }

    /// The first columns, as arrays of these [plain](is_plain) types.
    pub fn into_arrays(self, kinds: &[DataType]) -> Result<Vec<ArrayRef>, Malformed> {
        Malformed::unless(kinds.len() <= self.columns.len())?;
        self.columns.into_iter().zip(kinds).map(|(column, kind)| into_array(column, kind)).collect()
    }
}

//! Conversions between canonical text and Arrow's lists, which DataFusion's `UNNEST` takes and its `ARRAY_AGG` returns.

use super::typed::as_element;
use crate::typing::{element_of, is_nested, list_of};
use crate::{
    error::{invalid, spend},
    functions::array_text,
    typing::values,
};
use baton_types::{ColumnType, Value, json};
use datafusion::{
    arrow::{
        array::{Array, ArrayRef, AsArray, ListArray, RecordBatch, StringArray},
        buffer::OffsetBuffer,
        compute::cast,
        datatypes::{DataType, Field, FieldRef},
    },
    common::ScalarValue,
    error::Result,
    logical_expr::{ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility},
};
use std::{any::Any, sync::Arc};

/// Converts an array's canonical text to an Arrow list. Elements that are arrays or JSON stay canonical text.
pub fn of_text(text: Expr, element: &DataType) -> Expr {
    let element = if is_nested(element) { ColumnType::Json } else { values::nearest_kind(element) };
    Conversion::ToList(element).call(text)
}

/// Converts an Arrow list to an array's canonical text. `has_texts` says that the elements are canonical text already.
pub fn to_text(list: Expr, has_texts: bool) -> Expr {
    Conversion::ToText { has_texts }.call(list)
}

/// If [`of_text`] made this call: the text, and the type of its elements.
pub fn listed(list: &Expr) -> Option<(&Expr, ColumnType)> {
    let Expr::ScalarFunction(call) = list else { return None };
    match (call.func.inner().as_ref() as &dyn Any).downcast_ref()? {
        Function(Conversion::ToList(element), _) => Some((call.args.first()?, *element)),
        _ => None,
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Conversion {
    ToList(ColumnType),
    ToText { has_texts: bool },
}

impl Conversion {
    fn call(self, argument: Expr) -> Expr {
        ScalarUDF::from(Function(self, Signature::any(1, Volatility::Immutable))).call(vec![argument])
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Function(Conversion, Signature);

impl ScalarUDFImpl for Function {
    fn name(&self) -> &str {
        if matches!(self.0, Conversion::ToList(_)) { "elements" } else { "array_of_elements" }
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(if let Conversion::ToList(element) = self.0 { list_of(element.arrow()) } else { DataType::Utf8 })
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let given = call.args[0].to_array(call.number_rows)?;
        Ok(ColumnarValue::Array(match self.0 {
            Conversion::ToList(element) => lists(&cast(&given, &DataType::Utf8)?, element)?,
            Conversion::ToText { has_texts } => texts(&given, has_texts)?,
        }))
    }
}

/// A result with Arrow's own types for its arrays and dates, as other tools want them. JSON stays text.
pub fn with_arrow_types(rows: &RecordBatch) -> Result<RecordBatch> {
    let convert = |(field, column): (&FieldRef, &ArrayRef)| {
        let column = match ColumnType::of_field(field) {
            ColumnType::Date => cast(column, &DataType::Date32)?,
            kind => kind.element().map_or(Ok(column.clone()), |element| lists(column, element))?,
        };
        Ok((field.name().clone(), column, true))
    };
    let columns = rows.schema_ref().fields().iter().zip(rows.columns()).map(convert);
    Ok(RecordBatch::try_from_iter_with_nullable(columns.collect::<Result<Vec<_>>>()?)?)
}

fn lists(texts: &ArrayRef, element: ColumnType) -> Result<ArrayRef> {
    let (mut elements, mut lengths) = (Vec::new(), Vec::with_capacity(texts.len()));
    for text in texts.as_string::<i32>().iter().map(Option::unwrap_or_default) {
        spend(text.len())?;
        let before = elements.len();
        elements.extend(json::elements(text).into_iter().flatten());
        lengths.push(elements.len() - before);
    }
    let elements = elements.into_iter();
    let values: ArrayRef = match element {
        ColumnType::String => Arc::new(StringArray::from_iter(elements.map(json::scalar_text))),
        ColumnType::Json => Arc::new(StringArray::from_iter(elements.map(|it| (it != json::NULL).then_some(it)))),
        // Only a series has times, as their milliseconds.
        ColumnType::Timestamp => {
            values::array(elements.map(|text| Ok(json::to_value(text, ColumnType::Long))), element)?
        }
        _ => values::array(elements.map(|text| Ok(json::to_value(text, element))), element)?,
    };
    let (field, offsets) = (Field::new_list_field(element.arrow(), true), OffsetBuffer::from_lengths(lengths));
    Ok(Arc::new(ListArray::try_new(field.into(), offsets, values, texts.nulls().cloned())?))
}

fn texts(lists: &ArrayRef, has_texts: bool) -> Result<ArrayRef> {
    let wrong_type = || invalid("ARRAY_AGG does not take values of this type");
    let element = as_element(element_of(lists.data_type()).ok_or_else(wrong_type)?);
    let text = |elements: Option<ArrayRef>| {
        let Some(elements) = elements else { return Ok(Value::Null) };
        let elements = cast(&elements, &element)?;
        let text = |place| match values::value(&ScalarValue::try_from_array(&elements, place)?) {
            Some(Value::String(text)) if has_texts => Ok(text),
            value => Ok(json::of_scalar(&value.ok_or_else(wrong_type)?)),
        };
        array_text((0..elements.len()).map(text).collect::<Result<Vec<_>>>()?)
    };
    values::array(lists.as_list::<i32>().iter().map(text), ColumnType::String)
}

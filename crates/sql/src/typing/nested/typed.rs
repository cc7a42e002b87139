//! A lowered expression together with the type that it had, and conversions between such types.

use crate::{
    functions,
    typing::{JSON, Type, element_of, is_nested, list_of, lowered_type, shown_kind, values},
};
use baton_types::{ColumnType, json};
use datafusion::{
    arrow::datatypes::DataType,
    logical_expr::{Expr, cast, lit},
    scalar::ScalarValue,
};

/// A lowered expression, with the type that it had before lowering.
#[derive(Clone)]
pub struct Typed {
    pub expr: Expr,
    pub kind: DataType,
}

/// A call to one of the functions of text.
pub fn call(name: &str, arguments: impl Into<Vec<Expr>>) -> Expr {
    functions::call(name, None, arguments.into())
}

/// The type that a value has as an element of an array. As in Druid, a time is its milliseconds there, and so
/// is an interval.
pub fn as_element(kind: &DataType) -> DataType {
    match values::nearest_kind(kind) {
        _ if kind.is_null() || is_nested(kind) => kind.clone(),
        _ if Type::of(kind).is_interval() => DataType::Int64,
        ColumnType::Timestamp => DataType::Int64,
        scalar => scalar.arrow(),
    }
}

/// The type of element that holds the values of both, if there is one.
pub fn common_element(left: &DataType, right: &DataType) -> Option<DataType> {
    use DataType::{Float64, Int64, List, Null, Utf8};
    Some(match (left, right) {
        _ if left == right => left.clone(),
        (Null, other) | (other, Null) => other.clone(),
        (List(left), List(right)) => list_of(common_element(left.data_type(), right.data_type())?),
        (&JSON, _) | (_, &JSON) => JSON,
        (Int64, Float64) | (Float64, Int64) => Float64,
        (Utf8, other) | (other, Utf8) if !is_nested(other) => Utf8,
        _ => return None,
    })
}

/// What `JSON_VALUE` gives, as a number or a boolean.
pub fn read_scalar(text: Expr, to: &DataType) -> Expr {
    match to {
        DataType::Int64 => call(json::LONG_FUNCTION, [text]),
        DataType::Float64 => call(json::DOUBLE_FUNCTION, [text]),
        DataType::Boolean => call("as_boolean", [text]),
        DataType::Utf8 => text,
        other => cast(text, other.clone()),
    }
}

impl Typed {
    pub fn new(expr: Expr, kind: DataType) -> Self {
        Self { expr, kind }
    }

    /// The value that this canonical text stands for.
    pub fn of_json(text: Expr, kind: DataType) -> Self {
        if is_nested(&kind) {
            return Self::new(text, kind);
        }
        let kind = if kind.is_null() { DataType::Utf8 } else { kind };
        Self::new(read_scalar(call(json::VALUE_FUNCTION, [text, lit("$")]), &kind), kind)
    }

    /// Returns the value's canonical text. A string becomes a JSON string, and is not parsed.
    pub fn json(self) -> Expr {
        match as_element(&self.kind) {
            kind if is_nested(&kind) => self.expr,
            DataType::Null => lit(ScalarValue::Utf8(None)),
            DataType::Utf8 => call("string_to_json", [self.scalar(&DataType::Utf8)]),
            DataType::Float64 => call("double_to_json", [self.scalar(&DataType::Float64)]),
            kind => cast(self.scalar(&kind), DataType::Utf8),
        }
    }

    fn scalar(self, to: &DataType) -> Expr {
        if self.kind == *to { self.expr } else { cast(self.expr, to.clone()) }
    }

    /// Casts the value to the type `to`. Returns `None` if there is no such cast.
    pub fn to(self, to: &DataType) -> Option<Expr> {
        Some(match (element_of(&self.kind), element_of(to)) {
            _ if self.kind == *to => self.expr,
            _ if self.kind.is_null() => cast(self.expr, lowered_type(to)),
            (Some(from), Some(to)) if has_text_of(from, to) => self.expr,
            (_, Some(&JSON)) => call("json_query_array", [self.json(), lit("$")]),
            (_, Some(element)) if is_nested(element) => return None,
            (_, Some(element)) => call("array_convert", [self.json(), lit(shown_kind(&as_element(element)).name())]),
            _ if *to == JSON && self.kind == DataType::Utf8 => call(crate::functions::json::parser(), [self.expr]),
            _ if *to == JSON => self.json(),
            _ if is_nested(&self.kind) && to.is_string() => Self::new(self.expr, DataType::Utf8).scalar(to),
            _ if self.kind == JSON => Self::of_json(self.expr, to.clone()).expr,
            (Some(_), None) => return None,
            (None, None) => self.scalar(to),
        })
    }

    /// The type of its elements. A scalar counts as an array of one, as a string does in Druid.
    pub fn element(&self) -> DataType {
        element_of(&self.kind).cloned().unwrap_or_else(|| as_element(&self.kind))
    }

    /// Casts the value to an array whose elements have the type `element`.
    pub fn array(self, element: &DataType) -> Option<Expr> {
        self.to(&list_of(element.clone()))
    }

    /// Like [`Self::array`], but an element that does not convert is an error, and not a null.
    pub fn array_or_error(self, element: &DataType) -> Option<Expr> {
        let own = self.element();
        let always_fits = own.is_null() || common_element(&own, element).as_ref() == Some(element);
        if always_fits || is_nested(element) {
            return self.array(element);
        }
        Some(call("array_cast", [self.json(), element_name(element)]))
    }

    /// For an array or JSON, returns a string that sorts as the value does. Any other value is returned unchanged.
    pub fn sort_key(self) -> Expr {
        match element_of(&self.kind) {
            _ if shown_kind(&self.kind) == ColumnType::Json => call(json::SORT_KEY_FUNCTION, [self.expr]),
            Some(element) => call("array_sort_key", [self.expr, element_name(element)]),
            None => self.expr,
        }
    }
}

/// How the functions of text are told the type of an array's elements.
pub fn element_name(element: &DataType) -> Expr {
    lit(if is_nested(element) { ColumnType::Json } else { shown_kind(element) }.name())
}

/// Whether the canonical text of every value of one type is also that of a value of the other.
fn has_text_of(from: &DataType, to: &DataType) -> bool {
    match (element_of(from), element_of(to)) {
        (Some(from), Some(to)) => has_text_of(from, to),
        _ => from.is_null() || *to == JSON || as_element(from) == as_element(to),
    }
}

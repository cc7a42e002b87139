//! PostgreSQL's way to write an array as a string, such as `'{a,"b c"}'`. Its drivers send lists so, often without a type.

use super::typed::Typed;
use crate::typing::{element_of, list_of};
use baton_pg_catalog::arrays;
use baton_types::{Value, json};
use datafusion::{arrow::datatypes::DataType, logical_expr::lit};

/// Whether a string may be an array literal. The meaning of such a string depends on its context, so the planner must
/// see it, and the plan cache must not replace it with a parameter.
pub fn may_be_array(text: &str) -> bool {
    text.trim_start().starts_with('{')
}

/// The elements of a string in braces, or `None` if it is no such string.
pub fn elements(text: &str) -> Option<Vec<Option<String>>> {
    may_be_array(text).then(|| arrays::parse(text, usize::MAX))?
}

impl Typed {
    pub fn is_array_literal(&self) -> bool {
        self.expr.as_literal().and_then(|it| it.try_as_str()?).is_some_and(may_be_array)
    }

    /// For a place that needs an array of `element`. A string literal in braces becomes one, and any other value stays as it is.
    /// `None` if the literal is malformed.
    pub fn read_array_literal(self, element: &DataType) -> Option<Self> {
        let literal = self.expr.as_literal().and_then(|it| it.try_as_str()?);
        let Some(text) = literal.filter(|text| may_be_array(text)) else { return Some(self) };
        let element = if element.is_numeric() || *element == DataType::Boolean { element } else { &DataType::Utf8 };
        let canonical = |text: Option<String>| {
            Some(json::of_scalar(&text.map_or(Some(Value::Null), |text| read_element(text, element))?))
        };
        let elements: Vec<_> = elements(text)?.into_iter().map(canonical).collect::<Option<_>>()?;
        Some(Self::new(lit(json::array(elements)), list_of(element.clone())))
    }

    /// Like [`Self::read_array_literal`], where `other` says what kind of array is needed, if any.
    pub fn read_array_literal_like(self, other: &DataType) -> Option<Self> {
        match element_of(other) {
            Some(element) => self.read_array_literal(element),
            None => Some(self),
        }
    }
}

fn read_element(text: String, kind: &DataType) -> Option<Value> {
    match (kind, text.to_ascii_lowercase().as_str()) {
        (DataType::Utf8, _) => Some(Value::String(text)),
        (DataType::Boolean, "t" | "true") => Some(Value::Boolean(true)),
        (DataType::Boolean, "f" | "false") => Some(Value::Boolean(false)),
        (DataType::Int64, digits) => digits.parse().ok().map(Value::Long),
        (DataType::Float64, digits) => digits.parse().ok().map(Value::Double),
        _ => None,
    }
}

//! Arrays and JSON values, which are stored as strings that hold their *canonical text*.
//!
//! Canonical text is JSON without white space, with each object's members in order of name and none twice, and with one
//! spelling for each string, integer and double. An array of scalars is a JSON array whose elements have its type or are
//! null. So equal arrays have equal bytes: a dictionary holds each once, and comparing, grouping and counting them need no
//! parser. JSON may have `1` or `1.0` in the same place, and is compared by its [`equality_key`].
//!
//! Everything that reads canonical text gives some answer for any other text too, and never panics.

mod canonical;
mod equality;
mod long_numbers;
mod order;
mod path;
pub mod path_column;
mod read;

pub use canonical::{Mismatch, canonical, canonical_of, of_scalar};
pub use equality::{equality_key, spellings};
pub use long_numbers::{is_long_number, loses_digits_as_double, quote_long_numbers};
pub use order::{KEY_SEPARATOR, sort_key};
pub use path::{Path, Step};
pub use read::{NULL, elements, members, scalar_text, to_boolean, to_double, to_long, to_value};

/// The scalar function that gives the [`scalar_text`] at a [`Path`], and those that apply [`to_long`] and [`to_double`].
pub const VALUE_FUNCTION: &str = "json_value";
pub const LONG_FUNCTION: &str = "as_long";
pub const DOUBLE_FUNCTION: &str = "as_double";
/// The scalar function that turns `true` into `1` and `false` into `0`, before a value is compared with a number.
pub const BOOLEAN_DIGIT_FUNCTION: &str = "boolean_to_digit";
/// The scalar function that applies [`sort_key`].
pub const SORT_KEY_FUNCTION: &str = "json_sort_key";
/// The scalar function that applies [`equality_key`].
pub const EQUALITY_KEY_FUNCTION: &str = "json_equality_key";

/// The text of an array that has these elements, each of which is canonical text.
pub fn array(elements: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    let mut text = String::from("[");
    for element in elements {
        if text.len() > 1 {
            text.push(',');
        }
        text.push_str(element.as_ref());
    }
    text + "]"
}

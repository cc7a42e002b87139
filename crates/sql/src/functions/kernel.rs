//! Runs the scalar functions inside scans, on the nodes that hold the data. See [`baton_types::functions`].

use super::{Library, address, calendar::parse_zone, printf, regexp, scalar::MAX_STRING_BYTES, vectorized};
use crate::{error::classify, typing::values};
use baton_types::{
    ColumnType, QueryError, Value, Zone,
    datasketch::MAX_UNION_TEXT_BYTES,
    functions::{Kernel, WorstCase},
    json::{self, Path},
    scan::{Call, Expr},
};
use datafusion::{
    arrow::{
        array::ArrayRef,
        compute::{CastOptions, cast_with_options},
        datatypes::{Field, FieldRef},
    },
    common::{ScalarValue, format::DEFAULT_CAST_OPTIONS},
    config::ConfigOptions,
    error::Result,
    logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF},
};
use std::{
    collections::BTreeSet,
    sync::{Arc, LazyLock},
};

/// The total functions, which return a result for any arguments. We assume that any other function can fail, unless
/// [`is_total`] can tell otherwise from its arguments.
const TOTAL: &str = "acos array_contains array_element array_first_match array_length array_overlap as_boolean as_double \
    as_long asin atan atan2 boolean_to_digit bitwise_and bitwise_complement bitwise_or bitwise_shift_left \
    bitwise_shift_right bitwise_xor cbrt ceil contains_string cos degrees ends_with exp floor greatest icontains_string \
    initcap isnan least length ln log log10 log2 lower radians reverse signum sin sqrt starts_with strpos tan \
    timestamp_to_millis try_cast upper ipv4_parse ipv4_stringify strpos_from text_to_equal_double text_to_equal_long \
    text_to_long text_to_long_ceil text_to_long_floor try_text_to_boolean empty_to_null fold_case logarithm \
    digits_to_equal_long digits_to_long digits_to_long_ceil digits_to_long_floor json_equality_key first_known text_to_double \
    ascii md5 octet_length sha256 to_hex url_decode url_extract_fragment url_extract_host url_extract_parameter url_extract_path \
    url_extract_port url_extract_protocol url_extract_query json_scalar_equality_key json_scalar_sort_key json_scalar_of_sort_key \
    json_scalar_comparison try_fit_decimal try_millis_to_timestamp to_theta to_hll to_hll_utf8";

/// Arithmetic on a position in a string cannot overflow if the position is at most this.
const MAX_STRING_POSITION: i64 = 1 << 30;

/// What a function of a few numbers takes at most, and one that reads a calendar or formats a number, in nanoseconds.
const CALL_NANOS: usize = 50;
const SLOW_CALL_NANOS: usize = 500;
/// What a function takes at most for each byte that it reads or writes, as when it changes the case of Greek text.
const BYTE_NANOS: usize = 4;
/// The text of any number or time fits in this many bytes.
const NUMBER_BYTES: usize = 400;
/// Bounds on a string's length are capped here, so that those of nested calls cannot overflow. No scan may make a
/// string this long, so the cap changes no decision.
const UNBOUNDED_BYTES: usize = 1 << 40;
/// The text of any digest fits in this many bytes.
const DIGEST_BYTES: usize = 64;
/// The most bytes of one character in UTF-8.
const CHARACTER_BYTES: usize = 4;
/// Changing the case of a text makes it at most this many times longer, however often that is done.
pub const CASE_GROWTH: usize = 3;
/// How much longer the result of `TIME_FORMAT` can be than its pattern.
const FORMAT_GROWTH: usize = 32;
/// How much longer a regular expression can be once it is translated from Java's syntax.
const PATTERN_GROWTH: usize = 16;

/// How much longer an array or JSON value can be than what it is made from, as when `1,` gets a sort key of 17 bytes.
const NESTED_GROWTH: usize = 9;
/// What a function of arrays or JSON takes at most for each byte that it reads, as when it hashes one-digit elements.
const NESTED_BYTE_NANOS: usize = 30;

pub(super) static LIBRARY: LazyLock<Library> = LazyLock::new(Library::new);
static OPTIONS: LazyLock<Arc<ConfigOptions>> = LazyLock::new(Arc::default);

/// Lets the scans of this process call functions. Every node must do this before it scans.
pub fn install_functions() {
    baton_types::functions::install(|call| Ok(Box::new(BoundCall::new(call)?)));
}

/// The names that a scan may call.
pub fn scan_function_names() -> BTreeSet<String> {
    let ours = super::scalar_names().chain([Call::CAST, Call::TRY_CAST]).map(String::from);
    ours.chain(LIBRARY.scalars.keys().cloned()).collect()
}

/// Whether the function gives a result for any values of those arguments that are not literals.
fn is_total(name: &str, arguments: &[Expr], kind: ColumnType) -> bool {
    let is_small = |argument: &Expr| matches!(argument, Expr::Literal(Value::Long(1..=MAX_STRING_POSITION), _));
    match (name, arguments) {
        (Call::CAST, _) => kind == ColumnType::String,
        ("round" | "trunc", _) => kind == ColumnType::Double,
        ("btrim" | "ltrim" | "rtrim", [_]) => true,
        ("left" | "right" | "substr", [_, places @ ..]) => places.iter().all(is_small),
        ("split_part", [_, _, place]) => is_small(place),
        ("ipv4_match" | "ipv6_match", [_, Expr::Literal(Value::String(subnet), _)]) => address::is_subnet(name, subnet),
        ("time_extract", [Expr::TimeFloor(_), Expr::Literal(Value::String(field), _), zone @ ..]) => {
            let is_zone = |zone: &Expr| matches!(zone, Expr::Literal(Value::String(it), _) if parse_zone(it).is_ok());
            super::time::is_field(field) && zone.iter().all(is_zone)
        }
        (json::VALUE_FUNCTION | "json_query", [_, Expr::Literal(Value::String(path), _)]) => {
            path.parse::<Path>().is_ok()
        }
        _ => never_fails(name),
    }
}

/// Whether the function gives a result whatever its arguments are.
pub fn never_fails(name: &str) -> bool {
    TOTAL.split(' ').any(|total| total == name)
}

/// Builds a scan's call of a function, and works out whether the call can fail.
pub fn call(name: &str, arguments: Vec<Expr>, kind: ColumnType, zone: Option<Zone>) -> Expr {
    let is_total = is_total(name, &arguments, kind);
    // The bound on a string that is made from a computed one grows with each level, until a scan refuses it as too costly.
    let is_computed = |argument: &Expr| !matches!(argument, Expr::Column(_) | Expr::Literal(..));
    let may_grow = kind == ColumnType::String
        && ![super::EMPTY_TO_NULL, json::BOOLEAN_DIGIT_FUNCTION, json::EQUALITY_KEY_FUNCTION].contains(&name)
        && ![super::json::SCALAR_EQUALITY_KEY, super::json::SCALAR_SORT_KEY, super::json::SCALAR_OF_SORT_KEY]
            .contains(&name)
        && arguments.iter().any(|it| it.kind() == kind && is_computed(it));
    let call = Call { zone, ..Call::new(name, arguments, kind, !is_total || may_grow) };
    Expr::Call(Box::new(call.under(crate::pushdown::zone_rules())))
}

/// The literal that a call of literals gives, or `None` if it fails. Any other expression is returned as it is.
pub fn fold(value: Expr) -> Option<Expr> {
    match &value {
        Expr::Call(call) if call.arguments.iter().all(|argument| matches!(argument, Expr::Literal(..))) => {
            let result = BoundCall::new(call).ok()?.invoke(Vec::new(), 1).ok()?;
            Some(Expr::Literal(values::value(&ScalarValue::try_from_array(&result, 0).ok()?)?, call.kind))
        }
        _ => Some(value),
    }
}

/// Strips from `value` the calls that return null exactly when their argument is null. If a column is left, a null
/// check can read it without computing anything.
pub fn null_source(value: &Expr) -> &Expr {
    /// These give null only for null.
    const STRICT: [&str; 9] =
        ["btrim", "initcap", json::EQUALITY_KEY_FUNCTION, "length", "lower", "ltrim", "reverse", "rtrim", "upper"];
    match value {
        Expr::Call(call) if call.arguments.len() == 1 && STRICT.contains(&call.name.as_str()) => {
            null_source(&call.arguments[0])
        }
        _ => value,
    }
}

/// The JSON value of which `value` is the equality key, if it is one.
pub fn keyed_json(value: &Expr) -> Option<&Expr> {
    match value {
        Expr::Call(call) if call.name == json::EQUALITY_KEY_FUNCTION => call.arguments.first(),
        _ => None,
    }
}

/// Whether `name` is a function of arrays or JSON.
fn is_nested(name: &str) -> bool {
    super::array::FUNCTIONS.iter().chain(super::json::FUNCTIONS).any(|it| it.names == name)
}

enum Body {
    Function(Arc<ScalarUDF>),
    Cast(CastOptions<'static>),
    Vectorized(vectorized::Body),
}

/// A scan's call with its function looked up and its literals converted, ready to be applied to batches of rows.
struct BoundCall {
    name: String,
    body: Body,
    /// Each argument's value, if it is a literal.
    literals: Vec<Option<ScalarValue>>,
    arguments: Vec<FieldRef>,
    result: FieldRef,
}

impl BoundCall {
    fn new(call: &Call) -> Result<Self, QueryError> {
        let body = match call.name.as_str() {
            Call::CAST => Body::Cast(DEFAULT_CAST_OPTIONS),
            Call::TRY_CAST => Body::Cast(CastOptions { safe: true, ..DEFAULT_CAST_OPTIONS }),
            name if call.arguments.iter().all(|it| it.kind() == call.kind)
                && let Some(body) = vectorized::find(name, &call.kind.arrow(), call.arguments.len()) =>
            {
                Body::Vectorized(body)
            }
            name => {
                let function =
                    super::scalar_under(name, call.zone, call.rules).or_else(|| LIBRARY.scalars.get(name).cloned());
                Body::Function(function.ok_or_else(|| QueryError::Unsupported(format!("a node lacks {name}")))?)
            }
        };
        let literal = |argument: &Expr| match argument {
            Expr::Literal(value, kind) => Some(values::scalar(value.clone(), *kind)),
            _ => None,
        };
        let field = |kind: ColumnType| Arc::new(Field::new("", kind.arrow(), true));
        Ok(Self {
            name: call.name.clone(),
            body,
            literals: call.arguments.iter().map(literal).collect(),
            arguments: call.arguments.iter().map(|argument| field(argument.kind())).collect(),
            result: field(call.kind),
        })
    }

    fn invoke(&self, columns: Vec<ArrayRef>, rows: usize) -> Result<ArrayRef> {
        let mut columns = columns.into_iter();
        let argument = |literal: &Option<ScalarValue>| match literal {
            Some(literal) => ColumnarValue::Scalar(literal.clone()),
            None => ColumnarValue::Array(columns.next().expect("there is a column for each other argument")),
        };
        let args: Vec<_> = self.literals.iter().map(argument).collect();
        match &self.body {
            Body::Cast(options) => Ok(cast_with_options(&args[0].to_array(rows)?, self.result.data_type(), options)?),
            Body::Vectorized(body) => {
                Ok(body(&args.into_iter().map(|it| it.into_array(rows)).collect::<Result<Vec<_>>>()?))
            }
            Body::Function(function) => {
                // Given only scalars, some functions return an array of one row, whatever the number of rows.
                let is_constant = self.literals.iter().all(Option::is_some);
                let call = ScalarFunctionArgs {
                    args,
                    arg_fields: self.arguments.clone(),
                    number_rows: if is_constant { 1 } else { rows },
                    return_field: self.result.clone(),
                    config_options: OPTIONS.clone(),
                };
                match function.invoke_with_args(call)? {
                    ColumnarValue::Array(one) if is_constant => {
                        ScalarValue::try_from_array(&one, 0)?.to_array_of_size(rows)
                    }
                    result => result.into_array_of_size(rows),
                }
            }
        }
    }

    fn literal(&self, place: usize) -> Option<Value> {
        values::value(self.literals.get(place)?.as_ref()?)
    }

    /// The bytes of the longest result, given those of each argument.
    fn longest_result(&self, bytes: &[usize]) -> usize {
        if *self.result.data_type() != ColumnType::String.arrow() {
            return 0;
        }
        let bytes_of = |place: usize| bytes.get(place).copied().unwrap_or(0);
        let count = match self.literal(1) {
            Some(Value::Long(count)) => count.max(0) as usize,
            _ => usize::MAX,
        };
        let text = bytes_of(0);
        // Our functions refuse to make a longer string than this.
        let capped = |bytes: usize| bytes.min(text.max(MAX_STRING_BYTES));
        match self.name.as_str() {
            "concat" => capped(bytes.iter().sum()),
            "concat_ws" => capped(bytes.iter().sum::<usize>().saturating_add(text.saturating_mul(bytes.len()))),
            "md5" | "sha256" => DIGEST_BYTES,
            "to_theta" | "to_hll" | "to_hll_utf8" => DIGEST_BYTES,
            // Each two bytes of an array can become a hash of eight, and a few coupons the registers of an HLL.
            name if super::sketch_values::defines(name) => (NUMBER_BYTES + NESTED_GROWTH * bytes.iter().sum::<usize>())
                .min(MAX_UNION_TEXT_BYTES.max(NESTED_GROWTH * text)),
            "url_encode" => capped(3 * text),
            super::series::OF_LONGS | super::series::OF_TIMES => super::series::MAX_BYTES,
            "repeat" => capped(text.saturating_mul(count)),
            "lpad" | "rpad" => count.min(MAX_STRING_BYTES) * CHARACTER_BYTES,
            "replace" => capped(text.saturating_mul(bytes_of(2).max(1))),
            // Each of the matches, which may be empty, gets a replacement that may repeat the match.
            "regexp_replace" | super::REPLACE_ANY_GROUP | super::POSTGRES_REPLACE => {
                capped((2 * text + 1).saturating_mul(bytes_of(2) + 1))
            }
            "java_pattern" | super::POSTGRES_CLASSES => capped(text.saturating_mul(PATTERN_GROWTH)),
            "like_escape" => capped(2 * text),
            "string_format" => {
                let pattern = self.literals[0].as_ref().and_then(|literal| literal.try_as_str().flatten());
                printf::longest_result(pattern, bytes)
            }
            // Each byte may become a replacement character.
            "decode_base64_utf8" => CHARACTER_BYTES * text,
            "ipv4_stringify" => "255.255.255.255".len(),
            "lower" | "upper" | "initcap" | super::FOLD_CASE => CASE_GROWTH * text,
            "array_element" | json::BOOLEAN_DIGIT_FUNCTION | json::VALUE_FUNCTION | "json_query" => text,
            json::EQUALITY_KEY_FUNCTION | super::json::CHECKED_PATH => text,
            super::json::SCALAR_EQUALITY_KEY | super::json::SCALAR_OF_SORT_KEY => text,
            super::json::SCALAR_SORT_KEY => NUMBER_BYTES + 2 * text,
            "array_slice" => match self.literal(2) {
                Some(Value::Long(end)) => {
                    capped(text.saturating_add(NESTED_GROWTH.saturating_mul(end.max(0) as usize)))
                }
                _ => capped(if bytes.len() > 2 { usize::MAX } else { text }),
            },
            "array_to_string" => capped(text.saturating_mul(bytes_of(1) + 1)),
            "array_sort_key" => NESTED_GROWTH * text,
            json::SORT_KEY_FUNCTION => capped((NESTED_GROWTH + 1).saturating_mul(text + 1)),
            "json_paths" => capped(NESTED_GROWTH.saturating_mul(text + 1).saturating_mul(text + 1)),
            name if name == "regexp_split" || is_nested(name) => {
                capped(NUMBER_BYTES + NESTED_GROWTH * (bytes.iter().sum::<usize>() + bytes.len()))
            }
            "translate" => CHARACTER_BYTES * text,
            "time_format" | super::time::TO_CHAR | super::time::LOCAL_TO_CHAR => {
                NUMBER_BYTES + FORMAT_GROWTH * bytes_of(1)
            }
            _ if *self.arguments[0].data_type() != ColumnType::String.arrow() => NUMBER_BYTES,
            _ => bytes.iter().copied().max().unwrap_or(0),
        }
    }
}

impl Kernel for BoundCall {
    fn worst_case(&self, longest: &[usize]) -> WorstCase {
        let mut columns = longest.iter().copied();
        let bytes_of = |literal: &Option<ScalarValue>| match literal {
            Some(literal) => literal.try_as_str().flatten().map_or(0, str::len),
            None => columns.next().unwrap_or(0),
        };
        let bytes: Vec<usize> = self.literals.iter().map(bytes_of).collect();
        let (name, longest) = (self.name.as_str(), self.longest_result(&bytes).min(UNBOUNDED_BYTES));
        let is_regexp = self.may_overrun();
        let extra_nanos = match name {
            // These may compare each character of one argument with each of another.
            "btrim" | "ltrim" | "rtrim" | "translate" => bytes[0].saturating_mul(bytes.get(1).copied().unwrap_or(1)),
            "round" | "trunc" | "ipv4_match" | "ipv6_match" | "ipv4_stringify" | "md5" | "sha256" => SLOW_CALL_NANOS,
            "string_format" => SLOW_CALL_NANOS * bytes[0],
            _ if is_regexp => {
                let pattern = self.literals[1].as_ref().and_then(|literal| literal.try_as_str().flatten());
                let divides_matches = [super::POSTGRES_EXTRACT, super::POSTGRES_REPLACE].contains(&name);
                regexp::usual_nanos(bytes[0], pattern) + if divides_matches { CALL_NANOS * bytes[0] } else { 0 }
            }
            _ if is_nested(name) => NESTED_BYTE_NANOS * bytes.iter().sum::<usize>(),
            _ if super::sketch_values::defines(name) => SLOW_CALL_NANOS,
            _ if super::time::defines(name) => SLOW_CALL_NANOS,
            _ => 0,
        };
        // What a pattern's replacement really writes is far less than the most that it could, and is reported as it goes.
        let written = if is_regexp { bytes[0] } else { longest };
        let linear_nanos = CALL_NANOS + BYTE_NANOS * (bytes.iter().sum::<usize>() + written);
        WorstCase { nanos: linear_nanos.saturating_add(extra_nanos), longest }
    }

    fn may_overrun(&self) -> bool {
        self.name.starts_with("regexp_")
    }

    fn apply(&self, columns: Vec<ArrayRef>, rows: usize) -> Result<ArrayRef, QueryError> {
        self.invoke(columns, rows).map_err(classify)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn vectorized_functions_agree_with_the_library() {
        let longs = [i64::MIN, -1, 0, 7, i64::MAX].map(Value::Long);
        let doubles = [f64::NEG_INFINITY, -0.5, 0.0, 2.5, 1e300, f64::INFINITY, f64::NAN].map(Value::Double);
        let calls = [("floor", 1), ("ceil", 1), ("greatest", 2), ("least", 2), ("greatest", 3), ("least", 3)];
        for (kind, numbers, calls) in
            [(ColumnType::Long, &longs[..], &calls[2..]), (ColumnType::Double, &doubles, &calls)]
        {
            for (&(name, count), nulls) in calls.iter().flat_map(|call| (0..4).map(move |nulls| (call, nulls))) {
                let column = |nth: usize| {
                    let beyond = if nth < nulls { &Value::Null } else { &numbers[0] };
                    values::array(
                        (0..512).map(|row| Ok(numbers.get(row >> (3 * nth) & 7).unwrap_or(beyond).clone())),
                        kind,
                    )
                    .unwrap()
                };
                let argument = Expr::Column(baton_types::Column { name: "x".into(), kind });
                let mut bound = BoundCall::new(&Call::new(name, vec![argument; count], kind, false)).unwrap();
                assert!(matches!(bound.body, Body::Vectorized(_)));
                let ours = bound.invoke((0..count).map(column).collect(), 512).unwrap();
                bound.body = Body::Function(LIBRARY.scalars[name].clone());
                assert_eq!(&ours, &bound.invoke((0..count).map(column).collect(), 512).unwrap(), "{name} of {kind}");
            }
        }
    }
}

//! Druid's array and JSON functions, as a query calls them. Each is lowered to calls of functions that work on
//! canonical text.

use super::{
    equality::has_json,
    lists,
    typed::{Typed, as_element, call, common_element, element_name},
};
use crate::{
    error::{invalid, unsupported},
    functions::conversion::EXACT_ELEMENTS,
    typing::{JSON, element_of, is_nested, list_of},
};
use baton_types::json::{self, Path};
use datafusion::{
    arrow::datatypes::DataType::{self, Boolean, Int64, Utf8},
    error::Result,
    logical_expr::{
        ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, cast,
        expr::ScalarFunction, lit, when,
    },
};
use std::{any::Any, sync::Arc};

/// Calls that only [`super::syntax`], [`super::equality`] and [`crate::typing`] write.
pub const MAKE_ARRAY: &str = "make_array";
pub const CAST_TO_ARRAY: &str = "cast_to_array";
pub const TRY_CAST_TO_ARRAY: &str = "try_cast_to_array";
pub const CAST_TO_JSON: &str = "cast_to_json";
pub const HAS_ALL: &str = "array_has_all";
pub const OVERLAPS: &str = "arrays_overlap";
pub const OF_LIST: &str = "array_of_list";
pub const TO_LIST: &str = "array_to_list";
pub const FLATTEN: &str = "flatten_arrays";
pub const SORTED_SET: &str = "sorted_set";
pub const SORT_KEY: &str = "sort_key_of";
pub const OF_SORT_KEY: &str = "json_of_sort_key";
pub const EQUALITY_KEY: &str = "equality_key_of";
pub const OF_GROUP: &str = "json_of_group";
pub const EXACT_LONGS: &str = "exact_longs";
pub const UNNESTED: &str = "unnested";
pub const TO_ARRAY: &str = "mv_to_array";

pub const TO_JSON_STRING: &str = "to_json_string";

/// The functions that compare the elements of their arguments.
const COMPARING: [&str; 8] = [
    "any_equals",
    "array_contains",
    "array_offset_of",
    "array_ordinal_of",
    "array_overlap",
    "scalar_in_array",
    HAS_ALL,
    OVERLAPS,
];

/// The definition of one function: its names, its arguments and how it is lowered.
#[derive(Debug)]
struct Form {
    /// The function's names, separated by spaces.
    names: &'static str,
    /// A description of the arguments, for the error message when a call does not match them.
    takes: &'static str,
    /// Lowers a call. Returns `None` if the arguments have the wrong number or types.
    lower: fn(Vec<Typed>) -> Option<Typed>,
}

const fn form(names: &'static str, takes: &'static str, lower: fn(Vec<Typed>) -> Option<Typed>) -> Form {
    Form { names, takes, lower }
}

const CASTABLE: &str = "a scalar, an array, JSON, or a string in braces whose elements have the type";

const FORMS: &[Form] = &[
    form(MAKE_ARRAY, "elements of one type", make_array),
    form("array_length mv_length cardinality", "(array)", |arguments| {
        let [array] = exactly(arguments)?;
        Some(Typed::new(call("array_length", [own_array(array)?.expr]), Int64))
    }),
    form("array_offset mv_offset", "(array, long)", |arguments| element_at(arguments, 0)),
    form("array_ordinal mv_ordinal", "(array, long)", |arguments| element_at(arguments, 1)),
    form("array_offset_of mv_offset_of", "(array, element)", |arguments| place_of(arguments, 0)),
    form("array_ordinal_of mv_ordinal_of", "(array, element)", |arguments| place_of(arguments, 1)),
    form("array_contains mv_contains", "(array, element or array)", |arguments| {
        Some(Typed::new(of_two("array_contains", arguments)?.expr, Boolean))
    }),
    form("array_overlap mv_overlap", "(array, array)", |arguments| {
        Some(Typed::new(of_two("array_overlap", with_array_literals(arguments)?)?.expr, Boolean))
    }),
    form(OVERLAPS, "(array, array); write AND, not &&, to join conditions", |arguments| {
        let arrays =
            with_array_literals(arguments).filter(|all| all.iter().any(|it| element_of(&it.kind).is_some()))?;
        let fits = |it: &Typed| element_of(&it.kind).is_some() || it.kind.is_null() || it.kind == Utf8;
        arrays.iter().all(fits).then_some(())?;
        Some(Typed::new(of_two("array_overlap", arrays)?.expr, Boolean))
    }),
    form(HAS_ALL, "(array, array)", |arguments| {
        let has_array = arguments.iter().any(|it| element_of(&it.kind).is_some());
        Some(Typed::new(of_two("array_contains", with_array_literals(arguments).filter(|_| has_array)?)?.expr, Boolean))
    }),
    form("scalar_in_array", "(element, array)", |arguments| {
        // A null that is not in the array gives null.
        let [element, array] = exactly(arguments)?;
        let (is_known, element) = (element.expr.clone().is_not_null(), make_array(vec![element])?);
        let is_in = of_two("array_contains", vec![array, element])?.expr;
        Some(Typed::new(when(is_known.or(is_in.clone()), is_in).end().ok()?, Boolean))
    }),
    form("any_equals", "(element, array)", |arguments| {
        // As with IN, it is unknown whether a null is equal to anything.
        let [element, array] = exactly(arguments)?;
        let array = array.read_array_literal(&as_element(&element.kind))?;
        let element = match spelled_number(&element, &array) {
            Some(kind) => Typed::new(cast(element.expr, kind.clone()), kind.clone()),
            None => element,
        };
        let has = |it| Some(of_two("array_contains", vec![array.clone(), make_array(vec![it])?])?.expr);
        let is_empty = call("array_length", [own_array(array.clone())?.expr]).eq(lit(0_i64));
        let (is_known, is_in) = (element.expr.clone().is_not_null(), has(element)?);
        let has_null = has(Typed::new(Expr::default(), DataType::Null))?;
        let is_certain = is_empty.or(is_known.and(is_in.clone().or(!has_null)));
        Some(Typed::new(when(is_certain, is_in).end().ok()?, Boolean))
    }),
    form("array_concat mv_concat array_append mv_append", "(array, element or array)", |arguments| {
        of_two("array_concat", arguments)
    }),
    form("array_prepend mv_prepend", "(element, array)", |arguments| {
        let [element, array] = exactly(arguments)?;
        of_two("array_concat", vec![make_array(vec![element])?, own_array(array)?])
    }),
    form("array_slice mv_slice", "(array, long, [long])", |mut arguments| {
        let array = own_array((2..=3).contains(&arguments.len()).then(|| arguments.remove(0))?)?;
        let all = [Some(array.expr)].into_iter().chain(arguments.into_iter().map(long));
        Some(Typed::new(call("array_slice", all.collect::<Option<Vec<_>>>()?), array.kind))
    }),
    form("array_to_string mv_to_string", "(array, string)", |arguments| {
        let [array, separator] = exactly(arguments)?;
        Some(Typed::new(call("array_to_string", [own_array(array)?.expr, separator.to(&Utf8)?]), Utf8))
    }),
    form("string_to_array string_to_mv", "(string, pattern)", |arguments| {
        let [text, pattern] = exactly(arguments)?;
        Some(Typed::new(call("regexp_split", [text.to(&Utf8)?, pattern.to(&Utf8)?]), list_of(Utf8)))
    }),
    form("mv_filter_only", "(array, array)", |arguments| of_two("mv_filter_only", arguments)),
    form("mv_filter_none", "(array, array)", |arguments| of_two("mv_filter_none", arguments)),
    form(TO_ARRAY, "(array)", |arguments| own_array(only(arguments)?)),
    form("array_to_mv", "(array)", |arguments| Some(Typed::new(only(arguments)?.array(&Utf8)?, list_of(Utf8)))),
    form(CAST_TO_ARRAY, CASTABLE, |arguments| cast_to_array(arguments, Typed::array_or_error)),
    form(TRY_CAST_TO_ARRAY, CASTABLE, |arguments| cast_to_array(arguments, Typed::array)),
    form(OF_LIST, "(list)", |arguments| {
        let Typed { expr, kind } = only(arguments)?;
        let element = as_element(element_of(&kind)?);
        Some(Typed::new(lists::to_text(expr, is_nested(&element)), list_of(element)))
    }),
    form(TO_LIST, "(array)", |arguments| {
        let Typed { expr, kind } = only(arguments)?;
        Some(Typed::new(lists::of_text(expr, element_of(&kind)?), kind))
    }),
    form(FLATTEN, "(array)", |arguments| {
        let Typed { expr, kind } = only(arguments)?;
        Some(Typed::new(call("array_flatten", [expr]), element_of(&kind)?.clone()))
    }),
    form(SORTED_SET, "(array)", |arguments| {
        let Typed { expr, kind } = only(arguments)?;
        Some(Typed::new(call("array_sorted_set", [expr, element_name(element_of(&kind)?)]), kind))
    }),
    form(EXACT_LONGS, "(array)", |arguments| {
        let Typed { expr, kind } = own_array(only(arguments)?)?;
        Some(Typed::new(call(EXACT_ELEMENTS, [expr]), kind))
    }),
    form(SORT_KEY, "(array)", |arguments| Some(Typed::new(only(arguments)?.sort_key(), Utf8))),
    form(OF_SORT_KEY, "(string)", |arguments| {
        let last_part = vec![only(arguments)?.to(&Utf8)?, lit(json::KEY_SEPARATOR), lit(-1_i64)];
        Some(Typed::new(crate::functions::library_call("split_part", last_part), JSON))
    }),
    form(EQUALITY_KEY, "(value)", |arguments| {
        let value = only(arguments)?;
        let kind = match element_of(&value.kind) {
            _ if has_json(&value.kind) => value.kind.clone(),
            _ if !value.element().is_numeric() => return Some(value),
            Some(_) => list_of(JSON),
            None => JSON,
        };
        Some(Typed::new(call(json::EQUALITY_KEY_FUNCTION, [value.json()]), kind))
    }),
    // The key is null in a grouping set that leaves it out.
    form(OF_GROUP, "(key, string)", |arguments| {
        let [key, text] = exactly(arguments)?;
        Some(Typed::new(when(key.expr.is_not_null(), text.to(&Utf8)?).end().ok()?, key.kind))
    }),
    // Only its type is ever used: see `super::unnest`.
    form(UNNESTED, "(array)", |arguments| Some(Typed::new(Expr::default(), only(arguments)?.element()))),
    form(json::VALUE_FUNCTION, "(json, path)", |arguments| at_path(json::VALUE_FUNCTION, arguments, Utf8)),
    form("json_query", "(json, path)", |arguments| at_path("json_query", arguments, JSON)),
    form("json_query_array", "(json, path)", |arguments| at_path("json_query_array", arguments, list_of(JSON))),
    form("json_keys", "(json, path)", |arguments| at_path("json_keys", arguments, list_of(Utf8))),
    form("json_paths", "(json)", |arguments| {
        Some(Typed::new(call("json_paths", [document(only(arguments)?)]), list_of(Utf8)))
    }),
    form("json_object", "(KEY string VALUE value, ...)", |arguments| {
        let text = |(place, it): (usize, Typed)| if place % 2 == 0 { it.to(&Utf8) } else { Some(it.json()) };
        let all: Vec<_> = arguments.into_iter().enumerate().map(text).collect::<Option<_>>()?;
        all.len().is_multiple_of(2).then(|| Typed::new(call_or("{}", "json_object", all), JSON))
    }),
    form("json_merge", "(json, ...)", |arguments| {
        let all: Vec<_> = arguments.into_iter().map(|it| it.to(&JSON)).collect::<Option<_>>()?;
        (!all.is_empty()).then(|| Typed::new(call("json_merge", all), JSON))
    }),
    form("parse_json cast_to_json", "(string)", |arguments| Some(Typed::new(only(arguments)?.to(&JSON)?, JSON))),
    form("try_parse_json", "(string)", |arguments| Some(Typed::new(document(only(arguments)?), JSON))),
    form(TO_JSON_STRING, "(value)", |arguments| Some(Typed::new(only(arguments)?.json(), Utf8))),
];

fn exactly<const COUNT: usize>(arguments: Vec<Typed>) -> Option<[Typed; COUNT]> {
    arguments.try_into().ok()
}

fn only(arguments: Vec<Typed>) -> Option<Typed> {
    exactly(arguments).map(|[only]| only)
}

fn long(value: Typed) -> Option<Expr> {
    (value.kind.is_integer() || value.kind.is_null()).then(|| value.to(&Int64))?
}

fn call_or(without_arguments: &str, name: &str, arguments: Vec<Expr>) -> Expr {
    if arguments.is_empty() { lit(without_arguments) } else { call(name, arguments) }
}

fn own_array(value: Typed) -> Option<Typed> {
    let element = Some(value.element()).filter(|it| !it.is_null()).unwrap_or(Utf8);
    Some(Typed::new(value.array(&element)?, list_of(element)))
}

fn cast_to_array(arguments: Vec<Typed>, convert: fn(Typed, &DataType) -> Option<Expr>) -> Option<Typed> {
    let [value, example] = exactly(arguments)?;
    let element = as_element(&example.kind);
    Some(Typed::new(convert(value.read_array_literal(&element)?, &element)?, list_of(element)))
}

fn make_array(elements: Vec<Typed>) -> Option<Typed> {
    let kind = elements.iter().try_fold(DataType::Null, |kind, it| common_element(&kind, &as_element(&it.kind)))?;
    let text = |element: Typed| {
        let own = as_element(&element.kind);
        let element = Typed::new(element.to(&own)?, own);
        Some(if kind == JSON { element } else { Typed::new(element.to(&kind)?, kind.clone()) }.json())
    };
    let texts = elements.into_iter().map(text).collect::<Option<_>>()?;
    Some(Typed::new(call_or("[]", "array_of", texts), list_of(kind)))
}

/// Calls a function of two arrays that have one type of element, and says that it gives another such array. A scalar in
/// the second place is an element, even if it is null.
fn of_two(name: &str, arguments: Vec<Typed>) -> Option<Typed> {
    let [left, right] = exactly(arguments)?;
    let right = if element_of(&right.kind).is_some() { right } else { make_array(vec![right])? };
    let element = common_element(&left.element(), &right.element())?;
    Some(Typed::new(call(name, [left.array(&element)?, right.array(&element)?]), list_of(element)))
}

/// The type of an array's numbers, if `element` is a string that the query spells out. As in `IN`, it is read as that type.
fn spelled_number<'a>(element: &Typed, array: &'a Typed) -> Option<&'a DataType> {
    let is_spelled = element.kind.is_string() && matches!(element.expr, Expr::Literal(..) | Expr::Placeholder(_));
    element_of(&array.kind).filter(|kind| is_spelled && kind.is_numeric())
}

/// Converts either of two array arguments that is written as a string literal, such as `'{a,b}'`, to an array.
fn with_array_literals(arguments: Vec<Typed>) -> Option<Vec<Typed>> {
    let [left, right] = exactly(arguments)?;
    let right = right.read_array_literal_like(&left.kind)?;
    Some(vec![left.read_array_literal_like(&right.kind)?, right])
}

/// Lowers an element lookup. `first` is the index of the first element: 0 for an offset, and 1 for an ordinal.
fn element_at(arguments: Vec<Typed>, first: i64) -> Option<Typed> {
    let [array, place] = exactly(arguments)?;
    let (array, place) = (own_array(array)?, long(place)?);
    let (element, offset) = (array.element(), if first == 0 { place } else { place - lit(first) });
    Some(Typed::of_json(call("array_element", [array.expr, offset]), element))
}

fn place_of(arguments: Vec<Typed>, first: i64) -> Option<Typed> {
    let [array, element] = exactly(arguments)?;
    let offset = of_two("array_first_match", vec![array, make_array(vec![element])?])?.expr;
    Some(Typed::new(if first == 0 { offset } else { offset + lit(first) }, Int64))
}

/// A string is taken to hold JSON text, and is null if it does not.
fn document(value: Typed) -> Expr {
    if value.kind == Utf8 { call(crate::functions::json::lenient_parser(), [value.expr]) } else { value.json() }
}

/// Lowers a function of a JSON value and a path. A literal path is normalised, because summaries and a segment's
/// columns for JSON paths are looked up by the normal spelling.
fn at_path(name: &str, arguments: Vec<Typed>, gives: DataType) -> Option<Typed> {
    let [value, path] = exactly(arguments)?;
    let written = path.expr.as_literal().and_then(|it| it.try_as_str()??.parse::<Path>().ok());
    let path = written.and_then(|path| path.spelling()).map(lit).or_else(|| path.to(&Utf8))?;
    Some(Typed::new(call(name, [document(value), path]), gives))
}

/// One of [`FORMS`], under one of its names. It exists only for type resolution, and is lowered before the query runs.
#[derive(Debug)]
pub struct TypedFunction {
    name: &'static str,
    form: &'static Form,
    signature: Signature,
}

pub fn names() -> impl Iterator<Item = &'static str> {
    FORMS.iter().flat_map(|form| form.names.split(' '))
}

pub fn function(name: &str) -> Option<Arc<ScalarUDF>> {
    let (form, name) = FORMS.iter().find_map(|form| Some((form, form.names.split(' ').find(|it| *it == name)?)))?;
    let signature = Signature::user_defined(Volatility::Immutable);
    Some(Arc::new(TypedFunction { name, form, signature }.into()))
}

/// A call of one of these functions.
pub fn typed_call(name: &str, argument: Expr) -> Expr {
    typed_call_of(name, vec![argument])
}

pub fn typed_call_of(name: &str, arguments: Vec<Expr>) -> Expr {
    function(name).expect("the planner names only functions that exist").call(arguments)
}

impl TypedFunction {
    pub fn of(call: &ScalarFunction) -> Option<&Self> {
        (call.func.inner().as_ref() as &dyn Any).downcast_ref()
    }

    fn compares(&self) -> bool {
        COMPARING.iter().any(|name| self.form.names.split(' ').any(|own| own == *name))
    }

    /// Whether it looks for the elements of one argument in another.
    pub fn matches_elements(&self) -> bool {
        self.compares() || self.name.starts_with("mv_filter_")
    }

    /// Refuses to look for a time or a double among strings, or the reverse, which would compare their texts.
    pub fn check_types(&self, arguments: &[Typed]) -> Result<()> {
        if let ("any_equals", [element, array]) = (self.name, arguments)
            && spelled_number(element, array).is_some()
        {
            return Ok(());
        }
        let has = |test: fn(&DataType) -> bool| {
            // While a statement is described, an array parameter has the type of a string.
            let mut known = arguments.iter().filter(|it| !matches!(it.expr, Expr::Placeholder(_)));
            known.any(|it| test(element_of(&it.kind).unwrap_or(&it.kind)) && !it.is_array_literal())
        };
        // Druid's own functions compare a long with a string as text. `ANY` must give what `IN` gives.
        let is_misread = if self.name == "any_equals" { DataType::is_numeric } else { DataType::is_floating };
        let has_time = has(DataType::is_temporal);
        if has(DataType::is_string)
            && (self.compares() && (has_time || has(is_misread))
                || [CAST_TO_ARRAY, TRY_CAST_TO_ARRAY].contains(&self.name) && has_time)
        {
            return Err(invalid(
                "an array's strings are not read as times or numbers here; use IN, or = ANY of a list",
            ));
        }
        Ok(())
    }

    pub fn lower(&self, arguments: Vec<Typed>) -> Result<Typed> {
        let name = match self.name {
            MAKE_ARRAY => "ARRAY".into(),
            OVERLAPS => "&&".into(),
            other => other.to_uppercase(),
        };
        (self.form.lower)(arguments).ok_or_else(|| invalid(format!("{name} takes {}", self.form.takes)))
    }
}

impl ScalarUDFImpl for TypedFunction {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    /// The arguments keep their types here, because lowering converts them.
    fn coerce_types(&self, given: &[DataType]) -> Result<Vec<DataType>> {
        Ok(given.to_vec())
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        let result = self.lower(given.iter().map(|kind| Typed::new(Expr::default(), kind.clone())).collect())?.kind;
        // They would become strings, which `DS_THETA` counts instead of uniting them.
        let is_sketch =
            |kind: &DataType| crate::typing::shown_kind(element_of(kind).unwrap_or(kind)).sketch().is_some();
        if element_of(&result).is_some() && given.iter().any(is_sketch) {
            return Err(invalid("an array cannot hold sketches; unite them, or cast them to VARCHAR"));
        }
        Ok(result)
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Err(unsupported(format!("{} cannot be used here", self.name.to_uppercase())))
    }
}

impl PartialEq for TypedFunction {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for TypedFunction {}

impl std::hash::Hash for TypedFunction {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}

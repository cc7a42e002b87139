//! The framework for our own scalar functions. Each is written for one row ([`Definition`], [`Call`]), and [`Scalar`]
//! adapts it to DataFusion's batches.

use super::calendar;
use super::{time, whole_columns};
use crate::{
    error::{invalid, spend, too_large},
    typing::values,
};
use baton_types::{ColumnType, Interval, Millis, Value, Zone, ZoneRules};
use datafusion::{
    arrow::{
        array::{ArrayRef, AsArray, StringArray},
        datatypes::{DataType, Float64Type, Int64Type, TimestampMillisecondType},
    },
    error::{DataFusionError, Result},
    logical_expr::{
        ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, expr::ScalarFunction,
    },
};
use std::{
    any::Any,
    cell::RefCell,
    fmt,
    hash::{Hash, Hasher},
    ops::{Range, RangeInclusive},
    rc::Rc,
};

/// The longest string that a function may build, so that one row cannot exhaust the memory.
pub const MAX_STRING_BYTES: usize = 1 << 20;
/// What any call is charged, beside the bytes of its strings. A function that takes more than linear time charges the rest itself.
const CALL_STEPS: usize = 128;

/// A function's names, signature and body.
pub struct Definition {
    /// The function's name and then its aliases, separated by spaces.
    pub names: &'static str,
    /// The types of the arguments. The last type repeats if there can be more arguments than types.
    takes: &'static [ColumnType],
    /// How many arguments a call may have. A null among the required arguments makes the result null, and an optional
    /// one that is null takes its default.
    count: RangeInclusive<usize>,
    gives: ColumnType,
    body: fn(&Call) -> Result<Value>,
    /// For a function of one argument: the same as `body`, for many rows at once.
    for_array: Option<fn(&ArrayRef) -> ArrayRef>,
    /// The places of the arguments that keep their own type, whatever `takes` says. A boolean becomes 0 or 1.
    any_type: Range<usize>,
    /// Whether `body` is called for nulls too.
    takes_nulls: bool,
}

impl Definition {
    pub const fn taking_any_type(self, places: Range<usize>) -> Self {
        Self { any_type: places, ..self }
    }

    pub const fn taking_nulls(self) -> Self {
        Self { takes_nulls: true, ..self }
    }

    fn kind_at(&self, place: usize) -> ColumnType {
        self.takes[place.min(self.takes.len() - 1)]
    }

    pub const fn with_array_form(self, for_array: fn(&ArrayRef) -> ArrayRef) -> Self {
        Self { for_array: Some(for_array), ..self }
    }
}

pub const fn define(
    names: &'static str,
    takes: &'static [ColumnType],
    count: RangeInclusive<usize>,
    gives: ColumnType,
    body: fn(&Call) -> Result<Value>,
) -> Definition {
    Definition { names, takes, count, gives, body, for_array: None, any_type: 0..0, takes_nulls: false }
}

/// One row's arguments.
pub struct Call<'a> {
    definition: &'static Definition,
    arguments: Vec<Argument<'a>>,
    zone: Option<Zone>,
    rules: ZoneRules,
    /// What arguments were last parsed into, by place. Patterns and zones seldom change from row to row.
    parsed: RefCell<Vec<Parsed>>,
}

type Parsed = Option<(String, Rc<dyn Any>)>;

/// A [`Value`] whose string is borrowed.
#[derive(Clone, Copy)]
pub enum Argument<'a> {
    Null,
    Long(i64),
    Double(f64),
    Text(&'a str),
}

impl<'a> From<&'a Value> for Argument<'a> {
    fn from(value: &'a Value) -> Self {
        match value {
            Value::Null => Self::Null,
            Value::Boolean(boolean) => Self::Long((*boolean).into()),
            Value::Long(long) => Self::Long(*long),
            Value::Double(double) => Self::Double(*double),
            Value::String(text) => Self::Text(text),
        }
    }
}

/// An argument that differs from row to row.
enum Column<'a> {
    Longs(&'a [i64]),
    Doubles(&'a [f64]),
    Texts(&'a StringArray),
}

impl<'a> Column<'a> {
    fn of(array: &'a ArrayRef) -> Result<Self> {
        match values::kind(array.data_type()) {
            Some(ColumnType::Long) => Ok(Self::Longs(array.as_primitive::<Int64Type>().values())),
            Some(ColumnType::Timestamp) => Ok(Self::Longs(array.as_primitive::<TimestampMillisecondType>().values())),
            Some(ColumnType::Double) => Ok(Self::Doubles(array.as_primitive::<Float64Type>().values())),
            Some(ColumnType::String) => Ok(Self::Texts(array.as_string())),
            _ => Err(wrong_type()),
        }
    }

    /// The row must not be null.
    fn get(&self, row: usize) -> Argument<'a> {
        match self {
            Self::Longs(longs) => Argument::Long(longs[row]),
            Self::Doubles(doubles) => Argument::Double(doubles[row]),
            Self::Texts(texts) => Argument::Text(texts.value(row)),
        }
    }
}

fn wrong_type() -> DataFusionError {
    invalid("an argument has the wrong type")
}

impl Call<'_> {
    pub fn count(&self) -> usize {
        self.arguments.len()
    }

    pub fn argument(&self, place: usize) -> Option<Argument<'_>> {
        self.arguments.get(place).copied()
    }

    pub fn optional_long(&self, place: usize) -> Option<i64> {
        if let Some(Argument::Long(long)) = self.arguments.get(place) { Some(*long) } else { None }
    }

    pub fn optional_text(&self, place: usize) -> Option<&str> {
        if let Some(Argument::Text(text)) = self.arguments.get(place) { Some(text) } else { None }
    }

    pub fn long(&self, place: usize) -> i64 {
        self.optional_long(place).unwrap_or_default()
    }

    pub fn double(&self, place: usize) -> f64 {
        if let Some(Argument::Double(double)) = self.arguments.get(place) { *double } else { 0.0 }
    }

    pub fn text(&self, place: usize) -> &str {
        self.optional_text(place).unwrap_or_default()
    }

    /// The argument as a time. It is an error unless the time is near enough to [`Interval::ALL`] that calendar
    /// arithmetic cannot overflow.
    pub fn time(&self, place: usize) -> Result<Millis> {
        let (time, slack) = (self.long(place), 2 * Interval::ALL.length());
        let near = Interval::new(Interval::ALL.from - slack, Interval::ALL.to + slack);
        if near.contains(time) { Ok(time) } else { Err(calendar::out_of_range()) }
    }

    /// The zone that this argument names, or else the query's.
    pub fn zone(&self, place: usize) -> Result<Option<Zone>> {
        if self.optional_text(place).is_none() {
            return Ok(self.zone);
        }
        let zone = self.parsed(place, |name| {
            let listed = baton_types::scan::Call::zone_place(self.definition.names);
            assert_eq!(listed, Some(place), "a scan's call gets its rules by the arguments that are listed as zones");
            Ok(calendar::parse_zone(name).map_err(crate::error::carry)?.map(|zone| zone.under(self.rules)))
        });
        Ok(*zone?)
    }

    pub fn zone_rules(&self) -> ZoneRules {
        self.rules
    }

    pub fn query_zone(&self) -> Option<Zone> {
        self.zone
    }

    /// Parses a string argument, or reuses the previous row's result if the text is the same.
    pub fn parsed<T: 'static>(&self, place: usize, parse: impl FnOnce(&str) -> Result<T>) -> Result<Rc<T>> {
        let (text, mut parsed) = (self.text(place), self.parsed.borrow_mut());
        parsed.resize(self.arguments.len().max(place + 1), None);
        if let Some((_, known)) = parsed[place].as_ref().filter(|(last, _)| last == text)
            && let Ok(known) = known.clone().downcast()
        {
            return Ok(known);
        }
        let new = Rc::new(parse(text)?);
        parsed[place] = Some((text.to_owned(), new.clone()));
        Ok(new)
    }
}

/// Refuses a length over [`MAX_STRING_BYTES`]. Call it before building a string that may be much longer than the
/// arguments.
pub fn check_length(bytes: usize) -> Result<()> {
    if bytes <= MAX_STRING_BYTES { Ok(()) } else { Err(too_large("a computed string would be longer than 1 MiB")) }
}

/// One of our functions together with the query's time zone, as a DataFusion function.
#[derive(Clone)]
pub struct Scalar {
    definition: &'static Definition,
    zone: Option<Zone>,
    /// For the zones that arguments name.
    rules: ZoneRules,
    signature: Signature,
}

impl Scalar {
    pub fn new(definition: &'static Definition, zone: Option<Zone>, rules: ZoneRules) -> Self {
        Self { definition, zone, rules, signature: Signature::user_defined(Volatility::Immutable) }
    }

    pub fn of(call: &ScalarFunction) -> Option<&Self> {
        Self::of_function(&call.func)
    }

    pub fn of_function(function: &ScalarUDF) -> Option<&Self> {
        (function.inner().as_ref() as &dyn Any).downcast_ref()
    }

    pub fn zone(&self) -> Option<Zone> {
        self.zone
    }

    /// The type of an argument, unless any will do.
    pub fn takes_at(&self, place: usize) -> Option<ColumnType> {
        (!self.definition.any_type.contains(&place)).then(|| self.definition.kind_at(place))
    }

    pub fn takes_time_at(&self, place: usize) -> bool {
        self.definition.kind_at(place) == ColumnType::Timestamp
    }

    pub fn with<'a>(&self, arguments: &'a [Value]) -> Call<'a> {
        let Self { definition, zone, rules, .. } = *self;
        Call {
            definition,
            arguments: arguments.iter().map(Argument::from).collect(),
            zone,
            rules,
            parsed: RefCell::default(),
        }
    }

    /// Computes the function for one row, and charges the work budget for it.
    pub fn evaluate(&self, call: &Call) -> Result<Value> {
        let required = if self.definition.takes_nulls { 0 } else { *self.definition.count.start() };
        if call.arguments.iter().take(required).any(|it| matches!(it, Argument::Null)) {
            return Ok(Value::Null);
        }
        spend(CALL_STEPS + (0..call.count()).map(|place| call.text(place).len()).sum::<usize>())?;
        let result = (self.definition.body)(call)?;
        spend(result.text_bytes()).map(|()| result)
    }
}

impl ScalarUDFImpl for Scalar {
    fn name(&self) -> &str {
        self.definition.names.split(' ').next().unwrap_or_default()
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.definition.gives.arrow())
    }

    fn coerce_types(&self, given: &[DataType]) -> Result<Vec<DataType>> {
        use ColumnType::*;
        let Definition { takes, count, any_type, .. } = self.definition;
        let wanted = given.iter().enumerate().map(|(place, given)| match values::nearest_kind(given) {
            _ if !any_type.contains(&place) => self.definition.kind_at(place),
            Boolean => Long,
            own => own,
        });
        let fits = |(given, wanted): (&DataType, ColumnType)| match (values::nearest_kind(given), wanted) {
            (_, String) | (Long, Double) | (String, Timestamp) | (Boolean, Long) => true,
            (kind, _) => kind == wanted || given.is_null(),
        };
        if count.contains(&given.len()) && given.iter().zip(wanted.clone()).all(fits) {
            return Ok(wanted.map(ColumnType::arrow).collect());
        }
        let shown = |(place, kind)| if place < *count.start() { format!("{kind}") } else { format!("[{kind}]") };
        let takes: Vec<_> = takes.iter().enumerate().map(shown).collect();
        Err(invalid(format!("{} takes ({})", self.name().to_uppercase(), takes.join(", "))))
    }

    fn invoke_with_args(&self, batch: ScalarFunctionArgs) -> Result<ColumnarValue> {
        if let (Some(for_array), [ColumnarValue::Array(array)]) = (self.definition.for_array, &batch.args[..]) {
            spend(array.to_data().get_slice_memory_size()?)?;
            return Ok(ColumnarValue::Array(for_array(array)));
        }
        let constant = |argument: &ColumnarValue| match argument {
            ColumnarValue::Scalar(scalar) => values::value(scalar).ok_or_else(wrong_type),
            ColumnarValue::Array(_) => Ok(Value::Null),
        };
        let constants = batch.args.iter().map(constant).collect::<Result<Vec<_>>>()?;
        let (mut call, mut columns) = (self.with(&constants), Vec::new());
        for (place, argument) in batch.args.iter().enumerate() {
            if let ColumnarValue::Array(array) = argument {
                columns.push((place, Column::of(array)?, array.nulls()));
            }
        }
        if columns.is_empty() {
            return Ok(ColumnarValue::Scalar(values::scalar(self.evaluate(&call)?, self.definition.gives)));
        }
        let of_times = || match (&columns[..], time::effect(self.name(), &call)?) {
            ([(only, ..)], (place, effect))
                if *only == place
                    && let ColumnarValue::Array(times) = &batch.args[place] =>
            {
                let has_null = constants.iter().enumerate().any(|(other, it)| other != place && *it == Value::Null);
                whole_columns::of_times(effect, times).filter(|_| !has_null)
            }
            _ => None,
        };
        if let Some(results) = whole_columns::arithmetic(self.name(), &batch.args).or_else(of_times) {
            return spend(batch.number_rows * CALL_STEPS).map(|()| results);
        }
        let results = (0..batch.number_rows).map(|row| {
            for (place, column, nulls) in &columns {
                let is_null = nulls.is_some_and(|nulls| nulls.is_null(row));
                call.arguments[*place] = if is_null { Argument::Null } else { column.get(row) };
            }
            self.evaluate(&call)
        });
        values::array(results, self.definition.gives).map(ColumnarValue::Array)
    }
}

impl fmt::Debug for Scalar {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl PartialEq for Scalar {
    fn eq(&self, other: &Self) -> bool {
        (self.definition.names, self.zone) == (other.definition.names, other.zone)
    }
}

impl Eq for Scalar {}

impl Hash for Scalar {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.definition.names.hash(state);
    }
}

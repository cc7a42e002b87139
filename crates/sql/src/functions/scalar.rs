//! Scalar functions written for one row at a time. They see groups and results, seldom a table's rows.

use super::calendar;
use crate::{
    error::{invalid, spend, too_large},
    values,
};
use baton_types::{ColumnType, Interval, Millis, Value};
use chrono_tz::Tz;
use datafusion::{
    arrow::datatypes::DataType,
    common::ScalarValue,
    error::Result,
    logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility, expr::ScalarFunction},
};
use std::{
    any::Any,
    cell::RefCell,
    fmt,
    hash::{Hash, Hasher},
    ops::RangeInclusive,
    rc::Rc,
};

pub const MAX_STRING_BYTES: usize = 1 << 20;
/// What any call is charged, beside the bytes of its strings. A function that takes more than linear time charges the rest itself.
const CALL_STEPS: usize = 128;

pub struct Definition {
    /// Separated by spaces.
    pub names: &'static str,
    /// The last type repeats, if there can be more arguments than types.
    takes: &'static [ColumnType],
    /// A null among the required arguments makes the result null. An optional one that is null takes its default.
    count: RangeInclusive<usize>,
    gives: ColumnType,
    body: fn(&Call) -> Result<Value>,
}

pub const fn define(
    names: &'static str,
    takes: &'static [ColumnType],
    count: RangeInclusive<usize>,
    gives: ColumnType,
    body: fn(&Call) -> Result<Value>,
) -> Definition {
    Definition { names, takes, count, gives, body }
}

/// One row's arguments.
pub struct Call {
    arguments: Vec<Value>,
    zone: Option<Tz>,
    /// What arguments were last parsed into, by place. Patterns and zones seldom change from row to row.
    parsed: RefCell<Vec<Parsed>>,
}

type Parsed = Option<(String, Rc<dyn Any>)>;

impl Call {
    pub fn count(&self) -> usize {
        self.arguments.len()
    }

    pub fn optional_long(&self, place: usize) -> Option<i64> {
        if let Some(Value::Long(long)) = self.arguments.get(place) { Some(*long) } else { None }
    }

    pub fn optional_text(&self, place: usize) -> Option<&str> {
        if let Some(Value::String(text)) = self.arguments.get(place) { Some(text) } else { None }
    }

    pub fn long(&self, place: usize) -> i64 {
        self.optional_long(place).unwrap_or_default()
    }

    pub fn double(&self, place: usize) -> f64 {
        if let Some(Value::Double(double)) = self.arguments.get(place) { *double } else { 0.0 }
    }

    pub fn text(&self, place: usize) -> &str {
        self.optional_text(place).unwrap_or_default()
    }

    /// Near enough to [`Interval::ALL`] that calendar arithmetic cannot overflow.
    pub fn time(&self, place: usize) -> Result<Millis> {
        let (time, slack) = (self.long(place), 2 * Interval::ALL.length());
        let near = Interval::new(Interval::ALL.from - slack, Interval::ALL.to + slack);
        if near.contains(time) { Ok(time) } else { Err(calendar::out_of_range()) }
    }

    /// The zone that this argument names, or else the query's.
    pub fn zone(&self, place: usize) -> Result<Option<Tz>> {
        if self.optional_text(place).is_none() {
            return Ok(self.zone);
        }
        Ok(*self.parsed(place, |name| calendar::parse_zone(name).map_err(crate::error::carry))?)
    }

    pub fn query_zone(&self) -> Option<Tz> {
        self.zone
    }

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

/// To be asked before making a string that may be much longer than the arguments.
pub fn check_length(bytes: usize) -> Result<()> {
    if bytes <= MAX_STRING_BYTES { Ok(()) } else { Err(too_large("a computed string would be longer than 1 MiB")) }
}

#[derive(Clone)]
pub struct Scalar {
    definition: &'static Definition,
    zone: Option<Tz>,
    signature: Signature,
}

impl Scalar {
    pub fn new(definition: &'static Definition, zone: Option<Tz>) -> Self {
        Self { definition, zone, signature: Signature::user_defined(Volatility::Immutable) }
    }

    pub fn of(call: &ScalarFunction) -> Option<&Self> {
        (call.func.inner().as_ref() as &dyn Any).downcast_ref()
    }

    pub fn with(&self, arguments: Vec<Value>) -> Call {
        Call { arguments, zone: self.zone, parsed: RefCell::default() }
    }

    pub fn evaluate(&self, call: &Call) -> Result<Value> {
        if call.arguments.iter().take(*self.definition.count.start()).any(|it| matches!(it, Value::Null)) {
            return Ok(Value::Null);
        }
        spend(CALL_STEPS + call.arguments.iter().map(Value::text_bytes).sum::<usize>())?;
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
        let Definition { takes, count, .. } = self.definition;
        let wanted = (0..given.len()).map(|place| takes[place.min(takes.len() - 1)]);
        let fits = |(given, wanted): (&DataType, ColumnType)| match (values::nearest_kind(given), wanted) {
            (_, String) | (Long, Double) | (String, Timestamp) => true,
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
        let value =
            |scalar: &ScalarValue| values::value(scalar).ok_or_else(|| invalid("an argument has the wrong type"));
        let constant = |argument: &ColumnarValue| match argument {
            ColumnarValue::Scalar(scalar) => value(scalar),
            ColumnarValue::Array(_) => Ok(Value::Null),
        };
        let mut call = self.with(batch.args.iter().map(constant).collect::<Result<_>>()?);
        if batch.args.iter().all(|argument| matches!(argument, ColumnarValue::Scalar(_))) {
            return Ok(ColumnarValue::Scalar(values::scalar(self.evaluate(&call)?, self.definition.gives)));
        }
        let results = (0..batch.number_rows).map(|row| {
            for (argument, column) in call.arguments.iter_mut().zip(&batch.args) {
                if let ColumnarValue::Array(array) = column {
                    *argument = value(&ScalarValue::try_from_array(array, row)?)?;
                }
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

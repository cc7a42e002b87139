//! The types of a query's values, and the Arrow types that stand for them while it is planned.

use crate::{error::unsupported, typing::values};
use baton_types::{ColumnType, datasketch::SketchKind};
use datafusion::{
    arrow::datatypes::{DataType, Field, FieldRef, IntervalUnit, Schema, SchemaRef, TimeUnit},
    common::DFSchema,
    error::Result,
    logical_expr::{
        ColumnarValue, Expr, ExprSchemable, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, cast,
        expr::ScalarFunction,
    },
};
use std::sync::Arc;

/// The Arrow type of [`Type::Json`]. DataFusion casts between it and strings where they meet.
pub const JSON: DataType = DataType::LargeBinary;
/// The same for the two kinds of [`Type::Sketch`].
const THETA: DataType = DataType::Binary;
const HLL: DataType = DataType::BinaryView;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Type {
    /// A null or a parameter for which the query names no type.
    Null,
    Boolean,
    Long,
    Double,
    Text,
    /// An instant.
    Time,
    /// What a clock shows, as `AT TIME ZONE` gives it. See [`super::local_times`].
    Local,
    /// A day of the calendar. It is kept as its midnight in UTC, whatever the query's zone.
    Date,
    /// A date that is shown as the time at which it starts, such as a date plus `INTERVAL '1' MONTH`.
    Midnight,
    /// The difference of two dates. It is a long, and that many [`Self::Days`] where an interval is needed.
    DayCount,
    /// A calendar interval: days, or months where it is written out.
    Days,
    /// An exact length, such as hours or the difference of two times.
    Duration,
    /// An interval that may have both days and an exact part.
    Interval,
    Json,
    /// It is lowered to its Base64.
    Sketch(SketchKind),
    /// An array, a tuple, or a number that only DataFusion uses.
    Other,
}

impl Type {
    pub fn of(arrow: &DataType) -> Self {
        match arrow {
            DataType::Null => Self::Null,
            DataType::Boolean => Self::Boolean,
            DataType::Int64 => Self::Long,
            DataType::Float64 => Self::Double,
            DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View => Self::Text,
            DataType::Timestamp(TimeUnit::Second, None) => Self::Local,
            DataType::Timestamp(..) => Self::Time,
            DataType::Date32 => Self::Date,
            DataType::Date64 => Self::Midnight,
            DataType::Int16 => Self::DayCount,
            DataType::Duration(TimeUnit::Second) => Self::Days,
            DataType::Duration(_) => Self::Duration,
            DataType::Interval(_) => Self::Interval,
            &JSON => Self::Json,
            &THETA => Self::Sketch(SketchKind::Theta),
            &HLL => Self::Sketch(SketchKind::Hll),
            _ => Self::Other,
        }
    }

    /// An expression that has no type is left to DataFusion, which says why.
    pub fn of_expr(expr: &Expr, schema: &DFSchema) -> Self {
        expr.get_type(schema).map_or(Self::Other, |it| Self::of(&it))
    }

    /// The Arrow type only names this one, and no value is ever converted to it. It is chosen so that DataFusion gives the right
    /// type where two meet: a date and a time give a time, and days and a duration give an interval.
    pub fn arrow(self) -> DataType {
        match self {
            Self::Null | Self::Other => DataType::Null,
            Self::Boolean => DataType::Boolean,
            Self::Long => DataType::Int64,
            Self::Double => DataType::Float64,
            Self::Text => DataType::Utf8,
            Self::Time => ColumnType::Timestamp.arrow(),
            Self::Local => DataType::Timestamp(TimeUnit::Second, None),
            Self::Date => DataType::Date32,
            Self::Midnight => DataType::Date64,
            Self::DayCount => DataType::Int16,
            Self::Days => DataType::Duration(TimeUnit::Second),
            Self::Duration => DataType::Duration(TimeUnit::Millisecond),
            Self::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
            Self::Json => JSON,
            Self::Sketch(SketchKind::Theta) => THETA,
            Self::Sketch(SketchKind::Hll) => HLL,
        }
    }

    pub fn is_number(self) -> bool {
        matches!(self, Self::Long | Self::Double | Self::DayCount)
    }

    pub fn is_day(self) -> bool {
        matches!(self, Self::Date | Self::Midnight)
    }

    pub fn is_day_or_time(self) -> bool {
        self.is_day() || matches!(self, Self::Time | Self::Local)
    }

    pub fn is_interval(self) -> bool {
        matches!(self, Self::Days | Self::Duration | Self::Interval)
    }
}

pub fn list_of(element: DataType) -> DataType {
    DataType::new_list(element, true)
}

pub fn element_of(list: &DataType) -> Option<&DataType> {
    if let DataType::List(element) = list { Some(element.data_type()) } else { None }
}

pub fn is_nested(kind: &DataType) -> bool {
    *kind == JSON || element_of(kind).is_some()
}

/// The type that the planner sees for a column or a parameter.
pub fn planned_type(kind: ColumnType) -> DataType {
    match kind {
        ColumnType::Json => JSON,
        ColumnType::Theta => THETA,
        ColumnType::Hll => HLL,
        ColumnType::Date => Type::Date.arrow(),
        _ => kind.element().map_or_else(|| kind.arrow(), |element| list_of(element.arrow())),
    }
}

pub fn planned_schema(table: &Schema) -> SchemaRef {
    let planned = |field: &FieldRef| match field.metadata().is_empty() {
        true => field.clone(),
        false => Arc::new(Field::new(field.name(), planned_type(ColumnType::of_field(field)), field.is_nullable())),
    };
    Arc::new(Schema::new(table.fields().iter().map(planned).collect::<Vec<_>>()))
}

/// The type that stands for `kind` once it is lowered.
pub fn lowered_type(kind: &DataType) -> DataType {
    match Type::of(kind) {
        Type::Time | Type::Local | Type::Date | Type::Midnight => Type::Time.arrow(),
        Type::DayCount => Type::Long.arrow(),
        Type::Sketch(_) => Type::Text.arrow(),
        _ if is_nested(kind) => Type::Text.arrow(),
        _ => kind.clone(),
    }
}

/// The type that a client sees for a planner's type. An array of anything but scalars is shown as JSON.
pub fn shown_kind(kind: &DataType) -> ColumnType {
    match (Type::of(kind), element_of(kind)) {
        (_, Some(element)) => shown_kind(element).array().unwrap_or(ColumnType::Json),
        (Type::Json, _) => ColumnType::Json,
        (Type::Sketch(kind), _) => kind.column_type(),
        (Type::Date, _) => ColumnType::Date,
        _ => values::nearest_kind(kind),
    }
}

/// An expression that is not lowered yet, with its type.
pub struct Operand {
    pub expr: Expr,
    pub kind: Type,
}

impl Operand {
    pub fn new(expr: Expr, schema: &DFSchema) -> Self {
        Self { kind: Type::of_expr(&expr, schema), expr }
    }

    /// Gives a null, a string or a parameter the type that its place needs.
    pub fn assumed(mut self, kind: Type) -> Self {
        if let (Expr::Placeholder(parameter), Type::Null) = (&mut self.expr, self.kind) {
            (parameter.field, self.kind) = (Some(Field::new("", kind.arrow(), true).into()), kind);
        }
        self.to(kind)
    }

    pub fn to(self, kind: Type) -> Self {
        Self { expr: if self.kind == kind { self.expr } else { cast(self.expr, kind.arrow()) }, kind }
    }
}

/// How the names of the calls that [`retyped`] makes begin.
const RETYPED: &str = "retyped as ";

/// Gives `value` another type that is lowered alike, without changing it.
pub fn retyped(value: Expr, kind: Type) -> Expr {
    marker(format!("{RETYPED}{kind:?}"), kind, vec![value])
}

/// [`retyped`], for any type of the planner's.
pub fn retyped_as(value: Expr, kind: DataType) -> Expr {
    Marker::call(format!("{RETYPED}{kind}"), kind, vec![value])
}

/// The name of the call by which the rewriter says that a text is a sketch of this kind.
pub fn as_sketch(kind: SketchKind) -> String {
    format!("{RETYPED}{}", kind.name())
}

/// The function that [`as_sketch`] names.
pub fn sketch_marker(name: &str) -> Option<Arc<ScalarUDF>> {
    let kind = SketchKind::ALL.into_iter().find(|it| name.strip_prefix(RETYPED) == Some(it.name()))?;
    Some(Arc::new(Marker::function(name.into(), Type::Sketch(kind).arrow())))
}

/// Whether a term turns a value into one of this type.
pub fn converts_to(term: &Expr, kind: Type) -> bool {
    match term {
        Expr::Cast(it) => Type::of(it.field.data_type()) == kind,
        Expr::TryCast(it) => Type::of(it.field.data_type()) == kind,
        Expr::ScalarFunction(call) => {
            is_retyped(call) && call.func.return_type(&[]).is_ok_and(|it| Type::of(&it) == kind)
        }
        _ => false,
    }
}

pub fn is_retyped(call: &ScalarFunction) -> bool {
    call.name().starts_with(RETYPED)
}

/// A call that has a type but no body. No query can write it, and it is replaced before the plan is optimized.
pub fn marker(name: String, gives: Type, arguments: Vec<Expr>) -> Expr {
    Marker::call(name, gives.arrow(), arguments)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Marker {
    name: String,
    gives: DataType,
    signature: Signature,
}

impl Marker {
    fn call(name: String, gives: DataType, arguments: Vec<Expr>) -> Expr {
        Self::function(name, gives).call(arguments)
    }

    fn function(name: String, gives: DataType) -> ScalarUDF {
        ScalarUDF::from(Self { name, gives, signature: Signature::variadic_any(Volatility::Immutable) })
    }
}

impl ScalarUDFImpl for Marker {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.gives.clone())
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Err(unsupported("dates and intervals cannot be computed here"))
    }
}

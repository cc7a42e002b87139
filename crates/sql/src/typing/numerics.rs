//! The numbers that PostgreSQL's clients expect of a `SUM` of longs, of `EXTRACT`, and of `FLOOR` and its like.
//!
//! There these are no integers, so their quotients keep the fraction and a cast rounds it. Here they stay longs until they are divided,
//! since scans and summaries have them so. [`Postgres`] plans those quotients and casts, and [`ratios`](super::ratios) then keeps
//! them exact. See journal/postgres-numbers.md.

use super::{
    Calendar, Type, dates, intervals, is_retyped, is_spelled_out, labelled,
    nested::calls::{TO_ARRAY, UNNESTED},
    pass::{self, Scope},
    spelled,
    strings::call,
    subtypes::{self, PICKING},
};
use crate::functions::{
    self, NAMED, WHOLE,
    numeric::{NONZERO, WHOLE_MILLIS},
    series::OF_LONGS,
};
use baton_types::time::SECOND;
use datafusion::{
    arrow::datatypes::IntervalMonthDayNano,
    common::{DFSchema, ScalarValue},
    error::Result,
    logical_expr::{
        BinaryExpr, Cast, Expr, Operator, TryCast, cast, lit,
        planner::{ExprPlanner, PlannerResult, RawBinaryExpr, RawScalarExpr},
    },
    sql::sqlparser::ast::BinaryOperator,
};
use std::{mem, ops::BitOr};

/// The label of a value that is a `numeric` in PostgreSQL.
pub const NUMERIC: &str = "a numeric";
/// The label of a [`quotient`].
pub const QUOTIENT: &str = "a numeric quotient";
/// The label of a [`quotient`] that is the seconds of a time or an interval.
pub const SECONDS: &str = "seconds";
/// The label of a quotient of longs of which neither is known to be a `numeric`.
pub const WHOLE_QUOTIENT: &str = "a whole quotient";
/// How the label of an `EXTRACT` begins. The name of its field follows.
pub const FIELD: &str = "the field ";
/// The name of a field that is a parameter whose value is not known yet.
pub const UNKNOWN_FIELD: &str = "that is unknown";
/// The types in the labels of casts to an integer, which round a `numeric`.
pub const INT4: &str = "INT4";
pub const INT8: &str = "INT8";

/// The functions that give an `integer` in PostgreSQL.
const NARROW_FUNCTIONS: [&str; 9] =
    ["array_length", "ascii", "cardinality", "grouping", "length", "ntile", "octet_length", "strpos", "width_bucket"];

/// What a number is to PostgreSQL, as flags that an operator's result has if an operand has them. Without any, it is an `integer`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Kind(pub u8);

impl Kind {
    const NARROW: Self = Self(0);
    /// A `bigint`, whose sum is a `numeric`.
    const WIDE: Self = Self(1);
    const NUMERIC: Self = Self(2);
    /// It has a literal with a point, or an average, and so is a double in every dialect.
    const DECIMAL: Self = Self(4);
    /// A `double precision`, or no number. The other flags then do not count.
    const FLOAT: Self = Self(8);
    /// It is computed from seconds, which have three places.
    const SECONDS: Self = Self(16);
    /// It may have more places than that, or be far larger than any time.
    const SCALED: Self = Self(32);

    fn has(self, flag: Self) -> bool {
        self.0 & flag.0 != 0
    }

    pub fn is_numeric(self) -> bool {
        self.has(Self::NUMERIC) && !self.has(Self::FLOAT)
    }

    /// Whether it is a `numeric` that would be a long in the other dialects.
    fn stands_for_long(self) -> bool {
        self.is_numeric() && !self.has(Self::DECIMAL)
    }

    /// Whether it is a double that stands for whole milliseconds.
    pub fn has_whole_millis(self) -> bool {
        self.stands_for_long() && self.has(Self::SECONDS) && !self.has(Self::SCALED)
    }

    /// For a product or a total.
    fn scaled(self) -> Self {
        if self.has(Self::SECONDS) { self | Self::SCALED } else { self }
    }

    /// Whether a column's type alone would not tell it.
    pub fn needs_note(self) -> bool {
        self != Self::WIDE && !self.has(Self::FLOAT)
    }
}

impl BitOr for Kind {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Scope<'_> {
    pub fn postgres_kind(self, expr: &Expr) -> Kind {
        let of = |value: &Expr| self.postgres_kind(value);
        let by_type = || match Type::of_expr(expr, self.schema) {
            Type::Long => Kind::WIDE,
            Type::DayCount | Type::Null => Kind::NARROW,
            _ => Kind::FLOAT,
        };
        let of_call = |name: &str, arguments: &[Expr]| match (name, arguments) {
            (NAMED, [value, label]) => match spelled(label).unwrap_or_default() {
                NUMERIC => of(value) | Kind::NUMERIC,
                label if label.ends_with(INT4) => Kind::NARROW,
                QUOTIENT => Kind::NUMERIC | Kind::SCALED,
                SECONDS => Kind::NUMERIC | Kind::SECONDS,
                _ => of(value),
            },
            ("sum", [value]) => match of(value) {
                Kind::NARROW => Kind::WIDE,
                kind => kind.scaled() | Kind::NUMERIC,
            },
            ("avg", [value]) => of(value) | Kind::DECIMAL,
            (_, [value, ..]) if WHOLE.contains(&name) => match of(value) {
                kind if kind.has(Kind::DECIMAL) => kind,
                kind => kind | Kind::NUMERIC,
            },
            (_, [value, ..]) if ["abs", TO_ARRAY, UNNESTED].contains(&name) || PICKING.contains(&name) => of(value),
            (OF_LONGS, _) => arguments.iter().map(of).fold(Kind::NARROW, BitOr::bitor),
            _ if NARROW_FUNCTIONS.contains(&name) => Kind::NARROW,
            _ => by_type(),
        };
        match expr {
            Expr::Literal(ScalarValue::Int64(Some(long)), _) if i32::try_from(*long).is_err() => Kind::WIDE,
            _ if is_spelled_out(expr) => match Type::of_expr(expr, self.schema) {
                Type::Double => Kind::DECIMAL,
                _ => Kind::NARROW,
            },
            _ if let Some(facts) = self.look_up(expr) => facts.postgres.unwrap_or_else(|| match expr {
                Expr::ScalarSubquery(it) => {
                    let columns = pass::facts_of_columns(&it.subquery).unwrap_or_default();
                    columns.first().and_then(|it| it.postgres).unwrap_or_else(by_type)
                }
                _ => by_type(),
            }),
            Expr::Alias(it) => of(&it.expr),
            Expr::Negative(it) => of(it),
            Expr::Cast(it) if Type::of_expr(&it.expr, self.schema) == Type::DayCount => Kind::NARROW,
            Expr::BinaryExpr(it) if it.op == Operator::Multiply => (of(&it.left) | of(&it.right)).scaled(),
            Expr::BinaryExpr(it) if it.op.is_numerical_operators() => of(&it.left) | of(&it.right),
            _ if let Some(kind) = subtypes::choices(expr).into_iter().map(of).reduce(BitOr::bitor) => kind,
            // An array is what its elements are.
            Expr::Unnest(it) => of(&it.expr),
            Expr::ScalarFunction(call)
                if is_retyped(call) && matches!(&call.args[0], Expr::ScalarFunction(it) if it.name() == OF_LONGS) =>
            {
                of(&call.args[0])
            }
            Expr::ScalarFunction(call) => of_call(call.name(), &call.args),
            Expr::AggregateFunction(call) => of_call(call.func.name(), &call.params.args),
            Expr::WindowFunction(call) => of_call(call.fun.name(), &call.params.args),
            _ => by_type(),
        }
    }
}

/// The quotient of two numbers as a double. As with longs, a divisor of zero is an error.
pub fn quotient(dividend: Expr, divisor: Expr) -> Expr {
    let double = |number| cast(number, Type::Double.arrow());
    labelled(double(dividend) / call(NONZERO, double(divisor)), QUOTIENT)
}

/// Plans a text that has come over PostgreSQL's protocol.
#[derive(Debug)]
pub struct Postgres(pub Calendar);

impl ExprPlanner for Postgres {
    fn plan_binary_op(&self, mut raw: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        let RawBinaryExpr { left, op, right } = &mut raw;
        match op {
            BinaryOperator::Multiply => {
                count_millis(left, right, schema);
                count_millis(right, left, schema);
            }
            BinaryOperator::StringConcat | BinaryOperator::Custom(_) => {
                [left, right].into_iter().for_each(|it| spell_seconds(it, schema));
            }
            _ => {}
        }
        let planned = self.0.plan_binary_op(raw, schema)?;
        let PlannerResult::Planned(Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, right })) = planned else {
            return Ok(planned);
        };
        let scope = Scope::of_schema(schema);
        let kinds = [&left, &right].map(|it| Type::of_expr(it, schema));
        let is_numeric = (scope.postgres_kind(&left) | scope.postgres_kind(&right)).stands_for_long();
        Ok(PlannerResult::Planned(match kinds {
            [Type::Long | Type::Double, Type::Long | Type::Double] if is_numeric => quotient(*left, *right),
            [Type::Long, Type::Long] => labelled(*left / *right, WHOLE_QUOTIENT),
            _ => *left / *right,
        }))
    }

    fn plan_scalar(&self, mut raw: RawScalarExpr, schema: &DFSchema) -> Result<PlannerResult<RawScalarExpr>> {
        let kind_of_double = |value: &Expr| {
            (Type::of_expr(value, schema) == Type::Double).then(|| Scope::of_schema(schema).postgres_kind(value))
        };
        match (raw.func.name(), &mut raw.args[..]) {
            (NAMED, [value, label]) if let Some(name) = spelled(label).and_then(|it| it.strip_prefix(FIELD)) => {
                return Ok(PlannerResult::Planned(field(name, mem::take(value), schema)));
            }
            (NAMED, [Expr::Cast(Cast { expr: value, .. }) | Expr::TryCast(TryCast { expr: value, .. }), label])
                if spelled(label).is_some_and(|it| it.ends_with(INT4) || it.ends_with(INT8))
                    && !matches!(&**value, Expr::ScalarFunction(it) if WHOLE.contains(&it.name()) && it.args.len() == 1)
                    && kind_of_double(value).is_some_and(Kind::is_numeric) =>
            {
                **value = functions::library_call("round", vec![mem::take(value)]);
            }
            (NAMED, [Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field }), _])
                if Type::of(field.data_type()) == Type::Text =>
            {
                spell_seconds(value, schema);
            }
            ("concat" | "concat_ws", parts) => parts.iter_mut().for_each(|it| spell_seconds(it, schema)),
            (name, [value]) if WHOLE.contains(&name) && kind_of_double(value).is_some_and(Kind::stands_for_long) => {
                return Ok(PlannerResult::Planned(labelled(
                    cast(raw.func.call(raw.args), Type::Long.arrow()),
                    NUMERIC,
                )));
            }
            _ => {}
        }
        self.0.plan_scalar(raw, schema)
    }
}

fn is_seconds(value: &Expr, schema: &DFSchema) -> bool {
    Type::of_expr(value, schema) == Type::Double && Scope::of_schema(schema).postgres_kind(value).has_whole_millis()
}

/// Makes text of seconds, without the `.0` that a whole double has here. They are never so large or small as to have an exponent.
fn spell_seconds(value: &mut Expr, schema: &DFSchema) {
    if is_seconds(value, schema) {
        let without = |text, end: &str| functions::library_call("rtrim", vec![text, lit(end)]);
        *value = without(without(cast(mem::take(value), Type::Text.arrow()), "0"), ".");
    }
}

/// Makes a product of seconds and an interval one of their milliseconds and a thousandth of the interval, which takes only a long.
fn count_millis(count: &mut Expr, interval: &mut Expr, schema: &DFSchema) {
    if let Some(IntervalMonthDayNano { months: 0, days: 0, nanoseconds }) = intervals::spelled(interval)
        && is_seconds(count, schema)
    {
        *interval = intervals::literal(IntervalMonthDayNano::new(0, 0, nanoseconds / SECOND));
        *count = call(WHOLE_MILLIS, mem::take(count));
    }
}

/// PostgreSQL's value of a field, given the one that `TIME_EXTRACT` has.
fn field(name: &str, own: Expr, schema: &DFSchema) -> Expr {
    let millis_of_minute = |time: &Expr| {
        let [seconds, millis] =
            ["second", "millisecond"].map(|it| Calendar::UTC.call("time_extract", vec![time.clone(), lit(it)]));
        seconds * lit(SECOND) + millis
    };
    let seconds = |millis| labelled(quotient(millis, lit(SECOND)), SECONDS);
    match (name, own) {
        ("epoch", Expr::ScalarFunction(mut extract)) => {
            let time = extract.args.swap_remove(0);
            // A date has no zone there, so its seconds are those of its midnight in UTC.
            let time = if Type::of_expr(&time, schema).is_day() { dates::in_utc(time) } else { time };
            seconds(call("timestamp_to_millis", time))
        }
        ("second", Expr::ScalarFunction(extract)) => seconds(millis_of_minute(&extract.args[0])),
        // This is a part of the difference of two times.
        ("second" | "seconds", Expr::BinaryExpr(it)) => seconds(*it.left),
        ("millisecond", Expr::ScalarFunction(extract)) => labelled(millis_of_minute(&extract.args[0]), NUMERIC),
        // It may turn out to be `epoch`.
        (UNKNOWN_FIELD, own) => seconds(own),
        ("dow", own) => labelled(own % lit(7_i64), NUMERIC),
        (_, own) => labelled(own, NUMERIC),
    }
}

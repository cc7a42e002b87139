//! The values and conditions that a scan computes for each row.

use super::{Fingerprint, Lookup};
use crate::{Column, ColumnType, Grain, Value, Zone, ZoneRules};
use serde::{Deserialize, Serialize};
use std::{cell::Cell, collections::LinkedList, ops::Bound};

/// How deep filters and expressions may be when they are decoded. SQL's own bounds follow from it.
pub const MAX_DEPTH: usize = 1_024;

/// A scalar expression, which has one value for each row.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Expr {
    Column(Column),
    Literal(Value, ColumnType),
    /// The start of the bucket that holds the row's `__time`.
    TimeFloor(Grain),
    /// Converts a long to a double.
    ToDouble(#[serde(deserialize_with = "nested")] Box<Expr>),
    /// On longs, overflow and division by zero are errors, but only in rows that the filters and cases select.
    Arithmetic(
        #[serde(deserialize_with = "nested")] Box<Expr>,
        Operator,
        #[serde(deserialize_with = "nested")] Box<Expr>,
    ),
    /// The value of the first branch whose filter holds, else the last expression.
    Case(
        #[serde(deserialize_with = "nested_list")] Vec<(Filter, Expr)>,
        #[serde(deserialize_with = "nested")] Box<Expr>,
    ),
    Call(Box<Call>),
    Sample(Box<SampleCall>),
    /// It stands only as a whole key of a query's scan, and is never stored.
    Lookup(Box<Lookup>),
    /// Only a broker writes this, on its way to a top-N.
    Fingerprint(Box<Fingerprint>),
}

/// A function that defines a sample. [`crate::sample::Sampling`] builds these.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SampleCall {
    pub function: SampleFunction,
    #[serde(deserialize_with = "nested_list")]
    pub arguments: Vec<Expr>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SampleFunction {
    /// A long: the highest level that keeps a row. The arguments are a number for each scale, and then the row's draw.
    RowLevel { scales_log2: Vec<i16> },
    /// A double: how many rows a row stands for at this level. The arguments are a number for each scale.
    InverseProbability { scales_log2: Vec<i16>, level: u8 },
    /// A long: the highest level that keeps the value of the one argument, which is a long or a string.
    ValueLevel,
}

/// A scalar function of SQL, or a cast. It gives the same result for the same arguments. See [`crate::functions`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Call {
    /// A function whose result changes for any arguments needs a new name, since nodes of two releases may share a scan.
    #[serde(serialize_with = "crate::format::call_name")]
    pub name: String,
    /// The arguments, which have exactly the types that the function takes.
    #[serde(deserialize_with = "nested_list")]
    pub arguments: Vec<Expr>,
    pub kind: ColumnType,
    /// The query's zone, for a function of times. `None` is UTC.
    pub zone: Option<Zone>,
    /// Whether the function refuses some arguments. That is an error only in rows that the filters and cases select.
    pub can_fail: bool,
    /// The rules for a zone that an argument names. See [`Self::under`].
    #[serde(with = "crate::format::Since0_4")]
    pub rules: ZoneRules,
}

impl Call {
    /// The names of the casts. They convert their one argument to the call's kind.
    pub const CAST: &str = "cast";
    pub const TRY_CAST: &str = "try_cast";

    /// A call that has nothing to do with time zones.
    pub fn new(name: impl Into<String>, arguments: Vec<Expr>, kind: ColumnType, can_fail: bool) -> Self {
        Self { name: name.into(), arguments, kind, zone: None, can_fail, rules: Default::default() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operator {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
}

/// A condition on a row. It holds or does not: unlike in SQL, there is no third value. A comparison with null does not
/// hold.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Filter {
    All(#[serde(deserialize_with = "nested_list")] Vec<Filter>),
    Any(#[serde(deserialize_with = "nested_list")] Vec<Filter>),
    /// The complement, so it holds for nulls too. SQL's `NOT` needs a test for null beside it.
    Not(#[serde(deserialize_with = "nested")] Box<Filter>),
    IsNull(Expr),
    /// The values are sorted, distinct and not null.
    In(Expr, Vec<Value>),
    Range(Expr, Bound<Value>, Bound<Value>),
    /// SQL's `LIKE`. The pattern has the wildcards `%` and `_`, and `\` to escape them.
    Like {
        value: Expr,
        pattern: String,
        ignore_case: bool,
    },
    Equal(Expr, Expr),
    Less(Expr, Expr),
    /// Holds if both parts do. `row_filter` is that of a user's grant, and `conditions` are the user's own. Neither
    /// those nor the scan's output may meet any trace of a row that the row filter hides: no bound, dictionary or index
    /// that covers it. This stands only as the whole filter of a table's scan.
    Restricted {
        #[serde(deserialize_with = "nested")]
        row_filter: Box<Filter>,
        #[serde(deserialize_with = "nested")]
        conditions: Box<Filter>,
    },
}

/// Decodes one level deeper. A byte can stand for a level, so without a bound a short input overflows the stack.
pub(super) fn nested<'de, D: serde::Deserializer<'de>, T: Deserialize<'de>>(from: D) -> Result<T, D::Error> {
    thread_local!(static DEPTH: Cell<usize> = const { Cell::new(0) });
    let depth = DEPTH.get();
    if depth == MAX_DEPTH {
        return Err(serde::de::Error::custom("an expression is nested too deeply"));
    }
    DEPTH.set(depth + 1);
    let inner = T::deserialize(from);
    DEPTH.set(depth);
    inner
}

/// As [`nested`], for a list. It is decoded as a linked list, since a `Vec` would reserve the length that the bytes
/// claim, up to a megabyte at each level.
pub(super) fn nested_list<'de, D: serde::Deserializer<'de>, T: Deserialize<'de>>(from: D) -> Result<Vec<T>, D::Error> {
    nested::<D, LinkedList<T>>(from).map(Vec::from_iter)
}

/// A callback that gives what is to stand in the place of an expression or a filter.
pub type Replace<'a, T> = &'a mut dyn FnMut(&T) -> Option<T>;

impl Filter {
    pub const TRUE: Self = Self::All(Vec::new());
    pub const FALSE: Self = Self::Any(Vec::new());

    pub fn is_true(&self) -> bool {
        matches!(self, Self::All(parts) if parts.is_empty())
    }

    /// The conditions that must all hold.
    pub fn conjuncts(&self) -> Vec<&Self> {
        match self {
            Self::All(parts) => parts.iter().flat_map(Self::conjuncts).collect(),
            Self::Restricted { row_filter, conditions, .. } => {
                [row_filter.conjuncts(), conditions.conjuncts()].concat()
            }
            other => vec![other],
        }
    }

    pub fn restricted(row_filter: Self, conditions: Self) -> Self {
        Self::Restricted { row_filter: Box::new(row_filter), conditions: Box::new(conditions) }
    }

    /// The row filter and the user's own conditions, if this is [`Self::Restricted`].
    pub fn as_restricted(&self) -> Option<(&Self, &Self)> {
        if let Self::Restricted { row_filter, conditions, .. } = self { Some((row_filter, conditions)) } else { None }
    }

    /// The part that may be compared with what is known of all rows, to skip files and blocks.
    pub fn prunable(&self) -> &Self {
        self.as_restricted().map_or(self, |(row_filter, _)| row_filter)
    }

    /// This, and then a further condition.
    pub fn and(self, next: Self) -> Self {
        match self {
            Self::Restricted { row_filter, conditions } => {
                Self::Restricted { row_filter, conditions: conditions.and(next).into() }
            }
            first => Self::All(vec![first, next]),
        }
    }

    /// The only values of `column` for which this can hold, if its [prunable](Self::prunable) part lists them.
    pub fn values_of(&self, column: &str) -> Option<&[Value]> {
        match self.prunable() {
            Self::All(parts) => parts.iter().find_map(|part| part.values_of(column)),
            Self::In(Expr::Column(it), values) if it.name == column => Some(values),
            _ => None,
        }
    }

    /// As [`Self::values_of`], for any expression.
    pub fn values_of_expr(&self, value: &Expr) -> Option<&[Value]> {
        match self.prunable() {
            Self::All(parts) => parts.iter().find_map(|part| part.values_of_expr(value)),
            Self::In(it, values) if it == value => Some(values),
            _ => None,
        }
    }

    /// A copy with the expressions and filters directly inside it replaced. `None` if any replacement is.
    pub fn map_children(&self, expr: Replace<Expr>, filter: Replace<Self>) -> Option<Self> {
        Some(match self {
            Self::All(parts) => Self::All(parts.iter().map(filter).collect::<Option<_>>()?),
            Self::Any(parts) => Self::Any(parts.iter().map(filter).collect::<Option<_>>()?),
            Self::Not(inner) => Self::Not(Box::new(filter(inner)?)),
            Self::IsNull(value) => Self::IsNull(expr(value)?),
            Self::In(value, list) => Self::In(expr(value)?, list.clone()),
            Self::Range(value, from, to) => Self::Range(expr(value)?, from.clone(), to.clone()),
            Self::Like { value, pattern, ignore_case } => {
                Self::Like { value: expr(value)?, pattern: pattern.clone(), ignore_case: *ignore_case }
            }
            Self::Equal(left, right) => Self::Equal(expr(left)?, expr(right)?),
            Self::Less(left, right) => Self::Less(expr(left)?, expr(right)?),
            Self::Restricted { row_filter, conditions, .. } => {
                Self::restricted(filter(row_filter)?, filter(conditions)?)
            }
        })
    }

    /// Whether some row could make evaluating it an error.
    pub fn can_fail(&self) -> bool {
        match self {
            Self::All(parts) | Self::Any(parts) => parts.iter().any(Self::can_fail),
            Self::Not(inner) => inner.can_fail(),
            Self::IsNull(value) | Self::In(value, _) | Self::Range(value, ..) | Self::Like { value, .. } => {
                value.can_fail()
            }
            Self::Equal(left, right) | Self::Less(left, right) => left.can_fail() || right.can_fail(),
            Self::Restricted { row_filter, conditions, .. } => row_filter.can_fail() || conditions.can_fail(),
        }
    }

    /// The columns that it reads, each as often as it names it.
    pub fn columns(&self) -> Vec<&Column> {
        let mut columns = Vec::new();
        self.for_each_input(&mut |input| columns.extend(input.as_column()));
        columns
    }

    /// Calls `visit` with every [`Expr::Column`] and [`Expr::TimeFloor`] in it.
    pub fn for_each_input<'a>(&'a self, visit: &mut impl FnMut(&'a Expr)) {
        self.walk(&mut |part| part.visit_if_input(visit));
    }

    /// Calls `visit` with every expression in it, however deep.
    pub fn walk<'a>(&'a self, visit: &mut impl FnMut(&'a Expr)) {
        match self {
            Self::All(parts) | Self::Any(parts) => parts.iter().for_each(|part| part.walk(visit)),
            Self::Not(inner) => inner.walk(visit),
            Self::IsNull(value) | Self::In(value, _) | Self::Range(value, ..) | Self::Like { value, .. } => {
                value.walk(visit);
            }
            Self::Equal(left, right) | Self::Less(left, right) => {
                left.walk(visit);
                right.walk(visit);
            }
            Self::Restricted { row_filter, conditions, .. } => {
                row_filter.walk(visit);
                conditions.walk(visit);
            }
        }
    }
}

impl Expr {
    /// A boolean that says whether the filter holds. As a key, it lets a summary serve that filter and its complement.
    pub fn condition(filter: Filter) -> Self {
        let boolean = |value| Self::Literal(Value::Boolean(value), ColumnType::Boolean);
        Self::Case(vec![(filter, boolean(true))], Box::new(boolean(false)))
    }

    /// The filter, if this is a [`Self::condition`].
    pub fn as_condition(&self) -> Option<&Filter> {
        let Self::Case(branches, otherwise) = self else { return None };
        match (&branches[..], &**otherwise) {
            ([(filter, Self::Literal(Value::Boolean(true), _))], Self::Literal(Value::Boolean(false), _)) => {
                Some(filter)
            }
            _ => None,
        }
    }

    /// Whether it is the column `__time`, which is never null.
    pub fn is_time(&self) -> bool {
        self.as_column().is_some_and(|column| column.name == crate::TIME)
    }

    pub fn as_column(&self) -> Option<&Column> {
        if let Self::Column(column) = self { Some(column) } else { None }
    }

    /// A copy with the expressions and filters directly inside it replaced. `None` if any replacement is.
    pub fn map_children(&self, expr: Replace<Self>, filter: Replace<Filter>) -> Option<Self> {
        Some(match self {
            Self::Column(_) | Self::Literal(..) | Self::TimeFloor(_) => self.clone(),
            Self::Call(call) => {
                let arguments = call.arguments.iter().map(expr).collect::<Option<_>>()?;
                Self::Call(Box::new(Call { name: call.name.clone(), arguments, ..**call }))
            }
            Self::Sample(call) => {
                let arguments = call.arguments.iter().map(expr).collect::<Option<_>>()?;
                Self::Sample(Box::new(SampleCall { function: call.function.clone(), arguments }))
            }
            Self::Lookup(it) => Self::Lookup(Box::new(Lookup { table: it.table, key: expr(&it.key)? })),
            Self::Fingerprint(it) => {
                let strings = it.strings.iter().map(expr).collect::<Option<_>>()?;
                Self::Fingerprint(Box::new(Fingerprint { strings, ..**it }))
            }
            Self::ToDouble(inner) => Self::ToDouble(Box::new(expr(inner)?)),
            Self::Arithmetic(left, operator, right) => {
                Self::Arithmetic(Box::new(expr(left)?), *operator, Box::new(expr(right)?))
            }
            Self::Case(branches, otherwise) => {
                let branches = branches.iter().map(|(when, then)| Some((filter(when)?, expr(then)?)));
                Self::Case(branches.collect::<Option<_>>()?, Box::new(expr(otherwise)?))
            }
        })
    }

    /// The type of the expression's values, which is always a [stored](ColumnType::stored) type.
    pub fn kind(&self) -> ColumnType {
        match self {
            Self::Column(column) => column.kind.stored(),
            Self::Literal(_, kind) => *kind,
            Self::TimeFloor(_) => ColumnType::Timestamp,
            Self::Call(call) => call.kind,
            Self::Sample(call) => match call.function {
                SampleFunction::InverseProbability { .. } => ColumnType::Double,
                SampleFunction::RowLevel { .. } | SampleFunction::ValueLevel => ColumnType::Long,
            },
            Self::Lookup(lookup) => lookup.key.kind(),
            Self::ToDouble(_) => ColumnType::Double,
            Self::Arithmetic(left, ..) if left.kind() == ColumnType::Double => ColumnType::Double,
            Self::Arithmetic(..) | Self::Fingerprint(_) => ColumnType::Long,
            Self::Case(_, otherwise) => otherwise.kind(),
        }
    }

    /// Whether some row could make evaluating it an error.
    pub fn can_fail(&self) -> bool {
        match self {
            Self::Column(_) | Self::Literal(..) | Self::TimeFloor(_) => false,
            Self::Call(call) => call.can_fail || call.arguments.iter().any(Self::can_fail),
            Self::Sample(call) => call.arguments.iter().any(Self::can_fail),
            Self::Lookup(lookup) => lookup.key.can_fail(),
            Self::Fingerprint(it) => it.strings.iter().any(Self::can_fail),
            Self::ToDouble(inner) => inner.can_fail(),
            Self::Arithmetic(left, operator, right) => {
                let divides = matches!(operator, Operator::Divide | Operator::Remainder);
                // The least long overflows when it is divided by -1.
                let by_safe_constant = matches!(**right, Self::Literal(Value::Long(..-1 | 1..), _));
                let is_total = self.kind() == ColumnType::Double || divides && by_safe_constant;
                !is_total || left.can_fail() || right.can_fail()
            }
            Self::Case(branches, otherwise) => {
                otherwise.can_fail() || branches.iter().any(|(when, then)| when.can_fail() || then.can_fail())
            }
        }
    }

    /// Calls `visit` with every [`Self::Column`] and [`Self::TimeFloor`] in it.
    pub fn for_each_input<'a>(&'a self, visit: &mut impl FnMut(&'a Self)) {
        self.walk(&mut |part| part.visit_if_input(visit));
    }

    fn visit_if_input<'a>(&'a self, visit: &mut impl FnMut(&'a Self)) {
        if matches!(self, Self::Column(_) | Self::TimeFloor(_)) {
            visit(self);
        }
    }

    /// Calls `visit` with it, and then with every expression in it, however deep.
    pub fn walk<'a>(&'a self, visit: &mut impl FnMut(&'a Self)) {
        visit(self);
        match self {
            Self::Column(_) | Self::TimeFloor(_) | Self::Literal(..) => {}
            Self::Call(call) => call.arguments.iter().for_each(|argument| argument.walk(visit)),
            Self::Sample(call) => call.arguments.iter().for_each(|argument| argument.walk(visit)),
            Self::Lookup(lookup) => lookup.key.walk(visit),
            Self::Fingerprint(it) => it.strings.iter().for_each(|string| string.walk(visit)),
            Self::ToDouble(inner) => inner.walk(visit),
            Self::Arithmetic(left, _, right) => {
                left.walk(visit);
                right.walk(visit);
            }
            Self::Case(branches, otherwise) => {
                for (when, then) in branches {
                    when.walk(visit);
                    then.walk(visit);
                }
                otherwise.walk(visit);
            }
        }
    }
}

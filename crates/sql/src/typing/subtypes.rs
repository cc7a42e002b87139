//! What Arrow's types cannot say of a value: that a string is a JSON scalar or a number in quotes, or that a double stands in for a
//! long. The typing [`pass`](super::pass) knows it for columns, and this module derives it for expressions.

use super::{
    Type, element_of, is_spelled_out, named_numbers::Misreading, numerics, pass::Scope, spelled, untyped::UNTYPED,
};
use crate::{
    functions::{NAMED, conversion::*, json::SCALAR_OF_SORT_KEY},
    typing::nested::{
        calls::{FLATTEN, MAKE_ARRAY, OF_LIST, SORTED_SET, TO_ARRAY, UNNESTED},
        syntax::PATH_FUNCTIONS,
    },
};
use baton_types::json;
use datafusion::{
    common::tree_node::{TreeNode, TreeNodeRecursion},
    logical_expr::{Expr, ExprSchemable},
};

/// What is known of a value beside its Arrow type.
#[derive(Clone, Copy, Default)]
pub struct Facts {
    pub subtype: Subtype,
    /// Whether a `JSON_VALUE` or a `JSON_QUERY` has any part in it.
    may_be_from_json: bool,
    /// Whether it is computed from a `SUM`, which to PostgreSQL's clients is a `numeric`.
    is_sum: bool,
    /// Whether it is a date or a time that is computed from one, which to those clients has no zone.
    is_from_date: bool,
    /// See [`Scope::is_bare_json`].
    pub is_bare_json: bool,
    /// See [`Scope::is_json_number`].
    pub is_json_number: bool,
    /// See [`Scope::is_json_quotient`].
    pub is_json_quotient: bool,
    /// Whether it is a double for another reason than a quotient of JSON.
    is_other_double: bool,
    /// See [`Scope::has_untyped`].
    pub has_untyped: bool,
    /// See [`Scope::postgres_kind`]. A table's column has none, and goes by its type.
    pub postgres: Option<numerics::Kind>,
    /// See [`Scope::misreading`].
    pub misreading: Option<Misreading>,
    /// See [`Scope::open_parameter`].
    pub open_parameter: Option<u32>,
}

impl Facts {
    /// For a value that is any one of these.
    pub fn of_any(values: impl Iterator<Item = Self>) -> Self {
        let has_no_type = |it: Self| it.open_parameter.is_some() || it.subtype < Subtype::Fallback;
        let is_bare_or_null = |it: Self| it.is_bare_json || it.subtype == Subtype::Null;
        let either = |left: Self, right: Self| Self {
            subtype: left.subtype.max(right.subtype),
            may_be_from_json: left.may_be_from_json || right.may_be_from_json,
            is_bare_json: (left.is_bare_json || right.is_bare_json) && is_bare_or_null(left) && is_bare_or_null(right),
            is_json_number: (left.is_json_number || right.is_json_number)
                && !left.is_other_double
                && !right.is_other_double,
            is_json_quotient: left.is_json_quotient && right.is_json_quotient,
            is_other_double: left.is_other_double || right.is_other_double,
            has_untyped: left.has_untyped || right.has_untyped,
            postgres: left.postgres.zip(right.postgres).map(|(left, right)| left | right),
            misreading: left.misreading.max(right.misreading),
            is_sum: left.is_sum || right.is_sum,
            is_from_date: left.is_from_date && right.is_from_date,
            open_parameter: left
                .open_parameter
                .or(right.open_parameter)
                .filter(|_| has_no_type(left) && has_no_type(right)),
        };
        values.reduce(either).unwrap_or_default()
    }
}

/// A choice among values of several subtypes has the last of them in this order.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subtype {
    Null,
    /// A number in quotes, for which the query names no type.
    QuotedLong,
    QuotedDouble,
    /// Any other constant, a number or an array of numbers. It may stand in for a JSON value.
    Fallback,
    /// A double that was read from a string although the query has no cast. See [`super::whole_numbers`].
    ReadDouble,
    /// A `SUM` of such doubles that is still to be checked.
    ReadTotal,
    /// The text of a JSON scalar, as `JSON_VALUE` gives it.
    JsonScalar,
    #[default]
    Other,
}

impl Subtype {
    pub fn is_quoted_number(self) -> bool {
        matches!(self, Self::QuotedLong | Self::QuotedDouble)
    }

    pub fn is_read_double(self) -> bool {
        matches!(self, Self::ReadDouble | Self::ReadTotal)
    }
}

/// The label with which [`NAMED`] marks an [`Subtype::ReadDouble`].
pub const READ_DOUBLE: &str = "read as a double";

pub fn is_marked(expr: &Expr) -> bool {
    super::under_label(expr, READ_DOUBLE).is_some()
}

/// The aggregates and window functions that return one of the values of their first argument.
pub const PICKING: [&str; 9] =
    ["mode", "percentile_disc", "min", "max", "first_value", "last_value", "nth_value", "lag", "lead"];

const CHOOSING: [&str; 5] = ["coalesce", "greatest", "least", "nullif", MAKE_ARRAY];

/// The functions that make one array of the elements of their arguments.
pub const JOINING: [&str; 6] =
    ["array_append", "array_concat", "array_prepend", "mv_append", "mv_concat", "mv_prepend"];

/// The functions that give all or some of the elements of their first argument.
const PASSING_ELEMENTS: [&str; 14] = [
    "array_agg",
    "array_offset",
    "array_ordinal",
    "array_slice",
    "mv_filter_none",
    "mv_filter_only",
    "mv_offset",
    "mv_ordinal",
    "mv_slice",
    FLATTEN,
    OF_LIST,
    SORTED_SET,
    TO_ARRAY,
    UNNESTED,
];

/// The values among which `expr` chooses, and which so must have one type.
pub fn choices(expr: &Expr) -> Vec<&Expr> {
    match expr {
        Expr::Case(it) => it.when_then_expr.iter().map(|(_, then)| &**then).chain(it.else_expr.as_deref()).collect(),
        Expr::ScalarFunction(call) if CHOOSING.contains(&call.name()) => call.args.iter().collect(),
        _ => Vec::new(),
    }
}

pub fn choices_mut(expr: &mut Expr) -> Vec<&mut Expr> {
    match expr {
        Expr::Case(it) => {
            it.when_then_expr.iter_mut().map(|(_, then)| &mut **then).chain(it.else_expr.as_deref_mut()).collect()
        }
        Expr::ScalarFunction(call) if CHOOSING.contains(&call.name()) => call.args.iter_mut().collect(),
        _ => Vec::new(),
    }
}

/// The operands that `expr` can give as they are, or as the elements of an array.
pub fn passed_on_mut(expr: &mut Expr) -> Vec<&mut Expr> {
    if !choices(expr).is_empty() {
        return choices_mut(expr);
    }
    let (name, arguments) = match expr {
        Expr::ScalarFunction(call) => (call.func.name(), &mut call.args),
        Expr::AggregateFunction(call) => (call.func.name(), &mut call.params.args),
        Expr::WindowFunction(call) => (call.fun.name(), &mut call.params.args),
        _ => return Vec::new(),
    };
    let of_first = usize::from(PICKING.contains(&name) || PASSING_ELEMENTS.contains(&name));
    arguments.iter_mut().take(if JOINING.contains(&name) { usize::MAX } else { of_first }).collect()
}

impl Scope<'_> {
    pub fn facts(self, expr: &Expr) -> Facts {
        let is_json_number = self.is_json_number(expr);
        Facts {
            subtype: self.subtype(expr),
            may_be_from_json: self.may_be_from_json(expr),
            is_sum: self.is_sum(expr),
            is_bare_json: self.is_bare_json(expr),
            is_json_number,
            is_json_quotient: is_json_number && self.is_json_quotient(expr),
            is_other_double: !is_json_number && Type::of_expr(expr, self.schema) == Type::Double,
            has_untyped: self.has_untyped(expr),
            postgres: Some(self.postgres_kind(expr)),
            misreading: self.misreading(expr),
            is_from_date: self.is_from_date(expr),
            open_parameter: self.open_parameter(expr),
        }
    }

    /// If the value, or each of its elements, is taken from parameters that have no type yet: the number of one of those.
    pub fn open_parameter(self, expr: &Expr) -> Option<u32> {
        let passed_on = |name: &str, arguments: &[Expr]| {
            let first = arguments.first()?;
            // A bare parameter is the whole array there.
            let has_elements = PASSING_ELEMENTS.contains(&name) && !matches!(first, Expr::Placeholder(_));
            (has_elements || name == NAMED || PICKING.contains(&name)).then(|| self.open_parameter(first))?
        };
        let chosen = choices(expr);
        match expr {
            Expr::Placeholder(it) if it.field.as_ref().is_none_or(|it| it.data_type().is_null()) => number_of(expr),
            Expr::Alias(it) => self.open_parameter(&it.expr),
            _ if !chosen.is_empty() => {
                let mut found = None;
                for value in chosen.into_iter().filter(|it| !self.is_untyped_literal(it)) {
                    found = found.or(Some(self.open_parameter(value)?));
                }
                found
            }
            Expr::ScalarFunction(call) => passed_on(call.name(), &call.args),
            Expr::AggregateFunction(call) => passed_on(call.func.name(), &call.params.args),
            Expr::WindowFunction(call) => passed_on(call.fun.name(), &call.params.args),
            _ => self.look_up(expr)?.open_parameter,
        }
    }

    /// Whether it is a null, or a number in quotes.
    pub fn is_untyped_literal(self, expr: &Expr) -> bool {
        matches!(expr, Expr::Literal(..)) && self.subtype(expr) < Subtype::Fallback
    }

    pub fn may_be_from_json(self, expr: &Expr) -> bool {
        let reads =
            |term: &Expr| Ok(follows_json_path(term) || self.look_up(term).is_some_and(|it| it.may_be_from_json));
        expr.exists(reads).unwrap_or(true)
    }

    pub fn is_sum(self, expr: &Expr) -> bool {
        let of_first = |arguments: &[Expr]| arguments.first().is_some_and(|it| self.is_sum(it));
        let of_rows = |name: &str, arguments: &[Expr]| name == "sum" || PICKING.contains(&name) && of_first(arguments);
        match expr {
            _ if !choices(expr).is_empty() => choices(expr).into_iter().any(|it| self.is_sum(it)),
            Expr::Alias(it) => self.is_sum(&it.expr),
            Expr::Negative(it) => self.is_sum(it),
            Expr::BinaryExpr(it) => it.op.is_numerical_operators() && (self.is_sum(&it.left) || self.is_sum(&it.right)),
            Expr::ScalarFunction(call) => of_first(&call.args) && Type::of_expr(expr, self.schema).is_number(),
            Expr::AggregateFunction(call) => of_rows(call.func.name(), &call.params.args),
            Expr::WindowFunction(call) => of_rows(call.fun.name(), &call.params.args),
            _ => self.look_up(expr).is_some_and(|it| it.is_sum),
        }
    }

    pub fn is_from_date(self, expr: &Expr) -> bool {
        let (kind, chosen) = (|| Type::of_expr(expr, self.schema), choices(expr));
        let mut any_operand = false;
        match (self.look_up(expr), expr) {
            (Some(facts), _) => facts.is_from_date || kind().is_day(),
            (_, Expr::Cast(_) | Expr::TryCast(_) | Expr::Placeholder(_)) if kind().is_day() => true,
            _ if !chosen.is_empty() => {
                chosen.into_iter().all(|it| is_spelled_out(it) || self.is_from_date(it)) && kind().is_day_or_time()
            }
            _ => {
                _ = expr.apply_children(|it| {
                    any_operand = any_operand || self.is_from_date(it);
                    Ok(TreeNodeRecursion::Continue)
                });
                any_operand && kind().is_day_or_time()
            }
        }
    }

    pub fn subtype(self, expr: &Expr) -> Subtype {
        let of = |expr| self.subtype(expr);
        let chosen = || choices(expr).into_iter().map(of).max().unwrap_or(Subtype::Other);
        // An array has the subtype of its elements. No array is checked as a total is.
        let of_elements = |name: &str, subtype: Subtype| match subtype {
            _ if subtype.is_read_double() => Subtype::ReadDouble,
            _ if subtype.is_quoted_number() && [MAKE_ARRAY, TO_ARRAY, UNNESTED].contains(&name) => subtype,
            _ => Subtype::Other,
        };
        let picked = |name: &str, arguments: &[Expr]| match (name, arguments) {
            (MAKE_ARRAY, _) => of_elements(name, chosen()),
            (_, [first, ..]) if PASSING_ELEMENTS.contains(&name) => of_elements(name, self.subtype(first)),
            _ if JOINING.contains(&name) && arguments.iter().any(|it| self.subtype(it).is_read_double()) => {
                Subtype::ReadDouble
            }
            (NAMED, [digits, label])
                if spelled(label) == Some(UNTYPED) && spelled(digits).is_some_and(|it| it.parse::<i64>().is_err()) =>
            {
                Subtype::QuotedDouble
            }
            (NAMED, [_, label]) if spelled(label) == Some(super::json_order::KEYED) => Subtype::JsonScalar,
            // A cast that the query writes names a type.
            (NAMED, [cast @ Expr::Cast(_), ..]) => self.subtype(cast).max(Subtype::Fallback),
            (_, [first, ..]) if PICKING.contains(&name) || ["nullif", NAMED].contains(&name) => self.subtype(first),
            // The sum of a bare `JSON_VALUE` is one of doubles.
            ("sum", [value]) if is_marked(value) => Subtype::ReadDouble,
            ("sum", [value]) if self.subtype(value).is_read_double() => Subtype::ReadTotal,
            _ => Subtype::Other,
        };
        let subtype = match expr {
            Expr::Literal(value, _) => match value.try_as_str().flatten().filter(|it| number(it).is_some()) {
                Some(digits) if digits.contains(['.', 'e', 'E']) => Subtype::QuotedDouble,
                Some(_) => Subtype::QuotedLong,
                None if value.is_null() => Subtype::Null,
                None => Subtype::Fallback,
            },
            Expr::Placeholder(_) => Subtype::Fallback,
            Expr::Cast(it) if it.field.data_type().is_numeric() => Subtype::Fallback,
            Expr::Cast(it) => match of(&it.expr) {
                Subtype::JsonScalar | Subtype::Other => Subtype::Other,
                subtype => subtype.min(Subtype::Fallback),
            },
            Expr::Negative(it) => Some(of(it)).filter(|it| it.is_read_double()).unwrap_or(Subtype::Other),
            _ if is_marked(expr) => Subtype::ReadDouble,
            Expr::Alias(it) => of(&it.expr),
            _ if let Some(facts) = self.look_up(expr) => facts.subtype,
            // Its results have been asked for their types. To ask each of nested ones again would take very long.
            Expr::Case(_) => return chosen(),
            Expr::ScalarFunction(call) => match call.name() {
                json::VALUE_FUNCTION | SCALAR_OF_SORT_KEY => Subtype::JsonScalar,
                EXACT_DIGITS => of(&call.args[0]),
                EXACT_SUM | EXACT_DIFFERENCE | EXACT_PRODUCT | EXACT_TOTAL => Subtype::ReadDouble,
                "coalesce" => return chosen(),
                "greatest" | "least" => {
                    Some(chosen()).filter(|it| *it != Subtype::JsonScalar).unwrap_or(Subtype::Other)
                }
                name => picked(name, &call.args),
            },
            Expr::AggregateFunction(call) => picked(call.func.name(), &call.params.args),
            Expr::WindowFunction(call) => picked(call.fun.name(), &call.params.args),
            _ => Subtype::Other,
        };
        match subtype {
            Subtype::Other
                if expr.get_type(self.schema).is_ok_and(|it| element_of(&it).unwrap_or(&it).is_numeric()) =>
            {
                Subtype::Fallback
            }
            _ => subtype,
        }
    }
}

/// The number of a parameter, counted from 1.
pub fn number_of(parameter: &Expr) -> Option<u32> {
    let Expr::Placeholder(it) = parameter else { return None };
    it.id.strip_prefix('$')?.parse().ok()
}

pub fn is_json_value(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.name() == json::VALUE_FUNCTION)
}

pub fn follows_json_path(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if PATH_FUNCTIONS.contains(&call.name()))
}

//! Keeps whole numbers from being rounded by a double that the query did not ask for.
//!
//! Arithmetic reads `JSON_VALUE`, and a string beside a string, as a double, since it may have a fraction. Such a double
//! [stands in](Subtype::ReadDouble) for a long as well. So the query fails if a whole number from 2^53 on is read into one, is
//! computed from two, or becomes a double by meeting one. A value that is still that large was written as a float, like
//! `1e300`. Beside any other double, arithmetic is that of doubles.

use super::{
    element_of,
    pass::Scope,
    subtypes::{self, Facts, READ_DOUBLE, Subtype},
};
use crate::{
    functions::{self, NAMED, conversion::*},
    typing::nested::calls::{EXACT_LONGS, TypedFunction, typed_call},
};
use datafusion::{
    arrow::datatypes::DataType,
    common::DFSchema,
    logical_expr::{BinaryExpr, Cast, Expr, ExprSchemable, LogicalPlan, Operator, TryCast, cast},
};
use std::{mem, sync::Arc};

/// The functions that give a whole number for a whole number.
const KEEP_WHOLE: [&str; 5] = ["abs", "ceil", "floor", "round", "trunc"];

fn wrap(expr: &mut Expr, function: &str) {
    *expr = functions::call(function, None, vec![mem::take(expr)]);
}

pub fn marked(expr: Expr) -> Expr {
    super::labelled(expr, READ_DOUBLE)
}

/// The string that `double` reads, unless the query wrote that cast.
fn text_of<'a>(double: &'a mut Expr, schema: &DFSchema) -> Option<&'a mut Expr> {
    let is_marked = subtypes::is_marked(double);
    let mut read = double;
    while is_marked && matches!(read, Expr::ScalarFunction(call) if call.name() == NAMED) {
        let Expr::ScalarFunction(call) = read else { return None };
        read = &mut call.args[0];
    }
    let (Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field })) = read else {
        return None;
    };
    if !field.data_type().is_floating() {
        return None;
    }
    if value.get_type(schema).ok()?.is_string() {
        return Some(value);
    }
    match &mut **value {
        Expr::ScalarFunction(call) if call.name() == TEXT_TO_DOUBLE => call.args.first_mut(),
        _ => None,
    }
}

/// Whether `expr` is a long that became a double only by meeting one. A cast that the query wrote is inside [`NAMED`].
fn is_widened(expr: &Expr, schema: &DFSchema) -> bool {
    matches!(expr, Expr::Cast(it) if *it.field.data_type() == DataType::Float64
        && it.expr.get_type(schema).is_ok_and(|kind| kind.is_integer()))
}

/// Whether `expr` is a call that gives an array of doubles.
fn has_doubles(expr: &Expr, schema: &DFSchema) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if TypedFunction::of(call).is_some())
        && expr.get_type(schema).is_ok_and(|kind| element_of(&kind).is_some_and(DataType::is_floating))
}

pub fn guard_long(expr: &mut Expr, schema: &DFSchema) {
    match expr {
        Expr::Alias(alias) => guard_long(&mut alias.expr, schema),
        Expr::Cast(it) if element_of(it.field.data_type()).is_some_and(DataType::is_floating) => {
            guard_longs(&mut it.expr, schema)
        }
        _ if is_widened(expr, schema) => wrap(expr, EXACT_DOUBLE),
        _ => {}
    }
}

/// Guards `expr` if it is an array of longs.
fn guard_longs(expr: &mut Expr, schema: &DFSchema) {
    if expr.get_type(schema).is_ok_and(|kind| element_of(&kind).is_some_and(DataType::is_integer)) {
        *expr = typed_call(EXACT_LONGS, mem::take(expr));
    }
}

/// Guards a long that is only made a double later, as an element of an array or the default of `LAG` is.
fn guard_uncast_long(expr: &mut Expr, schema: &DFSchema) {
    if expr.get_type(schema).is_ok_and(|kind| kind.is_integer()) {
        *expr = cast(mem::take(expr), DataType::Float64);
    }
    guard_longs(expr, schema);
    guard_long(expr, schema);
}

fn guard_text(expr: &mut Expr, schema: &DFSchema) -> bool {
    text_of(expr, schema).map(|text| wrap(text, EXACT_DIGITS)).is_some()
}

/// Guards one term, whose operands are guarded already.
pub fn guard_term(mut term: Expr, scope: Scope, shows_totals: bool) -> Expr {
    let schema = scope.schema;
    if !subtypes::choices(&term).is_empty() {
        if subtypes::choices(&term).into_iter().any(|it| scope.subtype(it).is_read_double()) {
            // An array of strings or of JSON keeps all digits.
            let guard = if has_doubles(&term, schema) { guard_uncast_long } else { guard_long };
            subtypes::choices_mut(&mut term).into_iter().for_each(|it| guard(it, schema));
        }
        return term;
    }
    if shows_totals && matches!(term, Expr::Column(_)) && scope.subtype(&term) == Subtype::ReadTotal {
        wrap(&mut term, EXACT_TOTAL);
        return term;
    }
    if matches!(&term, Expr::ScalarFunction(call) if subtypes::JOINING.contains(&call.name()))
        && has_doubles(&term, schema)
        && scope.subtype(&term).is_read_double()
        && let Expr::ScalarFunction(call) = &mut term
    {
        call.args.iter_mut().for_each(|it| guard_uncast_long(it, schema));
    }
    let is_read = |it: &mut Expr| text_of(it, schema).is_some() || scope.subtype(it).is_read_double();
    match &mut term {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_numerical_operators() => {
            let is_exact = match (is_read(left), is_read(right)) {
                (true, false) => is_widened(right, schema),
                (false, true) => is_widened(left, schema),
                (both, _) => both,
            };
            if !is_exact {
                return term;
            }
            guard_text(left, schema);
            guard_text(right, schema);
            guard_long(left, schema);
            // To divide by a long that large leaves only a fraction.
            if *op != Operator::Divide {
                guard_long(right, schema);
            }
            let function = match op {
                Operator::Plus => EXACT_SUM,
                Operator::Minus => EXACT_DIFFERENCE,
                Operator::Multiply => EXACT_PRODUCT,
                _ => return marked(term),
            };
            return functions::call(function, None, vec![mem::take(left), mem::take(right)]);
        }
        Expr::WindowFunction(call) if matches!(call.fun.name(), "lag" | "lead") => {
            if let [value, _, default] = &mut call.params.args[..]
                && scope.subtype(value).is_read_double()
                && value.get_type(schema).is_ok_and(|kind| kind.is_floating())
            {
                guard_uncast_long(default, schema);
            }
        }
        Expr::Negative(value) => _ = guard_text(value, schema),
        Expr::ScalarFunction(call) if KEEP_WHOLE.contains(&call.name()) => {
            guard_text(&mut call.args[0], schema);
            if is_read(&mut call.args[0]) {
                return marked(term);
            }
        }
        _ => {}
    }
    term
}

/// Guards the longs that a `UNION` joins to such doubles. Their casts are in the projections of its branches.
pub fn guard_union(mut node: LogicalPlan, scope: Scope) -> LogicalPlan {
    let LogicalPlan::Union(union) = &mut node else { return node };
    let is_read =
        |place: &usize| Facts::of_any(scope.inputs.iter().map(|it| it.facts[*place])).subtype.is_read_double();
    for branch in &mut union.inputs {
        if let LogicalPlan::Projection(top) = Arc::make_mut(branch) {
            (0..top.expr.len()).filter(is_read).for_each(|place| guard_long(&mut top.expr[place], top.input.schema()));
        }
    }
    node
}

//! Arithmetic on `JSON_VALUE`, whether it is written in place or [named](super::notes).
//!
//! A bare `JSON_VALUE` is read as a double, and so is a choice of one in a product. In other arithmetic with a long, a choice or a name
//! is a long, which keeps all digits of an id. Only its quotients are doubles, except in a place that needs a long.

use super::{
    Type, map_keeping_names,
    pass::{self, Scope},
    spelled,
    strings::{Converter, call},
    subtypes::{self, PICKING},
    whole_numbers::marked,
};
use crate::{
    error::invalid,
    functions::{
        self, EMPTY_TO_NULL, NAMED, Scalar, WHOLE,
        conversion::{EXACT_DOUBLE, NAN_TO_NULL},
        time::ROUND_DOWN,
    },
    parse::bounds,
    pushdown::{corrects_unusual_values, has_functions_of_0_4_1},
};
use baton_types::{ColumnType, functions::DIGITS_TO_WHOLE_PART};
use datafusion::{
    common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    error::Result,
    logical_expr::{BinaryExpr, Cast, Expr, LogicalPlan, Operator, ScalarUDF, TryCast, cast, lit},
};
use std::mem;

/// The label with which [`NAMED`] marks a name in a place where a bare `JSON_VALUE` would be read as a number.
pub const NUMBER_IF_JSON: &str = "a number if it is JSON";

/// Whether this argument of a function must be a long.
pub fn takes_long(function: &ScalarUDF, place: usize) -> bool {
    takes_long_by_name(function.name(), place)
        || Scalar::of_function(function).is_some_and(|own| own.takes_at(place) == Some(ColumnType::Long))
}

/// [`takes_long`], for the functions that are not [our own](Scalar).
pub fn takes_long_by_name(function: &str, place: usize) -> bool {
    matches!(
        (function, place),
        ("ntile" | "chr", 0)
            | ("round" | "trunc" | "left" | "right" | "lpad" | "rpad" | "repeat" | "lag" | "lead" | "nth_value", 1)
            | (
                "substr" | "array_offset" | "array_ordinal" | "array_slice" | "mv_offset" | "mv_ordinal" | "mv_slice",
                1..
            )
            | ("split_part", 2)
    )
}

/// Whether all conversions in a format of `STRING_FORMAT` are those of whole numbers.
fn formats_only_longs(format: &str) -> bool {
    let is_of_long = |rest: &str| rest.chars().find(char::is_ascii_alphabetic).is_some_and(|it| "doxX".contains(it));
    format.replace("%%", "").split('%').skip(1).all(is_of_long)
}

/// The cast that the query wrote, if `expr` is one.
fn written_cast(expr: &Expr) -> Option<&Expr> {
    let Expr::ScalarFunction(call) = expr else { return None };
    let [cast @ (Expr::Cast(_) | Expr::TryCast(_)), label] = &call.args[..] else { return None };
    (call.name() == NAMED && spelled(label).is_some_and(|it| it.contains("CAST "))).then_some(cast)
}

/// Whether `expr` has the call of `JSON_VALUE` itself, and not only a name for it.
fn is_in_place(expr: &Expr) -> bool {
    expr.exists(|it| Ok(subtypes::is_json_value(it))).unwrap_or(true)
}

/// The operands whose type a number has.
fn operands(expr: &Expr) -> Vec<&Expr> {
    match expr {
        _ if written_cast(expr).is_some() => Vec::new(),
        Expr::Alias(it) => vec![&it.expr],
        Expr::Negative(it) => vec![it],
        Expr::BinaryExpr(it) if it.op.is_numerical_operators() => vec![&it.left, &it.right],
        Expr::ScalarFunction(call) if [NAMED, "abs"].contains(&call.name()) => call.args.iter().take(1).collect(),
        _ => subtypes::choices(expr),
    }
}

fn operands_mut(expr: &mut Expr) -> Vec<&mut Expr> {
    if !subtypes::choices(expr).is_empty() {
        return subtypes::choices_mut(expr);
    }
    let count = operands(expr).len();
    match expr {
        Expr::Alias(it) => vec![&mut it.expr],
        Expr::Negative(it) => vec![it],
        Expr::BinaryExpr(it) if count > 0 => vec![&mut it.left, &mut it.right],
        Expr::ScalarFunction(call) => call.args.iter_mut().take(count).collect(),
        _ => Vec::new(),
    }
}

impl Scope<'_> {
    /// Whether it is a `JSON_VALUE`, a name for one, or a `GREATEST` or `LEAST` that compares one as a number.
    pub fn is_bare_json(self, expr: &Expr) -> bool {
        match expr {
            Expr::Alias(it) => self.is_bare_json(&it.expr),
            Expr::ScalarFunction(call) => match call.name() {
                NAMED => self.is_bare_json(&call.args[0]),
                "greatest" | "least" => corrects_unusual_values() && call.args.iter().any(|it| self.is_bare_json(it)),
                _ => subtypes::is_json_value(expr),
            },
            _ => self.look_up(expr).is_some_and(|it| it.is_bare_json),
        }
    }

    /// Whether it is computed from longs alone, of which one is a JSON scalar without a cast. A quotient makes a double of it.
    pub fn is_json_number(self, expr: &Expr) -> bool {
        let of_first = |arguments: &[Expr]| arguments.first().is_some_and(|it| self.is_json_number(it));
        let of_rows =
            |name: &str, arguments: &[Expr]| (name == "sum" || PICKING.contains(&name)) && of_first(arguments);
        match expr {
            Expr::TryCast(TryCast { expr: read, .. }) => matches!(&**read, Expr::ScalarFunction(call)
                if call.name() == DIGITS_TO_WHOLE_PART && self.orders_as_json(&call.args[0])),
            Expr::ScalarFunction(call) if WHOLE.contains(&call.name()) => of_first(&call.args),
            Expr::Cast(it) => {
                matches!(&*it.expr, Expr::ScalarFunction(call) if call.name() == NAN_TO_NULL && of_first(&call.args))
            }
            Expr::AggregateFunction(call) => of_rows(call.func.name(), &call.params.args),
            Expr::WindowFunction(call) => of_rows(call.fun.name(), &call.params.args),
            _ if let Some(facts) = self.look_up(expr) => facts.is_json_number,
            _ => {
                let (widened, mut has_json, mut others) = (self.widened_operand(expr), false, Vec::new());
                for (place, operand) in operands(expr).into_iter().enumerate() {
                    match widened.is_some_and(|it| it.0 == place) || self.is_json_number(operand) {
                        true => has_json = true,
                        false => others.push(operand),
                    }
                }
                has_json && others.into_iter().all(|it| Type::of_expr(it, self.schema) != Type::Double)
            }
        }
    }

    /// The place of the operand that is a double only to keep the fraction of `quotient`, and what that operand reads.
    fn widened_operand(self, quotient: &Expr) -> Option<(usize, &Expr)> {
        let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, right }) = quotient else { return None };
        [left, right].into_iter().enumerate().find_map(|(place, operand)| {
            let read = self.read_as_double(operand)?;
            let is_always_double = subtypes::is_marked(operand) && is_in_place(read) && self.is_bare_json(read);
            (!is_always_double).then_some((place, read))
        })
    }

    /// The JSON scalar, or the long that is computed from one, which `double` reads although the query has no cast.
    fn read_as_double(self, double: &Expr) -> Option<&Expr> {
        match double {
            Expr::TryCast(it) if it.field.data_type().is_floating() => {
                Some(&*it.expr).filter(|it| self.orders_as_json(it))
            }
            Expr::ScalarFunction(mark) if subtypes::is_marked(double) => {
                let read = match &mark.args[0] {
                    Expr::ScalarFunction(guard) if guard.name() == EXACT_DOUBLE => &guard.args[0],
                    other => written_cast(other)?,
                };
                if let Expr::Cast(it) = read { Some(&it.expr) } else { None }
            }
            _ => None,
        }
    }

    /// What [`NUMBER_IF_JSON`] stands for. For a bare `JSON_VALUE`, it is what its own syntax is rewritten to.
    pub fn number_if_json(self, value: Expr) -> Expr {
        if !self.is_bare_json(&value) || Type::of_expr(&value, self.schema) != Type::Text {
            return value;
        }
        marked(functions::library_call(NAMED, vec![cast(value, Type::Double.arrow()), lit("CAST DOUBLE")]))
    }

    /// Makes a double of an operand of a quotient of longs, if it comes from JSON.
    pub fn keep_fraction(self, left: &mut Expr, right: &mut Expr) {
        let is_long = |it: &Expr| Type::of_expr(it, self.schema) == Type::Long;
        let Some(place) = [&*left, &*right].into_iter().position(|it| self.is_json_number(it)) else { return };
        if has_functions_of_0_4_1() && is_long(left) && is_long(right) {
            let long = if place == 0 { left } else { right };
            *long = marked(call(EXACT_DOUBLE, cast(mem::take(long), Type::Double.arrow())));
        }
    }

    /// Whether it is one quotient of [such a number](Self::is_json_number) and a long, or a name for that. Its whole part is the quotient
    /// of longs.
    pub fn is_json_quotient(self, expr: &Expr) -> bool {
        match (expr, self.widened_operand(expr)) {
            (_, Some((place, _))) => Type::of_expr(operands(expr)[1 - place], self.schema) == Type::Long,
            (Expr::Alias(it), _) => self.is_json_quotient(&it.expr),
            _ => self.look_up(expr).is_some_and(|it| it.is_json_quotient),
        }
    }

    /// Whether it is a double only for its quotients.
    pub fn has_json_quotient(self, expr: &Expr) -> bool {
        self.is_json_number(expr) && Type::of_expr(expr, self.schema) == Type::Double
    }

    /// Makes a long of such a double again, in a place that takes no other. Its quotients drop their remainders.
    pub fn read_as_long(self, number: &mut Expr) -> Result<()> {
        if self.has_json_quotient(number) && operands(number).is_empty() && self.is_json_quotient(number) {
            *number = cast(mem::take(number), Type::Long.arrow());
        }
        self.drop_remainders(number)
    }

    /// Fails if a quotient has been computed elsewhere, as in a subquery, so that its remainder is in the value already.
    fn drop_remainders(self, number: &mut Expr) -> Result<()> {
        if !self.has_json_quotient(number) {
            return Ok(());
        }
        let widened = self.widened_operand(number).map(|(place, read)| (place, read.clone()));
        let mut operands = operands_mut(number);
        if operands.is_empty() {
            return Err(invalid(
                "a quotient of JSON_VALUE has kept its fraction, but a BIGINT is needed here; divide by DIV, or add a CAST",
            ));
        }
        if let Some((place, read)) = widened {
            let converter = Converter { schema: self.schema };
            let kinds = [converter.kind(&read), Type::Long];
            *operands.remove(place) = converter.convert(read, Operator::Divide, kinds);
        }
        operands.into_iter().try_for_each(|it| self.drop_remainders(it))
    }

    /// Lets a call have the longs that it needs.
    pub fn give_longs(self, function: &ScalarUDF, arguments: &mut [Expr]) -> Result<()> {
        match (function.name(), arguments) {
            _ if !has_functions_of_0_4_1() => Ok(()),
            // DataFusion plans `SUBSTRING` by itself.
            (EMPTY_TO_NULL, [Expr::ScalarFunction(inner)]) => self.give_longs(&inner.func, &mut inner.args),
            ("string_format", [format, values @ ..]) if spelled(format).is_some_and(formats_only_longs) => {
                values.iter_mut().try_for_each(|it| self.read_as_long(it))
            }
            // These take a string too, but no double.
            ("ipv4_match" | "ipv4_parse" | "ipv4_stringify", [address, ..]) => self.read_as_long(address),
            // `TO_TIMESTAMP` takes the fraction of `millis / 1000`, but `seconds / 60 * 60` is a bucket.
            (ROUND_DOWN, [seconds]) if !self.is_json_quotient(seconds) => self.read_as_long(seconds),
            (NAMED, [Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }), _]) => {
                match Type::of(field.data_type()) {
                    Type::Long => self.divide_as_longs(expr),
                    Type::Time => self.read_as_long(expr),
                    _ => Ok(()),
                }
            }
            (_, arguments) => {
                let mut longs = arguments.iter_mut().enumerate().filter(|(place, _)| takes_long(function, *place));
                longs.try_for_each(|(_, argument)| self.read_as_long(argument))
            }
        }
    }

    /// Lets a quotient that is cast to a long keep all digits of its operands. Its remainder is dropped either way.
    fn divide_as_longs(self, quotient: &mut Expr) -> Result<()> {
        let Some((place, read)) = self.widened_operand(quotient) else { return Ok(()) };
        let is_long = |it: &Expr| Type::of_expr(it, self.schema) == Type::Long;
        // A choice in place may have a fraction. The summaries of 0.4.0 read it as a long, with the same result.
        let may_have_fraction = !is_long(read) && is_in_place(read) && corrects_unusual_values();
        if !may_have_fraction && is_long(operands(quotient)[1 - place]) {
            self.read_as_long(quotient)?;
        }
        Ok(())
    }
}

/// Types the quotients of `ORDER BY` and `QUALIFY` again. They can read an alias of their own `SELECT`, which has no
/// note. No column has the type of one of them. The plan's types must not be resolved yet.
pub fn divide_aliases(plan: LogicalPlan) -> Result<LogicalPlan> {
    let (mut reads_json, mut divides) = (false, false);
    bounds::for_each_term(&plan, |term| {
        reads_json |= subtypes::is_json_value(term);
        divides |= matches!(term, Expr::BinaryExpr(it) if it.op == Operator::Divide);
    })?;
    if !(reads_json && divides) {
        return Ok(plan);
    }
    pass::walk(plan, &mut |node, scope| {
        let is_row_number =
            |it: &Expr| matches!(it.clone().unalias(), Expr::WindowFunction(it) if it.params.args.is_empty());
        match &node {
            LogicalPlan::Sort(_) | LogicalPlan::Filter(_) => {}
            LogicalPlan::Window(it) if it.window_expr.iter().all(is_row_number) => {}
            _ => return Ok(node),
        }
        let retype = |mut term: Expr| {
            match &mut term {
                Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, right }) => scope.keep_fraction(left, right),
                Expr::ScalarFunction(call) => scope.give_longs(&call.func, &mut call.args)?,
                _ => {}
            }
            Ok(Transformed::yes(term))
        };
        // The arithmetic of times is written out in longs.
        let skip_times = |term: Expr| {
            let kind = Type::of_expr(&term, scope.schema);
            let next = if kind.is_day_or_time() || kind.is_interval() {
                TreeNodeRecursion::Jump
            } else {
                TreeNodeRecursion::Continue
            };
            Ok(Transformed::new(term, false, next))
        };
        map_keeping_names(node, &mut |expr| expr.transform_down_up(skip_times, retype)).data()
    })
}

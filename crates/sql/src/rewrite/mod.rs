//! Rewrites the syntax tree of a query in our dialect, which is Druid's, into one that DataFusion can plan.

pub mod aggregate_names;
mod calls;
mod casts;
mod clauses;
mod funnel;
mod intervals;
pub mod lookup_calls;
mod operators;
mod output;
pub mod patterns;
pub mod relations;
mod series;
mod sketch_calls;
mod sketch_forms;
mod sketches;
mod sort_keys;
mod templates;
pub mod timeseries;
mod tuples;
mod zones;

pub use calls::{call_pi, function_behind};
pub use casts::nearest_type;
pub use output::REPEATED;
pub use sketch_forms::SketchForms;

use crate::{
    Dialect, Parameter,
    error::{flow, invalid},
    functions::{EMPTY_TO_NULL, NAMED, TYPED_CASE},
    parse::{self, bounds, grammar, shape::Argument, walk},
    typing::{
        Calendar,
        decimals::{self, Neighbours},
        local_times::WRITTEN_AS,
        nested, numerics,
        untyped::UNTYPED,
    },
};
use baton_types::{Millis, Value};
use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{
        self, BinaryOperator, CastKind, CeilFloorKind, DataType, DateTimeField, Expr, FunctionArg, FunctionArgExpr,
        FunctionArguments, Query, Select, UnaryOperator, VisitMut, VisitorMut,
    },
};
use operators::{balance, compared, is_operation, mark_pipes, operands, spell_out_like};
use output::{column, fetch_as_limit, name_columns, order_by_places, require_known_repeats};
use std::{mem, ops::ControlFlow};

const READ_TIME: &str = "CAST($1 AS TIMESTAMP)";
const READ_INSTANT: &str = "CAST($1 AS TIMESTAMPTZ)";

/// What `NOW()` becomes.
#[derive(Clone, Copy)]
pub enum Now {
    Known(Millis),
    /// The placeholder with this number.
    Slot(usize),
    Refused,
}

/// Makes plain literals of the known parameters and of strings between `$$`. Nothing may check or rewrite a tree before this, or
/// a parameter would not mean what its literal means.
pub fn fill_in(tree: &mut impl VisitMut, parameters: &[Argument]) -> Result<()> {
    let sketch_forms = &SketchForms::default();
    let mut rewriter =
        Rewriter { parameters, now: Now::Refused, calendar: Calendar::UTC, sketch_forms, depth: 0, copied: 0 };
    walk::visit_expressions_mut(tree, |expr| flow(rewriter.make_plain_literal(expr))).break_value().map_or(Ok(()), Err)
}

/// Rewrites a tree that has been [filled in](fill_in). The current time becomes what `now` says.
pub fn apply(
    tree: &mut impl VisitMut,
    parameters: &[Argument],
    now: Now,
    calendar: Calendar,
    sketch_forms: &SketchForms,
) -> Result<()> {
    let mut rewriter = Rewriter { parameters, now, calendar, sketch_forms, depth: 0, copied: 0 };
    series::apply(tree)?;
    nested::syntax::apply(tree, if calendar.is_druids { Dialect::DRUID } else { Dialect::BATON })?;
    walk::visit_mut(tree, &mut rewriter).break_value().map_or(Ok(()), Err)
}

/// Whether a rewritten tree divides, casts to an integer, or extracts a field, which may be seconds. Nothing else tells a `numeric` from a long.
pub fn may_round(tree: &impl ast::Visit) -> bool {
    let find = |term: &Expr| match term {
        Expr::BinaryOp { op: BinaryOperator::Divide, .. } | Expr::Cast { data_type: DataType::BigInt(_), .. } => {
            ControlFlow::Break(())
        }
        _ if text(term).is_some_and(|it| it.starts_with(numerics::FIELD)) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    walk::visit_expressions(tree, find).is_break()
}

struct Rewriter<'a> {
    parameters: &'a [Argument],
    now: Now,
    calendar: Calendar,
    sketch_forms: &'a SketchForms,
    depth: usize,
    /// The terms that macros have repeated.
    copied: usize,
}

impl VisitorMut for Rewriter<'_> {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        if let (Now::Slot(_), ast::SetExpr::Select(select)) = (self.now, &*query.body) {
            flow(require_known_repeats(&select.projection, &query.order_by))?;
        }
        flow(fetch_as_limit(query).map(|()| order_by_places(query)))
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        flow(sort_keys::select_hidden(query))
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        if let Now::Slot(_) = self.now {
            flow(require_known_repeats(&select.projection, &select.having))?;
        }
        name_columns(&mut select.projection);
        for ast::NamedWindowDefinition(_, window) in &mut select.named_window {
            if let ast::NamedWindowExpr::WindowSpec(window) = window {
                clauses::fix_frame(window);
            }
        }
        flow(clauses::resolve_distinct_on(select))?;
        flow(clauses::flatten_groups(select))?;
        flow(self.resolve_ordinals(select))?;
        flow(self.spell_out_grouping_sets(select))
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        for ast::NamedWindowDefinition(_, window) in &mut select.named_window {
            if let ast::NamedWindowExpr::WindowSpec(window) = window {
                intervals::bare_offsets(window);
            }
        }
        flow(self.resolve_aliases_in_having(select))
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        self.depth += 1;
        spell_out_like(expr);
        flow(self.rewrite_zone(expr))?;
        flow(self.rewrite_symmetric(expr))?;
        mark_pipes(expr);
        flow(self.rewrite_tuples(expr))?;
        balance(expr);
        Self::rewrite_intervals(expr);
        flow(self.rewrite_sketches(expr))?;
        // The sign is part of the literal, or the smallest long could not be written.
        if let Expr::UnaryOp { op: UnaryOperator::Minus, expr: inner } = expr
            && let Some(digits) = digits(inner)
        {
            *expr = negated(digits);
        }
        flow(bounds::check(self.depth <= bounds::MAX_DEPTH, "is nested too deeply"))
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        self.depth -= 1;
        flow(self.rewrite(take(expr)).map(|rewritten| *expr = rewritten))
    }
}

impl Rewriter<'_> {
    /// Rewrites a known parameter, or a string between `$$`.
    fn make_plain_literal(&mut self, expr: &mut Expr) -> Result<()> {
        if let Expr::Value(ast::ValueWithSpan { value: ast::Value::DollarQuotedString(quoted), .. }) = expr {
            *expr = string(mem::take(&mut quoted.value));
        }
        // The parameter in `TIMESTAMP $1` is no expression of its own, so it would not be visited.
        if let Expr::TypedString(ast::TypedString { data_type, value, .. }) = expr
            && matches!(value.value, ast::Value::Placeholder(_))
        {
            let (mut value, data_type) = (Expr::Value(value.clone()), data_type.clone());
            self.make_plain_literal(&mut value)?;
            *expr = Expr::Cast { kind: CastKind::Cast, expr: value.into(), data_type, format: None };
        }
        if let Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = expr
            && let Some(index) = name.get(1..).and_then(|digits| digits.parse::<usize>().ok()?.checked_sub(1))
        {
            match self.parameters.get(index) {
                Some(Argument::Known(parameter)) => *expr = self.literal(parameter)?,
                Some(Argument::TimeText) => *expr = self.expand(READ_TIME, [take(expr)])?,
                Some(Argument::InstantText) => *expr = self.expand(READ_INSTANT, [take(expr)])?,
                Some(Argument::Slot(_)) | None => {}
            }
        }
        Ok(())
    }

    /// Must run before the operands are rewritten, so that they are compared as in any `BETWEEN`.
    fn rewrite_symmetric(&mut self, expr: &mut Expr) -> Result<()> {
        if let Expr::Function(call) = expr
            && call.name.to_string() == grammar::BETWEEN_SYMMETRIC
            && let operands @ [_, _, _] = &mut arguments(call)[..]
        {
            let operands = operands.iter_mut().map(|it| take(it));
            *expr = self.expand("$1 BETWEEN $2 AND $3 OR $1 BETWEEN $3 AND $2", operands)?;
        }
        Ok(())
    }

    /// The pattern of a `LIKE` with a backslash for its escape, which is the only one that DataFusion knows.
    fn like_pattern(&mut self, pattern: Expr, escape: Option<Box<Expr>>) -> Result<Box<Expr>> {
        Ok(Box::new(match escape {
            Some(escape) => self.expand("like_escape($1, $2)", [pattern, *escape])?,
            None if !self.calendar.is_druids || text(&pattern).is_some_and(|it| !it.contains('\\')) => pattern,
            None => self.expand(r"replace($1, '\', '\\')", [pattern])?,
        }))
    }

    fn rewrite(&mut self, expr: Expr) -> Result<Expr> {
        match expr {
            Expr::Value(ref literal) => match &literal.value {
                ast::Value::UnicodeStringLiteral(text) => Ok(string(text.clone())),
                ast::Value::Number(digits, _)
                    if digits.ends_with(|it: char| it.is_ascii_digit())
                        && !digits.contains(['.', 'e', 'E'])
                        && digits.parse::<i64>().is_err() =>
                {
                    Err(invalid(format!("{digits} overflows a 64-bit integer; write {digits}.0 for a double")))
                }
                _ => Ok(expr),
            },
            Expr::TypedString(typed) => self.cast(CastKind::Cast, Expr::Value(typed.value), typed.data_type),
            Expr::Cast { kind, expr, data_type, format: None } => self.cast(kind, *expr, data_type),
            Expr::Extract { field, expr, .. } => self.extract(*expr, unit(&field)),
            Expr::Floor { expr, field: CeilFloorKind::DateTimeField(field) } if field != DateTimeField::NoDateTime => {
                self.expand("date_trunc($1, $2)", [unit(&field), *expr])
            }
            Expr::Ceil { expr, field: CeilFloorKind::DateTimeField(field) } if field != DateTimeField::NoDateTime => {
                self.expand("date_ceil($1, $2)", [unit(&field), *expr])
            }
            // As calls, so that their argument is converted like any other function's.
            Expr::Floor { expr, field: CeilFloorKind::DateTimeField(_) } => Ok(grammar::call("floor", [*expr])),
            Expr::Ceil { expr, field: CeilFloorKind::DateTimeField(_) } => Ok(grammar::call("ceil", [*expr])),
            Expr::Substring { expr, substring_from: Some(pattern), substring_for: None, shorthand: false, .. }
                if is_string(&pattern) =>
            {
                self.matching_part(*expr, text(&pattern).unwrap_or_default())
            }
            Expr::Substring { .. } => Ok(grammar::call(EMPTY_TO_NULL, [expr])),
            Expr::Trim { expr: text, trim_where, trim_what, trim_characters } => {
                let expr = Box::new(self.cast(CastKind::Cast, *text, DataType::Text)?);
                Ok(Expr::Trim { expr, trim_where, trim_what, trim_characters })
            }
            // `typing` makes a call of it, once the operands' types are known.
            Expr::BinaryOp { op: BinaryOperator::StringConcat | BinaryOperator::Custom(_), .. } => Ok(expr),
            Expr::BinaryOp { left, op, right } if let Some(operator) = patterns::Operator::of(&op) => {
                self.search(*left, operator, *right)
            }
            Expr::BinaryOp { ref left, ref op, ref right }
                if let Some(digits) = digits(left).zip(digits(right)).and_then(|(a, b)| decimals::fold(a, op, b)) =>
            {
                Ok(number(digits))
            }
            Expr::Like { negated, any, expr, pattern, escape_char } => {
                let pattern = self.like_pattern(*pattern, escape_char)?;
                Ok(Expr::Like { negated, any, expr, pattern, escape_char: None })
            }
            Expr::ILike { negated, any, expr, pattern, escape_char } => {
                let pattern = self.like_pattern(*pattern, escape_char)?;
                Ok(Expr::ILike { negated, any, expr, pattern, escape_char: None })
            }
            Expr::Function(function) => self.call(function),
            Expr::Nested(inner) => Ok(*inner),
            Expr::Interval(interval) => self.typed_interval(interval, 1),
            Expr::UnaryOp { op: UnaryOperator::Minus, ref expr } if let Some(interval) = intervals::bare(expr) => {
                self.typed_interval(interval.clone(), -1)
            }
            Expr::UnaryOp { op: UnaryOperator::Minus, ref expr } if let Some(digits) = digits(expr) => {
                self.rewrite(negated(digits))
            }
            mut other => {
                if let Expr::Case { operand: Some(operand), conditions, .. } = &mut other
                    && !matches!(**operand, Expr::Tuple(_))
                {
                    self.split_branches(conditions)?;
                }
                for operand in compared(&mut other) {
                    if let Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }) = operand
                        && Neighbours::of(digits).is_some()
                    {
                        let digits = string(digits.clone());
                        *operand = self.expand("named($1, $2)", [take(operand), digits])?;
                    }
                }
                for operand in operands(&mut other).into_iter().filter(|operand| is_operation(operand)) {
                    *operand = self.expand("named($1, '')", [take(operand)])?;
                }
                let needs_types = matches!(other, Expr::Case { .. });
                Ok(if needs_types { grammar::call(TYPED_CASE, [other]) } else { other })
            }
        }
    }

    /// `EXTRACT` and `DATE_PART`.
    fn extract(&mut self, time: Expr, field: Expr) -> Result<Expr> {
        let label = match text(&field) {
            _ if !self.calendar.is_postgres => None,
            // The query is being described.
            None if matches!(field, Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(_), .. })) => {
                Some(string([numerics::FIELD, numerics::UNKNOWN_FIELD].concat()))
            }
            None if matches!(field, Expr::Value(_)) => None,
            Some(name) => Some(string(format!("{}{}", numerics::FIELD, name.to_ascii_lowercase()))),
            None => {
                return Err(invalid("the field of DATE_PART must be written out; TIME_EXTRACT takes a computed one"));
            }
        };
        let own = grammar::call("time_extract", [time, field]);
        Ok(label.into_iter().fold(own, |own, label| grammar::call(NAMED, [own, label])))
    }

    /// DataFusion knows `GROUP BY 1`, but not `GROUP BY ROLLUP (1)`.
    fn resolve_ordinals(&mut self, select: &mut Select) -> Result<()> {
        let ast::GroupByExpr::Expressions(groups, _) = &mut select.group_by else { return Ok(()) };
        for group in groups {
            let (Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets)) = group else { continue };
            for key in sets.iter_mut().flatten() {
                let Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }) = key else {
                    continue;
                };
                let mut columns = select.projection.iter().map_while(column);
                let column = digits.parse::<usize>().ok().and_then(|place| columns.nth(place.checked_sub(1)?));
                *key = self.copy(column.ok_or_else(|| invalid(format!("there is no column {digits} to group by")))?)?;
            }
        }
        Ok(())
    }

    /// Clones an expression and counts its terms against a limit, since nested macros could otherwise grow
    /// exponentially.
    fn copy(&mut self, expr: &Expr) -> Result<Expr> {
        let _ = walk::visit_expressions(expr, |_| {
            self.copied += 1;
            ControlFlow::<()>::Continue(())
        });
        bounds::check(self.copied <= bounds::MAX_TERMS / 10, "has too many terms").map(|()| expr.clone())
    }

    fn literal(&mut self, parameter: &Parameter) -> Result<Expr> {
        Ok(match parameter {
            Parameter::Timestamp(time) => return self.expand("millis_to_timestamp($1)", [number(time.to_string())]),
            Parameter::Clock(time, text) => grammar::call(
                NAMED,
                [self.literal(&Parameter::Timestamp(*time))?, string(format!("{WRITTEN_AS}{text}"))],
            ),
            Parameter::Array(values) => {
                let element = |value: &Value| self.literal(&Parameter::Value(value.clone()));
                let array = nested::syntax::array(values.iter().map(element).collect::<Result<_>>()?);
                return self.copy(&array);
            }
            Parameter::FineTime(text) => return self.expand(READ_TIME, [string(text.clone())]),
            Parameter::FineInstant(text) => return self.expand(READ_INSTANT, [string(text.clone())]),
            Parameter::Untyped(digits) => grammar::call(NAMED, [string(digits.clone()), string(UNTYPED.into())]),
            Parameter::Null(kind) => {
                let name = if *kind == baton_types::ColumnType::Timestamp { "TIMESTAMP(3)" } else { kind.sql_name() };
                return self.expand(&format!("CAST(NULL AS {name})"), []);
            }
            Parameter::Decimal(digits) => number(digits.clone()),
            Parameter::Value(Value::Null) => Expr::value(ast::Value::Null),
            Parameter::Value(Value::Boolean(it)) => Expr::value(ast::Value::Boolean(*it)),
            Parameter::Value(Value::Long(it)) => number(it.to_string()),
            // With all its digits, since a long is compared with those.
            Parameter::Value(Value::Double(it)) if decimals::is_ambiguous(*it) => number(format!("{it:.1}")),
            Parameter::Value(Value::Double(it)) => number(format!("{it:?}")),
            Parameter::Value(Value::String(it)) => string(it.clone()),
        })
    }

    /// `form` with the arguments in place of `$1`, `$2` and so on.
    fn expand(&mut self, form: &str, arguments: impl IntoIterator<Item = Expr>) -> Result<Expr> {
        let mut arguments: Vec<_> = arguments.into_iter().zip(1..).map(|(it, n)| (format!("${n}"), it)).collect();
        let mut expanded = parse::expression(form)?;
        // Arguments go in on the way up, so their own placeholders are not looked at.
        let filled = walk::visit_expressions_mut(&mut expanded, |expr| {
            let Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = expr else {
                return ControlFlow::Continue(());
            };
            let is_whole = |(at, _): &(usize, _)| !form[at + name.len()..].starts_with(|c: char| c.is_ascii_digit());
            let is_only_use = form.match_indices(name.as_str()).filter(is_whole).count() == 1;
            let arguments = arguments.iter_mut().filter(|(it, _)| it == name);
            let argument = arguments.map(|(_, it)| if is_only_use { Ok(take(it)) } else { self.copy(it) }).next();
            flow(argument.map_or(Ok(()), |argument| argument.map(|argument| *expr = argument)))
        });
        filled.break_value().map_or(Ok(expanded), Err)
    }
}

fn take(expr: &mut Expr) -> Expr {
    mem::replace(expr, Expr::value(ast::Value::Null))
}

fn number(digits: String) -> Expr {
    Expr::value(ast::Value::Number(digits, false))
}

fn negated(digits: &str) -> Expr {
    number(digits.strip_prefix('-').map_or_else(|| format!("-{digits}"), str::to_owned))
}

pub fn digits(expr: &Expr) -> Option<&str> {
    if let Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }) = expr {
        Some(digits)
    } else {
        None
    }
}

fn string(text: String) -> Expr {
    Expr::value(ast::Value::SingleQuotedString(text))
}

fn unit(field: &DateTimeField) -> Expr {
    string(field.to_string().trim_matches('\'').to_owned())
}

pub fn arguments(function: &mut ast::Function) -> Vec<&mut Expr> {
    let FunctionArguments::List(list) = &mut function.args else { return Vec::new() };
    let plain = list.args.iter_mut().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
        _ => None,
    });
    plain.collect::<Option<_>>().unwrap_or_default()
}

pub fn text(expr: &Expr) -> Option<&str> {
    if let Expr::Value(ast::ValueWithSpan { value: ast::Value::SingleQuotedString(text), .. }) = expr {
        Some(text)
    } else {
        None
    }
}

fn is_string(expr: &Expr) -> bool {
    text(expr).is_some()
}

//! Rewrites the syntax tree of a query in our dialect, which is Druid's, into one that DataFusion can plan.

pub mod aggregate_names;
mod clauses;
mod funnel;
mod intervals;
pub mod lookup_calls;
pub mod patterns;
pub mod relations;
mod series;
mod sketches;
mod templates;
mod tuples;
mod zones;

use crate::{
    Dialect, Parameter,
    error::{flow, invalid, unsupported},
    functions::{EMPTY_TO_NULL, REPLACE_ANY_GROUP, TYPED_CASE},
    parse::{self, bounds, grammar, shape::Argument, walk},
    typing::{
        Calendar,
        decimals::{self, Neighbours},
        nested,
    },
};
use baton_types::{Millis, Value};
use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{
        self, BinaryOperator, CastKind, CeilFloorKind, DataType, DateTimeField, Expr, FunctionArg, FunctionArgExpr,
        FunctionArguments, Ident, Query, Select, SelectItem, SetExpr, UnaryOperator, VisitMut, VisitorMut,
    },
};
use std::{collections::HashSet, mem, ops::ControlFlow};

/// A function that is written in terms of others: its names, its numbers of arguments, and its meaning.
type Macro = (&'static [&'static str], &'static [usize], &'static str);

const MACROS: &[Macro] = &[
    (&["regexp_like"], &[2], "regexp_like($1, java_pattern($2))"),
    (&["regexp_extract"], &[2], "regexp_extract($1, java_pattern($2))"),
    (&["regexp_extract"], &[3], "regexp_extract($1, java_pattern($2), $3)"),
    (&["regexp_replace"], &[3], "regexp_replace($1, java_pattern($2), $3)"),
    (&["log", r#""log""#], &[1], "log10($1)"),
    (&["log", r#""log""#], &[2], "logarithm($1, $2)"),
    // Native queries read a string as a number with these two. As in Druid a long drops a fraction, but a number that is too
    // large is an error.
    (
        &["string_as_long"],
        &[1],
        "CASE WHEN digits_to_long($1) BETWEEN -9223372036854775807 AND 9223372036854775806 THEN digits_to_long($1) \
            ELSE digits_to_whole($1) END",
    ),
    (&["string_as_double"], &[1], "$1 * 1.0"),
    (&["time_in_interval"], &[2], "$1 >= interval_start($2) AND $1 < interval_end($2)"),
    (&["date_part"], &[2], "time_extract($2, $1)"),
    (&["nvl", "ifnull"], &[2], "coalesce($1, $2)"),
    (&["safe_divide"], &[2], "CASE WHEN $2 <> 0 THEN $1 / $2 END"),
    (&["mod"], &[2], "$1 % $2"),
    (&["div"], &[2], "CAST($1 / $2 AS BIGINT)"),
    (&["greatest", "least"], &[0], "NULL"),
    (&["string_to_array", "string_to_mv"], &[2], "string_to_array($1, java_pattern($2))"),
    (&["truncate"], &[1], "trunc($1)"),
    (&["truncate"], &[2], "trunc($1, $2)"),
    // The brackets are for `implied_time`.
    (&["earliest"], &[1, 2], "first_value($1 ORDER BY ((__time)) ASC NULLS LAST)"),
    (&["latest"], &[1, 2], "first_value($1 ORDER BY ((__time)) DESC NULLS LAST)"),
    (&["earliest_by"], &[2, 3], "first_value(CASE WHEN $2 IS NOT NULL THEN $1 END ORDER BY $2 ASC NULLS LAST)"),
    (&["latest_by"], &[2, 3], "first_value(CASE WHEN $2 IS NOT NULL THEN $1 END ORDER BY $2 DESC NULLS LAST)"),
    (&["arg_min"], &[2], "first_value(CASE WHEN $2 IS NOT NULL THEN $1 END ORDER BY $2 ASC NULLS LAST) IGNORE NULLS"),
    (&["arg_max"], &[2], "first_value(CASE WHEN $2 IS NOT NULL THEN $1 END ORDER BY $2 DESC NULLS LAST) IGNORE NULLS"),
    (&["every"], &[1], "bool_and($1)"),
    (&["sign"], &[1], "signum($1)"),
    (
        &["make_date"],
        &[3],
        "named(CAST(CASE WHEN $1 + $2 + $3 IS NOT NULL THEN string_format('%04d-%02d-%02d', $1, $2, $3) END AS DATE), 'CAST DATE')",
    ),
    (&["any_value"], &[1, 2, 3], "min($1)"),
    (&["variance"], &[1], "var_samp($1)"),
    (&["listagg", "string_agg"], &[1], "string_agg($1, '')"),
    (&["listagg", "string_agg"], &[3], "string_agg($1, $2)"),
    (&["listagg"], &[2], "string_agg($1, $2)"),
    (&["approx_quantile", "approx_quantile_ds", "tdigest_quantile"], &[2, 3], "approx_percentile_cont($1, $2)"),
    (
        &["approx_quantile_fixed_buckets"],
        &[5],
        "approx_percentile_cont(CASE WHEN $1 >= $4 AND $1 < $5 THEN $1 END, $2)",
    ),
    (&["approx_median"], &[1], "approx_percentile_cont($1, 0.5)"),
    (
        &[
            "approx_distinct",
            "approx_count_distinct_builtin",
            "approx_count_distinct_ds_hll",
            "approx_count_distinct_ds_hll_utf8",
            "approx_count_distinct_ds_theta",
        ],
        &[1, 2, 3],
        "approx_count_distinct($1)",
    ),
];

const READ_TIME: &str = "CAST($1 AS TIMESTAMP)";

/// DataFusion gives these unsigned or narrow integers, on which arithmetic behaves differently.
const OTHER_INTEGERS: [&str; 6] = ["row_number", "rank", "dense_rank", "ntile", "grouping", "regr_count"];

/// DataFusion needs distinct column names. A name that repeats an earlier one gets this character and the column's
/// position appended, and the planner removes both from the result's schema.
pub const REPEATED: char = '\0';

/// What `NOW()` becomes.
#[derive(Clone, Copy)]
pub enum Now {
    Known(Millis),
    /// The placeholder with this number.
    Slot(usize),
    Refused,
}

/// Rewrites `tree` in place. Known parameters become literals, and the current time becomes what `now` says.
pub fn apply(tree: &mut impl VisitMut, parameters: &[Argument], now: Now, calendar: Calendar) -> Result<()> {
    let mut rewriter = Rewriter { parameters, now, calendar, depth: 0, copied: 0 };
    // These come first, so that all later steps treat them as the plain literals of the same values.
    walk::visit_expressions_mut(tree, |expr| flow(rewriter.make_plain_literal(expr)))
        .break_value()
        .map_or(Ok(()), Err)?;
    series::apply(tree)?;
    nested::syntax::apply(tree, if calendar.is_druids { Dialect::DRUID } else { Dialect::BATON })?;
    walk::visit_mut(tree, &mut rewriter).break_value().map_or(Ok(()), Err)
}

/// The function to which the clauses of a call of `name` go, such as its `FILTER`.
pub fn function_behind(name: &str) -> &str {
    match name {
        "array_concat_agg" => "array_agg",
        "funnel" => crate::functions::funnel::NAME,
        "ds_hll" | "ds_theta" => "approx_count_distinct",
        "ds_quantiles_sketch" | "tdigest_generate_sketch" => "approx_percentile_cont",
        _ => {
            let form = MACROS.iter().find(|(names, ..)| names.contains(&name)).map(|(.., form)| form);
            form.and_then(|form| form.split('(').next()).unwrap_or(name)
        }
    }
}

/// Makes a call of each `PI` that has neither brackets nor quotes.
pub fn call_pi(tree: &mut impl VisitMut) {
    let _ = walk::visit_expressions_mut(tree, |expr| {
        if matches!(expr, Expr::Identifier(name) if name.quote_style.is_none() && name.value.eq_ignore_ascii_case("pi"))
        {
            *expr = grammar::call("pi", []);
        }
        ControlFlow::<()>::Continue(())
    });
}

struct Rewriter<'a> {
    parameters: &'a [Argument],
    now: Now,
    calendar: Calendar,
    depth: usize,
    /// The terms that macros have repeated.
    copied: usize,
}

impl VisitorMut for Rewriter<'_> {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        flow(fetch_as_limit(query).map(|()| order_by_places(query)))
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        name_columns(&mut select.projection);
        for ast::NamedWindowDefinition(_, window) in &mut select.named_window {
            if let ast::NamedWindowExpr::WindowSpec(window) = window {
                clauses::fix_frame(window);
            }
        }
        flow(clauses::resolve_distinct_on(select))?;
        flow(clauses::flatten_groups(select))?;
        flow(self.spell_out_grouping_sets(select))?;
        flow(self.resolve_ordinals(select))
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
        tested(expr).into_iter().for_each(mark_pipes);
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
        if let Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = expr
            && let Some(index) = name.get(1..).and_then(|digits| digits.parse::<usize>().ok()?.checked_sub(1))
        {
            match self.parameters.get(index) {
                Some(Argument::Known(parameter)) => *expr = self.literal(parameter)?,
                Some(Argument::TimeText) => *expr = self.expand(READ_TIME, [take(expr)])?,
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
            Expr::Extract { field, expr, .. } => self.expand("time_extract($1, $2)", [*expr, unit(&field)]),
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
            Parameter::Array(values) => {
                let element = |value: &Value| self.literal(&Parameter::Value(value.clone()));
                let array = nested::syntax::array(values.iter().map(element).collect::<Result<_>>()?);
                return self.copy(&array);
            }
            Parameter::FineTime(text) => return self.expand(READ_TIME, [string(text.clone())]),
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

    /// There are six types, and every other is read as the nearest.
    fn cast(&mut self, kind: CastKind, value: Expr, to: DataType) -> Result<Expr> {
        let written = to.to_string();
        let name = written.split(['(', ' ']).next().unwrap_or_default().to_ascii_uppercase();
        let nearest = match name.as_str() {
            "TINYINT" | "SMALLINT" | "INT" | "INTEGER" | "BIGINT" | "INT2" | "INT4" | "INT8" | "LONG" => "BIGINT",
            "FLOAT" | "FLOAT4" | "FLOAT8" | "REAL" | "DOUBLE" | "DECIMAL" | "NUMERIC" => "DOUBLE",
            "CHAR" | "CHARACTER" | "VARCHAR" | "TEXT" | "STRING" => "VARCHAR",
            "BOOLEAN" | "BOOL" => "BOOLEAN",
            "TIMESTAMP" | "TIMESTAMPTZ" if value == string("epoch".into()) => {
                return self.literal(&Parameter::Timestamp(0));
            }
            "TIMESTAMP" | "TIMESTAMPTZ" => "TIMESTAMP(3)",
            "DATE" => "DATE",
            // In `'1'::INTERVAL DAY` the parser takes the unit for an alias.
            "INTERVAL" if text(&value).is_some_and(|it| it.trim().parse::<f64>().is_ok()) => {
                return Err(invalid("an interval needs a unit; write it like INTERVAL '2' HOUR"));
            }
            "INTERVAL" if is_string(&value) && to == (DataType::Interval { fields: None, precision: None }) => {
                let interval = self.expand("INTERVAL $1", [value])?;
                return self.rewrite(interval);
            }
            "INTERVAL" if to == (DataType::Interval { fields: None, precision: None }) => {
                return Ok(grammar::call(crate::functions::time::INTERVAL_PART, [value]));
            }
            "INTERVAL" => {
                return Err(unsupported("a cast to INTERVAL takes no unit after it; write n * INTERVAL '1' DAY"));
            }
            _ => {
                return Err(unsupported(format!(
                    "there is no type {to}; use BIGINT, DOUBLE, VARCHAR, BOOLEAN or TIMESTAMP"
                )));
            }
        };
        let cast = if matches!(kind, CastKind::TryCast | CastKind::SafeCast) { "TRY_CAST" } else { "CAST" };
        let has_zone = name == "TIMESTAMPTZ" || written.ends_with("WITH TIME ZONE");
        let form = format!(
            "named({cast}($1 AS {nearest}), '{cast} {nearest}{}')",
            if has_zone { " WITH TIME ZONE" } else { "" }
        );
        let sizes = written
            .split(['(', ')'])
            .nth(1)
            .filter(|_| !self.calendar.is_druids)
            .map(|it| it.split(',').collect::<Vec<_>>());
        let form = match (name.as_str(), nearest, sizes.as_deref()) {
            ("DECIMAL" | "NUMERIC", _, Some([_])) => format!("round({form}, 0)"),
            ("DECIMAL" | "NUMERIC", _, Some([_, scale])) => format!("round({form}, {scale})"),
            (_, "VARCHAR", Some([length])) if length.parse::<u32>().is_ok() => format!("left({form}, {length})"),
            (_, "TIMESTAMP(3)", Some([places @ ("0" | "1" | "2")])) => {
                let (half, period) = match *places {
                    "0" => (500, "PT1S"),
                    "1" => (50, "PT0.1S"),
                    _ => (5, "PT0.01S"),
                };
                format!("time_floor(timestampadd('MILLISECOND', {half}, {form}), '{period}')")
            }
            _ => form,
        };
        self.expand(&form, [value])
    }

    fn now(&mut self) -> Result<Expr> {
        match self.now {
            Now::Known(time) => self.literal(&Parameter::Timestamp(time)),
            Now::Slot(number) => Ok(Expr::value(ast::Value::Placeholder(format!("${number}")))),
            Now::Refused => Err(invalid("this condition must not depend on the current time")),
        }
    }

    fn call(&mut self, mut function: ast::Function) -> Result<Expr> {
        let name = function.name.to_string().to_ascii_lowercase();
        if let Some(ast::WindowType::WindowSpec(window)) = &mut function.over {
            clauses::fix_frame(window);
            intervals::bare_offsets(window);
        }
        let mut arguments = arguments(&mut function);
        match (name.as_str(), &mut arguments[..]) {
            ("now" | "transaction_timestamp" | "statement_timestamp", [])
            | ("current_timestamp" | "localtimestamp", [] | [Expr::Value(_)]) => return self.now(),
            (name, _) if sketches::OPAQUE.split(' ').any(|opaque| opaque == name) => return Err(sketches::refusal()),
            // The SQL that is written for a scan has this call already.
            (EMPTY_TO_NULL, [Expr::Function(inner)]) if inner.name.to_string() == EMPTY_TO_NULL => {
                return Ok(Expr::Function(inner.clone()));
            }
            ("funnel", _) => return self.funnel(function),
            ("lookup", [key, table]) => return lookup_calls::call(take(key), table),
            ("lookup", [key, table, default]) => {
                return Ok(grammar::call("coalesce", [lookup_calls::call(take(key), table)?, take(default)]));
            }
            ("lookup", _) => return Err(invalid("write LOOKUP(key, 'table') or LOOKUP(key, 'table', default)")),
            // Druid drops the fraction of a double first.
            (name, numbers) if name.starts_with("bitwise_") && name != "bitwise_convert_double_to_long_bits" => {
                for number in numbers {
                    **number = self.cast(CastKind::Cast, take(number), DataType::BigInt(None))?;
                }
            }
            ("current_date", []) => {
                let now = self.now()?;
                return self.cast(CastKind::Cast, now, DataType::Date);
            }
            ("to_timestamp", [text, template]) => return self.read_by_template(take(text), template),
            ("to_date", [text, template]) => {
                let time = self.read_by_template(take(text), template)?;
                return self.cast(CastKind::Cast, time, DataType::Date);
            }
            // The released functions stay wherever they give the same result, since summaries are found by them.
            ("regexp_replace", [value, pattern, replacement]) if text(replacement).is_none_or(names_late_group) => {
                let pattern = self.expand("java_pattern($1)", [take(pattern)])?;
                return Ok(grammar::call(REPLACE_ANY_GROUP, [take(value), pattern, take(replacement)]));
            }
            ("regexp_replace", [value, pattern, replacement, flags]) => {
                return self.replace_by_flags(take(value), take(pattern), text(replacement).zip(text(flags)));
            }
            // In a whole string, a sigma's lower case depends on whether it ends a word.
            ("icontains_string", [value, part]) if text(part).is_none_or(|it| it.contains(['Σ', 'σ', 'ς'])) => {
                return self.expand("contains_string(fold_case($1), fold_case($2))", [take(value), take(part)]);
            }
            // As in an interval, a number without a unit is seconds. So a plan is not cached without its parameter's value.
            ("date_bin" | "time_bucket", [stride, ..]) => match text(stride) {
                Some(words) if words.trim_end().ends_with(|it: char| it.is_ascii_digit()) => {
                    **stride = string(format!("{} seconds", words.trim_end()));
                }
                None if matches!((&**stride, self.now), (Expr::Value(_), Now::Slot(_))) => {
                    return Err(unsupported("the length of a bucket must be known"));
                }
                _ => {}
            },
            ("date", [time]) => return self.cast(CastKind::Cast, take(time), DataType::Date),
            ("timestampadd" | "timestampdiff", [first, ..]) => {
                if let Expr::Identifier(unit) = first {
                    **first = string(unit.value.to_uppercase().replace("SQL_TSI_", ""));
                }
            }
            // The default would be cast to the value's type, though it may be the wider. Only a string should be.
            ("lag" | "lead", [value, _, default]) if !is_string(default) => {
                let default = self.copy(default)?;
                **value = self.expand("CASE WHEN TRUE THEN $1 ELSE $2 END", [take(value), default])?;
            }
            _ => {}
        }
        if OTHER_INTEGERS.contains(&name.as_str()) {
            return self.expand("CAST($1 AS BIGINT)", [Expr::Function(function)]);
        }
        let fits = |(names, counts, _): &&Macro| names.contains(&name.as_str()) && counts.contains(&arguments.len());
        let Some((_, _, form)) = MACROS.iter().find(fits) else { return Ok(Expr::Function(function)) };
        // The arguments that a macro leaves out only size a sketch or a buffer.
        for (argument, number) in arguments.iter().zip(1..) {
            if !form.contains(&format!("${number}")) && !matches!(argument, Expr::Value(_)) {
                return Err(invalid(format!("argument {number} of {} must be a constant", name.to_uppercase())));
            }
        }
        let mut expanded = self.expand(form, arguments.into_iter().map(take))?;
        // `crate::parse::syntax` has refused the clauses of a macro that does not stand for an aggregate.
        let ast::Function {
            name: _,
            uses_odbc_syntax: _,
            parameters: _,
            args,
            within_group: _,
            filter,
            null_treatment,
            over,
        } = function;
        if let (Expr::Function(inner), FunctionArguments::List(own)) = (&mut expanded, args)
            && let FunctionArguments::List(list) = &mut inner.args
        {
            list.duplicate_treatment = own.duplicate_treatment;
            list.clauses.extend(own.clauses);
            (inner.filter, inner.null_treatment, inner.over) = (filter, null_treatment.or(inner.null_treatment), over);
        }
        Ok(expanded)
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

fn digits(expr: &Expr) -> Option<&str> {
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

/// The operands of `expr` that may need brackets. DataFusion leaves brackets out of an expression's name unless the
/// operator is `AND` or `OR`, so different expressions could get the same name.
fn operands(expr: &mut Expr) -> Vec<&mut Expr> {
    match expr {
        Expr::BinaryOp { op: BinaryOperator::And | BinaryOperator::Or, .. } => Vec::new(),
        Expr::BinaryOp { left, op, right } => match &**left {
            Expr::BinaryOp { op: same, .. } if same == op => vec![right],
            _ => vec![left, right],
        },
        Expr::UnaryOp { expr, .. } | Expr::IsNull(expr) | Expr::IsNotNull(expr) => vec![expr],
        Expr::IsTrue(expr) | Expr::IsNotTrue(expr) | Expr::IsFalse(expr) | Expr::IsNotFalse(expr) => vec![expr],
        _ => Vec::new(),
    }
}

/// The operands of a comparison. See [`decimals`].
fn compared(expr: &mut Expr) -> Vec<&mut Expr> {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq, Spaceship};
    match expr {
        Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq | Spaceship, right }
        | Expr::IsDistinctFrom(left, right)
        | Expr::IsNotDistinctFrom(left, right) => vec![left, right],
        Expr::Between { expr, low, high, .. } => vec![expr, low, high],
        Expr::InList { expr, list, .. } => list.iter_mut().chain([&mut **expr]).collect(),
        Expr::Case { operand: Some(operand), conditions, .. } => {
            conditions.iter_mut().map(|branch| &mut branch.condition).chain([&mut **operand]).collect()
        }
        _ => Vec::new(),
    }
}

/// The operands of any condition that tests values.
fn tested(expr: &mut Expr) -> Vec<&mut Expr> {
    let is_match = matches!(expr, Expr::BinaryOp { op, .. } if patterns::Operator::of(op).is_some());
    match (expr, is_match) {
        (Expr::BinaryOp { left, right, .. }, true) => vec![left, right],
        (Expr::Like { expr, pattern, .. } | Expr::ILike { expr, pattern, .. }, _) => vec![expr, pattern],
        (Expr::IsNull(expr) | Expr::IsNotNull(expr) | Expr::InSubquery { expr, .. }, _) => vec![expr],
        (Expr::AnyOp { left, .. } | Expr::AllOp { left, .. }, _) => vec![left],
        (other, _) => compared(other),
    }
}

/// Marks each `||` that is not in brackets as a custom operator, which takes no boolean. Whoever writes
/// `name = 'a' || is_test` means `OR`.
fn mark_pipes(expr: &mut Expr) {
    let mut open = vec![expr];
    while let Some(expr) = open.pop() {
        let Expr::BinaryOp { left, op, right } = expr else { continue };
        if *op == BinaryOperator::StringConcat {
            *op = BinaryOperator::Custom(op.to_string());
        }
        open.extend([&mut **left, right]);
    }
}

/// Rewrites PostgreSQL's `~~` and its like, which is how that database writes `LIKE` in the SQL that it sends on.
fn spell_out_like(expr: &mut Expr) {
    use BinaryOperator::{PGILikeMatch, PGLikeMatch, PGNotILikeMatch, PGNotLikeMatch};
    if let Expr::BinaryOp { left, op: op @ (PGLikeMatch | PGNotLikeMatch | PGILikeMatch | PGNotILikeMatch), right } =
        expr
    {
        let (value, pattern) = (Box::new(take(left)), Box::new(take(right)));
        let negated = matches!(op, PGNotLikeMatch | PGNotILikeMatch);
        *expr = match op {
            PGLikeMatch | PGNotLikeMatch => Expr::Like { negated, any: false, expr: value, pattern, escape_char: None },
            _ => Expr::ILike { negated, any: false, expr: value, pattern, escape_char: None },
        };
    }
}

fn text(expr: &Expr) -> Option<&str> {
    if let Expr::Value(ast::ValueWithSpan { value: ast::Value::SingleQuotedString(text), .. }) = expr {
        Some(text)
    } else {
        None
    }
}

fn is_string(expr: &Expr) -> bool {
    text(expr).is_some()
}

/// Whether a replacement has two digits after a `$`.
fn names_late_group(replacement: &str) -> bool {
    replacement.as_bytes().windows(3).any(|it| it[0] == b'$' && it[1..].iter().all(u8::is_ascii_digit))
}

fn is_operation(expr: &Expr) -> bool {
    matches!(expr, Expr::BinaryOp { .. } | Expr::UnaryOp { .. })
}

/// Rewrites `FETCH FIRST n ROWS ONLY` as `LIMIT n`.
fn fetch_as_limit(query: &mut Query) -> Result<()> {
    let Some(fetch) = query.fetch.take() else { return Ok(()) };
    let none = ast::LimitClause::LimitOffset { limit: None, offset: None, limit_by: Vec::new() };
    match query.limit_clause.get_or_insert(none) {
        ast::LimitClause::LimitOffset { limit: limit @ None, .. } if !fetch.with_ties && !fetch.percent => {
            *limit = Some(fetch.quantity.unwrap_or_else(|| number("1".into())));
            Ok(())
        }
        _ => Err(unsupported("FETCH takes a number of rows, without TIES, PERCENT or LIMIT")),
    }
}

/// Where `ORDER BY` spells out a computed column, refers to that column by its position instead. Otherwise the column's
/// alias could shadow one of its inputs.
fn order_by_places(query: &mut Query) {
    let (SetExpr::Select(select), Some(ast::OrderBy { kind: ast::OrderByKind::Expressions(orders), .. })) =
        (&*query.body, &mut query.order_by)
    else {
        return;
    };
    for order in orders.iter_mut().filter(|it| !matches!(it.expr, Expr::Identifier(_) | Expr::Value(_))) {
        let mut columns = select.projection.iter().map_while(column);
        if let Some(place) = columns.position(|column| *column == order.expr) {
            order.expr = number((place + 1).to_string());
        }
    }
}

/// The expression of a select item, or `None` for a `*`.
fn column(item: &SelectItem) -> Option<&Expr> {
    match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    }
}

/// Names each computed column by its position, as Druid does, so that no name depends on a literal. Repeated names are
/// made distinct: see [`REPEATED`].
fn name_columns(items: &mut [SelectItem]) {
    let mut taken = HashSet::new();
    let is_star = |item: &SelectItem| matches!(item, SelectItem::Wildcard(it) if it.opt_exclude.is_none());
    let has_star = items.iter().any(is_star);
    for (place, item) in items.iter_mut().enumerate() {
        // A `*` has that column too.
        let repeats_star = has_star && matches!(item, SelectItem::UnnamedExpr(Expr::Identifier(_)));
        let (expr, mut name, keep) = match item {
            SelectItem::ExprWithAlias { expr, alias } => (expr, alias.value.clone(), true),
            SelectItem::UnnamedExpr(expr) => {
                let column = match &*expr {
                    Expr::Identifier(name) => Some(name.value.clone()),
                    Expr::CompoundIdentifier(names) => names.last().map(|name| name.value.clone()),
                    _ => None,
                };
                let keep = column.is_some();
                (expr, column.unwrap_or_else(|| format!("EXPR${place}")), keep)
            }
            _ => continue,
        };
        if repeats_star || !taken.insert(name.clone()) {
            name = format!("{name}{REPEATED}{place}");
        } else if keep {
            continue;
        }
        *item = SelectItem::ExprWithAlias { expr: take(expr), alias: Ident::with_quote('"', name) };
    }
}

/// Turns a long chain of `AND` or of `OR` into a shallow tree with the operands in the same order.
fn balance(expr: &mut Expr) {
    let Expr::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } = expr else { return };
    let op = op.clone();
    let mut operands = Vec::new();
    let mut rest = take(expr);
    loop {
        match rest {
            Expr::BinaryOp { left, op: same, right } if same == op => {
                operands.push(*right);
                rest = *left;
            }
            first => break operands.push(first),
        }
    }
    operands.reverse();
    while operands.len() > 1 {
        let mut level = mem::take(&mut operands).into_iter();
        while let Some(left) = level.next() {
            operands.push(match level.next() {
                Some(right) => Expr::BinaryOp { left: Box::new(left), op: op.clone(), right: Box::new(right) },
                None => left,
            });
        }
    }
    *expr = operands.remove(0);
}

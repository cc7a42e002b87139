//! Rewrites calls of the functions that DataFusion lacks, or knows with another meaning.

use super::{
    Now, Rewriter, arguments, clauses, intervals, is_string, lookup_calls, sketch_calls, sketches, string, take, text,
};
use crate::{
    Parameter,
    error::{invalid, unsupported},
    functions::{APPROX_DISTINCT, EMPTY_TO_NULL, REPLACE_ANY_GROUP},
    parse::{grammar, walk},
    typing::{nested, numerics::NUMERIC},
};
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, CastKind, DataType, Expr, FunctionArguments, VisitMut},
};
use std::ops::ControlFlow;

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
    (&["nvl", "ifnull"], &[2], "coalesce($1, $2)"),
    (&["safe_divide"], &[2], "CASE WHEN $2 <> 0 THEN $1 / $2 END"),
    (&["mod"], &[2], "$1 % $2"),
    (&["div"], &[2], "named(CAST($1 / $2 AS BIGINT), 'CAST BIGINT')"),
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
    (&[sketches::EXACT_COUNT], &[1], "count($1)"),
    (&["sign"], &[1], "signum($1)"),
    (
        &["make_date"],
        &[3],
        "named(CAST(CASE WHEN $1 + $2 + $3 IS NOT NULL THEN string_format('%04d-%02d-%02d', $1, $2, $3) END AS DATE), 'CAST DATE')",
    ),
    // Any order will do, so it is the one that summaries have. The label is `json_order::AS_TEXT`.
    (&["any_value"], &[1, 2, 3], "min(named($1, 'ordered as text'))"),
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

/// DataFusion gives these unsigned or narrow integers, on which arithmetic behaves differently.
const OTHER_INTEGERS: [&str; 6] = ["row_number", "rank", "dense_rank", "ntile", "grouping", "regr_count"];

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

impl Rewriter<'_> {
    fn now(&mut self) -> Result<Expr> {
        match self.now {
            Now::Known(time) => self.literal(&Parameter::Timestamp(time)),
            Now::Slot(number) => Ok(Expr::value(ast::Value::Placeholder(format!("${number}")))),
            Now::Refused => Err(invalid("this condition must not depend on the current time")),
        }
    }

    pub(super) fn call(&mut self, mut function: ast::Function) -> Result<Expr> {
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
            (name, _) if sketch_calls::is_of_sketches(name) => return self.sketch_call(name, function),
            ("count", [value]) if self.sketch_forms.counts_approximately && !matches!(value, Expr::Tuple(_)) => {
                if let (FunctionArguments::List(list), None) = (&mut function.args, &function.over)
                    && list.duplicate_treatment.take_if(|it| *it == ast::DuplicateTreatment::Distinct).is_some()
                {
                    function.name = vec![ast::Ident::new(APPROX_DISTINCT)].into();
                }
                return Ok(Expr::Function(function));
            }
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
            // In Druid, a multi-value string that is null has the one value null.
            (name @ ("mv_contains" | "mv_overlap"), [values, sought])
                if self.calendar.is_druids && has_null(sought) =>
            {
                let only_null = nested::syntax::array(vec![Expr::value(ast::Value::Null)]);
                let form = format!("{name}($1, $2) OR $1 IS NULL AND {name}($3, $2)");
                return self.expand(&form, [take(values), take(sought), only_null]);
            }
            ("date_part", [field, time]) => return self.extract(take(time), take(field)),
            ("div", [dividend, divisor]) if self.calendar.is_postgres => {
                let form = format!("named(named(CAST($1 / $2 AS BIGINT), 'CAST BIGINT'), '{NUMERIC}')");
                return self.expand(&form, [take(dividend), take(divisor)]);
            }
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
}

fn has_null(value: &Expr) -> bool {
    let find = |term: &Expr| match term {
        Expr::Value(literal) if literal.value == ast::Value::Null => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    walk::visit_expressions(value, find).is_break()
}

/// Whether a replacement has two digits after a `$`.
fn names_late_group(replacement: &str) -> bool {
    replacement.as_bytes().windows(3).any(|it| it[0] == b'$' && it[1..].iter().all(u8::is_ascii_digit))
}

//! Rewrites a cast to any of SQL's types as one to a type that Baton has.

use super::{Rewriter, is_string, string, text};
use crate::{
    Parameter,
    error::{invalid, unsupported},
    functions::conversion::{FIT_DECIMAL, TRY_FIT_DECIMAL},
    parse::grammar,
    pushdown::corrects_unusual_values,
    typing::numerics,
};
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{CastKind, DataType, Expr},
};

/// The first word of a type, in capitals.
fn type_name(kind: &DataType) -> String {
    kind.to_string().split(['(', ' ']).next().unwrap_or_default().to_ascii_uppercase()
}

/// There are six types that a value can be cast to, and every other is read as the nearest.
pub fn nearest_type(kind: &DataType) -> Option<&'static str> {
    Some(match type_name(kind).as_str() {
        "TINYINT" | "SMALLINT" | "INT" | "INTEGER" | "BIGINT" | "INT2" | "INT4" | "INT8" | "LONG" => "BIGINT",
        "FLOAT" | "FLOAT4" | "FLOAT8" | "REAL" | "DOUBLE" | "DECIMAL" | "NUMERIC" => "DOUBLE",
        "CHAR" | "CHARACTER" | "VARCHAR" | "TEXT" | "STRING" => "VARCHAR",
        "BOOLEAN" | "BOOL" => "BOOLEAN",
        "TIMESTAMP" | "TIMESTAMPTZ" => "TIMESTAMP(3)",
        "DATE" => "DATE",
        _ => return None,
    })
}

impl Rewriter<'_> {
    pub(super) fn cast(&mut self, kind: CastKind, value: Expr, to: DataType) -> Result<Expr> {
        let (written, name) = (to.to_string(), type_name(&to));
        let nearest = match name.as_str() {
            "TIMESTAMP" | "TIMESTAMPTZ" if value == string("epoch".into()) => {
                return self.literal(&Parameter::Timestamp(0));
            }
            _ if let Some(nearest) = nearest_type(&to) => nearest,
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
        let labelled = match (nearest, name.as_str()) {
            ("BIGINT", "BIGINT" | "INT8" | "LONG") if self.calendar.is_postgres => numerics::INT8,
            ("BIGINT", _) if self.calendar.is_postgres => numerics::INT4,
            _ => nearest,
        };
        let form = format!(
            "named({cast}($1 AS {nearest}), '{cast} {labelled}{}')",
            if has_zone { " WITH TIME ZONE" } else { "" }
        );
        let sizes = written
            .split(['(', ')'])
            .nth(1)
            .filter(|_| !self.calendar.is_druids)
            .map(|it| it.split(',').collect::<Vec<_>>());
        let form = match (name.as_str(), nearest, sizes.as_deref()) {
            ("DECIMAL" | "NUMERIC", _, Some([precision, scale @ ..])) => {
                let scale = scale.first().unwrap_or(&"0");
                let fit = if cast == "CAST" { FIT_DECIMAL } else { TRY_FIT_DECIMAL };
                match corrects_unusual_values() {
                    true => format!("{fit}(round({form}, {scale}), {precision}, {scale})"),
                    false => format!("round({form}, {scale})"),
                }
            }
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
}

//! `CLAIM()` in a grant's row filter. The filter is compiled once, with a [`Claim`] in each such place, and is bound to a
//! token's values for each scan. A claim never meets the parser, and no plan depends on it.

use crate::{
    error::unsupported,
    parse::{self, walk},
    plan::Planner,
    pushdown::template::{self, Comparison, all, any, not, not_null},
};
use baton_types::{
    ColumnType, Millis, QueryError, TableSpec, Value, convert,
    scan::{Claim, Expr, Filter},
    time_text::{day_with_foreign_offset, read_nanos},
};
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, BinaryOperator as Op, FunctionArg, FunctionArgExpr, FunctionArguments, UnaryOperator},
};
use serde_json::value::RawValue;
use std::{collections::BTreeMap, ops::ControlFlow};

const USAGE: &str = "compare CLAIM('name') itself with a column, an expression or a constant, as in \
    tenant = CLAIM('tenant') or tenant = ANY(CLAIM('tenants')), and join such conditions with AND, OR and NOT";

/// Compiles a grant's condition.
pub fn compile(planner: &Planner, text: &str, table: &TableSpec) -> Result<Filter> {
    Compiler { planner, table }.condition(&parse::expression(text)?, true)
}

fn as_claim_call(expr: &ast::Expr) -> Option<&ast::Function> {
    match expr {
        ast::Expr::Function(call) if call.name.to_string().eq_ignore_ascii_case("claim") => Some(call),
        ast::Expr::Nested(inner) => as_claim_call(inner),
        _ => None,
    }
}

fn claim_name(expr: &ast::Expr) -> Option<&str> {
    let FunctionArguments::List(list) = &as_claim_call(expr)?.args else { return None };
    let [FunctionArg::Unnamed(FunctionArgExpr::Expr(ast::Expr::Value(name)))] = &list.args[..] else { return None };
    if let ast::Value::SingleQuotedString(name) = &name.value { Some(name) } else { None }
}

fn mentions_a_claim(expr: &ast::Expr) -> bool {
    let stop_at_claim = |it: &_| as_claim_call(it).map_or(ControlFlow::Continue(()), |_| ControlFlow::Break(()));
    walk::visit_expressions(expr, stop_at_claim).is_break()
}

struct Compiler<'a> {
    planner: &'a Planner,
    table: &'a TableSpec,
}

impl Compiler<'_> {
    /// A filter for the rows in which `expr` is `wanted`, and not null.
    fn condition(&self, expr: &ast::Expr, wanted: bool) -> Result<Filter> {
        if !mentions_a_claim(expr) {
            let negated = || ast::Expr::UnaryOp { op: UnaryOperator::Not, expr: Box::new(expr.clone()) };
            return self.planner.parsed_filter(if wanted { expr.clone() } else { negated() }, self.table);
        }
        let join = |needs_all: bool, parts: Vec<Filter>| if needs_all { all(parts) } else { any(parts) };
        match expr {
            ast::Expr::Nested(inner) => self.condition(inner, wanted),
            ast::Expr::UnaryOp { op: UnaryOperator::Not, expr } => self.condition(expr, !wanted),
            ast::Expr::BinaryOp { left, op: op @ (Op::And | Op::Or), right } => {
                let parts = vec![self.condition(left, wanted)?, self.condition(right, wanted)?];
                Ok(join((*op == Op::And) == wanted, parts))
            }
            ast::Expr::BinaryOp { left, op, right } => self.compare(left, op, right, wanted),
            ast::Expr::InList { expr, list, negated } => {
                let parts = list.iter().map(|item| self.compare(expr, &Op::Eq, item, wanted != *negated));
                Ok(join(wanted == *negated, parts.collect::<Result<_>>()?))
            }
            ast::Expr::Between { expr, negated, low, high } => {
                let is_inside = wanted != *negated;
                let ends = [(Op::GtEq, low), (Op::LtEq, high)].map(|(op, end)| self.compare(expr, &op, end, is_inside));
                Ok(join(is_inside, ends.into_iter().collect::<Result<_>>()?))
            }
            ast::Expr::AnyOp { left, compare_op: op @ Op::Eq, right, .. }
            | ast::Expr::AllOp { left, compare_op: op @ Op::NotEq, right } => {
                let (value, claim) = self.operands(left, right, true)?;
                Ok(unless_null(&value, Filter::Equal(value.clone(), claim), (*op == Op::Eq) == wanted))
            }
            _ => Err(unsupported(USAGE)),
        }
    }

    fn compare(&self, left: &ast::Expr, op: &Op, right: &ast::Expr, wanted: bool) -> Result<Filter> {
        let is_swapped = mentions_a_claim(left);
        if !is_swapped && !mentions_a_claim(right) {
            let (left, right) = (Box::new(left.clone()), Box::new(right.clone()));
            return self.condition(&ast::Expr::BinaryOp { left, op: op.clone(), right }, wanted);
        }
        let (value, claim) = if is_swapped { (right, left) } else { (left, right) };
        let is_ordered = matches!(op, Op::Lt | Op::LtEq | Op::Gt | Op::GtEq);
        if is_ordered && !mentions_a_claim(value) && self.planner.is_json_scalar(value.clone(), self.table)? {
            return Err(unsupported(
                "a JSON_VALUE that is ordered against a claim must name its type, since as text 10 is less than 5; \
                 add RETURNING BIGINT, DOUBLE or VARCHAR",
            ));
        }
        let (value, claim) = self.operands(value, claim, false)?;
        let (left, right) = if is_swapped { (claim.clone(), value.clone()) } else { (value.clone(), claim.clone()) };
        let (test, holds) = match op {
            Op::Eq | Op::NotEq => (Filter::Equal(value.clone(), claim), *op == Op::Eq),
            Op::Lt | Op::GtEq => (Filter::Less(left, right), *op == Op::Lt),
            Op::Gt | Op::LtEq => (Filter::Less(right, left), *op == Op::Gt),
            _ => return Err(unsupported(USAGE)),
        };
        Ok(unless_null(&value, test, holds == wanted))
    }

    /// Compiles a value, and the claim that it is compared with, which takes its type.
    fn operands(&self, value: &ast::Expr, claim: &ast::Expr, is_list: bool) -> Result<(Expr, Expr)> {
        let name = claim_name(claim).filter(|_| !mentions_a_claim(value)).ok_or_else(|| unsupported(USAGE))?;
        let is_date = self.planner.type_of_value(value.clone(), self.table)? == ColumnType::Date;
        let value = self.planner.parsed_value(value.clone(), self.table)?;
        if value.as_column().is_some_and(|column| column.kind.is_nested()) {
            return Err(unsupported("a claim cannot be compared with a whole array or JSON value"));
        }
        let claim = Claim { name, is_list }.to_expr(if is_date { ColumnType::Date } else { value.kind() });
        Ok((if is_date { value } else { as_instant(value) }, claim))
    }
}

/// The cast of a date to a timestamp compiles to the bare column, beside which [`Claims::bind`] would read a claim as a day.
fn as_instant(value: Expr) -> Expr {
    if value.as_column().is_none_or(|column| column.kind != ColumnType::Date) {
        return value;
    }
    let null = Expr::Literal(Value::Null, ColumnType::Timestamp);
    Expr::Case(vec![(Filter::IsNull(value.clone()), null)], value.into())
}

/// Holds where `value` is not null, and the `test` of it has this `outcome`.
fn unless_null(value: &Expr, test: Filter, outcome: bool) -> Filter {
    match value {
        _ if outcome => test,
        Expr::Literal(constant, _) if *constant != Value::Null => not(test),
        _ => all([not_null(value), not(test)]),
    }
}

/// Gives the row filter that the same condition with literals would be. `claims` is the text of a JSON object.
pub fn bind_claims(row_filter: &Filter, claims: &str) -> Result<Filter, QueryError> {
    let claims = serde_json::from_str(claims).map_err(|error| QueryError::Internal(error.to_string()))?;
    Claims(claims).bind(row_filter).map_err(QueryError::Forbidden)
}

/// Each is kept as its text, so that a number is not rounded before its type is known.
struct Claims<'a>(BTreeMap<String, &'a RawValue>);

impl Claims<'_> {
    fn bind(&self, filter: &Filter) -> Result<Filter, String> {
        let each = |parts: &[Filter]| parts.iter().map(|part| self.bind(part)).collect::<Result<Vec<_>, _>>();
        let (value, claim, comparison) = match filter {
            Filter::All(parts) => return Ok(all(each(parts)?)),
            Filter::Any(parts) => return Ok(any(each(parts)?)),
            Filter::Not(inner) => return Ok(not(self.bind(inner)?)),
            Filter::Equal(value, right) => (value, right, None),
            Filter::Less(left, value) if left.as_claim().is_some() => (value, left, Some(Comparison::Greater)),
            Filter::Less(value, right) => (value, right, Some(Comparison::Less)),
            other => return Ok(other.clone()),
        };
        // In a grant that 0.4.0 stored, only the column says that it is a date.
        let kind = value.as_column().map_or(claim.kind(), |column| column.kind);
        let Some(claim) = claim.as_claim() else { return Ok(filter.clone()) };
        let claimed = self.values(claim, kind)?.into_iter().filter_map(|it| it.for_comparison(comparison));
        let mut claimed = Vec::from_iter(claimed);
        Ok(match (value, comparison) {
            (Expr::Literal(Value::Null, _), _) => template::constant(false),
            (Expr::Literal(constant, _), None) => template::constant(claimed.contains(constant)),
            (Expr::Literal(constant, _), Some(Comparison::Less)) => template::constant(*constant < claimed[0]),
            (Expr::Literal(constant, _), Some(_)) => template::constant(*constant > claimed[0]),
            (_, None) => template::one_of(value.clone(), claimed),
            (_, Some(comparison)) => template::compare(value, comparison, claimed.remove(0)),
        })
    }

    /// The claim's one value, or those of its list. A single value passes for a list, as it does in a token's `aud`.
    fn values(&self, Claim { name, is_list }: Claim, kind: ColumnType) -> Result<Vec<Claimed>, String> {
        let lacking = || format!("your grant on this table needs a signed token with the claim {name:?}");
        let claim = *self.0.get(name).ok_or_else(lacking)?;
        let list = is_list.then(|| serde_json::from_str::<Vec<&RawValue>>(claim.get()).ok()).flatten();
        let values = list.unwrap_or_else(|| vec![claim]).into_iter().map(|it| without_loss(it.get(), kind));
        let list_of = if is_list { "list, each of the " } else { "value of the " };
        let misfit = || format!("your token's claim {name:?} must be a {list_of}type {}", kind.name());
        values.collect::<Option<_>>().ok_or_else(misfit)
    }
}

/// A claim's value in the type of the other side.
enum Claimed {
    Exact(Value),
    /// A time between this millisecond and the next.
    JustAfter(Millis),
}

impl Claimed {
    /// A value with which the comparison, or else an equality, has the same outcome. `None` if nothing equals the claim.
    fn for_comparison(self, comparison: Option<Comparison>) -> Option<Value> {
        match self {
            Self::Exact(value) => Some(value),
            Self::JustAfter(time) => comparison.map(|it| Value::Long(time + Millis::from(it == Comparison::Less))),
        }
    }
}

/// Converts a JSON scalar, unless it is null or something would be lost.
fn without_loss(json: &str, kind: ColumnType) -> Option<Claimed> {
    let is_string = json.starts_with('"');
    let text: String = if is_string { serde_json::from_str(json).ok()? } else { json.into() };
    let is_finer = || read_nanos(&text).is_some_and(|nanos| nanos > 0);
    Some(Claimed::Exact(match kind {
        ColumnType::String if !json.starts_with(['[', '{']) && json != "null" => Value::String(text),
        ColumnType::Long => Value::Long(convert::long(&text).ok()?),
        ColumnType::Boolean => Value::Boolean(convert::boolean(&text).ok()?),
        // As in a query, a midnight that is compared with a date is the day that is written, whatever its offset.
        ColumnType::Date => match day_with_foreign_offset(&text, None).filter(|it| it.is_midnight && !is_finer()) {
            Some(written) => Value::Long(convert::time_of_text(&written.day.to_string()).ok()?),
            None => return without_loss(json, ColumnType::Timestamp),
        },
        // A number could count seconds, as a token's own times do, or milliseconds.
        ColumnType::Timestamp if convert::double(&text).is_err() => match convert::time_of_text(&text).ok()? {
            time if is_finer() => return Some(Claimed::JustAfter(time)),
            time => Value::Long(time),
        },
        ColumnType::Double => {
            let double = convert::double(&text).ok()?;
            let whole = text.parse::<i128>().ok().or(convert::long(&text).ok().map(i128::from));
            whole.is_none_or(|whole| double as i128 == whole).then_some(Value::Double(double))?
        }
        _ => return None,
    }))
}

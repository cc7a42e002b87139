//! The conversions that Druid makes without being asked, where a string meets a number or a boolean.
//!
//! Druid's users keep many numbers in string columns, and compare them without a cast. DataFusion would refuse that, or
//! fail on the first string that is not a number. Here such a string equals no number, and is neither less nor greater.
//! A string that the query itself spells out is left to DataFusion, which reports it if it is not a number.

use crate::{
    functions::{self, conversion::*},
    values,
};
use baton_types::ColumnType::{self, Boolean, Double, Long, String as Text};
use datafusion::{
    common::{
        DFSchema,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        Expr, ExprSchemable, LogicalPlan, Operator, binary_expr, cast,
        expr_rewriter::NamePreserver,
        planner::{ExprPlanner, PlannerResult, RawBinaryExpr, RawScalarExpr},
        try_cast,
        utils::merge_schema,
    },
    sql::sqlparser::ast::BinaryOperator,
};
use std::mem;

/// The functions that read a string as a double.
const NUMERIC_SCALARS: &str = "abs acos asin atan atan2 cbrt ceil cos cot degrees exp floor ln log log10 log2 power radians \
    round signum sin sqrt tan trunc";

fn read_texts_as_doubles(arguments: &mut [Expr], schema: &DFSchema) {
    for text in arguments.iter_mut().filter(|it| kind(it, schema) == Some(Text) && !is_spelled_out(it)) {
        *text = try_cast(mem::take(text), Double.arrow());
    }
}

fn kind(expr: &Expr, schema: &DFSchema) -> Option<ColumnType> {
    values::kind(&expr.get_type(schema).ok()?)
}

fn to_text(expr: &mut Expr) {
    *expr = cast(mem::take(expr), Text.arrow());
}

fn is_spelled_out(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(..) | Expr::Placeholder(_))
}

/// Converts the string `text` for use as the left operand of `op`, whose right operand has the type `other`.
fn read_as(text: Expr, op: Operator, other: ColumnType) -> Expr {
    use Operator::*;
    let is_equality = matches!(op, Eq | NotEq | IsDistinctFrom | IsNotDistinctFrom);
    let function = match (other, op) {
        (Boolean, _) => TRY_TEXT_TO_BOOLEAN,
        (Long, _) if is_equality => TEXT_TO_EQUAL_LONG,
        (Long, GtEq | Lt) => TEXT_TO_LONG_FLOOR,
        (Long, LtEq | Gt) => TEXT_TO_LONG_CEIL,
        (Long, _) => TEXT_TO_LONG,
        _ if is_equality => TEXT_TO_EQUAL_DOUBLE,
        _ => return try_cast(text, Double.arrow()),
    };
    functions::call(function, None, vec![text])
}

/// Converts `value`, if it needs that to be the left operand of `op`. `kinds` are those of the two operands.
fn convert(value: Expr, op: Operator, kinds: [Option<ColumnType>; 2]) -> Expr {
    let is_arithmetic = op.is_numerical_operators();
    match kinds {
        [Some(Text), Some(other @ (Long | Double))] if is_arithmetic || !is_spelled_out(&value) => {
            read_as(value, op, other)
        }
        [Some(Text), Some(Text)] if is_arithmetic => read_as(value, op, Double),
        [Some(Text), Some(Boolean)] if !is_arithmetic => read_as(value, op, Boolean),
        [Some(Boolean), Some(Long | Double)] if !is_arithmetic => cast(value, Long.arrow()),
        _ => value,
    }
}

fn convert_both(left: Expr, op: Operator, right: Expr, schema: &DFSchema) -> (Expr, Expr) {
    let (left_kind, right_kind) = (kind(&left, schema), kind(&right, schema));
    (convert(left, op, [left_kind, right_kind]), convert(right, op.swap().unwrap_or(op), [right_kind, left_kind]))
}

/// Converts the operands of operators and functions. That must happen as each is planned, since DataFusion asks for its type at once.
#[derive(Debug)]
pub struct Operands;

impl ExprPlanner for Operands {
    fn plan_binary_op(&self, raw: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        let op = match raw.op {
            BinaryOperator::Eq => Operator::Eq,
            BinaryOperator::NotEq => Operator::NotEq,
            BinaryOperator::Lt => Operator::Lt,
            BinaryOperator::LtEq => Operator::LtEq,
            BinaryOperator::Gt => Operator::Gt,
            BinaryOperator::GtEq => Operator::GtEq,
            BinaryOperator::Plus => Operator::Plus,
            BinaryOperator::Minus => Operator::Minus,
            BinaryOperator::Multiply => Operator::Multiply,
            BinaryOperator::Divide => Operator::Divide,
            BinaryOperator::Modulo => Operator::Modulo,
            _ => return Ok(PlannerResult::Original(raw)),
        };
        let (left, right) = convert_both(raw.left, op, raw.right, schema);
        Ok(PlannerResult::Original(RawBinaryExpr { op: raw.op, left, right }))
    }

    fn plan_scalar(&self, mut raw: RawScalarExpr, schema: &DFSchema) -> Result<PlannerResult<RawScalarExpr>> {
        let takes_text = match raw.func.name() {
            "upper" | "lower" | "btrim" | "ltrim" | "rtrim" => true,
            // These functions return one of their arguments, so if one argument is a string, all must be strings.
            "coalesce" | "greatest" | "least" | "nullif" => {
                raw.args.iter().any(|it| kind(it, schema) == Some(Text) && !spells_number(it))
            }
            _ => false,
        };
        if NUMERIC_SCALARS.split(' ').any(|name| name == raw.func.name()) {
            read_texts_as_doubles(&mut raw.args, schema);
        }
        if takes_text {
            raw.args.iter_mut().filter(|it| matches!(kind(it, schema), Some(Long | Double))).for_each(to_text);
        }
        Ok(PlannerResult::Original(raw))
    }
}

/// Adds the conversions for `LIKE`, `BETWEEN`, `IN` and `IS [NOT] DISTINCT FROM`, which [`Operands`] does not handle.
/// This must run before the plan's types are resolved.
pub fn apply(plan: LogicalPlan) -> Result<LogicalPlan> {
    let node = |plan: LogicalPlan| {
        let (schema, names) = (merge_schema(&plan.inputs()), NamePreserver::new(&plan));
        let rewrite = |expr: Expr| {
            if !expr.exists(|term| Ok(may_convert(term)))? {
                return Ok(Transformed::no(expr));
            }
            let name = names.save(&expr);
            Ok(expr.transform_up(|term| Ok(convert_term(term, &schema)))?.update_data(|expr| name.restore(expr)))
        };
        plan.map_expressions(|expr| match expr {
            Expr::GroupingSet(_) => expr.map_children(rewrite),
            _ => rewrite(expr),
        })
    };
    plan.transform_up_with_subqueries(node).data()
}

fn may_convert(term: &Expr) -> bool {
    match term {
        Expr::BinaryExpr(it) => matches!(it.op, Operator::IsDistinctFrom | Operator::IsNotDistinctFrom),
        other => matches!(other, Expr::Like(_) | Expr::Between(_) | Expr::InList(_)),
    }
}

fn convert_term(mut term: Expr, schema: &DFSchema) -> Transformed<Expr> {
    if !may_convert(&term) {
        return Transformed::no(term);
    }
    let is_text = |expr: &Expr| kind(expr, schema) == Some(Text);
    let is_number = |expr: &Expr| matches!(kind(expr, schema), Some(Long | Double));
    match &mut term {
        Expr::Like(like) if kind(&like.expr, schema).is_some_and(|kind| kind != Text) => to_text(&mut like.expr),
        Expr::BinaryExpr(it) if kind(&it.left, schema) != kind(&it.right, schema) => {
            (*it.left, *it.right) = convert_both(mem::take(&mut it.left), it.op, mem::take(&mut it.right), schema);
        }
        Expr::Between(it) if is_text(&it.expr) && is_number(&it.low) && is_number(&it.high) => {
            let compare = |op, bound: &Expr| {
                let (value, bound) = convert_both(*it.expr.clone(), op, bound.clone(), schema);
                binary_expr(value, op, bound)
            };
            let inside = compare(Operator::GtEq, &it.low).and(compare(Operator::LtEq, &it.high));
            term = if it.negated { !inside } else { inside };
        }
        Expr::InList(it) if is_text(&it.expr) && it.list.iter().all(is_number) => {
            let has_double = it.list.iter().any(|item| kind(item, schema) == Some(Double));
            let kinds = [Some(Text), Some(if has_double { Double } else { Long })];
            *it.expr = convert(mem::take(&mut it.expr), Operator::Eq, kinds);
        }
        _ => return Transformed::no(term),
    }
    Transformed::yes(term)
}

fn spells_number(expr: &Expr) -> bool {
    let text = expr.as_literal().and_then(|literal| literal.try_as_str().flatten());
    text.is_some_and(|text| text.parse::<f64>().is_ok_and(f64::is_finite))
}

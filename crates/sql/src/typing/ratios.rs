//! Keeps the quotients of [`numerics`](super::numerics) as exact as PostgreSQL's, which are decimals.
//!
//! As doubles, `FLOOR(EXTRACT(EPOCH FROM t) / 0.2)` would put some times into the bucket before theirs. So a chain of constants around a long is
//! computed with one division at its end, and with none if the result is made whole. That must wait until the query's expressions have
//! been matched with those of its `GROUP BY`.

use super::{
    Calendar, Type,
    comparisons::is_constant,
    dates, map_keeping_names,
    numerics::{QUOTIENT, SECONDS, WHOLE_QUOTIENT, quotient},
    pass::{self, Scope},
    spelled,
    strings::call,
    under_label,
};
use crate::{
    error::invalid,
    functions::{
        NAMED, WHOLE,
        numeric::{ROUNDED_RATIO, TIME_OF_COUNT, WHOLE_MILLIS},
    },
    parse::bounds,
};
use baton_types::time::{DAY, SECOND};
use datafusion::{
    common::{
        ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{Between, BinaryExpr, Expr, LogicalPlan, Operator, binary_expr, cast, lit},
};

/// A long times `factor`, divided by `divisor`, which is positive.
struct Ratio {
    long: Expr,
    factor: i64,
    divisor: i64,
}

/// The operands of a [`quotient`].
fn operands(expr: &Expr) -> Option<(&Expr, &Expr)> {
    let Expr::BinaryExpr(BinaryExpr { left, right, .. }) = under_label(expr, QUOTIENT)? else { return None };
    let (Expr::Cast(dividend), Expr::ScalarFunction(nonzero)) = (&**left, &**right) else { return None };
    let Expr::Cast(divisor) = &nonzero.args[0] else { return None };
    Some((&dividend.expr, &divisor.expr))
}

/// The first argument, if `expr` calls this function.
fn argument_of<'a>(expr: &'a Expr, function: &str) -> Option<&'a Expr> {
    if let Expr::ScalarFunction(call) = expr { call.args.first().filter(|_| call.name() == function) } else { None }
}

fn without_labels(expr: &Expr) -> &Expr {
    argument_of(expr, NAMED).filter(|_| under_label(expr, QUOTIENT).is_none()).map_or(expr, without_labels)
}

/// Whether `expr` names seconds that a subquery or an aggregate has computed.
fn names_seconds(expr: &Expr, scope: Scope) -> bool {
    scope.look_up(expr).and_then(|it| it.postgres).is_some_and(|it| it.has_whole_millis())
        && Type::of_expr(expr, scope.schema) == Type::Double
}

fn has_quotient(expr: &Expr, scope: Scope) -> bool {
    expr.exists(|it| Ok(under_label(it, QUOTIENT).is_some() || names_seconds(it, scope))).unwrap_or(false)
}

fn common_divisor(left: i64, right: i64) -> i64 {
    if right == 0 { left.abs() } else { common_divisor(right, left % right) }
}

/// The digits of a literal, and the power of ten that they are divided by.
fn decimal(expr: &Expr) -> Option<(i64, i64)> {
    match without_labels(expr).as_literal()? {
        ScalarValue::Int64(long) => Some((long.filter(|it| *it != i64::MIN)?, 1)),
        ScalarValue::Float64(double) => {
            let text = double.as_ref()?.to_string();
            let places = text.split_once('.').map_or(0, |(_, fraction)| fraction.len());
            Some((text.replace('.', "").parse().ok()?, 10_i64.checked_pow(places.try_into().ok()?)?))
        }
        _ => None,
    }
}

fn seconds_of(time: Expr) -> Expr {
    Calendar::UTC.call("time_extract", vec![time, lit("EPOCH")])
}

/// Whether a time is the edge of a bucket of whole seconds.
fn has_whole_seconds(time: &Expr) -> bool {
    matches!(without_labels(time), Expr::ScalarFunction(call)
        if call.args.len() == 2 && dates::length_in(call.name(), &call.args).is_some_and(|it| it.millis % SECOND == 0))
}

impl Ratio {
    fn of_long(long: Expr) -> Self {
        Self { long, factor: 1, divisor: 1 }
    }

    fn of(expr: &Expr, scope: Scope) -> Option<Self> {
        let (expr, of) = (without_labels(expr), |operand| Self::of(operand, scope));
        let over = |dividend, divisor| decimal(divisor).and_then(|(digits, power)| of(dividend)?.times(power, digits));
        match expr {
            _ if let Some((digits, power)) = decimal(expr) => Self::of_long(lit(digits)).times(1, power),
            // Summaries have the seconds of their buckets in this form.
            _ if let Some((millis, divisor)) = operands(expr)
                && let Some(time) = argument_of(millis, "timestamp_to_millis").filter(|it| has_whole_seconds(it))
                && decimal(divisor) == Some((SECOND, 1)) =>
            {
                Some(Self::of_long(seconds_of(time.clone())))
            }
            _ if let Some((dividend, divisor)) = operands(expr) => over(dividend, divisor),
            _ if Type::of_expr(expr, scope.schema) == Type::Long => Some(Self::of_long(expr.clone())),
            _ if names_seconds(expr, scope) => Self::of_long(call(WHOLE_MILLIS, expr.clone())).times(1, SECOND),
            Expr::ScalarFunction(_) => whole(expr, scope).map(Self::of_long),
            Expr::Negative(inner) => of(inner)?.times(-1, 1),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => match (op, decimal(left), decimal(right)) {
                (Operator::Divide, ..) => over(left, right),
                (Operator::Multiply, _, Some((digits, power))) => of(left)?.times(digits, power),
                (Operator::Multiply, Some((digits, power)), _) => of(right)?.times(digits, power),
                (Operator::Plus | Operator::Minus | Operator::Modulo, ..) => of(left)?.combine(*op, of(right)?),
                _ => None,
            },
            _ => None,
        }
    }

    fn times(self, factor: i64, divisor: i64) -> Option<Self> {
        let factor = self.factor.checked_mul(factor)?.checked_mul(divisor.signum())?;
        let divisor = self.divisor.checked_mul(divisor.checked_abs()?).filter(|it| *it != 0)?;
        let common = common_divisor(divisor, factor.checked_abs()?);
        Some(Self { long: self.long, factor: factor / common, divisor: divisor / common })
    }

    /// Joins two counts of seconds as milliseconds. Other longs could overflow in that.
    fn combine(self, op: Operator, other: Self) -> Option<Self> {
        fn is_of_times(long: &Expr) -> bool {
            match long {
                Expr::ScalarFunction(call) => {
                    matches!(call.name(), "timestamp_to_millis" | "time_extract" | WHOLE_MILLIS)
                }
                Expr::BinaryExpr(it) => is_of_times(&it.left) && is_of_times(&it.right),
                _ => decimal(long).is_some_and(|(digits, _)| digits.abs() <= 1 << 42),
            }
        }
        let millis = |seconds: Self| {
            let millis = seconds.times(SECOND, 1)?;
            (millis.divisor == 1 && millis.factor.abs() <= SECOND && is_of_times(&millis.long))
                .then(|| millis.product())
        };
        Self::of_long(binary_expr(millis(self)?, op, millis(other)?)).times(1, SECOND)
    }

    fn product(self) -> Expr {
        if self.factor == 1 { self.long } else { self.long * lit(self.factor) }
    }

    fn double(self) -> Expr {
        let double = cast(self.long, Type::Double.arrow());
        let product = if self.factor == 1 { double } else { double * lit(self.factor as f64) };
        if self.divisor == 1 { product } else { product / lit(self.divisor as f64) }
    }

    /// What one of [`WHOLE`] gives for it. Where the other dialects have a form for that, it is theirs, so that summaries are found.
    fn rounded(self, how: &str) -> Expr {
        let Self { long, factor, divisor } = &self;
        let is_field = matches!(without_labels(long), Expr::ScalarFunction(call) if call.name() == "time_extract"
            && spelled(&call.args[1]).is_some_and(|it| !it.eq_ignore_ascii_case("epoch")));
        let time =
            argument_of(long, "timestamp_to_millis").filter(|_| *factor == 1 && *divisor <= 10_000 * DAY).cloned();
        match (how, time) {
            _ if *divisor == 1 => self.product(),
            ("floor", Some(time)) if *divisor == SECOND => seconds_of(time),
            ("floor", Some(time)) if divisor % SECOND == 0 => {
                crate::functions::library_call(how, vec![seconds_of(time) / lit(divisor / SECOND)])
            }
            ("floor", Some(time)) => {
                let period = lit(format!("PT{}S", *divisor as f64 / 1e3));
                call("timestamp_to_millis", Calendar::UTC.call("time_floor", vec![time, period])) / lit(*divisor)
            }
            _ if *factor == 1 && (how == "trunc" || how == "floor" && is_field) => self.long / lit(self.divisor),
            _ => Calendar::UTC.call(ROUNDED_RATIO, vec![self.long, lit(self.factor), lit(self.divisor), lit(how)]),
        }
    }
}

/// The long that `expr` equals, if it calls one of [`WHOLE`] with a quotient of longs.
fn whole(expr: &Expr, scope: Scope) -> Option<Expr> {
    let Expr::ScalarFunction(call) = without_labels(expr) else { return None };
    let [value] = &call.args[..] else { return None };
    (WHOLE.contains(&call.name()) && has_quotient(value, scope)).then(|| rounded(value, call.name(), scope))?
}

fn rounded(value: &Expr, how: &str, scope: Scope) -> Option<Expr> {
    Ratio::of(value, scope).map(|it| it.rounded(how)).or_else(|| {
        let is_long = |it| Type::of_expr(it, scope.schema) == Type::Long;
        let (dividend, divisor) = operands(without_labels(value)).filter(|it| is_long(it.0) && is_long(it.1))?;
        Some(match how {
            "trunc" => dividend.clone() / divisor.clone(),
            _ => Calendar::UTC.call(ROUNDED_RATIO, vec![dividend.clone(), lit(1_i64), divisor.clone(), lit(how)]),
        })
    })
}

/// Compares the seconds of a time with a constant as times, so that the condition still limits what is read.
fn compare(seconds: &Expr, op: Operator, bound: &Expr, scope: Scope) -> Option<Expr> {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq};
    let is_double = Type::of_expr(seconds, scope.schema) == Type::Double;
    (is_double && has_quotient(seconds, scope) && is_constant(bound) && !is_constant(seconds)).then_some(())?;
    let (ratio, kind) = (Ratio::of(seconds, scope)?, Type::of_expr(bound, scope.schema));
    let Some(time) = argument_of(&ratio.long, "timestamp_to_millis").filter(|_| ratio.factor > 0).cloned() else {
        return (ratio.divisor == 1 && kind == Type::Long).then(|| binary_expr(ratio.product(), op, bound.clone()));
    };
    let (count, unit) = match Ratio::of(bound, scope) {
        Some(it) => (it.long, it.factor as f64 / it.divisor as f64),
        None => (kind == Type::Double).then(|| (bound.clone(), 1.0))?,
    };
    let edge = |how: &str| {
        let unit = lit(unit * ratio.divisor as f64 / ratio.factor as f64);
        Calendar::UTC.call(TIME_OF_COUNT, vec![cast(count.clone(), Type::Double.arrow()), unit, lit(how)])
    };
    Some(match op {
        GtEq | Lt => binary_expr(time, op, edge("ceil")),
        LtEq | Gt => binary_expr(time, op, edge("floor")),
        Eq => time.between(edge("ceil"), edge("floor")),
        _ => return None,
    })
}

/// The exact form of a term that has a quotient, if there is one.
fn exact(term: &Expr, scope: Scope) -> Option<Expr> {
    match term {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.supports_propagation() => {
            compare(left, *op, right, scope).or_else(|| compare(right, op.swap()?, left, scope))
        }
        Expr::Between(Between { expr, negated, low, high }) => {
            let inside = compare(expr, Operator::GtEq, low, scope)?.and(compare(expr, Operator::LtEq, high, scope)?);
            Some(if *negated { !inside } else { inside })
        }
        Expr::Cast(it) if Type::of(it.field.data_type()) == Type::Long && has_quotient(term, scope) => {
            rounded(&it.expr, "trunc", scope)
        }
        Expr::ScalarFunction(_) | Expr::BinaryExpr(_) | Expr::Negative(_)
            if has_quotient(term, scope) && Type::of_expr(term, scope.schema) == Type::Double =>
        {
            let double = Ratio::of(term, scope)?.double();
            // The nodes above must still know what it is.
            Some(if scope.postgres_kind(term).has_whole_millis() { super::labelled(double, SECONDS) } else { double })
        }
        _ => None,
    }
}

/// Rewrites a plan whose types are not resolved yet. No column changes its type.
pub fn make_exact(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut has_any = false;
    bounds::for_each_term(&plan, |term| {
        has_any |= [QUOTIENT, WHOLE_QUOTIENT].iter().any(|label| under_label(term, label).is_some());
    })?;
    if !has_any {
        return Ok(plan);
    }
    pass::walk(plan, &mut |node, scope| {
        let only_compares = matches!(node, LogicalPlan::Sort(_) | LogicalPlan::Filter(_));
        // An alias of the same `SELECT` has no note, so it is known only now that it names a `numeric`.
        let divide_alias = |term: Expr| match under_label(&term, WHOLE_QUOTIENT) {
            Some(whole @ Expr::BinaryExpr(it)) if scope.postgres_kind(whole).is_numeric() => match only_compares {
                true => Ok(Transformed::yes(quotient((*it.left).clone(), (*it.right).clone()))),
                false => {
                    Err(invalid("this divides an alias of its own SELECT; write the alias's expression in its place"))
                }
            },
            _ => Ok(Transformed::no(term)),
        };
        let rewrite = |term: Expr| Ok(exact(&term, scope).map_or(Transformed::no(term), Transformed::yes));
        map_keeping_names(node, &mut |expr| {
            expr.transform_up(divide_alias)?.transform_data(|it| it.transform_down(rewrite))
        })
        .data()
    })
}

//! Translates DataFusion's expressions into a scan's expressions and filters. A translation returns `None` if a scan
//! cannot compute exactly the same result.

use crate::{
    definitions::summary::Kept,
    functions::{
        CHECKED, Scalar, canonical, kernel,
        time::{self, Effect},
    },
    pushdown::{
        buckets,
        template::{self, Comparison, Condition, Hole},
    },
    typing::values,
};
use baton_types::{
    ColumnType, Grain, TIME, TableSpec, Value,
    scan::{self, Filter},
    time::Period,
};
use datafusion::{
    arrow::datatypes::{DataType, Field},
    common::DFSchema,
    logical_expr::{
        BinaryExpr, Case, Expr, ExprSchemable, Operator, ReturnFieldArgs, Volatility,
        expr::{Placeholder, ScalarFunction},
        lit,
        utils::split_binary,
    },
};
use std::sync::Arc;

/// Translates expressions over this table's columns.
#[derive(Clone, Copy)]
pub struct Translator<'a>(pub &'a TableSpec);

impl Translator<'_> {
    /// A filter that selects the rows for which the SQL condition is true. A condition with placeholders gives `None`,
    /// unless they can be left [open](super::open_times).
    pub fn filter(self, expr: &Expr) -> Option<Filter> {
        self.condition(expr, true)?.bind(&[]).ok().or_else(|| super::open_times::filter(self, expr))
    }

    /// A condition that selects the rows for which `expr` equals `wanted`. SQL's logic has three values, so a row for
    /// which `expr` is null is selected for neither value of `wanted`.
    pub fn condition(self, expr: &Expr, wanted: bool) -> Option<Condition> {
        // For predicates that are never null.
        let either =
            |predicate: Condition, holds: bool| if holds { predicate } else { Condition::Not(Box::new(predicate)) };
        Some(match expr {
            Expr::Alias(alias) => self.condition(&alias.expr, wanted)?,
            Expr::Not(inner) => self.condition(inner, !wanted)?,
            Expr::IsTrue(inner) => either(self.condition(inner, true)?, wanted),
            Expr::IsNotTrue(inner) => either(self.condition(inner, true)?, !wanted),
            Expr::IsFalse(inner) => either(self.condition(inner, false)?, wanted),
            Expr::IsNotFalse(inner) => either(self.condition(inner, false)?, !wanted),
            Expr::IsNull(inner) | Expr::IsUnknown(inner) => either(self.is_null(inner)?, wanted),
            Expr::IsNotNull(inner) | Expr::IsNotUnknown(inner) => either(self.is_null(inner)?, !wanted),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
                Operator::And | Operator::Or => {
                    // Chains of AND or OR are flattened. DataFusion nests them deeply, and they are later bound on a
                    // stack of ordinary size.
                    let parts = split_binary(expr, *op).into_iter().map(|part| self.condition(part, wanted));
                    let parts = parts.collect::<Option<_>>()?;
                    if (*op == Operator::And) == wanted { Condition::All(parts) } else { Condition::Any(parts) }
                }
                Operator::IsDistinctFrom | Operator::IsNotDistinctFrom => {
                    let nulls = Condition::All(vec![self.is_null(left)?, self.is_null(right)?]);
                    let same = Condition::Any(vec![self.compare(left, Operator::Eq, right)?, nulls]);
                    either(same, (*op == Operator::IsNotDistinctFrom) == wanted)
                }
                _ => self.compare(left, if wanted { *op } else { op.negate()? }, right)?,
            },
            Expr::Between(it) => {
                let inside = it.expr.clone().gt_eq(*it.low.clone()).and(it.expr.clone().lt_eq(*it.high.clone()));
                self.condition(&inside, wanted != it.negated)?
            }
            Expr::InList(it) => {
                let list = it.list.iter().map(hole).collect::<Option<_>>()?;
                self.is_in(&it.expr, list, it.negated == wanted)?
            }
            Expr::Like(it) if it.escape_char.is_none_or(|escape| escape == '\\') => {
                self.like(&it.expr, text(&it.pattern)?, it.case_insensitive, wanted != it.negated)?
            }
            Expr::Case(case) if let Some((test, result)) = null_unless(case) => match result == wanted {
                true => self.condition(test, true)?,
                false => Condition::Fixed(template::constant(false)),
            },
            Expr::ScalarFunction(call) if call.name() == "contains_string" => {
                let part = text(&call.args[1])?.replace('\\', "\\\\").replace('%', "\\%").replace('_', "\\_");
                self.like(&call.args[0], format!("%{part}%"), false, wanted)?
            }
            _ if Kept::of(expr).is_some()
                && let Some(filter) = self.plain(expr)?.as_condition() =>
            {
                either(Condition::Fixed(filter.clone()), wanted)
            }
            _ => match hole(expr) {
                Some(hole) => Condition::Is(hole, Value::Boolean(wanted)),
                None => Condition::Fixed(Filter::In(self.operand(expr)?, vec![Value::Boolean(wanted)])),
            },
        })
    }

    fn is_null(self, expr: &Expr) -> Option<Condition> {
        // The key is null only for null.
        let expr = keyed_json(expr).unwrap_or(expr);
        match hole(expr) {
            Some(hole) => Some(Condition::Is(hole, Value::Null)),
            None => Some(Condition::Fixed(template::is_null(&self.operand(expr)?))),
        }
    }

    fn is_in(self, value: &Expr, list: Vec<Hole>, negated: bool) -> Option<Condition> {
        Some(Condition::In { value: self.operand(value)?, list, negated })
    }

    fn like(self, value: &Expr, pattern: String, ignore_case: bool, wanted: bool) -> Option<Condition> {
        // Implementations disagree on a backslash before anything else, and on the case of letters beyond ASCII.
        let plain = pattern.replace("\\\\", "").replace("\\%", "").replace("\\_", "");
        if plain.contains('\\') || (ignore_case && !pattern.is_ascii()) {
            return None;
        }
        let value = self.operand(value).filter(|value| value.kind() == ColumnType::String)?;
        let (known, like) = (template::not_null(&value), Filter::Like { value, pattern, ignore_case });
        Some(Condition::Fixed(if wanted { like } else { template::all([known, template::not(like)]) }))
    }

    fn compare(self, left: &Expr, op: Operator, right: &Expr) -> Option<Condition> {
        let (value, op, bound) = match (hole(left), hole(right)) {
            (_, Some(bound)) => (left, op, bound),
            (Some(bound), _) => (right, op.swap()?, bound),
            _ => return self.compare_values(left, op, right).map(Condition::Fixed),
        };
        let comparison = match op {
            Operator::Eq | Operator::NotEq => return self.is_in(value, vec![bound], op == Operator::NotEq),
            Operator::Lt => Comparison::Less,
            Operator::LtEq => Comparison::AtMost,
            Operator::GtEq => Comparison::AtLeast,
            Operator::Gt => Comparison::Greater,
            _ => return None,
        };
        Some(Condition::Compare(self.operand(value)?, comparison, bound))
    }

    fn compare_values(self, left: &Expr, op: Operator, right: &Expr) -> Option<Filter> {
        let (left, right) = (self.operand(left)?, self.operand(right)?);
        let known = [template::not_null(&left), template::not_null(&right)];
        let opposite = |filter| template::all(known.into_iter().chain([template::not(filter)]));
        Some(match op {
            Operator::Eq => Filter::Equal(left, right),
            Operator::NotEq => opposite(Filter::Equal(left, right)),
            Operator::Lt => Filter::Less(left, right),
            Operator::GtEq => opposite(Filter::Less(left, right)),
            Operator::Gt => Filter::Less(right, left),
            Operator::LtEq => opposite(Filter::Less(right, left)),
            _ => return None,
        })
    }

    /// Translates an operand of a comparison. A timestamp compares like its milliseconds, so that conversion is
    /// dropped.
    fn operand(self, expr: &Expr) -> Option<scan::Expr> {
        match expr {
            Expr::ScalarFunction(call) if call.name() == "timestamp_to_millis" => self.plain(&call.args[0]),
            _ => self.plain(expr),
        }
    }

    /// Translates a value to return, group by or aggregate. It may be a predicate, whose value is then a boolean.
    pub fn value(self, expr: &Expr) -> Option<scan::Expr> {
        let is_predicate = match expr {
            Expr::BinaryExpr(it) => it.op.supports_propagation() || it.op.is_logic_operator(),
            Expr::IsTrue(_) | Expr::IsNotTrue(_) | Expr::IsFalse(_) | Expr::IsNotFalse(_) => true,
            other => {
                matches!(other, Expr::Not(_) | Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::InList(_) | Expr::Like(_))
            }
        };
        if is_predicate { self.truth(expr) } else { self.plain(expr) }
    }

    /// A condition's value: true, false or null.
    pub fn truth(self, expr: &Expr) -> Option<scan::Expr> {
        let boolean = |value| scan::Expr::Literal(value, ColumnType::Boolean);
        let branch = |wanted| Some((self.condition(expr, wanted)?.bind(&[]).ok()?, boolean(Value::Boolean(wanted))));
        Some(scan::Expr::Case(vec![branch(true)?, branch(false)?], Box::new(boolean(Value::Null))))
    }

    /// Translates an expression that is not a predicate, provided that every node of the cluster can compute it.
    fn plain(self, expr: &Expr) -> Option<scan::Expr> {
        self.plain_in_any_format(expr).filter(super::upgrade::is_known_to_all_nodes)
    }

    fn plain_in_any_format(self, expr: &Expr) -> Option<scan::Expr> {
        let arithmetic = |left: &Expr, operator, right: &Expr| {
            let (left, right) = (self.plain(left)?, self.plain(right)?);
            let fits = left.kind().is_number() && left.kind() == right.kind();
            fits.then(|| scan::Expr::Arithmetic(Box::new(left), operator, Box::new(right)))
        };
        match expr {
            Expr::Alias(alias) => self.plain(&alias.expr),
            Expr::Column(column) => self.0.columns.find(&column.name).map(|it| it.value()),
            Expr::Literal(it, _) => Some(scan::Expr::Literal(values::value(it)?, values::kind(&it.data_type())?)),
            Expr::Cast(cast) => self.cast(scan::Call::CAST, &cast.expr, cast.field.data_type()),
            Expr::TryCast(cast) => self.cast(scan::Call::TRY_CAST, &cast.expr, cast.field.data_type()),
            // The negative of a long is a subtraction by now.
            Expr::Negative(double) => arithmetic(double, scan::Operator::Multiply, &lit(-1.0)),
            Expr::BinaryExpr(it) => arithmetic(&it.left, CHECKED.iter().find(|op| op.0 == it.op)?.2, &it.right),
            Expr::Case(case) if null_unless(case).is_some() => self.truth(expr),
            Expr::Case(case) => self.case(case),
            Expr::ScalarFunction(call) => match (call.name(), &call.args[..], effect(call)) {
                (canonical::NAME, [double], _) => self.plain(double),
                (_, _, Some((time, Effect::Floor(grain)))) if is_time(time) => Some(scan::Expr::TimeFloor(grain)),
                ("nullif", [value, unless], _) => self.null_if(value, unless),
                (_, arguments, _) if let Some(kept) = Kept::of(expr) => kept.apply(arguments, self.0),
                (name, [left, right], _) if let Some(op) = CHECKED.iter().find(|op| op.1 == name) => {
                    arithmetic(left, op.2, right)
                }
                _ => self.call(call),
            },
            _ => None,
        }
    }

    fn null_if(self, value: &Expr, unless: &Expr) -> Option<scan::Expr> {
        let (equal, value) = (self.filter(&value.clone().eq(unless.clone()))?, self.plain(value)?);
        Some(scan::Expr::Case(vec![(equal, scan::Expr::Literal(Value::Null, value.kind()))], Box::new(value)))
    }

    fn cast(self, name: &str, value: &Expr, to: &DataType) -> Option<scan::Expr> {
        let (value, kind) = (self.plain(value)?, values::kind(to)?);
        if (value.kind(), kind) == (ColumnType::Long, ColumnType::Double) {
            return Some(scan::Expr::ToDouble(Box::new(value)));
        }
        // Our own functions convert between times and strings. Any other cast to or from a time is left to DataFusion.
        if [value.kind(), kind].contains(&ColumnType::Timestamp) {
            return None;
        }
        Some(kernel::call(name, vec![value], kind, None))
    }

    fn call(self, call: &ScalarFunction) -> Option<scan::Expr> {
        if call.func.signature().volatility != Volatility::Immutable {
            return None;
        }
        let mut arguments = call.args.iter().map(|argument| self.plain(argument)).collect::<Option<Vec<_>>>()?;
        // A function that needs only the hour of a row reads only that. Then summaries serve it, and it is computed once for each hour.
        if let Some(grain) = resolution(call).filter(|grain| *grain != Grain::every(1)) {
            arguments.iter_mut().for_each(|argument| buckets::coarsen(argument, &grain));
        }
        let fields: Vec<_> = arguments.iter().map(|it| Arc::new(Field::new("", it.kind().arrow(), true))).collect();
        let types = ReturnFieldArgs { arg_fields: &fields, scalar_arguments: &vec![None; fields.len()] };
        let kind = values::kind(call.func.return_field_from_args(types).ok()?.data_type())?;
        let name = call.name();
        let zone = Scalar::of(call).filter(|_| time::defines(name)).and_then(Scalar::zone);
        // A subquery's constant column can leave a call of literals.
        kernel::fold(kernel::call(name, arguments, kind, zone))
    }

    fn case(self, case: &Case) -> Option<scan::Expr> {
        let branch = |(when, then): &(Box<Expr>, Box<Expr>)| {
            let when = match &case.expr {
                Some(subject) => self.filter(&Expr::eq(*subject.clone(), *when.clone()))?,
                None => self.filter(when)?,
            };
            Some((when, self.plain(then)?))
        };
        let branches = case.when_then_expr.iter().map(branch).collect::<Option<Vec<_>>>()?;
        let otherwise = match &case.else_expr {
            Some(otherwise) => self.plain(otherwise)?,
            None => scan::Expr::Literal(Value::Null, branches.first()?.1.kind()),
        };
        let alike = branches.iter().all(|(_, then)| then.kind() == otherwise.kind());
        alike.then(|| scan::Expr::Case(branches, Box::new(otherwise)))
    }
}

/// Matches `CASE x IS NOT NULL WHEN true THEN result END`, which is what DataFusion makes of a pattern that all strings match.
/// A server of 0.4.1 must arrive at the same plan as its broker, and leaves this above the scan.
fn null_unless(case: &Case) -> Option<(&Expr, bool)> {
    let (Some(test @ Expr::IsNotNull(_)), [(when, then)], None) =
        (case.expr.as_deref(), &case.when_then_expr[..], &case.else_expr)
    else {
        return None;
    };
    let (Value::Boolean(true), Value::Boolean(result)) = (literal(when)?, literal(then)?) else { return None };
    super::has_functions_of_0_5().then_some((test, result))
}

/// Translates an expression whose value is known once the plan is bound: a literal, a placeholder, or a call or cast of
/// those.
fn hole(expr: &Expr) -> Option<Hole> {
    Some(match expr {
        Expr::Literal(scalar, _) => Hole::Literal(values::value(scalar)?),
        Expr::Placeholder(placeholder) => Hole::Slot(slot(placeholder)?),
        Expr::ScalarFunction(call) if call.name() == canonical::NAME => hole(&call.args[0])?,
        Expr::ScalarFunction(call) => {
            Hole::Call(Scalar::of(call)?.clone(), call.args.iter().map(hole).collect::<Option<_>>()?)
        }
        Expr::Cast(cast) => {
            let inner = Box::new(hole(&cast.expr)?);
            let from = values::kind(&cast.expr.get_type(&DFSchema::empty()).ok()?)?;
            Hole::Cast(inner, from, values::kind(cast.field.data_type())?)
        }
        _ => return None,
    })
}

pub(super) fn slot(placeholder: &Placeholder) -> Option<usize> {
    placeholder.id.get(1..)?.parse::<usize>().ok()?.checked_sub(1)
}

pub fn literal(expr: &Expr) -> Option<Value> {
    if let Expr::Literal(scalar, _) = expr { values::value(scalar) } else { None }
}

fn text(expr: &Expr) -> Option<String> {
    if let Value::String(text) = literal(expr)? { Some(text) } else { None }
}

/// The JSON value of which `expr` is the equality key, if it is one.
pub fn keyed_json(expr: &Expr) -> Option<&Expr> {
    let Expr::ScalarFunction(call) = expr else { return None };
    call.args.first().filter(|_| call.name() == baton_types::json::EQUALITY_KEY_FUNCTION)
}

pub fn is_time(expr: &Expr) -> bool {
    matches!(expr, Expr::Column(column) if column.name == TIME)
}

/// For a call of a time function whose other arguments are all literals, returns its time argument and what it does to
/// it.
fn effect(call: &ScalarFunction) -> Option<(&Expr, Effect)> {
    let arguments: Vec<_> = call.args.iter().map(literal).collect();
    let known: Vec<_> = arguments.iter().map(|it| it.clone().unwrap_or(Value::Null)).collect();
    let (time, effect) = time::effect(call.name(), &Scalar::of(call)?.with(&known))?;
    let others_known = arguments.iter().enumerate().all(|(place, it)| place == time || it.is_some());
    others_known.then(|| (&call.args[time], effect))
}

/// A grain within whose buckets `call` is constant, if it is a function of `__time` alone and such a grain is known.
pub fn resolution(call: &ScalarFunction) -> Option<Grain> {
    let (time, Effect::Floor(grain) | Effect::Within(grain)) = effect(call)? else { return None };
    if is_time(time) {
        return Some(grain);
    }
    let Expr::ScalarFunction(inner) = time else { return None };
    match (effect(inner)?, grain.period) {
        ((time, Effect::Localize(zone)), _) if is_time(time) && grain.zone.is_none() => Some(Grain { zone, ..grain }),
        ((time, Effect::Shift(by)), Period::Fixed { length, origin }) if is_time(time) && grain.zone.is_none() => {
            Some(Grain {
                period: Period::Fixed { length, origin: origin.checked_sub(by)?.rem_euclid(length) },
                zone: None,
            })
        }
        _ => None,
    }
}

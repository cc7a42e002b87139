//! The conversions that Druid makes without being asked, where a string meets a number or a boolean.
//!
//! Druid's users keep many numbers in string columns, and compare them without a cast. DataFusion would refuse that, or
//! fail on the first string that is not a number. Here such a string equals no number, and is neither less nor greater.
//! A string that the query itself spells out is left to DataFusion, which reports it if it is not a number.
//!
//! The functions that read a string never change, because stored conditions and summaries call them. Where one of them
//! gives a stand-in, for a number that no long can hold, this module keeps the stand-in from being taken for a value.

use crate::{
    comparisons, decimals, durations,
    error::invalid,
    exact::WIDE_INTEGER,
    functions::{self, TYPED_CASE, conversion::*, time::ROUND_DOWN},
    nested::{JSON, calls::MAKE_ARRAY},
    origins::{self, Origin, Scope, is_json_value},
    values,
};
use baton_types::{
    ColumnType::{self, Boolean, Double, Long, String as Text, Timestamp},
    Zone, json,
};
use datafusion::{
    arrow::datatypes::{DataType, IntervalUnit},
    common::{
        DFSchema, ScalarValue,
        tree_node::{TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{
        Case, Expr, ExprSchemable, LogicalPlan, Operator, binary_expr, cast,
        expr::{InSubquery, SetComparison},
        lit,
        planner::{ExprPlanner, PlannerResult, RawBinaryExpr, RawScalarExpr},
        try_cast,
        utils::merge_schema,
    },
    sql::sqlparser::ast::BinaryOperator,
};
use std::{cell::LazyCell, mem, ptr};

/// The functions that read a string as a double.
const NUMERIC_SCALARS: &str = "abs acos asin atan atan2 cbrt ceil cos cot degrees exp floor ln log log10 log2 logarithm \
    power radians round signum sin sqrt tan trunc";

fn call(name: &str, argument: Expr) -> Expr {
    functions::call(name, None, vec![argument])
}

/// Puts `value` in a cast to its own type, which is later removed. To find the type of nested calls and `CASE`s, DataFusion takes
/// twice as long for each level, but it does not look into such a cast.
fn typed(value: Expr, kind: ColumnType) -> Expr {
    try_cast(value, kind.arrow())
}

fn either(condition: Expr, then: Expr, otherwise: Option<Expr>) -> Expr {
    Expr::Case(Case::new(None, vec![(condition.into(), then.into())], otherwise.map(Box::new)))
}

pub fn to_text(expr: &mut Expr) {
    *expr = cast(mem::take(expr), Text.arrow());
}

fn is_spelled_out(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(..) | Expr::Placeholder(_))
}

/// The two longs that also stand in for what no long can hold.
pub const STAND_INS: [i64; 2] = [i64::MIN, i64::MAX];

fn has_stand_in(long: Expr) -> Expr {
    long.clone().eq(lit(STAND_INS[0])).or(long.eq(lit(STAND_INS[1])))
}

/// Makes a call that reads a string as a long keep all its digits.
fn with_all_digits(read: Expr) -> Expr {
    match read {
        Expr::ScalarFunction(mut read)
            if let Some((_, exact)) = WITH_ALL_DIGITS.iter().find(|it| it.0 == read.name()) =>
        {
            call(exact, read.args.remove(0))
        }
        other => other,
    }
}

/// The longs on either side of the number in a string. Beyond all longs, both are the nearest one.
fn longs_around(text: &Expr) -> [Expr; 2] {
    [TEXT_TO_LONG_FLOOR, TEXT_TO_LONG_CEIL].map(|name| with_all_digits(call(name, text.clone())))
}

/// Converts the operands of one query.
#[derive(Clone, Copy)]
pub struct Converter<'a> {
    pub schema: &'a DFSchema,
}

impl Converter<'_> {
    pub fn kind(self, expr: &Expr) -> Option<ColumnType> {
        values::kind(&expr.get_type(self.schema).ok()?)
    }

    /// What `expr` shows of its origin by itself. The origins of columns are not known yet.
    fn origin(self, expr: &Expr) -> Origin {
        Scope { schema: self.schema, inputs: &[], outer: &[] }.origin(expr)
    }

    /// A string as a double, or null if it is not a finite number.
    fn double(self, text: Expr) -> Expr {
        if is_json_value(&text) {
            return try_cast(text, Double.arrow());
        }
        typed(either(call(TEXT_TO_LONG, text.clone()).is_not_null(), call(TEXT_TO_EQUAL_DOUBLE, text), None), Double)
    }

    /// Converts the string `text` for use as the left operand of `op`, whose right operand has the type `other`.
    fn read_as(self, text: Expr, op: Operator, other: ColumnType) -> Expr {
        use Operator::*;
        let is_equality = matches!(op, Eq | NotEq | IsDistinctFrom | IsNotDistinctFrom);
        match (other, op) {
            (Boolean, _) => call(TRY_TEXT_TO_BOOLEAN, text),
            (Long, _) if is_equality => call(TEXT_TO_EQUAL_LONG, text),
            (Long, GtEq | Lt) => call(TEXT_TO_LONG_FLOOR, text),
            (Long, LtEq | Gt) => call(TEXT_TO_LONG_CEIL, text),
            (Long, _) => typed(call(DIGITS_TO_WHOLE_PART, text), Long),
            _ if is_equality => call(TEXT_TO_EQUAL_DOUBLE, text),
            _ => self.double(text),
        }
    }

    /// Converts `value`, if it needs that to be the left operand of `op`. `kinds` are those of the two operands.
    pub fn convert(self, value: Expr, op: Operator, kinds: [Option<ColumnType>; 2]) -> Expr {
        let is_arithmetic = op.is_numerical_operators();
        match kinds {
            [Some(Text), Some(other @ (Long | Double))] if is_arithmetic || !is_spelled_out(&value) => {
                self.read_as(value, op, other)
            }
            [Some(Text), Some(Text)] if is_arithmetic => self.read_as(value, op, Double),
            [Some(Text), Some(Boolean)] if !is_arithmetic => self.read_as(value, op, Boolean),
            [Some(Boolean), Some(Long | Double)] if !is_arithmetic => cast(value, Long.arrow()),
            _ => value,
        }
    }

    /// The operator on its converted operands.
    pub fn binary(self, left: Expr, op: Operator, mut right: Expr) -> Expr {
        if spelled(&right).is_some() && left.get_type(self.schema).is_ok_and(|it| durations::is_duration(&it)) {
            right = cast(right, DataType::Interval(IntervalUnit::MonthDayNano));
        }
        let (swapped, kinds) = (op.swap().unwrap_or(op), [self.kind(&left), self.kind(&right)]);
        let compares = !op.is_numerical_operators();
        match kinds {
            [Some(Text), Some(Long)] if self.is_json_factor(&left, op) => try_cast(left, Double.arrow()) * right,
            [Some(Long), Some(Text)] if self.is_json_factor(&right, op) => left * try_cast(right, Double.arrow()),
            [Some(Text), Some(Long | Double)] if compares && !is_spelled_out(&left) => self.compare(left, op, right),
            [Some(Long | Double), Some(Text)] if compares && !is_spelled_out(&right) => {
                self.compare(right, swapped, left)
            }
            _ => binary_expr(self.convert(left, op, kinds), op, self.convert(right, swapped, [kinds[1], kinds[0]])),
        }
    }

    /// Whether `text` is a choice of `JSON_VALUE` in a product, such as a price. It keeps a fraction, as a bare `JSON_VALUE` does.
    fn is_json_factor(self, text: &Expr, op: Operator) -> bool {
        op == Operator::Multiply && self.origin(text) == Origin::Json
    }

    /// Like [`Self::convert`], for an operand that is compared with values of which nothing is known but their type. For
    /// an equality, a string and a number both become the number's text, since no text need stand in for another.
    pub fn convert_alone(self, value: Expr, op: Operator, kinds: [Option<ColumnType>; 2]) -> Expr {
        match (kinds, op) {
            ([Some(Text), Some(kind @ (Long | Double))], Operator::Eq | Operator::NotEq) => {
                let number = with_all_digits(self.read_as(value.clone(), op, kind));
                let is_mistaken = self.is_mistaken(value, &number, kind);
                either(is_mistaken, lit("none"), Some(cast(number, Text.arrow())))
            }
            ([Some(Long | Double), Some(Text)], Operator::Eq | Operator::NotEq) => cast(value, Text.arrow()),
            // In a wider type, the stand-in for a number beyond all longs can move beyond them.
            ([Some(Text), Some(Long)], _) => {
                let long = with_all_digits(self.read_as(value.clone(), op, Long));
                let [floor, ceiling] = longs_around(&value);
                let is_beyond = self.is_mistaken(value, &long, Long).and(floor.eq(ceiling));
                let outwards = either(is_beyond, long.clone(), Some(lit(0_i64)));
                cast(cast(long, WIDE_INTEGER) + cast(outwards, WIDE_INTEGER), WIDE_INTEGER)
            }
            ([Some(Long), Some(Text)], _) => cast(value, WIDE_INTEGER),
            ([Some(Text), _], _) => with_all_digits(self.convert(value, op, kinds)),
            _ => self.convert(value, op, kinds),
        }
    }

    /// Whether `number` is a stand-in, and is not what the string `text` spells. It is never null.
    fn is_mistaken(self, text: Expr, number: &Expr, kind: ColumnType) -> Expr {
        let (is_stand_in, exact) = match kind {
            Long => (has_stand_in(number.clone()), try_cast(text.clone(), Long.arrow())),
            _ => (number.clone().eq(lit(f64::NAN)), self.double(text.clone())),
        };
        is_stand_in.is_true().and(text.is_not_null()).and(exact.is_null())
    }

    /// Compares a string with a number.
    fn compare(self, text: Expr, op: Operator, number: Expr) -> Expr {
        let number = decimals::as_long(&number).map_or(number, lit);
        let kind = self.kind(&number).unwrap_or(Double);
        let may_be_stand_in = match &number {
            Expr::Literal(ScalarValue::Int64(Some(long)), _) => STAND_INS.contains(long),
            Expr::Literal(ScalarValue::Float64(Some(double)), _) => double.is_nan(),
            // The plan cache makes no placeholder of such a number.
            other => !is_spelled_out(other),
        };
        let usual = binary_expr(with_all_digits(self.read_as(text.clone(), op, kind)), op, number.clone());
        if !may_be_stand_in {
            return usual;
        }
        let is_mistaken = self.is_mistaken(text.clone(), &number, kind);
        match op {
            // An equality stays one, so that a join can use it.
            Operator::Eq | Operator::IsNotDistinctFrom => usual.and(!is_mistaken),
            Operator::NotEq | Operator::IsDistinctFrom => usual.or(is_mistaken),
            _ if kind == Double => usual,
            _ => {
                // The string differs from the long, which is the least or the greatest.
                let [floor, ceiling] = longs_around(&text);
                let is_less = floor.lt(number).or(ceiling.eq(lit(i64::MIN)));
                let by_neighbours = if matches!(op, Operator::Lt | Operator::LtEq) { is_less } else { !is_less };
                is_mistaken.clone().and(by_neighbours).or((!is_mistaken).and(usual))
            }
        }
    }

    /// Reads the strings among values of one type as numbers, if they are numbers in quotes and the others are numbers.
    fn read_quoted_numbers(self, values: Vec<&mut Expr>) {
        let kinds: Vec<_> = values.iter().map(|it| self.kind(it)).collect();
        if !has_quoted_numbers(&kinds, values.iter().map(|it| self.origin(it))) {
            return;
        }
        for (value, _) in values.into_iter().zip(&kinds).filter(|(_, kind)| **kind == Some(Text)) {
            let is_double = kinds.contains(&Some(Double)) || self.origin(value) == Origin::QuotedDouble;
            let digits = spelled(value).map(|digits| lit(digits.trim())).unwrap_or_else(|| mem::take(value));
            *value = cast(digits, if is_double { Double } else { Long }.arrow());
        }
    }

    /// `TO_TIMESTAMP` of seconds since 1970. A string that is not a number is read as a time.
    fn time_of_seconds(self, seconds: Expr, zone: Option<Zone>) -> Result<Expr> {
        let time = |millis| call("millis_to_timestamp", cast(millis, Long.arrow()));
        // The product of 1.005 and 1,000 is a little less than 1,005.
        let of_double = |seconds: Expr| {
            let millis = functions::library_call("round", vec![seconds * lit(1e3), lit(3_i64)]);
            time(functions::library_call("floor", vec![millis]))
        };
        Ok(match self.kind(&seconds) {
            Some(Timestamp) => return Err(invalid("TO_TIMESTAMP takes seconds or a string, not a time")),
            Some(Double) => of_double(seconds),
            Some(Text) => {
                let (number, parsed) =
                    (self.double(seconds.clone()), functions::call("time_parse", zone, vec![seconds]));
                either(number.clone().is_not_null(), of_double(number), Some(parsed))
            }
            _ => time(seconds * lit(1000_i64)),
        })
    }
}

/// Converts the operands of operators and functions. That must happen as each is
/// planned, since DataFusion asks for its type at once. [`comparisons`] converts those of the other comparisons.
#[derive(Debug)]
pub struct Operands;

impl ExprPlanner for Operands {
    fn plan_binary_op(&self, raw: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        let converter = Converter { schema };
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
            // The custom operator is a `||` directly inside a comparison.
            BinaryOperator::StringConcat | BinaryOperator::Custom(_) => {
                let kinds = [&raw.left, &raw.right].map(|it| converter.kind(it));
                let is_of_text = raw.op == BinaryOperator::StringConcat && kinds.contains(&Some(Text));
                if kinds.contains(&Some(Boolean)) && !is_of_text {
                    return Err(invalid(
                        "|| joins strings; write OR to join conditions, or CONCAT for a boolean's text",
                    ));
                }
                if would_merge_json([&raw.left, &raw.right], schema) {
                    return Err(invalid("|| does not join JSON; use JSON_MERGE, or cast the JSON to VARCHAR first"));
                }
                return Ok(PlannerResult::Planned(functions::call("concat", None, vec![raw.left, raw.right])));
            }
            _ => return Ok(PlannerResult::Original(raw)),
        };
        Ok(PlannerResult::Planned(converter.binary(raw.left, op, raw.right)))
    }

    fn plan_scalar(&self, mut raw: RawScalarExpr, schema: &DFSchema) -> Result<PlannerResult<RawScalarExpr>> {
        let converter = Converter { schema };
        let is_text = |expr: &Expr| converter.kind(expr) == Some(Text);
        let is_spelled = |expr: &Expr, text: &str| spelled(expr).is_some_and(|it| it.eq_ignore_ascii_case(text));
        let own = functions::Scalar::of_function(&raw.func);
        let zone = own.and_then(functions::Scalar::zone);
        // DataFusion would read a string literal itself: a time in UTC and as nanoseconds, and JSON as its bytes.
        let read_as = |argument: &mut Expr, kind: DataType| {
            if is_text(argument) && is_spelled_out(argument) {
                *argument = cast(mem::take(argument), kind);
            }
        };
        for (place, argument) in raw.args.iter_mut().enumerate() {
            if own.is_some_and(|it| it.takes_time_at(place)) {
                read_as(argument, Timestamp.arrow());
            }
        }
        let mut takes_text = false;
        match (raw.func.name(), &mut raw.args[..]) {
            ("upper" | "lower" | "btrim" | "ltrim" | "rtrim", _) => takes_text = true,
            // These functions return one of their arguments, so all must have one type.
            ("coalesce" | "greatest" | "least" | "nullif", arguments) => {
                let mut kinds = arguments.iter().filter_map(|it| it.get_type(schema).ok());
                if let Some(kind) = kinds.find(|it| it.is_temporal() && !durations::is_duration(it) || *it == JSON) {
                    arguments.iter_mut().for_each(|it| read_as(it, kind.clone()));
                }
                // DataFusion reads a literal by itself.
                if arguments.iter().any(|it| !is_spelled_out(it) && is_text(it)) {
                    converter.read_quoted_numbers(arguments.iter_mut().collect());
                }
                takes_text = arguments.iter().any(|it| is_text(it) && !spells_number(it));
            }
            (MAKE_ARRAY, elements) => converter.read_quoted_numbers(elements.iter_mut().collect()),
            (TYPED_CASE, [value]) => {
                if let Expr::Case(_) = value {
                    converter.read_quoted_numbers(origins::choices_mut(value));
                }
                return Ok(PlannerResult::Planned(mem::take(value)));
            }
            (ROUND_DOWN, [seconds]) if !(is_text(seconds) && is_spelled_out(seconds)) => {
                return converter.time_of_seconds(mem::take(seconds), zone).map(PlannerResult::Planned);
            }
            // These functions take a number without a unit for months. A string that is spelled out has got its unit.
            ("date_bin" | "time_bucket", [length, ..]) => match length.get_type(schema) {
                Ok(kind) if kind.is_numeric() => {
                    return Err(invalid("the length of a bucket needs a unit; write it like INTERVAL '5' MINUTE"));
                }
                Ok(DataType::Utf8) if !is_spelled_out(length) => {
                    let in_seconds = functions::call("concat", None, vec![length.clone(), lit(" seconds")]);
                    let is_number = call(TEXT_TO_LONG, length.clone()).is_not_null();
                    *length = either(is_number, in_seconds, Some(mem::take(length)));
                }
                _ => {}
            },
            ("time_extract", [length, field])
                if length.get_type(schema).is_ok_and(|it| durations::is_duration(&it)) =>
            {
                if !is_spelled(field, "epoch") {
                    return Err(invalid("only EPOCH can be extracted from an interval; use TIMESTAMPDIFF"));
                }
                // Its seconds are those of a time that long after 1970, so `FLOOR` rounds them in the same way.
                *length = call("millis_to_timestamp", cast(mem::take(length), Long.arrow()));
            }
            // As in Druid, a string that does not hold JSON is a JSON string.
            (json::VALUE_FUNCTION | "json_query", [text, path]) if is_text(text) && is_spelled(path, "$") => {
                let is_plain = call("try_parse_json", text.clone()).is_null();
                *text = either(is_plain, call("string_to_json", text.clone()), Some(text.clone()));
            }
            (name, arguments) if NUMERIC_SCALARS.split(' ').any(|it| it == name) => {
                for text in arguments.iter_mut().filter(|it| is_text(it) && !is_spelled_out(it)) {
                    *text = converter.double(mem::take(text));
                }
            }
            _ => {}
        }
        if takes_text {
            raw.args.iter_mut().filter(|it| comparisons::is_number(converter.kind(it))).for_each(to_text);
        }
        Ok(PlannerResult::Original(raw))
    }
}

fn spelled(expr: &Expr) -> Option<&str> {
    expr.as_literal()?.try_as_str()?
}

/// Whether PostgreSQL's `||` would give JSON for these operands. A placeholder may spell JSON.
fn would_merge_json(operands: [&Expr; 2], schema: &DFSchema) -> bool {
    let is_json = |it: &Expr| it.get_type(schema).is_ok_and(|kind| kind == JSON);
    let spells_json =
        |it: &Expr| spelled(it).is_some_and(|text| json::canonical(text.as_bytes(), ColumnType::Json).is_ok());
    operands.into_iter().any(is_json)
        && operands.into_iter().all(|it| is_json(it) || matches!(it, Expr::Placeholder(_)) || spells_json(it))
}

fn spells_number(expr: &Expr) -> bool {
    spelled(expr).and_then(number).is_some()
}

/// Whether values that must have one type mix numbers with strings, all of which are numbers in quotes.
fn has_quoted_numbers(kinds: &[Option<ColumnType>], origins: impl Iterator<Item = Origin>) -> bool {
    let of_strings = kinds.iter().zip(origins).filter(|(kind, _)| **kind == Some(Text)).map(|(_, origin)| origin);
    kinds.contains(&Some(Text))
        && kinds.iter().copied().any(comparisons::is_number)
        && of_strings.max().is_some_and(Origin::is_quoted_number)
}

/// Numbers in quotes never make text of other numbers. This refuses a plan in which they still would, since they come by way
/// of a `UNION` or a column. It is too late to read them as numbers: whatever uses the result has been planned for a string.
pub fn refuse_quoted_numbers(plan: &LogicalPlan) -> Result<()> {
    let outer = origins::outer_columns(plan)?;
    let refusal = |what: &str| {
        Err(invalid(format!("{what} has numbers, and a number in quotes; leave out the quotes, or CAST it")))
    };
    // The unions whose text is read as a number again, before anything else is done with it.
    let mut harmless = Vec::new();
    let check = |node: &LogicalPlan| {
        if let LogicalPlan::Union(union) = node
            && !harmless.contains(&ptr::from_ref(node))
        {
            for (place, field) in union.schema.fields().iter().enumerate() {
                let kinds = union.inputs.iter().map(|branch| match &**branch {
                    // In a `UNION BY NAME`, a branch claims to have the union's types.
                    LogicalPlan::Projection(it) => values::kind(&it.expr[place].get_type(it.input.schema()).ok()?),
                    other => values::kind(other.schema().field(place).data_type()),
                });
                let origins = union.inputs.iter().map(|it| origins::of_place(it, place, &outer));
                if has_quoted_numbers(&kinds.collect::<Vec<_>>(), origins) {
                    return refusal(&format!("the column {} of a UNION", field.name()));
                }
            }
        }
        let (inputs, schema) = (node.inputs(), LazyCell::new(|| merge_schema(&node.inputs())));
        let kind = |expr: &Expr| Converter { schema: &schema }.kind(expr);
        let origin = |expr: &Expr| Scope { schema: &schema, inputs: &inputs, outer: &outer }.origin(expr);
        let mut check_term = |term: &Expr| {
            if let Expr::InSubquery(InSubquery { expr, subquery, .. })
            | Expr::SetComparison(SetComparison { expr, subquery, .. }) = term
                && comparisons::is_number(kind(expr))
            {
                list_unions(&subquery.subquery, &mut harmless);
            }
            let choices = origins::choices(term);
            let is_array = matches!(term, Expr::ScalarFunction(call) if call.name() == MAKE_ARRAY);
            if choices.is_empty() || !is_array && kind(term) != Some(Text) {
                return Ok(TreeNodeRecursion::Continue);
            }
            let own_kind = |value: &&Expr| match value {
                // The query did not write this cast.
                Expr::Cast(it) if it.field.data_type().is_string() => kind(&it.expr),
                _ => kind(value),
            };
            let kinds: Vec<_> = choices.iter().map(own_kind).collect();
            match has_quoted_numbers(&kinds, choices.into_iter().map(origin)) {
                true => refusal("a CASE, a COALESCE, an ARRAY or their like"),
                false => Ok(TreeNodeRecursion::Continue),
            }
        };
        node.apply_expressions(|expr| expr.apply(&mut check_term))
    };
    plan.apply_with_subqueries(check).map(drop)
}

/// Lists the unions whose rows `plan` passes on as they are.
fn list_unions(plan: &LogicalPlan, unions: &mut Vec<*const LogicalPlan>) {
    match plan {
        LogicalPlan::Union(_) => unions.push(plan),
        LogicalPlan::Distinct(_) => {}
        _ => return,
    }
    plan.inputs().into_iter().for_each(|input| list_unions(input, unions));
}

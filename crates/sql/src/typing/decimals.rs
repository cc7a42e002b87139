//! Exact comparisons of a long with numbers that are written with a decimal point or an exponent.
//!
//! DataFusion reads such a literal as a double, and makes a double of the long too. Either may lose digits, so that
//! `id = 9007199254740993.0` would hold for two ids. While the syntax tree is rewritten, a literal for which that can
//! matter is given its digits to carry. Once types are known, a long is compared with a long that is made from them.

use crate::functions::NAMED;
use datafusion::{
    arrow::datatypes::DataType,
    common::{DFSchema, ScalarValue},
    logical_expr::{Between, BinaryExpr, Expr, ExprSchemable, Operator, binary_expr, cast, expr::InList, lit},
    sql::sqlparser::ast::BinaryOperator,
};

/// The exact sum, difference or product of two literals, of which one at least has a decimal point. In doubles
/// `0.06 + 0.01` is less than `0.07`, so a range that is written like that would miss the values at its end.
pub fn fold(left: &str, operator: &BinaryOperator, right: &str) -> Option<String> {
    /// The digits as a whole number, and how many of them follow the point.
    fn read(text: &str) -> Option<(i128, u32)> {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        Some(([whole, fraction].concat().parse().ok()?, fraction.len().try_into().ok()?))
    }
    if !left.contains('.') && !right.contains('.') {
        return None;
    }
    let ((left, left_places), (right, right_places)) = (read(left)?, read(right)?);
    let places = left_places.max(right_places);
    let aligned = |digits: i128, own_places| digits.checked_mul(10_i128.checked_pow(places - own_places)?);
    let (digits, places) = match operator {
        BinaryOperator::Plus => (aligned(left, left_places)?.checked_add(aligned(right, right_places)?)?, places),
        BinaryOperator::Minus => (aligned(left, left_places)?.checked_sub(aligned(right, right_places)?)?, places),
        BinaryOperator::Multiply => (left.checked_mul(right)?, left_places + right_places),
        _ => return None,
    };
    let (unit, sign) = (10_u128.checked_pow(places)?, if digits < 0 { "-" } else { "" });
    let (whole, fraction) = (digits.unsigned_abs() / unit, digits.unsigned_abs() % unit);
    Some(format!("{sign}{whole}.{fraction:0width$}", width = places as usize))
}

/// The smallest magnitude at which several longs convert to the same double.
const FIRST_AMBIGUOUS: f64 = (1_u64 << 53) as f64;
/// No long becomes a larger double than this.
const LARGEST_LONG: f64 = i64::MAX as f64;

/// Whether several longs become this double.
pub fn is_ambiguous(double: f64) -> bool {
    (FIRST_AMBIGUOUS..=LARGEST_LONG).contains(&double.abs())
}

/// The whole numbers on either side of a literal. They are the same if it is whole.
pub struct Neighbours {
    floor: i128,
    ceiling: i128,
}

impl Neighbours {
    /// `None` if the literal is a long, or if its double compares with every long as the literal does.
    pub fn of(literal: &str) -> Option<Self> {
        let double: f64 = literal.parse().ok()?;
        if double.fract() != 0.0 || double.abs() > LARGEST_LONG || literal.parse::<i64>().is_ok() {
            return None;
        }
        let unsigned = literal.trim_start_matches('-');
        let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits = format!("{whole}{fraction}");
        let digits = digits.trim_start_matches('0');
        if digits.is_empty() {
            return None;
        }
        // The double is no larger than a long, so there are at most 19 digits before the point.
        let before_point = digits.len() as i64 - fraction.len() as i64 + i64::from(exponent.parse::<i32>().ok()?);
        let before_point = before_point.max(0) as usize;
        let padded = digits.bytes().chain(std::iter::repeat(b'0')).take(before_point);
        let below = padded.fold(0, |number, digit| number * 10 + i128::from(digit - b'0'));
        let above = below + i128::from(digits.bytes().skip(before_point).any(|digit| digit != b'0'));
        let (floor, ceiling) = if literal.starts_with('-') { (-above, -below) } else { (below, above) };
        (floor != ceiling || is_ambiguous(double)).then_some(Self { floor, ceiling })
    }

    pub fn nearest_longs(&self) -> [i64; 2] {
        [self.floor, self.ceiling].map(|whole| whole.clamp(i64::MIN.into(), i64::MAX.into()) as i64)
    }

    /// The long that the literal equals, if there is one.
    pub fn long(&self) -> Option<i64> {
        self.floor.try_into().ok().filter(|_| self.floor == self.ceiling)
    }

    /// Returns the neighbours of a literal that carries its digits, as in `named(9007199254740993.0,
    /// '9007199254740993.0')`.
    fn carried_by(expr: &Expr) -> Option<Self> {
        let Expr::ScalarFunction(call) = expr else { return None };
        match &call.args[..] {
            [_, Expr::Literal(ScalarValue::Utf8(Some(digits)), _)] if call.name() == NAMED => Self::of(digits),
            _ => None,
        }
    }

    /// Returns the value that replaces the literal as the right operand of `operator`.
    fn bound(&self, operator: Operator) -> Bound {
        let whole = match operator {
            Operator::Lt | Operator::GtEq => self.ceiling,
            Operator::LtEq | Operator::Gt => self.floor,
            _ if self.floor == self.ceiling => self.floor,
            // The literal has a fraction and so equals no long. The same is true of 0.5.
            _ => return Bound::Double(lit(0.5)),
        };
        match i64::try_from(whole) {
            Ok(long) => Bound::Long(lit(long)),
            Err(_) => Bound::Double(lit(2.0 * whole as f64)),
        }
    }
}

/// Whether `expr` is a literal that carries its digits.
pub fn has_digits(expr: &Expr) -> bool {
    Neighbours::carried_by(expr).is_some()
}

/// The long that `expr` equals, if it is a literal that carries its digits.
pub fn as_long(expr: &Expr) -> Option<i64> {
    Neighbours::carried_by(expr).filter(|it| it.floor == it.ceiling)?.floor.try_into().ok()
}

/// What a long is compared with.
enum Bound {
    Long(Expr),
    Double(Expr),
}

/// The exact form of a comparison, if it needs one. Its types must be resolved, and its operands not yet rewritten.
pub fn exact_comparison(expr: &Expr, schema: &DFSchema) -> Option<Expr> {
    let operands = Operands(schema);
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if is_comparison(*op) => {
            if Neighbours::carried_by(right).is_some() {
                return Some(operands.compare(operands.long_in(left)?, *op, right));
            }
            Neighbours::carried_by(left)?;
            Some(operands.compare(operands.long_in(right)?, op.swap().unwrap_or(*op), left))
        }
        Expr::Between(Between { expr, negated, low, high }) => {
            let long = operands.long_in(expr).filter(|_| operands.is_exact(low) || operands.is_exact(high))?;
            let inside = operands.compare(long, Operator::GtEq, low).and(operands.compare(long, Operator::LtEq, high));
            Some(if *negated { !inside } else { inside })
        }
        Expr::InList(InList { expr, list, negated }) => {
            let long = operands.long_in(expr).filter(|_| list.iter().any(|item| operands.is_exact(item)))?;
            let (mut longs, mut doubles) = (Vec::new(), Vec::new());
            for item in list {
                match operands.bound(Operator::Eq, item) {
                    Bound::Long(item) => longs.push(item),
                    Bound::Double(item) => doubles.push(item),
                }
            }
            let lists = [(long, longs), (expr, doubles)].into_iter().filter(|(_, list)| !list.is_empty());
            let tests = lists.map(|(value, list)| value.clone().in_list(list, *negated));
            tests.reduce(if *negated { Expr::and } else { Expr::or })
        }
        _ => None,
    }
}

fn is_comparison(operator: Operator) -> bool {
    use Operator::*;
    matches!(operator, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom)
}

#[derive(Clone, Copy)]
struct Operands<'a>(&'a DFSchema);

impl Operands<'_> {
    /// If `expr` is DataFusion's implicit cast of a long to a double, returns that long. A cast that the query asked
    /// for is wrapped in `named`, so it does not match.
    fn long_in(self, expr: &Expr) -> Option<&Expr> {
        let Expr::Cast(cast) = expr else { return None };
        let widens =
            *cast.field.data_type() == DataType::Float64 && cast.expr.get_type(self.0).ok()? == DataType::Int64;
        widens.then_some(&cast.expr)
    }

    /// Whether the exact value of `expr` is available: it is a literal that carries its digits, or a long that was
    /// cast.
    fn is_exact(self, expr: &Expr) -> bool {
        Neighbours::carried_by(expr).is_some() || self.long_in(expr).is_some()
    }

    fn bound(self, operator: Operator, expr: &Expr) -> Bound {
        match (Neighbours::carried_by(expr), self.long_in(expr)) {
            (Some(neighbours), _) => neighbours.bound(operator),
            (None, Some(long)) => Bound::Long(long.clone()),
            (None, None) => Bound::Double(expr.clone()),
        }
    }

    fn compare(self, long: &Expr, operator: Operator, other: &Expr) -> Expr {
        match self.bound(operator, other) {
            Bound::Long(bound) => binary_expr(long.clone(), operator, bound),
            Bound::Double(bound) => binary_expr(cast(long.clone(), DataType::Float64), operator, bound),
        }
    }
}
